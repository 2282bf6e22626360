# Writes got `ENOSPC` after a handover, although the space was only waiting to be reclaimed

Found by a full CI on a heavily loaded machine, in `a_backup_that_waits_for_the_store_gives_way_before_deleted_files_fill_the_disk`.

## How it showed

That test replaces files of 8 MiB on a disk of 1 GiB. One write got `ENOSPC`, and every disk had room again within 0.5 s. The backup had given way 23 s earlier, so it was
not the cause. The volume had been handed over 6 s earlier. The same writes, with no backup and one `emberfs volume move`, failed at the first try.

## Cause

A new primary reclaims no removed file for 3 s, so that a restarting node can say which it has open. A node that has died holds up reclaiming for as long.
A disk counts only the space that its digested records have freed. It does not know of those files, or of removals that are in its journal behind slowed writes. So it reported
that space was low, and the primary refused changes at once. Reporting that also ends the slowing of digestion, which is why room came back so soon.

## Fix

For 3 s after the disk of one of a volume's copies has run short, a change that would get `ENOSPC` is parked instead (`room_wait` in `engine/src/primary/orphans.rs`).
It waits whether or not the volume has removed files, because other volumes share the disk. The time counts from the disk's report, so the waits of calls that are queued in the kernel do not add up.

## Test

`a_write_waits_for_the_space_of_files_that_a_new_primary_has_yet_to_reclaim` in `directed/orphans.rs` fails without the fix. The test after it checks that disks which stay full
still give `ENOSPC` in time, and that the primary holds up no removal. The backup's test is unchanged.

## Cost

When disks really fill up, the first `ENOSPC` comes up to 3 s later. On the mount, a removal can wait in the kernel behind a parked `create` in the same directory. Space that takes over 3 s more to come back still gives `ENOSPC`.

## Attack

A review filled three real nodes' disks of 700 MiB again and again under eight writers, with removals and handovers in between. Without a fault, `ENOSPC` was the only error, the slowest file took 4.3 s to write and sync,
and twelve files were removed in under 0.4 s. All 4,263 files that had been synced in two runs were intact. Writes under the library were not tried.

**The fix had a regression.** A parked change spent its deadline waiting for room, so too little was left for a takeover. If the primary was paused 2 s into the wait, a write on a healthy node got `EIO` after 4.4 s,
in three runs of three. It got `ENOSPC` before the fix, without the pause, and if the disks had already been full for 5 s. Under load, five of six pauses and kills of the primary just as the disks filled gave `EIO`
on the other nodes. None of three did before the fix.

**Repair.** The change now waits in its route, which knows that it has not been made. The primary answers `ENOSPC` at once, with how long the route should keep the change, and says when the disks have room again (`ToSession::HasRoom`).
The route then sends the change again, as it does to a new primary. If the time runs out first, the caller gets `ENOSPC`, whatever has become of the primary. The test is `a_change_that_waits_for_room_gets_enospc…` in `directed/orphans.rs`.

That takes one more message in version 2, and a change that has waited is sent twice. A logged write still waits at the primary, which is on its own node. If the primary fails just as a change is sent again, late in its wait, the change can still get `EIO`.

A review made three disks report full 29 times under twelve appenders on three nodes, half under the library, with handovers, pauses of the primary and reloads, and ten of those times before `finalize`. Every file held exactly the writes that had succeeded, of about 35,000 tried, and no call took over 3.0 s. The write of a lock holder that was killed during its wait never landed under the next holder (six cases). The only `EIO` came from a reload of the writer's node during the wait, which also fences that node's lock holders, as it did before the repair.

## Repairs

Once a stopping daemon accepts no more calls, a change waits for room for at most one more second, and then gets `ENOSPC`. So the daemon has no unanswered call when it leaves, and hands its locks on.
The test is `a_change_that_waits_for_room_gets_enospc_before_its_daemon_has_stopped`. The cost is that such a change fails if room comes only later. Before `emberfs finalize` the change still waits at the primary, and K49 applies.

## Attack on the repair

A review reloaded a node seven times while four appenders waited for room, and every file held exactly the writes that had succeeded. On a client or a replica (five times) the only error was `ENOSPC`, and the lock holder kept its lock. On the primary (twice) the appenders also got `EIO` and the holder was fenced, as before the repair; that happens even if no change is waiting.

An independent review reloaded a writer's node five times while three disks were full. The append got `ENOSPC` and changed nothing, or succeeded once room came, and the node's lock holder was never fenced.
That is weak evidence, because in this setting a change was refused after about a second even before the reload.
