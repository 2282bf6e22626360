//! The names of the directories above a volume, which every node answers from the map.

use std::os::unix::fs::chown;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::{fs, thread};

use emberfs_harness::Cluster;
use emberfs_system::EMBERFS;
use rustix::fs::{Mode, OFlags, Uid, chmod, open};
use rustix::thread::set_thread_uid;

#[test]
fn no_name_outlasts_its_volumes_removal_on_a_node_that_keeps_using_it() {
    let options = ["--journal-mb=32", "--cache-mb=32"];
    let cluster = Cluster::builder(*EMBERFS).options(options).start().unwrap();
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("mail/00"));
    fs::create_dir(cluster.mount(1).join("mail")).unwrap();
    cluster.emberfs(&[&"volume", &"create", &here]).unwrap();
    let is_removed = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_removed.load(SeqCst) {
                _ = open(&there, OFlags::PATH, Mode::empty());
            }
        });
        let removal = cluster.emberfs(&[&"volume", &"remove", &here]);
        is_removed.store(true, SeqCst);
        removal.unwrap();
        fs::write(there.join("inbox"), "mail").unwrap();
        fs::rename(cluster.mount(1).join("mail"), cluster.mount(1).join("old")).unwrap();
        assert!(!fs::exists(cluster.mount(2).join("mail")).unwrap());
    });
    assert_eq!(fs::read(cluster.mount(2).join("old/00/inbox")).unwrap(), b"mail");
}

/// The kernel judges `chmod` by the owner that its last request gave it.
#[test]
fn the_new_owner_of_a_volumes_directory_can_change_its_mode_at_once_on_another_node() {
    let options = ["--journal-mb=32", "--cache-mb=32"];
    let cluster = Cluster::builder(*EMBERFS).options(options).start().unwrap();
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("home"));
    cluster.emberfs(&[&"volume", &"create", &here]).unwrap();
    for owner in 1000..1020 {
        fs::metadata(&there).unwrap();
        chown(&here, Some(owner), None).unwrap();
        let as_owner = || {
            set_thread_uid(Uid::from_raw(owner)).unwrap();
            chmod(&there, Mode::RWXU)
        };
        assert_eq!(thread::scope(|scope| scope.spawn(as_owner).join().unwrap()), Ok(()));
    }
}
