//! A descriptor that has been upgraded behaves as any other (R15, R16).

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;

use emberfs_system::EMBERFS;
use rustix::fs::{Advice, FlockOperation, Mode, OFlags};
use rustix::fs::{fadvise, fchmod, fcntl_getfl, fcntl_lock, flock, fstat, tell};
use rustix::io::Errno;
use rustix::mm::{MapFlags, ProtFlags, mmap};
use rustix::mount::UnmountFlags;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::{
    NOBODY, check, check_alone, chmod, counts, errno, in_child, is_root, raw_contents, raw_open,
    wait_until_served,
};

fn append(path: &Path) -> std::io::Result<File> {
    File::options().append(true).create(true).open(path)
}

fn update(path: &Path) -> std::io::Result<File> {
    File::options().read(true).write(true).open(path)
}

fn upgraded(path: &Path) -> File {
    upgraded_by(append, path)
}

/// Opens a file through the library, and has that upgrade it for `syscall()`.
fn upgraded_by(open: fn(&Path) -> std::io::Result<File>, path: &Path) -> File {
    let upgrades = || counts(path.parent().unwrap(), std::process::id()).upgrades;
    wait_until_served(path.parent().unwrap(), || drop(fs::metadata(path)));
    let (before, file) = (upgrades(), open(path).unwrap());
    assert!(unsafe { libc::syscall(libc::SYS_fcntl, file.as_raw_fd(), libc::F_GETFD) } >= 0);
    assert_eq!(upgrades(), before + 1);
    file
}

fn raw_write(file: &File, text: &str) -> u64 {
    assert_eq!(rustix::io::write(file, text.as_bytes()), Ok(text.len()));
    tell(file).unwrap()
}

#[test]
fn raw_calls_on_an_upgraded_descriptor_reach_its_file_with_the_right_offsets() {
    check(|dir, other| {
        for (dir, name) in [(dir, "near"), (other, "far")] {
            let path = dir.join(name);
            fs::write(&path, "old ").unwrap();
            let (mut first, second) = (upgraded(&path), upgraded(&path));
            assert_eq!(raw_write(&first, "a"), 5);
            first.write_all(b"b").unwrap();
            assert_eq!(raw_write(&first, "c"), 7);
            assert_eq!(raw_write(&second, "d"), 8);
            rustix::io::write(raw_open(&path, OFlags::WRONLY | OFlags::APPEND), b"e").unwrap();
            assert_eq!(raw_write(&first, "f"), 10);
            rustix::fs::fsync(&second).unwrap();
            assert_eq!(raw_contents(&other.join(name)), b"old abcdef");

            let (seen, named) = (fstat(&second).unwrap(), fs::metadata(&path).unwrap());
            assert_eq!((seen.st_dev, seen.st_ino), (named.dev(), named.ino()));
            assert_eq!((seen.st_size, seen.st_mode), (10, named.mode()));
            let flags = fcntl_getfl(&second).unwrap();
            assert_eq!(flags & (OFlags::ACCMODE | OFlags::APPEND), OFlags::WRONLY | OFlags::APPEND);
            assert_eq!(
                unsafe { libc::fcntl(second.as_raw_fd(), libc::F_GETFL) } & libc::O_TMPFILE,
                0
            );
            assert_eq!(rustix::io::read(&second, &mut [0]), Err(Errno::BADF));
        }
    });
}

#[test]
fn raw_reads_of_an_upgraded_descriptor_give_what_another_machine_has_written() {
    check(|dir, other| {
        fs::write(dir.join("file"), "old").unwrap();
        let file = upgraded_by(update, &dir.join("file"));
        let (access, private) = (ProtFlags::READ, MapFlags::PRIVATE);
        let mapped = unsafe { mmap(std::ptr::null_mut(), 3, access, private, &file, 0) }.unwrap();
        assert_eq!(unsafe { mapped.cast::<[u8; 3]>().read() }, *b"old");

        // A raw `sendfile` leaves `O_DIRECT` set.
        let flags = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETFL) };
        assert_eq!(flags & (libc::O_ACCMODE | libc::O_TMPFILE | libc::O_DIRECT), libc::O_RDWR);

        let writer = File::from(raw_open(&other.join("file"), OFlags::WRONLY));
        for text in ["new", "newer"] {
            writer.write_all_at(text.as_bytes(), 0).and_then(|()| writer.sync_all()).unwrap();
            assert_eq!(emberfs_harness::sendfile(&file, 0, 100).unwrap(), text);
        }
        let mut buffer = [0; 8];
        assert_eq!(rustix::io::read(&file, &mut buffer), Ok(5));
        assert_eq!(raw_write(&file, "!"), 6);
        assert_eq!(raw_contents(&other.join("file")), b"newer!");
        let flags = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETFL) };
        assert_eq!(flags & (libc::O_ACCMODE | libc::O_TMPFILE), libc::O_RDWR);
    });
}

#[test]
fn an_upgraded_descriptor_goes_through_exec_and_proc_and_outlives_its_name() {
    check(|dir, _| {
        let path = dir.join("file");
        let mut file = upgraded(&path);
        let script = "printf a; printf b >> /dev/stdout; printf c";
        let mut shell = Command::new(*EMBERFS);
        shell.args(["exec", "--", "sh", "-c", script]).stdout(file.try_clone().unwrap());
        assert!(shell.status().unwrap().success());
        fs::remove_file(&path).unwrap();
        file.write_all(b"d").and_then(|()| file.sync_all()).unwrap();
        assert_eq!(fs::read(format!("/proc/self/fd/{}", file.as_raw_fd())).unwrap(), b"abcd");
    });
}

#[test]
fn a_raw_close_of_any_copy_of_an_upgraded_descriptor_drops_the_lock() {
    check(|dir, other| {
        let file = upgraded(&dir.join("file"));
        let rival = raw_open(&other.join("file"), OFlags::WRONLY);
        let take = || fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive);
        assert_eq!(unsafe { libc::lockf(file.as_raw_fd(), libc::F_LOCK, 0) }, 0);
        assert_eq!(take(), Err(Errno::AGAIN));
        assert_eq!(unsafe { libc::syscall(libc::SYS_close, libc::dup(file.as_raw_fd())) }, 0);
        assert_eq!(take(), Ok(()));
    });
}

#[test]
fn an_upgraded_descriptor_s_flock_is_one_lock_whichever_way_it_is_taken_and_given_up() {
    check(|dir, other| {
        let file = upgraded(&dir.join("file"));
        let rival = raw_open(&other.join("file"), OFlags::WRONLY);
        let through_library = |how| assert_eq!(unsafe { libc::flock(file.as_raw_fd(), how) }, 0);
        // Whoever has to wait for a lock gets it from the kernel.
        flock(&file, FlockOperation::LockExclusive).unwrap();
        through_library(libc::LOCK_UN);
        assert_eq!(flock(&rival, FlockOperation::NonBlockingLockExclusive), Ok(()));
        flock(&rival, FlockOperation::Unlock).unwrap();
        through_library(libc::LOCK_EX);
        assert_eq!(flock(&file, FlockOperation::NonBlockingLockShared), Ok(()));
    });
}

#[test]
fn reading_ahead_on_an_upgraded_descriptor_does_not_stop_the_node() {
    read_ahead_while_appending(upgraded);
}

fn read_ahead_while_appending(open: fn(&Path) -> File) {
    check_alone(|cluster| {
        let path = cluster.mount(1).join("file");
        let (file, done) = (open(&path), AtomicBool::new(false));
        let appended = thread::scope(|scope| {
            scope.spawn(|| {
                while !done.load(SeqCst) {
                    for advice in [Advice::DontNeed, Advice::WillNeed] {
                        fadvise(&file, 0, None, advice).unwrap();
                    }
                }
            });
            let appended = (0..2000).try_for_each(|_| (&file).write_all(b"x"));
            done.store(true, SeqCst);
            if appended.is_err() {
                // Nothing else would end the daemon, or this process.
                _ = rustix::mount::unmount(cluster.mount(1), UnmountFlags::FORCE);
            }
            appended
        });
        appended.and_then(|()| file.sync_all()).unwrap();
        assert_eq!(raw_contents(&cluster.mount(2).join("file")), [b'x'; 2000]);
    });
}

#[test]
fn an_upgraded_descriptor_is_the_lowest_free_descriptor_and_none_is_emfile() {
    check(|dir, _| {
        let path = dir.join("file");
        let number = upgraded(&path).as_raw_fd();
        let lowest = File::open("/dev/null").unwrap().as_raw_fd();
        assert_eq!(number, lowest);
        let limit = Some(lowest.cast_unsigned().into());
        setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
        assert_eq!(errno(append(&path)), libc::EMFILE);
        assert_eq!(errno(append(&dir.join("new"))), libc::EMFILE);
        assert_eq!(errno(fs::metadata(dir.join("new"))), libc::ENOENT);
    });
}

#[test]
fn an_upgraded_descriptor_gives_a_user_what_the_kernel_would_and_no_more() {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        let [own, sealed, shared] = ["own", "sealed", "shared"].map(|name| dir.join(name));
        for (path, owner, mode) in
            [(&own, NOBODY, 0o600), (&sealed, NOBODY, 0o400), (&shared, 0, 0o666)]
        {
            fs::write(path, "").unwrap();
            chown(path, Some(owner), Some(owner)).unwrap();
            chmod(path, mode);
        }
        in_child(|| {
            assert_eq!(unsafe { libc::setgid(NOBODY) | libc::setuid(NOBODY) }, 0);
            assert_eq!(fchmod(upgraded(&own), Mode::from_raw_mode(0o640)), Ok(()));
            assert_eq!(errno(append(&sealed)), libc::EACCES);
            drop(upgraded_by(update, &own));
            chmod(&own, 0o200);
            assert_eq!(errno(update(&own)), libc::EACCES);
            assert_eq!(fchmod(upgraded(&shared), Mode::from_raw_mode(0o640)), Err(Errno::PERM));
        });
    });
}

#[test]
fn a_descriptor_gives_no_say_over_a_file_that_has_been_taken_from_its_owner() {
    check(|dir, other| {
        if !is_root() {
            return;
        }
        let path = dir.join("file");
        fs::write(&path, "").unwrap();
        chown(&path, Some(NOBODY), Some(NOBODY)).unwrap();
        // The kernel hears of the change under neither.
        let files = [upgraded(&path).into(), raw_open(&other.join("file"), OFlags::RDONLY)];
        chown(&path, Some(0), Some(0)).unwrap();
        for has_own_namespace in [false, true] {
            in_child(|| {
                crate::privileges::become_nobody();
                if has_own_namespace && unsafe { libc::unshare(libc::CLONE_NEWUSER) } != 0 {
                    return;
                }
                let changed = files.each_ref().map(|file| fchmod(file, Mode::RWXO));
                assert_eq!(changed, [Err(Errno::PERM); 2]);
            });
        }
    });
}

#[test]
fn a_forked_child_does_not_keep_its_parent_s_socket() {
    check(|dir, _| {
        let sockets = || {
            let is_socket = |&fd: &i32| {
                let found = fstat(unsafe { BorrowedFd::borrow_raw(fd) });
                found.is_ok_and(|found| found.st_mode & libc::S_IFMT == libc::S_IFSOCK)
            };
            (3..1024).filter(is_socket).count()
        };
        drop(upgraded(&dir.join("file")));
        assert_ne!(sockets(), 0);
        in_child(|| assert_eq!(sockets(), 0));
    });
}

#[test]
fn an_upgraded_descriptor_keeps_its_file_when_the_daemon_restarts() {
    check_alone(|cluster| {
        let path = cluster.mount(1).join("file");
        let mut file = upgraded(&path);
        file.write_all(b"one ").and_then(|()| file.sync_all()).unwrap();
        crate::faults::restart(cluster);
        assert_eq!(raw_write(&file, "two "), 8);
        file.write_all(b"three ").unwrap();
        upgraded(&path).write_all(b"four").and_then(|()| file.sync_all()).unwrap();
        assert_eq!(raw_contents(&cluster.mount(2).join("file")), b"one two three four");
    });
}
