//! A running backup whose parent has withdrawn its manifest.

use super::*;
use crate::Retention;
use crate::test_site::Site;

#[test]
fn a_withdrawn_parent_keeps_its_objects_while_its_child_runs_and_fails_that_child() {
    let mut site = Site::new();
    site.deliver("ada", emberfs_types::InodeId(10), b"mail");
    let parent = site.back_up();
    let volume = &site.repository.volume(b"/");
    let lock = Lock::take(volume, Utc::now(), 0).unwrap();
    let child = Summary { id: lock.backup, is_full: false, ..parent.clone() };
    assert!(check_parent(volume, lock, &child).is_ok());

    volume.delete_receipt(parent.id).unwrap();
    volume.storage().delete(&volume.manifest_name(parent.id)).unwrap();
    let freed = || site.repository.prune_volume("/", Retention::default()).unwrap().freed_bytes;
    assert_eq!(freed(), 0);
    assert!(check_parent(volume, lock, &child).is_err());
    lock.release(volume).unwrap();
    assert_eq!(freed(), parent.uploaded_bytes);
}
