//! Finds the name of a changed file in the watched directories, for its inotify event.
//!
//! The file may have been opened before the watch began, at an earlier primary, or under a lease. So the
//! primary cannot rely on having seen a lookup. The inode's [`NameHint`] says which directory to list, and
//! which 256th of it.

use std::collections::BTreeSet;

use emberfs_fs::{Context, Miss, Volume};
use emberfs_types::{
    Caller, Cookie, InodeId, NameHint, NodeId, Op, Place, Reply, SessionId, SharedArea, Timestamp,
};

use super::watchers::Changed;

const PAGE: u32 = 32;

pub(super) struct NameSearch {
    hint: NameHint,
    /// The directories that match the hint and have yet to be listed.
    dirs: BTreeSet<InodeId>,
    /// How far the first of them has been listed.
    after: Option<Cookie>,
    /// The changes that wait for the name, each with the node whose kernel has seen it.
    pub unreported: BTreeSet<(Changed, Option<NodeId>)>,
}

impl NameSearch {
    /// `None` if there is nowhere to search.
    pub fn new(hint: NameHint, dirs: BTreeSet<InodeId>) -> Option<Self> {
        (!dirs.is_empty()).then(|| Self { hint, dirs, after: None, unreported: BTreeSet::new() })
    }

    pub fn dirs(&self) -> impl Iterator<Item = InodeId> {
        self.dirs.iter().copied()
    }

    /// Lists as far as memory allows. After a miss, it goes on from the same page.
    pub fn advance(
        &mut self,
        file: InodeId,
        volume: &Volume,
        area: &impl SharedArea,
    ) -> Result<Option<Place>, Miss> {
        let (caller, now) = (&Caller::default(), Timestamp { seconds: 0, nanos: 0 });
        let as_root = Context { caller, session: SessionId(0), now, space_low: false };
        let cookies = self.hint.cookies();
        while let Some(&dir) = self.dirs.first() {
            let after = self.after.unwrap_or(Cookie(cookies.start.0.saturating_sub(1)));
            let page =
                match volume.plan(area, &as_root, dir, &Op::List { after, limit: PAGE })?.answer {
                    Ok(Reply::Listing { entries, .. }) => entries,
                    _ => Vec::new(),
                };
            if let Some((name, _)) = page.iter().find(|(_, entry)| entry.inode == file) {
                return Ok(Some(Place { dir, name: name.clone() }));
            }
            let last = page.last().map(|(name, _)| name.cookie());
            self.after = last.filter(|&last| page.len() >= PAGE as usize && last < cookies.end);
            if self.after.is_none() {
                self.dirs.pop_first();
            }
        }
        Ok(None)
    }
}
