//! The example that sends each user to the node that leads their mail.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use emberfs_admin::Config;
use emberfs_harness::{Signal, wait_for};
use emberfs_mail::{Dovecot, Format, Imap, Message, Site, Way};
use emberfs_system::EMBERFS;

use super::{cluster, deliver, inbox};

#[test]
fn users_are_served_at_their_primary_and_follow_it_when_it_moves() {
    let path = format!("{}:/usr/bin:/bin", Path::new(*EMBERFS).parent().unwrap().display());
    let mut site = Site::on(cluster().env("PATH", path).start().unwrap()).unwrap();
    site.cluster.stop(Signal::TERM).unwrap();
    let file = site.cluster.node_dir(1).join("config.toml");
    let mut config: Config = toml::from_str(&fs::read_to_string(&file).unwrap()).unwrap();
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/dovecot/on-move");
    let dovecot = site.dovecot_dir(1).join("dovecot.conf");
    config.on_move = vec![script.into(), dovecot.display().to_string()];
    fs::write(&file, config.to_toml()).unwrap();
    site.cluster.run().unwrap();
    site.cluster.wait_until_healthy().unwrap();
    site.start_dovecots(Format::Mdbox, [Way::Library; 3], true).unwrap();
    let (cluster, elsewhere) = (&site.cluster, site.homes(1).join("bob"));
    cluster.emberfs(&[&"volume", &"create", &elsewhere, &"--primary=1"]).unwrap();
    fs::set_permissions(&elsewhere, PermissionsExt::from_mode(0o777)).unwrap();
    (1..=3).for_each(|node| cluster.move_volume(&site.homes(node), 1).unwrap());

    let count = |what: &str| [1, 2, 3].map(|node| site.dovecot(node).log().matches(what).count());
    let wait_for_log = |what, counts| {
        let found = wait_for(what, || (count(what) == counts).then_some(()));
        found.unwrap_or_else(|_| panic!("{:#?}", site.logged(|it| vec![it.log()])));
    };
    (1..=3).for_each(|node| deliver(&site, node, "ada", Message(node.into())));
    wait_for_log("saved mail to INBOX", [3, 0, 0]);
    let [mut ada, mut bob] = ["ada", "bob"].map(|it| Imap::open(site.dovecot(3).imap, it).unwrap());
    assert_eq!(ada.messages().unwrap().len(), 3);

    (1..=3).for_each(|node| cluster.move_volume(&site.homes(node), 2).unwrap());
    wait_for("her session to be ended", || ada.messages().err()).unwrap();
    bob.messages().expect("his volume has stayed");
    // Deliveries go by an answer for up to a second.
    std::thread::sleep(std::time::Duration::from_secs(1));
    (1..=3).for_each(|node| deliver(&site, node, "ada", Message(u64::from(node) + 3)));
    wait_for_log("saved mail to INBOX", [3, 3, 0]);
    assert_eq!(inbox(&site, 1, "ada"), [1, 2, 3, 4, 5, 6].map(Message));
    let warnings = site.logged(Dovecot::warnings);
    assert!(warnings.iter().all(|it| it.contains("Killed with signal 15")), "{warnings:#?}");
}

#[test]
fn no_delivery_bounces_between_servers_that_remember_different_primaries() {
    let mut site = Site::on(cluster().start().unwrap()).unwrap();
    site.start_dovecots(Format::Maildir, [Way::Library; 3], true).unwrap();
    let mut sent = Vec::new();
    for round in 0..12 {
        // The new primary's server remembers the old primary, whose server asks again after the move.
        let to = (round + 1) % 2 + 1;
        for is_after in [false, true] {
            if is_after {
                (1..=3).for_each(|node| site.cluster.move_volume(&site.homes(node), to).unwrap());
                let mut doveadm = std::process::Command::new("doveadm");
                doveadm.arg("-c").arg(site.dovecot_dir(3 - to).join("dovecot.conf"));
                assert!(doveadm.args(["auth", "lookup", "bob"]).output().unwrap().status.success());
            }
            sent.push(Message(sent.len() as u64));
            deliver(&site, to, "ada", sent[sent.len() - 1]);
        }
    }
    assert_eq!(inbox(&site, 3, "ada"), sent);
}
