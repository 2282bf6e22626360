//! Lets a lookup succeed although another machine has moved the directory that it finds.
//!
//! The kernel keeps one dentry for each directory. If a lookup finds the directory under another
//! parent, the kernel must move that dentry, and only *tries* for the locks that this needs. If anyone
//! holds them, even the caller, the lookup fails with `ESTALE`, and the kernel repeats the whole system
//! call, but only once.
//!
//! So the first *attempt* gets the directory's own node id, and moves the dentry if it can. The repeated
//! call gets a *substitute*: a new node id for the same directory, which has no dentry to move. The
//! next call makes another attempt. Once one succeeds, processes that were already inside the directory
//! see its new parent as `..`, which they never would if the substitute stayed.
//!
//! The kernel does not say whether an attempt has failed, or whether a lookup only revalidates a
//! dentry. A thread's next request shows enough:
//!
//! - After a successful lookup, it nearly always names the node that was found.
//! - After a revalidation that found another node id, it is the same lookup again. Every other lookup
//!   follows a request for its parent's attributes. So a substitute that is answered like that shows
//!   that the attempt had succeeded.
//!
//! A wrong guess costs a lookup, leaves the `ESTALE`, or gives a substitute needlessly. That matters to
//! a process that keeps it, since the kernel has a path and a table of locks for each node id. But every
//! node id always means the right directory.
//!
//! The kernel also raises inotify events by node id. So no watch may be added by way of a substitute, and a
//! change that comes through one gives its directory a rescan. For that, a file that is found in a
//! substitute is followed as a directory is.

use std::fs::{self, File};
use std::hash::BuildHasher;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{Answer, Errno, FileId, InodeId, Instant, Kind, Reply, VolumeId};
use rustc_hash::{FxBuildHasher, FxHashMap};
use zerocopy::{FromBytes, IntoBytes};

use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::exports::Dots;

/// A file in the runtime directory, from which the next daemon learns what the kernel has cached.
const TABLE: &str = "directories";
/// An entry of that file: a node id, its directory, its parent, and the last parent that was certain.
type Record = [u64; 4];

/// Another such file, with the attempts whose threads may yet need a substitute. An entry is a thread, a directory
/// and a parent, and its place follows from the thread. One that is overwritten only leaves the `ESTALE`.
const ATTEMPTS: &str = "attempts";
type AttemptRecord = [u64; 3];

/// A substitute's id is this, its directory's volume, and a serial number.
const SUBSTITUTE: u64 = FileId { volume: VolumeId::RESERVED, inode: InodeId(1 << 43) }.number();
const SERIAL_BITS: u32 = 23;

/// Further directories are not followed. The kernel needs over 4 GiB to cache as many.
const NODES_MAX: usize = 1 << 22;
/// Beyond this many threads, or attempts, all are forgotten.
const RECENT_MAX: usize = 1 << 14;
/// How far up a directory's ancestors are followed.
const DEPTH_MAX: usize = 2048;
/// How long the repetition of a system call may go on, as far as other directories than the one that
/// caused it are concerned.
const REPEAT_MAX: Duration = Duration::from_secs(1);

/// The directories that the kernel has cached, and where it believes them to be.
#[derive(Debug, Default)]
pub struct Directories {
    nodes: FxHashMap<u64, Node>,
    /// The substitute for a directory under a parent.
    substitutes: FxHashMap<(u64, u64), u64>,
    serial: u64,
    /// How many requests there have been.
    requests: u64,
    threads: FxHashMap<u32, Thread>,
    /// The attempts at names where the kernel has been given nothing else since.
    attempts: FxHashMap<Dentry, Attempt>,
    /// The unanswered requests that can give a directory a dentry.
    asked: FxHashMap<u64, Dentry>,
    /// Those that create and open a file in a substitute, with that substitute.
    creating: FxHashMap<u64, u64>,
    /// The unanswered changes whose events the kernel will raise on substitutes, with their directories.
    changing: FxHashMap<u64, Vec<FileId>>,
    /// The directories that have had such a change.
    unreported: Vec<FileId>,
    table: Option<File>,
    attempts_table: Option<File>,
    free_slots: Vec<usize>,
}

#[derive(Debug)]
struct Node {
    /// The directory's own node id.
    dir: u64,
    parent: u64,
    /// The last parent that was certain.
    former: u64,
    /// How often the kernel has been given it, less what it has forgotten.
    lookups: u64,
    slot: usize,
}

/// A parent's node id, and the hash of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Dentry(u64, u64);

/// The attempts to move one directory to one name.
#[derive(Debug)]
struct Attempt {
    dir: u64,
    /// The thread that has made them, unless several have.
    only_by: Option<u32>,
    /// The number of the request that showed that one had ended. Since then the name has had either
    /// this directory's dentry, or its substitute's, or none.
    ended: Option<u64>,
}

/// A reply that named a directory.
#[derive(Clone, Copy, Debug)]
struct Given {
    dentry: Dentry,
    node: u64,
    dir: u64,
    is_attempt: bool,
}

#[derive(Debug, Default)]
struct Thread {
    /// The numbers of its last two requests.
    requests: [u64; 2],
    /// The reply to its last request, if that named a directory.
    last: Option<Given>,
    /// The last two that did, which are a rename's source and target.
    recent: [Option<Given>; 2],
    /// Its latest attempts, each as a directory and a parent.
    attempts: [(u64, u64); 4],
    /// The directories that it has found most recently, and under which names.
    walked: [Option<(Dentry, u64)>; 8],
    repeating: Option<Repeating>,
    /// The nodes that its rename will move, each with its new parent.
    moves: [Option<(u64, u64)>; 2],
}

/// A system call that the kernel may be repeating.
#[derive(Clone, Copy, Debug)]
struct Repeating {
    /// The directory whose attempt seems to have failed.
    cause: u64,
    until: Instant,
    /// Whether it has come back to the names of its first try. Until then, it may be another call.
    is_certain: bool,
}

impl Thread {
    /// Notes that a lookup has found `dir`. Returns whether it may be part of a system call's last try.
    fn walk(&mut self, dentry: Dentry, dir: u64, must_move: bool) -> bool {
        let before = self.walked.iter().flatten().find(|it| it.0 == dentry).map(|it| it.1);
        self.walked.rotate_right(1);
        self.walked[0] = Some((dentry, dir));
        let Some(repeating) = &mut self.repeating else { return false };
        // If things have moved between the tries, the rest of the path leads through other names.
        repeating.is_certain |=
            before.is_some_and(|it| it != dir || (it == repeating.cause && !must_move));
        (repeating.is_certain || before.is_some()) && now() < repeating.until
    }
}

/// Forgets the directories and the refused opens of an earlier mount.
pub fn discard_mount_state(runtime_dir: &Path) -> io::Result<()> {
    [TABLE, ATTEMPTS, crate::refused_opens::LIST].into_iter().try_for_each(|name| {
        match fs::remove_file(runtime_dir.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    })
}

/// A file in the volume of `node`, for one who has no [`Directories`].
pub const fn in_same_volume(node: u64) -> FileId {
    if is_substitute(node) {
        FileId::root_of(VolumeId(((node & !SUBSTITUTE) >> SERIAL_BITS) as u32))
    } else {
        FileId::from_number(node)
    }
}

pub const fn is_substitute(node: u64) -> bool {
    node & SUBSTITUTE == SUBSTITUTE
}

impl Directories {
    /// Takes over from the last daemon, and keeps a table for the next.
    pub fn open(runtime_dir: &Path) -> io::Result<Self> {
        let [path, attempts] = [TABLE, ATTEMPTS].map(|it| runtime_dir.join(it));
        let open =
            |it| File::options().write(true).create(true).truncate(false).mode(0o600).open(it);
        let (table, attempts_table) = (Some(open(&path)?), Some(open(&attempts)?));
        // The kernel may still use a substitute that could not be recorded, so its id is not used again.
        let mut this = Self { table, attempts_table, serial: now().0 >> 10, ..Self::default() };
        for (slot, record) in fs::read(&path)?.chunks_exact(size_of::<Record>()).enumerate() {
            let [node, dir, parent, former] = Record::read_from_bytes(record).expect("it is whole");
            let known = Node { dir, parent, former, lookups: 1, slot };
            if node == 0 {
                this.free_slots.push(slot);
            } else if let Some(twice) = this.nodes.insert(node, known) {
                this.free_slots.push(twice.slot);
            } else if node != dir {
                this.substitutes.insert((dir, parent), node);
            }
        }
        for record in fs::read(&attempts)?.chunks_exact(size_of::<AttemptRecord>()) {
            let [tid, dir, parent] = AttemptRecord::read_from_bytes(record).expect("it is whole");
            if this.nodes.get(&dir).is_some_and(|it| it.parent == parent && it.former != parent) {
                this.threads.entry(tid as u32).or_default().attempts[3] = (dir, parent);
            }
        }
        Ok(this)
    }

    /// The file that a node id stands for.
    pub fn resolve(&self, node: u64) -> Result<FileId, Errno> {
        let number =
            if is_substitute(node) { self.nodes.get(&node).map(|it| it.dir) } else { Some(node) };
        number.map(FileId::from_number).ok_or(Errno::ESTALE)
    }

    /// Must see every request, in order.
    pub fn note_request(&mut self, header: &abi::InHeader, mut args: Arguments) {
        let mut dentries = [None; 2];
        match header.opcode {
            opcode::FORGET => return self.forget(header.node, args.take().unwrap_or(0)),
            opcode::BATCH_FORGET => {
                _ = args.take::<u64>();
                while let Ok([node, lookups]) = args.take::<[u64; 2]>() {
                    self.forget(node, lookups);
                }
                return;
            }
            // No thread waits for these.
            opcode::INTERRUPT | opcode::RELEASE | opcode::RELEASEDIR => return,
            opcode::LOOKUP | opcode::MKDIR => {
                if header.opcode == opcode::MKDIR {
                    _ = args.take::<abi::MkdirIn>();
                }
                dentries[0] = dentry(header.node, &mut args);
                self.asked.extend(dentries[0].map(|it| (header.unique, it)));
            }
            opcode::RENAME | opcode::RENAME2 => {
                dentries = renamed(header, args);
                dentries.iter().flatten().for_each(|it| _ = self.attempts.remove(it));
            }
            opcode::CREATE if is_substitute(header.node) => {
                self.creating.insert(header.unique, header.node);
            }
            _ => {}
        }
        self.note_change(header, dentries[1]);
        let Some(mut thread) = self.threads.remove(&header.pid) else { return };
        self.requests += 1;
        match thread.last.take() {
            Some(last) if header.opcode == opcode::LOOKUP && dentries[0] == Some(last.dentry) => {
                self.note_revalidated(header.pid, &mut thread, last);
            }
            Some(last) => {
                self.note_looked_up(&mut thread, last, header.node);
                if last.node != last.dir || last.is_attempt && header.node == last.node {
                    self.store_attempt(header.pid, (0, 0));
                }
            }
            None => {}
        }
        thread.requests = [thread.requests[1], self.requests];
        if !matches!(header.opcode, opcode::LOOKUP | opcode::GETATTR | opcode::READLINK) {
            thread.repeating = None;
        }
        // The target moves in an exchange, and otherwise ceases to exist.
        thread.moves = thread.recent.map(|given| match (given?, dentries) {
            (given, [Some(from), Some(to)]) if given.dentry == from => Some((given.node, to.0)),
            (given, [Some(from), Some(to)]) if given.dentry == to => Some((given.node, from.0)),
            _ => None,
        });
        self.threads.insert(header.pid, thread);
    }

    /// Notes the substitutes on which the kernel will raise a request's events.
    fn note_change(&mut self, header: &abi::InHeader, new_name: Option<Dentry>) {
        use opcode::{
            CREATE, FALLOCATE, LINK, MKDIR, MKNOD, REMOVEXATTR, RENAME, RENAME2, RMDIR, SETATTR,
            SETXATTR, SYMLINK, UNLINK, WRITE,
        };
        let other = match header.opcode {
            _ if crate::inotify::is_echo(header) => return,
            CREATE | MKNOD | MKDIR | SYMLINK | LINK | UNLINK | RMDIR => None,
            RENAME | RENAME2 => new_name.map(|it| it.0),
            WRITE | SETATTR | FALLOCATE | SETXATTR | REMOVEXATTR => {
                self.nodes.get(&header.node).map(|it| it.parent)
            }
            _ => return,
        };
        let substitutes = other.into_iter().chain([header.node]).filter(|&it| is_substitute(it));
        let dirs: Vec<_> = substitutes.flat_map(|it| self.resolve(it)).collect();
        self.changing.extend((!dirs.is_empty()).then_some((header.unique, dirs)));
    }

    /// Notes that a rename may take a file's dentry to `new_name`.
    pub fn note_moving_file(&mut self, file: FileId, Dentry(parent, _): Dentry) {
        if is_substitute(parent) {
            self.count(file.number(), file.number(), parent);
            // The kernel has not been given the file again.
            self.nodes.entry(file.number()).and_modify(|it| it.lookups -= 1);
        }
    }

    /// The next directory whose watches have missed a change.
    pub fn pop_unreported(&mut self) -> Option<FileId> {
        self.unreported.pop()
    }

    /// The kernel had a dentry with another node id than it was `given`, and has dropped it.
    fn note_revalidated(&mut self, tid: u32, thread: &mut Thread, given: Given) {
        let Given { dentry: Dentry(parent, _), node, dir, .. } = given;
        thread.recent = [None, thread.recent[0]];
        // The thread found that dentry at some time after the request before its lookup.
        if node != dir
            && let Some(&Attempt { dir: tried, only_by, ended: Some(ended) }) =
                self.attempts.get(&given.dentry)
            && tried == dir
            && ended <= thread.requests[0]
            && self.nodes.get(&dir).is_some_and(|it| it.parent == parent)
        {
            self.attempts.remove(&given.dentry);
            self.settle(dir, parent);
            thread.repeating.take_if(|it| it.cause == dir && only_by == Some(tid));
        }
    }

    /// The kernel has done what it could with `given`, and the thread's next request names `next`.
    fn note_looked_up(&mut self, thread: &mut Thread, given: Given, next: u64) {
        let Given { dentry: Dentry(parent, _), node, dir, is_attempt } = given;
        let mut has_failed = false;
        if is_attempt {
            thread.attempts.rotate_left(1);
            thread.attempts[3] = (dir, parent);
            has_failed = next != node;
            if let Some(attempt) = self.attempts.get_mut(&given.dentry).filter(|it| it.dir == dir) {
                attempt.ended.get_or_insert(self.requests);
            }
            // This attempt may have come late, and undone another.
            if let Some(known) = self.nodes.get_mut(&dir)
                && known.parent != parent
                && known.former == known.parent
            {
                known.former = parent;
                self.store(dir);
            }
        } else if node != dir {
            for attempt in thread.attempts.iter_mut().filter(|it| **it == (dir, parent)) {
                (*attempt, has_failed) = ((0, 0), true);
            }
        }
        let is_substitute = node != dir;
        if has_failed {
            let (until, is_certain) = (now() + REPEAT_MAX, is_substitute);
            thread.repeating = Some(Repeating { cause: dir, until, is_certain });
        } else if let Some(repeating) = &mut thread.repeating {
            repeating.is_certain |= is_substitute;
        }
    }

    /// The name that an unanswered lookup or `mkdir` is about.
    pub fn asked(&self, unique: u64) -> Option<Dentry> {
        self.asked.get(&unique).copied()
    }

    /// Must see the answer to every request. Returns the node id to reply with, if the answer gives a
    /// directory a dentry.
    pub fn note_answer(&mut self, unique: u64, tid: u32, answer: &Answer) -> Option<u64> {
        let dentry = self.asked.remove(&unique);
        self.unreported
            .extend(self.changing.remove(&unique).filter(|_| answer.is_ok()).into_iter().flatten());
        if let Some(parent) = self.creating.remove(&unique).or(dentry.map(|it| it.0))
            && let Ok(Reply::Found(file, inode)) = answer
            && inode.kind != Kind::Directory
        {
            // Its dentry in a substitute stays while it is open, whatever other one it gets.
            let known = self.nodes.get(&file.number()).map(|it| it.parent);
            if let Some(substitute) = Some(parent).filter(|&it| is_substitute(it)).or(known) {
                self.count(file.number(), file.number(), substitute);
            }
        }
        if let (Some(dentry), Ok(Reply::Found(file, _))) = (dentry, answer)
            && self.attempts.get(&dentry).is_some_and(|it| it.dir != file.number())
        {
            self.attempts.remove(&dentry);
        }
        // What the thread found under this name before has no part in a rename of the name.
        if let (Some(dentry), Some(thread)) = (dentry, self.threads.get_mut(&tid)) {
            thread.recent.iter_mut().for_each(|it| _ = it.take_if(|it| it.dentry == dentry));
        }
        let (dentry, dir) = match (dentry, answer) {
            (Some(dentry), Ok(Reply::Found(file, inode)))
                if inode.kind == Kind::Directory && file.volume != VolumeId::RESERVED =>
            {
                (dentry, file.number())
            }
            (None, Ok(_)) => {
                let moves = std::mem::take(&mut self.threads.get_mut(&tid)?.moves);
                moves.into_iter().flatten().for_each(|(node, parent)| self.settle(node, parent));
                return None;
            }
            _ => return None,
        };
        let parent = dentry.0;
        let mut thread = self.threads.remove(&tid).unwrap_or_default();
        let must_move =
            self.nodes.get(&dir).is_some_and(|it| [it.parent, it.former] != [parent; 2]);
        let was_tried = self.nodes.get(&dir).is_some_and(|it| it.parent == parent);
        let is_repeating = thread.walk(dentry, dir, must_move);
        let needs_substitute = must_move
            && ((was_tried && thread.attempts.contains(&(dir, parent)))
                || is_repeating
                // The kernel would give `ELOOP`, and not repeat the call.
                || self.may_be_above(dir, parent));
        let node = if needs_substitute { self.substitute(dir, parent) } else { dir };
        self.count(node, dir, parent);

        let given = Given { dentry, node, dir, is_attempt: must_move && node == dir };
        (thread.last, thread.recent) = (Some(given), [thread.recent[1], Some(given)]);
        if self.threads.len() == RECENT_MAX {
            self.threads.clear();
        }
        if self.attempts.len() == RECENT_MAX {
            self.attempts.clear();
        }
        if given.is_attempt {
            self.store_attempt(tid, (dir, parent));
            let first = Attempt { dir, only_by: Some(tid), ended: None };
            self.attempts.entry(dentry).or_insert(first).only_by.take_if(|it| *it != tid);
        }
        self.threads.insert(tid, thread);
        Some(node)
    }

    /// Whether the kernel may have `dir` among the ancestors of `node`.
    pub fn may_be_above(&self, dir: u64, node: u64) -> bool {
        let steps: [fn(&Node) -> u64; 2] = [|it| it.parent, |it| it.former];
        steps.into_iter().any(|step| {
            let ancestors = std::iter::successors(Some(node), |it| self.nodes.get(it).map(step));
            ancestors.take(DEPTH_MAX).any(|it| it == dir)
        })
    }

    /// A node id for `dir` that has no dentry under any other parent, or its own if there is no room.
    fn substitute(&mut self, dir: u64, parent: u64) -> u64 {
        if let Some(&node) = self.substitutes.get(&(dir, parent)) {
            return node;
        }
        let volume = u64::from(FileId::from_number(dir).volume.0);
        while self.nodes.len() < NODES_MAX {
            self.serial = (self.serial + 1) % (1 << SERIAL_BITS);
            let node = SUBSTITUTE | volume << SERIAL_BITS | self.serial;
            if !self.nodes.contains_key(&node) {
                self.substitutes.insert((dir, parent), node);
                return node;
            }
        }
        dir
    }

    /// Notes that the kernel is being given `node` under `parent`.
    fn count(&mut self, node: u64, dir: u64, parent: u64) {
        let len = self.nodes.len();
        match self.nodes.get_mut(&node) {
            Some(known) => {
                known.lookups += 1;
                if known.parent == parent {
                    return;
                }
                // It may have left its former parent, so to be back there is not certain either.
                known.former = if known.former == parent { known.parent } else { known.former };
                known.parent = parent;
            }
            None if len < NODES_MAX => {
                let slot = self.free_slots.pop().unwrap_or(len);
                let known = Node { dir, parent, former: parent, lookups: 1, slot };
                self.nodes.insert(node, known);
            }
            None => return,
        }
        self.store(node);
    }

    /// Notes that the dentry of `node` is certainly under `parent`.
    fn settle(&mut self, node: u64, parent: u64) {
        let Some(known) = self.nodes.get_mut(&node) else { return };
        let left = (known.dir, known.parent);
        (known.parent, known.former) = (parent, parent);
        if self.substitutes.get(&left) == Some(&node) {
            self.substitutes.remove(&left);
            self.substitutes.insert((known.dir, parent), node);
        }
        self.store(node);
    }

    /// Notes that the kernel has forgotten so many lookups of `node`, or was not given them after all.
    pub fn forget(&mut self, node: u64, lookups: u64) {
        let Some(known) = self.nodes.get_mut(&node) else { return };
        known.lookups = known.lookups.saturating_sub(lookups);
        if known.lookups == 0 {
            let Node { dir, parent, slot, .. } = *known;
            self.nodes.remove(&node);
            if self.substitutes.get(&(dir, parent)) == Some(&node) {
                self.substitutes.remove(&(dir, parent));
            }
            self.free_slots.push(slot);
            self.write(slot, Record::default());
        }
    }

    fn store(&self, node: u64) {
        let Node { dir, parent, former, slot, .. } = self.nodes[&node];
        self.write(slot, [node, dir, parent, former]);
    }

    fn store_attempt(&self, tid: u32, (dir, parent): (u64, u64)) {
        let record: AttemptRecord = [tid.into(), dir, parent];
        let at = tid as usize % RECENT_MAX * size_of::<AttemptRecord>();
        _ = self.attempts_table.as_ref().map(|it| it.write_at(record.as_bytes(), at as u64));
    }

    /// If the file system is full, the next daemon may give `ESTALE` for this directory.
    fn write(&self, slot: usize, record: Record) {
        if let Some(table) = &self.table {
            _ = table.write_at(record.as_bytes(), (slot * size_of::<Record>()) as u64);
        }
    }
}

/// The kernel makes no dentry for `.` or `..`.
pub fn dentry(parent: u64, args: &mut Arguments) -> Option<Dentry> {
    let name = args.string().ok().filter(|name| Dots::named(name).is_none())?;
    Some(Dentry(parent, FxBuildHasher.hash_one(name)))
}

/// The old and the new name in a request for a rename.
pub fn renamed(header: &abi::InHeader, mut args: Arguments) -> [Option<Dentry>; 2] {
    let to_dir = args.take().unwrap_or(0);
    if header.opcode == opcode::RENAME2 {
        _ = args.take::<u64>();
    }
    [dentry(header.node, &mut args), dentry(to_dir, &mut args)]
}
