//! Receives the primary's reports of [losses](crate::losses), and acknowledges them once the descriptors are marked.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Epoch, Handle, InodeId, RecoveryTable, SessionId, Version};

use super::Route;
use crate::Shared;
use crate::fencing::Writers;
use crate::losses::{LossNews, LossNumber};
use crate::message::{CallReply, InSession};

impl Route {
    pub(super) fn handle_losses<L: RecoveryTable>(
        &self,
        LossNews { after, losses, missed }: LossNews,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let known = writers.known_losses(self.volume);
        if after <= known {
            let news: Vec<_> = losses.unknown_to(shared.config.node, known).collect();
            let was_away = news.iter().any(|loss| loss.number <= missed);
            writers.owe_errors(self.volume, None, |inode, handle| {
                (was_away && handle <= self.before_session) || news.iter().any(|it| it.names(inode))
            });
            if news.iter().any(|loss| loss.is_accepted()) {
                shared.note_fences(writers.fence_handles(self.volume, self.before_session));
            }
            writers.note_known_losses(self.volume, losses.last());
        }
        self.report_known_losses(writers, shared);
    }

    pub(super) fn report_known_losses<L: RecoveryTable>(
        &self,
        writers: &Writers<L>,
        shared: &mut Shared,
    ) {
        if shared.version >= Version::V3 {
            let upto = writers.known_losses(self.volume);
            let has_older_files = self.before_session > Handle::default();
            self.tell(InSession::KnowsLosses { upto, has_older_files }, shared);
        }
    }

    /// At version 2, a node that has a session has been told of every takeover that it missed.
    pub(super) fn note_presence<L: RecoveryTable>(
        &self,
        writers: &mut Writers<L>,
        shared: &Shared,
    ) {
        if shared.version < Version::V3 {
            writers.note_known_losses(self.volume, LossNumber::first_of(self.epoch));
        }
    }

    /// Takes version 2's word of the last takeover before this node got its session.
    pub(super) fn handle_takeover<L: RecoveryTable>(&self, epoch: Epoch, writers: &mut Writers<L>) {
        let takeover = LossNumber::first_of(epoch);
        if writers.known_losses(self.volume) < takeover {
            writers.owe_errors(self.volume, None, |_, _| true);
            writers.note_known_losses(self.volume, takeover);
        }
    }

    /// Takes version 2's word that files have lost their write leases.
    pub(super) fn handle_warning<L: RecoveryTable>(
        &self,
        losses: Vec<(InodeId, SessionId)>,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let mut by_holder = BTreeMap::<_, BTreeSet<_>>::new();
        for &(inode, holder) in &losses {
            by_holder.entry(holder).or_default().insert(inode);
        }
        for (holder, files) in by_holder {
            writers.owe_errors(self.volume, Some(holder), |inode, _| files.contains(&inode));
        }
        self.tell(InSession::Warned(losses), shared);
    }

    /// Takes the same from a primary of release 0.3, together with the failure of an fsync.
    pub(super) fn handle_lost_lease<L: RecoveryTable>(
        &mut self,
        reply: CallReply,
        holder: SessionId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        if let Some(call) = self.sent.get(&reply.request_id).map(|sent| &sent.pending.call) {
            writers.owe_errors(self.volume, Some(holder), |inode, _| inode == call.file.inode);
            writers.pay_owed_error(call);
            self.tell(InSession::LossNoted(call.file.inode, holder), shared);
        }
        self.handle_reply(reply, writers, shared);
    }
}
