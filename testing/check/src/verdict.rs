//! Checks a recording against the rules of [`emberfs_history`], and for the errors that only real
//! system calls can have.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_history::{Action, Fault, FaultKind, History, Nanos, Operation, Outcome, Step, check};

use crate::history_log::Recording;

/// How many operations with a wrong error are shown.
const SHOWN: usize = 3;

/// For this long after a fault has been undone, a primary may not yet have heard.
const AFTERMATH: Nanos = 5_000_000_000;

/// A call that fails after this long has timed out. One that fails sooner may be reporting a loss in
/// an earlier fault (R6).
const TIMED_OUT: Nanos = 250_000_000;

/// Prints the verdict, and returns whether every promise held.
pub fn print(recording: &Recording) -> bool {
    let (history, audits) = (&recording.history, recording.audits());
    let report = check(history);
    println!("{}", count(&history.operations));
    println!("{}", waits(history));
    print!("{report}");

    let wrong: Vec<_> =
        history.operations.iter().filter(|op| has_wrong_error(history, op)).collect();
    if !wrong.is_empty() {
        println!("\nBROKEN  a fault gives no error but EIO ({} times)", wrong.len());
        wrong.iter().take(SHOWN).for_each(|op| println!("    {op}"));
    }
    let stopped: Vec<_> =
        history.operations.iter().filter(|op| is_stopped_by_one_disk(history, op)).collect();
    if !stopped.is_empty() {
        println!("\nBROKEN  one sick disk fails no call ({} times)", stopped.len());
        stopped.iter().take(SHOWN).for_each(|op| println!("    {op}"));
    }
    match audits {
        0 => println!("\nUNPROVEN  nobody read everything back, so a loss may have gone unseen"),
        _ => println!("everything was read back {audits} times"),
    }
    report.is_clean() && wrong.is_empty() && stopped.is_empty() && audits > 0
}

/// Prints the calls that failed, in a run in which none may. Returns whether there were none.
pub fn print_failures(recording: &Recording) -> bool {
    let operations = recording.history.operations.iter();
    let failed: Vec<_> = operations.filter(|op| matches!(op.outcome, Outcome::Failed(_))).collect();
    if failed.is_empty() {
        println!("no call failed");
    } else {
        println!("\nBROKEN  an upgrade fails no call ({} times)", failed.len());
        failed.iter().take(SHOWN).for_each(|op| println!("    {op}"));
    }
    failed.is_empty()
}

/// Whether a call timed out, or found no room, while nothing was wrong but one disk (R19).
fn is_stopped_by_one_disk(history: &History, op: &Operation) -> bool {
    let has_failed = match op.outcome {
        Outcome::Failed(errno) => errno == libc::ENOSPC || op.end - op.start >= TIMED_OUT,
        _ => false,
    };
    let is_the_only_fault = |fault: &Fault| {
        fault.kind == FaultKind::OnlySickDisk && fault.start <= op.start && op.end <= fault.end
    };
    has_failed && history.faults.iter().any(is_the_only_fault)
}

/// Whether a call failed with an error other than `EIO`. Two others are allowed. A full disk gives
/// `ENOSPC` if another node has a fault too. And an unlinked file gives `ESTALE` if only an
/// unreachable node had it open.
fn has_wrong_error(history: &History, op: &Operation) -> bool {
    let earlier = |action| {
        let is_it =
            move |it: &&Operation| it.step == Step { action, ..op.step } && it.start <= op.end;
        history.operations.iter().filter(is_it)
    };
    match op.outcome {
        Outcome::Failed(libc::ESTALE) if matches!(op.step.action, Action::Read { .. }) => {
            let opened = earlier(Action::Open).rfind(|open| open.by == op.by);
            let was_unreachable = |fault: &Fault| {
                (fault.kind == FaultKind::Cut || fault.kind == FaultKind::Stopped)
                    && fault.node == op.by.node
                    && fault.start <= op.end
                    && opened.is_some_and(|open| open.start <= fault.end)
            };
            earlier(Action::Unlink).next().is_none() || !history.faults.iter().any(was_unreachable)
        }
        Outcome::Failed(libc::ENOSPC) => {
            let is_near = |fault: &&Fault| {
                !matches!(fault.kind, FaultKind::Frozen(_))
                    && fault.start <= op.end
                    && op.start <= fault.end.saturating_add(AFTERMATH)
            };
            let near = || history.faults.iter().filter(is_near);
            let mut full = near().filter(|fault| fault.kind == FaultKind::FullDisk);
            !full.any(|full| near().any(|other| other.node != full.node))
        }
        Outcome::Failed(errno) => errno != libc::EIO,
        _ => false,
    }
}

/// Summarizes the longest waits, which the fifth promise limits to 5 s.
fn waits(history: &History) -> String {
    let is_timed = |op: &&Operation| {
        let excuses = |fault: &Fault| {
            (fault.kind == FaultKind::Frozen(op.by.writer)
                || (fault.kind, fault.node) == (FaultKind::Stopped, op.by.node))
                && fault.start <= op.end.saturating_add(history.clock_error)
                && op.start <= fault.end.saturating_add(history.clock_error)
        };
        !matches!(op.step.action, Action::Lock { wait: true, .. })
            && !history.faults.iter().any(excuses)
    };
    let timed = history.operations.iter().filter(is_timed);
    let waits: Vec<_> = timed.map(|op| Duration::from_nanos(op.end - op.start)).collect();
    let longest = waits.iter().max().copied().unwrap_or_default();
    let over = waits.iter().filter(|wait| wait.as_secs() >= 5).count();
    format!("waits on running nodes: the longest {longest:.3?}, {over} over 5 s")
}

fn count(operations: &[Operation]) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    for op in operations {
        let kind = match op.step.action {
            Action::Append(_) | Action::Write { .. } | Action::Truncate(_) => "writes",
            Action::Sync => "fsyncs",
            Action::Read { .. } => "reads",
            Action::Stat | Action::List => "stats and listings",
            Action::Create | Action::Rename | Action::Unlink => "changes of names",
            Action::Lock { .. } | Action::Unlock(_) => "locks and unlocks",
            Action::Open | Action::Close => "opens and closes",
        };
        *counts.entry(kind).or_default() += 1;
    }
    let counts: Vec<_> = counts.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
    format!("calls: {}", counts.join(", "))
}
