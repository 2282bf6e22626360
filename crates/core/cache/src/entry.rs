//! Cache entries. A process stores them in the encoding in which they travel. A batch is an
//! optional [`Identity`], followed by entries:
//!
//! ```text
//! ┌──────────┬──────────────────┬─────────────────────────────────────┐
//! │ length 2 │ Entry (postcard) │ data: file contents, or a listing   │
//! └──────────┴──────────────────┴─────────────────────────────────────┘
//! ```

use emberfs_types::{Cookie, FileId, Inode, Instant, Kind};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Validity;

const LENGTH_BYTES: usize = size_of::<u16>();

/// What a name leads to, or `None` if there is no such name.
pub type Target = Option<(FileId, Kind)>;

/// What a process can find out about its own credentials without asking the node (R16).
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    FromBytes,
    Immutable,
    IntoBytes,
)]
#[repr(C)]
pub struct Credentials {
    /// The calling thread's effective user.
    pub uid: u32,
    /// Its effective group.
    pub gid: u32,
    /// Changes whenever the process may have changed its groups, capabilities, root or mounts.
    pub version: u32,
}

/// The node's check of a process's credentials, for a call on a path (R16).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Stands for the process's user and groups. A process that switches back to the same ones gets
    /// the same number again, and so can use the names that it cached then.
    pub number: u64,
    /// The identity holds only while the process has these.
    pub credentials: Credentials,
    /// When the node must check again.
    pub until: Instant,
}

/// What an entry is found by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Key<'a> {
    Name { identity: u64, dir: FileId, name: &'a [u8] },
    Attributes(FileId),
    Contents { file: FileId, offset: u64 },
    Listing { dir: FileId, after: Cookie },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Value {
    Target(Target),
    /// With the access that an identity has, as a mask of `R_OK` and `W_OK`.
    Attributes(Inode, Option<(u64, u8)>),
    Contents {
        ends_file: bool,
    },
    Listing {
        is_last: bool,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Entry<'a> {
    #[serde(borrow)]
    pub key: Key<'a>,
    pub value: Value,
    pub validity: Validity,
}

impl Entry<'_> {
    /// Appends the entry and its data to a batch, unless that would make it longer than `limit`.
    pub fn append_to(&self, batch: &mut Vec<u8>, data: &[u8], limit: usize) {
        let start = batch.len();
        if start + data.len() > limit {
            return;
        }
        batch.extend([0; LENGTH_BYTES]);
        *batch = postcard::to_extend(self, std::mem::take(batch)).expect("a vector grows");
        let end = batch.len() + data.len();
        let Some(len) = u16::try_from(end - start - LENGTH_BYTES).ok().filter(|_| end <= limit)
        else {
            return batch.truncate(start);
        };
        batch[start..][..LENGTH_BYTES].copy_from_slice(&len.to_le_bytes());
        batch.extend_from_slice(data);
    }
}

/// Takes the first encoded entry, with its data, off a batch.
pub fn split_first<'a>(batch: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (len, rest) = batch.split_first_chunk()?;
    let (first, rest) = rest.split_at_checked(u16::from_le_bytes(*len).into())?;
    *batch = rest;
    Some(first)
}

/// Decodes what [`split_first`] gave.
pub fn decode(encoded: &[u8]) -> Option<(Entry<'_>, &[u8])> {
    postcard::take_from_bytes(encoded).ok()
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("process-cache")
        .postcard::<Option<Identity>>("identity")
        .postcard::<Entry<'_>>("entry")
        .check();
}
