# NC7. Many large reads overflowed a link's queue

Found by the independent test of the core of release 0.4.

## How it showed

200 threads read 1 MiB at a time over a link of 500 Mbit/s. 281 of 1,162 reads failed.

## Cause

A route sent every read at once. The replies exceeded the link's queue of 32 MiB, which dropped 3,138 messages. The replies to renewals share that queue, so the primary seemed silent.

## A fix that we undid

We let a route have only 8 MiB of large reads on their way. None of 1,044 reads then failed, and no message was dropped.

But a route knows only the length that is asked for. The independent test of that fix had 600 threads read 2 kB each into buffers of 1 MiB, at a round trip of 80 ms.
They went eight at a time, and a quarter of them failed (UF2). Small messages are the common case, so that was worse.

## Fix

Large calls take turns within [a budget for the link](../link-budgets.md), and do not time out meanwhile. A read weighs only what its file is known to have.

## Test

Case NC7, and `a_crowd_of_large_reads_fits_its_link` in the engine. For UF2, its case and `reads_of_a_small_file_into_large_buffers_do_not_take_turns`.
