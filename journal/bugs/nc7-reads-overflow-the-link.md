# NC7. Many large reads overflowed a link's queue

Found by the independent test of the core of release 0.4.

## How it showed

200 threads read 1 MiB at a time over a link of 500 Mbit/s. 281 of 1,162 reads failed.

## Cause

A route sent every read at once. The replies exceeded the link's queue of 32 MiB, which dropped 3,138 messages. The replies to renewals share that queue, so the primary seemed silent.

## Fix

A route has about 8 MiB of large reads on their way at most, and keeps the rest. A read stops counting once a later renewal has been answered, since it is then waiting at the primary. So reads from a hung disk do not keep others out.

## Cost

A node reads at most 8 MiB of one volume in a round trip. We did not measure the effect on a fast link.

The limit is for each volume, and a shard's volumes share a link, so readers in five of them can still overflow it. A read that queues for over 4.4 s still fails. Both are from reading (NC7r).

## Test

`a_crowd_of_large_reads_asks_for_a_few_megabytes_at_a_time` in the engine. In case NC7, none of 1,044 reads fails, and no message is dropped.
