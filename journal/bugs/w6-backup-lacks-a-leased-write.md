# W6. `backup run` lacks a write that had returned before the command began

Found by an independent review.

## How it showed

A node with a write lease was cut off from the primary for 0.2 s, and a `write` there returned. `backup run` then succeeded at once. The link healed and the write was synced, but the backup had the old bytes.

## Cause

The backup includes the primary's log up to its end. A write under a lease, or in a process's log, returns before it is there.

## Fix

Before each order, the command makes a new call, `Settle`. The primary answers it once it has recalled the other nodes' write leases, applied the logged writes, heard from every session that may
owe writes from before a takeover, and committed its log. It grants no write lease meanwhile, so busy writers cannot starve the call. If the call times out, the command tries again, and in the end fails.

## Test

The case W6 is the review's script, and fails without the fix. Its cut lasts until the backup ends, so it now also accepts a write that is lost with its lease and reported.
The two tests named `settling_…` check the call with a cut that heals, a takeover, a dead holder and a logged write.

## Cost

Version 2 has one more call. For about a second after each order of `backup run`, the volume's writes are not logged, and the files whose leases were recalled get none. The command waits for a dead holder's lease to end.

## What remains

Before `emberfs finalize` there is no such call, so a backup is then only sure to hold what was synced. The same is true if the call fails because the volume's disks are full, since the backup is then needed all the more.
Scheduled backups do not make the call, and nothing promises that they hold unsynced writes.

## Attack

An independent review ran about 35 backups beside 16 writers on four nodes, half of them with the library, and compared each restore with what had returned before the command.
The primary was moved, reloaded, paused and killed meanwhile. No daemon panicked. Calls failed only after two kills in quick succession, as they do without the fix.
The only writes that a backup lacked had been lost with their lease in those kills, and reported.

With the holder cut off for 0.2, 1 or 2 s, the backup had the write, which it lacked before the fix, and another node's `fsync` took at most 7 ms meanwhile.
The command also outlasted a cut holder with a paused primary, two paused replicas and flushes of 2 s. On full disks it failed as it did before. An ordinary user's `Settle` is refused.

The review found that the fix had made the command less patient. Once a volume is known to have no primary, `Settle` fails at once, so the ten attempts end after 13 s instead of a minute.
A run that used to outlast an outage of 20 s then exits with 1, and blames writes in progress although there are none.
Each such attempt now takes 6 s again, and the message names both causes. Case W6c is the review's script, and fails without this repair.

Case W6b, by the same review, heals the cut after half a second and demands that the backup has the write.

An independent review killed two of a volume's three nodes. When they returned after 45 s, `backup run --recursive` succeeded after 49 s.
When they did not return, it backed up the other volume, named the missing one, and exited with 1 after 55 s.

## Full disks (J3)

The suspicion above does not hold. `Settle` adds no record, so it is never refused for lack of space, and every version that runs has it. The command now takes only its success for one.
In case J3 the disks are really full. The call succeeds there, and the backup itself is stopped, so the command fails.
