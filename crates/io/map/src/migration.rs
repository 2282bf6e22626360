//! Gives an id, seals and nonces to the map of a cluster that release 0.2 founded.
//!
//! Each entry is rewritten by itself, and one that has the id already is left alone. So an interrupted
//! migration can be repeated. An entry keeps its era, so a restored one still waits for confirmation.

use std::collections::BTreeMap;

use emberfs_types::{ClusterId, Placement, VolumeId};
use serde::{Deserialize, Serialize};

use crate::format::{self, Era};
use crate::{Embedded, Entry, Error, Etcd, Location, SealKey};

/// Takes the bytes of an entry, and gives those that are to replace them, if any.
pub(crate) type Rewrite<'a> = dyn FnMut(&[u8]) -> Result<Option<Vec<u8>>, Error> + 'a;

/// The path and the new nonce of each volume that was in use without a nonce. A volume that had been
/// removed gets none, so the order to remove it matches only that volume's stale copies from now on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nonces(BTreeMap<VolumeId, (String, u64)>);

impl Nonces {
    /// Takes this nonce for a volume, if that needs one and has not been given one.
    pub fn offer(&mut self, entry: &Placement, nonce: u64) {
        if entry.nonce.is_none() && !entry.is_removed() && entry.volume != VolumeId::ROOT {
            self.0.entry(entry.volume).or_insert_with(|| (entry.path.clone(), nonce));
        }
    }

    /// Puts a volume's nonce in an entry from before the migration.
    pub fn apply(&self, entry: &mut Placement) {
        let drawn = self.0.get(&entry.volume).filter(|(path, _)| *path == entry.path);
        entry.nonce = entry.nonce.or(drawn.map(|&(_, nonce)| nonce));
    }
}

/// The entries of a map that may have been migrated in part.
#[derive(Debug, Default)]
pub struct MigrationProgress {
    /// Those that have the cluster's id.
    pub done: Vec<Entry>,
    /// Those that have no id.
    pub left: Vec<Entry>,
}

impl Location {
    /// Reads every entry. Fails if one has another id than this.
    pub fn migration_progress(&self, id: ClusterId) -> Result<MigrationProgress, Error> {
        let mut progress = MigrationProgress::default();
        self.rewrite(&mut |bytes| {
            match format::decode(bytes, Era::default(), None) {
                Err(Error::Foreign) => {
                    progress.done.push(format::decode(bytes, Era::default(), Some(id))?);
                }
                entry => progress.left.push(entry?),
            }
            Ok(None)
        })?;
        Ok(progress)
    }

    /// Rewrites the entries that have no id. No node may be running.
    pub fn migrate(&self, key: SealKey, nonces: &Nonces) -> Result<(), Error> {
        let seal_key = matches!(self, Self::Etcd(_)).then(|| key.into());
        self.rewrite(&mut |bytes| {
            let migrated = format::with_id(bytes, key.cluster_id(), |entry| nonces.apply(entry))?;
            Ok(migrated.map(|bytes| format::seal(bytes, seal_key.as_ref())))
        })
    }

    fn rewrite(&self, rewrite: &mut Rewrite<'_>) -> Result<(), Error> {
        match self {
            Self::Embedded(dir) => Embedded::open(dir)?.rewrite(rewrite),
            Self::Etcd(settings) => Etcd::open(settings)?.rewrite(rewrite),
        }
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("nonces").json::<Nonces>("nonces").check();
}
