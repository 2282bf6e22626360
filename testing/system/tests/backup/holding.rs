//! `emberfs hold`.

use std::process::Command;

use emberfs_system::EMBERFS;

use crate::trash::shell;
use crate::{Arguments, Repo, builder, expect_failure, healthy, json_of};

fn emberfs(arguments: Arguments) -> Command {
    let mut command = Command::new(*EMBERFS);
    command.args(arguments);
    command
}

#[test]
fn a_held_path_cannot_be_erased_and_its_backups_keep_even_mail_that_came_and_went() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let (volume, home) = (cluster.mount(1).join("mail"), cluster.mount(1).join("mail/example/ada"));
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    shell(
        &volume,
        "mkdir -p example/ada/cur example/adam; echo old >example/ada/cur/1; ln -s example alias",
    );
    expect_failure(&mut emberfs(&[&"hold", &"add", &volume.join("example/aad")]), "cannot hold");
    let holds = json_of(&mut emberfs(&[&"hold", &"add", &"--json", &volume.join("alias/ada")]));
    assert_eq!(holds[0]["path"], "/mail/example/ada");
    assert_eq!(json_of(&mut emberfs(&[&"hold", &"list", &"--json", &cluster.mount(2)])), holds);

    for path in [volume.join("example"), home.clone(), home.join("cur/1")] {
        expect_failure(&mut emberfs(&[&"erase", &"--yes", &path]), "is held");
        expect_failure(&mut emberfs(&[&"erase", &"--yes", &"--skip-backup", &path]), "is held");
    }
    expect_failure(&mut emberfs(&[&"volume", &"remove", &"--destroy-files", &volume]), "is held");
    cluster.emberfs(&[&"erase", &"--yes", &volume.join("example/adam")]).unwrap();
    // The volume has had neither a backup nor --keep-deleted.
    for mail in ["first", "second"] {
        shell(&home, &format!("echo {mail} >cur/{mail}; rm cur/{mail}"));
        repo.run(&volume);
    }
    shell(&volume, "rm -r example/ada");
    let [with_removal, ..] = [(); 3].map(|()| repo.run(&volume));
    let kept =
        || repo.ok(&[&"prune", &"/mail", &"--keep-last=1"])[0]["kept"].as_array().unwrap().len();
    assert_eq!(kept(), 4);
    let (into, at) = (repo.path("into"), with_removal["id"].as_str().unwrap());
    repo.ok(&[
        &"restore",
        &"/mail/example",
        &"--at",
        &at,
        &"--into",
        &into,
        &"--removed-since=1h ago",
    ]);
    assert_eq!(shell(&into, "cat EMBERFS-REMOVED-*/*/ada/cur/* | sort"), "first\nold\nsecond\n");
    // The newest backup has no such home.
    let into = repo.path("home");
    repo.fails(
        &[&"restore", &"/mail/example/aad", &"--into", &into, &"--removed-since=1h ago"],
        "is not in",
    );
    repo.ok(&[&"restore", &"/mail/example/ada", &"--into", &into, &"--removed-since=1h ago"]);
    assert_eq!(shell(&into, "cat EMBERFS-REMOVED-*/*/cur/* | sort"), "first\nold\nsecond\n");

    expect_failure(&mut emberfs(&[&"hold", &"remove", &home.join("cur")]), "no hold on");
    cluster.emberfs(&[&"hold", &"remove", &home]).unwrap();
    assert_eq!(kept(), 1);
    cluster.emberfs(&[&"erase", &"--yes", &"--already-removed", &home]).unwrap();
}

#[test]
fn neither_another_repository_nor_a_node_without_the_settings_gets_past_a_hold() {
    let (cluster, [repo, other]) = (healthy(builder()), [(); 2].map(|()| Repo::in_directory()));
    let (top, key) = (cluster.mount(1), repo.path("key"));
    shell(&top, "mkdir ada; echo mail >ada/1");
    cluster
        .emberfs(&[&"hold", &"add", &top.join("ada"), &"--repo", &repo.url, &"--key-file", &key])
        .unwrap();
    expect_failure(
        &mut emberfs(&[&"erase", &"--yes", &"--skip-backup", &top.join("ada")]),
        "is held",
    );
    shell(&top, "rm ada/1");
    other.run(&top);
    other.run(&top);
    assert_eq!(repo.run(&top)["lacks_removed_files"], false);
    repo.ok(&[&"restore", &"/ada", &"--into", &repo.path("into"), &"--removed-since=1h ago"]);
    assert_eq!(shell(&repo.path("into"), "cat EMBERFS-REMOVED-*/*/1"), "mail\n");
}

#[test]
fn a_hold_by_a_path_from_the_top_reaches_the_trash_at_once() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let (top, config) = (cluster.mount(1), cluster.node_dir(1).join("config.toml"));
    shell(&top, "mkdir ada");
    cluster.emberfs(&[&"hold", &"add", &"/ada", &"--config", &config]).unwrap();
    shell(&top, "echo mail >ada/1; rm ada/1");
    repo.run(&top);
    repo.ok(&[&"restore", &"/ada", &"--into", &repo.path("into"), &"--removed-since=1h ago"]);
    assert_eq!(shell(&repo.path("into"), "cat EMBERFS-REMOVED-*/*/1"), "mail\n");
}

#[test]
fn a_node_that_cannot_read_the_holds_destroys_nothing() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure_only(&[1], &mut cluster, "interval_s = 0");
    let [volume, elsewhere] = [1, 3].map(|node| cluster.mount(node).join("mail"));
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    shell(&volume, "mkdir ada bob");
    // The volume has no mark, as after a promotion or a hold that was added on another machine.
    let (ada, refusal) = (elsewhere.join("ada"), "such as node 1");
    expect_failure(&mut emberfs(&[&"erase", &"--yes", &ada]), refusal);
    expect_failure(&mut emberfs(&[&"erase", &"--yes", &"--skip-backup", &ada]), refusal);
    expect_failure(&mut emberfs(&[&"volume", &"remove", &"--destroy-files", &elsewhere]), refusal);
    let key = repo.path("key");
    cluster
        .emberfs(&[&"erase", &"--yes", &ada, &"--repo", &repo.url, &"--key-file", &key])
        .unwrap();
    cluster.emberfs(&[&"volume", &"remove", &"--destroy-files", &volume]).unwrap();
}

#[test]
fn a_hold_follows_mail_that_is_set_aside_and_a_home_that_is_renamed() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let top = cluster.mount(1).join("example");
    shell(&cluster.mount(1), "mkdir -p example/ada/cur example/bob example/other");
    repo.run(&top);
    cluster.emberfs(&[&"hold", &"add", &top.join("ada")]).unwrap();
    shell(&top, "echo mail >ada/cur/1");
    let restored = repo.ok(&[&"restore", &"/example", &"--exact", &"--into", &top]);
    let aside = top.join(restored["set_aside"][0].as_str().unwrap());
    expect_failure(&mut emberfs(&[&"erase", &"--yes", &aside.join("ada")]), "is held");

    shell(&top, "mv ada other/lovelace");
    let listed = emberfs(&[&"hold", &"list", &top]).output().unwrap();
    assert!(String::from_utf8_lossy(&listed.stderr).contains("/example/ada does not exist"));
    for path in ["other", "other/lovelace", "other/lovelace/cur"] {
        expect_failure(&mut emberfs(&[&"erase", &"--yes", &top.join(path)]), "has been renamed");
    }
    shell(&top, "rm -r other/lovelace");
    expect_failure(&mut emberfs(&[&"erase", &"--yes", &top.join("other/lovelace")]), "is held");
    cluster.emberfs(&[&"erase", &"--yes", &top.join("bob")]).unwrap();
}

#[test]
fn a_machine_without_a_node_prunes_only_if_it_is_told_that_it_may() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [first, _] = [(); 2].map(|()| repo.run(&cluster.mount(1)));
    drop(cluster);
    repo.fails(&[&"prune", &"--keep-last=1"], "--without-node");
    assert_eq!(
        repo.ok(&[&"prune", &"--keep-last=1", &"--without-node"])[0]["removed"][0],
        first["id"]
    );
}

#[test]
fn a_restore_finds_what_was_removed_at_its_very_path_or_from_a_directory_that_was_renamed() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    let names = "replaced/1 deleted/sub/1 old/1 other/1 file became-dir";
    shell(&top, "mkdir -p replaced deleted/sub old other");
    repo.run(&top);
    shell(&top, &format!("for name in {names}; do echo $name >$name; done; rm {names}"));
    shell(&top, "echo again >file; mkdir became-dir new; mv -T new replaced");
    // As Dovecot deletes a folder.
    shell(&top, "mv deleted trashed; rm -r trashed; mkdir deleted");
    repo.run(&top);
    shell(&top, "mv old renamed");
    repo.run(&top);
    for (path, found) in [
        ("file", "file:file"),
        ("became-dir", "became-dir:became-dir"),
        ("replaced", "1:replaced/1"),
        ("deleted", "sub/1:deleted/sub/1"),
        ("renamed", "1:old/1"),
    ] {
        let (into, path) = (repo.path(path), format!("/{path}"));
        repo.ok(&[&"restore", &path, &"--into", &into, &"--removed-since=1h ago"]);
        assert_eq!(shell(&into, "cd EMBERFS-REMOVED-*/*; grep -r ."), format!("{found}\n"));
    }
}

#[test]
#[should_panic(expected = "the mail is missing")]
fn known_bug_removed_since_misses_a_directory_that_came_and_left_between_two_backups() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    shell(&top, "mkdir ada");
    repo.run(&top);
    shell(&top, "mkdir ada/box; echo mail >ada/box/1; rm ada/box/1; mv ada/box elsewhere");
    repo.run(&top);
    repo.ok(&[&"restore", &"/ada", &"--into", &repo.path("into"), &"--removed-since=1h ago"]);
    assert_eq!(shell(&repo.path("into"), "grep -rh . || true"), "mail\n", "the mail is missing");
}

#[test]
fn a_hold_follows_a_home_that_is_renamed_before_its_first_backup() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let top = cluster.mount(1);
    shell(&top, "mkdir ada bob; echo mail >ada/1");
    cluster.emberfs(&[&"hold", &"add", &top.join("ada")]).unwrap();
    shell(&top, "mv ada lovelace");
    expect_failure(&mut emberfs(&[&"erase", &"--yes", &top.join("lovelace")]), "has been renamed");
    cluster.emberfs(&[&"erase", &"--yes", &top.join("bob")]).unwrap();
    let first = repo.run(&top);
    shell(&top, "rm -r lovelace");
    let [_, _, _] = [(); 3].map(|()| repo.run(&top));
    let pruned = repo.ok(&[&"prune", &"/", &"--keep-last=1"]);
    assert!(pruned[0]["kept"].as_array().unwrap().contains(&first["id"]), "{pruned}");
}

#[test]
#[should_panic(expected = "the held mail has been erased")]
fn known_bug_a_hold_misses_a_rename_of_what_no_backup_has_at_the_held_path() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let top = cluster.mount(1);
    shell(&top, "mkdir ada; echo mail >ada/1");
    cluster.emberfs(&[&"hold", &"add", &top.join("ada")]).unwrap();
    shell(&top, "mkdir bob; mv ada/1 bob");
    let erased = cluster.emberfs(&[&"erase", &"--yes", &top.join("bob")]);
    assert!(erased.is_err(), "the held mail has been erased");
}
