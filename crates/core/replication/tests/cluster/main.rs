//! Replicators joined in virtual time, over a network, disks and a map that can all misbehave.
//!
//! `world` runs them and `oracle` watches every step, so each test also checks that nothing
//! committed is lost or changed, and that no two leases overlap.

mod disk;
mod oracle;
mod random;
mod scenarios;
mod world;

/// The cluster version at which nodes start. `unfinalized.rs` runs the same tests at the oldest.
const VERSION: emberfs_types::Version = emberfs_types::Version::NEWEST;
