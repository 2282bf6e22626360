//! What a recording shows: the rules of [`emberfs_history`], and what only real calls can get wrong.

use std::collections::BTreeMap;

use emberfs_history::{Action, Fault, FaultKind, Operation, Outcome, check};

use crate::tape::Recording;

/// How many operations with a wrong error are shown.
const SHOWN: usize = 3;

/// Prints the verdict, and returns whether every promise held.
pub fn pronounce(Recording { history, audits }: &Recording) -> bool {
    let report = check(history);
    println!("{}", count(&history.operations));
    // It is the call that came nearest to breaking the fifth promise.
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
    if let Some(op) = history.operations.iter().filter(is_timed).max_by_key(|op| op.end - op.start)
    {
        println!("longest wait on a running node: {:.3} s", (op.end - op.start) as f64 / 1e9);
    }
    print!("{report}");

    let is_wrong =
        |op: &&Operation| matches!(op.outcome, Outcome::Failed(errno) if errno != libc::EIO);
    let wrong: Vec<_> = history.operations.iter().filter(is_wrong).collect();
    if !wrong.is_empty() {
        println!("\nBROKEN  a fault gives no error but EIO ({} times)", wrong.len());
        wrong.iter().take(SHOWN).for_each(|op| println!("    {op}"));
    }
    match audits {
        0 => println!("\nUNPROVEN  nobody read everything back, so a loss may have gone unseen"),
        _ => println!("everything was read back {audits} times"),
    }
    report.is_clean() && wrong.is_empty() && *audits > 0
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
