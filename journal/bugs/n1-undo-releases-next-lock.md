# N1. The undo of a dead waiter's grant releases the next process's lock

Found by the review of 3d6dfa5, in its part on the trial patches.

## How it showed

A process under the library was killed while the grant of its `F_SETLKW` was being committed. The next process took the lock, and lost
it unnoticed, so that another machine got it too.

## Cause

The kernel derives a lock's owner from the address of the process's table of descriptors, which the next `fork` reuses. The route undid
the late grant with an unlock for that owner, after it had sent the new process's request.

## Fix

`route/lock_races.rs` keeps every unlock that is made for an old owner ahead of the new owner's requests.

- A request waits while a cancelled request, or another process's request through the library, is unanswered under the same owner.
- The undo of a grant goes to the head of the queue.
- If the new owner's request was sent before the node heard of the old owner's end, its grant is undone, and it is made again.

## Test

`exits::the_end_of_a_dead_owners_request_spares_a_later_process_with_the_same_owner` tries 16 orders, among them the two of the review.
`exits::the_late_release_of_a_dead_owners_lock_spares_a_later_process_with_the_same_owner` covers the last point. Both fail without the
fix. The review's case N1 passes.

## Cost

Live processes that share a table of descriptors (`CLONE_FILES` without `CLONE_THREAD`) cannot wait for locks on one file at the same time
through the library. The second gets `EIO` if the first waits for over 3.8 s.

## Attack

A second review read the fix, with a request that is queued, requeued or cancelled in a takeover, and with a late release. Nothing was found.
