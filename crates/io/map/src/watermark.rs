//! Stores a revision that the map has reached on the node's disk, so that the node can notice a restore.
//!
//! A restored etcd can look exactly like one that has only restarted, so the evidence must lie outside
//! it. Each node writes to a key of its own, and then stores that write's revision on its disk: its
//! *watermark*. A map in which the key is older has lost a confirmed write. No restart or election of
//! etcd can cause that, and nothing that others write or probe afterwards can hide it.
//!
//! A node raises its watermark after each listing, every [`RAISE_EVERY`], and as it stops. A watermark
//! that is old or lost only proves less.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{fs, io, thread};

use emberfs_types::NodeId;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::format::Era;
use crate::restore::{read, write};
use crate::{Map, checked_json};

/// That is four writes a second from 1,200 nodes.
const RAISE_EVERY: Duration = Duration::from_mins(5);
const RETRY_AFTER: Duration = Duration::from_secs(30);

/// A write that the map has confirmed to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub(crate) node: NodeId,
    pub(crate) era: Era,
    pub(crate) revision: i64,
}

/// The thread that raises a node's watermark. It ends after this is dropped.
pub(crate) struct WatermarkWriter {
    requests: mpsc::Sender<mpsc::Sender<()>>,
}

impl WatermarkWriter {
    /// Has the map check the watermark in `file`. Nothing is written before the first [`Self::raise`].
    pub fn start(map: Arc<dyn Map>, node: NodeId, file: PathBuf) -> io::Result<Self> {
        // A false watermark would look like a restore, so one without a checksum is not believed.
        let is_checked = fs::read(&file).is_ok_and(|it| checked_json::has_checksum(&it));
        match read(&file) {
            Ok(Some(watermark)) if is_checked => map.expect_watermark(watermark),
            Ok(_) => {}
            Err(error) => warn!("cannot read {}: {error}", file.display()),
        }
        let (requests, inbox) = mpsc::channel();
        let serve = move || {
            let mut request = inbox.recv().map_err(RecvTimeoutError::from);
            while !matches!(request, Err(RecvTimeoutError::Disconnected)) {
                let pause = raise(&*map, node, &file);
                drop(request);
                request = inbox.recv_timeout(pause);
            }
        };
        thread::Builder::new().name("map-watermark".into()).spawn(serve)?;
        Ok(Self { requests })
    }

    /// Raises the watermark soon. The receiver is disconnected once that has been tried.
    pub fn raise(&self) -> mpsc::Receiver<()> {
        let (request, done) = mpsc::channel();
        _ = self.requests.send(request);
        done
    }
}

/// Returns how long to wait before the next time. The service reports a map that is down.
fn raise(map: &dyn Map, node: NodeId, file: &Path) -> Duration {
    let Ok(raised) = map.raise_watermark(node) else { return RETRY_AFTER };
    if let Some(Err(error)) = raised.map(|watermark| write(file, &watermark)) {
        warn!("cannot write {}: {error}", file.display());
    }
    RAISE_EVERY
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("watermark").json::<Watermark>("file").check();
}
