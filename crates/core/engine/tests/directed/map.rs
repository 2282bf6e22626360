//! A node whose knowledge of the map is old, or has yet to arrive.

use std::time::Duration;

use emberfs_cache::{Batch, Cache, Generations, Loggers, OwnWrites, Validator};
use emberfs_types::{
    Ancestor, Caller, Epoch, FileId, Handle, InodeId, Name, NodeId, Op, Placement, Reply,
    Timestamp, VolumeId,
};

use crate::rig::{A, B, C, D, Open, Rig};

const TOP: Open = Open { node: D, pid: 1, file: FileId::ROOT, handle: Handle(1) };
/// Nodes that no longer exist.
const GONE: [NodeId; 3] = [NodeId(7), NodeId(8), NodeId(9)];

/// `D` last heard of the root volume when these held it.
fn last_heard_of_at(copies: [NodeId; 3]) -> Rig {
    let mut rig = Rig::with_map_known_to(&[A, B, C]);
    let (primary, copies) = (copies[0], copies.into());
    rig.tell(D, Placement { epoch: Epoch(0), primary, copies, ..rig.entry() });
    rig.hand_over(A, B);
    rig
}

#[test]
fn with_the_map_down_a_volume_that_has_moved_is_found_through_any_node_that_held_it() {
    let mut rig = last_heard_of_at([GONE[0], GONE[1], A]);
    rig.map_is_up = false;
    rig.call(TOP, Op::GetAttr).unwrap();
}

#[test]
fn a_volume_whose_known_holders_are_all_gone_is_found_in_the_map() {
    last_heard_of_at(GONE).call(TOP, Op::GetAttr).unwrap();
}

#[test]
fn a_lookup_that_came_before_the_map_is_answered_by_the_map() {
    let mut rig = Rig::with_map_known_to(&[A, B, C]);
    let name = |text: &str| Name::new(text.as_bytes()).unwrap();
    let lookup = rig.begin(TOP, Op::Lookup(name("mail")));
    rig.run(Duration::from_millis(100));

    let mail = FileId { inode: InodeId(99), ..FileId::ROOT };
    let ancestor = |dir| Ancestor { dir, mode: 0o755, uid: 0, gid: 0, time: Timestamp::default() };
    let inner = Placement {
        volume: VolumeId(1),
        path: "/mail/ada".into(),
        junction: Some((mail, name("ada"))),
        way: [FileId::ROOT, mail].map(ancestor).into(),
        ..rig.entry()
    };
    rig.tell(D, inner);
    rig.tell(D, rig.entry());
    assert!(matches!(rig.finish(lookup), Ok(Reply::Found(found, _)) if found == mail));
}

#[test]
fn a_primary_is_found_although_a_restored_map_has_named_another_for_its_epoch() {
    let mut rig = Rig::with_map_known_to(&[A, B, C]);
    rig.tell(D, Placement { primary: B, ..rig.entry() });
    rig.call(TOP, Op::GetAttr).unwrap();
}

#[test]
fn a_node_that_has_seen_a_claim_which_a_restored_map_has_forgotten_is_served_again() {
    let mut rig = Rig::with_map_known_to(&[A, B, C]);
    let entry = rig.entry();
    rig.tell(D, Placement { epoch: entry.epoch.next(), primary: B, ..entry });
    let mut is_served = || {
        rig.run(Duration::from_secs(1));
        rig.call(TOP, Op::GetAttr).is_ok()
    };
    assert!((0..10).any(|_| is_served()), "the primary ignores the node");
}

#[test]
fn a_node_does_not_found_a_volume_that_it_knows_to_be_held_by_others() {
    let mut rig = Rig::new();
    let copies = vec![D, GONE[0], GONE[1]];
    rig.tell(D, Placement { epoch: Epoch(0), primary: D, copies, ..rig.entry() });
    rig.map_is_up = false;
    rig.run(Duration::from_millis(100));
    assert_eq!(rig.status(D).replication.volumes, []);
}

#[test]
fn a_new_mode_of_the_top_directory_revokes_what_processes_have_cached() {
    let set_top = |rig: &mut Rig, mode, seconds| {
        let time = Timestamp { seconds, nanos: 0 };
        let way = vec![Ancestor { dir: FileId::ROOT, mode, uid: 0, gid: 0, time }];
        rig.tell(D, Placement { way, ..rig.entry() });
        rig.run(Duration::from_millis(10));
    };
    let (mut rig, generations) = (Rig::new(), Generations::private(&[0; _]));
    let (loggers, caller, own_writes) = <(Loggers, Caller, OwnWrites)>::default();
    set_top(&mut rig, 0o755, 1);
    let mut batch =
        Batch::new(rig.caching(D, generations.clone()), &loggers, (&caller, 0), None, 1000);
    batch.add_after(FileId::ROOT, &Op::GetAttr);
    let mut cache = Cache::boxed();
    cache.insert(&batch.finish(), own_writes.count());
    for (mode, seconds, cached) in [(0o755, 1, Some(0o755)), (0o700, 2, None)] {
        set_top(&mut rig, mode, seconds);
        let validator =
            Validator { counters: generations.counters(), own_writes: &own_writes, now: rig.now() };
        assert_eq!(cache.attributes(validator, FileId::ROOT).map(|it| it.mode), cached);
    }
}
