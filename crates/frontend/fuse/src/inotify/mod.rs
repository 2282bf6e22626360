//! Makes inotify report the changes that this node's kernel has not seen: those of other machines, and
//! those of the library.
//!
//! FUSE neither says what is watched nor lets a daemon raise an event. So the [finder] reads the watches
//! from `/proc`, and the [notifier] *echoes* each change: it makes the same system call on the mount, and the
//! session answers that call here, without changing anything.
//!
//! Invariants:
//! - No request of the notifier reaches the engine as a change.
//! - Until the mount ends, the kernel is never given invented attributes for an inode that exists. What an echo creates, moves or removes
//!   is a *phantom*, whose dentry the next lookup of that name replaces.
//! - The notifier's requests are known by their group, so a new daemon can answer those that are resent.

pub mod dead_watches;
pub mod finder;
pub mod last_rescan;
pub mod notifier;
pub mod watch_list;

use std::sync::Arc;

use emberfs_host::now;
use emberfs_shm::WATCH_PROBE;
use emberfs_types::{
    Answer, Call, Errno, FileId, Inode, InodeId, Kind, Op, Reply, Timestamp, VolumeId,
};
use rustc_hash::{FxHashMap, FxHashSet};
use rustix::process::geteuid;

use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::device::Device;
use crate::directories::{Dentry, dentry, renamed};
use crate::encode::{ReplyKind, encode};
use crate::exports::Dots;
use crate::page_cache::POISONED_SIZE;
use finder::Suspects;

/// A phantom's node id is this, a serial number, and in the lowest bit whether it is a directory.
const PHANTOM: u64 = FileId { volume: VolumeId::RESERVED, inode: InodeId(1 << 42) }.number();
const SERIAL_BITS: u32 = 41;

/// A phantom directory at the top of the mount. It stands for the end of a rename that is not watched, and
/// has every real file under its number.
const ECHO_DIRECTORY: &str = ".emberfs-echo";
const ECHO_DIRECTORY_ID: u64 = PHANTOM | 1;
/// Begins the name that a removed directory's dentry has for a moment, in its last parent.
const REMOVED_PREFIX: &str = ".emberfs-removed";

/// How many names of directories are remembered, at least. An echo follows its change closely.
const FOUND_MAX: usize = 1 << 14;

/// What the notifier's lookups find. A thread says that with its file system group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
enum Finding {
    Nothing = 0xffff_ffe0,
    File,
    Directory,
    Truth,
    /// The truth, in a directory that can be searched although it may have been removed.
    TruthInRemoved,
    /// In such a directory too, the removed directory whose number follows [`REMOVED_PREFIX`].
    Removed,
}

impl Finding {
    const fn kind(self) -> Option<Kind> {
        match self {
            Self::File => Some(Kind::File),
            Self::Directory => Some(Kind::Directory),
            Self::Nothing | Self::Truth | Self::TruthInRemoved | Self::Removed => None,
        }
    }

    /// `None` unless the request is the notifier's.
    fn of(header: &abi::InHeader) -> Option<Self> {
        let all = [
            Self::Nothing,
            Self::File,
            Self::Directory,
            Self::Truth,
            Self::TruthInRemoved,
            Self::Removed,
        ];
        let finding = all.into_iter().find(|&it| it as u32 == header.gid)?;
        (header.uid == geteuid().as_raw()).then_some(finding)
    }
}

pub fn is_echo(header: &abi::InHeader) -> bool {
    Finding::of(header).is_some()
}

const fn is_phantom(node: u64) -> bool {
    node >> (SERIAL_BITS + 1) == PHANTOM >> (SERIAL_BITS + 1)
}

fn phantom(node: u64) -> Reply {
    let kind = if node & 1 == 0 { Kind::File } else { Kind::Directory };
    Reply::Found(FileId::from_number(node), Inode::empty(kind, 0o700, Timestamp::default()))
}

fn reply(device: &Device, unique: u64, kind: ReplyKind, answer: &Answer) {
    let mut out = Vec::new();
    let body = answer.as_ref().map(|reply| encode(kind, reply, &[], &mut out));
    device.reply(unique, body.map_err(|&errno| errno));
}

/// The file's number that a name in the echo directory stands for.
fn number_in(name: &[u8]) -> Option<u64> {
    str::from_utf8(name).ok()?.parse().ok()
}

/// The session's part.
#[derive(Debug)]
pub struct Inotify {
    pub suspects: Arc<Suspects>,
    serial: u64,
    /// The names under which the kernel has lately been given a directory, in two generations. A phantom
    /// must not take such a name, or `getcwd` would fail inside, and what is mounted there would be detached.
    found: [FxHashMap<Dentry, FileId>; 2],
    /// The notifier's unanswered lookups. It keeps no dentry that it is given.
    own_lookups: FxHashSet<u64>,
    /// The notifier's unanswered changes of times, lookups by number and checks of removed directories, each with its file and what the kernel takes that for.
    touches: FxHashMap<u64, (FileId, Kind)>,
}

impl Default for Inotify {
    fn default() -> Self {
        let (suspects, found, own_lookups, touches) = Default::default();
        Self { suspects, serial: now().0 >> 10, found, own_lookups, touches }
    }
}

impl Inotify {
    /// Answers a request if it is the library's word that it has just added a watch on this node.
    pub fn take_probe(&self, device: &Device, header: &abi::InHeader, mut args: Arguments) -> bool {
        let is_probe = header.opcode == opcode::GETXATTR
            && args.take::<abi::XattrIn>().is_ok()
            && args.0 == WATCH_PROBE.to_bytes_with_nul();
        if is_probe {
            self.suspects.clear(header.pid);
            device.reply(header.unique, Err(Errno::ENODATA));
        }
        is_probe
    }

    /// Answers a request if it concerns a phantom, and returns whether it did.
    pub fn answer(&mut self, device: &Device, header: &abi::InHeader, mut args: Arguments) -> bool {
        let (kind, answer) = match (header.opcode, Finding::of(header)) {
            (opcode::GETATTR, _) if is_phantom(header.node) => {
                (ReplyKind::Attributes, Ok(phantom(header.node)))
            }
            (opcode::RENAME | opcode::RENAME2, None) => {
                self.note_rename(renamed(header, args));
                return false;
            }
            // The notifier uses handles to reach only what the kernel has cached.
            (_, Some(_)) if Dots::of(header, Arguments(args.0)).is_some() => {
                (ReplyKind::Entry, Err(Errno::ESTALE))
            }
            (_, None)
            | (opcode::LOOKUP, Some(Finding::Truth | Finding::TruthInRemoved | Finding::Removed)) =>
            {
                return false;
            }
            (opcode::LOOKUP, Some(_))
                if header.node == FileId::ROOT.number()
                    && Arguments(args.0).string() == Ok(ECHO_DIRECTORY.as_bytes()) =>
            {
                (ReplyKind::Entry, Ok(phantom(ECHO_DIRECTORY_ID)))
            }
            (opcode::LOOKUP, Some(finding)) => {
                let name = dentry(header.node, &mut args);
                let is_taken = name.and_then(|it| self.directory_at(it)).is_some();
                let answer = match finding {
                    // After any other error the kernel would drop the dentry that it has.
                    _ if is_taken => Err(Errno(libc::ENOMEM)),
                    Finding::Nothing => Err(Errno::ENOENT),
                    _ => Ok(self.new_phantom(finding == Finding::Directory)),
                };
                (ReplyKind::Entry, answer)
            }
            (opcode::MKNOD | opcode::MKDIR, _) => {
                (ReplyKind::Entry, Ok(self.new_phantom(header.opcode == opcode::MKDIR)))
            }
            (opcode::UNLINK | opcode::RMDIR | opcode::RENAME, _) => {
                (ReplyKind::Empty, Ok(Reply::Done))
            }
            _ => return false,
        };
        reply(device, header.unique, kind, &answer);
        true
    }

    fn new_phantom(&mut self, is_directory: bool) -> Reply {
        self.serial = self.serial % ((1 << SERIAL_BITS) - 1) + 1;
        phantom(PHANTOM | self.serial << 1 | u64::from(is_directory))
    }

    /// Must see every request that becomes a call.
    pub fn note_call(&mut self, header: &abi::InHeader, call: &Call) {
        match header.opcode {
            opcode::GETATTR if call.handle.is_none() && Finding::of(header).is_none() => {
                self.suspects.note_check(header.pid, call.caller.process.pid);
            }
            opcode::GETATTR
                if matches!(
                    Finding::of(header),
                    Some(Finding::TruthInRemoved | Finding::Removed)
                ) =>
            {
                self.touches.insert(header.unique, (call.file, Kind::Directory));
            }
            opcode::LOOKUP if Finding::of(header).is_some() => {
                self.own_lookups.insert(header.unique);
                // Only a directory cannot be opened by its handle.
                if header.node == ECHO_DIRECTORY_ID || Finding::of(header) == Some(Finding::Removed)
                {
                    self.touches.insert(header.unique, (call.file, Kind::Directory));
                }
            }
            opcode::SETATTR => {
                let kind = Finding::of(header).and_then(Finding::kind);
                self.touches.extend(kind.map(|kind| (header.unique, (call.file, kind))));
            }
            opcode::LOOKUP => self.suspects.note_lookup(header.pid),
            _ => {}
        }
    }

    /// Must see every answer. The kernel raises `IN_DELETE_SELF` only for an inode that it has seen without
    /// links, and this one may be gone already.
    pub fn amend(&mut self, unique: u64, answer: &mut Answer) {
        if let (Some((file, kind)), Err(Errno::ESTALE)) = (self.touches.remove(&unique), &answer) {
            let empty = Inode::empty(kind, 0, Timestamp::default());
            *answer = Ok(Reply::Found(file, Inode { links: 0, size: POISONED_SIZE, ..empty }));
        }
    }

    /// Must see the answer to every lookup and `mkdir`.
    pub fn note_answer(&mut self, unique: u64, name: Dentry, answer: &Answer) {
        let is_own = self.own_lookups.remove(&unique);
        let directory = match answer {
            Ok(Reply::Found(file, inode)) if inode.kind == Kind::Directory => Some(*file),
            Ok(_) | Err(Errno::ENOENT) => None,
            Err(_) => return,
        };
        for found in &mut self.found {
            if found.get(&name).is_some_and(|&known| Some(known) != directory) {
                found.remove(&name);
            }
        }
        if let Some(directory) = directory.filter(|_| !is_own) {
            self.remember(name, directory);
        }
    }

    /// The kernel moves a directory's dentry to its new name without a lookup. If the rename fails, the
    /// notifier's true lookup frees that name again.
    fn note_rename(&mut self, [from, to]: [Option<Dentry>; 2]) {
        let moved = |from: Option<Dentry>, to: Option<Dentry>| to.zip(self.directory_at(from?));
        for (name, directory) in [moved(from, to), moved(to, from)].into_iter().flatten() {
            self.remember(name, directory);
        }
    }

    fn directory_at(&self, name: Dentry) -> Option<FileId> {
        self.found.iter().find_map(|set| set.get(&name)).copied()
    }

    fn remember(&mut self, name: Dentry, directory: FileId) {
        if self.found[0].len() == FOUND_MAX {
            self.found = [FxHashMap::default(), std::mem::take(&mut self.found[0])];
        }
        self.found[0].insert(name, directory);
    }
}

/// Turns the notifier's lookup of a number into a request for that file's attributes.
pub fn redirect_lookup(header: &abi::InHeader, call: &mut Call) -> Result<(), Errno> {
    let Op::Lookup(name) = &call.op else { return Ok(()) };
    let digits = match (header.node, Finding::of(header)) {
        (_, Some(Finding::Removed)) => name.as_bytes().strip_prefix(REMOVED_PREFIX.as_bytes()),
        (ECHO_DIRECTORY_ID, finding) => finding.map(|_| name.as_bytes()),
        _ => return Ok(()),
    };
    let number = digits.and_then(number_in).ok_or(Errno::ENOENT)?;
    (call.file, call.op) = (FileId::from_number(number), Op::GetAttr);
    Ok(())
}

/// Turns the notifier's change of times into a request for attributes. The page cache must have seen the
/// change, because the kernel takes the size from its reply.
pub fn disarm(header: &abi::InHeader, call: &mut Call) {
    if header.opcode == opcode::SETATTR && Finding::of(header).is_some() {
        call.op = Op::GetAttr;
    }
}
