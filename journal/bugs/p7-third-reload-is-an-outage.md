# P7. The third reload in a row is an outage

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

After three reloads, each within 10 s of the last, the node had no daemon for 5 s, and calls failed with `EIO`.

## Cause

The supervisor counted every exit as a crash, and so backed off before the next start.

## Fix

A daemon that stops because it was told to is started again at once, and resets the count of crashes.

## Test

`reloads_in_quick_succession_fail_no_call` (`node`) fails without the fix. The review's case passes.

## Cost

None.

## Attack

A second review ran 22 reloads under load, also with 0.2's supervisor and with a rollback at every other one. No call failed.
