# TL3v. A close that the supervisor failed left no trace of a lock's sharer

Found by reading, for [the rule on strays](../strays.md).

## How it showed

An older process was sent a `flock`, and started a worker. Both closed the file while the daemon was down. The worker then overwrote the next holder's data.

## Cause

A close is what reveals a sharer that makes no other call. The supervisor failed it, and the descriptor was gone all the same.

## Fix

The supervisor lists each close that it fails, with its process and time. The next daemon takes them as it takes any close, before it serves a call. The simulator's supervisor does the same.
A closer that cannot be identified used to be ignored, also by a running daemon. It now makes every process that was born under the lock a member, and so does a list that is full, at 32,768 closes.

## What is left

After the end of a mount the kernel tells nobody of a close. The worker is then a child of an older process, born under the lock, and so is every stranger that was started meanwhile.
We tried making all of those members, by reporting an unknown closer for each lock of an ended mount. Case TL3i then failed, since two of its strangers got `EIO`, and the change was undone.
A search for sharers as the node stops would cover an orderly stop, and is left to try.
The supervisor also marks no closer, so a further child that is orphaned before the daemon returns can be missed.

## Attack

An independent check made the outage a slow reload. The next daemon took the closes while it still had the locks that had been handed on, so it ignored them, and the worker overwrote the next holder's data.
It now gives those locks up first. Case TL3x shows that.

## Test

Case TL3w, and `the_child_of_a_sharer_whose_close_the_supervisor_has_failed_is_fenced`.

## Cost

A close waits for the next daemon if the list cannot be written.
