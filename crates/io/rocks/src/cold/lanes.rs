//! Each slow disk's own threads, so that a hung disk holds up only the work that needs it.

use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

use emberfs_store::{PackId, Shelf, ShelfId};
use emberfs_types::VolumeId;

use super::queued::QueuedFetches;
use super::repacker::{Repacker, Task};
use super::watch::Watch;
use super::{Outcome, ShelfReport};
use crate::lock;
use crate::service::Shared;
use crate::workers::{self, ExportJob};

/// How many reads a disk may be given at once, for it to sort.
const READERS: usize = 4;

/// A read that somebody waits for.
type Read = Box<dyn FnOnce(&Shared) + Send>;

/// The queues of one disk. Its threads end once all clones have been dropped.
#[derive(Clone)]
pub struct Lane {
    disk: Arc<dyn Shelf>,
    reads: Sender<Read>,
    pub fetches: Arc<Mutex<QueuedFetches>>,
    pub exports: Sender<ExportJob>,
    pub(super) tasks: Sender<(Task, Sender<Outcome>)>,
    pub(super) report: Arc<Mutex<ShelfReport>>,
}

impl Lane {
    pub fn read(&self, read: impl FnOnce(&Shared) + Send + 'static) {
        // The queue is closed only if the service is stopping.
        drop(self.reads.send(Box::new(read)));
    }
}

#[derive(Default)]
pub struct Lanes(Mutex<State>);

#[derive(Default)]
struct State {
    lanes: Vec<Lane>,
    threads: Vec<JoinHandle<()>>,
    is_watched: bool,
    is_closed: bool,
}

impl Lanes {
    /// Attaches a disk, and starts its threads.
    pub(super) fn add(shared: &Arc<Shared>, disk: Arc<dyn Shelf>) -> io::Result<()> {
        let mut state = lock(&shared.cold.lanes.0);
        if state.is_closed {
            return Err(io::Error::other("the shared area has stopped"));
        }
        state.threads.retain(|thread| !thread.is_finished());
        let ((reads, to_read), (exports, to_export)) = (mpsc::channel::<Read>(), mpsc::channel());
        let ((tasks, to_do), to_read) = (mpsc::channel(), Arc::new(Mutex::new(to_read)));
        for _ in 0..READERS {
            let to_read = Arc::clone(&to_read);
            state.threads.push(shared.spawn("cold-fetch", 0, move |shared| {
                let reads = std::iter::from_fn(|| lock(&to_read).recv().ok());
                reads.take_while(|_| shared.sleep(Duration::ZERO)).for_each(|read| read(shared));
            })?);
        }
        state.threads.push(shared.spawn("cold-export", 5, move |it| {
            emberfs_host::keep_to_bulk_processors();
            workers::export(it, &to_export);
        })?);
        let lane = Lane {
            disk: Arc::clone(&disk),
            reads,
            fetches: Arc::default(),
            exports,
            tasks,
            report: Arc::default(),
        };
        let report = Arc::clone(&lane.report);
        let repack = move |it: &Shared| {
            emberfs_host::keep_to_bulk_processors();
            Repacker::new(it, &*disk, &report).run(&to_do);
        };
        shared.medium.packs().attach(Arc::clone(&lane.disk));
        state.lanes.push(lane);
        state.threads.push(shared.spawn("repack", 10, repack)?);
        Ok(())
    }

    /// Reports the bare copies, and starts the thread that watches the disks, unless that has been done.
    pub(super) fn watch(shared: &Arc<Shared>) -> io::Result<()> {
        let mut state = lock(&shared.cold.lanes.0);
        if !state.is_watched && !state.is_closed {
            let watch = Watch::new(shared);
            let run = move |it: &Shared| it.cold.seeds.run_during(it, || watch.run(it));
            state.threads.push(shared.spawn("cold-watch", 0, run)?);
            state.is_watched = true;
        }
        Ok(())
    }

    pub(super) fn remove(&self, id: ShelfId) {
        lock(&self.0).lanes.retain(|lane| lane.disk.id() != id);
    }

    pub(super) fn get(&self, id: ShelfId) -> Option<Lane> {
        lock(&self.0).lanes.iter().find(|it| it.disk.id() == id && it.disk.is_available()).cloned()
    }

    /// Closes every queue, interrupts the disks, and returns the threads to wait for.
    pub fn close(&self) -> Vec<JoinHandle<()>> {
        let closed = State { is_closed: true, ..State::default() };
        let State { lanes, threads, .. } = std::mem::replace(&mut *lock(&self.0), closed);
        for lane in lanes {
            lane.disk.interrupt();
        }
        threads
    }

    /// The lane of a pack's disk, if that is available.
    pub fn of_pack(&self, shared: &Shared, pack: PackId) -> Option<Lane> {
        self.get(shared.medium.packs().get(pack)?.shelf)
    }

    /// The lane of a disk with packs of a copy, available or not.
    pub fn of_copy(&self, shared: &Shared, volume: VolumeId) -> Option<Lane> {
        let id = shared.medium.packs().disk_of(volume)?;
        lock(&self.0).lanes.iter().find(|lane| lane.disk.id() == id).cloned()
    }
}
