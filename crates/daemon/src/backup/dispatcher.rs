//! Handles the backup service's messages, and runs this node's backups one at a time. It never
//! waits for the repository, so it can keep reporting progress while a backup is blocked.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use emberfs_backup::Progress;
use emberfs_replication::RoleName;
use emberfs_types::{NodeId, Position};

use super::job::{self, Job};
use super::{Context, Message, Order, Stage};

const QUEUE_MAX: usize = 64;
const REPORT_EVERY: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(20);

struct Running {
    order: Order,
    progress: Arc<Progress>,
    thread: JoinHandle<Stage>,
}

pub fn run(context: &Arc<Context>, messages: &Receiver<Message>) {
    let mut dispatcher = Dispatcher { context, queue: VecDeque::new(), running: None };
    let mut reported = Instant::now();
    loop {
        let wait = if dispatcher.running.is_some() { POLL } else { Duration::MAX };
        match messages.recv_timeout(wait) {
            Ok(message) => dispatcher.handle(message),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        dispatcher.advance();
        if reported.elapsed() >= REPORT_EVERY {
            dispatcher.report_progress();
            reported = Instant::now();
        }
    }
}

struct Dispatcher<'a> {
    context: &'a Arc<Context>,
    queue: VecDeque<Job>,
    running: Option<Running>,
}

impl Dispatcher<'_> {
    fn handle(&mut self, message: Message) {
        let Context { config, state, .. } = &**self.context;
        let has_schedule = config.backup.as_ref().is_some_and(|it| it.interval().is_some());
        let is_own = |url: &str| config.backup.as_ref().is_none_or(|it| it.repo == url);
        match message {
            Message::Request(order)
                if order.scheduled && order.report_to != config.node && has_schedule =>
            {
                self.context.report(&order, Stage::NotDue);
            }
            Message::Request(order) => self.pass_on(order, Message::Run),
            Message::RequestQuick(order) => self.pass_on(order, Message::RunQuick),
            Message::Run(order, position) => self.enqueue(Job { order, position, quick: false }),
            Message::RunQuick(order, position) => {
                self.enqueue(Job { order, position, quick: true });
            }
            Message::Report(order, report) => state.note_report(order, report),
            Message::BackedUp(volume, url, id) if is_own(&url) => {
                state.note_backup(volume, Some(id));
            }
            Message::Checked(volume, url, id, checked) if is_own(&url) => {
                state.note_check(volume, id, checked);
            }
            Message::BackedUp(..) | Message::Checked(..) => {}
        }
    }

    fn pass_on(&self, order: Order, run: fn(Order, Position) -> Message) {
        match self.choose_copy(&order) {
            Some((node, position)) => self.context.send(node, run(order, position)),
            None => self.refuse(&order, "it is not the volume's primary"),
        }
    }

    fn enqueue(&mut self, job: Job) {
        if self.queue.len() == QUEUE_MAX {
            return self.refuse(&job.order, "too many backups are waiting");
        }
        // An operator is waiting for a manual backup, so it goes ahead of the scheduled ones.
        let scheduled = self.queue.iter().position(|other| other.order.scheduled);
        let place = scheduled.filter(|_| !job.order.scheduled).unwrap_or(self.queue.len());
        self.queue.insert(place, job);
    }

    /// If this node is the primary, returns the node that should take the backup, and the end of
    /// the log.
    fn choose_copy(&self, order: &Order) -> Option<(NodeId, Position)> {
        let status = self.context.node_status()?;
        let copy = status.engine.replication.volumes.iter().find(|it| it.volume == order.volume)?;
        if copy.role != RoleName::Primary || copy.lease_left.is_zero() {
            return None;
        }
        let in_sync =
            copy.replicas.iter().filter(|it| it.is_in_sync() && !it.space_low && !it.thin);
        let mut nodes: Vec<_> = in_sync.map(|replica| replica.node).collect();
        let first = order.volume.0 as usize % nodes.len().max(1);
        nodes.rotate_left(first);
        nodes.push(status.node);
        Some((nodes[order.attempt as usize % nodes.len()], copy.last))
    }

    fn refuse(&self, order: &Order, reason: &str) {
        self.context.report(order, Stage::TryAgain(reason.into()));
    }

    /// Reports the backup that has ended, and starts the next.
    fn advance(&mut self) {
        if let Some(ended) = self.running.take_if(|running| running.thread.is_finished()) {
            let stage = ended.thread.join().expect("a panic has stopped the node");
            self.context.report(&ended.order, stage);
        }
        while self.running.is_none()
            && let Some(job) = self.queue.pop_front()
        {
            let progress = Arc::<Progress>::default();
            let (order, context, watched) =
                (job.order.clone(), Arc::clone(self.context), Arc::clone(&progress));
            let work = move || job::run(&context, &job, &watched);
            match thread::Builder::new().name("backup-job".into()).spawn(work) {
                Ok(thread) => self.running = Some(Running { order, progress, thread }),
                Err(error) => self.refuse(&order, &error.to_string()),
            }
        }
    }

    fn report_progress(&self) {
        let running = self.running.iter().map(|it| (&it.order, it.progress.bytes()));
        for (order, bytes) in running.chain(self.queue.iter().map(|job| (&job.order, 0))) {
            self.context.report(order, Stage::Running(bytes));
        }
    }
}
