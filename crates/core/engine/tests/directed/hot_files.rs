//! Many processes on one file, beside ordinary mail.

use std::time::Duration;

use emberfs_types::{CallId, Op, Reply, Write};

use crate::locks::lock;
use crate::rig::{A, B, C, Open, Rig, write};

fn finish_all(rig: &mut Rig, calls: &[CallId]) {
    for &id in calls {
        rig.finish(id).unwrap();
    }
}

/// Whether a delivery that comes just behind the writes to a hot file ends before the last of them.
fn delivery_overtakes_hot_file(is_mail_about: bool) -> bool {
    let mut rig = Rig::new();
    let (hot, mailbox) = (rig.create(A).file, rig.create(A));
    let appenders: Vec<_> = [B, C].repeat(20).into_iter().map(|node| rig.open(node, hot)).collect();
    let mut writes = Vec::new();
    // Long enough for the hot file's own first write, which looked like mail, to be forgotten.
    for _ in 0..40 {
        finish_all(&mut rig, &writes);
        if is_mail_about {
            rig.call(mailbox, write("mail")).unwrap();
        }
        writes = appenders.iter().map(|&open| rig.begin(open, write("x"))).collect();
    }
    rig.run(Duration::from_millis(2));
    rig.call(mailbox, write("mail")).unwrap();
    rig.call(mailbox, Op::Sync).unwrap();
    rig.run(Duration::from_millis(1));
    let overtook = writes.iter().any(|&id| rig.answer(id).is_none());
    finish_all(&mut rig, &writes);
    overtook
}

#[test]
fn a_hot_file_makes_way_for_mail_and_is_not_held_back_without_it() {
    assert!(delivery_overtakes_hot_file(true));
    assert!(!delivery_overtakes_hot_file(false));
}

#[test]
fn many_writers_of_one_file_on_slow_disks_miss_no_deadline() {
    let mut rig = Rig::for_many_files(1 << 20);
    let hot = rig.create(A).file;
    let mailboxes: Vec<_> = (0..50).map(|_| rig.create(A)).collect();
    let appenders: Vec<_> = (0..300).map(|_| rig.open(A, hot)).collect();
    rig.run(Duration::from_millis(10));
    let writes: Vec<_> = appenders.iter().map(|&open| rig.begin(open, write("x"))).collect();
    // Each flush takes a tenth of a second, and there is mail in every one.
    for mailbox in mailboxes {
        rig.hung = vec![A, B, C];
        rig.run(Duration::from_millis(50));
        rig.begin(mailbox, write("mail"));
        rig.run(Duration::from_millis(50));
        rig.hung.clear();
        rig.run(Duration::from_millis(1));
    }
    finish_all(&mut rig, &writes);
}

#[test]
fn a_write_to_a_hot_file_does_not_outlast_the_lock_on_another_file_that_it_was_made_under() {
    let mut rig = Rig::for_many_files(1 << 20);
    let (hot, guard, mailbox) = (rig.create(A).file, rig.create(A), rig.create(A));
    let appenders: Vec<_> = (0..40).map(|_| rig.open(A, hot)).collect();
    rig.call(guard, lock(1)).unwrap();
    rig.run(Duration::from_millis(10));
    rig.begin(mailbox, write("mail"));
    for &open in &appenders {
        rig.begin(
            open,
            Op::Write(Write { offset: Some(9), data: "x".into(), sync: false, drop_setid: false }),
        );
    }

    // The holder is killed while it waits for its write.
    rig.begin(Open { pid: guard.pid, ..appenders[0] }, write("locked"));
    let next = rig.open(A, guard.file);
    rig.call(guard, Op::Release).unwrap();
    while rig.call(next, lock(2)).is_err() {
        rig.run(Duration::from_millis(1));
    }
    let read = rig.call(appenders[1], Op::Read { offset: 0, len: 6 });
    assert_eq!(read, Ok(Reply::Data("locked".into())));
}
