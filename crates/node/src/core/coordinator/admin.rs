//! What the core does about an operator's request. Who may ask has been checked already.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use emberfs_net::Lane;
use emberfs_types::{Event, Instant, Journal, MapEvent, MapRequest, Name, Placement, VolumeId};
use tracing::warn;

use super::{Core, Wire, now};
use crate::admin::{FAULTS_FILE, Fault, Outcome, PeerStatus, Request, Response, Status};
use crate::{Config, Error};

/// How long a question of where a volume is waits for the map, before the cache answers it.
const MAP_PATIENCE: Duration = Duration::from_millis(500);

/// A question about a volume of which this node holds no copy, and so hears no claims.
pub struct Inquiry {
    volume: VolumeId,
    until: Instant,
    reply: SyncSender<Outcome>,
}

/// What the daemon was started with, and when.
pub struct About {
    pub config: Config,
    pub file: PathBuf,
    pub started: Instant,
}

impl Core {
    pub(super) fn attend(&mut self, request: Request, reply: SyncSender<Outcome>, now: Instant) {
        let outcome = match request {
            Request::RollCall(node) => return self.begin_roll_call(node, false, reply, now),
            Request::GiveUp(node) => return self.begin_roll_call(node, true, reply, now),
            Request::Keep(file, op) => return self.begin_keeping(file, op, reply),
            request => self.administer(request),
        };
        match outcome {
            Ok(Response::Located(Placement { volume, copies, .. }))
                if !copies.contains(&self.about.config.node) && !self.map.is_down() =>
            {
                self.map.submit(MapRequest::Read(volume));
                self.inquiries.push(Inquiry { volume, until: now + MAP_PATIENCE, reply });
            }
            outcome => _ = reply.send(outcome),
        }
    }

    pub(super) fn hear_map(&mut self, event: MapEvent) {
        if let MapEvent::Read(read) = &event {
            for inquiry in self.inquiries.iter_mut().filter(|it| it.volume == read.volume) {
                inquiry.until = Instant::default();
            }
        }
        self.engine.handle_event(Event::Map(event));
    }

    pub(super) fn expire_inquiries(&mut self, now: Instant) {
        for Inquiry { volume, reply, .. } in self.inquiries.extract_if(.., |it| it.until <= now) {
            let placement = self.engine.placement(volume).expect("no entry is ever deleted");
            _ = reply.send(Ok(Response::Located(placement)));
        }
    }

    fn administer(&mut self, request: Request) -> Outcome {
        match request {
            Request::Status => return Ok(Response::Status(self.status().into())),
            Request::Locate(path) => return self.locate(&path).map(Response::Located),
            Request::Step { volume, primary, step } if primary == self.about.config.node => {
                self.take_step(volume, step)?;
            }
            Request::Step { volume, primary, step } => {
                self.net.send(primary, Lane::Data, Wire::Step(volume, step));
            }
            Request::Activity => return Ok(Response::Activity(self.activity.look())),
            Request::Survey { id, volume, primary, mb_per_second } => {
                self.begin_survey(id, volume, primary, mb_per_second);
            }
            Request::Findings(id) => return Ok(Response::Findings(self.surveys.findings(id))),
            Request::Fault(fault) if self.about.config.faults => self.inject(fault),
            Request::Fault(_) => return Err("this node's configuration has `faults` off".into()),
            Request::Start | Request::Keep(..) | Request::RollCall(_) | Request::GiveUp(_) => {}
        }
        Ok(Response::Done)
    }

    /// Injects the faults that are to outlast a restart. Nothing has been sent or read yet.
    pub(super) fn restore_faults(&mut self) -> Result<(), Error> {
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

    fn status(&mut self) -> Status {
        let peers = self.net.traffic().into_iter().map(|(node, traffic)| PeerStatus {
            node,
            connected: traffic.connected,
            cut: traffic.cut_to || traffic.cut_from,
            sent_bytes: traffic.sent_bytes,
            received_bytes: traffic.received_bytes,
            dropped_messages: traffic.dropped_messages,
        });
        let engine = self.engine.status();
        let held = engine.replication.volumes.iter().map(|copy| copy.volume);
        let used = engine.routes.iter().map(|route| route.volume);
        let volumes: BTreeSet<_> = held.chain(used).chain([VolumeId::ROOT]).collect();
        Status {
            cluster: self.about.config.cluster.clone(),
            node: self.about.config.node,
            config: self.about.file.clone(),
            mount: self.about.config.mount.clone(),
            version: env!("CARGO_PKG_VERSION").into(),
            pid: std::process::id(),
            uptime: now() - self.about.started,
            journal_fill: self.engine.journal_mut().fill(),
            map_down: self.map.is_down(),
            space: self.store.space(),
            fsyncs: self.activity.fsyncs.clone(),
            failed_fsyncs: self.activity.failed_fsyncs,
            peers: peers.collect(),
            placements: volumes.into_iter().filter_map(|it| self.engine.placement(it)).collect(),
            store: self.store.counters(),
            library: self.library.status(),
            engine,
        }
    }

    fn locate(&self, path: &Path) -> Result<Placement, String> {
        let names: Vec<_> =
            path.iter().flat_map(|name| Name::new(name.as_encoded_bytes())).collect();
        let found = self.engine.locate(&names);
        found.ok_or_else(|| "the node has not heard from the map yet".into())
    }

    fn inject(&mut self, fault: Fault) {
        warn!(?fault, "injecting a fault");
        match fault {
            Fault::Cut { to, from } => {
                for peer in to {
                    self.net.cut_to(peer, true);
                }
                for peer in from {
                    self.net.cut_from(peer, true);
                }
            }
            Fault::Heal(peers) => {
                for peer in peers {
                    self.net.cut_to(peer, false);
                    self.net.cut_from(peer, false);
                }
            }
            Fault::SlowDisk(delay) => self.engine.journal_mut().set_flush_delay(delay),
            Fault::HoldDigestion(rate) => self.store.limit_digestion(rate),
        }
    }
}
