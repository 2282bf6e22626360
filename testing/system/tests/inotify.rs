//! inotify reports the changes of other machines and of the library, to watchers with and without the library.
//!
//! Node 1 leads a new cluster's root volume.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, thread};

use emberfs_harness::{Cluster, Direction, HANG_TIMEOUT, Signal, send_signal, wait_for};
use emberfs_system::{EMBERFS, is_under_library};
use nix::sys::inotify::{AddWatchFlags as Mask, InitFlags, Inotify};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::mount::mount_bind;

const NAMES: Mask = Mask::IN_CREATE.union(Mask::IN_DELETE).union(Mask::IN_MOVE);

struct Watcher {
    inotify: Inotify,
    /// Each event as its mask and its name, and the cookie that pairs the halves of a rename.
    heard: Vec<(String, u32)>,
}

impl Watcher {
    fn on(path: &Path, mask: Mask) -> Self {
        let inotify = Inotify::init(InitFlags::IN_CLOEXEC).unwrap();
        inotify.add_watch(path, mask).unwrap();
        Self { inotify, heard: Vec::new() }
    }

    /// Takes the events up to `last`.
    #[track_caller]
    fn until(&mut self, last: &str) -> Vec<(String, u32)> {
        self.until_any(&[last])
    }

    #[track_caller]
    fn until_any(&mut self, last: &[&str]) -> Vec<(String, u32)> {
        loop {
            if let Some(at) = self.heard.iter().position(|it| last.contains(&&*it.0)) {
                return self.heard.drain(..=at).collect();
            }
            self.read();
        }
    }

    #[track_caller]
    fn read(&mut self) {
        let polled = &mut [PollFd::from_borrowed_fd(self.inotify.as_fd(), PollFlags::IN)];
        let ready = poll(polled, Some(&HANG_TIMEOUT.try_into().unwrap()));
        assert_eq!(ready, Ok(1), "no event after {:?}", self.heard);
        for event in self.inotify.read_events().unwrap() {
            let flags: Vec<_> = event.mask.iter_names().map(|it| &it.0[3..]).collect();
            let name = event.name.unwrap_or_default().into_string().unwrap();
            let text = format!("{} {name}", flags.join(",")).trim().into();
            self.heard.push((text, event.cookie));
        }
    }

    /// Waits until the node has subscribed, before which a change is reported only as a rescan.
    fn settle(&mut self, dir_elsewhere: &Path) {
        let come_and_go = |name| {
            let path = dir_elsewhere.join(name);
            fs::write(&path, "").and_then(|()| fs::remove_file(&path)).unwrap();
        };
        come_and_go("first");
        self.read();
        come_and_go("second");
        self.until("DELETE second");
    }
}

/// A cluster with `box/tmp` and `box/new`.
fn cluster() -> Cluster {
    let builder = Cluster::builder(*EMBERFS).options(["--journal-mb=16", "--cache-mb=16"]);
    let cluster = builder.start().unwrap();
    cluster.wait_until_healthy().unwrap();
    shell(&cluster, 1, false, "mkdir -p box/tmp box/new");
    cluster
}

fn new(cluster: &Cluster, node: u32) -> PathBuf {
    cluster.mount(node).join("box/new")
}

/// A watcher of `box/new` to which its node has subscribed.
fn watch_new(cluster: &Cluster, node: u32, mask: Mask) -> Watcher {
    let mut watcher = Watcher::on(&new(cluster, node), mask);
    watcher.settle(&new(cluster, node % 3 + 1));
    watcher
}

fn shell(cluster: &Cluster, node: u32, uses_library: bool, script: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).current_dir(cluster.mount(node)).env_remove("LD_PRELOAD");
    shell.envs(uses_library.then(|| ("LD_PRELOAD", cluster.preload().unwrap())));
    assert!(shell.status().unwrap().success(), "{script}");
}

fn deliver(cluster: &Cluster, node: u32, name: &str) {
    shell(cluster, node, true, &format!("cd box; echo mail >tmp/{name}; mv tmp/{name} new"));
}

fn every_change_of_a_name_is_reported_once_and_in_order() {
    const SCRIPT: &str = "cd box/new; : >a; mv a b; ln b c; ln -s b l; rm b c l; : >../tmp/m
        mv ../tmp/m .; mv m ../tmp; mkdir d; mv d e; rmdir e; : >end; rm end";
    const EXPECTED: &str = "CREATE a; MOVED_FROM a; MOVED_TO b; CREATE c; CREATE l; DELETE b; \
        DELETE c; DELETE l; MOVED_TO m; MOVED_FROM m; CREATE,ISDIR d; MOVED_FROM,ISDIR d; \
        MOVED_TO,ISDIR e; DELETE,ISDIR e; CREATE end; DELETE end";
    let cluster = cluster();
    let mut watchers = [1, 2].map(|node| watch_new(&cluster, node, NAMES));
    watchers[0].until("DELETE second");
    for (node, uses_library) in [(1, true), (1, false), (2, true), (2, false), (3, true)] {
        shell(&cluster, node, uses_library, SCRIPT);
        for watcher in &mut watchers {
            let mut heard = watcher.until("DELETE end");
            heard.retain(|it| !it.0.contains(".emberfs-rescan"));
            let texts: Vec<_> = heard.iter().map(|it| &*it.0).collect();
            assert_eq!(texts.join("; "), EXPECTED, "from node {node}, library: {uses_library}");
            assert!(heard[1].1 != 0 && heard[1].1 == heard[2].1, "{heard:?}");
        }
    }
    for node in cluster.nodes() {
        assert_eq!(fs::read_dir(new(&cluster, node)).unwrap().count(), 0);
        assert!(!new(&cluster, node).join("a").exists());
    }
}

#[test]
fn a_watcher_on_the_bare_mount_hears_of_names() {
    every_change_of_a_name_is_reported_once_and_in_order();
}

#[test]
fn a_watcher_under_the_library_hears_of_names() {
    if is_under_library() {
        every_change_of_a_name_is_reported_once_and_in_order();
    }
}

#[test]
fn writes_and_attributes_are_reported_to_a_file_and_its_directory_and_the_echo_changes_nothing() {
    let cluster = cluster();
    shell(&cluster, 1, false, "echo old >box/new/log");
    let mask = Mask::IN_MODIFY | Mask::IN_ATTRIB | Mask::IN_CLOSE_WRITE;
    let mut of_file = Watcher::on(&new(&cluster, 2).join("log"), mask);
    let mut of_dir = watch_new(&cluster, 2, mask | NAMES);
    let log = |node| new(&cluster, node).join("log");
    for (node, uses_library) in [(1, true), (2, true), (3, false)] {
        shell(&cluster, node, uses_library, "echo line >>box/new/log; chmod 640 box/new/log");
        let changed = fs::metadata(log(1)).unwrap().modified().unwrap();
        for (watcher, name) in [(&mut of_file, ""), (&mut of_dir, " log")] {
            watcher.until(&format!("MODIFY{name}"));
            watcher.until(&format!("ATTRIB{name}"));
        }
        assert_eq!(fs::metadata(log(2)).unwrap().modified().unwrap(), changed);
    }
    assert_eq!(fs::read_to_string(log(2)).unwrap(), "old\nline\nline\nline\n");
}

#[test]
fn a_directorys_watch_hears_the_writes_to_a_file_that_stays_open_through_a_handover() {
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 2, NAMES | Mask::IN_MODIFY);
    let mut log = File::create(new(&cluster, 3).join("log")).unwrap();
    log.write_all(b"line\n").unwrap();
    watcher.until("MODIFY log");
    cluster.move_volume(&cluster.mount(2), 3).unwrap();
    watcher.until("DELETE .emberfs-rescanned");
    log.write_all(b"line\n").unwrap();
    watcher.until("MODIFY log");
}

#[test]
fn a_watched_file_or_directory_that_is_removed_elsewhere_ends_its_watch() {
    let cluster = cluster();
    shell(&cluster, 1, false, "cd box/tmp; mkdir dir; : >file");
    for name in ["file", "dir"] {
        let path = cluster.mount(2).join("box/tmp").join(name);
        let mut watcher = Watcher::on(&path, Mask::IN_DELETE_SELF);
        shell(&cluster, 1, true, &format!("rm -d box/tmp/{name}"));
        assert_eq!(watcher.until("IGNORED")[0].0, "DELETE_SELF");
    }
}

#[test]
fn a_removed_directory_ends_its_watch_during_a_rescan_and_after_the_kernel_has_forgotten_its_name()
{
    let cluster = cluster();
    for round in 0..12 {
        let [far, near] = [1, 2].map(|node| new(&cluster, node).join(format!("dir{round}")));
        fs::create_dir(&far).unwrap();
        let mut watcher = Watcher::on(&near, Mask::IN_DELETE_SELF);
        fs::remove_dir(&far).unwrap();
        if round % 2 == 1 {
            assert!(!near.exists());
        }
        assert_eq!(watcher.until("IGNORED")[0].0, "DELETE_SELF");
    }
}

#[test]
fn a_file_that_loses_several_names_elsewhere_ends_its_watch() {
    let cluster = cluster();
    shell(&cluster, 1, false, "cd box/new; : >a; for name in b c d e; do ln a $name; done");
    let mut watcher = Watcher::on(&new(&cluster, 2).join("a"), Mask::IN_DELETE_SELF);
    assert!(["b", "c", "d", "e"].iter().all(|name| new(&cluster, 2).join(name).exists()));
    shell(&cluster, 1, true, "rm box/new/*");
    assert_eq!(watcher.until("IGNORED")[0].0, "DELETE_SELF");
}

#[test]
fn an_open_file_that_loses_several_names_elsewhere_ends_its_watch_when_it_is_closed() {
    let cluster = cluster();
    shell(&cluster, 1, false, "cd box/tmp; : >a; ln a b; ln a c");
    let tmp = cluster.mount(2).join("box/tmp");
    let mut of_file = Watcher::on(&tmp.join("a"), Mask::IN_DELETE_SELF);
    let mut of_other = watch_new(&cluster, 2, NAMES);
    let open = ["b", "c"].map(|name| File::open(tmp.join(name)).unwrap());
    shell(&cluster, 1, false, "rm box/tmp/*; : >box/new/end");
    of_other.until("CREATE end");
    drop(open);
    assert_eq!(of_file.until("IGNORED")[0].0, "DELETE_SELF");
}

/// Swaps `box` and `box/new` on node 1. Node 2's kernel cannot move a dentry below itself, so the directory that
/// was `box` is opened there as a substitute.
fn open_substitute(cluster: &Cluster) -> OwnedFd {
    let inner = open_path(&new(cluster, 2));
    shell(cluster, 1, false, "mv box/new outer; mv box outer");
    rustix::fs::openat(inner, "box", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap()
}

fn below(dir: &OwnedFd, name: &str) -> PathBuf {
    format!("/proc/self/fd/{}/{name}", std::os::fd::AsRawFd::as_raw_fd(dir)).into()
}

#[test]
fn a_change_in_a_moved_directory_that_the_kernel_has_twice_gives_a_rescan() {
    let cluster = cluster();
    let mut watcher = Watcher::on(&cluster.mount(2).join("box"), NAMES);
    watcher.settle(&cluster.mount(1).join("box"));
    let mut moved = File::create(cluster.mount(2).join("moved")).unwrap();
    let dir = open_substitute(&cluster);
    let mut expect_rescan = |change: &mut dyn FnMut()| {
        watcher.settle(&cluster.mount(1).join("outer/box"));
        change();
        watcher.until("DELETE .emberfs-rescanned");
    };
    let mut made = None;
    expect_rescan(&mut || made = File::create(below(&dir, "made")).ok());
    expect_rescan(&mut || made.as_ref().unwrap().write_all(b"news").unwrap());
    expect_rescan(&mut || {
        fs::rename(cluster.mount(2).join("moved"), below(&dir, "moved")).unwrap();
    });
    expect_rescan(&mut || moved.write_all(b"news").unwrap());
}

#[test]
fn a_watch_that_would_hear_nothing_of_a_moved_directory_is_refused() {
    let cluster = cluster();
    let (dir, inotify) = (open_substitute(&cluster), Inotify::init(InitFlags::IN_CLOEXEC).unwrap());
    assert_eq!(inotify.add_watch(&below(&dir, ""), NAMES), Err(nix::errno::Errno::ESTALE));

    // A file in it has only one inode.
    shell(&cluster, 1, false, ": >outer/box/log");
    let mut watcher = Watcher::on(&below(&dir, "log"), Mask::IN_MODIFY);
    shell(&cluster, 1, false, "echo news >>outer/box/log");
    watcher.until("MODIFY");
}

/// The notifier has no descriptor free for longer than it takes to fail twenty times.
#[test]
fn an_event_that_cannot_be_raised_for_long_ends_in_a_rescan() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 2, NAMES);
    let pid = Pid::from_raw(notifier(&cluster, 2).unwrap().cast_signed());
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let usual = prlimit(pid, Resource::Nofile, none).unwrap();
    deliver(&cluster, 1, "message");
    thread::sleep(std::time::Duration::from_secs(6));
    prlimit(pid, Resource::Nofile, usual).unwrap();
    watcher.until_any(&["MOVED_TO message", "DELETE .emberfs-rescanned"]);
}

#[test]
fn a_follower_of_a_busy_file_reads_all_of_it_upon_events_alone() {
    const LINES: u64 = 2000;
    let cluster = cluster();
    let mut writer = File::create(new(&cluster, 1).join("log")).unwrap();
    let mut reader = File::open(new(&cluster, 2).join("log")).unwrap();
    let mut watcher = Watcher::on(&new(&cluster, 2).join("log"), Mask::IN_MODIFY);
    thread::scope(|scope| {
        scope.spawn(|| (0..LINES).for_each(|_| writer.write_all(b"line\n").unwrap()));
        let mut read = 0;
        while read < 5 * LINES {
            watcher.until("MODIFY");
            read += std::io::copy(&mut reader, &mut std::io::sink()).unwrap();
        }
    });
}

#[test]
fn a_takeover_a_reload_and_a_dead_notifier_each_give_a_rescan_and_events_go_on() {
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 2, NAMES);
    let mut check = |name: &str, extra_rescans: u32| {
        const RESCAN: &str = "MOVED_TO .emberfs-rescanned";
        watcher.until(RESCAN);
        let is_named = |round| {
            deliver(&cluster, 3, &format!("{name}-{round}"));
            let heard = watcher.until_any(&[&format!("MOVED_TO {name}-{round}"), RESCAN]);
            heard.last().is_some_and(|it| it.0 != RESCAN)
        };
        assert!((0..=extra_rescans).any(is_named), "there are too many rescans {name}");
    };
    cluster.kill(1).unwrap();
    cluster.wait_for_takeover(3, 1).unwrap();
    check("after-takeover", 0);
    cluster.start(1).and_then(|()| cluster.wait_until_healthy()).unwrap();
    cluster.reload(2).and_then(|()| cluster.wait_until_healthy()).unwrap();
    // A reload can hand the volume over first, so the last subscription may be yet to come.
    check("after-reload", 9);
    let first = notifier(&cluster, 2).unwrap();
    send_signal(first, Signal::KILL).unwrap();
    wait_for("a new notifier", || notifier(&cluster, 2).filter(|&it| it != first)).unwrap();
    check("after-notifier", 0);
}

#[test]
fn a_delivery_while_the_watchers_daemon_is_down_gives_a_rescan() {
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 2, NAMES);
    cluster.kill(2).unwrap();
    deliver(&cluster, 1, "missed");
    cluster.start(2).unwrap();
    watcher.until("MOVED_TO .emberfs-rescanned");
    assert!(new(&cluster, 2).join("missed").exists());
}

#[test]
fn a_write_that_fails_but_is_made_gives_its_own_node_a_rescan() {
    let cluster = cluster();
    shell(&cluster, 1, false, ": >box/new/log");
    let mut watcher = watch_new(&cluster, 2, NAMES);
    let [far, near] = [1, 2].map(|node| new(&cluster, node).join("log"));
    let write_unanswered = || {
        let flags = OFlags::WRONLY | OFlags::SYNC | OFlags::CLOEXEC;
        let log = rustix::fs::open(&near, flags, Mode::empty()).ok()?;
        let before = fs::metadata(&far).ok()?.len();
        cluster.cut(2, None, Direction::In).unwrap();
        let written = rustix::io::pwrite(&log, b"line\n", before);
        cluster.heal(2).unwrap();
        (written.is_err() && fs::metadata(&far).ok()?.len() > before).then_some(())
    };
    wait_for("a write that fails but is made", write_unanswered).unwrap();
    watcher.until("DELETE .emberfs-rescanned");
}

#[test]
fn a_stopped_notifier_holds_up_no_writer() {
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 1, NAMES);
    let stopped = notifier(&cluster, 1).unwrap();
    send_signal(stopped, Signal::STOP).unwrap();
    shell(&cluster, 1, true, "cd box/new; seq 300 | xargs touch; sync .");
    send_signal(stopped, Signal::CONT).unwrap();
    assert!(watcher.until("CREATE 300").len() >= 300);
}

#[test]
fn a_watch_outlives_its_directorys_dentry() {
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 2, NAMES);
    // A lookup that finds nothing drops the dentries below it, as a shortage of memory would.
    fs::rename(cluster.mount(1).join("box"), cluster.mount(1).join("away")).unwrap();
    assert!(!cluster.mount(2).join("box").exists());
    fs::rename(cluster.mount(1).join("away"), cluster.mount(1).join("box")).unwrap();
    deliver(&cluster, 1, "message");
    watcher.until("MOVED_TO message");
    assert_eq!(path_of(&open_path(&new(&cluster, 2))), new(&cluster, 2));
}

#[test]
fn a_directory_in_use_keeps_its_path_through_the_echo_of_its_creation() {
    let cluster = cluster();
    let mut watcher = watch_new(&cluster, 2, NAMES);
    let (stopped, path) = (notifier(&cluster, 2).unwrap(), new(&cluster, 2).join("folder"));
    send_signal(stopped, Signal::STOP).unwrap();
    fs::create_dir(new(&cluster, 1).join("folder")).unwrap();
    let folder = open_path(&path);
    watcher.heard.clear();
    send_signal(stopped, Signal::CONT).unwrap();
    watcher.until("DELETE .emberfs-rescanned");
    assert_eq!(path_of(&folder), path);
}

#[test]
fn a_directory_that_is_moved_here_keeps_its_path_through_the_echo_of_its_predecessors_removal() {
    let cluster = cluster();
    shell(&cluster, 1, false, "cd box/new; mkdir live next");
    let mut watcher = watch_new(&cluster, 2, NAMES);
    let (stopped, here) = (notifier(&cluster, 2).unwrap(), new(&cluster, 2));
    send_signal(stopped, Signal::STOP).unwrap();
    let next = open_path(&here.join("next"));
    shell(&cluster, 1, false, "cd box/new; rmdir live; : >end");
    fs::rename(here.join("next"), here.join("live")).unwrap();
    send_signal(stopped, Signal::CONT).unwrap();
    watcher.until("CREATE end");
    assert_eq!(path_of(&next), here.join("live"));
}

#[test]
fn a_node_without_watchers_starts_no_notifier() {
    let cluster = cluster();
    let _elsewhere = Watcher::on(&env::temp_dir(), NAMES);
    let mut watcher = watch_new(&cluster, 2, NAMES);
    deliver(&cluster, 1, "message");
    watcher.until("MOVED_TO message");
    assert_eq!([1, 3].map(|node| notifier(&cluster, node)), [None; 2]);
}

fn open_path(path: &Path) -> OwnedFd {
    rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap()
}

fn path_of(file: &OwnedFd) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))).unwrap()
}

fn notifier(cluster: &Cluster, node: u32) -> Option<u32> {
    let daemon = procfs::process::Process::new(cluster.pid(node).ok()?.cast_signed()).ok()?;
    let mut children =
        daemon.tasks().ok()?.flatten().flat_map(|it| it.children().unwrap_or_default());
    children.find(|pid| {
        fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.starts_with(b"emberfs-notifier"))
    })
}

/// The covering mount ends with the node's own.
#[test]
fn a_change_to_a_covered_name_raises_a_rescan_and_leaves_the_other_file_system_alone() {
    let cluster = cluster();
    let (local, covered) = (cluster.dir().join("local"), new(&cluster, 2).join("covered"));
    fs::write(&local, "").and_then(|()| fs::write(&covered, "")).unwrap();
    mount_bind(&local, &covered).unwrap();
    let modified = || fs::metadata(&local).unwrap().modified().unwrap();
    let (before, mut watcher) = (modified(), watch_new(&cluster, 2, NAMES));
    shell(&cluster, 1, false, "cd box/new; touch covered; echo more >>covered; : >end");
    let heard = watcher.until("CREATE end");
    assert_eq!(modified(), before);
    if heard.iter().all(|it| it.0 != "CREATE .emberfs-rescan") {
        watcher.until("CREATE .emberfs-rescan");
    }
}
