//! What the lap rewrites, and when.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_store::{BINS, Choice, Lap};
use emberfs_types::{InodeId, Kind};

use crate::node::{DAY, Node, deliver, name_of};
use crate::support::History;

/// Does what is due, and returns the bins.
pub fn take_turns(node: &mut Node, is_nearly_full: bool) -> Vec<u8> {
    let lap = Lap { now: node.now, period: Duration::from_hours(28 * 24), is_nearly_full };
    let due = lap.due(&node.packs());
    let rewrite = |(_, choice)| {
        let Choice::Rewrite { bin, .. } = choice else { panic!("{choice:?}") };
        assert_eq!(node.repack(choice, 0), Ok(vec![]));
        node.delete_dead_packs();
        bin
    };
    due.into_iter().map(rewrite).collect()
}

/// Folders with two messages each.
fn folders(count: usize) -> (History, Vec<[InodeId; 3]>) {
    let mut history = History::default();
    let make = |_| {
        let folder = history.create(Kind::Directory);
        [folder, deliver(&mut history, folder, 1000), deliver(&mut history, folder, 1000)]
    };
    let folders = (0..count).map(make).collect();
    (history, folders)
}

#[test]
fn a_lap_takes_a_bin_a_day_through_restarts_and_leaves_no_dead_byte() {
    let (mut history, folders) = folders(200);
    let mut node = Node::aged(&history);
    for [folder, file, _] in folders {
        history.unlink(folder, name_of(file));
        history.remove(file);
    }
    node.digest(&history);
    assert_eq!(take_turns(&mut node, false), []);
    let mut bins = BTreeSet::new();
    for _ in 0..BINS {
        node.now.seconds += DAY;
        let [bin] = take_turns(&mut node, false)[..] else { panic!("not one bin") };
        assert!(bins.insert(bin));
        node = node.after_power_loss(false);
    }
    node.check_at_rest(&history);
    assert!(node.packs().iter().all(|pack| pack.live == pack.len));
}

#[test]
fn a_crowded_disk_is_cleaned_out_of_turn() {
    let (mut history, folders) = folders(5);
    let mut node = Node::aged(&history);
    history.truncate(folders[0][1], 0);
    node.digest(&history);
    assert_eq!([false, true, true].map(|it| take_turns(&mut node, it).len()), [0, 1, 0]);
}

#[test]
fn a_clock_that_was_far_ahead_does_not_stop_the_lap() {
    let mut node = Node::aged(&folders(1).0);
    node.now.seconds -= 3650 * DAY;
    assert_eq!([(); 2].map(|()| take_turns(&mut node, false).len()), [1, 0]);
}

#[test]
fn a_lap_gathers_the_mail_that_has_been_moved_to_a_folder() {
    let (mut history, folders) = folders(40);
    let (mut node, archive) = (Node::aged(&history), folders[0][0]);
    for &[folder, first, second] in &folders[1..] {
        for file in [first, second] {
            history.unlink(folder, name_of(file));
            history.link(archive, name_of(file), file);
        }
    }
    node.digest(&history);
    for _ in 0..BINS {
        node.now.seconds += DAY;
        take_turns(&mut node, false);
    }
    assert_eq!(node.packs().len(), 1);
    node.check_at_rest(&history);
}
