//! Notices that this node has gone back: its disk alone, or the whole machine with its memory (R17).
//!
//! An image is as consistent as the present, so the evidence must lie elsewhere. The node's *watermark* in the
//! map says how far each of its journals had been flushed. Its peers [remember](witness) a later position.
//!
//! A journal that has gone back can grow past its watermark again, so its present end proves nothing. A daemon
//! compares the watermark with what it *accounts for*: where the journal ended at its start, and then the
//! last position that it has itself offered to the map. Anything beyond that was stored in a life that it has
//! forgotten. The daemon compares before it uses the map, before each raise, and [in each election](election).
//!
//! Invariants: no stored position is ever lowered, and a verdict of "behind" is final. The copies then fall
//! silent, and the daemon starts again without their marks.

pub(crate) mod election;
pub(crate) mod witness;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Mutex, MutexGuard};

use emberfs_types::{JournalPosition, StoredPositions, Version};

/// A watermark names this many journals at most. A full one takes any other journal for forgotten.
const JOURNALS_MAX: usize = 64;

/// What a daemon has found on opening its journal.
#[derive(Clone, Copy, Debug)]
pub struct Opening {
    /// The journal as it was opened.
    pub own: JournalPosition,
    /// Where the last daemon's journal ended. `None` if it vouches for no copy.
    pub end: Option<JournalPosition>,
    /// The same, before any daemon that has not passed the check wrote to it or replaced it.
    pub start: Option<JournalPosition>,
    /// Whether every run since the last one that passed is known. Otherwise `start` may have been made from
    /// an older journal, and passes only if the watermark names it.
    pub is_traced: bool,
    /// Whether no other journal of the node may vouch again, as after a change of `journal_mb` or `log_dir`.
    /// Otherwise a disk that was missing or damaged may yet be put back.
    pub outdates_others: bool,
    /// The cluster version that the disk had recorded.
    pub version: Version,
}

/// The journal lacks entries that it had flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JournalBehind;

/// Judges one daemon's journal. The node's shards and the thread that raises its watermark share it.
#[derive(Debug)]
pub struct JournalAge {
    opening: Opening,
    account: Mutex<Account>,
    is_behind: AtomicBool,
}

#[derive(Debug)]
struct Account {
    /// The greatest address of the present journal that the watermark may have.
    address: u64,
    has_start_passed: bool,
    /// All that the watermark has been seen to have, in case the map is restored.
    seen: StoredPositions,
}

impl JournalAge {
    /// Begins with nothing checked.
    pub fn new(opening: Opening) -> Self {
        let (address, seen) = (opening.own.address, StoredPositions::default());
        let account = Mutex::new(Account { address, has_start_passed: false, seen });
        Self { opening, account, is_behind: AtomicBool::new(false) }
    }

    /// Whether any check has failed.
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(SeqCst)
    }

    /// Compares the journal with the node's watermark, as it has been read at any time since the opening.
    pub fn check(&self, stored: &StoredPositions) -> Result<(), JournalBehind> {
        let mut account = self.account();
        let accounted = JournalPosition { address: account.address, ..self.opening.own };
        self.judge(
            stored.journals.iter().any(|it| it.is_beyond(accounted))
                || (!account.has_start_passed && self.is_start_behind(stored)),
        )?;
        account.has_start_passed = true;
        account.seen.merge(stored);
        Ok(())
    }

    /// Checks the watermark, and gives the one that is to replace exactly that. The journal must have been at
    /// `position` before the watermark was read, since the machine may have gone back in between.
    pub fn raise(
        &self,
        position: JournalPosition,
        version: Version,
        stored: &StoredPositions,
    ) -> Result<StoredPositions, JournalBehind> {
        self.check(stored)?;
        let mut account = self.account();
        account.address = account.address.max(position.address);
        let has_own_key = version >= Version::V6;
        let mut raised = StoredPositions { journals: vec![position], has_own_key };
        raised.merge(&account.seen);
        raised.journals.truncate(JOURNALS_MAX);
        if self.opening.outdates_others {
            raised.journals[1..].iter_mut().for_each(|other| other.address = u64::MAX);
        }
        Ok(raised)
    }

    fn is_start_behind(&self, stored: &StoredPositions) -> bool {
        let Opening { start: Some(start), is_traced, version, .. } = self.opening else {
            return false;
        };
        // An image may have booted an earlier release, which has written to the journal without a check.
        let predates_key = stored.has_own_key && version < Version::V6;
        predates_key
            || match stored.journals.iter().find(|it| it.journal == start.journal) {
                Some(found) => found.is_beyond(start),
                None if is_traced => stored.journals.len() >= JOURNALS_MAX,
                None => !stored.journals.is_empty(),
            }
    }

    fn judge(&self, is_behind: bool) -> Result<(), JournalBehind> {
        if self.is_behind.fetch_or(is_behind, SeqCst) || is_behind {
            return Err(JournalBehind);
        }
        Ok(())
    }

    fn account(&self) -> MutexGuard<'_, Account> {
        self.account.lock().expect("comparing does not panic")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn at(journal: u64, address: u64) -> JournalPosition {
        JournalPosition { journal, address }
    }

    const fn opening(own: JournalPosition) -> Opening {
        let (end, version) = (Some(own), Version::V6);
        Opening { own, end, start: end, is_traced: true, outdates_others: false, version }
    }

    fn passes(opening: Opening, stored: &StoredPositions) -> bool {
        JournalAge::new(opening).check(stored).is_ok()
    }

    /// The watermark after a daemon has started and raised it.
    fn run(opening: Opening, stored: &StoredPositions) -> StoredPositions {
        JournalAge::new(opening).raise(opening.own, opening.version, stored).unwrap()
    }

    #[test]
    fn a_running_daemon_notices_a_watermark_that_it_has_not_offered_however_its_journal_grows() {
        let [reverted, forgotten] = [(); 2].map(|()| JournalAge::new(opening(at(1, 10))));
        let mut stored = StoredPositions::default();
        for age in [&reverted, &forgotten] {
            stored = age.raise(at(1, 20), Version::V6, &StoredPositions::default()).unwrap();
            assert_eq!(age.check(&stored), Ok(()));
        }
        let later = forgotten.raise(at(1, 30), Version::V6, &stored).unwrap();
        assert_eq!(reverted.raise(at(1, 40), Version::V6, &later), Err(JournalBehind));
        assert_eq!(reverted.check(&stored), Err(JournalBehind));
    }

    #[test]
    fn no_number_of_later_journals_lets_an_image_pass() {
        let mut stored = run(opening(at(0, 20)), &StoredPositions::default());
        for journal in 1..3 * JOURNALS_MAX as u64 {
            stored = run(Opening { start: None, ..opening(at(journal, 0)) }, &stored);
            assert!(
                !passes(opening(at(0, 10)), &stored) && passes(opening(at(journal, 0)), &stored)
            );
            assert_eq!(passes(opening(at(0, 20)), &stored), journal < JOURNALS_MAX as u64);
        }
    }

    #[test]
    fn an_unknown_journal_passes_only_if_its_origin_is_known() {
        let stored = run(opening(at(1, 10)), &StoredPositions::default());
        let untraced = |own| Opening { is_traced: false, ..opening(own) };
        assert!(passes(opening(at(2, 0)), &stored) && !passes(untraced(at(2, 0)), &stored));
        assert!(passes(untraced(at(1, 10)), &stored));
    }

    #[test]
    fn an_outdated_journal_never_passes_again() {
        let stored = run(opening(at(1, 10)), &StoredPositions::default());
        for outdates_others in [false, true] {
            let age =
                JournalAge::new(Opening { own: at(2, 0), outdates_others, ..opening(at(1, 10)) });
            let raised = age.raise(at(2, 5), Version::V6, &stored).unwrap();
            assert_eq!(age.check(&raised), Ok(()));
            assert_eq!(passes(opening(at(1, 10)), &raised), !outdates_others);
        }
    }

    #[test]
    fn a_disk_from_before_version_6_is_behind_however_an_old_release_has_lengthened_it() {
        let old = Opening { version: Version::V5, ..opening(at(1, 99)) };
        let stored =
            |version| run(Opening { version, ..opening(at(1, 10)) }, &StoredPositions::default());
        assert!(passes(old, &stored(Version::V5)) && !passes(old, &stored(Version::V6)));
    }
}
