//! How much a volume holds, and how much it may hold.

use serde::{Deserialize, Serialize};

/// A number of bytes and a number of files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// The sum of [`Inode::stored`](crate::Inode::stored), so holes do not count.
    pub bytes: u64,
    /// Inodes of every kind, except the volume's top directory.
    pub files: u64,
}

impl Usage {
    /// The sum of both.
    #[must_use]
    pub const fn plus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.wrapping_add(other.bytes),
            files: self.files.wrapping_add(other.files),
        }
    }

    /// What is left without `other`.
    #[must_use]
    pub const fn minus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(other.bytes),
            files: self.files.saturating_sub(other.files),
        }
    }
}

/// The limits on a volume's [`Usage`]. `None` means that there is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// The most bytes.
    pub bytes: Option<u64>,
    /// The most files.
    pub files: Option<u64>,
}

/// A volume's usage and its quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeSpace {
    /// What the volume holds. A removed file counts until no process has it open.
    pub used: Usage,
    /// What the volume may hold.
    pub quota: Quota,
}

impl VolumeSpace {
    /// How many more bytes the quota allows, if it limits them.
    pub fn bytes_left(&self) -> Option<u64> {
        self.quota.bytes.map(|limit| limit.saturating_sub(self.used.bytes))
    }

    /// How many more files the quota allows, if it limits them.
    pub fn files_left(&self) -> Option<u64> {
        self.quota.files.map(|limit| limit.saturating_sub(self.used.files))
    }

    /// Whether the quota allows the usage to become `after`. It always allows the usage to fall.
    pub fn allows(&self, after: Usage) -> bool {
        let fits = |before: u64, after: u64, left: Option<u64>| {
            left.is_none_or(|left| after.saturating_sub(before) <= left)
        };
        fits(self.used.bytes, after.bytes, self.bytes_left())
            && fits(self.used.files, after.files, self.files_left())
    }
}
