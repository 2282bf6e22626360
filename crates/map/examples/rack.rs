//! Real etcd with Larkspur's whole map and a watcher for each of its servers, taking the claims
//! that follow the loss of a rack. Watchers follow either their own volumes or the whole map.
//!
//! `cargo run --release -p emberfs-map --example rack -- own|whole`

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};
use std::{env, error, thread};

use emberfs_harness::{EtcdCluster, wait_for};
use emberfs_map::{EtcdSettings, Location, Map, Swap};
use emberfs_types::{FileId, Name, NodeId, Placement, Timestamp, VolumeId, Waypoint};
use etcd_client::{Client, Txn, TxnOp};

type Result<T> = std::result::Result<T, Box<dyn error::Error>>;

const NODES: u32 = 1200;
const RACK: u32 = 40;
const VOLUMES: u32 = 38_000;

fn placement(volume: u32) -> Placement {
    let dir =
        Waypoint { dir: FileId::ROOT, mode: 0o755, uid: 0, gid: 0, time: Timestamp::default() };
    let copies = [0, 10 * RACK, 20 * RACK].map(|apart| NodeId((volume + apart) % NODES + 1));
    Placement {
        volume: VolumeId(volume),
        path: format!("/mail/{volume:04x}"),
        junction: Name::new(format!("{volume:04x}").as_bytes()).ok().map(|name| (dir.dir, name)),
        way: vec![dir; 2],
        edition: emberfs_types::Edition::default(),
        primary: copies[0],
        copies: copies.into(),
        ..Placement::default()
    }
}

/// Writes the entries a hundred at a time.
async fn fill(etcd: &EtcdCluster) -> Result<()> {
    let mut client = Client::connect(etcd.endpoints(), None).await?;
    for first in (0..VOLUMES).step_by(100) {
        let put = |volume| {
            let entry = serde_json::json!({ "version": 1, "placement": placement(volume) });
            TxnOp::put(format!("/volume/{volume:010}"), entry.to_string(), None)
        };
        client.txn(Txn::new().and_then((first..first + 100).map(put).collect::<Vec<_>>())).await?;
    }
    Ok(())
}

/// Follows the keys that [`Map::watch`] does, but without listing the map first.
async fn follow(url: String, node: Option<u32>, heard: Arc<AtomicUsize>) -> Option<()> {
    let mut client = Client::connect([url], None).await.ok()?;
    let key = node.map_or("/volume/".into(), |node| format!("/news/{node:010}"));
    let options = node.is_none().then(|| etcd_client::WatchOptions::new().with_prefix());
    let mut stream = client.watch(key, options).await.ok()?;
    stream.watch("/news/all", None).await.ok()?;
    loop {
        let news = stream.message().await.ok()??;
        heard.fetch_add(news.events().len() + usize::from(news.created()), Relaxed);
    }
}

/// Each volume is claimed by its first replica, all at the same moment. Returns how long each took.
fn claim_rack(rack: u32, maps: &[Arc<dyn Map>]) -> Vec<Duration> {
    let lost: Vec<_> = (0..VOLUMES).filter(|volume| volume % NODES / RACK == rack).collect();
    let together = Barrier::new(lost.len());
    let claim = |volume| {
        let old = placement(volume);
        let new = Placement { epoch: old.epoch.next(), primary: old.copies[1], ..old.clone() };
        let map = &maps[(volume % RACK) as usize];
        together.wait();
        let start = Instant::now();
        while !map
            .swap(&old, &new)
            .is_ok_and(|swap| swap == Swap::Won || swap == Swap::Lost(new.clone()))
        {}
        start.elapsed()
    };
    thread::scope(|scope| {
        let claimants: Vec<_> =
            lost.iter().map(|&volume| scope.spawn(move || claim(volume))).collect();
        claimants.into_iter().map(|claimant| claimant.join().unwrap()).collect()
    })
}

fn main() -> Result<()> {
    let is_whole = env::args().nth(1).is_some_and(|word| word == "whole");
    let (etcd, runtime) = (EtcdCluster::start(&[])?, tokio::runtime::Runtime::new()?);
    runtime.block_on(fill(&etcd))?;
    let endpoints = |node: u32| {
        let mut endpoints = etcd.endpoints();
        endpoints.rotate_left(node as usize % EtcdCluster::MEMBERS);
        endpoints
    };
    let open = |node| {
        Location::Etcd(EtcdSettings { endpoints: endpoints(node), ..EtcdSettings::default() })
            .open()
    };
    let maps = (0..RACK).map(open).collect::<std::result::Result<Vec<_>, _>>()?;
    maps.iter().try_for_each(|map| map.read(VolumeId::ROOT).map(drop))?;
    let start = Instant::now();
    println!("{} volumes listed in {:.1?}", maps[0].list()?.len(), start.elapsed());

    let heard = Arc::new(AtomicUsize::new(0));
    let hear = |count| {
        wait_for("the watchers", || (heard.load(Relaxed) >= count).then(|| heard.swap(0, Relaxed)))
    };
    for node in 1..=NODES {
        runtime.spawn(follow(
            endpoints(node).remove(0),
            (!is_whole).then_some(node),
            heard.clone(),
        ));
    }
    hear(2 * NODES as usize)?;
    for rack in 0..3 {
        let start = Instant::now();
        let mut times = claim_rack(rack, &maps);
        times.sort_unstable();
        let news = hear(times.len() * if is_whole { NODES as usize } else { 3 })?;
        let (claims, median, worst) = (times.len(), times[times.len() / 2], times[times.len() - 1]);
        println!(
            "{claims} claims: median {median:.2?}, worst {worst:.2?}; {news} notices within {:.1?}",
            start.elapsed()
        );
    }
    Ok(())
}
