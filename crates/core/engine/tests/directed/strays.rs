//! A process whose ancestors cannot be followed is in the family of every lock that was held at its birth.

use std::sync::atomic::Ordering::Relaxed;

use emberfs_engine::HostEvent;
use emberfs_types::{Errno, Instant, LockMode, LockOwner, Op, Version};

use crate::exits::run_both;
use crate::families::{
    Fault, Kind, SECOND, begin_close, check, close, is_fenced, lose_locks, set, take,
};
use crate::rig::{D, Open, Rig, process, write};

/// Starts a process whose parent has exited, and that the node has never heard of.
fn orphan_of(rig: &mut Rig, ancestor: Open) -> Open {
    let orphan = rig.fork(ancestor);
    rig.kernel.orphan(orphan.pid);
    orphan
}

/// `TL3h`, `KN5` and `CT10`.
#[test]
fn an_orphan_that_was_born_under_a_lock_is_fenced_and_an_older_server_and_its_workers_are_not() {
    for searches in [false, true] {
        check(|rig, holder, kind, fault| {
            let server = orphan_of(rig, holder);
            rig.run(SECOND / 10);
            take(rig, holder, kind);
            let (orphan, worker) = (orphan_of(rig, holder), rig.fork(server));
            let child = rig.fork(orphan);
            rig.searches = searches;
            lose_locks(rig, fault);
            rig.call(holder, Op::Release).unwrap();
            rig.exit(holder);
            rig.run(3 * SECOND);
            for member in [child, orphan] {
                assert_eq!([is_fenced(rig, member), is_fenced(rig, member)], [true, false]);
            }
            let later = [orphan_of(rig, server), rig.fork(orphan)];
            assert!([server, worker].into_iter().chain(later).all(|it| !is_fenced(rig, it)));
        });
    }
}

#[test]
fn a_workers_lock_in_a_cut_off_volume_does_not_hold_up_the_other_workers_of_a_stray() {
    let mut locks = Rig::new();
    let mut data = locks.second_shard();
    let (lock, file) = (locks.create(D), data.create(D));
    let server = orphan_of(&mut locks, lock);
    run_both(&mut locks, &mut data, SECOND / 10);
    let holder = locks.fork(server);
    take(&mut locks, holder, Kind::Fcntl);
    let [worker, orphan] = [locks.fork(server), orphan_of(&mut locks, holder)];
    locks.isolate(&[D]);
    run_both(&mut locks, &mut data, 4 * SECOND);
    for (Open { pid, .. }, expected) in [(worker, true), (orphan, false)] {
        let open = Open { pid, handle: data.new_handle(), ..file };
        assert_eq!(data.call(open, Op::Open { access: 6 }).is_ok(), expected);
    }
}

#[test]
fn a_worker_that_could_get_no_mark_is_no_stray_to_the_next_daemon_while_it_has_its_parent() {
    check(|rig, holder, kind, fault| {
        *rig.kernel.unmarked.lock().unwrap() = Some(Vec::new());
        let server = rig.create(D);
        take(rig, holder, kind);
        let workers @ [worker, orphan] = [rig.fork(server), rig.fork(server)];
        for worker in workers {
            take(rig, worker, Kind::Fcntl);
            rig.call(worker, set(LockOwner::Range(1), LockMode::Unlocked)).unwrap();
        }
        rig.kernel.set_parent(orphan.pid, Some(0));
        rig.reload(D);
        lose_locks(rig, fault);
        assert_eq!([is_fenced(rig, worker), is_fenced(rig, orphan)], [false, true]);
    });
}

/// `AX2`. `AX9` was the same cut, made in another's line.
#[test]
fn a_descendant_at_any_depth_is_fenced() {
    for searches in [false, true] {
        for fault in [Fault::Cut, Fault::Crash] {
            let rig = &mut Rig::large();
            let holder = rig.create(D);
            take(rig, holder, Kind::Fcntl);
            let mut line = vec![holder];
            (0..150).for_each(|at| line.push(rig.fork(line[at])));
            assert!(!is_fenced(rig, line[150]));
            rig.searches = searches;
            lose_locks(rig, fault);
            assert!([150, 86, 85, 70, 65, 64].into_iter().all(|at| is_fenced(rig, line[at])));
        }
    }
}

/// `AX1`.
#[test]
fn a_parent_that_could_not_be_read_is_read_again() {
    check(|rig, holder, kind, fault| {
        let elder = rig.fork(holder);
        take(rig, holder, kind);
        let worker = rig.fork(holder);
        rig.kernel.is_short.store(true, Relaxed);
        assert!(!is_fenced(rig, worker) && !is_fenced(rig, elder));
        rig.kernel.is_short.store(false, Relaxed);
        rig.searches = false;
        lose_locks(rig, fault);
        assert!(is_fenced(rig, worker) && !is_fenced(rig, elder));
    });
}

#[test]
fn the_lock_of_a_holder_that_could_not_be_marked_has_all_younger_processes() {
    check(|rig, holder, kind, fault| {
        let elder = rig.fork(holder);
        rig.kernel.is_short.store(true, Relaxed);
        take(rig, holder, kind);
        rig.kernel.is_short.store(false, Relaxed);
        let unmarked = rig.fork(holder);
        rig.kernel.set_parent(unmarked.pid, Some(0));
        lose_locks(rig, fault);
        assert!(is_fenced(rig, unmarked) && !is_fenced(rig, elder));
    });
}

/// `TL3n`.
#[test]
fn the_child_of_a_sharer_whose_entry_found_no_room_is_fenced_after_a_restart() {
    for fault in [Fault::Crash, Fault::LaterCrash] {
        let rig = &mut Rig::for_many_files(1 << 20);
        let (taker, receiver) = (rig.create(D), rig.create(D));
        let elder = rig.fork(receiver);
        take(rig, taker, Kind::Flock);
        let ballast = [(); 100].map(|()| rig.create(D));
        for pid in 10_000..11_500 {
            rig.kernel.births.lock().unwrap().insert(pid, Instant(1));
            close(rig, Open { pid, ..taker });
        }
        let child = rig.fork(receiver);
        close(rig, Open { pid: receiver.pid, ..taker });
        for file in ballast {
            rig.call(file, Op::Release).unwrap();
        }
        lose_locks(rig, fault);
        // The lock's user has no room left for open files.
        rig.uid = 1;
        assert!(is_fenced(rig, child), "a member has escaped");
        let later = rig.fork(receiver);
        assert!(!is_fenced(rig, elder) && !is_fenced(rig, later));
    }
}

/// `TL3n`.
#[test]
fn the_child_of_an_exited_sharer_stays_a_member_however_many_others_have_exited() {
    let rig = &mut Rig::large();
    let taker = rig.create(D);
    let sharers: Vec<_> = (0..40).map(|_| rig.fork(taker)).collect();
    rig.run(SECOND / 10);
    take(rig, taker, Kind::Flock);
    let children: Vec<_> = sharers.iter().map(|&it| rig.fork(it)).collect();
    for (&sharer, &child) in sharers.iter().zip(&children) {
        assert!(!is_fenced(rig, child));
        close(rig, sharer);
        rig.exit(sharer);
        rig.kernel.vanished.lock().unwrap().push(sharer.pid);
    }
    lose_locks(rig, Fault::Cut);
    assert!(children.iter().all(|&it| is_fenced(rig, it)));
}

/// `CT10`.
#[test]
fn the_child_of_an_opener_whose_close_no_daemon_has_seen_is_fenced() {
    let rig = &mut Rig::new();
    let shell = rig.create(D);
    let flock = rig.fork(shell);
    take(rig, flock, Kind::Flock);
    begin_close(rig, flock);
    rig.exit(flock);
    let worker = rig.fork(shell);
    lose_locks(rig, Fault::Crash);
    assert!(is_fenced(rig, worker));
}

/// `AX6`. Such a process's calls are not compared with each of its locks.
#[test]
fn the_child_of_a_holder_of_many_locks_in_another_volume_stops_with_them() {
    let mut locks = Rig::large();
    let mut data = locks.second_shard();
    let (holder, file) = (locks.create(D), data.create(D));
    for owner in 0..100 {
        locks.call(holder, set(LockOwner::Range(owner), LockMode::Shared)).unwrap();
    }
    let child = Open { pid: locks.fork(holder).pid, handle: data.new_handle(), ..file };
    data.call(child, Op::Open { access: 6 }).unwrap();
    let change = data.begin(child, write("early"));
    run_both(&mut locks, &mut data, SECOND);
    assert!(data.finish(change).is_ok());
    locks.isolate(&[D]);
    run_both(&mut locks, &mut data, 4 * SECOND);
    assert_eq!(data.call(child, write("stale")), Err(Errno::EIO));
}

/// `FB3`.
#[test]
fn a_server_that_is_older_than_its_parents_many_locks_does_not_stop_with_them() {
    let mut locks = Rig::large();
    let mut data = locks.second_shard();
    let (holder, file) = (locks.create(D), data.create(D));
    let server = locks.fork(holder);
    run_both(&mut locks, &mut data, SECOND / 10);
    let mut younger = Vec::new();
    for owner in 0..100 {
        locks.call(holder, set(LockOwner::Range(owner), LockMode::Shared)).unwrap();
        younger.extend([0, 99].contains(&owner).then(|| locks.fork(holder)));
    }
    let worker = locks.fork(server);
    locks.isolate(&[D]);
    run_both(&mut locks, &mut data, 4 * SECOND);
    let works = [server, worker, holder, younger[0], younger[1]].map(|Open { pid, .. }| {
        let open = Open { pid, handle: data.new_handle(), ..file };
        data.call(open, Op::Open { access: 6 }).is_ok()
    });
    assert_eq!(works, [true, true, false, false, false]);
}

/// `TL3v`. A closer that could not be identified has pid 0.
#[test]
fn the_child_of_a_sharer_whose_close_the_supervisor_has_failed_is_fenced() {
    for is_identified in [true, false] {
        let rig = &mut Rig::new();
        let (taker, receiver, shell) = (rig.create(D), rig.create(D), rig.create(D));
        let elder = rig.fork(receiver);
        take(rig, taker, Kind::Flock);
        let [child, stranger] = [receiver, shell].map(|it| rig.fork(it));
        rig.stall_daemons(8 * SECOND);
        let at = rig.now();
        rig.crash(D);
        for Open { pid, .. } in [receiver, child] {
            let closer = process(if is_identified { pid } else { 0 });
            rig.tell_of(D, HostEvent::RefusedClose(closer, taker.handle, at));
        }
        rig.run(3 * SECOND);
        let later = rig.fork(receiver);
        let fenced = [child, stranger, elder, later].map(|it| is_fenced(rig, it));
        assert_eq!(fenced, [true, !is_identified, false, false]);
    }
}

/// `TL3v`, after the end of a mount.
#[test]
#[should_panic(expected = "a member has escaped")]
fn known_bug_the_child_of_a_sharer_that_no_daemon_has_seen_is_not_fenced() {
    let rig = &mut Rig::new();
    let (taker, receiver) = (rig.create(D), rig.create(D));
    take(rig, taker, Kind::Flock);
    let child = rig.fork(receiver);
    rig.inherited = vec![(receiver.pid, taker.handle), (child.pid, taker.handle)];
    rig.stall_daemons(8 * SECOND);
    rig.inherited.clear();
    lose_locks(rig, Fault::Crash);
    assert!(is_fenced(rig, child), "a member has escaped");
}

/// `FB1`.
#[test]
#[should_panic(expected = "a new worker is fenced")]
fn known_bug_an_orphaned_server_stops_for_as_long_as_a_stranger_keeps_a_lost_lock() {
    let rig = &mut Rig::new();
    let (holder, shell) = (rig.create(D), rig.create(D));
    take(rig, holder, Kind::Flock);
    let server = orphan_of(rig, shell);
    lose_locks(rig, Fault::Cut);
    rig.run(10 * SECOND);
    let worker = rig.fork(server);
    assert!(!is_fenced(rig, worker), "a new worker is fenced");
}

/// `FB4`.
#[test]
#[should_panic(expected = "a worker is fenced")]
fn known_bug_at_version_5_a_reload_makes_a_stray_of_a_worker_that_could_get_no_mark() {
    let rig = &mut Rig::new();
    rig.set_version(Version::V5);
    *rig.kernel.unmarked.lock().unwrap() = Some(Vec::new());
    let (holder, server) = (rig.create(D), rig.create(D));
    take(rig, holder, Kind::Flock);
    let worker = rig.fork(server);
    take(rig, worker, Kind::Fcntl);
    rig.call(worker, set(LockOwner::Range(1), LockMode::Unlocked)).unwrap();
    rig.reload(D);
    lose_locks(rig, Fault::Cut);
    assert!(!is_fenced(rig, worker), "a worker is fenced");
}
