//! Which file each bound blank stands for. Descriptors outlive the daemon, so this is in a ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use emberfs_log::{MappedLedger, OpenError};
use emberfs_types::{
    Call, Errno, FileId, Handle, InodeId, LEDGER_ENTRY_MAX, Ledger, Lock, LockOwner, Op,
};
use serde::{Deserialize, Serialize};

const DIRECTORY: &str = "aliases";
/// Files that are opened beyond this many get tickets.
const SLOTS: u32 = 16_384;
/// So do those that have this many write-only aliases, each of which must be told of every append.
const PER_FILE_MAX: usize = 4;

/// Removes what the daemons of an earlier mount have left.
pub fn discard(runtime_dir: &Path) -> Result<(), OpenError> {
    MappedLedger::discard(&runtime_dir.join(DIRECTORY))
}

/// An open file, as the engine knows it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Meaning {
    pub file: FileId,
    pub handle: Handle,
    /// Whether the kernel may read pages through it.
    pub reads: bool,
}

pub struct Aliases {
    ledger: MappedLedger,
    free: Vec<u32>,
    /// By the kernel's inode and handle, with the slot. An inode has further handles if it is opened
    /// again through `/proc`.
    open: BTreeMap<(InodeId, Handle), (Meaning, u32)>,
    /// Those that have never been open for reading, and so have no page that could be waiting for the daemon.
    by_file: BTreeSet<(FileId, InodeId)>,
}

impl Aliases {
    pub fn recover(runtime_dir: &Path) -> io::Result<Self> {
        let ledger = MappedLedger::with_slots(&runtime_dir.join(DIRECTORY), SLOTS);
        let (free, open, by_file) = Default::default();
        let mut this = Self { ledger: ledger.map_err(io::Error::other)?, free, open, by_file };
        for slot in (0..SLOTS).rev() {
            match this.ledger.get(slot) {
                Some(entry) => {
                    let (inode, handle, meaning) =
                        postcard::from_bytes(&entry).expect("the ledger holds only aliases");
                    this.track(inode, handle, meaning, slot);
                }
                None => this.free.push(slot),
            }
        }
        Ok(this)
    }

    /// The file that an inode stands for.
    pub fn file(&self, inode: InodeId) -> Option<FileId> {
        let handles = (inode, Handle(0))..=(inode, Handle(u64::MAX));
        self.open.range(handles).next().map(|(_, (meaning, _))| meaning.file)
    }

    /// The inodes that stand for a file, and can only be written.
    pub fn of(&self, file: FileId) -> impl Iterator<Item = InodeId> {
        self.by_file.range((file, InodeId(0))..=(file, InodeId(u64::MAX))).map(|&(_, inode)| inode)
    }

    /// Gives a blank its meaning, if there is room.
    pub fn bind(&mut self, inode: InodeId, handle: Handle, meaning: Meaning) -> bool {
        // The last slots are kept for opens through `/proc`, which have no other way.
        self.free.len() > SLOTS as usize / 4
            && (meaning.reads || self.of(meaning.file).count() < PER_FILE_MAX)
            && self.add(inode, handle, meaning).is_ok()
    }

    fn add(&mut self, inode: InodeId, handle: Handle, meaning: Meaning) -> Result<(), Errno> {
        let slot = self.free.pop().ok_or(Errno(libc::ENFILE))?;
        let mut entry = [0; LEDGER_ENTRY_MAX];
        let entry = postcard::to_slice(&(inode, handle, meaning), &mut entry);
        self.ledger.put(slot, entry.expect("an alias fits a slot"));
        self.track(inode, handle, meaning, slot);
        Ok(())
    }

    fn track(&mut self, inode: InodeId, handle: Handle, meaning: Meaning, slot: u32) {
        let may_be_read = meaning.reads || self.file(inode).is_some();
        self.open.insert((inode, handle), (meaning, slot));
        if may_be_read {
            self.by_file.remove(&(meaning.file, inode));
        } else {
            self.by_file.insert((meaning.file, inode));
        }
    }

    /// Makes a call about an alias into one about its file. Any other is left as it is.
    pub fn translate(&mut self, call: &mut Call) -> Result<(), Errno> {
        let inode = call.file.inode;
        let file = self.file(inode).ok_or(Errno::ESTALE)?;
        if let Some(handle) = call.handle {
            if matches!(call.op, Op::Open { .. }) {
                self.add(inode, handle, Meaning { file, handle, reads: true })?;
            }
            let &(meaning, slot) = self.open.get(&(inode, handle)).ok_or(Errno::ESTALE)?;
            call.handle = Some(meaning.handle);
            if let Op::Lock { lock: Lock { owner: LockOwner::Flock(owner), .. }, .. } = &mut call.op
            {
                *owner = meaning.handle;
            }
            if call.op == Op::Release {
                self.open.remove(&(inode, handle));
                self.ledger.clear(slot);
                self.free.push(slot);
                self.by_file.remove(&(file, inode));
            }
        }
        call.file = file;
        Ok(())
    }
}
