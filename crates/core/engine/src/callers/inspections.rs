//! Finds out what no call reveals: when a process was born, and who has a lock's open file.
//!
//! That file can reach a process by `fork` before it is locked, or over a socket at any time. An *inspection* looks
//! at one process. It is made for a caller and its ancestors, and only if a lock is in doubt or the call would
//! otherwise need a [tag](crate::tags). So a call waits for nothing but its own line of processes.
//!
//! A *search* looks at all processes, once a lock is in doubt and again when it is lost. No call waits for it. It
//! finds the members that have made no call, before their parents can exit, and it shows whether the open file is in a socket.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use emberfs_types::descent::{Descent, Occasion, Parentage};
use emberfs_types::{FileId, Handle, Instant, ProcessId, VolumeId};
use smallvec::SmallVec;

use super::families::{Family, Head};
use super::processes::Process;
use super::ties::Tie;
use super::{Callers, Host, Reliant, Serial, SharedLock, Table};
use crate::Output;

/// A process's birth can be this much earlier than its [`Sighting`] says.
pub(super) const BIRTH_TICK: Duration = Duration::from_millis(10);

/// A rank that is further ahead than this is from before a wrap.
const BIRTHS_IN_A_TICK: u64 = 4096;

/// Asks when a process was born, and which of some open files it has.
#[derive(Clone, Debug)]
pub struct Inspection {
    /// The process. It may have ended long ago.
    pub process: ProcessId,
    /// The open files.
    pub locks: Vec<SharedLock>,
    /// A call of its own waits. If its descriptors cannot be seen, only such a process counts as having the files.
    pub is_caller: bool,
    /// It is known to have lost a lock already.
    pub is_loser: bool,
    /// The serial and the time of the request, unless only the birth is wanted.
    asked: Option<(Serial, Instant)>,
}

/// Asks for a [`Sighting`] of each process that has one of some open files, is one of some heads or may be an orphan,
/// and of all their descendants.
#[derive(Clone, Debug)]
pub struct Search {
    /// The open files.
    pub locks: Vec<SharedLock>,
    /// The heads and the strays, and those known to descend from them, in order.
    pub heads: Vec<ProcessId>,
    /// Any process may be a member.
    wants_all: bool,
    /// Each family, and whether it could gain no more members.
    families: BTreeMap<Serial, bool>,
    asked: Instant,
}

impl Search {
    /// Picks what is asked for from the sightings of all processes, which need not be dated yet.
    pub fn narrow(&self, all: Vec<Sighting>) -> Vec<Sighting> {
        let links: BTreeSet<_> =
            all.iter().filter_map(|it| Some((it.parentage?.parent, it.process))).collect();
        let is_wanted = |it: &&Sighting| {
            self.wants_all
                || !(it.shares.is_empty() && it.unshared.is_empty())
                || it.parentage.is_some_and(|it| it.descent != Descent::Direct)
        };
        let mut left: Vec<_> = all.iter().filter(is_wanted).map(|it| it.process).collect();
        left.extend(&self.heads);
        let mut all: BTreeMap<_, _> = all.into_iter().map(|it| (it.process, it)).collect();
        let (mut visited, mut found) = (BTreeSet::new(), Vec::new());
        while let Some(process) = left.pop() {
            if visited.insert(process) {
                found.extend(all.remove(&process));
                let children = links.range((process, ProcessId::default())..);
                left.extend(children.take_while(|it| it.0 == process).map(|it| it.1));
            }
        }
        found
    }
}

/// What the host has seen of a process.
#[derive(Clone, Debug, Default)]
pub struct Sighting {
    /// The process.
    pub process: ProcessId,
    /// See [`Host::parentage`]. Only a search needs it.
    pub parentage: Option<Parentage>,
    /// The latest time at which it can have started. `None` if it had already let go of its descriptors.
    pub born: Option<Instant>,
    /// Orders the births within one tick. It may wrap, as pids do.
    pub rank: u64,
    /// The open files that it has, and that have their locks.
    pub shares: Vec<Handle>,
    /// Those that it has, but whose `fcntl` lock is a process's own.
    pub unshared: Vec<Handle>,
}

/// What inspections have shown of a process.
#[derive(Default)]
pub(super) struct Looks {
    /// See [`Sighting::born`]. It is [`Instant::NEVER`] if the process ended first.
    pub born: Option<Instant>,
    rank: u64,
    /// When its descriptors were last asked about.
    pub asked: (Serial, Instant),
    is_under_way: bool,
    /// It had let go of its descriptors, so it may have had any open file.
    pub was_too_late: bool,
}

impl Looks {
    /// Whether the process was born in the tick of a `moment`, and no later than the one that was then the `newest`.
    pub fn is_just_before(&self, moment: Instant, newest: Option<u64>) -> bool {
        let is_later = |newest: u64| (newest + 1..=newest + BIRTHS_IN_A_TICK).contains(&self.rank);
        newest.is_some_and(|it| !is_later(it))
            && self.born.is_some_and(|born| born > moment && born - moment <= BIRTH_TICK)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Question {
    Birth(ProcessId),
    Descriptors(ProcessId),
}

impl Table {
    /// The shared locks of a volume that a call is not tied to but could be, each with the inspections that would tell.
    /// `lapse` is when the volume's session may have expired.
    pub(super) fn suspicions<'a>(
        &'a self,
        call: &'a Reliant,
        ties: &'a [(Serial, &'a Family, Tie)],
        volume: VolumeId,
        lapse: Option<Instant>,
    ) -> impl Iterator<Item = (&'a Family, SmallVec<[Question; 4]>)> {
        let opener = call.opener().and_then(|it| Some((it, self.processes.get(it)?)));
        // A descriptor can arrive at any time, so only an inspection that follows the call is sure to clear it.
        let is_stale = |&(id, it): &(ProcessId, &Process)| {
            it.looks.asked.0 <= call.arrived && (id == call.process || !it.looks.was_too_late)
        };
        let kin = self.processes.lineage(call.process).chain(opener);
        let stale: SmallVec<[_; 8]> = kin.filter(is_stale).collect();
        let has_all = ties.iter().any(|it| it.2 == Tie::All && it.1.file.volume == volume);
        let locks = self.families.shared.get(&volume).filter(|_| !has_all);
        let may_skip = !call.is_change && lapse.is_none() && locks.is_some_and(|it| it.lost == 0);
        let first = stale.iter().map(|it| if may_skip { it.1.looks.asked.0 } else { Serial(0) });
        let ids = first.min().zip(locks).map(|(first, it)| it.ids.range(first..=call.arrived));
        let own = self.processes.get(call.process);
        ids.into_iter().flatten().filter_map(move |&id| {
            let is_settled = ties.iter().any(|it| it.0 == id && !matches!(it.2, Tie::Unsettled(_)))
                || own.is_some_and(|it| it.loss.is_fenced_for(id));
            let family = Some(&self.families.by_id[&id]).filter(|_| !is_settled)?;
            // An earlier inspection will do for a read, unless the file may be in a socket. That doubt slows only
            // the lock's own user. Nor does another user's change wait again for its ancestors, once the lock is lost.
            let is_own_user = family.taken.user.is_none_or(|it| it == call.user);
            let is_roaming = family.lost.is_some() && family.is_at_large && is_own_user;
            let closed = Some(family.closed).filter(|_| call.is_change || is_own_user);
            let doubted = family.lost.map_or(id, |lost| lost.max(closed.unwrap_or_default()));
            let is_unchecked = |&&(process, record): &&(ProcessId, &Process)| {
                let (serial, time) = record.looks.asked;
                let is_spared = !is_roaming
                    && (!call.is_change
                        || (family.lost.is_some() && !is_own_user && process != call.process))
                    && serial > doubted
                    && (family.lost.is_some() || Some(time) >= lapse);
                !is_spared && !family.knows(process)
            };
            let questions = stale.iter().filter(is_unchecked).map(|it| Question::Descriptors(it.0));
            Some((family, questions.collect::<SmallVec<_>>())).filter(|it| !it.1.is_empty())
        })
    }

    /// Begins the inspections that are not under way. Returns how many those are.
    pub(super) fn ask(
        &mut self,
        caller: ProcessId,
        questions: Vec<Question>,
        now: Instant,
        asks: &mut VecDeque<Output>,
    ) -> u32 {
        let before = asks.len();
        for question in questions {
            let (Question::Birth(process) | Question::Descriptors(process)) = question;
            let record = self.processes.get_mut(process);
            if record.is_none_or(|it| std::mem::replace(&mut it.looks.is_under_way, true)) {
                continue;
            }
            let asked =
                matches!(question, Question::Descriptors(_)).then(|| (self.take_serial(), now));
            let ids = asked.iter().flat_map(|_| self.families.shared.values());
            let families = ids.flat_map(|it| &it.ids).map(|id| &self.families.by_id[id]);
            let is_witness = |it: &Family| {
                it.heads.iter().any(|head| it.witness_for(head, &self.processes) == Some(process))
            };
            let locks =
                families.filter(|it| !it.knows(process) || is_witness(it)).filter_map(|it| {
                    // In the fault that cost the lock, a close may have been failed before it reached the engine.
                    let has_file =
                        |&taker: &_| it.lost.is_none() && !it.is_at_large && it.knows(taker);
                    Some(SharedLock { taker: it.taker.filter(has_file), ..it.shared? })
                });
            let (locks, is_caller) = (locks.collect(), process == caller);
            let is_loser = self.has_lost_since(process, Serial::default());
            let inspection = Inspection { process, locks, is_caller, is_loser, asked };
            asks.push_back(Output::Inspect(inspection));
        }
        (asks.len() - before) as u32
    }

    /// Takes what has been seen of a process that has a record. Gives the families whose open files it has.
    fn sight(&mut self, seen: &Sighting, host: &dyn Host) -> Vec<Serial> {
        let record = self.processes.get_mut(seen.process).expect("it has a record");
        if record.looks.born.is_none() {
            (record.looks.born, record.looks.rank) =
                (seen.born.or(Some(Instant::NEVER)), seen.rank);
        }
        let has_any = !seen.shares.is_empty() || !seen.unshared.is_empty();
        let ids = self.families.shared.values().filter(|_| has_any).flat_map(|it| &it.ids);
        let locks = ids.filter_map(|id| Some((*id, self.families.by_id[id].shared?)));
        let mut shared = Vec::new();
        for (id, lock) in locks.collect::<Vec<_>>() {
            if seen.shares.contains(&lock.handle) {
                self.add_head(id, seen.process, host);
                self.mark_head(id, (seen.process, Occasion::Holding), host);
                shared.push(id);
            } else if lock.owner.is_some() && seen.unshared.contains(&lock.handle) {
                self.unshare(id);
            }
        }
        shared
    }
}

impl Callers {
    /// Takes the result of an inspection. Returns whether its process has turned out to have lost a lock.
    pub fn inspected(&self, inspection: &Inspection, seen: &Sighting) -> bool {
        let (process, table) = (inspection.process, &mut *self.write());
        let Some(Process { looks, .. }) = table.processes.get_mut(process) else { return false };
        looks.asked = inspection.asked.unwrap_or(looks.asked);
        (looks.is_under_way, looks.was_too_late) = (false, seen.born.is_none());
        table.processes.add(process, |it| self.host().parentage(it));
        let mut has_lost = false;
        for id in table.sight(seen, self.host()) {
            has_lost |= table.families.by_id[&id].lost.is_some()
                && table.fence_member(process, id, (self.newest(), None));
        }
        has_lost
    }

    /// Notes that a process is closing a descriptor for a lock's open file, which makes it a head until now.
    /// Returns whether it has yet to be fenced.
    ///
    /// If the lock is lost, it is fenced only if others may have its descriptors. It may be a child that is only starting a program.
    pub fn note_close(
        &self,
        id: Serial,
        process: ProcessId,
        is_opener: bool,
        now: Instant,
    ) -> bool {
        let (host, table) = (self.host(), self.read());
        let Family { file: FileId { volume, .. }, taker, lost, shared, .. } =
            table.families.by_id[&id];
        drop(table);
        if taker != Some(process) && host.is_prober(process) {
            return false;
        }
        let mut has_lost = false;
        if shared.is_some() && process.pid == 0 {
            self.note_untraced(id, now);
        } else if shared.is_some() {
            let may_have_lent = lost.is_some() && (is_opener || host.is_exiting(process));
            let table = &mut *self.write();
            table.add_head(id, process, host);
            let head = table.families.get_mut(id).head_mut(process).expect("it was just added");
            head.is_opener |= is_opener;
            if taker != Some(process) {
                let parent = table.processes.get(process).and_then(|it| it.parent);
                let parent = parent.filter(|it| it.pid != 0 && !is_opener);
                table.mark_head(
                    id,
                    (process, parent.map_or(Occasion::Holding, Occasion::Closing)),
                    host,
                );
            }
            has_lost = lost.is_some()
                && (may_have_lent || table.processes.get(process).is_some_and(|it| it.was_named))
                && table.fence_member(process, id, (self.newest(), Some(volume)));
        }
        self.note_leaving(id, process, false, now);
        has_lost
    }

    /// Asks for an inspection, unless it is known whether a process holds or shares any lock that was taken before
    /// its call `arrived`. Returns whether one is needed.
    pub fn look_for_shared_lock(
        &self,
        (process, arrived): (ProcessId, Serial),
        now: Instant,
        asks: &mut VecDeque<Output>,
    ) -> bool {
        if self.holds_any(process, None) {
            return false;
        }
        let table = &mut *self.write();
        let asked = table.processes.watch(process, self.host()).looks.asked.0;
        let is_needed = asked <= arrived
            && table.families.shared.values().any(|it| it.ids.range(asked..=arrived).count() > 0);
        if is_needed {
            table.ask(process, vec![Question::Descriptors(process)], now, asks);
        }
        is_needed
    }

    /// The search that some locks in doubt and some lost ones need, if any. A lost one that is at large needs another
    /// if it `is_overdue`.
    pub fn plan_search(
        &self,
        ids: impl Iterator<Item = Serial>,
        is_overdue: bool,
        now: Instant,
    ) -> Option<Search> {
        let table = &mut *self.write();
        let (mut families, mut locks) = (BTreeMap::new(), Vec::new());
        for id in ids {
            let family = table.families.get_mut(id);
            let is_at_large = family.is_at_large && family.shared.is_some();
            let is_lost = family.lost.is_some();
            if std::mem::take(&mut family.needs_search) || !is_lost || (is_at_large && is_overdue) {
                families.insert(id, is_lost && family.is_over());
                locks.extend(family.shared);
            }
        }
        (!families.is_empty()).then_some(())?;
        let is_head =
            |it: &Process| it.is_stray() || it.leads.iter().any(|it| families.contains_key(&it.1));
        let descends = |&it: &ProcessId| table.processes.lineage(it).any(|it| is_head(it.1));
        let mut heads: Vec<_> = table.processes.ids().filter(descends).collect();
        heads.sort_unstable();
        let wants_all = table.families.untraced.iter().any(|id| families.contains_key(id));
        Some(Search { locks, heads, wants_all, families, asked: now })
    }

    /// Takes the result of a search. Gives the members to watch, each with a volume if it is to be fenced, and the families that have ended.
    pub fn searched(
        &self,
        search: &Search,
        sightings: &[Sighting],
    ) -> (BTreeMap<ProcessId, Option<VolumeId>>, BTreeSet<Serial>) {
        let (host, table) = (self.host(), &mut *self.write());
        let parents: BTreeMap<_, _> =
            sightings.iter().map(|it| (it.process, it.parentage)).collect();
        let parent_of = |it| parents.get(&it).map_or_else(|| host.parentage(it), |&it| Ok(it));
        let (mut located, mut members) = (BTreeSet::new(), BTreeMap::new());
        for seen in sightings {
            table.processes.add(seen.process, parent_of);
            located.extend(table.sight(seen, host));
        }
        for &process in &search.heads {
            if let Some(record) = table.processes.get_mut(process) {
                record.looks.born.get_or_insert(Instant::NEVER);
            }
        }
        let families = search.families.keys().filter_map(|id| table.families.by_id.get(id));
        let volumes: BTreeSet<_> = families.map(|it| it.file.volume).collect();
        for &Sighting { process, .. } in sightings {
            let caller = emberfs_types::Caller { process, ..Default::default() };
            let ties =
                table.ties(&Reliant::reader(&caller, VolumeId::ROOT), |it| volumes.contains(&it));
            let found = ties.into_iter().filter(|it| search.families.contains_key(&it.0));
            let found = found.map(|(id, it, _)| (id, it.lost.and(Some(it.file.volume))));
            for (id, lost_in) in found.collect::<Vec<_>>() {
                table.processes.watch(process, host);
                lost_in.inspect(|_| _ = table.fence_member(process, id, (self.newest(), lost_in)));
                let member: &mut Option<_> = members.entry(process).or_default();
                *member = member.or(lost_in);
            }
        }
        for seen in sightings {
            table.processes.release(seen.process);
        }
        for (&id, &was_over) in &search.families {
            let Some(family) = table.families.by_id.get_mut(&id).filter(|it| it.lost.is_some())
            else {
                continue;
            };
            // A close during the search may have followed a sighting.
            family.is_at_large = family.needs_search || !located.contains(&id);
            for at in 0..family.heads.len() {
                let head = family.heads[at];
                if parents.contains_key(&head.process)
                    || search.heads.binary_search(&head.process).is_ok()
                {
                    family.heads[at].searched = search.asked.min(head.until);
                }
            }
            let has_ended = |it: &Head| search.asked - it.until > BIRTH_TICK;
            // The lock's entry names the taker, so only that head's own entry can say that it has ended.
            let mut heads = family.heads.clone();
            heads.retain(|it| Some(it.process) != family.taker);
            heads.retain(|it| has_ended(it) && !table.processes.is_watched(it.process));
            for head in heads.into_iter().rev() {
                table.remove_head(id, head.process);
            }
            if was_over {
                table.end_family(id);
            }
        }
        (members, search.families.iter().filter(|it| *it.1).map(|it| *it.0).collect())
    }
}
