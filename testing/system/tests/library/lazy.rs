//! Lazy descriptors: what needs no FUSE request, and what an upgrade keeps (R15, R16).

use std::ffi::CString;
use std::fs::{self, File, FileTimes};
use std::io::{self, IoSliceMut, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, SystemTime};
use std::{env, mem, thread};

use emberfs_harness::{Cluster, wait_for};
use rustix::fs::{FlockOperation, OFlags, fcntl_lock, flock};
use rustix::io::Errno;

use crate::faults::restart;
use crate::{
    LAZY, NOBODY, builder, check_alone_with, check_with, chmod, counts, create, errno, in_child,
    is_root, raw_contents, raw_open, served, wait_until_served,
};

fn check(test: impl FnOnce(&Path, &Path)) {
    check_with(LAZY, |dir, other| {
        for dir in [dir, other] {
            wait_until_served(dir, || drop(fs::metadata(dir)));
        }
        test(dir, other);
    });
}

fn check_alone(test: impl FnOnce(&Cluster)) {
    check_alone_with(LAZY, builder(), test);
}

fn is_lazy(file: &impl std::os::fd::AsFd) -> bool {
    rustix::fs::fcntl_getfl(file).unwrap().contains(OFlags::PATH)
}

fn upgrade(file: &File) {
    assert!(is_lazy(file));
    unsafe { libc::syscall(libc::SYS_fcntl, file.as_raw_fd(), libc::F_GETFD) };
    assert!(!is_lazy(file));
}

#[test]
fn a_check_of_access_by_its_number_leaves_descriptors_lazy() {
    check(|dir, _| {
        let file = create(&dir.join("index"));
        let access = |name: &str| {
            let path = CString::new(dir.join(name).as_os_str().as_bytes()).unwrap();
            let (number, dir) = (libc::SYS_faccessat2, libc::AT_FDCWD);
            unsafe { libc::syscall(number, dir, path.as_ptr(), libc::W_OK, libc::AT_EACCESS) }
        };
        assert_eq!((access("index"), access("absent")), (0, -1));
        assert_eq!(io::Error::last_os_error().kind(), io::ErrorKind::NotFound);
        assert!(is_lazy(&file));
    });
}

fn lockf(file: &File, command: i32) -> io::Result<()> {
    let result = unsafe { libc::lockf(file.as_raw_fd(), command, 0) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

fn names(dir: impl AsRef<Path>) -> Vec<String> {
    let entries = fs::read_dir(dir).unwrap();
    let mut names: Vec<_> =
        entries.map(|it| it.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn a_file_s_whole_life_asks_the_kernel_nothing() {
    check(|near, far| {
        let big: Vec<_> = (0..2_500_000).map(|at: u32| (at % 251) as u8).collect();
        for (dir, name) in [(near, "near"), (far, "far")] {
            let path = dir.join(name);
            crate::open_exit_guard(dir);
            served(dir, || {
                fs::write(&path, "replaced").unwrap();
                fs::write(&path, &big).unwrap();
                assert!(fs::read(&path).unwrap() == big);

                let mut file = File::options().read(true).append(true).open(&path).unwrap();
                file.write_all(b"end").unwrap();
                assert_eq!(file.try_clone().unwrap().seek(SeekFrom::End(-4)).unwrap(), 2_499_999);
                let (mut first, mut rest) = ([0; 1], [0; 9]);
                let mut buffers = [IoSliceMut::new(&mut first), IoSliceMut::new(&mut rest)];
                assert_eq!(file.read_vectored(&mut buffers).unwrap(), 4);
                assert_eq!((first[0], &rest[..3]), (big[2_499_999], &b"end"[..]));

                let time = SystemTime::UNIX_EPOCH + Duration::new(5, 6);
                file.set_times(FileTimes::new().set_modified(time)).unwrap();
                file.set_permissions(PermissionsExt::from_mode(0o640)).unwrap();
                let old = file.metadata().unwrap();
                chown(&path, None, Some(old.gid())).unwrap();
                assert_eq!((old.mode() & 0o777, old.modified().unwrap()), (0o640, time));
                assert_eq!(unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, 3_000_000) }, 0);
                fs::remove_file(&path).unwrap();
                assert_eq!(file.metadata().unwrap().len(), 3_000_000);
                file.sync_all().unwrap();
            });
        }
    });
}

#[test]
fn directories_are_listed_moved_and_removed_without_the_kernel() {
    check(|dir, _| {
        in_child(|| {
            crate::open_exit_guard(dir);
            served(dir, || fs::create_dir_all(dir.join("box/new")).unwrap());
            env::set_current_dir(dir.join("box")).unwrap();
            served(dir, || {
                let expected: Vec<_> = (0..1500).map(|it| format!("{it:060}")).collect();
                for name in &expected {
                    create(&Path::new("new").join(name));
                }
                File::open(dir.join("box/new")).unwrap().sync_all().unwrap();
                fs::rename("new", "cur").unwrap();
                assert_eq!(names(dir.join("box/../box/cur")), expected);

                let (mut list, cur) = (std::ptr::null_mut(), dir.join("box/cur"));
                let path = CString::new(cur.as_os_str().as_bytes()).unwrap();
                assert_eq!(unsafe { scandir(path.as_ptr(), &raw mut list, 0, 0) }, 1502);
                fs::remove_dir_all(cur).unwrap();
            });
            rustix::fs::mkdir("raw", rustix::fs::Mode::RWXU).unwrap();
            assert_eq!(names("../box"), ["raw"]);
            fs::rename(dir.join("box"), dir.join("moved")).unwrap();
            assert_eq!(env::current_dir().unwrap(), dir.join("moved"));

            fs::create_dir("gone").and_then(|()| env::set_current_dir("gone")).unwrap();
            fs::remove_dir(dir.join("moved/gone")).unwrap();
            assert_eq!(errno(env::current_dir()), libc::ENOENT);
        });
    });
}

unsafe extern "C" {
    fn scandir(path: *const libc::c_char, list: *mut *mut u8, filter: usize, order: usize) -> i32;
}

#[test]
fn a_listing_keeps_its_place_when_its_directory_is_moved_and_upgraded() {
    check(|dir, other| {
        fs::create_dir_all(dir.join("a/b")).unwrap();
        (0..1200).for_each(|name| drop(create(&dir.join(format!("a/b/{name}")))));
        let mut entries = fs::read_dir(dir.join("a/b")).unwrap();
        let first = entries.next().unwrap().unwrap().file_name();
        rustix::fs::rename(other.join("a/b"), other.join("c")).unwrap();
        in_child(|| {});
        assert_eq!(counts(dir, std::process::id()).upgrades, 1);
        let rest = entries.map(|entry| entry.unwrap().file_name());
        assert_eq!(rest.chain([first]).collect::<std::collections::BTreeSet<_>>().len(), 1200);
    });
}

#[test]
fn a_raw_call_on_a_placeholder_fails_and_changes_nothing() {
    check(|dir, _| {
        let mut file = create(&dir.join("file"));
        file.write_all(b"kept").unwrap();
        assert_eq!(rustix::io::write(&file, b"x"), Err(Errno::BADF));
        assert_eq!(rustix::io::pread(&file, &mut [0], 0), Err(Errno::BADF));
        assert_eq!(rustix::fs::fsync(&file), Err(Errno::BADF));
        assert_eq!(flock(&file, FlockOperation::LockExclusive), Err(Errno::BADF));
        let again = format!("/proc/self/fd/{}", file.as_raw_fd());
        assert_eq!(rustix::fs::open(&again, OFlags::WRONLY, 0.into()).err(), Some(Errno::LOOP));
        assert_eq!(fs::read(again).unwrap(), b"kept");

        // A number that is reused behind the library's back means its new file.
        let (mut fd, local) = (create(&dir.join("other")).into(), tempfile::tempfile().unwrap());
        rustix::io::dup2(&local, &mut fd).unwrap();
        File::from(fd).write_all(b"local").unwrap();
        assert_eq!(
            (local.metadata().unwrap().len(), raw_contents(&dir.join("other"))),
            (5, vec![])
        );
    });
}

#[test]
fn fcntl_shows_what_the_program_did_and_nothing_of_the_library_s() {
    const F_SETSIG: i32 = 10;
    const F_GETSIG: i32 = 11;
    const F_CREATED_QUERY: i32 = 1028;
    check(|dir, _| {
        let (new, old) = (create(&dir.join("file")), File::open(dir.join("file")).unwrap());
        let fcntl = |file: &File, command, value: i32| unsafe {
            libc::fcntl(file.as_raw_fd(), command, value)
        };
        assert_eq!([&new, &old].map(|file| fcntl(file, F_CREATED_QUERY, 0)), [1, 0]);
        let flags = fcntl(&new, libc::F_GETFL, 0);
        assert_eq!([fcntl(&old, F_GETSIG, 0), fcntl(&new, F_SETSIG, 35)], [0, 0]);
        served(dir, || new.write_all_at(b"real", 0).unwrap());
        assert_eq!([fcntl(&new, F_GETSIG, 0), fcntl(&new, libc::F_GETFL, 0)], [35, flags]);
    });
}

#[test]
fn an_upgrade_keeps_offset_flags_and_locks_after_a_rename_and_an_unlink() {
    check(|dir, other| {
        let mut file = create(&dir.join("file"));
        let (copy, rival) =
            (file.try_clone().unwrap(), raw_open(&other.join("file"), OFlags::RDWR));
        file.write_all(b"lazy ").unwrap();
        lockf(&file, libc::F_LOCK).and_then(|()| file.lock()).unwrap();
        assert_eq!(unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFL, libc::O_NONBLOCK) }, 0);
        fs::rename(dir.join("file"), dir.join("moved")).unwrap();
        fs::remove_file(dir.join("moved")).unwrap();
        upgrade(&file);

        assert_eq!(rustix::io::write(&copy, b"real"), Ok(4));
        assert_eq!(rustix::fs::tell(&file), Ok(9));
        assert!(rustix::fs::fcntl_getfl(&copy).unwrap().contains(OFlags::NONBLOCK));
        let take = FlockOperation::NonBlockingLockExclusive;
        assert_eq!([fcntl_lock(&rival, take), flock(&rival, take)], [Err(Errno::AGAIN); 2]);
        flock(&file, FlockOperation::Unlock).unwrap();
        drop(copy);
        assert_eq!([fcntl_lock(&rival, take), flock(&rival, take)], [Ok(()); 2]);
        assert_eq!(io::read_to_string(File::from(rival)).unwrap(), "lazy real");
    });
}

#[test]
fn closing_any_descriptor_of_a_file_drops_the_process_s_lock() {
    check(|dir, other| {
        let (path, file) = (dir.join("file"), create(&dir.join("file")));
        let is_free = || {
            fcntl_lock(
                raw_open(&other.join("file"), OFlags::RDWR),
                FlockOperation::NonBlockingLockShared,
            )
            .is_ok()
        };
        for close in
            [|it: &Path| drop(File::open(it)), |it: &Path| drop(raw_open(it, OFlags::RDONLY))]
        {
            lockf(&file, libc::F_LOCK).unwrap();
            assert!(!is_free());
            close(&path);
            assert!(is_free());
        }
        assert!(is_lazy(&file));
    });
}

#[test]
fn a_thread_s_wait_for_a_lock_obeys_sa_restart() {
    static HANDLED: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn handle(_: i32) {
        HANDLED.fetch_add(1, SeqCst);
    }
    check(|dir, other| {
        let (file, main) = (create(&dir.join("file")), nix::sys::pthread::pthread_self());
        let holder = raw_open(&other.join("file"), OFlags::RDWR);
        lockf(&file, libc::F_ULOCK).unwrap();
        fcntl_lock(&holder, FlockOperation::LockExclusive).unwrap();
        for (flags, expected) in [(0, Some(libc::EINTR)), (libc::SA_RESTART, None)] {
            let mut action: libc::sigaction = unsafe { mem::zeroed() };
            (action.sa_sigaction, action.sa_flags) = (handle as *const () as usize, flags);
            unsafe { libc::sigaction(libc::SIGUSR1, &raw const action, std::ptr::null_mut()) };
            let (ended, enough) = (AtomicBool::new(false), HANDLED.load(SeqCst) + 10);
            thread::scope(|scope| {
                scope.spawn(|| {
                    while !ended.load(SeqCst) && (flags == 0 || HANDLED.load(SeqCst) < enough) {
                        thread::sleep(Duration::from_millis(10));
                        unsafe { libc::pthread_kill(main, libc::SIGUSR1) };
                    }
                    if flags != 0 {
                        fcntl_lock(&holder, FlockOperation::Unlock).unwrap();
                    }
                });
                let result = lockf(&file, libc::F_LOCK);
                ended.store(true, SeqCst);
                assert_eq!(result.err().and_then(|error| error.raw_os_error()), expected);
            });
        }
    });
}

#[test]
fn transfers_are_served_like_reads_and_writes() {
    check(|dir, other| {
        let (mut source, target) = (create(&dir.join("source")), create(&dir.join("target")));
        let ((mut reader, writer), null) = (io::pipe().unwrap(), std::ptr::null_mut());
        let [from, to, out, back] =
            [&source as &dyn AsRawFd, &target, &writer, &reader].map(AsRawFd::as_raw_fd);
        source.write_all(&b"o".repeat(100_000)).unwrap();
        let rival = File::options().write(true).open(other.join("source")).unwrap();
        rival.write_all_at(b"new", 0).and_then(|()| rival.sync_all()).unwrap();
        let mut sent = [0; 4];
        served(dir, || unsafe {
            assert_eq!(libc::copy_file_range(from, &mut 0, to, null, 1 << 20, 0), 100_000);
            assert_eq!(libc::sendfile(out, from, &mut 0, 4), 4);
            assert_eq!(libc::read(back, sent.as_mut_ptr().cast(), 4), 4);
            // The pipe has room for less than is asked.
            let len = libc::splice(to, &mut 0, out, null, 1 << 20, 0).cast_unsigned();
            assert!((1..100_000).contains(&len));
            let mut piped = vec![0; len];
            reader.read_exact(&mut piped).unwrap();
            assert!(piped.starts_with(b"newo"));
        });
        assert_eq!(&sent, b"newo");
        assert!(raw_contents(&dir.join("target")) == [b"new", &b"o".repeat(99_997)[..]].concat());
    });
}

#[test]
fn transfers_are_served_through_syscall_too() {
    check(|dir, _| {
        let (mut source, target) = (create(&dir.join("source")), create(&dir.join("target")));
        source.write_all(b"abcdef").unwrap();
        let (reader, writer) = io::pipe().unwrap();
        let [from, to, out] = [&source as &dyn AsRawFd, &target, &writer].map(AsRawFd::as_raw_fd);
        let (at, here, len) = (&mut 0_i64, std::ptr::null_mut::<i64>(), 2_usize);
        served(dir, || unsafe {
            assert_eq!(
                libc::syscall(libc::SYS_copy_file_range, from, &raw mut *at, to, here, len, 0),
                2
            );
            assert_eq!(libc::syscall(libc::SYS_sendfile, to, from, &raw mut *at, len), 2);
            assert_eq!(libc::syscall(libc::SYS_splice, from, &raw mut *at, out, here, len, 0), 2);
        });
        drop(writer);
        assert_eq!(io::read_to_string(reader).unwrap(), "ef");
        assert_eq!(raw_contents(&dir.join("target")), b"abcd");
    });
}

#[test]
fn a_transfer_never_gives_parts_of_two_writes() {
    const LEN: usize = 256 << 10;
    check(|dir, _| {
        let (file, sink) = (create(&dir.join("file")), tempfile::tempfile().unwrap());
        file.write_all_at(&vec![0; LEN], 0).unwrap();
        thread::scope(|scope| {
            let writer = scope.spawn(|| {
                (1..=200).for_each(|byte| file.write_all_at(&vec![byte; LEN], 0).unwrap());
            });
            let mut sent = vec![0; LEN];
            while !writer.is_finished() {
                (&sink).rewind().unwrap();
                let len =
                    unsafe { libc::sendfile(sink.as_raw_fd(), file.as_raw_fd(), &mut 0, LEN) };
                sink.read_exact_at(&mut sent, 0).unwrap();
                assert_eq!((len.cast_unsigned(), sent[0]), (LEN, sent[LEN - 1]));
            }
        });
    });
}

#[test]
fn stdio_mappings_and_passed_descriptors_get_real_ones() {
    check(|dir, _| {
        let files = ["stream", "mapped", "passed", "printed"].map(|name| create(&dir.join(name)));
        for mut file in &files {
            file.write_all(b"lazy ").unwrap();
        }
        let [stream, mapped, passed, printed] = &files;
        unsafe {
            let stream = libc::fdopen(libc::dup(stream.as_raw_fd()), c"w".as_ptr());
            libc::fputs(c"real".as_ptr(), stream);
            libc::fclose(stream);
            assert_eq!(
                &memmap2::MmapOptions::new().map_copy_read_only(mapped).unwrap()[..],
                b"lazy "
            );

            let (near, _far) = std::os::unix::net::UnixDatagram::pair().unwrap();
            let (mut message, mut space) = mem::zeroed::<(libc::msghdr, [usize; 3])>();
            (message.msg_control, message.msg_controllen) = (space.as_mut_ptr().cast(), 24);
            let header = libc::CMSG_FIRSTHDR(&raw const message);
            ((*header).cmsg_level, (*header).cmsg_type) = (libc::SOL_SOCKET, libc::SCM_RIGHTS);
            (*header).cmsg_len = libc::CMSG_LEN(4) as usize;
            libc::CMSG_DATA(header).cast::<[u8; 4]>().write(passed.as_raw_fd().to_ne_bytes());
            assert!(is_lazy(passed));
            assert_eq!(libc::sendmsg(near.as_raw_fd(), &raw const message, 0), 0);
            assert!(!is_lazy(passed) && is_lazy(printed));

            libc::dup2(printed.as_raw_fd(), 0);
            assert_eq!(rustix::io::write(rustix::stdio::stdin(), b"real"), Ok(4));
        }
        for name in ["stream", "printed"] {
            assert_eq!(raw_contents(&dir.join(name)), b"lazy real");
        }
    });
}

#[test]
fn threads_that_write_and_copy_a_descriptor_lose_nothing_to_its_upgrade() {
    check(|dir, _| {
        for round in 0..50 {
            let file = create(&dir.join(round.to_string()));
            thread::scope(|scope| {
                for byte in 0..4 {
                    let file = &file;
                    scope.spawn(move || {
                        (0..50)
                            .for_each(|_| file.try_clone().unwrap().write_all(&[byte; 8]).unwrap());
                    });
                }
                thread::sleep(Duration::from_micros(round * 20));
                unsafe { libc::syscall(libc::SYS_fcntl, file.as_raw_fd(), libc::F_GETFD) };
            });
            let mut contents = raw_contents(&dir.join(round.to_string()));
            contents.sort_unstable();
            assert_eq!(contents, [0, 1, 2, 3].map(|byte| [byte; 400]).concat());
        }
    });
}

#[test]
fn a_signal_handler_can_use_a_descriptor_in_the_middle_of_another_call() {
    static FD: AtomicI32 = AtomicI32::new(-1);
    static HANDLED: AtomicUsize = AtomicUsize::new(0);
    extern "C" fn handle(_: i32) {
        unsafe {
            let copy = libc::dup(FD.load(SeqCst));
            libc::write(copy, [b's'; 100].as_ptr().cast(), 100);
            libc::close(copy);
        }
        HANDLED.fetch_add(1, SeqCst);
    }
    check(|dir, _| {
        let (file, main) = (create(&dir.join("file")), nix::sys::pthread::pthread_self());
        FD.store(file.as_raw_fd(), SeqCst);
        unsafe { libc::signal(libc::SIGUSR1, handle as *const () as usize) };
        let mut writes = 0;
        thread::scope(|scope| {
            let signals = scope.spawn(|| {
                for sent in 0..1000 {
                    unsafe { libc::pthread_kill(main, libc::SIGUSR1) };
                    while HANDLED.load(SeqCst) == sent {
                        thread::yield_now();
                    }
                }
            });
            while !signals.is_finished() {
                file.try_clone().unwrap().write_all(b"m").unwrap();
                drop(File::open(dir).unwrap());
                writes += 1;
            }
        });
        let contents = raw_contents(&dir.join("file"));
        let count = |byte| contents.split(|&found| found == byte).count() - 1;
        assert_eq!((count(b's'), count(b'm')), (100_000, writes));
    });
}

#[test]
fn an_upgrade_that_fails_gives_an_error_and_loses_nothing() {
    check(|dir, _| {
        let mut file = create(&dir.join("file"));
        file.write_all(b"before ").unwrap();
        let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
        let set =
            |limit| rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
        set(rustix::process::Rlimit { current: Some(0), ..limit });
        assert_eq!(errno(unsafe { memmap2::MmapOptions::new().map_copy(&file) }), libc::EMFILE);
        file.write_all(b"after").and_then(|()| file.sync_all()).unwrap();
        set(limit);
        upgrade(&file);
        assert_eq!(raw_contents(&dir.join("file")), b"before after");
    });
}

#[test]
fn a_call_that_is_left_to_the_kernel_gives_the_error_of_its_upgrade() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        let (fd, resource) = (file.as_raw_fd(), rustix::process::Resource::Nofile);
        let limit = rustix::process::getrlimit(resource);
        rustix::process::setrlimit(resource, rustix::process::Rlimit { current: Some(0), ..limit })
            .unwrap();
        let failure = |result: i64| (result, io::Error::last_os_error().raw_os_error());
        let results = unsafe {
            [
                failure(libc::flistxattr(fd, std::ptr::null_mut(), 0) as i64),
                failure(libc::fstatfs(fd, &mut mem::zeroed()).into()),
                failure(libc::syscall(libc::SYS_lseek, fd, 0, libc::SEEK_SET)),
            ]
        };
        rustix::process::setrlimit(resource, limit).unwrap();
        assert_eq!(results, [(-1, Some(libc::EMFILE)); 3]);
    });
}

#[test]
fn descriptors_outlive_setuid_and_chroot_and_paths_do_not() {
    check(|dir, _| {
        if !is_root() {
            return;
        }
        let (secret, jail) = (dir.join("vault/secret"), tempfile::tempdir().unwrap());
        fs::create_dir(dir.join("vault")).unwrap();
        chmod(&dir.join("vault"), 0o700);
        in_child(|| {
            let (mut file, vault) = (create(&secret), File::open(dir.join("vault")).unwrap());
            chmod(&secret, 0o600);
            assert_eq!(unsafe { libc::setgid(NOBODY) | libc::setuid(NOBODY) }, 0);
            assert_eq!(errno(fs::metadata(&secret)), libc::EACCES);
            file.write_all(b"lazy ").unwrap();
            upgrade(&file);
            assert_eq!(rustix::io::write(&file, b"real "), Ok(5));
            rustix::fs::fsync(vault).unwrap();
        });
        in_child(|| {
            let file = File::options().append(true).open(&secret).unwrap();
            std::os::unix::fs::chroot(jail.path()).unwrap();
            assert_eq!(errno(fs::metadata(&secret)), libc::ENOENT);
            assert_eq!(rustix::io::write(&file, b"jailed"), Ok(6));
        });
        assert_eq!(raw_contents(&secret), b"lazy real jailed");
    });
}

#[test]
fn a_group_is_lost_at_once_through_libc_and_within_ten_milliseconds_otherwise() {
    const STAFF: u32 = 50;
    check(|dir, _| {
        if !is_root() {
            return;
        }
        let secret = CString::new(dir.join("secret").as_os_str().as_bytes()).unwrap();
        fs::write(dir.join("secret"), "").unwrap();
        chown(dir.join("secret"), None, Some(STAFF)).unwrap();
        chmod(&dir.join("secret"), 0o640);
        let through_libc = || assert_eq!(unsafe { libc::setgroups(0, std::ptr::null()) }, 0);
        let raw = || {
            rustix::thread::set_thread_groups(&[]).unwrap();
            thread::sleep(Duration::from_millis(10));
        };
        for leave_group in [&through_libc as &dyn Fn(), &raw] {
            in_child(|| unsafe {
                let may_read = || libc::eaccess(secret.as_ptr(), libc::R_OK) == 0;
                assert_eq!(libc::setgroups(1, &STAFF) | libc::seteuid(NOBODY), 0);
                assert!(may_read() && served(dir, may_read) && may_read());
                libc::seteuid(0);
                leave_group();
                libc::seteuid(NOBODY);
                assert_eq!(errno(File::open(dir.join("secret"))), libc::EACCES);
            });
        }
    });
}

#[test]
fn lazy_files_outlive_the_daemon_and_a_wait_for_a_lock_goes_on() {
    check_alone(|cluster| {
        let (dir, other) = (cluster.mount(1), cluster.mount(2));
        fs::create_dir(dir.join("box")).unwrap();
        fs::write(dir.join("box/locked"), "").unwrap();
        let ((mut hears, mut tells), (mut is_back, mut back)) =
            (io::pipe().unwrap(), io::pipe().unwrap());
        let holder = raw_open(&other.join("box/locked"), OFlags::RDWR);
        flock(&holder, FlockOperation::LockExclusive).unwrap();
        let child = crate::Child::fork(|| {
            let (mut file, listed) = (create(&dir.join("file")), fs::read_dir(dir.join("box")));
            let locked = File::open(dir.join("box/locked")).unwrap();
            file.write_all(b"one ").and_then(|()| fs::remove_file(dir.join("file"))).unwrap();
            file.sync_all().and_then(|()| File::open(&dir)?.sync_all()).unwrap();
            tells.write_all(&[0]).unwrap();
            // A restart is allowed to fail a call that is in flight.
            _ = locked.lock();
            is_back.read_exact(&mut [0]).unwrap();
            wait_until_served(&dir, || drop(fs::metadata(&dir)));
            served(&dir, || file.write_all(b"two").and_then(|()| file.rewind()).unwrap());
            assert_eq!(listed.unwrap().count(), 1);
            upgrade(&file);
            assert_eq!(io::read_to_string(file).unwrap(), "one two");
        });
        hears.read_exact(&mut [0]).unwrap();
        restart(cluster);
        flock(&holder, FlockOperation::Unlock).unwrap();
        back.write_all(&[0]).unwrap();
        child.wait();
    });
}

#[test]
fn the_files_of_a_process_that_is_killed_are_closed() {
    check(|dir, other| {
        fs::write(dir.join("file"), "").unwrap();
        let rival = raw_open(&other.join("file"), OFlags::RDWR);
        crate::Child::fork(|| {
            let file = File::open(dir.join("file")).unwrap();
            file.lock().unwrap();
            assert!(is_lazy(&file));
            unsafe { libc::raise(libc::SIGKILL) };
        })
        .wait_for_kill();
        File::open(dir.join("file")).unwrap().try_lock().unwrap();
        wait_for("the lock", || flock(&rival, FlockOperation::NonBlockingLockExclusive).ok())
            .unwrap();
    });
}
