//! Decides when an export may send its chunks again.
//!
//! An importer asks after a tenth of a second without a chunk. But on a narrow link what seems lost may be on its
//! way, and each needless copy delays the next chunk further. So chunks get the time that a slow link would need.
//! That time doubles with each resend, and falls only once a chunk has arrived that was sent once (Karn's algorithm).

use std::time::Duration;

use emberfs_types::Instant;

/// The bytes a second of that slow link, and how often its time may be doubled.
const RATE: f64 = 2.5e6;
const DOUBLINGS_MAX: u8 = 3;

/// Chunks are given by their number and their size.
#[derive(Default)]
pub(crate) struct Resends {
    allowed_at: Instant,
    doublings: u8,
    last_resent: Option<u32>,
}

impl Resends {
    /// Gives these chunks time to arrive.
    pub fn postpone(&mut self, now: Instant, chunks: impl Iterator<Item = (u32, usize)>) {
        let bytes = chunks.map(|(_, bytes)| bytes).sum::<usize>() << self.doublings;
        self.allowed_at = self.allowed_at.max(now + Duration::from_secs_f64(bytes as f64 / RATE));
    }

    /// Whether these chunks may be sent again. If so, the caller must do that.
    pub fn begin(
        &mut self,
        now: Instant,
        chunks: impl Iterator<Item = (u32, usize)> + Clone,
    ) -> bool {
        let Some((last, _)) = chunks.clone().last().filter(|_| now >= self.allowed_at) else {
            return false;
        };
        self.postpone(now, chunks);
        (self.doublings, self.last_resent) = ((self.doublings + 1).min(DOUBLINGS_MAX), Some(last));
        true
    }

    pub fn note_applied(&mut self, number: u32) {
        if Some(number) > self.last_resent {
            self.doublings = self.doublings.saturating_sub(1);
        }
    }
}

#[test]
fn an_importer_that_keeps_asking_gets_ever_fewer_copies_until_a_fresh_chunk_arrives() {
    let (mut resends, window) = (Resends::default(), (0..4).map(|number| (number, 62_500)));
    let at = |millis| Instant(0) + Duration::from_millis(millis);
    let resent_in = |resends: &mut Resends, millis: std::ops::Range<u64>| -> Vec<u64> {
        millis.step_by(100).filter(|&it| resends.begin(at(it), window.clone())).collect()
    };
    resends.postpone(at(0), window.clone());
    assert_eq!(resent_in(&mut resends, 0..2000), [100, 200, 400, 800, 1600]);
    (0..4).for_each(|number| resends.note_applied(number));
    assert_eq!(resent_in(&mut resends, 3000..4000), [3000, 3800]);
    (4..8).for_each(|number| resends.note_applied(number));
    assert_eq!(resent_in(&mut resends, 5000..5400), [5000, 5100, 5300]);
}
