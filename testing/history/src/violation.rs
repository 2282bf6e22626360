//! The rules that a history is held to, and how a broken one is reported.

use std::fmt;

use crate::Operation;

/// Something that is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "`Rule::statement` states each")]
pub enum Rule {
    Durable,
    Prefix,
    Fresh,
    Rejoin,
    Undivided,
    Visible,
    Told,
    Once,
    Deadline,
    Exclusion,
    Available,
}

impl Rule {
    /// Every rule, the five promises first.
    pub const ALL: [Self; 11] = [
        Self::Durable,
        Self::Prefix,
        Self::Fresh,
        Self::Rejoin,
        Self::Undivided,
        Self::Visible,
        Self::Told,
        Self::Once,
        Self::Deadline,
        Self::Exclusion,
        Self::Available,
    ];

    /// The rule in words.
    pub const fn statement(self) -> &'static str {
        match self {
            Self::Durable => "promise 1: what an fsync covers survives the loss of any one copy",
            Self::Prefix => {
                "promise 2: files hold an exact prefix of each writer's writes, in order"
            }
            Self::Fresh => "promise 3: reads see what was fsynced, and never what is later lost",
            Self::Rejoin => "promise 4: a node that rejoins serves nothing stale from its cache",
            Self::Undivided => "promise 5: clients wait 5 s at most, and never see divergent data",
            Self::Visible => "a change that has returned is seen everywhere at once, or never",
            Self::Told => "R6: a lost write fails its fsync, and its writer's next write",
            Self::Once => "R6: no change is applied twice",
            Self::Deadline => "R11: no call on a running node waits longer than 5 s",
            Self::Exclusion => "locks: one holder at a time, and none writes once it has lost it",
            Self::Available => "a call fails only near a fault, or to report a loss in one",
        }
    }
}

/// One wrong answer.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The rules that it breaks.
    pub broken: Vec<Rule>,
    /// What is wrong.
    pub what: &'static str,
    /// The operations that show it, in the order that they began.
    pub shown_by: Vec<Operation>,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{} (breaks {:?})", self.what, self.broken)?;
        self.shown_by.iter().try_for_each(|operation| writeln!(f, "    {operation}"))
    }
}

/// The verdict on a history.
#[derive(Clone, Debug, Default)]
pub struct Report {
    /// How many operations were checked.
    pub operations: usize,
    /// How many of them failed or were cut short.
    pub in_doubt: usize,
    /// How many changes were shown to be permanent, and so could be demanded of later reads.
    pub settled: usize,
    /// The first few violations of each rule.
    pub violations: Vec<Violation>,
    counts: [usize; Rule::ALL.len()],
}

impl Report {
    /// How many violations of one rule are kept in full.
    const KEPT: usize = 3;

    /// Whether every rule held.
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    /// How many times a rule was broken.
    pub const fn count(&self, rule: Rule) -> usize {
        self.counts[rule as usize]
    }

    pub(crate) fn add(&mut self, violation: Violation) {
        violation.broken.iter().for_each(|&rule| self.counts[rule as usize] += 1);
        if violation.broken.iter().any(|&rule| self.count(rule) <= Self::KEPT) {
            self.violations.push(violation);
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { operations, in_doubt, settled, .. } = self;
        writeln!(f, "{operations} calls, {in_doubt} in doubt, {settled} changes shown permanent")?;
        for rule in Rule::ALL {
            match self.count(rule) {
                0 => writeln!(f, "held    {}", rule.statement())?,
                count => writeln!(f, "BROKEN  {} ({count} times)", rule.statement())?,
            }
        }
        self.violations.iter().try_for_each(|violation| write!(f, "\n{violation}"))
    }
}
