# E14. A lock file had two holders or outlived its own, and a removed file was not reclaimed

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

Random runs of four engines found three faults, each after one lost or late message.

## Cause

- A late reply to one holder's `unlink` erased the entry of the next holder on that node, who was then never fenced.
- The call that gives up a dead holder's lock file was dropped if it timed out before it was sent.
- The primary never reclaims a leased file, and never asked again for a lease whose return was lost.

## Fix

- A lock file's entry is keyed by its holder too.
- That call stays queued for as long as the session lasts.
- The primary recalls the leases on files that have no name.

## Test

The review's three tests: `a_late_reply_to_the_last_holder_does_not_unfence_the_next_holder_of_a_lock_file` and
`a_lock_file_goes_even_if_its_holder_exits_while_no_primary_answers` in the engine's `directed/lock_files.rs`, and
`a_removed_file_is_reclaimed_although_the_return_of_a_lease_on_it_was_lost` in `directed/orphans.rs`.

## Cost

A removed file that is still open keeps a lease for at most 200 ms, so most calls on it go to the primary.

## Attack

A second review noted a cost. If another process removes a lock file, its maker counts as a holder until it exits, and
is fenced if the session ends first. We kept that, because a maker whose lock was overridden still believes that it
holds it.
