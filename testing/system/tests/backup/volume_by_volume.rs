//! A site that is restored with one command for each volume.

use serde_json::Value;

use crate::trash::{shell, two_volumes};
use crate::{Repo, builder, healthy, json_of};

#[test]
fn the_restore_of_one_volume_keeps_or_reports_what_may_have_moved_to_another() {
    let (old, repo) = (healthy(builder()), Repo::in_directory());
    let [from, _] = two_volumes(&old);
    let missing_since = |name| {
        let report = repo.ok(&[&"restore", &"/from", &"--into", &repo.path(name)]);
        report["moves_may_be_missing_since"].clone()
    };
    shell(&from, "mkdir ada; echo mail > ada/1");
    repo.ok(&[&"run", &"--recursive", &old.mount(1)]);
    assert_eq!(missing_since("before"), Value::Null);
    shell(&from, "mv ada ../to");
    repo.run(&from);
    drop(old);
    assert!(missing_since("after").is_string());

    let new = healthy(builder());
    let [from, to] = two_volumes(&new);
    repo.ok(&[&"restore", &"/to", &"--into", &to]);
    // This backup is later than the move, and still lacks the mail.
    repo.ok(&[&"run", &"--take-over", &to]);
    let report = repo.ok(&[&"restore", &"/from", &"--into", &from]);
    assert_eq!(shell(&from, "cat EMBERFS-MAYBE-MOVED-*/*/ada/1"), "mail\n");
    assert_eq!(report["moves_may_be_missing_since"], Value::Null);
}

#[test]
fn restores_of_single_volumes_share_one_copy_of_what_has_left_the_volume_above() {
    let (old, repo) = (healthy(builder()), &Repo::in_directory());
    two_volumes(&old);
    shell(&old.mount(1), "mkdir ada; for n in $(seq 100); do echo $n > ada/$n; done");
    repo.ok(&[&"run", &"--recursive", &old.mount(1)]);
    shell(&old.mount(1), "mv ada to");
    repo.run(&old.mount(1));
    drop(old);

    let new = healthy(builder());
    let restores = ["/from", "/to"].into_iter().zip(two_volumes(&new));
    let restores =
        restores.map(|(path, into)| repo.command(&[&"restore", &path, &"--into", &into]));
    std::thread::scope(|scope| {
        for mut restore in restores {
            scope.spawn(move || {
                assert_eq!(json_of(restore.arg("--json"))["maybe_moved"][0]["whole"], true);
            });
        }
    });
    assert_eq!(shell(&new.mount(1), "find . -type f | wc -l"), "100\n");
    assert_eq!(shell(&new.mount(1), "cat EMBERFS-MAYBE-MOVED-*/*/ada/7"), "7\n");
}

#[test]
fn a_restore_in_the_backups_own_cluster_brings_back_what_has_left_the_volume_above_if_it_fits() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, [_, to]) = (cluster.mount(1), two_volumes(&cluster));
    shell(&top, "mkdir ada; head -c 1M /dev/urandom > ada/1");
    repo.ok(&[&"run", &"--recursive", &top]);
    shell(&top, "mv ada to");
    repo.run(&top);
    let mail = shell(&to, "cksum < ada/1; rm -r ada");
    let restore_with = |quota: &str| {
        cluster.emberfs(&[&"volume", &"set", &top, &"--quota-bytes", &quota]).unwrap();
        repo.ok(&[&"restore", &"/to", &"--into", &to]);
    };
    restore_with("3M");
    assert_eq!(shell(&top, "find . -type f"), "");
    restore_with("1G");
    assert_eq!(shell(&top, "cat EMBERFS-MAYBE-MOVED-*/*/ada/1 | cksum"), mail);
}
