//! The translation, against the real kernel.

mod caches;
mod calls;
mod crowds;
mod files;
mod handles;
mod machine;
mod moves;
mod processes;
mod restarts;

fn errno<T: std::fmt::Debug>(result: std::io::Result<T>) -> i32 {
    result.unwrap_err().raw_os_error().unwrap()
}
