//! Restores of moved files from backups that lack some of the trash, as all of version 2 do.

use std::path::Path;

use emberfs_harness::{Cluster, wait_for};
use emberfs_system::{EMBERFS, RELEASE_0_5};
use serde_json::Value;

use crate::trash::{shell, two_volumes};
use crate::{Repo, builder, healthy, json_of};

/// Restores everything. Returns the report, and the sorted lines of the files that may have been moved.
fn restore(repo: &Repo) -> (Value, String) {
    let into = repo.path("into");
    let restore = &mut repo.command_by(*EMBERFS, &[&"restore", &"/", &"--into", &into, &"--json"]);
    let report = json_of(restore);
    let aside = "find . -path '*/EMBERFS-MAYBE-MOVED-*' -type f -exec cat {} + | sort; rm -r $PWD";
    (report, shell(&into, aside))
}

/// A cluster of release 0.5 at version 2, and a repository that its command writes.
fn at_version_2() -> (Cluster, Repo) {
    let options = ["--journal-mb=32", "--cache-mb=32", "--unfinalized"];
    (healthy(Cluster::builder(*RELEASE_0_5).options(options)), Repo::in_directory_by(*RELEASE_0_5))
}

fn step(repo: &Repo, volume: &Path, line: &str) {
    shell(volume, line);
    repo.run(volume);
}

#[test]
fn moved_files_are_restored_from_backups_of_version_2_and_across_finalizing() {
    let (cluster, repo) = at_version_2();
    let [from, to] = two_volumes(&cluster);
    step(&repo, &from, "mkdir ada; echo 1 > ada/1; echo 2 > 2; ln 2 link; echo 4 > 4; echo 5 > 5");
    repo.run(&to);
    step(&repo, &from, "true");
    // The snapshot of `to` is older than its date, so nothing shows that it followed the changes in `from`.
    let (report, aside) = restore(&repo);
    assert!(report["moves_may_be_missing_since"].is_string() && aside.is_empty(), "{report}");

    step(&repo, &from, "mv ada link ../to; echo 3 > 3");
    step(&repo, &from, "mv 3 ../to");
    let (report, aside) = restore(&repo);
    assert_eq!(aside, "1\n2\n3\n");
    assert!(report["moves_may_be_missing_since"].is_string(), "{report}");

    shell(&from, "mv 4 ../to");
    cluster.emberfs(&[&"finalize", &cluster.mount(1)]).unwrap();
    let is_raised = |node| cluster.status(node).unwrap()["protocol"]["in_use"] != 2;
    wait_for("the new version", || cluster.nodes().all(is_raised).then_some(())).unwrap();
    repo.run(&from);
    step(&repo, &from, "mv 5 ../to");
    assert_eq!(restore(&repo).1, "1\n2\n3\n4\n5\n");
}

#[test]
fn a_removed_volumes_last_backup_may_have_one_name_both_in_its_tree_and_in_its_trash() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let [from, to] = two_volumes(&cluster);
    step(&repo, &from, "echo 1 > inbox");
    repo.run(&to);
    step(&repo, &from, "mv inbox ../to/1; echo 2 > inbox");
    shell(&from, "mv inbox ../to/2");
    cluster.emberfs(&[&"volume", &"remove", &"--skip-backup", &from]).unwrap();
    repo.run(&cluster.mount(1));
    let (report, aside) = restore(&repo);
    assert_eq!(aside, "1\n2\n");
    assert!(report["moves_may_be_missing_since"].is_string(), "{report}");
}

#[test]
fn backups_of_version_2_restore_without_a_warning_if_no_name_was_removed_within_the_margin() {
    let (cluster, repo) = at_version_2();
    let [from, to] = two_volumes(&cluster);
    step(&repo, &from, "mkdir ada; echo 1 > ada/1");
    std::thread::sleep(std::time::Duration::from_secs(61));
    repo.run(&to);
    repo.run(&from);
    let (report, aside) = restore(&repo);
    assert!(report["moves_may_be_missing_since"].is_null() && aside.is_empty(), "{report}");
}
