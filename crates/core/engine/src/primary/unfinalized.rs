//! Stands in for the numbered losses while the cluster is at version 2, which cannot carry them.
//!
//! This primary then grants no write lease, so only those of a predecessor of release 0.3 can be lost. Such a
//! lease could be on any file. So if a session that may have had one is lost, each node is warned before its
//! next fsync of any file that it had open at the takeover. The warnings that a predecessor still owed are
//! given in the same way, and its metadata entry is kept up for a successor of that release.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{
    Change, Epoch, InodeId, Journal, MetaKey, NodeId, SessionId, SharedArea, Undecodable, read_meta,
};

use super::{Env, Job, Primary};
use crate::Shared;
use crate::losses::LossList;
use crate::message::{Response, ToSession};
use crate::open_files::OpenFiles;

const SESSIONS_MAX: usize = 64;

/// A file, its lost holder, whether an fsync has failed for it, and the nodes that have yet to be told.
type RecordedFile = (InodeId, NodeId, SessionId, bool, Vec<NodeId>);

/// The files, the lost holders whose files are not known, the last takeover, and the last from another node.
type Entry = (Vec<RecordedFile>, Vec<(NodeId, SessionId)>, [(Epoch, Option<NodeId>); 2]);

#[derive(Default)]
pub(super) struct Unfinalized {
    files: Vec<RecordedFile>,
    /// Newest first.
    sessions: Vec<(NodeId, SessionId)>,
    /// The last session that was lost under this primary, and who has been warned of that for which file.
    lost: Option<SessionId>,
    warned: BTreeSet<(NodeId, InodeId)>,
    open_at_takeover: BTreeMap<NodeId, OpenFiles>,
    /// The metadata entries that version 3 has no use for.
    obsolete: Vec<MetaKey>,
}

impl Unfinalized {
    /// Loads [`MetaKey::LostLeases`], and returns its takeovers.
    pub fn restore(&mut self, entry: &[u8]) -> Result<LossList, Undecodable> {
        let ((files, sessions, takeovers), mut list) =
            (read_meta::<Entry>(entry)?, LossList::default());
        (self.files, self.sessions) = (files, sessions);
        for (epoch, failed) in takeovers.into_iter().rev().filter(|it| it.0 > Epoch::default()) {
            list.add_takeover(epoch, failed);
        }
        self.note_obsolete(MetaKey::LostLeases);
        Ok(list)
    }

    pub fn entry(&self, list: &LossList) -> Change {
        let mut takeovers = list.newest_first().map(|loss| (loss.number.epoch, loss.node));
        let newest = takeovers.next().unwrap_or_default();
        let other = takeovers.find(|it| it.1 != newest.1).unwrap_or_default();
        Change::put_meta(MetaKey::LostLeases, &(&self.files, &self.sessions, [newest, other]))
    }

    pub fn note_obsolete(&mut self, key: MetaKey) {
        self.obsolete.push(key);
    }

    pub fn removals(&self) -> impl Iterator<Item = Change> {
        self.obsolete.iter().copied().map(Change::RemoveMeta)
    }

    pub fn note_report(&mut self, node: NodeId, report: &OpenFiles) {
        self.open_at_takeover.entry(node).or_insert_with(|| report.clone());
    }

    pub fn note_lost(&mut self, node: NodeId, session: SessionId) {
        self.sessions.insert(0, (node, session));
        self.sessions.truncate(SESSIONS_MAX);
        (self.lost, self.warned) = (Some(session), BTreeSet::new());
    }

    /// Takes a node's acknowledgement. Returns whether the metadata entry has changed.
    fn note_warned(&mut self, node: NodeId, warnings: &[(InodeId, SessionId)]) -> bool {
        let own = warnings.iter().filter(|it| Some(it.1) == self.lost);
        self.warned.extend(own.map(|it| (node, it.0)));
        let files = self.files.iter_mut().filter(|it| warnings.contains(&(it.0, it.2)));
        files.map(|(.., untold)| untold.extract_if(.., |it| *it == node).count()).sum::<usize>() > 0
    }

    fn owed_warning(&self, node: NodeId, inode: InodeId) -> Option<SessionId> {
        let is_owed = |it: &&RecordedFile| it.0 == inode && it.1 != node && it.4.contains(&node);
        self.files.iter().find(is_owed).map(|it| it.2).or_else(|| {
            self.lost.filter(|_| {
                self.open_at_takeover.get(&node).is_none_or(|it| it.may_have(inode))
                    && !self.warned.contains(&(node, inode))
            })
        })
    }
}

impl Primary {
    /// Whether an fsync must wait until its node has acknowledged a warning, which this sends.
    pub(super) fn awaits_warning(&self, job: &Job, shared: &mut Shared) -> bool {
        let inode = job.request.inode;
        let Some(holder) = self.unfinalized.owed_warning(job.node, inode) else { return false };
        let warning = ToSession::Warning(vec![(inode, holder)]);
        self.respond(job.node, Response::In(job.session, warning), shared);
        true
    }

    pub(super) fn handle_warned<J: Journal, S: SharedArea>(
        &mut self,
        node: NodeId,
        warnings: &[(InodeId, SessionId)],
        env: &mut Env<'_, J, S>,
    ) {
        if self.unfinalized.note_warned(node, warnings) {
            self.losses.note_unrecorded();
        }
        self.retry_parked(env);
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("lost-leases")
        .postcard::<Entry>("entry")
        .postcard::<Vec<RecordedFile>>("page")
        .check();
}
