//! The journal on real files, on a disk and on tmpfs.

use std::path::Path;
use std::time::Duration;

use emberfs_journal::{
    Damaged, FileJournal, FlushMethod, OpenError, Options, Recovery, lose_unflushed,
};
use emberfs_types::{
    CaughtUp, CopyMetadata, Epoch, Index, Integrity, Journal, JournalEntry, Membership, Placement,
    Position, Record, VolumeId,
};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// Runs a test on tmpfs, and on a disk with each way of flushing.
fn on_each_medium(test: impl Fn(&Path, Options)) {
    let disk = env!("CARGO_TARGET_TMPDIR");
    for (parent, method, polls) in [
        (disk, FlushMethod::Direct, false),
        (disk, FlushMethod::Direct, true),
        (disk, FlushMethod::Msync, false),
        ("/dev/shm", FlushMethod::Direct, false),
    ] {
        let options =
            Options { size: Options::SIZE_MIN, method, polls, faults: true, ..Options::default() };
        test(tempfile::tempdir_in(parent).unwrap().path(), options);
    }
}

fn record(index: u64) -> Record {
    let position = Position { epoch: Epoch(1), index: Index(index) };
    Record { position, body: index.to_le_bytes().repeat(12_345).into() }
}

/// A record that is small enough to be mirrored.
fn small_record(index: u64) -> Record {
    let Record { position, body } = record(index);
    Record { position, body: body.slice(..50_000) }
}

fn append(journal: &mut FileJournal, index: u64) {
    journal.append(VolumeId::ROOT, &JournalEntry::Record(record(index))).unwrap();
}

fn commit(journal: &mut FileJournal, index: u64) {
    commit_to(journal, VolumeId::ROOT, index);
}

fn commit_to(journal: &mut FileJournal, volume: VolumeId, index: u64) {
    commit_record(journal, volume, record(index));
}

/// Runs the loop of a shard that sleeps whenever it may, until the record is flushed.
fn commit_record(journal: &mut FileJournal, volume: VolumeId, record: Record) {
    let mark = journal.append(volume, &JournalEntry::Record(record)).unwrap();
    while journal.flushed().unwrap() < mark {
        journal.start_flush();
        _ = rustix::io::read(journal.wake_fd(), &mut [0; 8]);
        if journal.may_sleep() {
            let mut wake = [PollFd::from_borrowed_fd(journal.wake_fd(), PollFlags::IN)];
            let woken = poll(&mut wake, Some(&Timespec { tv_sec: 60, tv_nsec: 0 })).unwrap();
            assert_eq!(woken, 1, "a flush that ends wakes the shard");
        }
    }
    journal.start_flush();
}

fn records(recovery: &Recovery) -> &[Record] {
    assert_eq!(recovery.damage, None);
    &recovery.copies[&VolumeId::ROOT].records
}

#[test]
fn unreleased_records_outlive_several_laps_and_a_change_of_size() {
    on_each_medium(|dir, options| {
        let (mut journal, _) = FileJournal::open(dir, options).unwrap();
        assert!(matches!(FileJournal::open(dir, options), Err(OpenError::InUse)));
        for index in 1..=500 {
            commit(&mut journal, index);
            journal.release(VolumeId::ROOT, Index(index.saturating_sub(20)));
        }
        drop(journal);
        let unreleased: Vec<_> = (481..=500).map(record).collect();
        for size in [options.size, 2 * options.size, options.size, options.size] {
            let (_, recovery) = FileJournal::open(dir, Options { size, ..options }).unwrap();
            assert!(records(&recovery).ends_with(&unreleased));
        }
    });
}

#[test]
fn a_size_that_cannot_hold_the_records_is_refused_and_loses_none() {
    on_each_medium(|dir, options| {
        let large = Options { size: 2 * options.size, ..options };
        let (mut journal, _) = FileJournal::open(dir, large).unwrap();
        (1..200).for_each(|index| append(&mut journal, index));
        commit(&mut journal, 200);
        drop(journal);
        assert!(matches!(FileJournal::open(dir, options), Err(OpenError::TooSmall(_))));
        assert_eq!(records(&FileJournal::open(dir, large).unwrap().1).len(), 200);
    });
}

#[test]
fn losing_unflushed_pages_spares_all_that_was_reported_flushed() {
    on_each_medium(|dir, options| {
        let (mut journal, _) = FileJournal::open(dir, options).unwrap();
        journal.set_flush_delay(Duration::from_millis(1));
        (1..=3).for_each(|index| commit(&mut journal, index));
        drop(journal);
        let (mut journal, _) = FileJournal::open(dir, options).unwrap();
        (4..=20).for_each(|index| append(&mut journal, index));
        // The daemon dies once the batch is on the disk, and before it has seen that.
        let seen = std::fs::read(dir.join("journal.flushed")).unwrap();
        journal.start_flush();
        drop(journal);
        std::fs::write(dir.join("journal.flushed"), seen).unwrap();
        assert!(lose_unflushed(dir, 1).unwrap() > 0);
        let (_, recovery) = FileJournal::open(dir, options).unwrap();
        let found = records(&recovery);
        assert!((3..20).contains(&found.len()));
        assert!(found.iter().zip(1..).all(|(found, index)| *found == record(index)));
    });
}

#[test]
fn losing_unflushed_pages_ruins_mirrors_too_and_spares_some() {
    let options = Options { size: Options::SIZE_MIN, faults: true, ..Options::default() };
    let outcome = |seed| {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (mut journal, _) = FileJournal::open(dir.path(), options).unwrap();
        journal.start_mirroring();
        journal.set_collecting(true);
        let record = Record { body: small_record(1).body.slice(..2000), ..record(1) };
        journal.append(VolumeId::ROOT, &JournalEntry::Record(record)).unwrap();
        journal.start_flush();
        // Both versions reach the disk, but the daemon dies before it has seen that.
        let mut ended = [PollFd::from_borrowed_fd(journal.completion_fd(), PollFlags::IN)];
        assert_eq!(poll(&mut ended, Some(&Timespec { tv_sec: 60, tv_nsec: 0 })), Ok(1));
        drop(journal);
        lose_unflushed(dir.path(), seed).unwrap();
        let (_, recovery) = FileJournal::open(dir.path(), options).unwrap();
        assert_eq!(recovery.damage, None);
        (recovery.copies.len(), recovery.mended)
    };
    let mut unseen = vec![(0, 0), (1, 0), (1, 1)];
    let has_seen_all = (0..200).map(outcome).any(|seen| {
        unseen.retain(|it| *it != seen);
        unseen.is_empty()
    });
    assert!(has_seen_all, "no seed gave {unseen:?} records and repairs");
}

#[test]
fn a_mirrored_journal_that_is_idle_or_closed_reports_damage_to_both_versions() {
    for is_closed in [false, true] {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let options = Options { size: Options::SIZE_MIN, ..Options::default() };
        let (mut journal, _) = FileJournal::open(dir.path(), options).unwrap();
        journal.start_mirroring();
        commit_record(&mut journal, VolumeId::ROOT, small_record(1));
        let began = std::time::Instant::now();
        while !is_closed && journal.position().address < 13 * 4096 {
            assert!(began.elapsed() < Duration::from_secs(30), "nothing follows the last flush");
            std::thread::sleep(Duration::from_millis(5));
        }
        drop(journal);
        let path = dir.path().join("journal");
        let mut bytes = std::fs::read(&path).unwrap();
        let inverted: Vec<_> = bytes.iter().map(|byte| !byte).collect();
        for at in [offset_of(&bytes, 1), offset_of(&inverted, 1)] {
            bytes[at] ^= 1;
        }
        std::fs::write(&path, bytes).unwrap();
        let (_, recovery) = FileJournal::open(dir.path(), options).unwrap();
        assert_eq!(recovery.damage, Some(Damaged::Entries(1)));
    }
}

#[test]
fn shards_that_share_a_journal_each_keep_what_they_were_told_is_flushed() {
    on_each_medium(|dir, options| {
        let options = Options { size: 8 * options.size, ..options };
        let (journal, _) = FileJournal::open(dir, options).unwrap();
        std::thread::scope(|scope| {
            for volume in (0..4).map(VolumeId) {
                let mut journal = journal.share().unwrap();
                scope.spawn(move || (1..=100).for_each(|it| commit_to(&mut journal, volume, it)));
            }
        });
        drop(journal);
        assert_eq!(lose_unflushed(dir, 1).unwrap(), 0);
        let (_, recovery) = FileJournal::open(dir, options).unwrap();
        let written: Vec<_> = (1..=100).map(record).collect();
        assert!((0..4).all(|volume| recovery.copies[&VolumeId(volume)].records == written));
    });
}

#[test]
fn the_way_of_flushing_can_change_between_runs() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    for (index, method) in (1..).zip([FlushMethod::Msync, FlushMethod::Direct].repeat(2)) {
        let options = Options { size: Options::SIZE_MIN, method, ..Options::default() };
        let (mut journal, recovery) = FileJournal::open(dir.path(), options).unwrap();
        assert!(index == 1 || records(&recovery) == (1..index).map(record).collect::<Vec<_>>());
        commit(&mut journal, index);
    }
}

#[test]
fn records_are_durable_whether_the_flusher_or_a_collector_sees_their_write_end() {
    commit_with_and_without_a_collector();
}

#[test]
fn records_are_durable_if_the_kernel_refuses_asynchronous_writes() {
    // The last takes a batch and its mirror, but not the sync that must follow them.
    for (call, most, errno) in [
        (libc::SYS_io_setup, u32::MAX, libc::ENOSYS),
        (libc::SYS_io_submit, u32::MAX, libc::EAGAIN),
        (libc::SYS_io_submit, 1, libc::EAGAIN),
    ] {
        let test = move || {
            refuse(call, most, errno);
            commit_with_and_without_a_collector();
        };
        std::thread::spawn(test).join().unwrap();
    }
}

/// Makes a system call fail in this thread, and in the threads that it starts, unless its second
/// argument is over `most`.
#[allow(unsafe_code)]
fn refuse(call: libc::c_long, most: u32, errno: i32) {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_RET};
    let rule = |code: u32, k: u32, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut rules = [
        rule(BPF_LD | BPF_ABS, 0, 0),
        rule(BPF_JMP | BPF_JEQ, call.try_into().unwrap(), 3),
        rule(BPF_LD | BPF_ABS, 24, 0),
        libc::sock_filter { jt: 1, ..rule(BPF_JMP | BPF_JGT, most, 0) },
        rule(BPF_RET, libc::SECCOMP_RET_ERRNO | errno.cast_unsigned(), 0),
        rule(BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let filter = libc::sock_fprog { len: rules.len() as u16, filter: rules.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true).unwrap();
    let mode = libc::c_ulong::from(libc::SECCOMP_MODE_FILTER);
    // SAFETY: the kernel only copies the filter.
    assert_eq!(unsafe { libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const filter) }, 0);
}

fn commit_with_and_without_a_collector() {
    commit_by_turns(record, false);
    commit_by_turns(small_record, true);
}

fn commit_by_turns(record: fn(u64) -> Record, is_mirrored: bool) {
    on_each_medium(|dir, options| {
        let (mut journal, _) = FileJournal::open(dir, options).unwrap();
        if is_mirrored {
            journal.start_mirroring();
        }
        for index in 1..=500 {
            journal.set_collecting(index % 3 != 0);
            let mark =
                journal.append(VolumeId::ROOT, &JournalEntry::Record(record(index))).unwrap();
            while journal.flushed().unwrap() < mark {
                journal.start_flush();
                let mut ended = [PollFd::from_borrowed_fd(journal.completion_fd(), PollFlags::IN)];
                if poll(&mut ended, Some(&Timespec { tv_sec: 0, tv_nsec: 100_000 })) == Ok(1) {
                    journal.collect();
                }
            }
            journal.release(VolumeId::ROOT, Index(index.saturating_sub(20)));
        }
        // Closing waits for a write that nobody has collected.
        journal.append(VolumeId::ROOT, &JournalEntry::Record(record(501))).unwrap();
        journal.start_flush();
        drop(journal);
        let (_, recovery) = FileJournal::open(dir, options).unwrap();
        let found: Vec<_> =
            records(&recovery).iter().filter(|it| it.position.index.0 > 480).collect();
        assert!(
            found.len() >= 20 && found.iter().zip(481..).all(|(it, index)| **it == record(index))
        );
    });
}

/// After a failed flush the kernel calls the pages clean, although the disk lacks them. Changing a loop
/// device's image behind its file system has the same effect.
#[test]
fn a_record_that_is_only_in_the_page_cache_is_not_recovered() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let (image, disk) = (dir.path().join("image"), dir.path().join("disk"));
    let test = || {
        mount_privately(&image, &disk);
        let options =
            Options { size: Options::SIZE_MIN, method: FlushMethod::Msync, ..Options::default() };
        let (mut journal, _) = FileJournal::open(&disk, options).unwrap();
        commit(&mut journal, 1);
        let before = std::fs::read(&image).unwrap();
        commit(&mut journal, 2);
        drop(journal);
        let backing = std::fs::File::options().write(true).open(&image).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&backing, &before, 0).unwrap();

        let (_, recovery) = FileJournal::open(&disk, options).unwrap();
        assert_eq!(records(&recovery).len(), 1);
    };
    std::thread::scope(|scope| scope.spawn(test).join().unwrap());
}

/// Makes ext4 in `image`, and mounts it in a namespace that ends with this thread.
#[allow(unsafe_code)]
fn mount_privately(image: &Path, on: &Path) {
    // SAFETY: the thread goes on sharing its descriptors.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0);
    let script = r#"mount --make-rprivate / && truncate -s 48M "$0" && mkdir "$1" &&
        mkfs.ext4 -qF -b4096 -E lazy_itable_init=0,lazy_journal_init=0 "$0" && mount -o loop "$0" "$1""#;
    let made = std::process::Command::new("sh").args(["-c", script]).args([image, on]).status();
    assert!(made.unwrap().success());
}

/// Where the body of `record(index)` begins in a journal's file.
fn offset_of(journal: &[u8], index: u64) -> usize {
    let start = &record(index).body[..64];
    (0..journal.len()).step_by(64).find(|&at| journal[at..].starts_with(start)).unwrap()
}

#[test]
fn damage_to_the_last_flush_of_an_idle_journal_is_reported() {
    on_each_medium(|dir, options| {
        let (mut journal, _) = FileJournal::open(dir, options).unwrap();
        (1..=2).for_each(|index| commit(&mut journal, index));
        let path = dir.join("journal");
        let is_followed = |bytes: Vec<u8>| {
            let end = offset_of(&bytes, 2) + record(2).body.len();
            bytes[end..].iter().any(|&byte| byte != 0)
        };
        let began = std::time::Instant::now();
        while !is_followed(std::fs::read(&path).unwrap()) {
            assert!(began.elapsed() < Duration::from_secs(30), "nothing follows the last flush");
            std::thread::sleep(Duration::from_millis(20));
        }
        drop(journal);
        let mut bytes = std::fs::read(&path).unwrap();
        let at = offset_of(&bytes, 2);
        bytes[at + 100] ^= 1;
        std::fs::write(&path, bytes).unwrap();

        let (_, recovery) = FileJournal::open(dir, options).unwrap();
        assert_eq!(recovery.damage, Some(Damaged::Entries(1)));
        assert_eq!(recovery.copies[&VolumeId::ROOT].records, [record(1)]);
    });
}

#[test]
fn a_journal_that_can_be_read_again_gives_its_records_back_to_a_copy_that_has_only_waited() {
    let write = |dir: &Path, options, is_complete, records| {
        let placement = Placement::default();
        let (membership, unclean_elections) = (Membership::from(&placement), Vec::new());
        let integrity = Integrity { is_complete, ..Integrity::default() };
        let metadata = CopyMetadata {
            placement,
            membership,
            unclean_elections,
            integrity,
            lineage: Vec::new(),
            has_fork_mark: false,
            horizon: Position::default(),
        };
        let (mut journal, _) = FileJournal::open(dir, options).unwrap();
        journal.append(VolumeId::ROOT, &JournalEntry::CopyMetadata(metadata.into())).unwrap();
        (1..=records).for_each(|index| commit(&mut journal, index));
    };
    let options = Options { size: Options::SIZE_MIN, ..Options::default() };
    for (has_caught_up, held, expected) in [(false, 1, 3), (true, 1, 1), (false, 4, 4)] {
        let [dir, earlier] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        write(earlier.path(), options, true, 3);
        write(dir.path(), options, has_caught_up, held);
        let kept = dir.path().join("journal.unreadable-1");
        std::fs::rename(earlier.path().join("journal"), &kept).unwrap();
        for _ in 0..2 {
            let (_, recovery) = FileJournal::open(dir.path(), options).unwrap();
            let integrity = recovery.copies[&VolumeId::ROOT].metadata.as_ref().unwrap().integrity;
            assert_eq!((records(&recovery).len(), integrity.is_complete), (expected, expected < 4));
            assert!(!kept.exists());
        }
    }
}

/// Puts a journal in `dir` whose copy has this mark and these records.
fn write_marked(dir: &Path, integrity: Integrity, records: &[u64]) {
    let placement = Placement::default();
    let (membership, unclean_elections) = (Membership::from(&placement), Vec::new());
    let metadata = CopyMetadata {
        placement,
        membership,
        unclean_elections,
        integrity,
        lineage: Vec::new(),
        has_fork_mark: false,
        horizon: Position::default(),
    };
    let options = Options { size: Options::SIZE_MIN, ..Options::default() };
    let (mut journal, _) = FileJournal::open(dir, options).unwrap();
    journal.append(VolumeId::ROOT, &JournalEntry::CopyMetadata(metadata.into())).unwrap();
    for &index in records {
        commit(&mut journal, index);
    }
}

/// A copy keeps its mark if a later record shows where its log ended.
#[test]
fn a_journal_that_can_be_read_again_fills_the_gap_that_it_left_or_is_set_aside() {
    let options = Options { size: Options::SIZE_MIN, ..Options::default() };
    let complete = Integrity { is_complete: true, ..Integrity::default() };
    let damaged = Integrity { damaged_through: Some(record(3).position), ..complete };
    // The last copy has gone on without records 2 and 3, after an accepted loss.
    for (integrity, held, expected) in
        [(damaged, &[1, 3][..], 3), (damaged, &[1], 3), (complete, &[1], 1)]
    {
        let [dir, earlier] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        write_marked(earlier.path(), complete, &[1, 2, 3]);
        write_marked(dir.path(), integrity, held);
        let kept = dir.path().join("journal.unreadable-1");
        std::fs::rename(earlier.path().join("journal"), &kept).unwrap();
        for _ in 0..2 {
            let (_, recovery) = FileJournal::open(dir.path(), options).unwrap();
            assert!(records(&recovery).iter().cloned().eq((1..=expected).map(record)), "a gap");
            let names = std::fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().file_name());
            let old = names.filter(|name| name.to_string_lossy().starts_with("journal.old-"));
            assert_eq!(old.count(), usize::from(expected < 3), "the only copy was deleted");
            assert!(!kept.exists());
        }
    }
}

#[test]
fn a_kept_journal_is_used_only_if_all_later_ones_show_that_the_copy_has_waited() {
    let options = Options { size: Options::SIZE_MIN, ..Options::default() };
    let waiting = Integrity { is_complete: false, ..Integrity::default() };
    let complete = Integrity { is_complete: true, ..waiting };
    for (between, held, is_readable, expected) in [
        (waiting, &[1][..], true, 3),
        (waiting, &[1], false, 1),
        (waiting, &[4], true, 1),
        (complete, &[1, 2, 3, 4], true, 4),
    ] {
        let [dir, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        write_marked(first.path(), complete, &[1, 2, 3]);
        write_marked(second.path(), between, held);
        write_marked(dir.path(), waiting, &[1]);
        let kept = [9, 10].map(|number| dir.path().join(format!("journal.unreadable-{number}")));
        std::fs::rename(first.path().join("journal"), &kept[0]).unwrap();
        std::fs::rename(second.path().join("journal"), &kept[1]).unwrap();
        if !is_readable {
            std::fs::write(&kept[1], b"").unwrap();
        }
        for _ in 0..2 {
            let (_, recovery) = FileJournal::open(dir.path(), options).unwrap();
            assert_eq!(records(&recovery).len(), expected);
            assert!(kept.iter().all(|path| path.exists() != is_readable));
        }
    }
}

#[test]
fn a_volume_that_has_gone_on_does_not_cost_another_its_unreadable_journal() {
    let options = Options { size: Options::SIZE_MIN, ..Options::default() };
    let [dir, first, second] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    write_marked(first.path(), Integrity { is_complete: true, ..Integrity::default() }, &[1, 2, 3]);
    for (dir, index) in [(&second, 1), (&dir, 2)] {
        write_marked(dir.path(), Integrity::default(), &[1]);
        let (mut journal, _) = FileJournal::open(dir.path(), options).unwrap();
        journal.append(VolumeId(7), &JournalEntry::Record(record(index))).unwrap();
        commit(&mut journal, 1);
    }
    let kept = [1, 2].map(|number| dir.path().join(format!("journal.unreadable-{number}")));
    std::fs::write(&kept[0], b"").unwrap();
    std::fs::rename(second.path().join("journal"), &kept[1]).unwrap();
    let start = || records(&FileJournal::open(dir.path(), options).unwrap().1).len();
    assert_eq!(start(), 1);
    assert!(kept[0].exists(), "the unreadable journal is given up");
    std::fs::rename(first.path().join("journal"), &kept[0]).unwrap();
    assert_eq!([start(), start()], [3, 3]);
}

#[test]
fn a_journal_that_was_kept_but_not_replaced_opens() {
    let options = Options { size: Options::SIZE_MIN, ..Options::default() };
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    write_marked(dir.path(), Integrity::default(), &[1, 2]);
    let kept = dir.path().join("journal.unreadable-1");
    std::fs::hard_link(dir.path().join("journal"), &kept).unwrap();
    let (_, recovery) = FileJournal::open(dir.path(), options).unwrap();
    assert_eq!((records(&recovery).len(), kept.exists()), (2, false));
}

#[test]
fn a_restart_is_proved_only_with_the_journal_that_the_last_daemon_left() {
    const CAUGHT_UP: Option<CaughtUp> = Some(CaughtUp { epoch: Epoch(3), durable: Index(1) });
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let dir = dir.path();
    let options = Options { size: Options::SIZE_MIN, faults: true, ..Options::default() };
    let (proof, path) = (FileJournal::new_proof().unwrap(), dir.join("journal"));
    let start = || {
        let (journal, mut recovery) = FileJournal::open(dir, options).unwrap();
        journal.resume_proof(proof.try_clone().unwrap(), &mut recovery).unwrap();
        (journal, recovery.copies.get(&VolumeId::ROOT).and_then(|copy| copy.caught_up))
    };
    let proved = || start().1;
    // Runs a daemon that catches up, and returns the journal from before its last flush.
    let run = |index| {
        let (mut journal, _) = start();
        commit(&mut journal, index);
        journal.note_caught_up(VolumeId::ROOT, CAUGHT_UP);
        let image = std::fs::read(&path).unwrap();
        commit(&mut journal, index + 1);
        image
    };
    run(1);
    lose_unflushed(dir, 1).unwrap();
    assert_eq!([proved(), proved()], [CAUGHT_UP; 2]);
    start().0.note_caught_up(VolumeId::ROOT, None);
    assert_eq!(proved(), None);

    // An image from earlier in the same run, which stays unproved at later starts.
    std::fs::write(&path, run(3)).unwrap();
    assert_eq!([proved(), proved()], [None; 2]);

    // An image from an earlier run, which is longer than the journal that has replaced it.
    let shorter = run(4);
    let longer = std::fs::read(&path).unwrap();
    std::fs::write(&path, shorter).unwrap();
    start().0.note_caught_up(VolumeId::ROOT, CAUGHT_UP);
    std::fs::write(&path, longer).unwrap();
    assert_eq!(proved(), None);

    // Damage to the last flush, which the journal alone takes for a crash.
    run(6);
    let mut damaged = std::fs::read(&path).unwrap();
    let at = damaged.windows(64).rposition(|it| *it == record(7).body[..64]).unwrap();
    damaged[at] ^= 1;
    std::fs::write(&path, damaged).unwrap();
    assert_eq!(proved(), None);
}

#[test]
fn a_journal_of_a_new_size_keeps_its_restart_proof() {
    const CAUGHT_UP: Option<CaughtUp> = Some(CaughtUp { epoch: Epoch(3), durable: Index(1) });
    let (dir, proof) = (tempfile::tempdir().unwrap(), FileJournal::new_proof().unwrap());
    for (index, size) in (1..).zip([1, 2, 2, 1].map(|it| it * Options::SIZE_MIN)) {
        let (mut journal, mut recovery) =
            FileJournal::open(dir.path(), Options { size, ..Options::default() }).unwrap();
        journal.resume_proof(proof.try_clone().unwrap(), &mut recovery).unwrap();
        let found = recovery.copies.get(&VolumeId::ROOT).and_then(|copy| copy.caught_up);
        assert_eq!(found, CAUGHT_UP.filter(|_| index > 1));
        commit(&mut journal, index);
        journal.note_caught_up(VolumeId::ROOT, CAUGHT_UP);
    }
}

#[test]
fn a_journal_that_has_been_moved_keeps_its_marks_and_one_that_was_left_behind_loses_them() {
    let dir = tempfile::tempdir().unwrap();
    write_marked(dir.path(), Integrity { is_complete: true, ..Integrity::default() }, &[1, 2]);
    let start = |last_run| {
        let options = Options { size: Options::SIZE_MIN, last_run, ..Options::default() };
        let (journal, recovery) = FileJournal::open(dir.path(), options).unwrap();
        assert_eq!(records(&recovery).len(), 2);
        let metadata = recovery.copies[&VolumeId::ROOT].metadata.as_ref().unwrap();
        (journal.run(), metadata.integrity.is_complete)
    };
    let (run, _) = start(None);
    assert!(start(Some(run)).1);
    assert!(!start(Some(run)).1, "another run has come since");
    assert!(!start(None).1, "the marks have come back");
}

#[test]
fn an_opening_removes_the_draft_that_a_crash_has_left() {
    let (dir, size) = (tempfile::tempdir().unwrap(), Options::SIZE_MIN);
    let open =
        || drop(FileJournal::open(dir.path(), Options { size, ..Options::default() }).unwrap());
    open();
    std::fs::write(dir.path().join("journal.new"), "mail").unwrap();
    open();
    assert!(!dir.path().join("journal.new").exists());
}
