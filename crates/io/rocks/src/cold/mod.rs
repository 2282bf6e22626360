//! The threads that work on slow disks. The logic of packs is in `emberfs-store`.
//!
//! Each disk has a [lane](lanes) of threads, and no other thread of the service waits for it. One more
//! thread [watches](watch) all the disks. A store that has neither disks nor packs has none of these.

mod homes;
mod imports;
mod lanes;
mod queued;
mod repacker;
mod seeds;
mod watch;

use std::io;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use emberfs_store::{Choice, Pack, RepackError, Shelf, ShelfId};
use emberfs_types::VolumeId;

use self::homes::Homes;
pub use self::imports::WaitingImports;
use self::lanes::Lanes;
use self::repacker::Task;
use crate::service::Shared;
use crate::{Config, lock};

/// What the operator has decided about a slow disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ShelfState {
    /// It takes packs.
    #[default]
    Active,
    /// Its packs are moved to the other disks.
    Draining,
    /// It will not return. What it held is repaired from other nodes.
    Lost,
}

/// Work that an operator has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Packs all contents that have been digested.
    AgeAll,
    /// Moves all of a copy's packs to this disk.
    Move(VolumeId, ShelfId),
    /// Deletes the packs on a disk that the index does not know, but for those of bare copies.
    RemoveStrays(ShelfId),
}

/// Why an [`Order`] was not carried out in full. It may be given again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    /// There is nowhere to put packs.
    #[error("no slow disk that is in use answers and has room")]
    NoDisk,
    /// Some contents could not be moved.
    #[error("some contents are damaged, cannot be reached or are being imported, and have stayed")]
    Incomplete,
    /// The store has stopped, or the disk has been detached.
    #[error("the work was interrupted")]
    Interrupted,
    /// A disk has failed.
    #[error(transparent)]
    Repack(#[from] RepackError),
}

/// How many bytes were moved or deleted.
type Outcome = Result<u64, OrderError>;

/// An order that has been given. Dropping this does not cancel it.
pub struct Pending {
    outcomes: Receiver<Outcome>,
    tasks_left: usize,
    so_far: Outcome,
}

impl Pending {
    /// Waits at most so long. Once the order has ended, returns how many bytes it moved or deleted.
    pub fn wait(&mut self, limit: Duration) -> Option<Result<u64, OrderError>> {
        let began = Instant::now();
        while self.tasks_left > 0 {
            let outcome = match self.outcomes.recv_timeout(limit.saturating_sub(began.elapsed())) {
                Ok(outcome) => outcome,
                Err(RecvTimeoutError::Timeout) => return None,
                Err(RecvTimeoutError::Disconnected) => Err(OrderError::Interrupted),
            };
            self.so_far = self.so_far.and_then(|bytes| Ok(bytes + outcome?));
            self.tasks_left -= 1;
        }
        Some(self.so_far)
    }

    /// Queues tasks, each on its disk if it has one.
    fn of(shared: &Shared, tasks: Vec<(Option<ShelfId>, Task)>) -> Self {
        let ((done, outcomes), tasks_left) = (mpsc::channel(), tasks.len());
        for (disk, task) in tasks {
            match disk.and_then(|id| shared.cold.lanes.get(id)) {
                Some(lane) => drop(lane.tasks.send((task, done.clone()))),
                None => drop(done.send(Err(OrderError::NoDisk))),
            }
        }
        Self { outcomes, tasks_left, so_far: Ok(0) }
    }
}

/// What the store has seen of a slow disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShelfReport {
    /// The size of the packs on it that the index does not know.
    pub stray_bytes: u64,
    /// What has been written to packs by its thread, since the store was started.
    pub packed_bytes: u64,
    /// Why its last repack failed, if it did.
    pub failure: Option<OrderError>,
}

/// What the service's threads share about slow disks.
pub struct ColdState {
    pub lanes: Lanes,
    pub seeds: seeds::Seeds,
    homes: Mutex<Homes>,
    /// The ageings that are queued or under way.
    ageings: Mutex<Vec<Weak<Choice>>>,
    hot_bytes: u64,
    lap: Duration,
}

impl ColdState {
    pub fn new(config: &Config) -> Self {
        let (lanes, seeds, homes, ageings) = Default::default();
        Self { lanes, seeds, homes, ageings, hot_bytes: config.hot_bytes, lap: config.lap }
    }

    /// The segments before this one are being emptied. Cleaning one would only copy its contents to a new
    /// segment, where they would pass for young.
    pub fn ageing_before(&self) -> u64 {
        let before = |choice: Arc<Choice>| match *choice {
            Choice::Age { before, .. } => before,
            Choice::Rewrite { .. } => 0,
        };
        lock(&self.ageings).iter().filter_map(Weak::upgrade).map(before).max().unwrap_or(0)
    }

    /// Has an ageing count for [`Self::ageing_before`] while the result lives.
    fn ageing(&self, choice: Choice) -> Arc<Choice> {
        let (choice, mut ageings) = (Arc::new(choice), lock(&self.ageings));
        ageings.retain(|it| it.strong_count() > 0);
        ageings.push(Arc::downgrade(&choice));
        choice
    }
}

/// A handle on a store's slow disks. None of its calls waits for one.
#[derive(Clone)]
pub struct Cold(Arc<Shared>);

impl Cold {
    pub(crate) fn new(shared: Arc<Shared>) -> Self {
        Self(shared)
    }

    /// Attaches the first disks, and reports the copies that are bare with those.
    pub(crate) fn start(&self, shelves: &[Arc<dyn Shelf>]) -> io::Result<()> {
        shelves.iter().try_for_each(|disk| Lanes::add(&self.0, Arc::clone(disk)))?;
        let is_needed = !shelves.is_empty() || !self.packs().is_empty();
        if is_needed { Lanes::watch(&self.0) } else { Ok(()) }
    }

    /// Adds a disk to those of [`Config::shelves`].
    pub fn attach(&self, disk: Arc<dyn Shelf>) -> io::Result<()> {
        Lanes::add(&self.0, disk)?;
        Lanes::watch(&self.0)
    }

    /// Takes a disk away. Copies with packs on it are then bare.
    pub fn detach(&self, id: ShelfId) {
        self.0.cold.lanes.remove(id);
        self.0.medium.packs().detach(id);
    }

    /// Sets a disk's state, attached or not, until the store stops.
    pub fn set_state(&self, id: ShelfId, state: ShelfState) {
        lock(&self.0.cold.homes).set_state(id, state);
    }

    /// Every pack, including those that are being written or wait to be deleted.
    pub fn packs(&self) -> Vec<Pack> {
        self.0.medium.packs().all()
    }

    /// The packs that are dead, but that a crash would bring back into use.
    pub fn dying_packs(&self) -> Vec<emberfs_store::PackId> {
        self.0.medium.packs().dying()
    }

    /// The packs with live bytes that cannot be reached.
    pub fn unreachable_packs(&self) -> Vec<Pack> {
        self.0.medium.packs().unreachable()
    }

    /// What has been seen of a disk, if it is attached.
    pub fn report(&self, id: ShelfId) -> Option<ShelfReport> {
        self.0.cold.lanes.get(id).map(|lane| *lock(&lane.report))
    }

    /// Starts on an order.
    pub fn order(&self, order: Order) -> Pending {
        let tasks = match order {
            Order::AgeAll => {
                let volumes = lock(&self.0.writer).stored().into_keys();
                let choice = self.0.cold.ageing(Choice::EVERYTHING);
                let age = |volume| Task::Age(volume, Arc::clone(&choice));
                volumes.map(|volume| (homes::choose(&self.0, volume), age(volume))).collect()
            }
            Order::Move(volume, to) => vec![(Some(to), Task::Gather(volume))],
            Order::RemoveStrays(id) => vec![(Some(id), Task::RemoveStrays)],
        };
        Pending::of(&self.0, tasks)
    }
}
