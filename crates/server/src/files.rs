//! Calls on open files. The right to make them was checked when the kernel opened the file.

use bytes::Bytes;
use emberfs_channel::{Binding, FileCall, Outcome, READ_MAX, Seal};
use emberfs_types::{
    Answer, Arrival, Call, Caller, Epoch, Errno, FileId, Handle, IO_MAX, Lock, LockOwner, Op,
    Reply, SetAttr, SetTime, Write,
};

use crate::channel::{Bound, Channel};

impl Channel {
    /// What is behind a binding, if it is on this file and was opened for this access.
    fn bound(&mut self, file: FileId, binding: Binding, access: u8) -> Option<&mut Bound> {
        self.fresh.retain(|&fresh| fresh != binding);
        let bound = self.bound.get_mut(&binding)?;
        (bound.file == file && bound.access & access == access).then_some(bound)
    }

    fn call(&self, file: FileId, handle: Option<Handle>, op: Op, arrival: Arrival) -> Call {
        let caller = Caller { process: self.process, uid: u32::MAX, gid: u32::MAX, groups: None };
        Call { caller, file, handle, op, arrival }
    }

    /// The call for a write that the process believes to be done. If the file is no longer bound
    /// the write is lost: it goes to the engine under an epoch that never had a primary, to be
    /// refused, which fences the process and the file (R6).
    pub fn logged_write(
        &mut self,
        place: u64,
        file: FileId,
        binding: Binding,
        offset: u64,
        epoch: Epoch,
        data: Bytes,
    ) -> Call {
        let bound = self.bound(file, binding, libc::W_OK as u8);
        let handle =
            bound.filter(|it| it.closed_at.is_none_or(|end| place < end)).map(|it| it.handle);
        let epoch = if handle.is_some() { epoch } else { Epoch(0) };
        self.call(file, handle, write(Some(offset), data, false), Arrival::Logged(epoch))
    }

    /// Keeps the next bytes of a long write. Once any are declined, so is all that follows.
    fn stage(&mut self, at: u32, len: u32, bytes: &[u8]) -> Outcome {
        let len = IO_MAX.min(len as usize);
        if at == 0 {
            self.staged = Vec::with_capacity(len);
        }
        if at as usize != self.staged.len() || self.staged.len() + bytes.len() > len {
            self.staged = Vec::new();
            return Outcome::Declined;
        }
        self.staged.extend_from_slice(bytes);
        Outcome::Done
    }

    /// The call for the engine, or else the outcome of one that needs none.
    pub fn file_call(
        &mut self,
        file: FileId,
        binding: Binding,
        call: FileCall,
        payload: Bytes,
    ) -> Result<Call, Outcome> {
        let bound = self.bound(file, binding, call.needs()).filter(|it| it.closed_at.is_none());
        let bound = bound.filter(|it| !it.is_directory || call == FileCall::Sync);
        let bound = bound.ok_or(Outcome::Unproven)?;
        bound.is_written |= matches!(call, FileCall::Write { .. });
        let handle = bound.handle;
        let lock = |owner: Option<LockOwner>, mode, start, end| {
            let owner = owner.ok_or(Outcome::Unproven)?;
            let lock = Lock { owner, mode, start, end, pid: self.process.pid };
            if start <= end && end <= Lock::END { Ok(lock) } else { Err(Outcome::Declined) }
        };
        let op = match call {
            FileCall::Write { offset, sync } if offset.is_none_or(|offset| offset <= Lock::END) => {
                let data = if payload.is_empty() {
                    std::mem::take(&mut self.staged).into()
                } else {
                    payload
                };
                if data.is_empty() {
                    return Err(Outcome::Declined);
                }
                write(offset, data, sync)
            }
            FileCall::Stage { at, len } => return Err(self.stage(at, len, &payload)),
            FileCall::Read { offset, len } if offset <= Lock::END && len as usize <= READ_MAX => {
                Op::Read { offset, len }
            }
            FileCall::Write { .. } | FileCall::Read { .. } => return Err(Outcome::Declined),
            FileCall::Sync => Op::Sync,
            FileCall::Stat => Op::GetAttr,
            FileCall::Truncate { size } => Op::SetAttr(SetAttr {
                size: Some(size),
                mtime: Some(SetTime::Now),
                drop_setid: true,
                opened: true,
                ..SetAttr::default()
            }),
            // Whoever must wait does so in the kernel, which knows what a signal is to do.
            FileCall::Lock { mode, start, end } => {
                Op::Lock { lock: lock(self.lock_owner, mode, start, end)?, wait: false }
            }
            FileCall::TestLock { mode, start, end } => {
                Op::TestLock(lock(self.lock_owner, mode, start, end)?)
            }
            FileCall::Flock { mode } => {
                let lock = lock(Some(LockOwner::Flock(handle)), mode, 0, Lock::END)?;
                Op::Lock { lock, wait: false }
            }
        };
        // `fstat` through the mount names no handle, and so works on one that is fenced.
        Ok(self.call(file, (call != FileCall::Stat).then_some(handle), op, Arrival::Waiting))
    }
}

/// Nobody keeps a file's set-id bits this way. The library leaves such files to the kernel, which
/// knows who may.
const fn write(offset: Option<u64>, data: Bytes, sync: bool) -> Op {
    Op::Write(Write { offset, data, sync, drop_setid: true })
}

/// What to tell the process, and the data that goes with it.
pub fn outcome(answer: &Answer, seal: impl FnOnce() -> Seal) -> (Outcome, &[u8]) {
    let outcome = match answer {
        Ok(Reply::Data(data)) => return (Outcome::Data(data.len() as u32), data),
        Ok(Reply::Written { end }) => Outcome::Written { end: *end, seal: seal() },
        Ok(Reply::Found(file, inode)) => Outcome::Found(*file, *inode),
        Ok(Reply::Done | Reply::Conflict(None)) => Outcome::Done,
        // The lock in the way may belong to a file that has been closed, whose release the kernel
        // has yet to deliver. A request through the kernel queues behind that. And a write that is
        // too far out, the kernel may cut short instead.
        Ok(Reply::Conflict(Some(_)) | Reply::Listing { .. } | Reply::Numbered(_))
        | Err(Errno::EAGAIN | Errno::EFBIG) => Outcome::Declined,
        Err(errno) => Outcome::Failed(*errno),
    };
    (outcome, &[])
}
