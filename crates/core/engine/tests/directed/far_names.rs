//! What a node that is not the primary knows of directories without asking.

use std::time::Duration;

use emberfs_types::{Errno, FileId, Op};
use emberfs_walk::{Conclusion, PathOp};

use crate::rig::{A, B, D, Open, Rig, create};
use crate::walks::{Process, at, maildir, rename, stat};

const ABSENT: Conclusion = Conclusion::Failed(Errno::ENOENT);
const LOCK: &str = "mail/ada/dovecot-uidlist.lock";
const NEW: i32 = libc::O_WRONLY | libc::O_CREAT | libc::O_EXCL;

fn exists(process: &mut Process, rig: &mut Rig, path: &str) -> bool {
    let conclusion = process.call(rig, stat(path));
    assert!(matches!(conclusion, Conclusion::Found(..) | ABSENT), "{conclusion:?}");
    conclusion != ABSENT
}

fn remove(path: &str) -> PathOp {
    PathOp::Remove { place: at(path), directory: false }
}

/// The calls that `D` sends to the primary for a delivery's four changes of names.
fn calls_of_second_delivery() -> u64 {
    let (mut rig, mut far) = (Rig::new(), Process::on(D, 2000));
    let rig = &mut rig;
    maildir(rig).0.make_directories(rig, &["mail/ada/new"]);
    let counts = ["2", "3"].map(|name| {
        let (tmp, new) = (format!("mail/ada/tmp/{name}"), format!("mail/ada/new/{name}"));
        let before = rig.status(D).counters.remote_calls;
        far.open(rig, &tmp, NEW);
        assert!(!exists(&mut far, rig, LOCK));
        far.open(rig, LOCK, NEW);
        assert!(exists(&mut far, rig, LOCK) && exists(&mut far, rig, LOCK));
        assert_eq!(far.call(rig, rename(&tmp, &new)), Conclusion::Done);
        assert!(!exists(&mut far, rig, &tmp));
        assert_eq!(far.call(rig, remove(LOCK)), Conclusion::Done);
        rig.status(D).counters.remote_calls - before
    });
    assert_eq!(rig.status(A).counters.recalls, 0);
    counts[1]
}

#[test]
fn a_node_that_changes_small_directories_asks_only_for_the_attributes_of_new_files() {
    assert_eq!(calls_of_second_delivery(), 6);
}

#[test]
fn the_names_that_came_with_a_change_end_with_anothers_change_in_any_epoch() {
    for takes_over in [false, true] {
        let (mut rig, mut far) = (Rig::new(), Process::on(D, 2000));
        let rig = &mut rig;
        maildir(rig);
        far.open(rig, "mail/ada/tmp/2", NEW);
        assert!(!exists(&mut far, rig, "mail/ada/tmp/3"));
        if takes_over {
            rig.isolate(&[A, D]);
            rig.run(Duration::from_secs(8));
        }
        let mut other = Process::on(B, 3000);
        assert_eq!(other.call(rig, rename("mail/ada/tmp/2", "mail/ada/tmp/3")), Conclusion::Done);
        if takes_over {
            assert_eq!(far.call(rig, stat("mail/ada/tmp/3")), Conclusion::Failed(Errno::EIO));
            rig.heal();
            rig.run(Duration::from_secs(1));
        }
        assert!(exists(&mut far, rig, "mail/ada/tmp/3"));
        assert!(!exists(&mut far, rig, "mail/ada/tmp/2"));
    }
}

#[test]
fn no_name_is_missed_as_a_directory_outgrows_its_lease() {
    let (mut rig, mut far) = (Rig::new(), Process::on(D, 2000));
    let rig = &mut rig;
    maildir(rig);
    for count in 2..70 {
        far.make_directories(rig, &[&format!("mail/ada/tmp/{count}")]);
        assert!((1..=count).all(|it| exists(&mut far, rig, &format!("mail/ada/tmp/{it}"))));
    }
}

#[test]
fn changes_that_one_node_makes_at_once_do_not_keep_recalling_its_leases() {
    let mut rig = Rig::new();
    let top = Open { file: FileId::ROOT, ..rig.create(D) };
    for round in 0..5 {
        rig.call(top, Op::GetAttr).unwrap();
        let calls = [0, 1, 2, 3].map(|it| {
            let open = Open { handle: rig.new_handle(), ..top };
            rig.begin(open, create(&format!("{round}.{it}")))
        });
        for call in calls {
            rig.finish(call).unwrap();
        }
    }
    assert_eq!(rig.status(A).counters.recalls, 1);
}
