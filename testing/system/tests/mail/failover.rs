//! `make demo`, with each fault and format. Between them, each format is lost with each way in.

use emberfs_mail::Format::{self, Maildir, Mdbox};
use emberfs_mail::Way::{self, Library, Mount};
use emberfs_mail::failover::{self, Fault};

/// For each node, in each phase.
const MESSAGES: usize = 15;

fn check(fault: Fault, format: Format, ways: [Way; 3]) {
    let site = super::site(format, ways);
    let report = failover::run(&site, fault, MESSAGES, |_| {}).unwrap();
    println!("{report:?}");
    assert_eq!(report.found, report.accepted);
    for (node, way) in (1..).zip(ways) {
        site.check_way(node, way, MESSAGES).unwrap();
    }
}

#[test]
fn no_mail_in_an_mdbox_is_lost_when_the_primary_is_killed() {
    check(Fault::Kill, Mdbox, [Library, Library, Mount]);
}

#[test]
fn no_mail_in_a_maildir_is_lost_when_the_primary_is_killed() {
    check(Fault::Kill, Maildir, [Mount, Mount, Library]);
}

#[test]
fn no_mail_in_a_maildir_is_lost_when_the_primary_is_paused() {
    check(Fault::Pause, Maildir, [Library, Library, Mount]);
}

#[test]
fn no_mail_in_an_mdbox_is_lost_when_the_primary_is_cut_off() {
    check(Fault::Partition, Mdbox, [Mount, Mount, Library]);
}

#[test]
fn no_mail_in_an_mdbox_is_lost_when_the_primary_is_paused() {
    check(Fault::Pause, Mdbox, [Library, Mount, Library]);
}

#[test]
fn no_mail_in_a_maildir_is_lost_when_the_primary_is_cut_off() {
    check(Fault::Partition, Maildir, [Library, Mount, Library]);
}
