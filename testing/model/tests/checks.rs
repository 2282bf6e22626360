//! Each model is right in every state at a small size, and wrong with any one flaw.

use emberfs_model::Verdict;
use emberfs_model::leases::{self, Leases};
use emberfs_model::losses::{self, Losses};
use emberfs_model::membership::{self, Memberships};
use emberfs_model::next_holders::{self, NextHolders};
use emberfs_model::revocation::{self, Revocation};
use emberfs_model::thin::{self, ThinCopies};
use emberfs_model::volume::{self, Volume};
use emberfs_types::planted::Bug;

/// The tests already run side by side.
const THREADS: usize = 1;

const COMMIT: Volume =
    Volume { epochs: 3, writes: 1, faults: 1, leases: false, proofs: false, flaw: None };
const RESTARTS: Volume = Volume { epochs: 2, faults: Volume::UNLIMITED, ..COMMIT };
const LEASE: Volume =
    Volume { epochs: 2, writes: 1, faults: 1, leases: true, proofs: false, flaw: None };
const MEMBERSHIPS: Memberships =
    Memberships { nodes: 4, epochs: 2, writes: 1, replacements: 1, restores: true, flaw: None };
const TWO_REPLACEMENTS: Memberships = Memberships { writes: 0, replacements: 2, ..MEMBERSHIPS };
const THREE_EPOCHS: Memberships =
    Memberships { epochs: 3, writes: 0, restores: false, ..MEMBERSHIPS };
const THIN: ThinCopies =
    ThinCopies { writes: 2, replacements: 2, losses: 1, flaw: None, only: None };
const ONE_HOLDER: Leases = Leases {
    calls: [3, 0],
    local_writes: 1,
    grants: 2,
    takeovers: 1,
    locks: false,
    next_holders: false,
    flaw: None,
};
const TWO_HOLDERS: Leases = Leases { calls: [2, 1], ..ONE_HOLDER };
const LOCKS: Leases = Leases { local_writes: 0, locks: true, ..TWO_HOLDERS };
const NEXT_HOLDER: Leases = Leases { calls: [2, 0], locks: true, next_holders: true, ..ONE_HOLDER };
const TWO_TAKEOVERS: Leases = Leases { calls: [2, 0], takeovers: 2, ..ONE_HOLDER };
const LOSSES: Losses = Losses { takeovers: 2, window: 3, flaw: None };
const NEXT_HOLDERS: NextHolders = NextHolders { turns: [2, 1, 1], takeovers: 2, flaw: None };
const REVOCATION: Revocation = Revocation { notes: 2, takeovers: 1, flaw: None };

#[track_caller]
fn assert_sound(verdict: &Verdict) {
    println!("{verdict}");
    assert!(verdict.violated.is_empty() && verdict.unreached.is_empty(), "{verdict}");
}

#[track_caller]
fn assert_violates(verdict: &Verdict, property: &str) {
    println!("{verdict}");
    assert!(verdict.violated.iter().any(|&(name, _)| name == property), "{verdict}");
}

#[test]
fn confirmed_records_survive_two_takeovers() {
    assert_sound(&COMMIT.check(THREADS));
}

#[test]
fn confirmed_records_survive_any_number_of_restarts() {
    assert_sound(&RESTARTS.check(THREADS));
}

#[test]
fn confirmed_records_and_the_lease_survive_restarts_with_a_proof() {
    assert_sound(&Volume { proofs: true, ..RESTARTS }.check(THREADS));
    assert_sound(&Volume { proofs: true, ..LEASE }.check(THREADS));
}

#[test]
fn the_volume_lease_ends_before_a_successor_serves() {
    assert_sound(&LEASE.check(THREADS));
}

#[test]
fn confirmed_records_survive_replacements_under_a_restored_map() {
    assert_sound(&MEMBERSHIPS.check(THREADS));
}

#[test]
fn an_epoch_has_one_primary_through_two_replacements_under_a_restored_map() {
    assert_sound(&TWO_REPLACEMENTS.check(THREADS));
}

#[test]
fn confirmed_records_survive_a_replacement_and_two_takeovers() {
    assert_sound(&THREE_EPOCHS.check(THREADS));
}

#[test]
fn confirmed_writes_can_be_read_back_beside_a_thin_copy() {
    assert_sound(&THIN.check(THREADS));
}

#[test]
fn a_confirmed_write_survives_three_changes_of_seat_and_two_lost_disks() {
    assert_sound(&ThinCopies { writes: 1, replacements: 3, losses: 2, ..THIN }.check(THREADS));
}

#[test]
fn file_leases_are_safe_for_a_holder_with_several_calls_in_flight() {
    assert_sound(&ONE_HOLDER.check(THREADS));
}

#[test]
fn file_leases_are_safe_between_two_holders() {
    assert_sound(&TWO_HOLDERS.check(THREADS));
}

#[test]
fn file_leases_are_safe_through_two_takeovers() {
    assert_sound(&TWO_TAKEOVERS.check(THREADS));
}

#[test]
fn a_lease_that_comes_with_a_lock_is_safe() {
    assert_sound(&LOCKS.check(THREADS));
}

#[test]
fn a_lease_that_an_next_holder_gets_ahead_of_the_stream_is_safe() {
    assert_sound(&NEXT_HOLDER.check(THREADS));
}

#[test]
fn a_lock_that_is_passed_to_its_next_holder_has_one_holder() {
    assert_sound(&NEXT_HOLDERS.check(THREADS));
}

#[test]
fn no_change_follows_the_next_grant_of_its_lock_in_another_volume() {
    assert_sound(&REVOCATION.check(THREADS));
}

#[test]
fn an_fsync_covers_the_writes_of_other_machines_through_two_takeovers() {
    assert_sound(&LOSSES.check(THREADS));
}

/// One test for each row: the model, its flaw, and the property that must then fail.
macro_rules! caught {
    ($module:ident::$model:ident: $($name:ident: $base:expr, $flaw:expr => $property:ident;)*) => {$(
        #[test]
        fn $name() {
            use $module::Flaw::*;
            let flawed = $model { flaw: Some($flaw), ..$base };
            assert_violates(&flawed.check(THREADS), $module::$property);
        }
    )*};
}

caught! { volume::Volume:
    catches_confirming_before_replicating: COMMIT, Planted(Bug::ConfirmBeforeReplicating) => DURABLE;
    catches_a_skipped_flush: COMMIT, Planted(Bug::SkipFlush) => DURABLE;
    catches_a_skipped_epoch_check: RESTARTS, Planted(Bug::SkipEpochCheck) => KEPT;
    catches_an_empty_disk_voting: RESTARTS, Planted(Bug::EmptyDiskVotes) => KEPT;
    catches_a_primary_reading_without_its_lease: LEASE, Planted(Bug::SkipLeaseCheck) => FRESH;
    catches_an_epoch_taken_from_an_old_disk: RESTARTS, TrustDiskForEpoch => KEPT;
    catches_a_broken_promise: LEASE, IgnorePromises => FRESH;
    catches_a_promise_forgotten_in_a_restart: LEASE, ForgetPromises => FRESH;
    catches_a_deposed_primary_voting_at_once: LEASE, DeposedVotesAtOnce => FRESH;
    catches_old_records_committed_by_counting: Volume { epochs: 4, faults: 0, ..COMMIT }, CountOlderEpochs => AGREED;
}

caught! { membership::Memberships:
    catches_votes_kept_under_a_newer_membership: TWO_REPLACEMENTS, KeepVotes => UNIQUE;
    catches_a_vote_without_its_membership: MEMBERSHIPS, VoteWithoutMembership => KEPT;
    catches_a_replacement_unknown_to_the_old_copies: MEMBERSHIPS, SettleUnheard => KEPT;
    catches_new_copies_that_lack_a_commit: MEMBERSHIPS, SettleBehind => KEPT;
    catches_a_commit_without_the_new_copies: MEMBERSHIPS, CommitWithoutNewCopies => KEPT;
}

/// The model of thin copies, with only one of its properties.
const fn thin(property: &'static str) -> ThinCopies {
    ThinCopies { only: Some(property), ..THIN }
}

caught! { thin::ThinCopies:
    catches_a_thin_copy_without_a_write_that_only_two_had: thin(thin::KEPT), HorizonAtEnd => KEPT;
    catches_a_write_confirmed_by_a_thin_copy_that_lacks_it: thin(thin::READABLE), HorizonAtEnd => READABLE;
    catches_a_gap_between_a_thin_copy_and_its_owner: thin(thin::BRIDGED), HorizonWithoutOwner => BRIDGED;
    catches_a_seat_below_the_horizon_of_a_later_thin_copy: thin(thin::KEPT), SeatBelowHorizon => KEPT;
    catches_an_import_of_what_a_thin_copy_lacks: thin(thin::WHOLE), ExportBelowHorizon => WHOLE;
    catches_old_bytes_from_a_copy_that_lacks_them: thin(thin::WHOLE), BackfillBelowHorizon => WHOLE;
    catches_an_owner_erased_beside_a_thin_copy: thin(thin::OWNED), ThinPassesForSound => OWNED;
    catches_a_second_thin_copy: thin(thin::KEPT), SecondThinCopy => KEPT;
    catches_a_thin_copy_that_serves: thin(thin::WHOLE), ThinServes => WHOLE;
    catches_a_thin_copy_in_a_full_seat: thin(thin::KEPT), TrustAnySeat => KEPT;
    catches_a_commit_in_the_thin_copys_site_alone: thin(thin::SPREAD), IgnoreSites => SPREAD;
    catches_a_new_copy_unknown_in_the_thin_copys_site: thin(thin::SPREAD), ForgetSharedSite => SPREAD;
}

caught! { leases::Leases:
    catches_a_cache_used_without_its_lease: ONE_HOLDER, Planted(Bug::SkipLeaseCheck) => FRESH;
    catches_a_cache_kept_into_a_new_epoch: ONE_HOLDER, Planted(Bug::KeepCacheOnRejoin) => FRESH;
    catches_a_skipped_recall: ONE_HOLDER, Planted(Bug::SkipRecall) => FRESH;
    catches_a_read_of_uncommitted_bytes: ONE_HOLDER, Planted(Bug::ShowUncommitted) => COMMITTED;
    catches_a_lease_moved_early: ONE_HOLDER, Planted(Bug::MoveLeaseEarly) => CLEAN;
    catches_a_resend_applied_twice: ONE_HOLDER, Planted(Bug::ApplyResendTwice) => ONCE;
    catches_a_skipped_fence: ONE_HOLDER, Planted(Bug::SkipFence) => FENCED;
    catches_a_return_cancelling_a_later_grant: ONE_HOLDER, UnnumberedReturns => FRESH;
    catches_a_grant_used_after_its_recall: ONE_HOLDER, UseReturnedGrants => FRESH;
    catches_an_answer_cached_over_a_later_write: ONE_HOLDER, CacheOldAnswers => FRESH;
    catches_leased_writes_out_of_order: ONE_HOLDER, IgnoreOrder => ONCE;
    catches_a_missed_write_appearing: ONE_HOLDER, IgnoreReplays => NOT_LATE;
    catches_a_missed_write_appearing_an_epoch_later: TWO_TAKEOVERS, AcceptOldReplays => NOT_LATE;
    catches_an_ended_session_coming_back: ONE_HOLDER, HideEndings => NOT_LATE;
    catches_an_next_holders_missed_write_appearing: NEXT_HOLDER, IgnoreNextHolders => NOT_LATE;
}

caught! { losses::Losses:
    catches_a_shared_file_leased_without_a_lock: LOSSES, LeaseSharedFile => COVERED;
    catches_a_lease_that_outlasts_its_lock: LOSSES, UnlockKeepsLease => COVERED;
    catches_a_change_that_hides_a_silent_holder: LOSSES, AwaitOnlyLastWriter => COVERED;
    catches_a_loss_that_is_not_stored: LOSSES, ForgetLosses => COVERED;
    catches_a_loss_that_names_no_locked_file: LOSSES, IgnoreLockedFiles => COVERED;
    catches_a_loss_kept_from_a_node_that_was_away: LOSSES, IgnoreAbsence => COVERED;
    catches_a_return_before_the_recall: LOSSES, ReturnBeforeRecall => COVERED;
    catches_a_return_before_the_logs_are_drained: LOSSES, ReturnBeforeDrain => COVERED;
    catches_a_write_logged_before_a_session_has_ended: LOSSES, LogBeforeEndingCommits => COVERED;
    catches_an_fsync_ahead_of_the_news: LOSSES, SyncBeforeNews => COVERED;
    catches_an_open_ahead_of_the_news: LOSSES, OpenBeforeNews => SPARED;
    catches_a_change_that_cancels_an_error: LOSSES, SpareChanger => COVERED;
    catches_a_lock_that_outruns_a_write: LOSSES, GrantBeforeCommit => PASSED_CLEAN;
}

caught! { next_holders::NextHolders:
    catches_a_lock_granted_before_its_next_holder_is_named: NEXT_HOLDERS, GrantUnnamedNextHolder => EXCLUSIVE;
    catches_a_refused_next_holder_left_in_the_metadata_entry: NEXT_HOLDERS, Planted(Bug::KeepRefusedNextHolder) => FREED;
    catches_a_forgotten_next_holder: NEXT_HOLDERS, ForgetNextHolders => EXCLUSIVE;
}

caught! { revocation::Revocation:
    catches_a_lock_granted_before_the_revocation: REVOCATION, GrantBeforeRevoking => ORDERED;
    catches_a_tag_whose_note_is_uncommitted: REVOCATION, UseUncommittedNote => ORDERED;
    catches_a_call_under_an_uncommitted_grant: REVOCATION, UseUncommittedGrant => ORDERED;
    catches_a_revocation_that_ends_with_a_session: REVOCATION, ForgetWithSession => ORDERED;
    catches_a_parked_call_outlasting_its_revocation: REVOCATION, CheckOnArrival => ORDERED;
    catches_a_revocation_acknowledged_before_its_commit: REVOCATION, AcknowledgeEarly => ORDERED;
    catches_a_note_dropped_under_a_call: REVOCATION, DropOldNotes => ORDERED;
    catches_an_unlock_under_a_change_in_doubt: REVOCATION, UnlockInDoubt => ORDERED;
    catches_a_tag_without_an_epoch: REVOCATION, OmitEpoch => USABLE;
}

#[test]
#[ignore = "needs four epochs and a lost disk, which takes minutes"]
fn catches_a_rival_kept_from_an_old_disk() {
    let flawed = Volume { epochs: 4, flaw: Some(volume::Flaw::KeepRivals), ..COMMIT };
    assert_violates(&flawed.check(4), volume::AGREED);
}
