//! What each thread's last lookup found, which the kernel relies on in `rmdir` and `rename`.
//!
//! The kernel looks up the names of such a call while it holds their directories, and assumes that they
//! stay as they were. Another machine can change them all the same, which misleads the kernel in two ways:
//!
//! - If the call succeeds, the kernel marks the directory that it had found as removed, and nothing undoes
//!   that. So the call names that directory as its [premise](emberfs_types::Premise).
//! - If a rename's source and target are one file, the kernel succeeds without a request. They also seem
//!   so if another machine has made the same rename between the two lookups. The second then finds nothing,
//!   so that the kernel asks the primary. An exchange needs a target, and gets `ESTALE`, upon which the kernel
//!   starts again. Only a rename makes two lookups in a row, since every
//!   step of a path begins with a request for its directory's attributes.
//!
//! No series of lookups can show that two names were links of one file at once. So the primary is asked for
//! both in one call.
//!
//! The kernel also discards the count of links in a reply if it has taken another since the request. So if a file
//! gains a link after an `unlink` has found only one, the kernel may take its count to 0, and fail a `link`
//! without a request. Such an `unlink` gets `ESTALE` once, upon which the kernel repeats its lookup.

use emberfs_types::{
    Answer, Call, Errno, FileId, Kind, Name, Op, RenameMode, Reply, Timestamp, VolumeId,
};
use rustc_hash::FxHashMap;

use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::directories::{Dentry, dentry, in_same_volume};
use crate::page_cache::is_moving;

/// Once this many threads are known, those that have made no lookup since the last such time are forgotten.
const THREADS_MAX: usize = 1 << 14;

#[derive(Debug, Default)]
pub struct Lookups {
    /// The unanswered lookups, by request.
    asked: FxHashMap<u64, Asked>,
    threads: FxHashMap<u32, Thread>,
    older: FxHashMap<u32, Thread>,
    /// How many lookups have found a file.
    finds: u64,
    /// The files that were lately found with several links, each with the number of that find.
    linked: FxHashMap<FileId, u64>,
}

#[derive(Debug)]
struct Asked {
    dentry: Dentry,
    call: Option<Call>,
    /// The file of the first answer, while the primary is being asked to find it under the source's name too.
    confirming: Option<FileId>,
}

#[derive(Debug, Default)]
struct Thread {
    /// Its last lookup that had an answer, if that found a file.
    found: Option<Found>,
    /// It has made no request since then but lookups.
    is_in_a_row: bool,
    /// The file that the first of those lookups found, unless that is a directory. It is a rename's source.
    first_file: Option<FileId>,
    /// Its last `unlink` was refused. The kernel repeats a call only once.
    is_repeating_unlink: bool,
}

#[derive(Debug)]
struct Found {
    dentry: Dentry,
    file: FileId,
    is_directory: bool,
    changed: Timestamp,
    links: u32,
    number: u64,
    /// Its directory and its name, unless it is a directory.
    link: Option<(FileId, Name)>,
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
                let dentry = dentry(header.node, &mut args)?;
                self.asked.insert(header.unique, Asked { dentry, call: None, confirming: None });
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
        let found = thread.found.as_ref();
        found.filter(|it| it.is_directory && Some(it.dentry) == victim).map(|it| it.file)
    }

    /// Refuses an `unlink` whose lookup found one link, if a later lookup has found more.
    pub fn check_unlink(&mut self, tid: u32) -> Result<(), Errno> {
        let found = self.thread(tid).and_then(|it| it.found.as_ref()).filter(|it| it.links == 1);
        let found = found.map(|it| (it.file, it.number));
        let is_outdated =
            found.is_some_and(|(file, number)| self.linked.get(&file) > Some(&number));
        let Some(thread) = self.thread(tid) else { return Ok(()) };
        thread.is_repeating_unlink = is_outdated && !thread.is_repeating_unlink;
        if thread.is_repeating_unlink { Err(Errno::ESTALE) } else { Ok(()) }
    }

    /// If a thread's call removes a link, gives its file and how many links that had.
    pub fn removed_link(&mut self, tid: u32, call: &Call) -> Option<(FileId, u32)> {
        let (dir, name) = match &call.op {
            Op::Remove { name, directory: false } => (call.file, name),
            Op::Rename { to_dir, to_name, mode: RenameMode::Replace, .. } => {
                (FileId { inode: *to_dir, ..call.file }, to_name)
            }
            _ => return None,
        };
        let found = self.thread(tid)?.found.as_ref()?;
        found.link.as_ref().filter(|it| it.0 == dir && it.1 == *name)?;
        Some((found.file, found.links))
    }

    /// The file that a thread's rename moves, unless that is a directory.
    pub fn moved_file(&mut self, tid: u32) -> Option<FileId> {
        self.thread(tid)?.first_file
    }

    /// Must see the call that a request has become.
    pub fn note_call(&mut self, unique: u64, call: &Call) {
        if let Some(asked) = self.asked.get_mut(&unique) {
            asked.call = Some(call.clone());
        }
    }

    /// The source of a thread's rename, if a lookup of its target has found the same file.
    fn same_source(&mut self, tid: u32, target: Dentry, file: FileId) -> Option<&Found> {
        let source = self.thread(tid).filter(|it| it.is_in_a_row)?.found.as_ref();
        source.filter(|it| it.file == file && it.dentry != target)
    }

    /// Gives a further call, if that must decide whether a rename's source and target are links of one file.
    pub fn confirm(&mut self, unique: u64, tid: u32, answer: &mut Answer) -> Option<Call> {
        let asked = self.asked.get_mut(&unique)?;
        let (None, &Ok(Reply::Found(file, _))) = (asked.confirming, &*answer) else {
            return None;
        };
        let target = asked.dentry;
        let (dir, other_name) =
            self.same_source(tid, target, file).filter(|it| it.links >= 2)?.link.clone()?;
        let asked = self.asked.get_mut(&unique)?;
        let call = asked.call.as_ref().filter(|it| it.file.volume == dir.volume)?;
        let Op::Lookup(name) = call.op.clone() else { return None };
        asked.confirming = Some(file);
        Some(Call { op: Op::LookupLink { name, other_dir: dir.inode, other_name }, ..call.clone() })
    }

    /// Must see the answer to every request, and may turn it into an error.
    pub fn check_answer(&mut self, unique: u64, tid: u32, answer: &mut Answer) {
        let Some(Asked { dentry, call, confirming }) = self.asked.remove(&unique) else { return };
        let mut found = None;
        if let Ok(Reply::Found(file, inode)) = *answer {
            let (is_directory, changed) = (inode.kind == Kind::Directory, inode.ctime);
            let has_links = !is_directory && inode.links >= 2;
            let misleads = match confirming {
                Some(source) => source != file,
                // A rename changes the time of a file, unless the last change had the same time.
                None => (self.same_source(tid, dentry, file))
                    .is_some_and(|it| !has_links || it.changed != changed),
            };
            if misleads {
                // The source is kept, since the kernel asks again if this was a revalidation.
                *answer = Err(withhold_target(tid));
                return;
            }
            let link = match call {
                Some(Call { file: dir, op: Op::Lookup(name), .. }) if !is_directory => {
                    Some((dir, name))
                }
                _ => None,
            };
            self.finds += 1;
            let (links, number) = (inode.links, self.finds);
            if self.linked.len() == THREADS_MAX {
                self.linked.retain(|_, it| number - *it < THREADS_MAX as u64 / 2);
            }
            self.linked.extend(has_links.then_some((file, number)));
            found = Some(Found { dentry, file, is_directory, changed, links, number, link });
        } else if confirming.is_some() {
            if *answer == Err(Errno::ESTALE) {
                *answer = Err(withhold_target(tid));
            }
            // Here too the source is kept.
            return;
        }
        if self.threads.len() == THREADS_MAX {
            self.older = std::mem::take(&mut self.threads);
        }
        let first_file = self.thread(tid).filter(|it| it.is_in_a_row).and_then(|it| it.first_file);
        let first_file =
            first_file.or(found.as_ref().filter(|it| !it.is_directory).map(|it| it.file));
        let is_repeating_unlink = self.thread(tid).is_some_and(|it| it.is_repeating_unlink);
        self.threads
            .insert(tid, Thread { found, is_in_a_row: true, first_file, is_repeating_unlink });
    }
}

/// The error for a lookup of a rename's target that would mislead the kernel.
fn withhold_target(tid: u32) -> Errno {
    if is_moving(tid) { Errno::ENOENT } else { Errno::ESTALE }
}
