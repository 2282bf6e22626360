//! Random histories, with repacks, failing disks and losses of power between any two steps.

use emberfs_store::{
    Choice, Gap, Medium, MemoryMedium, Repack, Scrub, Shelf, ShelfId, Step, rewrites_of,
};
use emberfs_types::{ExportId, Index, StoreEvent, StoreJob, Wanted};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};

use crate::node::Node;
use crate::support::{History, VOLUME, export, unstage};

/// Set `EMBERFS_SEEDS` for a longer search.
fn seeds(usual: u64) -> impl Iterator<Item = SmallRng> {
    let count = std::env::var("EMBERFS_SEEDS").map_or(usual, |count| count.parse().unwrap());
    (0..count).inspect(|seed| println!("seed {seed}")).map(SmallRng::seed_from_u64)
}

fn any_repack(node: &mut Node, rng: &mut SmallRng) -> Repack<MemoryMedium> {
    let age = Choice::Age { before: rng.random_range(0..200), spares_busy_files: rng.random() };
    let rewrite = rewrites_of(&node.packs()).into_iter().choose(rng).filter(|_| rng.random());
    let mut repack = node.begin(rewrite.map_or(age, |(_, choice)| choice), rng.random_range(0..2));
    repack.set_pack_bytes(1 << rng.random_range(14..22));
    repack
}

/// Repairs a block, as if it were damaged, and any lost rows.
fn repair(node: &mut Node, source: &mut Node, rng: &mut SmallRng) {
    let blocks = Vec::from_iter(node.hot.stored_blocks(VOLUME).choose(rng).map(|it| it.0));
    let mut patch = None;
    for _ in 0..100 {
        let events =
            node.run_without_slow_disks(StoreJob::Repair(VOLUME, blocks.clone(), patch.take()));
        let [StoreEvent::Inspected(_, report)] = &events[..] else { panic!("{events:?}") };
        if report.blocks.is_empty() && !report.has_lost_rows {
            return;
        }
        let events =
            source.worker.run(StoreJob::ReadPatch(VOLUME, ExportId(1), report.request.clone()));
        let [StoreEvent::PatchRead(.., read)] = &events[..] else { panic!("{events:?}") };
        patch.clone_from(read);
    }
    panic!("the repair does not end");
}

#[test]
fn power_may_be_lost_after_every_step() {
    for ref mut rng in seeds(6) {
        let (mut history, mut node) = (History::default(), Node::new());
        for round in 0..4 {
            history.grow(rng, 30);
            node.digest(&history);
            let mut repack = if round == 0 {
                node.begin(Choice::EVERYTHING, 0)
            } else {
                any_repack(&mut node, rng)
            };
            let cut = |node: &Node| {
                for index_was_flushed in [false, true] {
                    let mut next = node.after_power_loss(index_was_flushed);
                    next.check_at_rest(&history);
                    next.digest(&history);
                    next.age();
                    next.check_at_rest(&history);
                }
            };
            while node.step(&mut repack).unwrap() {
                cut(&node);
                node.delete_dead_packs();
                cut(&node);
            }
            cut(&node);
            drop(repack);
            node.delete_dead_packs();
            cut(&node);
        }
    }
}

#[test]
fn a_repack_loses_to_a_write_a_repair_an_import_or_another_repack() {
    let mut moved = 0;
    for ref mut rng in seeds(60) {
        let (mut history, mut node, mut source) =
            (History::random(rng, 60), Node::new(), Node::new());
        node.digest(&history);
        let mut repacks = [(); 2].map(|()| any_repack(&mut node, rng));
        for _ in 0..300 {
            let (which, disk) = (rng.random_range(0..2), node.disks.choose(rng).unwrap().clone());
            match rng.random_range(0..100) {
                0..10 => {
                    history.grow(rng, 4);
                    node.digest(&history);
                }
                10..12 => {
                    let since = Index(if rng.random() { 0 } else { node.digested() as u64 });
                    history.grow(rng, 8);
                    source.digest(&history);
                    source.age();
                    for chunk in export(&mut source.worker, Wanted { since, ..Wanted::default() }) {
                        node.run_without_slow_disks(StoreJob::Import(VOLUME, chunk));
                    }
                    while unstage(&mut node.worker) {}
                }
                12..14 => {
                    source.digest(&history);
                    repair(&mut node, &mut source, rng);
                }
                14 => {
                    let owners = &mut node.hot.owners().into_iter();
                    let step = Step::gather(&node.hot.snapshot(), owners, usize::MAX, |_| true);
                    node.worker.writer().relocate(&step.moves).unwrap();
                }
                15..18 => drop(node.run_without_slow_disks(StoreJob::Checkpoint)),
                18..24 => node.delete_dead_packs(),
                24 => {
                    node = node.after_power_loss(rng.random());
                    while unstage(&mut node.worker) {}
                    node.check(&history);
                    node.digest(&history);
                    repacks = [(); 2].map(|()| any_repack(&mut node, rng));
                }
                25 => node.check(&history),
                fault => {
                    disk.set_available(fault != 26);
                    disk.fail_syncs((27..32).contains(&fault));
                    disk.set_capacity(if fault == 32 { 0 } else { u64::MAX });
                    let done = node.step(&mut repacks[which]);
                    assert!(done.is_ok() || fault <= 32, "{done:?}");
                    assert_eq!(repacks[which].take_damage(), []);
                    if done != Ok(true) {
                        moved += repacks[which].moved();
                        repacks[which] = any_repack(&mut node, rng);
                    }
                    disk.set_available(true);
                    disk.fail_syncs(false);
                    disk.set_capacity(u64::MAX);
                }
            }
        }
        drop(repacks);
        node.check_at_rest(&history);
        source.digest(&history);
        let scrub = |it: &Node| Scrub::take(&it.medium.snapshot(), VOLUME, |_| true, drop).unwrap();
        assert_eq!(scrub(&node).unwrap(), scrub(&source).unwrap());
        history.remove_everything();
        node.digest(&history);
        node.check_at_rest(&history);
        assert_eq!(node.hot.usage(), (3, 0));
    }
    assert!(moved > 10 << 20, "only {moved} bytes were packed");
}

#[test]
fn packs_outlive_any_gap_in_the_index() {
    let mut found_again = 0;
    for ref mut rng in seeds(100) {
        let history = History::random(rng, 80);
        let (mut node, mut source) = (Node::aged(&history), Node::aged(&history));
        node.delete_dead_packs();
        // The first and the last row describe the copy. The format and the packs come next.
        let keys = node.hot.keys();
        let after =
            if rng.random() { rng.random_range(0..3) } else { rng.random_range(0..keys.len() - 1) };
        let before = rng.random_range(after + 1..keys.len());
        let gap = Gap { after: Some(keys[after].clone()), before: Some(keys[before].clone()) };
        // A gap that touches both could hide another copy, so such a store is set aside.
        let is_ruinous = (after, before) == (0, keys.len() - 1);
        assert_eq!(node.hot.lose_rows(&gap).is_err(), is_ruinous);
        if is_ruinous {
            continue;
        }

        node = node.after_power_loss(true);
        let lost = node.packs().iter().filter(|pack| pack.shelf == ShelfId::UNKNOWN).count();
        assert_eq!(node.medium.packs().bare().is_empty(), lost == 0);
        assert_eq!(node.medium.packs().gone(&[]).len(), lost);
        let disk = node.disks[0].clone();
        let strays = node.medium.packs().survey(disk.id()).unwrap();
        node.worker.writer().adopt(disk.id(), &strays).unwrap();
        found_again += lost;
        for (stray, _) in node.medium.packs().survey(disk.id()).unwrap() {
            disk.remove(stray).unwrap();
        }
        repair(&mut node, &mut source, rng);
        node.check_at_rest(&history);
        assert_eq!(node.move_to(1), []);
        node.check_at_rest(&history);
        assert_eq!(disk.list(), Ok(vec![]));
    }
    assert!(found_again > 10, "only {found_again} packs lost their rows");
}
