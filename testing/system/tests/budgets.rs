//! No everyday operation waits for more commits or round trips than its budget.
//!
//! The counts are the same on any machine. Each budget is a little above today's count, since a lease can expire
//! in the middle of an operation. A change that needs more must say in the journal what it buys.

use std::process::Command;

use emberfs_system::EMBERFS;
use serde_json::Value;

/// The budgets of commits and of round trips for an operation on 20 items, in each of some places.
type Row<const PLACES: usize> = (&'static str, [(u64, u64); PLACES]);

/// Runs every operation once, on a new cluster.
fn count(options: &[&str], places: &[&str]) -> Value {
    let output = Command::new(*EMBERFS)
        .args(["bench", "operations", "--count=20", "--rounds=1", "--flush-ms=2", "--json"])
        .args(["--on", &places.join(",")])
        .args(options)
        .arg("--dir")
        .arg(std::env::temp_dir())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report[places[0]]["deliver"]["commits"].as_u64() >= Some(3), "nothing was counted");
    report
}

/// Timers can add work to any one run of a step, but a regression shows in all of them.
fn check<const PLACES: usize>(options: &[&str], places: [&str; PLACES], budgets: &[Row<PLACES>]) {
    let cells = |&(name, row): &Row<PLACES>| places.into_iter().zip(row).map(move |it| (name, it));
    let mut unmet: Vec<_> = budgets.iter().flat_map(cells).collect();
    for _ in 0..3 {
        let report = count(options, &places);
        unmet.retain(|&(name, (place, budget))| {
            let count = |what: &str| report[place][name][what].as_u64().unwrap();
            let cost = (count("commits"), count("round_trips"));
            let is_over = cost.0 > budget.0 || cost.1 > budget.1;
            is_over.then(|| println!("{name} on {place} took {cost:?}, over {budget:?}")).is_some()
        });
        if unmet.is_empty() {
            return;
        }
    }
    panic!("these budgets were exceeded in all three runs: {unmet:?}");
}

#[test]
fn operations_keep_to_their_budgets() {
    let budgets = [
        ("deliver", [(4, 4), (14, 50), (12, 12)]),
        ("log in", [(2, 2), (6, 30), (4, 4)]),
        ("FETCH", [(2, 2), (5, 65), (3, 3)]),
        ("SEARCH", [(1, 1), (2, 65), (1, 1)]),
        ("flag one", [(3, 3), (12, 42), (8, 8)]),
        ("COPY", [(9, 9), (70, 260), (62, 62)]),
        ("STORE", [(3, 3), (34, 135), (29, 29)]),
        ("EXPUNGE", [(6, 6), (42, 135), (32, 32)]),
        ("APPEND", [(9, 9), (28, 105), (19, 19)]),
        ("cp -r", [(2, 2), (46, 170), (46, 46)]),
        ("tar x", [(2, 2), (125, 310), (125, 125)]),
        ("rsync", [(46, 46), (140, 460), (140, 140)]),
        ("find", [(0, 0), (0, 30), (0, 0)]),
        ("rm -r", [(3, 3), (24, 60), (24, 24)]),
    ];
    check(&[], ["library", "far-library", "mount"], &budgets);
}

#[test]
fn operations_in_a_guest_keep_to_their_budgets() {
    let budgets = [
        ("deliver", [(5, 6)]),
        ("log in", [(2, 8)]),
        ("FETCH", [(2, 25)]),
        ("SEARCH", [(1, 3)]),
        ("flag one", [(4, 5)]),
        ("COPY", [(9, 11)]),
        ("STORE", [(4, 5)]),
        ("EXPUNGE", [(6, 7)]),
        ("APPEND", [(11, 12)]),
        ("cp -r", [(2, 10)]),
        ("tar x", [(2, 5)]),
        ("rsync", [(46, 90)]),
        ("find", [(0, 48)]),
        ("rm -r", [(4, 52)]),
    ];
    check(&["--guest"], ["library"], &budgets);
}
