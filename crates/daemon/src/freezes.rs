//! Tells a freeze of the daemon alone from a pause of its whole machine.
//!
//! Programs wait through a freeze, so it counts against their calls' deadlines (R11). A pause stops them too,
//! and does not count. To the daemon both are a gap between two turns. So while it may be frozen, its
//! supervisor keeps a file in the runtime directory that says over what time the supervisor has run.

use std::fs;
use std::path::Path;
use std::time::Duration;

use emberfs_types::{Instant, LATE};

const RECORD: &str = "supervisor-ran";

/// A supervisor that has not looked at its daemon for this long was not running either.
const GAP_MAX: Duration = Duration::from_millis(700);

/// The time for which the supervisor has run without a gap.
#[derive(Default)]
pub struct Uptime {
    since: Instant,
    until: Instant,
}

impl Uptime {
    /// Notes that the supervisor runs `now`. Its daemon has run at `daemon_ran` or later.
    pub fn extend(&mut self, runtime_dir: &Path, daemon_ran: Instant, now: Instant) {
        if now - std::mem::replace(&mut self.until, now) > GAP_MAX {
            self.since = now;
        }
        if now - daemon_ran > LATE {
            let (path, began) = (runtime_dir.join(RECORD), self.since.max(daemon_ran));
            let new = path.with_extension("new");
            // Without the record, a freeze is taken for a pause.
            _ = fs::write(&new, format!("{} {}", began.0, now.0))
                .and_then(|()| fs::rename(new, path));
        }
    }
}

/// The earliest time at which a freeze that ends `now` can have begun. `None` if the machine was paused.
pub fn began(runtime_dir: &Path, now: Instant) -> Option<Instant> {
    let record = fs::read_to_string(runtime_dir.join(RECORD)).ok()?;
    let mut times = record.split(' ').map(|nanos| nanos.parse().ok().map(Instant));
    let (began, seen) = (times.next()??, times.next()??);
    (now - seen <= GAP_MAX).then_some(began)
}

#[test]
fn a_gap_is_a_freeze_only_for_as_long_as_the_supervisor_ran_in_it() {
    let (dir, mut uptime) = (tempfile::tempdir().unwrap(), Uptime::default());
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    for millis in (9000..=12_000).step_by(200) {
        uptime.extend(dir.path(), at(millis.min(10_000)), at(millis));
    }
    assert_eq!(began(dir.path(), at(12_100)), Some(at(10_000)));
    // The machine is paused, and either of the two may wake first.
    assert_eq!(began(dir.path(), at(15_000)), None);
    uptime.extend(dir.path(), at(12_100), at(15_000));
    assert_eq!(began(dir.path(), at(15_000)), Some(at(15_000)));
}
