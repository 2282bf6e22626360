//! Real sockets on loopback, driven as a node drives them.

use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use emberfs_net::{Authority, Credentials, FRAME_MAX, Lane, Net, Settings, Tls};
use emberfs_types::{Instant, NodeId};
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::time::{ClockId, clock_gettime};

const CLUSTER: &str = "mail";
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

struct End {
    net: Net<Bytes>,
    epoll: Arc<OwnedFd>,
    inbox: Vec<(NodeId, Bytes)>,
}

impl End {
    fn new(cluster: &str, node: NodeId, credentials: Option<&Credentials>) -> Self {
        Self::at("127.0.0.1:0".parse().unwrap(), cluster, node, credentials)
    }

    fn at(listen: SocketAddr, cluster: &str, node: NodeId, keys: Option<&Credentials>) -> Self {
        let epoll = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC).unwrap());
        let peers = (1..=3).map(|peer| (NodeId(peer), format!("mail{peer}:7400"))).collect();
        let tls = keys.map(|credentials| Tls::new(credentials).unwrap());
        let settings = Settings {
            endpoint: emberfs_net::Endpoint::FIRST,
            cluster: cluster.into(),
            node,
            listen,
            peers,
            tls,
            send_workers: node == ONE,
            version: emberfs_net::ClusterVersion::default(),
        };
        Self { net: Net::new(settings, epoll.clone(), 100).unwrap(), epoll, inbox: Vec::new() }
    }

    fn address(&self) -> SocketAddr {
        self.net.local_address().unwrap()
    }

    fn send(&mut self, to: NodeId, text: &'static str) {
        self.net.send(to, Lane::Data, Bytes::from(text));
    }

    fn turn(&mut self) {
        let now = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap();
        self.turn_at(Instant::default() + now);
    }

    /// The tokens of its sockets, apart from the listener, from the oldest on.
    fn sockets(&self) -> Vec<u64> {
        let path = format!("/proc/self/fdinfo/{}", self.epoll.as_raw_fd());
        let set = std::fs::read_to_string(path).unwrap();
        let token = |rest: &str| u64::from_str_radix(rest.split_whitespace().next()?, 16).ok();
        let mut tokens: Vec<_> = set.split("data:").skip(1).filter_map(token).collect();
        tokens.sort_unstable();
        tokens.split_off(1)
    }

    fn turn_at(&mut self, now: Instant) {
        let mut events = Vec::with_capacity(16);
        let wait = Timespec { tv_sec: 0, tv_nsec: 100_000 };
        epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&wait)).unwrap();
        for event in events {
            self.net.ready(event.data.u64(), event.flags, now, &mut self.inbox);
        }
        self.net.flush(now);
    }
}

fn introduce(one: &mut End, two: &mut End) {
    one.net.set_addresses(TWO, vec![two.address()]);
    two.net.set_addresses(ONE, vec![one.address()]);
}

fn pair(tls: bool) -> (End, End) {
    let authority = Authority::generate(CLUSTER).unwrap();
    let [mut one, mut two] = [ONE, TWO].map(|node| {
        End::new(CLUSTER, node, tls.then(|| authority.issue(CLUSTER, node).unwrap()).as_ref())
    });
    introduce(&mut one, &mut two);
    (one, two)
}

#[track_caller]
fn run(one: &mut End, two: &mut End, mut done: impl FnMut(&mut End, &mut End) -> bool) {
    let start = std::time::Instant::now();
    while !done(one, two) {
        assert!(start.elapsed() < Duration::from_secs(30), "it never happened");
        one.turn();
        two.turn();
    }
}

/// Sends from the first to the second until a message arrives.
#[track_caller]
fn assert_reaches(one: &mut End, two: &mut End) {
    two.inbox.clear();
    run(one, two, |one, two| {
        one.send(TWO, "again");
        !two.inbox.is_empty()
    });
}

fn is_closed(socket: &mut TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    match socket.read(&mut [0; 256]) {
        Ok(count) => count == 0,
        Err(error) => error.kind() != ErrorKind::WouldBlock,
    }
}

#[test]
fn a_large_message_arrives_while_both_ends_keep_changing_their_epoll_sets() {
    let (mut one, mut two) = pair(true);
    let message = Bytes::from(vec![7; FRAME_MAX - 4]);
    two.net.send(ONE, Lane::Data, message.clone());
    run(&mut one, &mut two, |one, two| {
        for end in [&mut *one, two] {
            end.epoll = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC).unwrap());
            end.net.move_to(end.epoll.clone()).unwrap();
        }
        !one.inbox.is_empty()
    });
    assert!(one.inbox == [(TWO, message)]);
}

#[test]
fn messages_of_every_size_arrive_in_order_when_both_ends_dial_at_once() {
    for tls in [false, true] {
        let (mut one, mut two) = pair(tls);
        let sizes = [0, 1, 5000, 70_000, FRAME_MAX - 4, 3];
        let messages = sizes.map(|size| (0..size).map(|at| (at % 251) as u8).collect::<Bytes>());
        introduce(&mut one, &mut two);
        for message in &messages {
            one.net.send(TWO, Lane::Data, message.clone());
            two.net.send(ONE, Lane::Data, message.clone());
        }
        run(&mut one, &mut two, |one, two| one.inbox.len() + two.inbox.len() == 2 * sizes.len());
        assert!(one.inbox == messages.clone().map(|message| (TWO, message)));
        assert!(two.inbox == messages.map(|message| (ONE, message)));
    }
}

/// At a round trip of 500 ms, a dial is answered after that long, and its hello arrives after 1.25 s.
#[test]
fn dials_that_cross_on_a_slow_network_leave_the_lower_nodes_connection() {
    let (mut one, mut two) = pair(true);
    let turn = |one: &mut End, two: &mut End, millis: u64| {
        one.send(TWO, "from one");
        two.send(ONE, "from two");
        let now = Instant::default() + Duration::from_millis(1000 + millis);
        one.turn_at(now);
        two.turn_at(now);
    };
    turn(&mut one, &mut two, 0);
    let dial = one.sockets()[0];
    turn(&mut one, &mut two, 500);
    let start = std::time::Instant::now();
    while one.inbox.is_empty() || two.inbox.is_empty() || one.sockets() != [dial] {
        assert!(start.elapsed() < Duration::from_secs(30), "it never happened");
        turn(&mut one, &mut two, 1250);
        assert!(one.sockets().contains(&dial), "the lower node has given up its dial");
    }
}

#[test]
fn order_is_kept_as_bulk_and_small_messages_take_turns() {
    for tls in [false, true] {
        let (mut one, mut two) = pair(tls);
        let size = |number: usize| {
            if number.is_multiple_of(7) { 20_000 + number * 997 % 300_000 } else { 9 }
        };
        let messages: Vec<_> = (0..700).map(|it| Bytes::from(vec![it as u8; size(it)])).collect();
        assert_reaches(&mut one, &mut two);
        one.send(TWO, "");
        run(&mut one, &mut two, |_, two| two.inbox.last().is_some_and(|(_, last)| last.is_empty()));
        two.inbox.clear();
        let mut unsent = messages.iter();
        run(&mut one, &mut two, |one, two| {
            unsent.next().inspect(|&message| one.net.send(TWO, Lane::Data, message.clone()));
            two.send(ONE, "read while the worker writes");
            two.inbox.len() == messages.len()
        });
        assert!(two.inbox.iter().map(|(_, message)| message).eq(&messages));
    }
}

#[test]
fn a_message_that_may_wait_rides_with_the_next_or_leaves_in_time() {
    let (mut one, mut two) = pair(true);
    assert_reaches(&mut one, &mut two);
    one.send(TWO, "last");
    run(&mut one, &mut two, |_, two| two.inbox.last().is_some_and(|it| it.1 == "last"));
    two.inbox.clear();

    let latest = Instant(u64::MAX / 2);
    one.net.send_by(TWO, Lane::Data, Bytes::from("rider"), latest);
    (0..20).for_each(|_| [&mut one, &mut two].into_iter().for_each(End::turn));
    assert!(two.inbox.is_empty());
    one.send(TWO, "next");
    run(&mut one, &mut two, |_, two| two.inbox.len() == 2);
    assert!(two.inbox == [(ONE, "rider".into()), (ONE, "next".into())]);

    one.net.send_by(TWO, Lane::Data, Bytes::from("alone"), latest);
    assert!(one.net.flush(Instant::default()) <= latest);
    assert_eq!(one.net.flush(latest), Instant::NEVER);
    run(&mut one, &mut two, |_, two| two.inbox.len() == 3);
}

#[test]
fn one_large_message_is_no_burst() {
    let (mut one, mut two) = pair(false);
    assert_reaches(&mut one, &mut two);
    let now = Instant(u64::MAX / 2);
    for (size, is_burst) in [(400 << 10, false), (2 << 20, true)] {
        one.net.send(TWO, Lane::Data, Bytes::from(vec![7; size]));
        while two.inbox.last().is_none_or(|it| it.1.len() != size) {
            one.turn_at(now);
            two.turn_at(now);
        }
        assert_eq!(two.net.is_receiving_bulk(ONE, now), is_burst);
    }
}

#[test]
fn a_full_buffer_drops_data_and_does_not_hold_up_heartbeats() {
    let (mut one, mut two) = pair(true);
    let bulk = Bytes::from(vec![7; 1 << 20]);
    for _ in 0..100 {
        one.net.send(TWO, Lane::Data, bulk.clone());
    }
    one.net.send(TWO, Lane::Heartbeat, Bytes::new());
    assert_eq!(one.net.traffic()[&TWO].dropped_messages, 68);
    run(&mut one, &mut two, |_, two| two.inbox.len() == 33);
    assert!(two.inbox[..16].iter().any(|(_, message)| message.is_empty()));
}

#[test]
fn a_peer_that_restarts_is_reached_again() {
    let (mut one, mut two) = pair(false);
    assert_reaches(&mut one, &mut two);
    let address = two.address();
    drop(two);
    for _ in 0..50 {
        one.send(TWO, "lost");
        one.turn();
    }
    assert_reaches(&mut one, &mut End::at(address, CLUSTER, TWO, None));
}

#[test]
fn a_peer_that_accepts_but_never_answers_is_dialed_again() {
    let (mut one, mut two) = pair(true);
    let mute = TcpListener::bind("127.0.0.1:0").unwrap();
    one.net.set_addresses(TWO, vec![mute.local_addr().unwrap()]);
    one.send(TWO, "unheard");
    one.turn();
    assert_eq!(one.net.pop_lookup(), Some((TWO, "mail2:7400".into())));
    introduce(&mut one, &mut two);
    assert_reaches(&mut one, &mut two);
}

#[test]
fn a_silent_peer_costs_three_sockets_and_is_reached_a_tenth_of_a_second_after_its_return() {
    // The kernel ignores dials to a listener whose queue is full.
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    rustix::net::listen(&silent, 0).unwrap();
    let _queued = TcpStream::connect(silent.local_addr().unwrap()).unwrap();
    poll(&mut [PollFd::new(&silent, PollFlags::IN)], None).unwrap();

    let (mut one, mut two) = pair(true);
    one.net.set_addresses(TWO, vec![silent.local_addr().unwrap()]);
    let at = |millis| Instant::default() + Duration::from_millis(millis);
    let mut first = None;
    for millis in (0..=30_000).step_by(50) {
        one.send(TWO, "unheard");
        one.turn_at(at(millis));
        let sockets = one.sockets();
        assert!((1..=3).contains(&sockets.len()), "{} sockets at {millis} ms", sockets.len());
        let has_first = *first.get_or_insert(sockets[0]) == sockets[0];
        assert!(has_first || millis > 2000, "no dial lasts long enough for a slow network");
    }

    introduce(&mut one, &mut two);
    let start = std::time::Instant::now();
    while !two.inbox.contains(&(ONE, "heard".into())) {
        assert!(start.elapsed() < Duration::from_secs(30), "it has not dialed again");
        one.send(TWO, "heard");
        one.turn_at(at(30_100));
        two.turn_at(at(30_100));
    }
}

#[test]
fn a_cut_drops_one_direction_until_it_is_healed() {
    let (mut one, mut two) = pair(false);
    assert_reaches(&mut one, &mut two);
    one.net.cut_to(TWO, true);
    one.send(TWO, "cut");
    two.send(ONE, "heard");
    run(&mut one, &mut two, |one, _| !one.inbox.is_empty());
    one.net.cut_to(TWO, false);
    one.net.cut_from(TWO, true);
    one.send(TWO, "healed");
    two.send(ONE, "cut");
    run(&mut one, &mut two, |_, two| two.inbox.contains(&(ONE, "healed".into())));
    (0..20).for_each(|_| one.turn());
    assert!(!two.inbox.contains(&(ONE, "cut".into())));
    assert_eq!(one.inbox, [(TWO, "heard".into())]);
}

#[test]
fn bad_bytes_close_that_connection_and_nothing_else() {
    let hello = |version: u8, from: u8, cluster: &[u8]| {
        let mut hello = b"emberfs\0".to_vec();
        hello.extend([version, from, 0, 0, 0, 2, 0, 0, 0, 0].iter().chain(cluster));
        hello.resize(81, 0);
        hello
    };
    let runnable = emberfs_types::Version::OLDEST_RUNNABLE.0;
    let (mut one, mut two) = pair(false);
    assert_reaches(&mut one, &mut two);
    let mut good = TcpStream::connect(two.address()).unwrap();
    good.write_all(&hello(runnable, 3, b"mail")).unwrap();
    run(&mut one, &mut two, |_, two| {
        two.net.traffic().get(&NodeId(3)).is_some_and(|t| t.connected)
    });
    for bytes in [
        b"GET / HTTP/1.1\r\n\r\n".to_vec(),
        hello(99, 3, b"mail"),
        hello(runnable - 1, 3, b"mail"),
        hello(runnable, 3, b"other"),
        hello(runnable, 9, b"mail"),
        [hello(runnable, 3, b"mail"), vec![0xff; 8]].concat(),
        [hello(runnable, 3, b"mail"), vec![1, 0, 0, 0, 1, 2, 3, 4, 0]].concat(),
    ] {
        let mut socket = TcpStream::connect(two.address()).unwrap();
        socket.write_all(&bytes).unwrap();
        run(&mut one, &mut two, |_, _| is_closed(&mut socket));
        assert!(two.net.traffic()[&ONE].connected);
        assert!(two.inbox.iter().all(|(from, _)| *from == ONE));
    }
    assert_reaches(&mut one, &mut two);
}

#[test]
fn silent_clients_neither_stay_nor_keep_a_peer_out() {
    let (mut one, mut two) = pair(true);
    let mut idle: Vec<_> = (0..200).map(|_| TcpStream::connect(two.address()).unwrap()).collect();
    assert_reaches(&mut one, &mut two);
    assert!(idle[..72].iter_mut().all(is_closed));
    run(&mut one, &mut two, |_, _| idle.iter_mut().all(is_closed));
}

#[test]
fn only_a_current_certificate_for_that_node_of_this_cluster_opens_the_door() {
    let ours = Authority::generate(CLUSTER).unwrap();
    let ours = Authority::load(&ours.certificate_pem(), &ours.key_pem()).unwrap();
    let theirs = Authority::generate(CLUSTER).unwrap();
    let trusting_us = |keys| Credentials { authority: ours.certificate_pem(), ..keys };
    let an_hour_ago = SystemTime::now() - Duration::from_hours(1);
    let cases = [
        ("genuine", CLUSTER, Some(ours.issue(CLUSTER, ONE).unwrap())),
        ("plain", CLUSTER, None),
        ("stranger", CLUSTER, Some(trusting_us(theirs.issue(CLUSTER, ONE).unwrap()))),
        ("expired", CLUSTER, Some(ours.issue_until(CLUSTER, ONE, an_hour_ago).unwrap())),
        ("impostor", CLUSTER, Some(ours.issue(CLUSTER, NodeId(3)).unwrap())),
        ("foreigner", "other", Some(ours.issue("other", ONE).unwrap())),
    ];
    for (case, cluster, credentials) in cases {
        let genuine = case == "genuine";
        if let Some(credentials) = &credentials {
            assert_eq!(Tls::new(credentials).unwrap().check(CLUSTER, ONE).is_ok(), genuine);
        }
        for dials in [true, false] {
            let mut one = End::new(cluster, ONE, credentials.as_ref());
            let mut two = End::new(CLUSTER, TWO, Some(&ours.issue(CLUSTER, TWO).unwrap()));
            introduce(&mut one, &mut two);
            if dials {
                one.send(TWO, "in");
            } else {
                two.send(ONE, "out");
            }
            // A handshake takes a fixed number of turns, however slow the machine is.
            for _ in 0..100 {
                one.turn();
                two.turn();
            }
            assert_eq!(one.inbox.len() + two.inbox.len(), usize::from(genuine), "{case}");
        }
    }
}

/// Sends both ways for as long as a connection takes to open, and returns whether anything arrived.
fn anything_passes(one: &mut End, two: &mut End) -> bool {
    for _ in 0..100 {
        one.send(TWO, "in");
        two.send(ONE, "out");
        one.turn();
        two.turn();
    }
    one.inbox.drain(..).count() + two.inbox.drain(..).count() > 0
}

#[test]
fn a_node_hears_nobody_until_it_has_the_revocations_and_then_closes_a_revoked_connection() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let [stolen, ours] = [ONE, TWO].map(|node| authority.issue(CLUSTER, node).unwrap());
    let (mut one, mut two) =
        (End::new(CLUSTER, ONE, Some(&stolen)), End::new(CLUSTER, TWO, Some(&ours)));
    let mut tls = Tls::new(&ours).unwrap();
    introduce(&mut one, &mut two);
    two.net.await_revocations();
    one.send(TWO, "too early");
    run(&mut one, &mut two, |one, _| one.net.traffic()[&TWO].connected);
    (0..100).for_each(|_| [&mut one, &mut two].into_iter().for_each(End::turn));
    assert!(two.inbox.is_empty());
    two.net.set_tls(tls.clone(), Instant::default());
    assert!(anything_passes(&mut one, &mut two));

    let serial = Tls::new(&stolen).unwrap().status().certificate;
    let list = authority.sign_revocations(CLUSTER, 0, &[serial].into()).unwrap();
    assert!(tls.offer_revocations(list.as_bytes()).is_gt());
    let later_but_shorter = authority.sign_revocations(CLUSTER, u64::MAX, &[].into()).unwrap();
    assert!(tls.offer_revocations(later_but_shorter.as_bytes()).is_lt());
    two.net.set_tls(tls, Instant::default());
    run(&mut one, &mut two, |one, _| !one.net.traffic()[&TWO].connected);
    one.inbox.clear();
    // Long enough for both ends to dial again.
    let start = std::time::Instant::now();
    while start.elapsed() < Duration::from_secs(1) {
        assert!(!anything_passes(&mut one, &mut two));
    }
}

#[test]
fn nodes_with_conflicting_revocations_refuse_the_union_and_agree_on_one_list() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let new_tls = || Tls::new(&authority.issue(CLUSTER, ONE).unwrap()).unwrap();
    let serials = [(); 2].map(|()| new_tls().status().certificate);
    // An authority that was restored from a backup has signed the second.
    let lists = [(0, serials[0]), (u64::MAX / 4, serials[1])].map(|(previous, serial)| {
        let list = authority.sign_revocations(CLUSTER, previous, &[serial].into()).unwrap();
        (list + "-----BEGIN X509 CRL-----\njunk").into_bytes()
    });
    for first in [0, 1] {
        let mut nodes = [new_tls(), new_tls()];
        for (node, list) in nodes.iter_mut().zip(&lists) {
            assert!(node.offer_revocations(list).is_gt());
        }
        let mut in_map = lists[first].clone();
        for turn in 0..6 {
            if nodes[turn % 2].offer_revocations(&in_map).is_lt() {
                assert!(turn < 2, "the nodes keep overwriting each other's lists");
                in_map.clone_from(&nodes[turn % 2].revocations().pem);
            }
        }
        let mut restarted = new_tls();
        restarted.offer_revocations(&in_map);
        for node in nodes.iter().chain([&restarted]) {
            assert_eq!(node.revocations().serials, serials.into());
        }
    }
}
