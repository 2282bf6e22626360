//! `emberfs-lab`: the tools for trying, measuring and checking emberfs, which a server does not need.
//!
//! `emberfs dev`, `demo`, `bench` and `check` run this program, as git runs its subcommands. It
//! never serves files itself: its clusters run the `emberfs` that is installed beside it.

mod dev;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

/// Tools for trying, measuring and checking emberfs.
#[derive(Parser)]
#[command(name = "emberfs", bin_name = "emberfs", version)]
enum Command {
    /// Run a local test cluster, or inject faults into it
    Dev(dev::Arguments),
    /// Deliver mail through Dovecot while the primary fails, and check that none is lost
    Demo(emberfs_mail::demo::Options),
    /// Measure the speed of any file system, or the cost of faults in emberfs
    #[command(subcommand)]
    Bench(emberfs_bench::Command),
    /// Inject faults into a cluster under load, and check every result against the promises
    Check(emberfs_check::Arguments),
    /// Write the manual pages
    #[command(hide = true)]
    Manual { dir: PathBuf },
}

fn main() -> ExitCode {
    match Command::try_parse() {
        Ok(command) => emberfs::exit_code(run(command)),
        Err(usage) => emberfs::show_usage(&usage),
    }
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Check(arguments) => return emberfs_check::run(arguments),
        Command::Dev(arguments) => dev::run(arguments)?,
        Command::Demo(options) => emberfs_mail::demo::run(&options)?,
        Command::Bench(command) => emberfs_bench::run(command)?,
        Command::Manual { dir } => emberfs::write_manual_pages(Command::command(), &dir)?,
    }
    Ok(ExitCode::SUCCESS)
}
