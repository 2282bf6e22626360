//! Replays the leased writes that were still in flight when the previous primary was lost (R8).
//!
//! Those writes have already returned success, so each must either be applied before anyone else
//! accesses its file, or never. A new primary does not know which leases were granted. But a write
//! lease is only ever held by the session that last changed the file, or by the next holder of the
//! file's lock. So calls on such a file wait until that session has reported its *replay queue* and
//! has resent the writes in it. A session that reports nothing within [`REPLAY_WAIT`] is not waited for
//! any longer, and its writes are refused if they arrive later.
//!
//! None of this state is in the stream. So only the very next primary accepts a replay queue, since
//! a later one cannot know whether the queue has already been passed over. One that is known never to have
//! served does not count.

use std::time::Duration;

use emberfs_fs::Miss;
use emberfs_types::{InodeId, Journal, NodeId, SessionId, SharedArea};

use super::{Env, Primary, Session};
use crate::message::ReplayQueue;

/// Long enough for many round trips, and short enough that a call can wait through a takeover and
/// through this too.
pub(super) const REPLAY_WAIT: Duration = Duration::from_millis(200);

/// What the primary knows about a session's replay queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Owed {
    Unknown,
    /// The queue is unknown, and other calls have proceeded without it.
    PassedOver,
    /// The replay is complete once this many of the session's leased writes have been applied.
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
    /// Accepts a session's report of its replay queue. Returns false if it is too late to replay
    /// it.
    pub(super) fn accept_replay(&mut self, node: NodeId, replay: Option<ReplayQueue>) -> bool {
        let back = 1 + usize::from(self.unserved_epochs);
        let previous = self.history.iter().rev().nth(back).map(|&(epoch, _)| epoch);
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

    /// Whether a call must wait, because another session's replay queue may hold writes to these
    /// files.
    pub(super) fn awaits_replay<J: Journal, S: SharedArea>(
        &mut self,
        inodes: &[InodeId],
        by: SessionId,
        env: &Env<'_, J, S>,
    ) -> Result<bool, Miss> {
        for session in self.sessions.values_mut().filter(|it| it.id != by && !it.refused) {
            let is_open = session.may_have_replay();
            for &inode in inodes.iter().filter(|_| is_open) {
                if !self.locks.was_next_holder(inode, session.id)
                    && self.fs.inode(env.area, inode)?.is_none_or(|it| it.writer != session.id)
                {
                    continue;
                }
                if matches!(session.owed, Owed::UpTo(_))
                    || env.shared.now < self.promoted + REPLAY_WAIT
                {
                    return Ok(true);
                }
                session.owed = Owed::PassedOver;
            }
        }
        Ok(false)
    }
}
