//! System calls become the right calls, and no more of them than needed.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write as _;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::process::Command;

use emberfs_types::{Call, Errno, FileId, Kind, LockMode, LockOwner, Op, Reply, VolumeId};
use rustix::fs::{FlockOperation, OFlags};

use crate::errno;
use crate::files::inode;
use crate::machine::{Machine, SPACE, eventually};

/// The calls that this process has waited for since the last time, by name.
fn own_calls(machine: &Machine) -> Vec<String> {
    let name = |call: &Call| {
        format!("{:?}", call.op).chars().take_while(char::is_ascii_alphabetic).collect()
    };
    let calls = machine.take_calls();
    let own = calls.iter().filter(|call| call.caller.process.pid == std::process::id());
    own.filter(|call| call.op != Op::Release).map(name).collect()
}

#[test]
fn a_write_and_its_fsync_are_two_calls_and_a_delivery_seven() {
    let machine = Machine::new();
    fs::write(machine.path("inbox"), "old").unwrap();
    machine.take_calls();

    let mut inbox = File::options().append(true).open(machine.path("inbox")).unwrap();
    assert_eq!(own_calls(&machine), ["GetAttr", "Lookup", "GetAttr", "Open"]);
    inbox.write_all(&[7; 8192]).unwrap();
    inbox.sync_data().unwrap();
    assert_eq!(own_calls(&machine), ["Write", "Sync"]);
    drop(inbox);
    assert_eq!(own_calls(&machine), ["Lock"]);
}

#[test]
fn a_write_carries_the_flags_that_its_file_has_at_that_moment() {
    let machine = Machine::new();
    let last_write = || match machine.await_call(|call| matches!(call.op, Op::Write(_))).op {
        Op::Write(write) => (write.offset, write.sync),
        _ => unreachable!(),
    };
    let file = File::create(machine.path("file")).unwrap();
    file.write_all_at(b"x", 5).unwrap();
    assert_eq!(last_write(), (Some(5), false));
    rustix::fs::fcntl_setfl(&file, OFlags::APPEND).unwrap();
    file.write_all_at(b"x", 5).unwrap();
    assert_eq!(last_write(), (None, false));
    for flag in [libc::O_DSYNC, libc::O_SYNC] {
        let file = File::options().write(true).custom_flags(flag).open(machine.path("file"));
        file.unwrap().write_all(b"x").unwrap();
        assert_eq!(last_write(), (Some(0), true));
    }
}

#[test]
fn an_append_of_up_to_a_page_short_of_a_mebibyte_is_one_call_however_it_is_aligned() {
    let machine = Machine::new();
    let mut file = File::options().append(true).create(true).open(machine.path("file")).unwrap();
    let (data, len) = (vec![1; 2 << 20], (1 << 20) - 4096);
    for skew in [0, 1, 4095] {
        let start = data.as_ptr().align_offset(4096) + skew;
        machine.take_calls();
        assert_eq!(file.write(&data[start..start + len]).unwrap(), len);
        assert_eq!(own_calls(&machine), ["Write"]);
    }
}

#[test]
fn a_listing_has_every_name_once_however_the_names_are_cut_into_replies() {
    let machine = Machine::new();
    let mut names: BTreeSet<_> = (0..2000).map(|n| format!("{n:0len$}", len = n % 256)).collect();
    for name in &names {
        File::create(machine.path(name)).unwrap();
    }
    names.extend([".".into(), "..".into()]);
    let dir = rustix::fs::Dir::new(File::open(machine.path("")).unwrap()).unwrap();
    let mut listed: Vec<_> =
        dir.map(|entry| entry.unwrap().file_name().to_str().unwrap().to_owned()).collect();
    listed.sort();
    assert_eq!(listed, Vec::from_iter(names));
}

/// Has another machine make `file` just after this one's kernel has found it missing.
fn lose_the_race(machine: &Machine, uid: u32, mode: u16) {
    machine.answer_with(move |files, call| {
        if matches!(call.op, Op::Create(_)) {
            files.plant("file", uid, mode, b"theirs");
        }
        Some(files.execute(call))
    });
}

#[test]
fn a_create_that_loses_a_race_opens_the_winners_file() {
    let me = rustix::process::geteuid().as_raw();
    for (owner, flags, expected) in [
        (me, 0, Ok("theirs")),
        (me, libc::O_TRUNC, Ok("")),
        (me, libc::O_EXCL, Err(libc::EEXIST)),
        (me + 1, 0, Ok("theirs")),
        (me + 1, libc::O_TRUNC, Ok("")),
    ] {
        let machine = Machine::new();
        lose_the_race(&machine, owner, 0o666);
        let mut options = File::options();
        options.read(true).write(true).custom_flags(libc::O_CREAT | flags);
        let contents = options.open(machine.path("file")).and_then(std::io::read_to_string);
        assert_eq!(contents.as_deref().map_err(|error| error.raw_os_error().unwrap()), expected);
    }
}

#[test]
fn a_create_that_loses_a_race_cannot_truncate_a_file_that_it_may_not_write() {
    const NOBODY: u32 = 65534;
    let root = rustix::process::geteuid().is_root();
    let me = if root { NOBODY } else { rustix::process::geteuid().as_raw() };
    for (owner, mode) in [(me + 1, 0o644), (me, 0o444)] {
        let machine = Machine::new();
        lose_the_race(&machine, owner, mode);
        let path = machine.path("file");
        let attempt = std::thread::spawn(move || {
            if root {
                rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(NOBODY)).unwrap();
            }
            File::create(path)
        });
        assert_eq!(errno(attempt.join().unwrap()), libc::EACCES);
        assert_eq!(fs::read(machine.path("file")).unwrap(), b"theirs");
    }
}

#[test]
fn a_create_outlasts_a_name_that_keeps_coming_and_going() {
    let machine = Machine::new();
    let mut collisions = 0..10;
    machine.answer_with(move |files, call| match call.op {
        Op::Create(_) if collisions.next().is_some() => Some(Err(Errno::EEXIST)),
        _ => Some(files.execute(call)),
    });
    File::create(machine.path("file")).unwrap();
}

#[test]
fn names_do_not_cross_volumes() {
    let machine = Machine::new();
    fs::write(machine.path("file"), "").unwrap();
    let other = FileId::root_of(VolumeId(7));
    machine.answer_with(move |files, call| {
        let top = Ok(Reply::Found(other, inode(Kind::Directory, 0o777, 0)));
        Some(match &call.op {
            Op::Lookup(_) if call.file == other => Err(Errno::ENOENT),
            Op::Lookup(name) if name.as_bytes() == b"other" => top,
            _ if call.file == other => top,
            _ => files.execute(call),
        })
    });
    assert_eq!(errno(fs::rename(machine.path("file"), machine.path("other/x"))), libc::EXDEV);
    assert_eq!(errno(fs::hard_link(machine.path("file"), machine.path("other/x"))), libc::EXDEV);
}

#[test]
fn closing_any_descriptor_drops_the_fcntl_locks_of_the_process_but_not_its_flock() {
    let machine = Machine::new();
    let next_lock = || {
        let ours = |call: &Call| call.caller.process.pid == std::process::id();
        match machine.await_call(|call| ours(call) && matches!(call.op, Op::Lock { .. })) {
            Call { op: Op::Lock { lock, .. }, handle, .. } => (lock, handle.unwrap()),
            _ => unreachable!(),
        }
    };
    let file = File::create(machine.path("file")).unwrap();
    rustix::fs::flock(&file, FlockOperation::LockShared).unwrap();
    let (flock, handle) = next_lock();
    assert_eq!((flock.owner, flock.mode), (LockOwner::Flock(handle), LockMode::Shared));

    rustix::fs::fcntl_lock(&file, FlockOperation::LockExclusive).unwrap();
    let (taken, _) = next_lock();
    drop(File::open(machine.path("file")).unwrap());
    let (dropped, _) = next_lock();
    assert_eq!((taken.mode, dropped.mode), (LockMode::Exclusive, LockMode::Unlocked));
    assert_eq!((dropped.owner, dropped.start, dropped.end), (taken.owner, taken.start, taken.end));

    drop(file);
    machine.await_call(|call| call.op == Op::Release && call.handle == Some(handle));
}

#[test]
fn a_signal_ends_a_wait_for_a_lock_while_other_calls_go_on() {
    let machine = Machine::new();
    let waits = |call: &Call| matches!(call.op, Op::Lock { wait: true, .. });
    machine.answer_with(move |files, call| (!waits(call)).then(|| files.execute(call)));
    let mut waiter = Command::new("flock").arg(machine.path("file")).arg("true").spawn().unwrap();
    machine.await_call(waits);
    fs::write(machine.path("file"), "meanwhile").unwrap();
    // Even SIGKILL waits for the answer to a request that the daemon has read.
    waiter.kill().unwrap();
    assert!(!waiter.wait().unwrap().success());
}

#[test]
fn what_is_not_offered_is_refused_plainly() {
    use rustix::fs::{FallocateFlags, XattrFlags};
    use rustix::io::Errno as Os;

    let machine = Machine::new();
    let file = File::create(machine.path("file")).unwrap();
    let labelled = rustix::fs::fsetxattr(&file, "security.a", b"", XattrFlags::empty());
    // The kernel refuses that name itself, unless root asks.
    let is_root = rustix::process::geteuid().is_root();
    assert_eq!(labelled, Err(if is_root { Os::NOTSUP } else { Os::PERM }));
    let collapse = rustix::fs::fallocate(&file, FallocateFlags::COLLAPSE_RANGE, 0, 4096);
    assert_eq!(collapse, Err(Os::NOTSUP));
    let unnamed = File::options().write(true).custom_flags(libc::O_TMPFILE).open(machine.path(""));
    assert_eq!(errno(unnamed), libc::EOPNOTSUPP);
    assert_eq!(errno(File::create(machine.path(&"x".repeat(256)))), libc::ENAMETOOLONG);
}

#[test]
fn the_mount_shows_its_space_and_its_source() {
    let machine = Machine::new();
    let space = rustix::fs::statvfs(machine.path("")).unwrap();
    assert_eq!(space.f_blocks * space.f_frsize, SPACE.total);
    assert_eq!(space.f_bavail * space.f_frsize, SPACE.available);

    let point = machine.path("").components().collect::<std::path::PathBuf>();
    let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap();
    let line = mounts.lines().find(|line| line.contains(point.to_str().unwrap())).unwrap();
    assert!(line.contains(" - fuse.emberfs test "), "{line}");
}

/// The stand-in for the engine refuses every `link` with `EPERM`, which shows that the kernel has asked.
#[test]
fn a_link_beside_the_removal_of_another_link_finds_its_file() {
    let machine = Machine::new();
    fs::write(machine.path("copy"), "").unwrap();
    for dir in ["inbox", "trash"] {
        fs::create_dir(machine.path(dir)).unwrap();
    }
    machine.answer_with(|files, call| {
        if matches!(call.op, Op::Rename { .. }) {
            files.link("copy", "message");
        }
        Some(files.execute(call))
    });
    fs::rename(machine.path("copy"), machine.path("trash/copy")).unwrap();
    let mut is_removed = false;
    machine.answer_with(move |files, call| {
        if matches!(call.op, Op::Remove { .. }) {
            is_removed = true;
            return None;
        }
        let mut answer = files.execute(call);
        if let Ok(emberfs_types::Reply::Found(_, inode)) = &mut answer {
            inode.links = if is_removed { 1 } else { 2 };
        }
        Some(answer)
    });
    let linked = std::thread::scope(|scope| {
        scope.spawn(|| {
            fs::remove_file(machine.path("trash/copy")).unwrap();
            fs::metadata(machine.path("")).unwrap();
        });
        machine.await_call(|call| matches!(call.op, Op::Remove { .. }));
        let linking =
            scope.spawn(|| fs::hard_link(machine.path("message"), machine.path("inbox/new")));
        machine
            .await_call(|call| matches!(&call.op, Op::Lookup(it) if it.as_bytes() == b"message"));
        // If that lookup has its reply, this gives the kernel time to take it.
        std::thread::sleep(std::time::Duration::from_millis(100));
        machine.answer_waiting(true);
        linking.join().unwrap()
    });
    assert_eq!(errno(linked), libc::EPERM);
}

/// A file with the names `message` and `trash/copy`, and a count of one link, as if another machine had made the
/// first after an `unlink` had looked up the second. The calls that `wait` get no answer at first.
fn with_uncounted_link(wait: fn(&Op) -> bool) -> Machine {
    let machine = Machine::new();
    fs::write(machine.path("copy"), "").unwrap();
    // For this mode a `link` fetches no attributes, whatever `fs.protected_hardlinks` is.
    rustix::fs::chmod(machine.path("copy"), rustix::fs::Mode::SUID).unwrap();
    for dir in ["inbox", "trash"] {
        fs::create_dir(machine.path(dir)).unwrap();
    }
    machine.answer_with(move |files, call| {
        if matches!(call.op, Op::Rename { .. }) {
            files.link("copy", "message");
        }
        let mut answer = (!wait(&call.op)).then(|| files.execute(call))?;
        if let Ok(emberfs_types::Reply::Found(_, inode)) = &mut answer {
            inode.links = 1;
        }
        Some(answer)
    });
    fs::rename(machine.path("copy"), machine.path("trash/copy")).unwrap();
    machine
}

/// The kernel lowers its count of links from 1 to 0, upon which a `link` would fail without a request.
#[test]
fn a_link_beside_the_removal_of_what_seemed_the_last_link_finds_its_file() {
    let machine = with_uncounted_link(|op| matches!(op, Op::Remove { .. }));
    let _keeps_inode = fs::File::open(machine.path("trash/copy")).unwrap();
    let linked = std::thread::scope(|scope| {
        scope.spawn(|| {
            fs::remove_file(machine.path("trash/copy")).unwrap();
            fs::metadata(machine.path("")).unwrap();
        });
        machine.await_call(|call| matches!(call.op, Op::Remove { .. }));
        let linking =
            scope.spawn(|| fs::hard_link(machine.path("message"), machine.path("inbox/new")));
        machine
            .await_call(|call| matches!(&call.op, Op::Lookup(it) if it.as_bytes() == b"message"));
        // If that lookup has its reply, this gives the kernel time to take it.
        std::thread::sleep(std::time::Duration::from_millis(100));
        machine.answer_waiting(true);
        linking.join().unwrap()
    });
    assert_eq!(errno(linked), libc::EPERM);
}

/// Each removal has the `link` repeat its lookup, which the kernel does only once.
#[test]
#[should_panic(expected = "the link gets ESTALE")]
fn known_bug_a_link_beside_two_such_removals_gets_no_estale() {
    let machine = with_uncounted_link(|_| false);
    machine.answer_with(|files, call| {
        files.link("message", "other");
        Some(files.execute(call))
    });
    fs::create_dir(machine.path("spam")).unwrap();
    fs::rename(machine.path("other"), machine.path("spam/copy")).unwrap();
    let _keeps_inode = File::open(machine.path("trash/copy")).unwrap();
    let removes = |call: &Call| matches!(call.op, Op::Remove { .. });
    let asks = |call: &Call| matches!(&call.op, Op::Lookup(it) if it.as_bytes() == b"message");
    let mut lookups = 0;
    machine.answer_with(move |files, call| {
        lookups += u32::from(asks(call));
        let waits = removes(call) || (asks(call) && lookups == 2);
        (!waits).then(|| files.execute(call))
    });
    let remove = |name| {
        fs::remove_file(machine.path(name)).unwrap();
        fs::metadata(machine.path("")).unwrap();
    };
    let linked = std::thread::scope(|scope| {
        scope.spawn(|| remove("trash/copy"));
        machine.await_call(removes);
        let linking =
            scope.spawn(|| fs::hard_link(machine.path("message"), machine.path("inbox/new")));
        machine.await_call(asks);
        machine.answer_oldest();
        machine.await_call(asks);
        scope.spawn(|| remove("spam/copy"));
        machine.await_call(removes);
        machine.answer_waiting(true);
        linking.join().unwrap()
    });
    assert_ne!(errno(linked), libc::ESTALE, "the link gets ESTALE");
}

/// The kernel discards the count that the `link` is given, since the `unlink` has been given one meanwhile.
#[test]
fn a_link_whose_lookup_spans_that_of_such_a_removal_finds_its_file() {
    let machine = with_uncounted_link(|_| false);
    let file = File::open(machine.path("trash/copy")).unwrap();
    let asks_for = |name: &'static str| move |call: &Call| matches!(&call.op, Op::Lookup(it) if it.as_bytes() == name.as_bytes());
    let holds_inode = |call: &Call| matches!(call.op, Op::SetXattr(_));
    let mut links = 1;
    machine.answer_with(move |files, call| {
        links += u32::from(asks_for("new")(call));
        if holds_inode(call) {
            files.set_links(call.file.inode, 2);
        }
        let waits = asks_for("message")(call) || asks_for("new")(call) || holds_inode(call);
        let mut answer = (!waits).then(|| files.execute(call))?;
        if let Ok(Reply::Found(_, inode)) = &mut answer {
            inode.links = links;
        }
        Some(answer)
    });
    machine.take_calls();
    let linked = std::thread::scope(|scope| {
        let linking =
            scope.spawn(|| fs::hard_link(machine.path("message"), machine.path("inbox/new")));
        machine.await_call(asks_for("message"));
        scope
            .spawn(|| rustix::fs::fsetxattr(&file, "user.a", b"", rustix::fs::XattrFlags::empty()));
        machine.await_call(holds_inode);
        let removing = scope.spawn(|| fs::remove_file(machine.path("trash/copy")));
        let remover = machine.await_call(asks_for("copy")).caller.recipient;
        let emberfs_types::Recipient::Kernel(tid) = remover else { unreachable!() };
        let state = || fs::read_to_string(format!("/proc/{tid}/stat")).unwrap();
        eventually(|| state().contains(") D ").then_some(()));
        machine.answer_oldest();
        machine.await_call(asks_for("new"));
        machine.answer_oldest();
        let unlinked = removing.join().unwrap();
        machine.answer_waiting(true);
        unlinked.and(linking.join().unwrap())
    });
    assert_eq!(errno(linked), libc::EPERM);
}

#[test]
#[should_panic(expected = "the file is not found")]
fn known_bug_a_link_whose_lookup_precedes_such_a_removal_finds_its_file() {
    let is_new = |op: &Op| matches!(op, Op::Lookup(it) if it.as_bytes() == b"new");
    let machine = with_uncounted_link(is_new);
    let linked = std::thread::scope(|scope| {
        let linking =
            scope.spawn(|| fs::hard_link(machine.path("message"), machine.path("inbox/new")));
        machine.await_call(|call| is_new(&call.op));
        fs::remove_file(machine.path("trash/copy")).unwrap();
        machine.answer_waiting(true);
        linking.join().unwrap()
    });
    assert_ne!(errno(linked), libc::ENOENT, "the file is not found");
}
