//! The store on real files: restarts, power cuts, concurrent reads and damage.

mod rig;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use emberfs_rocks::{Config, ScrubRequest, ScrubResult, Service, request_rebuild, set_aside};
use emberfs_types::{
    Block, Change, Damage, Edit, Epoch, ExportId, Fetch, Index, InodeId, Kind, Position, Query,
    Record, SharedArea, Stage, StoreEvent, StoreJob, Wanted,
};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rig::support::{History, VOLUME};
use rig::{MIB, Mounted, Store, eventually, files, flip, run};
use rustix::fs::{Advice, fadvise};

fn mailboxes(count: usize, bytes: usize) -> (History, Vec<InodeId>) {
    let mut history = History::default();
    let mut one = |_| {
        let file = history.create(Kind::File);
        history.append(file, bytes);
        file
    };
    let files = (0..count).map(&mut one).collect();
    (history, files)
}

fn damage_reported(store: &mut Store) -> bool {
    store.checkpoint();
    store.others.iter().any(|event| matches!(event, StoreEvent::Damaged(_)))
}

#[test]
fn a_scrub_that_is_ordered_amid_the_pieces_of_a_write_takes_in_the_write() {
    let (history, _) = mailboxes(2, 3000);
    let mut edits: Vec<_> =
        history.records.iter().map(|it| Edit::decode(&it.body).unwrap()).collect();
    let at = edits.iter().position(|edit| !edit.data.is_empty()).unwrap();
    let data = edits[at].data.split_to(1000);
    edits[at].changes.insert(0, Change::Fragmented(Stage::End(1000)));
    edits.insert(at, Edit { changes: vec![Change::Fragmented(Stage::Fragment)], data });
    let record = |(edit, index): (Edit, u64)| {
        let position = Position { index: Index(index), ..history.records[0].position };
        Record { position, body: edit.encode() }
    };
    let records: Vec<_> = edits.into_iter().zip(1..).map(record).collect();

    let [amid, after] = [at, at + 1].map(|at| {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::start(dir.path());
        let at = records[at].position.index;
        store.service.scrub(ScrubRequest { id: 1, volume: VOLUME, at, mb_per_second: 100 });
        store.service.submit(StoreJob::Digest(VOLUME, records.clone()));
        let mut found = None;
        eventually(|| {
            found = store.service.try_recv_scrub_result();
            matches!(found, Some((_, ScrubResult::Done(_))))
        });
        found
    });
    assert_eq!(amid, after);
}

#[test]
fn a_scrub_does_not_part_an_earlier_epochs_records_from_those_that_commit_them() {
    let mut records = mailboxes(2, 3000).0.records;
    records.last_mut().unwrap().position.epoch.0 += 1;
    let dir = tempfile::tempdir().unwrap();
    let store = Store::start(dir.path());
    store.service.scrub(ScrubRequest { id: 1, volume: VOLUME, at: Index(1), mb_per_second: 100 });
    store.service.submit(StoreJob::Digest(VOLUME, records));
    let mut found = None;
    eventually(|| {
        found = store.service.try_recv_scrub_result();
        found.is_some()
    });
    assert_eq!(found, Some((1, ScrubResult::Missed)));
}

#[test]
fn the_scrub_reaches_the_last_file_although_the_node_restarts_more_often_than_a_pass_takes() {
    let (dir, (history, _)) = (tempfile::tempdir().unwrap(), mailboxes(64, MIB / 8));
    let mut store = Store::start(dir.path());
    store.digest(&history);
    store.checkpoint();
    drop(store);
    let segment = files(dir.path(), "segments", "").pop().unwrap();
    flip(&segment, fs::metadata(&segment).unwrap().len() - 1);
    let config = Config {
        log_bytes: 4 * MIB,
        scrub_bytes_per_second: 4 << 20,
        scrub_rest: Duration::ZERO,
        scrub_save_interval: Duration::ZERO,
        ..Config::default()
    };
    let finds_damage = |_| {
        let store = Store::with_config(dir.path(), config.clone()).unwrap();
        eventually(|| store.service.counters().scrubbed_bytes >= MIB as u64);
        store.service.counters().damage_found > 0
    };
    assert!((0..20).any(finds_damage));
}

#[test]
fn random_histories_survive_restarts_and_imports() {
    for seed in 0..8 {
        let (dir, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (rng, mut history) = (&mut SmallRng::seed_from_u64(seed), History::default());
        let (mut store, mut behind) = (Store::start(dir.path()), Store::start(other.path()));
        for _ in 0..5 {
            store.keeps_change_log = seed >= 4;
            history.grow(rng, 100);
            store.digest(&history);
            store.checkpoint();
            let durable = store.submitted;
            history.grow(rng, 100);
            store.digest(&history);
            store.check(&history);

            let since = Index(behind.submitted as u64);
            behind.import_from(&mut store, Wanted { since, ..Wanted::default() });
            let imported = behind.submitted;
            drop((store, behind));
            (store, behind) = (Store::start(dir.path()), Store::start(other.path()));
            assert!(store.submitted >= durable && behind.submitted == imported);
            // Only the staging had to be durable.
            behind.unstage();
            store.check(&history);
            behind.check(&history);
        }
        history.remove_everything();
        for mut store in [store, behind] {
            store.digest(&history);
            eventually(|| store.service.counters().index_bytes > 0);
            eventually(|| store.service.counters().content_bytes == 0);
            assert!(!damage_reported(&mut store));
        }
    }
}

#[test]
fn a_peek_never_mistakes_what_is_on_the_disk_for_nothing_and_a_fetch_brings_it_in() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, (history, inodes)) = (Store::start(dir.path()), mailboxes(2000, 2000));
    store.digest(&history);
    store.checkpoint();
    drop(store);
    // It has no room to preload anything.
    let mut store = Store::with_cache(dir.path(), 0).unwrap();
    for file in files(dir.path(), "segments", "") {
        fadvise(File::open(file).unwrap(), 0, None, Advice::DontNeed).unwrap();
    }

    let mut missed = [0; 2];
    for &inode in &inodes {
        let queries = [Query::Inode(inode), Query::Bytes { inode, offset: 0, len: 9000 }];
        for (query, missed) in queries.into_iter().zip(&mut missed) {
            if let Some(found) = store.reader.peek(VOLUME, &query) {
                assert_eq!(found, store.reader.fetch(VOLUME, &query));
                continue;
            }
            *missed += 1;
            let fetch = Fetch { volume: VOLUME, epoch: Epoch(1), query: query.clone() };
            store.service.submit(StoreJob::Fetch(fetch.clone()));
            let event = store.wait(|event| matches!(event, StoreEvent::Fetched(..)));
            let found = store.reader.fetch(VOLUME, &query);
            assert_eq!(event, StoreEvent::Fetched(fetch, Box::new(found)));
        }
    }
    assert!(missed.iter().all(|missed| (1..inodes.len()).contains(missed)), "{missed:?}");
    assert!(!damage_reported(&mut store));
}

#[test]
fn contents_on_tmpfs_need_no_fetch_once_their_segment_is_open() {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let (mut store, (history, inodes)) = (Store::start(dir.path()), mailboxes(10, 2000));
    store.digest(&history);
    let query = Query::Bytes { inode: inodes[0], offset: 0, len: 9000 };
    let found = store.reader.fetch(VOLUME, &query);
    assert!(store.reader.peek(VOLUME, &query) == Some(found));
}

#[test]
fn inodes_stay_in_memory_when_they_are_flushed_and_come_back_after_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, (history, inodes)) = (Store::start(dir.path()), mailboxes(5000, 10));
    let has_all = |store: &Store| {
        inodes.iter().all(|&inode| store.reader.peek(VOLUME, &Query::Inode(inode)).is_some())
    };
    store.digest(&history);
    store.checkpoint();
    assert!(has_all(&store));
    drop(store);
    let store = Store::start(dir.path());
    eventually(|| has_all(&store));
}

#[test]
fn a_shutdown_keeps_everything_even_from_behind_a_limit() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, (history, _)) = (Store::start(dir.path()), mailboxes(100, 5000));
    store.service.limit_digestion(Some(1));
    store.submit(&history);
    thread::sleep(std::time::Duration::from_millis(100));
    assert_eq!(store.service.try_recv(), None);
    store.service.shutdown();
    drop(store.reader);

    let store = Store::start(dir.path());
    assert_eq!(store.submitted, history.records.len());
    store.check(&history);
}

/// A copy of a mounted image has only what the file system has sent to its disk.
#[test]
fn a_power_cut_leaves_no_row_without_its_bytes_whoever_flushed_the_index() {
    let images = tempfile::tempdir().unwrap();
    let live = images.path().join("live");
    File::create(&live).unwrap().set_len(64 << 20).unwrap();
    run(Command::new("mkfs.ext4").args(["-q", "-b", "4096"]).arg(&live));
    let disk = Mounted::image(&live);
    let after_a_cut = |history: &History| {
        // Copying takes time, so a copy is of one moment only if the next is the same.
        let mut image = Vec::new();
        eventually(|| std::mem::replace(&mut image, fs::read(&live).unwrap()) == image);
        let cut = tempfile::NamedTempFile::new().unwrap();
        fs::write(&cut, image).unwrap();
        let disk = Mounted::image(cut.path());
        let store = Store::start(&disk.path());
        store.check(history);
        store.submitted
    };

    let (mut store, (mut history, files)) = (Store::start(&disk.path()), mailboxes(10, 5000));
    store.digest(&history);
    store.checkpoint();
    assert_eq!(after_a_cut(&history), history.records.len());

    // A few blobs, and then rows until RocksDB flushes them of its own accord.
    history.append(files[0], 5000);
    let appended = history.records.len();
    eventually(|| {
        for _ in 0..4000 {
            history.create(Kind::File);
        }
        store.digest(&history);
        after_a_cut(&history) >= appended
    });
}

#[test]
fn a_read_sees_one_whole_write_while_segments_are_cleaned_under_it() {
    const LEN: usize = 200_000;
    let disk = Mounted::tmpfs(128 * MIB);
    let (mut store, (mut history, files)) = (Store::start(&disk.path()), mailboxes(2, LEN));
    store.digest(&history);
    let start = history.records.len();
    for _ in 0..200 {
        history.write(files[0], 0, LEN);
        history.append(files[1], 5000);
    }
    let writes = history.records.iter().map(|record| Edit::decode(&record.body).unwrap().data);
    let versions: Vec<_> = writes.filter(|data| data.len() == LEN).collect();

    let (reader, done) = (store.reader.clone(), AtomicBool::new(false));
    thread::scope(|scope| {
        let _stop = OnDrop(|| done.store(true, Relaxed));
        scope.spawn(|| {
            let mut bytes = vec![0; LEN];
            while !done.load(Relaxed) {
                reader.read(VOLUME, files[0], 0, &mut bytes).unwrap();
                assert!(versions.iter().any(|version| *version == bytes));
                reader.read(VOLUME, files[1], LEN as u64, &mut bytes).unwrap();
            }
        });
        for records in history.records[start..].chunks(2) {
            store.service.submit(StoreJob::Digest(VOLUME, records.to_vec()));
            store.checkpoint();
        }
        eventually(|| rig::files(&disk.path(), "segments", "").len() < 8);
    });
    history.check(&store.reader, history.records.len());
    assert!(store.service.counters().relocated_bytes > 0 && !damage_reported(&mut store));
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[test]
fn an_export_keeps_the_segments_that_its_snapshot_needs() {
    let disk = Mounted::tmpfs(128 * MIB);
    let (mut store, (mut history, _)) = (Store::start(&disk.path()), mailboxes(80, 100_000));
    store.digest(&history);
    let id = ExportId(9);
    store.service.submit(StoreJob::BeginExport(id, VOLUME, Wanted::default()));
    history.remove_everything();
    store.digest(&history);
    store.checkpoint();
    eventually(|| store.service.counters().garbage_bytes < 2 << 20);
    thread::sleep(std::time::Duration::from_millis(600));

    let mut last = false;
    while !last {
        store.service.submit(StoreJob::Export(id, usize::MAX));
        match store.wait(|event| !matches!(event, StoreEvent::Digested(..))) {
            StoreEvent::Exported(_, chunk) => last = chunk.last,
            other => panic!("{other:?}"),
        }
    }
    eventually(|| files(&disk.path(), "segments", "").len() <= 1);
}

#[test]
fn a_flipped_byte_in_a_segment_costs_one_block_until_it_is_repaired() {
    let (disk, other) = (Mounted::tmpfs(128 * MIB), tempfile::tempdir().unwrap());
    let (mut store, mut source) = (Store::start(&disk.path()), Store::start(other.path()));
    let (mut history, boxes) = mailboxes(100, 50_000);
    store.digest(&history);
    let segment = files(&disk.path(), "segments", "").remove(0);
    flip(&segment, 10);

    let block = Block { inode: boxes[0], start: 0, end: 4096 };
    let damage = Damage::Block(VOLUME, block);
    assert_eq!(store.reader.read(VOLUME, boxes[0], 0, &mut [0; 5000]), Err(damage));
    assert_eq!(store.reader.read(VOLUME, boxes[0], 4096, &mut [0; 5000]), Ok(()));
    store.wait_for(&StoreEvent::Damaged(damage));

    // Cleaning moves its neighbours, and leaves the damaged bytes where they are.
    for &file in boxes.iter().skip(1).filter(|file| file.0 % 10 > 0) {
        history.remove(file);
    }
    store.digest(&history);
    source.digest(&history);
    eventually(|| files(&disk.path(), "segments", "").len() <= 3);
    assert_eq!(store.reader.read(VOLUME, boxes[0], 0, &mut [0; 5000]), Err(damage));

    assert!(store.repair_from(&mut source, &[block]) < 5000);
    store.check(&history);
    eventually(|| !segment.exists());
}

#[test]
fn fsck_has_every_damaged_block_repaired_and_not_only_those_that_it_names() {
    let (dir, (history, boxes)) = (tempfile::tempdir().unwrap(), mailboxes(200, 4096));
    let mut store = Store::start(dir.path());
    store.digest(&history);
    store.checkpoint();
    drop(store);
    let segment = files(dir.path(), "segments", "").remove(0);
    (0..200).for_each(|block| flip(&segment, block * 4096));

    let config = Config { scrub_bytes_per_second: 0, ..Config::default() };
    let (_, service, _) = Service::start(&dir.path().join("shared"), config, || {}).unwrap();
    service.scrub(ScrubRequest { id: 1, volume: VOLUME, at: history.end(), mb_per_second: 100 });
    eventually(|| matches!(service.try_recv_scrub_result(), Some((_, ScrubResult::Done(_)))));
    let reported = std::iter::from_fn(|| service.try_recv()).filter_map(|event| match event {
        StoreEvent::Damaged(Damage::Block(_, block)) => Some(block.inode),
        _ => None,
    });
    assert_eq!(reported.collect::<Vec<_>>(), boxes);
}

/// A closed store with one table, too large to have a spare copy of all of it, and that table.
fn one_large_table(dir: &Path, history: &History) -> PathBuf {
    let mut store = Store::with_cache(dir, 256 * MIB).unwrap();
    store.digest(history);
    store.checkpoint();
    let [table] = files(dir, "index", ".sst").try_into().unwrap();
    table
}

#[test]
fn a_flipped_byte_in_a_table_costs_only_its_block_until_that_is_repaired() {
    let (history, boxes) = mailboxes(5000, 600);
    let other = tempfile::tempdir().unwrap();
    let mut source = Store::start(other.path());
    source.digest(&history);
    // From the first block to the last, and then among the filters and the table's own index.
    for percents in [&[0][..], &[15], &[40, 41, 70], &[55], &[96], &[98], &[99]] {
        let dir = tempfile::tempdir().unwrap();
        let table = one_large_table(dir.path(), &history);
        for percent in percents {
            flip(&table, 10 + fs::metadata(&table).unwrap().len() * percent / 100);
        }
        request_rebuild(&dir.path().join("shared")).unwrap();

        let mut store = Store::start(dir.path());
        let is_readable = |&file: &InodeId| {
            let (inode, mut byte) = (store.reader.inode(VOLUME, file), [0]);
            let read = store.reader.read(VOLUME, file, 0, &mut byte);
            assert!(inode != Ok(None) && (read.is_err() || byte != [0]), "{file} seems absent");
            inode.is_ok() && read.is_ok()
        };
        let lost = boxes.len() - boxes.iter().filter(|file| is_readable(file)).count();
        assert!(lost < 200 * percents.len(), "{lost} files are lost at {percents:?}");
        assert!(store.repair_from(&mut source, &[]) < 300_000);
        store.check(&history);
    }
}

#[test]
fn a_flipped_byte_in_a_recent_table_costs_no_row() {
    for taken in [0, 480 * MIB] {
        let (_disk, store, history) = with_a_damaged_recent_table(taken, |_| {});
        assert!(!store.stored[&VOLUME].has_lost_rows, "sound rows count as lost");
        store.check(&history);
    }
}

#[test]
#[should_panic(expected = "sound rows count as lost")]
fn known_bug_a_recent_table_without_its_spare_copy_costs_only_its_own_rows() {
    let remove_spares = |dir: &Path| {
        for spare in files(dir, "index/spare", ".start") {
            fs::remove_file(spare).unwrap();
        }
    };
    let (_disk, store, _) = with_a_damaged_recent_table(0, remove_spares);
    let is_lost = |inode: &u64| store.reader.inode(VOLUME, InodeId(*inode)).is_err();
    let lost: Vec<_> = (1..=20_000).filter(is_lost).collect();
    assert!(lost.windows(2).all(|it| it[0] + 1 < it[1]), "sound rows count as lost");
}

/// Each block of the recent table spans ten of the old one's, whose rows are sound. Another file has
/// `taken` bytes of the disk.
fn with_a_damaged_recent_table(taken: usize, then: impl Fn(&Path)) -> (Mounted, Store, History) {
    // With room for fewer than six memtables, a second table starts a compaction that merges the two.
    let disk = Mounted::tmpfs(600 * MIB);
    fs::write(disk.path().join("other"), vec![0; taken]).unwrap();
    let (mut history, boxes) = mailboxes(20_000, 10);
    let mut store = Store::with_cache(&disk.path(), 128 * MIB).unwrap();
    store.digest(&history);
    store.checkpoint();
    boxes.iter().step_by(10).for_each(|&file| history.append(file, 10));
    store.digest(&history);
    store.checkpoint();
    drop(store);
    let mut tables = files(&disk.path(), "index", ".sst");
    tables.sort_by_key(|table| fs::metadata(table).unwrap().len());
    let [recent, _] = tables.try_into().unwrap();
    flip(&recent, fs::metadata(&recent).unwrap().len() / 4);
    then(&disk.path());
    request_rebuild(&disk.path().join("shared")).unwrap();
    let store = Store::start(&disk.path());
    (disk, store, history)
}

/// What `fsck` finds of a store's copy.
fn fsck(service: &Service, at: Index) -> ScrubResult {
    service.scrub(ScrubRequest { id: 1, volume: VOLUME, at, mb_per_second: 1000 });
    let mut found = None;
    eventually(|| {
        found = service.try_recv_scrub_result().map(|(_, result)| result);
        !matches!(found, None | Some(ScrubResult::Reading(_)))
    });
    found.unwrap()
}

#[test]
fn fsck_and_the_scrub_find_damage_to_a_table_whose_blocks_are_cached() {
    let (dir, (history, _)) = (tempfile::tempdir().unwrap(), mailboxes(5000, 10));
    let mut store = Store::with_cache(dir.path(), 256 * MIB).unwrap();
    store.digest(&history);
    store.checkpoint();
    assert!(matches!(fsck(&store.service, history.end()), ScrubResult::Done(_)));
    flip(&files(dir.path(), "index", ".sst")[0], 20_000);
    store.wait_for(&StoreEvent::Damaged(Damage::Store));
    assert_eq!(fsck(&store.service, history.end()), ScrubResult::Ruined);
}

/// Changing a loop device's image behind its file system leaves the page cache as it was.
#[test]
fn fsck_finds_damage_to_a_block_that_is_in_the_page_cache() {
    let image = tempfile::NamedTempFile::new().unwrap();
    image.as_file().set_len(64 << 20).unwrap();
    run(Command::new("mkfs.ext4").arg("-qF").arg(image.path()));
    let (disk, (history, _)) = (Mounted::image(image.path()), mailboxes(1, 3000));
    let mut store = Store::start(&disk.path());
    store.digest(&history);
    store.checkpoint();
    let message = fs::read(&files(&disk.path(), "segments", "")[0]).unwrap();
    let bytes = fs::read(image.path()).unwrap();
    flip(
        image.path(),
        1024 * bytes.chunks(1024).position(|it| *it == message[..1024]).unwrap() as u64,
    );
    let ScrubResult::Done(scrub) = fsck(&store.service, history.end()) else { panic!() };
    assert_eq!(scrub.damaged_blocks, 1);
}

#[test]
fn an_error_in_reading_the_index_that_passes_costs_nothing() {
    let (dir, (history, boxes)) = (tempfile::tempdir().unwrap(), mailboxes(5000, 10));
    let table = one_large_table(dir.path(), &history);
    flip(&table, 20_000);
    let mut store = Store::start(dir.path());
    store.wait_for(&StoreEvent::Damaged(Damage::Store));
    assert!(boxes.iter().any(|&file| store.reader.inode(VOLUME, file) == Err(Damage::Store)));
    assert!(boxes.iter().all(|&file| store.reader.inode(VOLUME, file) != Ok(None)));
    drop(store);

    flip(&table, 20_000);
    request_rebuild(&dir.path().join("shared")).unwrap();
    let store = Store::start(dir.path());
    assert!(!store.stored[&VOLUME].has_lost_rows && !dir.path().join("shared.damaged-1").exists());
    store.check(&history);
}

#[test]
fn a_small_table_is_restored_from_its_spare_copy() {
    let harms: [&dyn Fn(&Path); 3] = [
        &|table| flip(table, 30),
        &|table| flip(table, fs::metadata(table).unwrap().len() - 3),
        &|table| fs::remove_file(table).unwrap(),
    ];
    for harm in harms {
        let (dir, history) = (tempfile::tempdir().unwrap(), mailboxes(3, 5000).0);
        let mut store = Store::start(dir.path());
        store.digest(&history);
        store.checkpoint();
        drop(store);

        harm(&files(dir.path(), "index", ".sst")[0]);
        let store = Store::start(dir.path());
        assert_eq!(store.stored[&VOLUME].digested.index, history.end());
        store.check(&history);
    }
}

#[test]
fn damage_to_a_table_that_a_crash_has_left_without_a_spare_copy_costs_only_that_checkpoint() {
    let harms: [&dyn Fn(&Path); 3] = [
        &|table| flip(table, 30),
        &|table| flip(table, fs::metadata(table).unwrap().len() - 3),
        &|table| fs::remove_file(table).unwrap(),
    ];
    for harm in harms {
        let (dir, (mut history, boxes)) = (tempfile::tempdir().unwrap(), mailboxes(3, 5000));
        let mut store = Store::start(dir.path());
        store.digest(&history);
        store.checkpoint();
        let (checkpoint, spares) = (history.end(), dir.path().join("shared/index/spare"));
        let earlier = dir.path().join("earlier");
        run(Command::new("cp").arg("-r").arg(&spares).arg(&earlier));
        history.append(boxes[0], 5000);
        store.digest(&history);
        store.checkpoint();
        drop(store);
        fs::remove_dir_all(&spares).unwrap();
        fs::rename(earlier, spares).unwrap();

        harm(files(dir.path(), "index", ".sst").iter().max().unwrap());
        let mut store = Store::start(dir.path());
        let stored = store.stored[&VOLUME];
        assert_eq!((stored.digested.index, stored.has_lost_rows), (checkpoint, false));
        store.digest(&history);
        store.check(&history);
    }
}

/// The disk has 8 GiB, since a smaller one keeps smaller spare copies. Its image is sparse.
#[test]
fn a_flipped_byte_in_every_table_after_a_power_cut_costs_only_those_blocks() {
    let (images, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [live, cut] = ["live", "cut"].map(|name| images.path().join(name));
    File::create(&live).unwrap().set_len(8 << 30).unwrap();
    run(Command::new("mkfs.ext4").args(["-q", "-N", "4096", "-J", "size=8"]).arg(&live));
    let disk = Mounted::image(&live);
    let mut store = Store::with_cache(&disk.path(), 256 * MIB).unwrap();
    let mut history = History::default();
    for count in [5000, 3, 2000, 300, 1, 20] {
        for _ in 0..count {
            let file = history.create(Kind::File);
            history.append(file, 600);
        }
        store.digest(&history);
        store.checkpoint();
    }
    let mut source = Store::start(other.path());
    source.digest(&history);

    // A copy is of one moment only if nothing was written meanwhile.
    let modified = || fs::metadata(&live).unwrap().modified().unwrap();
    let copy = |from: &Path, to: &Path| run(Command::new("cp").arg(from).arg(to));
    eventually(|| {
        let before = modified();
        copy(&live, &cut);
        modified() == before
    });
    for percent in [0, 3, 10, 20, 30, 40, 49] {
        let image = tempfile::NamedTempFile::new().unwrap();
        copy(&cut, image.path());
        let disk = Mounted::image(image.path());
        for table in files(&disk.path(), "index", ".sst") {
            flip(&table, 10 + fs::metadata(&table).unwrap().len() * percent / 100);
        }
        let manifest = files(&disk.path(), "index", "MANIFEST").pop().unwrap();
        flip(&manifest, fs::metadata(&manifest).unwrap().len() * (99 - percent) / 100);
        request_rebuild(&disk.path().join("shared")).unwrap();

        let mut store = Store::start(&disk.path());
        assert_eq!(store.stored[&VOLUME].digested.index, history.end());
        let repaired = store.repair_from(&mut source, &[]);
        assert!(repaired < 300_000, "the repair took {repaired} bytes at {percent}%");
        store.check(&history);
    }
}

#[test]
fn the_list_of_tables_is_restored_from_its_spare_copy() {
    let len = |path: &Path| fs::metadata(path).unwrap().len();
    let cut =
        |path: &Path| fs::write(path, &fs::read(path).unwrap()[..len(path) as usize - 5]).unwrap();
    let harms: [&dyn Fn(&Path); 4] =
        [&|path| flip(path, 10), &|path| flip(path, len(path) - 2), &cut, &|path| {
            fs::remove_file(path).unwrap();
        }];
    for name in ["MANIFEST", "CURRENT"] {
        let (dir, history) = (tempfile::tempdir().unwrap(), mailboxes(3, 5000).0);
        let mut store = Store::start(dir.path());
        store.digest(&history);
        store.checkpoint();
        for harm in harms {
            drop(store);
            harm(&files(dir.path(), "index", name).pop().unwrap());
            store = Store::start(dir.path());
            assert_eq!(store.stored[&VOLUME].digested.index, history.end());
            store.check(&history);
        }
    }
}

#[test]
fn a_store_with_a_broken_skeleton_is_refused_and_can_be_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    let find = |part| files(dir.path(), "index", part).pop().unwrap();
    let harms: [&dyn Fn(); 4] = [
        &|| flip(&find("MANIFEST"), 30),
        &|| flip(&find(".sst"), fs::metadata(find(".sst")).unwrap().len() - 3),
        &|| fs::remove_file(find(".sst")).unwrap(),
        &|| fs::remove_file(find("CURRENT")).unwrap(),
    ];
    for harm in harms {
        let mut store = Store::start(dir.path());
        assert!(store.stored.is_empty());
        store.digest(&mailboxes(3, 5000).0);
        store.checkpoint();
        drop(store);

        fs::remove_dir_all(find("spare")).unwrap();
        harm();
        let error = Store::try_start(dir.path()).err().unwrap();
        assert!(error.is_damage(), "{error}");
        assert!(set_aside(&dir.path().join("shared")).unwrap().join("segments").exists());
    }
}

#[test]
fn a_store_in_use_is_refused_but_not_called_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let _first = Store::start(dir.path());
    assert!(!Store::try_start(dir.path()).err().unwrap().is_damage());
}

#[test]
fn an_index_that_cannot_be_looked_up_is_not_called_missing() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = Store::start(dir.path());
    store.digest(&mailboxes(3, 5000).0);
    store.checkpoint();
    drop(store);

    // A link to itself makes `stat` fail, as a failed XFS does.
    let index = dir.path().join("shared/index");
    fs::remove_dir_all(index.join("spare")).unwrap();
    fs::remove_file(index.join("CURRENT")).unwrap();
    std::os::unix::fs::symlink("CURRENT", index.join("CURRENT")).unwrap();
    let error = Store::try_start(dir.path()).err().unwrap();
    assert!(!error.is_damage(), "{error}");
    assert!(!index.with_extension("new").exists(), "a rebuild was begun");
}
