//! A claim that is repeated while its first sending is under way.

use std::sync::{Arc, Mutex};

use emberfs_harness::wait_for;
use emberfs_map::{Error, KnownEntries, Location, Map, Service, Swap, Watch};
use emberfs_types::{MapEvent, MapRequest, Member, NodeId, Placement, VolumeId};

/// Counts the swaps, which wait while that count is locked. Its watch hears of none of them.
struct Counting {
    map: Arc<dyn Map>,
    watched: Arc<dyn Map>,
    swaps: Mutex<usize>,
}

impl Map for Counting {
    fn takes_batches(&self) -> bool {
        true
    }

    fn swap(&self, old: &Placement, new: &Placement) -> Result<Swap, Error> {
        *self.swaps.lock().unwrap() += 1;
        self.map.swap(old, new)
    }

    fn read(&self, volume: VolumeId) -> Result<Option<Placement>, Error> {
        self.map.read(volume)
    }

    fn create(&self, placement: &Placement) -> Result<bool, Error> {
        self.map.create(placement)
    }

    fn list(&self) -> Result<Vec<Placement>, Error> {
        self.map.list()
    }

    fn update_member(
        &self,
        node: NodeId,
        change: &emberfs_map::MemberChange<'_>,
    ) -> Result<bool, Error> {
        self.map.update_member(node, change)
    }

    fn members(&self) -> Result<Vec<Member>, Error> {
        self.map.members()
    }

    fn revocations(&self) -> Result<Vec<u8>, Error> {
        self.map.revocations()
    }

    fn set_revocations(&self, old: Option<&[u8]>, new: &[u8]) -> Result<(), Error> {
        self.map.set_revocations(old, new)
    }

    fn watch(&self, node: Option<NodeId>) -> Result<Box<dyn Watch>, Error> {
        self.watched.watch(node)
    }
}

/// It would lose, and a lost swap holds up the node's other claims for several round trips.
#[test]
fn a_claim_that_its_own_earlier_sending_has_overtaken_is_not_sent() {
    let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [map, watched] =
        dirs.each_ref().map(|dir| Location::Embedded(dir.path().into()).open().unwrap());
    let old = Placement {
        path: "/".into(),
        copies: [1, 2, 3].map(NodeId).into(),
        ..Placement::default()
    };
    let new = Placement { epoch: old.epoch.next(), primary: NodeId(1), ..old.clone() };
    assert!(map.create(&old).unwrap() && watched.create(&old).unwrap());
    let map = Arc::new(Counting { map, watched, swaps: Mutex::default() });
    let service = Service::start(map.clone(), NodeId(1), KnownEntries::default(), || ()).unwrap();
    wait_for("the listing", || service.has_listed().then_some(())).unwrap();

    let held = map.swaps.lock().unwrap();
    for _ in 0..2 {
        service.submit(MapRequest::Swap { old: old.clone().into(), new: new.clone().into() });
    }
    drop(held);
    for _ in 0..2 {
        let answer = || service.try_recv().filter(|it| !matches!(it, MapEvent::Seen(_)));
        wait_for("an answer", answer).unwrap();
    }
    assert!(*map.swaps.lock().unwrap() <= 1);
    assert_eq!(
        wait_for("the claim", || map.read(old.volume).unwrap().filter(|it| *it == new)).unwrap(),
        new
    );
}
