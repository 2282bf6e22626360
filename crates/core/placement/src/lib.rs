//! Placement: decides which nodes should hold each volume's copies, and the steps that move them
//! there. It has no I/O and no clock.
//!
//! | | decides | runs |
//! | --- | --- | --- |
//! | [`Fleet`] | which node suits a copy | everywhere, from the map's members alone |
//! | [`Planner`] | what to repair, lend, separate or evacuate next | on each node, for the volumes that it leads |
//! | [`Leveler`] | which primaries to hand over | on each node, with its peers |
//! | [`rebalance`] | an even spread of everything | in the operator's command |
//!
//! Safety does not depend on this crate. Each decision is an order to a volume's primary, which
//! replaces a copy only once the new one has caught up, and which may refuse.

#![forbid(unsafe_code)]

mod balance;
mod fleet;
mod leveler;
mod planner;
mod probes;

pub use balance::{Step, Target, Weights, rebalance};
pub use fleet::Fleet;
pub use leveler::Leveler;
pub use planner::{Order, Planner, successor};

/// How many copies a volume has, and so the fewest nodes in a cluster.
pub const COPIES: usize = 3;
