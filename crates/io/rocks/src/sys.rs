//! The calls that have no safe wrapper elsewhere.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_void};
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

/// What RocksDB tells of its background work, from any thread. If a method panics, the process aborts.
pub trait Listener: Send + Sync + 'static {
    /// Called in every flush, after RocksDB has chosen the memtables and before it writes them. That holds only
    /// while `atomic_flush` is off.
    fn before_flush(&self);
    /// Called for each failure, with RocksDB's lock held. RocksDB forgets the error if this returns true.
    fn excuses(&self, is_of_compaction: bool, error: &str) -> bool;
}

/// Adds a listener to the options.
pub fn listen<L: Listener>(options: &mut Options, listener: L) {
    /// `BackgroundErrorReason::kCompaction`, which a failed write to the manifest is not.
    const COMPACTION: u32 = 1;

    unsafe extern "C" fn on_flush<L: Listener>(
        listener: *mut c_void,
        _: *mut ffi::rocksdb_t,
        _: *const ffi::rocksdb_flushjobinfo_t,
    ) {
        // SAFETY: this is the box made below, which lives until `destroy`.
        unsafe { (*listener.cast::<L>()).before_flush() }
    }
    unsafe extern "C" fn on_error<L: Listener>(
        listener: *mut c_void,
        reason: u32,
        status: *mut ffi::rocksdb_status_ptr_t,
    ) {
        let mut message = std::ptr::null_mut();
        // SAFETY: the listener is as above, and the status lives throughout this call. The message is null or a C
        // string that we own.
        unsafe {
            ffi::rocksdb_status_ptr_get_error(status, &raw mut message);
            if !message.is_null() {
                let error = CStr::from_ptr(message).to_string_lossy().into_owned();
                ffi::rocksdb_free(message.cast());
                if (*listener.cast::<L>()).excuses(reason == COMPACTION, &error) {
                    ffi::rocksdb_reset_status(status);
                }
            }
        }
    }
    unsafe extern "C" fn destroy<L>(listener: *mut c_void) {
        // SAFETY: this is the box made below, and RocksDB destroys a listener once, after its last use.
        drop(unsafe { Box::from_raw(listener.cast::<L>()) });
    }
    // RocksDB calls every callback without checking for null.
    extern "C" fn ignore<A>(_: *mut c_void, _: A) {}
    extern "C" fn ignore_two<A, B>(_: *mut c_void, _: A, _: B) {}

    // SAFETY: the callbacks may run on any thread, which `L` allows. The options are borrowed
    // exclusively, and take ownership of the listener.
    unsafe {
        let listener = ffi::rocksdb_eventlistener_create(
            Box::into_raw(Box::new(listener)).cast(),
            Some(destroy::<L>),
            Some(on_flush::<L>),
            Some(ignore_two),
            Some(ignore_two),
            Some(ignore_two),
            Some(ignore),
            Some(ignore),
            Some(ignore_two),
            Some(on_error::<L>),
            Some(ignore),
            Some(ignore),
        );
        ffi::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
    }
}
