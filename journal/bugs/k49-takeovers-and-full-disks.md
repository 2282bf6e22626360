# K49. A reload fenced the holders of locks during a takeover, or beside full disks

Reviews found the first two cases while they attacked [the fix of K49](k49-reload-fences-lock-holders.md) and [the stay for a takeover](reload-during-takeover.md). The third was found while fixing those.

## How it showed

A process that held a lock got `EIO` after its node's reload, in three cases:

1. The node had no copy of any volume, and one of its calls was waiting for a primary that had failed.
2. The node was the primary, and the disks of both replicas were short of room.
3. No call was waiting, but the daemon stopped in the last second of a takeover.

## Cause

1. A node stays for a takeover only if it hears a peer's heartbeats, and a node without a copy exchanges none. So it left with the call unanswered, and then no session is handed on.
2. A stopping primary chose its successor among the replicas with sound disks. It found none and left without a handover. It then counted as failed, which ends its own session at once.
3. The node had learned of the new epoch, whose primary had yet to confirm its session. Only confirmed sessions were handed on.

## Fix

1. A node that holds no copy stays without hearing a peer (`Engine::stays_for_takeover`). The limits on that stay are unchanged.
2. If no replica has a sound disk and the volume already refuses new data, a replica that keeps up and only lacks room can be the successor (`Leading::only_lacks_room`). The handover itself is unchanged.
3. An unconfirmed session is handed on too. The next daemon takes every session as unconfirmed, so it is where it would be if the news had come a moment later. A confirmation also settles
   uncommitted changes, but no session is handed on while the node has any.

## Test

These are in the engine's `directed/fences.rs`, and each fails without its fix:

1. `a_node_without_a_copy_stays_for_the_takeover_that_its_call_awaits_and_keeps_its_locks`
2. `a_stopping_primary_hands_over_although_both_replicas_are_short_of_room`
3. `a_reload_at_any_moment_of_a_takeover_keeps_an_idle_holders_lock`

Three tests beside them check that the stay ends on a node that is cut off, that a replica with room is preferred, and that a session which has expired unconfirmed still fences.

On real nodes, a primary was frozen 0.4 s and 0.8 s after the reload of a node without a copy had begun, and a primary was reloaded beside two full disks. In one run of each, the holder was fenced before the fix, and not after it.

## Cost

A node without a copy that is cut off, or is the last to stop, can take 4 s longer to stop if a call is waiting. After the second case the volume is led from a full disk. It refuses new data as it did before,
and moves again once both other copies have room.

A primary whose replicas are all slow or behind still leaves without a handover, and fences its own holders. A handover to such a replica would often not end in time, and the wait for it would come on top of the takeover.
`known_bug_a_stopping_primary_whose_replicas_are_all_slow_keeps_its_locks` shows the missing handover, with flushes of 260 ms.

## Attack

An independent review held a lock on real nodes, while a rival on another node kept asking for it. The holder's node had no copy, and was reloaded between 0.1 and 3.2 s after the primary was frozen, with and without a waiting call.
The holder's node was also reloaded as the primary beside two full disks. Each was tried with trusted clocks and with guests.

The holder kept its lock in all 18 trials, and the rival never got it. Before the fix, 3 of 9 trials fenced the holder. A holder that was cut off during its reload was fenced, as it must be.
The volume that was led from a full disk served a read and a removal, and took new data within 0.3 s of a second disk having room. Nothing was found.

## Later repairs

Three more cases needed only one fault beside the reload.

| case | repair | test |
| --- | --- | --- |
| A call waited 3 s for a silent lease holder, and the daemon left after 2 s. | The daemon serves on until every call from before the order is answered. It also stays for a later call that a live primary keeps. | `a_stopping_node_stays_for_its_call…` |
| One volume was cut off, and so no session of any volume was handed on. | Each session is judged alone, unless an open change may rely on a lock in another volume. | `a_reload_keeps_the_locks_in_a_sound_volume…` |
| Every replica was slow. | A stopping primary accepts a slow successor, and stops writers for up to 1 s instead of 70 ms. | `a_stopping_primary_whose_replicas_are_all_slow…` |

The first repair also covers [a reload just after a cut](reload-beside-a-silent-holder.md#attack), if a call is waiting at the time of the order. The node then waits while it still serves its other volumes.
It can make a stop begin up to 4.6 s late.

A session that itself has a call unanswered at the end is still not handed on. The next daemon would have to cancel requests that it does not know, and learn which leases and locks their lost replies had granted.
