//! The node's cache of the files on which it holds leases.
//!
//! No other node changes a file while its lease is held, so cached data stays valid until the
//! holder itself writes. Everything cached is committed (R5), and is dropped with the lease. The
//! route checks that the leases have not expired (R10).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use emberfs_fs::permits;
use emberfs_lease::GrantNumber;
use emberfs_types::{
    AdminOp, Answer, Call, Cookie, Errno, FileId, Inode, InodeId, Instant, LockMode, Name, Op,
    Reply, TrashOp, X_OK,
};

use crate::message::{Grant, RequestId};

/// What a lease, or one thing cached under it, is taken to cost beyond its own bytes.
const OVERHEAD: usize = 256;

#[derive(Default)]
pub(super) struct Cache {
    files: BTreeMap<InodeId, Leased>,
    /// The greatest grant given back. A grant that is no greater may have been overtaken by its own
    /// recall, so it is not used.
    floor: GrantNumber,
    bytes: usize,
}

struct Leased {
    number: GrantNumber,
    write: bool,
    /// It is to be given back as soon as the writes under it are committed.
    wanted_back: bool,
    used: Instant,
    /// Includes the writes under the lease.
    size: u64,
    last_write: Option<RequestId>,
    known: Known,
}

#[derive(Default)]
struct Known {
    attributes: Option<Inode>,
    /// `None` for a name that does not exist.
    names: BTreeMap<Name, Option<InodeId>>,
    /// No other name exists.
    has_all_names: bool,
    listings: BTreeMap<(Cookie, u32), Reply>,
    data: BTreeMap<u64, Bytes>,
    bytes: usize,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.files.len()
    }

    pub fn holds(&self, inode: InodeId) -> bool {
        self.files.contains_key(&inode)
    }

    /// The leased files.
    pub fn inodes(&self) -> impl Iterator<Item = InodeId> {
        self.files.keys().copied()
    }

    pub fn is_wanted_back(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| file.wanted_back)
    }

    /// Starts or continues a lease. A grant that is not `current` may not know of all writes made
    /// here, so it only keeps up the number of a lease that is already held.
    pub fn accept(&mut self, grant: &Grant, current: bool, now: Instant) -> bool {
        let usable = current && grant.number > self.floor;
        if usable && !self.holds(grant.inode) {
            let file = Leased {
                number: grant.number,
                write: grant.write,
                wanted_back: false,
                used: now,
                size: grant.attributes.size,
                last_write: None,
                known: Known::default(),
            };
            self.files.insert(grant.inode, file);
            self.bytes += OVERHEAD;
        }
        let Some(file) = self.files.get_mut(&grant.inode) else { return false };
        file.number = file.number.max(grant.number);
        if usable && !file.wanted_back {
            file.known.attributes = Some(grant.attributes);
            (file.write, file.size) = (grant.write, grant.attributes.size);
            file.used = now;
            let bytes = file.known.take_contents(grant);
            file.known.bytes += bytes;
            self.bytes += bytes;
        }
        usable && !file.wanted_back
    }

    /// Stops answering and writing under a lease. Returns whether a write under it is as new as
    /// `oldest`, the oldest that is not committed.
    pub fn want_back(
        &mut self,
        inode: InodeId,
        number: GrantNumber,
        oldest: Option<RequestId>,
    ) -> bool {
        let Some(file) = self.files.get_mut(&inode) else { return false };
        file.wanted_back = true;
        file.number = file.number.max(number);
        self.bytes -= std::mem::take(&mut file.known).bytes;
        oldest.is_some() && file.last_write >= oldest
    }

    /// Drops a lease, whether or not its grant has arrived, and says what to return.
    pub fn disown(&mut self, inode: InodeId, mut number: GrantNumber) -> (InodeId, GrantNumber) {
        if let Some(file) = self.files.remove(&inode) {
            self.bytes -= OVERHEAD + file.known.bytes;
            number = number.max(file.number);
        }
        self.floor = self.floor.max(number);
        (inode, number)
    }

    pub fn unused_for(&self, span: Duration, now: Instant) -> Vec<InodeId> {
        self.files.iter().filter(|(_, file)| now - file.used >= span).map(|(&it, _)| it).collect()
    }

    /// The least recently used quarter of the leases, if more than `limit` bytes are cached.
    pub fn excess(&self, limit: usize) -> Vec<InodeId> {
        if self.bytes <= limit {
            return Vec::new();
        }
        let mut files: Vec<_> =
            self.files.iter().map(|(&inode, file)| (file.used, inode)).collect();
        files.sort_unstable();
        files.iter().take(files.len().div_ceil(4)).map(|&(_, inode)| inode).collect()
    }

    /// The files that a change will touch, as far as the cache can tell.
    pub fn touched_by(&self, call: &Call) -> Vec<InodeId> {
        let child = |dir, name| *self.files.get(&dir)?.known.names.get(name)?;
        let file = call.file.inode;
        let others = match &call.op {
            // The write lease came with the lock, and the next holder will want it.
            Op::Lock { lock, .. } => {
                let is_done = lock.mode == LockMode::Unlocked && self.writable_size(file).is_some();
                return is_done.then_some(file).into_iter().collect();
            }
            Op::Link { target, .. }
            | Op::Admin(AdminOp::Trash(TrashOp::Undelete { inode: target, .. })) => {
                [Some(*target), None, None]
            }
            Op::Remove { name, .. } => [child(file, name), None, None],
            Op::Rename { name, to_dir, to_name, .. } => {
                [child(file, name), Some(*to_dir), child(*to_dir, to_name)]
            }
            _ => [None; 3],
        };
        others.into_iter().flatten().chain([file]).collect()
    }

    /// The size of a file that may be written without asking.
    pub fn writable_size(&self, inode: InodeId) -> Option<u64> {
        self.files.get(&inode).filter(|file| file.write && !file.wanted_back).map(|file| file.size)
    }

    /// Notes a write under the lease. Reads go to the primary again, which holds their answers until
    /// the write is committed.
    pub fn written(&mut self, inode: InodeId, end: u64, request_id: RequestId, now: Instant) {
        let file = self.files.get_mut(&inode).expect("the lease was just checked");
        file.size = file.size.max(end);
        file.last_write = Some(request_id);
        file.used = now;
        self.bytes -= std::mem::take(&mut file.known).bytes;
    }

    /// Remembers an answer that came with a lease on the call's file.
    pub fn fill(&mut self, call: &Call, answer: &Answer) {
        let Some(Leased { known, .. }) = self.files.get_mut(&call.file.inode) else { return };
        let bytes = match (&call.op, answer) {
            (Op::Lookup(name), Ok(Reply::Found(child, _))) => {
                known.names.insert(name.clone(), Some(child.inode));
                name.as_bytes().len()
            }
            (Op::Lookup(name), Err(Errno::ENOENT)) => {
                known.names.insert(name.clone(), None);
                name.as_bytes().len()
            }
            (&Op::List { after, limit }, Ok(reply @ Reply::Listing { entries, .. })) => {
                known.listings.insert((after, limit), reply.clone());
                entries.len() * OVERHEAD / 2
            }
            (&Op::Read { offset, .. }, Ok(Reply::Data(data))) if !data.is_empty() => {
                known.data.insert(offset, data.clone());
                data.len()
            }
            _ => return,
        };
        known.bytes += bytes + OVERHEAD;
        self.bytes += bytes + OVERHEAD;
    }

    /// Answers a call that changes nothing. Refusals are left to the primary.
    pub fn answer(&mut self, call: &Call, now: Instant) -> Option<Answer> {
        let (attributes, known) = self.touch(call.file.inode, now)?;
        let allowed = |access| permits(&call.caller, &attributes, access);
        let reply = match &call.op {
            Op::GetAttr => Reply::Found(call.file, attributes),
            &Op::Open { access } if allowed(access) => Reply::Found(call.file, attributes),
            &Op::List { after, limit } => known.listings.get(&(after, limit))?.clone(),
            &Op::Read { offset, len } => {
                let end = offset.saturating_add(len.into()).min(attributes.size);
                Reply::Data(known.read(offset, end.max(offset))?)
            }
            Op::Lookup(name) if allowed(X_OK) => {
                let Some(inode) = known.child(name)? else { return Some(Err(Errno::ENOENT)) };
                Reply::Found(FileId { inode, ..call.file }, self.touch(inode, now)?.0)
            }
            _ => return None,
        };
        Some(Ok(reply))
    }

    fn touch(&mut self, inode: InodeId, now: Instant) -> Option<(Inode, &Known)> {
        let file = self.files.get_mut(&inode)?;
        file.used = file.used.max(now);
        Some((file.known.attributes?, &file.known))
    }
}

impl Known {
    /// Keeps the names or the bytes that came with a grant, and returns their cost.
    fn take_contents(&mut self, grant: &Grant) -> usize {
        if let Some(names) = grant.names() {
            self.names = names.into_iter().map(|(name, inode)| (name, Some(inode))).collect();
            self.has_all_names = true;
            self.names.keys().map(|name| name.as_bytes().len() + OVERHEAD).sum()
        } else {
            self.data.extend(grant.contents.iter().cloned());
            grant.contents.iter().map(|(_, data)| data.len() + OVERHEAD).sum()
        }
    }

    /// What a name leads to, if that is known.
    #[expect(clippy::option_option, reason = "a name can be known not to exist")]
    fn child(&self, name: &Name) -> Option<Option<InodeId>> {
        self.names.get(name).copied().or(self.has_all_names.then_some(None))
    }

    /// The bytes `start..end`, if earlier reads cover them.
    fn read(&self, start: u64, end: u64) -> Option<Bytes> {
        let mut joined = Vec::new();
        let mut at = start;
        while at < end {
            let (&offset, data) = self.data.range(..=at).next_back()?;
            let upto = end.min(offset + data.len() as u64);
            if upto <= at {
                return None;
            }
            let fragment = data.slice((at - offset) as usize..(upto - offset) as usize);
            if (at, upto) == (start, end) {
                return Some(fragment);
            }
            joined.extend_from_slice(&fragment);
            at = upto;
        }
        Some(joined.into())
    }
}
