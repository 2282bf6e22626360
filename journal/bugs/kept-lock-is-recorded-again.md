# A reload overwrote the record of each lock that it kept

Found while [making the simulator explain every error](../mending-the-checkers.md).

## How it showed

The simulator found it as soon as it [ran graceful stops](../mending-the-checkers.md), in seed 530101836 with `--harsh` and in 13 others. A daemon that took over a lock from the last one
failed the assertion that only an empty slot of the recovery table is filled. A release build lacks that assertion, so no test on real nodes had noticed.

## Cause

The new daemon recorded the lock as if it had just been granted, on top of the entry that was there. It did so before it knew the cluster version, so an `fcntl` lock got the entry of version 1,
which names no owner and does not say that the lock is the process's own. By reading, a later crash would then have fenced children that never had the lock. And the overwrite is not atomic,
so a crash in the middle of it could have left an entry that cannot be decoded.

## Fix

The new daemon notes the lock in memory, and leaves its entry alone.

## Test

`a_kept_lock_keeps_its_entry_in_the_recovery_table`, in `engine/src/route/kept.rs`, fails without the fix. The three seeds that we ran again pass.

## Cost

None.

## Attack

A review took shared and exclusive `fcntl` ranges through a reload, with and without the library, and followed it with a second reload, a takeover or a crash. The ranges and their modes were kept until the close.
The crash fenced the holder, and not its child. Lock files that had been kept were also fenced by a later crash. A crash in the middle of the new daemon's start was not tried.
