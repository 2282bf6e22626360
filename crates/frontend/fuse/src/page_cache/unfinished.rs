//! Cuts a [transfer](super::transfers) short if the rest of its bytes are no longer in memory.
//!
//! They are lost in a restart of the daemon, and are dropped after a minute or beyond a limit. Reading them again
//! could send parts of two writes. So such a read fails, and the call returns what it has sent so far. A table in
//! the runtime directory tells the next daemon which transfers have not had their first [`IO_MAX`] bytes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use emberfs_types::{FileId, IO_MAX};
use rustc_hash::FxHashMap;
use zerocopy::{FromBytes, IntoBytes};

const TABLE: &str = "transfers";
/// A thread has one slot at most. Those of ended threads are freed when the table has this many, and again
/// whenever the number in use has doubled.
const SWEEP_MIN: usize = 1 << 10;
const NO_OFFSET: u64 = u64::MAX;

/// A thread, its file, the offset of its first read, and the length that is to be atomic. Zeros are a free slot.
type Record = [u64; 4];

#[derive(Debug, Default)]
pub struct Unfinished {
    table: Option<File>,
    records: Vec<Record>,
    slots: FxHashMap<u32, usize>,
    free: Vec<usize>,
    /// How many slots were in use after the last sweep.
    swept: usize,
}

impl Unfinished {
    pub fn open(runtime_dir: &Path) -> io::Result<Self> {
        let path = runtime_dir.join(TABLE);
        let table =
            File::options().write(true).create(true).truncate(false).mode(0o600).open(&path)?;
        let bytes = fs::read(&path)?;
        let chunks = bytes.chunks_exact(size_of::<Record>());
        let records: Vec<_> = chunks.flat_map(Record::read_from_bytes).collect();
        let used = records.iter().enumerate().filter(|(_, record)| record[0] != 0);
        let slots = used.map(|(slot, record)| (record[0] as u32, slot)).collect();
        let free = (0..records.len()).rev().filter(|&slot| records[slot][0] == 0).collect();
        Ok(Self { table: Some(table), records, slots, free, swept: 0 })
    }

    fn put(&mut self, slot: usize, record: Record) {
        self.records.resize(self.records.len().max(slot + 1), Record::default());
        self.records[slot] = record;
        let at = (slot * size_of::<Record>()) as u64;
        // The runtime directory may be full. Only a restart during this transfer would then miss the record.
        _ = self.table.as_ref().map(|table| table.write_all_at(record.as_bytes(), at));
    }

    pub fn begin(&mut self, tid: u32, file: FileId, len: u32) {
        self.end(tid);
        if self.slots.len() >= SWEEP_MIN.max(2 * self.swept) {
            self.sweep();
        }
        let slot = self.free.pop().unwrap_or(self.records.len());
        self.slots.insert(tid, slot);
        self.put(slot, [tid.into(), file.number(), NO_OFFSET, u64::from(len).min(IO_MAX as u64)]);
    }

    fn sweep(&mut self) {
        let has_ended = |tid: &u32| matches!(fs::exists(format!("/proc/{tid}")), Ok(false));
        for tid in self.slots.keys().copied().filter(has_ended).collect::<Vec<_>>() {
            self.end(tid);
        }
        self.swept = self.slots.len();
    }

    pub fn end(&mut self, tid: u32) {
        if let Some(slot) = self.slots.remove(&tid) {
            self.put(slot, Record::default());
            self.free.push(slot);
        }
    }

    /// Notes a thread's read. Returns whether it asks for more of the bytes that its transfer has begun to get.
    pub fn note_read(&mut self, tid: u32, file: FileId, offset: u64) -> bool {
        let Some(&slot) = self.slots.get(&tid) else { return false };
        let [thread, number, first, len] = self.records[slot];
        if first == NO_OFFSET {
            self.put(slot, [thread, number, offset, len]);
        }
        number == file.number() && first < offset && offset - first < len
    }
}

#[test]
fn the_next_daemon_tells_a_transfers_first_read_from_its_later_ones() {
    let (dir, file) = (tempfile::tempdir().unwrap(), FileId::ROOT);
    let mut old = Unfinished::open(dir.path()).unwrap();
    let [begun, announced, ended] = [1, 2, 3];
    for tid in [begun, announced, ended] {
        old.begin(tid, file, 100);
    }
    assert!(!old.note_read(begun, file, 10) && !old.note_read(ended, file, 10));
    old.end(ended);

    let mut new = Unfinished::open(dir.path()).unwrap();
    let mut goes_on = |tid, offsets: [u64; 3]| offsets.map(|it| new.note_read(tid, file, it));
    assert_eq!(goes_on(begun, [10, 109, 110]), [false, true, false]);
    assert_eq!(goes_on(announced, [50, 60, 150]), [false, true, false]);
    assert_eq!(goes_on(ended, [20, 30, 40]), [false; 3]);
}

#[test]
fn a_stalled_transfer_outlasts_any_number_of_others_and_those_of_ended_threads_are_freed() {
    const NO_THREAD: u32 = 1 << 23;
    let (mut all, file, stalled) = (Unfinished::default(), FileId::ROOT, std::process::id());
    all.begin(stalled, file, 100);
    all.note_read(stalled, file, 0);
    (0..70_000).for_each(|it| all.begin(NO_THREAD + it, file, 100));
    assert!(all.note_read(stalled, file, 50));
    assert!(all.records.len() <= 1024);
}
