//! Erasures of files that have several names, and of paths that change or are very long.

use std::path::Path;
use std::process::Command;

use emberfs_harness::Cluster;
use emberfs_system::EMBERFS;
use rustix::fs::{Mode, OFlags, mkdirat, open, openat};

use crate::trash::{shell, undelete};
use crate::{builder, expect_failure, healthy, json_of, number};

fn with_trash() -> Cluster {
    let cluster = healthy(builder());
    cluster.emberfs(&[&"volume", &"set", &cluster.mount(1), &"--keep-deleted=1h"]).unwrap();
    cluster
}

/// Returns how many files stay.
fn erase(path: &Path) -> u64 {
    number(
        &json_of(Command::new(*EMBERFS).args(["erase", "--yes", "--json"]).arg(path))["spared_files"],
    )
}

#[test]
fn a_file_goes_with_the_erasure_of_its_last_name() {
    let cluster = with_trash();
    let top = cluster.mount(1);
    shell(&top, "mkdir ada bob eve; echo mail > ada/m; ln ada/m bob; ln ada/m eve; rm -r eve");
    assert_eq!(["ada/m", "bob", "eve"].map(|path| erase(&top.join(path))), [1, 1, 0]);
}

#[test]
fn an_erasure_does_not_cover_a_directory_that_takes_the_old_name() {
    let cluster = with_trash();
    let top = cluster.mount(1);
    shell(
        &top,
        "mkdir -p ada/cur bob/cur; echo ada > ada/cur/m; echo bob > bob/cur/m; rm -r bob/cur",
    );
    erase(&top.join("ada/cur"));
    shell(&top, "mv ada old; mv bob ada");
    json_of(&mut undelete(&top));
    assert_eq!(shell(&top, "cat */cur/m"), "bob\n");
}

#[test]
fn a_tree_of_any_depth_is_erased_and_stops_no_other_users_undelete() {
    let cluster = with_trash();
    let top = cluster.mount(1);
    shell(&top, "mkdir ada bob eve; echo mail | tee ada/m eve/m; rm */m");
    let mut dir = open(top.join("bob"), OFlags::PATH, Mode::empty()).unwrap();
    let name = "d".repeat(250);
    for _ in 0..300 {
        mkdirat(&dir, &name, Mode::RWXU).unwrap();
        dir = openat(dir, &name, OFlags::PATH, Mode::empty()).unwrap();
    }
    drop(dir);
    expect_failure(&mut undelete(&top), "were passed over");
    assert_eq!(shell(&top, "cat */m"), "mail\nmail\n");
    erase(&top.join("bob"));
    assert!(!top.join("bob").exists());
}
