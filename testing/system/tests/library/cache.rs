//! The cache in a process never gives an answer that the node would not.

mod privileges;

use std::ffi::CStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};
use std::thread;
use std::time::Duration;

use emberfs_harness::{Cluster, Signal, wait_for};
use rustix::fs::{Mode, OFlags};

use crate::faults::{primed, signal, wait_for_permit};
use crate::{
    Child, LAZY, builder, check_alone_with, check_with, chmod, counts, create, errno, in_child,
    raw_open,
};

/// How long a call gets to give a stale answer, before the daemon that it should wait for resumes.
const CHANCE: Duration = Duration::from_millis(300);

/// A program that may bypass the C library gets no names from its cache, so these tests do not.
fn check(test: impl FnOnce(&Path, &Path)) {
    check_with(LAZY, test);
}

fn check_alone(test: impl FnOnce(&Cluster)) {
    check_alone_with(LAZY, builder(), test);
}

/// Repeats some calls until the cache has answered at least `hits` of them in one round.
#[track_caller]
fn warm(dir: &Path, hits: u64, mut act: impl FnMut()) {
    let cached = || counts(dir, std::process::id()).in_process;
    let is_warm = || {
        let before = cached();
        (0..3).for_each(|_| act());
        (cached() - before >= 2 * hits).then_some(())
    };
    wait_for("the cache to answer", is_warm).unwrap();
}

/// A folder with one file, which a process has open and keeps looking at.
struct Folder {
    path: PathBuf,
    file: File,
    stream: AtomicPtr<libc::DIR>,
}

/// What can be seen of a [`Folder`]. Each part is a separate call.
#[derive(Clone, Debug, PartialEq)]
struct Seen {
    bytes: Vec<u8>,
    size: u64,
    /// The size and mode under the names `file` and `other`.
    named: [Option<(u64, u32)>; 2],
    listed: Vec<String>,
}

impl Folder {
    /// Makes the folder around the library, so that nobody may log writes to its file.
    fn make(path: &Path) {
        rustix::fs::mkdir(path, Mode::RWXU).unwrap();
        let file = raw_open(&path.join("file"), OFlags::WRONLY | OFlags::CREATE);
        rustix::io::write(&file, b"old").and_then(|_| rustix::fs::fsync(&file)).unwrap();
    }

    fn open(path: &Path) -> Self {
        let (file, dir) = (File::open(path.join("file")).unwrap(), File::open(path).unwrap());
        let stream = unsafe { libc::fdopendir(dir.into_raw_fd()) }.into();
        let folder = Self { path: path.into(), file, stream };
        warm(path, 5, || drop(folder.look()));
        folder
    }

    /// The same with real descriptors, which starting a command would otherwise bring about later.
    fn open_for_real(path: &Path) -> Self {
        let folder = Self::open(path);
        in_child(|| {});
        warm(path, 4, || drop(folder.look()));
        folder
    }

    /// Has the node check the process's credentials, so that its cached names count again.
    fn renew_identity(&self) {
        assert!(fs::metadata(self.path.with_file_name("absent/")).is_err());
    }

    fn bytes(&self) -> io::Result<Vec<u8>> {
        let mut buffer = [0; 64];
        self.file.read_at(&mut buffer, 0).map(|len| buffer[..len].into())
    }

    fn size(&self) -> io::Result<u64> {
        self.file.metadata().map(|it| it.len())
    }

    fn named(&self, name: &str) -> io::Result<Option<(u64, u32)>> {
        match fs::metadata(self.path.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => found.map(|it| Some((it.len(), it.mode()))),
        }
    }

    fn listed(&self) -> io::Result<Vec<String>> {
        let (stream, mut names) = (self.stream.load(SeqCst), Vec::new());
        unsafe { libc::rewinddir(stream) };
        while let Some(entry) = unsafe { libc::readdir(stream).as_ref() } {
            names.push(unsafe { CStr::from_ptr(entry.d_name.as_ptr()) }.to_str().unwrap().into());
        }
        names.sort();
        if names.is_empty() { Err(io::Error::last_os_error()) } else { Ok(names) }
    }

    fn look(&self) -> Seen {
        let (bytes, size) = (self.bytes().unwrap(), self.size().unwrap());
        let named = ["file", "other"].map(|name| self.named(name).unwrap());
        Seen { bytes, size, named, listed: self.listed().unwrap() }
    }

    /// Makes all the calls at once, since each may have to wait for `resume`. Each must show the
    /// effect of [`overwrite_and_rename`], or fail.
    fn assert_nothing_stale(&self, resume: impl FnOnce()) {
        thread::scope(|scope| {
            let checks = [
                scope.spawn(|| self.bytes().map(|it| assert_eq!(it, b"newer"))),
                scope.spawn(|| self.size().map(|it| assert_eq!(it, 5))),
                scope.spawn(|| self.named("file").map(|it| assert_eq!(it, None))),
                scope.spawn(|| self.named("other").map(|it| assert_eq!(it.unwrap().0, 5))),
                scope.spawn(|| self.listed().map(|it| assert_eq!(it, [".", "..", "other"]))),
            ];
            thread::sleep(CHANCE);
            resume();
            for check in checks {
                if let Err(error) = check.join().unwrap() {
                    assert_eq!(error.raw_os_error(), Some(libc::EIO));
                }
            }
        });
    }
}

fn overwrite_and_rename(folder: &Path) {
    let file = raw_open(&folder.join("file"), OFlags::WRONLY);
    rustix::io::write(&file, b"newer").unwrap();
    rustix::fs::rename(folder.join("file"), folder.join("other")).unwrap();
    rustix::fs::fsync(&file).unwrap();
}

/// A change, and what it does to what is seen.
type Change = (fn(&Path), fn(&mut Seen));

fn for_writing(folder: &Path) -> File {
    File::options().write(true).open(folder.join("file")).unwrap()
}

fn resize(seen: &mut Seen, bytes: &[u8]) {
    (seen.bytes, seen.size) = (bytes.into(), bytes.len() as u64);
    seen.named[0].as_mut().unwrap().0 = seen.size;
}

const CHANGES: [Change; 8] = [
    (|it| for_writing(it).write_all_at(b"new", 0).unwrap(), |it| resize(it, b"new")),
    (|it| for_writing(it).write_all_at(b"er", 3).unwrap(), |it| resize(it, b"older")),
    (|it| for_writing(it).set_len(1).unwrap(), |it| resize(it, b"o")),
    (|it| chmod(&it.join("file"), 0o400), |it| it.named[0] = Some((3, libc::S_IFREG | 0o400))),
    (
        |it| fs::hard_link(it.join("file"), it.join("other")).unwrap(),
        |it| (it.named[1], ()) = (it.named[0], it.listed.push("other".into())),
    ),
    (
        |it| fs::rename(it.join("file"), it.join("other")).unwrap(),
        |it| (it.listed[2], ()) = ("other".into(), it.named.swap(0, 1)),
    ),
    (
        |it| fs::remove_file(it.join("file")).unwrap(),
        |it| (it.named[0], _) = (None, it.listed.pop()),
    ),
    (|it| fs::rename(it, it.with_extension("moved")).unwrap(), |it| it.named[0] = None),
];

#[test]
fn every_kind_of_change_is_seen_at_once_whoever_makes_it() {
    check(|primary, other| {
        let nodes = [primary, other];
        for (number, (change, expect)) in CHANGES.into_iter().enumerate() {
            for (reader, writer, is_own) in [
                (0, 0, true),
                (0, 0, false),
                (0, 1, false),
                (1, 1, true),
                (1, 1, false),
                (1, 0, false),
            ] {
                let name = format!("{number}-{reader}-{writer}-{is_own}");
                let (changed, (mut go, mut let_go)) =
                    (nodes[writer].join(&name), io::pipe().unwrap());
                let child = Child::fork(|| {
                    go.read_exact(&mut [0]).unwrap();
                    (!is_own).then(|| change(&changed));
                });
                Folder::make(&nodes[reader].join(&name));
                let folder = Folder::open(&nodes[reader].join(&name));
                let mut expected = folder.look();
                is_own.then(|| change(&changed));
                let_go.write_all(&[0]).unwrap();
                child.wait();
                folder.renew_identity();
                expect(&mut expected);
                assert_eq!(folder.look(), expected, "{name}");
            }
        }
    });
}

/// Freezes a node's daemon while a process there has a warm cache, and changes the folder elsewhere.
fn check_frozen_daemon(cluster: &Cluster, node: u32) {
    Folder::make(&cluster.mount(node).join("folder"));
    let (daemon, folder) =
        (cluster.pid(node).unwrap(), Folder::open(&cluster.mount(node).join("folder")));
    signal(daemon, Signal::STOP);
    overwrite_and_rename(&cluster.mount(3).join("folder"));
    folder.assert_nothing_stale(|| signal(daemon, Signal::CONT));
}

#[test]
fn nothing_stale_is_served_beside_a_frozen_primary() {
    check_alone(|cluster| check_frozen_daemon(cluster, 1));
}

#[test]
fn entries_follow_the_renewals_of_the_volume_lease_and_end_with_them() {
    check_alone(|cluster| {
        let mount = cluster.mount(1);
        Folder::make(&mount.join("folder"));
        let (daemon, folder) = (cluster.pid(1).unwrap(), Folder::open(&mount.join("folder")));
        let mut missed = std::time::Instant::now();
        let has_outlasted_lease = || {
            let (before, age) = (counts(&mount, std::process::id()).in_process, missed.elapsed());
            assert_eq!(folder.size().unwrap(), 3);
            if counts(&mount, std::process::id()).in_process == before {
                missed = std::time::Instant::now();
                return None;
            }
            (age > emberfs_types::LEASE_TERM).then_some(())
        };
        wait_for("an entry to outlast a lease term", has_outlasted_lease).unwrap();
        signal(daemon, Signal::STOP);
        overwrite_and_rename(&cluster.mount(3).join("folder"));
        folder.assert_nothing_stale(|| signal(daemon, Signal::CONT));
    });
}

#[test]
fn nothing_stale_is_served_beside_a_frozen_lease_holder() {
    check_alone(|cluster| check_frozen_daemon(cluster, 2));
}

/// Freezes a process with a warm cache, and those of `others`, while the folder is changed elsewhere.
/// The process wakes first.
fn check_frozen_process(path: &Path, elsewhere: &Path, others: &[u32]) {
    Folder::make(path);
    let ((mut is_warm, mut tell_warm), (mut is_changed, mut tell_changed)) =
        (io::pipe().unwrap(), io::pipe().unwrap());
    let child = Child::fork(move || {
        let folder = Folder::open(path);
        tell_warm.write_all(&[0]).unwrap();
        is_changed.read_exact(&mut [0]).unwrap();
        folder.assert_nothing_stale(|| others.iter().for_each(|&it| signal(it, Signal::CONT)));
    });
    is_warm.read_exact(&mut [0]).unwrap();
    let process = child.0.as_raw().cast_unsigned();
    others.iter().chain([&process]).for_each(|&it| signal(it, Signal::STOP));
    overwrite_and_rename(elsewhere);
    tell_changed.write_all(&[0]).unwrap();
    signal(process, Signal::CONT);
    child.wait();
}

#[test]
fn a_frozen_process_delays_nobody_and_wakes_to_the_truth() {
    check(|primary, other| {
        check_frozen_process(&primary.join("one"), &other.join("one"), &[]);
        check_frozen_process(&other.join("two"), &primary.join("two"), &[]);
    });
}

#[test]
fn a_process_on_a_machine_that_was_paused_serves_nothing_stale() {
    check_alone(|cluster| {
        let supervisor = cluster.supervisor(1).unwrap();
        let children = format!("/proc/{supervisor}/task/{supervisor}/children");
        let children = fs::read_to_string(children).unwrap();
        let mut node: Vec<_> = children.split_whitespace().map(|it| it.parse().unwrap()).collect();
        assert!(node.contains(&cluster.pid(1).unwrap()));
        node.insert(0, supervisor);
        let [path, elsewhere] = [1, 3].map(|node| cluster.mount(node).join("folder"));
        check_frozen_process(&path, &elsewhere, &node);
    });
}

#[test]
fn a_restarted_daemon_ends_the_leases_that_its_processes_cached_under() {
    check_alone(|cluster| {
        Folder::make(&cluster.mount(2).join("folder"));
        let folder = Folder::open_for_real(&cluster.mount(2).join("folder"));
        cluster.kill(2).and_then(|()| cluster.start(2)).unwrap();
        // The first call of the new daemon ends the old session, well before its leases run out.
        rustix::fs::stat(cluster.mount(2).join("folder")).unwrap();
        overwrite_and_rename(&cluster.mount(3).join("folder"));
        folder.assert_nothing_stale(|| {});
    });
}

#[test]
fn a_handover_ends_what_was_cached_under_the_volume_lease() {
    check_alone(|cluster| {
        Folder::make(&cluster.mount(1).join("folder"));
        let folder = Folder::open_for_real(&cluster.mount(1).join("folder"));
        cluster.move_volume(&cluster.mount(1), 3).unwrap();
        overwrite_and_rename(&cluster.mount(3).join("folder"));
        folder.renew_identity();
        folder.assert_nothing_stale(|| {});
    });
}

#[test]
fn another_process_s_logged_write_is_seen_before_the_daemon_has_read_it() {
    check_alone(|cluster| {
        wait_for_permit(cluster);
        let (path, daemon) = (cluster.mount(1).join("file"), cluster.pid(1).unwrap());
        let ((mut hear, mut tell), (mut go, mut let_go)) =
            (io::pipe().unwrap(), io::pipe().unwrap());
        let child = Child::fork(|| {
            let mut file = primed(&path);
            tell.write_all(&[0]).and_then(|()| go.read_exact(&mut [0])).unwrap();
            file.write_all(b" logged").unwrap();
            tell.write_all(&[0]).and_then(|()| go.read_exact(&mut [0])).unwrap();
        });
        hear.read_exact(&mut [0]).unwrap();
        let file = File::open(&path).unwrap();
        (0..3).for_each(|_| assert_eq!(file.metadata().unwrap().len(), 6));
        signal(daemon, Signal::STOP);
        let_go.write_all(&[0]).and_then(|()| hear.read_exact(&mut [0])).unwrap();
        let size = thread::spawn(move || file.metadata().unwrap().len());
        thread::sleep(CHANCE);
        signal(daemon, Signal::CONT);
        let size = size.join();
        let_go.write_all(&[0]).unwrap();
        child.wait();
        assert_eq!(size.unwrap(), 13);
    });
}

#[test]
fn a_fenced_descriptor_is_not_read_from_the_cache() {
    check_alone(|cluster| {
        let dir = cluster.mount(2);
        Folder::make(&dir.join("folder"));
        let (folder, lock) = (Folder::open(&dir.join("folder")), create(&dir.join("lock")));
        lock.lock().unwrap();
        signal(cluster.pid(2).unwrap(), Signal::STOP);
        File::open(cluster.mount(1).join("lock")).unwrap().lock().unwrap();
        signal(cluster.pid(2).unwrap(), Signal::CONT);
        wait_for("the fence", || lock.sync_all().err()).unwrap();
        // A new descriptor works, and must not fill the cache for the old one.
        assert_eq!(fs::read(dir.join("folder/file")).unwrap(), b"old");
        assert_eq!(fs::read(dir.join("folder/file")).unwrap(), b"old");
        assert_eq!(errno(folder.bytes()), libc::EIO);
        assert_eq!(errno(folder.file.read_at(&mut [0], 3)), libc::EIO);
    });
}

#[test]
fn threads_and_signal_handlers_see_every_write_that_has_returned() {
    static FILE: OnceLock<File> = OnceLock::new();
    static WRITTEN: AtomicU64 = AtomicU64::new(0);
    static WAS_STALE: AtomicBool = AtomicBool::new(false);
    extern "C" fn look(_: i32) {
        let (written, size) = (WRITTEN.load(SeqCst), FILE.get().unwrap().metadata().unwrap().len());
        WAS_STALE.fetch_or(size < written, SeqCst);
    }
    check(|dir, _| {
        let file = FILE.get_or_init(|| create(&dir.join("file")));
        unsafe { libc::signal(libc::SIGUSR1, look as *const () as usize) };
        let is_done = || WRITTEN.load(SeqCst) == 2000;
        let main = nix::sys::pthread::pthread_self();
        thread::scope(|scope| {
            scope.spawn(|| {
                for size in 1..=2000 {
                    file.write_all_at(&[0], size - 1).unwrap();
                    WRITTEN.store(size, SeqCst);
                    nix::sys::pthread::pthread_kill(main, nix::sys::signal::SIGUSR1).unwrap();
                    thread::sleep(Duration::from_micros(50));
                }
            });
            while !is_done() {
                look(0);
            }
        });
        assert!(!WAS_STALE.load(SeqCst));
        assert!(counts(dir, std::process::id()).in_process > 2000);
    });
}

#[test]
fn a_walk_over_many_files_takes_few_round_trips_and_no_more_memory() {
    const FILES: u64 = 3000;
    check(|dir, _| {
        in_child(|| {
            (0..FILES).for_each(|it| fs::write(dir.join(it.to_string()), [7; 2000]).unwrap());
        });
        File::open(dir).unwrap().sync_all().unwrap();
        let names: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
        let pages = || {
            fs::read_to_string("/proc/self/statm").unwrap().split(' ').next().unwrap().to_owned()
        };
        let (before, mapped) = (counts(dir, std::process::id()), pages());
        for path in &names {
            assert_eq!(fs::metadata(path).unwrap().len(), 2000);
            assert_eq!(fs::read(path).unwrap(), [7; 2000]);
        }
        assert_eq!(pages(), mapped);
        // One open for each file. Its stat, its fstat and its two reads are hits.
        let after = counts(dir, std::process::id());
        assert!(
            after.in_process - before.in_process > 3 * FILES + FILES / 2,
            "{before:?} {after:?}"
        );
    });
}

#[test]
fn a_directory_that_is_listed_by_a_relative_path_gets_stat_ahead() {
    const FILES: u64 = 100;
    check(|dir, _| {
        in_child(|| {
            std::env::set_current_dir(dir).unwrap();
            let (cached, mut round) = (|| counts(dir, std::process::id()).in_process, 0);
            let is_mostly_cached = || {
                round += 1;
                let path = PathBuf::from(round.to_string());
                fs::create_dir(&path).unwrap();
                for name in 0..FILES {
                    let flags = OFlags::CREATE | OFlags::WRONLY;
                    rustix::fs::open(path.join(name.to_string()), flags, Mode::RUSR).unwrap();
                }
                let listed: Vec<_> =
                    path.read_dir().unwrap().map(|it| it.unwrap().path()).collect();
                let before = cached();
                assert!(listed.iter().all(|it| fs::metadata(it).unwrap().is_file()));
                (cached() - before > FILES / 2).then_some(())
            };
            wait_for("the cache to answer", is_mostly_cached).unwrap();
        });
    });
}

#[test]
fn bytes_that_were_read_ahead_never_hide_another_nodes_write() {
    check(|dir, other| {
        fs::write(dir.join("log"), vec![0; 200_000]).unwrap();
        let open =
            |dir: &Path| File::options().read(true).write(true).open(dir.join("log")).unwrap();
        let (reader, writer) = (open(dir), open(other));
        let first_byte_of = |step: u64| {
            let mut bytes = [9; 8000];
            reader.read_exact_at(&mut bytes, step * 8000).unwrap();
            bytes[0]
        };
        warm(dir, 12, || (0..25).for_each(|step| assert_eq!(first_byte_of(step), 0)));
        for step in 1..25 {
            writer.write_all_at(&[1], step * 8000).unwrap();
            assert_eq!(first_byte_of(step), 1);
        }
    });
}
