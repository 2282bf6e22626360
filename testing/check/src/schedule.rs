//! The fault schedule: which faults are injected, in which combinations and for how long, all
//! derived from the seed.
//!
//! Kinds of fault are drawn without replacement, so that each comes up equally often. A round stays
//! within the fault model: at most one of its faults loses a disk.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use emberfs_types::LEASE_TERM;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Kind {
    /// A daemon is killed, and starts again with the same disk
    Kill,
    /// A daemon is frozen
    Freeze,
    /// A daemon is killed, and the unflushed part of its journal is corrupted
    PowerLoss,
    /// A daemon is killed, and restarts with an older copy of its disk
    OldDisk,
    /// A daemon is killed, and starts again with an empty disk
    EmptyDisk,
    /// Every node loses power at once
    Blackout,
    /// Every node loses power at once, and one restarts with an empty disk
    BlackoutEmptyDisk,
    /// A node is cut off from all others
    Cut,
    /// A node's incoming traffic is dropped
    Deaf,
    /// A node's outgoing traffic is dropped
    Mute,
    /// One link is cut, in one direction or both
    CutLink,
    /// Each flush of a journal takes tens of milliseconds
    SlowDisk,
    /// Each flush of a journal takes longer than a lease
    HungDisk,
    /// Digestion is throttled during a burst of writes
    LaggingDigestion,
    /// One disk of a healthy cluster is full, and no call may fail
    FullDisk,
    /// One disk of a healthy cluster is very slow during a burst of writes, and no call may fail
    CrawlingDisk,
    /// Any number of disks are each full or very slow
    SickDisks,
    /// Blocks are damaged on every node: permanently on two, and temporarily on the others
    DamagedSegments,
    /// Every node is killed, and restarts with a damaged index
    DamagedIndexes,
    /// Every node is killed, and restarts with different records damaged in its journal
    DamagedJournals,
    /// All nodes, or all but one, restart with empty disks, and later with their own again
    MissingDisks,
    /// Volumes are handed from node to node
    Moves,
}

impl Kind {
    pub const fn loses_disk(self) -> bool {
        matches!(self, Self::OldDisk | Self::EmptyDisk | Self::BlackoutEmptyDisk)
    }

    /// Whether it has a round to itself, which begins with a healthy cluster.
    pub const fn is_solitary(self) -> bool {
        matches!(self, Self::FullDisk | Self::CrawlingDisk) || self.damages_several()
    }

    /// Whether it harms several copies at once. All must heal before the next round.
    pub const fn damages_several(self) -> bool {
        matches!(
            self,
            Self::DamagedSegments
                | Self::DamagedIndexes
                | Self::DamagedJournals
                | Self::MissingDisks
        )
    }

    /// How many of `nodes` daemons it stops. No two faults of a round stop the same.
    pub const fn stops(self, nodes: usize) -> usize {
        match self {
            Self::Kill | Self::Freeze | Self::PowerLoss | Self::OldDisk | Self::EmptyDisk => 1,
            Self::Blackout | Self::BlackoutEmptyDisk => nodes,
            _ => 0,
        }
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// One fault, from when it is done until it is undone.
#[derive(Clone, Copy, Debug)]
pub struct TimedFault {
    pub kind: Kind,
    /// From the start of its round.
    pub after: Duration,
    pub lasts: Duration,
    /// Decides its details.
    pub seed: u64,
}

/// Faults that overlap.
pub type Round = Vec<TimedFault>;

/// Deals each kind `repeats` times, into rounds of up to `at_once`.
pub fn deal(seed: u64, kinds: &[Kind], repeats: usize, at_once: usize, nodes: usize) -> Vec<Round> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut deck = kinds.repeat(repeats);
    deck.shuffle(&mut rng);
    let mut rounds = Vec::new();
    while !deck.is_empty() {
        let mut round = Round::new();
        for _ in 0..rng.random_range(1..=at_once) {
            let Some(card) = deck.iter().position(|&kind| fits(&round, kind, nodes)) else { break };
            let kind = deck.remove(card);
            let after = if round.is_empty() { 0.0 } else { rng.random_range(0.0..3.0) };
            let lasts = match rng.random_range(0..10) {
                _ if kind.stops(nodes) == nodes => rng.random_range(0.0..1.0),
                _ if matches!(kind, Kind::DamagedIndexes | Kind::DamagedJournals) => 0.0,
                // Long enough for a journal to fill, and then for a call to meet its deadline.
                _ if kind.is_solitary() => 8.0,
                0 | 1 => rng.random_range(0.0..2.0),
                // The lease runs out just as the fault is undone.
                2 | 3 => LEASE_TERM.as_secs_f64() + rng.random_range(-0.3..0.3),
                _ => rng.random_range(5.0..6.5),
            };
            let [after, lasts] = [after, lasts].map(Duration::from_secs_f64);
            round.push(TimedFault { kind, after, lasts, seed: rng.random() });
        }
        rounds.push(round);
    }
    rounds
}

fn fits(round: &Round, kind: Kind, nodes: usize) -> bool {
    let kinds = || round.iter().map(|timed_fault| timed_fault.kind).chain([kind]);
    (round.is_empty() || !kinds().any(Kind::is_solitary))
        && kinds().filter(|kind| kind.loses_disk()).count() <= 1
        && kinds().map(|kind| kind.stops(nodes)).sum::<usize>() <= nodes
}
