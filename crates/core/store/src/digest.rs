//! Folds a run of records into their net effect, so that only that is written (R4).

use std::collections::BTreeMap;
use std::ops::Range;

use emberfs_types::{Change, Damage, Edit, Fragments, InodeId, Record, VolumeId};

use crate::changes::Recorder;
use crate::contents::Contents;
use crate::key::{self, Key, Versioned};
use crate::lost::LostRanges;
use crate::{Batch, View};

pub struct Digest {
    volume: VolumeId,
    rows: BTreeMap<Key, RowChange>,
    files: BTreeMap<InodeId, Contents>,
    fragments: Fragments,
}

/// The net effect on the row of an inode, a directory entry or a metadata entry.
enum RowChange {
    Put(Vec<u8>),
    Removed,
    /// Put and then removed, like a name in a Maildir's `tmp`. It was probably never stored.
    Transient,
}

impl Digest {
    pub fn new(volume: VolumeId) -> Self {
        Self {
            volume,
            rows: BTreeMap::new(),
            files: BTreeMap::new(),
            fragments: Fragments::default(),
        }
    }

    /// Adds a record, takes what it removes out of `lost`, and notes its changes in `log`.
    pub fn fold(
        &mut self,
        record: &Record,
        lost: &mut LostRanges,
        log: &mut Recorder,
    ) -> Result<(), Damage> {
        let (volume, index) = (self.volume, record.position.index);
        let Edit { changes, data } = self.fragments.decode(record).map_err(|_| Damage::Store)?;
        for change in changes {
            log.note(volume, index, &change, data.len());
            if !lost.is_empty() {
                for keys in removed_by(volume, &change) {
                    lost.mark_known(&keys, index);
                }
            }
            match change {
                Change::PutInode(id, inode) => {
                    let value = key::encode(&Versioned { version: index, inode });
                    self.put(key::inode(volume, id), value);
                }
                Change::RemoveInode { inode, size } => {
                    self.remove(key::inode(volume, inode));
                    self.file(inode).punch(0..size);
                }
                Change::PutEntry { dir, name, entry } => {
                    self.put(key::entry(volume, dir, &name), key::encode(&entry));
                }
                Change::RemoveEntry { dir, name } => self.remove(key::entry(volume, dir, &name)),
                Change::Write { inode, offset, fresh: true } => {
                    self.file(inode).add(offset, index, data.clone());
                }
                Change::Write { inode, offset, fresh: false } => {
                    self.file(inode).overwrite(offset, index, data.clone());
                }
                Change::Punch { inode, start, end } => self.file(inode).punch(start..end),
                Change::PutMeta(meta, value) => self.put(key::meta(volume, meta), value.into()),
                Change::RemoveMeta(meta) => self.remove(key::meta(volume, meta)),
                Change::Fragmented(_) => {}
            }
        }
        Ok(())
    }

    pub fn apply(self, view: &impl View, batch: &mut impl Batch) -> Result<(), Damage> {
        for (key, change) in &self.rows {
            let stored = || view.get(key, |_| ()).map(|row| row.is_some());
            let removes = match change {
                RowChange::Put(_) => key::is_entry(key) && stored()?,
                RowChange::Removed => true,
                RowChange::Transient => stored()?,
            };
            if removes {
                key::remove(batch, key);
            }
            if let RowChange::Put(value) = change {
                batch.put(key, value);
            }
        }
        for (inode, mut contents) in self.files {
            contents.coalesce();
            contents.apply(view, batch, self.volume, inode)?;
            contents.merge_stored(view, batch, (self.volume, inode))?;
        }
        Ok(())
    }

    fn put(&mut self, key: Key, value: Vec<u8>) {
        self.rows.insert(key, RowChange::Put(value));
    }

    fn remove(&mut self, key: Key) {
        self.rows
            .entry(key)
            .and_modify(|change| *change = RowChange::Transient)
            .or_insert(RowChange::Removed);
    }

    fn file(&mut self, inode: InodeId) -> &mut Contents {
        self.files.entry(inode).or_default()
    }
}

/// The keys that a change leaves without rows.
fn removed_by(volume: VolumeId, change: &Change) -> Vec<Range<Key>> {
    match *change {
        Change::RemoveInode { inode, .. } => key::files(volume, &(inode..inode.next())).into(),
        Change::RemoveEntry { dir, ref name } => vec![key::only(&key::entry(volume, dir, name))],
        Change::Punch { inode, start, end } => vec![key::bytes(volume, inode, &(start..end))],
        Change::RemoveMeta(meta) => vec![key::only(&key::meta(volume, meta))],
        Change::PutInode(..)
        | Change::PutEntry { .. }
        | Change::Write { .. }
        | Change::PutMeta(..)
        | Change::Fragmented(_) => Vec::new(),
    }
}
