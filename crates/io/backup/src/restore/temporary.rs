//! The names that a restore's files have until they are complete and durable.

use std::ffi::{OsStr, OsString};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::AtFlags;
use rustix::io::Errno;

use super::marker;
use crate::crypto;

/// It must not begin with `.emberfs-`, which the top directory of emberfs refuses.
const PREFIX: &str = ".restoring-";

/// The temporary names of one restore, in all its attempts. Each has a checksum, so that no user's file has
/// such a name by chance, and ends with the restore's id.
#[derive(Clone)]
pub struct Temporaries {
    restore: String,
    spares_others: bool,
}

impl Temporaries {
    pub fn of(restore: &str) -> Self {
        Self { restore: restore.into(), spares_others: false }
    }

    /// For a directory that several restores fill at once, and that is below none of their markers.
    pub fn beside_others() -> Self {
        Self { restore: format!("{:016x}", rand::random::<u64>()), spares_others: true }
    }

    pub fn new_name(&self) -> String {
        self.name(rand::random())
    }

    fn name(&self, random: u64) -> String {
        let [a, b, c, d, ..] =
            crypto::hash(&[&random.to_le_bytes(), self.restore.as_bytes()].concat());
        format!("{PREFIX}{random:016x}-{:08x}{}", u32::from_le_bytes([a, b, c, d]), self.restore)
    }

    /// The id of the restore whose temporary name this is, if it is one.
    pub fn maker_of(name: &OsStr) -> Option<&str> {
        let (random, rest) = name.to_str()?.strip_prefix(PREFIX)?.split_once('-')?;
        let (random, restore) = (u64::from_str_radix(random, 16).ok()?, rest.get(8..)?);
        (name == OsStr::new(&Self::of(restore).name(random))).then_some(restore)
    }

    /// Removes what an interrupted attempt has left in a directory, and what any restore has whose marker is gone.
    /// Returns the names there that markers could have.
    pub fn remove_from(&self, dir: &OwnedFd) -> rustix::io::Result<Vec<OsString>> {
        let mut markers = Vec::new();
        for entry in rustix::fs::Dir::read_from(dir)? {
            let entry = entry?;
            let remove = || rustix::fs::unlinkat(dir, entry.file_name(), AtFlags::empty());
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            markers.extend(marker::is_name(name).then(|| name.to_owned()));
            match Self::maker_of(name) {
                // A user may have made a directory of such a name, which must not fail the restore.
                Some(maker) if maker == self.restore => match remove() {
                    Err(Errno::ISDIR | Errno::NOENT) => {}
                    other => other?,
                },
                Some(_) if self.spares_others => {}
                // Another user's markers and files may be out of reach, and this restore needs neither.
                Some(maker) if marker::exists_above(dir, maker).is_ok_and(|it| !it) => _ = remove(),
                _ => {}
            }
        }
        Ok(markers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_with_the_right_checksum_is_temporary() {
        assert_eq!(Temporaries::maker_of(Temporaries::of("1").name(7).as_ref()), Some("1"));
        assert_eq!(Temporaries::maker_of(".restoring-0000000000000007-00000000".as_ref()), None);
    }
}
