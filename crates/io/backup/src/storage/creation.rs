//! Creates an object that must never be replaced, even in a store that lacks or ignores conditional writes.
//!
//! A writer stores a claim under a random name, and then lists the claims. It goes on only if it sees no other,
//! and keeps its own until it has finished. Of two writers, the one that lists last sees the other's claim.
//! A claim does not expire, since its writer's request may still be on its way.

use super::{Storage, back_off};
use crate::{Error, Result, crypto};

const CLAIMS: &str = "claims";
const ATTEMPTS_MAX: u32 = 10;

/// Whether this is the name of a claim.
pub fn is_claim(name: &str) -> bool {
    name.split_once('/').is_some_and(|(kind, own)| kind == CLAIMS && crypto::is_pseudonym(own))
}

impl Storage {
    /// Stores an object unless it exists, and returns whether it did. `prepare` is called just before the write.
    pub fn create_once(
        &self,
        name: &str,
        bytes: &[u8],
        prepare: impl FnOnce() -> Result<()>,
    ) -> Result<bool> {
        let create = || {
            if self.exists(name)? {
                return Ok(false);
            }
            prepare()?;
            // The write may have lost to an earlier attempt of its own.
            Ok(self.put_if(name, None, bytes.into())? || self.get(name)? == bytes)
        };
        if self.directory().is_some() {
            return create();
        }
        let claim = self.claim()?;
        let created = create();
        // A write that got no answer may yet arrive, so its claim stays. One that stays beside the object is harmless.
        if !matches!(created, Err(Error::Storage { is_denied: false, .. })) {
            _ = self.delete(&claim);
        }
        created
    }

    /// Returns the name of a claim that is the only one.
    fn claim(&self) -> Result<String> {
        let mut rival = None;
        for attempt in 1..=ATTEMPTS_MAX {
            let own = format!("{CLAIMS}/{}", crypto::random_pseudonym());
            self.put(&own, Vec::new())?;
            let other = self.list(CLAIMS).map(|all| all.into_iter().find(|it| it.name != own));
            if matches!(other, Ok(None)) {
                return Ok(own);
            }
            self.delete(&own)?;
            rival = other?;
            back_off(attempt);
        }
        Err(Error::Refused(format!(
            "another `emberfs backup init` is creating {0}. If none is running, delete {0}/{1}",
            self.url,
            rival.map(|it| it.name).unwrap_or_default()
        )))
    }
}
