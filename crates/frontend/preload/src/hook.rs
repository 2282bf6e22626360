//! Helpers for all hooks: finding the original C library function, and converting C arguments and
//! errors.

use std::any::Any;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_client::Served;
use emberfs_client::calls::{self, At};
use emberfs_types::Errno;

/// Defines C functions that have one signature and one body. In the body, `$next()` upgrades the
/// descriptors and paths that `needs` lists, pays the process's debt, and then makes the call through the C library.
///
/// The functions may unwind, because a thread that is cancelled inside `$next()` does.
macro_rules! hook {
    ($($definition:tt)*) => { $crate::hook::define!(true; $($definition)*); };
}
pub(crate) use hook;

/// As [`hook`], but `$next()` pays no debt. It is for calls of which no other process can learn.
macro_rules! quiet_hook {
    ($($definition:tt)*) => { $crate::hook::define!(false; $($definition)*); };
}
pub(crate) use quiet_hook;

macro_rules! define {
    ($pays:literal; $name:ident $(| $alias:ident)+ ($($parameters:tt)*) -> $result:ty, $($rest:tt)*) => {
        $crate::hook::define!($pays; $name($($parameters)*) -> $result, $($rest)*);
        $crate::hook::define!($pays; $($alias)|+($($parameters)*) -> $result, $($rest)*);
    };
    ($pays:literal; $name:ident($($argument:ident: $kind:ty),*) -> $result:ty,
        $(needs [$($need:expr),+],)? |$next:ident| $body:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C-unwind" fn $name($($argument: $kind),*) -> $result {
            type Function = unsafe extern "C-unwind" fn($($kind),*) -> $result;
            static NEXT: $crate::hook::Next = $crate::hook::Next::new(concat!(stringify!($name), "\0"));
            $crate::hook::look_up_at_load!(NEXT);
            unsafe {
                let $next = || {
                    let upgraded = Ok(())$($(.and_then(|()| $crate::hook::Need::upgrade($need)))+)?;
                    if $pays {
                        emberfs_client::calls::pay();
                    }
                    let function = std::mem::transmute::<*mut std::ffi::c_void, Option<Function>>(NEXT.get());
                    match upgraded.and(function.ok_or(emberfs_types::Errno::ENOSYS)) {
                        Ok(function) if $($($crate::hook::Need::is_path(&$need) ||)+)? false => {
                            let follows = None$($(.or_else(|| $crate::hook::Need::followed(&$need)))+)?;
                            $crate::hook::past_links(follows, || function($($argument),*))
                        }
                        Ok(function) => function($($argument),*),
                        Err(errno) => $crate::hook::Failure::with(errno.0),
                    }
                };
                let fd = [$($crate::hook::number(&$argument),)* -1][0];
                emberfs_client::calls::in_call_on(fd, || $body)
            }
        }
    };
}
pub(crate) use define;

/// Defines C functions of up to six integer arguments, which `$prepare` is given before they go on to
/// the C library. They fail if it does.
macro_rules! pass_on {
    ($prepare:expr; $($name:ident)+) => {$(
        $crate::hook::hook!($name(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> isize, |next| {
            let prepare: unsafe fn(&$crate::trampoline::Arguments) -> Result<(), Errno> = $prepare;
            prepare(&[a, b, c, d, e, f]).map_or_else(|errno| $crate::hook::Failure::with(errno.0), |()| next())
        });
    )+};
}
pub(crate) use pass_on;

/// Looks a [`Next`] up as the library is loaded. Later, `dlsym` could wait for a `dlopen` that waits
/// for the caller, and would clear the program's `dlerror`.
macro_rules! look_up_at_load {
    ($next:expr) => {
        #[used]
        #[unsafe(link_section = ".init_array")]
        static ON_LOAD: extern "C" fn() = {
            extern "C" fn on_load() {
                if $next.get().is_null() {
                    unsafe { libc::dlerror() };
                }
            }
            on_load
        };
    };
}
pub(crate) use look_up_at_load;

/// An argument as a descriptor's number, or -1 if its type rules that out.
pub fn number(argument: &impl Any) -> c_int {
    let argument: &dyn Any = argument;
    let word = || argument.downcast_ref().copied().map(crate::forwarded::integer);
    argument.downcast_ref().copied().or_else(word).unwrap_or(-1)
}

/// Something that the kernel must know for real before it is given a call.
pub trait Need {
    unsafe fn upgrade(self) -> Result<(), Errno>;

    fn is_path(&self) -> bool {
        false
    }

    fn followed(&self) -> Option<Followed> {
        None
    }
}

impl Need for c_int {
    unsafe fn upgrade(self) -> Result<(), Errno> {
        calls::upgrade(self.max(-1))
    }
}

/// A descriptor through which the call changes a file's contents.
pub struct Written(pub c_int);

impl Need for Written {
    unsafe fn upgrade(self) -> Result<(), Errno> {
        calls::upgrade_to_write(self.0.max(-1))
    }
}

impl Need for (c_int, *const c_char) {
    unsafe fn upgrade(self) -> Result<(), Errno> {
        unsafe { upgrade_at(self.0, self.1) }
    }

    fn is_path(&self) -> bool {
        true
    }
}

/// A path whose last link is followed, unless the flags have `AT_SYMLINK_NOFOLLOW`, by a call whose result does not
/// show a placeholder.
#[derive(Clone, Copy)]
pub struct Followed(pub c_int, pub *const c_char, pub c_int);

impl Followed {
    pub const fn here(path: *const c_char) -> Self {
        Self(libc::AT_FDCWD, path, 0)
    }

    unsafe fn is_placeholder(self) -> bool {
        unsafe { at(self.0, self.1) }.is_some_and(|At(dir, _)| {
            calls::leads_to_placeholder(dir, unsafe { CStr::from_ptr(self.1) })
        })
    }
}

impl Need for Followed {
    unsafe fn upgrade(self) -> Result<(), Errno> {
        unsafe { upgrade_at(self.0, self.1) }
    }

    fn is_path(&self) -> bool {
        true
    }

    fn followed(&self) -> Option<Followed> {
        (self.2 & libc::AT_SYMLINK_NOFOLLOW == 0).then_some(*self)
    }
}

pub unsafe fn upgrade_at(dir: c_int, path: *const c_char) -> Result<(), Errno> {
    if !calls::has_lazy_files() && !calls::is_hidden(dir) {
        return Ok(());
    }
    unsafe { at(dir, path) }.map_or_else(|| calls::upgrade(dir), calls::upgrade_path)
}

/// Makes a call on a path through the kernel, and repeats it with real descriptors if `met_placeholder`
/// says so. A symbolic link can lead to `/proc/self/fd`, which the path's own text does not show.
pub fn past_placeholders<T>(next: impl Fn() -> T, met_placeholder: impl FnOnce(&T) -> bool) -> T {
    let (had_lazy_files, result) = (calls::has_lazy_files(), next());
    if !had_lazy_files || !met_placeholder(&result) {
        return result;
    }
    calls::upgrade_all();
    next()
}

/// Makes any call on a path through the kernel. If that is `followed`, a walk first tells where it ends, and a placeholder
/// that cannot be upgraded gives `EIO`. A walk after the call would have a deadline of its own (R11).
pub unsafe fn past_links<T: Failure + PartialEq>(
    followed: Option<Followed>,
    call: impl Fn() -> T,
) -> T {
    let is_placeholder = || followed.is_some_and(|it| unsafe { it.is_placeholder() });
    if calls::has_lazy_files() && is_placeholder() {
        calls::upgrade_all();
        if is_placeholder() {
            return T::with(libc::EIO);
        }
    }
    past_lazy_directories(call)
}

/// A call gives `ENOTDIR` if its path goes on below a placeholder.
fn past_lazy_directories<T: Failure + PartialEq>(call: impl Fn() -> T) -> T {
    let result = call();
    let errno = unsafe { *libc::__errno_location() };
    let may_have_met_one = errno == libc::ENOTDIR && result == T::with(errno);
    if may_have_met_one && calls::upgrade_directories() { call() } else { result }
}

/// The result by which a C function says that it has failed.
pub trait Failure {
    /// Also sets `errno`.
    fn with(errno: c_int) -> Self;
}

macro_rules! fails_with_minus_one {
    ($($integer:ty),*) => {$(
        impl Failure for $integer {
            fn with(errno: c_int) -> Self {
                fail(errno).into()
            }
        }
    )*};
}
fails_with_minus_one!(i32, i64, isize);

impl<T> Failure for *mut T {
    fn with(errno: c_int) -> Self {
        fail(errno);
        std::ptr::null_mut()
    }
}

/// The function of some name that the program would have called without this library.
pub struct Next {
    name: &'static str,
    address: AtomicPtr<c_void>,
}

impl Next {
    /// The name ends in a NUL.
    pub const fn new(name: &'static str) -> Self {
        Self { name, address: AtomicPtr::new(std::ptr::null_mut()) }
    }

    pub fn get(&self) -> *mut c_void {
        let mut address = self.address.load(Relaxed);
        if address.is_null() {
            address = unsafe { libc::dlsym(libc::RTLD_NEXT, self.name.as_ptr().cast()) };
            self.address.store(address, Relaxed);
        }
        address
    }
}

/// Begins each hook whose function is a cancellation point, since a call that is served never reaches the
/// C library's.
pub fn cancellation_point() {
    unsafe extern "C-unwind" {
        fn pthread_testcancel();
    }
    unsafe { pthread_testcancel() };
}

/// Sets `errno`, and gives -1.
pub fn fail(errno: c_int) -> i8 {
    unsafe { *libc::__errno_location() = errno };
    -1
}

/// The result of a call that gives 0 on success.
pub fn status(served: impl FnOnce() -> Served<()>, next: impl FnOnce() -> c_int) -> c_int {
    served().map_or_else(next, |result| result.map_or_else(|errno| fail(errno.0).into(), |()| 0))
}

/// The result of a call that gives a number of bytes.
pub fn count(served: impl FnOnce() -> Served<usize>, next: impl FnOnce() -> isize) -> isize {
    served().map_or_else(next, |result| {
        result.map_or_else(|errno| fail(errno.0).into(), usize::cast_signed)
    })
}

/// Whether `len` bytes at this address could be the program's. If not, the kernel is left to say
/// `EFAULT`. Any other bad pointer faults, as it would in any function that is not a system call.
pub fn is_plausible<T>(pointer: *const T, len: usize) -> bool {
    pointer.addr() >= 4096 && pointer.addr().checked_add(len).is_some_and(|end| end < 1 << 56)
}

/// A descriptor of the caller's. One that is not open only makes system calls fail.
pub fn descriptor<'a>(fd: c_int) -> Option<BorrowedFd<'a>> {
    (fd >= 0).then(|| unsafe { BorrowedFd::borrow_raw(fd) })
}

pub unsafe fn string<'a>(pointer: *const c_char) -> Option<&'a [u8]> {
    is_plausible(pointer, 1).then(|| unsafe { CStr::from_ptr(pointer) }.to_bytes())
}

pub unsafe fn at<'a>(dir: c_int, path: *const c_char) -> Option<At<'a>> {
    let dir =
        (dir >= 0 || dir == libc::AT_FDCWD).then(|| unsafe { BorrowedFd::borrow_raw(dir) })?;
    let path = unsafe { string(path) }?;
    (path.starts_with(b"/") || !calls::is_hidden(dir.as_raw_fd())).then_some(At(dir, path))
}

pub unsafe fn here<'a>(path: *const c_char) -> Option<At<'a>> {
    unsafe { at(libc::AT_FDCWD, path) }
}

pub unsafe fn buffer<'a>(pointer: *mut c_void, len: usize) -> Option<&'a mut [u8]> {
    is_plausible(pointer, len)
        .then(|| unsafe { std::slice::from_raw_parts_mut(pointer.cast(), len) })
}
