# LI5. A writer exited with 0 over a lost write

This is the cause of what remained of [LI5](li5-loss-is-reported-once.md).

## How it showed

A job wrote on a node that was cut off, and exited with its file open. Its status was 0, and the write was lost.
We had blamed the next `syncfs`, which succeeds if a stranger has used up the error. But ext4 does the same: after a loss, three new processes' `sync -f` exit with 1, 0 and 0.

## Cause

The exit waited for the write, through the kernel's close of the exit guard. But the kernel fixes the status first, and discards that close's error.

## Fix

Before an exit with 0, an `exec` or `daemon`, the library unlocks each exit guard. The node takes that like the close, and fails it if a change stays in doubt or the process has an unreported fence.
An exit is then replaced by `SIGKILL`, and the others give `EIO`. The check runs after every other handler of `exit`, and first flushes the streams on the mount, whose errors `exit` ignores.

| option | why not |
| --- | --- |
| Flush each lazy file at exit (a trial of four lines) | It misses streams, names and files that have been closed. |
| Close the guard, and look at the result | If `exec` then fails, the process goes on without a guard. A copy needs a free descriptor. The kernel sends the same request for an unlock. |
| Always ask, and kill if there is no answer | Every program that had ever written would be killed if it ended while its node was down. |
| Have the supervisor answer from the recovery table | Nobody answers once the whole node is gone. |
| Kill whatever the status | A delivery that has chosen `EX_TEMPFAIL` would lose it. Any status but 0 says that something is wrong. |
| `fflush(NULL)` | It waits for a stream that another thread is reading, and a terminal's `EIO` would pass for a loss. |

So the process log has a word that says whether its process has an unconfirmed change. The library sets it when it logs a write, and the node before it answers a change.
The node clears it once the engine has nothing left of that process's, and does so before it answers an `fsync`. The library clears it when a change or a sync fails, since the program has then been told.
The word outlives the node, and is carried over to the process's next log. An exit that finds it clear asks nothing, so a program that syncs pays no round trip.

## Limits

- A program that uses a status other than 0 for success, as `diff` does, keeps that status.
- An error clears the word of its whole shard, though it may concern only one of the shard's volumes.
- A process whose change was unconfirmed when its node was killed is itself killed at its exit, even if the change has survived.
- An exit that bypasses libc runs none of our code. A thread that writes while another exits can come after the check.

## Cost

One atomic addition for each change, and in each turn of a shard a pass over its uncommitted changes. With eight processes that write and sync, those functions have 0.2% of the daemon's samples in `perf`.
Three alternating runs on four cores of a busy machine gave 15,200, 14,100 and 13,900 syncs a second before, and 13,500, 12,900 and 14,000 after. Such runs are too noisy to show so small a cost.

## Test

The cases LI5d to LI5g end eleven writers in different ways: during a cut, after it, while the daemon is down, and after the whole node was killed. All four fail on release 0.5.
The engine has `the_check_of_an_exit_fails…`, and the expected failure has become `a_strangers_syncfs_does_not_use_up_the_error_of_the_writers_exit`.
LI5a to LI5c needed a writer that ends without being told. Theirs now exit with 1, which the node cannot tell from their former exits, and their verdicts are unchanged.
In `syncfs_succeeds_only_once…` the writer of the lost write must now fail too. The clients of `emberfs check` lose unsynced changes on purpose, so they no longer end with 0.

## Attack

An independent test ran 27 ways of changing and ending, on the primary and on a node with a write lease, under 13 faults or none. They included `sendfile`, `O_TRUNC`, raw writes, wide streams, asynchronous I/O,
`closefrom`, `setuid`, `chroot`, no free descriptor, `_exit` in a handler, `pthread_exit` and `vfork`. Its case of `copy_file_range` did not set up.

- `syscall(SYS_exit, 0)` was not checked. It now is, in a process that has never had a second thread.
- A program that ignores the error of `fcloseall` still exits with 0, without its buffer. That write never returned.
- The only needless kill was of a process whose other thread was in the middle of a write when the daemon crashed.
