//! What the kernel says of a caller, which the mount passes to the library's server.

use emberfs_types::LockOwner;

/// What a request says beyond its [`Call`](emberfs_types::Call).
#[derive(Clone, Copy, Debug)]
pub struct Origin {
    /// The calling thread.
    pub thread: u32,
    /// For a request that opens a file, the access that the descriptor will have.
    pub access: u8,
    /// The caller's name as an owner of `fcntl` locks, which comes with a read, a write and a close.
    pub lock_owner: Option<LockOwner>,
}
