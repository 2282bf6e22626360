//! The `[backup]` section of a node's configuration.

use std::path::{Path, PathBuf};
use std::time::Duration;

use emberfs_backup::{Access, Retention, Secret};
use serde::{Deserialize, Serialize};

use crate::{ConfigError, units};

/// How fast a backup reads if the configuration does not say, in MiB a second.
pub const DEFAULT_RATE_MB: u32 = 256;

/// Where and how often volumes are backed up. It should be the same on every node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// A directory, or `s3://bucket/prefix`. See [`Access::from_env`] for the `AWS_*` variables.
    pub repo: String,
    /// The file that holds the repository's key.
    pub key_file: PathBuf,
    /// The seconds between two backups of a volume. Zero turns the schedule off.
    #[serde(default = "default_interval_s", deserialize_with = "units::seconds")]
    pub interval_s: u32,
    /// How many MiB a second this node may read for a backup, and how many for the check.
    #[serde(default = "default_rate_mb", deserialize_with = "units::mebibytes")]
    pub rate_mb: u32,
    /// Which backups are kept. The others are pruned after each scheduled backup.
    #[serde(default, skip_serializing_if = "is_default")]
    pub keep: Retention,
    /// The days between two checks of a volume's old objects. With zero, a check follows every backup.
    #[serde(default, skip_serializing_if = "is_default")]
    pub verify_days: u16,
}

/// Release 0.5 refuses a configuration that names a setting which it does not know.
fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

const fn default_interval_s() -> u32 {
    3600
}

const fn default_rate_mb() -> u32 {
    DEFAULT_RATE_MB
}

impl Settings {
    /// Reads the key file.
    pub fn access(&self) -> emberfs_backup::Result<Access> {
        Ok(Access::from_env(self.repo.clone(), Secret::read(&self.key_file)?))
    }

    /// The time between two scheduled backups of a volume, if there is a schedule.
    pub fn interval(&self) -> Option<Duration> {
        (self.interval_s > 0).then(|| Duration::from_secs(self.interval_s.into()))
    }

    /// The time between two checks of a volume's old objects.
    pub fn check_every(&self) -> Duration {
        Duration::from_hours(24 * u64::from(self.verify_days))
    }

    /// Makes the paths absolute.
    pub(crate) fn anchor(&mut self, resolve: impl Fn(&Path) -> PathBuf) {
        self.key_file = resolve(&self.key_file);
        if !self.repo.contains("://") {
            self.repo = resolve(self.repo.as_ref()).to_string_lossy().into();
        }
    }

    pub(crate) fn check(&self, mount: &Path) -> Result<(), ConfigError> {
        if self.repo.contains("://") && !self.repo.starts_with("s3://") {
            let fix = "give a directory, or s3://BUCKET/PREFIX";
            return Err(ConfigError::field("backup.repo", format!("is {:?}", self.repo), fix));
        }
        let paths = [("backup.repo", self.repo.as_ref()), ("backup.key_file", &*self.key_file)];
        if let Some((field, _)) = paths.iter().find(|(_, path)| path.starts_with(mount)) {
            let fix = "it would be lost with the cluster, so choose a place outside `mount`";
            return Err(ConfigError::field(field, "is inside the mount", fix));
        }
        if self.rate_mb == 0 {
            return Err(ConfigError::field("backup.rate_mb", "is 0", "give MiB a second"));
        }
        Ok(())
    }
}
