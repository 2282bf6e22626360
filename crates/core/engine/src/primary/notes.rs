//! Records, for each session, the other volumes in which calls rely on its locks. [`crate::tags`] has the protocol.
//!
//! A note is *retired* when its session ends, when its node withdraws it, when it is old, and when the volume
//! gets a new primary. Its tag is then no longer handed out, and is revoked. Invariant: a note leaves the stream
//! only after its tag has been revoked, or its other volume has been removed.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{
    Change, Edit, Epoch, InodeId, Instant, Journal, MapRequest, MetaKey, NodeId, Position,
    SessionId, SharedArea, Undecodable, VolumeId, read_meta,
};
use serde::{Deserialize, Serialize};

use super::{Env, Primary};
use crate::message::{Attempt, Body, Response, ToSession};
use crate::namespace::{Namespace, Row};
use crate::tags::{LockedFiles, Revocation, Tag};
use crate::{Output, Shared};

/// When a note is retired, so that a session's locks do not depend on a volume that it used long ago.
const NOTE_LIFE: Duration = Duration::from_mins(1);

/// The least and the most time between two requests for one revocation.
const RESEND_MIN: Duration = Duration::from_millis(25);
const RESEND_MAX: Duration = Duration::from_millis(500);

/// After this long without an acknowledgement, the other volume counts as unreachable.
const OVERDUE: Duration = Duration::from_secs(1);

/// The most time between two readings of the map. It tells only a volume's holders where that has gone.
const MAP_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
struct Note {
    node: NodeId,
    session: SessionId,
    /// The volume to which the tagged calls go.
    volume: VolumeId,
    files: LockedFiles,
}

struct Entry {
    note: Note,
    retires: Instant,
    /// When the revocation is next asked for, and when the map was last read for it.
    ask_at: Instant,
    read_map: Option<Instant>,
}

impl Entry {
    const fn new(note: Note, retires: Instant) -> Self {
        Self { note, retires, ask_at: retires, read_map: None }
    }

    fn retire(&mut self, shared: &mut Shared) {
        if shared.now < self.retires {
            (self.retires, self.ask_at) = (shared.now, shared.now);
            shared.wake_at(shared.now);
        }
    }

    /// Asks every copy of the other volume, since only they know which of them leads.
    fn ask_for_revocation(&mut self, tag: Tag, row: Option<&Row>, shared: &mut Shared) {
        let (&Note { node, volume, .. }, now) = (&self.note, shared.now);
        let (copies, waited) = (row.map_or(&[][..], |row| &row.copies), now - self.retires);
        for &copy in copies {
            let revoke = Body::Revocation(Revocation::Revoke { node, tag });
            shared.send(copy, volume, Epoch::default(), revoke);
        }
        self.ask_at = now + (waited / 16).clamp(RESEND_MIN, RESEND_MAX);
        if !copies.contains(&shared.config.node) && self.take_map_reading(now) {
            shared.outputs.push_back(Output::Map(MapRequest::Read(volume)));
        }
    }

    /// Whether the map is to be read now. That backs off, since the first reading may come in the middle of a move.
    fn take_map_reading(&mut self, now: Instant) -> bool {
        let last = self.read_map.unwrap_or(self.retires);
        let is_due = now - last >= ((last - self.retires) / 4).clamp(OVERDUE / 4, MAP_INTERVAL);
        if is_due {
            self.read_map = Some(now);
        }
        is_due
    }
}

#[derive(Default)]
pub(super) struct Notes(BTreeMap<Position, Entry>);

impl Notes {
    pub fn restore(&mut self, at: Position, entry: &[u8], now: Instant) -> Result<(), Undecodable> {
        self.0.insert(at, Entry::new(read_meta(entry)?, now));
        Ok(())
    }

    pub fn end_session(&mut self, session: SessionId, shared: &mut Shared) {
        self.0
            .values_mut()
            .filter(|it| it.note.session == session)
            .for_each(|it| it.retire(shared));
    }

    /// The sessions that keep their locks on a file even if they have ended.
    pub fn keepers(&self, file: InodeId) -> impl Iterator<Item = SessionId> {
        self.0.values().filter(move |it| it.note.files.contains(file)).map(|it| it.note.session)
    }
}

impl Primary {
    /// Gives a session a tag for its calls to `volume`. The reply waits until every record so far is
    /// committed, since a lock that was granted ahead of its commit would not be kept by a successor.
    pub(super) fn give_tag<J: Journal, S>(
        &mut self,
        (node, session): (NodeId, SessionId),
        (volume, files): (VolumeId, LockedFiles),
        asked: Attempt,
        env: &mut Env<'_, J, S>,
    ) {
        let now = env.shared.now;
        let is_current =
            |it: &Entry| (it.note.session, it.note.volume) == (session, volume) && now < it.retires;
        let current = self.notes.0.iter().find(|(_, it)| is_current(it));
        let is_recorded = current.is_some_and(|(_, it)| it.note.files.covers(&files));
        let (tag, files, retires) = match current {
            Some((&tag, it)) => (tag, it.note.files.union(&files), it.retires),
            None => (self.position(self.commits.last().next()), files, now + NOTE_LIFE),
        };
        if !is_recorded {
            let entry = Entry::new(Note { node, session, volume, files: files.clone() }, retires);
            let edit = Edit::of([Change::put_meta(MetaKey::Note(tag), &entry.note)]);
            if !self.has_reserve(edit.encode().len(), env) {
                return;
            }
            self.append(edit, None, env);
            self.notes.0.insert(tag, entry);
        }
        let response = Response::In(session, ToSession::Tag { volume, note: tag, files, asked });
        self.respond_after(self.commits.last(), node, response, env);
    }

    /// Retires a note, and tells its node if it is gone.
    pub(super) fn withdraw_note(
        &mut self,
        (node, session): (NodeId, SessionId),
        tag: Position,
        shared: &mut Shared,
    ) {
        match self.notes.0.get_mut(&tag) {
            Some(entry) => entry.retire(shared),
            None => self.respond(node, Response::In(session, ToSession::Withdrawn(tag)), shared),
        }
    }

    /// Asks for the revocation of the retired notes.
    pub fn revoke_notes<J: Journal, S: SharedArea>(
        &mut self,
        namespace: &Namespace,
        env: &mut Env<'_, J, S>,
    ) {
        let (now, mut removed, mut overdue) = (env.shared.now, Vec::new(), Vec::new());
        for (&note, entry) in &mut self.notes.0 {
            if now >= entry.ask_at {
                let row = namespace.row(entry.note.volume);
                entry.ask_for_revocation(Tag { volume: self.volume, note }, row, env.shared);
                removed.extend(row.is_some_and(Row::is_removed).then_some(note));
            }
            let Note { node, session, .. } = entry.note;
            let has_ended = self.sessions.get(&node).is_none_or(|it| it.id != session);
            overdue.extend((has_ended && now - entry.retires >= OVERDUE).then_some(session));
            env.shared.wake_at(entry.ask_at);
        }
        self.drop_notes(&removed, env);
        if !overdue.is_empty() {
            self.fail_waits_behind(&overdue, env);
        }
    }

    pub fn handle_revocation<J: Journal, S: SharedArea>(
        &mut self,
        from: NodeId,
        revocation: Revocation,
        env: &mut Env<'_, J, S>,
    ) {
        match revocation {
            Revocation::Revoke { node, tag } => self.revoke_tag(from, node, tag, env),
            Revocation::Revoked { node, by, upto } => {
                let notes = self.notes.0.range(..=upto);
                let revoked = notes.filter(|(_, it)| (it.note.node, it.note.volume) == (node, by));
                self.drop_notes(&revoked.map(|(&note, _)| note).collect::<Vec<_>>(), env);
            }
        }
    }

    /// Removes notes, as far as the journal has space, and passes on the locks that only they kept.
    fn drop_notes<J: Journal, S: SharedArea>(
        &mut self,
        notes: &[Position],
        env: &mut Env<'_, J, S>,
    ) {
        for &note in notes {
            if self.has_reserve(0, env) {
                self.append(Edit::of([Change::RemoveMeta(MetaKey::Note(note))]), None, env);
                self.notes.0.remove(&note);
            }
        }
        if !notes.is_empty() {
            self.drop_ended_locks();
            self.settle_locks(env);
        }
    }
}

/// The simulator's seed 530052125.
#[test]
fn a_revocation_soon_finds_a_volume_that_has_moved_since_the_first_reading_of_the_map() {
    let (session, volume) = (SessionId(1), VolumeId(1));
    let note = Note { node: NodeId(1), session, volume, files: LockedFiles::default() };
    let mut entry = Entry::new(note, Instant(0));
    let readings: Vec<_> = (0..600_000)
        .step_by(50)
        .filter(|&millis| entry.take_map_reading(Instant(0) + Duration::from_millis(millis)))
        .collect();
    assert!(readings.iter().any(|it| (2000..2600).contains(it)), "{readings:?}");
    assert!(readings.len() < 80, "{readings:?}");
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("revocation")
        .postcard::<Note>("note")
        .postcard::<Position>("revoked")
        .check();
}
