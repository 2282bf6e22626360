//! The markers of unfinished restores, once something else has happened to their directories.

use std::fs;
use std::path::Path;

use emberfs_harness::Cluster;

use crate::trash::{shell, two_volumes};
use crate::{Repo, builder, healthy, text};

const MARKERS: &str = "find . -name 'EMBERFS-RESTORE-INCOMPLETE*' -o -name '.restoring-*' | sort";

/// Makes a home with a small and a large message, backs it up, and removes the large one.
fn lose_a_message(cluster: &Cluster, repo: &Repo, home: &Path) {
    fs::create_dir_all(home.join("new")).unwrap();
    shell(home, "echo old > new/small; head -c 4M /dev/urandom > new/large");
    repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]);
    shell(home, "rm new/large");
}

/// Has a restore of `path` fail at the quota of `volume`.
fn fail_to_restore(cluster: &Cluster, repo: &Repo, volume: &Path, path: &str, into: &Path) {
    cluster.emberfs(&[&"volume", &"set", &volume, &"--quota-bytes=2M"]).unwrap();
    repo.fails(&[&"restore", &path, &"--into", &into, &"--overwrite"], "quota");
    cluster.emberfs(&[&"volume", &"set", &volume, &"--quota-bytes=1G"]).unwrap();
}

/// A cluster whose home `/mail/ada` is half restored in place.
fn with_half_a_home() -> (Cluster, Repo) {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, home) = (cluster.mount(1), cluster.mount(1).join("mail/ada"));
    lose_a_message(&cluster, &repo, &home);
    fail_to_restore(&cluster, &repo, &top, "/mail/ada", &home);
    (cluster, repo)
}

#[test]
fn a_half_restored_directory_does_not_pass_for_whole_under_another_name() {
    let (cluster, repo) = with_half_a_home();
    shell(&cluster.mount(1), "mv mail/ada mail/bob; mv mail post");
    repo.run(&cluster.mount(1));
    for (path, into) in [("/", "above"), ("/post/bob", "same"), ("/post/bob/new", "below")] {
        let into = repo.path(into);
        repo.fails(&[&"restore", &path, &"--into", &into], "the backup of /post/bob lacks files");
        assert_eq!(shell(&into, "find . -name small -exec cat {} +"), "old\n");
    }
    repo.fails(&[&"verify"], "damaged");
    repo.ok(&[&"prune", &"--keep-last=1"]);
    assert_eq!(repo.objects("manifests").len(), 2);
}

#[test]
fn an_unfinished_restore_into_another_directory_spoils_no_backup() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    lose_a_message(&cluster, &repo, &top.join("ada"));
    fail_to_restore(&cluster, &repo, &top, "/ada", &top.join("copy"));
    repo.run(&top);
    repo.ok(&[&"verify"]);
    repo.ok(&[&"restore", &"/", &"--into", &repo.path("into")]);
}

#[test]
fn another_users_marker_counts_for_a_path_below_it() {
    let (cluster, repo) = with_half_a_home();
    shell(&cluster.mount(1), "chown -R 7 mail/ada");
    repo.run(&cluster.mount(1));
    let into = repo.path("into");
    repo.fails(&[&"restore", &"/mail/ada/new", &"--into", &into], "of /mail/ada lacks files");
    assert_eq!(shell(&into, "ls -A"), "small\n");
}

#[test]
fn a_restore_finishes_the_earlier_ones_below_it_that_read_the_same_backups() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, [from, to]) = (cluster.mount(1), two_volumes(&cluster));
    shell(&to, "head -c 4M /dev/urandom > large");
    lose_a_message(&cluster, &repo, &from.join("ada"));
    shell(&to, "rm large");
    fail_to_restore(&cluster, &repo, &from, "/from/ada", &from.join("ada"));
    fail_to_restore(&cluster, &repo, &to, "/to", &to);
    repo.ok(&[&"restore", &"/", &"--into", &top, &"--overwrite"]);
    assert_eq!(shell(&top, MARKERS), "");
    repo.ok(&[&"run", &"--recursive", &top]);
    repo.ok(&[&"verify"]);
}

#[test]
fn a_restore_names_and_keeps_the_marker_of_one_that_read_another_backup() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, home) = (cluster.mount(1), cluster.mount(1).join("ada"));
    fs::create_dir(&home).unwrap();
    let empty = repo.run(&top);
    lose_a_message(&cluster, &repo, &home);
    fail_to_restore(&cluster, &repo, &top, "/ada", &home);
    let mut restore = repo.command(&[&"restore", &"/", &"--into", &top, &"--overwrite"]);
    let output = restore.args(["--at", text(&empty["id"])]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{said}");
    assert!(said.contains("ada/EMBERFS-RESTORE-INCOMPLETE is from another restore"), "{said}");
    assert_eq!(shell(&top, MARKERS), "./ada/EMBERFS-RESTORE-INCOMPLETE\n");
}

#[test]
fn a_restore_that_keeps_going_leaves_no_marker_in_a_sound_volume() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, [from, to]) = (cluster.mount(1), two_volumes(&cluster));
    // One volume skips files for about as long as the other writes them.
    shell(&top, "for i in $(seq 300); do echo $i | tee from/$i > to/$i; done");
    repo.ok(&[&"run", &"--recursive", &top]);
    shell(&from, "rm *; mkdir $(seq 300)");
    shell(&to, "rm *");
    repo.fails(&[&"restore", &"/", &"--into", &top, &"--overwrite", &"--keep-going"], "300 files");
    let expected = "./EMBERFS-RESTORE-INCOMPLETE\n./from/EMBERFS-RESTORE-INCOMPLETE\n";
    assert_eq!(shell(&top, MARKERS), expected);
}
