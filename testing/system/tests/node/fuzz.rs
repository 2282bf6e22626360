//! Random FUSE requests go through a real daemon, which must answer each once and stay alive.
//!
//! The test takes the supervisor's place, and gives the daemon a packet socket as its `/dev/fuse`.
//! So it can send what no kernel would: unknown inodes and handles, extreme numbers, short requests.
//! `EMBERFS_FUZZ_SEED` and `EMBERFS_FUZZ_REQUESTS` choose another run.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Child;
use std::time::{Duration, Instant};

use emberfs_harness::{Cluster, deliver, wait_for};
use emberfs_shm::{Handshake, LockProbe, Probe, SOCKET};
use emberfs_types::{FileId, Lock};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::{AddressFamily, SendFlags, SocketFlags, SocketType, send, socketpair};

use crate::{config, small_cluster};

const REQUESTS: u64 = 40_000;
/// Calls on a volume that does not exist wait for seconds, so many must be in flight.
const IN_FLIGHT_MAX: usize = 512;
const REPLY_TIMEOUT: Duration = Duration::from_mins(1);

const FORGET: u32 = 2;
const CREATE: u32 = 35;
const SETLKW: u32 = 33;
const INTERRUPT: u32 = 36;
const BATCH_FORGET: u32 = 42;

/// Each opcode's arguments, as in `<linux/fuse.h>`: `n`ame, `i`node, `h`andle, `m`ode, open `f`lags,
/// `s`mall number, lock `r`ange, `d`ata with its length in the `l` before it, and any number of `4` or `8` bytes.
const LAYOUTS: &[(u32, &str)] = &[
    (1, "n"),
    (FORGET, "8"),
    (3, "s4h"),
    (4, "44h88888444m4444"),
    (5, ""),
    (6, "nn"),
    (8, "m444n"),
    (9, "m4n"),
    (10, "n"),
    (11, "n"),
    (12, "inn"),
    (13, "in"),
    (14, "fs"),
    (15, "h8ls8f4"),
    (16, "h8ls8f4d"),
    (17, ""),
    (18, "hfs8"),
    (20, "hs4"),
    (22, "44n"),
    (25, "h88"),
    (26, "4444"),
    (27, "fs"),
    (28, "h8ls8f4"),
    (29, "hfs8"),
    (30, "hs4"),
    (31, "h8rs4s4"),
    (32, "h8rs4s4"),
    (SETLKW, "h8rs4s4"),
    (CREATE, "fm4sn"),
    (INTERRUPT, "8"),
    (BATCH_FORGET, "s4i8"),
    (43, "h88s4"),
    (45, "is4nn"),
    (51, "fm4sn"),
    (4096, "8"),
];

const NAMES: &[&str] = &[
    "a",
    "b",
    "c",
    "d",
    "volume",
    "dovecot-uidlist.lock",
    "",
    ".",
    "..",
    "a/b",
    ".emberfs-",
    ".emberfs-auth0",
    ".emberfs-look-1-1",
    ".emberfs-look-2-7",
    ".emberfs-look-18446744073709551615--1",
];

/// Limits of the integer types, and the offsets and sizes that the daemon gives a meaning of its own.
const EXTREMES: &[u64] =
    &[4096, 1 << 20, u32::MAX as u64, 0x7eb1_1d5e_a5ed_0b5d, i64::MAX as u64, u64::MAX];

/// Makes requests, mostly about the inodes and handles that earlier replies gave.
struct Generator {
    rng: SmallRng,
    inodes: Vec<u64>,
    /// Each with its inode.
    handles: Vec<(u64, u64)>,
    pids: Vec<u32>,
    /// This process's channel, which the library's probes must name.
    channel: u32,
}

impl Generator {
    fn number(&mut self) -> u64 {
        match self.rng.random_range(0..10) {
            0 => self.rng.random(),
            1 | 2 => self.pick(EXTREMES).wrapping_sub(self.rng.random_range(0..2)),
            3..6 => self.rng.random_range(0..10_000),
            _ => self.rng.random_range(0..3),
        }
    }

    fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        *from.choose(&mut self.rng).unwrap()
    }

    fn inode(&mut self) -> u64 {
        match self.rng.random_range(0..200) {
            0 => self.number(),
            1 => u64::MAX - self.rng.random_range(0..3),
            2..60 => 1,
            _ => *self.inodes.choose(&mut self.rng).unwrap_or(&1),
        }
    }

    fn name(&mut self) -> Vec<u8> {
        let channel = if self.rng.random() { self.channel } else { self.number() as u32 };
        let open = LockProbe { channel, number: self.number() as u32 }.open_id();
        let probes = [
            Probe::Authenticate { channel },
            Probe::Upgrade { file: FileId::from_number(self.inode()), open },
            Probe::Directory { tag: 0 },
            Probe::LockOwner { channel },
        ];
        if self.rng.random_ratio(1, 4) {
            self.pick(&probes).name().into()
        } else {
            self.pick(NAMES).into()
        }
    }

    /// The opcode, the inode and the whole request.
    fn request(&mut self, unique: u64) -> (u32, u64, Vec<u8>) {
        let (opcode, layout) = self.pick(LAYOUTS);
        let known = self.handles.choose(&mut self.rng).copied();
        let known = known.filter(|_| layout.contains('h') && self.rng.random_ratio(9, 10));
        let (handle, inode) = known.unwrap_or_else(|| (self.number(), self.inode()));
        let (mut arguments, mut len) = (Vec::new(), 0);
        for field in layout.chars() {
            let kinds = [libc::S_IFREG, libc::S_IFREG, libc::S_IFIFO, libc::S_IFDIR];
            let flags = [0, 0, libc::O_EXCL, libc::O_TRUNC, libc::O_APPEND, libc::O_SYNC];
            let (value, size) = match field {
                'n' => {
                    arguments.extend(self.name());
                    (0, 1)
                }
                'd' => {
                    arguments.resize(arguments.len() + len.min(1 << 16), b'x');
                    (0, 0)
                }
                'r' => {
                    let probe = LockProbe { channel: self.channel, number: self.number() as u32 };
                    let ranges = [probe.range(), (0, Lock::END), (self.number(), self.number())];
                    let (start, end) = self.pick(&ranges);
                    arguments.extend(start.to_le_bytes());
                    (end, 8)
                }
                'i' => (self.inode(), 8),
                'h' => (handle, 8),
                'm' => (u64::from(self.pick(&kinds) | self.pick(&[0o777, 0o6777, 0o600])), 4),
                'f' => (u64::from(self.pick(&flags).cast_unsigned()) | self.number() & 3, 4),
                's' => (self.rng.random_range(0..4), 4),
                'l' => {
                    len = self.number() as u32 as usize;
                    (len as u64, 4)
                }
                '4' => (self.number(), 4),
                _ => (self.number(), 8),
            };
            arguments.extend(&value.to_le_bytes()[..size]);
        }
        if self.rng.random_ratio(1, 50) {
            arguments.truncate(self.rng.random_range(0..=arguments.len()));
        }
        let (user, pid) =
            (self.pick(&[0, 1000, u32::MAX]), *self.pids.choose(&mut self.rng).unwrap());
        (opcode, inode, packet(opcode, unique, inode, [user, user, pid], &arguments))
    }

    fn learn(&mut self, opcode: u32, inode: u64, reply: &[u8]) {
        let word = |at: usize| u64::from_le_bytes(reply[at..at + 8].try_into().unwrap());
        match opcode {
            1 | 6 | 8 | 9 | 13 => self.inodes.push(word(0)),
            14 | 27 => self.handles.push((word(0), inode)),
            CREATE | 51 => {
                self.inodes.push(word(0));
                self.handles.push((word(reply.len() - 16), word(0)));
            }
            _ => {}
        }
        // Forgetting the oldest makes requests meet on the same files.
        self.inodes.drain(..self.inodes.len().saturating_sub(24));
        self.handles.drain(..self.handles.len().saturating_sub(12));
    }
}

fn packet(opcode: u32, unique: u64, inode: u64, caller: [u32; 3], arguments: &[u8]) -> Vec<u8> {
    let mut packet = [40 + arguments.len() as u32, opcode].map(u32::to_le_bytes).concat();
    packet.extend([unique, inode].map(u64::to_le_bytes).concat());
    packet.extend(caller.map(u32::to_le_bytes).concat());
    [&packet, &[0; 4][..], arguments].concat()
}

/// A daemon whose kernel is this test.
struct Daemon {
    child: Child,
    _keeper: emberfs_shm_server::LogKeeper,
    device: OwnedFd,
    /// The opcode and inode of each request that has no reply yet.
    waiting: BTreeMap<u64, (u32, u64)>,
    /// The opcodes that have succeeded, and how often.
    successes: BTreeMap<u32, u64>,
    buffer: Vec<u8>,
}

impl Daemon {
    fn start(cluster: &Cluster, node: u32) -> Self {
        cluster.kill(node).unwrap();
        let (device, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
                .unwrap();
        // Unlike the real device, a socket can be too full to take a reply.
        rustix::net::sockopt::set_socket_send_buffer_size_force(&theirs, 1 << 29).unwrap();
        let log = File::options().append(true).open(cluster.node_dir(node).join("log")).unwrap();
        let mut command = cluster.command();
        command.args(["node", "--config"]).arg(cluster.node_dir(node).join("config.toml"));
        command.env("EMBERFS_SUPERVISOR", std::process::id().to_string());
        command.env("EMBERFS_GATE", "1");
        let proof = emberfs_journal::FileJournal::new_proof().unwrap();
        let map_cache = rustix::fs::memfd_create("map", rustix::fs::MemfdFlags::empty()).unwrap();
        command.env("EMBERFS_RESTART_PROOF", proof.as_raw_fd().to_string());
        command.env("EMBERFS_MAP_CACHE", map_cache.as_raw_fd().to_string());
        let keeper = emberfs_shm_server::LogKeeper::new().unwrap();
        command.stdin(theirs).stdout(keeper.socket_for_daemon().unwrap()).stderr(log);
        let child = command.spawn().unwrap();
        let (waiting, successes) = Default::default();
        Self { child, _keeper: keeper, device, waiting, successes, buffer: vec![0; 2 << 20] }
    }

    fn send(&self, packet: &[u8]) {
        send(&self.device, packet, SendFlags::NOSIGNAL).expect("the daemon is alive");
    }

    /// Takes replies until at most `limit` requests have none.
    fn receive(&mut self, limit: usize, generator: &mut Generator) {
        let deadline = Instant::now() + REPLY_TIMEOUT;
        loop {
            // A short wait for the last request lets the next build on its reply.
            let wait = Duration::from_micros(if self.waiting.len() > limit { 50_000 } else { 20 });
            let mut fds = [PollFd::new(&self.device, PollFlags::IN)];
            if poll(&mut fds, Some(&wait.try_into().unwrap())).unwrap() == 0 {
                if self.waiting.len() <= limit {
                    return;
                }
                assert!(Instant::now() < deadline, "no reply to {:?}", self.waiting);
                for (unique, _) in self.waiting.iter().filter(|(_, it)| it.0 == SETLKW) {
                    self.send(&packet(INTERRUPT, unique | 1, 0, [0; 3], &unique.to_le_bytes()));
                }
                continue;
            }
            let len = rustix::io::read(&self.device, &mut self.buffer).unwrap_or(0);
            assert!(len >= 16, "the daemon has died");
            let unique = u64::from_le_bytes(self.buffer[8..16].try_into().unwrap());
            // Notifications have no id.
            if unique != 0 {
                let (opcode, inode) = self.waiting.remove(&unique).expect("one reply each");
                if self.buffer[4..8] == [0; 4] {
                    *self.successes.entry(opcode).or_default() += 1;
                    generator.learn(opcode, inode, &self.buffer[16..len]);
                }
            }
        }
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

fn fuzz(is_primary: bool) {
    let cluster = small_cluster().logs_under("/dev/shm").start().unwrap();
    cluster.emberfs(&[&"volume", &"create", &cluster.mount(1).join("volume")]).unwrap();
    let (supervisor, others) = (cluster.supervisor(3).unwrap(), [1, 2].map(|it| cluster.pid(it)));
    let mut daemon = Daemon::start(&cluster, 3);
    cluster.wait_until_healthy().unwrap();
    if is_primary {
        cluster.move_volume(&cluster.mount(1), 3).unwrap();
    }

    // Probes count only if they come from the owner of the channel that they name.
    let channel = UnixStream::connect(config(&cluster, 3).runtime_dir().join(SOCKET)).unwrap();
    let (handshake, files) =
        wait_for("a handshake", || Handshake::receive(channel.as_fd())).unwrap();
    let _log = emberfs_shm::Sender::map(files.log.as_fd()).unwrap();

    // The supervisor's remaining child has lookups of its own.
    let children = format!("/proc/{supervisor}/task/{supervisor}/children");
    let children = fs::read_to_string(children).unwrap();
    let children = children.split_whitespace().map(|pid| pid.parse().unwrap());
    let pids = children.chain([0, supervisor, std::process::id(), u32::MAX]).collect();
    let rng = SmallRng::seed_from_u64(setting("EMBERFS_FUZZ_SEED", 1) * 2 + u64::from(is_primary));
    let mut generator = Generator {
        rng,
        inodes: Vec::new(),
        handles: Vec::new(),
        pids,
        channel: handshake.channel,
    };
    for number in 1..=setting("EMBERFS_FUZZ_REQUESTS", REQUESTS) {
        // The top bit says that an earlier daemon had read the request.
        let unique = (2 * number) | u64::from(generator.rng.random_ratio(1, 2000)) << 63;
        let (opcode, inode, request) = generator.request(unique);
        daemon.send(&request);
        // A short interrupt gets an error, and a whole one nothing.
        let is_silent = [FORGET, BATCH_FORGET].contains(&opcode)
            || (opcode == INTERRUPT && request.len() == 48);
        if !is_silent {
            daemon.waiting.insert(unique, (opcode, inode));
        }
        daemon.receive(IN_FLIGHT_MAX, &mut generator);
    }
    daemon.receive(0, &mut generator);

    for opcode in [1, 4, 9, 10, 12, 13, 14, 15, 16, 20, 28, 32, CREATE, 43] {
        assert!(daemon.successes.contains_key(&opcode), "too shallow: {:?}", daemon.successes);
    }
    // Node 3's real mount has no daemon, so only the others can show that the volume still works.
    deliver(&cluster.mount(1).join("inbox"), b"hello").unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("inbox")).unwrap(), b"hello");
    assert_eq!(daemon.child.try_wait().unwrap(), None);
    assert_eq!([1, 2].map(|it| cluster.pid(it).ok()), others.map(Result::ok));
}

#[test]
fn no_request_stops_a_primary() {
    fuzz(true);
}

#[test]
fn no_request_stops_a_replica_or_its_primary() {
    fuzz(false);
}
