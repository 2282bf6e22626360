//! What `--exact` adds to a restore: it keeps what [equals the backup](compare), and sets aside all else.
//!
//! Nothing is deleted or written over. A name is only ever renamed, to the same path below a private directory
//! `EMBERFS-SET-ASIDE-…`, and no rename replaces a name. Since a rename cannot leave a volume or a mount, each of
//! those that has something to set aside gets such a directory at its top.

mod compare;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ffi::{OsStr, OsString};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use chrono::Utc;
use emberfs_types::FileId;
use quick_cache::sync::Cache;
use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::target::{Place, Target, lock, make_private_directory, rename_unless_taken};
use super::temporary::Temporaries;
use super::{marker, names_added_by};
use crate::Result;
pub use compare::Found;

/// How the name of a directory begins in which an exact restore has set files aside.
pub const PREFIX: &str = "EMBERFS-SET-ASIDE-";
/// How many of the directories below those stay open.
const OPEN_MAX: usize = 64;

/// The state of an exact restore.
pub struct Exact {
    /// No user could know it in time to make a directory of that name.
    name: String,
    /// Whether it leaves what restores have made for themselves.
    spares_restores: bool,
    /// By the directory that each is in.
    directories: Mutex<BTreeMap<PathBuf, Arc<OwnedFd>>>,
    /// Those of earlier restores and attempts, which it has passed over.
    earlier: Mutex<BTreeSet<PathBuf>>,
    /// The directory that takes the names of each of the target's.
    mirrors: Cache<PathBuf, Arc<OwnedFd>>,
    count: AtomicU64,
    /// The files with several names that have been kept. Each can stand for only one of the backup's.
    kept: Mutex<HashSet<(u64, u64)>>,
}

/// What an exact restore has moved out of the way.
#[derive(Debug, Default)]
pub struct SetAside {
    /// The directories that have it, relative to the target.
    pub directories: Vec<PathBuf>,
    /// Those that earlier restores have made. One that was interrupted has not named its own.
    pub earlier: Vec<PathBuf>,
    /// How many names were moved. A directory counts as one.
    pub names: u64,
}

impl Exact {
    pub fn new() -> Self {
        let time = Utc::now().format("%Y%m%dT%H%M%SZ");
        Self::named(format!("{PREFIX}{time}-{:08x}", rand::random::<u32>()), true)
    }

    /// For a standby, which has no restores. It sets aside into a directory of this name.
    pub fn of_standby(name: String) -> Self {
        Self::named(name, false)
    }

    fn named(name: String, spares_restores: bool) -> Self {
        let (directories, earlier, count, kept) = Default::default();
        Self {
            name,
            spares_restores,
            directories,
            earlier,
            mirrors: Cache::new(OPEN_MAX),
            count,
            kept,
        }
    }

    pub fn report(&self) -> SetAside {
        let directories = lock(&self.directories).keys().map(|dir| dir.join(&self.name)).collect();
        let earlier = lock(&self.earlier).iter().cloned().collect();
        SetAside { directories, earlier, names: self.count.load(Relaxed) }
    }
}

impl Target {
    /// Sets aside each name in a directory that is not `wanted`, except what restores have made for themselves.
    /// It enters those that lead to one of the `volumes`, which their own backups fill.
    pub fn set_aside_others(
        &self,
        dir: &Path,
        wanted: &BTreeSet<&Path>,
        volumes: &BTreeSet<PathBuf>,
    ) -> Result<()> {
        let Some(exact) = &self.exact else { return Ok(()) };
        for name in self.names_in(dir).map_err(self.error(dir))? {
            let path = &dir.join(&name);
            if name.as_bytes().starts_with(PREFIX.as_bytes())
                && name != *exact.name
                && self.is_of_a_restore(path, &name)
            {
                lock(&exact.earlier).insert(path.clone());
            }
            if wanted.contains(&**path)
                || volumes.contains(path)
                || (exact.spares_restores && self.is_of_a_restore(path, &name))
            {
                continue;
            }
            if volumes.range::<PathBuf, _>(path..).next().is_some_and(|top| top.starts_with(path)) {
                self.set_aside_others(path, &BTreeSet::new(), volumes)?;
            } else {
                self.or_skip(path, self.set_aside(exact, path).map_err(self.error(path)))?;
            }
        }
        Ok(())
    }

    /// Moves a name out of the way, unless it has gone.
    pub fn set_aside(&self, exact: &Exact, path: &Path) -> io::Result<()> {
        let (dir, name) = self.parent(path)?;
        let mirror = self.mirror_of(exact, path.parent().expect("it has a name"))?;
        let mut moved = rename_unless_taken(&dir, name, &mirror, name);
        if moved == Err(Errno::EXIST) {
            // Another program has used the name again.
            let other = format!("again-{:016x}", rand::random::<u64>());
            moved = rename_unless_taken(&dir, name, &mirror, other.as_ref());
        }
        match moved {
            Ok(()) => _ = exact.count.fetch_add(1, Relaxed),
            Err(Errno::NOENT)
                if rustix::fs::statat(&dir, name, AtFlags::SYMLINK_NOFOLLOW).is_err() => {}
            // A running program holds it, and it ends with that.
            Err(Errno::BUSY) if self.is_lock_file(name) => {}
            Err(Errno::BUSY | Errno::XDEV) => {
                return Err(io::Error::other(
                    "the backup has nothing like it, but it is or leads to a volume or a mount, and so cannot be set aside",
                ));
            }
            Err(errno) => return Err(errno.into()),
        }
        Ok(())
    }

    pub(super) fn names_in(&self, dir: &Path) -> rustix::io::Result<Vec<OsString>> {
        let entries = Dir::new(self.open_beneath(dir, OFlags::DIRECTORY)?)?;
        let names =
            entries.map(|entry| Ok(OsStr::from_bytes(entry?.file_name().to_bytes()).to_owned()));
        names
            .filter(|name| !name.as_ref().is_ok_and(|name: &OsString| name == "." || name == ".."))
            .collect()
    }

    /// Whether a restore by this user, or one that is still unfinished, has made this for itself.
    fn is_of_a_restore(&self, path: &Path, name: &OsStr) -> bool {
        let is_own = |kind| {
            let found = self
                .parent(path)
                .and_then(|(dir, name)| rustix::fs::statat(dir, name, AtFlags::SYMLINK_NOFOLLOW));
            found.is_ok_and(|it| {
                FileType::from_raw_mode(it.st_mode) == kind && it.st_uid == geteuid().as_raw()
            })
        };
        Temporaries::maker_of(name).is_some()
            || (marker::is_name(name) && marker::is_marker(self, path))
            || (names_added_by(name).is_some() && is_own(FileType::Directory))
    }

    /// The directory that takes what is set aside in `dir`. The way there never leaves a private directory.
    fn mirror_of(&self, exact: &Exact, dir: &Path) -> rustix::io::Result<Arc<OwnedFd>> {
        exact.mirrors.get_or_insert_with(dir, || {
            let (place, mut top) = (self.place_of(dir)?, dir);
            while let Some(above) = top.parent()
                && self.place_of(above)? == place
            {
                top = above;
            }
            let mut directories = lock(&exact.directories);
            let mut mirror = match directories.get(top) {
                Some(made) => Arc::clone(made),
                None => enter_private(&*self.directory(top)?, exact.name.as_ref())?,
            };
            directories.insert(top.into(), Arc::clone(&mirror));
            drop(directories);
            for name in dir.iter().skip(top.iter().count()) {
                mirror = enter_private(&mirror, name)?;
            }
            Ok(mirror)
        })
    }

    fn place_of(&self, dir: &Path) -> rustix::io::Result<Place> {
        let found = rustix::fs::fstat(self.directory(dir)?)?;
        let number = if emberfs_client::calls::is_mount(found.st_dev) { found.st_ino } else { 0 };
        Ok((found.st_dev, FileId::from_number(number).volume))
    }
}

/// Opens one of this user's directories, which is made if need be.
fn enter_private(dir: &OwnedFd, name: &OsStr) -> rustix::io::Result<Arc<OwnedFd>> {
    match make_private_directory(dir, name) {
        Ok(()) | Err(Errno::EXIST) => {}
        Err(errno) => return Err(errno),
    }
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let entered = rustix::fs::openat(dir, name, flags, Mode::empty())?;
    let is_own = rustix::fs::fstat(&entered)?.st_uid == geteuid().as_raw();
    if is_own { Ok(Arc::new(entered)) } else { Err(Errno::PERM) }
}
