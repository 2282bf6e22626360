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

use crate::maintenance::report;
use crate::service::Shared;
use crate::{Config, lock, verify};

/// The file with the [`Position`], beside the index.
const POSITION_FILE: &str = "scrub";

const PASS_TIME: Duration = Duration::from_hours(14 * 24);

/// How much is read at a time. Each blob is a request to the disk, and a commit should meet few of them.
const STEP: usize = 16 << 10;

/// A store is *busy* if it has digested faster than the scrub reads, over the last period. The scrub
/// then goes at `1 / BUSY_SHARE` of its rate, or as fast as [`PASS_TIME`] requires.
const BUSY_PERIOD: Duration = Duration::from_secs(1);
const BUSY_SHARE: u64 = 8;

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
                let bytes = read.unwrap_or_default();
                // A step that keeps failing must not stop the scrub of the contents.
                let has_ended = bytes.is_none() || keys.is_empty();
                *self = if has_ended { Self::default() } else { Self::Index(keys.start) };
                (bytes.unwrap_or(0), has_ended)
            }
        }
    }
}

/// Scrubs until the service stops.
pub fn run(shared: &Shared, config: &Config) {
    let path = shared.disk.index_path().with_file_name(POSITION_FILE);
    let mut position = Position::load(&path).unwrap_or_default();
    let (mut pause, mut saved) = (config.scrub_rest, Instant::now());
    let (mut judged, mut digested, mut is_busy) = (Instant::now(), 0, false);
    while config.scrub_bytes_per_second > 0 && shared.sleep(pause) {
        let (bytes, has_ended) = position.step(shared);
        let counters = *lock(&shared.counters);
        if judged.elapsed() >= BUSY_PERIOD {
            let intake =
                (counters.digested_bytes - digested) as f64 / judged.elapsed().as_secs_f64();
            is_busy = intake > config.scrub_bytes_per_second as f64;
            (judged, digested) = (Instant::now(), counters.digested_bytes);
        }
        let rate = rate(config, counters.content_bytes + counters.index_bytes, is_busy);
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
fn rate(config: &Config, stored: u64, is_busy: bool) -> u64 {
    let share = if is_busy { BUSY_SHARE } else { 1 };
    config.scrub_bytes_per_second.div_ceil(share).max(stored / PASS_TIME.as_secs())
}

#[test]
fn a_busy_store_is_scrubbed_slowly_but_in_time() {
    let config = Config::default();
    assert_eq!(rate(&config, 1 << 30, true), 256 << 10);
    assert_eq!((1 << 40) / rate(&config, 1 << 40, true) / 86_400, 14);
}

#[test]
fn a_large_store_is_scrubbed_faster_than_a_small_one() {
    let config = Config::default();
    assert_eq!(rate(&config, 1 << 30, false), config.scrub_bytes_per_second);
    assert_eq!((10 << 40) / rate(&config, 10 << 40, false) / 86_400, 14);
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("background-scrub").postcard::<Position>("position").check();
}
