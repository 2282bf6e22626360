# SH7. After a restart of its node, a script under `flock` overwrote the next holder

The independent test of sharing between machines found this at 1156deb3.

## How it showed

A node was restarted while `flock FILE SCRIPT` ran on it. Another node took the lock, added a line to a file, and synced it.
The script then wrote back what it had read, and exited with 0. It was fenced if only the daemon was killed.

## Cause

There were two. `end_mount` cleared the entries of all open files and lost locks, so the next daemon had nothing to inspect processes for.
And an inspection counted only descriptors on the present mount.

## Fix

`end_mount` keeps each lock that others may share, with its open file. The supervisor records each mount's device number and first handle (`daemon/src/ended_mounts.rs`),
so an inspection looks for a lock's file on the mount through which it was opened. The kernel does not report the last close of such a file. So a thread searches `/proc`
once a second while any is left, beginning with the process that it last saw with the file.

One search at the start would have been simpler. But a script goes on forking, and its later children would not be fenced.
A device number is given out again once its mount is gone. So a descriptor does not count if its process's mount table shows another file system under that number.

## Cost

No request can tell the open files of an ended mount apart. So a process that merely had the locked file open, such as a waiter, is fenced too.
While such a descriptor stays open, each new process on that node is inspected, and no writes to other volumes are logged, as after a crash of the daemon.
A supervisor of an earlier release records no mount, so the restart that replaces it is not covered.

## Test

`a_script_that_shares_a_lock_of_an_ended_mount_cannot_overwrite_the_next_holders_work` (`node`), and the cases SH7a and SH7b.
