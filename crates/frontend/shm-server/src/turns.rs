//! Admission control for the processes that only poll, when they reconnect after a restart.
//!
//! They queue in the backlog of a socket. A few at a time are sent a byte, and hang up once their first
//! call has its answer. So the pollers return as fast as the node can take them, and mail never finds more than
//! those few ahead of it. A turn grants nothing, and a process that gets none goes on without it.

use std::os::fd::AsFd;
use std::path::Path;
use std::time::Duration;
use std::{io, iter, thread};

use emberfs_shm::public_socket::{Connection, Listener};
use emberfs_shm::{SOCKET, TURNS_SUFFIX, now};
use emberfs_types::Instant;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{SendFlags, send};

use crate::registrar::SHORTAGE_PAUSE;

/// A turn mostly waits for one thread to wake another, so it takes several to keep a core busy.
const AT_ONCE_PER_CORE: usize = 4;
/// With more than this, calls would only queue for the engine threads.
const AT_ONCE_MAX: usize = 48;
/// A turn ends after this long, in case its process is frozen or its volume is down.
const TURN_MAX: Duration = Duration::from_millis(50);

/// Gives out turns until this process ends.
pub fn give_turns(runtime_dir: &Path) -> io::Result<()> {
    let at_once = AT_ONCE_MAX.min(thread::available_parallelism()?.get() * AT_ONCE_PER_CORE);
    start(&runtime_dir.join([SOCKET, TURNS_SUFFIX].concat()), at_once, TURN_MAX)
}

fn start(path: &Path, at_once: usize, turn_max: Duration) -> io::Result<()> {
    let listener = Listener::bind(path)?;
    listener.set_nonblocking()?;
    let run = move || serve(&listener, at_once, turn_max);
    thread::Builder::new().name("turns".into()).spawn(run).map(drop)
}

fn serve(listener: &Listener, at_once: usize, turn_max: Duration) {
    // In the order of their ends.
    let mut turns: Vec<(Connection, Instant)> = Vec::new();
    loop {
        let sockets = turns.iter().map(|(socket, _)| socket.as_fd());
        let sockets = sockets.chain((turns.len() < at_once).then(|| listener.as_fd()));
        let mut watched: Vec<_> =
            sockets.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)).collect();
        let left = turns.first().and_then(|&(_, end)| Timespec::try_from(end - now()).ok());
        _ = poll(&mut watched, left.as_ref());
        let are_quiet: Vec<_> = watched.iter().map(|it| it.revents().is_empty()).collect();
        let (mut are_quiet, now) = (are_quiet.into_iter(), now());
        turns.retain(|&(_, end)| are_quiet.next() == Some(true) && now < end);
        for accepted in iter::repeat_with(|| listener.accept()).take(at_once - turns.len()) {
            match accepted {
                Ok(socket) => {
                    _ = send(&socket, &[0], SendFlags::DONTWAIT | SendFlags::NOSIGNAL);
                    turns.push((socket, now + turn_max));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(_) => thread::sleep(SHORTAGE_PAUSE),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::os::unix::net::UnixStream;

    use super::*;

    fn gets_turn(mut socket: &UnixStream, within: Duration) -> bool {
        socket.set_read_timeout(Some(within)).unwrap();
        socket.read_exact(&mut [0]).is_ok()
    }

    /// Gives the process that has the only turn, and the next in line.
    fn queue_of_two(turn_max: Duration) -> [UnixStream; 2] {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("turns");
        start(&path, 1, turn_max).unwrap();
        let queue = [(); 2].map(|()| UnixStream::connect(&path).unwrap());
        assert!(gets_turn(&queue[0], Duration::from_mins(1)));
        queue
    }

    #[test]
    fn the_next_turn_begins_when_a_process_hangs_up() {
        let [first, second] = queue_of_two(Duration::from_hours(1));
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
