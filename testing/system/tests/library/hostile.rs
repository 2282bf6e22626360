//! A process that speaks to its node by itself, and lies.

mod cache;
mod credentials;

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, ffi, thread};

use emberfs_harness::{Cluster, Signal, wait_for};
use emberfs_shm::{
    Attributes, Bell, ChannelFiles, ExecCookie, FileCall, Generation, Handshake, Hints, LockProbe,
    OpenId, Outcome, PathCall, Probe, READ_MAX, Request, SOCKET, Sender, Start, WriteToken,
    fd_passing,
};
use emberfs_types::{Epoch, FileId, LockMode};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::OFlags;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, send};

use crate::faults::signal;
use crate::privileges::become_nobody;
use crate::{
    Child, NOBODY, check_alone_raw as check_alone, chmod, create, errno, in_child, is_root,
    raw_contents, raw_open,
};

struct Liar {
    socket: OwnedFd,
    bell: Bell,
    channel: u32,
    log: File,
    sender: Sender,
    cookie: ExecCookie,
}

impl Liar {
    fn connect(scene: &Scene) -> Self {
        let liar = Self::connect_without_exit_guard(scene);
        let guard = [Probe::Directory { tag: 0 }, Probe::LockOwner { channel: liar.channel }];
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let _ = rustix::fs::open(path_of(&scene.mount, &guard), flags, 0.into());
        liar
    }

    fn connect_without_exit_guard(scene: &Scene) -> Self {
        let connected = || {
            let socket = UnixStream::connect(&scene.socket).unwrap();
            rustix::net::recv(&socket, &mut [0], RecvFlags::PEEK).unwrap();
            Handshake::receive(socket.as_fd())
        };
        let (Handshake { channel, bell, .. }, ChannelFiles { log, socket, .. }) =
            wait_for("a channel", connected).unwrap();
        let (sender, cookie) =
            (Sender::map(log.as_fd()).unwrap(), ExecCookie::new(channel).unwrap());
        let liar = Self { socket, bell, channel, sender, log: log.into(), cookie };
        let _ = rustix::fs::stat(liar.name(&scene.mount));
        liar
    }

    /// The name by which it authenticates itself.
    fn name(&self, mount: &Path) -> PathBuf {
        path_of(mount, &[Probe::Authenticate { channel: self.channel }])
    }

    /// The id under which it registers a descriptor.
    fn open_id(&self) -> OpenId {
        LockProbe { channel: self.channel, number: 1 }.open_id()
    }

    fn register(&self, fd: impl AsFd, kind: i32) -> bool {
        let (start, end) = LockProbe { channel: self.channel, number: 1 }.range();
        let (l_start, l_len) = (start.cast_signed(), (end - start + 1).cast_signed());
        let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
        unsafe { libc::syscall(libc::SYS_fcntl, fd.as_fd().as_raw_fd(), libc::F_SETLK, &lock) == 0 }
    }

    fn ring(&self) {
        let _ =
            send(&self.socket, &self.bell.datagram(), SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
    }

    fn ask(&self, request: Request, payload: &[u8]) -> Outcome {
        self.ask_for_batch(request, payload).0
    }

    /// Also returns the cache entries that came with the answer.
    fn ask_for_batch(&self, request: Request, payload: &[u8]) -> (Outcome, Vec<u8>) {
        let waiter = self.sender.ask(&request, &[IoSlice::new(payload)]).unwrap();
        self.ring();
        // The wake-up for the slot's last answer can end a sleep early.
        let answered = || {
            waiter.sleep(Duration::from_secs(1));
            waiter.outcome()
        };
        (wait_for("an answer", answered).unwrap(), waiter.read_batch(&mut vec![0; READ_MAX]).into())
    }

    /// Logs a write, whatever the node has revoked. A call comes first, since an idle log takes none.
    fn log(&self, write: &Request, data: &[u8]) {
        let is_logged = || {
            let (file, open) = (FileId::ROOT, OpenId(0));
            let call =
                self.sender.ask(&Request::File { file, open, call: FileCall::Stat }, &[]).unwrap();
            self.ring();
            while call.outcome().is_none() {
                call.sleep(Duration::from_secs(1));
            }
            self.sender.log(write, &[IoSlice::new(data)], call.published.generation).ok()
        };
        wait_for("the write to be logged", is_logged).unwrap();
    }

    fn open(&self, path: &str, flags: i32) -> Option<(FileId, OpenId)> {
        match self
            .ask(on_path(Start::Mount, PathCall::Open { flags, mode: 0 }, NOBODY), path.as_bytes())
        {
            Outcome::Opened { file, open, .. } => Some((file, open)),
            _ => None,
        }
    }

    /// Leaves its log to a child, and becomes `shell`. Once that has run `script`, the child does
    /// `act` and then writes to `report`.
    fn exec(self, shell: &Path, script: &str, mut report: impl Write, act: impl FnOnce(&Self)) {
        let ((mut ran, stdout), (stdin, _open)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let Self { socket, bell, channel, log, sender, cookie } = self;
        std::mem::forget(cookie);
        drop(sender);
        Child::fork(|| {
            ran.read_exact(&mut [0]).unwrap();
            let (sender, cookie) =
                (Sender::map(log.as_fd()).unwrap(), ExecCookie::new(channel).unwrap());
            act(&Self { socket, bell, channel, log, sender, cookie });
            report.write_all(b"refused").unwrap();
        });
        let script = format!("{script}; echo; read line || true");
        let error = Command::new(shell).args(["-pc", &script]).stdin(stdin).stdout(stdout).exec();
        panic!("{error}");
    }
}

fn path_of(mount: &Path, names: &[Probe]) -> PathBuf {
    names
        .iter()
        .fold(mount.into(), |path: PathBuf, it| path.join(ffi::OsStr::from_bytes(&it.name())))
}

fn on_path(start: Start, call: PathCall, uid: u32) -> Request {
    Request::Path { start, call, hints: Hints { uid, ..Hints::default() } }
}

const UNLINK: PathCall = PathCall::Remove { directory: false };

/// A secret in a closed directory, and a notice that all may read.
struct Scene {
    mount: PathBuf,
    socket: PathBuf,
    vault: FileId,
    secret: FileId,
    notice: FileId,
}

impl Scene {
    fn set(cluster: &Cluster) -> Self {
        let mount = cluster.mount(1);
        fs::create_dir(mount.join("vault")).unwrap();
        fs::write(mount.join("vault/secret"), "secret").unwrap();
        fs::write(mount.join("notice"), "notice").unwrap();
        for (name, mode) in [("vault", 0o700), ("vault/secret", 0o666), ("notice", 0o644)] {
            chmod(&mount.join(name), mode);
        }
        let id = |name| FileId::from_number(fs::metadata(mount.join(name)).unwrap().ino());
        let config = emberfs_admin::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
        let (vault, secret, notice) = (id("vault"), id("vault/secret"), id("notice"));
        Self { socket: config.runtime_dir().join(SOCKET), mount, vault, secret, notice }
    }

    fn assert_untouched(&self) {
        assert_eq!(raw_contents(&self.mount.join("vault/secret")), b"secret");
        assert_eq!(raw_contents(&self.mount.join("notice")), b"notice");
        assert_eq!(fs::read_dir(self.mount.join("vault")).unwrap().count(), 1);
    }
}

#[test]
fn nobody_can_make_the_node_wait_by_giving_it_a_descriptor_to_close() {
    check_alone(|cluster| {
        let scene = Scene::set(cluster);
        let (probe, _) = UnixStream::pair().unwrap();
        if !fd_passing::can_refuse_descriptors() {
            return assert_lingering_sockets_delay_nobody(cluster, &scene);
        }
        let waker = Liar::connect(&scene).socket;
        assert_eq!(errno(fd_passing::send(waker.as_fd(), b"x", [probe.as_fd()])), libc::EPERM);
        for name in [SOCKET, "admin.sock", "supervisor.sock", "events.sock"] {
            // The node hangs up after a handshake, and only an attempt before that shows anything.
            let attempt = || {
                let socket = UnixStream::connect(scene.socket.with_file_name(name)).unwrap();
                let refusal = errno(fd_passing::send(socket.as_fd(), b"x", [probe.as_fd()]));
                (refusal != libc::EPIPE).then_some(refusal)
            };
            assert_eq!(wait_for("an open connection", attempt).unwrap(), libc::EPERM);
        }
    });
}

#[test]
#[cfg(target_arch = "x86_64")]
fn nor_can_anybody_on_a_kernel_that_cannot_refuse_descriptors() {
    let filter = concat!(env!("CARGO_MANIFEST_DIR"), "/../reproductions/rigs/as_oldest_kernel.py");
    let mut again = Command::new(filter);
    again.arg(env::current_exe().unwrap()).arg("nobody_can_make_the_node_wait_by_giving_it");
    let printed = String::from_utf8(again.output().unwrap().stdout).unwrap();
    assert!(printed.contains("test result: ok. 1 passed"), "{printed}");
}

/// Before Linux 6.16 the descriptors arrive. The node must go on serving, and must be able to stop.
fn assert_lingering_sockets_delay_nobody(cluster: &Cluster, scene: &Scene) {
    let far_end = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let send_lingering = |to: std::os::fd::BorrowedFd| {
        let mut socket = std::net::TcpStream::connect(far_end.local_addr().unwrap()).unwrap();
        socket.set_nonblocking(true).unwrap();
        while std::io::Write::write(&mut socket, &vec![0; 1 << 16]).is_ok() {}
        rustix::net::sockopt::set_socket_linger(&socket, Some(Duration::from_hours(1))).unwrap();
        let sent = fd_passing::send(to, b"x", [socket.as_fd()]);
        assert!(sent.is_ok() || rustix::net::sockopt::set_socket_linger(&socket, None).is_ok());
        sent
    };
    assert_eq!(errno(send_lingering(Liar::connect(scene).socket.as_fd())), libc::EINVAL);
    let send_to_all = |names: &[&str]| {
        for name in names {
            let socket = UnixStream::connect(scene.socket.with_file_name(name)).unwrap();
            send_lingering(socket.as_fd()).unwrap();
        }
    };
    // While the daemon is frozen, our own reference is certain to be gone first.
    let names = [SOCKET, "channel.sock.t", "admin.sock", "events.sock"];
    cluster.pause(1).unwrap();
    send_to_all(&names);
    cluster.resume(1).unwrap();
    send_to_all(&["supervisor.sock"]);
    cluster.status(1).unwrap();
    Liar::connect(scene);

    cluster.pause(1).unwrap();
    send_to_all(&names);
    cluster.kill(1).unwrap();
    cluster.start(1).unwrap();
    cluster.wait_until_healthy().unwrap();
    scene.assert_untouched();
}

#[test]
fn a_process_whose_exit_would_not_wait_for_a_change_cannot_begin_one() {
    check_alone(|cluster| {
        let scene = Scene::set(cluster);
        let unlink = |liar: Liar| liar.ask(on_path(Start::Mount, UNLINK, 0), b"/notice\0");
        assert_eq!(unlink(Liar::connect_without_exit_guard(&scene)), Outcome::UnknownLockOwner);
        scene.assert_untouched();
        assert_eq!(unlink(Liar::connect(&scene)), Outcome::Done);
    });
}

#[test]
fn writes_that_are_logged_without_a_permit_do_not_pass_a_quota() {
    check_alone(|cluster| {
        let (scene, limit) = (Scene::set(cluster), 1 << 20);
        cluster.emberfs(&[&"volume", &"set", &scene.mount, &"--quota-bytes", &"1M"]).unwrap();
        let epoch =
            Epoch(cluster.status(1).unwrap()["engine"]["routes"][0]["epoch"].as_u64().unwrap());
        let (liar, path) = (Liar::connect(&scene), scene.mount.join("big"));
        let own = raw_open(&path, OFlags::RDWR | OFlags::CREATE);
        let (file, open) =
            (FileId::from_number(rustix::fs::fstat(&own).unwrap().st_ino), liar.open_id());
        assert!(liar.register(&own, libc::F_WRLCK));
        let ask = |call, data: &[u8]| liar.ask(Request::File { file, open, call }, data);
        let Outcome::Written { token, .. } =
            ask(FileCall::Write { offset: Some(0), sync: false }, b"x")
        else {
            panic!("it may write its own file");
        };
        let data = vec![7; 32 << 10];
        for offset in (0..4 * limit).step_by(data.len()) {
            let write = Request::Logged { file, open, offset, epoch, token };
            let log = |it| liar.sender.log(&write, &[IoSlice::new(&data)], Generation(it));
            _ = (0..1000).any(|generation| log(generation).is_ok());
            // Its answer shows that the node has taken the write.
            ask(FileCall::Stat, b"");
        }
        assert!(fs::metadata(cluster.mount(2).join("big")).unwrap().len() <= limit);
    });
}

#[test]
fn writes_that_are_begun_and_never_finished_hold_bounded_memory() {
    check_alone(|cluster| {
        let scene = Scene::set(cluster);
        let ((mut reports, report), (ends, mut end)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let hoard = |_| {
            Child::fork(|| {
                let own = raw_open(&scene.mount.join("notice"), OFlags::WRONLY);
                let liars = [(); 6].map(|()| Liar::connect(&scene));
                assert!(liars.iter().all(|liar| liar.register(&own, libc::F_WRLCK)));
                let stage = |liar: &Liar, at| {
                    let (file, open, call) =
                        (scene.notice, liar.open_id(), FileCall::Stage { at, len: 1 << 20 });
                    liar.ask(Request::File { file, open, call }, b"x")
                };
                // Each goes on adding a byte, since an idle channel loses what it has staged.
                let mut is_refused = liars.iter().any(|liar| stage(liar, 0) == Outcome::Declined);
                rustix::io::ioctl_fionbio(&ends, true).unwrap();
                (&report).write_all(&[is_refused.into()]).unwrap();
                for at in (1..).take_while(|_| (&ends).read(&mut [0]).is_err()) {
                    is_refused =
                        is_refused || liars.iter().any(|liar| stage(liar, at) == Outcome::Declined);
                    thread::sleep(Duration::from_millis(100));
                }
            })
        };
        let (hoarders, mut refusals): (Vec<_>, _) = ((0..30).map(hoard).collect(), [0; 30]);
        drop(report);
        let reported = reports.read_exact(&mut refusals);
        end.write_all(&[0; 30]).and(reported).unwrap();
        hoarders.into_iter().for_each(Child::wait);
        assert!(refusals.contains(&1), "180 MiB were staged");
    });
}

#[test]
fn a_process_cannot_grow_its_log() {
    check_alone(|cluster| {
        let Liar { log, .. } = Liar::connect(&Scene::set(cluster));
        let grow = rustix::fs::fallocate(&log, rustix::fs::FallocateFlags::KEEP_SIZE, 0, 1 << 20);
        assert_eq!(grow, Err(Errno::PERM));
        assert_eq!(errno(log.write_all_at(b"x", 1 << 20)), libc::EPERM);
        assert_eq!(errno(log.set_len(1 << 20)), libc::EPERM);
    });
}

#[test]
fn a_process_that_holds_the_lock_of_its_log_keeps_no_daemon_from_serving_or_ending() {
    check_alone(|cluster| {
        let scene = Scene::set(cluster);
        let Liar { socket, bell, sender, log, .. } = Liar::connect(&scene);
        let notice = raw_open(&cluster.mount(3).join("notice"), OFlags::RDONLY);
        let (access, flags) = (libc::PROT_READ, libc::MAP_PRIVATE);
        let page =
            unsafe { libc::mmap(std::ptr::null_mut(), 6, access, flags, notice.as_raw_fd(), 0) };
        assert_ne!(page, libc::MAP_FAILED);
        let page = unsafe { std::slice::from_raw_parts(page.cast::<u8>(), 6) };
        let (paused, daemon) = (cluster.pid(3).unwrap(), cluster.pid(1).unwrap());
        signal(paused, Signal::STOP);
        thread::scope(|scope| {
            // The kernel takes the log's lock, and then waits for the paused node to give it the page.
            scope.spawn(|| log.write_at(page, 8192));
            thread::sleep(Duration::from_millis(100));
            sender.close();
            send(&socket, &bell.datagram(), SendFlags::empty()).unwrap();
            thread::sleep(Duration::from_millis(500));
            let next = UnixStream::connect(&scene.socket).unwrap();
            let served = wait_for("a handshake", || Handshake::receive(next.as_fd()));
            signal(daemon, Signal::KILL);
            let is_gone = || !Path::new(&format!("/proc/{daemon}")).exists();
            let ended = wait_for("the daemon to end", || is_gone().then_some(()));
            signal(paused, Signal::CONT);
            served.and(ended).unwrap();
        });
        cluster.start(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
    });
}

#[test]
fn forged_requests_reach_nothing_that_the_kernel_would_deny() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let scene = Scene::set(cluster);
        let roots = Liar::connect(&scene);
        let open = on_path(Start::Mount, PathCall::Open { flags: libc::O_RDONLY, mode: 0 }, 0);
        let Outcome::Opened { file, open, .. } = roots.ask(open, b"vault/secret") else { panic!() };
        let roots_secret = (file, open);
        let victim = File::options().append(true).open(scene.mount.join("notice")).unwrap();
        in_child(|| {
            become_nobody();
            let liar = Liar::connect(&scene);
            let open = liar.open_id();
            let on = |file, call| liar.ask(Request::File { file, open, call }, b"forged");
            let (read, write) = (
                FileCall::Read { offset: 0, len: 9 },
                FileCall::Write { offset: Some(0), sync: false },
            );
            assert_eq!(on(scene.secret, read), Outcome::Unproven);

            let notice = raw_open(&scene.mount.join("notice"), OFlags::RDONLY);
            assert!(!roots.register(&notice, libc::F_RDLCK), "it is not its channel");
            assert!(!liar.register(&notice, libc::F_WRLCK));
            assert!(liar.register(&notice, libc::F_RDLCK));
            assert_eq!(on(scene.notice, read), Outcome::Data(6));
            assert_eq!(on(scene.secret, read), Outcome::Unproven);
            let lock = FileCall::Lock { mode: LockMode::Exclusive, start: 0, end: 9, wait: false };
            for call in [write, FileCall::Truncate { size: 0 }, lock] {
                assert_eq!(on(scene.notice, call), Outcome::Unproven);
            }

            let stat = PathCall::Stat { follow: true };
            let at = |start, uid, path: &str| liar.ask(on_path(start, stat, uid), path.as_bytes());
            assert!(matches!(at(Start::Mount, NOBODY, "notice"), Outcome::Found(..)));
            assert_eq!(at(Start::Mount, 0, "vault/secret"), Outcome::Declined);
            assert_eq!(at(Start::Mount, NOBODY, "vault/secret"), Outcome::Declined);
            assert_eq!(at(Start::Mount, NOBODY, "vault/../notice"), Outcome::Declined);
            assert_eq!(at(Start::WorkingDirectory(scene.secret), NOBODY, ""), Outcome::Declined);
            let fd = notice.as_raw_fd().cast_unsigned();
            assert_eq!(at(Start::Descriptor(fd, scene.secret), NOBODY, ""), Outcome::Declined);

            // An open file gives the access that it was opened for, however it is upgraded.
            assert_eq!(liar.open("notice", libc::O_RDWR), None);
            assert_eq!(liar.open("notice", libc::O_RDONLY | libc::O_TRUNC), None);
            let registered = open;
            let (file, open) = liar.open("notice", libc::O_RDONLY).unwrap();
            assert_eq!(
                liar.ask(Request::File { file, open, call: write }, b"x"),
                Outcome::Unproven
            );
            assert_eq!(at(Start::Open(open, scene.vault), NOBODY, "secret"), Outcome::Declined);
            let upgrade = |names: &[Probe], flags| {
                rustix::fs::open(path_of(&scene.mount, names), flags, 0.into()).err()
            };
            let [own, forged] = [file, scene.secret].map(|file| Probe::Upgrade { file, open });
            let create = OFlags::CREATE | OFlags::EXCL;
            assert_eq!(upgrade(&[own], OFlags::RDWR), Some(Errno::ACCESS));
            assert_eq!(
                upgrade(&[Probe::Directory { tag: 0 }, own], OFlags::RDWR | create),
                Some(Errno::PERM)
            );
            assert_eq!(upgrade(&[forged], OFlags::RDONLY), Some(Errno::NOENT));
            assert_eq!(upgrade(&[Probe::Directory { tag: 0 }, forged], create), Some(Errno::PERM));

            // Another process's open file is of no use, even with its id.
            let (file, open) = roots_secret;
            assert_eq!(liar.ask(Request::File { file, open, call: read }, b""), Outcome::Unproven);
            let stolen = Probe::Upgrade { file, open };
            assert_eq!(upgrade(&[stolen], OFlags::RDONLY), Some(Errno::NOENT));
            assert_eq!(upgrade(&[Probe::Directory { tag: 0 }, stolen], create), Some(Errno::PERM));

            let logged = Request::Logged {
                file: scene.notice,
                open: registered,
                offset: 0,
                epoch: Epoch(1),
                token: WriteToken(0),
            };
            liar.log(&logged, b"forged");
            liar.ring();
            wait_for("the log to be closed", || liar.sender.is_closed().then_some(())).unwrap();
        });
        victim.sync_all().expect("a forged write does not count as a lost one");
        scene.assert_untouched();
    });
}

/// Runs `attack` in a child of no privilege, which must report that it was refused.
fn assert_refused(attack: impl FnOnce(io::PipeWriter)) {
    let (reports, report) = io::pipe().unwrap();
    in_child(|| (become_nobody(), attack(report)).1);
    assert_eq!(io::read_to_string(reports).unwrap(), "refused");
}

fn copy_shell(path: PathBuf, mode: u32) -> PathBuf {
    fs::copy("/bin/sh", &path).unwrap();
    chmod(&path, mode);
    path
}

const READ: FileCall = FileCall::Read { offset: 0, len: 6 };

#[test]
fn running_a_program_gives_no_right_to_read_it() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let scene = Scene::set(cluster);
        let program = copy_shell(scene.mount.join("program"), 0o711);
        let file = FileId::from_number(fs::metadata(&program).unwrap().ino());
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            assert_eq!(liar.open("program", libc::O_RDONLY), None);
            liar.exec(&program, "true", report, |liar| {
                let read = Request::File { file, open: liar.open_id(), call: READ };
                assert_eq!(liar.ask(read, b""), Outcome::Unproven);
            });
        });
    });
}

#[test]
fn a_set_id_program_lends_nothing_to_a_channel_from_before_it_ran() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let scene = Scene::set(cluster);
        let (shell, closed) =
            (copy_shell(cluster.dir().join("sh"), 0o4755), scene.mount.join("closed"));
        fs::write(&closed, "closed").unwrap();
        chmod(&closed, 0o602);
        // The program does no more than look at a name that it is given.
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            let script = format!("test -e {}", liar.name(&scene.mount).display());
            liar.exec(&shell, &script, report, |liar| {
                let unlink = on_path(Start::Mount, UNLINK, 0);
                assert_eq!(liar.ask(unlink, b"vault/secret"), Outcome::Declined);
            });
        });
        // Or it opens a file of its own, while an upgrade of that file lies in wait.
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            let (file, open) = liar.open("closed", libc::O_WRONLY).unwrap();
            rustix::fs::stat(path_of(&scene.mount, &[Probe::Upgrade { file, open }])).unwrap();
            liar.exec(&shell, &format!("command exec 3<{}", closed.display()), report, |liar| {
                let read = Request::File { file, open, call: READ };
                assert_eq!(liar.ask(read, b""), Outcome::Unproven);
            });
        });
        scene.assert_untouched();
    });
}

#[test]
fn a_program_that_is_run_again_as_root_lends_nothing_to_a_channel_from_its_first_run() {
    const THIS: &str = "a_program_that_is_run_again_as_root";
    if let Some(name) = env::var_os("LOOK_AT") {
        let _ = rustix::fs::stat(name);
        io::stderr().write_all(b"\n").unwrap();
        return drop(io::read_to_string(io::stdin()));
    }
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let (scene, program) = (Scene::set(cluster), env::current_exe().unwrap());
        let sudo = copy_shell(cluster.dir().join("sh"), 0o4755);
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            let name = liar.name(&scene.mount);
            let (name, program) = (name.display(), program.display());
            let script = format!("export LOOK_AT={name}; exec {program} {THIS} 2>&1 >/dev/null");
            liar.exec(&sudo, &script, report, |liar| {
                let unlink = on_path(Start::Mount, UNLINK, 0);
                assert_eq!(liar.ask(unlink, b"vault/secret"), Outcome::Declined);
            });
        });
        scene.assert_untouched();
    });
}

/// The id is part of the name that an upgrade opens, and inotify shows that name to any user.
#[test]
fn the_id_of_an_upgraded_file_works_only_on_the_channel_that_used_it() {
    check_alone(|cluster| {
        let scene = Scene::set(cluster);
        let [owner, thief] = [(); 2].map(|()| Liar::connect(&scene));
        let uid = rustix::process::geteuid().as_raw();
        let open = on_path(Start::Mount, PathCall::Open { flags: libc::O_RDONLY, mode: 0 }, uid);
        let Outcome::Opened { file, open, .. } = owner.ask(open, b"vault/secret") else { panic!() };
        let name = path_of(&scene.mount, &[Probe::Upgrade { file, open }]);
        let _real = raw_open(&name, OFlags::RDONLY);

        let read = Request::File { file, open, call: READ };
        assert_eq!(thief.ask(read, b""), Outcome::Unproven);
        assert_eq!(owner.ask(read, b""), Outcome::Data(6));
    });
}

#[test]
fn a_connection_whose_process_has_exited_is_not_given_to_the_next_holder_of_its_pid() {
    /// `fork`, with a chosen pid for the child.
    fn fork_as(pid: i32) -> i64 {
        let mut arguments = [0_u64; 10];
        arguments[4] = libc::SIGCHLD as u64;
        (arguments[8], arguments[9]) = ((&raw const pid).expose_provenance() as u64, 1);
        unsafe { libc::syscall(libc::SYS_clone3, arguments.as_ptr(), size_of_val(&arguments)) }
    }
    check_alone(|cluster| {
        let pidfd = |pid| rustix::process::pidfd_open(pid, rustix::process::PidfdFlags::empty());
        let inode = |pid| rustix::fs::fstat(pidfd(pid).unwrap()).unwrap().st_ino;
        // Before Linux 6.9 a pidfd does not tell two holders of a pid apart.
        if !is_root() || inode(rustix::process::getpid()) == inode(rustix::process::Pid::INIT) {
            return;
        }
        let (scene, daemon) = (Scene::set(cluster), cluster.pid(1).unwrap());
        let (family, kind) = (rustix::net::AddressFamily::UNIX, rustix::net::SocketType::STREAM);
        let address = rustix::net::SocketAddrUnix::new(&scene.socket).unwrap();
        // A child would inherit the exit guard, and could not end beside the frozen daemon.
        for fd in 512..600 {
            let path = rustix::fs::readlink(format!("/proc/self/fd/{fd}"), []).unwrap_or_default();
            if path.to_string_lossy().contains(".emberfs-lock") {
                unsafe { rustix::io::close(fd) };
            }
        }
        signal(daemon, Signal::STOP);
        // Some other process of the machine may take the pid first.
        let reused = (0..20).find_map(|_| {
            let socket = rustix::net::socket(family, kind, None).unwrap();
            let attacker = Child::fork(|| rustix::net::connect(&socket, &address).unwrap());
            let pid = attacker.0;
            attacker.wait();
            match fork_as(pid.as_raw()) {
                0 => unsafe { libc::_exit(libc::sleep(60).cast_signed()) },
                result => (result > 0).then_some((socket, Child(pid))),
            }
        });
        signal(daemon, Signal::CONT);
        let (socket, victim) = reused.expect("a pid can be chosen");
        let (_, greeting) = rustix::net::recv(&socket, &mut [0], RecvFlags::PEEK).unwrap();
        signal(victim.0.as_raw().cast_unsigned(), Signal::KILL);
        victim.wait_for_kill();
        assert_eq!(greeting, 0, "the connection was given a channel");
    });
}

#[test]
fn a_file_that_was_closed_is_out_of_reach_though_another_process_keeps_it_open() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let scene = Scene::set(cluster);
        let (file, kept) =
            (scene.secret, raw_open(&scene.mount.join("vault/secret"), OFlags::RDWR));
        in_child(|| {
            let liar = Liar::connect(&scene);
            let open = liar.open_id();
            assert!(liar.register(&kept, libc::F_RDLCK));
            assert!(liar.register(&kept, libc::F_WRLCK));
            let on = |call| liar.ask(Request::File { file, open, call }, b"secret");
            let Outcome::Written { token, .. } =
                on(FileCall::Write { offset: Some(0), sync: true })
            else {
                panic!("it may write a file that it has open");
            };
            unsafe { libc::close(kept.as_raw_fd()) };
            become_nobody();

            assert_eq!(on(READ), Outcome::Unproven);
            let write = Request::Logged { file, open, offset: 0, epoch: Epoch(1), token };
            liar.log(&write, b"forged");
            // Its answer shows that the node has taken the write.
            assert_eq!(on(READ), Outcome::Unproven);
        });
        scene.assert_untouched();
    });
}

fn random_request(
    scene: &Scene,
    (own, open): (FileId, OpenId),
    rng: &mut SmallRng,
) -> (Request, Vec<u8>) {
    let numbers = [0, 1, 5, 4096, 1 << 40, u64::MAX >> 1, 1 << 63, u64::MAX];
    let [a, b] = [(); 2].map(|()| *numbers.choose(rng).unwrap());
    let files =
        [own, own, own, scene.vault, scene.secret, scene.notice, FileId::from_number(rng.random())];
    let (file, open) = (*files.choose(rng).unwrap(), if rng.random() { open } else { OpenId(a) });
    let mode = *[LockMode::Shared, LockMode::Exclusive, LockMode::Unlocked].choose(rng).unwrap();
    let on_file = [
        FileCall::Write { offset: rng.random::<bool>().then_some(a), sync: rng.random() },
        FileCall::Stage { at: b as u32 * u32::from(rng.random::<bool>()), len: a as u32 },
        FileCall::Read { offset: a, len: b as u32 },
        FileCall::Truncate { size: a },
        FileCall::Lock { mode, start: a, end: b, wait: false },
        FileCall::ReadMore,
        FileCall::List { after: a },
        FileCall::Locate { upgrade: rng.random() },
        FileCall::Allocate { offset: a, len: b, zero: rng.random(), grow: rng.random() },
        FileCall::TestLock { mode, start: a, end: b },
        FileCall::Flock { mode, wait: false },
        FileCall::Sync,
        FileCall::Stat,
    ];
    let starts = [
        Start::Mount,
        Start::Mount,
        Start::WorkingDirectory(file),
        Start::Descriptor(a as u32, file),
        Start::Open(open, file),
    ];
    let ([start, to], follow) = ([(); 2].map(|()| *starts.choose(rng).unwrap()), rng.random());
    let path_calls = [
        PathCall::Stat { follow },
        PathCall::Access { mask: rng.random(), follow, effective: rng.random() },
        PathCall::ReadLink,
        PathCall::Open { flags: rng.random(), mode: rng.random() },
        PathCall::Open { flags: rng.random_range(0..3), mode: 0 },
        PathCall::Enter,
        PathCall::SetAttributes {
            attributes: Attributes {
                mode: Some(rng.random()),
                uid: rng.random::<bool>().then_some(a as u32),
                ..Attributes::default()
            },
            follow,
        },
        PathCall::MakeDirectory { mode: rng.random() },
        PathCall::Symlink,
        PathCall::Remove { directory: rng.random() },
        PathCall::Link { to, follow },
        PathCall::Rename { to, replace: rng.random() },
    ];
    let words = ["vault", "secret", "notice", "a", "b", "..", ".", "/", "/", "/", "\0", "\0"];
    let payload =
        (0..rng.random_range(0..6)).flat_map(|_| words.choose(rng).unwrap().bytes()).collect();
    let request = if rng.random() {
        Request::File { file, open, call: *on_file.choose(rng).unwrap() }
    } else {
        on_path(start, *path_calls.choose(rng).unwrap(), NOBODY)
    };
    (request, payload)
}

/// Makes random requests, then writes of every shape with a true token, and then wrecks the log.
fn rampage(scene: &Scene, seed: u64) {
    let (liar, mut rng) = (Liar::connect(scene), SmallRng::seed_from_u64(seed));
    let open = liar.open_id();
    let own = raw_open(&scene.mount.join(format!("own-{seed}")), OFlags::RDWR | OFlags::CREATE);
    let file = FileId::from_number(rustix::fs::fstat(&own).unwrap().st_ino);
    assert!(liar.register(&own, libc::F_WRLCK) && liar.register(&own, libc::F_RDLCK));
    let call = FileCall::Write { offset: Some(0), sync: false };
    let Outcome::Written { token, .. } = liar.ask(Request::File { file, open, call }, b"x") else {
        panic!("it may write its own file");
    };
    let mut opened = vec![(file, open)];
    for _ in 0..100 {
        let (request, payload) = random_request(scene, *opened.choose(&mut rng).unwrap(), &mut rng);
        let outcome = liar.ask(request, &payload);
        if let Outcome::Found(found, _) | Outcome::Opened { file: found, .. } = outcome {
            assert_ne!(found, scene.secret);
        }
        if let Outcome::Opened { file, open, .. } = outcome {
            opened.push((file, open));
        }
        if rng.random_ratio(1, 20) {
            liar.sender.tell(&Request::Close { open: opened.choose(&mut rng).unwrap().1 }).unwrap();
        }
    }
    for _ in 0..20 {
        let (offset, epoch) =
            (rng.random::<u64>() >> rng.random_range(0..64), Epoch(rng.random_range(0..3)));
        let write = Request::Logged {
            file,
            open: OpenId(open.0 + rng.random_range(0..2)),
            offset,
            epoch,
            token,
        };
        let data = [IoSlice::new(&[7; 300][..rng.random_range(0..300)])];
        (0..200).find(|&generation| liar.sender.log(&write, &data, Generation(generation)).is_ok());
    }
    for _ in 0..50 {
        let tail = (rng.random_range(0..200_u64) * 256).to_le_bytes();
        let _ = match rng.random_range(0..20) {
            0 => liar.log.set_len(rng.random_range(0..40_000)),
            1..4 => liar.log.write_all_at(&tail, 0),
            _ => liar.log.write_all_at(
                &[rng.random()],
                256 * rng.random_range(0..200) + rng.random_range(0..40),
            ),
        };
        liar.ring();
        thread::sleep(Duration::from_micros(50));
    }
}

#[test]
fn processes_that_wreck_their_logs_harm_only_themselves() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let (scene, daemon) = (Scene::set(cluster), cluster.pid(1).unwrap());
        let (mut victim, mut mail) = (create(&scene.mount.join("victim")), Vec::new());
        for round in 0..40 {
            let hostile =
                |seed| Child::fork(|| (become_nobody(), rampage(&scene, round * 3 + seed)).1);
            let children = [0, 1, 2].map(hostile);
            for number in 0..100_u64 {
                let message = (round * 100 + number).to_le_bytes();
                victim.write_all(&message).unwrap();
                mail.extend(message);
                if number % 4 == 0 {
                    victim.sync_all().unwrap();
                }
            }
            children.into_iter().for_each(Child::wait);
        }
        assert_eq!(cluster.pid(1).unwrap(), daemon, "{}", cluster.logs());
        assert!(raw_contents(&cluster.mount(2).join("victim")) == mail);
        scene.assert_untouched();
        let logs = scene.socket.with_file_name("process-logs");
        // This process has a file there only while it changes things through its log.
        let own = format!("{}-", std::process::id());
        wait_for("the logs to be removed", || {
            let mut names = fs::read_dir(&logs).unwrap().map(|it| it.unwrap().file_name());
            names.all(|it| it == "key" || it.to_string_lossy().starts_with(&own)).then_some(())
        })
        .unwrap();
    });
}
