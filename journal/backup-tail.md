# Mail's tail beside a backup

> - **Problem.** Beside full backups, the p99 of a write and fsync was reported at 2.2 times its usual.
> - **Decision.** On 16 processors or more, callers never yield on the last quarter, which is where bulk work runs. `backup run` keeps to that quarter too.
> - **Result.** Beside backups the p99 is 1.0 to 1.2 times its usual, and the p99.9 fell from 5.8 ms or more to 1.1 to 2.0. That is in a trial build, on a small store.

The method is that of [the stamps](where-the-time-goes.md#the-slowest-fsyncs-stage-by-stage). One node of three had 80% of a server's load, all on tmpfs, on 32 otherwise idle processors.
Variants took turns at random within each run of 20 s. A turn with a backup lasted for one `backup run --full` of a volume with 60,000 tiny files, or about 0.6 s.

## How we knew

Beside backups, a quarter of the slowest 2% had their answer already, and had not looked at it. They had lost 0.6 ms on average over that 2%, to a thread that was neither a caller nor an engine thread.
A caller [yields as it polls](rebuilds.md#a-yield-is-not-a-sleep), and then waits for the next tick, which is 4 ms here. The rule against yielding on the bulk processors had three gaps.

1. It began at the coordinator's next tick, up to 200 ms after the backup. That is much of a small backup, and covers the derivation of its key.
2. The command derives the key too, on any processor.
3. A replica takes the backup. With three nodes on one machine, the callers' own node never heard of it. A real server does not have this gap, so **it gains less than the table shows.**

## Figures

Cells are p99 / p99.9 in µs, for three runs on a quiet host. In the first, the engine threads too were held up beside backups, which we did not trace.

| | first | second | third |
| --- | --- | --- | --- |
| no backup, as it was | 730 / 1,194 | 613 / 1,243 | 704 / 1,479 |
| no backup, and no yields on the last quarter | 702 / 1,240 | 639 / 1,316 | 739 / 1,435 |
| backups, as it was | 7,569 / 34,312 | 769 / 5,790 | 837 / 5,952 |
| **backups, with both changes** | **853 / 2,028** | **642 / 1,114** | **803 / 1,893** |

So the clear gain is at the 99.9th percentile. With every node loaded and no backup, p99s of 899, 791 and 874 became 990, 784 and 920. That may be a cost of a few percent, and is within the scatter of such variants.
A smaller machine keeps the old rule, because its bulk share is three processors of as few as six, and we have not measured that.

## The options

These are p99.9s from three earlier runs, at the whole load. The host was busy in the second and third, and each variant had only four backups.

| beside backups | |
| --- | --- |
| as it was | 6,627; 6,016; 4,135 |
| only no yields on the last quarter | 3,981; 7,420; 3,225 |
| that, and the command is confined, at nice 19 | 8,606; 3,042; 1,634 |
| only: key derivation, hashing and compression yield back | 2,968; 3,569; 5,100 |
| all three | 1,794; 4,790; 2,693 |

Yielding back needs a PBKDF2 loop of our own, and covers neither TLS nor the kernel, so we dropped it.
A shorter time slice for the backup does nothing: a small C program that yielded to a loop at nice 19 waited 2.9 ms with slices of 0.1 and of 30 ms. With `SCHED_IDLE` its median was 0.1 ms, and its p90 still 1.8.

## On 15 million files

    scripts/large-server /dev/shm/large 1.5e7 fill mail

That was what six minutes of filling gave. Fifty million take about 18, and were not run. One node had a server's whole load, on a quiet host. Cells are p99s in ms: before full backups, beside them, and after them.

| | first | second | third |
| --- | --- | --- | --- |
| the release build of 54397479, without this change | 0.43, 0.54, 0.55 | 0.39, 0.57, 0.46 | 0.40, 0.61, 0.42 |
| the trial build, with it | 1.01, 0.83, 0.60 | 0.78, 0.68, 0.89 | 0.93, 0.83, 0.83 |

Without the change, a backup raises the release's p99 by 1.3 to 1.5 times. The trial build shows no rise, but its usual tail is twice as long and could hide one.
**No release build with the change has run this, so the target of 1.3 is not shown to be met.**

## A wrong guess

We expected to find the 2.2 times again. In five of the six runs on a small store a backup raised the p99 by about a quarter at most. The old figure came from consecutive runs just after a store had been filled, so it probably included [compactions](background-threads.md).
