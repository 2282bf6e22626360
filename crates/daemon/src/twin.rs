//! Keeps a replaced server from starting beside its replacement, if both have the node's files and name.
//! The peers would take the two for one copy, and each could then complete a different quorum.

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_map::KnownEntries;
use emberfs_net::{Querier, Tls};

use crate::Error;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Where the node keeps the cluster's members.
pub fn members_file(config: &Config) -> PathBuf {
    config.data_dir.join("nodes.json")
}

/// Fails if this node answers at its address. It must not be listening yet.
pub fn expect_none(config: &Config, tls: Option<Tls>) -> Result<(), Error> {
    let (node, members) = (config.node, members_file(config));
    let querier = Querier { cluster: config.qualified_name(), node, tls };
    let (sender, found) = mpsc::channel();
    // The thread is not joined, because neither a read of the disk nor a name lookup has a timeout.
    thread::spawn(move || {
        let Some(address) = KnownEntries::address_in(&members, node) else { return };
        let answer = querier.ask(node, &address, TIMEOUT).unwrap_or_default();
        if serde_json::from_slice::<serde_json::Value>(&answer).is_ok() {
            _ = sender.send(address);
        }
    });
    found.recv_timeout(TIMEOUT).map_or(Ok(()), |address| Err(Error::Replaced(address)))
}
