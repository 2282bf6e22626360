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

use emberfs_types::FileId;
use rustc_hash::FxHashMap;

use crate::abi::opcode;
use crate::device::Device;
use crate::sys;

/// Gives the mount its backing file, and returns that file's id.
pub fn register(device: &Device) -> io::Result<u32> {
    // Newer kernels take only a regular file. Older ones take only a file with `read_iter`, which a queue lacks.
    sys::unnamed_message_queue()
        .and_then(|queue| sys::open_backing(device.as_fd(), queue.as_fd()))
        .or_else(|_| sys::open_backing(device.as_fd(), File::open("/dev/null")?.as_fd()))
}

/// The opens that bear on a file's backing file, and of which the tracker has no handle. Without these the
/// kernel would fail an open with `EIO`.
#[derive(Debug, Default)]
pub struct UntrackedOpens {
    /// The unanswered opens with `O_DIRECT`, by request.
    direct: FxHashMap<u64, FileId>,
    /// How many descriptors of each file the gate has. One can outlast that of the call which it was made for.
    gates: FxHashMap<FileId, u32>,
}

impl UntrackedOpens {
    pub fn begin_direct(&mut self, unique: u64, file: FileId) {
        self.direct.insert(unique, file);
    }

    pub fn end_request(&mut self, unique: u64) {
        self.direct.remove(&unique);
    }

    pub fn awaits_direct(&self, file: FileId) -> bool {
        self.direct.values().any(|&it| it == file)
    }

    /// An earlier daemon may have answered the open that a release ends.
    pub fn note_gates_request(&mut self, kind: u32, file: FileId) {
        match (kind, self.gates.get_mut(&file)) {
            (opcode::OPEN, _) => *self.gates.entry(file).or_default() += 1,
            (opcode::RELEASE, Some(count @ 2..)) => *count -= 1,
            (opcode::RELEASE, _) => drop(self.gates.remove(&file)),
            _ => {}
        }
    }

    pub fn is_open_at_gate(&self, file: FileId) -> bool {
        self.gates.contains_key(&file)
    }
}
