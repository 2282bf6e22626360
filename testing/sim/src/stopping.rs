//! A graceful stop and a restart, as in `systemctl reload emberfs`. The steps and their limits are
//! those of the daemon's `coordinator/stopping.rs`.

use std::time::Duration;

use emberfs_types::{
    Arrival, CALL_DEADLINE, Call, LEASE_TERM, LockMode, NodeId, Op, TIMING, VolumeId, WAIT_MAX,
};
use rand::Rng;

use crate::daemon::{Engine, Input, Life};
use crate::event_queue::Time;
use crate::outages::Reach;
use crate::world::{Event, World};

const CHECK_EVERY: Duration = Duration::from_millis(5);
const QUEUE_PERIOD: Duration = Duration::from_millis(500);
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const HANDOVER_RETRY: Duration = Duration::from_millis(200);
const GRACE_PERIOD: Duration = Duration::from_millis(100);
const TIMEOUT: Duration = Duration::from_secs(2);
const STOP_MAX: Duration = TIMING.stop_max();

/// How far a daemon has got with stopping.
pub struct Stop {
    phase: Phase,
    /// When the phase began, and when the daemon first left a call to the next.
    began: Time,
    postponing_since: Time,
    /// The volumes that it has begun to hand over.
    pub leaving: Vec<VolumeId>,
    disturbance: usize,
}

#[derive(Clone, Copy)]
enum Phase {
    AwaitingTakeover { not_before: Time },
    AwaitingLocks,
    HandingOver { last_ordered: Time, last_busy: Time, gives_up: Time },
}

impl Stop {
    pub const fn has_stopped_serving(&self) -> bool {
        matches!(self.phase, Phase::HandingOver { .. })
    }

    /// Whether a call is left for the next daemon.
    pub fn postpones(&self, call: &Call, engine: &Engine) -> bool {
        match self.phase {
            Phase::AwaitingTakeover { .. } => false,
            Phase::AwaitingLocks => {
                matches!(call.op, Op::Lock { lock, .. } if lock.mode != LockMode::Unlocked)
                    && !engine.is_lock_holder(call.caller.process)
            }
            Phase::HandingOver { .. } => !matches!(call.arrival, Arrival::Logged(_)),
        }
    }
}

impl World {
    pub fn reload(&mut self, node: NodeId) {
        let (now, disturbance) = (self.now(), self.disturbances.len());
        let daemon = self.machine_mut(node).daemon.as_mut();
        let Some(daemon) = daemon.filter(|it| it.stop.is_none()) else { return };
        let (phase, life) = (Phase::AwaitingTakeover { not_before: now }, daemon.life);
        let leaving = Vec::new();
        daemon.stop = Some(Stop { phase, began: now, postponing_since: now, leaving, disturbance });
        self.disturb(Reach::Nobody, now);
        self.go_on_stopping(life);
    }

    pub fn go_on_stopping(&mut self, life: Life) {
        let now = self.now();
        if self.life(life.node) != Some(life) {
            return;
        }
        self.calm_at = self.calm_at.max(now + CHECK_EVERY);
        self.queue.after(CHECK_EVERY, Event::Stopping(life));
        let machine = self.machine_mut(life.node);
        let daemon = machine.daemon.as_mut().expect("it has a life");
        if now < daemon.paused_until {
            return;
        }
        let mut stop = daemon.stop.take().expect("it has been told to stop");
        let is_any = |test: fn(&Engine) -> bool| daemon.engines().any(test);
        let (mut must_hand_over, mut has_finished) = (false, false);
        match &mut stop.phase {
            Phase::AwaitingTakeover { not_before } => {
                if Engine::stays_for_takeover(is_any) {
                    *not_before = now + QUEUE_PERIOD;
                }
                let age = now.saturating_sub(stop.began);
                let has_earlier_call = daemon.engines().any(|it| it.has_call_as_old_as(age));
                if age >= WAIT_MAX || (now >= *not_before && !has_earlier_call) {
                    (stop.phase, stop.began) = (Phase::AwaitingLocks, now);
                    stop.postponing_since = now;
                }
            }
            Phase::AwaitingLocks => {
                if !is_any(Engine::has_locks) || now >= stop.began + LOCK_TIMEOUT {
                    let gives_up = now + TIMEOUT;
                    stop.phase = Phase::HandingOver { last_ordered: now, last_busy: now, gives_up };
                    (stop.began, must_hand_over) = (now, true);
                }
            }
            Phase::HandingOver { last_ordered, last_busy, gives_up } => {
                stop.leaving.retain(|&volume| {
                    daemon
                        .engine(volume)
                        .placement(volume)
                        .is_some_and(|it| it.primary == life.node)
                });
                // The daemon looks once more for volumes that it has won. Here that takes a round.
                let has_looked = now <= *last_ordered + CHECK_EVERY;
                let is_last_look = now >= *last_busy + GRACE_PERIOD && !has_looked;
                if is_last_look || now >= *last_ordered + HANDOVER_RETRY {
                    (*last_ordered, must_hand_over) = (now, true);
                    stop.leaving.retain(|&volume| !daemon.engine(volume).keeps_volume(volume));
                }
                if is_any(|it| !it.is_settled())
                    || machine.kernel.is_owed_answers()
                    || !stop.leaving.is_empty()
                {
                    *last_busy = now;
                }
                let time_left =
                    (stop.postponing_since + STOP_MAX).saturating_sub(now + GRACE_PERIOD);
                if daemon.engines().any(|it| it.stays_for_recall(time_left)) {
                    let until = (now + QUEUE_PERIOD).min(stop.postponing_since + STOP_MAX);
                    *gives_up = until.max(*gives_up);
                }
                has_finished = (has_looked && now >= *last_busy + GRACE_PERIOD) || now >= *gives_up;
            }
        }
        if has_finished {
            return self.finish_stopping(life.node, &stop);
        }
        daemon.stop = Some(stop);
        if must_hand_over {
            self.give(life, &Input::HandOverAll);
        }
    }

    fn finish_stopping(&mut self, node: NodeId, stop: &Stop) {
        let now = self.now();
        let until = now + Duration::from_millis(self.rng.random_range(20..500));
        let machine = self.machine_mut(node);
        let daemon = machine.daemon.as_ref().expect("it is stopping");
        let kept: Option<Vec<_>> = daemon.engines().map(Engine::kept_sessions).collect();
        // Locks are lost if a call is still waiting for one (K49).
        let loses_locks = kept.is_none() && daemon.engines().any(Engine::has_locks);
        let kept_until = (stop.postponing_since + CALL_DEADLINE).min(now + LEASE_TERM);
        machine.kept_sessions = (kept_until, kept.unwrap_or_default().concat());
        machine.disks.store.sync();
        trace!(self, "node {node} has stopped, and loses its locks: {loses_locks}");
        let reach = if loses_locks { Reach::Node(node) } else { Reach::Nobody };
        self.disturbances[stop.disturbance].extend(reach, until);
        self.coverage.reloads += 1;
        self.stop(node, until);
    }
}
