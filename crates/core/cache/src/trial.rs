//! An unsafe trial. The clock chooses one variant at random every 40 ms.
//!
//! 0: as it is. 1 to 5: without the primary's listings, the listing with `opendir`, read-ahead and stat-ahead out of order, the
//! renewer, or sibling names. 6: without all five. 7: a lease decides locks, appends, sizes and directory syncs in
//! the process. 8: as 7, and the Maildir mix makes no read or listing, as if a lease made those free.
#![allow(missing_docs, clippy::all, clippy::pedantic)]

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub fn mode() -> usize {
    let slice = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / 40;
    let round = (slice / 9).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
    ((slice % 9 * [1, 2, 4, 5, 7, 8][round as usize % 6] + round / 6) % 9) as usize
}

pub static MODE: AtomicU64 = AtomicU64::new(0);
/// For each variant: units of work, nanoseconds of turns, and waits.
pub static COUNTS: [[AtomicU64; 3]; 9] = [const { [const { AtomicU64::new(0) }; 3] }; 9];

pub fn is_off(feature: u64) -> bool {
    [feature, 6].contains(&MODE.load(Relaxed))
}

pub fn count(what: usize, amount: u64) {
    COUNTS[MODE.load(Relaxed) as usize][what].fetch_add(amount, Relaxed);
}

pub fn turn(now: u64) {
    let (new, old) = (mode() as u64, MODE.load(Relaxed));
    if new != old && MODE.swap(new, Relaxed) == old {
        let [a, b, c] = COUNTS[old as usize].each_ref().map(|it| it.swap(0, Relaxed));
        eprint!("{}", format!("TRIAL {now} {old} {a} {b} {c}\n"));
    }
}
