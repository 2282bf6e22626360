//! Counts every [`EioCause`] that is reported, and rate-limits the log lines.
//!
//! Reports are `tracing` events, so the pure engine and every thread can make them without sharing
//! state.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use emberfs_types::EioCause;
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::Layer;
use tracing_subscriber::layer::Context;

/// Each cause is logged at most once in this time.
const INTERVAL: Duration = Duration::from_secs(1);

/// For the whole process, as the log is: how often each cause was reported, and when it was last logged.
static REPORTS: Mutex<BTreeMap<EioCause, (u64, Option<Instant>)>> = Mutex::new(BTreeMap::new());

fn reports() -> MutexGuard<'static, BTreeMap<EioCause, (u64, Option<Instant>)>> {
    REPORTS.lock().expect("nothing panics while it counts")
}

/// How many calls have failed for each cause, since this process started.
pub fn counts() -> BTreeMap<EioCause, u64> {
    let reports = reports();
    EioCause::ALL.iter().map(|cause| (*cause, reports.get(cause).map_or(0, |it| it.0))).collect()
}

/// The layer of the log that does the counting and the limiting.
pub struct EioLog;

impl<S: Subscriber> Layer<S> for EioLog {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let mut found = FindCause(None);
        if event.metadata().target() == EioCause::LOG_TARGET {
            event.record(&mut found);
        }
        let Some(cause) = found.0 else { return true };
        let mut reports = reports();
        let (count, logged) = reports.entry(cause).or_default();
        *count += 1;
        let is_due = logged.is_none_or(|at| at.elapsed() >= INTERVAL);
        if is_due {
            *logged = Some(Instant::now());
        }
        is_due
    }
}

struct FindCause(Option<EioCause>);

impl Visit for FindCause {
    fn record_str(&mut self, field: &Field, value: &str) {
        if field.name() == "cause" {
            self.0 = EioCause::ALL.iter().copied().find(|cause| cause.label() == value);
        }
    }

    fn record_debug(&mut self, _: &Field, _: &dyn Debug) {}
}
