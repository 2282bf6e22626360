//! Commands whose output meets a full disk, or has no reader.

use std::fs::{self, File};
use std::io::{self, Read};
use std::process::{Command, Stdio};

use emberfs_harness::wait_for;
use emberfs_system::EMBERFS;
use nix::fcntl::{FcntlArg, fcntl};
use rustix::fs::{OFlags, fcntl_setfl};

use crate::{expect, healthy_cluster};

fn emberfs(line: &str) -> Command {
    let mut command = Command::new(*EMBERFS);
    command.args(line.split(' '));
    command
}

fn full_disk() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

fn no_reader() -> Stdio {
    io::pipe().unwrap().1.into()
}

#[test]
fn a_command_whose_report_is_lost_fails_unless_its_reader_has_gone() {
    let cluster = healthy_cluster();
    let mount = cluster.mount(1).display().to_string();
    let lines = [
        ("--help", 1),
        ("bench --help", 1),
        ("completions bash", 1),
        ("volume list --json MOUNT", 1),
        ("events MOUNT", 1),
        ("status MOUNT", 3),
        ("fsck MOUNT", 2),
    ];
    for (line, code) in lines {
        let mut command = emberfs(&line.replace("MOUNT", &mount));
        expect(command.stdout(full_disk()), code, &["output is lost", "No space left"]);
        assert_eq!(expect(command.stdout(no_reader()), 0, &[]), "");
    }
}

#[test]
fn a_command_does_all_its_work_although_its_notes_cannot_be_written() {
    let (cluster, dir) = (healthy_cluster(), tempfile::tempdir().unwrap());
    let mount = cluster.mount(1).display().to_string();
    let backup = |line: &str| {
        let mut command = emberfs(&format!("backup {line} --repo repo --key-file key"));
        command.current_dir(&dir);
        command
    };
    std::os::unix::fs::symlink("elsewhere", cluster.mount(1).join("link")).unwrap();
    expect(&mut backup("init"), 0, &[]);
    expect(&mut backup(&format!("run {mount}")), 0, &[]);

    // The restore of a link gives a warning before it begins.
    for (into, stderr, code) in [("unread", no_reader(), 0), ("full", full_disk().into(), 1)] {
        expect(backup(&format!("restore /link --into {into}")).stderr(stderr), code, &["Restored"]);
        assert!(dir.path().join(into).join("link").is_symlink());
    }
    expect(emberfs("status /").stderr(no_reader()), 3, &[]);
}

#[test]
fn a_report_waits_for_a_slow_reader_even_if_the_pipe_is_non_blocking() {
    let whole = emberfs("completions bash").output().unwrap().stdout;
    let (mut reader, writer) = io::pipe().unwrap();
    fcntl(&writer, FcntlArg::F_SETPIPE_SZ(4096)).unwrap();
    fcntl_setfl(&writer, OFlags::NONBLOCK).unwrap();
    let mut child = emberfs("completions bash").stdout(writer).spawn().unwrap();
    let has_stopped = || {
        let state = fs::read_to_string(format!("/proc/{}/stat", child.id())).ok()?;
        let is_full = rustix::io::ioctl_fionread(&reader).ok()? == 4096;
        (is_full && !state.contains(") R ")).then_some(())
    };
    wait_for("a full pipe", has_stopped).unwrap();
    let mut read = Vec::new();
    reader.read_to_end(&mut read).unwrap();
    assert!(child.wait().unwrap().success() && read == whole);
}

#[test]
fn the_commands_that_report_their_steps_can_do_so_in_json() {
    let cluster = healthy_cluster();
    let (mount, mail) = (cluster.mount(1), cluster.mount(1).join("mail"));
    let said = |words: &str, path: &std::path::Path| -> Vec<serde_json::Value> {
        let output =
            cluster.command().args(words.split(' ')).arg(path).arg("--json").output().unwrap();
        let lines = String::from_utf8(output.stdout).unwrap();
        lines.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
    };
    assert_eq!(said("volume create --primary=1", &mail)[0]["path"], "/mail");
    cluster.wait_until_healthy().unwrap();
    assert_eq!(said("volume move --to=2", &mail)[0]["primary"], 2);
    cluster.wait_until_healthy().unwrap();
    assert_eq!(said("fsck", &mail)[0]["result"], "agree");
    assert_eq!(said("ok-to-stop --wait=60 3", &mount)[0]["ok"], true);
    assert_eq!(said("ok-to-stop 2,3", &mount)[0]["ok"], false);
    assert_eq!(said("rebalance", &mount)[0]["message"], "The volumes are spread evenly.");
    assert!(expect(&mut emberfs("keys check --help"), 0, &[]).contains("--json"));
    let checks = said("doctor --config", &cluster.node_dir(1).join("config.toml"));
    assert_eq!(
        (&checks[0]["check"], &checks.last().unwrap()["failures"]),
        (&"kernel".into(), &0.into())
    );
}
