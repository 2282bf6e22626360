# Commits go ahead of walks and reads

> - **Problem.** Two thirds of a server's calls change nothing, and a commit queued behind them in each of its three turns.
> - **Decision.** Such calls wait in their shard until a pass over the thread's shards finds nothing else, or for at most 300 µs.
> - **Result.** On a quiet host, 5% off the median of a write and fsync on tmpfs, a sixth off its p90, and 8 to 24% off its p99.

Times are in µs, under `bench server` with journals on tmpfs, on a virtual machine with 32 processors that ran nothing else. Its host had other tenants.
The builds had `opt-level = 2` and no link-time optimization. Variants alternated every 200 ms within a run.

## Which calls wait

A call whose process still waits for it has no order with any other, so it may begin at any time before it returns. We defer only the library's calls that also change nothing:
`stat`, `access`, `readlink`, an `open` that neither creates nor truncates, reads, listings, and the staging of a long write.

- A first prototype also deferred creates, renames and removals. Then an exit, an unlock and a fence must each know of the queue. Those calls are a twentieth of the load, and most lead to a commit anyway.
- That prototype skipped even an overdue call in a turn that had an fsync, so steady fsyncs could starve an open. Now every turn begins all that are overdue.
- Leaving such a record in its log would need no queue, but it would hold back the logged writes of the process's other threads (R9).
- The mount's calls are not deferred. Nobody who cares for the p99 uses the bare mount.

## Figures

| p50 / p90 / p99 | not deferred | for up to 1 ms | for up to 300 µs |
| --- | --- | --- | --- |
| **two engine threads, on a quiet host** | 233 / 422 / 882 | | 221 / 359 / 807 |
| two or three, on a slower one | 276 / 502 / 1,220 | | 262 / 420 / 925 |
| four engine threads | 271 / 425 / 731 | 263 / 390 / 661 | |
| three, on a host with other work | 288 / 495 / 1,130 | 275 / 447 / 2,086 | 282 / 476 / 1,656 |
| three, on disk | 949 / 1,327 / 2,225 | 952 / 1,330 / 2,033 | |
| twice the load | 291 / 510 / 1,271 | 279 / 468 / 1,988 | |
| every node loaded, on a busy host | 440 / 2,013 / 10,694 | 429 / 1,477 / 9,123 | |
| the other actions' p50 / p99, with four threads | 220 / 1,717 | 229 / 1,822 | |
| 64 appenders flat out, thousands a second | 50.5, 51.2, 48.1 | 40.7, 46.2, 46.2 | 50.2, 51.5 |

**We expected a longer limit to be free. It cost a saturated node a tenth of its throughput**, since each commit then gets a turn and a send to itself. At 300 µs that loss is gone.

The two rows in which the p99 got worse had it in the callers: a process started late or ran again late, in 70% and 64% of the slowest writes. A slower read also makes its process late for its next write.

## The attack

Someone who had not written the change ran appenders beside nine threads of readers on two nodes, which checked every answer against the writes that had returned. That ran with a storm of signals, 500 kills a run, reloads,
one and two engine threads, polling always and never, and an untrusted clock. It found no wrong answer, hang or leak. It did not reach the balancer's third thread.
By reading, it found that a convoy yielded before each deferred call. Now only the flusher is yielded to there.
