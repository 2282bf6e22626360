//! Log replication: the primary ships records, replicas flush and acknowledge them, and a record is
//! committed once two of the three copies have flushed it (R1).

pub(crate) mod ack_time;
pub(crate) mod backpressure;
pub(crate) mod bypass;
pub(crate) mod group_commit;
pub(crate) mod primary;
pub(crate) mod replica;
pub(crate) mod ship;
pub(crate) mod trailing;
pub(crate) mod transit;
pub(crate) mod two_sites;
