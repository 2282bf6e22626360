# C7. A node that was given up could overwrite committed records

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

In a deterministic test, the operator gave up a node that was only cut off. It came back, won an election, and replaced records that the primary had
committed and digested. That primary stayed a trusted copy with other contents. No disk was lost.

## Cause

A record of an earlier epoch counts as committed once every copy has it. A copy that had been given up was left out of "every", although it could hold
the no-op record of a later epoch. That is the case of figure 8 in the Raft paper.

## Fix

The exemption is deleted. Without the third copy, old records are committed only by the new epoch's no-op record.

## Test

`a_node_that_was_given_up_cannot_overwrite_what_was_committed_without_it` is the review's own case, and failed before the fix.
`two_journals_full_of_different_volumes_do_not_wait_for_each_other`, for which the exemption was made, passes without it.

## Cost

None that a test shows. Two full journals now rely on the room that is kept for no-op records ([full-journals.md](../full-journals.md)).

## Attack

A second review read the change, and found that the new rule is only stricter. Nobody has searched for full journals beside a given-up node that now wait.
