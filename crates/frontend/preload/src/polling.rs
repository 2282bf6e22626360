//! `poll` and `select`, which need real descriptors, and must take the library's own for closed.

use std::ffi::c_int;
use std::slice;

use emberfs_client::calls;
use emberfs_types::Errno;
use libc::{POLLNVAL, pollfd};
use rustix::event::{PollFd, PollFlags, Timespec};

use crate::forwarded::{integer, pointer};
use crate::hook::{cancellation_point, descriptor, hook, is_plausible, pass_on};
use crate::trampoline::Arguments;

/// A descriptor that cannot be upgraded gets `POLLNVAL`, and the others are still polled.
unsafe fn poll_all(polled: *mut pollfd, len: usize, next: impl FnOnce() -> c_int) -> c_int {
    let has_lazy_files = calls::has_lazy_files();
    if !(has_lazy_files || calls::hidden_end() > 0) || len >= 1 << 20 || !is_plausible(polled, len)
    {
        return next();
    }
    let polled = unsafe { slice::from_raw_parts_mut(polled, len) };
    for polled in polled.iter().filter(|_| has_lazy_files) {
        let _ = calls::upgrade(polled.fd.max(-1));
    }
    if !polled.iter().any(|it| calls::is_hidden(it.fd)) {
        return next();
    }
    // With a closed number among them, the call would not wait.
    cancellation_point();
    calls::uninterrupted(|| polled.iter_mut().map(|it| c_int::from(poll_now(it))).sum())
}

/// Returns whether the descriptor has any event.
fn poll_now(polled: &mut pollfd) -> bool {
    polled.revents = match descriptor(polled.fd) {
        None => 0,
        Some(_) if calls::is_hidden(polled.fd) => POLLNVAL,
        Some(fd) => {
            let mut one =
                [PollFd::new(&fd, PollFlags::from_bits_retain(polled.events.cast_unsigned()))];
            _ = rustix::event::poll(&mut one, Some(&Timespec::default()));
            one[0].revents().bits().cast_signed()
        }
    };
    polled.revents != 0
}

hook!(poll | __poll | ppoll(polled: *mut pollfd, len: usize, limit: usize, mask: usize) -> c_int,
    |next| poll_all(polled, len, next));
// These stop the program if its array is too short.
hook!(__poll_chk(polled: *mut pollfd, len: usize, limit: usize, room: usize) -> c_int,
    |next| if len <= room / size_of::<pollfd>() { poll_all(polled, len, next) } else { next() });
hook!(__ppoll_chk(polled: *mut pollfd, len: usize, limit: usize, mask: usize, room: usize) -> c_int,
    |next| if len <= room / size_of::<pollfd>() { poll_all(polled, len, next) } else { next() });

unsafe fn selected_descriptors(arguments: &Arguments) -> Result<(), Errno> {
    let lazy_end = if calls::has_lazy_files() { calls::placeholders_end() } else { 0 };
    // The kernel reads no further than its table goes, so a set may be shorter than the count.
    let end = integer(arguments[0]).min(lazy_end.max(calls::hidden_end()));
    let sets = arguments[1..4].iter().map(|&set| pointer::<u64>(set));
    for set in sets.filter(|&set| is_plausible(set, 8)) {
        let is_set = |&fd: &c_int| {
            let bit = fd.cast_unsigned() as usize;
            unsafe { set.add(bit / 64).read() >> (bit % 64) & 1 != 0 }
        };
        (0..end).filter(is_set).try_for_each(calls::upgrade)?;
    }
    Ok(())
}

pass_on!(selected_descriptors; select __select pselect);
