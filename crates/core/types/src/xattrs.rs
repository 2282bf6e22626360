//! Extended attributes.
//!
//! All those of one file are the contents of a second inode, which has no name: see
//! [`InodeId::xattrs`](crate::InodeId::xattrs). So they are replicated, checksummed, repaired and backed
//! up like any other data, and a file that has none pays one byte.

use std::collections::BTreeMap;

use bytes::Bytes;

/// The extended attributes of one file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Xattrs(BTreeMap<Bytes, Bytes>);

impl Xattrs {
    /// The most bytes that one file's attributes take when they are encoded. It is room for one
    /// value of the largest size that Linux allows, and about as much again.
    pub const ENCODED_MAX: usize = 128 << 10;

    /// Whether a name is in one of the namespaces that emberfs keeps, `user` and `trusted`. The
    /// others hold ACLs, capabilities and labels, which it could store but would not enforce.
    pub fn is_supported(name: &[u8]) -> bool {
        Self::is_user(name) || name.starts_with(b"trusted.")
    }

    /// Whether a name is in the namespace that needs no privilege.
    pub fn is_user(name: &[u8]) -> bool {
        name.starts_with(b"user.")
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok().map(Self)
    }

    /// The contents of the inode that holds them. Backups keep this encoding too.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&self.0).expect("a vector grows").into()
    }

    /// The names and values, in order of name.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        self.0.iter().map(|(name, value)| (&name[..], &value[..]))
    }

    /// The value of one attribute.
    pub fn get(&self, name: &[u8]) -> Option<&Bytes> {
        self.0.get(name)
    }

    /// Sets an attribute, or removes it if there is no value.
    pub fn set(&mut self, name: Bytes, value: Option<Bytes>) {
        match value {
            Some(value) => self.0.insert(name, value),
            None => self.0.remove(&name),
        };
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
