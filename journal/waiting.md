# Who gets the processor while a caller waits

> - **Problem.** Beside a burst, mail's p99 was 2 to 2.7 ms. The digest thread caused the delay, but
>   priorities could not help, because polling callers were yielding their processors to it.
> - **Options.** Digest in smaller steps, stop callers from yielding, move the engine's thread to
>   another processor, or wake callers from other threads.
> - **Decision.** The first three were kept at the time, and the p99 beside a burst fell to 0.7 ms.

**Problem.** On the AMD machine, mail's p99 beside a burst was 2 to 2.7 ms whatever the rate, and no
change to the core had moved it ([bursts.md](bursts.md)). All figures here are from that machine,
idle, with journals on tmpfs: service time at 1,667/s through the library, in µs.

## Finding it

`perf sched` showed about fifty waits a second of over 0.5 ms, nearly all behind a digest thread, while
ten or more processors were idle. This kernel packs threads onto few processors.

So we changed digestion's scheduling: `SCHED_BATCH`, a short slice, `nice`, `SCHED_IDLE`. In six rounds
of each, 34 of the 36 p99s were between 2.0 and 2.8 ms. **We had the right thread and the wrong verb.**

Then we stamped each step of each call, in the caller and in all three cores, into shared files. Most
of the slowest calls looked like this one:

    published at 12 µs, answered at 106; fsync published at 110; sched_yield returned at 2,338

The cores had made hundreds of turns meanwhile. A polling caller *gave* its processor away, and a digest
of 4 MB takes 2.2 ms. No priority protects a thread that yields.

## Options

All are in fdd7605, chosen by letters in `V`.

- **m**: digestion writes 128 KB at a time, and yields in between. On a busy machine each yield costs
  it a time slice, so it stops once they have doubled the job.
- **t**: a caller does not yield, for up to a tenth of its time. One that is flat out soon has none of
  that left, so a crowd still makes room for the node.
- **g**: a core thread that has had to wait for its processor moves to another, before it gives up polling.
- **c**: wake-ups that come in quick succession go to a courier.

| p99 | beside a burst | write + fsync | whole append |
| --- | --- | --- | --- |
| none | 2,914; 2,433; 2,877 | 345; 416; 370 | 908; 963; 732 |
| t | 634; 611; 717 | 362; 325; 281 | 831; 851; 966 |
| m | 872; 933; 900 | 342; 326; 342 | 598; 643; 799 |
| t, m | 707; 746; 886 | 264; 347; 335 | **4,135; 3,101; 4,502** |
| *a later run, six rounds: the median, and the worst* | | | |
| m, c | 948; 1,567 | 387; 658 | 733; 1,072 |
| t, m, c | 712; 1,192 | 314; 440 | 721; **4,547** |
| t, m, c, g | 734; 2,091 | 355; 548 | 689; 996 |

The last round of the later run was slow for everything, the floor too.

With t, a whole run was sometimes five times slower. We first blamed the doorbell, which wakes the node on
the caller's own processor, and had callers yield whenever the node sleeps or shares theirs. That is
in the later run, and did not end it. A third run, of write and append only, brought the counts of such
runs to 3 of 12 without g, 0 of 24 with it, and 0 of 18 without t. Our reading is that a core which has
given up polling keeps waking behind another node's. **We did not trace that.**

**We kept t, m and g.** m alone is simpler and nearly as good, but leaves the burst no slack under 1 ms.
c gained nothing at p99, and on the Intel machine it added 60 to 140 µs to the median of an append
through the mount, so it was removed.

## What is left

A write and fsync on a file that stays open, at the median, with the stamps' own cost:

| the caller's checks, and its copy | the primary | until a replica wakes | the replica | back to the caller |
| --- | --- | --- | --- | --- |
| 17 | 13 | 20 | 13 | 10 |

The floor takes 25 for all of it. On the Intel machine, while it was busy, one process takes 25 µs back to back and 43 at
1,667/s, where the floor takes 12 and 14. So much of our excess is code that has gone cold in 600 µs:
five system calls in the caller, TLS, and a file system. We found no single cost worth removing.

We went through it once more, with stamps, on the Intel machine (one or two runs each, some of them busy):

| tried | at the median of about 60 µs | |
| --- | --- | --- |
| ship an append before answering it, which first tells the kernel its size | the replica has it 2 to 5 µs sooner | kept |
| read the journal's next pages into the processor's cache in each lull | 0.7 µs on the replica, none on the primary | dropped |
| optimize the whole program as one unit | 13% worse once, 16 and 29% better twice | dropped: a build took 3.5 minutes in place of 0.8, and each test would pay it |

On the AMD machine a typical call took 86 µs in one run, and the floor 24:

| the caller's checks, and its copy | the primary plans | it sends to both replicas | the first replica's answer is back | the primary answers, and the caller sees it |
| --- | --- | --- | --- | --- |
| 12 | 15 | 27 | 12 later | 20 |

The slowest hundredth are mostly calls that found the core busy with another process's open, close or write.
