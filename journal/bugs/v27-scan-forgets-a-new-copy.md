# V27. The library forgot a descriptor that another thread had just made again with `dup`

Found by an independent review. What remained was later fixed with [one lock for each lazy file](../lazy-file-locks.md).

## How it showed

One thread began a `posix_spawn`, and a seccomp filter delayed it before and after one `fcntl`. Another thread closed a copy of a descriptor, made the copy again with `dup`, and locked the file.
Its write gave `EBADF`, and another machine got the lock. There was no fault.

## Cause

The first thread saw that the number was closed. [The first fix of V27](scan-forgets-a-new-descriptor.md) then clears the entry only if it stands for the same lazy file, which it did again.
Clearing an entry counts as a close, so it dropped the process's locks.

## Fix

Each lazy file counts its placeholders, and an entry keeps that count in 16 spare bits of its state. The entry is cleared only if its whole state is unchanged.
The looking thread holds a reference, so the file's place in the table cannot pass to another meanwhile.

## Test

Case V27b is the review's script. It fails without the fix.

## Cost

Each lazy `open` and `dup` makes one more atomic addition.

## What remains

The count wraps. The race would return if one open file were copied an exact multiple of 65,536 times while the looking thread stood still, and the last copy got the same number.

## Attack

An independent review read every use of an entry's state, and found none that takes the new bits for part of the file's index.
In the rounds of [another attack](v22-restart-forgets-an-upgrade.md#attack), one thread closed and copied descriptors while others upgraded, forked and spawned. None gave `EBADF`, hung or lost a lock.

The wrap under "What remains" shows on real nodes. With 65,534 more copies added to case V27b, which makes 65,536 in all, the write gave `EBADF` and another machine got the lock. With one copy more or fewer, the case passed. Case V27c is that expected failure.
