//! The `emberfs` command: it parses arguments, asks nodes and the map, and prints.
//!
//! Scripts rely on its arguments, its JSON and its exit codes. Every error says what happened and,
//! where there is something to do, what.
//!
//! The public items are those that `emberfs-lab` needs to set up its development cluster.

// Its printing macros do not panic if the reader has gone or the disk is full.
#[macro_use]
extern crate emberfs_host;

mod accept_loss;
mod backup;
mod cluster;
pub mod cluster_spec;
mod cluster_status;
mod containers;
mod cordon;
mod disk;
mod doctor;
mod dovecot;
mod du;
mod erase;
mod events;
mod exec;
pub mod files;
mod finalize;
mod fleet;
mod fsck;
mod heap;
mod hold;
mod index;
mod keys;
mod lab;
mod lease_term;
mod links;
mod manual;
mod migrate;
mod moves;
mod outage;
mod output;
mod paths;
mod presence;
mod remote;
mod restore;
mod roll;
mod settings_checks;
mod setup;
mod show;
mod standby;
mod status;
mod survey;
mod times;
mod top;
mod undelete;
mod volume;
mod volume_of;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use emberfs_host::console;
use emberfs_types::NodeId;
use rustix::fs::Mode;
use rustix::process::umask;

pub use self::manual::write_pages as write_manual_pages;
pub use self::output::print;
pub use self::setup::{Tuning, etcd_settings};
pub use self::status::expect_healthy;

/// A replicated shared file system for mail fleets.
#[derive(Parser)]
#[command(version, after_help = "To try it: emberfs dev --dir /tmp/ember")]
struct Arguments {
    /// Run the command on a node that is up, through ssh. DIR is the directory that `emberfs init`
    /// made. Paths are the server's. $EMBERFS_SSH replaces `ssh -l root`
    #[arg(long, value_name = "DIR")]
    #[expect(clippy::doc_markdown, reason = "it is a help text")]
    remote: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a local test cluster, or inject faults into it
    Dev(lab::Arguments),
    /// Deliver mail through Dovecot while the primary fails, and check that none is lost
    Demo(lab::Arguments),
    /// Show the health of this node or of the whole cluster, and what needs attention
    Status(status::Arguments),
    /// Show a live view of fsync latency, replica lag, and the busiest processes, homes and files
    Top(top::Arguments),
    /// Check that this host is ready to run a node
    Doctor(doctor::Arguments),
    /// Read every copy of a volume at the same position, and compare them
    Fsck(fsck::Arguments),
    /// List the largest directories, from the nodes' own indexes
    ///
    /// Holes take no space, and a file with several names counts once. A directory's line leaves out
    /// the volumes below it, which have their own. The total includes them.
    Du(du::Arguments),
    /// Show which volume holds a path, and which nodes hold its copies
    Locate(volume::Locate),
    /// Print each volume's location, and then each move, as lines of JSON
    Events {
        /// A mount, or any path inside one [default: this server's mount]
        mount: Option<PathBuf>,
    },
    /// Create, list, move, configure and remove volumes
    #[command(subcommand)]
    Volume(volume::Command),
    /// List, add, drain and replace this server's slow disks, which hold old mail
    Disk(disk::Arguments),
    /// Back up volumes to S3 or a directory, and restore a mailbox or a whole cluster
    Backup(backup::Arguments),
    /// Keep a second cluster ready, which applies this one's backups as they appear
    #[command(subcommand)]
    Standby(standby::Command),
    /// Bring removed files back from their volume's trash
    ///
    /// The volume must keep them: see `emberfs volume set --keep-deleted`. No file is overwritten, and
    /// a file that still has another name below PATH is left as it is. An empty file may have been a
    /// lock, so it comes back only with its directory, or if PATH names it.
    Undelete(undelete::Arguments),
    /// Preserve a path, as for a lawsuit
    ///
    /// While a path is held, `erase` refuses it, `prune` keeps the backups that have it, and the trash keeps
    /// its removed files until a backup has them.
    Hold(hold::Arguments),
    /// Destroy a user's files for good, in the trash and the backups too
    ///
    /// The files are gone when the command returns, and neither `undelete` nor a restore brings them
    /// back. Their bytes leave the disks and the repository later. The command says by when, and what it
    /// does not cover. A file that has a hard link outside PATH stays there.
    Erase(erase::Arguments),
    /// Run a program with the client library, which makes its file system calls much faster
    Exec(exec::Arguments),
    /// Measure the speed of any file system, or the cost of faults in emberfs
    Bench(lab::Arguments),
    /// Inject faults into a cluster under load, and check every result against the promises
    Check(lab::Arguments),
    /// Create a cluster of separate servers: its certificate authority, and its map in etcd
    Init(setup::Init),
    /// Generate one server's configuration and certificate
    ///
    /// Enrolling a node again revokes its earlier certificates, unless --renew is given. The settings
    /// in the directory of generated files are kept, except those that an option changes.
    Enroll(setup::Enroll),
    /// Revoke or reload certificates, and rotate the certificate authority
    #[command(subcommand)]
    Keys(keys::Command),
    /// Run a node on this server; or list, cordon, drain or forget nodes
    Node(fleet::Node),
    /// Spread the volumes evenly over the nodes, racks and sites, by their number, load and size
    Rebalance(fleet::Rebalance),
    /// Reload, restart or upgrade the servers in turn, from the administrator's machine
    ///
    /// For each server, this waits for `ok-to-stop`, runs COMMAND there through ssh, and waits until the node
    /// has a new daemon. It stops at the first failure. $EMBERFS_SSH replaces `ssh -l root`.
    #[expect(clippy::doc_markdown, reason = "it is a help text")]
    Roll(roll::Arguments),
    /// End an upgrade, by moving the cluster to the newest protocol version
    ///
    /// Until then, upgraded nodes send and store only what the previous release can read, and any
    /// node can be rolled back. Afterwards none can. The command is refused unless every node is up
    /// and has been upgraded.
    Finalize(finalize::Finalize),
    /// Show or change the lease term, which is how long calls wait for a server that has failed
    ///
    /// The default is 3 s. With a shorter term, a shorter pause of a server or its network causes a
    /// takeover, and fences the programs that hold locks there. The term may be changed at any time.
    LeaseTerm(lease_term::LeaseTermCommand),
    /// Take a stopped cluster from before protocol version 5 to this release
    ///
    /// Stop the mail software and every node, and install this release everywhere. Run `emberfs
    /// migrate --dir DIR` on the administrator's machine. Then copy DIR/migration.json to each server,
    /// run `emberfs migrate --apply migration.json` there, and start the node. This cannot be undone.
    /// If either step is interrupted, run it again. A server that is down can take its step later.
    ///
    /// The cluster gets an id, and a key that authenticates the entries of its map. No node of this
    /// release starts without those.
    Migrate(migrate::Migrate),
    /// Check that some nodes, a rack or a site can be stopped while every volume stays available
    ///
    /// The exit code is 0 if every volume with a copy there has two others that are caught up and on
    /// sound disks, and the map takes writes. The command does not know where etcd's members run.
    OkToStop(outage::OkToStop),
    /// Declare the copies on a node, rack or site lost, so that recovery stops waiting for them
    ///
    /// When fewer than two copies of a volume have stayed up, as after a power cut, recovery waits
    /// for all three. This command lets it continue with two. No confirmed write is lost: if one of
    /// those two has also lost its disk, the volume waits for `accept-loss`. The command is refused
    /// while any reachable node is still in contact with a lost one.
    ///
    /// A rack or site is given up in advance, once the other copies have caught up. That is stored in
    /// the map, and holds for each of its nodes until that node returns.
    GiveUp(outage::GiveUp),
    /// Restart a volume from the remaining data, after two or more of its copies have lost data
    ///
    /// Such a volume stays unavailable, because it may lack confirmed writes. Without --yes, this
    /// command only shows what would be lost. Run it on a node that holds one of the copies.
    AcceptLoss(accept_loss::Arguments),
    /// Start the volumes that have been waiting since the map was restored from a backup
    ///
    /// A restored map may name copies that have since been replaced. A volume whose copies stayed
    /// up corrects its own entry. The other volumes wait, because only the nodes that hold their
    /// current copies can correct the map. So start every node first, including those that joined
    /// after the backup.
    ConfirmMap(restore::Confirm),
    /// Print a shell completion script
    Completions {
        /// The shell to generate the script for
        shell: clap_complete::Shell,
    },
    /// Write the manual pages
    #[command(hide = true)]
    Manual { dir: PathBuf },
}

/// Runs the command that the process's arguments give.
pub fn main() -> ExitCode {
    let Arguments { remote, command } = match parse() {
        Ok(arguments) => arguments,
        Err(usage) => return show_usage(&usage),
    };
    // These give the usual code of a failure another meaning.
    let failure = match command {
        Command::Status(_) => status::NO_ANSWER,
        Command::Fsck(_) => fsck::Verdict::Unknown as u8,
        _ => 1,
    };
    let outcome = match (remote, command) {
        (Some(dir), Command::Keys(keys::Command::Reload { .. })) => remote::run(&dir, None),
        // These need the cluster's directory, which is on this machine.
        (None, command)
        | (
            _,
            command @ (Command::Init(_)
            | Command::Enroll(_)
            | Command::Keys(_)
            | Command::Roll(_)
            | Command::Migrate(_)),
        ) => run(command),
        (Some(dir), Command::Node(command)) => remote::run(&dir, command.forgets()),
        (Some(dir), _) => remote::run(&dir, None),
    };
    exit_code_or(failure, outcome)
}

fn interface() -> clap::Command {
    output::with_json_option(Arguments::command())
}

fn parse() -> Result<Arguments, clap::Error> {
    let matches = interface().try_get_matches()?;
    output::choose_format(&matches);
    Arguments::from_arg_matches(&matches)
}

/// Prints the help, the version or a mistake in the arguments, and returns the code to exit with.
pub fn show_usage(usage: &clap::Error) -> ExitCode {
    console::note(usage.print());
    exit_code(Ok(if usage.use_stderr() { 2.into() } else { ExitCode::SUCCESS }))
}

/// Prints a command's error, if it has failed, and returns the code to exit with.
pub fn exit_code(outcome: Result<ExitCode>) -> ExitCode {
    exit_code_or(1, outcome)
}

fn exit_code_or(failure: u8, outcome: Result<ExitCode>) -> ExitCode {
    let report = |outcome: Result<ExitCode>| {
        outcome.unwrap_or_else(|error| {
            eprintln!("emberfs: {}", show::safe_lines(&format!("{error:#}")));
            failure.into()
        })
    };
    let code = report(outcome);
    let written = console::finish().context("the command has run, but some of its output is lost");
    // A code that already tells of trouble says more.
    let ending = report(written.map(|()| code));
    if code == ExitCode::SUCCESS { ending } else { code }
}

fn run(command: Command) -> Result<ExitCode> {
    if !matches!(command, Command::Exec(_)) {
        // Nobody else may write to the keys, the settings or a node's state.
        let shared = Mode::WGRP | Mode::WOTH;
        umask(umask(shared) | shared);
    }
    match command {
        Command::Status(arguments) => return Ok(status::run(&arguments)),
        Command::Exec(arguments) => return exec::run(&arguments),
        Command::Dev(_) | Command::Demo(_) | Command::Bench(_) | Command::Check(_) => {
            return lab::run();
        }
        Command::Doctor(arguments) => return Ok(doctor::run(arguments)),
        Command::Fsck(arguments) => return Ok(fsck::run(&arguments)),
        Command::Backup(arguments) => backup::run(arguments)?,
        Command::Standby(command) => standby::run(command)?,
        Command::Hold(arguments) => hold::run(arguments)?,
        Command::Undelete(arguments) => undelete::run(&arguments)?,
        Command::Erase(arguments) => erase::run(&arguments)?,
        Command::Disk(arguments) => disk::run(&arguments)?,
        Command::Du(arguments) => du::run(&arguments)?,
        Command::Top(arguments) => top::run(&arguments)?,
        Command::Completions { shell } => manual::print_completions(shell),
        Command::Manual { dir } => manual::write_pages(interface(), &dir)?,
        Command::Locate(arguments) => volume::locate(&arguments)?,
        Command::Events { mount } => events::run(&status::or_only_mount(mount.as_deref())?)?,
        Command::Volume(command) => volume::run(command)?,
        Command::Init(arguments) => setup::init(arguments)?,
        Command::Enroll(arguments) => setup::enroll(arguments)?,
        Command::Keys(command) => keys::run(command)?,
        Command::Node(node) => {
            let outcome = node.run().map(|()| ExitCode::SUCCESS);
            let error = outcome.as_ref().err().and_then(|it| it.downcast_ref());
            let code = error.and_then(emberfs_daemon::Error::final_exit_code);
            return Ok(exit_code_or(code.unwrap_or(1), outcome));
        }
        Command::Rebalance(rebalance) => rebalance.run()?,
        Command::Roll(arguments) => roll::run(&arguments)?,
        Command::Migrate(command) => command.run()?,
        Command::LeaseTerm(command) => command.run()?,
        Command::Finalize(finalize) => finalize.run()?,
        Command::AcceptLoss(arguments) => accept_loss::run(&arguments)?,
        Command::ConfirmMap(confirm) => confirm.run()?,
        Command::OkToStop(command) => command.run()?,
        Command::GiveUp(command) => command.run()?,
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

/// The configuration that the Debian package's unit runs the node with, if this machine has one.
fn packaged_config() -> Option<PathBuf> {
    Some(PathBuf::from("/etc/emberfs/config.toml")).filter(|file| file.exists())
}
