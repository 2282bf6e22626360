//! The runbook's daily jobs, by its commands as they are printed. `erase.rs` has the erasure.

use std::fs;
use std::path::Path;
use std::process::Command;

use emberfs_harness::{Cluster, wait_for};
use emberfs_mail::{Format, Imap, Message, Site, Way};
use emberfs_system::EMBERFS;

use crate::mounting::Mounted;
use crate::trash::shell;
use crate::tree::describe;
use crate::{Repo, builder, expect_failure, healthy};

/// A section's commands, with this test's paths in place of the runbook's.
fn commands<const N: usize>(heading: &str, paths: &[(&str, &Path)]) -> [String; N] {
    let page = include_str!("../../../../docs/runbook.md");
    let section = page.split("\n## ").find(|it| it.starts_with(heading)).unwrap();
    let adapt = |line: &str| {
        let line = match line.trim().split_once(' ').unwrap() {
            ("emberfs", rest) => format!("'{}' {rest}", Path::new(*EMBERFS).display()),
            ("doveadm", rest) => format!("doveadm -c $PWD/dovecot.conf {rest}"),
            _ => line.trim().into(),
        };
        paths.iter().fold(line, |line, (from, to)| line.replace(from, to.to_str().unwrap()))
    };
    let lines: Vec<_> = section.lines().filter(|it| it.starts_with("    ")).map(adapt).collect();
    lines.try_into().unwrap()
}

fn fails(dir: &Path, line: &str, phrase: &str) {
    let line = format!("{line} >&2");
    expect_failure(Command::new("sh").args(["-c", &line]).current_dir(dir), phrase);
}

fn cluster_with_mail() -> Cluster {
    let cluster = healthy(builder());
    let volume = cluster.mount(1).join("mail/03");
    fs::create_dir_all(&volume).unwrap();
    cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
    shell(&volume, "mkdir -p ada/Maildir/cur; head -c 950K /dev/urandom >ada/Maildir/cur/1");
    cluster
}

#[test]
fn dovecot_shows_expunged_mail_and_each_deleted_folder_again() {
    let (mut cluster, repo) = (healthy(builder()), Repo::in_directory());
    repo.configure(&mut cluster, "interval_s = 0");
    let mut site = Site::on(cluster).unwrap();
    site.start_dovecots(Format::Maildir, [Way::Library; 3], false).unwrap();
    let (homes, dir, aside) = (site.homes(1), site.dovecot_dir(1), site.homes(1).join("aside"));
    let inside = Path::new("/").join(homes.strip_prefix(site.cluster.mount(1)).unwrap());
    let (history, view) = (dir.join("history"), dir.join("view"));
    let paths = [
        ("/mnt/emberfs/mail/03", &*homes),
        ("/mail/03", &inside),
        ("/var/tmp/ada-view", &view),
        ("/var/tmp/ada", &aside),
        ("/mnt/history", &history),
    ];
    let [undelete, resync, unflag, list, restore, import, mount, overlay, import_mounted] =
        commands("A user has lost mail", &paths);
    site.cluster.emberfs(&[&"volume", &"set", &homes, &"--keep-deleted=1d"]).unwrap();
    let mut imap = Imap::open(site.dovecot(1).imap, "ada").unwrap();
    imap.append(std::array::from_fn::<_, 7, _>(|it| Message(it as u64))).unwrap();
    let filing = ["NOOP", "CREATE A", "CREATE B", "UID MOVE 1 A", "UID MOVE 2:3 B"];
    let mistakes = ["DELETE A", "DELETE B", r"UID STORE 4:6 +FLAGS (\Deleted)", "EXPUNGE"];
    for command in filing {
        imap.command(command).unwrap();
    }
    repo.run(&homes);
    for command in mistakes {
        imap.command(command).unwrap();
    }

    let count = |query: &str| {
        shell(&dir, &format!("doveadm -c $PWD/dovecot.conf search -u ada {query}")).lines().count()
    };
    // A repetition must bring nothing back twice.
    shell(&dir, &format!("{undelete}; {undelete} || true; {resync}; {unflag}"));
    let sizes = "for folder in ada/Maildir/.Undeleted-*; do find $folder/cur $folder/new -type f | wc -l; done | sort";
    assert_eq!(shell(&homes, sizes), "1\n2\n");
    // Filing the first three messages removed them from the inbox, so they return there too.
    assert_eq!(["mailbox 'Undeleted-*'", "mailbox INBOX", "deleted"].map(count), [3, 7, 0]);

    // A server has only one node, whose configuration the commands find by themselves.
    let on_node = |line| shell(&site.cluster.node_dir(1), &format!("{line} --config config.toml"));
    assert!(on_node(list).contains(inside.to_str().unwrap()));
    on_node(restore.replace("2027-01-31 14:00", "0s ago"));
    shell(&dir, &import);
    assert_eq!(["mailbox Restored.A", "mailbox Restored.B"].map(count), [1, 2]);

    let mount = format!("exec {} --config config.toml", mount.trim_end_matches('&'));
    let _mounted = Mounted::by(
        Command::new("sh").args(["-c", &mount]).current_dir(site.cluster.node_dir(1)),
        &history,
    );
    let import = format!("({overlay}) && {import_mounted}");
    let imported =
        Command::new("unshare").args(["-m", "sh", "-c", &import]).current_dir(&dir).status();
    assert!(imported.unwrap().success());
    assert_eq!(
        ["mailbox Earlier.A", "mailbox Earlier.B", "mailbox Earlier.INBOX"].map(count),
        [1, 2, 4]
    );
}

#[test]
fn a_filling_quota_is_shown_and_its_largest_home_is_found() {
    let cluster = cluster_with_mail();
    let (mount, volume) = (cluster.mount(2), cluster.mount(2).join("mail/03"));
    let [homes, folders, raise] = commands("Finding what takes", &[("/mnt/emberfs", &mount)]);
    let set = |other: &Path, quota: &str| {
        cluster.emberfs(&[&"volume", &"set", &volume, &other, &"--quota-bytes", &quota])
    };
    let wait_until_shown = |is_shown: bool| {
        let status = || cluster.emberfs(&[&"status", &"--cluster", &mount]).ok();
        let is_right = |said: &String| said.contains("volume /mail/03 (92% used)") == is_shown;
        wait_for("the quota's line", || status().filter(is_right)).unwrap();
    };
    assert_eq!(set(&mount, "1M").unwrap().matches("quota 1.0 MiB").count(), 2);
    set(&volume.join("ada"), "off").unwrap_err();
    wait_until_shown(true);
    wait_for("the index", || shell(&mount, &folders).contains("ada/Maildir/cur\n").then_some(()))
        .unwrap();
    assert!(shell(&mount, &homes).contains("03/ada\n"));
    assert!(shell(&mount, &raise).contains("quota 1.5 TiB"));
    wait_until_shown(false);
    assert!(!set(&mount, "off").unwrap().contains("(quota"));
}

#[test]
fn a_lost_cluster_is_restored_by_a_second_attempt_that_keeps_the_first_ones_files() {
    let (old, repo) = (cluster_with_mail(), Repo::in_directory());
    shell(&old.mount(1), "head -c 2M /dev/urandom >outer");
    repo.ok(&[&"run", &"--recursive", &old.mount(1)]);
    let expected = describe(&old.mount(1).join("mail/03"));
    drop(old);

    let new = healthy(builder());
    let (mount, key) = (new.mount(1), repo.path("key"));
    let paths = [
        ("/mnt/emberfs", &*mount),
        ("s3://bucket/prefix", repo.url.as_ref()),
        ("backup.key", &key),
    ];
    let [restore, _skip_uids] = commands("The whole cluster is lost", &paths);
    let has_the_mail = |it: &Path| (900_000..1 << 20).contains(&it.metadata().unwrap().len());
    let pack = repo.objects("data").into_iter().find(|it| has_the_mail(it)).unwrap();
    fs::rename(&pack, repo.path("away")).unwrap();
    fails(&repo.path(""), &restore, "was NOT restored");
    fs::rename(repo.path("away"), &pack).unwrap();
    fails(&repo.path(""), &restore, "To resume it, give --overwrite");
    let report = shell(&repo.path(""), &format!("{restore} --overwrite --json"));
    let report: serde_json::Value = report.parse().unwrap();
    assert!(crate::number(&report["downloaded_bytes"]) < 2 << 20, "{report}");
    assert_eq!(describe(&new.mount(2).join("mail/03")), expected);
}

#[test]
fn a_setting_is_changed_once_the_doctor_accepts_it() {
    let cluster = healthy(builder());
    let (dir, [doctor, reload]) = (cluster.node_dir(2), commands("Changing a setting", &[]));
    let doctor = format!("{doctor} --config config.toml");
    let edit =
        |size| shell(&dir, &format!("sed -i '/^journal_mb/s/=.*/= \"{size}\"/' config.toml"));
    edit("lots");
    fails(&dir, &doctor, "journal_mb");
    edit("48 MB");
    shell(&dir, &doctor);
    assert_eq!(reload, "systemctl reload emberfs");
    cluster.reload(2).unwrap();
    cluster.wait_until_healthy().unwrap();
    let journal_dir = emberfs_admin::Config::load(&dir.join("config.toml")).unwrap().journal_dir();
    assert_eq!(journal_dir.join("journal").metadata().unwrap().len(), 48 << 20);
}
