# C5 again. The causal clock fell short after a restart or a leap

Found by reading, while adding [the causal clock](c5-all-clocks-stop.md).

## How it showed

A write was on its way to a volume whose copies were all paused, while its lock in another volume passed on. The write was then made, although its primary had heard from the lock's next holder. Directed tests show two ways:

1. All copies of the lock's volume rebooted during the pause.
2. The writer's causal clock leapt, its lock was renewed, and the lock's primary failed before its next heartbeat arrived.

## Cause

In both, the lock was passed on by a node whose causal clock was far behind the one by which the write's deadline had been set.

## Fix

1. A daemon starts its causal clock from the date. Machines whose dates agree then have about the same causal time, whatever their uptimes, and a restart does not set it back. The clock only ever takes the later of two times, so a wrong date takes no safety away.
2. If the clock has leapt by over a second, a primary on bare metal answers renewals only once a replica has answered a later heartbeat, as a guest always does (`engine/src/primary/confirmations.rs`). A shorter leap is covered by the whole term that a successor gives each session.

### What remains

The first fix relies on dates. If all who have the time restart during the pause, and their dates are seconds behind the latest that any node has had, the write is still made.

One fix is left to try. A primary could commit a ceiling for the causal time, renew no session beyond it, and have each successor leap to it. We did not build it. Every takeover would make all clocks leap,
and every other volume would then have to commit a record before it could renew a session.

## Test

In the engine's `directed/fences.rs`, `a_change_on_its_way_ends_with_its_lock_although_all_copies_of_the_lock_have_rebooted` and `…although_the_causal_clock_leaps_just_before_a_takeover` each fail without their fix.
`known_bug_a_change_on_its_way_outlasts_its_lock_if_all_its_copies_reboot_with_early_dates` shows what remains. A restart of the caller's daemon has no test of its own. The fixes were not run on real nodes.

## Cost

At version 2, a new primary's first renewals wait for one round trip to a replica, and so do those after a leap. A message's causal time now always takes nine bytes. Neither was measured.

## Attack

An independent review looked for needless errors on real nodes that did not trust their clocks. Four processes each held a lock in one volume and wrote to another, while a fifth node was restarted three times, each time with a date that was a further minute ahead.
None of 1,675 rounds of a write, an `fsync` and a creation failed, and the slowest took 0.5 s. The audit's `u-leases` passed, with 14 takeovers that ended within 0.2 s of the lease's end. Nothing was found. The two orders that the fix is for were not run on real nodes.
