//! Asks many nodes for their [`Summary`] at once, so that dead nodes cost one timeout in all.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result};
use emberfs_admin::redundancy::Redundancy;
use emberfs_admin::summary::Summary;
use emberfs_admin::{Config, load_tls};
use emberfs_net::Querier;
use emberfs_types::{ClusterId, Member, MemberState, NodeId, ThinSeat, VolumeId, VolumeSpace};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::keys::Issuer;

/// Long enough for one lost packet of a connection attempt, which is repeated after a second.
const TIMEOUT: Duration = Duration::from_millis(1400);
/// The survey goes on past [`TIMEOUT`] until no answer has come for this long, because a busy machine
/// may itself need seconds for a thousand TLS handshakes.
const QUIET: Duration = Duration::from_millis(500);
/// How long a thread waits for its node at each step, whether or not the survey still waits for it.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits for most of the nodes' names to be looked up. A silent name server costs each lookup 5 s.
const LOOKUP_MAX: Duration = Duration::from_secs(20);
/// Each node that is being asked takes a thread and a descriptor.
const AT_ONCE: usize = 2048;
const STACK_SIZE: usize = 256 << 10;
/// How many surveys must [show a cut](Survey::shows_cut). Two nodes have time to connect meanwhile.
pub const SURVEYS_OF_CUT: usize = 10;

/// Each node's summary, or the reason why it gave none. Forgotten nodes are not asked.
pub struct Survey(BTreeMap<NodeId, Result<Summary, String>>);

impl Survey {
    /// Asks with the credentials of this server's node.
    pub fn take(config: &Config, members: &[Member]) -> Result<Self> {
        let (cluster, node) = (config.qualified_name(), config.node);
        Self::take_as(Querier { cluster, node, tls: load_tls(config)? }, members)
    }

    /// Asks from the administrator's machine.
    pub fn take_as_authority(issuer: &Issuer, members: &[Member]) -> Result<Self> {
        let cluster = ClusterId::qualify(&issuer.spec.cluster, issuer.spec.cluster_id);
        let mut querier = issuer.authority.querier(&cluster)?;
        querier.tls.iter_mut().for_each(|tls| _ = tls.offer_revocations(&issuer.revocations.pem));
        Self::take_as(querier, members)
    }

    pub fn take_as(querier: Querier, members: &[Member]) -> Result<Self> {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
        let querier = Arc::new(querier);
        let members: Vec<_> =
            members.iter().filter(|member| member.state != MemberState::Forgotten).collect();
        let mut found: BTreeMap<_, _> = members.iter().map(|it| (it.node, Err(late()))).collect();
        for batch in members.chunks(AT_ONCE) {
            let ((sender, answers), (looked, lookups)) = (mpsc::channel(), mpsc::channel());
            for &member in batch {
                let (querier, sender, member) = (querier.clone(), sender.clone(), member.clone());
                let looked = looked.clone();
                let look_up_and_ask = move || {
                    let addresses = member.address.to_socket_addrs().map(Vec::from_iter);
                    _ = looked.send(());
                    _ = sender.send((member.node, ask(&querier, member.node, addresses)));
                };
                // The thread is not joined, because a name lookup has no timeout.
                thread::Builder::new()
                    .stack_size(STACK_SIZE)
                    .spawn(look_up_and_ask)
                    .context("cannot start a thread for each node; raise `ulimit -u`")?;
            }
            drop(sender);
            let end = Instant::now() + LOOKUP_MAX;
            for _ in 0..batch.len().div_ceil(2) {
                _ = lookups.recv_timeout(end.saturating_duration_since(Instant::now()));
            }
            let began = Instant::now();
            // The handshakes advance together, so on a busy machine even the first ends late.
            found.extend(answers.recv_timeout(3 * TIMEOUT).ok());
            let left = || TIMEOUT.saturating_sub(began.elapsed()).max(QUIET);
            found.extend(std::iter::from_fn(|| answers.recv_timeout(left()).ok()));
        }
        Ok(Self(found))
    }

    /// A node's summary, or why there is none. `None` if the node was not asked.
    pub fn of(&self, node: NodeId) -> Option<&Result<Summary, String>> {
        self.0.get(&node)
    }

    /// The nodes that answered.
    pub fn answers(&self) -> impl Iterator<Item = (NodeId, &Summary)> {
        self.0.iter().filter_map(|(&node, answer)| Some((node, answer.as_ref().ok()?)))
    }

    /// The nodes that were asked, and did not answer.
    pub fn silent(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter_map(|(&node, answer)| answer.is_err().then_some(node))
    }

    /// Whether one of two nodes reports that the other has not answered the probe of an earlier survey.
    pub fn shows_cut(&self, one: NodeId, two: NodeId) -> bool {
        let misses =
            |node, peer| matches!(self.of(node), Some(Ok(it)) if it.silent_peers.contains(&peer));
        misses(one, two) || misses(two, one)
    }

    /// The silent nodes that were not merely late. They are down or revoked, or another has their address.
    pub fn refused(&self) -> impl Iterator<Item = NodeId> {
        self.silent().filter(|node| self.0[node].as_ref().is_err_and(|why| *why != late()))
    }

    /// The nodes that have no room for new data.
    pub fn full_disks(&self) -> BTreeSet<NodeId> {
        self.answers().filter(|it| it.1.disk_full).map(|it| it.0).collect()
    }

    /// The volumes that some node serves, with that node and the volume's usage.
    pub fn served(&self) -> BTreeMap<VolumeId, (NodeId, Option<VolumeSpace>)> {
        let by_node = self.answers().map(|(node, summary)| {
            summary.serves.iter().map(move |&(volume, space)| (volume, (node, space)))
        });
        by_node.flatten().collect()
    }

    /// What the answers say of each volume's copies.
    pub fn redundancy(&self) -> Redundancy {
        Redundancy::new(self.answers())
    }

    /// The seats that thin copies have, in the volumes whose primaries have answered.
    pub fn thin_seats(&self) -> BTreeMap<VolumeId, ThinSeat> {
        self.answers().flat_map(|(_, summary)| summary.thin_seats.iter().copied()).collect()
    }
}

fn ask(
    querier: &Querier,
    node: NodeId,
    addresses: io::Result<Vec<SocketAddr>>,
) -> Result<Summary, String> {
    const REFUSED: &str = "it closed the connection without an answer, and its log may say why";
    match addresses.and_then(|it| querier.ask(node, &it[..], STEP_TIMEOUT)) {
        Ok(answer) => serde_json::from_slice(&answer).map_err(|_| REFUSED.into()),
        Err(error) => Err(match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => late(),
            io::ErrorKind::UnexpectedEof => REFUSED.into(),
            _ => error.to_string(),
        }),
    }
}

fn late() -> String {
    format!("no answer within {TIMEOUT:?}")
}
