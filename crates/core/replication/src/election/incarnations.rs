//! Keeps two servers that run the same node from counting in turn, each in a different quorum (R13).
//!
//! Incarnations are random, and a late message can make a dead one look new. But one that answers a
//! heartbeat has outlived the start of all those that were met before the heartbeat was sent. On a
//! single server those have ended, so they are shut out. Two that run at once shut out each other.

use std::collections::VecDeque;

use emberfs_types::{Incarnation, Instant};

use crate::Ticket;

/// Beyond this many, the earliest is forgotten.
const KNOWN_MAX: usize = 64;

/// A peer's incarnations, in the order in which they were met.
#[derive(Default)]
pub(crate) struct Incarnations(VecDeque<Known>);

struct Known {
    incarnation: Incarnation,
    met: Ticket,
    is_shut_out: bool,
}

impl Incarnations {
    pub fn meet(&mut self, incarnation: Incarnation, met: Ticket) {
        if self.get(incarnation).is_some() {
            return;
        } else if self.0.len() == KNOWN_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Known { incarnation, met, is_shut_out: false });
    }

    /// Notes that `sender` has answered the heartbeat that was sent at `asked`.
    pub fn handle_answer(&mut self, sender: Incarnation, asked: Instant) {
        for known in &mut self.0 {
            known.is_shut_out |= known.incarnation != sender && known.met.0 <= asked;
        }
    }

    pub fn is_shut_out(&self, incarnation: Incarnation) -> bool {
        self.get(incarnation).is_some_and(|it| it.is_shut_out)
    }

    fn get(&self, incarnation: Incarnation) -> Option<&Known> {
        self.0.iter().rfind(|it| it.incarnation == incarnation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Incarnation = Incarnation(7);
    const SECOND: Incarnation = Incarnation(3);

    /// Which of two incarnations, met at 10 and 20, these answers shut out.
    fn shut_out_by(answers: &[(Incarnation, u64)]) -> [bool; 2] {
        let mut peer = Incarnations::default();
        peer.meet(FIRST, Ticket(Instant(10)));
        peer.meet(SECOND, Ticket(Instant(20)));
        for &(sender, asked) in answers {
            peer.handle_answer(sender, Instant(asked));
        }
        [FIRST, SECOND].map(|it| peer.is_shut_out(it))
    }

    #[test]
    fn an_answer_shuts_out_the_others_that_were_met_before_its_heartbeat() {
        assert_eq!(shut_out_by(&[(SECOND, 20)]), [true, false]);
    }

    #[test]
    fn a_late_answer_of_a_dead_incarnation_does_not_shut_out_the_live_one() {
        assert_eq!(shut_out_by(&[(SECOND, 9), (FIRST, 20)]), [false, true]);
    }

    #[test]
    fn two_that_run_at_once_are_both_shut_out() {
        assert_eq!(shut_out_by(&[(SECOND, 20), (FIRST, 21)]), [true, true]);
    }
}
