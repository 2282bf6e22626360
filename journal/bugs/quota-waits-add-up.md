# At a volume's quota, calls waited for 8 s and bystanders lost their locks

Found by a review of the promises.

## How it showed

A volume was at its quota, and one removed file was still open. Eight processes on one node appended to one file, or created files in one directory. With no fault, calls took up to 8.7 s.
Some got `EIO` instead of `EDQUOT`. That ended the node's session, so a process that held a lock on another file was fenced.

## Cause

A change that exceeds the quota waits for a second while the volume has any removed file, since that may soon be reclaimed. The kernel passes on such calls one at a time, so those seconds added up.
A route shortens the deadline of a call that has queued behind an outage, and the primary's second could then outlast that deadline.

## Fix

The primary adds up the time for which any change has waited at the quota (`QuotaWaits` in `engine/src/primary/quota.rs`). Once that reaches 2 s, every such change is refused at once for the next 2 s, which empties the kernel's queue.
The sum starts again after 2 s without a wait.

Counting from the last removal would not bound the queue, because a busy mailbox has a new removed file all the time.

## Test

`the_waits_of_writes_that_exceed_the_quota_do_not_add_up` in the engine's `directed/orphans.rs` fails without the fix.

## Cost

During those 2 s, a write that follows a removal can get `EDQUOT`, although the removed file was about to be reclaimed.

## Attack

**A review found a regression in plain use**. One process removed and rewrote a file of 1 MB under a quota of 1.5 MB, and got `EDQUOT` in 24 of 30 rounds, or in 4 of 30 with a second between rounds. Before the fix all 30 succeeded, in 0.4 s each. Waits that end with room count towards the 2 s too, so it takes no queue and no file that stays open.

## Repairs

A wait now counts only when its change is refused, so a process that removes and rewrites a file always gets its second. The test is `every_write_that_follows_a_removal_fits_in_the_quota`.
The 2 s of immediate refusals remain, but they follow only changes that did exceed the quota.

**Still open:** waits that succeed add up again in the kernel's queue, as they did in release 0.2. That takes a steady series of removals, each of which makes room for only one of the queued changes.
The primary cannot tell such a queue from one process that writes after each removal, and refusing that process was the worse fault. The expected failure is `known_bug_the_waits_of_writes_that_each_get_room…`.

## Attack on the repair

A review removed and rewrote a file over 100 times with no error, and up to 30 appenders over the quota waited for 2.0 s at most. One fault was found in plain use: 30 s after another node last used the volume, its idle session stops reclaiming until it expires, and writes that follow a removal get `EDQUOT` for about 4 s. Release 0.2 does that too, but the 2 s of immediate refusals now make it last longer. It has [since been fixed](unused-session-holds-up-reclaiming.md).
