//! The state of one file, its primary, and the routes of two other nodes.

use std::collections::BTreeSet;

/// A call's place among those of its route.
pub(super) type RequestId = u8;
pub(super) type GrantNumber = u8;

/// The file's contents, as the number of writes in it.
pub(super) type Version = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Record {
    /// A route's write, with its cached reply.
    Write(usize, RequestId),
    /// A route's lock, which names it as the file's writer.
    Lock(usize, RequestId),
    /// Names a route's call for a lock as the next holder, until that is granted.
    NextHolder(usize, RequestId),
    /// A write by a process on the primary's machine.
    LocalWrite,
    /// The end of a route's session.
    Ended(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Lease {
    pub number: GrantNumber,
    pub write: bool,
}

/// How a call left its route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A read, which waits for the primary.
    Read,
    /// A write that waits for the primary.
    Write,
    /// A write that was answered at once, under a lease.
    Leased,
    /// An exclusive lock, which brings the write lease.
    Lock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Call {
    pub kind: Kind,
    /// How many leased writes the route made before it.
    pub after: u8,
    /// The last epoch in which it was sent. It can arrive for as long as that epoch lasts.
    pub sent_in: u8,
    pub is_answered: bool,
    /// For the properties alone: the epoch in which it was made, and how much of the stream
    /// must be committed for another machine to be told that it has read or written without it.
    pub made_in: u8,
    pub overtaken_at: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Answer {
    pub request_id: RequestId,
    /// It is held until this much of the stream is committed.
    pub shows: u8,
    /// The lease that comes with it, and the contents that the lease starts from.
    pub grant: Option<(Lease, Version)>,
    /// With a grant, how many of the route's leased writes had been applied.
    pub after: u8,
}

/// A lease at its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Cached {
    pub lease: Lease,
    pub wanted_back: bool,
    pub is_written: bool,
    pub known: Option<Version>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Route {
    pub epoch: u8,
    /// Whether the term of its last renewal is still running.
    pub is_valid: bool,
    /// It has given up its session, and with that its part in the model.
    pub has_ended: bool,
    pub is_fenced: bool,
    pub cached: Option<Cached>,
    /// The greatest grant that it has given back in this epoch.
    pub floor: GrantNumber,
    pub calls: Vec<Call>,
    /// The answers that may yet reach it.
    pub answers: BTreeSet<Answer>,
}

impl Route {
    pub fn leased(&self) -> impl Iterator<Item = (RequestId, &Call)> {
        (0..).zip(&self.calls).filter(|(_, call)| call.kind == Kind::Leased)
    }

    pub fn leased_count(&self) -> u8 {
        self.leased().count() as u8
    }

    pub fn has_unconfirmed_writes(&self) -> bool {
        self.leased().any(|(_, call)| !call.is_answered)
    }
}

/// What a primary knows of the leased writes that a route still had on their way at the takeover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Owed {
    Unknown,
    /// Unknown, and others have gone ahead without them.
    PassedOver,
    /// They are in once this many of the route's leased writes are.
    UpTo(u8),
    Refused,
}

impl Default for Owed {
    fn default() -> Self {
        Self::UpTo(0)
    }
}

/// A state of the whole system.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) epoch: u8,
    pub(super) stream: Vec<Record>,
    pub(super) committed: u8,
    /// The primary's lease table, by route, and how many grants it has made.
    pub(super) leases: [Option<Lease>; 2],
    pub(super) granted: GrantNumber,
    pub(super) owed: [Owed; 2],
    /// The route that the last primary left as the next holder.
    pub(super) next_holder: Option<usize>,
    pub(super) routes: [Route; 2],
    pub(super) local_writes: u8,
}

impl State {
    /// Forgets how long an answer was held, and those that would tell their route nothing.
    pub(super) fn normalize(&mut self) {
        for Route { answers, calls, .. } in &mut self.routes {
            let is_news =
                |it: &Answer| it.grant.is_some() || !calls[usize::from(it.request_id)].is_answered;
            let release = |it: Answer| Answer { shows: it.shows.max(self.committed), ..it };
            *answers = answers.iter().copied().filter(is_news).map(release).collect();
        }
    }

    pub(super) fn last(&self) -> u8 {
        self.stream.len() as u8
    }

    /// The contents after this much of the stream.
    pub(super) fn version(&self, through: u8) -> Version {
        let records = self.stream[..through.into()].iter();
        records.filter(|record| matches!(record, Record::Write(..) | Record::LocalWrite)).count()
            as Version
    }

    /// How much of the stream must be committed before the contents may be shown.
    pub(super) fn last_change(&self) -> u8 {
        let is_change =
            |record: &Record| !matches!(record, Record::Ended(_) | Record::NextHolder(..));
        self.stream.iter().rposition(is_change).map_or(0, |at| at as u8 + 1)
    }

    /// The call that is named as the next holder, and the index of the record that named it.
    pub(super) fn named_next_holder(&self) -> Option<(usize, RequestId, u8)> {
        (1..).zip(&self.stream).find_map(|(index, &record)| match record {
            Record::NextHolder(route, request_id) if self.find(route, request_id).is_none() => {
                Some((route, request_id, index))
            }
            _ => None,
        })
    }

    /// The index of a route's write or lock.
    pub(super) fn find(&self, route: usize, request_id: RequestId) -> Option<u8> {
        let sought = [Record::Write(route, request_id), Record::Lock(route, request_id)];
        let at = self.stream.iter().position(|record| sought.contains(record))?;
        Some(at as u8 + 1)
    }

    /// How many of a route's leased writes have been applied.
    pub(super) fn applied(&self, route: usize) -> u8 {
        let leased = self.routes[route].leased();
        leased.filter(|&(request_id, _)| self.find(route, request_id).is_some()).count() as u8
    }

    pub(super) fn has_session(&self, route: usize) -> bool {
        !self.stream.contains(&Record::Ended(route))
    }

    /// The first route made the file, so its first write earns it a lease.
    pub(super) fn wrote_last(&self, route: usize) -> bool {
        match self.last_change().checked_sub(1).map(|at| self.stream[usize::from(at)]) {
            Some(record) => {
                matches!(record, Record::Write(by, _) | Record::Lock(by, _) if by == route)
            }
            None => route == 0,
        }
    }
}
