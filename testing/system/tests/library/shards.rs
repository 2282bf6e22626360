//! Paths and descriptors in volumes that different shards serve.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use emberfs_harness::Cluster;

use crate::{Child, LAZY, builder, check, check_alone_with, served};

/// Makes volumes in all the shards but the first. The last lies inside the one before it.
fn volumes(cluster: &Cluster) -> Vec<PathBuf> {
    let mail = cluster.mount(1).join("mail");
    fs::create_dir(&mail).unwrap();
    let mut dirs: Vec<_> = (0..7).map(|number| mail.join(number.to_string())).collect();
    dirs.push(mail.join("6/inner"));
    for dir in &dirs {
        cluster.emberfs(&[&"volume", &"create", &"--primary=1", dir]).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    dirs
}

#[test]
fn deliveries_to_every_shard_stay_out_of_the_kernel() {
    check_alone_with(LAZY, builder(), |cluster| {
        let dirs = volumes(cluster);
        let deliver = |round: u32| {
            for dir in dirs.iter().chain([&cluster.mount(1)]) {
                let (draft, name) = (dir.join("draft"), dir.join(round.to_string()));
                let mut file = File::create_new(&draft).unwrap();
                file.lock().unwrap();
                file.write_all(name.as_os_str().as_encoded_bytes()).unwrap();
                file.sync_all().unwrap();
                fs::rename(&draft, &name).unwrap();
                assert_eq!(fs::read(&name).unwrap(), name.as_os_str().as_encoded_bytes());
            }
        };
        // The first round opens the channels, which takes a probe through the kernel for each.
        deliver(100);
        served(&cluster.mount(1), || (101..120).for_each(deliver));
    });
}

#[test]
fn paths_and_descriptors_that_cross_shards_behave_as_through_the_mount() {
    check_alone_with(LAZY, builder(), |cluster| {
        let dirs = volumes(cluster);
        for (from, to) in dirs.iter().zip(dirs.iter().cycle().skip(1)) {
            fs::write(to.join("inbox"), "hello").unwrap();
            symlink(to, from.join("next")).unwrap();
            assert_eq!(fs::read(from.join("next/inbox")).unwrap(), b"hello");
            let moved = fs::rename(to.join("inbox"), from.join("stolen"));
            assert_eq!(moved.unwrap_err().kind(), ErrorKind::CrossesDevices);
            assert_eq!(fs::create_dir(to).unwrap_err().kind(), ErrorKind::AlreadyExists);

            // A child can use only a descriptor that has been upgraded.
            let inbox = File::open(to.join("inbox")).unwrap();
            assert_eq!(Command::new("cat").stdin(inbox).output().unwrap().stdout, b"hello");
        }
        let listing = fs::read_dir(cluster.mount(1).join("mail")).unwrap();
        assert_eq!(
            listing.filter(|it| it.as_ref().unwrap().metadata().unwrap().is_dir()).count(),
            7
        );
    });
}

#[test]
fn a_process_can_make_its_first_call_on_a_small_stack() {
    check(|dir, _| {
        let small = std::thread::Builder::new().stack_size(32 << 10);
        std::thread::scope(|scope| {
            // The child has only the stack of the thread that forked, and sets the library up anew.
            let fork = || Child::fork(|| fs::write(dir.join("inbox"), "hello").unwrap()).wait();
            small.spawn_scoped(scope, fork).unwrap();
        });
    });
}

#[test]
fn a_dead_volume_blocks_no_other_shards_log() {
    use std::io::Write;
    crate::check_alone_with(crate::LAZY, crate::builder().nodes(5), |cluster| {
        let (mount, volume) = (cluster.mount(1), cluster.mount(1).join("live"));
        cluster
            .emberfs(&[&"volume", &"create", &"--primary=1", &"--replicas=4,5", &volume])
            .unwrap();
        cluster.wait_until_healthy().unwrap();
        let [mut dead, mut live] = [&mount, &volume].map(|dir| crate::create(&dir.join("mail")));
        let save = |file: &mut fs::File| file.write_all(b"mail").and_then(|()| file.sync_all());
        save(&mut dead).and(save(&mut live)).unwrap();
        let replicas = [2, 3].map(|node| cluster.pid(node).unwrap());
        let signal = |signal| replicas.map(|pid| crate::faults::signal(pid, signal));

        signal(emberfs_harness::Signal::STOP);
        dead.write_all(b"unsettled").unwrap();
        save(&mut live).unwrap();
        signal(emberfs_harness::Signal::CONT);
        // Had the other volume waited until this write failed, its fsync would fail too.
        dead.sync_all().unwrap();
    });
}
