//! How the tail, the cache and the shared area divide the work.

use bytes::Bytes;
use emberfs_fs::Miss;
use emberfs_types::{AdminOp, Block, Damage, Edit, Index, InodeId, Kind, Op, Reply};

use crate::fixture::*;

#[test]
fn hot_files_do_not_reach_the_area() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &write(None, "old")).unwrap();
    primary.digest_all();
    primary.run(ROOT, &lookup("absent")).unwrap_err();
    primary.area.work.set(0);

    primary.run(ROOT, &lookup("absent")).unwrap_err();
    primary.run(ROOT, &lookup("file")).unwrap();
    primary.run(file, &write(None, "a")).unwrap();
    primary.run(file, &write(None, "b")).unwrap();
    assert_eq!(primary.run(file, &read(3, 9)), Ok(Reply::Data("ab".into())));
    assert_eq!(primary.area.work.get(), 0);
}

#[test]
fn a_log_that_is_read_after_each_change_reaches_the_area_once() {
    let mut primary = Primary::new();
    let log = primary.make(ROOT, "log", Kind::File);
    primary.run(log, &write(None, "abc")).unwrap();
    primary.digest_all();
    primary.run(log, &read(0, 9)).unwrap();

    for (change, contents) in [
        (write(None, "de"), "abcde"),
        (write(Some(1), "X"), "aXcde"),
        (truncate(2), "aX"),
        (write(Some(4), "fg"), "aX\0\0fg"),
    ] {
        primary.run(log, &change).unwrap();
        primary.digest_all();
        primary.area.work.set(0);
        assert_eq!(primary.run(log, &read(0, 9)), Ok(Reply::Data(contents.into())));
        assert_eq!(primary.area.work.get(), 0);
    }
}

#[test]
fn a_log_of_a_megabyte_that_is_read_in_steps_is_cached_by_its_second_reading() {
    let mut primary = Primary::with_cache(64 << 20);
    let log = primary.make(ROOT, "log", Kind::File);
    primary.run(log, &write(None, vec![7; 1 << 20])).unwrap();
    primary.digest_all();
    for reaches_area in [true, true, false] {
        primary.area.work.set(0);
        for step in 0..128 {
            assert_eq!(
                primary.run(log, &read(step * 8192, 8192)),
                Ok(Reply::Data(vec![7; 8192].into()))
            );
        }
        assert_eq!(primary.area.work.get() > 0, reaches_area);
    }
}

#[test]
fn appends_that_nobody_reads_do_not_fill_the_cache() {
    let mut primary = Primary::with_cache(64 << 20);
    let mbox = primary.make(ROOT, "mbox", Kind::File);
    for byte in 0..10 {
        primary.run(mbox, &write(None, vec![byte; 10_000])).unwrap();
        primary.digest_all();
        primary.run(mbox, &read(0, 10_000)).unwrap();
    }
    primary.area.work.set(0);
    assert_eq!(primary.run(mbox, &read(99_999, 9)), Ok(Reply::Data(vec![9].into())));
    assert_eq!(primary.area.work.get(), 1);
}

#[test]
fn a_small_directory_that_is_listed_after_each_change_reaches_the_area_once() {
    let mut primary = Primary::new();
    for text in ["a", "b"] {
        primary.make(ROOT, text, Kind::File);
    }
    primary.digest_all();
    primary.list(ROOT, 100);

    for (change, names) in [
        (create("c", Kind::File, 0o600), "abc"),
        (rename("a", ROOT, "d"), "bcd"),
        (rename("d", ROOT, "b"), "bc"),
        (unlink("c"), "b"),
    ] {
        primary.area.work.set(0);
        primary.run(ROOT, &change).unwrap();
        primary.digest_all();
        let mut listed = primary.list(ROOT, 1);
        listed.sort_by_key(|(name, _)| name.clone());
        assert!(listed.iter().map(|(name, _)| name.as_bytes()[0]).eq(names.bytes()));
        for (name, entry) in listed {
            assert_eq!(found(primary.run(ROOT, &Op::Lookup(name))).0, entry.inode);
        }
        primary.run(ROOT, &lookup(&format!("not {names}"))).unwrap_err();
        assert_eq!(primary.area.work.get(), 0);
    }
}

#[test]
fn a_listing_stays_whole_as_it_outgrows_the_cache() {
    for cache_bytes in [100 << 10, 100 << 20] {
        let mut primary = Primary::with_cache(cache_bytes);
        for count in 1..=2500 {
            primary.make(ROOT, &count.to_string(), Kind::File);
            if count % 250 == 10 {
                primary.digest_all();
                assert_eq!(primary.list(ROOT, 100).len(), count);
            }
        }
    }
}

#[test]
fn what_was_born_in_the_tail_does_not_reach_the_area() {
    let mut primary = Primary::with_cache(0);
    let dir = primary.make(ROOT, "dir", Kind::Directory);
    primary.area.work.set(0);

    let file = primary.make(dir, "file", Kind::File);
    primary.run(file, &write(Some(2), "x")).unwrap();
    assert_eq!(primary.run(file, &read(0, 9)), Ok(Reply::Data("\0\0x".into())));
    primary.run(dir, &lookup("absent")).unwrap_err();
    assert_eq!(primary.list(dir, 10).len(), 1);
    assert_eq!(primary.area.work.get(), 0);
}

#[test]
fn a_large_listing_is_whole_and_reads_each_stored_name_about_once() {
    const STORED: usize = 6000;
    let mut primary = Primary::new();
    let mut names: Vec<_> = (0..STORED).map(|n| n.to_string()).collect();
    names.sort_by_key(|text| name(text).cookie());
    for text in &names {
        primary.make(ROOT, text, Kind::File);
    }
    primary.digest_all();
    // A run of removed names that is many pages long, and new ones scattered all over.
    for text in names.drain(1000..4000) {
        primary.run(ROOT, &unlink(&text)).unwrap();
    }
    for text in (0..500).map(|n| format!("new{n}")) {
        primary.make(ROOT, &text, Kind::File);
        names.push(text);
    }
    names.sort_by_key(|text| name(text).cookie());

    primary.area.work.set(0);
    let listed = primary.list(ROOT, 50);
    assert!(listed.into_iter().map(|(name, _)| name).eq(names.iter().map(|text| name(text))));
    assert!(primary.area.work.get() < 2 * STORED);
}

#[test]
fn a_large_digest_retires_in_steps_and_reads_are_right_meanwhile() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    let contents: Vec<u8> = (0..251).cycle().take(3000).collect();
    for &byte in &contents {
        primary.run(file, &write(None, vec![byte])).unwrap();
    }
    primary.store(primary.stream.len());
    primary.volume.digested(primary.last());
    assert_eq!(primary.volume.last_change(file), primary.last());
    while primary.volume.tidy(256) {
        assert_eq!(primary.run(file, &read(0, 9000)), Ok(Reply::Data(contents.clone().into())));
    }
    assert_eq!(primary.volume.last_change(file), Index(0));
}

#[test]
fn damage_is_reported_and_never_read_as_a_hole() {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &write(None, "contents")).unwrap();
    primary.digest_all();
    assert!(primary.disk.damage_file(VOLUME, file));
    assert_eq!(
        primary.try_plan(&process(1), file, &read(0, 9)),
        Err(Damage::Block(VOLUME, Block { inode: file, start: 0, end: 8 }).into())
    );
    assert!(primary.try_plan(&process(1), file, &Op::GetAttr).is_ok());
}

/// Begins a read of a cold file, and lets the disk give what it has now.
fn overtaken_read() -> (Primary, InodeId) {
    let mut primary = Primary::new();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &write(None, "old")).unwrap();
    primary.digest_all();
    primary.area.is_cold = true;
    let Err(Miss::Cold(query)) = primary.try_plan(&process(1), file, &read(0, 9)) else { panic!() };
    primary.begin_fetch(&query);
    primary.read_for_fetch(0);
    (primary, file)
}

#[test]
fn one_fetch_is_enough_although_its_file_is_written_and_digested_meanwhile() {
    let (mut primary, file) = overtaken_read();
    primary.run(file, &write(Some(1), "ther")).unwrap();
    primary.store(primary.stream.len());
    primary.volume.digested(primary.last());
    primary.volume.tidy(256);
    primary.end_fetch(0);
    let plan = primary.try_plan(&process(1), file, &read(0, 9)).unwrap();
    assert_eq!(plan.answer, Ok(Reply::Data("other".into())));
}

#[test]
fn a_fetch_that_hangs_does_not_keep_the_tail_for_ever_and_is_then_not_believed() {
    let (mut primary, file) = overtaken_read();
    let data = Bytes::from(vec![b'n'; 1 << 20]);
    for _ in 0..65 {
        primary.run(file, &write(Some(0), data.clone())).unwrap();
    }
    primary.store(primary.stream.len());
    primary.volume.digested(primary.last());
    primary.volume.tidy(256);
    assert_eq!(primary.volume.last_change(file), Index(0));
    primary.end_fetch(0);
    assert_eq!(primary.run(file, &read(0, 9)), Ok(Reply::Data("nnnnnnnnn".into())));
}

#[test]
fn a_lost_number_is_not_reused_however_many_epochs_leave_nothing() {
    let mut primary = Primary::new();
    let mut shown = ROOT;
    for _ in 0..4 {
        let file = primary.make(ROOT, "file", Kind::File);
        assert!(file > shown);
        shown = file;
        primary.take_over(0, 0);
    }
}

#[test]
fn a_number_is_not_shown_further_ahead_than_the_next_epoch_skips() {
    let mut primary = Primary::new();
    primary.volume.apply(Index((1 << 20) + 9), &Edit::default(), None);
    assert_eq!(
        primary.plan(&process(1), ROOT, &create("x", Kind::File, 0)).commit_dependency,
        Index(10)
    );
}

#[test]
fn no_page_ends_between_names_that_share_a_cookie() {
    const PAIR: [&str; 2] = ["nhamagkdebljdhed", "ocnphdhdkibgohca"];
    let cookie = name(PAIR[0]).cookie();
    assert_eq!(name(PAIR[1]).cookie(), cookie);
    let others = (0..).map(|n: u32| n.to_string());
    let earlier: Vec<_> = others.filter(|it| name(it).cookie() < cookie).take(33).collect();
    // Either name may be in the area or in the tail, and the area's first batch has 32 names.
    for (before, stored) in
        [0, 1, 30, 31, 32].into_iter().flat_map(|n| (0..4).map(move |it| (n, it)))
    {
        let mut primary = Primary::new();
        let (old, new): (Vec<_>, Vec<_>) = (0..2).partition(|index| stored >> index & 1 == 1);
        for text in
            earlier[..before].iter().map(String::as_str).chain(old.iter().map(|&it| PAIR[it]))
        {
            primary.make(ROOT, text, Kind::File);
        }
        primary.digest_all();
        for index in new {
            primary.make(ROOT, PAIR[index], Kind::File);
        }
        for limit in 1..36 {
            assert_eq!(primary.list(ROOT, limit).len(), before + 2, "{stored} {limit}");
        }
    }
}

#[test]
fn a_seek_finds_the_hole_behind_any_number_of_undigested_writes() {
    // The writes either replace stored bytes, or fill the gaps between them.
    for stored in ["ab", "a"] {
        let mut primary = Primary::new();
        let file = primary.make(ROOT, "file", Kind::File);
        primary.run(file, &truncate(1000)).unwrap();
        for offset in (0..200).step_by(2) {
            primary.run(file, &write(Some(offset), stored)).unwrap();
        }
        primary.digest_all();
        for offset in (1..200).step_by(2) {
            primary.run(file, &write(Some(offset), "c")).unwrap();
        }
        assert_eq!(primary.run(file, &Op::Seek { offset: 0, hole: true }), Ok(Reply::Offset(200)));
    }
}

/// A cold file of 3,000 bytes under a quota, with a hundred separate bytes from each of these offsets.
fn sparse_file(starts: &[u64]) -> (Primary, InodeId) {
    let mut primary = Primary::new();
    primary.run(ROOT, &Op::Admin(AdminOp::SetQuota { bytes: Some(1 << 20), files: None })).unwrap();
    let file = primary.make(ROOT, "file", Kind::File);
    primary.run(file, &truncate(3000)).unwrap();
    for offset in starts.iter().flat_map(|&start| (start..start + 200).step_by(2)) {
        primary.run(file, &write(Some(offset), "a")).unwrap();
    }
    primary.digest_all();
    primary.area.is_cold = true;
    (primary, file)
}

#[test]
fn data_that_is_cut_or_punched_out_of_a_sparse_file_stops_counting() {
    let punch = |len| Op::Allocate { offset: 500, len, zero: true, grow: false, drop_setid: false };
    let cuts = [(truncate(1000), 0), (truncate(1020), 10), (truncate(1180), 90)];
    for (op, left) in cuts.into_iter().chain([(punch(1000), 0), (punch(680), 10)]) {
        let (mut primary, file) = sparse_file(&[1000]);
        primary.run(file, &op).unwrap();
        assert_eq!(primary.stat(file).stored, left, "{op:?}");
    }
}

#[test]
fn a_damaged_sparse_file_can_be_truncated_under_a_quota() {
    let (mut primary, file) = sparse_file(&[1000]);
    assert!(primary.disk.damage_file(VOLUME, file));
    primary.run(file, &truncate(1020)).unwrap();
    assert!(primary.stat(file).stored >= 10);
}

#[test]
fn a_cut_amid_tens_of_thousands_of_pieces_is_counted_exactly() {
    let punch =
        |len| Op::Allocate { offset: 40_001, len, zero: true, grow: false, drop_setid: false };
    let starts: Vec<_> = (0..120_000).step_by(200).collect();
    for (op, left) in [(truncate(40_001), 20_002), (punch(40_000), 40_001)] {
        let (mut primary, file) = sparse_file(&starts);
        for offset in [101, 50_001] {
            primary.run(file, &write(Some(offset), "b")).unwrap();
        }
        primary.run(file, &op).unwrap();
        assert_eq!(primary.stat(file).stored, left, "{op:?}");
    }
}

/// A file of 200 pieces, of which a truncation has left 100 and could not count them.
fn miscounted_file() -> (Primary, InodeId) {
    let (mut primary, file) = sparse_file(&[1000, 2000]);
    (primary.area.is_cold, primary.area.map_reach) = (false, Some(2));
    primary.run(file, &truncate(1500)).unwrap();
    assert!(primary.stat(file).stored > 100);
    (primary, file)
}

fn recount(primary: &mut Primary, steps: usize) {
    for _ in 0..steps {
        if let Some(edit) = primary.volume.recount(&primary.area).unwrap() {
            primary.append(&process(1), &edit);
        }
    }
}

#[test]
fn a_cut_amid_more_pieces_than_its_reads_can_map_is_counted_exactly_by_any_primary() {
    for is_digested in [false, true] {
        let (mut primary, file) = miscounted_file();
        let before = primary.stat(file);
        recount(&mut primary, 30);
        if is_digested {
            primary.digest_all();
        }
        primary.take_over(primary.stream.len(), primary.stored);
        recount(&mut primary, 1000);
        assert_eq!(primary.stat(file), emberfs_types::Inode { stored: 100, ..before });
        assert_eq!((primary.volume.space().used.bytes, primary.volume.recounting()), (100, None));
    }
}

#[test]
fn a_recount_takes_in_the_changes_on_both_sides_of_it() {
    let punch = Op::Allocate { offset: 1000, len: 20, zero: true, grow: false, drop_setid: false };
    let changes = [(write(Some(10), "abc"), 103), (write(Some(1400), "abc"), 103), (punch, 90)];
    for (op, left) in changes.into_iter().chain([(truncate(1020), 10), (truncate(0), 0)]) {
        let (mut primary, file) = miscounted_file();
        recount(&mut primary, 30);
        primary.run(file, &op).unwrap();
        recount(&mut primary, 2000);
        assert_eq!(
            (primary.stat(file).stored, primary.volume.recounting()),
            (left, None),
            "{op:?}"
        );
        assert_eq!(primary.volume.space().used.bytes, left, "{op:?}");
    }
}

#[test]
fn a_truncation_waits_for_few_reads_however_many_writes_are_undigested() {
    let (mut primary, file) = sparse_file(&(0..3000).step_by(200).collect::<Vec<_>>());
    for offset in (0..3000).step_by(20) {
        primary.run(file, &write(Some(offset), "b")).unwrap();
    }
    let mut reads = 0;
    while let Err(Miss::Cold(query)) = primary.try_plan(&process(1), file, &truncate(10)) {
        primary.begin_fetch(&query);
        primary.end_fetches();
        reads += 1;
    }
    assert!(reads < 200, "{reads}");
    primary.run(file, &truncate(10)).unwrap();
    assert_eq!(primary.stat(file).stored, 5);
}
