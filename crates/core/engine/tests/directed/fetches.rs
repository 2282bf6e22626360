//! Calls that wait for the shared area's disk, while others do not.

use std::time::Duration;

use emberfs_types::{Block, Errno, FileId, Name, NodeId, Op, Reply};

use crate::rig::{A, B, C, D, Open, Rig, create, write};

const MOMENT: Duration = Duration::from_millis(100);
const READ: Op = Op::Read { offset: 0, len: 99 };

/// A file that holds "old", of which the primary has nothing in memory and can read nothing.
fn cold_file(cache_bytes: usize) -> (Rig, Open) {
    let mut rig = Rig::for_many_files(cache_bytes);
    let open = rig.create(A);
    rig.call(open, write("old")).unwrap();
    rig.run(MOMENT);
    rig.is_cold.set(true);
    rig.unreadable = vec![A];
    (rig, open)
}

#[test]
fn a_read_that_waits_for_the_disk_delays_no_fsync_even_of_its_own_file() {
    let (mut rig, open) = cold_file(1 << 20);
    let writer = rig.open(A, open.file);
    let reading = rig.begin(open, READ);
    rig.call(writer, write("c")).unwrap();
    rig.call(writer, Op::Sync).unwrap();
    rig.run(MOMENT);
    assert_eq!(rig.answer(reading), None);
    rig.unreadable.clear();
    assert_eq!(rig.finish(reading), Ok(Reply::Data("cld".into())));
}

/// The kernel cuts a read of 1 MiB into a full request and a short one, unless its buffer is aligned.
#[test]
fn the_waits_of_separate_reads_through_the_mount_do_not_add_up() {
    for lens in [&[(1 << 20) - 48, 48][..], &[128 << 10]] {
        let (mut rig, open) = cold_file(0);
        for wait in [2300, 1000, 1000, 1000, 1000] {
            rig.unreadable = vec![A];
            for (number, &len) in lens.iter().enumerate() {
                let reading = rig.begin_mounted(open, Op::Read { offset: 0, len });
                rig.run(Duration::from_millis(if number == 0 { wait } else { 0 }));
                rig.unreadable.clear();
                assert_eq!(rig.finish(reading), Ok(Reply::Data("old".into())));
            }
        }
    }
}

#[test]
fn nothing_overtakes_a_logged_write_that_waits_for_the_disk() {
    let (mut rig, open) = cold_file(0);
    rig.unreadable.clear();
    let (near, far) = (rig.open(A, open.file), rig.open(D, open.file));
    rig.run(Duration::from_secs(4));
    let top = Open { file: FileId::ROOT, ..open };
    // This keeps the directory in the tail, so that the last call needs no fetch of its own.
    rig.digests = false;
    rig.call(top, create("early")).unwrap();
    rig.run(MOMENT);

    rig.unreadable = vec![A];
    rig.log(open, write("newer"));
    let later = [(near, Op::Sync), (far, Op::Sync), (top, create("late"))];
    let later = later.map(|(open, op)| rig.begin(open, op));
    rig.run(MOMENT);
    assert_eq!(later.map(|call| rig.answer(call)), [None, None, None]);
    rig.unreadable.clear();
    assert!(later.into_iter().all(|call| rig.finish(call).is_ok()));
}

#[test]
fn a_lookup_shows_a_logged_write_that_is_still_waiting() {
    let mut rig = Rig::new();
    let top = Open { file: FileId::ROOT, ..rig.create(A) };
    let Ok(Reply::Found(file, _)) = rig.call(top, create("mailbox")) else { panic!() };
    let (writer, holder) = (rig.open(A, file), rig.open(D, file));
    rig.call(holder, READ).unwrap();
    rig.log(writer, write("new"));
    let found = rig.call(Open { pid: 1000, ..top }, Op::Lookup(Name::new(b"mailbox").unwrap()));
    assert!(matches!(found, Ok(Reply::Found(_, inode)) if inode.size == 3), "{found:?}");
}

#[test]
fn a_primary_that_cannot_read_its_disk_is_replaced_by_one_that_must_fetch_its_metadata() {
    let (mut rig, open) = cold_file(0);
    let answer = rig.call(open, READ);
    assert!(answer == Err(Errno::EIO) || answer == Ok(Reply::Data("old".into())));
    rig.run(Duration::from_secs(5));
    assert_eq!(rig.call(open, READ), Ok(Reply::Data("old".into())));
}

#[test]
#[should_panic(expected = "the read waited")]
fn known_bug_a_shared_area_that_hung_while_it_was_idle_delays_no_call() {
    let (mut rig, open) = cold_file(0);
    rig.run(Duration::from_secs(30));
    let began = rig.now();
    _ = rig.call(open, READ);
    assert!(rig.now() - began < Duration::from_secs(1), "the read waited for the hung disk");
}

#[test]
fn a_primary_whose_reads_hang_under_a_leased_write_fails_no_call() {
    let (mut rig, open) = cold_file(8 << 10);
    rig.unreadable.clear();
    let far = rig.open(D, open.file);
    for _ in 0..3 {
        rig.call(far, write("far")).unwrap();
        rig.run(MOMENT);
    }
    // These push the file out of the primary's cache.
    for _ in 0..400 {
        rig.create(A);
    }
    rig.run(MOMENT);
    rig.unreadable = vec![A];
    rig.call(far, write("new")).expect("it has a write lease");
    let read = rig.call(open, READ);
    assert!(read.is_ok() && rig.call(far, Op::Sync).is_ok(), "one hung disk failed a call");
}

#[test]
fn a_primary_whose_reads_hang_under_a_logged_write_fails_no_call() {
    let (mut rig, open) = cold_file(8 << 10);
    rig.unreadable.clear();
    // A process is allowed to log writes in the reply to a write that it has waited for.
    rig.call(open, write("first")).unwrap();
    assert!(rig.allow_logging(open));
    // These push the file out of the primary's cache.
    for _ in 0..400 {
        rig.create(A);
    }
    rig.run(MOMENT);
    rig.unreadable = vec![A];
    rig.log(open, write("new"));
    assert!(rig.call(open, Op::Sync).is_ok(), "one hung disk failed a call");
}

#[test]
fn a_node_that_stops_hands_over_to_the_sound_replica() {
    assert_eq!(successor_of_a_node_that_stops(&[C]), B, "the volume was not handed over");
}

#[test]
fn a_node_that_stops_hands_over_even_if_both_replicas_are_damaged() {
    assert_ne!(successor_of_a_node_that_stops(&[B, C]), A, "the volume was not handed over");
}

fn successor_of_a_node_that_stops(damaged: &[NodeId]) -> NodeId {
    let mut rig = Rig::new();
    let open = rig.create(A);
    rig.call(open, write("old")).unwrap();
    rig.run(Duration::from_secs(1));
    rig.backlogged = damaged.to_vec();
    for &node in damaged {
        rig.report_damage(node, Block { inode: open.file.inode, start: 0, end: 3 });
    }
    rig.run(MOMENT);
    rig.begin_stopping(A);
    rig.run(Duration::from_secs(1));
    rig.entry().primary
}

#[test]
fn a_primary_that_cannot_decode_its_metadata_says_so() {
    let mut rig = Rig::new();
    rig.create(A);
    assert_eq!(rig.status(A).undecodable, []);
    rig.is_garbled.set(true);
    rig.hand_over(A, B);
    assert_eq!(rig.status(B).undecodable, [emberfs_types::VolumeId::ROOT]);
}

/// Whether the write exceeds the quota depends on how much of its range is a hole.
#[test]
#[should_panic(expected = "one hung disk failed a call")]
fn known_bug_a_primary_whose_reads_hang_under_a_leased_write_at_its_quota_fails_no_call() {
    use emberfs_types::{AdminOp, Write};
    let (mut rig, open) = cold_file(8 << 10);
    rig.unreadable.clear();
    let far = rig.open(D, open.file);
    let write_at = |offset| {
        Op::Write(Write {
            offset: Some(offset),
            data: "far".into(),
            sync: false,
            drop_setid: false,
        })
    };
    for _ in 0..3 {
        rig.call(far, write_at(1 << 20)).unwrap();
        rig.run(MOMENT);
    }
    let top = Open { file: FileId::ROOT, ..open };
    rig.call(top, Op::Admin(AdminOp::SetQuota { bytes: Some(12), files: None })).unwrap();
    rig.run(MOMENT);
    rig.unreadable = vec![A];
    rig.call(far, write_at(0)).expect("it has a write lease");
    let read = rig.call(open, READ);
    assert!(read.is_ok() && rig.call(far, Op::Sync).is_ok(), "one hung disk failed a call");
}
