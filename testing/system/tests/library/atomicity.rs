//! A call that the library serves is as atomic as a system call, against threads and signals' handlers (R15).

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::{ptr, thread};

use crate::{Child, LAZY, check, check_with, create, raw_contents};

const THREADS: usize = 4;

fn in_threads(act: impl Fn(usize) + Sync) {
    thread::scope(|scope| {
        for number in 0..THREADS {
            let act = &act;
            scope.spawn(move || act(number));
        }
    });
}

#[test]
fn threads_that_seek_to_the_end_and_write_overwrite_nothing() {
    check(|dir, other| {
        let file = create(&other.join("file"));
        in_threads(|_| {
            for _ in 0..200 {
                (&file).seek(SeekFrom::End(0)).unwrap();
                (&file).write_all(b"record").unwrap();
            }
        });
        file.sync_all().unwrap();
        assert_eq!(raw_contents(&dir.join("file")).len(), THREADS * 200 * 6);
    });
}

#[test]
fn appends_through_one_descriptor_leave_its_offset_at_the_end() {
    check(|dir, _| {
        for round in 0..100 {
            let path = dir.join(round.to_string());
            let mut file = &File::options().create(true).append(true).open(path).unwrap();
            let append = move || (0..5).for_each(|_| { file }.write_all(b"record").unwrap());
            if round % 2 == 0 {
                in_threads(|_| append());
            } else {
                [(); THREADS].map(|()| Child::fork(append)).into_iter().for_each(Child::wait);
            }
            assert_eq!(file.stream_position().unwrap(), THREADS as u64 * 5 * 6, "round {round}");
        }
    });
}

#[test]
fn each_read_and_write_at_a_shared_offset_gets_a_range_of_its_own() {
    const CALLS: usize = 500;
    check(|dir, _| {
        fs::write(dir.join("file"), [b'-'; THREADS * CALLS]).unwrap();
        let mut file = &File::options().read(true).write(true).open(dir.join("file")).unwrap();
        in_threads(move |number| {
            for _ in 0..CALLS {
                if number % 2 == 0 {
                    { file }.write_all(b"w").unwrap();
                } else {
                    let mut byte = [0];
                    { file }.read_exact(&mut byte).unwrap();
                    assert_eq!(&byte, b"-");
                }
            }
        });
        assert_eq!(file.stream_position().unwrap(), (THREADS * CALLS) as u64);
        let written = raw_contents(&dir.join("file")).into_iter().filter(|&it| it == b'w');
        assert_eq!(written.count(), THREADS / 2 * CALLS);
    });
}

#[test]
fn threads_that_copy_from_one_descriptor_to_files_get_each_record_once() {
    const RECORDS: u32 = 2000;
    check_with(LAZY, |_, dir| {
        let records: Vec<_> = (0..RECORDS).flat_map(u32::to_be_bytes).collect();
        fs::write(dir.join("source"), records).unwrap();
        let source = File::open(dir.join("source")).unwrap();
        in_threads(|number| {
            let target = create(&dir.join(number.to_string()));
            let (to, from) = (target.as_raw_fd(), source.as_raw_fd());
            while unsafe { libc::sendfile(to, from, ptr::null_mut(), 4) } > 0 {}
        });
        let all: Vec<_> =
            (0..THREADS).flat_map(|number| raw_contents(&dir.join(number.to_string()))).collect();
        let mut all: Vec<_> = all.as_chunks().0.iter().map(|it| u32::from_be_bytes(*it)).collect();
        all.sort_unstable();
        assert!(all.iter().copied().eq(0..RECORDS), "{} were copied", all.len());
    });
}
