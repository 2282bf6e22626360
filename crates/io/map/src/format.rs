//! The stored form of a map entry: a format version followed by JSON, so that `cat` and `etcdctl
//! get` can show it.

use serde::{Deserialize, Serialize};

use crate::{Entry, Error};

const VERSION: u32 = 1;

/// Names the time between two restores of a map. The first is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Era(pub u64);

#[derive(Serialize, Deserialize)]
struct Stored<E> {
    version: u32,
    /// When it was known to be right. An entry that is stored as restored has none.
    #[serde(default = "first_era")]
    era: Option<Era>,
    #[serde(flatten)]
    entry: E,
}

#[expect(clippy::unnecessary_wraps, reason = "it is a field's default")]
fn first_era() -> Option<Era> {
    Some(Era::default())
}

pub(crate) fn encode(entry: impl Into<Entry>, now: Era) -> Vec<u8> {
    let entry = entry.into();
    let era = (!matches!(&entry, Entry::Placement(it) if it.is_restored)).then_some(now);
    serde_json::to_vec(&Stored { version: VERSION, era, entry }).expect("an entry is plain data")
}

pub(crate) fn decode(bytes: &[u8], now: Era) -> Result<Entry, Error> {
    let damaged = |error: serde_json::Error| Error::Damaged(error.to_string());
    let stored: Stored<serde_json::Value> = serde_json::from_slice(bytes).map_err(damaged)?;
    if stored.version != VERSION {
        return Err(Error::Version(stored.version));
    }
    let mut entry = serde_json::from_value(stored.entry).map_err(damaged)?;
    if let Entry::Placement(placement) = &mut entry {
        // Nothing comes after a removal.
        placement.is_restored = stored.era != Some(now) && !placement.is_removed();
    }
    Ok(entry)
}

/// Decodes an entry that can only be of one kind.
pub(crate) fn decode_as<T>(
    bytes: &[u8],
    now: Era,
    kind: fn(Entry) -> Option<T>,
) -> Result<T, Error> {
    kind(decode(bytes, now)?).ok_or_else(|| Error::Damaged("it is in the wrong place".into()))
}

#[test]
fn golden() {
    let stored =
        Stored { version: VERSION, era: Some(Era(2)), entry: serde_json::json!({"entry": 3}) };
    emberfs_golden::Golden::new("map")
        .json::<Entry>("entry")
        .bytes("envelope", serde_json::to_vec(&stored).unwrap())
        .check();
}
