//! Damage to a journal whose batches are mirrored, beside the same damage to one that uses markers.

use std::collections::BTreeSet;

use emberfs_journal::{Flush, Log, Medium, PAGE, Recovery, SimMedium, read_journal};
use emberfs_types::{
    CopyMetadata, Epoch, Index, Integrity, Journal, JournalEntry, JournalMark, Membership,
    Placement, Position, Record, VolumeId,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// A journal of this size mirrors batches of up to four pages.
const SIZE: u64 = 512 << 10;
const RING_START: u64 = 3 * PAGE;
const VOLUME: VolumeId = VolumeId::ROOT;

/// A journal with one copy, which has its mark.
struct Rig {
    log: Log<SimMedium>,
    records: Vec<(JournalMark, Record)>,
    under_way: Option<Flush>,
    /// Every flush since the rig was made.
    flushes: Vec<Flush>,
}

impl Rig {
    fn new(size: u64, is_mirrored: bool) -> Self {
        let (mut log, _) = Log::open(SimMedium::new(size), 1).unwrap();
        let placement = Placement::default();
        let metadata = CopyMetadata {
            membership: Membership::from(&placement),
            placement,
            unclean_elections: Vec::new(),
            integrity: Integrity { is_complete: true, ..Integrity::default() },
            lineage: Vec::new(),
            has_fork_mark: false,
            horizon: Position::default(),
        };
        log.append(VOLUME, &JournalEntry::CopyMetadata(metadata.into())).unwrap();
        let mut rig = Self { log, records: Vec::new(), under_way: None, flushes: Vec::new() };
        rig.settle();
        rig.flushes.clear();
        if is_mirrored {
            rig.log.start_mirroring();
        }
        rig
    }

    fn try_append(&mut self, len: usize) -> bool {
        let (index, mut body) = (self.records.len() as u64 + 1, vec![0; len]);
        SmallRng::seed_from_u64(index).fill(&mut body[..]);
        let position = Position { epoch: Epoch(1), index: Index(index) };
        let record = Record { position, body: body.into() };
        let mark = self.log.append(VOLUME, &JournalEntry::Record(record.clone()));
        mark.map(|mark| self.records.push((mark, record))).is_ok()
    }

    fn append(&mut self, len: usize) {
        assert!(self.try_append(len), "the journal is full");
    }

    fn complete(&mut self) {
        if let Some(flush) = self.under_way.take() {
            self.log.complete(&flush).unwrap();
            self.flushes.push(flush);
        }
    }

    fn begin(&mut self) -> bool {
        self.complete();
        self.under_way = self.log.begin_flush();
        self.under_way.is_some()
    }

    fn settle(&mut self) {
        assert!((0..1000).any(|_| !self.begin()), "the journal never comes to rest");
    }

    /// Flushes until the last record is confirmed, and no further.
    fn commit(&mut self) {
        self.complete();
        while self.records.last().is_some_and(|(mark, _)| self.log.flushed() < *mark) {
            assert!(self.begin());
            self.complete();
        }
    }

    fn release_all(&mut self) {
        self.log.release(VOLUME, Index(self.records.len() as u64));
    }

    /// The disk after a crash, with garbage in these pages.
    fn damaged(&self, pages: &[u64]) -> SimMedium {
        let (mut disk, mut garbage) = (self.log.medium().crashed(1), [0; PAGE as usize]);
        for &page in pages {
            SmallRng::seed_from_u64(!page).fill(&mut garbage[..]);
            disk.write(page, &garbage);
            disk.flush(page..page + PAGE).unwrap();
        }
        disk
    }

    fn confirmed(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.records.iter().filter(|(mark, _)| *mark <= self.log.flushed()).map(|(_, it)| it)
    }

    /// Whether the copy would vouch for a log that lacks a confirmed record.
    fn loses_silently(&self, pages: &[u64]) -> bool {
        let Recovery { copies, damage, .. } = read_journal(self.damaged(pages)).unwrap();
        let Some(copy) = copies.get(&VOLUME) else { return damage.is_none() };
        let written = |it: &Record| self.records[it.position.index.0 as usize - 1].1 == *it;
        assert!(copy.records.iter().all(written), "a record has been made up");
        let integrity = copy.metadata.as_ref().map(|it| it.integrity).unwrap_or_default();
        let end = integrity.damaged_through.max(copy.records.last().map(|it| it.position));
        (integrity.is_complete || damage.is_none())
            && end < self.confirmed().next_back().map(|it| it.position)
    }

    fn is_whole(&self, recovery: &Recovery) -> bool {
        let records = &recovery.copies[&VOLUME].records;
        recovery.damage.is_none() && records.last() == self.confirmed().next_back()
    }

    fn written_pages(&self) -> Vec<u64> {
        let pages = self.flushes.iter().flat_map(pages_of);
        pages.collect::<BTreeSet<_>>().into_iter().collect()
    }
}

fn pages_of(flush: &Flush) -> Vec<u64> {
    flush.pages().flat_map(|range| range.step_by(PAGE as usize)).collect()
}

fn pairs(pages: &[u64]) -> impl Iterator<Item = [u64; 2]> {
    (0..pages.len()).flat_map(move |a| (0..a).map(move |b| [pages[b], pages[a]]))
}

/// What starts a batch.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    /// A record of so many bytes, appended after the previous batch has ended.
    Record(usize),
    /// The same, appended while that batch is under way. Its header then does not vouch for it.
    EarlyRecord(usize),
    Idleness,
    /// Another volume's records are released, so this one's entries are copied forward.
    Release,
}

/// The records have one page, two, and too many for a mirror.
const CAUSES: [Cause; 7] = [
    Cause::Record(100),
    Cause::EarlyRecord(100),
    Cause::EarlyRecord(5000),
    Cause::Record(17_000),
    Cause::EarlyRecord(17_000),
    Cause::Idleness,
    Cause::Release,
];

/// The journal at the moment when the last record of this sequence is confirmed.
fn play(causes: &[Cause], is_mirrored: bool) -> Rig {
    let (mut rig, other) = (Rig::new(SIZE, is_mirrored), VolumeId(9));
    let position = Position { epoch: Epoch(1), index: Index(1) };
    let record = Record { position, body: vec![7; 30_000].into() };
    rig.log.append(other, &JournalEntry::Record(record)).unwrap();
    rig.settle();
    rig.flushes.clear();
    for &cause in causes {
        if !matches!(cause, Cause::EarlyRecord(_)) {
            rig.complete();
        }
        match cause {
            Cause::Record(len) | Cause::EarlyRecord(len) => rig.append(len),
            Cause::Idleness => _ = rig.log.mark_idle(),
            Cause::Release => rig.log.release(other, Index(1)),
        }
        rig.begin();
    }
    rig.commit();
    rig
}

/// Every sequence of up to `len` causes that ends in a record.
fn sequences(len: u32) -> impl Iterator<Item = Vec<Cause>> {
    let base = CAUSES.len();
    let sequence =
        move |len, code: usize| (0..len).map(|it| CAUSES[code / base.pow(it) % base]).collect();
    let all =
        (1..=len).flat_map(move |len| (0..base.pow(len)).map(move |code| sequence(len, code)));
    all.filter(|it: &Vec<_>| matches!(it.last(), Some(Cause::Record(_) | Cause::EarlyRecord(_))))
}

#[test]
fn one_damaged_page_never_loses_a_confirmed_record_silently() {
    for causes in sequences(4) {
        let rig = play(&causes, true);
        for page in rig.written_pages() {
            assert!(!rig.loses_silently(&[page]), "{causes:?}, with damage at {page}");
        }
    }
}

#[test]
fn no_more_pairs_of_damaged_pages_lose_a_record_silently_than_with_markers() {
    let mut totals = [0; 2];
    for causes in sequences(3) {
        let [marked, mirrored] = [false, true].map(|is_mirrored| {
            let rig = play(&causes, is_mirrored);
            pairs(&rig.written_pages()).filter(|pair| rig.loses_silently(pair)).count()
        });
        assert!(mirrored <= marked, "{causes:?}: {mirrored} pairs, against {marked}");
        totals = [totals[0] + marked, totals[1] + mirrored];
    }
    println!("silent pairs with markers, and with mirrors: {totals:?}");
    assert!(totals[1] > 0, "the test cannot see a loss");
}

#[test]
fn no_run_of_damaged_pages_loses_a_record_silently_unless_it_reaches_the_mirrors() {
    for causes in sequences(3) {
        let rig = play(&causes, true);
        for start in rig.written_pages() {
            let run: Vec<_> = (start..SIZE).step_by(PAGE as usize).take(16).collect();
            assert!(start < RING_START || !rig.loses_silently(&run), "{causes:?}, from {start}");
        }
    }
}

#[test]
fn a_batch_is_mended_unless_both_versions_of_one_page_are_damaged() {
    // The batch has a share of a large message between two small records.
    let mut rig = Rig::new(16 << 20, true);
    for len in [3000, 66_000, 3000] {
        rig.append(len);
    }
    rig.commit();
    let [flush] = &rig.flushes[..] else { panic!("the commit has taken several flushes") };
    let pages = pages_of(flush);
    let (own, mirror) = pages.split_at(pages.len() / 2);
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..50 {
        let either = own.iter().zip(mirror).map(|(&a, &b)| if rng.random() { a } else { b });
        let damaged: Vec<_> = either.collect();
        let (log, recovery) = Log::open(rig.damaged(&damaged), 2).unwrap();
        assert!(rig.is_whole(&recovery) && recovery.mended > 0, "with damage at {damaged:?}");
        let again = read_journal(log.medium().crashed(1)).unwrap();
        assert!(rig.is_whole(&again) && again.mended == 0, "the repair has not been written");
    }
}

#[test]
fn damage_to_any_byte_of_the_last_record_is_mended() {
    let mut rig = Rig::new(SIZE, true);
    rig.append(100);
    rig.commit();
    let start = pages_of(&rig.flushes[0])[0];
    for offset in start..start + 164 {
        let mut disk = rig.damaged(&[]);
        disk.damage(offset);
        let recovery = read_journal(disk).unwrap();
        assert!(rig.is_whole(&recovery) && recovery.mended == 1, "at {offset}");
    }
}

#[test]
fn an_idle_journal_reports_damage_to_both_versions() {
    let mut rig = Rig::new(SIZE, true);
    rig.append(100);
    rig.settle();
    let both = pages_of(&rig.flushes[0]);
    assert!(rig.loses_silently(&both) && rig.log.mark_idle());
    rig.settle();
    assert!(!rig.loses_silently(&both) && !rig.log.mark_idle());
}

/// A disk that keeps an image of itself from just before every flush.
struct Watched(SimMedium, Vec<SimMedium>);

impl Medium for Watched {
    fn size(&self) -> u64 {
        self.0.size()
    }
    fn is_volatile(&self) -> bool {
        false
    }
    fn read(&self, offset: u64, into: &mut [u8]) {
        self.0.read(offset, into);
    }
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        self.0.write(offset, bytes);
    }
    fn flush(&mut self, pages: std::ops::Range<u64>) -> std::io::Result<()> {
        self.1.push(self.0.clone());
        self.0.flush(pages)
    }
}

#[test]
fn a_crash_amid_a_repair_loses_nothing() {
    let mut rig = Rig::new(SIZE, true);
    for len in [3000, 6000, 2000] {
        rig.append(len);
    }
    rig.commit();
    let pages = pages_of(&rig.flushes[0]);
    let count = pages.len() / 2;
    for choice in 0..1 << count {
        let damaged: Vec<_> = (0..count).map(|it| pages[it + (choice >> it & 1) * count]).collect();
        let (log, _) = Log::open(Watched(rig.damaged(&damaged), Vec::new()), 2).unwrap();
        for (image, seed) in
            log.medium().1.iter().flat_map(|it| (0..20).map(move |seed| (it, seed)))
        {
            assert!(rig.is_whole(&read_journal(image.crashed(seed)).unwrap()), "{damaged:?}");
        }
    }
}

#[test]
fn a_journal_whose_disk_hangs_is_full_before_its_head_reaches_a_needed_mirror() {
    let mut rig = Rig::new(8 * SIZE, true);
    rig.append(100);
    rig.commit();
    let own = pages_of(&rig.flushes[0])[0];
    while rig.try_append(3000) {}
    assert!(rig.log.fill() > 0.99 && rig.log.room() < 3000);
    while rig.log.append(VOLUME, &JournalEntry::Seal(Epoch(1))).is_ok() {}
    assert!(!rig.loses_silently(&[own]));
    rig.settle();
    assert!(rig.log.fill() < 0.5, "the mirror is still in the way");
}

#[test]
fn the_largest_record_fits_whatever_has_been_mirrored() {
    for size in [SIZE, 2 * SIZE, 32 * SIZE] {
        let mut rig = Rig::new(size, true);
        let mut under_way = Vec::new();
        for _ in 0..5 {
            rig.append((size / 40).min(70_000) as usize);
            under_way.extend(rig.log.begin_flush());
        }
        for flush in &under_way {
            rig.log.complete(flush).unwrap();
        }
        rig.settle();
        rig.append((size / 8) as usize);
    }
}

#[test]
fn either_anchor_is_enough_while_mirrors_go_round_the_ring() {
    let (mut rig, mut single_flushes) = (Rig::new(2 * SIZE, true), 0);
    for round in 1..=600 {
        // The journal fills far enough for its mirrors to reach the tail.
        if round % 50 == 0 {
            rig.release_all();
        }
        rig.append(9000);
        rig.flushes.clear();
        rig.commit();
        single_flushes += usize::from(rig.flushes.len() == 1);
        for anchor in [PAGE, 2 * PAGE] {
            assert!(rig.is_whole(&read_journal(rig.damaged(&[anchor])).unwrap()), "round {round}");
        }
    }
    assert!((300..600).contains(&single_flushes), "{single_flushes} commits had one flush");
}

#[test]
fn a_lap_leaves_no_byte_of_an_old_mirror() {
    const OLD: u8 = 0xa5;
    let (mut log, _) = Log::open(SimMedium::new(SIZE), 1).unwrap();
    log.start_mirroring();
    let mut indexes = 1..;
    for (body, has_old) in [(vec![OLD; 4000], true), (vec![1; 65], false)] {
        for index in indexes.by_ref().take((SIZE / PAGE) as usize).map(Index) {
            let position = Position { epoch: Epoch(1), index };
            let record = Record { position, body: body.clone().into() };
            log.append(VOLUME, &JournalEntry::Record(record)).unwrap();
            log.release(VOLUME, index);
            while let Some(flush) = log.begin_flush() {
                log.complete(&flush).unwrap();
            }
        }
        let mut bytes = vec![0; SIZE as usize];
        log.medium().crashed(1).read(0, &mut bytes);
        assert_eq!(bytes.windows(8).any(|it| it == [!OLD; 8]), has_old);
    }
}

#[test]
fn the_place_and_form_of_a_mirror_do_not_change() {
    for (size, distance) in [(16 << 20, 6_414_336), (256 << 20, 71_835_648)] {
        let mut rig = Rig::new(size, true);
        rig.append(100);
        rig.commit();
        let [own, mirror] = pages_of(&rig.flushes[0])[..] else { panic!("it has no mirror") };
        assert_eq!(mirror - own, distance);
        let [own, mirror] = [own, mirror].map(|offset| {
            let mut page = [0; PAGE as usize];
            rig.log.medium().read(offset, &mut page);
            page
        });
        assert_eq!(own.map(|byte| !byte), mirror);
    }
}
