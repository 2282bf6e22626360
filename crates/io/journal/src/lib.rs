//! What a node keeps in files that it uses like memory: the journal and the recovery table.
//!
//! [`Log`] is the journal's logic, and does no I/O but through a [`Medium`]. A node runs it as a
//! [`FileJournal`], which adds a file, a lock for the shards that share it, and the
//! thread that flushes it. The simulator runs the same
//! code on a [`SimMedium`], which loses unflushed pages.
//!
//! What is assumed of a disk: a flush that succeeds makes its pages durable, and writing one page
//! never harms another. A page that is written but not yet flushed may come back as anything.

mod aio;
mod file;
mod format;
mod live;
mod log;
mod mapping;
mod medium;
mod recover;
mod recovery_table;
mod salvage;
mod shared;

pub use file::{FlushMethod, Options, lose_unflushed};
pub use format::PAGE;
pub use log::{Flush, Log};
pub use medium::{Medium, SimMedium};
pub use recover::{Damaged, OpenError, Recovery};
pub use recovery_table::{MappedRecoveryTable, MemoryRecoveryTable};
pub use salvage::{RecordPlace, damage_records, record_places};
pub use shared::FileJournal;
