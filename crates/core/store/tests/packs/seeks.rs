//! Counts the seeks that reads take.

use emberfs_store::{Medium, Scrub};
use emberfs_types::{InodeId, Kind, Wanted};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::lap::take_turns;
use crate::node::{DAY, Node, deliver};
use crate::support::{History, VOLUME, export};

/// Folders that get their messages in turn, so that none lies beside the next of its folder.
struct Mail {
    history: History,
    folders: Vec<(InodeId, Vec<InodeId>)>,
}

impl Mail {
    fn new(folders: usize) -> Self {
        let mut history = History::default();
        let folders = (0..folders).map(|_| (history.create(Kind::Directory), Vec::new())).collect();
        Self { history, folders }
    }

    fn deliver(&mut self, each: usize, len: usize) {
        for _ in 0..each {
            for (folder, files) in &mut self.folders {
                files.push(deliver(&mut self.history, *folder, len));
            }
        }
    }
}

/// The seeks and the bytes that it takes to read some files after a restart.
fn cost_of(node: &Node, files: &[InodeId]) -> (u64, u64) {
    let node = node.after_power_loss(true);
    let disk = &node.disks[0];
    let before = (disk.seeks(), disk.bytes_read());
    for &file in files {
        node.read(file, 1 << 20).unwrap();
    }
    (disk.seeks() - before.0, disk.bytes_read() - before.1)
}

#[test]
fn a_folder_takes_at_most_eight_seeks_however_often_it_has_aged() {
    let (mut mail, mut node, mut most) = (Mail::new(12), Node::new(), 0);
    for _ in 0..20 {
        mail.deliver(16, 4000);
        node.digest(&mail.history);
        node.age();
        most = mail.folders.iter().map(|(_, files)| cost_of(&node, files).0).fold(most, u64::max);
        node.now.seconds += DAY / 4;
        take_turns(&mut node, false);
    }
    println!("{most} seeks");
    assert!(most <= 8, "{most} seeks");
}

#[test]
fn a_folder_in_one_piece_takes_at_most_eight_seeks_in_any_order() {
    for (folders, len) in [(60, 4000), (3, 30_000), (1, 133_000)] {
        let mut mail = Mail::new(folders);
        mail.deliver(320, len);
        let (node, mut most) = (Node::aged(&mail.history), 0);
        for (seed, (_, files)) in (0..20).zip(mail.folders.iter().cycle()) {
            let mut files = files.clone();
            files.shuffle(&mut SmallRng::seed_from_u64(seed));
            most = most.max(cost_of(&node, &files).0);
        }
        println!("{len}: {most} seeks, {:?} in order", cost_of(&node, &mail.folders[0].1));
        assert!(most <= 8, "{most} seeks for messages of {len} bytes");
    }
}

#[test]
fn random_reads_do_not_keep_the_disk_reading_ahead() {
    let (mut mail, rng) = (Mail::new(1), &mut SmallRng::seed_from_u64(1));
    mail.deliver(4000, 60_000);
    let files: Vec<_> = (0..2000).map(|_| *mail.folders[0].1.choose(rng).unwrap()).collect();
    let (seeks, bytes) = cost_of(&Node::aged(&mail.history), &files);
    // A disk reads 2 MB in the time of a seek.
    let cost = seeks + bytes / 2_000_000;
    println!("{seeks} seeks and {bytes} bytes");
    assert!(cost < 2400, "{seeks} seeks and {bytes} bytes");
}

#[test]
fn fsck_reads_each_pack_in_one_seek() {
    let mut mail = Mail::new(50);
    mail.deliver(20, 2000);
    let node = Node::aged(&mail.history);
    let before = node.disks[0].seeks();
    Scrub::take(&node.medium.snapshot(), VOLUME, |_| true, drop).unwrap().unwrap();
    assert_eq!(node.disks[0].seeks() - before, node.packs().len() as u64);
}

#[test]
fn a_chunk_takes_few_seeks() {
    let mut mail = Mail::new(50);
    mail.deliver(4, 2000);
    let mut node = Node::aged(&mail.history);
    let before = node.disks[0].seeks();
    let chunks = export(&mut node.worker, Wanted::default()).len() as u64;
    assert!(node.disks[0].seeks() - before <= 16 * chunks);
}
