# Y23. Five seeds of the simulator gave an unexplained `EIO`

Found by [the tenth check of the promises](../checks/promise-check-10.md#the-simulator). One cause is fixed.

## How it showed

In each run a call failed after the simulator had judged that the cluster had recovered. None fails at a3776512, because a seed's run changes with the code. So we traced them at 1156deb3.

## Causes

| seed | what the trace shows |
| --- | --- |
| 530052125 | A lock's primary asked another volume to revoke a tag, while that volume was moving to a new node. It read the map only every 10 s, so it asked the wrong nodes for that long, and every wait for the lock failed. **Fixed.** |
| 520014785 | A cut had held back a node's renewals, and their replies came in a burst. Each old reply showed only that the primary had been alive seconds before. A call in the middle of the burst failed at once. |
| 520023574 | A new primary waited out its predecessor's lease for a node that had just been destroyed. A node that had been cut off from it until then went on failing calls at once, for 3 s. We did not find why the simulator counted that volume as served. |
| 530026125 | Lookups were charged for another thread's wait of 4 s, which had ended 0.6 s before. The primary's lease had just run down by 0.3 s, which counts as silence, so they failed at once. This is inferred from the times, and resembles Y8. |
| 520096715 | One copy's slow disk was emptied, a second copy was full, and the third was paused and replaced. So no member had one block. The former member came back, but had not supplied it when the run ended 5 s later. We saw no erasure of its copy. |

## Fix

A revocation that gets no answer now reads the map again after a quarter of its wait, and at least every 10 s.

## Cost

About 20 more readings of the map for each such tag, in the first minute of an outage.

## Test

`a_revocation_soon_finds_a_volume_that_has_moved_since_the_first_reading_of_the_map` in the engine. With the same rule, 1156deb3 passes seed 530052125.
`no_call_fails_after_recovery_in_the_seeds_where_one_did` keeps the five seeds, but they passed before this fix too.
`known_bug_a_call_waits_while_the_replies_that_a_cut_held_back_are_arriving` shows the cause of 520014785. Seed 520096715 has begun to fail again, and we traced it. The former member returned at 52.5 s, and the read failed at 53.8 s. A former member first asks to be erased after 2 s, is then consulted and imports,
and is asked for a patch only in the primary's next round of repairs, which come every 4 s. Reads fail at once meanwhile. Shorter waits would only narrow that, since the import takes any time.
`known_bug_a_former_member_supplies…` in replication shows it without luck. The seed stays in `at_most_a_read_fails…`, which allows that one failure and no other. The other two have no such test.
