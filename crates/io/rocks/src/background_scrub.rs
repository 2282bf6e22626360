//! Reads everything over and over, slowly, to find damage before a client does.
//!
//! A pass reads every volume's rows and contents, and then the index as it is on the disk. Its rate grows
//! with the store, and its position outlasts a restart, so every pass ends in about [`PASS_TIME`] at most.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use emberfs_store::{Sweep, checksum};
use emberfs_types::StoreEvent;
use serde::{Deserialize, Serialize};

use crate::maintenance::{STEP, report};
use crate::service::Shared;
use crate::{Config, lock, verify};

/// The file with the [`Position`], beside the index.
const POSITION_FILE: &str = "scrub";

const PASS_TIME: Duration = Duration::from_hours(14 * 24);

/// How far a pass has come. It is only a hint, so it is never synced: without it, a pass begins again.
#[derive(Serialize, Deserialize)]
enum Position {
    Volumes(Sweep),
    /// The next key of the index.
    Index(Vec<u8>),
}

impl Default for Position {
    fn default() -> Self {
        Self::Volumes(Sweep::default())
    }
}

impl Position {
    fn load(path: &Path) -> Option<Self> {
        postcard::from_bytes(checksum::verify(&fs::read(path).ok()?)?).ok()
    }

    fn save(&self, path: &Path) {
        let bytes = checksum::prepend(&postcard::to_stdvec(self).expect("a vector grows"));
        if let Err(error) = fs::write(path, bytes) {
            tracing::debug!(%error, "cannot save the position of the scrub");
        }
    }

    /// Reads a little more. Returns how many bytes that was, and whether the pass has ended.
    fn step(&mut self, shared: &Shared) -> (usize, bool) {
        match self {
            Self::Volumes(sweep) => {
                let step = sweep.scrub(&shared.disk.uncached_snapshot(), STEP);
                lock(&shared.counters).scrubbed_bytes += step.bytes as u64;
                report(shared, &step);
                if step.ended {
                    *self = Self::Index(Vec::new());
                }
                (step.bytes, false)
            }
            Self::Index(next) => {
                let mut keys = std::mem::take(next)..vec![u8::MAX];
                let read = verify::step(shared.disk.index_path(), &mut keys)
                    .inspect_err(|&damage| shared.report(StoreEvent::Damaged(damage)));
                let has_ended = read.is_err() || keys.is_empty();
                *self = if has_ended { Self::default() } else { Self::Index(keys.start) };
                (read.unwrap_or(0), has_ended)
            }
        }
    }
}

/// Scrubs until the service stops.
pub fn run(shared: &Shared, config: &Config) {
    let path = shared.disk.index_path().with_file_name(POSITION_FILE);
    let mut position = Position::load(&path).unwrap_or_default();
    let (mut pause, mut saved) = (config.scrub_rest, Instant::now());
    while config.scrub_bytes_per_second > 0 && shared.sleep(pause) {
        let (bytes, has_ended) = position.step(shared);
        let counters = *lock(&shared.counters);
        let rate = rate(config, counters.content_bytes + counters.index_bytes);
        pause = Duration::from_secs_f64(bytes as f64 / rate as f64);
        if has_ended {
            pause += config.scrub_rest;
        }
        if saved.elapsed() >= config.scrub_save_interval {
            position.save(&path);
            saved = Instant::now();
        }
    }
}

/// Bytes a second, for a store of so many bytes.
fn rate(config: &Config, stored: u64) -> u64 {
    config.scrub_bytes_per_second.max(stored / PASS_TIME.as_secs())
}

#[test]
fn a_large_store_is_scrubbed_faster_than_a_small_one() {
    let config = Config::default();
    assert_eq!(rate(&config, 1 << 30), config.scrub_bytes_per_second);
    assert_eq!((10 << 40) / rate(&config, 10 << 40) / 86_400, 14);
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("background-scrub").postcard::<Position>("position").check();
}
