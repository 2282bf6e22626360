//! Carries calls from the mount and the library to a shard's engine, and their answers back.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use emberfs_engine::{Close, Drain, HostEvent};
use emberfs_fuse::{CallbackView, StallView};
use emberfs_shm::now;
use emberfs_shm_server::{Intercepted, Loss, Output, Server};
use emberfs_types::{
    Answer, Call, CallId, EioCause, Errno, FileId, Instant, Invalidation, LockMode, Op,
    PageCacheRole, ProcessId, ShardId, VolumeId,
};

use super::volume_admin::VolumeAdmin;
use super::walks::Counted;
use super::{Input, Shard};
use crate::core::completion::Reply;
use crate::core::polling::Poller;
use crate::core::{Engine, mount};
use crate::kernel::KernelProbe;

impl Shard {
    /// Admits a call from the mount. The library's probes are answered here, and never reach the
    /// engine.
    pub(super) fn hand_in_from_mount(&mut self, id: CallId, call: Call) {
        let owner = Server::shard_for(&call);
        if owner != self.id {
            return self.common.mailboxes.shard(owner).post(Input::MountCall(id, call));
        }
        self.tend_at = self.now;
        let mut session = self.common.mount.session();
        session
            .take_failed_writes(self.id)
            .for_each(|it| self.engine.handle_host(HostEvent::FailedWrite(it)));
        let Some(mut call) =
            session.check_call(id, call, &EngineCallbacks(&self.engine, self.id, &self.common))
        else {
            return self.replies.extend(session.take_replies().map(Reply::Mount));
        };
        let origin = session.origin(id);
        drop(session);
        if let Some(owner) = origin.lock_owner {
            self.engine.handle_host(HostEvent::LockOwner(call.caller.process, owner));
        }
        match self.library.intercept(id, &mut call, origin) {
            Intercepted::Answered(answer) => {
                self.engine.handle_probe(&call.caller);
                self.answer_mount(id, answer);
            }
            Intercepted::Held => _ = self.admit_library_calls(),
            // Through `/dev/fd`, a real descriptor would lead past the fence to the wrong file. The upgrade's
            // lookup has waited for the primary, so any such loss is known by now.
            Intercepted::Upgrade(handle) if self.engine.has_lost_open(handle, call.file.volume) => {
                self.answer(id, Err(EioCause::Fenced.report(call.file, call.caller.process.pid)));
            }
            Intercepted::Upgrade(handle) => {
                self.common.mount.session().adopt(id, call.file, handle);
                self.admit(id, call);
            }
            Intercepted::Passed
                if self.must_postpone(&call) && self.common.mount.session().postpone(id) => {}
            Intercepted::Passed => {
                // Of all requests for locks, only a close names its caller as an owner.
                if let (Op::Lock { .. }, Some(handle), Some(_)) =
                    (&call.op, call.handle, origin.lock_owner)
                {
                    let (process, open) = (call.caller.process, Some((call.file, handle)));
                    self.closes.insert(id, Close { process, open, began: self.now });
                }
                if call.handle.is_some() && call.op.mutates() {
                    let process = call.caller.process;
                    let has_guard = self.library.has_exit_guard(process);
                    self.engine.handle_host(HostEvent::ExitGuard(process, has_guard));
                    if has_guard && !matches!(call.op, Op::Lock { .. }) {
                        self.library.note_mount_change(id, process, call.file.volume);
                    }
                }
                self.admit_with_handle(id, call);
            }
        }
    }

    /// Leaves requests for new locks to the next daemon.
    pub(in crate::core) const fn begin_stopping(&mut self) {
        self.is_stopping = true;
    }

    /// Ends the mount's waits for locks without answering them, so that the kernel gives them to the next
    /// daemon. No session can be handed on while one is under way.
    pub(in crate::core) fn withdraw_lock_waits(&mut self) {
        for id in self.engine.lock_waits().into_iter().filter(|&id| !Server::owns(id)) {
            self.withdrawn.insert(id);
            self.engine.handle_interrupt(id);
        }
    }

    /// As [`Engine::kept_sessions`](emberfs_engine::Engine::kept_sessions), with the library's calls.
    /// There are none if the next daemon could drop a lock without fencing its holder.
    pub(in crate::core) fn kept_sessions(&mut self) -> Option<Vec<emberfs_engine::KeptSession>> {
        self.engine.confine_fences();
        // The kernel repeats its unanswered requests. Nobody would repeat the library's close.
        let is_at_risk =
            !self.library.has_handed_on_all() || self.engine.throttled().next().is_some();
        let kept = self.engine.kept_sessions()?;
        Some(if is_at_risk { Vec::new() } else { kept })
    }

    /// A process that holds one lock is still given others, because it may need them before it
    /// releases the first.
    fn must_postpone(&self, call: &Call) -> bool {
        self.is_stopping
            && matches!(call.op, Op::Lock { lock, .. } if lock.mode != LockMode::Unlocked)
            && !self.engine.is_lock_holder(call.caller.process)
    }

    /// Redirects a call that the engine has found to belong to another shard. Returns whether that
    /// gave the engine any new input.
    pub(super) fn forward(&mut self, id: CallId, call: Call, role: PageCacheRole) -> bool {
        let owner = ShardId::of(call.file.volume);
        if VolumeAdmin::owns(id) || (Server::owns(id) && !self.library.redirect(id, owner)) {
            return self.answer(id, Err(Errno::EINVAL));
        }
        self.activity.end(id, false, now);
        if !Server::owns(id) {
            self.common.mailboxes.shard(owner).post(Input::Forwarded(id, call, role));
        }
        false
    }

    pub(super) fn hand_in_forwarded(&mut self, id: CallId, call: Call, role: PageCacheRole) {
        self.activity.begin(id, &call);
        self.engine.handle_call_with_role(id, call, role);
    }

    /// Carries out the library's outputs. Returns whether it had any calls.
    pub(super) fn admit_library_calls(&mut self) -> bool {
        let mut had_any = false;
        while let Some(output) = self.library.poll() {
            self.has_only_looked &= matches!(
                output,
                Output::Walk(_) | Output::Wake(_) | Output::Call(_, Call { op: Op::Release, .. })
            );
            had_any |= matches!(
                output,
                Output::Call(..)
                    | Output::Walk(_)
                    | Output::Interrupt(_)
                    | Output::Exiting(_)
                    | Output::Close { .. }
                    | Output::CheckExit { .. }
                    | Output::Payment(..)
            );
            match output {
                Output::Loss(loss) => fence(loss, &mut self.engine),
                Output::NewProcess(process, pidfd) => {
                    let probe = KernelProbe { pid: process.pid, pidfd };
                    self.engine.handle_host(HostEvent::Connected(process, Arc::new(probe)));
                }
                // The library then makes the call through the mount.
                Output::Call(id, call) if self.must_postpone(&call) => {
                    let engine = &mut Counted(&mut self.engine, &mut self.activity);
                    self.library.handle_answer(id, Err(Errno::EINTR), engine);
                }
                Output::Call(id, mut call) => {
                    let engine = &mut Counted(&mut self.engine, &mut self.activity);
                    self.library.defer_confirmation(id, &mut call, engine);
                    self.admit(id, call);
                }
                Output::Walk(id) => {
                    self.library.begin_walk(id, &mut Counted(&mut self.engine, &mut self.activity));
                }
                Output::Interrupt(id) => self.engine.handle_interrupt(id),
                Output::Exiting(process) => self.engine.handle_host(HostEvent::Exiting(process)),
                Output::Close { id, process, open, began } => {
                    self.close(id, Close { process, open, began });
                }
                Output::CheckExit { id, process, began } => {
                    if let Some(answer) = self.engine.handle_exit_check(id, process, began) {
                        self.answer(id, answer);
                    }
                }
                Output::Payment(id, process) => {
                    if let Some(answer) = self.engine.handle_payment(id, process) {
                        self.answer(id, answer);
                    }
                }
                Output::RaiseSize(id, file, size) => {
                    self.tend_at = self.now;
                    let mut session = self.common.mount.session();
                    session.page_cache().raise_size(id, file, size, self.is_polling);
                    mount::report_invalidations(&mut session, &self.common.mailboxes);
                }
                Output::SyncTimes(times) => {
                    self.common.pace.note_commits(&times);
                    self.common.node_state.totals().note_fsyncs(&times);
                }
                Output::Wake(wakeup) => self.replies.extend([Reply::Library(wakeup)].into_iter()),
            }
        }
        had_any
    }

    /// Answers a close, now or once its changes are committed. Returns whether the engine has new input.
    fn close(&mut self, id: CallId, close: Close) -> bool {
        self.engine.handle_close(id, close).is_none_or(|answer| self.answer(id, answer))
    }

    /// Tells processes that their changes are committed, for the sake of their exits.
    pub(super) fn confirm_changes(&mut self) {
        let engine = &self.engine;
        self.library.confirm(
            engine.uncommitted_writers(),
            |it| engine.has_unreported_loss(it),
            |it| engine.is_fenced(it),
        );
    }

    pub(super) fn admit(&mut self, id: CallId, call: Call) {
        self.activity.begin(id, &call);
        let role = self.role(id, &call);
        self.engine.admit(id, call, role);
    }

    /// Carries out [`Output::Drain`](emberfs_engine::Output::Drain). A shard runs a task only after it
    /// has handed in the records that were published before the task was posted.
    pub(super) fn drain(&self, drain: Drain) {
        if drain.is_of_mount() {
            return self.common.mount.drain(self.id, drain);
        }
        let (asker, left) = (self.id, Arc::new(AtomicUsize::new(ShardId::COUNT)));
        self.common.mailboxes.tell_all(move |shard| {
            shard.library.decline_begun_changes(drain.process);
            shard.engine.handle_host(HostEvent::Draining(drain));
            if left.fetch_sub(1, SeqCst) == 1 {
                shard.common.mailboxes.report(asker, HostEvent::Drained(drain));
            }
        });
    }

    fn role(&self, id: CallId, call: &Call) -> PageCacheRole {
        // The engine must take this for the kernel's close, and so first wait for the process's calls.
        if self.library.is_unlock_at_close(id) {
            return PageCacheRole::Uncached;
        } else if Server::owns(id) {
            return PageCacheRole::Bypassed;
        }
        self.common.mount.session().role(id, call)
    }

    /// Sends an answer to the mount, the library or the admin client. Returns whether that gave the
    /// engine any new input.
    pub(super) fn answer(&mut self, id: CallId, answer: Answer) -> bool {
        self.activity.end(id, answer.is_err(), now);
        if let Some(close) = self.closes.remove(&id).filter(|_| answer.is_ok()) {
            self.close(id, close)
        } else if Server::owns(id) {
            self.library.handle_answer(
                id,
                answer,
                &mut Counted(&mut self.engine, &mut self.activity),
            );
            false
        } else if VolumeAdmin::owns(id) {
            self.engine.handle_host(HostEvent::Exited(self.volume_admin.finish(id, answer)));
            true
        } else {
            self.library.observe(id, &answer);
            let is_withdrawn = answer == Err(Errno::EINTR) && self.withdrawn.contains(&id);
            !(is_withdrawn && self.common.mount.session().postpone(id))
                && self.answer_mount(id, answer)
        }
    }

    /// Returns whether the request needed a further call, as an `open` with `O_CREAT` can.
    fn answer_mount(&mut self, id: CallId, answer: Answer) -> bool {
        self.tend_at = self.now;
        let mut session = self.common.mount.session();
        session.note_junctions(id, &answer, |dir, name| self.engine.junction(dir, name));
        session.note_map(id, &EngineCallbacks(&self.engine, self.id, &self.common));
        let further = session.answer(id, answer);
        self.replies.extend(session.take_replies().map(Reply::Mount));
        drop(session);
        further.map(|call| self.hand_in_from_mount(id, call)).is_some()
    }

    /// Starts invalidating the kernel's cache of a file. The engine is told when that has
    /// completed.
    pub(super) fn invalidate(&mut self, invalidation: Invalidation, poller: &mut Poller) {
        if invalidation.foreign {
            poller.note_handoff(self.now);
        }
        self.tend_at = self.now;
        let mut session = self.common.mount.session();
        // A primary reports a file that may have missed changes as one that may have shrunk.
        if invalidation.shrunk && !self.engine.trusts_clock() {
            session.page_cache().doubt_size(invalidation.file);
        }
        session.page_cache().invalidate(invalidation, poller.is_polling());
        mount::report_invalidations(&mut session, &self.common.mailboxes);
    }

    /// Extends the page cache's deadlines, if that is due or this turn has used the mount.
    pub(super) fn tend_mount(&mut self) {
        if self.now < self.tend_at {
            return;
        }
        let mut session = self.common.mount.session();
        let queues_due =
            session.abandon_overdue(self.id, self.now, &mut EngineStalls(&mut self.engine));
        let (next, again) =
            session.tick(self.now, &EngineCallbacks(&self.engine, self.id, &self.common));
        mount::report_invalidations(&mut session, &self.common.mailboxes);
        session
            .take_failed_writes(self.id)
            .for_each(|it| self.engine.handle_host(HostEvent::FailedWrite(it)));
        while let Some(volume) = session.pop_unreported_change() {
            let rescan = move |shard: &mut Self| shard.engine.handle_unreported_change(volume);
            self.common.mailboxes.tell(ShardId::of(volume), rescan);
        }
        while let Some(dir) = session.pop_unreported_directory() {
            if self.common.watches.has(dir) {
                let rescan =
                    emberfs_types::WatchEvent::Rescan { inode: dir.inode, is_urgent: true };
                self.common.notifier.notify(dir.volume, vec![rescan]);
            }
        }
        self.tend_at = next.min(queues_due);
        drop(session);
        for (id, call) in again {
            self.hand_in_from_mount(id, call);
        }
    }
}

/// The engine's callbacks, as the page cache module needs them.
struct EngineCallbacks<'a>(&'a Engine, ShardId, &'a crate::core::Common);

impl CallbackView for EngineCallbacks<'_> {
    fn shard(&self) -> ShardId {
        self.1
    }

    fn covers(&self, file: FileId) -> bool {
        self.0.has_callback(file)
    }

    fn until(&self, volume: VolumeId) -> Instant {
        self.0.callbacks_until(volume)
    }

    fn is_unaffected(&self, file: FileId, lapse: Instant) -> bool {
        self.0.is_unaffected(file, lapse)
    }

    fn lease_term(&self, volume: VolumeId) -> emberfs_types::LeaseTerm {
        self.0.lease_term(volume)
    }

    fn lacks_volume(&self, volume: VolumeId, since: Instant) -> bool {
        let is_up_to_date = || self.2.map_contact.has_answered_since(since);
        self.0.placement(volume).map_or_else(is_up_to_date, |it| it.is_removed())
    }

    fn knows_volume(&self, volume: VolumeId) -> bool {
        volume == VolumeId::RESERVED || self.0.placement(volume).is_some()
    }

    fn above(&self, volume: VolumeId) -> Option<FileId> {
        Some(self.0.placement(volume).filter(|it| !it.is_removed())?.junction?.0)
    }
}

struct EngineStalls<'a>(&'a mut Engine);

impl StallView for EngineStalls<'_> {
    fn is_silent(&self, volume: VolumeId) -> bool {
        self.0.is_primary_silent(volume)
    }

    fn queue_moved_at(&self, volume: VolumeId) -> emberfs_types::Instant {
        self.0.queue_moved_at(volume)
    }

    fn fence(&mut self, process: ProcessId, volume: VolumeId) {
        self.0.handle_host(HostEvent::Abandoned(process, volume));
    }
}

/// Fences a process for which the library's server has found a loss (R6).
pub(super) fn fence(loss: Loss, engine: &mut Engine) {
    match loss {
        Loss::Write(process, file) => {
            EioCause::LostWrite.report(file, process.pid);
            engine.handle_host(HostEvent::LostWrite(process, file));
        }
        Loss::Doubt(process, volume) => {
            tracing::warn!(pid = process.pid, %volume, "fencing a process whose change got no answer");
            engine.handle_host(HostEvent::Doubt(process, volume));
        }
        Loss::FailedWrite(handle) => engine.handle_host(HostEvent::FailedWrite(handle)),
    }
}
