# Callers poll only near a commit's expected end

> - **Problem.** A caller [polled through the whole flush](disk-tail.md). Under a server's load that cost two cores on disk, and three with nodes 1 ms apart.
> - **Decision.** A process keeps the median duration of each kind of call. If that is over 350 µs, it sleeps until 120 µs before that time, polls for 320 µs, and sleeps again.
> - **Result.** Polling for commits costs 0.3 cores in both cases. The median rises by up to 40 µs on disk, and not at all at 1 ms.

The method is that of [commits-go-first.md](commits-go-first.md). The cores are all that the 64 callers use, of which 1.8 go on making and checking mail, on the library, and on polling for short calls.

| p50 / p99 in µs; the callers' cores | on disk | on tmpfs, 1 ms apart |
| --- | --- | --- |
| poll throughout | 952 / 2,033; 3.74 | 1,305 / 2,581; 4.76 |
| **poll from 120 µs before the median until 200 after** | 991 / 2,593; 2.09 | 1,310 / 2,614; 2.26 |
| from 200 before until 100 after | 949 / 2,192; 2.16 | |
| sleep at once | 1,008 / 2,127; 1.82 | 1,349 / 3,082; 1.92 |

The p99s on disk are noise: a call that slow is asleep in every variant. Sleeping at once is simpler, but adds a wake-up to every commit, which the engine thread pays for too.

The estimate is the process's own, so it needs no new field in shared memory. A process's first call of each kind is polled for as before.
The node could publish an estimate for each volume, which would also serve a process that lives for one delivery, or that uses both near and far volumes. We did not build that.
