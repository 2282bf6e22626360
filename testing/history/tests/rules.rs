//! Hand-made histories: for each rule some that break it, and the nearest that do not.

use emberfs_history::Action::{
    self, Append, Create, List, Open, Rename, Stat, Sync, Truncate, Unlink,
};
use emberfs_history::Outcome::{self, Absent, CutShort, Done, Exists, Length, Names};
use emberfs_history::Rule::{self, *};
use emberfs_history::{
    Cell, Fault, FaultKind, File, Folder, History, LockKind, Operation, Outage, Place, Plan,
    Process, Stamp, Step, check, needless_errors,
};

const LOG: Place = Place::Log(0);
const OTHER_LOG: Place = Place::Log(1);
const BLOCKS: Place = Place::Blocks(0);
const COUNTER: Place = Place::Counter(0);
const CUR: Place = Place::Folder(Folder::Cur);
const NEW_MAIL: Place = Place::Message(Folder::Tmp, A);
const MAIL: Place = Place::Message(Folder::Cur, A);

const A: Stamp = Stamp { writer: 10, serial: 0 };
const B: Stamp = Stamp { writer: 10, serial: 1 };
const C: Stamp = Stamp { writer: 20, serial: 0 };

const READ: Action = Action::Read { cell: 0, count: 8 };
const LOCK: Action = Action::Lock { kind: LockKind::Flock, wait: true };
const EIO: Outcome = Outcome::Failed(5);

/// A writer, whose tens are its node, and its call.
type Call = (u32, Place, Action, Outcome);

const fn write(stamp: Stamp) -> Action {
    Action::Write { cell: 0, stamp }
}

fn found(stamps: &[Stamp]) -> Outcome {
    Outcome::Cells(stamps.iter().copied().map(Cell::Whole).collect())
}

/// The calls one after another, after a fault that lets them fail.
fn history(calls: &[Call]) -> History {
    let operations =
        (1..).zip(calls.iter().cloned()).map(|(at, (writer, place, action, outcome))| {
            let by = Process { writer, node: writer / 10, boot: 0, logs: false };
            let step = Step { file: File { volume: 0, place }, action };
            Operation { by, start: 100 * at, end: 100 * at + 50, step, outcome }
        });
    let fault = Fault { node: 9, kind: FaultKind::Disk, start: 0, end: 1 };
    History { clock_error: 0, operations: operations.collect(), faults: vec![fault] }
}

#[track_caller]
fn assert_verdict(history: &History, expected: &[Rule]) {
    let report = check(history);
    let broken: Vec<_> = Rule::ALL.into_iter().filter(|&rule| report.count(rule) > 0).collect();
    assert_eq!(broken, expected, "{report}");
}

#[track_caller]
fn breaks(expected: &[Rule], calls: &[Call]) {
    assert_verdict(&history(calls), expected);
}

#[track_caller]
fn allowed(calls: &[Call]) {
    breaks(&[], calls);
}

#[test]
fn only_what_was_fsynced_must_survive() {
    for (file, change) in [(LOG, Append(A)), (BLOCKS, write(A))] {
        let (change, empty) = ((10, file, change, Done), (20, file, READ, found(&[])));
        allowed(&[change.clone(), empty.clone()]);
        allowed(&[change.clone(), (10, file, Sync, EIO), empty.clone()]);
        breaks(&[Durable, Fresh, Told], &[change, (10, file, Sync, Done), empty]);
    }
}

#[test]
fn an_fsync_covers_its_machines_writes_until_their_loss_is_reported() {
    let (append, empty) = ((10, LOG, Append(A), Done), (20, LOG, READ, found(&[])));
    let (open, failed, synced) =
        ((11, LOG, Open, Done), (12, LOG, Sync, EIO), (11, LOG, Sync, Done));
    let lost = [Durable, Fresh, Told];
    breaks(&lost, &[append.clone(), open.clone(), synced.clone(), empty.clone()]);
    allowed(&[append.clone(), failed.clone(), open.clone(), synced.clone(), empty.clone()]);
    breaks(&lost, &[open, append, failed, synced, empty]);
}

#[test]
fn an_fsync_elsewhere_covers_the_writes_that_survive() {
    let mut calls =
        vec![(10, LOG, Append(A), Done), (20, LOG, Sync, Done), (20, LOG, READ, found(&[]))];
    allowed(&calls);
    calls.push((20, LOG, READ, found(&[A])));
    breaks(&[Fresh], &calls);
}

#[test]
fn an_fsync_elsewhere_through_an_older_descriptor_covers_a_write_until_its_process_is_told() {
    let (append, empty) = ((10, LOG, Append(A), Done), (30, LOG, READ, found(&[])));
    let (open, synced) = ((20, LOG, Open, Done), (20, LOG, Sync, Done));
    let after = |told| {
        [open.clone(), append.clone(), (told, LOG, Sync, EIO), synced.clone(), empty.clone()]
    };
    breaks(&[Durable, Fresh, Told], &after(21));
    allowed(&after(20));
    allowed(&[append, open, synced, empty]);
}

#[test]
fn another_nodes_outage_fails_one_fsync_of_each_process_and_only_through_an_older_descriptor() {
    let outage = [Outage { node: Some(1), start: 0, end: 380 }];
    let (open, failed) = (|by| (by, LOG, Open, Done), |by| (by, LOG, Sync, EIO));
    let needless = |later: &[Call]| {
        let earlier = [open(20), open(21), (10, LOG, LOCK, Done)];
        needless_errors(&history(&[&earlier, later].concat()), &outage).len()
    };
    assert_eq!(needless(&[failed(20), failed(21)]), 0);
    assert_eq!(needless(&[failed(20), failed(20)]), 1);
    assert_eq!(needless(&[open(22), failed(22)]), 1);
}

#[test]
fn a_later_write_needs_the_earlier_ones_unless_the_writer_was_told() {
    let (first, second) = ((10, LOG, Append(A), Done), (10, OTHER_LOG, Append(B), Done));
    let (seen, empty) = ((20, OTHER_LOG, READ, found(&[B])), (20, LOG, READ, found(&[])));
    let (told, open) = ((10, BLOCKS, Sync, EIO), (10, OTHER_LOG, Open, Done));
    breaks(&[Prefix, Told], &[first.clone(), second.clone(), seen.clone(), empty.clone()]);
    allowed(&[
        first.clone(),
        told.clone(),
        open.clone(),
        second.clone(),
        seen.clone(),
        empty.clone(),
    ]);
    breaks(&[Prefix, Told], &[open, first, told, second, seen, empty]);
}

#[test]
fn appends_are_whole_in_order_and_made_once() {
    let read =
        |outcome| [(10, LOG, Append(A), EIO), (10, LOG, Append(B), Done), (20, LOG, READ, outcome)];
    allowed(&read(found(&[A, B])));
    allowed(&read(found(&[B])));
    breaks(&[Prefix], &read(found(&[B, A])));
    breaks(&[Prefix, Once], &read(found(&[A, A])));
    breaks(&[Prefix], &read(found(&[C])));
    breaks(&[Prefix], &read(Outcome::Cells(vec![Cell::Torn])));
    breaks(&[Prefix], &read(Outcome::Cells(vec![Cell::Hole, Cell::Whole(B)])));
}

#[test]
fn what_was_read_is_never_lost_but_a_writer_may_see_its_own_size() {
    let (append, empty) = ((10, LOG, Append(A), CutShort), (30, LOG, READ, found(&[])));
    breaks(&[Fresh], &[append.clone(), (10, LOG, READ, found(&[A])), empty.clone()]);
    breaks(&[Fresh], &[append.clone(), (20, LOG, Stat, Length(1)), empty.clone()]);
    allowed(&[append, (10, LOG, Stat, Length(1)), empty]);
}

#[test]
fn two_nodes_never_show_different_logs() {
    let appends = [(10, LOG, Append(A), Done), (20, LOG, Append(C), Done)];
    let reads = [(10, LOG, READ, found(&[A])), (20, LOG, READ, found(&[C]))];
    assert!(check(&history(&[appends, reads].concat())).count(Undivided) > 0);
}

fn stale_read() -> History {
    history(&[
        (10, BLOCKS, write(A), Done),
        (20, BLOCKS, write(C), Done),
        (20, BLOCKS, Sync, Done),
        (30, BLOCKS, READ, found(&[A])),
        (30, BLOCKS, READ, found(&[C])),
    ])
}

#[test]
fn a_stale_read_is_named_for_the_fault_behind_it() {
    let during = |node, start, end| {
        let mut history = stale_read();
        history.faults.push(Fault { node, kind: FaultKind::Stopped, start, end });
        history
    };
    assert_verdict(&stale_read(), &[Fresh]);
    assert_verdict(&during(3, 160, 360), &[Fresh, Rejoin]);
    assert_verdict(&during(1, 160, 460), &[Fresh, Undivided]);
}

#[test]
fn calls_closer_than_the_clock_error_are_concurrent() {
    assert_verdict(&History { clock_error: 49, ..stale_read() }, &[Fresh]);
    assert_verdict(&History { clock_error: 50, ..stale_read() }, &[Visible]);
    assert_verdict(&History { clock_error: 150, ..stale_read() }, &[]);
}

#[test]
fn a_write_that_has_returned_is_seen_at_once_or_never_unless_it_was_logged() {
    let (missed, seen) = ((20, LOG, READ, found(&[])), (20, LOG, READ, found(&[A])));
    let mut late = history(&[(10, LOG, Append(A), Done), missed, seen]);
    assert_verdict(&late, &[Visible]);
    late.operations[0].by.logs = true;
    assert_verdict(&late, &[]);
}

#[test]
fn an_overwritten_value_never_returns() {
    let writes = [(10, BLOCKS, write(A), CutShort), (20, BLOCKS, write(C), CutShort)];
    let reads = |stamps: [Stamp; 3]| stamps.map(|stamp| (30, BLOCKS, READ, found(&[stamp])));
    allowed(&[&writes[..], &reads([C, A, A])].concat());
    breaks(&[Fresh, Undivided], &[&writes[..], &reads([C, A, C])].concat());
}

#[test]
fn a_truncation_explains_a_hole_and_hides_what_was_there() {
    let calls = |first, second, read| {
        let sync = (10, BLOCKS, Sync, Done);
        [
            (10, BLOCKS, first, Done),
            sync.clone(),
            (10, BLOCKS, second, Done),
            sync,
            (20, BLOCKS, READ, read),
        ]
    };
    allowed(&calls(write(A), Truncate(0), found(&[])));
    breaks(&[Durable, Fresh, Told], &calls(write(A), Truncate(0), found(&[A])));
    breaks(&[Durable, Fresh, Told], &calls(Truncate(0), write(A), found(&[])));
}

#[test]
fn names_follow_a_synced_directory() {
    let delivery =
        [(10, NEW_MAIL, Create, Done), (10, NEW_MAIL, Rename, Done), (10, CUR, Sync, Done)];
    let after = |calls: &[Call]| [&delivery[..], calls].concat();
    let lost = [Durable, Fresh, Told];
    allowed(&after(&[(20, CUR, List, Names(vec![A])), (20, NEW_MAIL, Stat, Absent)]));
    breaks(&lost, &after(&[(20, CUR, List, Names(vec![]))]));
    breaks(&lost, &after(&[(20, MAIL, Open, Absent)]));
    breaks(&lost, &after(&[(20, NEW_MAIL, Stat, Length(0))]));
    let (unlink, back) = ((10, MAIL, Unlink, Done), (30, MAIL, Open, Done));
    allowed(&after(&[unlink.clone(), (10, MAIL, Stat, Absent), back.clone()]));
    breaks(&[Fresh], &after(&[unlink, (20, CUR, List, Names(vec![])), back]));
}

#[test]
fn a_change_of_names_is_made_once() {
    breaks(&[Once], &[(10, NEW_MAIL, Create, Exists)]);
    let renamed =
        [(10, NEW_MAIL, Create, Done), (10, NEW_MAIL, Rename, Absent), (20, MAIL, Open, Done)];
    breaks(&[Prefix, Once], &renamed);
}

#[test]
fn beside_a_node_that_is_out_of_reach_a_crawling_disk_excuses_only_a_queue_that_moves() {
    let waited = |second_node, until, volume, answer| {
        let mut history = history(&[(10, COUNTER, Sync, Done), (20, COUNTER, Sync, answer)]);
        history.operations[0].end += 7_000_000_000;
        history.operations[1].end += 2_500_000_000;
        history.operations[1].step.file.volume = volume;
        let slow = Fault { node: 2, kind: FaultKind::Crawling, start: 0, end: 9_000_000_000 };
        let cut = Fault { node: second_node, kind: FaultKind::Cut, start: 0, end: until };
        history.faults.extend([slow, cut, cut]);
        history
    };
    assert_verdict(&waited(3, 2_500_000_000, 0, Done), &[]);
    assert_verdict(&waited(3, 1_500_000_000, 0, Done), &[Undivided, Deadline]);
    assert_verdict(&waited(2, 9_000_000_000, 0, Done), &[Undivided, Deadline]);
    assert_verdict(&waited(3, 9_000_000_000, 1, Done), &[Undivided, Deadline]);
    let mut stuck = waited(3, 9_000_000_000, 0, EIO);
    assert_verdict(&stuck, &[Undivided, Deadline]);
    // Where all nodes can be reached, the history does not show the digestion that moves a queue.
    stuck.faults[2..].iter_mut().for_each(|it| it.kind = FaultKind::FullDisk);
    assert_verdict(&stuck, &[]);
}

#[test]
fn only_a_lock_or_a_stopped_node_may_keep_a_call_waiting() {
    let slow = |action, kind| {
        let mut history = history(&[(10, COUNTER, action, Done)]);
        history.operations[0].end += 5_000_000_000;
        history.faults.push(Fault { node: 1, kind, start: 100, end: 300 });
        history
    };
    assert_verdict(&slow(Sync, FaultKind::Cut), &[Undivided, Deadline]);
    assert_verdict(&slow(Sync, FaultKind::Stopped), &[]);
    assert_verdict(&slow(LOCK, FaultKind::Cut), &[]);
    assert_verdict(&slow(Sync, FaultKind::Disk), &[Undivided, Deadline]);
    assert_verdict(&slow(Open, FaultKind::Cut), &[Undivided, Deadline]);
    assert_verdict(&slow(Open, FaultKind::Disk), &[Undivided, Deadline]);
    let mut in_turn = slow(Sync, FaultKind::Cut);
    let start = 3_000_000_000;
    in_turn.faults.push(Fault { node: 2, kind: FaultKind::Cut, start, end: start + 300 });
    assert_verdict(&in_turn, &[Undivided, Deadline]);
}

#[test]
fn nothing_fails_without_a_fault() {
    let failed = history(&[(10, LOG, Sync, EIO)]);
    assert_verdict(&History { faults: Vec::new(), ..failed }, &[Available]);
}

/// The first calls are made during the fault, and the others a minute later.
fn long_after(first: &[Call], later: &[Call]) -> History {
    let mut history = history(&[first, later].concat());
    for operation in &mut history.operations[first.len()..] {
        operation.start += 60_000_000_000;
        operation.end += 60_000_000_000;
    }
    history
}

#[test]
fn long_after_a_fault_only_a_process_that_had_something_to_lose_gets_an_error() {
    let stat = [(10, LOG, Stat, EIO)];
    assert_verdict(&long_after(&[], &stat), &[Available]);
    assert_verdict(&long_after(&[(10, LOG, Open, Done)], &[(10, LOG, READ, EIO)]), &[Available]);
    assert_verdict(&long_after(&[(10, LOG, Append(A), Done)], &stat), &[]);
    assert_verdict(&long_after(&[(10, COUNTER, LOCK, Done)], &stat), &[]);
    assert_verdict(&long_after(&[(11, LOG, Append(C), Done)], &stat), &[Available]);
}

#[test]
fn a_fence_fails_old_descriptors_for_good_and_new_ones_only_until_it_is_reported() {
    let first = [(10, LOG, Open, Done), (10, LOG, Append(A), Done)];
    assert_verdict(&long_after(&first, &vec![(10, LOG, READ, EIO); 10]), &[]);
    assert_verdict(&long_after(&first, &vec![(10, LOG, Stat, EIO); 10]), &[Available]);
    let carries_on = [
        (10, BLOCKS, Open, Done),
        (10, BLOCKS, write(B), Done),
        (10, BLOCKS, Sync, Done),
        (10, BLOCKS, Truncate(0), EIO),
    ];
    assert_verdict(&long_after(&first, &carries_on), &[Available]);
}

#[test]
fn a_file_that_may_have_lost_a_write_fails_one_fsync_through_a_new_descriptor() {
    let first = [(10, LOG, Append(A), Done)];
    let sync = |writer| [(writer, LOG, Open, Done), (writer, LOG, Sync, EIO)];
    assert_verdict(&long_after(&first, &sync(11)), &[]);
    assert_verdict(&long_after(&first, &[sync(11), sync(12)].concat()), &[Available]);
}

#[test]
fn an_outage_of_one_node_fails_only_fsyncs_of_its_files_on_the_others() {
    let outage = [Outage { node: Some(1), start: 0, end: 1000 }];
    let is_needless = |call: Call| {
        let history = history(&[(10, LOG, Append(A), Done), call]);
        !needless_errors(&history, &outage).is_empty()
    };
    assert!(!is_needless((11, BLOCKS, READ, EIO)));
    assert!(!is_needless((20, LOG, Sync, EIO)));
    assert!(is_needless((20, LOG, READ, EIO)));
    assert!(is_needless((20, OTHER_LOG, Sync, EIO)));
}

#[test]
fn a_holder_that_lost_its_lock_cannot_write() {
    let race = |last: Outcome| {
        [
            (10, COUNTER, LOCK, Done),
            (10, COUNTER, READ, found(&[])),
            (20, COUNTER, LOCK, Done),
            (20, COUNTER, READ, found(&[])),
            (20, COUNTER, write(C), Done),
            (20, COUNTER, Sync, Done),
            (10, COUNTER, write(A), Done),
            (10, COUNTER, Sync, last),
        ]
    };
    allowed(&race(EIO));
    breaks(&[Exclusion], &race(Done));
}

#[test]
fn a_write_in_doubt_cannot_land_in_the_next_holders_turn() {
    let calls = [
        (10, COUNTER, LOCK, Done),
        (10, COUNTER, READ, found(&[])),
        (10, COUNTER, write(A), EIO),
        (20, COUNTER, LOCK, Done),
        (20, COUNTER, READ, found(&[])),
        (20, COUNTER, write(C), Done),
        (20, COUNTER, Sync, Done),
        (30, COUNTER, READ, found(&[A])),
    ];
    breaks(&[Exclusion], &calls);
}

#[test]
fn concatenated_records_merge() {
    let (mut first, second) =
        (stale_read(), History { clock_error: 7, ..history(&[(40, CUR, List, Names(vec![A]))]) });
    let mut lines = Vec::new();
    first.write(&mut lines).unwrap();
    second.write(&mut lines).unwrap();
    first.merge(second);
    assert_eq!(History::read(&lines[..]).unwrap(), first);
}

#[test]
fn a_cell_is_whole_only_if_every_byte_is_right() {
    let plan = Plan::new(0, 1, 1);
    let mut bytes =
        [plan.bytes(A), vec![0; plan.cell_bytes], plan.bytes(B), plan.bytes(C)].concat();
    bytes[3 * plan.cell_bytes - 1] ^= 1;
    bytes.pop();
    let cells = vec![Cell::Whole(A), Cell::Hole, Cell::Torn, Cell::Torn];
    assert_eq!(plan.cells(&bytes), Outcome::Cells(cells));
}

#[test]
fn a_million_calls_are_checked() {
    let rounds = (0..200_000).flat_map(|serial| {
        let [a, b] = [2 * serial, 2 * serial + 1].map(|serial| Stamp { writer: 10, serial });
        [
            (10, LOG, Append(a), Done),
            (10, BLOCKS, write(b), Done),
            (10, BLOCKS, Sync, Done),
            (20, LOG, Action::Read { cell: serial.into(), count: 8 }, found(&[a])),
            (20, BLOCKS, READ, found(&[b])),
        ]
    });
    let report = check(&history(&rounds.collect::<Vec<_>>()));
    assert!(report.is_clean() && report.settled == 400_000, "{report}");
}
