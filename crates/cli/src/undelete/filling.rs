//! Puts one volume's removed names back, from the top down.
//!
//! Many directories are filled at once, so that the node is asked about their names in batches, and one commit
//! serves them all.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, bail};
use emberfs_backup::{is_left_by_restore, is_unspent_marker};
use emberfs_types::{
    AdminOp, Answer, Errno, FileId, InodeId, Kind, Removal, Reply, TrashOp, VolumeId,
};

use super::erased;
use super::filed::{InFolders, folder_of};
use super::listing::{id_of, list};
use super::long_paths::{is_too_long, reach, symlink_metadata};
use super::report::Report;
use super::returned::Returned;
use super::wanted::Wanted;
use crate::cluster::Cluster;
use crate::show::safe;

/// Dovecot gives a Maildir's folder this name before it empties it. It never shows such a directory, and
/// removes it again with the next folder.
const DOVECOT_TRASHED: &str = "..DOVECOT-TRASHED";
/// The directories through which a Maildir's message moves.
pub const MAILDIR_STAGES: [&str; 3] = ["tmp", "new", "cur"];
const DIRECTORIES_AT_ONCE: usize = 256;

/// A directory to put names back into.
pub struct Directory {
    pub path: PathBuf,
    /// In a dry run, a directory that would be brought back has none.
    pub id: Option<FileId>,
    /// The removed directories that have had its path.
    pub former: Vec<InodeId>,
    /// Whether this command has made it, so that it need not be listed.
    is_new: bool,
    /// What has been [moved](super::filed) within the outermost removed directory that it is in.
    filed: Option<Rc<InFolders>>,
}

impl Directory {
    fn list(&self, is_wanted: impl Fn(&Path) -> bool) -> Result<Vec<(PathBuf, FileId, bool)>> {
        if self.is_new { Ok(Vec::new()) } else { list(&self.path, is_wanted) }
    }

    /// A directory that is in this one already.
    fn below(&self, path: PathBuf, id: Option<FileId>) -> Self {
        Self { path, id, former: Vec::new(), is_new: false, filed: self.filed.clone() }
    }

    fn path_of(&self, removal: &Removal) -> PathBuf {
        self.path.join(OsStr::from_bytes(removal.name.as_bytes()))
    }

    /// The files that have been renamed since an earlier command put them back into this removed directory.
    /// Such a directory is wanted whole, so a name elsewhere does not count, and nor does one that `removals`
    /// has. But a Maildir's message moves from `tmp` to `new`, and then to `cur`.
    fn renamed(&self, removals: &[Removal], returned: &Returned) -> Result<BTreeSet<InodeId>> {
        let logged: BTreeSet<_> =
            removals.iter().map(|it| (it.inode, it.name.as_bytes())).collect();
        let mut found = self.list(|_| true)?;
        found.retain(|(path, id, _)| {
            !logged.contains(&(id.inode, path.file_name().unwrap_or_default().as_bytes()))
        });
        for later in MAILDIR_STAGES.iter().skip_while(|it| !self.path.ends_with(it)).skip(1) {
            let mut names = list(&self.path.with_file_name(later), |_| true)?;
            // No user misses a name in `tmp`.
            names.retain(|(path, id, _)| {
                self.path.ends_with(MAILDIR_STAGES[0]) || !returned.has(path, id.inode)
            });
            found.extend(names);
        }
        let ids = found.into_iter().map(|(_, id, _)| id);
        Ok(ids
            .filter(|id| self.id.is_some_and(|it| it.volume == id.volume))
            .map(|id| id.inode)
            .collect())
    }
}

/// A directory that is being filled.
struct Filling {
    dir: Directory,
    below: BTreeMap<PathBuf, Directory>,
    /// The removals that the operator has asked for, the last first.
    names: Vec<Wish>,
}

struct Wish {
    removal: Removal,
    path: PathBuf,
    /// Whether its file has another name, so that it is not missed.
    is_linked: bool,
    is_erased: bool,
    /// What the node has said to putting it back, if it has been asked.
    answer: Option<Answer>,
}

pub struct Undelete<'a> {
    cluster: &'a Cluster,
    pub volume: VolumeId,
    pub wanted: &'a Wanted,
    dry_run: bool,
    /// By directory.
    pub removals: BTreeMap<InodeId, Vec<Removal>>,
    pub report: &'a mut Report,
}

impl<'a> Undelete<'a> {
    pub fn new(
        cluster: &'a Cluster,
        volume: VolumeId,
        wanted: &'a Wanted,
        oldest_first: Vec<Removal>,
        dry_run: bool,
        report: &'a mut Report,
    ) -> Self {
        let mut removals = BTreeMap::<_, Vec<_>>::new();
        for removal in oldest_first.into_iter().rev() {
            removals.entry(removal.dir).or_default().push(removal);
        }
        Self { cluster, volume, wanted, dry_run, removals, report }
    }

    /// It starts at the volume's top, since any directory on the way may have been removed and made again.
    pub fn run(mut self, top: PathBuf) -> Result<()> {
        let id = Some(FileId::root_of(self.volume));
        let mut waiting =
            vec![Directory { path: top, id, former: Vec::new(), is_new: false, filed: None }];
        while !waiting.is_empty() {
            let (mut group, first) =
                (Vec::new(), waiting.len().saturating_sub(DIRECTORIES_AT_ONCE));
            // So a Maildir's `tmp` is never looked at after its `new` and `cur` have been filled.
            for dir in waiting.drain(first..).rev() {
                if is_too_long(&dir.path) {
                    let depth = self.wanted.around(&dir.path).map_or(0, |it| it.0.iter().count());
                    self.report.too_deep = Some(dir.path.iter().take(depth + 2).collect());
                } else {
                    group.push(self.look_at(dir)?);
                }
            }
            self.find_erased(&mut group)?;
            let mut outcome = self.put_back_all(&mut group);
            for mut filling in group {
                // After a failure this only records what has come back.
                filling.names.retain(|wish| outcome.is_ok() || matches!(wish.answer, Some(Ok(_))));
                outcome = self.finish(filling).map(|below| waiting.extend(below)).and(outcome);
            }
            outcome?;
        }
        Ok(())
    }

    fn look_at(&mut self, mut dir: Directory) -> Result<Filling> {
        let wanted = self.wanted;
        let was_removed = !dir.former.is_empty() && wanted.covers(&dir.path);
        if was_removed && dir.filed.is_none() {
            dir.filed = Some(self.filed_below(&dir)?.into());
        }
        let mut below = BTreeMap::new();
        for (path, id, is_directory) in dir.list(|path| wanted.concerns(path))? {
            if is_directory && dir.id.is_some_and(|it| it.volume == id.volume) {
                below.insert(path.clone(), dir.below(path, Some(id)));
            }
        }
        let numbers = dir.former.iter().copied().chain(dir.id.map(|id| id.inode));
        let mut removals: Vec<_> =
            numbers.filter_map(|it| self.removals.remove(&it)).flatten().collect();
        removals.sort_by_key(|removal| std::cmp::Reverse(removal.span.start));
        let renamed = was_removed.then(|| dir.renamed(&removals, &wanted.returned)).transpose()?;
        let (set_aside, folder) = (self.set_aside(&dir, &removals)?, folder_of(&dir.path));
        let mut names = Vec::new();
        for removal in removals {
            let (path, is_directory) = (dir.path_of(&removal), removal.kind == Kind::Directory);
            let went_with_directory = dir.former.contains(&removal.dir);
            // An empty file that was removed without its directory has most likely been a lock.
            let is_lock = removal.is_empty && !is_directory && !went_with_directory;
            // A deleted folder's index says so, and Dovecot would refuse to open the folder.
            let is_dead_index = self.report.folders.contains(&dir.path)
                && removal.name.as_bytes().starts_with(b"dovecot.index");
            let is_restores_own = is_left_by_restore(&removal)
                && !(is_unspent_marker(&removal) && went_with_directory);
            if ((is_lock || is_restores_own) && !wanted.names(&path))
                || is_dead_index
                || !(wanted.covers(&path) || (is_directory && wanted.concerns(&path)))
            {
                continue;
            }
            let present = renamed
                .as_ref()
                .filter(|_| went_with_directory)
                .or_else(|| Some(wanted.around(&path)?.1));
            let is_linked = present.is_some_and(|it| it.contains(&removal.inode))
                || set_aside.contains(&(removal.inode, path.clone()))
                || dir
                    .filed
                    .as_ref()
                    .is_some_and(|it| it.contains(&(removal.inode, folder.clone())));
            names.push(Wish { removal, path, is_linked, is_erased: false, answer: None });
        }
        Ok(Filling { dir, below, names })
    }

    fn find_erased(&self, group: &mut [Filling]) -> Result<()> {
        let wishes = group.iter().flat_map(|it| &it.names).map(|it| (&it.removal, &*it.path));
        let erased = erased::among(self.cluster, self.volume, &wishes.collect::<Vec<_>>())?;
        for (wish, is_erased) in group.iter_mut().flat_map(|it| &mut it.names).zip(erased) {
            wish.is_erased = is_erased;
        }
        Ok(())
    }

    /// Of the removals that have one name, the last must get it. So the others wait until that name is taken.
    fn put_back_all(&self, group: &mut [Filling]) -> Result<()> {
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        for Filling { dir, names, .. } in group {
            let Some(id) = dir.id.filter(|_| !self.dry_run) else { continue };
            for wish in names.iter_mut().filter(|it| !it.is_erased && !it.is_linked) {
                if self.place_of(&dir.path, &wish.removal) == wish.path {
                    queues
                        .entry((id.inode, wish.removal.name.clone()))
                        .or_default()
                        .push_back(wish);
                }
            }
        }
        let mut queues: Vec<_> =
            queues.into_iter().map(|((dir, _), it)| (dir, it, false)).collect();
        while !queues.is_empty() {
            let due = |queue: &VecDeque<_>, is_taken| if is_taken { queue.len() } else { 1 };
            let calls = queues.iter().flat_map(|(dir, queue, is_taken)| {
                queue
                    .iter()
                    .take(due(queue, *is_taken))
                    .map(|wish| (*dir, undeletion(&wish.removal)))
            });
            let mut answers =
                self.cluster.administer_trash(self.volume, &calls.collect::<Vec<_>>())?.into_iter();
            for (_, queue, is_taken) in &mut queues {
                let mut failure = None;
                for (wish, answer) in queue.drain(..due(queue, *is_taken)).zip(&mut answers) {
                    *is_taken |= matches!(answer, Ok(_) | Err(Errno::EEXIST | Errno::EPERM));
                    failure = answer.clone().err().filter(|&it| !*is_taken && it != Errno::ESTALE);
                    wish.answer = Some(answer);
                }
                // The name must stay free for the next command.
                if let Some(errno) = failure {
                    queue.drain(..).for_each(|wish| wish.answer = Some(Err(errno)));
                }
            }
            queues.retain(|(_, queue, _)| !queue.is_empty());
        }
        Ok(())
    }

    /// Notes what has become of a directory's names, and returns the directories in it.
    fn finish(&mut self, Filling { dir, mut below, names }: Filling) -> Result<Vec<Directory>> {
        let mut failure = None;
        for Wish { removal, path, is_linked, is_erased, answer } in names {
            // An erased directory does not come back, so nor does anything that it held.
            if is_erased {
                self.report.erased.insert(path);
                continue;
            } else if is_linked {
                if symlink_metadata(&path).is_err() {
                    let is_doubtful = !dir.former.contains(&removal.dir)
                        && self.wanted.may_lack(&dir.path, removal.inode);
                    self.report.doubtful.extend(is_doubtful.then(|| path.clone()));
                    self.report.linked.insert(path);
                }
                continue;
            }
            let (shown, is_directory) =
                (self.place_of(&dir.path, &removal), removal.kind == Kind::Directory);
            let (outcome, path) = match answer {
                Some(answer) => (answer.map(|it| found(&it)), path),
                None if shown == path => (self.put_back(&dir, &removal, &path)?, path),
                None => (self.put_back_folder(&dir, &removal, &shown)?, shown),
            };
            match outcome {
                Ok(id) => {
                    if is_directory {
                        let new = Directory {
                            former: vec![removal.inode],
                            is_new: true,
                            ..dir.below(path.clone(), id)
                        };
                        below.insert(path.clone(), new);
                    }
                    let is_marker =
                        is_unspent_marker(&removal) && dir.former.contains(&removal.dir);
                    self.report.markers.extend(is_marker.then(|| path.clone()));
                    self.report.restored.insert(path);
                }
                Err(Errno::EEXIST) if is_directory && let Some(same) = below.get_mut(&path) => {
                    same.former.push(removal.inode);
                }
                Err(Errno::EEXIST) if id_of(&path).is_ok_and(|it| it.inode == removal.inode) => {}
                // A lock's name is used again and again, and nobody misses the earlier files.
                Err(Errno::EEXIST) if may_be_lock(&removal) && !self.wanted.names(&path) => {}
                Err(Errno::EEXIST | Errno::EPERM) => _ = self.report.skipped.insert(path),
                Err(Errno::ESTALE) => {
                    eprintln!("Warning: {} is no longer in the trash.", safe(&path));
                }
                Err(errno) => _ = failure.get_or_insert((path, errno)),
            }
        }
        if let Some((path, errno)) = failure {
            bail!("{}: {errno}. Give the command again to go on", safe(&path));
        }
        self.drop_earlier_names(below.values());
        Ok(below.into_values().collect())
    }

    /// If a wanted path names several removed files, those that have another name in its directory, each with that path.
    fn set_aside(
        &self,
        dir: &Directory,
        removals: &[Removal],
    ) -> Result<BTreeSet<(InodeId, PathBuf)>> {
        let mut named = BTreeMap::<_, BTreeSet<_>>::new();
        for removal in removals.iter().filter(|it| self.wanted.names(&dir.path_of(it))) {
            named.entry(dir.path_of(removal)).or_default().insert(removal.inode);
        }
        named.retain(|_, inodes| inodes.len() > 1);
        let found = if named.is_empty() { Vec::new() } else { dir.list(|_| true)? };
        let found: BTreeSet<_> = found
            .into_iter()
            .filter(|it| it.1.volume == self.volume)
            .map(|it| it.1.inode)
            .collect();
        Ok(named
            .iter()
            .flat_map(|(path, inodes)| inodes.intersection(&found).map(|&it| (it, path.clone())))
            .collect())
    }

    /// The path at which a removal from `dir` comes back.
    pub fn place_of(&self, dir: &Path, removal: &Removal) -> PathBuf {
        let name = OsStr::from_bytes(removal.name.as_bytes());
        if removal.kind == Kind::Directory && name == DOVECOT_TRASHED && self.wanted.covers(dir) {
            return dir.join(format!(".Undeleted-{}", removal.inode.0));
        }
        dir.join(name)
    }

    fn put_back(
        &self,
        dir: &Directory,
        removal: &Removal,
        path: &Path,
    ) -> Result<Result<Option<FileId>, Errno>> {
        let Some(dir) = dir.id.filter(|_| !self.dry_run) else {
            let is_taken = self.report.restored.contains(path) || symlink_metadata(path).is_ok();
            return Ok(if is_taken { Err(Errno::EEXIST) } else { Ok(None) });
        };
        Ok(self.cluster.administer(dir, AdminOp::Trash(undeletion(removal)))?.map(|it| found(&it)))
    }

    /// Puts a folder that Dovecot has deleted at `shown`. Nothing records the name that its user gave it.
    fn put_back_folder(
        &mut self,
        dir: &Directory,
        removal: &Removal,
        shown: &Path,
    ) -> Result<Result<Option<FileId>, Errno>> {
        if symlink_metadata(shown).is_ok() {
            self.report.folders.insert(shown.into());
            // The directory is filled only if its owner owns the Maildir too.
            let owner = |path| symlink_metadata(path).map(|it| it.uid());
            return Ok(Err(if owner(shown)? == owner(&dir.path)? {
                Errno::EEXIST
            } else {
                Errno::EPERM
            }));
        }
        let hidden = dir.path.join(DOVECOT_TRASHED);
        if !self.dry_run {
            // An interrupted command may have left it, empty.
            _ = reach(&hidden, |it| fs::remove_dir(it));
        }
        let outcome = self.put_back(dir, removal, &hidden)?;
        if outcome.is_ok() && !self.dry_run {
            reach(&hidden, |from| reach(shown, |to| fs::rename(from, to)))
                .with_context(|| safe(&hidden))?;
        }
        self.report.folders.extend(outcome.is_ok().then(|| shown.into()));
        Ok(outcome)
    }
}

const fn undeletion(removal: &Removal) -> TrashOp {
    TrashOp::Undelete { offset: removal.span.start, inode: removal.inode }
}

const fn found(reply: &Reply) -> Option<FileId> {
    if let Reply::Found(id, _) = reply { Some(*id) } else { None }
}

fn may_be_lock(removal: &Removal) -> bool {
    let is_named_so = ["*.lock", "*.newlock"].iter().any(|pattern| removal.name.matches(pattern));
    removal.kind == Kind::File && (removal.is_empty || is_named_so)
}
