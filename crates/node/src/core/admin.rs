//! What the core does about an operator's request. Who may ask has been checked already.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use emberfs_net::Lane;
use emberfs_types::{Instant, Journal, NodeId, Placement, VolumeId};
use tracing::warn;

use super::{Core, Wire, now};
use crate::admin::{FAULTS_FILE, Fault, Outcome, PeerStatus, Request, Response, Status};
use crate::{Config, Error};

/// What the daemon was started with, and when.
pub struct About {
    pub config: Config,
    pub file: PathBuf,
    pub started: Instant,
}

impl Core {
    pub(super) fn administer(&mut self, request: Request) -> Outcome {
        match request {
            Request::Status => return Ok(Response::Status(self.status().into())),
            Request::Locate(path) => return self.locate(&path).map(Response::Located),
            Request::Move { volume, to } => self.move_volume(volume, to)?,
            Request::GiveUp(node) => self.give_up_on(node)?,
            Request::Fault(fault) if self.about.config.faults => self.inject(fault),
            Request::Fault(_) => return Err("this node's configuration has `faults` off".into()),
            Request::Start => {}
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
        Status {
            cluster: self.about.config.cluster.clone(),
            node: self.about.config.node,
            config: self.about.file.clone(),
            pid: std::process::id(),
            uptime: now() - self.about.started,
            journal_fill: self.engine.journal_mut().fill(),
            peers: peers.collect(),
            placements: self.engine.placements().cloned().collect(),
            store: self.store.counters(),
            library: self.library.status(),
            engine: serde_json::to_value(self.engine.status()).expect("a status is valid JSON"),
        }
    }

    fn locate(&self, path: &Path) -> Result<Placement, String> {
        let holders = self.engine.placements().filter(|found| path.starts_with(&found.path));
        let nearest = holders.max_by_key(|found| found.path.len());
        nearest.cloned().ok_or_else(|| "the node has not heard from the map yet".into())
    }

    fn move_volume(&mut self, volume: VolumeId, to: NodeId) -> Result<(), String> {
        let placement = self.engine.placements().find(|found| found.volume == volume);
        let placement = placement.ok_or_else(|| format!("there is no volume {volume}"))?;
        if !placement.copies.contains(&to) {
            return Err(format!("node {to} holds no copy of {}", placement.path));
        }
        if placement.primary == self.about.config.node {
            return self.engine.move_volume(volume, to).map_err(|refusal| refusal.to_string());
        }
        self.net.send(placement.primary, Lane::Data, &Wire::Move(volume, to));
        Ok(())
    }

    fn give_up_on(&mut self, lost: NodeId) -> Result<(), String> {
        let me = self.about.config.node;
        if lost == me {
            return Err(format!("node {lost} is running: it is this one"));
        }
        let shared = self.engine.placements().filter(|found| found.copies.contains(&lost));
        let concerned: BTreeSet<_> = shared.flat_map(|found| found.copies.clone()).collect();
        if concerned.is_empty() {
            return Err(format!("node {lost} holds no copy of any volume"));
        }
        for peer in concerned.into_iter().filter(|&peer| peer != me && peer != lost) {
            self.net.send(peer, Lane::Data, &Wire::GiveUp(lost));
        }
        self.engine.give_up_on(lost);
        Ok(())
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
