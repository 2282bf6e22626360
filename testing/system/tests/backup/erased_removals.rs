//! The trash's log still names the files that an erasure has removed.

use crate::trash::{shell, two_volumes};
use crate::{Repo, builder, healthy};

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
