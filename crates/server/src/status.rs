//! Who uses the library, and how much of their work it does.

use serde::{Deserialize, Serialize};

use crate::Server;

/// Counts of calls on the mount. The first two are as the process reports them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Calls that went through the process log.
    pub served: u64,
    /// Calls that the library saw, and passed to the kernel.
    pub passed: u64,
    /// Requests that the kernel made for the process, whatever the call that caused them.
    pub kernel_requests: u64,
}

impl Counts {
    pub(crate) const fn add(&mut self, other: Self) {
        self.served = self.served.saturating_add(other.served);
        self.passed = self.passed.saturating_add(other.passed);
        self.kernel_requests += other.kernel_requests;
    }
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
    /// Over all the processes since the daemon started, including those that have exited.
    pub total: Counts,
}

impl Server {
    /// A report for the operator.
    pub fn status(&self) -> Status {
        let mut status = Status { processes: Vec::new(), total: self.past };
        for channel in self.channels.values() {
            let (pid, counts) = (channel.process.pid, channel.counts());
            status.total.add(counts);
            if channel.socket.is_some() && !channel.exited {
                status.processes.push(ProcessStatus {
                    pid,
                    open_files: channel.bound.len(),
                    counts,
                });
            }
        }
        status.processes.sort_by_key(|process| process.pid);
        status
    }
}
