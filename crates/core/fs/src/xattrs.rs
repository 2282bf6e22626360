//! Calls about extended attributes. A file's attributes are stored as the contents of a second
//! inode. Each change rewrites all of them, in the same record that updates the file's own inode.

use bytes::Bytes;
use emberfs_types::{
    Change, Errno, Inode, InodeId, Kind, R_OK, Reply, SetXattr, SharedArea, W_OK, XattrCondition,
    Xattrs,
};

use crate::access;
use crate::transaction::{File, Outcome, Transaction, require};

/// The most that `listxattr` can return.
const LIST_MAX: usize = 64 << 10;

/// The change that removes a file's extended attributes.
pub(crate) fn removal(file: InodeId) -> Change {
    Change::RemoveInode { inode: file.xattrs(), size: Xattrs::ENCODED_MAX as u64 }
}

impl<A: SharedArea> Transaction<'_, A> {
    pub fn get_xattr(&mut self, file: &File, name: &[u8]) -> Outcome<Reply> {
        access::permit_xattr(self.caller(), &file.inode, name, R_OK)?;
        Ok(Reply::Data(self.xattrs(file)?.get(name).ok_or(Errno::ENODATA)?.clone()))
    }

    pub fn list_xattrs(&mut self, file: &File) -> Outcome<Reply> {
        // The kernel leaves it to each file system to hide the names that only root may see.
        let is_root = self.caller().uid == 0;
        Ok(Reply::Data(list(&self.xattrs(file)?, |name| is_root || Xattrs::is_user(name))))
    }

    pub fn set_xattr(&mut self, file: &File, set: &SetXattr) -> Outcome<Reply> {
        access::permit_xattr(self.caller(), &file.inode, &set.name, W_OK)?;
        self.require_not_closed(file)?;
        let mut xattrs = self.xattrs(file)?;
        let exists = xattrs.get(&set.name).is_some();
        require(!exists || set.condition != XattrCondition::Absent, Errno::EEXIST)?;
        require(exists || set.condition != XattrCondition::Present, Errno::ENODATA)?;
        if set.value.is_some() {
            self.require_space()?;
        }
        xattrs.set(set.name.clone(), set.value.clone());
        let encoded = xattrs.encode();
        let fits =
            encoded.len() <= Xattrs::ENCODED_MAX && list(&xattrs, |_| true).len() <= LIST_MAX;
        require(fits, Errno::ENOSPC)?;

        self.change(file).has_xattrs = !xattrs.is_empty();
        let holder = self.xattr_inode(file)?;
        if xattrs.is_empty() {
            // This takes its bytes off the volume's usage. It was never counted as a file.
            self.change(&holder).stored = 0;
            self.push(removal(file.id));
            return Ok(Reply::Done);
        }
        let len = encoded.len() as u64;
        self.store(&holder, 0, encoded);
        self.punch(&holder, len..holder.inode.size);
        let inode = self.change(&holder);
        (inode.size, inode.stored) = (len, len);
        Ok(Reply::Done)
    }

    fn xattrs(&mut self, file: &File) -> Outcome<Xattrs> {
        let holder = self.xattr_inode(file)?;
        if holder.inode.size == 0 {
            return Ok(Xattrs::default());
        }
        let encoded = self.bytes(&holder, 0, Xattrs::ENCODED_MAX as u32)?;
        Ok(Xattrs::decode(&encoded).ok_or(Errno::EIO)?)
    }

    fn xattr_inode(&mut self, file: &File) -> Outcome<File> {
        let (id, empty) = (file.id.xattrs(), Inode::empty(Kind::File, 0, self.context.now));
        Ok(File { id, inode: if file.inode.has_xattrs { self.inode(id)? } else { empty } })
    }
}

/// The names that are shown, each followed by a NUL.
fn list(xattrs: &Xattrs, is_shown: impl Fn(&[u8]) -> bool) -> Bytes {
    let names = xattrs.iter().map(|(name, _)| name).filter(|name| is_shown(name));
    names.flat_map(|name| name.iter().copied().chain([0])).collect()
}
