//! What each node takes for the cluster's lease term.

use emberfs_types::{LeaseTerm, NodeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::event_queue::Time;

/// The lease terms of a run.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum LeaseTerms {
    /// The default term.
    #[default]
    Longest,
    /// One second.
    Shortest,
    /// Each node keeps changing its term by itself, which is worse than any late news of a change.
    Changing,
}

impl LeaseTerms {
    pub(crate) fn at(self, seed: u64, node: NodeId, now: Time) -> LeaseTerm {
        match self {
            Self::Longest => LeaseTerm::LONGEST,
            Self::Shortest => LeaseTerm::SHORTEST,
            Self::Changing => {
                let period = now.as_millis() as u64 / [70, 900, 4000][(seed % 3) as usize];
                let mut rng = SmallRng::seed_from_u64(seed << 32 ^ period << 8 ^ u64::from(node.0));
                // Half of these are out of range, and give the extremes.
                let [least, most] = [LeaseTerm::SHORTEST, LeaseTerm::LONGEST].map(u16::from);
                rng.random_range(0..4000u16).clamp(least, most).try_into().expect("it is in range")
            }
        }
    }
}
