//! What `undelete` passes over, and what it says about that.

use serde_json::json;

use crate::trash::{partly_undelete, shell, undelete};
use crate::{builder, healthy, json_of};

#[test]
fn a_second_undelete_completes_the_other_folders_and_doubles_no_message() {
    let cluster = healthy(builder());
    let (mount, home) = (cluster.mount(1), cluster.mount(1).join("ada"));
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted=1d"]).unwrap();
    shell(
        &mount,
        "mkdir -p ada/new ada/cur ada/.Old/cur; echo 1 > ada/new/1; ln ada/new/1 ada/.Old/cur",
    );
    shell(&mount, "rm -r ada");
    json_of(&mut undelete(&home.join("new")));
    shell(&home, "mkdir cur; mv new/1 cur/1:2,S");
    json_of(&mut undelete(&home));
    let files = "find . -type f | LC_ALL=C sort";
    assert_eq!(shell(&home, files), "./.Old/cur/1\n./cur/1:2,S\n");

    // Each first command stands for one that was interrupted after it had filled `cur`.
    let removals = ["rm -r $PWD", "rm */? .Old/cur/*", "rm -r cur new/* .Old/cur/*"];
    for (user, removal) in ["bob", "cy", "di"].into_iter().zip(removals) {
        let home = mount.join(user);
        shell(&mount, &format!("mkdir -p {user}/new {user}/cur {user}/.Old/cur"));
        shell(&home, &format!("echo 1 >cur/1; ln cur/1 new/2; ln cur/1 .Old/cur/3; {removal}"));
        json_of(&mut undelete(&home.join("cur")));
        json_of(&mut undelete(&home));
        assert_eq!(shell(&home, files), "./.Old/cur/3\n./cur/1\n./new/2\n", "{removal}");
        // A name that is removed while the file has others is not missed.
        shell(&home, "mv new/2 cur/2; rm cur/2 .Old/cur/3; ln cur/1 cur/4; rm cur/4");
        json_of(&mut undelete(&home.join("cur")));
        assert_eq!(shell(&home, files), "./cur/1\n", "{removal}");
    }
}

#[test]
fn a_second_undelete_fails_if_a_link_that_has_come_back_was_renamed() {
    let cluster = healthy(builder());
    let home = cluster.mount(1);
    cluster.emberfs(&[&"volume", &"set", &home, &"--keep-deleted=1d"]).unwrap();
    shell(
        &home,
        "mkdir -p new cur .Old/cur; echo 1 >new/1; ln new/1 .Old/cur/2; rm new/1 .Old/cur/2",
    );
    json_of(&mut undelete(&home.join("new")));
    shell(&home, "mv new/1 cur/1:2,S");
    crate::expect_failure(&mut undelete(&home), ".Old/cur/2, may still be missed");
    json_of(&mut undelete(&home.join(".Old")));
    json_of(&mut undelete(&home));
    assert_eq!(shell(&home, "find . -type f | LC_ALL=C sort"), "./.Old/cur/2\n./cur/1:2,S\n");
}

#[test]
fn undelete_fails_for_what_a_later_removal_of_the_same_name_hides() {
    let cluster = healthy(builder());
    let mount = cluster.mount(1);
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted=1d"]).unwrap();
    shell(&mount, "mkdir box; echo 1 > box/1; rm -r box; echo 2 > box; rm box");
    shell(&mount, "echo 3 > inbox; rm inbox; echo 4 > inbox; rm inbox");
    assert_eq!(partly_undelete(&mount)["skipped"], json!([mount.join("box"), mount.join("inbox")]));
    shell(&mount, "mv box 2; mv inbox 4");
    json_of(&mut undelete(&mount));
    assert_eq!(shell(&mount, "cat box/1 2 inbox 4"), "1\n2\n3\n4\n");
}

#[test]
fn a_filed_message_stays_out_of_only_the_folder_that_it_has_left() {
    let cluster = healthy(builder());
    let (mount, home) = (cluster.mount(1), cluster.mount(1).join("ada"));
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted=1d"]).unwrap();
    shell(&mount, "mkdir -p ada/cur ada/.Old/cur");
    shell(&home, "echo 1 > cur/1; echo 2 > cur/2; ln cur/* .Old/cur; rm -r $PWD");
    json_of(&mut undelete(&home.join("cur")));
    shell(&home, "mkdir -p .Work/cur; mv cur/1 .Work/cur; ln cur/2 .Work/cur; rm cur/2");
    json_of(&mut undelete(&home));
    assert_eq!(
        shell(&home, "find . -type f | LC_ALL=C sort"),
        "./.Old/cur/1\n./.Old/cur/2\n./.Work/cur/1\n./.Work/cur/2\n"
    );
}

#[test]
fn the_name_that_a_delivery_has_used_neither_comes_back_nor_stands_for_the_message() {
    let cluster = healthy(builder());
    let (mount, home) = (cluster.mount(1), cluster.mount(1).join("ada"));
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted=1d"]).unwrap();
    shell(&mount, "mkdir -p ada/tmp ada/new ada/cur");
    shell(&home, "echo 1 > tmp/1; ln tmp/1 new/a; rm tmp/1 new/a; echo 2 > tmp/2; rm tmp/2");
    json_of(&mut undelete(&home));
    let files = "find . -type f | LC_ALL=C sort";
    assert_eq!(shell(&home, files), "./new/a\n./tmp/2\n");
    shell(&home, "ln new/a tmp/1; rm new/a");
    json_of(&mut undelete(&home));
    assert_eq!(shell(&home, files), "./new/a\n./tmp/1\n./tmp/2\n");
}

#[test]
fn undelete_takes_many_paths_in_several_volumes_and_gives_each_user_a_shared_message() {
    let cluster = healthy(builder());
    let (mount, inner) = (cluster.mount(1), cluster.mount(1).join("inner"));
    cluster.emberfs(&[&"volume", &"create", &inner]).unwrap();
    cluster.emberfs(&[&"volume", &"set", &mount, &inner, &"--keep-deleted=1d"]).unwrap();
    shell(
        &mount,
        "mkdir ada bob eve inner/cy; echo 1 >ada/1; ln ada/1 bob/1; echo 2 >eve/2; cd inner/cy; seq 300 | split -l1",
    );
    shell(&mount, "rm -r ada/1 eve inner/cy");
    let others = ["bob", "inner/cy", "nobody"].map(|it| mount.join(it));
    let report = json_of(undelete(&mount.join("ada")).args(others));
    assert_eq!(report["restored"].as_array().unwrap().len(), 302);
    assert_eq!(
        shell(&mount, "ls . ada; cat inner/cy/* | wc -l"),
        ".:\nada\nbob\ninner\n\nada:\n1\n300\n"
    );
}
