//! A repository in which file browsers, file servers and sync tools have left their files.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::Path;

use crate::tree::{describe, paths};
use crate::{Repo, builder, healthy, noise};

fn litter(top: &Path) {
    let (dirs, files): (Vec<_>, Vec<_>) = paths(top).into_iter().partition(|it| it.is_dir());
    for dir in dirs {
        for name in [&b".DS_Store"[..], b"Thumbs.db", b"Icon\r", b".nfs0001", b"caf\xe9", b"a#1"] {
            fs::write(dir.join(OsStr::from_bytes(name)), "stray").unwrap();
        }
        for name in ["@eaDir", "lost+found", "volume (1)"] {
            fs::create_dir_all(dir.join(name)).unwrap();
            fs::write(dir.join(name).join("#12"), "stray").unwrap();
        }
        _ = symlink(".", dir.join("loop"));
    }
    for file in files {
        let name = file.file_name().unwrap().to_str().unwrap();
        for copy in ["._X", "X (conflicted copy)", "X.sync-conflict-1", "@eaDir/X", "volume (1)/X"]
        {
            fs::write(file.with_file_name(copy.replace('X', name)), "stray").unwrap();
        }
    }
}

#[test]
fn other_programs_files_change_no_answer_and_are_left_alone() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, top) = (cluster.mount(1), Path::new(&repo.url));
    cluster.emberfs(&[&"volume", &"create", &mount.join("mail")]).unwrap();
    for (round, name) in (0..).zip(["mail/ada", "mail/erased"]) {
        fs::write(mount.join(name), noise(round, 10_000)).unwrap();
        repo.ok(&[&"run", &"--recursive", &mount]);
    }
    let (erased, key) = (mount.join("mail/erased"), repo.path("key"));
    cluster.emberfs(&[&"erase", &"-y", &erased, &"--repo", &top, &"--key-file", &key]).unwrap();
    let answers = || {
        let prune = repo.ok(&[&"prune", &"--keep-last=1", &"--dry-run"]);
        [repo.ok(&[&"list"]), repo.ok(&[&"verify"]), prune]
    };
    let (clean, own) = (answers(), paths(top));

    litter(top);
    let mut strays = paths(top);
    strays.retain(|it| !own.contains(it));
    assert_eq!(answers(), clean);
    assert_eq!(
        repo.ok(&[&"prune", &"--keep-last=1"])[0]["freed_bytes"],
        clean[2][0]["freed_bytes"]
    );
    repo.ok(&[&"run", &"--recursive", &mount]);
    assert_eq!(repo.restore("/mail", &[]), describe(&mount.join("mail")));
    assert!(strays.iter().all(|it| it.symlink_metadata().is_ok()));

    let new = repo.path("new");
    fs::create_dir_all(new.join("manifests")).unwrap();
    litter(&new);
    fs::remove_file(repo.path("key")).unwrap();
    Repo { url: new.display().to_string(), ..repo }.init();
}
