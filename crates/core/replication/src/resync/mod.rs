//! Bringing a copy up to date after a restart or a long absence (R13, R14).

pub(crate) mod backfill;
pub(crate) mod export;
pub(crate) mod import;
pub(crate) mod joining;
pub(crate) mod pacer;
pub(crate) mod recovery;
mod resends;
pub(crate) mod rounds;
