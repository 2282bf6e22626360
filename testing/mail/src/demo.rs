//! `emberfs demo`: runs a [failover] test, and prints each step.

use std::time::Instant;

use anyhow::Result;
use clap::Args;
use emberfs_harness::Cluster;

use crate::failover::{self, Fault, Report};
use crate::{Format, Site, Way};

/// What to show.
#[derive(Args, Debug)]
pub struct Options {
    /// The fault to inject into the primary
    #[arg(long, default_value = "kill")]
    fault: Fault,
    /// How Dovecot stores mail
    #[arg(long, default_value = "maildir")]
    format: Format,
    /// How Dovecot's calls reach its node
    #[arg(long, default_value = "library")]
    way: Way,
    /// How many messages each node must accept before the fault, during it, and after it
    #[arg(long, value_name = "N", default_value_t = 100)]
    messages: usize,
}

/// Runs a cluster of its own in a temporary directory. It is an error if any mail is lost.
pub fn run(&Options { fault, format, way, messages }: &Options) -> Result<()> {
    let start = Instant::now();
    let say = |what: &str| println!("{:5.1} s  {what}", start.elapsed().as_secs_f64());
    let mut site = Site::on(Cluster::builder(emberfs_harness::installed_command()?).start()?)?;
    site.start_dovecots(format, [way; 3], false)?;
    say(&format!("Three nodes run, each with a Dovecot that uses {format} through the {way}."));
    let Report { accepted, found, refused, kept_anyway, reindexed, gap } =
        failover::run(&site, fault, messages, say)?;
    site.check_way(2, way, messages)?;
    println!(
        "
accepted  {accepted} messages
found     {found} on every node, each once and intact; Dovecot logged no index corruption
refused   {refused}, which a sender would try again ({kept_anyway} of them were stored)
gap       {:.1} s with no delivery; the lost node's lease ran for up to 3 s of that",
        gap.as_secs_f64()
    );
    if reindexed > 0 {
        println!(
            "rebuilt   the index of {reindexed} of the inboxes, where a delivery was cut short"
        );
    }
    Ok(())
}
