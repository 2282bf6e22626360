//! Follows a random history into a local directory, while steps are interrupted at random.

use std::collections::BTreeMap;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use emberfs_store::{Gap, MemoryMedium};
use emberfs_types::{Change, Edit, Entry, Inode, Kind, MetaKey, Name, VolumeId};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;

use super::*;
use crate::Erasure;
use crate::test_site::Site;

/// How many more changes succeed. Only one test uses it.
static CHANGES_LEFT: AtomicI64 = AtomicI64::new(i64::MAX);

pub fn interruption() -> rustix::io::Result<()> {
    if CHANGES_LEFT.fetch_sub(1, Relaxed) > 0 { Ok(()) } else { Err(Errno::IO) }
}

/// So few that files and directories often take each other's.
const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "x.lock"];

/// For each path: the mode, the time, the contents, and the file's first path.
type Described = BTreeMap<PathBuf, (u32, i64, Vec<u8>, PathBuf)>;

struct Source {
    site: Site,
    rng: SmallRng,
    files: BTreeMap<InodeId, (Inode, Vec<u8>)>,
    entries: BTreeMap<(InodeId, &'static str), InodeId>,
    last: u64,
}

impl Source {
    fn new(seed: u64) -> Self {
        let (site, rng) = (Site::new(), SmallRng::seed_from_u64(seed));
        let files = [(InodeId::ROOT, (Inode::empty(Kind::Directory, 0o755, site.now), vec![]))];
        Self { site, rng, files: files.into(), entries: BTreeMap::new(), last: 10 }
    }

    fn change(
        &mut self,
        id: InodeId,
        with: Option<Change>,
        data: &[u8],
        edit: impl FnOnce(&mut Inode, &mut Vec<u8>),
    ) {
        self.site.now.seconds += 1;
        let (inode, contents) = self.files.get_mut(&id).unwrap();
        edit(inode, contents);
        (inode.ctime, inode.size) = (self.site.now, contents.len() as u64);
        let changes = [Change::PutInode(id, *inode)].into_iter().chain(with).collect();
        self.site.digest(&Edit { changes, data: data.to_vec().into() });
    }

    fn write(&mut self, inode: InodeId, offset: usize, data: &[u8]) {
        let (write, now) =
            (Change::Write { inode, offset: offset as u64, fresh: false }, self.site.now);
        self.change(inode, Some(write), data, |inode, contents| {
            contents.resize(contents.len().max(offset + data.len()), 0);
            contents[offset..][..data.len()].copy_from_slice(data);
            inode.mtime = now;
        });
    }

    fn link(&mut self, at @ (dir, name): (InodeId, &'static str), inode: InodeId) {
        let (entry, now) = (Entry { inode, kind: self.files[&inode].0.kind }, self.site.now);
        let put = Change::PutEntry { dir, name: Name::new(name.as_bytes()).unwrap(), entry };
        self.entries.insert(at, inode);
        self.change(dir, Some(put), b"", |dir, _| dir.mtime = now);
        self.change(inode, None, b"", |inode, _| inode.links += 1);
    }

    fn unlink(&mut self, at @ (dir, name): (InodeId, &'static str)) -> InodeId {
        let (inode, now) = (self.entries.remove(&at).unwrap(), self.site.now);
        let removal = Change::RemoveEntry { dir, name: Name::new(name.as_bytes()).unwrap() };
        self.change(dir, Some(removal), b"", |dir, _| dir.mtime = now);
        self.change(inode, None, b"", |inode, _| inode.links -= 1);
        inode
    }

    /// A file that loses its last name stays, as in the trash.
    fn remove_tree(&mut self, at: (InodeId, &'static str)) {
        let inode = self.entries[&at];
        for name in NAMES {
            if self.entries.contains_key(&(inode, name)) {
                self.remove_tree((inode, name));
            }
        }
        self.unlink(at);
    }

    fn paths(&self, dir: InodeId, path: &Path) -> Vec<(PathBuf, InodeId)> {
        let names = NAMES.iter().filter_map(|&name| Some((name, *self.entries.get(&(dir, name))?)));
        let below = names.flat_map(|(name, inode)| self.paths(inode, &path.join(name)));
        [(path.into(), dir)].into_iter().chain(below).collect()
    }

    fn change_at_random(&mut self) {
        let Self { rng, files, entries, .. } = self;
        let is_live_directory = |it: &Inode| it.kind == Kind::Directory && it.links > 0;
        let dirs = files.iter().filter(|it| is_live_directory(&it.1.0)).map(|it| *it.0);
        let to = (dirs.choose(rng).unwrap(), NAMES.into_iter().choose(rng).unwrap());
        let from = entries.keys().copied().choose(rng);
        let others = files.iter().filter(|it| it.1.0.kind != Kind::Directory);
        let other = others.map(|(&id, it)| (id, it.0.kind, it.1.len())).choose(rng);
        let file = other.filter(|it| it.1 == Kind::File);
        let is_free = !entries.contains_key(&to);
        let (offset, len) =
            (rng.random_range(0..=file.map_or(0, |it| it.2) + 9000), rng.random_range(1..30_000));
        let (data, now) =
            ((0..len).map(|it| (it * offset % 251) as u8).collect::<Vec<_>>(), self.site.now);
        match (rng.random_range(0..20), from, other, file) {
            (choice @ 0..8, ..) if is_free => {
                let kind = [Kind::Directory, Kind::File, Kind::File, Kind::Symlink][choice % 4];
                self.last += 1;
                let (id, mode) =
                    (InodeId(self.last), if kind == Kind::Symlink { 0o777 } else { 0o750 });
                self.files
                    .insert(id, (Inode { links: 0, ..Inode::empty(kind, mode, now) }, vec![]));
                self.link(to, id);
                match kind {
                    Kind::File => self.write(id, 0, &data),
                    Kind::Symlink => self.write(id, 0, id.to_string().as_bytes()),
                    _ => {}
                }
            }
            (8..12, Some(from), ..) => {
                let is_inside =
                    |at| self.paths(self.entries[at], Path::new("")).iter().any(|it| it.1 == to.0);
                if from != to && !is_inside(&from) {
                    let inode = self.unlink(from);
                    if self.entries.contains_key(&to) {
                        self.remove_tree(to);
                    }
                    self.link(to, inode);
                }
            }
            (12, Some(from), ..) => self.remove_tree(from),
            (13..15, _, Some((id, ..)), _) if is_free => self.link(to, id),
            (15, _, Some((id, ..)), _) => self.change(id, None, b"", |inode, _| inode.mtime = now),
            (16..18, _, _, Some((id, ..))) => self.write(id, offset, &data),
            (choice @ 18.., _, _, Some((inode, _, size))) if offset < size => {
                let end = if choice == 18 { size } else { size.min(offset + len) };
                let punch = Change::Punch { inode, start: offset as u64, end: end as u64 };
                self.change(inode, Some(punch), b"", |inode, contents| {
                    contents[offset..end].fill(0);
                    contents.truncate(if choice == 18 { offset } else { size });
                    inode.mode ^= 0o040;
                });
            }
            _ => {}
        }
    }

    /// Returns the path, unless the volume has none.
    fn erase(&mut self) -> Option<PathBuf> {
        let at @ (dir, name) = self.entries.keys().copied().choose(&mut self.rng)?;
        let path = self
            .paths(InodeId::ROOT, Path::new(""))
            .into_iter()
            .find(|it| it.1 == dir)?
            .0
            .join(name);
        self.remove_tree(at);
        let (time, whole) = (self.site.now, Path::new("/").join(&path));
        self.site.digest(&Edit::of([Change::put_meta(MetaKey::LastErasure, &time)]));
        let path_bytes = whole.as_os_str().as_bytes();
        let erasure =
            Erasure { path: path_bytes, time, cluster: "mail", volume: VolumeId::ROOT, top: "/" };
        self.site.repository.record_erasure(erasure).unwrap();
        Some(path)
    }

    /// Backs up a copy of the disk that `harm` has damaged.
    fn back_up_damaged(&mut self, harm: impl FnOnce(&MemoryMedium)) -> Summary {
        let hurt = self.site.disk.fork();
        harm(&hurt);
        let sound = std::mem::replace(&mut self.site.disk, hurt);
        let backup = self.site.back_up_with(|it| it.skips_damage = &|_| true).unwrap();
        self.site.disk = sound;
        backup
    }

    fn describe(&self) -> Described {
        let paths = self.paths(InodeId::ROOT, Path::new("")).into_iter();
        let shown = paths.filter(|(path, id)| {
            !path.ends_with("x.lock") || self.files[id].0.kind == Kind::Directory
        });
        let line = |(path, id): (PathBuf, InodeId)| {
            let (inode, contents) = &self.files[&id];
            (path, id.0, (inode.st_mode(), inode.mtime.seconds, contents.clone()))
        };
        with_first_paths(shown.map(line).collect())
    }
}

type Line = (PathBuf, u64, (u32, i64, Vec<u8>));

fn with_first_paths(mut lines: Vec<Line>) -> Described {
    lines.sort();
    let mut first = BTreeMap::new();
    let line = |(path, number, (mode, time, contents)): Line| {
        let first = first.entry(number).or_insert_with(|| path.clone()).clone();
        (path, (mode, time, contents, first))
    };
    lines.into_iter().map(line).collect()
}

fn describe(top: &Path) -> Described {
    let line = |entry: walkdir::DirEntry| {
        let (path, found) = (entry.path(), entry.metadata().unwrap());
        let target = fs::read_link(path).map(|it| it.into_os_string().into_encoded_bytes());
        let contents = target.or_else(|_| fs::read(path)).unwrap_or_default();
        (
            path.strip_prefix(top).unwrap().into(),
            found.ino(),
            (found.mode(), found.mtime(), contents),
        )
    };
    with_first_paths(walkdir::WalkDir::new(top).into_iter().map(|it| line(it.unwrap())).collect())
}

#[derive(Default)]
struct Recorder {
    applied: Applied,
    comparisons: usize,
    erasures: usize,
    damaged: BTreeSet<PathBuf>,
    /// The volumes inside, each with the last backup that it has been given.
    inner: BTreeMap<PathBuf, BackupId>,
}

impl Cluster for Recorder {
    fn record(&mut self, applied: &Applied) -> Result<()> {
        interruption().map_err(Error::file(""))?;
        self.comparisons += usize::from(matches!(applied.step, Some((_, Stage::Comparing))));
        self.applied.clone_from(applied);
        Ok(())
    }

    fn inner_volumes(&mut self) -> Result<BTreeSet<PathBuf>> {
        Ok(self.inner.keys().cloned().collect())
    }

    fn last_backups(&mut self, volume: &Path) -> Result<BTreeMap<PathBuf, BackupId>> {
        Ok([(Path::new("/").join(volume), self.inner[volume])].into())
    }

    fn unreleased_volumes(&mut self) -> Result<BTreeSet<PathBuf>> {
        Ok(BTreeSet::new())
    }

    fn remove_volume(&mut self, volume: &Path) -> Result<()> {
        self.inner.remove(volume).unwrap();
        Ok(())
    }

    fn create_volumes(&mut self, _: &BTreeSet<PathBuf>) -> Result<bool> {
        Ok(true)
    }

    fn note_erasures(&mut self, _: &[PathBuf]) -> Result<()> {
        self.erasures += 1;
        Ok(())
    }

    fn erase_leftovers(&mut self, _: &Erasures<'_>) -> Result<()> {
        Ok(())
    }

    fn configure(&mut self, _: VolumeSettings) -> Result<()> {
        Ok(())
    }

    fn note_setback(&mut self, error: &Error) {
        assert!(matches!(error, Error::Missing(_)), "{error}");
    }

    fn note_damage(&mut self, path: &Path) {
        self.damaged.insert(path.into());
    }

    fn note_fixed(&mut self, _: &Path, _: Ownership) -> Result<()> {
        unreachable!("it has no volumes inside")
    }
}

struct Standby {
    dir: tempfile::TempDir,
    cluster: Recorder,
    version: Version,
    name: &'static str,
}

impl Standby {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("top")).unwrap();
        Self { dir, cluster: Recorder::default(), version: Version::V6, name: "standby" }
    }

    fn catch_up(&mut self, source: &Source, changes: i64) -> Result<()> {
        let [into, cache] = &["top", "cache"].map(|it| self.dir.path().join(it));
        let (repository, lock_files) = (&source.site.repository, &["*.lock".into()]);
        let follower = Follower {
            repository,
            cluster: self.name,
            path: "/",
            into,
            marker: "marker".as_ref(),
            cache,
            lock_files,
            version: self.version,
        };
        CHANGES_LEFT.store(changes, Relaxed);
        follower.catch_up(self.cluster.applied.clone(), None, &mut self.cluster)
    }

    fn describe(&self) -> Described {
        describe(&self.dir.path().join("top"))
    }
}

#[track_caller]
fn assert_same(found: &Described, expected: &Described, seed: u64) {
    let differs = |path: &&PathBuf| found.get(*path) != expected.get(*path);
    let paths: BTreeSet<_> = found.keys().chain(expected.keys()).filter(differs).collect();
    assert!(paths.is_empty(), "seed {seed}: {paths:?} differ");
}

fn follow_history(seed: u64) {
    let (mut source, mut standby) = (Source::new(seed), Standby::new());
    let mut saved = BTreeMap::new();
    for round in 0..12 {
        let changes = if round == 0 { 200 } else { source.rng.random_range(1..40) };
        (0..changes).for_each(|_| source.change_at_random());
        saved.insert(source.site.back_up().id, source.describe());
        if round % 5 == 4 {
            _ = fs::remove_dir_all(standby.dir.path().join("cache"));
        }
        // A later backup may come while a step is unfinished.
        let mut limit = if round == 0 { i64::MAX } else { source.rng.random_range(0..30) };
        while standby.catch_up(&source, limit).is_err() && (round % 3 != 1 || limit % 2 == 0) {
            limit += source.rng.random_range(0..10);
        }
        let Applied { whole, step, .. } = standby.cluster.applied;
        let mut found = standby.describe();
        let mut expected = saved[&whole.unwrap().backup.unwrap()].clone();
        if step.is_some() {
            found.retain(|path, _| !path.starts_with("marker") && path != Path::new(""));
            expected.remove(Path::new(""));
        }
        if standby.cluster.applied.unfinished().is_none() {
            assert_same(&found, &expected, seed);
        }
    }
    standby.catch_up(&source, i64::MAX).unwrap();
    assert_same(&standby.describe(), &source.describe(), seed);
    assert_eq!(standby.cluster.comparisons, 1, "seed {seed}");

    for erasures in 1..=3 {
        let before = standby.describe();
        (0..10).for_each(|_| source.change_at_random());
        let Some(path) = source.erase() else { break };
        standby.catch_up(&source, i64::MAX).unwrap();
        let left = before.keys().filter(|it| !it.starts_with(&path));
        assert!(standby.describe().keys().eq(left), "seed {seed}");
        assert_eq!(standby.cluster.erasures, erasures);
        (0..10).for_each(|_| source.change_at_random());
        source.site.back_up();
        standby.catch_up(&source, i64::MAX).unwrap();
        assert_same(&standby.describe(), &source.describe(), seed);
    }
}

/// A damaged backup, or a repository that goes back, leaves the last one whole. A pruned one, or the volume's own files, cost a comparison.
fn follow_through_damage() {
    let (mut source, mut standby) = (Source::new(0), Standby::new());
    (0..200).for_each(|_| source.change_at_random());
    let (first, expected) = (source.site.back_up().id, source.describe());
    fs::write(standby.dir.path().join("top/unsaved"), "mail").unwrap();
    standby.cluster.applied =
        Applied { has_own_files: true, keeps_files: true, ..Applied::default() };
    standby.catch_up(&source, i64::MAX).unwrap();
    let kept = |standby: &Standby| {
        let is_aside = |path: &Path| path.to_str().unwrap().starts_with(crate::SET_ASIDE);
        let (aside, rest): (Described, Described) =
            standby.describe().into_iter().partition(|it| is_aside(&it.0));
        assert!(aside.iter().any(|(path, it)| path.ends_with("unsaved") && it.2 == b"mail"));
        rest
    };
    assert_same(&kept(&standby), &expected, 0);

    (0..50).for_each(|_| source.change_at_random());
    let damaged = source.site.back_up().id;
    let volume = source.site.repository.volume(b"/");
    let pack = crate::manifest::ObjectId { backup: damaged, number: 0 };
    volume.storage().delete(&volume.object_name(pack)).unwrap();
    let error = standby.catch_up(&source, i64::MAX).unwrap_err();
    assert!(error.to_string().contains("cannot be applied"), "{error}");
    assert_eq!(standby.cluster.applied.unfinished(), None);
    assert!(expected.iter().skip(1).all(|(path, it)| standby.describe().get(path) == Some(it)));

    source.site.back_up();
    fs::create_dir(standby.dir.path().join("top/EMBERFS-MAYBE-MOVED-1")).unwrap();
    let pruned = [first].into();
    volume.enter_as_pruned(&pruned).and_then(|()| volume.delete_receipt(first)).unwrap();
    volume.storage().delete(&volume.manifest_name(first)).unwrap();
    standby.catch_up(&source, i64::MAX).unwrap();
    assert_same(&kept(&standby), &source.describe(), 0);

    let last = volume.backups().unwrap().pop().unwrap();
    volume.enter_as_pruned(&[last].into()).and_then(|()| volume.delete_receipt(last)).unwrap();
    volume.storage().delete(&volume.manifest_name(last)).unwrap();
    let error = standby.catch_up(&source, i64::MAX).unwrap_err();
    assert!(error.to_string().contains("no longer has the backup"), "{error}");
    assert_same(&kept(&standby), &source.describe(), 0);
}

/// PC1. Whichever object a new backup lacks, and however the step goes, the volume keeps every name of the old one.
fn follow_without_an_object(seed: u64, compares: bool) {
    let (mut source, mut standby) = (Source::new(seed), Standby::new());
    (0..200).for_each(|_| source.change_at_random());
    source.site.back_up();
    standby.catch_up(&source, i64::MAX).unwrap();
    let before = standby.describe();
    (0..100).for_each(|_| source.change_at_random());
    let new = source.site.back_up().id;
    standby.cluster.applied.damage = compares.then_some(Damage::Metadata);
    let (volume, manifest) = (source.site.repository.volume(b"/"), source.site.last_manifest());
    let is_table = |id| manifest.runs.iter().flat_map(|it| &it.tables).any(|it| it.id == id);
    let mut objects: Vec<_> =
        manifest.objects.keys().copied().filter(|it| it.backup == new).collect();
    objects.sort_by_key(|&it| !is_table(it));
    assert!(objects.len() > 1);
    for object in objects {
        let path = source.site.dir.path().join(volume.object_name(object));
        let sound = fs::read(&path).unwrap();
        fs::remove_file(&path).unwrap();
        for _ in 0..2 {
            standby.catch_up(&source, i64::MAX).unwrap_err();
        }
        let (after, expected) = (standby.describe(), source.describe());
        if compares && !is_table(object) {
            // Only what the new backup has at the same path can have taken a name.
            let is_kept = |(path, it): (&PathBuf, &(_, _, Vec<u8>, _))| {
                let is_replaced = path.ancestors().any(|at| {
                    expected.get(at).is_some_and(|new| at == path || new.0 & 0o40000 == 0)
                });
                (after.contains_key(path) || is_replaced) && after.values().any(|now| now.2 == it.2)
            };
            assert!(before.iter().all(is_kept), "seed {seed}");
        } else {
            assert_eq!(standby.cluster.applied.unfinished(), None, "seed {seed}");
            assert!(
                before.iter().skip(1).all(|(path, it)| after.get(path) == Some(it)),
                "seed {seed}"
            );
        }
        fs::write(path, sound).unwrap();
    }
    standby.catch_up(&source, i64::MAX).unwrap();
    assert_same(&standby.describe(), &source.describe(), seed);
}

/// SY1. The cluster's own last backup is still the newest when it begins to follow.
fn follow_after_own_backup() {
    let (mut source, mut standby) = (Source::new(0), Standby::new());
    source.site.deliver("late", InodeId(10), b"mail");
    source.site.back_up();
    standby.name = "mail";
    standby.cluster.applied =
        Applied { has_own_files: true, keeps_files: true, ..Applied::default() };
    standby.catch_up(&source, i64::MAX).unwrap();
    source.site.unlink("late", Change::RemoveInode { inode: InodeId(10), size: 4 });
    source.site.back_up();
    source.site.edit_last_manifest(|it| it.summary.origin.cluster = "promoted".into());
    standby.catch_up(&source, i64::MAX).unwrap();
    let kept: Vec<_> = standby.describe().into_iter().filter(|it| it.1.2 == b"mail").collect();
    assert!(
        matches!(&kept[..], [(path, _)] if path.to_str().unwrap().starts_with(crate::SET_ASIDE))
    );
    assert!(!standby.cluster.applied.has_own_files && standby.cluster.applied.keeps_files);
}

/// A volume that has no backup loses its files only if they are to be discarded.
fn follow_no_backup(has_own_files: bool) {
    let (source, mut standby) = (Source::new(0), Standby::new());
    let file = standby.dir.path().join("top/drill");
    fs::write(&file, "mail").unwrap();
    standby.cluster.applied.has_own_files = has_own_files;
    standby.catch_up(&source, i64::MAX).unwrap();
    assert_eq!(file.exists(), has_own_files);
}

/// SR1. A file that a backup cannot give keeps its old bytes under its new names, and all else follows by the difference.
/// Returns how often a file has done so.
fn follow_lost_blocks(seed: u64) -> usize {
    let (mut source, mut standby) = (Source::new(seed), Standby::new());
    let (mut held, mut kept) = (BTreeMap::<InodeId, Vec<u8>>::new(), 0);
    for round in 0..10 {
        (0..if round == 0 { 200 } else { 40 }).for_each(|_| source.change_at_random());
        let mut hurt = source.site.disk.files(VolumeId::ROOT);
        hurt.retain(|_| round % 4 != 3 && source.rng.random_bool(0.6));
        let harm = |disk: &MemoryMedium| {
            for &file in &hurt {
                disk.damage_file(VolumeId::ROOT, file);
            }
        };
        let backup = source.back_up_damaged(harm);
        let mut limit = if round == 0 { i64::MAX } else { source.rng.random_range(0..30) };
        while standby.catch_up(&source, limit).is_err() {
            assert!(limit < 10_000, "seed {seed}: {:?}", standby.catch_up(&source, i64::MAX));
            limit += 10;
        }
        let damage = (backup.unreadable_bytes > 0).then_some(Damage::Contents);
        assert_eq!(standby.cluster.applied.damage, damage, "seed {seed}");

        let index = source.site.repository.index(&backup).unwrap();
        let (mut found, mut expected) = (standby.describe(), source.describe());
        let mut now_held = BTreeMap::new();
        for (path, inode) in source.paths(InodeId::ROOT, Path::new("")) {
            let contents = found.get(&path).map(|it| it.2.clone());
            if gaps::is_damaged(&index, inode).unwrap() && expected.remove(&path).is_some() {
                assert_eq!(contents.as_ref(), held.get(&inode), "seed {seed}: {path:?}");
                kept += usize::from(found.remove(&path).is_some());
            }
            now_held.extend(contents.map(|it| (inode, it)));
        }
        held = now_held;
        assert_same(&found, &expected, seed);
    }
    assert!(kept == 0 || !standby.cluster.damaged.is_empty(), "seed {seed}");
    assert_eq!(standby.cluster.comparisons, 1, "seed {seed}");
    kept
}

/// A follower of release 0.6 may come next, and would not know that files are missing.
fn follow_lost_blocks_at_version_5() {
    let (mut source, mut standby) = (Source::new(0), Standby::new());
    standby.version = Version::V5;
    (0..100).for_each(|_| source.change_at_random());
    source.site.back_up();
    standby.catch_up(&source, i64::MAX).unwrap();
    let before = (standby.describe(), standby.cluster.applied.clone());
    (0..100).for_each(|_| source.change_at_random());
    let hurt = source.site.disk.files(VolumeId::ROOT);
    source.back_up_damaged(|disk| {
        for &file in &hurt {
            disk.damage_file(VolumeId::ROOT, file);
        }
    });
    let error = standby.catch_up(&source, i64::MAX).unwrap_err();
    assert!(error.to_string().contains("emberfs finalize"), "{error}");
    assert!(before == (standby.describe(), standby.cluster.applied));
}

/// What a backup lacks because rows were lost does not count as removed, and is made good after a repair.
fn follow_lost_rows(seed: u64) {
    let (mut source, mut standby) = (Source::new(seed), Standby::new());
    (0..100).for_each(|_| source.change_at_random());
    for _ in 0..6 {
        (0..20).for_each(|_| source.change_at_random());
        source.site.back_up();
        standby.catch_up(&source, i64::MAX).unwrap();
        let before = standby.describe();
        assert_same(&before, &source.describe(), seed);
        assert_eq!(standby.cluster.applied.damage, None);

        let keys = source.site.disk.keys().into_iter().filter(|key| key[0] == b'v');
        let keys: Vec<_> = keys.collect();
        let around = keys.windows(6).choose(&mut source.rng).unwrap();
        let gap = Gap { after: Some(around[0].clone()), before: Some(around[5].clone()) };
        let backup = source.back_up_damaged(|disk| disk.lose_rows(&gap).unwrap());
        standby.catch_up(&source, i64::MAX).unwrap();
        assert_eq!(standby.cluster.applied.whole.unwrap().backup, Some(backup.id));
        let after = standby.describe();
        let is_kept = |(path, it): (&PathBuf, &(_, _, Vec<u8>, _))| {
            after.get(path).is_some_and(|now| now.2 == it.2)
        };
        assert!(before.iter().all(is_kept), "seed {seed}");
    }
}

/// The directory of a file that grows does not change, so its name comes from the hints.
fn follow_appends() {
    let (mut source, mut standby) = (Source::new(0), Standby::new());
    let (inode, kind, site) = (InodeId(5), Kind::File, &mut source.site);
    let put = |number: u64| {
        let (dir, name) = (InodeId::ROOT, Name::new(number.to_string().as_bytes()).unwrap());
        let entry = Entry { inode: InodeId(number), kind };
        [Change::PutInode(entry.inode, site.file(0)), Change::PutEntry { dir, name, entry }]
    };
    let edit = Edit::of((5..5000).flat_map(put).chain([site.touch_top()]));
    site.digest(&edit);
    source.files.insert(inode, (source.site.file(0), Vec::new()));
    let whole = source.site.back_up().uploaded_bytes;
    standby.catch_up(&source, i64::MAX).unwrap();
    for at in 0..3 {
        source.write(inode, at, b"m");
        source.site.back_up();
        let before = source.site.repository.downloaded_bytes();
        standby.catch_up(&source, i64::MAX).unwrap();
        let read = source.site.repository.downloaded_bytes() - before;
        assert!(at == 0 || read < whole / 4, "{read} of {whole} bytes");
    }
    assert_eq!(fs::read(standby.dir.path().join("top/5")).unwrap(), b"mmm");
}

/// SR4. Directories that are too deep cost a comparison only when they come, move or go.
fn follow_beside_deep_directories() {
    let (mut source, mut standby) = (Source::new(0), Standby::new());
    let make = |source: &mut Source, at, kind| {
        source.last += 1;
        let (id, new) = (InodeId(source.last), Inode::empty(kind, 0o750, source.site.now));
        source.files.insert(id, (Inode { links: 0, ..new }, vec![]));
        source.link(at, id);
        id
    };
    // Their names are so long that the last two are too deep.
    let (long, mut way) = (&*"n".repeat(255).leak(), vec![InodeId::ROOT]);
    for at in 0..258 {
        way.push(make(&mut source, (way[at], long), Kind::Directory));
    }
    let mut follow = |source: &Source, depth: usize| {
        source.site.back_up();
        standby.catch_up(source, i64::MAX).unwrap();
        let open =
            |dir: OwnedFd, name| rustix::fs::openat(dir, name, OFlags::RDONLY, Mode::empty());
        let top = fs::File::open(standby.dir.path().join("top")).unwrap().into();
        let mail = vec![long; depth].into_iter().chain(["a"]).try_fold(top, open);
        let mail = mail.map(|it| std::io::read_to_string(fs::File::from(it)).unwrap()).ok();
        (mail, standby.cluster.comparisons, standby.cluster.applied.lacks_deep_directories)
    };
    assert_eq!(follow(&source, 0), (None, 1, true));
    for (depth, is_reached) in [(0, true), (256, true), (257, false), (258, false)] {
        let file = make(&mut source, (way[depth], "a"), Kind::File);
        source.write(file, 0, b"mail");
        make(&mut source, (way[depth], "b"), Kind::Directory);
        assert_eq!(follow(&source, depth), (is_reached.then(|| "mail".into()), 1, true));
    }
    let (moved, between) = (source.unlink((way[3], long)), source.unlink((way[0], long)));
    source.link((way[0], long), moved);
    source.link((way[0], "c"), between);
    assert_eq!(follow(&source, 255), (Some("mail".into()), 2, false));
}

/// A volume that the repository lacks has been removed only if a backup from after its own says so.
fn follow_without_a_volume() {
    let (source, mut standby) = (Source::new(0), Standby::new());
    let back_up =
        || source.site.back_up_with(|it| it.volumes_below = &|| Some(Vec::new())).unwrap().id;
    fs::create_dir(standby.dir.path().join("top/inner")).unwrap();
    standby.cluster.inner.insert("inner".into(), back_up());
    standby.catch_up(&source, i64::MAX).unwrap();
    assert_eq!(standby.cluster.inner.len(), 1);
    back_up();
    standby.catch_up(&source, i64::MAX).unwrap();
    assert!(standby.cluster.inner.is_empty());
}

#[test]
fn a_volume_is_a_whole_backup_or_says_that_it_is_not() {
    follow_appends();
    follow_without_a_volume();
    follow_beside_deep_directories();
    follow_through_damage();
    (0..4).for_each(|seed| follow_without_an_object(seed / 2, seed % 2 == 1));
    follow_after_own_backup();
    [true, false].into_iter().for_each(follow_no_backup);
    (0..8).for_each(follow_history);
    assert!((28..31).map(follow_lost_blocks).sum::<usize>() > 0);
    follow_lost_blocks_at_version_5();
    (0..4).for_each(follow_lost_rows);
}
