//! The two system calls that have no safe wrapper elsewhere.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

/// Sends a range of a file to the disk and waits for it, without making it durable.
pub fn write_back(file: &File, bytes: &Range<u64>) -> io::Result<()> {
    let (start, len) = (bytes.start.cast_signed(), (bytes.end - bytes.start).cast_signed());
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointers, and `file` keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), start, len, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Has RocksDB call `hook` in every flush, after it has chosen the memtables and before it writes
/// them. That holds only while `atomic_flush` is off. If `hook` panics, the process aborts.
pub fn before_each_flush<F: Fn() + Send + Sync + 'static>(options: &mut Options, hook: F) {
    unsafe extern "C" fn call<F: Fn()>(
        hook: *mut c_void,
        _: *mut ffi::rocksdb_t,
        _: *const ffi::rocksdb_flushjobinfo_t,
    ) {
        // SAFETY: this is the box made below, which lives until `destroy`.
        unsafe { (*hook.cast::<F>())() }
    }
    unsafe extern "C" fn destroy<F>(hook: *mut c_void) {
        // SAFETY: this is the box made below, and RocksDB destroys a listener once, after its last use.
        drop(unsafe { Box::from_raw(hook.cast::<F>()) });
    }
    // RocksDB calls every callback without checking for null.
    extern "C" fn ignore<A>(_: *mut c_void, _: A) {}
    extern "C" fn ignore_two<A, B>(_: *mut c_void, _: A, _: B) {}

    // SAFETY: the callbacks may run on any thread, which `F` allows. The options are borrowed
    // exclusively, and take ownership of the listener.
    unsafe {
        let listener = ffi::rocksdb_eventlistener_create(
            Box::into_raw(Box::new(hook)).cast(),
            Some(destroy::<F>),
            Some(call::<F>),
            Some(ignore_two),
            Some(ignore_two),
            Some(ignore_two),
            Some(ignore),
            Some(ignore),
            Some(ignore_two),
            Some(ignore_two),
            Some(ignore),
            Some(ignore),
        );
        ffi::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
    }
}
