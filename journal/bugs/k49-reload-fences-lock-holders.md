# K49. A reload fences a process that keeps a lock

Found in development, and listed among the known issues of 0.2.

## How it showed

A process that held a lock for more than the second that a stopping daemon waits got `EIO` after the reload. An upgrade is meant to fail no call.

## Cause

A lock belongs to its node's session with the volume, and each daemon opened a new session.

## Fix

A daemon that stops in good order writes each session that holds locks to the runtime directory: its id, its two counters, its locks and its lock files (`engine/src/route/kept.rs`).
The next daemon removes the file, and goes on renewing those sessions. The primary sees only a pause. If a session has expired meanwhile, the daemon is told so before
any call is made in it, and fences the holders as before. The locks' entries stay in the recovery table throughout, so a crash or a rollback to 0.2 still fences. The new daemon
uses a session only if those entries match it exactly and their files are still open, which rules out a stale file. A new supervisor removes the file.
The old daemon returns its file leases first. The new one ends the sessions if it starts so late that a call on the mount may have been refused.

A wait for a lock through the mount can last for ever, so at first it kept every session from being handed on. The stopping daemon now cancels each such wait at its primary, and leaves the kernel's request unanswered (`withdraw_lock_waits`).
The kernel gives that request to the next daemon, which asks for the lock again. The waiter loses its place in the queue, as it did before. The test is `a_reload_keeps_a_lock_while_a_call_waits_for_another`, which was an expected failure.

**Locks are still lost in these cases**, always with a fence:

- Any call on the node is still unanswered or in doubt as the daemon ends. The daemon waits 2 s for that (`known_bug_a_reload_keeps_a_lock_while_another_process…`). Before Linux 6.9, this includes a wait for a lock through the mount.
- On this node the volume has a lock whose taker has exited, a lock file that another process has overridden, or one whose name the new configuration does not list.
- A process that holds a lock in the same shard is in the middle of a descriptor's upgrade.
- The restart outlasts the session, which is 3 s, or ends over 4.55 s after the stop began.

## Test

`a_process_keeps_its_lock_through_a_reload` (`upgrade`), and `a_lock_on_a_lazy_file_outlasts_a_reload_and_still_ends_with_its_holder` (`library`). The simulator hands sessions on with `--harsh`, and found [one more bug](kept-lock-is-recorded-again.md).
For lock files there is `a_process_keeps_its_lock_file_through_a_reload`, which was the expected failure, and `a_lock_file_that_was_kept_through_a_reload_ends_with_its_holder`.

These tests need the reload to end within the session's 3 s. It takes about 0.3 s, but with 25 busy processes on each of its cores it took 4 s, and the first test failed. The reload also flushes files, so a busy disk could do the same.
That is a fault of the system, and is among the known issues. We eased the tests' conditions for a while, and undid that.

## Cost

There is a new file in the runtime directory. The messages are unchanged.

## Attack

A second review found two new bugs. Both are mended, and each has a test in `upgrade` that failed first.

- The old daemon's file leases stayed in the session, where nobody would return them. If the node died at any later time, an `fsync` of such a file on another node
  failed although nothing was lost (`a_session_that_is_kept_through_a_reload_keeps_no_write_lease`).
- A `close` that was refused during a slow reload left its lock in place, if a takeover had kept the session alive (`a_lock_ends_with_a_close_that_is_refused…`).

Two more were found by reading, and mended without a test. The library ignored it when a stopping daemon declined the unlock of a `close`. And the new daemon did not
know which open files another node had changed, which the check of appends under a write lease relies on.

Then 24 holders incremented counters under `flock` and `fcntl` locks, with and without the library, and ended by `close`, `_exit` or `SIGKILL`. Twenty reloads ran meanwhile:
plain, slow, with either daemon killed, and with a peer frozen. No increment was lost and no lock was left. A lock was also kept at a primary of 0.2.
A rollback to 0.2 fenced its holder, and the stale file misled no later daemon.

A review later broke it again. An upgrade of a lazy descriptor ends with the close of a temporary one, which the daemon knows to ignore. If a reload came in between, the next daemon took that close
for a real one, and dropped the process's `fcntl` lock without a fence. In the review's loop that happened in one reload of ten. The shard's sessions are now not handed on in that case, so the holder is fenced
(`a_reload_in_the_middle_of_an_upgrade_drops_no_lock_without_a_fence`, in `library`). In 36 reloads of that loop the lock was then kept 33 times, and its holder was fenced 3 times.

A second review reran that loop for 80 reloads, and made 30 more with upgrades by way of `/proc/self/fd`. No lock was dropped without a fence. **But the repair covered only a process that already held its lock.**
If one thread asked for an `fcntl` lock during the restart, while another was upgrading a descriptor of the same file, another machine could take that lock although its holder went on writing. That happened to 11 of 228 such processes in reloads,
to 4 of 324 in crashes, and to none of 240 that made no upgrade. By reading, the next daemon granted the lock, and then took the upgrade's close for a real one.

The same review took 88 lock files through reloads, on the primary's node and on another, with and without the library. Holders were killed before, between and after the two daemons, and files were removed, renamed and overridden, or had their directory moved.
Some reloads were followed by a second one, a crash or a pause. No live holder lost its file without a fence, and no file outlived its holder.

**Repair of the dropped lock.** Each shard now records its last 1,024 upgrades in the runtime directory, each with the id of its close (`shm-server/src/upgrade_records.rs`). The next daemon ignores such a close, also if the kernel sends it again after a crash.
That costs two small stores for each upgrade. The test is `the_next_daemon_knows_the_close_that_ends_an_upgrade…`, which covers only the records.

A third review reran the script for that repair through 60 reloads and 60 crashes, and no lock was dropped without a fence. In as many more, 480 holders then closed their file, to see whether a leftover record would hide a real close. Every lock was released.
Eight of those holders, all in reloads, had lost their lock, and each was fenced. More than 1,024 unfinished upgrades, and a runtime directory with no room for the records, were not tried.

A review reloaded four nodes 30 times, half of them before `finalize`, while 24 processes contended for `flock`, `fcntl` and open-file locks, half under the library, and signals ended about 1,070 waits. No call failed, no lock had two holders, and all 920 increments were there. Of 96 waiters, the 80 that were killed during a reload all ended, the others went on waiting, and a bystander kept its lock. In 15 reloads between 0.2 and this build, one holder was fenced as its node went back to 0.2, and no increment was lost.

A review found two more ways to lose a lock in a reload, neither of them new. A node without a copy of any volume does not stay for a takeover, and a primary whose replicas' disks are both full leaves without handing over. Both have [since been fixed](k49-takeovers-and-full-disks.md).
