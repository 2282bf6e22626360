//! Whether the threads of another process are getting anywhere.

use std::fs;

/// A thread's state in the scheduler.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThreadState {
    /// It is running, or waiting for a processor.
    Runnable,
    /// It is asleep or stopped. If the count is the same at a later look, it has not woken in between.
    Blocked {
        /// How often it has blocked.
        times: u64,
    },
}

impl ThreadState {
    /// `None` if the process has no such thread.
    pub fn read(pid: u32, tid: u32) -> Option<Self> {
        let text = fs::read_to_string(format!("/proc/{pid}/task/{tid}/status")).ok()?;
        let field = |name| text.lines().find_map(|line| Some(line.strip_prefix(name)?.trim()));
        if field("State:")?.starts_with('R') {
            return Some(Self::Runnable);
        }
        Some(Self::Blocked { times: field("voluntary_ctxt_switches:")?.parse().ok()? })
    }
}

#[test]
fn a_running_thread_is_runnable_and_belongs_only_to_its_own_process() {
    let tid = rustix::thread::gettid().as_raw_pid().cast_unsigned();
    assert_eq!(ThreadState::read(std::process::id(), tid), Some(ThreadState::Runnable));
    assert_eq!(ThreadState::read(std::os::unix::process::parent_id(), tid), None);
}
