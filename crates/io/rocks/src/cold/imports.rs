//! Holds back the chunks of an import while the importer's own cold bytes are read for it.
//!
//! A chunk with a damaged block may be about to replace the last sound version of that block, which lies
//! in a pack here (R18). The digest thread must not read that. So the disk's lane does, and only this
//! copy's chunks wait.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use emberfs_store::{Medium, OwnBytes};
use emberfs_types::{Chunk, VolumeId};

use crate::service::Shared;

#[derive(Default)]
pub struct WaitingImports(BTreeMap<VolumeId, Queue>);

#[derive(Default)]
struct Queue {
    /// The importer bounds them, by how many it asks for.
    chunks: VecDeque<Chunk>,
    /// The read for the first chunk, once it has been begun.
    read: Option<Receiver<OwnBytes>>,
}

impl WaitingImports {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, volume: VolumeId, chunk: Chunk) {
        self.0.entry(volume).or_default().chunks.push_back(chunk);
    }

    /// The next chunk that can be imported. Those of an `urgent` copy wait no longer.
    pub fn pop(
        &mut self,
        shared: &Shared,
        urgent: Option<VolumeId>,
    ) -> Option<(VolumeId, Chunk, OwnBytes)> {
        let next = self.0.iter_mut().find_map(|(&volume, queue)| {
            let own =
                queue.own_bytes(shared).or((urgent == Some(volume)).then(OwnBytes::default))?;
            queue.read = None;
            Some((volume, queue.chunks.pop_front()?, own))
        });
        self.0.retain(|_, queue| !queue.chunks.is_empty());
        next
    }
}

impl Queue {
    /// What the first chunk needs, unless that is still being read.
    fn own_bytes(&mut self, shared: &Shared) -> Option<OwnBytes> {
        // A service that is stopping has closed its lanes, although their disks are there.
        let is_running = || shared.sleep(Duration::ZERO);
        if let Some(read) = &self.read {
            return match read.try_recv() {
                Ok(own) => Some(own),
                Err(TryRecvError::Empty) => None,
                Err(TryRecvError::Disconnected) => is_running().then(OwnBytes::default),
            };
        }
        // Hot bytes are read here too, since they may age before the chunk is imported.
        let (chunk, view) = (self.chunks.front()?, shared.medium.view());
        let hot = OwnBytes::read(&view, chunk);
        let pack = OwnBytes::first_pack(&view, chunk);
        let Some(lane) = pack.and_then(|pack| shared.cold.lanes.of_pack(shared, pack)) else {
            return (pack.is_none() || is_running()).then_some(hot);
        };
        let ((done, read), chunk) = (mpsc::channel(), chunk.clone());
        lane.read(move |it| drop(done.send(OwnBytes::read(&it.medium.urgent_snapshot(), &chunk))));
        self.read = Some(read);
        None
    }
}
