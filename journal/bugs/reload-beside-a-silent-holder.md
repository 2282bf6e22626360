# A primary that was reloaded beside a silent lease holder left with its lease

Found by [the fourth check of the promises](../checks/promise-check-4.md).

## How it showed

A node with no copy held a write lease on one file, and was frozen. The primary was reloaded 0.1 s later, and all three copies were sound. The whole volume was then down for 3 s,
and a read of that file on a third node got `EIO` after 4.4 s, in four runs of four. No data was lost. The audit showed it first (`random-plan 90402 150 all`), where it also fenced lock holders on three sound nodes.

## Cause

A primary hands over only when every file lease is back or has expired, which takes up to 3 s. A stopping daemon gave up after 2 s. It left as the primary, so the replicas waited out its own lease next.

## Fix

A stopping daemon now stays while a handover waits only for silent nodes, if their sessions expire within 4.1 s of the stop's beginning (`Engine::stays_for_recall`). A node counts as silent once half its session's term has passed.
The handover then gets up to half a second, and the daemon leaves as soon as it has finished. Nothing changes but the time at which it leaves, on which safety does not depend.

The limit is that of [the stay for a takeover](reload-during-takeover.md#repairs): 4.2 s, with the wait for locks. So the next daemon has as long as it has there to answer the node's own calls and to keep its locks.
A holder that was silent before the handover began always expires in time, since the wait for locks takes 1 s at most. No daemon stays for a holder that renews its session, or for one that would expire too late.

## Test

Case K49r is the review's script, and fails without the fix. So does `a_stopping_primary_stays_until_a_silent_holders_lease_has_expired_and…` in the daemon's `stopping.rs`, beside which a test checks the limits.
Two tests in the engine's `directed/leases.rs` check the rule with a holder that is cut off, is a replica, can only send, or is alive and hears no recall. The simulator's stop follows the same rule.

Case K49r passed ten runs of ten with the fix. The read took 2.7 s in the one whose times we noted. We also kept a lock on the primary's node, which makes the stop wait a second for it, and froze the lease holder
0.1 s before the reload, and 0.5, 0.9 and 0.98 s after it. In one run of each, the lock was kept and no call failed. The longest was a `flock` on the stopping node, which took 4.4 s.

## Cost

Such a stop takes about 1.1 s longer, and the node's own new calls wait meanwhile. It takes up to 2 s longer if the handover then fails, as it does if the primary is itself the node that is cut off.
If the holder falls silent during a full wait for locks, the stop can last 4.2 s. A restart that takes over 0.35 s then fences the node's lock holders in every volume (K49). Before, those in the volume that it led were always fenced.

## Attack

An independent review ran 18 rounds on five real nodes and three volumes, each with and without the fix. They had one or two silent holders, a holder that is a replica or comes back, a primary that is itself cut off, and lock holders on the reloaded node.
In the eleven rounds in which a read had got `EIO` and only holders were silent, it now took at most 3.0 s. No call took over 4.6 s. A primary that was cut off stayed up to 1.3 s longer, and no more of its clients failed. `random-plan 90402 150 all` passed, with 4.63 s as its longest call.

The last cost above is real. With a holder frozen 0.97 s into the stop and a restart that was delayed by 0.5 s, lock holders in a volume that another node leads were fenced in both runs, and in neither without the fix.
In one of them, that node's plain writes also got `EIO`, in every volume. With no delay or one of 0.2 s, nothing failed.

Audit plans of reloads beside cuts broke `available` and `deadline`, with and without the fix. A node that is reloaded just after its link to another volume's primary was cut [stays for a takeover](reload-during-takeover.md#repairs) that never comes, for up to 4.2 s.
Its own calls in sound volumes then got `EIO` or took up to 6.1 s, on a busy machine. The same cuts and reloads passed when they were apart. Once, in an earlier build without this fix, a `sendfile` of 1 MiB that spanned such a stop sent parts of two writes. That was not repeated or traced.
