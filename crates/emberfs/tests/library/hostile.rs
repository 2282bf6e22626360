//! A process that speaks to its node by itself, and lies.

use std::fs::{self, File};
use std::io::{self, IoSlice, Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use std::{env, ffi, thread};

use emberfs_channel::{
    Binding, FileCall, Generation, Greeting, Knock, Mark, Outcome, PathCall, Request, SOCKET, Seal,
    Sender, Start, post,
};
use emberfs_harness::{Cluster, wait_for};
use emberfs_types::{Epoch, FileId, LockMode};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rustix::fs::OFlags;
use rustix::net::{SendFlags, send};

use crate::privileges::become_nobody;
use crate::{
    Child, NOBODY, check_alone, chmod, create, errno, in_child, is_root, raw_contents, raw_open,
};

struct Liar {
    socket: UnixStream,
    channel: u32,
    log: File,
    sender: Sender,
    mark: Mark,
}

impl Liar {
    fn connect(scene: &Scene) -> Self {
        let greeted = || {
            let socket = UnixStream::connect(&scene.socket).unwrap();
            rustix::net::recv(&socket, &mut [0], rustix::net::RecvFlags::PEEK).unwrap();
            Greeting::receive(socket.as_fd()).map(|greeting| (socket, greeting))
        };
        let (socket, (Greeting { channel, .. }, log, _)) = wait_for("a channel", greeted).unwrap();
        let (sender, mark) = (Sender::map(log.as_fd()).unwrap(), Mark::new(channel).unwrap());
        let liar = Self { socket, channel, sender, log: log.into(), mark };
        let _ = rustix::fs::stat(liar.name(&scene.mount, Knock::NO_FILE));
        liar
    }

    fn name(&self, mount: &Path, binding: Binding) -> PathBuf {
        mount.join(ffi::OsStr::from_bytes(&Knock { channel: self.channel, binding }.name()))
    }

    fn knock(&self, fd: impl AsFd, kind: i32, binding: Binding) -> bool {
        let (start, end) = Knock { channel: self.channel, binding }.range();
        let (l_start, l_len) = (start.cast_signed(), (end - start + 1).cast_signed());
        let lock = libc::flock { l_type: kind as i16, l_whence: 0, l_start, l_len, l_pid: 0 };
        unsafe { libc::syscall(libc::SYS_fcntl, fd.as_fd().as_raw_fd(), libc::F_SETLK, &lock) == 0 }
    }

    fn ring(&self) {
        let _ = send(&self.socket, &[0], SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
    }

    fn ask(&self, request: Request, payload: &[u8]) -> Outcome {
        let waiter = self.sender.ask(&request, &[IoSlice::new(payload)]).unwrap();
        self.ring();
        // The wake-up for the slot's last answer can end a sleep early.
        let answered = || {
            waiter.sleep(Duration::from_secs(1));
            waiter.outcome()
        };
        wait_for("an answer", answered).unwrap()
    }

    fn ticket(&self, path: &str, binding: Binding) -> FileId {
        let call = PathCall::Open { flags: libc::O_RDONLY, mode: 0, binding, takes_blank: false };
        match self.ask(Request::Path { start: Start::Mount, call, uid: NOBODY }, path.as_bytes()) {
            Outcome::Ticket { file, .. } => file,
            other => panic!("{other:?} in place of a ticket"),
        }
    }

    /// Leaves its log to a child, and becomes `shell`. Once that has run `script`, the child does
    /// `act` and then writes to `report`.
    fn exec(self, shell: &Path, script: &str, mut report: impl Write, act: impl FnOnce(&Self)) {
        let ((mut ran, stdout), (stdin, _open)) = (io::pipe().unwrap(), io::pipe().unwrap());
        let Self { socket, channel, log, sender, mark } = self;
        std::mem::forget(mark);
        drop(sender);
        Child::fork(|| {
            ran.read_exact(&mut [0]).unwrap();
            let (sender, mark) = (Sender::map(log.as_fd()).unwrap(), Mark::new(channel).unwrap());
            act(&Self { socket, channel, log, sender, mark });
            report.write_all(b"refused").unwrap();
        });
        // The child's copy of the socket keeps the channel open.
        let script = format!("{script}; echo; read line || true");
        let error = Command::new(shell).args(["-pc", &script]).stdin(stdin).stdout(stdout).exec();
        panic!("{error}");
    }
}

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
        let config = emberfs_node::Config::load(&cluster.node_dir(1).join("config.toml")).unwrap();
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
        if post::refuse_descriptors(probe.as_fd()).is_err() {
            return;
        }
        for name in [SOCKET, "admin.sock", "supervisor.sock"] {
            let socket = UnixStream::connect(scene.socket.with_file_name(name)).unwrap();
            assert_eq!(errno(post::send(socket.as_fd(), b"x", [probe.as_fd()])), libc::EPERM);
        }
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
        let victim = File::options().append(true).open(scene.mount.join("notice")).unwrap();
        in_child(|| {
            become_nobody();
            let (liar, binding) = (Liar::connect(&scene), Binding(1));
            let on = |file, call| liar.ask(Request::File { file, binding, call }, b"forged");
            let (read, write) = (
                FileCall::Read { offset: 0, len: 9 },
                FileCall::Write { offset: Some(0), sync: false },
            );
            assert_eq!(on(scene.secret, read), Outcome::Unproven);

            let notice = raw_open(&scene.mount.join("notice"), OFlags::RDONLY);
            assert!(!roots.knock(&notice, libc::F_RDLCK, binding), "it is not its channel");
            assert!(!liar.knock(&notice, libc::F_WRLCK, binding));
            assert!(liar.knock(&notice, libc::F_RDLCK, binding));
            assert_eq!(on(scene.notice, read), Outcome::Data(6));
            assert_eq!(on(scene.secret, read), Outcome::Unproven);
            let lock = FileCall::Lock { mode: LockMode::Exclusive, start: 0, end: 9 };
            for call in [write, FileCall::Truncate { size: 0 }, lock] {
                assert_eq!(on(scene.notice, call), Outcome::Unproven);
            }

            let stat = PathCall::Stat { follow: true };
            let at = |start, uid, path: &str| {
                liar.ask(Request::Path { start, call: stat, uid }, path.as_bytes())
            };
            assert!(matches!(at(Start::Mount, NOBODY, "notice"), Outcome::Found(..)));
            assert_eq!(at(Start::Mount, 0, "vault/secret"), Outcome::Declined);
            assert_eq!(at(Start::Mount, NOBODY, "vault/secret"), Outcome::Declined);
            assert_eq!(at(Start::Mount, NOBODY, "vault/../notice"), Outcome::Declined);
            assert_eq!(at(Start::WorkingDirectory(scene.secret), NOBODY, ""), Outcome::Declined);
            let fd = notice.as_raw_fd().cast_unsigned();
            assert_eq!(at(Start::Descriptor(fd, scene.secret), NOBODY, ""), Outcome::Declined);

            // A ticket saves the walk, and none of the kernel's checks on the file.
            let call = PathCall::Open {
                flags: libc::O_RDWR,
                mode: 0,
                binding: Binding(2),
                takes_blank: false,
            };
            let ticket =
                liar.ask(Request::Path { start: Start::Mount, call, uid: NOBODY }, b"notice");
            assert!(matches!(ticket, Outcome::Ticket { .. }));
            let opened =
                rustix::fs::open(liar.name(&scene.mount, Binding(2)), OFlags::RDWR, 0.into());
            assert_eq!(opened.err(), Some(rustix::io::Errno::ACCESS));

            let logged = Request::Logged {
                file: scene.notice,
                binding,
                offset: 0,
                epoch: Epoch(1),
                seal: Seal(0),
            };
            liar.sender.log(&logged, &[IoSlice::new(b"forged")], Generation(0)).unwrap();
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
fn running_a_program_by_its_ticket_gives_no_right_to_read_it() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let (scene, binding) = (Scene::set(cluster), Binding(1));
        copy_shell(scene.mount.join("program"), 0o711);
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            let (file, name) = (liar.ticket("program", binding), liar.name(&scene.mount, binding));
            liar.exec(&name, "true", report, |liar| {
                let read = Request::File { file, binding, call: READ };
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
        let (scene, binding) = (Scene::set(cluster), Binding(1));
        let (shell, closed) =
            (copy_shell(cluster.dir().join("sh"), 0o4755), scene.mount.join("closed"));
        fs::write(&closed, "closed").unwrap();
        chmod(&closed, 0o600);
        // The program does no more than look at a name that it is given.
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            let script = format!("test -e {}", liar.name(&scene.mount, Knock::NO_FILE).display());
            liar.exec(&shell, &script, report, |liar| {
                let unlink = Request::Path { start: Start::Mount, call: PathCall::Unlink, uid: 0 };
                assert_eq!(liar.ask(unlink, b"vault/secret"), Outcome::Declined);
            });
        });
        // Or it opens a file of its own, for which a ticket lies in wait.
        assert_refused(|report| {
            let liar = Liar::connect(&scene);
            let file = liar.ticket("closed", binding);
            rustix::fs::stat(liar.name(&scene.mount, binding)).unwrap();
            liar.exec(&shell, &format!("command exec 3<{}", closed.display()), report, |liar| {
                let read = Request::File { file, binding, call: READ };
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
            let name = liar.name(&scene.mount, Knock::NO_FILE);
            let (name, program) = (name.display(), program.display());
            let script = format!("export LOOK_AT={name}; exec {program} {THIS} 2>&1 >/dev/null");
            liar.exec(&sudo, &script, report, |liar| {
                let unlink = Request::Path { start: Start::Mount, call: PathCall::Unlink, uid: 0 };
                assert_eq!(liar.ask(unlink, b"vault/secret"), Outcome::Declined);
            });
        });
        scene.assert_untouched();
    });
}

#[test]
fn a_file_that_was_closed_is_out_of_reach_though_another_process_keeps_it_open() {
    check_alone(|cluster| {
        if !is_root() {
            return;
        }
        let (scene, binding) = (Scene::set(cluster), Binding(1));
        let (file, kept) =
            (scene.secret, raw_open(&scene.mount.join("vault/secret"), OFlags::RDWR));
        in_child(|| {
            let liar = Liar::connect(&scene);
            assert!(liar.knock(&kept, libc::F_RDLCK, binding));
            assert!(liar.knock(&kept, libc::F_WRLCK, binding));
            let on = |call| liar.ask(Request::File { file, binding, call }, b"secret");
            let Outcome::Written { seal, .. } = on(FileCall::Write { offset: Some(0), sync: true })
            else {
                panic!("it may write a file that it has open");
            };
            unsafe { libc::close(kept.as_raw_fd()) };
            become_nobody();

            assert_eq!(on(READ), Outcome::Unproven);
            let write = Request::Logged { file, binding, offset: 0, epoch: Epoch(1), seal };
            let log = |it| liar.sender.log(&write, &[IoSlice::new(b"forged")], Generation(it));
            assert!((0..200).any(|generation| log(generation).is_ok()));
            // Its answer shows that the node has taken the write.
            assert_eq!(on(READ), Outcome::Unproven);
        });
        scene.assert_untouched();
    });
}

fn random_request(scene: &Scene, own: FileId, rng: &mut SmallRng) -> (Request, Vec<u8>) {
    let numbers = [0, 1, 5, 4096, 1 << 40, u64::MAX >> 1, 1 << 63, u64::MAX];
    let [a, b] = [(); 2].map(|()| *numbers.choose(rng).unwrap());
    let files =
        [own, own, own, scene.vault, scene.secret, scene.notice, FileId::from_number(rng.random())];
    let (file, binding) = (*files.choose(rng).unwrap(), Binding(rng.random_range(0..3)));
    let mode = *[LockMode::Shared, LockMode::Exclusive, LockMode::Unlocked].choose(rng).unwrap();
    let on_file = [
        FileCall::Write { offset: rng.random::<bool>().then_some(a), sync: rng.random() },
        FileCall::Stage { at: b as u32 * u32::from(rng.random::<bool>()), len: a as u32 },
        FileCall::Read { offset: a, len: b as u32 },
        FileCall::Truncate { size: a },
        FileCall::Lock { mode, start: a, end: b },
        FileCall::TestLock { mode, start: a, end: b },
        FileCall::Flock { mode },
        FileCall::Sync,
        FileCall::Stat,
    ];
    let starts = [
        Start::Mount,
        Start::Mount,
        Start::WorkingDirectory(file),
        Start::Descriptor(a as u32, file),
    ];
    let ([start, to], follow) = ([(); 2].map(|()| *starts.choose(rng).unwrap()), rng.random());
    let on_path = [
        PathCall::Stat { follow },
        PathCall::Access { mask: rng.random(), follow, effective: rng.random() },
        PathCall::ReadLink,
        PathCall::Open {
            flags: rng.random(),
            mode: rng.random(),
            binding,
            takes_blank: rng.random(),
        },
        PathCall::MakeDirectory { mode: rng.random() },
        PathCall::Symlink,
        PathCall::Unlink,
        PathCall::Link { to, follow },
        PathCall::Rename { to, replace: rng.random() },
    ];
    let words = ["vault", "secret", "notice", "a", "b", "..", ".", "/", "/", "/", "\0", "\0"];
    let payload =
        (0..rng.random_range(0..6)).flat_map(|_| words.choose(rng).unwrap().bytes()).collect();
    let request = if rng.random() {
        Request::File { file, binding, call: *on_file.choose(rng).unwrap() }
    } else {
        Request::Path { start, call: *on_path.choose(rng).unwrap(), uid: NOBODY }
    };
    (request, payload)
}

/// Makes random requests, then writes of every shape with a true seal, and then wrecks the log.
fn rampage(scene: &Scene, seed: u64) {
    let (liar, mut rng, binding) =
        (Liar::connect(scene), SmallRng::seed_from_u64(seed), Binding(1));
    let own = raw_open(&scene.mount.join(format!("own-{seed}")), OFlags::RDWR | OFlags::CREATE);
    let file = FileId::from_number(rustix::fs::fstat(&own).unwrap().st_ino);
    assert!(liar.knock(&own, libc::F_WRLCK, binding) && liar.knock(&own, libc::F_RDLCK, binding));
    let call = FileCall::Write { offset: Some(0), sync: false };
    let Outcome::Written { seal, .. } = liar.ask(Request::File { file, binding, call }, b"x")
    else {
        panic!("it may write its own file");
    };
    for _ in 0..100 {
        let (request, payload) = random_request(scene, file, &mut rng);
        if let Outcome::Found(found, _) | Outcome::Ticket { file: found, .. } =
            liar.ask(request, &payload)
        {
            assert_ne!(found, scene.secret);
        }
    }
    for _ in 0..20 {
        let (offset, epoch) =
            (rng.random::<u64>() >> rng.random_range(0..64), Epoch(rng.random_range(0..3)));
        let write =
            Request::Logged { file, binding: Binding(rng.random_range(1..3)), offset, epoch, seal };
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
        // The key, and this process's own.
        wait_for("the logs to be removed", || {
            (fs::read_dir(&logs).ok()?.count() == 2).then_some(())
        })
        .unwrap();
    });
}
