//! Logs that grow by a small append in each digest, and so have their rows merged.

mod support;

use emberfs_store::{Batch, Gap, Medium, MemoryMedium, View, Worker};
use emberfs_types::{Damage, Index, InodeId, Kind, StoreEvent, StoreJob, Wanted};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{History, VOLUME, export, unstage};

/// One file, and a copy that digests its history.
struct Log {
    history: History,
    file: InodeId,
    disk: MemoryMedium,
    worker: Worker,
}

impl Log {
    fn new() -> Self {
        let (mut history, disk) = (History::default(), MemoryMedium::new());
        let file = history.create(Kind::File);
        Self { history, file, worker: Worker::open(disk.clone()).unwrap(), disk }
    }

    fn digest(&mut self) {
        let events = self.worker.run(self.history.after(digested(&self.worker)));
        assert!(matches!(events[..], [StoreEvent::Digested(..)]), "{events:?}");
    }

    fn append(&mut self, count: usize, len: usize) {
        for _ in 0..count {
            self.history.append(self.file, len);
            self.digest();
        }
    }

    /// The keys and values of the file's extents.
    fn rows(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let is_extent = |key: &Vec<u8>| key[0] == b'v' && key[5] == b'x';
        let value = |key: &[u8]| self.disk.view().get(key, <[u8]>::to_vec).unwrap().unwrap();
        self.disk.keys().into_iter().filter(is_extent).map(|it| (it.clone(), value(&it))).collect()
    }

    fn read(&self, offset: u64, len: usize) -> Result<(), Damage> {
        self.worker.reader().read(VOLUME, self.file, offset, &mut vec![0; len])
    }

    fn check(&self, copy: &Worker) {
        self.history.check(&copy.reader(), self.history.records.len());
    }
}

fn digested(worker: &Worker) -> Index {
    worker.stored().remove(&VOLUME).unwrap_or_default().digested.index
}

#[test]
fn a_thousand_small_appends_leave_few_rows_and_are_rewritten_once() {
    for len in [16, 60, 64, 250, 512] {
        let (mut log, mut before, mut rewritten) = (Log::new(), Vec::new(), 0);
        for _ in 0..1000 {
            log.append(1, len);
            let rows = log.rows();
            let kept = rows.iter().zip(&before).take_while(|(now, before)| now == before).count();
            rewritten += rows[kept..rows.len() - 1].iter().map(|it| it.1.len()).sum::<usize>();
            before = rows;
        }
        log.check(&log.worker);
        assert!(before.len() <= 1000 * len / 2048 + 2048 / len + 1, "{} rows", before.len());
        assert!(rewritten <= 1010 * len, "{rewritten} bytes");
        assert_eq!(log.disk.usage().1, 0);
    }
}

#[test]
fn the_parts_of_a_merged_row_do_not_each_keep_all_its_bytes() {
    let mut log = Log::new();
    log.append(21, 100);
    for offset in (0..2000).step_by(100) {
        log.history.write(log.file, offset, 4);
        log.digest();
    }
    log.check(&log.worker);
    assert!(log.rows().iter().map(|it| it.1.len()).sum::<usize>() < 3000);
}

#[test]
fn a_merge_leaves_a_damaged_row_damaged_and_a_lost_row_lost() {
    let mut log = Log::new();
    log.append(20, 100);
    let mut rows = log.rows();
    *rows[5].1.last_mut().unwrap() ^= 1;
    let mut batch = log.disk.batch();
    batch.put(&rows[5].0, &rows[5].1);
    batch.commit().unwrap();
    let gap = Gap { after: Some(rows[9].0.clone()), before: Some(rows[11].0.clone()) };
    log.disk.lose_rows(&gap).unwrap();
    log.worker = Worker::open(log.disk.clone()).unwrap();

    log.append(1, 100);
    assert_eq!(log.rows().len(), 5);
    for number in 0..21 {
        match (number, log.read(number * 100, 100)) {
            (5, found) => assert!(matches!(found, Err(Damage::Block(..))), "{found:?}"),
            (10, found) => assert_eq!(found, Err(Damage::Rows(VOLUME))),
            (_, found) => assert_eq!(found, Ok(())),
        }
    }
}

#[test]
fn a_damaged_merged_row_costs_an_importer_none_of_the_bytes_that_it_had() {
    for had in 1..=20 {
        let (mut log, mut other) = (Log::new(), Log::new());
        log.append(had, 100);
        other.worker.run(log.history.after(Index(0)));
        let since = digested(&other.worker);
        for _ in had..21 {
            log.history.append(log.file, 100);
            log.worker.run(log.history.ahead_of(since, digested(&log.worker)));
        }
        let [(key, mut merged), _] = log.rows().try_into().unwrap();
        *merged.last_mut().unwrap() ^= 1;
        let mut batch = log.disk.batch();
        batch.put(&key, &merged);
        batch.commit().unwrap();

        for chunk in export(&mut log.worker, Wanted { since, ..Wanted::default() }) {
            other.worker.run(StoreJob::Import(VOLUME, chunk));
        }
        while unstage(&mut other.worker) {}
        assert_eq!(other.read(0, had * 100), Ok(()), "{had}");
        assert_eq!(other.read(0, 2100).is_ok(), had == 20);
    }
}

#[test]
fn a_truncation_leaves_none_of_the_removed_bytes_in_a_merged_row() {
    let mut log = Log::new();
    log.append(21, 100);
    log.history.truncate(log.file, 150);
    log.digest();
    log.check(&log.worker);
    assert!(log.rows().iter().map(|it| it.1.len()).sum::<usize>() < 170);
}

#[test]
fn records_that_are_digested_again_after_a_crash_may_merge_differently() {
    for seed in 0..50 {
        let (rng, mut log) = (&mut SmallRng::seed_from_u64(seed), Log::new());
        for _ in 0..40 {
            log.append(rng.random_range(0..20), rng.random_range(1..300));
            log.disk.sync();
            log.append(rng.random_range(1..6), rng.random_range(1..150));
            log.disk.crash();
            log.worker = Worker::open(log.disk.clone()).unwrap();
            log.digest();
            log.check(&log.worker);
        }
    }
}

#[test]
fn copies_that_merge_differently_stay_right_through_overwrites_holes_and_imports() {
    for seed in 0..100 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let (mut log, mut other, mut size) = (Log::new(), Log::new(), 0_u64);
        for _ in 0..60 {
            for _ in 0..rng.random_range(1..12) {
                let len = rng.random_range(1..[40, 200, 700][seed as usize % 3]);
                let near = size.saturating_sub(rng.random_range(0..3000));
                match rng.random_range(0..200) {
                    0 => {
                        size = near;
                        log.history.truncate(log.file, size);
                    }
                    1..8 => log.history.punch(log.file, near, size.min(near + len)),
                    kind => {
                        let offset = if kind < 40 { near } else { size };
                        log.history.write(log.file, offset, len as usize);
                        size = size.max(offset + len);
                    }
                }
                if rng.random() {
                    log.digest();
                }
            }
            log.digest();
            log.check(&log.worker);
            let since = digested(&other.worker);
            if rng.random() {
                other.worker.run(log.history.after(since));
            } else {
                for chunk in export(&mut log.worker, Wanted { since, ..Wanted::default() }) {
                    other.worker.run(StoreJob::Import(VOLUME, chunk));
                }
                while unstage(&mut other.worker) {}
            }
            log.check(&other.worker);
        }
        log.history.remove_everything();
        log.digest();
        other.worker.run(log.history.after(Index(0)));
        assert_eq!([log.disk.usage(), other.disk.usage()], [(3, 0); 2], "seed {seed}");
    }
}
