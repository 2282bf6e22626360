# V27. The library forgot a descriptor that another thread had just made again with `dup`

Found by a tester who wrote none of the code.

## How it showed

One thread began a `posix_spawn`, and a seccomp filter delayed it before and after one `fcntl`. Another thread closed a copy of a descriptor, made the copy again with `dup`, and locked the file.
Its write gave `EBADF`, and another machine got the lock. There was no fault.

## Cause

The first thread saw that the number was closed. [The first fix of V27](bug-scan-forgets-a-new-descriptor.md) then clears the entry only if it stands for the same lazy file, which it did again.
Clearing an entry counts as a close, so it dropped the process's locks.

## Fix

Each lazy file counts its placeholders, and an entry keeps that count in 16 spare bits of its state. The entry is cleared only if its whole state is unchanged.
The looking thread holds a reference, so the file's place in the table cannot pass to another meanwhile.

## Test

Case V27b is the tester's script. It fails without the fix.

## Cost

Each lazy `open` and `dup` makes one more atomic addition.

## What remains

The count wraps. The race would return if one open file were copied an exact multiple of 65,536 times while the looking thread stood still, and the last copy got the same number.
