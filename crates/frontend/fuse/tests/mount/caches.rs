//! What the kernel remembers never hides what another machine has done (R10).

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::unix::fs::{FileExt, symlink};
use std::process::Command;

use emberfs_types::{Call, Invalidation, Op, Position, Reply};
use memmap2::MmapOptions;

use crate::errno;
use crate::machine::Machine;

/// Two machines, and a file that the first has open and has read.
fn warm(contents: &str) -> (Machine, Machine, File) {
    let here = Machine::new();
    let there = here.neighbour();
    fs::write(there.path("file"), contents).unwrap();
    let file = File::options().read(true).append(true).open(here.path("file")).unwrap();
    assert_eq!(std::io::read_to_string(&file).unwrap(), contents);
    (here, there, file)
}

#[test]
fn an_open_file_follows_growth_and_shrinkage() {
    let (_here, there, mut file) = warm("one");
    fs::write(there.path("file"), "one two").unwrap();
    assert_eq!(std::io::read_to_string(&file).unwrap(), " two");
    fs::write(there.path("file"), "1").unwrap();
    assert_eq!(file.read_at(&mut [0; 8], 0).unwrap(), 1);
    fs::write(there.path("file"), "12345").unwrap();
    assert_eq!(file.seek(SeekFrom::End(0)).unwrap(), 5);
}

#[test]
fn an_append_lands_at_the_true_end() {
    let (_here, there, mut file) = warm("one");
    fs::write(there.path("file"), "one two").unwrap();
    file.write_all(b" three").unwrap();
    assert_eq!(fs::read(there.path("file")).unwrap(), b"one two three");
}

/// Since Linux 6.5 `sendfile` reads the page cache even where `read` does not. This much the kernel
/// does unasked, and the library relies on it.
#[test]
fn sendfile_is_fresh_after_an_open_a_stat_or_a_write_on_this_machine() {
    let (here, there, file) = warm("old");
    let send = || {
        let (reader, writer) = std::io::pipe().unwrap();
        rustix::fs::sendfile(writer, &file, Some(&mut 0), 100).unwrap();
        std::io::read_to_string(reader).unwrap()
    };
    assert_eq!(send(), "old");

    fs::write(there.path("file"), "new").unwrap();
    let reopened = File::options().write(true).open(here.path("file")).unwrap();
    assert_eq!(send(), "new");

    fs::write(there.path("file"), "longer").unwrap();
    file.metadata().unwrap();
    assert_eq!(send(), "longer");

    reopened.write_all_at(b"L", 0).unwrap();
    assert_eq!(send(), "Longer");
}

#[test]
fn names_links_and_listings_are_fresh() {
    let (here, there, _file) = warm("");
    let listing = || fs::read_dir(here.path("")).unwrap().count();
    assert_eq!((here.path("link").is_symlink(), listing()), (false, 1));
    for target in ["first", "second"] {
        symlink(target, there.path("link")).unwrap();
        assert_eq!(fs::read_link(here.path("link")).unwrap().to_str(), Some(target));
        assert_eq!(listing(), 2);
        fs::remove_file(there.path("link")).unwrap();
    }
    assert_eq!((here.path("link").is_symlink(), listing()), (false, 1));
}

#[test]
fn directories_that_swapped_places_elsewhere_are_found_where_they_now_are() {
    let (here, there, _file) = warm("");
    fs::create_dir_all(here.path("a/b")).unwrap();
    let _pinned = File::open(here.path("a/b")).unwrap();
    fs::rename(there.path("a/b"), there.path("b")).unwrap();
    fs::rename(there.path("a"), there.path("b/a")).unwrap();
    assert!(fs::metadata(here.path("b/a")).unwrap().is_dir());
    assert_eq!(errno(fs::metadata(here.path("a"))), libc::ENOENT);
}

#[test]
fn a_new_private_mapping_is_fresh_and_a_shared_one_is_refused() {
    let (here, there, file) = warm("old");
    // SAFETY: nothing changes the file while a mapping of it is being read.
    let map = |file: &File| unsafe { MmapOptions::new().map_copy_read_only(file) }.unwrap();
    assert_eq!(&*map(&file), b"old");
    fs::write(there.path("file"), "new").unwrap();
    assert_eq!(&*map(&File::open(here.path("file")).unwrap()), b"new");
    // SAFETY: it is never read.
    assert_eq!(errno(unsafe { MmapOptions::new().map(&file) }), libc::ENODEV);
}

#[test]
fn a_program_runs_as_it_now_is() {
    let here = Machine::new();
    let there = here.neighbour();
    for (program, succeeds) in [("/bin/true", true), ("/bin/false", false)] {
        fs::copy(program, there.path("program")).unwrap();
        assert_eq!(Command::new(here.path("program")).status().unwrap().success(), succeeds);
    }
}

/// Another machine gives an open file the name that is being created, and then appends to it.
#[test]
fn a_create_that_finds_an_open_file_does_not_take_its_size_back() {
    let (here, _there, file) = warm("");
    let mut is_open = false;
    here.answer_with(move |files, call| {
        if matches!(call.op, Op::Create(_)) {
            files.link("file", "new");
        } else if is_open && call.op == Op::GetAttr {
            // Its answer would correct the size.
            return None;
        }
        let answer = files.execute(call);
        if let (Op::Open { .. }, &Ok(Reply::Found(file, _))) = (&call.op, &answer) {
            let (offset, data, sync, drop_setid) = (None, "more".into(), true, false);
            let op = Op::Write(emberfs_types::Write { offset, data, sync, drop_setid });
            files.execute(&Call { op, ..call.clone() }).unwrap();
            let (shrunk, foreign, position) = (false, true, Position::default());
            let change =
                Invalidation { file, size: 4, shrunk, foreign, start: 0, end: 4, position };
            files.unreported.push(change);
            is_open = true;
        }
        Some(answer)
    });
    here.take_calls();
    let size = std::thread::scope(|scope| {
        scope.spawn(|| File::options().append(true).create(true).open(here.path("new")).unwrap());
        here.await_call(|call| matches!(call.op, Op::Open { .. }));
        here.await_call(|call| call.op == Op::GetAttr);
        let size = rustix::io::ioctl_fionread(&file);
        here.answer_waiting(true);
        size
    });
    assert_eq!(size, Ok(4));
}
