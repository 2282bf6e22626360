//! A lock belongs to its holder, and to those born of it while it was held.

use std::time::Duration;

use emberfs_types::{
    Errno, FileId, Lock, LockMode, LockOwner, Name, Op, PageCacheRole, Reply, Version,
};

use crate::deliveries::rename;
use crate::exits::run_both;
use crate::rig::{A, B, D, Open, Rig, create, write};

pub const SECOND: Duration = Duration::from_secs(1);
const READ: Op = Op::Read { offset: 0, len: 100 };

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Fcntl,
    /// Through the mount, where it may be its open file's.
    KernelFcntl,
    Flock,
    LockFile,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Cut,
    Crash,
    /// A crash after a reload that has kept the lock.
    LaterCrash,
}

pub fn set(owner: LockOwner, mode: LockMode) -> Op {
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait: false }
}

pub fn take(rig: &mut Rig, holder: Open, kind: Kind) {
    let top = Open { file: FileId::ROOT, handle: rig.new_handle(), ..holder };
    let answer = match kind {
        Kind::Fcntl => rig.call(holder, set(LockOwner::Range(1), LockMode::Exclusive)),
        Kind::KernelFcntl => {
            let lock = set(LockOwner::Range(1), LockMode::Exclusive);
            rig.call_as(PageCacheRole::Uncached, holder, lock)
        }
        Kind::Flock => rig.call(holder, set(LockOwner::Flock(holder.handle), LockMode::Exclusive)),
        Kind::LockFile => rig.call(top, create("dovecot-uidlist.lock")),
    };
    answer.unwrap();
}

pub fn close(rig: &mut Rig, by: Open) {
    let closing = set(LockOwner::Range(by.pid.into()), LockMode::Unlocked);
    rig.call_as(PageCacheRole::Uncached, by, closing).unwrap();
}

pub fn begin_close(rig: &mut Rig, by: Open) {
    rig.begin_mounted(by, set(LockOwner::Range(by.pid.into()), LockMode::Unlocked));
    rig.run(SECOND / 100);
}

pub fn lose_locks(rig: &mut Rig, fault: Fault) {
    match fault {
        Fault::Cut => {
            rig.isolate(&[D]);
            rig.run(8 * SECOND);
            rig.heal();
        }
        Fault::Crash => rig.crash(D),
        Fault::LaterCrash => {
            rig.reload(D);
            rig.run(SECOND);
            rig.crash(D);
        }
    }
    rig.run(3 * SECOND);
}

/// Whether a process's next change fails. It makes a file of its own.
pub fn is_fenced(rig: &mut Rig, process: Open) -> bool {
    let top = Open { file: FileId::ROOT, handle: rig.new_handle(), ..process };
    let answer = rig.call(top, create(&top.handle.0.to_string()));
    assert!(matches!(answer, Ok(_) | Err(Errno::EIO)), "{answer:?}");
    answer.is_err()
}

/// Runs a test for each kind of lock and each way to lose it. It gets a process that has yet to take the lock.
pub fn check(test: impl Fn(&mut Rig, Open, Kind, Fault)) {
    for kind in [Kind::Fcntl, Kind::Flock, Kind::LockFile] {
        for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
            println!("{kind:?}, {fault:?}");
            let mut rig = Rig::new();
            let holder = rig.create(D);
            test(&mut rig, holder, kind, fault);
        }
    }
}

/// `TL3f`.
#[test]
fn those_born_while_a_lock_was_held_are_fenced_once_and_nobody_else_is() {
    check(|rig, holder, kind, fault| {
        let older = rig.fork(holder);
        take(rig, holder, kind);
        let (child, olders_child) = (rig.fork(holder), rig.fork(older));
        let grandchild = rig.fork(child);
        lose_locks(rig, fault);
        let later = [rig.fork(holder), rig.fork(child)];
        for member in [child, grandchild].into_iter().chain(later) {
            assert_eq!([is_fenced(rig, member), is_fenced(rig, member)], [true, false]);
        }
        for stranger in [older, olders_child, Open { pid: 1000, ..holder }] {
            assert!(!is_fenced(rig, stranger));
        }
    });
}

#[test]
fn a_service_that_was_started_under_an_earlier_lock_is_not_fenced_for_a_later_one() {
    check(|rig, agent, kind, fault| {
        take(rig, agent, Kind::Fcntl);
        let master = rig.fork(agent);
        rig.call(agent, set(LockOwner::Range(1), LockMode::Unlocked)).unwrap();
        take(rig, agent, kind);
        lose_locks(rig, fault);
        let worker = rig.fork(master);
        assert!(!is_fenced(rig, worker) && !is_fenced(rig, master));
    });
}

#[test]
fn a_service_is_no_member_although_the_script_that_started_it_has_ended_undated() {
    for searches in [false, true] {
        let rig = &mut Rig::new();
        let agent = rig.create(D);
        let script = rig.fork(agent);
        let master = rig.fork(script);
        rig.use_library(master);
        rig.kernel.vanished.lock().unwrap().push(script.pid);
        take(rig, agent, Kind::Fcntl);
        let worker = rig.fork(master);
        rig.searches = searches;
        lose_locks(rig, Fault::Cut);
        assert!(!is_fenced(rig, worker) && !is_fenced(rig, master));
    }
}

#[test]
fn a_family_gains_no_member_once_its_head_has_closed_the_file_or_exited() {
    for exits in [false, true] {
        check(|rig, agent, kind, fault| {
            take(rig, agent, kind);
            let master = rig.fork(agent);
            lose_locks(rig, fault);
            let early = rig.fork(master);
            if exits {
                rig.exit(agent);
                rig.run(SECOND / 50);
            } else {
                assert!(is_fenced(rig, agent));
                let (job, step) = (rig.fork(agent), rig.fork(master));
                assert!(!is_fenced(rig, job), "its parent knew of the loss");
                assert_eq!(
                    is_fenced(rig, step),
                    kind != Kind::LockFile,
                    "a script goes on unawares"
                );
                rig.call(agent, Op::Release).unwrap();
            }
            for reloads in [false, true] {
                let worker = rig.fork(master);
                assert!(!is_fenced(rig, worker), "reloads: {reloads}");
                rig.run(3 * SECOND);
                rig.reload(D);
            }
            assert!(is_fenced(rig, early), "its fence has ended with the family");
        });
    }
}

#[test]
fn a_family_gains_no_member_once_its_head_has_unlocked_even_before_the_loss_is_known() {
    for is_known in [false, true] {
        let rig = &mut Rig::new();
        let agent = rig.create(D);
        take(rig, agent, Kind::Fcntl);
        rig.isolate(&[D]);
        is_known.then(|| lose_locks(rig, Fault::Cut));
        rig.begin(agent, set(LockOwner::Range(1), LockMode::Unlocked));
        let service = rig.fork(agent);
        lose_locks(rig, Fault::Cut);
        assert!(!is_fenced(rig, service));
    }
}

#[test]
fn a_lost_lock_gains_members_under_the_next_daemon_too() {
    check(|rig, holder, kind, fault| {
        take(rig, holder, kind);
        lose_locks(rig, fault);
        rig.reload(D);
        let child = rig.fork(holder);
        assert!(is_fenced(rig, child));
    });
}

#[test]
fn a_members_change_to_another_volume_does_not_outlast_the_lock_and_an_older_childs_does() {
    for is_member in [true, false] {
        let mut locks = Rig::new();
        let mut data = locks.second_shard();
        let (holder, file) = (locks.create(D), data.create(D));
        let older = locks.fork(holder);
        take(&mut locks, holder, Kind::Fcntl);
        let pid = if is_member { locks.fork(holder).pid } else { older.pid };
        let writer = Open { pid, handle: data.new_handle(), ..file };
        data.call(writer, Op::Open { access: 6 }).unwrap();
        data.lose(|_, _, message| message.contains("late"));
        let change = data.begin(writer, write("late"));
        run_both(&mut locks, &mut data, SECOND / 10);
        locks.isolate(&[D]);
        let rival = locks.open(B, holder.file);
        let Op::Lock { lock, .. } = set(LockOwner::Range(2), LockMode::Exclusive) else { panic!() };
        let wait = locks.begin(rival, Op::Lock { lock, wait: true });
        while locks.answer(wait).is_none() {
            run_both(&mut locks, &mut data, SECOND / 100);
        }
        data.heal();
        assert_eq!(data.finish(change).is_err(), is_member);
        let reader = data.open(B, file.file);
        let expected = if is_member { "" } else { "late" };
        assert_eq!(data.call(reader, READ), Ok(Reply::Data(expected.into())));
    }
}

/// The holder dies of a timeout, and its orphans have no mark. Its node hears of the loss only later.
#[test]
fn a_family_outlasts_a_holder_that_exits_while_its_lock_is_in_doubt() {
    for kind in [Kind::Fcntl, Kind::Flock, Kind::LockFile] {
        for is_late_fork in [false, true] {
            let rig = &mut Rig::new();
            let (holder, log) = (rig.create(D), rig.create(D));
            let log = Open { pid: holder.pid, handle: rig.new_handle(), ..log };
            rig.call(log, Op::Open { access: 6 }).unwrap();
            take(rig, holder, kind);
            let early = rig.fork(log);
            rig.isolate(&[D]);
            rig.run(5 * SECOND);
            let child = if is_late_fork { rig.fork(log) } else { early };
            rig.begin(Open { pid: 0, ..holder }, Op::Release);
            rig.exit(holder);
            rig.kernel.set_parent(child.pid, Some(0));
            lose_locks(rig, Fault::Cut);
            assert!(is_late_fork || is_fenced(rig, child), "{kind:?}");
            assert_eq!(rig.call(child, write("stale")), Err(Errno::EIO), "{kind:?}");
        }
    }
}

#[test]
fn a_takers_child_stays_a_member_while_the_lock_lives_on_in_another_process() {
    for exits in [false, true] {
        let rig = &mut Rig::new();
        let taker = rig.create(D);
        take(rig, taker, Kind::Flock);
        let child = rig.fork(taker);
        // The kernel gives the end of the tick in which it was born.
        rig.kernel.births.lock().unwrap().insert(child.pid, rig.now() + SECOND / 200);
        close(rig, taker);
        exits.then(|| rig.exit(taker));
        lose_locks(rig, Fault::Cut);
        assert!(is_fenced(rig, child));
    }
}

#[test]
fn the_child_of_a_process_that_is_sent_a_flock_after_its_loss_is_fenced() {
    for uid in [0, 1] {
        let rig = &mut Rig::new();
        let (dispatcher, worker) = (rig.create(D), rig.create(D));
        take(rig, dispatcher, Kind::Flock);
        lose_locks(rig, Fault::Cut);
        rig.uid = uid;
        assert!(!is_fenced(rig, worker));
        rig.inherited.push((worker.pid, dispatcher.handle));
        let job = rig.fork(worker);
        // The lock's own user needs no such hint.
        (uid != 0).then(|| close(rig, Open { pid: job.pid, ..dispatcher }));
        assert!(is_fenced(rig, job));
    }
}

#[test]
fn a_process_that_is_sent_a_lost_flock_and_closes_it_uninspected_leaves_its_child_in_the_family() {
    for child_closes_first in [true, false] {
        let rig = &mut Rig::new();
        let (dispatcher, worker) = (rig.create(D), rig.create(D));
        let older = rig.fork(worker);
        rig.run(SECOND / 10);
        take(rig, dispatcher, Kind::Flock);
        lose_locks(rig, Fault::Cut);
        rig.searches = false;
        let job = rig.fork(worker);
        let closers = if child_closes_first { [job, worker] } else { [worker, job] };
        for Open { pid, .. } in closers {
            close(rig, Open { pid, ..dispatcher });
        }
        rig.run(SECOND / 10);
        let later = rig.fork(worker);
        assert_eq!([job, older, later].map(|it| is_fenced(rig, it)), [true, false, false]);
    }
}

#[test]
fn a_holder_that_has_been_told_and_keeps_its_flock_open_may_start_scripts() {
    let rig = &mut Rig::new();
    let holder = rig.create(D);
    take(rig, holder, Kind::Flock);
    lose_locks(rig, Fault::Cut);
    assert!(is_fenced(rig, holder));
    let script = rig.fork(holder);
    close(rig, script);
    let command = rig.fork(script);
    assert!(!is_fenced(rig, command) && !is_fenced(rig, script));
}

/// `YL1`.
#[test]
fn a_script_that_exits_before_any_search_takes_its_descriptors_with_it() {
    let rig = &mut Rig::new();
    let (shell, log) = (rig.create(D), rig.create(D));
    let log = Open { pid: shell.pid, handle: rig.new_handle(), ..log };
    rig.call(log, Op::Open { access: 6 }).unwrap();
    let flock = rig.fork(shell);
    take(rig, flock, Kind::Flock);
    close(rig, flock);
    rig.exit(flock);
    let cat = rig.fork(log);
    rig.searches = false;
    lose_locks(rig, Fault::Cut);
    close(rig, shell);
    rig.call(Open { pid: 0, ..shell }, Op::Release).unwrap();
    rig.exit(shell);
    rig.kernel.set_parent(cat.pid, Some(0));
    assert_eq!(rig.call(cat, write("stale")), Err(Errno::EIO));
}

#[test]
fn a_process_that_was_sent_a_flock_and_exits_once_that_is_in_doubt_takes_its_descriptors_with_it() {
    for is_loss_known in [false, true] {
        let rig = &mut Rig::new();
        let (dispatcher, worker) = (rig.create(D), rig.create(D));
        take(rig, dispatcher, Kind::Flock);
        let cat = rig.fork(worker);
        rig.searches = false;
        rig.isolate(&[D]);
        rig.run(5 * SECOND);
        is_loss_known.then(|| lose_locks(rig, Fault::Cut));
        rig.kernel.vanished.lock().unwrap().push(worker.pid);
        close(rig, Open { pid: worker.pid, ..dispatcher });
        rig.exit(worker);
        rig.kernel.set_parent(cat.pid, Some(0));
        lose_locks(rig, Fault::Cut);
        assert_eq!(rig.call(cat, write("stale")), Err(Errno::EIO));
    }
}

/// `ZF2`.
#[test]
fn the_child_of_a_process_that_is_sent_a_flock_waits_while_that_is_in_doubt() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let (dispatcher, worker) = (locks.create(D), data.create(D));
    take(&mut locks, dispatcher, Kind::Flock);
    data.call(worker, write("early")).unwrap();
    data.inherited.push((worker.pid, dispatcher.handle));
    locks.isolate(&[D]);
    run_both(&mut locks, &mut data, 4 * SECOND);
    let job = Open { handle: data.new_handle(), ..data.fork(worker) };
    assert_eq!(data.call(job, Op::Open { access: 6 }), Err(Errno::EIO));
    assert_eq!(data.call(Open { pid: job.pid, ..worker }, write("stale")), Err(Errno::EIO));
    let stranger = data.create(D);
    data.call(stranger, write("sound")).unwrap();
}

/// Has a shell open a file, and start `flock`, a keeper of the descriptor and a child without it. Gives the child.
fn share_flock(rig: &mut Rig, shell: Open) -> Open {
    let (flock, keeper) = (rig.fork(shell), rig.fork(shell));
    take(rig, flock, Kind::Flock);
    rig.inherited = vec![(keeper.pid, shell.handle)];
    rig.fork(shell)
}

/// `TL3i`.
#[test]
fn an_opener_that_left_a_flock_before_its_loss_keeps_its_children_in_the_family() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        for exits in [false, true] {
            println!("{fault:?}, exits: {exits}");
            let rig = &mut Rig::new();
            let shell = rig.create(D);
            let older = rig.fork(shell);
            let early = share_flock(rig, shell);
            // It has two descriptors.
            close(rig, shell);
            rig.run(SECOND / 10);
            let child = rig.fork(shell);
            close(rig, shell);
            rig.run(SECOND / 10);
            let (later, olders_child) = (rig.fork(shell), rig.fork(older));
            exits.then(|| rig.exit(shell));
            lose_locks(rig, fault);
            for member in [early, child] {
                assert!(is_fenced(rig, member), "the child has escaped its family");
            }
            rig.reload(D);
            for free in
                [older, olders_child, later, child].into_iter().chain((!exits).then_some(shell))
            {
                assert!(!is_fenced(rig, free), "{}", free.pid);
            }
        }
    }
}

/// `TL3r`.
#[test]
fn an_opener_that_has_closed_is_no_member_although_its_lock_dates_from_the_tick_of_its_birth() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        let rig = &mut Rig::new();
        let shell = rig.create(D);
        let child = share_flock(rig, shell);
        rig.kernel.births.lock().unwrap().insert(shell.pid, rig.now());
        rig.run(SECOND / 10);
        close(rig, shell);
        lose_locks(rig, fault);
        assert!(!is_fenced(rig, shell) && is_fenced(rig, child), "{fault:?}");
    }
}

/// `TL3s`.
#[test]
fn a_sharer_that_closes_once_the_lock_may_have_passed_on_is_fenced_once() {
    for fault in [Fault::Cut, Fault::Crash] {
        for searches in [false, true] {
            let rig = &mut Rig::new();
            let shell = rig.create(D);
            let elder = rig.fork(shell);
            rig.run(SECOND / 10);
            share_flock(rig, shell);
            rig.searches = searches;
            rig.isolate(&[D]);
            rig.run(8 * SECOND);
            for sharer in [shell, elder] {
                begin_close(rig, sharer);
            }
            rig.heal();
            (fault == Fault::Crash).then(|| rig.crash(D));
            rig.run(3 * SECOND);
            for sharer in [shell, elder] {
                let fenced = [is_fenced(rig, sharer), is_fenced(rig, sharer)];
                assert_eq!(fenced, [true, false], "{fault:?}, searches: {searches}");
            }
        }
    }
}

/// `TL3s`. Version 5 does not store whether the lock was in doubt at a close.
#[test]
fn at_version_5_a_crash_fences_a_sharer_that_closed_in_a_cut() {
    let rig = &mut Rig::new();
    rig.set_version(Version::V5);
    let shell = rig.create(D);
    share_flock(rig, shell);
    rig.searches = false;
    rig.isolate(&[D]);
    rig.run(8 * SECOND);
    begin_close(rig, shell);
    rig.heal();
    lose_locks(rig, Fault::Crash);
    assert_eq!([is_fenced(rig, shell), is_fenced(rig, shell)], [true, false]);
}

/// `TL3s`.
#[test]
fn an_elder_sharer_that_closes_a_lost_locks_file_before_any_search_is_fenced() {
    let rig = &mut Rig::new();
    let shell = rig.create(D);
    let elder = rig.fork(shell);
    rig.run(SECOND / 10);
    share_flock(rig, shell);
    rig.searches = false;
    lose_locks(rig, Fault::Crash);
    begin_close(rig, elder);
    assert!(is_fenced(rig, elder));
}

/// `TL3s`.
#[test]
fn a_sharer_in_a_guest_that_closes_after_an_unseen_pause_is_fenced() {
    let rig = &mut Rig::of_guests();
    let shell = rig.create(D);
    share_flock(rig, shell);
    rig.paused = vec![D];
    rig.isolate(&[D]);
    rig.run(8 * SECOND);
    rig.paused.clear();
    begin_close(rig, shell);
    rig.heal();
    rig.run(3 * SECOND);
    assert_eq!([is_fenced(rig, shell), is_fenced(rig, shell)], [true, false]);
}

#[test]
fn a_sharer_in_a_guest_is_no_member_once_a_renewal_has_followed_its_close() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        let rig = &mut Rig::of_guests();
        let shell = rig.create(D);
        let child = share_flock(rig, shell);
        close(rig, shell);
        rig.run(SECOND);
        lose_locks(rig, fault);
        assert!(!is_fenced(rig, shell) && is_fenced(rig, child), "{fault:?}");
    }
}

#[test]
fn a_sharer_that_closed_in_a_takeover_which_the_lock_survived_is_no_member() {
    let rig = &mut Rig::new();
    let shell = rig.create(D);
    let child = share_flock(rig, shell);
    rig.isolate(&[A, D]);
    rig.run(3 * SECOND);
    begin_close(rig, shell);
    rig.isolate(&[A]);
    rig.run(5 * SECOND);
    assert!(!is_fenced(rig, child), "the lock was lost too early");
    lose_locks(rig, Fault::Cut);
    assert!(!is_fenced(rig, shell) && is_fenced(rig, child));
}

#[test]
fn an_opener_is_no_head_of_its_childs_own_lock_or_of_a_flock_that_follows_its_close() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        for kind in [Kind::Fcntl, Kind::KernelFcntl, Kind::Flock] {
            let rig = &mut Rig::new();
            let server = rig.create(D);
            let worker = rig.fork(server);
            rig.kernel.own_lockers.lock().unwrap().push(worker.pid);
            take(rig, worker, kind);
            let other = rig.fork(server);
            close(rig, server);
            if kind == Kind::Flock {
                rig.call(worker, set(LockOwner::Flock(worker.handle), LockMode::Unlocked)).unwrap();
                rig.run(SECOND / 10);
                take(rig, worker, kind);
            }
            lose_locks(rig, fault);
            assert!(!is_fenced(rig, other) && !is_fenced(rig, server), "{fault:?}, {kind:?}");
        }
    }
}

/// `TL3j`. A child is born with its parent's descriptors, and so it is the child that closes the lock's.
#[test]
fn a_sharer_that_left_a_lock_which_it_had_not_opened_keeps_its_children_in_the_family() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        for kind in [Kind::Flock, Kind::KernelFcntl] {
            for (child_closes_first, exits) in [(true, false), (true, true), (false, false)] {
                println!("{fault:?}, {kind:?}, {child_closes_first}, {exits}");
                let rig = &mut Rig::new();
                let taker = rig.create(D);
                let sharer = rig.fork(taker);
                rig.run(SECOND / 10);
                take(rig, taker, kind);
                let child = rig.fork(sharer);
                for closer in if child_closes_first { [child, sharer] } else { [sharer, child] } {
                    close(rig, closer);
                }
                rig.run(SECOND / 10);
                let later = rig.fork(sharer);
                exits.then(|| rig.exit(sharer));
                lose_locks(rig, fault);
                assert!(is_fenced(rig, child), "the child has escaped its family");
                assert!(exits || (!is_fenced(rig, later) && !is_fenced(rig, sharer)));
            }
        }
    }
}

#[test]
fn a_sharer_that_had_exited_under_an_earlier_daemon_takes_its_descriptors_with_it() {
    let rig = &mut Rig::new();
    let (taker, sharer) = (rig.create(D), rig.create(D));
    take(rig, taker, Kind::Flock);
    let cat = rig.fork(sharer);
    for Open { pid, .. } in [cat, sharer] {
        close(rig, Open { pid, ..taker });
    }
    rig.exit(sharer);
    rig.kernel.set_parent(sharer.pid, None);
    rig.kernel.set_parent(cat.pid, Some(0));
    lose_locks(rig, Fault::Crash);
    assert_eq!(rig.call(cat, write("stale")), Err(Errno::EIO));
}

#[test]
fn the_order_of_births_decides_within_the_tick_of_a_heads_error_or_unlock() {
    for is_told in [false, true] {
        let rig = &mut Rig::new();
        let holder = rig.create(D);
        take(rig, holder, Kind::Flock);
        lose_locks(rig, Fault::Cut);
        rig.searches = false;
        let (tick_ends, before) = (rig.now() + SECOND / 100, rig.fork(holder));
        if is_told {
            assert!(is_fenced(rig, holder));
        } else {
            rig.call(holder, set(LockOwner::Flock(holder.handle), LockMode::Unlocked)).unwrap();
        }
        let after = rig.fork(holder);
        rig.kernel.births.lock().unwrap().extend([before, after].map(|it| (it.pid, tick_ends)));
        assert_eq!([before, after].map(|it| is_fenced(rig, it)), [true, false], "{is_told}");
    }
}

#[test]
fn a_member_that_is_found_to_have_the_lock_only_after_its_error_keeps_its_earlier_children() {
    let rig = &mut Rig::new();
    let taker = rig.create(D);
    take(rig, taker, Kind::Flock);
    let member = rig.fork(taker);
    close(rig, taker);
    rig.exit(taker);
    lose_locks(rig, Fault::Cut);
    rig.searches = false;
    rig.inherited.push((member.pid, taker.handle));
    let before = rig.fork(member);
    assert!(is_fenced(rig, member));
    let after = rig.fork(member);
    assert_eq!([before, after].map(|it| is_fenced(rig, it)), [true, false]);
}

/// Has a process share a `flock` that is younger than itself, and start a child. Gives both.
fn sharer_and_child(rig: &mut Rig) -> [Open; 2] {
    let taker = rig.create(D);
    let sharer = rig.fork(taker);
    rig.run(SECOND / 10);
    take(rig, taker, Kind::Flock);
    [sharer, rig.fork(sharer)]
}

/// `TL3n`.
#[test]
fn a_sharers_child_stays_a_member_although_the_daemon_restarts_between_their_closes() {
    for (first, second) in [(0, 1), (1, 0)] {
        let rig = &mut Rig::new();
        let pair @ [sharer, child] = sharer_and_child(rig);
        close(rig, pair[first]);
        let grandchild = rig.fork(child);
        rig.reload(D);
        close(rig, pair[second]);
        rig.run(SECOND / 10);
        let later = rig.fork(sharer);
        lose_locks(rig, Fault::Cut);
        assert!(is_fenced(rig, child) && is_fenced(rig, grandchild), "a member has escaped");
        assert!(!is_fenced(rig, sharer) && !is_fenced(rig, later));
    }
}

#[test]
fn a_restart_keeps_the_closers_of_a_lock() {
    let rig = &mut Rig::new();
    let (taker, receiver) = (rig.create(D), rig.create(D));
    take(rig, taker, Kind::Flock);
    let child = rig.fork(receiver);
    for Open { pid, .. } in [child, receiver] {
        close(rig, Open { pid, ..taker });
    }
    lose_locks(rig, Fault::Crash);
    assert!(is_fenced(rig, child), "a member has escaped");
}

/// `TL3p`. A script's many commands do not make the family forget the sharer.
#[test]
fn a_sharer_whose_child_has_exited_before_it_still_takes_its_descriptors_with_it() {
    let rig = &mut Rig::new();
    let [sharer, child] = sharer_and_child(rig);
    let log = Open { pid: sharer.pid, handle: rig.new_handle(), ..rig.create(D) };
    rig.call(log, Op::Open { access: 6 }).unwrap();
    let orphan = Open { pid: rig.fork(child).pid, ..log };
    rig.kernel.set_parent(orphan.pid, Some(0));
    let commands: Vec<_> = (0..100).map(|_| rig.fork(sharer)).collect();
    for process in [child, sharer].into_iter().chain(commands) {
        close(rig, process);
        rig.exit(process);
    }
    lose_locks(rig, Fault::Cut);
    assert_eq!(rig.call(orphan, write("stale")), Err(Errno::EIO));
}

#[test]
fn an_orphan_without_a_mark_that_closes_the_file_is_a_member_and_gets_one_error() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        let rig = &mut Rig::new();
        let [sharer, child] = sharer_and_child(rig);
        close(rig, sharer);
        rig.exit(sharer);
        rig.kernel.set_parent(child.pid, Some(0));
        close(rig, child);
        lose_locks(rig, fault);
        assert!(is_fenced(rig, child), "{fault:?}");
        rig.reload(D);
        assert!(!is_fenced(rig, child), "{fault:?}");
    }
}

/// `TL3q`. The locks are on one descriptor, or are lock files in one directory.
#[test]
fn each_of_a_holders_two_locks_keeps_its_own_family_through_a_reload() {
    let change = |rig: &mut Rig, holder: Open, lock: &str, takes: bool| {
        let mode = if takes { LockMode::Exclusive } else { LockMode::Unlocked };
        let top = Open { file: FileId::ROOT, handle: rig.new_handle(), ..holder };
        let name = Name::new(lock.as_bytes()).unwrap();
        let answer = match lock {
            "fcntl" => rig.call(holder, set(LockOwner::Range(1), mode)),
            "flock" => rig.call(holder, set(LockOwner::Flock(holder.handle), mode)),
            _ if takes => rig.call(top, create(lock)),
            _ => rig.call(top, Op::Remove { name, directory: false }),
        };
        answer.unwrap();
    };
    let pairs = [["fcntl", "flock"], ["dovecot-uidlist.lock", "dovecot.index.log.newlock"]];
    for [first, second] in pairs.into_iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
        for (fault, frees_a_slot) in
            [Fault::Cut, Fault::Crash].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let rig = &mut Rig::new();
            let (holder, other) = (rig.create(D), rig.create(D));
            let older = rig.fork(holder);
            change(rig, holder, first, true);
            let child = rig.fork(holder);
            frees_a_slot.then(|| rig.call(other, Op::Release));
            rig.run(SECOND / 10);
            change(rig, holder, second, true);
            rig.reload(D);
            change(rig, holder, second, false);
            lose_locks(rig, fault);
            assert_eq!(
                [child, older].map(|it| is_fenced(rig, it)),
                [true, false],
                "{first}, {fault:?}"
            );
        }
    }
}

/// `CT5`.
#[test]
fn a_lock_file_keeps_its_family_when_its_maker_renames_a_new_version_over_it() {
    for fault in [Fault::Cut, Fault::Crash, Fault::LaterCrash] {
        let rig = &mut Rig::new();
        let holder = rig.create(D);
        take(rig, holder, Kind::LockFile);
        let worker = rig.fork(holder);
        rig.run(SECOND / 10);
        let top = Open { file: FileId::ROOT, handle: rig.new_handle(), ..holder };
        rig.call(top, create("new")).unwrap();
        rig.call(top, rename("new", FileId::ROOT, "dovecot-uidlist.lock")).unwrap();
        lose_locks(rig, fault);
        assert!(is_fenced(rig, worker), "{fault:?}");
    }
}

/// `CT9`.
#[test]
fn a_flock_whose_file_was_closed_in_a_cut_keeps_its_family_under_the_next_daemon() {
    let rig = &mut Rig::new();
    let holder = rig.create(D);
    take(rig, holder, Kind::Flock);
    let worker = rig.fork(holder);
    rig.isolate(&[D]);
    rig.run(8 * SECOND);
    begin_close(rig, holder);
    rig.begin(Open { pid: 0, ..holder }, Op::Release);
    rig.exit(holder);
    rig.run(6 * SECOND);
    rig.heal();
    lose_locks(rig, Fault::Crash);
    assert!(is_fenced(rig, worker));
}

/// `TL3m`.
#[test]
fn a_takers_children_stay_members_through_a_crash_before_any_search() {
    for (is_told, closes, exits) in
        [(true, false, false), (true, true, false), (true, true, true), (false, true, true)]
    {
        check(|rig, taker, kind, fault| {
            take(rig, taker, kind);
            let child = rig.fork(taker);
            rig.searches = false;
            lose_locks(rig, fault);
            assert!(!is_told || is_fenced(rig, taker));
            if closes {
                close(rig, taker);
                rig.call(taker, Op::Release).unwrap();
            }
            exits.then(|| rig.exit(taker));
            lose_locks(rig, Fault::Crash);
            assert!(is_fenced(rig, child), "the child has escaped its family");
            assert!(exits || [rig.fork(taker)].iter().all(|&it| !is_fenced(rig, it)));
        });
    }
}

#[test]
fn a_member_that_a_search_has_fenced_gets_no_second_error_from_the_next_daemon() {
    check(|rig, taker, kind, fault| {
        take(rig, taker, kind);
        let child = rig.fork(taker);
        lose_locks(rig, fault);
        assert!(is_fenced(rig, child));
        rig.reload(D);
        rig.run(SECOND);
        assert!(!is_fenced(rig, child));
    });
}

/// `NL2e`.
#[test]
fn a_read_fails_after_its_process_has_taken_a_lost_lock_out_of_a_socket() {
    let rig = &mut Rig::new();
    let (dispatcher, worker) = (rig.create(D), rig.create(D));
    take(rig, dispatcher, Kind::Flock);
    close(rig, dispatcher);
    rig.exit(dispatcher);
    lose_locks(rig, Fault::Cut);
    assert!(!is_fenced(rig, worker));
    rig.inherited.push((worker.pid, dispatcher.handle));
    assert_eq!(rig.call(worker, READ), Err(Errno::EIO));
}

#[test]
fn a_lost_lock_in_a_socket_slows_the_reads_of_no_other_user() {
    let rig = &mut Rig::new();
    let (dispatcher, reader) = (rig.create(D), rig.create(D));
    take(rig, dispatcher, Kind::Flock);
    close(rig, dispatcher);
    rig.exit(dispatcher);
    lose_locks(rig, Fault::Cut);
    rig.uid = 1;
    rig.call(reader, READ).unwrap();
    rig.uninspectable.push(reader.pid);
    rig.call(reader, READ).expect("it has been inspected again");
}

/// `E10a`.
#[test]
fn a_crowd_that_has_inherited_a_lost_lock_is_fenced_without_a_look_at_its_descriptors() {
    let rig = &mut Rig::new();
    let holder = rig.create(D);
    take(rig, holder, Kind::Flock);
    let crowd = [(); 3].map(|()| rig.fork(holder));
    (rig.searches, rig.uninspectable) = (false, crowd.map(|it| it.pid).into());
    lose_locks(rig, Fault::Cut);
    let began = rig.now();
    assert!(crowd.iter().all(|&it| is_fenced(rig, it) && !is_fenced(rig, it)));
    assert!(rig.now() - began < SECOND);
}

/// A process can forge the mark by which its parent is found.
#[test]
fn a_process_that_claims_to_descend_from_its_child_is_served() {
    let rig = &mut Rig::new();
    let holder = rig.create(D);
    take(rig, holder, Kind::Fcntl);
    let [first, second] = [1000, 1001].map(|pid| Open { pid, ..holder });
    rig.kernel.set_parent(first.pid, Some(second.pid));
    rig.kernel.set_parent(second.pid, Some(first.pid));
    assert!(!is_fenced(rig, first) && !is_fenced(rig, second));
    rig.exit(first);
    rig.exit(second);
}
