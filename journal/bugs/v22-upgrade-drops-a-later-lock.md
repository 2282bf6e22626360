# V22. The close that ends an upgrade dropped a lock that another thread had taken

Found by an independent review.

## How it showed

Under the library, one thread repeated `open`, `F_SETLK` and `close` on a file, while another did what upgrades every descriptor, as `posix_spawn` does.
On busy processors, another machine got the lock after 1,000 to 2,700 rounds, while its holder wrote and synced without an error.

## Cause

An upgrade copies a temporary descriptor over the placeholders, and closes it. The node takes the first close of the open file for that one, and drops no lock for it.
But the library let other threads use the new descriptors before that close. If one closed its descriptor first, that close was the one ignored. The thread could then lock the file again,
and the upgrade's close dropped the new lock.

## Fix

The descriptors stay busy until the temporary one has been closed, so that close is always the first. Every hook that can close or unlock a descriptor already waited for a busy one.
The temporary descriptor is closed by a system call, since the library's own hook for `close` could wait for the same upgrade.

## Test

Case V22 holds the upgrading thread at its close with a seccomp filter, so it needs no race. It failed before the fix. The review's script, which races for 25 s, passes too.

## Cost

Another thread's call on a descriptor that is being upgraded waits for one more request to the node.

## What remains

A daemon that took over in the middle of an upgrade knew only its process and file. By reading, it could take the close of another descriptor of that file for the upgrade's. That [has since been fixed](v22-restart-forgets-an-upgrade.md).

## Attack

An independent review had up to six threads open, lock, write, read and close files. Up to eight others forked, upgraded every descriptor or changed directory, and in some runs a signal handler opened files every 3 ms.
About 90,000 rounds had no hang, error or lost lock. Dovecot under the library lost no mail in four failovers of `emberfs-lab demo`, and the audit's plan `x-expunges` passed.

Reading found an older race nearby, which those rounds did not hit. A thread that looks at every descriptor, as for a `fork`, could see that a number had been closed, and then forget the file that another thread had since opened under it.
With a seccomp filter that delayed one `fcntl` before and after, that file gave `EBADF`, and another machine got its lock. It shows without this fix too.
That race is V27, which [has since been fixed](scan-forgets-a-new-descriptor.md), also [where `dup` gives the number to the same file again](v27-scan-forgets-a-new-copy.md).

A second review showed the fault under "What remains". One thread was held before its temporary close while the daemon was reloaded or killed. Another then opened and closed a stream on that file, opened the file again and locked it.
The new daemon took the stream's close for the upgrade's, so the upgrade's own close dropped the lock, and its holder was not fenced. The lock held without the stream, and without the restart.
