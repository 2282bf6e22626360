//! Choosing a primary: the volume lease that heartbeats renew (R7), the election (R12), and planned
//! handover.
//!
//! The pre-vote starts one second before a replica's lease promise expires, and only the vote waits
//! for the expiry. `VolumeCopy::advance` in `copy.rs` drives both. Between them the winner of the
//! pre-vote claims an epoch in the map, and `adopt` in `map.rs` makes it a candidate once the map
//! shows that claim.

pub(crate) mod confirmation;
pub(crate) mod early_release;
pub(crate) mod give_up;
pub(crate) mod handover;
pub(crate) mod heartbeat;
pub(crate) mod incarnations;
pub(crate) mod interim;
pub(crate) mod pre_vote;
pub(crate) mod short_term;
pub(crate) mod thin;
pub(crate) mod vote;
