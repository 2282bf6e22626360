//! Receives the primary's reports of [losses](crate::losses), and acknowledges them once the descriptors are marked.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Handle, InodeId, RecoveryTable, SessionId};

use super::Route;
use crate::Shared;
use crate::fencing::Writers;
use crate::losses::LossNews;
use crate::message::InSession;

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
        let upto = writers.known_losses(self.volume);
        let has_older_files = self.before_session > Handle::default();
        self.tell(InSession::KnowsLosses { upto, has_older_files }, shared);
    }

    /// Takes a [warning](crate::message::ToSession::Warning) that files have lost their write leases.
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
}
