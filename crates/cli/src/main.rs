//! The `emberfs` command.

use emberfs_alloc::ThreadCached;
use mimalloc::MiMalloc;

/// Records are made on the engine thread and freed on others, at hundreds of megabytes a second.
/// The C library's allocator gives that memory back to the kernel, and the engine thread then
/// faults it in again.
///
/// It replaces `malloc` too, for RocksDB. The C library keeps a freed block for the thread that made
/// it, so each thread that fills the block cache came to hold much of a cache's worth.
#[global_allocator]
#[expect(unsafe_code, reason = "the threads' caches belong to one allocator")]
// SAFETY: there is no other instance.
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

fn main() -> std::process::ExitCode {
    emberfs::main()
}
