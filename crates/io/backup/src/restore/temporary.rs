//! The names that a restore's files have until they are complete and durable.

use std::ffi::OsStr;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;

use rustix::fs::AtFlags;
use rustix::io::Errno;

use crate::crypto;

/// It must not begin with `.emberfs-`, which the top directory of emberfs refuses.
const PREFIX: &str = ".restoring-";

/// The temporary names of one restore, in all its attempts. Each ends with a checksum that covers the
/// restore's id, so that neither a user's file nor another restore's has such a name by chance.
#[derive(Clone)]
pub struct Temporaries {
    restore: String,
}

impl Temporaries {
    pub fn of(restore: &str) -> Self {
        Self { restore: restore.into() }
    }

    pub fn new_name(&self) -> String {
        self.name(rand::random())
    }

    fn name(&self, random: u64) -> String {
        let [a, b, c, d, ..] =
            crypto::hash(&[&random.to_le_bytes(), self.restore.as_bytes()].concat());
        format!("{PREFIX}{random:016x}-{:08x}", u32::from_le_bytes([a, b, c, d]))
    }

    pub fn contains(&self, name: &OsStr) -> bool {
        let digits = name.to_str().and_then(|it| it.strip_prefix(PREFIX)?.get(..16));
        let random = digits.and_then(|it| u64::from_str_radix(it, 16).ok());
        random.is_some_and(|it| name == OsStr::new(&self.name(it)))
    }

    /// Removes what an interrupted attempt has left in a directory.
    pub fn remove_from(&self, dir: &OwnedFd) -> rustix::io::Result<()> {
        for entry in rustix::fs::Dir::read_from(dir)? {
            let entry = entry?;
            if self.contains(OsStr::from_bytes(entry.file_name().to_bytes())) {
                // A user may have made a directory of such a name, which must not fail the restore.
                match rustix::fs::unlinkat(dir, entry.file_name(), AtFlags::empty()) {
                    Err(Errno::ISDIR | Errno::NOENT) => {}
                    other => other?,
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_with_this_restores_checksum_is_temporary() {
        let (ours, theirs) = (Temporaries::of("1"), Temporaries::of("2"));
        assert!(ours.contains(ours.name(7).as_ref()));
        assert!(!ours.contains(theirs.name(7).as_ref()));
        assert!(!ours.contains(".restoring-0000000000000007-00000000".as_ref()));
    }
}
