# SE4, PR5. A quota refused a write that fitted

Found by the independent tests of quotas and of large numbers at 1156deb3.

## How it showed

A write that followed a removal got `EDQUOT`: at once if two changes had just been refused, and for 9 s if 3,000 removed files were open.

## Cause

A change waited a fixed second for removed files to go, and knew nothing of how far the search for them had come. That took 200 ms for each 64 open ones. After two seconds of waiting in vain, no change waited at all.

## Fix

A change is refused once a whole sweep of the removed files has begun after it arrived, unless the files that nobody has open would make room for it. While a change waits, the sweep goes on at once, in larger rounds, and a free file is kept for 40 ms in place of 200.
The budget of waits is gone. If a silent node holds a sweep up for a second, changes are refused without it. E18 now takes over a hundred queued changes, where it took a dozen.

The independent test of the first form of this fix found two regressions. Each refusal waited for any closed file, however small, so 200 of them took 10.6 s (BM1).
And a sweep did not count if it passed over a file with an uncommitted change, so busy scratch files brought the false `EDQUOT` back (BM2). An urgent sweep now asks about those too.

## Cost

At a quota, a refusal takes a round trip to each node that uses the volume, if a removed file is open.

## Test

The cases SE4a, SE4b, PR5, BM1, BM2a and BM2b, and `thirty_writes_that_each_get_room_in_the_quota_end_in_time`.
