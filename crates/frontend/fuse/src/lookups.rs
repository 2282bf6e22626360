//! What each thread's last lookup found, which the kernel relies on in `rmdir` and `rename`.
//!
//! The kernel looks up the names of such a call while it holds their directories, and assumes that they
//! stay as they were. Another machine can change them all the same, which misleads the kernel in two ways:
//!
//! - If the call succeeds, the kernel marks the directory that it had found as removed, and nothing undoes
//!   that. So the call names that directory as its [premise](emberfs_types::Premise).
//! - If a rename's source and target are one file, the kernel succeeds without a request. They also seem
//!   so if another machine has made the same rename between the two lookups. The second then fails with
//!   `ESTALE`, upon which the kernel starts again. Only a rename makes two lookups in a row, since every
//!   step of a path begins with a request for its directory's attributes.

use emberfs_types::{Answer, Errno, FileId, Kind, Reply, Timestamp, VolumeId};
use rustc_hash::FxHashMap;

use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::directories::{Dentry, dentry, in_same_volume};

/// Once this many threads are known, those that have made no lookup since the last such time are forgotten.
const THREADS_MAX: usize = 1 << 14;

#[derive(Debug, Default)]
pub struct Lookups {
    /// The unanswered lookups, by request.
    asked: FxHashMap<u64, Dentry>,
    threads: FxHashMap<u32, Thread>,
    older: FxHashMap<u32, Thread>,
}

#[derive(Debug, Default)]
struct Thread {
    /// Its last lookup that had an answer, if that found a file.
    found: Option<Found>,
    /// It has made no request since then but lookups.
    is_in_a_row: bool,
}

#[derive(Clone, Copy, Debug)]
struct Found {
    dentry: Dentry,
    file: FileId,
    is_directory: bool,
    changed: Timestamp,
}

impl Lookups {
    fn thread(&mut self, tid: u32) -> Option<&mut Thread> {
        self.threads.get_mut(&tid).or_else(|| self.older.get_mut(&tid))
    }

    /// Must see every request, in order. Gives the directory that the kernel expects it to remove.
    pub fn note_request(&mut self, header: &abi::InHeader, mut args: Arguments) -> Option<FileId> {
        let victim = match header.opcode {
            // The node's own names lead to any file.
            opcode::LOOKUP if in_same_volume(header.node).volume != VolumeId::RESERVED => {
                self.asked.extend(dentry(header.node, &mut args).map(|it| (header.unique, it)));
                return None;
            }
            // No thread waits for these.
            opcode::FORGET
            | opcode::BATCH_FORGET
            | opcode::INTERRUPT
            | opcode::RELEASE
            | opcode::RELEASEDIR => return None,
            opcode::RMDIR => dentry(header.node, &mut args),
            opcode::RENAME | opcode::RENAME2 => {
                let to_dir = args.take().ok()?;
                if header.opcode == opcode::RENAME2 {
                    args.take::<u64>().ok()?;
                }
                args.string().ok()?;
                dentry(to_dir, &mut args)
            }
            _ => None,
        };
        let thread = self.thread(header.pid)?;
        thread.is_in_a_row = false;
        thread.found.filter(|it| it.is_directory && Some(it.dentry) == victim).map(|it| it.file)
    }

    /// Must see the answer to every request, and may turn it into an error.
    pub fn check_answer(&mut self, unique: u64, tid: u32, answer: &mut Answer) {
        let Some(dentry) = self.asked.remove(&unique) else { return };
        let mut found = None;
        if let Ok(Reply::Found(file, inode)) = *answer {
            let (is_directory, changed) = (inode.kind == Kind::Directory, inode.ctime);
            let source = self.thread(tid).filter(|it| it.is_in_a_row).and_then(|it| it.found);
            // A rename changes the time of a file, so two links with one time were both there at once.
            if source.is_some_and(|it| {
                (it.file == file && it.dentry != dentry)
                    && (is_directory || inode.links < 2 || it.changed != changed)
            }) {
                // The source is kept, since the kernel asks again if this was a revalidation.
                *answer = Err(Errno::ESTALE);
                return;
            }
            found = Some(Found { dentry, file, is_directory, changed });
        }
        if self.threads.len() == THREADS_MAX {
            self.older = std::mem::take(&mut self.threads);
        }
        self.threads.insert(tid, Thread { found, is_in_a_row: true });
    }
}
