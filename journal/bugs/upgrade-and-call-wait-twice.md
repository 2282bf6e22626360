# After a daemon's crash, a library call waited out two outages in turn

Found by [the third check of the promises](../checks/promise-check-3.md), as its finding 5.

The first fix was partial and brought a worse bug, so it was [undone](#why-it-was-undone). There is [a second](#the-second-fix).

## How it showed

A primary's daemon was killed, and its successor was cut off about 0.1 s after the takeover. On the restarted node, a `pread` or `sendfile` through the library took 6.1 s and succeeded, and so promise 5 was broken.
The audit showed two such calls in five rounds of this plan:

    4 on 2 signal KILL daemon; 7.1 cut 3 1,2,4,5; 12 heal; 16 on servers home

## Cause

When its daemon dies, the library upgrades a lazy descriptor and leaves the call to the kernel. So one system call is several requests. The upgrade waited 3 s for the first takeover, and the call itself 3 s for the second.
The engine should have charged the call for [the stall](../deadlines.md#stalls) of its upgrade, and did not, for two reasons:

1. A read takes none of the kernel's locks, so it was charged only for the same thread's earlier reads.
2. The mount can hold the reply to the upgrade's `open` for a second, while it refreshes the file's size. A stall is forgotten after 750 ms.

We found the second when a build with only the first mended still had one `write` of 6.1 s in fifteen rounds. We inferred it from the code and the times in the logs, and did not trace that call.

## Fix

If an upgrade has waited through an outage, or has come just after one, the engine keeps that stall for the process and the file for 1.2 s longer. The process's calls on that file through the mount are charged for it, up to its next read, write or `fsync`.

## Test

`deadlines::known_bug_an_upgrade_and_the_call_that_needed_it_have_five_seconds_together`, in the engine's directed tests. Without the fix its first read takes 6.9 s, and without the 1.2 s a later one takes 8 s.

## Cost

Such a call now gets `EIO` after 4.6 s, where it used to succeed after 6. An upgrade can also be for an earlier call, such as `fork`. If it came just after an outage, the process's next call on that file then has less than its 5 s, but at least 250 ms.

## What remains

We ran the plan four times with the fix, on a busy machine. In the first two runs no call took over 4.88 s. In the other two, these five did, all on the restarted node:

| call | through | time, s |
| --- | --- | --- |
| `getdents64`, twice | the library | 6.1, 6.6 |
| `splice` | the library | 6.3 |
| `sendfile` | the mount | 6.4 |
| `rename` | the mount | 5.2 |

No `pread` or `write` did, but these few runs cannot show that such calls have become rarer overall. We did not trace the five. The likely cause is the second one above, in steps that are not a file's upgrade:
the engine does not hear how long the mount holds a reply, or how long a call waits at the gate. `known_bug_a_call_whose_step_the_mount_holds_back…` shows that gap in the engine.
A fix would have the mount report those waits as stalls. That would also shorten the deadlines of unrelated calls after every takeover, and so needs trials on a slow machine.

The same finding has calls of 8 s, beside a killed daemon that could not exit until its hung disk answered. We did not run those. Until it has exited, such a daemon is a frozen one (H7).

## Why it was undone

A review had a process wait out a single takeover, fork, and stay idle for 1.5 s, while flushes took 0.4 s. Its next change got `EIO` after 0.25 s, and so did later ones on that descriptor. Without the fix they succeeded in 0.8 s.
An error after one fault is worse than a call that succeeds after 6 s and two faults. A narrower fix would charge only the upgrades that follow a daemon's death, and has not been tried.

`a_change_after_one_takeover_and_a_fork_has_time_for_a_slow_flush`, in the same file of tests, guards against that error. It gets `EIO` if the undone fix is applied again.

## The second fix

A thread now [carries its own wait](../one-deadline.md) from step to step, for up to 1.1 s. An upgrade is charged only if its own thread has waited, so the test of the `fork` passes beside both former expected failures.
