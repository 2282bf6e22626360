//! The rows of an index. They are sorted by inode, and an inode's attributes come before its
//! directory entries or its extents. A part of a file without an extent is a hole.

use std::ffi::OsStr;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;

use emberfs_types::{Cookie, Index, Inode, InodeId, Kind, Name, Timestamp};
use serde::{Deserialize, Serialize};

use crate::crypto::{Block, Hash};
use crate::manifest::ObjectId;

pub type Row = (Key, Value);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    pub inode: InodeId,
    pub part: Part,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Attributes,
    Entry(EntryName),
    /// The extent that starts at this offset.
    Extent(u64),
}

impl Key {
    pub fn attributes(inode: InodeId) -> Self {
        Self { inode, part: Part::Attributes }
    }

    pub fn entry(dir: InodeId, name: Name) -> Self {
        Self { inode: dir, part: Part::Entry(name.into()) }
    }

    /// No entry with this cookie has a smaller key.
    pub fn first_entry(dir: InodeId, cookie: Cookie) -> Self {
        let least = Name::new(&[1]).expect("it is a name");
        Self { inode: dir, part: Part::Entry(EntryName(cookie, least)) }
    }

    pub fn extent(inode: InodeId, offset: u64) -> Self {
        Self { inode, part: Part::Extent(offset) }
    }

    /// The keys of all the rows of these inodes.
    pub fn range(inodes: Range<InodeId>) -> Range<Self> {
        Self::attributes(inodes.start)..Self::attributes(inodes.end)
    }
}

/// A name that sorts as it does in the shared area. The cookie is computed, and not stored.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Name", into = "Name")]
pub struct EntryName(Cookie, Name);

impl EntryName {
    pub fn as_os_str(&self) -> &OsStr {
        OsStr::from_bytes(self.1.as_bytes())
    }
}

impl From<Name> for EntryName {
    fn from(name: Name) -> Self {
        Self(name.cookie(), name)
    }
}

impl From<EntryName> for Name {
    fn from(EntryName(_, name): EntryName) -> Self {
        name
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// Hides the row that an older run has under this key.
    Tombstone,
    Attributes(Attributes),
    Entry {
        inode: InodeId,
        is_directory: bool,
    },
    Extent(Extent),
    /// Stands for an extent that could not be read from any copy of the volume. After a directory's
    /// entries, it says that some of those are missing.
    Unreadable,
}

/// What is kept of an [`Inode`]. It is a type of its own so that the format of backups does not
/// change whenever the cluster's does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of an inode")]
pub struct Attributes {
    /// The file's type and permission bits, as in `st_mode`.
    pub mode: u32,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    pub device: u32,
    pub size: u64,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    /// Whether it has extended attributes. They are the contents of [`InodeId::xattrs`].
    pub has_xattrs: bool,
    /// These two are not restored. They differ whenever anything that the inode holds does.
    pub ctime: Timestamp,
    pub version: Index,
}

impl Attributes {
    pub(crate) fn new(inode: &Inode, version: Index) -> Self {
        let Inode { uid, gid, links, device, size, atime, mtime, ctime, has_xattrs, .. } = *inode;
        let mode = inode.kind.mode_bits() | u32::from(inode.mode);
        Self { mode, uid, gid, links, device, size, atime, mtime, has_xattrs, ctime, version }
    }

    pub(crate) fn is(&self, kind: Kind) -> bool {
        self.mode & !0o7777 == kind.mode_bits()
    }

    /// Whether this is the empty directory on which another volume is mounted.
    pub(crate) fn is_mount_point(&self) -> bool {
        self.is(Kind::Directory) && self.device != 0
    }
}

/// Some consecutive bytes of a file, which are one block of a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub len: u32,
    /// Of the bytes themselves, so that the next backup can tell whether the file still has them.
    pub hash: Hash,
    pub pack: ObjectId,
    pub block: Block,
}
