//! Restores of trees that a user has made awkward, and restores that cannot be whole.

use std::fs;
use std::os::unix::fs::{lchown, symlink};
use std::path::Path;

use emberfs_harness::wait_for;
use rustix::fs::{FileType, Mode, OFlags};

use crate::tree::{assert_same, describe, paths};
use crate::{Repo, builder, healthy, noise};

const MARKER: &str = "EMBERFS-RESTORE-INCOMPLETE";

#[test]
fn a_file_may_have_the_name_of_the_marker() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into) = (cluster.mount(1), repo.path("into"));
    fs::write(mount.join(MARKER), "a user's file").unwrap();
    repo.run(&mount);
    assert_same(&repo.restore("/", &[]), &describe(&mount));
    repo.ok(&[&"restore", &"/", &"--into", &into, &"--overwrite"]);
    assert_same(&describe(&into), &describe(&mount));
}

#[test]
fn a_restore_that_is_finished_after_interruptions_leaves_nothing_of_them() {
    const PARTIAL: &str = ".restoring-0000000000000007-c09fe8aa";
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let home = cluster.mount(1).join("ada");
    fs::create_dir_all(home.join("cur")).unwrap();
    fs::write(home.join("cur/message"), "mail").unwrap();
    lchown(&home, Some(5000), Some(5000)).unwrap();
    repo.run(&home);
    let written = "A restore of /ada into this directory is running, or has failed. Files are missing. \
                   To finish it, give the same command again with --overwrite.\n";
    for (name, marker) in [("interrupted", written), ("killed-at-once", "")] {
        let into = repo.path(name);
        fs::create_dir_all(into.join("cur")).unwrap();
        fs::write(into.join(MARKER), marker).unwrap();
        for partial in [into.join(PARTIAL), into.join("cur").join(PARTIAL)] {
            fs::write(partial, "ma").unwrap();
        }
        repo.ok(&[&"restore", &"/ada", &"--into", &into, &"--overwrite"]);
        assert_same(&describe(&into), &describe(&home));
        assert_eq!(std::os::unix::fs::MetadataExt::uid(&fs::metadata(&into).unwrap()), 5000);
    }
}

#[test]
fn the_way_to_the_target_leads_through_no_link_of_another_user() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (link, outside) = (repo.path("Maildir"), repo.path("etc"));
    fs::write(cluster.mount(1).join("crontab"), "a user's commands").unwrap();
    repo.run(&cluster.mount(1));
    fs::create_dir(&outside).unwrap();
    symlink(&outside, &link).unwrap();
    lchown(&link, Some(5000), None).unwrap();
    for into in [&link, &link.join("cron.d")] {
        repo.fails(&[&"restore", &"/", &"--into", into, &"--overwrite"], "link of uid 5000");
    }
    assert_eq!(fs::read_dir(&outside).unwrap().count(), 0);
    lchown(&link, Some(0), None).unwrap();
    repo.ok(&[&"restore", &"/", &"--into", &link]);
}

#[test]
fn a_restore_names_the_volume_that_it_lacks_and_a_dry_run_finds_what_would_stop_it() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (volume, into) = (cluster.mount(1).join("mail"), repo.path("into"));
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    fs::write(volume.join("inbox"), "mail").unwrap();
    repo.fails(&[&"run", &cluster.mount(1).join("mial")], "does not exist");
    repo.run(&volume);
    repo.fails(&[&"restore", &"/mail/eve", &"--into", &into, &"--dry-run"], "not in the backup");
    repo.fails(&[&"restore", &"/mail", &"--into", &volume, &"--dry-run"], "--overwrite");
    repo.ok(&[&"restore", &"/mail", &"--into", &into, &"--dry-run"]);
    assert!(!into.exists());
    assert_eq!(repo.ok(&[&"restore", &"/", &"--into", &into])["missing_volumes"][0], "/");
    assert!(into.join("mail/inbox").exists());
}

#[test]
fn a_damaged_pack_costs_only_its_own_files_and_destroys_none_in_the_target() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, into) = (cluster.mount(1).join("ada"), repo.path("into"));
    fs::create_dir_all(top.join("cur")).unwrap();
    for (seed, name) in (0..).zip(["before", "large", "cur/after"]) {
        fs::write(top.join(name), noise(seed, if name == "large" { 6 << 20 } else { 99 })).unwrap();
    }
    fs::hard_link(top.join("large"), top.join("cur/link")).unwrap();
    repo.run(&top);
    repo.ok(&[&"restore", &"/ada", &"--into", &into]);
    let pack = &repo.objects("data")[0];
    let mut bytes = fs::read(pack).unwrap();
    bytes[5 << 20] ^= 1;
    fs::write(pack, bytes).unwrap();

    let mut expected = describe(&top);
    expected.remove(Path::new(""));
    let files_in = |dir: &Path| {
        let mut found = describe(dir);
        assert!(found.remove(Path::new(MARKER)).and(found.remove(Path::new(""))).is_some());
        found
    };
    repo.fails(&[&"restore", &"/ada", &"--into", &into, &"--overwrite"], "is damaged");
    repo.fails(
        &[&"restore", &"/ada", &"--into", &into, &"--overwrite", &"--keep-going"],
        "1 files",
    );
    assert_same(&files_in(&into), &expected);

    let rest = repo.path("rest");
    repo.fails(&[&"restore", &"/ada", &"--into", &rest, &"--keep-going"], "Skipped");
    expected.retain(|name, _| !name.ends_with("large") && !name.ends_with("link"));
    assert_same(&files_in(&rest), &expected);
    // The success of another restore does not make that one look whole.
    repo.ok(&[&"restore", &"/ada/cur/after", &"--into", &rest]);
    assert!(rest.join(MARKER).exists());
}

#[test]
fn a_tree_that_is_absurdly_deep_is_refused_and_costs_no_other_file() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into, name) = (cluster.mount(1), repo.path("into"), "x".repeat(255));
    let mut dir = rustix::fs::open(&mount, OFlags::DIRECTORY, Mode::empty()).unwrap();
    for _ in 0..300 {
        rustix::fs::mkdirat(&dir, &name, Mode::RWXU).unwrap();
        dir = rustix::fs::openat(&dir, &name, OFlags::DIRECTORY, Mode::empty()).unwrap();
    }
    fs::write(mount.join("inbox"), "mail").unwrap();
    repo.run(&mount);
    repo.fails(&[&"restore", &"/", &"--into", &into], "--keep-going");
    repo.fails(&[&"restore", &"/", &"--into", &into, &"--keep-going"], "or 65536 bytes");
    assert_eq!(fs::read(into.join("inbox")).unwrap(), b"mail");
}

#[test]
fn a_link_of_roots_does_not_lead_the_restore_through_a_link_of_another_user() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (link, outside, alias) = (repo.path("Maildir"), repo.path("etc"), repo.path("alias"));
    fs::write(cluster.mount(1).join("crontab"), "a user's commands").unwrap();
    repo.run(&cluster.mount(1));
    fs::create_dir(&outside).unwrap();
    symlink("etc", &link).unwrap();
    symlink(&link, &alias).unwrap();
    lchown(&link, Some(5000), None).unwrap();
    repo.fails(&[&"restore", &"/", &"--into", &alias], "link of uid 5000");
    assert_eq!(fs::read_dir(&outside).unwrap().count(), 0);
    lchown(&link, Some(0), None).unwrap();
    repo.ok(&[&"restore", &"/", &"--into", &alias]);
    assert!(outside.join("crontab").exists());
}

#[test]
fn a_failed_restore_leaves_its_marker_and_removes_nothing_of_others() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    fs::write(cluster.mount(1).join("inbox"), "mail").unwrap();
    repo.run(&cluster.mount(1));
    cluster.emberfs(&[&"volume", &"create", &cluster.mount(1).join("unsaved")]).unwrap();
    repo.run(&cluster.mount(1));
    let (victim, into) = (repo.path("victim"), repo.path("into"));
    fs::create_dir(&victim).unwrap();
    fs::write(victim.join("message"), "precious").unwrap();

    // This path cannot be followed until the restore has made `absent`.
    repo.fails(&[&"restore", &"/", &"--into", &repo.path("absent/../victim")], "has no backup");
    assert!(victim.join("message").exists());

    // The restore waits to open its pack, and meanwhile a link takes the place of its directory.
    let pack = repo.objects("data").into_iter().find(|it| it.to_str().unwrap().ends_with("_0"));
    let pack = pack.unwrap();
    fs::remove_file(&pack).unwrap();
    rustix::fs::mknodat(rustix::fs::CWD, &pack, FileType::Fifo, Mode::RWXU, 0).unwrap();
    let mut restore = repo.command(&[&"restore", &"/inbox", &"--into", &into]).spawn().unwrap();
    wait_for("the restore to begin", || into.join(MARKER).exists().then_some(())).unwrap();
    fs::rename(&into, repo.path("aside")).unwrap();
    symlink(&victim, &into).unwrap();
    let _writer = fs::File::options().read(true).write(true).open(&pack).unwrap();
    assert!(!restore.wait().unwrap().success());
    assert!(victim.join("message").exists());
    assert_eq!(paths(&repo.path("aside"))[1..], [repo.path("aside").join(MARKER)]);
}

#[test]
fn a_restore_can_overwrite_a_file_in_the_top_directory_of_a_mount() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    fs::write(mount.join("inbox"), "mail").unwrap();
    repo.run(&mount);
    fs::write(mount.join("inbox"), "spoiled").unwrap();
    repo.ok(&[&"restore", &"/", &"--into", &mount, &"--overwrite"]);
    assert_eq!(fs::read(mount.join("inbox")).unwrap(), b"mail");
}

/// In emberfs it is the `fsync` that commits a volume, and no other volume's does so.
#[test]
fn a_restore_syncs_a_volume_in_the_target_where_the_backup_has_a_directory() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    fs::create_dir_all(mount.join("old/ada")).unwrap();
    fs::write(mount.join("old/ada/message"), "mail").unwrap();
    repo.run(&mount);
    fs::create_dir(mount.join("new")).unwrap();
    cluster.emberfs(&[&"volume", &"create", &mount.join("new/ada")]).unwrap();
    let restore = repo.command(&[&"restore", &"/old", &"--into", &mount.join("new")]);
    let mut traced = std::process::Command::new("strace");
    traced.args(["-f", "-y", "-e", "trace=fsync"]).arg(restore.get_program());
    let output = traced.args(restore.get_args()).output().unwrap();
    let calls = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && calls.contains("/new/ada>"), "{calls}");
}
