//! The record of a run: every call and its answer, and every fault.

use std::fmt;
use std::io::{self, BufRead, Write};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Action, Outcome, Step};

/// Nanoseconds on a clock that all recorders share, to within [`History::clock_error`].
pub type Nanos = u64;

/// A queue that has served nobody for this long does not move.
const STANDSTILL: Nanos = 2_500_000_000;

/// One process, which makes one call at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Unique in the run.
    pub writer: u32,
    /// The machine that it runs on.
    pub node: u32,
    /// Changes whenever that machine, or its mount, starts afresh. No process outlives a boot.
    pub boot: u32,
    /// Whether it uses the library, whose writes return before its node has heard of them.
    pub logs: bool,
}

/// A step, and what came of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operation {
    /// Who made it.
    pub by: Process,
    /// Read before the call was made.
    pub start: Nanos,
    /// Read after it returned, or after the process died.
    pub end: Nanos,
    /// The call.
    pub step: Step,
    /// The answer.
    pub outcome: Outcome,
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { by, start, end, step: Step { file, action }, outcome } = self;
        let [start, end] = [start, end].map(|&nanos| nanos as f64 / 1e9);
        let mut outcome = format!("{outcome:?}");
        if outcome.len() > 160 {
            outcome.replace_range(60..outcome.len() - 90, " ... ");
        }
        write!(f, "{start:.6}..{end:.6} writer {} on node {}: ", by.writer, by.node)?;
        write!(f, "{action:?} {}:{} -> {outcome}", file.volume, file.path())
    }
}

/// What was done to a node, as far as the rules care.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// Killed or frozen, until it was running again. Its own callers may wait for that long.
    Stopped,
    /// Cut off from some peers, or from the map, in either direction.
    Cut,
    /// A slow or damaged disk.
    Disk,
    /// A disk with no room.
    FullDisk,
    /// Recorded in addition to `Crawling` or `FullDisk` if the cluster was healthy, and nothing else
    /// was wrong.
    OnlySickDisk,
    /// The node was well, but this writer on it was frozen. That excuses only its own long calls.
    Frozen(u32),
    /// A disk that is slow, but goes on working.
    Crawling,
}

/// A period during which a node was not well. A planned handover is not a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// The node.
    pub node: u32,
    /// The kind of fault.
    pub kind: FaultKind,
    /// Read before the fault was injected.
    pub start: Nanos,
    /// Read after it was undone.
    pub end: Nanos,
}

/// Everything recorded. One writer's operations are in the order that it made them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The most by which the clocks of any two recorders differ. Zero on one machine.
    pub clock_error: Nanos,
    /// The calls. Each must be here, even one whose process was killed in the middle of it.
    pub operations: Vec<Operation>,
    /// The faults.
    pub faults: Vec<Fault>,
}

/// One line of a stored history.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line<O> {
    ClockError(Nanos),
    Call(O),
    Fault(Fault),
}

impl History {
    /// How much of a span counts against a call's deadline. Calls may queue for a crawling disk while another
    /// node has a fault, so that they cannot do without it (R11). If that node is out of reach, the call might be waiting
    /// for it instead. So the queue must then be seen to move: other changes or syncs of the volume must succeed.
    pub fn counted(&self, volume: u32, span: Range<Nanos>) -> Nanos {
        let served = self.operations.iter().filter(|Operation { step, outcome, end, .. }| {
            let is_queued = step.action.is_change() || step.action == Action::Sync;
            span.contains(end)
                && step.file.volume == volume
                && is_queued
                && *outcome == Outcome::Done
        });
        let moving: Vec<_> = served.map(|it| (it.end.saturating_sub(STANDSTILL), it.end)).collect();
        let (whole, mut queued) = ([(span.start, span.end)], Vec::new());
        for slow in self.faults.iter().filter(|it| it.kind == FaultKind::Crawling) {
            for other in self.faults.iter().filter(|it| it.node != slow.node) {
                let excused: &[_] = match other.kind {
                    FaultKind::Frozen(_) => &[],
                    FaultKind::Stopped | FaultKind::Cut => &moving,
                    _ => &whole,
                };
                let (from, until) = (slow.start.max(other.start), slow.end.min(other.end));
                queued.extend(excused.iter().map(|it| (it.0.max(from), it.1.min(until))));
            }
        }
        queued.sort_unstable();
        let (mut counted, mut reached) = (span.end.saturating_sub(span.start), span.start);
        for (from, until) in queued.into_iter().filter(|it| it.0 < it.1) {
            counted -= until.saturating_sub(from.max(reached));
            reached = reached.max(until);
        }
        counted
    }

    /// Adds what another recorder saw, of other writers.
    pub fn merge(&mut self, other: Self) {
        self.clock_error = self.clock_error.max(other.clock_error);
        self.operations.extend(other.operations);
        self.faults.extend(other.faults);
    }

    /// Writes JSON lines. Concatenating two such files merges them.
    pub fn write(&self, mut to: impl Write) -> io::Result<()> {
        let calls = self.operations.iter().map(Line::Call);
        let faults = self.faults.iter().copied().map(Line::Fault);
        for line in [Line::ClockError(self.clock_error)].into_iter().chain(faults).chain(calls) {
            serde_json::to_writer(&mut to, &line)?;
            to.write_all(b"\n")?;
        }
        to.flush()
    }

    /// The inverse of [`Self::write`].
    pub fn read(from: impl BufRead) -> io::Result<Self> {
        let mut history = Self::default();
        for line in from.lines() {
            match serde_json::from_str(&line?)? {
                Line::ClockError(error) => history.clock_error = history.clock_error.max(error),
                Line::Call(operation) => history.operations.push(operation),
                Line::Fault(fault) => history.faults.push(fault),
            }
        }
        Ok(history)
    }
}
