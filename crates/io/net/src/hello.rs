//! The hello: the first bytes that each side sends on a connection, inside TLS if that is on.
//!
//! ```text
//! ┌───────────┬─────────────┬──────────┬────────┬──────────┬─────────────────────────┐
//! │ magic (8) │ version (1) │ from (4) │ to (4) │ link (1) │ cluster (63, NUL-padded)│
//! └───────────┴─────────────┴──────────┴────────┴──────────┴─────────────────────────┘
//! ```
//!
//! The cluster is given by its [qualified name](emberfs_types::ClusterId::qualify).
//! The link field is twice the endpoint's number, plus the lane's, or 255 for a query. The version is
//! the sender's cluster version, which the receiver must support. It is checked before the rest has
//! arrived. A query's version is not checked, so that any release can ask any other for its status.

use emberfs_types::{NodeId, Version};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{ClusterVersion, Endpoint, Lane, VersionError};

const MAGIC: [u8; 8] = *b"emberfs\0";
const CLUSTER_MAX: usize = 63;
const QUERY_LINK: u8 = u8::MAX;
/// What every query has in place of a version.
const QUERY_VERSION: u8 = 0;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Layout {
    magic: [u8; 8],
    version: u8,
    from: U32,
    to: U32,
    link: u8,
    cluster: [u8; CLUSTER_MAX],
}

/// The size of a hello.
pub const HELLO_BYTES: usize = size_of::<Layout>();

/// Why a peer's hello is refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("it does not speak emberfs, or only one side uses TLS")]
    Protocol,
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error("it belongs to the cluster {0:?}")]
    Cluster(String),
    #[error("it wants node {0}: check `peers` on both sides")]
    Misdirected(NodeId),
    #[error("it is node {0}, which is not expected there: check `peers` on both sides")]
    Unexpected(NodeId),
    #[error("it claims to be node {0}, but its certificate does not say so")]
    Impostor(NodeId),
    #[error("it is node {0}, which has been forgotten, or is still given up in the map")]
    Barred(NodeId),
    #[error("it claims to be node {0}, with a certificate that has been revoked")]
    Revoked(NodeId),
}

/// The hello of a query that is sent to `to` with the credentials of `from`.
pub fn query_hello(cluster: &str, from: NodeId, to: NodeId) -> [u8; HELLO_BYTES] {
    let version = ClusterVersion::default();
    let sender =
        Identity { cluster: cluster.into(), node: from, endpoint: Endpoint::FIRST, version };
    let mut hello = sender.hello(to, Lane::Data);
    hello[std::mem::offset_of!(Layout, link)] = QUERY_LINK;
    hello[std::mem::offset_of!(Layout, version)] = QUERY_VERSION;
    hello
}

/// Who this node is.
pub struct Identity {
    pub cluster: String,
    pub node: NodeId,
    pub endpoint: Endpoint,
    pub version: ClusterVersion,
}

impl Identity {
    /// What this node says to `to`.
    pub fn hello(&self, to: NodeId, lane: Lane) -> [u8; HELLO_BYTES] {
        zerocopy::transmute!(Layout {
            magic: MAGIC,
            version: self.version.get().0,
            from: self.node.0.into(),
            to: to.0.into(),
            link: 2 * self.endpoint.number() as u8 + lane as u8,
            cluster: self.padded_cluster(),
        })
    }

    /// The node, endpoint and lane that the peer claims, or `None` while `heard` is incomplete.
    pub fn check_hello(&self, heard: &[u8]) -> Result<Option<(NodeId, Endpoint, Lane)>, Refusal> {
        if heard.iter().zip(MAGIC).any(|(&byte, magic)| byte != magic) {
            return Err(Refusal::Protocol);
        }
        match heard.get(MAGIC.len()) {
            Some(&QUERY_VERSION) if heard.len() < HELLO_BYTES => {}
            Some(&QUERY_VERSION) => return Err(Refusal::Protocol),
            Some(&version) => self.version.check_peer(Version(version))?,
            None => {}
        }
        let Ok(hello) = Layout::ref_from_bytes(heard) else { return Ok(None) };
        let (from, to) = (NodeId(hello.from.get()), NodeId(hello.to.get()));
        if hello.cluster != self.padded_cluster() {
            let name = String::from_utf8_lossy(&hello.cluster);
            return Err(Refusal::Cluster(name.trim_end_matches('\0').into()));
        }
        if to != self.node {
            return Err(Refusal::Misdirected(to));
        }
        if from == self.node {
            return Err(Refusal::Unexpected(from));
        }
        let endpoint =
            Endpoint::from_number(usize::from(hello.link / 2)).ok_or(Refusal::Protocol)?;
        Ok(Some((from, endpoint, Lane::ALL[usize::from(hello.link % 2)])))
    }

    /// The node that a query to this node claims to come from, if `heard` is such a query.
    pub fn querier(&self, heard: &[u8]) -> Option<NodeId> {
        let from = NodeId(Layout::ref_from_bytes(heard).ok()?.from.get());
        (heard == query_hello(&self.cluster, from, self.node)).then_some(from)
    }

    fn padded_cluster(&self) -> [u8; CLUSTER_MAX] {
        let mut padded = [0; CLUSTER_MAX];
        // If the qualified name is too long, the id at its end is the part to keep.
        let name = &self.cluster.as_bytes()[self.cluster.len().saturating_sub(CLUSTER_MAX)..];
        padded[..name.len()].copy_from_slice(name);
        padded
    }
}

#[test]
fn golden() {
    let version = ClusterVersion::new(Version(1), Version::SUPPORTED, |_| Ok(()));
    let node =
        Identity { cluster: "mail".into(), node: NodeId(2), endpoint: Endpoint::FIRST, version };
    let mut outbox = crate::frame::Outbox::default();
    outbox.push("message", Version(1), true).unwrap();
    let shards: Vec<_> =
        (0..20).map(|id| emberfs_types::ShardId::of(emberfs_types::VolumeId(id)).index()).collect();
    emberfs_golden::Golden::new("connection")
        .bytes("hello", node.hello(NodeId(3), Lane::Heartbeat))
        .bytes("query", query_hello("mail", NodeId(2), NodeId(3)))
        .bytes("frame", outbox.pending())
        .bytes("padding", &crate::frame::padding(true)[..16])
        .text("shards", &format!("{shards:?}"))
        .check();
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(cluster: &str, node: u32) -> Identity {
        let version = ClusterVersion::default();
        Identity { cluster: cluster.into(), node: NodeId(node), endpoint: Endpoint::FIRST, version }
    }

    #[test]
    fn an_unknown_version_is_refused_before_the_rest_arrives() {
        let unsupported = VersionError::Unsupported(Version(99), Version::SUPPORTED);
        assert_eq!(node("a", 1).check_hello(b"emberfs\0\x63"), Err(unsupported.into()));
    }

    #[test]
    fn a_peer_of_another_cluster_is_refused_even_if_the_names_are_the_same_and_long() {
        use emberfs_types::ClusterId;
        for name in ["mail".into(), "m".repeat(CLUSTER_MAX)] {
            let of = |id: Option<u64>, number| {
                node(&ClusterId::qualify(&name, id.map(ClusterId)), number)
            };
            let check = |id| of(Some(1), 1).check_hello(&of(id, 2).hello(NodeId(1), Lane::Data));
            assert!(check(Some(1)).is_ok());
            assert!(
                [None, Some(2)].map(check).iter().all(|it| matches!(it, Err(Refusal::Cluster(_))))
            );
        }
    }

    #[test]
    fn no_changed_hello_passes_for_the_original() {
        let (me, hello) = (node("a", 1), node("a", 2).hello(NodeId(1), Lane::Data));
        let verdict = Ok(Some((NodeId(2), Endpoint::FIRST, Lane::Data)));
        assert_eq!(me.check_hello(&hello), verdict);
        for at in 0..HELLO_BYTES {
            assert_eq!(me.check_hello(&hello[..at]), Ok(None));
            for flip in 1..=u8::MAX {
                let mut changed = hello;
                changed[at] ^= flip;
                // The same peer may be at any version that this build supports.
                let is_valid =
                    at == MAGIC.len() && Version::SUPPORTED.contains(&Version(changed[at]));
                assert_eq!(me.check_hello(&changed) == verdict, is_valid);
            }
        }
    }
}
