//! What a node's watermark shows of a real etcd.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Once};
use std::thread;
use std::time::Duration;

use emberfs_harness::{EtcdCluster, wait_for};
use emberfs_map::{Error, EtcdSettings, KnownEntries, Location, Map, Service, Watermark};
use emberfs_types::{
    ClusterId, JournalPosition, Member, MemberState, NodeId, Placement, StoredPositions, VolumeId,
};

const NODE: NodeId = NodeId(1);

fn with_retries<T>(mut call: impl FnMut() -> Result<T, Error>) -> T {
    wait_for("the map", || call().ok()).unwrap()
}

fn location(etcd: &EtcdCluster, prefix: &str) -> Location {
    let (endpoints, prefix) = (etcd.endpoints(), prefix.into());
    Location::Etcd(EtcdSettings { endpoints, prefix, ..EtcdSettings::default() })
}

/// The client of a node that starts with this on its disk.
fn start(etcd: &EtcdCluster, watermark: Option<Watermark>) -> Arc<dyn Map> {
    let map = location(etcd, "/test").open().unwrap();
    if let Some(watermark) = watermark {
        map.expect_watermark(watermark);
    }
    map
}

fn read(map: &dyn Map) -> Placement {
    with_retries(|| map.read(VolumeId::ROOT)).unwrap()
}

fn raise(map: &dyn Map) -> Option<Watermark> {
    with_retries(|| map.raise_watermark(NODE, &Ok))
}

fn confirm(map: &dyn Map) {
    let found = read(map);
    with_retries(|| map.swap(&found, &Placement { is_restored: false, ..found.clone() }));
}

fn found() -> EtcdCluster {
    let etcd = EtcdCluster::start(&[]).unwrap();
    let root = Placement { copies: [1, 2, 3].map(NodeId).into(), ..Placement::default() };
    with_retries(|| start(&etcd, None).create(&root));
    etcd
}

/// Such a copy has no other sign of a restore.
#[test]
fn a_copy_of_etcds_disks_is_noticed_once_whatever_has_been_written_since() {
    let mut etcd = found();
    raise(&*start(&etcd, None));
    let copy = etcd.back_up().unwrap();
    let mut watermark = raise(&*start(&etcd, None));
    // The second time, etcd goes back to an era that is over.
    for _ in 0..2 {
        etcd.restore(&copy).unwrap();
        let unaware = start(&etcd, None);
        (0..20).for_each(|_| _ = with_retries(|| unaware.raise_watermark(NodeId(2), &Ok)));
        let mut watch = with_retries(|| unaware.watch(Some(NodeId(2))));
        with_retries(|| watch.next(Duration::ZERO));
        assert!(!read(&*unaware).is_restored);

        let aware = start(&etcd, watermark);
        assert!(read(&*aware).is_restored);
        wait_for("the other node's watch to end", || watch.next(Duration::ZERO).err()).unwrap();
        assert!(!with_retries(|| watch.resume()));
        confirm(&*aware);
        assert!(!read(&*start(&etcd, watermark)).is_restored, "a late node begins another era");
        watermark = raise(&*aware);
    }
}

fn at(address: u64, has_own_key: bool) -> StoredPositions {
    StoredPositions { journals: vec![JournalPosition { journal: 1, address }], has_own_key }
}

fn positions(map: &dyn Map) -> Vec<StoredPositions> {
    with_retries(|| map.journal_positions(&[NodeId(9), NODE]))
}

/// Release 0.5 writes an empty value, and release 0.6 the position of its own journal. Neither knows the second key.
#[test]
fn an_image_that_boots_an_earlier_release_cannot_lower_the_watermark() {
    let etcd = found();
    let map = start(&etcd, None);
    with_retries(|| map.raise_watermark(NODE, &|_| Ok(at(20, true))));
    for written in [StoredPositions::default(), at(10, false)] {
        with_retries(|| start(&etcd, None).raise_watermark(NODE, &|_| Ok(written.clone())));
        assert_eq!(positions(&*map), [StoredPositions::default(), at(20, true)]);
    }
}

#[test]
fn a_raise_fails_if_the_watermark_has_changed_since_it_was_judged() {
    let etcd = found();
    let (slow, other) = (start(&etcd, None), start(&etcd, None));
    let overtaken = |_| {
        with_retries(|| other.raise_watermark(NODE, &|_| Ok(at(20, false))));
        Ok(at(10, false))
    };
    let is_refused = || matches!(slow.raise_watermark(NODE, &overtaken), Err(Error::NoHistory));
    wait_for("a refusal", || is_refused().then_some(())).unwrap();
    assert_eq!(positions(&*slow)[1], at(20, false));
}

/// A way to the first member, on which `before` runs ahead of each request that names `key`.
fn proxy(
    etcd: &EtcdCluster,
    key: &'static str,
    before: impl Fn() + Clone + Send + 'static,
) -> Location {
    let member = etcd.endpoints()[0].replace("http://", "");
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoints = vec![format!("http://{}", listener.local_addr().unwrap())];
    let relay = move |mut client: TcpStream| -> io::Result<()> {
        let mut server = TcpStream::connect(member)?;
        let (mut replies, mut back) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut replies, &mut back));
        let mut buffer = [0; 8192];
        while let len @ 1.. = client.read(&mut buffer)? {
            if String::from_utf8_lossy(&buffer[..len]).contains(key) {
                before();
            }
            server.write_all(&buffer[..len])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(client));
        }
    });
    Location::Etcd(EtcdSettings { endpoints, prefix: "/test".into(), ..EtcdSettings::default() })
}

/// The node has looked up the era, and has yet to choose the revision from which it watches.
#[test]
fn a_node_that_starts_just_as_another_begins_an_era_checks_in() {
    let mut etcd = found();
    let copy = etcd.back_up().unwrap();
    let watermark = raise(&*start(&etcd, None));
    etcd.restore(&copy).unwrap();
    assert!(!read(&*start(&etcd, None)).is_restored);
    let (aware, announced) = (start(&etcd, watermark), Arc::new(Once::new()));
    let announce = {
        let (aware, announced) = (aware.clone(), announced.clone());
        move || announced.call_once(|| assert!(read(&*aware).is_restored))
    };
    let unaware = proxy(&etcd, "/news/all", announce).open().unwrap();
    let service = Service::start(unaware, NodeId(3), KnownEntries::default(), || ()).unwrap();
    wait_for("the listing", || service.has_listed().then_some(())).unwrap();
    assert!(announced.is_completed());
    wait_for("the node to check in", || aware.unheard(&[NodeId(3)]).ok().filter(Vec::is_empty))
        .unwrap();
}

#[test]
fn probes_and_a_restart_do_not_hide_the_restore_of_a_snapshot() {
    let mut etcd = found();
    let snapshot = etcd.save_snapshot().unwrap();
    let watermark = raise(&*start(&etcd, None));
    etcd.restore_snapshot(&snapshot).unwrap();
    etcd.probe(30).unwrap();
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.kill(member).unwrap());
    (0..EtcdCluster::MEMBERS).for_each(|member| etcd.restart(member).unwrap());
    let map = start(&etcd, watermark);
    raise(&*map);
    assert!(read(&*map).is_restored);
}

#[test]
fn restarts_and_elections_are_not_taken_for_a_restore() {
    let mut etcd = found();
    let mut watermark = raise(&*start(&etcd, None));
    for members in [0..1, 1..2, 2..3, 0..3] {
        members.clone().for_each(|member| etcd.kill(member).unwrap());
        members.for_each(|member| etcd.restart(member).unwrap());
        let map = start(&etcd, watermark);
        assert!(!read(&*map).is_restored);
        watermark = raise(&*map);
    }
}

#[test]
fn a_watermark_begins_no_era_in_the_map_of_another_cluster() {
    let etcd = found();
    let theirs = || location(&etcd, "/other").open_for(Some(ClusterId(7))).unwrap();
    let (address, state) = (String::new(), MemberState::Active);
    let member = Member { state, ..Member::new(NODE, address) };
    with_retries(|| theirs().set_member(&member));
    let misdirected = location(&etcd, "/other").open().unwrap();
    misdirected.expect_watermark(raise(&*start(&etcd, None)).unwrap());
    let is_refused = || matches!(misdirected.members(), Err(Error::Foreign)).then_some(());
    wait_for("a refusal", is_refused).unwrap();
    assert!(!with_retries(|| theirs().may_lack_numbers()));
}
