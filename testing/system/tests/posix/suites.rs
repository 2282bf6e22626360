//! Suites that others wrote.

use std::path::Path;
use std::process::Command;

use emberfs_harness::tool;

use crate::runner::{Mounts, is_preloaded};

fn configuration(name: &str) -> String {
    format!("{}/tests/posix/{name}", env!("CARGO_MANIFEST_DIR"))
}

/// What a command printed, if it succeeds.
fn check(command: &mut Command) -> String {
    let output = command.env("NO_COLOR", "1").output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success(), "{command:?}: {}\n{printed}", output.status);
    printed
}

fn pjdfstest(dir: &Path) {
    let mut command = Command::new(tool("pjdfstest").unwrap());
    let printed = check(command.args(["-c", &configuration("pjdfstest.toml"), "-p"]).arg(dir));
    // ext4 passes 383. One of those runs only if `pathconf` knows the limit on links, which glibc
    // never does for FUSE without the library; `a_file_has_at_most_65000_names` does its work.
    let unknown_limit =
        !is_preloaded() && printed.contains("LINK_MAX: filesystem limit is unknown");
    let summary = match (nix::unistd::geteuid().is_root(), unknown_limit) {
        (true, false) => ": 0 failed, 15 skipped, 383 passed",
        (true, true) => ": 0 failed, 16 skipped, 382 passed",
        // Most of the suite needs to change users.
        (false, _) => ": 0 failed",
    };
    assert!(printed.contains(summary), "{printed}");
}

pub fn pjdfstest_passes_on_the_primary(mounts: &Mounts) {
    pjdfstest(&mounts[0]);
}

pub fn pjdfstest_passes_on_another_node(mounts: &Mounts) {
    pjdfstest(&mounts[1]);
}

fn fsx(dir: &Path, seed: &str, operations: &str) {
    let artifacts = tempfile::tempdir().unwrap();
    let mut command = Command::new(tool("fsx").unwrap());
    // fsx sends and copies from a writable descriptor, which the bare mount may refuse.
    let mut settings = std::fs::read_to_string(configuration("fsx.toml")).unwrap();
    if !is_preloaded() {
        settings = settings.replace("sendfile = 2", "sendfile = 0");
        settings = settings.replace("copy_file_range = 1", "copy_file_range = 0");
    }
    let path = artifacts.path().join("fsx.toml");
    std::fs::write(&path, settings).unwrap();
    command.arg("-f").arg(path).args(["-S", seed, "-N", operations, "-P"]);
    let printed = check(command.arg(artifacts.path()).arg(dir.join("file")));
    assert!(printed.contains("A-OK"), "{printed}");
}

pub fn fsx_passes_on_the_primary(mounts: &Mounts) {
    fsx(&mounts[0], "1", "100000");
}

pub fn fsx_passes_on_another_node(mounts: &Mounts) {
    fsx(&mounts[1], "2", "20000");
}

pub fn fio_reads_back_on_every_node_what_another_wrote(mounts: &Mounts) {
    let fio = |dir: &Path, options: &[&str]| {
        let mut command = Command::new(tool("fio").unwrap());
        check(command.args(options).arg(configuration("verify.fio")).current_dir(dir))
    };
    for (writer, name) in [(0, "from-the-primary"), (1, "from-another-node")] {
        std::fs::create_dir(mounts[writer].join(name)).unwrap();
        fio(&mounts[writer].join(name), &[]);
        for reader in [1 - writer, 2] {
            let printed = fio(&mounts[reader].join(name), &["--verify_only"]);
            assert!(printed.contains("READ:"), "{printed}");
        }
    }
}
