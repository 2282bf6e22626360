//! Carries calls from the two ways in to the engine, and their answers back.

use emberfs_channel::now;
use emberfs_engine::Admitted;
use emberfs_fuse::Watches;
use emberfs_server::Server;
use emberfs_types::{Answer, Call, CallId, FileId, Instant, Role, VolumeId};

use super::couriers::Delivery;
use super::keeping::Keeper;
use super::{Core, Engine};

impl Core {
    /// The library's knocks are answered here, and never reach the engine.
    pub(super) fn hand_in_from_mount(&mut self, id: CallId, call: Call) {
        let Some(mut call) = self.session.vet(id, call, &Watching(&self.engine)) else { return };
        let Some(answer) = self.library.intercept(id, &mut call) else {
            return self.admit(id, call);
        };
        assert!(self.session.answer(id, answer).is_none(), "a knock is a single call");
    }

    fn answer_mount(&mut self, id: CallId, answer: Answer) -> Option<Call> {
        self.library.observe(id, &answer);
        self.session.answer(id, answer)
    }

    pub(super) fn admit(&mut self, id: CallId, call: Call) {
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
                Admitted::Piece(piece) => self.engine.handle_piece(piece),
            }
        }
    }

    fn role(&mut self, id: CallId, call: &Call) -> Role {
        match if Server::owns(id) { Role::None } else { self.session.role(id, call) } {
            // Each of the library's writes would have to be told to the kernel.
            Role::Remember if self.library.serves(call.caller.process) => {
                let by_ticket = call.handle.is_some_and(|handle| self.library.has_bound(handle));
                self.session.spare_watch(id, by_ticket)
            }
            role => role,
        }
    }

    /// Hands in the library's calls and gives out all answers, for as long as one leads to another.
    /// Returns whether the engine was handed anything.
    pub(super) fn exchange_calls(&mut self) -> bool {
        let mut called = false;
        loop {
            called |= self.refresh_kernel();
            while let Some((id, answer)) = self.engine.pop_answer() {
                self.activity.end(id, answer.is_err(), now);
                if Server::owns(id) {
                    self.library.handle_answer(id, answer, |file| self.engine.may_be_read(file));
                } else if Keeper::owns(id) {
                    self.end_keeping(id, answer);
                } else if let Some(call) = self.answer_mount(id, answer) {
                    self.hand_in_from_mount(id, call);
                    called = true;
                }
            }
            let Some((id, call)) = self.library.next_call() else { break };
            self.admit(id, call);
            called = true;
        }
        while let Some((id, inode, size)) = self.library.next_raise() {
            self.session.raise(id, inode, size, self.poller.polls(self.now));
        }
        while let Some(id) = self.session.pop_raised() {
            self.library.handle_raised(id);
        }
        self.deliveries.extend(self.session.parcels().map(Delivery::Mount));
        self.deliveries.extend(self.library.wakeups().map(Delivery::Library));
        self.couriers.deliver(&mut self.deliveries, self.now);
        called
    }

    /// Tells the kernel what others have changed, and the engine what the kernel has taken in.
    /// Returns whether there was any of the latter.
    fn refresh_kernel(&mut self) -> bool {
        let mut refreshed = false;
        while let Some(outdated) = self.engine.pop_outdated() {
            if outdated.foreign {
                self.poller.note_relay(self.now);
            }
            self.session.refresh(outdated, self.poller.polls(self.now));
        }
        while let Some(outdated) = self.session.pop_refreshed() {
            self.engine.handle_refreshed(&outdated);
            refreshed = true;
        }
        refreshed
    }
}

/// The engine, as the mount sees it.
pub struct Watching<'a>(pub &'a Engine);

impl Watches for Watching<'_> {
    fn covers(&self, file: FileId) -> bool {
        self.0.is_watched(file)
    }

    fn until(&self, volume: VolumeId) -> Instant {
        self.0.watched_until(volume)
    }
}
