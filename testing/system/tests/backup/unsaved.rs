//! Volumes that have no backup, or have lost one.

use std::fs;
use std::process::Command;

use emberfs_harness::Cluster;

use crate::trash::{shell, two_volumes, undelete};
use crate::{Repo, builder, expect_failure, healthy, json_of, text};

#[test]
fn verify_misses_a_volume_without_a_backup_and_a_backup_that_has_left_no_trace() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.fails(&[&"verify"], "no backup to verify");
    let [from, to] = two_volumes(&cluster);
    repo.ok(&[&"run", &from, &cluster.mount(1)]);
    repo.fails(&[&"verify"], "The volume /to has no backup");
    repo.ok(&[&"verify", &"/from"]);
    repo.run(&to);
    repo.ok(&[&"verify"]);

    let run = repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]);
    let traces = repo.objects("").into_iter().filter(|path| path.ends_with(text(&run[1]["id"])));
    traces.for_each(|path| fs::remove_file(path).unwrap());
    for path in ["/", "/from"] {
        repo.fails(&[&"verify", &path], "is gone");
    }
}

#[test]
fn a_prune_does_not_hide_the_loss_of_a_backup_that_it_would_keep() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [.., lost, _] = [(); 4].map(|()| repo.run(&cluster.mount(1)));
    fs::remove_file(&repo.objects("manifests")[2]).unwrap();
    repo.ok(&[&"prune", &"--keep-last=2"]);
    repo.fails(&[&"verify"], "damaged");
    let (at, into) = (text(&lost["id"]), repo.path("into"));
    repo.fails(&[&"restore", &"/", &"--at", &at, &"--into", &into], "has lost its manifest");
}

#[test]
fn the_volumes_below_one_without_a_backup_are_restored_whatever_is_above_it() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (outer, into) = (cluster.mount(1).join("mail"), repo.path("into"));
    cluster.emberfs(&[&"volume", &"create", &outer, &outer.join("1")]).unwrap();
    shell(&outer, "echo mail > 1/message");
    repo.ok(&[&"run", &outer.join("1"), &cluster.mount(1)]);
    let report = repo.ok(&[&"restore", &"/mail", &"--into", &into, &"--allow-missing-volumes"]);
    assert_eq!(report["missing_volumes"][0], "/mail");
    assert_eq!(shell(&into, "cat 1/message"), "mail\n");
}

#[test]
fn a_restore_misses_a_volume_that_is_younger_than_the_backup_just_above_it() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, _], into) = (two_volumes(&cluster), repo.path("into"));
    repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]);
    cluster.emberfs(&[&"volume", &"create", &from.join("inner")]).unwrap();
    repo.run(&cluster.mount(1));
    for path in ["/", "/from"] {
        repo.fails(&[&"restore", &path, &"--into", &into], "/from/inner has no backup");
    }
    let report = repo.ok(&[&"restore", &"/", &"--into", &into, &"--allow-missing-volumes"]);
    assert_eq!(report["missing_volumes"], serde_json::json!(["/from/inner"]));
}

#[test]
fn a_half_restored_volume_has_its_own_marker_until_either_restore_ends() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, to], top) = (two_volumes(&cluster), cluster.mount(1));
    shell(&top, "head -c 4M /dev/urandom | tee from/m > to/m");
    repo.ok(&[&"run", &"--recursive", &top]);
    shell(&top, "rm */m");
    let set_quota = |bytes: &str| {
        for volume in [&from, &to] {
            cluster.emberfs(&[&"volume", &"set", volume, &"--quota-bytes", &bytes]).unwrap();
        }
    };
    set_quota("2M");
    repo.fails(&[&"restore", &"/", &"--into", &top], "quota");
    assert_eq!(shell(&top, "find . -name 'EMBERFS-RESTORE-INCOMPLETE*' | wc -l"), "3\n");
    set_quota("1G");
    repo.ok(&[&"restore", &"/to", &"--into", &to, &"--overwrite"]);
    assert_eq!(shell(&to, "ls -A"), "m\n");
    repo.ok(&[&"restore", &"/", &"--into", &top, &"--overwrite"]);
    assert_eq!(shell(&top, "find . -type f | sort"), "./from/m\n./to/m\n");
}

#[test]
fn a_finished_restores_marker_does_not_come_back_with_its_directory() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, home) = (cluster.mount(1), cluster.mount(1).join("ada"));
    shell(&top, "mkdir ada; echo mail > ada/m");
    repo.run(&top);
    shell(&top, "mv ada aside");
    repo.ok(&[&"restore", &"/ada", &"--into", &home]);
    shell(&top, "rm -r ada");
    json_of(&mut undelete(&home));
    assert_eq!(shell(&home, "ls -A"), "m\n");
}

/// Leaves the home `ada` half restored in place, after its message `large` has exceeded a quota.
fn fail_a_restore(cluster: &Cluster, repo: &Repo) {
    let top = cluster.mount(1);
    shell(
        &top,
        "mkdir -p mail/ada; echo old > mail/ada/m; head -c 4M /dev/urandom > mail/ada/large",
    );
    repo.run(&top);
    shell(&top, "rm mail/ada/large");
    cluster.emberfs(&[&"volume", &"set", &top, &"--quota-bytes=2M"]).unwrap();
    let home = top.join("mail/ada");
    repo.fails(&[&"restore", &"/mail/ada", &"--into", &home, &"--overwrite"], "quota");
    cluster.emberfs(&[&"volume", &"set", &top, &"--quota-bytes=1G"]).unwrap();
}

#[test]
fn a_restore_that_keeps_going_does_not_bring_back_an_earlier_restores_marker() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, home) = (cluster.mount(1), cluster.mount(1).join("mail/ada"));
    fail_a_restore(&cluster, &repo);
    let half = repo.run(&top);
    for path in ["/mail", "/mail/ada"] {
        shell(&top, "rm -r mail/ada");
        let (into, at) = (top.join(&path[1..]), text(&half["id"]));
        repo.fails(
            &[&"restore", &path, &"--at", &at, &"--into", &into, &"--keep-going"],
            "INCOMPLETE",
        );
        shell(&into, "rm $(ls EMBERFS-RESTORE-INCOMPLETE* | tail -1)");
        shell(&home, "echo new > m");
        repo.run(&top);
        repo.ok(&[&"restore", &"/mail/ada", &"--into", &home, &"--overwrite"]);
        assert_eq!(shell(&home, "cat m"), "new\n");
    }
}

#[test]
fn undelete_fails_if_it_brings_back_a_marker_that_no_restore_has_emptied() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let home = cluster.mount(1).join("mail/ada");
    fail_a_restore(&cluster, &repo);
    shell(&home, "rm EMBERFS-RESTORE-INCOMPLETE; echo new > m; rm -r $PWD");
    expect_failure(&mut undelete(&home), "INCOMPLETE says that a restore there is unfinished");
    assert_eq!(shell(&home, "cat m"), "new\n");
}

#[test]
fn a_prune_that_may_delete_but_not_write_removes_nothing() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [_, _] = [(); 2].map(|()| repo.run(&cluster.mount(1)));
    shell(&repo.path(""), "chmod -R a-w $(find . -name catalogs)");
    let prune = repo.command(&[&"prune", &"--keep-last=1"]);
    let mut limited = Command::new("setpriv");
    limited.arg("--bounding-set=-dac_override").arg(prune.get_program()).args(prune.get_args());
    expect_failure(&mut limited, "Permission denied");
    repo.ok(&[&"verify"]);
    assert_eq!(repo.objects("manifests").len(), 2);
}

#[test]
fn verify_misses_an_older_backup_that_has_lost_both_its_manifest_and_its_receipt() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [lost, _] = [(); 2].map(|()| repo.run(&cluster.mount(1)));
    let traces = repo.objects("").into_iter().filter(|path| path.ends_with(text(&lost["id"])));
    traces.for_each(|path| fs::remove_file(path).unwrap());
    repo.fails(&[&"verify"], "damaged");
}

#[test]
fn a_repository_that_has_lost_its_config_is_not_taken_for_none() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.run(&cluster.mount(1));
    shell(&repo.path(""), "rm */config");
    repo.fails(&[&"verify"], "Put back the copy");
}

#[test]
fn a_backup_names_the_directories_that_it_has_found_half_restored() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    fail_a_restore(&cluster, &repo);
    let said = repo.command(&[&"run", &cluster.mount(1)]).output().unwrap().stderr;
    assert!(String::from_utf8_lossy(&said).contains("/mail/ada is half restored"));
}

#[test]
fn a_restore_does_not_let_others_list_a_missing_directory_above_its_target() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    shell(&top, "mkdir -p ada/cur; echo mail > ada/cur/1; chown -R 7 ada; chmod 711 ada");
    repo.run(&top);
    shell(&top, "rm -r ada");
    repo.ok(&[&"restore", &"/ada/cur", &"--into", &top.join("ada/cur")]);
    assert_eq!(shell(&top, "stat -c '%a %u' ada"), "711 7\n");
}
