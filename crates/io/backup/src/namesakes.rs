//! Keeps two clusters of one name out of one repository.
//!
//! The backups of a cluster that release 0.2 founded carry only its name, so such clusters would prune each
//! other's backups. The first that has an id, from `emberfs migrate`, therefore claims the name.

use emberfs_types::ClusterId;

use crate::{Error, Repository, Result};

impl Repository {
    /// Fails if another cluster has claimed this name in backups.
    pub fn check_name(&self, name: &str, id: Option<ClusterId>) -> Result<()> {
        self.has_claimed(name, id).map(drop)
    }

    /// As [`Self::check_name`], and claims the name if it is free.
    pub fn claim_name(&self, name: &str, id: ClusterId) -> Result<()> {
        if !self.has_claimed(name, Some(id))? {
            let (object, claim) = self.claim(name, Some(id));
            self.storage.put_if(&object, None, claim.into_bytes())?;
        }
        self.check_name(name, Some(id))
    }

    fn has_claimed(&self, name: &str, id: Option<ClusterId>) -> Result<bool> {
        let (object, claim) = self.claim(name, id);
        match self.storage.get(&object) {
            Err(Error::Missing(_)) => Ok(false),
            Err(error) => Err(error),
            Ok(found) if found == claim => Ok(true),
            Ok(_) => Err(Error::Refused(format!(
                "the repository has the backups of another cluster that is named {name}. Give each \
                 cluster a repository of its own. If there is no other any more, delete the object {object}"
            ))),
        }
    }

    /// The object's name, and what it holds.
    fn claim(&self, name: &str, id: Option<ClusterId>) -> (String, String) {
        let object = format!("clusters/{}", self.key.pseudonym(name.as_bytes()));
        (object, self.key.pseudonym(ClusterId::qualify(name, id).as_bytes()))
    }
}
