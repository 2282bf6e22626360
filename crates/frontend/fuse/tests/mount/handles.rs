//! Handles from `name_to_handle_at`, while other machines move and remove their files.
#![expect(unsafe_code, reason = "no safe crate wraps these two system calls")]

use std::ffi::CString;
use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::MetadataExt;

use emberfs_types::{Call, Create, Errno, FileId, Kind, Name, Op, RenameMode};

use crate::errno;
use crate::machine::Machine;

/// A `file_handle`.
type Handle = [u32; 8];

pub fn handle_of(machine: &Machine, path: &str) -> Handle {
    let path = CString::new(machine.path(path).into_os_string().into_encoded_bytes()).unwrap();
    let (mut handle, mut mount): (Handle, i32) = ([24, 0, 0, 0, 0, 0, 0, 0], 0);
    let (call, at) = (libc::SYS_name_to_handle_at, libc::AT_FDCWD);
    // SAFETY: the handle is as long as it says, and all three outlive the call.
    let result =
        unsafe { libc::syscall(call, at, path.as_ptr(), &raw mut handle, &raw mut mount, 0) };
    assert_eq!(result, 0);
    handle
}

pub fn open(top: &File, handle: &Handle) -> io::Result<File> {
    // SAFETY: the kernel only reads the handle.
    let fd = unsafe {
        libc::syscall(libc::SYS_open_by_handle_at, top.as_raw_fd(), handle, libc::O_CLOEXEC)
    };
    // SAFETY: the kernel has just opened it.
    (fd >= 0).then(|| unsafe { File::from_raw_fd(fd as i32) }).ok_or_else(io::Error::last_os_error)
}

/// A tree that only another machine has seen, with the handle of its `old/box/inside`.
struct Tree<'a> {
    here: &'a Machine,
    there: &'a Machine,
    name: String,
    top: File,
    handle: Handle,
}

impl<'a> Tree<'a> {
    fn new(here: &'a Machine, there: &'a Machine, name: String) -> Self {
        here.answer_with(|files, call| Some(files.execute(call)));
        for dir in ["new", "old/box/inside"] {
            fs::create_dir_all(there.path(&name).join(dir)).unwrap();
        }
        let handle = handle_of(there, &format!("{name}/old/box/inside"));
        Self { here, there, name, top: File::open(here.path("")).unwrap(), handle }
    }

    fn file(&self, path: &str) -> FileId {
        FileId::from_number(fs::metadata(self.there.path(&self.name).join(path)).unwrap().ino())
    }

    fn moving(&self, name: &str, from: &str, to: &str) -> (FileId, Op) {
        let (name, to_dir) = (Name::new(name.as_bytes()).unwrap(), self.file(to).inode);
        (
            self.file(from),
            Op::Rename { to_name: name.clone(), name, to_dir, mode: RenameMode::Replace },
        )
    }

    /// Opens the handle, and has another machine make these changes just before the call with that number.
    fn open_across(&self, step: usize, mut changes: Vec<(FileId, Op)>) -> io::Result<File> {
        let mut calls = 0;
        self.here.answer_with(move |files, call| {
            calls += usize::from(call.op != Op::Release);
            for (file, op) in changes.extract_if(.., |_| calls == step) {
                files.execute(&Call { file, op, ..call.clone() }).unwrap();
            }
            Some(files.execute(call))
        });
        open(&self.top, &self.handle)
    }
}

/// Runs a test on a new tree for each call that the opening of its handle takes.
fn at_each_step(test: impl Fn(&Tree, usize)) {
    let there = Machine::new();
    let here = there.neighbour();
    let first = Tree::new(&here, &there, "0".into());
    here.take_calls();
    open(&first.top, &first.handle).unwrap();
    let steps = here.take_calls().iter().filter(|it| it.op != Op::Release).count();
    assert!(steps > 10);
    (1..=steps).for_each(|step| test(&Tree::new(&here, &there, step.to_string()), step));
}

#[test]
fn a_handle_opens_whenever_another_machine_moves_a_directory_above_it() {
    for newcomers in [0, 1] {
        at_each_step(|tree, step| {
            let (name, target) = (Name::new(&b"box"[..]).unwrap(), bytes::Bytes::new());
            let newcomer = Create { name, kind: Kind::Directory, mode: 0o755, device: 0, target };
            let changes =
                [tree.moving("box", "old", "new"), (tree.file("old"), Op::Create(newcomer))];
            let dir = tree.open_across(step, changes[..=newcomers].to_vec()).unwrap();
            assert_eq!(dir.metadata().unwrap().ino(), tree.file("new/box/inside").number());

            let path = |it| tree.here.path(&tree.name).join(it);
            assert_eq!(fs::read_dir(path("old")).unwrap().count(), newcomers);
            fs::metadata(path("new/box/inside")).unwrap();
            let shown = fs::read_link(format!("/proc/self/fd/{}", dir.as_raw_fd())).unwrap();
            assert_eq!(shown, path("new/box/inside"));
        });
    }
}

#[test]
fn a_handle_is_not_called_stale_whenever_two_directories_above_it_swap_places() {
    at_each_step(|tree, step| {
        let changes = vec![tree.moving("box", "old", ""), tree.moving("old", "", "old/box")];
        if let Err(error) = tree.open_across(step, changes) {
            assert_eq!(error.raw_os_error(), Some(libc::ENOMEM), "step {step}");
            open(&tree.top, &tree.handle).unwrap();
        }
    });
}

#[test]
fn a_handle_is_not_called_stale_whenever_an_outage_begins() {
    at_each_step(|tree, step| {
        let mut calls = 0;
        tree.here.answer_with(move |files, call| {
            calls += usize::from(call.op != Op::Release);
            Some(if calls >= step { Err(Errno::EIO) } else { files.execute(call) })
        });
        let error = errno(open(&tree.top, &tree.handle));
        assert!([libc::ENOMEM, libc::EIO].contains(&error), "step {step} gives {error}");
    });
}

#[test]
fn a_handle_is_not_called_stale_in_an_outage_that_a_new_daemon_meets() {
    let there = Machine::new();
    let mut here = there.neighbour();
    let Tree { top, handle, .. } = Tree::new(&here, &there, "0".into());
    let is_listing = |call: &Call| matches!(call.op, Op::List { .. });
    here.answer_with(move |files, call| (!is_listing(call)).then(|| files.execute(call)));
    let opening = std::thread::spawn(move || open(&top, &handle));
    crate::moves::await_sleep(&here.await_call(is_listing));
    here.kill();
    here.answer_with(|_, _| Some(Err(Errno::EIO)));
    here.start();
    assert_eq!(errno(opening.join().unwrap()), libc::ENOMEM);
}
