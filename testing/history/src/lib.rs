//! Catches a file system giving a wrong answer, knowing nothing of how it is built.
//!
//! A [`Client`] decides what one process does next, in POSIX's terms. A driver makes each [`Step`],
//! on a real mount or in the simulator, and notes what came of it in a [`History`]. [`check()`] then
//! holds the history against each [`Rule`].
//!
//! A driver's whole job:
//!
//! 1. Run [`Client::preparer`] once, to make the files of the [`Plan`].
//! 2. Run [`Client::worker`]s on every node, one process each, while it injects [`Fault`]s.
//! 3. Heal everything, and run a [`Client::auditor`] on every node to read it all back.
//!
//! Every write stores a [`Stamp`] that no other write does, so each read says exactly which write
//! it saw. That makes the check a few sorts and sweeps rather than a search.

#![forbid(unsafe_code)]

mod check;
mod client;
mod plan;
mod record;
mod step;
mod violation;

pub use check::check;
pub use client::Client;
pub use plan::Plan;
pub use record::{Fault, FaultKind, History, Nanos, Operation, Process};
pub use step::{Action, Cell, File, Folder, LockKind, Outcome, Place, Stamp, Step};
pub use violation::{Report, Rule, Violation};
