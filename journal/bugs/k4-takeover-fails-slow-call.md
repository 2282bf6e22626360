# K4. A takeover failed calls that were already slow

Found in development, and listed among the known issues of 0.2.

## How it showed

A call had waited for 1.2 s when its primary was lost. It failed with `EIO` half a second before the takeover ended, although it would have had its answer within five seconds.

## Cause

A call's deadline was 3.8 s from its arrival, whenever the primary fell silent.

## Fix

While the primary is silent, a call that arrived earlier gets the deadline of those that arrive now, but no more than 4.4 s in all (`prolong_slow_calls` in `engine/src/route/unanswered.rs`).
A call that had waited for over about 1.3 s still fails. It must, because a takeover takes 3 s, promise 5 allows five, and the calls that are queued behind it need time to fail too.

## Test

`a_call_that_was_already_slow_outlasts_a_takeover` in the engine's `directed/deadlines.rs`.

## Cost

If no takeover comes, such a call fails up to 0.6 s later than it did, and so do those that are queued behind it in the kernel.

## Attack

A second review read the fix, and found nothing. No call took over 3 s in a takeover under nine writers on real nodes, but none of those was slow beforehand.
