//! Unix time that never steps: the wall clock is read once, and `CLOCK_BOOTTIME` counts from there.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use emberfs_history::Nanos;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Clock {
    booted: Nanos,
}

impl Clock {
    /// The clock of the recorders that write to `dir`. One that starts again in the same boot goes
    /// on with it, whatever has been done to the wall clock since.
    pub fn kept_in(dir: &Path) -> Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let path = dir.join(format!("clock-{}", boot.trim()));
        if let Some(booted) = fs::read_to_string(&path).ok().and_then(|text| text.parse().ok()) {
            return Ok(Self { booted });
        }
        let booted = nanos(SystemTime::UNIX_EPOCH.elapsed()?) - since_boot();
        fs::write(path, booted.to_string())?;
        Ok(Self { booted })
    }

    pub fn now(self) -> Nanos {
        self.booted + since_boot()
    }

    pub fn until(self, time: Nanos) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.now()))
    }
}

pub fn nanos(duration: Duration) -> Nanos {
    duration.as_nanos() as Nanos
}

fn since_boot() -> Nanos {
    nanos(clock_gettime(ClockId::Boottime).try_into().expect("it is not negative"))
}
