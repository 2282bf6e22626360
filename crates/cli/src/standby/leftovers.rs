//! What a standby's volume keeps from when it was writable: its trash, and the files that have been set aside.
//!
//! No backup describes those, so erasures must reach them separately. They cover what was removed or last written
//! before them, and nothing that has come to the same path since.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Result, bail};
use emberfs_backup::SET_ASIDE;
use emberfs_backup::follow::Erasures;
use emberfs_types::{
    Errno, FileId, InodeId, Placement, Removal, Timestamp, Trash, TrashOp, VolumeId,
};

use crate::cluster::Cluster;
use crate::show::safe;
use crate::undelete;

/// A volume needs a moment to find out that nobody has a removed file open. One that is must not stop the standby.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);

/// Where a directory is now.
enum Place {
    Live(PathBuf),
    SetAside(PathBuf),
    Trash,
}

pub fn has_set_aside(top: &Path) -> io::Result<bool> {
    let names = fs::read_dir(top)?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().any(|it| is_set_aside(it)))
}

fn is_set_aside(name: &OsStr) -> bool {
    name.as_bytes().starts_with(SET_ASIDE.as_bytes())
}

/// Frees the files that have been removed since the volume last became writable, unless they may be held.
pub fn discard_new_trash(cluster: &Cluster, volume: VolumeId) -> Result<()> {
    let (trash, removals) = read_trash(cluster, volume)?;
    let new = removals.iter().filter(|it| it.time >= trash.complete_since && !trash.is_held());
    discard(cluster, volume, &trash, &new.map(|it| it.inode).collect::<Vec<_>>())
}

/// Destroys what these erasures cover. Only the volume's follower can. Unless the volume `keeps_files`,
/// whatever has been set aside there comes from its backup.
pub fn erase(
    cluster: &Cluster,
    Placement { volume, path: top, .. }: &Placement,
    erasures: &Erasures<'_>,
    keeps_files: bool,
) -> Result<()> {
    let (trash, removals) = read_trash(cluster, *volume)?;
    if removals.is_empty() && !keeps_files {
        return Ok(());
    }
    let mut by_directory = BTreeMap::<_, Vec<_>>::new();
    for removal in removals {
        by_directory.entry(removal.dir).or_default().push(removal);
    }
    let (mut in_trash, mut files, mut directories) = (Vec::new(), Vec::new(), Vec::new());
    let mut waiting = vec![(PathBuf::from(top), InodeId::ROOT, Place::Live(cluster.path(top)))];
    while let Some((path, inode, place)) = waiting.pop() {
        for Removal { inode, name, time, .. } in by_directory.remove(&inode).unwrap_or_default() {
            let path = path.join(OsStr::from_bytes(name.as_bytes()));
            in_trash.extend((erasures.last_of(&path) >= Some(time)).then_some(inode));
            waiting.extend(erasures.concern(&path).then_some((path, inode, Place::Trash)));
        }
        let (Place::Live(dir) | Place::SetAside(dir)) = &place else { continue };
        let is_aside = matches!(place, Place::SetAside(_));
        let entries = match fs::read_dir(dir) {
            // Any user can make so deep a tree, and must not stop the standby.
            Err(error) if error.kind() == io::ErrorKind::InvalidFilename => continue,
            entries => entries.with_context(|| safe(dir))?,
        };
        for entry in entries {
            let entry = entry?;
            let (file, name, is_dir) =
                (FileId::from_number(entry.ino()), entry.file_name(), entry.file_type()?.is_dir());
            if inode == InodeId::ROOT && keeps_files && is_dir && is_set_aside(&name) {
                waiting.push((path.clone(), file.inode, Place::SetAside(entry.path())));
                continue;
            }
            let path = path.join(name);
            if file.volume != *volume || !erasures.concern(&path) {
                continue;
            }
            let erased = erasures.last_of(&path).filter(|_| is_aside);
            if is_dir {
                directories.extend(erased.map(|_| entry.path()));
                waiting.push((
                    path,
                    file.inode,
                    if is_aside { Place::SetAside } else { Place::Live }(entry.path()),
                ));
            } else if erased.is_some() {
                let found = entry.metadata()?;
                let written =
                    Timestamp { seconds: found.mtime(), nanos: found.mtime_nsec().try_into()? };
                files.extend((erased >= Some(written)).then(|| entry.path()));
            }
        }
    }
    // Only the directories lead to the trash's files, so they go last.
    let remove =
        |path: &PathBuf, outcome: io::Result<()>| match outcome.as_ref().map_err(io::Error::kind) {
            Err(io::ErrorKind::DirectoryNotEmpty | io::ErrorKind::InvalidFilename) => Ok(()),
            _ => outcome.with_context(|| safe(path)),
        };
    files.iter().try_for_each(|it| remove(it, fs::remove_file(it)))?;
    discard(cluster, *volume, &trash, &in_trash)?;
    directories.iter().rev().try_for_each(|it| remove(it, fs::remove_dir(it)))
}

fn read_trash(cluster: &Cluster, volume: VolumeId) -> Result<(Trash, Vec<Removal>)> {
    let trash = undelete::ask(cluster, volume, TrashOp::Report)?.unwrap_or_default();
    Ok((trash, undelete::read_log(cluster, volume, &trash)?))
}

/// A file stays if it has another name, or stays open.
fn discard(
    cluster: &Cluster,
    volume: VolumeId,
    &Trash { tail, .. }: &Trash,
    files: &[InodeId],
) -> Result<()> {
    let mut calls: Vec<_> = files
        .iter()
        .map(|&inode| (InodeId::ROOT, TrashOp::DiscardBefore { inode, tail }))
        .collect();
    let began = Instant::now();
    loop {
        let mut open = Vec::new();
        for (&call, answer) in calls.iter().zip(cluster.administer_trash(volume, &calls)?) {
            match answer {
                Ok(_) | Err(Errno::EMLINK) => {}
                Err(Errno::EBUSY) => open.push(call),
                Err(errno) => bail!("the trash cannot let go of a file ({errno}); try again"),
            }
        }
        if open.is_empty() {
            return Ok(());
        } else if began.elapsed() > CLOSE_TIMEOUT {
            eprintln!(
                "Warning: {} files stay in the trash of volume {volume}, since they are open.",
                open.len()
            );
            return Ok(());
        }
        calls = open;
        thread::sleep(POLL);
    }
}
