//! Real etcd with Larkspur's whole map and a watch for each of its servers. It takes the claims and
//! the repairs that follow the loss of a rack, and is then restarted.
//!
//! `cargo run --release -p emberfs-map --example rack`

mod larkspur;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};
use std::{error, thread};

use emberfs_harness::{EtcdCluster, wait_for};
use emberfs_map::{EtcdSettings, Location, Map, Swap, Watch};
use emberfs_types::{NodeId, Placement, VolumeId};
use larkspur::{NODES, RACK, VOLUMES, fill, placement};

type Result<T> = std::result::Result<T, Box<dyn error::Error>>;

static NOTICES: AtomicUsize = AtomicUsize::new(0);
static RESUMED: AtomicUsize = AtomicUsize::new(0);

/// Follows the map as a node does, until it would have to list it again.
fn follow(mut watch: Box<dyn Watch>) {
    loop {
        if let Ok(news) = watch.next(Duration::from_secs(10)) {
            NOTICES.fetch_add(news.len(), Relaxed);
            continue;
        }
        loop {
            thread::sleep(Duration::from_millis(50));
            match watch.resume() {
                Ok(true) => break,
                Ok(false) => return,
                Err(_) => {}
            }
        }
        RESUMED.fetch_add(1, Relaxed);
    }
}

fn claimed(old: &Placement) -> Placement {
    Placement { epoch: old.epoch.next(), primary: old.copies[1], ..old.clone() }
}

fn repaired(old: &Placement) -> Placement {
    let mut new = old.clone();
    new.copies[0] = NodeId(old.copies[1].0 + RACK);
    new
}

/// Makes the swaps all at the same moment, and reports once everyone concerned has heard.
fn swap_all(what: &str, swaps: &[(Placement, Placement)], maps: &[Arc<dyn Map>]) -> Result<()> {
    let (together, start) = (Barrier::new(swaps.len()), Instant::now());
    let swap = |(old, new): &(Placement, Placement)| {
        let map = &maps[(new.primary.0 - 1) as usize];
        together.wait();
        let start = Instant::now();
        while !map.swap(old, new).is_ok_and(|it| it == Swap::Won || it == Swap::Lost(new.clone())) {
        }
        start.elapsed()
    };
    let mut times: Vec<_> = thread::scope(|scope| {
        let threads: Vec<_> = swaps.iter().map(|it| scope.spawn(move || swap(it))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    times.sort_unstable();
    let due: usize =
        swaps.iter().filter_map(|(old, new)| new.audience(old)).map(|it| it.len()).sum();
    let notices = wait_for("the notices", || {
        (NOTICES.load(Relaxed) >= due).then(|| NOTICES.swap(0, Relaxed))
    })?;
    let (count, median, worst) = (times.len(), times[times.len() / 2], times[times.len() - 1]);
    let all = start.elapsed();
    println!(
        "{count} {what}: median {median:.0?}, worst {worst:.0?}; {notices} notices in {all:.2?}"
    );
    Ok(())
}

fn main() -> Result<()> {
    let mut etcd = EtcdCluster::start(&[])?;
    let mut maps = Vec::new();
    // They start on an empty map, and it is filled behind their backs, to spare 1,200 listings.
    for node in 1..=NODES {
        let mut endpoints = etcd.endpoints();
        endpoints.rotate_left(node as usize % EtcdCluster::MEMBERS);
        let map = Location::Etcd(EtcdSettings { endpoints, ..EtcdSettings::default() }).open()?;
        let watch = map.watch(Some(NodeId(node)))?;
        thread::spawn(move || follow(watch));
        maps.push(map);
    }
    fill(&etcd.endpoints(), "", 0..0, 0..VOLUMES)?;
    maps[0].read(VolumeId::ROOT)?;
    let start = Instant::now();
    println!("{} volumes listed in {:.1?}", maps[0].list()?.len(), start.elapsed());

    for rack in 0..3 {
        let lost = (0..VOLUMES).filter(|volume| volume % NODES / RACK == rack).map(placement);
        let claims: Vec<_> = lost.map(|old| (old.clone(), claimed(&old))).collect();
        swap_all("claims", &claims, &maps)?;
        let repairs: Vec<_> = claims.iter().map(|(_, old)| (old.clone(), repaired(old))).collect();
        swap_all("repairs", &repairs, &maps)?;
    }

    (0..EtcdCluster::MEMBERS).try_for_each(|member| etcd.kill(member))?;
    (0..EtcdCluster::MEMBERS).try_for_each(|member| etcd.restart(member))?;
    let start = Instant::now();
    wait_for("etcd", || maps[0].read(VolumeId::ROOT).ok())?;
    let answered = start.elapsed();
    wait_for("the watches", || (RESUMED.load(Relaxed) >= NODES as usize).then_some(()))?;
    let resumed = start.elapsed();
    println!(
        "restarted: it answers after {answered:.1?}, and all have resumed after {resumed:.1?}"
    );
    Ok(())
}
