//! An export from the change log must leave the importer as a walk of every inode would.

mod support;

use std::cell::Cell;
use std::ops::Range;

use emberfs_store::{
    Address, Changed, Exports, Medium, MemoryMedium, Rows, View, VolumeSnapshot, Worker,
};
use emberfs_types::{
    Chunk, Damage, Epoch, ExportId, Index, InodeId, Kind, Name, Position, StoreEvent, StoreJob,
    StoredCopy, Wanted,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{History, VOLUME, export, unstage};

/// Says that no copy is behind.
const NOBODY: Index = Index(u64::MAX);

struct Copy {
    disk: MemoryMedium,
    worker: Worker,
}

impl Copy {
    fn on(disk: MemoryMedium) -> Self {
        let mut worker = Worker::open(disk.clone()).unwrap();
        worker.set_change_log_bytes(1 << 30);
        Self { disk, worker }
    }

    fn of(history: &History) -> Self {
        let mut copy = Self::on(MemoryMedium::new());
        copy.digest(history);
        copy
    }

    fn stored(&self) -> StoredCopy {
        self.worker.stored().remove(&VOLUME).unwrap_or_default()
    }

    fn digest(&mut self, history: &History) {
        self.worker.run(history.ahead_of(NOBODY, self.stored().digested.index));
    }

    /// Digests in batches of its own choosing. Now and then it drops its log, as on a disk low on space.
    fn digest_unevenly(&mut self, history: &History, rng: &mut SmallRng) {
        let mut rest = &history.records[self.stored().digested.index.0 as usize..];
        while !rest.is_empty() {
            let records = rest.split_off(..rng.random_range(1..=rest.len())).unwrap().to_vec();
            self.worker.run(if rng.random_ratio(1, 60) {
                StoreJob::Digest(VOLUME, records)
            } else {
                StoreJob::DigestAhead(VOLUME, records, NOBODY)
            });
        }
    }

    fn wanted(&self) -> Wanted {
        let StoredCopy { digested, resume, .. } = self.stored();
        let resume = Some(resume.unwrap_or_default());
        Wanted { since: digested.index, resume, ..Wanted::default() }
    }

    fn stage(&mut self, chunk: Chunk) -> bool {
        matches!(self.worker.run(StoreJob::Import(VOLUME, chunk))[..], [StoreEvent::Imported(..)])
    }

    fn unstage(&mut self) {
        while unstage(&mut self.worker) {}
    }

    /// Imports all that the source has. A staged part that the source cannot add to is discarded.
    fn catch_up(&mut self, source: &mut Self) {
        for _ in 0..2 {
            let chunks = export(&mut source.worker, self.wanted());
            let is_whole = chunks.into_iter().all(|chunk| self.stage(chunk));
            self.unstage();
            if is_whole {
                return;
            }
        }
        panic!("an import was refused twice");
    }

    /// Takes in the start of an export, and may forfeit its old state for that, or crash.
    fn import_a_part(&mut self, source: &mut Self, may_forfeit: bool, rng: &mut SmallRng) {
        let removals_only = may_forfeit && rng.random_ratio(1, 6);
        if removals_only || self.stored().resume.is_none() {
            self.unstage();
        }
        let wanted = Wanted { removals_only, ..self.wanted() };
        let mut chunks = export(&mut source.worker, wanted);
        chunks.truncate(rng.random_range(0..chunks.len()));
        for chunk in chunks {
            if !self.stage(chunk) {
                return self.unstage();
            }
            if removals_only || (may_forfeit && rng.random_ratio(1, 4)) {
                self.worker.run(StoreJob::Forfeit(VOLUME));
            }
            if rng.random_ratio(1, 4) {
                self.disk.sync();
            }
        }
        match rng.random_range(0..6) {
            0 => self.unstage(),
            1 => {
                self.disk.crash();
                *self = Self::on(self.disk.clone());
            }
            _ => {}
        }
    }

    /// The rows of inodes, names and metadata. Extents are cut differently on each copy.
    fn rows(&self) -> Vec<(Vec<u8>, Vec<u8>)> {
        let view = self.disk.view();
        let keys = self.disk.keys().into_iter().filter(|key| key[0] == b'v' && key[5] != b'x');
        keys.map(|key| (view.get(&key, <[u8]>::to_vec).unwrap().unwrap(), key)).collect()
    }

    fn check(&self, history: &History) {
        history.check(&self.worker.reader(), history.records.len());
        assert!(self.rows() == Self::of(history).rows(), "the rows differ");
    }
}

fn name(number: usize) -> Name {
    Name::new(number.to_string().as_bytes()).unwrap()
}

#[test]
fn a_logged_export_equals_a_walk() {
    const SEEDS: u64 = 400;
    let mut logged = 0;
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, 60);
        let [mut behind, mut control] = [(); 2].map(|()| Copy::of(&history));
        let mut sources = [(); 2].map(|()| Copy::of(&history));
        behind.disk.sync();
        // A copy that has forfeited its state for records that are then given up imports from index 0.
        let (may_forfeit, kept) = (rng.random_bool(0.5), history.clone());
        for _ in 0..rng.random_range(1..7) {
            if !may_forfeit && rng.random_ratio(1, 5) {
                history.accept_loss(&kept);
                sources = [(); 2].map(|()| Copy::of(&history));
            }
            let count = rng.random_range(0..50);
            history.grow(rng, count);
            if rng.random_ratio(1, 4) {
                history.revive_a_file(rng);
            }
            for source in &mut sources {
                source.digest_unevenly(&history, rng);
                source.worker.set_chunk_bytes(1 << rng.random_range(0..18));
                source.worker.set_window_keys(1 << rng.random_range(0..8));
            }
            behind.import_a_part(&mut sources[rng.random_range(0..2)], may_forfeit, rng);
        }
        let before = sources[0].worker.logged_exports();
        behind.catch_up(&mut sources[0]);
        logged += u64::from(sources[0].worker.logged_exports() > before);
        behind.check(&history);

        let mut unlogged = Copy::on(MemoryMedium::new());
        unlogged.worker.run(history.after(Index(0)));
        control.catch_up(&mut unlogged);
        assert!(behind.rows() == control.rows());

        let end = history.end();
        history.remove_everything();
        behind.worker.run(history.after(end));
        assert_eq!(behind.disk.usage(), (3, 0), "something leaks");
    }
    assert!((SEEDS / 2..SEEDS).contains(&logged), "{logged} exports used the log");
}

/// The medium panics if a name is retracted that was put over an earlier value.
#[test]
fn a_name_is_never_put_twice() {
    let mut history = History::default();
    let dir = history.create(Kind::Directory);
    let [first, second] = [(); 2].map(|()| history.create(Kind::File));
    (0..2).for_each(|number| history.link(dir, name(number), first));
    let [mut behind, mut source] = [(); 2].map(|()| Copy::of(&history));
    // One name keeps its value, one gets another, and one is new. Each is then staged three times.
    source.worker.set_chunk_bytes(1);
    for _ in 0..3 {
        for (number, file) in [first, second, second].into_iter().enumerate() {
            history.link(dir, name(number), file);
        }
        history.append(second, 10);
        source.digest(&history);
        let chunks = export(&mut source.worker, behind.wanted());
        assert!(chunks.into_iter().filter(|chunk| !chunk.last).all(|chunk| behind.stage(chunk)));
    }
    behind.catch_up(&mut source);
    assert_eq!(source.worker.logged_exports(), 4);
    behind.check(&history);
    history.remove_everything();
    behind.digest(&history);
    behind.check(&history);
}

/// Counts the rows that are read.
struct Counting<'a, T>(T, &'a Cell<usize>);

impl<V: View> View for Counting<'_, V> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        self.1.update(|count| count + 1);
        self.0.get(key, read)
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        Counting(self.0.scan(keys), self.1)
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        self.0.load(address, into)
    }
}

impl<R: Rows> Rows for Counting<'_, R> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        self.1.update(|count| count + 1);
        self.0.next()
    }
}

#[test]
fn an_export_costs_what_changed_whatever_the_volume_holds() {
    let mut history = History::default();
    let (dir, mbox) = (history.create(Kind::Directory), history.create(Kind::File));
    let [mut behind, mut source] = [(); 2].map(|()| Copy::of(&history));
    for number in 0..=2000 {
        if number == 2000 {
            behind.digest(&history);
        }
        let [lock, message] = [(); 2].map(|()| history.create(Kind::File));
        history.link(dir, name(number), message);
        history.append(mbox, 10);
        history.remove(lock);
        source.digest(&history);
    }
    let (rows, mut exports) = (&Cell::new(0), Exports::default());
    exports.begin(ExportId(1), Counting(source.disk.snapshot(), rows), VOLUME, behind.wanted());
    let Some(StoreEvent::Exported(_, chunk)) = exports.next(ExportId(1), usize::MAX).pop() else {
        panic!()
    };
    assert!(chunk.last && chunk.body.len() < 500, "{} bytes were sent", chunk.body.len());
    assert!(rows.get() < 20, "{} rows were read", rows.get());
    assert!(behind.stage(chunk));
    behind.unstage();
    behind.check(&history);
}

#[test]
fn a_source_that_has_imported_some_of_the_records_walks() {
    let mut history = History::default();
    let files = [(); 3].map(|()| history.create(Kind::File));
    let [mut behind, mut middle, mut first] = [(); 3].map(|()| Copy::of(&history));
    for (step, file) in files.into_iter().enumerate() {
        history.append(file, 10);
        first.digest(&history);
        if step == 1 { middle.catch_up(&mut first) } else { middle.digest(&history) }
    }
    behind.catch_up(&mut middle);
    assert_eq!(middle.worker.logged_exports(), 0);
    behind.check(&history);
}

#[test]
fn the_log_of_a_half_erased_copy_is_not_taken_for_that_of_the_next() {
    let mut history = History::default();
    let files: Vec<_> = (0..300).map(|_| history.create(Kind::File)).collect();
    let [mut behind, mut diverged, mut sound] = [(); 3].map(|()| Copy::of(&history));
    let kept = history.clone();
    history.append(files[0], 10);
    diverged.digest(&history);
    diverged.worker.run(StoreJob::Erase(VOLUME, history.end(), InodeId(0)));

    history.accept_loss(&kept);
    history.append(files[1], 10);
    sound.digest(&history);
    diverged.catch_up(&mut sound);
    behind.catch_up(&mut diverged);
    behind.check(&history);
}

#[test]
fn a_log_keeps_its_share_of_records_and_more_for_a_copy_that_is_behind() {
    let mut history = History::default();
    let mbox = history.create(Kind::File);
    let mut copy = Copy::of(&history);
    copy.worker.set_change_log_bytes(6400);
    let mut rows_after_appends = |is_behind: bool| {
        let behind = if is_behind { history.end() } else { NOBODY };
        for _ in 0..500 {
            history.append(mbox, 1);
            copy.worker.run(history.ahead_of(behind, copy.stored().digested.index));
        }
        copy.disk.keys().iter().filter(|key| key[0] == b'l').count()
    };
    assert!((64..70).contains(&rows_after_appends(false)));
    assert_eq!(rows_after_appends(true), 500);
    assert!((64..70).contains(&rows_after_appends(false)));
}

#[test]
fn a_snapshot_names_the_inodes_that_changed_after_a_position_of_its_own_history() {
    let mut history = History::default();
    let [written, _, removed] = [(); 3].map(|()| history.create(Kind::File));
    let dir = history.create(Kind::Directory);
    let mut copy = Copy::of(&history);
    let earlier = copy.stored().digested;
    history.link(dir, name(0), written);
    history.remove(removed);
    history.append(written, 10);
    copy.digest(&history);
    let changed = |copy: &Copy, earlier, first| {
        let snapshot = VolumeSnapshot::open(copy.disk.snapshot(), VOLUME).unwrap().unwrap();
        snapshot.changed_since(earlier, first, 2).unwrap()
    };
    let page = |inodes: &[InodeId], next| Some(Changed { inodes: inodes.to_vec(), next });
    assert_eq!(changed(&copy, earlier, InodeId(0)), page(&[written, removed], Some(dir)));
    assert_eq!(changed(&copy, earlier, dir), page(&[dir], None));
    assert_eq!(changed(&copy, copy.stored().digested, InodeId(0)), page(&[], None));
    assert_eq!(changed(&copy, Position { epoch: Epoch(9), ..earlier }, InodeId(0)), None);
    assert_eq!(changed(&copy, Position { index: Index(99), ..earlier }, InodeId(0)), None);
    copy.worker.run(history.after(history.end()));
    assert_eq!(changed(&copy, earlier, InodeId(0)), None);
}
