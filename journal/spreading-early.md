# Spreading shards early, and short time slices

**The problem.** The balancer aimed at throughput: a thread shed a shard at 85% of its capacity. Under a server's load the threads
therefore settled between 60 and 85%, where calls queue ([the trace](server-tail.md)).

All figures are for write and fsync under `bench server`, in µs, with journals on tmpfs. The machine had 32 cores and a load average of 50 to 130, and the
runs had a raised priority. Separate runs can differ by a factor of three, so the small changes were switched every 125 ms within one run.

## Spreading

While no thread has had to give up polling, a thread now keeps an average load of at most 40%, with up to four threads. They merge again below 33%.
A load that is nearly all in one shard stays where it is, since its calls would queue on any thread. Neither the dispatcher nor the first shard counts.

| p50 / p99 from the call, alternating | before | after |
| --- | --- | --- |
| half of the load | 460 / 9,306; 227 / 1,302; 240 / 1,157 | 192 / 833; 321 / 2,302; 177 / 775 |
| the whole load | 338 / 3,625; 275 / 2,239; 406 / 6,263 | 255 / 1,551; 297 / 4,149; 319 / 3,727 |
| polling threads, in cores | 2.0 at half, and 3.1 | 3.9, and 3.7 |

It won four pairs of six, and in the two that it lost the machine's load rose. **The price is cores**, but only above 40% of one thread. Lowering the
old thresholds was not an option: they judge 30 ms, and one large message would have started a thread.

## Short time slices

When cores are short, a node stops polling, and its threads sleep between calls. A thread that wakes then waits for the end of the running
task's slice, which is 3 ms on this machine. Since Linux 6.12 a thread can ask for a shorter slice, and may then preempt on waking. It gets no
more of the processor than before. The engine threads, their send workers and the flusher now ask for 300 µs.

| at 40% of the load | default | 300 µs |
| --- | --- | --- |
| p90 | 374; 648; 407 | 368; 502; 375 |
| p99 | 1,157; 3,658; 1,747 | 904; 2,183; 1,251 |

**A short slice does nothing for a node that is starved.** Without the raised priority, at a load average of 100, the first thread ran for 0.4 of the time and waited for
half of it. Offered 1,860 writes a second, this build carried 665 and 675, and an optimized build of 0.3 carried 706 and 831. Switching the slice within such a run changed nothing.

The hot file did not move beyond the noise, with these changes and covering together: 61,400 and 62,900 appends a second became 64,100 and 55,100, and
2,260 and 2,390 locked writes became 2,160 and 2,300.

## Yielding to the flusher

"Yield to the flusher after busy passes too" tried to shorten its wait to start. Other work on the disk swamped the comparison: medians of 947, 888 and 920 became
1,076, 881 and 888, with p99s of 12 to 31 ms either way. **No gain was shown, so it was removed.**
