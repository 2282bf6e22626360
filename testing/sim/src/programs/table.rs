//! The kernel's tables on one machine: processes, their descriptors, and open file descriptions.
//!
//! It knows nothing of emberfs. The daemon can [look at it](super::host), as it looks at `/proc`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use emberfs_types::{FileId, Handle, Instant, ProcessId};

use super::acts::Target;
use crate::Misreport;
use crate::event_queue::Time;

/// So few that each is reused within seconds. The workers' pids are below these.
pub const PIDS: Range<u32> = 1 << 30..(1 << 30) + 32;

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
    /// Its limit on locks. A child inherits that, and `su` resets it.
    pub mark: Option<ProcessId>,
    /// The mark that it had before its own.
    pub earlier_mark: Option<ProcessId>,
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

#[derive(Default)]
pub struct ProcessTable {
    pub tasks: BTreeMap<ProcessId, Task>,
    pub descriptions: BTreeMap<Handle, Description>,
    /// The daemon may not change other users' limits.
    pub marks_only_root: bool,
    pub misreport: Option<Misreport>,
    last_pid: u32,
}

impl ProcessTable {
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
            mark: None,
            earlier_mark: None,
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

    fn insert(&mut self, task: Task, started: u64) -> ProcessId {
        let mut pids = (self.last_pid.max(PIDS.start)..PIDS.end).skip(1).chain(PIDS);
        let is_free = |&pid: &u32| self.tasks.keys().all(|it| it.pid != pid);
        self.last_pid = pids.find(is_free).expect("there are fewer processes than pids");
        let process = ProcessId { pid: self.last_pid, started };
        self.tasks.insert(process, task);
        process
    }

    /// Removes a process whose descriptors are closed. Init adopts its children.
    pub fn reap(&mut self, process: ProcessId) -> Task {
        self.tasks.values_mut().for_each(|task| _ = task.parent.take_if(|it| *it == process));
        self.tasks.remove(&process).expect("it is reaped once")
    }

    /// A process, if the node may set its limits.
    pub fn markable(&mut self, process: ProcessId) -> Option<&mut Task> {
        self.tasks.get_mut(&process).filter(|it| it.uid == 0 || !self.marks_only_root)
    }

    pub fn mark(&mut self, process: ProcessId) {
        if let Some(task) = self.markable(process).filter(|it| it.mark != Some(process)) {
            task.earlier_mark = task.mark.replace(process).or(task.earlier_mark);
        }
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
