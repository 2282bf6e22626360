//! Small programs that got another result under the library than on the mount (R15).

use std::ffi::{CString, c_int};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;
use std::{env, mem, ptr, thread};

use emberfs_system::EMBERFS;
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::faults::{restart, wait_for_permit};
use crate::{
    LAZY, NOBODY, builder, check_alone_with, check_with, chmod, create, in_child, is_root,
    raw_contents, raw_open, wait_until_served,
};

fn connect(dir: &Path) {
    wait_until_served(dir, || drop(fs::metadata(dir)));
}

fn check(test: impl FnOnce(&Path, &Path)) {
    check_with(LAZY, |dir, other| {
        in_child(|| {
            connect(dir);
            test(dir, other);
        });
    });
}

fn text(path: &Path) -> CString {
    CString::new(path.as_os_str().as_bytes()).unwrap()
}

/// A lookup would also wait for a `dlopen` on another thread.
#[test]
fn the_first_call_of_a_function_looks_nothing_up() {
    check(|_, _| unsafe {
        assert!(libc::dlopen(c"/absent.so".as_ptr(), libc::RTLD_NOW).is_null());
        libc::fpathconf(-1, libc::_PC_NAME_MAX);
        libc::readahead(-1, 0, 0);
        assert!(!libc::dlerror().is_null());
    });
}

#[test]
fn calls_that_go_by_the_file_s_size_see_the_process_s_own_writes() {
    check_alone_with(LAZY, builder(), |cluster| {
        wait_for_permit(cluster);
        let (dir, other) = (cluster.mount(1), cluster.mount(2));
        // The kernel learns the size by itself after a moment, so one round might pass by chance.
        for name in (0..20).map(|round| round.to_string()) {
            let file = create(&dir.join(&name));
            let (fd, mut left) = (file.as_raw_fd(), 0 as c_int);
            unsafe { libc::syscall(libc::SYS_fcntl, fd, libc::F_GETFD) };
            (0..3).for_each(|it| file.write_all_at(b"0123456789", 10 * it).unwrap());
            assert_eq!((unsafe { libc::ioctl(fd, libc::FIONREAD, &raw mut left) }, left), (0, 30));

            file.write_all_at(b"0123456789", 30).unwrap();
            let mut lock: libc::flock = unsafe { mem::zeroed() };
            (lock.l_type, lock.l_whence) = (libc::F_WRLCK as i16, libc::SEEK_END as i16);
            assert_eq!(unsafe { libc::fcntl(fd, libc::F_SETLK, &raw const lock) }, 0);
            let rival = File::open(other.join(&name)).unwrap();
            lock.l_whence = libc::SEEK_SET as i16;
            assert_eq!(unsafe { libc::fcntl(rival.as_raw_fd(), libc::F_GETLK, &raw mut lock) }, 0);
            assert_eq!(lock.l_start, 40);
        }
    });
}

#[test]
fn a_descriptor_can_be_upgraded_after_the_main_thread_has_exited() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        thread::spawn(move || {
            // A path outside the mounts then has the library read their table again.
            thread::sleep(Duration::from_secs(3));
            fs::metadata("/etc").unwrap();
            unsafe { libc::_exit(libc::fcntl(file.as_raw_fd(), libc::F_GETOWN)) };
        });
        exit_thread();
    });
}

/// Ends this thread without the library's knowledge, which would otherwise upgrade everything.
fn exit_thread() {
    let library = unsafe { libc::dlopen(c"libc.so.6".as_ptr(), libc::RTLD_NOW) };
    let syscall: unsafe extern "C" fn(libc::c_long, ...) -> libc::c_long =
        unsafe { mem::transmute(libc::dlsym(library, c"syscall".as_ptr())) };
    unsafe { syscall(libc::SYS_exit, 0) };
}

#[test]
fn a_child_can_use_its_descriptors_although_no_number_was_free() {
    check(|dir, _| {
        let files = ["first", "second"].map(|name| create(&dir.join(name)));
        setrlimit(Resource::Nofile, Rlimit { current: Some(700), maximum: Some(700) }).unwrap();
        while unsafe { libc::dup(1) } >= 0 {}
        in_child(|| files.iter().for_each(|mut file| file.write_all(b"child").unwrap()));
    });
}

#[test]
fn closing_a_file_drops_a_lock_from_before_an_exec() {
    const THIS: &str = "closing_a_file_drops_a_lock_from_before_an_exec";
    if let Some(paths) = env::var_os("LOCKED") {
        let paths: Vec<_> = env::split_paths(&paths).collect();
        let rival = raw_open(&paths[1], OFlags::RDWR);
        let is_free = || fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).is_ok();
        assert!(!is_free());
        wait_until_served(paths[0].parent().unwrap(), || drop(fs::metadata(&paths[0])));
        File::open(&paths[0]).unwrap();
        return assert!(is_free());
    }
    check(|dir, other| {
        let paths = [dir, other].map(|it| it.join("file"));
        let fd = create(&paths[0]).into_raw_fd();
        assert_eq!(
            unsafe { libc::fcntl(fd, libc::F_SETFD, 0) | libc::lockf(fd, libc::F_LOCK, 0) },
            0
        );
        let mut again = Command::new(*EMBERFS);
        again.arg("exec").arg(env::current_exe().unwrap()).arg(THIS);
        let error = again
            .env("LOCKED", env::join_paths(paths).unwrap())
            .stdout(std::process::Stdio::null())
            .exec();
        panic!("{error}");
    });
}

#[test]
fn root_s_write_keeps_the_set_id_bit_that_it_has_just_set() {
    check(|dir, _| {
        if is_root() {
            let mut file = create(&dir.join("file"));
            chmod(&dir.join("file"), 0o4755);
            file.write_all(b"x").unwrap();
            assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o4755);
        }
    });
}

#[test]
fn the_offset_after_a_stream_s_append_counts_another_machine_s() {
    check(|dir, other| unsafe {
        let log = libc::fopen(text(&dir.join("log")).as_ptr(), c"a".as_ptr());
        let append = || assert!(libc::fputs(c"12345".as_ptr(), log) >= 0 && libc::fflush(log) == 0);
        append();
        let mut rival = File::from(raw_open(&other.join("log"), OFlags::WRONLY | OFlags::APPEND));
        rival.write_all(&[0; 90]).and_then(|()| rival.sync_all()).unwrap();
        append();
        assert_eq!(libc::lseek(libc::fileno(log), 0, libc::SEEK_CUR), 100);
    });
}

#[test]
fn descriptors_in_the_arguments_of_tee_and_of_a_loop_device_s_ioctl_are_upgraded() {
    const LOOP_SET_FD: libc::c_ulong = 0x4c00;
    check(|dir, _| {
        let (file, (_reader, writer)) = (create(&dir.join("file")), io::pipe().unwrap());
        assert_eq!(unsafe { libc::tee(file.as_raw_fd(), writer.as_raw_fd(), 1, 0) }, -1);
        assert_eq!(io::Error::last_os_error().raw_os_error(), Some(libc::EINVAL));

        // The library goes by the request alone, so this needs no loop device.
        let image = create(&dir.join("image"));
        unsafe { libc::ioctl(writer.as_raw_fd(), LOOP_SET_FD, image.as_raw_fd()) };
        assert_eq!(rustix::io::write(&image, b"real"), Ok(4));
    });
}

#[test]
fn a_file_can_be_passed_on_by_a_user_who_cannot_reach_the_mount() {
    check_alone_with(LAZY, builder(), |cluster| {
        if !is_root() {
            return;
        }
        let path = cluster.mount(1).join("file");
        chmod(cluster.dir(), 0o700);
        in_child(|| {
            connect(&cluster.mount(1));
            let mut file = create(&path);
            assert_eq!(unsafe { libc::setgid(NOBODY) | libc::setuid(NOBODY) }, 0);
            in_child(|| file.write_all(b"child").unwrap());
        });
        assert_eq!(raw_contents(&path), b"child");
    });
}

#[test]
fn a_directory_that_is_moved_after_a_restart_has_its_new_parent() {
    check_alone_with(LAZY, builder(), |cluster| {
        let dir = cluster.mount(1);
        for name in ["old/dir", "new"] {
            fs::create_dir_all(dir.join(name)).unwrap();
        }
        File::open(&dir).unwrap().sync_all().unwrap();
        let held = raw_open(&dir.join("old/dir"), OFlags::PATH);
        restart(cluster);
        connect(&dir);
        fs::rename(dir.join("old/dir"), dir.join("new/dir")).unwrap();
        let flags = OFlags::CREATE | OFlags::WRONLY;
        rustix::fs::openat(held, "../note", flags, rustix::fs::Mode::RWXU).unwrap();
        assert!(dir.join("new/note").exists());
    });
}

#[test]
fn the_path_of_an_upgraded_descriptor_can_be_resolved() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        let link = text(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd())));
        let path = unsafe { libc::realpath(link.as_ptr(), ptr::null_mut()) };
        assert!(!path.is_null(), "the descriptor has no path");
    });
}

#[test]
fn root_s_write_keeps_a_set_id_bit_that_another_process_has_set() {
    check(|dir, _| {
        let mut file = create(&dir.join("file"));
        rustix::fs::chmod(dir.join("file"), rustix::fs::Mode::from_raw_mode(0o4755)).unwrap();
        file.write_all(b"x").unwrap();
        assert_eq!(
            file.metadata().unwrap().mode() & 0o7777,
            0o4755,
            "the write has cleared the bit"
        );
        if crate::is_root() {
            assert_eq!(unsafe { libc::seteuid(crate::NOBODY) }, 0);
            file.write_all(b"y").unwrap();
            assert_eq!(file.metadata().unwrap().mode() & 0o7777, 0o755);
        }
    });
}

#[test]
fn a_copy_beyond_the_largest_offset_fails_as_on_the_mount() {
    check(|dir, _| {
        let [mut from, to] = ["from", "to"].map(|name| create(&dir.join(name)));
        from.write_all(b"data").unwrap();
        let (source, target) = (from.as_raw_fd(), to.as_raw_fd());
        let failure = |result: i64| (result, io::Error::last_os_error().raw_os_error());
        let (start, end) = (&mut 0, &mut { i64::MAX });
        let served =
            failure(unsafe { libc::copy_file_range(source, start, target, end, 4, 0) } as i64);
        // The fork makes the descriptors real.
        in_child(|| {});
        let (start, end) = (Some(&mut 0), Some(&mut i64::MAX.cast_unsigned()));
        let kernels = rustix::fs::copy_file_range(&from, start, &to, end, 4).unwrap_err();
        let kernels = (-1, Some(kernels.raw_os_error()));
        assert_eq!(served, kernels, "the two errors differ");
    });
}

#[test]
fn a_splice_from_a_directory_fails_as_on_the_mount() {
    check(|dir, _| {
        let (dir, (_out, pipe)) = (File::open(dir).unwrap(), io::pipe().unwrap());
        let (from, to, none) = (dir.as_raw_fd(), pipe.as_raw_fd(), ptr::null_mut());
        assert_eq!(unsafe { libc::splice(from, none, to, none, 1, 0) }, -1);
        assert_eq!(io::Error::last_os_error().raw_os_error(), Some(libc::EINVAL));
    });
}

#[test]
fn the_path_of_a_descriptor_that_a_fork_has_upgraded_can_be_resolved() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        in_child(|| {});
        let path = fs::canonicalize(format!("/proc/self/fd/{}", file.as_raw_fd()));
        assert!(path.is_ok(), "the descriptor has no path");
    });
}

fn assert_has_path(file: &impl AsRawFd, expected: &std::path::Path) {
    let path = fs::canonicalize(format!("/proc/self/fd/{}", file.as_raw_fd()));
    assert_eq!(path.ok(), Some(fs::canonicalize(expected).unwrap()), "the descriptor has no path");
}

#[test]
fn the_path_of_a_descriptor_whose_file_has_been_renamed_can_be_resolved() {
    check(|dir, _| {
        let [file, other] = ["file", "file2"].map(|name| create(&dir.join(name)));
        fs::rename(dir.join("file"), dir.join("renamed")).unwrap();
        assert_has_path(&file, &dir.join("renamed"));
        assert_has_path(&other, &dir.join("file2"));

        // The kernel renames a directory that it has looked up.
        fs::create_dir(dir.join("old")).unwrap();
        fs::canonicalize(dir.join("old")).unwrap();
        let below = create(&dir.join("old/file"));
        fs::rename(dir.join("old"), dir.join("new")).unwrap();
        assert_has_path(&below, &dir.join("new/file"));
    });
}

#[test]
fn the_path_of_a_descriptor_that_was_opened_by_a_relative_path_can_be_resolved() {
    check(|dir, _| {
        let parent = File::open(dir).unwrap();
        // Looking into `/proc/self/fd` makes the directory real for the second round.
        for name in [c"below-lazy", c"below-real"] {
            let flags = libc::O_CREAT | libc::O_RDWR;
            let file = unsafe { libc::openat(parent.as_raw_fd(), name.as_ptr(), flags, 0o600) };
            assert_has_path(&file, &dir.join(name.to_str().unwrap()));
        }
        std::env::set_current_dir(dir).unwrap();
        let [left, moved] = ["left", "./moved"].map(|name| create(name.as_ref()));
        fs::rename(dir.join("moved"), "renamed").unwrap();
        std::env::set_current_dir("/").unwrap();
        assert_has_path(&left, &dir.join("left"));
        assert_has_path(&moved, &dir.join("renamed"));
    });
}

#[test]
#[should_panic(expected = "the descriptor has no path")]
fn known_bug_the_path_of_a_descriptor_whose_file_another_process_has_renamed_can_be_resolved() {
    check(|dir, _| {
        let file = create(&dir.join("file"));
        in_child(|| fs::rename(dir.join("file"), dir.join("renamed")).unwrap());
        assert_has_path(&file, &dir.join("renamed"));
    });
}
