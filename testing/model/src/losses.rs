//! A model of what an fsync covers on another machine (see `primary/losses.rs` in the engine).
//!
//! There is one file. The *holder* writes it once under a write lease, and a process on the primary's
//! node logs one write. The *observer* is a third node, which opens the file and calls fsync. Either
//! node's session can expire, the observer can return, and the primary can fail. [`crate::leases`]
//! checks the messages that move a lease, so here a lease moves in one step.
//!
//! The stream can name a shared file for the holder by an exclusive lock, or in the session's list. Both
//! are added and removed under the same conditions, so the lock stands for either.

use stateright::{Model, Property};

use crate::Verdict;

/// Property: an fsync succeeds only if each write that had returned is committed, was lost before
/// the descriptor was opened, or has been reported through it.
pub const COVERED: &str = "no fsync succeeds over a lost write";
/// Property: a write that an `open` did not find never appears, so it was indeed lost by then.
pub const FINAL: &str = "a write that an open has missed is lost";
/// Property: a descriptor that was opened after the last recorded loss gets no error, unless its node
/// has been away since.
pub const SPARED: &str = "a later descriptor gets no error";
/// Property: a lock on another file does not pass on ahead of a write that its holder has made.
pub const PASSED_CLEAN: &str = "the next holder sees all that the last wrote";

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A file that is open elsewhere is leased without a lock.
    LeaseSharedFile,
    /// An unlock does not wait for the lease that came with the lock.
    UnlockKeepsLease,
    /// An fsync waits for a silent session only if that was the last to change the file.
    AwaitOnlyLastWriter,
    /// A holder's loss is kept in the primary's memory, and not in the stream.
    ForgetLosses,
    /// The loss of a holder together with the primary names no file.
    IgnoreLockedFiles,
    /// A loss is not reported to a node that had no session at the time, unless it names the file.
    IgnoreAbsence,
    /// A returning node counts as present while another still has a lease on its open file.
    ReturnBeforeRecall,
    /// A returning node counts as present while a logged write to its open file is not in the stream.
    ReturnBeforeDrain,
    /// Writes may be logged as soon as the end of the opener's session is appended.
    LogBeforeEndingCommits,
    /// An fsync is answered although its node has yet to hear of a loss.
    SyncBeforeNews,
    /// An open is answered although its node has yet to hear of a loss.
    OpenBeforeNews,
    /// A process that changes the file is no longer owed its error.
    SpareChanger,
    /// A recorded next holder gets its lock without waiting for changes to other files.
    GrantBeforeCommit,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct Losses {
    /// How many takeovers there may be.
    pub takeovers: u8,
    /// How many records may be uncommitted at once.
    pub window: usize,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
}

/// A set of the two writes.
type Writes = u8;
const LEASED: Writes = 1;
const LOGGED: Writes = 2;

/// Twice the epoch for a takeover, and one more for the holder's loss in that epoch.
type Number = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Presence {
    NoSession,
    Returning,
    /// It has missed the losses up to this one.
    Since(Number),
}

/// What the stream says, up to some record.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Stream {
    writes: Writes,
    holder_has_session: bool,
    holder_has_lock: bool,
    holder_wrote_last: bool,
    observer: Presence,
    /// Each with whether it names the file.
    losses: Vec<(Number, bool)>,
}

/// What the primary knows of the holder's lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lease {
    #[default]
    None,
    Out,
    /// An earlier primary may have granted it.
    Unknown,
    /// The same, and other calls have gone on without the holder's writes.
    PassedOver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Descriptor {
    /// The writes that its open did not find, and those that an error has since reported.
    missed: Writes,
    reported: Writes,
    last_loss_at_open: Number,
    /// It is older than its node's session.
    was_away: bool,
    is_owed: bool,
}

/// A state of the whole system.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    /// The committed stream, and then the stream after each further record.
    streams: Vec<Stream>,
    lease: Lease,
    returned: Writes,
    /// The epoch of the leased write, while the holder keeps it.
    unconfirmed: Option<u8>,
    /// The logged write is in its process log.
    is_logged: bool,
    descriptor: Option<Descriptor>,
    has_been_away: bool,
    /// The last loss that the observer has heard of.
    known: Number,
    /// The reply to an fsync that is on its way, with the writes that it lacks.
    reply: Option<Writes>,
    broken: Option<&'static str>,
}

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The holder takes the file's exclusive lock.
    Lock,
    /// It gives that up.
    Unlock,
    /// It gets the write lease.
    Grant,
    /// Its write returns.
    WriteUnderLease,
    /// The primary appends that write.
    Ship,
    /// The holder returns its lease, or tells a new primary that it has nothing to replay.
    GiveBack,
    /// Its session ends.
    ExpireHolder,
    /// A new primary stops waiting for its replay.
    PassOver,
    /// A write returns on the primary's node.
    Log,
    /// The primary appends that write.
    Drain,
    /// That writer's lock on another file goes to its recorded next holder.
    PassLock,
    /// The observer opens the file.
    Open,
    /// It changes the file.
    Change,
    /// The primary executes its fsync, or a resend of that.
    Sync,
    /// The reply arrives.
    HearReply,
    /// The observer hears of the losses.
    HearNews,
    /// Its session ends.
    ExpireObserver,
    /// It gets a new session.
    Return,
    /// The primary records that it no longer counts as away.
    Settle,
    /// The next record is committed.
    Commit,
    /// Another primary takes over, with this many of the uncommitted records.
    Takeover(usize),
}

impl State {
    fn head(&self) -> &Stream {
        self.streams.last().expect("the committed stream is always there")
    }

    fn append(&mut self, change: impl FnOnce(&mut Stream)) {
        let mut next = self.head().clone();
        change(&mut next);
        self.streams.push(next);
    }

    fn last_loss(&self) -> Number {
        self.head().losses.last().map_or(0, |it| it.0)
    }

    fn is_shared(&self) -> bool {
        self.descriptor.is_some() && self.head().observer != Presence::NoSession
    }

    const fn holder_may_owe(&self) -> bool {
        matches!(self.lease, Lease::Unknown | Lease::PassedOver)
    }

    /// Every reply waits for the records that end sessions.
    fn are_endings_committed(&self) -> bool {
        let sessions = |it: &Stream| (it.holder_has_session, it.observer == Presence::NoSession);
        self.streams.iter().all(|it| sessions(it) == sessions(self.head()))
    }

    /// Whether the observer can be answered about the file (R5, R8, R9).
    fn can_answer(&self) -> bool {
        self.head().observer != Presence::NoSession
            && self.are_endings_committed()
            && matches!(self.lease, Lease::None | Lease::PassedOver)
            && !self.is_logged
            && self.head().writes == self.streams[0].writes
    }

    fn lacking(&self) -> Writes {
        self.returned & !self.head().writes
    }

    /// The writes that have returned, and that this primary will never append.
    fn lost(&self) -> Writes {
        let leased = if matches!(self.lease, Lease::Out | Lease::Unknown) { 0 } else { LEASED };
        self.lacking() & (leased | if self.is_logged { 0 } else { LOGGED })
    }

    fn require(&mut self, property: &'static str, holds: bool) {
        self.broken = self.broken.or((!holds).then_some(property));
    }
}

impl Losses {
    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Lets a step go on if a rule allows it, or if the flaw is to leave that rule out.
    fn rule(self, allows: bool, flaw: Flaw) -> Option<()> {
        (allows || self.has(flaw)).then_some(())
    }

    /// The last loss that concerns the observer, if it has yet to hear of that.
    fn news(self, state: &State) -> Option<Number> {
        let missed = match state.head().observer {
            _ if self.has(Flaw::IgnoreAbsence) => 0,
            _ if state.descriptor.is_none_or(|it| !it.was_away) => 0,
            Presence::Since(missed) => missed,
            Presence::NoSession | Presence::Returning => Number::MAX,
        };
        let last = state.head().losses.iter().rfind(|&&(it, is_named)| is_named || it <= missed);
        last.map(|it| it.0).filter(|&it| it > state.known)
    }

    #[expect(clippy::too_many_lines, reason = "it has an arm for each step")]
    fn step(self, state: &mut State, step: Step) -> Option<()> {
        let head = state.head().clone();
        let is_quiet = state.streams.len() == 1;
        match step {
            Step::Lock => {
                (head.holder_has_session && !head.holder_has_lock).then_some(())?;
                (!state.holder_may_owe()).then(|| state.append(|it| it.holder_has_lock = true))?;
            }
            Step::Unlock => {
                head.holder_has_lock.then_some(())?;
                let is_sole = state.lease == Lease::Out && !state.is_shared();
                self.rule(state.lease == Lease::None || is_sole, Flaw::UnlockKeepsLease)?;
                state.append(|it| it.holder_has_lock = false);
            }
            Step::Grant => {
                let is_free = state.lease == Lease::None && !state.is_logged;
                (head.holder_has_session && is_free && is_quiet).then_some(())?;
                self.rule(head.holder_has_lock || !state.is_shared(), Flaw::LeaseSharedFile)?;
                (state.lease, state.streams[0].holder_wrote_last) = (Lease::Out, true);
            }
            Step::WriteUnderLease => {
                (state.lease == Lease::Out && state.returned & LEASED == 0).then_some(())?;
                (state.returned, state.unconfirmed) = (state.returned | LEASED, Some(state.epoch));
            }
            Step::Ship => {
                let is_in_time = state.unconfirmed? + 1 >= state.epoch
                    && matches!(state.lease, Lease::Out | Lease::Unknown);
                (is_in_time && head.writes & LEASED == 0).then_some(())?;
                state.append(|it| it.writes |= LEASED);
            }
            Step::GiveBack => {
                state.unconfirmed.take_if(|_| state.streams[0].writes & LEASED != 0);
                state.unconfirmed.is_none().then(|| state.lease = Lease::None)?;
            }
            Step::ExpireHolder => {
                head.holder_has_session.then_some(())?;
                let names_file = match std::mem::take(&mut state.lease) {
                    Lease::None => None,
                    Lease::Out => Some(state.is_shared()),
                    _ => Some(head.holder_has_lock && !self.has(Flaw::IgnoreLockedFiles)),
                };
                let loss = names_file.map(|it| (2 * state.epoch + 1, it));
                state.append(|it| {
                    (it.holder_has_session, it.holder_has_lock) = (false, false);
                    it.losses.extend(loss);
                });
            }
            Step::PassOver => {
                (state.lease == Lease::Unknown).then(|| state.lease = Lease::PassedOver)?;
            }
            Step::Log => {
                let is_free = matches!(state.lease, Lease::None | Lease::PassedOver);
                (is_free && !state.is_shared() && state.returned & LOGGED == 0).then_some(())?;
                self.rule(state.are_endings_committed(), Flaw::LogBeforeEndingCommits)?;
                (state.returned, state.is_logged) = (state.returned | LOGGED, true);
            }
            Step::Drain => {
                std::mem::take(&mut state.is_logged).then_some(())?;
                state.append(|it| (it.writes, it.holder_wrote_last) = (it.writes | LOGGED, false));
            }
            Step::PassLock => {
                let is_committed = head.writes == state.streams[0].writes;
                self.rule(is_committed, Flaw::GrantBeforeCommit)?;
                state.require(PASSED_CLEAN, is_committed);
            }
            Step::Open => {
                (state.descriptor.is_none() && state.can_answer()).then_some(())?;
                self.rule(self.news(state).is_none(), Flaw::OpenBeforeNews)?;
                let (missed, last_loss_at_open) = (state.lacking(), state.last_loss());
                state.descriptor = Some(Descriptor {
                    missed,
                    reported: 0,
                    last_loss_at_open,
                    was_away: false,
                    is_owed: false,
                });
            }
            Step::Change => {
                (state.can_answer() && is_quiet).then_some(())?;
                state.descriptor.as_mut()?.is_owed &= !self.has(Flaw::SpareChanger);
                state.streams[0].holder_wrote_last = false;
            }
            Step::Sync => {
                let may_be_leased = if self.has(Flaw::AwaitOnlyLastWriter) {
                    head.holder_wrote_last
                } else {
                    head.holder_has_lock || head.observer == Presence::Returning
                };
                let awaits_holder = state.holder_may_owe() && may_be_leased;
                (state.descriptor.is_some() && state.can_answer() && !awaits_holder)
                    .then_some(())?;
                self.rule(self.news(state).is_none(), Flaw::SyncBeforeNews)?;
                state.reply = Some(state.lacking());
            }
            Step::HearReply => {
                let lost = state.lost();
                let (lacking, descriptor) = (state.reply.take()?, state.descriptor.as_mut()?);
                if std::mem::take(&mut descriptor.is_owed) {
                    descriptor.reported |= lost;
                    return Some(());
                }
                let excused = descriptor.missed | descriptor.reported;
                state.require(COVERED, lacking & !excused == 0);
            }
            Step::HearNews => {
                (head.observer != Presence::NoSession).then_some(())?;
                if let Some((number, descriptor)) = self.news(state).zip(state.descriptor.as_mut())
                {
                    descriptor.is_owed = true;
                    let is_older = descriptor.last_loss_at_open < number || descriptor.was_away;
                    state.require(SPARED, is_older);
                }
                state.known = state.known.max(state.last_loss());
            }
            Step::ExpireObserver => {
                (!std::mem::replace(&mut state.has_been_away, true)).then_some(())?;
                state.append(|it| it.observer = Presence::NoSession);
            }
            Step::Return => {
                (head.observer == Presence::NoSession).then_some(())?;
                state.descriptor = state.descriptor.map(|it| Descriptor { was_away: true, ..it });
                state.append(|it| it.observer = Presence::Returning);
            }
            Step::Settle => {
                (head.observer == Presence::Returning).then_some(())?;
                let is_known =
                    state.lease == Lease::Out && (head.holder_has_lock || !state.is_shared());
                self.rule(state.lease == Lease::None || is_known, Flaw::ReturnBeforeRecall)?;
                self.rule(!state.is_logged || !state.is_shared(), Flaw::ReturnBeforeDrain)?;
                let missed = state.last_loss();
                state.append(|it| it.observer = Presence::Since(missed));
            }
            Step::Commit => (!is_quiet).then(|| drop(state.streams.remove(0)))?,
            Step::Takeover(kept) => {
                let mut stream = state.streams.swap_remove(kept);
                stream.losses.retain(|it| it.0 % 2 == 0 || !self.has(Flaw::ForgetLosses));
                state.lease = if stream.holder_has_session { Lease::Unknown } else { Lease::None };
                (state.streams, state.is_logged) = (vec![stream], false);
                state.epoch += 1;
                let loss = (2 * state.epoch, false);
                state.append(|it| it.losses.push(loss));
            }
        }
        (state.streams.len() <= self.window + 1).then_some(())
    }
}

impl Model for Losses {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let stream = Stream {
            writes: 0,
            holder_has_session: true,
            holder_has_lock: false,
            holder_wrote_last: false,
            observer: Presence::Since(0),
            losses: Vec::new(),
        };
        vec![State { streams: vec![stream], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Lock, Step::Unlock, Step::Grant, Step::WriteUnderLease, Step::Ship]);
        steps.extend([Step::GiveBack, Step::ExpireHolder, Step::PassOver]);
        steps.extend([Step::Log, Step::Drain, Step::PassLock, Step::Commit]);
        steps.extend([Step::Open, Step::Change, Step::Sync, Step::HearReply, Step::HearNews]);
        steps.extend([Step::ExpireObserver, Step::Return, Step::Settle]);
        if state.epoch < self.takeovers {
            steps.extend((0..state.streams.len()).map(Step::Takeover));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        self.step(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(COVERED, |_, state: &State| state.broken != Some(COVERED)),
            Property::always(SPARED, |_, state: &State| state.broken != Some(SPARED)),
            Property::always(PASSED_CLEAN, |_, state: &State| state.broken != Some(PASSED_CLEAN)),
            Property::always(FINAL, |_, state: &State| {
                state.descriptor.is_none_or(|it| it.missed & state.head().writes == 0)
            }),
            Property::sometimes("both writes are reported lost", |_, state: &State| {
                state.descriptor.is_some_and(|it| it.reported & !it.missed == LEASED | LOGGED)
            }),
            Property::sometimes("a shared file is leased", |_, state: &State| {
                state.lease == Lease::Out && state.is_shared() && !state.has_been_away
            }),
        ]
    }
}
