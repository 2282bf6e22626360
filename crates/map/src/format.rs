//! An entry as stored: JSON, so that `cat` and `etcdctl get` show it, with a version in front.

use serde::{Deserialize, Serialize};

use crate::{Entry, Error};

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Stored<E> {
    version: u32,
    #[serde(flatten)]
    entry: E,
}

pub(crate) fn encode(entry: impl Into<Entry>) -> Vec<u8> {
    let stored = Stored { version: VERSION, entry: entry.into() };
    serde_json::to_vec(&stored).expect("an entry is plain data")
}

pub(crate) fn decode(bytes: &[u8]) -> Result<Entry, Error> {
    let damaged = |error: serde_json::Error| Error::Damaged(error.to_string());
    let stored: Stored<serde_json::Value> = serde_json::from_slice(bytes).map_err(damaged)?;
    if stored.version != VERSION {
        return Err(Error::Version(stored.version));
    }
    serde_json::from_value(stored.entry).map_err(damaged)
}

/// Decodes an entry that can only be of one kind.
pub(crate) fn decode_as<T>(bytes: &[u8], kind: fn(Entry) -> Option<T>) -> Result<T, Error> {
    kind(decode(bytes)?).ok_or_else(|| Error::Damaged("it is in the wrong place".into()))
}
