//! Upgrades between this build and the stand-in for the next release, which `make next` builds.
//! Once it is finalized, that build puts a change in its records that this one cannot decode.

mod kept;
mod last_release;
mod migration;

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{env, fs, thread};

use emberfs_harness::{Builds, Cluster, Signal, deliver, send_signal, wait_for};
use emberfs_system::EMBERFS;
use emberfs_types::Version;
use rustix::fs::{FlockOperation, fcntl_lock};

const THIS: u8 = Version::NEWEST.0;
const NEXT: u8 = THIS + 1;
const SIZES: [&str; 2] = ["--journal-mb=16", "--cache-mb=16"];

fn next_build() -> PathBuf {
    let next = Path::new(*EMBERFS).with_file_name("../next/debug/emberfs");
    assert!(next.exists(), "{} is missing: run `make next`", next.display());
    next
}

/// A cluster that runs this build. It must be dropped before the builds.
fn start() -> (Builds, Cluster) {
    let builds = Builds::stage(EMBERFS.as_ref(), &next_build(), &env::temp_dir()).unwrap();
    let cluster = Cluster::builder(builds.command()).options(SIZES).start().unwrap();
    (builds, cluster)
}

fn reload(cluster: &Cluster, nodes: &[u32]) {
    for &node in nodes {
        cluster.reload(node).unwrap();
        cluster.wait_until_healthy().unwrap();
    }
}

/// Waits until a node logs `text`. It must not have panicked.
#[track_caller]
fn wait_for_log(cluster: &Cluster, node: u32, text: &str) {
    let read = || fs::read_to_string(cluster.node_dir(node).join("log")).unwrap();
    wait_for(text, || read().contains(text).then_some(())).unwrap();
    assert!(!read().contains("panicked"));
}

#[test]
fn an_upgrade_a_rollback_and_finalizing_fail_no_call() {
    check_upgrade(*EMBERFS, &next_build(), &[]);
}

/// Has one build rehearse an upgrade to another, a rollback and `finalize`, under load.
fn check_upgrade(from: &str, to: &Path, options: &[&str]) {
    let mut check = Command::new(from);
    check.args(["check", "--clients=4", "--contenders=2", "--upgrade-to"]).arg(to).args(options);
    let output = check.output().unwrap();
    let [verdict, steps] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    assert!(output.status.success() && verdict.contains("no call failed"), "{steps}{verdict}");
}

/// Runs `emberfs check` on a cluster that starts at the previous release's version.
fn check_finalizing(options: &[&str]) -> String {
    let mut check = Command::new(*EMBERFS);
    check.args(["check", "--clients=4", "--contenders=2", "--finalize"]).args(options);
    let output = check.output().unwrap();
    let [verdict, steps] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    let raised = format!("finalized from protocol {} to {THIS}", Version::OLDEST_RUNNABLE);
    assert!(output.status.success() && steps.contains(&raised), "{steps}{verdict}");
    verdict.into()
}

#[test]
fn finalizing_from_the_previous_version_under_load_fails_no_call() {
    let verdict = check_finalizing(&["--repeats=0"]);
    assert!(verdict.contains("no call failed"), "{verdict}");
}

#[test]
fn faults_before_and_after_finalizing_from_the_previous_version_break_no_promise() {
    check_finalizing(&["--faults=kill", "--repeats=2", "--at-once=1"]);
}

#[test]
fn after_finalizing_the_old_build_is_refused_by_peers_and_by_its_own_disk() {
    let (builds, cluster) = start();
    let inbox = |node| cluster.mount(node).join("inbox");
    deliver(&inbox(3), b"old").unwrap();
    builds.install_other().unwrap();
    reload(&cluster, &[1, 2]);
    let screen = cluster.emberfs(&[&"status", &"--cluster", &cluster.mount(1)]).unwrap();
    let upgraded =
        format!("protocol {THIS} until `emberfs finalize` raises it to {NEXT}: nodes 1, 2");
    assert!(screen.contains(&upgraded), "{screen}");
    assert!(screen.contains(&format!("protocol {THIS}: node 3")), "{screen}");
    let refusal = cluster.emberfs(&[&"finalize", &cluster.mount(1)]).unwrap_err().to_string();
    assert!(refusal.contains(&format!("do not support protocol version {NEXT}: 3.")), "{refusal}");

    // Node 3 is cut off although it is connected, and even if it is the primary.
    cluster.move_volume(&cluster.mount(3), 3).unwrap();
    cluster.emberfs(&[&"finalize", &cluster.mount(1), &"--without", &"3"]).unwrap();
    let unsupported = format!("the cluster is at protocol version {NEXT}");
    wait_for_log(&cluster, 3, &unsupported);
    cluster.wait_for_takeover(1, 3).unwrap();
    deliver(&inbox(1), b" and new").unwrap();
    assert_eq!(fs::read(inbox(3)).unwrap_err().raw_os_error(), Some(libc::EIO));
    let status = cluster.command().args(["status", "--cluster"]).arg(cluster.mount(1)).output();
    let screen = String::from_utf8(status.unwrap().stdout).unwrap();
    assert!(screen.contains("node 3: Its peers refuse it"), "{screen}");

    // Once it is upgraded, it learns the cluster version from its peers.
    reload(&cluster, &[3]);
    assert_eq!(fs::read(inbox(3)).unwrap(), b"old and new");
    assert_eq!(cluster.status(3).unwrap()["protocol"]["in_use"], NEXT);

    builds.install_other().unwrap();
    let config = cluster.node_dir(2).join("config.toml");
    let doctor = cluster.command().args(["doctor", "--config"]).arg(config).output().unwrap();
    assert!(String::from_utf8_lossy(&doctor.stdout).contains(&unsupported), "{doctor:?}");
    assert!(!doctor.status.success());
    deliver(&inbox(2), b" and newer").unwrap();
    cluster.kill(2).unwrap();
    _ = cluster.start(2);
    wait_for_log(&cluster, 2, &unsupported);

    // The refusal is needed: behind it lie records that the old build cannot decode.
    for name in ["identity.toml", "identity.spare.toml"] {
        fs::remove_file(cluster.node_dir(2).join("data").join(name)).unwrap();
    }
    _ = cluster.start(2);
    wait_for_log(&cluster, 2, "cannot decode");
    builds.install_other().unwrap();
    wait_for("the new build to start", || cluster.start(2).and(cluster.status(2)).ok()).unwrap();
    cluster.wait_until_healthy().unwrap();
    assert_eq!(fs::read(inbox(2)).unwrap(), b"old and new and newer");
}

#[test]
fn a_process_keeps_its_old_library_and_its_open_file_through_an_upgrade() {
    let (builds, cluster) = start();
    append_through_an_upgrade(&builds, &cluster);
}

fn append_through_an_upgrade(builds: &Builds, cluster: &Cluster) {
    let path = cluster.mount(1).join("log");
    let mut shell = cluster.command();
    let script = r#"set -e; exec >>"$0"; while read line; do test -f "$0"; echo "$line"; done"#;
    shell.args(["exec", "sh", "-c", script]).arg(&path).stdin(Stdio::piped());
    let (mut shell, mut expected) = (shell.spawn().unwrap(), String::new());
    let mut append = || {
        writeln!(shell.stdin.as_ref().unwrap(), "{}", expected.len()).unwrap();
        expected += &(expected.len().to_string() + "\n");
        let read = || fs::read_to_string(cluster.mount(2).join("log")).ok();
        wait_for("the line", || read().filter(|found| *found == expected)).unwrap();
    };
    let mut wait_until_served = || {
        let is_served = || {
            append();
            (cluster.served_by_library(1).unwrap() > 0).then_some(())
        };
        wait_for("the library to serve a call", is_served).unwrap();
    };
    wait_until_served();
    builds.install_other().unwrap();
    reload(cluster, &[1, 2, 3]);
    wait_until_served();
    cluster.emberfs(&[&"finalize", &cluster.mount(1)]).unwrap();
    reload(cluster, &[1]);
    wait_until_served();
    drop(shell.stdin.take());
    assert!(shell.wait().unwrap().success());
}

/// A lazy directory cannot be used without the process log, so that must stay open until the daemon
/// has stopped answering the mount.
#[test]
fn a_lazy_working_directory_works_while_a_stopping_daemon_waits_for_a_lock() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let mut shell = cluster.command();
    shell.args(["exec", "sh", "-c", r#"cd "$0"; echo ready; read line; echo *"#]);
    shell.arg(cluster.mount(1)).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut shell = shell.spawn().unwrap();
    let mut printed = BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(printed.next().unwrap(), "ready");
    let locked = fs::File::create(cluster.mount(1).join("locked")).unwrap();
    locked.lock().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| cluster.reload(1).unwrap());
        wait_for_log(&cluster, 1, "stopping");
        drop(shell.stdin.take());
        assert_eq!(printed.next().unwrap(), "locked");
    });
    shell.wait().unwrap();
}

/// Such a write waits for its own node to invalidate the file, which takes a lookup through the mount.
#[test]
fn no_write_fails_in_a_reload_while_another_node_truncates_its_file() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let open = |node| fs::File::create(cluster.mount(node).join("shared")).unwrap();
    let (truncated, is_over) = (open(1), AtomicBool::new(false));
    let _cached = fs::File::open(cluster.mount(2).join("shared")).unwrap();
    let repeat = |call: &dyn Fn() -> io::Result<()>| {
        while !is_over.load(SeqCst) {
            call().unwrap();
        }
    };
    thread::scope(|scope| {
        let written = open(2);
        scope.spawn(|| repeat(&|| truncated.set_len(10).and(truncated.set_len(0))));
        scope.spawn(move || repeat(&|| written.write_all_at(b"mail", 0)));
        let reload = |_| cluster.reload(2).and_then(|()| cluster.wait_until_healthy());
        let reloaded = (0..8).try_for_each(reload);
        is_over.store(true, SeqCst);
        reloaded.unwrap();
    });
}

#[test]
fn a_process_keeps_its_lock_file_through_a_reload() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let lock = |node| cluster.mount(node).join("dovecot-uidlist.lock");
    let locked = fs::File::create_new(lock(2)).unwrap();
    reload(&cluster, &[2]);
    let saved = locked.write_all_at(b"mail", 0).and_then(|()| locked.sync_all());
    assert!(saved.is_ok(), "the reload fenced the holder");
    // It is kept with no file open too, and still ends with a crash of its holder's daemon.
    drop(locked);
    reload(&cluster, &[2]);
    assert_eq!(fs::read(lock(3)).unwrap(), b"mail");
    cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();
    wait_for("the end of the lock", || fs::File::create_new(lock(3)).ok()).unwrap();
    assert_eq!(fs::remove_file(lock(2)).unwrap_err().raw_os_error(), Some(libc::EIO));
}

#[test]
fn a_lock_file_that_was_kept_through_a_reload_ends_with_its_holder() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let lock = |node| cluster.mount(node).join("dovecot-uidlist.lock");
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"set -C; : >"$0"; read line"#]).arg(lock(2)).stdin(Stdio::piped());
    let mut shell = shell.spawn().unwrap();
    wait_for("the lock", || fs::metadata(lock(3)).ok()).unwrap();
    reload(&cluster, &[2]);
    assert_eq!(fs::File::create_new(lock(3)).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
    shell.kill().and_then(|()| shell.wait()).unwrap();
    wait_for("the end of the lock", || fs::File::create_new(lock(3)).ok()).unwrap();
}

#[test]
fn a_reload_keeps_a_lock_while_a_call_waits_for_another() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let open = |node, name| fs::File::create(cluster.mount(node).join(name)).unwrap();
    let (locked, busy, wanted) = (open(2, "locked"), open(3, "busy"), open(2, "busy"));
    locked.lock().and_then(|()| busy.lock()).unwrap();
    let (sender, waiter) = std::sync::mpsc::channel();
    let saved = thread::scope(|scope| {
        let wait = scope.spawn(|| sender.send(rustix::thread::gettid()).map(|()| wanted.lock()));
        let call = format!("/proc/self/task/{}/syscall", waiter.recv().unwrap());
        let is_waiting = |it: &String| it.starts_with(&format!("{} ", libc::SYS_flock));
        let reloaded = wait_for("the wait", || fs::read_to_string(&call).ok().filter(is_waiting))
            .and_then(|_| cluster.reload(2));
        let saved = locked.write_all_at(b"mail", 0);
        let has_waited = !wait.is_finished();
        drop(busy);
        wait.join().unwrap().unwrap().expect("the wait has outlasted the reload");
        assert!(has_waited, "two processes have held the lock");
        reloaded.map(|()| saved).unwrap()
    });
    assert!(saved.is_ok(), "the reload fenced the holder");
}

#[test]
fn a_process_keeps_its_lock_through_a_reload() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    let locked = fs::File::create(cluster.mount(2).join("locked")).unwrap();
    locked.lock().unwrap();
    reload(&cluster, &[2]);
    let saved = locked.write_all_at(b"mail", 0).and_then(|()| locked.sync_all());
    assert!(saved.is_ok(), "the reload fenced the holder");
    let rival = fs::File::open(cluster.mount(3).join("locked")).unwrap();
    for node in [1, 2] {
        reload(&cluster, &[node]);
        // Either the lock is still held, or its holder learns that it is not.
        let is_refused = rival.try_lock().is_err();
        assert!(is_refused || locked.write_all_at(b"late", 0).is_err(), "two hold the lock");
    }
    drop(locked);
    rival.lock().unwrap();
}

/// The next daemon would never return those leases, and their loss would count as a loss of writes.
#[test]
fn a_session_that_is_kept_through_a_reload_keeps_no_write_lease() {
    if !emberfs_system::is_under_library() {
        return;
    }
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    let locked = fs::File::create(cluster.mount(2).join("locked")).unwrap();
    locked.lock().unwrap();
    let file = fs::File::create(cluster.mount(2).join("file")).unwrap();
    cluster.wait_for_library(2).unwrap();
    (0..4).for_each(|at| file.write_all_at(b"x", at).unwrap());
    file.sync_all().unwrap();
    drop(file);
    reload(&cluster, &[2]);
    cluster.kill(2).unwrap();
    let synced = fs::File::open(cluster.mount(3).join("file")).unwrap().sync_all();
    assert!(synced.is_ok(), "an fsync failed although no write was lost");
}

/// The primary is frozen meanwhile, so the session does not expire.
#[test]
fn a_lock_ends_with_a_close_that_is_refused_during_a_slow_reload() {
    let cluster = Cluster::builder(*EMBERFS).options(SIZES).start().unwrap();
    cluster.move_volume(&cluster.mount(1), 1).unwrap();
    let (primary, daemon) = (cluster.pid(1).unwrap(), cluster.pid(2).unwrap());
    let locked = fs::File::create(cluster.mount(2).join("locked")).unwrap();
    let second = fs::File::open(cluster.mount(2).join("locked")).unwrap();
    fcntl_lock(&locked, FlockOperation::LockExclusive).unwrap();
    send_signal(daemon, Signal::TERM).unwrap();
    let has_ended = || (!Path::new(&format!("/proc/{daemon}")).exists()).then_some(());
    wait_for("the end of the daemon", has_ended).unwrap();
    send_signal(primary, Signal::STOP).unwrap();
    drop(second);
    cluster.start(2).and_then(|()| cluster.wait_for_takeover(3, 1)).unwrap();
    send_signal(primary, Signal::CONT).and_then(|()| cluster.wait_until_healthy()).unwrap();
    let rival = fs::File::options().write(true).open(cluster.mount(3).join("locked")).unwrap();
    let take = || fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).ok();
    wait_for("the end of the lock", take).unwrap();
}

#[test]
fn a_node_that_is_refused_for_its_release_says_so() {
    let (builds, cluster) = start();
    builds.install_other().unwrap();
    reload(&cluster, &[1, 2]);
    cluster.emberfs(&[&"finalize", &cluster.mount(1), &"--without", &"3"]).unwrap();
    wait_for_log(&cluster, 3, &format!("the cluster is at protocol version {NEXT}"));
    let status = cluster.command().arg("status").arg(cluster.mount(3)).output().unwrap();
    let screen = String::from_utf8(status.stdout).unwrap();
    let problems = screen.split("\n\n").next().unwrap();
    assert!(problems.contains("protocol version"), "its own status does not say why: {screen}");
    assert!(!problems.contains("give-up"), "{screen}");
}
