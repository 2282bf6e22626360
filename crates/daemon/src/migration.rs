//! A node's part in `emberfs migrate`: its directories take the cluster's new id, and its copies
//! their volumes' nonces.
//!
//! No journal or shared area is rewritten. The nonces lie in a file beside the journal, and are added
//! to the copies' entries whenever the journal is read.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use emberfs_admin::Config;
use emberfs_admin::certificate::load_tls;
use emberfs_map::Nonces;
use tracing::warn;

use crate::dirs::{self, Claim};
use crate::{Error, identity};

fn nonces_file(config: &Config) -> PathBuf {
    config.log_dir.as_ref().unwrap_or(&config.data_dir).join("nonces.json")
}

/// A stopped node's directories, which have been found fit to migrate. No node can start on them
/// until this is dropped.
pub struct MigratingDirs {
    config: Config,
    _claims: [Claim; 2],
}

impl MigratingDirs {
    /// `config` is the node's configuration as it will be after the migration.
    pub fn claim(config: Config) -> Result<Self, Error> {
        let claims = [dirs::claim_runtime(&config)?, dirs::lock_data(&config)?];
        if !identity::is_migrated(&config)? {
            // This is the last time that only the authority tells the cluster from a namesake.
            let former = Config { cluster_id: None, ..config.clone() };
            load_tls(&former)?
                .iter()
                .try_for_each(|tls| identity::check_authority(&former, tls))?;
        }
        Ok(Self { config, _claims: claims })
    }

    /// Migrates the directories. The identities come last, so no node starts on part of the work.
    pub fn migrate(self, nonces: &Nonces) -> Result<(), Error> {
        let text = serde_json::to_string(nonces).expect("nonces are plain data");
        dirs::replace_durably(&nonces_file(&self.config), &text)?;
        identity::migrate(&self.config)
    }
}

/// Takes a stopped node of a cluster that has an id to the oldest version that this release runs. Returns
/// whether it was at an earlier one.
pub fn raise_version(config: &Config) -> Result<bool, Error> {
    identity::expect_id(config)?;
    let _claims = [dirs::claim_runtime(config)?, dirs::lock_data(config)?];
    if matches!(identity::stored_version(config), Err(Error::Retired { .. })) {
        emberfs_map::KnownEntries::migrate_watermark(&crate::twin::members_file(config))
            .map_err(Error::file(&config.data_dir))?;
    }
    identity::raise_retired(config)
}

/// Gives the copies from before a migration the nonces that it has drawn.
pub fn add_nonces(config: &Config, recovery: &mut emberfs_journal::Recovery) {
    let path = nonces_file(config);
    let read = || io::Result::Ok(serde_json::from_slice::<Nonces>(&fs::read(&path)?)?);
    match read() {
        Ok(nonces) => {
            let held = recovery.copies.values_mut().filter_map(|copy| copy.metadata.as_mut());
            held.for_each(|metadata| nonces.apply(&mut metadata.placement));
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        // Each copy has journaled its nonce at its first election.
        Err(error) => warn!("cannot read {}: {error}", path.display()),
    }
}
