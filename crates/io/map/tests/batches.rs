//! Many claims in one transaction of etcd. The tests count transactions, and never judge speed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use emberfs_harness::{EtcdCluster, wait_for};
use emberfs_map::{Entry, Error, EtcdSettings, KnownEntries, Location, Map, Service, Swap};
use emberfs_types::{Epoch, MapEvent, MapRequest, NodeId, Placement, VolumeId};
use etcd_client::{Client, GetOptions, KeyValue};

/// Node 1 shares each volume with two nodes that hold no other.
fn entry(volume: u32) -> Placement {
    let copies = [1, 2 * volume + 2, 2 * volume + 3].map(NodeId).into();
    Placement {
        volume: VolumeId(volume),
        path: format!("/{volume}"),
        copies,
        ..Placement::default()
    }
}

fn claimed(old: &Placement, by: u32) -> Placement {
    Placement { epoch: old.epoch.next(), primary: NodeId(by), ..old.clone() }
}

fn open(etcd: &EtcdCluster) -> Arc<dyn Map> {
    let settings = EtcdSettings { endpoints: etcd.endpoints(), ..EtcdSettings::default() };
    Location::Etcd(settings).open().unwrap()
}

fn create(map: &dyn Map, entries: impl Iterator<Item = Placement>) -> Vec<Placement> {
    entries.inspect(|it| _ = wait_for("the map", || map.create(it).ok()).unwrap()).collect()
}

/// How many transactions have written the volumes' present entries.
fn transactions(etcd: &EtcdCluster) -> usize {
    let read = async || {
        let mut client = Client::connect(etcd.endpoints(), None).await.ok()?;
        let all = client.get("/volume/", Some(GetOptions::new().with_prefix())).await.ok()?;
        Some(all.kvs().iter().map(KeyValue::mod_revision).collect::<BTreeSet<_>>().len())
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    wait_for("etcd", || runtime.block_on(read())).unwrap()
}

/// Claims each volume for a node, until it is known who has it. Returns the entries that were seen.
fn claim_all(map: &dyn Map, entries: &[Placement], by: u32) -> BTreeMap<VolumeId, Placement> {
    let mut known = BTreeMap::new();
    let attempt = || {
        let open = entries.iter().filter(|it| !known.contains_key(&it.volume));
        let swaps: Vec<_> = open.map(|old| (old, claimed(old, by))).collect();
        let pairs: Vec<_> = swaps.iter().map(|(old, new)| (*old, new)).collect();
        for (outcome, (_, new)) in map.swap_each(&pairs).ok()?.into_iter().zip(swaps) {
            known.extend(outcome.map(|swap| match swap {
                Swap::Won => (new.volume, new),
                Swap::Lost(found) => (new.volume, found),
            }));
        }
        (known.len() == entries.len()).then_some(())
    };
    wait_for("the claims", attempt).unwrap();
    known
}

#[test]
fn a_claim_that_is_lost_or_has_no_volume_fails_no_other_and_every_copy_hears_of_its_own() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = open(&etcd);
    let entries = create(&*map, (0..32).map(entry));
    let taken = claim_all(&*map, &entries[5..6], 12).remove(&VolumeId(5)).unwrap();
    let watch = |node| {
        let mut watch = wait_for("a watch", || map.watch(Some(NodeId(node))).ok()).unwrap();
        assert_eq!(watch.next(Duration::ZERO).unwrap().len(), entries.len());
        watch
    };
    let watches = [(watch(1), 0..32), (watch(16), 7..8)];

    let known = claim_all(&*map, &entries, 1);
    assert_eq!(transactions(&etcd), 2);
    assert_eq!(known[&taken.volume], taken);
    assert_eq!(known.values().filter(|it| it.primary == NodeId(1)).count(), 31);
    assert_eq!(
        wait_for("the map", || map.list().ok()).unwrap(),
        known.values().cloned().collect::<Vec<_>>()
    );
    for (mut watch, volumes) in watches {
        let some = || Some(watch.next(Duration::ZERO).unwrap()).filter(|news| !news.is_empty());
        let expected = volumes.filter(|&it| it != 5).map(|it| Entry::from(&known[&VolumeId(it)]));
        assert_eq!(wait_for("news", some).unwrap(), expected.collect::<Vec<_>>());
    }

    let (missing, old) = (entry(99), &known[&VolumeId(0)]);
    let swaps = [(&missing, &claimed(&missing, 1)), (old, &claimed(old, 1))];
    let outcomes = wait_for("the map", || map.swap_each(&swaps).ok()).unwrap();
    assert!(matches!(outcomes[0], Err(Error::NoVolume(VolumeId(99)))));
    assert_eq!(wait_for("the map", || map.read(old.volume).ok()).unwrap().unwrap().epoch, Epoch(2));
}

#[test]
fn a_batch_with_more_keys_or_bytes_than_etcd_takes_is_divided() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = open(&etcd);
    let long = |volume| Placement { path: "/x".repeat(20_000), ..entry(volume) };
    let entries = create(&*map, (0..140).map(entry).chain((140..152).map(long)));
    assert!(claim_all(&*map, &entries, 1).values().all(|it| it.primary == NodeId(1)));
    let volumes: Vec<_> = entries.iter().map(|it| it.volume).collect();
    let read = wait_for("the map", || map.read_each(&volumes).ok()).unwrap();
    assert!(read.into_iter().zip(&entries).all(|(it, old)| it.unwrap() == Some(claimed(old, 1))));
}

#[test]
fn of_batches_that_overlap_one_wins_each_volume_although_a_member_freezes() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let entries = create(&*open(&etcd), (0..48).map(entry));
    let maps: Vec<_> = (0..8).map(|_| open(&etcd)).collect();
    for map in &maps {
        wait_for("the map", || map.read(VolumeId::ROOT).ok()).unwrap();
    }
    etcd.pause(0).unwrap();
    let views: Vec<_> = thread::scope(|scope| {
        let compete = |(node, map): (u32, &Arc<dyn Map>)| {
            let (map, share) = (map.clone(), &entries[node as usize * 4..][..20]);
            scope.spawn(move || claim_all(&*map, share, node + 1))
        };
        let claimants: Vec<_> = (0..).zip(&maps).map(compete).collect();
        claimants.into_iter().map(|it| it.join().unwrap()).collect()
    });
    let stored = wait_for("the map", || maps[0].list().ok()).unwrap();
    assert!(stored.iter().all(|it| it.epoch == Epoch(1)));
    assert!(views.iter().flat_map(BTreeMap::values).all(|it| stored.contains(it)));
}

/// The claims are handed in while etcd is frozen, so all but the first wait together.
#[test]
fn a_service_sends_a_nodes_claims_together() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let entries = create(&*open(&etcd), (0..32).map(entry));
    let service = Service::start(open(&etcd), NodeId(1), KnownEntries::default(), || ()).unwrap();
    wait_for("the listing", || service.has_listed().then_some(())).unwrap();
    let claim = |old: &Placement| {
        service.submit(MapRequest::Swap { old: old.clone().into(), new: claimed(old, 1).into() });
    };
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.pause(member).unwrap());
    entries.iter().for_each(claim);
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.resume(member).unwrap());
    let (mut open, mut failures): (BTreeSet<_>, _) =
        (entries.iter().map(|it| it.volume).collect(), 0);
    let hear = || {
        while let Some(event) = service.try_recv() {
            match event {
                MapEvent::Swapped(it) | MapEvent::Read(it) => _ = open.remove(&it.volume),
                MapEvent::Failed(volume) => {
                    failures += 1;
                    claim(&entries[volume.0 as usize]);
                }
                MapEvent::Seen(_) | MapEvent::Watermark(..) => {}
            }
        }
        open.is_empty().then_some(())
    };
    wait_for("the answers", hear).unwrap();
    let transactions = transactions(&etcd);
    assert!(transactions <= 4 + failures, "{transactions} transactions");
}

#[test]
fn a_watch_that_has_missed_more_than_one_reply_holds_is_not_resumed_again() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = open(&etcd);
    let mut entries =
        create(&*map, [Placement { path: "/x".repeat(150_000), ..entry(0) }].into_iter());
    let mut watch = wait_for("a watch", || map.watch(Some(NodeId(1))).ok()).unwrap();
    wait_for("the listing", || watch.next(Duration::ZERO).ok()).unwrap();
    for _ in 0..16 {
        entries = claim_all(&*map, &entries, 1).into_values().collect();
    }
    assert!(wait_for("the map", || watch.resume().ok()).unwrap());
    let mut is_given_up =
        || watch.next(Duration::ZERO).is_err() && matches!(watch.resume(), Ok(false));
    wait_for("the end of the watch", || is_given_up().then_some(())).unwrap();
}

#[test]
fn a_claim_fails_until_the_watch_has_passed_on_the_latest_revocations() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = open(&etcd);
    let entries = create(&*map, (0..1).map(entry));
    let mut watch = wait_for("a watch", || map.watch(Some(NodeId(1))).ok()).unwrap();
    watch.take_revocations();
    watch.guard_swaps();
    wait_for("the map", || map.set_revocations(None, b"list").ok()).unwrap();
    assert!(map.swap(&entries[0], &claimed(&entries[0], 1)).is_err());

    let list = || {
        watch.next(Duration::ZERO).unwrap();
        watch.take_revocations().pop()
    };
    assert_eq!(wait_for("the list", list).unwrap(), b"list");
    watch.guard_swaps();
    assert_eq!(claim_all(&*map, &entries, 2)[&VolumeId(0)], claimed(&entries[0], 2));
}

#[test]
fn a_claim_fails_until_the_watch_has_passed_on_the_latest_tenure() {
    use emberfs_types::{Member, ServerId, Tenure};
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = open(&etcd);
    let entries = create(&*map, (0..1).map(entry));
    let member = |version, generation| Member {
        version,
        tenure: Some(Tenure { generation, server: ServerId(generation as u32) }),
        ..Member::new(NodeId(2), "mail2:7400".into())
    };
    let store = |it: Member| wait_for("the map", || map.set_member(&it).ok()).unwrap();
    store(member(1, 1));
    let mut watch = wait_for("a watch", || map.watch(Some(NodeId(1))).ok()).unwrap();
    watch.next(Duration::ZERO).unwrap();
    watch.guard_swaps_by_tenures();
    store(member(0, 2));
    assert!(map.swap(&entries[0], &claimed(&entries[0], 1)).is_err());

    let news = wait_for("the news", || watch.next(Duration::ZERO).unwrap().pop()).unwrap();
    assert_eq!(news.member(), Some(member(1, 2)));
    watch.guard_swaps_by_tenures();
    // An operator's change, by an entry that was read before the takeover.
    store(member(2, 1));
    assert_eq!(wait_for("the map", || map.members().ok()).unwrap(), [member(2, 2)]);
    assert_eq!(claim_all(&*map, &entries, 2)[&VolumeId(0)], claimed(&entries[0], 2));
}

#[test]
fn a_revocation_blocks_no_claim_while_a_damaged_entry_keeps_the_watch_from_starting() {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let map = open(&etcd);
    let entries = create(&*map, (0..1).map(entry));
    let service = Service::start(open(&etcd), NodeId(1), KnownEntries::default(), || ()).unwrap();
    wait_for("the listing", || service.has_listed().then_some(())).unwrap();
    for key in ["/node/0000000009", "/news/all"] {
        let mut put = std::process::Command::new(emberfs_harness::tool("etcdctl").unwrap());
        put.args(["--endpoints", &etcd.endpoints()[0], "put", key, "damage"]);
        wait_for("etcdctl", || put.output().ok().filter(|it| it.status.success())).unwrap();
    }
    wait_for("the watch to fail", || service.is_down().then_some(())).unwrap();
    wait_for("the map", || map.set_revocations(None, b"list").ok()).unwrap();
    wait_for("the list", || service.try_recv_revocations().filter(|it| it == b"list")).unwrap();

    let (old, new) = (entries[0].clone(), claimed(&entries[0], 1));
    service.submit(MapRequest::Swap { old: old.clone().into(), new: new.clone().into() });
    let claim = || {
        if let Some(MapEvent::Failed(_)) = service.try_recv() {
            service.submit(MapRequest::Swap { old: old.clone().into(), new: new.clone().into() });
        }
        map.read(VolumeId(0)).ok().flatten().filter(|it| *it == new)
    };
    wait_for("the claim", claim).unwrap();
}
