//! A shard: one engine, with its links to peers and its server for the client library.
//!
//! Each turn gathers inputs, *then* reads the clock, and gives both to the engine. So every lease
//! is checked at a time after the call began (R10). The engine's outputs are collected in order,
//! and then carried out so that the slowest work starts first: messages to peers, the journal's
//! flush, waking callers, and last the jobs for the store.
//!
//! The shard polls the process logs. The records that were in them when the clock was read go to
//! the engine first, so every other input sees the writes that returned before it was sent (R2,
//! R9). Only the calls that change nothing are deferred, each to a turn of its own unless there is a beat.
//!
//! Each source of input is limited per turn, so a flood from one source cannot starve the others.

mod bulk;
mod calls;
mod ended_locks;
mod inspector;
mod lanes;
mod sleepers;
mod syncs;
mod volume_admin;
mod walks;

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use emberfs_admin::{Config, ConfigError};
use emberfs_engine::{HostEvent, Message, Output, SyncPoint};
use emberfs_host::{FailStop, Handles, ProcStatus};
use emberfs_net::{Accepted, Endpoint, Lane, Net, Settings, Tls, Traffic};
use emberfs_shm::now;
use emberfs_shm_server::{Server, Tree};
use emberfs_types::{
    Call, CallId, Event, Instant, Invalidation, Journal, JournalMark, NodeId, PageCacheRole,
    ProcessId, ShardId, StoreJob, Timestamp,
};
use rustix::time::{ClockId, clock_gettime};

use super::completion::Replies;
use super::coordinator::Notice;
use super::mailbox::Inbox;
use super::polling::{self, Poller};
use super::readiness::{PollSet, Ready, first_token};
use super::wire::{Control, Wire};
use super::{Common, Engine};
use crate::Error;
use crate::activity::Activity;
use bulk::BulkLinks;
use inspector::Inspector;
pub use syncs::NodeSync;

/// A checkpoint begins at a quarter of the journal. Beyond this fill it is late.
const FILL_URGENT: f64 = 0.375;
/// Beyond this, writers are slowed.
const FILL_BACKLOG: f64 = 0.5;
use volume_admin::VolumeAdmin;

/// A shard's tokens, counted from its first. The network has all from [`token::NET`] up.
mod token {
    pub const INBOX: u64 = 0;
    pub const JOURNAL: u64 = 1;
    pub const LIBRARY: u64 = 2;
    pub const NET: u64 = 3;
}

/// Each flush costs about as much processor time as a pass with several calls (`journal/pace.md`).
const BEATS_PER_FLUSH: u32 = 2;

const INPUTS_PER_TURN: usize = 256;
/// How long a hint waits for a packet to ride in.
const HINT_WAIT: std::time::Duration = std::time::Duration::from_millis(100);

/// What other threads post to a shard.
pub enum Input {
    /// A call that has come through the mount.
    MountCall(CallId, Call),
    /// A call from the mount, which another shard has found to lead into one of this shard's
    /// volumes.
    Forwarded(CallId, Call, PageCacheRole),
    /// A connection that a peer has made to this shard.
    Connection(Accepted),
    /// A heartbeat that has come from a peer by the first shard's link, or a chunk by a bulk link.
    Message(NodeId, Box<Message>),
    /// A heartbeat that the first shard is to send to a peer, on behalf of another shard.
    SendHeartbeat(NodeId, ShardId, Box<Message>),
    /// A signal has reached the process that waits for this call.
    Interrupt(CallId),
    Exit(ProcessId),
    Event(Event),
    /// The kernel's cache has been invalidated for this change.
    Invalidated(Invalidation),
    /// The kernel's cached size now covers this append by the library.
    Raised(CallId),
    /// A task that another thread wants run on the shard.
    Task(Box<dyn FnOnce(&mut Shard) + Send>),
    /// The mount has replies or page cache guards for this shard to attend to.
    TendMount,
}

/// One ninth of a node's volumes, and all that serves them.
#[expect(clippy::struct_excessive_bools, reason = "they vary independently")]
pub struct Shard {
    id: ShardId,
    common: Arc<Common>,
    /// The set of the thread that is its home.
    home: PollSet,
    inbox: Inbox<Input>,
    engine: Engine,
    net: Net<Wire>,
    bulk: BulkLinks,
    library: Server,
    handles: Handles,
    volume_admin: VolumeAdmin,
    inspector: Inspector,
    fail_stop: FailStop,
    /// Bounded by the threads that wait in the kernel.
    syncs: Vec<(SyncPoint, Arc<NodeSync>)>,
    activity: Activity,

    /// What has been gathered and not yet handed in.
    inputs: Vec<Input>,
    messages: Vec<(NodeId, Wire)>,
    /// What has been decided and not yet carried out.
    replies: Replies,
    jobs: Vec<StoreJob>,

    /// How far the engine knows the journal to be durable.
    flushed: JournalMark,
    /// How far the shard had appended by the end of its last turn.
    appended: JournalMark,
    /// When the present turn began, and when the next is wanted.
    now: Instant,
    deadline: Instant,
    /// When the mount next needs attention. All shards share its lock, so it is not taken in every turn.
    tend_at: Instant,
    /// Whether the thread was polling when this turn began.
    is_polling: bool,
    /// Whether there have been calls since the last whole turn, other than a few polls.
    has_traffic: bool,
    /// Whether this turn has had only walks that were answered directly, and closes. Those change no permit.
    has_only_looked: bool,
    /// Whether the engine may have work for idle moments.
    is_untidy: bool,
    is_asleep: bool,
    is_stopping: bool,
    /// The waits for locks that have been interrupted only because the daemon is stopping.
    withdrawn: std::collections::BTreeSet<CallId>,
    /// The mount's closes that are dropping their locks, and will then wait for their changes.
    closes: std::collections::BTreeMap<CallId, emberfs_engine::Close>,
}

impl Shard {
    pub(super) fn new(
        id: ShardId,
        config: &Config,
        common: &Arc<Common>,
        inbox: Inbox<Input>,
        mut engine: Engine,
        tls: Option<Tls>,
        home: &PollSet,
    ) -> Result<Self, Error> {
        let runtime_dir = config.runtime_dir();
        let mut library = Server::start(
            id,
            &runtime_dir,
            &config.mount,
            polling::WAITERS_POLL_FOR,
            config.fail_stop(),
            common.library.clone(),
        )?;
        engine.allow_caching(library.generations());
        library.allow_busy_polling(polling::busy_poll_limit(engine.journal_mut().is_volatile()));

        let cluster = config.qualified_name();
        let Config { node, listen, peers, .. } = config.clone();
        let send_workers = polling::helpers_may_poll(config.polling);
        let version = common.version.clone();
        let settings = Settings {
            cluster,
            node,
            endpoint: Endpoint::Engine(id),
            listen,
            peers,
            tls,
            send_workers,
            version,
        };
        let bulk = BulkLinks::start(id, settings.clone(), common.mailboxes.clone())?;
        let mut net = Net::new(settings, home.epoll(), first_token(id) + token::NET).map_err(|error| {
            let fix = "stop the process that uses the port, or give a free port on an address of this machine";
            ConfigError::field("listen", format!("({listen}) cannot be used: {error}"), fix)
        })?;
        net.await_revocations();

        engine.set_version(common.version.get());
        engine.journal_mut().start_mirroring();
        while let Some(emberfs_shm_server::Output::Loss(loss)) = library.poll() {
            calls::fence(loss, &mut engine);
        }
        let remembered = engine.processes().into_iter().chain(library.processes());
        let exited = remembered.filter(|&process| !common.mount.processes().watch(process));
        let inputs = exited.map(Input::Exit).collect();
        let mut shard = Self {
            id,
            common: common.clone(),
            home: home.clone(),
            inbox,
            engine,
            net,
            bulk,
            library,
            handles: common.mount.handles(),
            volume_admin: VolumeAdmin::default(),
            syncs: Vec::new(),
            inspector: Inspector::new(config)?,
            fail_stop: config.fail_stop(),
            activity: Activity::default(),
            inputs,
            messages: Vec::new(),
            replies: Replies::default(),
            jobs: Vec::new(),
            flushed: JournalMark::default(),
            appended: JournalMark::default(),
            now: Instant::default(),
            deadline: Instant::default(),
            tend_at: Instant::default(),
            is_polling: false,
            has_traffic: false,
            has_only_looked: false,
            is_untidy: false,
            is_asleep: false,
            is_stopping: false,
            withdrawn: std::collections::BTreeSet::new(),
            closes: std::collections::BTreeMap::new(),
        };
        for (source, token) in shard.wakers() {
            home.add(source, first_token(id) + token)?;
        }
        shard.watch_ended_locks()?;
        Ok(shard)
    }

    /// The descriptors by which threads and processes wake the shard, with their tokens.
    fn wakers(&mut self) -> [(BorrowedFd<'_>, u64); 3] {
        [
            (self.inbox.as_fd(), token::INBOX),
            (self.engine.journal_mut().wake_fd(), token::JOURNAL),
            (self.library.as_fd(), token::LIBRARY),
        ]
    }

    /// Takes the shard's descriptors to the set of its new home.
    pub(super) fn move_to(&mut self, home: &PollSet) -> Result<(), Error> {
        let (old, first) = (std::mem::replace(&mut self.home, home.clone()), first_token(self.id));
        for (source, token) in self.wakers() {
            old.remove(source)?;
            home.add(source, first + token)?;
        }
        Ok(self.net.move_to(home.epoll())?)
    }

    /// The set that another thread must ask before it gives the shard a turn. There is none while
    /// the shard has asked to be woken.
    pub(super) fn coverable(&self) -> Option<&PollSet> {
        (!self.is_asleep).then_some(&self.home)
    }

    /// Asks processes and other threads to wake the shard. Returns when it must run at the latest.
    pub(super) fn prepare_to_sleep(&mut self) -> Instant {
        self.is_asleep = true;
        let journal = self.engine.journal_mut();
        let is_idle = journal.may_sleep() && self.library.may_sleep() && self.inbox.may_sleep();
        if is_idle && self.messages.is_empty() { self.deadline } else { Instant::default() }
    }

    /// Takes a turn if there is anything to do, and returns whether there was. `ready` is from
    /// its home's set, and `lately` is a recent reading of the clock.
    pub(super) fn run(
        &mut self,
        ready: &Ready,
        lately: Instant,
        poller: &mut Poller,
    ) -> Result<bool, Error> {
        self.library.woke();
        if std::mem::take(&mut self.is_asleep) {
            self.inbox.woke();
        }
        let is_ready = self.read_sockets(ready);
        self.inputs.extend(self.inbox.take().take(INPUTS_PER_TURN));
        let has_input = self.advance_journal()?
            || is_ready
            || !self.inputs.is_empty()
            || !self.messages.is_empty()
            || lately >= self.deadline.min(self.library.deferred_until());
        if !has_input && !self.library.has_records() {
            self.is_untidy = self.is_untidy && self.engine.tidy();
            return Ok(false);
        }
        self.gather(false, poller);
        if !has_input && self.library.has_only_deferred() {
            return Ok(false);
        }
        self.hand_in(poller)?;
        self.carry_out(poller).map(|()| true)
    }

    /// When the oldest of the library's calls that let commits go first is overdue.
    pub(super) fn deferred_until(&self) -> Instant {
        self.library.deferred_until()
    }

    /// Takes a turn for that call, if there is one. It goes on waiting if a more urgent one has come.
    pub(super) fn run_deferred(&mut self, poller: &mut Poller) -> Result<bool, Error> {
        if self.is_asleep || self.deferred_until() == Instant::NEVER {
            return Ok(false);
        }
        self.gather(true, poller);
        self.hand_in(poller)?;
        self.carry_out(poller).map(|()| true)
    }

    /// Begins a turn: reads the clock, and takes the records that were in the process logs by then.
    fn gather(&mut self, is_free: bool, poller: &mut Poller) {
        let last_turn = std::mem::replace(&mut self.now, now());
        if self.now - self.deadline.max(last_turn) > emberfs_types::LATE
            && last_turn != Instant::default()
            && let Some(began) = crate::freezes::began(&self.common.runtime_dir, self.now)
        {
            self.engine.handle_freeze(began.max(last_turn), self.now);
        }
        self.engine.set_time(self.now, wall_clock());
        self.engine.set_version(self.common.version.get());
        self.activity.set_time(self.now);
        self.is_polling = poller.is_polling();
        self.engine.journal_mut().set_beat(poller.beat().map(|it| it * BEATS_PER_FLUSH));
        let tree = Tree {
            path_of: &|volume| Some(self.engine.placement(volume)?.path),
            may_hold_lock: &|file, owner| self.engine.may_hold_lock(file, owner),
            has_fenced_handle: &|it, file| self.engine.fenced_handle(it, file).is_some(),
        };
        self.has_traffic |= self.library.gather(self.now, &mut self.handles, tree);
        if poller.beat().is_some() {
            // This turn's commits are ahead of them, and later ones must wait for the next beat in any case.
            while self.library.deferred_until() != Instant::NEVER {
                self.library.begin_deferred(&mut self.handles, tree);
            }
        } else if is_free && self.library.has_only_deferred() {
            self.library.begin_deferred(&mut self.handles, tree);
        }
        // The rest of the turn must take no call from a process log or the mount, since it could follow a pause.
        self.library.look_for_pause(|| self.engine.handle_resumed(now()));
    }

    /// Returns whether any of the shard's descriptors was ready.
    fn read_sockets(&mut self, ready: &Ready) -> bool {
        let mut is_ready = false;
        for (token, flags) in ready.of(self.id) {
            is_ready = true;
            match token - first_token(self.id) {
                token::INBOX => self.inbox.reset(),
                token::JOURNAL => {
                    _ = rustix::io::read(self.engine.journal_mut().wake_fd(), &mut [0; 8]);
                }
                token::LIBRARY => self.library.handle_sockets(),
                _ => self.net.ready(token, flags, now(), &mut self.messages),
            }
        }
        is_ready
    }

    fn hand_in(&mut self, poller: &mut Poller) -> Result<(), Error> {
        self.has_only_looked =
            self.messages.is_empty() && self.inputs.is_empty() && self.now < self.deadline;
        self.report_flush()?;
        self.admit_library_calls();

        let mut messages = std::mem::take(&mut self.messages);
        for (from, wire) in messages.drain(..) {
            match wire {
                Wire::Engine(message) => {
                    self.has_traffic |= message.is_part_of_call();
                    self.engine.handle_message(from, message);
                }
                Wire::Heartbeat(number, message) => {
                    if let Some(shard) = ShardId::new(number.into()) {
                        let input = Input::Message(from, message.into());
                        self.common.mailboxes.shard(shard).post(input);
                    }
                }
                Wire::Control(control) => self.handle_control(from, control),
            }
        }
        self.messages = messages;
        let mut inputs = std::mem::take(&mut self.inputs);
        for input in inputs.drain(..) {
            self.has_traffic |= matches!(input, Input::MountCall(..) | Input::Forwarded(..));
            self.handle_input(input);
        }
        self.inputs = inputs;

        if self.engine.share_deadline() <= self.now {
            self.take_outputs(poller)?;
            self.engine.admit_share();
        }
        Ok(())
    }

    fn handle_input(&mut self, input: Input) {
        match input {
            Input::MountCall(id, call) => self.hand_in_from_mount(id, call),
            Input::Forwarded(id, call, role) => self.hand_in_forwarded(id, call, role),
            Input::Connection(accepted) => self.net.adopt(accepted, self.now, &mut self.messages),
            Input::Message(from, message) => self.engine.handle_message(from, *message),
            Input::SendHeartbeat(to, shard, message) => {
                self.net.send(to, Lane::Heartbeat, Wire::Heartbeat(shard.index() as u8, *message));
            }
            Input::Interrupt(id) => self.engine.handle_interrupt(id),
            Input::Exit(process) => {
                self.library.handle_exit(process);
                self.admit_library_calls();
                self.engine.handle_host(HostEvent::Exited(process));
            }
            Input::Event(event) => {
                self.is_untidy = true;
                self.engine.handle_event(event);
            }
            Input::Invalidated(invalidation) => self.engine.handle_invalidated(&invalidation),
            Input::Raised(id) => self.library.handle_raised(id),
            Input::Task(task) => task(self),
            Input::TendMount => self.tend_at = self.now,
        }
    }

    /// Takes a message that is for the coordinator, from a peer or from this node itself.
    pub(super) fn handle_control(&self, from: NodeId, control: Control) {
        let scrub = if let Control::TakeScrub(order, _) = control { Some(order) } else { None };
        self.notify(Notice::Control(from, control));
        // The store must have the order before it has any record beyond the scrubbed position.
        if let Some(order) = scrub {
            self.common.store.scrub(order);
        }
    }

    fn carry_out(&mut self, poller: &mut Poller) -> Result<(), Error> {
        let mut again = true;
        while again {
            self.deadline = self.engine.turn();
            self.confirm_changes();
            again = self.take_outputs(poller)?;
            self.deadline = self.deadline.min(self.net.flush(self.now));
            // On tmpfs the flush completes at once, so a replica acknowledges in this same turn.
            self.engine.journal_mut().start_flush();
            again |= self.report_flush()?;
            self.replies.deliver(&self.common.completions, self.now);
        }
        self.note_load(poller);
        if self.library.has_new_changes() {
            self.confirm_changes();
        }
        self.finish_syncs();
        self.tend_mount();
        self.deadline = self.deadline.min(self.engine.share_deadline()).min(self.tend_at);
        if !self.has_only_looked || self.library.lacks_permit() {
            self.library.refresh_permits(|volume| self.engine.permit(volume));
            self.engine.handle_permits_published();
        }
        self.library.turn();
        for job in self.jobs.drain(..) {
            self.common.store.submit(job);
        }
        while let Some((peer, name)) = self.net.pop_lookup() {
            self.common.mailboxes.coordinator().post(Notice::LookUp(peer, name));
        }
        while let Some(query) = self.net.pop_query() {
            self.notify(Notice::Query(query));
        }
        while let Some((endpoint, accepted)) = self.net.pop_accepted() {
            let mailboxes = &self.common.mailboxes;
            match endpoint {
                Endpoint::Engine(shard) => mailboxes.shard(shard).post(Input::Connection(accepted)),
                Endpoint::Bulk(shard) => mailboxes.tell(shard, |it| it.bulk.adopt(accepted)),
            }
        }
        Ok(())
    }

    /// Tells the thread, the pace and the store what the turn has brought. It follows the engine's turn,
    /// since a replica writes its records only there.
    fn note_load(&mut self, poller: &mut Poller) {
        let journal = self.engine.journal_mut();
        let (appended, fill) = (journal.appended(), journal.fill());
        let has_appended = std::mem::replace(&mut self.appended, appended) != appended;
        if std::mem::take(&mut self.has_traffic) || has_appended {
            poller.note_traffic(self.now);
        }
        self.common.store.set_urgent(fill >= FILL_URGENT);
        if fill >= FILL_BACKLOG {
            self.common.pace.note_backlog();
        }
    }

    /// Takes the engine's outputs, and hands in the calls that its answers lead to, until there are
    /// no more of either. Returns whether the engine was handed anything.
    fn take_outputs(&mut self, poller: &mut Poller) -> Result<bool, Error> {
        let mut was_called = false;
        loop {
            while let Some(output) = self.engine.poll() {
                self.has_only_looked &= matches!(output, Output::Answer(..));
                match output {
                    Output::Answer(id, answer) => was_called |= self.answer(id, answer),
                    Output::Forward(id, call, role) => was_called |= self.forward(id, *call, role),
                    Output::Invalidation(invalidation) => self.invalidate(invalidation, poller),
                    Output::Drain(drain) => self.drain(drain),
                    Output::AwaitCommit(wait) => {
                        let shard = ShardId::of(wait.volume);
                        self.common.mailboxes.report(shard, HostEvent::AwaitCommit(wait));
                    }
                    Output::Wake(volume) => {
                        let wake = move |shard: &mut Self| shard.engine.wake_route(volume);
                        self.common.mailboxes.tell(ShardId::of(volume), wake);
                    }
                    Output::Relay(to, from, message) => {
                        let relay =
                            move |shard: &mut Self| shard.engine.handle_message(from, message);
                        self.common.mailboxes.tell(to, relay);
                    }
                    Output::Inspect(inspection) => self.inspect(inspection),
                    Output::FindSleepers(head) => self.find_sleepers(head),
                    Output::CheckRefusal(refused) => {
                        let blocked = ProcStatus::blocked_signals(refused.thread);
                        if !blocked.is_some_and(emberfs_shm::is_upgrade_mask) {
                            self.engine.handle_host(HostEvent::SeenRefusal(refused));
                        }
                    }
                    Output::Search(search) => self.search(search),
                    Output::Watch(process) => {
                        if !self.common.mount.processes().watch(process) {
                            self.common.mailboxes.shard(self.id).post(Input::Exit(process));
                        }
                    }
                    Output::StopLogging => self.library.stop_logging(),
                    Output::Watched(volume, events) => self.common.notifier.notify(volume, events),
                    Output::NoRoomUnderLock(process) => self.fail_stop.before_refusal(process.pid),
                    Output::LockPassed => poller.note_handoff(self.now),
                    Output::Send(to, message) => self.send(to, message),
                    Output::Store(job) => self.jobs.push(job),
                    Output::Map(request) => self.notify(Notice::AskMap(request)),
                    Output::Remember(entry) => self.notify(Notice::Remember(entry)),
                    Output::StoreDamaged => {
                        if !self
                            .common
                            .is_store_damaged
                            .swap(true, std::sync::atomic::Ordering::Relaxed)
                        {
                            self.notify(Notice::StoreDamaged);
                        }
                    }
                }
            }
            if !self.admit_library_calls() {
                return Ok(was_called);
            }
            was_called = true;
        }
    }

    fn send(&mut self, to: NodeId, message: Message) {
        // With a link of its own for each shard's heartbeats, an idle node used four times the CPU.
        if message.is_heartbeat() {
            let input = Input::SendHeartbeat(to, self.id, message.into());
            return self.common.mailboxes.shard(ShardId::FIRST).post(input);
        }
        if message.is_chunk() {
            return self.bulk.send(to, message);
        }
        if message.is_hint() {
            return self.net.send_by(to, Lane::Data, Wire::Engine(message), self.now + HINT_WAIT);
        }
        let bypasses_data = message.is_ack() && self.net.is_receiving_bulk(to, self.now);
        let lane = if bypasses_data { Lane::Heartbeat } else { Lane::Data };
        self.net.send(to, lane, Wire::Engine(message));
    }

    fn notify(&self, notice: Notice) {
        self.common.mailboxes.coordinator().post(notice);
    }

    /// Whether a flush has ended. On tmpfs this also goes on reclaiming space.
    fn advance_journal(&mut self) -> Result<bool, Error> {
        let journal = self.engine.journal_mut();
        let ended = journal.flushed().map_err(Error::Flush)? != self.flushed;
        journal.start_flush();
        Ok(ended)
    }

    /// Tells the engine how far the journal is durable, and returns whether that has advanced.
    fn report_flush(&mut self) -> Result<bool, Error> {
        let mark = self.engine.journal_mut().flushed().map_err(Error::Flush)?;
        let is_news = std::mem::replace(&mut self.flushed, mark) != mark;
        if is_news {
            self.has_only_looked = false;
            self.engine.handle_event(Event::Flushed(mark));
        }
        Ok(is_news)
    }
}

/// What the coordinator's tasks may use. The turn in which a task runs carries out its effects.
impl Shard {
    pub(super) const fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    pub(super) const fn net(&mut self) -> &mut Net<Wire> {
        &mut self.net
    }

    /// Changes whom and how the shard's links reach, its bulk links included.
    pub(super) fn configure_links(
        &mut self,
        change: impl FnOnce(&mut Net<Wire>) + Clone + Send + 'static,
    ) {
        self.bulk.tell(change.clone());
        change(&mut self.net);
    }

    pub(super) fn traffic(&self) -> std::collections::BTreeMap<NodeId, Traffic> {
        let mut totals = self.net.traffic();
        self.bulk.add_traffic(&mut totals);
        totals
    }

    pub(super) const fn library(&mut self) -> &mut Server {
        &mut self.library
    }

    pub(super) const fn activity(&mut self) -> &mut Activity {
        &mut self.activity
    }
}

fn wall_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Realtime);
    Timestamp { seconds: time.tv_sec, nanos: time.tv_nsec.cast_unsigned() as u32 }
}
