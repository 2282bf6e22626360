//! What a copy remembers of who the others are, so that a restored map cannot fork the stream.
//!
//! A roster is made only by a primary, which sends it ahead of its records. Every copy keeps the
//! latest that it has heard of in its journal, even after it has left, and shows it with each vote.
//! A change of copies is on a majority of the old ones before it takes effect (`membership`). So
//! whoever gathers a quorum of former copies learns from one of them that they are former.
//!
//! A *breach* is an epoch that began without a node that the operator had given up, or with a
//! loss that the operator had accepted. If such a node or disk
//! returns with committed records that the epoch went without, its copy is *stranded*: it takes no
//! part in anything and is never erased, since it is the only place where those records are.

use emberfs_types::{Charter, Edition, Exchange, NodeId, Placement, Position, Roster};

use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::message::{Briefing, Topic};

/// Older breaches are forgotten. Each takes an operator's command.
const BREACHES_MAX: usize = 16;

impl VolumeCopy {
    /// Takes up a roster that the map or another copy shows, if it is news.
    pub fn learn_roster(&mut self, cx: &mut Cx<'_>, roster: &Roster) {
        if !roster.supersedes(&self.roster) {
            return;
        }
        self.learn_epoch(cx, roster.edition.epoch);
        let is_ousted = match self.role {
            Role::Leading(_) => true,
            Role::Claiming(_) => !roster.copies.contains(&cx.config.node),
            Role::Following(_) | Role::Waiting => roster.is_removed(),
        };
        if is_ousted {
            self.step_down(cx);
        }
        if roster.copies != self.placement.copies {
            self.map.read_by(cx.now);
        }
        self.roster.clone_from(roster);
        self.link_up(cx);
        self.keep_charter();
    }

    /// Puts right a node that has spoken under an older roster.
    pub fn correct(&self, cx: &mut Cx<'_>, node: NodeId, theirs: &Roster) {
        if self.roster.supersedes(theirs) {
            cx.send(node, self.volume, Topic::Roster(self.roster.clone()));
        }
    }

    /// Makes this primary's next roster.
    pub fn issue_roster(&mut self, copies: Vec<NodeId>, exchange: Option<Exchange>) {
        let last = self.roster.edition;
        let step = if last.epoch == self.epoch { last.step + 1 } else { 0 };
        self.roster = Roster { edition: Edition { epoch: self.epoch, step }, copies, exchange };
        self.keep_charter();
    }

    /// Begins an epoch with the roster that it was won under. Its new edition outranks whatever
    /// an earlier primary made and told too few of.
    pub fn renew_roster(&mut self, opening: Position, is_breach: bool) {
        // An epoch that left no record here has come to nothing.
        let last = self.log.last().epoch;
        self.breaches.retain(|breach| breach.epoch <= last);
        self.breaches.extend(is_breach.then_some(opening));
        self.breaches.drain(..self.breaches.len().saturating_sub(BREACHES_MAX));
        self.issue_roster(self.roster.copies.clone(), self.roster.exchange);
    }

    /// Takes the word of the primary that this copy follows.
    pub fn handle_briefing(&mut self, cx: &mut Cx<'_>, briefing: &Briefing) {
        let is_news = self.breaches != briefing.breaches;
        self.breaches.clone_from(&briefing.breaches);
        self.learn_roster(cx, &briefing.roster);
        if is_news {
            self.keep_charter();
        }
    }

    /// Whether the stream has gone on without the record at this position.
    pub fn is_abandoned(&self, position: Position) -> bool {
        self.breaches.iter().any(|it| position.epoch < it.epoch && position.index >= it.index)
    }

    /// What has bypassed the journal counts too, as it cannot be taken back.
    pub fn is_stranded(&self) -> bool {
        !self.breaches.is_empty()
            && self.log.position_at(self.irrevocable()).is_some_and(|it| self.is_abandoned(it))
    }

    /// The map's entry, with the copies put right. The map is not told of an exchange, and during
    /// one this copy may not know what came before.
    pub fn entry(&self) -> Placement {
        let mut entry = self.placement.clone();
        if self.roster.exchange.is_none() {
            (entry.edition, entry.copies) = (self.roster.edition, self.roster.copies.clone());
            entry.is_restored = false;
        }
        entry
    }

    pub fn keep_charter(&mut self) {
        let entry = Placement { epoch: self.epoch, is_restored: true, ..self.entry() };
        // During an exchange, what was kept before it may be later than what the map last said.
        self.kept = entry.mended(&self.kept).unwrap_or(entry);
        self.is_kept_news = true;
        self.log.keep(Charter {
            placement: self.kept.clone(),
            roster: self.roster.clone(),
            breaches: self.breaches.clone(),
            integrity: self.integrity,
        });
    }
}
