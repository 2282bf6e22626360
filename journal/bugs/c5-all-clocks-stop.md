# C5 again. A late call outlasted its lock if a primary and its replica were paused together

Found while fixing [C5](c5-paused-clock.md).

## How it showed

A process had a lock in one volume, and sent a write to another. That volume's copies were virtual machines, and were all paused with their clocks stopped. Meanwhile the lock was taken away and
passed on. When the copies woke, the write was made, even if the next holder's calls had arrived too.

## Cause

The call's deadline was by its primary's clock. A primary learned of its own pause only from its replicas' clocks, and those had stopped as well.

## Fix

A lock is taken away only once some clock has run for the lock's term, and its next holder hears from that clock's node before it makes any call. So the time is now passed along that way (`engine/src/causal_clock.rs`).
Each node has a *causal clock*, which advances with its own and is never behind that of a message which it has received. Heartbeats carry it, and so does every message between a route and a primary.

A guarded call has a second deadline, which is the causal time at which the lock's last renewal was sent, plus its term. The lock's primary has counted that term from no earlier a time. So the next grant carries a time beyond the deadline,
and so does all that the next holder's node sends afterwards, including the return of a file lease. A primary that is a guest checks both deadlines. A call that is wrongly taken for late is only parked, and a resend extends its deadlines.

We considered holding the call's files while the lock's primary is asked. That takes two more round trips for each call, and an outage of the lock's volume would stop other processes' calls in this one.

### What remains

- **A primary that has heard from no clock that ran** still makes the change. It has then received exactly what it would have with no pause, so no protocol can make it refuse one and serve the other. The change comes before every call of the
  next holder that reaches the primary. But that holder may already have read the old bytes through a mapping, which takes no message.
- **The causal clock is only in memory.** A daemon [starts it from the date](c5-causal-clock-falls-short.md). It can still fall short if all who have the time restart during the pause, and their dates are seconds behind the latest that any node has had.
  The first deadline still holds then, so this matters only together with such a pause.
- The fix needs version 2.

## Test

In the engine's `directed/fences.rs`, `a_change_on_its_way_ends_with_its_lock…` is the former expected failure. In `a_change_on_its_way_is_not_made_once…`, the primary hears nothing but the late write, its paused replica, and one read by the next holder.
Both fail without the fix. `known_bug_a_change_on_its_way…` is the second without that read.

## Cost

At version 2, those messages are up to nine bytes longer, and a guarded call up to eighteen. Each of them, and each batch of a shard, updates one atomic word of the node. That was not measured. After the causal clock has leapt, a guarded call to a guest
waits for its lock's next renewal and a resend, which take up to about 400 ms.

## Attack

An independent review ran the case on six real nodes. The three copies were frozen with their clocks stopped, and a relay held the write until the lock's next holder had read the file.
Before the fix, the file then changed under that holder's lock in every run. With the fix it never did, and the writer got `EIO`.

The review also ran the audit twice, with guests whose uptimes differed and were reset by reboots, and with clients that write under a lock in another volume. The runs had reloads, a killed daemon, a pause, and losses of power on one server and on all.
One began with release 0.2 and was upgraded and finalized under load. No lock was broken, and no confirmed write was lost.

Neither run passed in full, on four cores that had other work too. In each, one call succeeded only after 5.0 to 5.2 s. The upgraded run also had one append fail as a takeover ended, with the cause `lease_expiring`.
Its other breaches came while programs of 0.2 were still running. None of these points to the causal clock, but the runs were not repeated without the fix. The cases under "What remains" were not tried.
