//! Gives the shared area the slow disks that are found in `cold_dirs`, and carries out `emberfs disk`.
//!
//! Nothing here waits for a slow disk.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use emberfs_admin::Config;
use emberfs_admin::disks::{self, DiskOrder, SlowDisk};
use emberfs_replication::NodeTotals;
use emberfs_rocks::{Cold, Order, Pending, Service, ShelfState};
use emberfs_shelf::{DriveStatus, Drives, Settings};
use emberfs_shm::now;
use emberfs_store::{Shelf, ShelfId};
use emberfs_types::Instant;

/// How long after its start a daemon may wait for the disks' labels. Without any wait, its copies would be
/// bare for a moment. But calls wait too, and a disk may hang.
const LABEL_WAIT: Duration = Duration::from_millis(200);

/// A directory in `data_dir`, with an empty file for each disk that is being refilled.
const REFILLING: &str = "refilling";

/// Starts the disks' processes.
pub fn spin_up(config: &Config, totals: &Arc<NodeTotals>) -> io::Result<Drives> {
    let program = || {
        let mut program = Command::new("/proc/self/exe");
        program.arg0("emberfs-disk").args(std::env::args_os().skip(1));
        program
    };
    let totals = Arc::clone(totals);
    let pace = Arc::new(move |disk, bytes| totals.pace_packing(now(), disk, bytes) - now());
    let (owner, allows_faults) = (config.disk_owner(), config.faults);
    let drives = Drives::new(Settings { owner, allows_faults, program, pace });
    drives.set_dirs(&config.cold_dirs).map(|()| drives)
}

/// The disks with which to open the shared area of a daemon that `started` then.
pub fn first_shelves(drives: &Drives, started: Instant) -> Vec<Arc<dyn Shelf>> {
    drives.wait_for_labels((started + LABEL_WAIT) - now());
    drives.shelves()
}

pub struct SlowDisks {
    drives: Drives,
    cold: Cold,
    attached: Vec<Arc<dyn Shelf>>,
    refilling: BTreeSet<ShelfId>,
    marks: PathBuf,
    /// The order that is being carried out, and why the last one failed.
    running: Option<Pending>,
    error: Option<String>,
}

impl SlowDisks {
    pub fn new(
        config: &Config,
        drives: Drives,
        store: &Service,
        attached: Vec<Arc<dyn Shelf>>,
    ) -> Self {
        let marks = config.data_dir.join(REFILLING);
        let names = fs::read_dir(&marks).into_iter().flatten().flatten();
        let ids = names.filter_map(|it| u64::from_str_radix(it.file_name().to_str()?, 16).ok());
        let (cold, refilling) = (store.cold(), ids.map(ShelfId).collect());
        let (running, error) = Default::default();
        let mut this = Self { drives, cold, attached, refilling, marks, running, error };
        this.update();
        this
    }

    /// Tells the shared area what has become of the disks. To be called a few times a second.
    pub fn update(&mut self) {
        let found = self.drives.shelves();
        let is_among = |all: &[_], shelf: &_| all.iter().any(|it| Arc::ptr_eq(it, shelf));
        for gone in self.attached.iter().filter(|it| !is_among(&found, it)) {
            self.cold.detach(gone.id());
        }
        for drive in self.drives.status().into_iter().filter(|it| it.trouble.is_none()) {
            let Some(id) = drive.disk else { continue };
            let state = if drive.is_draining { ShelfState::Draining } else { ShelfState::Active };
            self.cold.set_state(id, state);
            if self.refilling.remove(&id) {
                // A mark that stays is dropped again by the next daemon.
                _ = fs::remove_file(self.marks.join(id.to_string()));
            }
        }
        for &id in &self.refilling {
            self.cold.set_state(id, ShelfState::Lost);
        }
        for new in found.iter().filter(|it| !is_among(&self.attached, it)) {
            self.cold.attach(Arc::clone(new)).expect("a node cannot run without its threads");
        }
        self.attached = found;
        if let Some(ended) = self.running.as_mut().and_then(|it| it.wait(Duration::ZERO)) {
            (self.running, self.error) = (None, ended.err().map(|error| error.to_string()));
        }
    }

    /// `file` is the node's configuration.
    pub fn obey(&mut self, order: DiskOrder, file: &Path) -> Result<(), String> {
        self.update();
        let order = match order {
            DiskOrder::Rescan => {
                let config = Config::load(file).map_err(|error| error.to_string())?;
                return self.drives.set_dirs(&config.cold_dirs).map_err(|error| error.to_string());
            }
            DiskOrder::Refill(id) => {
                let mark = self.marks.join(id.to_string());
                let made = fs::create_dir_all(&self.marks).and_then(|()| fs::write(&mark, ""));
                made.map_err(|error| format!("cannot write {}: {error}", mark.display()))?;
                self.refilling.insert(id);
                return Ok(());
            }
            _ if self.running.is_some() => return Err("it is still ageing or cleaning".into()),
            DiskOrder::Age => Order::AgeAll,
            DiskOrder::Clean(id) => Order::RemoveStrays(id),
        };
        (self.running, self.error) = (Some(self.cold.order(order)), None);
        Ok(())
    }

    pub fn status(&self) -> disks::SlowDisks {
        let drives = self.drives.status();
        let describe = |drive: &DriveStatus| {
            let DriveStatus { dir, disk, trouble, space, is_draining } = drive.clone();
            let has_moved = drives.iter().any(|it| it.disk == disk && it.trouble.is_none());
            let id = disk.filter(|_| trouble.is_none() || !has_moved);
            let report = id.and_then(|id| self.cold.report(id)).unwrap_or_default();
            let (stray_bytes, error) =
                (report.stray_bytes, report.failure.map(|it| it.to_string()));
            SlowDisk {
                dir: Some(dir),
                id,
                trouble,
                is_draining,
                space,
                stray_bytes,
                error,
                ..SlowDisk::default()
            }
        };
        let mut disks: Vec<_> = drives.iter().map(describe).collect();
        for pack in self.cold.packs() {
            let id = Some(pack.shelf);
            let at = disks.iter().position(|it| it.id == id).unwrap_or_else(|| {
                disks.push(SlowDisk { id, ..SlowDisk::default() });
                disks.len() - 1
            });
            let (disk, used) = (&mut disks[at], if pack.is_held { pack.len } else { pack.live });
            disk.volumes.extend((used > 0).then_some(pack.name.volume));
            disk.is_refilling |= used > 0 && self.refilling.contains(&pack.shelf);
            disk.content_bytes += used;
            disk.garbage_bytes += pack.len.saturating_sub(used);
        }
        disks.retain(|it| it.dir.is_some() || it.content_bytes > 0);
        disks::SlowDisks { disks, is_busy: self.running.is_some(), error: self.error.clone() }
    }
}
