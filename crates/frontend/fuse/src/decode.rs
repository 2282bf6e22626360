//! Decodes the kernel's requests into the engine's operations.

use bytes::Bytes;
use emberfs_host::Handles;
use emberfs_types::{
    Create, Errno, FileId, Handle, InodeId, Kind, Lock, LockMode, LockOwner, Name, Op, R_OK,
    RenameMode, SetAttr, SetTime, SetXattr, Timestamp, Write, XattrCondition, Xattrs,
};
use zerocopy::FromBytes;

use crate::abi::{self, opcode, set};
use crate::encode::ReplyKind;
use crate::exports::Dots;
use crate::opening::Opening;

/// The bytes that a listing's entry is expected to take. A wrong guess costs only time.
const DIRENT_GUESS: u32 = 48;
/// The most names asked for at once, so that one listing does not block the engine for long.
const LIST_MAX: u32 = 512;

/// A request that the engine must answer.
pub enum Decoded {
    /// One operation on the request's file, and the form that its answer takes.
    Single(Op, Option<Handle>, ReplyKind),
    /// An `open`, which may take several.
    Opening(Opening),
}

/// The arguments of a request, taken from the front.
pub struct Arguments<'a>(pub &'a [u8]);

impl<'a> Arguments<'a> {
    pub fn take<T: FromBytes>(&mut self) -> Result<T, Errno> {
        let (value, rest) = T::read_from_prefix(self.0).map_err(|_| Errno::EINVAL)?;
        self.0 = rest;
        Ok(value)
    }

    pub fn string(&mut self) -> Result<&'a [u8], Errno> {
        let len = self.0.iter().position(|&byte| byte == 0).ok_or(Errno::EINVAL)?;
        let string = &self.0[..len];
        self.0 = &self.0[len + 1..];
        Ok(string)
    }

    fn name(&mut self) -> Result<Name, Errno> {
        Name::new(self.string()?)
    }

    fn handle(&mut self) -> Result<Handle, Errno> {
        self.take().map(Handle)
    }
}

/// Decodes a request about `file`. `resolve` gives the file of any other node id in it. An unsupported
/// opcode gives `ENOSYS`. The kernel then falls back or fails the call itself, and does not send that
/// opcode again.
pub fn decode(
    opcode: u32,
    file: FileId,
    mut args: Arguments,
    handles: &mut Handles,
    resolve: impl Fn(u64) -> Result<FileId, Errno>,
) -> Result<Decoded, Errno> {
    let named = |op, reply_kind| Decoded::Single(op, None, reply_kind);
    let through = |fh, op, reply_kind| Decoded::Single(op, Some(Handle(fh)), reply_kind);
    Ok(match opcode {
        opcode::LOOKUP if Dots::named(Arguments(args.0).string()?).is_some() => {
            named(Op::GetAttr, ReplyKind::Entry)
        }
        opcode::LOOKUP => named(Op::Lookup(args.name()?), ReplyKind::Entry),
        opcode::GETATTR => {
            let get: abi::GetAttrIn = args.take()?;
            let handle = (get.flags & abi::GETATTR_FH != 0).then_some(Handle(get.fh));
            Decoded::Single(Op::GetAttr, handle, ReplyKind::Attributes)
        }
        opcode::SETATTR => {
            let change: abi::SetAttrIn = args.take()?;
            let handle = (change.valid & set::FH != 0).then_some(Handle(change.fh));
            Decoded::Single(Op::SetAttr(set_attr(&change)), handle, ReplyKind::Attributes)
        }
        opcode::READLINK => {
            named(Op::Read { offset: 0, len: libc::PATH_MAX as u32 }, ReplyKind::Data)
        }

        opcode::SYMLINK | opcode::MKNOD | opcode::MKDIR => {
            named(Op::Create(create(opcode, args)?), ReplyKind::Entry)
        }
        opcode::LINK => {
            let target = in_volume_of(file, resolve(args.take()?)?)?;
            named(Op::Link { name: args.name()?, target }, ReplyKind::Entry)
        }
        opcode::UNLINK | opcode::RMDIR => {
            let directory = opcode == opcode::RMDIR;
            named(Op::Remove { name: args.name()?, directory }, ReplyKind::Empty)
        }
        opcode::RENAME => named(rename(file, resolve(args.take()?)?, 0, args)?, ReplyKind::Empty),
        opcode::RENAME2 => {
            let abi::Rename2In { to_dir, flags, .. } = args.take()?;
            named(rename(file, resolve(to_dir)?, flags, args)?, ReplyKind::Empty)
        }

        opcode::OPEN => Decoded::Opening(Opening::existing(file, args.take()?, handles.allocate())),
        opcode::CREATE => {
            let request = args.take()?;
            Decoded::Opening(Opening::named(file, args.name()?, request, handles.allocate()))
        }
        opcode::TMPFILE => return Err(Errno::EOPNOTSUPP),
        opcode::OPENDIR => {
            let handle = handles.allocate();
            through(handle.0, Op::Open { access: R_OK }, ReplyKind::OpenDirectory(handle))
        }
        opcode::RELEASE | opcode::RELEASEDIR => {
            Decoded::Single(Op::Release, Some(args.handle()?), ReplyKind::Empty)
        }
        // Every `close` sends one. All that it must do is drop the process's locks on the file.
        opcode::FLUSH => {
            let flush: abi::FlushIn = args.take()?;
            let owner = LockOwner::Range(flush.lock_owner);
            let lock = Lock { owner, mode: LockMode::Unlocked, start: 0, end: Lock::END, pid: 0 };
            through(flush.fh, Op::Lock { lock, wait: false }, ReplyKind::Empty)
        }

        opcode::READ => {
            let read: abi::IoIn = args.take()?;
            through(read.fh, Op::Read { offset: read.offset, len: read.size }, ReplyKind::Data)
        }
        opcode::READDIR => {
            let read: abi::IoIn = args.take()?;
            let after = emberfs_types::Cookie(read.offset);
            let list = Op::List { after, limit: (read.size / DIRENT_GUESS).clamp(1, LIST_MAX) };
            through(read.fh, list, ReplyKind::Listing { dir: file, after, room: read.size })
        }
        opcode::WRITE => {
            let request: abi::IoIn = args.take()?;
            through(
                request.fh,
                Op::Write(write(&request, args.0)?),
                ReplyKind::Written(request.size),
            )
        }
        opcode::FALLOCATE => {
            let request: abi::FallocateIn = args.take()?;
            through(request.fh, allocate(&request)?, ReplyKind::Empty)
        }
        opcode::FSYNC | opcode::FSYNCDIR => {
            Decoded::Single(Op::Sync, Some(args.handle()?), ReplyKind::Empty)
        }

        opcode::LSEEK => {
            let abi::LseekIn { fh, offset, whence, .. } = args.take()?;
            through(fh, Op::Seek { offset, hole: whence == libc::SEEK_HOLE }, ReplyKind::Offset)
        }
        opcode::SETXATTR..=opcode::REMOVEXATTR => xattr(opcode, args)?,

        opcode::GETLK => {
            let request: abi::LockIn = args.take()?;
            through(request.fh, Op::TestLock(lock(&request)?), ReplyKind::Conflict)
        }
        opcode::SETLK | opcode::SETLKW => {
            let request: abi::LockIn = args.take()?;
            let wait = opcode == opcode::SETLKW;
            through(request.fh, Op::Lock { lock: lock(&request)?, wait }, ReplyKind::Empty)
        }
        _ => return Err(Errno::ENOSYS),
    })
}

fn in_volume_of(file: FileId, other: FileId) -> Result<InodeId, Errno> {
    if other.volume == file.volume { Ok(other.inode) } else { Err(Errno::EXDEV) }
}

/// The permission bits of a mode, with set-id and sticky.
pub const fn permissions(mode: u32) -> u16 {
    (mode & 0o7777) as u16
}

fn set_attr(change: &abi::SetAttrIn) -> SetAttr {
    let has = |field| change.valid & field != 0;
    let time = |field, now, seconds, nanos| {
        has(field).then(|| {
            if has(now) { SetTime::Now } else { SetTime::At(Timestamp { seconds, nanos }) }
        })
    };
    SetAttr {
        mode: has(set::MODE).then_some(permissions(change.mode)),
        uid: has(set::UID).then_some(change.uid),
        gid: has(set::GID).then_some(change.gid),
        size: has(set::SIZE).then_some(change.size),
        atime: time(set::ATIME, set::ATIME_NOW, change.atime, change.atime_nanos),
        mtime: time(set::MTIME, set::MTIME_NOW, change.mtime, change.mtime_nanos),
        drop_setid: has(set::KILL_SUIDGID),
        opened: has(set::FH),
    }
}

fn create(opcode: u32, mut args: Arguments) -> Result<Create, Errno> {
    let (kind, mode, device) = match opcode {
        opcode::SYMLINK => (Kind::Symlink, 0o777, 0),
        opcode::MKDIR => (Kind::Directory, args.take::<abi::MkdirIn>()?.mode, 0),
        _ => {
            let abi::MknodIn { mode, device, .. } = args.take()?;
            let kind = [Kind::File, Kind::Fifo, Kind::Socket, Kind::CharDevice, Kind::BlockDevice]
                .into_iter()
                .find(|kind| kind.mode_bits() == mode & libc::S_IFMT);
            (kind.ok_or(Errno::EINVAL)?, mode, device)
        }
    };
    let name = args.name()?;
    let target = if kind == Kind::Symlink { args.string()? } else { &[] };
    Ok(Create {
        name,
        kind,
        mode: permissions(mode),
        device,
        target: Bytes::copy_from_slice(target),
    })
}

fn rename(dir: FileId, to_dir: FileId, flags: u32, mut args: Arguments) -> Result<Op, Errno> {
    let mode = match flags {
        0 => RenameMode::Replace,
        libc::RENAME_NOREPLACE => RenameMode::NoReplace,
        libc::RENAME_EXCHANGE => RenameMode::Exchange,
        _ => return Err(Errno::EINVAL),
    };
    let to_dir = in_volume_of(dir, to_dir)?;
    Ok(Op::Rename { name: args.name()?, to_dir, to_name: args.name()?, mode })
}

fn write(request: &abi::IoIn, data: &[u8]) -> Result<Write, Errno> {
    let data = data.get(..request.size as usize).ok_or(Errno::EINVAL)?;
    // For an append, ignore the kernel's offset. It comes from the cached size, which may be stale.
    let append = request.flags & libc::O_APPEND != 0;
    Ok(Write {
        offset: (!append).then_some(request.offset),
        data: Bytes::copy_from_slice(data),
        // `O_SYNC` includes this bit.
        sync: request.flags & libc::O_DSYNC != 0,
        drop_setid: request.io_flags & abi::WRITE_KILL_SUIDGID != 0,
    })
}

fn allocate(request: &abi::FallocateIn) -> Result<Op, Errno> {
    let zero = match request.mode & !libc::FALLOC_FL_KEEP_SIZE {
        0 => false,
        libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE => true,
        _ => return Err(Errno::EOPNOTSUPP),
    };
    let grow = request.mode & libc::FALLOC_FL_KEEP_SIZE == 0;
    Ok(Op::Allocate { offset: request.offset, len: request.len, zero, grow, drop_setid: true })
}

fn xattr(opcode: u32, mut args: Arguments) -> Result<Decoded, Errno> {
    let is_removal = opcode == opcode::REMOVEXATTR;
    let abi::XattrIn { size, flags } =
        if is_removal { abi::XattrIn::default() } else { args.take()? };
    if opcode == opcode::LISTXATTR {
        return Ok(Decoded::Single(Op::ListXattrs, None, ReplyKind::Xattr { room: size }));
    }
    // The kernel asks about capabilities and ACLs by itself. Those answers never wait for a primary.
    let name = Some(args.string()?).filter(|name| Xattrs::is_supported(name));
    let name = Bytes::copy_from_slice(name.ok_or(Errno::EOPNOTSUPP)?);
    if opcode == opcode::GETXATTR {
        return Ok(Decoded::Single(Op::GetXattr(name), None, ReplyKind::Xattr { room: size }));
    }
    let condition = match flags {
        0 if !is_removal => XattrCondition::Any,
        0 | libc::XATTR_REPLACE => XattrCondition::Present,
        libc::XATTR_CREATE => XattrCondition::Absent,
        _ => return Err(Errno::EINVAL),
    };
    let value = args.0.get(..size as usize).ok_or(Errno::EINVAL)?;
    let value = (!is_removal).then(|| Bytes::copy_from_slice(value));
    Ok(Decoded::Single(Op::SetXattr(SetXattr { name, value, condition }), None, ReplyKind::Empty))
}

fn lock(request: &abi::LockIn) -> Result<Lock, Errno> {
    let abi::FileLock { start, end, kind, pid } = request.lock;
    let mode = match kind {
        libc::F_RDLCK => LockMode::Shared,
        libc::F_WRLCK => LockMode::Exclusive,
        libc::F_UNLCK => LockMode::Unlocked,
        _ => return Err(Errno::EINVAL),
    };
    let owner = if request.flags & abi::LK_FLOCK == 0 {
        LockOwner::Range(request.owner)
    } else {
        LockOwner::Flock(Handle(request.fh))
    };
    Ok(Lock { owner, mode, start, end, pid })
}
