//! Runs every command, crashes it after each of its steps, and lets every command follow.

use std::sync::{Mutex, MutexGuard};

use emberfs_backup::{Access, Secret};
use emberfs_types::Version;
use serde_json::json;

use super::*;
use crate::standby::follow::{Closing, forget_promotion};

const PATHS: [&str; 3] = ["/", "/1", "/2"];
const HELD: VolumeId = VolumeId(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Command {
    Promote(Kind),
    Discard,
}

const COMMANDS: [Command; 4] = [
    Command::Promote(Kind::Real),
    Command::Promote(Kind::Drill),
    Command::Promote(Kind::AsIs),
    Command::Discard,
];

#[derive(Clone, Default)]
struct Volume {
    entry: Entry,
    /// The number of the backup that it was last given.
    backup: u32,
    /// Whether it has been written to since, without the repository.
    has_diverged: bool,
    /// Whether its mark is a hold's.
    mark: Option<bool>,
    is_silent: bool,
}

#[derive(Clone)]
struct World {
    version: Version,
    volumes: [Volume; 3],
    access: Access,
    /// The number of the first cluster's last backup.
    newest: u32,
    is_taken_over: bool,
    has_moved_files: bool,
    /// The volume whose follower fails, and the one whose follower finds no backup.
    failing: Option<usize>,
    blind: Option<usize>,
    command: Command,
    steps_left: usize,
    ids: u64,
}

struct Model(Mutex<World>);

impl Model {
    fn step(&self) -> Result<MutexGuard<'_, World>> {
        let mut world = self.0.lock().unwrap();
        world.steps_left = world.steps_left.checked_sub(1).context("crash")?;
        Ok(world)
    }

    fn follow(&self, id: u64) -> Result<()> {
        self.update(VolumeId::ROOT, |root| {
            forget_promotion(root);
            Ok(())
        })?;
        let closing = Closing { id, repo: "", repo_id: "", discards: true, keeps_set_aside: true };
        for volume in self.volumes()? {
            self.update(volume.volume, |entry| {
                closing.apply(entry);
                Ok(())
            })?;
        }
        let mut world = self.step()?;
        world.volumes[0].entry.private.access = Some(world.access.clone());
        Ok(())
    }
}

impl Region for Model {
    fn volumes(&self) -> Result<Vec<Placement>> {
        let placement = |(volume, path): (u32, &str)| Placement {
            volume: VolumeId(volume),
            path: path.into(),
            ..Placement::default()
        };
        Ok((0..).zip(PATHS).map(placement).collect())
    }

    fn update(&self, volume: VolumeId, change: impl Fn(&mut Entry) -> Result<()>) -> Result<Entry> {
        let at = volume.0 as usize;
        let (Volume { entry: old, mark, is_silent, .. }, version) = {
            let world = self.0.lock().unwrap();
            (world.volumes[at].clone(), world.version)
        };
        ensure!(!is_silent, "silent");
        let mut new = old.clone();
        change(&mut new)?;
        if version < Version::V6 {
            new.notes = new.notes.at_version_5();
        }
        if new != old {
            let mut world = self.step()?;
            if old.is_on && !new.is_on {
                assert!(mark.is_some(), "a volume opens without its mark");
                let is_real = new.notes.succeeds_backups_until.is_some();
                assert!(!is_real || world.is_taken_over);
                if world.command == Command::Promote(Kind::Real) {
                    assert_eq!(mark, Some(volume == HELD));
                }
                world.volumes[at].has_diverged |= !is_real;
            }
            world.volumes[at].entry = new.clone();
        }
        Ok(new)
    }

    fn each<T: Send>(
        &self,
        volumes: &[Placement],
        work: impl Fn(&Placement) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        volumes.iter().map(work).collect()
    }

    /// The followers run, and then the first cluster takes a backup.
    fn wait_for(&self, _: &[&Placement]) {
        let world = &mut *self.0.lock().unwrap();
        assert!(
            world.volumes[0].entry.private.access.is_some(),
            "it waits for followers that have no key"
        );
        for (at, volume) in world.volumes.iter_mut().enumerate() {
            let Entry { is_on: true, notes, .. } = &mut volume.entry else { continue };
            let Some(order) = notes.order.as_mut().filter(|it| !it.is_done) else { continue };
            if world.failing == Some(at) {
                notes.failures += 1;
                continue;
            }
            order.is_done = true;
            if world.blind != Some(at) {
                let backup = json!({ "unix_millis": world.newest, "random": 0 });
                let edition = json!({ "backup": backup, "erasures": 0, "displaces": false });
                notes.applied.whole = serde_json::from_value(edition).unwrap();
                (volume.backup, volume.has_diverged) = (world.newest, false);
            }
        }
        world.newest += u32::from(!world.is_taken_over);
    }

    fn now(&self) -> Time {
        Time::UNIX_EPOCH
    }

    fn check_repository(&self) -> Result<()> {
        Ok(())
    }

    fn saved_volumes(&self, _: Option<Time>) -> Result<BTreeSet<String>> {
        Ok(PATHS.map(String::from).into())
    }

    fn take_over(&self) -> Result<()> {
        let mut world = self.step()?;
        assert_eq!(world.command, Command::Promote(Kind::Real));
        world.is_taken_over = true;
        Ok(())
    }

    fn last_backup(&self, _: Option<Time>, arrives: bool) -> Result<Option<Time>> {
        let world = self.step()?;
        assert!(!arrives || world.is_taken_over);
        Ok(Some(Time::UNIX_EPOCH))
    }

    fn held(&self, _: &[Placement]) -> BTreeSet<VolumeId> {
        [HELD].into()
    }

    fn mark(&self, volume: VolumeId, is_held: bool) -> Result<()> {
        let mark = &mut self.step()?.volumes[volume.0 as usize].mark;
        *mark = (*mark).max(Some(is_held));
        Ok(())
    }

    fn note_opened(&self, _: VolumeId) {}

    fn complete(&self, _: Promotion, _: &[Placement], owed: Option<Time>) -> Result<()> {
        self.step()?.has_moved_files |= owed.is_some();
        Ok(())
    }
}

impl World {
    fn following(version: Version) -> Self {
        let world = Self {
            version,
            volumes: Default::default(),
            access: Access { url: String::new(), secret: Secret::generate(), variables: [].into() },
            newest: 1,
            is_taken_over: false,
            has_moved_files: false,
            failing: None,
            blind: None,
            command: Command::Discard,
            steps_left: 0,
            ids: 0,
        };
        world.after(Command::Discard, usize::MAX).0
    }

    fn after(&self, command: Command, steps_left: usize) -> (Self, Result<()>) {
        let (ids, newest) = (self.ids + 1, self.newest + u32::from(!self.is_taken_over));
        let model = Model(Self { newest, command, steps_left, ids, ..self.clone() }.into());
        let outcome = match command {
            Command::Promote(kind) => run(&model, ids, kind, None).map(drop),
            Command::Discard if self.is_taken_over && self.is_any_open() => {
                Err(anyhow!("it is the owner"))
            }
            Command::Discard => model.follow(ids),
        };
        (model.0.into_inner().unwrap(), outcome)
    }

    fn is_any_open(&self) -> bool {
        self.volumes.iter().any(|it| !it.entry.is_on)
    }

    /// Checks each history of so many more commands, which may each crash. Returns how many there are.
    fn explore(&self, depth: usize, history: &mut Vec<(Command, usize)>) -> usize {
        let mut count = 0;
        for command in COMMANDS {
            for steps in if depth == 1 { usize::MAX..=usize::MAX } else { 0..=usize::MAX } {
                history.push((command, steps));
                let (next, outcome) = self.after(command, steps);
                let has_crashed =
                    outcome.as_ref().is_err_and(|it| format!("{it:#}").contains("crash"));
                if has_crashed {
                    let (resumed, outcome) = next.after(command, usize::MAX);
                    assert!(outcome.is_ok(), "{history:?} cannot be resumed: {outcome:?}");
                    resumed.check_success(history);
                } else if outcome.is_ok() {
                    next.check_success(history);
                } else {
                    assert!(command != Command::Promote(Kind::AsIs), "{history:?}: {outcome:?}");
                    let is_same = |(old, new): (&Volume, &Volume)| old.entry == new.entry;
                    assert!(self.volumes.iter().zip(&next.volumes).all(is_same), "{history:?}");
                    assert_eq!(self.is_taken_over, next.is_taken_over, "{history:?}");
                }
                count += if depth == 1 { 1 } else { next.explore(depth - 1, history) };
                history.pop();
                if !has_crashed {
                    break;
                }
            }
        }
        count
    }

    fn check_success(&self, history: &[(Command, usize)]) {
        let is_promoted = self.command != Command::Discard;
        assert!(self.volumes.iter().all(|it| it.entry.is_on != is_promoted), "{history:?}");
        assert_eq!(self.volumes[0].entry.private.access.is_none(), is_promoted, "{history:?}");
        if self.command == Command::Promote(Kind::Real) {
            let has_all_mail = |it: &Volume| it.backup == self.newest && !it.has_diverged;
            assert!(self.is_taken_over && self.volumes.iter().all(has_all_mail), "{history:?}");
            let has_done_without = history.iter().any(|it| it.0 == Command::Promote(Kind::AsIs));
            assert!(self.has_moved_files || has_done_without, "{history:?}");
        }
    }
}

#[test]
fn a_real_promotion_has_all_the_mail_whatever_has_crashed_before_it() {
    for version in [Version::V5, Version::V6] {
        assert!(World::following(version).explore(3, &mut Vec::new()) > 1000);
    }
}

#[test]
fn a_promotion_that_release_0_6_has_left_keeps_its_kind() {
    for kind in [Kind::Real, Kind::Drill, Kind::AsIs] {
        for steps in 0..30 {
            let begun = World::following(Version::V5).after(Command::Promote(kind), steps).0;
            World { version: Version::V6, ..begun }
                .explore(2, &mut vec![(Command::Promote(kind), steps)]);
        }
    }
}

#[test]
fn a_volume_that_cannot_get_its_backup_fails_the_promotion_before_the_takeover() {
    for (at, path) in PATHS.iter().enumerate() {
        for (failing, blind) in [(Some(at), None), (None, Some(at))] {
            let world = World { failing, blind, ..World::following(Version::V6) };
            let (after, outcome) = world.after(Command::Promote(Kind::Real), usize::MAX);
            assert!(format!("{:#}", outcome.unwrap_err()).contains(&format!("{path} cannot")));
            assert!(!after.is_taken_over && !after.is_any_open());
            assert!(after.volumes.iter().all(|it| it.entry.notes.order.is_none()));
        }
    }
}

#[test]
fn a_volume_without_a_primary_keeps_only_itself_closed() {
    let mut world = World::following(Version::V6);
    world.volumes[1].is_silent = true;
    assert!(!world.after(Command::Promote(Kind::Real), usize::MAX).0.is_taken_over);
    let (mut world, outcome) = world.after(Command::Promote(Kind::AsIs), usize::MAX);
    assert!(outcome.unwrap_err().to_string().contains("do not answer: /1"));
    assert_eq!(world.volumes.each_ref().map(|it| it.entry.is_on), [false, true, false]);
    world.volumes[1].is_silent = false;
    world.after(Command::Promote(Kind::AsIs), usize::MAX).0.check_success(&[]);
}
