//! Encodes the engine's replies for the kernel. Every cache timeout for a file is zero (R10).

use emberfs_types::{Answer, Errno, Name, Reply, VolumeId};
use emberfs_types::{Cookie, Entry, FileId, Handle, Inode, InodeId, Lock, LockMode, with_dots};
use zerocopy::{Immutable, IntoBytes};

use crate::abi;
use crate::exports::generation;
use crate::page_cache::LOOKUP_DIRECTORY_ID;

/// The form that a successful reply takes, with what it needs of the request.
#[derive(Clone, Copy, Debug)]
pub enum ReplyKind {
    Empty,
    Entry,
    /// An entry with this node id in place of its own.
    Substitute(u64),
    Attributes,
    /// Each of these two has the id of any [backing file](crate::backing).
    OpenFile(Handle, Option<u32>),
    EntryAndOpenFile(Handle, Option<u32>),
    OpenDirectory(Handle),
    Data,
    Written(u32),
    Listing {
        dir: FileId,
        after: Cookie,
        room: u32,
    },
    Conflict,
    Offset,
    /// A value or a list of names, or only its length if the caller's buffer has size zero.
    Xattr {
        room: u32,
    },
}

impl ReplyKind {
    /// Fails if the reply is longer than the caller has room for.
    pub fn fit(self, reply: Reply) -> Answer {
        match (self, &reply) {
            (Self::Xattr { room: room @ 1.. }, Reply::Data(data)) if data.len() > room as usize => {
                Err(Errno::ERANGE)
            }
            _ => Ok(reply),
        }
    }
}

/// The body of a reply. Data is sent from where it lies; anything else is laid out in `out`. A listing
/// gives the numbers of `junctions` in place of those of the directories that they cover.
pub fn encode<'a>(
    reply_kind: ReplyKind,
    reply: &'a Reply,
    junctions: &[(InodeId, FileId)],
    out: &'a mut Vec<u8>,
) -> &'a [u8] {
    out.clear();
    match (reply_kind, reply) {
        (ReplyKind::Empty, _) => {}
        (ReplyKind::Xattr { room: 0 }, Reply::Data(data)) => {
            put(out, &abi::WriteOut { size: data.len() as u32, padding: 0 });
        }
        (ReplyKind::Data | ReplyKind::Xattr { .. }, Reply::Data(data)) => return data,
        (ReplyKind::Offset, Reply::Offset(offset)) => put(out, offset),
        (ReplyKind::Entry, Reply::Found(file, inode)) => put(out, &entry(*file, inode)),
        (ReplyKind::Substitute(node), Reply::Found(file, inode)) => {
            let generation = generation(node, *file).into();
            put(out, &abi::EntryOut { node, generation, ..entry(*file, inode) });
        }
        (ReplyKind::Attributes, Reply::Found(file, inode)) => {
            put(out, &abi::AttrOut { attr: attributes(*file, inode), ..Default::default() });
        }
        (ReplyKind::OpenFile(handle, backing), _) => put(out, &open_file(handle, backing)),
        (ReplyKind::EntryAndOpenFile(handle, backing), Reply::Found(file, inode)) => {
            put(out, &entry(*file, inode));
            put(out, &open_file(handle, backing));
        }
        (ReplyKind::OpenDirectory(handle), _) => {
            put(out, &abi::OpenOut { fh: handle.0, ..Default::default() });
        }
        (ReplyKind::Written(size), _) => put(out, &abi::WriteOut { size, padding: 0 }),
        (ReplyKind::Listing { dir, after, room }, Reply::Listing { parent, entries }) => {
            listing(dir, *parent, entries, junctions, after, room as usize, out);
        }
        (ReplyKind::Conflict, Reply::Conflict(lock)) => put(out, &conflict(*lock)),
        _ => panic!("the engine gave {reply:?} where the kernel expects {reply_kind:?}"),
    }
    out
}

fn put(out: &mut Vec<u8>, value: &(impl IntoBytes + Immutable)) {
    out.extend_from_slice(value.as_bytes());
}

fn attributes(file: FileId, inode: &Inode) -> abi::Attr {
    crate::capabilities::note_attributes(file, inode);
    abi::Attr {
        ino: file.number(),
        size: inode.size,
        blocks: inode.stored.div_ceil(512),
        atime: inode.atime.seconds,
        mtime: inode.mtime.seconds,
        ctime: inode.ctime.seconds,
        atime_nanos: inode.atime.nanos,
        mtime_nanos: inode.mtime.nanos,
        ctime_nanos: inode.ctime.nanos,
        mode: inode.st_mode(),
        links: inode.links,
        uid: inode.uid,
        gid: inode.gid,
        device: inode.device,
        block_size: Inode::BLOCK_SIZE,
        flags: 0,
    }
}

fn entry(file: FileId, inode: &Inode) -> abi::EntryOut {
    // The library's pseudo files never change.
    let attr_valid = if file.volume == VolumeId::RESERVED { u32::MAX.into() } else { 0 };
    abi::EntryOut {
        node: file.number(),
        generation: generation(file.number(), file).into(),
        entry_valid: if file == LOOKUP_DIRECTORY_ID { attr_valid } else { 0 },
        attr_valid,
        attr: attributes(file, inode),
        ..Default::default()
    }
}

fn open_file(handle: Handle, backing: Option<u32>) -> abi::OpenOut {
    abi::OpenOut::direct(handle.0, abi::FOPEN_PARALLEL_DIRECT_WRITES, backing)
}

/// Lays out as many names as fit. Each carries its cookie, which is where the kernel will ask to
/// go on from.
fn listing(
    dir: FileId,
    parent: InodeId,
    entries: &[(Name, Entry)],
    junctions: &[(InodeId, FileId)],
    after: Cookie,
    room: usize,
    out: &mut Vec<u8>,
) {
    for (name, cookie, entry) in with_dots(dir.inode, parent, after, entries) {
        let end = (out.len() + size_of::<abi::Dirent>() + name.len()).next_multiple_of(8);
        if end > room {
            break;
        }
        let top = junctions.iter().find(|it| it.0 == entry.inode).map(|it| it.1);
        let dirent = abi::Dirent {
            ino: top.unwrap_or(FileId { inode: entry.inode, ..dir }).number(),
            offset: cookie.0,
            name_len: name.len() as u32,
            kind: entry.kind.mode_bits() >> 12,
        };
        put(out, &dirent);
        out.extend_from_slice(name);
        out.resize(end, 0);
    }
}

fn conflict(lock: Option<Lock>) -> abi::FileLock {
    let Some(Lock { mode, start, end, pid, .. }) = lock else {
        return abi::FileLock { kind: libc::F_UNLCK, ..Default::default() };
    };
    let kind = if mode == LockMode::Shared { libc::F_RDLCK } else { libc::F_WRLCK };
    abi::FileLock { start, end, kind, pid }
}
