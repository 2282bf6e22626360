//! What the model leaves out: times, limits and a full disk.

use emberfs_fs::{Context, FILE_MAX, LINK_MAX, WayStep, WayTarget};
use emberfs_types::{
    Ancestor, Epoch, Errno, FileId, InodeId, Kind, Op, Ownership, Reply, SetAttr, SetTime,
    Timestamp, VolumeId,
};

use crate::fixture::*;

#[test]
fn each_call_sets_the_times_that_posix_says() {
    let mut primary = Primary::new();
    let dir = primary.make(ROOT, "dir", Kind::Directory);
    let file = primary.make(dir, "file", Kind::File);
    let touch = SetAttr { atime: Some(SetTime::Now), ..SetAttr::default() };
    let cases = [
        (file, write(None, "x"), ["", "mc"]),
        (file, write(None, ""), ["", ""]),
        (file, read(0, 1), ["", ""]),
        (file, truncate(1), ["", "mc"]),
        (
            file,
            Op::Allocate { offset: 0, len: 9, zero: false, grow: true, drop_setid: false },
            ["", "mc"],
        ),
        (file, chmod(0o600), ["", "c"]),
        (file, chown(None, None), ["", "c"]),
        (file, Op::SetAttr(touch), ["", "ac"]),
        (dir, create("other", Kind::File, 0o600), ["mc", ""]),
        (dir, link("alias", file), ["mc", "c"]),
        (dir, link("alias", file), ["", ""]),
        (dir, rename("alias", dir, "file"), ["", ""]),
        (dir, rename("alias", ROOT, "moved"), ["mc", "c"]),
        (dir, rename("other", ROOT, "moved"), ["mc", "c"]),
        (dir, unlink("file"), ["mc", "c"]),
    ];
    for (inode, op, expected) in cases {
        _ = primary.run(inode, &op);
        let now = primary.now;
        let set = [dir, file].map(|inode| {
            let inode = primary.stat(inode);
            let times = [('a', inode.atime), ('m', inode.mtime), ('c', inode.ctime)];
            times
                .iter()
                .filter(|(_, time)| *time == now)
                .map(|(letter, _)| letter)
                .collect::<String>()
        });
        assert_eq!(set, expected, "{op:?}");
    }
}

#[test]
fn a_chosen_time_wins_over_that_of_a_truncation() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    let time = Timestamp { seconds: -5, nanos: 7 };
    let set = SetAttr { size: Some(3), mtime: Some(SetTime::At(time)), ..SetAttr::default() };
    assert_eq!(found(primary.run(file, &Op::SetAttr(set))).1.mtime, time);
}

#[test]
fn a_change_stamps_its_inodes_with_the_session() {
    let mut primary = Primary::new();
    assert_ne!(primary.stat(ROOT).writer, SESSION);
    let file = primary.make(ROOT, "file", Kind::File);
    assert_eq!([ROOT, file].map(|inode| primary.stat(inode).writer), [SESSION; 2]);
}

#[test]
fn a_file_can_reach_the_greatest_size_and_no_further() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &write(Some(FILE_MAX - 1), "x")).unwrap();
    let allocate =
        Op::Allocate { offset: u64::MAX, len: 2, zero: false, grow: true, drop_setid: false };
    for op in [write(None, "x"), write(Some(u64::MAX), "x"), truncate(FILE_MAX + 1), allocate] {
        assert_eq!(primary.run(file, &op), Err(Errno::EFBIG), "{op:?}");
    }
    primary.digest_all();
    assert_eq!(primary.stat(file).stored, 1);
    assert_eq!(primary.run(file, &read(FILE_MAX - 2, 9)), Ok(Reply::Data("\0x".into())));
    assert_eq!(primary.run(file, &read(u64::MAX, 9)), Ok(Reply::Data("".into())));
}

#[test]
fn a_file_with_holes_counts_only_its_data_however_it_is_overwritten_or_punched() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &truncate(1000)).unwrap();
    for round in 0..10 {
        primary.run(file, &write(Some(round), "0123456789")).unwrap();
        assert_eq!(primary.stat(file).stored, 10 + round);
    }
    for offset in 0..10 {
        let punch = Op::Allocate { offset, len: 1, zero: true, grow: false, drop_setid: false };
        primary.run(file, &punch).unwrap();
        assert_eq!(primary.stat(file).stored, 18 - offset);
    }
    primary.run(file, &truncate(15)).unwrap();
    assert_eq!(primary.stat(file).stored, 5);
}

#[test]
fn links_are_limited() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    for n in 1..LINK_MAX {
        primary.run(ROOT, &link(&n.to_string(), file)).unwrap();
    }
    assert_eq!(primary.run(ROOT, &link("more", file)), Err(Errno::EMLINK));
}

#[test]
fn the_check_for_a_loop_is_bounded() {
    let mut primary = Primary::new();
    primary.make(ROOT, "moved", Kind::Directory);
    let deep = (0..5000).fold(ROOT, |dir, _| primary.make(dir, "d", Kind::Directory));
    assert_eq!(primary.run(ROOT, &rename("moved", deep, "x")), Err(Errno::ELOOP));
}

#[test]
fn a_full_disk_refuses_growth_and_allows_deleting() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &write(None, "contents")).unwrap();
    primary.space_low = true;
    let allocate = |zero, grow| Op::Allocate { offset: 4, len: 100, zero, grow, drop_setid: false };
    let cases = [
        (ROOT, create("new", Kind::File, 0o600), Err(Errno::ENOSPC)),
        (ROOT, create("file", Kind::File, 0o600), Err(Errno::EEXIST)),
        (ROOT, link("new", file), Err(Errno::ENOSPC)),
        (file, write(Some(0), "x"), Err(Errno::ENOSPC)),
        (file, truncate(100), Err(Errno::ENOSPC)),
        (file, allocate(false, false), Err(Errno::ENOSPC)),
        (file, allocate(true, true), Err(Errno::ENOSPC)),
        (file, allocate(true, false), Ok(())),
        (file, truncate(2), Ok(())),
        (ROOT, rename("file", ROOT, "new"), Ok(())),
        (ROOT, unlink("new"), Ok(())),
    ];
    for (inode, op, expected) in cases {
        assert_eq!(primary.run(inode, &op).map(drop), expected, "{op:?}");
    }
}

/// Makes one step of the way to a volume, and returns whether that changed anything.
fn mend(primary: &mut Primary, dir: InodeId, target: WayTarget) -> bool {
    mend_sparing(primary, dir, target, false)
}

fn mend_sparing(primary: &mut Primary, dir: InodeId, target: WayTarget, spares_pins: bool) -> bool {
    let caller = &process(1);
    let context = Context { caller, session: SESSION, now: primary.now, space_low: false };
    let ownership = Ownership { uid: 1, gid: 2, mode: 0o750 };
    let step = WayStep { dir, ownership, name: name("way"), target, spares_pins };
    let edit = primary.volume.plan_mending(&primary.area, &context, &step).unwrap().edit;
    edit.inspect(|edit| primary.append(caller, edit)).is_some()
}

fn fixed(inode: InodeId) -> WayTarget {
    let (dir, time) = (FileId { volume: VOLUME, inode }, Timestamp::default());
    WayTarget::Fixed(Ancestor { dir, mode: 0o750, uid: 1, gid: 2, time })
}

#[test]
fn renames_on_the_way_to_a_volume_that_a_loss_has_undone_are_repeated() {
    let mut primary = Primary::new();
    let outer = primary.make(ROOT, "way", Kind::Directory);
    let inner = primary.make(outer, "inner", Kind::Directory);
    primary.digest_all();
    // The lost history had turned the two inside out.
    assert!(!mend(&mut primary, inner, fixed(outer)), "a directory would contain itself");
    assert!(mend(&mut primary, ROOT, fixed(inner)) && mend(&mut primary, inner, fixed(outer)));
    for (dir, expected) in [(ROOT, Some(inner)), (inner, Some(outer)), (outer, None)] {
        let names = primary.list(dir, 10).into_iter().map(|(name, entry)| (name, entry.inode));
        assert!(names.eq(expected.map(|it| (name("way"), it))));
        let (found, count) = (primary.stat(dir), u32::from(expected.is_some()));
        assert_eq!((found.size, found.links), (count.into(), 2 + count));
    }
    assert_eq!((primary.stat(outer).parent, primary.stat(ROOT).mode), (inner, 0o750));
}

#[test]
fn a_late_mending_leaves_the_way_to_another_volume_alone() {
    let mut primary = Primary::new();
    let pinned = primary.make(ROOT, "way", Kind::Directory);
    let covered = primary.make(pinned, "way", Kind::Directory);
    let other = primary.make(ROOT, "other", Kind::Directory);
    let cover = emberfs_types::AdminOp::Cover(VolumeId(9));
    primary.run(covered, &Op::Admin(cover)).unwrap();
    let steps = [
        (ROOT, fixed(other)),
        (ROOT, fixed(pinned)),
        (other, fixed(pinned)),
        (pinned, WayTarget::Covered(VolumeId(8))),
    ];
    for (dir, target) in steps {
        assert!(!mend_sparing(&mut primary, dir, target, true), "{target:?}");
    }
    assert!(mend_sparing(&mut primary, other, WayTarget::Covered(VolumeId(8)), true));
}

#[test]
fn the_directory_of_a_removed_volume_is_opened_again_also_once_it_is_displaced() {
    for is_displaced in [false, true] {
        let (mut primary, removed) = (Primary::new(), VolumeId(8));
        let covered = primary.make(ROOT, "way", Kind::Directory);
        primary.run(covered, &Op::Admin(emberfs_types::AdminOp::Cover(removed))).unwrap();
        assert!(!is_displaced || mend(&mut primary, ROOT, WayTarget::Covered(VolumeId(9))));
        let caller = &process(1);
        let context = Context { caller, session: SESSION, now: primary.now, space_low: false };
        let plan = |volume| {
            primary.volume.plan_reopening(&primary.area, &context, volume, &name("way")).unwrap()
        };
        assert!(plan(VolumeId(9)).edit.is_none());
        let edit = plan(removed).edit.unwrap();
        primary.append(caller, &edit);
        assert_eq!(primary.stat(covered).closed_for(), None);
        let successor = found(primary.run(ROOT, &lookup("way"))).1.closed_for();
        assert_eq!(successor, is_displaced.then_some(VolumeId(9)));
    }
}

#[test]
fn a_lost_way_to_a_volume_is_made_again_and_hides_no_file() {
    let mut primary = Primary::new();
    let older = primary.make(ROOT, "way", Kind::File);
    primary.volume.note_losses(vec![Epoch(2)]);
    let (lost, inner) = (InodeId(older.0 + 5), VolumeId(9));
    assert!(!mend(&mut primary, ROOT, fixed(InodeId(1 << 38))), "no file had that number");
    assert!(mend(&mut primary, ROOT, fixed(lost)));
    assert!(mend(&mut primary, lost, WayTarget::Covered(inner)));
    primary.digest_all();
    assert!(!mend(&mut primary, ROOT, fixed(lost)));
    assert!(!mend(&mut primary, lost, WayTarget::Covered(inner)));

    let (id, dir) = found(primary.run(ROOT, &lookup("way")));
    assert_eq!((id, dir.mode, dir.gid, dir.size, dir.links), (lost, 0o750, 2, 1, 3));
    assert_eq!(found(primary.run(lost, &lookup("way"))).1.closed_for(), Some(inner));
    let aside = lookup(&format!("EMBERFS-DISPLACED-{}", older.0));
    assert_eq!(found(primary.run(ROOT, &aside)).0, older);
    let top = primary.stat(ROOT);
    assert_eq!((top.size, top.links, primary.volume.space().used.files), (2, 3, 3));
}
