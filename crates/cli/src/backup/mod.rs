//! `emberfs backup`. Only `run` needs a cluster: the other commands need the repository and its key.

mod inherit;
mod inspect;
mod mount;
mod ownership;
mod restore;
mod run;
pub mod saved_path;
mod unsaved;

use std::path::{self, Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use chrono::SecondsFormat;
use clap::{Args, Subcommand};
use emberfs_admin::backup::Settings;
use emberfs_admin::{Config, mounts};
use emberfs_backup::{Access, BackupId, Checked, Error, Progress, Repository, Secret, Summary};
use serde_json::{Value, json};

use crate::{packaged_config, print, show, status};
pub use inherit::inherit_settings;
pub use ownership::Ownership;
pub use restore::expect_real;
pub use run::back_up_volume;

const REDRAW: Duration = Duration::from_millis(250);

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    location: Location,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Args)]
pub struct Location {
    /// A directory, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables [default: the node's]
    #[arg(long, global = true)]
    repo: Option<String>,
    /// The file that holds the repository's key [default: the node's]
    #[arg(long, global = true, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// The node configuration that supplies the defaults [default: this server's]
    #[arg(long, global = true, value_name = "FILE")]
    config: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// Create a repository, and a key if the key file does not exist
    Init,
    /// Back up the volumes that hold these paths now, and wait for the backups to finish
    ///
    /// Each backup holds everything that was written before the command began. A replica takes the
    /// backup if one is in sync. If that node fails, another copy takes over.
    Run(run::Options),
    /// List the backups, and how far each has been checked
    List(inspect::Selection),
    /// Read every object that the backups need, and fail if any is missing or damaged
    Verify(inspect::Selection),
    /// Remove expired backups, and the data that no other backup needs
    ///
    /// A backup is kept if any rule keeps it. A volume's last good backup is always kept, and so are
    /// the last one that has been checked whole, and the data that a running backup needs.
    Prune(inspect::Prune),
    /// Restore a file or a directory, such as one mailbox, or `/` for all volumes
    ///
    /// DIR receives the contents of PATH. If DIR is the same path in an emberfs mount, the volumes
    /// below it are created again. DIR contains a file named EMBERFS-RESTORE-INCOMPLETE until the
    /// restore is complete.
    Restore(restore::Restore),
    /// Show the backups of a path as read-only directories, until DIR is unmounted
    ///
    /// DIR gets a directory for each backup of PATH, named by its time in UTC, and a link `latest`. Each
    /// holds what a restore with that name as --at would give. Whatever is damaged gives an input/output error.
    Mount(mount::Mount),
}

pub fn run(Arguments { command, location, json }: Arguments) -> Result<()> {
    let open = || anyhow::Ok(Repository::open(&location.access(None)?)?);
    match command {
        Command::Init => init(&location, json),
        Command::Run(run) => run.run(&location, json),
        Command::List(selection) => inspect::list(&open()?, &selection, json),
        Command::Verify(selection) => inspect::verify(&open()?, &location, &selection, json),
        Command::Prune(prune) => prune.run(&open()?, &location, json),
        Command::Mount(mount) => mount.run(open()?, json),
        Command::Restore(restore) => restore.run(&open()?, json),
    }
}

fn init(location: &Location, json: bool) -> Result<()> {
    let (url, key_file) = location.resolve(None)?;
    let is_new_key = !key_file.exists();
    let secret = if is_new_key { Secret::generate() } else { Secret::read(&key_file)? };
    let access = Access::from_env(url, secret);
    Repository::init(&access, || if is_new_key { access.secret.write(&key_file) } else { Ok(()) })?;
    let (repo, key_file) = (access.url, path::absolute(key_file)?.display().to_string());
    print(&if json {
        json!({ "repo": repo, "key_file": key_file, "new_key": is_new_key }).to_string()
    } else {
        format!(
            "Created the repository {repo}. Nothing can be restored without {key_file}, so keep a \
             copy of it away from the cluster.\nFor a backup every hour, put that file on every \
             node, add this to their configuration, and reload them:\n\n\
             [backup]\nrepo = {repo:?}\nkey_file = {key_file:?}"
        )
    });
    Ok(())
}

impl Location {
    /// Whether any of the options is given.
    pub const fn is_explicit(&self) -> bool {
        self.repo.is_some() || self.key_file.is_some() || self.config.is_some()
    }

    /// The repository and its key. `near` is a path in the mount of the node that gives the defaults.
    pub fn access(&self, near: Option<&Path>) -> Result<Access> {
        let (url, key_file) = self.resolve(near)?;
        Ok(Access::from_env(url, Secret::read(&key_file)?))
    }

    fn resolve(&self, near: Option<&Path>) -> Result<(String, PathBuf)> {
        let settings = || self.settings(near).context("give --repo and --key-file");
        let mut url = self.repo.clone().map_or_else(|| settings().map(|it| it.repo), Ok)?;
        let key_file =
            self.key_file.clone().map_or_else(|| settings().map(|it| it.key_file), Ok)?;
        if !url.contains("://") {
            // It would be taken for a directory below the working one, on this machine's own disk.
            let first = url.split('/').next().unwrap_or_default();
            ensure!(
                !url.trim().is_empty() && !first.contains(':') && !first.starts_with('~'),
                "{url:?} is neither a directory nor s3://BUCKET/PREFIX"
            );
            let dir: PathBuf = path::absolute(&url)?.components().collect();
            let is_inside = matches!(mounts::containing(&dir), Ok(Some(_)));
            ensure!(!is_inside, "{url} is in an emberfs mount, and would be lost with the cluster");
            url = dir.to_string_lossy().into();
        }
        Ok((url, key_file))
    }

    fn config_file(&self, near: Option<&Path>) -> Result<PathBuf> {
        match self.config.clone().or_else(|| packaged_config().filter(|_| near.is_none())) {
            Some(file) => Ok(file),
            None => status::config_file(&status::or_only_mount(near)?),
        }
    }

    /// The configuration of the node that a command without a mount speaks for, if there is one. That is this
    /// server's packaged node, or any node whose settings the command uses.
    fn own_config(&self, uses_settings: bool) -> Option<Config> {
        let is_used = uses_settings || self.repo.is_none() || self.key_file.is_none();
        let given = self.config.clone().or_else(packaged_config);
        Config::load(&given.or_else(|| self.config_file(None).ok().filter(|_| is_used))?).ok()
    }

    /// As [`Self::own_config`], or else that of a node on this machine whose cluster owns the repository.
    pub fn node_for(&self, repository: &Repository, uses_settings: bool) -> Result<Option<Config>> {
        let own = self.own_config(uses_settings);
        if own.is_some() || !repository.has_owner()? {
            return Ok(own);
        }
        for mount in mounts::all()? {
            let Some(config) =
                status::config_file(&mount.point).ok().and_then(|it| Config::load(&it).ok())
            else {
                continue;
            };
            match repository.check_owner(&config.name_in_backups()) {
                Err(Error::OtherOwner) => {}
                checked => return Ok(checked.map(|()| Some(config))?),
            }
        }
        Ok(None)
    }

    fn settings(&self, near: Option<&Path>) -> Result<Settings> {
        let file = self.config_file(near)?;
        Config::load(&file)?.backup.with_context(|| format!("{} has no [backup]", file.display()))
    }
}

/// A backup's time, in a form that `--at` takes.
pub fn time(id: BackupId) -> String {
    id.time().to_rfc3339_opts(SecondsFormat::Millis, true)
}

fn summary_json(backup: &Summary) -> Value {
    json!({
        "id": backup.id.to_string(),
        "time": time(backup.id),
        "path": backup.origin.path,
        "volume": backup.origin.volume,
        "cluster": backup.origin.cluster,
        "node": backup.origin.node,
        "position": backup.position,
        "full": backup.is_full,
        "files": backup.files,
        "bytes": backup.bytes,
        "uploaded_bytes": backup.uploaded_bytes,
        "unreadable_bytes": backup.unreadable_bytes,
        "lacks_removed_files": backup.addenda.lacks_removed_files,
    })
}

/// As [`summary_json`], with how far the backup has been checked, if that is known.
fn checked_json(backup: &Summary, checked: Option<Checked>) -> Value {
    let mut json = summary_json(backup);
    if let Some(checked) = checked {
        json["checked_whole"] = checked.is_whole().into();
        json["checked_percent"] = checked.percent.into();
        json["checked_as_of"] = time(checked.as_of).into();
        json["damaged_objects"] = checked.damaged_objects.into();
    }
    json
}

/// Shows how far `work` has come until it ends.
fn with_progress<T>(verb: &str, total: Option<u64>, work: impl FnOnce(&Progress) -> T) -> T {
    let (progress, began) = (&Progress::default(), Instant::now());
    thread::scope(|scope| {
        let (_running, ended) = mpsc::channel::<()>();
        scope.spawn(move || {
            while ended.recv_timeout(REDRAW) == Err(RecvTimeoutError::Timeout) {
                let (files, bytes) = (progress.files(), progress.bytes());
                let bar = total.map(|total| show::bar(bytes, total, began.elapsed()));
                show::progress(&format!(
                    "{}{verb} {files} files, {}",
                    bar.unwrap_or_default(),
                    show::size(bytes)
                ));
            }
            show::progress("");
        });
        work(progress)
    })
}
