//! No everyday operation waits for more commits or round trips than its budget.
//!
//! The counts are the same on any machine. Each budget of commits is exactly today's count, but for `rsync`, whose
//! processes race. Those of round trips are higher, since a lease can expire in the middle of an operation.
//! A change that needs more must say in the journal what it buys.

use std::process::Command;

use emberfs_system::EMBERFS;
use serde_json::Value;

/// The budgets of commits and of round trips for an operation on 20 items, in each of some places.
type Row<const PLACES: usize> = (&'static str, [(u64, u64); PLACES]);

/// Runs every operation once, on a new cluster.
fn count(options: &[&str], places: &[&str]) -> Value {
    let output = Command::new(*EMBERFS)
        .args(["bench", "operations", "--count=20", "--rounds=1", "--flush-ms=2", "--json"])
        .args(["--settled", "--on", &places.join(",")])
        .args(options)
        .arg("--dir")
        .arg(std::env::temp_dir())
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(report[places[0]]["deliver"]["commits"].as_u64() >= Some(1), "nothing was counted");
    report
}

/// A stall of the machine can add work to any one run of a step, but a regression shows in all of them.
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
        ("deliver", [(4, 4), (13, 44), (11, 11)]),
        ("log in", [(0, 0), (0, 10), (0, 0)]),
        ("FETCH", [(0, 0), (0, 50), (0, 0)]),
        ("SEARCH", [(0, 0), (0, 55), (0, 0)]),
        ("flag one", [(2, 2), (10, 32), (6, 6)]),
        ("COPY", [(7, 7), (57, 200), (52, 52)]),
        ("STORE", [(2, 2), (29, 110), (25, 25)]),
        ("EXPUNGE", [(4, 4), (35, 110), (27, 27)]),
        ("APPEND", [(7, 7), (23, 80), (16, 16)]),
        ("cp -r", [(1, 1), (42, 150), (42, 42)]),
        ("tar x", [(1, 1), (115, 300), (115, 115)]),
        ("rsync", [(46, 46), (128, 400), (128, 128)]),
        ("find", [(0, 0), (0, 30), (0, 0)]),
        ("rm -r", [(2, 2), (22, 60), (22, 22)]),
    ];
    check(&[], ["library", "far-library", "mount"], &budgets);
}

#[test]
fn operations_in_a_guest_keep_to_their_budgets() {
    let budgets = [
        ("deliver", [(4, 5)]),
        ("log in", [(0, 7)]),
        ("FETCH", [(0, 23)]),
        ("SEARCH", [(0, 3)]),
        ("flag one", [(3, 4)]),
        ("COPY", [(7, 10)]),
        ("STORE", [(3, 4)]),
        ("EXPUNGE", [(5, 6)]),
        ("APPEND", [(9, 11)]),
        ("cp -r", [(1, 10)]),
        ("tar x", [(1, 4)]),
        ("rsync", [(46, 90)]),
        ("find", [(0, 48)]),
        ("rm -r", [(3, 52)]),
    ];
    check(&["--guest"], ["library"], &budgets);
}

#[test]
fn a_delivery_can_take_one_commit() {
    check(&["--one-commit"], ["library"], &[("deliver", [(1, 1)])]);
}
