//! Resolves paths, with one lookup for each component.

use std::future::poll_fn;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Poll;

use bytes::Bytes;
use emberfs_types::{Answer, Errno, FileId, Handle, Inode, InodeId, Kind, Name, Op, Reply, X_OK};

use crate::{Dentries, Directories, Place, Rights};

/// The kernel's limit on the symbolic links in one path.
const LINKS_MAX: u32 = 40;
/// A longer walk is left to the kernel, whose requests do not keep others waiting.
const STEPS_MAX: u32 = 128;
const USUAL_DEPTH: usize = 8;
const STICKY: u16 = 0o1000;

/// Why a walk ends early.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    /// Nothing has been changed, and the process should make the call through the kernel.
    Decline,
    Fail(Errno),
}

impl From<Errno> for Stop {
    /// Only these errors are sure to be the ones that the kernel would give.
    fn from(errno: Errno) -> Self {
        match errno {
            Errno::ENOENT
            | Errno::EEXIST
            | Errno::ENOTEMPTY
            | Errno::ENOTDIR
            | Errno::ENOSPC
            | Errno::EIO => Self::Fail(errno),
            _ => Self::Decline,
        }
    }
}

pub const fn decline_unless(condition: bool) -> Result<(), Stop> {
    if condition { Ok(()) } else { Err(Stop::Decline) }
}

pub fn found(reply: Reply) -> (FileId, Inode) {
    match reply {
        Reply::Found(file, inode) => (file, inode),
        other => unreachable!("the engine gave {other:?} in place of a file"),
    }
}

/// A file that a walk has reached. Attributes that it did not see are fetched only if they matter.
#[derive(Clone, Copy)]
pub struct Reached {
    pub file: FileId,
    inode: Option<Inode>,
}

impl Reached {
    pub const fn start(file: FileId) -> Self {
        Self { file, inode: None }
    }
}

/// Makes calls on behalf of one process.
pub struct Walker {
    pub rights: Rights,
    pub directories: Arc<Directories>,
    /// Never contended. The lock only lets a server move between threads.
    state: Mutex<State>,
}

#[derive(Default)]
pub struct State {
    pub dentries: Dentries,
    pub question: Option<(FileId, Option<Handle>, Op)>,
    pub answer: Option<Answer>,
    pub opened: Option<(FileId, Handle)>,
    steps: u32,
}

impl State {
    const fn count_step(&mut self) -> Result<(), Stop> {
        self.steps += 1;
        decline_unless(self.steps <= STEPS_MAX)
    }
}

impl Walker {
    pub fn new(rights: Rights, dentries: Dentries, directories: Arc<Directories>) -> Self {
        Self { rights, directories, state: State { dentries, ..State::default() }.into() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the daemon")
    }

    /// Makes one call to the engine.
    pub async fn ask(&self, file: FileId, op: Op) -> Result<Reply, Stop> {
        self.state().count_step()?;
        Ok(self.call(file, None, op).await?)
    }

    /// Makes a call that does not count against the walk's limit, and gives its answer as it is.
    pub async fn call(&self, file: FileId, handle: Option<Handle>, op: Op) -> Answer {
        self.state().question = Some((file, handle, op));
        poll_fn(|_| self.state().answer.take().map_or(Poll::Pending, Poll::Ready)).await
    }

    /// Makes a call that opens a file as `handle`.
    pub async fn open_with(
        &self,
        file: FileId,
        handle: Handle,
        op: Op,
    ) -> Result<(FileId, Inode), Stop> {
        let (file, inode) = found(self.call(file, Some(handle), op).await?);
        self.state().opened = Some((file, handle));
        Ok((file, inode))
    }

    pub async fn find(&self, file: FileId, op: Op) -> Result<(FileId, Inode), Stop> {
        self.ask(file, op).await.map(found)
    }

    pub async fn inode(&self, reached: Reached) -> Result<Inode, Stop> {
        match reached.inode {
            Some(inode) => Ok(inode),
            None => Ok(self.find(reached.file, Op::GetAttr).await?.1),
        }
    }

    pub async fn target(&self, link: FileId) -> Result<Bytes, Stop> {
        match self.ask(link, Op::Read { offset: 0, len: libc::PATH_MAX as u32 }).await? {
            Reply::Data(target) => Ok(target),
            other => unreachable!("the engine gave {other:?} in place of data"),
        }
    }

    pub fn permits(&self, inode: &Inode, mask: u8) -> bool {
        emberfs_fs::permits(&self.rights.caller, inode, mask)
    }

    async fn search(&self, dir: Reached) -> Result<Inode, Stop> {
        let inode = self.inode(dir).await?;
        decline_unless(inode.kind == Kind::Directory && self.permits(&inode, X_OK))?;
        Ok(inode)
    }

    /// Leaves a bad path to the kernel if that would have refused to search `dir` first.
    pub async fn after_search<T>(&self, dir: Reached, step: Result<T, Stop>) -> Result<T, Stop> {
        if matches!(step, Err(Stop::Fail(Errno::ENOENT | Errno::ENOTDIR | Errno::ENAMETOOLONG))) {
            self.search(dir).await?;
        }
        step
    }

    pub async fn lookup(&self, dir: Reached, name: &Name) -> Result<(FileId, Inode), Stop> {
        self.find(dir.file, Op::Lookup(name.clone())).await
    }

    /// Whether the kernel may want to protect the caller from a file that another user has planted.
    pub async fn is_suspect(&self, dir: Reached, inode: &Inode) -> Result<bool, Stop> {
        Ok(inode.uid != self.rights.caller.uid && self.inode(dir).await?.mode & STICKY != 0)
    }

    /// Walks a whole path. A symbolic link at its end is followed if `follow`.
    pub async fn resolve(
        &self,
        mut at: Reached,
        mut path: Bytes,
        follow: bool,
    ) -> Result<Reached, Stop> {
        let (mut above, mut links, mut walked) = (Vec::with_capacity(USUAL_DEPTH), 0, 0);
        while walked < path.len() {
            let rest = &path[walked..];
            let len = rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len());
            let slash = len < rest.len();
            walked += len + usize::from(slash);
            match &rest[..len] {
                b"" => {}
                b"." => drop(self.search(at).await?),
                b".." => {
                    let dir = self.search(at).await?;
                    // An inode does not say what lies above the top of its volume.
                    let parent = (at.file.inode != InodeId::ROOT && dir.links > 0)
                        .then_some(Reached::start(FileId { inode: dir.parent, ..at.file }));
                    at = above.pop().or(parent).ok_or(Stop::Decline)?;
                }
                name => {
                    let known = self.state().dentries.follow(above.len(), at.file, name);
                    if let Some(dir) = known {
                        above.push(std::mem::replace(&mut at, Reached::start(dir)));
                        continue;
                    }
                    let (file, inode) =
                        self.lookup(at, &Name::try_from(path.slice_ref(name))?).await?;
                    if inode.kind == Kind::Directory {
                        self.state().dentries.extend(above.len(), at.file, name, file);
                        self.directories.note_name(file, name);
                    }
                    if inode.kind == Kind::Symlink && (slash || follow) {
                        links += 1;
                        decline_unless(links <= LINKS_MAX && !self.is_suspect(at, &inode).await?)?;
                        let target = self.target(file).await?;
                        let mut target = &*target;
                        if target.starts_with(b"/") {
                            target = self.inside_mount(target).ok_or(Stop::Decline)?;
                            at = Reached::start(FileId::ROOT);
                            above.clear();
                        }
                        (path, walked) = ([target, &rest[len..]].concat().into(), 0);
                    } else if slash && inode.kind != Kind::Directory {
                        return Err(Stop::Fail(Errno::ENOTDIR));
                    } else {
                        above
                            .push(std::mem::replace(&mut at, Reached { file, inode: Some(inode) }));
                    }
                }
            }
        }
        Ok(at)
    }

    fn inside_mount<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let inside = path.strip_prefix(self.rights.point.as_deref()?)?;
        (inside.is_empty() || inside.starts_with(b"/")).then_some(inside)
    }

    /// Walks to the directory of a path's last component, which must be a plain name.
    pub async fn parent(&self, Place(start, mut path): Place) -> Result<(Reached, Name), Stop> {
        let name =
            path.split_off(path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1));
        let name = Name::try_from(name)?;
        Ok((self.resolve(Reached::start(start), path, true).await?, name))
    }
}
