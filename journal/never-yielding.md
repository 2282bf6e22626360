# Callers never yield

This now holds only on a busy machine: see [the tail on disk](disk-tail.md).

## The problem

With a loop of the lowest priority on each of eight cores, a delivery on tmpfs had a p99 of 12 ms in five runs of five. A caller that had used up its
budget for polling called `sched_yield`. Beside any runnable thread that costs about 4 ms, and a delivery waits three times. The completion threads
yielded too: with every core busy they were runnable but not running for 2.6 s of each second, while replies waited for them. And 40 callers at full speed
spent more on polling than all three daemons spent on their mail.

## The changes

1. **A caller polls for a bounded time, and then sleeps.** It polls only while the engine runs on another core.
2. **Completion threads never yield.** One polls for 100 µs, the others sleep, and they have a raised priority. They have a queue of their own, because the
   channel's receiver yields before it sleeps.
3. **In a crowd, callers sleep at once.** A crowd is more than 16 processes with a call under way. Waits for locks do not count, so the holder of a
   hot lock still polls.

## Figures

The machine had 32 cores and a load average of 40 to 110, so processor time and counts are solid, and rates are not. Forty processes delivered at full speed to
one volume on tmpfs, in three alternating rounds. Each row adds to the one above.

| | deliveries a second | p99, ms | callers' µs for each | involuntary switches for each |
| --- | --- | --- | --- | --- |
| before | 22,100; 18,500; 17,100 | 7.0; 9.1; 10.0 | 448; 369; 476 | 84; 46; 68 |
| callers sleep | 18,000; 21,300; 13,500 | 12.4; 8.0; 11.3 | 490; 423; 527 | 0.2; 0.4; 0.4 |
| completion threads | 14,100; 20,200; 14,700 | 8.0; 8.0; 8.0 | 500; 465; 488 | 0.3; 0.5; 0.6 |
| a crowd, counted from the calls that were taken | 14,600; 22,400; 14,400 | 10.9; 10.9; 9.1 | 225; 251; 222 | 0.4; 0.4; 0.3 |
| a crowd, also from those still in their logs | 23,400; 14,200; 18,100 | 5.4; 8.0; 5.4 | **65; 69; 97** | 0.1; 0.2; 0.1 |

The last row also has the engine threads' [short time slices](server-tail.md), so its p99 is not the crowd's doing alone. The first change by itself loses at full
speed, and the three belong together. The first count of a crowd was a wrong guess: at the end of a turn most callers have been answered or not yet heard.

At normal load, separate runs differed by 30 times in their p99, whatever the variant. So the two libraries were run at once against one node, with 20 processes and
833 deliveries a second each.

| p99 of the median second, ms | yielding | sleeping |
| --- | --- | --- |
| beside the machine's other work | 0.77; 0.77; 0.71 | 0.68; 0.71; 0.62 |
| on four cores that each also ran a loop at nice 19 | 3.2; 0.65; 0.65 | 2.4; 0.60; 1.05 |

That is a gain of a tenth in five pairs, and a loss in one. The 12 ms did not recur here with either library, since the engine kept a core and callers mostly
stayed within their budget. Whether the p99 stays under 1 ms with every core busy has yet to be measured on a machine that runs nothing else.

One case is open. When the engine backs off from polling because its core is contended, a caller finds it asleep, and now sleeps at once where it used to yield. Runs
that seem to have been in that state had a p50 of 0.5 to 1.9 ms and a p99 of 4 to 24 ms. The one such run of the old library had 0.65 and 8. The two were not compared side by side.
