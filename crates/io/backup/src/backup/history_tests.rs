//! The schedule's backups after an accepted loss.

use emberfs_types::{Change, InodeId};

use crate::Error;
use crate::test_site::Site;

const MAIL: InodeId = InodeId(10);

#[test]
fn the_schedule_waits_for_the_operator_while_the_last_backup_has_lost_mail() {
    let mut site = Site::new();
    site.deliver("ada", MAIL, b"old");
    site.back_up();
    for _ in 0..2 {
        let records = site.records;
        site.lose_every_copy();
        // No inode is left that is old enough to contradict the last backup.
        while site.records <= records {
            site.deliver("lock", MAIL, b"1");
            site.unlink("lock", Change::RemoveInode { inode: MAIL, size: 1 });
        }
        site.deliver("bob", MAIL.next(), b"new");
        assert!(matches!(site.back_up_with(|_| {}), Err(Error::OtherHistory)));
        site.back_up_with(|it| it.same_history_only = false).unwrap();
        assert!(site.back_up_with(|_| {}).is_ok());
    }
}

#[test]
fn the_schedule_goes_on_after_a_loss_of_nothing_that_the_last_backup_has() {
    let mut site = Site::new();
    site.deliver("ada", MAIL, b"old");
    site.accept_loss(site.back_up().position);
    site.deliver("bob", MAIL.next(), b"new");
    assert_eq!(site.back_up().bytes, 6);
}
