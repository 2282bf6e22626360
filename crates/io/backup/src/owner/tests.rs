//! A repository that the cluster `mail` backs up into, and a second cluster.

use std::fs;

use emberfs_types::{InodeId, Timestamp, VolumeId};

use super::*;
use crate::Erasure;
use crate::test_site::Site;

fn site_with_a_backup() -> Site {
    let mut site = Site::new();
    site.deliver("first", InodeId(10), b"mail");
    site.back_up();
    site
}

fn is_refused<T>(outcome: &Result<T>) -> bool {
    matches!(outcome, Err(Error::OtherOwner))
}

#[test]
fn the_former_owner_can_neither_back_up_nor_erase() {
    let site = site_with_a_backup();
    assert!(is_refused(&site.repository.claim_for("drill")));
    site.repository.take_over("drill").unwrap();
    assert!(is_refused(&site.back_up_with(|options| options.same_history_only = false)));
    let (time, volume) = (Timestamp::default(), VolumeId::ROOT);
    let erasure = Erasure { path: b"/first", time, cluster: "mail", volume, top: "/" };
    assert!(is_refused(&site.repository.record_erasure(erasure)));
    site.repository.take_over("mail").unwrap();
    site.back_up();
}

#[test]
fn without_a_sound_record_the_newest_backup_shows_the_owner() {
    let faults: [fn(&mut Site); 4] = [
        |site| fs::remove_file(site.dir.path().join(OWNER)).unwrap(),
        |site| fs::write(site.dir.path().join(OWNER), "").unwrap(),
        |site| fs::write(site.dir.path().join(OWNER), "0".repeat(48)).unwrap(),
        |site| site.repository.storage.faulty.push(OWNER.into()),
    ];
    for fault in faults {
        let mut site = site_with_a_backup();
        fault(&mut site);
        assert!(is_refused(&site.repository.claim_for("drill")));
        site.back_up();
        assert_eq!(fs::read(site.dir.path().join(OWNER)).unwrap(), site.repository.record("mail"));
    }
}

#[test]
fn a_backup_that_is_running_during_a_takeover_is_not_stored() {
    let site = site_with_a_backup();
    let taker = site.reopen();
    let take_over = move |_| taker.take_over("drill").is_ok();
    let take_over = &*Box::leak(Box::new(take_over));
    assert!(is_refused(&site.back_up_with(|options| options.has_every_mount_point = take_over)));
    assert_eq!(site.repository.list(b"/").unwrap().len(), 1);
}
