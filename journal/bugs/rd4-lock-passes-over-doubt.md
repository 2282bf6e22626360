# RD4. A lock passed on over a write with an unknown outcome

## How it showed

An independent check paused two copies of a volume, in which a holder of another volume's lock then wrote under the library. The lock passed on after 4 s, and the write was committed after 10 s.

## Cause

A release waits for such a write as a `close` does, and shared the deadline of a `close`. But no caller waits for that answer: the unlock has returned after a second.

## Fix

That wait has no deadline. It ends when the write is committed or lost.

## Cost

While a volume is down, a lock in another stays held if its last holder has an uncommitted write there. That was already so for a write that had not returned.

## Test

Case RD4, and `a_lock_is_kept_for_as_long_as_its_holders_write_to_another_volume_is_in_doubt`. That replaces a test which demanded the bug, against the manual.

## Attack

An independent check looked for stuck locks, and found two: [RA4](ra4-old-write-keeps-every-lock.md) and [RA5](ra5-lock-outlasts-a-removed-volume.md). A `close` and an exit still return within about a second, and a reload keeps the wait.
It agrees that the old test was wrong. The new one is stricter: it has three faults for one, and still demands that the lock passes on in the end.
