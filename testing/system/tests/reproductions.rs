//! Makes a test of each case of `testing/reproductions`, so that they share the other tests' queue.

use std::path::Path;
use std::process::{Command, ExitCode};

use emberfs_system::EMBERFS;
use libtest_mimic::{Arguments, Failed, Trial};

const RUN: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../reproductions/run");

fn runner() -> Command {
    let mut command = Command::new(RUN);
    command.arg(Path::new(*EMBERFS).parent().unwrap());
    command
}

fn run_case(id: &str) -> Result<(), Failed> {
    let status = runner().args(["--exact", id]).status()?;
    status.success().then_some(()).ok_or_else(|| status.into())
}

fn main() -> ExitCode {
    let listed = runner().arg("--list").output().unwrap();
    assert!(listed.status.success(), "{}", String::from_utf8_lossy(&listed.stderr));
    let ids: &str = String::from_utf8(listed.stdout).unwrap().leak();
    let trials = ids.lines().map(|id| Trial::test(format!("case_{id}"), move || run_case(id)));
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit_code()
}
