# A handover dropped the replies to committed writes

Found by the simulator, in seed 55 of its crawling disks, once the fix of [SH4](sh4-kernel-keeps-an-old-size.md) had changed the schedules.

## How it showed

An append was committed after 2 s, and got `EIO` 2.5 s later. Younger calls in the same commit succeeded.

## Cause

Another kernel had the file open, so the reply waited for an invalidation, which is sent only at the commit. That same commit completed a handover. The reply was dropped,
and the successor's slow disk used up the rest of the call's time.

## Fix

The engine tells replication while it holds such replies. A handover that is otherwise complete waits for them, until its 70 ms of draining are over.

## Test

`primaries_whose_disks_crawl_starve_no_node_when_they_cannot_hand_over`, which has that seed.

## Cost

Such a handover stops writers for up to 70 ms.
