//! An entry as stored: JSON, so that `cat` and `etcdctl get` show it, with a version in front.

use emberfs_types::Placement;
use serde::{Deserialize, Serialize};

use crate::Error;

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Entry<P> {
    version: u32,
    placement: P,
}

pub(crate) fn encode(placement: &Placement) -> Vec<u8> {
    serde_json::to_vec(&Entry { version: VERSION, placement }).expect("a placement is plain data")
}

pub(crate) fn decode(bytes: &[u8]) -> Result<Placement, Error> {
    let damaged = |error: serde_json::Error| Error::Damaged(error.to_string());
    let entry: Entry<serde_json::Value> = serde_json::from_slice(bytes).map_err(damaged)?;
    if entry.version != VERSION {
        return Err(Error::Version(entry.version));
    }
    serde_json::from_value(entry.placement).map_err(damaged)
}
