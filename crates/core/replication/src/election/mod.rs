//! Choosing a primary: the volume lease that heartbeats renew (R7), the pre-vote and vote that
//! follow its expiry (R12), and planned handover.

pub(crate) mod handover;
pub(crate) mod heartbeat;
pub(crate) mod pre_vote;
pub(crate) mod vote;
