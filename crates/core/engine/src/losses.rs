//! A volume's numbered *losses*: the events in which changes that had returned may have been lost (R2).
//!
//! The primary keeps the list in the stream (`primary/losses.rs`), and each node turns it into errors for
//! its older descriptors (`fencing/owed_errors.rs`). The list is bounded, and what does not fit is replaced
//! by "all files", so it can only err towards an error.

use emberfs_types::{Epoch, InodeId, NodeId};
use serde::{Deserialize, Serialize};

const LOSSES_MAX: usize = 64;
const FILES_MAX: usize = 256;
/// No node has this number. A loss that names it is one of confirmed changes, which an operator has accepted.
const OPERATOR: NodeId = NodeId(0);

/// Orders losses. It includes the epoch, so that no number is used twice even if the stream goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LossNumber {
    pub epoch: Epoch,
    serial: u32,
}

impl LossNumber {
    /// The number of the takeover that began an epoch, if one did.
    pub const fn first_of(epoch: Epoch) -> Self {
        Self { epoch, serial: 0 }
    }
}

/// A takeover, an accepted loss, or the end of a session that may have had leased writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Loss {
    pub number: LossNumber,
    /// The node that made the changes, if that is known. It fences its own processes.
    pub node: Option<NodeId>,
    /// Those of its files that a node with a session may have had open, in order. `None` stands for all.
    files: Option<Vec<InodeId>>,
}

impl Loss {
    pub fn is_accepted(&self) -> bool {
        self.node == Some(OPERATOR)
    }

    pub fn names(&self, inode: InodeId) -> bool {
        self.files.as_ref().is_none_or(|files| files.binary_search(&inode).is_ok())
    }
}

/// The latest losses, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LossList(Vec<Loss>);

impl LossList {
    pub fn last(&self) -> LossNumber {
        self.0.last().map(|loss| loss.number).unwrap_or_default()
    }

    /// The losses after `known`, except those of `node` itself.
    pub fn unknown_to(&self, node: NodeId, known: LossNumber) -> impl Iterator<Item = &Loss> {
        let later = self.newest_first().take_while(move |loss| loss.number > known);
        later.filter(move |loss| loss.node != Some(node))
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Loss> {
        self.0.iter().rev()
    }

    pub fn after(&self, known: LossNumber) -> Self {
        Self(self.0.iter().filter(|loss| loss.number > known).cloned().collect())
    }

    /// Adds a takeover. It names no file, since no change to a file that is open elsewhere is unstable.
    pub fn add_takeover(&mut self, epoch: Epoch, failed: Option<NodeId>) {
        self.add(Loss {
            number: LossNumber::first_of(epoch),
            node: failed,
            files: Some(Vec::new()),
        });
    }

    pub fn add_session(&mut self, epoch: Epoch, node: NodeId, mut files: Vec<InodeId>) {
        files.sort_unstable();
        files.dedup();
        let files = (files.len() <= FILES_MAX).then_some(files);
        self.add(Loss { number: self.next_in(epoch), node: Some(node), files });
    }

    /// Adds a loss that may concern any node and any file.
    pub fn add_unknown(&mut self, epoch: Epoch) {
        self.add(Loss { number: self.next_in(epoch), node: None, files: None });
    }

    /// Adds a loss of confirmed changes, which may concern any node and any file.
    pub fn add_accepted(&mut self, epoch: Epoch) {
        self.add(Loss { number: self.next_in(epoch), node: Some(OPERATOR), files: None });
    }

    fn next_in(&self, epoch: Epoch) -> LossNumber {
        LossNumber { epoch, serial: self.last().max(LossNumber::first_of(epoch)).serial + 1 }
    }

    fn add(&mut self, loss: Loss) {
        self.0.push(loss);
        if self.0.len() > LOSSES_MAX {
            // Only another accepted loss can stand for one, since the others fence nobody.
            let oldest = usize::from(self.0[0].is_accepted() && !self.0[1].is_accepted());
            self.0.remove(oldest);
            let next = &mut self.0[oldest];
            (next.node, next.files) = (next.is_accepted().then_some(OPERATOR), None);
        }
    }
}

/// What a primary tells a node that is behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LossNews {
    /// `losses` has every loss after this one.
    pub after: LossNumber,
    pub losses: LossList,
    /// The node was away during the losses up to this one, so they may concern any file that it had open.
    pub missed: LossNumber,
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("losses").postcard::<LossList>("entry").check();
}

#[test]
fn a_bounded_list_hides_no_loss_from_a_node_however_far_behind_it_is() {
    use rand::{Rng, SeedableRng};
    for seed in 0..20 {
        let mut rng = rand::rngs::SmallRng::seed_from_u64(seed);
        let (mut list, mut all, mut epoch) = (LossList::default(), Vec::new(), Epoch(1));
        for _ in 0..rng.random_range(0..3 * LOSSES_MAX) {
            let (known, node) = (list.last(), NodeId(rng.random_range(1..4)));
            let mut files = Vec::new();
            if rng.random_bool(0.3) {
                epoch.0 += 1;
                list.add_takeover(epoch, Some(node));
            } else {
                let count = rng.random_range(0..FILES_MAX + 50);
                files.extend((0..count).map(|_| InodeId(rng.random_range(0..5000))));
                list.add_session(epoch, node, files.clone());
            }
            assert!(list.last() > known && list.0.len() <= LOSSES_MAX);
            all.push((known, node, files));
        }
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&list).unwrap()), Ok(list.clone()));
        for (known, _, files) in all.into_iter().filter(|it| it.1 != NodeId(1)) {
            let news = list.after(known);
            let news: Vec<_> = news.unknown_to(NodeId(1), known).collect();
            assert!(!news.is_empty(), "seed {seed}");
            assert!(files.iter().all(|&it| news.iter().any(|loss| loss.names(it))), "seed {seed}");
        }
    }
}

#[test]
fn an_accepted_loss_fences_exactly_the_nodes_that_have_missed_it_however_many_losses_follow() {
    let (mut list, mut known) = (LossList::default(), Vec::new());
    for epoch in 1..300 {
        known.push(list.last());
        if [3, 4, 100].contains(&epoch) {
            list.add_accepted(Epoch(epoch));
        } else {
            list.add_takeover(Epoch(epoch), None);
        }
        let last_accepted = [100, 4, 3].into_iter().find(|&it| it <= epoch).unwrap_or(0);
        for &known in &known {
            let is_fenced = list.after(known).unknown_to(NodeId(1), known).any(Loss::is_accepted);
            assert_eq!(is_fenced, known.epoch.0 < last_accepted, "{known:?} in epoch {epoch}");
        }
        assert!(list.0.len() <= LOSSES_MAX);
    }
}
