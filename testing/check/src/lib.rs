//! `emberfs check`: a Jepsen-style test. Real processes use real nodes while faults are injected,
//! and the recorded history is checked against the promises.
//!
//! The workload and the rules come from [`emberfs_history`], which the simulator uses too. This
//! crate adds what only real machines have: the kernel, libc, threads, sockets and files.
//!
//! ```text
//!  schedule ─▶ inject ─▶ nodes ◀── mount, library ── client processes
//!                 │                                        │
//!                 └───────────▶ history logs ◀─────────────┘
//!                                    └─▶ verdict
//! ```
//!
//! The checker sees the nodes only as a program or an operator could. It holds no file open on a
//! mount itself, so a frozen daemon cannot keep it from undoing the freeze.

#![forbid(unsafe_code)]

// Its printing macros do not panic if the reader has gone or the disk is full.
#[macro_use]
extern crate emberfs_host;

mod bit_rot;
mod client;
mod clients;
mod clock;
mod distributed;
mod history_log;
mod inject;
mod run;
mod schedule;
mod upgrade;
mod verdict;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Subcommand};

/// The arguments of `emberfs check`.
#[derive(Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    run: run::Options,
}

#[derive(Subcommand)]
enum Command {
    /// Run this machine's clients and record their history, while faults are injected separately
    Record(distributed::Record),
    /// Check recorded histories against the promises
    Verify(distributed::Verify),
    /// Run one client process
    #[command(hide = true)]
    Client { orders: String },
}

/// Runs the command. It fails if a promise was broken.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let is_clean = match arguments.command {
        None => run::run(&arguments.run)?,
        Some(Command::Verify(options)) => distributed::verify(&options)?,
        Some(Command::Record(options)) => distributed::record(&options).map(|()| true)?,
        Some(Command::Client { orders }) => return client::run(&serde_json::from_str(&orders)?),
    };
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
