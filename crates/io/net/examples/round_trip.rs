//! Times the network's part of an fsync: 4.5 KB to two peers and the first answer back, at mail's
//! pace, for each way of waiting. With the argument `outages` it instead reports every gap in the
//! answers for 20 s, so that a partition can be made and healed beneath it.

use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{self, Duration};

use bytes::Bytes;
use emberfs_net::{Authority, Lane, Net, Settings, Tls};
use emberfs_types::{Instant, NodeId};
use rustix::event::epoll;

const GAP: Duration = Duration::from_micros(600);
const ROUNDS: u64 = 3000;
const FIRST_TOKEN: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Wait {
    Sleep,
    Poll,
}

struct Node {
    net: Net<(u64, Bytes)>,
    epoll: Arc<OwnedFd>,
    inbox: Vec<(NodeId, (u64, Bytes))>,
    wait: Wait,
    born: time::Instant,
}

impl Node {
    fn new(node: u32, authority: Option<&Authority>, wait: Wait) -> Self {
        let epoll = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC).unwrap());
        let settings = Settings {
            endpoint: emberfs_net::Endpoint::FIRST,
            send_workers: false,
            version: emberfs_net::ClusterVersion::default(),
            cluster: "bench".into(),
            node: NodeId(node),
            listen: "127.0.0.1:0".parse().unwrap(),
            peers: (1..=3).map(|peer| (NodeId(peer), String::new())).collect(),
            tls: authority.map(|a| Tls::new(&a.issue("bench", NodeId(node)).unwrap()).unwrap()),
        };
        let net = Net::new(settings, epoll.clone(), FIRST_TOKEN).unwrap();
        let born = time::Instant::now();
        Self { net, epoll, inbox: Vec::new(), wait, born }
    }

    fn turn(&mut self) {
        let now = Instant::default() + self.born.elapsed();
        self.net.flush(now);
        let timeout = if self.wait == Wait::Sleep { GAP } else { Duration::ZERO };
        let timeout = timeout.try_into().unwrap();
        let mut events = [MaybeUninit::uninit(); 8];
        for event in epoll::wait(&self.epoll, &mut events, Some(&timeout)).unwrap().0 {
            self.net.ready(event.data.u64(), event.flags, now, &mut self.inbox);
        }
    }

    fn send(&mut self, round: u64, record: &Bytes) {
        for peer in [2, 3] {
            self.net.send(NodeId(peer), Lane::Data, (round, record.clone()));
        }
    }

    fn echo(mut self, done: &AtomicBool) {
        while !done.load(Relaxed) {
            self.turn();
            while let Some((from, (round, _))) = self.inbox.pop() {
                self.net.send(from, Lane::Data, (round, Bytes::new()));
            }
        }
    }
}

fn with_cluster(authority: Option<&Authority>, wait: Wait, drive: fn(Node)) {
    let (mut primary, done) = (Node::new(1, authority, wait), &AtomicBool::new(false));
    thread::scope(|scope| {
        for peer in [2, 3] {
            let replica = Node::new(peer, authority, wait);
            primary.net.set_addresses(NodeId(peer), vec![replica.net.local_address().unwrap()]);
            scope.spawn(move || replica.echo(done));
        }
        drive(primary);
        done.store(true, Relaxed);
    });
}

fn time_rounds(mut primary: Node) {
    let record = Bytes::from(vec![7; 4608]);
    let mut times = Vec::new();
    for round in 0..ROUNDS {
        let began = time::Instant::now();
        primary.send(round, &record);
        while !primary.inbox.drain(..).any(|(_, (answered, _))| answered == round) {
            primary.turn();
        }
        times.push(began.elapsed());
        while began.elapsed() < GAP {
            primary.turn();
        }
    }
    times.sort();
    println!("p50 {:5.1?}  p99 {:5.1?}", times[times.len() / 2], times[times.len() * 99 / 100]);
}

fn report_outages(mut primary: Node) {
    let mut heard = Duration::ZERO;
    while primary.born.elapsed() < Duration::from_secs(20) {
        primary.send(0, &Bytes::new());
        primary.turn();
        if primary.inbox.drain(..).count() > 0 {
            let (before, now) = (heard, primary.born.elapsed());
            if now > before + Duration::from_millis(100) {
                println!("silent from {before:.3?} to {now:.3?}");
            }
            heard = now;
        }
        thread::sleep(GAP);
    }
}

fn main() {
    let authority = Authority::generate("bench").unwrap();
    if std::env::args().any(|argument| argument == "outages") {
        return with_cluster(Some(&authority), Wait::Sleep, report_outages);
    }
    for _ in 0..3 {
        for (name, authority) in [("plain", None), ("TLS", Some(&authority))] {
            for wait in [Wait::Sleep, Wait::Poll] {
                print!("{name:6}{:12}", format!("{wait:?}"));
                with_cluster(authority, wait, time_rounds);
            }
        }
    }
}
