//! The part of `<linux/fuse.h>` that emberfs uses, as of protocol 7.40.
//!
//! A message is a header and then the arguments of its opcode. The kernel only ever adds fields at
//! the end of these, and only sends the additions to a daemon that asks for them.

use zerocopy::{FromBytes, Immutable, IntoBytes};

pub const MAJOR: u32 = 7;
pub const MINOR: u32 = 40;

/// Set in the id of a request that the kernel sends for a second time.
pub const RESENT: u64 = 1 << 63;
/// In the place of an error, with no id: send again whatever has been read and not answered.
pub const NOTIFY_RESEND: i32 = 7;
/// Likewise: drop some of a file's pages.
pub const NOTIFY_INVAL_INODE: i32 = 2;
/// Likewise: take these bytes of a file, which is at least as long as to hold them.
pub const NOTIFY_STORE: i32 = 4;

pub mod opcode {
    pub const LOOKUP: u32 = 1;
    pub const FORGET: u32 = 2;
    pub const GETATTR: u32 = 3;
    pub const SETATTR: u32 = 4;
    pub const READLINK: u32 = 5;
    pub const SYMLINK: u32 = 6;
    pub const MKNOD: u32 = 8;
    pub const MKDIR: u32 = 9;
    pub const UNLINK: u32 = 10;
    pub const RMDIR: u32 = 11;
    pub const RENAME: u32 = 12;
    pub const LINK: u32 = 13;
    pub const OPEN: u32 = 14;
    pub const READ: u32 = 15;
    pub const WRITE: u32 = 16;
    pub const STATFS: u32 = 17;
    pub const RELEASE: u32 = 18;
    pub const FSYNC: u32 = 20;
    pub const SETXATTR: u32 = 21;
    pub const GETXATTR: u32 = 22;
    pub const LISTXATTR: u32 = 23;
    pub const REMOVEXATTR: u32 = 24;
    pub const FLUSH: u32 = 25;
    pub const INIT: u32 = 26;
    pub const OPENDIR: u32 = 27;
    pub const READDIR: u32 = 28;
    pub const RELEASEDIR: u32 = 29;
    pub const FSYNCDIR: u32 = 30;
    pub const GETLK: u32 = 31;
    pub const SETLK: u32 = 32;
    pub const SETLKW: u32 = 33;
    pub const CREATE: u32 = 35;
    pub const INTERRUPT: u32 = 36;
    pub const IOCTL: u32 = 39;
    pub const POLL: u32 = 40;
    pub const BATCH_FORGET: u32 = 42;
    pub const FALLOCATE: u32 = 43;
    pub const RENAME2: u32 = 45;
    pub const LSEEK: u32 = 46;
    pub const SYNCFS: u32 = 50;
    pub const TMPFILE: u32 = 51;
}

/// Features, offered by the kernel and chosen by the daemon.
pub mod feature {
    pub const POSIX_LOCKS: u64 = 1 << 1;
    pub const EXPORT_SUPPORT: u64 = 1 << 4;
    pub const BIG_WRITES: u64 = 1 << 5;
    pub const FLOCK_LOCKS: u64 = 1 << 10;
    pub const AUTO_INVAL_DATA: u64 = 1 << 12;
    pub const PARALLEL_DIROPS: u64 = 1 << 18;
    pub const MAX_PAGES: u64 = 1 << 22;
    pub const HANDLE_KILLPRIV_V2: u64 = 1 << 28;
    pub const INIT_EXT: u64 = 1 << 30;
    pub const PASSTHROUGH: u64 = 1 << 37;
    /// Offered since Linux 6.12.
    pub const ALLOW_IDMAP: u64 = 1 << 40;
    /// Offered to root's mounts, since protocol 7.47.
    pub const HAS_SYNCFS: u64 = 1 << 44;
}

/// Which fields of a [`SetAttrIn`] count.
pub mod set {
    pub const MODE: u32 = 1 << 0;
    pub const UID: u32 = 1 << 1;
    pub const GID: u32 = 1 << 2;
    pub const SIZE: u32 = 1 << 3;
    pub const ATIME: u32 = 1 << 4;
    pub const MTIME: u32 = 1 << 5;
    pub const FH: u32 = 1 << 6;
    pub const ATIME_NOW: u32 = 1 << 7;
    pub const MTIME_NOW: u32 = 1 << 8;
    pub const KILL_SUIDGID: u32 = 1 << 11;
}

pub const FOPEN_DIRECT_IO: u32 = 1 << 0;
pub const FOPEN_KEEP_CACHE: u32 = 1 << 1;
pub const FOPEN_NOFLUSH: u32 = 1 << 5;
pub const FOPEN_PARALLEL_DIRECT_WRITES: u32 = 1 << 6;
pub const FOPEN_PASSTHROUGH: u32 = 1 << 7;
pub const GETATTR_FH: u32 = 1 << 0;
pub const LK_FLOCK: u32 = 1 << 0;
pub const OPEN_KILL_SUIDGID: u32 = 1 << 0;
/// Among the flags of an open that `execve` makes. It needs no right to read, and gives none.
pub const OPEN_TO_EXECUTE: i32 = 1 << 5;
/// Set in every read but those that fill a page.
pub const READ_LOCKOWNER: u32 = 1 << 1;
pub const WRITE_KILL_SUIDGID: u32 = 1 << 2;

macro_rules! layouts {
    ($($name:ident { $($field:ident: $type:ty),* $(,)? })*) => {$(
        #[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
        #[repr(C)]
        pub struct $name { $(pub $field: $type),* }
    )*};
}

layouts! {
    InHeader {
        len: u32, opcode: u32, unique: u64, node: u64, uid: u32, gid: u32, pid: u32, padding: u32,
    }
    OutHeader { len: u32, error: i32, unique: u64 }

    InitIn { major: u32, minor: u32, max_readahead: u32, flags: u32 }
    InitOut {
        major: u32, minor: u32, max_readahead: u32, flags: u32,
        max_background: u16, congestion_threshold: u16, max_write: u32, time_gran: u32,
        max_pages: u16, map_alignment: u16, flags2: u32, max_stack_depth: u32, unused: [u32; 6],
    }

    Attr {
        ino: u64, size: u64, blocks: u64, atime: i64, mtime: i64, ctime: i64,
        atime_nanos: u32, mtime_nanos: u32, ctime_nanos: u32,
        mode: u32, links: u32, uid: u32, gid: u32, device: u32, block_size: u32, flags: u32,
    }
    AttrOut { valid: u64, valid_nanos: u32, padding: u32, attr: Attr }
    EntryOut {
        node: u64, generation: u64, entry_valid: u64, attr_valid: u64,
        entry_valid_nanos: u32, attr_valid_nanos: u32, attr: Attr,
    }
    GetAttrIn { flags: u32, padding: u32, fh: u64 }
    SetAttrIn {
        valid: u32, padding: u32, fh: u64, size: u64, lock_owner: u64,
        atime: i64, mtime: i64, ctime: i64, atime_nanos: u32, mtime_nanos: u32, ctime_nanos: u32,
        mode: u32, unused: u32, uid: u32, gid: u32, unused2: u32,
    }

    MknodIn { mode: u32, device: u32, umask: u32, padding: u32 }
    MkdirIn { mode: u32, umask: u32 }
    CreateIn { flags: i32, mode: u32, umask: u32, open_flags: u32 }
    Rename2In { to_dir: u64, flags: u32, padding: u32 }
    Dirent { ino: u64, offset: u64, name_len: u32, kind: u32 }

    OpenIn { flags: i32, open_flags: u32 }
    OpenOut { fh: u64, open_flags: u32, backing: u32 }
    FlushIn { fh: u64, unused: u64, lock_owner: u64 }
    // Of a read, a listing and a write alike.
    IoIn {
        fh: u64, offset: u64, size: u32, io_flags: u32, lock_owner: u64, flags: i32, padding: u32,
    }
    WriteOut { size: u32, padding: u32 }
    FallocateIn { fh: u64, offset: u64, len: u64, mode: i32, padding: u32 }
    IoctlIn { fh: u64, flags: u32, command: u32, argument: u64, in_size: u32, out_size: u32 }
    IoctlOut { result: i32, flags: u32, in_vectors: u32, out_vectors: u32, data: u64 }
    PollIn { fh: u64, kernel_handle: u64, flags: u32, events: u32 }
    PollOut { events: u32, padding: u32 }
    LseekIn { fh: u64, offset: u64, whence: i32, padding: u32 }
    // Of setting, getting and listing alike. A length is answered as a `WriteOut`.
    XattrIn { size: u32, flags: i32 }

    FileLock { start: u64, end: u64, kind: i32, pid: u32 }
    LockIn { fh: u64, owner: u64, lock: FileLock, flags: u32, padding: u32 }

    InvalInodeOut { node: u64, offset: i64, len: i64 }
    StoreOut { node: u64, offset: u64, size: u32, padding: u32 }

    StatFsOut {
        blocks: u64, blocks_free: u64, blocks_available: u64, files: u64, files_free: u64,
        block_size: u32, name_max: u32, fragment_size: u32, unused: [u32; 7],
    }
}

impl OpenOut {
    /// A file that is open for direct I/O, with further `flags` and perhaps a [backing file](crate::backing).
    pub fn direct(fh: u64, flags: u32, backing: Option<u32>) -> Self {
        // The kernel refuses these two together, and a file with a backing file has no pages to keep.
        let flags = backing.map_or(flags, |_| flags & !FOPEN_KEEP_CACHE | FOPEN_PASSTHROUGH);
        Self { fh, open_flags: flags | FOPEN_DIRECT_IO, backing: backing.unwrap_or(0) }
    }
}
