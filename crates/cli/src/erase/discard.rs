//! Finds the files of an erased path in the trash, and has the volume purge them.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use emberfs_types::{AdminOp, Answer, Errno, FileId, InodeId, Removal, TrashOp};

use super::places::{self, Place};
use super::target::{Files, Target};
use crate::show::safe;
use crate::undelete::erased;
use crate::{show, undelete};

/// Each call waits for a commit.
const CALLS_AT_ONCE: usize = 16;
const POLL: Duration = Duration::from_millis(200);
/// A volume finds out well within this time that nobody has a removed file open.
const FIRST_REMINDER: Duration = Duration::from_secs(2);
const REMIND_EVERY: Duration = Duration::from_secs(30);

/// The files that the trash's log names.
pub struct Found {
    /// Those that lost a name at or below the path.
    pub own: Files,
    /// The copies of the path that restores have made, and that still exist.
    pub copies: Vec<PathBuf>,
    /// The removals of the path itself, and of such copies.
    tops: Vec<Removal>,
    /// The removals elsewhere, by file.
    others: BTreeMap<InodeId, Vec<Removal>>,
    /// How far the log has been read.
    tail: u64,
}

impl Found {
    /// Whether a file has lost a name elsewhere that no erasure has covered, so that somebody may want it back.
    fn is_wanted(&self, target: &Target, inode: InodeId) -> Result<bool> {
        let (cluster, volume) = (&target.cluster, target.placement.volume);
        for removal in self.others.get(&inode).into_iter().flatten() {
            let is_erased = erased::is_name_erased(cluster, volume, removal)?
                || (self.others.contains_key(&removal.dir)
                    && erased::is_freed(cluster, volume, removal.dir)?);
            if !is_erased {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// `live` is what has a name at or below the path, or had one a moment ago.
pub fn in_trash(target: &Target, live: &Files) -> Result<Found> {
    let (cluster, volume) = (&target.cluster, target.placement.volume);
    let trash = undelete::ask(cluster, volume, TrashOp::Report)?.unwrap_or_default();
    let mut by_directory = places::Log::new();
    for removal in undelete::read_log(cluster, volume, &trash)? {
        by_directory.entry(removal.dir).or_default().push(removal);
    }
    let (mut own, mut tops, mut copies) = (Files::new(), Vec::new(), Vec::new());
    for place in places::of(target, &mut by_directory)? {
        let inode = place.inode();
        match place {
            Place::Live(_, path) if path != target.cluster.path(&target.inside) => {
                copies.push(path);
                continue;
            }
            Place::Live(..) => {}
            Place::Removed(removal) => tops.push(removal),
        }
        own.insert(inode, target.path.clone());
    }
    let mut waiting: Vec<_> = own.clone().into_iter().chain(live.clone()).collect();
    while let Some((dir, path)) = waiting.pop() {
        for Removal { inode, name, .. } in by_directory.remove(&dir).unwrap_or_default() {
            let path = path.join(OsStr::from_bytes(name.as_bytes()));
            own.insert(inode, path.clone());
            waiting.push((inode, path));
        }
    }
    own.retain(|inode, _| !live.contains_key(inode));
    let mut others = BTreeMap::<_, Vec<_>>::new();
    for removal in by_directory.into_values().flatten() {
        others.entry(removal.inode).or_default().push(removal);
    }
    Ok(Found { own, copies, tops, others, tail: trash.tail })
}

/// Fails if the cluster's version is too old for [`all`]. The top directory has a name, so it stays.
pub fn expect_supported(target: &Target) -> Result<()> {
    discard(target, &[InodeId::ROOT], 0).map(drop)
}

/// Waits until each of these files, and each that the trash has of the path, is gone or is known to be
/// shared with another path. Returns how many are shared.
pub fn all(target: &Target, removed: &Files) -> Result<usize> {
    let mut found = in_trash(target, removed)?;
    let mut files = removed.clone();
    files.append(&mut found.own);
    let (mut shared, mut remind_at) = (BTreeSet::new(), Instant::now() + FIRST_REMINDER);
    loop {
        for &inode in files.keys() {
            shared.extend(found.is_wanted(target, inode)?.then_some(inode));
        }
        files.retain(|inode, _| !shared.contains(inode));
        let mut has_unread_removals = false;
        let inodes: Vec<_> = files.keys().copied().collect();
        for inodes in inodes.chunks(CALLS_AT_ONCE) {
            show::progress(&format!("{} files to go", files.len()));
            for (inode, answer) in inodes.iter().zip(discard(target, inodes, found.tail)?) {
                match answer {
                    Err(Errno::EBUSY) => continue,
                    Err(Errno::ESTALE) => {
                        has_unread_removals = true;
                        continue;
                    }
                    Err(Errno::EMLINK) => _ = shared.insert(*inode),
                    Err(errno) => bail!("{}: {errno}", safe(&files[inode])),
                    Ok(_) => {}
                }
                files.remove(inode);
            }
        }
        show::progress("");
        let Some(example) = files.values().next_back() else {
            let staying = found.tops.iter().filter(|it| shared.contains(&it.inode));
            for tag in staying.map(Removal::erasure_tag).collect::<BTreeSet<_>>() {
                target.record_tag(tag)?;
            }
            return Ok(shared.len());
        };
        if has_unread_removals {
            let before = std::mem::replace(&mut found, in_trash(target, removed)?);
            ensure!(found.tail > before.tail, "{}: {}", safe(example), Errno::ESTALE);
        } else if files.len() == inodes.len() && Instant::now() >= remind_at {
            remind_at = Instant::now() + REMIND_EVERY;
            eprintln!(
                "Waiting for {} files that are still open, such as {}. End the user's processes on \
                 every server.",
                files.len(),
                safe(example)
            );
        }
        thread::sleep(POLL);
    }
}

fn discard(target: &Target, inodes: &[InodeId], tail: u64) -> Result<Vec<Answer>> {
    let top = FileId::root_of(target.placement.volume);
    let call = |inode| {
        target.cluster.administer(top, AdminOp::Trash(TrashOp::DiscardBefore { inode, tail }))
    };
    thread::scope(|scope| {
        let calls: Vec<_> = inodes.iter().map(|&inode| scope.spawn(move || call(inode))).collect();
        calls.into_iter().map(|call| call.join().expect("a call does not panic")).collect()
    })
}
