//! Watches: a node subscribes to inodes at their volume's primary, and is told of their changes.
//!
//! A subscription is soft state. It is in no record, no reply waits for it, and the primary may forget it
//! at any time. The node then subscribes again, and reports a [rescan](emberfs_types::WatchEvent::Rescan).
//!
//! Invariants:
//! - An event leaves the primary only once its change is committed.
//! - Within one subscription, events arrive once each and in order. Each direction has one message under
//!   way at a time, which is repeated until it is acknowledged.
//! - Every change to a watched inode is followed by its event or by a rescan, unless it came through the
//!   watching node's own kernel, which reports it by itself. A kernel reports no call that has failed, so if
//!   such a change may have been made, every watch gets a rescan once it can no longer be made.

use std::time::Duration;

use emberfs_types::{Answer, InodeId, Instant, Kind, Op, PageCacheRole, Reply, WatchEvent};
use serde::{Deserialize, Serialize};

use crate::message::Attempt;

/// How long a message waits for its acknowledgement before it is sent again.
pub(crate) const RESEND: Duration = Duration::from_millis(200);

/// In an update that adds more watches, as after a takeover, a directory's age leaves out the writes to its files.
/// Those are known only roughly, and would make every rescan urgent. Each watch gets at least a routine one instead.
pub const FEW_WATCHES: usize = 32;

/// Whether a call gives a kernel a file that the library has opened. That kernel may know the file only by a
/// reserved name, and would raise its events there. So the primary must see the call, and no lease answers it.
pub(crate) fn is_upgrade(op: &Op, role: PageCacheRole, answer: &Answer) -> bool {
    matches!((op, role, answer), (Op::GetAttr, PageCacheRole::Cached, Ok(Reply::Found(_, file)))
        if file.kind == Kind::File)
}

/// From a watching node. It opens the subscription, keeps it alive, and acknowledges events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WatchRequest {
    /// The node's name for the subscription.
    pub attempt: Attempt,
    /// How many batches of events the node has had.
    pub heard: u64,
    pub sent: Instant,
    pub update: Option<WatchUpdate>,
}

/// A change to the set of watched inodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WatchUpdate {
    /// Updates are numbered from 1.
    pub number: u64,
    pub add: Vec<InodeId>,
    pub remove: Vec<InodeId>,
}

/// From the primary to a watching node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WatchResponse {
    pub attempt: Attempt,
    /// The primary's name for the subscription, which changes if it has forgotten the subscription.
    pub serial: u64,
    pub news: WatchNews,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum WatchNews {
    /// Acknowledges an update, with how long ago each added inode last changed, if it is in memory.
    Updated(u64, Vec<Option<Duration>>),
    /// A batch of events, with the number of batches before it.
    Events(u64, Vec<WatchEvent>),
    /// The node has had every event from before it sent this request.
    UpToDate(Instant),
}
