//! Random histories of digests, crashes and broken-off imports, compared with a plain model.

mod support;

use emberfs_store::Medium;
use emberfs_store::{MemoryMedium, Move, Step, Worker, Writer};
use emberfs_types::{Index, Staged, StoreEvent, StoreJob, StoredCopy, Wanted};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{History, VOLUME, export, unstage};

/// A copy that digests a history in batches of its own choosing.
struct Copy {
    disk: MemoryMedium,
    worker: Worker,
}

impl Copy {
    fn new() -> Self {
        let disk = MemoryMedium::new();
        Self { worker: Worker::open(disk.clone()).unwrap(), disk }
    }

    fn stored(&self) -> StoredCopy {
        self.worker.stored().remove(&VOLUME).unwrap_or_default()
    }

    fn digested(&self) -> usize {
        self.stored().digested.index.0 as usize
    }

    fn digest_to(&mut self, history: &History, end: usize, rng: &mut SmallRng) {
        while self.digested() < end {
            let next = end.min(self.digested() + rng.random_range(1..40));
            let records = history.records[self.digested()..next].to_vec();
            let position = history.records[next - 1].position;
            let events = self.worker.run(StoreJob::Digest(VOLUME, records));
            assert_eq!(events, [StoreEvent::Digested(VOLUME, position)]);
        }
    }

    fn crash(&mut self) {
        self.disk.crash();
        self.worker = Worker::open(self.disk.clone()).unwrap();
    }

    fn unstage_through_crashes(&mut self, rng: &mut SmallRng) {
        loop {
            match rng.random_range(0..6) {
                0 => self.crash(),
                1 => self.disk.sync(),
                _ if unstage(&mut self.worker) => {}
                _ => return self.disk.sync(),
            }
        }
    }

    fn check(&self, history: &History) {
        assert!(self.stored().is_readable());
        history.check(&self.worker.reader(), self.digested());
    }

    /// Removes everything, after which only the format and the position may be left.
    fn check_nothing_leaks(mut self, history: &mut History, rng: &mut SmallRng) {
        history.remove_everything();
        self.digest_to(history, history.records.len(), rng);
        assert_eq!(self.disk.usage(), (3, 0));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(96) })]

    #[test]
    fn a_copy_always_equals_the_records_it_has_digested(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, 240);
        let (mut copy, mut durable) = (Copy::new(), 0);
        for _ in 0..12 {
            let end = 240.min(copy.digested() + rng.random_range(1..50));
            copy.digest_to(&history, end, rng);
            match rng.random_range(0..4) {
                0 => {
                    let position = history.records[end - 1].position;
                    let events = copy.worker.run(StoreJob::Checkpoint);
                    assert_eq!(events, [StoreEvent::Checkpointed(vec![(VOLUME, position)])]);
                    durable = end;
                }
                1 => {
                    copy.crash();
                    assert_eq!(copy.digested(), durable);
                }
                _ => {}
            }
            copy.check(&history);
        }
        copy.check_nothing_leaks(&mut history, rng);
    }

    #[test]
    fn imports_converge_however_often_they_are_broken_off(seed: u64, is_cramped: bool) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, 240);
        let mut copies = [Copy::new(), Copy::new(), Copy::new()];
        let mut newest = rng.random_range(0..100);
        copies[0].digest_to(&history, newest, rng);
        copies[0].disk.sync();

        for round in 0..8 {
            let [behind, sources @ ..] = &mut copies;
            let source = &mut sources[rng.random_range(0..2)];
            newest = 240.min(newest + rng.random_range(0..30));
            source.digest_to(&history, newest, rng);
            source.worker.set_chunk_bytes(1 << rng.random_range(0..18));
            let since = Index(behind.digested() as u64);
            let chunks = export(&mut source.worker, Wanted { since, ..Wanted::default() });

            let finishes = round == 7 || rng.random_ratio(1, 4);
            let count = if finishes { chunks.len() } else { rng.random_range(0..chunks.len()) };
            let mut is_forfeit = !behind.stored().is_readable();
            for chunk in chunks.into_iter().take(count) {
                let staged =
                    if chunk.last { Staged::Whole } else { Staged::Part(chunk.snapshot.index) };
                let events = behind.worker.run(StoreJob::Import(VOLUME, chunk));
                let [StoreEvent::Imported(VOLUME, copy)] = events[..] else { panic!("{events:?}") };
                assert_eq!(copy.staged, Some(staged));
                assert_eq!(copy.incomplete.is_some(), is_forfeit && staged != Staged::Whole);
                if rng.random_ratio(1, 8) {
                    behind.disk.sync();
                }
                if is_cramped && rng.random() {
                    behind.worker.run(StoreJob::Forfeit(VOLUME));
                    is_forfeit = true;
                }
            }
            if rng.random() {
                behind.crash();
            }
            behind.unstage_through_crashes(rng);
            if finishes || !is_forfeit || behind.stored().is_readable() {
                behind.check(&history);
            }
            if finishes {
                assert_eq!(behind.digested(), newest);
                // What was imported is as good a source as what was digested.
                copies.swap(0, rng.random_range(0..3));
            }
        }
        let copy = copies.into_iter().max_by_key(Copy::digested).unwrap();
        copy.check_nothing_leaks(&mut history, rng);
    }

    #[test]
    fn moving_extents_during_digestion_changes_nothing(seed: u64) {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, 120);
        let disk = MemoryMedium::new();
        let mut writer = Writer::open(disk.clone()).unwrap();
        for records in history.records.chunks(4) {
            let (view, owners) = (disk.snapshot(), &mut disk.owners().into_iter());
            let step = Step::gather(&view, owners, usize::MAX, |address| address.segment % 3 > 0);
            writer.digest(VOLUME, records).unwrap();
            writer.relocate(&step.moves).unwrap();
        }
        // However its blob has been cut up, every stored byte is found from the blob's owner.
        let all = Step::gather(&disk.snapshot(), &mut disk.owners().into_iter(), usize::MAX, |_| true);
        assert_eq!(all.moves.iter().map(Move::bytes).sum::<u64>(), disk.usage().1);
        let copy = Copy { worker: Worker::open(disk.clone()).unwrap(), disk };
        copy.check(&history);
        copy.check_nothing_leaks(&mut history, rng);
    }
}
