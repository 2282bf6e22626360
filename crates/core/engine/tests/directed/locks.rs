//! File locks, where a route has more than one call in flight for one owner, or a lock is passed on
//! ahead of the stream.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use emberfs_types::{CallId, Errno, LEASE_TERM, Lock, LockMode, LockOwner, NodeId, Op, Reply};

use crate::rig::{A, B, C, D, Open, Rig, write};

const SETTLE: Duration = Duration::from_secs(1);

fn set(owner: LockOwner, mode: LockMode) -> Op {
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

pub fn lock(owner: u64) -> Op {
    set(LockOwner::Range(owner), LockMode::Exclusive)
}

/// The kernel closes the files of a process that dies, without waiting for a call that the process
/// had made through the library.
#[test]
fn a_lock_that_is_granted_to_a_process_that_has_just_died_is_freed() {
    for is_flock in [false, true] {
        let mut rig = Rig::new();
        let dying = rig.create(D);
        let other = rig.open(B, dying.file);
        let owner =
            |handle| if is_flock { LockOwner::Flock(handle) } else { LockOwner::Range(handle.0) };

        rig.begin(dying, set(owner(dying.handle), LockMode::Exclusive));
        rig.begin(dying, set(LockOwner::Range(dying.handle.0), LockMode::Unlocked));
        rig.begin(dying, Op::Release);
        rig.run(SETTLE);
        rig.call(other, set(owner(other.handle), LockMode::Exclusive)).expect("it is free");
    }
}

/// The owner of an open file description's lock is its address in the kernel, which the next
/// description is likely to get too. And nobody waits for the unlock that a release causes.
#[test]
fn an_unlock_that_is_sent_again_does_not_undo_its_owners_next_lock() {
    let mut rig = Rig::new();
    let first = rig.create(D);
    let (second, other) = (rig.open(D, first.file), rig.open(B, first.file));
    rig.call(first, lock(7)).unwrap();

    rig.lose(|_, _, message| message.contains("Unlocked"));
    rig.begin(first, Op::Release);
    let locking = rig.begin(second, lock(7));
    rig.run(Duration::from_millis(20));
    rig.heal();
    rig.finish(locking).unwrap();

    rig.run(SETTLE);
    assert_eq!(rig.call(other, lock(8)), Err(Errno::EAGAIN));
}

fn wait_for_lock(owner: u64) -> Op {
    let Op::Lock { lock, .. } = lock(owner) else { unreachable!() };
    Op::Lock { lock, wait: true }
}

/// The daemon polls differently for a queue, which must not happen for every lock that mail takes.
#[test]
fn a_lock_counts_as_passed_on_only_where_others_still_wait() {
    let mut rig = Rig::new();
    let holder = rig.create(B);
    let [next, last] = [(); 2].map(|()| rig.open(D, holder.file));
    rig.call(holder, wait_for_lock(1)).unwrap();
    let waits = [rig.begin(next, wait_for_lock(2)), rig.begin(last, wait_for_lock(3))];
    rig.run(SETTLE);
    assert_eq!(rig.saw_lock_pass(), []);

    rig.call(holder, set(LockOwner::Range(1), LockMode::Unlocked)).unwrap();
    rig.finish(waits[0]).unwrap();
    assert_eq!(rig.saw_lock_pass(), [A, D]);

    rig.call(next, set(LockOwner::Range(2), LockMode::Unlocked)).unwrap();
    rig.finish(waits[1]).unwrap();
    assert_eq!(rig.saw_lock_pass(), []);
}

#[test]
fn a_lock_that_is_granted_after_its_file_was_closed_is_freed() {
    let mut rig = Rig::new();
    let closed = rig.create(D);
    let other = rig.open(B, closed.file);
    rig.call(other, lock(8)).unwrap();
    rig.begin(closed, wait_for_lock(7));
    rig.run(SETTLE);
    rig.begin(closed, set(LockOwner::Range(7), LockMode::Unlocked));
    rig.begin(closed, Op::Release);
    rig.call(other, set(LockOwner::Range(8), LockMode::Unlocked)).unwrap();
    rig.run(SETTLE);
    rig.call(other, lock(8)).expect("it is free");
}

/// One thread waits for a lock while another closes a second descriptor of the file.
#[test]
fn a_lock_whose_grant_overtakes_the_answer_to_an_earlier_unlock_is_freed_by_the_next_close() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    let other = rig.open(B, open.file);
    let shared = |owner| set(LockOwner::Range(owner), LockMode::Shared);
    rig.call(open, shared(7)).unwrap();
    rig.call(other, shared(8)).unwrap();
    let waiting = rig.begin(open, wait_for_lock(7));
    rig.run(SETTLE);

    rig.lose(|_, to, message| to == D && message.contains("CallReply"));
    let closing = rig.begin(open, unlock(7));
    rig.run(Duration::from_millis(10));
    rig.heal();
    rig.call(other, unlock(8)).unwrap();
    rig.finish(waiting).unwrap();
    assert_eq!(rig.answer(closing), None);
    rig.finish(closing).unwrap();

    rig.call(open, unlock(7)).unwrap();
    rig.call(other, lock(8)).expect("it is free");
}

#[test]
fn the_write_of_a_process_that_is_killed_does_not_outlast_its_lock() {
    for is_exit_heard_first in [false, true] {
        let mut rig = Rig::new();
        let (guard, data) = (rig.create(D), rig.create(A).file);
        let (writer, reader) = (Open { pid: guard.pid, ..rig.open(D, data) }, rig.open(A, data));
        let next = rig.open(A, guard.file);
        rig.call(guard, lock(1)).unwrap();
        let waiting = rig.begin(next, wait_for_lock(2));

        rig.lose(|_, _, message| message.contains("new"));
        rig.begin(writer, write("new"));
        if is_exit_heard_first {
            rig.exit(guard);
        }
        rig.call(Open { pid: 0, ..guard }, Op::Release).unwrap();
        rig.run(Duration::from_millis(20));
        rig.heal();
        rig.finish(waiting).unwrap();
        let contents = if is_exit_heard_first { "" } else { "new" };
        for _ in 0..2 {
            assert_eq!(rig.call(reader, READ), Ok(Reply::Data(contents.into())));
            rig.run(Duration::from_secs(2));
        }
    }
}

fn unlock(owner: u64) -> Op {
    set(LockOwner::Range(owner), LockMode::Unlocked)
}

/// A holder on `B`, the next holder on `D` with its wait, and a rival on `C`.
fn queue(rig: &mut Rig) -> ([Open; 3], CallId) {
    let holder = rig.create(B);
    let (next_holder, rival) = (rig.open(D, holder.file), rig.open(C, holder.file));
    rig.call(holder, lock(1)).unwrap();
    rig.call(holder, write("old")).unwrap();
    let waiting = rig.begin(next_holder, wait_for_lock(2));
    rig.run(Duration::from_millis(20));
    ([holder, next_holder, rival], waiting)
}

/// Cuts `A` off, and waits for the takeover.
fn depose(rig: &mut Rig) {
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(LEASE_TERM + Duration::from_millis(300));
}

const READ: Op = Op::Read { offset: 0, len: 3 };

#[test]
fn a_lock_passes_down_a_queue_without_starting_a_flush_and_its_unlock_still_ends() {
    let mut rig = Rig::new();
    let ([holder, _, rival], waiting) = queue(&mut rig);
    rig.begin(rival, wait_for_lock(3));
    rig.run(SETTLE);
    let (logged, unlocking) = (rig.copy(A).last, rig.begin(holder, unlock(1)));
    rig.finish(waiting).unwrap();
    assert_eq!(rig.copy(A).last, logged);
    rig.run(Duration::from_millis(10));
    assert_eq!(rig.answer(unlocking), Some(Ok(Reply::Done)));
}

#[test]
fn the_next_in_line_gets_lock_and_contents_without_a_commit_and_keeps_them_through_a_takeover() {
    let mut rig = Rig::new();
    // What has been digested is no longer news.
    rig.digests = false;
    let ([holder, next_holder, rival], waiting) = queue(&mut rig);

    rig.lose(|from, _, message| from == A && message.contains("Append"));
    let unlocking = rig.begin(holder, unlock(1));
    rig.finish(waiting).unwrap();
    assert_eq!(rig.call(next_holder, READ), Ok(Reply::Data("old".into())));
    rig.digests = true;
    rig.call(next_holder, write("new")).unwrap();
    assert_eq!(rig.answer(unlocking), None);

    depose(&mut rig);
    rig.finish(unlocking).unwrap();
    assert_eq!(rig.call(rival, lock(3)), Err(Errno::EAGAIN));
    assert_eq!(rig.call(rival, READ), Ok(Reply::Data("new".into())));
    rig.call(next_holder, Op::Sync).unwrap();
    rig.call(next_holder, unlock(2)).unwrap();
    rig.call(rival, lock(3)).expect("it is free");
}

#[test]
fn a_lock_brings_its_lease_though_the_node_has_written_under_another_during_the_wait() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    let next = rig.open(D, holder.file);
    rig.call(holder, lock(1)).unwrap();
    rig.call(holder, unlock(1)).unwrap();
    rig.call(holder, lock(1)).unwrap();
    let waiting = rig.begin(next, wait_for_lock(2));
    rig.call(holder, write("old")).unwrap();
    rig.call(holder, Op::Sync).unwrap();
    rig.call(holder, unlock(1)).unwrap();
    rig.finish(waiting).unwrap();
    let update = rig.begin(next, write("new"));
    assert!(rig.answer(update).is_some(), "the write went to the primary");
}

#[test]
fn the_next_in_line_gets_no_lock_that_a_successor_might_not_know_of() {
    let mut rig = Rig::new();
    let holder = rig.create(B);
    let next_holder = rig.open(D, holder.file);
    rig.call(holder, lock(1)).unwrap();
    rig.lose(|from, _, message| from == A && message.contains("Append"));
    let waiting = rig.begin(next_holder, wait_for_lock(2));
    rig.run(Duration::from_millis(20));
    rig.begin(holder, unlock(1));
    rig.run(Duration::from_millis(20));
    assert_eq!(rig.answer(waiting), None);
}

#[test]
fn the_next_in_line_goes_on_waiting_through_a_takeover() {
    let mut rig = Rig::new();
    let ([holder, ..], waiting) = queue(&mut rig);
    depose(&mut rig);
    rig.run(SETTLE);
    assert_eq!(rig.answer(waiting), None);
    rig.call(holder, unlock(1)).unwrap();
    rig.finish(waiting).unwrap();
}

#[test]
fn the_next_in_line_is_left_with_no_lock_by_a_takeover_after_it_was_interrupted() {
    let mut rig = Rig::new();
    let ([holder, _, rival], waiting) = queue(&mut rig);
    rig.interrupt(D, waiting);
    assert_eq!(rig.finish(waiting), Err(Errno::EINTR));
    depose(&mut rig);
    rig.call(holder, unlock(1)).unwrap();
    rig.call(rival, lock(3)).expect("it is free");
}

#[test]
fn a_holder_may_downgrade_while_a_new_primary_has_not_heard_from_the_next_in_line() {
    let mut rig = Rig::new();
    let ([holder, ..], _) = queue(&mut rig);
    rig.lose(|from, to, _| [from, to].contains(&A) || [from, to].contains(&D));
    rig.run(LEASE_TERM + Duration::from_millis(300));
    rig.call(holder, set(LockOwner::Range(1), LockMode::Shared)).unwrap();
}

fn range(owner: u64, mode: LockMode, start: u64, end: u64) -> Op {
    Op::Lock {
        lock: Lock { owner: LockOwner::Range(owner), mode, start, end, pid: 0 },
        wait: false,
    }
}

#[test]
fn a_process_that_has_unlocked_each_of_its_ranges_is_not_fenced_when_the_session_ends() {
    for keeps_a_byte in [false, true] {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.call(open, range(1, LockMode::Exclusive, 10, 19)).unwrap();
        rig.call(open, range(1, LockMode::Shared, 20, 29)).unwrap();
        rig.call(open, range(1, LockMode::Unlocked, 15, 24)).unwrap();
        rig.call(open, range(1, LockMode::Unlocked, 0, 14)).unwrap();
        rig.call(open, range(1, LockMode::Unlocked, 25 + u64::from(keeps_a_byte), 99)).unwrap();
        rig.lose(|from, to, _| from == D || to == D);
        rig.run(2 * LEASE_TERM);
        rig.heal();
        rig.run(SETTLE);
        assert_eq!(rig.call(open, write("later")).is_err(), keeps_a_byte);
    }
}

#[test]
fn an_unlock_that_would_split_one_lock_too_many_is_refused_and_costs_nobody_a_lock() {
    let mut rig = Rig::new();
    let (victim, greedy) = (rig.create(A), rig.create(A));
    rig.call(victim, lock(1)).unwrap();
    for at in 0..1024 {
        rig.call(greedy, range(2, LockMode::Exclusive, 10 * at, 10 * at + 2)).unwrap();
    }
    assert_eq!(rig.call(greedy, range(2, LockMode::Unlocked, 1, 1)), Err(Errno::ENOLCK));
    rig.call(victim, write("still locked")).expect("the victim is not fenced");
    let rival = rig.open(B, victim.file);
    assert_eq!(rig.call(rival, lock(3)), Err(Errno::EAGAIN));
}

#[test]
fn one_users_waits_for_locks_stop_neither_changes_nor_other_users_waits() {
    let mut rig = Rig::large();
    let holder = rig.create(D);
    rig.call(holder, lock(1)).unwrap();
    rig.uid = 1001;
    let waits: Vec<_> = (2..5000).map(|it| rig.begin_mounted(holder, wait_for_lock(it))).collect();
    assert_eq!(rig.answer(waits[1000]), None);
    assert_eq!(rig.answer(waits[4000]), Some(Err(Errno::ENOLCK)));

    rig.uid = 0;
    let other = rig.create(D);
    rig.call(other, write("mail")).unwrap();
    rig.call(other, lock(1)).unwrap();
    let wait = rig.begin_mounted(other, wait_for_lock(2));
    rig.call(other, unlock(1)).unwrap();
    assert_eq!(rig.finish(wait), Ok(Reply::Done));
}

#[test]
fn a_dozen_user_ids_do_not_deny_another_user_its_wait_for_a_lock() {
    let mut rig = Rig::large();
    let holder = rig.create(D);
    rig.call(holder, lock(1)).unwrap();
    let mut owners = 2..;
    for uid in 1001..1014 {
        rig.uid = uid;
        owners.find(|&owner| {
            let wait = rig.begin_mounted(holder, wait_for_lock(owner));
            rig.answer(wait).is_some()
        });
    }
    rig.uid = 2000;
    let wait = rig.begin_mounted(holder, wait_for_lock(0));
    assert_eq!(rig.answer(wait), None, "its wait is refused");

    let other = rig.create(B);
    rig.call(other, lock(1)).unwrap();
    let waiter = rig.open(D, other.file);
    let wait = rig.begin_mounted(waiter, wait_for_lock(0));
    rig.run(SETTLE * 5);
    assert_eq!(rig.answer(wait), None);
    rig.call(other, unlock(1)).unwrap();
    assert_eq!(rig.finish(wait), Ok(Reply::Done));
}

/// Each of `users` waits for one lock until it is refused. Returns the holder's file, and the waits.
fn crowd_of_waiters(rig: &mut Rig, users: u32) -> (Open, Vec<CallId>) {
    let holder = rig.create(D);
    rig.call(holder, lock(1)).unwrap();
    let mut owners = 2..;
    let mut waits = Vec::new();
    for uid in (1001..).take(users as usize) {
        rig.uid = uid;
        owners.find(|&owner| {
            let wait = rig.begin_mounted(holder, wait_for_lock(owner));
            waits.extend(rig.answer(wait).is_none().then_some(wait));
            rig.answer(wait).is_some()
        });
    }
    rig.uid = 2000;
    (holder, waits)
}

/// Each poll goes through thousands of waits, in the thread that serves the other calls too.
#[test]
fn waits_that_poll_are_few_and_ask_seldom_however_many_users_wait() {
    let mut rig = Rig::large();
    let (holder, waits) = crowd_of_waiters(&mut rig, 24);
    rig.run(SETTLE / 10);
    let polls = Rc::new(Cell::new(0));
    let count = polls.clone();
    rig.lose(move |_, _, message| {
        count.set(count.get() + message.matches("wait: false").count());
        false
    });
    rig.run(SETTLE * 3);
    rig.heal();
    assert!((1..=200).contains(&polls.get()), "{} polls in 3 s", polls.get());
    assert!(waits.len() <= 3072 + 128, "{} waits", waits.len());
    rig.run(SETTLE * 3);
    assert!(waits.iter().all(|&wait| rig.answer(wait).is_none()));

    // A wait that ends makes room for another.
    let last = waits[waits.len() - 1];
    rig.interrupt(D, last);
    assert_eq!(rig.finish(last), Err(Errno::EINTR));
    let wait = rig.begin_mounted(holder, wait_for_lock(0));
    assert_eq!(rig.answer(wait), None);
}

#[test]
#[should_panic(expected = "its wait is refused")]
fn known_bug_two_dozen_user_ids_do_not_deny_another_user_its_wait_for_a_lock() {
    let mut rig = Rig::large();
    let (holder, _) = crowd_of_waiters(&mut rig, 24);
    let wait = rig.begin_mounted(holder, wait_for_lock(0));
    assert_eq!(rig.answer(wait), None, "its wait is refused");
}

/// The request that cancels the wait is lost, so the session times out.
#[test]
fn a_deadlocked_wait_whose_session_ends_does_not_report_a_signal() {
    let mut rigs = two_volumes();
    let held = [0, 1].map(|at| rigs[at].create(D));
    for (at, &open) in held.iter().enumerate() {
        rigs[at].call(open, lock(at as u64)).unwrap();
        rigs[at].lose(|_, _, message| message.contains("wait: false"));
    }
    let waits = [0, 1].map(|at| {
        let open = Open { pid: held[1 - at].pid, ..rigs[at].open(D, held[at].file) };
        run_both(&mut rigs, Duration::ZERO);
        rigs[at].begin(open, wait_for_lock(1 - at as u64))
    });
    run_both(&mut rigs, SETTLE * 7);
    let answers = [0, 1].map(|at| rigs[at].answer(waits[at]));
    assert!(answers.contains(&Some(Err(Errno::EDEADLK))), "{answers:?}");
    assert!(!answers.contains(&Some(Err(Errno::EINTR))), "{answers:?}");
}

fn run_both(rigs: &mut [Rig; 2], span: Duration) {
    let until = rigs[0].now().max(rigs[1].now()) + span;
    while let Some(rig) = rigs.iter_mut().filter(|it| it.now() < until).min_by_key(|it| it.now()) {
        rig.run(Duration::from_millis(1));
    }
}

fn two_volumes() -> [Rig; 2] {
    let first = Rig::new();
    let second = first.second_shard();
    [first, second]
}

/// Each process holds a file in one volume, and waits for the next process's file in the other.
#[test]
fn one_wait_of_a_deadlock_over_two_volumes_fails_and_none_of_a_chain() {
    for nodes in [&[D, D][..], &[A, A], &[A, D], &[A, B, C, D]] {
        for is_cycle in [true, false] {
            let mut rigs = two_volumes();
            let held: Vec<_> =
                (0..).zip(nodes).map(|(at, &node)| rigs[at % 2].create(node)).collect();
            for (at, &open) in held.iter().enumerate() {
                rigs[at % 2].call(open, lock(at as u64)).unwrap();
            }
            let mut waits = Vec::new();
            for (at, own) in held.iter().enumerate().skip(usize::from(!is_cycle)) {
                let next = (at + 1) % held.len();
                let open = Open { pid: own.pid, ..rigs[next % 2].open(own.node, held[next].file) };
                run_both(&mut rigs, Duration::ZERO);
                waits.push((next % 2, rigs[next % 2].begin(open, wait_for_lock(at as u64))));
            }
            run_both(&mut rigs, SETTLE * 3);
            let answers: Vec<_> =
                waits.iter().filter_map(|&(rig, id)| rigs[rig].answer(id)).collect();
            assert_eq!(answers, vec![Err(Errno::EDEADLK); usize::from(is_cycle)], "{nodes:?}");
        }
    }
}

/// The writer waits for a reader, which may be waiting for the lock in the other volume.
#[test]
fn a_reader_that_holds_a_lock_in_another_volume_does_not_queue_behind_a_writer() {
    let [mut first, mut second] = two_volumes();
    let holder = first.create(D);
    first.call(holder, lock(1)).unwrap();
    let reader = second.create(B);
    second.call(reader, set(LockOwner::Range(2), LockMode::Shared)).unwrap();
    let [writer, stranger] = [C, D].map(|node| second.open(node, reader.file));
    second.begin(writer, wait_for_lock(3));
    second.run(SETTLE / 10);
    let share = |owner| set(LockOwner::Range(owner), LockMode::Shared);
    assert_eq!(second.call(stranger, share(4)), Err(Errno::EAGAIN));
    assert_eq!(second.call(Open { pid: holder.pid, ..stranger }, share(1)), Ok(Reply::Done));
}

/// The writer may be waiting for a reader that in turn waits for the inherited lock.
#[test]
fn a_reader_that_has_inherited_a_flock_does_not_queue_behind_a_writer() {
    let mut rig = Rig::new();
    let taker = rig.create(D);
    rig.call(taker, set(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    let reader = rig.create(B);
    rig.call(reader, set(LockOwner::Range(2), LockMode::Shared)).unwrap();
    let [writer, heir] = [C, D].map(|node| rig.open(node, reader.file));
    rig.inherited = vec![(heir.pid, taker.handle)];
    rig.begin(writer, wait_for_lock(3));
    rig.run(SETTLE / 10);
    let outcome = rig.call(heir, set(LockOwner::Range(4), LockMode::Shared));
    assert_eq!(outcome, Ok(Reply::Done), "it queues");
}

#[test]
fn an_heirs_second_request_for_a_lock_stays_ahead_of_its_unlock() {
    let mut rig = Rig::new();
    let taker = rig.create(D);
    rig.call(taker, set(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
    let reader = rig.create(B);
    rig.call(reader, set(LockOwner::Range(2), LockMode::Shared)).unwrap();
    let [writer, heir] = [C, D].map(|node| rig.open(node, reader.file));
    rig.inherited = vec![(heir.pid, taker.handle)];
    let write = rig.begin(writer, wait_for_lock(3));
    rig.run(SETTLE / 10);
    let read = rig.begin(heir, set(LockOwner::Range(4), LockMode::Shared));
    rig.call(heir, unlock(4)).unwrap();
    assert_eq!(rig.finish(read), Ok(Reply::Done));
    rig.call(reader, unlock(2)).unwrap();
    rig.run(SETTLE);
    assert_eq!(rig.answer(write), Some(Ok(Reply::Done)), "the heir has kept its lock");
}

#[test]
fn a_waiting_reader_overtakes_a_writer_only_if_it_has_inherited_a_flock() {
    for node in [A, D] {
        let mut rig = Rig::new();
        let taker = rig.create(node);
        rig.call(taker, set(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
        let reader = rig.create(B);
        let share = |owner| set(LockOwner::Range(owner), LockMode::Shared);
        rig.call(reader, share(2)).unwrap();
        let [writer, heir, stranger, slow] =
            [C, node, node, node].map(|it| rig.open(it, reader.file));
        (rig.inherited, rig.uninspectable) = (vec![(heir.pid, taker.handle)], vec![slow.pid]);
        let write = rig.begin(writer, wait_for_lock(3));
        rig.run(SETTLE / 10);
        assert_eq!(rig.call(stranger, share(5)), Err(Errno::EAGAIN));
        assert_eq!(rig.call(slow, share(6)), Err(Errno::EAGAIN));
        let waits = [(heir, 4), (stranger, 5)].map(|(open, owner)| {
            let Op::Lock { lock, .. } = share(owner) else { unreachable!() };
            rig.begin(open, Op::Lock { lock, wait: true })
        });
        rig.run(SETTLE * 2);
        assert_eq!(waits.map(|it| rig.answer(it)), [Some(Ok(Reply::Done)), None]);
        rig.call(heir, unlock(4)).and_then(|_| rig.call(reader, unlock(2))).unwrap();
        assert_eq!(rig.finish(write), Ok(Reply::Done));
        rig.call(writer, unlock(3)).unwrap();
        assert_eq!(rig.finish(waits[1]), Ok(Reply::Done));
    }
}

#[test]
fn a_waiter_that_has_inherited_a_flock_keeps_its_place_in_the_queue() {
    for node in [A, D] {
        let mut rig = Rig::new();
        let taker = rig.create(node);
        rig.call(taker, set(LockOwner::Flock(taker.handle), LockMode::Exclusive)).unwrap();
        let holder = rig.create(B);
        rig.call(holder, lock(1)).unwrap();
        let waiters = [(C, 2), (node, 3), (C, 4)].map(|(it, id)| (rig.open(it, holder.file), id));
        rig.inherited = vec![(waiters[1].0.pid, taker.handle)];
        let waits = waiters.map(|(open, owner)| {
            let wait = rig.begin(open, wait_for_lock(owner));
            rig.run(SETTLE / 10);
            wait
        });
        rig.run(SETTLE * 2);
        rig.call(holder, unlock(1)).unwrap();
        for ((open, owner), wait) in waiters.into_iter().zip(waits) {
            rig.run(SETTLE);
            assert_eq!(rig.answer(wait), Some(Ok(Reply::Done)), "waiter {owner} was overtaken");
            rig.call(open, unlock(owner)).unwrap();
        }
    }
}

#[test]
fn a_deadlock_of_eighteen_waits_over_two_volumes_is_reported() {
    for count in [16, 18, 32] {
        let first = Rig::for_many_files(1 << 20);
        let second = first.second_shard();
        let mut rigs = [first, second];
        let held: Vec<_> = (0..count).map(|at| rigs[at % 2].create([A, B, C, D][at % 4])).collect();
        for (at, &open) in held.iter().enumerate() {
            rigs[at % 2].call(open, lock(at as u64)).unwrap();
        }
        let mut waits = Vec::new();
        for (at, own) in held.iter().enumerate() {
            let next = (at + 1) % count;
            let open = Open { pid: own.pid, ..rigs[next % 2].open(own.node, held[next].file) };
            run_both(&mut rigs, Duration::ZERO);
            waits.push((next % 2, rigs[next % 2].begin(open, wait_for_lock(at as u64))));
        }
        run_both(&mut rigs, SETTLE * 10);
        let answers: Vec<_> = waits.iter().filter_map(|&(rig, id)| rigs[rig].answer(id)).collect();
        assert!(!answers.is_empty(), "the deadlock of {count} waits is not reported");
        assert_eq!(answers, [Err(Errno::EDEADLK)]);
    }
}

#[test]
fn a_handover_keeps_the_order_of_the_waiters_for_a_lock() {
    for nodes in [[C, D, C, D], [D, C, D, C], [D, B, C, A]] {
        expect_order_of_arrival(A, nodes, |rig| rig.hand_over(A, B));
    }
}

#[test]
fn a_takeover_keeps_the_order_of_the_waiters_for_a_lock() {
    expect_order_of_arrival(B, [D, B, C, D], |rig| {
        rig.lose(|from, to, _| from == A || to == A);
        rig.run(SETTLE * 4);
    });
}

#[test]
fn a_lock_that_is_freed_during_a_takeover_goes_to_its_first_waiter() {
    expect_order_of_arrival(B, [D, B, C, D], |rig| rig.lose(|from, to, _| from == A || to == A));
}

/// Has a process on each of `nodes` wait for one lock, which is freed a second after `change_primary`.
fn expect_order_of_arrival(holder: NodeId, nodes: [NodeId; 4], change_primary: fn(&mut Rig)) {
    let mut rig = Rig::new();
    let holder = rig.create(holder);
    rig.call(holder, lock(0)).unwrap();
    let mut waiters = Vec::new();
    for (owner, node) in (1..).zip(nodes) {
        let open = rig.open(node, holder.file);
        waiters.push((owner, open, rig.begin(open, wait_for_lock(owner))));
        rig.run(SETTLE);
    }
    change_primary(&mut rig);
    rig.run(SETTLE);

    let mut last = (0, holder);
    for (owner, open, wait) in waiters {
        rig.call(last.1, set(LockOwner::Range(last.0), LockMode::Unlocked)).unwrap();
        rig.run(SETTLE);
        assert!(rig.answer(wait).is_some(), "a later waiter has overtaken number {owner}");
        last = (owner, open);
    }
}

#[test]
fn a_waiter_for_which_the_file_has_too_many_locks_is_refused() {
    let mut rig = Rig::large();
    let writer = rig.create(A);
    rig.call(writer, lock(0)).unwrap();
    let mut wait = |owner| {
        let Op::Lock { lock, .. } = set(LockOwner::Range(owner), LockMode::Shared) else {
            unreachable!()
        };
        let reader = rig.open(A, writer.file);
        rig.begin(reader, Op::Lock { lock, wait: true })
    };
    let waits: Vec<_> = (1..=1030).map(&mut wait).collect();
    rig.call(writer, set(LockOwner::Range(0), LockMode::Unlocked)).unwrap();
    let refusals: Vec<_> = waits.into_iter().filter_map(|it| rig.finish(it).err()).collect();
    assert_eq!(refusals, [Errno::ENOLCK; 6]);
}

/// PR7.
#[test]
fn a_withdrawn_wait_for_a_lock_costs_the_next_daemon_no_time() {
    let mut rig = Rig::new();
    let holder = rig.create(B);
    rig.call(holder, lock(0)).unwrap();
    let waiter = rig.open(D, holder.file);
    let wait = rig.begin_mounted(waiter, wait_for_lock(1));
    rig.run(4 * SETTLE);
    rig.delay(|_, _, message| message.contains("CallReply"));
    rig.interrupt(D, wait);
    rig.run(SETTLE / 10);
    rig.heal();
    assert_eq!(rig.finish(wait), Err(Errno::EINTR));
    assert_eq!(rig.waiting_since(D), None);
}

/// TC2.
#[test]
fn a_reader_stays_behind_a_waiting_writer_through_a_handover() {
    let mut rig = Rig::new();
    let holder = rig.create(C);
    let shared = |owner| {
        let Op::Lock { lock, .. } = set(LockOwner::Range(owner), LockMode::Shared) else {
            panic!()
        };
        Op::Lock { lock, wait: true }
    };
    rig.call(holder, shared(0)).unwrap();
    let waits = [(D, wait_for_lock(1)), (B, shared(2))].map(|(node, op)| {
        let open = rig.open(node, holder.file);
        let wait = rig.begin(open, op);
        rig.run(SETTLE);
        wait
    });
    rig.hand_over(A, B);
    rig.run(SETTLE);
    assert_eq!(waits.map(|it| rig.answer(it)), [None, None]);
    rig.call(holder, set(LockOwner::Range(0), LockMode::Unlocked)).unwrap();
    rig.finish(waits[0]).unwrap();
}

/// E19. The kernel gives the wait to the next daemon, which asks for the lock anew.
#[test]
#[should_panic(expected = "a later waiter has overtaken")]
fn known_bug_a_waiter_keeps_its_place_through_a_restart_of_its_daemon() {
    let mut rig = Rig::new();
    let holder = rig.create(A);
    rig.call(holder, lock(0)).unwrap();
    let [first, second] = [D, B].map(|node| rig.open(node, holder.file));
    rig.begin_mounted(first, wait_for_lock(1));
    rig.run(SETTLE);
    let later = rig.begin_mounted(second, wait_for_lock(2));
    rig.crash(D);
    rig.begin_mounted(first, wait_for_lock(1));
    rig.run(4 * SETTLE);
    rig.call(holder, set(LockOwner::Range(0), LockMode::Unlocked)).unwrap();
    rig.run(SETTLE);
    assert_eq!(rig.answer(later), None, "a later waiter has overtaken");
}

/// `SH8c`.
#[test]
fn a_cycle_that_another_thread_can_end_is_a_deadlock_only_if_it_lasts() {
    let byte = |owner, mode, start| {
        let lock = Lock { owner: LockOwner::Range(owner), mode, start, end: start, pid: 0 };
        Op::Lock { lock, wait: mode != LockMode::Unlocked }
    };
    for (waiting_thread, unlocks) in [(1, false), (3, true), (3, false)] {
        let mut rig = Rig::new();
        let first = rig.create(D);
        let second = rig.open(B, first.file);
        let steps =
            [(first, 1, 1, 0), (second, 2, 2, 1), (first, 1, waiting_thread, 1), (second, 2, 2, 0)];
        let [.., own, other] = steps.map(|(open, owner, thread, at)| {
            rig.task = emberfs_types::Task::Thread(thread);
            let call = rig.begin_mounted(open, byte(owner, LockMode::Exclusive, at));
            rig.run(SETTLE / 10);
            call
        });
        if waiting_thread != 1 {
            rig.run(5 * SETTLE);
            assert_eq!([own, other].map(|it| rig.answer(it)), [None, None]);
            if unlocks {
                rig.call(first, byte(1, LockMode::Unlocked, 0)).unwrap();
            }
            rig.run(7 * SETTLE);
        }
        let answers: Vec<_> = [own, other].into_iter().filter_map(|it| rig.answer(it)).collect();
        assert_eq!(answers, [if unlocks { Ok(Reply::Done) } else { Err(Errno::EDEADLK) }]);
    }
}

/// UF1 and UR1.
#[test]
fn a_holder_that_locks_again_during_a_takeover_keeps_its_flock() {
    use LockMode::{Exclusive, Shared};
    for (held, mode) in [(Exclusive, Exclusive), (Exclusive, Shared), (Shared, Shared)] {
        let flock = |handle, mode| {
            let owner = LockOwner::Flock(handle);
            Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: true }
        };
        for (near, far) in [(D, B), (B, D), (D, C), (C, D)] {
            let mut rig = Rig::new();
            let holder = rig.create(near);
            rig.call(holder, flock(holder.handle, held)).unwrap();
            let waiter = rig.open(far, holder.file);
            let wait = rig.begin_mounted(waiter, flock(waiter.handle, Exclusive));
            rig.run(SETTLE);
            rig.isolate(&[A]);
            rig.call(holder, flock(holder.handle, mode)).expect("the holder has lost its lock");
            rig.run(SETTLE);
            assert_eq!(rig.answer(wait), None, "the waiter has a lock that is held");
        }
    }
}

/// VL4.
#[test]
fn the_second_of_two_readers_that_try_to_upgrade_a_flock_succeeds() {
    let flock = |open: Open, mode, wait| {
        let owner = LockOwner::Flock(open.handle);
        Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait }
    };
    for (node, waits) in [(A, false), (D, false), (D, true)] {
        let mut rig = Rig::new();
        let first = rig.create(node);
        let second = rig.open(B, first.file);
        for reader in [first, second] {
            rig.call(reader, flock(reader, LockMode::Shared, false)).unwrap();
        }
        let upgrade = rig.begin_mounted(first, flock(first, LockMode::Exclusive, waits));
        if waits {
            rig.run(SETTLE);
            rig.interrupt(node, upgrade);
        }
        assert_eq!(rig.finish(upgrade), Err(if waits { Errno::EINTR } else { Errno::EAGAIN }));
        rig.call(second, flock(second, LockMode::Exclusive, false)).unwrap();
        assert_eq!(rig.call(first, flock(first, LockMode::Shared, false)), Err(Errno::EAGAIN));
    }
}

/// VL1.
#[test]
fn a_reader_whose_upgrade_has_lost_to_a_writer_does_not_get_its_flock_back_in_a_takeover() {
    use LockMode::{Exclusive, Shared, Unlocked};
    let flock = |open: Open, mode, wait| {
        let owner = LockOwner::Flock(open.handle);
        Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait }
    };
    let mut rig = Rig::new();
    let upgrader = rig.create(D);
    let [other, writer] = [D; 2].map(|it| rig.open(it, upgrader.file));
    for reader in [upgrader, other] {
        rig.call(reader, flock(reader, Shared, true)).unwrap();
    }
    let [wait, upgrade] = [writer, upgrader].map(|it| {
        let call = rig.begin_mounted(it, flock(it, Exclusive, true));
        rig.run(SETTLE);
        call
    });
    rig.lose(|from, to, _| [from, to].contains(&A) && ![from, to].contains(&D));
    rig.begin_mounted(other, flock(other, Unlocked, false));
    rig.run(SETTLE / 10);
    assert_eq!(rig.answer(wait), None, "the next primary would not know of the dropped lock");
    rig.run(5 * SETTLE);
    rig.interrupt(D, upgrade);
    rig.run(SETTLE);
    let has_written = rig.answer(wait) == Some(Ok(Reply::Done));
    let is_read = rig.call(upgrader, flock(upgrader, Shared, false)).is_ok();
    assert_ne!(has_written, is_read, "exactly one of them must have the lock");
}

/// UF4.
#[test]
fn a_deadlock_of_single_threads_is_found_at_once_after_a_reload() {
    assert_deadlock_is_found_at_once(|rig, _| rig.reload(D));
}

/// UF4. Nothing in the kernel's request says that the owner is a process.
#[test]
#[should_panic(expected = "the deadlock lasts")]
fn known_bug_a_deadlock_of_a_process_is_found_at_once_whichever_thread_took_its_lock() {
    assert_deadlock_is_found_at_once(|rig, first| {
        let (owner, mode) = (LockOwner::Range(first.pid.into()), LockMode::Exclusive);
        let lock = Lock { owner, mode, start: 5, end: 5, pid: 0 };
        rig.task = emberfs_types::Task::Thread(999);
        let call = rig.begin_mounted(first, Op::Lock { lock, wait: true });
        rig.finish(call).unwrap();
    });
}

fn assert_deadlock_is_found_at_once(before_waits: impl FnOnce(&mut Rig, Open)) {
    let mut rig = Rig::new();
    let first = rig.create(D);
    let second = rig.open(B, first.file);
    let take = |rig: &mut Rig, open: Open, start| {
        let (owner, mode) = (LockOwner::Range(open.pid.into()), LockMode::Exclusive);
        let lock = Lock { owner, mode, start, end: start, pid: 0 };
        rig.task = emberfs_types::Task::Thread(open.pid);
        let call = rig.begin_mounted(open, Op::Lock { lock, wait: true });
        rig.run(2 * SETTLE);
        rig.answer(call)
    };
    assert_eq!(take(&mut rig, first, 0), Some(Ok(Reply::Done)));
    assert_eq!(take(&mut rig, second, 1), Some(Ok(Reply::Done)));
    before_waits(&mut rig, first);
    assert_eq!(take(&mut rig, first, 1), None);
    assert_eq!(take(&mut rig, second, 0), Some(Err(Errno::EDEADLK)), "the deadlock lasts");
}
