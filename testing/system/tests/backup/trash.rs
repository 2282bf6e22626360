//! The trash as an operator sees it: in backups, and through `emberfs undelete`.

use std::fs;
use std::path::Path;
use std::process::Command;

use emberfs_harness::{Cluster, deliver, wait_for};
use emberfs_mail::{Format, Imap, Message, Site, Way};
use emberfs_system::EMBERFS;
use serde_json::Value;

use crate::tree::{describe, paths};
use crate::{Repo, SmallDisk, builder, expect_failure, healthy, json_of, noise, number, text};

pub fn shell(dir: &Path, line: &str) -> String {
    let output = Command::new("sh").args(["-ec", line]).current_dir(dir).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub fn undelete(path: &Path) -> Command {
    let mut command = Command::new(*EMBERFS);
    command.arg("undelete").arg(path).args(["--json", "--since", "1 hour ago"]);
    command
}

/// The report of an `undelete` that must fail because a name is taken.
#[track_caller]
pub fn partly_undelete(path: &Path) -> Value {
    let output = undelete(path).output().unwrap();
    let says_so = String::from_utf8_lossy(&output.stderr).contains("stay in the trash");
    assert!(output.status.code() == Some(1) && says_so, "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn wait_for_trash(volume: &Path, files: u64) -> Value {
    let report = || json_of(Command::new(*EMBERFS).args(["volume", "set", "--json"]).arg(volume));
    wait_for("the trash", || Some(report()).filter(|it| it["trash"]["files"] == files)).unwrap()
}

pub fn two_volumes(cluster: &Cluster) -> [std::path::PathBuf; 2] {
    let [from, to] = ["from", "to"].map(|name| cluster.mount(1).join(name));
    cluster.emberfs(&[&"volume", &"create", &from, &to]).unwrap();
    [from, to]
}

#[test]
fn undelete_brings_back_a_removed_home_on_every_node_and_overwrites_nothing() {
    let cluster = healthy(builder());
    let (mount, home) = (cluster.mount(2), cluster.mount(2).join("ada"));
    expect_failure(&mut undelete(&home), "--keep-deleted");
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted", &"1 day"]).unwrap();
    shell(
        &mount,
        "mkdir -p ada/cur ada/new ada/tmp ada/.Sent/cur; echo other > bob; cd ada; : > .Sent/maildirfolder
         echo 1 > tmp/1; ln tmp/1 cur/1; echo 2 > cur/2; ln -s cur link
         chown -R 7:8 .; chmod 710 .",
    );
    rustix::fs::setxattr(&home, "user.quota", b"1G", rustix::fs::XattrFlags::empty()).unwrap();
    let show = "find ada -printf '%p %y %m %U %G %n %s %l\\n' | sort; cat ada/cur/*";
    let before = shell(&cluster.mount(3), show);
    shell(&cluster.mount(1), "rm -r ada bob");
    assert_eq!(wait_for_trash(&mount, 11)["used"]["files"], 0);
    assert!(!cluster.mount(3).join("ada").exists());

    let planned = json_of(undelete(&home).arg("--dry-run"));
    assert!(!home.exists());
    assert_eq!(json_of(&mut undelete(&home))["restored"], planned["restored"]);
    cluster.nodes().for_each(|node| assert_eq!(shell(&cluster.mount(node), show), before));
    assert_eq!(rustix::fs::getxattr(&home, "user.quota", &mut [0; 2]), Ok(2));
    // The directories have been made anew, so the trash still has the old ones.
    assert_eq!(wait_for_trash(&mount, 7)["used"]["files"], 10);

    // A message that has only been renamed since does not come back a second time.
    shell(&home, "mv cur/1 cur/1:2,S; rm cur/2 link; echo newer > cur/2");
    let report = partly_undelete(&home.join("cur"));
    assert_eq!(report["skipped"], serde_json::json!([home.join("cur/2")]));
    assert_eq!(shell(&home, "ls cur; cat cur/2; ls"), "1:2,S\n2\nnewer\ncur\nnew\ntmp\n");
    json_of(&mut undelete(&mount.join("bob")));
    assert_eq!(shell(&mount, "cat bob"), "other\n");

    // A directory that has been made again gets the old one's files only if it has the same owner.
    shell(&mount, "mkdir x y; touch x/secret y/mail; rm -r x y; mkdir x y; chown 9 x");
    partly_undelete(&mount);
    assert_eq!(shell(&mount, "find x y -type f"), "y/mail\n");
    expect_failure(&mut undelete(&mount.join("eve")), "nothing to bring back");
    cluster.emberfs(&[&"fsck", &mount]).unwrap();
}

#[test]
fn undelete_fills_a_home_that_has_been_made_again_with_mail_that_others_share() {
    let cluster = healthy(builder());
    let mount = cluster.mount(1);
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted", &"1 day"]).unwrap();
    shell(&mount, "mkdir -p ada/cur bob; echo 1 > ada/cur/own; echo 2 > bob/2; ln bob/2 ada/cur");
    for path in ["ada", "ada/cur", ""] {
        // The next delivery makes the home again.
        shell(&mount, "rm -r ada; mkdir -p ada/cur");
        json_of(&mut undelete(&mount.join(path)));
        assert_eq!(shell(&mount, "ls ada/cur"), "2\nown\n", "at {path:?}");
    }

    // One such name may as well have been moved, so the command only says where it was.
    shell(&mount, "rm bob/2");
    assert_eq!(json_of(&mut undelete(&mount))["linked"], serde_json::json!([mount.join("bob/2")]));
    json_of(&mut undelete(&mount.join("bob")));
    assert_eq!(shell(&mount, "cat bob/2"), "2\n");
}

#[test]
fn a_restore_keeps_removed_mail_out_of_the_mailboxes_and_a_backup_empties_the_trash() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, _], into) = (two_volumes(&cluster), repo.path("into"));
    repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]);
    shell(
        &from,
        "mkdir ada; cd ada; echo 1 > same; rm same; mkdir same; echo 2 > same/x; rm -r same
         echo 3 > linked; ln linked index; mv linked ../../to; echo old > new; mv new index
         echo live > new; mv new index",
    );
    wait_for_trash(&from, 4);
    assert_eq!(repo.run(&from)["lacks_removed_files"], false);
    wait_for_trash(&from, 0);

    let report = repo.ok(&[&"restore", &"/", &"--into", &into]);
    assert_eq!(report["maybe_moved"][0]["whole"], true);
    let aside = into.join(text(&report["maybe_moved"][0]["directory"]));
    assert_eq!(shell(&aside, "cat */ada/same.* */ada/same/x */ada/linked"), "1\n2\n3\n");
    fs::remove_dir_all(aside).unwrap();
    assert!(describe(&into.join("from")).keys().eq(describe(&from).keys()));
    assert!(repo.restore("/from", &[]).keys().eq(describe(&from).keys()));
}

#[test]
fn scheduled_backups_hold_a_moved_file_and_form_sets() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, _], into) = (two_volumes(&cluster), repo.path("into"));
    repo.configure(&mut cluster, "interval_s = 3600");
    let list = || Some(repo.ok(&[&"list"]).as_array()?.clone()).filter(|it| it.len() >= 3);
    let root =
        wait_for("the schedule", list).unwrap().into_iter().find(|it| it["path"] == "/").unwrap();
    assert_eq!([0, 1].map(|at| text(&root["set"][at]["path"])), ["/from", "/to"]);
    shell(&from, "echo mail > message; mv message ../to");
    repo.run(&from);
    repo.ok(&[&"restore", &"/", &"--into", &into]);
    assert!(paths(&into).iter().any(|path| path.ends_with("message")));
}

#[test]
fn a_restore_misses_a_backup_of_the_newest_set_that_has_left_no_other_trace() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    two_volumes(&cluster);
    let [_, run] = [(); 2].map(|()| repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]));
    let traces = repo.objects("").into_iter().filter(|path| path.ends_with(text(&run[1]["id"])));
    traces.for_each(|path| fs::remove_file(path).unwrap());
    repo.fails(&[&"restore", &"/", &"--into", &repo.path("into")], "has lost its manifest");
}

#[test]
fn new_mail_gets_the_space_of_the_trash_and_the_next_backup_says_so() {
    let disk = SmallDisk::new(c"size=1g");
    let (cluster, repo) = (healthy(builder().under(disk.0.path())), Repo::in_directory());
    let (mount, mail) = (cluster.mount(1), noise(1, 8 << 20));
    repo.run(&mount);
    // Three copies of this are half as much again as the disk holds.
    for _ in 0..64 {
        deliver(&mount.join("inbox"), &mail).unwrap();
        fs::remove_file(mount.join("inbox")).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    assert_eq!(repo.run(&mount)["lacks_removed_files"], true);
    assert_eq!(repo.ok(&[&"list"])[1]["lacks_removed_files"], true);
}

#[test]
fn a_backup_starts_with_room_although_the_trash_has_filled_the_disk() {
    let disk = SmallDisk::new(c"size=1g");
    let (mut cluster, repo) = (healthy(builder().under(disk.0.path())), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0\nrate_mb = 16");
    let (mount, mail) = (cluster.mount(1), noise(1, 8 << 20));
    // Each node measures the disk only now and then.
    let measured = |node| number(&cluster.status(node).unwrap()["space"]["available"]);
    let available = || cluster.nodes().map(measured).max().unwrap();
    let take = |name, bytes: u64| {
        let file = fs::File::create(disk.0.path().join(name)).unwrap();
        rustix::fs::fallocate(file, rustix::fs::FallocateFlags::empty(), 0, bytes.max(1)).unwrap();
    };
    repo.run(&mount);
    let at_first = available();
    for _ in 0..12 {
        deliver(&mount.join("inbox"), &mail).unwrap();
        fs::remove_file(mount.join("inbox")).unwrap();
    }
    wait_for_trash(&mount, 12);
    wait_for("three copies", || (available() + (280 << 20) < at_first).then_some(())).unwrap();
    // That leaves more than the share of a disk which no trash may take.
    take("before", available().saturating_sub(80 << 20));
    wait_for("a short disk", || (available() < 90 << 20).then_some(())).unwrap();

    let objects = repo.objects("data").len();
    let mut run = repo.command(&[&"run", &mount]).spawn().unwrap();
    let has_begun = || repo.objects("data").len() > objects;
    wait_for("an upload", || (has_begun() || run.try_wait().unwrap().is_some()).then_some(()))
        .unwrap();
    take("meanwhile", 60 << 20);
    assert!(run.wait().unwrap().success());
}

#[test]
fn dovecot_shows_expunged_mail_again_after_an_undelete() {
    let mut site = Site::on(healthy(builder())).unwrap();
    site.start_dovecots(Format::Maildir, [Way::Library, Way::Mount, Way::Library], false).unwrap();
    let (homes, mail) = (site.homes(2), std::array::from_fn::<_, 21, _>(|it| Message(it as u64)));
    site.cluster.emberfs(&[&"volume", &"set", &homes, &"--keep-deleted=1d"]).unwrap();
    let mut imap = Imap::open(site.dovecot(1).imap, "ada").unwrap();
    imap.append(mail).unwrap();
    for command in ["NOOP", r"STORE 1:20 +FLAGS (\Deleted)", "EXPUNGE"] {
        imap.command(command).unwrap();
    }
    assert_eq!(imap.messages().unwrap(), mail[20..]);
    assert_eq!(json_of(&mut undelete(&homes))["restored"].as_array().unwrap().len(), 20);
    // By itself, Dovecot takes back only one expunged message each time that it looks.
    shell(&site.dovecot_dir(3), "doveadm -c $PWD/dovecot.conf force-resync -u ada '*'");
    let mut found = Imap::open(site.dovecot(3).imap, "ada").unwrap().messages().unwrap();
    found.sort();
    assert_eq!(found, mail);
}

#[test]
fn the_removal_of_an_emptied_volume_takes_a_last_backup_of_the_files_that_left_it() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let ([from, to], into) = (two_volumes(&cluster), repo.path("into"));
    repo.run(&from);
    shell(&from, "echo mail > message");
    repo.run(&to);
    shell(&from, "mv message ../to");
    fs::rename(repo.path("key"), repo.path("away")).unwrap();
    let refusal = cluster.emberfs(&[&"volume", &"remove", &from]).unwrap_err().to_string();
    assert!(refusal.contains("in no backup"), "{refusal}");
    fs::rename(repo.path("away"), repo.path("key")).unwrap();
    cluster.emberfs(&[&"volume", &"remove", &from]).unwrap();
    repo.run(&cluster.mount(1));
    repo.ok(&[&"restore", &"/", &"--into", &into]);
    assert!(paths(&into).iter().any(|path| path.ends_with("message")));
}

#[test]
fn without_settings_a_volume_is_not_removed_until_a_backup_has_the_files_that_left_it() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, to], into) = (two_volumes(&cluster), repo.path("into"));
    repo.run(&from);
    shell(&from, "echo mail > message");
    repo.run(&to);
    shell(&from, "mv message ../to");
    let refusal = cluster.emberfs(&[&"volume", &"remove", &from]).unwrap_err().to_string();
    assert!(refusal.contains("emberfs backup run"), "{refusal}");
    repo.run(&from);
    cluster.emberfs(&[&"volume", &"remove", &from]).unwrap();
    repo.run(&cluster.mount(1));
    repo.ok(&[&"restore", &"/", &"--into", &into]);
    assert!(paths(&into).iter().any(|path| path.ends_with("message")));
}
