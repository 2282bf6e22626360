//! Volumes that have no backup, or have lost one.

use std::fs;

use crate::trash::{shell, two_volumes, undelete};
use crate::{Repo, builder, healthy, json_of, text};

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

#[test]
fn verify_misses_an_older_backup_that_has_lost_both_its_manifest_and_its_receipt() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [lost, _] = [(); 2].map(|()| repo.run(&cluster.mount(1)));
    let traces = repo.objects("").into_iter().filter(|path| path.ends_with(text(&lost["id"])));
    traces.for_each(|path| fs::remove_file(path).unwrap());
    repo.fails(&[&"verify"], "damaged");
}
