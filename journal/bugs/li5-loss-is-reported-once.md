# LI5. `syncfs` and `fsync` succeeded after a loss, because another process had used up the error

The independent test of the client found this at 1156deb3. A reading of the causes found the third one below.

## How it showed

Two jobs each lost a write in one cut. The first job's `sync -f` failed, and the second's succeeded without its data. Likewise, one job's failed `write` let the file's first `fsync` succeed.

## Cause

1. The first `syncfs` by anybody removed the volume's fence.
2. Any refused change counted as the report of its file's fence.
3. The recovery table was discarded at the end of a mount if the writers had exited. So after a restart of the node, nobody got the error.

## Fix

1. The first `syncfs` still fails. So does, once each, one that names a file with an unreported loss, one by a process that has lost a change, and one through a descriptor that is older than the loss (`fencing/syncs.rs`).
2. Only an `fsync` reports a file's fence. At first that also failed the `fsync` of a writer that had been told and had written again, and three tests of takeovers caught it.
   So a file's only loser passes that fence once it has had its own error, and leaves the fence for others.
3. The table and the process logs are kept while any loss is unreported, or any change unsettled.

The plan was for the library's `syncfs` to `fsync` its descriptor too. That misses a descriptor of a directory, which has lost nothing itself, and a process with an old library. So the node decides.
The request carries no handle, so the node goes by the handles that the caller has on the named file.

**One case remains.** A job exits, another process's `syncfs` reports the loss, and a new process then runs `syncfs` on a directory that has lost nothing itself. That succeeds, as on Linux.
The node cannot tell that caller from one who has done the work again, and does not know which directories lie above a file. We considered failing once for each directory.
But every job with a directory of its own would then fail, for as long as the machine stays up.

**No rule that ever lets such a call succeed can close this case.** Suppose that the node lets the nth new process's `syncfs` of a directory succeed, after n - 1 have failed. Those calls are the same whether they came from the job, which has given up, or from strangers.
In the second history the nth call is the job's own, and succeeds over its loss. Ancestors do not tell the two apart, since one shell or service manager can start them all.
So the only full fix fails every `syncfs` until the lost data is written again, which may never happen and which the node cannot recognize.
Since `close` now waits for the commit, the case needs a writer that ignores the error of `close`, exits with its file open, or changes only names.
[Such a writer can no longer exit with 0](li5-exit-over-a-lost-write.md).

## Cost

A loss gives more errors. A stopped node keeps its runtime directory while one is owed.

## Test

`a_strangers_syncfs_does_not_use_up…`, `a_refused_write_does_not_use_up…` and `a_new_mount_reports_the_loss_of_a_writer_that_has_exited` in the engine, and the cases LI5a to LI5c.
