//! `emberfs erase`, as an operator sees it.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::ffi::OsStringExt;
use std::path::Path;
use std::process::{Command, Stdio};

use emberfs_harness::{Cluster, wait_for};
use emberfs_system::EMBERFS;
use serde_json::Value;

use crate::trash::{shell, two_volumes};
use crate::{Repo, builder, expect_failure, healthy, json_of, text};

const MARKER: &str = "a-line-of-the-erased-mail";

fn erase(path: &Path, options: &[&str]) -> Command {
    let mut command = Command::new(*EMBERFS);
    command.arg("erase").arg(path).arg("--json").args(options);
    command
}

fn undelete(path: &Path) -> Command {
    let mut command = Command::new(*EMBERFS);
    command.arg("undelete").arg(path).args(["--json", "--since", "1 hour ago"]);
    command
}

fn keep_deleted(cluster: &Cluster, volume: &Path) {
    cluster.emberfs(&[&"volume", &"set", &volume, &"--keep-deleted", &"1 day"]).unwrap();
}

/// Waits until `--status` lists one remnant for each phrase, and no other.
fn wait_for_remains(path: &Path, phrases: &[&str]) {
    let mut last = None;
    let is_as_expected = || {
        let output = last.insert(erase(path, &["--status"]).output().unwrap());
        let report: Value = serde_json::from_slice(&output.stdout).ok()?;
        let remains = report["remains"].as_array().unwrap();
        assert_eq!(output.status.success(), remains.is_empty());
        let has_all = remains.iter().zip(phrases).all(|(line, it)| text(line).contains(it));
        (has_all && remains.len() == phrases.len()).then_some(())
    };
    let outcome = wait_for("the erasure", is_as_expected);
    assert!(outcome.is_ok(), "expected {phrases:?}, not {last:?}");
}

/// Whether `grep` with these options finds the marker in any file below `top`. In a journal's mirrors
/// it is inverted.
fn has_marker(top: &Path, options: &[&str]) -> bool {
    let inverted = OsString::from_vec(MARKER.bytes().map(|byte| !byte).collect());
    let mut grep = Command::new("grep");
    grep.env("LC_ALL", "C").args(options).args(["-rqsaF", "-e", MARKER, "-e"]).arg(inverted);
    grep.arg(top).status().unwrap().success()
}

/// The runbook's commands for erasing a user, with this mount.
fn runbook(mount: &Path) -> Vec<String> {
    let page = include_str!("../../../../docs/runbook.md");
    let section = page.split("\n## ").find(|it| it.starts_with("Erasing a user")).unwrap();
    let lines = section.lines().filter_map(|line| line.strip_prefix("    emberfs "));
    let lines = lines.map(|line| line.replace("/mnt/emberfs", mount.to_str().unwrap()));
    lines.map(|line| format!("'{}' {line}", Path::new(*EMBERFS).display())).collect()
}

#[test]
fn an_erased_marker_is_nowhere_after_the_runbooks_commands() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "");
    let (mount, volume) = (cluster.mount(1), cluster.mount(1).join("mail/03"));
    let [erase, status, full_backup, prune] = &runbook(&mount)[..] else { panic!("no runbook") };
    fs::create_dir(mount.join("mail")).unwrap();
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    keep_deleted(&cluster, &volume);
    let has_backups = || repo.ok(&[&"list"]).as_array().is_some_and(|all| all.len() >= 2);
    wait_for("the schedule", || has_backups().then_some(())).unwrap();
    // Small contents are kept in the index. Bob's mail keeps the segment and the backup's pack in use.
    let mail = format!(
        "mkdir -p ada/cur bob; head -c 900000 /dev/urandom > bob/own; echo both > bob/shared
         cd ada/cur; ln ../../bob/shared .; echo {MARKER} > small; yes {MARKER} | head -999 > large
         cp large expunged; rm expunged"
    );
    shell(&volume, &mail);
    repo.run(&volume);
    let is_on = |node, options| cluster.disk(node).iter().any(|dir| has_marker(dir, options));
    let is_digested = |node| is_on(node, &["--exclude=journal"]);
    wait_for("three copies", || cluster.nodes().all(is_digested).then_some(())).unwrap();
    let others_mail = shell(&volume, "cksum bob/*");

    let said = shell(&mount, &format!("echo ada | {erase}"));
    for phrase in ["within 36 days", "within 59 days", "1 files stay", "damaged-N"] {
        assert!(said.contains(phrase), "{said}");
    }
    wait_for_remains(&volume.join("ada"), &["backups have objects"]);
    shell(&mount, full_backup);
    // A server has only one node, whose configuration the command finds by itself.
    shell(&cluster.node_dir(1), &format!("{prune} --config config.toml"));
    wait_for_remains(&volume.join("ada"), &[]);
    assert!(shell(&mount, status).contains("gone from the volume's nodes and from the backups"));

    assert!(!cluster.nodes().any(|node| is_on(node, &["--include=journal"])), "a journal has it");
    // RocksDB unlinks the old tables on another thread.
    let is_gone = || (!cluster.nodes().any(|node| is_on(node, &[]))).then_some(());
    wait_for("the marker to go", is_gone).unwrap();
    assert_eq!(shell(&volume, "cksum bob/*"), others_mail);
    cluster.emberfs(&[&"fsck", &volume]).unwrap();
}

#[test]
fn nothing_brings_an_erased_user_back_but_the_next_at_that_path_is_restored() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [volume, _] = two_volumes(&cluster);
    let (home, key) = (volume.join("a/ada"), repo.path("key"));
    keep_deleted(&cluster, &volume);
    let mail = format!("mkdir -p a/ada/cur a/adam; echo {MARKER} | tee a/ada/cur/1 a/ada/cur/2");
    shell(&volume, &mail);
    shell(&volume, "cd a/adam; echo 3 > 3; echo 4 > 4; echo 5 > 5; ln 3 4 ../ada/cur");
    repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]);
    // A restore would take these for files that have moved to the other volume.
    shell(&volume, "rm a/ada/cur/2 a/adam/4 a/adam/5");
    repo.run(&volume);
    shell(&volume, &format!("rm -r a/ada; {mail}"));

    expect_failure(&mut erase(&home, &["--yes"]), "give --repo");
    let options = ["--yes", "--repo", &repo.url, "--key-file", key.to_str().unwrap()];
    let report = json_of(&mut erase(&home, &options));
    assert_eq!((&report["spared_files"], &report["days_in_backups"]), (&2.into(), &Value::Null));
    expect_failure(&mut undelete(&home), "nothing to bring back");
    json_of(&mut undelete(&volume));
    assert_eq!(shell(&volume, "ls a; cat a/adam/*"), "adam\n3\n4\n5\n");

    let restore_all = |name| {
        let into = repo.path(name);
        let report = repo.ok(&[&"restore", &"/", &"--into", &into]);
        assert_eq!(report["maybe_moved"][0]["whole"], true);
        assert!(!has_marker(&into, &[]));
        assert_eq!(shell(&into, "cd from; cat a/adam/3 EMBERFS-MAYBE*/*/a/adam/5"), "3\n5\n");
        shell(&into, "find . -path '*/ada/*'")
    };
    assert_eq!(restore_all("earlier"), "");
    for path in ["/from/a/ada", "/from/a/ada/cur/1"] {
        repo.fails(&[&"restore", &path, &"--into", &repo.path("one")], "has been erased");
    }
    shell(&volume, "mkdir a/ada; echo new > a/ada/new");
    repo.run(&volume);
    assert_eq!(restore_all("later"), "./from/a/ada/new\n");
}

#[test]
fn erase_refuses_mistakes_and_destroys_nothing() {
    let (cluster, outside) = (healthy(builder()), tempfile::tempdir().unwrap());
    let mount = cluster.mount(1);
    shell(&mount, "mkdir -p mail ada/cur; echo 1 > ada/cur/1; ln -s ada link");
    cluster.emberfs(&[&"volume", &"create", &mount.join("mail/1")]).unwrap();
    shell(outside.path(), &format!("mkdir dir; ln -s {}/ada link", mount.display()));
    let list = || [&*mount, outside.path()].map(|top| shell(top, "find . | sort"));
    let before = list();
    let mistakes = [
        (mount.clone(), "is the top of a volume"),
        (mount.join("mail/1/"), "is the top of a volume"),
        (mount.join("mail"), "holds the volume /mail/1"),
        (mount.join("link"), "is a symbolic link"),
        (mount.join("link/"), "is a symbolic link"),
        (mount.join("link/cur"), "is a symbolic link"),
        (mount.join("ada/cur/.."), "has `..`"),
        (mount.join("adda"), "does not exist"),
        (outside.path().join("dir"), "not in an emberfs mount"),
        (outside.path().join("none"), "not in an emberfs mount"),
        (outside.path().join("link"), "is a symbolic link"),
    ];
    for (path, phrase) in mistakes {
        expect_failure(&mut erase(&path, &["--yes"]), phrase);
    }
    let home = mount.join("ada");
    expect_failure(&mut erase(&home, &[]), "not confirmed");
    // That file holds a wrong answer.
    expect_failure(
        erase(&home, &[]).stdin(File::open(home.join("cur/1")).unwrap()),
        "not confirmed",
    );
    expect_failure(&mut erase(&home, &["--status"]), "no record");
    assert_eq!(list(), before);

    shell(&mount, "mkdir eve; ln -s ../ada eve/link");
    json_of(erase(Path::new("eve/"), &["--yes"]).current_dir(&mount));
    json_of(&mut erase(&mount.join("adda"), &["--yes", "--already-removed"]));
    assert_eq!(list(), before);
}

#[test]
fn erase_waits_for_an_open_file_and_reaches_a_node_that_was_down() {
    let cluster = healthy(builder());
    let (mount, home) = (cluster.mount(1), cluster.mount(1).join("ada"));
    cluster.move_volume(&mount, 1).unwrap();
    shell(&mount, "mkdir ada; echo 1 > ada/open");
    cluster.kill(3).unwrap();
    let open = File::open(cluster.mount(2).join("ada/open")).unwrap();
    let mut command = erase(&home, &["--yes"]).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(command.stderr.take().unwrap()).lines();
    let said = lines.next().unwrap().unwrap();
    assert!(said.contains("still open") && said.contains("ada/open"), "{said}");
    expect_failure(&mut erase(&home, &["--status"]), "no record");
    drop(open);
    assert!(command.wait().unwrap().success());

    wait_for_remains(&home, &["node 3 may hold it"]);
    cluster.start(3).unwrap();
    wait_for_remains(&home, &[]);
}

#[test]
fn many_paths_are_erased_only_if_each_can_be() {
    let cluster = healthy(builder());
    let home = |name: &str| cluster.mount(1).join(name);
    for name in ["ada", "bob", "eve"] {
        fs::create_dir(home(name)).unwrap();
        fs::write(home(name).join("mail"), MARKER).unwrap();
    }
    let both = |other: &str| {
        let mut command = erase(&home("ada"), &["--yes"]);
        command.arg(home(other));
        command
    };
    for (other, why) in
        [("typo", "does not exist"), ("ada/mail", "covers it"), ("ada", "covers it")]
    {
        expect_failure(&mut both(other), why);
        assert!(home("ada/mail").exists());
    }
    let output = both("bob").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(output.stdout.lines().count(), 2);
    assert_eq!(["ada", "bob", "eve"].map(|name| home(name).exists()), [false, false, true]);
}
