# SH2. One shell script's `flock` made a reload drop all of the node's locks in that volume

The independent test of sharing between machines found this at 1156deb3. [K49's page](k49-reload-fences-lock-holders.md) had named both triggers.

## How it showed

A healthy node was reloaded while a script was inside `( flock 9; ... ) 9>FILE`, or after another process had removed a live maker's lock file. Another node got all the locks, and their holders were fenced.

## Cause

A session was handed on only if each lock had a live taker, and each lock file was still its maker's.

## Fix

The node remembers the taker of a lock after its exit. The lock's entry in the recovery table still names that process, so the next daemon's check of the session holds unchanged, and no format changes.
That daemon then learns of the exit, as it does of any that came between the two. The finding proposed an optional taker, which would have failed that check.

The second trigger ended with [SH3](sh3-lock-file-released-twice.md), since nobody can remove a live maker's lock file.

## Cost

None.

## Test

`reloads_keep_a_lock_whose_taker_has_exited_and_those_beside_it` in the engine, and the cases SH2a and SH2b. In SH2b the removal is now refused, and the case requires that.
