//! Keeps a process running for each of a node's directories, and probes it once a second.
//!
//! A process that hangs is never replaced, since the next would only hang beside it.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::Duration;

use emberfs_store::{Shelf, ShelfId, ShelfSpace};

use crate::session::{Link, Session, Waiter};
use crate::wire::{self, Order, Vitals};
use crate::{Owner, SERVER_VARIABLE, Trouble, lock};

/// Each probe costs the disk a seek.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// The first pause before a process is started again. It doubles up to [`PROBE_INTERVAL`].
const RESTART_MIN: Duration = Duration::from_millis(20);

/// What all of a node's slow disks have in common.
pub struct Settings {
    /// Only this node's disks are used.
    pub owner: Owner,
    /// Whether a directory's [`Faults`](crate::Faults) are heeded.
    pub allows_faults: bool,
    /// Makes a command that calls [`serve`](crate::serve).
    pub program: fn() -> Command,
    /// Books the writing of so many bytes to the disk with this number, and returns how long to wait.
    pub pace: Arc<dyn Fn(usize, usize) -> Duration + Send + Sync>,
}

/// The state of one directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DriveStatus {
    /// The directory.
    pub dir: PathBuf,
    /// The disk that was last found there.
    pub disk: Option<ShelfId>,
    /// Why it cannot be used now.
    pub trouble: Option<Trouble>,
    /// Its size when that was last measured.
    pub space: ShelfSpace,
    /// Whether its file system refuses all changes, as ext4 does after an error.
    pub is_read_only: bool,
}

/// A node's slow disks. Dropping it ends their processes, without waiting for them.
pub struct Drives(Arc<Shared>);

struct Shared {
    settings: Settings,
    table: Mutex<Table>,
    changed: Condvar,
}

#[derive(Default)]
struct Table {
    /// By a number that is never used again.
    drives: BTreeMap<usize, Drive>,
    next_number: usize,
}

struct Drive {
    status: DriveStatus,
    link: Option<Arc<Link>>,
    session: Option<Arc<Session>>,
}

impl Drop for Drive {
    fn drop(&mut self) {
        self.link.iter().for_each(|link| link.close());
    }
}

impl Drives {
    /// Has no directories yet.
    pub fn new(settings: Settings) -> Self {
        Self(Arc::new(Shared { settings, table: Mutex::default(), changed: Condvar::new() }))
    }

    /// Begins to use these directories, and lets go of all others.
    pub fn set_dirs(&self, dirs: &[PathBuf]) -> io::Result<()> {
        let mut table = lock(&self.0.table);
        table.drives.retain(|_, drive| dirs.contains(&drive.status.dir));
        self.0.changed.notify_all();
        for dir in dirs {
            if table.drives.values().any(|drive| drive.status.dir == *dir) {
                continue;
            }
            let (shared, number, path) = (Arc::clone(&self.0), table.next_number, dir.clone());
            thread::Builder::new()
                .name("slow-disk".into())
                .spawn(move || shared.keep(number, &path))?;
            let status = DriveStatus {
                dir: dir.clone(),
                disk: None,
                trouble: Some(Trouble::Silent),
                space: ShelfSpace::default(),
                is_read_only: false,
            };
            table.drives.insert(number, Drive { status, link: None, session: None });
            table.next_number += 1;
        }
        Ok(())
    }

    /// Waits until each disk has been found or has failed, but not for one that hangs.
    pub fn wait_for_labels(&self, longest: Duration) {
        let is_awaited =
            |it: &Drive| matches!(it.status.trouble, Some(Trouble::Silent | Trouble::InUse));
        let awaits = |table: &mut Table| table.drives.values().any(is_awaited);
        drop(self.0.changed.wait_timeout_while(lock(&self.0.table), longest, awaits));
    }

    /// The disks that have been found. One that fails and returns is another shelf with the same id.
    pub fn shelves(&self) -> Vec<Arc<dyn Shelf>> {
        let table = lock(&self.0.table);
        table.drives.values().filter_map(|it| Some(it.session.clone()? as Arc<dyn Shelf>)).collect()
    }

    /// The state of each directory. Never waits for a disk.
    pub fn status(&self) -> Vec<DriveStatus> {
        let status = |drive: &Drive| {
            let silence =
                drive.session.iter().find(|it| !it.is_available()).map(|_| Trouble::Silent);
            DriveStatus {
                trouble: silence.or(drive.status.trouble.clone()),
                ..drive.status.clone()
            }
        };
        lock(&self.0.table).drives.values().map(status).collect()
    }
}

impl Drop for Drives {
    fn drop(&mut self) {
        lock(&self.0.table).drives.clear();
        self.0.changed.notify_all();
    }
}

impl Shared {
    /// Runs one process after another, for as long as the directory is wanted.
    fn keep(&self, number: usize, dir: &Path) {
        let mut pause = Duration::ZERO;
        while self.sleep(number, pause) {
            let (mut child, mut command) = (None, (self.settings.program)());
            let outcome = UnixStream::pair().and_then(|(control, theirs)| {
                // In a group of its own, it outlasts a Ctrl-C for as long as the daemon takes to stop.
                command.env(SERVER_VARIABLE, dir).process_group(0);
                child = Some(command.stdin(OwnedFd::from(theirs)).stdout(Stdio::null()).spawn()?);
                drop(command);
                self.watch(number, dir, control)
            });
            self.lose(
                number,
                outcome.unwrap_or_else(|it| Trouble::Failed(format!("its process: {it}"))),
            );
            if let Some(mut child) = child {
                _ = child.kill().and_then(|()| child.wait());
            }
            pause = (2 * pause).clamp(RESTART_MIN, PROBE_INTERVAL);
        }
    }

    /// Probes a disk until that fails.
    fn watch(&self, number: usize, dir: &Path, control: UnixStream) -> io::Result<Trouble> {
        let Settings { owner, allows_faults, pace, .. } = &self.settings;
        let pace = Arc::clone(pace);
        let link = Arc::new(Link::new(control, Box::new(move |bytes| pace(number, bytes))));
        match lock(&self.table).drives.get_mut(&number) {
            Some(drive) => drive.link = Some(Arc::clone(&link)),
            None => link.close(),
        }
        let lane = link.lane()?;
        let order = Order { dir: dir.into(), owner: owner.clone(), allows_faults: *allows_faults };
        wire::send(&mut &lane, &order)?;
        loop {
            let found: Result<_, _> = wire::receive(&mut Waiter::new(&link, &lane, false))?;
            link.handle_probe();
            if let Err(trouble) = found.and_then(|vitals| self.find(number, &link, vitals)) {
                return Ok(trouble);
            } else if !self.sleep(number, PROBE_INTERVAL) || link.is_closed() {
                return Ok(Trouble::Silent);
            }
            wire::send(&mut &lane, &())?;
        }
    }

    fn find(&self, number: usize, link: &Arc<Link>, vitals: Vitals) -> Result<(), Trouble> {
        let (mut table, disk) = (lock(&self.table), vitals.label.disk);
        let others = table.drives.iter().filter(|(other, _)| **other != number);
        if others.flat_map(|(_, it)| &it.session).any(|it| it.id() == disk) {
            return Err(Trouble::InUse);
        }
        let Drive { status, session, .. } = table.drives.get_mut(&number).ok_or(Trouble::Silent)?;
        (status.disk, status.trouble) = (Some(disk), None);
        (status.space, status.is_read_only) = (vitals.space, vitals.is_read_only);
        if let Some(session) = session {
            *lock(&session.vitals) = vitals;
        } else {
            tracing::info!(dir = %status.dir.display(), %disk, "found a slow disk");
            *session = Some(Arc::new(Session { link: Arc::clone(link), vitals: vitals.into() }));
            self.changed.notify_all();
        }
        Ok(())
    }

    fn lose(&self, number: usize, trouble: Trouble) {
        if let Some(drive) = lock(&self.table).drives.get_mut(&number) {
            if drive.status.trouble.as_ref() != Some(&trouble) {
                tracing::warn!("the slow disk at {} {trouble}", drive.status.dir.display());
            }
            let status = DriveStatus { trouble: Some(trouble), ..drive.status.clone() };
            *drive = Drive { status, link: None, session: None };
        }
        self.changed.notify_all();
    }

    /// Sleeps, and says whether the directory is still wanted.
    fn sleep(&self, number: usize, span: Duration) -> bool {
        let is_wanted = |table: &mut Table| table.drives.contains_key(&number);
        let woken = self.changed.wait_timeout_while(lock(&self.table), span, is_wanted);
        woken.is_ok_and(|(mut table, _)| is_wanted(&mut table))
    }
}
