//! Turns the rows of a new backup into packs and one sorted run.
//!
//! Rows that the parent's kept runs have already are dropped, and rows that only those have get a
//! tombstone. The rest are gathered in batches. A thread for each batch reads its data, and uploads
//! that as one pack. Only so many batches exist at a time, which bounds the memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use emberfs_store::{DataRange, View, VolumeSnapshot};
use emberfs_types::{Damage, InodeId};

use super::{BackupOptions, Progress};
use crate::index::{Cursor, Extent, Key, Part, Row, Run, RunWriter, Value};
use crate::manifest::{BackupId, Object, ObjectId};
use crate::repository::VolumeStore;
use crate::restore::is_marker_name;
use crate::{Result, crypto};

const BATCH_BYTES: u64 = 8 << 20;
const BATCH_ROWS: usize = 32 << 10;
const BATCHES_IN_FLIGHT: usize = 6;
/// How far the reading may run ahead of its rate before it sleeps.
const BURST: Duration = Duration::from_millis(5);
/// Any user can give files a marker's name. A manifest lists at most so many directories that have one.
pub const MARKED_MAX: usize = 1024;

enum Pending {
    Ready(Value),
    /// Adjacent ranges that are to become one extent.
    Data(Vec<DataRange>),
}

/// A batch's rows, and its pack if it had any data.
type Packed = (Vec<Row>, Option<(ObjectId, Object)>);

/// What a backup uploads from, and to.
pub struct Job<'a, V> {
    pub id: BackupId,
    pub snapshot: &'a VolumeSnapshot<V>,
    pub volume: &'a VolumeStore<'a>,
    pub options: BackupOptions<'a>,
    pub progress: &'a Progress,
    pub unreadable_bytes: AtomicU64,
}

/// What has been uploaded, and how much of the parent's packs is still in use.
pub struct Uploaded {
    pub run: Run,
    pub objects: BTreeMap<ObjectId, Object>,
    pub reused: BTreeMap<ObjectId, u64>,
    /// The visited directories that have the name of a restore's marker, or more than [`MARKED_MAX`] of them.
    pub marked: BTreeSet<InodeId>,
}

pub struct Uploader<'scope, 'a, V> {
    job: &'a Job<'a, V>,
    scope: &'scope Scope<'scope, 'a>,
    /// The rows of the runs that the new one will lie on.
    base: Cursor<'a>,
    batch: Vec<(Key, Pending)>,
    batch_bytes: u64,
    next_pack: u32,
    in_flight: VecDeque<ScopedJoinHandle<'scope, Result<Packed>>>,
    run: RunWriter<'a>,
    packs: BTreeMap<ObjectId, Object>,
    reused: BTreeMap<ObjectId, u64>,
    marked: BTreeSet<InodeId>,
    /// When the bytes read so far will have been paid for.
    paid_until: Instant,
}

impl<'scope, 'a, V: View + Sync> Uploader<'scope, 'a, V> {
    pub fn new(job: &'a Job<'a, V>, scope: &'scope Scope<'scope, 'a>, base: Cursor<'a>) -> Self {
        Self {
            job,
            scope,
            base,
            batch: Vec::new(),
            batch_bytes: 0,
            next_pack: 0,
            in_flight: VecDeque::new(),
            run: RunWriter::new(job.volume, job.id),
            packs: BTreeMap::new(),
            reused: BTreeMap::new(),
            marked: BTreeSet::new(),
            paid_until: Instant::now(),
        }
    }

    /// Adds the next row, whose data is in the repository already if it has any.
    pub fn put(&mut self, key: Key, value: Value) -> Result<()> {
        match value {
            Value::Attributes(it) => {
                _ = self.job.progress.files.fetch_add((it.links > 0).into(), Relaxed);
            }
            Value::Extent(extent) => {
                *self.reused.entry(extent.pack).or_default() += u64::from(extent.block.len);
                self.job.progress.bytes.fetch_add(extent.len.into(), Relaxed);
            }
            Value::Entry { .. } | Value::Tombstone | Value::Unreadable => {}
        }
        if matches!(&key.part, Part::Entry(it) if is_marker_name(it.as_os_str()))
            && self.marked.len() <= MARKED_MAX
        {
            self.marked.insert(key.inode);
        }
        if self.advance_base(&key)? == Some(value) {
            return Ok(());
        }
        self.push(key, Pending::Ready(value))
    }

    /// Adds the next row: an extent made of these adjacent ranges, if there are any.
    pub fn put_data(&mut self, inode: InodeId, ranges: Vec<DataRange>) -> Result<()> {
        let Some((first, last)) = ranges.first().zip(ranges.last()) else { return Ok(()) };
        let (key, len) = (Key::extent(inode, first.span.start), last.span.end - first.span.start);
        self.advance_base(&key)?;
        self.job.progress.bytes.fetch_add(len, Relaxed);
        self.batch_bytes += len;
        self.push(key, Pending::Data(ranges))?;
        self.throttle(len)
    }

    pub fn count_unreadable(&self, bytes: u64) {
        self.job.unreadable_bytes.fetch_add(bytes, Relaxed);
    }

    /// Accounts for bytes read from the snapshot. Fails if the backup has been cancelled.
    pub fn throttle(&mut self, bytes: u64) -> Result<()> {
        let now = Instant::now();
        let cost = Duration::from_secs_f64(bytes as f64 / self.job.options.bytes_per_second as f64);
        self.paid_until = self.paid_until.max(now.checked_sub(BURST).unwrap_or(now)) + cost;
        if self.paid_until > now + BURST {
            thread::sleep(self.paid_until - now);
        } else if bytes > 0 {
            return Ok(());
        }
        self.job.volume.storage().check_cancelled()
    }

    pub fn finish(mut self) -> Result<Uploaded> {
        self.advance_base(&Key::attributes(InodeId(u64::MAX)))?;
        self.start_batch();
        self.finish_batches(0)?;
        let (run, tables) = self.run.finish()?;
        self.packs.extend(tables);
        Ok(Uploaded { run, objects: self.packs, reused: self.reused, marked: self.marked })
    }

    /// Deletes the base's rows before `key`, and returns its value for that key.
    fn advance_base(&mut self, key: &Key) -> Result<Option<Value>> {
        while let Some((gone, _)) = self.base.next_if(|old| old < key)? {
            self.push(gone, Pending::Ready(Value::Tombstone))?;
        }
        Ok(self.base.next_if(|old| old == key)?.map(|(_, value)| value))
    }

    fn push(&mut self, key: Key, pending: Pending) -> Result<()> {
        self.batch.push((key, pending));
        if self.batch.len() == BATCH_ROWS || self.batch_bytes >= BATCH_BYTES {
            self.finish_batches(BATCHES_IN_FLIGHT - 1)?;
            self.start_batch();
        }
        Ok(())
    }

    fn start_batch(&mut self) {
        let (job, batch) = (self.job, mem::take(&mut self.batch));
        let pack = ObjectId { backup: job.id, number: self.next_pack };
        let bytes = mem::take(&mut self.batch_bytes);
        self.next_pack += 2;
        self.in_flight.push_back(self.scope.spawn(move || upload_pack(job, pack, batch, bytes)));
    }

    /// Waits for the oldest batches, until only `left` are in flight.
    fn finish_batches(&mut self, left: usize) -> Result<()> {
        while self.in_flight.len() > left
            && let Some(oldest) = self.in_flight.pop_front()
        {
            let (rows, pack) = oldest.join().expect("a batch's thread has panicked")?;
            self.packs.extend(pack);
            rows.into_iter().try_for_each(|row| self.run.push(row))?;
        }
        Ok(())
    }
}

fn upload_pack<V: View>(
    job: &Job<'_, V>,
    pack: ObjectId,
    batch: Vec<(Key, Pending)>,
    data_bytes: u64,
) -> Result<Packed> {
    let cipher = job.volume.cipher(pack);
    let mut bytes = Vec::with_capacity(data_bytes as usize + data_bytes as usize / 16);
    let (mut rows, mut plain) = (Vec::with_capacity(batch.len()), Vec::new());
    for (key, pending) in batch {
        let value = match pending {
            Pending::Ready(value) => value,
            Pending::Data(ranges) => {
                plain.clear();
                match ranges.iter().try_for_each(|range| job.snapshot.read(range, &mut plain)) {
                    Ok(()) => {
                        let (len, hash) = (plain.len() as u32, crypto::hash(&plain));
                        let block = cipher.append(&mut bytes, &plain);
                        Value::Extent(Extent { len, hash, pack, block })
                    }
                    Err(damage @ Damage::Block(..)) if (job.options.skips_damage)(damage) => {
                        let len = ranges.iter().map(|it| it.span.end - it.span.start).sum();
                        job.unreadable_bytes.fetch_add(len, Relaxed);
                        Value::Unreadable
                    }
                    Err(damage) => return Err(damage.into()),
                }
            }
        };
        rows.push((key, value));
    }
    let object = (!bytes.is_empty()).then(|| job.volume.put_object(pack, bytes)).transpose()?;
    Ok((rows, object.map(|object| (pack, object))))
}
