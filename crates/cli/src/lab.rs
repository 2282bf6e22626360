//! Runs `emberfs-lab` for the subcommands that a server does not need, as git runs its own.

use std::env;
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use clap::Args;

/// Any arguments, including `--help`. Only `emberfs-lab` can interpret them.
#[derive(Args)]
#[command(disable_help_flag = true)]
pub struct Arguments {
    /// Passed on to emberfs-lab; --help lists them
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

/// Replaces this process with `emberfs-lab`, and so returns only if that cannot be run.
pub fn run() -> Result<ExitCode> {
    let lab = env::current_exe()?.with_file_name("emberfs-lab");
    let mut arguments = env::args_os();
    let name = arguments.next().unwrap_or_default();
    Err(Command::new(&lab).arg0(name).args(arguments).exec()).with_context(|| {
        format!(
            "cannot run {}; install the package emberfs-lab, or run `make build`",
            lab.display()
        )
    })
}
