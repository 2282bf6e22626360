//! Whether a volume's primary is reachable, as the replies to a route's renewals show.
//!
//! Two things follow from that. File leases are valid only until the time that the last reply allows
//! (R10). And a call's deadline counts from when the primary stopped answering (R11).

use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, Instant, LEASE_TERM, less_drift};

use super::session::{RENEW, RENEW_BUSY};

/// A primary's lease that has run down by this much has missed a heartbeat.
const ISOLATION: Duration = Duration::from_millis(150);

pub(super) struct Liveness {
    /// Until when the file leases are valid, and the primary counts as reachable.
    valid_until: Instant,
    /// When the latest renewal that has been answered was sent.
    heard: Instant,
    /// When the last renewal was sent, and since when the primary has answered none. A call's
    /// deadline counts from the start of the silence, since one system call may be several calls
    /// (R11).
    asked: Instant,
    silent_since: Option<Instant>,
    silence_ended: Instant,
    /// When the latest renewal was sent whose reply had a whole term.
    leased: Instant,
    /// Set while the primary stays silent after a call has timed out. Calls that may have queued
    /// behind that one then fail without waiting, so that their waits do not add up (R11). Other calls
    /// do so from this time on, which is later if a stall had shortened that call's deadline.
    unreachable: Option<Instant>,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            valid_until: Instant::default(),
            heard: Instant::default(),
            asked: now,
            silent_since: None,
            silence_ended: now,
            leased: Instant::default(),
            unreachable: None,
        }
    }

    pub const fn valid_until(&self) -> Instant {
        self.valid_until
    }

    pub const fn heard(&self) -> Instant {
        self.heard
    }

    pub const fn is_unreachable(&self) -> bool {
        self.unreachable.is_some()
    }

    /// Whether a call that arrives now must fail without waiting.
    pub fn refuses(&self, may_have_queued: bool, now: Instant) -> bool {
        self.unreachable.is_some_and(|from| may_have_queued || now >= from)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        self.silent_since.is_some_and(|since| now - since > RENEW)
    }

    /// Whether the primary has been silent at any time since a call `arrived`.
    pub fn was_silent_since(&self, arrived: Instant, now: Instant) -> bool {
        arrived < self.silence_ended || self.is_silent(now)
    }

    /// The deadline of a call that arrives now.
    pub fn deadline(&self, now: Instant) -> Instant {
        self.silent_since.unwrap_or(now).min(now) + CALL_DEADLINE
    }

    pub fn renewal_sent(&mut self, now: Instant) {
        self.asked = now;
        self.silent_since.get_or_insert(now);
    }

    /// The primary has renewed the session for `term`, counted from when the renewal was `sent`.
    pub fn renewed(&mut self, sent: Instant, term: Duration, stuck: Duration, now: Instant) {
        self.valid_until = self.valid_until.max(sent + less_drift(term));
        self.heard = self.heard.max(sent);
        self.unreachable.take_if(|_| now < self.valid_until);
        self.note_reply(sent, term, stuck);
    }

    /// The primary is alive, but has not committed the session yet.
    pub fn opening(&mut self, sent: Instant, term: Duration, stuck: Duration, now: Instant) {
        self.unreachable.take_if(|_| now < sent + less_drift(term));
        self.note_reply(sent, term, stuck);
    }

    /// A call has been answered. That shows only that the primary was alive when the call was `sent`.
    pub fn call_answered(&mut self, sent: Instant) {
        self.silent_since = self.silent_since.map(|since| since.min(sent));
    }

    /// A call has timed out, `early` if a stall had shortened its deadline. Returns true if that
    /// makes the primary newly unreachable.
    pub fn call_timed_out(&mut self, early: bool, now: Instant) -> bool {
        let is_down = now >= self.valid_until || self.is_silent(now);
        let from = if early { self.deadline(now) } else { now };
        let from = self.unreachable.map_or(from, |earlier| earlier.min(from));
        is_down && self.unreachable.replace(from).is_none()
    }

    pub fn expire_leases(&mut self) {
        self.valid_until = Instant::default();
    }

    pub fn reset(&mut self) {
        (self.unreachable, self.silent_since) = (None, None);
    }

    /// Notes the primary's reply to a renewal, with `term` left of its own lease. A primary that
    /// has lost its replicas, or is `stuck`, can commit nothing, so it counts as unreachable from
    /// then on.
    fn note_reply(&mut self, sent: Instant, term: Duration, stuck: Duration) {
        if self.is_silent(sent) {
            self.silence_ended = sent;
        }
        // A primary that was paused measures its term long after `sent`. Its lease cannot have begun to run
        // down much before the last renewal that had a whole term.
        let run_down = less_drift(LEASE_TERM).saturating_sub(term);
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
    let mut liveness = Liveness::new(at(10_000));
    liveness.renewal_sent(at(10_000));
    liveness.renewed(at(10_000), LEASE_TERM, Duration::ZERO, at(10_001));
    liveness.renewal_sent(at(10_250));
    liveness.renewed(at(10_250), Duration::from_millis(930), Duration::ZERO, at(12_070));
    assert!(liveness.deadline(at(12_200)) >= at(9_800) + CALL_DEADLINE);
}
