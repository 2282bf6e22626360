//! Moves between volumes of a file that has, or gains, another name.

use std::fs;
use std::process::Command;

use crate::tree::paths;
use crate::{Repo, builder, healthy};

/// Runs `before` in a volume that holds `ada`, and backs everything up. Then moves `bob` to another
/// volume, in the first of several steps that are each followed by a backup of the source alone.
fn expect_bobs_message(before: &str, steps: &[&str]) {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (from, to) = (cluster.mount(1).join("from"), cluster.mount(1).join("to"));
    cluster.emberfs(&[&"volume", &"create", &from, &to]).unwrap();
    let run = |line: &str| {
        assert!(
            Command::new("sh").args(["-ec", line]).current_dir(&from).status().unwrap().success()
        );
        repo.run(&from);
    };
    fs::write(from.join("ada"), "mail").unwrap();
    run(before);
    repo.run(&to);
    steps.iter().copied().for_each(run);
    let into = repo.path("into");
    repo.ok(&[&"restore", &"/", &"--into", &into]);
    let found = paths(&into).into_iter().find(|path| path.ends_with("bob"));
    assert_eq!(fs::read(found.expect("the moved name is not restored")).unwrap(), b"mail");
}

#[test]
fn a_moved_link_is_restored_although_the_file_has_as_many_as_before() {
    expect_bobs_message("ln ada bob", &["mv bob ../to; ln ada eve"]);
}

#[test]
fn a_moved_link_is_restored_although_a_later_backup_has_the_file_under_its_other_name() {
    expect_bobs_message("ln ada bob", &["mv bob ../to", "rm ada"]);
}

#[test]
fn a_files_only_name_is_restored_if_it_moved_after_the_file_got_another() {
    expect_bobs_message("mv ada bob", &["ln bob eve; mv bob ../to"]);
}
