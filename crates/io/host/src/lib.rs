//! The machine that a node runs on: its clock, a command's output, and the processes that call the file system.
//!
//! The mount and the library's server both build on this crate, so that they give one name to each
//! process and each open file. Nothing here but [`ancestry::birth`] waits for a process, which may itself be waiting for the node.

pub mod ancestry;
mod bulk_processors;
mod clock;
pub mod console;
mod fail_stop;
mod giving_way;
mod handles;
mod idle_processors;
mod origin;
mod pauses;
mod proc_status;
mod processes;
mod requirements;
mod sys;
mod threads;

pub use bulk_processors::{BulkProcessors, BulkWork, keep_to_bulk_processors, on_bulk_processors};
pub use clock::now;
pub use fail_stop::FailStop;
pub use giving_way::{give_way, give_way_even_if_busy, set_callers_yield};
pub use handles::Handles;
pub use idle_processors::{IdleProcessors, Idleness};
pub use origin::Origin;
pub use pauses::PauseCount;
pub use proc_status::ProcStatus;
pub use processes::{
    Processes, grow_descriptor_table, is_alive, observe, pid, raise_descriptor_limit,
};
pub use requirements::{Unsupported, check_kernel, check_privileges, is_uring_disabled};
pub use sys::{lower_priority, set_time_slice};
pub use threads::ThreadState;
