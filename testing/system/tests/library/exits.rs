//! Lock holders that exit, or are killed while the node still has a call of theirs.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use emberfs_harness::{Cluster, Signal, deliver, send_signal, wait_for};
use nix::sys::wait::waitpid;
use rustix::fs::{FlockOperation, OFlags, fcntl_lock};

use crate::faults::signal;
use crate::{Child, LAZY, builder, check_alone, check_alone_with, raw_contents, raw_open};

/// Kills a process that holds a lock in one volume, while its `change` to `list` in another waits
/// for the lease that a frozen node has on it. The next holder must not see that file change.
fn kill_holder_during(cluster: &Cluster, change: impl FnOnce(&Path)) {
    let (top, locks) = (cluster.mount(1), cluster.mount(1).join("locks"));
    cluster.emberfs(&[&"volume", &"create", &"--primary=1", &locks]).unwrap();
    cluster.wait_until_healthy().unwrap();
    deliver(&top.join("list"), b"old").unwrap();
    deliver(&top.join("new"), b"renamed").unwrap();
    let take_lock = || {
        let guard = File::create(locks.join("guard")).unwrap();
        guard.lock().unwrap();
        guard
    };
    let frozen = cluster.pid(3).unwrap();
    let (mut hear, mut tell) = std::io::pipe().unwrap();
    let holder = Child::fork(|| {
        let _guard = take_lock();
        fs::metadata(cluster.mount(3).join("list")).unwrap();
        send_signal(frozen, Signal::STOP).unwrap();
        tell.write_all(&[0]).unwrap();
        change(&top);
        sleep(Duration::MAX);
    });
    drop(tell);
    hear.read_exact(&mut [0]).unwrap();
    sleep(Duration::from_millis(200));
    send_signal(holder.0.as_raw().cast_unsigned(), Signal::KILL).unwrap();
    holder.wait_for_kill();

    let seen = std::thread::scope(|scope| {
        let next = scope.spawn(|| (take_lock(), raw_contents(&top.join("list"))));
        sleep(Duration::from_millis(300));
        send_signal(frozen, Signal::CONT).unwrap();
        next.join().unwrap()
    });
    sleep(Duration::from_secs(1));
    assert_eq!(raw_contents(&top.join("list")), seen.1, "the file changed under the next holder");
}

#[test]
fn a_killed_holders_write_to_another_volume_is_not_made_under_the_next_holder() {
    check_alone(|cluster| {
        kill_holder_during(cluster, |top| {
            let mut list = File::options().append(true).open(top.join("list")).unwrap();
            list.write_all(b" and more").unwrap();
        });
    });
}

#[test]
fn a_killed_holders_rename_in_another_volume_is_not_made_under_the_next_holder() {
    check_alone(|cluster| {
        kill_holder_during(cluster, |top| {
            fs::rename(top.join("new"), top.join("list")).unwrap();
        });
    });
}

/// The rename is still looking up its names, in a volume whose primary is frozen. Another
/// frozen node draws the holder's end out, so that the daemon knows of nothing but its closes.
#[test]
fn a_killed_holders_rename_is_not_begun_under_the_next_holder_of_its_fcntl_lock() {
    check_alone_with(LAZY, builder().nodes(4), |cluster| {
        let path = |node, name| cluster.mount(node).join(name);
        cluster.emberfs(&[&"volume", &"create", &"--primary=3", &path(1, "mail")]).unwrap();
        cluster.wait_until_healthy().unwrap();
        fs::create_dir(path(3, "mail/box")).unwrap();
        for name in ["guard", "mail/box/new"] {
            deliver(&path(3, name), b"").unwrap();
        }
        let rival = raw_open(&path(2, "guard"), OFlags::RDWR);
        let _closed_last =
            rustix::io::fcntl_dupfd_cloexec(raw_open(&path(4, "guard"), OFlags::RDWR), 900)
                .unwrap();
        let frozen = [3, 4].map(|node| cluster.pid(node).unwrap());
        let (mut hear, mut tell) = std::io::pipe().unwrap();
        let began = std::time::Instant::now();
        let holder = Child::fork(|| {
            let guard = File::options().write(true).open(path(1, "guard")).unwrap();
            assert_eq!(unsafe { libc::lockf(guard.as_raw_fd(), libc::F_LOCK, 0) }, 0);
            fs::metadata(path(1, "mail")).unwrap();
            for pid in frozen {
                signal(pid, Signal::STOP);
            }
            tell.write_all(&[0]).unwrap();
            _ = fs::rename(path(1, "mail/box/new"), path(1, "mail/box/list"));
            sleep(Duration::MAX);
        });
        drop(tell);
        hear.read_exact(&mut [0]).unwrap();
        sleep(Duration::from_millis(200));
        signal(holder.0.as_raw().cast_unsigned(), Signal::KILL);
        let taken = fcntl_lock(&rival, FlockOperation::LockExclusive);
        // On a slow machine another node may have taken over, and made the rename in good time.
        let was_takeover = began.elapsed() > Duration::from_secs(2);
        signal(frozen[0], Signal::CONT);
        sleep(Duration::from_secs(1));
        signal(frozen[1], Signal::CONT);
        holder.wait_for_kill();
        assert_eq!(taken, Ok(()));
        let is_left = rustix::fs::stat(path(2, "mail/box/new")).is_ok();
        assert!(is_left || was_takeover, "the rename was made under the next holder");
    });
}

/// The node is frozen, so it finds the write, which it throttles, and the unlock before it hears of the exit.
/// The write's primary is frozen too, and so cannot have made it by the time that the lock has passed on.
#[test]
fn a_reaped_childs_write_is_not_made_after_its_parents_unlock() {
    check_alone_with(LAZY, builder(), |cluster| {
        let path = |node, name| cluster.mount(node).join(name);
        for (primary, volume) in [("--primary=1", "locks"), ("--primary=3", "mail")] {
            cluster.emberfs(&[&"volume", &"create", &primary, &path(1, volume)]).unwrap();
        }
        cluster.wait_until_healthy().unwrap();
        for name in ["locks/guard", "mail/list"] {
            deliver(&path(1, name), b"").unwrap();
        }
        let rival = raw_open(&path(2, "locks/guard"), OFlags::RDWR);
        let [own, far] = [1, 3].map(|node| cluster.pid(node).unwrap());
        let (mut ours, mut theirs) = std::os::unix::net::UnixStream::pair().unwrap();
        let child = Child::fork(|| {
            // Another process shares the table of descriptors, so the exit closes no guard, and does not wait.
            let flags = libc::CLONE_FILES | libc::SIGCHLD;
            let sharer = unsafe { libc::syscall(libc::SYS_clone, flags, 0_usize) };
            if sharer == 0 {
                unsafe { libc::_exit(libc::sleep(60).cast_signed()) };
            }
            // A process's first write to an existing file is not logged, and so does not return.
            let mut list = File::options().write(true).open(path(1, "mail/list")).unwrap();
            theirs.read_exact(&mut [0]).unwrap();
            for pid in [far, own] {
                signal(pid, Signal::STOP);
            }
            theirs.write_all(&u32::try_from(sharer).unwrap().to_ne_bytes()).unwrap();
            _ = list.write(&vec![1; 40 << 10]);
            sleep(Duration::MAX);
        });
        drop(theirs);
        let guard = File::options().write(true).open(path(1, "locks/guard")).unwrap();
        guard.lock().unwrap();
        let mut sharer = [0; 4];
        ours.write_all(&[0]).and_then(|()| ours.read_exact(&mut sharer)).unwrap();
        sleep(Duration::from_millis(100));
        signal(child.0.as_raw().cast_unsigned(), Signal::KILL);
        child.wait_for_kill();
        std::thread::scope(|scope| {
            scope.spawn(|| guard.unlock().unwrap());
            sleep(Duration::from_millis(100));
            signal(own, Signal::CONT);
        });
        let taken = rustix::fs::flock(&rival, FlockOperation::LockExclusive);
        signal(far, Signal::CONT);
        signal(u32::from_ne_bytes(sharer), Signal::KILL);
        assert_eq!(taken, Ok(()));
        let list = wait_for("the file", || fs::read(path(1, "mail/list")).ok()).unwrap();
        assert!(list.is_empty(), "the write was made under the next holder");
    });
}

/// A holder ends while its node is frozen for a moment. Once it has been reaped, the lock must be free.
fn assert_lock_ends_with_holder(cluster: &Cluster, end: fn()) {
    deliver(&cluster.mount(1).join("guard"), b"").unwrap();
    let rival = raw_open(&cluster.mount(1).join("guard"), OFlags::RDWR);
    let daemon = cluster.pid(2).unwrap();
    let (mut hear, mut tell) = std::io::pipe().unwrap();
    let holder = Child::fork(|| {
        let guard = File::options().write(true).open(cluster.mount(2).join("guard")).unwrap();
        assert_eq!(unsafe { libc::lockf(guard.as_raw_fd(), libc::F_LOCK, 0) }, 0);
        signal(daemon, Signal::STOP);
        tell.write_all(&[0]).unwrap();
        end();
    });
    drop(tell);
    hear.read_exact(&mut [0]).unwrap();
    let (done, is_done) = std::sync::mpsc::channel();
    let taken = std::thread::scope(|scope| {
        scope.spawn(move || {
            _ = is_done.recv_timeout(Duration::from_millis(1500));
            signal(daemon, Signal::CONT);
        });
        waitpid(holder.0, None).unwrap();
        let taken = fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive);
        _ = done.send(());
        taken
    });
    assert_eq!(taken, Ok(()), "the lock has outlived its holder");
}

#[test]
fn a_lock_is_free_on_every_node_once_its_holder_has_exited() {
    check_alone_with(LAZY, builder(), |cluster| {
        assert_lock_ends_with_holder(cluster, || unsafe { libc::_exit(0) });
        assert_lock_ends_with_holder(cluster, || unsafe { libc::exit(0) });
    });
}

#[test]
fn a_lock_is_free_on_every_node_once_its_holder_has_been_killed() {
    check_alone_with(LAZY, builder(), |cluster| {
        assert_lock_ends_with_holder(cluster, || _ = unsafe { libc::raise(libc::SIGKILL) });
    });
}

#[test]
fn a_lock_on_a_lazy_file_outlasts_a_reload_and_still_ends_with_its_holder() {
    check_alone_with(LAZY, builder(), |cluster| {
        deliver(&cluster.mount(1).join("guard"), b"").unwrap();
        let rival = raw_open(&cluster.mount(1).join("guard"), OFlags::RDWR);
        let (mut ours, mut theirs) = std::os::unix::net::UnixStream::pair().unwrap();
        let holder = Child::fork(|| {
            let mut guard =
                File::options().write(true).open(cluster.mount(2).join("guard")).unwrap();
            assert_eq!(unsafe { libc::lockf(guard.as_raw_fd(), libc::F_LOCK, 0) }, 0);
            loop {
                theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
                guard.write_all(b"mail").and_then(|()| guard.sync_all()).unwrap();
            }
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        cluster.reload(2).and_then(|()| cluster.wait_until_healthy()).unwrap();
        ours.write_all(&[0]).and_then(|()| ours.read_exact(&mut [0])).unwrap();
        assert!(fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).is_err());
        signal(holder.0.as_raw().cast_unsigned(), Signal::KILL);
        holder.wait_for_kill();
        assert_eq!(fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive), Ok(()));
    });
}

/// An upgrade ends with the close of a descriptor, which only the daemon that opened it knows to ignore.
#[test]
fn a_reload_in_the_middle_of_an_upgrade_drops_no_lock() {
    check_alone_with(LAZY, builder(), |cluster| {
        deliver(&cluster.mount(1).join("guard"), b"").unwrap();
        let (mut ours, mut theirs) = std::os::unix::net::UnixStream::pair().unwrap();
        let trace = |request, pid: i32| unsafe { libc::ptrace(request, pid, 0usize, 0usize) };
        let holder = Child::fork(|| {
            let guard = File::options().write(true).open(cluster.mount(2).join("guard")).unwrap();
            assert_eq!(unsafe { libc::lockf(guard.as_raw_fd(), libc::F_LOCK, 0) }, 0);
            assert_eq!(trace(libc::PTRACE_TRACEME, 0), 0);
            unsafe { libc::raise(libc::SIGSTOP) };
            unsafe { libc::fcntl(guard.as_raw_fd(), libc::F_GETOWN) };
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            let saved = (&guard).write_all(b"mail").and_then(|()| guard.sync_all());
            theirs.write_all(&[saved.is_ok().into()]).unwrap();
        });
        drop(theirs);
        // The library sets the new descriptor's offset after the open, and before the close.
        let call = || fs::read_to_string(format!("/proc/{}/syscall", holder.0)).unwrap();
        while waitpid(holder.0, None).is_ok()
            && !call().starts_with(&format!("{} ", libc::SYS_lseek))
        {
            assert_eq!(trace(libc::PTRACE_SYSCALL, holder.0.as_raw()), 0);
        }
        cluster.reload(2).and_then(|()| cluster.wait_until_healthy()).unwrap();
        assert_eq!(trace(libc::PTRACE_DETACH, holder.0.as_raw()), 0);
        ours.read_exact(&mut [0]).unwrap();
        let rival = raw_open(&cluster.mount(1).join("guard"), OFlags::RDWR);
        let is_taken = fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).is_ok();
        let mut saved = [0];
        ours.write_all(&[0]).and_then(|()| ours.read_exact(&mut saved)).unwrap();
        holder.wait();
        assert!(!is_taken && saved == [1], "the holder has lost its lock");
    });
}

/// The library keeps a descriptor whose close releases the locks of a process that is ending.
#[test]
fn a_live_process_keeps_its_lock_whoever_closes_the_library_s_descriptors() {
    crate::check_with(LAZY, |dir, other| {
        let guard = crate::create(&dir.join("guard"));
        assert_eq!(unsafe { libc::lockf(guard.as_raw_fd(), libc::F_LOCK, 0) }, 0);
        let hidden = (512..600).map(|fd| unsafe { std::os::fd::BorrowedFd::borrow_raw(fd) });
        hidden.for_each(|fd| drop(rustix::io::dup(fd)));
        let rival = raw_open(&other.join("guard"), OFlags::RDWR);
        assert!(fcntl_lock(&rival, FlockOperation::NonBlockingLockExclusive).is_err());
    });
}

/// No file is open in the rename's volume, so only the doubt makes the new daemon open a session there.
#[test]
fn a_rename_that_a_crashed_daemon_left_parked_is_not_made_under_the_next_holder() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (top, far) = (cluster.mount(1), cluster.mount(2));
        for volume in ["locks", "data"] {
            cluster.emberfs(&[&"volume", &"create", &"--primary=1", &top.join(volume)]).unwrap();
        }
        cluster.wait_until_healthy().unwrap();
        deliver(&top.join("data/list"), b"old").unwrap();
        deliver(&top.join("data/new"), b"renamed").unwrap();
        let frozen = cluster.pid(3).unwrap();
        let (mut hear, mut tell) = std::io::pipe().unwrap();
        let holder = Child::fork(|| {
            let guard = File::create(far.join("locks/guard")).unwrap();
            guard.lock().unwrap();
            fs::metadata(far.join("data/new")).unwrap();
            fs::metadata(cluster.mount(3).join("data/list")).unwrap();
            signal(frozen, Signal::STOP);
            tell.write_all(&[0]).unwrap();
            _ = fs::rename(far.join("data/new"), far.join("data/list"));
            sleep(Duration::MAX);
        });
        drop(tell);
        hear.read_exact(&mut [0]).unwrap();
        sleep(Duration::from_millis(200));
        cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();

        // A slow restart leaves the volumes without two copies for a while.
        let read = || fs::read(top.join("data/list")).ok();
        let take = || File::open(top.join("locks/guard")).ok().filter(|it| it.lock().is_ok());
        let _guard = wait_for("the lock", take).unwrap();
        // The two sessions are replaced at about the same time, in no fixed order.
        sleep(Duration::from_millis(500));
        let seen = wait_for("the file", read).unwrap();
        signal(frozen, Signal::CONT);
        sleep(Duration::from_secs(1));
        let later = wait_for("the file", read).unwrap();
        signal(holder.0.as_raw().cast_unsigned(), Signal::KILL);
        assert_eq!(later, seen, "the file changed under the next holder");
    });
}

/// The library ignores the errors of these upgrades, so they must not count as the fence's report.
#[test]
fn the_walks_of_hidden_upgrades_do_not_use_up_the_error_of_a_lost_lock() {
    check_alone_with(LAZY, builder(), |cluster| {
        let dir = cluster.mount(2).join("mailbox/cur");
        fs::create_dir_all(&dir).unwrap();
        deliver(&dir.join("letter"), b"mail").unwrap();
        let cases: [(&Path, fn()); 3] = [
            (&dir.join("letter"), || crate::in_child(|| {})),
            (&dir, || crate::in_child(|| {})),
            (&dir.join("letter"), || _ = fs::read_link("/proc/self/fd/0")),
        ];
        let start = |(path, upgrade): (&Path, fn())| {
            let (mut ours, mut theirs) = std::os::unix::net::UnixStream::pair().unwrap();
            let reader = Child::fork(|| {
                let (_open, guard) = (File::open(path).unwrap(), File::open(dir.join("letter")));
                guard.as_ref().unwrap().lock_shared().unwrap();
                theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
                upgrade();
                let is_told =
                    rustix::fs::stat(dir.join("letter")).err() == Some(rustix::io::Errno::IO);
                theirs.write_all(&[is_told.into()]).unwrap();
            });
            drop(theirs);
            ours.read_exact(&mut [0]).unwrap();
            (reader, ours)
        };
        let readers = cases.map(start);
        cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();
        cluster.wait_until_healthy().unwrap();
        let told = readers.map(|(reader, mut socket)| {
            let mut is_told = [0];
            socket.write_all(&[0]).and_then(|()| socket.read_exact(&mut is_told)).unwrap();
            reader.wait();
            is_told == [1]
        });
        assert_eq!(told, [true; 3]);
    });
}

/// The file's own volume lets the process read again, and its relative path now starts in the one above.
#[test]
fn the_walk_of_an_upgrade_does_not_use_up_the_error_of_a_volume_above() {
    check_alone_with(LAZY, builder(), |cluster| {
        let top = cluster.mount(2);
        cluster.emberfs(&[&"volume", &"create", &top.join("inner")]).unwrap();
        cluster.wait_until_healthy().unwrap();
        deliver(&top.join("list"), b"").unwrap();
        deliver(&top.join("inner/letter"), b"mail").unwrap();
        across_a_crash(cluster, |crash| {
            std::env::set_current_dir(top.join("inner")).unwrap();
            let is_lazy = |it: &File| rustix::fs::fcntl_getfl(it).unwrap().contains(OFlags::PATH);
            let guard =
                wait_for("a lazy file", || File::open("letter").ok().filter(is_lazy)).unwrap();
            // Only the second lookup that fails on a thread would count.
            let _second = File::open("letter").unwrap();
            std::env::set_current_dir(&top).unwrap();
            guard.lock_shared().unwrap();
            crash();
            wait_for("the inner volume", || fs::metadata(top.join("inner/letter")).ok()).unwrap();
            _ = fs::read_link("/proc/self/fd/0");
            assert_eq!(rustix::fs::stat(top.join("list")).err(), Some(rustix::io::Errno::IO));
        });
    });
}

/// Runs `holder` in a child. Its argument kills the daemon of node 2, and waits for the next one.
fn across_a_crash(cluster: &Cluster, holder: impl FnOnce(&mut dyn FnMut())) {
    let (mut ours, mut theirs) = std::os::unix::net::UnixStream::pair().unwrap();
    let holder = Child::fork(|| {
        holder(&mut || theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap());
    });
    drop(theirs);
    ours.read_exact(&mut [0]).unwrap();
    cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();
    cluster.wait_until_healthy().unwrap();
    ours.write_all(&[0]).unwrap();
    holder.wait();
}

#[test]
fn a_child_that_is_started_after_its_parent_has_lost_a_flock_cannot_write() {
    check_alone_with(LAZY, builder(), |cluster| {
        let [lock, data] = ["lock", "data"].map(|name| cluster.mount(2).join(name));
        deliver(&lock, b"").and_then(|()| deliver(&data, b"kept")).unwrap();
        let (mut ours, mut theirs) = std::os::unix::net::UnixStream::pair().unwrap();
        let holder = Child::fork(|| {
            let guard = File::open(&lock).unwrap();
            guard.lock().unwrap();
            theirs.write_all(&[0]).and_then(|()| theirs.read_exact(&mut [0])).unwrap();
            match unsafe { libc::fork() } {
                0 => unsafe { libc::_exit(fs::write(&data, "stale").is_ok().into()) },
                -1 => {}
                child => _ = unsafe { libc::waitpid(child, std::ptr::null_mut(), 0) },
            }
            // Were the descriptor closed by the `exec`, the program would not share the lock.
            unsafe { libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(&guard), libc::F_SETFD, 0) };
            let mut shell = std::process::Command::new("sh");
            _ = shell.args(["-c", "echo spawned >$0"]).arg(&data).status();
        });
        drop(theirs);
        ours.read_exact(&mut [0]).unwrap();
        cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();
        cluster.wait_until_healthy().unwrap();
        ours.write_all(&[0]).unwrap();
        holder.wait();
        assert_eq!(fs::read_to_string(&data).unwrap(), "kept");
    });
}

/// Forks in a way that no handler of the C library sees. Gives whether the child succeeded, if there was one.
fn in_raw_child(act: impl FnOnce() -> bool) -> Option<bool> {
    #[cfg(target_arch = "x86_64")]
    let child = unsafe { libc::syscall(libc::SYS_fork) };
    #[cfg(not(target_arch = "x86_64"))]
    let child = unsafe { libc::syscall(libc::SYS_clone, libc::SIGCHLD, 0, 0, 0, 0) };
    if child == 0 {
        unsafe { libc::_exit((!act()).into()) };
    }
    let mut status = 0;
    (child > 0 && unsafe { libc::waitpid(child as i32, &raw mut status, 0) } > 0)
        .then_some(status == 0)
}

/// Replaces this process with a shell, which inherits `guard`. Returns only if that fails.
fn become_shell(guard: &File, script: &str, argument: &Path) -> std::io::Error {
    use std::os::unix::process::CommandExt;
    unsafe { libc::fcntl(guard.as_raw_fd(), libc::F_SETFD, 0) };
    std::process::Command::new("/bin/sh").args(["-c", script]).arg(argument).exec()
}

#[test]
fn every_child_of_a_process_that_has_lost_a_flock_starts_and_is_fenced() {
    check_alone_with(LAZY, builder(), |cluster| {
        let [lock, data] = ["lock", "data"].map(|name| cluster.mount(2).join(name));
        deliver(&lock, b"").and_then(|()| deliver(&data, b"kept")).unwrap();
        let starts: [fn(&File, &Path); 3] = [
            |_, data| crate::in_child(|| assert_eq!(crate::errno(fs::read(data)), libc::EIO)),
            |_, data| assert_eq!(in_raw_child(|| fs::write(data, "stale").is_err()), Some(true)),
            |guard, data| panic!("{}", become_shell(guard, "! (echo stale >$0)", data)),
        ];
        for start in starts {
            for take in [File::lock, File::lock_shared] {
                across_a_crash(cluster, |crash| {
                    let guard = File::open(&lock).unwrap();
                    take(&guard).unwrap();
                    crash();
                    start(&guard, &data);
                });
                assert_eq!(fs::read_to_string(&data).unwrap(), "kept");
            }
        }
    });
}

#[test]
fn a_flock_that_cannot_be_upgraded_is_passed_to_no_child_and_no_program() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    crate::check_with(LAZY, |dir, _| {
        crate::in_child(|| {
            let guard = crate::create(&dir.join("lock"));
            guard.lock_shared().unwrap();
            let limit = getrlimit(Resource::Nofile);
            // The library does not see this call.
            setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
            assert_eq!(in_raw_child(|| true), None);
            assert_eq!(become_shell(&guard, "false", dir).raw_os_error(), Some(libc::EMFILE));
        });
    });
}

#[test]
fn the_holder_of_a_flock_can_fork_although_it_has_lowered_its_limit_and_used_every_descriptor() {
    crate::check_with(LAZY, |dir, other| {
        for (name, locks_first) in [("before", true), ("after", false)] {
            crate::in_child(|| {
                let rival = raw_open(&other.join(name), OFlags::RDWR | OFlags::CREATE);
                let open = || File::open(dir.join(name)).unwrap();
                let early = Some(open()).filter(|_| locks_first);
                let limit = libc::rlimit { rlim_cur: 64, rlim_max: 64 };
                assert_eq!(unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &raw const limit) }, 0);
                let guard = early.unwrap_or_else(open);
                guard.lock().unwrap();
                while unsafe { libc::dup(1) } >= 0 {}
                let take = || rustix::fs::flock(&rival, FlockOperation::NonBlockingLockExclusive);
                assert_eq!(take(), Err(rustix::io::Errno::AGAIN));
                crate::in_child(|| guard.unlock().unwrap());
                take().expect("the child has shared the lock");
            });
        }
    });
}
