//! Access to a running cluster for an operator's command, through one node and the map that it
//! uses.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use emberfs_admin::{self as admin, Config, Request, Response, mounts};
use emberfs_map::Map;
use emberfs_map::Swap;
use emberfs_placement::Fleet;
use emberfs_types::{
    AdminOp, Answer, FileId, InodeId, Junction, JunctionStage, Member, NodeId, Placement, Reply,
    TrashOp, VolumeId,
};

use crate::presence::absent;
use crate::status;
use crate::survey::Survey;

const RETRY_AFTER: Duration = Duration::from_millis(500);
const MAP_TIMEOUT: Duration = Duration::from_secs(15);

pub struct Cluster {
    pub config: Config,
    pub map: Arc<dyn Map>,
}

/// The nodes that cannot take a copy.
#[derive(Default)]
pub struct Unusable {
    /// Those that are down, revoked or without their disks.
    pub down: BTreeSet<NodeId>,
    pub full: BTreeSet<NodeId>,
}

impl Cluster {
    /// The cluster whose mount holds `path`, for a command that changes it. The node logs the command.
    pub fn behind(path: &Path) -> Result<Self> {
        let cluster = Self::for_reading(path)?;
        admin::ask(path, &Request::Audit)?;
        Ok(cluster)
    }

    /// The cluster whose mount holds `path`, for a command that changes nothing.
    pub fn for_reading(path: &Path) -> Result<Self> {
        Self::configured_in(&status::config_file(path)?)
    }

    /// The cluster of the node that this file configures. The node need not be running.
    pub fn configured_in(file: &Path) -> Result<Self> {
        let owner = std::fs::metadata(file).map_or(0, |file| file.uid());
        anyhow::ensure!(
            [0, owner].contains(&rustix::process::geteuid().as_raw()),
            "only root or the node's own user may use the map: try sudo"
        );
        let config = Config::load(file)?;
        Ok(Self { map: config.open_map()?, config })
    }

    pub fn members(&self) -> Result<Vec<Member>> {
        with_retries(|| self.map.members())
    }

    /// Those of `members` that cannot take a copy.
    pub fn unusable(&self, mut members: Vec<Member>) -> Result<Unusable> {
        let mut down = absent(&members);
        members.retain(|member| !down.contains(&member.node));
        let survey = Survey::take(&self.config, &members)?;
        down.extend(survey.answers().filter(|it| it.1.lacks_disk).map(|it| it.0));
        down.extend(survey.refused());
        Ok(Unusable { down, full: survey.full_disks() })
    }

    /// Fails if the map is full, so that a command begins nothing that it could not finish.
    pub fn expect_writable(&self) -> Result<()> {
        match with_retries(|| self.map.alarm())? {
            Some(alarm) => bail!("the map refuses writes ({}): see `emberfs doctor`", alarm.trim()),
            None => Ok(()),
        }
    }

    pub fn fleet(&self) -> Result<Fleet> {
        Ok(Fleet::new(&self.members()?))
    }

    pub fn volumes(&self) -> Result<Vec<Placement>> {
        Ok(with_retries(|| self.map.list())?
            .into_iter()
            .filter(|found| !found.is_removed())
            .collect())
    }

    /// As [`Self::volumes`], with the paths at which the nodes show them.
    pub fn shown_volumes(&self) -> Result<Vec<Placement>> {
        let mut volumes = self.volumes()?;
        emberfs_admin::resolve_paths(&mut volumes);
        Ok(volumes)
    }

    pub fn placement(&self, volume: VolumeId) -> Result<Placement> {
        with_retries(|| self.map.read(volume))?
            .with_context(|| format!("the map has no volume {volume}"))
    }

    /// Changes a volume's entry by compare-and-swap, starting from `old`. `change` is applied again
    /// whenever another writer has won, and returns `None` if there is nothing left to do.
    pub fn update(
        &self,
        mut old: Placement,
        change: impl Fn(&Placement) -> Option<Placement>,
    ) -> Result<()> {
        while let Some(new) = change(&old) {
            match with_retries(|| self.map.swap(&old, &new))? {
                Swap::Won => break,
                Swap::Lost(found) => old = found,
            }
        }
        Ok(())
    }

    /// Has the volume's primary carry out an administrative operation on `dir`.
    pub fn administer(&self, dir: FileId, step: AdminOp) -> Result<Answer> {
        match admin::ask_at(&self.config.runtime_dir(), &Request::VolumeAdmin(dir, step))? {
            Response::VolumeAdmin(answer) => Ok(answer),
            other => Err(other.unexpected().into()),
        }
    }

    /// Makes many calls about a volume's trash, each in a directory. They may be carried out in any order.
    pub fn administer_trash(
        &self,
        volume: VolumeId,
        calls: &[(InodeId, TrashOp)],
    ) -> Result<Vec<Answer>> {
        let mut all = Vec::new();
        for calls in calls.chunks(admin::TRASH_CALLS_MAX) {
            match admin::ask_at(
                &self.config.runtime_dir(),
                &Request::TrashCalls(volume, calls.into()),
            )? {
                Response::TrashCalls(answers) => all.extend(answers),
                other => return Err(other.unexpected().into()),
            }
        }
        Ok(all)
    }

    /// Takes the record that `parent` keeps of a volume inside it to `stage`, and returns it.
    pub fn advance_junction(
        &self,
        parent: VolumeId,
        volume: VolumeId,
        stage: JunctionStage,
    ) -> Result<Option<Box<Junction>>> {
        match self.administer(FileId::root_of(parent), AdminOp::Advance(volume, stage))? {
            Ok(Reply::Junction(junction)) => Ok(junction),
            other => bail!("the volume around it does not answer ({other:?}); try again"),
        }
    }

    /// The record that `parent` keeps of a volume inside it.
    pub fn junction(&self, parent: VolumeId, volume: VolumeId) -> Result<Option<Box<Junction>>> {
        self.advance_junction(parent, volume, JunctionStage::Creating)
    }

    /// A path on this machine as the cluster names it. That goes by the names alone, so it refuses
    /// `..` after a name, which may be a symbolic link.
    pub fn inside(&self, path: &Path) -> Result<String> {
        let mut names = path.components().skip_while(|it| !matches!(it, Component::Normal(_)));
        ensure!(
            names.all(|it| it != Component::ParentDir),
            "{} has `..` after a name; give the path without it",
            path.display()
        );
        let ours = self.config.runtime_dir();
        let found = mounts::containing(path)?.filter(|(mount, _)| mount.runtime_dir == ours);
        let problem = |what| format!("{} is not {what}", path.display());
        let (_, inside) = found.with_context(|| problem("in the same mount as the first path"))?;
        inside.into_os_string().into_string().ok().with_context(|| problem("UTF-8"))
    }

    /// The inverse of [`Self::inside`].
    pub fn path(&self, inside: impl AsRef<Path>) -> PathBuf {
        self.config.mount.components().chain(inside.as_ref().components().skip(1)).collect()
    }
}

/// Stores a node's entry in place of the one that the command has read. Fails if the map has another by now.
pub fn store_member(map: &dyn Map, read: Option<&Member>, changed: Member) -> Result<()> {
    let changed = changed.replacing(read);
    ensure!(
        with_retries(|| map.swap_member(read, &changed))?,
        "node {}'s entry in the map has been changed meanwhile; run this command again",
        changed.node
    );
    Ok(())
}

/// Repeats a call to the map, so that one election in etcd does not end an hour's work.
pub fn with_retries<T>(call: impl Fn() -> Result<T, emberfs_map::Error>) -> Result<T> {
    let start = Instant::now();
    loop {
        match call() {
            Err(emberfs_map::Error::Unreachable(_)) if start.elapsed() < MAP_TIMEOUT => {
                thread::sleep(RETRY_AFTER);
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Gives etcd's answer, or its refusal. Unlike [`with_retries`], this repeats a call only while etcd
/// is slow or has no leader, which says nothing about an address or a certificate.
pub fn until_decided<T>(
    call: impl Fn() -> Result<T, emberfs_map::Error>,
) -> Result<Result<T, emberfs_map::Error>> {
    let is_slow = |why: &str| ["timed out", "leader"].iter().any(|it| why.contains(it));
    with_retries(|| match call() {
        Err(error) if is_slow(&error.to_string()) => Err(error),
        decided => Ok(decided),
    })
}

/// Polls until the answer is `Some`, and gives up after a minute.
pub fn wait_for<T>(what: &str, mut poll: impl FnMut() -> Option<T>) -> Result<T> {
    let deadline = Instant::now() + Duration::from_mins(1);
    loop {
        if let Some(answer) = poll() {
            return Ok(answer);
        }
        ensure!(Instant::now() < deadline, "timed out after a minute, waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn a_change_of_a_node_fails_if_another_has_come_since_its_entry_was_read() {
    let dir = tempfile::tempdir().unwrap();
    let map = emberfs_map::Embedded::open(dir.path()).unwrap();
    let read = Member::new(NodeId(1), "mail1:7400".into());
    store_member(&map, None, read.clone()).unwrap();
    store_member(&map, Some(&read), Member { is_given_up: true, ..read.clone() }).unwrap();
    assert!(store_member(&map, Some(&read), Member { is_cordoned: true, ..read.clone() }).is_err());
    assert!(store_member(&map, None, read).is_err());
    assert!(map.members().unwrap()[0].is_given_up);
}
