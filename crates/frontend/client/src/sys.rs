//! The system calls that rustix does not wrap. Like rustix, they bypass the C library's wrappers,
//! which the preloaded library may have replaced.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_long, c_void};
use std::mem::{self, ManuallyDrop};
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::ptr;
use std::time::Duration;

use emberfs_shm::SyncProbe;
use emberfs_types::Errno;
use rustix::io::{DupFlags, fcntl_getfd};
use rustix::ioctl::{NoArg, ioctl};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

/// Does something and puts `errno` back.
pub fn preserving_errno<T>(act: impl FnOnce() -> T) -> T {
    // SAFETY: the C library gives the address of this thread's own `errno`.
    unsafe {
        let errno = libc::__errno_location();
        let (before, result) = (*errno, act());
        *errno = before;
        result
    }
}

pub fn errno() -> c_int {
    std::io::Error::last_os_error().raw_os_error().unwrap_or_default()
}

pub fn replace_errno(errno: c_int) -> c_int {
    // SAFETY: the C library gives the address of this thread's own `errno`.
    unsafe { libc::__errno_location().replace(errno) }
}

/// Sets `errno`, and gives -1.
pub fn fail(errno: c_int) -> c_int {
    replace_errno(errno);
    -1
}

/// Tells this thread from the process's others. It is never zero.
pub fn this_thread() -> usize {
    // SAFETY: the call has no requirements.
    unsafe { libc::pthread_self() as usize }
}

/// One of the program's descriptors, which is not -1. If it is not open, system calls on it fail.
pub const fn borrow<'a>(fd: RawFd) -> BorrowedFd<'a> {
    // SAFETY: the library stands in for the C library, which would use the number in the same way.
    unsafe { BorrowedFd::borrow_raw(fd) }
}

/// Sends [`SyncProbe::IOCTL`] through a descriptor on the mount.
pub fn ask_for_syncfs(fd: BorrowedFd) -> rustix::io::Result<()> {
    // SAFETY: the request has no argument, so the kernel touches no memory.
    unsafe { ioctl(fd, NoArg::<{ SyncProbe::IOCTL }>::new()) }
}

/// Makes one of the program's descriptors a copy of another.
pub fn dup3(from: BorrowedFd, to: RawFd, close_on_exec: bool) {
    // SAFETY: as for `borrow`. The descriptor is never dropped.
    let mut to = ManuallyDrop::new(unsafe { OwnedFd::from_raw_fd(to) });
    let flags = if close_on_exec { DupFlags::CLOEXEC } else { DupFlags::empty() };
    let _ = rustix::io::dup3(from, &mut to, flags);
}

/// Makes a system call on one of the library's own descriptors, which the hooked `syscall` would refuse.
/// An error comes as its negative number.
///
/// # Safety
///
/// The arguments must be valid for the call.
unsafe fn unhooked(number: c_long, fd: RawFd, [second, third]: [c_long; 2]) -> c_long {
    let result;
    // SAFETY: the kernel changes no other registers than these.
    unsafe {
        #[cfg(target_arch = "x86_64")]
        std::arch::asm!(
            "syscall",
            inlateout("rax") number => result,
            in("rdi") c_long::from(fd),
            in("rsi") second,
            in("rdx") third,
            lateout("rcx") _,
            lateout("r11") _,
            options(nostack),
        );
        #[cfg(target_arch = "aarch64")]
        std::arch::asm!(
            "svc 0",
            in("x8") number,
            inlateout("x0") c_long::from(fd) => result,
            in("x1") second,
            in("x2") third,
            options(nostack),
        );
        #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
        {
            result = preserving_errno(|| match libc::syscall(number, fd, second, third) {
                -1 => -c_long::from(*libc::__errno_location()),
                result => result,
            });
        }
    }
    result
}

/// Closes one of the library's own descriptors. On the mount that can fail, and frees the number all the
/// same. rustix asserts that it does not fail.
pub fn close(fd: RawFd) {
    // SAFETY: the caller has checked that the number is the library's, and does not use it again.
    unsafe { unhooked(libc::SYS_close, fd, [0; 2]) };
}

/// Ends the process at once.
pub fn exit(status: c_int) -> ! {
    loop {
        // SAFETY: the call takes only a number.
        unsafe { unhooked(libc::SYS_exit_group, status, [0; 2]) };
    }
}

pub fn is_open(fd: RawFd) -> bool {
    fd >= 0 && fcntl_getfd(borrow(fd)).is_ok()
}

/// Keeps this thread from being cancelled until it is dropped. The library closes descriptors of its
/// own through the C library, whose `close` is a cancellation point.
pub struct NoCancellation(c_int);

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, before: *mut c_int) -> c_int;
}

impl NoCancellation {
    pub fn new() -> Self {
        const PTHREAD_CANCEL_DISABLE: c_int = 1;
        let mut before = 0;
        // SAFETY: the call gets a pointer to this local.
        unsafe { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &raw mut before) };
        Self(before)
    }
}

impl Drop for NoCancellation {
    fn drop(&mut self) {
        // SAFETY: the state is one that the C library gave, and the pointer is to a field.
        unsafe { pthread_setcancelstate(self.0, &raw mut self.0) };
    }
}

/// Keeps signals from this thread, and its `errno` as it was, until it is dropped. The signals of
/// faults are let through, because the kernel kills a thread that has blocked its own fault.
pub struct BlockedSignals {
    before: libc::sigset_t,
    errno: c_int,
    /// They were all blocked already, as in a call's inner steps, so there is nothing to put back.
    is_nested: bool,
}

impl BlockedSignals {
    pub fn new() -> Self {
        Self::change_mask(libc::SIG_BLOCK)
    }

    /// Sets exactly the mask by which the node [recognises an upgrade](emberfs_shm::is_upgrade_mask). The
    /// other probes need it too, since the program does not see their errors either.
    pub fn for_upgrade() -> Self {
        Self::change_mask(libc::SIG_SETMASK)
    }

    fn change_mask(how: c_int) -> Self {
        // SAFETY: zeros are a valid set of signals, and the calls get pointers to these locals.
        unsafe {
            let [mut all, mut before] = mem::zeroed::<[libc::sigset_t; 2]>();
            libc::sigfillset(&raw mut all);
            for fault in emberfs_shm::FAULT_SIGNALS {
                libc::sigdelset(&raw mut all, fault);
            }
            libc::pthread_sigmask(how, &raw const all, &raw mut before);
            // The kernel's signals are the first word of a set. It never blocks two of them.
            let word = mem::transmute_copy::<libc::sigset_t, u64>;
            let unblockable = 1 << (libc::SIGKILL - 1) | 1 << (libc::SIGSTOP - 1);
            let is_nested = word(&before) | unblockable == word(&all);
            Self { before, errno: *libc::__errno_location(), is_nested }
        }
    }
}

impl BlockedSignals {
    /// The signals that the program itself has not blocked.
    pub fn program_takes(&self) -> impl Iterator<Item = c_int> {
        // SAFETY: the set is a valid one.
        (1..=libc::SIGRTMAX())
            .filter(|&it| unsafe { libc::sigismember(&raw const self.before, it) } == 0)
    }

    /// Waits until a descriptor can be written, or `limit` has passed. Meanwhile it lets in the program's
    /// signals, except those that are `held`. It gives `EINTR` once a handler has run, and is a cancellation point.
    pub fn wait(
        &self,
        fd: Option<BorrowedFd>,
        limit: Duration,
        held: fn(c_int) -> bool,
    ) -> Result<(), Errno> {
        unsafe extern "C-unwind" {
            fn ppoll(
                fds: &mut libc::pollfd,
                count: libc::nfds_t,
                limit: &libc::timespec,
                mask: &libc::sigset_t,
            ) -> c_int;
        }
        let (fd, mut mask) = (fd.map_or(-1, |it| it.as_raw_fd()), self.before);
        for signal in self.program_takes().filter(|&it| held(it)) {
            // SAFETY: the set is a valid one.
            unsafe { libc::sigaddset(&raw mut mask, signal) };
        }
        let limit = libc::timespec {
            tv_sec: limit.as_secs().cast_signed(),
            tv_nsec: limit.subsec_nanos().into(),
        };
        let polled = &mut libc::pollfd { fd, events: libc::POLLOUT, revents: 0 };
        // SAFETY: the call gets references to these locals, and the count is right.
        match unsafe { ppoll(polled, 1, &limit, &mask) } {
            -1 => Err(Errno(errno())),
            _ => Ok(()),
        }
    }
}

impl Drop for BlockedSignals {
    fn drop(&mut self) {
        // SAFETY: the set is one that the kernel gave, and the address is this thread's own `errno`.
        unsafe {
            if !self.is_nested {
                libc::pthread_sigmask(libc::SIG_SETMASK, &raw const self.before, ptr::null_mut());
            }
            *libc::__errno_location() = self.errno;
        }
    }
}

/// Runs several calls as one, which neither a signal's handler nor a cancellation can come between. None of
/// them may wait without limit. It keeps `errno`.
pub fn uninterrupted<T>(calls: impl FnOnce() -> T) -> T {
    let _signals = BlockedSignals::new();
    uncancelled(calls)
}

/// Runs calls that must not act as cancellation points.
pub fn uncancelled<T>(calls: impl FnOnce() -> T) -> T {
    let _cancellation = NoCancellation::new();
    calls()
}

thread_local! {
    /// The signals that the program itself has blocked, during a [`HeldSignals`].
    static PROGRAM_MASK: Cell<Option<libc::sigset_t>> = const { Cell::new(None) };
}

/// Blocks signals for a wait that must end when one comes. Its handler runs only after the drop, when
/// the wait has been withdrawn, and so may leave by `longjmp`.
pub struct HeldSignals {
    _blocked: BlockedSignals,
}

impl HeldSignals {
    pub fn new() -> Self {
        let blocked = BlockedSignals::new();
        PROGRAM_MASK.set(Some(blocked.before));
        Self { _blocked: blocked }
    }
}

/// The signals that dropping this thread's [`HeldSignals`] would deliver, and that are not ignored.
pub fn held_signals() -> impl Iterator<Item = c_int> {
    // SAFETY: zeros are a valid set of signals, and the call gets a pointer to this local.
    let pending = unsafe {
        let mut pending = mem::zeroed();
        libc::sigpending(&raw mut pending);
        pending
    };
    // SAFETY: the set is a valid one.
    let has = |set: &libc::sigset_t, signal| unsafe { libc::sigismember(set, signal) } == 1;
    let mask = PROGRAM_MASK.get();
    (1..=libc::SIGRTMAX())
        .filter(move |&it| has(&pending, it) && mask.is_some_and(|mask| !has(&mask, it)))
        .filter(|&it| !is_ignored(it))
}

fn action_of(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid action, and the call only writes to this local.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &raw mut action);
        action
    }
}

/// Whether the kernel would have discarded a signal, had it not been blocked.
fn is_ignored(signal: c_int) -> bool {
    let is_harmless =
        matches!(signal, libc::SIGCHLD | libc::SIGCONT | libc::SIGURG | libc::SIGWINCH);
    let handler = action_of(signal).sa_sigaction;
    handler == libc::SIG_IGN || (handler == libc::SIG_DFL && is_harmless)
}

/// Whether a signal's handler has `SA_RESTART`, if there is one.
fn has_restart_flag(signal: c_int) -> Option<bool> {
    let action = action_of(signal);
    (![libc::SIG_DFL, libc::SIG_IGN].contains(&action.sa_sigaction))
        .then_some(action.sa_flags & libc::SA_RESTART != 0)
}

/// Whether a signal makes a wait fail with `EINTR`. After any other, the wait begins again.
pub fn interrupts(signal: c_int) -> bool {
    has_restart_flag(signal) == Some(false)
}

/// Whether a signal has a handler, after which a wait begins again.
pub fn restarts(signal: c_int) -> bool {
    has_restart_flag(signal) == Some(true)
}

/// `F_SETLK`, from the first to the last byte of `range`.
pub fn lock(fd: BorrowedFd, kind: c_int, (start, end): (u64, u64)) -> Result<(), c_int> {
    let lock = libc::flock {
        l_type: kind as i16,
        l_whence: libc::SEEK_SET as i16,
        l_start: start.cast_signed(),
        l_len: if end == emberfs_types::Lock::END { 0 } else { (end - start + 1).cast_signed() },
        l_pid: 0,
    };
    let arguments = [libc::F_SETLK.into(), (&raw const lock) as c_long];
    // SAFETY: this command only reads a `flock`, which outlives the call.
    match unsafe { unhooked(libc::SYS_fcntl, fd.as_raw_fd(), arguments) } {
        0 => Ok(()),
        error => Err(-error as c_int),
    }
}

/// Runs as the library is loaded. Later, the C library's lock on its fork handlers might be held.
#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn before_fork() {
        crate::upgrade::upgrade_all();
    }
    extern "C" fn on_load() {
        crate::settings::read_environment();
        crate::debts::read_environment();
        preserving_errno(crate::locks::note_inherited_files);
        let in_child = crate::hidden::close_sockets;
        // SAFETY: the handlers make only system calls, as is allowed around a fork.
        unsafe { libc::pthread_atfork(Some(before_fork), None, Some(in_child)) };
        // SAFETY: the handlers have the right types, and this code is never unloaded. As they are registered
        // before the program's own and the dynamic linker's, they run after those.
        unsafe {
            on_exit(at_exit, ptr::null_mut());
            __cxa_at_quick_exit(at_quick_exit, ptr::null_mut());
        }
    }
    extern "C" fn at_exit(status: c_int, _: *mut c_void) {
        crate::exiting::check_exit_with_streams(status);
    }
    extern "C" fn at_quick_exit(_: *mut c_void, status: c_int) {
        crate::exiting::check_exit(status);
    }
    on_load
};

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    /// Unlike `at_quick_exit`, it gives its handler the status.
    fn __cxa_at_quick_exit(
        handler: extern "C" fn(*mut c_void, c_int),
        library: *mut c_void,
    ) -> c_int;
    fn _IO_list_lock();
    fn _IO_list_unlock();
    fn _IO_iter_begin() -> *mut c_void;
    fn _IO_iter_end() -> *mut c_void;
    fn _IO_iter_next(place: *mut c_void) -> *mut c_void;
    fn _IO_iter_file(place: *mut c_void) -> *mut libc::FILE;
    fn __fpending(stream: *mut libc::FILE) -> usize;
    fn ftrylockfile(stream: *mut libc::FILE) -> c_int;
    fn funlockfile(stream: *mut libc::FILE);
}

/// Flushes the streams whose descriptors are wanted, and reports each failure. `fflush(NULL)` would
/// wait for every stream, even for one that another thread is reading.
pub fn flush_streams(is_wanted: impl Fn(BorrowedFd) -> bool, mut failed: impl FnMut(BorrowedFd)) {
    let _cancellation = NoCancellation::new();
    // SAFETY: no stream is freed while the list is locked, and each is used only under its own lock.
    unsafe {
        _IO_list_lock();
        let mut place = _IO_iter_begin();
        while place != _IO_iter_end() {
            let stream = _IO_iter_file(place);
            if ftrylockfile(stream) == 0 {
                if __fpending(stream) > 0
                    && let fd @ 0.. = libc::fileno(stream)
                    && is_wanted(borrow(fd))
                    && libc::fflush(stream) != 0
                {
                    failed(borrow(fd));
                }
                funlockfile(stream);
            }
            place = _IO_iter_next(place);
        }
        _IO_list_unlock();
    }
}

/// Memory that starts as zeros, belongs to this process, and is not inherited by a forked child.
pub struct PrivateMemory(&'static mut [u8]);

impl PrivateMemory {
    pub fn new(len: usize) -> Option<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the mapping is new, so nothing else refers to it, and it lasts until the drop.
        unsafe {
            let base = mmap_anonymous(std::ptr::null_mut(), len, access, MapFlags::PRIVATE).ok()?;
            let memory = Self(std::slice::from_raw_parts_mut(base.cast(), len));
            madvise(base, len, Advice::LinuxDontFork).ok().map(|()| memory)
        }
    }
}

impl Deref for PrivateMemory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0
    }
}

impl DerefMut for PrivateMemory {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0
    }
}

impl Drop for PrivateMemory {
    fn drop(&mut self) {
        let memory = std::mem::take(&mut self.0);
        // SAFETY: this is the whole mapping, and whatever borrowed from it is gone.
        let _ = unsafe { munmap(memory.as_mut_ptr().cast(), memory.len()) };
    }
}

/// Puts as many of these pages in a pipe as it has room for.
pub fn give_to_pipe(pipe: BorrowedFd, mut pages: PrivateMemory) -> Result<usize, Errno> {
    let data = libc::iovec { iov_base: pages.as_mut_ptr().cast(), iov_len: pages.len() };
    // SAFETY: the kernel only reads the pages, which nobody can change once they are unmapped.
    let give =
        || unsafe { libc::vmsplice(pipe.as_raw_fd(), &raw const data, 1, libc::SPLICE_F_NONBLOCK) };
    usize::try_from(uncancelled(give)).map_err(|_| Errno(errno()))
}

pub fn is_terminal(fd: BorrowedFd) -> bool {
    // SAFETY: the call has no requirements.
    unsafe { libc::isatty(fd.as_raw_fd()) == 1 }
}

/// Sleeps for the whole of a pause, whatever signals are handled meanwhile.
pub fn sleep(pause: Duration) {
    use rustix::thread::{NanosleepRelativeResult, nanosleep};
    let mut left = pause.try_into().expect("a pause is short");
    while let NanosleepRelativeResult::Interrupted(rest) = nanosleep(&left) {
        left = rest;
    }
}

/// The calling thread's user and group, if its real, effective and saved ones are the same.
pub fn sole_ids() -> Option<(u32, u32)> {
    let sole = |read: unsafe extern "C" fn(*mut u32, *mut u32, *mut u32) -> i32| {
        let (mut real, mut effective, mut saved) = (0, 1, 2);
        // SAFETY: either call writes one integer through each pointer.
        unsafe { read(&raw mut real, &raw mut effective, &raw mut saved) };
        (real == effective && real == saved).then_some(real)
    };
    sole(libc::getresuid).zip(sole(libc::getresgid))
}

#[test]
fn a_close_ends_its_descriptor_and_may_fail() {
    use std::os::fd::IntoRawFd;
    let (reader, writer) = std::io::pipe().unwrap();
    close(writer.into_raw_fd());
    assert_eq!(rustix::io::read(reader, &mut [0]), Ok(0));
    close(RawFd::MAX);
}

#[test]
fn only_the_outermost_block_of_signals_puts_the_mask_back() {
    let taken = || BlockedSignals::new().program_takes().count();
    let (before, outer) = (taken(), BlockedSignals::new());
    assert!(!outer.is_nested && BlockedSignals::new().is_nested && taken() < before);
    drop(outer);
    assert_eq!(taken(), before);
}
