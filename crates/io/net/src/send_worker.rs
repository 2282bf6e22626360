//! The send worker: a thread that encrypts and writes one connection's large batches.
//!
//! In a burst, the caller's thread spends most of its time sending data to the replicas, and every
//! small call waits behind that. For a single message, though, the caller can finish sending before
//! a sleeping thread would have woken. So a connection uses its send worker only for a large batch.
//! Messages that follow while the worker is still busy also go through it, which keeps the bytes in
//! order.

use std::io::{self, ErrorKind, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::mpsc::{Receiver, Sender, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};
use std::{hint, thread};

use rustix::event::{PollFd, PollFlags, poll};

use crate::frame::Outbox;
use crate::tls::Session;

/// A batch of this size takes longer to send than a send worker takes to wake.
pub const BULK: usize = 32 << 10;
/// A lower threshold, just over one mail message, for a batch that closely follows another. Rarer
/// batches of that size would keep a thread polling for little work.
const BULK_CONTINUED: usize = 9 << 10;
const CONTINUED_WITHIN: Duration = Duration::from_micros(150);
/// With this many bytes queued, a send worker accepts no more, and the rest waits in the outbox.
const LOAD_MAX: usize = 4 << 20;
/// How much is encrypted at a time. The caller's thread needs the session too, to read.
const PIECE: usize = 64 << 10;
/// How long a send worker polls for another batch before it sleeps. A process that wakes on its
/// processor waits meanwhile, so this must not span the gaps between a large message's batches.
const SPIN: Duration = Duration::from_micros(50);
/// How many emptied outboxes are kept for use again.
const SPARES: usize = 4;

/// Whether a batch is worth a send worker, if the last such batch was `gap` ago.
pub fn is_bulk(len: usize, gap: impl FnOnce() -> Duration) -> bool {
    len >= BULK || (len >= BULK_CONTINUED && gap() < CONTINUED_WITHIN)
}

pub struct SendWorker {
    socket: Arc<TcpStream>,
    batches: Sender<Outbox>,
    spares: Receiver<Outbox>,
    /// Bytes handed over and not yet written.
    load: Arc<AtomicUsize>,
    last_batch: Instant,
}

impl SendWorker {
    pub fn start(socket: &TcpStream, tls: Option<Session>) -> io::Result<Self> {
        let (batches, queue) = channel();
        let (emptied, spares) = sync_channel(SPARES);
        let (socket, load) = (Arc::new(socket.try_clone()?), Arc::<AtomicUsize>::default());
        let worker = Thread { socket: socket.clone(), tls, sealed: Vec::new(), load: load.clone() };
        thread::Builder::new().name("send".into()).spawn(move || worker.run(&queue, &emptied))?;
        Ok(Self { socket, batches, spares, load, last_batch: Instant::now() })
    }

    /// Whether a batch of this size should go to the send worker. While the worker is busy, only it
    /// may write the socket.
    pub fn wants(&self, len: usize) -> bool {
        self.load.load(Acquire) > 0 || is_bulk(len, || self.last_batch.elapsed())
    }

    /// Takes all that is in the outbox, unless it has too much already.
    pub fn take(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        if outbox.is_empty() || self.load.load(Relaxed) >= LOAD_MAX {
            return Ok(());
        }
        let batch = std::mem::replace(outbox, self.spares.try_recv().unwrap_or_default());
        self.last_batch = Instant::now();
        self.load.fetch_add(batch.len(), Relaxed);
        self.batches.send(batch).map_err(|_| ErrorKind::BrokenPipe.into())
    }
}

impl Drop for SendWorker {
    /// The thread has its own descriptor, and may be waiting for room on it.
    fn drop(&mut self) {
        _ = self.socket.shutdown(Shutdown::Both);
    }
}

struct Thread {
    socket: Arc<TcpStream>,
    tls: Option<Session>,
    sealed: Vec<u8>,
    load: Arc<AtomicUsize>,
}

impl Thread {
    fn run(mut self, queue: &Receiver<Outbox>, emptied: &SyncSender<Outbox>) {
        for mut batch in emberfs_spin::jobs(queue, SPIN, hint::spin_loop) {
            if batch.pending().chunks(PIECE).try_for_each(|piece| self.send(piece)).is_err() {
                // The connection's owner hears of it as a hangup.
                _ = self.socket.shutdown(Shutdown::Both);
                return;
            }
            self.load.fetch_sub(batch.len(), Release);
            batch.clear();
            _ = emptied.try_send(batch);
        }
    }

    fn send(&mut self, mut plain: &[u8]) -> io::Result<()> {
        let Some(tls) = &self.tls else { return write_all(&self.socket, plain) };
        self.sealed.clear();
        let mut tls = tls.lock();
        while !plain.is_empty() {
            plain = &plain[tls.writer().write(plain)?..];
            while tls.wants_write() {
                tls.write_tls(&mut self.sealed)?;
            }
        }
        drop(tls);
        write_all(&self.socket, &self.sealed)
    }
}

/// A peer that stops reading ends the wait too, through the socket's own timeout.
fn write_all(mut socket: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match socket.write(bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                _ = poll(&mut [PollFd::new(socket, PollFlags::OUT)], None);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
