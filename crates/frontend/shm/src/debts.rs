//! What a process and its node tell each other of deferred calls. Since version 5.

use emberfs_types::VolumeId;

/// The first and last byte of the unlock, on an exit guard, by which a process pays if its log is closed.
pub const PAYMENT: (u64, u64) = (0, 0);

/// On which terms a process makes a change by path. They can delay only its own calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// A link or a rename may return before its commit, as [`Outcome::Deferred`](crate::Outcome::Deferred).
    pub defers: bool,
    /// The process has a debt in this volume, so a change to any other must be declined.
    pub owed: Option<VolumeId>,
}

impl Terms {
    pub(crate) fn encode(self) -> u64 {
        self.owed.map_or(0, |it| u64::from(it.0) << 32 | 2) | u64::from(self.defers)
    }

    pub(crate) fn decode(word: u64) -> Self {
        Self {
            defers: word & 1 != 0,
            owed: (word & 2 != 0).then_some(VolumeId((word >> 32) as u32)),
        }
    }
}

#[test]
fn terms_survive_their_word_and_an_older_library_states_none() {
    for owed in [None, Some(VolumeId::ROOT), Some(VolumeId::RESERVED)] {
        for terms in [false, true].map(|defers| Terms { defers, owed }) {
            assert_eq!(Terms::decode(terms.encode()), terms);
        }
    }
    assert_eq!(Terms::decode(0), Terms::default());
}
