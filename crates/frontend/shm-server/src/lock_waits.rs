//! Keeps a lock from a process that was stopped while it waited through its log.
//!
//! In the kernel, `SIGSTOP` ends a wait, which begins again when the process is continued. The library
//! cannot see that signal. So the node gives the lock back, and declines the call. The process then
//! repeats it through the mount. The same goes for a wait whose thread was ended by another's `exec`.

use std::ops::ControlFlow;
use std::time::Duration;

use emberfs_types::{Answer, Call, CallId, Instant, Lock, LockMode, LockOwner, Op};

use crate::files::FileRequest;
use crate::{Awaited, Server, Tree};

/// A shorter wait is not worth a look at `/proc`. A stop in it counts as one just after the call.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// A call that may wait for another process's lock.
pub struct LockWait {
    pub call: CallId,
    pub began: Instant,
    pub undo: Option<Box<Call>>,
}

/// The call that takes back what a wait is granted. There is none if an unlock could take more than that: if the owner
/// has a lock on the file already, or is an open file through which another process can get one meanwhile.
pub fn undoing(call: &Call, tree: Tree, is_lazy: impl FnOnce() -> bool) -> Option<Box<Call>> {
    let Op::Lock { lock, wait: true } = call.op else { return None };
    let op = Op::Lock { lock: Lock { mode: LockMode::Unlocked, ..lock }, wait: false };
    let is_shared = matches!(lock.owner, LockOwner::Flock(_)) && !is_lazy();
    (!is_shared && !(tree.may_hold_lock)(call.file, lock.owner))
        .then(|| Call { op, ..call.clone() }.into())
}

fn is_stopped(pid: u32) -> bool {
    let status = std::fs::read(format!("/proc/{pid}/status")).unwrap_or_default();
    status.split(|&byte| byte == b'\n').any(|line| line.starts_with(b"State:\tT"))
}

impl Server {
    /// Takes the answer to a call on an open file. Breaks if it grants a lock that is being given back.
    pub(crate) fn end_lock_wait(
        &mut self,
        request: FileRequest,
        answer: &Answer,
    ) -> ControlFlow<()> {
        let FileRequest { channel: id, slot, .. } = request;
        if let Some(LockWait { began, undo: Some(undo), .. }) =
            self.channel(id).slot(slot).lock_wait.take()
            && answer.is_ok()
            && self.now - began >= WAIT_MIN
            && (is_stopped(undo.caller.process.pid) || self.has_left(id))
        {
            self.submit(Awaited::Undone(id, slot), *undo);
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }
}
