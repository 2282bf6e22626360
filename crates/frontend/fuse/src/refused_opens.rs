//! The opens that a daemon had read, and that an [outage](crate::Outage) has then failed.
//!
//! That daemon may have recorded a handle, which the kernel never got and so never closes. A list in the runtime
//! directory has the next daemon close it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use emberfs_host::Handles;
use emberfs_types::{CallId, Handle};
use zerocopy::{FromBytes, IntoBytes};

pub const LIST: &str = "refused-opens";
type Record = [u64; 2];

/// An entry of that list.
#[derive(Clone, Copy, Debug)]
pub struct RefusedOpen {
    /// The request.
    pub id: CallId,
    /// Its handle is older than this one. A later mount uses the same ids for other requests.
    pub before: Handle,
}

impl RefusedOpen {
    pub(crate) fn record(runtime_dir: &Path, id: CallId) -> io::Result<()> {
        let record: Record = [id.0, Handles::default().allocate().0];
        let list =
            File::options().append(true).create(true).mode(0o600).open(runtime_dir.join(LIST));
        list?.write_all(record.as_bytes())
    }

    /// Takes all entries.
    pub fn take_all(runtime_dir: &Path) -> Vec<Self> {
        let bytes = fs::read(runtime_dir.join(LIST)).unwrap_or_default();
        _ = fs::remove_file(runtime_dir.join(LIST));
        let records = bytes.chunks_exact(size_of::<Record>()).flat_map(Record::read_from_bytes);
        records.map(|[id, before]| Self { id: CallId(id), before: Handle(before) }).collect()
    }

    /// Whether a handle that a request with this id has opened is this one's.
    pub fn has_lost(self, handle: Handle) -> bool {
        handle < self.before
    }
}
