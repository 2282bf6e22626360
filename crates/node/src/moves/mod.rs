//! Tells the mail tier where its mailboxes are: as a stream, and by running a command.
//!
//! Both read entries that are kept apart from the engine's, so nobody who listens can delay the
//! core: those of the node's own volumes, and of all once a stream has been asked for.
//! They are told *states*, not changes: whoever falls behind skips to the newest,
//! so no queue grows. What they hear is advice, since any node serves any path.

mod command;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::Duration;
use std::{fs, thread};

use emberfs_map::Curiosity;
use emberfs_types::{Epoch, MapEvent, NodeId, Placement, VolumeId};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::{Deserialize, Serialize};

use crate::{Config, Error, visitors};

/// In the runtime directory. Whoever connects gets a line of JSON for each volume, and then one for
/// each move.
pub const SOCKET: &str = "events.sock";
/// How soon a follower that has gone is noticed, if nothing moves.
const HANGUP_CHECK: Duration = Duration::from_secs(1);

/// A placement as people and scripts see it. They rely on the names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Whereabouts {
    /// The volume.
    pub volume: VolumeId,
    /// Where it appears in the namespace.
    pub path: String,
    /// The node that leads it, or is about to.
    pub primary: NodeId,
    /// The other nodes with a copy.
    pub replicas: Vec<NodeId>,
    /// The primary's epoch.
    pub epoch: Epoch,
}

impl From<&Placement> for Whereabouts {
    fn from(placement: &Placement) -> Self {
        let &Placement { volume, primary, epoch, .. } = placement;
        let replicas = placement.copies.iter().copied().filter(|&node| node != primary).collect();
        Self { volume, path: placement.path.clone(), primary, replicas, epoch }
    }
}

/// The core's end, which never waits. It holds no more than the map has just sent.
pub(crate) struct Herald(mpsc::Sender<Placement>);

impl Herald {
    /// Only the watch is passed on, since it alone gives one volume's changes in order.
    pub fn note(&self, event: &MapEvent) {
        if let MapEvent::Seen(placement) = event {
            _ = self.0.send(placement.clone());
        }
    }
}

/// The end of those who ask.
#[derive(Clone)]
pub(crate) struct Moves(Arc<(Mutex<Known>, Condvar)>, Curiosity);

#[derive(Default)]
struct Known {
    /// Counts changes.
    version: u64,
    /// Each with the version in which it last changed.
    volumes: BTreeMap<VolumeId, (u64, Placement)>,
}

impl Moves {
    /// Starts the threads, which last as long as the daemon.
    pub fn start(config: &Config, curiosity: Curiosity) -> Result<(Self, Herald), Error> {
        let moves = Self(Arc::default(), curiosity);
        let (herald, news) = mpsc::channel();
        let (keeper, node) = (moves.clone(), config.node);
        let keep = move || news.into_iter().for_each(|placement| keeper.record(placement, node));
        thread::Builder::new().name("moves".into()).spawn(keep)?;

        let path = config.runtime_dir().join(SOCKET);
        _ = fs::remove_file(&path);
        let listener = UnixListener::bind(&path).map_err(Error::file(&path))?;
        fs::set_permissions(&path, PermissionsExt::from_mode(0o666)).map_err(Error::file(&path))?;
        let source = moves.clone();
        visitors::receive("events", move || listener.accept(), move |to| source.stream(to))?;

        command::start(config, moves.clone())?;
        Ok((moves, Herald(herald)))
    }

    /// Writes a line for each volume, and then for each move, until the reader has gone.
    pub fn stream(&self, mut reader: impl Write + AsFd) -> io::Result<()> {
        self.1.arouse();
        let mut version = 0;
        while poll(&mut [PollFd::new(&reader, PollFlags::RDHUP)], Some(&Timespec::default()))? == 0
        {
            let mut lines = Vec::new();
            for placement in self.changed_since(&mut version) {
                serde_json::to_writer(&mut lines, &Whereabouts::from(&placement))?;
                lines.push(b'\n');
            }
            reader.write_all(&lines)?;
        }
        Ok(())
    }

    fn record(&self, placement: Placement, node: NodeId) {
        let mut known = self.known();
        let old = known.volumes.get(&placement.volume).map(|(_, old)| old);
        let is_news = match old {
            Some(old) => old.epoch <= placement.epoch && *old != placement,
            None => placement.copies.contains(&node) || self.1.is_aroused(),
        };
        if is_news {
            known.version += 1;
            let version = known.version;
            known.volumes.insert(placement.volume, (version, placement));
            self.0.1.notify_all();
        }
    }

    /// Waits a little for changes after `version`, and brings that up to date.
    fn changed_since(&self, version: &mut u64) -> Vec<Placement> {
        let is_same = |known: &mut Known| known.version == *version;
        let waited = self.0.1.wait_timeout_while(self.known(), HANGUP_CHECK, is_same);
        let (known, _) = waited.expect("a panic ends the daemon");
        let since = std::mem::replace(version, known.version);
        let changed = known.volumes.values().filter(|(changed, _)| *changed > since);
        changed.map(|(_, placement)| placement.clone()).collect()
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.0.lock().expect("a panic ends the daemon")
    }
}
