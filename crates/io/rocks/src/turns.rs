//! Shares the digest thread between mail and *repairs*: the jobs that make, catch up or mend a copy.
//!
//! A transfer has only a few chunks under way, so in one queue with the digests of a hundred volumes it would
//! get a hundredth of a busy thread. Here each kind has a queue, and gets half of the time while both have
//! work. Digestion then lags, which slows the writers. The engines' pacer keeps a transfer from using its
//! half unless mail can afford that, or the transfer is at its floor (`journal/one-budget-for-the-disk.md`).
//!
//! Invariants:
//! - The jobs of one copy keep their order, and so do those of one export. A job joins the queue that has
//!   an earlier one of these, whatever its kind.
//! - A checkpoint passes no job.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use emberfs_types::{ExportId, StoreJob, VolumeId};

use crate::workers::DigestJob;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Mail,
    Repair,
}

/// What a job must keep its order within.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Copy(VolumeId),
    Export(ExportId),
}

#[derive(Default)]
struct Queue {
    /// Each with its number in the order of arrival.
    jobs: VecDeque<(u64, DigestJob)>,
    /// How much more time it has had than the other queue.
    lead: Duration,
}

/// The jobs that wait for the digest thread.
#[derive(Default)]
pub struct Turns {
    /// By [`Kind`].
    queues: [Queue; 2],
    /// The queue that has a subject's jobs, and how many.
    places: BTreeMap<Subject, (Kind, usize)>,
    arrivals: u64,
    /// The queue of the job that was taken last.
    served: usize,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.jobs.is_empty())
    }

    pub fn push(&mut self, job: DigestJob) {
        let (kind, subjects) = classify(&job);
        let earlier = subjects.iter().flatten().find_map(|it| self.places.get(it));
        let kind = earlier.map_or(kind, |&(kind, _)| kind);
        for subject in subjects.into_iter().flatten() {
            self.places.entry(subject).or_insert((kind, 0)).1 += 1;
        }
        self.arrivals += 1;
        self.queues[kind as usize].jobs.push_back((self.arrivals, job));
    }

    pub fn pop(&mut self) -> Option<DigestJob> {
        let [mail, repairs] = &self.queues;
        let is_for_repairs = match (mail.jobs.front(), repairs.jobs.front()) {
            (Some((number, DigestJob::Store(StoreJob::Checkpoint))), Some((other, _))) => {
                other < number
            }
            (Some(_), Some(_)) => repairs.lead.is_zero(),
            (mail, _) => mail.is_none(),
        };
        self.served = if is_for_repairs { Kind::Repair } else { Kind::Mail } as usize;
        let (_, job) = self.queues[self.served].jobs.pop_front()?;
        for subject in classify(&job).1.into_iter().flatten() {
            let (_, count) = self.places.get_mut(&subject).expect("it was counted");
            *count -= 1;
            if *count == 0 {
                self.places.remove(&subject);
            }
        }
        Some(job)
    }

    /// Notes how long the last job took. A queue earns no time while it is empty.
    pub fn charge(&mut self, took: Duration) {
        let [own, other] = self.queues.get_disjoint_mut([self.served, 1 - self.served]).unwrap();
        let repaid = took.min(other.lead);
        other.lead = other.lead.saturating_sub(repaid);
        if !other.jobs.is_empty() {
            own.lead += took.saturating_sub(repaid);
        }
    }
}

impl Extend<DigestJob> for Turns {
    fn extend<I: IntoIterator<Item = DigestJob>>(&mut self, jobs: I) {
        for job in jobs {
            self.push(job);
        }
    }
}

fn classify(job: &DigestJob) -> (Kind, [Option<Subject>; 2]) {
    let of_copy = |volume| [Some(Subject::Copy(volume)), None];
    let job = match job {
        DigestJob::Scrub(order) => return (Kind::Mail, of_copy(order.volume)),
        DigestJob::Store(job) => job,
    };
    match *job {
        StoreJob::Digest(volume, _) | StoreJob::DigestAhead(volume, ..) => {
            (Kind::Mail, of_copy(volume))
        }
        StoreJob::Import(volume, _)
        | StoreJob::Unstage(volume)
        | StoreJob::Forfeit(volume)
        | StoreJob::Erase(volume, ..)
        | StoreJob::Repair(volume, ..)
        | StoreJob::Backfill(volume, ..)
        | StoreJob::FlushPatches(volume)
        | StoreJob::ReadOldBytes(volume, ..)
        | StoreJob::ReadPatch(volume, ..) => (Kind::Repair, of_copy(volume)),
        StoreJob::BeginExport(id, volume, _) => {
            (Kind::Repair, [Subject::Copy(volume), Subject::Export(id)].map(Some))
        }
        StoreJob::SeedExport(id, _) | StoreJob::Export(id, _) | StoreJob::EndExport(id) => {
            (Kind::Repair, [Some(Subject::Export(id)), None])
        }
        StoreJob::Checkpoint | StoreJob::Fetch(_) | StoreJob::Warm(..) => (Kind::Mail, [None; 2]),
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::Wanted;

    use super::*;

    fn digest(volume: u32) -> StoreJob {
        StoreJob::Digest(VolumeId(volume), Vec::new())
    }

    fn repair(volume: u32) -> StoreJob {
        StoreJob::Unstage(VolumeId(volume))
    }

    /// The places in `jobs` of the jobs as they are run, if a repair takes as long as three digests.
    fn order(jobs: &[StoreJob]) -> Vec<usize> {
        let mut turns = Turns::default();
        for job in jobs {
            turns.push(DigestJob::Store(job.clone()));
        }
        let next = || {
            let DigestJob::Store(job) = turns.pop()? else { unreachable!() };
            turns.charge(Duration::from_millis(if let StoreJob::Digest(..) = job { 1 } else { 3 }));
            jobs.iter().position(|it| *it == job)
        };
        let order = std::iter::from_fn(next).collect();
        assert!(turns.is_empty() && turns.places.is_empty());
        order
    }

    #[test]
    fn repairs_get_half_of_the_time_however_many_digests_wait() {
        let jobs: Vec<_> = (0..8).map(digest).chain((8..11).map(repair)).collect();
        assert_eq!(order(&jobs), [8, 0, 1, 2, 9, 3, 4, 5, 10, 6, 7]);
    }

    #[test]
    fn the_jobs_of_a_copy_keep_their_order() {
        assert_eq!(order(&[digest(1), digest(2), repair(2)]), [0, 1, 2]);
        assert_eq!(order(&[repair(1), repair(2), digest(2), digest(3)]), [0, 3, 1, 2]);
    }

    #[test]
    fn an_export_waits_for_its_snapshot_and_for_no_other_digest() {
        let [new, running] = [1, 2].map(ExportId);
        let begin = StoreJob::BeginExport(new, VolumeId(1), Wanted::default());
        let jobs = [digest(1), begin, StoreJob::Export(new, 1), StoreJob::Export(running, 1)];
        assert_eq!(order(&jobs), [3, 0, 1, 2]);
    }

    #[test]
    fn a_checkpoint_passes_no_job_and_waits_for_no_later_one() {
        assert_eq!(order(&[repair(1), repair(2), StoreJob::Checkpoint, repair(3)]), [0, 1, 2, 3]);
    }
}
