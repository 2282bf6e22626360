//! Authenticates the entries in etcd, so that access to etcd is not enough to make a false one (R21).
//!
//! Each entry carries a *seal*: a message authentication code under a key that the nodes and the
//! administrator have, and etcd does not. An entry with a wrong seal counts as deleted. The cluster's
//! id is derived from the key, so a node with the wrong key finds that out before it reads anything.

use std::path::Path;

use emberfs_types::ClusterId;
use serde_json::{Map, Value};
use siphasher::sip128::SipHasher24;

use crate::Error;

/// The member of a stored entry that holds its seal.
pub(crate) const FIELD: &str = "seal";

/// A cluster's secret, from which its seals are made.
#[derive(Clone, Copy)]
pub struct SealKey(pub u128);

impl SealKey {
    /// Reads a file that holds [`Self::to_text`].
    pub fn read(file: &Path) -> Result<Self, Error> {
        let wrong = |why: String| Error::Settings(format!("`seal_key`, {}: {why}", file.display()));
        let text = std::fs::read_to_string(file).map_err(|error| wrong(error.to_string()))?;
        u128::from_str_radix(text.trim(), 16).map(Self).map_err(|error| wrong(error.to_string()))
    }

    /// The key in hexadecimal.
    pub fn to_text(self) -> String {
        format!("{:032x}\n", self.0)
    }

    /// The id of the cluster that has this key. It reveals nothing about the key.
    pub fn cluster_id(self) -> ClusterId {
        ClusterId(self.code(b"cluster id") as u64)
    }

    /// The seal for an entry. It covers the members that this release does not know too.
    pub(crate) fn seal(self, entry: &Map<String, Value>) -> Value {
        let mut entry = Value::Object(entry.clone());
        entry.sort_all_objects();
        format!("{:032x}", self.code(entry.to_string().as_bytes())).into()
    }

    fn code(self, bytes: &[u8]) -> u128 {
        SipHasher24::new_with_key(&self.0.to_le_bytes()).hash(bytes).as_u128()
    }
}
