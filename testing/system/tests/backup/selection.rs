//! Which volumes a path selects.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::process::Command;

use crate::tree::{assert_same, describe, paths};
use crate::{Repo, builder, expect_failure, healthy, json_of, text};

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

    assert_eq!(repo.ok(&[&"list", &mount.join("mail")]), repo.ok(&[&"list", &"/mail"]));
    for path in [mount.join("mial"), "/mial".into(), "/unsaved/ada".into(), "/mail/ada".into()] {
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
fn no_spelling_of_a_path_prunes_another_volume() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, one) = (cluster.mount(1), cluster.mount(1).join("one"));
    cluster.emberfs(&[&"volume", &"create", &one, &mount.join("two")]).unwrap();
    symlink("../two", one.join("moved")).unwrap();
    for _ in 0..2 {
        repo.ok(&[&"run", &"--recursive", &mount]);
    }

    let prune = |dir: &Path, path: &str| {
        let mut command = repo.command(&[&"prune", &path, &"--keep-last=1", &"--json"]);
        command.current_dir(dir);
        command
    };
    let refusals = [
        (&*one, "", "is empty"),
        (&one, "..", "has `..`"),
        (&one, "two", "could mean /two or /one/two"),
        (&one, "/one/moved/", "symbolic link"),
        (repo.dir.path(), ".", "not in an emberfs mount"),
    ];
    for (dir, path, cause) in refusals {
        expect_failure(&mut prune(dir, path), cause);
    }
    assert_eq!(repo.ok(&[&"list"]).as_array().unwrap().len(), 6);
    assert_eq!(json_of(&mut prune(&one, "."))[0]["path"], "/one");
    assert_eq!(repo.ok(&[&"list"]).as_array().unwrap().len(), 5);

    let restore =
        repo.command(&[&"restore", &"/one/moved/", &"--into", &repo.path("out")]).output();
    assert!(String::from_utf8_lossy(&restore.unwrap().stderr).contains("only the link"));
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
fn what_an_older_backup_has_in_the_place_of_a_volume_is_restored_beside_it() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    fs::create_dir_all(mount.join("mail/ada")).unwrap();
    fs::create_dir(mount.join("empty")).unwrap();
    for name in ["mail/ada/index", "mail/ada/expunged", "file", "file.kept"] {
        fs::write(mount.join(name), name).unwrap();
    }
    repo.run(&mount);
    fs::remove_dir_all(mount.join("mail/ada")).unwrap();
    fs::remove_file(mount.join("file")).unwrap();
    fs::create_dir(mount.join("file")).unwrap();
    let volumes = ["mail/ada", "file/bob", "empty"];
    for volume in volumes.map(|it| mount.join(it)) {
        cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
        fs::write(volume.join("index"), "new").unwrap();
        repo.run(&volume);
    }
    let into = repo.path("into");
    repo.ok(&[&"restore", &"/", &"--into", &into]);
    let report = repo.ok(&[&"restore", &"/", &"--into", &into, &"--overwrite"]);
    for volume in volumes {
        assert_same(&describe(&into.join(volume)), &describe(&mount.join(volume)));
    }
    let aside = report["displaced"].as_array().unwrap().iter().map(|it| into.join(text(it)));
    let [file, ada] = &aside.collect::<Vec<_>>()[..] else { panic!("{report}") };
    let kept = [file.clone(), ada.join("index"), ada.join("expunged"), into.join("file.kept")];
    let kept = kept.map(|path| fs::read_to_string(path).unwrap());
    assert_eq!(kept, ["file", "mail/ada/index", "mail/ada/expunged", "file.kept"]);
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
    repo.restore("/", &[]);
    repo.ok(&[&"prune", &"--keep-last=1"]);
    repo.ok(&[&"verify"]);
    assert_eq!(repo.objects("receipts").len(), 1);
}

#[test]
fn the_loss_of_an_older_manifest_fails_the_verification_until_it_would_have_expired() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let backups = [(); 3].map(|()| repo.run(&cluster.mount(1)));
    fs::remove_file(&repo.objects("manifests")[1]).unwrap();
    let (at, into) = (text(&backups[1]["id"]), repo.path("into"));
    repo.fails(&[&"restore", &"/", &"--at", &at, &"--into", &into], "has lost its manifest");
    repo.restore("/", &[]);
    repo.ok(&[&"prune", &"--keep-last=2"]);
    repo.fails(&[&"verify"], "damaged");
    assert_eq!(repo.objects("manifests").len(), 2);
    repo.run(&cluster.mount(1));
    repo.ok(&[&"prune", &"--keep-last=2"]);
    repo.ok(&[&"verify"]);
}

#[test]
fn a_mailbox_that_was_moved_between_the_backups_of_two_volumes_is_restored() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    let (from, to) = (mount.join("from"), mount.join("to"));
    cluster.emberfs(&[&"volume", &"create", &from, &to]).unwrap();
    fs::create_dir_all(from.join("users/ada/cur")).unwrap();
    for name in ["users/ada/cur/1", "users/bob", "users/stays", "expunged"] {
        fs::write(from.join(name), name).unwrap();
    }
    repo.ok(&[&"run", &"--recursive", &mount]);
    // What was removed before every backup is not brought back.
    fs::remove_file(from.join("expunged")).unwrap();
    repo.ok(&[&"run", &"--recursive", &mount]);
    assert!(repo.restore("/", &[]).keys().eq(describe(&mount).keys()));

    // No one backup has all three mailboxes.
    fs::write(from.join("users/eve"), "users/eve").unwrap();
    for names in [&["ada"][..], &[], &["bob", "eve"]] {
        for name in names {
            let moved = Command::new("mv").arg(from.join("users").join(name)).arg(&to).status();
            assert!(moved.unwrap().success());
        }
        repo.run(&from);
    }
    let into = repo.path("into");
    let report = repo.ok(&[&"restore", &"/", &"--into", &into]);
    let aside = into.join(text(&report["maybe_moved"][0]["directory"]));
    assert_eq!(fs::metadata(&aside).unwrap().mode() & 0o777, 0o700);
    let mut found: Vec<_> = paths(&aside).into_iter().filter(|path| path.is_file()).collect();
    found.sort_by_key(|path| fs::read(path).unwrap());
    assert_eq!(found.len(), 3, "{found:?}");
    for (path, name) in found.iter().zip(["users/ada/cur/1", "users/bob", "users/eve"]) {
        assert!(path.ends_with(name) && fs::read_to_string(path).unwrap() == name, "{found:?}");
    }
    assert_same(&repo.restore("/from", &[]), &describe(&from));

    // Damage to an earlier backup does not fail the restore, which says what it could not search.
    let id = found[0].strip_prefix(&aside).unwrap().iter().next().unwrap();
    let manifest = repo.objects("manifests").into_iter().find(|path| path.ends_with(id));
    fs::write(manifest.unwrap(), "damage").unwrap();
    let report = repo.ok(&[&"restore", &"/", &"--into", &repo.path("again")]);
    assert_eq!(report["maybe_moved"][0]["whole"], false);
}

#[test]
fn a_mailbox_that_was_moved_out_of_a_volume_before_its_removal_is_restored() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    let (from, to) = (mount.join("from"), mount.join("to"));
    cluster.emberfs(&[&"volume", &"create", &from, &to]).unwrap();
    fs::write(from.join("ada"), "ada").unwrap();
    let first = repo.ok(&[&"run", &"--recursive", &mount]);
    assert!(Command::new("mv").arg(from.join("ada")).arg(&to).status().unwrap().success());
    repo.run(&from);
    cluster.emberfs(&[&"volume", &"remove", &from]).unwrap();
    repo.run(&mount);
    let into = repo.path("into");
    let report = repo.ok(&[&"restore", &"/", &"--into", &into]);
    let found: Vec<_> = paths(&into).into_iter().filter(|path| path.is_file()).collect();
    assert_eq!(found.len(), 1, "{report}");
    assert!(found[0].starts_with(into.join(text(&report["maybe_moved"][0]["directory"]))));
    assert_eq!(fs::read(&found[0]).unwrap(), b"ada");

    // The restore says that it could not search a backup whose manifest is gone.
    let id = text(&first[1]["id"]);
    let manifest = repo.objects("manifests").into_iter().find(|path| path.ends_with(id)).unwrap();
    fs::rename(&manifest, repo.path("manifest")).unwrap();
    let report = repo.ok(&[&"restore", &"/", &"--into", &repo.path("again")]);
    assert_eq!(report["maybe_moved"][0]["whole"], false);
    fs::rename(repo.path("manifest"), manifest).unwrap();

    repo.run(&to);
    assert!(repo.restore("/", &[]).keys().eq(describe(&mount).keys()));
}

/// Delivers a message after its volume's backup, and moves it to a volume that has been backed up
/// since. Returns the report of a restore, and whether that has the message.
fn restore_after_a_delivery_and_a_move(
    then: fn(&Repo, &std::path::Path),
) -> (serde_json::Value, bool) {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (from, to) = (cluster.mount(1).join("from"), cluster.mount(1).join("to"));
    cluster.emberfs(&[&"volume", &"create", &from, &to]).unwrap();
    repo.run(&from);
    fs::write(from.join("message"), "mail").unwrap();
    repo.run(&to);
    assert!(Command::new("mv").arg(from.join("message")).arg(&to).status().unwrap().success());
    repo.run(&from);
    then(&repo, &from);
    let report = repo.ok(&[&"restore", &"/", &"--into", &repo.path("into")]);
    (report, paths(&repo.path("into")).iter().any(|path| path.ends_with("message")))
}

#[test]
fn a_restore_says_since_when_a_moved_file_may_be_in_no_backup() {
    let (report, _) = restore_after_a_delivery_and_a_move(|repo, from| {
        repo.run(from);
        repo.ok(&[&"prune", &"--keep-last=1"]);
    });
    assert!(!text(&report["moves_may_be_missing_since"]).starts_with("1970"), "{report}");
}

#[test]
fn a_file_that_was_made_and_moved_between_two_backups_is_restored() {
    let (report, has_message) = restore_after_a_delivery_and_a_move(|_, _| {});
    assert!(has_message, "the message is in no backup");
    // Only two nodes' clocks say that the trash began before the other volume's snapshot.
    assert!(report["moves_may_be_missing_since"].is_string(), "{report}");
}

#[test]
fn a_restore_does_not_warn_of_moves_if_the_trash_is_older_than_the_clocks_margin() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let ([from, to], into) = (crate::trash::two_volumes(&cluster), repo.path("into"));
    repo.ok(&[&"run", &from, &to]);
    std::thread::sleep(std::time::Duration::from_secs(61));
    fs::write(from.join("message"), "mail").unwrap();
    repo.run(&to);
    crate::trash::shell(&from, "mv message ../to");
    repo.run(&from);
    let report = repo.ok(&[&"restore", &"/", &"--into", &into]);
    assert!(paths(&into).iter().any(|path| path.ends_with("message")));
    assert!(report["moves_may_be_missing_since"].is_null(), "{report}");
}

#[test]
fn a_link_stands_for_the_volume_that_it_leads_to_and_a_mistyped_path_for_none() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    cluster.emberfs(&[&"volume", &"create", &mount.join("mail")]).unwrap();
    fs::create_dir_all(mount.join("mail/ada/cur")).unwrap();
    std::os::unix::fs::symlink("mail/ada", mount.join("ada")).unwrap();
    for path in ["ada", "ada/cur", "ada/.."].map(|path| mount.join(path)) {
        assert_eq!(repo.run(&path)["path"], "/mail");
        let commands: [crate::Arguments; 3] =
            [&[&"locate", &path], &[&"fsck", &path], &[&"volume", &"set", &path]];
        for command in commands {
            let printed = cluster.emberfs(command).unwrap();
            assert!(printed.contains("/mail"), "{printed}");
        }
    }
    assert!(cluster.emberfs(&[&"locate", &mount.join("ada/not/yet")]).unwrap().contains("/mail"));
    let mistyped = mount.join("mial");
    let commands: [crate::Arguments; 4] = [
        &[&"volume", &"set", &mistyped, &"--quota-files=1"],
        &[&"volume", &"move", &mistyped, &"--to=2"],
        &[&"fsck", &mistyped],
        &[&"accept-loss", &mistyped],
    ];
    for command in commands {
        let refusal = format!("{:#}", cluster.emberfs(command).unwrap_err());
        assert!(refusal.contains("does not exist"), "{refusal}");
    }
}

#[test]
fn damage_to_one_volumes_backup_does_not_stop_a_restore_that_keeps_going() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    cluster.emberfs(&[&"volume", &"create", &mount.join("a"), &mount.join("b")]).unwrap();
    fs::create_dir(mount.join("a/ada")).unwrap();
    fs::write(mount.join("a/ada/message"), "mail").unwrap();
    let [_, _, other, root] = ["b", "a", "b", ""].map(|volume| repo.run(&mount.join(volume)));
    let object = |kind, backup: &serde_json::Value| {
        let is_its =
            |path: &std::path::PathBuf| path.to_string_lossy().contains(text(&backup["id"]));
        repo.objects(kind).into_iter().find(is_its).unwrap()
    };
    let cases = [
        (object("data", &root), false, &["/", "/a/ada"][..]),
        (object("manifests", &root), false, &["/", "/a/ada"]),
        (object("manifests", &other), false, &["/"]),
        (object("manifests", &other), true, &["/"]),
    ];
    for (object, is_lost, restored_paths) in cases {
        let (sound, into) = (fs::read(&object).unwrap(), repo.path("into"));
        let damaged: Vec<_> = sound.iter().map(|byte| byte ^ 1).collect();
        if is_lost { fs::remove_file(&object) } else { fs::write(&object, damaged) }.unwrap();
        for path in restored_paths {
            repo.fails(&[&"restore", path, &"--into", &into], "--keep-going");
            assert!(!into.exists());
            repo.fails(&[&"restore", path, &"--into", &into, &"--keep-going"], "were skipped");
            assert!(paths(&into).iter().any(|it| it.ends_with("message")), "{object:?}, {path}");
            assert!(into.join("EMBERFS-RESTORE-INCOMPLETE").exists());
            fs::remove_dir_all(&into).unwrap();
        }
        fs::write(&object, sound).unwrap();
    }
}

#[test]
fn a_clock_that_is_ahead_does_not_make_a_new_volume_look_removed() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    repo.run(&mount);
    // A backup is dated after its parent, so this one is as if its node's clock were ahead.
    let ahead = chrono::Utc::now() + chrono::TimeDelta::minutes(10);
    let name = format!("{}-{:016x}", ahead.format("%Y%m%dT%H%M%S%.3fZ"), 0);
    let parent = repo.objects("manifests")[0].with_file_name(name);
    fs::write(&parent, "").unwrap();
    repo.run(&mount);
    fs::remove_file(parent).unwrap();

    cluster.emberfs(&[&"volume", &"create", &mount.join("new")]).unwrap();
    fs::write(mount.join("new/message"), "mail").unwrap();
    repo.run(&mount.join("new"));
    let restored = repo.restore("/", &[]);
    assert!(restored.contains_key(std::path::Path::new("new/message")), "{restored:?}");
}

#[test]
fn a_restore_from_before_a_volumes_oldest_backup_does_not_leave_it_out_unasked() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into) = (cluster.mount(1), repo.path("into"));
    cluster.emberfs(&[&"volume", &"create", &mount.join("a"), &mount.join("b")]).unwrap();
    let [_, _, a, _, _] = ["", "b", "a", "", "b"].map(|volume| repo.run(&mount.join(volume)));
    repo.ok(&[&"prune", &"--keep-last=1"]);
    let restore: crate::Arguments = &[&"restore", &"/", &"--at", &text(&a["id"]), &"--into", &into];
    repo.fails(restore, "/b has no backup from that time");
    repo.fails(&[restore, &[&"--dry-run"]].concat(), "/b has no backup from that time");
    assert!(!into.exists());
    let report = repo.ok(&[restore, &[&"--allow-missing-volumes"]].concat());
    assert_eq!(report["missing_volumes"], serde_json::json!(["/", "/b"]));
    repo.fails(&[restore, &[&"--keep-going"]].concat(), "were skipped");
}
