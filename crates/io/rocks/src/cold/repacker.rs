//! The thread that writes and deletes one slow disk's packs.
//!
//! It does the tasks that it is given, and otherwise drains the disk or takes the lap's turns. Between
//! the steps of any of those it deletes dead packs, so a rewrite gets room back as it goes.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use emberfs_store::{
    Choice, Lap, Pack, PackId, Repack, RepackError, Shelf, ShelfError, ShelfId, ShelfSpace,
    rewrites_of,
};
use emberfs_types::{StoreEvent, Timestamp, VolumeId};

use super::{OrderError, Outcome, ShelfReport, ShelfState, homes};
use crate::lock;
use crate::maintenance::succeeded;
use crate::old_indexes::with_lost_rows;
use crate::service::Shared;

/// How often the packs are searched for work. That takes longer with each of them.
const TICK: Duration = Duration::from_millis(500);
const TICK_PER_PACK: Duration = Duration::from_micros(100);

/// How often a disk is listed, to notice packs that have gone.
const SURVEY_EVERY: Duration = Duration::from_mins(10);

/// The longest pause between two steps. A step that only computes is followed by a pause as long.
const PAUSE_MAX: Duration = Duration::from_millis(2);

/// A disk is nearly full with less than `1 / NEARLY_FULL_SHARE` free.
const NEARLY_FULL_SHARE: u64 = 10;

/// How long a pack that could not be emptied is left alone. It doubles each time.
const RETRY_MIN: Duration = Duration::from_secs(2);
const RETRY_MAX: Duration = Duration::from_hours(6);

/// Work for the disk that is to get the packs.
pub enum Task {
    /// See [`ColdState::ageing`](super::ColdState::ageing).
    Age(VolumeId, Arc<Choice>),
    /// Moves all of a copy's packs here.
    Gather(VolumeId),
    RemoveStrays,
}

pub struct Repacker<'a> {
    shared: &'a Shared,
    disk: &'a dyn Shelf,
    report: &'a Mutex<ShelfReport>,
    /// When the disk was last listed, unless it has been away since.
    surveyed: Option<Instant>,
    tidied: Option<Instant>,
    /// When each pack was last tried, and how long it then rests.
    tried: BTreeMap<PackId, (Instant, Duration)>,
}

impl<'a> Repacker<'a> {
    pub fn new(shared: &'a Shared, disk: &'a dyn Shelf, report: &'a Mutex<ShelfReport>) -> Self {
        Self { shared, disk, report, surveyed: None, tidied: None, tried: BTreeMap::new() }
    }

    /// Works until the queue is closed.
    pub fn run(mut self, tasks: &Receiver<(Task, Sender<Outcome>)>) {
        let mut pause = Duration::ZERO;
        while self.shared.sleep(Duration::ZERO) {
            self.tidy();
            match tasks.recv_timeout(pause) {
                Ok((task, done)) => drop(done.send(self.perform(task))),
                Err(RecvTimeoutError::Timeout) if self.rewrite_one() => pause = Duration::ZERO,
                Err(RecvTimeoutError::Timeout) => pause = self.tick(),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn tick(&self) -> Duration {
        TICK + TICK_PER_PACK * self.shared.medium.packs().count() as u32
    }

    fn perform(&mut self, task: Task) -> Outcome {
        let (here, packs) = (self.disk.id(), self.shared.medium.packs());
        match task {
            Task::Age(volume, choice) => self.repack(volume, Choice::clone(&choice), here),
            Task::Gather(volume) => {
                let elsewhere = |mut packs: Vec<Pack>| {
                    packs.retain(|pack| pack.name.volume == volume && pack.shelf != here);
                    rewrites_of(&packs)
                };
                let rewrites = elsewhere(packs.reachable()).into_iter();
                let moved = rewrites.map(|(_, choice)| self.repack(volume, choice, here));
                let moved =
                    moved.filter(|it| *it != Err(OrderError::Incomplete)).sum::<Outcome>()?;
                elsewhere(packs.all()).is_empty().then_some(moved).ok_or(OrderError::Incomplete)
            }
            Task::RemoveStrays => {
                self.surveyed = None;
                self.remove_strays().map_err(|error| RepackError::from(error).into())
            }
        }
    }

    fn remove_strays(&self) -> Result<u64, ShelfError> {
        let packs = self.shared.medium.packs();
        let (strays, mut in_need) = (packs.survey(self.disk.id())?, packs.bare());
        in_need.extend(with_lost_rows(self.shared));
        let unwanted = strays.into_iter().filter(|(pack, _)| !in_need.contains(&pack.volume));
        // Removals may go on for an hour, in which a seed can bring the same pack again.
        let is_known = |id| packs.get(id).is_some_and(|it| it.shelf == self.disk.id());
        let unwanted = unwanted.filter(|(pack, _)| !is_known(pack.id));
        unwanted.map(|(pack, len)| self.disk.remove(pack).map(|()| len)).sum()
    }

    /// Does the next rewrite that the lap or a drain calls for, and says whether there was one.
    fn rewrite_one(&mut self) -> bool {
        let (shared, here) = (self.shared, self.disk.id());
        let mut packs = shared.medium.packs().reachable_on(here);
        self.tried.retain(|&id, _| shared.medium.packs().get(id).is_some());
        let has_rested = |id| self.tried.get(&id).is_none_or(|(at, rest)| at.elapsed() >= *rest);
        packs.retain(|pack| has_rested(pack.name.id));
        let (state, ShelfSpace { total, free }) =
            (lock(&shared.cold.homes).state(here), self.disk.space());
        let lap = Lap {
            now: now(),
            period: shared.cold.lap,
            is_nearly_full: free < total / NEARLY_FULL_SHARE,
        };
        // A disk that was given up, but answers after all, is drained too.
        let moves = if state == ShelfState::Active { Vec::new() } else { rewrites_of(&packs) };
        let to_move =
            moves.into_iter().next().and_then(|it| Some((homes::choose(shared, it.0)?, it)));
        let next = to_move.or_else(|| Some((here, lap.due(&packs).into_iter().next()?)));
        let Some((target, (volume, choice))) = next else {
            return false;
        };
        let is_full = Err(RepackError::from(ShelfError::Full).into());
        if self.repack(volume, choice.clone(), target) == is_full
            && let Some(other) = homes::choose(shared, volume).filter(|&other| other != target)
        {
            _ = self.repack(volume, choice.clone(), other);
        }
        if let Choice::Rewrite { inputs, .. } = choice {
            for id in inputs {
                let rest =
                    self.tried.get(&id).map_or(RETRY_MIN, |(_, rest)| RETRY_MAX.min(*rest * 2));
                self.tried.insert(id, (Instant::now(), rest));
            }
        }
        true
    }

    fn repack(&mut self, volume: VolumeId, choice: Choice, target: ShelfId) -> Outcome {
        let _work = emberfs_host::BulkWork::begin();
        let adds = target != self.disk.id() || self.adds_contents(&choice);
        let seed = RandomState::new().hash_one(volume);
        let mut repack = Repack::new(&self.shared.medium, volume, choice, target, now(), seed);
        let done = self.drive(&mut repack, adds.then_some(target));
        let mut report = lock(self.report);
        report.packed_bytes += repack.moved();
        let is_news = std::mem::replace(&mut report.failure, done.err()) != done.err();
        drop(report);
        if let Err(OrderError::Repack(error)) = done {
            if is_news {
                tracing::warn!(%volume, disk = %target, %error, "cannot write a pack");
            }
            match error {
                RepackError::Store(fault) => drop(succeeded(self.shared, Err(fault))),
                RepackError::Shelf(ShelfError::Unavailable) => {}
                RepackError::Shelf(_) => lock(&self.shared.cold.homes).note_failure(target),
            }
        }
        done.map(|()| repack.moved())
    }

    /// Whether a choice takes contents from anywhere but this disk.
    fn adds_contents(&self, choice: &Choice) -> bool {
        let Choice::Rewrite { inputs, .. } = choice else { return true };
        let mut inputs = inputs.iter().filter_map(|&id| self.shared.medium.packs().get(id));
        inputs.any(|pack| pack.shelf != self.disk.id())
    }

    /// Runs a repack to its end, unless the disk that it is `filling` takes no more.
    fn drive(
        &mut self,
        repack: &mut Repack<crate::Disk>,
        filling: Option<ShelfId>,
    ) -> Result<(), OrderError> {
        let (shared, mut outcome) = (self.shared, Ok(()));
        let filling = filling.map(|id| shared.medium.packs().shelf(id));
        let filling = filling.transpose().map_err(RepackError::from)?;
        loop {
            let is_refused = |disk: &dyn Shelf| !lock(&shared.cold.homes).takes_more(disk);
            if filling.as_deref().is_some_and(is_refused) && repack.cut_short() {
                outcome = Err(OrderError::NoDisk);
            }
            let began = Instant::now();
            let goes_on = repack.step(|| lock(&shared.writer));
            for damage in repack.take_damage() {
                shared.report(StoreEvent::Damaged(damage));
                outcome = outcome.and(Err(OrderError::Incomplete));
            }
            if !goes_on? {
                return outcome;
            }
            if !shared.sleep(began.elapsed().min(PAUSE_MAX)) {
                return Err(OrderError::Interrupted);
            }
            self.tidy();
        }
    }

    /// Lists the disk and deletes its dead packs, if either is due.
    fn tidy(&mut self) {
        if !self.disk.is_available() || self.shared.medium.packs().take_suspicion(self.disk.id()) {
            self.surveyed = None;
        } else if self.tidied.is_none_or(|at| at.elapsed() >= self.tick()) {
            match self.survey().and(self.delete_dead_packs()) {
                Ok(()) => {}
                Err(RepackError::Store(fault)) => drop(succeeded(self.shared, Err(fault))),
                Err(error) => tracing::debug!(disk = %self.disk.id(), %error, "cannot tidy a disk"),
            }
            self.tidied = Some(Instant::now());
        }
    }

    fn survey(&mut self) -> Result<(), RepackError> {
        if self.surveyed.is_none_or(|at| at.elapsed() >= SURVEY_EVERY) {
            let here = self.disk.id();
            let mut strays = self.shared.medium.packs().survey(here)?;
            lock(&self.shared.writer).adopt(here, &strays)?;
            let packs = self.shared.medium.packs();
            strays.retain(|(pack, _)| packs.get(pack.id).is_none_or(|it| it.shelf != here));
            lock(self.report).stray_bytes = strays.iter().map(|(_, len)| len).sum();
            self.surveyed = Some(Instant::now());
        }
        Ok(())
    }

    fn delete_dead_packs(&self) -> Result<(), RepackError> {
        self.shared.medium.retire_dead_packs()?;
        self.shared.medium.delete_retired_packs(self.disk.id(), || lock(&self.shared.writer))
    }
}

fn now() -> Timestamp {
    let since = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp { seconds: since.as_secs().cast_signed(), nanos: since.subsec_nanos() }
}
