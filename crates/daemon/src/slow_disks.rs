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

/// A set of disks that outlasts the daemon, as empty files in a directory. It is kept in `data_dir`, since a
/// disk that is to be emptied may be too full or too sick to write to.
struct Marks {
    dir: PathBuf,
    ids: BTreeSet<ShelfId>,
}

impl Marks {
    fn load(dir: PathBuf) -> Self {
        let names = fs::read_dir(&dir).into_iter().flatten().flatten();
        let ids = names.filter_map(|it| u64::from_str_radix(it.file_name().to_str()?, 16).ok());
        Self { dir, ids: ids.map(ShelfId).collect() }
    }

    fn insert(&mut self, id: ShelfId) -> Result<(), String> {
        let mark = self.dir.join(id.to_string());
        let made = fs::create_dir_all(&self.dir).and_then(|()| fs::write(&mark, ""));
        made.map_err(|error| format!("cannot write {}: {error}", mark.display()))?;
        self.ids.insert(id);
        Ok(())
    }

    fn remove(&mut self, id: ShelfId) -> Result<(), String> {
        if !self.ids.remove(&id) {
            return Ok(());
        }
        let mark = self.dir.join(id.to_string());
        fs::remove_file(&mark).map_err(|error| format!("cannot remove {}: {error}", mark.display()))
    }
}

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
    draining: Marks,
    refilling: Marks,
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
        let [draining, refilling] =
            ["draining", "refilling"].map(|name| Marks::load(config.data_dir.join(name)));
        let (cold, (running, error)) = (store.cold(), Default::default());
        let mut this = Self { drives, cold, attached, draining, refilling, running, error };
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
        let working = self.drives.status().into_iter().filter(|it| it.trouble.is_none());
        let working: BTreeSet<_> = working.filter_map(|it| it.disk).collect();
        for &id in &working {
            let is_draining = self.draining.ids.contains(&id);
            let state = if is_draining { ShelfState::Draining } else { ShelfState::Active };
            self.cold.set_state(id, state);
            // A mark that stays is dropped again by the next daemon.
            _ = self.refilling.remove(id);
        }
        for &id in self.unwanted().difference(&working) {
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

    /// The disks whose contents are fetched from other nodes for as long as they do not work.
    fn unwanted(&self) -> BTreeSet<ShelfId> {
        &self.draining.ids | &self.refilling.ids
    }

    /// `file` is the node's configuration.
    pub fn obey(&mut self, order: DiskOrder, file: &Path) -> Result<(), String> {
        self.update();
        let order = match order {
            DiskOrder::Rescan => {
                let config = Config::load(file).map_err(|error| error.to_string())?;
                crate::settings::record_cold_dirs(&config.cold_dirs);
                return self.drives.set_dirs(&config.cold_dirs).map_err(|error| error.to_string());
            }
            DiskOrder::Refill(id) => return self.refilling.insert(id),
            DiskOrder::Drain(id) => return self.draining.insert(id),
            DiskOrder::Undrain(id) => return self.draining.remove(id),
            _ if self.running.is_some() => return Err("it is still ageing or cleaning".into()),
            DiskOrder::Age => Order::AgeAll,
            DiskOrder::Clean(id) => Order::RemoveStrays(id),
        };
        (self.running, self.error) = (Some(self.cold.order(order)), None);
        Ok(())
    }

    pub fn status(&self) -> disks::SlowDisks {
        let (drives, unwanted) = (self.drives.status(), self.unwanted());
        let describe = |drive: &DriveStatus| {
            let DriveStatus { dir, disk, trouble, space, is_read_only } = drive.clone();
            let has_moved = drives.iter().any(|it| it.disk == disk && it.trouble.is_none());
            let id = disk.filter(|_| trouble.is_none() || !has_moved);
            let report = id.and_then(|id| self.cold.report(id)).unwrap_or_default();
            let (stray_bytes, error) =
                (report.stray_bytes, report.failure.map(|it| it.to_string()));
            SlowDisk {
                dir: Some(dir),
                id,
                trouble,
                is_draining: id.is_some_and(|id| self.draining.ids.contains(&id)),
                is_read_only,
                space,
                stray_bytes,
                error,
                ..SlowDisk::default()
            }
        };
        let mut disks: Vec<_> = drives.iter().map(describe).collect();
        // In this order, a pack that dies in between is counted.
        let packs = self.cold.packs();
        let dying = BTreeSet::from_iter(self.cold.dying_packs());
        for pack in packs {
            let id = Some(pack.shelf);
            let at = disks.iter().position(|it| it.id == id).unwrap_or_else(|| {
                disks.push(SlowDisk { id, ..SlowDisk::default() });
                disks.len() - 1
            });
            let is_kept =
                pack.is_held || (unwanted.contains(&pack.shelf) && dying.contains(&pack.name.id));
            let (disk, used) = (&mut disks[at], if is_kept { pack.len } else { pack.live });
            disk.volumes.extend((used > 0).then_some(pack.name.volume));
            disk.is_refilling |= used > 0 && !disk.works() && unwanted.contains(&pack.shelf);
            disk.content_bytes += used;
            disk.garbage_bytes += pack.len.saturating_sub(used);
        }
        disks.retain(|it| it.dir.is_some() || it.content_bytes > 0);
        disks::SlowDisks { disks, is_busy: self.running.is_some(), error: self.error.clone() }
    }
}
