//! The trash's log still names the files that an erasure has removed.

use crate::trash::{shell, two_volumes, undelete};
use crate::{Repo, builder, expect_failure, healthy, json_of};

#[test]
fn a_restore_passes_over_erased_files_whose_path_has_since_been_renamed() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, _], into, key) = (two_volumes(&cluster), repo.path("into"), repo.path("key"));
    repo.ok(&[&"run", &"--recursive", &cluster.mount(1)]);
    shell(&from, "mkdir -p site/ada/cur; echo mail > site/ada/cur/1");
    let home = from.join("site/ada");
    cluster
        .emberfs(&[&"erase", &"--yes", &home, &"--repo", &repo.url, &"--key-file", &key])
        .unwrap();
    shell(&from, "mv site renamed");
    repo.run(&from);
    let report = repo.ok(&[&"restore", &"/", &"--into", &into]);
    assert_eq!(report["maybe_moved"], serde_json::json!([]));
}

#[test]
fn undelete_does_not_bring_back_an_erased_name_of_a_file_that_stays() {
    let cluster = healthy(builder());
    let (mount, new) = (cluster.mount(1), cluster.mount(1).join("new"));
    cluster.emberfs(&[&"volume", &"set", &mount, &"--keep-deleted=1d"]).unwrap();
    shell(&mount, "mkdir tmp new; echo 1 > tmp/1; echo 2 > tmp/2; ln tmp/* new; rm tmp/*");
    for erased in [new.join("1"), new.clone()] {
        cluster.emberfs(&[&"erase", &"--yes", &erased]).unwrap();
        expect_failure(&mut undelete(&new), "nothing to bring back");
    }
    shell(&mount, "mkdir new; echo later > new/1; rm -r new");
    json_of(&mut undelete(&new));
    assert_eq!(shell(&new, "cat *"), "later\n");
}
