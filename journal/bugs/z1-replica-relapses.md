# Z1. A replica of a large volume keeps falling out of sync

Found by [the check of the promises](../checks/promise-check-10.md). It is still open, and no fix has been tried.

## What one run showed

The case keeps only the exit code of `status`. A copy of it kept the reasons too, with 200,000 files, on six cores that a build was using. Mail flowed at only 14 MB/s.

The replica was catching up in 61 of 153 samples, and `status` was first healthy in the 65th. Every other unhealthy sample named a very slow disk or a nearly full journal, although the disks were in memory.
Fifteen named the disk of the replica that had never been away.

## The likely cause

So the relapses may not come from the catch-up at all. The digest thread has a lowered priority, and on starved processors it may fall behind a journal of 16 MB, which the node takes for a slow disk.
That has not been traced. The next step is the same load without the absence. With 600,000 files, the case twice ran out of time on that machine.
