//! The events of one volume that have yet to be echoed.

use std::collections::{BTreeSet, VecDeque};

use emberfs_types::{InodeId, WatchEvent};

/// Beyond this many events, each watched inode only gets a rescan.
const EVENTS_MAX: usize = 4096;

#[derive(Default)]
pub struct Backlog {
    events: VecDeque<WatchEvent>,
    /// Those of the events that need not be queued twice.
    idempotent: BTreeSet<WatchEvent>,
    /// The inodes whose rescans are not urgent.
    routine: BTreeSet<InodeId>,
}

impl Backlog {
    pub fn push(&mut self, event: WatchEvent) {
        match event {
            WatchEvent::Rescan { inode, is_urgent: false } => _ = self.routine.insert(inode),
            WatchEvent::Rescan { .. } => self.queue(event),
            _ if self.events.len() < EVENTS_MAX => self.queue(event),
            _ => event.inodes().for_each(|inode| {
                self.queue(WatchEvent::Rescan { inode, is_urgent: true });
            }),
        }
    }

    fn queue(&mut self, event: WatchEvent) {
        if !event.is_idempotent() || self.idempotent.insert(event.clone()) {
            self.events.push_back(event);
        }
    }

    pub fn pop(&mut self) -> Option<WatchEvent> {
        self.events.pop_front().inspect(|event| _ = self.idempotent.remove(event))
    }

    pub fn has_routine(&self) -> bool {
        !self.routine.is_empty()
    }

    pub fn pop_routine(&mut self) -> Option<WatchEvent> {
        self.routine.pop_first().map(|inode| WatchEvent::Rescan { inode, is_urgent: false })
    }
}

#[test]
fn a_backlog_that_overflows_ends_in_one_rescan() {
    let (mut backlog, dir) = (Backlog::default(), InodeId(7));
    for number in 0..2 * EVENTS_MAX {
        let name = emberfs_types::Name::new(number.to_string().as_bytes()).unwrap();
        let at = emberfs_types::Place { dir, name };
        backlog.push(WatchEvent::Created { at, is_directory: false });
    }
    let rest: Vec<_> = std::iter::from_fn(|| backlog.pop()).skip(EVENTS_MAX).collect();
    assert_eq!(rest, [WatchEvent::Rescan { inode: dir, is_urgent: true }]);
}
