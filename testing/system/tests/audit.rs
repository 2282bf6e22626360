//! Runs the audit of `testing/audit`, which shares no code with emberfs.

use std::path::Path;
use std::process::Command;

use emberfs_system::EMBERFS;
use tempfile::TempDir;

const RIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../audit");

/// Returns a directory that has the run's tapes and logs in `run`. If it fails they are moved to a disk,
/// since later tests need the memory.
fn audit(plan: &str, clock: &str) -> TempDir {
    let work = tempfile::Builder::new().prefix("emberfs-audit-").tempdir_in("/dev/shm").unwrap();
    let mut run = Command::new(format!("{RIG}/run"));
    run.arg(Path::new(*EMBERFS).parent().unwrap()).arg(work.path().join("run"));
    run.args([format!("{RIG}/plans/{plan}.plan"), format!("CLOCK={clock}")]);
    let status = run.env("PYTHONDONTWRITEBYTECODE", "1").status().unwrap();
    if !status.success() {
        let kept = Path::new(env!("CARGO_TARGET_TMPDIR")).join(work.path().file_name().unwrap());
        let mut tar = Command::new("tar");
        tar.args(["--create", "--gzip", "--file"]).arg(kept.with_extension("tar.gz"));
        _ = tar.arg("--directory").arg(work.path()).arg("run").status();
        panic!("{status}: see {}.tar.gz", kept.display());
    }
    work
}

#[test]
fn the_checker_catches_every_mutation_of_a_calm_run() {
    let work = audit("0-calm", "trusted");
    let mut selftest = Command::new("python3");
    selftest.args(["-B", &format!("{RIG}/selftest.py")]).arg(work.path().join("run/tapes"));
    assert!(selftest.status().unwrap().success());
}

#[test]
fn the_promises_hold_through_faults_with_a_trusted_clock() {
    audit("1-short", "trusted");
}

#[test]
fn the_promises_hold_through_faults_with_an_untrusted_clock() {
    audit("1-short", "untrusted");
}
