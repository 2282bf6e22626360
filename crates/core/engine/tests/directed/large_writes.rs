//! Bursts on disks that are all slow. They must not fail the calls that queue behind them.

use std::time::Duration;

use bytes::Bytes;
use emberfs_types::{Answer, CallId, Epoch, Errno, Op, PageCacheRole, Write};

use crate::rig::{A, B, C, D, Open, Rig, write};

const MIB: usize = 1 << 20;

/// About 4 MiB/s, which is one volume's share of the audit's slow disks.
const SLOW: Duration = Duration::from_nanos(240);

/// Processes on every node that overwrite their own files without a rest.
struct Burst {
    data: Bytes,
    writers: Vec<(Open, Option<CallId>)>,
    answers: Vec<Answer>,
}

impl Burst {
    fn new(rig: &mut Rig, writers: usize, len: usize) -> Self {
        let nodes = [A, B, C, D].into_iter().cycle().take(writers);
        let writers = nodes.map(|node| (rig.create(node), None)).collect();
        Self { data: vec![1; len].into(), writers, answers: Vec::new() }
    }

    fn step(&mut self, rig: &mut Rig) {
        for (open, call) in &mut self.writers {
            let answer = call.and_then(|id| rig.answer(id));
            if call.is_none() || answer.is_some() {
                let data = self.data.clone();
                let write = Write { offset: Some(0), data, sync: false, drop_setid: false };
                *call = Some(rig.begin(*open, Op::Write(write)));
            }
            self.answers.extend(answer);
        }
        rig.run(Duration::from_millis(1));
    }

    /// Runs beside deliveries, none of which may fail or take longer than `limit`.
    fn run_beside_mail(&mut self, rig: &mut Rig, span: Duration, limit: Duration) {
        let (inboxes, end) = ([A, D].map(|node| rig.create(node)), rig.now() + span);
        while rig.now() < end {
            for (open, op) in
                inboxes.into_iter().flat_map(|it| [(it, write("mail")), (it, Op::Sync)])
            {
                let (id, began) = (rig.begin(open, op), rig.now());
                while rig.answer(id).is_none() {
                    assert!(rig.now() - began < limit, "mail waits behind the burst");
                    self.step(rig);
                }
                rig.answer(id).unwrap().expect("mail is delivered");
                (0..50).for_each(|_| self.step(rig));
            }
        }
        assert_eq!(rig.copy(A).epoch, Epoch(1));
    }

    fn failures(&self) -> usize {
        self.answers.iter().filter(|&answer| *answer == Err(Errno::EIO)).count()
    }
}

fn burst_on_slow_disks(writers: usize, len: usize) -> (Rig, Burst) {
    let mut rig = Rig::with_journal(128 * MIB);
    let mut burst = Burst::new(&mut rig, writers, len);
    rig.flush_per_byte = SLOW;
    burst.run_beside_mail(&mut rig, Duration::from_secs(10), Duration::from_secs(3));
    (rig, burst)
}

#[test]
fn a_burst_on_slow_disks_is_slowed_and_fails_nothing() {
    for len in [MIB, MIB / 8] {
        let (_, burst) = burst_on_slow_disks(8, len);
        assert_eq!(burst.failures(), 0);
        assert!(burst.answers.len() * len > 25 * MIB, "the disks are left idle");
    }
}

#[test]
fn large_writes_wait_their_turn_on_slow_disks_however_long_that_takes() {
    let (mut rig, mut burst) = burst_on_slow_disks(32, MIB);
    assert!(burst.answers.len() > 25);
    // Nobody is passed over: the writes that still wait need 8 s of these disks.
    let waiting: Vec<_> = burst.writers.iter().filter_map(|it| it.1).collect();
    let began = rig.now();
    while waiting.iter().any(|&id| rig.answer(id).is_none()) {
        assert!(rig.now() - began < Duration::from_secs(10), "a write is starved");
        burst.step(&mut rig);
    }
    burst.step(&mut rig);
    assert!(burst.answers.iter().all(Result::is_ok));
    for node in [A, B, C, D] {
        assert_eq!(rig.status(node).counters.fences, 0);
    }
}

#[test]
fn a_write_whose_commit_is_late_does_not_end_the_session_while_it_has_time() {
    let mut rig = Rig::with_journal(128 * MIB);
    let (mut burst, inbox) = (Burst::new(&mut rig, 4, MIB), rig.create(D));
    burst.writers.retain(|(open, _)| open.node == D);
    rig.flush_per_byte = Duration::from_micros(2);
    // It is late in reaching the stream, and then takes over two seconds to commit.
    rig.lose(|_, _, message| message.contains("CallRequest"));
    (0..1500).for_each(|_| burst.step(&mut rig));
    rig.heal();
    (0..1000).for_each(|_| burst.step(&mut rig));
    assert!(rig.call(inbox, write("mail")).is_ok() && burst.failures() == 0);
}

#[test]
fn slow_disks_get_no_flood_of_large_writes_when_a_checkpoint_ends() {
    let mut rig = Rig::with_journal(128 * MIB);
    let (mut lone, mut burst) = (Burst::new(&mut rig, 1, MIB), Burst::new(&mut rig, 8, MIB));
    rig.digests = false;
    while rig.copy(A).pressure < 0.85 {
        lone.step(&mut rig);
    }
    rig.run(Duration::from_secs(4));
    rig.hung = vec![A, B, C];
    let before = rig.status(A).replication.journal_fill;
    (0..100).for_each(|_| burst.step(&mut rig));
    let entered = (rig.status(A).replication.journal_fill - before) * 128.0;
    assert!(entered < 2.5, "{entered} MiB are ahead of mail");
}

#[test]
fn large_writes_leave_the_last_of_the_journal_to_mail() {
    let mut rig = Rig::with_journal(32 * MIB);
    let mut burst = Burst::new(&mut rig, 8, MIB / 2);
    rig.digests = false;
    burst.run_beside_mail(&mut rig, Duration::from_secs(7), Duration::from_millis(100));
    assert!(burst.failures() > 0, "the journal never filled");
}

/// Their pauses have a limit, so together they could raise the price of a byte until mail is paced too.
#[test]
fn a_crowd_of_large_writers_does_not_slow_mail_while_digestion_lags() {
    let written = mail_beside_a_crowd(Duration::from_nanos(40));
    assert!(written > 350 * MIB, "the disks are left idle");
}

/// These disks count as slow, and the pressure that this causes paces mail too.
#[test]
#[should_panic(expected = "mail has fallen behind")]
fn known_bug_a_crowd_of_large_writers_on_slow_disks_does_not_slow_mail() {
    mail_beside_a_crowd(Duration::from_nanos(100));
}

/// Returns how much the 200 large writers wrote.
fn mail_beside_a_crowd(digest_per_byte: Duration) -> usize {
    let mut rig = Rig::with_journal(128 * MIB);
    let (mut burst, inbox) = (Burst::new(&mut rig, 200, MIB / 4), rig.create(A));
    rig.digest_per_byte = digest_per_byte;
    let data = Bytes::from(vec![1; 8 << 10]);
    let mail = Op::Write(Write { offset: Some(0), data, sync: false, drop_setid: false });
    let (mut due, end) = (rig.now(), rig.now() + Duration::from_secs(15));
    while due < end {
        let delivery = rig.begin(inbox, mail.clone());
        due = due + Duration::from_millis(24);
        while rig.answer(delivery).is_none() || rig.now() < due {
            burst.step(&mut rig);
        }
        assert!(rig.now() - due < Duration::from_millis(500), "mail has fallen behind");
    }
    assert_eq!(burst.failures(), 0);
    burst.answers.len() * MIB / 4
}

#[test]
fn a_lone_large_writer_is_slowed_and_not_failed_while_the_replicas_have_room() {
    let mut rig = Rig::with_journal(32 * MIB);
    let mut burst = Burst::new(&mut rig, 1, MIB / 2);
    rig.backlogged = vec![B, C];
    while rig.status(B).replication.journal_fill < 0.92 {
        burst.step(&mut rig);
        assert_eq!(burst.failures(), 0);
    }
}

#[test]
fn a_large_write_that_waits_is_seldom_sent_again() {
    let mut rig = Rig::with_journal(32 * MIB);
    let mut burst = Burst::new(&mut rig, 2, MIB / 4);
    burst.writers.retain(|(open, _)| open.node == B);
    rig.hung = vec![A, B, C];
    rig.lose(|_, _, message| {
        assert!(!message.contains("repeated: true"), "it was sent again");
        false
    });
    (0..900).for_each(|_| burst.step(&mut rig));
}

#[test]
fn only_a_write_that_holds_no_lock_in_the_kernel_pauses_for_over_a_second() {
    let mut rig = Rig::with_journal(128 * MIB);
    let (open, data) = (rig.create(A), Bytes::from(vec![1; MIB]));
    let op = Op::Write(Write { offset: Some(0), data, sync: false, drop_setid: false });
    rig.digests = false;
    let mut time = |role| {
        let began = rig.now();
        rig.call_as(role, open, op.clone()).unwrap();
        rig.now() - began
    };
    while time(PageCacheRole::Bypassed) < Duration::from_millis(1200) {}
    assert!(time(PageCacheRole::Uncached) < Duration::from_millis(1100));
}

#[test]
fn a_large_write_enters_as_soon_as_other_volumes_have_left_the_link() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    for millis in 20..30 {
        let others = [B, C].map(|replica| rig.fill_link(A, replica));
        let data = vec![1; MIB / 4].into();
        let write = Write { offset: Some(0), data, sync: false, drop_setid: false };
        let call = rig.begin(open, Op::Write(write));
        rig.run(Duration::from_millis(millis));
        assert_eq!(rig.answer(call), None);
        drop(others);
        rig.run(Duration::from_millis(2));
        assert!(matches!(rig.answer(call), Some(Ok(_))), "it waits for a tick");
        rig.run(Duration::from_millis(500));
    }
}

#[test]
fn a_large_write_whose_fragments_arrive_at_once_keeps_no_place_in_the_queue_for_the_link() {
    let mut rig = Rig::new();
    let open = rig.create(A);
    let data = vec![1; MIB / 4].into();
    let write = Op::Write(Write { offset: Some(0), data, sync: false, drop_setid: false });
    rig.send_ahead(open, &write, 1);
    rig.run(Duration::from_millis(20));
    for replica in [B, C] {
        assert_eq!(rig.claim_link(A, replica).ask(rig.now(), 1), emberfs_replication::WINDOW);
    }
}
