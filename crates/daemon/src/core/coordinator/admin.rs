//! Carries out an operator's request. The admin server has already checked the client's permission.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use emberfs_admin::activity::Histogram;
use emberfs_admin::certificate::seconds_until;
use emberfs_admin::disks::DiskOrder;
use emberfs_admin::health::Health;
use emberfs_admin::{FAULTS_FILE, Fault, Outcome, PeerStatus, Protocol, Request, Response, Status};
use emberfs_net::Tls;
use emberfs_rocks::ScrubRequest;
use emberfs_shm::now;
use emberfs_types::{
    Index, Instant, Journal, MapEvent, MapRequest, Name, Placement, ShardId, Version, VolumeId,
};
use tracing::warn;

use super::{Coordinator, Keys};
use crate::Error;
use crate::core::Mailboxes;
use crate::core::shard::Shard;
use crate::core::wire::Control;

/// How long a request to locate a volume waits for the map, before it is answered from the cache.
const MAP_TIMEOUT: Duration = Duration::from_millis(400);

/// Requests to locate volumes that have no copy on this node. The node is not notified of their
/// takeovers, so it must read the map.
#[derive(Default)]
pub struct Lookups(Vec<Lookup>);

struct Lookup {
    volume: VolumeId,
    until: Instant,
    reply: SyncSender<Outcome>,
}

impl Lookups {
    pub fn handle_map(&mut self, event: &MapEvent) {
        if let MapEvent::Read(read) = event {
            for lookup in self.0.iter_mut().filter(|it| it.volume == read.volume) {
                lookup.until = Instant::default();
            }
        }
    }

    pub fn answer_due(&mut self, now: Instant, mailboxes: &Mailboxes) {
        for Lookup { volume, reply, .. } in self.0.extract_if(.., |it| it.until <= now) {
            mailboxes.tell(ShardId::of(volume), move |shard| {
                let placement = shard.engine().placement(volume).expect("no entry is ever deleted");
                _ = reply.send(Ok(Response::Located(placement)));
            });
        }
    }
}

impl Coordinator {
    pub(super) fn administer(&mut self, request: Request, reply: SyncSender<Outcome>) {
        let mailboxes = &self.common.mailboxes;
        let outcome = match request {
            Request::CheckDown(node) => return self.begin_probe(node, false, reply),
            Request::GiveUp(node) => return self.begin_probe(node, true, reply),
            Request::Locate(path) => return self.locate(&path, reply),
            Request::RemoveVolume(volume, nodes) => {
                Ok(Response::Unconfirmed(self.order_removal(volume, nodes)))
            }
            Request::VolumeAdmin(file, op) => {
                let call = move |shard: &mut Shard| shard.administer_volume(file, op, reply);
                return mailboxes.tell(ShardId::of(file.volume), call);
            }
            Request::TrashCalls(volume, calls) => {
                let call = move |shard: &mut Shard| shard.administer_trash(volume, calls, reply);
                return mailboxes.tell(ShardId::of(volume), call);
            }
            Request::ProbeMap => Ok(Response::MapReads(self.map.probe())),
            Request::Status => Ok(Response::Status(self.status().into())),
            Request::AcceptLoss(volume, best) => {
                let accept = move |shard: &mut Shard| shard.engine().accept_loss(volume, best);
                if mailboxes.ask(ShardId::of(volume), accept) {
                    warn!(%volume, %best, "the operator accepts the loss of every later write");
                    if volume != VolumeId::ROOT {
                        self.volumes.restart(volume, now());
                    }
                    Ok(Response::Done)
                } else {
                    Err("the volume's copies have changed meanwhile; check them and try again"
                        .into())
                }
            }
            Request::AcceptImport(volume) => {
                let accept = move |shard: &mut Shard| shard.engine().accept_import(volume);
                if mailboxes.ask(ShardId::of(volume), accept) {
                    warn!(%volume, "the operator lets damage replace this copy's data");
                    Ok(Response::Done)
                } else {
                    Err("this node's copy no longer waits; see `emberfs status`".into())
                }
            }
            Request::Activity => {
                let windows = mailboxes.ask_all(|shard| shard.activity().look());
                Ok(Response::Activity(crate::activity::busiest(windows)))
            }
            Request::Step { volume, primary, step } => {
                self.order_step(volume, primary, step).map(|()| Response::Done)
            }
            Request::Chosen(volume, primary) => {
                self.send(primary, Control::Chosen(volume));
                Ok(Response::Done)
            }
            Request::Scrub { id, volume, primary, mb_per_second } => {
                self.scrubs.note_asked(id);
                let order = ScrubRequest { id, volume, at: Index(0), mb_per_second };
                self.send(primary, Control::BeginScrub(order));
                Ok(Response::Done)
            }
            Request::Findings(id) => Ok(Response::Findings(self.scrubs.findings(id))),
            Request::Backup(to, message) => {
                self.send(to, Control::Backup(message));
                Ok(Response::Done)
            }
            Request::Usage(to, query) => {
                self.send(to, Control::WantsUsage(query));
                Ok(self.usage_scans.take_reply(query.id).map_or(Response::Done, Response::Usage))
            }
            Request::Page(to, query) => {
                let reply = self.usage_scans.take_reply(query.reply_id());
                if !matches!(reply, Some(Some(_))) {
                    self.send(to, Control::WantsPage(query));
                }
                Ok(reply.map_or(Response::Done, Response::Usage))
            }
            Request::BackupReport(id) => {
                Ok(Response::BackupReport(self.backups.report(id).map(Box::new)))
            }
            Request::Fault(fault) if self.about.config.faults => {
                self.inject(fault);
                // Wait for every shard, because the client expects the fault to be in force once it
                // has the reply.
                mailboxes.ask_all(|_| ());
                Ok(Response::Done)
            }
            Request::Fault(_) => Err("this node's configuration has `faults` off".into()),
            Request::Finalize(version, peers) => {
                let raised = self.common.version.raise(version).map_err(|it| it.to_string());
                raised.map(|()| {
                    for peer in peers {
                        self.send(peer, Control::Finalized);
                    }
                    Response::Done
                })
            }
            Request::Disk(order) => self.order_disks(order).map(|()| Response::Done),
            Request::ReloadKeys => self.reload_keys().map(|()| Response::Done),
            Request::Start | Request::Audit => Ok(Response::Done),
        };
        _ = reply.send(outcome);
    }

    fn order_disks(&mut self, order: DiskOrder) -> Result<(), String> {
        match order {
            // Until then the packs may be all that is left of something, under an index that is set aside.
            DiskOrder::Clean(_) if self.status().health() != Health::Healthy => {
                Err("unknown packs are kept until this node is healthy: see `emberfs status`"
                    .into())
            }
            _ => self.slow_disks.obey(order, &self.about.file),
        }
    }

    /// Injects the faults that are to outlast a restart. The shards have not run yet, so the faults
    /// are in force before anything is sent.
    pub(super) fn restore_faults(&self) -> Result<(), Error> {
        let path = self.about.config.runtime_dir().join(FAULTS_FILE);
        if self.about.config.faults && path.exists() {
            let faults = fs::read(&path).and_then(|json| Ok(serde_json::from_slice(&json)?));
            let faults: Vec<Fault> = faults.map_err(Error::file(&path))?;
            for fault in faults {
                self.inject(fault);
            }
        }
        Ok(())
    }

    fn status(&self) -> Status {
        let reports = self.common.mailboxes.ask_all(ShardReport::of);
        let report = reports.into_iter().reduce(ShardReport::merged).expect("there are shards");
        let ShardReport { journal_fill, fsyncs, failed_fsyncs, peers, placements, library, engine } =
            report;
        let tls = self.keys.as_ref().map(Keys::tls);
        let runtime_dir = self.about.config.runtime_dir();
        Status {
            cluster: self.about.config.cluster.clone(),
            node: self.about.config.node,
            config: self.about.file.clone(),
            mount: self.about.config.mount.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            protocol: Protocol { in_use: self.common.version.get(), newest: Version::NEWEST },
            unsupported_protocol: self.common.version.refused(),
            pid: std::process::id(),
            uptime: now() - self.about.started,
            map_down: self.map.is_down_or_late() || self.map.refuses_writes(),
            lacks_gate: false,
            is_forgotten: self.members.is_forgotten(self.about.config.node),
            is_cordoned: self.members.is_cordoned(self.about.config.node),
            is_cut_off: self.reach.is_cut_off() && engine.replication.volumes.is_empty(),
            confirm_within: self.about.config.confirm_within(),
            detects_pauses: matches!(self.about.config.pause_count(), Some(Ok(_))),
            is_unmounted: emberfs_admin::mounts::leads_to(&self.about.config.mount, &runtime_dir)
                .is_ok_and(|it| !it),
            absence: self.common.absence.as_ref().map(|it| it.reason.clone()),
            http_error: self.about.http.error(),
            unapplied: crate::settings::unapplied(),
            shared_racks: self.members.shared_racks(self.about.config.node, &placements),
            protections: Some(self.about.config.protections()),
            certificate_seconds_left: tls.map(|tls| seconds_until(tls.expiry())),
            keys: tls.map(Tls::status),
            seal_keys: self.map.seal_keys(),
            eio: crate::eio_log::counts(),
            space: self.common.store.space(),
            slow_disks: self.slow_disks.status(),
            store: self.common.store.counters(),
            backup: self.backups.status(engine.replication.volumes.iter().map(|it| it.volume)),
            journal_fill,
            journal_mended: self
                .common
                .mailboxes
                .ask(ShardId::FIRST, |shard| shard.engine().journal_mut().mended()),
            fsyncs,
            failed_fsyncs,
            peers,
            placements,
            volume_count: self
                .common
                .mailboxes
                .ask(ShardId::FIRST, |shard| shard.engine().volume_count()),
            library,
            engine,
        }
    }

    fn locate(&mut self, path: &Path, reply: SyncSender<Outcome>) {
        let names: Vec<_> =
            path.iter().flat_map(|name| Name::new(name.as_encoded_bytes())).collect();
        let locate = move |shard: &mut Shard| shard.engine().locate(&names);
        match self.common.mailboxes.ask(ShardId::FIRST, locate) {
            None => _ = reply.send(Err("the node has not heard from the map yet".into())),
            Some(Placement { volume, copies, .. })
                if !copies.contains(&self.about.config.node) && !self.map.is_down() =>
            {
                if self.lookups.0.iter().all(|lookup| lookup.volume != volume) {
                    self.map.submit(MapRequest::Read(volume));
                }
                self.lookups.0.push(Lookup { volume, until: now() + MAP_TIMEOUT, reply });
            }
            Some(placement) => _ = reply.send(Ok(Response::Located(placement))),
        }
    }

    fn inject(&self, fault: Fault) {
        warn!(?fault, "injecting a fault");
        let mailboxes = &self.common.mailboxes;
        match fault {
            Fault::Cut { to, from } => mailboxes.configure_links(move |net| {
                for peer in to {
                    net.cut_to(peer, true);
                }
                for peer in from {
                    net.cut_from(peer, true);
                }
            }),
            Fault::Heal(peers) => mailboxes.configure_links(move |net| {
                for peer in peers {
                    net.cut_to(peer, false);
                    net.cut_from(peer, false);
                }
            }),
            Fault::SlowDisk(delay) => mailboxes.tell(ShardId::FIRST, move |shard| {
                shard.engine().journal_mut().set_flush_delay(delay);
            }),
            Fault::FullDisk(is_full) => self.common.store.pretend_full(is_full),
            Fault::HoldDigestion(rate) => self.common.store.limit_digestion(rate),
        }
    }
}

/// One shard's part of the node's [`Status`].
struct ShardReport {
    journal_fill: f64,
    fsyncs: Histogram,
    failed_fsyncs: u64,
    peers: Vec<PeerStatus>,
    placements: Vec<Placement>,
    library: emberfs_shm_server::Status,
    engine: emberfs_engine::Status,
}

impl ShardReport {
    fn of(shard: &mut Shard) -> Self {
        let peers = shard.traffic().into_iter().map(|(node, traffic)| PeerStatus {
            node,
            connected: traffic.connected,
            cut: traffic.cut_to || traffic.cut_from,
            sent_bytes: traffic.sent_bytes,
            received_bytes: traffic.received_bytes,
            dropped_messages: traffic.dropped_messages,
        });
        let engine = shard.engine().status();
        let held = engine.replication.volumes.iter().map(|copy| copy.volume);
        let used = engine.routes.iter().map(|route| route.volume);
        let volumes: BTreeSet<_> = held.chain(used).chain([VolumeId::ROOT]).collect();
        Self {
            journal_fill: shard.engine().journal_mut().fill(),
            fsyncs: shard.activity().fsyncs.clone(),
            failed_fsyncs: shard.activity().failed_fsyncs,
            peers: peers.collect(),
            placements: volumes.into_iter().filter_map(|it| shard.engine().placement(it)).collect(),
            library: shard.library().status(),
            engine,
        }
    }

    fn merged(mut self, other: Self) -> Self {
        for peer in other.peers {
            match self.peers.binary_search_by_key(&peer.node, |known| known.node) {
                Ok(at) => {
                    let known = &mut self.peers[at];
                    known.connected |= peer.connected;
                    known.sent_bytes += peer.sent_bytes;
                    known.received_bytes += peer.received_bytes;
                    known.dropped_messages += peer.dropped_messages;
                }
                Err(at) => self.peers.insert(at, peer),
            }
        }
        self.placements.extend(other.placements);
        self.placements.sort_by_key(|placement| placement.volume);
        self.placements.dedup_by_key(|placement| placement.volume);
        Self {
            fsyncs: self.fsyncs.plus(&other.fsyncs),
            failed_fsyncs: self.failed_fsyncs + other.failed_fsyncs,
            library: self.library.merged(other.library),
            engine: self.engine.merged(other.engine),
            ..self
        }
    }
}
