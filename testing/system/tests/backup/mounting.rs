//! `emberfs backup mount`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use emberfs_harness::{deliver, wait_for};
use rustix::fs::StatVfsMountFlags;
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::{Pid, Signal, kill_process};

use crate::trash::shell;
use crate::tree::{assert_same, describe};
use crate::{Arguments, Repo, builder, healthy, noise};

/// Dropping it unmounts it.
pub struct Mounted {
    dir: PathBuf,
    server: Child,
}

impl Repo {
    fn mount(&self, dir: &Path, path: &str, options: Arguments) -> Mounted {
        Mounted::by(self.command(&[&"mount", &dir, &path]).args(options), dir)
    }
}

impl Mounted {
    pub fn by(command: &mut Command, dir: &Path) -> Self {
        let mut mounted =
            Self { dir: dir.into(), server: command.stdout(Stdio::piped()).spawn().unwrap() };
        let said = BufReader::new(mounted.server.stdout.take().unwrap()).lines().next();
        assert!(said.is_some(), "it has not been mounted");
        mounted
    }

    /// The backups' names, oldest first.
    fn names(&self) -> Vec<String> {
        let names = fs::read_dir(&self.dir).unwrap().map(|it| it.unwrap().file_name());
        let mut names: Vec<_> = names.map(|it| it.into_string().unwrap()).collect();
        names.retain(|name| name != "latest");
        names.sort();
        names
    }

    fn latest(&self) -> PathBuf {
        self.dir.join("latest").canonicalize().unwrap()
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        _ = unmount(&self.dir, UnmountFlags::DETACH);
        _ = self.server.kill();
        _ = self.server.wait();
    }
}

fn errno<T>(outcome: std::io::Result<T>) -> Option<Errno> {
    Errno::from_io_error(&outcome.err()?)
}

#[test]
fn each_directory_equals_its_restore_and_needs_no_cluster() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    shell(&top, "mkdir -p a/ada/cur a/later b; cd a/ada; head -c 3M /dev/urandom >cur/1; ln cur/1 2; ln -s cur/1 link
        mkfifo fifo; mknod null c 1 3; echo x | dd of=sparse bs=1 seek=5000000; chown -hR 7:8 .; chmod 4750 2; echo >../later/old");
    rustix::fs::setxattr(
        top.join("a/ada/2"),
        "user.colour",
        b"red",
        rustix::fs::XattrFlags::empty(),
    )
    .unwrap();
    repo.run(&top);
    shell(&top, "rm -r a/later a/ada/2; echo more >>a/ada/cur/1");
    for volume in ["a/later", "b/deep/down"] {
        fs::create_dir_all(top.join(volume)).unwrap();
        cluster.emberfs(&[&"volume", &"create", &top.join(volume)]).unwrap();
        deliver(&top.join(volume).join("message"), volume.as_bytes()).unwrap();
        // The root volume's backup is older than this volume.
        repo.run(&top.join(volume));
    }
    repo.ok(&[&"run", &"--recursive", &top]);
    drop(cluster);

    for (path, count) in [("/", 4), ("/a/ada", 2), ("/a/ada/2", 1), ("/b/deep", 2), ("/a/later", 2)]
    {
        let mounted = repo.mount(&repo.path("mount"), path, &[]);
        let names = mounted.names();
        assert_eq!(
            (names.len(), mounted.latest()),
            (count, mounted.dir.join(&names[count - 1])),
            "{path}"
        );
        for name in names {
            let [mut shown, mut restored] =
                [describe(&mounted.dir.join(&name)), repo.restore(path, &[&"--at", &name])];
            restored.retain(|it, _| !it.to_string_lossy().contains("EMBERFS-MAYBE-MOVED"));
            if path == "/a/ada/2" {
                _ = (shown.remove(Path::new("")), restored.remove(Path::new("")));
            }
            assert_same(&shown, &restored);
        }
    }
}

#[test]
fn a_mount_follows_new_backups_prunes_and_erasures_and_gives_eio_for_damage() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    shell(&top, "mkdir ada bob; head -c 2M /dev/urandom >ada/1");
    repo.run(&top);
    let (pack, mounted) =
        (repo.objects("data").remove(0), repo.mount(&repo.path("mount"), "/", &[]));
    let first = mounted.latest();
    deliver(&top.join("bob/1"), &noise(1, 2 << 20)).unwrap();
    repo.run(&top);
    wait_for("the new backup", || (mounted.latest() != first).then_some(())).unwrap();

    let (sound, latest) = (fs::read(&pack).unwrap(), mounted.latest());
    fs::write(&pack, [&sound[..1 << 20], &noise(2, sound.len() - (1 << 20))].concat()).unwrap();
    assert_eq!(errno(fs::read(latest.join("ada/1"))), Some(Errno::IO));
    assert!(fs::read(latest.join("bob/1")).unwrap() == noise(1, 2 << 20));
    fs::write(&pack, sound).unwrap();

    let (open, key) = (File::open(latest.join("ada/1")).unwrap(), repo.path("key"));
    open.read_at(&mut [0], 0).unwrap();
    // This call asks for no attributes before it uses the kernel's cache.
    let sink = File::create("/dev/null").unwrap();
    let send = || rustix::fs::sendfile(&sink, &open, Some(&mut 0), 1);
    assert_eq!(send(), Ok(1));
    cluster
        .emberfs(&[&"erase", &top.join("ada"), &"--yes", &"--repo", &repo.url, &"--key-file", &key])
        .unwrap();
    wait_for("the erasure", || {
        (!latest.join("ada").exists() && !first.join("ada").exists()).then_some(())
    })
    .unwrap();
    wait_for("the cache to be dropped", || send().err()).unwrap();
    assert!(open.read_at(&mut [0], 0).is_err() && fs::read_dir(&latest).unwrap().count() == 1);
    repo.ok(&[&"prune", &"--keep-last=1"]);
    wait_for("the prune", || (mounted.names().len() == 1).then_some(())).unwrap();

    repo.run(&top);
    fs::remove_file(repo.objects("manifests").pop().unwrap()).unwrap();
    wait_for("the lost backup", || (mounted.names().len() == 2).then_some(())).unwrap();
    assert_eq!(errno(fs::read(mounted.dir.join("latest/bob/1"))), Some(Errno::IO));
}

#[test]
fn a_mount_gives_nobody_more_than_the_file_system_did_and_ends_on_a_signal() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    shell(
        &cluster.mount(1),
        "mkdir -m 700 ada; mkdir ada/Maildir; echo mail >ada/Maildir/1; chown -R 7 ada",
    );
    repo.run(&cluster.mount(1));
    shell(repo.dir.path(), "chmod 755 .");
    repo.fails(&[&"mount", &repo.dir.path(), &"/ada"], "is not empty");
    repo.fails(&[&"mount", &repo.path("mount"), &"/bob"], "is in no backup");
    let readers = "for uid in 0 7 8; do setpriv --reuid $uid --regid $uid --clear-groups cat mount/latest/1 >/dev/null && echo $uid; done; true";
    for (options, expected) in [(&[] as Arguments, "0"), (&[&"--allow-users"], "0 7")] {
        let mut mounted = repo.mount(&repo.path("mount"), "/ada/Maildir", options);
        assert_eq!(shell(repo.dir.path(), readers).trim_end().replace('\n', " "), expected);
        let flags = rustix::fs::statvfs(&mounted.dir).unwrap().f_flag;
        assert!(flags.contains(
            StatVfsMountFlags::RDONLY | StatVfsMountFlags::NOSUID | StatVfsMountFlags::NODEV
        ));
        let _busy = File::open(mounted.latest().join("1")).unwrap();
        kill_process(Pid::from_child(&mounted.server), Signal::TERM).unwrap();
        assert!(mounted.server.wait().unwrap().success() && mounted.names().is_empty());
    }
}

#[test]
fn a_mount_of_a_volume_obeys_a_top_that_was_closed_after_the_volume_was_made() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, volume) = (cluster.mount(1), cluster.mount(1).join("mail"));
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    shell(&volume, "echo mail >1");
    cluster.emberfs(&[&"volume", &"set-top", &top, &"--mode=750", &"--gid=7"]).unwrap();
    let has_heard = |node| fs::metadata(cluster.mount(node)).unwrap().gid() == 7;
    wait_for("every node to hear of it", || cluster.nodes().all(has_heard).then_some(())).unwrap();
    repo.run(&volume);
    shell(repo.dir.path(), "chmod 755 .");
    let _mounted = repo.mount(&repo.path("mount"), "/mail", &[&"--allow-users"]);
    let readers = "for id in 7 8; do setpriv --reuid $id --regid $id --clear-groups cat mount/latest/1 >/dev/null && echo $id; done; true";
    assert_eq!(shell(repo.dir.path(), readers), "7\n");
}

#[test]
fn no_path_leads_through_a_half_restored_directory() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    shell(&top, "mkdir -p ada/cur bob/cur; echo mail | tee ada/cur/1 bob/cur/1");
    repo.run(&top);
    // A directory in the place of a file makes the restore fail, and leave its marker.
    shell(&top, "rm ada/cur/1; mkdir -p ada/cur/1/in-the-way");
    repo.fails(&[&"restore", &"/ada", &"--into", &top.join("ada"), &"--overwrite"], "NOT restored");
    repo.run(&top);
    let mounted = repo.mount(&repo.path("mount"), "/", &[]);
    assert_eq!(errno(fs::read_dir(mounted.latest().join("ada/cur"))), Some(Errno::IO));
    assert_eq!(fs::read(mounted.latest().join("bob/cur/1")).unwrap(), b"mail\n");
}
