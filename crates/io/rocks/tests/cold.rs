//! A running store with slow disks, which are in memory.

mod rig;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use emberfs_rocks::{Config, Order, OrderError, ShelfState, request_rebuild};
use emberfs_store::{
    MemoryShelf, PackId, PackName, PackWriter, Priority, Shelf, ShelfError, ShelfId, ShelfSpace,
};
use emberfs_types::{
    Block, Damage, Epoch, ExportId, Fetch, InodeId, Kind, Query, StoreEvent, StoreJob, VolumeId,
    Wanted,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rig::support::{History, VOLUME};
use rig::{MIB, Mounted, Store, eventually, files};

/// A disk whose reads can be made to wait, as they do until a hung disk is given up.
#[derive(Debug)]
struct SlowDisk {
    memory: MemoryShelf,
    hangs: AtomicBool,
    waiting: AtomicUsize,
    is_removing: AtomicBool,
}

/// It is listed first, and its removal lasts until the test clears `is_removing`.
const STUBBORN: PackName = PackName { volume: VOLUME, id: PackId::new(0) };

impl SlowDisk {
    fn new(id: u64) -> Arc<Self> {
        Arc::new(Self {
            memory: MemoryShelf::new(ShelfId(id)),
            hangs: false.into(),
            waiting: 0.into(),
            is_removing: false.into(),
        })
    }

    fn bytes(&self) -> u64 {
        let ShelfSpace { total, free } = self.space();
        total - free
    }
}

impl Shelf for SlowDisk {
    fn id(&self) -> ShelfId {
        self.memory.id()
    }

    fn is_available(&self) -> bool {
        self.memory.is_available()
    }

    fn space(&self) -> ShelfSpace {
        self.memory.space()
    }

    fn read(
        &self,
        pack: PackName,
        at: u64,
        into: &mut [u8],
        priority: Priority,
    ) -> Result<(), ShelfError> {
        self.waiting.fetch_add(1, SeqCst);
        eventually(|| !self.hangs.load(SeqCst));
        self.waiting.fetch_sub(1, SeqCst);
        self.memory.read(pack, at, into, priority)
    }

    fn create(&self, pack: PackName) -> Result<Box<dyn PackWriter>, ShelfError> {
        self.memory.create(pack)
    }

    fn remove(&self, pack: PackName) -> Result<(), ShelfError> {
        if pack == STUBBORN {
            self.is_removing.store(true, SeqCst);
            eventually(|| !self.is_removing.load(SeqCst));
        }
        self.memory.remove(pack)
    }

    fn list(&self) -> Result<Vec<(PackName, u64)>, ShelfError> {
        self.memory.list()
    }

    fn interrupt(&self) {
        self.hangs.store(false, SeqCst);
    }
}

/// A disk of its own for the store, since how full that is decides when contents age.
fn fast_disk() -> Mounted {
    Mounted::tmpfs(256 * MIB)
}

/// Its lap is so long that no turn begins during a test.
fn config(disks: &[&Arc<SlowDisk>]) -> Config {
    let shelves = disks.iter().map(|&disk| Arc::clone(disk) as Arc<dyn Shelf>).collect();
    let lap = Duration::from_secs(1 << 50);
    Config { cache_bytes: 16 * MIB, log_bytes: 4 * MIB, shelves, lap, ..Config::default() }
}

fn start(dir: &Path, config: Config) -> Store {
    Store::with_config(dir, config).unwrap()
}

fn order(store: &Store, order: Order) -> Result<u64, OrderError> {
    store.service.cold().order(order).wait(Duration::from_secs(90)).expect("it never ended")
}

/// A store whose contents are all in packs, durably.
fn aged(dir: &Path, config: Config, history: &History) -> Store {
    let mut store = start(dir, config);
    store.digest(history);
    order(&store, Order::AgeAll).unwrap();
    store.checkpoint();
    store
}

/// Files of 10,000 bytes, from inode 1 on.
fn messages(count: usize) -> History {
    let mut history = History::default();
    for _ in 0..count {
        let file = history.create(Kind::File);
        history.append(file, 10_000);
    }
    history
}

fn fetch(volume: VolumeId, inode: u64) -> StoreJob {
    let query = Query::Bytes { inode: InodeId(inode), offset: 0, len: 10_000 };
    StoreJob::Fetch(Fetch { volume, epoch: Epoch(1), query })
}

fn next_damaged_block(store: &mut Store) -> Block {
    match store.wait(|event| matches!(event, StoreEvent::Damaged(_))) {
        StoreEvent::Damaged(Damage::Block(VOLUME, block)) => block,
        other => panic!("{other:?}"),
    }
}

#[test]
fn packed_contents_outlive_a_restart_and_a_rebuild_of_the_index() {
    let (fast, slow, rng) = (fast_disk(), SlowDisk::new(1), &mut SmallRng::seed_from_u64(1));
    let mut history = History::random(rng, 500);
    drop(aged(&fast.path(), config(&[&slow]), &history));
    for _ in 0..2 {
        let mut store = start(&fast.path(), config(&[&slow]));
        let before = slow.memory.bytes_read();
        store.check(&history);
        assert!(slow.memory.bytes_read() > before);
        history.grow(rng, 200);
        store.digest(&history);
        store.checkpoint();
        store.check(&history);
        request_rebuild(&fast.path().join("shared")).unwrap();
    }
    let mut store = start(&fast.path(), config(&[&slow]));
    history.remove_everything();
    store.digest(&history);
    eventually(|| slow.bytes() == 0 && store.service.cold().packs().is_empty());
}

#[test]
fn a_store_takes_more_than_its_own_disk_holds_and_spills_over_from_a_full_slow_one() {
    let (fast, slow) = (Mounted::tmpfs(48 * MIB), [1, 2].map(SlowDisk::new));
    for disk in &slow {
        disk.memory.set_capacity(40 * MIB as u64);
    }
    let (mut store, mut history) =
        (start(&fast.path(), config(&slow.each_ref())), History::default());
    for _ in 0..72 {
        eventually(|| store.service.space().available > 4 * MIB as u64);
        for _ in 0..16 {
            let file = history.create(Kind::File);
            history.append(file, MIB / 16);
        }
        store.digest(&history);
    }
    eventually(|| slow.iter().all(|disk| disk.bytes() > 0));
    assert!(files(&fast.path(), "segments", "").len() < 48);
    store.check(&history);
}

#[test]
fn a_hung_disk_delays_only_what_needs_it() {
    const OTHER: VolumeId = VolumeId(8);
    let (fast, slow, mut history) = (fast_disk(), SlowDisk::new(1), messages(40));
    let mut store = aged(&fast.path(), config(&[&slow]), &history);
    store.service.submit(StoreJob::Digest(OTHER, history.records.clone()));
    slow.hangs.store(true, SeqCst);
    for inode in 1..=40 {
        store.service.submit(fetch(VOLUME, inode));
        store.wait_for(&StoreEvent::Deferred(VOLUME));
    }
    for (id, volume) in [(ExportId(1), VOLUME), (ExportId(2), OTHER)] {
        store.service.submit(StoreJob::BeginExport(id, volume, Wanted::default()));
        store.service.submit(StoreJob::Export(id, MIB));
    }
    store.wait(|event| matches!(event, StoreEvent::Exported(ExportId(2), _)));
    eventually(|| slow.waiting.load(SeqCst) == 5);

    history.write(InodeId(1), 0, 10_000);
    history.remove(InodeId(2));
    store.digest(&history);
    let suspect = Block { inode: InodeId(3), start: 0, end: 4096 };
    store.service.submit(StoreJob::Repair(VOLUME, vec![suspect], None));
    store.wait(|event| matches!(event, StoreEvent::Inspected(..)));
    store.checkpoint();
    for volume in [VOLUME, OTHER] {
        store.service.submit(fetch(volume, 1));
        store.wait(|event| matches!(event, StoreEvent::Fetched(_, found) if found.is_ok()));
    }

    slow.hangs.store(false, SeqCst);
    for _ in 1..=40 {
        store.wait(|event| matches!(event, StoreEvent::FetchedCold(_, found) if found.is_ok()));
    }
    store.wait(|event| matches!(event, StoreEvent::Exported(ExportId(1), _)));
    store.check(&history);
}

#[test]
fn an_import_waits_alone_for_a_cold_block_that_its_source_has_lost() {
    let ([fast, other], [slow, rotten]) =
        ([(); 2].map(|()| fast_disk()), [1, 2].map(SlowDisk::new));
    let history = messages(4);
    let mut store = aged(&fast.path(), config(&[&slow]), &history);
    let mut source = aged(&other.path(), config(&[&rotten]), &history);
    rotten.memory.flip(source.service.cold().packs()[0].name, 5000);

    slow.hangs.store(true, SeqCst);
    source.service.submit(StoreJob::BeginExport(ExportId(1), VOLUME, Wanted::default()));
    let (mut chunks, mut has_ended) = (0, false);
    while !has_ended {
        source.service.submit(StoreJob::Export(ExportId(1), 15_000));
        let event = source.wait(|event| matches!(event, StoreEvent::Exported(..)));
        let StoreEvent::Exported(_, chunk) = event else { unreachable!() };
        (chunks, has_ended) = (chunks + 1, chunk.last);
        store.service.submit(StoreJob::Import(VOLUME, chunk));
    }
    store.checkpoint();
    assert!(!store.others.iter().any(|event| matches!(event, StoreEvent::Imported(..))));

    slow.hangs.store(false, SeqCst);
    for _ in 0..chunks {
        store.wait(|event| matches!(event, StoreEvent::Imported(..)));
    }
    store.unstage();
    store.check(&history);
}

#[test]
fn a_copy_is_bare_while_its_disk_is_away() {
    let (fast, slow, history) = (fast_disk(), SlowDisk::new(1), messages(3));
    drop(aged(&fast.path(), config(&[&slow]), &history));
    let mut store = start(&fast.path(), config(&[]));
    assert_eq!(store.service.try_recv(), Some(StoreEvent::Bare(VOLUME, true)));
    store.service.submit(fetch(VOLUME, 1));
    let unavailable = Err(Damage::Unavailable(VOLUME));
    store
        .wait(|event| matches!(event, StoreEvent::FetchedCold(_, found) if **found == unavailable));

    store.service.cold().attach(slow.clone()).unwrap();
    for is_available in [true, false, true] {
        slow.memory.set_available(is_available);
        store.wait_for(&StoreEvent::Bare(VOLUME, !is_available));
    }
    store.check(&history);
    assert_eq!(store.service.counters().damage_found, 0);
}

#[test]
fn a_copy_is_moved_and_a_disk_is_drained() {
    let (fast, [first, second]) = (fast_disk(), [1, 2].map(SlowDisk::new));
    let history = History::random(&mut SmallRng::seed_from_u64(2), 500);
    let store = aged(&fast.path(), config(&[&first]), &history);
    let (cold, bytes) = (store.service.cold(), first.bytes());
    cold.attach(second.clone()).unwrap();
    assert_eq!(order(&store, Order::Move(VOLUME, second.id())), Ok(bytes));
    eventually(|| first.bytes() == 0);
    store.check(&history);

    cold.set_state(second.id(), ShelfState::Draining);
    eventually(|| second.bytes() == 0);
    assert_eq!(order(&store, Order::Move(VOLUME, second.id())), Err(OrderError::NoDisk));
    cold.detach(second.id());
    store.check(&history);
}

#[test]
fn a_lost_disk_or_a_missing_pack_is_refilled_from_another_copy() {
    for is_disk_lost in [true, false] {
        let ([fast, other], slow, history) =
            ([(); 2].map(|()| fast_disk()), SlowDisk::new(1), messages(20));
        drop(aged(&fast.path(), config(&[&slow]), &history));
        let mut source = start(&other.path(), config(&[]));
        source.digest(&history);

        let empty = SlowDisk::new(if is_disk_lost { 2 } else { 1 });
        let mut store = start(&fast.path(), config(&[&empty]));
        store.wait_for(&StoreEvent::Bare(VOLUME, true));
        if is_disk_lost {
            store.service.cold().set_state(slow.id(), ShelfState::Lost);
        }
        let blocks: Vec<_> = (0..20).map(|_| next_damaged_block(&mut store)).collect();
        store.repair_from(&mut source, &blocks);
        store.wait_for(&StoreEvent::Bare(VOLUME, false));
        eventually(|| store.service.cold().packs().is_empty());
        assert_eq!(order(&store, Order::AgeAll), Ok(200_000));
        store.check(&history);
    }
}

#[test]
fn one_missing_pack_has_the_disk_searched_for_others() {
    let (fast, slow, mut history) = (fast_disk(), SlowDisk::new(1), messages(1));
    let mut store = aged(&fast.path(), config(&[&slow]), &history);
    let file = history.create(Kind::File);
    history.append(file, 10_000);
    store.digest(&history);
    order(&store, Order::AgeAll).unwrap();
    for (pack, _) in slow.list().unwrap() {
        slow.remove(pack).unwrap();
    }
    store.service.submit(fetch(VOLUME, 1));
    eventually(|| store.service.cold().unreachable_packs().len() == 2);
}

#[test]
fn the_lap_finds_rot_and_drops_dead_bytes() {
    let ([fast, other], slow, mut history) =
        ([(); 2].map(|()| fast_disk()), SlowDisk::new(1), messages(4));
    drop(aged(&fast.path(), config(&[&slow]), &history));
    slow.memory.flip(slow.list().unwrap()[0].0, 10_000);
    let mut store = start(&fast.path(), Config { lap: Duration::from_secs(1), ..config(&[&slow]) });
    let mut source = start(&other.path(), config(&[]));
    history.remove(InodeId(4));
    store.digest(&history);
    source.digest(&history);

    let block = next_damaged_block(&mut store);
    assert_eq!(block, Block { inode: InodeId(2), start: 0, end: 4096 });
    store.repair_from(&mut source, &[block]);
    eventually(|| slow.bytes() == 30_000 - 4096);
    store.check(&history);
}

#[test]
fn a_stray_pack_is_deleted_only_on_an_order() {
    let (fast, slow, history) = (fast_disk(), SlowDisk::new(1), messages(1));
    let mut stray = slow.create(PackName { volume: VOLUME, id: PackId::new(1) }).unwrap();
    stray.append(&[1; 700]).unwrap();
    let store = aged(&fast.path(), config(&[&slow]), &history);
    assert_eq!(store.service.cold().report(slow.id()).unwrap().stray_bytes, 700);
    assert_eq!(slow.bytes(), 10_700);
    assert_eq!(order(&store, Order::RemoveStrays(slow.id())), Ok(700));
    assert_eq!(slow.bytes(), 10_000);
}

#[test]
fn a_stray_that_is_seeded_again_during_a_cleaning_is_kept() {
    let ([fast, other], [slow, theirs]) =
        ([(); 2].map(|()| fast_disk()), [1, 2].map(SlowDisk::new));
    let history = messages(4);
    let mut source = aged(&other.path(), config(&[&theirs]), &history);
    for stray in [STUBBORN, source.service.cold().packs()[0].name] {
        slow.create(stray).unwrap().append(&[1; 700]).unwrap();
    }
    let mut store = start(&fast.path(), config(&[&slow]));
    store.wait(|event| matches!(event, StoreEvent::TakesPacks(Some(_))));
    let mut cleaning = store.service.cold().order(Order::RemoveStrays(slow.id()));
    eventually(|| slow.is_removing.load(SeqCst));

    source.service.submit(StoreJob::BeginExport(ExportId(1), VOLUME, Wanted::default()));
    source.service.submit(StoreJob::SeedExport(ExportId(1), Vec::new()));
    let mut has_ended = false;
    while !has_ended {
        source.service.submit(StoreJob::Export(ExportId(1), MIB));
        let event = source.wait(|event| matches!(event, StoreEvent::Exported(..)));
        let StoreEvent::Exported(_, chunk) = event else { unreachable!() };
        has_ended = chunk.last;
        store.service.submit(StoreJob::Import(VOLUME, chunk));
        store.wait(|event| matches!(event, StoreEvent::Imported(..)));
    }
    store.unstage();

    slow.is_removing.store(false, SeqCst);
    assert_eq!(cleaning.wait(Duration::from_secs(90)), Some(Ok(700)));
    assert_eq!(slow.bytes(), 40_000);
    history.check(&store.reader, history.records.len());
}
