//! A model of a change in one volume that relies on a lock in another (see `primary/notes.rs` and
//! `primary/revocations.rs` in the engine).
//!
//! One process takes a lock in the *lock volume*, and sends one change to the *data volume*. The change
//! carries the tag of a note in the lock volume. A rival wants the lock. Sessions end and notes are
//! retired whenever the checker chooses, so nothing here can depend on a clock.

use stateright::{Model, Property};

use crate::Verdict;

/// Property: the change is never made after the rival has been given the lock.
pub const ORDERED: &str = "no change follows the next grant";
/// Property: the tag of a note that is still handed out is not refused.
pub const USABLE: &str = "a current tag is accepted";

/// A way to get the protocol wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A session's locks end with it, although it has notes.
    GrantBeforeRevoking,
    /// A tag is used before its note is committed.
    UseUncommittedNote,
    /// A tag from before the lock's grant is used, although that grant may be uncommitted.
    UseUncommittedGrant,
    /// The data volume forgets a revocation when the node opens a new session there.
    ForgetWithSession,
    /// A tag is checked when its call arrives, and not when it is executed.
    CheckOnArrival,
    /// A revocation is acknowledged before it is committed.
    AcknowledgeEarly,
    /// An old note is dropped without a revocation.
    DropOldNotes,
    /// The holder unlocks some time after its change has timed out, without a revocation.
    UnlockInDoubt,
    /// A tag is only an index, which can go back after an accepted loss.
    OmitEpoch,
}

/// The model, and how far to follow it.
#[derive(Clone, Copy, Debug)]
pub struct Revocation {
    /// How many notes may be made.
    pub notes: u8,
    /// How many takeovers the lock volume may have. The data volume has any number.
    pub takeovers: u8,
    /// What is wrong with the protocol, if anything.
    pub flaw: Option<Flaw>,
}

/// An epoch and an index.
type Tag = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lock {
    #[default]
    Free,
    /// By the process, through this session.
    Held(u8),
    Passed,
}

/// The lock volume's replicated state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Metadata {
    /// The node's session. All earlier ones have ended.
    session: u8,
    lock: Lock,
    /// Each with its session.
    notes: Vec<(Tag, u8)>,
    last_index: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Process {
    #[default]
    Idle,
    Holding,
    Waiting(Tag),
    TimedOut(Tag),
    Answered,
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct DataVolume {
    /// The greatest tag that is refused, and the greatest for which that is committed.
    revoked: Option<Tag>,
    committed: Option<Tag>,
    /// The change, if it has been sent in the node's present session and not been answered.
    call: Option<Tag>,
    is_parked: bool,
}

/// A state of the whole system.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epoch: u8,
    /// The lock volume's last committed state, and those after it.
    stream: Vec<Metadata>,
    /// The note that its primary still hands out. Every other is being revoked.
    current: Option<Tag>,
    notes_made: u8,
    /// The session that the node believes itself to have, and the tag that it knows.
    session: u8,
    tag: Option<Tag>,
    process: Process,
    data: DataVolume,
    has_passed: bool,
    is_late: bool,
}

/// Something that happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The process is granted the lock, ahead of the commit.
    Lock,
    /// The lock volume makes a note.
    Note,
    /// The node learns the note's tag.
    HearTag,
    /// The node sends the change.
    Send,
    /// The change gets no answer in time.
    TimeOut,
    /// The process unlocks.
    Unlock,
    /// The change arrives, and is parked.
    Park,
    /// The change is made or refused.
    Execute,
    /// The node's session with the lock volume expires or is replaced.
    EndSession,
    /// The node learns that, and fences its process.
    HearOfEnd,
    /// The node replaces its session with the data volume.
    ReplaceDataSession,
    /// The lock volume stops handing out its note.
    Retire,
    /// The data volume takes the revocation of a tag.
    Revoke(Tag),
    /// The lock volume drops a note.
    Drop(Tag),
    /// The rival is granted the lock.
    Pass,
    /// The lock volume commits its next record.
    Commit,
    /// The data volume commits its revocations.
    CommitData,
    /// The lock volume gets another primary, with this many of the uncommitted records.
    Takeover(usize),
    /// The data volume gets another primary.
    TakeoverData,
    /// The lock volume goes back to its start, while nobody relies on it.
    AcceptLoss,
}

impl State {
    fn latest(&self) -> &Metadata {
        self.stream.last().expect("the committed state is kept")
    }

    fn append(&mut self, change: impl FnOnce(&mut Metadata)) {
        let mut next = self.latest().clone();
        change(&mut next);
        self.stream.push(next);
    }

    fn has_note(&self, tag: Tag) -> bool {
        self.latest().notes.iter().any(|it| it.0 == tag)
    }
}

impl Revocation {
    /// Visits every state, or stops at the first that is wrong.
    pub fn check(self, threads: usize) -> Verdict {
        Verdict::of(self.checker(), threads)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn step_node(self, state: &mut State, step: Step) -> Option<()> {
        let has_session = state.session == state.latest().session;
        match (step, state.process) {
            (Step::Lock, Process::Idle) if has_session && !state.has_passed => {
                state.append(|it| it.lock = Lock::Held(it.session));
                state.process = Process::Holding;
                state.tag.take_if(|_| !self.has(Flaw::UseUncommittedGrant));
            }
            (Step::HearTag, _) if has_session => {
                let is_granted = state.stream[0].lock == state.latest().lock;
                let is_early = self.has(Flaw::UseUncommittedNote) && is_granted;
                (state.stream.len() == 1 || is_early).then_some(())?;
                state.tag = Some(state.current?);
            }
            (Step::Send, Process::Holding) => {
                state.process = Process::Waiting(state.tag?);
                state.data.call = state.tag;
            }
            (Step::TimeOut, Process::Waiting(tag)) => state.process = Process::TimedOut(tag),
            (Step::Unlock, Process::TimedOut(tag))
                if state.has_note(tag) && !self.has(Flaw::UnlockInDoubt) =>
            {
                return None;
            }
            (Step::Unlock, Process::TimedOut(_) | Process::Answered) if has_session => {
                (state.latest().lock == Lock::Held(state.session)).then_some(())?;
                state.append(|it| it.lock = Lock::Free);
                state.process = Process::Done;
            }
            (Step::HearOfEnd, process) if state.session < state.stream[0].session => {
                (state.session, state.tag) = (state.stream[0].session, None);
                state.process = if process == Process::Idle { process } else { Process::Done };
            }
            _ => return None,
        }
        Some(())
    }

    fn step_data(self, state: &mut State, step: Step) -> Option<()> {
        let data = &mut state.data;
        match step {
            Step::Park => {
                let tag = data.call?;
                (Some(tag) > data.revoked || !self.has(Flaw::CheckOnArrival)).then_some(())?;
                data.is_parked = true;
            }
            Step::Execute => {
                std::mem::take(&mut data.is_parked).then_some(())?;
                let is_made = data.call.take() > data.revoked || self.has(Flaw::CheckOnArrival);
                state.is_late |= is_made && state.has_passed;
                if let Process::Waiting(_) = state.process {
                    state.process = if is_made { Process::Answered } else { Process::Holding };
                    state.tag = None;
                }
            }
            Step::ReplaceDataSession => {
                (data.call, data.is_parked) = (None, false);
                if let Process::Waiting(_) | Process::TimedOut(_) = state.process {
                    state.process = Process::Answered;
                }
                if self.has(Flaw::ForgetWithSession) {
                    (data.revoked, data.committed) = (None, None);
                }
            }
            Step::Revoke(tag) => data.revoked = data.revoked.max(Some(tag)),
            Step::CommitData => data.committed = data.revoked,
            Step::TakeoverData => (data.revoked, data.is_parked) = (data.committed, false),
            _ => return self.step_node(state, step),
        }
        Some(())
    }

    fn step(self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Note => {
                (state.current.is_none() && state.notes_made < self.notes).then_some(())?;
                let epoch = if self.has(Flaw::OmitEpoch) { 0 } else { state.epoch };
                let tag = (epoch, state.latest().last_index + 1);
                state.append(|it| {
                    it.notes.push((tag, it.session));
                    it.last_index = tag.1;
                });
                (state.current, state.notes_made) = (Some(tag), state.notes_made + 1);
            }
            Step::EndSession => {
                (state.latest().session < 2).then_some(())?;
                state.append(|it| it.session += 1);
                state.current = None;
            }
            Step::Retire => state.current = None,
            Step::Drop(tag) => {
                let DataVolume { revoked, committed, .. } = state.data;
                let known = if self.has(Flaw::AcknowledgeEarly) { revoked } else { committed };
                (Some(tag) <= known || self.has(Flaw::DropOldNotes)).then_some(())?;
                state.append(|it| it.notes.retain(|note| note.0 != tag));
            }
            Step::Pass => {
                // Every reply waits until the end of a session is committed.
                let session = state.stream[0].session;
                let Metadata { lock, ref notes, .. } = *state.latest();
                let is_revoked = |holder| {
                    notes.iter().all(|it| it.1 != holder) || self.has(Flaw::GrantBeforeRevoking)
                };
                match lock {
                    Lock::Free => {}
                    Lock::Held(holder) if holder < session && is_revoked(holder) => {}
                    _ => return None,
                }
                state.append(|it| it.lock = Lock::Passed);
                state.has_passed = true;
            }
            Step::Commit => _ = (state.stream.len() > 1).then(|| state.stream.remove(0))?,
            Step::Takeover(kept) => {
                // A route learns of a lost grant before it asks the new primary for anything.
                let is_held = |it: &Metadata| it.lock == Lock::Held(state.session);
                let is_lost =
                    !state.stream[..=kept].iter().any(is_held) && state.stream.iter().any(is_held);
                state.stream = vec![state.stream[kept].clone()];
                (state.epoch, state.current) = (state.epoch + 1, None);
                if is_lost {
                    state.notes_made = self.notes;
                }
            }
            Step::AcceptLoss => {
                (state.process == Process::Idle).then_some(())?;
                let session = state.latest().session + 1;
                state.stream = vec![Metadata { session, ..Metadata::default() }];
                (state.epoch, state.current) = (state.epoch + 1, None);
            }
            _ => return self.step_data(state, step),
        }
        Some(())
    }
}

impl Model for Revocation {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State { stream: vec![Metadata::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Lock, Step::HearTag, Step::Send, Step::TimeOut, Step::Unlock]);
        steps.extend([Step::HearOfEnd, Step::Note, Step::EndSession, Step::Retire, Step::Pass]);
        steps.extend([Step::Park, Step::Execute, Step::ReplaceDataSession]);
        steps.extend([Step::Commit, Step::CommitData, Step::TakeoverData]);
        for &(tag, _) in state.latest().notes.iter().filter(|it| Some(it.0) != state.current) {
            steps.extend([Step::Revoke(tag), Step::Drop(tag)]);
        }
        if state.epoch < self.takeovers {
            steps.extend((0..state.stream.len()).map(Step::Takeover).chain([Step::AcceptLoss]));
        }
    }

    fn next_state(&self, last: &State, step: Step) -> Option<State> {
        let mut state = last.clone();
        self.step(&mut state, step).map(|()| state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ORDERED, |_, state: &State| !state.is_late),
            Property::always(USABLE, |_, state: &State| {
                state.current.is_none() || state.current > state.data.revoked
            }),
            Property::sometimes(
                "the lock passes while the change is parked",
                |_, state: &State| state.has_passed && state.data.is_parked,
            ),
        ]
    }
}
