//! Which volumes a path selects.

use std::fs;

use crate::{Repo, builder, healthy, text};

#[test]
fn a_path_that_is_in_no_backup_does_not_stand_for_the_volume_above() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    for volume in ["mail", "unsaved", "unsaved/saved"] {
        cluster.emberfs(&[&"volume", &"create", &mount.join(volume)]).unwrap();
    }
    fs::create_dir(mount.join("deleted")).unwrap();
    repo.run(&mount);
    fs::remove_dir(mount.join("deleted")).unwrap();
    for volume in ["", "mail", "unsaved/saved"] {
        repo.run(&mount.join(volume));
    }

    for path in [mount.join("mail"), "/mial".into(), "/unsaved/ada".into(), "/mail/ada".into()] {
        repo.fails(&[&"prune", &path, &"--keep-last=1"], "is in no backup");
        repo.fails(&[&"verify", &path], "is in no backup");
    }
    let volumes = |verb: &str, path: &str| -> Vec<String> {
        let found = repo.ok(&[&verb, &path]);
        found.as_array().unwrap().iter().map(|it| text(&it["path"]).into()).collect()
    };
    assert_eq!(volumes("prune", "/unsaved"), ["/unsaved/saved"]);
    assert_eq!(volumes("list", "/deleted"), ["/", "/"]);
}

#[test]
fn a_volume_that_was_made_again_is_not_restored_from_the_backup_of_the_removed_one() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, volume) = (cluster.mount(1), cluster.mount(1).join("mail"));
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    fs::write(volume.join("deleted"), "mail").unwrap();
    repo.run(&volume);
    cluster.emberfs(&[&"volume", &"remove", &"--destroy-files", &volume]).unwrap();
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    repo.run(&mount);
    for path in ["/", "/mail"] {
        repo.fails(&[&"restore", &path, &"--into", &repo.path("into")], "has no backup");
    }
}

#[test]
fn the_loss_of_the_newest_manifest_fails_the_restore_and_the_verification() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into) = (cluster.mount(1), repo.path("into"));
    fs::create_dir(mount.join("ada")).unwrap();
    let earlier = repo.run(&mount);
    fs::write(mount.join("ada/newest"), "mail").unwrap();
    repo.run(&mount);
    fs::remove_file(repo.objects("manifests").last().unwrap()).unwrap();
    for path in ["/", "/ada"] {
        repo.fails(&[&"verify", &path], "damaged");
        repo.fails(&[&"restore", &path, &"--into", &into], "has lost its manifest");
    }
    repo.restore("/", &[&"--at", &text(&earlier["id"])]);
    repo.run(&mount);
    repo.ok(&[&"verify"]);
    assert_eq!(repo.objects("newest").len(), 1);
}

#[test]
#[should_panic(expected = "the loss goes unnoticed")]
fn known_bug_the_loss_of_an_older_manifest_passes_the_verification() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    (0..2).for_each(|_| drop(repo.run(&cluster.mount(1))));
    fs::remove_file(&repo.objects("manifests")[0]).unwrap();
    assert!(
        !repo.command(&[&"verify"]).output().unwrap().status.success(),
        "the loss goes unnoticed"
    );
}
