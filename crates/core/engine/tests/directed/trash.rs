//! What the trash keeps, and when it lets go.

use std::time::Duration;

use emberfs_types::{
    AdminOp, Answer, Errno, FileId, Name, Op, Reply, SpaceLevel, Trash, TrashMark, TrashOp, Usage,
};

use crate::rig::{A, B, D, Open, Rig, write};

const A_WHILE: Duration = Duration::from_secs(5);
const MESSAGE: Usage = Usage { bytes: 4, files: 1 };

fn tell(rig: &mut Rig, root: Open, op: TrashOp) -> Answer {
    rig.call(root, Op::Admin(AdminOp::Trash(op)))
}

fn report(rig: &mut Rig, root: Open) -> Option<Trash> {
    rig.run(A_WHILE);
    let Ok(Reply::Trash(trash)) = tell(rig, root, TrashOp::Report) else { panic!("no report") };
    trash.map(|trash| *trash)
}

fn usage(rig: &mut Rig, root: Open) -> Usage {
    let report = Op::Admin(AdminOp::SetQuota { bytes: None, files: None });
    let Ok(Reply::Space(space)) = rig.call(root, report) else { panic!("no report") };
    space.used
}

fn name_of(file: Open) -> Name {
    Name::new(file.pid.to_string().as_bytes()).unwrap()
}

/// Makes a call about the trash, and removes a message that is still open. Returns the root and the message.
fn expunge_after(rig: &mut Rig, op: TrashOp) -> (Open, Open) {
    let message = rig.create(A);
    let root = Open { file: FileId::ROOT, ..message };
    rig.call(message, write("mail")).unwrap();
    tell(rig, root, op).unwrap();
    rig.call(root, Op::Remove { name: name_of(message), directory: false }).unwrap();
    (root, message)
}

#[test]
fn a_volume_without_backups_or_retention_has_no_trash() {
    let rig = &mut Rig::new();
    let (root, _) = expunge_after(rig, TrashOp::Retain(0));
    assert_eq!(report(rig, root), None);
}

#[test]
fn a_release_spares_a_mark_that_has_been_renewed_since_it_was_read() {
    let rig = &mut Rig::new();
    let (root, _) = expunge_after(rig, TrashOp::AwaitBackup(TrashMark::HOLD));
    let read = |rig: &mut Rig| report(rig, root).unwrap().mark.unwrap().time;
    let earlier = read(rig);
    tell(rig, root, TrashOp::AwaitBackup(TrashMark::HOLD)).unwrap();
    for (seen, is_held) in [(earlier, true), (read(rig), false)] {
        tell(rig, root, TrashOp::ReleaseHold(seen)).unwrap();
        assert_eq!(report(rig, root).unwrap().is_held(), is_held);
    }
}

#[test]
fn a_hold_outlasts_the_marks_of_backups_and_a_handover() {
    let rig = &mut Rig::new();
    let (root, _) = expunge_after(rig, TrashOp::AwaitBackup(TrashMark::HOLD));
    rig.hand_over(A, B);
    for (run, is_held) in [(1, true), (TrashMark::RELEASE, false), (2, false)] {
        tell(rig, root, TrashOp::AwaitBackup(run)).unwrap();
        assert_eq!(report(rig, root).unwrap().is_held(), is_held);
    }
}

#[test]
fn a_removed_file_frees_its_quota_and_stays_through_a_handover_until_a_backup_has_it() {
    let rig = &mut Rig::with_cache(0);
    let (root, message) = expunge_after(rig, TrashOp::AwaitBackup(1));
    assert_eq!((report(rig, root).unwrap().held.files, usage(rig, root)), (0, MESSAGE));
    assert!(matches!(rig.call(message, Op::GetAttr), Ok(Reply::Found(_, it)) if it.links == 0));
    rig.call(message, Op::Release).unwrap();
    rig.hand_over(A, B);
    let Trash { held, tail, gaps, .. } = report(rig, root).unwrap();
    assert_eq!((held, usage(rig, root)), (MESSAGE, Usage::default()));
    assert!(rig.call(message, Op::GetAttr).is_err());

    tell(rig, root, TrashOp::Saved { tail, gaps }).unwrap();
    let trash = report(rig, root).unwrap();
    assert_eq!((trash.held, trash.head, trash.gaps), (Usage::default(), tail, gaps));
}

#[test]
fn a_shortage_on_any_copy_empties_the_trash_and_is_recorded_for_the_next_backup() {
    let rig = &mut Rig::new();
    let (root, message) = expunge_after(rig, TrashOp::AwaitBackup(1));
    rig.call(message, Op::Release).unwrap();
    assert_eq!(report(rig, root).unwrap().held, MESSAGE);
    rig.report_space_of(&[B], SpaceLevel::Low);
    let trash = report(rig, root).unwrap();
    assert!(trash.held == Usage::default() && trash.gaps > trash.saved_gaps, "{trash:?}");
}

#[test]
fn under_a_hold_a_shortage_takes_only_what_a_backup_has() {
    for level in [None, Some(SpaceLevel::Low)] {
        let rig = &mut Rig::new();
        let message = rig.create(A);
        let root = Open { file: FileId::ROOT, ..message };
        rig.call(message, write("mail")).unwrap();
        tell(rig, root, TrashOp::Retain(86_400)).unwrap();
        tell(rig, root, TrashOp::AwaitBackup(TrashMark::HOLD)).unwrap();
        if let Some(level) = level {
            rig.report_space_of(&[B], level);
        }
        rig.run(A_WHILE);
        rig.call(root, Op::Remove { name: name_of(message), directory: false }).unwrap();
        rig.call(message, Op::Release).unwrap();
        tell(rig, root, TrashOp::Shed).unwrap();
        rig.report_space_of(&[B], SpaceLevel::Low);
        assert_eq!(report(rig, root).unwrap().held, MESSAGE);
        tell(rig, root, TrashOp::Saved { tail: u64::MAX, gaps: 0 }).unwrap();
        assert_eq!(report(rig, root).unwrap().held, Usage::default());
    }
}

#[test]
fn a_file_outlasts_its_backup_for_the_retention_and_no_longer() {
    let rig = &mut Rig::new();
    let (root, message) = expunge_after(rig, TrashOp::Retain(7));
    rig.call(message, Op::Release).unwrap();
    tell(rig, root, TrashOp::Saved { tail: u64::MAX, gaps: 0 }).unwrap();
    for (seconds, files) in [(7, 1), (8, 0)] {
        rig.date.seconds = seconds;
        assert_eq!(report(rig, root).unwrap().held.files, files);
    }
}

#[test]
fn a_trash_that_has_waited_eight_days_for_a_backup_turns_itself_off() {
    let rig = &mut Rig::new();
    let (root, message) = expunge_after(rig, TrashOp::AwaitBackup(1));
    rig.call(message, Op::Release).unwrap();
    let tail = report(rig, root).unwrap().tail;
    rig.date.seconds = 8 * 86_400;
    expunge_after(rig, TrashOp::Report);
    let trash = report(rig, root).unwrap();
    assert_eq!((trash.head, trash.tail, trash.held.files, trash.gaps), (tail, tail, 0, 1));
}

#[test]
fn a_purge_takes_neither_an_open_file_nor_one_that_has_been_brought_back() {
    for (is_open, is_undeleted) in [(true, false), (true, true), (false, true)] {
        let rig = &mut Rig::new();
        let (root, message) = expunge_after(rig, TrashOp::Retain(3600));
        if !is_open {
            rig.call(message, Op::Release).unwrap();
        }
        rig.run(A_WHILE);
        let (remote, lookup) = (Open { node: D, ..root }, || Op::Lookup(name_of(message)));
        assert_eq!(rig.call(remote, lookup()), Err(Errno::ENOENT));
        if is_undeleted {
            tell(rig, root, TrashOp::Undelete { offset: 0, inode: message.file.inode }).unwrap();
            rig.call(remote, lookup()).unwrap();
        }
        tell(rig, root, TrashOp::Retain(0)).unwrap();
        let trash = report(rig, root).unwrap();
        assert_eq!((trash.head, trash.held.files, usage(rig, root)), (trash.tail, 0, MESSAGE));
        let reader = if is_open { message } else { rig.open(A, message.file) };
        assert_eq!(
            rig.call(reader, Op::Read { offset: 0, len: 9 }),
            Ok(Reply::Data("mail".into()))
        );
        rig.call(reader, Op::Release).unwrap();
        let held = report(rig, root).unwrap().held;
        assert_eq!((held.files, usage(rig, root).files), (0, is_undeleted.into()));
    }
}

#[test]
fn a_file_that_is_removed_again_is_not_purged_with_its_first_removal() {
    let rig = &mut Rig::new();
    let (root, message) = expunge_after(rig, TrashOp::AwaitBackup(1));
    rig.call(message, Op::Release).unwrap();
    let Trash { tail, gaps, .. } = report(rig, root).unwrap();
    tell(rig, root, TrashOp::Undelete { offset: 0, inode: message.file.inode }).unwrap();
    rig.call(root, Op::Remove { name: name_of(message), directory: false }).unwrap();
    rig.run(A_WHILE);
    tell(rig, root, TrashOp::Saved { tail, gaps }).unwrap();
    let trash = report(rig, root).unwrap();
    assert_eq!((trash.head, trash.held), (tail, MESSAGE));
}

#[test]
fn only_a_closed_file_without_a_name_is_discarded_and_its_removal_is_then_purged_harmlessly() {
    let rig = &mut Rig::with_cache(0);
    let (root, message) = expunge_after(rig, TrashOp::Retain(3600));
    let (inode, named) = (message.file.inode, rig.create(A).file.inode);
    let log = report(rig, root).unwrap().log;
    for (file, errno) in [(inode, Errno::EBUSY), (named, Errno::EMLINK), (log, Errno::EINVAL)] {
        assert_eq!(tell(rig, root, TrashOp::Discard(file)), Err(errno));
    }
    rig.call(message, Op::Release).unwrap();
    assert_eq!(report(rig, root).unwrap().held, MESSAGE);
    for _ in 0..2 {
        assert_eq!(tell(rig, root, TrashOp::Discard(inode)), Ok(Reply::Done));
        assert_eq!(report(rig, root).unwrap().held, Usage::default());
    }
    assert_eq!(tell(rig, root, TrashOp::Undelete { offset: 0, inode }), Err(Errno::ESTALE));
    tell(rig, root, TrashOp::Retain(0)).unwrap();
    let trash = report(rig, root).unwrap();
    assert_eq!((trash.head, trash.held, usage(rig, root).files), (trash.tail, Usage::default(), 1));
}

#[test]
fn a_file_is_not_discarded_for_a_caller_that_has_not_read_its_last_removal() {
    let rig = &mut Rig::with_cache(0);
    let (root, message) = expunge_after(rig, TrashOp::Retain(3600));
    rig.call(message, Op::Release).unwrap();
    let (inode, tail) = (message.file.inode, report(rig, root).unwrap().tail);
    assert_eq!(tell(rig, root, TrashOp::DiscardBefore { inode, tail: 0 }), Err(Errno::ESTALE));
    assert_eq!(report(rig, root).unwrap().held, MESSAGE);
    assert_eq!(tell(rig, root, TrashOp::DiscardBefore { inode, tail }), Ok(Reply::Done));
    assert_eq!(report(rig, root).unwrap().held, Usage::default());
}

#[test]
fn a_volume_remembers_its_latest_erasures_in_order_although_the_clock_stands_still() {
    let rig = &mut Rig::new();
    let root = Open { file: FileId::ROOT, ..rig.create(A) };
    let time_of = |rig: &mut Rig, op| match tell(rig, root, op) {
        Ok(Reply::Erased(time)) => time,
        other => panic!("{other:?}"),
    };
    let times: Vec<_> = (0..2049).map(|tag| time_of(rig, TrashOp::RecordErasure(tag))).collect();
    assert!(times.is_sorted_by(|earlier, later| earlier < later));
    rig.hand_over(A, B);
    let found = [0, 1, 2048].map(|tag| time_of(rig, TrashOp::FindErasure(tag)));
    assert_eq!(found, [None, times[1], times[2048]]);
}
