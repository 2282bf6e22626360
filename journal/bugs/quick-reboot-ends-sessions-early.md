# A node that rebooted within 3 s ended its old sessions too early (E10c, U1)

Found by a review of faults under load.

## How it showed

A review crashed a node, and started it again at once with an empty runtime directory, as a small virtual machine or a container can. That showed two bugs.

- The node had held a file's write lease, and had lost a write. An `fsync` on another node, which waited for that lease, returned 0.
- A process on the node had held a lock in one volume, and its write to another volume was parked there. The lock passed on at once, and the write landed under the next holder.

## Cause

A new daemon replaces its predecessor's sessions. Only the recovery table tells it that it must first wait for guarded changes ([U1](u1-lock-in-another-volume.md)), or report lost
leased writes ([E10c](e10c-fsync-passes-lost-leased-write.md)). A reboot empties that table, and an empty table was taken to mean that nothing had been under way.

By reading, the review also found that a daemon kept the report of lost leased writes only in memory. So a second crash, before the next session was opened, lost it too.

## Fix

A file in `data_dir` shows whether the last run ended in good order. If it did not and the recovery table is gone, the supervisor tells the daemon so. That daemon replaces no old session
in its first lease term, by the end of which every guard has run out. If a session is still there afterwards, because a new primary has extended it, the daemon reports that leased writes
may have been lost. So a quick reboot now has the same outcome as a slow one. The pending report has an entry in the recovery table.

Two cases were not covered at first, and each needed a further fault. A node whose `data_dir` was also emptied can restart again within those 3 s, which looks like the restart of a new node.
And a daemon can be restarted after those 3 s, while a takeover has kept an old session alive. In both, the later daemon took its table for the whole truth.

So the recovery table now has a random id, in the file `table-id` in `data_dir`. The supervisor removes that file when it finds the table lost, and the next daemon draws a new id. Each session records the id with which it was opened.
A primary that is asked to replace a session with another id refuses while the asking daemon is under a lease term old, and afterwards reports the session's write leases as lost. That holds through any number of restarts and takeovers.
A session that was opened at version 1 has no id, and still depends on the supervisor's word.

## Test

In the engine's directed tests, `an_fsync_on_another_node_fails_if_the_holder_of_a_leased_write_reboots_at_once` and `a_lock_does_not_pass_early_because_its_holders_machine_has_rebooted`.
In `writers/tests.rs`, `a_lost_leased_write_is_remembered_through_restarts…`. On real nodes, `a_daemon_is_told_if_its_node_has_crashed…`. The review's two scripts now pass.
The simulator's reboots now take this path. The id is tested by `a_second_start_during_a_takeover…`, which was an expected failure, and `a_lock_does_not_pass_early_because_its_holders_node_starts_again…`.

## Cost

Calls on a node that is back within 3 s of a crash wait for the rest of that time. If the primary crashed too, the first `fsync` on another node of a file that this node was the last to change
can fail once, as it already did after a slower reboot. A start flushes `data_dir` once more. The record that opens a session is about 20 bytes longer. The fix needs version 2 and a new supervisor.

## Attack

A second review ran both scripts on real nodes, and they passed. So did the case of the lock when the new daemon was killed or reloaded just after the reboot. Two relatives broke the fix, as it was first made.

- **A stop in good order.** A node that was cut off from a primary got `SIGTERM`, gave up after 2 or 3 s, and came back at once with an empty runtime directory. It counted as stopped in good order, although its recovery table was still needed.
  A waiting `fsync` succeeded over a lost write, and a write landed under a lock's next holder. Each showed in two runs of two, and neither did if the directory was kept.
- **A second start within 3 s of the reboot.** The new table was taken for the whole truth, and the write landed under the next holder. That happened after a plain stop as well as after a kill, in one run of each.

**Repairs.**

| gap | repair | test |
| --- | --- | --- |
| A stop in good order | The stop counts only if the recovery table has no leased write or guarded change left. | The cases E10r and E10s, which are `timed`. |
| A second start | A file in the runtime directory says when the table was found gone, and later supervisors read it. | `a_second_supervisor_learns…` |
| An emptied `data_dir` | A stop renames `running` to `stopped`. A node that has neither file and no table tells its first daemon that the table is lost. A new node has no old sessions, so it waits for none. | `a_daemon_is_told_if_its_node_has_lost_both…` |
| A second mount | The end of a mount dropped the pending report of a lost leased write. It is now kept. | `a_lost_leased_write_is_remembered_through_several_mounts` |

A third review attacked the repairs on four real nodes. These held, in one run each: a stop while cut off; a second start after a stop, after a kill, and after a second emptying of the runtime directory;
and an emptied `data_dir` after a stop and after a kill. A cluster of 0.2 with 151 volumes was also upgraded, rolled back and upgraded again, and listed the same files each time. The repair for a second mount was only read.

**A rollback to 0.2 defeated the repair.** A supervisor of 0.2 does not remove the file `stopped`, so the node's next crash counts as a stop in good order. The review stopped a node of this release, started 0.2 on it,
upgraded it with a reload, and finalized the cluster. The node was then cut off, killed, and started at once with an empty runtime directory. An `fsync` on another node succeeded over a lost write in two runs of two,
and a write landed under a lock's next holder in one run of one. Neither happened to a node of 0.2 that had never been rolled back.
Each daemon now removes that file as it starts (`a_daemon_removes_the_note_of_a_stop…`), and the review's script passes in both forms. This last repair has not been attacked.

A review cut off a lease holder and its primary, killed the holder's node, removed its runtime directory, started it, and killed its daemon again 3.3 s later. All four processes on another node got one `EIO` for the lost write. That was one run, and it did not establish that the old session was still alive at the second start. The early passing of locks was only read.
