//! Runs the timers, and carries messages among the routes, the primaries, the replicator and the peers.

use std::time::Duration;

use emberfs_replication as replication;
use emberfs_replication::Notice;
use emberfs_types::{
    CALL_DEADLINE, Epoch, Instant, Journal, NodeId, ProcessId, RecoveryTable, ShardId, SharedArea,
    TIMING, Timestamp, VolumeId,
};

use crate::fetching::Promotion;
use crate::message::{Body, Request, Response, SessionMessage};
use crate::primary::Primary;
use crate::{Engine, Message, Output, message, primary};

/// A gap between turns that means this node was not running, rather than its peers not answering.
const PAUSE: Duration = Duration::from_secs(1);

/// A call that began in a freeze has at least this long afterwards, in which its node finds the primary again.
const AFTER_FREEZE: Duration = Duration::from_secs(1);

/// A longer freeze is excused whole, as a pause of the machine is. Its first calls are overdue in any case.
const FREEZE_MAX: Duration = TIMING.promised_wait().saturating_sub(AFTER_FREEZE);

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Sets the clocks. They must be read after the calls and messages that are then handed in, so
    /// that a lease is checked after the call began (R10).
    pub fn set_time(&mut self, now: Instant, wall: Timestamp) {
        if now - self.shared.wake > PAUSE {
            self.wake_from_pause(now - self.shared.wake, now);
        }
        self.shared.now = now;
        self.writers.set_time(now);
        self.shared.wall = wall;
        self.shared.batch += 1;
    }

    /// Learns that the clock may have stood still before `now`, so that no confirmation so far can be relied on.
    /// From the first call on, the engine counts on hearing of every pause before any input that is later.
    pub fn handle_resumed(&mut self, now: Instant) {
        self.shared.resumed = Some(now.max(self.replicator.next_ticket().0));
        self.shared.revoke_all();
    }

    /// Learns that the daemon has been frozen since `began` while its callers ran, so that their calls have
    /// used up that time (R11). It comes before the [`Self::set_time`] that ends the freeze.
    pub fn handle_freeze(&mut self, began: Instant, now: Instant) {
        if now - began <= FREEZE_MAX {
            let excused = (now - began + AFTER_FREEZE).saturating_sub(CALL_DEADLINE);
            if now - self.shared.wake > PAUSE {
                self.wake_from_pause(excused, now);
            }
            self.shared.stalls.note_freeze(began + excused, now);
        }
    }

    /// Leaves the `excused` part of a pause out of every call's wait.
    fn wake_from_pause(&mut self, excused: Duration, now: Instant) {
        let late = now - self.shared.wake;
        tracing::warn!(
            ?late,
            "the daemon was not running; the library gives EIO after 5 s of that"
        );
        self.routes.values_mut().for_each(|route| route.handle_pause(excused, now));
        self.primaries.values_mut().for_each(|primary| primary.handle_pause(now));
        self.shared.stalls.handle_pause(excused, now);
        for waiting in &mut self.closes {
            waiting.close.began = now.min(waiting.close.began + excused);
            waiting.behind = waiting.behind.map(|it| it.later_by(excused));
        }
        self.shared.wake = now;
    }

    /// Takes a message from the same shard of a peer.
    pub fn handle_message(&mut self, from: NodeId, message: Message) {
        match message.read() {
            Some(message::Received::Replication(message)) => {
                self.replicator.handle_message(self.shared.now, from, message);
            }
            Some(message::Received::Session(message)) => self.deliver(from, message),
            None => {}
        }
        self.settle();
    }

    /// Runs timers and ships what the last inputs appended. Returns when it must next be called.
    pub fn turn(&mut self) -> Instant {
        self.replicator.set_bulk_only(self.admission.is_bulk_only(self.shared.now));
        self.offer_room();
        self.resume_fetched();
        if self.shared.now >= self.shared.wake {
            self.shared.wake = Instant::NEVER;
            self.fit_lease_term();
            self.shared.stalls.forget_old(self.shared.now);
            self.writers.confine_fences();
            if self.writers.fence_left_by_losers(self.shared.config.shard) {
                self.shared.revoke_all();
            }
            for route in self.routes.values_mut() {
                route.tick(&mut self.writers, &mut self.shared);
                route.search(&self.namespace, &mut self.shared);
            }
            self.shared.refreshes.tick(self.shared.now, &mut self.shared.outputs);
            let is_done =
                |&it: &ProcessId| !self.routes.values().any(|route| route.has_call_of(it));
            for process in self.exited.extract_if(.., is_done).collect::<Vec<_>>() {
                self.forget(process);
            }
            for (_, idle) in self.routes.extract_if(.., |_, route| route.is_idle(self.shared.now)) {
                self.first_request_id = self.first_request_id.max(idle.next_request_id());
            }
            self.deliver_loopback();
            let Self { shared, replicator, area, writers, .. } = self;
            for primary in self.primaries.values_mut() {
                let env =
                    &mut primary::Env { shared, replicator, area, handles: writers.handles() };
                primary.tick(env);
                primary.revoke_notes(&self.namespace, env);
                primary.adopt_junctions(&self.namespace, env);
            }
            self.settle();
        }
        loop {
            self.finish_closes();
            let deadline = self.replicator.turn(self.shared.now);
            if !self.settle() {
                self.renew_cached();
                self.look_ahead_for_shares();
                return deadline.min(self.shared.wake).min(self.writers.plan_search());
            }
        }
    }

    /// Uses an idle moment to free a few digested changes, which would otherwise lengthen a turn.
    /// Returns whether more are left.
    pub fn tidy(&mut self) -> bool {
        self.primaries.values_mut().any(Primary::tidy)
    }

    fn offer_room(&mut self) {
        let mut queue: Vec<_> = self.shared.shortages.iter().map(|(&id, &it)| (it, id)).collect();
        queue.sort_unstable();
        for (first, volume) in queue {
            self.with_primary(volume, |primary, env| primary.offer_room(first, env));
        }
    }

    /// The next thing for the daemon to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.shared.outputs.pop_front().or_else(|| self.writers.asks.pop_front())
    }

    /// The journal, for the daemon to flush.
    pub fn journal_mut(&mut self) -> &mut J {
        self.replicator.journal_mut()
    }

    pub(crate) fn with_primary<T>(
        &mut self,
        volume: VolumeId,
        act: impl FnOnce(&mut Primary, &mut primary::Env<'_, J, S>) -> T,
    ) -> Option<T> {
        let Self { shared, replicator, area, primaries, writers, .. } = self;
        let primary = primaries.get_mut(&volume)?;
        Some(act(
            primary,
            &mut primary::Env { shared, replicator, area, handles: writers.handles() },
        ))
    }

    /// Passes on all that the parts have said to each other. Returns whether the replicator gave
    /// any notice, after which there may be more to ship.
    pub(crate) fn settle(&mut self) -> bool {
        let mut noticed = false;
        self.deliver_loopback();
        while let Some(output) = self.replicator.poll() {
            let output = match output {
                replication::Output::Send(to, message) => Output::Send(to, message.into()),
                replication::Output::Store(job) => Output::Store(job),
                replication::Output::Map(request) => Output::Map(request),
                replication::Output::Remember(entry) => Output::Remember(entry),
                replication::Output::Notice(notice) => {
                    self.handle_notice(notice);
                    self.deliver_loopback();
                    noticed = true;
                    continue;
                }
            };
            self.shared.outputs.push_back(output);
        }
        noticed
    }

    fn handle_notice(&mut self, notice: Notice) {
        let node = self.shared.config.node;
        match notice {
            Notice::Promoted {
                volume,
                epoch,
                tail,
                previous,
                planned,
                old_lease,
                has_lease_run_out,
                unserved_epochs,
            } => {
                tracing::info!(%volume, %epoch, previous = previous.map(|it| it.0), planned, "now the primary");
                let failed_primary = previous.filter(|&it| !planned && it != node);
                self.promote(
                    volume,
                    Promotion {
                        epoch,
                        tail,
                        failed_primary,
                        planned,
                        old_lease,
                        has_lease_run_out,
                        unserved_epochs,
                    },
                );
            }
            Notice::Deposed { volume, planned } => {
                tracing::info!(%volume, planned, "no longer the primary");
                self.shared.revoke_all();
                self.primaries.remove(&volume);
                self.promotions.remove(&volume);
                self.shared.shortages.remove(&volume);
                if let Some(route) = self.routes.get_mut(&volume) {
                    route.handle_deposed(planned, &mut self.shared);
                }
            }
            Notice::Committed { volume, index } => {
                let Self { shared, replicator, area, primaries, writers, .. } = self;
                if let Some(primary) = primaries.get_mut(&volume) {
                    primary.handle_committed(
                        index,
                        &mut primary::Env { shared, replicator, area, handles: writers.handles() },
                    );
                    writers.confirm(volume, primary.position(index));
                }
            }
            Notice::Confirmed { volume } => {
                if let Some(epoch) = self.primaries.get(&volume).map(Primary::epoch) {
                    let is_confirmed = |it| self.replicator.is_confirmed(volume, it);
                    self.writers.confirm_opens(volume, epoch, is_confirmed);
                }
                self.with_primary(volume, Primary::handle_confirmed);
            }
            Notice::Digested { volume, index } => {
                self.with_primary(volume, |primary, env| {
                    primary.handle_digested(index, env.shared);
                });
            }
            Notice::WantsHandover { volume, to } => {
                // The replicator asks again if this attempt comes to nothing.
                self.with_primary(volume, |primary, env| primary.hand_over(to, env));
            }
        }
    }

    pub(crate) fn deliver_loopback(&mut self) {
        while let Some(message) = self.shared.loopback.pop_front() {
            self.deliver(self.shared.config.node, message);
        }
    }

    /// Stops relying on the primaries before `epoch`, and says so.
    fn follow(&mut self, primary: NodeId, volume: VolumeId, epoch: Epoch) {
        // This node's own primary may yet make an unstable change, whose reply its route must take.
        if self.primaries.get(&volume).is_some_and(|it| it.epoch() != epoch) {
            return;
        }
        let has_callbacks = self.routes.get_mut(&volume).is_some_and(|route| {
            route.follow_winner(primary, epoch, &mut self.shared);
            route.has_callbacks()
        });
        let following = Body::Request(Request::Following { has_callbacks });
        self.shared.send(primary, volume, epoch, following);
    }

    fn deliver(&mut self, from: NodeId, SessionMessage { volume, epoch, body }: SessionMessage) {
        match body {
            Body::Response(Response::Follow) => self.follow(from, volume, epoch),
            Body::Response(response) => {
                if let Some(route) = self.routes.get_mut(&volume) {
                    route.handle_response(
                        from,
                        epoch,
                        response,
                        &mut self.writers,
                        &mut self.shared,
                    );
                }
            }
            Body::Revocation(_) if ShardId::of(volume) != self.shared.config.shard => {
                let message = SessionMessage { volume, epoch, body }.into();
                self.shared.outputs.push_back(Output::Relay(ShardId::of(volume), from, message));
            }
            Body::Revocation(revocation) => {
                self.with_primary(volume, |it, env| it.handle_revocation(from, revocation, env));
            }
            Body::Request(request) => match self.primaries.get(&volume).map(Primary::epoch) {
                Some(led) if led == epoch && !matches!(request, Request::Search) => {
                    self.with_primary(volume, |primary, env| primary.handle(from, request, env));
                }
                Some(led) if led >= epoch => {
                    let moved = Response::Moved { primary: self.shared.config.node };
                    self.shared.send(from, volume, led, Body::Response(moved));
                }
                // The sender follows no earlier epoch, so the volume must move past this one.
                Some(_) => self.replicator.handle_claim(self.shared.now, volume, epoch),
                // The map tells only a volume's holders where it has gone, so they pass that on. If
                // there is no news, the sender keeps asking until it finds a primary that is ready.
                None => {
                    let news = self.namespace.row(volume);
                    if news.is_some_and(|row| row.primary == self.shared.config.node) {
                        self.early_askers.entry(volume).or_default().insert(from);
                    }
                    if let Some(row) = news.filter(|row| row.epoch > epoch && !row.is_removed()) {
                        let moved = Response::Moved { primary: row.primary };
                        self.shared.send(from, volume, row.epoch, Body::Response(moved));
                    }
                }
            },
        }
    }
}
