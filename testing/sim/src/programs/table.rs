//! The kernel's tables on one machine: processes, their descriptors, and open file descriptions.
//!
//! It knows nothing of emberfs. The daemon can [look at it](super::host), as it looks at `/proc`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use emberfs_types::descent::{Flag, Marks, Occasion, Unknown};
use emberfs_types::{FileId, Handle, Instant, ProcessId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::acts::Target;
use crate::Misreport;
use crate::event_queue::Time;

/// So few that each is reused within seconds. The workers' pids are below these.
pub const PIDS: Range<u32> = 1 << 30..(1 << 30) + 48;

/// The kernel tells a process's time of birth only this exactly.
pub const TICK: Duration = Duration::from_millis(10);

#[derive(Clone)]
pub struct Task {
    /// `None` stands for init.
    pub parent: Option<ProcessId>,
    pub born: Instant,
    pub uid: u32,
    pub descriptors: BTreeSet<Handle>,
    /// The descriptors that have been sent to its socket, and not received yet.
    pub inbox: Vec<Handle>,
    /// The pid of its session's leader. Init gives each of its children a session.
    pub session: u32,
    /// A child inherits them, and `su` resets all but the flag.
    pub marks: Marks,
    /// It adopts its orphaned descendants.
    pub is_subreaper: bool,
    /// It has let go of its descriptors, and the kernel is closing them. It still has its children.
    pub is_exiting: bool,
    /// The daemon has a pidfd for it.
    pub is_watched: bool,
}

/// An open file description.
#[derive(Clone, Copy)]
pub struct Description {
    pub file: FileId,
    pub target: Target,
    pub opener: ProcessId,
    pub opened: Time,
    /// Only the library and the node know of it.
    pub is_lazy: bool,
    /// Its descriptors, with those in sockets and those that are being closed.
    references: u32,
}

/// How often a machine does what makes its processes hard to follow.
pub struct Quirks {
    rng: SmallRng,
    subreapers: f64,
    sessions: f64,
    failed_looks: f64,
    hung_looks: f64,
}

impl Quirks {
    pub fn draw(seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut chance = |high| if rng.random_ratio(1, 3) { high } else { 0.0 };
        let [subreapers, sessions, failed_looks, hung_looks] =
            [0.3, 0.2, 0.1, 0.1].map(&mut chance);
        Self { rng, subreapers, sessions, failed_looks, hung_looks }
    }
}

#[derive(Default)]
pub struct ProcessTable {
    pub tasks: BTreeMap<ProcessId, Task>,
    pub descriptions: BTreeMap<Handle, Description>,
    /// The daemon may not change other users' limits.
    pub marks_only_root: bool,
    pub misreport: Option<Misreport>,
    pub quirks: Option<Quirks>,
    /// Those whose marks have made a daemon doubt their descent.
    pub doubted: BTreeSet<ProcessId>,
    pub has_failed_to_mark: bool,
    last_pid: u32,
}

impl ProcessTable {
    fn happens(&mut self, chance: impl Fn(&Quirks) -> f64) -> bool {
        self.quirks.as_mut().is_some_and(|it| it.rng.random::<f64>() < chance(it))
    }

    /// Fails as a look at `/proc` does for lack of descriptors.
    pub fn look(&mut self) -> Result<(), Unknown> {
        if self.happens(|it| it.failed_looks) { Err(Unknown) } else { Ok(()) }
    }

    pub fn hangs(&mut self) -> bool {
        self.happens(|it| it.hung_looks)
    }

    pub fn task(&mut self, process: ProcessId) -> &mut Task {
        self.tasks.get_mut(&process).expect("it has not been reaped")
    }

    /// Starts a child of init. `started` must be greater than that of any earlier process.
    pub fn spawn(&mut self, uid: u32, started: u64, born: Instant) -> ProcessId {
        let (descriptors, inbox) = Default::default();
        let task = Task {
            parent: None,
            born,
            uid,
            descriptors,
            inbox,
            session: 0,
            marks: Marks::default(),
            is_subreaper: false,
            is_exiting: false,
            is_watched: false,
        };
        self.insert(task, started)
    }

    pub fn fork(&mut self, parent: ProcessId, started: u64, born: Instant) -> ProcessId {
        let own = self.task(parent).clone();
        let child =
            Task { parent: Some(parent), born, inbox: Vec::new(), is_watched: false, ..own };
        child.descriptors.iter().for_each(|&handle| self.share(handle));
        self.insert(child, started)
    }

    fn insert(&mut self, mut task: Task, started: u64) -> ProcessId {
        let mut pids = (self.last_pid.max(PIDS.start)..PIDS.end).skip(1).chain(PIDS);
        let is_free =
            |&pid: &u32| self.tasks.iter().all(|it| it.0.pid != pid && it.1.session != pid);
        self.last_pid = pids.find(is_free).expect("there are fewer processes than pids");
        let process = ProcessId { pid: self.last_pid, started };
        if task.parent.is_none() || self.happens(|it| it.sessions) {
            task.session = process.pid;
        }
        task.is_subreaper = self.happens(|it| it.subreapers);
        self.tasks.insert(process, task);
        process
    }

    /// Removes a process whose descriptors are closed. The nearest subreaper adopts its children, or else init.
    pub fn reap(&mut self, process: ProcessId) -> Task {
        let reaper = self.lineage(process).skip(1).find(|it| self.tasks[it].is_subreaper);
        for task in self.tasks.values_mut().filter(|it| it.parent == Some(process)) {
            task.parent = reaper;
        }
        self.tasks.remove(&process).expect("it is reaped once")
    }

    /// As `emberfs_host::ancestry::mark`.
    pub fn mark(&mut self, process: ProcessId, occasion: Occasion) -> Result<Flag, Unknown> {
        self.look().inspect_err(|Unknown| self.has_failed_to_mark = true)?;
        match self.tasks.get_mut(&process) {
            Some(task) if task.uid != 0 && self.marks_only_root => task.marks.flag = Flag::Unmarked,
            Some(task) => task.marks = task.marks.of_head(process, occasion),
            None => {}
        }
        Ok(self.tasks.get(&process).map_or(Flag::Marked, |it| it.marks.flag))
    }

    pub fn children(&self, parent: ProcessId) -> impl Iterator<Item = ProcessId> {
        self.tasks.iter().filter(move |it| it.1.parent == Some(parent)).map(|it| *it.0)
    }

    /// A process and its present ancestors, without init.
    pub fn lineage(&self, process: ProcessId) -> impl Iterator<Item = ProcessId> {
        let parent = |process: &ProcessId| self.tasks.get(process)?.parent;
        std::iter::successors(Some(process), parent)
    }

    pub fn open(
        &mut self,
        opener: ProcessId,
        (file, handle): (FileId, Handle),
        target: Target,
        now: Time,
        is_lazy: bool,
    ) {
        let description = Description { file, target, opener, opened: now, is_lazy, references: 1 };
        self.descriptions.insert(handle, description);
        self.task(opener).descriptors.insert(handle);
    }

    pub fn send(&mut self, handle: Handle, to: ProcessId) {
        self.share(handle);
        self.task(to).inbox.push(handle);
    }

    fn share(&mut self, handle: Handle) {
        let description = self.descriptions.get_mut(&handle).expect("it is open");
        (description.references, description.is_lazy) = (description.references + 1, false);
    }

    /// Drops a reference to a description. Gives its file if that was the last.
    pub fn put(&mut self, handle: Handle) -> Option<FileId> {
        let description = self.descriptions.get_mut(&handle).expect("it is open");
        description.references -= 1;
        (description.references == 0).then_some(())?;
        self.descriptions.remove(&handle).map(|it| it.file)
    }

    /// The processes that have a descriptor for a description.
    pub fn sharers(&self, handle: Handle) -> impl Iterator<Item = ProcessId> {
        self.tasks.iter().filter(move |it| it.1.descriptors.contains(&handle)).map(|it| *it.0)
    }

    pub fn is_in_a_socket(&self, handle: Handle) -> bool {
        self.tasks.values().any(|task| task.inbox.contains(&handle))
    }
}
