//! The `emberfs` command: it parses arguments, asks nodes and the map, and prints.
//!
//! Scripts rely on its arguments, its JSON and its exit codes. Every error says what happened and,
//! where there is something to do, what.
//!
//! The public items are those that `emberfs-lab` needs to set up its development cluster.

mod accept_loss;
mod backup;
mod cluster;
pub mod cluster_spec;
mod doctor;
mod dovecot;
mod events;
mod exec;
pub mod files;
mod fleet;
mod fsck;
mod lab;
mod manual;
mod paths;
mod presence;
mod restore;
mod setup;
mod show;
mod status;
mod top;
mod volume;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};
use emberfs_daemon::admin::{self, Request};
use emberfs_types::NodeId;

pub use self::manual::write_pages as write_manual_pages;
pub use self::setup::{Tuning, etcd_settings};
pub use self::status::expect_healthy;
pub use dovecot::DovecotSettings;

/// Where the Debian package's unit looks for the node's configuration.
const PACKAGED_CONFIG: &str = "/etc/emberfs/config.toml";

/// A replicated shared file system for mail fleets.
#[derive(Parser)]
#[command(version, after_help = "To try it: emberfs dev --dir /tmp/ember")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs a local test cluster, or injects faults into it
    Dev(lab::Arguments),
    /// Delivers mail through Dovecot, fails the primary meanwhile, and counts the mail
    Demo(lab::Arguments),
    /// Says whether the mail is safe, and what needs attention
    Status(status::Arguments),
    /// Shows fsync latency, lag, and the busiest processes and files, as they change
    Top(top::Arguments),
    /// Checks that this host is fit to run a node
    Doctor(doctor::Arguments),
    /// Reads every copy of a volume at one position, and compares them
    Fsck(fsck::Arguments),
    /// Says which volume holds a path, and where its copies are
    Locate(volume::Locate),
    /// Prints where each volume is, and then each move, as lines of JSON
    Events {
        /// A mount, or any path inside one
        mount: PathBuf,
    },
    /// Creates, lists, moves and removes volumes
    #[command(subcommand)]
    Volume(volume::Command),
    /// Backs volumes up to S3 or a directory, and restores a mailbox or a whole cluster
    Backup(backup::Arguments),
    /// Runs a program with the client library, which makes its calls on a mount much faster
    Exec(exec::Arguments),
    /// Measures speed on any file system, and what faults cost
    Bench(lab::Arguments),
    /// Injects faults into a cluster under load, and checks every answer against the promises
    Check(lab::Arguments),
    /// Founds a cluster of separate servers: its certificate authority and its map in etcd
    Init(setup::Init),
    /// Prepares one server's configuration and certificate
    Enroll(setup::Enroll),
    /// Runs one node, as on a server; or lists, drains or forgets nodes
    Node(fleet::Node),
    /// Spreads the volumes evenly over the nodes and racks
    Rebalance(fleet::Rebalance),
    /// Says that a node's copies will never return, so that recovery stops waiting for them
    ///
    /// When no two copies of a volume have stayed up, as after a power cut, recovery hears all
    /// three. This lets it go on with two. Nothing that was confirmed is lost: if one of those
    /// two has lost its disk as well, the volume also waits for `accept-loss`. It is refused while any node that can be reached hears it.
    GiveUp {
        /// The node that is gone
        #[arg(value_parser = node_id)]
        node: NodeId,
        /// The mount of a node that is waiting for it
        mount: PathBuf,
    },
    /// Restarts a volume from what is left, after two or more of its copies have lost data
    ///
    /// Such a volume stays unavailable, because it may lack confirmed writes. Without --yes this
    /// only says what would be lost. Run it on a node that holds one of the copies.
    AcceptLoss(accept_loss::Arguments),
    /// Lets the volumes start that have been waiting since the map was restored from a backup
    ///
    /// A restored map may name copies that have since been replaced. Copies that stayed up put it
    /// right by themselves. The others wait, since only the nodes that hold the true copies can tell.
    /// So start every node first, also those that have joined since the backup.
    ConfirmMap(restore::Confirm),
    /// Prints a script that lets a shell complete this command's arguments
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Writes the manual pages
    #[command(hide = true)]
    Manual { dir: PathBuf },
}

/// Runs the command that the process's arguments give.
pub fn main() -> ExitCode {
    exit_code(run(Arguments::parse().command))
}

/// Prints a command's error, if it has failed, and returns the code to exit with.
pub fn exit_code(outcome: Result<ExitCode>) -> ExitCode {
    outcome.unwrap_or_else(|error| {
        eprintln!("emberfs: {error:#}");
        ExitCode::FAILURE
    })
}

fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Status(arguments) => return status::run(&arguments),
        Command::Exec(arguments) => return exec::run(&arguments),
        Command::Dev(_) | Command::Demo(_) | Command::Bench(_) | Command::Check(_) => {
            return lab::run();
        }
        Command::Doctor(arguments) => return Ok(doctor::run(arguments)),
        Command::Fsck(arguments) => return Ok(fsck::run(&arguments)),
        Command::Backup(arguments) => backup::run(arguments)?,
        Command::Top(arguments) => top::run(&arguments)?,
        Command::Completions { shell } => manual::print_completions(shell),
        Command::Manual { dir } => manual::write_pages(Arguments::command(), &dir)?,
        Command::Locate(arguments) => volume::locate(&arguments)?,
        Command::Events { mount } => events::run(&mount)?,
        Command::Volume(command) => volume::run(command)?,
        Command::Init(arguments) => setup::init(arguments)?,
        Command::Enroll(arguments) => setup::enroll(arguments)?,
        Command::Node(node) => node.run()?,
        Command::Rebalance(rebalance) => rebalance.run()?,
        Command::AcceptLoss(arguments) => accept_loss::run(&arguments)?,
        Command::ConfirmMap(confirm) => confirm.run()?,
        Command::GiveUp { node, mount } => {
            admin::ask(&mount, &Request::GiveUp(node))?;
            println!("Recovery goes on without node {node}. Follow it with `emberfs status`.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Parses a node's number on the command line.
pub fn node_id(text: &str) -> Result<NodeId, &'static str> {
    text.parse().ok().filter(|&id| id > 0).map(NodeId).ok_or("nodes are numbered from 1")
}

/// `2, 3`, for messages.
pub fn list<T: ToString>(items: impl IntoIterator<Item = T>) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(", ")
}

/// Prints what may be long. A reader that stops early, such as `head`, is no error.
pub fn print(text: &str) {
    use std::io::Write;
    let _ = writeln!(std::io::stdout(), "{}", text.trim_end());
}
