//! Carries out a [route](super::route), in stages that can each be repeated from the start.
//!
//! The first downloads the new files into the marker, each named by its inode. The second only takes names away, and
//! puts there what will be needed again. The third only adds names. So a name that the second finds is the old
//! backup's, and one that the third finds is the new one's.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use emberfs_client::{File, calls};
use emberfs_types::InodeId;
use rustix::fs::{AtFlags, FallocateFlags, OFlags};
use rustix::io::Errno;

use super::gaps::is_damaged;
use super::route::{Patch, Route};
use crate::index::{Extent, Index};
use crate::restore::contents::{download, download_xattrs, open_inode};
use crate::restore::files::{CALLS_MAX, Files};
use crate::restore::target::{Target, or_kernel, rename_unless_taken, write_all_at};
use crate::{Error, Progress, Result, parallel};

/// How many extents of a file are downloaded before they are written.
const EXTENTS_AT_ONCE: usize = 64;
/// How many bytes for the files that change in place are held in memory before the first change.
const FETCHED_MAX: u64 = 256 << 20;

pub fn fetch(
    target: &Target,
    marker: &Path,
    Route { changes, index, .. }: &mut Route<'_>,
) -> Result<()> {
    let files = changes.new_files.iter().map(|&inode| (inode, held(marker, inode)));
    Files::new(index, target, &Progress::default()).restore(files.collect())?;
    let mut bytes = 0;
    let extents = changes.patches.iter().flat_map(|it| &it.written).map(|it| it.1);
    let fits = |extent: &Extent| {
        bytes += u64::from(extent.len);
        bytes <= FETCHED_MAX
    };
    let mut contents = download(index, &extents.take_while(fits).collect::<Vec<_>>())?.into_iter();
    for patch in &mut changes.patches {
        patch.fetched.extend(contents.by_ref().take(patch.written.len()));
    }
    Ok(())
}

pub fn take_apart(target: &Target, marker: &Path, Route { changes, .. }: &Route<'_>) -> Result<()> {
    let done = [Errno::NOENT, Errno::EXIST];
    each(&changes.held_files, |(inode, path)| {
        unless(&done, link(target, path, &held(marker, *inode))).map_err(target.error(path))
    })?;
    each(&changes.lost_files, |path| {
        unless(&done, remove(target, path, false)).map_err(target.error(path))
    })?;
    changes.lost_directories.iter().try_for_each(|(inode, path)| {
        unless(&done, rename(target, path, &held(marker, *inode))).map_err(target.error(path))
    })
}

pub fn put_together(target: &Target, marker: &Path, route: &Route<'_>) -> Result<()> {
    let Route { changes, index, .. } = route;
    // An earlier attempt may have done it, and then emptied the marker.
    let unless_there = |path: &Path, outcome| match outcome {
        Err(Errno::NOENT) if target.find(path).is_ok() => Ok(()),
        outcome => outcome.map_err(target.error(path)),
    };
    let depth = |path: &Path| path.iter().count();
    for level in changes.added_directories.chunk_by(|a, b| depth(&a.0.1) == depth(&b.0.1)) {
        // The kernel cannot look up a directory that has moved while another thread renames.
        for ((inode, path), _) in level.iter().filter(|it| it.1) {
            unless_there(path, rename(target, &held(marker, *inode), path))?;
        }
        let new: Vec<_> = level.iter().filter(|it| !it.1).collect();
        each(&new, |((_, path), _)| target.make_directory(path).map(drop))?;
    }
    each(&changes.added_links, |(inode, path)| {
        let linked = unless(&[Errno::EXIST], link(target, &held(marker, *inode), path));
        match &target.gaps {
            Some(gaps) if linked == Err(Errno::NOENT) && is_damaged(index, *inode)? => {
                gaps.note(path);
                Ok(())
            }
            _ => unless_there(path, linked),
        }
    })?;
    target.gaps.iter().for_each(|gaps| changes.damaged.iter().for_each(|it| gaps.note(it)));
    each(&changes.patches, |it| patch(target, index, it))?;
    each(&changes.touched, |(inode, path)| {
        let (kept, _) = open_inode(index, *inode)?;
        target.finish_directory(path, &kept, &download_xattrs(index, *inode, &kept)?)
    })
}

fn patch(target: &Target, index: &Index<'_>, change: &Patch) -> Result<()> {
    let Patch { file: (inode, path), attributes, outdated, written, fetched, had_xattrs } = change;
    let failed = || target.error::<io::Error>(path);
    let (dir, name) = target.parent(path).map_err(target.error(path))?;
    let flags = (OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    let file = File::open_at(dir.as_fd(), name, flags, 0).map_err(failed())?;
    file.set_len(attributes.size).map_err(failed())?;
    for &(offset, extent) in outdated {
        let (mut start, end) = (offset, attributes.size.min(offset + u64::from(extent.len)));
        let later = written.partition_point(|(at, it)| at + u64::from(it.len) <= start);
        let data = written[later..].iter().map(|(at, it)| (*at, at + u64::from(it.len)));
        for (from, to) in data.take_while(|it| it.0 < end).chain([(end, end)]) {
            if start < from {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                rustix::fs::fallocate(&file, flags, start, from - start)
                    .map_err(target.error(path))?;
            }
            start = to;
        }
    }
    let write = |extents: &[(u64, Extent)], contents: &[Vec<u8>]| {
        let mut all = extents.iter().zip(contents);
        all.try_for_each(|((offset, _), bytes)| write_all_at(&file, bytes, *offset))
            .map_err(failed())
    };
    write(written, fetched)?;
    for extents in written[fetched.len()..].chunks(EXTENTS_AT_ONCE) {
        write(extents, &download(index, &extents.iter().map(|it| it.1).collect::<Vec<_>>())?)?;
    }
    let xattrs = download_xattrs(index, *inode, attributes)?;
    if *had_xattrs {
        target.trim_xattrs(&file, &xattrs).map_err(target.error(path))?;
    }
    target.finish_new_file(&file, attributes, &xattrs).map_err(failed())?;
    // Only its own descriptor is sure to report the loss of its bytes.
    file.sync_all().map_err(failed())
}

/// Makes an empty directory for a volume. An earlier attempt may have closed it, and then it is one.
pub fn clear_for_volume(target: &Target, path: &Path) -> Result<()> {
    if target.make_top(path)? || !is_open(target, path) {
        return Ok(());
    }
    target.set_aside_others(path, &[].into(), &[].into())
}

pub fn is_open(target: &Target, dir: &Path) -> bool {
    target.names_in(dir).is_ok()
}

/// Removes a name with all that is below it.
pub fn remove_tree(target: &Target, path: &Path) -> Result<()> {
    let (mut level, mut directories) = (vec![path.to_owned()], Vec::new());
    while !level.is_empty() {
        let listed =
            parallel::map_on(CALLS_MAX, level, |path| match remove(target, &path, false) {
                Err(Errno::ISDIR) => {
                    Ok(Some((target.names_in(&path).map_err(target.error(&path))?, path)))
                }
                removed => removed.map(|()| None).map_err(target.error(&path)),
            })?;
        let (names, dirs): (Vec<_>, Vec<_>) = listed.into_iter().flatten().unzip();
        level = dirs
            .iter()
            .zip(names)
            .flat_map(|(dir, it)| it.into_iter().map(|it| dir.join(it)))
            .collect();
        directories.push(dirs);
    }
    directories.iter().rev().try_for_each(|level| {
        each(level, |path| remove(target, path, true).map_err(target.error(path)))
    })
}

/// Whether another attempt at the same route would fail likewise. It may pass if a node or the store is at fault.
pub fn is_lasting(error: &Error) -> bool {
    match error {
        Error::File(_, error) => !matches!(
            Errno::from_io_error(error),
            Some(
                Errno::IO
                    | Errno::ROFS
                    | Errno::NOSPC
                    | Errno::NOTCONN
                    | Errno::CONNABORTED
                    | Errno::INTR
            )
        ),
        Error::Unreadable(_) | Error::Absent(_) => true,
        _ => error.is_unusable(),
    }
}

fn held(marker: &Path, inode: InodeId) -> PathBuf {
    marker.join(inode.0.to_string())
}

fn each<T: Sync>(items: &[T], work: impl Fn(&T) -> Result<()> + Sync) -> Result<()> {
    parallel::map_on(CALLS_MAX, items, work).map(drop)
}

fn unless(harmless: &[Errno], outcome: rustix::io::Result<()>) -> rustix::io::Result<()> {
    outcome.or_else(|errno| if harmless.contains(&errno) { Ok(()) } else { Err(errno) })
}

fn link(target: &Target, from: &Path, to: &Path) -> rustix::io::Result<()> {
    let ((dir, name), (to_dir, to_name)) = (target.parent(from)?, target.parent(to)?);
    let (old, new) =
        (calls::At(dir.as_fd(), name.as_bytes()), calls::At(to_dir.as_fd(), to_name.as_bytes()));
    interruption()?;
    or_kernel(calls::link(old, new, false), || {
        rustix::fs::linkat(&dir, name, &to_dir, to_name, AtFlags::empty())
    })
}

fn rename(target: &Target, from: &Path, to: &Path) -> rustix::io::Result<()> {
    let ((dir, name), (to_dir, to_name)) = (target.parent(from)?, target.parent(to)?);
    interruption()?;
    rename_unless_taken(&dir, name, &to_dir, to_name)
}

fn remove(target: &Target, path: &Path, is_directory: bool) -> rustix::io::Result<()> {
    let (dir, name) = target.parent(path)?;
    let flags = if is_directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
    interruption()?;
    or_kernel(calls::remove(calls::At(dir.as_fd(), name.as_bytes()), is_directory), || {
        rustix::fs::unlinkat(&dir, name, flags)
    })
}

#[cfg(test)]
use super::tests::interruption;

#[cfg(not(test))]
#[expect(clippy::unnecessary_wraps, reason = "the tests fail here")]
const fn interruption() -> rustix::io::Result<()> {
    Ok(())
}
