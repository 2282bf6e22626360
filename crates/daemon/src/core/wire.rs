//! The messages that nodes send to each other.

use emberfs_engine::Message;
use emberfs_placement::Step;
use emberfs_rocks::{ScrubRequest, ScrubResult};
use emberfs_types::{NodeId, VolumeId};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub enum Wire {
    /// For the shard whose link it comes by.
    Engine(Message),
    /// For the shard with this number. All shards' heartbeats take the first shard's link.
    Heartbeat(u8, Message),
    Control(Control),
}

/// A message between the coordinators of two nodes.
#[derive(Serialize, Deserialize)]
pub enum Control {
    /// An operator's request, passed on to the volume's primary.
    Step(VolumeId, Step),
    /// An operator's request, passed on to a node that it concerns.
    GiveUp(NodeId),
    /// Asks whether the receiver is in contact with this node, which may be about to be given up.
    Missing(NodeId),
    /// Replies that the sender is in contact with this node.
    Heard(NodeId),
    /// Asks a volume's primary to choose the position of a scrub.
    BeginScrub(ScrubRequest),
    /// Has a copy take a scrub, and report to this node.
    TakeScrub(ScrubRequest, NodeId),
    /// What a copy has found in the scrub with this id.
    Found(u64, ScrubResult),
    /// For the backup service.
    Backup(Box<emberfs_admin::backup::Message>),
    /// Only brings the receiver the sender's cluster version, as every message does.
    Finalized,
    /// The operator's order to remove a volume, with its nonce if the sender knows one. Version 2.
    Remove(VolumeId, Option<u64>),
    /// Replies that the sender has taken that order.
    Removed(VolumeId),
    /// The number of the sender's list of revocations, and how many certificates it has. Version 2.
    HasRevocations(u64, u64),
    /// Asks for that list. Version 2.
    WantsRevocations,
    /// The list, as the authority has signed it. Version 2.
    Revocations(Vec<u8>),
    /// Asks whether the receiver has put back in the map all that it knew better. Version 2.
    CheckMap,
    /// Replies that the sender has. Version 2.
    CheckedMap,
    /// Asks the receiver to repeat the order to remove this volume, if it has had one. Version 2.
    WantsRemoval(VolumeId),
    /// Replies that the sender has had none. Version 2.
    HasNoRemoval(VolumeId),
    /// Repeats an earlier order, which holds only for the volume with this nonce. Version 2.
    HasRemoval(VolumeId, u64),
    /// The sender leads this many volumes, and asks for one more if the receiver can spare it. Version 3.
    WantsVolume(u32),
    /// Asks for the largest directories of a copy. Version 3.
    WantsUsage(emberfs_admin::usage::Query),
    /// Replies to the query with this id. Version 3.
    Usage(u64, emberfs_admin::usage::Progress),
    /// Asks which of these nodes are no longer given up. Version 4.
    WantsWithdrawals(Vec<NodeId>),
    /// Replies with those nodes, and the versions of their entries in the map. Version 4.
    Withdrawals(Vec<(NodeId, u32)>),
    /// An operator has chosen the receiver to lead this volume. Version 5.
    Chosen(VolumeId),
    /// Asks for a page of a list from a copy's index. The reply is [`Self::Usage`]. Version 5.
    WantsPage(emberfs_admin::usage::PageQuery),
    /// Precedes [`Self::Heard`] if the sender has been asked about itself, and has no room for a copy. Version 6.
    NoRoom,
}

#[test]
fn golden() {
    use emberfs_types::{IO_MAX, LEASE_TERM, RECORD_MAX};
    emberfs_golden::Golden::new("wire")
        .postcard::<Wire>("message")
        // A plain heartbeat states no term, so a node that assumed a longer one would outlive its lease.
        .text("lease term", &format!("{LEASE_TERM:?}"))
        .text("limits", &format!("{:?}", [IO_MAX, RECORD_MAX, emberfs_net::FRAME_MAX]))
        .check();
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Mutates whatever has decoded so far, and so works its way into the deepest variants.
    #[test]
    fn no_bytes_make_the_decoder_panic_or_yield_more_than_they_hold() {
        let mut rng = SmallRng::seed_from_u64(1);
        let mut corpus = vec![vec![0; 160]];
        for _ in 0..500_000 {
            let mut bytes = corpus[rng.random_range(0..corpus.len())].clone();
            for _ in 0..rng.random_range(1..4) {
                let at = rng.random_range(0..64);
                match rng.random_range(0..8) {
                    0 => bytes[at..at + 8].fill(0xff),
                    1 => bytes[at] = rng.random(),
                    _ => bytes[at] = rng.random_range(0..16),
                }
            }
            if let Ok((wire, rest)) = postcard::take_from_bytes::<Wire>(&bytes) {
                let used = bytes.len() - rest.len();
                assert!(postcard::to_stdvec(&wire).unwrap().len() <= used);
                if matches!(wire, Wire::Engine(_)) {
                    bytes[used..].fill(0);
                    corpus.push(bytes);
                }
            }
        }
        assert!(corpus.len() > 10_000, "only {} inputs decoded", corpus.len());
    }
}
