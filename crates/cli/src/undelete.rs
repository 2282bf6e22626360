//! `emberfs undelete`: puts removed files back from their volume's trash.

pub mod erased;
mod filed;
mod long_paths;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use chrono::{DateTime, Utc};
use clap::Args;
use emberfs_admin::mounts;
use emberfs_backup::{is_left_by_restore, is_unspent_marker};
use emberfs_types::{
    AdminOp, Errno, FileId, InodeId, Kind, Removal, Reply, Trash, TrashOp, VolumeId, erasure_tag,
};
use serde_json::json;

use crate::cluster::Cluster;
use crate::show::safe;
use crate::times::parse_since;
use crate::{print, show};
use filed::{InFolders, folder_of, is_for_deliveries};
use long_paths::{BYTES_MAX, DEPTH_MAX, is_too_long, reach, symlink_metadata};

/// Dovecot gives a Maildir's folder this name before it empties it. It never shows such a directory, and
/// removes it again with the next folder.
const DOVECOT_TRASHED: &str = "..DOVECOT-TRASHED";
/// The directories through which a Maildir's message moves.
const MAILDIR_STAGES: [&str; 3] = ["tmp", "new", "cur"];

#[derive(Args)]
pub struct Arguments {
    /// A file or directory in a mount, which may itself have been removed
    path: PathBuf,
    /// Bring back what was removed at or after this time, such as "1 hour ago", yesterday or "2027-01-31 14:00"
    #[arg(long, value_name = "TIME", value_parser = parse_since)]
    since: DateTime<Utc>,
    /// Show what would be brought back, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let path = path::absolute(&arguments.path)?;
    let start = path.ancestors().find(|it| it.is_dir()).context("no directory leads there")?;
    let (start, missing) = (start.canonicalize()?, path.strip_prefix(start)?);
    let outside = || format!("{} is not inside an emberfs mount", safe(&path));
    let (_, inside) = mounts::containing(&start)?.with_context(outside)?;
    let (cluster, top) = (Cluster::behind(&start)?, id_of(&start)?);
    let path = cluster.path(inside.join(missing));
    let volume = cluster.placement(top.volume)?.path;
    let advice = format!("See `emberfs volume set {} --keep-deleted`", safe(cluster.path(&volume)));
    let trash = ask(&cluster, top.volume, TrashOp::Report)?;
    let Some(trash) = trash else {
        let mut volumes = cluster.shown_volumes()?.into_iter().map(|it| cluster.path(it.path));
        let inner = volumes.find(|top| top.starts_with(&path) && *top != path);
        let hint = inner.map(|top| {
            format!(
                ". Each volume below the path, such as {}, needs a command of its own",
                safe(&top)
            )
        });
        bail!("the volume {volume} keeps no removed files. {advice}{}", hint.unwrap_or_default());
    };

    let mut removals = BTreeMap::<_, Vec<_>>::new();
    for removal in read_log(&cluster, top.volume, &trash)?.into_iter().rev() {
        if emberfs_backup::date(removal.time) >= arguments.since {
            removals.entry(removal.dir).or_default().push(removal);
        }
    }
    // Any directory on the way may have been removed and made again.
    let (start, present) = (cluster.path(&volume), files_below(&path, top.volume)?);
    let (id, former) = (Some(FileId::root_of(top.volume)), Vec::new());
    let mut waiting = vec![Directory { path: start, id, former }];
    let (dry_run, [restored, skipped, linked, erased, folders, markers]) =
        (arguments.dry_run, Default::default());
    let mut work = Undelete {
        cluster,
        volume: top.volume,
        path,
        dry_run,
        removals,
        present,
        removed_top: None,
        filed: InFolders::new(),
        restored,
        skipped,
        linked,
        erased,
        folders,
        markers,
    };
    let (mut outcome, mut too_deep) = (Ok(()), None);
    while let Some(directory) = waiting.pop().filter(|_| outcome.is_ok()) {
        if is_too_long(&directory.path) {
            let start = directory.path.iter().take(work.path.iter().count() + 2);
            too_deep = Some(start.collect::<PathBuf>());
        } else {
            outcome = work.fill(&directory).map(|below| waiting.extend(below));
        }
    }
    work.report(arguments.json);
    outcome?;
    let complete_since = emberfs_backup::date(trash.complete_since);
    if complete_since > arguments.since {
        let time = complete_since.format("%FT%TZ");
        eprintln!(
            "Warning: the trash of {volume} lacks files that were removed before {time}. {advice}."
        );
    }
    if let Some(start) = too_deep.map(safe) {
        bail!(
            "paths of over {DEPTH_MAX} names or {BYTES_MAX} bytes, as below {start}, were passed over. \
             Move such a directory higher up, and give the command again"
        );
    }
    ensure!(
        work.skipped.is_empty(),
        "{} removed files or directories stay in the trash, because their names are taken. To bring one \
         back, rename what has its name within its directory, and give the command again",
        work.skipped.len()
    );
    ensure!(
        work.markers.is_empty(),
        "{} of the directories that have come back may be half restored",
        work.markers.len()
    );
    let is_idle = work.restored.is_empty() && work.linked.is_empty();
    ensure!(!is_idle, "the trash has nothing to bring back at {} from that time", safe(&work.path));
    Ok(())
}

/// Has a volume's primary carry out an operation that gives the state of its trash.
pub fn ask(cluster: &Cluster, volume: VolumeId, op: TrashOp) -> Result<Option<Trash>> {
    match cluster.administer(FileId::root_of(volume), AdminOp::Trash(op))? {
        Ok(Reply::Trash(trash)) => Ok(trash.map(|trash| *trash)),
        other => {
            bail!("the volume's primary answered {other:?}. See `emberfs status`, and try again")
        }
    }
}

/// The line by which `volume set` describes a trash.
pub fn describe(Trash { held, retention_s, .. }: &Trash) -> String {
    let retention = humantime::format_duration(std::time::Duration::from_secs(*retention_s));
    let rule = if *retention_s == 0 {
        "only for the next backup".into()
    } else {
        format!("for {retention}")
    };
    format!(
        "Its trash holds {} in {} files, and keeps removed files {rule}",
        show::size(held.bytes),
        held.files
    )
}

/// The removals up to the end of `trash`, oldest first.
pub fn read_log(cluster: &Cluster, volume: VolumeId, trash: &Trash) -> Result<Vec<Removal>> {
    let (mut all, mut offset) = (Vec::new(), trash.head);
    while offset < trash.tail {
        let read = AdminOp::Trash(TrashOp::Read(offset));
        let next = match cluster.administer(FileId::root_of(volume), read)? {
            Ok(Reply::Data(page)) => {
                all.extend(Removal::decode_all(offset, &page));
                all.last().map(|last| last.span.end)
            }
            // The page has been purged meanwhile.
            Err(Errno::ESTALE) => ask(cluster, volume, TrashOp::Report)?.map(|it| it.head),
            _ => None,
        };
        offset = next
            .filter(|&next| next > offset)
            .context("the trash cannot be read. See `emberfs status`")?;
    }
    Ok(all)
}

fn may_be_lock(removal: &Removal) -> bool {
    let is_named_so = ["*.lock", "*.newlock"].iter().any(|pattern| removal.name.matches(pattern));
    removal.kind == Kind::File && (removal.is_empty || is_named_so)
}

fn id_of(path: &Path) -> Result<FileId> {
    let found = symlink_metadata(path).with_context(|| safe(path))?;
    Ok(FileId::from_number(found.ino()))
}

/// The wanted names in a directory, each with its file and whether that is a directory.
fn list(dir: &Path, is_wanted: impl Fn(&Path) -> bool) -> Result<Vec<(PathBuf, FileId, bool)>> {
    let entries = match reach(dir, Path::read_dir) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(Vec::new());
        }
        entries => entries.with_context(|| safe(dir))?,
    };
    let describe = |entry: fs::DirEntry| {
        let is_directory = entry.file_type()?.is_dir();
        // A listing gives the directory that a volume covers, and not the volume's own.
        let path = dir.join(entry.file_name());
        let id = if is_directory { id_of(&path)? } else { FileId::from_number(entry.ino()) };
        Ok((path, id, is_directory))
    };
    let entries =
        entries.filter(|it| it.as_ref().map_or(true, |it| is_wanted(&dir.join(it.file_name()))));
    entries.map(|entry| describe(entry?)).collect()
}

/// The files of a volume that have a name below `path`, other than in a Maildir's `tmp`.
fn files_below(path: &Path, volume: VolumeId) -> Result<BTreeSet<InodeId>> {
    let (mut files, mut waiting) = (BTreeSet::new(), vec![path.to_owned()]);
    while let Some(dir) = waiting.pop() {
        let is_seen = !is_for_deliveries(&dir);
        for (path, id, is_directory) in list(&dir, |_| true)? {
            if id.volume == volume {
                files.extend(is_seen.then_some(id.inode));
                waiting.extend((is_directory && !is_too_long(&path)).then_some(path));
            } else {
                eprintln!(
                    "Note: {} is another volume, and needs a command of its own.",
                    safe(&path)
                );
            }
        }
    }
    Ok(files)
}

/// A directory to put names back into.
struct Directory {
    path: PathBuf,
    /// In a dry run, a directory that would be brought back has none.
    id: Option<FileId>,
    /// The removed directories that have had its path.
    former: Vec<InodeId>,
}

impl Directory {
    /// The files that have been renamed since an earlier command put them back into this removed directory.
    /// Such a directory is wanted whole, so a name elsewhere does not count, and nor does one that `removals`
    /// has. But a Maildir's message moves from `tmp` to `new`, and then to `cur`.
    fn renamed(&self, removals: &[Removal]) -> Result<BTreeSet<InodeId>> {
        let logged: BTreeSet<_> =
            removals.iter().map(|it| (it.inode, it.name.as_bytes())).collect();
        let mut found = list(&self.path, |_| true)?;
        found.retain(|(path, id, _)| {
            !logged.contains(&(id.inode, path.file_name().unwrap_or_default().as_bytes()))
        });
        for later in MAILDIR_STAGES.iter().skip_while(|it| !self.path.ends_with(it)).skip(1) {
            found.extend(list(&self.path.with_file_name(later), |_| true)?);
        }
        let ids = found.into_iter().map(|(_, id, _)| id);
        Ok(ids
            .filter(|id| self.id.is_some_and(|it| it.volume == id.volume))
            .map(|id| id.inode)
            .collect())
    }
}

struct Undelete {
    cluster: Cluster,
    volume: VolumeId,
    path: PathBuf,
    dry_run: bool,
    /// By directory.
    removals: BTreeMap<InodeId, Vec<Removal>>,
    /// A program may rename by a link and a removal, so these files, which have a name below the path, are not missed.
    present: BTreeSet<InodeId>,
    /// The outermost removed directory that is being filled.
    removed_top: Option<PathBuf>,
    /// What has been [moved](filed) within that.
    filed: InFolders,
    restored: BTreeSet<PathBuf>,
    /// The paths that another file has.
    skipped: BTreeSet<PathBuf>,
    /// The paths whose files have another name.
    linked: BTreeSet<PathBuf>,
    /// The paths that have been erased since their removal.
    erased: BTreeSet<PathBuf>,
    /// Dovecot's folders, which have come back under new names.
    folders: BTreeSet<PathBuf>,
    /// The markers of restores that have come back with their directories.
    markers: BTreeSet<PathBuf>,
}

impl Undelete {
    /// Puts back a directory's names, the last removed first, and returns the directories in it.
    fn fill(&mut self, dir: &Directory) -> Result<Vec<Directory>> {
        let wanted = self.path.clone();
        let concerns = |path: &Path| path.starts_with(&wanted) || wanted.starts_with(path);
        let mut below = BTreeMap::new();
        for (path, id, is_directory) in list(&dir.path, concerns)? {
            if is_directory && dir.id.is_some_and(|it| it.volume == id.volume) {
                below.insert(path.clone(), Directory { path, id: Some(id), former: Vec::new() });
            }
        }
        let was_removed = !dir.former.is_empty() && dir.path.starts_with(&wanted);
        if was_removed && self.removed_top.as_ref().is_none_or(|top| !dir.path.starts_with(top)) {
            (self.filed, self.removed_top) = (self.filed_below(dir)?, Some(dir.path.clone()));
        }
        let numbers = dir.former.iter().copied().chain(dir.id.map(|id| id.inode));
        let mut removals: Vec<_> =
            numbers.filter_map(|it| self.removals.remove(&it)).flatten().collect();
        removals.sort_by_key(|removal| std::cmp::Reverse(removal.span.start));
        let renamed = was_removed.then(|| dir.renamed(&removals)).transpose()?;
        let set_aside = self.set_aside(dir, &removals)?;
        for removal in &removals {
            let path = dir.path.join(OsStr::from_bytes(removal.name.as_bytes()));
            let is_directory = removal.kind == Kind::Directory;
            // An empty file that was removed without its directory has most likely been a lock.
            let is_lock = removal.is_empty && !is_directory && !dir.former.contains(&removal.dir);
            // A deleted folder's index says so, and Dovecot would refuse to open the folder.
            let is_dead_index = self.folders.contains(&dir.path)
                && removal.name.as_bytes().starts_with(b"dovecot.index");
            let is_marker = is_unspent_marker(removal) && dir.former.contains(&removal.dir);
            let is_restores_own = is_left_by_restore(removal) && !is_marker;
            if ((is_lock || is_restores_own) && path != wanted)
                || is_dead_index
                || !(path.starts_with(&wanted) || (is_directory && concerns(&path)))
            {
                continue;
            }
            // An erased directory does not come back, so nor does anything that it held.
            if self.is_erased(removal, &path)? {
                self.erased.insert(path);
                continue;
            }
            let renamed = renamed.as_ref().filter(|_| dir.former.contains(&removal.dir));
            if renamed.unwrap_or(&self.present).contains(&removal.inode)
                || set_aside.contains(&removal.inode)
                || self.filed.contains(&(removal.inode, folder_of(&dir.path)))
            {
                self.linked.extend(symlink_metadata(&path).is_err().then_some(path));
                continue;
            }
            let shown = self.place_of(&dir.path, removal);
            let (outcome, path) = if shown == path {
                (self.put_back(dir, removal, &path)?, path)
            } else {
                (self.put_back_folder(dir, removal, &shown)?, shown)
            };
            match outcome {
                Ok(id) => {
                    if is_directory {
                        below.insert(
                            path.clone(),
                            Directory { path: path.clone(), id, former: vec![removal.inode] },
                        );
                    }
                    self.markers.extend(is_marker.then(|| path.clone()));
                    self.restored.insert(path);
                }
                Err(Errno::EEXIST) if is_directory && let Some(same) = below.get_mut(&path) => {
                    same.former.push(removal.inode);
                }
                Err(Errno::EEXIST) if id_of(&path).is_ok_and(|it| it.inode == removal.inode) => {}
                // A lock's name is used again and again, and nobody misses the earlier files.
                Err(Errno::EEXIST) if may_be_lock(removal) && path != wanted => {}
                Err(Errno::EEXIST | Errno::EPERM) => _ = self.skipped.insert(path),
                Err(Errno::ESTALE) => {
                    eprintln!("Warning: {} is no longer in the trash.", safe(&path));
                }
                Err(errno) => bail!("{}: {errno}. Give the command again to go on", safe(&path)),
            }
        }
        self.drop_earlier_names(below.values());
        Ok(below.into_values().collect())
    }

    /// If the wanted path names several removed files, those that have another name in its directory.
    fn set_aside(&self, dir: &Directory, removals: &[Removal]) -> Result<BTreeSet<InodeId>> {
        let named = removals.iter().filter(|it| self.place_of(&dir.path, it) == self.path);
        let named: BTreeSet<_> = named.map(|it| it.inode).collect();
        let found = if named.len() > 1 { list(&dir.path, |_| true)? } else { Vec::new() };
        let ids = found.into_iter().map(|(_, id, _)| id).filter(|id| id.volume == self.volume);
        Ok(ids.map(|id| id.inode).filter(|inode| named.contains(inode)).collect())
    }

    /// The path at which a removal from `dir` comes back.
    fn place_of(&self, dir: &Path, removal: &Removal) -> PathBuf {
        let name = OsStr::from_bytes(removal.name.as_bytes());
        if removal.kind == Kind::Directory && name == DOVECOT_TRASHED && dir.starts_with(&self.path)
        {
            return dir.join(format!(".Undeleted-{}", removal.inode.0));
        }
        dir.join(name)
    }

    /// Whether an erasure of the path that a removal now has, or of its name, has covered it.
    fn is_erased(&self, removal: &Removal, path: &Path) -> Result<bool> {
        let (cluster, volume) = (&self.cluster, self.volume);
        let inside = Path::new("/").join(path.strip_prefix(&cluster.config.mount)?);
        let op = TrashOp::FindErasure(erasure_tag(inside.as_os_str().as_bytes()));
        // An erased directory has been freed, so any other had another path then.
        let is_at_erased_path = erased::ask(cluster, volume, op)? >= Some(removal.time)
            && (removal.kind != Kind::Directory
                || erased::is_freed(cluster, volume, removal.inode)?);
        Ok(is_at_erased_path || erased::is_name_erased(cluster, volume, removal)?)
    }

    fn put_back(
        &self,
        dir: &Directory,
        removal: &Removal,
        path: &Path,
    ) -> Result<Result<Option<FileId>, Errno>> {
        let Some(dir) = dir.id.filter(|_| !self.dry_run) else {
            let is_taken = self.restored.contains(path) || symlink_metadata(path).is_ok();
            return Ok(if is_taken { Err(Errno::EEXIST) } else { Ok(None) });
        };
        let op = TrashOp::Undelete { offset: removal.span.start, inode: removal.inode };
        let answer = self.cluster.administer(dir, AdminOp::Trash(op))?;
        Ok(answer.map(|reply| if let Reply::Found(id, _) = reply { Some(id) } else { None }))
    }

    /// Puts a folder that Dovecot has deleted at `shown`. Nothing records the name that its user gave it.
    fn put_back_folder(
        &mut self,
        dir: &Directory,
        removal: &Removal,
        shown: &Path,
    ) -> Result<Result<Option<FileId>, Errno>> {
        if symlink_metadata(shown).is_ok() {
            self.folders.insert(shown.into());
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
        self.folders.extend(outcome.is_ok().then(|| shown.into()));
        Ok(outcome)
    }

    fn report(&self, json: bool) {
        for path in self.erased.iter().map(safe) {
            eprintln!("Note: {path} was erased, so what had that name until then is left out.");
        }
        for path in self.markers.iter().map(safe) {
            eprintln!(
                "Warning: {path} says that a restore there is unfinished. If that restore had ended, remove \
                 this file. Otherwise finish it. Until then, later backups count as half restored."
            );
        }
        if json {
            let [restored, skipped, linked] = [&self.restored, &self.skipped, &self.linked]
                .map(|paths| paths.iter().map(|it| it.to_string_lossy()).collect::<Vec<_>>());
            let report = json!({
                "restored": restored, "skipped": skipped, "linked": linked, "dry_run": self.dry_run
            });
            return print(&report.to_string());
        }
        let Self { restored, skipped, linked, .. } = self;
        if let Some(first) = linked.first().map(safe) {
            eprintln!(
                "Note: {} removed names, such as {first}, are left out, because their files have other \
                 names below the path. To bring one back, give its own path or its directory's.",
                linked.len()
            );
        }
        for path in skipped.iter().map(safe) {
            eprintln!("Note: {path} exists, so the removed file of that name stays in the trash.");
        }
        for path in &self.folders {
            eprintln!(
                "Note: {} is a deleted folder, whose name Dovecot has not kept. See `doveadm mailbox rename`.",
                safe(path)
            );
        }
        if self.dry_run {
            for path in restored.iter().map(safe) {
                print(&format!("Would bring back {path}."));
            }
        } else {
            print(&format!("Brought back {} files and directories.", restored.len()));
        }
    }
}
