//! Reads from the node's own copies which volumes are held, since a volume without a primary cannot be asked.
//!
//! That takes a thread, because a node must answer queries even while its disk hangs.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;
use std::{io, thread};

use emberfs_engine::Status;
use emberfs_rocks::Snapshots;
use emberfs_types::{Index, VolumeId};

const WAIT_MAX: Duration = Duration::from_millis(100);

type Marks = BTreeMap<VolumeId, bool>;

pub struct HoldMarks(SyncSender<(Vec<VolumeId>, SyncSender<Marks>)>);

impl HoldMarks {
    pub fn start(store: Snapshots) -> io::Result<Self> {
        let (requests, waiting) = mpsc::sync_channel::<(Vec<_>, SyncSender<_>)>(1);
        let read = move |volume| {
            let copy = store.take(volume).ok()?.filter(|it| it.position().index > Index(0))?;
            Some((volume, copy.trash().ok()?.is_some_and(|it| it.is_held())))
        };
        thread::Builder::new().name("hold-marks".into()).spawn(move || {
            for (volumes, reply) in waiting {
                _ = reply.send(volumes.into_iter().filter_map(&read).collect());
            }
        })?;
        Ok(Self(requests))
    }

    /// `None` if the disk is late. The status is read first, so a record that is digested meanwhile is not missed.
    pub fn of(&self, status: &Status) -> Option<Marks> {
        let (reply, answer) = mpsc::sync_channel(1);
        let volumes = status.replication.volumes.iter().map(|it| it.volume).collect();
        self.0.try_send((volumes, reply)).ok()?;
        let mut marks = answer.recv_timeout(WAIT_MAX).ok()?;
        marks.extend(status.newly_held.iter().map(|&it| (it, true)));
        Some(marks)
    }
}
