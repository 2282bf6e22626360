//! `bench floor`: only the unavoidable work of a replicated fsync. Speed targets are ratios to it.
//!
//! Writers hand 1 to 8 KB to a node through shared memory. The node sends each batch to two replicas
//! over loopback TCP, and all three store it as the journal does: by one direct, durable write, or on
//! tmpfs by a copy into a mapped file. A write is done when the node and one replica have stored it,
//! and is timed from when it was due. The node and the replicas poll: three busy cores.
//! The replicas can also be on other machines.

use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::value_parser;
use memmap2::{Advice, MmapMut};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::fs::{MemfdFlags, OFlags, fadvise, fcntl_setfl, fstatfs, memfd_create};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};
use rustix::net::{RecvFlags, recv};
use rustix::thread::{CpuSet, futex, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

use crate::load::{self, Common, Operation, Pace};
use crate::sys::{self, SLOT, SLOT_BYTES, Slots};
use crate::worker::{self, Worker};

const PAGE: usize = 4096;
const JOURNAL: usize = 128 << 20;
/// A batch on the wire is its length and then its bytes.
const PREFIX: usize = size_of::<u32>();
/// How long a writer polls for its answer before it sleeps.
const SPIN: Duration = Duration::from_micros(300);
/// With this many cores each poller gets one to itself, and the writers share the rest.
const CORES_TO_PIN: usize = 8;
const POLLERS: usize = 3;
const PROCESSES_MAX: u32 = 512;

/// The states of a writer's slot.
const IDLE: u32 = 0;
const POSTED: u32 = 1;
const ASLEEP: u32 = 2;

/// The options of `bench floor`.
#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
#[group(skip)]
pub struct Options {
    /// The directory for the three logs, on a disk or on tmpfs
    #[arg(long, value_name = "PATH")]
    dir: PathBuf,
    /// How many processes write
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u32).range(1..=i64::from(PROCESSES_MAX)))]
    processes: u32,
    /// Writes per second over all processes, arriving at random; 0 is unlimited
    #[arg(long, default_value_t = 0)]
    rate: u32,
    /// Only be a replica for one run on another machine, which names this address in --replicas
    #[arg(long, value_name = "HOST:PORT", value_parser = address, conflicts_with = "replicas")]
    listen: Option<SocketAddr>,
    /// Use the two replicas that listen at these addresses, instead of starting them on this machine
    #[arg(long, value_name = "HOST:PORT", value_parser = address, value_delimiter = ',')]
    replicas: Vec<SocketAddr>,
    #[command(flatten)]
    common: Common,
}

#[derive(Debug, Serialize, Deserialize)]
enum Role {
    Replica(usize),
    Node([SocketAddr; 2]),
    Writer(Pace),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Job {
    options: Options,
    slots: PathBuf,
    role: Role,
}

fn address(text: &str) -> Result<SocketAddr> {
    text.to_socket_addrs()?.next().context("the host has no address")
}

pub fn run(options: &Options) -> Result<()> {
    if let Some(address) = options.listen {
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        return replica(Journal::new(&options.dir)?, &listener);
    }
    let shared = File::from(memfd_create("slots", MemfdFlags::CLOEXEC)?);
    shared.set_len(u64::from(options.processes) * SLOT as u64)?;
    let slots = PathBuf::from(format!("/proc/{}/fd/{}", std::process::id(), shared.as_raw_fd()));
    let job =
        |role| worker::Job::Floor(Job { options: options.clone(), slots: slots.clone(), role });

    let (mut first, mut second);
    let replicas = match options.replicas[..] {
        [] => {
            first = Worker::spawn(&job(Role::Replica(1)))?;
            second = Worker::spawn(&job(Role::Replica(2)))?;
            [first.receive()?, second.receive()?]
        }
        [one, other] => [one, other],
        _ => bail!("give --replicas two addresses, with a comma between them"),
    };
    let mut node = Worker::spawn(&job(Role::Node(replicas)))?;
    node.receive::<()>()?;

    let (rate, of) = (options.rate.into(), options.processes);
    let pace = Pace { rate, of, seed: rand::random(), closed_loop: false, ..Pace::FLAT_OUT };
    let writers = (0..of).map(|turn| job(Role::Writer(Pace { turn, ..pace })));
    let [measured] = load::measure(&[writers.collect()], options.common)?;
    if options.common.json {
        println!("{}", serde_json::to_string(&measured.summary)?);
    } else {
        measured.summary.print(&format!("the floor: {of} processes, three copies"));
    }
    Ok(())
}

impl Job {
    pub fn run(self) -> Result<()> {
        let slots = Slots::map(&File::options().read(true).write(true).open(&self.slots)?)?;
        let batch = vec![0; PREFIX + slots.len() * SLOT_BYTES];
        match self.role {
            Role::Replica(poller) => {
                pin(Some(poller))?;
                let journal = Journal::new(&self.options.dir)?;
                let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
                worker::send(&listener.local_addr()?)?;
                replica(journal, &listener)
            }
            Role::Node(replicas) => {
                pin(Some(0))?;
                node(Journal::new(&self.options.dir)?, batch, &slots, replicas)
            }
            Role::Writer(pace) => {
                pin(None)?;
                let mut rng = SmallRng::from_os_rng();
                let data = (0..SLOT_BYTES).map(|_| rng.random()).collect();
                let writer = Writer { slots, slot: pace.turn as usize, rng, data, len: 0 };
                load::drive(writer, pace, self.options.common)
            }
        }
    }
}

fn pin(poller: Option<usize>) -> io::Result<()> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).rev().filter(|&core| allowed.is_set(core)).collect();
    if cores.len() >= CORES_TO_PIN {
        let mut set = CpuSet::new();
        for &core in poller.map_or(&cores[POLLERS..], |poller| &cores[poller..=poller]) {
            set.set(core);
        }
        sched_setaffinity(None, &set)?;
    }
    Ok(())
}

struct Journal {
    /// The file itself on tmpfs, and otherwise the memory that is written from.
    map: MmapMut,
    disk: Option<File>,
    end: usize,
}

impl Journal {
    fn new(dir: &Path) -> Result<Self> {
        let unnamed =
            File::options().read(true).write(true).custom_flags(libc::O_TMPFILE).open(dir);
        let mut file =
            unnamed.with_context(|| format!("cannot make a file in {}", dir.display()))?;
        // Written beforehand, so that a flush allocates nothing.
        io::copy(&mut io::repeat(0).take(JOURNAL as u64), &mut file)?;
        file.sync_all()?;
        let (map, disk) = if fstatfs(&file)?.f_type == libc::TMPFS_MAGIC {
            (sys::map_unnamed(&file)?, None)
        } else {
            fcntl_setfl(&file, OFlags::DIRECT)?;
            fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
            (MmapMut::map_anon(JOURNAL)?, Some(file))
        };
        map.advise(Advice::PopulateWrite)?;
        Ok(Self { map, disk, end: 0 })
    }

    fn flush(&mut self, batch: &[u8]) -> io::Result<()> {
        if self.end + batch.len() > JOURNAL {
            self.end = 0;
        }
        let pages = &mut self.map[self.end..][..batch.len().next_multiple_of(PAGE)];
        pages[..batch.len()].copy_from_slice(batch);
        if let Some(disk) = &self.disk {
            pwritev2(disk, &[IoSlice::new(pages)], self.end as u64, ReadWriteFlags::DSYNC)?;
        }
        self.end += pages.len();
        Ok(())
    }
}

/// Takes what has arrived, which may be nothing.
fn poll(socket: &TcpStream, into: &mut [u8]) -> Result<usize> {
    match recv(socket, into, RecvFlags::DONTWAIT) {
        Ok((0, _)) => bail!("the connection has closed"),
        Ok((len, _)) => Ok(len),
        Err(Errno::AGAIN) => Ok(0),
        Err(errno) => Err(errno.into()),
    }
}

fn receive(socket: &TcpStream, into: &mut [u8]) -> Result<()> {
    let mut got = 0;
    while got < into.len() {
        got += poll(socket, &mut into[got..])?;
    }
    Ok(())
}

fn replica(mut journal: Journal, listener: &TcpListener) -> Result<()> {
    let mut batch = vec![0; PROCESSES_MAX as usize * SLOT_BYTES];
    let (mut node, _) = listener.accept()?;
    node.set_nodelay(true)?;
    let mut len = [0; PREFIX];
    // The run is over when the node goes, and it may go at any point.
    while receive(&node, &mut len).is_ok() {
        let batch = batch
            .get_mut(..u32::from_le_bytes(len) as usize)
            .context("the sender is not `bench floor`")?;
        let Ok(()) = receive(&node, batch) else { break };
        journal.flush(batch)?;
        let Ok(()) = node.write_all(&[0]) else { break };
    }
    Ok(())
}

fn node(
    mut journal: Journal,
    mut batch: Vec<u8>,
    slots: &Slots,
    to: [SocketAddr; 2],
) -> Result<()> {
    let mut replicas = [TcpStream::connect(to[0])?, TcpStream::connect(to[1])?];
    replicas.iter().try_for_each(|replica| replica.set_nodelay(true))?;
    worker::send(&())?;
    let (mut sent, mut acknowledged, mut taken) = (0, [0; 2], Vec::new());
    loop {
        let mut end = PREFIX;
        for slot in (0..slots.len()).filter(|&slot| slots.state(slot).load(SeqCst) != IDLE) {
            end += slots.get(slot, &mut batch[end..]);
            taken.push(slot);
        }
        if taken.is_empty() {
            continue;
        }
        batch[..PREFIX].copy_from_slice(&((end - PREFIX) as u32).to_le_bytes());
        replicas.iter_mut().try_for_each(|replica| replica.write_all(&batch[..end]))?;
        sent += 1;
        journal.flush(&batch[PREFIX..end])?;
        while acknowledged.iter().all(|&count| count < sent) {
            for (replica, count) in replicas.iter().zip(&mut acknowledged) {
                *count += poll(replica, &mut [0; 256])?;
            }
        }
        for state in taken.drain(..).map(|slot| slots.state(slot)) {
            if state.swap(IDLE, SeqCst) == ASLEEP {
                futex::wake(state, futex::Flags::empty(), 1)?;
            }
        }
    }
}

struct Writer {
    slots: Slots,
    slot: usize,
    rng: SmallRng,
    data: Vec<u8>,
    len: usize,
}

impl Operation for Writer {
    fn prepare(&mut self, _: u64) -> io::Result<usize> {
        self.len = self.rng.random_range(1024..=SLOT_BYTES);
        Ok(self.len)
    }

    fn perform(&mut self) -> io::Result<()> {
        /// A node that has died would otherwise be waited for for ever.
        const TIMEOUT: futex::Timespec = futex::Timespec { tv_sec: 30, tv_nsec: 0 };
        let state = self.slots.state(self.slot);
        self.slots.put(self.slot, &self.data[..self.len]);
        state.store(POSTED, SeqCst);
        let posted = Instant::now();
        while state.load(SeqCst) != IDLE && posted.elapsed() < SPIN {
            std::thread::yield_now();
        }
        if state.compare_exchange(POSTED, ASLEEP, SeqCst, SeqCst).is_ok() {
            while state.load(SeqCst) == ASLEEP {
                match futex::wait(state, futex::Flags::empty(), ASLEEP, Some(&TIMEOUT)) {
                    Ok(()) | Err(Errno::AGAIN | Errno::INTR) => {}
                    Err(errno) => return Err(errno.into()),
                }
            }
        }
        Ok(())
    }
}
