//! Watermarks, what a daemon does when it has gone back, and snapshots of running machines.

use std::sync::Arc;
use std::time::Duration;

use emberfs_replication::{JournalAge, NodeTotals, Opening};
use emberfs_types::{Event, Incarnation, MapEvent, NodeId, StoredPositions, WatermarkQuery};
use rand::Rng;

use super::{Happening, Input, Node, World, ms};

/// A machine with its memory, and what its disks had yet to report to it.
pub struct Snapshot {
    id: NodeId,
    node: Node,
    under_way: Vec<Happening>,
}

impl World {
    fn watermark(&self, id: NodeId) -> StoredPositions {
        self.watermarks.get(&id).cloned().unwrap_or_default()
    }

    pub(super) fn watermark_transit(&mut self) -> Duration {
        self.weather.delay.mul_f64(self.watermark_rng.random_range(0.5..1.5))
    }

    pub(super) fn read_watermark(&mut self, id: NodeId, asker: Incarnation, query: WatermarkQuery) {
        let is_lost = self.watermark_rng.random_bool(self.weather.loss);
        let fails = is_lost || self.is_map_down || self.map_cuts.contains(&id);
        let answer = MapEvent::Watermark(query, (!fails).then(|| self.watermark(query.node)));
        let delay = self.watermark_transit();
        self.after(delay, Happening::Input(id, Some(asker), Input::Event(Event::Map(answer))));
    }

    /// Only elections check the age here, although a real daemon also does so before it uses the map.
    pub(super) fn begin_age_check(&mut self, id: NodeId) -> Arc<NodeTotals> {
        let (node, version) = (self.nodes.get_mut(&id).unwrap(), self.version);
        node.disk.journal.is_reported = self.has_witnesses;
        let own = node.disk.journal.position();
        let end = Some(own);
        let opening =
            Opening { own, end, start: end, is_traced: true, outdates_others: false, version };
        let totals = Arc::<NodeTotals>::default();
        totals.set_journal_age(node.age.insert(Arc::new(JournalAge::new(opening))).clone());
        totals
    }

    pub fn raise_watermark(&mut self, id: NodeId) {
        let Some(position) = self.act(id, |core, _| core.journal_mut().position()) else { return };
        let age = self.node(id).age.clone().unwrap();
        if let Ok(raised) = age.raise(position, self.version, &self.watermark(id)) {
            self.watermarks.insert(id, raised);
        }
        self.turn(id);
    }

    pub(super) fn restart_without_marks(&mut self, id: NodeId) {
        self.alarms.push(id);
        self.crash(id);
        let journal = &mut self.nodes.get_mut(&id).unwrap().disk.journal;
        journal.id = self.rng.random();
        for metadata in journal.durable.values_mut().flat_map(|copy| &mut copy.metadata) {
            metadata.integrity.is_complete = false;
        }
        self.start(id);
    }

    /// Takes a snapshot of a running machine, which then crashes.
    pub fn snapshot_and_crash(&mut self, id: NodeId) -> Snapshot {
        let (disk, incarnation) = (self.image(id), self.node(id).incarnation);
        let is_own = |_: &_, it: &mut Happening| matches!(it, Happening::Input(_, Some(own), _) if *own == incarnation);
        let under_way = self.queue.extract_if(.., is_own).map(|(_, it)| it).collect();
        let crashed = Node::new(disk, self.node(id).speed);
        Snapshot { id, node: std::mem::replace(self.node(id), crashed), under_way }
    }

    /// The machine carries on from the snapshot, whatever it is doing now.
    pub fn revert(&mut self, Snapshot { id, node, under_way }: Snapshot) {
        self.crash(id);
        self.has_lost_a_disk = true;
        *self.node(id) = Node { wake_at: Some(self.now), ..node };
        self.after(ms(0), Happening::Input(id, None, Input::Wake));
        for happening in under_way {
            self.after(ms(0), happening);
        }
    }
}
