//! Tells whether what is in the target equals the backup, whatever its size and time suggest.
//!
//! The index has a hash of every extent, so nothing is downloaded for a file that is the same. Whatever cannot be
//! read counts as different.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use emberfs_client::{File, Stat, calls};
use emberfs_types::{InodeId, Kind, Timestamp, Xattrs};
use rustix::fs::{AtFlags, OFlags, SeekFrom};
use rustix::io::Errno;

use crate::index::{Attributes, Index};
use crate::restore::contents::{download_all, download_xattrs, next_extent, open_inode};
use crate::restore::target::{Target, in_proc, lock};
use crate::{Result, crypto};

/// Of a hole that is larger, only the parts are read for which the file has data.
const HOLE_READ_MAX: u64 = 1 << 20;
/// The longest list of extended attributes, and the longest value.
const XATTR_MAX: usize = 64 << 10;

/// What `stat` says of something in the target.
pub struct Found {
    /// Its file system and its number.
    pub id: (u64, u64),
    /// `has_xattrs` is true unless it is known to have none.
    pub attributes: Attributes,
}

impl From<Stat> for Found {
    fn from(Stat { device, file, inode }: Stat) -> Self {
        Self {
            id: (device, file.number()),
            attributes: Attributes::new(&inode, emberfs_types::Index(0)),
        }
    }
}

impl From<rustix::fs::Stat> for Found {
    fn from(it: rustix::fs::Stat) -> Self {
        let (mtime, unused) = (
            Timestamp { seconds: it.st_mtime, nanos: it.st_mtime_nsec as u32 },
            Timestamp::default(),
        );
        let attributes = Attributes {
            mode: it.st_mode,
            uid: it.st_uid,
            gid: it.st_gid,
            links: it.st_nlink as u32,
            device: it.st_rdev as u32,
            size: it.st_size.cast_unsigned(),
            atime: unused,
            mtime,
            has_xattrs: true,
            ctime: unused,
            version: emberfs_types::Index(0),
        };
        Self { id: (it.st_dev, it.st_ino), attributes }
    }
}

impl Target {
    pub fn find(&self, path: &Path) -> io::Result<Found> {
        let (dir, name) = self.parent(path)?;
        match calls::stat(calls::At(dir.as_fd(), name.as_bytes()), false) {
            Some(found) => Ok(found?.into()),
            None => Ok(rustix::fs::statat(&dir, name, AtFlags::SYMLINK_NOFOLLOW)?.into()),
        }
    }

    /// Whether both have the same type, mode, time and, as far as this user can set those, owner and group.
    pub fn is_alike(&self, found: &Attributes, kept: &Attributes) -> bool {
        (found.mode, found.mtime) == (kept.mode, kept.mtime)
            && (!self.is_root || (found.uid, found.gid) == (kept.uid, kept.gid))
    }

    /// In an exact restore, keeps what is at `path` if it can stand for an inode, which has so many `names` here.
    /// Only its mode, group and times are mended in place.
    pub fn keep_if_same(
        &self,
        index: &Index<'_>,
        inode: InodeId,
        path: &Path,
        names: usize,
    ) -> Result<bool> {
        let Some(exact) = &self.exact else { return Ok(false) };
        let (kept, rows) = open_inode(index, inode)?;
        let Ok(Found { id, attributes: found }) = self.find(path) else { return Ok(false) };
        let (is_alike, is_file) = (self.is_alike(&found, &kept), kept.is(Kind::File));
        // A change would also reach its other names, which may be anywhere, and another owner may have it open.
        let may_mend = is_file
            && found.is(Kind::File)
            && found.links as usize <= names
            && (found.uid == kept.uid || !self.is_root);
        if !(is_alike || may_mend)
            || found.links > kept.links
            || (is_file && found.size != kept.size)
        {
            return Ok(false);
        }
        let claim = || found.links == 1 || lock(&exact.kept).insert(id);
        if !is_file && (kept.has_xattrs || (found.has_xattrs && self.may_have_xattrs(path))) {
            return Ok(false);
        } else if kept.is(Kind::Symlink) {
            let read = self
                .parent(path)
                .and_then(|(dir, name)| rustix::fs::readlinkat(dir, name, Vec::new()));
            let contents = download_all(index, rows)?;
            return Ok(read.is_ok_and(|it| it.as_bytes() == contents) && claim());
        } else if !is_file {
            return Ok(found.device == kept.device && claim());
        }
        let Ok(file) = self.open_to_compare(path) else { return Ok(false) };
        let xattrs = download_xattrs(index, inode, &kept)?;
        if (found.has_xattrs || kept.has_xattrs)
            && self.xattrs_of(&file).ok() != Some(self.settable_only(&xattrs))
        {
            return Ok(false);
        }
        let (mut rows, mut done, mut bytes) = (rows, 0, Vec::new());
        while let Some((offset, extent)) = next_extent(&mut rows)? {
            bytes.resize(extent.len as usize, 0);
            if !(is_zero(&file, done, offset).unwrap_or(false)
                && read_exact_at(&file, &mut bytes, offset).is_ok()
                && crypto::hash(&bytes) == extent.hash)
            {
                return Ok(false);
            }
            done = offset + u64::from(extent.len);
        }
        if !(is_zero(&file, done, kept.size).unwrap_or(false) && claim()) {
            return Ok(false);
        }
        if !is_alike {
            // Another file may have taken the name before it was opened.
            if !rustix::fs::fstat(&file).is_ok_and(|it| Found::from(it).id == id) {
                return Ok(false);
            }
            self.finish_file(&file, &kept, &Xattrs::default()).map_err(self.error(path))?;
        }
        Ok(true)
    }

    /// In an exact restore, removes the extended attributes that a directory did not have. Returns whether it
    /// needs no other change.
    pub fn trim_directory(
        &self,
        path: &Path,
        kept: &Attributes,
        xattrs: &Xattrs,
    ) -> io::Result<bool> {
        if self.exact.is_none() {
            return Ok(false);
        }
        let served =
            calls::stat(calls::At(self.directory(path)?.as_fd(), b"."), false).transpose()?;
        let open = || self.open_beneath(path, OFlags::DIRECTORY);
        let found = served.map_or_else(
            || open().and_then(rustix::fs::fstat).map(Found::from),
            |it| Ok(it.into()),
        )?;
        let mut own = Xattrs::default();
        if found.attributes.has_xattrs {
            own = self.trim_xattrs(open()?, xattrs)?;
        }
        Ok(self.is_alike(&found.attributes, kept) && own == self.settable_only(xattrs))
    }

    /// Removes a file's extended attributes that are not among these. Returns those that it had.
    pub fn trim_xattrs(&self, file: impl AsFd, xattrs: &Xattrs) -> rustix::io::Result<Xattrs> {
        let own = self.xattrs_of(&file)?;
        for (name, _) in own.iter().filter(|(name, _)| xattrs.get(name).is_none()) {
            rustix::fs::fremovexattr(&file, name)?;
        }
        Ok(own)
    }

    /// For what cannot be opened.
    fn may_have_xattrs(&self, path: &Path) -> bool {
        let mut names = vec![0; XATTR_MAX];
        let listed = self
            .parent(path)
            .and_then(|(dir, name)| rustix::fs::llistxattr(in_proc(&dir).join(name), &mut names));
        match listed {
            Ok(len) => names[..len].split(|&byte| byte == 0).any(Xattrs::is_supported),
            Err(errno) => errno != Errno::OPNOTSUPP,
        }
    }

    fn open_to_compare(&self, path: &Path) -> io::Result<File> {
        let (dir, name) = self.parent(path)?;
        let flags = (OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        File::open_at(dir.as_fd(), name, flags, 0)
    }

    /// Those that a restore by this user could have set.
    fn xattrs_of(&self, file: impl AsFd) -> rustix::io::Result<Xattrs> {
        let (mut names, mut value, mut all) =
            (vec![0; XATTR_MAX], vec![0; XATTR_MAX], Xattrs::default());
        let len = match rustix::fs::flistxattr(&file, &mut names) {
            Err(Errno::OPNOTSUPP) => 0,
            len => len?,
        };
        for name in names[..len].split(|&byte| byte == 0).filter(|name| Xattrs::is_supported(name))
        {
            let len = rustix::fs::fgetxattr(&file, name, &mut value)?;
            all.set(name.to_vec().into(), Some(value[..len].to_vec().into()));
        }
        Ok(self.settable_only(&all))
    }

    fn settable_only(&self, xattrs: &Xattrs) -> Xattrs {
        let mut settable = Xattrs::default();
        for (name, value) in self.settable(xattrs) {
            settable.set(name.to_vec().into(), Some(value.to_vec().into()));
        }
        settable
    }
}

fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    let mut done = 0;
    while done < bytes.len() {
        match file.read_at(&mut bytes[done..], offset + done as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            count => done += count,
        }
    }
    Ok(())
}

fn is_zero(file: &File, mut start: u64, end: u64) -> io::Result<bool> {
    while start < end {
        if end - start > HOLE_READ_MAX {
            start = match rustix::fs::seek(file, SeekFrom::Data(start)) {
                Err(Errno::NXIO) => end,
                data => data?.min(end),
            };
        }
        let mut bytes = vec![0; (end - start).min(HOLE_READ_MAX) as usize];
        read_exact_at(file, &mut bytes, start)?;
        if bytes.iter().any(|&byte| byte != 0) {
            return Ok(false);
        }
        start += bytes.len() as u64;
    }
    Ok(true)
}
