//! The map: linearizable, but slow, sometimes out of reach, and apt to lose an answer.

use std::time::Duration;

use emberfs_types::{
    Epoch, Event as News, FileId, MapEvent, MapRequest, Name, NodeId, Placement, VolumeId,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::daemon::{Input, Life};
use crate::world::{Event, World};
use crate::{Path, Setup};

const LATENCY: Duration = Duration::from_millis(3);

/// How long the map's client takes to give up on a request, or to try its watch again.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Map {
    /// By volume.
    pub placements: Vec<Placement>,
}

impl Map {
    pub fn new(setup: &Setup, rng: &mut SmallRng) -> Self {
        let place = |volume| {
            let mut copies: Vec<_> = (1..=setup.nodes).map(NodeId).collect();
            copies.shuffle(rng);
            copies.truncate(3);
            let name = if volume == 0 { String::new() } else { format!("volume-{volume}") };
            Placement {
                volume: VolumeId(volume),
                path: format!("/{name}"),
                junction: Name::new(name.as_bytes()).ok().map(|name| (FileId::ROOT, name)),
                way: Vec::new(),
                epoch: Epoch(0),
                primary: copies[0],
                copies,
            }
        };
        Self { placements: (0..setup.plan.volumes).map(place).collect() }
    }
}

impl World {
    fn reaches_map(&self, node: NodeId) -> bool {
        self.now() >= self.machine(node).map_cut_until
    }

    fn tell(&mut self, life: Life, mean_delay: Duration, event: MapEvent) {
        let delay = self.about(mean_delay);
        self.agenda.after(delay, Event::Input(life, Input::News(News::Map(event))));
    }

    fn is_noisy(&mut self) -> bool {
        self.now() < self.network.noise.until && self.rng.random_bool(self.network.noise.chance)
    }

    pub fn ask_map(&mut self, life: Life, request: MapRequest) {
        if self.reaches_map(life.node) {
            let mean = if self.is_noisy() { PATIENCE } else { LATENCY };
            let delay = self.about(mean);
            self.agenda.after(delay, Event::MapAsked(life, request));
        } else {
            let volume = match request {
                MapRequest::Read(volume) => volume,
                MapRequest::Swap { old, .. } => old.volume,
            };
            self.tell(life, PATIENCE, MapEvent::Failed(volume));
        }
    }

    /// A request takes effect when it arrives, even if whoever made it has died since.
    pub fn answer_map(&mut self, life: Life, request: MapRequest) {
        let (volume, swap) = match request {
            MapRequest::Read(volume) => (volume, None),
            MapRequest::Swap { old, new } => (old.volume, Some((*old, *new))),
        };
        let entry = &mut self.map.placements[volume.0 as usize];
        let mut answer = MapEvent::Read(entry.clone());
        if let Some((_, new)) = swap.filter(|(old, _)| old == entry) {
            let is_claim = new.epoch > entry.epoch.max(Epoch(1));
            self.coverage[Path::Claims] += u64::from(is_claim);
            self.coverage[Path::Replacements] += u64::from(new.copies != entry.copies);
            // As in etcd, only the copies hear of a claim.
            let is_for_all = entry.copies != new.copies;
            entry.clone_from(&new);
            let Placement { epoch, primary, copies, .. } = &new;
            trace!(self, "map: volume {volume} epoch {epoch} primary {primary} of {copies:?}");
            let audience = self.nodes().filter(|node| is_for_all || copies.contains(node));
            for watcher in audience.filter_map(|node| self.life(node)).collect::<Vec<_>>() {
                let delay = self.about(LATENCY);
                self.agenda.after(delay, Event::MapWatched(watcher));
            }
            answer = MapEvent::Swapped(new);
        }
        if !self.reaches_map(life.node) || self.is_noisy() {
            self.tell(life, PATIENCE, MapEvent::Failed(volume));
        } else {
            self.tell(life, LATENCY, answer);
        }
    }

    /// Tells a daemon all that the map holds, once it can be reached.
    pub fn watch_map(&mut self, life: Life) {
        if self.reaches_map(life.node) {
            let mean = if self.is_noisy() { PATIENCE } else { LATENCY };
            for placement in self.map.placements.clone() {
                self.tell(life, mean, MapEvent::Seen(placement));
            }
        } else if self.life(life.node) == Some(life) {
            self.agenda.after(PATIENCE, Event::MapWatched(life));
        }
    }
}
