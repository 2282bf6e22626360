//! The events of one volume that have yet to be echoed.
//!
//! The echo of a rename between directories queues for one lock of the whole mount, behind every such rename of
//! the node's programs. A rescan takes no such lock, so it stands in for those echoes once they have fallen behind.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use emberfs_types::{InodeId, WatchEvent};

/// Beyond this many events, each watched inode only gets a rescan.
const EVENTS_MAX: usize = 4096;
/// So does a rename between directories that has waited this long for the echoes of others.
const MOVING_MAX: Duration = Duration::from_secs(1);
/// And any event that has waited this long for echoes of any kind. The rescan can wait as long again.
const ECHOING_MAX: Duration = Duration::from_secs(4);

/// How long echoes have taken in all.
#[derive(Clone, Copy, Default)]
struct EchoTime {
    all: Duration,
    /// Those of renames between directories.
    moving: Duration,
}

#[derive(Default)]
pub struct Backlog {
    /// Each with what `spent` was when it came.
    events: VecDeque<(WatchEvent, EchoTime)>,
    spent: EchoTime,
    /// Those of the events that need not be queued twice.
    idempotent: BTreeSet<WatchEvent>,
    /// The inodes whose rescans are not urgent.
    routine: BTreeSet<InodeId>,
}

fn changes_directory(event: &WatchEvent) -> bool {
    let WatchEvent::Moved { from, to, .. } = event else { return false };
    from.as_ref().map(|it| it.dir) != to.as_ref().map(|it| it.dir)
}

impl Backlog {
    pub fn push(&mut self, event: WatchEvent) {
        match event {
            WatchEvent::Rescan { inode, is_urgent: false } => _ = self.routine.insert(inode),
            WatchEvent::Rescan { .. } => self.queue(event),
            _ if self.events.len() < EVENTS_MAX => self.queue(event),
            _ => self.rescan_instead(&event),
        }
    }

    fn rescan_instead(&mut self, event: &WatchEvent) {
        event.inodes().for_each(|inode| self.queue(WatchEvent::Rescan { inode, is_urgent: true }));
    }

    fn queue(&mut self, event: WatchEvent) {
        if !event.is_idempotent() || self.idempotent.insert(event.clone()) {
            self.events.push_back((event, self.spent));
        }
    }

    pub fn pop(&mut self) -> Option<WatchEvent> {
        loop {
            let (event, before) = self.events.pop_front()?;
            self.idempotent.remove(&event);
            let is_late = self.spent.all >= before.all + ECHOING_MAX
                || (changes_directory(&event) && self.spent.moving >= before.moving + MOVING_MAX);
            if !is_late || matches!(event, WatchEvent::Rescan { .. }) {
                return Some(event);
            }
            self.rescan_instead(&event);
        }
    }

    pub fn note_echo(&mut self, event: &WatchEvent, took: Duration) {
        self.spent.all += took;
        if changes_directory(event) {
            self.spent.moving += took;
        }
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

#[test]
fn slow_echoes_give_way_to_a_rescan_and_those_of_renames_between_directories_sooner() {
    let (new, name) = (InodeId(7), emberfs_types::Name::new(b"mail").unwrap());
    let at = emberfs_types::Place { dir: new, name };
    let moved = |from| WatchEvent::Moved { from, to: Some(at.clone()), is_directory: false };
    let echoed = |event: WatchEvent, millis| {
        let mut backlog = Backlog::default();
        (0..100).for_each(|_| backlog.push(event.clone()));
        let echo =
            || backlog.pop().inspect(|it| backlog.note_echo(it, Duration::from_millis(millis)));
        std::iter::from_fn(echo).collect::<Vec<_>>()
    };
    assert_eq!(echoed(moved(None), 400)[3..], [WatchEvent::Rescan { inode: new, is_urgent: true }]);
    assert_eq!(echoed(moved(None), 1).len(), 100);
    assert_eq!(echoed(moved(Some(at.clone())), 40).len(), 100);
    let late = echoed(moved(Some(at.clone())), 400);
    assert_eq!(late[10..], [WatchEvent::Rescan { inode: new, is_urgent: true }]);
}

#[test]
fn a_rescan_comes_within_ten_seconds_although_later_events_keep_the_queue_full() {
    const ECHO: Duration = Duration::from_millis(100);
    let (mut backlog, quiet, busy) = (Backlog::default(), InodeId(7), InodeId(8));
    let created = |dir| {
        let at = emberfs_types::Place { dir, name: emberfs_types::Name::new(b"mail").unwrap() };
        WatchEvent::Created { at, is_directory: false }
    };
    (0..1000).for_each(|_| backlog.push(created(busy)));
    backlog.push(created(quiet));
    let is_rescanned = (0..100).any(|_| {
        (0..2).for_each(|_| backlog.push(created(busy)));
        let event = backlog.pop().unwrap();
        backlog.note_echo(&event, ECHO);
        event == WatchEvent::Rescan { inode: quiet, is_urgent: true }
    });
    assert!(is_rescanned);
}
