//! Mount points, as the stream of the volume around them records them. Only the primary is ever
//! told of the mounted volume, so `D` stands for a node that has not heard of it.

use std::time::Duration;

use emberfs_types::{
    AdminOp, Ancestor, Answer, Create, Epoch, Errno, FileId, Handle, InodeId, JunctionStage, Kind,
    Name, Op, Placement, RenameMode, Reply, SetAttr, Timestamp, VolumeId,
};

use crate::rig::{A, B, D, Open, Rig, create};

const INNER: VolumeId = VolumeId(1);

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

fn call(rig: &mut Rig, file: FileId, op: Op) -> Answer {
    rig.call(Open { node: D, pid: 1, file, handle: Handle(1) }, op)
}

fn administer(rig: &mut Rig, file: FileId, op: AdminOp) -> Answer {
    call(rig, file, Op::Admin(op))
}

fn make_dir(rig: &mut Rig, parent: FileId, text: &str) -> FileId {
    let Op::Create(file) = create(text) else { unreachable!() };
    let made = call(rig, parent, Op::Create(Create { kind: Kind::Directory, ..file }));
    let Ok(Reply::Found(dir, _)) = made else { panic!("{made:?}") };
    dir
}

/// Makes `/mail/ada`, and returns both directories.
fn make_way(rig: &mut Rig) -> [FileId; 2] {
    let mail = make_dir(rig, FileId::ROOT, "mail");
    [mail, make_dir(rig, mail, "ada")]
}

fn rename(from: &str, to: &str, mode: RenameMode) -> Op {
    Op::Rename { name: name(from), to_dir: InodeId::ROOT, to_name: name(to), mode }
}

fn entry(rig: &Rig, mail: FileId) -> Placement {
    let ancestor = |dir| Ancestor { dir, mode: 0o755, uid: 0, gid: 0, time: Timestamp::default() };
    Placement {
        volume: INNER,
        path: "/mail/ada".into(),
        junction: Some((mail, name("ada"))),
        way: [FileId::ROOT, mail].map(ancestor).into(),
        ..rig.entry()
    }
}

#[track_caller]
fn expect_pinned(rig: &mut Rig, mail: FileId) {
    let chmod = Op::SetAttr(SetAttr { mode: Some(0o700), ..SetAttr::default() });
    let changes = [
        (FileId::ROOT, rename("mail", "old", RenameMode::Replace)),
        (FileId::ROOT, rename("other", "mail", RenameMode::Exchange)),
        (mail, rename("ada", "old", RenameMode::Replace)),
        (mail, Op::Remove { name: name("ada"), directory: true }),
        (mail, chmod),
    ];
    for (file, op) in changes {
        assert_eq!(call(rig, file, op.clone()), Err(Errno::EBUSY), "{op:?}");
    }
}

#[test]
fn a_directory_that_a_volume_covers_cannot_be_removed_by_a_node_that_has_not_heard_of_it() {
    let mut rig = Rig::new();
    let dir = make_dir(&mut rig, FileId::ROOT, "volume");
    administer(&mut rig, dir, AdminOp::Close(INNER)).unwrap();
    let remove = Op::Remove { name: name("volume"), directory: true };
    assert_eq!(call(&mut rig, FileId::ROOT, remove), Err(Errno::EBUSY));
}

#[test]
fn the_way_to_a_volume_is_pinned_through_a_handover_until_it_is_released() {
    let mut rig = Rig::new();
    let [mail, ada] = make_way(&mut rig);
    make_dir(&mut rig, FileId::ROOT, "other");
    administer(&mut rig, ada, AdminOp::Cover(INNER)).unwrap();
    expect_pinned(&mut rig, mail);
    rig.hand_over(A, B);
    expect_pinned(&mut rig, mail);

    // A command that has removed the volume only from the map must not open its directory.
    assert_eq!(administer(&mut rig, ada, AdminOp::Reopen(INNER)), Err(Errno::EBUSY));
    administer(&mut rig, mail, AdminOp::Advance(INNER, JunctionStage::Removing)).unwrap();
    administer(&mut rig, ada, AdminOp::Reopen(INNER)).unwrap();
    let move_away = rename("mail", "old", RenameMode::Replace);
    assert_eq!(call(&mut rig, FileId::ROOT, move_away.clone()), Err(Errno::EBUSY));
    administer(&mut rig, mail, AdminOp::Advance(INNER, JunctionStage::Released)).unwrap();
    call(&mut rig, FileId::ROOT, move_away).unwrap();
}

#[test]
fn the_way_to_a_volume_that_was_made_at_version_1_is_pinned_by_the_primary() {
    let mut rig = Rig::new();
    let [mail, ada] = make_way(&mut rig);
    make_dir(&mut rig, FileId::ROOT, "other");
    administer(&mut rig, ada, AdminOp::Close(INNER)).unwrap();
    rig.tell(A, entry(&rig, mail));
    rig.run(Duration::from_millis(500));
    rig.hand_over(A, B);
    expect_pinned(&mut rig, mail);
}

#[test]
fn a_snapshot_from_before_a_mount_point_is_refused_through_a_handover() {
    let mut rig = Rig::new();
    let [_, ada] = make_way(&mut rig);
    let check = |rig: &mut Rig, at| administer(rig, FileId::ROOT, AdminOp::CheckJunctions(at));
    let before = rig.copy(A).last.index;
    assert_eq!(check(&mut rig, before), Ok(Reply::Done));
    administer(&mut rig, ada, AdminOp::Cover(INNER)).unwrap();
    let after = rig.copy(A).last.index;
    make_dir(&mut rig, FileId::ROOT, "other");
    assert_eq!(check(&mut rig, before), Err(Errno::ESTALE));
    assert_eq!(check(&mut rig, after), Ok(Reply::Done));
    rig.hand_over(A, B);
    assert_eq!(check(&mut rig, before), Err(Errno::ESTALE));
    let now = rig.copy(B).last.index;
    assert_eq!(check(&mut rig, now), Ok(Reply::Done));
}

#[test]
fn an_entry_that_covers_no_directory_pins_nothing() {
    let mut rig = Rig::new();
    let [mail, _] = make_way(&mut rig);
    rig.tell(A, entry(&rig, mail));
    rig.run(Duration::from_millis(500));
    call(&mut rig, FileId::ROOT, rename("mail", "old", RenameMode::Replace)).unwrap();
}

#[test]
fn a_node_takes_back_a_volume_whose_removal_is_corrected_in_a_later_epoch() {
    let mut rig = Rig::new();
    let [mail, _] = make_way(&mut rig);
    let live = entry(&rig, mail);
    let forged = Placement { volume: INNER, epoch: Epoch(7), ..Placement::default() };
    // Only a directory that is fixed by the map shows a single link.
    let mut is_fixed_after = |entry: Placement| {
        rig.tell(D, entry);
        rig.run(Duration::from_millis(10));
        matches!(call(&mut rig, mail, Op::GetAttr), Ok(Reply::Found(_, dir)) if dir.links == 1)
    };
    assert!(is_fixed_after(live.clone()));
    assert!(!is_fixed_after(forged));
    assert!(!is_fixed_after(live.clone()), "a late notification counts for nothing");
    assert!(is_fixed_after(Placement { epoch: Epoch(8), ..live }));
}

/// Where `D` finds `/mail` after an entry has claimed that it is another directory.
fn look_up_after_false_way(rig: &mut Rig) -> FileId {
    let other = make_dir(rig, FileId::ROOT, "other");
    rig.tell(D, Placement { volume: VolumeId(9), ..entry(rig, other) });
    rig.run(Duration::from_millis(10));
    let found = call(rig, FileId::ROOT, Op::Lookup(name("mail")));
    let Ok(Reply::Found(dir, _)) = found else { panic!("{found:?}") };
    dir
}

#[test]
fn a_forged_entry_does_not_redirect_the_way_to_a_known_volume() {
    let mut rig = Rig::new();
    let [mail, _] = make_way(&mut rig);
    rig.tell(D, entry(&rig, mail));
    assert_eq!(look_up_after_false_way(&mut rig), mail);
}

#[test]
#[should_panic(expected = "the path leads elsewhere")]
fn known_bug_a_forged_entry_redirects_a_directory_that_has_no_volume_below_it() {
    let mut rig = Rig::new();
    let [mail, _] = make_way(&mut rig);
    assert_eq!(look_up_after_false_way(&mut rig), mail, "the path leads elsewhere");
}

/// Tells `D` of two entries in this order, and then of the removal of the one that is out of date.
fn hear_restored_map(rig: &mut Rig, entries: [&Placement; 2], stale: &Placement) {
    let removal = Placement { copies: Vec::new(), epoch: stale.epoch.next(), ..stale.clone() };
    for entry in entries.into_iter().chain([&removal]) {
        rig.tell(D, entry.clone());
        rig.run(Duration::from_millis(10));
    }
}

#[test]
fn the_names_and_modes_of_an_entry_that_a_restored_map_has_brought_back_go_with_it() {
    let mut rig = Rig::new();
    let archive = make_dir(&mut rig, FileId::ROOT, "archive");
    let mail = make_dir(&mut rig, FileId::ROOT, "mail");
    let stale = entry(&rig, archive);
    let mut live = Placement { volume: VolumeId(2), path: "/archive/ada".into(), ..stale.clone() };
    live.way[1].mode = 0o700;
    hear_restored_map(&mut rig, [&stale, &live], &stale);

    let found = call(&mut rig, FileId::ROOT, Op::Lookup(name("mail")));
    assert!(matches!(found, Ok(Reply::Found(dir, _)) if dir == mail), "{found:?}");
    let found = call(&mut rig, archive, Op::GetAttr);
    assert!(matches!(found, Ok(Reply::Found(_, dir)) if dir.mode == 0o700), "{found:?}");
}

#[test]
fn a_volume_gets_its_path_back_from_a_predecessor_that_a_restored_map_has_brought_back() {
    let mut rig = Rig::new();
    let mail = make_dir(&mut rig, FileId::ROOT, "mail");
    let stale = entry(&rig, mail);
    let live = Placement { volume: VolumeId(2), ..stale.clone() };
    hear_restored_map(&mut rig, [&live, &stale], &stale);
    // Only the map refuses this, since the directory has no such name.
    let remove = Op::Remove { name: name("ada"), directory: true };
    assert_eq!(call(&mut rig, mail, remove), Err(Errno::EBUSY));
}

fn look_up(rig: &mut Rig, dir: FileId, text: &str) -> Result<FileId, Errno> {
    match call(rig, dir, Op::Lookup(name(text)))? {
        Reply::Found(file, _) => Ok(file),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_directory_of_a_lost_history_is_displaced_whichever_entry_a_node_hears_first() {
    for order in [[0, 1], [1, 0]] {
        let mut rig = Rig::new();
        let mail = make_dir(&mut rig, FileId::ROOT, "mail");
        let lost = FileId { inode: InodeId(77), ..mail };
        let entries =
            [entry(&rig, lost), Placement { volume: VolumeId(9000), ..entry(&rig, mail) }];
        for at in order {
            assert_eq!(look_up(&mut rig, FileId::ROOT, "EMBERFS-DISPLACED-77"), Err(Errno::ENOENT));
            rig.tell(D, entries[at].clone());
            rig.run(Duration::from_millis(10));
        }
        assert_eq!(look_up(&mut rig, FileId::ROOT, "mail"), Ok(mail));
        assert_eq!(look_up(&mut rig, FileId::ROOT, "EMBERFS-DISPLACED-77"), Ok(lost));
        assert_eq!(look_up(&mut rig, FileId::ROOT, "EMBERFS-DISPLACED-077"), Err(Errno::ENOENT));
    }
}

#[test]
fn of_two_volumes_that_claim_a_name_the_later_keeps_it_and_the_earlier_gets_another() {
    let dir = |inode| FileId { inode: InodeId(inode), ..FileId::ROOT };
    let below = |inode| entry(&Rig::new(), dir(inode));
    let mut on_top = Placement { path: "/mail".into(), ..below(7) };
    on_top.junction = Some((FileId::ROOT, name("mail")));
    on_top.way.pop();
    for (earlier, later, displaced) in [
        (below(7), below(8), "/EMBERFS-DISPLACED-7/ada"),
        (below(7), below(7), "/mail/EMBERFS-DISPLACED-volume-1"),
        (below(7), on_top.clone(), "/EMBERFS-DISPLACED-7/ada"),
        (on_top, below(8), "/EMBERFS-DISPLACED-volume-1"),
    ] {
        let later = Placement { volume: VolumeId(9000), ..later };
        for mut map in [[earlier.clone(), later.clone()], [later.clone(), earlier]] {
            emberfs_engine::resolve_paths(&mut map);
            map.sort_by_key(|it| it.volume);
            assert_eq!(map.map(|it| it.path), [displaced, &later.path]);
        }
    }
}
