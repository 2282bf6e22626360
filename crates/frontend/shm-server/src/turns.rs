//! Admission control for the processes that only poll, when they reconnect after a restart.
//!
//! They queue in the backlog of a socket. A few at a time are sent a byte, and hang up once their first
//! call has its answer. So the crowd returns as fast as the node can take it, and mail never finds more than
//! those few ahead of it. A turn grants nothing, and a process that gets none goes on without it.

use std::os::fd::AsFd;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io, thread};

use emberfs_shm::{SOCKET, TURNS_SUFFIX};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendFlags, send};

use crate::registrar::{SHORTAGE_PAUSE, protect};

/// Each turn keeps about one core busy. With more than this, calls would queue for the engine threads.
const AT_ONCE_MAX: usize = 8;
/// A turn ends after this long, in case its process is frozen or its volume is down.
const TURN_MAX: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

/// Gives out turns until this process ends.
pub fn give_turns(runtime_dir: &Path) -> io::Result<()> {
    let at_once = (thread::available_parallelism()?.get() / 2).clamp(2, AT_ONCE_MAX);
    start(&runtime_dir.join([SOCKET, TURNS_SUFFIX].concat()), at_once, TURN_MAX)
}

fn start(path: &Path, at_once: usize, turn_max: Timespec) -> io::Result<()> {
    _ = fs::remove_file(path);
    let listener = Arc::new(UnixListener::bind(path)?);
    protect(listener.as_fd(), path, 0o666)?;
    for listener in std::iter::repeat_n(listener, at_once) {
        thread::Builder::new().name("turns".into()).spawn(move || serve(&listener, turn_max))?;
    }
    Ok(())
}

fn serve(listener: &UnixListener, turn_max: Timespec) -> ! {
    loop {
        let Ok((socket, _)) = listener.accept() else {
            thread::sleep(SHORTAGE_PAUSE);
            continue;
        };
        _ = send(&socket, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
        _ = poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&turn_max));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use super::*;

    fn gets_turn(mut socket: &UnixStream, within: Duration) -> bool {
        socket.set_read_timeout(Some(within)).unwrap();
        socket.read_exact(&mut [0]).is_ok()
    }

    /// Gives the process that has the only turn, and the next in line.
    fn queue_of_two(turn_max: Timespec) -> [UnixStream; 2] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("turns");
        start(&path, 1, turn_max).unwrap();
        let queue = [(); 2].map(|()| UnixStream::connect(&path).unwrap());
        assert!(gets_turn(&queue[0], Duration::from_mins(1)));
        queue
    }

    #[test]
    fn the_next_turn_begins_when_a_process_hangs_up() {
        let [first, second] = queue_of_two(Timespec { tv_sec: 3600, tv_nsec: 0 });
        assert!(!gets_turn(&second, Duration::from_millis(100)));
        drop(first);
        assert!(gets_turn(&second, Duration::from_mins(1)));
    }

    #[test]
    fn a_process_that_never_hangs_up_loses_its_turn() {
        let [_first, second] = queue_of_two(TURN_MAX);
        assert!(gets_turn(&second, Duration::from_mins(1)));
    }
}
