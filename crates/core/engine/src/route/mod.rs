//! A route is a node's client for one volume. It carries the calls of local processes to the
//! volume's primary, which may be on this node or on another.
//!
//! A call is *queued* until the route has a session that the current primary has confirmed. It is
//! then *sent*, and resent to each new primary until it is answered. The caller's fences are
//! checked whenever the call leaves the queue, so no call is applied after a loss that was
//! discovered while it waited.
//!
//! A call that passes its deadline fails (R11). If it was a change, nobody knows whether it was
//! applied. So the route ends its session, and the next session makes the primary reject anything
//! left from the old one.

mod barriers;
mod cache;
mod callbacks;
mod calls;
mod leases;
mod session;
mod unanswered;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use emberfs_types::{Answer, Call, CallId, Epoch, InodeId, Instant, NodeId, Role, VolumeId};

use crate::message::{Body, CallRequest, Dedup, InSession, ReplayQueue, Request, RequestId, SLOTS};
use crate::stalls::Stall;
use crate::writers::Slot;
use crate::{Shared, VolumeUse};
use barriers::Barriers;
use cache::Cache;
use session::{Search, Session};

/// A call that has not been answered.
#[derive(Debug)]
struct Pending {
    /// `None` for an unlock that the route makes itself.
    id: Option<CallId>,
    call: Call,
    role: Role,
    arrived: Instant,
    deadline: Instant,
    /// An earlier delay that the same system call may already have waited through.
    behind: Option<Stall>,
    /// The call had to be resent before it was answered.
    was_lost: bool,
    /// The call was waiting for a lock, and a signal has turned it into one last attempt.
    interrupted: bool,
    /// The call has raced with another event, in one of three ways. It is an unlock, and its
    /// owner's blocking lock request was granted meanwhile. Or it is a blocking lock request, and
    /// its file was closed. Or it creates a lock file or writes, and its process has exited.
    crossed: bool,
}

/// A call that the primary may have seen.
#[derive(Debug)]
struct Sent {
    pending: Pending,
    dedup: Dedup,
    after: u64,
    allow_unstable: bool,
    has_callback: bool,
    at: Instant,
    /// Recovery table slots for an unstable change, and for the lock that it may take.
    unconfirmed: Option<Slot>,
    lock: Option<Slot>,
}

/// The session's slots in the primary's reply cache. Slots are reused, so a route that makes few
/// changes occupies few.
#[derive(Default)]
struct Slots {
    ever_used: u16,
    free: Vec<u16>,
}

impl Slots {
    fn is_full(&self) -> bool {
        self.free.is_empty() && self.ever_used == SLOTS
    }

    fn take(&mut self) -> u16 {
        assert!(!self.is_full(), "a change is sent only when there is a slot for it");
        self.free.pop().unwrap_or_else(|| {
            self.ever_used += 1;
            self.ever_used - 1
        })
    }
}

/// This node's client for one volume.
pub(crate) struct Route {
    volume: VolumeId,
    primary: Option<NodeId>,
    epoch: Epoch,
    session: Session,
    /// Until when the file leases are valid, and the primary counts as reachable.
    valid_until: Instant,
    /// When the latest renewal that has been answered was sent.
    heard: Instant,
    renew_at: Instant,
    /// Since when the route has waited for the current step of opening the session.
    asking_since: Instant,
    search: Option<Search>,
    used: Instant,
    /// When the last renewal was sent, and since when the primary has answered none. A call's
    /// deadline counts from the start of the silence, since one system call may be several calls
    /// (R11).
    asked: Instant,
    silent_since: Option<Instant>,
    silence_ended: Instant,
    /// A call has timed out and the primary is still silent, so others fail without waiting. The
    /// kernel queues callers behind its own locks, and their waits must not add up (R11).
    unreachable: bool,
    /// The epoch whose logged writes are accepted, and until when.
    accepts_logged: Option<(Epoch, Instant)>,

    queued: VecDeque<Pending>,
    sent: BTreeMap<RequestId, Sent>,
    next_request_id: RequestId,
    slots: Slots,
    barriers: Barriers,
    /// Answers that are withheld to throttle their callers.
    paused: BTreeMap<(Instant, CallId), Answer>,

    cache: Cache,
    /// The files that the kernel may have cached: those that are open, or were closed since the
    /// last renewal.
    callbacks: BTreeSet<InodeId>,
    /// Until when a primary waits for this node to acknowledge invalidations, even across a
    /// handover.
    callbacks_until: Instant,
    /// The files with callbacks that another writer has changed.
    disturbed: BTreeSet<InodeId>,
    /// Leased writes not yet committed, each with when it was last sent, and their total size.
    leased: VecDeque<(CallRequest, Instant)>,
    leased_bytes: usize,
    /// The last few leased writes, which are deferred and have not been sent yet.
    deferred: Vec<CallRequest>,
    /// How many leased writes this session has made.
    leased_count: u64,
    /// The leased writes that were made under an earlier primary's leases.
    replay: Option<ReplayQueue>,
    /// The primary's question about open orphans. The reply waits for the creates before this
    /// request id.
    orphans: Option<(u64, Vec<InodeId>, RequestId)>,
}

impl Route {
    pub fn new(volume: VolumeId, now: Instant, first_request_id: RequestId) -> Self {
        Self {
            volume,
            primary: None,
            epoch: Epoch::default(),
            session: Session::Closed,
            valid_until: Instant::default(),
            heard: Instant::default(),
            renew_at: now,
            asking_since: now,
            search: None,
            used: now,
            asked: now,
            silent_since: None,
            silence_ended: now,
            unreachable: false,
            accepts_logged: None,
            queued: VecDeque::new(),
            sent: BTreeMap::new(),
            next_request_id: first_request_id,
            slots: Slots::default(),
            barriers: Barriers::default(),
            paused: BTreeMap::new(),
            cache: Cache::default(),
            callbacks: BTreeSet::new(),
            callbacks_until: Instant::default(),
            disturbed: BTreeSet::new(),
            leased: VecDeque::new(),
            leased_bytes: 0,
            deferred: Vec::new(),
            leased_count: 0,
            replay: None,
            orphans: None,
        }
    }

    /// The epoch under which processes may log writes, if this node is ready to take them.
    pub fn permit(&self) -> Option<Epoch> {
        (self.is_ready() && self.is_leading()).then_some(self.epoch)
    }

    pub fn status(&self) -> VolumeUse {
        VolumeUse {
            volume: self.volume,
            primary: self.primary,
            epoch: self.epoch,
            unreachable: self.unreachable,
            waiting: self.queued.len() + self.sent.len(),
            leases: self.cache.len(),
        }
    }

    /// Whether any call is queued or has been sent.
    pub fn has_calls(&self) -> bool {
        !self.queued.is_empty() || !self.sent.is_empty()
    }

    /// Whether the session was closed for lack of use, and nothing else depends on this route.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.renew_at == Instant::NEVER
            && !self.has_calls()
            && self.paused.is_empty()
            && self.callbacks.is_empty()
            && self.accepts_logged.is_none_or(|(_, until)| until < now)
    }

    pub const fn next_request_id(&self) -> RequestId {
        self.next_request_id
    }

    fn is_leading(&self) -> bool {
        self.accepts_logged == Some((self.epoch, Instant::NEVER))
    }

    fn request(&self, request: Request, shared: &mut Shared) {
        if let Some(primary) = self.primary {
            shared.send(primary, self.volume, self.epoch, Body::Request(request));
        }
    }

    fn tell(&self, request: InSession, shared: &mut Shared) {
        if let Some(session) = self.session.id() {
            self.request(Request::In(session, request), shared);
        }
    }
}
