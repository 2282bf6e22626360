//! A call is judged by who owns the file now, and not by what the caller's kernel has seen.

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use emberfs_harness::{Cluster, Direction, deliver, wait_for};

use crate::small_cluster;

const MALLORY: u32 = 1001;
const ADA: u32 = 1002;
/// The first of Mallory's subordinate ids.
const SUBORDINATE: u32 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rights {
    Plain,
    Capability(&'static str),
    /// Root of a user namespace, as in a rootless container.
    SubordinateIds,
}

const HARMLESS: [Rights; 4] = [
    Rights::Plain,
    Rights::Capability("net_bind_service"),
    Rights::Capability("dac_override"),
    Rights::SubordinateIds,
];

/// A Python process of Mallory's, which evaluates each line that it is sent.
struct Mallory(Child);

impl Mallory {
    fn start(rights: Rights, dir: &Path) -> Self {
        const LOOP: &str = "import ctypes, os, sys\n\
            for line in sys.stdin:\n \
                try: exec(line); print(0, flush=True)\n \
                except OSError as error: print(error.errno, flush=True)";
        let mut command = Command::new("setpriv");
        command.args([format!("--reuid={MALLORY}"), format!("--regid={MALLORY}")]);
        if let Rights::Capability(name) = rights {
            command.args([format!("--inh-caps=+{name}"), format!("--ambient-caps=+{name}")]);
        }
        command.args(["--clear-groups", "/usr/bin/python3", "-I", "-c", LOOP]).current_dir(dir);
        let mut mallory =
            Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        if rights == Rights::SubordinateIds {
            let unshare = format!("assert ctypes.CDLL(None).unshare({}) == 0", libc::CLONE_NEWUSER);
            assert_eq!(mallory.run(&unshare), 0);
            for map in ["uid_map", "gid_map"] {
                let ranges = format!("0 {MALLORY} 1\n1 {SUBORDINATE} 65536\n");
                fs::write(format!("/proc/{}/{map}", mallory.0.id()), ranges).unwrap();
            }
        }
        mallory
    }

    fn begin(&mut self, line: &str) {
        writeln!(self.0.stdin.as_mut().unwrap(), "{line}").unwrap();
    }

    /// The number of the error, or 0.
    fn finish(&mut self) -> i32 {
        let mut lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines();
        lines.next().unwrap().unwrap().parse().unwrap()
    }

    fn run(&mut self, line: &str) -> i32 {
        self.begin(line);
        self.finish()
    }
}

impl Drop for Mallory {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn make(path: &Path, uid: u32) {
    deliver(path, b"mail").unwrap();
    chown(path, Some(uid), Some(uid)).unwrap();
}

fn sticky_directory(cluster: &Cluster) {
    fs::create_dir(cluster.mount(1).join("spool")).unwrap();
    fs::set_permissions(cluster.mount(1).join("spool"), Permissions::from_mode(0o1777)).unwrap();
}

/// Mallory's kernel finds the name free, and root's file has it by the time of the rename.
#[test]
fn the_sticky_bit_protects_the_file_that_has_the_name_when_the_call_arrives() {
    const ATTACK: &str = "exec('while True:\\n for names in (\"mine\", \"box\"), (\"box\", \"mine\"):\\n  \
        try: os.rename(*names)\\n  except OSError: pass')";
    let cluster = small_cluster().start().unwrap();
    sticky_directory(&cluster);
    let path = cluster.mount(2).join("spool/box");
    for rights in HARMLESS {
        let mut mallory = Mallory::start(rights, &cluster.mount(1).join("spool"));
        assert_eq!(mallory.run("open('mine', 'a').close()"), 0);
        mallory.begin(ATTACK);
        for _ in 0..25 {
            let file = wait_for("the name", || File::create_new(&path).ok()).unwrap();
            file.sync_all().unwrap();
            assert_eq!(
                file.metadata().unwrap().nlink(),
                1,
                "the file is destroyed with {rights:?}"
            );
            fs::remove_file(&path).unwrap();
        }
        drop(mallory);
        _ = fs::remove_file(&path);
    }
}

#[test]
fn a_former_owner_cannot_change_an_open_directory() {
    let cluster = small_cluster().start().unwrap();
    // No kernel is told when a directory changes.
    let dir = cluster.mount(1).join("dir");
    fs::create_dir(&dir).unwrap();
    for rights in HARMLESS {
        chown(&dir, Some(MALLORY), Some(MALLORY)).unwrap();
        let mut mallory = Mallory::start(rights, &cluster.mount(2));
        assert_eq!(mallory.run("fd = os.open('dir', os.O_RDONLY); os.fchmod(fd, 0o700)"), 0);
        chown(&dir, Some(ADA), Some(ADA)).unwrap();
        for call in
            ["os.fchmod(fd, 0o777)", "os.fchown(fd, os.getuid(), -1)", "os.utime(fd, (1, 1))"]
        {
            assert_eq!(mallory.run(call), libc::EPERM, "{call} with {rights:?}");
        }
    }
}

#[test]
fn a_capability_still_reaches_the_files_that_it_should() {
    let cluster = small_cluster().start().unwrap();
    sticky_directory(&cluster);
    let spool = cluster.mount(2).join("spool");
    for (rights, owner) in
        [(Rights::Capability("fowner"), ADA), (Rights::SubordinateIds, SUBORDINATE)]
    {
        make(&spool.join("box"), owner);
        let mut mallory = Mallory::start(rights, &spool);
        assert_eq!(
            mallory.run("os.chmod('box', 0o640); os.rename('box', 'old'); os.unlink('old')"),
            0
        );
    }
    make(&spool.join("box"), MALLORY);
    assert_eq!(Mallory::start(Rights::SubordinateIds, &spool).run("os.chown('box', 5, 5)"), 0);
    assert_eq!(fs::metadata(spool.join("box")).unwrap().uid(), SUBORDINATE + 4);
}

/// The kernel discards the attributes that it has fetched for a permission check if a write has ended
/// meanwhile, and all of them during an `fallocate`.
#[test]
fn a_file_that_is_being_written_is_closed_to_others_by_a_chmod_elsewhere() {
    const FOR_EVER: [&str; 2] = [
        "while True: os.pwrite(fd, b'x', 9)",
        "while True: os.posix_fallocate(fd, 0, os.fstat(fd).st_size + 1)",
    ];
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(1).join("box");
    make(&path, ADA);
    rustix::fs::setxattr(&path, "user.seen", b"1", rustix::fs::XattrFlags::empty()).unwrap();
    let set_mode = |mode| fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    let mut mallory = Mallory::start(Rights::Plain, &cluster.mount(2));
    for line in FOR_EVER {
        set_mode(0o666);
        let mut writers = [(); 3].map(|()| Mallory::start(Rights::Plain, &cluster.mount(2)));
        for writer in &mut writers {
            assert_eq!(writer.run("fd = os.open('box', os.O_WRONLY)"), 0);
        }
        for writer in &mut writers {
            writer.begin(line);
        }
        for call in [
            "os.close(os.open('box', os.O_RDONLY))",
            "os.close(os.open('box', os.O_WRONLY))",
            "os.truncate('box', 0)",
            "os.getxattr('box', 'user.seen')",
        ] {
            for _ in 0..20 {
                set_mode(0o666);
                mallory.run("os.stat('box')");
                set_mode(0o600);
                assert_eq!(mallory.run(call), libc::EACCES, "{call} beside {line}");
            }
        }
    }
}

/// The overlay opens the file with the ids of its mounter, which are not those that `/proc` shows.
#[test]
fn an_overlay_of_ones_own_does_not_let_one_past_a_chmod_elsewhere() {
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(1).join("mail/box");
    for name in ["mail", "empty", "overlay"] {
        fs::create_dir(cluster.mount(1).join(name)).unwrap();
    }
    make(&path, ADA);
    let set_mode = |mode| fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    set_mode(0o666);
    let mut mallory = Mallory::start(Rights::SubordinateIds, &cluster.mount(2));
    let enter = format!(
        "c = ctypes.CDLL(None); assert c.unshare({}) == 0; \
        assert c.mount(b'o', b'overlay', b'overlay', 0, b'lowerdir=mail:empty') == 0; \
        os.setuid(1); os.open('overlay/box', os.O_RDONLY)",
        libc::CLONE_NEWNS
    );
    assert_eq!(mallory.run(&enter), 0);
    let mut writers = [(); 2].map(|()| Mallory::start(Rights::Plain, &cluster.mount(2)));
    for writer in &mut writers {
        assert_eq!(writer.run("fd = os.open('mail/box', os.O_WRONLY)"), 0);
        writer.begin("for size in range(99, 1 << 40): os.posix_fallocate(fd, size, 1)");
    }
    for _ in 0..100 {
        set_mode(0o666);
        mallory.run("os.stat('overlay/box')");
        set_mode(0o600);
        assert_eq!(mallory.run("os.close(os.open('overlay/box', os.O_RDONLY))"), libc::EACCES);
    }
}

/// Processes on node 2 that repeat `fallocate` on `box`, so that its kernel keeps no attributes of that file.
fn repeat_fallocate(cluster: &Cluster) -> [Mallory; 2] {
    [(); 2].map(|()| {
        let mut writer = Mallory::start(Rights::Plain, &cluster.mount(2));
        assert_eq!(writer.run("fd = os.open('box', os.O_WRONLY); os.posix_fallocate(fd, 0, 1)"), 0);
        writer.begin("while True: os.posix_fallocate(fd, 0, 1)");
        writer
    })
}

#[test]
fn access_does_not_go_by_an_old_mode_beside_a_loop_of_fallocate() {
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(1).join("box");
    make(&path, ADA);
    let set_mode = |mode| fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
    let mut mallory = Mallory::start(Rights::Plain, &cluster.mount(2));
    let access = "c = ctypes.CDLL(None, use_errno=True); \
        c.access(b'box', os.R_OK) and exec('raise OSError(ctypes.get_errno(), 0)')";
    for _ in 0..4 {
        set_mode(0o666);
        wait_for("the access", || (mallory.run(access) == 0).then_some(())).unwrap();
        let _writers = repeat_fallocate(&cluster);
        set_mode(0o600);
        let errno = mallory.run(access);
        assert!([libc::EACCES, libc::EIO].contains(&errno), "access gives {errno}");
        assert_eq!(mallory.run("assert os.stat('box').st_mode & 0o777 == 0o600"), 0);
    }
}

#[test]
fn a_lock_is_not_counted_from_an_old_end_beside_a_loop_of_fallocate() {
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(1).join("box");
    make(&path, MALLORY);
    let file = File::options().write(true).open(&path).unwrap();
    let resize = |size| file.set_len(size).and_then(|()| file.sync_all()).unwrap();
    let [mut there, mut here] = [1, 2].map(|it| Mallory::start(Rights::Plain, &cluster.mount(it)));
    for locker in [&mut there, &mut here] {
        assert_eq!(locker.run("import fcntl; fd = os.open('box', os.O_RDWR)"), 0);
    }
    let lock = |range| format!("fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, {range})");
    let _writers = repeat_fallocate(&cluster);
    for _ in 0..10 {
        resize(1000);
        resize(10);
        wait_for("a lock from the start", || (here.run(&lock("5")) == 0).then_some(())).unwrap();
        match here.run(&lock("0, os.SEEK_END")) {
            0 => assert_eq!(there.run(&lock("10")), libc::EAGAIN, "the end has two holders"),
            errno => assert_eq!(errno, libc::EIO),
        }
        assert_eq!(here.run("fcntl.lockf(fd, fcntl.LOCK_UN)"), 0);
    }
}

/// Gives Mallory a file that is open on another node, where Mallory then changes its mode.
fn change_as_new_owner(cluster: &Cluster) -> i32 {
    let (path, mut mallory) =
        (cluster.mount(1).join("box"), Mallory::start(Rights::Plain, &cluster.mount(2)));
    assert_eq!(mallory.run("fd = os.open('box', os.O_RDONLY)"), 0);
    chown(&path, Some(MALLORY), None).unwrap();
    File::open(&path).unwrap().sync_all().unwrap();
    mallory.run("os.fchmod(fd, 0o700)")
}

#[test]
fn a_new_owner_can_change_an_open_file() {
    let cluster = small_cluster().start().unwrap();
    make(&cluster.mount(1).join("box"), ADA);
    assert_eq!(change_as_new_owner(&cluster), 0);
}

#[test]
fn a_new_owner_can_change_an_open_directory() {
    let cluster = small_cluster().start().unwrap();
    fs::create_dir(cluster.mount(1).join("box")).unwrap();
    assert_eq!(change_as_new_owner(&cluster), 0, "the new owner is refused");
}

/// The kernel refuses the call without a request, where the node would have given `EIO`.
#[test]
#[should_panic(expected = "the new owner is refused")]
fn known_bug_a_new_owner_of_an_open_directory_is_refused_on_a_node_that_is_cut_off() {
    let cluster = small_cluster().start().unwrap();
    let path = cluster.mount(1).join("box");
    fs::create_dir(&path).unwrap();
    let mut mallory = Mallory::start(Rights::Plain, &cluster.mount(2));
    assert_eq!(mallory.run("fd = os.open('box', os.O_RDONLY)"), 0);
    cluster.cut(2, None, Direction::Both).unwrap();
    let give = || chown(&path, Some(MALLORY), None).and_then(|()| File::open(&path)?.sync_all());
    wait_for("the chown", || give().ok()).unwrap();
    assert_ne!(mallory.run("os.fchmod(fd, 0o700)"), libc::EPERM, "the new owner is refused");
}

#[test]
fn root_without_capabilities_cannot_change_a_directory_that_it_has_ceased_to_own() {
    const LINE: &str = "import os, sys; fd = os.open('dir', os.O_RDONLY); print(flush=True); \
        sys.stdin.readline(); os.fchmod(fd, 0o777)";
    let cluster = small_cluster().start().unwrap();
    let dir = cluster.mount(1).join("dir");
    fs::create_dir(&dir).unwrap();
    let mut root = Command::new("setpriv");
    root.args(["--bounding-set=-all", "--inh-caps=-all", "/usr/bin/python3", "-I", "-c", LINE]);
    root.current_dir(cluster.mount(2)).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut root = root.stderr(Stdio::piped()).spawn().unwrap();
    BufReader::new(root.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    chown(&dir, Some(ADA), Some(ADA)).unwrap();
    let said = String::from_utf8(root.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("not permitted"), "{said}");
}
