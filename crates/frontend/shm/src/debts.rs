//! What a process and its node tell each other of deferred calls. Since version 5.

use std::sync::atomic::Ordering::SeqCst;

use emberfs_types::VolumeId;

use crate::layout::{DEBT_VOLUME, DEBTS};
use crate::memory::Memory;

/// The first and last byte of the unlock, on an exit guard, by which a process pays if its log is closed.
pub const PAYMENT: (u64, u64) = (0, 0);

/// On which terms a process makes a call. They concern only its own calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// A link or a rename may return before its commit, and a guest may answer before its confirmation.
    pub defers: bool,
    /// The process has a debt in this volume, so a change by path to any other is declined, and nothing is deferred there.
    pub owed: Option<VolumeId>,
    /// A link or a rename may return before its commit and leave no debt, since the process will sync.
    pub commits_itself: bool,
}

impl Terms {
    pub(crate) fn encode(self) -> u64 {
        let owed = self.owed.map_or(0, |it| u64::from(it.0) << 32 | 2);
        owed | u64::from(self.defers) | u64::from(self.commits_itself) << 2
    }

    pub(crate) fn decode(word: u64) -> Self {
        Self {
            defers: word & 1 != 0,
            owed: (word & 2 != 0).then_some(VolumeId((word >> 32) as u32)),
            commits_itself: word & 4 != 0,
        }
    }
}

impl Memory {
    pub(crate) fn add_debt(&self, volume: VolumeId) {
        self.u64(DEBT_VOLUME).store(volume.0.into(), SeqCst);
        self.u64(DEBTS).fetch_add(1, SeqCst);
    }

    pub(crate) fn debt(&self) -> Option<VolumeId> {
        (self.u64(DEBTS).load(SeqCst) != 0)
            .then(|| VolumeId(self.u64(DEBT_VOLUME).load(SeqCst) as u32))
    }
}

#[test]
fn terms_survive_their_word_and_an_older_library_states_none() {
    for owed in [None, Some(VolumeId::ROOT), Some(VolumeId::RESERVED)] {
        for terms in [false, true].map(|defers| Terms { defers, owed, commits_itself: !defers }) {
            assert_eq!(Terms::decode(terms.encode()), terms);
        }
    }
    assert_eq!(Terms::decode(0), Terms::default());
}
