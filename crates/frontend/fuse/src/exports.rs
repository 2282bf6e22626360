//! Finds the file of a handle from `name_to_handle_at`, once the kernel has forgotten its inode.
//!
//! Such a handle holds a node id. The kernel asks for that node's `.`, which is a request for its attributes. A
//! directory also needs a path, so the kernel asks for its `..`, lists that for the name with the directory's inode
//! number, and looks the name up. It repeats this until it reaches a directory that has a path.
//!
//! Invariants:
//! - Inode numbers are never reused, and the generation differs between clusters. So a handle leads to its own file or
//!   to none.
//! - Nothing is remembered between requests, so a new daemon can take over at any step.
//! - The reply grants no access. The kernel demands `CAP_DAC_READ_SEARCH`, and the `open` is checked as any other.

use std::sync::LazyLock;

use emberfs_types::{Answer, Call, CallId, Errno, FileId, InodeId, Kind, Name, Reply, VolumeId};
use rustc_hash::FxHashMap;

use crate::Features;
use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::directories::is_substitute;
use crate::page_cache::CallbackView;

/// What a lookup of `.` or `..` asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dots {
    Itself,
    Parent,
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
}

#[derive(Debug)]
struct Asked {
    dots: Dots,
    call: Call,
    /// Whether the map has the file's volume, so that silence does not mean that the file is gone.
    is_in_map: bool,
}

impl Exports {
    /// Notes the request for attributes that a lookup of `.` or `..` has become.
    pub fn begin(&mut self, id: CallId, dots: Option<Dots>, call: &Call) {
        self.asked
            .extend(dots.map(|dots| (id, Asked { dots, call: call.clone(), is_in_map: false })));
    }

    /// Must see every call. Only the map knows the parent of a volume's top directory.
    pub fn consult_map(
        &mut self,
        id: CallId,
        call: &mut Call,
        map: &impl CallbackView,
    ) -> Result<(), Errno> {
        let Some(asked) = self.asked.get_mut(&id) else { return Ok(()) };
        asked.is_in_map = map.has_volume(call.file.volume);
        if call.file.inode == InodeId::ROOT && asked.dots == Dots::Parent {
            asked.dots = Dots::Itself;
            call.file = map.above(call.file.volume).ok_or(Errno::ESTALE)?;
        }
        Ok(())
    }

    /// Must see every answer, and may turn it into an error. Gives the further call that finds a parent.
    pub fn follow(&mut self, id: CallId, answer: &mut Answer) -> Option<Call> {
        let Asked { dots, call, is_in_map } = self.asked.get_mut(&id)?;
        // The kernel turns every other error into `ESTALE`, which says that the file is gone.
        if *is_in_map && *answer == Err(Errno::EIO) {
            *answer = Err(Errno(libc::ENOMEM));
        }
        let &mut Ok(Reply::Found(file, inode)) = answer else { return None };
        if inode.links == 0 {
            *answer = Err(Errno::ESTALE);
            return None;
        }
        let parent = FileId { inode: inode.parent, ..file };
        (std::mem::replace(dots, Dots::Itself) == Dots::Parent)
            .then(|| Call { file: parent, ..call.clone() })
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
        self.junctions.remove(&id).unwrap_or_default()
    }
}
