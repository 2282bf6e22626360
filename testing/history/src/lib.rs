//! A black-box history checker for a file system, with the workload that produces the history.
//!
//! A [`Client`] decides what one process does next, in POSIX terms. A driver executes each
//! [`Step`], on a real mount or in the simulator, and records the result in a [`History`].
//! [`check()`] then checks the history against each [`Rule`].
//!
//! A driver has three jobs:
//!
//! 1. Run [`Client::preparer`] once, to create the files of the [`Plan`].
//! 2. Run [`Client::worker`]s on every node, one process each, while it injects [`Fault`]s.
//! 3. Heal everything, and run a [`Client::auditor`] on every node to read it all back.
//!
//! Every write stores a unique [`Stamp`], so each read shows exactly which write it saw. That makes
//! the check a few sorts and scans, and not a search.

#![forbid(unsafe_code)]

mod check;
mod client;
mod plan;
mod record;
mod step;
mod violation;

pub use check::{Outage, check, needless_errors};
pub use client::Client;
pub use plan::Plan;
pub use record::{Fault, FaultKind, History, Nanos, Operation, Process};
pub use step::{Action, Cell, File, Folder, LockKind, Outcome, Place, Stamp, Step};
pub use violation::{Report, Rule, Violation};
