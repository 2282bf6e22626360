//! Receives the primary's reports of [losses](crate::losses), and acknowledges them once the descriptors are marked.

use emberfs_types::{Handle, RecoveryTable};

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
            writers.owe_errors(self.volume, |inode, handle| {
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
}
