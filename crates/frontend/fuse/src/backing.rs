//! Has the kernel refuse `mmap`, which makes no request that the daemon could refuse.
//!
//! A file that is opened both for direct I/O and for passthrough uses its *backing file* only for
//! mappings. So all files get one backing file, which cannot be mapped, and `mmap` gives `ENODEV`.
//!
//! The kernel opens the backing file with the caller's flags, and no such file accepts `O_DIRECT`. It also
//! fails an open without a backing file while the inode has one. So a file that is first opened with
//! `O_DIRECT` has none until its last close, and any other open with that flag gives `EINVAL`. Without a
//! backing file `mmap` succeeds, but the daemon fills no page (`journal/refusing-mappings.md`).

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

use crate::device::Device;
use crate::sys;

/// Gives the mount its backing file, and returns that file's id.
pub fn register(device: &Device) -> io::Result<u32> {
    // Newer kernels take only a regular file. Older ones take only a file with `read_iter`, which a queue lacks.
    sys::unnamed_message_queue()
        .and_then(|queue| sys::open_backing(device.as_fd(), queue.as_fd()))
        .or_else(|_| sys::open_backing(device.as_fd(), File::open("/dev/null")?.as_fd()))
}
