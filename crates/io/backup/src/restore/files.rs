//! Restores everything that is not a directory, in order of inode, which is the order of the packs.

use std::collections::HashMap;
use std::mem;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use emberfs_types::{InodeId, Kind};

use super::contents::{download, download_all, download_xattrs, next_extent, open_inode};
use super::target::{NewFile, Target};
use crate::index::{Attributes, Extent, Index};
use crate::{Error, Progress, Result, parallel};

/// How much one thread downloads before it writes.
const DOWNLOAD_BYTES: u64 = 4 << 20;
/// Files are shared out in about so many portions, unless those would be too large.
const PORTIONS: usize = 32;
const PORTION_MAX: usize = 512;
/// A process log has so many slots. Further calls would go through the mount.
pub const CALLS_MAX: usize = 8;

/// A file, and one of its names below the target.
pub type Link = (InodeId, PathBuf);

pub struct Files<'a> {
    index: &'a Index<'a>,
    target: &'a Target,
    progress: &'a Progress,
    /// The first name of each complete file whose other names are still to come.
    hard_links: Mutex<HashMap<InodeId, PathBuf>>,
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
        let threads = if self.target.is_emberfs() { CALLS_MAX } else { parallel::THREADS };
        parallel::map_on(threads, portions, |portion| {
            let mut writer = Writer {
                files: self,
                steps: Vec::new(),
                bytes: 0,
                open: None,
                complete: Vec::new(),
            };
            portion.iter().try_for_each(|names| writer.add(names))?;
            writer.flush()
        })
        .map(drop)
    }

    fn hard_links(&self) -> MutexGuard<'_, HashMap<InodeId, PathBuf>> {
        self.hard_links.lock().expect("nothing panics under the lock")
    }

    /// Gives a complete file, which has the name `first`, its others.
    fn link(&self, (inode, first): &Link, names: &[Link], attributes: &Attributes) -> Result<()> {
        if names.len() < attributes.links as usize {
            self.hard_links().insert(*inode, first.clone());
        }
        names
            .iter()
            .filter(|(_, path)| path != first)
            .try_for_each(|(_, path)| self.target.link(first, path))
    }
}

/// Something to do to a file once the extents that are queued have been downloaded.
enum Step {
    Create,
    Write(u64, Extent),
    Close(Attributes),
    Fail(Error),
}

/// One thread's work. It queues the steps for many small files, so that one request reads them all.
struct Writer<'a> {
    files: &'a Files<'a>,
    /// Each with the names of its file.
    steps: Vec<(&'a [Link], Step)>,
    bytes: u64,
    /// The file that is being written, and the end of what has been.
    open: Option<(NewFile<'a>, u64)>,
    /// The files that wait for their sync and their names.
    complete: Vec<(NewFile<'a>, &'a [Link], Attributes)>,
}

impl<'a> Writer<'a> {
    fn add(&mut self, names: &'a [Link]) -> Result<()> {
        let (files @ Files { index, target, progress, .. }, (inode, path)) =
            (self.files, &names[0]);
        progress.files.fetch_add(names.len() as u64, Relaxed);
        let earlier = files.hard_links().get(inode).cloned();
        let mut queue = || -> Result<()> {
            if let Some(earlier) = &earlier {
                return names.iter().try_for_each(|(_, path)| target.link(earlier, path));
            }
            let (attributes, mut rows) = open_inode(index, *inode)?;
            for name @ (_, path) in names {
                if target.keep_if_same(index, *inode, path, names.len())?
                    || (attributes.is(Kind::File) && target.has_complete(path, &attributes)?)
                {
                    progress.bytes.fetch_add(attributes.size, Relaxed);
                    return files.link(name, names, &attributes);
                }
            }
            if !attributes.is(Kind::File) {
                let xattrs = download_xattrs(index, *inode, &attributes)?;
                target.make_special(path, &attributes, &xattrs, &download_all(index, rows)?)?;
                return files.link(&names[0], names, &attributes);
            }
            self.steps.push((names, Step::Create));
            while let Some((offset, extent)) = next_extent(&mut rows)? {
                self.steps.push((names, Step::Write(offset, extent)));
                self.bytes += u64::from(extent.len);
                if self.bytes >= DOWNLOAD_BYTES {
                    self.flush()?;
                }
            }
            self.steps.push((names, Step::Close(attributes)));
            Ok(())
        };
        let Err(error) = queue() else { return Ok(()) };
        self.steps.push((names, Step::Fail(error)));
        self.flush()
    }

    fn flush(&mut self) -> Result<()> {
        let Files { index, target, progress, .. } = self.files;
        let steps = mem::take(&mut self.steps);
        let extents = steps.iter().filter_map(|(_, step)| match step {
            Step::Write(_, extent) => Some(*extent),
            _ => None,
        });
        let mut contents = match download(index, &extents.collect::<Vec<_>>()) {
            // Each extent is then downloaded by itself, which shows which files are affected.
            Err(error) if error.is_damage() => Vec::new().into_iter(),
            other => other?.into_iter(),
        };
        for (names, step) in steps {
            let bytes = if matches!(step, Step::Write(..)) { contents.next() } else { None };
            if target.or_skip(&names[0].1, self.take(names, step, bytes))?.is_none() {
                // If the restore has been fenced, this may be the only call that says so.
                target.or_skip(&names[0].1, self.discard())?;
            }
            if self.complete.len() >= target.group_max() {
                self.publish()?;
            }
        }
        progress.bytes.fetch_add(mem::take(&mut self.bytes), Relaxed);
        self.publish()
    }

    /// Syncs the complete files, and only then names them. The first sync commits the whole group, so the
    /// others need not wait.
    fn publish(&mut self) -> Result<()> {
        let (files, target) = (self.files, self.files.target);
        let sync = |(new, ..): &mut (NewFile<'_>, _, _)| new.sync().map_err(target.error(new.path));
        let mut outcomes: Vec<_> = self.complete.iter_mut().map(sync).collect();
        while let Some(((new, names, attributes), synced)) = self.complete.pop().zip(outcomes.pop())
        {
            match synced.and_then(|()| target.publish(&new)) {
                Ok(()) => {
                    _ = target.or_skip(new.path, files.link(&names[0], names, &attributes))?;
                }
                failed => {
                    let discarded = target.discard(&new);
                    target.or_skip(new.path, failed)?;
                    target.or_skip(new.path, discarded)?;
                }
            }
        }
        Ok(())
    }

    fn take(&mut self, names: &'a [Link], step: Step, bytes: Option<Vec<u8>>) -> Result<()> {
        let (Files { index, target, .. }, (inode, path)) = (self.files, &names[0]);
        match (step, &mut self.open) {
            (Step::Fail(error), _) => return Err(error),
            (Step::Create, _) => self.open = Some((target.make_file(path)?, 0)),
            (Step::Write(offset, extent), Some((new, end))) => {
                let alone = || download(index, &[extent]).map(|mut it| it.remove(0));
                let bytes = bytes.map_or_else(alone, Ok)?;
                new.write_all_at(&bytes, offset).map_err(target.error(path))?;
                *end = offset + bytes.len() as u64;
            }
            (Step::Close(attributes), Some((new, end))) => {
                if *end != attributes.size {
                    new.file.set_len(attributes.size).map_err(target.error(path))?;
                }
                let xattrs = download_xattrs(index, *inode, &attributes)?;
                target
                    .finish_new_file(&new.file, &attributes, &xattrs)
                    .map_err(target.error(path))?;
                self.complete.extend(self.open.take().map(|(new, _)| (new, names, attributes)));
            }
            // The file has been skipped.
            (_, None) => {}
        }
        Ok(())
    }

    fn discard(&mut self) -> Result<()> {
        self.open.take().map_or(Ok(()), |(new, _)| self.files.target.discard(&new))
    }
}

impl Drop for Writer<'_> {
    fn drop(&mut self) {
        _ = self.discard();
        for (new, ..) in &self.complete {
            _ = self.files.target.discard(new);
        }
    }
}
