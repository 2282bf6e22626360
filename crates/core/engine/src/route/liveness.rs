//! Whether a volume's primary is reachable, as the replies to a route's renewals show.
//!
//! Two things follow from that. File leases are valid only until the time that the last reply allows
//! (R10). And all calls fail once the primary has been silent for too long (R11).

use std::time::Duration;

use emberfs_types::{Instant, LeaseTerm, TIMING, less_drift};

use super::session::{RENEW, RENEW_BUSY};

/// A primary's lease that has run down by this much has missed a heartbeat.
const ISOLATION: Duration = Duration::from_millis(150);

pub(super) struct Liveness {
    /// Until when the file leases are valid, and the primary counts as reachable.
    valid_until: Instant,
    /// When the latest renewal that has been answered was sent.
    heard: Instant,
    /// When this node woke from a pause in which its session may have expired.
    woke: Instant,
    /// When the last renewal was sent, and since when the primary has answered none.
    asked: Instant,
    silent_since: Option<Instant>,
    silence_ended: Instant,
    /// When the latest renewal was sent whose reply had a whole term.
    leased: Instant,
    /// The primary's term, as of its last reply.
    lease_term: LeaseTerm,
    /// Set while the primary stays silent after a call has timed out.
    is_unreachable: bool,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            valid_until: Instant::default(),
            heard: Instant::default(),
            woke: Instant::default(),
            asked: now,
            silent_since: None,
            silence_ended: now,
            leased: Instant::default(),
            lease_term: LeaseTerm::LONGEST,
            is_unreachable: false,
        }
    }

    pub const fn valid_until(&self) -> Instant {
        self.valid_until
    }

    pub const fn lease_term(&self) -> LeaseTerm {
        self.lease_term
    }

    pub const fn heard(&self) -> Instant {
        self.heard
    }

    pub const fn silence_ended(&self) -> Instant {
        self.silence_ended
    }

    pub const fn is_unreachable(&self) -> bool {
        self.is_unreachable
    }

    /// Whether a call that arrives now must fail without waiting. A primary that can commit nothing may
    /// still answer a call that is no change.
    pub fn refuses(&self, is_change: bool, now: Instant) -> bool {
        now >= self.cutoff() && (is_change || now >= self.valid_until)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.silent_since.is_some_and(|since| now - since > RENEW)
    }

    /// As [`Self::is_silent`], but the time for which no renewal has been waiting does not count.
    pub fn has_proved_silent(&self, now: Instant) -> bool {
        self.is_silent(if self.heard < self.asked { now } else { self.asked })
    }

    pub fn expects_takeover(&self, now: Instant) -> bool {
        self.is_silent(now) && self.silent_since.is_some_and(|it| now - it < TIMING.takeover_max())
    }

    /// Whether the primary has been silent at any time since a call `arrived`.
    pub fn was_silent_since(&self, arrived: Instant, now: Instant) -> bool {
        arrived < self.silence_ended || self.is_silent(now)
    }

    /// When every call times out, if the primary stays silent.
    pub fn cutoff(&self) -> Instant {
        self.silent_since.map_or(Instant::NEVER, |since| since + TIMING.silence_max())
    }

    pub fn renewal_sent(&mut self, now: Instant) {
        self.asked = now;
        self.silent_since.get_or_insert(now);
    }

    /// The primary has renewed the session for `term`, counted from when the renewal was `sent`.
    pub fn renewed(
        &mut self,
        sent: Instant,
        term: Duration,
        whole: LeaseTerm,
        stuck: Duration,
        now: Instant,
    ) {
        self.valid_until = self.valid_until.max(sent + less_drift(term));
        self.heard = self.heard.max(sent);
        self.is_unreachable &= now >= self.valid_until;
        self.note_reply(sent, term, whole, stuck);
    }

    /// The primary is alive, but has not committed the session yet.
    pub fn opening(
        &mut self,
        sent: Instant,
        term: Duration,
        whole: LeaseTerm,
        stuck: Duration,
        now: Instant,
    ) {
        self.is_unreachable &= now >= sent + less_drift(term);
        self.note_reply(sent, term, whole, stuck);
    }

    /// A call has timed out. Returns true if that makes the primary newly unreachable.
    pub fn call_timed_out(&mut self, now: Instant) -> bool {
        let is_down = now >= self.valid_until || self.is_silent(now);
        is_down && !std::mem::replace(&mut self.is_unreachable, true)
    }

    pub fn expire_leases(&mut self) {
        self.valid_until = Instant::default();
    }

    pub fn handle_pause(&mut self, now: Instant) {
        self.reset();
        // A node that is paused again and again must not wait for ever.
        if now + RENEW >= self.valid_until && !self.may_have_overslept() {
            self.woke = now;
        }
    }

    /// Whether the primary has yet to say that the session has outlived a pause. A change that was sent in an
    /// expired session would have an unknown outcome, and so fence its process.
    pub fn may_have_overslept(&self) -> bool {
        self.heard < self.woke
    }

    pub fn reset(&mut self) {
        (self.is_unreachable, self.silent_since) = (false, None);
    }

    /// Notes the primary's reply to a renewal, with `term` left of its `whole` lease. A primary that
    /// has lost its replicas, or is `stuck`, can commit nothing, so it counts as unreachable from
    /// then on.
    fn note_reply(&mut self, sent: Instant, term: Duration, whole: LeaseTerm, stuck: Duration) {
        self.lease_term = whole;
        if self.is_silent(sent) {
            self.silence_ended = sent;
        }
        // A primary that was paused measures its term long after `sent`. Its lease cannot have begun to run
        // down much before the last renewal that had a whole term.
        let run_down = less_drift(whole.duration()).saturating_sub(term);
        if run_down <= ISOLATION {
            self.leased = self.leased.max(sent);
        }
        let isolated = run_down.min((sent - self.leased) + ISOLATION + RENEW_BUSY).max(stuck);
        self.silent_since = if isolated > ISOLATION {
            Some(Instant(sent.0.saturating_sub(isolated.as_nanos() as u64)) + RENEW_BUSY)
        } else {
            self.silent_since.filter(|_| sent < self.asked).map(|it| it.max(sent + RENEW_BUSY))
        };
    }
}

#[test]
fn a_paused_primarys_late_reply_does_not_count_its_pause_twice() {
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    let (mut liveness, whole) = (Liveness::new(at(10_000)), LeaseTerm::LONGEST);
    liveness.renewal_sent(at(10_000));
    liveness.renewed(at(10_000), whole.duration(), whole, Duration::ZERO, at(10_001));
    liveness.renewal_sent(at(10_250));
    liveness.renewed(at(10_250), Duration::from_millis(930), whole, Duration::ZERO, at(12_070));
    assert!(liveness.cutoff() >= at(9_800) + TIMING.silence_max());
}

/// Y23. A link that heals delivers the oldest replies first.
#[test]
#[should_panic(expected = "calls still fail at once")]
fn known_bug_a_call_waits_while_the_replies_that_a_cut_held_back_are_arriving() {
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    let (mut liveness, whole) = (Liveness::new(at(10_000)), LeaseTerm::LONGEST);
    (10_000..15_000).step_by(100).for_each(|millis| liveness.renewal_sent(at(millis)));
    liveness.renewed(at(10_000), whole.duration(), whole, Duration::ZERO, at(15_000));
    assert!(!liveness.refuses(false, at(15_000)), "calls still fail at once");
}
