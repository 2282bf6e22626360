# L2. Any local user can hang a node, or fill its runtime directory, through a process log

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A user wrote to its log's descriptor from a mapping of a file on the mount, and so held the log's inode lock while it waited for
the daemon. The daemon waited for that lock to unlink the log, and nothing on the node was answered again (L2a). With the same
descriptor a user grew its log until the runtime directory was full (L2b). A first attempt, with a directory for each log, still
kept a dead daemon from exiting (L2v), and could not start beside the logs of 0.2 (L2g).

## Cause

A log had to outlive the daemon and the supervisor, so it was a named file. A named file cannot be sealed, and unlinking it takes
a lock that anyone with a writable descriptor can hold.

## Fix

A log is a memfd that is sealed against growing, shrinking and further seals. The node maps it and closes it, and neither takes its lock.

The evidence of a lost write moves to an *intent file*, which has the old log's name and layout, and which only the node can open.
Before a process gets the token to log writes to a file, the daemon names that file there. It takes the name out when the file is
closed and its writes are answered, and hides all names while the log is idle. So the intent file always covers what the log may
hold, and the library plays no part. That keeps the fences of processes that have 0.2's library.

The daemon also sends each log to the supervisor. When the daemon ends, the supervisor closes the logs, and narrows each intent
file to the writes that are really unanswered. The next daemon reads intent files, or logs that 0.2 left, and fences what they name.

A log that 0.2 has left is still a named file. The daemon unlinks it only under a write lease, which the kernel grants once nobody else has the file open or mapped.

We rejected having the library report its own lost writes, since 0.2's cannot, and a process that calls `exec` forgets them.

## Test

In `library`, `a_process_cannot_grow_its_log` and `a_process_that_holds_the_lock_of_its_log_keeps_no_daemon_from_serving_or_ending`
fail without the fix. `a_write_that_is_lost_with_the_supervisor_fences_its_process`, its neighbours, and the tests in
`shm-server/src/logs.rs` guard the evidence, and the wait for that lease. The review's four cases pass. We also lost writes by hand with 0.2's supervisor,
daemon and library in turn, across an upgrade and a rollback, and each fenced its process.

## Cost

- If the supervisor is killed, the logs are lost. A process that used the library in the last 2 s is then fenced for each file that
  it had open and had written, even if all was fsynced. Its old descriptors were dead in any case. It now also gets one `EIO` after
  it opens such a file again, and so does the next `fsync` of that file on the machine.
- The same happens at a crash of the daemon under a supervisor of 0.2, until that is restarted. A reload fences nobody.
- The first write to each open file costs the daemon two small writes to tmpfs. Each channel takes one more descriptor in the
  daemon, and one in the supervisor. A process can log writes to 1,024 files at a time, and its other writes wait for their answers.
- A log that 0.2 left stays until its process has let go of it. If it holds a lost write, a further restart in that time fences the process again.

## Attack

A second review ran six writers under the library, which went on after errors, through kills and freezes of the daemon, also with 0.2's supervisor
and library. None of 105 files was wrong. An empty intent file did not stop a start. Reading for punched holes, seals, leases and forged marks found nothing.
One new test was flaky, because it started the node before the killed one had released its directory. It now waits for that.
The lease on old logs was only read. Its test fails when the lease is ignored.
