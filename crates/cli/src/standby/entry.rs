//! Reads and changes a volume's [`Standby`] entry.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use emberfs_admin::standby::{Notes, PrivateNotes};
use emberfs_types::{
    AdminOp, Epoch, FileId, Placement, Reply, Standby, StandbyOp, Version, VolumeId,
};

use crate::cluster::Cluster;

/// How long a volume is waited for. That covers a takeover.
const TIMEOUT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);
/// How many volumes are dealt with side by side.
const AT_ONCE: usize = 32;

/// The failure to reach a volume that is no longer in the map.
#[derive(Debug)]
pub struct Removed;

impl std::fmt::Display for Removed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the volume has been removed")
    }
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Entry {
    pub is_on: bool,
    pub epoch: Epoch,
    swaps: u64,
    pub notes: Notes,
    pub private: PrivateNotes,
}

impl Entry {
    pub fn read(cluster: &Cluster, volume: VolumeId) -> Result<Self> {
        let Standby { is_on, epoch, swaps, notes, private_notes } =
            match ask(cluster, volume, StandbyOp::Report)? {
                Reply::Standby(found) => *found,
                other => bail!("its primary has answered {other:?}"),
            };
        let private = if swaps == 0 {
            PrivateNotes::default()
        } else {
            serde_json::from_str(&private_notes)?
        };
        Ok(Self { is_on, epoch, swaps, notes: Notes::decode(&notes)?, private })
    }

    /// As [`Self::read`], but waits for a volume that does not answer.
    pub fn wait(cluster: &Cluster, volume: VolumeId) -> Result<Self> {
        Self::update(cluster, volume, |_| Ok(()))
    }

    /// Changes the entry by compare-and-swap, and returns the result. `change` may be given its own outcome again.
    pub fn update(
        cluster: &Cluster,
        volume: VolumeId,
        change: impl Fn(&mut Self) -> Result<()>,
    ) -> Result<Self> {
        persist(cluster, volume, || {
            let old = Self::read(cluster, volume)?;
            let mut new = old.clone();
            if let Err(refusal) = change(&mut new) {
                return Ok(Err(refusal));
            }
            let frozen = new.notes.at_version_5();
            if new != old && frozen != new.notes && version(cluster)? < Version::V6 {
                new.notes = frozen;
            }
            if new != old {
                new.store(cluster, volume)?;
            }
            Ok(Ok(new))
        })?
    }

    /// Whether a promotion has made the volume writable.
    pub const fn has_been_opened(&self) -> bool {
        !self.is_on && self.notes.id != 0
    }

    /// How the volume differs from the one that was backed up.
    pub fn warning(&self) -> Option<String> {
        if self.notes.applied.damage.is_some() {
            let damaged = "The backup lacks data that was damaged on every copy. Those files are missing, or as an \
                           earlier backup had them. The primary's log names them.";
            return Some(damaged.into());
        } else if self.is_on && self.notes.applied.lacks_volumes() {
            return Some(
                "A volume inside it is still to be made, which needs three nodes up.".into(),
            );
        } else if self.is_on && self.notes.applied.whole.is_some_and(|it| it.displaces) {
            let displaced = "A volume inside it is in the way of some files, or a node that is down has yet to hear of \
                             one's removal. Until then every file is compared.";
            return Some(displaced.into());
        }
        let deep = "Directories that lie over 2,048 names or 64 KiB deep are left out.";
        let fixed = |dir| format!("{dir} lacks its owner or mode, since it leads to a volume.");
        (self.notes.applied.lacks_deep_directories.then(|| deep.into())).or(self
            .private
            .fixed
            .as_ref()
            .map(fixed))
    }

    fn store(&self, cluster: &Cluster, volume: VolumeId) -> Result<()> {
        let Self { is_on, epoch, swaps, .. } = *self;
        let (notes, private_notes) =
            (serde_json::to_string(&self.notes)?, serde_json::to_string(&self.private)?);
        let new = Standby { is_on, epoch, swaps, notes, private_notes };
        ask(cluster, volume, StandbyOp::Swap(new.into())).map(drop)
    }
}

/// Repeats a call to a volume until it succeeds, for as long as a takeover may take.
pub fn persist<T>(cluster: &Cluster, volume: VolumeId, call: impl Fn() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        let error = match call() {
            Ok(answer) => return Ok(answer),
            Err(error) => error,
        };
        let is_removed = || matches!(cluster.map.read(volume), Ok(Some(it)) if it.is_removed());
        if volume != VolumeId::ROOT && began.elapsed() > POLL && is_removed() {
            bail!(Removed);
        } else if began.elapsed() > TIMEOUT {
            return Err(error.context("the volume does not answer; see `emberfs status --cluster`"));
        }
        thread::sleep(POLL);
    }
}

pub fn version(cluster: &Cluster) -> Result<Version> {
    Ok(crate::status::ask(&cluster.config.mount)?.protocol.in_use)
}

pub fn ask(cluster: &Cluster, volume: VolumeId, op: StandbyOp) -> Result<Reply> {
    Ok(cluster.administer(FileId::root_of(volume), AdminOp::Standby(op))??)
}

/// Does something for each volume, and returns the results in order.
pub fn for_each<T: Send>(
    volumes: &[Placement],
    work: impl Fn(&Placement) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = |volume: &Placement| work(volume).with_context(|| volume.path.clone());
    thread::scope(|scope| {
        let portions = volumes.chunks(volumes.len().div_ceil(AT_ONCE).max(1));
        let threads: Vec<_> =
            portions.map(|it| scope.spawn(|| it.iter().map(work).collect::<Vec<_>>())).collect();
        threads.into_iter().flat_map(|it| it.join().expect("it does not panic")).collect()
    })
}
