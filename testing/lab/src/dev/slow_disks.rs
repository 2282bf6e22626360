//! The slow disks of a development cluster: directories that can be made to seek, hang and die.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use emberfs::files;
use emberfs_admin::Config;
use emberfs_shelf::{Failure, Faults, Label};

use super::Options;

/// Makes the disks that the node in `home` lacks, and ends the failures of an earlier run.
pub fn prepare(home: &Path, config: &mut Config, options: &Options) -> Result<()> {
    config.hot_mb = options.hot_mb.or(config.hot_mb);
    for dir in (1..=options.slow_disks.unwrap_or(0)).map(|it| PathBuf::from(format!("cold/{it}"))) {
        if !home.join(&dir).exists() {
            files::make_dir(&home.join(&dir))?;
            Label::new(config.disk_owner()).write(&home.join(&dir))?;
            config.cold_dirs.retain(|it| *it != dir);
            config.cold_dirs.push(dir);
        }
    }
    for dir in config.cold_dirs.iter().map(|dir| home.join(dir)).filter(|dir| dir.exists()) {
        Faults::change(&dir, |faults| {
            let seek = options.seek_ms.map_or(faults.seek, Duration::from_millis);
            *faults = Faults { seek, failure: None };
        })?;
    }
    Ok(())
}

/// Sets or ends the failure of the disk with this number, or of all.
pub fn fail(config: &Config, disk: Option<usize>, failure: Option<Failure>) -> Result<()> {
    let (node, count) = (config.node, config.cold_dirs.len());
    ensure!(
        disk.is_none_or(|it| (1..=count).contains(&it)),
        "node {node} has {count} slow disks, numbered from 1: see `emberfs dev --slow-disks`"
    );
    for (number, dir) in (1..).zip(&config.cold_dirs) {
        if disk.map_or(dir.exists(), |it| it == number) {
            Faults::change(dir, |faults| faults.failure = failure)?;
        }
    }
    Ok(())
}
