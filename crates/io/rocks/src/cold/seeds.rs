//! Writes the packs with which new copies are seeded.
//!
//! A chunk with a piece of a pack takes a detour through one of these threads on its way to the digest
//! thread, and so do the jobs of its import that come meanwhile. Nothing else waits for the slow disk.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Mutex;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_store::{Seedbed, ShelfId};
use emberfs_types::{StoreEvent, StoreJob, VolumeId};

use super::ShelfState;
use crate::lock;
use crate::maintenance::succeeded;
use crate::service::Shared;
use crate::workers::DigestJob;

/// How many seeds are written at once. A server has about as many disks.
const THREADS: usize = 12;

/// How long the packs of an import that has been given up are kept for the next.
const HOLD_MAX: Duration = Duration::from_hours(2);
/// The same, if the operator waits for their disk to be empty.
const HOLD_IN_THE_WAY_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Seeds(Mutex<State>);

#[derive(Default)]
struct State {
    copies: BTreeMap<VolumeId, Seed>,
    /// Takes each copy whose first job has come, while the threads run.
    ready: Option<Sender<VolumeId>>,
    /// What was last reported.
    known: Option<BTreeMap<VolumeId, Vec<u64>>>,
}

struct Seed {
    /// The importer bounds them, by how many chunks it asks for. One stays until it has been passed on.
    jobs: VecDeque<(StoreJob, Sender<DigestJob>)>,
    bed: Seedbed,
    used: Instant,
}

impl Default for Seed {
    fn default() -> Self {
        Self { jobs: VecDeque::new(), bed: Seedbed::default(), used: Instant::now() }
    }
}

impl Seeds {
    /// Passes a job of a copy's import to the digest thread, now or in its turn.
    pub fn submit(&self, volume: VolumeId, job: StoreJob, digests: &Sender<DigestJob>) {
        let State { copies, ready, .. } = &mut *lock(&self.0);
        let is_busy = copies.get_mut(&volume).is_some_and(|seed| {
            seed.used = Instant::now();
            !seed.jobs.is_empty()
        });
        let has_piece = matches!(&job, StoreJob::Import(_, chunk) if Seedbed::wants(chunk));
        if is_busy || has_piece && ready.as_ref().is_some_and(|it| it.send(volume).is_ok()) {
            copies.entry(volume).or_default().jobs.push_back((job, digests.clone()));
        } else {
            drop(digests.send(DigestJob::Store(job)));
        }
    }

    /// Runs the threads for as long as `watch` takes.
    pub(super) fn run_during(&self, shared: &Shared, watch: impl FnOnce()) {
        let (ready, volumes) = mpsc::channel();
        let volumes = Mutex::new(volumes);
        let work = || {
            emberfs_host::lower_priority(5);
            emberfs_host::keep_to_bulk_processors();
            for volume in std::iter::from_fn(|| lock(&volumes).recv().ok()) {
                while self.step(shared, volume) {}
            }
        };
        thread::scope(|scope| {
            for _ in 0..THREADS {
                let thread = thread::Builder::new().name("seed".into());
                thread.spawn_scoped(scope, work).expect("a node cannot run without its threads");
            }
            lock(&self.0).ready = Some(ready);
            watch();
            lock(&self.0).ready = None;
        });
    }

    /// Does a copy's first job, and says whether it has another.
    fn step(&self, shared: &Shared, volume: VolumeId) -> bool {
        let mut state = lock(&self.0);
        let seed = state.copies.entry(volume).or_default();
        let Some((mut job, digests)) = seed.jobs.front().cloned() else { return false };
        let mut bed = std::mem::take(&mut seed.bed);
        drop(state);
        if let StoreJob::Import(_, chunk) = &mut job
            && Seedbed::wants(chunk)
        {
            let hold = |pack| lock(&shared.writer).hold(pack);
            if let Err(error) = bed.take(&shared.medium, chunk, &open_disks(shared), hold) {
                tracing::warn!(%volume, %error, "cannot write a pack of a new copy");
                // The writer refuses such a chunk, which ends the import.
                chunk.body.clear();
            }
        }
        drop(digests.send(DigestJob::Store(job)));
        let mut state = lock(&self.0);
        let seed = state.copies.entry(volume).or_default();
        seed.bed = bed;
        seed.jobs.pop_front();
        !seed.jobs.is_empty()
    }

    /// Ends the holds that are over, and reports what a source must know if that has changed.
    pub(super) fn tick(&self, shared: &Shared) {
        let in_the_way = holding_unwanted_disks(shared);
        let mut state = lock(&self.0);
        let is_idle = |volume: &VolumeId, seed: &mut Seed| {
            let limit = if in_the_way.contains(volume) { HOLD_IN_THE_WAY_MAX } else { HOLD_MAX };
            seed.jobs.is_empty() && seed.used.elapsed() > limit
        };
        let idle: BTreeMap<_, _> = state.copies.extract_if(.., is_idle).collect();
        drop(state);
        let mut writer = lock(&shared.writer);
        let (holding, known) =
            (writer.end_holds(|it| idle.contains_key(&it)), writer.known_packs());
        drop(writer);
        let takes_packs = !open_disks(shared).is_empty();
        let known = takes_packs.then_some(known);
        // Holds from before a restart are timed from now.
        let time = |volume| _ = lock(&self.0).copies.entry(volume).or_default();
        succeeded(shared, holding.map(|volumes| volumes.into_iter().for_each(time)));
        if std::mem::replace(&mut lock(&self.0).known, known.clone()) != known {
            shared.report(StoreEvent::TakesPacks(known));
        }
    }
}

/// The copies that hold packs on a disk which is being drained or replaced.
fn holding_unwanted_disks(shared: &Shared) -> BTreeSet<VolumeId> {
    let (held, homes) = (shared.medium.packs().matching(|it| it.is_held), lock(&shared.cold.homes));
    let in_the_way = held.iter().filter(|it| homes.state(it.shelf) != ShelfState::Active);
    in_the_way.map(|it| it.name.volume).collect()
}

/// The disks that may be given a new copy.
fn open_disks(shared: &Shared) -> Vec<ShelfId> {
    let (disks, homes) = (shared.medium.packs().shelves(), lock(&shared.cold.homes));
    disks.iter().filter(|disk| homes.takes_more(&***disk)).map(|disk| disk.id()).collect()
}
