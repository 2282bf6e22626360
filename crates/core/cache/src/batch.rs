//! The node's side: chooses the entries that go with a reply.
//!
//! Mail software mostly looks at files that it has just opened or changed, so a cache that held
//! only the answers to earlier questions would seldom be hit. The reply to a change therefore brings
//! the new names and attributes, and the reply to an open brings a small file's contents, or a
//! small directory's names.

use std::ops::Range;

use emberfs_types::{
    Caller, Cookie, Create, FileId, Inode, InodeId, Kind, Name, Op, ProcessId, R_OK, Reply, W_OK,
};

use crate::entry::{Entry, Key, Value};
use crate::read_ahead::HEAD;
use crate::stat_ahead::{RUN_MAX, Run};
use crate::{Identity, Loggers, ReadAhead, Sequence, Siblings, StatAhead, Tails, Target, Validity};

/// A file of up to this size is sent whole when it is opened for reading. Most messages are.
const SMALL_FILE: u64 = 16 << 10;

/// Enough for the entries of most replies.
const USUAL_BYTES: usize = 1000;
/// More than an entry of contents takes beside its data.
const ENTRY_BYTES: usize = 96;

/// The engine, as a source of answers that may be cached. No method waits, reads a disk or sends a
/// message. Each gives `None` unless the caller could have the answer at once, under a lease.
pub trait Source {
    /// What a name leads to, if the caller may search the directory.
    fn resolve(&mut self, caller: &Caller, dir: FileId, name: &Name) -> Option<(Target, Validity)>;

    /// The reply to an [`Op::GetAttr`], [`Op::Read`] or [`Op::List`].
    fn peek(&mut self, caller: &Caller, file: FileId, op: &Op) -> Option<(Reply, Validity)>;

    /// The validity of a reply that was given to a call, which was handed in at `since`. It spares
    /// the engine from reading the same data again.
    fn confirm(
        &mut self,
        caller: &Caller,
        file: FileId,
        exchange: (&Op, &Reply),
        since: Sequence,
    ) -> Option<Validity>;

    /// Whether a file's mode grants the caller a mask of `R_OK` and `W_OK`.
    fn permits(&self, caller: &Caller, inode: &Inode, mask: u8) -> bool;

    /// Whether a process may be allowed to log writes to a file. The source remembers that it may.
    fn allow_logging(&mut self, _file: FileId) -> bool {
        true
    }

    /// The same for a process that has only opened the file, and so may have a fence to be told of (R6).
    fn allow_first_logged_write(&mut self, _process: ProcessId, _file: FileId) -> bool {
        false
    }
}

/// Collects the entries for one reply. Whatever cannot be cached, or does not fit, is left out.
pub struct Batch<'a> {
    source: &'a mut dyn Source,
    loggers: &'a Loggers,
    caller: &'a Caller,
    channel: u32,
    identity: Option<Identity>,
    encoded: Vec<u8>,
    limit: usize,
    /// The last attributes that were added. The steps of one call often reach the same file.
    last: Option<(FileId, Inode)>,
}

impl<'a> Batch<'a> {
    /// Starts a batch of at most `limit` bytes. It can hold names only if the caller's credentials
    /// were checked for this call, and gave `identity`.
    pub fn new(
        source: &'a mut dyn Source,
        loggers: &'a Loggers,
        (caller, channel): (&'a Caller, u32),
        identity: Option<Identity>,
        limit: usize,
    ) -> Self {
        let encoded = postcard::to_extend(&identity, Vec::with_capacity(USUAL_BYTES));
        let encoded = encoded.expect("a vector grows");
        Self { source, loggers, caller, channel, identity, encoded, limit, last: None }
    }

    /// The encoded batch, for [`Cache::insert`](crate::Cache::insert).
    pub fn finish(mut self) -> Vec<u8> {
        if self.encoded.len() > self.limit {
            self.encoded.clear();
        }
        self.encoded
    }

    /// Adds what a process is likely to ask next, after a lookup or any call that succeeded.
    pub fn add_after(&mut self, file: FileId, op: &Op) {
        match op {
            Op::Lookup(name) => _ = self.add_name_and_attributes(file, name),
            Op::Release | Op::Read { .. } | Op::List { .. } | Op::Admin(_) => {}
            Op::Open { access } => {
                let inode = self.add_attributes(file);
                match inode
                    .filter(|it| it.kind == Kind::File && access & R_OK != 0)
                    .map(|it| it.size)
                {
                    // One byte more than the file can have, so that the reply shows where the file ends.
                    Some(1..=SMALL_FILE) => self.add_contents(file, 0, SMALL_FILE as u32 + 1),
                    // A file that is opened for update is usually an index, which is read in small steps.
                    Some(1..) if access & W_OK != 0 => self.add_contents(file, 0, HEAD),
                    _ => {}
                }
            }
            Op::Create(Create { name, .. }) | Op::Link { name, .. } => {
                self.add_name_and_attributes(file, name);
            }
            Op::Remove { name, .. } => {
                self.add_name_and_attributes(file, name);
                self.add_attributes(file);
            }
            Op::Rename { to_dir, to_name, .. } => {
                let to_dir = FileId { inode: *to_dir, ..file };
                self.add_name_and_attributes(to_dir, to_name);
                self.add_attributes(to_dir);
                self.add_attributes(file);
            }
            _ => _ = self.add_attributes(file),
        }
    }

    /// Adds the end of a large file that has just been opened for reading, if the process reads such ends.
    pub fn add_tail(&mut self, tails: &mut Tails, file: FileId) {
        let is_large = |it: &Inode| it.kind == Kind::File && it.size > SMALL_FILE;
        if let Some(inode) = self.add_attributes(file).filter(is_large)
            && let Some(Range { start, end }) = tails.note_open(file, inode.size)
        {
            self.add_contents(file, start, (end - start) as u32 + 1);
        }
    }

    /// Adds the outcome of a read that was handed to the engine at `since`.
    pub fn add_read(&mut self, file: FileId, exchange: (&Op, &Reply), since: Sequence) {
        let (&Op::Read { offset, len }, Reply::Data(data)) = exchange else { return };
        if data.is_empty() {
            self.add_attributes(file);
        } else if data.len() < self.limit
            && let Some(validity) = self.source.confirm(self.caller, file, exchange, since)
        {
            self.push_contents(file, offset, len, data, validity);
        }
    }

    /// Adds the bytes that follow a read, if the process is reading through the file. Returns whether it is.
    pub fn add_read_ahead(
        &mut self,
        read_ahead: &mut ReadAhead,
        file: FileId,
        exchange: (&Op, &Reply),
    ) -> bool {
        let (&Op::Read { offset, len }, Reply::Data(data)) = exchange else { return false };
        let room = self.limit.saturating_sub(self.encoded.len() + ENTRY_BYTES) as u32;
        // Part of a step would be of no use. Some slack allows for steps that vary a little.
        let window = room.min(room - room % len.max(1) + len / 8);
        let is_sequential =
            data.len() == len as usize && read_ahead.note_miss(file, offset, len, window);
        if is_sequential {
            self.add_contents(file, offset + u64::from(len), window);
        }
        is_sequential
    }

    /// Adds what a name leads to, and returns the file.
    pub fn add_name(&mut self, dir: FileId, name: &Name) -> Option<FileId> {
        let identity = self.identity?.number;
        let (target, validity) = self.source.resolve(self.caller, dir, name)?;
        let key = Key::Name { identity, dir, name: name.as_bytes() };
        self.push(Entry { key, value: Value::Target(target), validity }, &[]);
        Some(target?.0)
    }

    /// Adds a file's attributes, and returns them. The caller must have reached the file.
    fn add_attributes(&mut self, file: FileId) -> Option<Inode> {
        if let Some((_, inode)) = self.last.filter(|&(last, _)| last == file) {
            return Some(inode);
        }
        self.loggers.allow_caching(file, (self.caller.process, self.channel)).then_some(())?;
        let (Reply::Found(_, inode), validity) =
            self.source.peek(self.caller, file, &Op::GetAttr)?
        else {
            return None;
        };
        let access = self.identity.map(|identity| {
            let is_granted = |&mask: &u8| self.source.permits(self.caller, &inode, mask);
            (identity.number, [R_OK, W_OK].into_iter().filter(is_granted).sum())
        });
        let (key, value) = (Key::Attributes(file), Value::Attributes(inode, access));
        self.push(Entry { key, value, validity }, &[]);
        self.last = Some((file, inode));
        Some(inode)
    }

    /// Adds a page of a listing, in whatever encoding the process wants it back, with whether
    /// it is the last.
    pub fn add_listing(
        &mut self,
        dir: FileId,
        exchange @ (op, _): (&Op, &Reply),
        since: Sequence,
        (encoded, is_last): (&[u8], bool),
    ) {
        if let &Op::List { after, .. } = op
            && encoded.len() < self.limit
            && let Some(validity) = self.source.confirm(self.caller, dir, exchange, since)
        {
            let key = Key::Listing { dir, after };
            self.push(Entry { key, value: Value::Listing { is_last }, validity }, encoded);
        }
    }

    /// Adds the listing of a directory that has just been opened, if one page of `limit` names holds it.
    /// `encode` gives the page as for [`Self::add_listing`].
    pub fn add_whole_listing(
        &mut self,
        dir: FileId,
        limit: u32,
        encode: impl FnOnce(InodeId, &[(Name, emberfs_types::Entry)]) -> (Vec<u8>, bool),
    ) {
        let after = Cookie::START;
        if self.add_attributes(dir).is_some_and(|it| it.size < limit.into())
            && let Some((Reply::Listing { parent, entries }, validity)) =
                self.source.peek(self.caller, dir, &Op::List { after, limit })
        {
            let (encoded, is_last) = encode(parent, &entries);
            let (key, value) = (Key::Listing { dir, after }, Value::Listing { is_last });
            self.push(Entry { key, value, validity }, &encoded);
        }
    }

    /// Adds further names of a directory, with their attributes, if the process is working through
    /// its listing.
    pub fn add_following(&mut self, stat_ahead: &mut StatAhead, dir: FileId, name: &Name) {
        let Some(run) = stat_ahead.take_run(dir, name.cookie()) else { return };
        let Some(inode) = self.add_attributes(dir) else { return };
        let (after, run) = match run {
            Run::Following(run) => (name.cookie(), run),
            Run::Whole if inode.size <= RUN_MAX.into() => (Cookie::START, RUN_MAX),
            Run::Whole => return,
        };
        // The process may have lost the right with which it listed the directory.
        if self.source.permits(self.caller, &inode, R_OK)
            && let Some((Reply::Listing { entries, .. }, _)) =
                self.source.peek(self.caller, dir, &Op::List { after, limit: run + 1 })
        {
            for (sent, (name, _)) in (0..).zip(&entries) {
                if sent == run || self.add_name_and_attributes(dir, name).is_none() {
                    return stat_ahead.expect(dir, Some(name.cookie()), sent);
                }
            }
        }
    }

    /// Adds the names that the process has asked for along with this one in other directories.
    pub fn add_siblings(&mut self, siblings: &mut Siblings, dir: FileId, name: &Name) {
        siblings.note_miss(dir, name, |sibling| _ = self.add_name_and_attributes(dir, sibling));
    }

    fn add_name_and_attributes(&mut self, dir: FileId, name: &Name) -> Option<Inode> {
        let file = self.add_name(dir, name)?;
        self.add_attributes(file)
    }

    fn add_contents(&mut self, file: FileId, offset: u64, len: u32) {
        if let Some((Reply::Data(data), validity)) =
            self.source.peek(self.caller, file, &Op::Read { offset, len })
        {
            self.push_contents(file, offset, len, &data, validity);
        }
    }

    fn push_contents(&mut self, file: FileId, offset: u64, len: u32, data: &[u8], valid: Validity) {
        if self.loggers.allow_caching(file, (self.caller.process, self.channel)) {
            let value = Value::Contents { ends_file: data.len() < len as usize };
            self.push(Entry { key: Key::Contents { file, offset }, value, validity: valid }, data);
        }
    }

    fn push(&mut self, entry: Entry<'_>, data: &[u8]) {
        entry.append_to(&mut self.encoded, data, self.limit);
    }
}
