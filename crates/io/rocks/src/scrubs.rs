//! Scrubs a copy at exactly the requested position, while digestion continues.
//!
//! The digest thread splits a batch at that position if necessary, and takes a snapshot there.
//! Another thread reads the snapshot in the background. Scrubs of different volumes run side by
//! side. A new scrub cancels an earlier one of the same volume, or the oldest if there are too many,
//! so an abandoned scrub never blocks another.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_store::{Priority, RowSums, Scrub};
use emberfs_types::{Damage, Index, Record, StoreEvent, VolumeId};
use serde::{Deserialize, Serialize};

use crate::service::Shared;
use crate::{Disk, Snapshot, lock, verify};

const AT_ONCE: usize = 16;
const PROGRESS_EVERY: Duration = Duration::from_millis(500);
/// How much is read between looks at the clock, and what a row counts for beyond its bytes.
const STRIDE: u64 = 64 << 10;
const ROW_COST: u64 = 256;

/// A scrub to take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScrubRequest {
    /// Comes back with each [`ScrubResult`].
    pub id: u64,
    /// The volume.
    pub volume: VolumeId,
    /// The last record to take in.
    pub at: Index,
    /// How many MiB may be read a second.
    pub mb_per_second: u32,
}

/// What has come of a scrub.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ScrubResult {
    /// So many bytes have been read, and there is more.
    Reading(u64),
    /// It is done.
    Done(Scrub),
    /// The copy was incomplete, or had already digested past that position, or the snapshot was
    /// filling the disk, or the index's tables could not be checked.
    Missed,
    /// Another scrub has taken its place.
    Superseded,
    /// The copy's index is damaged.
    Ruined,
    /// A slow disk with some of the copy's contents is unavailable. It came with version 3.
    Bare,
    /// [`Self::Done`], with its [`Scrub::rows`]. It came with version 5.
    DoneWithRows(Scrub, RowSums),
}

impl ScrubResult {
    /// The form in which it keeps its rows' sums when it is sent.
    #[must_use]
    pub fn with_rows(self) -> Self {
        let Self::Done(mut scrub) = self else { return self };
        let rows = std::mem::take(&mut scrub.rows);
        Self::DoneWithRows(scrub, rows)
    }

    /// What a finished scrub has found.
    pub fn scrub(&self) -> Option<Scrub> {
        let (mut scrub, rows) = match self {
            Self::Done(scrub) => (scrub.clone(), &scrub.rows),
            Self::DoneWithRows(scrub, rows) => (scrub.clone(), rows),
            _ => return None,
        };
        scrub.rows.clone_from(rows);
        Some(scrub)
    }
}

/// The digest thread's part: the orders whose positions have not been reached yet, oldest first.
pub struct PendingScrubs {
    orders: VecDeque<ScrubRequest>,
    snapshots: Sender<(ScrubRequest, Snapshot)>,
}

impl PendingScrubs {
    pub fn new(snapshots: Sender<(ScrubRequest, Snapshot)>) -> Self {
        Self { orders: VecDeque::new(), snapshots }
    }

    pub fn add(&mut self, shared: &Shared, order: ScrubRequest) {
        if let Some(last) = make_room(&mut self.orders, |it| it.volume == order.volume) {
            shared.report_scrub_result(last.id, ScrubResult::Superseded);
        }
        self.orders.push_back(order);
    }

    /// Returns the records up to the awaited position, if it is among them and is not the last. No
    /// copy ever stops between the fragments of a write, so in that case every copy moves the
    /// position to the end of that write.
    pub fn prefix<'a>(&mut self, volume: VolumeId, records: &'a [Record]) -> Option<&'a [Record]> {
        let order = self.orders.iter_mut().find(|order| order.volume == volume)?;
        let named = records.iter().position(|record| record.position.index == order.at)?;
        let last = (named..records.len()).find(|&at| !records[at].is_between_fragments())?;
        order.at = records[last].position.index;
        // A batch that bypasses the journal is committed only if a record of its last epoch is durable.
        let may_cut = records[last].position.epoch == records.last()?.position.epoch;
        (may_cut && last + 1 < records.len()).then(|| &records[..=last])
    }

    /// Takes each snapshot whose time has come.
    pub fn take_due_snapshots(&mut self, shared: &Shared) {
        self.orders.retain(|&order| {
            let copy = lock(&shared.writer).stored().remove(&order.volume).unwrap_or_default();
            if copy.digested.index > order.at || copy.incomplete.is_some() {
                shared.report_scrub_result(order.id, ScrubResult::Missed);
            } else if copy.digested.index == order.at && copy.is_readable() {
                let snapshot =
                    shared.medium.snapshot_with(Priority::Background, Disk::uncached_snapshot);
                // The queue is closed only if its thread has panicked.
                drop(self.snapshots.send((order, snapshot)));
            } else {
                return true;
            }
            false
        });
    }
}

/// Removes the scrub that a new one cancels: the one of the same volume, or else the oldest of too many.
fn make_room<T>(scrubs: &mut VecDeque<T>, is_same_volume: impl Fn(&T) -> bool) -> Option<T> {
    let at = scrubs.iter().position(is_same_volume).or((scrubs.len() >= AT_ONCE).then_some(0))?;
    scrubs.remove(at)
}

/// Reads each snapshot on a thread of its own, which inherits this one's low priority.
pub fn read(shared: &Shared, snapshots: &Receiver<(ScrubRequest, Snapshot)>) {
    thread::scope(|scope| {
        let mut running: VecDeque<(_, Sender<()>, thread::ScopedJoinHandle<()>)> = VecDeque::new();
        for (order, snapshot) in snapshots {
            running.retain(|(.., thread)| !thread.is_finished());
            // Dropping a scrub's sender cancels it.
            drop(make_room(&mut running, |(volume, ..)| *volume == order.volume));
            let (wanted, cancelled) = mpsc::channel();
            let work = move || read_one(shared, order, &snapshot, &cancelled);
            match thread::Builder::new().name("fsck".into()).spawn_scoped(scope, work) {
                Ok(thread) => running.push_back((order.volume, wanted, thread)),
                Err(_) => shared.report_scrub_result(order.id, ScrubResult::Superseded),
            }
        }
    });
}

fn read_one(shared: &Shared, order: ScrubRequest, snapshot: &Snapshot, cancelled: &Receiver<()>) {
    let rate = f64::from(order.mb_per_second.max(1)) * f64::from(1 << 20);
    let (started, mut reported) = (Instant::now(), Instant::now());
    let (mut bytes_read, mut cost, mut paid) = (0, 0, 0);
    let (pin, mut is_in_the_way) = (Arc::downgrade(&snapshot.hot().pin), false);
    let mut go_on = |bytes: usize| {
        bytes_read += bytes as u64;
        cost += bytes as u64 + ROW_COST;
        if cost < paid + STRIDE {
            return true;
        }
        paid = cost;
        if reported.elapsed() >= PROGRESS_EVERY {
            reported = Instant::now();
            shared.report_scrub_result(order.id, ScrubResult::Reading(bytes_read));
        }
        let due = Duration::from_secs_f64(cost as f64 / rate);
        is_in_the_way = shared.is_in_the_way(&pin);
        !is_in_the_way
            && cancelled.try_recv() == Err(TryRecvError::Empty)
            && shared.sleep(due.saturating_sub(started.elapsed()))
    };
    let repair = |block| shared.report(StoreEvent::Damaged(Damage::Block(order.volume, block)));
    let mut is_unchecked = false;
    let mut take = || {
        for mut keys in emberfs_store::keys_of(order.volume) {
            while !keys.is_empty() {
                let Some(bytes) = verify::step(shared.disk.index_path(), &mut keys)? else {
                    is_unchecked = true;
                    return Ok(None);
                };
                // In strides, so that progress is still reported at a low rate.
                let stride = STRIDE as usize;
                if !(0..bytes).step_by(stride).all(|at| go_on(stride.min(bytes - at))) {
                    return Ok(None);
                }
            }
        }
        Scrub::take(snapshot, order.volume, &mut go_on, repair)
    };
    let finding = match take() {
        Ok(Some(scrub)) => ScrubResult::Done(scrub),
        Ok(None) if is_in_the_way || is_unchecked => ScrubResult::Missed,
        Ok(None) => ScrubResult::Superseded,
        Err(Damage::Unavailable(_)) => ScrubResult::Bare,
        Err(damage) => {
            shared.report(StoreEvent::Damaged(damage));
            ScrubResult::Ruined
        }
    };
    shared.report_scrub_result(order.id, finding);
}
