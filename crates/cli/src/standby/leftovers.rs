//! What a standby's volume keeps from when it was writable: its trash, and the files that have been set aside.
//!
//! No backup describes those, so erasures must reach them separately. They cover what was removed or last changed
//! before them, and nothing that has come to the same path since.
//!
//! Mail software gives a message any modification time, so that alone shows nothing. But setting a file aside renews
//! its change time. So the former counts too, for an erasure that the volume has not met while it was writable.

use std::collections::{BTreeMap, BTreeSet};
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
    AdminOp, Errno, FileId, InodeId, Placement, Removal, Timestamp, Trash, TrashOp, VolumeId,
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
    discard(cluster, volume, &trash, new).map(drop)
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
    // Its trash is no older than its promotion, which came after it had applied the erasures until then.
    let met_until = erasures.last_own(*volume)?.max(Some(trash.complete_since));
    let mut by_directory = BTreeMap::<_, Vec<_>>::new();
    for removal in removals {
        by_directory.entry(removal.dir).or_default().push(removal);
    }
    let (mut in_trash, mut files, mut directories) = (Vec::new(), Vec::new(), Vec::new());
    let mut waiting = vec![(PathBuf::from(top), InodeId::ROOT, Place::Live(cluster.path(top)))];
    while let Some((path, inode, place)) = waiting.pop() {
        for removal in by_directory.remove(&inode).unwrap_or_default() {
            let (path, inode) =
                (path.join(OsStr::from_bytes(removal.name.as_bytes())), removal.inode);
            in_trash.extend((erasures.last_of(&path) >= Some(removal.time)).then_some(removal));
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
                let is_before = |seconds, nanos: i64| {
                    anyhow::Ok(erased >= Some(Timestamp { seconds, nanos: nanos.try_into()? }))
                };
                let is_covered = is_before(found.ctime(), found.ctime_nsec())?
                    || (erased > met_until && is_before(found.mtime(), found.mtime_nsec())?);
                files.extend(is_covered.then(|| entry.path()));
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
    let open = discard(cluster, *volume, &trash, in_trash.iter())?;
    // `undelete` leaves out a name that has such a record.
    for removal in in_trash.iter().filter(|it| open.contains(&it.inode)) {
        let record = AdminOp::Trash(TrashOp::RecordErasure(removal.erasure_tag()));
        cluster.administer(FileId::root_of(*volume), record)??;
    }
    directories.iter().rev().try_for_each(|it| remove(it, fs::remove_dir(it)))
}

fn read_trash(cluster: &Cluster, volume: VolumeId) -> Result<(Trash, Vec<Removal>)> {
    let trash = undelete::ask(cluster, volume, TrashOp::Report)?.unwrap_or_default();
    Ok((trash, undelete::read_log(cluster, volume, &trash)?))
}

/// A file stays if it has another name, or stays open. Returns the open ones.
fn discard<'a>(
    cluster: &Cluster,
    volume: VolumeId,
    &Trash { tail, .. }: &Trash,
    removals: impl Iterator<Item = &'a Removal>,
) -> Result<BTreeSet<InodeId>> {
    let (mut files, began) = (removals.map(|it| it.inode).collect::<Vec<_>>(), Instant::now());
    loop {
        let call = |&inode| (InodeId::ROOT, TrashOp::DiscardBefore { inode, tail });
        let (calls, mut open) = (files.iter().map(call).collect::<Vec<_>>(), Vec::new());
        for (&file, answer) in files.iter().zip(cluster.administer_trash(volume, &calls)?) {
            match answer {
                Ok(_) | Err(Errno::EMLINK) => {}
                Err(Errno::EBUSY) => open.push(file),
                Err(errno) => bail!("the trash cannot let go of a file ({errno}); try again"),
            }
        }
        if open.is_empty() {
            return Ok(BTreeSet::new());
        } else if began.elapsed() > CLOSE_TIMEOUT {
            eprintln!(
                "Warning: {} files stay in the trash of volume {volume}, since they are open.",
                open.len()
            );
            return Ok(open.into_iter().collect());
        }
        files = open;
        thread::sleep(POLL);
    }
}
