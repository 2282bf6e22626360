//! Small models of the protocols, which a model checker explores exhaustively.
//!
//! The simulator runs the real code through a sample of schedules. These models complement it: they
//! are not the real code, but every schedule within their bounds is checked.
//!
//! - [`volume`]: commit, the volume lease, takeover, handover, and restart with any disk.
//! - [`membership`]: replacing copies by joint consensus, under a map that may be restored.
//! - [`thin`]: which bytes each copy can read back, while one of them holds only the new ones.
//! - [`leases`]: file leases and the writes under them, assuming the stream that `volume` checks.
//! - [`losses`]: an fsync over another machine's write, when that write is lost.
//! - [`next_holders`]: a lock that is granted ahead of its commit.
//! - [`revocation`]: a change that relies on a lock in another volume.
//!
//! No model keeps a set of messages in flight. Anything that a node has ever sent can be acted on
//! at any later time, any number of times, or never. That covers loss, duplication and reordering
//! in far fewer states. No model has a clock either: a lease term ends whenever the checker
//! chooses, and the only assumption is that a lease ends no later than the promise that it depends
//! on.
//!
//! Each model can be given one flaw, to show that the check can fail and that the rule is needed.

#![forbid(unsafe_code)]

pub mod leases;
pub mod losses;
pub mod membership;
pub mod next_holders;
mod nodes;
pub mod revocation;
pub mod thin;
pub mod volume;

use std::fmt::{self, Debug, Display};
use std::hash::Hash;

use stateright::{Checker, CheckerBuilder, Expectation, HasDiscoveries, Model};

/// What a check found.
#[derive(Debug)]
pub struct Verdict {
    /// How many different states were visited.
    pub states: usize,
    /// The properties that failed, each with the steps that show it. The first stops the search.
    pub violated: Vec<(&'static str, String)>,
    /// Situations that the model is meant to cover, and never reached.
    pub unreached: Vec<&'static str>,
}

impl Verdict {
    /// Searches breadth first, so that a counterexample is about as short as can be.
    fn of<M>(builder: CheckerBuilder<M>, threads: usize) -> Self
    where
        M: Model + Send + Sync + 'static,
        M::State: Clone + PartialEq + Hash + Send + Sync + 'static,
        M::Action: Clone + PartialEq + Debug,
    {
        let builder = builder.threads(threads).finish_when(HasDiscoveries::AnyFailures);
        let checker = builder.spawn_bfs().join();
        let mut found = checker.discoveries();
        let (mut violated, mut unreached) = (Vec::new(), Vec::new());
        for property in checker.model().properties() {
            match (property.expectation, found.remove(property.name)) {
                (Expectation::Sometimes, None) => unreached.push(property.name),
                (Expectation::Always, Some(path)) => {
                    violated.push((property.name, format!("{:?}", path.into_actions())));
                }
                _ => {}
            }
        }
        Self { states: checker.unique_state_count(), violated, unreached }
    }
}

impl Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{} states", self.states)?;
        for (property, steps) in &self.violated {
            write!(out, "\nVIOLATED: {property}\n  {steps}")?;
        }
        for situation in self.unreached.iter().filter(|_| self.violated.is_empty()) {
            write!(out, "\nnot reached: {situation}")?;
        }
        Ok(())
    }
}
