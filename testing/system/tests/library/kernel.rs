//! Raw calls that go by the kernel's memory, on files that the library has opened (R15).

use std::fs::{self, File};
use std::io::{IoSlice, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;

use rustix::io::{ReadWriteFlags, pwritev2};

use crate::{check_raw as check, raw_contents, wait_until_served};

const OPENS: usize = 40;

fn raw_sendfile(file: &File, offset: u64) -> String {
    emberfs_harness::sendfile(file, offset, 1 << 14).unwrap()
}

#[test]
fn a_raw_sendfile_sees_every_change_even_after_the_flags_are_set() {
    check(|dir, other| {
        wait_until_served(dir, || drop(fs::metadata(dir)));
        for (round, writer) in [dir, other].into_iter().cycle().take(OPENS).enumerate() {
            fs::write(dir.join("file"), "old").unwrap();
            let file = File::options().read(true).write(round % 4 < 2).open(dir.join("file"));
            let file = file.unwrap();
            let flags = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETFL) };
            assert_eq!(flags & (libc::O_DIRECT | libc::O_NOFOLLOW), 0);
            assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFL, flags) }, 0);
            let writer = File::options().write(true).open(writer.join("file")).unwrap();
            assert_eq!(raw_sendfile(&file, 0), "old");
            writer.write_all_at(b"new and more", 0).unwrap();
            writer.sync_all().unwrap();
            assert_eq!(raw_sendfile(&file, 3), " and more");
            assert_eq!(raw_sendfile(&file, 0), "new and more");
        }
    });
}

#[test]
fn a_raw_append_by_flag_overwrites_nothing() {
    check(|dir, other| {
        wait_until_served(dir, || drop(fs::metadata(dir)));
        let mut rival = File::options().append(true).create(true).open(other.join("file")).unwrap();
        for round in 0..OPENS {
            let file = File::options().read(round % 2 == 0).write(true).open(dir.join("file"));
            let file = file.unwrap();
            rival.write_all(b"<2>").unwrap();
            pwritev2(&file, &[IoSlice::new(b"<1>")], 0, ReadWriteFlags::APPEND).unwrap();
        }
        assert_eq!(
            String::from_utf8(raw_contents(&dir.join("file"))).unwrap(),
            "<2><1>".repeat(OPENS)
        );
    });
}

#[test]
fn a_raw_append_counts_its_offset_from_where_the_library_left_the_end() {
    let raw_append = |file: &File| {
        rustix::io::write(file, b"raw").unwrap();
        rustix::fs::tell(file).unwrap()
    };
    check(|dir, _| {
        wait_until_served(dir, || drop(fs::metadata(dir)));
        for round in 0..2 * OPENS {
            let mut options = File::options();
            options
                .read((4..OPENS).contains(&round))
                .write(true)
                .create(true)
                .append(round % 2 == 0);
            let mut file = options.open(dir.join(round.to_string())).unwrap();
            file.write_all(b"first").unwrap();
            file.write_all(b"second").unwrap();
            if round % 2 == 1 {
                assert_eq!(
                    unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFL, libc::O_APPEND) },
                    0
                );
            }
            assert_eq!(raw_append(&file), 14, "round {round}");
            file.set_len(2).unwrap();
            assert_eq!(raw_append(&file), 5, "round {round}");
            file.set_len(100).unwrap();
            assert_eq!(raw_append(&file), 103, "round {round}");
        }
    });
}

#[test]
fn raw_appends_that_take_turns_on_one_machine_count_each_other() {
    check(|dir, _| {
        wait_until_served(dir, || drop(fs::metadata(dir)));
        for round in 0..OPENS {
            let path = dir.join(round.to_string());
            let open = || File::options().read(true).append(true).create(true).open(&path).unwrap();
            let files = [open(), open()];
            for (file, end) in files.iter().cycle().zip(1..=4) {
                rustix::io::write(file, b"x").unwrap();
                assert_eq!(rustix::fs::tell(file), Ok(end), "round {round}");
            }
        }
    });
}
