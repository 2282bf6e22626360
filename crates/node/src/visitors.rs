//! Serves each connection to a socket on a thread of its own, for those who may take their time.

use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

/// Further connections to one socket are closed at once.
const VISITORS_MAX: usize = 128;
/// Accepting fails again at once while the process is out of descriptors.
const RETRY: Duration = Duration::from_millis(100);

/// Accepts connections for as long as the daemon runs. An error in serving one is its own affair.
pub fn receive<Stream: Send + 'static, Address>(
    name: &'static str,
    accept: impl Fn() -> io::Result<(Stream, Address)> + Send + 'static,
    serve: impl Fn(Stream) -> io::Result<()> + Send + Sync + 'static,
) -> io::Result<()> {
    let thread = move || thread::Builder::new().name(name.into());
    let serve = Arc::new(serve);
    let door = move || {
        loop {
            let Ok((stream, _)) = accept() else {
                thread::sleep(RETRY);
                continue;
            };
            if Arc::strong_count(&serve) <= VISITORS_MAX {
                let serve = serve.clone();
                _ = thread().spawn(move || serve(stream));
            }
        }
    };
    thread().spawn(door).map(drop)
}
