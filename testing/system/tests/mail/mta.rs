//! Exim and OpenSMTPD while the primary is killed.

use emberfs_harness::wait_for;
use emberfs_mail::{Format, Message, Mta, MtaKind, Sender, Site, Way};

use super::{cluster, inbox};

fn send(mta: &Mta, numbers: std::ops::Range<u64>) {
    let mut sender = Sender::smtp(mta.smtp()).unwrap();
    numbers.for_each(|number| sender.deliver("ada", Message(number)).unwrap());
}

#[track_caller]
fn await_counts(mta: &Mta, counts: [usize; 2]) {
    wait_for("the deliveries", || (mta.delivered_and_deferred() == counts).then_some(()))
        .unwrap_or_else(|_| panic!("not {counts:?}: {}", mta.log()));
}

fn check(kind: MtaKind) {
    let mut site = Site::on(cluster().start().unwrap()).unwrap();
    site.start_dovecots(Format::Maildir, [Way::Mount; 3], false).unwrap();
    let [first, second] = [1, 2].map(|node| site.mta(kind, node).unwrap());
    // Two deliveries that both make the Maildir can put each other off, on any file system.
    send(&second, 0..1);
    await_counts(&second, [1, 0]);
    send(&first, 1..11);
    await_counts(&first, [10, 0]);

    site.cluster.kill(1).unwrap();
    send(&first, 99..100);
    site.cluster.wait_for_takeover(2, 1).unwrap();
    send(&second, 11..21);
    await_counts(&second, [11, 0]);
    // The dead node's message stays in its queue, and is not bounced.
    await_counts(&first, [10, 1]);

    let mut found = inbox(&site, 2, "ada");
    found.sort();
    assert_eq!(found, (0..21).map(Message).collect::<Vec<_>>());
}

#[test]
fn exim_loses_and_bounces_no_mail_when_the_primary_is_killed() {
    check(MtaKind::Exim);
}

#[test]
fn opensmtpd_loses_and_bounces_no_mail_when_the_primary_is_killed() {
    check(MtaKind::OpenSmtpd);
}
