//! Each planted bug makes a process get a wrong answer, and the checker names the rule.

#![cfg(debug_assertions)]

use std::time::Duration;

use emberfs_history::Rule;
use emberfs_sim::{Cut, Disk, Failure, Scenario, Trouble, run, sweep};
use emberfs_types::planted::Bug;

/// The trouble that a bug needs in order to show, and the rule that it then breaks, unless all that
/// it does is leave a call waiting for ever or hide a logged write, or give a direct answer that the queued path would not.
const fn exposure(bug: Bug) -> (&'static [Trouble], Option<Rule>) {
    match bug {
        Bug::ConfirmBeforeReplicating => (&[Trouble::Cut(Cut::All)], Some(Rule::Durable)),
        Bug::SkipFlush => {
            (&[Trouble::PowerCut(Disk::Empty), Trouble::SlowJournal], Some(Rule::Durable))
        }
        Bug::SkipEpochCheck => (&[Trouble::Cut(Cut::FromOnePeer)], Some(Rule::Durable)),
        Bug::SkipLeaseCheck => (&[Trouble::Cut(Cut::All)], Some(Rule::Undivided)),
        Bug::KeepCacheOnRejoin => (&[Trouble::Pause, Trouble::Handover], Some(Rule::Rejoin)),
        Bug::EmptyDiskVotes => {
            (&[Trouble::Crash(Disk::Empty), Trouble::Pause], Some(Rule::Durable))
        }
        Bug::ShowUncommitted => (&[Trouble::Cut(Cut::All)], Some(Rule::Fresh)),
        Bug::SkipFence | Bug::HideLostLease => (&[Trouble::Cut(Cut::All)], Some(Rule::Told)),
        Bug::MoveLeaseEarly => (&[Trouble::Noise], Some(Rule::Fresh)),
        Bug::SkipRecall | Bug::SkipRevocation | Bug::SkipRevocationOnReturn => {
            (&[Trouble::Exit], Some(Rule::Fresh))
        }
        Bug::ApplyResendTwice => (&[Trouble::Noise], Some(Rule::Once)),
        Bug::RecoverFromLostCopies => (&[Trouble::MissingDisks], Some(Rule::Durable)),
        Bug::ForgetLostRows => (&[Trouble::DamagedIndexes], Some(Rule::Durable)),
        Bug::KeepRefusedNextHolder => (&[Trouble::Cut(Cut::All), Trouble::Handover], None),
        Bug::IgnoreOldLease => (&[Trouble::Exit], Some(Rule::Fresh)),
        Bug::ReplyUnconfirmed => (&[Trouble::Pause], Some(Rule::Told)),
        Bug::SkipCacheDeadline => (&[Trouble::Pause], Some(Rule::Fresh)),
        Bug::OutlastLock => (&[Trouble::Pause, Trouble::Kill(Disk::Same)], Some(Rule::Exclusion)),
        Bug::CacheDespiteLoggers
        | Bug::ForgetUnresumed
        | Bug::IgnoreChangedFiles
        | Bug::DirectSkipsConfirmation
        | Bug::DirectSkipsGuard
        | Bug::DirectSkipsRecall
        | Bug::DirectShowsUncommitted => (&[Trouble::Pause], None),
        Bug::DirectSkipsLease => (&[Trouble::Cut(Cut::All), Trouble::Pause], None),
        Bug::DirectSkipsFence => (&[Trouble::Kill(Disk::Same)], None),
        Bug::DirectPassesLoggedWrite => (&[Trouble::SlowStore], None),
    }
}

#[test]
fn every_planted_bug_is_caught() {
    const SEEDS: u64 = 3000;
    for bug in Bug::ALL {
        let (troubles, rule) = exposure(bug);
        let scenario = |seed| {
            // With one volume, the faults are all aimed where the calls are.
            let mut scenario = Scenario::of(seed, troubles);
            scenario.setup.plan.volumes = 1;
            match bug {
                Bug::SkipEpochCheck => scenario.with_unwitting_primary(),
                Bug::HideLostLease => scenario.losing_a_holder(),
                Bug::KeepRefusedNextHolder => scenario.contended(),
                Bug::SkipCacheDeadline | Bug::SkipRevocation | Bug::SkipRevocationOnReturn => {
                    scenario.caching()
                }
                Bug::CacheDespiteLoggers => scenario.caching().logging(),
                Bug::OutlastLock => scenario.straddling().virtualized(),
                Bug::IgnoreOldLease => scenario.flickering(),
                Bug::DirectSkipsLease | Bug::DirectShowsUncommitted | Bug::DirectSkipsRecall => {
                    scenario.walking()
                }
                Bug::DirectSkipsFence => scenario.straddling().walking(),
                Bug::DirectPassesLoggedWrite => scenario.walking().logging().cramped(),
                Bug::DirectSkipsConfirmation => scenario.walking().virtualized(),
                Bug::DirectSkipsGuard => {
                    scenario.straddling().walking().confirming_within(Duration::from_millis(100))
                }
                Bug::ReplyUnconfirmed => scenario.virtualized(),
                Bug::ForgetUnresumed | Bug::IgnoreChangedFiles => scenario.resuming_late(),
                _ => scenario,
            }
        };
        let breaks_the_rule = |(_, failure): &&(u64, Failure)| match (failure, rule) {
            (Failure::Wrong(report), Some(rule)) => report.count(rule) > 0,
            (Failure::Stuck { .. }, None) => bug == Bug::KeepRefusedNextHolder,
            (Failure::Stale { .. }, None) => bug == Bug::CacheDespiteLoggers,
            (Failure::Direct { .. }, None) => format!("{bug:?}").starts_with("Direct"),
            (Failure::OldSize { .. }, None) => {
                matches!(bug, Bug::ForgetUnresumed | Bug::IgnoreChangedFiles)
            }
            _ => false,
        };
        let mut from = 0;
        let seed = loop {
            assert!(from < SEEDS, "{bug:?} does not break {rule:?} in {SEEDS} seeds");
            let sweep = sweep(from..SEEDS, scenario, Some(bug), 1);
            if let Some(&(seed, _)) = sweep.failures.iter().find(breaks_the_rule) {
                break seed;
            }
            from += sweep.runs;
        };
        println!("{bug:?} breaks {rule:?} in seed {seed}");
        run(&scenario(seed), None, false).verdict.expect("without the bug the same run is clean");
    }
}
