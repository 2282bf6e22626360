//! The map: linearizable, but slow, sometimes out of reach, apt to lose an answer, and now and
//! then restored from a backup.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_types::{
    Epoch, Event as News, FileId, MapEvent, MapRequest, Name, NodeId, Placement, VolumeId,
};
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::daemon::{Input, Life};
use crate::world::{Event, World};
use crate::{Path, Setup};

const LATENCY: Duration = Duration::from_millis(3);

/// How long the map's client takes to give up on a request, or to try its watch again.
const PATIENCE: Duration = Duration::from_millis(500);

pub struct Map {
    /// By volume.
    pub placements: Vec<Placement>,
    backups: Vec<Backup>,
    /// The last backup restored, and the entries that it replaced.
    restored: Option<(usize, Vec<Placement>)>,
}

struct Backup {
    placements: Vec<Placement>,
    /// The nodes that have lost data since.
    losers: BTreeSet<NodeId>,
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
                edition: emberfs_types::Edition::default(),
                epoch: Epoch(0),
                primary: copies[0],
                copies,
            }
        };
        let placements = (0..setup.plan.volumes).map(place).collect();
        Self { placements, backups: Vec::new(), restored: None }
    }

    /// Each volume's entry, or one with later copies that the map has forgotten.
    pub fn truth(&self) -> impl Iterator<Item = &Placement> {
        self.placements.iter().enumerate().map(|(volume, entry)| {
            let replaced = self.restored.as_ref().map(|(_, replaced)| &replaced[volume]);
            replaced.filter(|it| it.edition > entry.edition).unwrap_or(entry)
        })
    }

    pub fn back_up(&mut self) {
        let placements = self.truth().cloned().collect();
        self.backups.push(Backup { placements, losers: BTreeSet::new() });
    }

    fn misleads(&self, entries: &[Placement]) -> bool {
        self.truth().zip(entries).any(|(truth, entry)| truth.copies != entry.copies)
    }

    /// Former copies remember that they are former, but not if two of them have lost their disks.
    /// Returns whether this node may lose its own, and if so notes that it has.
    pub fn admit_loss(&mut self, node: NodeId) -> bool {
        let restored = self.restored.as_ref().filter(|_| self.misleads(&self.placements));
        if restored.is_some_and(|&(at, _)| self.backups[at].losers.iter().any(|&it| it != node)) {
            return false;
        }
        self.backups.iter_mut().for_each(|backup| _ = backup.losers.insert(node));
        true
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
            let audience = new.audience(entry);
            entry.clone_from(&new);
            let Placement { epoch, primary, copies, .. } = &new;
            trace!(self, "map: volume {volume} epoch {epoch} primary {primary} of {copies:?}");
            let audience = audience.unwrap_or_else(|| self.nodes().collect()).into_iter();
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

    /// Puts the map back as it once was. Every watch starts afresh.
    pub fn restore_map(&mut self) {
        let map = &mut self.map;
        let is_fair = |it: &Backup| it.losers.len() <= 1 || !map.misleads(&it.placements);
        let fair: Vec<_> = (0..map.backups.len()).filter(|&at| is_fair(&map.backups[at])).collect();
        // The older, the more it has forgotten.
        let draws = [(); 3].map(|()| fair.choose(&mut self.rng));
        let &at = draws.into_iter().flatten().min().expect("a backup has just been made");
        let replaced: Vec<_> = map.truth().cloned().collect();
        map.placements.clone_from(&map.backups[at].placements);
        for (old, new) in map.placements.iter().zip(&replaced) {
            self.coverage[Path::Restores] += u64::from(old.epoch < new.epoch);
            self.coverage[Path::RestoredCopies] += u64::from(old.copies != new.copies);
        }
        map.restored = Some((at, replaced));
        trace!(self, "map: restored to {:?}", self.map.placements);
        for life in self.nodes().filter_map(|node| self.life(node)).collect::<Vec<_>>() {
            self.watch_map(life);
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
