//! Stands in for the numbered losses while the cluster is at version 2, which cannot carry them.
//!
//! This primary then grants no write lease, so only those of a predecessor of release 0.3 can be lost. Such a
//! lease could be on any file. So if a session that may have had one is lost, each node is warned before its
//! next fsync of any file that it had open at the takeover. The warnings that a predecessor still owed are
//! given in the same way, and its metadata entry is kept up for a successor of that release.
//!
//! A later primary cannot tell which descriptors are older than such a loss. So it warns of the files that were
//! open when it began, and the first one at version 3 turns the loss into a numbered one that names all files.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{
    Change, Epoch, InodeId, Journal, MetaKey, NodeId, SessionId, SharedArea, Undecodable, Version,
    read_meta,
};

use super::{Env, Job, Primary};
use crate::Shared;
use crate::losses::LossList;
use crate::message::{Response, ToSession};
use crate::open_files::OpenFiles;

const SESSIONS_MAX: usize = 64;

/// Stands for all files in the metadata entry. No file has this number, so release 0.3 only passes it on.
const ANY_FILE: InodeId = InodeId(u64::MAX);

/// A file, its lost holder, whether an fsync has failed for it, and the nodes that have yet to be told.
type RecordedFile = (InodeId, NodeId, SessionId, bool, Vec<NodeId>);

/// The files, the lost holders whose files are not known, the last takeover, and the last from another node.
type Entry = (Vec<RecordedFile>, Vec<(NodeId, SessionId)>, [(Epoch, Option<NodeId>); 2]);

#[derive(Default)]
pub(super) struct Unfinalized {
    files: Vec<RecordedFile>,
    /// Newest first.
    sessions: Vec<(NodeId, SessionId)>,
    /// Who has been warned of the loss of [`ANY_FILE`], and for which file.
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

    fn lost(&self) -> Option<SessionId> {
        self.files.iter().find(|it| it.0 == ANY_FILE).map(|it| it.2)
    }

    /// Forgets the loss that may concern any file. Returns whether there was one.
    pub fn take_lost(&mut self) -> bool {
        self.files.extract_if(.., |it| it.0 == ANY_FILE).count() > 0
    }

    /// Takes the files that a node has open. It is owed no warning for any other, since it has no older descriptor.
    pub fn note_report(&mut self, node: NodeId, report: &OpenFiles) {
        self.open_at_takeover.entry(node).or_insert_with(|| report.clone());
        for (.., untold) in self.files.iter_mut().filter(|it| !report.may_have(it.0)) {
            untold.retain(|&it| it != node);
        }
    }

    pub fn note_lost(&mut self, node: NodeId, session: SessionId) {
        self.sessions.insert(0, (node, session));
        self.sessions.truncate(SESSIONS_MAX);
        self.take_lost();
        self.files.push((ANY_FILE, node, session, false, Vec::new()));
        self.warned.clear();
        self.note_obsolete(MetaKey::LostLeases);
    }

    /// Takes a node's acknowledgement. Returns whether the metadata entry has changed.
    fn note_warned(&mut self, node: NodeId, warnings: &[(InodeId, SessionId)]) -> bool {
        let lost = self.lost();
        let own = warnings.iter().filter(|it| Some(it.1) == lost);
        self.warned.extend(own.map(|it| (node, it.0)));
        let files = self.files.iter_mut().filter(|it| warnings.contains(&(it.0, it.2)));
        files.map(|(.., untold)| untold.extract_if(.., |it| *it == node).count()).sum::<usize>() > 0
    }

    fn owed_warning(&self, node: NodeId, inode: InodeId) -> Option<SessionId> {
        let is_owed = |it: &&RecordedFile| it.0 == inode && it.1 != node && it.4.contains(&node);
        self.files.iter().find(is_owed).map(|it| it.2).or_else(|| {
            self.lost().filter(|_| {
                self.open_at_takeover.get(&node).is_none_or(|it| it.may_have(inode))
                    && !self.warned.contains(&(node, inode))
            })
        })
    }
}

impl Primary {
    /// Notes what this node has open as the epoch begins. Other nodes report that.
    pub(super) fn note_own_files<J, S>(&mut self, env: &Env<'_, J, S>) {
        if env.shared.version < Version::V3 || !self.unfinalized.files.is_empty() {
            let inodes: Vec<_> = env.handles.returned_in(self.volume).map(|it| it.0).collect();
            self.unfinalized.note_report(env.shared.config.node, &OpenFiles::new(&inodes, 0, 0));
        }
    }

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
fn a_warning_that_release_0_3_still_owed_is_given_only_if_the_node_has_the_file_open() {
    let (node, holder, [open, closed]) = (NodeId(1), SessionId(7), [InodeId(2), InodeId(3)]);
    let files = [open, closed].map(|inode| (inode, NodeId(2), holder, false, vec![node]));
    let entry: Entry = (files.into(), Vec::new(), Default::default());
    let mut unfinalized = Unfinalized::default();
    unfinalized.restore(&postcard::to_stdvec(&entry).unwrap()).unwrap();
    unfinalized.note_report(node, &OpenFiles::new(&[open], 0, 0));
    assert_eq!([open, closed].map(|it| unfinalized.owed_warning(node, it)), [Some(holder), None]);
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("lost-leases")
        .postcard::<Entry>("entry")
        .postcard::<Vec<RecordedFile>>("page")
        .check();
}
