//! New copies that are sent whole packs.

use emberfs_store::{Choice, RepackError, Seedbed, Shelf, ShelfError};
use emberfs_types::{Chunk, Damage, ExportId, ResumePoint, StoreEvent, StoreJob, Wanted};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::node::{Node, folder_of};
use crate::support::{History, VOLUME, unstage};

const EXPORT: ExportId = ExportId(1);

fn begin(source: &mut Node, importer: &mut Node) {
    let resume = importer.worker.stored().get(&VOLUME).and_then(|it| it.resume);
    let wanted = Wanted { resume: resume.or(Some(ResumePoint::default())), ..Wanted::default() };
    let known = importer.worker.writer().known_packs().remove(&VOLUME).unwrap_or_default();
    source.worker.set_chunk_bytes(30_000);
    source.worker.run(StoreJob::BeginExport(EXPORT, VOLUME, wanted));
    source.worker.run(StoreJob::SeedExport(EXPORT, known));
}

fn next(source: &mut Node) -> Option<Chunk> {
    match source.worker.run(StoreJob::Export(EXPORT, usize::MAX)).pop() {
        Some(StoreEvent::Exported(_, chunk)) => Some(chunk),
        _ => None,
    }
}

fn chunks(source: &mut Node, importer: &mut Node) -> Vec<Chunk> {
    begin(source, importer);
    std::iter::from_fn(|| next(source)).collect()
}

fn sow(node: &mut Node, bed: &mut Seedbed, chunk: &Chunk) -> Result<(), RepackError> {
    let disks = node.disks.each_ref().map(Shelf::id);
    let hold = |pack| node.worker.writer().hold(pack);
    if Seedbed::wants(chunk) { bed.take(&node.medium, chunk, &disks, hold) } else { Ok(()) }
}

/// Says whether the chunk was accepted. The writer is given it even if its piece could not be written.
fn import(node: &mut Node, bed: &mut Seedbed, chunk: &Chunk) -> bool {
    _ = sow(node, bed, chunk);
    let events = node.run_without_slow_disks(StoreJob::Import(VOLUME, chunk.clone()));
    matches!(events[..], [StoreEvent::Imported(..)])
}

fn import_all(node: &mut Node, chunks: &[Chunk]) -> bool {
    let mut bed = Seedbed::default();
    chunks.iter().all(|chunk| import(node, &mut bed, chunk))
}

fn settle(node: &mut Node) {
    node.worker.writer().end_holds(|_| false).unwrap();
    node.delete_dead_packs();
    while node.worker.stored().get(&VOLUME).is_some_and(|it| it.staged.is_some()) {
        unstage(&mut node.worker);
    }
}

/// Returns how many bytes it took.
fn seed(source: &mut Node, importer: &mut Node) -> usize {
    let chunks = chunks(source, importer);
    assert!(import_all(importer, &chunks) && chunks.last().unwrap().last);
    settle(importer);
    assert_eq!(importer.digested(), source.digested());
    chunks.iter().map(|chunk| chunk.body.len()).sum()
}

#[test]
fn a_seed_takes_a_seek_for_each_pack_and_no_room_on_the_main_disk() {
    let mut history = History::default();
    let folders = [(); 4].map(|()| history.create(emberfs_types::Kind::Directory));
    for number in 0..400 {
        crate::node::deliver(&mut history, folders[number % 4], 10_000);
    }
    let (mut source, mut importer) = (Node::aged(&history), Node::new());
    let before = source.disks[0].seeks();
    assert!(seed(&mut source, &mut importer) < 4_100_000);
    assert_eq!(source.disks[0].seeks() - before, source.packs().len() as u64);
    assert_eq!(importer.hot.usage().1, 0);
    assert!(importer.disks.iter().any(|disk| disk.list() == Ok(vec![])));
    importer.check_at_rest(&history);
}

#[test]
fn a_seed_loses_power_after_every_chunk_and_keeps_its_whole_packs() {
    let history = History::random(&mut SmallRng::seed_from_u64(1), 300);
    let (mut source, mut importer, mut bed) =
        (Node::aged(&history), Node::new(), Seedbed::default());
    let (chunks, mut resent) = (chunks(&mut source, &mut importer), Vec::new());
    for chunk in &chunks {
        assert!(import(&mut importer, &mut bed, chunk));
        for index_was_flushed in [false, true] {
            let mut restarted = importer.after_power_loss(index_was_flushed);
            if restarted.digested() == 0 {
                resent.push(seed(&mut source, &mut restarted));
            }
            settle(&mut restarted);
            restarted.check_at_rest(&history);
        }
    }
    assert!(resent.len() > 10 && resent[resent.len() - 1] < resent[0] / 4, "{resent:?}");
}

#[test]
fn a_seed_is_right_whatever_its_source_does_meanwhile() {
    for number in 0..60 {
        let rng = &mut SmallRng::seed_from_u64(number);
        let mut history = History::random(rng, 150);
        let (mut source, mut importer, mut bed) =
            (Node::aged(&history), Node::new(), Seedbed::default());
        begin(&mut source, &mut importer);
        for step in 0.. {
            match rng.random_range(0..if step < 40 { 12 } else { 1000 }) {
                0 => history.grow(rng, 20),
                1 => source.digest(&history),
                2 => drop(source.repack(Choice::EVERYTHING, 0).unwrap()),
                3 => drop(source.move_to(rng.random_range(0..2))),
                4 => source.delete_dead_packs(),
                5 => begin(&mut source, &mut importer),
                _ => {}
            }
            let chunk = next(&mut source).unwrap();
            assert!(import(&mut importer, &mut bed, &chunk), "seed {number}");
            if chunk.last {
                break;
            }
        }
        settle(&mut importer);
        importer.check_at_rest(&history);
        history.remove_everything();
        importer.digest(&history);
        importer.check_at_rest(&history);
        assert_eq!(importer.packs(), []);
    }
}

#[test]
fn a_seed_that_changes_to_another_disk_leaves_nothing_behind() {
    let history = folder_of(300).0;
    let (mut source, mut importer) = (Node::aged(&history), Node::new());
    let chunks = chunks(&mut source, &mut importer);
    assert!(import_all(&mut importer, &chunks[..50]));
    let first = importer.disks.iter().position(|disk| disk.list() != Ok(vec![])).unwrap();
    importer.disks[first].set_capacity(2_000_000);
    seed(&mut source, &mut importer);
    assert_eq!(importer.disks[first].list(), Ok(vec![]));
    importer.check_at_rest(&history);
}

#[test]
fn a_rotten_pack_is_not_seeded() {
    let (history, files) = folder_of(10);
    let (mut source, mut importer) = (Node::aged(&history), Node::new());
    source.disks[0].flip(source.packs()[0].name, 35_000);
    seed(&mut source, &mut importer);
    assert_eq!(importer.packs(), []);
    assert!(importer.worker.stored()[&VOLUME].has_suspect_blocks);
    for (number, &file) in files.iter().enumerate() {
        let read = importer.read(file, 10_000);
        assert_eq!(matches!(read, Err(Damage::Block(..))), number == 3);
        assert!(number == 3 || read == source.read(file, 10_000));
    }
}

#[test]
fn an_import_names_only_held_packs() {
    let faults: [fn(&mut Node); 2] = [
        |node| node.worker.writer().release(node.medium.packs().all()[0].name.id).unwrap(),
        |node| node.disks.iter().for_each(|disk| disk.set_available(false)),
    ];
    for fault in faults {
        let history = folder_of(10).0;
        let (mut source, mut importer) = (Node::aged(&history), Node::new());
        let chunks = chunks(&mut source, &mut importer);
        let (pieces, rows) = chunks.split_at(chunks.partition_point(Seedbed::wants));
        assert!(import_all(&mut importer, pieces));
        fault(&mut importer);
        assert!(!import_all(&mut importer, rows));
        settle(&mut importer);
        assert_eq!(importer.digested(), 0);

        importer.disks.iter().for_each(|disk| disk.set_available(true));
        seed(&mut source, &mut importer);
        importer.check_at_rest(&history);
    }
}

#[test]
fn no_row_names_a_pack_that_could_not_be_written() {
    for error in [ShelfError::Damaged, ShelfError::Full] {
        let (mut source, mut importer) = (Node::aged(&folder_of(2).0), Node::new());
        for disk in &importer.disks {
            if error == ShelfError::Full { disk.set_capacity(1000) } else { disk.fail_syncs(true) }
        }
        let chunks = chunks(&mut source, &mut importer);
        assert_eq!(sow(&mut importer, &mut Seedbed::default(), &chunks[0]), Err(error.into()));
        assert!(!import_all(&mut importer, &chunks));
    }
}

#[test]
fn a_pack_that_the_importers_disk_garbles_is_not_used() {
    let (mut source, mut importer) = (Node::aged(&folder_of(300).0), Node::new());
    let (chunks, mut bed) = (chunks(&mut source, &mut importer), Seedbed::default());
    assert!(chunks[..50].iter().all(|chunk| import(&mut importer, &mut bed, chunk)));
    importer.disks.iter().for_each(|disk| disk.flip(source.packs()[0].name, 7));
    assert!(!chunks[50..].iter().all(|chunk| import(&mut importer, &mut bed, chunk)));
}

#[test]
fn a_source_that_loses_its_disk_ends_the_seed_and_the_importer_gets_its_room_back() {
    let (mut source, mut importer) = (Node::aged(&folder_of(300).0), Node::new());
    begin(&mut source, &mut importer);
    let mut chunks: Vec<_> = (0..50).map(|_| next(&mut source).unwrap()).collect();
    source.disks[0].set_available(false);
    chunks.extend(std::iter::from_fn(|| next(&mut source)));
    assert!(chunks.iter().all(|chunk| !chunk.last && chunk.damaged.is_empty()));
    assert!(import_all(&mut importer, &chunks));

    assert_eq!(importer.worker.writer().end_holds(|_| true), Ok([VOLUME].into()));
    settle(&mut importer);
    assert_eq!(importer.packs().len(), 1);
    importer.worker.writer().end_holds(|_| true).unwrap();
    importer.delete_dead_packs();
    assert!(importer.disks.iter().all(|disk| disk.list() == Ok(vec![])));
}

#[test]
fn nonsense_in_a_seeded_chunk_never_panics() {
    let (mut source, rng) = (Node::aged(&folder_of(2).0), &mut SmallRng::seed_from_u64(1));
    let sound = chunks(&mut source, &mut Node::new());
    for _ in 0..5000 {
        let (mut chunks, mut importer) = (sound.clone(), Node::new());
        let chunk = &mut chunks[rng.random_range(0..sound.len())];
        let mut body = chunk.body.to_vec();
        let at = rng.random_range(4..body.len().min(400));
        body[at] = rng.random();
        let checksum = crc_fast::crc32_iscsi(&body[4..]);
        body[..4].copy_from_slice(&checksum.to_le_bytes());
        chunk.body = body.into();
        import_all(&mut importer, &chunks);
        settle(&mut importer);
    }
}
