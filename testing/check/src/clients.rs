//! The client processes of one machine. It starts them, and occasionally kills, freezes or replaces
//! one.
//!
//! Within milliseconds of a fault, most clients are blocked in a call, just when wrong answers are
//! most likely. So new short-lived clients keep arriving as well, as deliveries would.
//!
//! No step waits for a process to exit until the run ends, because a process whose daemon is frozen
//! cannot exit.

use std::mem;
use std::ops::AddAssign;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, ValueEnum};
use emberfs_harness::wait_for;
use emberfs_history::{Fault, FaultKind, Nanos, Plan, Process};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};

use crate::client::{Orders, Role, SURE, UNSURE, Workload};
use crate::clock::{Clock, nanos};
use crate::history_log::{HistoryLog, Line};

/// Writers are numbered from their node's number times this.
pub const WRITERS_PER_NODE: u32 = 10_000_000;

const TICK: Duration = Duration::from_millis(50);

/// How long a short-lived client stays, unless it is stuck, and how many may be there at once.
const SHORT_LIFE: Duration = Duration::from_millis(300);
const SHORT_LIVED_MAX: usize = 64;

/// What the clients do. All recorders of a run must agree on it.
#[derive(Args)]
pub struct Load {
    /// The random seed for the calls and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many nodes there are
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..400))]
    pub nodes: u32,
    /// Client processes on each node
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..1000))]
    clients: u32,
    /// How many of the clients only update the locked files
    #[arg(long, value_name = "N", default_value_t = 0)]
    contenders: u32,
    /// The size of every write. Large writes are throttled, so give them a longer --rest-ms
    #[arg(long, value_name = "BYTES", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(16..=500_000))]
    write_size: u32,
    /// The number of shared logs, overwritten files and locked files on each volume
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    shared: u32,
    /// The mean pause between a client's sequences of calls
    #[arg(long, value_name = "MS", default_value_t = 5)]
    rest_ms: u64,
    /// How the clients reach the node
    #[arg(long, default_value = "mixed")]
    pub way: Way,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Way {
    Mount,
    Library,
    /// Every other process has the library preloaded
    Mixed,
}

/// What was done to client processes.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub killed: usize,
    pub frozen: usize,
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.killed += other.killed;
        self.frozen += other.frozen;
    }
}

/// One node's mount, and how to start processes on it.
pub struct Machine {
    pub node: u32,
    boot: u32,
    next_writer: AtomicU32,
    clients: u32,
    contenders: u32,
    plan: Plan,
    way: Way,
    program: PathBuf,
    freezes_clients: bool,
    clock: Clock,
    dirs: Vec<PathBuf>,
    out: PathBuf,
}

impl Machine {
    /// `boot` must exceed the number of writers that the node has had before.
    pub fn new(
        load: &Load,
        node: u32,
        boot: u32,
        dirs: Vec<PathBuf>,
        out: PathBuf,
    ) -> Result<Self> {
        let (program, way) = (emberfs_harness::installed_command()?, load.way);
        let seats = load.nodes * load.clients;
        let plan = Plan {
            shared_logs: load.shared,
            counters: load.shared,
            block_files: load.shared * load.nodes,
            cell_bytes: load.write_size as usize,
            rest: Duration::from_millis(load.rest_ms),
            ..Plan::new(load.seed, dirs.len() as u32, seats)
        };
        let next_writer = AtomicU32::new(node * WRITERS_PER_NODE + boot);
        let (clients, contenders, clock) = (load.clients, load.contenders, Clock::kept_in(&out)?);
        Ok(Self {
            node,
            boot,
            next_writer,
            clients,
            contenders,
            plan,
            way,
            program,
            freezes_clients: true,
            clock,
            dirs,
            out,
        })
    }

    /// Has clients use the library of whichever build is installed as `command`. None is frozen,
    /// because a stopping daemon waits only briefly for a process to release its locks.
    pub fn prepare_for_upgrade(&mut self, command: PathBuf) {
        (self.program, self.freezes_clients) = (command, false);
    }

    pub fn start(&self, role: Role) -> Result<Member> {
        let Self { node, boot, plan, clock, .. } = *self;
        let writer = self.next_writer.fetch_add(1, Relaxed);
        let logs = self.way == Way::Library || (self.way == Way::Mixed && writer.is_multiple_of(2));
        let by = Process { writer, node, boot, logs };
        let orders =
            Orders { role, by, plan, clock, dirs: self.dirs.clone(), out: self.out.clone() };
        let mut command = Command::new(&self.program);
        if logs {
            // Half of the library's clients keep their descriptors lazy.
            let descriptors = ["lazy", "real", "lazy", "mixed"][writer as usize / 2 % 4];
            command.arg("exec").arg(&self.program).env("EMBERFS_DESCRIPTORS", descriptors);
        }
        command.args(["check", "client"]).arg(serde_json::to_string(&orders)?);
        let child = command.stdin(Stdio::piped()).spawn().context("cannot start a client")?;
        Ok(Member { child, writer, frozen: None, was_killed: false })
    }

    /// Runs a preparer or an auditor, and returns whether none of its calls failed. The timeout is
    /// renewed while the process makes progress, but not beyond `until`.
    pub fn complete(&self, role: Role, until: Nanos) -> Result<bool> {
        let mut member = self.start(role)?;
        let log = HistoryLog::open(&self.out, &member.writer.to_string())?;
        loop {
            let length = log.length();
            match member.join() {
                Err(_)
                    if log.length() > length
                        && self.clock.now() < until
                        && member.ending()?.is_none() => {}
                outcome => return outcome,
            }
        }
    }

    /// Keeps one worker running in every seat while `goes_on`, and then waits for the workers to
    /// exit. Fails if one crashes or hangs.
    pub fn work(&self, goes_on: impl Fn() -> bool) -> Result<Tally> {
        let seed = self.plan.seed ^ u64::from(self.next_writer.load(Relaxed)) << 32;
        let mut clients = Clients {
            machine: self,
            rng: SmallRng::seed_from_u64(seed),
            seated: Vec::new(),
            short_lived: Vec::new(),
            leaving: Vec::new(),
            faults: HistoryLog::open(&self.out, &format!("faults-{}-{}", self.node, self.boot))?,
            tally: Tally::default(),
        };
        for chair in 0..self.clients {
            let member = clients.start_client(chair)?;
            clients.seated.push(member);
        }
        while goes_on() {
            thread::sleep(TICK);
            clients.start_short_lived()?;
            clients.tend()?;
        }
        clients.dismiss()
    }
}

/// A client process. Dropping it kills it.
pub struct Member {
    child: Child,
    writer: u32,
    /// Since when, and until when.
    frozen: Option<(Nanos, Nanos)>,
    was_killed: bool,
}

impl Member {
    /// Tells it to close its files and end.
    fn dismiss(&mut self) {
        self.child.stdin = None;
    }

    /// Dismisses it and waits. Returns whether none of its calls failed.
    pub fn join(&mut self) -> Result<bool> {
        self.dismiss();
        let what = format!("writer {} to end: see the last call on its history log", self.writer);
        wait_for(&what, || self.ending().transpose())?
    }

    fn ending(&mut self) -> Result<Option<bool>> {
        let Some(status) = self.child.try_wait()? else { return Ok(None) };
        let is_sure = status.success() || status.code() == Some(SURE.into());
        let is_normal = self.was_killed || is_sure || status.code() == Some(UNSURE.into());
        ensure!(is_normal, "writer {} crashed: {status}", self.writer);
        Ok(Some(is_sure))
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        _ = self.child.kill();
    }
}

struct Clients<'a> {
    machine: &'a Machine,
    rng: SmallRng,
    seated: Vec<Member>,
    /// The short-lived clients, each with the time at which it is dismissed.
    short_lived: Vec<(Nanos, Member)>,
    /// Those that were replaced and have yet to end, each with when that was.
    leaving: Vec<(Nanos, Member)>,
    faults: HistoryLog,
    tally: Tally,
}

impl Clients<'_> {
    fn start_client(&mut self, chair: u32) -> Result<Member> {
        let Machine { node, clients, contenders, plan, .. } = *self.machine;
        let only = self.rng.random_bool(0.6).then(|| self.rng.random_range(0..plan.volumes));
        let seat = (node - 1) * clients + chair;
        let workload = match chair.checked_sub(contenders) {
            None => Workload::Contender,
            Some(chair) if chair % 4 == 1 => Workload::Deliverer,
            Some(_) => Workload::General,
        };
        self.machine.start(Role::Worker { seat, only, workload })
    }

    fn start_short_lived(&mut self) -> Result<()> {
        let now = self.machine.clock.now();
        for (until, mut client) in mem::take(&mut self.short_lived) {
            if until <= now {
                client.dismiss();
            }
            if client.ending()?.is_none() {
                self.short_lived.push((until, client));
            }
        }
        if self.short_lived.len() < SHORT_LIVED_MAX && self.rng.random() {
            let Machine { clients, contenders, .. } = *self.machine;
            let chair = self.rng.random_range(contenders.min(clients - 1)..clients);
            let client = self.start_client(chair)?;
            self.short_lived.push((now + nanos(SHORT_LIFE), client));
        }
        Ok(())
    }

    fn tend(&mut self) -> Result<()> {
        let now = self.machine.clock.now();
        for chair in 0..self.seated.len() {
            if self.seated[chair].frozen.is_some_and(|(_, until)| until <= now) {
                self.thaw(chair)?;
            }
        }
        for (at, mut member) in mem::take(&mut self.leaving) {
            match member.ending()? {
                Some(_) => self.record_kill(at, &member)?,
                None => self.leaving.push((at, member)),
            }
        }
        // A process lives for about twenty seconds, so most see a fault from beginning to end.
        let chair = self.rng.random_range(0..self.seated.len());
        let is_due = self.rng.random_bool((self.seated.len() as f64 / 300.0).min(1.0));
        if !is_due || self.seated[chair].frozen.is_some() || self.leaving.len() > self.seated.len()
        {
            return Ok(());
        }
        let lot = self.rng.random_range(0..4);
        if lot == 0 && self.machine.freezes_clients {
            let longest = if self.rng.random_bool(0.3) { 7.0 } else { 1.0 };
            let timed_fault = Duration::from_secs_f64(self.rng.random_range(0.0..longest));
            self.seated[chair].signal(Signal::STOP)?;
            self.seated[chair].frozen = Some((now, now + nanos(timed_fault)));
            self.tally.frozen += 1;
            return Ok(());
        }
        let successor = self.start_client(chair as u32)?;
        let mut member = mem::replace(&mut self.seated[chair], successor);
        if lot > 1 && member.ending()?.is_none() {
            member.signal(Signal::KILL)?;
            member.was_killed = true;
            self.tally.killed += 1;
        }
        member.dismiss();
        self.leaving.push((self.machine.clock.now(), member));
        Ok(())
    }

    fn thaw(&mut self, chair: usize) -> Result<()> {
        let member = &mut self.seated[chair];
        let Some((start, _)) = member.frozen.take() else { return Ok(()) };
        member.signal(Signal::CONT)?;
        let Machine { node, clock, .. } = *self.machine;
        let kind = FaultKind::Frozen(member.writer);
        self.faults.append(&Line::Fault(Fault { node, kind, start, end: clock.now() }))
    }

    fn record_kill(&self, at: Nanos, member: &Member) -> Result<()> {
        if member.was_killed {
            HistoryLog::open(&self.machine.out, &member.writer.to_string())?
                .append(&Line::Killed(at))?;
        }
        Ok(())
    }

    fn dismiss(mut self) -> Result<Tally> {
        for chair in 0..self.seated.len() {
            self.thaw(chair)?;
            self.seated[chair].dismiss();
        }
        self.short_lived.iter_mut().for_each(|(_, client)| client.dismiss());
        for (at, mut member) in
            mem::take(&mut self.leaving).into_iter().chain(mem::take(&mut self.short_lived))
        {
            member.join()?;
            self.record_kill(at, &member)?;
        }
        self.seated.iter_mut().try_for_each(|member| member.join().map(drop))?;
        Ok(self.tally)
    }
}
