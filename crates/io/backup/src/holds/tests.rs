//! What holds keep, and what cannot undo them.

use std::cell::Cell;
use std::fs;

use emberfs_types::{Change, InodeId, Timestamp, Trash, TrashMark, TrashOp, Version};

use super::Holds;
use crate::test_site::Site;
use crate::{Error, Retention};

#[test]
fn prune_keeps_the_backups_that_have_a_held_path_and_all_if_it_cannot_tell() {
    let mut site = Site::new();
    site.deliver("bob", InodeId(10), b"mail");
    let before = site.back_up().id;
    site.deliver("ada", InodeId(11), b"mail");
    let held = [site.back_up().id, site.back_up().id];
    site.unlink("ada", Change::RemoveInode { inode: InodeId(11), size: 4 });
    let after = [site.back_up().id, site.back_up().id];
    site.repository.set_holds(&["/ada", "/ad"], true).unwrap();
    let prune = |site: &Site| site.repository.prune_volume("/", Retention::only_last(1));

    let path = site.dir.path().join("holds");
    let sound = fs::read(&path).unwrap();
    fs::write(&path, &sound[1..]).unwrap();
    assert!(prune(&site).is_err() && site.repository.set_holds(&["/bob"], true).is_err());
    fs::remove_file(&path).unwrap();
    assert!(prune(&site).is_err() && site.repository.set_holds(&["/bob"], true).is_err());
    fs::write(&path, sound).unwrap();
    site.repository.storage.faulty = vec![site.repository.volume(b"/").manifest_name(held[0])];
    assert_eq!(prune(&site).unwrap().removed, [after[0], before]);
    site.repository.storage.faulty.clear();
    site.repository.set_holds(&["/ada"], false).unwrap();
    assert_eq!(prune(&site).unwrap().removed, [held[1], held[0]]);
}

fn held(site: &Site) -> Vec<String> {
    let holds = site.repository.holds().unwrap();
    holds.around("/".as_ref()).map(|(path, _)| path.display().to_string()).collect()
}

#[test]
fn a_late_write_of_the_list_undoes_neither_a_hold_nor_its_end() {
    let site = Site::new();
    let (repository, list) = (&site.repository, site.dir.path().join("holds"));
    repository.set_holds(&["/ada", "/bob"], true).unwrap();
    let earlier = fs::read(&list).unwrap();
    repository.set_holds(&["/cyd"], true).unwrap();
    repository.set_holds(&["/bob"], false).unwrap();
    fs::write(&list, earlier).unwrap();
    assert_eq!(held(&site), ["/ada", "/cyd"]);

    // The next change mends the list, which is all that release 0.6 reads.
    let holds = repository.set_holds(&["/bob"], true).unwrap();
    assert_eq!(held(&site), ["/ada", "/bob", "/cyd"]);
    assert_eq!(repository.read_mutable::<Holds>("holds").unwrap(), holds);
}

#[test]
fn a_wrong_listing_loses_no_hold() {
    let mut site = Site::new();
    site.repository.set_holds(&["/ada"], true).unwrap();
    site.repository.set_holds(&["/ada"], false).unwrap();
    site.repository.storage.spoil_listing = Some(Box::new(|_, listed| {
        listed.into_iter().filter(|it| !it.name.ends_with("_ended")).collect()
    }));
    site.repository.set_holds(&["/ada"], true).unwrap();
    site.repository.storage.spoil_listing = Some(Box::new(|_, _| Vec::new()));
    site.repository.set_holds(&["/bob"], true).unwrap();
    assert_eq!(held(&site), ["/ada", "/bob"]);
    site.repository.storage.spoil_listing = None;
    assert_eq!(held(&site), ["/ada", "/bob"]);
}

#[test]
fn a_hold_of_release_0_6_counts_until_it_is_removed() {
    let site = Site::new();
    site.repository
        .update_mutable("holds", |it: &mut Holds| _ = it.0.insert("/ada".into(), 7))
        .unwrap();
    assert_eq!(held(&site), ["/ada"]);
    site.repository.set_holds(&["/ada"], false).unwrap();
    assert!(held(&site).is_empty());
}

#[test]
fn a_directory_that_has_vanished_is_not_one_without_holds() {
    let site = Site::new();
    fs::remove_dir_all(site.dir.path()).unwrap();
    assert!(site.repository.holds().is_err());
}

#[test]
fn a_hold_that_is_added_just_before_a_release_keeps_its_mark() {
    for version in [Version::V5, Version::V6] {
        let (site, time) = (Site::new(), |seconds| Timestamp { seconds, nanos: 0 });
        let mark = Cell::new(TrashMark { run: TrashMark::HOLD, time: time(1), offset: 0 });
        let ask = |op| {
            if op != TrashOp::Report && held(&site).is_empty() {
                site.repository.set_holds(&["/ada"], true)?;
                mark.set(TrashMark { time: time(2), ..mark.get() });
            }
            match op {
                TrashOp::AwaitBackup(run) => mark.set(TrashMark { run, ..mark.get() }),
                TrashOp::ReleaseHold(seen) => assert_ne!(seen, mark.get().time),
                _ => {}
            }
            Ok::<_, Error>(Some(Trash { mark: Some(mark.get()), ..Trash::default() }))
        };
        site.repository.update_hold_mark(version, |it| *it != Holds::default(), ask).unwrap();
        assert_eq!((mark.get().run, held(&site).len()), (TrashMark::HOLD, 1));
    }
}

#[test]
fn prune_keeps_the_backups_that_have_a_held_file_under_a_later_name() {
    let mut site = Site::new();
    site.deliver("ada", InodeId(11), b"mail");
    site.back_up();
    site.repository
        .update_mutable("holds", |it: &mut Holds| _ = it.0.insert("/ada".into(), 7))
        .unwrap();
    site.unlink("ada", site.touch_top());
    site.deliver("lovelace", InodeId(11), b"more");
    site.back_up();
    site.unlink("lovelace", Change::RemoveInode { inode: InodeId(11), size: 4 });
    let [without, _] = [(); 2].map(|()| site.back_up().id);
    assert_eq!(
        site.repository.prune_volume("/", Retention::only_last(1)).unwrap().removed,
        [without]
    );
}
