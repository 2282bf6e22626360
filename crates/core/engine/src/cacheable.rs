//! Which answers local processes may cache, and under what conditions.
//!
//! An answer comes from one of three places, and is revoked from the same place: the map, this
//! node's primary, or the file leases that its route holds. Revocations are stores to shared memory,
//! made at once, so they come before every answer and message that could reveal the change.

use emberfs_cache::{Generations, Sequence, Source, Target, Topic, Validity};
use emberfs_fs::permits;
use emberfs_types::{
    Answer, Arrival, Call, Caller, Errno, FileId, Inode, Instant, Journal, Kind, LEASE_TERM, Name,
    Op, ProcessId, RecoveryTable, Reply, SharedArea,
};

use crate::callers::Reliant;
use crate::primary::Env;
use crate::{Config, Engine};

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Lets local processes cache answers, which will be revoked through these counters.
    ///
    /// A restarted node takes back its leases without waiting for them to run out. So the daemon must
    /// first make sure that no process still trusts the counters of an earlier daemon.
    ///
    /// Entries expire by the clock, so there are none if it may stop, unless `confirm_within` is set.
    pub fn allow_caching(&mut self, generations: Generations) {
        let Config { trusts_clock, confirm_within, .. } = self.shared.config;
        if trusts_clock || !confirm_within.is_zero() {
            self.shared.callers.add_cache(generations.bound());
            self.shared.generations = Some(generations);
        }
    }

    fn validity(&self, topics: &[Topic<'_>], until: Instant) -> Option<Validity> {
        Some(self.shared.generations.as_ref()?.validity(topics, until))
    }

    /// No lease covers the map. The deadline only stops a process whose daemon no longer hears it.
    fn map_validity(&self) -> Option<Validity> {
        Some(self.shared.generations.as_ref()?.renewable_validity(&[], self.map_deadline()))
    }

    fn map_deadline(&self) -> Instant {
        self.shared.now + LEASE_TERM
    }

    /// The validity of an answer from this node's primary for `file`.
    fn renewable(
        &mut self,
        file: FileId,
        topics: &[Topic<'_>],
        until: Instant,
    ) -> Option<Validity> {
        let generations = self.shared.generations.as_ref()?;
        Some(self.renewals.validity(generations, topics, (file.volume, until)))
    }

    /// Extends what processes have cached from the map and from this node's primaries. Entries under file
    /// leases are not renewed, because only their expiry shows the node that those leases are still in use.
    pub(crate) fn renew_cached(&mut self) {
        let times = (self.shared.now, self.map_deadline());
        let Self { shared, replicator, primaries, routes, renewals, cache_bound, .. } = self;
        if let Some(generations) = &shared.generations {
            cache_bound.tend(generations, &shared.callers, shared.now);
        }
        if let (Some(generations), true) = (&shared.generations, shared.config.trusts_clock) {
            renewals.renew(generations, times, |volume| {
                routes.get(&volume)?.permit()?;
                Some(primaries.get(&volume)?.cacheable_until(shared, replicator))
            });
        }
    }

    /// Whether this node is the volume's primary, and its own calls reach that primary.
    fn serves(&self, file: FileId) -> bool {
        self.routes.get(&file.volume).is_some_and(|route| route.permit().is_some())
    }

    /// The answer that this node's file leases give. It holds until the lease on `file` is returned.
    fn peek_leased(&mut self, caller: &Caller, file: FileId, op: Op) -> Option<(Answer, Validity)> {
        let call =
            Call { caller: caller.clone(), file, handle: None, op, arrival: Arrival::Waiting };
        let (answer, until) = self.routes.get_mut(&file.volume)?.peek(&call, &self.shared)?;
        Some((answer, self.validity(&[Topic::File(file)], until)?))
    }
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Source for Engine<J, S, L> {
    fn resolve(&mut self, caller: &Caller, dir: FileId, name: &Name) -> Option<(Target, Validity)> {
        if let Some(target) = self.namespace.target(dir, name) {
            self.namespace.may_search(caller, dir).then_some(())?;
            return Some((Some((target, Kind::Directory)), self.map_validity()?));
        }
        if self.writers.refuses_reads(caller.process, dir.volume)
            || self.writers.is_in_doubt(&Reliant::reader(caller, dir.volume))
        {
            return None;
        }
        let (answer, validity) = if self.serves(dir) {
            let Self { shared, replicator, area, primaries, writers, .. } = self;
            let env = &Env { shared, replicator, area, handles: writers.handles() };
            let (answer, until) = primaries.get(&dir.volume)?.resolve(caller, dir, name, env)?;
            let topics = [Topic::Name(dir, name), Topic::Search(dir)];
            // A lock file can be abandoned without a change, and only a lookup then removes it.
            if self.shared.config.is_lock_file(name) {
                (answer, self.validity(&topics, until)?)
            } else {
                (answer, self.renewable(dir, &topics, until)?)
            }
        } else {
            self.peek_leased(caller, dir, Op::Lookup(name.clone()))?
        };
        match answer {
            Ok(Reply::Found(file, inode)) => Some((Some((file, inode.kind)), validity)),
            Err(Errno::ENOENT) => Some((None, validity)),
            _ => None,
        }
    }

    fn peek(&mut self, caller: &Caller, file: FileId, op: &Op) -> Option<(Reply, Validity)> {
        if *op == Op::GetAttr
            && let Some(inode) = self.namespace.attributes(file)
        {
            return Some((Reply::Found(file, inode), self.map_validity()?));
        }
        if self.writers.may_refuse_reads(caller, file) {
            return None;
        }
        if !self.serves(file) {
            let (answer, validity) = self.peek_leased(caller, file, op.clone())?;
            return Some((answer.ok()?, validity));
        }
        let Self { shared, replicator, area, primaries, writers, .. } = self;
        let env = &mut Env { shared, replicator, area, handles: writers.handles() };
        let (reply, until) = primaries.get_mut(&file.volume)?.peek(caller, file, op, env)?;
        Some((reply, self.renewable(file, &[Topic::File(file)], until)?))
    }

    fn confirm(
        &mut self,
        caller: &Caller,
        file: FileId,
        (op, reply): (&Op, &Reply),
        since: Sequence,
    ) -> Option<Validity> {
        if !self.serves(file) {
            let (current, validity) = self.peek(caller, file, op)?;
            return (current == *reply).then_some(validity);
        }
        // Any change to the file, or of its primary, has advanced a counter beyond `since`.
        Some(self.peek(caller, file, &Op::GetAttr)?.1.backdated(since))
    }

    fn allow_logging(&mut self, file: FileId) -> bool {
        let must_wait = self.has_callback(file) || self.shared.logging.is_forbidden(file);
        let mut primary = self.primaries.get_mut(&file.volume);
        let is_allowed = !must_wait
            && primary.as_mut().is_none_or(|it| {
                !it.may_be_open_elsewhere(file.inode, &self.shared)
                    && !it.is_too_large_to_log(file.inode, &self.area)
            });
        if is_allowed && self.writers.is_open(file) {
            self.shared.logging.allow(file);
            if let Some(primary) = primary {
                primary.expect_logged_writes(file.inode, &self.area);
            }
        }
        is_allowed
    }

    fn allow_first_logged_write(&mut self, process: ProcessId, file: FileId) -> bool {
        let is_allowed = self.primaries.contains_key(&file.volume)
            && !self.writers.may_be_fenced(process, file)
            && self.allow_logging(file);
        if is_allowed {
            self.shared.callers.changes().note_logging(process, file.volume);
        }
        is_allowed
    }

    fn permits(&self, caller: &Caller, inode: &Inode, mask: u8) -> bool {
        permits(caller, inode, mask)
    }
}
