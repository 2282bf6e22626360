//! Volumes in every shard, on nodes whose numbers of engine threads differ and change.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use emberfs_admin::{Config, FlushMethod, Polling};
use emberfs_harness::{Cluster, Direction, Signal, wait_for};
use emberfs_system::OlderChild;
use emberfs_types::ShardId;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::{assert_everywhere, config, mail, small_cluster, status};

/// With the root volume, these leave no shard empty.
const VOLUMES: usize = 8;

fn name(volume: usize) -> String {
    format!("volume-{volume}/inbox")
}

/// Starts a cluster in which node 1 leads a volume in every shard.
fn cluster() -> Cluster {
    let cluster = small_cluster().start().unwrap();
    for volume in 0..VOLUMES {
        let dir = cluster.mount(1).join(format!("volume-{volume}"));
        cluster.emberfs(&[&"volume", &"create", &"--primary=1", &dir]).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    let copies = status(&cluster, 1).engine.replication.volumes;
    assert!(ShardId::all().all(|shard| copies.iter().any(|it| ShardId::of(it.volume) == shard)));
    cluster
}

fn reconfigure(cluster: &Cluster, node: u32, threads: usize, journal_flush: FlushMethod) {
    let config = Config { engine_threads: Some(threads), journal_flush, ..config(cluster, node) };
    fs::write(cluster.node_dir(node).join("config.toml"), config.to_toml()).unwrap();
}

/// Appends to every volume at once until `meanwhile` has returned, and adds what was confirmed to
/// `saved`. A writer stops at its first error.
fn deliver(cluster: &Cluster, saved: &mut [Vec<u8>], meanwhile: impl FnOnce()) {
    let is_over = &AtomicBool::new(false);
    thread::scope(|scope| {
        let (started, have_started) = std::sync::mpsc::channel();
        for (volume, saved) in saved.iter_mut().enumerate() {
            let path = cluster.mount(1).join(name(volume));
            let file = File::options().write(true).create(true).truncate(false).open(path).unwrap();
            let started = started.clone();
            scope.spawn(move || {
                for count in (1..).take_while(|_| !is_over.load(Relaxed)) {
                    let message = mail((saved.len() * VOLUMES + volume) as u64, 3000);
                    let at = saved.len() as u64;
                    if file.write_all_at(&message, at).and_then(|()| file.sync_all()).is_err() {
                        break;
                    }
                    saved.extend(message);
                    if count == 100 {
                        started.send(()).unwrap();
                    }
                }
            });
        }
        drop(started);
        let all_started = have_started.iter().take(VOLUMES).count() == VOLUMES;
        meanwhile();
        is_over.store(true, Relaxed);
        assert!(all_started, "a delivery failed before any fault");
    });
}

#[test]
fn confirmed_mail_outlives_crashes_that_change_the_threads_and_the_way_of_flushing() {
    use FlushMethod::{Direct, Msync};
    let (mut cluster, mut saved) = (cluster(), vec![Vec::new(); VOLUMES]);
    for settings in [[(1, Msync), (9, Msync), (3, Direct)], [(9, Direct), (2, Direct), (1, Msync)]]
    {
        deliver(&cluster, &mut saved, || {
            for (node, (threads, flush)) in (1..).zip(settings) {
                reconfigure(&cluster, node, threads, flush);
            }
            cluster.kill_together(&[1, 2, 3]).unwrap();
        });
        cluster.stop(Signal::TERM).unwrap();
        for (node, seed) in cluster.nodes().zip(1..) {
            emberfs_journal::lose_unflushed(&config(&cluster, node).journal_dir(), seed).unwrap();
        }
        cluster.run().unwrap();
        cluster.wait_until_healthy().unwrap();
    }
    deliver(&cluster, &mut saved, || {});
    for (volume, saved) in saved.iter().enumerate() {
        assert_everywhere(&cluster, &name(volume), saved);
    }
}

/// Many slow commits make a node that does not poll work to a beat.
#[test]
fn mail_that_is_served_to_a_beat_is_whole_across_a_reload() {
    let cluster = cluster();
    for node in cluster.nodes() {
        let config =
            Config { engine_threads: Some(4), polling: Polling::Never, ..config(&cluster, node) };
        fs::write(cluster.node_dir(node).join("config.toml"), config.to_toml()).unwrap();
        cluster.reload(node).unwrap();
        cluster.slow_disk(node, Duration::from_millis(4)).unwrap();
        cluster.wait_until_healthy().unwrap();
    }
    let mut bench = cluster.command();
    bench.env("LD_PRELOAD", cluster.preload().unwrap());
    bench.args(
        "bench mail --processes=48 --mailboxes=200 --seconds=4 --warmup=0 --keep --cue --json"
            .split(' '),
    );
    bench.args((0..VOLUMES).map(|it| format!("--dir={}/volume-{it}", cluster.mount(1).display())));
    let mut bench = bench.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    bench.stdout.as_mut().unwrap().read_exact(&mut [0; "ready\n".len()]).unwrap();
    writeln!(bench.stdin.as_mut().unwrap()).unwrap();
    thread::sleep(Duration::from_millis(1500));
    cluster.reload(1).unwrap();
    let output = bench.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

/// Has a new process create a file, and copies its descriptor. That process ends with its standard input.
fn create_in_child(path: &Path) -> (File, Child) {
    let mut shell = Command::new("sh");
    shell.args(["-c", r#"exec 3>"$0"; echo; read -r _"#]).arg(path);
    let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    let pidfd = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).unwrap();
    (pidfd_getfd(pidfd, 3, PidfdGetfdFlags::empty()).unwrap().into(), child)
}

/// Whether a child can write through the descriptor that it has been given, and sync it.
fn can_save(child: &mut OlderChild) -> bool {
    child.run("dd count=1 conv=fsync status=none", "if=/dev/zero")
}

#[test]
fn a_restart_fences_the_lock_holders_of_each_shard_and_nobody_else() {
    let cluster = cluster();
    // A descriptor that the holder had opened itself would be fenced for everybody (TL3).
    let open = |volume| create_in_child(&cluster.mount(1).join(name(volume)));
    let (mut files, _openers): (Vec<_>, Vec<_>) = (0..VOLUMES).map(open).unzip();
    let own = File::create(cluster.mount(1).join(name(1)).with_extension("own")).unwrap();
    let (inherited, _opener) =
        create_in_child(&cluster.mount(1).join(name(1)).with_extension("lent"));
    let (mut with_own, mut with_inherited) =
        (OlderChild::start(Some(&own), true), OlderChild::start(Some(&inherited), false));
    let mut strangers: Vec<_> = files.iter().map(|it| OlderChild::start(Some(it), true)).collect();
    files.iter().step_by(2).for_each(|file| file.lock().unwrap());
    cluster.kill(1).unwrap();
    cluster.start(1).unwrap();
    cluster.wait_until_healthy().unwrap();
    wait_for("every route", || {
        let routes = status(&cluster, 1).engine.routes;
        routes.iter().all(|route| !route.unreachable).then_some(())
    })
    .unwrap();
    assert!(!can_save(&mut with_own), "a descriptor that the holder had opened");
    assert!(!can_save(&mut with_inherited), "a child of the holder");
    for (volume, file) in files.iter_mut().enumerate() {
        let is_saved = can_save(&mut strangers[volume]);
        assert_eq!(is_saved, !volume.is_multiple_of(2), "another process in volume {volume}");
        // A lock may guard files in any volume, so its holder is fenced in all of them.
        let error = file.write_all(b"mail").and_then(|()| file.sync_all()).err();
        assert_eq!(error.and_then(|it| it.raw_os_error()), Some(libc::EIO), "in volume {volume}");
        assert!(!can_save(&mut strangers[volume]), "a write has followed one that failed");
    }
}

#[test]
fn a_process_that_is_fenced_in_several_shards_counts_once() {
    let cluster = cluster();
    let lock = |node, volume| {
        let file = File::create(cluster.mount(node).join(name(volume))).ok()?;
        file.try_lock().ok().map(|()| file)
    };
    let _lost = [0, 1].map(|volume| lock(2, volume).unwrap());
    cluster.cut(2, None, Direction::Both).unwrap();
    let _taken = [0, 1].map(|volume| wait_for("the lock", || lock(1, volume)).unwrap());
    cluster.heal(2).unwrap();
    let fenced = || Some(status(&cluster, 2).engine).filter(|it| it.counters.fences >= 2);
    assert_eq!(wait_for("both fences", fenced).unwrap().fenced_processes, 1);
}
