//! Locks a node's directories and checks their owner, so that no two processes share a directory
//! and no node uses another node's data.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::Path;

use emberfs_types::NodeId;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::{Config, ConfigError, Error};

const IDENTITY: &str = "identity.toml";
/// Covers the layout of the directories. The files in them have versions of their own.
const VERSION: u32 = 1;
const STICKY: u32 = 0o1000;
/// An attempt fails only if the name is taken and given up again between two system calls.
const TAKE_OVER_ATTEMPTS: usize = 1000;

#[derive(PartialEq, Serialize, Deserialize)]
struct Identity {
    version: u32,
    cluster: String,
    node: NodeId,
}

/// The one field that every version has.
#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

/// Exclusive use of a directory, until this is dropped or the process ends.
pub struct Claim(#[expect(dead_code, reason = "it holds the lock")] File);

/// Locks the data directory, and checks that it and the journal's directory belong to this node. An
/// empty directory is marked as this node's. Both hold everyone's mail, so both are made private.
pub fn claim_data(config: &Config) -> Result<Claim, Error> {
    make(&config.data_dir, 0o700)?;
    make_private(&config.data_dir, "data_dir")?;
    let claim = lock(&config.data_dir, &config.data_dir)?;
    identify(&config.data_dir, config)?;
    if let Some(dir) = &config.log_dir {
        make(dir, 0o700)?;
        make_private(dir, "log_dir")?;
        identify(dir, config)?;
    }
    Ok(claim)
}

/// The directories that every user of a Linux system expects to be able to write in.
const SHARED_BY_ALL: [&str; 4] = ["/tmp", "/var/tmp", "/dev/shm", "/run/lock"];

/// Takes away the permissions of the group and of others. `field` is the setting that chose `dir`.
///
/// A sticky directory is refused if it is the system's, or if anybody has already put something in
/// it. An empty one, such as the top of a new tmpfs, is made private like any other.
pub fn make_private(dir: &Path, field: &'static str) -> Result<(), Error> {
    let mode = fs::metadata(dir).map_err(Error::file(dir))?.mode();
    let set_mode = |mode| fs::set_permissions(dir, PermissionsExt::from_mode(mode));
    let is_in_use = || {
        mode & STICKY != 0
            && (fs::canonicalize(dir).is_ok_and(|it| SHARED_BY_ALL.map(Path::new).contains(&&*it))
                || !fs::read_dir(dir).is_ok_and(|mut entries| entries.next().is_none()))
    };
    if !is_in_use() {
        if mode & 0o077 != 0 {
            set_mode(0o700).map_err(Error::file(dir))?;
        }
        // Another user may have created an entry just before the mode changed.
        if !is_in_use() {
            return Ok(());
        }
        set_mode(mode).map_err(Error::file(dir))?;
    }
    let problem = format!("({}) is a directory that all users share", dir.display());
    Err(ConfigError::field(field, problem, "name a new directory inside it").into())
}

/// Claims the runtime directory, which every local user may enter.
pub fn claim_runtime(config: &Config) -> Result<Claim, Error> {
    let dir = config.runtime_dir();
    if config.runtime_dir.is_none() && rustix::process::geteuid().is_root() {
        take_over(&dir).map_err(Error::file(&dir))?;
    }
    make(&dir, 0o755)?;
    // Whoever owns the directory controls the node's sockets.
    let found = fs::symlink_metadata(&dir).map_err(Error::file(&dir))?;
    if !found.is_dir() || found.uid() != rustix::process::geteuid().as_raw() {
        let problem = format!("({}) is not a directory of this user's", dir.display());
        return Err(ConfigError::field("runtime_dir", problem, "remove it or name another").into());
    }
    fs::set_permissions(&dir, PermissionsExt::from_mode(0o755)).map_err(Error::file(&dir))?;
    lock(&dir, if config.runtime_dir.is_some() { &dir } else { &config.data_dir })
}

/// Makes a directory of root's in `/dev/shm`, where any user may have taken its name first.
///
/// The new directory is made under a random name and exchanged with whatever is in the way, so the
/// name is never free to be taken again.
fn take_over(dir: &Path) -> io::Result<()> {
    let is_ours = || fs::symlink_metadata(dir).is_ok_and(|it| it.is_dir() && it.uid() == 0);
    if is_ours() {
        return Ok(());
    }
    let spare = dir.with_added_extension(format!("{:016x}", RandomState::new().hash_one(dir)));
    DirBuilder::new().mode(0o755).create(&spare)?;
    let rename = |flags| renameat_with(CWD, &spare, CWD, dir, flags).is_ok();
    for _ in 0..TAKE_OVER_ATTEMPTS {
        if rename(RenameFlags::NOREPLACE) || is_ours() {
            break;
        }
        if rename(RenameFlags::EXCHANGE) {
            warn!("another user had made {}, so it has been replaced", dir.display());
            break;
        }
    }
    _ = fs::remove_dir(&spare).or_else(|_| fs::remove_file(&spare));
    Ok(())
}

/// Replaces a file so that a reader, or a crash, finds the old contents or the new.
pub fn replace_file(path: &Path, contents: &str) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)
}

/// Creates a directory and its parents durably. Otherwise a crash could lose it, with files that
/// were flushed inside it.
fn make(dir: &Path, mode: u32) -> Result<(), Error> {
    let Some(parent) = dir.parent().filter(|_| !dir.exists()) else { return Ok(()) };
    make(parent, 0o755)?;
    let created = DirBuilder::new().recursive(true).mode(mode).create(dir);
    created.and_then(|()| File::open(parent)?.sync_all()).map_err(Error::file(dir))
}

/// Locks `dir`. If it is taken, the error names `blamed`.
fn lock(dir: &Path, blamed: &Path) -> Result<Claim, Error> {
    let path = dir.join("lock");
    let file = File::create(&path).map_err(Error::file(&path))?;
    file.set_permissions(PermissionsExt::from_mode(0o600)).map_err(Error::file(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(Claim(file)),
        Err(TryLockError::WouldBlock) => Err(Error::InUse(blamed.into())),
        Err(TryLockError::Error(error)) => Err(Error::File(path, error)),
    }
}

fn identify(dir: &Path, config: &Config) -> Result<(), Error> {
    let path = dir.join(IDENTITY);
    let ours = Identity { version: VERSION, cluster: config.cluster.clone(), node: config.node };
    let text = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let text = toml::to_string(&ours).expect("an identity is valid TOML");
            return replace_file(&path, &text).map_err(Error::file(&path));
        }
        text => text.map_err(Error::file(&path))?,
    };
    let damaged = |_| Error::Unidentified(path.clone());
    let Versioned { version } = toml::from_slice(&text).map_err(damaged)?;
    if version != VERSION {
        return Err(Error::UnknownVersion { dir: dir.into(), version });
    }
    let found: Identity = toml::from_slice(&text).map_err(damaged)?;
    if found != ours {
        return Err(Error::Foreign { dir: dir.into(), cluster: found.cluster, node: found.node });
    }
    Ok(())
}

#[cfg(test)]
mod sticky_directories {
    use super::*;

    /// The directory's mode afterwards, and whether it was accepted.
    fn claim_sticky(entries: &[&str]) -> (u32, bool) {
        let dir = tempfile::tempdir().unwrap();
        fs::set_permissions(&dir, PermissionsExt::from_mode(0o1777)).unwrap();
        for name in entries {
            fs::write(dir.path().join(name), "").unwrap();
        }
        let is_accepted = make_private(dir.path(), "data_dir").is_ok();
        (fs::metadata(&dir).unwrap().mode() & 0o7777, is_accepted)
    }

    #[test]
    fn the_top_of_a_new_tmpfs_is_made_private() {
        assert_eq!(claim_sticky(&[]), (0o700, true));
    }

    #[test]
    fn a_shared_directory_that_is_in_use_is_refused_and_left_alone() {
        assert_eq!(claim_sticky(&["journal"]), (0o1777, false));
    }
}
