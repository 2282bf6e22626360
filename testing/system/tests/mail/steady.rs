//! Once a mail process has introduced itself to its node, it makes no FUSE request.

use emberfs_harness::wait_for;
use emberfs_mail::{Format, Imap, Message, Sender, Site, Way};

use super::{assert_no_warnings, cluster, site};

const ROUNDS: u64 = 20;

/// Does `round` once, and then again and again without a FUSE request from `program`.
#[track_caller]
fn assert_steady(site: &Site, program: &str, mut round: impl FnMut(u64)) {
    let counts = || {
        let counts = &site.cluster.status(1).unwrap()["library"]["programs"][program];
        let count = |name: &str| counts[name].as_u64().unwrap();
        (count("served") + count("in_process"), count("kernel_requests"))
    };
    round(0);
    let before = counts();
    (1..=ROUNDS).for_each(round);
    let after = counts();
    assert!(after.0 >= before.0 + ROUNDS, "the library served nothing for {program}");
    assert_eq!(after.1, before.1, "{program} made FUSE requests");
}

fn check_dovecot(format: Format) {
    let site = site(format, [Way::Library; 3]);
    let mut sender = Sender::lmtp(site.dovecot(1).lmtp).unwrap();
    assert_steady(&site, "lmtp", |round| sender.deliver("ada", Message(round)).unwrap());
    let mut imap = Imap::open(site.dovecot(1).imap, "ada").unwrap();
    // Each new message makes the reader scan the mailbox before it fetches.
    assert_steady(&site, "imap", |round| {
        sender.deliver("ada", Message(ROUNDS + 1 + round)).unwrap();
        imap.command("CHECK").unwrap();
        assert_eq!(imap.messages().unwrap().len() as u64, ROUNDS + 2 + round);
    });
    assert_no_warnings(&site);
}

#[test]
fn dovecot_delivers_scans_and_fetches_from_a_maildir_without_fuse() {
    check_dovecot(Format::Maildir);
}

#[test]
fn dovecot_delivers_and_fetches_from_an_mdbox_without_fuse() {
    check_dovecot(Format::Mdbox);
}

#[test]
fn dovecot_makes_a_new_maildir_without_fuse() {
    let site = site(Format::Maildir, [Way::Library; 3]);
    let mut sender = Sender::lmtp(site.dovecot(1).lmtp).unwrap();
    assert_steady(&site, "lmtp", |round| {
        sender.deliver(&format!("new{round}"), Message(round)).unwrap();
    });
}

#[test]
fn postfix_delivers_without_fuse() {
    let site = Site::on(cluster().options(["--dirsync"]).start().unwrap()).unwrap();
    // An agent logs a delivery before it is free. A second one would then be started, and would introduce itself.
    let postfix = site.postfix_with(1, Way::Library, "default_process_limit = 1\n").unwrap();
    let mut sender = Sender::smtp(postfix.smtp()).unwrap();
    let mut deliver = |round: u64| {
        sender.deliver("ada", Message(round)).unwrap();
        let is_done = || (postfix.delivered() as u64 == round + 1).then_some(());
        wait_for("Postfix", is_done).unwrap_or_else(|_| panic!("{}", postfix.log()));
    };
    assert_steady(&site, "virtual", &mut deliver);
}
