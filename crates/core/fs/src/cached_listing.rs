//! All the names of a small directory, as the [cache](crate::cache) holds them.

use bytes::Bytes;
use emberfs_types::{Cookie, Entry, Name};

/// A listing with more names than this is not cached, since each change moves half of them.
const NAMES_MAX: usize = 1024;
/// What a name's allocation costs beyond its bytes.
const NAME_OVERHEAD: usize = 32;

/// A whole directory, in the order of its listing.
#[derive(Debug)]
pub(crate) struct CachedListing {
    /// Kept apart from the entries, so that a search touches few lines of the processor's cache.
    cookies: Vec<Cookie>,
    entries: Vec<(Name, Entry)>,
    /// Removals do not lower it, since the first names share one buffer.
    first_bytes: usize,
    name_bytes: usize,
}

impl CachedListing {
    /// Copies a listing, unless it is too long.
    pub fn new(listed: &[(Name, Entry)]) -> Option<Self> {
        (listed.len() <= NAMES_MAX).then_some(())?;
        let names = || listed.iter().map(|(name, _)| name);
        let mut buffer = Bytes::from(names().map(Name::as_bytes).collect::<Vec<_>>().concat());
        let first_bytes = buffer.len();
        let copy = |(name, entry): &(Name, Entry)| {
            (buffer.split_to(name.as_bytes().len()).try_into().expect("it was a name"), *entry)
        };
        Some(Self {
            cookies: names().map(Name::cookie).collect(),
            entries: listed.iter().map(copy).collect(),
            first_bytes,
            name_bytes: first_bytes,
        })
    }

    /// An upper bound on the memory that it holds.
    pub const fn weight(&self) -> usize {
        let each = size_of::<Cookie>() + size_of::<(Name, Entry)>() + NAME_OVERHEAD;
        self.entries.capacity() * each + self.first_bytes + self.name_bytes
    }

    /// Whether another name fits without a new allocation.
    pub const fn has_room(&self) -> bool {
        self.entries.len() < self.entries.capacity()
    }

    pub const fn is_too_long(&self) -> bool {
        self.entries.len() > NAMES_MAX
    }

    pub fn get(&self, name: &Name) -> Option<Entry> {
        self.place(name.cookie(), name).ok().map(|at| self.entries[at].1)
    }

    /// As [`Query::List`](emberfs_types::Query::List).
    pub fn page(&self, after: Cookie, limit: usize) -> Vec<(Name, Entry)> {
        let first = self.cookies.partition_point(|&cookie| cookie <= after);
        let mut end = self.entries.len().min(first + limit);
        while (self.cookies.get(end))
            .is_some_and(|&next| Cookie::fits(&self.entries[first..end], limit, || next))
        {
            end += 1;
        }
        self.entries[first..end].to_vec()
    }

    /// Adds, replaces or removes a name.
    pub fn set(&mut self, cookie: Cookie, name: &Name, entry: Option<Entry>) {
        match (self.place(cookie, name), entry) {
            (Ok(at), Some(entry)) => self.entries[at].1 = entry,
            (Ok(at), None) => {
                self.cookies.remove(at);
                self.entries.remove(at);
                self.name_bytes -= name.as_bytes().len();
            }
            (Err(at), Some(entry)) => {
                // A call's name may share a whole path's memory.
                let copy = Name::new(name.as_bytes()).expect("it is a name");
                self.cookies.insert(at, cookie);
                self.entries.insert(at, (copy, entry));
                self.name_bytes += name.as_bytes().len();
            }
            (Err(_), None) => {}
        }
    }

    /// Where a name is, or else where it belongs.
    fn place(&self, cookie: Cookie, name: &Name) -> Result<usize, usize> {
        let first = self.cookies.partition_point(|&it| it < cookie);
        let equal = self.cookies[first..].iter().take_while(|&&it| it == cookie).count();
        let found = self.entries[first..][..equal].binary_search_by(|(it, _)| it.cmp(name));
        found.map(|at| first + at).map_err(|at| first + at)
    }
}
