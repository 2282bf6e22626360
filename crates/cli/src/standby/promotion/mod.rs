//! The steps of a promotion, as a state machine that does no I/O of its own.
//!
//! The root volume's entry has the [`Promotion`], which is recorded before each [`Phase`] begins. Every phase can be
//! repeated. What holds after a crash at any point, and whichever command comes next:
//!
//! - The repository is taken over only once every follower has shown that it can apply its backups.
//! - No volume opens until all have applied theirs, or until its trash has its mark. The root volume opens last.
//! - Once a volume may be open, the kind is fixed. So a drill never passes for a real promotion.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use emberfs_admin::standby::{Order, Phase, Promotion, PromotionKind as Kind};
use emberfs_types::{Placement, VolumeId};

use super::entry::{Entry, Removed};
use crate::list;

/// A follower that has failed so often in a row fails the promotion.
const FAILURES_MAX: u32 = 5;
/// No backup's date is further ahead of the store's clock.
const CLOCK_ERROR_MAX: TimeDelta = TimeDelta::minutes(15);
const DISTURBED: &str = "another command has disturbed the promotion; see `emberfs standby status`";

pub type Time = DateTime<Utc>;

/// The standby and its repository.
pub trait Region: Sync {
    fn volumes(&self) -> Result<Vec<Placement>>;
    /// As [`Entry::update`].
    fn update(&self, volume: VolumeId, change: impl Fn(&mut Entry) -> Result<()>) -> Result<Entry>;
    /// Does something for each volume, perhaps side by side, and returns the results in order.
    fn each<T: Send>(
        &self,
        volumes: &[Placement],
        work: impl Fn(&Placement) -> Result<T> + Sync,
    ) -> Result<Vec<T>>;
    /// Gives the followers of these volumes some time.
    fn wait_for(&self, volumes: &[&Placement]);
    fn now(&self) -> Time;
    /// Fails if the repository does not allow what the operator has asked for.
    fn check_repository(&self) -> Result<()>;
    /// The paths of the volumes that have a backup to apply.
    fn saved_volumes(&self, at: Option<Time>) -> Result<BTreeSet<String>>;
    fn take_over(&self) -> Result<()>;
    /// The date of the last backup that counts. With `arrives` the repository is told that this cluster has them all.
    fn last_backup(&self, at: Option<Time>, arrives: bool) -> Result<Option<Time>>;
    /// Those of the volumes that have files under a hold, or may have.
    fn held(&self, volumes: &[Placement]) -> BTreeSet<VolumeId>;
    /// Has a volume's trash wait for its first backup. Only that mark tells a client node of backups and holds.
    fn mark(&self, volume: VolumeId, is_held: bool) -> Result<()>;
    /// Is told that this command has made a volume writable.
    fn note_opened(&self, volume: VolumeId);
    /// Says what the volumes hold, and restores what they lack of the backups up to `owed`.
    fn complete(
        &self,
        promotion: Promotion,
        volumes: &[Placement],
        owed: Option<Time>,
    ) -> Result<()>;
}

/// Begins the promotion that the operator wishes for, or finishes an earlier one. Returns false if that was over.
pub fn run(region: &impl Region, id: u64, wish: Kind, at: Option<Time>) -> Result<bool> {
    let root = region.update(VolumeId::ROOT, |_| Ok(())).context("/")?;
    let volumes = region.volumes()?;
    let read = |it: &Placement| match unless_removed(region.update(it.volume, |_| Ok(()))) {
        Err(error) if wish != Kind::AsIs => {
            Err(error.context("to promote the other volumes as they are, give --as-is"))
        }
        entry => Ok(entry),
    };
    let (mut entries, mut silent) = (Vec::new(), Vec::new());
    for (volume, entry) in volumes.iter().zip(region.each(&volumes, read)?) {
        match entry {
            Ok(entry) => entries.extend(entry),
            Err(_) => silent.push(volume),
        }
    }
    let promotion =
        begin(&root, &entries, Promotion { id, kind: wish, phase: wish.first_phase(), at })?;
    let is_due = promotion.phase != Phase::Done;
    if is_due {
        let (is_as_is, silent) = (
            [wish, promotion.kind].contains(&Kind::AsIs),
            silent.iter().map(|it| it.volume).collect(),
        );
        let mut machine = Machine { region, promotion, root, is_as_is, silent };
        machine.run().inspect_err(|_| machine.withdraw())?;
    }
    ensure!(
        silent.is_empty(),
        "the other volumes are writable, but these do not answer: {}. Once they do, run this command again",
        list(silent.iter().map(|it| &it.path))
    );
    Ok(is_due)
}

/// The promotion that has begun, if one has.
pub fn found(root: &Entry, volumes: &[Entry]) -> Option<Promotion> {
    root.notes.promotion.or_else(|| implied(root, volumes))
}

/// Version 5 stores no promotion. But one that has opened no volume can begin again, and an open volume shows the kind.
fn implied(root: &Entry, volumes: &[Entry]) -> Option<Promotion> {
    let opened = || volumes.iter().filter(|it| it.has_been_opened());
    let phase = match (root.is_on, &root.private.access) {
        _ if opened().next().is_none() => return None,
        (true, None) => return None,
        (true, Some(_)) => Phase::Opening,
        (false, Some(_)) => Phase::Restoring,
        (false, None) => Phase::Done,
    };
    let is_real = |it: &Entry| it.notes.succeeds_backups_until.is_some();
    let kind = match root.private.owes_moved_files_at {
        _ if is_real(root) || (root.is_on && opened().all(is_real)) => Kind::Real,
        Some(_) => Kind::Drill,
        None => Kind::AsIs,
    };
    let (id, at) = root.notes.order.map_or((0, None), |it| (it.id, it.at));
    Some(Promotion { id, kind, phase, at })
}

/// The state from which a command goes on.
fn begin(root: &Entry, volumes: &[Entry], wish: Promotion) -> Result<Promotion> {
    const UNFOLLOWED: &str = "finish `emberfs standby follow` first, or give --as-is";
    let is_any_closed = volumes.iter().any(|it| it.is_on && !it.notes.is_doomed);
    let Some(begun) = found(root, volumes).filter(|it| it.phase >= Phase::Opening) else {
        ensure!(is_any_closed, "this cluster is no standby; see `emberfs standby follow`");
        ensure!(wish.kind == Kind::AsIs || root.private.access.is_some(), UNFOLLOWED);
        return Ok(wish);
    };
    match (wish.kind, begun.kind) {
        (Kind::AsIs, _) if is_any_closed => Ok(Promotion { phase: Phase::Opening, ..begun }),
        _ if is_any_closed && begun.phase == Phase::Done => bail!(UNFOLLOWED),
        (Kind::Real, Kind::Drill | Kind::AsIs) => bail!(
            "a promotion without the repository has made volumes writable, so they lack its later backups. After a \
             drill, run `emberfs standby follow --discard`, and then this command. To keep the files as they are, run \
             `promote --as-is`, and then `emberfs backup run --recursive --take-over` on the mount"
        ),
        (Kind::Drill, Kind::Real) => {
            bail!(
                "this is no drill: the cluster has taken the repository over. Run the command without --drill"
            )
        }
        _ => Ok(begun),
    }
}

struct Machine<'a, R> {
    region: &'a R,
    promotion: Promotion,
    /// As this command last wrote it.
    root: Entry,
    /// Whether it does without the repository.
    is_as_is: bool,
    /// The volumes that do not answer, and stay as they are.
    silent: BTreeSet<VolumeId>,
}

impl<R: Region> Machine<'_, R> {
    fn run(&mut self) -> Result<()> {
        let (region, Promotion { id, kind, phase, at }) = (self.region, self.promotion);
        let mut owed = self
            .root
            .private
            .owes_moved_files_at
            .filter(|_| phase >= Phase::Opening && kind != Kind::AsIs);
        if phase < Phase::Opening {
            region.check_repository()?;
        }
        loop {
            self.record(owed)?;
            self.promotion.phase = match self.promotion.phase {
                Phase::Trying => {
                    self.catch_up(!id).context("the repository has not been taken over")?;
                    Phase::TakingOver
                }
                Phase::TakingOver => {
                    region.take_over()?;
                    Phase::Applying
                }
                Phase::Applying => {
                    self.catch_up(id)?;
                    // The cluster's own backups may begin as soon as it is writable.
                    owed = region.last_backup(at, kind == Kind::Real)?;
                    Phase::Opening
                }
                Phase::Opening => {
                    self.open()?;
                    Phase::Restoring
                }
                Phase::Restoring => {
                    let owed = owed.take().filter(|_| !self.is_as_is);
                    region.complete(self.promotion, &self.volumes(&BTreeSet::new())?, owed)?;
                    Phase::Done
                }
                Phase::Done => return Ok(()),
            };
        }
    }

    /// Fails if another `promote` or a `follow` has come since the last record.
    fn expect_current(&self, Entry { notes, private, .. }: &Entry) -> Result<()> {
        let is_ours = notes.id == self.root.notes.id && notes.promotion == Some(self.promotion);
        let is_unchanged = (notes.id, notes.promotion)
            == (self.root.notes.id, self.root.notes.promotion)
            && (private.access == self.root.private.access
                || (private.access.is_none() && self.promotion.phase == Phase::Done));
        ensure!(is_ours || is_unchanged, DISTURBED);
        Ok(())
    }

    fn record(&mut self, owed: Option<Time>) -> Result<()> {
        self.root = self.region.update(VolumeId::ROOT, |root| {
            self.expect_current(root)?;
            (root.notes.promotion, root.private.owes_moved_files_at) = (Some(self.promotion), owed);
            root.private.access.take_if(|_| self.promotion.phase == Phase::Done);
            Ok(())
        })?;
        Ok(())
    }

    fn volumes(&self, except: &BTreeSet<VolumeId>) -> Result<Vec<Placement>> {
        let mut volumes = self.region.volumes()?;
        volumes.retain(|it| !except.contains(&it.volume) && !self.silent.contains(&it.volume));
        Ok(volumes)
    }

    fn catch_up(&self, id: u64) -> Result<()> {
        self.apply(id, &self.region.saved_volumes(self.promotion.at)?)
    }

    /// Returns once every follower has carried out this order, those of new volumes too. Each `saved` one then has a backup.
    fn apply(&self, id: u64, saved: &BTreeSet<String>) -> Result<()> {
        let (region, order) = (self.region, Order { id, at: self.promotion.at, is_done: false });
        let give = |Entry { is_on, notes, .. }: &mut Entry| {
            if *is_on && notes.order.is_none_or(|it| it.id != id) {
                (notes.order, notes.failures) = (Some(order), 0);
            }
            Ok(())
        };
        let mut done = BTreeSet::new();
        while let volumes @ [_, ..] = &self.volumes(&done)?[..] {
            region.update(VolumeId::ROOT, |root| self.expect_current(root))?;
            let entries =
                region.each(volumes, |it| unless_removed(region.update(it.volume, give)))?;
            // A follower may be about to make a new volume part of the standby.
            let is_any_at_work = entries.iter().flatten().any(|it| it.is_on);
            let paths: BTreeSet<_> = volumes.iter().map(|it| Path::new(&it.path)).collect();
            let mut waiting = Vec::new();
            for (volume @ Placement { path, .. }, entry) in volumes.iter().zip(&entries) {
                let Some(entry @ Entry { is_on, notes, private, .. }) = entry else { continue };
                // The follower of a volume around it may be about to remove it.
                let stays = !Path::new(path).ancestors().skip(1).any(|it| paths.contains(it));
                let failure = if entry.has_been_opened() {
                    done.insert(volume.volume);
                    None
                } else if !is_any_at_work || (*is_on && notes.order.is_some_and(|it| it.is_done)) {
                    let lacks_backup = saved.contains(path) && notes.backup().is_none();
                    done.extend((!lacks_backup).then_some(volume.volume));
                    (lacks_backup && stays)
                        .then_some("it has been given no backup, although it has one")
                } else {
                    (stays && *is_on && notes.failures >= FAILURES_MAX)
                        .then(|| private.error.as_deref().unwrap_or_default())
                };
                if let Some(why) = failure {
                    return Err(anyhow!(
                        "{path} cannot be brought up to date, so the promotion is NOT complete: {why}. Run the \
                         command again, perhaps with --at and an earlier time, or with --as-is"
                    ));
                }
                waiting.extend((!done.contains(&volume.volume)).then_some(volume));
            }
            if !waiting.is_empty() {
                region.wait_for(&waiting);
            }
        }
        Ok(())
    }

    /// Makes every volume writable.
    fn open(&self) -> Result<()> {
        let (region, Promotion { id, kind, .. }) = (self.region, self.promotion);
        let mut held = BTreeSet::new();
        if !self.is_as_is {
            // This finds nothing to do, unless another command has disturbed an earlier attempt.
            self.apply(id, &BTreeSet::new())?;
            held = region.held(&region.volumes()?);
        }
        let until = (kind == Kind::Real).then(|| region.now() + CLOCK_ERROR_MAX);
        let open = |Entry { is_on, notes, .. }: &mut Entry| {
            if *is_on && !notes.is_doomed {
                ensure!(
                    self.is_as_is || notes.order.is_some_and(|it| it.is_done && it.id == id),
                    DISTURBED
                );
                *is_on = false;
            }
            notes.succeeds_backups_until = until;
            Ok(())
        };
        let mark_and_open = |volume: &Placement| {
            let entry = region.update(volume.volume, |_| Ok(()))?;
            if !entry.has_been_opened() && !entry.notes.is_doomed {
                region.mark(volume.volume, held.contains(&volume.volume))?;
                region.update(volume.volume, open)?;
                region.note_opened(volume.volume);
            }
            Ok(())
        };
        // With --as-is, a follower may have been making a volume.
        let mut opened = BTreeSet::new();
        while let left @ [_, ..] = &self.volumes(&opened)?[..] {
            let (root, inner): (Vec<_>, Vec<_>) =
                left.iter().cloned().partition(|it| it.volume == VolumeId::ROOT);
            for volumes in [inner, root] {
                region.update(VolumeId::ROOT, |root| self.expect_current(root))?;
                region.each(&volumes, |it| unless_removed(mark_and_open(it)))?;
            }
            opened.extend(left.iter().map(|it| it.volume));
        }
        Ok(())
    }

    /// After a failure, lets the volumes follow again, unless one may be open.
    fn withdraw(&self) {
        let Promotion { id, phase, .. } = self.promotion;
        let withdraw = |Entry { notes, .. }: &mut Entry| {
            notes.order.take_if(|it| [id, !id].contains(&it.id));
            notes.promotion.take_if(|it| it.id == id);
            Ok(())
        };
        if phase < Phase::Opening {
            let volumes = self.region.volumes().unwrap_or_default();
            _ = self.region.each(&volumes, |it| Ok(self.region.update(it.volume, withdraw)));
        }
    }
}

fn unless_removed<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.is::<Removed>() => Ok(None),
        outcome => outcome.map(Some),
    }
}
