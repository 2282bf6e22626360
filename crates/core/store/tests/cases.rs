//! What random histories are too small or too kind to show: size, damage and bad chunks.

mod support;

use emberfs_store::{Address, Batch, Gap, Medium, MemoryMedium, OpenError, Worker};
use emberfs_types::{
    Block, Chunk, Cookie, Damage, DamageReport, Epoch, ExportId, Index, InodeId, Kind, Name, Query,
    ResumePoint, StoreEvent, StoreJob, Wanted,
};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use support::{History, VOLUME, export, unstage};

/// A copy of the history as it now stands.
fn copy_of(history: &History) -> (MemoryMedium, Worker) {
    let disk = MemoryMedium::new();
    let mut worker = Worker::open(disk.clone()).unwrap();
    worker.run(history.after(Index(0)));
    (disk, worker)
}

fn since(since: Index) -> Wanted {
    Wanted { since, ..Wanted::default() }
}

/// An import that goes on although the source's damage replaces sound data. `lagging.rs` tests the refusal.
fn import_job(chunk: Chunk) -> StoreJob {
    StoreJob::Import(VOLUME, Chunk { is_loss_accepted: true, ..chunk })
}

/// Whether a chunk is accepted. If its import ends with it, either way, that is unstaged.
fn takes(worker: &mut Worker, chunk: &Chunk) -> bool {
    let is_taken = match worker.run(import_job(chunk.clone()))[..] {
        [StoreEvent::Imported(..)] => true,
        [StoreEvent::ImportFailed(..)] => false,
        ref other => panic!("{other:?}"),
    };
    while (chunk.last || !is_taken) && unstage(worker) {}
    is_taken
}

fn one_file(len: usize) -> (History, InodeId) {
    let mut history = History::default();
    let file = history.create(Kind::File);
    history.append(file, len);
    (history, file)
}

fn name(number: u32) -> Name {
    Name::new(number.to_string().as_bytes()).unwrap()
}

#[test]
fn small_appends_in_one_digest_become_one_extent() {
    let (mut history, file) = one_file(100);
    for _ in 0..99 {
        history.append(file, 100);
    }
    assert_eq!(copy_of(&history).0.usage(), (5, 10_000));
}

#[test]
fn a_sparse_file_costs_only_what_is_written() {
    let (mut history, file) = one_file(1000);
    history.write(file, 1 << 60, 1000);
    let (disk, mut source) = copy_of(&history);
    assert_eq!(disk.usage(), (6, 2000));

    let mut behind = Worker::open(MemoryMedium::new()).unwrap();
    assert!(export(&mut source, since(Index(0))).iter().all(|chunk| takes(&mut behind, chunk)));
    let mut bytes = [0; 1002];
    behind.reader().read(VOLUME, file, (1 << 60) - 1, &mut bytes).unwrap();
    assert!(bytes[0] == 0 && !bytes[1..1001].contains(&0) && bytes[1001] == 0);
}

#[test]
fn removing_thousands_of_rows_at_once_spares_their_neighbours() {
    let mut history = History::default();
    let [file, dir, doomed_file, doomed_dir] =
        [Kind::File, Kind::Directory, Kind::File, Kind::Directory].map(|kind| history.create(kind));
    let doomed: Vec<_> = (0..1500).map(|_| history.create(Kind::File)).collect();
    history.create(Kind::File);
    for number in 0..3000 {
        history.write(file, u64::from(number) * 700, 600);
        history.write(doomed_file, u64::from(number) * 700, 600);
        history.link(dir, name(number), file);
        history.link(doomed_dir, name(number), file);
    }
    let ((disk, mut source), (behind_disk, mut behind)) = (copy_of(&history), copy_of(&history));
    let start = history.end();

    history.punch(file, 1000, 2_000_000);
    for number in 10..3000 {
        history.unlink(dir, name(number));
    }
    for inode in [doomed_file, doomed_dir].into_iter().chain(doomed) {
        history.remove(inode);
    }
    source.run(history.after(start));
    assert!(export(&mut source, since(start)).iter().all(|chunk| takes(&mut behind, chunk)));

    history.check(&source.reader(), history.records.len());
    history.check(&behind.reader(), history.records.len());
    assert_eq!(disk.usage(), behind_disk.usage());
}

#[test]
fn an_export_moves_little_more_than_the_blocks_that_changed() {
    const BLOCK: usize = 4096;
    let mut history = History::default();
    let files: Vec<_> = (0..16).map(|_| history.create(Kind::File)).collect();
    for &file in &files {
        history.append(file, 256 * BLOCK);
    }
    let ((_, mut source), (_, mut behind)) = (copy_of(&history), copy_of(&history));
    let start = history.end();

    let mut rng = SmallRng::seed_from_u64(1);
    let mut changed = std::collections::BTreeSet::new();
    for _ in 0..500 {
        let (file, block) = (files[rng.random_range(0..16)], rng.random_range(0..256));
        history.write(file, (block * BLOCK) as u64, BLOCK);
        changed.insert((file, block));
    }
    source.run(history.after(start));

    let chunks = export(&mut source, since(start));
    let moved: usize = chunks.iter().map(|chunk| chunk.body.len()).sum();
    assert!(moved < changed.len() * BLOCK * 101 / 100, "{moved} bytes moved");
    assert!(chunks.iter().all(|chunk| chunk.body.len() < 1200 << 10 && takes(&mut behind, chunk)));
    history.check(&behind.reader(), history.records.len());
}

/// Has `hurt` ask `source` for what it lacks, once. Returns what it still lacks.
fn repair(hurt: &mut Worker, source: &mut Worker) -> DamageReport {
    let found = hurt.scrub();
    repair_found(found, hurt, source)
}

fn repair_found(found: Vec<StoreEvent>, hurt: &mut Worker, source: &mut Worker) -> DamageReport {
    let blocks = found.into_iter().filter_map(|event| match event {
        StoreEvent::Damaged(Damage::Block(_, block)) => Some(block),
        _ => None,
    });
    let blocks: Vec<_> = blocks.collect();
    let mut inspect = |patch| match hurt.run(StoreJob::Repair(VOLUME, blocks.clone(), patch)).pop()
    {
        Some(StoreEvent::Inspected(_, report)) => *report,
        other => panic!("{other:?}"),
    };
    let request = inspect(None).request;
    let answer = source.run(StoreJob::ReadPatch(VOLUME, ExportId(1), request)).pop();
    let Some(StoreEvent::PatchRead(.., patch)) = answer else { panic!("{answer:?}") };
    let report = inspect(patch);
    hurt.run(StoreJob::FlushPatches(VOLUME));
    report
}

fn is_sound(report: &DamageReport) -> bool {
    report.blocks.is_empty() && !report.has_lost_rows
}

#[test]
fn a_damaged_file_stays_refused_through_overwrites_until_it_is_repaired() {
    for len in [300, 30_000] {
        let (mut history, file) = one_file(len);
        let ((_, mut source), (disk, mut hurt)) = (copy_of(&history), copy_of(&history));
        assert!(disk.damage_file(VOLUME, file));

        let start = history.end();
        history.write(file, 100, 100);
        assert_eq!(hurt.run(history.after(start)), source.run(history.after(start)));
        assert_eq!(hurt.reader().read(VOLUME, file, 100, &mut [0; 100]), Ok(()));
        let damage = Damage::Block(VOLUME, Block { inode: file, start: 200, end: 201 });
        assert_eq!(hurt.reader().read(VOLUME, file, 199, &mut [0; 2]), Err(damage));

        assert!(is_sound(&repair(&mut hurt, &mut source)));
        history.check(&hurt.reader(), history.records.len());
        assert_eq!(hurt.scrub(), []);
    }
}

#[test]
fn copies_that_are_damaged_side_by_side_repair_each_other() {
    let (history, file) = one_file(20_000);
    let [mut a, mut b] = [4095, 4096].map(|offset| {
        let (disk, worker) = copy_of(&history);
        disk.flip(Address { offset, ..disk.stored_blocks(VOLUME)[0].1 });
        worker
    });
    assert!(a.reader().read(VOLUME, file, 0, &mut [0]).is_err());
    assert_eq!(a.reader().read(VOLUME, file, 4096, &mut [0; 15_000]), Ok(()));
    assert!(is_sound(&repair(&mut a, &mut b)) && is_sound(&repair(&mut b, &mut a)));
    for copy in [a, b] {
        history.check(&copy.reader(), history.records.len());
    }
}

#[test]
fn a_patch_of_another_position_is_not_applied() {
    let (mut history, file) = one_file(1000);
    let (disk, mut hurt) = copy_of(&history);
    assert!(disk.damage_file(VOLUME, file));
    history.write(file, 0, 1000);
    assert!(!is_sound(&repair(&mut hurt, &mut copy_of(&history).1)));
}

#[test]
fn an_export_copies_what_is_sound_and_never_serves_the_rest() {
    for len in [300, 3000] {
        let (mut history, file) = one_file(len);
        history.write(file, 100_000, 1000);
        let (disk, mut source) = copy_of(&history);
        assert!(disk.damage_file(VOLUME, file));
        let chunks = export(&mut source, Wanted::default());
        let damage = |end| Damage::Block(VOLUME, Block { inode: file, start: 0, end });
        assert_eq!(chunks[0].damaged, [damage(len as u64)]);

        let mut behind = Worker::open(MemoryMedium::new()).unwrap();
        assert!(chunks.iter().all(|chunk| takes(&mut behind, chunk)));
        let read = |worker: &Worker, offset| {
            let mut bytes = [0; 100];
            worker.reader().read(VOLUME, file, offset, &mut bytes).map(|()| bytes)
        };
        assert_eq!(read(&behind, 0), Err(damage(100)));
        assert_eq!(read(&behind, 100_000), Ok(read(&source, 100_000).unwrap()));
    }
}

/// Restarts a copy, and returns the damaged blocks that it knows of without a read or a scrub.
fn remembered_blocks(disk: &MemoryMedium) -> Vec<Block> {
    disk.crash();
    let mut worker = Worker::open(disk.clone()).unwrap();
    if !worker.stored()[&VOLUME].has_suspect_blocks {
        return Vec::new();
    }
    while unstage(&mut worker) {}
    match worker.run(StoreJob::Repair(VOLUME, Vec::new(), None)).pop() {
        Some(StoreEvent::Inspected(_, report)) => report.blocks,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_copy_remembers_every_damaged_block_that_it_has_imported_until_the_last_is_gone() {
    let mut history = History::default();
    let files: Vec<_> = (0..1100).map(|_| history.create(Kind::File)).collect();
    for &file in &files {
        history.append(file, 600);
    }
    let (source_disk, mut source) = copy_of(&history);
    assert!(files.iter().all(|&file| source_disk.damage_file(VOLUME, file)));
    let disk = MemoryMedium::new();
    let mut heir = Worker::open(disk.clone()).unwrap();
    for chunk in export(&mut source, Wanted::default()) {
        heir.run(StoreJob::Import(VOLUME, chunk));
        heir.run(StoreJob::Repair(VOLUME, Vec::new(), None));
    }
    assert_eq!(remembered_blocks(&disk).len(), 1024);

    let (&last, others) = files.split_last().unwrap();
    for (removed, left) in
        [(others, vec![Block { inode: last, start: 0, end: 600 }]), (&[last], vec![])]
    {
        let (start, mut heir) = (history.end(), Worker::open(disk.clone()).unwrap());
        for &file in removed {
            history.remove(file);
        }
        heir.run(history.after(start));
        disk.sync();
        assert_eq!(remembered_blocks(&disk), left);
    }
    assert!(!Worker::open(disk).unwrap().stored()[&VOLUME].has_suspect_blocks);
}

#[test]
fn a_copy_remembers_a_block_that_it_could_not_repair_until_it_is_erased() {
    let (history, file) = one_file(1000);
    let [(disk, mut hurt), (other_disk, mut other)] = [(); 2].map(|()| copy_of(&history));
    assert!(disk.damage_file(VOLUME, file) && other_disk.damage_file(VOLUME, file));
    repair(&mut hurt, &mut other);
    assert_eq!(remembered_blocks(&disk), [Block { inode: file, start: 0, end: 1000 }]);
    hurt.run(StoreJob::Erase(VOLUME, history.end(), InodeId(0)));
    assert_eq!(disk.usage(), (3, 0));
}

/// Every answer of `hurt` is an error, or that of `sound`.
fn assert_never_wrong(hurt: &Worker, sound: &Worker) {
    let mut queries = vec![Query::Meta];
    for inode in (0..200).map(InodeId) {
        queries.extend([
            Query::Inode(inode),
            Query::List { dir: inode, after: Cookie::START, limit: 1000 },
        ]);
        let offsets = [0, 700, 5000, 70_000].into_iter();
        queries.extend(offsets.map(|offset| Query::Bytes { inode, offset, len: 3000 }));
        let names = sound.reader().list(VOLUME, inode, Cookie::START, 1000).unwrap();
        queries.extend(names.into_iter().map(|(name, _)| Query::Entry { dir: inode, name }));
    }
    for query in queries {
        let [found, expected] = [hurt, sound].map(|copy| copy.reader().fetch(VOLUME, &query));
        assert!(found == expected || found == Err(Damage::Rows(VOLUME)), "{query:?}");
    }
}

#[test]
fn lost_rows_are_never_taken_for_absent_through_digests_and_imports_and_are_repaired() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let history = History::random(rng, 200);
        let [early, middle] = [50, 120].map(|count| {
            let disk = MemoryMedium::new();
            let digest = StoreJob::Digest(VOLUME, history.records[..count].to_vec());
            Worker::open(disk.clone()).unwrap().run(digest);
            disk
        });
        let keys = middle.keys();
        let first = rng.random_range(0..keys.len() - 1);
        let before = keys.get(first + rng.random_range(1..10)).cloned();
        middle.lose_rows(&Gap { after: Some(keys[first].clone()), before }).unwrap();

        let (_, mut sound) = copy_of(&history);
        let [mut next_holder, mut hurt] =
            [&early, &middle].map(|disk| Worker::open(disk.clone()).unwrap());
        hurt.run(history.after(Index(120)));
        assert!(
            export(&mut hurt, since(Index(50))).iter().all(|chunk| takes(&mut next_holder, chunk))
        );
        for (disk, mut copy) in [(early, next_holder), (middle, hurt)] {
            assert_never_wrong(&copy, &sound);
            assert!((0..20).any(|_| is_sound(&repair(&mut copy, &mut sound))), "seed {seed}");
            history.check(&copy.reader(), history.records.len());
            copy.run(StoreJob::Erase(VOLUME, history.end(), InodeId(0)));
            assert_eq!(disk.usage(), (3, 0), "seed {seed} leaks");
        }
    }
}

/// A copy that has digested the first `count` records, and has then lost a few rows at random.
fn losing_rows(history: &History, count: usize, rng: &mut SmallRng) -> (MemoryMedium, Worker) {
    let disk = MemoryMedium::new();
    let digest = StoreJob::Digest(VOLUME, history.records[..count].to_vec());
    Worker::open(disk.clone()).unwrap().run(digest);
    let keys = disk.keys();
    let first = rng.random_range(1..keys.len() - 1);
    let before = keys.get(first + rng.random_range(1..30)).cloned();
    disk.lose_rows(&Gap { after: Some(keys[first].clone()), before }).unwrap();
    (disk.clone(), Worker::open(disk).unwrap())
}

#[test]
fn an_old_index_gives_lost_rows_back_and_undoes_no_later_change() {
    use emberfs_store::{Medium, Reread, Writer};

    for seed in 0..500 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let history = History::random(rng, 200);
        let [too_old, old] = [rng.random_range(1..120), 120].map(|end| {
            let disk = MemoryMedium::new();
            Worker::open(disk.clone()).unwrap().run(up_to(&history, Index(end)));
            disk
        });
        let (disk, _) = losing_rows(&history, 120, rng);
        let mut writer = Writer::open(disk.clone()).unwrap();
        writer.digest(VOLUME, &history.records[..rng.random_range(120..=200)]).unwrap();
        let [stale, rows] = [too_old, old]
            .map(|it| Reread::read(&disk.snapshot(), &it.snapshot(), VOLUME, seed as usize));
        assert!(stale.is_none(), "seed {seed}");
        // Digestion goes on while the old index is read.
        writer.digest(VOLUME, &history.records).unwrap();
        rows.map(|rows| writer.take_back(rows)).transpose().unwrap();

        assert!(!writer.stored()[&VOLUME].has_lost_rows, "seed {seed}");
        history.check(&writer.reader(), history.records.len());
        writer.erase(VOLUME, history.end(), InodeId(0)).unwrap();
        assert_eq!(disk.usage(), (3, 0), "seed {seed} leaks");
    }
}

/// Brings `behind` up to `source`, in chunks of any size.
fn import(behind: &mut Worker, source: &mut Worker, rng: &mut SmallRng) {
    let digested = behind.stored().remove(&VOLUME).unwrap_or_default().digested;
    source.set_chunk_bytes(1 << rng.random_range(0..20));
    assert!(export(source, since(digested.index)).iter().all(|chunk| takes(behind, chunk)));
}

/// One copy loses rows, a second inherits the loss, and the third imports from the second.
#[test]
fn the_last_sound_copy_of_some_rows_keeps_them_when_it_imports() {
    for seed in 0..300 {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, 120);
        let (loss, (_, mut last_sound)) = (history.end(), copy_of(&history));
        let (_, mut hurt) = losing_rows(&history, history.records.len(), rng);
        let mut heir = Worker::open(MemoryMedium::new()).unwrap();
        import(&mut heir, &mut hurt, rng);
        history.grow(rng, 80);
        assert_eq!(hurt.run(history.after(loss)), heir.run(history.after(loss)));

        import(&mut last_sound, if rng.random() { &mut heir } else { &mut hurt }, rng);
        assert!(!last_sound.stored()[&VOLUME].has_lost_rows, "seed {seed}");
        history.check(&last_sound.reader(), history.records.len());
        for mut copy in [hurt, heir] {
            assert!((0..20).any(|_| is_sound(&repair(&mut copy, &mut last_sound))), "seed {seed}");
            history.check(&copy.reader(), history.records.len());
        }
    }
}

/// The heir's own loss has a later stamp than the one that it inherits from the next staged batch.
#[test]
fn rows_that_are_lost_while_an_import_is_installed_do_not_bring_back_overwritten_bytes() {
    let lose_extents = |disk: &MemoryMedium| {
        let keys = disk.keys();
        let inode = keys.iter().rfind(|key| key[0] == b'v' && key[5] == b'i').cloned();
        disk.lose_rows(&Gap { after: inode, before: keys.last().cloned() }).unwrap();
        Worker::open(disk.clone()).unwrap()
    };
    let (mut history, file) = one_file(1000);
    let ((disk, _), (_, mut behind), loss) = (copy_of(&history), copy_of(&history), history.end());
    let mut hurt = lose_extents(&disk);
    (0..20).for_each(|number| history.write(file, number * 10_000, 1000));
    hurt.run(history.after(loss));

    let heir_disk = MemoryMedium::new();
    let mut heir = Worker::open(heir_disk.clone()).unwrap();
    hurt.set_chunk_bytes(1000);
    for chunk in export(&mut hurt, since(Index(0))) {
        heir.run(StoreJob::Import(VOLUME, chunk));
    }
    assert!(unstage(&mut heir));
    heir = lose_extents(&heir_disk);
    while unstage(&mut heir) {}

    assert!(export(&mut heir, since(loss)).iter().all(|chunk| takes(&mut behind, chunk)));
    let query = Query::Bytes { inode: file, offset: 0, len: 8 };
    let [found, expected] = [&behind, &hurt].map(|copy| copy.reader().fetch(VOLUME, &query));
    assert!(found.is_err() || found == expected, "{found:?} instead of {expected:?}");
}

#[test]
fn an_import_keeps_a_sound_block_that_the_source_merged_with_a_later_append_and_no_stale_one() {
    for (is_inherited, is_overwritten) in [(false, false), (true, false), (true, true)] {
        let (rng, (mut history, file)) = (&mut SmallRng::seed_from_u64(1), one_file(8192));
        let (_, mut behind) = copy_of(&history);
        history.append(file, 100);
        if is_overwritten {
            history.write(file, 5000, 1);
        }
        let (disk, mut source) = copy_of(&history);
        disk.flip(Address { offset: 4096, ..disk.stored_blocks(VOLUME)[0].1 });
        if is_inherited {
            let mut heir = Worker::open(MemoryMedium::new()).unwrap();
            import(&mut heir, &mut source, rng);
            source = heir;
        }
        import(&mut behind, &mut source, rng);
        if is_overwritten {
            assert!(behind.reader().read(VOLUME, file, 5000, &mut [0]).is_err());
        } else {
            assert!(is_sound(&repair(&mut source, &mut behind)));
            history.check(&source.reader(), history.records.len());
        }
    }
}

/// The block holds the end of one message, which the importer has, and a later one, which it lacks.
#[test]
fn an_import_mends_a_block_that_has_been_appended_to_if_it_has_the_damaged_part() {
    for (offset, is_inherited) in [(4500, false), (4500, true), (5500, false), (5500, true)] {
        let (rng, (mut history, file)) = (&mut SmallRng::seed_from_u64(1), one_file(5000));
        let (_, mut behind) = copy_of(&history);
        history.append(file, 1000);
        let (disk, mut source) = copy_of(&history);
        disk.flip(Address { offset, ..disk.stored_blocks(VOLUME)[0].1 });
        if is_inherited {
            let mut heir = Worker::open(MemoryMedium::new()).unwrap();
            import(&mut heir, &mut source, rng);
            source = heir;
        }
        import(&mut behind, &mut source, rng);
        if offset < 5000 {
            assert!(is_sound(&repair(&mut source, &mut behind)));
            history.check(&source.reader(), history.records.len());
        } else {
            assert!(behind.reader().read(VOLUME, file, offset, &mut [0]).is_err());
        }
    }
}

/// Every answer of a readable copy is an error, or right for the position that it has digested.
fn assert_right_or_refused(copy: &Worker, history: &History, seed: u64) {
    let stored = copy.stored()[&VOLUME];
    if !stored.is_readable() {
        return;
    }
    let mut sound = Worker::open(MemoryMedium::new()).unwrap();
    sound.run(up_to(history, stored.digested.index));
    let mut queries = vec![Query::Meta];
    for inode in (0..70).map(InodeId) {
        queries.extend([
            Query::Inode(inode),
            Query::List { dir: inode, after: Cookie::START, limit: 1000 },
            Query::Bytes { inode, offset: 0, len: 1 << 20 },
        ]);
        queries.extend((0..6).map(|number| Query::Entry { dir: inode, name: name(number) }));
        let size = sound.reader().inode(VOLUME, inode).unwrap().map_or(0, |it| it.size);
        let offsets = (0..size + 30_000).step_by(7001);
        queries.extend(offsets.map(|offset| Query::Bytes { inode, offset, len: 40 }));
    }
    for query in queries {
        let [found, expected] = [copy, &sound].map(|it| it.reader().fetch(VOLUME, &query));
        assert!(found == expected || found.is_err(), "seed {seed}: {query:?}");
    }
}

fn up_to(history: &History, end: Index) -> StoreJob {
    StoreJob::Digest(VOLUME, history.records[..end.0 as usize].to_vec())
}

/// Restarts a copy, which has lost a few rows of its files.
fn lose_some_rows((disk, worker): &mut (MemoryMedium, Worker), rng: &mut SmallRng) {
    let keys: Vec<_> = disk.keys().into_iter().filter(|key| key[0] >= b'v').collect();
    if keys.len() >= 3 {
        let first = rng.random_range(0..keys.len() - 2);
        let last = (first + rng.random_range(1..15)).min(keys.len() - 1);
        let [after, before] = [first, last].map(|at| Some(keys[at].clone()));
        disk.lose_rows(&Gap { after, before }).unwrap();
        *worker = Worker::open(disk.clone()).unwrap();
    }
}

/// An import that may be of removals only, be broken off, forfeit, and lose rows as it is installed.
fn import_badly(copy: &mut (MemoryMedium, Worker), source: &mut Worker, rng: &mut SmallRng) {
    let (removals_only, digested) = (rng.random_ratio(1, 5), copy.1.stored()[&VOLUME].digested);
    source.set_chunk_bytes(1 << rng.random_range(4..14));
    let mut chunks = export(source, Wanted { removals_only, ..since(digested.index) });
    if removals_only {
        chunks.pop();
    } else if rng.random_ratio(1, 4) {
        chunks.truncate(rng.random_range(0..chunks.len()));
    }
    let forfeits = rng.random();
    for chunk in chunks {
        let events = copy.1.run(import_job(chunk));
        assert!(matches!(events[..], [StoreEvent::Imported(..)]));
        if removals_only || (forfeits && rng.random()) {
            copy.1.run(StoreJob::Forfeit(VOLUME));
        }
    }
    while copy.1.stored()[&VOLUME].staged.is_some() {
        if rng.random_ratio(1, 5) {
            lose_some_rows(copy, rng);
        }
        unstage(&mut copy.1);
    }
}

#[test]
fn no_order_of_damage_imports_erasures_and_repairs_gives_a_wrong_answer() {
    check_random_orders(|history, end, _| up_to(history, end), false);
}

#[test]
fn change_logs_of_any_length_make_no_import_keep_a_stale_row_or_byte() {
    check_random_orders(with_change_log, false);
}

fn with_change_log(history: &History, end: Index, rng: &mut SmallRng) -> StoreJob {
    let behind = if rng.random_ratio(1, 8) { rng.random_range(0..=end.0) } else { 0 };
    StoreJob::DigestAhead(VOLUME, history.records[..end.0 as usize].to_vec(), Index(behind))
}

#[test]
fn imports_that_are_resumed_amid_damage_give_no_wrong_answer() {
    check_random_orders(with_change_log, true);
}

/// What a copy asks for if it wants to go on from the part that it has staged.
fn resuming(copy: &Worker) -> Wanted {
    let stored = copy.stored().remove(&VOLUME).unwrap_or_default();
    Wanted { resume: Some(stored.resume.unwrap_or_default()), ..since(stored.digested.index) }
}

/// An import that is broken off several times, and resumed from later snapshots of either source.
fn import_in_pieces(
    [copy, sources @ ..]: &mut [(MemoryMedium, Worker); 3],
    history: &mut History,
    rng: &mut SmallRng,
) {
    for piece in (0..rng.random_range(2..7)).rev() {
        let mut sources: Vec<_> =
            sources.iter_mut().filter(|it| it.1.stored()[&VOLUME].is_readable()).collect();
        sources.shuffle(rng);
        let (source, count) = (&mut *sources[0], rng.random_range(0..12));
        history.grow(rng, count);
        source.1.run(with_change_log(history, history.end(), rng));
        if rng.random_ratio(1, 6) {
            lose_some_rows(source, rng);
        }
        source.1.set_chunk_bytes(1 << rng.random_range(4..14));
        let mut chunks = export(&mut source.1, resuming(&copy.1));
        if piece > 0 {
            chunks.truncate(rng.random_range(0..chunks.len()));
        }
        for chunk in chunks {
            assert!(takes(&mut copy.1, &chunk));
            match rng.random_range(0..60) {
                0 => drop(copy.1.run(StoreJob::Forfeit(VOLUME))),
                1..20 => copy.0.sync(),
                _ => {}
            }
        }
        match rng.random_range(0..8) {
            0 => lose_some_rows(copy, rng),
            1..4 if piece > 0 => {
                copy.0.crash();
                copy.1 = Worker::open(copy.0.clone()).unwrap();
            }
            _ => {}
        }
        let is_stuck = |copy: &Worker| resuming(copy).resume == Some(ResumePoint::default());
        while is_stuck(&copy.1) && unstage(&mut copy.1) {}
    }
}

#[test]
fn an_import_resumes_in_the_middle_of_a_file_and_fetches_again_only_what_has_changed() {
    let (mut history, file) = one_file(8 << 20);
    let (_, mut source) = copy_of(&history);
    let disk = MemoryMedium::new();
    let mut bytes = 0;
    let is_whole = (0..12).any(|round| {
        let mut behind = Worker::open(disk.clone()).unwrap();
        let end = history.end();
        history.write(file, round * 100_000, 10);
        source.run(history.after(end));
        let chunk = &export(&mut source, resuming(&behind))[0];
        assert!(takes(&mut behind, chunk));
        bytes += chunk.body.len();
        chunk.last
    });
    assert!(is_whole && bytes < 9 << 20, "{bytes} bytes were fetched");
    history.check(&Worker::open(disk).unwrap().reader(), history.records.len());
}

/// The second snapshot is older than the first, or belongs to a history in which a loss was accepted.
#[test]
fn an_import_is_not_resumed_from_a_snapshot_that_lacks_what_is_staged() {
    for is_fork in [false, true] {
        let ((mut first, file), (mut second, _)) = (one_file(4 << 20), one_file(4 << 20));
        first.write(file, 0, 100);
        for _ in 0..if is_fork { 2 } else { 0 } {
            second.append(file, 100);
            second.records.last_mut().unwrap().position.epoch = Epoch(2);
        }
        let mut behind = Worker::open(MemoryMedium::new()).unwrap();
        let chunks = export(&mut copy_of(&first).1, resuming(&behind));
        assert!(takes(&mut behind, &chunks[0]));
        let chunks = export(&mut copy_of(&second).1, resuming(&behind));
        assert!(!takes(&mut behind, &chunks[0]));
        assert!(chunks.iter().all(|chunk| takes(&mut behind, chunk)));
        second.check(&behind.reader(), second.records.len());
    }
}

fn check_random_orders(digest: fn(&History, Index, &mut SmallRng) -> StoreJob, resumes: bool) {
    check_seeds(0..100, digest, resumes, None);
}

/// A copy has over a megabyte here, which one step of the scrub does not cover.
#[test]
fn a_flipped_bit_beyond_the_first_step_of_a_scrub_is_repaired_after_resumed_imports() {
    check_seeds(219..220, with_change_log, true, None);
}

#[test]
fn summaries_of_change_logs_make_no_import_keep_a_stale_row_or_byte() {
    for resumes in [false, true] {
        check_seeds(0..50, with_change_log, resumes, Some(2));
    }
}

fn check_seeds(
    seeds: std::ops::Range<u64>,
    digest: fn(&History, Index, &mut SmallRng) -> StoreJob,
    resumes: bool,
    exact_records: Option<u64>,
) {
    for seed in seeds {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut history = History::random(rng, 40);
        let mut copies = [(); 3].map(|()| copy_of(&history));
        for _ in 0..40 {
            copies.shuffle(rng);
            if let Some(records) = exact_records {
                for (_, copy) in &mut copies {
                    copy.set_exact_records(records);
                }
            }
            let [copy, (_, other), _] = &mut copies;
            let (ours, theirs) = (copy.1.stored()[&VOLUME], other.stored()[&VOLUME]);
            let held = ours.digested.index.max(ours.incomplete.unwrap_or_default());
            match rng.random_range(0..12) {
                0..3 if ours.is_readable() => {
                    let count = rng.random_range(0..15);
                    history.grow(rng, count);
                    let end = Index(rng.random_range(held.0..=history.end().0));
                    copy.1.run(digest(&history, end, rng));
                }
                3 => lose_some_rows(copy, rng),
                4 if seed % 2 == 0 => lose_some_rows(copy, rng),
                4 => {
                    if let Some(&(_, address)) = copy.0.stored_blocks(VOLUME).choose(rng) {
                        copy.0.flip(address);
                    }
                }
                5..9 if theirs.is_readable() && resumes => {
                    copy.0.sync();
                    import_in_pieces(&mut copies, &mut history, rng);
                }
                5..10 if theirs.is_readable() => {
                    let end = if rng.random() { history.end() } else { held };
                    other.run(digest(&history, end, rng));
                    import_badly(copy, other, rng);
                }
                10 if ours.is_readable() && theirs.is_readable() => {
                    copy.1.run(digest(&history, theirs.digested.index, rng));
                    other.run(digest(&history, held, rng));
                    repair(&mut copy.1, other);
                }
                11 if rng.random_ratio(1, 4) => {
                    copy.1.run(StoreJob::Erase(VOLUME, held, InodeId(0)));
                }
                _ => continue,
            }
            assert_right_or_refused(&copies[0].1, &history, seed);
        }
        let (_, mut sound) = copy_of(&history);
        for (disk, copy) in &mut copies {
            import(copy, &mut sound, rng);
            let is_mended = |_| is_sound(&repair_found(copy.scrub_all(), copy, &mut sound));
            assert!((0..40).any(is_mended), "seed {seed}");
            history.check(&copy.reader(), history.records.len());
            copy.run(StoreJob::Erase(VOLUME, history.end(), InodeId(0)));
            assert_eq!(disk.usage(), (3, 0), "seed {seed} leaks");
        }
    }
}

#[test]
fn a_removal_among_lost_rows_is_never_undone_by_an_import_however_many_there_are() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut history = History::default();
    let dir = history.create(Kind::Directory);
    (0..3000).for_each(|number| history.link(dir, name(number), dir));
    let ((disk, _), (_, mut behind)) = (copy_of(&history), copy_of(&history));
    let keys = disk.keys();
    disk.lose_rows(&Gap { after: Some(keys[1].clone()), before: Some(keys[3002].clone()) })
        .unwrap();

    let (loss, mut hurt) = (history.end(), Worker::open(disk).unwrap());
    (0..2000).for_each(|number| history.unlink(dir, name(number)));
    hurt.run(history.after(loss));
    import(&mut behind, &mut hurt, rng);
    let found = |number| behind.reader().entry(VOLUME, dir, &name(number));
    assert!((0..1000).all(|number| found(number) == Ok(None)));
    assert!((1000..2000).all(|number| !matches!(found(number), Ok(Some(_)))));
    assert!((2000..3000).all(|number| found(number) != Ok(None)));
    assert!(behind.stored()[&VOLUME].has_lost_rows, "the list of ranges has no bound");
}

#[test]
fn an_export_says_where_epochs_ended_even_if_the_source_has_only_imported_them() {
    let rng = &mut SmallRng::seed_from_u64(1);
    let mut history = History::random(rng, 30);
    for (at, record) in history.records.iter_mut().enumerate() {
        record.position.epoch = Epoch(1 + (at as u64 / 10).min(2));
    }
    let mut source = Worker::open(MemoryMedium::new()).unwrap();
    import(&mut source, &mut copy_of(&history).1, rng);
    let ends = [19, 9].map(|at| history.records[at].position);
    assert_eq!(export(&mut source, Wanted::default())[0].epoch_ends, ends);
}

#[test]
fn a_damaged_store_confirms_nothing() {
    let (mut history, file) = one_file(10);
    let (disk, mut worker) = copy_of(&history);
    disk.damage_store();
    for _ in 0..2 {
        let start = history.end();
        history.append(file, 10);
        assert_eq!(worker.run(history.after(start)), [StoreEvent::Damaged(Damage::Store)]);
    }
    assert_eq!(worker.run(StoreJob::Checkpoint), [StoreEvent::Damaged(Damage::Store)]);
    assert_eq!(worker.reader().inode(VOLUME, file), Err(Damage::Store));
    assert_eq!(Worker::open(disk).err(), Some(OpenError::Damaged(Damage::Store)));
}

#[test]
fn a_chunk_that_is_bent_skipped_or_repeated_ends_its_import() {
    let (history, _) = one_file(4 << 20);
    let chunks = export(&mut copy_of(&history).1, since(Index(0)));
    let mut bent = chunks[1].body.to_vec();
    bent[500_000] ^= 1;
    let wrong = [
        Chunk { body: bent.into(), ..chunks[1].clone() },
        Chunk { body: chunks[1].body.slice(..3), ..chunks[1].clone() },
        Chunk { last: true, ..chunks[1].clone() },
        chunks[2].clone(),
    ];
    let mut behind = Worker::open(MemoryMedium::new()).unwrap();
    for wrong in &wrong {
        assert!(takes(&mut behind, &chunks[0]));
        assert!(!takes(&mut behind, wrong));
        assert!(!takes(&mut behind, &chunks[1]));
    }
    assert!(takes(&mut behind, &chunks[0]) && takes(&mut behind, &chunks[1]));
    assert!(!takes(&mut behind, &chunks[1]));
}

#[test]
fn an_import_that_could_not_converge_is_refused() {
    let (mut history, file) = one_file(2 << 20);
    let (old, start) = (export(&mut copy_of(&history).1, since(Index(0))), history.end());
    history.append(file, 10);
    let (_, mut source) = copy_of(&history);

    let mut behind = Worker::open(MemoryMedium::new()).unwrap();
    assert!(!takes(&mut behind, &export(&mut source, since(start))[0]), "it leaves too much out");
    assert!(takes(&mut behind, &export(&mut source, since(Index(0)))[0]));
    behind.run(StoreJob::Forfeit(VOLUME));
    while unstage(&mut behind) {}
    assert!(!takes(&mut behind, &old[0]), "it is older than what the copy holds");
}

#[test]
fn an_incomplete_copy_is_no_source_even_after_a_crash() {
    let (history, _) = one_file(2 << 20);
    let disk = MemoryMedium::new();
    let chunks = export(&mut copy_of(&history).1, since(Index(0)));
    let mut worker = Worker::open(disk.clone()).unwrap();
    assert!(takes(&mut worker, &chunks[0]));
    worker.run(StoreJob::Forfeit(VOLUME));
    disk.sync();
    disk.crash();

    let mut worker = Worker::open(disk).unwrap();
    assert_eq!(worker.stored()[&VOLUME].incomplete, Some(history.end()));
    worker.run(StoreJob::BeginExport(ExportId(1), VOLUME, since(Index(0))));
    assert_eq!(
        worker.run(StoreJob::Export(ExportId(1), usize::MAX)),
        [StoreEvent::ExportFailed(ExportId(1))]
    );
}

#[test]
fn an_unknown_format_is_refused() {
    let disk = MemoryMedium::new();
    let mut batch = disk.batch();
    batch.put(b"f", &[99]);
    batch.commit().unwrap();
    assert_eq!(Worker::open(disk.clone()).err(), Some(OpenError::Format(99)));
}

#[test]
fn an_erased_copy_takes_no_space_and_can_be_imported_again_from_any_step() {
    let mut history = History::random(&mut SmallRng::seed_from_u64(1), 300);
    for _ in 0..600 {
        let file = history.create(Kind::File);
        history.append(file, 5000);
    }
    let chunks = export(&mut copy_of(&history).1, since(Index(0)));
    for steps in [1, usize::MAX] {
        let (disk, mut worker) = copy_of(&history);
        let erase = |&first: &InodeId| match worker.run(StoreJob::Erase(
            VOLUME,
            history.end(),
            first,
        ))[..]
        {
            [StoreEvent::Erased(VOLUME, next)] => next,
            ref other => panic!("{other:?}"),
        };
        std::iter::successors(Some(InodeId(0)), erase).take(steps).for_each(drop);
        // The three rows are the format, and twice the mark that the copy is incomplete.
        assert_eq!(disk.usage() == (3, 0), steps > 1);
        assert!(chunks.iter().all(|chunk| takes(&mut worker, chunk)));
        history.check(&worker.reader(), history.end().0 as usize);
    }
}

#[test]
fn a_read_reports_all_its_damaged_extents_at_once() {
    let (mut history, file) = one_file(600);
    let (disk, mut hurt) = copy_of(&history);
    for _ in 0..9 {
        let end = history.end();
        history.append(file, 600);
        hurt.run(history.after(end));
    }
    disk.stored_blocks(VOLUME)[1..9].iter().for_each(|&(_, address)| disk.flip(address));
    let damage = Damage::Block(VOLUME, Block { inode: file, start: 600, end: 5400 });
    assert_eq!(hurt.reader().read(VOLUME, file, 0, &mut [0; 6000]), Err(damage));
}

#[test]
fn one_patch_repairs_all_the_blocks_that_a_copy_works_on() {
    let mut history = History::default();
    for _ in 0..1000 {
        let file = history.create(Kind::File);
        history.append(file, 4096);
    }
    let ((disk, mut hurt), (_, mut source)) = (copy_of(&history), copy_of(&history));
    let (blocks, addresses): (Vec<_>, Vec<_>) = disk.stored_blocks(VOLUME).into_iter().unzip();
    for address in addresses {
        disk.flip(address);
    }
    hurt.run(StoreJob::Repair(VOLUME, blocks, None));
    assert!(is_sound(&repair(&mut hurt, &mut source)));
}

#[test]
fn recorded_blocks_take_turns_however_many_stay_damaged() {
    let mut history = History::default();
    let files: Vec<_> = (0..2500).map(|_| history.create(Kind::File)).collect();
    for &file in &files {
        history.append(file, 600);
    }
    let (disk, mut hurt) = copy_of(&history);
    let (blocks, addresses): (Vec<_>, Vec<_>) = disk.stored_blocks(VOLUME).into_iter().unzip();
    for address in addresses {
        disk.flip(address);
    }
    let mut inspect = |blocks| match hurt.run(StoreJob::Repair(VOLUME, blocks, None)).pop() {
        Some(StoreEvent::Inspected(_, report)) => report.blocks,
        other => panic!("{other:?}"),
    };
    inspect(blocks.clone());
    let mut seen = std::collections::BTreeSet::new();
    for _ in 0..3 {
        let turn = inspect(Vec::new());
        assert_eq!(inspect(turn.clone()), turn, "the blocks changed while peers were asked");
        seen.extend(turn);
    }
    assert_eq!(seen.len(), blocks.len());
}
