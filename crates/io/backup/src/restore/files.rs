//! Restores everything that is not a directory, in order of inode, which is the order of the packs.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_types::{InodeId, Kind};

use super::contents::{download, download_all, download_xattrs, next_extent, open_inode};
use super::target::Target;
use crate::index::{Attributes, Extent, Index};
use crate::{Progress, Result, parallel};

/// How much one thread downloads before it writes.
const DOWNLOAD_BYTES: u64 = 4 << 20;
/// Files are shared out in about so many portions, unless those would be too large.
const PORTIONS: usize = 32;
const PORTION_MAX: usize = 512;

/// A file, and one of its names below the target.
pub type Link = (InodeId, PathBuf);

pub struct Files<'a> {
    index: &'a Index<'a>,
    target: &'a Target,
    progress: &'a Progress,
    /// The first name of each file that has several, and how many are still to come.
    hard_links: Mutex<HashMap<InodeId, (PathBuf, u32)>>,
}

impl<'a> Files<'a> {
    pub fn new(index: &'a Index<'a>, target: &'a Target, progress: &'a Progress) -> Self {
        Self { index, target, progress, hard_links: Mutex::default() }
    }

    pub fn restore(&self, mut links: Vec<Link>) -> Result<()> {
        links.sort_unstable_by_key(|&(inode, _)| inode);
        // All the names of a file go to one thread, which links them once the file exists.
        let files: Vec<_> = links.chunk_by(|a, b| a.0 == b.0).collect();
        let portions = files.chunks((files.len() / PORTIONS).clamp(1, PORTION_MAX));
        parallel::map(portions, |portion| {
            let mut writer = Writer { files: self, steps: Vec::new(), bytes: 0, open: None };
            portion.iter().copied().flatten().try_for_each(|link| writer.add(link))?;
            writer.flush()
        })
        .map(drop)
    }

    /// The name under which a file has been restored already, if it has.
    fn earlier_name(&self, (inode, path): &Link, links: u32) -> Option<PathBuf> {
        match self.hard_links.lock().expect("nothing panics under the lock").entry(*inode) {
            Entry::Occupied(known) if known.get().1 == 1 => Some(known.remove().0),
            Entry::Occupied(mut known) => {
                known.get_mut().1 -= 1;
                Some(known.get().0.clone())
            }
            Entry::Vacant(new) => {
                new.insert((path.clone(), links - 1));
                None
            }
        }
    }
}

/// Something to do once the extents that are queued have been downloaded.
enum Step<'a> {
    Create(&'a Path),
    Write(u64, Extent),
    Close(InodeId, Attributes),
    Link(PathBuf, &'a Path),
}

/// One thread's work. It queues the steps for many small files, so that one request reads them all.
struct Writer<'a> {
    files: &'a Files<'a>,
    steps: Vec<Step<'a>>,
    bytes: u64,
    open: Option<(&'a Path, File)>,
}

impl<'a> Writer<'a> {
    fn add(&mut self, link: &'a Link) -> Result<()> {
        let (Files { index, target, progress, .. }, (inode, path)) = (self.files, link);
        let (attributes, mut rows) = open_inode(index, *inode)?;
        progress.files.fetch_add(1, Relaxed);
        if attributes.links > 1
            && let Some(earlier) = self.files.earlier_name(link, attributes.links)
        {
            self.steps.push(Step::Link(earlier, path));
        } else if attributes.is(Kind::File) {
            self.steps.push(Step::Create(path));
            while let Some((offset, extent)) = next_extent(&mut rows)? {
                self.steps.push(Step::Write(offset, extent));
                self.bytes += u64::from(extent.len);
                if self.bytes >= DOWNLOAD_BYTES {
                    self.flush()?;
                }
            }
            self.steps.push(Step::Close(*inode, attributes));
        } else {
            let made = target.make_special(path, &attributes, &download_all(index, rows)?)?;
            let xattrs = download_xattrs(index, *inode, &attributes)?;
            target.finish_special(&made, &attributes, &xattrs).map_err(target.error(path))?;
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let Files { index, target, progress, .. } = self.files;
        let extents = self.steps.iter().filter_map(|step| match step {
            Step::Write(_, extent) => Some(*extent),
            _ => None,
        });
        let mut contents = download(index, &extents.collect::<Vec<_>>())?.into_iter();
        let mut end = None;
        for step in self.steps.drain(..) {
            match (step, &self.open) {
                (Step::Link(earlier, path), _) => target.link(&earlier, path)?,
                (Step::Create(path), _) => {
                    (self.open, end) = (Some((path, target.make_file(path)?)), Some(0));
                }
                (Step::Write(offset, _), Some((path, file))) => {
                    let bytes = contents.next().expect("each extent has been downloaded");
                    file.write_all_at(&bytes, offset).map_err(target.error(path))?;
                    end = Some(offset + bytes.len() as u64);
                }
                (Step::Close(inode, attributes), Some((path, file))) => {
                    if end != Some(attributes.size) {
                        file.set_len(attributes.size).map_err(target.error(path))?;
                    }
                    let xattrs = download_xattrs(index, inode, &attributes)?;
                    target.finish_file(file, &attributes, &xattrs).map_err(target.error(path))?;
                    self.open = None;
                }
                (_, None) => unreachable!("a file is created before it is written"),
            }
        }
        progress.bytes.fetch_add(std::mem::take(&mut self.bytes), Relaxed);
        Ok(())
    }
}

impl Drop for Writer<'_> {
    /// Leaves no file that has only some of its contents.
    fn drop(&mut self) {
        if let Some((path, _)) = self.open.take() {
            _ = self.files.target.remove(path);
        }
    }
}
