//! Debian's Dovecot and Postfix on real nodes, configured by the files in `examples/`.

mod cyrus;
mod failover;
mod mta;
mod routing;
mod steady;

use std::time::{Duration, Instant};

use emberfs_harness::{Builder, Cluster, wait_for};
use emberfs_mail::{Dovecot, Format, Imap, Message, Sender, Site, Way};
use emberfs_system::EMBERFS;

fn cluster() -> Builder {
    let trusts_clock = env!("CARGO_CRATE_NAME") != "untrusted_clock";
    let clock = format!("--clock-runs-through-pauses={trusts_clock}");
    Cluster::builder(*EMBERFS).options(["--journal-mb=16", "--cache-mb=16", &clock])
}

fn site(format: Format, ways: [Way; 3]) -> Site {
    let mut site = Site::on(cluster().start().unwrap()).unwrap();
    site.start_dovecots(format, ways, false).unwrap();
    site
}

fn deliver(site: &Site, node: u32, user: &str, message: Message) {
    Sender::lmtp(site.dovecot(node).lmtp).unwrap().deliver(user, message).unwrap();
}

fn inbox(site: &Site, node: u32, user: &str) -> Vec<Message> {
    Imap::open(site.dovecot(node).imap, user).unwrap().messages().unwrap()
}

#[track_caller]
fn assert_no_warnings(site: &Site) {
    assert_eq!(site.logged(Dovecot::warnings), [""; 0]);
}

/// Each node delivers in turn, to clients that idle on all three.
fn check_idle(format: Format, ways: [Way; 3]) {
    /// A client that is not told waits 30 s for Dovecot to look.
    const UNTOLD: Duration = Duration::from_secs(15);
    let site = site(format, ways);
    let mut clients = [1, 2, 3].map(|node| Imap::open(site.dovecot(node).imap, "ada").unwrap());
    for client in &mut clients {
        client.idle().unwrap();
    }
    for node in 1..=3 {
        deliver(&site, node, "ada", Message(node.into()));
        let delivered = Instant::now();
        for client in &mut clients {
            client.wait_for_count(node as usize).unwrap();
        }
        println!("{format}: all heard from node {node} in {:?}", delivered.elapsed());
        assert!(delivered.elapsed() < UNTOLD);
    }
    for (node, way) in (1..).zip(ways) {
        assert_eq!(inbox(&site, node, "ada"), [1, 2, 3].map(Message));
        site.check_way(node, way, 1).unwrap();
    }
    assert_no_warnings(&site);
}

#[test]
fn a_client_in_idle_hears_of_mail_in_a_maildir_whoever_delivered_it() {
    check_idle(Format::Maildir, [Way::Library, Way::Mount, Way::Library]);
}

#[test]
fn a_client_in_idle_hears_of_mail_in_an_mdbox_whoever_delivered_it() {
    check_idle(Format::Mdbox, [Way::Mount, Way::Library, Way::Mount]);
}

/// Mail comes for hibernated clients, also after a takeover and a reload.
fn check_hibernation(format: Format) {
    let mut site = Site::on(cluster().start().unwrap()).unwrap();
    // On any file system, Dovecot 2.3 misses mail that comes in the half second before it hibernates. So the time
    // must outlast a delivery, whose first step may wake the session.
    site.settings = "imap_hibernate_timeout = 5s";
    site.start_dovecots(format, [Way::Library, Way::Library, Way::Mount], false).unwrap();
    let mut clients = [2, 3].map(|node| Imap::open(site.dovecot(node).imap, "ada").unwrap());
    for client in &mut clients {
        client.idle().unwrap();
    }
    let mut check = |node, count: usize| {
        let is_hibernated = |node| site.dovecot(node).hibernates().unwrap();
        wait_for("hibernation", || (is_hibernated(2) && is_hibernated(3)).then_some(())).unwrap();
        deliver(&site, node, "ada", Message(count as u64));
        for client in &mut clients {
            client.wait_for_count(count).unwrap();
        }
    };
    check(1, 1);
    check(2, 2);
    site.cluster.kill(1).unwrap();
    site.cluster.wait_for_takeover(2, 1).unwrap();
    site.cluster.start(1).and_then(|()| site.cluster.wait_until_healthy()).unwrap();
    check(3, 3);
    for node in [2, 3] {
        site.cluster.reload(node).and_then(|()| site.cluster.wait_until_healthy()).unwrap();
    }
    check(2, 4);
}

#[test]
fn a_hibernated_client_hears_of_mail_in_a_maildir() {
    check_hibernation(Format::Maildir);
}

#[test]
fn a_hibernated_client_hears_of_mail_in_an_mdbox() {
    check_hibernation(Format::Mdbox);
}

/// Dovecot inherits the setting, so a pair of tests is run again in a process that has it.
fn repeat_with(descriptors: &str, pair: &str) {
    let mut tests = std::process::Command::new(std::env::current_exe().unwrap());
    tests.arg(pair).env("EMBERFS_DESCRIPTORS", descriptors);
    let printed = String::from_utf8(tests.output().unwrap().stdout).unwrap();
    assert!(printed.contains("test result: ok. 2 passed"), "{descriptors}: {printed}");
}

#[test]
fn dovecot_also_works_with_real_and_with_mixed_descriptors() {
    for descriptors in ["real", "mixed"] {
        repeat_with(descriptors, "a_client_in_idle_hears");
    }
}

#[test]
fn hibernation_also_works_with_real_descriptors() {
    repeat_with("real", "a_hibernated_client_hears");
}

#[test]
fn what_postfix_has_delivered_with_dirsync_outlives_its_node() {
    const EACH: usize = 20;
    let mut site = Site::on(cluster().options(["--dirsync"]).start().unwrap()).unwrap();
    site.start_dovecots(Format::Maildir, [Way::Mount; 3], false).unwrap();
    let messages: Vec<_> = (0..2 * EACH as u64).map(Message).collect();
    for (way, messages) in [Way::Mount, Way::Library].into_iter().zip(messages.chunks(EACH)) {
        let postfix = site.postfix(1, way).unwrap();
        let mut sender = Sender::smtp(postfix.smtp()).unwrap();
        for &message in messages {
            sender.deliver("ada", message).unwrap();
        }
        let is_done = || (postfix.delivered() == EACH).then_some(());
        wait_for("Postfix", is_done).unwrap_or_else(|_| panic!("{}", postfix.log()));
        let served = site.cluster.served_by_library(1).unwrap();
        assert_eq!(served >= 5 * EACH as u64, way == Way::Library, "{served} calls were served");
    }
    site.cluster.kill(1).unwrap();
    site.cluster.wait_for_takeover(2, 1).unwrap();
    wait_for("the mail", || std::fs::metadata(site.homes(2)).ok()).unwrap();
    let mut found = inbox(&site, 2, "ada");
    found.sort();
    assert_eq!(found, messages);
    assert_no_warnings(&site);
}

#[test]
fn the_benchmark_reports_both_formats_and_both_ways_beside_the_local_disk() {
    let brief = ["bench", "dovecot", "--clients=2", "--seconds=1", "--mailboxes=8", "--rounds=1"];
    let output = std::process::Command::new(*EMBERFS).args(brief).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(String::from_utf8_lossy(&output.stdout).lines().count(), 2 + 2 * 3);
}

#[test]
fn a_users_quota_counts_what_every_server_has_delivered() {
    let mut site = Site::on(cluster().start().unwrap()).unwrap();
    site.settings = concat!(
        include_str!("../../../../examples/dovecot/quota.conf"),
        "plugin {\n  quota_rule = *:messages=3\n}"
    );
    site.start_dovecots(Format::Maildir, [Way::Library, Way::Mount, Way::Library], false).unwrap();
    (1..=3).for_each(|node| deliver(&site, node, "ada", Message(node.into())));
    let refusal = Sender::lmtp(site.dovecot(1).lmtp).unwrap().deliver("ada", Message(4));
    assert!(format!("{refusal:?}").contains("452 4.2.2"), "{refusal:?}");
    deliver(&site, 1, "bob", Message(5));
    assert_eq!(inbox(&site, 2, "ada").len(), 3);
}
