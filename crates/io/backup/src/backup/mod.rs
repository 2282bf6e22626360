//! Takes one backup of one volume.
//!
//! Nothing that exists is changed, and the manifest is written last. So a backup that fails, at any
//! point, leaves only objects that nothing refers to, and the next one has the same parent.

mod lock;
mod scan;
mod upload;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;

use chrono::Utc;
use emberfs_store::{View, VolumeSnapshot};

use crate::index::{self, Index};
use crate::manifest::{Manifest, Object, ObjectId, Origin, Summary};
use crate::repository::VolumeStore;
use crate::{Error, Repository, Result};
pub use lock::Lock;
use scan::Scan;
use upload::{Job, Uploaded, Uploader};

/// How a backup is taken.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// Uploads everything, so that the backup shares no object with an earlier one.
    pub full: bool,
    /// Fails if the parent comes from another cluster, or from a later position. Otherwise a new,
    /// empty cluster would bury the backups that it is about to be restored from.
    pub same_history_only: bool,
    /// How fast the snapshot may be read.
    pub bytes_per_second: u64,
}

/// How far a backup, a restore or a verification has come. Another thread may watch it.
#[derive(Debug, Default)]
pub struct Progress {
    pub(crate) files: AtomicU64,
    pub(crate) bytes: AtomicU64,
}

impl Progress {
    /// The files dealt with so far.
    pub fn files(&self) -> u64 {
        self.files.load(Relaxed)
    }

    /// The data in those.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }
}

impl Repository {
    /// Backs up a volume. `snapshot` is called once, at the moment that the backup is dated.
    pub fn back_up<V: View + Sync>(
        &self,
        origin: &Origin,
        snapshot: impl FnOnce() -> Result<VolumeSnapshot<V>>,
        options: BackupOptions,
        progress: &Progress,
    ) -> Result<Summary> {
        let volume = &self.volume(origin.path.as_bytes());
        let mut lock = Lock::take(volume, Utc::now)?;
        let outcome = snapshot().and_then(|snapshot| {
            let backup = Backup { volume, origin, snapshot: &snapshot, options, progress };
            let parent = lock.parent.filter(|_| !options.full);
            let parent = parent.map(|id| volume.manifest(id)).transpose();
            let manifest = match parent.and_then(|parent| backup.upload(lock, parent)) {
                Err(error) if error.is_damage() && lock.parent.is_some() => {
                    tracing::warn!(path = origin.path, "taking a full backup, because {error}");
                    // Names, and so keys, must not be used again for other contents.
                    let time = lock.backup.time();
                    lock.release(volume)?;
                    lock = Lock::take(volume, || time)?;
                    backup.upload(lock, None)?
                }
                other => other?,
            };
            drop(snapshot);
            commit(volume, lock, manifest)
        });
        // A lock that stays only keeps `prune` from deleting some objects for a while.
        _ = lock.release(volume);
        outcome
    }
}

struct Backup<'a, V> {
    volume: &'a VolumeStore<'a>,
    origin: &'a Origin,
    snapshot: &'a VolumeSnapshot<V>,
    options: BackupOptions,
    progress: &'a Progress,
}

impl<V: View + Sync> Backup<'_, V> {
    /// Uploads everything but the manifest.
    fn upload(&self, lock: Lock, parent: Option<Manifest>) -> Result<Manifest> {
        let Self { volume, snapshot, progress, .. } = *self;
        progress.files.store(0, Relaxed);
        progress.bytes.store(0, Relaxed);
        let is_full = parent.is_none();
        let (runs, reusable) = match parent {
            Some(parent) => {
                self.check_history(&parent.summary)?;
                (parent.runs, reusable_objects(volume, parent.objects)?)
            }
            None => Default::default(),
        };
        let kept = index::runs_to_keep(&runs);
        let parent = Index::for_scans(volume.clone(), runs);
        let bytes_per_second = self.options.bytes_per_second;
        let job = Job { id: lock.backup, snapshot, volume, bytes_per_second, progress };
        let Uploaded { run, mut objects, reused } = thread::scope(|scope| {
            let mut uploader = Uploader::new(&job, scope, parent.scan(kept));
            let parent = parent.scan(parent.runs().len());
            Scan { snapshot, parent, reusable: &reusable, uploader: &mut uploader }.run()?;
            uploader.finish()
        })?;

        let summary = Summary {
            id: lock.backup,
            origin: self.origin.clone(),
            position: snapshot.position(),
            is_full,
            files: progress.files(),
            bytes: progress.bytes(),
            uploaded_bytes: objects.values().map(|object| object.size).sum(),
        };
        let mut runs = parent.runs()[..kept].to_vec();
        for table in runs.iter().flat_map(|run| &run.tables) {
            let missing = || Error::Damaged(volume.object_name(table.id));
            objects.insert(table.id, *reusable.get(&table.id).ok_or_else(missing)?);
        }
        objects.extend(reused.into_iter().map(|(id, live)| (id, Object { live, ..reusable[&id] })));
        runs.extend(Some(run).filter(|run| !run.tables.is_empty()));
        Ok(Manifest { summary, runs, objects })
    }

    fn check_history(&self, parent: &Summary) -> Result<()> {
        let is_same = parent.origin.cluster == self.origin.cluster
            && parent.origin.volume == self.origin.volume
            && parent.position <= self.snapshot.position();
        if is_same || !self.options.same_history_only {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "the newest backup of {} is of an earlier volume or another cluster. Restore what you \
             need from it, and then start the schedule again with `emberfs backup run`",
            self.origin.path
        )))
    }
}

/// The parent's objects that exist, and are at least half in use.
///
/// Whatever is still needed of the others is uploaded again from the snapshot. That replaces lost
/// packs, and lets `prune` delete packs that are mostly garbage without having to rewrite them.
fn reusable_objects(
    volume: &VolumeStore<'_>,
    mut objects: BTreeMap<ObjectId, Object>,
) -> Result<BTreeMap<ObjectId, Object>> {
    let sizes = volume.objects()?;
    objects.retain(|id, it| sizes.get(id) == Some(&it.size) && 2 * it.live >= it.size);
    Ok(objects)
}

fn commit(volume: &VolumeStore<'_>, lock: Lock, manifest: Manifest) -> Result<Summary> {
    lock.check(volume)?;
    volume.put_manifest(&manifest)?;
    if let Err(error) = lock.check(volume) {
        volume.storage().delete(&volume.manifest_name(lock.backup))?;
        return Err(error);
    }
    Ok(manifest.summary)
}
