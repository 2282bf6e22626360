//! Thin copies, which have every row of a volume and only the bytes from after their horizon.

mod support;

use bytes::Bytes;
use emberfs_store::{Difference, Medium, MemoryMedium, Scrub, Worker};
use emberfs_types::{
    Block, Chunk, Damage, ExportId, Index, InodeId, Kind, Lack, Patch, Query, Reading, ResumePoint,
    StoreEvent, StoreJob, StoredCopy, Supply, Wanted,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use support::{History, VOLUME, export, unstage};

fn digest(history: &History) -> Worker {
    let mut worker = Worker::open(MemoryMedium::new()).unwrap();
    worker.run(history.after(Index(0)));
    worker
}

fn stored(copy: &Worker) -> StoredCopy {
    copy.stored().get(&VOLUME).copied().unwrap_or_default()
}

fn stage(copy: &mut Worker, chunks: &[Chunk]) {
    for chunk in chunks {
        let events = copy.run(StoreJob::Import(VOLUME, chunk.clone()));
        assert!(matches!(events[..], [StoreEvent::Imported(..)]), "{events:?}");
    }
}

fn import(copy: &mut Worker, source: &mut Worker, wanted: Wanted) {
    stage(copy, &export(source, wanted));
    while unstage(copy) {}
}

fn thin_copy_of(source: &mut Worker, horizon: Index) -> (MemoryMedium, Worker) {
    let disk = MemoryMedium::new();
    let mut thin = Worker::open(disk.clone()).unwrap();
    import(&mut thin, source, Wanted { horizon, ..Wanted::default() });
    (disk, thin)
}

fn refuses(source: &mut Worker, wanted: Wanted) -> bool {
    source.run(StoreJob::BeginExport(ExportId(1), VOLUME, wanted));
    source.run(StoreJob::Export(ExportId(1), usize::MAX)) == [StoreEvent::ExportFailed(ExportId(1))]
}

fn read(copy: &Worker, inode: InodeId, offset: u64, len: u32) -> Result<Reading, Damage> {
    copy.reader().fetch_cold(VOLUME, &Query::Bytes { inode, offset, len })
}

/// An old message and a new one in one file, and the horizon between them.
fn mailbox() -> (History, InodeId, Index, Worker) {
    let mut history = History::default();
    let file = history.create(Kind::File);
    history.append(file, 200_000);
    let (horizon, mut full) = (history.end(), digest(&history));
    history.append(file, 5000);
    full.run(history.after(horizon));
    (history, file, horizon, full)
}

#[test]
fn a_thin_copy_brings_any_copy_that_has_reached_its_horizon_up_to_date() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut history = History::random(&mut rng, 60);
        let (horizon, mut full) = (history.end(), digest(&history));
        history.grow(&mut rng, seed as usize % 3 * 10);
        let (since, mut behind) = (history.end(), digest(&history));
        history.grow(&mut rng, 20);
        full.run(history.after(horizon));
        full.set_chunk_bytes(rng.random_range(1..100_000));
        let (disk, mut thin) = thin_copy_of(&mut full, horizon);
        for _ in 0..3 {
            let known = history.end();
            history.grow(&mut rng, 20);
            full.run(history.after(known));
            if rng.random() {
                thin.run(history.ahead_of(horizon, known));
            } else {
                import(&mut thin, &mut full, Wanted { since: known, horizon, ..Wanted::default() });
            }
        }

        let mut thin = Worker::open(disk).unwrap();
        assert_eq!((stored(&thin).horizon, thin.scrub_all()), (horizon, Vec::new()));
        import(&mut behind, &mut thin, Wanted { since, ..Wanted::default() });
        history.check(&behind.reader(), history.records.len());
        assert_eq!(stored(&behind).horizon, Index(0));
    }
}

#[test]
fn old_bytes_are_not_sent_and_are_neither_a_hole_nor_damage() {
    let (mut history, file, horizon, mut full) = mailbox();
    let chunks = export(&mut full, Wanted { horizon, ..Wanted::default() });
    assert!(chunks.iter().map(|chunk| chunk.body.len()).sum::<usize>() < 6000);
    let (_, mut thin) = thin_copy_of(&mut full, horizon);

    let known = history.end();
    history.write(file, 70_000, 100);
    for copy in [&mut thin, &mut full] {
        copy.run(history.after(known));
    }
    for (offset, len) in [(200_000, 5000), (70_000, 100)] {
        assert_eq!(read(&thin, file, offset, len), Ok(read(&full, file, offset, len).unwrap()));
    }
    for (offset, len) in [(0, 1), (199_999, 2), (69_999, 2), (70_099, 2)] {
        assert_eq!(read(&thin, file, offset, len), Err(Damage::Unavailable(VOLUME)));
    }
    let suspect = Block { inode: file, start: 0, end: 205_000 };
    let events = thin.run(StoreJob::Repair(VOLUME, vec![suspect], None));
    assert!(matches!(&events[..], [StoreEvent::Inspected(_, report)] if report.blocks.is_empty()));
}

#[test]
fn a_thin_copy_exports_only_to_one_that_needs_no_older_bytes() {
    let (_, file, horizon, mut full) = mailbox();
    let (_, mut thin) = thin_copy_of(&mut full, horizon);
    let below = Index(horizon.0 - 1);
    assert!(refuses(&mut thin, Wanted::default()));
    assert!(refuses(&mut thin, Wanted { since: below, ..Wanted::default() }));
    assert!(refuses(&mut thin, Wanted { horizon: below, ..Wanted::default() }));
    assert!(refuses(&mut thin, Wanted { since: below, horizon, ..Wanted::default() }));

    let (_, next) = thin_copy_of(&mut thin, horizon);
    assert_eq!(read(&next, file, 200_000, 5000), read(&full, file, 200_000, 5000));
    assert_eq!(stored(&next).horizon, horizon);
}

#[test]
fn a_copy_that_catches_up_gets_every_byte_although_its_seat_is_thin() {
    let (history, _, since, mut full) = mailbox();
    let mut behind = Worker::open(MemoryMedium::new()).unwrap();
    behind.run(StoreJob::Digest(VOLUME, history.records[..since.0 as usize].to_vec()));
    import(&mut behind, &mut full, Wanted { since, horizon: history.end(), ..Wanted::default() });
    history.check(&behind.reader(), history.records.len());
    assert_eq!(stored(&behind).horizon, Index(0));
}

#[test]
fn a_thin_copy_says_that_it_lacks_an_old_block_and_supplies_a_new_one() {
    let (_, file, horizon, mut full) = mailbox();
    let (_, mut thin) = thin_copy_of(&mut full, horizon);
    for (last, is_supplied) in [(false, false), (true, true)] {
        let (disk, mut hurt) = thin_copy_of(&mut full, Index(0));
        let blocks = disk.stored_blocks(VOLUME);
        let (block, address) = if last { blocks[blocks.len() - 1] } else { blocks[0] };
        assert_eq!(block.inode, file);
        disk.flip(address);
        let Some(StoreEvent::Inspected(_, report)) =
            hurt.run(StoreJob::Repair(VOLUME, vec![block], None)).pop()
        else {
            panic!("no report")
        };
        let answer = thin.run(StoreJob::ReadPatch(VOLUME, ExportId(1), report.request));
        let [StoreEvent::PatchRead(.., Some(Patch { body, .. }))] = &answer[..] else {
            panic!("no answer: {answer:?}")
        };
        assert_eq!(!body.is_empty(), is_supplied);
    }
}

#[test]
fn a_thin_copy_is_full_only_once_an_import_of_everything_is_whole() {
    let (history, _, horizon, mut full) = mailbox();
    let (disk, mut thin) = thin_copy_of(&mut full, horizon);
    full.set_chunk_bytes(30_000);
    let chunks = export(&mut full, Wanted::default());
    stage(&mut thin, &chunks[..chunks.len() - 1]);
    assert_eq!(stored(&Worker::open(disk.clone()).unwrap()).horizon, horizon);
    stage(&mut thin, &chunks[chunks.len() - 1..]);
    while unstage(&mut thin) {}
    assert_eq!(stored(&Worker::open(disk).unwrap()).horizon, Index(0));
    history.check(&thin.reader(), history.records.len());
}

#[test]
fn a_full_import_that_continues_a_thin_one_gives_a_thin_copy() {
    let (history, _, horizon, mut full) = mailbox();
    full.set_chunk_bytes(1);
    for is_discarded in [false, true] {
        let disk = MemoryMedium::new();
        let resume = Some(ResumePoint::default());
        let chunks = export(&mut full, Wanted { horizon, resume, ..Wanted::default() });
        stage(&mut Worker::open(disk.clone()).unwrap(), &chunks[..3]);

        let mut copy = Worker::open(disk).unwrap();
        while is_discarded && unstage(&mut copy) {}
        let resume = stored(&copy).resume.or(resume);
        import(&mut copy, &mut full, Wanted { resume, ..Wanted::default() });
        assert_eq!(stored(&copy).horizon, if is_discarded { Index(0) } else { horizon });
        if is_discarded {
            history.check(&copy.reader(), history.records.len());
        }
    }
}

#[test]
fn a_copy_that_gives_up_its_state_for_a_thin_import_stays_thin_after_a_catch_up() {
    let (history, _, horizon, mut full) = mailbox();
    let mut copy = digest(&history);
    full.set_chunk_bytes(1);
    stage(&mut copy, &export(&mut full, Wanted { horizon, ..Wanted::default() })[..3]);
    copy.run(StoreJob::Forfeit(VOLUME));
    while unstage(&mut copy) {}
    import(&mut copy, &mut full, Wanted { since: history.end(), ..Wanted::default() });
    assert_eq!(stored(&copy).horizon, horizon);
}

#[test]
fn a_new_copy_that_has_forfeited_stages_no_more_rows_and_survives_a_crash_at_any_chunk() {
    let (mut imported, mut bypassed) = (0, 0);
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut history = History::random(&mut rng, 80);
        let (mut full, disk) = (digest(&history), MemoryMedium::new());
        let mut copy = Worker::open(disk.clone()).unwrap();
        full.set_chunk_bytes(rng.random_range(1..2000));
        let wanted = Wanted { resume: Some(ResumePoint::default()), ..Wanted::default() };
        let chunks = export(&mut full, wanted);
        let staged_batches = || disk.keys().iter().filter(|key| key[0] == b's').count();
        for chunk in &chunks[..rng.random_range(chunks.len() / 2..chunks.len())] {
            copy.run(StoreJob::Forfeit(VOLUME));
            stage(&mut copy, std::slice::from_ref(chunk));
            (imported, bypassed) = (imported + 1, bypassed + usize::from(staged_batches() == 0));
            if rng.random_bool(0.3) {
                disk.sync();
            }
        }

        disk.crash();
        let (mut copy, known) = (Worker::open(disk).unwrap(), history.end());
        history.grow(&mut rng, 20);
        full.run(history.after(known));
        let resume = stored(&copy).resume.or(wanted.resume);
        import(&mut copy, &mut full, Wanted { resume, ..wanted });
        history.check(&copy.reader(), history.records.len());
        assert_eq!(copy.scrub_all(), []);
    }
    // Each import's first chunk is staged, and so are those with metadata.
    assert!(2 * bypassed > imported, "{bypassed} of {imported}");
}

#[test]
fn a_thin_copy_that_imports_everything_keeps_the_last_sound_version_of_its_bytes() {
    let mut history = History::default();
    let file = history.create(Kind::File);
    history.append(file, 1000);
    let (horizon, mut full) = (history.end(), digest(&history));
    history.append(file, 1000);
    full.run(history.after(horizon));
    let known = history.clone();
    // The source has merged those bytes with later ones, so the thin copy cannot mend them.
    history.append(file, 1000);
    for (damaged, is_withheld) in [(0, false), (1, true)] {
        let disk = MemoryMedium::new();
        let mut source = Worker::open(disk.clone()).unwrap();
        let old = known.records[..horizon.0 as usize].to_vec();
        source.run(StoreJob::DigestAhead(VOLUME, old, Index(0)));
        source.run(history.ahead_of(Index(0), horizon));
        let (block, mut address) = disk.stored_blocks(VOLUME)[damaged];
        address.offset += block.end - block.start - 1;
        disk.flip(address);

        let (_, mut thin) = thin_copy_of(&mut full, horizon);
        let chunk = export(&mut source, Wanted::default()).remove(0);
        let events = thin.run(StoreJob::Import(VOLUME, chunk));
        assert_eq!(matches!(events[..], [StoreEvent::ImportWithheld(..)]), is_withheld);
        while unstage(&mut thin) {}
        assert_eq!(read(&thin, file, 1000, 1000), Ok(read(&full, file, 1000, 1000).unwrap()));
    }
}

#[test]
fn a_scrub_compares_a_thin_copy_by_its_rows() {
    let scrub = |disk: &MemoryMedium| {
        Scrub::take(&disk.snapshot(), VOLUME, |_| true, drop).unwrap().unwrap()
    };
    let (mut history, file, horizon, mut source) = mailbox();
    let (full_disk, mut full) = thin_copy_of(&mut source, Index(0));
    let (thin_disk, mut thin) = thin_copy_of(&mut source, horizon);
    assert!(scrub(&thin_disk).is_thin() && !scrub(&full_disk).is_thin());
    assert_eq!(scrub(&thin_disk).differences(&scrub(&full_disk)), []);

    // The inodes stay the same, and only the holes differ.
    let (known, mut other) = (history.end(), history.clone());
    history.punch(file, 100, 200);
    other.punch(file, 100, 201);
    full.run(history.after(known));
    thin.run(other.after(known));
    assert_eq!(scrub(&full_disk).differences(&scrub(&thin_disk)), [Difference::File(file)]);
}

fn backfill(thin: &mut Worker, supply: Option<Supply>, bytes: usize) -> (Lack, Vec<Block>) {
    match &thin.run(StoreJob::Backfill(VOLUME, supply, bytes))[..] {
        [StoreEvent::Backfilled(_, lack, damaged)] => (lack.clone(), damaged.clone()),
        events => panic!("{events:?}"),
    }
}

fn old_bytes(source: &mut Worker, request: &Bytes) -> Patch {
    match source.run(StoreJob::ReadOldBytes(VOLUME, ExportId(1), request.clone())).pop() {
        Some(StoreEvent::PatchRead(_, _, Some(patch))) => patch,
        event => panic!("{event:?}"),
    }
}

#[test]
fn a_thin_copy_becomes_whole_from_old_and_repeated_patches_while_it_digests_and_crashes() {
    for seed in 0..100 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut history = History::random(&mut rng, 80);
        let (horizon, mut full) = (history.end(), digest(&history));
        let (disk, mut thin) = thin_copy_of(&mut full, horizon);
        thin.run(StoreJob::Checkpoint);
        let mut patches = Vec::new();
        loop {
            let supply = patches.get(rng.random_range(0..=patches.len())).or(patches.last());
            let supply = supply.cloned().map(Supply::Patch);
            match backfill(&mut thin, supply, rng.random_range(1..50_000)).0 {
                Lack::Bytes(request) => {
                    patches.drain(..patches.len().saturating_sub(1));
                    patches.push(old_bytes(&mut full, &request));
                }
                Lack::Nothing => break,
                Lack::Unknown | Lack::Room => {}
            }
            assert_eq!(stored(&thin).horizon, horizon);
            history.grow(&mut rng, 2);
            if rng.random_ratio(1, 8) {
                disk.crash();
                thin = Worker::open(disk.clone()).unwrap();
            }
            thin.run(history.after(stored(&thin).digested.index));
            if rng.random() {
                full.run(history.after(stored(&full).digested.index));
                thin.run(StoreJob::Checkpoint);
            }
        }
        disk.crash();
        let thin = Worker::open(disk).unwrap();
        assert_eq!((stored(&thin).horizon, thin.scrub_all()), (Index(0), Vec::new()));
        history.check(&thin.reader(), history.records.len());
    }
}

#[test]
fn old_bytes_are_not_taken_from_beyond_the_copy_or_from_before_its_horizon() {
    let mut history = History::default();
    let file = history.create(Kind::File);
    history.append(file, 5000);
    let mut before = digest(&history);
    history.write(file, 0, 5000);
    let (horizon, mut full) = (history.end(), digest(&history));
    let (_, mut thin) = thin_copy_of(&mut full, horizon);
    history.write(file, 0, 5000);
    full.run(history.after(horizon));
    let (Lack::Bytes(request), _) = backfill(&mut thin, None, 1 << 20) else { panic!() };
    for source in [&mut before, &mut full] {
        let supply = Supply::Patch(old_bytes(source, &request));
        assert_eq!(backfill(&mut thin, Some(supply), 1 << 20).0, Lack::Bytes(request.clone()));
    }
}

#[test]
fn old_bytes_that_no_copy_has_become_damage_unless_they_have_been_overwritten() {
    let (mut history, file, horizon, mut full) = mailbox();
    let (disk, mut thin) = thin_copy_of(&mut full, horizon);
    let (Lack::Bytes(request), _) = backfill(&mut thin, None, 1 << 20) else { panic!() };
    let known = history.end();
    history.write(file, 70_000, 100);
    for copy in [&mut thin, &mut full] {
        copy.run(history.after(known));
    }
    let (_, damaged) = backfill(&mut thin, Some(Supply::Nowhere(request)), 1 << 20);
    assert_eq!(damaged.iter().map(|it| it.end - it.start).sum::<u64>(), 199_900);
    assert_eq!(backfill(&mut thin, None, 1 << 20).0, Lack::Nothing);

    disk.crash();
    let mut thin = Worker::open(disk).unwrap();
    assert!(stored(&thin).has_suspect_blocks);
    assert!(matches!(read(&thin, file, 0, 10), Err(Damage::Block(..))));
    assert_eq!(read(&thin, file, 70_000, 100), read(&full, file, 70_000, 100));
    let events = thin.run(StoreJob::Repair(VOLUME, Vec::new(), None));
    let [StoreEvent::Inspected(_, report)] = &events[..] else { panic!("{events:?}") };
    thin.run(StoreJob::Repair(VOLUME, Vec::new(), Some(old_bytes(&mut full, &report.request))));
    history.check(&thin.reader(), history.records.len());
}
