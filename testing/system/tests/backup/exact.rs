//! `emberfs backup restore --exact`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::XattrFlags;

use crate::trash::shell;
use crate::tree::{Tree, assert_same, describe, paths};
use crate::{Repo, builder, healthy, number};

const HOME: &str = "mkdir -p cur gone/deep was-dir; for it in same scrambled chmod chown tagged a b; do head -c 200K /dev/urandom >cur/$it; done
    cp -p cur/a cur/twin; ln cur/b linked; echo 1 >gone/deep/1; echo 2 >was-file; ln -s cur/a link; ln -s cur/b kept-link; mkfifo fifo tagged-fifo
    echo x | dd of=sparse bs=1 seek=5000000; truncate -s 9M sparse; cp -p sparse sparse-too; chown -hR 7:7 .";
const ATTACK: &str = "keep() { touch -r $1 ../time; printf $2 | dd of=$1 bs=1 seek=$3 conv=notrunc; touch -r ../time $1; }
    keep cur/scrambled scrambled 150000; keep sparse filled 3000000; chmod 777 cur/chmod cur; chown 8 cur/chown; ln -f cur/a cur/twin
    rm linked; echo 6 >linked; rm -r gone was-dir was-file; echo 3 >was-dir; mkdir was-file new; echo 4 >was-file/4
    echo 5 >new/5; echo pay >cur/README.lock; ln -sf /etc link; mkdir EMBERFS-SET-ASIDE-forged; chown 7 EMBERFS-SET-ASIDE-forged";

fn without_set_aside(top: &Path) -> Tree {
    // A name that is set aside may be the first of its file's.
    let mut tree = describe(top);
    tree.retain(|path, _| !path.to_string_lossy().contains("EMBERFS-SET-ASIDE-2"));
    tree
}

fn contents(top: &Path) -> BTreeSet<Vec<u8>> {
    let files = paths(top).into_iter().filter(|it| it.symlink_metadata().unwrap().is_file());
    files.map(|it| fs::read(it).unwrap()).collect()
}

/// Each file's number, and the time of its last change.
fn identities(top: &Path) -> BTreeMap<PathBuf, (u64, i64, i64)> {
    let identity = |it: fs::Metadata| (it.ino(), it.ctime(), it.ctime_nsec());
    paths(top)
        .into_iter()
        .skip(1)
        .map(|it| (it.clone(), identity(it.symlink_metadata().unwrap())))
        .collect()
}

#[test]
fn an_exact_restore_undoes_every_change_writes_nothing_else_and_destroys_nothing() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (home, local) = (cluster.mount(1).join("ada"), repo.path("local"));
    fs::create_dir(&home).unwrap();
    shell(&home, HOME);
    repo.run(&home);
    let good = describe(&home);
    repo.ok(&[&"restore", &"/ada", &"--into", &local]);
    for into in [home, local] {
        shell(&into, ATTACK);
        for path in ["cur/tagged", "cur"] {
            rustix::fs::setxattr(into.join(path), "user.ransom", b"1", XattrFlags::empty())
                .unwrap();
        }
        rustix::fs::lsetxattr(into.join("tagged-fifo"), "trusted.a", b"1", XattrFlags::empty())
            .unwrap();
        let (before, attacked) = (identities(&into), contents(&into));
        let restore = || repo.ok(&[&"restore", &"/ada", &"--into", &into, &"--exact"]);
        let report = restore();
        assert_same(&without_set_aside(&into), &good);
        assert!(attacked.is_subset(&contents(&into)));
        let (aside, after) =
            (into.join(report["set_aside"][0].as_str().unwrap()), identities(&into));
        assert_eq!(fs::read(aside.join("new/5")).unwrap(), b"5\n");
        assert!(aside.join("tagged-fifo").exists());
        assert_eq!(aside.metadata().unwrap().mode() & 0o777, 0o700);
        for name in ["cur/same", "cur/chmod", "cur/b", "sparse-too", "kept-link", "fifo"]
            .map(|it| into.join(it))
        {
            assert_eq!(before[&name].0, after[&name].0, "{name:?}");
        }
        let again = restore();
        assert!(
            again["set_aside_names"] == 0 && number(&again["downloaded_bytes"]) < 100_000,
            "{again}"
        );
        assert_eq!(identities(&into), after);
    }
    let home = cluster.mount(1).join("ada");
    fs::write(home.join("cur/same"), "changed").unwrap();
    let lock = home.join("cur/dovecot-uidlist.lock");
    let _held = fs::File::create(&lock).unwrap();
    let one_file =
        repo.ok(&[&"restore", &"/ada/cur/same", &"--into", &home.join("cur"), &"--exact"]);
    assert_eq!(one_file["set_aside_names"], 1);
    repo.ok(&[&"restore", &"/ada", &"--into", &home, &"--exact"]);
    assert!(lock.exists());
    repo.fails(&[&"restore", &"/ada", &"--into", &repo.dir.path(), &"--exact"], "the repository");
}

#[test]
fn each_volume_keeps_what_is_set_aside_in_it_and_one_without_a_backup_is_left_alone() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    let create = |volume: &str| {
        fs::create_dir_all(top.join(volume)).unwrap();
        cluster.emberfs(&[&"volume", &"create", &top.join(volume)]).unwrap();
        shell(&top, &format!("echo good >{volume}/mail"));
    };
    create("unsaved");
    repo.run(&top);
    create("later/one");
    repo.run(&top.join("later/one"));
    create("unknown");
    shell(&top, "echo evil >later/one/mail; touch excess later/excess");
    let restore: crate::Arguments =
        &[&"restore", &"/", &"--into", &top, &"--exact", &"--allow-missing-volumes"];
    repo.fails(restore, "cannot be set aside");
    cluster
        .emberfs(&[
            &"backup",
            &"run",
            &top.join("unknown"),
            &"--repo",
            &repo.url,
            &"--key-file",
            &repo.path("key"),
        ])
        .unwrap();
    fs::remove_file(top.join("EMBERFS-RESTORE-INCOMPLETE")).unwrap();
    repo.ok(restore);
    let files = shell(
        &top,
        "grep -rc '' | sed 's/ASIDE-[^/]*/ASIDE/' | LC_ALL=C sort; cat later/one/mail later/one/EMBERFS-SET*/mail",
    );
    let expected = "EMBERFS-SET-ASIDE/excess:0 EMBERFS-SET-ASIDE/later/excess:0 later/one/EMBERFS-SET-ASIDE/mail:1 \
        later/one/mail:1 unknown/mail:1 unsaved/mail:1 good evil";
    assert_eq!(files.trim_end().replace('\n', " "), expected);
}

#[test]
fn a_user_is_not_erased_before_what_a_restore_has_set_aside_of_hers() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    shell(&top, "mkdir ada");
    repo.run(&top);
    shell(&top, "echo secret >ada/new");
    let report = repo.ok(&[&"restore", &"/", &"--into", &top, &"--exact"]);
    let erase = |path: PathBuf| cluster.emberfs(&[&"erase", &"--yes", &"--skip-backup", &path]);
    assert!(format!("{:?}", erase(top.join("ada")).unwrap_err()).contains("has set some files"));
    erase(top.join(report["set_aside"][0].as_str().unwrap()).join("ada")).unwrap();
    erase(top.join("ada")).unwrap();
}

#[test]
fn an_erasure_covers_the_copies_that_restores_have_made_even_if_those_were_deleted() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (top, key) = (cluster.mount(1), repo.path("key"));
    cluster.emberfs(&[&"volume", &"set", &top, &"--keep-deleted=1d"]).unwrap();
    shell(&top, "mkdir -p example/ada example/bob");
    repo.run(&top);
    shell(&top, "echo secret >example/ada/expunged; rm example/ada/expunged");
    repo.run(&top);
    shell(&top, "echo secret >example/ada/new; echo kept >example/bob/new");
    repo.ok(&[&"restore", &"/", &"--into", &top, &"--exact", &"--removed-since=1h ago"]);
    let with_copies = repo.run(&top)["id"].as_str().unwrap().to_owned();
    let ada = top.join("example/ada");
    let erase =
        || cluster.emberfs(&[&"erase", &"--yes", &ada, &"--repo", &repo.url, &"--key-file", &key]);
    shell(&top, "rm -r EMBERFS-SET-ASIDE-*");
    assert!(format!("{:?}", erase().unwrap_err()).contains("EMBERFS-REMOVED-"));
    shell(&top, "rm -r EMBERFS-REMOVED-*/*/example/ada");
    repo.run(&top);
    erase().unwrap();

    let [tree, trash] = ["tree", "trash"].map(|name| repo.path(name));
    repo.ok(&[&"restore", &"/", &"--into", &tree, &"--at", &with_copies]);
    repo.ok(&[&"restore", &"/", &"--into", &trash, &"--removed-since=1h ago"]);
    cluster.emberfs(&[&"undelete", &top, &"--since=1h ago"]).unwrap();
    for dir in [tree, trash, top] {
        assert_eq!(shell(&dir, "grep -rh . | sort -u"), "kept\n", "{}", dir.display());
    }
}

#[test]
fn an_exact_restore_names_what_an_earlier_one_has_set_aside() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1);
    repo.run(&top);
    shell(&top, "echo mail >new");
    let [first, second] =
        [(); 2].map(|()| repo.ok(&[&"restore", &"/", &"--into", &top, &"--exact"]));
    assert_eq!(first["set_aside_names"], 1);
    assert_eq!(second["set_aside_earlier"], first["set_aside"]);
}
