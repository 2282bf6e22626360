//! Authenticates the entries in etcd, so that access to etcd is not enough to make a false one (R21).
//!
//! Each entry carries a *seal*: a message authentication code under a key that the nodes and the
//! administrator have, and etcd does not. An entry with a wrong seal counts as deleted. The cluster's
//! id is derived from the key, so a node with the wrong key finds that out before it reads anything.
//!
//! Keys are numbered from zero. During a rotation a node holds two, seals with both and accepts either.
//! An entry that only a later key has sealed is an error, so a node with a retired key overwrites nothing.
//!
//! ```text
//! a line of seal.key    KEY                   key 0, whose fingerprint is the cluster's id
//!                       KEY NUMBER CHECK      a later key. CHECK is its fingerprint, and binds it to that id.
//! an entry's seal       "CODE"                under key 0 alone
//!                       {"NUMBER": "CODE"}    otherwise
//! ```

use std::collections::BTreeMap;
use std::path::Path;

use emberfs_types::ClusterId;
use serde_json::{Map, Value};
use siphasher::sip128::SipHasher24;

use crate::Error;

/// The member of a stored entry that holds its seal.
pub(crate) const FIELD: &str = "seal";

/// A cluster's secret, from which its seals are made.
#[derive(Clone, Copy)]
pub struct SealKey(pub u128);

impl SealKey {
    /// Reads a file that holds [`Self::to_text`].
    pub fn read(file: &Path) -> Result<Self, Error> {
        Self::parse(read_text(file)?.trim()).ok_or_else(|| wrong(file, "it is not a key"))
    }

    fn parse(text: &str) -> Option<Self> {
        u128::from_str_radix(text, 16).ok().map(Self)
    }

    /// The key in hexadecimal.
    pub fn to_text(self) -> String {
        format!("{:032x}\n", self.0)
    }

    /// The id of the cluster that has this key as its first. It reveals nothing about the key.
    pub fn cluster_id(self) -> ClusterId {
        ClusterId(self.code(b"cluster id") as u64)
    }

    fn fingerprint(self, number: u32, cluster: ClusterId) -> String {
        if number == 0 {
            return self.cluster_id().into();
        }
        let named = format!("key {number} of {}", String::from(cluster));
        format!("{:016x}", self.code(named.as_bytes()) as u64)
    }

    fn code(self, bytes: &[u8]) -> u128 {
        SipHasher24::new_with_key(&self.0.to_le_bytes()).hash(bytes).as_u128()
    }
}

/// The contents of `seal.key`: one key, or two during a rotation.
#[derive(Clone)]
pub struct SealKeys {
    cluster: ClusterId,
    /// By number, and never empty.
    keys: BTreeMap<u32, SealKey>,
}

/// What some keys make of an entry's seal.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Genuine,
    Wrong,
    /// It names only keys that are later than these.
    Later,
}

impl From<SealKey> for SealKeys {
    fn from(first: SealKey) -> Self {
        Self { cluster: first.cluster_id(), keys: [(0, first)].into() }
    }
}

impl SealKeys {
    /// Reads a file that holds [`Self::to_text`]. Fails unless each key is that cluster's.
    pub fn read(file: &Path, cluster: Option<ClusterId>) -> Result<Self, Error> {
        Self::parse(&read_text(file)?, cluster).map_err(|why| wrong(file, why))
    }

    fn parse(text: &str, cluster: Option<ClusterId>) -> Result<Self, &'static str> {
        const FOREIGN: &str = "it is not the key of `cluster_id`";
        let cluster = cluster.ok_or(FOREIGN)?;
        let mut keys = BTreeMap::new();
        for line in text.lines() {
            let (key, number, fingerprint) = match line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => continue,
                [key] => (key, Some(0), cluster.into()),
                [key, number, fingerprint] => {
                    (key, number.parse().ok(), fingerprint.to_lowercase())
                }
                _ => return Err("a line is not a key"),
            };
            let (key, number) = SealKey::parse(key).zip(number).ok_or("a line is not a key")?;
            if key.fingerprint(number, cluster) != fingerprint {
                return Err(FOREIGN);
            }
            keys.insert(number, key);
        }
        if keys.is_empty() { Err("it is empty") } else { Ok(Self { cluster, keys }) }
    }

    /// A line for each key, oldest first.
    pub fn to_text(&self) -> String {
        let line = |(&number, key): (&u32, &SealKey)| match number {
            0 => key.to_text(),
            _ => format!("{:032x} {number} {}\n", key.0, key.fingerprint(number, self.cluster)),
        };
        self.keys.iter().map(line).collect()
    }

    /// Names each key without revealing it, oldest first.
    pub fn fingerprints(&self) -> Vec<String> {
        self.keys.iter().map(|(&number, key)| key.fingerprint(number, self.cluster)).collect()
    }

    /// These keys, and `key` as the next.
    #[must_use]
    pub fn with(mut self, key: SealKey) -> Self {
        self.keys.insert(self.last_number() + 1, key);
        self
    }

    /// Only the latest key.
    #[must_use]
    pub fn latest(&self) -> Self {
        Self { cluster: self.cluster, keys: self.keys.clone().split_off(&self.last_number()) }
    }

    pub(crate) const fn cluster(&self) -> ClusterId {
        self.cluster
    }

    pub(crate) fn last_number(&self) -> u32 {
        *self.keys.last_key_value().expect("there is a key").0
    }

    /// The seal for an entry. It covers the members that this release does not know too.
    pub(crate) fn seal(&self, entry: &Map<String, Value>) -> Value {
        let mut codes = self.codes(entry);
        match self.last_number() {
            0 => codes.remove(&0).into(),
            _ => codes.into_iter().map(|(number, code)| (number.to_string(), code)).collect(),
        }
    }

    pub(crate) fn judge(&self, entry: &Map<String, Value>, seal: Value) -> Verdict {
        let found: BTreeMap<u32, String> = match seal {
            Value::String(code) => [(0, code)].into(),
            codes => serde_json::from_value(codes).unwrap_or_default(),
        };
        if self.codes(entry).iter().any(|(number, code)| found.get(number) == Some(code)) {
            Verdict::Genuine
        } else if found.keys().next().is_some_and(|&first| first > self.last_number()) {
            Verdict::Later
        } else {
            Verdict::Wrong
        }
    }

    fn codes(&self, entry: &Map<String, Value>) -> BTreeMap<u32, String> {
        let mut entry = Value::Object(entry.clone());
        entry.sort_all_objects();
        let text = entry.to_string();
        let code = |key: &SealKey| format!("{:032x}", key.code(text.as_bytes()));
        self.keys.iter().map(|(&number, key)| (number, code(key))).collect()
    }
}

fn read_text(file: &Path) -> Result<String, Error> {
    std::fs::read(file)
        .and_then(emberfs_types::text::decode)
        .map_err(|error| wrong(file, &error.to_string()))
}

fn wrong(file: &Path, why: &str) -> Error {
    Error::Settings(format!("`seal_key`, {}: {why}", file.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The keys before, during and after a first rotation, and during a second.
    fn stages() -> [SealKeys; 4] {
        let both = SealKeys::from(SealKey(9)).with(SealKey(10));
        [SealKey(9).into(), both.clone(), both.latest(), both.latest().with(SealKey(11))]
    }

    #[test]
    fn neighbouring_stages_accept_each_other_and_a_retired_key_is_refused() {
        use Verdict::{Genuine, Later, Wrong};
        let entry: Map<_, _> = [("entry".to_owned(), 3.into())].into_iter().collect();
        let verdicts =
            stages().map(|reader| stages().map(|writer| reader.judge(&entry, writer.seal(&entry))));
        let later = || [Wrong, Genuine, Genuine, Genuine];
        let expected = [
            [Genuine, Genuine, Later, Later],
            [Genuine, Genuine, Genuine, Genuine],
            later(),
            later(),
        ];
        assert_eq!(verdicts, expected);
        for keys in stages() {
            assert_eq!(keys.judge(&Map::new(), keys.seal(&entry)), Wrong);
            assert_eq!(keys.judge(&entry, Value::Null), Wrong);
        }
    }

    #[test]
    fn a_file_is_read_back_only_unchanged_and_for_its_own_cluster() {
        for keys in stages() {
            let (text, cluster) = (keys.to_text(), Some(keys.cluster));
            let read = |text: &str, cluster| SealKeys::parse(text, cluster).map(|it| it.to_text());
            assert_eq!(read(&text, cluster).as_ref(), Ok(&text));
            assert_eq!(read(&text.replace('\n', " \r\n\r\n"), cluster).as_ref(), Ok(&text));
            assert!(read(&text, Some(ClusterId(7))).is_err());
            assert!(read(&text.replacen('0', "1", 1), cluster).is_err());
            assert!(read("\n", cluster).is_err());
        }
    }
}
