//! What others see of a restore that is running or has failed, and what it leaves of their files.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use emberfs_harness::{Cluster, wait_for};
use rustix::fs::{FileType, Mode};

use crate::trash::{shell, two_volumes};
use crate::tree::{assert_same, describe, paths};
use crate::{Repo, builder, expect_failure, healthy, noise, text};

const MARKER: &str = "EMBERFS-RESTORE-INCOMPLETE";

/// A private home with a backup. The end of its large `inbox` lies in a pack of its own.
struct Home {
    cluster: Cluster,
    repo: Repo,
    path: PathBuf,
    last_pack: PathBuf,
}

impl Home {
    fn new() -> Self {
        let (cluster, repo) = (healthy(builder()), Repo::in_directory());
        let path = cluster.mount(1).join("ada");
        shell(&cluster.mount(1), "mkdir -m 700 ada; mkdir -m 750 ada/new; echo 1 > ada/new/1");
        fs::write(path.join("inbox"), noise(1, 10 << 20)).unwrap();
        shell(&path, "chown -R 7:8 .");
        repo.run(&path);
        let is_last = |it: &PathBuf| (1 << 20..4 << 20).contains(&it.metadata().unwrap().len());
        let last_pack = repo.objects("data").into_iter().find(is_last).unwrap();
        Self { cluster, repo, path, last_pack }
    }

    fn restore(&self, into: &Path) -> Command {
        self.repo.command(&[&"restore", &"/ada", &"--into", &into])
    }

    /// Starts a restore that completes the message, and then waits for ever in the middle of `inbox`.
    fn stall(&self, into: &Path) -> Stalled<'_> {
        fs::rename(&self.last_pack, self.repo.path("away")).unwrap();
        rustix::fs::mknodat(rustix::fs::CWD, &self.last_pack, FileType::Fifo, Mode::RWXU, 0)
            .unwrap();
        let stalled = Stalled { home: self, restore: self.restore(into).spawn().unwrap() };
        let is_large = |it: fs::DirEntry| it.metadata().is_ok_and(|it| it.len() >= 4 << 20);
        wait_for("the restore to stall", || {
            let has_begun = fs::read_dir(into).ok()?.flatten().any(is_large);
            (has_begun && into.join("new/1").exists()).then_some(())
        })
        .unwrap();
        stalled
    }

    #[track_caller]
    fn resume(&self, into: &Path) {
        self.repo.ok(&[&"restore", &"/ada", &"--into", &into, &"--overwrite"]);
    }
}

/// When dropped, kills the restore and mends the repository.
struct Stalled<'a> {
    home: &'a Home,
    restore: Child,
}

impl Stalled<'_> {
    fn fail(mut self) {
        let _writer = File::options().read(true).write(true).open(&self.home.last_pack).unwrap();
        assert!(!self.restore.wait().unwrap().success());
    }
}

impl Drop for Stalled<'_> {
    fn drop(&mut self) {
        _ = self.restore.kill().and_then(|()| self.restore.wait());
        _ = fs::rename(self.home.repo.path("away"), &self.home.last_pack);
    }
}

#[test]
fn a_failed_restore_leaves_what_it_has_published_and_what_others_have_added() {
    let home = Home::new();
    let into = home.cluster.mount(1).join("copy");
    let stalled = home.stall(&into);
    fs::write(home.cluster.mount(2).join("copy/saved"), "mail\n").unwrap();
    stalled.fail();
    assert_eq!(shell(&into, "cat saved new/1"), "mail\n1\n");
    assert_eq!(shell(&into, "LC_ALL=C ls -A"), format!("{MARKER}\nnew\nsaved\n"));
    home.resume(&into);
    assert_eq!(shell(&into, "ls -A; stat -c %u ."), "inbox\nnew\nsaved\n7\n");
}

#[test]
fn a_file_has_no_name_until_it_is_complete_and_no_second_attempt_runs_beside_the_first() {
    let home = Home::new();
    let [here, there] = [1, 2].map(|node| home.cluster.mount(node).join("copy"));
    for (first, second) in [(home.repo.path("local"), home.repo.path("local")), (here, there)] {
        let _stalled = home.stall(&first);
        assert!(!second.join("inbox").exists());
        expect_failure(home.restore(&second).arg("--overwrite"), "another restore is using");
    }
}

#[test]
fn a_resumed_restore_leaves_the_temporary_files_of_another() {
    let home = Home::new();
    let into = home.repo.path("into");
    let _stalled = home.stall(&into);
    let before = paths(&into);
    File::create(into.join(format!("{MARKER}_"))).unwrap();
    home.repo.ok(&[&"restore", &"/ada/new/1", &"--into", &into, &"--overwrite"]);
    fs::remove_file(into.join("1")).unwrap();
    assert_eq!(paths(&into), before);
}

#[test]
fn a_resumed_restore_keeps_to_its_backups_or_is_refused() {
    let home = Home::new();
    let ([into, late], expected) =
        (["into", "late"].map(|it| home.repo.path(it)), describe(&home.path));
    drop(home.stall(&into));
    drop(home.stall(&late));
    shell(&home.path, "mv new cur");
    let later = home.repo.run(&home.path);
    let other = ["--overwrite", "--at", text(&later["id"])];
    expect_failure(home.restore(&into).args(other), "leave out --at");
    home.resume(&into);
    assert_same(&describe(&into), &expected);

    home.repo.ok(&[&"prune", &"--keep-last=1"]);
    expect_failure(home.restore(&late).arg("--overwrite"), "which is gone");
    assert!(late.join(MARKER).exists());
}

#[test]
fn a_backup_of_a_half_restored_home_does_not_pass_for_the_home() {
    let home = Home::new();
    let expected = describe(&home.path);
    fs::remove_dir_all(&home.path).unwrap();
    drop(home.stall(&home.path));
    home.repo.run(&home.path);
    expect_failure(&mut home.restore(&home.repo.path("into")), "a restore there was unfinished");
    for (path, into) in [("/", "above"), ("/ada/new", "below")] {
        let mut restore = home.repo.command(&[&"restore", &path, &"--into", &home.repo.path(into)]);
        expect_failure(&mut restore, "the backup of /ada lacks files");
    }
    home.resume(&home.path);
    assert_same(&describe(&home.path), &expected);
}

#[test]
fn a_file_that_cannot_be_synced_is_not_published_and_replaces_none() {
    let home = Home::new();
    let into = home.repo.path("into");
    fs::create_dir(&into).unwrap();
    fs::write(into.join("inbox"), "precious").unwrap();
    let restore = home.repo.command(&[&"restore", &"/ada/inbox", &"--overwrite", &"--into", &into]);
    // The first two calls are for the marker.
    let mut traced = Command::new("strace");
    traced.args(["-e", "trace=fsync", "-e", "inject=fsync:error=EIO:when=3"]);
    expect_failure(
        traced.arg(restore.get_program()).args(restore.get_args()),
        "inbox: Input/output",
    );
    assert_eq!(fs::read(into.join("inbox")).unwrap(), b"precious");
}

#[test]
fn no_directory_is_more_open_during_a_restore_than_after_it() {
    let home = Home::new();
    let [new, old] = ["new", "old"].map(|name| home.repo.path(name));
    shell(&home.repo.path(""), "mkdir -m 755 old old/new; chown 9:9 old/new");
    drop(home.stall(&new));
    assert_eq!(shell(&new, "stat -c '%a %u' . new"), "700 0\n700 0\n");
    drop(home.stall(&old));
    assert_eq!(shell(&old, "stat -c '%a %u:%g' . new"), "700 7:8\n750 7:8\n");
}

#[test]
fn a_restore_accepts_no_directory_that_a_stranger_has_made() {
    let home = Home::new();
    let into = home.repo.path("tmp/ada");
    fs::create_dir_all(&into).unwrap();
    fs::set_permissions(home.repo.path("tmp"), Permissions::from_mode(0o1777)).unwrap();
    chown(&into, Some(9), None).unwrap();
    for into in [&into, &into.join("below")] {
        expect_failure(&mut home.restore(into), "belongs to uid 9");
        expect_failure(home.restore(into).arg("--dry-run"), "belongs to uid 9");
    }
    assert_eq!(fs::read_dir(&into).unwrap().count(), 0);
    chown(&into, Some(7), None).unwrap();
    home.resume(&into);
    home.repo.ok(&[&"restore", &"/ada/new/1", &"--into", &into]);
    assert_eq!(into.join("1").metadata().unwrap().uid(), 7);
}

#[test]
fn a_lock_file_in_a_backup_does_not_outlast_the_restore() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into) = (cluster.mount(1), cluster.mount(1).join("copy"));
    let locks = ["dovecot-uidlist.lock", "dovecot.index.log.newlock"];
    for name in locks.into_iter().chain(["plain.lock"]) {
        fs::write(mount.join(name), "text").unwrap();
    }
    repo.run(&mount);
    assert_eq!(repo.ok(&[&"restore", &"/", &"--into", &into])["files"], 3);
    let is_gone = || locks.iter().all(|name| !into.join(name).exists()).then_some(());
    wait_for("the locks to end", is_gone).unwrap();
    assert_eq!(shell(&into, "ls -A; cat plain.lock"), "plain.lock\ntext");
}

#[test]
fn a_restore_cleans_up_after_an_attempt_whose_marker_has_been_removed() {
    let home = Home::new();
    let (into, expected) = (home.repo.path("into"), describe(&home.path));
    drop(home.stall(&into));
    fs::remove_file(into.join(MARKER)).unwrap();
    home.resume(&into);
    assert_same(&describe(&into), &expected);

    fs::remove_dir_all(&home.path).unwrap();
    drop(home.stall(&home.path));
    fs::rename(home.path.join(MARKER), home.path.join("other")).unwrap();
    home.resume(&home.path);
    assert_eq!(shell(&home.path, "ls -A; stat -c %u ."), "inbox\nnew\nother\n7\n");
}

#[test]
fn the_marker_of_an_unfinished_restore_counts_across_volumes() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, [from, _]) = (cluster.mount(1), two_volumes(&cluster));
    for (dir, marked, asked) in [(&mount, "/", "/from"), (&from, "/from", "/")] {
        let text = format!(
            "A restore of {marked} into this directory is running, or has failed. Files are \
             missing. To finish it, give the same command again with --overwrite.\n"
        );
        fs::write(dir.join(MARKER), text).unwrap();
        repo.ok(&[&"run", &"--recursive", &mount]);
        let mut restore = repo.command(&[&"restore", &asked, &"--into", &repo.path("into")]);
        expect_failure(&mut restore, &format!("the backup of {marked} lacks files"));
        fs::remove_file(dir.join(MARKER)).unwrap();
    }
}
