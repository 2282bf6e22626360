//! Times what a takeover asks of the map: claiming a dead node's 32 volumes together.
//!
//! `cargo run --release -p emberfs-map --example claims -- [FLAGS FOR ETCD]`

use std::time::{Duration, Instant};
use std::{env, error, thread};

use emberfs_harness::EtcdCluster;
use emberfs_map::{EtcdSettings, KnownEntries, Location, Service};
use emberfs_types::{LEASE_TERM, MapEvent, MapRequest, NodeId, Placement, VolumeId};

type Result<T> = std::result::Result<T, Box<dyn error::Error>>;

const VOLUMES: u32 = 32;

fn serve(location: &Location) -> Result<Service> {
    let map = location.open()?;
    for volume in (0..VOLUMES).map(VolumeId) {
        map.create(&Placement { volume, copies: vec![NodeId(1)], ..Placement::default() })?;
    }
    let main = thread::current();
    Ok(Service::start(map, NodeId(1), KnownEntries::default(), move || main.unpark())?)
}

/// Reads and claims each volume, starting over after a failure, as a node does.
fn claim(service: &Service, volumes: u32) -> Duration {
    let start = Instant::now();
    (0..volumes).for_each(|volume| service.submit(MapRequest::Read(VolumeId(volume))));
    let mut left = volumes;
    while left > 0 {
        match service.try_recv() {
            Some(MapEvent::Read(old)) => {
                let new = Placement { epoch: old.epoch.next(), ..old.clone() };
                service.submit(MapRequest::Swap { old: old.into(), new: new.into() });
            }
            Some(MapEvent::Failed(volume)) => service.submit(MapRequest::Read(volume)),
            Some(MapEvent::Swapped(_)) => left -= 1,
            Some(MapEvent::Seen(_) | MapEvent::Watermark(..)) => {}
            None => thread::park(),
        }
    }
    start.elapsed()
}

fn report(name: &str, service: &Service) {
    for volumes in [1, VOLUMES] {
        let mut times = [(); 21].map(|()| claim(service, volumes));
        times.sort_unstable();
        println!("{name}, {volumes} at once: median {:.1?}, worst {:.1?}", times[10], times[20]);
    }
}

fn main() -> Result<()> {
    let dir = tempfile::tempdir()?;
    report("embedded", &serve(&Location::Embedded(dir.path().into()))?);

    let mut etcd = EtcdCluster::start(&env::args().skip(1).collect::<Vec<_>>())?;
    let service = serve(&Location::Etcd(EtcdSettings {
        endpoints: etcd.endpoints(),
        ..EtcdSettings::default()
    }))?;
    report("etcd", &service);
    // A member that fails with the node has been gone for a lease's term when the claims are made.
    // The worst cases are those that fail just before them, and among them.
    for (when, head_start, lag) in [
        ("a term before", LEASE_TERM, 0),
        ("just before", Duration::ZERO, 0),
        ("among", Duration::ZERO, 2),
    ] {
        for member in 0..EtcdCluster::MEMBERS {
            let role = if is_leader(&etcd.endpoints()[member])? { "leader" } else { "follower" };
            let took = thread::scope(|scope| {
                let freezing = scope.spawn(|| {
                    thread::sleep(Duration::from_millis(lag));
                    etcd.pause(member).unwrap();
                });
                if lag == 0 {
                    freezing.join().unwrap();
                }
                thread::sleep(head_start);
                claim(&service, VOLUMES)
            });
            etcd.kill(member)?;
            etcd.restart(member)?;
            println!("{role} frozen {when} the claims: {} ms", took.as_millis());
            thread::sleep(Duration::from_secs(2));
        }
    }
    Ok(())
}

fn is_leader(url: &str) -> Result<bool> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let status = etcd_client::Client::connect([url], None).await?.status().await?;
        Ok(status.header().is_some_and(|header| header.member_id() == status.leader()))
    })
}
