//! Lets a node notice that the map, or its own journal, has gone back.
//!
//! A restored etcd can look exactly like one that has only restarted, so the evidence must lie outside
//! it. Each node writes to a key of its own, and then stores that write's revision on its disk: its
//! *watermark*. A map in which the key is older has lost a confirmed write. No restart or election of
//! etcd can cause that, and nothing that others write or probe afterwards can hide it.
//!
//! The same holds the other way round. The key's value says how far the node's journals had been flushed, and
//! [`JournalAge`] judges by that whether the node has gone back (R17). Each raise is a compare-and-swap on what it has judged.
//!
//! A node raises its watermark after each listing, every [`RAISE_EVERY`], more often while its journal
//! grows, and as it stops. A watermark that is old or lost only proves less.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use emberfs_replication::JournalAge;
use emberfs_types::{JournalPosition, NodeId, Version};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::format::{self, Era};
use crate::restore::{read, write};
use crate::{Error, Map, SealKeys, checked_json};

/// That is four writes a second from 1,200 nodes.
const RAISE_EVERY: Duration = Duration::from_mins(5);
/// How often a node looks whether its journal has grown, at most.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// All nodes together write no more often, since etcd keeps each write until it is compacted.
const CLUSTER_GAP: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(30);

/// A write that the map has confirmed to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub(crate) node: NodeId,
    pub(crate) era: Era,
    pub(crate) revision: i64,
}

/// What the watermark needs of the node's journal.
pub struct JournalCheck {
    /// Its judge.
    pub age: Arc<JournalAge>,
    /// Gives the present position and the cluster version, unless the position may not be stored. It is called
    /// only once the journal has passed.
    pub position: Box<dyn FnMut() -> Option<(JournalPosition, Version)> + Send + Sync>,
}

/// The value of a watermark's key.
#[derive(Serialize, Deserialize)]
struct Positions {
    /// The latest journal comes first.
    journals: Vec<JournalPosition>,
}

pub(crate) fn encode_positions(journals: &[JournalPosition], keys: Option<&SealKeys>) -> Vec<u8> {
    if journals.is_empty() {
        return Vec::new();
    }
    let positions = Positions { journals: journals.into() };
    format::seal(serde_json::to_vec(&positions).expect("positions are plain data"), keys)
}

/// A forged value is ignored, or access to etcd would be enough to take every copy's mark (R21).
pub(crate) fn decode_positions(
    value: &[u8],
    keys: Option<&SealKeys>,
) -> Option<Vec<JournalPosition>> {
    format::is_genuine(value, keys).ok()?.then_some(())?;
    serde_json::from_slice::<Positions>(value).ok().map(|it| it.journals)
}

/// A request to raise the watermark: how many nodes the cluster has, and a sender to drop afterwards.
type Request = (usize, mpsc::Sender<()>);

/// The thread that raises a node's watermark. It ends after this is dropped.
pub(crate) struct WatermarkWriter {
    requests: mpsc::Sender<Request>,
}

impl WatermarkWriter {
    /// Has the map check the watermark in `file`. Nothing is written before the first [`Self::raise`].
    pub fn start(
        map: Arc<dyn Map>,
        node: NodeId,
        file: PathBuf,
        journal: Option<JournalCheck>,
    ) -> io::Result<Self> {
        // A false watermark would look like a restore, so one without a checksum is not believed.
        let is_checked = fs::read(&file).is_ok_and(|it| checked_json::has_checksum(&it));
        match read(&file) {
            Ok(Some(watermark)) if is_checked => map.expect_watermark(watermark),
            Ok(_) => {}
            Err(error) => warn!("cannot read {}: {error}", file.display()),
        }
        let (requests, inbox) = mpsc::channel();
        let serve = move || Raiser { map, node, file, journal }.run(&inbox);
        thread::Builder::new().name("map-watermark".into()).spawn(serve)?;
        Ok(Self { requests })
    }

    /// Raises the watermark soon, in a cluster of so many nodes. The receiver is disconnected once that has been tried.
    pub fn raise(&self, nodes: usize) -> mpsc::Receiver<()> {
        let (request, done) = mpsc::channel();
        _ = self.requests.send((nodes, request));
        done
    }
}

struct Raiser {
    map: Arc<dyn Map>,
    node: NodeId,
    file: PathBuf,
    journal: Option<JournalCheck>,
}

impl Raiser {
    fn run(mut self, inbox: &mpsc::Receiver<Request>) {
        let (mut request, mut look_every) = (inbox.recv().map_err(Into::into), LOOK_EVERY);
        let (mut stored, mut due) = (None, Instant::now());
        while !matches!(request, Err(RecvTimeoutError::Disconnected)) {
            if let Ok((nodes, _)) = request {
                look_every = (CLUSTER_GAP * nodes as u32).clamp(LOOK_EVERY, RAISE_EVERY);
                due = Instant::now();
            }
            let present = self.journal.as_mut().and_then(|it| (it.position)());
            if present != stored || Instant::now() >= due {
                // The service reports a map that is down, and the daemon a journal that is behind.
                let is_raised = self.raise(present).is_ok();
                stored = present.filter(|_| is_raised);
                due = Instant::now() + if is_raised { RAISE_EVERY } else { RETRY_AFTER };
            }
            drop(request);
            request = inbox.recv_timeout(look_every.min(due - Instant::now()));
        }
    }

    /// Without a position, it passes on what it finds.
    fn raise(&self, present: Option<(JournalPosition, Version)>) -> Result<(), Error> {
        let raise = |stored| match self.journal.as_ref().zip(present) {
            Some((it, (position, version))) => Ok(it.age.raise(position, version, &stored)?),
            None => Ok(stored),
        };
        let raised = self.map.raise_watermark(self.node, &raise)?;
        if let Some(Err(error)) = raised.map(|watermark| write(&self.file, &watermark)) {
            warn!("cannot write {}: {error}", self.file.display());
        }
        Ok(())
    }
}

#[test]
fn positions_are_believed_only_with_their_seal() {
    let [own, other] = [7, 8].map(|it| SealKeys::from(crate::SealKey(it)));
    let (journals, key) = ([JournalPosition { journal: 1, address: u64::MAX }], Some(&own));
    let read = |writer| decode_positions(&encode_positions(&journals, writer), key);
    assert_eq!([key, None, Some(&other)].map(read), [Some(journals.into()), None, None]);
    assert_eq!([key, None].map(|it| decode_positions(b"", it)), [None, None]);
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("watermark")
        .json::<Watermark>("file")
        .json::<Positions>("positions")
        .check();
}
