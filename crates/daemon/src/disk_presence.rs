//! Tells a disk that is missing from one that is empty (R17).
//!
//! Beneath the mount point of a missing disk, a node could make a new copy and confirm writes into it.
//! The disk's return would hide that copy, and bring back a journal that knows of no loss. The node would
//! then have rolled its own disk back. So it keeps a record, off those disks, of where they were mounted.
//!
//! Invariants: a node claims no directory whose file system is missing, and a daemon ends once its paths
//! no longer lead to the files that it has open.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::iter::successors;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use emberfs_admin::Config;
use emberfs_journal::FileJournal;
use emberfs_shm::mount_table::{self, Escaped};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use serde::{Deserialize, Serialize};
use signal_hook::low_level::exit;
use tracing::{Span, error, warn};

use crate::error::Exit;
use crate::{Error, dirs, identity};

/// The record's name in the runtime directory, and its extension beside the configuration.
const RECORD: &str = "disks.json";
/// In the runtime directory, from the moment when a daemon loses its files until the next claim.
const DISPLACED: &str = "displaced";
/// In the runtime directory, from an error of a disk until a daemon has opened the copies again.
const SUSPECT: &str = "suspect-disk";
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Where a directory is, or would be made.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Place {
    mount_point: PathBuf,
    /// The directory's path from the top of its file system.
    within: PathBuf,
    /// A reboot may change it, so it never shows that a disk is missing.
    device: (u32, u32),
    /// How many different things are mounted on the mount point, each over the one before.
    layers: usize,
}

type Record = BTreeMap<PathBuf, Place>;

impl Place {
    fn of(dir: &Path) -> io::Result<Self> {
        let Some(parent) = dir.parent().filter(|_| matches!(dir.try_exists(), Ok(false))) else {
            return Self::of_existing(&fs::canonicalize(dir)?);
        };
        let mut place = Self::of(parent)?;
        place.within.extend(dir.file_name());
        Ok(place)
    }

    fn of_existing(dir: &Path) -> io::Result<Self> {
        let found = statx(CWD, dir, AtFlags::empty(), StatxFlags::MNT_ID)?;
        let table = fs::read("/proc/self/mountinfo")?;
        let mounts = || table.split(|&byte| byte == b'\n').filter_map(mount_table::parse);
        let path = |field: Escaped| PathBuf::from(OsString::from_vec(field.bytes().collect()));
        // The table leaves out the mount that holds the top of a chroot.
        let top = mounts().find(|it| it.id == found.stx_mnt_id);
        // The root cannot be missing, and may be its own parent.
        let stack = successors(top.filter(|it| path(it.point).parent().is_some()), |above| {
            mounts().find(|it| (it.id, it.point) == (above.parent, above.point))
        });
        let layers = stack.map(|it| (it.device, path(it.root))).collect::<BTreeSet<_>>().len();
        let (mount_point, root) =
            top.map_or_else(|| ("/".into(), "/".into()), |it| (path(it.point), path(it.root)));
        let within = root.join(dir.strip_prefix(&mount_point).unwrap_or(dir));
        Ok(Self { mount_point, within, device: (found.stx_dev_major, found.stx_dev_minor), layers })
    }

    /// Whether this is what is left of `former` without its file system. A disk of a container's host
    /// leaves the mount point in place, and shows only in the longer path.
    fn lies_beneath(&self, former: &Self) -> bool {
        let tail = former.within.strip_prefix("/").unwrap_or(&former.within);
        if self.mount_point == former.mount_point {
            return self.layers < former.layers
                || self.within != former.within && self.within.ends_with(tail);
        }
        let is_same = (self.device, &self.within) == (former.device, &former.within);
        !is_same && !self.mount_point.starts_with(&former.mount_point)
    }
}

/// Has later claims test the disks, since the page cache can answer an ordinary one. False if they did already.
pub fn suspect_disks(config: &Config) -> bool {
    File::create_new(config.runtime_dir().join(SUSPECT)).is_ok()
}

/// Undoes [`suspect_disks`].
pub fn trust_disks(config: &Config) {
    _ = fs::remove_file(config.runtime_dir().join(SUSPECT));
}

/// The disks of a node's `data_dir`, journal and shared area.
#[derive(Clone)]
pub struct Disks {
    config: Config,
    /// The record that outlasts a reboot.
    record: PathBuf,
}

impl Disks {
    /// `file` is where `config` comes from.
    pub fn new(config: &Config, file: &Path) -> Self {
        Self { config: config.clone(), record: file.with_extension(RECORD) }
    }

    /// As [`Self::claim`], for a supervisor, which forgets what the node's last run knew.
    pub(crate) fn claim_afresh(&self) -> Result<dirs::Claim, Error> {
        for name in [RECORD, DISPLACED, SUSPECT] {
            _ = fs::remove_file(self.config.runtime_dir().join(name));
        }
        // A node that can keep no record cannot know that a new directory hides beneath no disk of its own.
        if let Some(dir) = identity::new_directory(&self.config, |_| true)? {
            let places = self.check(std::slice::from_ref(&self.record))?;
            write(&self.record, &places).map_err(|it| Error::Unrecorded(dir.into(), it.into()))?;
        }
        self.claim()
    }

    /// Claims the node's directories, and makes them if need be, unless a disk may only be missing.
    pub(crate) fn claim(&self) -> Result<dirs::Claim, Error> {
        let runtime_dir = self.config.runtime_dir();
        // The second protects a running node even if its configuration is on a read-only file system.
        let records = [self.record.clone(), runtime_dir.join(RECORD)];
        self.check(&records).inspect_err(|_| self.forgive_unmount(&records))?;
        if runtime_dir.join(DISPLACED).exists()
            && let Some(dir) = identity::new_directory(&self.config, |_| true)?
        {
            return Err(Error::Displaced(dir.into()));
        }
        let claim = identity::claim_data(&self.config)?;
        if runtime_dir.join(SUSPECT).exists() {
            self.probe()?;
        }
        // Until the lock kept it busy, the disk could still be unmounted.
        let places = self.check(&records)?;
        for record in &records {
            if let Err(error) = write(record, &places) {
                warn!("{error}; so the node will not start with an empty disk");
            }
        }
        _ = fs::remove_file(runtime_dir.join(DISPLACED));
        Ok(claim)
    }

    /// Fails unless each disk flushes a write, and the journal can be read. A full disk passes.
    fn probe(&self) -> Result<(), Error> {
        let flush = |dir: &Path| {
            let path = dir.join("probe");
            let written = dirs::replace_durably(&path, "\n");
            _ = fs::remove_file(path);
            written
        };
        let dir = self.config.journal_dir();
        let read = FileJournal::probe(&dir).map_err(Error::file(&FileJournal::path(&dir)));
        let mut errors =
            identity::disks(&self.config).map(flush).chain([read]).filter_map(Result::err);
        errors.find(Error::is_disk_failure).map_or(Ok(()), Err)
    }

    /// Fails if a supervisor would refuse to start for a missing disk. It changes nothing.
    pub fn check_mounted(&self) -> Result<(), Error> {
        self.check(std::slice::from_ref(&self.record)).map(drop)
    }

    /// A daemon that lost its files only because their disk was detached may go on with an empty disk.
    fn forgive_unmount(&self, records: &[PathBuf]) {
        let has_disk =
            |dir: &Path| !self.locate(dir, records).is_err_and(|it| it.is_missing_disk());
        if matches!(identity::new_directory(&self.config, has_disk), Ok(None)) {
            _ = fs::remove_file(self.config.runtime_dir().join(DISPLACED));
        }
    }

    /// Where the directories are now. Each of them may be on a disk of its own.
    fn check(&self, records: &[PathBuf]) -> Result<Record, Error> {
        let config = &self.config;
        let dirs = [config.data_dir.clone(), config.journal_dir(), config.store_dir()];
        dirs.into_iter().map(|dir| self.locate(&dir, records).map(|place| (dir, place))).collect()
    }

    /// Fails if `dir` lacks the file system that a record gives it.
    fn locate(&self, dir: &Path, records: &[PathBuf]) -> Result<Place, Error> {
        let place = Place::of(dir).map_err(Error::file(dir))?;
        let mut recorded = records.iter().filter_map(|it| read(it).remove(dir));
        let Some(Place { mount_point, .. }) = recorded.find(|it| place.lies_beneath(it)) else {
            return Ok(place);
        };
        let (dir, record) = (dir.into(), self.record.clone());
        Err(if mount_point == place.mount_point {
            Error::DiskInDoubt { dir, mount_point, within: place.within, record }
        } else {
            Error::DiskMissing { dir, mount_point, record }
        })
    }
}

fn read(record: &Path) -> Record {
    fs::read(record).ok().and_then(|json| serde_json::from_slice(&json).ok()).unwrap_or_default()
}

fn write(record: &Path, places: &Record) -> Result<(), Error> {
    if read(record) == *places {
        return Ok(());
    }
    dirs::replace_durably(record, &serde_json::to_string(places).map_err(io::Error::from)?)
}

/// Ends the daemon once one of `paths` leads to another file than it does now, or to none. It does not stop
/// in good order, since the shared area opens its files by path, and would write among another disk's.
pub fn watch(config: &Config, paths: impl IntoIterator<Item = PathBuf>) -> Result<(), Error> {
    let id = |file: fs::Metadata| (file.dev(), file.ino());
    // An open file keeps its inode number from being used again.
    let open = |path: PathBuf| {
        let held = File::open(&path).and_then(|file| Ok((id(file.metadata()?), file)));
        Ok((held.map_err(Error::file(&path))?, path))
    };
    let held = paths.into_iter().map(open).collect::<Result<Vec<_>, Error>>()?;
    let (marker, span) = (config.runtime_dir().join(DISPLACED), Span::current());
    thread::Builder::new().name("paths".into()).spawn(move || {
        let _span = span.entered();
        loop {
            thread::sleep(WATCH_INTERVAL);
            for ((opened, _), path) in &held {
                let is_displaced = match fs::metadata(path) {
                    Ok(found) => id(found) != *opened,
                    Err(error) => error.kind() == io::ErrorKind::NotFound,
                };
                if is_displaced {
                    error!("{} is no longer what this daemon opened", path.display());
                    _ = File::create(&marker);
                    exit(Exit::Failed as i32);
                }
            }
        }
    })?;
    Ok(())
}

#[test]
fn a_missing_file_system_is_told_from_a_new_one() {
    let place = |(mount_point, within): (&str, &str)| Place {
        mount_point: mount_point.into(),
        within: within.into(),
        device: (8, 0),
        layers: 1,
    };
    for (case, former, present, is_missing) in [
        ("the same or a new disk", ("/srv", "/data"), ("/srv", "/data"), false),
        ("an unmounted disk", ("/srv", "/data"), ("/", "/srv/data"), true),
        ("a first disk", ("/", "/srv/data"), ("/srv", "/data"), false),
        ("the top of an unmounted disk", ("/srv/data", "/"), ("/", "/srv/data"), true),
        ("a missing bind mount", ("/srv/data", "/mail"), ("/", "/srv/data"), true),
        ("an ended bind mount on itself", ("/srv/data", "/srv/data"), ("/", "/srv/data"), false),
        ("a disk that a container's host lacks", ("/data", "/mail"), ("/data", "/srv/mail"), true),
        ("the top of such a disk", ("/data", "/"), ("/data", "/srv"), true),
    ] {
        assert_eq!(place(present).lies_beneath(&place(former)), is_missing, "{case}");
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("disks").json::<Place>("place").check();
}
