# Y13. A call on a lazy directory could take 8 s across two faults

## How it showed

An audit saw one listing take 6.3 s. An independent check then made 28 kinds of call across pairs of faults. Under the library, a listing, a directory's `fsync`, `fstatat`, `fchdir`, `fstatvfs` and `fork` took 7 to 8 s. All others kept to 4.4 s.

## Cause

Each of those upgrades a lazy directory. The library asks the node for the directory's path through its process log, and then opens that path through the kernel.
The node [adds up the waits of one system call](../one-deadline.md), but tied that search neither to what came before it nor to what followed. So it had a deadline of its own.

## Fix

The search is charged for a restart of the daemon, like a request on the mount, and for its process's last late request there. However it ends, the process's next request through the kernel continues it.

Our first fix left `fork` at 7.2 s. We had taken a file's upgrade for a marked request, but it begins with ordinary lookups of the file's path.

## Test

Two directed tests, `a_directorys_upgrade_does_not_start_afresh_*`, cover the waits before the search. Only runs on real nodes cover those after it.
With a cut and then a crash, 12 of 112 calls had been late, and with a pause and a cut 2. None is now.
