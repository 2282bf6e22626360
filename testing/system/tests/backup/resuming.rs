//! What a second attempt at a restore keeps of the first.

use std::fs;

use crate::trash::shell;
use crate::tree::describe;
use crate::{Repo, builder, healthy, noise, number};

#[test]
fn a_second_attempt_downloads_only_what_the_first_has_not_completed_from_the_same_backup() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let home = cluster.mount(1).join("ada");
    fs::create_dir(&home).unwrap();
    for name in 0..8 {
        fs::write(home.join(name.to_string()), noise(name, 100_000)).unwrap();
    }
    shell(&home, "ln 0 link; chown -R 7:8 .; touch -d @99 0");
    repo.run(&home);
    let earlier = repo.objects("data");
    fs::write(home.join("last"), noise(8, 100_000)).unwrap();
    repo.run(&home);
    let added = repo.objects("data").into_iter().filter(|it| !earlier.contains(it));
    let pack = added.max_by_key(|it| it.metadata().unwrap().len()).unwrap();

    let targets = [repo.path("local"), cluster.mount(2).join("copy"), repo.path("outdated")];
    fs::rename(&pack, repo.path("away")).unwrap();
    for into in &targets {
        repo.fails(&[&"restore", &"/ada", &"--keep-going", &"--into", into], "were skipped");
    }
    fs::rename(repo.path("away"), &pack).unwrap();
    let files_downloaded = |into: &std::path::Path| {
        let report = repo.ok(&[&"restore", &"/ada", &"--overwrite", &"--into", &into]);
        assert_eq!(describe(into), describe(&home));
        number(&report["downloaded_bytes"]) / 100_000
    };
    for into in &targets[..2] {
        // A file that has been changed since may have the right length, but not the right time.
        shell(into, "truncate -s 0 1; truncate -s 100000 1");
        assert_eq!(files_downloaded(into), 2);
    }
    shell(&home, "cat 2 >0; touch -d @99 0");
    repo.run(&home);
    // Without the marker this is a restore of the newer backup, which must trust no file's size and time.
    fs::remove_file(targets[2].join("EMBERFS-RESTORE-INCOMPLETE")).unwrap();
    assert_eq!(files_downloaded(&targets[2]), 9);
}
