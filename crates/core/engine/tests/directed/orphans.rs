//! Reclaiming files that have lost their last name.

use std::time::Duration;

use emberfs_types::{AdminOp, Errno, FileId, Handle, Name, Op, Reply, SpaceLevel};

use crate::rig::{A, B, C, D, Open, Rig, append, create, write};

#[test]
fn a_deaf_node_that_keeps_opening_sessions_does_not_hold_up_reclaiming() {
    let mut rig = Rig::new();
    let root = Open { file: FileId::ROOT, ..rig.create(A) };
    rig.lose(|_, to, _| to == D);
    rig.begin(Open { node: D, ..root }, Op::GetAttr);
    rig.run(Duration::from_secs(1));

    let Ok(Reply::Found(file, _)) = rig.call(root, create("doomed")) else { panic!("no file") };
    let doomed = Open { file, ..root };
    rig.call(doomed, Op::Release).unwrap();
    let name = Name::new(b"doomed").unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    rig.run(Duration::from_secs(10));
    assert!(rig.call(doomed, Op::GetAttr).is_err(), "the file is still there");
}

#[test]
fn a_removed_file_is_reclaimed_although_the_return_of_a_lease_on_it_was_lost() {
    let mut rig = Rig::new();
    let (kept, gone) = (rig.create(D), rig.create(A));
    let root = Open { file: FileId::ROOT, ..gone };
    rig.call(gone, Op::Release).unwrap();
    let reader = rig.open(D, gone.file);
    let name = Name::new(gone.pid.to_string().as_bytes()).unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    rig.run(Duration::from_secs(2));
    rig.call(reader, Op::GetAttr).unwrap();
    rig.call(reader, Op::Release).unwrap();
    rig.lose(|from, _, message| from == D && message.contains("Return("));
    rig.run(Duration::from_secs(7));
    rig.heal();
    rig.run(Duration::from_secs(10));
    let report = Op::Admin(AdminOp::SetQuota { bytes: None, files: None });
    let Ok(Reply::Space(space)) = rig.call(root, report) else { panic!("no report") };
    assert_eq!(space.used.files, 1, "only {:?} is left", kept.file);
}

#[test]
fn a_write_waits_for_the_space_of_files_that_a_new_primary_has_yet_to_reclaim() {
    let mut rig = Rig::new();
    let (kept, gone) = (rig.create(A), rig.create(A));
    let root = Open { file: FileId::ROOT, ..gone };
    rig.call(gone, Op::Release).unwrap();
    rig.hand_over(A, B);
    let name = Name::new(gone.pid.to_string().as_bytes()).unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    rig.report_space(SpaceLevel::Low);
    rig.run(Duration::from_millis(300));

    let waiting = rig.begin(kept, write("mail"));
    rig.run(Duration::from_millis(2300));
    let report = Op::Admin(AdminOp::SetQuota { bytes: None, files: None });
    let Ok(Reply::Space(space)) = rig.call(root, report) else { panic!("no report") };
    assert_eq!(space.used.files, 1, "the removed file has not been reclaimed");
    rig.report_space(SpaceLevel::Ample);
    rig.finish(waiting).expect("there was room as soon as the removed file had been reclaimed");
}

#[test]
fn disks_that_stay_full_refuse_writes_in_time_and_hold_up_no_removal() {
    let mut rig = Rig::new();
    let (kept, gone) = (rig.create(D), rig.create(D));
    rig.report_space(SpaceLevel::Low);
    rig.run(Duration::from_millis(300));
    let (waiting, began) = (rig.begin(kept, write("mail")), rig.now());
    let name = Name::new(gone.pid.to_string().as_bytes()).unwrap();
    rig.call(Open { file: FileId::ROOT, ..gone }, Op::Remove { name, directory: false }).unwrap();
    assert!(rig.now() - began < Duration::from_millis(100));
    assert_eq!(rig.finish(waiting), Err(Errno::ENOSPC));

    // Calls may be queued behind each other in the kernel, so only the first may wait.
    rig.report_space(SpaceLevel::Full);
    let began = rig.now();
    assert_eq!(rig.call(kept, write("mail")), Err(Errno::ENOSPC));
    assert!(rig.now() - began < Duration::from_millis(100));
}

#[test]
fn a_change_that_waits_for_room_gets_enospc_and_no_fence_if_its_primary_fails() {
    for waited in [100, 1000, 2000, 2500].map(Duration::from_millis) {
        let mut rig = Rig::new();
        let writer = rig.create(D);
        rig.report_space(SpaceLevel::Low);
        rig.run(Duration::from_millis(300));
        let waiting = rig.begin(writer, write("mail"));
        rig.run(waited);
        rig.lose(|from, to, _| from == A || to == A);
        assert_eq!(rig.finish(waiting), Err(Errno::ENOSPC), "{waited:?}");
        rig.report_space(SpaceLevel::Ample);
        rig.run(Duration::from_secs(5));
        rig.call(writer, write("mail")).expect("the writer has lost nothing");
    }
}

/// The kernel would queue these writes behind each other, so the last caller waits for all of them.
#[test]
fn the_waits_of_writes_that_exceed_the_quota_do_not_add_up() {
    let mut rig = Rig::new();
    let (writer, gone) = (rig.create(D), rig.create(D));
    let root = Open { file: FileId::ROOT, ..gone };
    rig.call(gone, write("mail")).unwrap();
    rig.call(root, Op::Admin(AdminOp::SetQuota { bytes: Some(4), files: None })).unwrap();
    let name = Name::new(gone.pid.to_string().as_bytes()).unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    let began = rig.now();
    for _ in 0..50 {
        assert_eq!(rig.call(writer, write("mail")), Err(Errno::EDQUOT));
    }
    assert!(rig.now() - began < Duration::from_secs(3));

    rig.run(Duration::from_secs(2));
    rig.call(gone, Op::Release).unwrap();
    rig.call(writer, write("mail")).expect("it waits for the removed file to be reclaimed");
}

/// Makes a file of four bytes that nobody has open, and returns the call that removes it.
fn removable(rig: &mut Rig) -> Op {
    let file = rig.create(D);
    rig.call(file, write("mail")).unwrap();
    rig.call(file, Op::Release).unwrap();
    Op::Remove { name: Name::new(file.pid.to_string().as_bytes()).unwrap(), directory: false }
}

#[test]
fn every_write_that_follows_a_removal_fits_in_the_quota() {
    let mut rig = Rig::new();
    let root = Open { file: FileId::ROOT, ..rig.create(D) };
    rig.call(root, Op::Admin(AdminOp::SetQuota { bytes: Some(4), files: None })).unwrap();
    for _ in 0..30 {
        let removal = removable(&mut rig);
        rig.call(root, removal).unwrap();
    }
}

/// The kernel would queue these appends behind each other. Each gets room from another removal.
fn check_appends_after_removals<const N: usize>() {
    let mut rig = Rig::new();
    let removals = [(); N].map(|()| removable(&mut rig));
    let first = rig.create(D);
    let writers = [(); 30].map(|()| rig.open(D, first.file));
    let root = Open { file: FileId::ROOT, ..rig.create(A) };
    rig.call(root, Op::Admin(AdminOp::SetQuota { bytes: Some(4 * N as u64), files: None }))
        .unwrap();
    let began = rig.now();
    for (removal, writer) in removals.into_iter().zip(writers.into_iter().cycle()) {
        rig.call(root, removal).unwrap();
        rig.call(writer, append("mail")).unwrap();
    }
    assert!(rig.now() - began < Duration::from_secs(5), "the last caller has waited too long");
}

#[test]
fn thirty_writes_that_each_get_room_in_the_quota_end_in_time() {
    check_appends_after_removals::<30>();
}

#[test]
#[should_panic(expected = "the last caller has waited too long")]
fn known_bug_the_waits_of_writes_that_each_get_room_in_the_quota_do_not_add_up() {
    check_appends_after_removals::<150>();
}

#[test]
fn a_change_that_waits_for_room_gets_enospc_before_its_daemon_has_stopped() {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    rig.report_space(SpaceLevel::Low);
    rig.run(Duration::from_millis(300));
    let waiting = rig.begin(writer, write("mail"));
    rig.begin_stopping(D);
    rig.run(Duration::from_millis(1500));
    assert_eq!(rig.answer(waiting), Some(Err(Errno::ENOSPC)));
}

#[test]
fn an_open_whose_reply_is_lost_with_a_daemon_does_not_keep_its_file() {
    let mut rig = Rig::new();
    let made = rig.create(A);
    rig.call(made, Op::Release).unwrap();
    let [lost, got, other] = [100, 101, 102].map(|it| Open { node: D, handle: Handle(it), ..made });
    let open = || Op::Open { access: 4 };
    let id = rig.begin_mounted(lost, open());
    rig.finish(id).unwrap();
    rig.call(other, open()).unwrap();
    rig.crash(D);
    rig.repeat(id, got, open()).unwrap();
    rig.call(got, Op::Release).unwrap();

    let name = Name::new(made.pid.to_string().as_bytes()).unwrap();
    rig.call(Open { file: FileId::ROOT, ..made }, Op::Remove { name, directory: false }).unwrap();
    rig.run(Duration::from_secs(20));
    rig.call(other, Op::GetAttr).expect("another call's handle has been closed");
    rig.call(other, Op::Release).unwrap();
    rig.run(Duration::from_secs(20));
    assert!(rig.call(made, Op::GetAttr).is_err(), "the first handle is never closed");
}

/// Such a session is closed after 30 s, and then takes a lease term to expire.
#[test]
fn the_session_of_a_node_that_has_stopped_using_a_volume_does_not_hold_up_reclaiming() {
    let mut rig = Rig::new();
    let root = Open { file: FileId::ROOT, ..rig.create(D) };
    for node in [B, C] {
        rig.call(Open { node, ..root }, Op::GetAttr).unwrap();
        rig.run(Duration::from_millis(400));
    }
    rig.call(root, Op::Admin(AdminOp::SetQuota { bytes: Some(4), files: None })).unwrap();
    rig.run(Duration::from_secs(27));
    let until = rig.now() + Duration::from_secs(10);
    while rig.now() < until {
        let removal = removable(&mut rig);
        rig.call(root, removal).unwrap();
    }
    assert_eq!(rig.status(A).counters.sessions_ended, 2);
}

#[test]
fn a_removed_file_stays_while_it_is_open_although_sessions_are_closed() {
    let mut rig = Rig::new();
    let kept = rig.create(D);
    let root = Open { node: B, file: FileId::ROOT, ..kept };
    let name = Name::new(kept.pid.to_string().as_bytes()).unwrap();
    rig.call(root, Op::Remove { name, directory: false }).unwrap();
    rig.run(Duration::from_secs(31));
    // The node that has left comes back before its old session has expired.
    let returned = rig.open(B, kept.file);
    rig.call(kept, Op::Release).unwrap();
    rig.run(Duration::from_secs(40));
    rig.call(returned, write("mail")).expect("the file is open");
    rig.call(returned, Op::Sync).expect("the file is open");
    rig.call(returned, Op::Release).unwrap();
    rig.run(Duration::from_secs(10));
    assert!(rig.call(returned, Op::GetAttr).is_err(), "the file is still there");
}

#[test]
fn a_logged_write_is_made_although_the_disks_have_filled_up_since_it_returned() {
    let mut rig = Rig::new();
    let writer = rig.create(A);
    rig.report_space(SpaceLevel::Low);
    rig.run(Duration::from_millis(300));
    assert!(!rig.has_permit(A));
    rig.log_late(writer, write("mail"));
    rig.call(writer, Op::Sync).expect("the write has been lost");
    assert_eq!(rig.call(writer, write("more")), Err(Errno::ENOSPC));
    assert_eq!(rig.status(A).counters.fences, 0);
}

/// Fills the primary's disk while the map is down. Returns how many messages are taken before one is refused.
fn deliver_to_full_primary() -> (Rig, Open, Option<(u32, Errno)>) {
    let mut rig = Rig::new();
    let writer = rig.create(D);
    rig.map_is_up = false;
    rig.report_space_of(&[A], SpaceLevel::Full);
    rig.run(Duration::from_secs(10));
    let data = bytes::Bytes::from(vec![1; 8 << 10]);
    let mail = emberfs_types::Write { offset: None, data, sync: true, drop_setid: false };
    let refusal = (0..1000).find_map(|count| {
        rig.run(Duration::from_millis(5));
        Some((count, rig.call(writer, Op::Write(mail.clone())).err()?))
    });
    (rig, writer, refusal)
}

#[test]
#[should_panic(expected = "two copies have room")]
fn known_bug_a_full_primary_that_cannot_hand_over_refuses_mail_in_the_end() {
    assert_eq!(deliver_to_full_primary().2, None, "two copies have room");
}

#[test]
fn a_full_primary_that_cannot_hand_over_takes_mail_until_its_last_room_is_spent() {
    let (mut rig, writer, refusal) = deliver_to_full_primary();
    assert!(matches!(refusal, Some((100..200, Errno::ENOSPC))), "{refusal:?}");
    rig.map_is_up = true;
    rig.run(Duration::from_secs(10));
    rig.call(writer, write("mail")).expect("the volume has moved");
}

#[test]
fn a_distant_reader_does_not_limit_the_rate_of_reclaiming() {
    let mut rig = Rig::for_many_files(1 << 20);
    let root = Open { file: FileId::ROOT, ..rig.create(A) };
    let mut deliver = |_| {
        let mail = rig.create(A);
        rig.call(mail, Op::Release).unwrap();
        rig.exit(mail);
        rig.run(Duration::from_millis(2));
        mail.pid.to_string()
    };
    let names: Vec<_> = (0..1500).map(&mut deliver).collect();
    rig.create(D);
    rig.latency = Duration::from_millis(100);
    for name in names {
        let name = Name::new(name.as_bytes()).unwrap();
        rig.begin(root, Op::Remove { name, directory: false });
        rig.run(Duration::from_millis(1));
    }
    rig.run(Duration::from_secs(2));
    let report = Op::Admin(AdminOp::SetQuota { bytes: None, files: None });
    let Ok(Reply::Space(space)) = rig.call(root, report) else { panic!("no report") };
    assert_eq!(space.used.files, 2, "removed files are left");
}
