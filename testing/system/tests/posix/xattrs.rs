//! Extended attributes and holes, and the tools that copy them.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::process::Command;

use nix::errno::Errno;
use nix::unistd::{Whence, lseek};
use rustix::fs::{XattrFlags, getxattr, getxattr_query, listxattr, removexattr, setxattr};
use rustix::io::Errno as Os;

use crate::runner::{Mounts, paths};

fn get(path: &Path, name: &str) -> Result<Vec<u8>, Os> {
    let mut value = vec![0; getxattr_query(path, name)?];
    getxattr(path, name, &mut value).map(|len| value[..len].to_vec())
}

fn names(path: &Path) -> String {
    let mut names = [0; 1024];
    let len = listxattr(path, &mut names).unwrap();
    String::from_utf8(names[..len].to_vec()).unwrap()
}

pub fn extended_attributes_are_the_same_on_every_machine(mounts: &Mounts) {
    let (paths, any) = (paths(mounts, "file"), XattrFlags::empty());
    fs::write(&paths[0], "mail").unwrap();
    for (writer, reader) in [(0, 1), (1, 2), (2, 0)] {
        let (writer, reader) = (&paths[writer], &paths[reader]);
        assert_eq!((get(reader, "user.a"), names(reader)), (Err(Os::NODATA), String::new()));
        assert_eq!(setxattr(writer, "user.a", b"", XattrFlags::REPLACE), Err(Os::NODATA));
        let (before, largest) = (fs::metadata(reader).unwrap(), vec![7; 1 << 16]);
        setxattr(writer, "user.a", &largest, XattrFlags::CREATE).unwrap();
        assert_eq!(setxattr(writer, "user.a", b"", XattrFlags::CREATE), Err(Os::EXIST));
        assert_eq!(setxattr(writer, "user.b", &largest, any), Err(Os::NOSPC));
        assert_eq!(get(reader, "user.a"), Ok(largest));
        assert_eq!(getxattr(reader, "user.a", &mut [0; 9]), Err(Os::RANGE));
        setxattr(writer, "user.a", b"short", any).unwrap();
        setxattr(writer, "user.b", b"", any).unwrap();
        assert_eq!(
            (get(reader, "user.a"), names(reader)),
            (Ok(b"short".into()), "user.a\0user.b\0".into())
        );
        let after = fs::metadata(reader).unwrap();
        assert_ne!((before.ctime(), before.ctime_nsec()), (after.ctime(), after.ctime_nsec()));
        assert_eq!(before.modified().unwrap(), after.modified().unwrap());
        removexattr(writer, "user.a").unwrap();
        removexattr(writer, "user.b").unwrap();
        assert_eq!(removexattr(writer, "user.b"), Err(Os::NODATA));
    }
}

pub fn holes_are_found_on_every_machine(mounts: &Mounts) {
    const FAR: i64 = 5 << 30;
    let paths = paths(mounts, "sparse");
    let writer = File::create(&paths[1]).unwrap();
    writer.write_all_at(&vec![1; 200_000], 4096).unwrap();
    writer.write_all_at(b"far", FAR as u64).unwrap();
    writer.set_len(2 * FAR as u64).unwrap();
    for path in &paths {
        let file = File::open(path).unwrap();
        let seek = |offset, whence| lseek(&file, offset, whence);
        assert_eq!([seek(0, Whence::SeekHole), seek(0, Whence::SeekData)], [Ok(0), Ok(4096)]);
        assert_eq!(seek(5000, Whence::SeekHole), Ok(204_096));
        assert_eq!(seek(FAR, Whence::SeekHole), Ok(FAR + 3));
        assert_eq!(seek(FAR + 3, Whence::SeekData), Err(Errno::ENXIO));
        assert_eq!(seek(2 * FAR, Whence::SeekHole), Err(Errno::ENXIO));
        assert_eq!(seek(204_096, Whence::SeekData), Ok(FAR));
        let mut found = [0; 3];
        assert_eq!((nix::unistd::read(&file, &mut found), &found), (Ok(3), b"far"));
    }
}

pub fn cp_and_rsync_keep_extended_attributes_and_holes(mounts: &Mounts) {
    let source = mounts[0].join("source");
    fs::create_dir(&source).unwrap();
    let file = File::create(source.join("file")).unwrap();
    file.write_all_at(b"mail", 8 << 20).unwrap();
    setxattr(source.join("file"), "user.of", b"a file", XattrFlags::empty()).unwrap();
    setxattr(&source, "user.of", b"a directory", XattrFlags::empty()).unwrap();
    for (tool, options) in [("cp", ["-aT", "--preserve=xattr"]), ("rsync", ["-aX", "--sparse"])] {
        let mut command = Command::new(tool);
        command.args(options).arg(mounts[1].join("source/")).arg(mounts[2].join(tool));
        let output = command.output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        let copy = mounts[0].join(tool);
        assert_eq!(get(&copy, "user.of").unwrap(), b"a directory");
        assert_eq!(get(&copy.join("file"), "user.of").unwrap(), b"a file");
        assert!(fs::metadata(copy.join("file")).unwrap().blocks() < 100, "{tool}");
        assert!(fs::read(copy.join("file")).unwrap() == fs::read(source.join("file")).unwrap());
    }
}

/// The kernel may ask for `security.capability` before each write. A thread sleeps at most once for
/// each request, so its context switches count them.
pub fn a_write_is_one_request_although_there_are_extended_attributes(mounts: &Mounts) {
    const WRITES: u64 = 2000;
    let sleeps = || {
        let status = fs::read_to_string("/proc/thread-self/status").unwrap();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u64>().unwrap()
    };
    let file = File::create(mounts[0].join("file")).unwrap();
    setxattr(mounts[0].join("file"), "user.a", b"", XattrFlags::empty()).unwrap();
    let mut slept = 0;
    for _ in 0..WRITES {
        // New attributes make the kernel forget that the file has no capabilities.
        file.metadata().unwrap();
        let before = sleeps();
        file.write_all_at(b"mail", 0).unwrap();
        slept += sleeps() - before;
    }
    assert!(slept < WRITES * 3 / 2, "{WRITES} writes slept {slept} times");
}
