//! One file or name, used from three machines at once.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use crate::runner::{Mounts, paths};

pub fn appends_from_three_machines_are_whole_and_in_order(mounts: &Mounts) {
    const WRITERS: usize = 9;
    const RECORDS: usize = 200;
    let record = |writer: usize, number: usize| {
        let len = if number == RECORDS / 2 { 1_000_000 } else { (number * 331 + writer) % 8192 };
        format!("{writer} {number} {}\n", writer.to_string().repeat(len))
    };
    let paths = paths(mounts, "log");
    thread::scope(|scope| {
        for (writer, path) in (0..WRITERS).zip(paths.iter().cycle()) {
            scope.spawn(move || {
                let mut log = File::options().append(true).create(true).open(path).unwrap();
                for number in 0..RECORDS {
                    log.write_all(record(writer, number).as_bytes()).unwrap();
                    if number % 4 == 3 {
                        log.sync_data().unwrap();
                    }
                }
            });
        }
    });
    for path in &paths {
        let mut next = [0; WRITERS];
        for line in fs::read_to_string(path).unwrap().split_inclusive('\n') {
            let writer: usize = line.split(' ').next().unwrap().parse().unwrap();
            assert!(line == record(writer, next[writer]), "{writer}'s record {}", next[writer]);
            next[writer] += 1;
        }
        assert_eq!(next, [RECORDS; WRITERS]);
    }
}

pub fn synced_contents_are_seen_at_once_through_warm_caches(mounts: &Mounts) {
    let open =
        |path| File::options().read(true).write(true).create(true).truncate(false).open(path);
    let files = paths(mounts, "file").map(|path| open(path).unwrap());
    let mut expected = Vec::new();
    for round in 0..120_u8 {
        // Each of the three kinds of change is made by each node.
        let writer = &files[usize::from(round / 3) % 3];
        match round % 3 {
            0 => {
                writer.write_all_at(&[round; 5000], expected.len() as u64).unwrap();
                expected.extend([round; 5000]);
            }
            1 => {
                writer.write_all_at(&[round; 3000], 1000).unwrap();
                expected[1000..4000].fill(round);
            }
            _ => {
                expected.truncate(expected.len() - 4500);
                writer.set_len(expected.len() as u64).unwrap();
            }
        }
        writer.sync_data().unwrap();
        // Reading several times earns a lease, and then uses it.
        for mut file in files.iter().cycle().take(9) {
            let mut seen = vec![0; expected.len() + 10_000];
            let len = file.read_at(&mut seen, 0).unwrap();
            assert!(seen[..len] == expected, "round {round}");
            assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), expected.len() as u64);
        }
    }
}

pub fn synced_names_are_seen_at_once_through_warm_caches(mounts: &Mounts) {
    let expect = |writer: &Path, name: Option<&str>| {
        File::open(writer).unwrap().sync_all().unwrap();
        for dir in mounts.iter().cycle().take(9) {
            let listed: Vec<_> =
                fs::read_dir(dir).unwrap().map(|e| e.unwrap().file_name()).collect();
            assert_eq!(listed, name.as_slice());
            for asked in ["tmp", "new"] {
                assert_eq!(fs::exists(dir.join(asked)).unwrap(), name == Some(asked));
            }
        }
    };
    for writer in mounts.iter().cycle().take(30) {
        expect(writer, None);
        File::create_new(writer.join("tmp")).unwrap();
        expect(writer, Some("tmp"));
        fs::rename(writer.join("tmp"), writer.join("new")).unwrap();
        expect(writer, Some("new"));
        fs::remove_file(writer.join("new")).unwrap();
    }
}

pub fn of_racing_creates_one_is_exclusive_and_the_others_share_its_file(mounts: &Mounts) {
    let together = Barrier::new(mounts.len());
    let race = |dir: &Path| {
        let round = |round| {
            together.wait();
            let exclusive = File::create_new(dir.join(format!("lock-{round}")));
            together.wait();
            let shared = File::create(dir.join(format!("file-{round}")));
            let errno = |error: std::io::Error| error.raw_os_error().unwrap();
            (exclusive.err().map(errno), shared.and_then(|file| file.metadata()).map_err(errno))
        };
        (0..200).map(round).collect::<Vec<_>>()
    };
    let outcomes = thread::scope(|scope| {
        mounts.each_ref().map(|dir| scope.spawn(|| race(dir))).map(|racer| racer.join().unwrap())
    });
    for round in 0..200 {
        let mut errors = outcomes.each_ref().map(|all| all[round].0);
        errors.sort_unstable();
        assert_eq!(errors, [None, Some(libc::EEXIST), Some(libc::EEXIST)]);
        let inodes = outcomes.each_ref().map(|all| all[round].1.as_ref().unwrap().ino());
        assert_eq!(inodes, [inodes[0]; 3]);
    }
}

pub fn a_name_that_is_replaced_by_rename_is_never_missing(mounts: &Mounts) {
    let (names, drafts) = (paths(mounts, "uidlist"), paths(mounts, "uidlist.tmp"));
    fs::write(&names[0], "0").unwrap();
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for name in &names {
            scope.spawn(|| {
                let mut last = 0;
                while !done.load(Ordering::Relaxed) {
                    let version: usize = fs::read_to_string(&*name).unwrap().parse().unwrap();
                    assert!(version >= last, "{version} after {last}");
                    last = version;
                }
            });
        }
        let replaced = (1..1500).try_for_each(|version| {
            let node = version / 500;
            fs::write(&drafts[node], version.to_string())?;
            fs::rename(&drafts[node], &names[node])
        });
        done.store(true, Ordering::Relaxed);
        replaced.unwrap();
    });
}
