//! The journal on real files, on a disk and on tmpfs.

use std::path::Path;
use std::time::Duration;

use emberfs_journal::{FileJournal, OpenError, Options, Recovery, lose_unflushed};
use emberfs_types::{Epoch, Index, Journal, JournalEntry, Position, Record, VolumeId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const OPTIONS: Options = Options { size: Options::SIZE_MIN, faults: true };

fn on_each_medium(test: impl Fn(&Path)) {
    for parent in [env!("CARGO_TARGET_TMPDIR"), "/dev/shm"] {
        test(tempfile::tempdir_in(parent).unwrap().path());
    }
}

fn record(index: u64) -> Record {
    let position = Position { epoch: Epoch(1), index: Index(index) };
    Record { position, body: index.to_le_bytes().repeat(12_345).into() }
}

fn append(journal: &mut FileJournal, index: u64) {
    journal.append(VolumeId::ROOT, &JournalEntry::Record(record(index))).unwrap();
}

/// Runs the loop of a core that sleeps whenever it may, until all is flushed. Its flusher polls
/// for every other record.
fn commit(journal: &mut FileJournal, index: u64) {
    let mark = journal.append(VolumeId::ROOT, &JournalEntry::Record(record(index))).unwrap();
    journal.set_polling(index.is_multiple_of(2));
    loop {
        journal.start_flush();
        if journal.may_sleep() {
            let mut wake = [PollFd::from_borrowed_fd(journal.wake_fd(), PollFlags::IN)];
            let woken = poll(&mut wake, Some(&Timespec { tv_sec: 60, tv_nsec: 0 })).unwrap();
            assert_eq!(woken, 1, "a flush that ends wakes the core");
        }
        if journal.flushed().unwrap() >= mark {
            return;
        }
    }
}

fn records(recovery: &Recovery) -> &[Record] {
    assert_eq!(recovery.damage, None);
    &recovery.copies[&VolumeId::ROOT].records
}

#[test]
fn unreleased_records_outlive_several_laps_and_a_change_of_size() {
    on_each_medium(|dir| {
        let (mut journal, _) = FileJournal::open(dir, OPTIONS).unwrap();
        assert!(matches!(FileJournal::open(dir, OPTIONS), Err(OpenError::InUse)));
        for index in 1..=500 {
            commit(&mut journal, index);
            journal.release(VolumeId::ROOT, Index(index.saturating_sub(20)));
        }
        drop(journal);
        let unreleased: Vec<_> = (481..=500).map(record).collect();
        for size in [OPTIONS.size, 2 * OPTIONS.size, OPTIONS.size, OPTIONS.size] {
            let (_, recovery) = FileJournal::open(dir, Options { size, ..OPTIONS }).unwrap();
            assert!(records(&recovery).ends_with(&unreleased));
        }
    });
}

#[test]
fn a_size_that_cannot_hold_the_records_is_refused_and_loses_none() {
    on_each_medium(|dir| {
        let large = Options { size: 2 * OPTIONS.size, ..OPTIONS };
        let (mut journal, _) = FileJournal::open(dir, large).unwrap();
        (1..200).for_each(|index| append(&mut journal, index));
        commit(&mut journal, 200);
        drop(journal);
        assert!(matches!(FileJournal::open(dir, OPTIONS), Err(OpenError::TooSmall(_))));
        assert_eq!(records(&FileJournal::open(dir, large).unwrap().1).len(), 200);
    });
}

#[test]
fn losing_unflushed_pages_spares_all_that_was_reported_flushed() {
    on_each_medium(|dir| {
        let (mut journal, _) = FileJournal::open(dir, OPTIONS).unwrap();
        journal.set_flush_delay(Duration::from_millis(1));
        (1..=3).for_each(|index| commit(&mut journal, index));
        (4..=20).for_each(|index| append(&mut journal, index));
        journal.start_flush();
        drop(journal);
        assert!(lose_unflushed(dir, 1).unwrap() > 0);
        let (_, recovery) = FileJournal::open(dir, OPTIONS).unwrap();
        let found = records(&recovery);
        assert!((3..20).contains(&found.len()));
        assert!(found.iter().zip(1..).all(|(found, index)| *found == record(index)));
    });
}
