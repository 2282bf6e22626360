//! Backups that run beside other backups and prunes, or that run out of room.

use std::fs;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use emberfs_harness::{Direction, deliver, wait_for};

use crate::tree::{assert_same, describe};
use crate::{Repo, SmallDisk, builder, busy_node, healthy, noise, text};

#[test]
fn an_old_order_on_a_node_that_is_cut_off_does_not_hide_a_later_backup() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0\nrate_mb = 1");
    // Volumes 1 and 3 have the same primary, and so are backed up by the same replica.
    let [slow, _, mail] = ["slow", "other", "mail"].map(|name| {
        let path = cluster.mount(1).join(name);
        cluster.emberfs(&[&"volume", &"create", &path, &"--primary=1", &"--replicas=2,3"]).unwrap();
        path
    });
    deliver(&slow.join("ballast"), &noise(0, 12 << 20)).unwrap();
    deliver(&mail.join("first"), b"mail").unwrap();
    cluster.wait_until_healthy().unwrap();
    let taker = repo.run(&mail)["node"].clone();
    let mut run = repo.command(&[&"run", &mail]);
    let mut ballast = repo.command(&[&"run", &slow]).stdout(Stdio::null()).spawn().unwrap();
    let busy = wait_for("the backup to begin", || {
        busy_node(&cluster).filter(|_| !repo.objects("locks").is_empty())
    });
    assert_eq!(taker, busy.unwrap());
    let mut queued = run.stdout(Stdio::null()).spawn().unwrap();
    thread::sleep(Duration::from_secs(1));
    let taker = busy_node(&cluster).unwrap();
    cluster.cut(taker, None, Direction::Both).unwrap();
    for command in [&mut ballast, &mut queued] {
        command.kill().unwrap();
        command.wait().unwrap();
    }

    deliver(&mail.join("second"), b"mail").unwrap();
    assert_ne!(repo.run(&mail)["node"], taker);
    assert_eq!(busy_node(&cluster), Some(taker), "the old order should still be waiting");
    let is_idle = || {
        (0..5).all(|_| {
            thread::sleep(Duration::from_millis(50));
            busy_node(&cluster).is_none()
        })
    };
    wait_for("the old order to end", || is_idle().then_some(())).unwrap();
    assert_same(&repo.restore("/mail", &[]), &describe(&mail));
}

#[test]
fn backups_prunes_and_listings_at_once_leave_only_good_backups() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    thread::scope(|scope| {
        let backups = scope.spawn(|| {
            for round in 0..12 {
                fs::write(mount.join((round % 3).to_string()), noise(round, 300_000)).unwrap();
                let backup = repo.run(&mount);
                assert_same(
                    &repo.restore("/", &[&"--at", &text(&backup["id"])]),
                    &describe(&mount),
                );
            }
        });
        let receipts = std::path::Path::new(&repo.url).join("receipts");
        while !backups.is_finished() {
            thread::scope(|scope| {
                scope.spawn(|| repo.ok(&[&"prune", &"--keep-last=1"]));
                scope.spawn(|| repo.ok(&[&"prune", &"--keep-last=2"]));
                scope.spawn(|| repo.ok(&[&"list"]));
                let has_backup = receipts.exists();
                let output = repo.command(&[&"verify"]).output().unwrap();
                let finds_none = output.stderr.ends_with(b"there is no backup to verify\n");
                assert!(output.status.success() || (finds_none && !has_backup), "{output:?}");
            });
        }
    });
}

#[test]
fn a_backup_that_fills_the_repository_takes_its_objects_away_again() {
    let (cluster, disk) = (healthy(builder()), SmallDisk::new(c"size=20m"));
    let url = disk.0.path().display().to_string();
    let repo = Repo {
        program: *emberfs_system::EMBERFS,
        dir: tempfile::tempdir().unwrap(),
        url,
        variables: Vec::new(),
    }
    .init();
    let mount = cluster.mount(1);
    deliver(&mount.join("inbox"), &noise(0, 4 << 20)).unwrap();
    repo.run(&mount);
    let before = repo.objects("");
    deliver(&mount.join("large"), &noise(1, 25 << 20)).unwrap();
    repo.fails(&[&"run", &mount], "No space left");
    assert_eq!(repo.objects(""), before);
}

#[test]
fn a_file_that_moves_between_volumes_during_a_run_is_in_its_backups() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0\nrate_mb = 1");
    // One replica backs up volumes 1 and 3, and takes them in the order of their paths.
    let [to, _, from] = ["a", "other", "b"].map(|name| {
        let path = cluster.mount(1).join(name);
        cluster.emberfs(&[&"volume", &"create", &path, &"--primary=1", &"--replicas=2,3"]).unwrap();
        path
    });
    deliver(&to.join("ballast"), &noise(0, 4 << 20)).unwrap();
    deliver(&from.join("message"), b"mail").unwrap();
    cluster.wait_until_healthy().unwrap();
    let mut run = repo.command(&[&"run", &to, &from]).stdout(Stdio::null()).spawn().unwrap();
    let mut has_begun = || !repo.objects("locks").is_empty() || run.try_wait().unwrap().is_some();
    wait_for("the first snapshot", || has_begun().then_some(())).unwrap();
    deliver(&to.join("message"), b"mail").unwrap();
    fs::remove_file(from.join("message")).unwrap();
    assert!(run.wait().unwrap().success());
    let restored = repo.restore("/", &[]);
    assert!(restored.keys().any(|path| path.ends_with("message")), "{restored:?}");
}
