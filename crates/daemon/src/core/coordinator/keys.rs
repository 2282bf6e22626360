//! Keeps the shards' credentials current: the node's own files, and the list of revocations.
//!
//! The map carries the list, but is not trusted with it. A node adopts only a later list that the
//! authority has signed, keeps that on its disk, and writes it back if the map shows anything less.
//!
//! Peers carry the list too, for a node that is cut off from the map. A primary needs a replica for
//! its lease, so it cannot go on serving a thief for long unless that replica has not heard either.

use std::cmp::Ordering;
use std::path::Path;
use std::time::Duration;

use emberfs_admin::certificate::{REVOCATIONS_FILE, load_tls};
use emberfs_map::KeptFile;
use emberfs_net::{Lane, Tls};
use emberfs_shm::now;
use emberfs_types::{Instant, NodeId, ShardId};
use tracing::{info, warn};

use super::Coordinator;
use crate::core::wire::{Control, Wire};
use crate::twin;

/// How often a node that knows of revocations tells its peers.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);

pub struct Keys {
    tls: Tls,
    /// The map's list, as it was last seen. Until there is one, the shards listen to no peer.
    in_map: Option<Vec<u8>>,
    announce_at: Instant,
    file: KeptFile,
}

impl Keys {
    pub fn new(tls: Tls, data_dir: &Path) -> Self {
        Self {
            tls,
            in_map: None,
            announce_at: now(),
            file: KeptFile::new(data_dir.join(REVOCATIONS_FILE)),
        }
    }

    pub const fn tls(&self) -> &Tls {
        &self.tls
    }
}

impl Coordinator {
    pub(super) fn hear_revocations(&mut self) {
        while let Some(list) = self.map.try_recv_revocations() {
            self.learn_revocations(list);
        }
    }

    pub(super) fn learn_revocations(&mut self, list: Vec<u8>) {
        let Some(Keys { tls, in_map, .. }) = &mut self.keys else { return };
        let before = tls.revocations().extent();
        if tls.offer_revocations(&list) == Ordering::Less {
            // The map of a new cluster has no list until a node writes the first, which is empty.
            if !list.is_empty() || !tls.revocations().serials.is_empty() {
                warn!("the map's list of revoked certificates is old or forged; putting ours back");
            }
            self.map.restore_revocations(list.clone(), tls.revocations().pem.clone());
        }
        if in_map.replace(list).is_none() || tls.revocations().extent() != before {
            self.apply_keys();
        }
    }

    /// Tells the connected peers how far this node's list goes. All heartbeats take the first
    /// shard's links, so those reach every node that shares a volume with this one.
    pub(super) fn announce_revocations(&mut self, now: Instant) {
        let Some(keys) = self.keys.as_mut().filter(|keys| now >= keys.announce_at) else { return };
        let (number, count) = keys.tls.revocations().extent();
        if count == 0 {
            return;
        }
        keys.announce_at = now + ANNOUNCE_EVERY;
        self.common.mailboxes.tell(ShardId::FIRST, move |shard| {
            for (peer, _) in shard.net().traffic().into_iter().filter(|(_, it)| it.connected) {
                let message = Wire::Control(Control::HasRevocations(number, count));
                shard.net().send(peer, Lane::Heartbeat, message);
            }
        });
    }

    pub(super) fn compare_revocations(&self, peer: NodeId, number: u64, count: u64) {
        let ours = self.keys.as_ref().map(|keys| keys.tls.revocations().extent());
        if ours.is_some_and(|ours| number > ours.0 || count > ours.1) {
            self.send(peer, Control::WantsRevocations);
        }
    }

    pub(super) fn send_revocations(&self, peer: NodeId) {
        let Some(Keys { tls, .. }) = &self.keys else { return };
        self.send(peer, Control::Revocations(tls.revocations().pem.clone()));
    }

    pub(super) fn adopt_revocations(&mut self, list: &[u8]) {
        let Some(Keys { tls, .. }) = &mut self.keys else { return };
        let before = tls.revocations().extent();
        tls.offer_revocations(list);
        if tls.revocations().extent() != before {
            self.apply_keys();
        }
    }

    pub(super) fn reload_keys(&mut self) -> Result<(), String> {
        let refused = |error| {
            format!(
                "the node keeps its present certificates. Correct the files at once, since a restart or a \
                 new connection to etcd reads them: {error}"
            )
        };
        let loaded = load_tls(&self.about.config).map_err(refused)?;
        self.map.reload_seal_keys().map_err(|error| {
            format!("the node keeps its present keys. Correct the file before a restart: {error}")
        })?;
        let Some((keys, mut tls)) = self.keys.as_mut().zip(loaded) else {
            return Err("this node has no certificates, because `plaintext` is on".into());
        };
        // Both are verified afresh, so a list that only a retired authority has signed is dropped.
        for list in [&keys.tls.revocations().pem].into_iter().chain(&keys.in_map) {
            tls.offer_revocations(list);
        }
        self.map.change_certificate(twin::revokes(Some(tls.clone())));
        keys.tls = tls;
        self.apply_keys();
        Ok(())
    }

    /// Returns once every shard has closed the connections that the credentials rule out.
    fn apply_keys(&self) {
        let Some(Keys { tls, in_map: Some(_), file, .. }) = &self.keys else { return };
        let shared = tls.clone();
        self.common
            .mailboxes
            .ask_all(move |shard| shard.configure_links(|net| net.set_tls(shared, now())));
        info!(keys = ?tls.status(), "using these certificates");
        file.set(tls.revocations().pem.clone());
    }
}
