//! Carries calls from the mount and the library to a shard's engine, and their answers back.

use emberfs_engine::Admitted;
use emberfs_fuse::Watches;
use emberfs_shm::now;
use emberfs_shm_server::{Intercepted, Server};
use emberfs_types::{Answer, Call, CallId, FileId, Instant, Invalidation, Role, VolumeId};

use super::Shard;
use super::volume_admin::VolumeAdmin;
use crate::core::completion::Reply;
use crate::core::polling::Poller;
use crate::core::{Engine, mount};

impl Shard {
    /// The library's probes are answered here, and never reach the engine.
    pub(super) fn hand_in_from_mount(&mut self, id: CallId, call: Call) {
        let mut session = self.common.mount.session();
        let Some(mut call) = session.check_call(id, call, &Watching(&self.engine)) else { return };
        let further = match self.library.intercept(id, &mut call, session.origin(id)) {
            Intercepted::Answered(answer) => session.answer(id, answer),
            intercepted => {
                if let Intercepted::Upgrade(handle) = intercepted {
                    session.adopt(id, call.file, handle);
                }
                drop(session);
                return self.admit(id, call);
            }
        };
        drop(session);
        // An `open` with `O_CREAT` can take a bounded number of further steps.
        if let Some(next) = further {
            self.hand_in_from_mount(id, next);
        }
    }

    /// Returns whether the library had any calls.
    pub(super) fn admit_library_calls(&mut self) -> bool {
        let mut had_any = false;
        while let Some((id, call)) = self.library.next_call() {
            self.admit(id, call);
            had_any = true;
        }
        while let Some(id) = self.library.next_interrupt() {
            self.engine.handle_interrupt(id);
            had_any = true;
        }
        had_any
    }

    fn admit(&mut self, id: CallId, call: Call) {
        self.activity.begin(id, &call);
        self.admission.push(id, call, self.now);
        self.hand_in_admitted();
    }

    pub(super) fn hand_in_admitted(&mut self) {
        while let Some(admitted) = self.admission.pop() {
            match admitted {
                Admitted::Call(id, call) => {
                    let role = self.role(id, &call);
                    self.engine.handle_kernel_call(id, call, role);
                }
                Admitted::Fragment(fragment) => self.engine.handle_fragment(fragment),
            }
        }
    }

    fn role(&self, id: CallId, call: &Call) -> Role {
        if Server::owns(id) {
            return Role::None;
        }
        let mut session = self.common.mount.session();
        match session.role(id, call) {
            // Each of the library's writes would have to be told to the kernel.
            Role::Remember if self.library.serves(call.caller.process) => session.spare_watch(id),
            role => role,
        }
    }

    /// Gives an answer to whoever made the call. Returns whether the engine was handed anything
    /// as a result.
    pub(super) fn answer(&mut self, id: CallId, answer: Answer) -> bool {
        self.activity.end(id, answer.is_err(), now);
        if Server::owns(id) {
            self.library.handle_answer(id, answer, &mut self.engine);
            false
        } else if VolumeAdmin::owns(id) {
            self.engine.handle_exit(self.volume_admin.finish(id, answer));
            true
        } else {
            self.library.observe(id, &answer);
            let further = self.common.mount.session().answer(id, answer);
            further.map(|call| self.hand_in_from_mount(id, call)).is_some()
        }
    }

    /// Begins to tell the kernel of a change. The engine hears when that has been done.
    pub(super) fn invalidate(&self, invalidation: Invalidation, poller: &mut Poller) {
        if invalidation.foreign {
            poller.note_handoff(self.now);
        }
        let mut session = self.common.mount.session();
        session.page_cache().invalidate(invalidation, poller.is_polling());
        mount::report_invalidations(&mut session, &self.common.mailboxes);
    }

    /// Wakes the callers that have been answered.
    pub(super) fn deliver_replies(&mut self, poller: &Poller) {
        let mut session = self.common.mount.session();
        while let Some((id, inode, size)) = self.library.next_raise() {
            session.page_cache().raise_size(id, inode, size, poller.is_polling());
        }
        mount::report_invalidations(&mut session, &self.common.mailboxes);
        self.replies.extend(session.take_replies().map(Reply::Mount));
        drop(session);
        self.replies.extend(self.library.wakeups().map(Reply::Library));
        self.replies.deliver(&self.common.completions, self.now);
    }

    /// Extends the page cache's deadlines, and returns when to do that again.
    pub(super) fn tend_mount(&mut self) -> Instant {
        let (next, again) = self.common.mount.session().tick(self.now, &Watching(&self.engine));
        for (id, call) in again {
            self.hand_in_from_mount(id, call);
        }
        next
    }
}

/// The engine, as the mount sees it.
struct Watching<'a>(&'a Engine);

impl Watches for Watching<'_> {
    fn covers(&self, file: FileId) -> bool {
        self.0.has_callback(file)
    }

    fn until(&self, volume: VolumeId) -> Instant {
        self.0.callbacks_until(volume)
    }
}
