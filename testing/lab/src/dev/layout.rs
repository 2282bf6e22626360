//! The files and directories of a development cluster.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use emberfs_admin::Config;
use emberfs_types::NodeId;

/// A cluster's directory. Beside the [cluster specification](emberfs::cluster_spec) it holds:
///
/// ```text
/// lock                 locked while the cluster runs
/// faults.json          the cuts and slow disks in force
/// map/                 the embedded map
/// mnt/K/               node K's mount
/// node/K/config.toml   and its certificate, key and log
/// node/K/pid           the daemon's
/// node/K/data/         its state
/// node/K/cold/D/       its slow disks, if it has any
/// ```
#[derive(Clone)]
pub struct Layout(PathBuf);

impl Layout {
    pub fn new(dir: &Path) -> Result<Self> {
        fs::canonicalize(dir).map(Self).with_context(|| format!("cannot use {}", dir.display()))
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn mount(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("mnt/{node}"))
    }

    pub fn node(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("node/{node}"))
    }

    pub fn config(&self, node: NodeId) -> PathBuf {
        self.node(node).join("config.toml")
    }

    pub fn load_config(&self, node: NodeId) -> Result<Config> {
        Ok(Config::load(&self.config(node))?)
    }

    pub fn pid(&self, node: NodeId) -> PathBuf {
        self.node(node).join("pid")
    }

    pub fn log(&self, node: NodeId) -> PathBuf {
        self.node(node).join("log")
    }

    /// A file whose presence asks the cluster to start a node's supervisor.
    pub fn start_request(&self, node: NodeId) -> PathBuf {
        self.node(node).join("start")
    }

    pub fn faults(&self) -> PathBuf {
        self.0.join("faults.json")
    }

    /// Whether a test has asked that the cluster stop, and be deleted, once its standard input ends.
    /// This is a file and not an option, so that no slip of the hand can delete a directory.
    pub fn is_disposable(&self) -> bool {
        self.0.join(emberfs_harness::DISPOSABLE).exists()
    }

    /// The last lines that a node has logged.
    pub fn log_tail(&self, node: NodeId) -> String {
        const LINES: usize = 10;
        let text = fs::read_to_string(self.log(node)).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        let tail = lines[lines.len().saturating_sub(LINES)..].join("\n  ");
        format!("{} ends:\n  {tail}", self.log(node).display())
    }

    /// Takes the right to run the cluster, which lasts until the file is closed.
    pub fn lock(&self) -> Result<File> {
        let lock = self.lock_file()?;
        // Somebody may merely be looking, or the last run may still be dying.
        for _ in 0..20 {
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => thread::sleep(Duration::from_millis(50)),
                result => return Ok(result.map(|()| lock)?),
            }
        }
        bail!("a cluster already runs in {}; stop it, or choose another --dir", self.0.display())
    }

    pub fn is_running(&self) -> Result<bool> {
        Ok(matches!(self.lock_file()?.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    fn lock_file(&self) -> Result<File> {
        let path = self.0.join("lock");
        let file = File::options().create(true).append(true).open(&path);
        file.with_context(|| format!("cannot open {}", path.display()))
    }
}
