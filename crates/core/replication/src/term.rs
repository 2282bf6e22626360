//! A copy's epoch, its role in that epoch, and its commit index.
//!
//! Safety rests on how these three may change (R1, R12), so every change is checked here, in release
//! builds too. A broken invariant stops the node, and the other copies carry on.

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{Epoch, Index};

use crate::commit::primary::Leading;
use crate::commit::replica::Following;
use crate::election::vote::Candidacy;
use crate::log::Log;

pub(crate) enum Role {
    /// No primary is known in the latest epoch.
    Waiting,
    Following(Following),
    Candidate(Candidacy),
    Leading(Leading),
}

/// An epoch and a role in it. The epoch never decreases, no role outlasts its epoch, and a copy becomes
/// the primary only from a candidacy, at most once in an epoch.
pub(crate) struct Term {
    epoch: Epoch,
    role: Role,
    has_led: bool,
}

impl Term {
    pub const fn new(epoch: Epoch) -> Self {
        Self { epoch, role: Role::Waiting, has_led: false }
    }

    /// The greatest epoch known to have been claimed.
    pub const fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub const fn role(&self) -> &Role {
        &self.role
    }

    pub const fn following_mut(&mut self) -> Option<&mut Following> {
        if let Role::Following(following) = &mut self.role { Some(following) } else { None }
    }

    pub const fn candidacy_mut(&mut self) -> Option<&mut Candidacy> {
        if let Role::Candidate(candidacy) = &mut self.role { Some(candidacy) } else { None }
    }

    pub const fn leading_mut(&mut self) -> Option<&mut Leading> {
        if let Role::Leading(leading) = &mut self.role { Some(leading) } else { None }
    }

    /// Moves to a later epoch. The copy must have resigned.
    pub fn enter(&mut self, epoch: Epoch) {
        assert!(epoch > self.epoch, "going back from epoch {} to {epoch}", self.epoch);
        assert!(matches!(self.role, Role::Waiting), "a role outlasts epoch {}", self.epoch);
        *self = Self::new(epoch);
    }

    pub fn become_replica(&mut self, following: Following) {
        let is_current = following.epoch == self.epoch || is_planted(Bug::SkipEpochCheck);
        assert!(is_current, "following epoch {} in epoch {}", following.epoch, self.epoch);
        assert!(!matches!(self.role, Role::Leading(_)), "the primary follows another");
        self.role = Role::Following(following);
    }

    pub fn become_candidate(&mut self, candidacy: Candidacy) {
        assert!(matches!(self.role, Role::Waiting), "a second role in epoch {}", self.epoch);
        self.role = Role::Candidate(candidacy);
    }

    pub fn become_primary(&mut self, leading: Leading, log: &Log) {
        assert!(matches!(self.role, Role::Candidate(_)), "leading without an election");
        assert!(!self.has_led, "leading twice in epoch {}", self.epoch);
        assert_eq!(log.sealed(), self.epoch, "leading in an epoch other than the sealed one");
        assert_eq!(log.last().epoch, self.epoch, "leading without a no-op record");
        (self.role, self.has_led) = (Role::Leading(leading), true);
    }

    /// Gives up the role, and stays in the epoch.
    pub fn resign(&mut self) {
        self.role = Role::Waiting;
    }
}

/// The last record that a copy knows to be committed. It lies within the copy's log, and never goes back
/// over a whole change unless the copy is erased.
pub(crate) struct CommitIndex(Index);

impl CommitIndex {
    pub const fn new(digested: Index) -> Self {
        Self(digested)
    }

    pub const fn get(&self) -> Index {
        self.0
    }

    /// Notes that the records up to `index` are committed, which may be old news.
    pub fn advance(&mut self, index: Index, log: &Log) {
        if index > self.0 {
            assert!(index <= log.last().index, "committing {index}, beyond {}", log.last());
            self.0 = index;
        }
    }

    /// Truncates the log after `kept`. Of what is committed, only the fragments of an unfinished write
    /// may go.
    pub fn truncate(&mut self, kept: Index, log: &mut Log) {
        let whole = log.boundary_at_or_before(self.0);
        assert!(kept >= whole, "truncating to {kept}, although {whole} is committed");
        log.truncate(kept);
        self.0 = self.0.min(kept);
    }

    /// Empties the log, for a copy that is being erased.
    pub fn erase(&mut self, log: &mut Log) {
        log.clear();
        self.0 = Index(0);
    }
}
