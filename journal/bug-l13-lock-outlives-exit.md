# L13. A lock outlives `waitpid`

This is fixed for a process that exits, and **open for one that is killed**.

## How it showed

A child under the library took an `fcntl` lock and exited. After it had been reaped, another machine was refused the lock in up to
half of 1,000 rounds. Through the mount it never was.

## Cause

The kernel knows nothing of a lazy descriptor, so the node closes it only when it hears of the exit. The parent hears at the same time.

## Fix

In `exit`, `_exit` and `_Exit` the library upgrades the descriptors of the files that it has locked. The kernel then releases the locks, and
waits for that, before the process can be reaped. Unlocking in the hook would be too early, since other threads and stdio may still write.

A process that a signal kills runs no hook, so its lock still ends a moment after it is reaped. The lock is held too long, never by two.
We know two ways to close that, and have built neither. Upgrading every descriptor at its first lock would send Dovecot's index files through the
kernel. Keeping the lock owner's pseudo file open would give the node a `FLUSH` to hold, but makes the mount busy for the life of each process.

## Test

In the library's tests, `exits::a_lock_is_free_on_every_node_once_its_holder_has_exited`. The review's case L13 passes.
`exits::known_bug_a_lock_is_free_on_every_node_once_its_holder_has_been_killed` shows what remains.

## Cost

A process that exits with a lock pays for one upgrade, and waits for its daemon as it would under the mount.

## Attack

A second engineer read the fix, and found nothing.
