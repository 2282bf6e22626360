//! A lock passes on only after the volumes in which it was relied on have revoked its tags.

use std::time::Duration;

use emberfs_types::{
    Answer, CallId, Errno, FileId, Lock, LockMode, LockOwner, Name, NodeId, Op, PageCacheRole,
    Placement, Reply, VolumeId,
};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

const MOMENT: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const EXPIRY: Duration = Duration::from_millis(3200);
const READ: Op = Op::Read { offset: 0, len: 100 };

fn set(by: Open, mode: LockMode, wait: bool) -> Op {
    let lock = Lock { owner: LockOwner::Flock(by.handle), mode, start: 0, end: Lock::END, pid: 0 };
    Op::Lock { lock, wait }
}

fn flock(by: Open, wait: bool) -> Op {
    set(by, LockMode::Exclusive, wait)
}

/// Two volumes, and a process that has a file open in each.
struct Pair {
    locks: Rig,
    data: Rig,
    holder: Open,
    writer: Open,
    /// Another node's descriptor for the holder's file.
    rival: Open,
}

impl Pair {
    fn of(mut locks: Rig, mut data: Rig, node: NodeId) -> Self {
        let holder = locks.create(node);
        let (writer, rival) =
            (Open { pid: holder.pid, ..data.create(node) }, locks.open(C, holder.file));
        let mut pair = Self { locks, data, holder, writer, rival };
        pair.run(MOMENT);
        pair.locks.call(holder, flock(holder, false)).unwrap();
        pair.run(MOMENT);
        pair
    }

    /// The process is on `node`, and has locked its file in the first volume.
    fn on(node: NodeId, locks: Rig) -> Self {
        let data = locks.second_shard();
        Self::of(locks, data, node)
    }

    /// The process is on `D`, and the second volume's copies are guests. They are paused with their clocks
    /// stopped, while its write is on its way to them.
    fn with_late_write(locks: Rig) -> (Self, CallId) {
        let data = locks.second_shard_with_guests(&[D]);
        let mut pair = Self::of(locks, data, D);
        pair.data.paused = vec![A, B, C];
        let change = pair.data.begin(pair.writer, write("late"));
        pair.run(MOMENT);
        (pair, change)
    }

    fn run(&mut self, span: Duration) {
        let Self { locks, data, .. } = self;
        let until = locks.now().max(data.now()) + span;
        while locks.now().min(data.now()) < until {
            let behind = if locks.now() < data.now() { &mut *locks } else { &mut *data };
            behind.run(Duration::from_millis(1));
        }
    }

    /// Waits for the answer to a call on either volume.
    fn finish(&mut self, id: CallId) -> Answer {
        for _ in 0..5000 {
            if let Some(answer) = self.locks.answer(id).or(self.data.answer(id)) {
                return answer;
            }
            self.run(Duration::from_millis(1));
        }
        panic!("a call hangs")
    }

    fn call(&mut self, open: Open, op: Op) -> Answer {
        let rig = if open.file.volume == VolumeId::ROOT { &mut self.locks } else { &mut self.data };
        let id = rig.begin(open, op);
        self.finish(id)
    }

    fn rival_gets_lock(&mut self) -> bool {
        match self.call(self.rival, flock(self.rival, false)) {
            Err(Errno::EAGAIN) => false,
            answer => answer.map(|_| true).unwrap(),
        }
    }

    fn contents(&mut self) -> String {
        let reader = self.data.open(B, self.writer.file);
        let Ok(Reply::Data(data)) = self.call(reader, READ) else { panic!("the read has failed") };
        String::from_utf8_lossy(&data).into()
    }

    /// Has the second volume's copies go on, and keeps the calls of `node` from them until the rival has the lock.
    fn assert_late_call_is_refused(&mut self, node: NodeId) {
        self.data.delay(move |from, _, message| from == node && message.contains("Call"));
        self.data.paused.clear();
        assert_eq!(self.call(self.rival, flock(self.rival, true)), Ok(Reply::Done));
        self.data.heal();
        self.run(MOMENT);
        assert_ne!(self.contents(), "late", "the change has been made without its lock");
    }
}

#[test]
fn a_change_on_its_way_ends_with_its_lock_although_its_primary_hears_of_no_clock_that_has_run() {
    for locks in [Rig::new(), Rig::of_guests()] {
        let (mut pair, change) = Pair::with_late_write(locks);
        pair.locks.isolate(&[D]);
        pair.run(EXPIRY);
        pair.assert_late_call_is_refused(D);
        assert_eq!(pair.finish(change), Err(Errno::EIO));
    }
}

/// `TL3c`.
#[test]
fn a_childs_write_on_its_way_ends_with_its_parents_lock() {
    for is_opener in [true, false] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard_with_guests(&[D]);
        let (holder, mut writer) = (locks.create(D), data.create(D));
        let opener = if is_opener { holder.pid } else { holder.pid + 100 };
        writer = Open { pid: opener, handle: data.new_handle(), ..writer };
        data.call(writer, Op::Open { access: 6 }).unwrap();
        writer.pid = if is_opener { holder.pid + 100 } else { crate::rig::child_of(holder) };
        let rival = locks.open(C, holder.file);
        let mut pair = Pair { locks, data, holder, writer, rival };
        pair.run(MOMENT);
        let own = |owner| Op::Lock {
            lock: Lock { owner, mode: LockMode::Exclusive, start: 0, end: Lock::END, pid: 0 },
            wait: true,
        };
        pair.call(holder, own(LockOwner::Range(1))).unwrap();
        pair.call(writer, write("")).unwrap();
        pair.data.paused = vec![A, B, C];
        let change = pair.data.begin(writer, write("late"));
        pair.run(MOMENT);
        pair.locks.isolate(&[D]);
        pair.run(EXPIRY);
        pair.data.delay(|from, _, message| from == D && message.contains("Call"));
        pair.data.paused.clear();
        assert_eq!(pair.call(rival, own(LockOwner::Range(2))), Ok(Reply::Done));
        pair.data.heal();
        pair.run(MOMENT);
        assert_ne!(pair.contents(), "late", "the change has been made without its lock");
        assert_eq!(pair.finish(change), Err(Errno::EIO));
    }
}

/// `XF1`.
#[test]
fn a_childs_write_on_its_way_ends_with_a_flock_that_only_its_parent_shares() {
    for is_heir in [true, false] {
        let locks = Rig::new();
        let data = locks.second_shard_with_guests(&[D]);
        let mut pair = Pair::of(locks, data, D);
        let parent = Open { pid: 999, handle: pair.data.new_handle(), ..pair.writer };
        pair.data.inherited.extend(is_heir.then_some((parent.pid, pair.holder.handle)));
        pair.call(parent, Op::Open { access: 6 }).unwrap();
        let child = Open { pid: crate::rig::child_of(parent), ..parent };
        pair.call(child, write("")).unwrap();
        pair.data.paused = vec![A, B, C];
        let change = pair.data.begin(child, write("late"));
        pair.run(MOMENT);
        pair.locks.isolate(&[D]);
        pair.run(EXPIRY);
        pair.data.delay(|from, _, message| from == D && message.contains("Call"));
        pair.data.paused.clear();
        assert_eq!(pair.call(pair.rival, flock(pair.rival, true)), Ok(Reply::Done));
        pair.data.heal();
        pair.run(MOMENT);
        assert_eq!(pair.contents() != "late", is_heir);
        assert_eq!(pair.finish(change).is_err(), is_heir);
    }
}

#[test]
fn a_change_on_its_way_that_beats_the_revocation_comes_before_the_next_grant() {
    let (mut pair, change) = Pair::with_late_write(Rig::of_guests());
    pair.locks.isolate(&[D]);
    pair.run(EXPIRY);
    assert!(!pair.rival_gets_lock(), "the lock has passed on under a change");
    pair.data.paused.clear();
    assert_eq!(pair.call(pair.rival, flock(pair.rival, true)), Ok(Reply::Done));
    let (seen, is_made) = (pair.contents(), pair.finish(change).is_ok());
    assert_eq!((seen.as_str(), pair.contents()), (if is_made { "late" } else { "" }, seen.clone()));
}

#[test]
fn a_change_on_its_way_is_made_if_its_lock_has_lasted_through_the_pause() {
    let (mut pair, change) = Pair::with_late_write(Rig::of_guests());
    pair.run(EXPIRY);
    pair.data.paused.clear();
    pair.finish(change).unwrap();
    assert_eq!(pair.contents(), "late");
}

#[test]
fn a_change_on_its_way_ends_with_its_lock_although_the_lock_has_a_takeover() {
    let (mut pair, _) = Pair::with_late_write(Rig::new());
    // The second volume's `A` is another machine, which the revocation reaches.
    pair.locks.lose(|from, to, message| {
        [A, D].iter().any(|it| [from, to].contains(it)) && !message.contains("Revoke")
    });
    // The writer's node does not give its session up meanwhile.
    pair.data.paused.push(D);
    pair.run(EXPIRY * 2);
    pair.assert_late_call_is_refused(D);
}

#[test]
fn a_change_on_its_way_ends_with_its_lock_although_all_copies_of_the_lock_have_rebooted() {
    let (mut pair, _) = Pair::with_late_write(Rig::new());
    pair.locks.isolate(&[D]);
    pair.data.paused.push(D);
    for node in [A, B, C] {
        pair.locks.reboot_copy(node);
    }
    pair.run(EXPIRY * 4);
    pair.rival = pair.locks.open(C, pair.holder.file);
    pair.assert_late_call_is_refused(D);
}

#[test]
fn a_change_on_its_way_ends_with_its_lock_when_its_node_is_back_at_once() {
    let reboot_twice = |rig: &mut Rig, node| {
        rig.reboot(node);
        rig.restart_after_reboot(node);
    };
    for restart in [Rig::crash, Rig::reboot, reboot_twice] {
        let (mut pair, _) = Pair::with_late_write(Rig::new());
        restart(&mut pair.locks, D);
        let began = pair.locks.now();
        pair.locks.create(D);
        assert!(pair.locks.now() - began < MOMENT, "the node has waited for its old session");
        assert!(!pair.rival_gets_lock());
        pair.assert_late_call_is_refused(D);
    }
}

#[test]
fn an_early_release_passes_no_lock_under_a_guarded_call() {
    let mut pair = Pair::on(A, Rig::new());
    pair.data.hand_over(A, B);
    pair.data.delay(|from, _, message| from == A && message.contains("Call"));
    pair.data.begin(pair.writer, write("late"));
    pair.run(MOMENT);
    let began = pair.locks.now();
    pair.locks.restart_with_proof(A);
    pair.assert_late_call_is_refused(A);
    assert!(pair.locks.now() - began < SECOND, "the lease was not released");
}

#[test]
fn a_parked_call_does_not_outlast_the_revocation() {
    let mut pair = Pair::on(D, Rig::new());
    pair.call(pair.writer, write("old")).unwrap();
    pair.locks.isolate(&[D]);
    pair.run(2 * SECOND);
    // The change waits for this reader's lease.
    pair.data.open(B, pair.writer.file);
    pair.data.lose(|from, _, message| from == B && message.contains("Return("));
    let change = pair.data.begin(pair.writer, write("late"));
    assert_eq!(pair.call(pair.rival, flock(pair.rival, true)), Ok(Reply::Done));
    pair.data.heal();
    assert_eq!(pair.finish(change), Err(Errno::EIO));
    assert_eq!(pair.contents(), "old");
}

#[test]
fn a_call_that_is_parked_on_its_own_node_does_not_outlast_its_lock() {
    let mut pair = Pair::on(B, Rig::new());
    pair.data.hand_over(A, B);
    pair.locks.isolate(&[B]);
    pair.run(SECOND);
    pair.data.open(D, pair.writer.file);
    pair.data.lose(|from, _, message| from == D && message.contains("Return("));
    let change = pair.data.begin(pair.writer, write("late"));
    assert_eq!(pair.call(pair.rival, flock(pair.rival, true)), Ok(Reply::Done));
    pair.data.heal();
    assert_eq!(pair.finish(change), Err(Errno::EIO));
    assert_eq!(pair.contents(), "");
}

#[test]
fn a_tag_stays_revoked_in_its_nodes_next_session() {
    for op in [write("late"), READ] {
        let mut pair = Pair::on(D, Rig::of_guests());
        pair.call(pair.writer, write("old")).unwrap();
        (pair.locks.paused, pair.data.paused) = (vec![D], vec![D]);
        pair.run(EXPIRY + SECOND);
        assert!(pair.rival_gets_lock());
        // The node's other shard has yet to learn that the lock is lost.
        pair.data.paused.clear();
        pair.run(SECOND / 2);
        assert_eq!(pair.call(pair.writer, op), Err(Errno::EIO));
        assert_eq!(pair.contents(), "old");
    }
}

#[test]
fn a_call_waits_for_the_commit_of_its_lock() {
    let mut pair = Pair::on(A, Rig::new());
    pair.data.hand_over(A, B);
    pair.call(pair.writer, write("old")).unwrap();
    pair.call(pair.holder, set(pair.holder, LockMode::Unlocked, false)).unwrap();
    pair.run(MOMENT);
    pair.locks.isolate(&[A]);
    pair.call(pair.holder, flock(pair.holder, false)).expect("it is granted ahead of its commit");
    pair.data.delay(|from, _, message| from == A && message.contains("Call"));
    pair.data.begin(pair.writer, write("late"));
    pair.assert_late_call_is_refused(A);
}

#[test]
fn a_note_is_not_dropped_under_a_call() {
    let (mut pair, _) = Pair::with_late_write(Rig::new());
    pair.data.paused.push(D);
    pair.run(Duration::from_secs(70));
    pair.locks.isolate(&[D]);
    pair.run(EXPIRY);
    pair.assert_late_call_is_refused(D);
}

#[test]
fn a_note_ends_with_age_and_its_node_then_gets_another() {
    for writes_again in [true, false] {
        let mut pair = Pair::on(D, Rig::new());
        pair.call(pair.writer, write("old")).unwrap();
        pair.run(Duration::from_secs(61));
        if writes_again {
            pair.call(pair.writer, write("new")).unwrap();
        }
        pair.data.paused = vec![A, B, C];
        pair.locks.isolate(&[D]);
        pair.run(EXPIRY);
        assert_eq!(pair.rival_gets_lock(), !writes_again);
    }
}

#[test]
fn an_unlock_waits_for_the_revocation_of_a_change_that_has_timed_out() {
    let (mut pair, change) = Pair::with_late_write(Rig::new());
    assert_eq!(pair.finish(change), Err(Errno::EIO));
    pair.call(pair.holder, set(pair.holder, LockMode::Unlocked, false)).unwrap();
    pair.run(Duration::from_secs(15));
    assert!(!pair.rival_gets_lock(), "the lock has passed on under a change");
    // The change is all that will ever arrive from its node.
    pair.data.lose(|from, _, message| from == D && !message.contains("TaggedCall"));
    pair.assert_late_call_is_refused(D);
}

#[test]
fn the_next_holders_kernel_knows_of_a_change_that_beat_the_revocation() {
    let mut pair = Pair::on(D, Rig::new());
    pair.call(pair.writer, write("old")).unwrap();
    let cached = Open { file: pair.writer.file, ..pair.rival };
    pair.data.call_as(PageCacheRole::Cached, cached, Op::Open { access: 4 }).unwrap();
    pair.locks.isolate(&[D]);
    pair.run(2 * SECOND);
    pair.data.begin(pair.writer, write("just in time"));
    pair.run(SECOND + SECOND / 2);
    assert!(!pair.rival_gets_lock());
    assert_eq!(pair.data.refresh(C), Some(12));
    pair.run(MOMENT);
    assert!(pair.rival_gets_lock());
}

/// Of a dead session's locks, only those that were relied on in the dead volume stay held.
#[test]
fn a_dead_volume_holds_no_other_volumes_locks() {
    let mut pair = Pair::on(D, Rig::new());
    let (top, name) = (FileId::root_of(VolumeId::ROOT), "dovecot-uidlist.lock");
    let in_top = |open| Open { file: top, handle: emberfs_types::Handle(999), ..open };
    let look_up = || Op::Lookup(Name::new(name.as_bytes()).unwrap());
    pair.call(in_top(pair.holder), create(name)).unwrap();
    pair.call(pair.writer, write("mail")).unwrap();
    pair.data.paused = vec![A, B, C];
    let bystander = pair.locks.create(D);
    pair.call(bystander, flock(bystander, false)).unwrap();
    pair.locks.reboot(D);

    let newcomer = pair.locks.create(D);
    pair.call(newcomer, flock(newcomer, false)).expect("the node's next session does not wait");
    assert_eq!(pair.call(pair.rival, flock(pair.rival, true)), Err(Errno::EIO));
    pair.call(in_top(pair.rival), look_up()).expect("the lock file is still held");
    let next = pair.locks.open(C, bystander.file);
    pair.call(next, flock(next, false)).expect("the dead session's other locks pass on");

    for node in [A, C] {
        pair.locks.tell(node, Placement { copies: Vec::new(), ..pair.data.entry() });
    }
    pair.run(SECOND);
    assert!(pair.rival_gets_lock(), "the removal of the volume ends the wait");
    assert_eq!(pair.call(in_top(pair.rival), look_up()), Err(Errno::ENOENT));
}

/// W21. Only the other volume can say that no change under the lock is still on its way.
#[test]
#[should_panic(expected = "a sound volume's lock stays held")]
fn known_bug_a_lock_stays_held_while_another_volume_is_down() {
    let mut pair = Pair::on(D, Rig::new());
    pair.call(pair.writer, write("mail")).unwrap();
    pair.call(pair.writer, Op::Sync).unwrap();
    pair.data.paused = vec![A, B, C];
    pair.locks.reboot(D);
    pair.run(Duration::from_secs(15));
    assert!(pair.rival_gets_lock(), "a sound volume's lock stays held");
}

#[test]
fn a_note_comes_to_cover_the_locks_that_are_taken_after_it() {
    for count in [1, 100] {
        let mut pair = Pair::on(D, Rig::large());
        pair.call(pair.writer, write("old")).unwrap();
        for _ in 0..count {
            pair.holder = Open { pid: pair.holder.pid, ..pair.locks.create(D) };
            pair.call(pair.holder, flock(pair.holder, false)).unwrap();
        }
        pair.rival = pair.locks.open(C, pair.holder.file);
        pair.writer = Open { pid: pair.holder.pid, ..pair.data.create(D) };
        pair.data.paused = vec![A, B, C];
        pair.data.begin(pair.writer, write("late"));
        pair.run(MOMENT);
        pair.locks.isolate(&[D]);
        pair.run(EXPIRY);
        assert!(!pair.rival_gets_lock(), "the lock has passed on under a change");
        pair.assert_late_call_is_refused(D);
    }
}

#[test]
fn a_call_whose_lock_has_lapsed_fails_alone() {
    let mut pair = Pair::on(D, Rig::new());
    let bystander = pair.data.create(D);
    pair.call(pair.writer, write("old")).unwrap();
    pair.call(bystander, flock(bystander, false)).unwrap();
    pair.locks.isolate(&[D]);
    pair.run(SECOND);
    pair.data.delay(|from, _, message| from == D && message.contains("Call"));
    let change = pair.data.begin(pair.writer, write("late"));
    pair.assert_late_call_is_refused(D);
    assert_eq!(pair.finish(change), Err(Errno::EIO));
    pair.run(EXPIRY);
    pair.call(bystander, write("fine")).expect("its session has lasted");
}

#[test]
fn neither_a_stranger_nor_a_call_to_its_own_node_makes_a_note() {
    for (node, is_holder, needs_note) in [(D, false, false), (A, true, false), (D, true, true)] {
        let mut pair = Pair::on(node, Rig::new());
        let before = pair.locks.copy(A).last;
        let writer = if is_holder { pair.writer } else { Open { pid: 1000, ..pair.writer } };
        pair.call(writer, write("mail")).unwrap();
        assert_eq!(pair.locks.copy(A).last != before, needs_note);
    }
}

#[test]
fn the_change_of_an_heir_that_dies_before_its_inspection_does_not_outlast_the_lock() {
    let mut pair = Pair::on(D, Rig::new());
    pair.call(pair.writer, write("old")).unwrap();
    let heir = Open { pid: 1000, ..pair.writer };
    pair.data.uninspectable.push(heir.pid);
    pair.data.delay(|from, _, message| from == D && message.contains("Call"));
    pair.data.begin(heir, write("late"));
    pair.run(MOMENT / 10);
    pair.data.end_inspections_too_late();
    pair.run(MOMENT);
    pair.locks.isolate(&[D]);
    pair.assert_late_call_is_refused(D);
}

/// A worker that shares the holder's descriptor sends a change, which is delayed until the lock has been lost.
fn delay_workers_change(earlier_jobs: u32) {
    let mut pair = Pair::on(D, Rig::new());
    let worker = pair.data.open(D, pair.writer.file);
    for job in 0..earlier_jobs {
        let top = Open {
            file: FileId::root_of(worker.file.volume),
            handle: pair.data.new_handle(),
            ..worker
        };
        pair.call(top, create(&format!("job {job}"))).unwrap();
    }
    pair.data.inherited.push((worker.pid, pair.holder.handle));
    pair.data.delay(|from, _, message| from == D && message.contains("Call"));
    pair.data.begin(worker, write("late"));
    pair.run(MOMENT);
    pair.locks.isolate(&[D]);
    pair.assert_late_call_is_refused(D);
}

#[test]
fn a_late_change_ends_with_a_lock_that_was_handed_over_before_its_processs_inspection() {
    delay_workers_change(0);
}

#[test]
fn a_late_change_ends_with_a_lock_that_was_handed_over_after_its_processs_inspection() {
    delay_workers_change(1);
    delay_workers_change(20);
}

/// The second volume's copies are guests. The process is on `D`.
fn beside_guests(locks: Rig, trusting: &[NodeId]) -> Pair {
    let data = locks.second_shard_with_guests(trusting);
    Pair::of(locks, data, D)
}

#[test]
fn a_late_change_ends_with_its_lock_although_the_clocks_of_all_copies_stop() {
    let mut pair = beside_guests(Rig::new(), &[D]);
    pair.data.paused = vec![A, B, C];
    pair.data.begin(pair.writer, write("late"));
    pair.run(MOMENT);
    pair.locks.isolate(&[D]);
    pair.run(EXPIRY);
    pair.assert_late_call_is_refused(D);
}

#[test]
fn a_late_read_ends_with_its_lock_although_all_clocks_stop() {
    let mut pair = beside_guests(Rig::of_guests(), &[D]);
    pair.call(pair.writer, READ).unwrap();
    let next = pair.data.open(B, pair.writer.file);
    pair.data.delay(|from, _, message| from == D && message.contains("Call"));
    let read = pair.data.begin(pair.writer, READ);
    pair.run(MOMENT);
    (pair.locks.paused, pair.data.paused) = (vec![D], vec![A, B, C, D]);
    pair.run(EXPIRY + SECOND);
    pair.data.paused = vec![D];
    assert_eq!(pair.call(pair.rival, flock(pair.rival, true)), Ok(Reply::Done));
    pair.data.begin(next, write("next"));
    pair.run(MOMENT);
    pair.data.heal();
    pair.run(MOMENT);
    (pair.locks.paused, pair.data.paused) = Default::default();
    let is_new = matches!(pair.finish(read), Ok(Reply::Data(data)) if !data.is_empty());
    assert!(!is_new, "the next holder's write has been read under the lock");
}
