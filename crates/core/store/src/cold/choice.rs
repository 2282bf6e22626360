//! Finds the files that a repack is to move, and their directories, in bounded steps.
//!
//! The result is only a plan. Each file's extents are read again when its turn comes, so the copy may
//! change freely meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use emberfs_types::{Damage, Entry, Index, InodeId, Kind, MetaKey, Trash, VolumeId};

use super::lap::bin_of;
use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{Address, PackId, Packs, View};

/// The directory of a file that has no name.
const NAMELESS: InodeId = InodeId(0);

/// The most files in one plan, which then takes about 150 MB. A search goes on after its plan is done.
const FILES_MAX: usize = 1 << 21;

/// What a repack moves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Choice {
    /// What is in old segments.
    Age {
        /// The first segment that is not old.
        before: u64,
        /// Whether to leave out the files that have been written since, such as a mailbox's index.
        spares_busy_files: bool,
    },
    /// What is in some packs of one bin, and the files that were packed in another bin and have since
    /// been moved to a directory of this one.
    Rewrite {
        /// The bin.
        bin: u8,
        /// The packs that are to be emptied.
        inputs: BTreeSet<PackId>,
    },
}

impl Choice {
    /// Everything that is in segments.
    pub const EVERYTHING: Self = Self::Age { before: u64::MAX, spares_busy_files: false };
}

/// A file's place in the order of packing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Planned {
    pub bin: u8,
    pub dir: InodeId,
    pub inode: InodeId,
}

pub struct Search {
    volume: VolumeId,
    choice: Choice,
    /// For a rewrite, the copy's packs of other bins that can be read.
    other_bins: BTreeSet<PackId>,
    /// The keys that are yet to be searched.
    extents: Range<Key>,
    entries: Range<Key>,
    /// Each file's directory, and its latest stamp.
    files: BTreeMap<InodeId, (InodeId, Index)>,
    /// The file that the search of extents has reached, and its latest stamp so far.
    current: (InodeId, Index),
    /// The latest stamp of any extent that is to move.
    newest_leaving: Index,
}

impl Search {
    pub fn new(volume: VolumeId, choice: Choice, packs: &Packs) -> Self {
        let mut other_bins = BTreeSet::new();
        if let Choice::Rewrite { bin, .. } = choice {
            let own = packs.reachable().into_iter().filter(|pack| pack.name.volume == volume);
            other_bins.extend(own.filter(|it| it.bin != bin && !it.is_held).map(|it| it.name.id));
        }
        let [entries, _, _, extents] = key::tables(volume);
        let (files, current, newest_leaving) = (BTreeMap::new(), (NAMELESS, Index(0)), Index(0));
        Self { volume, choice, other_bins, extents, entries, files, current, newest_leaving }
    }

    /// Whether the last plan was the final one.
    pub fn has_ended(&self) -> bool {
        self.extents.is_empty()
    }

    /// Ends the search, and returns whether it might have found more.
    pub fn abandon(&mut self) -> bool {
        let had_more = !std::mem::take(&mut self.files).is_empty() || !self.has_ended();
        self.extents.start.clone_from(&self.extents.end);
        had_more
    }

    /// Whether an extent of a planned file is to move.
    pub fn takes(&self, file: Planned, address: Address) -> bool {
        let is_home = file.dir != NAMELESS && bin_of(file.dir) == file.bin;
        is_leaving(&self.choice, address)
            || is_home && address.pack().is_some_and(|pack| self.other_bins.contains(&pack))
    }

    /// Reads some more rows, and returns the plan if that is complete. It is in reverse order.
    pub fn step(&mut self, view: &impl View) -> Result<Option<Vec<Planned>>, Damage> {
        if !self.extents.is_empty() && self.files.len() < FILES_MAX {
            self.find_files(view).map(|()| None)
        } else if !self.entries.is_empty() && !self.files.is_empty() {
            self.find_directories(view).map(|()| None)
        } else {
            [self.entries, ..] = key::tables(self.volume);
            self.plan(view).map(Some)
        }
    }

    fn find_files(&mut self, view: &impl View) -> Result<(), Damage> {
        key::visit_some(view, &mut self.extents, |key, value| {
            let (inode, (_, extent)) = (key::inode_of(key)?, Extent::parse(key, value)?);
            self.current = self.current.max((inode, extent.stamp));
            if extent.address().is_some_and(|address| is_leaving(&self.choice, address)) {
                self.newest_leaving = self.newest_leaving.max(extent.stamp);
                self.files.insert(inode, (NAMELESS, self.current.1));
            } else if let Some(mut last) = self.files.last_entry().filter(|it| *it.key() == inode) {
                last.get_mut().1 = self.current.1;
            }
            Ok(())
        })
    }

    fn find_directories(&mut self, view: &impl View) -> Result<(), Damage> {
        key::visit_some(view, &mut self.entries, |key, value| {
            let (dir, Entry { inode, kind }) = (key::inode_of(key)?, key::decode(value)?);
            let gathers = matches!(self.choice, Choice::Rewrite { bin, .. } if bin == bin_of(dir));
            if gathers && kind == Kind::File {
                self.files.insert(inode, (dir, Index(0)));
            } else if let Some((known @ NAMELESS, _)) = self.files.get_mut(&inode) {
                *known = dir;
            }
            Ok(())
        })
    }

    fn plan(&mut self, view: &impl View) -> Result<Vec<Planned>, Damage> {
        let trash = view.get(&key::meta(self.volume, MetaKey::Trash), |it| key::decode(it))?;
        let trash_log = trash.transpose()?.map(|trash: Trash| trash.log);
        let place = |(inode, (dir, stamp)): (InodeId, (InodeId, Index))| {
            let bin = match self.choice {
                // Changes read extended attributes and the trash's log, and must not need a slow disk.
                Choice::Age { .. } if inode.xattrs() == inode || Some(inode) == trash_log => None,
                Choice::Age { spares_busy_files: true, .. } if stamp > self.newest_leaving => None,
                Choice::Age { .. } => Some(bin_of(dir)),
                Choice::Rewrite { bin, .. } => Some(bin),
            };
            bin.map(|bin| Planned { bin, dir, inode })
        };
        let mut plan: Vec<_> =
            std::mem::take(&mut self.files).into_iter().filter_map(place).collect();
        plan.sort_unstable_by(|a, b| b.cmp(a));
        Ok(plan)
    }
}

fn is_leaving(choice: &Choice, address: Address) -> bool {
    match (choice, address.pack()) {
        (Choice::Age { before, .. }, None) => address.segment < *before,
        (Choice::Rewrite { inputs, .. }, Some(pack)) => inputs.contains(&pack),
        _ => false,
    }
}
