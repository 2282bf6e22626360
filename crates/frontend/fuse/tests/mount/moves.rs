//! Directories that another machine has moved, while this kernel cannot move their dentries.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use emberfs_types::{Call, Errno, Name, Op, Premise, RenameMode, Reply};
use rustix::fs::{AtFlags, CWD, FlockOperation, RenameFlags, flock, renameat_with, statat};

use crate::handles;
use crate::machine::{Machine, eventually};

/// Two machines. The first has cached every directory.
fn machines() -> (Machine, Machine) {
    let here = Machine::new();
    for dir in ["tmp", "new", "0/folder/cur", "0/second", "1", "2"] {
        fs::create_dir_all(here.path(dir)).unwrap();
    }
    fs::write(here.path("0/folder/cur/mail"), "mail").unwrap();
    fs::write(here.path("tmp/held"), "").unwrap();
    here.answer_with(|files, call| match &call.op {
        Op::Rename { name, .. } | Op::Remove { name, .. } if name.as_bytes() == b"held" => None,
        _ => Some(files.execute(call)),
    });
    let there = here.neighbour();
    (here, there)
}

/// A call that holds locks in the kernel, and has no answer until it is dropped.
struct Held(Child);

impl Held {
    fn start(machine: &Machine, program: &str, paths: &[&str]) -> Self {
        machine.take_calls();
        let paths = paths.iter().map(|it| machine.path(it));
        let held = Self(Command::new(program).args(paths).spawn().unwrap());
        machine.await_call(|call| matches!(call.op, Op::Rename { .. } | Op::Remove { .. }));
        held
    }

    fn rename(machine: &Machine) -> Self {
        Self::start(machine, "mv", &["tmp/held", "new/held"])
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn rename(machine: &Machine, from: &str, to: &str) {
    fs::rename(machine.path(from), machine.path(to)).unwrap();
}

fn number(machine: &Machine, path: &str) -> u64 {
    fs::metadata(machine.path(path)).unwrap().ino()
}

fn number_at(dir: &File, path: &str) -> u64 {
    statat(dir, path, AtFlags::empty()).unwrap().st_ino
}

fn path_of(dir: &File) -> PathBuf {
    fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd())).unwrap()
}

#[test]
fn a_directory_is_found_after_each_of_many_moves_while_a_rename_is_under_way() {
    let (here, there) = machines();
    let (top, folder) = (File::open(here.path("")).unwrap(), number(&here, "0/folder"));
    let _held = Held::rename(&here);
    for step in 1..100 {
        let [from, to] = [step - 1, step].map(|it| format!("{}/folder", it % 3));
        rename(&there, &from, &to);
        match step % 4 {
            0 => assert_eq!(fs::read(here.path(&to).join("cur/mail")).unwrap(), b"mail"),
            1 => assert_eq!(number_at(&top, &to), folder),
            2 => assert_eq!(fs::read_dir(here.path(&to).join("cur")).unwrap().count(), 1),
            _ => fs::write(here.path(&to).join(step.to_string()), "").unwrap(),
        }
    }
}

#[test]
fn a_path_may_pass_through_several_moved_directories_and_start_in_one() {
    let (here, there) = machines();
    let folder = File::open(here.path("0/folder")).unwrap();
    let _held = Held::rename(&here);
    rename(&there, "0/second", "1/second");
    rename(&there, "0/folder", "1/second/folder");
    let cur = number(&there, "1/second/folder/cur");
    assert_eq!(number(&here, "1/second/folder/cur"), cur);
    rename(&there, "1/second/folder", "2/folder");
    assert_eq!(number_at(&folder, "../../2/folder/cur"), cur);
}

#[test]
fn two_moved_directories_can_take_turns_at_one_name() {
    let (here, there) = machines();
    let _held = Held::rename(&here);
    for step in 0..20 {
        let home = ["0/folder", "0/second"][step % 2];
        rename(&there, home, "1/name");
        assert_eq!(number(&here, "1/name"), number(&there, "1/name"));
        rename(&there, "1/name", home);
    }
}

#[test]
fn a_moved_directory_is_found_while_its_former_parent_is_locked() {
    let (here, there) = machines();
    fs::write(here.path("0/held"), "").unwrap();
    rename(&there, "0/second", "1/second");
    let _held = Held::start(&here, "unlink", &["0/held"]);
    fs::remove_dir(here.path("1/second")).unwrap();
}

#[test]
fn machines_can_take_turns_to_move_a_directory() {
    let (here, there) = machines();
    for (first, second) in [("1", "2"), ("2", "1"), ("1", "0")].into_iter().cycle().take(12) {
        let [start, first, second] = ["0", first, second].map(|it| format!("{it}/folder"));
        rename(&there, &start, &first);
        rename(&here, &first, &second);
        rename(&there, &second, &start);
    }
    // This kernel has itself moved the dentry away from where the directory now is.
    rename(&here, "0/second", "1/second");
    rename(&there, "1/second", "0/second");
    rename(&here, "0/second", "2/second");
}

/// The directory that was last seen at the first rename's target has no part in that rename.
#[test]
fn a_moved_directory_can_be_renamed_after_another_has_taken_its_old_name() {
    let (here, there) = machines();
    let [zero, one, two] = ["0", "1", "2"].map(|it| File::open(here.path(it)).unwrap());
    fs::create_dir(here.path("1/fresh")).unwrap();
    let _folder = File::open(here.path("0/folder")).unwrap();
    rename(&there, "0/folder", "1/folder");
    renameat_with(&one, "fresh", &zero, "folder", RenameFlags::NOREPLACE).unwrap();
    renameat_with(&one, "folder", &two, "folder", RenameFlags::NOREPLACE).unwrap();
}

#[test]
fn a_directory_is_found_inside_its_former_child() {
    let (here, there) = machines();
    let cur = File::open(here.path("0/folder/cur")).unwrap();
    rename(&there, "0/folder/cur", "1/cur");
    rename(&there, "0/folder", "1/cur/folder");
    assert_eq!(number_at(&cur, "folder"), number(&there, "1/cur/folder"));
}

#[test]
fn a_process_inside_a_moved_directory_follows_it_once_the_kernel_can() {
    let (here, there) = machines();
    let folder = File::open(here.path("0/folder")).unwrap();
    let held = Held::rename(&here);
    rename(&there, "0/folder", "1/folder");
    File::open(here.path("1/folder/cur/mail")).unwrap();
    drop(held);
    for step in 1..20 {
        let (parent, path) = ((step % 3).to_string(), format!("{}/folder", step % 3));
        for _ in 0..=step % 4 {
            if step % 2 == 0 {
                fs::canonicalize(here.path(&path).join("cur")).unwrap();
            } else {
                number(&here, &path);
            }
        }
        assert_eq!(path_of(&folder), here.path(&path));
        assert_eq!(number_at(&folder, ".."), number(&here, &parent));
        rename(&there, &path, &format!("{}/folder", (step + 1) % 3));
    }
}

#[test]
fn a_new_daemon_knows_where_the_kernel_has_each_directory() {
    let (mut here, there) = machines();
    rename(&there, "0/folder", "1/folder");
    let held = Held::rename(&here);
    let folder = File::open(here.path("1/folder")).unwrap();
    drop(held);
    here.kill();
    here.start();
    assert_eq!(number_at(&folder, "cur/mail"), number(&there, "1/folder/cur/mail"));
    rename(&there, "0/second", "1/second");
    rename(&here, "1/second", "2/second");
}

#[test]
fn a_moved_directory_is_found_although_the_daemon_dies_between_the_kernels_two_tries() {
    let (mut here, there) = machines();
    let _held = Held::rename(&here);
    rename(&there, "0/folder", "1/folder");
    let is_folder = |call: &Call| matches!(&call.op, Op::Lookup(it) if it.as_bytes() == b"folder");
    let mut lookups = 0;
    here.answer_with(move |files, call| {
        lookups += u32::from(is_folder(call));
        let waits = matches!(call.op, Op::Rename { .. }) || (is_folder(call) && lookups == 2);
        (!waits).then(|| files.execute(call))
    });
    let path = here.path("1/folder/cur/mail");
    let reading = std::thread::spawn(|| fs::read(path));
    here.await_call(is_folder);
    here.await_call(is_folder);
    here.kill();
    here.start();
    reading.join().unwrap().unwrap();
}

/// The failed `mkdir` makes no request for the directory that it finds, just as if its lookup had failed.
#[test]
fn a_call_that_ends_at_one_moved_directory_does_not_get_the_next_a_substitute() {
    let (here, there) = machines();
    let folder = File::open(here.path("0/folder")).unwrap();
    rename(&there, "0/folder", "1/folder");
    rename(&there, "0/second", "1/second");
    fs::create_dir(here.path("1/second")).unwrap_err();
    let _again = File::open(here.path("1/folder")).unwrap();
    assert_eq!(path_of(&folder), here.path("1/folder"));
}

#[test]
#[should_panic(expected = "the lock has two holders")]
fn known_bug_a_lock_on_a_moved_directory_has_two_holders() {
    let (here, there) = machines();
    let lock = |path| {
        let dir = File::open(here.path(path)).ok()?;
        flock(&dir, FlockOperation::NonBlockingLockExclusive).ok().map(|()| dir)
    };
    let _first = lock("0/folder").unwrap();
    let _held = Held::rename(&here);
    rename(&there, "0/folder", "1/folder");
    assert!(lock("1/folder").is_none(), "the lock has two holders");
}

#[test]
#[should_panic(expected = "the lock has two holders")]
fn known_bug_a_lock_on_a_directory_does_not_exclude_another_machine() {
    let (here, there) = machines();
    let dirs = [&here, &there].map(|it| File::open(it.path("0/folder")).unwrap());
    let locked =
        dirs.iter().filter(|it| flock(it, FlockOperation::NonBlockingLockExclusive).is_ok());
    assert_eq!(locked.count(), 1, "the lock has two holders");
}

#[test]
#[should_panic(expected = "the handle is stale")]
fn known_bug_a_handle_of_a_moved_directory_works_on_every_machine() {
    let (here, there) = machines();
    let _held = Held::rename(&here);
    rename(&there, "0/folder", "1/folder");
    let handle = handles::handle_of(&here, "1/folder");
    handles::open(&File::open(there.path("")).unwrap(), &handle).expect("the handle is stale");
}

#[test]
#[should_panic(expected = "it has the old parent")]
fn known_bug_a_process_inside_a_moved_directory_sees_its_old_parent() {
    let (here, there) = machines();
    let folder = File::open(here.path("0/folder")).unwrap();
    rename(&there, "0/folder", "1/folder");
    assert_eq!(number_at(&folder, ".."), number(&here, "1"), "it has the old parent");
}

/// A rename by another machine, in the directory of `call`.
fn renaming(call: &Call, from: &str, to: &str) -> Call {
    let [name, to_name] = [from, to].map(|it| Name::new(it.as_bytes()).unwrap());
    let op = Op::Rename { name, to_dir: call.file.inode, to_name, mode: RenameMode::Replace };
    Call { op, ..call.clone() }
}

#[test]
fn a_rename_fails_if_another_machine_makes_it_between_its_lookups() {
    for is_directory in [false, true] {
        let here = Machine::new();
        let [from, to] = ["incoming", "active"].map(|it| here.path(it));
        if is_directory { fs::create_dir(&from) } else { fs::write(&from, "") }.unwrap();
        here.answer_with(|files, call| {
            if matches!(&call.op, Op::Lookup(name) if name.as_bytes() == b"active") {
                _ = files.execute(&renaming(call, "incoming", "active"));
            }
            Some(files.execute(call))
        });
        let error = fs::rename(from, to).expect_err("both machines have made the rename");
        assert_eq!(error.raw_os_error(), Some(libc::ENOENT));
    }
}

#[test]
fn a_directory_that_is_moved_away_just_before_it_would_be_replaced_stays_usable() {
    let here = Machine::new();
    for dir in ["box", "fresh"] {
        fs::create_dir(here.path(dir)).unwrap();
    }
    fs::write(here.path("box/mail"), "mail").unwrap();
    let _kept = File::open(here.path("box/mail")).unwrap();
    let mut moved = None;
    here.answer_with(move |files, call| {
        if matches!(call.op, Op::Rename { .. }) {
            let moved = *moved.get_or_insert_with(|| {
                let op = Op::Lookup(Name::new(&b"box"[..]).unwrap());
                let found = files.execute(&Call { op, ..call.clone() });
                files.execute(&renaming(call, "box", "archive")).unwrap();
                let Ok(Reply::Found(dir, _)) = found else { panic!("{found:?}") };
                dir.inode
            });
            if call.caller.premise == Some(Premise::Removes(moved)) {
                return Some(Err(Errno::ESTALE));
            }
        }
        Some(files.execute(call))
    });
    rename(&here, "fresh", "box");
    assert_eq!(fs::read_dir(here.path("archive")).unwrap().count(), 1);
}

#[test]
fn a_rename_between_two_links_succeeds_while_another_machine_changes_the_file() {
    let here = Machine::new();
    fs::write(here.path("log"), "").unwrap();
    let mut seconds = 0;
    here.answer_with(move |files, call| {
        files.link("log", "current");
        let mut answer = files.execute(call);
        if let Ok(Reply::Found(_, inode)) = &mut answer {
            seconds += 1;
            (inode.links, inode.ctime.seconds) = (2, seconds);
        }
        Some(answer)
    });
    for _ in 0..3 {
        fs::rename(here.path("log"), here.path("current")).unwrap();
    }
}

#[test]
fn a_rename_of_one_of_two_links_fails_if_another_machine_makes_it_between_its_lookups() {
    let here = Machine::new();
    fs::write(here.path("incoming"), "").unwrap();
    here.answer_with(|files, call| {
        let is_target = matches!(&call.op, Op::Lookup(name) if name.as_bytes() == b"active");
        if is_target {
            _ = files.execute(&renaming(call, "incoming", "active"));
        }
        let mut answer = files.execute(call);
        if let Ok(Reply::Found(_, inode)) = &mut answer {
            (inode.links, inode.ctime.seconds) = (2, i64::from(is_target));
        }
        Some(answer)
    });
    let error = fs::rename(here.path("incoming"), here.path("active")).unwrap_err();
    assert_eq!(error.raw_os_error(), Some(libc::ENOENT));
}

#[test]
fn a_file_that_other_machines_rename_back_and_forth_is_not_taken_for_two_links() {
    pass_token(1);
}

/// Changes that the primary makes in one turn have the same time.
#[test]
fn a_file_that_is_renamed_without_a_change_of_its_time_is_not_taken_for_two_links() {
    pass_token(0);
}

/// The file is under whichever name is looked up, and never under both. Each answer adds `step` to its time.
fn pass_token(step: i64) {
    let here = Machine::new();
    fs::write(here.path("free"), "").unwrap();
    let mut seconds = 0;
    here.answer_with(move |files, call| {
        if let Op::Lookup(name) = &call.op {
            let (from, to) =
                if name.as_bytes() == b"free" { ("held", "free") } else { ("free", "held") };
            await_sleep(call);
            _ = files.execute(&renaming(call, from, to));
        }
        let mut answer = files.execute(call);
        if let Ok(Reply::Found(_, inode)) = &mut answer {
            seconds += step;
            (inode.links, inode.ctime.seconds) = (2, seconds);
        }
        Some(answer)
    });
    for _ in 0..3 {
        let error = fs::rename(here.path("free"), here.path("held")).expect_err("it has not won");
        assert_eq!(error.raw_os_error(), Some(libc::ENOENT));
    }
}

/// Waits until a caller can be inspected, as it can after a round trip to a primary.
pub fn await_sleep(call: &Call) {
    let emberfs_types::Recipient::Kernel(tid) = call.caller.recipient else { unreachable!() };
    let state = || fs::read_to_string(format!("/proc/{tid}/syscall")).unwrap();
    eventually(|| (!state().starts_with("running")).then_some(()));
}

#[test]
fn a_rename_that_loses_a_race_twice_gets_enoent() {
    assert_eq!(lose_race_twice(RenameFlags::empty()), libc::ENOENT);
}

/// The kernel repeats a call only once.
#[test]
#[should_panic(expected = "the loser gets ESTALE")]
fn known_bug_an_exchange_that_loses_a_race_twice_gets_no_estale() {
    assert_ne!(lose_race_twice(RenameFlags::EXCHANGE), libc::ESTALE, "the loser gets ESTALE");
}

#[test]
#[should_panic(expected = "the opener gets an error")]
fn known_bug_an_open_whose_file_is_reclaimed_twice_succeeds() {
    let here = Machine::new();
    fs::write(here.path("index"), "").unwrap();
    let open_after = |losses: usize| {
        let mut errors = std::iter::repeat_n(Err(Errno::ESTALE), losses);
        here.answer_with(move |files, call| {
            let error = matches!(call.op, Op::Open { .. }).then(|| errors.next()).flatten();
            error.or_else(|| Some(files.execute(call)))
        });
        File::open(here.path("index"))
    };
    open_after(1).unwrap();
    open_after(2).expect("the opener gets an error");
}

fn lose_race_twice(flags: RenameFlags) -> i32 {
    let here = Machine::new();
    fs::create_dir(here.path("job")).unwrap();
    here.answer_with(|files, call| {
        if let Op::Lookup(name) = &call.op {
            let (from, to) =
                if name.as_bytes() == b"job" { ("taken", "job") } else { ("job", "taken") };
            await_sleep(call);
            _ = files.execute(&renaming(call, from, to));
        }
        Some(files.execute(call))
    });
    renameat_with(CWD, here.path("job"), CWD, here.path("taken"), flags).unwrap_err().raw_os_error()
}
