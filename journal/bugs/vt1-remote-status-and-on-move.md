# VT1 and VT2. A remote `status` called an outage degraded, and an `on_move` command outlived its limit

Found by the independent test of the operator's tools at 20302243.

## How it showed

With every node or etcd dead, `emberfs --remote DIR status` exited with 1, which means that all mail can be read (VT1).
After a reload, the new daemon ran `on_move` beside the old one's command, which nobody ever ended (VT2).

## Cause

Every failure to reach a server gave the usual code. And only a thread of the daemon kept the commands in order, and limited their time.

## Fix

A remote `status` that reaches no server exits with 3, and `fsck` with 2, as they do on a server.

A file in the runtime directory has the last command's pid and start time. A new daemon waits for that process for the rest of the 30 s, and then kills it.
We did not have the command die with its daemon, since the `lost` commands of a node that stops would be cut short.

We first gave the command a locked file as its standard input. The independent test of that found two faults. With no free inode in `/dev/shm` no command ran (XT2).
And a helper that had inherited the file was waited for, and killed (XT3). Now the command runs even if it cannot be recorded.

## Cost and limits

After a reload the first command can wait 30 s. A command that hangs as its node stops is ended only after the next start. One that could not be recorded, or that release 0.4 has started, is not waited for.

## Test

Cases VT1, VT2, XT2 and XT3.
