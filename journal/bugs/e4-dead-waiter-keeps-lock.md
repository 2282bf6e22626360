# E4. A killed waiter is given an `fcntl` lock, and keeps it

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

Workers that had inherited a descriptor took `F_SETLKW` in turns under the library, and were killed. The file stayed locked for as
long as their parent had it open.

## Cause

The kernel's `FLUSH` for the dying process came before the grant, and found no lock to release. No `RELEASE` followed, since the parent
still had the file open.

## Fix

A close cancels the waits that its process has made on that file through the library (`route/lock_races.rs`). The wait is interrupted,
and a grant that comes anyway is undone. If the process is alive, because another of its threads closed the file, the library goes on
waiting through the mount.

The trial patch unlocked at the exit instead. By then the kernel may have given the lock's owner to another process, so that made
[N1](n1-undo-releases-next-lock.md) more likely. The kernel cannot reuse the owner until `FLUSH` has been answered.

## Test

`exits::a_lock_that_is_granted_to_a_dying_waiter_ends_with_it`, in the engine's directed tests. The review's case E4 passes.

## Cost

A thread that waits for a lock loses its place in the queue if another thread closes a descriptor of the same file through the kernel.

## Attack

A second review read the fix, and killed about 7,000 workers on real nodes. No lock was stuck.

The fix did make `a_signal_ends_a_wait_and_leaves_no_lock_behind` hang under the library. Another thread's close moved the wait to the mount, and the
signal's handler ran between the two waits. Since the fix of L12 a process with threads waits in the kernel from the start, and the test passes. A
process with threads that still runs the library of 0.2 can miss a signal in that moment, as if the signal had come just before its call.
