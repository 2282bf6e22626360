//! Takes the messages of other nodes, and keeps in touch with them: heartbeats, promises and confirmations.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{
    Incarnation, Instant, Journal, LeaseTerm, MapRequest, NodeId, SpaceLevel, VolumeId,
};

use super::Replicator;
use crate::commit::primary::Leading;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::election::confirmation::{QUEUE_MAX, STEP};
use crate::election::heartbeat::Link;
use crate::message::{Body, Heartbeat, Promises, Topic};
use crate::term::Role;
use crate::{Message, Notice, Ticket};

impl<J: Journal> Replicator<J> {
    /// Takes a message from another node.
    pub fn handle_message(&mut self, now: Instant, from: NodeId, message: Message) {
        self.cx.set_time(now);
        if self.is_absent || self.cx.totals.is_journal_behind() || self.cx.is_barred_from(from) {
            return;
        }
        let cx: &mut Cx<'_> = &mut self.cx;
        match message.body {
            Body::Journal(report) => return cx.handle_journal_report(from, message.from, report),
            Body::AskTenure => return self.tell_tenure(from, message.from),
            Body::Tenure(tenure) => return self.set_server(from, tenure),
            _ if self.is_named(from, message.from) => {}
            _ if message.is_heartbeat() => return self.ask_for_tenure(from, message.from),
            _ => return,
        }
        let link = self.cx.links.entry(from).or_default();
        let is_for_me = message.to == Some(self.cx.config.incarnation);
        if let Body::Promises(it) | Body::PromisesAt(it, _) | Body::Confirmed(it, _) = &message.body
            && is_for_me
        {
            link.history.handle_answer(message.from, it.asked);
        }
        if link.history.is_shut_out(message.from) {
            return;
        }
        if link.incarnation != Some(message.from) {
            // Incarnations have no order, so a late heartbeat can bring in a dead one that is not known to be.
            // That costs one round trip, because the live incarnation answers the heartbeat that is sent now.
            if link.incarnation.is_some() && !message.is_heartbeat() {
                return;
            }
            link.history.meet(message.from, self.confirmations.next_ticket());
            self.reset_link(from, Some(message.from));
        }
        match message.body {
            Body::Heartbeat(heartbeat) => {
                let promises =
                    self.handle_heartbeat(from, heartbeat, LeaseTerm::LONGEST, is_for_me);
                self.cx.send_body(from, Body::PromisesAt(promises, self.cx.now));
            }
            Body::HeartbeatFor(heartbeat, term) => {
                let promises = self.handle_heartbeat(from, heartbeat, term, is_for_me);
                self.cx.send_body(from, Body::PromisesAt(promises, self.cx.now));
            }
            Body::Confirm(heartbeat, term) => {
                let promises = self.handle_heartbeat(from, heartbeat, term, is_for_me);
                self.cx.send_body(from, Body::Confirmed(promises, self.cx.now));
            }
            _ if !is_for_me => {}
            Body::Promises(promises) | Body::PromisesAt(promises, _) => {
                self.time_answer(from, promises.asked);
                self.handle_promises(from, promises);
            }
            Body::Confirmed(promises, _) => self.handle_promises(from, promises),
            Body::Complaint(witnesses) => {
                let link = self.cx.links.entry(from).or_default();
                link.promptness.handle_complaint(self.cx.now, witnesses);
                self.advance_all();
            }
            Body::Overslept => self.sweep.extend(self.cx.now),
            Body::Journal(_) | Body::AskTenure | Body::Tenure(_) => {
                unreachable!("it is taken from any incarnation")
            }
            Body::Reminder(testimony) => Cx::handle_reminder(&self.cx, testimony),
            Body::Stopping => {
                if !std::mem::replace(&mut self.cx.links.entry(from).or_default().is_stopping, true)
                {
                    self.advance_all();
                }
            }
            Body::About(volume, topic) => match (self.copies.mark_dirty(volume), topic) {
                (Some(copy), topic) => copy.handle_topic(&mut self.cx, from, topic),
                (None, Topic::Fetch(fetch)) => {
                    self.cx.send(from, volume, Topic::NoExport(fetch.transfer));
                }
                // This node's disk has lost the copy, and its cached map does not list it as a
                // member.
                (None, Topic::PreVote(..)) => self.look_up(volume),
                (None, _) => {}
            },
        }
    }

    /// Forgets all that a peer's last incarnation has said.
    pub(super) fn reset_link(&mut self, peer: NodeId, incarnation: Option<Incarnation>) {
        let (met, link) = (self.cx.now, self.cx.links.entry(peer).or_default());
        let (history, testimony) = (std::mem::take(&mut link.history), link.testimony);
        *link = Link { incarnation, history, testimony, met, is_urgent: true, ..Link::default() };
        for copy in self.copies.all.values_mut() {
            copy.handle_restart(&mut self.cx, peer);
        }
        self.advance_all();
    }

    /// The term that suits this node's peers, if the cluster's is `term`. It is never longer.
    pub fn suitable_term(&self, term: LeaseTerm) -> LeaseTerm {
        let cx: &Cx<'_> = &self.cx;
        cx.suitable_term(term)
    }

    /// The steady round trip to a peer that is so far away that the term is shortened, or zero.
    pub fn distance(&self) -> Duration {
        if self.cx.now < self.cx.distance.1 { self.cx.distance.0 } else { Duration::ZERO }
    }

    /// Sets the term for which this node's primaries ask for promises.
    pub fn set_lease_term(&mut self, term: LeaseTerm) {
        if std::mem::replace(&mut self.cx.lease_term, term) != term {
            self.cx.lease_term_since = self.confirmations.next_ticket().0;
        }
    }

    fn handle_heartbeat(
        &mut self,
        from: NodeId,
        mut heartbeat: Heartbeat,
        term: LeaseTerm,
        is_for_me: bool,
    ) -> Promises {
        let link = self.cx.links.entry(from).or_default();
        link.is_urgent |= link.echo.is_none();
        link.echo = link.echo.max(Some(heartbeat.sent));
        if link.health.space == SpaceLevel::Ample && heartbeat.health.space >= SpaceLevel::Low {
            link.ran_short = Some(self.cx.now);
        }
        (link.heard, link.health) = (Some(self.cx.now), heartbeat.health);
        link.note_load(self.cx.now);
        for (volume, _) in &heartbeat.leads {
            // A request to renew a lease implies that this node should hold a copy.
            if is_for_me && !self.copies.all.contains_key(volume) {
                self.look_up(*volume);
            }
        }
        heartbeat.leads.retain(|&(volume, epoch)| {
            is_for_me
                && self.copies.mark_dirty(volume).is_some_and(|copy| {
                    copy.renew_promise(&mut self.cx, from, epoch, heartbeat.echo, term)
                })
        });
        Promises { asked: heartbeat.sent, given: heartbeat.leads }
    }

    fn look_up(&mut self, volume: VolumeId) {
        self.invited.insert(volume);
        self.cx.ask_map(MapRequest::Read(volume));
    }

    fn time_answer(&mut self, from: NodeId, asked: Instant) {
        let cx: &mut Cx<'_> = &mut self.cx;
        cx.foresee_takeover(from, asked);
        cx.links.entry(from).or_default().remoteness.handle_answer(cx.now - asked);
        let promptness = &mut cx.links.entry(from).or_default().promptness;
        if promptness.handle_answer(cx.now, asked, cx.totals.straggler_limit()) {
            cx.complain(from, self.copies.all.values());
            self.sweep.extend(cx.now);
        }
    }

    fn handle_promises(&mut self, from: NodeId, promises: Promises) {
        let link = self.cx.links.entry(from).or_default();
        (link.answered, link.may_confirm) = (Some(self.cx.now), true);
        link.round_trip = self.cx.now - promises.asked;
        self.cx.give_ups.withdraw(from);
        let is_current = promises.asked >= self.cx.lease_term_since;
        let term = if is_current { self.cx.lease_term } else { LeaseTerm::SHORTEST };
        for (volume, epoch) in promises.given {
            let Some(copy) = self.copies.all.get_mut(&volume) else { continue };
            copy.handle_promise(from, epoch, promises.asked, term);
            if let Some(ticket) = self.confirmations.wanted.get(&volume) {
                if promises.asked >= ticket.0 {
                    self.cx.links.entry(from).or_default().confirmed_first = self.cx.now;
                }
                self.cx.notify(Notice::Confirmed { volume });
            }
            if matches!(copy.term.role(), Role::Leading(leading) if leading.has_unadmitted_replicas())
            {
                self.copies.mark_dirty(volume);
            }
        }
    }

    pub(super) fn send_heartbeats(&mut self) {
        let now = self.cx.now;
        let is_due = self.heartbeat_at <= now;
        if !is_due && !self.cx.links.values().any(|link| link.is_urgent) {
            return;
        }
        self.cx.sample_disk();
        self.cx.load.sample(now, &self.cx.totals);
        let (health, report) = (self.cx.health(), Cx::journal_report(&self.cx));
        if is_due {
            // All of a node's shards beat at the same instants, so that their heartbeats share packets.
            let interval = self.sweep.heartbeat_interval(now).as_nanos() as u64;
            self.heartbeat_at = Instant((now.0 + 1).next_multiple_of(interval));
            if health.is_sick() {
                // A sick disk may give no input, so nothing else would prompt a handover.
                self.advance_all();
            }
        }
        let links = self.cx.links.iter_mut();
        let due: Vec<_> = links
            .filter_map(|(&node, link)| {
                (std::mem::take(&mut link.is_urgent) || is_due).then_some((node, link.echo))
            })
            .collect();
        for (node, echo) in due {
            if !self.copies.all.values().any(|copy| copy.is_concerned_with(&self.cx, node)) {
                continue;
            }
            if is_due {
                self.probe_if_idle(node);
            }
            let renews = |it: &Leading| it.renews_with(&self.cx, node) && !health.stalled;
            let leads = (self.copies.all.values()).filter(
                |copy| matches!(copy.term.role(), Role::Leading(leading) if renews(leading)),
            );
            let leads = leads.map(|copy| (copy.volume, copy.term.epoch())).collect();
            let sent = self.confirmations.stamp(now);
            let heartbeat = Heartbeat { sent, echo, leads, health };
            self.cx.send_body(node, Body::heartbeat(heartbeat, self.cx.lease_term));
            if let Some(report) = report {
                Cx::report_journal(&mut self.cx, node, report);
            }
        }
    }

    fn probe_if_idle(&mut self, node: NodeId) {
        let (now, link) = (self.cx.now, self.cx.links.entry(node).or_default());
        if let Some(volume) = link.volume_to_probe(self.copies.all.values(), node, now)
            && let Some(copy) = self.copies.all.get_mut(&volume)
            && let Some(peer) = copy.term.leading_mut().and_then(|it| it.peer_mut(node))
        {
            peer.probe_now(now);
            copy.advance(&mut self.cx);
            self.deadline = self.deadline.min(copy.deadline);
        }
    }

    /// Sends an extra heartbeat to each replica that is due to be asked about some ticket. Returns when the next is.
    pub(super) fn ask_for_confirmations(&mut self) -> Instant {
        let lazy_until = self.confirmations.hurry(self.cx.now);
        let may_follow_records =
            self.confirmations.wanted.keys().all(|&it| self.uncommitted(it) <= QUEUE_MAX);
        let Self { copies, confirmations, cx, .. } = self;
        confirmations.wanted.retain(|&volume, &mut ticket| {
            let Some(leading) = copies.all.get(&volume).and_then(VolumeCopy::serving) else {
                return false;
            };
            // The admission of a replica, or a change of the voters, can confirm a ticket too.
            let is_confirmed = leading.is_confirmed(ticket);
            if is_confirmed {
                cx.notify(Notice::Confirmed { volume });
            }
            !is_confirmed
        });
        if confirmations.wanted.is_empty() || cx.is_stalled() {
            return lazy_until;
        }
        let (sent, mut hedge_at) = (confirmations.stamp(cx.now), Instant::NEVER);
        let mut due = BTreeMap::<NodeId, Vec<_>>::new();
        for (&volume, ticket) in &confirmations.wanted {
            let copy = copies.all.get_mut(&volume).expect("it is served");
            let epoch = copy.term.epoch();
            let Some(leading) = copy.term.leading_mut() else { continue };
            let ask = |node| due.entry(node).or_default().push((volume, epoch));
            hedge_at = hedge_at.min(leading.choose_confirmers(cx, *ticket, sent, ask));
        }
        for (node, leads) in due {
            // A replica promises only for a new echo, which shows that the primary can receive (R7).
            // Its answer to the last heartbeat has just shown that.
            let link = cx.links.entry(node).or_default();
            (link.may_confirm, link.echo) = (false, link.echo.map(|echo| echo + STEP));
            let (echo, health) = (link.echo, cx.health());
            let body = if may_follow_records { Body::Confirm } else { Body::heartbeat };
            cx.send_body(node, body(Heartbeat { sent, echo, leads, health }, cx.lease_term));
        }
        hedge_at
    }

    /// Begins to confirm that this node is still the volume's primary, whatever its clock has done.
    /// The next turn asks the replicas, and [`Notice::Confirmed`] follows.
    pub fn take_ticket(&mut self, volume: VolumeId) -> Ticket {
        self.confirmations.take_ticket(volume)
    }

    /// As [`Self::take_ticket`], but the replicas may be asked a little later, along with another ticket.
    pub fn take_lazy_ticket(&mut self, now: Instant, volume: VolumeId) -> Ticket {
        self.confirmations.take_lazy_ticket(now, volume)
    }

    /// The ticket that [`Self::take_ticket`] would give, for which nobody is asked yet.
    pub fn next_ticket(&self) -> Ticket {
        self.confirmations.next_ticket()
    }

    /// The last time, by this node's clock, at which it is known to have had no successor.
    pub fn confirmed_at(&self, volume: VolumeId) -> Instant {
        let serving = self.copies.all.get(&volume).and_then(VolumeCopy::serving);
        serving.map(Leading::confirmed_at).unwrap_or_default()
    }

    /// Whether this node serves the volume, and had no successor when the ticket was taken. None can
    /// then be elected until a lease term after that.
    pub fn is_confirmed(&self, volume: VolumeId, ticket: Ticket) -> bool {
        let serving = self.copies.all.get(&volume).and_then(VolumeCopy::serving);
        serving.is_some_and(|leading| leading.is_confirmed(ticket))
    }

    /// Whether that node's heartbeats, or its answers to ours, have lately arrived.
    pub fn hears(&self, now: Instant, node: NodeId) -> bool {
        self.cx.links.get(&node).is_some_and(|link| link.is_heard(now))
    }

    /// Whether any other node answers this one's heartbeats.
    pub fn hears_a_peer(&self) -> bool {
        self.cx.links.values().any(|link| link.is_live(self.cx.now))
    }
}
