# VC4. A busy primary with distant replicas could not leave its full disk

Found by the independent test of the core at 270774ff.

## How it showed

A round trip took 80 ms, and mail flowed. The primary's disk was filled. The volume stayed there for 8.7 s, and up to 432 deliveries got `ENOSPC`.

## Cause

A handover stops writers for at most 70 ms at a time, in which the successor must acknowledge the last record. With a longer commit, only a gap in the load let it through.

## Fix

A primary that leaves a full disk waits for up to a second, as a stopping one does.

## Cost

Its writers can pause for that long. Other handovers keep the short limit, so `volume move` under such a load still waits for a gap.

## Test

`a_busy_primary_leaves_its_full_disk_although_a_round_trip_is_long` in replication. The real case depends on timing, and is VC4.
