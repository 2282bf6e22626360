//! Real nodes with old mail on slow disks, which die, hang, and are added, drained and replaced.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use emberfs_admin::Config;
use emberfs_admin::disks::SlowDisk;
use emberfs_harness::{Cluster, wait_for};
use emberfs_shelf::{Failure, Faults};
use rustix::fs::FallocateFlags;
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_remount, unmount};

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
fn a_drain_fetches_the_contents_of_a_disk_that_dies_during_it_or_before_a_reload() {
    let cluster = cluster_with_old_mail(3);
    let [early, late] = [2, 3].map(|node| home(&cluster, node));
    fault(&cluster, "kill", 2, &early);
    cluster.reload(2).unwrap();
    wait_for("the other disk", || disks(&cluster, 2).into_iter().find(SlowDisk::works)).unwrap();
    disk(&cluster, 2, &format!("drain {}", early.display())).unwrap();
    assert_sound(&cluster, 2);

    // The drain then takes several seconds.
    Faults::change(&late, |faults| faults.seek = Duration::from_secs(1)).unwrap();
    thread::scope(|scope| {
        let drain = scope.spawn(|| disk(&cluster, 3, &format!("drain {}", late.display())));
        let has_begun =
            || drain.is_finished() || disks(&cluster, 3).iter().any(|it| it.is_draining);
        wait_for("the drain", || has_begun().then_some(())).unwrap();
        Faults::change(&late, |faults| faults.failure = Some(Failure::Dead)).unwrap();
        drain.join().unwrap().unwrap();
    });
    assert_sound(&cluster, 3);
}

/// A file system in memory. It must be dropped before the cluster.
struct Mounted(PathBuf);

impl Mounted {
    fn at(dir: PathBuf) -> Self {
        fs::create_dir(&dir).unwrap();
        mount("slow", &dir, "tmpfs", MountFlags::empty(), c"size=100m,mode=700").unwrap();
        Self(dir)
    }

    fn leave_free(&self, bytes: u64) {
        let stat = rustix::fs::statvfs(&self.0).unwrap();
        let (file, free) = (fs::File::create(self.0.join("junk")), stat.f_bavail * stat.f_frsize);
        rustix::fs::fallocate(file.unwrap(), FallocateFlags::empty(), 0, free - bytes).unwrap();
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = unmount(&self.0, UnmountFlags::DETACH);
    }
}

#[test]
fn a_full_or_read_only_disk_can_be_drained_but_not_drained_into() {
    let cluster = cluster_with_old_mail(3);
    let run = |verb: &str, dir: &Path| disk(&cluster, 2, &format!("{verb} {}", dir.display()));
    let wait_until = |what, is_so: fn(&SlowDisk) -> bool| {
        wait_for(what, || disks(&cluster, 2).into_iter().find(is_so)).unwrap();
    };
    let old: Vec<_> = disks(&cluster, 2).into_iter().filter_map(|it| it.dir).collect();
    let [full, read_only] = ["full", "read-only"].map(|it| Mounted::at(cluster.dir().join(it)));
    let unmounted = full.0.join("7");
    fs::create_dir(&unmounted).unwrap();
    assert!(run("add", &unmounted).unwrap_err().contains("Mount its disk"));
    fs::remove_dir(&unmounted).unwrap();
    run("add", &full.0).unwrap();
    for dir in &old {
        run("drain", dir).unwrap();
    }

    // That would hold the mail, but is kept for the lap.
    run("add", &read_only.0).unwrap();
    read_only.leave_free(4 << 20);
    wait_until("a nearly full disk", |it| it.space.free == 4 << 20);
    assert!(run("drain", &full.0).unwrap_err().contains("Add a disk"));
    fs::remove_file(read_only.0.join("junk")).unwrap();
    wait_until("an empty disk", |it| it.content_bytes == 0 && it.space.room() > 90 << 20);

    full.leave_free(0);
    run("drain", &full.0).unwrap();
    let remount = || mount_remount(&read_only.0, MountFlags::RDONLY, "").ok();
    wait_for("the last pack to be closed", remount).unwrap();
    wait_until("a read-only disk", |it| it.is_read_only);
    assert!(status(&cluster, 2).problems().iter().any(|it| it.what.contains("is read-only")));
    run("add", &old[0]).unwrap();
    run("drain", &read_only.0).unwrap();
    assert!(has_all_mail(&cluster, 2));
    assert_sound(&cluster, 2);
}

#[test]
fn the_packs_of_a_lost_index_are_cleaned_only_on_a_healthy_node() {
    let cluster = cluster_with_old_mail(3);
    let packs = |dir: &Path| fs::read_dir(dir.join("0")).unwrap().map(|it| it.unwrap().path());
    let (dir, other) = (home(&cluster, 2), home(&cluster, 2).with_file_name("3"));
    let (old, notes): (Vec<_>, _) = (packs(&dir).collect(), dir.join("0/notes"));
    fs::write(&notes, "not a pack").unwrap();
    cluster.kill(2).unwrap();
    cluster.wipe_disk(2).unwrap();
    cluster.start(2).unwrap();
    cluster.wait_until_healthy().unwrap();
    let age = || disk(&cluster, 2, "age").ok().filter(|_| has_all_mail(&cluster, 2));
    wait_for("the mail to be packed again", age).unwrap();
    let is_told = || disk(&cluster, 2, "list").ok().filter(|it| it.contains("are unknown"));
    wait_for("the unknown packs", is_told).unwrap();

    let new = home(&cluster, 2);
    let idle = new.with_file_name(if new.ends_with("1") { "2" } else { "1" });
    fs::rename(&idle, &other).unwrap();
    wait_for("a missing disk", || disks(&cluster, 2).into_iter().find(|it| !it.works())).unwrap();
    assert!(disk(&cluster, 2, "clean").unwrap_err().contains("until this node is healthy"));
    fs::rename(&other, &idle).unwrap();
    assert!(old.iter().all(|pack| pack.exists()));

    cluster.wait_until_healthy().unwrap();
    let clean = || cluster.emberfs(&[&"disk", &"clean", &cluster.mount(2)]).ok();
    wait_for("the node to clean", clean).unwrap();
    assert!(notes.exists() && !old.iter().any(|pack| pack.exists()));
    assert_sound(&cluster, 2);
    assert!(has_all_mail(&cluster, 2));
}

#[test]
fn the_doctor_refuses_settings_that_leave_out_a_disk_with_old_mail() {
    let cluster = cluster_with_old_mail(3);
    let (dir, file) = (home(&cluster, 1), cluster.node_dir(1).join("edited.toml"));
    for cold_dirs in [vec![], vec![dir]] {
        let is_wrong = cold_dirs.is_empty();
        fs::write(&file, Config { cold_dirs, ..config(&cluster, 1) }.to_toml()).unwrap();
        let output = cluster.command().args(["doctor", "--config"]).arg(&file).output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        assert_eq!(text.contains("holds old mail") && !output.status.success(), is_wrong, "{text}");
    }
}

#[test]
fn a_daemon_that_refuses_its_file_keeps_the_disks_that_were_added_since_the_last_reload() {
    let cluster = small_cluster().under("/dev/shm").start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let dir = cluster.dir().join("added");
    fs::create_dir(&dir).unwrap();
    disk(&cluster, 2, &format!("add --force {}", dir.display())).unwrap();
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let wrong = Config { listen: taken.local_addr().unwrap(), ..config(&cluster, 2) };
    fs::write(status(&cluster, 2).config, wrong.to_toml()).unwrap();
    cluster.reload(2).unwrap();
    assert!(status(&cluster, 2).unapplied.is_file_refused);
    assert_eq!(disks(&cluster, 2).pop().and_then(|it| it.dir), Some(dir));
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

/// The 28 packs take over 8 s. With seeks of 10 ms, hundreds of readers would queue for as long.
#[test]
fn reads_that_queue_for_a_slow_disk_do_not_fail() {
    let cluster = small_cluster().under("/dev/shm").options(["--slow-disks=1"]).start().unwrap();
    // Each folder is likely to be in another pack.
    let paths: Vec<_> = (0..100).map(|it| cluster.mount(1).join(format!("{it}/1"))).collect();
    for path in &paths {
        fs::create_dir(path.parent().unwrap()).unwrap();
        deliver(path, &mail(0, 10_000)).unwrap();
    }
    for node in cluster.nodes() {
        let is_packed = |_: &String| disks(&cluster, node)[0].content_bytes == 1_000_000;
        wait_for("the packs", || disk(&cluster, node, "age").ok().filter(is_packed)).unwrap();
        Faults::change(&home(&cluster, node), |it| it.seek = Duration::from_millis(300)).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    cluster.move_volume(&cluster.mount(2), 2).unwrap();
    let read = |it| fs::read(cluster.mount(2).join(format!("{it}/1"))).is_ok();
    let began = std::time::Instant::now();
    let succeeded: Vec<_> = thread::scope(|scope| {
        let readers: Vec<_> = (0..paths.len()).map(|it| scope.spawn(move || read(it))).collect();
        readers.into_iter().map(|reader| reader.join().unwrap()).collect()
    });
    assert!(!succeeded.contains(&false), "old mail gave an error");
    assert!(began.elapsed() > emberfs_types::WAIT_MAX, "the queue was too short to fail a read");
}
