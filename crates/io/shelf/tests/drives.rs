//! Real directories behind real processes.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use emberfs_shelf::{Drives, Failure, Faults, Label, Owner, SERVER_VARIABLE, Settings, Trouble};
use emberfs_store::{PackId, PackName, Priority, Shelf, ShelfError, TRANSFER_MAX};
use emberfs_types::{NodeId, VolumeId};

const PACK: PackName = PackName { volume: VolumeId(7), id: PackId::new(1) };

fn owner(node: u32) -> Owner {
    Owner { cluster: "mail".into(), node: NodeId(node) }
}

/// This program, as a disk's process. Every test begins by checking whether it is one.
fn program() -> Command {
    let mut command = Command::new(env::current_exe().unwrap());
    command.args(["--exact", "a_pack_is_written_read_listed_and_removed"]);
    command
}

#[track_caller]
fn eventually<T>(mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_mins(1), "waited in vain");
        thread::sleep(Duration::from_millis(10));
    }
}

struct Rig {
    drives: Drives,
    dirs: Vec<PathBuf>,
    top: tempfile::TempDir,
}

impl Rig {
    /// Two labelled disks. They are in memory, where no other test can make a sync take seconds.
    fn new() -> Self {
        if env::var_os(SERVER_VARIABLE).is_some() {
            std::process::exit(emberfs_shelf::serve().is_err().into());
        }
        let top = tempfile::tempdir_in("/dev/shm").unwrap();
        let dirs = Vec::from(["a", "b"].map(|name| top.path().join(name)));
        for dir in &dirs {
            fs::create_dir(dir).unwrap();
            Label::new(owner(1)).write(dir).unwrap();
        }
        let pace = Arc::new(|_, _| Duration::ZERO);
        let drives = Drives::new(Settings { owner: owner(1), allows_faults: true, program, pace });
        drives.set_dirs(&dirs).unwrap();
        Self { drives, dirs, top }
    }

    /// The same, with a pack on the first disk.
    fn with_pack() -> Self {
        let rig = Self::new();
        write(&*rig.shelf(0), PACK, b"mail").unwrap();
        rig
    }

    /// Waits until the disk that is now in this directory can be used.
    fn shelf(&self, at: usize) -> Arc<dyn Shelf> {
        let id = Label::read(&self.dirs[at], &owner(1)).unwrap().disk;
        eventually(|| {
            let status = &self.drives.status()[at];
            let is_found = status.disk == Some(id) && status.trouble.is_none();
            self.drives.shelves().into_iter().find(|it| is_found && it.id() == id)
        })
    }

    fn fail(&self, at: usize, failure: Option<Failure>) {
        Faults::change(&self.dirs[at], |it| it.failure = failure).unwrap();
    }

    #[track_caller]
    fn expect_trouble(&self, at: usize, trouble: &Trouble) {
        eventually(|| self.drives.status()[at].trouble.clone().filter(|it| it == trouble));
    }
}

fn write(shelf: &dyn Shelf, pack: PackName, bytes: &[u8]) -> Result<(), ShelfError> {
    let mut writer = shelf.create(pack)?;
    bytes.chunks(TRANSFER_MAX).try_for_each(|part| writer.append(part))?;
    writer.finish()
}

fn read(shelf: &dyn Shelf, offset: u64, len: usize) -> Result<Vec<u8>, ShelfError> {
    let mut bytes = vec![0; len];
    shelf.read(PACK, offset, &mut bytes, Priority::Client).map(|()| bytes)
}

fn names(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|it| it.unwrap().file_name().into()).collect()
}

#[test]
fn a_pack_is_written_read_listed_and_removed() {
    let rig = Rig::new();
    let shelf = &*rig.shelf(0);
    let bytes: Vec<_> = (0..10_000_000).map(|at: u32| (at % 251) as u8).collect();
    write(shelf, PACK, &bytes).unwrap();
    assert!(read(shelf, 8_000_001, TRANSFER_MAX).unwrap() == bytes[8_000_001..][..TRANSFER_MAX]);
    assert_eq!(read(shelf, 9_999_999, 2), Err(ShelfError::Damaged));
    assert!(write(shelf, PACK, b"again").is_err(), "a pack is never overwritten");

    for stranger in ["7/notes", "7/1", "8"] {
        fs::write(rig.dirs[0].join(stranger), "").unwrap();
    }
    assert_eq!(shelf.list(), Ok(vec![(PACK, 10_000_000)]));
    assert_eq!([shelf.remove(PACK), shelf.remove(PACK)], [Ok(()); 2]);
    assert_eq!(read(shelf, 0, 1), Err(ShelfError::Missing));
}

#[test]
fn an_unmounted_disk_is_not_empty() {
    let rig = Rig::with_pack();
    let (shelf, away) = (rig.shelf(0), rig.top.path().join("away"));
    fs::rename(&rig.dirs[0], &away).unwrap();
    fs::create_dir(&rig.dirs[0]).unwrap();
    _ = write(&*shelf, PackName { id: PackId::new(2), ..PACK }, b"late");
    rig.expect_trouble(0, &Trouble::Unlabelled);
    assert_eq!(shelf.list(), Err(ShelfError::Unavailable));
    assert_eq!(read(&*shelf, 0, 4), Err(ShelfError::Unavailable));
    assert_eq!(names(&rig.dirs[0]), [""; 0].map(PathBuf::from));

    fs::rename(&away, &rig.dirs[0]).unwrap();
    assert_eq!(read(&*rig.shelf(0), 0, 4).unwrap(), b"mail");
}

#[test]
fn two_disks_may_change_places() {
    let rig = Rig::with_pack();
    let ids = [0, 1].map(|at| rig.shelf(at).id());
    let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, &rig.dirs[0], here, &rig.dirs[1], exchange).unwrap();
    assert_eq!([1, 0].map(|at| rig.shelf(at).id()), ids);
    assert_eq!(read(&*rig.shelf(1), 0, 4).unwrap(), b"mail");
}

#[test]
fn another_nodes_disk_and_a_clone_are_not_used() {
    let rig = Rig::with_pack();
    Label::new(owner(2)).write(&rig.dirs[1]).unwrap();
    rig.expect_trouble(1, &Trouble::Foreign(owner(2)));
    Label::read(&rig.dirs[0], &owner(1)).unwrap().write(&rig.dirs[1]).unwrap();
    rig.expect_trouble(1, &Trouble::InUse);
    assert_eq!(rig.drives.shelves().len(), 1);
    assert_eq!(read(&*rig.shelf(0), 0, 4).unwrap(), b"mail");
}

#[test]
fn a_dead_or_hung_disk_is_unavailable_and_not_damaged_and_may_return() {
    for failure in [Failure::Dead, Failure::Hung] {
        let rig = Rig::with_pack();
        let shelf = rig.shelf(0);
        rig.fail(0, Some(failure));
        assert_eq!(read(&*shelf, 0, 4), Err(ShelfError::Unavailable));
        eventually(|| (!shelf.is_available()).then_some(()));
        write(&*rig.shelf(1), PACK, b"other").unwrap();
        rig.fail(0, None);
        assert_eq!(read(&*rig.shelf(0), 0, 4).unwrap(), b"mail");
    }
}

#[test]
fn a_disk_that_hangs_while_nobody_uses_it_is_noticed() {
    let rig = Rig::with_pack();
    rig.fail(0, Some(Failure::Hung));
    rig.expect_trouble(0, &Trouble::Silent);
}

#[test]
fn a_long_queue_is_no_failure() {
    let rig = Rig::with_pack();
    let shelf = rig.shelf(0);
    Faults::change(&rig.dirs[0], |it| it.seek = Duration::from_millis(50)).unwrap();
    thread::scope(|scope| {
        for _ in 0..64 {
            scope.spawn(|| assert_eq!(read(&*shelf, 0, 4).unwrap(), b"mail"));
        }
    });
}

#[test]
fn a_bad_block_is_reported_although_the_disk_retries_it_for_longer_than_a_caller_waits() {
    let rig = Rig::with_pack();
    rig.fail(0, Some(Failure::BadBlocks(Duration::from_secs(3))));
    eventually(|| (read(&*rig.shelf(0), 0, 4) == Err(ShelfError::Damaged)).then_some(()));
}

#[test]
fn a_pack_whose_sync_has_failed_is_never_finished() {
    let rig = Rig::new();
    let (mut writer, part) = (rig.shelf(0).create(PACK).unwrap(), vec![0; TRANSFER_MAX]);
    rig.fail(0, Some(Failure::BadBlocks(Duration::ZERO)));
    assert_eq!((0..64).try_for_each(|_| writer.append(&part)), Err(ShelfError::Damaged));
    rig.fail(0, None);
    assert!(writer.finish().is_err());
}
