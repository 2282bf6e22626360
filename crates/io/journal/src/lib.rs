//! A node's journal (its write-ahead log) and its recovery table. Both are files that the node
//! accesses as memory.
//!
//! [`Log`] is the journal's logic, and does all its I/O through a [`Medium`]. A node runs it as a
//! [`FileJournal`], which adds a file, a lock for the shards that share it, and the thread that
//! flushes it. The simulator runs the same code on a [`SimMedium`], which loses unflushed pages.
//!
//! We assume two things of a disk: a successful flush makes its pages durable, and writing one page
//! never harms another. After a crash, a page that was written but not flushed may contain
//! anything.

mod aio;
mod faults;
mod file;
mod format;
mod geometry;
mod live;
mod log;
mod mapping;
mod medium;
mod mirror;
mod recover;
mod recovery_table;
mod restart_proof;
mod salvage;
mod shared;
mod sim;
mod submission;

pub use faults::{RecordPlace, damage_records, lose_unflushed, record_places};
pub use file::{FlushMethod, Options};
pub use format::PAGE;
pub use log::{Flush, Log, Run};
pub use medium::Medium;
pub use recover::{Damaged, OpenError, Recovery, read_journal};
pub use recovery_table::MappedRecoveryTable;
pub use restart_proof::RestartProof;
pub use shared::FileJournal;
pub use sim::{MemoryRecoveryTable, SimMedium};
