//! Logs each administrative command, with the user who ran it.
//!
//! The user and the command line come from the kernel, not from the request.

use std::collections::VecDeque;
use std::fs;

use emberfs_admin::Request;
use emberfs_types::{AdminOp, StandbyOp};
use rustix::net::UCred;
use tracing::info;

/// How many commands are remembered. A command sends many requests, and is logged once.
const REMEMBERED: usize = 64;
const COMMAND_MAX: usize = 4096;

/// The process ids and command lines that were logged last.
#[derive(Default)]
pub struct Audit(VecDeque<(i32, String)>);

impl Audit {
    /// Logs the command behind a permitted request, unless the request changes nothing.
    pub fn note(&mut self, client: UCred, request: &Request) {
        let pid = client.pid.as_raw_nonzero().get();
        let only_reads = matches!(
            request,
            Request::Findings(_)
                | Request::BackupReport(_)
                | Request::Usage(..)
                | Request::VolumeAdmin(_, AdminOp::Standby(StandbyOp::Report))
        );
        // The daemon's backup service uses the socket too.
        if only_reads || pid.cast_unsigned() == std::process::id() {
            return;
        }
        let read = |name| {
            let bytes = fs::read(format!("/proc/{pid}/{name}")).unwrap_or_default();
            String::from_utf8_lossy(&bytes).into_owned()
        };
        let command = read("cmdline").replace('\0', " ");
        let entry = (pid, command.trim_end().chars().take(COMMAND_MAX).collect::<String>());
        if self.0.contains(&entry) {
            return;
        }
        // The login's uid survives sudo and su. It is -1 for a process that no login has started.
        let login_uid = read("loginuid").parse().ok().filter(|&uid: &u32| uid != u32::MAX);
        let environment = read("environ");
        let sudo_user = environment.split('\0').find_map(|it| it.strip_prefix("SUDO_USER="));
        let (uid, command) = (client.uid.as_raw(), entry.1.as_str());
        info!(uid, login_uid, sudo_user, pid, command, "administrative action");
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(entry);
    }
}
