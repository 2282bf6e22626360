//! `emberfs lease-term`, which shows or changes the cluster's lease term.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use emberfs_types::{LeaseTerm, LeaseTermChange, Member};

use crate::cluster::{Cluster, store_member, with_retries};
use crate::output::print_with;
use crate::status::or_only_mount;

#[derive(Args)]
pub struct LeaseTermCommand {
    /// The mount of any node that is up [default: this server's mount]
    mount: Option<PathBuf>,
    /// The new term, from 1s to 3s, such as 1.5s or 1500ms
    #[arg(long, value_name = "TERM", value_parser = parse)]
    set: Option<LeaseTerm>,
}

fn parse(text: &str) -> Result<LeaseTerm, &'static str> {
    let (number, per_second) = match text.strip_suffix("ms") {
        Some(number) => (number, 1000.0),
        None => (text.strip_suffix('s').unwrap_or(text), 1.0),
    };
    let length = |it: f64| Duration::try_from_secs_f64(it / per_second).ok();
    let term = number.trim().parse().ok().and_then(length).and_then(LeaseTerm::new);
    term.ok_or("give a term from 1s to 3s, such as 1.5s or 1500ms")
}

impl LeaseTermCommand {
    pub fn run(&self) -> Result<()> {
        let cluster = Cluster::behind(&or_only_mount(self.mount.as_deref())?)?;
        if let Some(term) = self.set {
            store(&cluster, term)?;
        }
        let term = LeaseTerm::of_cluster(&with_retries(|| cluster.map.members())?);
        ensure!(
            self.set.is_none_or(|it| it == term),
            "another command has changed the map meanwhile; run this one again"
        );
        let seconds = term.duration().as_secs_f64();
        print_with(
            &format!("The lease term is {seconds} s."),
            serde_json::json!({ "seconds": seconds }),
        );
        Ok(())
    }
}

fn store(cluster: &Cluster, term: LeaseTerm) -> Result<()> {
    // The last change may be in the entry of a node that has been forgotten.
    let members = with_retries(|| cluster.map.members())?;
    let last = members.iter().filter_map(|it| it.lease_term).max();
    let change = LeaseTermChange { serial: last.map_or(1, |it| it.serial.saturating_add(1)), term };
    let own = members.iter().find(|it| it.node == cluster.config.node);
    let own = own.context("the map has no entry for this node; run the command on another")?;
    store_member(&*cluster.map, Some(own), Member { lease_term: Some(change), ..own.clone() })
}

#[test]
fn a_term_is_given_in_seconds_or_milliseconds() {
    for text in ["1.5", "1.5s", "1500ms", "1.5 s"] {
        assert_eq!(parse(text), LeaseTerm::try_from(1500), "{text}");
    }
    for text in ["", "s", "0", "-1", "999ms", "3.1", "1000", "1m", "NaN", "inf"] {
        assert!(parse(text).is_err(), "{text}");
    }
}
