//! Backups to a real S3 server, while Dovecot delivers and machines fail.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{env, fs, thread};

use emberfs_harness::{S3Server, Signal, deliver, wait_for};
use emberfs_mail::{Format, Imap, Message, Sender, Site, Way};

use crate::{Repo, SmallDisk, builder, busy_node, expect_failure, healthy, noise, text};

const USERS: [&str; 4] = ["ada", "grace", "edsger", "barbara"];
const WAYS: [Way; 3] = [Way::Library, Way::Mount, Way::Library];
/// At the configured rate, a backup takes 8 s to read this much.
const BALLAST: usize = 32 << 20;
const SLOW_BACKUPS: &str = "interval_s = 0\nrate_mb = 4";

#[derive(Default)]
struct Load {
    sent: AtomicU64,
    accepted: Mutex<BTreeSet<Message>>,
    is_over: AtomicBool,
}

impl Load {
    fn send(&self, site: &Site, node: u32) {
        while !self.is_over.load(Relaxed) {
            let message = Message(self.sent.fetch_add(1, Relaxed));
            let user = USERS[message.0 as usize % USERS.len()];
            match Sender::lmtp(site.dovecot(node).lmtp).and_then(|mut it| it.deliver(user, message))
            {
                Ok(()) => _ = self.accepted.lock().unwrap().insert(message),
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
            thread::sleep(Duration::from_millis(5));
        }
    }

    /// Waits for more mail, and returns all that has been accepted.
    fn wait_for_more(&self) -> BTreeSet<Message> {
        let accepted = || self.accepted.lock().unwrap().clone();
        let before = accepted().len();
        wait_for("mail", || Some(accepted()).filter(|it| it.len() >= before + 100)).unwrap()
    }
}

struct StopOnDrop<'a>(&'a Load);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

/// Backs up the mail, and kills the node that `victim` picks while that is under way. Returns the
/// mail that was accepted before the backup began, and the backup.
fn back_up_through_a_crash(
    site: &Site,
    repo: &Repo,
    load: &Load,
    victim: impl Fn(u32, u32) -> u32,
) -> (BTreeSet<Message>, serde_json::Value) {
    let (cluster, homes) = (&site.cluster, site.homes(3));
    fs::write(homes.join("ballast"), noise(load.sent.load(Relaxed), BALLAST)).unwrap();
    let accepted = load.wait_for_more();
    let mut command = repo.command(&[&"run", &homes, &"--json"]);
    let mut run = command.stdout(Stdio::piped()).spawn().unwrap();
    let taker = wait_for("the backup to begin", || busy_node(cluster)).unwrap();
    let primary = cluster.locate(&homes).unwrap().primary.0;
    assert_ne!(taker, primary);
    thread::sleep(Duration::from_secs(3));
    let victim = victim(primary, taker);
    assert!(run.try_wait().unwrap().is_none(), "the backup has ended before the crash");
    cluster.kill(victim).unwrap();
    let output = run.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", cluster.logs());
    cluster.start(victim).unwrap();
    cluster.wait_until_healthy().unwrap();
    (accepted, serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()[0].clone())
}

#[test]
fn mail_accepted_before_a_backup_survives_crashes_and_the_loss_of_the_cluster() {
    let server = S3Server::start(&env::temp_dir()).unwrap();
    let (mut cluster, repo) = (healthy(builder()), Repo::in_s3(&server));
    repo.configure(&mut cluster, SLOW_BACKUPS);
    let mut site = Site::on(cluster).unwrap();
    site.start_dovecots(Format::Maildir, WAYS, false).unwrap();
    let load = &Load::default();
    let backups = thread::scope(|scope| {
        let (_stop, site) = (StopOnDrop(load), &site);
        for node in [1, 2, 3] {
            scope.spawn(move || load.send(site, node));
        }
        let first = back_up_through_a_crash(site, &repo, load, |primary, _| primary);
        site.cluster.move_volume(&site.homes(3), 3).unwrap();
        [first, back_up_through_a_crash(site, &repo, load, |_, taker| taker)]
    });
    assert_eq!(backups[1].1["full"], false);
    drop(site);
    assert_eq!(repo.ok(&[&"verify"]).as_array().unwrap().len(), 2);

    for (accepted, backup) in backups {
        let mut site = Site::on(healthy(builder())).unwrap();
        let at = text(&backup["time"]);
        repo.ok(&[&"restore", &"/", &"--at", &at, &"--into", &site.cluster.mount(1)]);
        site.start_dovecots(Format::Maildir, WAYS, false).unwrap();
        let inbox = |user| Imap::open(site.dovecot(2).imap, user).unwrap().messages().unwrap();
        let found: BTreeSet<_> = USERS.into_iter().flat_map(inbox).collect();
        let missing: Vec<_> = accepted.difference(&found).collect();
        assert!(missing.is_empty(), "accepted before the backup of {at}, but missing: {missing:?}");
        println!(
            "found all {} messages, and {} more",
            accepted.len(),
            found.len() - accepted.len()
        );
    }
}

/// A first backup enters its volume in the catalog once it has opened the repository and taken its snapshot.
fn wait_for_snapshot(server: &S3Server) {
    wait_for("the backup's snapshot", || server.has("some/prefix/catalogs/volumes").then_some(()))
        .unwrap();
}

#[test]
fn a_frozen_object_store_holds_up_neither_fsync_nor_the_journal() {
    let server = S3Server::start(&env::temp_dir()).unwrap();
    let (mut cluster, repo) = (healthy(builder()), Repo::in_s3(&server));
    repo.configure(&mut cluster, SLOW_BACKUPS);
    let mount = cluster.mount(1);
    deliver(&mount.join("ballast"), &noise(0, BALLAST / 2)).unwrap();
    let mut run = repo.command(&[&"run", &mount]).stdout(Stdio::null()).spawn().unwrap();
    wait_for_snapshot(&server);
    thread::sleep(Duration::from_secs(2));
    server.signal(Signal::STOP).unwrap();

    // Three times the journal's size, so that it must be reused while the snapshot is held.
    for round in 0..96 {
        deliver(&mount.join("inbox"), &noise(round, 1 << 20)).unwrap();
    }
    fs::remove_file(mount.join("ballast")).unwrap();
    assert!(run.try_wait().unwrap().is_none());
    server.signal(Signal::CONT).unwrap();
    assert!(run.wait().unwrap().success());
    repo.ok(&[&"restore", &"/ballast", &"--into", &repo.path("into")]);
    assert!(fs::read(repo.path("into/ballast")).unwrap() == noise(0, BALLAST / 2));
}

#[test]
fn a_backup_that_waits_for_the_store_gives_way_before_deleted_files_fill_the_disk() {
    let server = S3Server::start(&env::temp_dir()).unwrap();
    let disk = SmallDisk::new(c"size=1g");
    let (mut cluster, repo) = (healthy(builder().under(disk.0.path())), Repo::in_s3(&server));
    repo.configure(&mut cluster, SLOW_BACKUPS);
    let inboxes: Vec<_> = (0..14).map(|it| cluster.mount(1).join(it.to_string())).collect();
    let mail = noise(1, 8 << 20);
    for inbox in &inboxes {
        deliver(inbox, &mail).unwrap();
    }
    let mut command = repo.command(&[&"run", &inboxes[0]]);
    let run = thread::spawn(move || expect_failure(&mut command, "disk is filling up"));
    wait_for_snapshot(&server);
    thread::sleep(Duration::from_secs(2));
    server.signal(Signal::STOP).unwrap();

    // The snapshot keeps the first round, which is over half of the space that is available.
    for inbox in inboxes.iter().cycle().take(128) {
        fs::remove_file(inbox).unwrap();
        deliver(inbox, &mail).unwrap();
        thread::sleep(Duration::from_millis(100));
    }
    run.join().unwrap();
}
