//! Encrypted objects that are written again and again, by any number of writers at once.
//!
//! A key must not be used for other contents, so each version has its own.
//!
//! ```text
//! ┌─────────────────────┬───────────────────────────────────────────────┐
//! │ salt: 64 hex digits │ the value, sealed with the key of `NAME/SALT` │
//! └─────────────────────┴───────────────────────────────────────────────┘
//! ```

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::crypto::{self, Cipher};
use crate::storage::{WRITES_MAX, back_off};
use crate::{Error, Repository, Result};

const SALT_LEN: usize = 64;

/// What such an object holds. A missing one has the default.
pub trait Mutable: Clone + Default + PartialEq + Serialize + DeserializeOwned {
    /// Whether one that cannot be read has the default too, and may be replaced.
    const IS_EXPENDABLE: bool;
}

impl Repository {
    pub(crate) fn read_mutable<T: Mutable>(&self, name: &str) -> Result<T> {
        match self.storage.get(name) {
            Err(Error::Missing(_)) => Ok(T::default()),
            Err(Error::Faulty(_) | Error::Storage { is_denied: true, .. }) if T::IS_EXPENDABLE => {
                Ok(T::default())
            }
            bytes => self.unseal(name, &bytes?),
        }
    }

    /// Changes the value as it is in the repository, and returns the result. In a store without conditional
    /// writes, a concurrent change can undo this one.
    pub(crate) fn update_mutable<T: Mutable>(
        &self,
        name: &str,
        change: impl Fn(&mut T),
    ) -> Result<T> {
        let storage = &self.storage;
        for attempt in 1..=WRITES_MAX {
            let (seen, is_faulty) = match storage.get_for_update(name) {
                Err(Error::Missing(_)) => (None, false),
                Err(Error::Faulty(_)) if T::IS_EXPENDABLE => (None, true),
                seen => (Some(seen?), false),
            };
            let stored = seen
                .as_ref()
                .map_or_else(|| Ok(T::default()), |it| self.unseal(name, &it.bytes))?;
            let mut value = stored.clone();
            change(&mut value);
            if is_faulty {
                storage.put(name, self.seal(name, &value))?;
                // Only what can be read again counts as written.
                storage.get(name)?;
            } else if value != stored && !storage.put_if(name, seen, self.seal(name, &value))? {
                back_off(attempt);
                continue;
            }
            return Ok(value);
        }
        Err(Error::Unwritable(name.into()))
    }

    pub(crate) fn seal(&self, name: &str, value: &impl Mutable) -> Vec<u8> {
        let salt = crypto::random_hex();
        let mut bytes = salt.clone().into_bytes();
        self.salted_cipher(name, &salt).append_value(&mut bytes, value);
        bytes
    }

    pub(crate) fn unseal<T: Mutable>(&self, name: &str, bytes: &[u8]) -> Result<T> {
        let open = || {
            let (salt, sealed) = bytes.split_at_checked(SALT_LEN)?;
            self.salted_cipher(name, str::from_utf8(salt).ok()?)
                .open_value(SALT_LEN as u32, sealed)
                .ok()
        };
        open()
            .or_else(|| T::IS_EXPENDABLE.then(T::default))
            .ok_or_else(|| Error::Damaged(name.into()))
    }

    fn salted_cipher(&self, name: &str, salt: &str) -> Cipher {
        self.key.cipher(format!("{name}/{salt}"))
    }
}
