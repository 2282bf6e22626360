//! Calls that reach the node late, having queued behind one of the kernel's locks (R11).

use std::time::Duration;

use emberfs_types::{
    Answer, CALL_DEADLINE, Cookie, Create, Errno, FileId, Instant, Kind, Name, Op, PageCacheRole,
    Recipient, RenameMode, Reply, Write,
};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

fn durable() -> Op {
    Op::Write(Write { offset: None, data: "x".into(), sync: true, drop_setid: false })
}

fn lookup(name: &str) -> Op {
    Op::Lookup(Name::new(name.as_bytes()).unwrap())
}

/// Makes a call whose messages are lost for so long.
fn delayed(rig: &mut Rig, open: Open, op: Op, millis: u64) -> Answer {
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let call = rig.begin_mounted(open, op);
    rig.run(Duration::from_millis(millis));
    rig.heal();
    rig.finish(call)
}

#[track_caller]
fn assert_in_time(rig: &Rig, began: Instant) {
    assert!(rig.now() - began < Duration::from_secs(5), "it took {:?}", rig.now() - began);
}

#[test]
fn news_of_a_takeover_does_not_restart_the_wait_of_a_node_that_is_cut_off() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.call(open, Op::Sync).unwrap();
    rig.lose(|from, to, _| from == A || to == A);
    rig.run(CALL_DEADLINE.saturating_sub(Duration::from_millis(100)));
    let late = rig.begin(open, Op::GetAttr);
    rig.run(Duration::from_millis(200));
    rig.heal();
    assert_eq!(rig.finish(late), Err(Errno::EIO));
}

#[test]
fn waits_for_a_journal_that_stays_full_do_not_add_up() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.digests = false;
    for _ in 0..2000 {
        let data = vec![1; 4 << 10].into();
        rig.begin(open, Op::Write(Write { offset: None, data, sync: false, drop_setid: false }));
    }
    rig.run(CALL_DEADLINE.saturating_sub(Duration::from_millis(600)));
    let late = rig.begin(open, write("late"));
    rig.run(Duration::from_secs(1));
    rig.digests = true;
    assert_eq!(rig.finish(late), Err(Errno::EIO));
    rig.run(Duration::from_secs(1));
    let open = rig.replace_failed(open);
    rig.call(open, write("there is room again")).unwrap();
}

#[test]
fn waits_for_replicas_that_answer_heartbeats_but_cannot_flush_do_not_add_up() {
    for node in [A, D] {
        let mut rig = Rig::new();
        let open = rig.create(node);
        rig.call(open, Op::Sync).unwrap();
        rig.hung = vec![B, C];
        assert_eq!(rig.call(open, durable()), Err(Errno::EIO));
        let late = rig.begin(Open { pid: 1000, ..open }, durable());
        rig.run(Duration::from_millis(300));
        assert_eq!(rig.answer(late), Some(Err(Errno::EIO)));

        rig.hung.clear();
        rig.run(Duration::from_secs(1));
        let open = rig.create(node);
        rig.call(open, Op::Sync).unwrap();
    }
}

/// The kernel makes an `open` into a lookup and then an open, which together have five seconds.
#[test]
fn an_open_does_not_start_afresh_after_a_lookup_that_was_answered_late() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.lose(|_, _, message| message.contains("Lookup"));
    let lookup = rig.begin(Open { file: FileId::ROOT, ..open }, lookup("absent"));
    rig.run(Duration::from_secs(3));
    rig.lose(|_, _, message| message.contains("Create"));
    assert_eq!(rig.finish(lookup), Err(Errno::ENOENT));
    let creating = rig.begin(Open { file: FileId::ROOT, ..open }, create("absent"));
    rig.run(Duration::from_millis(1800));
    assert_eq!(rig.answer(creating), Some(Err(Errno::EIO)));
}

#[test]
fn a_directorys_queue_drains_behind_the_first_timeout_although_the_primary_is_heard() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    let dir = |pid| Open { pid, file: FileId::ROOT, ..open };
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let began = rig.now();
    for pid in 100..120 {
        assert_eq!(rig.call_as(PageCacheRole::Uncached, dir(pid), create("new")), Err(Errno::EIO));
    }
    let list = Op::List { after: Cookie::START, limit: 8 };
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dir(99), list.clone()), Err(Errno::EIO));
    assert_in_time(&rig, began);

    rig.heal();
    rig.run(Duration::from_millis(500));
    rig.call_as(PageCacheRole::Uncached, dir(99), list).unwrap();
}

#[test]
fn whoever_has_queued_through_a_takeover_does_not_start_afresh_at_a_second_fault() {
    let mut rig = Rig::new();
    let first = rig.create(D);
    let [second, third] = [(); 2].map(|()| rig.open(D, first.file));
    rig.lose(|from, to, _| from == A || to == A);
    let began = rig.now();
    rig.call_as(PageCacheRole::Uncached, first, durable()).unwrap();
    rig.run(Duration::from_millis(300));
    rig.lose(|_, to, _| to != D);
    for open in [second, third] {
        assert_eq!(rig.call_as(PageCacheRole::Uncached, open, durable()), Err(Errno::EIO));
    }
    assert_in_time(&rig, began);
}

#[test]
fn a_path_has_five_seconds_however_many_of_its_steps_are_held_up() {
    let mut rig = Rig::new();
    let dir = Open { file: FileId::ROOT, ..rig.create(D) };
    let began = rig.now();
    for name in ["a", "b"] {
        assert_eq!(delayed(&mut rig, dir, lookup(name), 1600), Err(Errno::ENOENT));
        rig.call_as(PageCacheRole::Uncached, dir, Op::GetAttr).unwrap();
    }
    rig.lose(|_, _, message| message.contains("CallRequest"));
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dir, create("c")), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn a_path_has_five_seconds_however_often_its_node_is_cut_off() {
    let mut rig = Rig::new();
    let dir = Open { file: FileId::ROOT, ..rig.create(D) };
    let began = rig.now();
    for name in ["a", "b"] {
        rig.lose(|from, _, _| from == D);
        let step = rig.begin_mounted(dir, lookup(name));
        rig.run(Duration::from_millis(1600));
        rig.heal();
        assert_eq!(rig.finish(step), Err(Errno::ENOENT));
        rig.call_as(PageCacheRole::Uncached, dir, Op::GetAttr).unwrap();
    }
    rig.lose(|_, _, message| message.contains("CallRequest"));
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dir, create("c")), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn calls_that_are_only_slow_do_not_fail_however_long_that_lasts() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.lose(|from, to, _| from == A || to == A);
    rig.call_as(PageCacheRole::Uncached, open, durable()).unwrap();
    rig.heal();
    for millis in [400, 400, 400, 400, 400, 1200, 1800, 900, 1200, 1800, 900] {
        rig.hung = vec![A, B, C];
        let call = rig.begin_mounted(open, durable());
        rig.run(Duration::from_millis(millis));
        assert_eq!(rig.answer(call), None);
        rig.hung.clear();
        rig.finish(call).unwrap();
    }
}

/// The simulator's seed 69642.
#[test]
fn a_node_that_hears_its_primary_again_waits_for_a_commit_that_is_a_little_late() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.call(open, Op::Sync).unwrap();
    rig.lose(|from, to, _| from == D || to == D);
    assert_eq!(rig.call(open, Op::Sync), Err(Errno::EIO));
    rig.run(Duration::from_secs(1));

    // Its session has ended, and the next one cannot be committed yet.
    rig.hung = vec![B, C];
    rig.heal();
    rig.run(Duration::from_millis(500));
    let waiting = rig.begin(Open { pid: 1000, file: FileId::ROOT, ..open }, Op::GetAttr);
    rig.run(Duration::from_millis(200));
    rig.hung.clear();
    assert!(rig.finish(waiting).is_ok());
}

#[test]
fn an_unlock_that_may_wait_has_the_deadline_of_any_change() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.call(open, crate::locks::lock(1)).unwrap();
    let Op::Lock { mut lock, .. } = crate::locks::lock(1) else { unreachable!() };
    lock.mode = emberfs_types::LockMode::Unlocked;
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let unlock = rig.begin(open, Op::Lock { lock, wait: true });
    rig.run(Duration::from_secs(5));
    assert!(rig.answer(unlock).is_some());
}

#[test]
fn a_call_gets_its_whole_deadline_as_soon_as_stuck_commits_resume() {
    // The idle session of `D` is renewed every 250 ms, so commits resume at several points of that.
    for phase in [0, 60, 120, 180].map(Duration::from_millis) {
        let mut rig = Rig::new();
        let (writer, idle) = (rig.create(A), rig.create(D));
        rig.hung = vec![B, C];
        rig.begin(writer, write("stuck"));
        rig.run(CALL_DEADLINE + Duration::from_secs(1) + phase);
        rig.hung.clear();
        rig.run(Duration::from_millis(10));
        assert!(delayed(&mut rig, idle, durable(), 20).is_ok(), "{phase:?}");
    }
}

/// SQLite takes a failed read for a malformed database.
#[test]
fn a_read_that_cannot_have_queued_waits_out_a_second_fault_although_a_lookup_fails_early() {
    for role in [PageCacheRole::Uncached, PageCacheRole::Bypassed] {
        let mut rig = Rig::new();
        let writer = rig.create(D);
        let [early, late] = [(); 2].map(|()| rig.open(D, writer.file));
        rig.lose(|from, to, _| from == A || to == A);
        rig.call_as(PageCacheRole::Uncached, writer, durable()).unwrap();
        rig.run(Duration::from_millis(500));

        rig.lose(|from, to, _| from == D || to == D);
        let read = || Op::Read { offset: 0, len: 1 };
        let early = rig.begin_as(role, early, read());
        let dir = Open { pid: 1000, file: FileId::ROOT, ..writer };
        assert_eq!(rig.call_as(PageCacheRole::Uncached, dir, lookup("absent")), Err(Errno::EIO));
        let late = rig.begin_as(role, late, read());
        rig.run(Duration::from_millis(800));
        rig.heal();
        for call in [early, late] {
            rig.finish(call).unwrap();
        }
    }
}

/// The library upgrades a descriptor when its daemon has died, and leaves the call to the kernel.
#[test]
fn an_upgrade_and_the_call_that_needed_it_have_five_seconds_together() {
    let read = || Op::Read { offset: 0, len: 1 };
    for (lookup_waits, upgrade_waits, reply_held, op) in [
        (3000, 0, 0, read()),
        (0, 3000, 0, read()),
        (3000, 0, 1000, read()),
        (0, 3000, 1000, durable()),
    ] {
        let mut rig = Rig::new();
        let writer = rig.create(D);
        rig.call(writer, durable()).unwrap();
        let [reader, bystander] = [(); 2].map(|()| rig.open(C, writer.file));
        // This recalls the readers' lease, under which their calls would be answered at once.
        rig.call(writer, durable()).unwrap();
        let began = rig.now();
        let dir = Open { file: FileId::ROOT, ..reader };
        assert_eq!(delayed(&mut rig, dir, lookup("absent"), lookup_waits), Err(Errno::ENOENT));
        let usual = std::mem::replace(&mut rig.recipient, Recipient::Adoption);
        delayed(&mut rig, reader, Op::GetAttr, upgrade_waits).unwrap();
        rig.recipient = usual;
        rig.run(Duration::from_millis(reply_held));
        rig.call(writer, durable()).unwrap();

        rig.lose(|from, to, _| from == C || to == C);
        let other = rig.begin_mounted(bystander, read());
        assert_eq!(rig.call_as(PageCacheRole::Uncached, reader, op), Err(Errno::EIO));
        assert_in_time(&rig, began);
        assert_eq!(rig.answer(other), None, "another process's read has failed early");
    }
}

/// A `fork` upgrades descriptors too, and the process's next call is then another system call.
#[test]
fn a_change_after_one_takeover_and_a_fork_has_time_for_a_slow_flush() {
    for idle in (1000..2000).step_by(100).map(Duration::from_millis) {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.call(open, durable()).unwrap();
        rig.lose(|from, to, _| from == A || to == A);
        let dir = Open { file: FileId::ROOT, ..open };
        rig.call_as(PageCacheRole::Uncached, dir, create("mail")).unwrap();
        let usual = std::mem::replace(&mut rig.recipient, Recipient::Adoption);
        rig.call_as(PageCacheRole::Uncached, open, Op::GetAttr).unwrap();
        rig.recipient = usual;
        rig.run(idle);

        rig.flush_per_byte = Duration::from_millis(400) / 4096;
        for _ in 0..2 {
            let began = rig.now();
            let answer = rig.call_as(PageCacheRole::Uncached, open, durable());
            assert!(answer.is_ok(), "after {idle:?} of rest, the write got {answer:?}");
            assert!(rig.now() - began >= Duration::from_millis(399), "the flush was not slow");
        }
    }
}

/// The mount can hold a reply for a second, while it refreshes a size, and the engine does not hear of that.
#[test]
fn a_call_whose_step_the_mount_holds_back_has_five_seconds_for_two_outages() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.call(open, durable()).unwrap();
    let (began, dir) = (rig.now(), Open { file: FileId::ROOT, ..open });
    assert_eq!(delayed(&mut rig, dir, lookup("absent"), 3000), Err(Errno::ENOENT));
    rig.run(Duration::from_secs(1));
    rig.lose(|_, _, message| message.contains("CallRequest"));
    assert_eq!(rig.call_as(PageCacheRole::Uncached, open, durable()), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn the_pieces_of_a_large_read_have_five_seconds_together() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.call(open, durable()).unwrap();
    let reader = rig.open(C, open.file);
    let (began, read) = (rig.now(), |offset| Op::Read { offset, len: 1 });
    assert!(delayed(&mut rig, reader, read(0), 3000).is_ok());
    // This recalls the reader's lease, under which the next piece would be answered at once.
    rig.call(open, durable()).unwrap();
    rig.lose(|from, to, _| from == C || to == C);
    assert_eq!(rig.call_as(PageCacheRole::Uncached, reader, read(1 << 20)), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

/// How many of a hundred reads of 1 MiB are sent before any reply, if the file's last byte is at `end`.
fn reads_sent_at_once(end: u64) -> usize {
    let mut rig = Rig::new();
    let open = rig.create(D);
    let last = Write { offset: Some(end), data: "x".into(), sync: true, drop_setid: false };
    rig.call(open, Op::Write(last)).unwrap();
    rig.run(Duration::from_millis(10));
    let asked = std::rc::Rc::new(std::cell::Cell::new(0));
    let count = asked.clone();
    rig.lose(move |from, _, message| {
        count.set(count.get() + usize::from(message.contains("len: 1048576")));
        from == D
    });
    for _ in 0..100 {
        rig.begin_mounted(open, Op::Read { offset: 0, len: 1 << 20 });
    }
    rig.run(Duration::from_millis(100));
    asked.get()
}

#[test]
fn reads_of_a_small_file_into_large_buffers_do_not_take_turns() {
    assert_eq!(reads_sent_at_once(0), 100);
}

/// NC7. A link's queue holds 32 MiB.
#[test]
fn a_crowd_of_large_reads_fits_its_link() {
    assert!(reads_sent_at_once(1 << 20) <= 32, "the replies overflow");
}

#[test]
fn the_pieces_of_a_write_that_meet_two_unreachable_holders_have_five_seconds_together() {
    let mut rig = Rig::with_journal(32 << 20);
    let open = rig.create(A);
    rig.call(open, durable()).unwrap();
    let data = vec![1; 1 << 20].into();
    let piece = Op::Write(Write { offset: None, data, sync: true, drop_setid: false });
    for holder in [D, C] {
        let reader = rig.open(holder, open.file);
        rig.call_as(PageCacheRole::Cached, reader, Op::Read { offset: 0, len: 1 }).unwrap();
    }
    let began = rig.now();
    rig.lose(|from, to, _| from == D || to == D);
    let first = rig.begin(open, piece.clone());
    let answer = (0..100).find_map(|_| {
        rig.run(Duration::from_millis(50));
        rig.refresh(C);
        rig.answer(first)
    });
    answer.unwrap().unwrap();
    rig.lose(|from, to, _| from == C || to == C);
    _ = rig.call(open, piece);
    assert_in_time(&rig, began);
}

#[test]
fn the_pieces_of_a_large_read_through_the_library_have_five_seconds_together() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.call(open, durable()).unwrap();
    let reader = rig.open(C, open.file);
    let (began, read) = (rig.now(), |offset| Op::Read { offset, len: 1 << 20 });
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let first = rig.begin(reader, read(0));
    rig.run(Duration::from_secs(3));
    rig.heal();
    assert!(rig.finish(first).is_ok());
    // This recalls the reader's lease, under which the next piece would be answered at once.
    rig.call(open, durable()).unwrap();
    rig.lose(|from, to, _| from == C || to == C);
    assert_eq!(rig.call(reader, read(1 << 20)), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn prompt_calls_do_not_keep_an_ended_stall_on_record_for_the_next_daemon() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    delayed(&mut rig, open, durable(), 1700).unwrap();
    let ended = rig.now();
    assert!(rig.waiting_since(D).is_some());
    rig.flush_per_byte = Duration::from_micros(3);
    while rig.now() - ended < Duration::from_millis(900) {
        rig.call_as(PageCacheRole::Uncached, open, durable()).unwrap();
    }
    assert_eq!(rig.waiting_since(D), None);
}

#[test]
fn a_late_administrative_call_costs_the_next_daemons_calls_no_time() {
    let mut rig = Rig::new();
    let top = Open { file: FileId::ROOT, ..rig.create(D) };
    let report = Op::Admin(emberfs_types::AdminOp::SetQuota { bytes: None, files: None });
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let call = rig.begin_as(PageCacheRole::Bypassed, top, report);
    rig.run(Duration::from_secs(2));
    assert_eq!((rig.answer(call), rig.waiting_since(D)), (None, None));
    rig.heal();
    rig.finish(call).unwrap();
    assert_eq!(rig.waiting_since(D), None);
}

#[test]
fn a_call_that_was_already_slow_outlasts_a_takeover() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let call = rig.begin_mounted(open, durable());
    rig.run(Duration::from_millis(1300));
    rig.lose(|from, to, _| from == A || to == A);
    assert!(rig.finish(call).is_ok(), "the takeover failed a call");
}

#[test]
fn a_call_that_has_waited_for_a_takeover_also_waits_for_the_new_primarys_backlog() {
    for (backlog_ends, is_served) in [(4200, true), (6000, false)] {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.lose(|from, to, message| from == A || to == A || message.contains("CallRequest"));
        let (began, call) = (rig.now(), rig.begin_mounted(open, durable()));
        while rig.answer(call).is_none() && rig.now() - began < Duration::from_millis(backlog_ends)
        {
            rig.run(Duration::from_millis(10));
        }
        rig.lose(|from, to, _| from == A || to == A);
        assert_eq!(rig.finish(call).is_ok(), is_served);
        assert_in_time(&rig, began);
    }
}

/// Makes a call on a node that is cut off, and whose stopping daemon leaves the call to the next for 3 s.
fn call_across_a_reload(op: impl Fn(Open) -> Op) {
    let mut rig = Rig::new();
    let open = rig.create(D);
    rig.lose(|from, to, _| from == D || to == D);
    let began = rig.now();
    rig.run(Duration::from_secs(3));
    rig.reload(D);
    rig.resume_waits(D, began);
    assert_eq!(rig.call_as(PageCacheRole::Uncached, open, op(open)), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

/// Y13.
#[test]
fn a_directorys_upgrade_does_not_start_afresh_after_a_reload() {
    let mut rig = Rig::new();
    let dir = Open { file: FileId::ROOT, ..rig.create(D) };
    rig.isolate(&[D]);
    let began = rig.now();
    rig.run(Duration::from_secs(3));
    rig.reload(D);
    rig.resume_waits(D, began);
    rig.recipient = Recipient::Upgrade;
    assert_eq!(rig.call(dir, Op::GetAttr), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn a_directorys_upgrade_does_not_start_afresh_after_a_files() {
    let mut rig = Rig::new();
    let dir = Open { file: FileId::ROOT, ..rig.create(D) };
    let began = rig.now();
    rig.task = emberfs_types::Task::Thread(1);
    assert_eq!(delayed(&mut rig, dir, lookup("file"), 3000), Err(Errno::ENOENT));
    rig.lose(|_, _, message| message.contains("CallRequest"));
    (rig.recipient, rig.task) = (Recipient::Upgrade, emberfs_types::Task::Unknown);
    assert_eq!(rig.call(dir, lookup("directory")), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn a_directorys_upgrade_does_not_start_afresh_after_a_late_adoption() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    let began = rig.now();
    (rig.recipient, rig.task) = (Recipient::Adoption, emberfs_types::Task::Thread(1));
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let top = Open { file: FileId::ROOT, ..open };
    assert_eq!(rig.call(top, lookup("file")), Err(Errno::EIO));
    (rig.recipient, rig.task) = (Recipient::Upgrade, emberfs_types::Task::Unknown);
    assert_eq!(rig.call(top, lookup("directory")), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

/// A call has several steps, and the first may fail without ending it, as an upgrade does.
#[test]
fn a_call_that_began_late_in_a_long_stop_does_not_start_afresh_at_its_next_step() {
    for step_gap in [0, 300, 600].map(Duration::from_millis) {
        let mut rig = Rig::new();
        let open = rig.create(D);
        rig.lose(|from, to, _| from == D || to == D);
        let stopped = rig.now();
        rig.run(Duration::from_millis(1600));
        let began = rig.now();
        rig.run(Duration::from_secs(3));
        rig.reload(D);
        rig.resume_waits(D, stopped);
        assert_eq!(rig.call_as(PageCacheRole::Uncached, open, Op::GetAttr), Err(Errno::EIO));
        rig.run(step_gap);
        let read = Op::Read { offset: 0, len: 1 };
        assert_eq!(rig.call_as(PageCacheRole::Uncached, open, read), Err(Errno::EIO));
        assert_in_time(&rig, began);
    }
}

fn flock(open: Open, wait: bool) -> Op {
    use emberfs_types::{Lock, LockMode, LockOwner};

    let (owner, mode) = (LockOwner::Flock(open.handle), LockMode::Exclusive);
    Op::Lock { lock: Lock { owner, mode, start: 0, end: Lock::END, pid: 0 }, wait }
}

#[test]
fn a_lock_that_does_not_wait_has_five_seconds_for_a_reload_and_an_outage() {
    call_across_a_reload(|open| flock(open, false));
}

/// The next daemon cannot tell this request from one that has long been waiting for a lock's holder.
#[test]
fn a_blocking_lock_of_a_free_file_has_five_seconds_for_a_reload_and_an_outage() {
    call_across_a_reload(|open| flock(open, true));
}

/// Directories on `D`, each with a process of its own.
fn directories(rig: &mut Rig, count: u32) -> Vec<Open> {
    let root = Open { file: FileId::ROOT, ..rig.create(D) };
    let make = |number: u32| {
        let Op::Create(new) = create(&format!("box{number}")) else { unreachable!() };
        let made = rig.call(root, Op::Create(Create { kind: Kind::Directory, ..new }));
        let Ok(Reply::Found(file, _)) = made else { panic!("{made:?}") };
        Open { pid: 1000 + number, file, ..root }
    };
    (0..count).map(make).collect()
}

/// Each rename looks its names up under the mount's one lock for renames.
#[test]
fn renames_that_queue_in_different_directories_do_not_each_have_their_least_wait() {
    let mut rig = Rig::new();
    let dirs = directories(&mut rig, 20);
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let began = rig.now();
    for &dir in &dirs {
        assert_eq!(rig.call_as(PageCacheRole::Uncached, dir, lookup("mail")), Err(Errno::EIO));
    }
    assert_in_time(&rig, began);
}

#[test]
fn one_lookup_that_times_out_fails_none_in_another_directory() {
    let mut rig = Rig::new();
    let dirs = directories(&mut rig, 2);
    rig.lose(|_, _, message| message.contains("CallRequest"));
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dirs[0], lookup("mail")), Err(Errno::EIO));
    assert_eq!(delayed(&mut rig, dirs[1], lookup("mail"), 0), Err(Errno::ENOENT));
}

/// A thread that was last seen 2 s before a change in a directory has timed out. It gives that directory.
fn young_thread_behind_a_timeout(rig: &mut Rig) -> Open {
    let dirs = directories(rig, 2);
    rig.lose(|_, _, message| message.contains("Create"));
    let older = rig.begin_mounted(dirs[0], create("mail"));
    rig.run(Duration::from_millis(2400));
    rig.call_as(PageCacheRole::Uncached, dirs[1], Op::GetAttr).unwrap();
    assert_eq!(rig.finish(older), Err(Errno::EIO));
    Open { pid: dirs[1].pid, ..dirs[0] }
}

#[test]
fn a_lookup_that_has_time_left_is_tried_although_the_call_ahead_has_timed_out() {
    let mut rig = Rig::new();
    let dir = young_thread_behind_a_timeout(&mut rig);
    rig.heal();
    rig.run(Duration::from_millis(20));
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dir, lookup("absent")), Err(Errno::ENOENT));
}

#[test]
fn a_young_lookup_that_gets_no_answer_keeps_no_older_call_beyond_five_seconds() {
    let mut rig = Rig::new();
    let dir = young_thread_behind_a_timeout(&mut rig);
    let timed_out = rig.now();
    rig.lose(|_, _, message| message.contains("CallRequest"));
    for pid in std::iter::once(dir.pid).chain(5000..5010) {
        let answer = rig.call_as(PageCacheRole::Uncached, Open { pid, ..dir }, lookup("absent"));
        assert_eq!(answer, Err(Errno::EIO));
        let took = rig.now() - timed_out;
        assert!(took < Duration::from_millis(200), "process {pid} failed after {took:?}");
    }
}

/// J15a. A change that is sent and gets no answer fences its process.
#[test]
#[should_panic(expected = "the change has failed early")]
fn known_bug_a_change_that_has_time_left_outlives_the_call_ahead() {
    let mut rig = Rig::new();
    let dir = young_thread_behind_a_timeout(&mut rig);
    rig.heal();
    rig.run(Duration::from_millis(20));
    rig.call_as(PageCacheRole::Uncached, dir, create("other"))
        .expect("the change has failed early");
}

/// J15b. A thread that has made no request since before a stall may have spent all of it in the kernel.
#[test]
#[should_panic(expected = "the call has failed early")]
fn known_bug_a_thread_that_was_idle_through_a_takeover_has_its_own_deadline() {
    let mut rig = Rig::new();
    let dirs = directories(&mut rig, 2);
    rig.lose(|from, to, _| from == A || to == A);
    rig.call_as(PageCacheRole::Uncached, dirs[0], Op::GetAttr).unwrap();
    rig.run(Duration::from_millis(600));
    let answer = delayed(&mut rig, dirs[1], lookup("absent"), 3000);
    assert_eq!(answer, Err(Errno::ENOENT), "the call has failed early");
}

/// QS1. The `stat` has ended its system call, and the thread has read from the kernel's cache since.
#[test]
#[should_panic(expected = "the call is charged for the stat")]
fn known_bug_a_lookup_a_second_after_a_takeover_has_its_own_deadline() {
    let mut rig = Rig::new();
    rig.task = emberfs_types::Task::Thread(1);
    let dirs = directories(&mut rig, 1);
    let began = rig.now();
    rig.lose(|from, to, _| from == A || to == A);
    rig.call_as(PageCacheRole::Uncached, dirs[0], Op::GetAttr).unwrap();
    assert!(rig.now() - began > Duration::from_secs(2), "there was no takeover");
    rig.run(Duration::from_secs(1));
    let answer = delayed(&mut rig, dirs[0], lookup("absent"), 1500);
    assert_eq!(answer, Err(Errno::ENOENT), "the call is charged for the stat");
}

/// The second has its least wait, and then waits for the reply to its cancellation, as the first did.
#[test]
fn two_queued_renames_whose_cancellations_are_lost_have_five_seconds_together() {
    let mut rig = Rig::new();
    let dirs = directories(&mut rig, 3);
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let began = rig.now();
    // A rename waits under the mount's lock for this directory's, and the next one waits for that rename.
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dirs[0], create("mail")), Err(Errno::EIO));
    let name = Name::new(b"mail").unwrap();
    let (to_dir, mode) = (dirs[2].file.inode, RenameMode::Replace);
    let rename = Op::Rename { name: name.clone(), to_dir, to_name: name, mode };
    assert_eq!(rig.call_as(PageCacheRole::Uncached, dirs[1], rename), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn a_write_just_after_a_slow_one_has_its_own_deadline_unless_a_thread_may_sleep_behind_it() {
    for has_sleepers in [false, true] {
        let mut rig = Rig::new();
        rig.task = emberfs_types::Task::Thread(1);
        rig.without_sleepers.extend((!has_sleepers).then_some(D));
        let (open, began) = (rig.create(D), rig.now());
        delayed(&mut rig, open, durable(), 3000).unwrap();
        rig.lose(|_, _, message| message.contains("CallRequest"));
        let second = rig.begin_mounted(open, durable());
        rig.run(began + Duration::from_millis(4900) - rig.now());
        assert_eq!(rig.answer(second), has_sleepers.then_some(Err(Errno::EIO)));
        rig.run(Duration::from_secs(1));
        rig.heal();
        assert_eq!(rig.finish(second).is_err(), has_sleepers);
    }
}

#[test]
fn a_thread_is_not_charged_for_a_stall_that_ended_before_it_started() {
    for is_new in [false, true] {
        let mut rig = Rig::new();
        let open = rig.create(D);
        delayed(&mut rig, open, durable(), 3000).unwrap();
        rig.run(Duration::from_millis(400));
        (rig.task, rig.without_sleepers) = (emberfs_types::Task::Thread(2), vec![D]);
        if is_new {
            rig.threads_started = rig.now();
        }
        assert_eq!(delayed(&mut rig, open, durable(), 3000).is_ok(), is_new);
    }
}

#[test]
fn a_thread_that_has_waited_for_a_lock_is_not_taken_to_have_queued_in_the_kernel_meanwhile() {
    let mut rig = Rig::new();
    let (holder, other) = (rig.create(A), rig.create(D));
    rig.call(holder, flock(holder, false)).unwrap();
    rig.call(holder, Op::Sync).unwrap();
    let waiter = rig.open(D, holder.file);
    let wait = rig.begin_mounted(waiter, flock(waiter, true));
    rig.run(Duration::from_millis(100));
    rig.lose(|from, to, _| from == A || to == A);
    rig.call_as(PageCacheRole::Uncached, other, Op::GetAttr).unwrap();
    rig.finish(wait).unwrap();
    delayed(&mut rig, waiter, durable(), 3000).unwrap();
}

/// The daemon cannot tell what every sleeping thread waits for.
#[test]
#[should_panic(expected = "the second write has failed")]
fn known_bug_a_write_just_after_a_slow_one_has_its_own_deadline() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    delayed(&mut rig, open, durable(), 3000).unwrap();
    delayed(&mut rig, open, durable(), 3000).expect("the second write has failed");
}

/// The steps are those of a descriptor's upgrade on a busy node. None but the first is late, and a loop of
/// `stat` would make the same requests.
#[test]
#[should_panic(expected = "it took")]
fn known_bug_a_call_whose_slow_steps_outlast_its_deadline_gets_no_second() {
    let mut rig = Rig::new();
    let open = rig.create(D);
    let top = Open { file: FileId::ROOT, ..open };
    _ = delayed(&mut rig, top, lookup("absent"), 3800);
    for _ in 0..8 {
        rig.run(Duration::from_millis(150));
        rig.call_as(PageCacheRole::Uncached, open, Op::GetAttr).unwrap();
    }
    let overdue = rig.now();
    _ = delayed(&mut rig, open, Op::Sync, 3000);
    assert!(rig.now() - overdue < Duration::from_secs(1), "it took {:?}", rig.now() - overdue);
}

/// A thread's `open` that has waited 3 s to create its file, whose mode the kernel has yet to check.
fn create_late(rig: &mut Rig) -> Open {
    rig.task = emberfs_types::Task::Thread(1);
    let top = Open { node: D, pid: 1, file: FileId::ROOT, handle: rig.new_handle() };
    let Ok(Reply::Found(file, _)) = delayed(rig, top, create("new"), 3000) else { panic!() };
    Open { file, ..top }
}

#[test]
fn the_kernels_check_of_a_new_file_shares_the_deadline_of_its_create() {
    let mut rig = Rig::new();
    let began = rig.now();
    let open = create_late(&mut rig);
    rig.lose(|from, _, _| from == D);
    assert_eq!(rig.call_as(PageCacheRole::Uncached, open, Op::GetAttr), Err(Errno::EIO));
    assert_in_time(&rig, began);
}

#[test]
fn the_first_write_after_a_late_create_has_its_own_deadline() {
    let mut rig = Rig::new();
    let open = create_late(&mut rig);
    rig.call_as(PageCacheRole::Uncached, open, Op::GetAttr).unwrap();
    delayed(&mut rig, open, durable(), 3000).unwrap();
}

#[test]
fn a_late_walk_that_is_left_to_the_kernel_keeps_its_deadline_and_one_that_has_ended_does_not() {
    for is_declined in [true, false] {
        let mut rig = Rig::new();
        let dir = Open { file: FileId::ROOT, ..rig.create(D) };
        let began = rig.now();
        rig.task = emberfs_types::Task::Walk(1);
        rig.lose(|_, _, message| message.contains("CallRequest"));
        let step = rig.begin_as(PageCacheRole::Bypassed, dir, lookup("new"));
        rig.run(Duration::from_secs(3));
        rig.heal();
        assert_eq!(rig.finish(step), Err(Errno::ENOENT));
        if is_declined {
            rig.decline(dir);
        }

        rig.task = emberfs_types::Task::Thread(1);
        rig.call_as(PageCacheRole::Uncached, dir, Op::GetAttr).unwrap();
        assert_eq!(delayed(&mut rig, dir, create("new"), 1800).is_err(), is_declined);
        if is_declined {
            assert_in_time(&rig, began);
        }
    }
}

/// The simulator's seed 75005265.
#[test]
fn an_unlock_that_was_held_for_a_write_does_not_start_afresh_when_it_is_sent() {
    let mut rig = Rig::new();
    let holder = rig.create(D);
    let data = Open { pid: holder.pid, ..rig.create(D) };
    rig.call(holder, crate::locks::lock(1)).unwrap();
    let Op::Lock { mut lock, .. } = crate::locks::lock(1) else { unreachable!() };
    lock.mode = emberfs_types::LockMode::Unlocked;
    rig.lose(|_, _, message| message.contains("CallRequest"));
    let write = rig.begin(data, durable());
    let (began, unlock) = (rig.now(), rig.begin(holder, Op::Lock { lock, wait: false }));
    rig.run(Duration::from_millis(700));
    rig.lose(|_, _, message| message.contains("Unlocked"));
    rig.finish(write).unwrap();
    rig.finish(unlock).unwrap();
    assert_in_time(&rig, began);
}

#[test]
fn a_probe_and_the_call_that_needed_it_have_five_seconds_together() {
    for is_probe in [true, false] {
        let mut rig = Rig::new();
        let top = Open { file: FileId::ROOT, ..rig.create(D) };
        let began = rig.now();
        rig.task = emberfs_types::Task::Thread(1);
        delayed(&mut rig, top, Op::GetAttr, 3000).unwrap();
        if is_probe {
            rig.probe(top);
        }
        rig.task = emberfs_types::Task::Walk(1);
        rig.lose(|_, _, message| message.contains("CallRequest"));
        let step = rig.begin_as(PageCacheRole::Bypassed, top, lookup("mail"));
        rig.run(began + Duration::from_millis(4900) - rig.now());
        assert_eq!(rig.answer(step), is_probe.then_some(Err(Errno::EIO)));
    }
}

#[test]
fn a_call_has_five_seconds_for_its_frozen_daemon_and_an_unreachable_primary() {
    for role in [PageCacheRole::Uncached, PageCacheRole::Bypassed] {
        for (millis, was_taken) in
            [1500, 2500, 3600].into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            let mut rig = Rig::new();
            let open = rig.create(D);
            rig.isolate(&[D]);
            let (began, taken) =
                (rig.now(), was_taken.then(|| rig.begin_as(role, open, durable())));
            rig.freeze_daemon(D, Duration::from_millis(millis));
            let call = taken.unwrap_or_else(|| rig.begin_as(role, open, durable()));
            assert_eq!(rig.finish(call), Err(Errno::EIO));
            assert_in_time(&rig, began);
        }
    }
}

#[test]
fn a_freeze_of_over_a_lease_term_fails_no_later_change() {
    for (node, millis) in
        [A, B, D].into_iter().flat_map(|node| (3000..6000).step_by(200).map(move |it| (node, it)))
    {
        let mut rig = Rig::new();
        let open = rig.create(node);
        rig.call(open, durable()).unwrap();
        rig.freeze_daemon(node, Duration::from_millis(millis));
        let (woke, answer) = (rig.now(), rig.call_as(PageCacheRole::Uncached, open, durable()));
        assert!(
            answer.is_ok(),
            "node {node}, after {millis} ms: {answer:?} in {:?}",
            rig.now() - woke
        );
    }
}

/// Y22. The kernel does not say how long a request has waited for the daemon.
#[test]
#[should_panic(expected = "the call has failed early")]
fn known_bug_a_call_that_began_late_in_a_restart_has_its_own_deadline() {
    let mut rig = Rig::new();
    let (open, stopped) = (rig.create(D), rig.now());
    rig.run(Duration::from_secs(4));
    rig.reload(D);
    rig.resume_waits(D, stopped);
    delayed(&mut rig, open, durable(), 1000).expect("the call has failed early");
}
