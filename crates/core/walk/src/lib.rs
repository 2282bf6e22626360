//! Makes a system call on a path as the kernel would, with one lookup for each component and no round
//! trip to the process. The library's server and the simulator run this same code.
//!
//! Invariants:
//! - *A change is a walk's last step*, because a walk cannot decline after it has changed something.
//! - *Any doubtful call is declined*, and the process then makes it through the kernel. So is any call
//!   that fails a permission check, because only the kernel knows every way to grant permission.

#![forbid(unsafe_code)]

mod calls;
mod dentries;
mod directories;
mod walk;
mod walker;

pub use calls::{PathOp, Place};
pub use dentries::Dentries;
pub use directories::{Directories, PAGE};
pub use walk::{Conclusion, Progress, Rights, Shortcut, Walk};
