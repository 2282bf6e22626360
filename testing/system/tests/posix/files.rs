//! Files of unusual shapes, and unusual ways to use them.

#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::read_to_string;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::process::Command;

use memmap2::MmapOptions;
use nix::fcntl::AtFlags;
use nix::unistd::linkat;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::errno;
use crate::runner::{Mounts, paths};

pub fn a_file_lives_while_any_machine_has_it_open(mounts: &Mounts) {
    let paths = paths(mounts, "file");
    for (holder, remover) in [(0, 1), (1, 0), (1, 2), (2, 2)] {
        fs::write(&paths[0], "before").unwrap();
        let file = File::options().read(true).write(true).open(&paths[holder]).unwrap();
        let brief = File::open(&paths[remover]).unwrap();
        fs::remove_file(&paths[remover]).unwrap();
        drop(brief);
        assert_eq!(errno(fs::metadata(&paths[holder])), libc::ENOENT);
        assert_eq!(fs::read_dir(&mounts[holder]).unwrap().count(), 0);

        // Time for a wrong decision to reclaim it.
        std::thread::sleep(std::time::Duration::from_secs(1));
        file.write_all_at(b" and after", 6).unwrap();
        file.sync_all().unwrap();
        assert_eq!(read_to_string(&file).unwrap(), "before and after");
        assert_eq!(file.metadata().unwrap().nlink(), 0);
    }
}

pub fn a_file_has_at_most_65000_names(mounts: &Mounts) {
    let dir = File::open(&mounts[0]).unwrap();
    let link = |n: u32| linkat(&dir, "1", &dir, n.to_string().as_str(), AtFlags::empty());
    let file = File::create(mounts[0].join("1")).unwrap();
    (2..=65_000).try_for_each(link).unwrap();
    assert_eq!(link(65_001), Err(nix::Error::EMLINK));
    assert_eq!(file.metadata().unwrap().nlink(), 65_000);
}

pub fn a_large_listing_keeps_its_place_while_names_are_removed(mounts: &Mounts) {
    let names: BTreeSet<_> =
        (0..20_000).map(|n| format!("{n}.M{}.mail.example,S={}:2,S", n * 7919, n % 8192)).collect();
    for name in &names {
        File::create_new(mounts[0].join(name)).unwrap();
    }
    let listing = |node: usize| {
        let entries = fs::read_dir(&mounts[node]).unwrap();
        entries.map(|entry| entry.unwrap().file_name().into_string().unwrap())
    };
    let sorted = |mut names: Vec<String>| {
        names.sort();
        names
    };
    assert!(sorted(listing(1).collect()).iter().eq(&names));

    let removed = listing(2).inspect(|name| fs::remove_file(mounts[0].join(name)).unwrap());
    assert!(sorted(removed.collect()).iter().eq(&names));
    assert_eq!(listing(1).count(), 0);
}

pub fn a_sparse_file_holds_data_beyond_four_gibibytes(mounts: &Mounts) {
    const SIZE: u64 = 40 << 30;
    // Each write straddles a boundary that a narrow integer would wrap at.
    let places = [(1 << 31) - 4, (1 << 32) - 4, (1 << 33) - 4, SIZE - 8];
    let paths = paths(mounts, "file");
    let file = File::create(&paths[1]).unwrap();
    for place in places {
        file.write_all_at(&u64::to_le_bytes(place), place).unwrap();
    }
    file.sync_all().unwrap();

    let read = |node: usize, place: u64| {
        let mut bytes = [0xff; 8];
        File::open(&paths[node]).unwrap().read_exact_at(&mut bytes, place).unwrap();
        u64::from_le_bytes(bytes)
    };
    for (node, path) in paths.iter().enumerate() {
        let metadata = fs::metadata(path).unwrap();
        assert_eq!(metadata.len(), SIZE);
        assert!(metadata.blocks() < 1000, "holes take no room");
        for place in places {
            assert_eq!((read(node, place - 8), read(node, place)), (0, place));
        }
    }

    file.set_len(1 << 33).unwrap();
    file.set_len(SIZE).unwrap();
    file.sync_all().unwrap();
    assert_eq!(
        places.map(|place| read(2, place)),
        [places[0], places[1], places[2] & 0xffff_ffff, 0]
    );
}

pub fn a_running_program_cannot_be_truncated(mounts: &Mounts) {
    let path = mounts[0].join("sleep");
    let len = fs::copy("/bin/sleep", &path).unwrap();
    let mut program = Command::new(&path).arg("60").spawn().unwrap();
    // A file that is opened only for reading is not refused until after its file system is asked.
    let errors = [true, false].map(|write| {
        File::options().read(true).write(write).custom_flags(libc::O_TRUNC).open(&path).err()
    });
    program.kill().and_then(|()| program.wait()).unwrap();
    assert_eq!(errors.map(|error| error?.raw_os_error()), [Some(libc::ETXTBSY); 2]);
    assert_eq!(fs::metadata(&path).unwrap().len(), len);
}

pub fn programs_and_private_mappings_are_as_another_machine_left_them(mounts: &Mounts) {
    let paths = paths(mounts, "program");
    for (program, succeeds) in [("/bin/true", true), ("/bin/false", false)] {
        fs::copy(program, &paths[2]).unwrap();
        File::open(&paths[2]).unwrap().sync_all().unwrap();
        for path in &paths {
            assert_eq!(Command::new(path).status().unwrap().success(), succeeds);
            let file = File::open(path).unwrap();
            // SAFETY: nothing changes the file while this mapping lasts.
            let mut mapping = unsafe { MmapOptions::new().map_copy(&file) }.unwrap();
            assert!(*mapping == *fs::read(program).unwrap());
            mapping.fill(0);
        }
    }
}

pub fn shared_mappings_are_refused(mounts: &Mounts) {
    let path = mounts[0].join("file");
    fs::write(&path, "index").unwrap();
    // SAFETY: it is never read.
    let mapping = unsafe { MmapOptions::new().map(&File::open(path).unwrap()) };
    assert_eq!(errno(mapping), libc::ENODEV);
}

pub fn fallocate_clears_set_id_bits_unless_the_caller_may_keep_them(mounts: &Mounts) {
    let path = mounts[0].join("file");
    let nobody = "setpriv --reuid 65534 --regid 65534 --clear-groups";
    for (caller, mode) in [
        ("", 0o6777),
        (nobody, 0o777),
        ("setpriv --bounding-set -fsetid --inh-caps -fsetid", 0o777),
    ] {
        for options in ["-l 8192", "-p -l 4", "-z -l 4"] {
            fs::write(&path, "contents").unwrap();
            fs::set_permissions(&path, PermissionsExt::from_mode(0o6777)).unwrap();
            let script = format!("{caller} fallocate {options} \"$0\"");
            assert!(
                Command::new("sh").args(["-c", &script]).arg(&path).status().unwrap().success()
            );
            let found = fs::metadata(mounts[1].join("file")).unwrap().permissions().mode();
            assert_eq!(found & 0o7777, mode, "{script}");
        }
    }
}

/// Reads with the C library's `sendfile`. A raw system call would meet a lazy descriptor's placeholder.
fn sendfile(file: &File, offset: usize, len: usize) -> String {
    let ((reader, writer), mut offset) = (std::io::pipe().unwrap(), offset.try_into().unwrap());
    // SAFETY: `offset` outlives the call.
    let sent =
        unsafe { libc::sendfile(writer.as_raw_fd(), file.as_raw_fd(), &raw mut offset, len) };
    assert!(sent >= 0, "{}", std::io::Error::last_os_error());
    drop(writer);
    std::io::read_to_string(reader).unwrap()
}

pub fn sendfile_follows_random_writes_and_truncations(mounts: &Mounts) {
    let mut rng = SmallRng::seed_from_u64(1);
    for path in &paths(mounts, "file")[..2] {
        let (writer, mut expected) = (File::create(path).unwrap(), Vec::new());
        let reader = File::open(path).unwrap();
        for letter in (b'a'..=b'z').cycle().take(1000) {
            let len = change_at_random(&writer, &mut expected, letter, &mut rng);
            let start = rng.random_range(0..=expected.len());
            assert!(
                sendfile(&reader, start, len).as_bytes()
                    == &expected[start..expected.len().min(start + len)]
            );
        }
    }
}

pub fn copies_within_a_file_follow_random_writes_and_truncations(mounts: &Mounts) {
    let mut rng = SmallRng::seed_from_u64(2);
    for path in &paths(mounts, "file")[..2] {
        let (writer, mut expected) = (File::create(path).unwrap(), Vec::new());
        let reader = File::open(path).unwrap();
        for letter in (b'a'..=b'z').cycle().take(1000) {
            change_at_random(&writer, &mut expected, letter, &mut rng);
            let (from, to) = (rng.random_range(0..=expected.len()), rng.random_range(0..200_000));
            let len = rng.random_range(1..60_000).min(from.abs_diff(to));
            let bytes = expected[from..expected.len().min(from + len)].to_vec();
            let [mut source, mut target] = [from, to].map(|it| it.try_into().unwrap());
            let (input, output) = (reader.as_raw_fd(), writer.as_raw_fd());
            // SAFETY: the offsets outlive the call.
            let copied = unsafe {
                libc::copy_file_range(input, &raw mut source, output, &raw mut target, len, 0)
            };
            assert_eq!(copied, bytes.len().cast_signed(), "{}", std::io::Error::last_os_error());
            if !bytes.is_empty() {
                expected.resize(expected.len().max(to + bytes.len()), 0);
                expected[to..to + bytes.len()].copy_from_slice(&bytes);
            }
            assert!(fs::read(path).unwrap() == expected);
        }
    }
}

/// Makes the same write or truncation in a file and in its model. Returns the length that it drew.
fn change_at_random(file: &File, model: &mut Vec<u8>, letter: u8, rng: &mut SmallRng) -> usize {
    let (start, len) = (rng.random_range(0..200_000), rng.random_range(1..60_000));
    if rng.random_ratio(1, 4) {
        file.set_len(start as u64).unwrap();
        model.resize(start, 0);
    } else {
        file.write_all_at(&vec![letter; len], start as u64).unwrap();
        model.resize(model.len().max(start + len), 0);
        model[start..start + len].fill(letter);
    }
    len
}
