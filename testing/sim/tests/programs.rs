//! A lost lock stops its family and nobody else, among programs that fork and pass descriptors.

use std::time::Duration;

use emberfs_sim::{Disk, Failure, Misreport, Scenario, Trouble, run, sweep};

#[test]
fn a_lost_lock_stops_its_family_and_nobody_else() {
    let scenario = |seed| match Scenario::forking(seed) {
        scenario if seed % 8 >= 6 => scenario.virtualized(),
        scenario => scenario,
    };
    let sweep = sweep(0..400, scenario, None, 5);
    assert!(sweep.failures.is_empty(), "{sweep}");
    let it = sweep.coverage;
    assert!(it.lost_locks > 400 && it.stopped_changes > 2000, "{sweep}");
    assert!(it.passed_descriptors > 20_000 && it.strangers_calls > 20_000, "{sweep}");
}

/// Whether any of 4,000 seeds fails in a given way.
fn finds(scenario: impl Fn(u64) -> Scenario + Sync, is_it: fn(&Failure) -> bool) -> bool {
    (0..4000).step_by(50).any(|first| {
        let failures = sweep(first..first + 50, &scenario, None, usize::MAX).failures;
        failures.iter().any(|it| is_it(&it.1))
    })
}

#[test]
fn a_daemon_that_misses_a_holders_children_or_orphans_is_found_out() {
    for misreport in [Misreport::NoParents, Misreport::NoOrphans] {
        let scenario = |seed| {
            let mut scenario = Scenario::forking(seed);
            scenario.setup.misreport = Some(misreport);
            scenario
        };
        assert!(finds(scenario, |it| matches!(it, Failure::Unfenced(_))), "{misreport:?}");
    }
}

/// Any call in an outage excuses its process's later errors. So there is one brief fault, and programs can sleep through it.
#[test]
fn a_daemon_that_fences_a_holders_elder_children_is_found_out() {
    let scenario = |seed| {
        let mut scenario = Scenario { loses_a_node: false, ..Scenario::forking(seed) };
        scenario.setup.misreport = Some(Misreport::LateBirths);
        scenario.setup.longest_rest = Duration::from_secs(18);
        scenario.faults.truncate(1);
        for fault in &mut scenario.faults {
            (fault.trouble, fault.lasts) = (Trouble::Kill(Disk::Same), Duration::from_millis(10));
        }
        scenario
    };
    assert!(finds(scenario, |it| matches!(it, Failure::Stranger(_))));
}

#[test]
fn a_seed_always_gives_its_programs_the_same_run() {
    for scenario in (0..3).map(Scenario::forking) {
        let [first, second] = [(); 2].map(|()| run(&scenario, None, false).coverage);
        assert_eq!(first, second);
    }
}
