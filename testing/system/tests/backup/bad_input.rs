//! Wrong keys, damaged repositories, and targets that are in use.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use emberfs_harness::{Port, wait_for};

use crate::tree::{assert_same, describe};
use crate::{Repo, builder, expect_failure, healthy, noise, text};

#[test]
fn a_wrong_key_and_a_store_that_is_not_there_are_named() {
    let mut repo = Repo::in_directory();
    let (key, into) = (fs::read(repo.path("key")).unwrap(), repo.path("into"));
    repo.fails(&[&"init"], "already");
    assert_eq!(fs::read(repo.path("key")).unwrap(), key);
    repo.fails(&[&"restore", &"/ada", &"--into", &into], "no backup of /ada");
    repo.fails(&[&"restore", &"/ada/../etc", &"--into", &into], "`..`");

    fs::write(repo.path("key"), "another key").unwrap();
    for command in ["list", "verify", "prune"] {
        repo.fails(&[&command], "the key does not open");
    }
    repo.fails(&[&"restore", &"/", &"--into", &into], "the key does not open");
    repo.url += "-elsewhere";
    repo.fails(&[&"list"], "backup init");
    for mistyped in ["", "s3:bucket/mail", "s3:/bucket", "host:/srv", "~/backups"] {
        repo.url = mistyped.into();
        let mut init = repo.command(&[&"init"]);
        crate::expect_failure(init.current_dir(repo.dir.path()), "neither a directory nor s3://");
    }

    let closed = Port::reserve().unwrap();
    repo.url = "s3://bucket".into();
    repo.variables =
        ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|it| (it, "x".into())).into();
    repo.variables.push(("AWS_ENDPOINT_URL", format!("http://{}", closed.address())));
    repo.fails(&[&"restore", &"/", &"--into", &into], "Connection refused");
    assert!(!into.exists());
}

#[test]
fn a_mistyped_time_does_not_restore_the_newest_backup() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into) = (cluster.mount(1), repo.path("into"));
    let [pruned, _, newest] = [(); 3].map(|()| crate::text(&repo.run(&mount)["id"]).to_owned());
    let mistyped = newest.replacen("20", "21", 1);
    repo.ok(&[&"prune", &"--keep-last=2"]);
    let refusals = [
        ("202701100118", "seconds since 1970"),
        ("2999-01-10 01:18", "in the future"),
        ("20277-01-10 01:18", "write a time such as"),
        (&mistyped, "has no backup"),
        (&pruned, "has no backup"),
    ];
    for (at, cause) in refusals {
        let output =
            repo.command(&[&"restore", &"/", &"--into", &into, &"--at", &at]).output().unwrap();
        let is_named = String::from_utf8_lossy(&output.stderr).contains(cause);
        assert!(!output.status.success() && is_named && !into.exists(), "{at}: {output:?}");
    }
    repo.restore("/", &[&"--at", &newest]);
}

#[test]
fn damage_to_any_object_fails_the_restore_and_the_verification() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (mount, into) = (cluster.mount(1), repo.path("into"));
    fs::write(mount.join("first"), noise(1, 100_000)).unwrap();
    repo.run(&mount);
    fs::write(mount.join("second"), noise(2, 100_000)).unwrap();
    repo.run(&mount);
    repo.ok(&[&"prune", &"--keep-last=1"]);

    let flip = |bytes: &[u8]| [&bytes[..30], &[!bytes[30]], &bytes[31..]].concat();
    let mut objects = repo.objects("");
    // A receipt is empty, so it cannot be damaged. A catalog only repeats the listings, and no reader
    // needs the owner.
    let unneeded = ["receipts", "catalogs", "owner"].map(|kind| repo.objects(kind)).concat();
    objects.retain(|it| !unneeded.contains(it));
    repo.objects("catalogs").iter().for_each(|catalog| fs::write(catalog, noise(3, 99)).unwrap());
    assert_eq!(objects.len(), 6, "the config, a manifest, two packs and two tables");
    for (object, other) in objects.iter().zip(objects.iter().cycle().skip(1)) {
        let sound = fs::read(object).unwrap();
        let damages = [flip(&sound), sound[..sound.len() - 1].into(), fs::read(other).unwrap()];
        let is_data = object.starts_with(Path::new(&repo.url).join("data"));
        for damaged in damages.map(Some).into_iter().chain(is_data.then_some(None)) {
            let phrase = if damaged.is_some() { "is damaged" } else { "is missing" };
            damaged.map_or_else(|| fs::remove_file(object), |it| fs::write(object, it)).unwrap();
            repo.fails(&[&"restore", &"/", &"--into", &into], phrase);
            if into.exists() {
                assert!(into.join("EMBERFS-RESTORE-INCOMPLETE").exists());
                for name in ["first", "second"].into_iter().filter(|it| into.join(it).exists()) {
                    assert!(
                        fs::read(into.join(name)).unwrap() == fs::read(mount.join(name)).unwrap()
                    );
                }
                fs::remove_dir_all(&into).unwrap();
            }
            repo.fails(&[&"verify"], "damaged");
        }
        fs::write(object, sound).unwrap();
    }

    // A directory that was there before stays, and says that it is incomplete.
    let pack = &repo.objects("data")[0];
    let sound = fs::read(pack).unwrap();
    fs::write(pack, flip(&sound)).unwrap();
    fs::create_dir(&into).unwrap();
    repo.fails(&[&"restore", &"/", &"--into", &into], "NOT restored");
    assert!(into.join("EMBERFS-RESTORE-INCOMPLETE").exists() && !into.join("first").exists());
    fs::write(pack, sound).unwrap();
    repo.ok(&[&"restore", &"/", &"--into", &into, &"--overwrite"]);
    assert_same(&describe(&into), &describe(&mount));
}

#[test]
fn prune_keeps_the_last_good_backup_and_the_next_backup_replaces_what_is_lost() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mount = cluster.mount(1);
    fs::write(mount.join("first"), noise(1, 100_000)).unwrap();
    let (good, good_tree) = (repo.run(&mount), describe(&mount));
    fs::rename(mount.join("first"), mount.join("second")).unwrap();
    fs::write(mount.join("second"), noise(2, 100_000)).unwrap();
    let newest_object = |suffix: &str| {
        repo.objects("data").into_iter().rfind(|it| it.to_str().unwrap().ends_with(suffix)).unwrap()
    };
    repo.run(&mount);
    fs::write(newest_object("_0"), noise(3, fs::read(newest_object("_0")).unwrap().len())).unwrap();
    assert_eq!(repo.ok(&[&"prune", &"--keep-last=1"])[0]["removed"], serde_json::json!([]));
    assert_same(&repo.restore("/", &[&"--at", &text(&good["id"])]), &good_tree);

    // A lost pack is uploaded again. A lost table, or a damaged manifest, costs a full backup.
    fs::remove_file(newest_object("_0")).unwrap();
    assert_eq!(repo.run(&mount)["full"], false);
    assert_same(&repo.restore("/", &[]), &describe(&mount));
    fs::remove_file(newest_object("_1")).unwrap();
    assert_eq!(repo.run(&mount)["full"], true);
    fs::write(repo.objects("manifests").last().unwrap(), "damaged").unwrap();
    assert_eq!(repo.run(&mount)["full"], true);
    repo.ok(&[&"prune", &"--keep-last=1"]);
    assert_eq!(repo.ok(&[&"verify"]).as_array().unwrap().len(), 1);
    assert_same(&repo.restore("/", &[]), &describe(&mount));
}

#[test]
fn a_restore_overwrites_only_when_told_to_and_follows_no_link() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let (home, into, outside) = (cluster.mount(1).join("ada"), repo.path("ada"), repo.path("etc"));
    for dir in [&home.join("cur"), &into, &outside] {
        fs::create_dir_all(dir).unwrap();
    }
    for file in ["index", "cur/passwd"] {
        fs::write(home.join(file), "restored").unwrap();
    }
    repo.run(&home);
    fs::write(outside.join("passwd"), "precious").unwrap();
    fs::write(into.join("newer"), "precious").unwrap();
    symlink(&outside, into.join("cur")).unwrap();
    fs::hard_link(outside.join("passwd"), into.join("index")).unwrap();

    let before = describe(&into);
    repo.fails(&[&"restore", &"/ada", &"--into", &into], "--overwrite");
    assert_same(&describe(&into), &before);
    repo.ok(&[&"restore", &"/ada", &"--into", &into, &"--overwrite"]);
    let read = |path: &Path| fs::read_to_string(path).unwrap();
    assert_eq!([read(&into.join("index")), read(&into.join("cur/passwd"))], ["restored"; 2]);
    assert_eq!([read(&into.join("newer")), read(&outside.join("passwd"))], ["precious"; 2]);
    repo.fails(&[&"restore", &"/eve", &"--into", &into], "/eve is not in the backup");
    repo.fails(&[&"restore", &"/ada", &"--into", &into, &"--at=2020-01-01"], "no backup that old");
}

#[test]
fn prune_spares_a_running_backup_and_one_that_it_takes_for_dead_does_not_count() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0\nrate_mb = 4");
    let mount = cluster.mount(1);
    for (round, is_abandoned) in [(1, false), (2, true)] {
        // So many packs that the first is uploaded seconds before the last.
        fs::write(mount.join("inbox"), noise(round, 24 << 20)).unwrap();
        let before = repo.objects("data");
        let mut command = repo.command(&[&"run", &mount]);
        let run = std::thread::spawn(move || {
            if is_abandoned {
                expect_failure(&mut command, "stalled for so long");
            } else {
                assert!(command.stdout(Stdio::null()).status().unwrap().success());
            }
        });
        let is_uploaded = |path: &Path| {
            !before.iter().any(|it| it == path) && !path.to_str().unwrap().contains('#')
        };
        wait_for("a pack", || repo.objects("data").into_iter().find(|it| is_uploaded(it))).unwrap();
        if is_abandoned {
            for object in [repo.objects("data"), repo.objects("locks")].concat() {
                let long_ago = SystemTime::now() - Duration::from_hours(7);
                fs::File::open(object).unwrap().set_modified(long_ago).unwrap();
            }
        }
        let freed = repo.ok(&[&"prune", &"--keep-last=1"])[0]["freed_bytes"].clone();
        assert!(!run.is_finished() && (freed != 0) == is_abandoned, "{freed}");
        run.join().unwrap();
        assert_eq!(repo.ok(&[&"verify"]).as_array().unwrap().len(), 1);
    }
}

#[test]
fn a_backup_does_not_go_on_using_a_damaged_pack() {
    for (bytes, is_verified) in [(100_000, false), (4 << 20, true), (4 << 20, false)] {
        let (cluster, repo) = (healthy(builder()), Repo::in_directory());
        let mount = cluster.mount(1);
        fs::write(mount.join("inbox"), noise(1, bytes)).unwrap();
        repo.run(&mount);
        let pack = &repo.objects("data")[0];
        let mut contents = fs::read(pack).unwrap();
        contents[99] ^= 1;
        fs::write(pack, contents).unwrap();
        if is_verified {
            repo.fails(&[&"verify"], "damaged");
        }
        assert_eq!(repo.run(&mount)["full"], false);
        assert_same(&repo.restore("/", &[]), &describe(&mount));
        repo.run(&mount);
        assert_eq!(repo.objects("damaged").len(), 0);
    }
}
