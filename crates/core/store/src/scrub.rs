//! Hashes a snapshot of one copy into four kilobytes, so that copies can be compared.
//!
//! Each inode is hashed with its contents, in a way that does not depend on how its bytes were
//! split into extents. The hashes are summed in buckets, once plainly and once weighted by inode
//! number. If a single inode of a bucket differs, the ratio of the two differences is its number.
//! So the inode can be identified without a second pass over the copies.
//!
//! Each copy ages other files, so cold bytes must be hashed like any. Sums do not depend on the order,
//! so files in packs are put off, and then hashed in the order in which they lie on the disk.
//!
//! A second hash leaves the contents out, so that a thin copy can be compared too.

use std::hash::Hasher;

use emberfs_types::{Block, Damage, InodeId, Kind, Position, VolumeId};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;

use crate::extent::Extent;
use crate::key::{self, Versioned};
use crate::lost::Checked;
use crate::{Address, Rows, View};

const BUCKETS: u64 = 256;
/// The sums are taken modulo this prime, so that they can be divided.
const PRIME: u64 = (1 << 61) - 1;
/// More damaged blocks than this are counted, but not named.
const NAMED_MAX: usize = 64;

/// How many cold files are put off at a time. Each takes 24 bytes.
const PUT_OFF_MAX: usize = 1 << 20;

/// The plain and the weighted sum of a bucket.
type Sums = (u64, u64);

/// What a copy held at one position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    /// The last record that it reflects.
    pub position: Position,
    /// Files of every kind.
    pub inodes: u64,
    /// Their contents.
    pub bytes: u64,
    /// How many blocks fail their checksums.
    pub damaged_blocks: u64,
    /// The first of those.
    pub damaged: Vec<Block>,
    /// Empty if the copy lacks some contents.
    sums: Vec<Sums>,
    /// It came with version 5, and is sent beside the rest.
    #[serde(skip)]
    pub rows: RowSums,
}

/// The sums of all that a thin copy has too: attributes, names, and where contents lie.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowSums(Vec<Sums>);

/// One way in which two copies differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Difference {
    /// In this file's attributes, contents or names, or in whether it exists.
    File(InodeId),
    /// In the volume's metadata entries.
    Meta,
    /// In two or more files that share a bucket.
    Several,
}

impl Scrub {
    /// Reads all of a copy, and tells `go_on` of each row's size and `on_damage` of each bad block.
    /// Gives nothing if that says to stop, or if the copy is not readable.
    pub fn take(
        snapshot: &impl View,
        volume: VolumeId,
        mut go_on: impl FnMut(usize) -> bool,
        on_damage: impl Fn(Block),
    ) -> Result<Option<Self>, Damage> {
        let (ref snapshot, copy) = Checked::of_snapshot(snapshot, volume)?;
        if !copy.is_readable() {
            return Ok(None);
        }
        let (position, damaged, sums) = (copy.digested, Vec::new(), vec![(0, 0); BUCKETS as usize]);
        let rows = RowSums(sums.clone());
        let mut scrub =
            Self { position, inodes: 0, bytes: 0, damaged_blocks: 0, damaged, sums, rows };
        let keys = key::inode(volume, InodeId(0))..key::inode(volume, InodeId(u64::MAX));
        let has_packs = snapshot.scan(key::PACKS).next()?.is_some();
        let (mut inodes, mut put_off) = (snapshot.scan(key::borrow(&keys)), Vec::new());
        loop {
            let row = inodes.next()?;
            if let Some((key, value)) = row {
                let id = key::inode_of(key)?;
                let goes_on = if has_packs && let Some(place) = cold_place(snapshot, volume, id)? {
                    put_off.push((place, id));
                    go_on(0)
                } else {
                    scrub.add_inode(snapshot, (volume, id), value, &mut go_on, &on_damage)?
                };
                if !goes_on {
                    return Ok(None);
                }
            }
            if row.is_none() || put_off.len() == PUT_OFF_MAX {
                put_off.sort_unstable();
                for (_, id) in put_off.drain(..) {
                    let value = snapshot.get(&key::inode(volume, id), <[u8]>::to_vec)?;
                    let value = value.ok_or(Damage::Store)?;
                    if !scrub.add_inode(snapshot, (volume, id), &value, &mut go_on, &on_damage)? {
                        return Ok(None);
                    }
                }
            }
            if row.is_none() {
                break;
            }
        }
        let (metadata, mut hash) = (key::meta_range(volume, None), SipHasher13::new());
        let is_whole = hash_rows(snapshot.scan(key::borrow(&metadata)), &mut hash, &mut go_on)?;
        scrub.add(InodeId(0), [hash; 2]);
        Ok(is_whole.then_some(scrub))
    }

    /// Whether the copy lacks old contents. Those that it has are then only checked, and not compared.
    pub const fn is_thin(&self) -> bool {
        self.sums.is_empty()
    }

    /// How another copy differs from this one, if both were scrubbed at one position.
    pub fn differences(&self, other: &Self) -> Vec<Difference> {
        let is_either_thin = self.is_thin() || other.is_thin();
        let [ours, theirs] =
            [self, other].map(|it| if is_either_thin { &it.rows.0 } else { &it.sums });
        let buckets = (0..).zip(ours.iter().zip(theirs)).filter(|(_, (a, b))| a != b);
        let explain = |(bucket, (ours, theirs)): (u64, (&Sums, &Sums))| {
            let plain = subtract(ours.0, theirs.0);
            match multiply(subtract(ours.1, theirs.1), invert(plain)) {
                id if plain == 0 || id % BUCKETS != bucket || id >> InodeId::BITS != 0 => {
                    Difference::Several
                }
                0 => Difference::Meta,
                id => Difference::File(InodeId(id)),
            }
        };
        let mut differences: Vec<_> = buckets.map(explain).collect();
        differences.sort_unstable();
        differences.dedup();
        differences
    }

    /// Adds an inode with this row, and all that it holds. Returns false if `go_on` stopped it early.
    fn add_inode(
        &mut self,
        snapshot: &impl View,
        (volume, id): (VolumeId, InodeId),
        row: &[u8],
        go_on: &mut impl FnMut(usize) -> bool,
        on_damage: &impl Fn(Block),
    ) -> Result<bool, Damage> {
        let mut hash = SipHasher13::new();
        hash.write(row);
        let mut hashes = [hash; 2];
        let is_whole = if key::decode::<Versioned>(row)?.inode.kind == Kind::Directory {
            let listing = key::listing(volume, id, None);
            let is_whole = hash_rows(snapshot.scan(key::borrow(&listing)), &mut hash, go_on)?;
            hashes = [hash; 2];
            is_whole
        } else {
            self.hash_contents(snapshot, volume, id, &mut hashes, go_on, on_damage)?
        };
        self.inodes += 1;
        self.add(id, hashes);
        Ok(is_whole && go_on(row.len()))
    }

    /// Returns false if `go_on` stopped it early.
    fn hash_contents(
        &mut self,
        snapshot: &impl View,
        volume: VolumeId,
        id: InodeId,
        [hash, layout]: &mut [SipHasher13; 2],
        go_on: &mut impl FnMut(usize) -> bool,
        on_damage: &impl Fn(Block),
    ) -> Result<bool, Damage> {
        let keys = Extent::keys(volume, id, &(0..u64::MAX));
        let (mut rows, mut reached) = (snapshot.scan(key::borrow(&keys)), 0);
        while let Some((key, value)) = rows.next()? {
            let (span, extent) = Extent::parse(key, value)?;
            if span.start != reached {
                let hole = [reached, span.start].map(u64::to_le_bytes).concat();
                hash.write(&hole);
                layout.write(&hole);
            }
            let runs = if extent.is_absent() {
                self.sums.clear();
                Vec::new()
            } else {
                extent.runs(snapshot, span.start).ok_or(Damage::Unavailable(volume))?
            };
            for run in runs {
                hash.write(&run.bytes);
                if run.is_damaged() {
                    on_damage(run.block(id));
                    self.damaged_blocks += 1;
                    self.damaged.extend((self.damaged.len() < NAMED_MAX).then(|| run.block(id)));
                }
            }
            (reached, self.bytes) = (span.end, self.bytes + extent.len());
            if !go_on(if extent.is_absent() { 0 } else { extent.len() as usize }) {
                return Ok(false);
            }
        }
        layout.write_u64(reached.to_le());
        Ok(true)
    }

    /// Adds an inode's two hashes, with and without its contents.
    fn add(&mut self, id: InodeId, hashes: [SipHasher13; 2]) {
        for (sums, hash) in [&mut self.sums, &mut self.rows.0].into_iter().zip(hashes) {
            if let Some((plain, weighted)) = sums.get_mut((id.0 % BUCKETS) as usize) {
                *plain = (*plain + hash.finish() % PRIME) % PRIME;
                *weighted = (*weighted + multiply(hash.finish(), id.0)) % PRIME;
            }
        }
    }
}

/// Where a file's first blob is, if that is in a pack.
fn cold_place(view: &impl View, volume: VolumeId, id: InodeId) -> Result<Option<Address>, Damage> {
    let keys = Extent::keys(volume, id, &(0..u64::MAX));
    let mut rows = view.scan(key::borrow(&keys));
    while let Some((key, value)) = rows.next()? {
        if let Some(address) = Extent::parse(key, value)?.1.address() {
            return Ok(address.pack().map(|_| address));
        }
    }
    Ok(None)
}

/// Returns false if `go_on` stopped it early.
fn hash_rows(
    mut rows: impl Rows,
    hash: &mut SipHasher13,
    go_on: &mut impl FnMut(usize) -> bool,
) -> Result<bool, Damage> {
    while let Some((key, value)) = rows.next()? {
        hash.write(&key::encode(&(key, value)));
        if !go_on(key.len() + value.len()) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn subtract(a: u64, b: u64) -> u64 {
    (a % PRIME + PRIME - b % PRIME) % PRIME
}

fn multiply(a: u64, b: u64) -> u64 {
    (u128::from(a) * u128::from(b) % u128::from(PRIME)) as u64
}

/// By Fermat's little theorem.
fn invert(a: u64) -> u64 {
    (0..61).rev().fold(1, |power, bit| {
        multiply(multiply(power, power), if (PRIME - 2) >> bit & 1 == 1 { a } else { 1 })
    })
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use emberfs_types::{
        Change, Edit, Entry, Epoch, Index, Inode, MetaKey, Name, Record, StoreJob, Timestamp,
    };

    use super::*;
    use crate::{Medium, MemoryMedium, Worker};

    const VOLUME: VolumeId = VolumeId::ROOT;

    fn put(id: u64, kind: Kind, mode: u16) -> Change {
        let inode = Inode { links: 0, ..Inode::empty(kind, mode, Timestamp::default()) };
        Change::PutInode(InodeId(id), inode)
    }

    fn write(id: u64, offset: u64, byte: u8) -> Edit {
        let write = Change::Write { inode: InodeId(id), offset, fresh: false };
        Edit { changes: [put(id, Kind::File, 0), write].into(), data: vec![byte; 1000].into() }
    }

    fn only(change: Change) -> Edit {
        Edit { changes: [change].into_iter().collect(), data: Bytes::new() }
    }

    fn link(name: &[u8]) -> Edit {
        let (name, entry) =
            (Name::new(name).unwrap(), Entry { inode: InodeId(2), kind: Kind::File });
        let link = Change::PutEntry { dir: InodeId::ROOT, name, entry };
        Edit { changes: [put(1, Kind::Directory, 0), link].into(), data: Bytes::new() }
    }

    fn copy(edits: &[Edit], records_per_digest: usize) -> MemoryMedium {
        let record = |(index, edit): (u64, &Edit)| Record {
            position: Position { epoch: Epoch(1), index: Index(index) },
            body: edit.encode(),
        };
        let (memory, records) =
            (MemoryMedium::new(), (1..).zip(edits).map(record).collect::<Vec<_>>());
        let mut worker = Worker::open(memory.clone()).unwrap();
        for records in records.chunks(records_per_digest) {
            worker.run(StoreJob::Digest(VOLUME, records.to_vec()));
        }
        memory
    }

    fn scrub(memory: &MemoryMedium) -> Scrub {
        Scrub::take(&memory.snapshot(), VOLUME, |_| true, drop).unwrap().unwrap()
    }

    /// Nodes of different releases compare these sums.
    #[test]
    fn golden() {
        let meta = only(Change::put_meta(MetaKey::NextInode, &3));
        let sums = scrub(&copy(&[write(2, 10, 1), link(b"a"), meta], 1)).sums;
        let sum = SipHasher13::new().hash(&key::encode(&sums));
        emberfs_golden::Golden::new("scrub").bytes("sums", sum.to_le_bytes()).check();
    }

    #[test]
    fn copies_that_digested_in_other_batches_are_alike() {
        let edits = [write(2, 0, 1), write(2, 1000, 2), write(2, 503, 3), write(2, 9000, 4)];
        assert_eq!(scrub(&copy(&edits, 1)), scrub(&copy(&edits, 4)));
    }

    #[test]
    fn what_differs_is_named() {
        let file = |id| vec![Difference::File(InodeId(id))];
        let meta = |next: u64| only(Change::put_meta(MetaKey::NextInode, &next));
        let cases = [
            (write(9, 0, 1), write(9, 0, 2), file(9)),
            (write(9, 10, 1), write(9, 11, 1), file(9)),
            (only(put(77_777, Kind::File, 0o600)), only(put(77_777, Kind::File, 0)), file(77_777)),
            (write(9, 0, 1), Edit::default(), file(9)),
            (link(b"a"), link(b"b"), file(1)),
            (meta(1), meta(2), vec![Difference::Meta]),
            (write(9, 0, 1), write(9 + BUCKETS, 0, 2), vec![Difference::Several]),
        ];
        for (ours, theirs, expected) in cases {
            let [a, b] = [ours, theirs].map(|edit| scrub(&copy(&[write(521, 0, 0), edit], 1)));
            assert_eq!(a.differences(&b), expected);
        }
    }

    #[test]
    fn a_damaged_file_is_named() {
        let memory = copy(&[write(2, 0, 1), write(3, 0, 1)], 2);
        assert!(memory.damage_file(VOLUME, InodeId(3)));
        assert_eq!(scrub(&memory).damaged, [Block { inode: InodeId(3), start: 0, end: 1000 }]);
    }
}
