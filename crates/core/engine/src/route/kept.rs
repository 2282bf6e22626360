//! Hands a session that holds locks from a daemon that stops in good order to the next one.
//!
//! The primary sees only a pause in the renewals. If the session has expired meanwhile, the next daemon
//! is told so, and fences the holders as any daemon would. A session is handed on only if no call
//! that is under way could change its locks, if it has returned its file leases, and if no change in another volume
//! may rely on a lock. The next daemon sends no call until the primary has dropped the unanswered ones.
//! So it need not know of anything but the locks.

use emberfs_types::{Arrival, Call, Caller, Epoch, FileId, Lock, LockMode, Op, RecoveryTable};

use super::barriers::is_change;
use super::leased_writes::LeasedWrites;
use super::session::Session;
use super::{Pending, Route};
use crate::callers::{ChangeNumber, Reliant, Taken};
use crate::fencing::{KeptLock, KeptLockFile, KeptSession, Slot, Writers};
use crate::message::{InSession, RequestId};
use crate::{Config, Shared};

/// A kept session that no primary has confirmed yet.
pub(super) struct Resumption {
    first_request: RequestId,
    /// The epoch whose primary has dropped the earlier requests.
    dropped_in: Option<Epoch>,
}

impl Pending {
    /// Whether the next daemon can go on with the locks, without knowing this call's outcome.
    fn may_be_left(&self, config: &Config) -> bool {
        let Call { op, file, arrival, .. } = &self.call;
        self.id.is_some()
            && !matches!(arrival, Arrival::Logged(_))
            && !matches!(op, Op::Lock { .. })
            && !config.makes_lock_file(op)
            && config.lock_files_ended_by(file.inode, op).next().is_none()
    }
}

impl Route {
    /// This daemon's first request, while the primary may still execute an earlier daemon's.
    pub(super) fn awaited_drop(&self) -> Option<RequestId> {
        let resumption = self.resumption.as_ref()?;
        (resumption.dropped_in != Some(self.epoch)).then_some(resumption.first_request)
    }

    pub(super) fn ask_for_drop(&self, shared: &mut Shared) {
        if let Some(first) = self.awaited_drop() {
            self.tell(InSession::DropBefore(first), shared);
        }
    }

    pub(super) fn handle_dropped(&mut self, first: RequestId) {
        if let Some(it) = self.resumption.as_mut().filter(|it| it.first_request == first) {
            it.dropped_in = Some(self.epoch);
        }
    }

    /// Whether a change whose outcome is open may rely on a lock in another volume. The next daemon would not
    /// know to hold that lock's release back.
    pub fn has_change_under_lock<L: RecoveryTable>(
        &self,
        writers: &Writers<L>,
        shared: &Shared,
    ) -> bool {
        let may_have_lock = |caller| {
            let change = Reliant { is_change: true, ..Reliant::reader(caller, self.volume) };
            shared.callers.guard(&change).is_some()
        };
        let mut changes = self.pending().filter(|it| is_change(&it.call.op));
        !self.in_doubt.is_empty()
            || writers.oldest_appended(self.volume).is_some()
            || self.doubted_tags.iter().any(|&tag| shared.callers.is_doubted(tag))
            || self.sent.values().any(|it| it.guard.is_some() && it.pending.call.op.mutates())
            || self.leased.iter().any(|it| may_have_lock(&it.caller))
            || changes.any(|it| it.is_abandoned(shared) || may_have_lock(&it.call.caller))
    }

    /// The session, if it holds locks and can be handed on. The route must not be used afterwards.
    pub fn kept_session<L: RecoveryTable>(
        &self,
        writers: &Writers<L>,
        shared: &Shared,
    ) -> Option<KeptSession> {
        // A new primary need not have confirmed it yet, since the next daemon begins by asking for that.
        let id = self.session.id()?;
        let may_leave_calls = self.pending().all(|it| it.may_be_left(&shared.config));
        (may_leave_calls && self.leased.is_empty() && self.cache.len() == 0).then_some(())?;
        let mut locks = writers.locks_to_keep(self.volume)?;
        let lock_files = writers.lock_files_to_keep(self.volume)?;
        // One that another local process has overridden is not its holder's any more.
        let is_held = |it: &KeptLockFile| {
            self.holdings.lock_file(it.dir, &it.name).is_some_and(|held| held.taker == it.holder)
        };
        (locks.len() + lock_files.len() > 0 && lock_files.iter().all(is_held)).then_some(())?;
        for lock in &mut locks {
            lock.ranges = self.holdings.ranges(lock.inode, lock.owner)?.to_vec();
        }
        let (next_request_id, leased_writes) = (self.next_request_id, self.leased.count());
        Some(KeptSession {
            volume: self.volume,
            id,
            next_request_id,
            leased_writes,
            locks,
            lock_files,
        })
    }

    /// Goes on with an earlier daemon's session. `slots` hold the entries of its locks and then of its
    /// lock files, in their order.
    pub fn resume<L: RecoveryTable>(
        &mut self,
        kept: KeptSession,
        slots: Vec<(Slot, Taken)>,
        since: ChangeNumber,
        writers: &mut Writers<L>,
    ) {
        self.session = Session::Unconfirmed(kept.id);
        self.next_request_id = kept.next_request_id;
        self.resumption =
            Some(Resumption { first_request: kept.next_request_id, dropped_in: None });
        self.leased = LeasedWrites::after(kept.leased_writes);
        // The primary still has the callbacks, so it will not report again what it told the last daemon.
        self.callbacks.assume_foreign_changes();
        let call_on = |inode, process, handle| {
            let (caller, file) =
                (Caller { process, ..Caller::default() }, FileId { volume: kept.volume, inode });
            Call { caller, file, handle, op: Op::GetAttr, arrival: Arrival::Waiting }
        };
        let mut slots = slots.into_iter();
        for (KeptLock { inode, owner, taker, handle, is_own, ranges, thread }, slot) in
            kept.locks.into_iter().zip(&mut slots)
        {
            let mut call = call_on(inode, taker, Some(handle));
            call.caller.task = thread.unwrap_or_default();
            writers.track_lock(slot, &call, owner, is_own);
            for (start, end) in ranges {
                let lock = Lock { owner, mode: LockMode::Exclusive, start, end, pid: taker.pid };
                self.holdings.locked(&call, lock, None, since);
            }
        }
        for (KeptLockFile { dir, name, file, holder }, slot) in
            kept.lock_files.into_iter().zip(slots)
        {
            let call = call_on(dir, holder, None);
            writers.track_lock_file(slot, &call, &name, FileId { inode: file, ..call.file });
            self.holdings.made_lock_file(&call, &name, file, since);
        }
    }

    /// Undoes [`Self::resume`], if that was called.
    pub fn end_kept_session<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        if self.session.id().is_some() {
            self.end_session(writers, shared);
        }
    }
}

#[test]
fn a_kept_lock_keeps_its_entry_in_the_recovery_table() {
    use emberfs_types::{Handle, Instant, LockOwner, PageCacheRole, SessionId, ShardId};

    use crate::callers::Callers;
    use crate::fencing::FreeSlots;

    let recover = |table, offered: &[KeptSession]| {
        let free = FreeSlots::of(&table);
        Writers::recover_keeping(
            table,
            ShardId::FIRST,
            free,
            Callers::new(std::sync::Arc::new(crate::Unrelated)),
            offered,
            Instant::default(),
        )
        .unwrap()
    };
    let (mut writers, _) = recover(emberfs_journal::MemoryRecoveryTable::new(64), &[]);
    let (file, handle, caller) = (FileId::from_number(2), Handle(1), Caller::default());
    let slot = writers.reserve().unwrap();
    writers.opened_by(slot, None, caller.process, handle, file);
    let call =
        Call { caller, file, handle: Some(handle), op: Op::GetAttr, arrival: Arrival::Waiting };
    let slot = writers.reserve().unwrap();
    writers.locked(slot, &call, LockOwner::Range(1), PageCacheRole::Bypassed);
    let (volume, locks) = (file.volume, writers.locks_to_keep(file.volume).unwrap());
    let id = SessionId::default();
    let offered = KeptSession {
        volume,
        id,
        next_request_id: 1,
        leased_writes: 0,
        locks,
        lock_files: Vec::new(),
    };

    let entries = |table: &dyn RecoveryTable| (0..64).map(|it| table.get(it)).collect::<Vec<_>>();
    let table = writers.into_recovery_table();
    let before = entries(&table);
    let (mut writers, mut kept) = recover(table, &[offered]);
    let (session, slots) = kept.pop().unwrap();
    let since = crate::callers::PendingChanges::default().next();
    Route::new(volume, Instant(0), 1).resume(session, slots, since, &mut writers);
    assert!(writers.may_hold_lock(file, LockOwner::Range(1)));
    assert_eq!(entries(&writers.into_recovery_table()), before);
}

#[test]
fn golden() {
    type File = (emberfs_types::Instant, Vec<KeptSession>);
    emberfs_golden::Golden::new("kept-sessions").postcard::<File>("sessions").check();
}
