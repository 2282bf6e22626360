//! Calls about an inode itself: opening it, and setting its owner, mode, size and times.

use emberfs_types::{Errno, Kind, Premise, Reply, SetAttr, SetTime, SharedArea, W_OK};

use crate::access::{self, SET_GID};
use crate::contents::require_regular;
use crate::transaction::{File, Outcome, Transaction, require};

impl<A: SharedArea> Transaction<'_, A> {
    /// Checks the right to read, write or list. Those calls come through a handle, and are not
    /// checked again.
    pub fn open(&mut self, file: &File, wanted: u8) -> Outcome<Reply> {
        require(!file.is_directory() || wanted & W_OK == 0, Errno::EISDIR)?;
        access::permit(self.caller(), &file.inode, wanted)?;
        Ok(self.found(file))
    }

    pub fn set_attributes(&mut self, file: &File, set: &SetAttr) -> Outcome<Reply> {
        let (caller, now) = (self.caller(), self.context.now);
        if set.size.is_some() {
            require_regular(file)?;
        }
        require(set.mode.is_none() || file.inode.kind != Kind::Symlink, Errno::EOPNOTSUPP)?;
        require(caller.premise != Some(Premise::IsRoots) || file.inode.uid == 0, Errno::ESTALE)?;
        access::permit_setting(caller, &file.inode, set)?;
        self.require_settable(file, set)?;
        if let Some(size) = set.size {
            self.truncate(file, size)?;
        }

        let inode = self.change(file);
        let gid = set.gid.unwrap_or(inode.gid);
        if let Some(mode) = set.mode {
            let allowed = if access::may_keep_set_gid(caller, &file.inode, gid) {
                0o7777
            } else {
                0o7777 & !SET_GID
            };
            inode.mode = mode & allowed;
        }
        // This is `chown(-1, -1)`, which the kernel lets anybody make.
        let is_empty = *set == SetAttr { opened: set.opened, ..SetAttr::default() };
        let chown = set.uid.is_some()
            || set.gid.is_some()
            || (is_empty && access::acts_as_owner(caller, inode));
        if chown || set.drop_setid || (set.size.is_some() && !access::keeps_setid(caller, inode)) {
            inode.mode = access::without_setid(caller, inode);
        }
        inode.uid = set.uid.unwrap_or(inode.uid);
        inode.gid = gid;

        let resolve = |time| match time {
            SetTime::Now => now,
            SetTime::At(time) => time,
        };
        inode.atime = set.atime.map_or(inode.atime, resolve);
        inode.mtime = set.mtime.map_or(inode.mtime, resolve);
        Ok(self.found(file))
    }
}
