//! A bounded map from hashes to byte strings, in memory that may start as all zeros.
//!
//! Values are appended to a ring, so the oldest are evicted first, and a set-associative index
//! points into the ring. General-purpose caches allocate, which a signal handler must not do.

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unalign};

const WAYS: usize = 4;

#[derive(Clone, Copy, FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C)]
struct Way {
    hash: u64,
    /// How many bytes had entered the ring before the value.
    position: u64,
    /// Zero if the way is unused.
    len: u64,
    note: u64,
}

#[derive(FromBytes, Immutable, IntoBytes, KnownLayout)]
#[repr(C)]
pub struct Table<const SETS: usize, const BYTES: usize> {
    written: Unalign<u64>,
    index: [Unalign<[Way; WAYS]>; SETS],
    ring: [u8; BYTES],
}

impl<const SETS: usize, const BYTES: usize> Table<SETS, BYTES> {
    /// Stores a value and a number to go with it, in place of any value with the same hash.
    pub fn insert(&mut self, hash: u64, value: &[u8], note: u64) {
        if value.len() > BYTES {
            return;
        }
        let (mut position, len) = (self.written.get(), value.len() as u64);
        if position as usize % BYTES + value.len() > BYTES {
            position = position.next_multiple_of(BYTES as u64);
        }
        self.ring[position as usize % BYTES..][..value.len()].copy_from_slice(value);
        self.written.set(position + len);

        let mut set = self.index[hash as usize % SETS].get();
        let victim = set.iter_mut().min_by_key(|way| (way.hash != hash, way.position + way.len));
        *victim.expect("a set has ways") = Way { hash, position, len, note };
        self.index[hash as usize % SETS].set(set);
    }

    /// The last value that was stored with a hash, and its number, unless it has been evicted.
    pub fn get(&self, hash: u64) -> Option<(&[u8], u64)> {
        let set = self.index[hash as usize % SETS].get();
        let way = set.iter().find(|way| way.hash == hash && way.len > 0)?;
        (self.written.get() - way.position <= BYTES as u64)
            .then(|| (&self.ring[way.position as usize % BYTES..][..way.len as usize], way.note))
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromZeros;

    use super::*;

    #[test]
    fn a_value_is_given_back_intact_or_not_at_all() {
        let value = |hash: u64| vec![hash as u8; 1 + (hash * 7 % 40) as usize];
        let mut table = Table::<8, 256>::new_zeroed();
        assert_eq!(table.get(0), None);
        for newest in 0..1000 {
            table.insert(newest, &value(newest), newest);
            for hash in 0..=newest {
                match table.get(hash) {
                    Some(found) => assert_eq!(found, (&*value(hash), hash)),
                    None => assert!(newest - hash >= 4, "{hash} was evicted early"),
                }
            }
        }
    }

    #[test]
    fn a_value_replaces_the_one_with_the_same_hash() {
        let mut table = Table::<1, 256>::new_zeroed();
        table.insert(1, b"other", 0);
        for round in 0..10 {
            table.insert(2, &[round], 0);
            assert_eq!(table.get(2), Some((&[round][..], 0)));
        }
        assert_eq!(table.get(1), Some((&b"other"[..], 0)));
    }
}
