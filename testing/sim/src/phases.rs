//! The phases of a run, and the ways in which a run can fail.

use std::fmt::Write;
use std::time::Duration;

use emberfs_history::{Action, Client, Operation, Outcome, Report, check};
use emberfs_replication::{RoleName, VolumeStatus};
use emberfs_types::{Errno, LEASE_TERM, MemberState, NodeId, VolumeId};

use crate::daemon::Input;
use crate::process::Duty;
use crate::world::{Event, World};
use crate::{Path, Scenario};

/// How long anything may take once the faults are over: a few leases' terms.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// How long a slow closer may take to close its files once it has rested.
const AFTER_REST: Duration = Duration::from_secs(1);

/// How long the planners may take over their rebuilds. They pass over a node for 30 s after a failure.
const REBUILD_TIMEOUT: Duration = Duration::from_mins(1);

/// How often a condition that is being waited for is looked at.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// How long the workers go on after the cluster has recovered.
const ENCORE: Duration = Duration::from_millis(700);

/// For the second span after a call has waited for the first, others on its node may be taken to
/// have queued behind it (R11). A node's clock may be a little fast.
const STALL: Duration = Duration::from_millis(245);
const AFTERMATH: Duration = Duration::from_millis(760);

/// Why a run failed.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages explain the variants")]
pub enum Failure {
    #[error("{0}")]
    Wrong(Box<Report>),
    #[error("at {at:?} node {node} answered after {waited:?}: {call:.300}")]
    Late { node: NodeId, call: String, waited: Duration, at: Duration },
    #[error("at {at:?} node {node} was refused, while node {other} was served later: {call:.300}")]
    Starved { node: NodeId, other: NodeId, call: String, at: Duration },
    #[error(
        "at {at:?} a cache on node {node} hid a logged write that had returned (R9): {call:.300}"
    )]
    Stale { node: NodeId, call: String, at: Duration },
    #[error(
        "at {at:?} node {node}'s kernel relied on a size of {file:?} that lacks a synced append"
    )]
    OldSize { node: NodeId, file: emberfs_types::FileId, at: Duration },
    #[error("at {at:?} node {node} answered directly, but the queued path gives {what:.600}")]
    Direct { node: NodeId, what: String, at: Duration },
    #[error("all is well, and yet a call fails: {0}")]
    Refused(Operation),
    #[error("no fault explains the failure of a call: {0}")]
    Needless(Operation),
    #[error("two copies have sound disks, and yet a call fails or is slow: {0}")]
    SickDisk(Operation),
    #[error("all is well, and yet at {at:?} it has not come about that {hope}\n{state}")]
    Stuck { hope: &'static str, at: Duration, state: String },
    #[error(
        "its seats were lent, and yet volume {volume} has been stopped since {since:?}\n{state}"
    )]
    Stopped { volume: VolumeId, since: Duration, state: String },
    #[error("the copy of volume {volume} on node {node} is wrong: {how}")]
    Copies { volume: VolumeId, node: NodeId, how: String },
    #[error("a watcher has been misled: {0}")]
    Misled(String),
    #[error("a change has landed after its lock had passed on: {0}")]
    Unfenced(String),
    #[error("a process that had nothing to lose gets an error: {0}")]
    Stranger(String),
    #[error("an assertion failed: {0}")]
    Panic(String),
}

impl World {
    /// Runs a scenario. A wrong answer is reported before any other failure.
    pub fn play(&mut self, scenario: &Scenario) -> Result<(), Failure> {
        let played = self.prepare().and_then(|()| {
            self.suffer(scenario)?;
            self.recover(scenario)?;
            // If the only disk that was left could not be read, the workload's files are gone.
            let mut copies = self.map.placements.iter().flat_map(|it| self.copies(it.volume));
            if copies.any(|it| self.is_kept_apart(&it)) { Ok(()) } else { self.audit() }
        });
        for node in self.nodes() {
            self.kill_daemon(node);
            self.kill_processes(node);
        }
        let report = check(&self.history);
        self.coverage.kept_sizes = self.idle_files.kept;
        self.coverage[Path::Calls] = report.operations as u64;
        self.coverage[Path::InDoubt] = report.in_doubt as u64;
        self.coverage[Path::Settled] = report.settled as u64;
        if !report.is_clean() && !self.accepts_loss {
            return Err(Failure::Wrong(Box::new(report)));
        }
        self.failure.take().map_or(played, Err)?;
        self.judge_programs()?;
        self.check_errors()
    }

    fn prepare(&mut self) -> Result<(), Failure> {
        let plan = self.setup.plan;
        self.set_state(|_| true, MemberState::Active);
        self.nodes().for_each(|node| self.start_daemon(node));
        if self.setup.has_programs {
            self.prepare_programs();
            self.wait_until("the volumes are started", |world| world.programs.have_ended())?;
        }
        self.spawn(NodeId(1), Duty::Demand, |_| Client::preparer(plan));
        self.wait_until("the files are made", |world| world.processes.is_empty())?;
        if self.setup.has_idle_files {
            self.prepare_idle_files();
        }
        self.failure.take().map_or(Ok(()), Err)
    }

    fn suffer(&mut self, scenario: &Scenario) -> Result<(), Failure> {
        self.is_hiring = true;
        self.tend_trash();
        self.run_init();
        for life in self.nodes().filter_map(|node| self.life(node)).collect::<Vec<_>>() {
            self.start_watching(life);
        }
        (0..self.setup.plan.seats).for_each(|seat| self.hire(seat));
        for &fault in &scenario.faults {
            self.calm_at = self.calm_at.max(self.now() + fault.at);
            self.queue.after(fault.at, Event::InjectedFault(fault));
        }
        if let Some(life) = self.setup.seats_life {
            self.live_through(life)?;
        }
        while self.now() <= self.calm_at {
            self.run_until(self.calm_at + Duration::from_micros(1));
        }
        Ok(())
    }

    fn recover(&mut self, scenario: &Scenario) -> Result<(), Failure> {
        self.sick_disks.has_other_faults |= scenario.loses_a_node;
        if scenario.loses_a_node {
            self.destroy_a_node();
        }
        let gone = self.nodes().find(|&node| self.machine(node).is_gone);
        let given_up = gone.filter(|&node| self.may_need_give_up(node));
        self.coverage.give_ups += u64::from(given_up.is_some());
        self.set_state(|node| Some(node) == given_up, MemberState::Forgotten);
        let has_recovered = |world: &mut Self| {
            // The operator goes on saying it, since a daemon that restarts forgets.
            if let Some(node) = given_up.filter(|_| !world.is_planning) {
                world.tell_everyone(&Input::GiveUp(node));
            }
            if world.accepts_loss {
                world.tell_everyone(&Input::AcceptLosses);
            }
            world.confirm_map();
            world.is_whole()
                && world.nodes().all(|node| Some(node) == gone || world.is_repaired(node))
        };
        self.wait_until("every volume is served and every copy has caught up", has_recovered)?;
        if self.is_planning {
            self.await_rebuilds(gone)?;
            self.wait_until("the last move has ended", has_recovered)?;
        }
        self.run_until(self.now() + ENCORE);
        self.let_programs_go_on();
        self.is_hiring = false;
        self.processes.values_mut().for_each(|process| process.client.finish());
        self.await_last_calls()
    }

    /// A slow closer's own rest can outlast the usual limit. All must then be over just after that rest.
    fn await_last_calls(&mut self) -> Result<(), Failure> {
        let is_over = |world: &mut Self| {
            world.processes.is_empty()
                && world.programs.have_ended()
                && world.machines.iter().all(|it| it.kernel.is_idle())
        };
        let mut limit = PROGRESS_TIMEOUT;
        loop {
            let waited = self.wait_up_to(limit, "every call is answered", is_over);
            limit = (self.rests_until + AFTER_REST).saturating_sub(self.now());
            if waited.is_ok() || limit.is_zero() {
                return waited;
            }
        }
    }

    /// Waits until the planners have replaced every thin copy, and a node that is gone if there is another.
    /// It then ends them.
    fn await_rebuilds(&mut self, gone: Option<NodeId>) -> Result<(), Failure> {
        let replaced = gone.filter(|_| self.setup.nodes > 3);
        self.wait_up_to(REBUILD_TIMEOUT, "every lost copy is rebuilt", |world| {
            world.map.placements.iter().all(|entry| {
                let copies = world.copies(entry.volume);
                replaced.is_none_or(|node| !entry.copies.contains(&node))
                    && world.is_rightly_placed(entry)
                    && copies.iter().all(|it| it.joining.or(it.handing_to).is_none() && !it.thin)
            })
        })?;
        self.is_planning = false;
        Ok(())
    }

    fn read_back(&mut self, duty: Duty) -> Result<(), Failure> {
        let plan = self.setup.plan;
        for node in self.nodes() {
            if !self.machine(node).is_gone {
                self.spawn(node, duty, |_| Client::auditor(plan));
            }
        }
        self.wait_until("everything is read back", |world| world.processes.is_empty())
    }

    /// Whether a reader's call got `EIO` just after a worker's had waited long on the same node, or
    /// after one of its own that failed for that reason.
    pub fn failed_behind_a_stall(&self, op: &Operation) -> bool {
        let [stall, aftermath] = [STALL, AFTERMATH].map(|span| span.as_nanos() as u64);
        let is_stall = |it: &Operation| {
            it.by.node == op.by.node
                && (it.by != op.by || it.outcome.is_in_doubt())
                && (it.end..it.end + aftermath).contains(&op.start)
                && it.end - it.start >= stall
                && !matches!(it.step.action, Action::Lock { wait: true, .. })
        };
        op.outcome == Outcome::Failed(Errno::EIO.0) && self.history.operations.iter().any(is_stall)
    }

    fn audit(&mut self) -> Result<(), Failure> {
        let (plan, before) = (self.setup.plan, self.history.operations.len());
        self.read_back(Duty::Audit)?;
        if self.history.operations[before..].iter().any(|op| op.outcome.is_in_doubt()) {
            self.run_until(self.now() + AFTERMATH);
            self.read_back(Duty::Demand)?;
        }
        if self.setup.has_programs {
            self.read_programs_logs();
            self.wait_until("the logs are read back", |world| world.programs.have_ended())?;
        }
        if self.setup.has_watchers {
            // A node may not have reached the last primary yet.
            self.run_until(self.now() + LEASE_TERM);
        }
        self.wait_until("every copy has digested everything", |world| {
            (0..plan.volumes).map(|volume| world.copies(VolumeId(volume))).all(|copies| {
                let end = copies[0].last;
                // An import sets the digested position before it has been put in place.
                copies.iter().all(|it| it.last == end && it.digested == end.index && !it.incomplete)
            })
        })?;
        self.compare_copies()
    }

    pub fn copies(&self, volume: VolumeId) -> Vec<VolumeStatus> {
        let holders = &self.map.placements[volume.0 as usize].copies;
        let daemons = holders.iter().filter_map(|&node| self.machine(node).daemon.as_ref());
        let copies = daemons.flat_map(|daemon| daemon.status().replication.volumes);
        copies.filter(|copy| copy.volume == volume).collect()
    }

    /// Whether a copy was too incomplete to be chosen when a loss was accepted. It is kept for the
    /// operator, as the runbook says.
    fn is_kept_apart(&self, copy: &VolumeStatus) -> bool {
        self.accepts_loss && copy.diverged && copy.incomplete
    }

    fn is_whole(&self) -> bool {
        self.map.placements.iter().all(|placement| {
            let copies = self.copies(placement.volume);
            let left = placement.copies.iter().filter(|&&node| !self.machine(node).is_gone);
            // A primary whose lease has run down further may be one that its replicas have already given up on.
            let term = self
                .setup
                .lease_terms
                .at(self.setup.plan.seed, placement.primary, self.now())
                .duration();
            let is_renewed = |left| term * 5 / 6 < left && left <= term;
            copies.len() == left.count()
                && copies.iter().any(|it| it.role == RoleName::Primary && is_renewed(it.lease_left))
                && copies.iter().filter(|it| !self.is_kept_apart(it)).all(|copy| {
                    (copy.epoch, copy.primary) == (placement.epoch, Some(placement.primary))
                        && copy.trusted
                        && !copy.incomplete
                })
        })
    }

    fn wait_until(
        &mut self,
        hope: &'static str,
        holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Failure> {
        self.wait_up_to(PROGRESS_TIMEOUT, hope, holds)
    }

    pub fn wait_up_to(
        &mut self,
        limit: Duration,
        hope: &'static str,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Failure> {
        trace!(self, "WAITING until {hope}");
        let deadline = self.now() + limit;
        while !holds(self) {
            if self.now() >= deadline {
                return Err(Failure::Stuck { hope, at: self.now(), state: self.describe() });
            }
            self.run_until(self.now() + POLL_INTERVAL);
        }
        Ok(())
    }

    pub fn describe(&self) -> String {
        let mut state = String::new();
        for daemon in self.machines.iter().filter_map(|machine| machine.daemon.as_ref()) {
            let status = daemon.status();
            let (node, fill) = (status.node, status.replication.journal_fill);
            _ = writeln!(state, "node {node}: journal {fill:.2} full, {:?}", status.routes);
            status.replication.volumes.iter().for_each(|it| _ = writeln!(state, "    {it:?}"));
        }
        state
    }
}
