# What the benchmarks time

> - **Problem.** A benchmark can hide a stall, or measure its own queueing and its own late
>   wake-ups.
> - **Options.** Time each call from its start or from when it was due, and give each writer its own
>   arrivals or share one sequence.
> - **Decision.** The writers share one Poisson sequence of arrivals, and each delivery is timed
>   from when it was due. The time from the call is reported beside it: on tmpfs the two medians
>   were 12.0 and 11.8 µs.

The wait that matters may be 20 µs, and the stall that matters may be a second. A benchmark can hide
either.

**Stalls.** A process that sleeps, writes and sleeps again sends nothing during a stall, so one slow
sample stands for thousands. At a set rate, `bench mail` times each delivery from when it was due.

**Its own queue.** With a Poisson process for each of 40 writers at 1,667 a second, a delivery of
250 µs has the writer's next arrival land inside it 1% of the time: the p99 would be the benchmark
waiting for itself. So there is one Poisson process, and the writers take its arrivals in turn.

**Its own lateness.** Waking from a sleep takes 42 to 75 µs here. A writer wakes 200 µs early and
polls the clock. The time from the call is reported beside the time from arrival, so lateness shows.
On tmpfs, on a busy machine, the two were 12.0 and 11.8 µs at p50, and 63 and 43 µs at p99.

**The floor** is timed from the call alone, as the C program that it replaces was, so that no
lateness flatters a ratio to it. The two were run alternately, but only on a busy machine (load 14 to
28 on 32 cores), where runs differ by more than the programs do:

| | C | Rust |
| --- | --- | --- |
| tmpfs, 1,667/s, p50 in µs | 20.0, 19.5, 16.8 | 19.0, 17.8, 930 |
| tmpfs, flat out, thousands a second | 74, 87, 16 | 81, 125, 92 |
| disk, 1,667/s, p50 in µs | 480, 540, 833, 297, 479, 559, 516 | 462, 587, 7696, 278, 545, 694, 616 |
| disk, 1,667/s, p99 in ms | 1.1, 3.3, 8.1, 188, 2.1, 1.5, 1.5 | 33, 40, 24, 1.0, 2.7, 55, 3.5 |
| disk, flat out, thousands a second | 16, 22, 29, 20, 15, 16, 18 | 17, 28, 29, 26, 20, 20, 22 |

Flat out, the Rust floor is no slower. At a set rate on disk it was the slower in most pairs. Some of
that is expected, since its writers make up the arrivals that a stall held back and the C program's
skip them. It has to be repeated on a quiet machine before a ratio to that p99 is trusted.

**Checking.** A message's bytes follow from its run, writer and number, so nothing is kept in order
to check it, and no run can pass on an earlier run's data. Another process reads them back.
