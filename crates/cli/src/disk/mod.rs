//! `emberfs disk`: the slow disks of this server.
//!
//! The command writes labels and `cold_dirs`, and the daemon does the rest. So a drain or a refill goes on
//! if the command is interrupted, and running the command again waits for it again.

mod setting;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use emberfs_admin::disks::{DiskOrder, SlowDisk, SlowDisks};
use emberfs_admin::{self as admin, Config, Request, mounts};
use emberfs_shelf::{Label, ShelfId, Trouble};

use crate::{print, show, status};

const POLL: Duration = Duration::from_millis(100);

/// How long a daemon may take to notice a label, or to come back from a reload.
const DAEMON_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// The node's mount, if several nodes run on this machine
    #[arg(long, global = true)]
    mount: Option<PathBuf>,
}

#[derive(Subcommand)]
enum Command {
    /// List the slow disks, with their state and what they hold
    List {
        /// The node's mount [default: this server's mount]
        #[arg(value_name = "MOUNT")]
        node: Option<PathBuf>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Label empty disks as this node's, add them to `cold_dirs`, and begin to use them
    Add {
        /// Where each disk is mounted
        #[arg(required = true)]
        dirs: Vec<PathBuf>,
        /// Accept a directory that is not empty, or has no disk of its own
        #[arg(long)]
        force: bool,
    },
    /// Move a disk's contents to the other disks, and then take it out of `cold_dirs`
    ///
    /// If the disk has failed, its contents are fetched from other nodes.
    Drain {
        /// The disk's directory, or its id
        disk: PathBuf,
        /// Stop draining, and use the disk again
        #[arg(long)]
        undo: bool,
    },
    /// Add a new disk in place of a failed one, and fetch the lost contents from other nodes
    Replace {
        /// Where the new disk is mounted
        dir: PathBuf,
        /// Accept a directory that is not empty, or has no disk of its own
        #[arg(long)]
        force: bool,
    },
    /// Move all contents to the slow disks now, without waiting for the main disk to fill
    Age {
        /// The node's mount [default: this server's mount]
        #[arg(value_name = "MOUNT")]
        node: Option<PathBuf>,
        #[arg(long, hide = true)]
        all: bool,
    },
    /// Delete the packs that the node's index does not know, as after the loss of its main disk
    Clean {
        /// The node's mount [default: this server's mount]
        #[arg(value_name = "MOUNT")]
        node: Option<PathBuf>,
    },
}

pub fn run(Arguments { command, mount }: &Arguments) -> Result<()> {
    let listed = match command {
        Command::List { node, .. } | Command::Age { node, .. } | Command::Clean { node } => {
            node.as_deref()
        }
        _ => None,
    };
    let node = Node(status::or_only_mount(listed.or(mount.as_deref()))?);
    match command {
        Command::List { json: true, .. } => print(&serde_json::to_string(&node.disks()?.disks)?),
        Command::List { .. } => print(&table(&node.disks()?.disks)),
        Command::Add { dirs, force } => dirs.iter().try_for_each(|dir| node.add(dir, *force))?,
        Command::Drain { disk, undo: true } => node.undrain(&node.find(disk)?)?,
        Command::Drain { disk, .. } => node.drain(&node.find(disk)?)?,
        Command::Replace { dir, force } => node.replace(dir, *force)?,
        Command::Age { .. } => {
            let has_disk = node.contents()?.disks.iter().any(SlowDisk::is_active);
            ensure!(has_disk, "this node has no slow disk that works: see `emberfs disk add`");
            node.wait_for_digests()?;
            node.carry_out(DiskOrder::Age)?;
        }
        Command::Clean { .. } => {
            let disks = node.contents()?.disks;
            if let Some(disk) = disks.iter().find(|it| !it.works()) {
                bail!(
                    "unknown packs are kept until this node is healthy, and {} does not work",
                    disk.name()
                );
            }
            disks
                .iter()
                .filter_map(|it| it.id)
                .try_for_each(|id| node.carry_out(DiskOrder::Clean(id)))?;
        }
    }
    if matches!(command, Command::List { .. }) {
        node.contents()?;
    } else {
        print(&table(&node.disks()?.disks));
    }
    Ok(())
}

/// The node with this mount.
struct Node(PathBuf);

impl Node {
    fn disks(&self) -> Result<SlowDisks> {
        Ok(status::ask(&self.0)?.slow_disks)
    }

    /// As [`Self::disks`], but fails unless the node knows what they hold.
    fn contents(&self) -> Result<SlowDisks> {
        let status = status::ask(&self.0)?;
        if let Some(reason) = status.absence {
            bail!("the node cannot tell what its slow disks hold, because {reason}");
        }
        Ok(status.slow_disks)
    }

    fn order(&self, order: DiskOrder) -> Result<()> {
        Ok(admin::ask(&self.0, &Request::Disk(order)).map(drop)?)
    }

    /// The configuration and its file. It fails for a user who may not change the node.
    fn config(&self) -> Result<(Config, PathBuf)> {
        admin::ask(&self.0, &Request::Audit)?;
        let file = status::config_file(&self.0)?;
        Ok((Config::load(&file)?, file))
    }

    fn find(&self, name: &Path) -> Result<SlowDisk> {
        let disks = self.disks()?.disks;
        let at = |dir: PathBuf| disks.iter().find(|it| it.dir.as_ref() == Some(&dir));
        let has_id = |it: &&SlowDisk| it.id.is_some_and(|id| name == Path::new(&id.to_string()));
        // Following links touches the disk, which may hang.
        let found = at(path::absolute(name)?).or_else(|| disks.iter().find(has_id));
        found.or_else(|| at(fs::canonicalize(name).ok()?)).cloned().with_context(|| {
            format!(
                "{} is not one of this node's slow disks: see `emberfs disk list`",
                name.display()
            )
        })
    }

    /// Waits until `check` has no more progress to show. The daemon may be reloaded meanwhile.
    fn wait(
        &self,
        look: fn(&Self) -> Result<SlowDisks>,
        mut check: impl FnMut(SlowDisks) -> Result<Option<String>>,
    ) -> Result<()> {
        let mut answered = Instant::now();
        loop {
            match look(self) {
                Ok(disks) => {
                    let progress = check(disks)?;
                    show::progress(progress.as_deref().unwrap_or_default());
                    if progress.is_none() {
                        return Ok(());
                    }
                    answered = Instant::now();
                }
                Err(error) if answered.elapsed() > DAEMON_TIMEOUT => return Err(error),
                Err(_) => {}
            }
            thread::sleep(POLL);
        }
    }

    fn wait_for_label(&self, dir: &Path, label: &Label) -> Result<()> {
        let began = Instant::now();
        self.wait(Self::disks, |all| {
            let disk = all.disks.into_iter().find(|it| it.dir.as_deref() == Some(dir));
            let disk = disk.context("`cold_dirs` has been changed meanwhile")?;
            let is_seen = disk.works() && disk.id == Some(label.disk);
            let trouble = disk.trouble.unwrap_or(Trouble::Silent);
            ensure!(is_seen || began.elapsed() < DAEMON_TIMEOUT, "{} {trouble}", dir.display());
            Ok((!is_seen).then(|| format!("waiting for the node to read {}", dir.display())))
        })
    }

    fn add(&self, dir: &Path, force: bool) -> Result<()> {
        let ((mut config, file), known) = (self.config()?, self.find(dir).unwrap_or_default());
        if let Some(trouble @ (Trouble::Silent | Trouble::InUse)) = known.trouble {
            bail!("{} {trouble}. Unmount that disk first", dir.display());
        }
        let real =
            fs::canonicalize(dir).with_context(|| format!("cannot use {}", dir.display()))?;
        ensure!(
            !real.starts_with(&config.mount),
            "{} is inside the node's own mount",
            dir.display()
        );
        let dir = known.dir.unwrap_or(real);
        let label = match Label::read(&dir, &config.disk_owner()) {
            Ok(label) => label,
            Err(Trouble::Unlabelled) => {
                claim(&dir, &config, force)
                    .with_context(|| format!("cannot use {}", dir.display()))?;
                let label = Label::new(config.disk_owner());
                label.write(&dir).with_context(|| format!("cannot label {}", dir.display()))?;
                label
            }
            Err(trouble) => bail!("{} {trouble}, and is left as it is", dir.display()),
        };
        let is_twin = |it: &SlowDisk| it.id == Some(label.disk) && it.dir.as_ref() != Some(&dir);
        if let Some(twin) = self.disks()?.disks.iter().find(|it| it.works() && is_twin(it)) {
            bail!("{} has the same label as {}", dir.display(), twin.name());
        }
        self.order(DiskOrder::Undrain(label.disk))?;
        if !config.cold_dirs.contains(&dir) {
            config.cold_dirs.push(dir.clone());
            setting::write(&file, &config.cold_dirs)?;
        }
        self.order(DiskOrder::Rescan)?;
        self.wait_for_label(&dir, &label)
    }

    fn undrain(&self, disk: &SlowDisk) -> Result<()> {
        let id = disk.id.filter(|_| disk.works()).context("that disk does not work")?;
        self.order(DiskOrder::Undrain(id))
    }

    fn drain(&self, disk: &SlowDisk) -> Result<()> {
        // A daemon that has never seen the disk cannot tell which of the missing ones it is.
        let is_meant = |it: &mut SlowDisk| match disk.id {
            Some(_) => it.id == disk.id,
            None => it.dir.is_none(),
        };
        let mut others = self.contents()?;
        let meant: Vec<_> = others.disks.extract_if(.., is_meant).collect();
        let needed = meant.iter().map(|it| it.content_bytes).sum();
        ensure!(
            needed <= others.room(),
            "{} holds {}, and the other slow disks have room for {}. Add a disk, or move volumes to other nodes",
            disk.name(),
            show::size(needed),
            show::size(others.room())
        );
        let ids: Vec<_> = meant.iter().filter_map(|it| it.id).collect();
        let order = if disk.id.is_some() { DiskOrder::Drain } else { DiskOrder::Refill };
        ids.iter().try_for_each(|&id| self.order(order(id)))?;
        self.wait_until_empty(&ids)?;
        let (mut config, file) = self.config()?;
        config.cold_dirs.retain(|dir| Some(dir) != disk.dir.as_ref());
        setting::write(&file, &config.cold_dirs)?;
        self.order(DiskOrder::Rescan)
    }

    fn replace(&self, dir: &Path, force: bool) -> Result<()> {
        self.contents()?;
        self.add(dir, force)?;
        // A daemon that has never seen a disk cannot tell where it was. A refill erases nothing.
        let missing = self.contents()?.disks.into_iter().filter(|it| !it.works());
        let missing: Vec<_> = missing.filter_map(|it| it.id).collect();
        missing.iter().try_for_each(|&id| self.order(DiskOrder::Refill(id)))?;
        self.wait_until_empty(&missing)
    }

    fn wait_until_empty(&self, ids: &[ShelfId]) -> Result<()> {
        self.wait(Self::contents, |all| {
            let mut left = 0;
            for disk in all.disks.iter().filter(|it| it.id.is_some_and(|id| ids.contains(&id))) {
                ensure!(disk.is_draining || !disk.works(), "{} is in use again", disk.name());
                // A pack is deleted only once no crash and no snapshot can need it.
                let deletes = disk.works() && !disk.is_read_only;
                left += disk.content_bytes + if deletes { disk.garbage_bytes } else { 0 };
            }
            Ok((left > 0).then(|| format!("{} to go", show::size(left))))
        })
    }

    /// Waits until what has been written so far is in the shared area.
    fn wait_for_digests(&self) -> Result<()> {
        let copies = || status::ask(&self.0).map(|it| it.engine.replication.volumes);
        let ends: BTreeMap<_, _> = copies()?.iter().map(|it| (it.volume, it.last.index)).collect();
        let began = Instant::now();
        while copies()?.iter().any(|it| Some(&it.digested) < ends.get(&it.volume)) {
            ensure!(
                began.elapsed() < DAEMON_TIMEOUT,
                "a copy is not digesting: see `emberfs status`"
            );
            thread::sleep(POLL);
        }
        Ok(())
    }

    fn carry_out(&self, order: DiskOrder) -> Result<()> {
        let daemon = status::ask(&self.0)?.pid;
        self.order(order)?;
        self.wait(Self::contents, |all| match &all.error {
            Some(error) => bail!("{error}"),
            None => Ok(summary(&all).filter(|_| all.is_busy)),
        })?;
        ensure!(status::ask(&self.0)?.pid == daemon, "the daemon has restarted; run this again");
        Ok(())
    }
}

/// Checks that a directory looks like a new disk, and makes it private.
fn claim(dir: &Path, config: &Config, force: bool) -> Result<()> {
    let found = fs::metadata(dir)?;
    let shares_disk = |other: &Path| fs::metadata(other).is_ok_and(|it| it.dev() == found.dev());
    let is_empty = fs::read_dir(dir)?.flatten().all(|it| it.file_name() == "lost+found");
    ensure!(mounts::is_trusted(found.uid()), "it belongs to uid {}; give it to root", found.uid());
    ensure!(
        force
            || !(shares_disk("/".as_ref())
                || shares_disk(&dir.join(".."))
                || shares_disk(&config.data_dir)),
        "it is on the same file system as /, its parent or `data_dir`. Mount its disk, or give --force"
    );
    ensure!(force || is_empty, "it is not empty. Empty it, or give --force");
    if is_empty {
        fs::set_permissions(dir, fs::Permissions::from_mode(0o700))?;
    }
    ensure!(is_empty || found.mode() & 0o022 == 0, "other users may write to it");
    Ok(())
}

/// One line for `emberfs status`, if there are any slow disks.
pub fn summary(all: &SlowDisks) -> Option<String> {
    let (count, working) = (all.disks.len(), all.disks.iter().filter(|it| it.works()).count());
    let held = show::size(all.disks.iter().map(|it| it.content_bytes).sum());
    let free = show::size(all.active_space().free);
    (count > 0).then(|| {
        format!("{held} of old mail, {free} available, {working} of {count} slow disks up")
    })
}

fn table(disks: &[SlowDisk]) -> String {
    if disks.is_empty() {
        return "This node has no slow disks: see `emberfs disk add`.".into();
    }
    let mut text = String::from(
        "state      copies  contents    garbage     available   size        id                directory\n",
    );
    for disk in disks {
        let state = match disk {
            SlowDisk { is_refilling: true, .. } => "refilling",
            SlowDisk { dir: None, .. } => "missing",
            SlowDisk { trouble: Some(_), .. } => "down",
            SlowDisk { is_draining: true, .. } => "draining",
            SlowDisk { is_read_only: true, .. } => "read-only",
            _ => "up",
        };
        let [contents, garbage, free, size] =
            [disk.content_bytes, disk.garbage_bytes, disk.space.free, disk.space.total]
                .map(show::size);
        let id = disk.id.map_or("-".into(), |id| id.to_string());
        let dir = disk.dir.as_deref().unwrap_or("-".as_ref()).display();
        let trouble = disk.trouble.as_ref().map(|it| format!(" {it}")).unwrap_or_default();
        let copies = disk.volumes.len();
        let _ = writeln!(
            text,
            "{state:<9}  {copies:<6}  {contents:<10}  {garbage:<10}  {free:<10}  {size:<10}  {id:<16}  {dir}{trouble}"
        );
    }
    for disk in disks {
        if let Some(error) = &disk.error {
            let _ = writeln!(text, "{}: its last packing failed: {error}", disk.name());
        }
        if disk.stray_bytes > 0 {
            let (name, size) = (disk.name(), show::size(disk.stray_bytes));
            let _ = writeln!(text, "{name}: {size} of packs are unknown: see `emberfs disk clean`");
        }
    }
    text
}
