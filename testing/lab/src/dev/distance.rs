//! Puts a distance between the nodes of a development cluster, by relaying their connections.
//!
//! Each node has a thread that passes on what its peers send it, and what it answers, half a round
//! trip later. Waking that thread would add more than a flush takes, so it polls if there are cores
//! to spare.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::num::NonZeroU64;
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

const CORES_TO_POLL: usize = 16;
const PIECE_BYTES: usize = 256 << 10;
/// A stream is not read while this much of it is on its way.
const IN_FLIGHT_MAX: usize = 16 << 20;
/// How soon a receiver that had no room is tried again.
const RETRY: Duration = Duration::from_micros(200);

/// Returns an address that leads to `node`, for as long as this process runs.
pub fn relay(node: SocketAddr, round_trip: Duration) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    let is_polling = thread::available_parallelism()?.get() >= CORES_TO_POLL;
    thread::Builder::new().name("relay".into()).spawn(move || {
        serve(&listener, node, round_trip / 2, is_polling).expect("the relay goes on");
    })?;
    Ok(address)
}

fn serve(
    listener: &TcpListener,
    node: SocketAddr,
    delay: Duration,
    is_polling: bool,
) -> io::Result<()> {
    emberfs_host::raise_descriptor_limit()?;
    rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
    let (mut streams, mut buffer) = (Vec::<Stream>::new(), vec![0; PIECE_BYTES]);
    loop {
        let due = streams.iter().filter_map(|it| Some(it.pieces.front()?.0)).min();
        let wait = due.map(|it| it.saturating_duration_since(Instant::now()));
        let wait = if is_polling { Some(Duration::ZERO) } else { wait };
        let wait = wait.map(|it| Timespec::try_from(it).expect("it is short"));
        let readers = streams.iter().filter(|it| it.has_room());
        let mut fds: Vec<_> = readers.map(|it| PollFd::new(&it.from, PollFlags::IN)).collect();
        fds.push(PollFd::new(listener, PollFlags::IN));
        rustix::io::retry_on_intr(|| poll(&mut fds, wait.as_ref()))?;
        let mut ready: Vec<_> = fds.iter().map(|it| !it.revents().is_empty()).collect();

        let (now, is_called) = (Instant::now(), ready.pop() == Some(true));
        let readers = streams.iter_mut().filter(|it| it.has_room());
        for (stream, _) in readers.zip(ready).filter(|(_, is_ready)| *is_ready) {
            stream.take(&mut buffer, now + delay);
        }
        streams.retain_mut(|stream| stream.pass_on(now));
        if is_called {
            // The caller's connection closes if the node is down.
            streams.extend(connect(listener, node).into_iter().flatten());
        }
    }
}

fn connect(listener: &TcpListener, node: SocketAddr) -> io::Result<[Stream; 2]> {
    let (caller, node) = (listener.accept()?.0, TcpStream::connect(node)?);
    Ok([Stream::new(caller.try_clone()?, node.try_clone()?)?, Stream::new(node, caller)?])
}

/// One direction of a connection.
struct Stream {
    from: TcpStream,
    to: TcpStream,
    /// What is on its way, and when each piece arrives. An empty piece is the end.
    pieces: VecDeque<(Instant, Vec<u8>)>,
    in_flight: usize,
}

impl Stream {
    fn new(from: TcpStream, to: TcpStream) -> io::Result<Self> {
        to.set_nodelay(true)?;
        to.set_nonblocking(true)?;
        Ok(Self { from, to, pieces: VecDeque::new(), in_flight: 0 })
    }

    fn has_room(&self) -> bool {
        self.in_flight < IN_FLIGHT_MAX && self.pieces.back().is_none_or(|it| !it.1.is_empty())
    }

    fn take(&mut self, buffer: &mut [u8], arrival: Instant) {
        let len = match self.from.read(buffer) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
            read => read.unwrap_or(0),
        };
        self.in_flight += len;
        self.pieces.push_back((arrival, buffer[..len].to_vec()));
    }

    /// Delivers what has arrived. Returns whether the stream is still open.
    fn pass_on(&mut self, now: Instant) -> bool {
        while let Some((arrival, bytes)) = self.pieces.front_mut().filter(|it| it.0 <= now) {
            match self.to.write(bytes) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => *arrival = now + RETRY,
                Ok(0) | Err(_) => {
                    let _ = self.to.shutdown(Shutdown::Both);
                    return false;
                }
                Ok(len) => {
                    self.in_flight -= len;
                    bytes.drain(..len);
                    if bytes.is_empty() {
                        self.pieces.pop_front();
                    }
                }
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_delays_both_ways_and_passes_on_every_byte_and_the_end() {
        let node = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let round_trip = Duration::from_millis(40);
        let mut caller =
            TcpStream::connect(relay(node.local_addr().unwrap(), round_trip).unwrap()).unwrap();
        let answer: Vec<u8> = (0..3 * IN_FLIGHT_MAX).map(|it| (it % 251) as u8).collect();
        thread::scope(|scope| {
            scope.spawn(|| {
                let mut peer = node.accept().unwrap().0;
                peer.read_exact(&mut [0]).unwrap();
                peer.write_all(&answer).unwrap();
            });
            let (asked, mut got) = (Instant::now(), vec![0]);
            caller.write_all(b"?").unwrap();
            caller.read_exact(&mut got).unwrap();
            assert!(asked.elapsed() >= round_trip);
            caller.read_to_end(&mut got).unwrap();
            assert!(got == answer);
        });
    }
}
