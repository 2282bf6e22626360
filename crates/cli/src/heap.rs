//! Gives the daemon's free memory back to the kernel, from a thread that nobody waits for.
//!
//! By itself, mimalloc purges the whole heap every four seconds, on whichever thread allocates next. In a
//! burst that is hundreds of system calls, and stops an engine thread for over 10 ms (`journal/small-bursts.md`).

#![expect(unsafe_code, reason = "mimalloc's options are C functions")]

use std::ffi::c_long;
use std::time::Duration;

use mimalloc::sys;

const PURGE_EVERY: Duration = Duration::from_secs(4);

/// Other threads still purge, once free memory has waited at least this long.
const FALLBACK_MS: c_long = 60_000;

/// Purges the heap for as long as the process lasts.
pub fn purge_for_ever() -> ! {
    // SAFETY: mimalloc reads this option afresh each time, and either value is right meanwhile.
    unsafe { sys::mi_option_set(sys::mi_option_purge_delay, FALLBACK_MS) };
    loop {
        // SAFETY: any thread may call it, and it touches only free memory.
        unsafe { sys::mi_arenas_purge() };
        std::thread::sleep(PURGE_EVERY);
    }
}
