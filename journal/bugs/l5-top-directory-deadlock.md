# L5. Any user can make calls fail by holding the top directory's lock

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

With no fault, an fsync beside a truncation and a `link` waited 3.8 s and failed, and the node's lock holders were fenced. It is [M9](m9-top-directory-deadlock.md) without a takeover.

## Cause

The invalidator corrects a file's size by looking up a special name in the top directory, which needs that directory's lock. A `link`, `unlink` or `rename` held that lock and waited
for a file's lock. The holder of the file's lock was waiting for the lookup.

## Fix

The invalidator looks its names up in a pseudo directory, `.emberfs-look`, which no other user may search. The kernel may cache that one name, and the invalidator uses it every ten seconds while
it has work. We do not hold the directory open, because that would keep the mount from being removed. So if the kernel evicts the name, one lookup needs the top directory's lock again.

## Test

`a_caller_who_holds_the_top_directorys_lock_does_not_block_the_invalidator` in `node`. The review's case passes.

## Cost

The invalidator's protocol has a new command. A node that ran 0.2 gets this fix at its next restart, and not at a reload.

## Attack

A second review brought the deadlock back with a loop of `mkdir` on the directory's name, whose `ENOENT` made the kernel forget it. Every caller now finds the name, and cannot remove or rename it. The test tries all three.
