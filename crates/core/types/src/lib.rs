//! The types that the crates of emberfs share: identifiers, file system calls, the records that
//! those calls become, and the traits through which the pure core reaches storage.
//!
//! Nothing here does I/O, reads a clock or holds protocol state.

#![forbid(unsafe_code)]

mod call;
mod capabilities;
pub mod descent;
mod eio;
mod errno;
mod id;
mod inode;
mod junction;
mod lease_term;
mod map;
mod membership;
mod offsets;
pub mod planted;
mod quota;
mod record;
mod standby;
mod storage;
pub mod text;
mod time;
mod timing;
mod trash;
mod version;
mod watch;
mod xattrs;

pub use call::*;
pub use capabilities::{Capability, IdRange};
pub use eio::EioCause;
pub use errno::*;
pub use id::*;
pub use inode::*;
pub use junction::*;
pub use lease_term::*;
pub use map::*;
pub use membership::*;
pub use offsets::{Cookie, with_dots};
pub use quota::{Quota, Usage, VolumeSpace};
pub use record::*;
pub use standby::{Standby, StandbyOp};
pub use storage::*;
pub use time::*;
pub use timing::*;
pub use trash::{Removal, Trash, TrashMark, TrashOp, erasure_tag};
pub use version::{Undecodable, Version, take_or_default};
pub use watch::{Place, Subject, WatchEvent, WatchStart};
pub use xattrs::*;
