//! Which of a thread's requests may belong to one system call.

use std::time::Duration;

use emberfs_types::{
    Call, CallId, Caller, Handle, IO_MAX, Instant, Op, PageCacheRole, ProcessId, Recipient, Task,
};

use super::Stall;

/// How long after one step of a system call the next may come. The mount can hold a reply for a second.
pub(super) const STEP_GAP: Duration = Duration::from_millis(1100);

/// Something that makes one request at a time.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ThreadId(ProcessId, Task, Option<Handle>);

impl ThreadId {
    pub fn of(call: &Call, role: PageCacheRole) -> Self {
        // The library does not name the thread that uses a descriptor.
        let is_anonymous = call.caller.task == Task::Unknown && role == PageCacheRole::Bypassed;
        let handle = call.handle.filter(|_| is_anonymous && !is_by_path(call));
        Self(call.caller.process, call.caller.task, handle)
    }

    /// Stands for a walk that the library is about to begin again at another shard.
    pub const fn redirected(call: &Call) -> Self {
        Self(call.caller.process, Task::Walk(u32::MAX), None)
    }

    pub const fn of_task(caller: &Caller) -> Self {
        Self(caller.process, caller.task, None)
    }

    /// Stands for a call that the library is about to make, having sent a probe through the kernel.
    pub const fn probed(process: ProcessId) -> Self {
        Self(process, Task::Thread(u32::MAX - 1), None)
    }

    /// Stands for whichever of a process's threads has last been answered late through the kernel.
    pub const fn last_on_mount(process: ProcessId) -> Self {
        Self(process, Task::Thread(u32::MAX - 2), None)
    }

    /// Stands for a walk that the library is about to leave to the kernel. It does not say in which thread.
    pub const fn declined(process: ProcessId) -> Self {
        Self(process, Task::Thread(u32::MAX), None)
    }
}

/// A thread's latest request.
#[derive(Clone, Copy)]
pub(super) struct Thread {
    /// When it arrived or was answered. The thread was in none of the kernel's queues then.
    pub seen: Instant,
    pub id: CallId,
    sequel: Sequel,
    /// What its system call has waited through.
    pub stall: Option<Stall>,
    /// The same, if it has overtaken no other thread.
    pub alone: Option<Stall>,
    /// The request itself was answered late.
    pub was_late: bool,
}

/// What can follow a request within its system call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Sequel {
    Nothing,
    Anything,
    /// The kernel checks the mode of a file that it has just created, and that ends the `open`.
    ModeCheck,
    /// The next piece of a long read, write or listing.
    Piece(std::mem::Discriminant<Op>, Option<Handle>),
}

impl Sequel {
    fn of(call: &Call) -> Self {
        match &call.op {
            _ if matches!(call.caller.recipient, Recipient::Upgrade | Recipient::Adoption) => {
                Self::Anything
            }
            _ if matches!(call.caller.task, Task::Walk(_)) => Self::Anything,
            Op::Lookup(_) | Op::LookupLink { .. } | Op::GetAttr | Op::GetXattr(_) => Self::Anything,
            Op::Create(_)
                if call.handle.is_some() && matches!(call.caller.task, Task::Thread(_)) =>
            {
                Self::ModeCheck
            }
            Op::Read { .. } if call.handle.is_none() => Self::Anything,
            Op::Read { .. } | Op::List { .. } => Self::piece(call),
            Op::Write(_) if is_full_piece(&call.op) => Self::piece(call),
            _ => Self::Nothing,
        }
    }

    const fn piece(call: &Call) -> Self {
        Self::Piece(std::mem::discriminant(&call.op), call.handle)
    }
}

impl Thread {
    pub fn new(id: CallId, call: &Call, stall: Option<Stall>, now: Instant) -> Self {
        Self { seen: now, id, sequel: Sequel::of(call), stall, alone: stall, was_late: false }
    }

    pub fn late(id: CallId, call: &Call, stall: Option<Stall>, now: Instant) -> Self {
        Self { was_late: true, ..Self::new(id, call, stall, now) }
    }

    /// A short read passes on only its own wait, which is not known until it has been answered.
    pub fn arriving(
        last: Option<Self>,
        id: CallId,
        call: &Call,
        (stall, alone): (Option<Stall>, Option<Stall>),
        now: Instant,
    ) -> Self {
        let thread = Self { alone, ..Self::new(id, call, stall, now) };
        let ends = is_short_read(call) || last.is_some_and(|it| it.is_checked_by(call));
        if ends { Self { sequel: Sequel::Nothing, ..thread } } else { thread }
    }

    fn is_checked_by(self, next: &Call) -> bool {
        self.sequel == Sequel::ModeCheck && next.op == Op::GetAttr
    }

    /// What the system call of the thread's next request may have waited through.
    pub fn stall_before(self, id: CallId, next: &Call, now: Instant) -> Option<Stall> {
        let goes_on = id == self.id
            || self.is_checked_by(next)
            || [Sequel::Anything, Sequel::piece(next)].contains(&self.sequel);
        self.stall.filter(|stall| goes_on && stall.is_within(STEP_GAP, now))
    }

    pub fn may_go_on(self, now: Instant) -> bool {
        self.sequel != Sequel::Nothing && self.stall.is_some_and(|it| it.is_within(STEP_GAP, now))
    }
}

/// Whether a read or a write is long enough to be one of several pieces.
pub(super) fn is_full_piece(op: &Op) -> bool {
    match op {
        Op::Read { len, .. } => *len as usize >= IO_MAX / 2,
        Op::Write(write) => write.data.len() >= IO_MAX / 2,
        _ => false,
    }
}

/// Unless its buffer is in hundreds of parts, such a read ends its system call. If earlier waits counted
/// against the next read too, a file that is slow to read would be taken for one call.
pub(super) fn is_short_read(call: &Call) -> bool {
    matches!(call.op, Op::Read { .. }) && !is_by_path(call) && !is_full_piece(&call.op)
}

pub(super) const fn is_by_path(call: &Call) -> bool {
    matches!(call.op, Op::Lookup(_) | Op::Open { .. } | Op::Create(_)) || call.handle.is_none()
}
