//! Real nodes with old mail on slow disks, which die, hang, and are added, drained and replaced.

use std::fs;
use std::path::{Path, PathBuf};

use emberfs_admin::disks::SlowDisk;
use emberfs_harness::{Cluster, wait_for};

use crate::{assert_everywhere, config, deliver, mail, small_cluster, status};

const MESSAGES: u64 = 24;
const MESSAGE_BYTES: usize = 100_000;

/// The disks are in memory, where no other test can make a sync take seconds.
fn cluster_with_old_mail(nodes: u32) -> Cluster {
    let cluster = small_cluster().nodes(nodes).under("/dev/shm");
    let cluster =
        cluster.options(["--slow-disks=2", "--seek-ms=2", "--repair-after=5"]).start().unwrap();
    for number in 0..MESSAGES {
        let path = cluster.mount(1).join(name(number));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        deliver(&path, &mail(number, MESSAGE_BYTES)).unwrap();
    }
    for node in 1..=3 {
        let age = || disk(&cluster, node, "age").ok().filter(|_| has_all_mail(&cluster, node));
        wait_for("the mail to be packed", age).unwrap();
    }
    cluster
}

fn name(number: u64) -> String {
    format!("{}/{number}", number % 3)
}

fn disk(cluster: &Cluster, node: u32, words: &str) -> Result<String, String> {
    let mut command = cluster.command();
    command.arg("disk").args(words.split(' ')).arg("--mount").arg(cluster.mount(node));
    let output = command.output().unwrap();
    let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(out) } else { Err(error) }
}

fn disks(cluster: &Cluster, node: u32) -> Vec<SlowDisk> {
    serde_json::from_str(
        &wait_for("the disks", || disk(cluster, node, "list --json").ok()).unwrap(),
    )
    .unwrap()
}

fn has_all_mail(cluster: &Cluster, node: u32) -> bool {
    let working = disks(cluster, node).into_iter().filter(SlowDisk::works);
    working.map(|it| it.content_bytes).sum::<u64>() == MESSAGES * MESSAGE_BYTES as u64
}

/// The directory that has a node's packs.
fn home(cluster: &Cluster, node: u32) -> PathBuf {
    disks(cluster, node).into_iter().find(|it| it.content_bytes > 0).unwrap().dir.unwrap()
}

fn fault(cluster: &Cluster, verb: &str, node: u32, dir: &Path) {
    let (node, number) = (node.to_string(), dir.file_name().unwrap());
    cluster.emberfs(&[&"dev", &verb, &node, &"--disk", &number, &"--dir", &cluster.dir()]).unwrap();
}

fn wait_until_bare(cluster: &Cluster, node: u32) {
    let is_bare =
        |status: &serde_json::Value| status["engine"]["replication"]["volumes"][0]["bare"] == true;
    wait_for("a bare copy", || cluster.status(node).ok().filter(is_bare)).unwrap();
}

fn assert_mail(cluster: &Cluster) {
    for number in 0..MESSAGES {
        assert_everywhere(cluster, &name(number), &mail(number, MESSAGE_BYTES));
    }
}

/// Reads all mail from this node's own copy.
fn assert_sound(cluster: &Cluster, node: u32) {
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(node), node).unwrap();
    assert_mail(cluster);
    cluster.emberfs(&[&"fsck", &cluster.mount(node)]).unwrap();
}

#[test]
fn a_hung_disk_holds_up_no_fsync_and_no_reload() {
    let cluster = cluster_with_old_mail(3);
    let (dir, inbox) = (home(&cluster, 1), cluster.mount(2).join("inbox"));
    fault(&cluster, "pause", 1, &dir);
    deliver(&inbox, b"1").unwrap();
    cluster.wait_for_takeover(2, 1).unwrap();
    assert_mail(&cluster);
    cluster.reload(1).unwrap();
    wait_until_bare(&cluster, 1);

    // Every commit now needs the bare copy.
    cluster.move_volume(&cluster.mount(2), 2).unwrap();
    let is_trusted = || status(&cluster, 1).engine.replication.volumes[0].trusted.then_some(());
    wait_for("the bare copy to catch up", is_trusted).unwrap();
    cluster.kill(3).unwrap();
    deliver(&inbox, b"2").unwrap();
    cluster.start(3).unwrap();

    fault(&cluster, "resume", 1, &dir);
    assert_sound(&cluster, 1);
    assert_everywhere(&cluster, "inbox", b"12");
    assert_eq!(status(&cluster, 1).store.damage_found, 0);
}

#[test]
fn a_replaced_disk_is_refilled_from_the_only_other_disk_that_works() {
    let cluster = cluster_with_old_mail(3);
    let [dead, other] = [2, 3].map(|node| home(&cluster, node));
    fault(&cluster, "kill", 3, &other);
    // A checkpoint, without which the mail would be back on the main disk after a crash.
    cluster.reload(2).unwrap();
    cluster.kill(2).unwrap();
    fs::remove_dir_all(&dead).unwrap();
    fs::create_dir(&dead).unwrap();
    cluster.start(2).unwrap();
    wait_until_bare(&cluster, 2);
    let is_told = || disk(&cluster, 2, "list").ok().filter(|it| it.contains("has no label"));
    assert!(wait_for("the empty directory", is_told).unwrap().contains("missing"));

    let replace = format!("replace {}", dead.display());
    assert!(disk(&cluster, 2, &replace).unwrap_err().contains("Mount its disk"));
    disk(&cluster, 2, &format!("{replace} --force")).unwrap();
    fault(&cluster, "start", 3, &other);
    assert_sound(&cluster, 2);
}

#[test]
fn a_drained_disk_is_not_missed_and_the_last_one_cannot_be_drained() {
    let cluster = cluster_with_old_mail(3);
    let (first, foreign) = (home(&cluster, 2), home(&cluster, 3));
    disk(&cluster, 2, &format!("drain {}/", first.display())).unwrap();
    assert!(has_all_mail(&cluster, 2));
    let last = home(&cluster, 2);
    assert_eq!(config(&cluster, 2).cold_dirs, std::slice::from_ref(&last));
    for (verb, dir, refusal) in [
        ("drain", &last, "Add a disk"),
        ("drain", &first, "is not one of"),
        ("add", &foreign, "belongs to node 3"),
        ("add", &cluster.mount(2), "own mount"),
    ] {
        let error = disk(&cluster, 2, &format!("{verb} {}", dir.display())).unwrap_err();
        assert!(error.contains(refusal), "{error}");
    }

    fs::remove_dir_all(&first).unwrap();
    fs::create_dir(&first).unwrap();
    disk(&cluster, 2, &format!("add --force {}", first.display())).unwrap();
    cluster.reload(2).unwrap();
    assert_sound(&cluster, 2);
    assert_eq!(disks(&cluster, 2).len(), 2);
}

#[test]
fn a_dead_disks_copy_is_rebuilt_on_another_node_from_whole_packs() {
    let cluster = cluster_with_old_mail(4);
    let dir = home(&cluster, 3);
    fault(&cluster, "kill", 3, &dir);
    let has_left = || status(&cluster, 3).engine.replication.volumes.is_empty().then_some(());
    wait_for("the copy to be replaced", has_left).unwrap();
    assert!(has_all_mail(&cluster, 4));
    let packs = |dir: &Path| {
        let mut names: Vec<_> =
            fs::read_dir(dir.join("0")).unwrap().flatten().map(|it| it.file_name()).collect();
        names.sort();
        names
    };
    let seeded = packs(&home(&cluster, 4));
    assert!([1, 2].iter().any(|&source| packs(&home(&cluster, source)) == seeded));

    fault(&cluster, "start", 3, &dir);
    assert_sound(&cluster, 4);
    wait_for("the old copy to be erased", || packs(&dir).is_empty().then_some(())).unwrap();
}
