//! `open`, the only request that can take several calls to the engine.
//!
//! `O_TRUNC` is left to the kernel, which sends a separate request to truncate once it has made all
//! its checks, some of which come after the open.
//!
//! `O_CREAT` is harder. The kernel looks the name up, and asks to create it if it is missing. The
//! kernel's lock on the directory excludes only this machine's processes. If another machine
//! creates the file in between, we must open the existing file instead. But the kernel assumes that
//! the file in our reply is new, and checks no permission on it. So we open it here only if it
//! is a regular file, and either the caller owns it and has the requested access, or the primary can judge
//! the caller. Only the kernel knows whether `fs.protected_regular` guards another's file in a sticky directory.
//! Otherwise we reply `ESTALE`, which makes the kernel walk the path again and check permissions
//! itself. The kernel retries only once, so `ESTALE` alone would not be enough.

use bytes::Bytes;
use emberfs_types::{
    Answer, Create, Errno, FileId, Handle, Inode, Kind, Name, Op, R_OK, Reply, SetAttr, SetTime,
    W_OK, X_OK,
};

use crate::abi;
use crate::decode::permissions;
use crate::encode::ReplyKind;
use crate::page_cache::Use;

/// How often the name may come and go under one `open` before it gives up with `ESTALE`.
const ATTEMPTS_MAX: u8 = 100;

const STICKY: u16 = 0o1000;

/// An `open` that has not been answered yet.
#[derive(Debug)]
pub struct Opening {
    handle: Handle,
    flags: i32,
    drop_setid: bool,
    /// For `O_CREAT`: the directory, the name and the mode.
    new: Option<(FileId, Name, u16)>,
    attempts: u8,
    step: Step,
}

#[derive(Clone, Copy, Debug)]
enum Step {
    Create,
    Lookup,
    /// Fetches the attributes of the directory, in which another user's file has been found.
    Directory(FileId),
    Truncate(FileId),
    Open(FileId),
}

impl Opening {
    /// Opens a file that the kernel has found, and checked the caller's right to.
    pub fn existing(file: FileId, request: abi::OpenIn, handle: Handle) -> Self {
        let abi::OpenIn { flags, .. } = request;
        Self { handle, flags, drop_setid: false, new: None, attempts: 0, step: Step::Open(file) }
    }

    /// Opens a name that the kernel found missing.
    pub fn named(dir: FileId, name: Name, request: abi::CreateIn, handle: Handle) -> Self {
        let abi::CreateIn { flags, mode, open_flags, .. } = request;
        let drop_setid = open_flags & abi::OPEN_KILL_SUIDGID != 0;
        let new = Some((dir, name, permissions(mode)));
        Self { handle, flags, drop_setid, new, attempts: 0, step: Step::Create }
    }

    /// The call to make now.
    pub fn call(&self) -> (FileId, Option<Handle>, Op) {
        match (self.step, self.new.clone()) {
            (Step::Create, Some((dir, name, mode))) => {
                let create =
                    Create { name, kind: Kind::File, mode, device: 0, target: Bytes::new() };
                (dir, Some(self.handle), Op::Create(create))
            }
            (Step::Lookup, Some((dir, name, _))) => (dir, None, Op::Lookup(name)),
            (Step::Directory(_), Some((dir, ..))) => (dir, None, Op::GetAttr),
            (Step::Create | Step::Lookup | Step::Directory(_), None) => {
                unreachable!("only `O_CREAT` has these steps")
            }
            (Step::Truncate(file), _) => {
                let (size, mtime, drop_setid) = (Some(0), Some(SetTime::Now), self.drop_setid);
                (file, None, Op::SetAttr(SetAttr { size, mtime, drop_setid, ..SetAttr::default() }))
            }
            (Step::Open(file), _) => (file, Some(self.handle), Op::Open { access: self.access() }),
        }
    }

    /// Takes the answer to that call, by the user `uid`. Gives the answer to the `open`, or `None`
    /// if there is another call to make. `have_judged` has the primary check the permissions for all
    /// further calls, and returns whether it can.
    pub fn advance(
        &mut self,
        answer: Answer,
        uid: u32,
        have_judged: impl FnOnce() -> bool,
    ) -> Option<Answer> {
        self.step = match (self.step, answer) {
            (Step::Create, Err(Errno::EEXIST)) if self.flags & libc::O_EXCL == 0 => Step::Lookup,
            (Step::Lookup, Ok(Reply::Found(file, inode))) if self.plainly_may_open(&inode, uid) => {
                found(file, self.flags)
            }
            // A truncation must not be made if the open could still be refused.
            (Step::Lookup, Ok(Reply::Found(file, inode)))
                if inode.kind == Kind::File
                    && (self.flags & libc::O_TRUNC == 0 || self.access() == W_OK) =>
            {
                Step::Directory(file)
            }
            (Step::Directory(file), Ok(Reply::Found(_, dir))) => {
                if dir.mode & STICKY != 0 || !have_judged() {
                    return Some(Err(Errno::ESTALE));
                }
                found(file, self.flags)
            }
            (Step::Lookup | Step::Directory(_), Ok(_)) => return Some(Err(Errno::ESTALE)),
            (Step::Truncate(file), Ok(_)) => Step::Open(file),
            (
                Step::Lookup | Step::Truncate(_) | Step::Open(_),
                Err(Errno::ENOENT | Errno::ESTALE),
            ) if self.new.is_some() => {
                self.attempts += 1;
                if self.attempts == ATTEMPTS_MAX {
                    return Some(Err(Errno::ESTALE));
                }
                Step::Create
            }
            (_, answer) => return Some(answer),
        };
        None
    }

    /// The form of a successful answer.
    pub fn reply_kind(&self, backing: Option<u32>) -> ReplyKind {
        if self.new.is_some() {
            ReplyKind::EntryAndOpenFile(self.handle, backing)
        } else {
            ReplyKind::OpenFile(self.handle, backing)
        }
    }

    /// Whether the kernel has looked the file up already.
    pub const fn is_of_found_file(&self) -> bool {
        self.new.is_none()
    }

    pub const fn has_o_direct(&self) -> bool {
        self.flags & libc::O_DIRECT != 0
    }

    /// Whether the descriptor will be one that can be read.
    pub fn reads(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    /// The descriptor's handle, if the open ends once its present call has succeeded.
    pub fn handle(&self) -> Option<Handle> {
        matches!(self.step, Step::Create | Step::Open(_)).then_some(self.handle)
    }

    /// What the descriptor will be used for, if that keeps a program from being run or written.
    pub fn exclusive_use(&self) -> Option<Use> {
        match self.access() {
            X_OK => Some(Use::Execute),
            // The fourth access mode allows neither reading nor writing.
            _ if self.flags & libc::O_ACCMODE == libc::O_ACCMODE => None,
            access => (access & W_OK != 0).then_some(Use::Write),
        }
    }

    /// Makes the open return a handle that the engine already has.
    pub const fn adopt(&mut self, handle: Handle) {
        self.handle = handle;
    }

    /// The access that the descriptor will have.
    pub fn access(&self) -> u8 {
        match self.flags & libc::O_ACCMODE {
            _ if self.flags & abi::OPEN_TO_EXECUTE != 0 => X_OK,
            libc::O_RDONLY => R_OK,
            libc::O_WRONLY => W_OK,
            _ => R_OK | W_OK,
        }
    }

    fn plainly_may_open(&self, inode: &Inode, uid: u32) -> bool {
        let truncates = if self.flags & libc::O_TRUNC == 0 { 0 } else { W_OK };
        let needed = u16::from(self.access() | truncates) << 6;
        inode.kind == Kind::File && inode.uid == uid && inode.mode & needed == needed
    }
}

/// The first step once the file is known. Truncating first leaves no handle behind if it fails.
const fn found(file: FileId, flags: i32) -> Step {
    if flags & libc::O_TRUNC == 0 { Step::Open(file) } else { Step::Truncate(file) }
}

#[cfg(test)]
mod tests {
    use emberfs_types::{InodeId, Timestamp};

    use super::*;

    const THEIRS: FileId = FileId { inode: InodeId(9), ..FileId::ROOT };

    /// What follows once an `O_CREAT` has lost its race to another user's file: the next call, or the error.
    fn after_lost_race(flags: i32, dir_mode: u16, is_judged: bool) -> Result<Op, Errno> {
        let request = abi::CreateIn { flags, ..zerocopy::FromZeros::new_zeroed() };
        let name = Name::new(&b"lock"[..]).unwrap();
        let mut opening = Opening::named(FileId::ROOT, name, request, Handle(1));
        let found = |file, kind, mode| {
            Ok(Reply::Found(file, Inode::empty(kind, mode, Timestamp::default())))
        };
        let answers = [
            Err(Errno::EEXIST),
            found(THEIRS, Kind::File, 0o666),
            found(FileId::ROOT, Kind::Directory, dir_mode),
        ];
        for answer in answers {
            opening.advance(answer, 1001, || is_judged).transpose()?;
        }
        let (file, _, op) = opening.call();
        assert_eq!(file, THEIRS);
        Ok(op)
    }

    #[test]
    fn a_create_opens_another_users_file_if_the_primary_judges_the_caller() {
        let opened = after_lost_race(libc::O_RDWR, 0o777, true);
        assert_eq!(opened, Ok(Op::Open { access: R_OK | W_OK }));
        let truncated = after_lost_race(libc::O_WRONLY | libc::O_TRUNC, 0o777, true);
        assert!(matches!(truncated, Ok(Op::SetAttr(SetAttr { size: Some(0), opened: false, .. }))));
    }

    #[test]
    fn a_create_leaves_to_the_kernel_what_the_primary_cannot_judge() {
        for (flags, dir_mode, is_judged) in [
            (libc::O_RDWR, 0o777, false),
            (libc::O_RDWR, 0o1777, true),
            (libc::O_RDWR | libc::O_TRUNC, 0o777, true),
        ] {
            assert_eq!(after_lost_race(flags, dir_mode, is_judged), Err(Errno::ESTALE));
        }
    }
}
