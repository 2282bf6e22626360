//! The processes that outlive a node's mount, with descriptors that fail for good.
//!
//! The kernel reports nothing about those descriptors, not even their last close, so they are looked
//! for in `/proc`, by the device number of their mount. A file in the runtime directory has the
//! number of each of the node's mounts. Nothing here makes a request of a mount.

use std::io::Write;
use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use emberfs_fuse::{Descriptors, device_of};
use emberfs_host::{FailStop, Processes};
use emberfs_shm::mount_table;
use emberfs_shm_server::is_exit_guard;
use emberfs_types::descent::{Observed, Unknown};
use emberfs_types::{FileId, Handle};

use crate::{Error, dirs};

const RECORD: &str = "mounts";
/// A second for the programs to be killed, and one to spare. The last rescans have their own time.
const ENDING_MAX: Duration = Duration::from_secs(2);

/// A node's mounts. The last is the present one, if the node is running.
pub struct Mounts {
    runtime_dir: PathBuf,
    /// The least handle and the device number of each, oldest first.
    all: Vec<(Handle, u64)>,
}

/// Fails if the supervisor that runs in this directory is older than release 0.5, which began to keep the record.
pub fn expect_recent_supervisor(runtime_dir: &Path) -> Result<(), Error> {
    dirs::exists(&runtime_dir.join(RECORD))?.then_some(()).ok_or(Error::OldSupervisor)
}

/// Dropping this ends the watches, so a start that fails does that too. It can wait for other processes.
pub struct UntoldWatches(Mounts);

impl Drop for UntoldWatches {
    fn drop(&mut self) {
        self.0.end_watches();
    }
}

impl Mounts {
    pub fn load(runtime_dir: &Path) -> Result<Self, Error> {
        let path = runtime_dir.join(RECORD);
        let all = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            read => read.and_then(|text| Ok(serde_json::from_slice(&text)?)),
        };
        Ok(Self { runtime_dir: runtime_dir.into(), all: all.map_err(Error::file(&path))? })
    }

    /// Has supervisors [wait](Self::await_holder) for as long as the result is open. Each mount has a new record.
    pub fn claim_present(&self) -> Result<fs::File, Error> {
        let path = self.runtime_dir.join(RECORD);
        let claimed = fs::File::open(&path).and_then(|it| Ok(it.try_lock().map(|()| it)?));
        claimed.map_err(Error::file(&path))
    }

    /// Gives the last mount's invalidator or holder some time to end it. A new mount would cut that short.
    pub fn await_holder(&self) {
        let Ok(record) = fs::File::open(self.runtime_dir.join(RECORD)) else { return };
        let rescans = emberfs_fuse::time_for_last_rescans(&self.runtime_dir);
        let until = Instant::now() + ENDING_MAX + rescans;
        while record.try_lock_shared().is_err() && Instant::now() < until {
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Forgets the mounts so far, as no lock of theirs is remembered.
    pub fn clear(&mut self) {
        self.all.clear();
    }

    /// Records a mount that no daemon has served yet.
    pub fn add(&mut self, point: &Path) -> Result<(), Error> {
        let device = device_of(point).map_err(Error::file(point))?;
        // The kernel gives a number out again only after its mount's last close.
        self.all.retain(|it| it.1 != device);
        self.all.push((emberfs_host::Handles::default().allocate(), device));
        let text = serde_json::to_string(&self.all).expect("numbers can be encoded");
        let path = self.runtime_dir.join(RECORD);
        // Whoever can open the record can lock it.
        let (draft, mut options) = (path.with_added_extension("private"), fs::File::options());
        let file = options.write(true).create(true).truncate(true).mode(0o600).open(&draft);
        let written = file.and_then(|mut it| it.write_all(text.as_bytes()));
        written.and_then(|()| fs::rename(draft, &path)).map_err(Error::file(&path))
    }

    /// Whether a file was opened before the present mount was made.
    pub fn has_ended(&self, handle: Handle) -> bool {
        self.all.last().is_some_and(|present| handle < present.0)
    }

    /// The device number of the mount through which `handle` was opened.
    pub fn device(&self, handle: Handle) -> Option<u64> {
        self.all.iter().rfind(|it| it.0 <= handle).map(|it| it.1)
    }

    /// A process's descriptors on the ended mount through which `handle` was opened.
    pub fn descriptors(&self, pid: u32, handle: Handle) -> Observed<Descriptors> {
        let Some(device) = self.device(handle) else { return Ok(None) };
        let open = Descriptors::on_device(pid, device).known()?;
        Ok((!open.has_any() || self.may_be_ours(pid, device)).then_some(open))
    }

    /// Whether a process has `file` open on the ended mount through which `handle` was opened.
    pub fn has_open(&self, pid: u32, handle: Handle, file: FileId) -> Result<bool, Unknown> {
        Ok(self.descriptors(pid, handle)?.is_some_and(|open| open.has(file)))
    }

    /// False if the kernel shows that nothing refers to the ended mount through which `handle` was opened.
    pub fn may_be_in_use(&self, handle: Handle) -> bool {
        let backing_devices = Path::new("/sys/class/bdi");
        self.device(handle).is_some_and(|it| {
            let name = format!("{}:{}", rustix::fs::major(it), rustix::fs::minor(it));
            backing_devices.join(name).exists() || !backing_devices.exists()
        })
    }

    /// Kills the `fail_stop` programs that have a file or their working directory on any of these mounts,
    /// which are all ending. They would get errors for their old files, and go on with new ones.
    pub fn kill_users(&self, fail_stop: &FailStop) -> Result<(), Error> {
        let lazy = emberfs_shm_server::lazy_file_users(&self.runtime_dir)
            .map_err(|error| Error::Log("table of open files", error))?;
        let mut processes = Processes::new()?;
        for pid in pids()?.filter(|&pid| fail_stop.covers(pid)) {
            let process = processes.identify(pid).map_err(io::Error::from)?;
            let works_in = device_of(Path::new(&format!("/proc/{pid}/cwd"))).ok();
            let uses = |&(_, device): &(Handle, u64)| {
                (works_in == Some(device)
                    || Descriptors::on_device(pid, device).files().any(|file| !is_exit_guard(file)))
                    && self.may_be_ours(pid, device)
            };
            if (lazy.contains(&process) || self.all.iter().any(uses))
                && let Some(pidfd) = processes.pidfd(process)
            {
                FailStop::kill_after_mount(pid, &pidfd);
            }
        }
        Ok(())
    }

    /// Kills those programs before `end_mount` fails their waiting calls. The search can itself wait for a
    /// process that waits for the mount, so it is given only a second's start.
    pub fn kill_users_before(&self, fail_stop: &FailStop, end_mount: impl FnOnce()) {
        let (done, finished) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            let search = move || done.send(self.kill_users(fail_stop).is_ok());
            _ = std::thread::Builder::new().spawn_scoped(scope, search);
            _ = finished.recv_timeout(Duration::from_secs(1));
            end_mount();
        });
    }

    /// The watches on the mounts so far, if the last of those has not told them of its end.
    pub fn take_untold_watches(&self) -> Option<UntoldWatches> {
        let ended = || Self { runtime_dir: self.runtime_dir.clone(), all: self.all.clone() };
        emberfs_fuse::take_untold_watches(&self.runtime_dir).then(|| UntoldWatches(ended()))
    }

    fn end_watches(&self) {
        let (own, devices) =
            (std::process::id(), self.all.iter().map(|it| it.1).collect::<Vec<_>>());
        // The node's next mount may have been given one of these numbers.
        let Ok(Self { all: latest, .. }) = Self::load(&self.runtime_dir) else { return };
        let reused = latest.last().filter(|it| !self.all.contains(it)).map(|it| it.1);
        for pid in pids().into_iter().flatten() {
            let is_dead = |device| {
                Some(device) != reused
                    && self.may_be_ours(pid, device)
                    && self.may_be_ours(own, device)
            };
            _ = emberfs_fuse::end_watches(pid, &devices, is_dead);
        }
    }

    /// False if a process sees that a device number has since gone to another file system.
    fn may_be_ours(&self, pid: u32, device: u64) -> bool {
        let Ok(table) = fs::File::open(format!("/proc/{pid}/mountinfo")) else { return true };
        let ours = self.runtime_dir.as_os_str().as_bytes();
        let mut is_reused = false;
        _ = mount_table::read(table.as_fd(), |line| {
            is_reused |= line.device == device
                && !line.node.is_some_and(|it| it.bytes().eq(ours.iter().copied()));
            ControlFlow::Continue(())
        });
        !is_reused
    }
}

/// The machine's processes.
pub fn pids() -> io::Result<impl Iterator<Item = u32>> {
    Ok(fs::read_dir("/proc")?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok()))
}
