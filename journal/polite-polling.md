# Polite polling

> - **Problem.** With every node loaded, the second of a mailing list's burst had a p99 of 20 to 30 ms on tmpfs, where other seconds had 0.8. That is a third more work, and thirty times the tail.
> - **Decision.** While the machine has idle processors, an engine thread that polls has the normal priority, and yields whenever it is idle.
> - **Result.** That second's p99 is 5 ms, and the run's fell from 11.5 to 3.4. It also gains on disk and at a distance. With one node loaded nothing changes.

All runs had three nodes on a virtual machine with 32 processors, at `opt-level = 2` without assertions. That build is slower than a release, so it meets this limit sooner. Times are in ms.

## How we knew

Each caller read its own time on a run queue around every operation. In the burst, all callers together went from waiting for 3.6 processors' worth of time to 27 to 53, within 200 ms.
Their median hardly moved at first, so a few of them were stuck. The engine threads hardly waited at all.

Twelve engine threads poll at nice -10, and this kernel [packs threads that wake](disk-tail.md#where-a-commits-time-goes) onto busy processors. Our reading is that a caller which lands behind one gets a tenth
of that processor, so each time slice that it uses or yields costs it about 27 ms. We did not trace the scheduler to confirm that.

## The options

Each run lasted 9 s on tmpfs, and had two bursts. The host stole 0.2 to 1.5 cores. Four more runs, from which it stole over 3, are left out.

| | the p99 of each burst's second | the mean time on a run queue, in the slowest writes themselves |
| --- | --- | --- |
| as it was | 39, 21; 29, 22 | 2.7; 2.9 |
| engine threads yield when idle | 9.5, 13 | 1.3 |
| they have the normal priority | 11, 11 | 1.0 |
| both, always | 8.2, 8.7; 9.2, 6.3 | 0.5; 0.4 |
| **both, while they poll and some processors are idle** | **5.1, 5.0** | 0.6 |
| callers never poll for a commit | 48, 47 | 2.1 |
| callers never poll at all | 12, 12; 27, 20 | 1.2; 1.8 |

The raised priority is [for a machine whose processors all have other work](disk-tail.md#with-every-core-busy), and for a thread that wakes. Both keep it. *Some are idle* means a thirty-second of the time in the last 200 ms.

Later pairs of runs, with every node loaded, gave these p99s for the median node. The host stole at most 0.3 cores. In a second pair on disk it stole 3 to 4, and both runs had over 80.

| | as it was | polite |
| --- | --- | --- |
| disk: the run; its worst second | 33; 80 | 6.7; 22 |
| 1 ms apart | 48, 12; 103, 75 | 5.6, 4.5; 9.6, 7.1 |

The relay that makes that distance is a polling thread at the normal priority. So it may have been among those that waited, and part of that gain may be the benchmark's.
**On a quiet host, the release build from before this change did not reach this limit**, so there its p99 [gains nothing clear](scorecards.md#cheaper-calls-and-polite-polling-f7d115b8).

## What it costs

The first three rows switched at random every 50 ms within one run. Cells are p50 / p99.

| | as it was | polite |
| --- | --- | --- |
| one node loaded, tmpfs | 0.27 / 0.82 | 0.27 / 0.75 |
| that, beside 18 loops at nice 19 | 0.30 / 1.68 | 0.30 / 1.89 |
| one node loaded, disk | 0.84 / 2.01 | 0.85 / 2.16 |
| every node loaded, disk; the host stole 0.3 cores from the first, and 1.3 from the second | 1.65 / 12.2 | 2.22 / 16.6 |

In the last row the time on a run queue fell from 1.6 to 0.1, and the rest was slower. The later pairs above had quieter hosts.
A send worker keeps the priority of the thread that starts it, which is now usually the normal one.

## Wrong guesses

- **The journal's pressure.** A burst does take the journal to 50 to 66%, where large writers are paced and polling stops for 2 s. But with a journal four times the size, which stayed under 37%, that second was as bad: 10 to 26 on tmpfs, and 22 to 48 on disk. So it was if polling never stopped.
- **The callers' way of polling**, which changes once under a quarter of the processors are idle. Always yielding seemed to halve the tail, but the variants had run in a fixed order. Shuffled, it gained nothing, and beside loops on every core it was twelve times worse.
- **Pollers that slow their sibling hyperthreads.** Pausing for 3 µs in each idle pass, and for 5 µs between a caller's yields, changed the engine's time by under 2%.

## The release build on disk, with it and without

Three pairs of runs had suggested a loss on disk. So we built one commit twice, with the profile, and turned politeness off in one. These are p99s with every node loaded, in alternating runs.

| | without | polite |
| --- | --- | --- |
| six runs of 8 s each on an overbooked host | 4.2, 7.4, 1,698, 4.4, 3.8, 43 | 332, 1,215, 1,045, 4.2, 181, 86 |
| the seconds for which our processors waited for the host's | 3, 13, 212, 18, 0.2, 75 | 86, 170, 174, 8, 114, 108 |
| ten runs of 6 s each, in the other order | 37, 6.7, 4.7, 3.0, 4.3, 4.0, 3.7, 4.8, 3.5, 4.0 | 3.2, 19, 4.6, 5.8, 4.9, 3.4, 5.2, 2.9, 3.4, 4.0 |
| the same seconds | 19, 10, 3.6, 0.5, 0.5, 0.2, 0.1, 0.2, 0.2, 0.8 | 0.9, 20, 4.0, 4.3, 1.4, 0.3, 1.9, 0.1, 0.2, 0.6 |

The p99 follows the host's wait, and at equal waits the builds are alike. The polite build had the longer wait in 10 of 16 pairs, which chance can explain, but we have not excluded that it causes some.
So the release build shows neither a gain nor a loss on disk. We keep the rule for the saturated case above.
