//! Damage to one table of a large index has only that table's keys rewritten.

mod rig;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use emberfs_rocks::{Config, Order, request_rebuild};
use emberfs_store::{MemoryShelf, Shelf, ShelfId};
use emberfs_types::{Damage, InodeId, Kind, Name, StoreEvent};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rig::support::{History, VOLUME};
use rig::{MIB, Mounted, Store, eventually, files, files_in, flip, run};

/// A closed store with a dozen tables, and newer ones that replace and delete some of their rows.
struct Large {
    disk: Mounted,
    shelves: Vec<Arc<dyn Shelf>>,
    history: History,
    files: Vec<InodeId>,
}

impl Large {
    fn new() -> Self {
        Self::with_shelves(Vec::new())
    }

    /// The old contents are in packs, if there is a slow disk.
    fn with_shelves(shelves: Vec<Arc<dyn Shelf>>) -> Self {
        let (disk, mut history) = (Mounted::tmpfs(512 * MIB), History::default());
        let (mut store, dir) = (start(&disk, &shelves), history.create(Kind::Directory));
        let name = |file: InodeId| Name::new(format!("{:0200}", file.0).as_bytes()).unwrap();
        let mut files = Vec::new();
        for _ in 0..16_000 {
            let file = history.create(Kind::File);
            history.append(file, 600);
            history.link(dir, name(file), file);
            files.push(file);
        }
        store.digest(&history);
        if !shelves.is_empty() {
            let mut ageing = store.service.cold().order(Order::AgeAll);
            ageing.wait(Duration::from_secs(90)).unwrap().unwrap();
        }
        store.checkpoint();
        drop(store);
        let mut options = rocksdb::Options::default();
        options.set_target_file_size_base(MIB as u64 / 2);
        let index = rocksdb::DB::open(&options, disk.path().join("shared/index")).unwrap();
        // A flush that comes late makes a single table, which would otherwise only be moved down.
        let mut rewrite = rocksdb::CompactOptions::default();
        rewrite.set_bottommost_level_compaction(rocksdb::BottommostLevelCompaction::Force);
        index.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &rewrite);
        drop(index);

        let mut store = start(&disk, &shelves);
        for file in files.extract_if(.., |file| file.0 % 200 == 0) {
            history.unlink(dir, name(file));
            history.remove(file);
        }
        files.iter().step_by(50).for_each(|&file| history.write(file, 100, 600));
        store.digest(&history);
        store.checkpoint();
        Self { disk, shelves, history, files }
    }

    fn old_tables(&self) -> Vec<PathBuf> {
        let mut tables = files(&self.disk.path(), "index", ".sst");
        tables.retain(|table| fs::metadata(table).unwrap().len() >= MIB as u64 / 2);
        tables
    }

    /// Lets a store find damage in a table, and restarts it as the daemon would.
    fn damage(&self, table: &Path, at: u64, is_passing: bool) -> Store {
        flip(table, at);
        self.start().wait_for(&StoreEvent::Damaged(Damage::Store));
        if is_passing {
            flip(table, at);
        }
        request_rebuild(&self.disk.path().join("shared")).unwrap();
        self.start()
    }

    fn wait_until_whole(&self) {
        eventually(|| files(&self.disk.path(), "old-indexes", "").is_empty());
    }

    fn start(&self) -> Store {
        start(&self.disk, &self.shelves)
    }
}

/// With this cache and disk, nothing is compacted before there are five new tables.
fn start(disk: &Mounted, shelves: &[Arc<dyn Shelf>]) -> Store {
    let (shelves, lap) = (shelves.into(), Duration::from_secs(1 << 50));
    Store::with_config(&disk.path(), Config { shelves, lap, ..rig::config(64 * MIB) }).unwrap()
}

/// The tables are in the order of their keys: names, inodes and extents.
fn check_splice(choose: fn(&[PathBuf]) -> &PathBuf, at: u64, is_passing: bool) {
    let (mut large, other) = (Large::new(), Mounted::tmpfs(512 * MIB));
    let mut source = start(&other, &[]);
    source.digest(&large.history);
    let old = large.old_tables();

    let mut store = large.damage(choose(&old), at, is_passing);
    assert!(large.disk.path().join("shared/spliced").exists(), "the whole index was copied");
    assert_eq!(store.stored[&VOLUME].has_lost_rows, !is_passing);
    for &file in &large.files {
        let (inode, mut bytes) = (store.reader.inode(VOLUME, file), [0; 8]);
        let read = store.reader.read(VOLUME, file, 0, &mut bytes);
        assert!(inode != Ok(None) && (read.is_err() || bytes != [0; 8]), "{file} seems absent");
    }
    assert!(store.repair_from(&mut source, &[]) < 300_000);
    store.check(&large.history);
    if !is_passing {
        large.wait_until_whole();
        let [replaced] =
            files_in(&large.disk.path().join("shared.damaged-1"), ".sst").try_into().unwrap();
        assert_eq!(replaced.file_name(), choose(&old).file_name());
    }

    // No older row comes back in a compaction, and no segment is kept for a lost row.
    large.history.grow(&mut SmallRng::seed_from_u64(at), 200);
    large.history.remove_everything();
    store.digest(&large.history);
    store.checkpoint();
    store.service.expire_deleted().unwrap();
    eventually(|| store.service.expired_before().is_some());
    eventually(|| files(&large.disk.path(), "segments", "").is_empty());
    drop(store);
    large.start().check(&large.history);
}

#[test]
fn a_block_of_names_is_spliced_out() {
    check_splice(|tables| &tables[2], 100_000, false);
}

#[test]
fn a_tables_first_block_is_spliced_out() {
    check_splice(|tables| tables.last().unwrap(), 10, false);
}

#[test]
fn a_block_of_extents_is_spliced_out() {
    check_splice(|tables| tables.last().unwrap(), 450_000, false);
}

#[test]
fn an_error_that_has_passed_costs_a_splice_no_row() {
    check_splice(|tables| &tables[4], 100_000, true);
}

/// The last table cannot be opened during a rebuild and a restart, and then it can.
fn with_a_table_that_returns(is_spliced: bool, away: Duration) -> (Large, Store) {
    let mut large = Large::new();
    let (root, table) = (large.disk.path(), large.old_tables().pop().unwrap());
    let name = table.file_name().unwrap();
    fs::rename(&table, root.join(name)).unwrap();
    // The table would be made again from these.
    for spare in files(&root, "index/spare", table.file_stem().unwrap().to_str().unwrap()) {
        fs::remove_file(spare).unwrap();
    }
    let failed = if is_spliced { name.as_encoded_bytes() } else { &[] };
    fs::write(root.join("shared/rebuild-index"), failed).unwrap();

    let mut store = large.start();
    assert_eq!(root.join("shared/spliced").exists(), is_spliced);
    large.files.iter().step_by(70).for_each(|&file| large.history.write(file, 50, 100));
    store.digest(&large.history);
    store.checkpoint();
    drop(store);
    let note = fs::File::open(root.join("shared/old-indexes/shared.damaged-1")).unwrap();
    note.set_modified(std::time::SystemTime::now() - away).unwrap();
    // The store has looked at its notes once this one has gone.
    let stale = root.join("shared/old-indexes/shared.damaged-2");
    fs::write(&stale, "").unwrap();
    let store = large.start();
    assert!(store.stored[&VOLUME].has_lost_rows);
    eventually(|| !stale.exists());
    fs::rename(root.join(name), root.join("shared.damaged-1").join(name)).unwrap();
    (large, store)
}

#[test]
fn rows_come_back_once_their_table_can_be_read_again() {
    for is_spliced in [true, false] {
        let (large, store) = with_a_table_that_returns(is_spliced, Duration::ZERO);
        eventually(|| files(&large.disk.path(), "old-indexes", "").is_empty());
        store.check(&large.history);
        let kept = files_in(&large.disk.path().join("shared.damaged-1"), ".sst");
        assert!(!is_spliced || kept.len() == 1, "{kept:?}");
    }
}

#[test]
fn lost_rows_can_come_back_after_two_days() {
    let (large, store) = with_a_table_that_returns(true, Duration::from_hours(48));
    large.wait_until_whole();
    store.check(&large.history);
}

/// A file that fills a segment, or a pack. The blocks with its extents have wrong bytes.
struct Bulky {
    disk: Mounted,
    shelves: Vec<Arc<dyn Shelf>>,
    history: History,
    /// This one's rows can be read, and it has segments of its own.
    sound: InodeId,
    /// The old index's table, and its wrong bytes.
    fault: (PathBuf, [u64; 2]),
}

impl Bulky {
    fn new(shelves: Vec<Arc<dyn Shelf>>) -> Self {
        let (disk, mut history) = (Mounted::tmpfs(128 * MIB), History::default());
        let (mut store, root) = (start(&disk, &shelves), disk.path());
        let sound = history.create(Kind::File);
        history.append(sound, 10);
        // These keep the block away from the rows of `sound`, and from the spare copy of the table's end.
        let pad = |history: &mut History, count| {
            for _ in 0..count {
                let file = history.create(Kind::File);
                history.append(file, 100);
            }
        };
        pad(&mut history, 100);
        let [before, _, after] = [64, MIB, 64].map(|len| {
            let file = history.create(Kind::File);
            history.append(file, len);
            file
        });
        pad(&mut history, 2000);
        store.digest(&history);
        if !shelves.is_empty() {
            let mut ageing = store.service.cold().order(Order::AgeAll);
            ageing.wait(Duration::from_secs(90)).unwrap().unwrap();
        }
        for _ in 0..16 {
            history.append(sound, MIB / 2);
            store.digest(&history);
        }
        store.checkpoint();
        let markers = [before, after].map(|file| {
            let mut bytes = [0; 64];
            store.reader.read(VOLUME, file, 0, &mut bytes).unwrap();
            bytes
        });
        drop(store);
        rocksdb::DB::open_default(root.join("shared/index"))
            .unwrap()
            .compact_range(None::<&[u8]>, None::<&[u8]>);

        let [table] = files(&root, "index", ".sst").try_into().unwrap();
        let rows = fs::read(&table).unwrap();
        let at = markers.map(|bytes| rows.windows(64).position(|it| it == bytes).unwrap() as u64);
        for at in at {
            flip(&table, at);
        }
        request_rebuild(&root.join("shared")).unwrap();
        let fault = (root.join("shared.damaged-1").join(table.file_name().unwrap()), at);
        Self { disk, shelves, history, sound, fault }
    }

    fn start(&self) -> Store {
        let store = start(&self.disk, &self.shelves);
        assert!(store.stored[&VOLUME].has_lost_rows);
        store
    }

    /// Waits until the store has freed what it can.
    fn remove_sound_file(&mut self, store: &mut Store) {
        let segments = || files(&self.disk.path(), "segments", "").len();
        let before = segments();
        self.history.remove(self.sound);
        store.digest(&self.history);
        eventually(|| segments() <= before - 6);
    }

    fn check_that_the_rows_come_back(&self, store: &Store) {
        self.fault.1.iter().for_each(|&at| flip(&self.fault.0, at));
        eventually(|| files(&self.disk.path(), "old-indexes", "").is_empty());
        store.check(&self.history);
    }
}

#[test]
fn a_disk_that_is_short_of_room_frees_all_but_the_contents_of_lost_rows() {
    let mut bulky = Bulky::new(Vec::new());
    let mut store = bulky.start();
    let other = bulky.disk.path().join("other");
    fs::write(&other, vec![0; store.service.space().available as usize]).unwrap();
    bulky.remove_sound_file(&mut store);
    fs::remove_file(other).unwrap();
    bulky.check_that_the_rows_come_back(&store);
}

#[test]
fn a_pack_that_only_lost_rows_name_is_kept_until_they_come_back() {
    let slow = Arc::new(MemoryShelf::new(ShelfId(1)));
    let mut bulky = Bulky::new(vec![slow.clone()]);
    let mut store = bulky.start();
    bulky.remove_sound_file(&mut store);
    let cold = store.service.cold();
    assert!(cold.packs().iter().all(|pack| pack.live == 0));
    eventually(|| cold.dying_packs().is_empty());
    cold.order(Order::RemoveStrays(ShelfId(1))).wait(Duration::from_secs(90)).unwrap().unwrap();
    assert!(!slow.list().unwrap().is_empty(), "the pack has been deleted");
    bulky.check_that_the_rows_come_back(&store);
    eventually(|| slow.list().unwrap().is_empty());
}

#[test]
fn deleting_the_old_index_frees_the_contents_of_lost_rows() {
    let mut bulky = Bulky::new(Vec::new());
    let mut store = bulky.start();
    bulky.remove_sound_file(&mut store);
    fs::remove_dir_all(bulky.disk.path().join("shared.damaged-1")).unwrap();
    eventually(|| files(&bulky.disk.path(), "segments", "").is_empty());
}

#[test]
fn packs_keep_their_mail_through_a_splice_and_go_with_the_last_of_it() {
    let (slow, other) = (Arc::new(MemoryShelf::new(ShelfId(1))), Mounted::tmpfs(512 * MIB));
    let (mut large, mut source) = (Large::with_shelves(vec![slow.clone()]), start(&other, &[]));
    source.digest(&large.history);
    let mut store = large.damage(large.old_tables().last().unwrap(), 450_000, false);
    assert!(large.disk.path().join("shared/spliced").exists(), "the whole index was copied");
    let lacks_extents = |&file: &InodeId| {
        store.reader.inode(VOLUME, file).is_ok()
            && store.reader.read(VOLUME, file, 0, &mut [0; 8]) == Err(Damage::Rows(VOLUME))
    };
    assert!(large.files.iter().any(lacks_extents) && !slow.list().unwrap().is_empty());
    store.repair_from(&mut source, &[]);
    store.check(&large.history);

    large.history.remove_everything();
    store.digest(&large.history);
    eventually(|| slow.list().unwrap().is_empty());
}

#[test]
fn a_second_bad_table_that_only_opening_finds_does_not_cost_the_whole_store() {
    let (large, other) = (Large::new(), Mounted::tmpfs(512 * MIB));
    let (mut source, old) = (start(&other, &[]), large.old_tables());
    source.digest(&large.history);
    flip(&old[4], 100_000);
    large.start().wait_for(&StoreEvent::Damaged(Damage::Store));
    request_rebuild(&large.disk.path().join("shared")).unwrap();
    // Opening looks for the rows of packs, which would lie just before the first name.
    let first_name = fs::read(&old[0]).unwrap().windows(100).position(|it| it == [b'0'; 100]);
    for before in [0, 200] {
        flip(&old[0], first_name.unwrap() as u64 - before);
    }

    let mut store = large.start();
    assert!(large.files.iter().all(|&it| store.reader.read(VOLUME, it, 0, &mut [0; 8]).is_ok()));
    store.repair_from(&mut source, &[]);
    store.check(&large.history);
}

/// A splice changes the index in one step, when it exchanges that with its draft.
#[test]
fn a_half_spliced_index_never_serves() {
    let (large, other) = (Large::new(), Mounted::tmpfs(512 * MIB));
    let (mut source, table) = (start(&other, &[]), &large.old_tables()[4]);
    source.digest(&large.history);
    let [index, draft, request] =
        ["index", "index.new", "rebuild-index"].map(|it| large.disk.path().join("shared").join(it));

    // A crash before that step leaves a draft that lacks tables.
    run(Command::new("cp").arg("-a").args(["index", "index.new"]).current_dir(index.join("..")));
    let dropped = rocksdb::DB::open_default(&draft).unwrap();
    dropped.delete_file_in_range("v", "w").unwrap();
    assert!(dropped.live_files().unwrap().len() < large.old_tables().len());
    drop(dropped);
    large.start().check(&large.history);
    assert!(large.damage(table, 100_000, false).stored[&VOLUME].has_lost_rows);

    // A crash just after it leaves the request, and the damaged index under the draft's name.
    fs::rename(large.disk.path().join("shared.damaged-1"), &draft).unwrap();
    fs::write(request, table.file_name().unwrap().as_encoded_bytes()).unwrap();
    let mut store = large.start();
    assert!(store.stored[&VOLUME].has_lost_rows && !draft.exists());
    assert!(large.disk.path().join("shared.damaged-1").exists(), "the old index has been deleted");
    assert!(store.repair_from(&mut source, &[]) < 300_000);
    store.check(&large.history);
}
