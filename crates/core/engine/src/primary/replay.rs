//! Leased writes that were still on their way when the last primary was lost (R8).
//!
//! Their writers have been told that they succeeded, so each must either be made before anyone else
//! looks at its file, or never. This primary does not know what leases were out, but a write lease
//! is only ever held by the session that last changed the file, or by the next holder to its lock. So until
//! a session has said what it still has to send, and has sent it, those files wait for it. One that
//! says nothing for [`GRACE`] is waited for no longer, and whatever it turns out to have is refused.
//!
//! None of this is in the stream. Instead a backlog is taken only by the very next primary, since a
//! later one cannot know whether it has been passed over.

use std::time::Duration;

use emberfs_fs::Miss;
use emberfs_types::{InodeId, Journal, NodeId, SessionId, SharedArea};

use super::{Env, Primary, Session};
use crate::message::ReplayQueue;

/// Many round trips, yet short enough for a call to outlast a takeover and this too.
pub(super) const GRACE: Duration = Duration::from_millis(200);

/// What is known of a session's backlog.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Owed {
    Unknown,
    /// Unknown, and others have gone ahead without it.
    PassedOver,
    /// It is in once this many of the session's leased writes are.
    UpTo(u64),
}

impl Session {
    pub fn may_have_replay(&self) -> bool {
        match self.owed {
            Owed::Unknown => true,
            Owed::PassedOver => false,
            Owed::UpTo(count) => self.leased < count,
        }
    }
}

impl Primary {
    /// Takes a session's word on its backlog. Returns false if that can no longer be accepted.
    pub(super) fn accept_replay(&mut self, node: NodeId, replay: Option<ReplayQueue>) -> bool {
        let previous = self.history.iter().rev().nth(1).map(|&(epoch, _)| epoch);
        let session = self.sessions.get_mut(&node).expect("the caller found the session");
        match (session.owed, replay.filter(|replay| replay.upto > session.leased)) {
            (Owed::UpTo(_), _) => {}
            (_, None) => session.owed = Owed::UpTo(0),
            (Owed::Unknown, Some(ReplayQueue { since, upto })) if Some(since) == previous => {
                session.owed = Owed::UpTo(upto);
            }
            (_, Some(_)) => session.refused = true,
        }
        !session.refused
    }

    /// Whether a call must wait, because another session's backlog may hold writes to these files.
    pub(super) fn awaits_replay<J: Journal, S: SharedArea>(
        &mut self,
        inodes: &[InodeId],
        by: SessionId,
        env: &Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        for session in self.sessions.values_mut().filter(|it| it.id != by && !it.refused) {
            let is_open = session.may_have_replay();
            for &inode in inodes.iter().filter(|_| is_open) {
                if !self.next_holders.contains(&(inode, session.id))
                    && self.fs.inode(env.area, inode)?.is_none_or(|it| it.writer != session.id)
                {
                    continue;
                }
                if matches!(session.owed, Owed::UpTo(_)) || env.shared.now < self.promoted + GRACE {
                    return Ok(true);
                }
                session.owed = Owed::PassedOver;
            }
        }
        Ok(false)
    }
}
