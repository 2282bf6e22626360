//! Checks the names of messages. Each is created once and removed at most once, so it is absent,
//! then present, then absent for good. A lookup observes one name, and a listing observes every
//! name in its folder.

use std::collections::{BTreeMap, BTreeSet};

use super::{Checker, Op};
use crate::{Action, File, Nanos, Operation, Outcome, Place, Rule};

/// The changes that make and remove a name.
#[derive(Clone, Copy, Default)]
struct Life {
    made: Option<Op>,
    removed: Option<Op>,
}

type Lives = BTreeMap<File, Life>;

impl Checker<'_> {
    pub(super) fn settle_names_found(&mut self) {
        let lives = self.lives();
        for (call, name) in self.names_found() {
            let made = lives.get(&name).and_then(|life| life.made);
            match made.filter(|&made| self.start(made) <= self.end(call)) {
                Some(made) if self.ops[made].by == self.ops[call].by => {}
                Some(made) => self.seen(made, call),
                None => {
                    let what = "a name is found that nobody had made, or whose making was refused";
                    self.violation(&[Rule::Once, Rule::Prefix], what, &[call]);
                }
            }
        }
    }

    pub(super) fn settle_names_gone(&mut self) {
        let lives = self.lives();
        for (call, name) in self.names_missed(&lives) {
            if let Some(removed) = self.removal_before(lives[&name], call)
                && self.ops[removed].by != self.ops[call].by
            {
                self.seen(removed, call);
            }
        }
    }

    pub(super) fn check_names(&mut self) {
        let lives = self.lives();
        for (call, name) in self.names_found() {
            if let Some(removed) = lives.get(&name).and_then(|life| life.removed)
                && let Some(proof) = self.settled[removed]
                && proof.at < self.start(call)
            {
                self.missed(call, removed, proof, &[]);
            }
        }
        for (call, name) in self.names_missed(&lives) {
            if self.removal_before(lives[&name], call).is_none()
                && let Some(made) = lives[&name].made
                && let Some(proof) = self.settled[made]
            {
                self.missed(call, made, proof, &[]);
            }
        }
    }

    fn removal_before(&self, life: Life, call: Op) -> Option<Op> {
        life.removed.filter(|&removed| self.start(removed) <= self.end(call))
    }

    fn lives(&self) -> Lives {
        let mut lives = Lives::new();
        for (op, Operation { step, .. }) in self.ops.iter().enumerate() {
            if !matches!(step.file.place, Place::Message(..)) || !self.may_change(op) {
                continue;
            }
            match step.action {
                Action::Create => lives.entry(step.file).or_default().made = Some(op),
                Action::Unlink => lives.entry(step.file).or_default().removed = Some(op),
                Action::Rename => {
                    lives.entry(step.file).or_default().removed = Some(op);
                    lives.entry(step.file.delivered()).or_default().made = Some(op);
                }
                _ => {}
            }
        }
        lives
    }

    /// Each call that found a message, with its name.
    fn names_found(&self) -> Vec<(Op, File)> {
        let mut found = Vec::new();
        for (op, Operation { step, outcome, .. }) in self.ops.iter().enumerate() {
            match (step.file.place, step.action, outcome) {
                (Place::Message(..), Action::Open, Outcome::Done)
                | (Place::Message(..), Action::Stat, Outcome::Length(_)) => {
                    found.push((op, step.file));
                }
                (Place::Folder(folder), _, Outcome::Names(names)) => {
                    let name = |&stamp| step.file.at(Place::Message(folder, stamp));
                    found.extend(names.iter().map(|stamp| (op, name(stamp))));
                }
                _ => {}
            }
        }
        found
    }

    /// The calls that missed a name whose creation was settled before they began. Of the listings
    /// that missed a name only the first is returned, since a later removal is least likely to
    /// excuse it.
    fn names_missed(&self, lives: &Lives) -> Vec<(Op, File)> {
        let made_at = |name: &File| Some(self.settled[lives.get(name)?.made?]?.at);
        let mut missed = Vec::new();
        let mut listings = Vec::new();
        for (op, Operation { step, outcome, start, .. }) in self.ops.iter().enumerate() {
            match outcome {
                Outcome::Absent if made_at(&step.file).is_some_and(|at| at < *start) => {
                    missed.push((op, step.file));
                }
                Outcome::Names(names) => listings.push((*start, op, names)),
                _ => {}
            }
        }
        listings.sort_unstable();
        let mut coming: Vec<(Nanos, File)> =
            lives.keys().filter_map(|name| Some((made_at(name)?, *name))).collect();
        coming.sort_unstable_by(|a, b| b.cmp(a));
        let mut expected = BTreeMap::<File, Vec<File>>::new();
        for (start, op, names) in listings {
            while let Some((_, name)) = coming.pop_if(|(at, _)| *at < start) {
                expected.entry(name.parent()).or_default().push(name);
            }
            let names: BTreeSet<_> = names.iter().collect();
            let is_missed = |name: &mut File| !matches!(&name.place, Place::Message(_, stamp) if names.contains(stamp));
            let expected = expected.entry(self.ops[op].step.file).or_default();
            missed.extend(expected.extract_if(.., is_missed).map(|name| (op, name)));
        }
        missed
    }
}
