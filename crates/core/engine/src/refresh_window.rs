//! Limits how many of the files that it may have missed changes to a node's kernel refreshes at once.
//!
//! Each primary sends a few such invalidations at a time. But a node may have hundreds of primaries, and each
//! invalidation takes a lookup through the mount, where its processes' calls would queue behind them all. So the
//! node holds them back, and with that their acknowledgements. Holding one back is always safe: to the primary
//! it is as if the message were slow.
//!
//! The window is the node's. A shard may always have one invalidation under way, whose end begins the next. So no
//! shard has to wake another.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use emberfs_types::{FileId, Instant, Invalidation, VolumeId};

use crate::Output;

const WINDOW: usize = 32;

/// An invalidation that takes this long is waiting for something else than its turn, and gives up its place.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// How many refreshes all the shards of a node have under way.
#[derive(Clone, Default)]
pub(crate) struct RefreshCount(Arc<AtomicUsize>);

/// One shard's part of the window.
pub(crate) struct RefreshWindow {
    total: RefreshCount,
    begun: BTreeMap<FileId, (Invalidation, Instant)>,
    /// The primaries' own windows bound this.
    held: BTreeMap<FileId, Invalidation>,
    /// The order of those that are held. Some may have been let through since.
    order: VecDeque<FileId>,
}

impl RefreshWindow {
    pub fn new(total: RefreshCount) -> Self {
        Self { total, begun: BTreeMap::new(), held: BTreeMap::new(), order: VecDeque::new() }
    }

    /// Takes the invalidation of a file that may have missed changes. A resend is dropped.
    pub fn push(&mut self, new: Invalidation, now: Instant, outputs: &mut VecDeque<Output>) {
        let file = new.file;
        let earlier = self.held.get(&file).or(self.begun.get(&file).map(|it| &it.0)).copied();
        match earlier {
            Some(earlier) if earlier == new || earlier.position > new.position => {}
            // The file has changed since, and that change's reply is waiting.
            Some(earlier) => {
                self.held.insert(file, earlier.followed_by(new));
                self.expedite(file, now, outputs);
            }
            None => {
                self.held.insert(file, new);
                self.order.push_back(file);
                self.fill(now, outputs);
            }
        }
    }

    /// Lets a file's invalidation through at once, if it is held.
    pub fn expedite(&mut self, file: FileId, now: Instant, outputs: &mut VecDeque<Output>) {
        if let Some(invalidation) = self.held.remove(&file) {
            let is_new = self.begun.insert(file, (invalidation, now)).is_none();
            self.total.0.fetch_add(is_new.into(), Relaxed);
            outputs.push_back(Output::Invalidation(invalidation));
        }
    }

    /// Notes that the kernel has been told of an invalidation. Returns whether that covers one of this window's.
    pub fn end(
        &mut self,
        done: &Invalidation,
        now: Instant,
        outputs: &mut VecDeque<Output>,
    ) -> bool {
        let is_ours = self.begun.get(&done.file).is_some_and(|it| it.0.position <= done.position);
        if is_ours {
            self.begun.remove(&done.file);
            self.total.0.fetch_sub(1, Relaxed);
            self.fill(now, outputs);
        }
        is_ours
    }

    /// Drops what an earlier primary or session of a volume has sent.
    pub fn forget(&mut self, volume: VolumeId) {
        self.held.retain(|file, _| file.volume != volume);
        self.keep_begun(|file, _| file.volume != volume);
    }

    pub fn tick(&mut self, now: Instant, outputs: &mut VecDeque<Output>) {
        self.keep_begun(|_, began| now - began < STUCK_AFTER);
        self.fill(now, outputs);
    }

    fn keep_begun(&mut self, keep: impl Fn(FileId, Instant) -> bool) {
        let ended = self.begun.extract_if(.., |&file, it| !keep(file, it.1)).count();
        self.total.0.fetch_sub(ended, Relaxed);
    }

    fn fill(&mut self, now: Instant, outputs: &mut VecDeque<Output>) {
        while (self.begun.is_empty() || self.total.0.load(Relaxed) < WINDOW)
            && let Some(file) = self.order.pop_front()
        {
            self.expedite(file, now, outputs);
        }
    }
}
