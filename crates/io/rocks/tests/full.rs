//! A disk that really fills up.

mod rig;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use emberfs_types::{
    ExportId, InodeId, Kind, Lack, SpaceLevel, StoreEvent, StoreJob, Supply, Wanted,
};
use rig::support::{History, VOLUME};
use rig::{MIB, Mounted, Store, eventually, files};

/// Delivers mail, a megabyte or so at a time, until the store says that space is low.
fn fill(store: &mut Store, history: &mut History, size: usize) -> Vec<InodeId> {
    let mut files = Vec::new();
    while !store.service.space().low {
        for _ in 0..MIB / size {
            files.push(history.create(Kind::File));
            history.append(files[files.len() - 1], size);
        }
        store.digest(history);
        store.checkpoint();
        store.others.retain(|event| !matches!(event, StoreEvent::Digested(..)));
    }
    wait_until_low(store);
    files
}

fn wait_until_low(store: &mut Store) {
    store.wait(|event| matches!(event, StoreEvent::Space(SpaceLevel::Low | SpaceLevel::Full)));
}

/// Takes every byte that is free, as some other program might.
fn hog(path: &Path) {
    let mut file = File::options().create(true).append(true).open(path).unwrap();
    while file.write_all(&[1; 4096]).is_ok() {}
}

fn deleting_gives_space_back(size: usize) {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let files = fill(&mut store, &mut history, size);
    assert_eq!(store.service.counters().waits_for_room, 0, "the warning came too late");
    assert!(files.len() * size > 16 * MIB, "the warning came too early");

    // Every segment and every table keeps something.
    for &file in files.iter().filter(|file| file.0 % 3 > 0) {
        history.remove(file);
    }
    store.digest(&history);
    eventually(|| store.service.space().available > 12 << 20);
    store.wait_for(&StoreEvent::Space(SpaceLevel::Ample));
    store.check(&history);
}

#[test]
fn deleting_mail_gives_back_the_space_of_segments() {
    deleting_gives_space_back(8000);
}

#[test]
fn deleting_tiny_files_gives_back_the_space_of_the_index() {
    deleting_gives_space_back(500);
}

#[test]
fn deleting_works_on_a_disk_that_something_else_has_filled() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let files = fill(&mut store, &mut history, 8000);
    drop(store);
    hog(&disk.path().join("hog"));

    let mut store = Store::start(&disk.path());
    wait_until_low(&mut store);
    for &file in files.iter().filter(|file| file.0 % 3 > 0) {
        history.remove(file);
    }
    store.digest(&history);
    store.wait_for(&StoreEvent::Space(SpaceLevel::Ample));
    store.check(&history);
}

#[test]
fn a_whole_journal_is_digested_on_a_disk_that_something_else_has_filled() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let file = history.create(Kind::File);
    store.digest(&history);
    hog(&disk.path().join("hog"));
    wait_until_low(&mut store);
    (0..64).for_each(|_| history.append(file, 64 << 10));
    store.digest(&history);
    history.remove(file);
    store.digest(&history);
    store.check(&history);
}

#[test]
fn a_whole_journal_is_digested_although_something_else_has_taken_the_ballasts_room_too() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let file = history.create(Kind::File);
    store.digest(&history);
    hog(&disk.path().join("hog"));
    wait_until_low(&mut store);
    eventually(|| !disk.path().join("shared/ballast").exists());
    hog(&disk.path().join("second hog"));
    (0..60).for_each(|_| history.append(file, 64 << 10));
    store.digest(&history);
    history.remove(file);
    store.digest(&history);
    store.check(&history);
}

/// A store with a large file, whose index is one table short of a compaction that the disk has no room for.
/// Also returns that file, and some tiny ones.
fn with_no_room_to_compact(disk: &Mounted) -> (Store, History, InodeId, Vec<InodeId>) {
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let (large, mut tiny) = (history.create(Kind::File), Vec::new());
    (0..64).for_each(|_| history.append(large, MIB));
    for name in ["ballast", "reserve"] {
        fs::remove_file(disk.path().join("shared").join(name)).unwrap();
    }
    while files(&disk.path(), "index", ".sst").len() < 7 {
        for _ in 0..900 {
            tiny.push(history.create(Kind::File));
            history.append(tiny[tiny.len() - 1], 500);
        }
        store.digest(&history);
        store.checkpoint();
    }
    fs::write(disk.path().join("gap"), vec![1; 3 * MIB]).unwrap();
    hog(&disk.path().join("hog"));
    fs::remove_file(disk.path().join("gap")).unwrap();
    wait_until_low(&mut store);
    (store, history, large, tiny)
}

#[test]
fn deleting_goes_on_while_a_compaction_has_no_room_and_then_gives_it_some() {
    let disk = Mounted::tmpfs(256 * MIB);
    let (mut store, mut history, large, tiny) = with_no_room_to_compact(&disk);
    let tables = || files(&disk.path(), "index", ".sst").len();
    // The index would stop all writes at 21 tables.
    for &file in &tiny[..20] {
        history.remove(file);
        store.digest(&history);
        store.checkpoint();
    }
    assert!(tables() > 21, "a compaction has had room");
    history.remove(large);
    store.digest(&history);
    eventually(|| !store.service.space().low && tables() < 14);
    store.check(&history);
}

#[test]
fn a_store_stops_although_its_checkpoints_are_behind_a_compaction_that_has_no_room() {
    let disk = Mounted::tmpfs(256 * MIB);
    let (mut store, mut history, _, tiny) = with_no_room_to_compact(&disk);
    for &file in &tiny[..8] {
        history.remove(file);
        store.digest(&history);
        store.checkpoint();
    }
    history.remove(tiny[8]);
    store.submit(&history);
    let stop = std::thread::spawn(|| store.service.shutdown());
    eventually(|| stop.is_finished());
}

/// Replaces the contents of a file `rounds` times, at a pace that the store can keep.
fn overwrite(store: &mut Store, history: &mut History, rounds: usize) {
    for _ in 0..rounds {
        let file = history.create(Kind::File);
        (0..16).for_each(|_| history.append(file, 64 << 10));
        store.digest(history);
        history.remove(file);
        store.digest(history);
        store.checkpoint();
    }
}

#[test]
fn a_snapshot_does_not_keep_what_was_written_after_it() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    overwrite(&mut store, &mut history, 1);
    let snapshot = store.service.snapshots().take(VOLUME).unwrap();
    overwrite(&mut store, &mut history, 100);
    assert!(snapshot.is_some());
    eventually(|| store.service.space().available > 20 << 20);
}

#[test]
fn an_export_whose_snapshot_fills_the_disk_is_ended() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let files = fill(&mut store, &mut history, 50_000);
    store.service.submit(StoreJob::BeginExport(ExportId(1), VOLUME, Wanted::default()));
    for file in files {
        history.remove(file);
        let file = history.create(Kind::File);
        history.append(file, 50_000);
    }
    store.digest(&history);
    store.wait_for(&StoreEvent::ExportFailed(ExportId(1)));
    store.check(&history);
}

#[test]
fn segments_are_cleaned_while_one_snapshot_follows_another() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let files = fill(&mut store, &mut history, 8000);
    let snapshots = store.service.snapshots();
    let mut open = snapshots.take(VOLUME).unwrap();
    for &file in files.iter().filter(|file| file.0 % 3 > 0) {
        history.remove(file);
    }
    store.digest(&history);
    eventually(|| {
        open = snapshots.take(VOLUME).unwrap();
        store.service.space().available > 12 << 20
    });
    assert!(open.is_some());
    store.check(&history);
}

#[test]
fn jobs_wait_out_a_disk_with_no_room_at_all_and_lose_nothing() {
    let disk = Mounted::tmpfs(48 * MIB);
    let (mut store, mut history) = (Store::start(&disk.path()), History::default());
    let file = history.create(Kind::File);
    history.append(file, 100_000);
    store.digest(&history);

    let (ballast, hoard) = (disk.path().join("shared/ballast"), disk.path().join("hog"));
    fs::remove_file(disk.path().join("shared/reserve")).unwrap();
    hog(&hoard);
    // The warning may be from a look taken while the disk was filling, which kept the ballast.
    wait_until_low(&mut store);
    eventually(|| !ballast.exists());
    // Its name goes before its blocks do. A job looks at the disk too, and so waits for both.
    store.service.submit(StoreJob::Digest(VOLUME, Vec::new()));
    store.wait_for(&StoreEvent::Digested(VOLUME, history.records[1].position));
    hog(&hoard);
    store.service.submit(StoreJob::Checkpoint);
    eventually(|| store.service.counters().waits_for_room > 0);
    history.append(file, 100_000);
    store.submit(&history);
    history.check(&store.reader, 2);

    fs::remove_file(hoard).unwrap();
    store.wait(|event| matches!(event, StoreEvent::Checkpointed(_)));
    store.wait_for(&StoreEvent::Digested(VOLUME, history.records[2].position));
    store.checkpoint();
    eventually(|| ballast.exists());
    drop(store);

    let store = Store::start(&disk.path());
    assert_eq!(store.submitted, 3);
    store.check(&history);
}

#[test]
fn a_copy_with_no_room_for_both_states_catches_up_by_forfeiting_the_old() {
    let (disk, other) = (Mounted::tmpfs(48 * MIB), tempfile::tempdir().unwrap());
    let (mut behind, mut history) = (Store::start(&disk.path()), History::default());
    let files = fill(&mut behind, &mut history, 50_000);
    let since = history.end();
    for file in files {
        history.remove(file);
        let file = history.create(Kind::File);
        history.append(file, 50_000);
    }
    let mut source = Store::start(other.path());
    source.digest(&history);
    behind.import_from(&mut source, Wanted { since, ..Wanted::default() });
    behind.check(&history);
}

/// Fetches old bytes until the thin copy wants no more, and says why.
fn backfill(thin: &mut Store, source: &mut Store) -> Lack {
    let mut supply = None;
    loop {
        thin.service.submit(StoreJob::Backfill(VOLUME, supply.take(), MIB));
        let event = thin.wait(|event| matches!(event, StoreEvent::Backfilled(..)));
        let StoreEvent::Backfilled(_, lack, _) = event else { unreachable!() };
        let Lack::Bytes(request) = lack else { return lack };
        source.service.submit(StoreJob::ReadOldBytes(VOLUME, ExportId(1), request));
        let event = source.wait(|event| matches!(event, StoreEvent::PatchRead(..)));
        let StoreEvent::PatchRead(_, _, patch) = event else { unreachable!() };
        supply = patch.map(Supply::Patch);
    }
}

#[test]
fn a_thin_copy_fetches_no_old_bytes_that_would_leave_its_disk_low() {
    let (disk, other) = (Mounted::tmpfs(48 * MIB), tempfile::tempdir().unwrap());
    let (mut thin, mut source) = (Store::start(&disk.path()), Store::start(other.path()));
    let mut history = History::default();
    let files: Vec<_> = (0..60).map(|_| history.create(Kind::File)).collect();
    for &file in &files {
        history.append(file, 1_000_000);
    }
    source.digest(&history);
    thin.import_from(&mut source, Wanted { horizon: history.end(), ..Wanted::default() });
    thin.unstage();
    assert_eq!(backfill(&mut thin, &mut source), Lack::Room);
    assert!(!thin.service.space().low && thin.service.counters().waits_for_room == 0);

    for &file in &files[..55] {
        history.remove(file);
    }
    thin.digest(&history);
    thin.checkpoint();
    eventually(|| backfill(&mut thin, &mut source) == Lack::Nothing);
    drop(thin);
    Store::start(&disk.path()).check(&history);
}
