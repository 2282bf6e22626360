//! One fault at a time.

use emberfs_store::{
    Batch, Choice, Medium, MemoryMedium, MemoryShelf, Pack, Refills, RepackError, Scrub, Shelf,
    ShelfError, View, VolumeSnapshot,
};
use emberfs_types::{
    Block, Damage, DamageReport, Epoch, ExportId, Fetch, Index, InodeId, Instant, Kind, Patch,
    Query, SharedArea, StoreEvent, StoreJob, Wanted,
};

use crate::node::{Node, folder_of};
use crate::support::{VOLUME, export, unstage};

fn inspect(node: &mut Node, block: Block, patch: Option<Patch>) -> DamageReport {
    match node.run_without_slow_disks(StoreJob::Repair(VOLUME, vec![block], patch)).pop() {
        Some(StoreEvent::Inspected(_, report)) => *report,
        other => panic!("{other:?}"),
    }
}

fn read_patch(source: &mut Node, report: DamageReport) -> Option<Patch> {
    match &source.worker.run(StoreJob::ReadPatch(VOLUME, ExportId(1), report.request))[..] {
        [StoreEvent::PatchRead(.., patch)] => patch.clone(),
        other => panic!("{other:?}"),
    }
}

fn first_block(inode: InodeId) -> Block {
    Block { inode, start: 0, end: 4096 }
}

#[test]
fn the_format_rises_only_with_the_first_pack() {
    let ((mut history, files), mut node) = (folder_of(1), Node::new());
    let format = |node: &Node| node.hot.view().get(b"f", <[u8]>::to_vec).unwrap().unwrap();
    node.digest(&history);
    node.repack(Choice::Age { before: 0, spares_busy_files: false }, 0).unwrap();
    assert_eq!(format(&node), [5]);
    node.age();
    history.append(files[0], 1);
    node.digest(&history);
    assert_eq!(format(&node), [6]);
}

#[test]
fn ageing_spares_a_file_that_is_still_written_to() {
    let ((mut history, files), mut node) = (folder_of(2), Node::new());
    node.digest(&history);
    history.append(files[0], 100);
    node.digest(&history);
    node.repack(Choice::Age { before: 2, spares_busy_files: true }, 0).unwrap();
    let blocks = node.hot.stored_blocks(VOLUME).into_iter();
    let are_cold: Vec<_> = blocks.map(|(block, at)| (block.inode, at.pack().is_some())).collect();
    assert_eq!(are_cold, [(files[0], false), (files[1], true)]);
}

#[test]
fn extended_attributes_never_age() {
    let ((mut history, files), mut node) = (folder_of(1), Node::new());
    let attributes = history.create_as(files[0].xattrs(), Kind::File);
    history.append(attributes, 3000);
    node.digest(&history);
    node.repack(Choice::EVERYTHING, 0).unwrap();
    assert_eq!(node.hot.usage().1, 3000);
}

#[test]
fn a_failed_sync_switches_no_row() {
    let ((history, _), mut node) = (folder_of(3), Node::new());
    node.digest(&history);
    node.disks[0].fail_syncs(true);
    assert_eq!(node.repack(Choice::EVERYTHING, 0), Err(ShelfError::Damaged.into()));
    node.check_at_rest(&history);
    assert_eq!((node.hot.usage().1, node.disks[0].list()), (30_000, Ok(vec![])));
}

#[test]
fn a_pack_that_reads_back_wrong_switches_no_row() {
    let ((history, _), mut node) = (folder_of(3), Node::new());
    node.digest(&history);
    let mut repack = node.begin(Choice::EVERYTHING, 0);
    while node.disks[0].list().unwrap().is_empty() {
        assert!(node.step(&mut repack).unwrap());
    }
    node.disks[0].flip(node.packs()[0].name, 29_999);
    let end = std::iter::repeat_with(|| node.step(&mut repack)).find(|it| *it != Ok(true));
    assert_eq!(end, Some(Err(RepackError::Shelf(ShelfError::Damaged))));
    assert_eq!(node.hot.usage().1, 30_000);
}

#[test]
fn an_unmounted_or_emptied_disk_is_not_damage() {
    for is_emptied in [false, true] {
        let (mut history, files) = folder_of(3);
        let (sound, mut asker) = (Node::aged(&history), Node::aged(&history));
        let [first, second] = sound.disks.clone();
        first.set_available(is_emptied);
        let disks = [if is_emptied { MemoryShelf::new(first.id()) } else { first }, second];
        let mut node = Node::open(sound.hot.clone(), disks, sound.now);

        let (unavailable, id) = (Damage::Unavailable(VOLUME), ExportId(1));
        let query = Query::Bytes { inode: files[0], offset: 0, len: 10 };
        assert_eq!(node.worker.reader().peek(VOLUME, &query), None);
        let fetch = Fetch { volume: VOLUME, epoch: Epoch(1), query };
        let fetched = StoreEvent::FetchedCold(fetch.clone(), Box::new(Err(unavailable)));
        assert_eq!(
            node.worker.run(StoreJob::Fetch(fetch)),
            [StoreEvent::Deferred(VOLUME), fetched]
        );
        assert_eq!(node.medium.packs().bare(), [VOLUME].into());
        assert_eq!(node.run_without_slow_disks(StoreJob::Warm(VOLUME, vec![(files[0], 0, 9)])), []);
        assert_eq!(node.worker.scrub_all(), []);
        let fsck = Scrub::take(&node.medium.snapshot(), VOLUME, |_| true, |it| panic!("{it:?}"));
        assert_eq!(fsck, Err(unavailable));
        let backup = VolumeSnapshot::open(node.medium.snapshot(), VOLUME).unwrap().unwrap();
        let range = backup.data(files[0], &(0..10)).unwrap().remove(0);
        assert_eq!(backup.read(&range, &mut Vec::new()), Err(unavailable));
        node.worker.run(StoreJob::BeginExport(id, VOLUME, Wanted::default()));
        assert_eq!(node.worker.run(StoreJob::Export(id, 1 << 20)), [StoreEvent::ExportFailed(id)]);
        // An empty patch would say that the block is lost here.
        assert_eq!(read_patch(&mut node, inspect(&mut asker, first_block(files[0]), None)), None);

        // The copy goes on digesting, and can export what is hot.
        let since = history.end();
        history.write(files[0], 100, 1000);
        history.remove(files[1]);
        node.digest(&history);
        for chunk in export(&mut node.worker, Wanted { since, ..Wanted::default() }) {
            asker.worker.run(StoreJob::Import(VOLUME, chunk));
        }
        while unstage(&mut asker.worker) {}
        assert_eq!(asker.digested(), history.records.len());
        asker.check(&history);

        sound.disks[0].set_available(true);
        Node::open(node.hot, sound.disks, node.now).check_at_rest(&history);
    }
}

#[test]
fn an_old_image_of_a_slow_disk_makes_the_copy_bare() {
    let ((history, _), mut node) = (folder_of(3), Node::new());
    node.digest(&history);
    let mut repack = node.begin(Choice::EVERYTHING, 0);
    while node.disks[0].list().unwrap().is_empty() {
        assert!(node.step(&mut repack).unwrap());
    }
    let half_written = node.after_power_loss(false).disks;
    while node.step(&mut repack).unwrap() {}
    let node = Node::open(node.hot, half_written, node.now);
    node.medium.packs().survey(node.disks[0].id()).unwrap();
    assert_eq!(node.medium.packs().gone(&[]), node.packs());
}

#[test]
fn the_last_copy_exports_what_it_has_once_nobody_has_repaired_its_lost_disk() {
    let (mut history, files) = folder_of(2);
    let (mut node, mut refills) = (Node::aged(&history), Refills::default());
    history.write(files[1], 0, 10_000);
    node.digest(&history);
    node.disks[0].set_available(false);
    let (lost, block) = ([node.disks[0].id()], Block { inode: files[0], start: 0, end: 10_000 });
    let (damage, unavailable) = (Damage::Block(VOLUME, block), Damage::Unavailable(VOLUME));
    let mut tick = |lost, minutes: u64| {
        let reported = refills.tick(&node.medium, lost, Instant(minutes * 60_000_000_000));
        (reported, node.read(files[0], 10_000).unwrap_err())
    };
    assert_eq!([0, 1].map(|at| tick(&[], at)), [(vec![], unavailable), (vec![], unavailable)]);
    assert_eq!(tick(&lost, 2), (vec![damage], unavailable));
    assert_eq!(tick(&lost, 3), (vec![damage], damage));

    let mut new = Node::new();
    for chunk in export(&mut node.worker, Wanted::default()) {
        new.worker.run(StoreJob::Import(VOLUME, chunk));
    }
    while unstage(&mut new.worker) {}
    assert_eq!(new.read(files[0], 10_000), Err(damage));
    assert_eq!(new.read(files[1], 10_000).unwrap(), node.read(files[1], 10_000).unwrap());
    node.disks[0].set_available(true);
    node.check(&history);
}

#[test]
fn an_old_or_empty_index_deletes_no_pack() {
    let ((history, _), mut node) = (folder_of(3), Node::new());
    node.digest(&history);
    let old = node.hot.fork();
    node.age();
    let files = node.disks[0].list();
    for index in [old, MemoryMedium::new()] {
        let mut other = Node::open(index, node.disks.clone(), node.now);
        other.delete_dead_packs();
        assert_eq!(other.medium.packs().survey(node.disks[0].id()), files);
    }
    node.check(&history);
}

#[test]
fn a_snapshot_keeps_the_packs_that_it_can_reach() {
    let mut node = Node::aged(&folder_of(3).0);
    let older = node.medium.snapshot();
    node.move_to(1);
    node.delete_dead_packs();
    let newer = node.medium.snapshot();
    let scrub = |snapshot| Scrub::take(snapshot, VOLUME, |_| true, drop).unwrap().unwrap();
    assert_eq!(scrub(&older), scrub(&newer));
    drop(older);
    node.delete_dead_packs();
    assert_eq!(node.disks[0].list(), Ok(vec![]));
}

#[test]
fn a_rotten_block_stays_behind_until_it_is_repaired() {
    let (history, files) = folder_of(3);
    let (mut node, block) = (Node::aged(&history), first_block(files[1]));
    node.disks[0].flip(node.packs()[0].name, 10_001);
    assert_eq!(node.move_to(1), [Damage::Block(VOLUME, block)]);
    node.delete_dead_packs();
    assert_eq!(node.read(files[1], 10_000), Err(Damage::Block(VOLUME, block)));

    let patch = read_patch(&mut Node::aged(&history), inspect(&mut node, block, None));
    assert_eq!(inspect(&mut node, block, patch).blocks, []);
    assert_eq!(node.move_to(1), []);
    node.check_at_rest(&history);
    assert_eq!(node.disks[0].list(), Ok(vec![]));
}

#[test]
fn a_passing_error_is_not_remembered_by_reading_ahead() {
    let (history, files) = folder_of(3);
    let node = Node::aged(&history);
    node.disks[0].flip(node.packs()[0].name, 1);
    assert!(node.read(files[0], 10).is_err());
    node.disks[0].flip(node.packs()[0].name, 1);
    node.check(&history);
}

#[test]
fn an_import_keeps_a_cold_block_that_its_source_has_lost() {
    let (history, _) = folder_of(3);
    let (mut node, mut source) = (Node::aged(&history), Node::aged(&history));
    source.disks[0].flip(source.packs()[0].name, 15_000);
    for chunk in export(&mut source.worker, Wanted { since: Index(0), ..Wanted::default() }) {
        assert_eq!(chunk.damaged.len(), 1);
        node.worker.run(StoreJob::Import(VOLUME, chunk));
    }
    while unstage(&mut node.worker) {}
    node.check_at_rest(&history);
}

#[test]
fn a_checkpoint_keeps_a_held_pack_and_only_that_takes_new_extents() {
    let pack = Node::aged(&folder_of(1).0).packs()[0];
    let takes_extents = |node: &Node| node.medium.batch().refer(pack.name.id.at(0), 1);
    let mut node = Node::new();
    assert!(!takes_extents(&node));
    assert_eq!(node.worker.writer().hold(Pack { hash: None, ..pack }), Ok(true));
    assert!(!takes_extents(&node));
    node.disks[0].create(pack.name).unwrap().finish().unwrap();
    assert_eq!(node.worker.writer().hold(pack), Ok(true));
    node.run_without_slow_disks(StoreJob::Checkpoint);

    node = node.after_power_loss(false);
    node.delete_dead_packs();
    assert!(takes_extents(&node) && node.disks[0].list().unwrap().len() == 1);
    node.disks[0].set_available(false);
    assert!(!takes_extents(&node));
    node.disks[0].set_available(true);

    node.worker.writer().release(pack.name.id).unwrap();
    assert!(!takes_extents(&node));
    assert_eq!(node.worker.writer().hold(pack), Ok(false));
    node.delete_dead_packs();
    assert_eq!(node.disks[0].list(), Ok(vec![]));
}
