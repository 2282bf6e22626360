# C5 at version 2. A change outlasted its lock until `finalize`

Found when release 0.4 [replaced the causal clock](c5-revoke-before-granting.md), and listed among its known issues.

## How it showed

At version 2, all copies of a volume were paused with their clocks stopped, while a write was on its way to them. The writer's lock in another volume passed on. The copies woke, and made the write.

## Cause

Version 2 has no tags. Such a change carries only a deadline on its primary's clock.

## Fix

A primary that does not trust its clock makes no change that carries a deadline. At version 2 it answers `EIO`. Once the cluster is finalized it drops the call, which is resent with a tag.

We did not put the causal clock back. It never covered a primary that has heard from no running clock, which is the case in the test.

## Cost

On virtual machines at version 2, a process that holds a lock in one volume cannot change another. [BC1](bc1-guests-refuse-bystanders.md) showed that the cost was wider.
`doctor` warns of it at the reload. Upgrades from version 3, and nodes that trust their clocks, pay nothing.

## Reads (C5r)

A read still went by the deadline. It was wrong only if the reader's clock stopped too. Every lookup is such a read, so refusing them would fail each path that a lock holder walks through the root volume.
But a read changes nothing, so it can be checked afterwards. A guest now holds the reply until each of the caller's lock sessions has had a renewal answered that was sent after the reply came.
That costs each such read one more round trip, only on guests at version 2.
The independent test of the fix measured 250 ms instead (XC2): the next read needed a renewal of the lock's session before it had a deadline, and was resent only at its own route's next renewal. That renewal of the lock now wakes the route.
`at_version_2_a_held_read_does_not_wait…` shows it. `at_version_2_a_late_read_ends_with_its_lock…` is the former expected failure.
That test had been wrong: its reader's two shards were not one node, so the read had no guard at all. The corrected one fails without the fix.

## Test

`at_version_2_a_late_change_ends_with_its_lock…` in the engine's `revocation` is the former expected failure. `a_guest_refuses_only_guarded_changes…` covers the refusal and its end.
