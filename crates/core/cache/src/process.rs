//! The process's side: stores the entries that come with replies, and answers from the valid ones.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;

use emberfs_types::{Cookie, Errno, FileId, Inode, Instant, Kind};
use rustc_hash::FxBuildHasher;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unalign};

use crate::entry::{self, Key, Value};
use crate::table::Table;
use crate::{Credentials, Identity, OwnWrites, Target, WriteCount};

const WINDOWS: usize = 7;

/// What entries are validated against.
#[derive(Clone, Copy)]
pub struct Validator<'a> {
    /// The node's generation counters.
    pub counters: &'a [AtomicU64],
    /// The writes that this process has logged.
    pub own_writes: &'a OwnWrites,
    /// The time, read after the call began (R10).
    pub now: Instant,
}

/// The last [`Identity`] that the node sent.
#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes)]
#[repr(C, packed)]
struct LastCheck {
    number: u64,
    until: u64,
    credentials: Credentials,
}

/// The entries that one node has given one process. All zeros is an empty cache.
///
/// Every method that answers gives `None` for a miss. File contents have a table of their own, so
/// that reading files does not evict the attributes that were fetched ahead for the next ones.
#[derive(FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C)]
pub struct Cache {
    last_check: LastCheck,
    /// Where the last contents began that were stored for a file, by a hash of the file. It is only a hint.
    windows: [Unalign<u64>; WINDOWS],
    metadata: Table<512, { 128 << 10 }>,
    data: Table<32, { 128 << 10 }>,
}

impl Cache {
    /// An empty cache on the heap.
    pub fn boxed() -> Box<Self> {
        Self::new_box_zeroed().expect("there is memory for a cache")
    }

    /// The cache in `size_of::<Cache>()` bytes, which were all zero at first.
    pub fn in_memory(memory: &[u8]) -> &Self {
        Self::ref_from_bytes(memory).expect("the memory is of the right size")
    }

    /// The same, to be filled.
    pub fn in_memory_mut(memory: &mut [u8]) -> &mut Self {
        Self::mut_from_bytes(memory).expect("the memory is of the right size")
    }

    /// Stores a reply's [`Batch`](crate::Batch). `writes` was read before the request was published.
    pub fn insert(&mut self, batch: &[u8], writes: WriteCount) {
        let Ok((identity, mut batch)) = postcard::take_from_bytes(batch) else { return };
        if let Some(Identity { number, credentials, until }) = identity {
            self.last_check = LastCheck { number, credentials, until: until.0 };
        }
        while let Some(encoded) = entry::split_first(&mut batch)
            && let Ok((key, _)) = postcard::take_from_bytes::<Key>(encoded)
        {
            if let Key::Contents { file, offset: offset @ 1.. } = key {
                self.windows[file.number() as usize % WINDOWS].set(offset);
            }
            let hash = FxBuildHasher.hash_one(key);
            match key {
                Key::Name { .. } | Key::Attributes(_) => {
                    self.metadata.insert(hash, encoded, writes.0);
                }
                Key::Contents { .. } | Key::Listing { .. } => {
                    self.data.insert(hash, encoded, writes.0);
                }
            }
        }
    }

    /// The node's last check of the process, if that is recent enough. Whoever answers from names
    /// must also make sure that the process still has its [`Identity::credentials`].
    pub fn identity(&self, now: Instant) -> Option<Identity> {
        let LastCheck { number, credentials, until } = self.last_check;
        Some(Identity { number, credentials, until: Instant(until) }).filter(|it| now < it.until)
    }

    /// Looks up one name.
    pub fn lookup(
        &self,
        validator: Validator<'_>,
        identity: Identity,
        dir: FileId,
        name: &[u8],
    ) -> Option<Target> {
        match self.get(validator, Key::Name { identity: identity.number, dir, name })? {
            (Value::Target(target), _) => Some(target),
            _ => None,
        }
    }

    /// Walks a path from a directory, without following a symbolic link at its end. A link in the
    /// middle is a miss, as are `..` and a path that does not end in a name.
    pub fn walk(
        &self,
        validator: Validator<'_>,
        identity: Identity,
        mut dir: FileId,
        path: &[u8],
    ) -> Option<Result<(FileId, Kind), Errno>> {
        let mut names = path.split(|&byte| byte == b'/');
        let last = names.next_back()?;
        // The lookup after a `.` needs the same permission as the `.` itself.
        for name in names.filter(|&name| !matches!(name, b"" | b".")) {
            match self.lookup(validator, identity, dir, name)? {
                Some((next, Kind::Directory)) => dir = next,
                Some(_) => return None,
                None => return Some(Err(Errno::ENOENT)),
            }
        }
        Some(self.lookup(validator, identity, dir, last)?.ok_or(Errno::ENOENT))
    }

    /// A file's attributes. The caller must have reached the file by a walk or a descriptor.
    pub fn attributes(&self, validator: Validator<'_>, file: FileId) -> Option<Inode> {
        match self.get(validator, Key::Attributes(file))? {
            (Value::Attributes(inode, _), _) => Some(inode),
            _ => None,
        }
    }

    /// Whether a file's mode is known to grant a mask of `R_OK` and `W_OK`.
    pub fn grants(
        &self,
        validator: Validator<'_>,
        identity: Identity,
        file: FileId,
        mask: u8,
    ) -> bool {
        matches!(
            self.get(validator, Key::Attributes(file)),
            Some((Value::Attributes(_, Some((number, granted))), _))
                if number == identity.number && granted & mask == mask
        )
    }

    /// The bytes that a read gives: fewer than `len` only at the end of the file. The caller must
    /// have the file open for reading.
    pub fn read(
        &self,
        validator: Validator<'_>,
        file: FileId,
        offset: u64,
        len: usize,
    ) -> Option<&[u8]> {
        let from_entry_at = |start: u64| {
            let (Value::Contents { ends_file }, data) =
                self.get(validator, Key::Contents { file, offset: start })?
            else {
                return None;
            };
            let rest = data.get((offset - start) as usize..).unwrap_or_default();
            rest.get(..len).or(ends_file.then_some(rest))
        };
        // A read at offset 0 waits for a commit even if the file is empty, and `fstat` does not (R5).
        let past_the_end = || {
            let inode = self.attributes(validator, file)?;
            (inode.kind == Kind::File && offset >= inode.size.max(1)).then_some(&[][..])
        };
        let window = Some(self.windows[file.number() as usize % WINDOWS].get())
            .filter(|start| (1..offset).contains(start));
        past_the_end()
            .or_else(|| from_entry_at(window?))
            .or_else(|| from_entry_at(0))
            .or_else(|| from_entry_at(offset))
    }

    /// A page of a listing, as it was encoded for [`Batch::add_listing`](crate::Batch::add_listing).
    /// It comes with whether it is the last. The caller must have the directory open.
    pub fn listing(
        &self,
        validator: Validator<'_>,
        dir: FileId,
        after: Cookie,
    ) -> Option<(&[u8], bool)> {
        match self.get(validator, Key::Listing { dir, after })? {
            (Value::Listing { is_last }, page) => Some((page, is_last)),
            _ => None,
        }
    }

    fn get(&self, validator: Validator<'_>, key: Key<'_>) -> Option<(Value, &[u8])> {
        let hash = FxBuildHasher.hash_one(key);
        let ((encoded, writes), written) = match key {
            Key::Name { .. } => (self.metadata.get(hash)?, None),
            Key::Attributes(file) => (self.metadata.get(hash)?, Some(file)),
            Key::Contents { file, .. } => (self.data.get(hash)?, Some(file)),
            Key::Listing { .. } => (self.data.get(hash)?, None),
        };
        let (entry, data) = entry::decode(encoded)?;
        let Validator { counters, own_writes, now } = validator;
        let is_valid = entry.key == key
            && entry.validity.holds(counters, now)
            && !written.is_some_and(|file| own_writes.has_written(file, WriteCount(writes)));
        is_valid.then_some((entry.value, data))
    }
}
