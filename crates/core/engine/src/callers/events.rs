//! Takes the [events](HostEvent) about local processes, and orders the steps of an exit.

use emberfs_types::{Journal, ProcessId, RecoveryTable, SharedArea, VolumeId};

use super::{HostEvent, Inspection, Sighting};
use crate::fencing::Unconfirmed;
use crate::route::Route;
use crate::{Drain, Engine, Output, Shared};

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Takes what the daemon has found out about a local process.
    pub fn handle_host(&mut self, event: HostEvent) {
        // A write that waits for its share must be in a route before anything is concluded about its process.
        match event {
            HostEvent::Exited(process) => self.admission.handle_exit(process),
            HostEvent::Exiting(process) | HostEvent::Draining(Drain { process, .. }) => {
                self.admission.admit_process(process);
            }
            _ => {}
        }
        self.take_admitted();
        let Self { shared, writers, routes, .. } = self;
        let (changes, shard) = (shared.callers.changes(), shared.config.shard);
        match event {
            HostEvent::Connected(process, probe) => {
                changes.add_channel(process, shard, probe);
                shared.callers.find_ancestors(process);
            }
            HostEvent::ExitGuard(process, is_open) => {
                changes.note_exit_guard(process, shard, is_open);
            }
            HostEvent::LockOwner(process, owner) => writers.note_owner(process, owner),
            HostEvent::Exiting(process) => {
                for route in routes.values_mut().filter(|route| route.has_call_of(process)) {
                    route.cancel_changes(process, writers, shared);
                }
            }
            HostEvent::Exited(process) => self.handle_exit(process),
            HostEvent::Draining(drain) if drain.follows_fence => shared.revoke_all(),
            HostEvent::Draining(_) => {}
            HostEvent::Drained(drain) => {
                if let Some(route) = routes.get_mut(&drain.volume) {
                    route.handle_drained(drain, writers, shared);
                }
            }
            HostEvent::AwaitCommit(wait) => self.await_commit(wait),
            HostEvent::Inspected(inspection, seen) => self.handle_inspected(&inspection, &seen),
            HostEvent::Searched(search, sightings) => {
                if let count @ 1.. = writers.searched(&search, &sightings) {
                    shared.note_fences(count);
                }
            }
            HostEvent::LastClose(handle) => {
                let file = writers.handles().file(handle);
                writers.closed(handle);
                file.filter(|&it| !writers.is_open(it)).inspect(|&it| shared.logging.closed(it));
            }
            HostEvent::RefusedClose(process, handle, at) => {
                writers.note_refused_close(process, handle, at);
            }
            HostEvent::SeenRefusal(refused) => writers.count_refused(refused),
            HostEvent::NoSleepers(head, started) => {
                if let Some(route) = routes.get_mut(&head.file.volume) {
                    route.restore_own_deadline(head.id, started, shared);
                }
            }
            HostEvent::LostWrite(process, file) => {
                let inodes = [Some(file.inode), None];
                writers.lose(Unconfirmed { process: Some(process), volume: file.volume, inodes });
                shared.note_fences(1);
            }
            HostEvent::Doubt(process, volume) => self.handle_doubt(process, volume),
            HostEvent::Abandoned(process, volume) => {
                changes.abandon(process, None);
                // That error counts as the report of any loss, so no fence would stop a change of names.
                changes.void(|it| (it.process, it.volume) == (process, volume));
                shared.callers.find_ancestors(process);
                writers.fence_in_doubt(process, volume);
                shared.note_fences(1);
            }
            HostEvent::FailedWrite(handle) => {
                if writers.fence_failed_write(handle) {
                    shared.revoke_all();
                }
            }
        }
        self.deliver_loopback();
    }

    fn handle_doubt(&mut self, process: ProcessId, volume: VolumeId) {
        self.writers.fence_for_earlier_doubt(process, volume);
        self.shared.note_fences(1);
        // The primary may have parked the change, and drops it only with the old daemon's session.
        // A route opens a new one at once, while the process's locks in other volumes are passing on.
        let (now, first_request_id) = (self.shared.now, self.first_request_id);
        let route =
            self.routes.entry(volume).or_insert_with(|| Route::new(volume, now, first_request_id));
        if let Some(row) = self.namespace.row(volume) {
            route.follow(row.primary, row.epoch, &mut self.shared);
        }
    }

    fn handle_inspected(&mut self, inspection: &Inspection, seen: &Sighting) {
        let Shared { callers, outputs, now, .. } = &mut self.shared;
        if seen.born.is_none() && callers.may_have_lost_any(*now) {
            callers.changes().void(|it| it.process == seen.process);
        }
        outputs.extend((!seen.shares.is_empty()).then_some(Output::Watch(seen.process)));
        if callers.inspected(inspection, seen) {
            self.shared.note_fences(1);
        }
        for route in self.routes.values_mut() {
            route.send_queued(&mut self.writers, &mut self.shared);
        }
    }

    /// The process's unsent changes must end before its fences do, and its lock files only after that.
    fn handle_exit(&mut self, process: ProcessId) {
        self.abandon_changes(process);
        self.shared.callers.changes().remove_log(process, self.shared.config.shard);
        for route in self.routes.values_mut().filter(|route| route.has_calls()) {
            route.refuse_fenced_writes(process, &mut self.writers, &mut self.shared);
            route.handle_exit(process);
            route.cancel_changes(process, &mut self.writers, &mut self.shared);
            self.exited.extend(route.has_call_of(process).then_some(process));
        }
        self.forget(process);
        self.disown_lock_files(process);
    }

    fn abandon_changes(&self, process: ProcessId) {
        self.shared.callers.changes().abandon(process, None);
        self.shared.callers.changes().void(|it| it.process == process);
    }

    /// Follows an exit, and again the end of the calls that the process has left.
    pub(crate) fn forget(&mut self, process: ProcessId) {
        // This comes first, so that the next daemon finds either these fences or the process's own.
        let has_left_any = self.writers.fence_left_by(process);
        self.writers.forget(process);
        // A shard that has yet to hear of the exit may still have logged writes to refuse.
        if !self.shared.callers.changes().has_log(process) {
            self.shared.callers.forget(process, self.shared.now);
        }
        if self.writers.fence_left_by_losers(self.shared.config.shard) || has_left_any {
            self.shared.revoke_all();
        }
    }

    /// Gives up the lock files of a process if it is exiting, so that its exit's [close](crate::Close) can wait for that.
    pub(crate) fn end_lock_files(&mut self, process: ProcessId) {
        if self.writers.has_lock_file(process) && self.shared.callers.host().is_exiting(process) {
            self.abandon_changes(process);
            self.writers.keep_holder_until_exit(process);
            self.disown_lock_files(process);
            self.deliver_loopback();
        }
    }

    fn disown_lock_files(&mut self, process: ProcessId) {
        for file in self.writers.take_lock_files(process) {
            let route = self.routes.get_mut(&file.volume).expect("a lock file keeps its route");
            route.disown_lock_file(process, file, &mut self.writers, &mut self.shared);
        }
    }
}
