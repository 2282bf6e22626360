//! Walks paths as the kernel would, at a lookup each and no trip back to the process.
//!
//! Any step may have to wait for another node, so a walk is a future. It needs no executor: it is
//! polled once for each answer, and yields only to make its next call.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use emberfs_channel::Outcome;
use emberfs_types::{Answer, Arrival, Call, Errno, FileId, Handle, Inode, Kind, Name, Op, Reply};

use crate::blanks::Sort;
use crate::channel::Ticket;
use crate::trail::Trail;
use crate::witness::Vouched;

/// The kernel's limit on the symbolic links in one path.
const LINKS_MAX: u32 = 40;
/// A walk of more steps than this is the kernel's, which takes turns with others.
const STEPS_MAX: u32 = 128;
pub const STICKY: u16 = 0o1000;

/// How a call on a path ends.
pub enum Conclusion {
    Outcome(Outcome),
    Data(Bytes),
    /// A file that is the kernel's to open.
    Ticket(Ticket),
    /// A file that a blank could stand for. If it has a handle, the engine has opened it for one.
    Plain(Ticket, Sort, Option<Handle>),
}

/// Why it ends early.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stop {
    /// Nothing has been changed, and the kernel is to decide.
    Decline,
    Fail(Errno),
}

impl From<Errno> for Stop {
    /// Only these errors are sure to be the ones that the kernel would give.
    fn from(errno: Errno) -> Self {
        match errno {
            Errno::ENOENT | Errno::EEXIST | Errno::ENOTDIR | Errno::ENOSPC | Errno::EIO => {
                Self::Fail(errno)
            }
            _ => Self::Decline,
        }
    }
}

pub const fn decline_unless(condition: bool) -> Result<(), Stop> {
    if condition { Ok(()) } else { Err(Stop::Decline) }
}

/// What a job needs next.
pub enum Progress {
    Ask(Call),
    Done(Conclusion),
}

/// A call on a path that is under way.
pub struct Job {
    future: Pin<Box<dyn Future<Output = Result<Conclusion, Stop>>>>,
    walker: Rc<Walker>,
}

impl Job {
    pub fn new<F>(vouched: Vouched, trail: Trail, run: impl FnOnce(Rc<Walker>) -> F) -> Self
    where
        F: Future<Output = Result<Conclusion, Stop>> + 'static,
    {
        let (question, answer, steps) = Default::default();
        let walker = Rc::new(Walker { vouched, trail: trail.into(), question, answer, steps });
        Self { future: Box::pin(run(walker.clone())), walker }
    }

    /// Ends the job, and gives back its trail.
    pub fn trail(self) -> Trail {
        self.walker.trail.take()
    }

    /// Starts the job, or gives it the answer to its last call.
    pub fn advance(&mut self, answer: Option<Answer>) -> Progress {
        self.walker.answer.set(answer);
        let outcome = match self.future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(conclusion)) => return Progress::Done(conclusion),
            Poll::Ready(Err(Stop::Decline)) => Outcome::Declined,
            Poll::Ready(Err(Stop::Fail(errno))) => Outcome::Failed(errno),
            Poll::Pending => {
                let (file, handle, op) =
                    self.walker.question.take().expect("a job yields only to ask");
                let caller = self.walker.vouched.caller.clone();
                return Progress::Ask(Call { caller, file, handle, op, arrival: Arrival::Waiting });
            }
        };
        Progress::Done(Conclusion::Outcome(outcome))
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
    pub vouched: Vouched,
    trail: RefCell<Trail>,
    question: Cell<Option<(FileId, Option<Handle>, Op)>>,
    answer: Cell<Option<Answer>>,
    steps: Cell<u32>,
}

impl Walker {
    /// A change must be a job's last call, as a job that has made one cannot decline.
    pub async fn ask(&self, file: FileId, op: Op) -> Result<Reply, Stop> {
        self.ask_through(file, None, op).await
    }

    pub async fn ask_through(
        &self,
        file: FileId,
        handle: Option<Handle>,
        op: Op,
    ) -> Result<Reply, Stop> {
        self.steps.update(|steps| steps + 1);
        decline_unless(self.steps.get() <= STEPS_MAX)?;
        self.question.set(Some((file, handle, op)));
        Ok(poll_fn(|_| self.answer.take().map_or(Poll::Pending, Poll::Ready)).await?)
    }

    pub async fn find(&self, file: FileId, op: Op) -> Result<(FileId, Inode), Stop> {
        match self.ask(file, op).await? {
            Reply::Found(file, inode) => Ok((file, inode)),
            other => unreachable!("the engine gave {other:?} in place of a file"),
        }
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
        emberfs_fs::permits(&self.vouched.caller, inode, mask)
    }

    async fn search(&self, dir: Reached) -> Result<Inode, Stop> {
        let inode = self.inode(dir).await?;
        decline_unless(inode.kind == Kind::Directory && self.permits(&inode, libc::X_OK as u8))?;
        Ok(inode)
    }

    pub async fn lookup(&self, dir: Reached, name: &Name) -> Result<(FileId, Inode), Stop> {
        let (file, inode) = self.find(dir.file, Op::Lookup(name.clone())).await?;
        // A junction is crossed by the map alone, which knows no modes.
        if file.volume != dir.file.volume && self.vouched.caller.uid != 0 {
            self.search(dir).await?;
        }
        Ok((file, inode))
    }

    /// Whether the kernel may want to protect the caller from a file that another user has planted.
    pub async fn is_suspect(&self, dir: Reached, inode: &Inode) -> Result<bool, Stop> {
        Ok(inode.uid != self.vouched.caller.uid && self.inode(dir).await?.mode & STICKY != 0)
    }

    /// Walks a whole path. A symbolic link at its end is followed if `follow`.
    pub async fn resolve(
        &self,
        mut at: Reached,
        mut rest: Bytes,
        follow: bool,
    ) -> Result<Reached, Stop> {
        let (mut above, mut links) = (Vec::new(), 0);
        while !rest.is_empty() {
            let len = rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len());
            let component = rest.split_to(len);
            let slash = !rest.is_empty();
            rest = rest.slice(usize::from(slash)..);
            match &*component {
                b"" => {}
                b"." => drop(self.search(at).await?),
                b".." => {
                    self.search(at).await?;
                    // Above the start may lie the edge of the mount, or of a chroot.
                    at = above.pop().ok_or(Stop::Decline)?;
                }
                name => {
                    let known = self.trail.borrow().follow(above.len(), at.file, name);
                    if let Some(dir) = known {
                        above.push(std::mem::replace(&mut at, Reached::start(dir)));
                        continue;
                    }
                    let (file, inode) =
                        self.lookup(at, &Name::try_from(component.clone())?).await?;
                    if inode.kind == Kind::Directory {
                        self.trail.borrow_mut().extend(above.len(), at.file, name, file);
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
                        rest = [target, if slash { b"/" } else { b"" }, &rest].concat().into();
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
        let inside = path.strip_prefix(self.vouched.point.as_deref()?)?;
        (inside.is_empty() || inside.starts_with(b"/")).then_some(inside)
    }

    /// Walks to the directory of a path's last component, which must be a plain name.
    pub async fn parent(&self, start: Reached, mut path: Bytes) -> Result<(Reached, Name), Stop> {
        let name =
            path.split_off(path.iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1));
        let name = Name::try_from(name)?;
        Ok((self.resolve(start, path, true).await?, name))
    }
}
