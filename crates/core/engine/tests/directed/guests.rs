//! A primary whose clock may stop confirms each system call once, and reveals nothing before that (R10).

use std::time::Duration;

use emberfs_types::{Errno, Lock, LockMode, LockOwner, Op, Reply};
use emberfs_walk::{Conclusion, PathOp};

use crate::rig::{A, B, C, Open, Rig, append, create, write};
use crate::walks::{Process, at, maildir, rename, stat};

const SECOND: Duration = Duration::from_secs(1);
const ROUND_TRIP: Duration = Duration::from_millis(2);
const READ: Op = Op::Read { offset: 0, len: 100 };
const APPENDING: i32 = libc::O_WRONLY | libc::O_APPEND;
const PATH: &str = "mail/ada/tmp/1";

fn flock(open: Open, mode: LockMode) -> Lock {
    Lock { owner: LockOwner::Flock(open.handle), mode, start: 0, end: Lock::END, pid: 0 }
}

fn set(open: Open, mode: LockMode, wait: bool) -> Op {
    Op::Lock { lock: flock(open, mode), wait }
}

/// Pauses `A` until it has a successor, through which the file is replaced. `A` then runs again, and
/// neither its clock nor any message tells it.
fn replace_during_pause(rig: &mut Rig) {
    rig.paused = vec![A];
    rig.run(8 * SECOND);
    assert_ne!(rig.entry().primary, A);
    let mut other = Process::on(B, 5000);
    let new = other.open(rig, "mail/new", libc::O_RDWR | libc::O_CREAT);
    rig.call(new, write("new")).and_then(|_| rig.call(new, Op::Sync)).unwrap();
    assert_eq!(other.call(rig, rename("mail/new", PATH)), Conclusion::Done);
    rig.delay(|from, to, _| from == A || to == A);
    rig.paused.clear();
}

fn guests() -> (Rig, Process, Open) {
    let mut rig = Rig::of_guests();
    rig.deaf_to_map = vec![A];
    let (owner, open) = maildir(&mut rig);
    (rig, owner, open)
}

#[test]
fn a_whole_walk_takes_one_confirmation() {
    let (mut rig, mut owner, _) = guests();
    let limit = ROUND_TRIP * 3 / 2;
    let found = Process::on(A, 2000).try_for(&mut rig, stat(PATH), limit);
    assert!(matches!(found, Some(Conclusion::Found(..))));
    rig.run(SECOND / 100);
    let op = owner.opening(&rig, "mail/ada/tmp/2", libc::O_RDWR | libc::O_CREAT);
    assert!(matches!(owner.try_for(&mut rig, op, limit), Some(Conclusion::Opened { .. })));
}

#[test]
fn a_confirmation_does_not_wait_for_whichever_replica_has_fallen_silent() {
    for silent in [B, C] {
        let (mut rig, mut owner, _) = guests();
        rig.lose(move |from, _, _| from == silent);
        for _ in 0..3 {
            assert!(owner.try_for(&mut rig, stat(PATH), 3 * ROUND_TRIP).is_some());
        }
    }
}

#[test]
fn a_deposed_guest_gives_no_kind_of_reply() {
    let (mut rig, mut owner, open) = guests();
    let ops = |open| {
        let test = Op::TestLock(flock(open, LockMode::Exclusive));
        let lock = set(open, LockMode::Exclusive, false);
        let part = Lock { end: 9, ..flock(open, LockMode::Unlocked) };
        let unlock_part = Op::Lock { lock: part, wait: false };
        // The last fails, since the file is no directory.
        [READ, Op::GetAttr, Op::Sync, write("late"), test, lock, unlock_part, create("inside")]
    };
    let callers = ops(open).map(|_| rig.open(A, open.file));
    rig.call(callers[6], set(callers[6], LockMode::Shared, false)).unwrap();
    replace_during_pause(&mut rig);
    let calls = (0..callers.len()).map(|at| rig.begin(callers[at], ops(callers[at])[at].clone()));
    let calls: Vec<_> = calls.collect();
    assert_eq!(owner.try_for(&mut rig, stat(PATH), SECOND / 10), None);
    assert_eq!(Process::on(A, 2000).try_for(&mut rig, stat("mail/none"), SECOND), None);
    for (at, &call) in calls.iter().enumerate() {
        assert_eq!(rig.answer(call), None, "{:?}", ops(open)[at]);
    }
}

#[test]
fn a_deposed_guests_write_does_not_return() {
    let (mut rig, _, open) = guests();
    replace_during_pause(&mut rig);
    let late = rig.begin(open, append("late"));
    rig.run(SECOND / 2);
    assert_eq!(rig.answer(late), None);
    rig.heal();
    assert_eq!(rig.finish(late), Err(Errno::EIO));
}

#[test]
fn a_deposed_guests_open_syncs_no_mail_into_a_replaced_file() {
    let (mut rig, mut owner, old) = guests();
    replace_during_pause(&mut rig);
    let op = owner.opening(&rig, PATH, libc::O_WRONLY);
    assert_eq!(owner.try_for(&mut rig, op, SECOND / 2), None);
    rig.heal();
    assert!(matches!(owner.wait(&mut rig, 4 * SECOND), Some(Conclusion::Opened { .. })));
    assert_ne!(owner.last_opened().file, old.file);
}

fn open_provisionally(rig: &mut Rig, opener: &mut Process) -> Open {
    let op = opener.opening(rig, PATH, APPENDING);
    assert!(matches!(opener.try_for(rig, op, Duration::ZERO), Some(Conclusion::Opened { .. })));
    opener.last_opened()
}

#[test]
fn a_provisional_open_syncs_no_mail_into_a_replaced_file() {
    for restarts in [false, true] {
        let (mut rig, _, old) = guests();
        replace_during_pause(&mut rig);
        let open = open_provisionally(&mut rig, &mut Process::on(A, 2000));
        assert_eq!(open.file, old.file);
        if restarts {
            rig.crash(A);
        }
        rig.heal();
        rig.run(4 * SECOND);
        for user in [Open { pid: 2001, ..open }, open] {
            assert_eq!(rig.call(user, append("mail")), Err(Errno::EIO));
            assert_eq!(rig.call(user, Op::Sync), Err(Errno::EIO));
        }
        let new = Process::on(A, 2002).open(&mut rig, PATH, APPENDING);
        assert_eq!(rig.call(new, append("mail")), Ok(Reply::Written { end: 7 }));
    }
}

#[test]
fn a_provisional_open_outlasts_a_handover_and_a_later_takeover() {
    for is_handover in [true, false] {
        let (mut rig, mut owner, _) = guests();
        rig.deaf_to_map.clear();
        let open = open_provisionally(&mut rig, &mut owner);
        if is_handover {
            rig.hand_over(A, B);
        } else {
            rig.run(SECOND / 10);
            assert!(rig.is_settled(A));
            rig.paused = vec![A];
            rig.run(8 * SECOND);
            rig.paused.clear();
        }
        rig.run(SECOND);
        rig.call(open, append("mail")).and_then(|_| rig.call(open, Op::Sync)).unwrap();
    }
}

/// J8. In one of these phases, a periodic heartbeat confirms the open before anybody has asked for that.
#[test]
fn a_provisional_open_outlasts_a_handover_that_follows_a_heartbeat_at_once() {
    for phase in 0..100 {
        let (mut rig, mut owner, _) = guests();
        rig.deaf_to_map.clear();
        rig.run(Duration::from_millis(100 + phase));
        rig.slow_clock = Some(A);
        rig.run(Duration::from_millis(98));
        let open = open_provisionally(&mut rig, &mut owner);
        rig.run(Duration::from_millis(8));
        rig.hand_over(A, B);
        rig.run(Duration::from_millis(40));
        rig.slow_clock = None;
        rig.run(SECOND / 2);
        assert!(rig.call(open, append("mail")).is_ok(), "the opener is fenced in phase {phase}");
    }
}

#[test]
fn provisional_opens_are_confirmed_without_a_flush() {
    let (mut rig, ..) = guests();
    rig.run(SECOND);
    rig.hung = vec![A, B, C];
    for pid in 2000..2003 {
        open_provisionally(&mut rig, &mut Process::on(A, pid));
    }
    assert!(!rig.is_settled(A));
    rig.run(3 * ROUND_TRIP);
    assert!(rig.is_settled(A));
}

#[test]
fn no_earlier_ticket_or_record_confirms_a_provisional_open() {
    let (mut rig, _, old) = guests();
    let other = Process::on(A, 1999).open(&mut rig, "mail/other", libc::O_RDWR | libc::O_CREAT);
    rig.run(SECOND);
    rig.delay(|_, to, _| to == A);
    let early = rig.begin(other, write("early"));
    rig.run(4 * ROUND_TRIP);
    replace_during_pause(&mut rig);
    let open = open_provisionally(&mut rig, &mut Process::on(A, 2000));
    assert_eq!(open.file, old.file);
    let is_answer = |it: &str| it.contains("Promises {") || it.contains("Ack");
    rig.delay(move |from, to, message| from == A || (to == A && !is_answer(message)));
    rig.run(SECOND / 10);
    assert!(matches!(rig.answer(early), Some(Ok(_))));
    rig.heal();
    rig.run(4 * SECOND);
    assert_eq!(rig.call(Open { pid: 2001, ..open }, append("mail")), Err(Errno::EIO));
}

#[test]
fn an_open_that_fails_or_may_leave_its_volume_is_never_provisional() {
    let (mut rig, mut owner, open) = guests();
    let link = PathOp::Symlink { place: at("mail/link"), target: "ada/tmp/1".into() };
    assert_eq!(owner.call(&mut rig, link), Conclusion::Done);
    rig.call(open, write("old")).and_then(|_| rig.call(open, Op::Sync)).unwrap();
    replace_during_pause(&mut rig);
    for (pid, path) in
        (2000..).zip(["mail/none", "mail/ada", "mail/link", "mail/../mail/ada/tmp/1"])
    {
        let mut process = Process::on(A, pid);
        let op = process.opening(&rig, path, APPENDING);
        assert_eq!(process.try_for(&mut rig, op, SECOND / 100), None, "{path}");
    }
}

#[test]
fn a_deposed_guests_unlock_passes_the_lock_to_nobody() {
    let (mut rig, _, holder) = guests();
    let waiter = rig.open(A, holder.file);
    rig.call(holder, set(holder, LockMode::Exclusive, false)).unwrap();
    let wait = rig.begin(waiter, set(waiter, LockMode::Exclusive, true));
    rig.run(SECOND);
    replace_during_pause(&mut rig);
    rig.begin(holder, set(holder, LockMode::Unlocked, false));
    rig.run(SECOND);
    assert_eq!(rig.answer(wait), None);
}

#[test]
fn an_earlier_ticket_confirms_nothing() {
    let (mut rig, mut owner, open) = guests();
    rig.delay(|_, to, _| to == A);
    let early = rig.begin(open, READ);
    rig.run(2 * ROUND_TRIP);
    replace_during_pause(&mut rig);
    let late = rig.begin(open, READ);
    assert_eq!(owner.try_for(&mut rig, stat(PATH), Duration::ZERO), None);
    // Only the answers from before the pause arrive.
    rig.delay(|from, to, message| from == A || (to == A && !message.contains("Promises {")));
    rig.run(SECOND / 10);
    assert_eq!(rig.answer(early), Some(Ok(Reply::Data("old".into()))));
    assert_eq!(rig.answer(late), None);
    assert_eq!(owner.wait(&mut rig, SECOND / 10), None);
}

#[test]
fn a_write_whose_reply_is_lost_with_its_primary_is_made_once() {
    let (mut rig, _, open) = guests();
    rig.deaf_to_map.clear();
    rig.lose(|_, to, message| to == A && message.contains("Promises {"));
    let call = rig.begin(open, append("once"));
    rig.run(SECOND / 10);
    assert_eq!(rig.answer(call), None);
    rig.hand_over(A, B);
    rig.heal();
    assert_eq!(rig.finish(call), Ok(Reply::Written { end: 7 }));
    assert_eq!(rig.call(open, READ), Ok(Reply::Data("oldonce".into())));
}

#[test]
fn a_write_that_commits_before_its_confirmation_is_not_left_unstable() {
    let (mut rig, _, open) = guests();
    rig.delay(|_, to, message| to == A && message.contains("Promises {"));
    let call = rig.begin(open, append("mail"));
    rig.run(SECOND / 10);
    assert_eq!(rig.answer(call), None);
    rig.heal();
    rig.finish(call).unwrap();
    assert!(rig.is_settled(A));
}

#[test]
fn staleness_ends_with_confirm_within() {
    let within = Duration::from_millis(10);
    let rig = &mut Rig::confirming_within(within);
    rig.deaf_to_map = vec![A];
    let (mut owner, open) = maildir(rig);
    for _ in 0..50 {
        rig.call(open, READ).unwrap();
        rig.run(Duration::from_millis(1));
    }
    assert!(matches!(owner.try_for(rig, stat(PATH), Duration::ZERO), Some(Conclusion::Found(..))));
    replace_during_pause(rig);
    let stale = owner.try_for(rig, stat(PATH), Duration::ZERO);
    assert!(matches!(stale, Some(Conclusion::Found(file, _)) if file == open.file));
    let sync = rig.begin(open, Op::Sync);
    rig.run(within);
    assert_eq!(owner.try_for(rig, stat(PATH), SECOND), None);
    assert_eq!(rig.answer(sync), None, "an fsync is always confirmed");
    assert_eq!(rig.call(open, READ), Err(Errno::EIO));
}

#[test]
fn logging_ends_with_confirm_within_of_its_own_volume_and_of_any_with_a_lock() {
    let within = Duration::from_millis(10);
    let mut locks = Rig::confirming_within(within);
    let mut data = locks.second_shard();
    let (holder, writer) = (locks.create(A), data.create(A));
    locks.call(holder, set(holder, LockMode::Exclusive, false)).unwrap();
    let use_both = |locks: &mut Rig, data: &mut Rig| {
        let until = locks.now().max(data.now()) + 2 * within;
        for (rig, open) in [(locks, holder), (data, writer)] {
            while rig.now() < until {
                rig.begin(open, READ);
                rig.run(Duration::from_millis(1));
            }
        }
    };
    use_both(&mut locks, &mut data);
    assert!((Duration::from_millis(1)..=within).contains(&data.permit_left(A)));
    data.log(writer, write("mail"));

    locks.delay(|_, to, _| to == A);
    use_both(&mut locks, &mut data);
    assert_eq!(data.permit_left(A), Duration::ZERO);
    locks.heal();
    use_both(&mut locks, &mut data);
    assert_ne!(data.permit_left(A), Duration::ZERO);
    data.delay(|_, to, _| to == A);
    use_both(&mut locks, &mut data);
    assert_eq!(data.permit_left(A), Duration::ZERO);
}

/// The simulator's seed 50065, with `--virtualized --contended`.
#[test]
fn a_guest_that_was_paused_in_a_lone_pre_vote_claims_nothing_on_the_pre_votes_that_waited_for_it() {
    let mut rig = Rig::of_guests();
    rig.run(Duration::from_secs(1));
    rig.paused = vec![A, C];
    rig.run(Duration::from_secs(4));
    // A node that wakes takes its messages a few at a time, and these come first.
    rig.lose(|_, to, message| to == B && !message.contains("PreVote"));
    for paused in [vec![A, B], vec![B]] {
        rig.paused = paused;
        rig.run(Duration::from_secs(4));
    }
    rig.paused.clear();
    rig.run(Duration::from_millis(2));
    rig.heal();
    rig.run(Duration::from_secs(4));
    assert_eq!((rig.entry().primary, rig.entry().epoch.0), (A, 1));
}

/// A guest without a copy has synced a write, and is then paused until its session has ended.
fn with_paused_client(prepare: impl FnOnce(&mut Rig, Open)) -> (Rig, Open) {
    let mut rig = Rig::of_guests();
    let open = rig.create(crate::rig::D);
    rig.call(open, append("a")).unwrap();
    rig.call(open, Op::Sync).unwrap();
    prepare(&mut rig, open);
    rig.paused = vec![open.node];
    rig.run(10 * SECOND);
    rig.paused.clear();
    rig.heal();
    (rig, open)
}

fn contents(rig: &mut Rig, open: Open) -> Reply {
    let reader = rig.open(C, open.file);
    rig.call(reader, READ).unwrap()
}

#[test]
fn a_change_just_after_a_pause_that_the_clock_has_missed_is_made_in_the_next_session() {
    let (mut rig, open) = with_paused_client(|_, _| {});
    rig.call(open, append("b")).unwrap();
    rig.call(open, Op::Sync).unwrap();
    assert_eq!(contents(&mut rig, open), Reply::Data("ab".into()));
}

#[test]
fn a_change_that_the_primary_took_before_such_a_pause_is_not_made_again() {
    let mut change = None;
    let (mut rig, open) = with_paused_client(|rig, open| {
        rig.lose(|_, _, message| message.contains("CallReply"));
        change = Some(rig.begin(open, append("b")));
        rig.run(10 * ROUND_TRIP);
    });
    assert_eq!(rig.finish(change.unwrap()), Err(Errno::EIO));
    assert_eq!(contents(&mut rig, open), Reply::Data("ab".into()));
}

#[test]
fn a_change_under_a_lock_that_such_a_pause_has_ended_is_never_made() {
    let (mut rig, open) = with_paused_client(|rig, open| {
        rig.call(open, set(open, LockMode::Exclusive, false)).unwrap();
    });
    assert_eq!(rig.call(open, append("b")), Err(Errno::EIO));
    assert_eq!(contents(&mut rig, open), Reply::Data("a".into()));
}

/// `VC1r`.
#[test]
#[should_panic(expected = "a bystander is fenced")]
fn known_bug_a_bystanders_change_is_made_although_such_a_pause_has_ended_a_lock_of_its_node() {
    let (mut rig, open) = with_paused_client(|rig, open| {
        let holder = rig.create(open.node);
        rig.call(holder, set(holder, LockMode::Exclusive, false)).unwrap();
    });
    assert!(rig.call(open, append("b")).is_ok(), "a bystander is fenced");
}
