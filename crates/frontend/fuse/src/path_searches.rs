//! Follows the kernel as it seeks a path for a [handle's directory](crate::exports), and keeps it from giving up.
//!
//! For each directory without a path, the kernel asks for its parent, lists that, and looks up the name with the
//! directory's number. It assumes that nothing moves meanwhile, and otherwise says that the directory is gone. So the
//! searching thread is shown the directory in the parent that it had at the first step. If it has left before the
//! listing, it gets a name that says so. The kernel caches no name, so only `getcwd` and its like ever show that one,
//! until a lookup finds the directory.
//!
//! Invariants:
//! - No other call is misled. A search begins with a lookup of `..`, which nothing else sends, and ends at the
//!   thread's first request that is not its next step. Every other call begins with a request for attributes.
//! - Only the first step can show that the handle's directory is gone. Any later error is no proof.

use emberfs_types::{Answer, Call, Entry, Errno, FileId, InodeId, Kind, Name, Op, Reply};
use rustc_hash::FxHashMap;

use crate::abi::{self, opcode};
use crate::exports::Dots;

/// Once this many searches are known, those that may have ended are forgotten.
const SEARCHES_MAX: usize = 1 << 14;

/// The name of a directory that has left its parent during a search.
const MOVED_PREFIX: &str = ".emberfs-moved-";

/// The last search of each thread that has made no other request since.
#[derive(Debug, Default)]
pub struct PathSearches(FxHashMap<u32, Search>);

#[derive(Debug)]
struct Search {
    dir: FileId,
    /// It is the handle's own directory, and not one above that.
    is_first: bool,
    parent: Option<FileId>,
    /// Its name in the listing.
    name: Option<Name>,
    step: Step,
    /// The kernel's id for that step's request.
    unique: u64,
    /// What to ask if the lookup does not find the directory.
    fallback: Option<Call>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Parent,
    Number,
    Open,
    List,
    Permission,
    /// The kernel repeats it if the name had another dentry.
    Lookup,
}

impl Search {
    fn next_step(&self, header: &abi::InHeader) -> Option<Step> {
        use Step::{List, Lookup, Number, Open, Parent, Permission};
        let (node, step) = match (self.step, header.opcode) {
            (Parent, opcode::GETATTR) => (self.dir, Number),
            (Parent | Number, opcode::OPENDIR) => (self.parent?, Open),
            (Open | List, opcode::READDIR) => (self.parent?, List),
            (List, opcode::GETATTR) => (self.parent?, Permission),
            (List | Permission | Lookup, opcode::LOOKUP) => (self.parent?, Lookup),
            _ => return None,
        };
        (header.node == node.number()).then_some(step)
    }
}

impl PathSearches {
    /// Must see every request that has become a call, in order.
    pub fn note_call(&mut self, header: &abi::InHeader, dots: Option<Dots>, call: &Call) {
        let is_for_parent = dots == Some(Dots::Parent);
        if call.op == Op::Release || (self.0.is_empty() && !is_for_parent) {
            return;
        }
        let (last, unique) = (self.0.remove(&header.pid), header.unique);
        if is_for_parent {
            if self.0.len() >= SEARCHES_MAX {
                self.0.retain(|_, it| it.step != Step::Lookup);
            }
            let is_first = last.is_none_or(|it| it.step != Step::Lookup);
            let (dir, step) = (call.file, Step::Parent);
            let search =
                Search { dir, is_first, parent: None, name: None, step, unique, fallback: None };
            self.0.insert(header.pid, search);
        } else if let Some(last) = last
            && let Some(step) = last.next_step(header)
        {
            let is_listed = matches!(&call.op, Op::Lookup(it) if Some(it) == last.name.as_ref());
            let fallback =
                is_listed.then(|| Call { file: last.dir, op: Op::GetAttr, ..call.clone() });
            self.0.insert(header.pid, Search { step, unique, fallback, ..last });
        }
    }

    fn of_request(&mut self, unique: u64, tid: u32) -> Option<&mut Search> {
        self.0.get_mut(&tid).filter(|it| it.unique == unique)
    }

    pub fn is_step(&self, unique: u64, tid: u32) -> bool {
        self.0.get(&tid).is_some_and(|it| it.unique == unique)
    }

    /// Gives the further call that finds the directory, if its name no longer does.
    pub fn follow(&mut self, unique: u64, tid: u32, answer: &Answer) -> Option<Call> {
        let search = self.of_request(unique, tid)?;
        let has_moved = match answer {
            Ok(Reply::Found(file, _)) => *file != search.dir,
            _ => matches!(answer, Err(Errno::ENOENT | Errno::ESTALE)),
        };
        search.fallback.take().filter(|_| has_moved)
    }

    /// Must see every final answer. Returns whether it has added the directory to the end of a listing.
    pub fn amend(&mut self, unique: u64, tid: u32, answer: &mut Answer) -> bool {
        let Some(search) = self.of_request(unique, tid) else { return false };
        match (search.step, answer) {
            (Step::Parent, Ok(Reply::Found(parent, _))) => search.parent = Some(*parent),
            // A volume's top directory never moves.
            (Step::List, Ok(Reply::Listing { entries, .. }))
                if search.dir.inode != InodeId::ROOT =>
            {
                let (inode, has_ended) = (search.dir.inode, entries.is_empty());
                if has_ended {
                    let name = format!("{MOVED_PREFIX}{}", search.dir.number());
                    let name = Name::new(name.as_bytes()).expect("it is a short name");
                    entries.push((name, Entry { inode, kind: Kind::Directory }));
                }
                search.name = entries.iter().find(|it| it.1.inode == inode).map(|it| it.0.clone());
                return has_ended;
            }
            _ => {}
        }
        false
    }

    /// Ends the search that a failed request belongs to. Returns whether there was one, unless the
    /// failure shows that the handle's directory is gone.
    pub fn fail(&mut self, unique: u64, tid: u32, errno: Errno) -> bool {
        let Some(search) = self.of_request(unique, tid) else { return false };
        let is_gone = search.is_first && search.step == Step::Parent && errno == Errno::ESTALE;
        self.0.remove(&tid);
        !is_gone
    }
}
