//! Changing which nodes hold the copies of a volume, by joint consensus.

mod consult;
pub(crate) mod decommission;
pub(crate) mod fill_in;
pub(crate) mod lineage;
pub(crate) mod replace;
pub(crate) mod thin;
pub(crate) mod versions;
