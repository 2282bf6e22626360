//! `emberfs exec`: runs a program with the client library preloaded.

use std::env;
use std::ffi::OsString;
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result, ensure};
use clap::Args;

const LIBRARY: &str = "libemberfs_preload.so";
/// Where it is looked for, from this command's own directory: in a build, and once installed.
const PLACES: [&str; 3] = [".", "../lib/emberfs", "../lib"];

#[derive(Args)]
#[command(
    after_help = "This command only adds the library to LD_PRELOAD. With --real-descriptors it also sets \
                        EMBERFS_DESCRIPTORS=real, and with --defer it sets EMBERFS_DEFER to the command's pid. A program that clears \
                        its children's environment must be told to pass these on: in Dovecot, with \
                        import_environment. `emberfs status` shows who is using the library."
)]
pub struct Arguments {
    // Off because a delivery by Dovecot made 46 FUSE requests with real descriptors, and makes none
    // with lazy ones. It gains compatibility and no speed (`journal/lazy-descriptors.md`).
    /// Give the program real descriptors, not lazy ones. That is slower, and needed only by programs
    /// that make system calls without the C library
    #[arg(long)]
    real_descriptors: bool,
    // `emberfs_client::DEFER_VARIABLE` says what it gains, and why it is off.
    /// Let links, renames and closes return before they are committed. Each process waits for that before
    /// it tells anyone, and is killed if one is lost. Not for programs that talk through shared memory or
    /// without the C library
    #[arg(long, conflicts_with = "real_descriptors")]
    defer: bool,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

/// Returns only if the program cannot be run, with the code that a shell would give.
pub fn run(Arguments { command, real_descriptors, defer }: &Arguments) -> Result<ExitCode> {
    let mut preload = library()?.into_os_string();
    if let Some(others) = env::var_os("LD_PRELOAD").filter(|others| !others.is_empty()) {
        preload.extend([":".as_ref(), others.as_os_str()]);
    }
    let error = Command::new(&command[0])
        .args(&command[1..])
        .env("LD_PRELOAD", preload)
        .envs(real_descriptors.then_some(("EMBERFS_DESCRIPTORS", "real")))
        // A server that the command leaves behind then goes back to waiting.
        .envs(defer.then(|| ("EMBERFS_DEFER", std::process::id().to_string())))
        .exec();
    eprintln!("emberfs: cannot run {}: {error}", command[0].display());
    Ok(ExitCode::from(if error.kind() == ErrorKind::NotFound { 127 } else { 126 }))
}

pub fn library() -> Result<PathBuf> {
    let command = env::current_exe()?;
    let found = PLACES
        .iter()
        .find_map(|place| command.parent()?.join(place).join(LIBRARY).canonicalize().ok());
    let library = found.with_context(|| {
        format!("{LIBRARY} is not beside {}. `make build` makes both", command.display())
    })?;
    let splits = library.to_string_lossy().contains([' ', ':']);
    ensure!(
        !splits,
        "LD_PRELOAD cannot name {}: move it to a path with no space or colon",
        library.display()
    );
    Ok(library)
}
