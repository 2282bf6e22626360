//! Committing, and pacing.

use std::time::Duration;

use emberfs_replication::Deferral::{Brief, Long};
use emberfs_types::{Epoch, LEASE_TERM};

use super::{
    V, expect_identical_copies, expect_primary, longest_stall, running, running_with, status,
};
use crate::world::{A, B, C, FOUNDERS, Setup, ms};

#[test]
fn a_commit_costs_one_message_each_way_for_each_replica() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(500));
    // This ends the probes of an idle link, of which one could be under way.
    world.append(A, V);
    world.run(ms(4));
    world.messages = 0;
    for _ in 0..100 {
        world.append(A, V);
        world.run(ms(4));
    }
    assert_eq!(world.messages, 400);
}

#[test]
fn a_quiet_volumes_commit_index_rides_its_next_record_or_follows_soon() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(500));
    // This ends the probes of an idle link, of which one could be under way.
    world.append(A, V);
    world.run(ms(4));
    world.messages = 0;
    for _ in 0..100 {
        world.append(A, V);
        world.run(ms(40));
    }
    assert_eq!(world.messages, 400);
    world.run(ms(20));
    assert_eq!([B, C].map(|it| status(&world, it).committed), [status(&world, A).last.index; 2]);
}

#[test]
fn in_a_burst_one_replica_gets_its_records_in_batches() {
    let mut world = running_with(Setup { log_bytes: 1 << 20, ..Setup::default() });
    world.write_interval = None;
    world.run(ms(500));
    let mut messages = |is_bulk_only| {
        world.act(A, |core, _| core.set_bulk_only(is_bulk_only));
        world.messages = 0;
        for _ in 0..200 {
            world.append(A, V);
            world.run(Duration::from_micros(400));
        }
        world.run(ms(5));
        assert_eq!([B, C].map(|it| status(&world, it).last), [status(&world, A).last; 2]);
        world.messages
    };
    let (raced, batched) = (messages(false), messages(true));
    assert!(batched < raced * 3 / 4, "{batched} messages, against {raced}");
}

#[test]
fn a_burst_goes_on_within_milliseconds_whichever_replica_freezes() {
    for replica in [B, C] {
        let mut world = running();
        world.act(A, |core, _| core.set_bulk_only(true));
        world.run(ms(100));
        world.pause(replica);
        assert!(longest_stall(&mut world, ms(1000)) < ms(15));
        world.resume(replica);
        world.run(ms(1000));
        expect_identical_copies(&mut world);
    }
}

#[test]
fn a_record_that_is_expedited_leaves_no_timer_of_its_group_commit() {
    let mut world = running();
    world.write_interval = None;
    world.run(ms(550));
    let wait = world.act(A, |core, now| {
        core.turn(now);
        let index = core.append_deferred(V, emberfs_types::Edit::default().encode(), Brief).index;
        let deferred = core.turn(now);
        core.expedite(V, index);
        (deferred - now, core.turn(now) - now >= ms(10))
    });
    assert_eq!(wait, Some((Duration::from_micros(500), true)));
}

#[test]
fn a_record_that_may_wait_long_delays_no_other() {
    for (deferrals, micros) in [([Long, Long], 3000), ([Long, Brief], 500), ([Brief, Long], 500)] {
        let mut world = running();
        world.write_interval = None;
        world.run(ms(550));
        let wait = world.act(A, |core, now| {
            core.turn(now);
            for deferral in deferrals {
                core.append_deferred(V, emberfs_types::Edit::default().encode(), deferral);
            }
            core.turn(now) - now
        });
        assert_eq!(wait, Some(Duration::from_micros(micros)));
    }
}

#[test]
fn an_idle_replica_is_probed_five_times_a_second_however_many_volumes_it_holds() {
    for volumes in [1, 30] {
        let setup = crate::world::Setup { volumes, log_bytes: 1 << 20, ..Default::default() };
        let mut world = super::running_with(setup);
        world.write_interval = None;
        world.run(ms(500));
        world.messages = 0;
        world.run(ms(5000));
        let primaries: std::collections::BTreeSet<_> =
            world.map.values().map(|it| it.primary).collect();
        assert_eq!(world.messages, 100 * primaries.len());
    }
}

#[test]
fn nothing_is_confirmed_by_one_copy() {
    let mut world = running();
    world.crash(B);
    world.crash(C);
    world.run(ms(10));
    world.confirmations.clear();
    world.run(ms(6000));
    assert!(world.confirmations.is_empty());
    assert_eq!(world.primary(V), None);

    world.start(B);
    expect_primary(&mut world, &[A], ms(300));
    world.run(ms(300));
    assert!(!world.confirmations.is_empty());
    assert_eq!(status(&world, A).epoch, Epoch(1), "the primary was never replaced");
}

#[test]
fn a_frozen_replica_does_not_slow_writers_even_with_a_full_journal() {
    let mut world = running();
    world.node(B).job_time = ms(400);
    world.run(ms(1000));
    world.pause(B);
    world.run(ms(25));
    assert!(status(&world, A).pressure == 0.0);
    assert!(longest_stall(&mut world, ms(3000)) < ms(15));
    assert!(status(&world, A).replicas[0].degraded);
}

#[test]
fn a_replica_that_digests_nothing_is_sent_one_window_although_the_history_moves_on() {
    let mut world =
        running_with(Setup { record_bytes: 8000, log_bytes: 1 << 20, ..Setup::default() });
    let job_time = std::mem::replace(&mut world.node(B).job_time, ms(12_000));
    world.run(ms(10_000));
    let held = status(&world, B).last;
    world.run(ms(1000));
    assert!(status(&world, A).last > held);
    assert_eq!(status(&world, B).last, held);

    world.node(B).job_time = job_time;
    world.run(ms(15_000));
    expect_identical_copies(&mut world);
}

#[test]
fn writers_settle_at_the_speed_of_digestion() {
    let mut world = running();
    world.write_interval = Some(Duration::from_micros(200));
    for node in FOUNDERS {
        world.node(node).job_time = ms(10);
    }
    world.run(ms(1000));
    let mut pressures = Vec::new();
    for _ in 0..200 {
        world.run(ms(10));
        pressures.push(status(&world, A).pressure);
    }
    assert!(pressures.iter().any(|&pressure| pressure > 0.3));
    assert!(status(&world, A).replicas.iter().all(|replica| !replica.degraded));
    expect_identical_copies(&mut world);
}

#[test]
fn writers_wait_for_a_slow_replica_only_if_most_disks_are_slow() {
    let mut world = running();
    world.node(B).job_time = ms(2000);
    world.run(ms(4000));
    assert!(status(&world, A).pressure < 0.5);
    world.node(C).flush_time = ms(600);
    world.run(ms(3500));
    assert!(status(&world, A).replicas.iter().all(|replica| replica.slow && replica.degraded));
    assert!(status(&world, A).pressure > 0.85);
}

#[test]
fn the_flush_of_a_truncated_record_is_not_taken_for_that_of_its_successor() {
    let mut world = running_with(Setup { log_bytes: 1 << 20, ..Setup::default() });
    world.isolate(A);
    world.node(A).flush_time = ms(500);
    expect_primary(&mut world, &[B, C], LEASE_TERM + ms(100));
    let replica = if world.primary(V) == Some(B) { C } else { B };
    world.crash(replica);
    world.cuts.clear();
    world.confirmations.clear();
    world.run(ms(3000));
    assert!(!world.confirmations.is_empty());
}
