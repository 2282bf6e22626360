//! `emberfs bench`: loads that run on any file system, and the floor that their results are
//! compared with.
//!
//! Only `faults`, `dovecot` and `operations` depend on emberfs. The load comes from real processes that make
//! ordinary libc calls, so `LD_PRELOAD` applies to them. Every byte that was confirmed to them is
//! read back and checked.

// Its printing macros do not panic if the reader has gone or the disk is full.
#[macro_use]
extern crate emberfs_host;

mod dovecot;
mod faults;
mod floor;
mod hot;
mod load;
mod mail;
mod mailboxes;
mod message;
mod operations;
mod server;
mod summary;
mod sys;
mod tree;
mod worker;

use mailboxes::Load;

/// The benchmarks.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Deliver mail from many processes, time each fsync, and check every byte
    Mail(mail::Options),
    /// Offer one mail server's whole load, time its small fsynced writes, and check every answer
    Server(server::Options),
    /// Deliver, list, read, flag and expunge mail in Maildirs, and check every answer
    Maildir(mailboxes::Options),
    /// Deliver to a store that has been aged, while mail is expunged as fast as it arrives
    Aged(mailboxes::Options),
    /// Deliver through Dovecot's LMTP server, and read every message back
    Lmtp(dovecot::Options),
    /// Run IMAP sessions against Dovecot, and check every answer
    Imap(dovecot::Options),
    /// Create many small files, then time `ls -lR` and `tar c` and check their output
    Tree(tree::Options),
    /// Time only the unavoidable work of a replicated fsync, with no file system around it
    Floor(floor::Options),
    /// Write one file from many processes, and check every record
    Hot(hot::Options),
    /// Compare Dovecot's deliveries on a temporary cluster and on the local disk
    Dovecot(dovecot::Comparison),
    /// Time everyday operations of Dovecot and of tools on a temporary cluster, and count their
    /// commits and round trips
    Operations(operations::Options),
    /// Fail primaries and replicas of a temporary cluster under load, and measure the effect on
    /// mail
    Takeover(faults::takeover::Options),
    /// Pause a node, overwrite the data that it has cached, and time its recovery
    Rejoin(faults::rejoin::Options),
    /// Back up to an S3 server and restore, and measure the effect on deliveries
    Backup(faults::backup::Options),
    /// One mailbox process of `takeover`
    #[command(hide = true)]
    TakeoverWorker(faults::worker::Options),
    /// One process of a benchmark, which is told what to do on its standard input
    #[command(hide = true)]
    Worker,
}

/// Runs a benchmark and prints its report. It is an error if anything read back wrong.
///
/// The current executable must run [`Command::Worker`] when its arguments are `bench worker`.
pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Mail(options) => mail::run(&options),
        Command::Server(options) => server::run(&options),
        Command::Floor(options) => floor::run(&options),
        Command::Hot(options) => hot::run(&options),
        Command::Dovecot(options) => dovecot::compare(&options),
        Command::Operations(options) => operations::run(&options),
        Command::Maildir(options) => options.run(Load::Maildir),
        Command::Aged(options) => options.run(Load::Aged),
        Command::Lmtp(options) => options.run(Load::Lmtp),
        Command::Imap(options) => options.run(Load::Imap),
        Command::Tree(options) => tree::run(&options),
        Command::Takeover(options) => faults::takeover::run(&options),
        Command::Rejoin(options) => faults::rejoin::run(&options),
        Command::Backup(options) => faults::backup::run(&options),
        Command::TakeoverWorker(options) => faults::worker::run(&options),
        Command::Worker => worker::run(),
    }
}
