//! Statistics on which processes use the library, and how many of their calls it serves.

use std::collections::BTreeMap;
use std::fs;

use serde::{Deserialize, Serialize};

use crate::Server;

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
        self.0.entry(name.into()).or_default().add(counts);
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
}

impl Status {
    /// Joins the reports of two of a node's shards.
    #[must_use]
    pub fn merged(mut self, other: Self) -> Self {
        for process in other.processes {
            match self.processes.binary_search_by_key(&process.pid, |known| known.pid) {
                Ok(at) => {
                    self.processes[at].open_files += process.open_files;
                    self.processes[at].counts.add(process.counts);
                }
                Err(at) => self.processes.insert(at, process),
            }
        }
        for (program, counts) in other.programs {
            self.programs.entry(program).or_default().add(counts);
        }
        self.total.add(other.total);
        self
    }
}

impl Server {
    /// A report for the operator.
    pub fn status(&self) -> Status {
        let (mut processes, mut programs) = (Vec::new(), self.past.clone());
        for channel in self.channels.values() {
            let (pid, counts) = (channel.process.pid, channel.counts());
            programs.add(&channel.program, counts);
            if channel.socket.is_some() && !channel.exited {
                let open_files = self.open_files.count(channel.process);
                processes.push(ProcessStatus { pid, open_files, counts });
            }
        }
        processes.sort_by_key(|process| process.pid);
        let mut total = Counts::default();
        programs.0.values().for_each(|&counts| total.add(counts));
        Status { processes, programs: programs.0, total }
    }
}
