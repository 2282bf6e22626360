//! Parks the work that needs a disk read, so that the engine's thread never waits for one.
//!
//! A call that needs data which is not in memory is parked like one that waits for a lease recall,
//! and the same rules keep it in order (R2, R9). A volume is served only once its metadata entries
//! have been read. Until then this node has no primary for it, and routes keep retrying.

use emberfs_types::{
    Damage, Epoch, Fetch, Instant, Journal, NodeId, Query, Reading, Record, RecoveryTable,
    SharedArea, VolumeId,
};

use crate::Engine;
use crate::message::{Body, Response};
use crate::namespace::Row;
use crate::primary::{Env, Primary};
use crate::route::Route;

/// An epoch that this node has opened.
pub(crate) struct Promotion {
    pub epoch: Epoch,
    pub tail: Vec<Record>,
    /// The primary before, if it was taken over from.
    pub failed_primary: Option<NodeId>,
    /// It was handed over.
    pub planned: bool,
    /// Until when nodes may rely on an earlier primary's lease, which was released early.
    pub old_lease: Instant,
    /// Every earlier volume lease has run out in full, and every callback with it.
    pub has_lease_run_out: bool,
    /// How many epochs just before this one are known to have served nobody.
    pub unserved_epochs: u8,
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    pub(crate) fn promote(&mut self, volume: VolumeId, promotion: Promotion) {
        if let Some(metadata) = self.area.peek(volume, &Query::Meta) {
            return self.load_primary(volume, promotion, metadata);
        }
        let fetch = Fetch { volume, epoch: promotion.epoch, query: Query::Meta };
        self.replicator.fetch(self.shared.now, fetch);
        self.promotions.insert(volume, promotion);
    }

    fn load_primary(
        &mut self,
        volume: VolumeId,
        promotion: Promotion,
        metadata: Result<Reading, Damage>,
    ) {
        let Self { shared, replicator, area, cache, writers, .. } = self;
        let env = &mut Env { shared, replicator, area, handles: writers.handles() };
        let metadata = match metadata {
            Ok(Reading::Meta(metadata)) => metadata,
            Ok(other) => unreachable!("{other:?} in place of metadata"),
            Err(damage) => {
                env.report(damage);
                self.promotions.insert(volume, promotion);
                return;
            }
        };
        let epoch = promotion.epoch;
        match Primary::load(volume, promotion, metadata, cache, env) {
            Ok(mut primary) => {
                let is_mounted = self.namespace.row(volume).and_then(Row::parent_dir).is_some();
                if is_mounted {
                    primary.close_until_started();
                }
                // After a long outage these fail calls at once, until they hear of a primary.
                let askers = self.early_askers.remove(&volume).unwrap_or_default();
                for node in askers.into_iter().filter(|&it| !primary.has_session(it)) {
                    let moved = Response::Moved { primary: self.shared.config.node };
                    self.shared.send(node, volume, epoch, Body::Response(moved));
                }
                self.primaries.insert(volume, primary)
            }
            Err(error) => return tracing::error!(%volume, "cannot serve the volume: {error}"),
        };
        self.shared.stop_logging_in(volume);
        self.shared.dentry_generation += 1;
        self.shared.revoke_all();
        let (node, now) = (self.shared.config.node, self.shared.now);
        let route = self
            .routes
            .entry(volume)
            .or_insert_with(|| Route::new(volume, now, self.first_request_id));
        route.follow_winner(node, epoch, &mut self.shared);
        route.handle_promoted(&mut self.shared);
    }

    pub(crate) fn handle_fetched(&mut self, fetch: &Fetch, found: Result<Reading, Damage>) {
        let &Fetch { volume, epoch, ref query } = fetch;
        if self.promotions.get(&volume).is_some_and(|promotion| promotion.epoch == epoch) {
            let promotion = self.promotions.remove(&volume).expect("it was just found");
            self.load_primary(volume, promotion, found);
        } else if self.primaries.get(&volume).is_some_and(|primary| primary.epoch() == epoch) {
            // What has met damage is not tried again before the next tick.
            self.fetched.extend(found.is_ok().then_some(volume));
            self.with_primary(volume, |primary, env| primary.handle_fetched(query, found, env));
        }
    }

    /// Tries again whatever was waiting for a repair of the volume.
    pub(crate) fn handle_repaired(&mut self, volume: VolumeId) {
        if let Some(primary) = self.primaries.get_mut(&volume) {
            primary.handle_repaired();
        }
        match self.promotions.remove(&volume) {
            Some(promotion) => self.promote(volume, promotion),
            None => drop(self.fetched.insert(volume)),
        }
    }

    /// Goes back to parked calls, once for all the fetches that ended in a turn.
    pub(crate) fn resume_fetched(&mut self) {
        while let Some(volume) = self.fetched.pop_first() {
            self.with_primary(volume, Primary::retry_parked);
            self.settle();
        }
    }
}
