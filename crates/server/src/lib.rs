//! The node's side of the client library: turns the records of process logs into calls, and their
//! answers into outcomes. It runs on the core thread, and never blocks.
//!
//! Invariants:
//! - *A write that has returned is seen* (R2, R9). [`Server::gather`] gives every record stamped by
//!   the time that it is told, in order of stamp. The core reads that time after its other inputs,
//!   and hands these calls to the engine before those. A frozen process delays nobody, since
//!   publishing a record is a single step.
//! - *Nothing in a log is believed* (R16). A call on an open file needs a binding that the kernel
//!   has proved, and a call on a path is made as whoever the kernel says the process is now.
//! - *Whatever is in doubt is declined*, and the process then asks the kernel. So is every refusal
//!   of permission: only the kernel knows all the ways in which one can be granted.

mod blanks;
mod channel;
mod files;
mod knocks;
mod logs;
mod paths;
mod permits;
mod shares;
mod sockets;
mod status;
mod sys;
mod trail;
mod walk;
mod witness;

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;
use std::time::Duration;

use emberfs_channel::{Binding, Board, Outcome, Received, Request, Slot, Wakeup};
use emberfs_fuse::{FailStop, Handles, Notifier};
use emberfs_types::{
    Answer, Call, CallId, Epoch, FileId, Handle, Instant, Op, ProcessId, VolumeId, Write,
};
use rustc_hash::FxHashMap;
use tracing::warn;

use blanks::Blanks;
pub use blanks::{discard as discard_aliases, opener};
use channel::{Bound, Channel, ChannelId};
use logs::Logs;
use permits::Permits;
use sockets::Sockets;
pub use status::{Counts, ProcessStatus, Status};
pub use trail::Tree;
use walk::{Conclusion, Job, Progress};
use witness::Surroundings;

/// Set in the id of every call from here.
const OURS: u64 = 1 << 63;

/// A log that has been empty for this long is no longer polled, so idle processes cost nothing.
const DOZE_AFTER: Duration = Duration::from_secs(2);
/// How often logs are looked over for dozing and for removal.
const TIDY_EVERY: Duration = Duration::from_millis(50);

/// While no more calls than this are waiting, their processes poll this many times as long. That
/// covers a flush to disk, and cannot crowd the node's own threads off their cores.
const FEW_WAITING: usize = 4;
const PATIENCE: u32 = 5;

/// What to do with the answer to a call.
enum Awaited {
    /// Frees the space of a logged write.
    Logged(ChannelId, u64),
    /// Answers a call on an open file. An append comes with its binding.
    File(ChannelId, Slot, FileId, Option<Bound>),
    /// Takes a call on a path one step further.
    Path(ChannelId, Slot, Job),
    Nobody,
}

/// Serves the processes of one machine. As a descriptor, it is readable when
/// [`Server::handle_sockets`] has something to do.
pub struct Server {
    sockets: Sockets,
    logs: Logs,
    board: Board,
    spin: Duration,
    tight: Duration,
    fail_stop: FailStop,
    permits: Permits,
    blanks: Blanks,
    surroundings: Surroundings,

    channels: FxHashMap<ChannelId, Channel>,
    /// The channels whose logs are polled.
    awake: Vec<ChannelId>,
    by_process: FxHashMap<ProcessId, Vec<ChannelId>>,
    /// The bindings that end when the kernel releases a handle.
    by_handle: FxHashMap<Handle, Vec<(ChannelId, Binding)>>,
    last_channel: ChannelId,

    gathered: Vec<(ChannelId, Received)>,
    calls: VecDeque<(CallId, Call)>,
    raises: VecDeque<(CallId, FileId, u64)>,
    /// The appends that have been made, and wait until the kernel knows where they ended.
    raising: FxHashMap<CallId, (ChannelId, Slot, Outcome)>,
    awaited: FxHashMap<CallId, Awaited>,
    last_call: CallId,
    wakeups: Vec<Wakeup>,

    now: Instant,
    tidy_at: Instant,
    asleep: bool,
    /// Of the channels that are gone.
    past: Counts,
}

impl Server {
    /// Starts to serve the processes that use `mount`. They poll for an answer for `spin` before
    /// they sleep. The first calls fence whoever logged a write that the last daemon did not make.
    pub fn start(
        runtime_dir: &Path,
        mount: &Path,
        spin: Duration,
        fail_stop: FailStop,
        kernel: Notifier,
        opener: Option<opener::Opener>,
    ) -> io::Result<Self> {
        let mut server = Self {
            logs: Logs::open(runtime_dir)?,
            sockets: Sockets::listen(runtime_dir)?,
            board: Board::new(spin)?,
            spin,
            tight: Duration::ZERO,
            fail_stop,
            permits: Permits::default(),
            blanks: Blanks::new(runtime_dir, kernel, opener)?,
            surroundings: Surroundings::of(mount)?,
            channels: FxHashMap::default(),
            awake: Vec::new(),
            by_process: FxHashMap::default(),
            by_handle: FxHashMap::default(),
            last_channel: ChannelId::random()?,
            gathered: Vec::new(),
            calls: VecDeque::new(),
            raises: VecDeque::new(),
            raising: FxHashMap::default(),
            awaited: FxHashMap::default(),
            last_call: CallId(OURS),
            wakeups: Vec::new(),
            now: emberfs_channel::now(),
            tidy_at: Instant::default(),
            asleep: false,
            past: Counts::default(),
        };
        for (process, log) in server.logs.leftovers()? {
            // It has no bindings, so what it logged is refused and what it waits for is declined.
            let id = server.next_channel();
            server.add(id, Channel::new(process, log, None, server.now));
            server.close(id);
        }
        Ok(server)
    }

    /// Lets processes poll for so long without yielding. At first they may not.
    pub const fn allow_tight_polling(&mut self, tight: Duration) {
        self.tight = tight;
    }

    /// The processes that have a channel, and whose exits must be reported.
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.by_process.keys().copied()
    }

    /// Whether a call came from here.
    pub const fn owns(id: CallId) -> bool {
        id.0 & OURS != 0
    }

    /// Whether any log that is polled has a record in it.
    pub fn has_records(&self) -> bool {
        self.awake.iter().any(|id| self.channels[id].log.receiver.has_more())
    }

    /// Whether the core may sleep. If so, processes ring the doorbell until [`Self::woke`].
    pub fn may_sleep(&mut self) -> bool {
        self.asleep = true;
        self.board.set_asleep(true);
        !self.has_records()
    }

    /// Says that the core is polling.
    pub fn woke(&mut self) {
        self.board.set_processor();
        if std::mem::take(&mut self.asleep) {
            self.board.set_asleep(false);
        }
    }

    /// Takes every record that was stamped by `now`. Returns whether there were any.
    ///
    /// A later record must be left even if it is there already: one that came before it, in a log
    /// that has just been passed, would be missed.
    pub fn gather(&mut self, now: Instant, handles: &mut Handles, tree: Tree) -> bool {
        self.now = now;
        self.board.set_pulse(now);
        let mut gathered = std::mem::take(&mut self.gathered);
        for &id in &self.awake {
            let channel = self.channels.get_mut(&id).expect("only channels that exist are awake");
            while channel.log.receiver.has_more()
                && let Some(record) = channel.take(now)
            {
                gathered.push((id, record));
            }
        }
        let any = !gathered.is_empty();
        gathered.sort_by_key(|(_, record)| record.stamp);
        for (id, record) in gathered.drain(..) {
            self.begin(id, record, handles, tree);
        }
        self.gathered = gathered;
        any
    }

    fn begin(&mut self, id: ChannelId, record: Received, handles: &mut Handles, tree: Tree) {
        let Received { place, slot, request, payload, .. } = record;
        let channel = self.channels.get_mut(&id).expect("a channel outlives its records");
        match (request, slot) {
            (Request::Logged { file, binding, offset, epoch, seal }, _) => {
                if seal == self.logs.seal(channel.process, file) {
                    let call = channel.logged_write(place, file, binding, offset, epoch, payload);
                    let call_id = self.register(Awaited::Logged(id, place));
                    self.calls.push_back((call_id, call));
                } else {
                    warn!(
                        pid = channel.process.pid,
                        "a process logged a write that it may not make"
                    );
                    channel.log.receiver.settle(place);
                    self.close(id);
                }
            }
            (Request::File { file, binding, call }, Some(slot)) => {
                match channel.file_call(file, binding, call, payload) {
                    Ok(call) => {
                        if let Op::Write(Write { offset: Some(_), sync: false, .. }) = call.op {
                            self.permits.want(file.volume, self.now);
                        }
                        let appends = matches!(call.op, Op::Write(Write { offset: None, .. }));
                        let append = appends.then(|| channel.bound[&binding]);
                        let call_id = self.register(Awaited::File(id, slot, file, append));
                        self.calls.push_back((call_id, call));
                    }
                    Err(outcome) => {
                        self.wakeups.extend(channel.log.receiver.answer(slot, &outcome, &[]));
                    }
                }
            }
            (Request::Path { start, call, uid }, Some(slot)) => {
                match paths::job(
                    channel,
                    &mut self.surroundings,
                    handles,
                    tree,
                    (start, call, uid),
                    payload,
                ) {
                    Ok(job) => {
                        let call = self.advance(id, slot, job, None);
                        self.calls.extend(call);
                    }
                    Err(outcome) => {
                        self.wakeups.extend(channel.log.receiver.answer(slot, &outcome, &[]));
                    }
                }
            }
            (_, None) => unreachable!("the receiver has checked the slot"),
        }
    }

    fn register(&mut self, awaited: Awaited) -> CallId {
        self.last_call = self.last_call.next();
        self.awaited.insert(self.last_call, awaited);
        self.last_call
    }

    /// The next call for the engine.
    pub fn next_call(&mut self) -> Option<(CallId, Call)> {
        self.calls.pop_front()
    }

    /// The next append that has been made, with an inode of the kernel's and the size that it must be
    /// told.
    pub fn next_raise(&mut self) -> Option<(CallId, FileId, u64)> {
        self.raises.pop_front()
    }

    /// Answers such an append, now that the kernel has been told.
    pub fn handle_raised(&mut self, call: CallId) {
        let (id, slot, outcome) = self.raising.remove(&call).expect("a size is raised once");
        let wakeup = self.channel(id).log.receiver.answer(slot, &outcome, &[]);
        self.wakeups.extend(wakeup);
    }

    /// Takes the answer to a call from here. There may be a further call afterwards.
    pub fn handle_answer(
        &mut self,
        call: CallId,
        answer: Answer,
        may_be_read: impl FnOnce(FileId) -> bool,
    ) {
        match self.awaited.remove(&call).expect("a call is answered once") {
            Awaited::Logged(id, place) => {
                let receiver = &mut self.channel(id).log.receiver;
                receiver.settle(place);
                // The engine has fenced the process, which must now be made to hear of it.
                if answer.is_err() {
                    receiver.revoke();
                }
            }
            Awaited::File(id, slot, file, append) => {
                let channel = self.channels.get_mut(&id).expect("a channel outlives its calls");
                let process = channel.process;
                let (outcome, data) = files::outcome(&answer, || self.logs.seal(process, file));
                if let Outcome::Failed(_) = outcome {
                    channel.log.receiver.revoke();
                }
                // The kernel counts the offset after a raw append from the size that it knows (R15).
                if let (Some(bound), Outcome::Written { end, .. }) = (append, outcome)
                    && !self.blanks.appended_through(&bound, end, may_be_read(file))
                {
                    self.raising.insert(call, (id, slot, outcome));
                    return self.raises.push_back((call, bound.known_as, end));
                }
                self.wakeups.extend(channel.log.receiver.answer(slot, &outcome, data));
            }
            Awaited::Path(id, slot, job) => {
                if let Some(call) = self.advance(id, slot, job, Some(answer)) {
                    self.calls.push_back(call);
                }
            }
            Awaited::Nobody => {}
        }
    }

    fn advance(
        &mut self,
        id: ChannelId,
        slot: Slot,
        mut job: Job,
        answer: Option<Answer>,
    ) -> Option<(CallId, Call)> {
        let conclusion = match job.advance(answer) {
            // The engine has forgotten the process, and would never forget it a second time.
            Progress::Ask(_) if self.channel(id).exited => Conclusion::Outcome(Outcome::Declined),
            Progress::Ask(call) => {
                return Some((self.register(Awaited::Path(id, slot, job)), call));
            }
            Progress::Done(conclusion) => conclusion,
        };
        self.channel(id).trail = job.trail();
        let (outcome, data) = match &conclusion {
            &Conclusion::Outcome(outcome) => (outcome, &[][..]),
            Conclusion::Data(data) => (Outcome::Data(data.len() as u32), &data[..]),
            &Conclusion::Ticket(ticket) => (self.channel(id).issue(ticket), &[][..]),
            &Conclusion::Plain(ticket, sort, handle) => {
                let bound = handle.and_then(|handle| self.bind_blank(id, ticket, sort, handle));
                (bound.unwrap_or_else(|| self.channel(id).issue(ticket)), &[][..])
            }
        };
        let wakeup = self.channel(id).log.receiver.answer(slot, &outcome, data);
        self.wakeups.extend(wakeup);
        if let Conclusion::Plain(_, sort, _) = conclusion {
            self.restock(id, sort);
        }
        None
    }

    /// The processes that have been answered in their sleep, and must be woken.
    pub fn wakeups(&mut self) -> impl Iterator<Item = Wakeup> {
        self.wakeups.drain(..)
    }

    /// Ends a turn: shows processes the engine's permits, and looks over the logs.
    pub fn turn(&mut self, permit: impl Fn(VolumeId) -> Option<(Epoch, Instant)>) {
        if self.permits.refresh(&self.board, self.now, permit) {
            self.channels.values().for_each(|channel| channel.log.receiver.revoke());
        }
        let patience = if self.awaited.len() <= FEW_WAITING { PATIENCE } else { 1 };
        self.board.set_spin(self.spin * patience);
        // The warden may have been woken on the very processor of whoever waits for it.
        self.board.set_tight(if self.raising.is_empty() { self.tight } else { Duration::ZERO });
        if self.now >= self.tidy_at {
            self.tidy_at = self.now + TIDY_EVERY;
            self.surroundings.shares.tidy(self.now);
            for id in std::mem::take(&mut self.awake) {
                let now = self.now;
                let channel = self.channel(id);
                if channel.log.receiver.is_finished() {
                    self.remove(id);
                } else if now - channel.used < DOZE_AFTER || !channel.doze() {
                    self.awake.push(id);
                }
            }
        }
    }

    /// Closes the channels of a process that has exited. Its records must have been gathered.
    pub fn handle_exit(&mut self, process: ProcessId) {
        for id in self.by_process.get(&process).cloned().unwrap_or_default() {
            self.channel(id).exited = true;
            self.close(id);
        }
    }

    /// Takes no more processes or records, so that the daemon can stop without losing a write.
    pub fn stop(&mut self) {
        self.sockets.stop_listening();
        for id in self.channels.keys().copied().collect::<Vec<_>>() {
            self.close(id);
        }
    }

    /// Whether every record has been taken and answered.
    pub fn is_settled(&self) -> bool {
        self.awaited.is_empty() && self.raising.is_empty() && !self.has_records()
    }

    fn channel(&mut self, id: ChannelId) -> &mut Channel {
        self.channels.get_mut(&id).expect("a channel outlives its calls")
    }

    fn next_channel(&mut self) -> ChannelId {
        loop {
            self.last_channel = ChannelId(self.last_channel.0.wrapping_add(1));
            if !self.channels.contains_key(&self.last_channel) {
                return self.last_channel;
            }
        }
    }

    fn add(&mut self, id: ChannelId, channel: Channel) {
        self.by_process.entry(channel.process).or_default().push(id);
        self.channels.insert(id, channel);
        self.awake.push(id);
    }

    fn wake(&mut self, id: ChannelId) {
        let now = self.now;
        if self.channel(id).wake(now) {
            self.awake.push(id);
        }
    }

    /// Lets a channel finish what it has, and then be removed.
    fn close(&mut self, id: ChannelId) {
        self.wake(id);
        self.channel(id).log.receiver.close();
    }

    fn remove(&mut self, id: ChannelId) {
        let channel = self.channels.remove(&id).expect("a channel is removed once");
        for (binding, handle) in channel.bindings() {
            self.unlist(handle, id, binding);
        }
        let siblings = self.by_process.get_mut(&channel.process).expect("every channel is listed");
        siblings.retain(|&sibling| sibling != id);
        if siblings.is_empty() {
            self.by_process.remove(&channel.process);
        }
        if let Some(socket) = &channel.socket {
            self.sockets.forget(socket);
        }
        if let Some(tenant) = channel.tenant {
            self.surroundings.shares.return_channel(tenant);
        }
        self.past.add(channel.counts());
        self.logs.discard(channel.log);
    }
}

impl AsFd for Server {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.sockets.as_fd()
    }
}
