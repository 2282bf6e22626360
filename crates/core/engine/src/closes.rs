//! Makes a `close` or an exit wait until the changes that have returned to its process are committed (R2).
//!
//! Those changes are on their way to a commit already, and the node tracks each until it is committed or
//! lost (R6). So a close sends nothing. Its error lifts no fence, since few programs look at it.
//!
//! An exit's close cannot fail, since nobody would see that. The library *checks* the exit first.
//! A process that has deferred calls *pays* for them with much the same check.
//!
//! The release of a lock waits in the same way for its holder's changes in other volumes. It has no deadline if they
//! may have been made under the lock.

use emberfs_types::{
    Answer, CALL_DEADLINE, CallId, EioCause, FileId, Handle, Instant, Journal, LATE, Position,
    ProcessId, RecoveryTable, Reply, SharedArea, VolumeId,
};

use crate::callers::ChangeNumber;
use crate::fencing::Unconfirmed;
use crate::message::RequestId;
use crate::namespace::Row;
use crate::route::Excuse;
use crate::stalls::Stall;
use crate::{Engine, Output};

/// The close of a descriptor, or the end of a program.
#[derive(Clone, Copy, Debug)]
pub struct Close {
    /// The process that closes.
    pub process: ProcessId,
    /// The open file. Without one, the close covers all of the process's changes, and cannot fail.
    pub open: Option<(FileId, Handle)>,
    /// When the node heard of it.
    pub began: Instant,
}

impl Close {
    pub(crate) fn covers(&self, change: &Unconfirmed) -> bool {
        let is_covered = |inode| {
            self.open.is_none_or(|(file, _)| file == FileId { volume: change.volume, inode })
        };
        change.process == Some(self.process) && change.inodes.into_iter().flatten().any(is_covered)
    }
}

/// A lock's release that waits until the changes which have returned to a holder in another volume are committed.
#[derive(Clone, Copy, Debug)]
pub struct CommitWait {
    /// That other volume.
    pub volume: VolumeId,
    pub(crate) process: ProcessId,
    /// When the lock was taken.
    pub(crate) since: ChangeNumber,
    /// The pending change that holds the release meanwhile, and the lock's volume.
    pub(crate) holds: (ChangeNumber, VolumeId),
}

#[derive(Clone, Copy)]
enum Waiter {
    Call(CallId),
    ExitCheck(CallId),
    Payment(CallId),
    Release(CommitWait),
}

/// A close, and what it still waits for in each volume.
pub(crate) struct WaitingClose {
    waiter: Waiter,
    pub close: Close,
    /// The restart or freeze that it may have waited through. That counts only while the primary is silent.
    pub behind: Option<Stall>,
    excuse: Excuse,
    left: Vec<(VolumeId, Stage)>,
}

/// A close waits only for the changes that it found, so other threads cannot draw it out.
enum Stage {
    /// These logged writes have yet to be made. They then join the rest.
    Logged(Vec<CallId>),
    /// The last unstable change and the last leased write have yet to be committed.
    Made(Option<Position>, Option<RequestId>),
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Takes a close, after the process's logged writes. Gives its answer, unless it must wait. The
    /// answer then comes as that of a call.
    pub fn handle_close(&mut self, id: CallId, close: Close) -> Option<Answer> {
        close.open.is_none().then(|| self.end_lock_files(close.process));
        self.begin_close(close, Waiter::Call(id))
    }

    /// As [`Self::handle_close`], for a process that is about to exit or `exec`. It fails if one of the
    /// process's changes stays in doubt, or if the process has yet to be told of a loss.
    pub fn handle_exit_check(
        &mut self,
        id: CallId,
        process: ProcessId,
        began: Instant,
    ) -> Option<Answer> {
        self.begin_close(Close { process, open: None, began }, Waiter::ExitCheck(id))
    }

    /// As [`Self::handle_exit_check`], for a process that is about to reveal its deferred calls. It fails for any
    /// fence, since the call that got the fence's error said nothing of those.
    pub fn handle_payment(&mut self, id: CallId, process: ProcessId) -> Option<Answer> {
        self.hurry_confirmations(process);
        self.begin_close(Close { process, open: None, began: self.shared.now }, Waiter::Payment(id))
    }

    /// The processes whose changes have returned, and are not known to be committed. Some come repeatedly.
    pub fn uncommitted_writers(&self) -> impl Iterator<Item = ProcessId> {
        self.writers.uncommitted_writers()
    }

    /// Whether a process has been fenced, and has yet to get the error for that.
    pub fn has_unreported_loss(&self, process: ProcessId) -> bool {
        self.writers.has_unreported_loss(process)
    }

    fn begin_close(&mut self, close: Close, waiter: Waiter) -> Option<Answer> {
        let routes = match close.open {
            Some((file, _)) => self.routes.range(file.volume..=file.volume),
            None => self.routes.range(..),
        };
        let left = routes
            .map(|(&volume, route)| (volume, Stage::Logged(route.logged_writes_of(&close))))
            .collect();
        let behind = self.shared.stalls.before_close(close.process, close.began);
        let mut waiting =
            WaitingClose { waiter, close, behind, excuse: Excuse::new(close.began), left };
        let answer = self.poll_close(&mut waiting);
        let counters = &mut self.shared.counters;
        let has_change = waiting.left.iter().any(|it| !matches!(it.1, Stage::Made(None, None)));
        *if has_change { &mut counters.commit_waits } else { &mut counters.confirmation_waits } +=
            u64::from(answer.is_none());
        self.closes.extend(answer.is_none().then_some(waiting));
        answer
    }

    pub(crate) fn await_commit(&mut self, wait @ CommitWait { volume, process, .. }: CommitWait) {
        let close = Close { process, open: None, began: self.shared.now };
        let logged = self.routes.get(&volume).map(|it| it.logged_writes_of(&close));
        let left = vec![(volume, Stage::Logged(logged.unwrap_or_default()))];
        let (waiter, excuse) = (Waiter::Release(wait), Excuse::new(close.began));
        self.closes.push(WaitingClose { waiter, close, behind: None, excuse, left });
    }

    /// Lets a release go on. The process's next one need not ask here, if it has nothing left in this volume.
    fn end_commit_wait(
        &mut self,
        CommitWait { volume, process, holds, .. }: CommitWait,
        close: &Close,
    ) {
        let may_write = self.writers.handles().has_any_of(process, volume)
            || self.routes.get(&volume).is_some_and(|it| it.has_call_of(process))
            || self.holds_close(close, volume, &mut Stage::Logged(Vec::new()));
        if !may_write {
            self.shared.callers.changes().note_committed(process, volume);
        }
        self.shared.callers.changes().end(holds.0);
        self.shared.outputs.push_back(Output::Wake(holds.1));
    }

    /// Answers the closes whose changes are committed or lost, or whose time is up.
    pub(crate) fn finish_closes(&mut self) {
        for mut waiting in std::mem::take(&mut self.closes) {
            match (self.poll_close(&mut waiting), waiting.waiter) {
                (Some(answer), Waiter::Call(id) | Waiter::ExitCheck(id) | Waiter::Payment(id)) => {
                    self.shared.answer(id, answer);
                }
                (Some(_), Waiter::Release(wait)) => self.end_commit_wait(wait, &waiting.close),
                (None, _) => self.closes.push(waiting),
            }
        }
    }

    fn poll_close(
        &mut self,
        WaitingClose { waiter, close, behind, excuse, left }: &mut WaitingClose,
    ) -> Option<Answer> {
        // An exit also waits for the end of its lock files. A release must not, since those may wait for it.
        let is_exit =
            close.open.is_none() && matches!(waiter, Waiter::Call(_) | Waiter::ExitCheck(_));
        let is_check = matches!(waiter, Waiter::ExitCheck(_) | Waiter::Payment(_));
        left.retain_mut(|(volume, stage)| {
            self.holds_close(close, *volume, stage)
                || (is_check && self.writers.owes_confirmation(close.process, *volume))
                || (is_exit
                    && self.routes.get(volume).is_some_and(|it| it.is_disowning_for(close.process)))
        });
        let cutoffs = left.iter().map(|(volume, _)| self.routes[volume].cutoff());
        let is_silent = left.iter().all(|&(volume, _)| self.is_primary_silent(volume));
        excuse.extend_by_all(left.iter().map(|(volume, _)| self.routes[volume].progress()));
        let began =
            behind.filter(|_| is_silent).map_or(close.began, |it| it.began().min(close.began));
        let began = began + excuse.total;
        let deadline = cutoffs.max().unwrap_or_default().min(began + CALL_DEADLINE);
        if let Waiter::Release(CommitWait { since, .. }) = *waiter
            && left.iter().any(|&(volume, _)| self.may_yet_change_under_lock(volume, since))
        {
            // The change may yet be made, however late it is. Nobody waits for this answer.
            self.shared.wake_soon();
            return None;
        } else if self.shared.now < deadline {
            if self.shared.now - close.began >= LATE {
                self.shared.stalls.note_unanswered(began, self.shared.now);
            }
            self.shared.wake_soon();
            return None;
        }
        // An exit's further closes follow one that has timed out. One that succeeds passes no wait on.
        if let Some(stall) = behind.filter(|_| !left.is_empty()) {
            self.shared.stalls.note_close(close.process, stall, self.shared.now);
        }
        let has_lost = || match waiter {
            Waiter::Payment(_) => self.writers.is_fenced(close.process),
            _ => self.writers.has_unreported_loss(close.process),
        };
        Some(match close.open {
            // As on Linux, a close does not repeat an error that its descriptor has just given.
            Some((file, handle))
                if (self.routes.get(&file.volume))
                    .is_some_and(|route| route.has_reported_failure(handle, close.process)) =>
            {
                Ok(Reply::Done)
            }
            Some((file, handle)) if self.writers.fails_close(close.process, file, handle) => {
                Err(EioCause::Fenced.report(file, close.process.pid))
            }
            Some((file, _)) if !left.is_empty() => {
                Err(EioCause::Timeout.report(file, close.process.pid))
            }
            None if is_check && has_lost() => {
                Err(EioCause::Fenced.report(FileId::ROOT, close.process.pid))
            }
            None if is_check && !left.is_empty() => {
                Err(EioCause::Timeout.report(FileId::ROOT, close.process.pid))
            }
            _ => Ok(Reply::Done),
        })
    }

    /// Whether a volume's uncommitted changes may have been made under a lock, and can still take effect.
    fn may_yet_change_under_lock(&self, volume: VolumeId, since: ChangeNumber) -> bool {
        self.routes[&volume].may_have_returned_since(since)
            && !self.namespace.row(volume).is_some_and(Row::is_removed)
    }

    /// Whether a volume still has a change that a close waits for.
    fn holds_close(&mut self, close: &Close, volume: VolumeId, stage: &mut Stage) -> bool {
        let Some(route) = self.routes.get_mut(&volume) else { return false };
        match stage {
            Stage::Logged(writes) if route.logged_writes().any(|id| writes.contains(&id)) => true,
            Stage::Logged(_) => {
                let appended = self.writers.last_appended_of(volume, close);
                appended.inspect(|last| self.replicator.expedite(volume, last.index));
                *stage =
                    Stage::Made(appended, route.expedite_leased_writes(close, &mut self.shared));
                self.holds_close(close, volume, stage)
            }
            Stage::Made(appended, leased) => {
                appended.is_some_and(|last| self.writers.has_appended_upto(volume, last))
                    || route.leased_writes().next().is_some_and(|first| Some(first) <= *leased)
            }
        }
    }
}
