//! Keeps a wrong edit of the configuration from taking a running node down.
//!
//! The unit checks the file before a reload, but a daemon also starts again after a crash. So each daemon
//! records the settings with which it came up, and the next one goes back to those if the file cannot be used.
//! Most faults are found before anything is opened. Any other costs one failed start.
//! The supervisor records its own too, which shows what a reload could not apply.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use emberfs_admin::{Config, ConfigError, Unapplied};
use emberfs_types::Member;
use tracing::{error, warn};

use crate::{Error, check_identities};

/// In the runtime directory: the settings of the supervisor, and of its last daemon that came up.
const OF_SUPERVISOR: &str = "supervisor.toml";
const OF_DAEMON: &str = "daemon.toml";
/// The changed settings with which the last daemon failed to start.
const FAILED: &str = "failed.toml";

/// Why this daemon refused the file, if it did, and the settings that await a restart.
static UNAPPLIED: OnceLock<(Option<String>, Vec<String>)> = OnceLock::new();

/// The settings with which the node in this runtime directory runs.
pub fn in_use(runtime_dir: &Path) -> Option<Config> {
    Config::load(&runtime_dir.join(OF_DAEMON)).ok()
}

/// The settings of `file` that the node in this runtime directory will take only at a restart.
pub fn awaiting_restart(runtime_dir: &Path, file: &Config) -> Vec<String> {
    let Ok(old) = Config::load(&runtime_dir.join(OF_SUPERVISOR)) else { return Vec::new() };
    let changes = [
        ("mount", old.mount != file.mount),
        ("data_dir", old.data_dir != file.data_dir),
        ("log_dir", old.log_dir != file.log_dir),
        ("runtime_dir", old.runtime_dir != file.runtime_dir),
        ("pid_file", old.pid_file != file.pid_file),
        ("mappings", old.mappings != file.mappings),
        ("idmapped_mounts", old.idmapped_mounts != file.idmapped_mounts),
        ("fail_stop", old.fail_stop != file.fail_stop),
        ("protect_dovecot", old.protect_dovecot != file.protect_dovecot),
        ("restart", old.restart != file.restart),
    ];
    changes.into_iter().filter(|(_, differs)| *differs).map(|(name, _)| name.into()).collect()
}

/// Fails if a node that runs with `old` would stop, or lose its peers, by changing to `new`.
pub fn check_change(old: &Config, new: &Config) -> Result<(), Error> {
    if old == new {
        return Ok(());
    }
    let listen = |problem: String, fix| {
        ConfigError::field("listen", format!("({}) {problem}", new.listen), fix)
    };
    check_address(new.listen, Some(old.listen)).map_err(|error| {
        listen(
            format!("cannot be used: {error}"),
            "give an address of this server, and a free port",
        )
    })?;
    if new.listen.ip().is_loopback() && !old.listen.ip().is_loopback() {
        return Err(
            listen("is on loopback".into(), "give an address that the peers can reach").into()
        );
    }
    if new.plaintext != old.plaintext {
        let fix = "put it back, or stop every node, change it on all, and start them again";
        return Err(ConfigError::field("plaintext", "has changed", fix).into());
    }
    check_journal_fits(old, new)?;
    emberfs_admin::load_tls(new)?;
    let map = new.open_map()?;
    if new.listen.port() != old.listen.port() {
        check_port(new, &map.members().unwrap_or_default())?;
    }
    match check_identities(new) {
        // A node does without a disk that has failed.
        Err(Error::File(..)) => Ok(()),
        checked => checked,
    }
}

/// A larger journal is written beside the old one. The store then wants room for digesting two of them,
/// and without that it counts its disk as full.
fn check_journal_fits(old: &Config, new: &Config) -> Result<(), ConfigError> {
    let journals_by_dir = match &new.log_dir {
        _ if new.journal_mb <= old.journal_mb => vec![],
        Some(log_dir) => vec![(log_dir, 1), (&new.data_dir, 2)],
        None => vec![(&new.data_dir, 3)],
    };
    for (dir, journals) in journals_by_dir {
        // A node does without a disk that has failed.
        let Ok(disk) = rustix::fs::statvfs(dir) else { continue };
        let (free, needed) = ((disk.f_bavail * disk.f_frsize) >> 20, journals * new.journal_mb);
        if free < needed as u64 {
            let problem = format!("needs {needed} MiB in {}, which has {free}", dir.display());
            return Err(ConfigError::field("journal_mb", problem, "lower it, or free some space"));
        }
    }
    Ok(())
}

/// Fails if the map sends the peers to another port than the node's.
pub fn check_port(config: &Config, members: &[Member]) -> Result<(), ConfigError> {
    let port = format!(":{}", config.listen.port());
    members.iter().find(|it| it.node == config.node && !it.address.ends_with(&port)).map_or(
        Ok(()),
        |own| {
            let fix = format!("use the port of {}, which the map gives to the peers", own.address);
            Err(ConfigError::field("listen", format!("is {}", config.listen), fix))
        },
    )
}

/// Fails unless this machine could listen on `wanted`, once the node has let go of the address that it holds.
pub fn check_address(wanted: SocketAddr, held: Option<SocketAddr>) -> io::Result<()> {
    let is_own_port = held.is_some_and(|held| held.port() == wanted.port());
    TcpListener::bind((wanted.ip(), if is_own_port { 0 } else { wanted.port() })).map(drop)
}

/// The settings for a new daemon: those of the file, or else those of its predecessor.
pub(crate) fn choose(path: &Path) -> Result<Config, Error> {
    let loaded = Config::load(path);
    let Some(runtime_dir) = Config::pinned_runtime_dir() else { return Ok(loaded?) };
    let needs_restart = loaded.iter().flat_map(|it| awaiting_restart(&runtime_dir, it)).collect();
    let new = loaded.map(Config::pinned).map_err(Error::from);
    let (config, error) = new_or_previous(&runtime_dir, new)?;
    UNAPPLIED.get_or_init(|| (error, needs_restart));
    Ok(config)
}

/// With the previous settings comes the reason for refusing the new ones.
fn new_or_previous(
    runtime_dir: &Path,
    new: Result<Config, Error>,
) -> Result<(Config, Option<String>), Error> {
    let failed = Config::load(&runtime_dir.join(FAILED)).map(Config::pinned).ok();
    // The failure may have had another cause, so the next reload tries those settings again.
    _ = fs::remove_file(runtime_dir.join(FAILED));
    let Some(old) = in_use(runtime_dir) else { return Ok((new?, None)) };
    let reason = match new.and_then(|new| check_change(&old, &new).map(|()| new)) {
        Ok(new) if failed.as_ref() != Some(&new) => return Ok((new, None)),
        Ok(_) => "the last daemon could not start with it, and has logged why".into(),
        Err(error) => error.to_string(),
    };
    Ok((old.pinned(), Some(reason)))
}

/// Has the next daemon go back to the previous settings, if these are new.
pub(crate) fn record_failed_start(config: &Config) {
    if in_use(&config.runtime_dir()).is_some_and(|old| old.pinned() != *config) {
        record(config, FAILED);
    }
}

/// What this daemon has not taken from the file.
pub(crate) fn unapplied() -> Unapplied {
    let (error, needs_restart) = UNAPPLIED.get().cloned().unwrap_or_default();
    Unapplied { is_file_refused: error.is_some(), needs_restart }
}

pub(crate) fn record_for_supervisor(config: &Config) {
    _ = fs::remove_file(config.runtime_dir().join(OF_DAEMON));
    record(config, OF_SUPERVISOR);
}

pub(crate) fn record_for_daemon(config: &Config) {
    let (error, needs_restart) = UNAPPLIED.get().cloned().unwrap_or_default();
    if let Some(error) = error {
        error!("keeping the previous settings, because the file cannot be used: {error}");
    }
    if !needs_restart.is_empty() {
        warn!(?needs_restart, "these settings have changed, and take a restart of the node");
    }
    record(config, OF_DAEMON);
}

/// Records the one setting that changes while a daemon runs.
pub(crate) fn record_cold_dirs(dirs: &[PathBuf]) {
    if let Some(old) = Config::pinned_runtime_dir().and_then(|dir| in_use(&dir)) {
        record(&Config { cold_dirs: dirs.into(), ..old.pinned() }, OF_DAEMON);
    }
}

/// A node runs without the record if its runtime directory is full.
fn record(config: &Config, name: &str) {
    let path = config.runtime_dir().join(name);
    let draft = path.with_extension("new");
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft);
    let written = file.and_then(|mut file| file.write_all(config.to_toml().as_bytes()));
    if let Err(error) = written.and_then(|()| fs::rename(&draft, &path)) {
        _ = [draft, path].map(fs::remove_file);
        warn!("cannot record the settings in use: {error}");
    }
}

#[cfg(test)]
mod tests {
    use emberfs_map::Location;
    use emberfs_types::NodeId;

    use super::*;

    /// The settings of a node that is running in `dir`.
    fn running_in(dir: &Path) -> Config {
        let (listen, map) =
            ("127.0.0.1:7400".parse().unwrap(), Location::Embedded(dir.join("map")));
        let usual =
            Config::new("mail".into(), NodeId(1), listen, dir.join("mnt"), dir.join("data"), map);
        let config = Config { plaintext: true, runtime_dir: Some(dir.join("run")), ..usual };
        ["run", "data"].into_iter().try_for_each(|it| fs::create_dir(dir.join(it))).unwrap();
        record(&config, OF_DAEMON);
        in_use(&config.runtime_dir()).unwrap()
    }

    fn reload(new: &Config) -> (Config, Option<String>) {
        new_or_previous(&new.runtime_dir(), Ok(new.clone())).unwrap()
    }

    #[test]
    fn a_journal_that_does_not_fit_and_a_change_of_plaintext_are_refused() {
        let dir = tempfile::tempdir().unwrap();
        let old = running_in(dir.path());
        let wrong = [
            ("journal_mb", Config { journal_mb: 1 << 40, ..old.clone() }),
            ("plaintext", Config { plaintext: false, ..old.clone() }),
        ];
        for (name, new) in wrong {
            let (chosen, reason) = reload(&new);
            assert_eq!(chosen, old);
            assert!(reason.unwrap().starts_with(&format!("the configuration's `{name}`")));
        }
    }

    #[test]
    fn a_failed_start_goes_back_to_the_previous_settings_once() {
        let dir = tempfile::tempdir().unwrap();
        let old = running_in(dir.path());
        record_failed_start(&old);
        assert_eq!(reload(&old), (old.clone(), None));

        let new = Config { cache_mb: 64, ..old.clone() };
        record_failed_start(&new);
        assert!(matches!(reload(&new), (chosen, Some(_)) if chosen == old));
        assert_eq!(reload(&new), (new, None));
    }
}
