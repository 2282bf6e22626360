//! One full or slow disk stops no volume, and garbage fails no writer (R19).

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use emberfs_harness::{Cluster, deliver, wait_for};
use emberfs_types::{NodeId, SpaceLevel};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

use crate::capacity::SmallDisk;
use crate::{assert_everywhere, mail, small_cluster, status, wait_for_log};

const MB: usize = 1 << 20;

/// A file system of 160 MB as one node's data directory. It must be dropped before the cluster.
struct OwnDisk(PathBuf);

impl OwnDisk {
    fn give_to(cluster: &Cluster, node: u32) -> Self {
        cluster.wait_until_healthy().unwrap();
        cluster.move_volume(&cluster.mount(1), node % 3 + 1).unwrap();
        cluster.kill(node).unwrap();
        let dir = cluster.node_dir(node).join("data");
        mount("small", &dir, "tmpfs", MountFlags::empty(), c"size=160m,mode=700").unwrap();
        let disk = Self(dir);
        cluster.start(node).unwrap();
        cluster.wait_until_healthy().unwrap();
        disk
    }

    /// Takes every free byte, as some other program might.
    fn fill(&self) {
        let mut file = File::options().create(true).append(true).open(self.filler()).unwrap();
        for size in [MB, 1] {
            while file.write_all(&vec![1; size]).is_ok() {}
        }
    }

    fn filler(&self) -> PathBuf {
        self.0.join("filler")
    }
}

impl Drop for OwnDisk {
    fn drop(&mut self) {
        _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

/// Appends a message to the inbox through a node, and to what the inbox should hold.
#[track_caller]
fn append(cluster: &Cluster, node: u32, expected: &mut Vec<u8>) {
    let message = mail(expected.len() as u64, 64 << 10);
    deliver(&cluster.mount(node).join("inbox"), &message).unwrap();
    expected.extend(message);
}

fn primary(cluster: &Cluster) -> u32 {
    cluster.locate(&cluster.mount(2)).unwrap().primary.0
}

#[track_caller]
fn wait_for_problem(cluster: &Cluster, node: u32, beginning: &str) {
    let has_it =
        || status(cluster, node).problems().iter().any(|it| it.what.starts_with(beginning));
    wait_for(beginning, || has_it().then_some(())).unwrap();
}

/// Waits for all to be well, and then reads the inbox from this node's own copy.
#[track_caller]
fn assert_recovers(cluster: &Cluster, node: u32, expected: &[u8]) {
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(node), node).unwrap();
    assert_everywhere(cluster, "inbox", expected);
}

#[test]
fn a_replica_with_no_room_at_all_stops_nothing_starts_and_recovers() {
    let cluster = small_cluster().start().unwrap();
    let (disk, mut expected) = (OwnDisk::give_to(&cluster, 3), Vec::new());
    append(&cluster, 1, &mut expected);
    disk.fill();
    wait_for_problem(&cluster, 1, "Node 3's disk is full");
    cluster.nodes().for_each(|node| append(&cluster, node, &mut expected));

    let has_used_ballast = || {
        disk.fill();
        (!disk.0.join("store/ballast").exists()).then_some(())
    };
    wait_for("the node to let its ballast go", has_used_ballast).unwrap();
    cluster.kill(3).unwrap();
    disk.fill();
    cluster.start(3).unwrap();
    wait_for_log(&cluster, 3, "read-only");
    wait_for_problem(&cluster, 3, "This node's disk is full");
    cluster.nodes().for_each(|node| append(&cluster, node, &mut expected));

    fs::remove_file(disk.filler()).unwrap();
    assert_recovers(&cluster, 3, &expected);
}

#[test]
fn a_full_primary_hands_over_and_its_copy_is_rebuilt_elsewhere() {
    let cluster = small_cluster().nodes(4).options(["--repair-after=1"]).start().unwrap();
    let (disk, mut expected) = (OwnDisk::give_to(&cluster, 1), Vec::new());
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    disk.fill();
    let is_rebuilt = || {
        append(&cluster, 1, &mut expected);
        let found = cluster.locate(&cluster.mount(2)).unwrap();
        (found.primary != NodeId(1) && !found.replicas.contains(&NodeId(1))).then_some(())
    };
    wait_for("the copy to be rebuilt", is_rebuilt).unwrap();
    fs::remove_file(disk.filler()).unwrap();
    assert_recovers(&cluster, 4, &expected);
}

#[test]
fn a_replica_that_the_volume_has_outgrown_recovers_once_files_are_deleted() {
    let cluster = small_cluster().start().unwrap();
    let (_disk, mut expected) = (OwnDisk::give_to(&cluster, 3), Vec::new());
    let path = |number: u64| cluster.mount(1).join(number.to_string());
    for number in 0..200 {
        deliver(&path(number), &mail(number, MB)).unwrap();
    }
    let is_full = || (status(&cluster, 3).space.level == SpaceLevel::Full).then_some(());
    wait_for("the small disk to fill", is_full).unwrap();
    append(&cluster, 3, &mut expected);
    // What is left includes files that the replica has, and files that it lacks.
    for number in (0..200).filter(|number| number % 8 > 0) {
        fs::remove_file(path(number)).unwrap();
    }
    assert_recovers(&cluster, 3, &expected);
    for number in (0..200).step_by(8) {
        assert_everywhere(&cluster, &number.to_string(), &mail(number, MB));
    }
}

#[test]
fn a_full_replica_has_room_for_the_records_that_it_missed_once_it_is_needed_again() {
    let cluster = small_cluster().start().unwrap();
    let disk = OwnDisk::give_to(&cluster, 3);
    let copy = |node| status(&cluster, node).engine.replication.volumes.remove(0);
    let write = |numbers: Range<u64>| {
        for number in numbers {
            deliver(&cluster.mount(1).join(number.to_string()), &mail(number, MB)).unwrap();
        }
    };
    fs::write(disk.filler(), vec![1; status(&cluster, 3).space.available as usize]).unwrap();
    // The replica's journal is nearly full when its disk fills.
    cluster.slow_digestion(3, 0).unwrap();
    write(0..24);
    wait_for("the records to arrive", || (copy(3).last == copy(1).last).then_some(())).unwrap();
    cluster.heal(3).unwrap();
    wait_for_problem(&cluster, 1, "Node 3's disk is full");
    write(24..52);

    let last = copy(1).last.index;
    cluster.pause(2).unwrap();
    // On a slow machine the replica may have begun to import removals, and is then sent nothing.
    let is_done = || Some(copy(3)).filter(|it| it.digested >= last || it.incomplete);
    wait_for("the replica to digest what it missed", is_done).unwrap();
    cluster.resume(2).unwrap();
}

#[test]
fn a_primary_whose_disk_crawls_hands_over_and_fails_no_call() {
    let slow_flushes = |cluster: &Cluster| cluster.slow_disk(1, Duration::from_millis(450));
    let slow_digestion = |cluster: &Cluster| cluster.slow_digestion(1, 1);
    for slow_down in [slow_flushes, slow_digestion] {
        let (cluster, mut expected) = (small_cluster().start().unwrap(), Vec::new());
        cluster.wait_until_healthy().unwrap();
        assert_eq!(primary(&cluster), 1);
        slow_down(&cluster).unwrap();
        let has_moved = || {
            (0..8).for_each(|_| append(&cluster, 2, &mut expected));
            Some(primary(&cluster)).filter(|&node| node != 1)
        };
        let successor = wait_for("a handover", has_moved).unwrap();
        wait_for_problem(&cluster, successor, "Node 1's disk is very slow");
        cluster.nodes().for_each(|node| append(&cluster, node, &mut expected));
        cluster.heal(1).unwrap();
        assert_recovers(&cluster, 1, &expected);
    }
}

#[test]
fn a_lightly_loaded_primary_hands_over_when_its_digestion_stops() {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    assert_eq!(primary(&cluster), 1);
    cluster.slow_digestion(1, 0).unwrap();
    deliver(&cluster.mount(2).join("inbox"), b"mail").unwrap();
    wait_for("a handover", || (primary(&cluster) != 1).then_some(())).unwrap();
    cluster.heal(1).unwrap();
    assert_recovers(&cluster, 1, b"mail");
}

#[test]
fn overwriting_a_file_as_fast_as_possible_never_runs_out_of_space() {
    const FILE_MB: u64 = 16;
    // Together the three copies are written about six times the size of their disk.
    const PASSES: u64 = 32;
    let disk = SmallDisk::new();
    let cluster = small_cluster().under(disk.path()).start().unwrap();
    let overwrite = || {
        let path = cluster.mount(1).join("file");
        let file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
        let block = mail(0, MB);
        for number in 0..PASSES * FILE_MB {
            file.write_all_at(&block, number % FILE_MB * MB as u64).unwrap();
        }
        file.sync_all().unwrap();
    };
    thread::scope(|scope| {
        scope.spawn(overwrite);
        overwrite();
    });
    assert_everywhere(&cluster, "file", &mail(0, MB).repeat(FILE_MB as usize));
}

#[test]
fn a_write_lease_from_before_the_disks_filled_is_recalled() {
    if !emberfs_system::is_under_library() {
        return;
    }
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    cluster.wait_for_library(3).unwrap();
    let write = || deliver(&cluster.mount(3).join("inbox"), b"mail");
    (0..3).for_each(|_| write().unwrap());
    cluster.fill_disk(2).unwrap();
    wait_for_problem(&cluster, 1, "Node 2's disk is full");
    (0..3).for_each(|_| write().unwrap());
    cluster.fill_disk(1).unwrap();
    let refusal = wait_for("a write to fail", || write().err()).unwrap();
    assert_eq!(refusal.raw_os_error(), Some(libc::ENOSPC));
}

#[test]
fn a_node_with_a_damaged_journal_starts_on_a_full_disk() {
    let cluster = small_cluster().start().unwrap();
    let disk = OwnDisk::give_to(&cluster, 3);
    cluster.slow_digestion(3, 0).unwrap();
    let path = disk.0.join("log/journal");
    let [first, ..] = [b"first mail", b"other mail", b"third mail"].map(|mail| {
        deliver(&cluster.mount(3).join("inbox"), mail).unwrap();
        let find = || fs::read(&path).unwrap().windows(mail.len()).position(|it| it == mail);
        wait_for("the mail to reach the journal", find).unwrap()
    });
    cluster.kill(3).unwrap();
    let journal = File::options().write(true).open(&path).unwrap();
    let inverted = b"first mail".map(|byte| !byte);
    let mirror = fs::read(&path).unwrap().windows(inverted.len()).position(|it| it == inverted);
    for at in mirror.into_iter().chain([first]) {
        std::os::unix::fs::FileExt::write_all_at(&journal, b"?", at as u64).unwrap();
    }
    disk.fill();
    _ = cluster.start(3);
    let log = || fs::read_to_string(cluster.node_dir(3).join("log")).unwrap();
    let has_failed = || log().contains("cannot open the journal");
    wait_for("an outcome", || (has_failed() || cluster.status(3).is_ok()).then_some(())).unwrap();
    assert!(!has_failed(), "the node does not start");
}
