//! Changing which nodes hold the copies of a volume, by joint consensus.

pub(crate) mod decommission;
pub(crate) mod replace;
pub(crate) mod versions;
