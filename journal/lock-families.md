# A lock belongs to a family, and callers have one owner

## The problem

The fences of inherited locks had been mended case by case, and that had stopped converging. TL3's fix left XF1 to XF3, whose repair caused YL2 and YL3, and YL3's fix lost a synced record.
TL3f and XF2 are one program with opposite verdicts: a parent has a lock, and its child writes a file of its own. A node that is cut off cannot tell which is meant.

Nothing owned a process, either. Nineteen collections in ten files were keyed by one, its ancestors were stored three times and read in two ways, and the core read `/proc` through function pointers.

## The options

| rule | verdict |
| --- | --- |
| Kill the holder | Its children write on, as they do on ext4. |
| One epoch for the node | One lost lock would fail every mailbox connection. |
| The proc connector, cgroups or BPF | Not tried. The first drops events, the second fights systemd, and the third hooks the whole machine. |
| A mark in `RLIMIT_LOCKS` decides who is a member, and a doubtful lock counts as its whole user's until a search has ended | Tried first, and 600 lines smaller than release 0.5. Its mark failed silently without `CAP_SYS_RESOURCE`, and a lock in a socket failed its user's calls without end. By reading, it would also fence a service for ever, let root's lock stall everybody, and put no tag on the changes of a process that had been sent a lock. |
| Ancestors and times of birth decide, the mark only links orphans, and each caller is still inspected for what came over a socket | Built. No stranger gets an error, and what release 0.5 fenced is still fenced. |

The last costs code. We had meant the engine to end below its 22,884 lines, and this change adds about 1,100. The smaller design saved them by dropping the inspection of callers, and with it the safety of NL2.

## The design

Marks [no longer name ancestors](strays.md).
[semantics.md](../docs/semantics.md#a-locks-family) has the rule, and `engine/callers/` the code.

- **Births.** We first took the pidfd's inode number for the order of birth. On Linux 7.3 it comes from a batch for each processor: five children in a row got 99225, 99226, 99227, 124131 and 124132.
  Pids wrap. That leaves `/proc/PID/stat`, which has 10 ms ticks, and waits for a process that is in `execve`, which may be waiting for the mount. So an inspection reads it on another thread, and only for a caller that has a head among its ancestors.
- **Ancestors** are read once, on the engine's thread, one parent at a time until a known record is reached. A user can forge a mark, so cycles are cut.
- **The opener is no head** until it is seen to have the open file, or [closes it](bugs/tl3n-every-closer-is-a-head.md). A server that opens, forks and closes would otherwise be fenced for its child's lock. A close proves nothing either way, since a shell closes the original after `dup2`.
- **A family must end**, or one lost lock fences each new worker of a service. A search then gives every member an ordinary fence, and the family is forgotten. So memory is bounded, and release 0.5 still has those fences after a rollback.
- **Version 5** stores when each lock was taken, and the lost locks that nobody shares. At version 4 a crash makes the time of the open stand in, which fences too many.
- **Not a process group.** It would find orphans with no capability. But in a container every process has the entry point's group and is its child, so strangers could not be told from orphans.

## What we got wrong

An independent attack ran 162 families of many shapes on real nodes, and the simulator found two of the same faults.

- A head's exit took it out of a family whose lock was not known to be lost. That is the likeliest order: the holder dies of a timeout while its node is still cut off. A head now stays, and a lock file's family lasts until the primary has answered for it.
- The one search came only with the loss, when the holder was often dead. There is now one as soon as the session may have expired.
- A child that was born in the same tick as its parent's close was left out.
- Ancestors were not inspected again once a lost lock had been located, which left ZF2 open if the lock was sent later.
- A sharer that exited before the search had seen it was missed, unless it was the opener. Its exit's close now makes it a head.

Case PR6 then failed. The search ran a prober for each of 600 takers, and each prober's close made all reads wait for another inspection. Takers now need no prober, and a prober's close counts for nothing.

We had also let an error end a head's part. A script that it had started then went on writing, since each command is a new process. An error now frees only the head's later children.

## What it costs

| | before | after |
| --- | ---: | ---: |
| instructions for a delivery in `examples/deliveries.rs`, by callgrind on a development build | 252,100 | 252,900 |
| YL3's median write | 2.8 s | 2 ms |

The first version took 3% more, mostly to copy an empty list of ties and the call itself. Part of the rest is admission control, which has moved into the engine.
A process's first call costs the engine's thread a reading of its parent, which the registrar did before. A search reads all of `/proc`, once for each shard with such a lock.
The trial's took 0.2 to 0.3 s among 2,000 processes. We have not measured ours among 10,000, or what it does to a takeover.
