//! A node holds a file's lease or lock, and then cannot be reached.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use emberfs_harness::{Direction, wait_for};
use emberfs_system::{OlderChild, is_under_lazy_library};
use nix::fcntl::{FcntlArg, fcntl};

use crate::{
    assert_eio, assert_everywhere, cluster, counter, in_time, inbox, read, save, until_leased,
};

#[test]
fn a_reader_with_a_lease_asks_the_primary_nothing_until_the_file_changes() {
    let cluster = cluster(4);
    let look = || {
        assert_eq!(read(&inbox(&cluster, 4).unwrap()).unwrap(), "saved");
        assert_eq!(fs::read_dir(cluster.mount(4)).unwrap().count(), 1);
        assert!(!cluster.mount(4).join("absent").exists());
    };
    let asked = |looks| {
        let before = counter(&cluster, 1, "executed");
        (0..looks).for_each(|_| look());
        counter(&cluster, 1, "executed") - before
    };
    // The directory has just been changed, and is not leased until it has cooled.
    wait_for("leases on both", || (asked(1) == 0).then_some(())).unwrap();
    assert_eq!(asked(100), 0);

    save(&inbox(&cluster, 2).unwrap(), " newer").unwrap();
    assert_eq!(read(&inbox(&cluster, 4).unwrap()).unwrap(), "saved newer");
}

#[test]
fn an_unreachable_lease_holder_delays_others_five_seconds_and_its_late_write_never_appears() {
    if !is_under_lazy_library() {
        return;
    }
    let cluster = cluster(3);
    cluster.wait_for_library(2).unwrap();
    let [mut holder, other] = [2, 3].map(|node| inbox(&cluster, node).unwrap());
    let mut saved = String::from("saved");
    until_leased(&cluster, 2, "leased_writes", || {
        save(&holder, ".").unwrap();
        saved.push('.');
    });
    cluster.cut(2, None, Direction::Both).unwrap();
    holder.write_all(b" lost").expect("a write under a lease needs nobody");

    assert_eq!(in_time(|| read(&other)).unwrap(), saved);
    cluster.heal(2).unwrap();
    assert_eio(holder.sync_all());
    assert_everywhere(&cluster, &saved);
}

#[test]
fn an_unreachable_lock_holder_delays_others_five_seconds_and_cannot_write_once_it_is_back() {
    let cluster = cluster(3);
    let [mut holder, other] = [2, 3].map(|node| inbox(&cluster, node).unwrap());
    holder.lock().unwrap();
    cluster.pause(2).unwrap();

    let locked = in_time(|| other.lock());
    cluster.resume(2).unwrap();
    locked.unwrap();
    assert_eio(holder.write(b" unlocked"));
    save(&other, " locked").unwrap();
    assert_everywhere(&cluster, "saved locked");
}

#[test]
fn a_leased_write_that_others_have_missed_does_not_appear_after_a_takeover() {
    if !is_under_lazy_library() {
        return;
    }
    // Node 4 has no copy, so nodes 2 and 3 can take over without it.
    let cluster = cluster(4);
    cluster.wait_for_library(4).unwrap();
    let [mut holder, other] = [4, 3].map(|node| inbox(&cluster, node).unwrap());
    until_leased(&cluster, 4, "leased_writes", || save(&holder, ".").unwrap());
    cluster.cut(4, None, Direction::Both).unwrap();
    holder.write_all(b" late").expect("a write under a lease needs nobody");
    cluster.kill(1).unwrap();
    cluster.wait_for_takeover(3, 1).unwrap();

    let settled = wait_for("an fsync", || other.sync_all().and_then(|()| read(&other)).ok());
    cluster.heal(4).unwrap();
    let settled = settled.unwrap();
    assert_eq!(holder.sync_all().is_ok(), settled.ends_with("late"));
    cluster.start(1).unwrap();
    assert_everywhere(&cluster, &settled);
}

#[test]
fn a_lost_flock_fences_those_who_inherited_it_and_not_those_who_opened_the_file_themselves() {
    const UPDATE: &str =
        "echo ready; read _; true >shell || echo fenced; touch child || echo fenced";
    let cluster = cluster(3);
    let start = |name: &str, script: &str| {
        let dir = cluster.mount(2).join(name);
        fs::create_dir(&dir).unwrap();
        let mut shell = Command::new("bash");
        shell.args(["-c", script, UPDATE]).current_dir(dir);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        assert_eq!(lines.next().unwrap(), "ready");
        move || {
            drop(child.stdin.take());
            let fenced = lines.count();
            child.wait().unwrap();
            fenced
        }
    };
    let taker_has_exited = start("a", r#"exec 9>lock; flock 9; eval "$0""#);
    let taker_waits = start("b", r#"exec flock lock bash -c "$0""#);
    let bystander = start("c", r#"exec 9<../b/lock; eval "$0""#);
    let beside_exited_taker = start("d", r#"exec 9>>../a/lock; eval "$0""#);
    cluster.kill(2).unwrap();
    cluster.start(2).unwrap();
    cluster.wait_until_healthy().unwrap();
    wait_for("the mount", || fs::metadata(cluster.mount(2).join("inbox")).ok()).unwrap();

    assert_eq!(beside_exited_taker(), 0, "it has opened the file for itself");
    assert_eq!([bystander(), taker_has_exited(), taker_waits()], [0, 2, 2]);
}

#[test]
fn a_lock_holder_cannot_write_to_another_volume_once_its_lock_may_have_passed_on() {
    let cluster = cluster(4);
    let volume = cluster.mount(1).join("volume");
    cluster.emberfs(&[&"volume", &"create", &volume, &"--primary=2"]).unwrap();
    cluster.wait_until_healthy().unwrap();
    let path = cluster.mount(4).join("volume/data");
    let data = wait_for("the volume", || fs::File::create(&path).ok()).unwrap();
    let [holder, other] = [4, 3].map(|node| inbox(&cluster, node).unwrap());
    holder.lock().unwrap();

    // Node 4 loses the primary of the lock's volume, and keeps that of the file's.
    cluster.cut(4, Some(1), Direction::Both).unwrap();
    other.lock().unwrap();
    assert_eio(save(&data, "in doubt"));
    cluster.heal(4).unwrap();
    wait_for("the fence", || (counter(&cluster, 4, "fences") > 0).then_some(())).unwrap();
    assert_eio(save(&data, "lost"));
    assert_eq!(fs::read(volume.join("data")).unwrap(), b"");
}

#[test]
fn a_lost_fcntl_lock_does_not_fence_the_older_children_of_a_holder_that_has_written() {
    let cluster = cluster(3);
    let holder = inbox(&cluster, 2).unwrap();
    let mut child = OlderChild::start(Some(&holder), false);
    rustix::fs::fcntl_lock(&holder, rustix::fs::FlockOperation::LockExclusive).unwrap();
    save(&holder, " locked").unwrap();
    cluster.kill(2).unwrap();
    cluster.start(2).unwrap();
    cluster.wait_until_healthy().unwrap();

    assert!(child.run("touch", cluster.mount(2).join("new")));
    assert_eio(holder.sync_all());
}

#[test]
fn a_lost_lock_of_an_idle_holder_fences_its_older_children_only_if_it_is_the_open_files() {
    let cluster = cluster(3);
    let all =
        libc::flock { l_type: libc::F_RDLCK as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // Neither is read, written or closed, which would show the node the process's name as an owner.
    let [own, shared] = [(); 2].map(|()| fs::File::open(cluster.mount(2).join("inbox")).unwrap());
    let children = [&own, &shared].map(|it| OlderChild::start(Some(it), false));
    fcntl(&own, FcntlArg::F_SETLK(&all)).unwrap();
    fcntl(&shared, FcntlArg::F_OFD_SETLK(&all)).unwrap();
    cluster.kill(2).unwrap();
    cluster.start(2).unwrap();
    cluster.wait_until_healthy().unwrap();

    let is_fenced = |mut child: OlderChild| !child.run("touch", cluster.mount(2).join("new"));
    assert_eq!(children.map(is_fenced), [false, true]);
}

#[test]
#[expect(unsafe_code, reason = "no safe wrapper has these locks")]
fn no_node_finds_the_lock_of_an_open_file_description_held_once_its_last_close_has_returned() {
    let lock = |file: &std::fs::File, command, kind: i32| {
        // SAFETY: zeros are a valid lock, which outlives the call.
        let result = unsafe {
            let lock = libc::flock { l_type: kind.try_into().unwrap(), ..std::mem::zeroed() };
            libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(file), command, &raw const lock)
        };
        assert_eq!(result, 0, "{}", std::io::Error::last_os_error());
    };
    let cluster = cluster(3);
    for (holder, other) in [(1, 2), (2, 1), (2, 3)] {
        let rival = inbox(&cluster, other).unwrap();
        for _ in 0..200 {
            lock(&inbox(&cluster, holder).unwrap(), libc::F_OFD_SETLKW, libc::F_WRLCK);
            lock(&rival, libc::F_OFD_SETLK, libc::F_WRLCK);
            lock(&rival, libc::F_OFD_SETLK, libc::F_UNLCK);
        }
    }
}

#[test]
fn no_node_finds_a_flock_held_once_its_last_close_has_returned() {
    let cluster = cluster(3);
    for (holder, other) in [(1, 2), (2, 1), (2, 3)] {
        let rival = inbox(&cluster, other).unwrap();
        for _ in 0..200 {
            inbox(&cluster, holder).unwrap().lock().unwrap();
            rival.try_lock().unwrap();
            rival.unlock().unwrap();
        }
    }
}
