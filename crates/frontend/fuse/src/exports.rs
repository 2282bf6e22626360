//! Finds the file of a handle from `name_to_handle_at`, once the kernel has forgotten its inode.
//!
//! Such a handle holds a node id. The kernel asks for that node's `.`, which is a request for its attributes. A
//! directory also needs a path, so the kernel asks for its `..`, lists that for the name with the directory's inode
//! number, and looks the name up. It [repeats this](crate::path_searches) until it reaches a directory that has a path.
//!
//! Invariants:
//! - Inode numbers are never reused, and the generation differs between clusters. So a handle leads to its own file or
//!   to none.
//! - A new daemon can take over at any step.
//! - The reply grants no access. The kernel demands `CAP_DAC_READ_SEARCH`, and the `open` is checked as any other.
//! - In a user namespace the kernel asks first, so any user can make up a node id. One of a volume that the node does
//!   not know never reaches the engine, which would report that volume as unavailable.

use std::sync::LazyLock;
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{
    Answer, Call, CallId, Errno, FileId, Inode, InodeId, Instant, Kind, Name, Op, Reply, VolumeId,
    WAIT_MAX,
};
use rustc_hash::FxHashMap;

use crate::Features;
use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::directories::is_substitute;
use crate::page_cache::{CallbackView, INSPECT_MAX, INSPECT_PAUSE, Next, is_opening_handle};

/// The error for a handle whose file may well exist. The kernel turns every other into `ESTALE`, which says that it is gone.
pub const NO_PROOF: Errno = Errno(libc::ENOMEM);

/// Beyond this many threads that have seen a removed file, all are forgotten.
const THREADS_MAX: usize = 1 << 14;

/// How often the map is consulted about an unknown volume. A shard learns of a new one well within that time.
const MAP_PAUSE: Duration = Duration::from_millis(250);

/// What a lookup of `.` or `..` asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dots {
    Itself,
    Parent,
    /// The same, once it is known which directory that is.
    FoundParent,
}

impl Dots {
    pub const fn named(name: &[u8]) -> Option<Self> {
        match name {
            b"." => Some(Self::Itself),
            b".." => Some(Self::Parent),
            _ => None,
        }
    }

    pub fn of(header: &abi::InHeader, mut args: Arguments) -> Option<Self> {
        (header.opcode == opcode::LOOKUP).then(|| Self::named(args.string().ok()?))?
    }
}

/// Whether a node id means the same in every mount. Pseudo files, phantoms and substitutes do not.
pub fn is_lasting(node: u64) -> bool {
    FileId::from_number(node).volume != VolumeId::RESERVED
}

/// The generation of the node that stands for `file`. The kernel's top directory must have 0.
pub fn generation(node: u64, file: FileId) -> u32 {
    static OF_MOUNT: LazyLock<u32> = LazyLock::new(|| Features::inherited().generation);
    match *OF_MOUNT {
        // A later mount can give the same id to another directory.
        of_mount @ 1.. if is_substitute(node) => of_mount ^ file.inode.0 as u32,
        of_mount if is_lasting(node) && file != FileId::ROOT => of_mount,
        _ => 0,
    }
}

/// The unanswered requests that take part in finding a handle's file.
#[derive(Debug, Default)]
pub struct Exports {
    asked: FxHashMap<CallId, Asked>,
    /// The directories in a listing that other volumes cover, with those volumes' top directories.
    junctions: FxHashMap<CallId, Vec<(InodeId, FileId)>>,
    /// The threads whose last request showed the attributes of a file without links, each with that file.
    shown_removed: FxHashMap<u32, FileId>,
    /// The opens that have directly followed, each with when it came.
    opens_of_removed: FxHashMap<CallId, Instant>,
}

#[derive(Debug)]
struct Asked {
    dots: Dots,
    call: Call,
    since: Instant,
    /// Whether the map shows that the file's volume does not exist. Otherwise silence means nothing.
    is_gone: bool,
}

impl Exports {
    /// Must see every request that has become a call. A lookup of `.` or `..` has become a request for attributes.
    pub fn begin(&mut self, id: CallId, tid: u32, dots: Option<Dots>, call: &Call) {
        self.asked.extend(
            dots.map(|dots| (id, Asked { dots, call: call.clone(), since: now(), is_gone: false })),
        );
        if call.op != Op::Release
            && self.shown_removed.remove(&tid) == Some(call.file)
            && matches!(call.op, Op::Open { .. })
        {
            self.opens_of_removed.insert(id, now());
        }
    }

    /// Must see the attributes that the kernel gets. It asks for them before every open.
    pub fn note_attributes(&mut self, tid: u32, answer: &Answer) {
        if let Ok(Reply::Found(file, Inode { links: 0, .. })) = answer {
            if self.shown_removed.len() == THREADS_MAX {
                self.shown_removed.clear();
            }
            self.shown_removed.insert(tid, *file);
        }
    }

    /// Refuses to open a removed file by its handle, for which the kernel makes no lookup while it has the inode.
    /// Only the caller's system call tells that from an open of `/proc/self/fd`.
    pub fn check_open(&mut self, id: CallId, tid: u32, call: Call) -> Next {
        let Some(since) = self.opens_of_removed.remove(&id) else { return Next::Call(call) };
        let waited = now() - since;
        match is_opening_handle(tid) {
            Some(true) => Next::Reply(Err(Errno::ESTALE)),
            None if waited < INSPECT_MAX => {
                self.opens_of_removed.insert(id, since);
                Next::Inspecting(call, now() + INSPECT_PAUSE.max(waited / 4))
            }
            _ => Next::Call(call),
        }
    }

    /// Must see every call. Only the map knows the parent of a volume's top directory.
    pub fn consult_map(&mut self, id: CallId, mut call: Call, map: &impl CallbackView) -> Next {
        let Some(asked) = self.asked.get_mut(&id) else { return Next::Call(call) };
        let volume = call.file.volume;
        let was_gone = std::mem::replace(&mut asked.is_gone, map.lacks_volume(volume, asked.since));
        let is_known = map.knows_volume(volume);
        if asked.is_gone && (is_known || was_gone) {
            return Next::Reply(Err(Errno::ESTALE));
        }
        if !is_known {
            let may_wait = asked.is_gone || now() - asked.since < WAIT_MAX;
            let again = Next::Inspecting(call, now() + MAP_PAUSE);
            return if may_wait { again } else { Next::Reply(Err(NO_PROOF)) };
        }
        if call.file.inode == InodeId::ROOT && asked.dots == Dots::Parent {
            asked.dots = Dots::FoundParent;
            let Some(above) = map.above(volume) else { return Next::Reply(Err(NO_PROOF)) };
            call.file = above;
        }
        Next::Call(call)
    }

    /// Must be called before each answer, since the map may have spoken during the call.
    pub fn note_map(&mut self, id: CallId, map: &impl CallbackView) {
        if let Some(asked) = self.asked.get_mut(&id) {
            asked.is_gone = map.lacks_volume(asked.call.file.volume, asked.since);
        }
    }

    /// Must see every answer, and may turn it into an error. Gives the further call that finds a parent.
    pub fn follow(&mut self, id: CallId, answer: &mut Answer) -> Option<Call> {
        let Asked { dots, call, is_gone, .. } = self.asked.get_mut(&id)?;
        let is_missing = match *answer {
            Ok(Reply::Found(file, inode)) if inode.links > 0 && *dots == Dots::Parent => {
                *dots = Dots::FoundParent;
                return Some(Call { file: FileId { inode: inode.parent, ..file }, ..call.clone() });
            }
            Ok(Reply::Found(_, inode)) => inode.links == 0,
            Err(Errno::EIO) => *is_gone,
            _ => matches!(answer, Err(Errno::ENOENT | Errno::ESTALE)),
        };
        if is_missing {
            // A parent can only have been removed once the directory had left it.
            *answer = Err(if *dots == Dots::FoundParent { NO_PROOF } else { Errno::ESTALE });
        }
        None
    }

    /// Whether a request is a lookup of `.` or `..`.
    pub fn is_for_handle(&self, id: CallId) -> bool {
        self.asked.contains_key(&id)
    }

    /// A volume lists the directory that another covers. The kernel needs the number that a lookup finds there.
    pub fn note_listing(
        &mut self,
        id: CallId,
        answer: &Answer,
        junction: impl Fn(&Name) -> Option<FileId>,
    ) {
        let Ok(Reply::Listing { entries, .. }) = answer else { return };
        let directories = entries.iter().filter(|(_, entry)| entry.kind == Kind::Directory);
        let found: Vec<_> =
            directories.filter_map(|(name, entry)| Some((entry.inode, junction(name)?))).collect();
        self.junctions.extend((!found.is_empty()).then_some((id, found)));
    }

    /// Forgets a request, and gives the junctions in its answer.
    pub fn finish(&mut self, id: CallId) -> Vec<(InodeId, FileId)> {
        self.asked.remove(&id);
        self.opens_of_removed.remove(&id);
        self.junctions.remove(&id).unwrap_or_default()
    }
}
