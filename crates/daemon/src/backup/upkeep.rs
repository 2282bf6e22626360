//! Checks and prunes the backups of the volumes whose newest backup this node has taken.
//!
//! Both cost in proportion to a volume's size, so each has a thread, and no backup waits for either. All their
//! progress is in the repository, so the node that takes a volume's next backup carries on.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use emberfs_backup::{CheckOptions, Error, Latest, Repository, Turn};
use emberfs_types::Placement;
use tracing::warn;

use super::{Context, Message, Settings, job};

/// For how long the check reads one volume before it records its progress and goes to the next.
const TURN: Duration = Duration::from_secs(10);
/// After a prune, the next waits so many times as long as that took, up to a limit. So large volumes are
/// pruned less often than they are backed up.
const REST_FACTOR: u32 = 3;
const REST_MAX: Duration = Duration::from_mins(1);

/// The volumes that wait for their turn, each at most once.
#[derive(Default)]
pub struct Queue {
    volumes: Mutex<VecDeque<Placement>>,
    filled: Condvar,
}

impl Queue {
    pub fn add(&self, placement: &Placement) {
        let mut volumes = self.volumes.lock().expect("a panic has stopped the node");
        match volumes.iter_mut().find(|it| it.volume == placement.volume) {
            Some(waiting) => waiting.clone_from(placement),
            None => volumes.push_back(placement.clone()),
        }
        self.filled.notify_one();
    }

    fn take(&self) -> Placement {
        let volumes = self.volumes.lock().expect("a panic has stopped the node");
        let volumes = self.filled.wait_while(volumes, |it| it.is_empty());
        volumes.expect("a panic has stopped the node").pop_front().expect("it is not empty")
    }
}

pub fn check(context: &Context, settings: &Settings) {
    job::give_way();
    let (every, bytes_per_second) = (settings.check_every(), u64::from(settings.rate_mb) << 20);
    let options = CheckOptions { every, bytes_per_second, turn: TURN };
    loop {
        let placement @ Placement { volume, path, .. } = &context.to_check.take();
        let _work = emberfs_host::BulkWork::begin();
        let turn = open(context, settings).and_then(|it| it.check(path, options));
        let error = turn.as_ref().err().map(ToString::to_string);
        error.as_ref().inspect(|error| warn!(path, "the backups cannot be checked: {error}"));
        context.state.note_check_error(*volume, error);
        let Ok(Some(Turn { latest: Latest { id, node, checked }, has_read })) = turn else {
            continue;
        };
        for &copy in &placement.copies {
            context.send(copy, Message::Checked(*volume, settings.repo.clone(), id, checked));
        }
        if has_read && node == context.config.node {
            context.to_check.add(placement);
        }
    }
}

pub fn prune(context: &Context, settings: &Settings) {
    job::give_way();
    loop {
        let path = context.to_prune.take().path;
        let (began, work) = (Instant::now(), emberfs_host::BulkWork::begin());
        if let Err(error) =
            open(context, settings).and_then(|it| it.prune_volume(&path, settings.keep))
        {
            warn!(path, "old backups cannot be pruned: {error}");
        }
        drop(work);
        thread::sleep((REST_FACTOR * began.elapsed()).min(REST_MAX));
    }
}

/// Opens the node's own repository, unless it belongs to another cluster.
pub fn open(context: &Context, settings: &Settings) -> Result<Repository, Error> {
    let (repository, cluster) =
        (Repository::open(&settings.access()?)?, context.config.name_in_backups());
    repository.check_name(&cluster, context.config.cluster_id)?;
    repository.check_owner(&cluster).map(|()| repository)
}
