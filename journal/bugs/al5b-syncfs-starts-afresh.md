# AL5b. A `syncfs` waited afresh after a restart of its daemon

Found by the independent test of [AL5](al5-close-starts-afresh.md)'s fix.

## How it showed

A node was cut off, and its daemon crashed 3 s into a `syncfs`. The call took over 5 s.

## Cause

As with a close, the old daemon did not record the wait, and the next did not charge the call for the restart.

## Fix

Both are now done for `sync` and `syncfs`. The charge applies only if the call has waited another 250 ms, and all the primaries that it waits for are silent.

## Cost

A sync that begins late in such a restart can fail early (Y22).

## Test

Case AL5b, which was an expected failure.
