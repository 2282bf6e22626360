# V26. A look at every descriptor keeps another thread's `flock` past its close

Found by an independent review. It was later fixed by [one lock for each lazy file](../lazy-file-locks.md).

## How it showed

Under the library, one thread repeated `open`, `flock` with `LOCK_NB` and `close` on a file that nobody else used. Others of low priority called `syscall(SYS_getppid)`, or opened a loop of symbolic links.
Over 80% of the calls of `flock` were refused, with no fault. The bare mount refused none of 18,029. The loop of links has this effect only since [the fix of V25](v25-library-differs-from-the-mount.md).

## Cause

Both calls upgrade every descriptor. `upgrade_those` holds a counted reference to each lazy file in turn, and then its temporary descriptor. Another thread's `close` in that time is not the file's last,
so it returns before the lock is released. [The first fix of V26](rename-delays-an-unlock.md) mended only renames and `chdir`.
The lock ends late and never early, so no data is lost.

## Fix

We tried none. A `close` of the last placeholder could release the lock, or wait for the other reference. Either must allow for an upgrade that is under way, and for a signal handler that interrupts the reference's holder.

## Test

Cases V26b and V26c are expected failures. They hold the looking thread with a seccomp filter while it has the reference, so they need no race.
