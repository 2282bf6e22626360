//! Daemons die and come back, under their mounts.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_admin::{self as admin, Request};
use emberfs_harness::{Cluster, Direction, Signal, send_signal, wait_for};
use emberfs_types::{Errno, NodeId};

use crate::{assert_everywhere, config, deliver, mail, small_cluster, status, wait_for_log};

const MESSAGE: usize = 3000;

fn stream(writer: u32, messages: usize) -> Vec<u8> {
    (0..messages).flat_map(|number| message(writer, number)).collect()
}

fn message(writer: u32, number: usize) -> Vec<u8> {
    mail(u64::from(writer) << 32 | number as u64, MESSAGE)
}

/// Appends until told to stop or until the first error, with an fsync after every third message.
fn append(path: &Path, writer: u32, confirmed: &AtomicUsize, stop: &AtomicBool) -> Option<()> {
    let mut file = File::options().append(true).create(true).open(path).ok()?;
    for number in (0..).take_while(|_| !stop.load(SeqCst)) {
        file.write_all(&message(writer, number)).ok()?;
        if number % 3 == 2 {
            file.sync_data().ok()?;
            confirmed.store(number + 1, SeqCst);
        }
    }
    Some(())
}

/// Kills these nodes at once while there is a writer on every node, and starts them again.
fn check_killing(victims: &[u32]) {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let (stop, confirmed) = (AtomicBool::new(false), [const { AtomicUsize::new(0) }; 3]);
    let writers = || cluster.nodes().zip(&confirmed);
    thread::scope(|scope| {
        for (node, confirmed) in writers() {
            let (path, stop) = (cluster.mount(node).join(node.to_string()), &stop);
            scope.spawn(move || append(&path, node, confirmed, stop));
        }
        let are_busy = || confirmed.iter().all(|count| count.load(SeqCst) > 100).then_some(());
        let were_busy = wait_for("the writers", are_busy);
        for &node in victims {
            signal(&cluster, node, Signal::KILL);
        }
        stop.store(true, SeqCst);
        were_busy.unwrap();
        for &node in victims {
            cluster.start(node).unwrap();
        }
    });

    cluster.wait_until_healthy().unwrap();
    for (writer, confirmed) in writers() {
        let name = writer.to_string();
        let found = wait_for(&name, || fs::read(cluster.mount(writer).join(&name)).ok()).unwrap();
        let messages = found.len() / MESSAGE;
        assert!(messages >= confirmed.load(SeqCst), "writer {writer} lost confirmed mail");
        assert_everywhere(&cluster, &name, &stream(writer, messages));
    }
}

fn signal(cluster: &Cluster, node: u32, signal: Signal) {
    send_signal(cluster.pid(node).unwrap(), signal).unwrap();
}

#[test]
fn killing_a_replica_leaves_prefixes_with_all_confirmed_mail() {
    check_killing(&[3]);
}

#[test]
fn killing_the_primary_leaves_prefixes_with_all_confirmed_mail() {
    check_killing(&[1]);
}

#[test]
fn killing_two_nodes_leaves_prefixes_with_all_confirmed_mail() {
    check_killing(&[1, 2]);
}

#[test]
fn killing_every_node_leaves_prefixes_with_all_confirmed_mail() {
    check_killing(&[1, 2, 3]);
}

#[test]
fn a_mount_fails_calls_while_its_daemon_stays_down_and_then_serves_the_same_descriptors() {
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(2).join("inbox");
    deliver(&path, b"hello").unwrap();
    let file = File::options().read(true).append(true).open(&path).unwrap();
    cluster.kill(2).unwrap();
    assert_eq!(fs::metadata(&path).unwrap_err().raw_os_error(), Some(Errno::EIO.0));

    cluster.start(2).unwrap();
    let mut read = [0; 5];
    file.read_exact_at(&mut read, 0).unwrap();
    assert_eq!(&read, b"hello");
    (&file).write_all(b" again").unwrap();
    file.sync_all().unwrap();
    assert_everywhere(&cluster, "inbox", b"hello again");
}

/// A healthy cluster whose supervisors restart their daemons, as those of a real one do.
pub fn restarting_cluster() -> Cluster {
    let mut cluster = small_cluster().start().unwrap();
    cluster.stop(Signal::INT).unwrap();
    for path in cluster.nodes().map(|node| cluster.node_dir(node).join("config.toml")) {
        let text = fs::read_to_string(&path).unwrap();
        fs::write(path, text.replace("restart = false", "restart = true")).unwrap();
    }
    cluster.run().unwrap();
    cluster.wait_until_healthy().unwrap();
    cluster
}

#[track_caller]
fn assert_fails_in_time(path: &Path) {
    let began = Instant::now();
    assert_eq!(fs::metadata(path).unwrap_err().raw_os_error(), Some(libc::EIO));
    assert!(began.elapsed() < Duration::from_secs(5), "it took {:?}", began.elapsed());
}

/// Ends the daemon of a node that is cut off, `after` a call on it has begun.
fn check_call_across_restart(end: Signal, after: Duration) {
    let cluster = restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().replicas[0].0;
    let first = cluster.pid(node).unwrap();
    cluster.cut(node, None, Direction::Both).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| assert_fails_in_time(&cluster.mount(node).join("inbox")));
        thread::sleep(after);
        signal(&cluster, node, end);
    });
    wait_for("a new pid", || cluster.pid(node).ok().filter(|&pid| pid != first)).unwrap();
}

#[test]
fn a_call_does_not_start_afresh_with_the_next_daemon() {
    check_call_across_restart(Signal::TERM, Duration::from_millis(500));
    check_call_across_restart(Signal::KILL, Duration::from_millis(2500));
}

/// Kills a node's daemon, and keeps its successors from starting until `meanwhile` has returned.
fn delay_restart(cluster: &Cluster, node: u32, meanwhile: impl FnOnce()) {
    delay_start(cluster, node, || {
        signal(cluster, node, Signal::KILL);
        meanwhile();
    });
}

fn delay_start(cluster: &Cluster, node: u32, meanwhile: impl FnOnce()) {
    // A starting daemon reads this file, and a pipe in its place holds the daemon up.
    let nodes = config(cluster, node).data_dir.join("nodes.json");
    let known = fs::read(&nodes).unwrap();
    fs::remove_file(&nodes).unwrap();
    nix::unistd::mkfifo(&nodes, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let mut pipe = File::options().read(true).write(true).open(&nodes).unwrap();

    meanwhile();
    fs::remove_file(&nodes).unwrap();
    pipe.write_all(&known).unwrap();
}

#[test]
fn calls_fail_in_time_while_a_daemon_is_slow_to_start() {
    let cluster = restarting_cluster();
    let path = cluster.mount(2).join("inbox");
    deliver(&path, b"hello").unwrap();
    delay_restart(&cluster, 2, || {
        thread::scope(|scope| {
            scope.spawn(|| assert_fails_in_time(&path));
            // A daemon that ends while it starts has served no call either.
            thread::sleep(Duration::from_millis(2500));
            signal(&cluster, 2, Signal::KILL);
        });
    });
    assert_everywhere(&cluster, "inbox", b"hello");
}

#[test]
fn a_slow_start_does_not_shorten_the_deadline_of_a_later_call() {
    let cluster = restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().replicas[0].0;
    let first = cluster.pid(node).unwrap();
    cluster.cut(node, None, Direction::Both).unwrap();
    delay_restart(&cluster, node, || thread::sleep(Duration::from_secs(2)));
    let runs = || admin::ask(&cluster.mount(node), &Request::Status).ok();
    wait_for("the next daemon", runs).unwrap();
    assert_ne!(cluster.pid(node).unwrap(), first);

    let began = Instant::now();
    assert_fails_in_time(&cluster.mount(node).join("inbox"));
    assert!(began.elapsed() > Duration::from_millis(3500), "it took {:?}", began.elapsed());
}

#[test]
fn a_slow_start_on_a_new_mount_does_not_shorten_the_deadline_of_the_first_call() {
    let cluster = small_cluster().start().unwrap();
    cluster.kill_supervisor(3).unwrap();
    cluster.kill_together(&[1, 2]).unwrap();
    thread::scope(|scope| {
        delay_start(&cluster, 3, || {
            scope.spawn(|| cluster.start(3).unwrap());
            let log = || fs::read_to_string(cluster.node_dir(3).join("log")).unwrap();
            let has_begun = || log().matches("started the daemon").nth(1).map(drop);
            wait_for("the next daemon", has_begun).unwrap();
            thread::sleep(Duration::from_secs(2));
        });
    });
    wait_for("its start", || admin::ask(&cluster.mount(3), &Request::Status).ok()).unwrap();
    let began = Instant::now();
    assert_fails_in_time(&cluster.mount(3).join("inbox"));
    assert!(began.elapsed() > emberfs_types::LEASE_TERM, "it took {:?}", began.elapsed());
}

#[test]
fn a_supervisor_restarts_its_daemon_and_no_call_fails() {
    let cluster = restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().replicas[0].0;
    let path = cluster.mount(node).join("inbox");
    deliver(&path, b"hello").unwrap();

    let first = cluster.pid(node).unwrap();
    signal(&cluster, node, Signal::KILL);
    assert_eq!(fs::read(&path).unwrap(), b"hello");
    wait_for("a new pid", || cluster.pid(node).ok().filter(|&pid| pid != first)).unwrap();
}

#[test]
fn reloads_in_quick_succession_fail_no_call() {
    let cluster = restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().replicas[0].0;
    for _ in 0..4 {
        end_daemon(&cluster, node, Signal::TERM);
        deliver(&cluster.mount(node).join("inbox"), b"hello").unwrap();
    }
}

#[test]
fn the_waits_for_slow_reloads_in_quick_succession_are_not_added_up() {
    let cluster = restarting_cluster();
    let node = cluster.locate(&cluster.mount(1)).unwrap().replicas[0].0;
    let (supervisor, inbox) =
        (cluster.supervisor(node).unwrap(), cluster.mount(node).join("inbox"));
    for _ in 0..3 {
        let daemon = format!("/proc/{}/stat", cluster.pid(node).unwrap());
        let has_ended = || fs::read_to_string(&daemon).ok().filter(|it| it.contains(") Z "));
        let ordered = emberfs_shm::now();
        signal(&cluster, node, Signal::TERM);
        send_signal(supervisor, Signal::STOP).unwrap();
        let ended = wait_for("the daemon to end", has_ended);
        thread::scope(|scope| {
            scope.spawn(|| deliver(&inbox, b"hello").unwrap());
            thread::sleep(Duration::from_secs(1));
            send_signal(supervisor, Signal::CONT).unwrap();
        });
        ended.unwrap();
        let record = config(&cluster, node).runtime_dir().join("waiting-since");
        let since =
            wait_for("a record", || fs::read_to_string(&record).ok()?.parse().ok()).unwrap();
        assert!(emberfs_types::Instant(since) >= ordered, "an ended wait was handed on");
    }
}

#[test]
fn a_replica_that_is_told_to_stop_during_a_takeover_finishes_it_first() {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let primary = cluster.locate(&cluster.mount(1)).unwrap().primary.0;
    let replica = cluster.nodes().find(|&node| node != primary).unwrap();
    cluster.kill(primary).unwrap();
    let is_missed = || {
        let copy = status(&cluster, replica).engine.replication.volumes.remove(0);
        (copy.waiting_for.is_some() || copy.primary != Some(NodeId(primary))).then_some(())
    };
    wait_for("the replica to miss its primary", is_missed).unwrap();
    end_daemon(&cluster, replica, Signal::TERM);
    let elected = config(&cluster, replica).map.open().unwrap().list().unwrap()[0].primary;
    assert_ne!(elected.0, primary, "the replica has left without voting");
    assert_ne!(elected.0, replica, "the replica has left without handing over");
}

#[test]
fn a_primary_and_a_replica_that_stop_together_leave_the_volume_to_the_third_node() {
    for which in 0..2 {
        let cluster = small_cluster().start().unwrap();
        cluster.wait_until_healthy().unwrap();
        let found = cluster.locate(&cluster.mount(1)).unwrap();
        let (replica, third) = (found.replicas[which].0, found.replicas[1 - which].0);
        thread::scope(|scope| {
            scope.spawn(|| end_daemon(&cluster, replica, Signal::TERM));
            end_daemon(&cluster, found.primary.0, Signal::TERM);
        });
        let elected = config(&cluster, third).map.open().unwrap().list().unwrap()[0].primary;
        assert_eq!(elected.0, third);
    }
}

/// Signals a node's daemon, and waits until its supervisor has seen it end.
fn end_daemon(cluster: &Cluster, node: u32, how: Signal) {
    let daemon = format!("/proc/{}", cluster.pid(node).unwrap());
    signal(cluster, node, how);
    wait_for("the daemon to end", || (!Path::new(&daemon).exists()).then_some(())).unwrap();
}

#[test]
fn a_call_that_was_late_before_the_daemon_ended_leaves_the_next_call_its_own_time() {
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(2).join("inbox");
    deliver(&path, b"hello").unwrap();
    // The record of a daemon whose last call has waited out a takeover. A paused one cannot update it.
    cluster.pause(2).unwrap();
    let since = emberfs_shm::now().0 - 3_100_000_000;
    fs::write(config(&cluster, 2).runtime_dir().join("waiting-since"), since.to_string()).unwrap();
    let killed = Instant::now();
    end_daemon(&cluster, 2, Signal::KILL);
    assert_fails_in_time(&path);
    assert!(killed.elapsed() >= Duration::from_millis(250), "it took {:?}", killed.elapsed());
}

#[test]
fn a_daemon_that_is_told_to_stop_first_commits_what_was_not_fsynced() {
    if !emberfs_system::is_under_library() {
        return;
    }
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let path = cluster.mount(1).join("draft");
    deliver(&path, b"saved").unwrap();
    cluster.wait_for_library(1).unwrap();
    cluster.cut(1, None, Direction::Out).unwrap();
    let draft = File::options().append(true).open(path).unwrap();
    rustix::io::write(&draft, b" and not").unwrap();
    signal(&cluster, 1, Signal::TERM);
    wait_for_log(&cluster, 1, "stopping");
    // Long enough for a daemon that did not wait to be gone.
    thread::sleep(Duration::from_millis(300));
    cluster.heal(1).unwrap();
    wait_for_log(&cluster, 1, "stopped");
    cluster.wait_for_takeover(2, 1).unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("draft")).unwrap(), b"saved and not");
}

#[test]
fn stopping_and_starting_every_node_in_turn_hands_over_and_fails_no_call() {
    let cluster = small_cluster().start().unwrap();
    cluster.wait_until_healthy().unwrap();
    let (stop, confirmed) = (AtomicBool::new(false), [const { AtomicUsize::new(0) }; 3]);
    let writers = || cluster.nodes().zip(&confirmed);
    let progress = || {
        let before = confirmed.each_ref().map(|count| count.load(SeqCst));
        let all_wrote = || confirmed.iter().zip(before).all(|(now, had)| now.load(SeqCst) > had);
        wait_for("every writer to go on", || all_wrote().then_some(()))
    };
    let restart = |node| {
        progress()?;
        let daemon = format!("/proc/{}", cluster.pid(node)?);
        signal(&cluster, node, Signal::TERM);
        wait_for("the daemon to end", || (!Path::new(&daemon).exists()).then_some(()))?;
        let primary = config(&cluster, node).map.open()?.list()?[0].primary;
        anyhow::ensure!(primary.0 != node, "node {node} did not hand over");
        cluster.start(node)?;
        cluster.wait_until_healthy()
    };
    thread::scope(|scope| {
        for (node, confirmed) in writers() {
            let (path, stop) = (cluster.mount(node).join(node.to_string()), &stop);
            scope.spawn(move || append(&path, node, confirmed, stop).expect("no call fails"));
        }
        let restarted = cluster.nodes().try_for_each(restart).and_then(|()| progress());
        stop.store(true, SeqCst);
        restarted.unwrap();
    });
    for (writer, confirmed) in writers() {
        let name = writer.to_string();
        let messages = fs::read(cluster.mount(writer).join(&name)).unwrap().len() / MESSAGE;
        assert!(messages >= confirmed.load(SeqCst));
        assert_everywhere(&cluster, &name, &stream(writer, messages));
    }
}

/// A killed daemon cannot exit while one of its threads waits for a disk. Until then it answers nothing and
/// its supervisor notices nothing, so a frozen daemon stands in for it here.
#[test]
fn a_daemon_that_is_slow_to_die_keeps_no_call_for_over_five_seconds() {
    let cluster = small_cluster().start().unwrap();
    let absent = cluster.mount(1).join("absent");
    cluster.pause(1).unwrap();
    let took = thread::scope(|scope| {
        let (sender, caller) = std::sync::mpsc::channel();
        let call = scope.spawn(move || {
            let began = Instant::now();
            sender.send(()).unwrap();
            fs::metadata(absent).unwrap_err();
            began.elapsed()
        });
        caller.recv().unwrap();
        thread::sleep(Duration::from_secs(4));
        cluster.kill(1).unwrap();
        call.join().unwrap()
    });
    assert!(took < Duration::from_secs(5), "the call took {took:?}");
}
