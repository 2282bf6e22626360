//! Segment cleaning: how much room it gives back, and how much work that takes.

mod rig;

use std::path::Path;

use emberfs_store::SUMMARY_KEYS;
use emberfs_types::{InodeId, Kind, Wanted};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rig::support::History;
use rig::{MIB, Mounted, Store, eventually, files};

/// A disk of this size has segments of 2 MiB.
const DISK: usize = 256 * MIB;
const MESSAGE: usize = 8000;

fn deliver(history: &mut History, count: usize, bytes: usize) -> Vec<InodeId> {
    let mut one = |_| {
        let file = history.create(Kind::File);
        history.append(file, bytes);
        file
    };
    (0..count).map(&mut one).collect()
}

/// Waits until the segments take no more than 1.6 times the live data.
fn wait_until_compact(store: &Store, dir: &Path, live: usize) {
    let size = |path: &Path| path.metadata().map_or(0, |file| file.len());
    let on_disk = || files(dir, "segments", "").iter().map(|it| size(it)).sum::<u64>();
    eventually(|| {
        on_disk() as usize <= live * 16 / 10 && store.service.counters().relocated_bytes > 0
    });
}

fn remove_two_in_three(history: &mut History, messages: &[InodeId]) {
    for (_, &message) in messages.iter().enumerate().filter(|(at, _)| at % 3 > 0) {
        history.remove(message);
    }
}

fn summary_keys(index: &rocksdb::DB) -> Vec<Box<[u8]>> {
    let keys = index.iterator(rocksdb::IteratorMode::Start).map(|row| row.unwrap().0);
    keys.filter(|key| key[0] == SUMMARY_KEYS).collect()
}

#[test]
fn random_expunges_leave_the_disk_within_1_6_times_the_live_data() {
    const LIVE: usize = 5000;
    let (disk, mut history) = (Mounted::tmpfs(DISK), History::default());
    let (mut store, mut rng) = (Store::start(&disk.path()), SmallRng::seed_from_u64(1));
    let mut messages = deliver(&mut history, LIVE, MESSAGE);
    for _ in 0..6 {
        for _ in 0..LIVE / 4 {
            history.remove(messages.swap_remove(rng.random_range(0..LIVE)));
            messages.extend(deliver(&mut history, 1, MESSAGE));
        }
        store.digest(&history);
    }
    wait_until_compact(&store, &disk.path(), LIVE * MESSAGE);
    store.check(&history);

    store.service.shutdown();
    drop(store.reader);
    let segments: Vec<u64> = files(&disk.path(), "segments", "")
        .iter()
        .map(|path| path.file_name().unwrap().to_str().unwrap().parse().unwrap())
        .collect();
    for key in summary_keys(&rocksdb::DB::open_default(disk.path().join("shared/index")).unwrap()) {
        let segment = u64::from_be_bytes(key[1..9].try_into().unwrap());
        assert!(segments.contains(&segment), "the summary of segment {segment} has outlived it");
    }
}

#[test]
fn the_work_of_cleaning_does_not_grow_with_the_store() {
    // Small files live in their rows, so they enlarge the index and leave the segments alone.
    let work_beside = |small_files| {
        let (disk, mut history) = (Mounted::tmpfs(DISK), History::default());
        let mut store = Store::start(&disk.path());
        deliver(&mut history, small_files, 100);
        let messages = deliver(&mut history, 3000, MESSAGE);
        store.digest(&history);
        remove_two_in_three(&mut history, &messages);
        store.digest(&history);
        wait_until_compact(&store, &disk.path(), 1300 * MESSAGE);
        let counters = store.service.counters();
        counters.cleaner_read_bytes as f64 / counters.relocated_bytes as f64
    };
    // One walk over the larger store's rows would alone count for more than all that is moved.
    for work in [0, 100_000].map(work_beside) {
        assert!(work < 1.5, "cleaning read {work} bytes for each that it moved");
    }
}

#[test]
fn imported_files_are_cleaned_like_digested_ones() {
    let ([from, to], mut history) = ([DISK; 2].map(Mounted::tmpfs), History::default());
    let (mut source, mut store) = (Store::start(&from.path()), Store::start(&to.path()));
    let messages = deliver(&mut history, 3000, MESSAGE);
    source.digest(&history);
    store.import_from(&mut source, Wanted::default());
    remove_two_in_three(&mut history, &messages);
    store.digest(&history);
    wait_until_compact(&store, &to.path(), 1300 * MESSAGE);
    store.check(&history);
}
