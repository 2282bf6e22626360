# M8. A crowd on one file or directory waits over 5 s through a takeover

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

300 processes appended to one file through the bare mount, or created files in one directory, and the primary froze. Calls took 5.7 to 6.7 s.

## Cause

The kernel lets one such call at a time reach the daemon. The queue was two seconds long, and the takeover added three. The engine saw no late call.

## Fix

The mount works out from each request how long those behind it can have waited (`fuse/src/inode_queues.rs`). If 16 threads share the lock, a call has met a silent primary or
has waited 2.25 s, and the oldest may have waited 4.6 s, they all get `EIO`. The call that holds the lock is failed only towards the kernel, so the session and the
node's other processes are not affected. If it is a change, it may yet be made. So its process is fenced first, and its locks do not pass on until the outcome is known.
A file that it opens is closed. After a write, the file takes no other until the kernel has been told its size.

What remains:

- Renames between many different directories queue for the mount's one rename lock, which no request names. A truncation or an `fallocate` at the head of a queue is not abandoned.
- Appenders that all arrive during a takeover, at a file that had no queue, cannot be told from threads that have slept. They are left to wait.
  The reverse holds if threads that sleep keep the lock busy for over two thirds of the time: a takeover can fail them needlessly.
- With no fault, a queue may be as long as the disks make it. Promise 5 allows that, and to fail such calls would be worse.

## Test

`a_crowd_that_meets_a_takeover_has_its_answers_within_five_seconds` and `no_call_fails_unless_a_long_queue_meets_a_stall` use virtual time. The tests in
`fuse/tests/mount/crowds.rs` use the kernel. `known_bug_a_crowd_of_renames` shows what remains.

On three cores of a busy machine, the longest call of the case M8a took 4.5 and 4.6 s. M8b still failed there, at 5.7 s, because its calls took 5.5 s before
the fault. With flushes of 2 ms in place of 8 they took 2.3 s before it, and 4.5 s at most.

## Cost

In those runs 800 to 1,700 calls failed, which would have succeeded up to a few seconds later. A `fail_stop` program is killed instead. A lookup in the directory
that has waited for 250 ms fails with them.

## Attack

A second review found a false alarm in ordinary use. 200 processes each appended to a log and synced it every 4 s, so no call waited for long. In a takeover of 3 s, 146 calls failed, none later than 1.05 s after it began.
A thread's sleep had been taken for a wait whenever the lock was held an eighth of the time. Now the queue counts as empty in any 400 ms in which the lock was free for a third, and a thread whose last reply is older than that has slept.
`threads_that_rest_between_their_calls_wait_for_a_takeover` fails without this, and no call of that run fails any more.

The cases M8a and M8b are back, since the tests that had replaced them run no real cluster. On three busy cores both pass, with longest calls of 4.59 and 4.61 s, and no confirmed append is missing.

Two more crowds of 300 met a takeover on real nodes. Of 300 failed `mkdir` calls, one was made later. Its process was fenced, and no other. None of 763 failed appends was made.
No run had an append or a lock's holder at the head of the queue, so those were only read. By reading, 16 threads of one user that keep a directory's lock busy can make other users' lookups there fail in a takeover.

## A crowd without a fault

The second check of the promises found that 300 appenders on one bare mount wait for 10 s with no fault (case M8c). **This is still open.**

It is no regression. These are appends a second, each with its `fsync`, in single runs side by side on a very busy machine:

| a flush takes | the mount is on | release 0.2 | now |
| --- | --- | --- | --- |
| 2 ms | a replica; the primary | 116; 116 | 109; 107 |
| 30 ms | a replica; the primary | 29; 30 | 25; 31 |

With flushes of 30 ms, that is one commit for each append, and the node cannot do better with what the kernel sends. The kernel holds the inode's lock through each append and each `fsync`, so the node sees one call at a time.
An `fsync` must not return before the commit, and no other process can append while it waits. Two appends can share a commit only if the second comes before the first one's `fsync`.
But a process whose append has just returned is running, and usually takes the lock again before the next in the queue has woken ([hot-files.md](../hot-files.md#through-the-mount)).
On the primary's node an append is already answered before its commit, and the table shows that this gains nothing.

| option | why not |
| --- | --- |
| Fail the calls that have queued for 4.6 s. | Half of a busy log's appends would fail with no fault. |
| Show the kernel several inodes for one file. | The offset after an append would be wrong between processes on one machine. |
| Copy an append's data from its process at the gate, before the kernel takes the lock. | It could work, but the node would make writes that the kernel has not yet checked or sent. It was not built. |

The library has no such queue.

## Why M8b still fails

M8b has the same queue, for a directory's lock, and it has failed on a quiet machine too. We ran it four times on a busy one.

| a flush takes, ms | longest call before the fault, s | longest call, s | verdict |
| --- | --- | --- | --- |
| 8 | 7.63 | 8.00 | fails |
| 8 | 6.20 | 6.20 | fails |
| 8 | 3.75 | 4.62 | passes |
| 2 | 2.35 | 4.60 | passes |

So it failed only where the queue was over 5 s with no fault. The only remedy at hand is the first option above. That would turn slow successes into errors and fences on a sound cluster, so we did not try it.
