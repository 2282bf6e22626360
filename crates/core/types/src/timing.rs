//! The time limits behind the leases and promise 5, all derived from the lease term.
//!
//! With the default term, they come in this order:
//!
//! | after | what happens |
//! | --- | --- |
//! | 2 s | The replicas of a silent primary begin their pre-vote. |
//! | 3 s | Its lease expires, and a replica takes over. |
//! | 4 s | If none has, all calls on the volume fail. |
//! | 4.25 s | A primary fails a call that it has parked. |
//! | 4.4 s | A system call times out, and a change is cancelled. |
//! | 4.6 s | A change whose outcome is still unknown fails, and its process is fenced. |
//! | 5 s | The calls that were queued behind it in the kernel have failed too. |
//!
//! The margins above the term are for round trips, flushes and the kernel's queues, which a shorter
//! term does not make quicker. Intervals at which something is merely repeated stay with their code.

use std::time::Duration;

/// The time limits of a cluster with some lease term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    term: Duration,
}

/// The limits for the default term, which is the [longest](crate::LeaseTerm). Calls always have these deadlines.
pub const TIMING: Timing = Timing::new(Duration::from_secs(3)).expect("the limits are in order");

/// See [`Timing::lease_term`].
pub const LEASE_TERM: Duration = TIMING.lease_term();

/// See [`Timing::call_deadline`].
pub const CALL_DEADLINE: Duration = TIMING.call_deadline();

/// See [`Timing::wait_max`].
pub const WAIT_MAX: Duration = TIMING.wait_max();

/// An answer that takes this long is late. Every request gets at least this long, whatever its system
/// call may have waited before.
pub const LATE: Duration = millis(250);

/// How often a node sends a heartbeat to each of its peers.
pub const HEARTBEAT_INTERVAL: Duration = millis(100);

/// How often a node renews a session in which no call is waiting.
pub const RENEWAL_INTERVAL: Duration = millis(250);

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn is_ascending(mut limits: &[Duration]) -> bool {
    while let [first, rest @ ..] = limits {
        if let [second, ..] = rest
            && first.as_nanos() >= second.as_nanos()
        {
            return false;
        }
        limits = rest;
    }
    true
}

impl Timing {
    /// The limits for a lease term, unless the term is too short for them to be in order.
    pub const fn new(term: Duration) -> Option<Self> {
        let it = Self { term };
        let pre_vote = term.saturating_sub(it.head_start());
        // A sound primary is never suspected, and a suspected one is replaced before calls fail.
        let elections = [
            HEARTBEAT_INTERVAL,
            it.peer_timeout(),
            pre_vote,
            it.outage_wait(),
            it.stuck_after(),
            term,
            it.takeover_max(),
            it.silence_max(),
            it.parked_max(),
        ];
        // Whoever is nearer to a call knows more of its outcome, and so gives up first.
        let calls = [it.parked_max(), it.call_deadline(), it.wait_max(), it.promised_wait()];
        let sessions = [RENEWAL_INTERVAL, it.search_after(), term, it.session_expiry()];
        let restarts = [term, it.stop_max(), it.wait_max().saturating_sub(LATE)];
        let is_in_order = is_ascending(&elections)
            && is_ascending(&calls)
            && is_ascending(&sessions)
            && is_ascending(&restarts);
        if is_in_order { Some(it) } else { None }
    }

    pub(crate) const fn of(term: crate::LeaseTerm) -> Self {
        Self { term: term.duration() }
    }

    const fn fraction(self, numerator: u32, denominator: u32) -> Duration {
        self.term.saturating_mul(numerator).checked_div(denominator).expect("it is not zero")
    }

    /// How long a lease promise binds the node that gave it.
    pub const fn lease_term(self) -> Duration {
        self.term
    }

    /// A node that has not answered for this long counts as down, on the connection in question.
    pub const fn peer_timeout(self) -> Duration {
        self.fraction(1, 5)
    }

    /// How long before its promise expires a copy starts its pre-vote.
    pub const fn head_start(self) -> Duration {
        self.fraction(1, 3)
    }

    /// After this long without a renewal, a route asks the volume's other copies who leads.
    pub const fn search_after(self) -> Duration {
        self.fraction(1, 3)
    }

    /// A wait this long is for somebody's lease to expire, even if the primary is reachable.
    pub const fn outage_wait(self) -> Duration {
        self.fraction(3, 4)
    }

    /// Commits that have not advanced for this long are stuck, and not merely slow.
    pub const fn stuck_after(self) -> Duration {
        self.fraction(5, 6)
    }

    /// A takeover that has not ended this long after the primary fell silent has met a second fault.
    pub const fn takeover_max(self) -> Duration {
        self.term.saturating_add(millis(800))
    }

    /// All calls on a volume fail once its primary has been silent for this long. That leaves a second for
    /// what they may have waited before, unseen, in the kernel of a busy machine.
    pub const fn silence_max(self) -> Duration {
        self.promised_wait().saturating_sub(millis(1000))
    }

    /// A session has expired this long after its node has stopped renewing it. One term is for a
    /// renewal that was still on its way.
    pub const fn session_expiry(self) -> Duration {
        self.fraction(2, 1)
    }

    /// How long calls wait for a daemon that is down. Sessions are handed on for as long, since no
    /// close can have been refused until then.
    pub const fn restart_grace(self) -> Duration {
        self.term
    }

    /// A stopping daemon ends this long after it first left a call for the next, at the latest.
    pub const fn stop_max(self) -> Duration {
        self.wait_max().saturating_sub(millis(400))
    }

    /// A primary fails a call that it has been unable to execute for this long.
    pub const fn parked_max(self) -> Duration {
        self.call_deadline().saturating_sub(millis(150))
    }

    /// A system call times out this long after it began, however many requests and faults it has met.
    pub const fn call_deadline(self) -> Duration {
        self.wait_max().saturating_sub(self.cancel_wait())
    }

    /// How long a change that has timed out waits to hear from its primary whether it was made.
    pub const fn cancel_wait(self) -> Duration {
        millis(200)
    }

    /// A system call is answered this long after it began, at the latest. The rest of the promised time
    /// is for failing the calls that are queued behind it in the kernel.
    pub const fn wait_max(self) -> Duration {
        self.promised_wait().saturating_sub(millis(400))
    }

    /// The limit of promise 5.
    pub const fn promised_wait(self) -> Duration {
        self.term.saturating_add(millis(2000))
    }
}

#[test]
fn the_default_term_promises_five_seconds_and_other_terms_keep_the_order_or_are_refused() {
    assert_eq!(TIMING.promised_wait(), Duration::from_secs(5));
    for (term, is_usable) in [(0, false), (500, false), (1000, true), (2000, true), (5000, true)] {
        assert_eq!(Timing::new(millis(term)).is_some(), is_usable, "a term of {term} ms");
    }
}
