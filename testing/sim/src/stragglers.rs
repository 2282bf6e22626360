//! Nodes that are starved of processor time or far away, and the check that their volumes leave them (R19).

use std::time::Duration;

use emberfs_history::FaultKind;
use emberfs_types::NodeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::event_queue::Time;
use crate::outages::Reach;
use crate::scenario::{millis, pick};
use crate::world::{Event, World};
use crate::{Failure, InjectedFault, Scenario, Trouble, Victim};

/// A starved daemon runs for the first tenth of each period, as under a processor quota.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

/// What a far node's messages take in each direction.
const DISTANCE: Duration = Duration::from_millis(50);

/// By then a straggler must lead nothing, if nothing else has gone wrong.
const HANDOVER_MAX: Duration = Duration::from_secs(10);

impl Scenario {
    /// A primary straggles for long. In every other seed, other faults meet its handovers.
    pub fn straggling(seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed.rotate_left(31) ^ 0x57a);
        let mut scenario = Self::random(seed);
        if seed.is_multiple_of(2) {
            (scenario.faults, scenario.loses_a_node) = (Vec::new(), false);
        }
        let delay = millis(rng, &[(3000, 6000)]);
        scenario.faults.iter_mut().for_each(|fault| fault.at += delay);
        let first = InjectedFault {
            at: millis(rng, &[(1000, 2000)]),
            lasts: HANDOVER_MAX + millis(rng, &[(100, 4000)]),
            victim: Victim::Primary,
            trouble: pick(rng, &[Trouble::Starved, Trouble::Far]),
        };
        scenario.faults.insert(0, first);
        scenario
    }
}

impl World {
    pub fn straggle(&mut self, node: NodeId, trouble: Trouble, until: Time) {
        self.disturb(Reach::Nobody, until);
        self.queue.after(HANDOVER_MAX, Event::StragglerDue(node));
        if trouble == Trouble::Far {
            self.note_fault(node, FaultKind::Cut, until);
            self.network.delay(node, DISTANCE, until);
        } else {
            self.note_fault(node, FaultKind::Stopped, until);
            let phase = QUOTA_PERIOD.mul_f64(self.rng.random());
            self.queue.after(phase, Event::Throttle(node, until));
        }
    }

    /// Stops a starved daemon for the rest of a period.
    pub fn throttle(&mut self, node: NodeId, until: Time) {
        let (now, end) = (self.now(), self.now() + QUOTA_PERIOD * 9 / 10);
        if let Some(daemon) = &mut self.machine_mut(node).daemon {
            daemon.paused_until = daemon.paused_until.max(end);
            let life = daemon.life;
            self.queue.at(end, Event::Resume(life));
        }
        if now + 2 * QUOTA_PERIOD < until {
            self.queue.after(QUOTA_PERIOD, Event::Throttle(node, until));
        }
    }

    /// If straggling is the only fault so far, the node must lead nothing, and no volume may have moved twice.
    pub fn check_straggler(&mut self, node: NodeId) {
        if self.disturbances.len() > 1 {
            return;
        }
        self.coverage.stragglers += 1;
        let has_failed = |it: &&emberfs_types::Placement| it.primary == node || it.epoch.0 > 2;
        if let Some(entry) = self.map.placements.iter().find(has_failed) {
            let how =
                format!("it straggles, and node {} leads in epoch {}", entry.primary, entry.epoch);
            self.failure.get_or_insert(Failure::Copies { volume: entry.volume, node, how });
        }
    }
}
