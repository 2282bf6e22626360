//! The node's side: chooses the entries that go with a reply.
//!
//! Mail software mostly looks at files that it has just opened or changed, so a cache that held
//! only the answers to earlier questions would seldom be hit. The reply to a change therefore brings
//! the new names and attributes, and the reply to an open brings a small file's contents.

use emberfs_types::{Answer, Caller, Cookie, Create, FileId, Inode, Kind, Name, Op, Reply};

use crate::entry::{Entry, Key, Value};
use crate::{Identity, Loggers, Sequence, Target, Validity};

/// A file of up to this size is sent whole when it is opened for reading. Most messages are.
pub const SMALL_FILE: u64 = 16 << 10;

const R_OK: u8 = libc::R_OK as u8;
const W_OK: u8 = libc::W_OK as u8;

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
}

/// Collects the entries for one reply. Whatever cannot be cached, or does not fit, is left out.
pub struct Batch<'a> {
    /// The engine.
    pub source: &'a mut dyn Source,
    /// Who may log writes.
    pub loggers: &'a Loggers,
    /// Whom the reply is for.
    pub caller: &'a Caller,
    /// The caller's credentials, if they were checked for this call. Without them no name is added.
    pub identity: Option<Identity>,
    /// The encoded entries, for [`Cache::insert`](crate::Cache::insert).
    pub entries: &'a mut Vec<u8>,
    /// How many bytes they may take.
    pub limit: usize,
}

impl Batch<'_> {
    /// Adds what a process is likely to ask next, after a call that was handed in at `since`.
    pub fn add_after(&mut self, file: FileId, op: &Op, answer: &Answer, since: Sequence) {
        match (op, answer) {
            (Op::Lookup(name), _) => self.add_name_and_attributes(file, name),
            (_, Err(_)) | (Op::Release | Op::List { .. } | Op::Keep(_), _) => {}
            (&Op::Read { offset, len }, Ok(reply @ Reply::Data(data))) if !data.is_empty() => {
                if let Some(validity) = self.source.confirm(self.caller, file, (op, reply), since) {
                    self.push_contents(file, offset, len, data, validity);
                }
            }
            (&Op::Open { access }, _) => {
                let inode = self.add_attributes(file);
                if access & R_OK != 0 && inode.is_some_and(|it| is_small_file(&it)) {
                    self.add_contents(file);
                }
            }
            (
                Op::Create(Create { name, .. }) | Op::Link { name, .. } | Op::Remove { name, .. },
                _,
            ) => {
                self.add_name_and_attributes(file, name);
                self.add_attributes(file);
            }
            (Op::Rename { to_dir, to_name, .. }, _) => {
                let to_dir = FileId { inode: *to_dir, ..file };
                self.add_name_and_attributes(to_dir, to_name);
                self.add_attributes(to_dir);
            }
            _ => _ = self.add_attributes(file),
        }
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
    pub fn add_attributes(&mut self, file: FileId) -> Option<Inode> {
        self.loggers.allow_caching(file, self.caller.process).then_some(())?;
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
        Some(inode)
    }

    /// Adds a page of a listing, in whatever encoding the process wants it back.
    pub fn add_listing(
        &mut self,
        dir: FileId,
        exchange @ (op, _): (&Op, &Reply),
        since: Sequence,
        encoded: &[u8],
    ) {
        if let &Op::List { after, .. } = op
            && let Some(validity) = self.source.confirm(self.caller, dir, exchange, since)
        {
            let key = Key::Listing { dir, after };
            self.push(Entry { key, value: Value::Listing, validity }, encoded);
        }
    }

    /// Adds the names that follow `after` in a directory's listing, with their attributes. This is
    /// stat-ahead, for programs such as `ls -l` and `tar`. The caller must be allowed to list the
    /// directory.
    pub fn add_following(&mut self, dir: FileId, after: Cookie, limit: u32) {
        if let Some((Reply::Listing { entries, .. }, _)) =
            self.source.peek(self.caller, dir, &Op::List { after, limit })
        {
            for (name, _) in &entries {
                self.add_name_and_attributes(dir, name);
            }
        }
    }

    fn add_name_and_attributes(&mut self, dir: FileId, name: &Name) {
        if let Some(file) = self.add_name(dir, name) {
            self.add_attributes(file);
        }
    }

    fn add_contents(&mut self, file: FileId) {
        // One byte more than the file can have, so that the reply shows where the file ends.
        let len = SMALL_FILE as u32 + 1;
        if let Some((Reply::Data(data), validity)) =
            self.source.peek(self.caller, file, &Op::Read { offset: 0, len })
        {
            self.push_contents(file, 0, len, &data, validity);
        }
    }

    fn push_contents(&mut self, file: FileId, offset: u64, len: u32, data: &[u8], valid: Validity) {
        if self.loggers.allow_caching(file, self.caller.process) {
            let value = Value::Contents { ends_file: data.len() < len as usize };
            self.push(Entry { key: Key::Contents { file, offset }, value, validity: valid }, data);
        }
    }

    fn push(&mut self, entry: Entry<'_>, data: &[u8]) {
        entry.append_to(self.entries, data, self.limit);
    }
}

fn is_small_file(inode: &Inode) -> bool {
    inode.kind == Kind::File && (1..=SMALL_FILE).contains(&inode.size)
}
