//! A second cluster that follows the first one's backups, is promoted, and is followed in turn.

use std::env;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;

use emberfs_admin::{self as admin, Request, Response};
use emberfs_harness::{Cluster, S3Server, Signal, deliver, send_signal, wait_for};
use emberfs_types::{AdminOp, FileId, Reply, Standby, StandbyOp};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde_json::Value;

use crate::contents::change_at_random;
use crate::tree::{Tree, assert_same, describe, paths};
use crate::{Arguments, Repo, builder, expect_failure, healthy, json_of, noise, text};

fn standby(cluster: &Cluster, verb: &str, node: u32) -> Command {
    let mut command = cluster.command();
    command.args(["standby", verb]).arg(cluster.mount(node));
    command
}

fn follow(cluster: &Cluster, repo: &Repo) -> Command {
    let mut command = standby(cluster, "follow", 2);
    command.args(["--repo", &repo.url, "--key-file"]).arg(repo.path("key"));
    command.envs(repo.variables.iter().cloned());
    command
}

#[track_caller]
fn succeeds(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
}

fn volumes(cluster: &Cluster) -> Vec<Value> {
    volumes_from(cluster, 3)
}

fn volumes_from(cluster: &Cluster, node: u32) -> Vec<Value> {
    let output = standby(cluster, "status", node).arg("--json").output().unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    status["volumes"].as_array().cloned().unwrap_or_default()
}

/// Backs up every volume, and waits until the standby has just those backups.
#[track_caller]
fn pass_on(source: &Cluster, repo: &Repo, follower: &Cluster) {
    let taken = repo.ok(&[&"run", &"--recursive", &source.mount(1)]);
    let taken = taken.as_array().unwrap();
    let is_there =
        |it: &Value| it["whole"] == true && taken.iter().any(|new| new["id"] == it["backup"]);
    let has_all =
        || Some(volumes(follower)).filter(|it| it.len() == taken.len() && it.iter().all(is_there));
    let waited = wait_for("the standby", has_all);
    assert!(waited.is_ok(), "{:#?}\n{}", volumes(follower), follower.logs());
}

/// A directory above a volume shows the time that it had when that was made.
fn files(top: &Path) -> Tree {
    let mut tree = describe(top);
    tree.retain(|path, _| !path.to_str().unwrap().starts_with("EMBERFS-MAYBE-MOVED"));
    for fixed in ["", "mail"] {
        let line = tree.entry(fixed.into()).or_default();
        *line = line.split("SystemTime").next().unwrap().into();
    }
    tree
}

/// Replaces a volume's entry, and returns the old one.
fn swap_entry(path: &Path, change: impl Fn(&Standby) -> Standby) -> Option<Standby> {
    let top = FileId::root_of(admin::locate(path).ok()?.volume);
    let tell = |op| match admin::ask(path, &Request::VolumeAdmin(top, AdminOp::Standby(op))) {
        Ok(Response::VolumeAdmin(answer)) => answer.ok(),
        _ => None,
    };
    let Reply::Standby(old) = tell(StandbyOp::Report)? else { return None };
    let new = Standby { epoch: old.epoch, swaps: old.swaps, ..change(&old) };
    tell(StandbyOp::Swap(new.into())).map(|_| *old)
}

/// Leaves a volume as if its follower had died while making it, and the nodes had finished that.
fn forget_standby(path: &Path) -> Option<Standby> {
    swap_entry(path, |old| Standby {
        is_on: false,
        notes: "{}".into(),
        private_notes: "{}".into(),
        ..*old
    })
}

fn expect_read_only(cluster: &Cluster) {
    for mount in cluster.nodes().map(|node| cluster.mount(node)) {
        let (inbox, new) = (mount.join("mail/1/inbox"), mount.join("mail/1/new"));
        let outcomes = [
            File::options().append(true).open(&inbox).map(drop),
            fs::create_dir(mount.join("new")),
            fs::rename(&inbox, &new),
            fs::remove_file(&inbox),
        ];
        assert_eq!(outcomes.map(|it| it.unwrap_err().kind()), [ErrorKind::ReadOnlyFilesystem; 4]);
        let mut shell = cluster.command();
        shell.args(["exec", "--", "sh", "-c", "echo mail >>$0 || echo mail >$1 || exit 1"]);
        expect_failure(shell.arg(&inbox).arg(&new), "Read-only");
    }
    let (top, home) = (cluster.mount(2), cluster.mount(2).join("mail/1"));
    let (inbox, new) = (home.join("inbox"), top.join("mail/9"));
    let commands: [Arguments; 6] = [
        &[&"volume", &"create", &new],
        &[&"volume", &"remove", &"--destroy-files", &home],
        &[&"volume", &"set", &home, &"--quota-bytes=1"],
        &[&"volume", &"set-top", &top, &"--mode=700"],
        &[&"erase", &"--yes", &inbox],
        &[&"undelete", &home, &"--since=1h"],
    ];
    for arguments in commands {
        expect_failure(cluster.command().args(arguments), "is a standby");
    }
}

#[test]
fn a_standby_follows_all_changes_is_drilled_and_promoted_and_the_old_cluster_follows_it() {
    let (old, new, repo) = (healthy(builder()), healthy(builder()), Repo::in_directory());
    let (top, rng) = (old.mount(1), &mut SmallRng::seed_from_u64(57));
    let [one, two, three] = ["mail/1", "mail/2", "mail/3"].map(|it| top.join(it));
    fs::create_dir(top.join("mail")).unwrap();
    old.emberfs(&[&"volume", &"create", &one, &two]).unwrap();
    old.emberfs(&[&"volume", &"set-top", &top, &"--mode=751"]).unwrap();
    for dir in ["files", "ada"] {
        fs::create_dir(one.join(dir)).unwrap();
    }
    for file in [one.join("inbox"), one.join("ada/inbox"), two.join("inbox")] {
        deliver(&file, b"first").unwrap();
    }
    repo.run(&one);
    expect_failure(&mut follow(&old, &repo), "this very cluster");
    expect_failure(&mut standby(&new, "promote", 1), "no standby");
    fs::write(new.mount(1).join("own"), "mail").unwrap();
    expect_failure(&mut follow(&new, &repo), "not from that repository");
    fs::remove_file(new.mount(1).join("own")).unwrap();
    succeeds(&mut follow(&new, &repo));
    let in_step = |source: &Cluster, follower: &Cluster| {
        pass_on(source, &repo, follower);
        assert_same(&files(&follower.mount(2)), &files(&source.mount(1)));
    };
    pass_on(&old, &repo, &new);
    // Each node learns the top's mode from the map.
    let has_mode = |node| fs::metadata(new.mount(node)).unwrap().mode() & 0o7777 == 0o751;
    wait_for("the top's mode", || new.nodes().all(has_mode).then_some(())).unwrap();
    assert_same(&files(&new.mount(2)), &files(&top));
    let pages = new.nodes().map(|node| {
        let url = format!("http://{}/metrics", new.http(node).unwrap());
        Command::new("curl").args(["--silent", "--noproxy", "*", &url]).output().unwrap().stdout
    });
    let metrics = String::from_utf8(pages.flatten().collect()).unwrap();
    let mut lags =
        metrics.lines().filter(|it| it.starts_with("emberfs_volume_standby_lag_seconds{"));
    assert!(lags.any(|it| it.contains("/mail/1") && !it.contains("inf")), "{metrics}");
    let says_so = |node| {
        let status = new.command().arg("status").arg(new.mount(node)).output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("read-only standby")
    };
    assert!(new.nodes().any(says_so));
    expect_read_only(&new);
    repo.fails(&[&"run", &new.mount(1), &"--take-over"], "standby");

    old.emberfs(&[&"volume", &"set", &one, &"--quota-bytes=1G", &"--keep-deleted=1h"]).unwrap();
    old.emberfs(&[&"volume", &"remove", &"--destroy-files", &two]).unwrap();
    old.emberfs(&[&"volume", &"create", &three]).unwrap();
    fs::create_dir_all(one.join("folder-0/cur")).unwrap();
    for round in 0..3 {
        let [from, to] = [round, round + 1].map(|it| one.join(format!("folder-{it}")));
        fs::rename(from, to).unwrap();
        (0..40).for_each(|_| change_at_random(&one.join("files"), rng));
        in_step(&old, &new);
    }
    let set =
        json_of(new.command().args(["volume", "set", "--json"]).arg(new.mount(1).join("mail/1")));
    assert_eq!(
        (&set["quota"]["bytes"], &set["trash"]["keep_deleted_seconds"]),
        (&(1 << 30).into(), &3600.into())
    );
    assert!(!new.logs().contains("comparing every file"), "{}", new.logs());

    wait_for("a swap", || forget_standby(&new.mount(1).join("mail/3"))).unwrap();
    in_step(&old, &new);

    let mut erase = old.command();
    erase.args(["erase", "--yes", "--repo", &repo.url, "--key-file"]).arg(repo.path("key"));
    succeeds(erase.arg(one.join("ada")));
    wait_for("the erasure", || (!new.mount(3).join("mail/1/ada").exists()).then_some(())).unwrap();

    succeeds(standby(&new, "promote", 1).arg("--drill"));
    deliver(&new.mount(3).join("mail/1/inbox"), b"drill").unwrap();
    succeeds(follow(&new, &repo).arg("--discard"));
    in_step(&old, &new);

    deliver(&one.join("inbox"), b"saved").unwrap();
    repo.run(&one);
    let expected = files(&top);
    deliver(&one.join("unsaved"), b"unsaved").unwrap();
    succeeds(&mut standby(&new, "promote", 3));
    assert_same(&files(&new.mount(1)), &expected);
    repo.fails(&[&"run", &one], "belongs to another cluster");
    deliver(&new.mount(2).join("mail/1/inbox"), b"promoted").unwrap();

    succeeds(&mut follow(&old, &repo));
    pass_on(&new, &repo, &old);
    succeeds(&mut standby(&old, "promote", 1));
    let is_aside = |path: &Path| path.to_str().unwrap().contains("EMBERFS-SET-ASIDE");
    let (aside, back): (Tree, Tree) = files(&top).into_iter().partition(|it| is_aside(&it.0));
    assert_same(&back, &files(&new.mount(1)));
    let unsaved = aside.keys().find(|it| it.ends_with("unsaved")).unwrap();
    assert_eq!(fs::read(top.join(unsaved)).unwrap(), b"unsaved");
    repo.fails(&[&"run", &new.mount(1)], "belongs to another cluster");
}

/// The files that a promotion has restored because they may have been moved.
fn maybe_moved(top: &Path) -> Vec<Vec<u8>> {
    let is_moved = |path: &PathBuf| path.to_str().unwrap().contains("EMBERFS-MAYBE-MOVED");
    let files = paths(top).into_iter().filter(|it| is_moved(it) && it.is_file());
    files.map(|it| fs::read(it).unwrap()).collect()
}

#[test]
fn a_standby_keeps_its_mail_through_wrong_commands_a_failed_promotion_and_an_older_repository() {
    let (old, new, repo) = (healthy(builder()), healthy(builder()), Repo::in_directory());
    let top = old.mount(1);
    let [one, two, three] = ["1", "2", "3"].map(|it| top.join(it));
    let read = |path: &str| fs::read(new.mount(1).join(path)).unwrap();
    old.emberfs(&[&"volume", &"create", &one, &two]).unwrap();
    deliver(&one.join("inbox"), b"first").unwrap();
    deliver(&one.join("moved"), b"moved").unwrap();
    succeeds(&mut follow(&new, &repo));
    pass_on(&old, &repo, &new);

    // The first repository may be lost, so that the standby has the only copy.
    expect_failure(&mut follow(&new, &Repo::in_directory()), "not from that repository");

    // The volume existed at that time, but has only a later backup left.
    let then = repo.run(&top);
    deliver(&one.join("later"), b"later").unwrap();
    repo.run(&one);
    repo.ok(&[&"prune", &"/1", &"--keep-last=1"]);
    let mut dated = standby(&new, "promote", 1);
    expect_failure(dated.args(["--at", text(&then["time"])]), "/1 has no backup from that time");
    assert_eq!(read("1/inbox"), b"first");

    // The message is in neither volume's last backup, and the promotion fails once the cluster is writable.
    repo.run(&two);
    deliver(&two.join("moved"), b"moved").unwrap();
    fs::remove_file(one.join("moved")).unwrap();
    repo.run(&one);
    let mut failing = standby(&new, "promote", 1);
    expect_failure(failing.args(["--drill", "--moved-into=/proc"]), "the cluster is writable, but");
    assert!(maybe_moved(&new.mount(1)).is_empty());
    succeeds(standby(&new, "promote", 1).arg("--drill"));
    assert_eq!(maybe_moved(&new.mount(1)), [b"moved"]);
    succeeds(follow(&new, &repo).arg("--discard"));

    // The repository goes back to a time before a volume was made.
    let older = repo.path("older");
    succeeds(Command::new("cp").args(["-a", &repo.url]).arg(&older));
    old.emberfs(&[&"volume", &"create", &three]).unwrap();
    deliver(&three.join("inbox"), b"only copy").unwrap();
    deliver(&one.join("newest"), b"newest").unwrap();
    pass_on(&old, &repo, &new);
    assert!(maybe_moved(&new.mount(1)).is_empty());
    renameat_with(CWD, &older, CWD, &repo.url, RenameFlags::EXCHANGE).unwrap();
    let refuses = |it: &&Value| it["error"].to_string().contains("no longer has the backup");
    let all_refuse = || (volumes(&new).iter().filter(refuses).count() == 4).then_some(());
    assert!(wait_for("the refusals", all_refuse).is_ok(), "{:#?}", volumes(&new));
    assert_eq!([read("3/inbox"), read("1/newest")], [&b"only copy"[..], b"newest"]);

    // Nor does the end of a drill make it forget how new its files are.
    succeeds(standby(&new, "promote", 1).arg("--as-is"));
    succeeds(follow(&new, &repo).arg("--discard"));
    assert!(wait_for("the refusals", all_refuse).is_ok(), "{:#?}", volumes(&new));
    assert_eq!([read("3/inbox"), read("1/newest")], [&b"only copy"[..], b"newest"]);

    // The volume could come back just after a command has given up asking it.
    new.kill(1).and_then(|()| new.kill(3)).unwrap();
    let says_so = || {
        let output = new
            .command()
            .args(["volume", "set-top", "--mode=700"])
            .arg(new.mount(2))
            .output()
            .unwrap();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("cannot tell whether").then_some(())
    };
    wait_for("the refusal", says_so).unwrap();
}

#[test]
fn a_standby_makes_volumes_again_and_is_promoted_without_a_node_and_beside_late_volumes() {
    let (old, new, repo) = (healthy(builder()), healthy(builder()), Repo::in_directory());
    let (top, far) = (old.mount(1), new.mount(1));
    let [mail, one, two, three] = ["mail", "mail/1", "2", "3"].map(|it| top.join(it));
    let make = |mode, text: &[u8]| {
        DirBuilder::new().mode(mode).create(&mail).unwrap();
        old.emberfs(&[&"volume", &"create", &one]).unwrap();
        deliver(&one.join("inbox"), text).unwrap();
    };
    make(0o700, b"first");
    old.emberfs(&[&"volume", &"create", &two]).unwrap();
    succeeds(&mut follow(&new, &repo));
    pass_on(&old, &repo, &new);

    // SR3: a directory and the volume below it are made again between two backups.
    old.emberfs(&[&"volume", &"remove", &"--destroy-files", &"--skip-backup", &one]).unwrap();
    fs::remove_dir_all(&mail).unwrap();
    make(0o750, b"second");
    pass_on(&old, &repo, &new);
    assert_eq!(fs::metadata(far.join("mail")).unwrap().mode() & 0o777, 0o750);
    assert_eq!(fs::read(far.join("mail/1/inbox")).unwrap(), b"second");

    // SR2: a volume is due while a node is down.
    new.kill(3).unwrap();
    old.emberfs(&[&"volume", &"create", &three]).unwrap();
    deliver(&three.join("inbox"), b"third").unwrap();
    deliver(&top.join("inbox"), b"outer").unwrap();
    repo.run(&three);
    let id = repo.run(&top)["id"].clone();
    let waits = |it: &Value| {
        it["whole"] == true
            && it["backup"] == id
            && it["warning"].to_string().contains("three nodes")
    };
    let says_so = || volumes_from(&new, 1).first().is_some_and(waits).then_some(());
    assert!(wait_for("the warning", says_so).is_ok(), "{:#?}", volumes_from(&new, 1));

    // SR5: a dead follower's volume has appeared after its successor's last step.
    let entry = wait_for("a swap", || forget_standby(&far.join("2"))).unwrap();
    let mut promote = standby(&new, "promote", 1);
    let said = promote.output().unwrap();
    assert!(said.status.success(), "{said:?}");
    assert!(String::from_utf8_lossy(&said.stdout).contains("/2 equals its backup"), "{said:?}");
    assert_eq!(fs::read(far.join("3/inbox")).unwrap(), b"third");
    deliver(&far.join("3/inbox"), b"promoted").unwrap();

    // SR5: a paused follower makes its volume read-only after the promotion.
    wait_for("a swap", || swap_entry(&far.join("2"), |_| entry.clone())).unwrap();
    wait_for("the volume to be writable", || fs::write(far.join("2/new"), "mail").ok()).unwrap();
}

/// The followers that a node has started.
fn followers(cluster: &Cluster, node: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(node).unwrap())).unwrap();
    let children =
        threads.flatten().filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    let is_follower = |pid: &u32| {
        fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.starts_with(b"emberfs-follower"))
    };
    children
        .collect::<Vec<_>>()
        .join(" ")
        .split_whitespace()
        .flat_map(str::parse)
        .filter(is_follower)
        .collect()
}

#[test]
fn a_standby_in_s3_is_promoted_past_a_frozen_node_which_then_changes_nothing() {
    let server = S3Server::start(&env::temp_dir()).unwrap();
    let (mut old, mut new, repo) = (healthy(builder()), healthy(builder()), Repo::in_s3(&server));
    let top = old.mount(1);
    let message = |round, at| top.join(format!("{round}-{at}"));
    (0..300).for_each(|at| fs::write(message(0, at), noise(at, 2000)).unwrap());
    succeeds(&mut follow(&new, &repo));
    pass_on(&old, &repo, &new);
    new.stop(Signal::KILL).unwrap();
    new.run().unwrap();
    new.wait_until_healthy().unwrap();
    new.move_volume(&new.mount(1), 1).unwrap();

    (0..300).for_each(|at| fs::rename(message(0, at), message(1, at)).unwrap());
    let expected = describe(&top);
    repo.run(&top);
    // It is stopped within the step if that is seen in time, and otherwise after it.
    wait_for("the step to begin", || (!new.mount(1).join("0-0").exists()).then_some(())).unwrap();
    let frozen = followers(&new, 1);
    let signal = |signal| frozen.iter().for_each(|&pid| _ = send_signal(pid, signal));
    signal(Signal::STOP);
    new.pause(1).unwrap();
    old.stop(Signal::KILL).unwrap();
    new.wait_for_takeover(2, 1).unwrap();
    succeeds(&mut standby(&new, "promote", 2));
    assert_same(&describe(&new.mount(2)), &expected);

    (0..300).for_each(|at| {
        fs::rename(new.mount(2).join(format!("1-{at}")), new.mount(2).join(format!("0-{at}")))
            .unwrap();
    });
    let expected = describe(&new.mount(2));
    signal(Signal::CONT);
    new.resume(1).unwrap();
    wait_for("the old follower to end", || followers(&new, 1).is_empty().then_some(())).unwrap();
    new.wait_until_healthy().unwrap();
    assert_same(&describe(&new.mount(1)), &expected);
}
