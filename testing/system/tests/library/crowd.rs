//! Thousands of processes that are mostly idle, as on a mail server.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use emberfs_admin::{self as admin, Request, Response};
use emberfs_harness::{Cluster, deliver, wait_for};
use emberfs_shm::{
    ChannelFiles, Handshake, LOG_BYTES, RECHECK_AFTER, SOCKET, Sender, TURNS_SUFFIX,
};
use emberfs_shm_server::Fallback;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mount::{MountFlags, MountPropagationFlags, mount_change};
use rustix::net::{SendFlags, send};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::privileges::become_nobody;
use crate::{
    Child, LAZY, builder, check_alone_with, chmod, counts, errno, in_child, is_root, raw_contents,
    served,
};

/// Processes that sleep, and act only one at a time.
pub struct Crowd {
    members: Vec<Child>,
    orders: PipeWriter,
    reports: PipeReader,
}

impl Crowd {
    const ACT: u8 = 0;
    const END: u8 = 1;

    /// Each member is given its number, for `join` at its start and for `act` when its turn comes.
    pub fn gather(count: usize, join: impl Fn(usize), act: impl Fn(usize)) -> Self {
        let ((mut reports, report), (turns, orders)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let start = |number| {
            let child = Child::fork(|| {
                let (mut order, mut step): (_, &dyn Fn(usize)) = ([Self::ACT], &join);
                while order == [Self::ACT] {
                    let done = std::panic::AssertUnwindSafe(|| step(number));
                    let is_ok = std::panic::catch_unwind(done).is_ok();
                    // A change of user clears it.
                    unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) };
                    (&report).write_all(&[is_ok.into()]).unwrap();
                    // A pipe wakes the reader that has waited longest.
                    (&turns).read_exact(&mut order).unwrap();
                    step = &act;
                }
            });
            expect_success(&mut reports);
            child
        };
        Self { members: (0..count).map(start).collect(), orders, reports }
    }

    /// Gives out as many turns as there are members.
    pub fn act(&mut self) {
        for _ in &self.members {
            self.orders.write_all(&[Self::ACT]).unwrap();
            expect_success(&mut self.reports);
        }
    }

    pub fn dismiss(mut self) {
        for _ in &self.members {
            self.orders.write_all(&[Self::END]).unwrap();
            thread::sleep(Duration::from_micros(200));
        }
        self.members.into_iter().for_each(Child::wait);
    }
}

fn expect_success(reports: &mut PipeReader) {
    let mut report = [0];
    reports.read_exact(&mut report).unwrap();
    assert_eq!(report, [1], "a member has failed");
}

pub fn status(mount: &Path) -> admin::Status {
    let Ok(Response::Status(status)) = admin::ask(mount, &Request::Status) else {
        panic!("the node gave no status");
    };
    *status
}

pub fn runtime_dir(cluster: &Cluster) -> PathBuf {
    admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap().runtime_dir()
}

/// A channel that the library knows nothing of.
fn connect(cluster: &Cluster) -> (Handshake, ChannelFiles<std::os::fd::OwnedFd>) {
    let socket = UnixStream::connect(runtime_dir(cluster).join(SOCKET)).unwrap();
    wait_for("a handshake", || Handshake::receive(socket.as_fd())).unwrap()
}

/// The descriptors of node 1's daemon, and the KiB of its process logs.
fn footprint(cluster: &Cluster) -> [usize; 2] {
    let daemon = cluster.pid(1).unwrap();
    let maps = fs::read_to_string(format!("/proc/{daemon}/smaps")).unwrap();
    let logs = maps.split("process-logs").skip(1).filter_map(|rest| rest.split_once("Rss:"));
    let sizes = logs.map(|(_, rest)| rest.split_whitespace().next().unwrap().parse::<usize>());
    [fs::read_dir(format!("/proc/{daemon}/fd")).unwrap().count(), sizes.map(Result::unwrap).sum()]
}

#[test]
fn thousands_of_idle_processes_cost_little_and_reconnect_beside_mail() {
    const COUNT: usize = 2000;
    check_alone_with(LAZY, builder(), |cluster| {
        if !is_root() {
            return;
        }
        let (mount, volume) = (cluster.mount(1), cluster.mount(1).join("volume"));
        cluster.emberfs(&[&"volume", &"create", &volume]).unwrap();
        let before = footprint(cluster);
        let poll = |number| {
            let dir = if number % 2 == 0 { &mount } else { &volume };
            assert_eq!(errno(fs::metadata(dir.join(format!("new-{number}")))), libc::ENOENT);
        };
        let mut crowd = Crowd::gather(COUNT, |number| (become_nobody(), poll(number)).1, poll);
        crowd.act();
        let is_small = || {
            let [descriptors, memory] = footprint(cluster);
            let has_few = descriptors <= before[0] + COUNT + COUNT / 10;
            (has_few && memory <= before[1] + 32 * COUNT).then_some(())
        };
        wait_for("one descriptor and 32 KiB for each process", is_small).unwrap();
        assert!(status(&mount).library.processes.len() > COUNT);
        in_child(|| {
            fs::metadata(&mount).unwrap();
            served(&mount, || fs::symlink_metadata(mount.join("none")).unwrap_err());
        });
        assert_eq!(status(&mount).library.fallbacks, [].into());

        let is_over = AtomicBool::new(false);
        let delivered = thread::scope(|scope| {
            let mail = scope.spawn(|| {
                let numbers = (0..).take_while(|_| !is_over.load(Relaxed));
                let paced = numbers.inspect(|_| thread::sleep(Duration::from_millis(5)));
                paced.map(|it| deliver(&volume.join(it.to_string()), b"mail").unwrap()).count()
            });
            let reloaded = cluster.reload(1).and_then(|()| cluster.wait_until_healthy());
            let are_back = || {
                crowd.act();
                (status(&mount).library.processes.len() > COUNT).then_some(())
            };
            let back = reloaded.and_then(|()| wait_for("every process to reconnect", are_back));
            is_over.store(true, Relaxed);
            back.unwrap();
            mail.join().unwrap()
        });
        for number in 0..delivered {
            assert_eq!(raw_contents(&cluster.mount(2).join(format!("volume/{number}"))), b"mail");
        }
        crowd.dismiss();
    });
}

/// SX1. The kernel repeats the lookups of a name that has meanwhile led another process to a different inode.
#[test]
fn no_two_processes_open_their_exit_guards_under_the_same_name() {
    const COUNT: usize = 8;
    check_alone_with(LAZY, builder(), |cluster| {
        let mount = cluster.mount(1);
        let change = |number: usize| deliver(&mount.join(number.to_string()), b"mail").unwrap();
        let crowd = Crowd::gather(COUNT, change, drop);
        let directory_of_guard = |member: &Child| {
            let descriptors = fs::read_dir(format!("/proc/{}/fd", member.0)).unwrap();
            let paths = descriptors.filter_map(|it| fs::read_link(it.unwrap().path()).ok());
            let guard = paths.into_iter().find(|it| it.to_string_lossy().contains(".emberfs-lock"));
            guard.expect("the member has an exit guard").parent().unwrap().to_owned()
        };
        let directories: BTreeSet<_> = crowd.members.iter().map(directory_of_guard).collect();
        crowd.dismiss();
        assert_eq!(directories.len(), COUNT);
    });
}

#[test]
fn cleared_or_flooded_doorbells_only_delay() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, (_, files)) = (cluster.mount(1), connect(cluster));
        let (doorbell, is_over) = (File::from(files.doorbell), AtomicBool::new(false));
        for byte in [0, 0xff] {
            is_over.store(false, Relaxed);
            thread::scope(|scope| {
                let mail = scope.spawn(|| {
                    for number in 0..10 {
                        // The log goes idle meanwhile.
                        thread::sleep(Duration::from_millis(10));
                        let path = mount.join(format!("{byte}-{number}"));
                        deliver(&path, b"mail").unwrap();
                        assert_eq!(raw_contents(&path), b"mail");
                    }
                });
                while !mail.is_finished() {
                    doorbell.write_all_at(&[byte; 8192], 0).unwrap();
                    _ = send(&files.socket, &[byte; 2], SendFlags::DONTWAIT);
                }
            });
        }
    });
}

#[test]
fn a_record_whose_bell_is_lost_is_found_by_the_sweep() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (_, files) = connect(cluster);
        let sender = Sender::map(files.log.as_fd()).unwrap();
        let (file, open) = (emberfs_types::FileId::ROOT, emberfs_shm::OpenId(1));
        let request = emberfs_shm::Request::File { file, open, call: emberfs_shm::FileCall::Stat };
        let waiter = sender.ask(&request, &[]).unwrap();
        assert!(waiter.published.is_idle);
        let outcome = wait_for("an answer", || waiter.outcome()).unwrap();
        assert_eq!(outcome, emberfs_shm::Outcome::Unproven);
    });
}

#[test]
fn a_hole_in_a_log_or_in_the_doorbell_harms_no_other_process() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (daemon, (handshake, files)) = (cluster.pid(1).unwrap(), connect(cluster));
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        for number in 0..50 {
            fallocate(&files.log, hole, 0, LOG_BYTES as u64).unwrap();
            fallocate(&files.doorbell, hole, 0, LOG_BYTES as u64).unwrap();
            _ = send(&files.socket, &handshake.bell.datagram(), SendFlags::DONTWAIT);
            deliver(&cluster.mount(1).join(number.to_string()), b"mail").unwrap();
            thread::sleep(Duration::from_millis(4));
        }
        assert_eq!(cluster.pid(1).unwrap(), daemon, "{}", cluster.logs());
    });
}

#[test]
fn a_library_that_declines_the_handshake_shows_in_the_status() {
    check_alone_with(LAZY, builder(), |cluster| {
        drop(connect(cluster));
        let is_counted =
            || status(&cluster.mount(1)).library.fallbacks.remove(&Fallback::Handshake);
        assert_eq!(wait_for("the fallback", is_counted).unwrap().times, 1);
        cluster.wait_until_healthy().unwrap();
        let screen = cluster.emberfs(&[&"status", &cluster.mount(1)]).unwrap();
        assert!(screen.contains(Fallback::Handshake.advice()), "{screen}");
    });
}

/// Enough processes to make a crowd. They make one call each.
fn sleepers(mount: &Path) -> Crowd {
    Crowd::gather(520, |_| drop(fs::metadata(mount.join("none"))), |_| ())
}

/// A plain process that has gone on calling `poll`, and calls it again in each turn.
fn poller(poll: impl Fn()) -> Crowd {
    let join = |_| {
        become_nobody();
        for _ in 0..3 {
            poll();
            thread::sleep(Duration::from_millis(250));
        }
    };
    Crowd::gather(1, join, |_| poll())
}

#[test]
fn a_poller_in_a_crowd_answers_itself_and_still_sees_new_mail_and_new_mounts() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, other) = (cluster.mount(1), cluster.mount(2).join("box/log"));
        let (dir, log) = (mount.join("box"), mount.join("box/log"));
        fs::create_dir(&dir).and_then(|()| fs::write(&log, "")).unwrap();
        in_child(|| {
            // The library would stop caching names if it saw this.
            unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
            mount_change("/", MountPropagationFlags::REC | MountPropagationFlags::PRIVATE).unwrap();
            let sleepers = sleepers(&mount);
            let mut poller = poller(|| {
                thread::sleep(RECHECK_AFTER);
                let size = fs::metadata(&log).ok().map(|it| it.len().cast_signed());
                assert_eq!(size, rustix::fs::stat(&log).ok().map(|it| it.st_size));
            });
            let pid = poller.members[0].0.as_raw().cast_unsigned();
            let cover = || rustix::mount::mount("", &dir, "tmpfs", MountFlags::empty(), None);
            let changes: [&dyn Fn(); 2] =
                [&|| deliver(&other, b"mail").unwrap(), &|| cover().unwrap()];
            for change in changes {
                let answers_itself = || {
                    let before = counts(&mount, pid).in_process;
                    poller.act();
                    (counts(&mount, pid).in_process > before).then_some(())
                };
                wait_for("an answer from the cache", answers_itself).unwrap();
                change();
                poller.act();
            }
            poller.dismiss();
            sleepers.dismiss();
        });
    });
}

#[test]
fn a_process_in_a_crowd_answers_its_own_poll_after_its_own_changes() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, sleepers) = (cluster.mount(1), sleepers(&cluster.mount(1)));
        let (dir, log) = (mount.join("box"), mount.join("box/log"));
        fs::create_dir(&dir).unwrap();
        chmod(&dir, 0o777);
        let mut session = poller(|| {
            deliver(&dir.join("mail"), b"mail").unwrap();
            fs::remove_file(dir.join("mail")).unwrap();
            let mut file = File::options().append(true).create(true).open(&log).unwrap();
            file.write_all(b"entry").and_then(|()| file.sync_all()).unwrap();
            drop(file);
            thread::sleep(2 * RECHECK_AFTER);
            for path in [&log, &dir] {
                let size = fs::metadata(path).unwrap().len();
                assert_eq!(size.cast_signed(), rustix::fs::stat(path).unwrap().st_size);
            }
        });
        let pid = session.members[0].0.as_raw().cast_unsigned();
        let answers_itself = || {
            let before = counts(&mount, pid).in_process;
            session.act();
            (counts(&mount, pid).in_process >= before + 2).then_some(())
        };
        wait_for("both answers from the cache", answers_itself).unwrap();
        session.dismiss();
        sleepers.dismiss();
    });
}

/// Has pollers queue for the test in place of node 1.
fn take_over_turns(cluster: &Cluster) -> UnixListener {
    let path = runtime_dir(cluster).join([SOCKET, TURNS_SUFFIX].concat());
    let turns = fs::remove_file(&path).and_then(|()| UnixListener::bind(&path)).unwrap();
    chmod(&path, 0o666);
    turns
}

#[test]
fn after_a_reload_a_poller_waits_for_its_turn_and_mail_does_not() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, sleepers) = (cluster.mount(1), sleepers(&cluster.mount(1)));
        let look = || assert_eq!(errno(fs::metadata(mount.join("none"))), libc::ENOENT);
        let work = |_| (look(), deliver(&mount.join("inbox"), b"mail").unwrap()).1;
        let (mut poller, mut mail) = (poller(look), Crowd::gather(1, work, work));
        cluster.reload(1).and_then(|()| cluster.wait_until_healthy()).unwrap();

        let turns = take_over_turns(cluster);
        turns.set_nonblocking(true).unwrap();
        mail.act();
        assert_eq!(errno(turns.accept()), libc::EAGAIN);
        thread::scope(|scope| {
            scope.spawn(|| poller.act());
            let (mut turn, _) = wait_for("the poller to queue", || turns.accept().ok()).unwrap();
            turn.write_all(&[0]).unwrap();
            assert_eq!(turn.read(&mut [0]).unwrap(), 0, "it ends its turn");
        });
        assert!(counts(&mount, poller.members[0].0.as_raw().cast_unsigned()).served > 0);
        for crowd in [poller, mail, sleepers] {
            crowd.dismiss();
        }
    });
}

#[test]
fn a_poll_whose_turn_is_late_ends_in_five_seconds() {
    check_alone_with(LAZY, builder(), |cluster| {
        let (mount, sleepers) = (cluster.mount(1), sleepers(&cluster.mount(1)));
        let mut poller = poller(|| {
            let began = std::time::Instant::now();
            assert_eq!(errno(fs::metadata(mount.join("none"))), libc::ENOENT);
            assert!(began.elapsed() < emberfs_types::TIMING.promised_wait(), "the poll is late");
        });
        cluster.reload(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
        let turns = take_over_turns(cluster);
        poller.act();
        turns.set_nonblocking(true).and_then(|()| turns.accept()).expect("the poll never queued");
        poller.dismiss();
        sleepers.dismiss();
    });
}
