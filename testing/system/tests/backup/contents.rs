//! What a restore gives back, and what a backup and a restore cost.

use std::ffi::OsStr;
use std::fs::{self, File, FileTimes, Permissions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::path::Path;
use std::time::{Duration, SystemTime};

use emberfs_harness::deliver;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::{CWD, FallocateFlags, FileType, Mode, XattrFlags};

use crate::tree::{assert_same, describe, paths};
use crate::{Repo, builder, healthy, noise, number, text};

fn set_xattr(path: &Path, name: &str, value: &[u8]) {
    rustix::fs::setxattr(path, name, value, XattrFlags::empty()).unwrap();
}

#[test]
fn every_kind_of_file_comes_back_with_its_attributes_and_holes() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1).join("home");
    fs::create_dir_all(top.join("read-only/empty")).unwrap();
    let odd_name = top.join(OsStr::from_bytes(b"not \xff\n utf-8"));
    fs::write(&odd_name, b"a secret subject").unwrap();
    fs::write(top.join("large"), noise(1, 20 << 20)).unwrap();
    fs::write(top.join("empty"), b"").unwrap();
    fs::hard_link(&odd_name, top.join("read-only/link")).unwrap();
    symlink("../nowhere", top.join("symlink")).unwrap();
    rustix::fs::mknodat(CWD, top.join("fifo"), FileType::Fifo, Mode::RUSR, 0).unwrap();
    let sparse = File::create(top.join("sparse")).unwrap();
    sparse.write_all_at(b"middle", 30 << 20).unwrap();
    sparse.set_len(60 << 20).unwrap();
    let time = SystemTime::UNIX_EPOCH + Duration::new(1_000_000_000, 123_456_789);
    sparse.set_times(FileTimes::new().set_accessed(time).set_modified(time)).unwrap();
    for path in [&top, &odd_name, &top.join("read-only")] {
        set_xattr(path, "user.colour", path.as_os_str().as_bytes());
        set_xattr(path, "user.empty", b"");
    }
    if rustix::process::geteuid().is_root() {
        let null = rustix::fs::makedev(1, 3);
        rustix::fs::mknodat(CWD, top.join("null"), FileType::CharacterDevice, Mode::RUSR, null)
            .unwrap();
        for (path, owner) in paths(&top).iter().zip(1000..) {
            lchown(path, Some(owner), Some(owner + 1)).unwrap();
        }
    }
    fs::set_permissions(top.join("large"), Permissions::from_mode(0o6751)).unwrap();
    fs::set_permissions(top.join("read-only"), Permissions::from_mode(0o2550)).unwrap();

    // The copy that is read has been rebuilt from a snapshot of another.
    cluster.kill(2).unwrap();
    cluster.wipe_disk(2).unwrap();
    cluster.start(2).unwrap();
    cluster.wait_until_healthy().unwrap();
    assert_eq!(repo.run(&top)["node"], 2);
    let into = repo.path("home");
    repo.ok(&[&"restore", &"/home", &"--into", &into]);
    let restored = fs::metadata(into.join("sparse")).unwrap();
    assert!(restored.blocks() < 100 && restored.accessed().unwrap() == time);
    assert_same(&describe(&into), &describe(&top));
    fs::set_permissions(into.join("read-only"), Permissions::from_mode(0o700)).unwrap();

    let one_file = repo.restore("home/large", &[]);
    assert_eq!(one_file[Path::new("large")], describe(&top)[Path::new("large")]);
    for object in repo.objects("") {
        let bytes = fs::read(&object).unwrap();
        let shows = |secret: &[u8]| bytes.windows(secret.len()).any(|window| window == secret);
        assert!(!shows(b"secret subject") && !shows(b"read-only"), "{}", object.display());
    }
}

#[test]
fn a_path_that_is_too_long_for_one_system_call_is_restored() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let descend = |top: &Path, step: &str, then: &str| {
        let script = format!("for i in $(seq 20); do {step} cd -P $0 || exit; done; {then}");
        let mut shell = std::process::Command::new("bash");
        shell.args(["-c", &script, &"x".repeat(250)]).current_dir(top).output().unwrap().stdout
    };
    descend(&cluster.mount(1), "mkdir $0 &&", "echo mail >inbox");
    repo.run(&cluster.mount(1));
    repo.ok(&[&"restore", &"/", &"--into", &repo.path("into")]);
    assert_eq!(descend(&repo.path("into"), "", "cat inbox"), b"mail\n");
}

pub fn change_at_random(top: &Path, rng: &mut SmallRng) {
    let all = paths(top);
    let (dirs, files): (Vec<_>, Vec<_>) = all.iter().partition(|path| path.is_dir());
    let new = dirs.choose(rng).unwrap().join(rng.random::<u32>().to_string());
    let len = [10, 5_000, 200_000].choose(rng).copied().unwrap();
    let bytes = noise(rng.random(), rng.random_range(1..len));
    let Some(&path) = files.choose(rng) else { return fs::write(new, bytes).unwrap() };
    let file = File::options().write(true).open(path).unwrap();
    let offset = rng.random_range(0..=file.metadata().unwrap().len() + 1000);
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    match rng.random_range(0..16) {
        0..3 => fs::write(new, bytes).unwrap(),
        3..5 => deliver(path, &bytes).unwrap(),
        5..8 => file.write_all_at(&bytes, offset).unwrap(),
        8 => file.set_len(offset).unwrap(),
        9 => rustix::fs::fallocate(&file, hole, offset, bytes.len() as u64).unwrap(),
        10 => fs::create_dir(new).unwrap(),
        11 => fs::rename(path, new).unwrap(),
        12 => fs::hard_link(path, new).unwrap(),
        13 => set_xattr(path, &format!("user.{}", offset % 3), &bytes[..bytes.len().min(200)]),
        14 if dirs.len() > 5 => fs::remove_dir_all(dirs[1..].choose(rng).unwrap()).unwrap(),
        _ => fs::remove_file(path).unwrap(),
    }
}

#[test]
fn each_backup_of_a_random_history_restores_exactly_whichever_copy_took_it() {
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let top = cluster.mount(1).join("files");
    fs::create_dir(&top).unwrap();
    let (mut rng, mut history) = (SmallRng::seed_from_u64(1), Vec::new());
    for round in 0..24 {
        (0..if round == 0 { 300 } else { 25 }).for_each(|_| change_at_random(&top, &mut rng));
        if round % 6 == 5 {
            cluster.move_volume(&top, round / 6 % 3 + 1).unwrap();
        }
        history.push((repo.run(&top), describe(&top)));
        assert_eq!(history[round as usize].0["full"], round == 0);
    }
    assert!(history.iter().any(|(backup, _)| backup["node"] != history[0].0["node"]));
    let check = |history: &[(serde_json::Value, _)]| {
        for (backup, expected) in history {
            assert_same(&repo.restore("/files", &[&"--at", &text(&backup["time"])]), expected);
        }
    };
    check(&history);

    let objects = repo.objects("");
    let planned = repo.ok(&[&"prune", &"--keep-last=4", &"--dry-run"]);
    assert_eq!(planned[0]["removed"].as_array().unwrap().len(), 20);
    assert_eq!(repo.objects(""), objects);
    repo.ok(&[&"prune", &"--keep-last=4"]);
    assert_eq!(repo.ok(&[&"list"]).as_array().unwrap().len(), 4);
    check(&history[20..]);
    repo.ok(&[&"verify"]);

    // The second backup leaves the packs that the first has found to be mostly garbage.
    fs::remove_dir_all(&top).unwrap();
    fs::create_dir(&top).unwrap();
    (0..6).for_each(|_| drop(repo.run(&top)));
    repo.ok(&[&"prune", &"--keep-last=1"]);
    let size = |path: &std::path::PathBuf| fs::metadata(path).unwrap().len();
    assert!(repo.objects("").iter().map(size).sum::<u64>() < 100_000);
}

#[test]
fn a_backup_uploads_about_what_has_changed_and_a_restore_reads_about_one_mailbox() {
    const MAILBOXES: u64 = 400;
    const MESSAGE: usize = 4000;
    let (cluster, repo) = (healthy(builder()), Repo::in_directory());
    let mailbox = |number: u64| cluster.mount(1).join(format!("user{number}"));
    let add = |number, message: u64| {
        let mail = noise(number << 32 | message, MESSAGE);
        fs::write(mailbox(number).join(format!("{message}.mail")), mail).unwrap();
    };
    for number in 0..MAILBOXES {
        fs::create_dir(mailbox(number)).unwrap();
        fs::write(mailbox(number).join("mbox"), noise(number, 10 * MESSAGE)).unwrap();
    }
    (0..10).for_each(|message| (0..MAILBOXES).for_each(|number| add(number, message)));
    repo.run(&mailbox(0));

    // Another copy takes the next one, and its extents need not be cut as the first copy's are.
    cluster.move_volume(&mailbox(0), 2).unwrap();
    for number in (0..MAILBOXES).step_by(100) {
        add(number, 10);
        deliver(&mailbox(number).join("mbox"), &noise(!number, MESSAGE)).unwrap();
        fs::rename(mailbox(number).join("0.mail"), mailbox(number).join("0.mail:2,S")).unwrap();
    }
    let uploaded = number(&repo.run(&mailbox(0))["uploaded_bytes"]);
    assert!((8 * MESSAGE..10 * MESSAGE).contains(&(uploaded as usize)), "{uploaded}");
    assert_eq!(repo.run(&mailbox(0))["uploaded_bytes"], 0);

    let report = repo.ok(&[&"restore", &"/user100", &"--into", &repo.path("one")]);
    assert_same(&describe(&repo.path("one")), &describe(&mailbox(100)));
    assert!(number(&report["downloaded_bytes"]) < 2 * number(&report["bytes"]), "{report}");
}

#[test]
fn one_command_restores_all_volumes_into_a_new_cluster() {
    let (old, repo) = (healthy(builder()), Repo::in_directory());
    let path = |name| old.mount(1).join(name);
    fs::create_dir(path("mail")).unwrap();
    fs::set_permissions(path("mail"), Permissions::from_mode(0o751)).unwrap();
    for volume in ["mail/a", "mail/a/inner", "mail/b", "gone"] {
        old.emberfs(&[&"volume", &"create", &path(volume)]).unwrap();
        fs::write(path(volume).join("inbox"), volume).unwrap();
    }
    fs::write(path("mail/notes"), "in the root volume").unwrap();
    repo.ok(&[&"run", &path("gone"), &path("mail/a")]);
    fs::remove_file(path("gone/inbox")).unwrap();
    old.emberfs(&[&"volume", &"remove", &"--skip-backup", &path("gone")]).unwrap();
    repo.run(&path(""));
    let into = repo.path("partial");
    repo.fails(&[&"restore", &"/", &"--into", &into], "has no backup");
    repo.fails(&[&"restore", &"/mail/b/inbox", &"--into", &into], "has no backup");
    assert!(!into.exists());
    let restored = repo.restore("/", &[&"--allow-missing-volumes"]).into_keys();
    // The inbox of the removed volume may have been moved to `mail/a`, after that was backed up.
    let (aside, rest): (Vec<_>, Vec<_>) =
        restored.partition(|it| it.to_string_lossy().starts_with("EMBERFS-MAYBE-MOVED-"));
    assert!(rest.len() == 8 && aside.len() == 3 && aside[2].ends_with("inbox"), "{aside:?}");

    assert_eq!(repo.ok(&[&"run", &"--recursive", &path("")]).as_array().unwrap().len(), 4);
    let mut expected = describe(&path("mail"));
    drop(old);
    let new = healthy(builder());
    repo.ok(&[&"restore", &"/", &"--into", &new.mount(2)]);
    let mut restored = describe(&new.mount(3).join("mail"));
    // A directory above a volume shows the time at which that was made.
    for above in ["", "a"].map(Path::new) {
        let mode = |tree: &mut crate::tree::Tree| tree.remove(above).unwrap()[..5].to_owned();
        assert_eq!(mode(&mut restored), mode(&mut expected));
    }
    assert_same(&restored, &expected);
    assert_eq!(fs::read_dir(new.mount(1).join("gone")).unwrap().count(), 0);
    let volumes = new.emberfs(&[&"volume", &"list", &new.mount(1)]).unwrap();
    assert!(volumes.lines().count() == 5 && volumes.contains("/mail/a/inner"), "{volumes}");

    // The new cluster's inode numbers and positions mean other things than the old one's did.
    fs::write(new.mount(1).join("mail/b/inbox"), "mail/B").unwrap();
    repo.ok(&[&"run", &"--recursive", &"--take-over", &new.mount(1)]);
    assert_same(&repo.restore("/mail/b", &[]), &describe(&new.mount(1).join("mail/b")));
}

#[test]
fn the_directories_above_volumes_are_restored_with_their_attributes_or_the_restore_fails() {
    let (old, repo) = (healthy(builder()), Repo::in_directory());
    let mount = old.mount(1);
    fs::create_dir(mount.join("mail")).unwrap();
    for dir in [mount.clone(), mount.join("mail")] {
        rustix::fs::setxattr(&dir, "user.site", b"north", rustix::fs::XattrFlags::empty()).unwrap();
    }
    old.emberfs(&[&"volume", &"create", &mount.join("mail/a")]).unwrap();
    old.emberfs(&[&"volume", &"set-top", &mount, &"--mode=750", &"--gid=9"]).unwrap();
    repo.ok(&[&"run", &"--recursive", &mount]);
    drop(old);

    let new = healthy(builder());
    let mount = new.mount(1);
    repo.ok(&[&"restore", &"/", &"--into", &mount]);
    let restored = describe(&mount);
    assert!(restored[Path::new("")].starts_with("40750 0:9 "), "{restored:?}");
    for dir in ["", "mail"] {
        assert!(restored[Path::new(dir)].contains("user.site"), "{restored:?}");
    }
    repo.ok(&[&"restore", &"/", &"--into", &mount, &"--overwrite"]);
    new.emberfs(&[&"volume", &"set-top", &mount, &"--mode=755"]).unwrap();
    repo.fails(&[&"restore", &"/", &"--into", &mount, &"--overwrite"], "group 9, mode 750");
}
