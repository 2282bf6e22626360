//! Removes deleted contents from the store's files, when an operator erases somebody's mail.
//!
//! Otherwise dead bytes stay until their segment is worth cleaning, or their table is compacted, which
//! may be never. A *round* rewrites every segment that has garbage, and then every table, since small
//! writes are kept in the index. Last it has the journal overwritten.
//! It is paced to take a week at most, and outlasts restarts. A request that
//! comes during a round starts another afterwards. Packs need no round, since the lap rewrites them all.
//!
//! A round starts by itself when a copy has an [erasure](emberfs_types::MetaKey::LastErasure) that no round
//! has followed. So a node that was away, or that gets the copy later, needs no message.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use emberfs_store::{Medium, VolumeSnapshot, checksum};
use emberfs_types::{Index, Position, Timestamp, VolumeId};
use serde::{Deserialize, Serialize};

use crate::maintenance::{TICK, succeeded};
use crate::service::Shared;
use crate::{cleaner, lock};

/// The file with the [`State`], beside the index.
const STATE_FILE: &str = "expiry";

const ROUND_TIME: Duration = Duration::from_hours(7 * 24);
/// Bytes a second, unless the store is too large for that.
const RATE_MIN: u64 = 16 << 20;

/// Within so many days a sound store with room has confirmed an erasure. It may wait a week for a round to
/// end. The next takes another, while the packs take a lap of 28 days, and a day for the last turn.
pub const ERASURE_DAYS: u64 = 36;

/// The pause before work that has failed is tried again.
const RETRY: Duration = Duration::from_secs(5);

/// The journal from which the store's records come, and which has their contents too.
pub trait Upstream: Debug + Send + Sync {
    /// Overwrites each volume's records up to its index. False if it gives up, as it must once `sleep` fails.
    fn overwrite(&self, records: &[(VolumeId, Index)], sleep: &dyn Fn(Duration) -> bool) -> bool;
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct State {
    is_requested: bool,
    round: Option<Round>,
    /// When the last round that has ended began, in nanoseconds since 1970.
    expired_before: Option<u64>,
    /// For each copy, the erasures that rounds have begun for, from the last that is complete on.
    erasures: Vec<Erasure>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Erasure {
    volume: VolumeId,
    /// By the primary's clock.
    time: Timestamp,
    /// When the first round after it began, by this node's.
    began: u64,
}

impl Erasure {
    fn is_complete(&self, expired_before: Option<SystemTime>) -> bool {
        Some(SystemTime::UNIX_EPOCH + Duration::from_nanos(self.began)) <= expired_before
    }
}

/// The position at which each copy was last found to have no new erasure.
type Checked = BTreeMap<VolumeId, Position>;

#[derive(Clone, Serialize, Deserialize)]
struct Round {
    began: u64,
    /// The first segment that was written after that.
    first_young: u64,
    /// The index has been rewritten up to this key.
    next_key: Vec<u8>,
}

pub struct Expiry {
    dir: PathBuf,
    journal: Option<Arc<dyn Upstream>>,
    state: Mutex<State>,
    /// Held while the file is written, so that nobody waits for that to read the state.
    saving: Mutex<()>,
}

/// The service is stopping.
struct Stopped;

impl Expiry {
    /// Reads the state. If that is damaged it may have had a request, so a round is run.
    pub fn open(dir: &Path, journal: Option<Arc<dyn Upstream>>) -> Self {
        let state = match fs::read(dir.join(STATE_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Some(State::default()),
            read => read.ok().and_then(|it| postcard::from_bytes(checksum::verify(&it)?).ok()),
        };
        let state = state.unwrap_or(State { is_requested: true, ..State::default() });
        Self { dir: dir.to_owned(), journal, state: Mutex::new(state), saving: Mutex::default() }
    }

    pub fn request(&self) -> io::Result<()> {
        self.change(|state| state.is_requested = true)
    }

    /// Changes the state durably, or not at all.
    fn change(&self, change: impl FnOnce(&mut State)) -> io::Result<()> {
        let _saving = lock(&self.saving);
        let (mut state, path) = (lock(&self.state).clone(), self.dir.join(STATE_FILE));
        change(&mut state);
        let mut draft = File::create(path.with_extension("new"))?;
        draft
            .write_all(&checksum::prepend(&postcard::to_stdvec(&state).expect("a vector grows")))?;
        draft.sync_all()?;
        fs::rename(path.with_extension("new"), path)?;
        File::open(&self.dir)?.sync_all()?;
        *lock(&self.state) = state;
        Ok(())
    }
}

/// See [`Service::expired_before`](crate::Service::expired_before).
pub fn expired_before(shared: &Shared) -> Option<SystemTime> {
    let hot = Duration::from_nanos(lock(&shared.expiry.state).expired_before?);
    let packs = shared.medium.packs().all().into_iter();
    // A pack that is still being written may have garbage too.
    let with_garbage = packs.filter(|pack| pack.live != pack.len || pack.hash.is_none());
    let written =
        with_garbage.map(|it| Duration::new(it.written.seconds.unsigned_abs(), it.written.nanos));
    Some(SystemTime::UNIX_EPOCH + written.fold(hot, Duration::min))
}

/// See [`Snapshots::erased_through`](crate::Snapshots::erased_through).
pub fn erased_through(shared: &Shared) -> BTreeMap<VolumeId, Timestamp> {
    let (expired, mut erasures) = (expired_before(shared), BTreeMap::new());
    for erasure in lock(&shared.expiry.state).erasures.iter().filter(|it| it.is_complete(expired)) {
        erasures.insert(erasure.volume, erasure.time);
    }
    erasures
}

/// Runs the rounds that are asked for, until the service stops.
pub fn run(shared: &Shared) {
    let mut checked = Checked::new();
    while shared.sleep(Duration::from_secs(1)) && advance(shared, &mut checked).is_ok() {}
}

fn advance(shared: &Shared, checked: &mut Checked) -> Result<(), Stopped> {
    let State { is_requested, round, mut erasures, .. } = lock(&shared.expiry.state).clone();
    if let Some(round) = round {
        // An older snapshot would keep the dead rows through the compactions.
        outlast_snapshots(shared)?;
        clean_segments(shared, round.first_young)?;
        compact_index(shared, round.next_key)?;
        outlast_snapshots(shared)?;
        shared.disk.refresh_spares();
        overwrite_journal(shared)?;
        // A repack or a seed that was under way may have brought more since the round began.
        backdate_packs(shared, round.began)?;
        return save(shared, |it| (it.round, it.expired_before) = (None, Some(round.began)));
    }
    let copies = Checked::from_iter(lock(&shared.writer).digested());
    let new = new_erasures(shared, &copies, &erasures, checked);
    if new.is_empty() && !is_requested {
        return Ok(());
    }
    // Its flush also keeps a crash from having the journal write the deleted contents again, behind the round.
    backdate_packs(shared, now())?;
    let complete = erased_through(shared);
    erasures
        .retain(|it| copies.contains_key(&it.volume) && Some(&it.time) >= complete.get(&it.volume));
    save(shared, |state| {
        let began = now();
        let _no_batch = lock(&shared.writer);
        let round = Round { began, first_young: shared.disk.close_tail(), next_key: Vec::new() };
        let new = new.iter().map(|&(volume, time)| Erasure { volume, time, began });
        // The date may have been set back since the earlier rounds, which must not vouch for this one.
        let earlier = |time: u64| time.min(began.saturating_sub(1));
        let old = erasures.iter().map(|&it| Erasure { began: earlier(it.began), ..it });
        state.erasures = old.chain(new).collect();
        state.expired_before = state.expired_before.map(earlier);
        (state.is_requested, state.round) = (false, Some(round));
    })
}

/// In nanoseconds since 1970.
fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

/// Dates the packs that a clock has put in the future to just before `time`, and makes everything durable. Only a pack
/// that is older than a round holds up its erasures.
fn backdate_packs(shared: &Shared, time: u64) -> Result<(), Stopped> {
    let date = |nanos| {
        let since = Duration::from_nanos(nanos);
        Timestamp { seconds: since.as_secs().cast_signed(), nanos: since.subsec_nanos() }
    };
    until(shared, RETRY, || {
        let dated = lock(&shared.writer).backdate_packs(date(now()), date(time.saturating_sub(1)));
        succeeded(shared, dated.and_then(|()| shared.disk.make_durable()))
    })
}

/// A copy that is incomplete or damaged is looked at again the next time.
fn new_erasures(
    shared: &Shared,
    copies: &Checked,
    known: &[Erasure],
    checked: &mut Checked,
) -> Vec<(VolumeId, Timestamp)> {
    checked.retain(|volume, position| copies.get(volume) == Some(position));
    let mut new = Vec::new();
    for (&volume, &position) in copies {
        if !checked.contains_key(&volume)
            && let Ok(Some(snapshot)) = VolumeSnapshot::open(shared.medium.snapshot(), volume)
            && let Ok(last) = snapshot.last_erasure()
        {
            match last.filter(|&time| known.iter().all(|it| (it.volume, it.time) != (volume, time)))
            {
                Some(time) => new.push((volume, time)),
                None => _ = checked.insert(volume, position),
            }
        }
    }
    new
}

fn clean_segments(shared: &Shared, first_young: u64) -> Result<(), Stopped> {
    let mut left = shared.disk.closed_segments();
    left.retain(|(segment, usage)| *segment < first_young && usage.garbage() > 0);
    // One that cannot be emptied yet must not keep the others waiting.
    while !left.is_empty() {
        for &(segment, usage) in &left {
            if !shared.space().low {
                cleaner::empty(shared, segment, false);
            }
            pace(shared, usage.len)?;
        }
        let now = shared.disk.closed_segments();
        let used = |segment| now.binary_search_by_key(&segment, |it| it.0).map(|at| now[at].1.used);
        left.retain(|(segment, _)| used(*segment).is_ok_and(|used| used > 0));
        sleep(shared, if left.is_empty() { Duration::ZERO } else { RETRY })?;
    }
    until(shared, RETRY, || succeeded(shared, shared.disk.make_durable()))?;
    let mut retired = shared.disk.segments().retired_before(first_young);
    until(shared, TICK, || {
        retired.retain(|&segment| shared.disk.segments().may_exist(segment));
        retired.is_empty()
    })
}

fn compact_index(shared: &Shared, mut start: Vec<u8>) -> Result<(), Stopped> {
    let mut tables = shared.disk.table_ends();
    tables.push((vec![u8::MAX], 0));
    for (end, bytes) in tables {
        if start < end {
            until(shared, RETRY, || !shared.space().low && shared.disk.compact(&start..&end))?;
            start = end;
            save(shared, |state| {
                state.round.iter_mut().for_each(|it| it.next_key.clone_from(&start));
            })?;
            pace(shared, bytes)?;
        }
    }
    Ok(())
}

fn overwrite_journal(shared: &Shared) -> Result<(), Stopped> {
    let Some(journal) = &shared.expiry.journal else { return Ok(()) };
    let digested = lock(&shared.writer).digested();
    let records: Vec<_> = digested.into_iter().map(|(volume, it)| (volume, it.index)).collect();
    journal.overwrite(&records, &|span| shared.sleep(span)).then_some(()).ok_or(Stopped)
}

fn outlast_snapshots(shared: &Shared) -> Result<(), Stopped> {
    let open = shared.disk.segments().snapshots();
    until(shared, TICK, || open.iter().all(|snapshot| snapshot.strong_count() == 0))
}

fn save(shared: &Shared, change: impl Fn(&mut State)) -> Result<(), Stopped> {
    until(shared, RETRY, || shared.expiry.change(&change).is_ok())
}

fn pace(shared: &Shared, bytes: u64) -> Result<(), Stopped> {
    let counters = *lock(&shared.counters);
    let stored = counters.content_bytes + counters.garbage_bytes + counters.index_bytes;
    let rate = RATE_MIN.max(stored / ROUND_TIME.as_secs());
    sleep(shared, Duration::from_secs_f64(bytes as f64 / rate as f64))
}

fn until(shared: &Shared, pause: Duration, mut holds: impl FnMut() -> bool) -> Result<(), Stopped> {
    while !holds() {
        sleep(shared, pause)?;
    }
    sleep(shared, Duration::ZERO)
}

fn sleep(shared: &Shared, span: Duration) -> Result<(), Stopped> {
    shared.sleep(span).then_some(()).ok_or(Stopped)
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("expiry").postcard::<State>("state").check();
}
