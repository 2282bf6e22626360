# C11. A handover that loses etcd before its claim leaves the volume down

Found by the review of 3d6dfa5, and again by [the simulator](../mending-the-checkers.md#what-the-stricter-checks-found), in seed 510101158.

**Open.** No data is lost.

## How it showed

The map failed a moment after a handover had begun. The volume then had no primary until the map was back.

## Cause

The primary reads the map, and releases its lease. Only then does its successor claim an epoch. If the map fails in between, nobody can be elected, and a release cannot be taken back.

## Attempts

We had the primary claim the next epoch for its successor, and release its lease only on seeing that claim. It accepted no change for up to a second meanwhile, and then served again.
A claim that is stored after that second still deposes it, and we tried two ways to handle that.

1. The primary released its lease then too. The replication tests' oracle found that the leases of two primaries overlapped.
2. The primary stepped down in the ordinary way, so its successor had to wait for the lease. The expected failure passed, and so did the other replication scenarios, the engine's directed tests, and 300 seeds of the simulator with `--harsh` and without this bug's excuse.

The second form makes a slow map worse, however. This is the longest stall of writes in a handover:

| fault | as it is | claim first |
| --- | --- | --- |
| The map fails at the last step, for 20 s. | 20 s | 1.0 s |
| The map takes 0.9 s. | 0.9 s | 0.9 s |
| The map takes 1.4 s. | 1.4 s | 3.4 s |
| The map takes 1.9 s. | 1.9 s | 3.9 s |
| The primary alone is cut off from the map at the last step. | 8 ms | 1.0 s |

Calls fail after 3.8 s. So this trades a fault that must begin within a few milliseconds for [K7](k7-claim-after-renewal.md) in every handover beside a slow etcd, and we did not keep it.
A longer pause would move that threshold, and lengthen the first and last stalls by as much. The model does not cover this order of claim and release either.

## Test

`known_bug_a_handover_that_loses_the_map_at_its_last_step_does_not_stop_the_volume`, in the replication tests. It takes the map down once the primary has gone, so a fix that claims first also needs a test that does so earlier.
