//! A parent sees its child end in the middle of a change, and releases a lock or uses that file before the node hears of that exit.

use std::sync::Arc;
use std::time::Duration;

use emberfs_types::{
    CallId, Create, Errno, FileId, Kind, Lock, LockMode, LockOwner, Name, NodeId, Op, RenameMode,
    Reply,
};

use crate::exits::run_both;
use crate::rig::{A, B, C, D, Open, Probe, Rig, append, create, write};

const SECOND: Duration = Duration::from_secs(1);
const LOCK_FILE: &str = "dovecot-uidlist.lock";
const CHILD: u32 = 1000;

#[derive(Clone, Copy, Debug)]
enum Release {
    Unlock,
    Downgrade,
    Close,
    UnlinkLockFile,
    ExitWithLockFile,
}
use Release::{Close, Downgrade, ExitWithLockFile, UnlinkLockFile, Unlock};

fn flock(by: Open, mode: LockMode) -> Op {
    let lock = Lock { owner: LockOwner::Flock(by.handle), mode, start: 0, end: Lock::END, pid: 0 };
    Op::Lock { lock, wait: false }
}

fn lock_file() -> Name {
    Name::new(LOCK_FILE.as_bytes()).unwrap()
}

/// A parent that has a lock in one shard, and its child that has a file open in another.
struct Family {
    locks: Rig,
    data: Rig,
    release: Release,
    parent: Open,
    child: Open,
    probe: Arc<Probe>,
}

impl Family {
    fn on(node: NodeId, release: Release) -> Self {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let mut parent = locks.create(node);
        if matches!(release, UnlinkLockFile | ExitWithLockFile) {
            parent = Open { file: FileId::ROOT, handle: locks.new_handle(), ..parent };
            locks.call(parent, create(LOCK_FILE)).unwrap();
        } else {
            locks.call(parent, flock(parent, LockMode::Exclusive)).unwrap();
        }
        data.kernel.set_parent(CHILD, Some(parent.pid));
        let child = Open { pid: CHILD, ..data.create(node) };
        data.call(child, Op::Sync).unwrap();
        let probe = data.use_library(child);
        let mut family = Self { locks, data, release, parent, child, probe };
        // This gets the tag of a lock that the child may have inherited.
        family.data.begin(child, append("first "));
        family.run();
        family
    }

    fn run(&mut self) {
        run_both(&mut self.locks, &mut self.data, SECOND / 2);
    }

    fn release(&mut self) {
        self.begin_release();
        self.run();
    }

    fn begin_release(&mut self) {
        let (locks, parent) = (&mut self.locks, self.parent);
        match self.release {
            Unlock => _ = locks.begin(parent, flock(parent, LockMode::Unlocked)),
            Downgrade => _ = locks.begin(parent, flock(parent, LockMode::Shared)),
            Close => _ = locks.begin(parent, Op::Release),
            UnlinkLockFile => {
                locks.begin(parent, Op::Remove { name: lock_file(), directory: false });
            }
            ExitWithLockFile => locks.exit(parent),
        }
    }

    fn is_free(&mut self) -> bool {
        let parent = self.parent;
        if parent.file == FileId::ROOT {
            let found = self.locks.call(Open { node: C, ..parent }, Op::Lookup(lock_file()));
            return found == Err(Errno::ENOENT);
        }
        let rival = self.locks.open(C, parent.file);
        self.locks.call(rival, flock(rival, LockMode::Shared)).is_ok()
    }

    fn begin_read(&mut self) -> CallId {
        let reader = Open { node: C, pid: 2000, handle: self.data.new_handle(), ..self.child };
        self.data.begin(reader, Op::Read { offset: 0, len: 100 })
    }

    fn contains(&mut self, text: &'static str) -> bool {
        let read = self.begin_read();
        self.data.finish(read) == Ok(Reply::Data(text.into()))
    }
}

/// Checks every kind of release, by a parent that has reaped its child or has only seen its pipe end.
#[track_caller]
fn check(is_safe: impl Fn(Family, fn(&Probe)) -> bool) {
    let ends: [(_, fn(&Probe)); 2] = [("reaped", Probe::exit), ("pipe", Probe::close_descriptors)];
    let mut failures = Vec::new();
    for release in [Unlock, Downgrade, Close, UnlinkLockFile, ExitWithLockFile] {
        let unsafe_ends = ends.iter().filter(|it| !is_safe(Family::on(D, release), it.1));
        failures.extend(unsafe_ends.map(|it| (release, it.0)));
    }
    assert!(failures.is_empty(), "{failures:?}");
}

/// The change was throttled, its path was being resolved, or its shard had yet to read the log.
#[test]
fn a_change_that_reaches_its_engine_after_the_release_is_not_made() {
    check(|mut family, end| {
        end(&family.probe);
        family.release();
        assert!(family.is_free());
        for _ in 0..2 {
            family.data.begin(family.child, append("late"));
        }
        family.run();
        family.contains("first ")
    });
}

/// It has too many ancestors to list, or one of them ended while they were being listed.
#[test]
fn the_late_change_of_a_child_with_unknown_ancestors_is_not_made() {
    check(|mut family, end| {
        let child = Open { pid: CHILD + 1, ..family.child };
        family.data.kernel.set_parent(child.pid, None);
        let probe = family.data.use_library(child);
        end(&probe);
        family.release();
        assert!(family.is_free());
        family.data.begin(child, append("late"));
        family.run();
        family.contains("first ")
    });
}

#[test]
fn a_change_that_has_been_sent_is_made_before_the_lock_passes_on() {
    check(|mut family, end| {
        family.data.lose(|_, _, message| message.contains("late"));
        let top = Open { file: FileId::root_of(family.child.file.volume), ..family.child };
        let handle = family.data.new_handle();
        let change = family.data.begin(Open { handle, ..top }, create("late"));
        // It is sent once its process has been inspected.
        run_both(&mut family.locks, &mut family.data, Duration::from_millis(5));
        end(&family.probe);
        family.release();
        let has_passed_early = family.is_free();
        family.data.heal();
        family.run();
        assert!(family.data.answer(change).unwrap().is_ok());
        family.is_free() && !has_passed_early
    });
}

/// No exit is reported for a thread. Its shard takes the change only when it is asked to drain the process.
#[test]
fn a_release_after_an_exec_waits_for_the_change_of_a_thread_that_this_has_ended() {
    for release in [Unlock, Downgrade, UnlinkLockFile] {
        let mut family = Family::on(D, release);
        let thread = Open { pid: family.parent.pid, ..family.child };
        family.data.use_library(thread);
        family.locks.reconnect(family.parent);
        family.begin_release();
        family.data.lose(|_, _, message| message.contains("late"));
        let top = Open { file: FileId::root_of(thread.file.volume), ..thread };
        let handle = family.data.new_handle();
        family.data.begin(Open { handle, ..top }, create("late"));
        family.run();
        assert!(!family.is_free(), "{release:?}");
        family.data.heal();
        family.run();
        assert!(family.is_free(), "{release:?}");
    }
}

#[test]
fn a_child_that_lives_on_neither_delays_the_release_nor_loses_its_change() {
    let mut family = Family::on(D, Unlock);
    family.data.lose(|_, _, message| message.contains("slow"));
    family.data.begin(family.child, append("slow "));
    family.release();
    assert!(family.is_free());
    family.data.heal();
    family.run();
    family.data.begin(family.child, append("later"));
    family.run();
    assert!(family.contains("first slow later"));
}

/// These writes have returned, so the child may also have exited normally.
#[test]
fn the_next_holder_sees_the_logged_writes_of_a_child_that_has_exited() {
    let mut family = Family::on(A, Unlock);
    // B's lease parks the write to another file, behind which the child's next one is queued.
    let other = Open { pid: CHILD, ..family.data.create(A) };
    family.data.call(other, Op::Sync).unwrap();
    family.data.open(B, other.file);
    family.data.lose(|from, _, message| from == B && message.contains("Return("));
    family.probe.exit();
    family.data.log(other, append("parked"));
    family.data.log(family.child, append("logged"));
    family.release();
    assert!(family.is_free());
    let read = family.begin_read();
    family.run();
    family.data.heal();
    assert_eq!(family.data.finish(read), Ok(Reply::Data("first logged".into())));
}

#[test]
fn a_dead_childs_write_does_not_land_on_top_of_its_parents_repair() {
    for end in [Probe::exit, Probe::close_descriptors] {
        let mut family = Family::on(D, Unlock);
        let parent = Open { pid: family.parent.pid, ..family.data.open(D, family.child.file) };
        family.release();
        assert!(family.contains("first "), "this takes the write lease away");
        family.data.delay(|_, _, message| message.contains("late"));
        family.data.begin(family.child, write("late"));
        end(&family.probe);
        family.data.call(parent, write("repair")).unwrap();
        family.data.call(parent, Op::Sync).unwrap();
        family.data.heal();
        family.run();
        assert!(family.contains("repair"));
    }
}

#[test]
fn a_parent_finds_its_exiting_childs_write_although_a_stranger_has_just_passed_it() {
    let mut family = Family::on(D, Unlock);
    let stranger = family.data.open(D, family.child.file);
    let parent = Open { pid: family.parent.pid, ..family.data.open(D, family.child.file) };
    family.release();
    assert!(family.contains("first "), "this takes the write lease away");
    family.data.delay(|_, _, message| message.contains("late"));
    family.data.begin(family.child, write("late"));
    family.probe.close_descriptors();
    family.data.begin(Open { pid: 2000, ..stranger }, Op::GetAttr);
    family.data.call(parent, write("repair")).unwrap();
    family.data.heal();
    family.run();
    assert!(family.contains("repair"));
}

#[test]
fn each_of_a_files_many_writers_is_polled_only_twice_in_a_batch() {
    let mut rig = Rig::for_many_files(1 << 20);
    let file = rig.create(A).file;
    let writers: Vec<_> = (0..100).map(|_| rig.open(D, file)).collect();
    let probes: Vec<_> = writers.iter().map(|&it| rig.use_library(it)).collect();
    for writer in writers {
        rig.begin(writer, write("mine"));
    }
    assert_eq!(probes.iter().map(|it| it.polls()).max(), Some(2));
}

#[test]
fn a_name_that_was_missing_after_a_process_had_died_does_not_appear() {
    let mut family = Family::on(D, Unlock);
    let (file, handle) = (FileId::root_of(family.child.file.volume), family.data.new_handle());
    let top = Open { file, handle, ..family.child };
    family.data.delay(|_, _, message| message.contains("Create") && !message.contains("Cancel"));
    family.data.begin(top, create("late"));
    family.probe.exit();
    family.data.exit(top);
    for _ in 0..2 {
        let lookup = Op::Lookup(Name::new(b"late").unwrap());
        assert_eq!(family.data.call(Open { pid: 2000, ..top }, lookup), Err(Errno::ENOENT));
        family.data.heal();
        family.run();
    }
}

#[test]
fn a_dead_processs_unlink_does_not_remove_what_is_later_moved_to_that_name() {
    let mut rig = Rig::new();
    let name = Name::new(b"late").unwrap();
    let mut make = |dir, name, kind| {
        let Op::Create(file) = create(name) else { unreachable!() };
        let by = Open { node: D, pid: 2000, file: dir, handle: rig.new_handle() };
        let made = rig.call(by, Op::Create(Create { kind, ..file }));
        let Ok(Reply::Found(file, _)) = made else { panic!("{made:?}") };
        Open { file, ..by }
    };
    let tmp = make(FileId::ROOT, "tmp", Kind::Directory);
    let [_, new] = [FileId::ROOT, tmp.file].map(|dir| make(dir, "late", Kind::File));
    let top = Open { file: FileId::ROOT, ..tmp };
    let killed = Open { pid: CHILD, ..top };
    let probe = rig.use_library(killed);
    rig.delay(|_, _, message| message.contains("Remove") && !message.contains("Cancel"));
    rig.begin(killed, Op::Remove { name: name.clone(), directory: false });
    probe.exit();
    let (to_dir, to_name, mode) = (top.file.inode, name.clone(), RenameMode::Replace);
    rig.call(tmp, Op::Rename { name: name.clone(), to_dir, to_name, mode }).unwrap();
    rig.heal();
    rig.run(SECOND);
    let found = rig.call(top, Op::Lookup(name));
    assert!(matches!(found, Ok(Reply::Found(file, _)) if file == new.file), "{found:?}");
}

/// A process is killed while its write is on its way, and another machine then rewrites the file with no lock.
fn rewrite_elsewhere(len: usize, has_guard: bool) {
    let mut rig = Rig::new();
    let killed = rig.create(D);
    let next = rig.open(B, killed.file);
    rig.delay(|_, _, message| message.contains("late"));
    let Op::Write(late) = write("") else { unreachable!() };
    let change = rig.begin(
        killed,
        Op::Write(emberfs_types::Write { data: "late".repeat(len / 4).into(), ..late }),
    );
    if has_guard {
        rig.begin_exit(killed);
        assert_eq!(rig.finish(change), Err(Errno::EINTR));
    }
    rig.exit(killed);
    rig.call(next, write("repair")).and_then(|_| rig.call(next, Op::Sync)).unwrap();
    rig.heal();
    rig.run(SECOND);
    let read = rig.call(next, Op::Read { offset: 0, len: 6 });
    assert_eq!(read, Ok(Reply::Data("repair".into())), "the repair is overwritten");
}

#[test]
fn a_killed_processs_large_write_does_not_land_on_another_machines_repair() {
    rewrite_elsewhere(256 << 10, false);
}

#[test]
fn a_killed_processs_delayed_write_does_not_land_on_another_machines_repair() {
    rewrite_elsewhere(4, true);
}

/// The process had no exit guard. Its change names the directory, and the next call only the file.
#[test]
fn a_dead_processs_unlink_does_not_remove_a_file_that_has_since_been_synced() {
    let mut rig = Rig::new();
    let top = Open { node: D, pid: 2000, file: FileId::ROOT, handle: rig.new_handle() };
    let Ok(Reply::Found(file, _)) = rig.call(top, create("mail")) else { unreachable!() };
    let (killed, name) = (Open { pid: CHILD, ..top }, Name::new(b"mail").unwrap());
    let probe = rig.use_library(killed);
    rig.delay(|_, _, message| message.contains("Remove") && !message.contains("Cancel"));
    rig.begin(killed, Op::Remove { name: name.clone(), directory: false });
    probe.exit();
    rig.call(Open { file, ..top }, Op::Sync).unwrap();
    rig.heal();
    rig.run(SECOND);
    assert!(rig.call(top, Op::Lookup(name)).is_ok());
}
