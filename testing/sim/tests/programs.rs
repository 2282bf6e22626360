//! A lost lock stops its family and nobody else, among programs that fork and pass descriptors.

use emberfs_sim::{Failure, Misreport, Scenario, run, sweep};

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

/// The first seed that fails in a given way.
fn find(misreport: Misreport, is_it: fn(&Failure) -> bool) -> Option<u64> {
    (0..4000).find(|&seed| {
        let mut scenario = Scenario::forking(seed);
        scenario.setup.misreport = Some(misreport);
        run(&scenario, None, false).verdict.is_err_and(|it| is_it(&it))
    })
}

#[test]
fn a_daemon_that_misses_a_holders_children_is_found_out() {
    assert!(find(Misreport::NoParents, |it| matches!(it, Failure::Unfenced(_))).is_some());
}

#[test]
fn a_daemon_that_fences_a_holders_elder_children_is_found_out() {
    assert!(find(Misreport::LateBirths, |it| matches!(it, Failure::Stranger(_))).is_some());
}

#[test]
fn a_seed_always_gives_its_programs_the_same_run() {
    for scenario in (0..3).map(Scenario::forking) {
        let [first, second] = [(); 2].map(|()| run(&scenario, None, false).coverage);
        assert_eq!(first, second);
    }
}
