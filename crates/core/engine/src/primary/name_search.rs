//! Lists directories a few pages at a time, in search of [a changed file's names](super::watched_names).

use std::collections::BTreeSet;
use std::ops::Range;

use emberfs_fs::{Context, Miss, Volume};
use emberfs_types::{
    Caller, Cookie, Entry, InodeId, Name, NameHint, Op, Reply, SessionId, SharedArea, Timestamp,
};

const PAGE: u32 = 32;

pub(super) struct NameSearch {
    /// The directories that have yet to be listed.
    dirs: BTreeSet<InodeId>,
    /// The part of each that is listed.
    cookies: Range<Cookie>,
    /// How far the first of them has been listed.
    after: Option<Cookie>,
}

impl NameSearch {
    /// A search of the whole directories, or of the 256th of each that a hint points at.
    pub fn new(dirs: BTreeSet<InodeId>, hint: Option<NameHint>) -> Self {
        let cookies = hint.map_or(Cookie(0)..Cookie(u64::MAX), NameHint::cookies);
        Self { dirs, cookies, after: None }
    }

    /// The directory of the next page, unless the search is over.
    pub fn dir(&self) -> Option<InodeId> {
        self.dirs.first().copied()
    }

    pub fn into_dirs(self) -> BTreeSet<InodeId> {
        self.dirs
    }

    pub fn skip_dir(&mut self) {
        self.dirs.pop_first();
        self.after = None;
    }

    /// After a miss, the next call asks for the same page.
    pub fn next_page(
        &mut self,
        volume: &Volume,
        area: &impl SharedArea,
    ) -> Result<Vec<(Name, Entry)>, Miss> {
        let Some(dir) = self.dir() else { return Ok(Vec::new()) };
        let (caller, now) = (&Caller::default(), Timestamp { seconds: 0, nanos: 0 });
        let as_root = Context { caller, session: SessionId(0), now, space_low: false };
        let after = self.after.unwrap_or(Cookie(self.cookies.start.0.saturating_sub(1)));
        let page = match volume.plan(area, &as_root, dir, &Op::List { after, limit: PAGE })?.answer
        {
            Ok(Reply::Listing { entries, .. }) => entries,
            _ => Vec::new(),
        };
        let last = page.last().map(|(name, _)| name.cookie());
        self.after = last.filter(|&last| page.len() >= PAGE as usize && last < self.cookies.end);
        if self.after.is_none() {
            self.skip_dir();
        }
        Ok(page)
    }
}
