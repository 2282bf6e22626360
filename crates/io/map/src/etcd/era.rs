//! Detects that etcd has been restored from a snapshot.
//!
//! Every entry is stored with the *era* in which it was written, and counts as
//! [restored](emberfs_types::Placement::is_restored) in any other era. The first client that finds
//! etcd restored starts a new era, and every client checks for a restore before it trusts an entry.
//!
//! A restore keeps the cluster's id, unless the operator gives a new token. It also keeps the
//! revision, but starts a new Raft log. Each revision takes one entry of that log, so the *surplus*
//! of log entries over revisions can fall only through a restore.
//!
//! Other entries, such as those of health probes, make the surplus grow again after a restore. So
//! the stored surplus is raised as the true one grows, and they must make up for all their kind since
//! the era began. That makes a miss unlikely. Only a new token, which the runbook asks for, rules it out.

use std::sync::MutexGuard;
use std::time::{Duration, Instant, SystemTime};

use etcd_client::{Compare, CompareOp, GetOptions, KeyValue, ResponseHeader, Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::{Etcd, revision_of};
use crate::Error;
use crate::format::Era;

/// How long a look is good for. A restore takes etcd away for longer.
const FRESH: Duration = Duration::from_secs(1);

/// A look is repeated if it began an era, or if two members answered it.
const LOOKS_MAX: usize = 8;

/// How far the surplus grows before the stored one is raised. That also takes growth by an eighth,
/// so that an etcd which is probed for years gets few writes.
const RAISE_BY_MIN: i64 = 64;

/// What etcd was like at some time in the era.
#[derive(Serialize, Deserialize)]
struct Stamp {
    era: Era,
    cluster: u64,
    surplus: i64,
}

impl Etcd {
    /// The era of what has just been read.
    pub(super) fn present_era(&self) -> Result<Era, Error> {
        let fresh = self.last_look().filter(|(_, at)| at.elapsed() < FRESH);
        fresh.map_or_else(|| self.look_for_restore(), |(era, _)| Ok(era))
    }

    /// The era in which to write. If it is over, the entry only counts as restored.
    pub(super) fn known_era(&self) -> Result<Era, Error> {
        let known = *self.last_look();
        known.map_or_else(|| self.look_for_restore(), |(era, _)| Ok(era))
    }

    fn last_look(&self) -> MutexGuard<'_, Option<(Era, Instant)>> {
        self.era.lock().expect("copying does not panic")
    }

    pub(super) fn look_for_restore(&self) -> Result<Era, Error> {
        let key = self.era_key();
        for _ in 0..LOOKS_MAX {
            let began = Instant::now();
            let found = self.get(key.as_bytes(), &GetOptions::new())?;
            let status = self.call(async |mut client| client.status().await)?;
            // Another member's log may be behind the revision that was read.
            let member_id = ResponseHeader::member_id;
            if status.header().map(member_id) != found.header().map(member_id) {
                continue;
            }
            let cluster = found.header().map_or(0, ResponseHeader::cluster_id);
            let entries = status.raft_index().max(status.raft_applied_index()).cast_signed();
            let stored = found.kvs().first();
            let era = match stored.map(decode).transpose()? {
                None => Era::default(),
                // The entries were counted after the revision, so this is at least the surplus.
                Some(it)
                    if it.cluster == cluster && entries - revision_of(&found) >= it.surplus =>
                {
                    *self.last_look() = Some((it.era, began));
                    let growth = entries - revision_of(&found) - it.surplus;
                    if growth >= RAISE_BY_MIN.max(it.surplus / 8) {
                        // The answer stands even if etcd is full, or this client may only read.
                        _ = self.stamp(it.era, cluster, entries, stored);
                    }
                    return Ok(it.era);
                }
                Some(over) => {
                    warn!(
                        "etcd has been restored: see \"The map is down, or lost\" in the runbook"
                    );
                    following(over.era)
                }
            };
            self.stamp(era, cluster, entries, stored)?;
        }
        Err(self.last_to_answer().failed("cannot tell whether it has been restored"))
    }

    /// Replaces the `stored` stamp, unless another client has done so.
    fn stamp(
        &self,
        era: Era,
        cluster: u64,
        entries: i64,
        stored: Option<&KeyValue>,
    ) -> Result<(), Error> {
        let key = self.era_key();
        // The entries were counted before this revision, so this is at most the surplus.
        let surplus = entries - revision_of(&self.get(key.as_bytes(), &GetOptions::new())?);
        let stamp = serde_json::to_vec(&Stamp { era, cluster, surplus }).expect("plain data");
        let since = stored.map_or(0, KeyValue::mod_revision);
        let txn = Txn::new()
            .when([Compare::mod_revision(key.clone(), CompareOp::Equal, since)])
            .and_then([TxnOp::put(key.clone(), stamp, None)]);
        self.call(async |mut client| client.txn(txn).await).map(drop)
    }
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
fn golden() {
    emberfs_golden::Golden::new("era").json::<Stamp>("stamp").check();
}
