//! Keeps a command from changing another cluster's repository by mistake.

use anyhow::Result;
use clap::Args;
use emberfs_admin::Config;
use emberfs_backup::{Error, Repository};

#[derive(Args)]
pub struct Ownership {
    /// Make the repository this cluster's, although another cluster's backups are in it. That cluster
    /// can then no longer back up there. Give this only if it is gone for good, and never in a drill
    #[arg(long)]
    pub take_over: bool,
}

impl Ownership {
    /// Fails unless the repository belongs to this node's cluster, or is to be taken over.
    pub fn check(&self, repository: &Repository, config: &Config) -> Result<(), Error> {
        let name = config.name_in_backups();
        repository.check_name(&name, config.cluster_id)?;
        if self.take_over { Ok(()) } else { repository.check_owner(&name) }
    }

    /// Takes the repository over, if that was asked for.
    pub fn assume(&self, repository: &Repository, config: &Config) -> Result<()> {
        let name = config.name_in_backups();
        if self.take_over {
            let was_foreign = matches!(repository.check_owner(&name), Err(Error::OtherOwner));
            repository.take_over(&name)?;
            if was_foreign {
                eprintln!(
                    "Note: the repository now belongs to {name}. If its former cluster still runs, that \
                     cluster's backups have stopped."
                );
            }
        }
        Ok(())
    }
}
