//! Keeps a signal from being lost between the library's try for a lock and the kernel's wait.
//!
//! Programs end a wait for a lock with `alarm`. A handler that ran during the try would end nothing,
//! and the wait that follows could last for ever.

use std::{mem, ptr};

use emberfs_client::Served;
use emberfs_types::Errno;

/// Makes `attempt`. If the call `waits` and is not served, gives `EINTR` where a signal that came
/// meanwhile would have ended the kernel's wait.
pub fn try_lock(waits: bool, attempt: impl FnOnce() -> Served<()>) -> Served<()> {
    if !waits {
        return attempt();
    }
    // SAFETY: zeros are a valid set of signals, and each call gets pointers to these locals.
    unsafe {
        let [mut all, mut before, mut pending] = mem::zeroed::<[libc::sigset_t; 3]>();
        libc::sigfillset(&raw mut all);
        libc::pthread_sigmask(libc::SIG_BLOCK, &raw const all, &raw mut before);
        let served = attempt().or_else(|| {
            libc::sigpending(&raw mut pending);
            let is_due = |&signal: &_| {
                libc::sigismember(&raw const pending, signal) == 1
                    && libc::sigismember(&raw const before, signal) == 0
            };
            (1..=libc::SIGRTMAX()).filter(is_due).any(ends_a_wait).then_some(Err(Errno::EINTR))
        });
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const before, ptr::null_mut());
        served
    }
}

fn ends_a_wait(signal: libc::c_int) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only reads.
    let action = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &raw mut action);
        action
    };
    ![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction)
        && action.sa_flags & libc::SA_RESTART == 0
}
