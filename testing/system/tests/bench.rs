//! The benchmarks run, keep the options and the JSON that scripts rely on, and check what they wrote.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::thread;
use std::time::Duration;

use emberfs_system::EMBERFS;
use serde_json::Value;

fn bench(dir: &Path, arguments: &str) -> Command {
    let mut command = Command::new(*EMBERFS);
    command.arg("bench").args(arguments.split(' ')).arg("--dir").arg(dir);
    command.args(["--seconds", "1", "--warmup", "0", "--processes", "3", "--json"]);
    command
}

fn report(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("no report: {output:?}"))
}

#[test]
fn every_benchmark_reads_back_all_that_it_timed() {
    let dir = tempfile::tempdir().unwrap();
    for arguments in [
        "mail --mailboxes 300 --rate 200 --style append --keep",
        "mail --mailboxes 600 --rate 200 --style write",
        "mail --mailboxes 300 --rate 200 --style maildir",
        "mail --rate 200 --style held --burst 2 --burst-processes 2 --burst-kb 64",
        "hot --style append",
        "hot --style lock",
    ] {
        let output = bench(dir.path(), arguments).output().unwrap();
        let report = report(&output);
        assert!(output.status.success() && report["errors"] == 0, "{arguments}: {report}");
        let timed = report["ops"].as_u64().unwrap() + report["burst"]["ops"].as_u64().unwrap_or(0);
        assert!(timed > 0 && report["checked"]["messages"] == timed, "{arguments}: {report}");
        assert!(report["p50_us"].as_f64().unwrap() <= report["p99_us"].as_f64().unwrap());
    }
}

#[test]
fn the_floor_commits_writes() {
    let dir = tempfile::tempdir().unwrap();
    let report = report(&bench(dir.path(), "floor --rate 100").output().unwrap());
    assert!(report["ops"].as_u64().unwrap() > 0 && report["errors"] == 0, "{report}");
}

#[test]
fn mail_that_is_lost_fails_the_benchmark() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = bench(dir.path(), "mail --mailboxes 1 --rate 200");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mailbox = dir.path().join("mbox/0/0/0");
    while child.try_wait().unwrap().is_none() {
        let _ = fs::File::options().write(true).truncate(true).open(&mailbox);
        thread::sleep(Duration::from_millis(1));
    }
    let output = child.wait_with_output().unwrap();
    assert!(!output.status.success() && report(&output)["checked"]["wrong_files"] == 1);
}

/// Runs a benchmark that starts its own cluster, and gives the worst value of each figure.
fn figures(arguments: &str) -> impl Fn(&str) -> f64 {
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(*EMBERFS);
    command.arg("bench").args(arguments.split(' ')).args(["--json", "--journal-mb=32", "--dir"]);
    let rows = report(&command.arg(dir.path()).output().unwrap());
    assert_eq!(dir.path().read_dir().unwrap().count(), 0, "its cluster is removed");
    move |figure| {
        let row = rows.as_array().unwrap().iter().find(|row| row["figure"] == figure);
        row.unwrap_or_else(|| panic!("no {figure:?} in {rows}"))["worst"].as_f64().unwrap()
    }
}

#[test]
fn mail_survives_the_faults_of_the_takeover_benchmark_and_a_stale_node_fetches_only_changes() {
    let worst = figures("takeover --rounds 1 --mailboxes 500 --processes 4 --rate 100 --seconds 1");
    assert!(worst("replica lost and back: errors") + worst("handover: errors") == 0.0);

    let worst = figures("rejoin --blocks 15000");
    assert!(worst("all bytes received, over those changed") <= 1.2);
}

#[test]
fn the_mixed_loads_check_their_answers_and_leave_nothing_behind() {
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(dir.path(), PermissionsExt::from_mode(0o755)).unwrap();
    for load in
        ["maildir", "aged", "server", "server --idle 3", "lmtp", "imap", "imap --format mdbox"]
    {
        let pace = if load.starts_with("server") { "--percent 2" } else { "--rate 100" };
        let output = bench(dir.path(), &format!("{load} --mailboxes 9 {pace}")).output().unwrap();
        let report = report(&output);
        assert!(output.status.success() && report["errors"] == 0, "{load}: {report}");
        assert!(report["ops"] != 0 && report["checked"]["messages"] != 0, "{load}: {report}");
        assert_eq!(dir.path().read_dir().unwrap().count(), 0, "{load}");
    }
    let mut tree = Command::new(*EMBERFS);
    tree.args(["bench", "tree", "--files=250", "--json", "--dir"]).arg(dir.path());
    assert_eq!(report(&tree.output().unwrap())["files"], 250);
}

#[test]
fn a_message_that_vanishes_fails_the_maildir_mix() {
    let dir = tempfile::tempdir().unwrap();
    let mut command = bench(dir.path(), "maildir --mailboxes 3 --rate 200");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let entries = |dir: PathBuf| dir.read_dir().into_iter().flatten().flatten().map(|it| it.path());
    while child.try_wait().unwrap().is_none() {
        for message in entries(dir.path().into()).flat_map(|run| entries(run.join("0/0/cur"))) {
            let _ = fs::remove_file(message);
        }
        thread::sleep(Duration::from_millis(1));
    }
    let output = child.wait_with_output().unwrap();
    assert!(!output.status.success() && report(&output)["checked"]["wrong_files"] == 1);
}

#[test]
fn a_log_that_loses_its_end_fails_the_server_load() {
    let dir = tempfile::tempdir().unwrap();
    fs::set_permissions(dir.path(), PermissionsExt::from_mode(0o755)).unwrap();
    let mut command = bench(dir.path(), "server --mailboxes 3 --percent 2");
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    while child.try_wait().unwrap().is_none() {
        for run in dir.path().read_dir().unwrap().flatten() {
            let _ = fs::File::options().write(true).truncate(true).open(run.path().join("0-0/log"));
        }
        thread::sleep(Duration::from_millis(1));
    }
    let output = child.wait_with_output().unwrap();
    assert!(!output.status.success() && report(&output)["checked"]["wrong_files"] == 1);
}
