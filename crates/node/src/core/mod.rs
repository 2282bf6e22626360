//! The core thread: one loop that feeds the engine and carries out what it decides.
//!
//! A turn gathers inputs, *then* reads the clock, and hands them in: so every lease is checked at a
//! time after the call began (R10). Outputs leave in order of how long others will take over them:
//! messages, the journal's flush, answers, and last the jobs for other threads.
//!
//! The process logs are polled, not watched. What was in them when the clock was read is handed in
//! first, so that every other input finds the writes that returned before it was sent (R2, R9).
//!
//! Each source gives a bounded amount in a turn. All are watched by level, so the rest of a flood
//! simply comes in the next turn, after the others have had theirs.

mod admin;
mod calls;
mod couriers;
mod errands;
mod fleet;
mod keeping;
mod polling;
mod roll_call;
mod stopping;
mod surveys;
mod wire;

use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use emberfs_channel::now;
use emberfs_engine::{Admission, Output};
use emberfs_fuse::{Handles, Processes, Request, Session, Space};
use emberfs_log::{FileJournal, MappedLedger};
use emberfs_net::{Lane, Net, Settings, Tls};
use emberfs_server::opener::Opener;
use emberfs_server::{Server, Tree};
use emberfs_types::{Event, Instant, JournalMark, NodeId, ProcessId, StoreJob, Timestamp};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};
use tracing::{info, warn};

use crate::activity::Activity;
use crate::moves::Herald;
use crate::process::StopSignals;
use crate::{Config, ConfigError, Error};
use calls::Watching;
use couriers::{Couriers, Delivery};
pub use errands::Bell;
use errands::{Errand, Errands};
use keeping::Keeper;
use polling::Poller;
use stopping::{LINGER, Stopping};
use wire::Wire;

/// What epoll reports. The network has all tokens from [`token::NET`] up.
mod token {
    pub const MOUNT: u64 = 0;
    pub const EXITS: u64 = 1;
    pub const BELL: u64 = 2;
    pub const JOURNAL: u64 = 3;
    pub const SIGNALS: u64 = 4;
    pub const LIBRARY: u64 = 5;
    pub const WARDEN: u64 = 8;
    pub const NET: u64 = 16;
}

const SOURCES_PER_TURN: usize = 64;
const REQUESTS_PER_TURN: usize = 16;
const EVENTS_PER_TURN: usize = 256;
/// The kernel's timeouts stand still while the machine is suspended, and our deadlines do not.
const SLEEP_MAX: Duration = Duration::from_secs(1);

type Engine = emberfs_engine::Engine<FileJournal, emberfs_rocks::Reader, MappedLedger>;

/// What the core is made from.
pub struct Parts {
    pub engine: Engine,
    pub session: Session,
    pub opener: Option<Opener>,
    pub store: emberfs_rocks::Service,
    pub map: emberfs_map::Service,
    pub herald: Herald,
    pub tls: Option<Tls>,
    pub bell: Bell,
    pub signals: StopSignals,
    pub started: Instant,
}

/// What has been read and not yet handed in.
#[derive(Default)]
struct Inputs {
    requests: Vec<Request>,
    messages: Vec<(NodeId, Wire)>,
    exits: Vec<ProcessId>,
    /// Another thread has news.
    rung: bool,
    signalled: bool,
}

pub struct Core {
    engine: Engine,
    epoll: Arc<OwnedFd>,
    poller: Poller,
    session: Session,
    library: Server,
    admission: Admission,
    couriers: Couriers,
    deliveries: Vec<Delivery>,
    processes: Processes,
    handles: Handles,
    net: Net<Wire>,
    store: emberfs_rocks::Service,
    map: emberfs_map::Service,
    herald: Herald,
    errands: Errands,
    bell: Bell,
    signals: StopSignals,
    about: admin::About,
    activity: Activity,
    surveys: surveys::Surveys,
    inquiries: Vec<admin::Inquiry>,
    keeper: Keeper,
    peers: fleet::Peers,
    flushed: JournalMark,
    jobs: Vec<StoreJob>,
    /// When the present turn began, and when the next is wanted.
    now: Instant,
    deadline: Instant,
    stopping: Option<Stopping>,
}

impl Core {
    pub fn new(config: &Config, file: PathBuf, parts: Parts) -> Result<Self, Error> {
        let Parts {
            mut engine,
            mut session,
            opener,
            store,
            map,
            herald,
            tls,
            bell,
            signals,
            started,
        } = parts;
        let epoll = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC)?);
        let processes = Processes::new()?;
        let spin = polling::waiters_poll_for(config.polling);
        let (runtime_dir, (kernel, backlog)) = (config.runtime_dir(), session.notifier()?);
        let mut library =
            Server::start(&runtime_dir, &config.mount, spin, config.fail_stop(), kernel, opener)?;
        if !spin.is_zero() {
            library.allow_tight_polling(polling::tight(engine.journal_mut().is_volatile()));
        }
        for (source, token) in [
            (library.as_fd(), token::LIBRARY),
            (session.as_fd(), token::MOUNT),
            (backlog, token::MOUNT),
            (processes.as_fd(), token::EXITS),
            (bell.as_fd(), token::BELL),
            (signals.as_fd(), token::SIGNALS),
        ] {
            epoll::add(&epoll, source, EventData::new_u64(token), EventFlags::IN)?;
        }
        match session.call_warden(&config.runtime_dir()) {
            Ok(warden) => {
                epoll::add(&epoll, warden, EventData::new_u64(token::WARDEN), EventFlags::IN)?;
            }
            Err(error) => warn!("pages may go stale until the supervisor is restarted: {error}"),
        }
        let (flushes, once) = (engine.journal_mut().wake_fd(), EventFlags::IN | EventFlags::ET);
        epoll::add(&epoll, flushes, EventData::new_u64(token::JOURNAL), once)?;

        let Config { cluster, node, listen, peers, .. } = config.clone();
        let pumps = polling::helpers_may_poll(config.polling);
        let settings = Settings { cluster, node, listen, peers, tls, pumps };
        let net = Net::new(settings, epoll.clone(), token::NET).map_err(|error| {
            let fix = "stop what has the port, or give a free port on an address of this machine";
            ConfigError::field("listen", format!("({listen}) cannot be used: {error}"), fix)
        })?;
        let mut core = Self {
            engine,
            epoll,
            poller: Poller::new(config.polling),
            session,
            library,
            admission: Admission::default(),
            couriers: Couriers::start(polling::couriers(config.polling))?,
            deliveries: Vec::new(),
            processes,
            handles: Handles::default(),
            net,
            store,
            map,
            herald,
            errands: Errands::start(&config.runtime_dir(), &bell)?,
            bell,
            signals,
            about: admin::About { config: config.clone(), file, started },
            inquiries: Vec::new(),
            keeper: Keeper::default(),
            peers: fleet::Peers::new(config),
            activity: Activity::default(),
            surveys: surveys::Surveys::default(),
            flushed: JournalMark::default(),
            jobs: Vec::new(),
            now: started,
            deadline: started,
            stopping: None,
        };
        core.restore_faults()?;
        Ok(core)
    }

    /// Serves until a signal says to stop, or it cannot go on.
    pub fn run(mut self) -> Result<(), Error> {
        if let Err(error) = self.serve() {
            // Dropping would wait for threads that may be stuck on the very disk that has failed.
            std::mem::forget(self);
            return Err(error);
        }
        self.store.shutdown();
        info!("stopped");
        Ok(())
    }

    fn serve(&mut self) -> Result<(), Error> {
        let mut inputs = Inputs { exits: self.engine.processes(), ..Inputs::default() };
        inputs.exits.extend(self.library.processes());
        inputs.exits.retain(|&process| !self.processes.watch(process));
        let mut ready = Vec::with_capacity(SOURCES_PER_TURN);
        let mut now = now();
        while !self.has_stopped(now) {
            self.wait(now, &mut ready)?;
            let mut is_due = !ready.is_empty();
            for event in ready.drain(..) {
                self.gather(event, &mut inputs)?;
            }
            now = self::now();
            is_due |= now >= self.deadline || self.library.has_records();
            if self.advance_journal()? || is_due {
                self.now = now;
                self.engine.set_time(now, wall_clock());
                self.activity.set_time(now);
                self.hand_in(&mut inputs, now)?;
                self.carry_out(now)?;
            } else {
                self.engine.use_lull();
                self.poller.idle(now);
            }
        }
        Ok(())
    }

    fn wait(&mut self, now: Instant, ready: &mut Vec<epoll::Event>) -> Result<(), Error> {
        let (polls, journal) = (self.poller.polls(now), self.engine.journal_mut());
        journal.set_polling(polls && self.poller.helpers_too);
        let sleeps = !polls && journal.may_sleep() && self.library.may_sleep();
        let longest = if self.stopping.is_some() { LINGER } else { SLEEP_MAX };
        let timeout = if sleeps { (self.deadline - now).min(longest) } else { Duration::ZERO };
        let timeout = timeout.try_into().expect("a second is a valid timeout");
        let woken = epoll::wait(&self.epoll, spare_capacity(ready), Some(&timeout));
        self.library.woke();
        match woken {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn gather(&mut self, event: epoll::Event, inputs: &mut Inputs) -> Result<(), Error> {
        match event.data.u64() {
            token::MOUNT => {
                while inputs.requests.len() < REQUESTS_PER_TURN
                    && let Some(request) =
                        self.session.receive(&mut self.processes, &mut self.handles)?
                {
                    inputs.requests.push(request);
                }
            }
            token::WARDEN => {
                let calls = std::iter::from_fn(|| self.session.hear_warden());
                inputs.requests.extend(calls.map(|(id, call)| Request::Call(id, call)));
            }
            token::EXITS => inputs.exits.extend(self.processes.exited()),
            token::BELL => inputs.rung = self.bell.take(),
            token::LIBRARY => self.library.handle_sockets(&mut self.processes),
            token::JOURNAL => {}
            token::SIGNALS => inputs.signalled = self.signals.take(),
            token => self.net.ready(token, event.flags, now(), &mut inputs.messages),
        }
        Ok(())
    }

    fn hand_in(&mut self, inputs: &mut Inputs, now: Instant) -> Result<(), Error> {
        let is_traffic = |(_, wire): &(NodeId, Wire)| match wire {
            Wire::Engine(message) => !message.is_heartbeat(),
            _ => false,
        };
        let tree = Tree { shape: self.engine.shape(), leads: &|volume| self.engine.leads(volume) };
        let has_records = self.library.gather(now, &mut self.handles, tree);
        if has_records || !inputs.requests.is_empty() || inputs.messages.iter().any(is_traffic) {
            self.poller.note_traffic(now);
        }
        self.report_flush()?;
        while let Some((id, call)) = self.library.next_call() {
            self.admit(id, call);
        }
        for (from, wire) in inputs.messages.drain(..) {
            match wire {
                Wire::Engine(message) => self.engine.handle_message(from, message),
                Wire::Survey(word) => self.hear_of_survey(from, word),
                Wire::GiveUp(node) => self.engine.give_up_on(node),
                Wire::Missing(node) => self.answer_roll_call(from, node),
                Wire::Heard(node) => self.handle_sighting(from, node, now),
                Wire::Step(volume, step) => _ = self.take_step(volume, step),
            }
        }
        for request in inputs.requests.drain(..) {
            match request {
                Request::Call(id, call) => self.hand_in_from_mount(id, call),
                Request::Interrupt(id) => self.engine.handle_interrupt(id),
                Request::StatFs(id) => {
                    let emberfs_rocks::Space { total, available, .. } = self.store.space();
                    self.session.answer_statfs(id, Space { total, available });
                }
            }
        }
        for process in inputs.exits.drain(..) {
            self.library.handle_exit(process);
            self.admission.handle_exit(process);
            self.hand_in_admitted();
            self.engine.handle_exit(process);
        }
        if std::mem::take(&mut inputs.rung) {
            self.hear_other_threads(now);
        }
        self.expire_inquiries(now);
        self.plan(now);
        if std::mem::take(&mut inputs.signalled) {
            self.begin_stopping()?;
        }
        if self.admission.deadline() <= now {
            self.exchange_calls();
            self.admission.admit_share(now);
            self.hand_in_admitted();
        }
        Ok(())
    }

    fn hear_other_threads(&mut self, now: Instant) {
        for _ in 0..EVENTS_PER_TURN {
            if let Some(event) = self.store.try_recv() {
                self.engine.handle_event(Event::Store(event));
            } else if let Some((id, finding)) = self.store.try_recv_finding() {
                self.pass_on_finding(id, finding);
            } else if let Some(errand) = self.errands.try_recv() {
                match errand {
                    Errand::Resolved(peer, addresses) => self.net.set_addresses(peer, addresses),
                    Errand::Admin(request, reply) => self.attend(request, reply, now),
                }
            } else if let Some(members) = self.map.try_recv_members() {
                self.learn_members(members, now);
            } else if let Some(event) = self.map.try_recv() {
                self.herald.note(&event);
                self.hear_map(event);
            } else {
                return;
            }
        }
        self.bell.ring();
    }

    fn carry_out(&mut self, now: Instant) -> Result<(), Error> {
        let mut again = true;
        while again {
            self.deadline = self.engine.turn();
            while let Some(output) = self.engine.poll() {
                match output {
                    Output::Send(to, message) => {
                        let aside = message.is_heartbeat()
                            || (message.is_ack() && self.net.is_receiving_bulk(to, now));
                        let lane = if aside { Lane::Heartbeat } else { Lane::Data };
                        self.net.send(to, lane, Wire::Engine(message));
                    }
                    Output::Store(job) => self.jobs.push(job),
                    Output::Map(request) => self.map.submit(request),
                    Output::Remember(entry) => self.map.remember(*entry),
                    Output::StoreDamaged => return Err(Error::StoreDamaged),
                }
            }
            self.deadline = self.deadline.min(self.net.flush(now));
            // On tmpfs the flush is over at once, and a replica acknowledges in this same turn.
            self.engine.journal_mut().start_flush();
            again = self.report_flush()?;
            again |= self.exchange_calls();
        }
        if self.engine.take_lock_passed() {
            self.poller.note_relay(now);
        }
        self.admission.look_ahead(|| self.engine.uncommitted());
        self.deadline = self.deadline.min(self.admission.deadline());
        let (tend_at, again) = self.session.tend(now, &Watching(&self.engine));
        for (id, call) in again {
            self.hand_in_from_mount(id, call);
        }
        self.deadline = self.deadline.min(tend_at);
        self.library.turn(|volume| self.engine.permit(volume));
        for job in self.jobs.drain(..) {
            self.store.submit(job);
        }
        while let Some((peer, name)) = self.net.pop_lookup() {
            self.errands.look_up(peer, name);
        }
        Ok(())
    }

    /// Whether a flush has ended. If not, starts any that had to wait for the disk.
    fn advance_journal(&mut self) -> Result<bool, Error> {
        let journal = self.engine.journal_mut();
        let ended = journal.flushed().map_err(Error::Flush)? != self.flushed;
        journal.start_flush();
        Ok(ended)
    }

    /// Tells the engine how far the journal is durable, and returns whether that is news.
    fn report_flush(&mut self) -> Result<bool, Error> {
        let mark = self.engine.journal_mut().flushed().map_err(Error::Flush)?;
        let is_news = std::mem::replace(&mut self.flushed, mark) != mark;
        if is_news {
            self.engine.handle_event(Event::Flushed(mark));
        }
        Ok(is_news)
    }
}

fn wall_clock() -> Timestamp {
    let time = clock_gettime(ClockId::Realtime);
    Timestamp { seconds: time.tv_sec, nanos: time.tv_nsec.cast_unsigned() as u32 }
}
