//! The closes that an [outage](crate::Outage) has failed.
//!
//! The descriptor is gone all the same, and its process may have shared a lock through it. A list in the runtime
//! directory tells the next daemon, which could find no trace of that.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use emberfs_host::{Processes, now};
use emberfs_types::{Handle, Instant, ProcessId};
use zerocopy::{FromBytes, IntoBytes};

pub const LIST: &str = "refused-closes";
const LIST_BYTES_MAX: usize = 1 << 20;
type Record = [u64; 4];

/// An entry of that list.
#[derive(Clone, Copy, Debug)]
pub struct RefusedClose {
    /// [`Processes::UNKNOWN`] if it could not be identified.
    pub process: ProcessId,
    /// The open file.
    pub handle: Handle,
    /// When it was failed.
    pub at: Instant,
}

impl RefusedClose {
    pub(crate) fn record(runtime_dir: &Path, thread: u32, handle: Handle) -> io::Result<()> {
        let mut list =
            File::options().append(true).create(true).mode(0o600).open(runtime_dir.join(LIST))?;
        if list.metadata()?.len() >= LIST_BYTES_MAX as u64 {
            return Ok(());
        }
        let process = Processes::new().and_then(|mut it| Ok(it.identify(thread)?));
        let ProcessId { pid, started } = process.unwrap_or(Processes::UNKNOWN);
        let record: Record = [pid.into(), started, handle.0, now().0];
        list.write_all(record.as_bytes())
    }

    /// Gives `store` all entries, or `None` if the list is full or unreadable. Then empties the list.
    pub fn take_all(runtime_dir: &Path, store: impl FnOnce(Option<Vec<Self>>)) {
        let bytes = match fs::read(runtime_dir.join(LIST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return,
            bytes => bytes.ok().filter(|it| it.len() < LIST_BYTES_MAX),
        };
        let read = |[pid, started, handle, at]: Record| Self {
            process: ProcessId { pid: pid as u32, started },
            handle: Handle(handle),
            at: Instant(at),
        };
        store(bytes.map(|bytes| {
            let records = bytes.chunks_exact(size_of::<Record>());
            records.flat_map(Record::read_from_bytes).map(read).collect()
        }));
        _ = fs::remove_file(runtime_dir.join(LIST));
    }
}
