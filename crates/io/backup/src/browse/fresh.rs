//! A value that others may change in the repository at any time.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::Result;

/// A value is used for so many times as long as it took to read, so rereading costs little.
const LIFE_FACTOR: u32 = 20;

pub struct Fresh<T> {
    life_max: Duration,
    known: Mutex<Option<(Arc<T>, Instant)>>,
}

impl<T> Fresh<T> {
    pub const fn within(life_max: Duration) -> Self {
        Self { life_max, known: Mutex::new(None) }
    }

    /// A value that has expired is never returned, even if `read` fails.
    pub fn get(&self, read: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        let mut known = self.known.lock().expect("a panic ends the program");
        let began = Instant::now();
        if let Some((value, _)) = known.as_ref().filter(|(_, expiry)| began < *expiry) {
            return Ok(Arc::clone(value));
        }
        let value = Arc::new(read()?);
        let life = (LIFE_FACTOR * began.elapsed()).min(self.life_max);
        *known = Some((Arc::clone(&value), Instant::now() + life));
        Ok(value)
    }
}
