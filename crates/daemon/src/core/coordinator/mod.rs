//! The coordinator, which does a node's work that belongs to no single volume and delays no call.
//!
//! It follows the map, answers operators, plans moves and repairs, and stops the node. It has its
//! own thread, and reaches an engine only by posting a task to that engine's shard.

mod admin;
mod fleet;
mod helpers;
mod hold_marks;
mod keys;
mod liveness;
mod map_cache;
mod map_checks;
mod reach;
mod scrubs;
mod stopping;
mod volumes;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use emberfs_admin::{Config, Outcome, Request};
use emberfs_net::{Lane, Query, Tls};
use emberfs_rocks::ScrubResult;
use emberfs_shm::now;
use emberfs_types::{Event, Instant, MapEvent, MapRequest, NodeId, Placement, ShardId};
use rustix::event::{PollFd, PollFlags, poll};

use super::Common;
use super::mailbox::Inbox;
use super::shard::{Input, Shard};
use super::wire::{Control, Wire};
use super::worker::Order;
use crate::Error;
use crate::backup::Backups;
use crate::inheritance::{self, MAP_CACHE_VARIABLE};
use crate::moves::MoveFeed;
use crate::process::StopSignals;
use crate::slow_disks::SlowDisks;
use crate::usage::UsageScans;
use admin::Lookups;
use fleet::Members;
use helpers::{Resolver, Responder};
use keys::Keys;
use liveness::Probes;
use map_cache::{Heard, MapCache};
use map_checks::MapChecks;
use reach::Reach;
use scrubs::Scrubs;
use stopping::{StopOrder, Stopping};
use volumes::Volumes;

/// How often moves are planned, and timeouts checked.
const TICK: Duration = Duration::from_millis(200);

/// What the daemon was started with, and when.
pub struct About {
    pub config: Config,
    pub file: PathBuf,
    pub started: Instant,
    pub http: crate::http::Listening,
}

/// What other threads post to the coordinator.
pub enum Notice {
    /// An operator's request, and where its answer goes.
    Admin(Request, SyncSender<Outcome>),
    /// A message from this node's coordinator, or from a peer's.
    Control(NodeId, Control),
    /// A command, on any server, asks for this node's summary.
    Query(Query),
    AskMap(MapRequest),
    /// An entry to write back if the map loses it.
    Remember(Box<Placement>),
    /// A peer's `host:port` is to be resolved.
    LookUp(NodeId, String),
    Resolved(NodeId, Vec<SocketAddr>),
    /// What this node's store has found in the scrub with this id.
    ScrubResult(u64, ScrubResult),
    /// The index must be rebuilt. The node first hands its volumes over, since a primary that
    /// restarts must hear from every copy (R13).
    StoreDamaged,
}

pub struct Coordinator {
    about: About,
    common: Arc<Common>,
    inbox: Inbox<Notice>,
    signals: StopSignals,
    map: emberfs_map::Service,
    map_cache: MapCache,
    move_feed: MoveFeed,
    resolver: Resolver,
    responder: Responder,
    /// `None` without TLS.
    keys: Option<Keys>,
    lookups: Lookups,
    members: Members,
    probes: Probes,
    /// When each peer was first [probed](Self::probe_peers) since its last answer.
    probed_at: BTreeMap<NodeId, Instant>,
    /// Whether a peer has answered a probe since this daemon started.
    has_heard_version: bool,
    map_checks: MapChecks,
    reach: Reach,
    scrubs: Scrubs,
    volumes: Volumes,
    backups: Backups,
    slow_disks: SlowDisks,
    usage_scans: UsageScans,
    stop_order: Option<StopOrder>,
    stopping: Option<Stopping>,
}

impl Coordinator {
    pub(super) fn new(
        about: About,
        common: &Arc<Common>,
        inbox: Inbox<Notice>,
        (map, move_feed): (emberfs_map::Service, MoveFeed),
        slow_disks: SlowDisks,
        signals: StopSignals,
        tls: Option<Tls>,
    ) -> Result<Self, Error> {
        let mailbox = common.mailboxes.coordinator();
        helpers::serve_admin_socket(&about.config.runtime_dir(), mailbox.clone())?;
        let shared = common.clone();
        let ask_committed = move |volume, reply: std::sync::mpsc::Sender<_>| {
            let ask = move |it: &mut Shard| _ = reply.send(it.engine().committed_here(volume));
            shared.mailboxes.tell(ShardId::of(volume), ask);
        };
        let coordinator = Self {
            common: common.clone(),
            inbox,
            signals,
            map,
            map_cache: MapCache::open(
                inheritance::inherited(MAP_CACHE_VARIABLE)?,
                &about.config.qualified_name(),
            ),
            move_feed,
            resolver: Resolver::new(mailbox.clone()),
            responder: Responder::start(
                mailbox.clone(),
                common.store.snapshots(),
                about.config.backup.is_some(),
            )?,
            keys: tls.map(|tls| Keys::new(tls, &about.config.data_dir)),
            lookups: Lookups::default(),
            members: Members::new(&about.config),
            probes: Probes::default(),
            probed_at: BTreeMap::new(),
            has_heard_version: false,
            map_checks: MapChecks::default(),
            reach: Reach::default(),
            scrubs: Scrubs::default(),
            volumes: Volumes::default(),
            usage_scans: UsageScans::new(common.store.snapshots(), Box::new(ask_committed)),
            backups: Backups::start(&about.config, &about.file, common.store.snapshots())?,
            slow_disks,
            stop_order: None,
            stopping: None,
            about,
        };
        coordinator.restore_faults()?;
        Ok(coordinator)
    }

    /// Serves until the node has finished stopping, and then tells the engine threads to end.
    pub(super) fn run(mut self) {
        let mut pacer = super::pace::Pacer::new(self.about.config.polling);
        let mut tick_at = now();
        loop {
            self.wait(if self.stopping.is_some() {
                stopping::CHECK_EVERY
            } else {
                tick_at - now()
            });
            self.hear_map();
            if self.map.is_superseded() {
                self.common.mailboxes.worker(0).post(Order::Fail(Error::Superseded));
            } else if self.map.is_journal_behind() {
                self.common.mailboxes.worker(0).post(Order::Fail(Error::JournalBehind));
            }
            for notice in self.inbox.take().collect::<Vec<_>>() {
                self.handle(notice);
            }
            let (now, mailboxes) = (now(), &self.common.mailboxes);
            self.lookups.answer_due(now, mailboxes);
            let must_stop = self.signals.take()
                || self.common.store.wants_reopening()
                || self.common.has_copies_back();
            if must_stop && self.stopping.is_none() {
                self.stop_order.get_or_insert_with(StopOrder::new);
            }
            if self.stop_order.take_if(|order| order.is_due(&self.common)).is_some() {
                self.map.begin_stopping();
                self.stopping = Some(Stopping::begin(&self.common));
            }
            if let Some(stopping) = &mut self.stopping {
                if stopping.has_finished(self.about.config.node, &self.common) {
                    self.map.finish_stopping();
                    return mailboxes.stop_workers();
                }
            } else if now >= tick_at {
                tick_at = now + TICK;
                self.common.record_wait(None);
                pacer.tick(&self.common, now);
                self.continue_probes(now);
                self.common.map_contact.tick(&self.map);
                self.ask_for_version();
                self.ask_for_map_checks();
                self.ask_for_withdrawals(now);
                self.announce_revocations(now);
                self.slow_disks.update();
                self.usage_scans.forget_old();
                self.plan(now);
                self.finish_junctions(now);
            }
        }
    }

    fn wait(&self, longest: Duration) {
        if self.inbox.may_sleep() {
            let timeout = longest.try_into().expect("a tick is a valid timeout");
            let mut sources = [
                PollFd::new(&self.inbox, PollFlags::IN),
                PollFd::new(&self.signals, PollFlags::IN),
            ];
            // If the wait is interrupted, the loop only goes round once more.
            _ = poll(&mut sources, Some(&timeout));
        }
        self.inbox.woke();
        self.inbox.reset();
    }

    /// Every engine hears of every volume, since a path can lead from any volume to any other.
    fn hear_map(&mut self) {
        loop {
            self.hear_revocations();
            self.hear_members();
            if let Some((asked, members)) = self.map.try_recv_reread() {
                self.apply_give_ups(asked, &members);
            } else if let Some(event) = self.map.try_recv() {
                // A list that was sent just before the event may have come since the last look.
                self.hear_revocations();
                self.hear_members();
                if let MapEvent::Seen(entry) | MapEvent::Read(entry) | MapEvent::Swapped(entry) =
                    &event
                {
                    self.volumes.note_nonce(entry);
                    self.backups.note_placement(entry);
                    self.refuse_revival(entry);
                    self.map_cache.add(&Heard::Volume(entry.clone()));
                }
                self.move_feed.note(&event);
                self.lookups.handle_map(&event);
                self.common.mailboxes.broadcast(|| Input::Event(Event::Map(event.clone())));
                if let Some(volume) = self.volumes.created_by(&event) {
                    let note = move |shard: &mut Shard| shard.engine().note_creation(volume);
                    self.common.mailboxes.tell(ShardId::of(volume), note);
                }
            } else {
                return self.fall_back_on_cache();
            }
        }
    }

    fn hear_members(&mut self) {
        while let Some(members) = self.map.try_recv_members() {
            for member in &members {
                self.map_cache.add(&Heard::Node(member.clone()));
            }
            self.learn_members(members);
        }
    }

    fn handle(&mut self, notice: Notice) {
        match notice {
            Notice::Admin(request, reply) => self.administer(request, reply),
            Notice::Control(from, control) => self.handle_control(from, control),
            Notice::StoreDamaged => {
                self.stopping.get_or_insert_with(|| Stopping::begin(&self.common));
            }
            Notice::Query(query) => {
                let silent_peers = self.probe_peers();
                self.responder.answer(
                    query,
                    silent_peers,
                    self.map.probe(),
                    self.members.given_up(),
                );
            }
            Notice::AskMap(request) => self.ask_map(request),
            Notice::Remember(entry) => self.map.remember(*entry),
            Notice::LookUp(peer, name) => self.resolver.look_up(peer, name),
            Notice::Resolved(peer, addresses) => {
                self.common
                    .mailboxes
                    .configure_links(move |net| net.set_addresses(peer, addresses));
            }
            Notice::ScrubResult(id, finding) => {
                if let Some(asker) = self.scrubs.asker_of(id) {
                    self.send(asker, Control::Found(id, finding.with_rows()));
                }
            }
        }
    }

    fn handle_control(&mut self, from: NodeId, control: Control) {
        match control {
            Control::Step(volume, step) => _ = self.take_step(volume, step),
            Control::GiveUp(node) => self.give_up_on(node, now()),
            Control::Missing(node) => self.answer_probe(from, node),
            Control::Heard(node) => {
                self.has_heard_version = true;
                self.probed_at.remove(&from);
                if from != self.about.config.node {
                    self.probes.note_contact(from);
                    self.reach.handle_answer(from);
                }
                self.probes.handle_sighting(from, node, now());
                self.members.handle_answer(node, now());
            }
            Control::NoRoom => self.members.handle_full(from, now()),
            Control::WantsVolume(leads) => self.spare_volume(from, leads),
            Control::BeginScrub(order) => self.position_scrub(order, from),
            Control::TakeScrub(order, asker) => self.scrubs.note_taken(order.id, asker),
            Control::Backup(message) => self.backups.receive(*message),
            Control::Found(id, finding) => self.scrubs.note_finding(id, from, finding),
            Control::WantsUsage(query) => {
                let progress = self.usage_scans.handle_query(query);
                self.send(from, Control::Usage(query.id, progress));
            }
            Control::WantsPage(query) => {
                let (id, progress) = (query.reply_id(), self.usage_scans.handle_page_query(query));
                self.send(from, Control::Usage(id, progress));
            }
            Control::Usage(id, progress) => self.usage_scans.handle_reply(id, progress),
            Control::WantsWithdrawals(nodes) => self.report_withdrawals(from, &nodes),
            Control::Withdrawals(versions) => self.learn_withdrawals(&versions),
            Control::Chosen(volume) => self.note_choice(volume),
            Control::Finalized => {}
            Control::CheckMap => self.answer_map_check(from),
            Control::CheckedMap => self.settle_map_check(from),
            Control::HasRevocations(number, count) => self.compare_revocations(from, number, count),
            Control::WantsRevocations => self.send_revocations(from),
            Control::Revocations(list) => self.adopt_revocations(&list),
            Control::Remove(volume, nonce) => self.obey_removal(from, volume, nonce),
            Control::HasRemoval(volume, nonce) => self.obey_repeated_removal(from, volume, nonce),
            Control::WantsRemoval(volume) => self.repeat_removal(from, volume),
            Control::HasNoRemoval(volume) => self.volumes.note_denial(volume, from),
            Control::Removed(volume) => self.volumes.handle_confirmation(from, volume),
        }
    }

    /// Sends a message to a coordinator, which may be this one.
    fn send(&self, to: NodeId, control: Control) {
        let me = self.about.config.node;
        self.common.mailboxes.tell(ShardId::FIRST, move |shard| send(shard, me, to, control));
    }

    fn give_up_on(&mut self, node: NodeId, said: Instant) {
        self.settle_map_check(node);
        self.common.mailboxes.tell_all(move |shard| shard.engine().give_up_as_of(node, said));
    }
}

/// Sends a message to a coordinator through a shard, in order with that shard's records.
fn send(shard: &mut Shard, me: NodeId, to: NodeId, control: Control) {
    if to == me {
        shard.handle_control(me, control);
    } else {
        shard.net().send(to, Lane::Data, Wire::Control(control));
    }
}
