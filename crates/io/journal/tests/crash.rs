//! Crash injection: random work on a small journal, with a loss of power at every flush point.
//!
//! The model is the list of entries appended. After a crash the journal must hold what some prefix
//! of that list leaves behind, and the prefix must include every entry that was reported flushed.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::rc::Rc;

use emberfs_journal::{
    Damaged, Flush, Log, Medium, OpenError, PAGE, RecordPlace, Recovery, SimMedium, read_journal,
    record_places,
};
use emberfs_types::{
    CopyMetadata, Epoch, Index, Integrity, Journal, JournalCopy, JournalEntry, JournalMark,
    Membership, Placement, Position, Record, VolumeId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const SIZE: u64 = 512 << 10;
const RING_START: u64 = 3 * PAGE;
/// A batch of one page, and its flush marker.
const FLUSH: u64 = 2 * PAGE;
const LABELS: [u64; 3] = [0, PAGE + PAGE / 2, 2 * PAGE + PAGE / 2];

type Copies = BTreeMap<VolumeId, JournalCopy>;

/// Which flushes the disk ignores.
type Skip = fn(&Range<u64>) -> bool;

/// A disk that keeps an image of itself from just before every flush.
struct Watched {
    disk: SimMedium,
    images: Rc<RefCell<Vec<SimMedium>>>,
    skip: Skip,
}

impl Medium for Watched {
    fn size(&self) -> u64 {
        self.disk.size()
    }
    fn is_volatile(&self) -> bool {
        false
    }
    fn read(&self, offset: u64, into: &mut [u8]) {
        self.disk.read(offset, into);
    }
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.disk.write(offset, bytes);
    }
    fn flush(&mut self, pages: Range<u64>) -> io::Result<()> {
        self.images.borrow_mut().push(self.disk.clone());
        if (self.skip)(&pages) { Ok(()) } else { self.disk.flush(pages) }
    }
}

/// The same position always has the same body, as when a primary sends a record again.
fn record(epoch: u64, index: u64, len: usize) -> Record {
    let mut body = vec![0; len];
    SmallRng::seed_from_u64(epoch << 32 | index).fill(&mut body[..]);
    Record { position: Position { epoch: Epoch(epoch), index: Index(index) }, body: body.into() }
}

fn apply(copies: &mut Copies, volume: VolumeId, entry: &JournalEntry) {
    let copy = copies.entry(volume).or_default();
    match entry {
        JournalEntry::Record(record) => copy.records.push(record.clone()),
        JournalEntry::Refill(_) => unreachable!("a crash leaves no gap"),
        JournalEntry::Truncate(last) => copy.records.retain(|r| r.position.index <= *last),
        JournalEntry::Seal(epoch) => copy.sealed = copy.sealed.max(*epoch),
        JournalEntry::CopyMetadata(metadata) => copy.metadata = Some(metadata.clone()),
    }
}

#[derive(Default)]
struct Model {
    /// What the flushed entries leave behind, and the entries after them.
    flushed: Copies,
    unflushed: VecDeque<(JournalMark, VolumeId, JournalEntry)>,
    latest: Copies,
    released: BTreeMap<VolumeId, Index>,
}

impl Model {
    fn confirm(&mut self, flushed: JournalMark) {
        while let Some((_, volume, entry)) = self.unflushed.pop_front_if(|e| e.0 <= flushed) {
            apply(&mut self.flushed, volume, &entry);
        }
    }

    fn released(&self, volume: VolumeId) -> Index {
        self.released.get(&volume).copied().unwrap_or_default()
    }

    /// What must be the same in two states. Released records may be there or not.
    fn essence(&self, copies: &Copies) -> Vec<(VolumeId, JournalCopy)> {
        let essence = copies.iter().map(|(&volume, copy)| {
            let released = self.released(volume);
            let first = copy.records.partition_point(|r| r.position.index <= released);
            let (records, metadata) = (copy.records[first..].to_vec(), copy.metadata.clone());
            (volume, JournalCopy { records, metadata, ..*copy })
        });
        essence.filter(|(_, copy)| *copy != JournalCopy::default()).collect()
    }

    fn check(&self, disk: SimMedium, seed: u64) -> Result<(), String> {
        let (_, recovery) = Log::open(disk, seed).map_err(|error| error.to_string())?;
        // A label that was torn while an empty journal was being made loses nothing.
        if let Some(damage) = recovery.damage.filter(|_| !self.latest.is_empty()) {
            return Err(format!("a crash was taken for damage: {damage}"));
        }
        let found = self.essence(&recovery.copies);
        let mut state = self.flushed.clone();
        for (_, volume, entry) in &self.unflushed {
            if self.essence(&state) == found {
                return Ok(());
            }
            apply(&mut state, *volume, entry);
        }
        (self.essence(&state) == found).then_some(()).ok_or("not a prefix with all flushed".into())
    }

    /// A crash, and then damage to a page of the last batch or of those just before it.
    fn check_damage(
        &self,
        disk: &SimMedium,
        last: &Flush,
        rng: &mut SmallRng,
    ) -> Result<(), String> {
        let (mut disk, end) = (disk.crashed(rng.random()), last.pages().next().unwrap().end);
        let page = end.saturating_sub(rng.random_range(1..8) * PAGE);
        disk.write(page, &[0x55; PAGE as usize]);
        let is_reported = read_journal(disk.clone()).unwrap().damage.is_some();
        if is_reported { Ok(()) } else { self.check(disk, rng.random()) }
    }

    /// Volume 0 is stuck: it is seldom written and hardly ever released.
    fn step(&mut self, log: &mut impl Journal, rng: &mut SmallRng) {
        let volume = VolumeId(if rng.random_bool(0.05) { 0 } else { rng.random_range(1..4) });
        let copy = self.latest.get(&volume).cloned().unwrap_or_default();
        let released = self.released(volume).0;
        let last = copy.records.last().map_or(0, |r| r.position.index.0).max(released);
        let entry = match rng.random_range(0..100) {
            0..4 => JournalEntry::Truncate(Index(rng.random_range(released..=last))),
            4..8 => {
                JournalEntry::Seal(Epoch(copy.sealed.0 + rng.random_range(0..3)).min(Epoch(99)))
            }
            18..21 => {
                let path = "/".repeat(rng.random_range(0..300));
                let placement = Placement { volume, path, ..Placement::default() };
                let membership = Membership::from(&placement);
                let (unclean_elections, integrity) = Default::default();
                JournalEntry::CopyMetadata(
                    CopyMetadata {
                        placement,
                        membership,
                        unclean_elections,
                        integrity,
                        lineage: Vec::new(),
                        has_fork_mark: false,
                        horizon: Position::default(),
                    }
                    .into(),
                )
            }
            8..18 if volume.0 > 0 || rng.random_bool(0.1) => {
                // Beyond the last record, it stands for an import.
                let index = Index(rng.random_range(released..=last + 2));
                self.released.insert(volume, index);
                return log.release(volume, index);
            }
            _ => {
                let lens = [0, 1, 100, 3969, 4032, 4033, 5000, 9000, 30_000];
                let len = lens[(last * 7 + u64::from(volume.0)) as usize % lens.len()];
                JournalEntry::Record(record(copy.sealed.0, last + 1, len))
            }
        };
        let room = log.room();
        match (log.append(volume, &entry), &entry) {
            (Ok(mark), _) => {
                apply(&mut self.latest, volume, &entry);
                self.unflushed.push_back((mark, volume, entry));
            }
            (Err(_), JournalEntry::Record(record)) => {
                assert!(room == 0 || record.body.len() > room, "there was said to be room");
            }
            (Err(_), _) => {}
        }
    }
}

/// Runs generations of a daemon on one disk. Each ends in a kill or a loss of power.
fn run(seed: u64, skip: Skip, is_mirrored: bool) -> Result<(), String> {
    let mut rng = SmallRng::seed_from_u64(seed);
    let images = Rc::new(RefCell::new(Vec::new()));
    let crash_at_each = |model: &Model, rng: &mut SmallRng| {
        let check = |image: SimMedium| model.check(image.crashed(rng.random()), rng.random());
        images.take().into_iter().try_for_each(check)
    };
    let (mut disk, mut model) = (SimMedium::new(SIZE), Model::default());
    for _ in 0..12 {
        model.check(disk.clone(), rng.random())?;
        let watched = Watched { disk, images: images.clone(), skip };
        let (mut log, recovery) = Log::open(watched, rng.random()).unwrap();
        crash_at_each(&model, &mut rng)?;
        // From now on, what was recovered is as good as flushed, and what was not is gone for good.
        model.unflushed.clear();
        (model.flushed, model.latest) = (recovery.copies.clone(), recovery.copies);
        model.check(log.medium().disk.crashed(rng.random()), rng.random())?;
        for (&volume, &index) in &model.released {
            log.release(volume, index);
        }

        if is_mirrored {
            log.start_mirroring();
        }
        let mut under_way = VecDeque::<Flush>::new();
        for _ in 0..[3, 20, 400][rng.random_range(0..3)] {
            match rng.random_range(0..10) {
                0 | 1 => under_way.extend(log.begin_flush()),
                2 | 3 if !under_way.is_empty() => {
                    let flush = under_way.pop_front().unwrap();
                    log.complete(&flush).unwrap();
                    crash_at_each(&model, &mut rng)?;
                    model.confirm(flush.mark);
                    if is_mirrored {
                        model.check_damage(&log.medium().disk, &flush, &mut rng)?;
                        _ = rng.random_bool(0.2) && log.mark_idle();
                    }
                }
                _ => model.step(&mut log, &mut rng),
            }
        }
        let left = &log.medium().disk;
        disk = if rng.random_bool(0.3) { left.clone() } else { left.crashed(rng.random()) };
    }
    Ok(())
}

#[test]
fn a_crash_at_any_flush_point_leaves_a_prefix_with_all_that_was_flushed() {
    for seed in 0..100 {
        run(seed, |_| false, false).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn with_mirrors_it_does_so_too_and_a_damaged_page_is_mended_or_reported() {
    for seed in 0..100 {
        run(seed, |_| false, true).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn removing_any_kind_of_flush_is_caught() {
    let kinds: [(&str, Skip); 3] = [
        ("entries", |pages| pages.start >= RING_START),
        ("anchors", |pages| (PAGE..RING_START).contains(&pages.start)),
        ("what a killed daemon left", |pages| *pages == (0..SIZE)),
    ];
    for (kind, skip) in kinds {
        for is_mirrored in [false, true] {
            let is_caught = (0..100).any(|seed| run(seed, skip, is_mirrored).is_err());
            assert!(is_caught, "not flushing {kind} went unseen");
        }
    }
}

fn open_or_salvage(disk: SimMedium, seed: u64) -> (Log<SimMedium>, Recovery) {
    match Log::open(disk, seed) {
        Err(OpenError::Damaged(recovery)) => {
            (Log::create(SimMedium::new(SIZE), seed, &recovery).unwrap(), recovery)
        }
        opened => opened.unwrap(),
    }
}

fn open(disk: SimMedium, seed: u64) -> (Log<SimMedium>, Vec<u64>, Option<Damaged>) {
    let (log, recovery) = open_or_salvage(disk, seed);
    let records = recovery.copies.get(&VolumeId::ROOT).into_iter().flat_map(|copy| &copy.records);
    (log, records.map(|record| record.position.index.0).collect(), recovery.damage)
}

fn append(log: &mut Log<SimMedium>, volume: u32, index: u64, len: usize) -> bool {
    log.append(VolumeId(volume), &JournalEntry::Record(record(1, index, len))).is_ok()
}

fn settle(log: &mut Log<SimMedium>) {
    for _ in 0..1000 {
        let Some(flush) = log.begin_flush() else { return };
        log.complete(&flush).unwrap();
    }
    panic!("the journal never comes to rest");
}

#[test]
fn filling_a_gap_with_the_same_record_does_not_revive_what_lay_beyond() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    assert!(append(&mut log, 0, 1, 4032) && append(&mut log, 0, 2, 4032));
    let mut disk = log.medium().clone();
    disk.damage(RING_START + 100);
    let (mut log, found, damage) = open(disk, 1);
    assert_eq!((found, damage), (vec![], None));
    assert!(append(&mut log, 0, 1, 4032));
    settle(&mut log);
    assert_eq!(open(log.medium().crashed(1), 1).1, [1]);
}

#[test]
fn a_torn_entry_stays_dead_when_later_bytes_happen_to_complete_it() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    assert!(append(&mut log, 0, 1, 64) && append(&mut log, 0, 2, 3905));
    let mut disk = log.medium().clone();
    disk.damage(RING_START + PAGE);
    let (log, found, _) = open(disk, 2);
    assert_eq!(found, [1]);
    let mut disk = log.medium().clone();
    disk.damage(RING_START + PAGE);
    assert_eq!(open(disk, 3).1, [1]);
}

#[test]
fn space_is_not_reused_before_the_anchor_that_frees_it_is_flushed() {
    // In a smaller journal the reserve alone would keep records off the old tail.
    let (mut log, ..) = open(SimMedium::new(8 * SIZE), 1);
    let last = (1..1000).take_while(|&index| append(&mut log, 0, index, 9000)).last().unwrap();
    settle(&mut log);
    log.release(VolumeId::ROOT, Index(last - 1));
    log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(1))).unwrap();
    let first = log.begin_flush().unwrap();
    log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(2))).unwrap();
    let second = log.begin_flush().unwrap();
    log.complete(&first).unwrap();
    let _with_the_anchor = log.begin_flush().unwrap();
    log.complete(&second).unwrap();
    for index in 1..1000 {
        append(&mut log, 1, index, 9000);
    }
    assert!((0..20).all(|seed| open(log.medium().crashed(seed), 2).1.contains(&last)));
}

#[test]
fn a_stuck_volume_costs_only_its_own_bytes() {
    for stuck in [1, 20, 50] {
        let (mut log, ..) = open(SimMedium::new(SIZE), 1);
        log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(7))).unwrap();
        assert!((1..=stuck).all(|index| append(&mut log, 0, index, 4000)));
        for index in 1..2000 {
            assert!(append(&mut log, 1, index, 4000), "full at {index}, with {stuck} stuck");
            log.release(VolumeId(1), Index(index));
            settle(&mut log);
        }
        let (_, recovery) = Log::open(log.medium().crashed(1), 2).unwrap();
        let records = (1..=stuck).map(|index| record(1, index, 4000)).collect();
        assert_eq!(
            recovery.copies[&VolumeId::ROOT],
            JournalCopy { sealed: Epoch(7), records, ..JournalCopy::default() }
        );
    }
}

#[test]
fn a_full_journal_still_seals_and_empties_once_released() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    let last = (1..1000).take_while(|&index| append(&mut log, 0, index, 1000)).last().unwrap();
    settle(&mut log);
    assert!(log.fill() > 0.99 && log.room() < 1000);
    for epoch in 1..1000 {
        log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(epoch))).unwrap();
        settle(&mut log);
    }
    log.release(VolumeId::ROOT, Index(last));
    settle(&mut log);
    assert!(log.fill() < 0.15);
}

#[test]
fn damage_to_a_confirmed_entry_costs_only_that_entry_and_is_reported_once() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    for index in 1..=5 {
        assert!(append(&mut log, 0, index, 4032));
        settle(&mut log);
    }
    let mut disk = log.medium().clone();
    disk.damage(RING_START + 2 * FLUSH + 500);
    let (log, found, damage) = open(disk, 2);
    assert_eq!((found, damage), (vec![1, 2, 4, 5], Some(Damaged::Entries(1))));
    let (log, found, damage) = open(log.medium().clone(), 3);
    assert_eq!((found, damage), (vec![1, 2, 4, 5], None));

    let mut disk = log.medium().clone();
    disk.damage(PAGE + 9);
    assert_eq!(open(disk.clone(), 4).1, [1, 2, 4, 5], "one anchor is enough");
    disk.damage(2 * PAGE + 9);
    let (_, found, damage) = open(disk, 5);
    assert_eq!((found, damage), (vec![], Some(Damaged::Whole)));
}

#[test]
fn any_one_of_the_three_labels_is_enough_and_restores_the_others() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    assert!(append(&mut log, 0, 1, 100));
    settle(&mut log);
    for seed in 0..120 {
        let mut disk = log.medium().crashed(seed);
        for round in 0..3 {
            let sound = LABELS[(seed + round) as usize % 3];
            for label in LABELS.into_iter().filter(|&label| label != sound) {
                match round {
                    1 => disk.write(label, &[0; 64]),
                    _ => disk.damage(label + seed / 3),
                }
            }
            let (log, found, damage) = open(disk, 2 + round);
            assert_eq!((found, damage), (vec![1], None), "seed {seed}, round {round}");
            disk = log.medium().crashed(seed);
        }
    }
}

#[test]
fn a_copy_keeps_knowing_what_damage_may_have_cost_it() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    for volume in [0, 1].map(VolumeId) {
        let placement = Placement { volume, ..Placement::default() };
        let integrity = Integrity { is_complete: true, ..Integrity::default() };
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
        log.append(volume, &JournalEntry::CopyMetadata(metadata.into())).unwrap();
    }
    for (volume, index) in [(1, 1), (1, 2), (0, 1), (0, 2)] {
        settle(&mut log);
        assert!(append(&mut log, volume, index, 4032));
    }
    settle(&mut log);
    // Volume 1's last record is damaged in its body, and then in its header.
    for (offset, is_end_known) in [(500, true), (60, false)] {
        let mut disk = log.medium().clone();
        disk.damage(RING_START + 2 * FLUSH + offset);
        let (log, _) = open_or_salvage(disk, 2);
        let copies = Log::open(log.medium().crashed(1), 3).unwrap().1.copies;
        let [other, damaged] = [0, 1].map(|volume| &copies[&VolumeId(volume)]);
        assert_eq!((other.records.len(), damaged.records.len()), (2, 1));
        assert!(other.metadata.as_ref().unwrap().integrity.is_complete);
        let integrity = damaged.metadata.as_ref().unwrap().integrity;
        let known_end = integrity.damaged_through.filter(|_| integrity.is_complete);
        assert_eq!(known_end, is_end_known.then_some(record(1, 2, 0).position));
    }
}

#[test]
fn a_copy_remembers_the_damaged_records_that_began_or_ended_an_epoch() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    let placement = Placement::default();
    let (membership, unclean_elections) = (Membership::from(&placement), Vec::new());
    let (volume, integrity) = (placement.volume, Integrity::default());
    let metadata = CopyMetadata {
        placement,
        membership,
        unclean_elections,
        integrity,
        lineage: Vec::new(),
        has_fork_mark: false,
        horizon: Position::default(),
    };
    log.append(volume, &JournalEntry::CopyMetadata(metadata.into())).unwrap();
    let mut positions = Vec::new();
    for (index, epoch) in (1..).zip([1, 1, 2, 2, 2, 2]) {
        let mut record = record(0, index, 4032);
        record.position.epoch = Epoch(epoch);
        positions.push(record.position);
        settle(&mut log);
        log.append(volume, &JournalEntry::Record(record)).unwrap();
    }
    settle(&mut log);
    let mut disk = log.medium().clone();
    (2..=4).for_each(|index| disk.damage(RING_START + index * FLUSH + 500));
    let (log, _) = open_or_salvage(disk, 2);
    let copies = Log::open(log.medium().crashed(1), 3).unwrap().1.copies;
    let bounds = copies[&volume].metadata.as_ref().unwrap().integrity.damaged_epoch_bounds;
    assert_eq!(bounds, [Some(positions[1]), Some(positions[2]), None, None]);
}

#[test]
fn an_unknown_version_is_refused() {
    let mut disk = open(SimMedium::new(SIZE), 1).0.medium().clone();
    for label in LABELS {
        disk.write(label + 16, &[9]);
    }
    assert_eq!(open(disk.clone(), 2).2, Some(Damaged::Whole), "one byte alone is damage");
    disk.write(36, &[!9]);
    assert!(matches!(Log::open(disk, 2), Err(OpenError::UnknownVersion(9))));
}

#[test]
fn the_format_does_not_change_without_its_version() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    let Record { position, .. } = record(2, 3, 0);
    let entry = JournalEntry::Record(Record { position, body: "mail".into() });
    for entry in [entry, JournalEntry::Seal(Epoch(4)), JournalEntry::Truncate(Index(5))] {
        log.append(VolumeId(6), &entry).unwrap();
    }
    let mut bytes = vec![0; 4 * PAGE as usize];
    log.medium().read(0, &mut bytes);
    assert_eq!(crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, &bytes), 4_020_216_516);
}

/// What recovery reports after a crash at this moment, if the newest version of a record is damaged.
fn damage_to_record(log: &Log<SimMedium>, index: u64) -> Option<Damaged> {
    let mut disk = log.medium().crashed(1);
    let is_it = |it: &RecordPlace| (it.volume, it.position.index) == (VolumeId::ROOT, Index(index));
    disk.damage(*record_places(disk.clone()).into_iter().rfind(is_it).unwrap().offsets.first()?);
    read_journal(disk).unwrap().damage
}

#[test]
fn damage_to_a_flush_just_before_a_crash_is_reported() {
    for (count, is_busy) in [(1, false), (1, true), (400, true), (u64::MAX, false)] {
        let (mut log, ..) = open(SimMedium::new(32 * SIZE), 1);
        assert!((1..=count).take_while(|&index| append(&mut log, 0, index, 30_000)).count() > 0);
        // The last case fills the reserve too.
        let seal = |_| log.append(VolumeId::ROOT, &JournalEntry::Seal(Epoch(1))).ok();
        let mark = (0..count).map_while(seal).last().unwrap();
        while log.flushed() < mark {
            let flush = log.begin_flush().unwrap();
            assert!(!is_busy || append(&mut log, 1, 1, 100));
            log.complete(&flush).unwrap();
        }
        assert!(damage_to_record(&log, 1).is_some(), "taken for a crash, with {count} records");
    }
}

#[test]
fn a_marker_vouches_for_a_record_only_once_that_is_flushed() {
    let damage = |log: &Log<SimMedium>| {
        // Every page that has been written reaches the disk, but the record's is torn.
        let mut disk = log.medium().clone();
        disk.damage(RING_START + 500);
        open(disk, 2).2
    };
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    assert!(append(&mut log, 0, 1, 1000));
    let flush = log.begin_flush().unwrap();
    assert!(log.begin_flush().is_none(), "a marker must not vouch for what is not flushed");
    assert_eq!(damage(&log), None);
    log.complete(&flush).unwrap();
    settle(&mut log);
    assert_eq!(damage(&log), Some(Damaged::Entries(1)));
}

/// S9r.
#[test]
#[should_panic(expected = "taken for a crash")]
fn known_bug_damage_to_a_confirmed_record_and_to_all_that_follows_it_is_reported() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    log.start_mirroring();
    assert!(append(&mut log, 0, 1, 100));
    settle(&mut log);
    log.mark_idle();
    settle(&mut log);
    let mut disk = log.medium().crashed(1);
    for record in record_places(disk.clone()).remove(0).offsets {
        (record..record + 3 * PAGE).for_each(|offset| disk.damage(offset));
    }
    assert!(read_journal(disk).unwrap().damage.is_some(), "taken for a crash");
}

#[test]
fn damage_to_a_record_that_was_copied_forward_last_is_reported() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    assert!(append(&mut log, 0, 1, 100));
    for index in 1..200 {
        assert!(append(&mut log, 1, index, 4000));
        settle(&mut log);
        log.release(VolumeId(1), Index(index));
        settle(&mut log);
        assert!(damage_to_record(&log, 1).is_some(), "taken for a crash, after {index} records");
    }
}

/// A disk with one page that cannot be read.
struct BadPage(SimMedium, u64);

impl Medium for BadPage {
    fn size(&self) -> u64 {
        self.0.size()
    }

    fn is_volatile(&self) -> bool {
        false
    }

    fn read(&self, offset: u64, into: &mut [u8]) {
        self.0.read(offset, into);
    }

    fn is_unreadable(&self, bytes: std::ops::Range<u64>) -> bool {
        bytes.start.max(self.1) < bytes.end.min(self.1 + PAGE)
    }

    fn write(&mut self, _: u64, _: &[u8]) {
        panic!("a journal with unreadable pages must be left as it is");
    }

    fn flush(&mut self, _: std::ops::Range<u64>) -> std::io::Result<()> {
        Ok(())
    }
}

#[test]
fn an_unreadable_page_never_shortens_a_log_unnoticed_and_costs_nothing_if_it_is_unused() {
    let (mut log, ..) = open(SimMedium::new(SIZE), 1);
    let placement = Placement::default();
    let (membership, unclean_elections) = (Membership::from(&placement), Vec::new());
    let (volume, integrity) =
        (placement.volume, Integrity { is_complete: true, ..Integrity::default() });
    let metadata = CopyMetadata {
        placement,
        membership,
        unclean_elections,
        integrity,
        lineage: Vec::new(),
        has_fork_mark: false,
        horizon: Position::default(),
    };
    log.append(volume, &JournalEntry::CopyMetadata(metadata.into())).unwrap();
    for batch in [1..=1, 2..=2, 3..=5] {
        settle(&mut log);
        batch.for_each(|index| assert!(append(&mut log, 0, index, 3 * PAGE as usize - 64)));
    }
    settle(&mut log);
    let used = RING_START..RING_START + 21 * PAGE;
    for page in (0..SIZE).step_by(PAGE as usize) {
        let mut disk = log.medium().clone();
        disk.write(page, &[0; PAGE as usize]);
        let recovery = emberfs_journal::read_journal(BadPage(disk, page)).unwrap();
        assert_eq!(recovery.damage.is_some(), used.contains(&page), "at {page}");
        let copy = &recovery.copies[&volume];
        let integrity = copy.metadata.as_ref().map(|it| it.integrity).unwrap_or_default();
        let end = integrity.damaged_through.max(copy.records.last().map(|it| it.position));
        assert!(!integrity.is_complete || end == Some(record(1, 5, 0).position), "at {page}");
        assert!(used.contains(&page) || (integrity.is_complete && copy.records.len() == 5));
    }
}

#[test]
fn a_lap_leaves_no_byte_of_the_lap_before() {
    const OLD: [u8; 8] = [0xa5; 8];
    let (mut log, _) = Log::open(SimMedium::new(SIZE), 1).unwrap();
    let mut index = Index(0);
    for (body, has_old) in [(OLD.repeat(500), true), (vec![1; 65], false)] {
        for _ in 0..SIZE / PAGE {
            index = index.next();
            let record =
                Record { position: Position { epoch: Epoch(1), index }, body: body.clone().into() };
            log.append(VolumeId(0), &JournalEntry::Record(record)).unwrap();
            log.release(VolumeId(0), index);
            settle(&mut log);
        }
        let mut bytes = vec![0; SIZE as usize];
        log.medium().crashed(1).read(0, &mut bytes);
        assert_eq!(bytes.windows(OLD.len()).any(|it| it == OLD), has_old);
    }
}
