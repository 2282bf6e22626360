//! A mail site on one machine: a cluster, the volume `/mail`, and a Dovecot beside each node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};
use emberfs_harness::{Cluster, Port};

use crate::dovecot::{Peers, Settings};
use crate::server::make_homes;
use crate::{Cyrus, Dovecot, Format, Postfix, Way};

/// A running site. At first node 1 leads the mail.
pub struct Site {
    // In the order that they must stop.
    dovecots: Vec<Dovecot>,
    /// IMAP's and LMTP's, the same on each node's address.
    ports: [Port; 2],
    /// Set if users are routed.
    peers: Option<Peers>,
    /// Counts the servers that have been started, to give each a directory.
    started: AtomicU32,
    /// Further lines for the configuration of the Dovecots that are started.
    pub settings: &'static str,
    /// What it runs on.
    pub cluster: Cluster,
}

impl Site {
    /// Makes the volume. No Dovecot runs yet.
    pub fn on(cluster: Cluster) -> Result<Self> {
        let ports = [Port::reserve()?, Port::reserve()?];
        let started = AtomicU32::new(0);
        let site =
            Self { dovecots: Vec::new(), ports, peers: None, started, settings: "", cluster };
        make_homes(&site.homes(1))?;
        site.cluster.emberfs(&[&"volume", &"create", &site.homes(1)])?;
        site.cluster.wait_until_healthy()?;
        Ok(site)
    }

    /// The directory that holds each user's home, as a node has it.
    pub fn homes(&self, node: u32) -> PathBuf {
        self.cluster.mount(node).join("mail")
    }

    /// Where a node's Dovecot has its configuration.
    pub fn dovecot_dir(&self, node: u32) -> PathBuf {
        self.cluster.dir().join(format!("dovecot-{node}"))
    }

    /// Starts a Dovecot beside each node, with these ways in. Each serves whoever comes to it,
    /// unless users are `routed` to their primary.
    pub fn start_dovecots(&mut self, format: Format, ways: [Way; 3], routed: bool) -> Result<()> {
        let address = |node: u32, port: &Port| {
            SocketAddr::from(([127, 0, 1, node as u8], port.address().port()))
        };
        let hosts = self.cluster.nodes().map(|node| format!("{node}=127.0.1.{node}"));
        let hosts = hosts.collect::<Vec<_>>().join(",");
        self.peers = routed.then(|| Peers::new(self.cluster.dir())).transpose()?;
        let for_peers = self.peers.as_ref().map(Peers::settings).unwrap_or_default();
        for (node, way) in self.cluster.nodes().zip(ways) {
            let url = format!("http://{}/locate/mail/", self.cluster.http(node)?);
            let routing = format!("EMBERFS_LOCATE={url} EMBERFS_NODE={node} EMBERFS_HOSTS={hosts}");
            self.dovecots.push(Dovecot::start(&Settings {
                dir: self.dovecot_dir(node),
                homes: self.homes(node),
                format,
                preload: self.preload(way)?,
                imap: address(node, &self.ports[0]),
                lmtp: address(node, &self.ports[1]),
                routing: routed.then_some(routing),
                peer_port: self.peers.as_ref().map_or(0, Peers::port),
                switches_user: !routed,
                // Until one worker has ended well, the master takes deaths for a broken set-up and
                // backs off for up to a minute. On a real site one has; here the first visit ends one.
                overrides: format!(
                    "service lmtp {{\n  service_count = 1\n}}\n{for_peers}{}",
                    self.settings
                ),
            })?);
        }
        Ok(())
    }

    /// A node's Dovecot.
    pub fn dovecot(&self, node: u32) -> &Dovecot {
        &self.dovecots[node as usize - 1]
    }

    /// Starts a Postfix that delivers to Maildirs through a node.
    pub fn postfix(&self, node: u32, way: Way) -> Result<Postfix> {
        self.postfix_with(node, way, "")
    }

    /// The same, with further lines in its `main.cf`.
    pub fn postfix_with(&self, node: u32, way: Way, settings: &str) -> Result<Postfix> {
        Postfix::start(&self.new_dir(), &self.homes(node), self.preload(way)?.as_deref(), settings)
    }

    /// Starts an Exim or an OpenSMTPD that delivers to Maildirs through a node's mount.
    pub fn mta(&self, kind: crate::MtaKind, node: u32) -> Result<crate::Mta> {
        crate::Mta::start(kind, &self.new_dir(), &self.homes(node))
    }

    /// Starts a Cyrus under the library, whose store is shared with those of the other nodes.
    pub fn cyrus(&self, node: u32) -> Result<Cyrus> {
        Cyrus::start(&self.new_dir(), &self.homes(node), &self.cluster.preload()?)
    }

    /// What the Dovecots have logged that `choose` picks out.
    pub fn logged(&self, choose: impl Fn(&Dovecot) -> Vec<String>) -> Vec<String> {
        let lines = |node| {
            choose(self.dovecot(node)).into_iter().map(move |line| format!("node {node}: {line}"))
        };
        self.cluster.nodes().flat_map(lines).collect()
    }

    /// Fails unless so many deliveries on a node took this way in. Dovecot works just as well if
    /// the library never reaches its workers, so nothing else would show that.
    pub fn check_way(&self, node: u32, way: Way, deliveries: usize) -> Result<()> {
        /// A delivery makes about twice as many.
        const CALLS_MIN: u64 = 30;
        let served = self.cluster.served_by_library(node)?;
        let is_right = match way {
            Way::Mount => served == 0,
            Way::Library => served >= CALLS_MIN * deliveries.max(1) as u64,
        };
        ensure!(
            is_right,
            "node {node} took {deliveries} deliveries through the {way}, and its library served \
             {served} calls"
        );
        Ok(())
    }

    fn new_dir(&self) -> PathBuf {
        self.cluster.dir().join(format!("server-{}", self.started.fetch_add(1, Relaxed)))
    }

    fn preload(&self, way: Way) -> Result<Option<PathBuf>> {
        (way == Way::Library).then(|| self.cluster.preload()).transpose()
    }
}
