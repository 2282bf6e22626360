//! A change that has not been sent is not made after its lock has passed on, however the node comes to
//! forget that its process had the lock.

use std::time::Duration;

use emberfs_types::{
    Errno, FileId, Handle, LeaseTerm, Lock, LockMode, LockOwner, Name, NodeId, Op, Reply,
};

use crate::rig::{A, B, D, Open, Rig, create, write};

const MOMENT: Duration = Duration::from_millis(20);
const SECOND: Duration = Duration::from_secs(1);
const EXPIRY: Duration = Duration::from_millis(3300);
const LOCK_FILE: &str = "dovecot-uidlist.lock";
const HEIR: u32 = 1000;

fn set(owner: LockOwner, mode: LockMode) -> Op {
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

fn flock(by: Open, mode: LockMode) -> Op {
    set(LockOwner::Flock(by.handle), mode)
}

fn lookup(name: &str) -> Op {
    Op::Lookup(Name::new(name.as_bytes()).unwrap())
}

/// Two volumes, and a process that has a file open in each.
struct Pair {
    locks: Rig,
    data: Rig,
    holder: Open,
    writer: Open,
}

impl Pair {
    fn on(node: NodeId) -> Self {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let holder = locks.create(node);
        let writer = Open { pid: holder.pid, ..data.create(node) };
        Self { locks, data, holder, writer }
    }

    /// The process's `flock` has passed on, and its node has yet to hear so.
    fn after_flock(node: NodeId) -> Self {
        let mut pair = Self::on(node);
        pair.locks.call(pair.holder, flock(pair.holder, LockMode::Exclusive)).unwrap();
        pair.expire();
        let rival = pair.locks.open(B, pair.holder.file);
        pair.locks.call(rival, flock(rival, LockMode::Exclusive)).unwrap();
        pair.data.inherited.push((HEIR, pair.holder.handle));
        pair
    }

    /// The same for its lock file.
    fn after_lock_file(node: NodeId) -> Self {
        let mut pair = Self::on(node);
        let top = Open { file: FileId::ROOT, handle: pair.locks.new_handle(), ..pair.holder };
        pair.locks.call(top, create(LOCK_FILE)).unwrap();
        pair.expire();
        assert_eq!(pair.locks.call(Open { node: B, ..top }, lookup(LOCK_FILE)), Err(Errno::ENOENT));
        pair
    }

    fn expire(&mut self) {
        self.run(MOMENT);
        self.locks.isolate(&[self.holder.node]);
        self.run(EXPIRY);
    }

    fn run(&mut self, span: Duration) {
        crate::exits::run_both(&mut self.locks, &mut self.data, span);
    }

    #[track_caller]
    fn assert_unwritten(&mut self) {
        self.run(SECOND);
        let reader = self.data.open(B, self.writer.file);
        let read = self.data.call(reader, Op::Read { offset: 0, len: 100 });
        assert_eq!(read, Ok(Reply::Data("".into())), "the change has been made without its lock");
    }
}

/// The shard of the lock file hears of the exit first.
#[test]
fn a_logged_write_does_not_outlast_the_lock_file_of_a_process_that_exits() {
    let mut pair = Pair::after_lock_file(A);
    pair.data.use_library(pair.writer);
    pair.data.log(pair.writer, write("late"));
    pair.locks.exit(pair.holder);
    pair.data.exit(pair.writer);
    pair.assert_unwritten();
}

/// Its shard admits it just before it hears of the exit.
#[test]
fn a_throttled_write_does_not_outlast_the_lock_file_of_a_process_that_is_killed() {
    let mut pair = Pair::after_lock_file(D);
    pair.data.use_library(pair.writer);
    pair.locks.exit(pair.holder);
    pair.data.begin(pair.writer, write("late"));
    pair.data.exit(pair.writer);
    pair.assert_unwritten();
}

#[test]
fn a_write_does_not_outlast_a_session_that_ends_before_its_shard_hears_of_the_exit() {
    for uses_library in [true, false] {
        let mut pair = Pair::after_flock(D);
        if uses_library {
            pair.data.use_library(pair.writer);
        } else {
            pair.data.begin_mounted(pair.writer, write("late"));
        }
        pair.locks.begin(pair.holder, Op::Release);
        pair.locks.exit(pair.holder);
        pair.locks.heal();
        pair.run(SECOND / 2);
        if uses_library {
            pair.data.begin(pair.writer, write("late"));
        }
        pair.data.exit(pair.writer);
        pair.assert_unwritten();
    }
}

#[test]
fn a_logged_write_does_not_outlast_its_lock_when_a_held_unlock_is_answered() {
    let mut pair = Pair::on(A);
    pair.locks.set_lease_term(&[A], LeaseTerm::SHORTEST);
    pair.locks.call(pair.holder, set(LockOwner::Range(1), LockMode::Exclusive)).unwrap();
    pair.run(EXPIRY);
    pair.locks.isolate(&[A]);
    pair.run(3 * SECOND / 2);
    let rival = pair.locks.open(B, pair.holder.file);
    pair.locks.call(rival, set(LockOwner::Range(2), LockMode::Exclusive)).unwrap();
    pair.locks.begin(pair.holder, write("holds the unlock"));
    pair.data.log(pair.writer, write("late"));
    let unlock = pair.locks.begin(pair.holder, set(LockOwner::Range(1), LockMode::Unlocked));
    pair.run(SECOND + 5 * MOMENT);
    assert_eq!(pair.locks.answer(unlock), Some(Ok(Reply::Done)));
    pair.assert_unwritten();
}

/// The kernel closes a killed process's files well before the node hears of its exit.
fn kill_heir(is_loss_known: bool) {
    let mut pair = Pair::after_flock(D);
    if is_loss_known {
        pair.data.uninspectable.push(HEIR);
        pair.locks.heal();
        pair.run(SECOND / 2);
    }
    let heir = Open { pid: HEIR, ..pair.writer };
    pair.data.use_library(heir);
    pair.data.begin(heir, write("late"));
    pair.run(MOMENT);
    let inherited = Open { pid: HEIR, ..pair.holder };
    pair.locks.begin_mounted(inherited, set(LockOwner::Range(1), LockMode::Unlocked));
    pair.run(MOMENT);
    pair.locks.begin_mounted(Open { pid: 0, ..inherited }, Op::Release);
    pair.locks.heal();
    pair.assert_unwritten();
}

#[test]
fn a_dying_heirs_write_does_not_outlast_a_lock_that_is_lost_after_its_close() {
    kill_heir(false);
}

#[test]
fn a_dying_heirs_write_does_not_outlast_a_lock_that_was_lost_before_its_close() {
    kill_heir(true);
}

/// The drain admits a throttled write, and that shard's thread then gets no processor while the heir ends.
#[test]
fn a_dying_heirs_write_is_not_sent_later_in_the_turn_in_which_it_arrived() {
    let mut pair = Pair::after_flock(D);
    pair.data.uninspectable.push(HEIR);
    pair.locks.heal();
    pair.run(SECOND / 2);
    let heir = Open { pid: HEIR, ..pair.writer };
    pair.data.use_library(heir);
    pair.data.begin(heir, Op::GetAttr);
    pair.run(MOMENT);
    pair.data.begin(heir, write("late"));
    let inherited = Open { pid: HEIR, ..pair.holder };
    pair.locks.begin_mounted(inherited, set(LockOwner::Range(1), LockMode::Unlocked));
    pair.locks.run(MOMENT);
    pair.locks.begin_mounted(Open { pid: 0, ..inherited }, Op::Release);
    pair.data.end_inspections_too_late();
    pair.assert_unwritten();
}

fn inspect_too_late(mut pair: Pair) -> Pair {
    pair.data.uninspectable.push(HEIR);
    pair.data.begin(Open { pid: HEIR, ..pair.writer }, write("late"));
    pair.run(MOMENT);
    pair.data.end_inspections_too_late();
    pair
}

#[test]
fn an_heir_that_is_inspected_too_late_gets_no_tag_of_the_next_session() {
    let mut pair = Pair::after_flock(D);
    pair.locks.heal();
    pair.run(SECOND);
    inspect_too_late(pair).assert_unwritten();
}

/// The route and its primary once passed such a change back and forth for ever, within one turn.
#[test]
fn an_heir_that_is_inspected_too_late_does_not_hang_its_primarys_node() {
    let mut pair = inspect_too_late(Pair::after_flock(A));
    pair.data.begin(Open { pid: HEIR, ..pair.writer }, write("later"));
    pair.assert_unwritten();
}

#[test]
fn a_change_of_names_that_the_mount_has_abandoned_does_not_outlast_its_lock() {
    let Pair { locks: mut rig, holder, .. } = Pair::after_flock(D);
    rig.lose(|_, _, message| message.contains("OpenAfter"));
    rig.run(SECOND / 3);
    let top = Open { file: FileId::ROOT, handle: Handle(u64::from(u32::MAX)), ..holder };
    let change = rig.begin_mounted(top, create("late"));
    rig.run(MOMENT);
    assert_eq!(rig.answer(change), None);
    rig.abandon(top);
    rig.heal();
    rig.run(SECOND);
    assert_eq!(rig.call(Open { node: B, ..top }, lookup("late")), Err(Errno::ENOENT));
}
