//! Counts the calls that a primary executes, for metrics and for `emberfs rebalance`.

use std::time::Duration;

use emberfs_types::{Answer, Instant, Op, Reply};

use crate::status::Traffic;

/// The recent rate is taken over one to two times this span.
const SPAN: Duration = Duration::from_mins(5);

pub(super) struct Meter {
    total: Traffic,
    /// Two earlier counts of the calls, the older first.
    marks: [(Instant, u64); 2],
    mark_at: Instant,
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self { total: Traffic::default(), marks: [(now, 0); 2], mark_at: now + SPAN }
    }

    pub fn count(&mut self, now: Instant, op: &Op, answer: &Answer) {
        if now >= self.mark_at {
            (self.marks, self.mark_at) = ([self.marks[1], (now, self.total.calls)], now + SPAN);
        }
        self.total.calls += 1;
        match (op, answer) {
            (Op::Sync, _) => self.total.fsyncs += 1,
            (Op::Write(write), Ok(_)) => {
                self.total.fsyncs += u64::from(write.sync);
                self.total.written_bytes += write.data.len() as u64;
            }
            (Op::Read { .. }, Ok(Reply::Data(data))) => self.total.read_bytes += data.len() as u64,
            _ => {}
        }
    }

    pub fn read(&self, now: Instant) -> Traffic {
        let (since, before) = self.marks[0];
        let (calls, span) = (self.total.calls - before, now - since);
        let recent_calls_per_second = (span >= SPAN).then(|| calls / span.as_secs());
        Traffic { recent_calls_per_second, ..self.total }
    }
}

impl super::Primary {
    pub fn traffic(&self, now: Instant) -> Traffic {
        self.meter.read(now)
    }
}

#[test]
fn the_recent_rate_needs_a_whole_span_and_forgets_an_old_burst() {
    let at = |seconds| Instant(0) + Duration::from_secs(seconds);
    let mut meter = Meter::new(at(0));
    let mut call = |second, times| {
        (0..times).for_each(|_| meter.count(at(second), &Op::Sync, &Ok(Reply::Done)));
        meter.read(at(second + 1))
    };
    assert_eq!(call(0, 9000).recent_calls_per_second, None);
    let last = (1..=2 * SPAN.as_secs()).map(|second| call(second, 10)).last().unwrap();
    assert_eq!((last.recent_calls_per_second, last.fsyncs), (Some(10), 15_000));
}
