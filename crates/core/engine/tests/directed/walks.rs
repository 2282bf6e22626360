//! Calls on whole paths, whose steps the primary's own node answers directly.

use std::time::Duration;

use emberfs_types::{
    Arrival, Call, CallId, Caller, Epoch, Errno, FileId, Handle, Lock, LockMode, LockOwner, NodeId,
    Op, ProcessId, Reply, SetAttr,
};
use emberfs_walk::{Conclusion, Dentries, Directories, PathOp, Place, Progress, Rights, Walk};

use crate::rig::{A, B, C, D, Open, Rig, append, write};

const SECOND: Duration = Duration::from_secs(1);

pub fn at(path: &str) -> Place {
    Place(FileId::ROOT, path.to_owned().into())
}

pub fn stat(path: &str) -> PathOp {
    PathOp::Stat { place: at(path), follow: true }
}

pub fn rename(from: &str, to: &str) -> PathOp {
    PathOp::Rename { from: at(from), to: at(to), replace: true }
}

/// A process that uses the library.
pub struct Process {
    node: NodeId,
    pid: u32,
    dentries: Dentries,
    waiting: Option<(Walk, CallId)>,
    opened: Option<(FileId, Handle)>,
    /// How many steps of its last walk were queued.
    pub queued: u32,
}

impl Process {
    pub fn on(node: NodeId, pid: u32) -> Self {
        Self { node, pid, dentries: Dentries::default(), waiting: None, opened: None, queued: 0 }
    }

    fn caller(&self) -> Caller {
        Caller { process: ProcessId { pid: self.pid, started: 0 }, ..Caller::default() }
    }

    /// Begins a call, and gives its conclusion if that comes within `span`.
    pub fn try_for(&mut self, rig: &mut Rig, op: PathOp, span: Duration) -> Option<Conclusion> {
        let rights = Rights { caller: self.caller(), ..Rights::default() };
        let dentries = std::mem::take(&mut self.dentries);
        self.queued = 0;
        self.advance(rig, Walk::new(op, rights, dentries, Directories::new(false).into()), None)
            .or_else(|| self.wait(rig, span))
    }

    pub fn wait(&mut self, rig: &mut Rig, span: Duration) -> Option<Conclusion> {
        let until = rig.now() + span;
        loop {
            if let Some(answer) = rig.answer(self.waiting.as_ref()?.1) {
                let (walk, _) = self.waiting.take()?;
                if let Some(conclusion) = self.advance(rig, walk, Some(answer)) {
                    return Some(conclusion);
                }
            } else if rig.now() < until {
                rig.run(Duration::from_millis(1));
            } else {
                return None;
            }
        }
    }

    pub fn call(&mut self, rig: &mut Rig, op: PathOp) -> Conclusion {
        self.try_for(rig, op, 5 * SECOND).expect("a call hangs")
    }

    pub fn make_directories(&mut self, rig: &mut Rig, paths: &[&str]) {
        for path in paths {
            let made = self.call(rig, PathOp::MakeDirectory { place: at(path), mode: 0o755 });
            assert_eq!(made, Conclusion::Done);
        }
    }

    /// An `open`, with a handle that no other has had.
    pub fn opening(&self, rig: &Rig, path: &str, flags: i32) -> PathOp {
        let handle = Handle(rig.now().0 + u64::from(self.pid));
        PathOp::Open { place: at(path), flags, mode: 0o600, handle }
    }

    pub fn open(&mut self, rig: &mut Rig, path: &str, flags: i32) -> Open {
        rig.run(Duration::from_millis(1));
        let op = self.opening(rig, path, flags);
        assert!(matches!(self.call(rig, op), Conclusion::Opened { .. }));
        self.last_opened()
    }

    pub fn last_opened(&self) -> Open {
        let (file, handle) = self.opened.unwrap();
        Open { node: self.node, pid: self.pid, file, handle }
    }

    fn advance(
        &mut self,
        rig: &mut Rig,
        mut walk: Walk,
        answer: Option<emberfs_types::Answer>,
    ) -> Option<Conclusion> {
        match walk.advance(answer, rig.shortcut(self.node), false) {
            Progress::Ask(call) => {
                self.queued += 1;
                self.waiting = Some((walk, rig.begin_call(self.node, call)));
                None
            }
            Progress::Done(conclusion) => {
                (self.dentries, self.opened) = (walk.take_dentries(), walk.opened());
                Some(conclusion)
            }
        }
    }
}

/// A process on `A` that has made `mail/ada/tmp/1`, which is committed and still open.
pub fn maildir(rig: &mut Rig) -> (Process, Open) {
    let mut owner = Process::on(A, 1000);
    owner.make_directories(rig, &["mail", "mail/ada", "mail/ada/tmp"]);
    let open = owner.open(rig, "mail/ada/tmp/1", libc::O_RDWR | libc::O_CREAT);
    rig.call(open, write("old")).and_then(|_| rig.call(open, Op::Sync)).unwrap();
    rig.run(SECOND);
    (owner, open)
}

#[test]
fn only_a_walks_change_is_queued() {
    let rig = &mut Rig::new();
    maildir(rig);
    let mut process = Process::on(A, 2000);
    process.open(rig, "mail/ada/tmp/1", libc::O_RDWR);
    assert_eq!(process.queued, 0);
    assert_eq!(process.call(rig, rename("mail/ada/tmp/1", "mail/2")), Conclusion::Done);
    assert_eq!(process.queued, 1);
}

#[test]
fn a_walk_hides_anothers_uncommitted_rename() {
    let rig = &mut Rig::new();
    let (mut owner, _) = maildir(rig);
    owner.open(rig, "mail/draft", libc::O_RDWR | libc::O_CREAT);
    rig.run(SECOND);
    rig.hung = vec![B, C];
    assert_eq!(owner.try_for(rig, rename("mail/draft", "mail/sent"), SECOND / 10), None);
    let (mut one, mut other) = (Process::on(A, 2000), Process::on(A, 3000));
    assert_eq!(one.try_for(rig, stat("mail/sent"), SECOND / 10), None);
    assert_eq!(other.try_for(rig, stat("mail/draft"), SECOND / 10), None);
    rig.hung.clear();
    assert!(matches!(one.wait(rig, SECOND), Some(Conclusion::Found(..))));
    assert_eq!(other.wait(rig, SECOND), Some(Conclusion::Failed(Errno::ENOENT)));
}

#[test]
fn a_walk_sees_a_logged_write() {
    let rig = &mut Rig::new();
    let (owner, open) = maildir(rig);
    // The write has returned, and the primary cannot make it yet, since others have used up the journal.
    let (filler, large) = (rig.create(A), &*"x".repeat(60_000).leak());
    rig.digests = false;
    (0..49).for_each(|_| rig.log(filler, append(large)));
    (0..3000).for_each(|_| rig.log(filler, append("x")));
    rig.run(3 * SECOND / 2);
    let (op, arrival) = (write("longer"), Arrival::Logged(Epoch(1)));
    let call =
        Call { caller: owner.caller(), file: open.file, handle: Some(open.handle), op, arrival };
    let logged = rig.begin_call(A, call);
    let mut reader = Process::on(A, 2000);
    assert_eq!(reader.try_for(rig, stat("mail/ada/tmp/1"), SECOND / 20), None);
    assert_eq!(rig.answer(logged), None);
    rig.digests = true;
    assert!(matches!(reader.wait(rig, 3 * SECOND), Some(Conclusion::Found(_, it)) if it.size == 6));
}

#[test]
fn a_fenced_process_gets_no_shortcut() {
    let rig = &mut Rig::new();
    let (mut owner, open) = maildir(rig);
    let (owner_of_lock, mode) = (LockOwner::Flock(open.handle), LockMode::Exclusive);
    let lock = Lock { owner: owner_of_lock, mode, start: 0, end: Lock::END, pid: 0 };
    rig.call(open, Op::Lock { lock, wait: false }).unwrap();
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(8 * SECOND);
    rig.heal();
    rig.run(3 * SECOND);
    rig.hand_over(rig.entry().primary, A);
    let mut stranger = Process::on(A, 2000);
    rig.run(3 * SECOND);
    // Its first call has it inspected for the lost lock.
    stranger.call(rig, stat("mail"));
    stranger.open(rig, "mail/ada/tmp/1", libc::O_RDONLY);
    assert_eq!(stranger.queued, 0);
    assert_eq!(owner.call(rig, stat("mail/ada/tmp/1")), Conclusion::Failed(Errno::EIO));
}

#[test]
fn a_directly_opened_file_outlives_a_remote_unlink() {
    let rig = &mut Rig::new();
    let (_, first) = maildir(rig);
    rig.call(first, Op::Release).unwrap();
    let mut reader = Process::on(A, 2000);
    let open = reader.open(rig, "mail/ada/tmp/1", libc::O_RDONLY);
    assert_eq!(reader.queued, 0);
    let unlink = PathOp::Remove { place: at("mail/ada/tmp/1"), directory: false };
    assert_eq!(Process::on(D, 3000).call(rig, unlink), Conclusion::Done);
    rig.run(15 * SECOND);
    assert_eq!(rig.call(open, Op::Read { offset: 0, len: 9 }), Ok(Reply::Data("old".into())));
    rig.call(open, Op::Release).unwrap();
    rig.run(15 * SECOND);
    assert!(rig.call(open, Op::GetAttr).is_err(), "the file is never reclaimed");
}

#[test]
fn a_walk_follows_no_remembered_directory_that_has_been_renamed() {
    for (mut rig, node) in [(Rig::new(), A), (Rig::new(), D), (Rig::of_guests(), A)] {
        let rig = &mut rig;
        maildir(rig);
        let mut reader = Process::on(node, 2000);
        assert!(matches!(reader.call(rig, stat("mail/ada/tmp/1")), Conclusion::Found(..)));
        let moved = Process::on(C, 3000).call(rig, rename("mail/ada/tmp", "mail/ada/old"));
        assert_eq!(moved, Conclusion::Done);
        assert_eq!(reader.call(rig, stat("mail/ada/tmp/1")), Conclusion::Failed(Errno::ENOENT));
    }
}

#[test]
fn a_chown_that_names_no_owner_only_sets_the_change_time() {
    let rig = &mut Rig::new();
    let (mut owner, _) = maildir(rig);
    let Conclusion::Found(file, mut inode) = owner.call(rig, stat("mail/ada")) else { panic!() };
    rig.date.seconds += 60;
    rig.run(SECOND);
    let change = SetAttr::default();
    let chown = PathOp::SetAttributes { place: at("mail/ada"), change, follow: true };
    assert_eq!(owner.call(rig, chown), Conclusion::Done);
    inode.ctime = rig.date;
    assert_eq!(owner.call(rig, stat("mail/ada")), Conclusion::Found(file, inode));
}
