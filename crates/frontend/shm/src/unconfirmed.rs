//! The word that says whether a process may have lost a change of which it has not been told (R6).
//!
//! Its low half counts those changes, so that the node can tell whether one was added while it looked. Its high half
//! names their volume, or is zero if they are in several. An error stands only for the changes in its own volume.
//! Release 0.6 takes the whole word for the count.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use emberfs_types::VolumeId;

const COUNT: u64 = u32::MAX as u64;

/// One such word, in a process log or in a process's own memory.
#[derive(Clone, Copy)]
pub struct Unconfirmed<'a>(pub &'a AtomicU64);

const fn name_of(volume: VolumeId) -> u64 {
    (volume.0.wrapping_add(1) as u64) << u32::BITS
}

impl Unconfirmed<'_> {
    /// Whether there is any such change.
    pub fn is_set(self) -> bool {
        self.0.load(SeqCst) != 0
    }

    /// Notes that a change is returning to the process, and may not be committed.
    pub fn add(self, volume: VolumeId) {
        self.add_named(name_of(volume));
    }

    /// Takes over the changes of another word.
    pub fn take_from(self, other: Unconfirmed) {
        if let word @ 1.. = other.0.load(SeqCst) {
            self.add_named(word & !COUNT);
            other.0.store(0, SeqCst);
        }
    }

    fn add_named(self, name: u64) {
        let added = |word: u64| {
            let name = if word == 0 || word & !COUNT == name { name } else { 0 };
            Some(name | ((word & COUNT) % COUNT + 1))
        };
        _ = self.0.fetch_update(SeqCst, SeqCst, added);
    }

    /// Notes that the process is getting an error for a change or a sync in a volume.
    pub fn note_reported(self, volume: VolumeId) {
        let name = name_of(volume);
        let cleared = |word: u64| (name != 0 && word & !COUNT == name).then_some(0);
        _ = self.0.fetch_update(SeqCst, SeqCst, cleared);
    }
}

#[test]
fn an_error_stands_only_for_the_changes_in_its_own_volume() {
    let (own, other) = (VolumeId(0), VolumeId(9));
    for (changed, stays) in [(&[own, own][..], false), (&[other], true), (&[other, own], true)] {
        let [old, new] = [0, 0].map(AtomicU64::new);
        let [old, new] = [&old, &new].map(Unconfirmed);
        for &volume in changed {
            old.add(volume);
        }
        new.take_from(old);
        assert!(new.is_set() && !old.is_set());
        new.note_reported(own);
        assert_eq!(new.is_set(), stays, "{changed:?}");
    }
}
