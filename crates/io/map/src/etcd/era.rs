//! Detects that etcd has gone back to an earlier state.
//!
//! Every entry is stored with the *era* in which it was written, and counts as
//! [restored](emberfs_types::Placement::is_restored) in any other era. The first client that finds
//! etcd restored starts a new era, and every client checks for a restore before it trusts an entry.
//! Each of these proves a restore, so no restart or election of etcd is taken for one:
//!
//! - etcd lacks the write that a node's [watermark](crate::watermark) records. This is the only sign
//!   that nothing can hide, and the only one that a copy of etcd's disks gives. The others help when
//!   the nodes' disks have gone back too.
//! - The cluster's id has changed, as it does if the operator gives a new token.
//! - Raft's term has fallen, since a restore starts a new log.
//! - The *surplus* of that log's entries over revisions has fallen. A restore keeps the revision, and
//!   each revision takes one entry. Many releases of etcd tell the log's length only to root.

use std::sync::MutexGuard;
use std::time::{Duration, Instant, SystemTime};

use emberfs_types::NodeId;
use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, ResponseHeader, Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::{Etcd, NODES, WATERMARKS, puts, revision_of};
use crate::format::Era;
use crate::{Error, Watermark};

/// How long a look is good for. A restore takes etcd away for longer.
const FRESH: Duration = Duration::from_secs(1);

/// A look is repeated if it began an era, or if two members answered it.
const LOOKS_MAX: usize = 8;

/// How far the surplus grows before the stored one is raised. That also takes growth by an eighth,
/// so that an etcd which is probed for years gets few writes.
const RAISE_BY_MIN: i64 = 64;

/// What etcd was like at some time in the era.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Stamp {
    era: Era,
    cluster: u64,
    /// At most the true surplus.
    surplus: i64,
    /// Release 0.3 leaves it out.
    #[serde(default)]
    term: u64,
}

/// What a client knows of etcd's past.
#[derive(Clone, Copy, Default)]
pub(super) struct Past {
    /// What the last look for a restore found, and when that began.
    last_look: Option<(Era, Instant)>,
    watermark: Option<Watermark>,
}

impl Past {
    /// Several threads look. A slow one must not bring back an era that is over, or the node would check in for that.
    fn note_look(&mut self, era: Era, began: Instant) {
        if self.last_look.is_none_or(|(_, last)| last <= began) {
            self.last_look = Some((era, began));
        }
    }
}

/// What one member says of etcd as it is.
struct Look {
    stamp: Option<Stamp>,
    /// The revision of the stamp's last change, or zero.
    stamped_at: i64,
    cluster: u64,
    term: u64,
    revision: i64,
    /// The length of the log at some time after that revision, if this client may know it.
    entries: Option<i64>,
}

impl Etcd {
    /// The era of what has just been read.
    pub(super) fn present_era(&self) -> Result<Era, Error> {
        let fresh = self.past().last_look.filter(|(_, at)| at.elapsed() < FRESH);
        fresh.map_or_else(|| self.look_for_restore(), |(era, _)| Ok(era))
    }

    /// The era in which to write. If it is over, the entry only counts as restored.
    pub(super) fn known_era(&self) -> Result<Era, Error> {
        let known = self.past().last_look;
        known.map_or_else(|| self.look_for_restore(), |(era, _)| Ok(era))
    }

    fn past(&self) -> MutexGuard<'_, Past> {
        self.past.lock().expect("copying does not panic")
    }

    pub(super) fn look_for_restore(&self) -> Result<Era, Error> {
        let (stamp, look) = self.current_stamp()?;
        let growth = look.entries.map_or(0, |entries| entries - look.revision - stamp.surplus);
        if growth >= RAISE_BY_MIN.max(stamp.surplus / 8) {
            // The answer stands even if etcd is full, or this client may only read.
            _ = self.stamp(stamp.era, &look);
        }
        Ok(stamp.era)
    }

    pub(super) fn set_watermark(&self, watermark: Watermark) {
        self.past().watermark = Some(watermark);
    }

    /// Also brings the stamp's term up to date. A look does not, since a takeover may be waiting for it.
    /// The `writes` must include the watermark's key, and are made only if that still has this `revision`.
    pub(super) fn write_watermark(
        &self,
        node: NodeId,
        revision: i64,
        writes: Vec<TxnOp>,
    ) -> Result<Watermark, Error> {
        let (Stamp { era, term, .. }, look) = self.current_stamp()?;
        if look.term > term {
            self.stamp(era, &look)?;
        }
        // The write must not cover up a restore that has come since the look.
        let last = self.past().watermark.filter(|it| it.era == era).map_or(0, |it| it.revision);
        let key = self.key(WATERMARKS, node.0);
        let is_kept = Compare::mod_revision(key.clone(), CompareOp::Greater, last - 1);
        let unchanged = Compare::mod_revision(key, CompareOp::Equal, revision);
        let txn = Txn::new().when([is_kept, unchanged]).and_then(writes);
        let reply = self.call(async |mut client| client.txn(txn).await)?;
        let header = reply.header().filter(|_| reply.succeeded()).ok_or(Error::NoHistory)?;
        let watermark = Watermark { node, era, revision: header.revision() };
        self.set_watermark(watermark);
        Ok(watermark)
    }

    /// The stamp of the present era, which this begins if etcd has been restored.
    fn current_stamp(&self) -> Result<(Stamp, Look), Error> {
        for _ in 0..LOOKS_MAX {
            // Only a read that begins after a write must show it.
            let (began, watermark) = (Instant::now(), self.past().watermark);
            let Some(look) = self.look()? else { continue };
            let era = match look.stamp {
                None => Era::default(),
                Some(stamp) if self.is_over(&stamp, &look, watermark)? => {
                    warn!(
                        "etcd has been restored: see \"The map is down, or lost\" in the runbook"
                    );
                    following(watermark.map_or(stamp.era, |it| it.era.max(stamp.era)))
                }
                Some(stamp) => {
                    self.past().note_look(stamp.era, began);
                    return Ok((stamp, look));
                }
            };
            self.stamp(era, &look)?;
        }
        Err(self.last_to_answer().failed("cannot tell whether it has been restored"))
    }

    /// `None` if two members have answered, since the second's log may be behind the first's revision.
    fn look(&self) -> Result<Option<Look>, Error> {
        let found = self.get(self.era_key().as_bytes(), &GetOptions::new())?;
        let (stored, status) = (found.kvs().first(), self.status()?);
        let member = found.header().map(ResponseHeader::member_id);
        let look = Look {
            stamp: stored.map(decode).transpose()?,
            stamped_at: stored.map_or(0, KeyValue::mod_revision),
            cluster: found.header().map_or(0, ResponseHeader::cluster_id),
            term: found.header().map_or(0, ResponseHeader::raft_term),
            revision: revision_of(&found),
            entries: status
                .as_ref()
                .map(|it| it.raft_index().max(it.raft_applied_index()).cast_signed()),
        };
        Ok(status
            .is_none_or(|it| it.header().map(ResponseHeader::member_id) == member)
            .then_some(look))
    }

    fn is_over(
        &self,
        stamp: &Stamp,
        look: &Look,
        watermark: Option<Watermark>,
    ) -> Result<bool, Error> {
        Ok(look.cluster != stamp.cluster
            // The entries were counted after the revision, so this is at least the surplus.
            || look.entries.is_some_and(|entries| entries - look.revision < stamp.surplus)
            || (look.term < stamp.term && self.term_after_writing()? < stamp.term)
            || watermark.map_or(Ok(false), |it| self.lacks(it, stamp.era))?)
    }

    /// A member reports the term of the last entry that it has applied, so one that has just loaded
    /// a snapshot reports an old one. It answers a write before it notes that write's term, so this
    /// takes two. They change nothing.
    fn term_after_writing(&self) -> Result<u64, Error> {
        let write = Txn::new().and_then([TxnOp::delete(self.unused_key(), None)]);
        let reply = self.call(async |mut client| {
            client.txn(write.clone()).await?;
            client.txn(write).await
        })?;
        Ok(reply.header().map_or(u64::MAX, ResponseHeader::raft_term))
    }

    /// Whether etcd has lost a watermark's write, in a restore that no later era accounts for.
    fn lacks(&self, watermark: Watermark, era: Era) -> Result<bool, Error> {
        if era > watermark.era {
            return Ok(false);
        }
        let key = self.key(WATERMARKS, watermark.node.0);
        let stored = self.get(key.as_bytes(), &GetOptions::new())?;
        let revision = stored.kvs().first().map_or(0, KeyValue::mod_revision);
        if era == watermark.era && revision >= watermark.revision {
            return Ok(false);
        }
        // The map of another cluster lacks it too, and must be left alone.
        let first = GetOptions::new().with_prefix().with_limit(1);
        for member in self.get(self.table(NODES).as_bytes(), &first)?.kvs() {
            self.decode(member, era)?;
        }
        Ok(true)
    }

    /// Replaces the stamp that a look has found, unless another client has done so.
    fn stamp(&self, era: Era, look: &Look) -> Result<(), Error> {
        let key = self.era_key();
        // The entries were counted before this revision, so this is at most the surplus.
        let revision = revision_of(&self.get(key.as_bytes(), &GetOptions::new())?);
        let known = look.stamp.filter(|it| it.era == era).map_or(i64::MIN, |it| it.surplus);
        let surplus = known.max(look.entries.unwrap_or(0) - revision);
        let stamp = Stamp { era, cluster: look.cluster, surplus, term: look.term };
        // Nodes that have found no restore may be watching. A stamp is no entry, so it ends their watches.
        let news = look.stamp.is_some_and(|it| it.era != era).then(|| self.news_for_all());
        let unchanged = Compare::mod_revision(key.clone(), CompareOp::Equal, look.stamped_at);
        let value = serde_json::to_vec(&stamp).expect("a stamp is plain data");
        let txn =
            Txn::new().when([unchanged]).and_then(puts([key].into_iter().chain(news), &value));
        self.call(async |mut client| client.txn(txn).await).map(drop)
    }
}

/// Whether a notification says that a new era has begun.
pub(super) fn is_announcement(news: &KeyValue) -> bool {
    decode(news).is_ok()
}

/// Counting would give the same era twice, if one snapshot were restored twice.
fn following(era: Era) -> Era {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    Era(seconds.max(era.0 + 1))
}

fn decode(stamp: &KeyValue) -> Result<Stamp, Error> {
    serde_json::from_slice(stamp.value()).map_err(|error| Error::Damaged(error.to_string()))
}

#[test]
fn a_slow_look_does_not_replace_a_later_one() {
    let (mut past, began) = (Past::default(), Instant::now());
    past.note_look(Era(2), began + FRESH);
    past.note_look(Era(1), began);
    assert_eq!(past.last_look.map(|(era, _)| era.0), Some(2));
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("era").json::<Stamp>("stamp").check();
}
