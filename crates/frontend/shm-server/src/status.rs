//! Statistics on which processes use the library, and how many of their calls it serves.

use std::collections::BTreeMap;
use std::fs;

use serde::{Deserialize, Serialize};

use crate::{Fallback, FallbackCount, Server};

/// Programs beyond this many are counted together, since a process chooses its own name.
const PROGRAMS_MAX: usize = 256;
const OTHER_PROGRAMS: &str = "(others)";

/// Counts of calls on the mount. The first three are as the process reports them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Calls that were answered inside the process.
    pub in_process: u64,
    /// Calls that the library served: those, and the ones that went through the process log.
    pub served: u64,
    /// Calls that the library saw, and passed to the kernel.
    pub passed: u64,
    /// FUSE requests that the kernel made for the process, whatever the call that caused them.
    pub kernel_requests: u64,
    /// Lazy descriptors that had to become real ones.
    pub upgrades: u64,
}

impl Counts {
    /// Adds other counts to these.
    pub const fn add(&mut self, other: Self) {
        self.in_process = self.in_process.saturating_add(other.in_process);
        self.served = self.served.saturating_add(other.served);
        self.passed = self.passed.saturating_add(other.passed);
        self.kernel_requests += other.kernel_requests;
        self.upgrades += other.upgrades;
    }
}

/// Counts by the name of the program.
#[derive(Clone, Default)]
pub struct Programs(BTreeMap<String, Counts>);

impl Programs {
    pub fn add(&mut self, program: &str, counts: Counts) {
        let fits = self.0.len() < PROGRAMS_MAX || self.0.contains_key(program);
        let name = if fits && !program.is_empty() { program } else { OTHER_PROGRAMS };
        match self.0.get_mut(name) {
            Some(known) => known.add(counts),
            None => _ = self.0.insert(name.into(), counts),
        }
    }
}

/// The name of a process's program, without anything that could upset a terminal.
pub fn program_name(pid: u32) -> String {
    let name = fs::read(format!("/proc/{pid}/comm")).unwrap_or_default();
    name.trim_ascii().escape_ascii().to_string()
}

/// A process that has a channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The process.
    pub pid: u32,
    /// Its files that are open through the library.
    pub open_files: usize,
    /// Since it connected.
    pub counts: Counts,
}

/// The library's part of a node's status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// In order of pid.
    pub processes: Vec<ProcessStatus>,
    /// By program, since the daemon started, including the processes that have exited.
    pub programs: BTreeMap<String, Counts>,
    /// Over all the programs.
    pub total: Counts,
    /// How many channels the node has. A process needs one for each shard that it uses.
    #[serde(default)]
    pub channels: usize,
    /// How many it has room for.
    #[serde(default)]
    pub channels_max: usize,
    /// Why processes that have the library have had to use the mount.
    #[serde(default)]
    pub fallbacks: BTreeMap<Fallback, FallbackCount>,
}

impl Status {
    /// Joins the reports of two of a node's shards.
    #[must_use]
    pub fn merged(mut self, other: Self) -> Self {
        self.processes.extend(other.processes);
        join_channels(&mut self.processes);
        for (program, counts) in other.programs {
            self.programs.entry(program).or_default().add(counts);
        }
        self.total.add(other.total);
        self
    }
}

/// Sorts by pid, and adds up each process's entries.
fn join_channels(processes: &mut Vec<ProcessStatus>) {
    processes.sort_by_key(|process| process.pid);
    processes.dedup_by(|next, first| {
        if next.pid == first.pid {
            first.open_files += next.open_files;
            first.counts.add(next.counts);
        }
        next.pid == first.pid
    });
}

impl Server {
    /// A report for the operator.
    pub fn status(&self) -> Status {
        let (mut processes, mut programs) = (Vec::new(), self.past.clone());
        for channel in self.channels.values() {
            let (pid, counts) = (channel.process.pid, channel.counts());
            programs.add(&channel.program, counts);
            if !channel.log.receiver.is_closed() && channel.log.receiver.is_attached() {
                let open_files = self.open_files.count(channel.process);
                processes.push(ProcessStatus { pid, open_files, counts });
            }
        }
        let mut total = Counts::default();
        programs.0.values().for_each(|&counts| total.add(counts));
        let ((channels, channels_max), fallbacks) =
            (self.node.channel_pool.occupancy(), self.node.fallbacks.report());
        processes.sort_by_key(|process| process.pid);
        Status { processes, programs: programs.0, total, channels, channels_max, fallbacks }
    }
}
