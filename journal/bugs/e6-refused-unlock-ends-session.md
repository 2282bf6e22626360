# E6, L4. Any user can take away all of a node's locks on a volume

Found by the review of 3d6dfa5, in its parts on the engine and the library.

## How it showed

A user took 1,024 locks on a file of its own, and unlocked the middle of one. Another user's lock then went to a rival, and its
holder was fenced. The review found this twice, as E6 and as L4.

## Cause

Splitting a lock beyond the file's limit gives `ENOLCK`. The route ended its session after any failed unlock, to be sure that
the lock was gone.

## Fix

That refusal changes nothing, so the route passes `ENOLCK` to the caller, and keeps the session. An unlock of the whole file,
which is what a close or an exit makes, never splits a lock.

## Test

`locks::an_unlock_that_would_split_one_lock_too_many_is_refused_and_costs_nobody_a_lock`. The review's cases E6 and L4 pass.

## Cost

None.

## Attack

A second review read the fix, and found nothing.
