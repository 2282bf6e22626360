# A reload during a takeover makes calls take over 5 s

Found by [the first check of the promises](../checks/promise-check-1.md).

## How it showed

In [the first check of the promises](../checks/promise-check-1.md), two calls took 5.1 and 5.4 s. Their node was reloaded a second after their volume's primary had been cut off.
A plan that does that nine times (`testing/audit/plans/y-reloads.plan`) gave 19 calls of 5.0 to 6.3 s, and one volume was down for two lease terms in a row.

## Cause

A daemon began to stop at once. Its waits for locks and for its calls, and the restart, came on top of the time that those calls had already waited for the takeover.
It could also leave without voting, or win the election and leave without handing over, since it listed the volumes that it led only once.

## Fix

A daemon that is told to stop serves on while one of its volumes has just lost its primary, or while its calls wait for a silent one, and for half a second more. That takes 4 s at most, and
a node that hears no peer does not wait. While it stops, it looks for volumes to hand over every 200 ms (`coordinator/stopping.rs`).

A primary that fails within the 0.6 s before a stop, or during it, is noticed only once the stop has begun. A review of the promises found that this could cost two lease terms. The stop waited 1 s for locks and
2 s for calls, which is just one term. So the node won the election, and left at once with a new lease. A stopping node now stays for any takeover that it has seen for 200 ms, and for half a second
after it, in which it hands over what it has won. It leaves at the latest 4 s after it has stopped accepting calls.

A node with no call under way can still leave before it notices the failure. The takeover then waits until a lease term after the next daemon's start, unless the old primary is back.

## Test

`a_replica_that_is_told_to_stop_during_a_takeover_finishes_it_first` fails without the fix. In one run of the plan after the fix, the longest call took 4.08 s.
`a_stopping_node_stays_for_a_takeover…`, in `stopping.rs`, fails without the second part. So did the review's case, which kills a primary and reloads a replica at once, and which now passes.

## Cost

A reload or a stop can take 4 s longer, and another 2 s if a primary fails during it. The node's own new calls wait meanwhile.

## Attack

A second review stopped three nodes at once, in turn, and both replicas during a takeover. The stops took 0.2 to 3.4 s, and the supervisor had to kill no daemon. Nothing was found.

A review froze a primary at six times from 0.4 s before to 1.05 s after a replica's reload. No call failed or took over 4.7 s, whereas four of those rounds had errors before the fix; the plans `y-reloads` and `n-kills` passed, and nine reloads of one to four nodes without a fault were no slower.
But if no takeover can follow, as when only the stopping node's link to the primary is cut, its reads took 8 s instead of 3.6 s, and a lock in a sound volume took 5.2 s, in all five runs.
The longer stop can also outlast the sessions that it hands on, and then fences the node's holders of locks in sound volumes: it did in four of seven runs, and in none of four before.

## Repairs

A review found two faults in the stay for a late takeover. If the takeover was stuck, the stop took 5 s, which is longer than the next daemon charges waiting calls for, so a read failed only after 8 s.
And sessions were handed on only until 3.8 s after the stop began, so nearly every stay fenced the node's lock holders, in sound volumes too.

The stay now ends 4.2 s after the stop began, which includes the wait for locks. Sessions are handed on until 4.55 s, since no call is refused before 4.6 s.
The tests are `the_wait_for_locks_counts_against_the_stay_for_a_takeover` and `sessions_are_kept_through_a_stay_for_a_takeover…`, in the daemon.

The cost is that a node no longer sees out a takeover that ends later than that. After a stay of the full length, a restart that takes over 0.35 s still fences the lock holders (K49), and one that takes over 0.65 s lets calls wait for a second deadline.

## Attack on the repair

A review reloaded a node and froze a primary up to 1.3 s later, 14 times under load. No call took over 4.4 s, no confirmed write was lost, no lock had two holders, and a reloaded replica kept its locks in all nine cases. A node that has no copy of any volume does not stay, since it hears no peer: in all five cases its `fsync` failed and its idle lock holders were fenced, as happened before the repair. That has [since been fixed](k49-takeovers-and-full-disks.md).

An independent review reloaded a replica at five moments after its primary had been paused, twice with etcd paused too. No call took over 3.7 s, and a lock in another volume was kept each time. None of these runs was seen to reach the limit of 4.2 s.
