//! Knocks: how a process has the kernel vouch for it (R16).
//!
//! Anything in a process log could be a lie. But a request that arrives through the mount has been
//! checked by the kernel, and says who made it. So the process makes one that the node will
//! recognise and that names its channel:
//!
//! | it does                       | which proves                                              |
//! | ----------------------------- | --------------------------------------------------------- |
//! | look up a name with binding 0 | that as it now is, it can reach the top of the mount      |
//! | open a name with a ticket     | that it may open the file, and gives it a real descriptor |
//! | lock a range                  | that it has this file open, for reading or for writing    |
//!
//! The names are in no listing and the ranges are never locked. Neither is a secret: a knock counts
//! only if it comes from the process whose channel it names.

use std::io::Write;

use crate::Binding;

const PREFIX: &str = ".emberfs-knock-";
/// The top half of a knock's offset: "ember" and a little more, eight exbibytes into the file.
const RANGE: u64 = 0x7e3b_e4f5 << 32;

/// What a knock says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Knock {
    /// The channel that it is about, as [`crate::Greeting::channel`] named it.
    pub channel: u32,
    /// The open file that it is about, or [`Self::NO_FILE`].
    pub binding: Binding,
}

impl Knock {
    /// The binding of a knock that is about the process itself.
    pub const NO_FILE: Binding = Binding(0);

    /// The knock as a name in the top directory of the mount.
    pub fn name(self) -> [u8; PREFIX.len() + 16] {
        let mut name = [0; _];
        write!(&mut name[..], "{PREFIX}{:08x}{:08x}", self.channel, self.binding.0)
            .expect("the name fits");
        name
    }

    /// The inverse of [`Self::name`].
    pub fn from_name(name: &[u8]) -> Option<Self> {
        let digits = str::from_utf8(name.strip_prefix(PREFIX.as_bytes())?).ok()?;
        let both = u64::from_str_radix(digits, 16).ok()?;
        Some(Self { channel: (both >> 32) as u32, binding: Binding(both as u32) })
    }

    /// The knock as the first and last byte of a lock.
    pub fn range(self) -> (u64, u64) {
        let start = RANGE | u64::from(self.channel);
        (start, start + u64::from(self.binding.0))
    }

    /// The inverse of [`Self::range`].
    pub fn from_range(start: u64, end: u64) -> Option<Self> {
        let channel = u32::try_from(start.checked_sub(RANGE)?).ok()?;
        Some(Self { channel, binding: Binding(end.checked_sub(start)?.try_into().ok()?) })
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::Lock;

    use super::*;

    #[test]
    fn knocks_are_recognised_and_ordinary_names_and_locks_are_not() {
        let knock = Knock { channel: u32::MAX, binding: Binding(u32::MAX) };
        let (start, end) = knock.range();
        assert!(end < Lock::END);
        assert_eq!(Knock::from_range(start, end), Some(knock));
        assert_eq!(Knock::from_name(&knock.name()), Some(knock));
        assert_eq!(Knock::from_range(0, Lock::END), None);
        assert_eq!(Knock::from_range(Lock::END, Lock::END), None);
        assert_eq!(Knock::from_name(b".emberfs"), None);
    }
}
