//! Real etcd takes the claims that follow the loss of a site, from the service that each survivor runs.
//!
//! `cargo run --release -p emberfs-map --example site -- NODES [frozen]`
//!
//! `frozen` freezes etcd's leader with the site.

#[expect(dead_code, reason = "this example places the copies itself")]
mod larkspur;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::{Barrier, Mutex};
use std::time::{Duration, Instant};
use std::{env, error, thread};

use emberfs_harness::{EtcdCluster, wait_for};
use emberfs_map::{EtcdSettings, KnownEntries, Location, Service};
use emberfs_types::{MapEvent, MapRequest, NodeId, Placement, TIMING, VolumeId};

type Result<T> = std::result::Result<T, Box<dyn error::Error>>;

const LED: u32 = 32;
/// As in an election: the second candidate waits, a waiting copy reads its entry, and a failure is retried.
const RANK_DELAY: Duration = Duration::from_millis(1150);
const RECHECK: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);

/// A volume that was led in the first site. Groups have 48 nodes, dealt out to the sites.
fn orphan(volume: u32) -> Placement {
    let (lost, turn) = (volume / LED, volume % LED);
    let in_site = |site: u32, slot: u32| NodeId(lost / 16 * 48 + slot % 16 * 3 + site + 1);
    let mut copies = vec![in_site(0, lost), in_site(1, turn), in_site(2, turn + lost + turn / 16)];
    copies[1..].rotate_left((turn / 16) as usize);
    Placement { primary: copies[0], copies, ..larkspur::placement(volume) }
}

/// Claims the node's orphans until each has been claimed by somebody. Notes when it has won one.
fn take_over(
    node: NodeId,
    service: &Service,
    orphans: &[Placement],
    won: &Mutex<BTreeMap<VolumeId, Duration>>,
) {
    let start = Instant::now();
    let held = orphans.iter().filter(|it| it.copies.contains(&node));
    // When to claim each, and when to read it.
    let due = |it: &Placement| (RANK_DELAY * u32::from(it.copies[2] == node), RECHECK);
    let mut open: BTreeMap<_, _> = held.map(|it| (it.volume, due(it))).collect();
    while !open.is_empty() && start.elapsed() < GIVE_UP_AFTER {
        let now = start.elapsed();
        for (&volume, (claim_at, read_at)) in &mut open {
            let old = &orphans[volume.0 as usize];
            if *claim_at <= now {
                let new = Placement { epoch: old.epoch.next(), primary: node, ..old.clone() };
                service.submit(MapRequest::Swap { old: old.clone().into(), new: new.into() });
                *claim_at = GIVE_UP_AFTER;
            }
            if *read_at <= now {
                service.submit(MapRequest::Read(volume));
                *read_at = GIVE_UP_AFTER;
            }
        }
        let next = open.values().map(|&(claim_at, read_at)| claim_at.min(read_at)).min();
        thread::park_timeout(next.unwrap_or_default().saturating_sub(now));
        while let Some(event) = service.try_recv() {
            let now = start.elapsed();
            match event {
                MapEvent::Watermark(..) => {}
                MapEvent::Failed(volume) => {
                    open.entry(volume)
                        .and_modify(|due| *due = (now + RETRY, due.1.min(now + RECHECK)));
                }
                MapEvent::Read(it) if it.epoch.0 == 0 => {
                    open.entry(it.volume).and_modify(|due| due.1 = now + RECHECK);
                }
                MapEvent::Seen(it) if it.epoch.0 == 0 => {}
                MapEvent::Seen(it) | MapEvent::Read(it) | MapEvent::Swapped(it) => {
                    if open.remove(&it.volume).is_some() && it.primary == node {
                        won.lock().unwrap().insert(it.volume, now);
                    }
                }
            }
        }
    }
}

fn metric(url: &str, name: &str) -> f64 {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    text.lines().find_map(|line| line.strip_prefix(name)?.rsplit(' ').next()?.parse().ok()).unwrap()
}

fn main() -> Result<()> {
    let nodes: u32 = env::args().nth(1).ok_or("give NODES, a multiple of 48")?.parse()?;
    let has = |flag: &str| env::args().any(|word| word == flag);
    let orphans: Vec<_> = (0..nodes / 3 * LED).map(orphan).collect();
    let etcd = EtcdCluster::start(
        &["--election-timeout=500", "--heartbeat-interval=50"].map(String::from),
    )?;
    let survivors: Vec<_> = (1..=nodes).filter(|node| node % 3 != 1).map(NodeId).collect();
    let (together, won) = (Barrier::new(survivors.len() + 1), Mutex::default());
    let run_node = |node: NodeId| {
        let mut endpoints = etcd.endpoints();
        endpoints.rotate_left(node.0 as usize / 3 % EtcdCluster::MEMBERS);
        let map = Location::Etcd(EtcdSettings { endpoints, ..EtcdSettings::default() }).open();
        let me = thread::current();
        let service =
            Service::start(map.unwrap(), node, KnownEntries::default(), move || me.unpark());
        let service = service.unwrap();
        wait_for("the listing", || service.has_listed().then_some(())).unwrap();
        together.wait();
        together.wait();
        thread::sleep(TIMING.peer_timeout());
        service.warm_up();
        together.wait();
        take_over(node, &service, &orphans, &won);
        together.wait();
    };

    let [processor_time, proposals, transactions, reads, events] = thread::scope(|scope| {
        for &node in &survivors {
            scope.spawn(move || run_node(node));
        }
        // The map is filled behind their backs, to spare a listing for each.
        together.wait();
        larkspur::store(&etcd.endpoints(), "", [].into(), orphans.clone()).unwrap();
        let mut running = etcd.endpoints();
        if has("frozen") {
            let leader = running.iter().position(|it| metric(it, "etcd_server_is_leader") > 0.0);
            running.remove(leader.unwrap());
            etcd.pause(leader.unwrap()).unwrap();
        }
        together.wait();
        thread::sleep(TIMING.lease_term().saturating_sub(TIMING.head_start()));
        let used = || {
            let total = |name: &str| running.iter().map(|it| metric(it, name)).sum();
            let calls =
                |method| total(&format!(r#"grpc_server_started_total{{grpc_method="{method}""#));
            [
                total("process_cpu_seconds_total"),
                metric(&running[0], "etcd_server_proposals_applied_total"),
                calls("Txn"),
                calls("Range"),
                total("etcd_debugging_mvcc_events_total"),
            ]
        };
        let before = used();
        together.wait();
        together.wait();
        let after = used();
        std::array::from_fn(|at| after[at] - before[at])
    });

    let mut times: Vec<_> = won.into_inner()?.into_values().collect();
    times.sort_unstable();
    let within = |seconds| times.partition_point(|time| time.as_secs_f64() < seconds);
    println!(
        "{} claims: {} within 1 s, {} within 3 s, {} in all, the last after {:.2?}; etcd took \
         {processor_time:.1} s of processor time, for {proposals} entries of its log, {transactions} \
         transactions, {reads} plain reads and {events} notifications",
        orphans.len(),
        within(1.0),
        within(3.0),
        times.len(),
        times.last().copied().unwrap_or_default()
    );
    Ok(())
}
