# Profile-guided optimization, and huge pages

> - **Problem.** At normal load a write costs several times what it costs flat out, and no function stands out.
> - **Decision.** `make build` uses a committed profile, which `scripts/train` writes. Huge pages stay off.
> - **Result.** Dovecot delivers a fifth more, and so does a load that was not in the training.

## How we knew

In a profile of 1,667 writes a second, functions of a few instructions took 1 to 2 µs for each call: `Process::get` 1.9, `is_usable` 1.1. That is the time of misses in the processor's
caches and its TLB, which cost more in a guest. The machines have no hardware counters, so this is an inference. A caller wakes on a processor that has been halted, and runs through
hundreds of functions once. Making any one of them shorter gains little, but the compiler can put all the hot paths together, if it is told which they are.

One cost did stand out. Each write by root read `/proc/PID/status`, to see whether it may keep set-id bits. It now calls `capget`. That change was not timed alone.

## What it gained

Release builds of ae5a5603, on an idle machine with 32 processors, with journals on tmpfs, in three alternating runs of 2 to 4 s (36bca77a). The first two rows' load came from the build under test.

| | without a profile | with it | with it, and huge pages |
| --- | --- | --- | --- |
| a lone write + fsync, p50 / p99 in µs, from the call | 136 / 607; 117 / 384; 135 / 458 | 90 / 289; 114 / 371; 86 / 317 | 81 / 283; 98 / 340; 104 / 376 |
| the server's load, from when it was due | 207 / 1,342; 167 / 449; 192 / 495 | 140 / 457; 175 / 522; 170 / 500 | 123 / 563; 138 / 363; 158 / 452 |
| the primary's memory under that, MB | 551; 543; 541 | 543; 548; 542 | 713; 679; 680 |
| Dovecot's deliveries a second, 32 volumes, no routing | 2,430; 2,356; 2,488 | 3,014; 2,980; 2,720 | |
| appends a second | 15,957; 15,660; 19,397 | 24,290; 18,444; 25,184 | 22,265; 19,956; 19,900 |
| the Maildir mix | 12,177; 11,534; 9,524 | 11,836; 13,086; 12,443 | 14,934; 15,736; 13,951 |
| *not trained on:* Dovecot with mdbox | 1,368; 1,458; 1,414 | 1,733; 1,671; 1,809 | |
| *not trained on:* 300 processes append to one file | 69,277; 54,367; 50,191 | 101,170; 66,948; 62,943 | |

It costs 15% more code, and a binary file of 4 MB in the repository. Training within `make build` would need root, Dovecot and a second build, so the profile is committed.
Functions are matched by their mangled names, which depend on the compiler, the crates' versions and their dependencies. After any of those changes the build is as it was without a profile, until `scripts/train` is run again.

Huge pages lowered the medians, but not clearly the p99. With Linux's default settings a fault on one compacts memory if it must, and a mail server's memory is full of cached pages. We have not measured that
stall, and would not risk it on the engine thread for this gain. mimalloc turns them off for the whole process, so the journal's image has none either, and neither do the programs that `emberfs exec` starts.

## What went wrong

- The first profile had no engine in it, because daemons and workers are killed and counts are written at exit. They now count in a mapped file. That mode cannot hold value profiles, so indirect calls are not promoted.
- A polling thread runs its idle loop about forty times as often as all other code together, by our estimate. So most of the training runs on five cores, where nodes do not poll.

## A profile that stalls the compiler

We trained a new profile after the mirror and the commit lane, on a busy machine. With it, linking the `emberfs` program took about 14 minutes instead of 3, on one core, in LLVM's register coalescer.
We guessed that the argument parser had become one huge function, since every process start counts as hot. But a profile without the 389 functions that have `clap` in their names had not linked after six minutes either.
That profile is in f04a59fc. LLVM's log of its code generator's passes did not name the function, since the stall begins earlier, in jump threading. A debugger did:
it was `Worker::serve`, the engine threads' loop, which had grown to 73,437 basic blocks. With a profile, LLVM inlines a call of any size if the cycles saved outweigh it, and a polling loop's counts outweigh everything.

| the same profile, on a busy machine | linking `emberfs` | the largest function of the engine |
| --- | --- | --- |
| LLVM's defaults | about 14 minutes | not measured |
| no cost-benefit analysis | 3 min 40 s | 273 KB |
| that, and a third of the usual limit for hot calls | 3 min 31 s | 238 KB |

The second row is now in the `Makefile`. Marking the functions that the loop calls as never inlined would have to be kept up as the loop changes, so we did not try that.
