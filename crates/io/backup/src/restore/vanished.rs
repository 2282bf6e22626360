//! Finds what a volume has lost between two backups by comparing their indexes.
//!
//! That misses a file which was both made and removed between the two, so it serves only where the
//! backups lack some of the trash. A file with several links may keep one and lose another, so each of its
//! names counts by itself.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, Utc};
use emberfs_types::{InodeId, Kind, Name};

use super::plan::resolve;
use super::target::Target;
use super::tree::{self, DEPTH_MAX, Listing};
use crate::index::{Index, Key, Part, Value};
use crate::manifest::date;
use crate::{Result, parallel};

/// What an earlier backup has, and a later one lacks, even in its trash.
#[derive(Default)]
struct Lost {
    inodes: BTreeSet<InodeId>,
    /// The names of files with several links, each as its entry's key and its file.
    links: BTreeSet<(Key, InodeId)>,
}

impl Lost {
    fn has_file(&self, dir: InodeId, (inode, path): &(InodeId, PathBuf)) -> bool {
        let name = path.file_name().map(OsStr::as_bytes).and_then(|it| Name::new(it).ok());
        self.inodes.contains(inode)
            || name.is_some_and(|name| self.links.contains(&(Key::entry(dir, name), *inode)))
    }
}

/// Whatever `earlier` has below `inside` and `later` lacks, each with its path below `into`.
pub fn find(
    earlier: &Index<'_>,
    later: &Index<'_>,
    inside: &[Name],
    into: &Path,
    target: &Target,
) -> Result<Listing> {
    let (lost, mut found) = (lost(earlier, later)?, Listing::default());
    let has_any = !(lost.inodes.is_empty() && lost.links.is_empty());
    let start = resolve(earlier, inside)?.filter(|_| has_any);
    let mut level = Vec::from_iter(start.map(|(inode, _)| (inode, into.to_owned())));
    for _ in 0..DEPTH_MAX {
        if level.is_empty() {
            break;
        }
        let listings = parallel::map(&level, |it| target.or_skip(into, tree::list(earlier, it)))?;
        for ((dir, _), listing) in std::mem::take(&mut level).into_iter().zip(listings) {
            let Some(listing) = listing else { continue };
            found.files.extend(listing.files.into_iter().filter(|it| lost.has_file(dir, it)));
            for link in listing.directories {
                let is_lost = lost.inodes.contains(&link.0);
                if is_lost { &mut found.directories } else { &mut level }.push(link);
            }
        }
    }
    Ok(found)
}

/// Whether a name may have been removed after that time.
pub fn has_changed_a_directory(index: &Index<'_>, since: DateTime<Utc>) -> Result<bool> {
    let index = for_scans(index);
    let mut rows = index.scan(index.runs().len());
    while let Some((_, value)) = rows.next()? {
        if let Value::Attributes(it) = value
            && it.is(Kind::Directory)
            && date(it.ctime) > since
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn lost(earlier: &Index<'_>, later: &Index<'_>) -> Result<Lost> {
    let (earlier, later) = (&for_scans(earlier), &for_scans(later));
    let (mut lost, mut linked) = (Lost::default(), BTreeSet::new());
    compare(earlier, later, |key, value, later| {
        if let Value::Attributes(it) = value {
            lost.inodes.extend(later.is_none().then_some(key.inode));
            linked.extend((it.links > 1 && !it.is(Kind::Directory)).then_some(key.inode));
        }
    })?;
    if !linked.is_empty() {
        compare(earlier, later, |key, value, later| {
            if let (Part::Entry(_), Value::Entry { inode, .. }) = (&key.part, value)
                && linked.contains(&inode)
                && later != Some(value)
            {
                lost.links.insert((key, inode));
            }
        })?;
    }
    Ok(lost)
}

/// Passes on each row of the earlier backup, with what the later one has under its key.
fn compare(
    earlier: &Index<'_>,
    later: &Index<'_>,
    mut each: impl FnMut(Key, Value, Option<Value>),
) -> Result<()> {
    let (mut earlier, mut later) =
        (earlier.scan(earlier.runs().len()), later.scan(later.runs().len()));
    while let Some((key, value)) = earlier.next()? {
        while later.next_if(|other| *other < key)?.is_some() {}
        let other = later.next_if(|other| *other == key)?.map(|(_, other)| other);
        each(key, value, other);
    }
    Ok(())
}

fn for_scans<'a>(index: &Index<'a>) -> Index<'a> {
    Index::for_scans(index.volume().clone(), index.runs().to_vec())
}
