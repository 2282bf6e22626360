//! Converts [`MetaKey::LostLeases`](emberfs_types::MetaKey::LostLeases), which a volume may have stored at
//! version 2, into numbered losses.

use emberfs_types::{Epoch, InodeId, NodeId, SessionId};

use crate::losses::LossList;

/// Stands for all files, since no file has this number.
const ANY_FILE: InodeId = InodeId(u64::MAX);

/// A file, its lost holder, whether an fsync has failed for it, and the nodes that have yet to be told.
type RecordedFile = (InodeId, NodeId, SessionId, bool, Vec<NodeId>);

/// The files, the lost holders whose files are not known, the last takeover, and the last from another node.
type Entry = (Vec<RecordedFile>, Vec<(NodeId, SessionId)>, [(Epoch, Option<NodeId>); 2]);

#[derive(Default)]
pub(super) struct LostLeases(pub Entry);

impl LostLeases {
    pub fn takeovers(&self) -> LossList {
        let mut list = LossList::default();
        for &(epoch, failed) in self.0.2.iter().rev().filter(|it| it.0 > Epoch::default()) {
            list.add_takeover(epoch, failed);
        }
        list
    }

    /// Adds the losses of which some node has yet to be told. Returns whether there were any.
    pub fn add_unreported(&self, epoch: Epoch, list: &mut LossList) -> bool {
        let before = list.last();
        for &(inode, holder, _, _, ref untold) in &self.0.0 {
            if inode == ANY_FILE {
                list.add_unknown(epoch);
            } else if !untold.is_empty() {
                list.add_session(epoch, holder, vec![inode]);
            }
        }
        list.last() > before
    }
}

#[test]
fn only_a_loss_of_which_some_node_has_not_been_told_is_reported() {
    let (node, files) = (NodeId(1), [InodeId(2), InodeId(3)]);
    let named = |recorded: &[(InodeId, Vec<NodeId>)]| {
        let recorded =
            recorded.iter().map(|it| (it.0, NodeId(2), SessionId(7), false, it.1.clone()));
        let (entry, mut list) =
            (LostLeases((recorded.collect(), Vec::new(), Default::default())), LossList::default());
        entry.add_unreported(Epoch(5), &mut list);
        files.map(|file| {
            list.unknown_to(node, crate::losses::LossNumber::default()).any(|it| it.names(file))
        })
    };
    assert_eq!(named(&[(files[0], vec![node]), (files[1], Vec::new())]), [true, false]);
    assert_eq!(named(&[(ANY_FILE, Vec::new())]), [true, true]);
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("lost-leases")
        .postcard::<Entry>("entry")
        .postcard::<Vec<RecordedFile>>("page")
        .check();
}
