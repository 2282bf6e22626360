# Auditing the promises on separate machines

Done twice, each time by someone who wrote none of the system. The promises are listed in
[promises.md](../docs/promises.md).

The last audit ran on **38a55b8**, for 30 minutes on each of two clusters at once:
16.5 million calls. Nothing confirmed was lost, and no `read` gave a stale or wrong byte. **But two of its
eight runs did not pass, and neither cause is fixed**: two calls took over 5 s, and one read was short.

**One more fix followed it, 56c0952, and that has not run on separate machines.** It was checked again
[on one machine](#after-56c0952-on-one-machine).

## How

Each cluster had five virtual machines of four cores, with TLS between them. Both used three members of
etcd on three more, with client certificates. `emberfs check record` ran on every server, half of its
processes through the mount and half through the library. The faults came from outside. A loss of power
killed every program and dropped all that the kernel had not synced. Afterwards every machine read
everything back, `emberfs check verify` judged the tapes, and `emberfs fsck` compared the copies.

| load | options of `check record` |
| --- | --- |
| mail | Five volumes, `--clients 8`. Beside it a second recorder, `--clients 2 --write-size 60000`. Journals and caches of 32 MiB, under 2 to 3 GB of data. |
| large | The same with `--write-size 150000`, journals of 256 MiB and caches of 512. |
| lock | One volume, `--clients 64 --contenders 60 --shared 1`: 300 processes behind one lock. |
| crowd | One volume, `--clients 60 --shared 1`: 300 processes that share one log and one lock. |
| stale | Three volumes, `--clients 4`, beside the million blocks below. |

The recorder reads with `pread`, which the kernel's memory cannot spoil. So in every run fifteen more
processes took *turns* under a lock, with their files kept open. Each appended to a second file, and
compared `sendfile` and the offset after its append with what `pread` gave. A third of them used the
library, and locked and wrote through descriptors that were opened for that turn.

Each machine compared its clock with one reference twenty times a second, and the tapes were corrected
before they were judged, which left an allowance of 1.4 to 1.8 ms. The rules are content with a volume
that fails every call at once, so the tapes were also searched for spells without an fsync.

## The runs on 38a55b8

| load | seconds | calls | fsyncs | longest wait | calls over 5 s | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| mail | 230 | 1,508,789 | 135,057 | 4.61 s | 0 | held |
| lock | 230 | 1,254,749 | 36,905 | 6.59 s | 9 | held; down for half of it (8) |
| mail | 570 | 2,773,145 | 248,950 | 6.86 s | 2 | **broken** (3) |
| crowd | 570 | 2,381,703 | 182,465 | 4.63 s | 0 | held |
| large | 560 | 2,573,573 | 233,499 | 6.63 s | 7 | **broken** (4) |
| lock | 560 | 2,159,225 | 165,078 | 6.75 s | 11 | held |
| stale | 445 | 1,582,751 | 146,303 | 4.61 s | 0 | held |
| mail | 445 | 2,251,671 | 207,585 | 4.62 s | 0 | held |

Each pair of rows ran side by side. The calls over 5 s, but for those of item 3, met two faults in turn,
which the rules allow. `fsck` found the three copies of every volume identical, and no daemon crashed.
There were 258,779 turns, at least 51,386 of them through blanks.

| fault, over both clusters | |
| --- | --- |
| one machine loses power; all five do | 19; 8 |
| after one of those, a disk is empty; is old | 7; 7 |
| a machine is destroyed, and replaced 45 to 85 s later | 4 |
| a machine is frozen; only its daemon is | 19; 45 |
| a daemon is killed; is told to stop | 31; 27 |
| a partition: both ways; one way; one link, one way | 14; 19; 32 |
| packets are lost, repeated and reordered | 4 |
| a disk is held to 20 or 60 operations a second | 9 |
| a wall clock is stepped, by 3 s to 30 days | 40 |
| a member of etcd loses power; all three are frozen | 1; 1 |
| digestion is held back on all machines | 7 |
| a volume is told to move | 61 |

About half of the old and empty disks were followed within ten seconds by another fault, to meet the catching up.
The recorder also killed and froze its own clients throughout.

## The three failures

- **A burst.** Eight processes offered 400 MB/s while digestion was held to 12 MB/s, much of which the
  recorders took. They were paced to 3 to 6 MB/s, and every byte was right. Mail beside them kept its
  300 a second, but **was paced too**: in six bursts its p99 was 5 to 180 ms from the call, and up to 2 s from
  arrival. (In one of them its own machine was frozen for 6 s, which showed as that from arrival.)
- **300 processes on one index.** The `lock` and `crowd` runs. No lock had two holders, and no update was lost.
- **A million stale blocks.** The primary, and a node without a copy, each read 1,000,192 blocks twice,
  a quarter of them also by `sendfile`, and kept the files open. Both daemons were frozen while a third
  machine overwrote every block. Reads were queued before the thaw. While the old primary caught up, one
  of the other copies was killed and then the other frozen. Each node then read every block twice: none was
  stale. On each, 40 reads got an error and were made again. The daemons held only part of the data, in 0.4 and 0.9 GB.

## What was found

Before 38a55b8 there were 15 minutes more on each cluster, with 10.5 million calls, on f41a462,
d5e8103 and 95bdf00.

1. **An open through the library took the kernel back to an older size. Fixed in 95bdf00.** One turn
   appended, and its `sendfile` then ended before that append. On one machine it was one turn in ten, with
   others opening the file. A ticket's name was answered with the attributes from the walk, which the
   kernel takes for newer than any write that it has seen since. It is now answered afresh, at the price
   of one more call, which holds the top directory's shared lock for as long as it waits.
   We did not have the kernel ignore the answer instead, since it would then drop other callers' too.
2. **An open through the mount could leave the size short. Fixed in 38a55b8.** Seen twice, in some 20,000
   racing opens on one machine. By our reading of the kernel, of two answers that are under way at once it
   keeps the first that arrives, and we trusted the last that we sent. The test is of that rule, and not of
   the race. Three short runs of the race afterwards were right, which is too few to show much.
3. **Two listings took 6.6 and 6.9 s. [Fixed since](deadlines.md).** A primary's disk was held to 20 operations a second, and
   its journal was nearly full. It answered other nodes at once, but left one node's calls unanswered for
   11 s; we do not know why. They got `EIO` after 4.5 s each. None failed at once, we think because the primary was
   still heard (R11), so the listings would have queued behind unlinks for the kernel's lock on the directory. The
   rules allow a listing 10 s if a slow disk is the only fault, but another node was frozen just then.
   *Since then* such a silence has been reproduced, and its causes removed: [full-journals.md](full-journals.md).
4. **A read of 1.2 MB came back short, and was judged torn and stale. The recorder has since been corrected.** It spanned a freeze
   of its own daemon, at whose end that node's calls on the volume failed. The kernel cuts a read at 1 MiB, and
   returns the first piece if the second fails. Cutting a node off reproduced that: 1,045,808 bytes, all
   right. The tape has six right cells and cannot show the bytes of the seventh. Linux allows this, and
   [semantics.md](../docs/semantics.md) now says so. The recorder took a short read for the end of the file.
5. **Two turns went by an old size, 3 and 5 ms after a takeover.** In each, the file had grown by an append
   of a turn that was cut short, and the lock was on another file. That is the moment
   which semantics.md excepts, but it lasts until the new primary has told the kernel, and not only until it is found.
6. **A supervisor that is killed together with its daemon may not die.** Its warden was seen waiting for
   its own mount, until `umount -f`. [Fixed since](deadlines.md#a-node-that-would-not-die).
7. **Two early calls of 6.6 and 7.5 s were judged late.** They had waited for a dead machine, and then the
   primary was told to stop, and exited 2 s later. Only the telling had been recorded as a fault. Later runs
   record the exit too.
8. **A node with its clock 30 days back would not start**, as its certificate was not yet valid, and its
   volume waited for it (R13). That is as documented. All was read back once the clock was set. Later runs
   undid such a step after 10 s, or at a loss of power.
9. **Volumes were down for up to 51 s** when one copy was gone and another restarted, as R13 demands.
10. **One early pair of runs was spoilt by the audit itself.** Item 6, it seems, kept some losses of power from
    finishing, an old disk was put back without a sync, and recorders then ran where nothing was mounted. Without
    their tapes only item 7 is left, but one of the two runs was never read back, and proves nothing about loss.

## Not tested

- Real disks and real power cuts. The machines were virtual, and no block was ever half written.
- A loss of power in the run with a million blocks, whose data did not fit on the disk that could lose it.
- Damaged or full disks, clocks at the wrong rate, a restored map, `give-up`, a frozen supervisor alone,
  and more than five nodes.
- Whether each second fault did fall within an import. That was aimed at by the clock.
- Dovecot and Postfix, and all that [promises.md](../docs/promises.md) lists as not checked under faults.
- The judge itself. Its rules are the project's own: they were read, but for those on names, and not
  written again. The scripts for the faults, clocks and turns depend on those machines, and are not kept.

## After 56c0952, on one machine

That fix lets a volume's uncommitted records fill only a quarter of a journal ([simulator.md](simulator.md)).
Someone who wrote none of the system then ran `emberfs check --nodes N --repeats 5` on it, with three nodes
and with five, side by side on the same 16 cores. Each ran once, with the default seed, load and limits.

| nodes | seconds | calls | fsyncs | clients killed; frozen | longest wait | calls over 5 s | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 303 | 719,549 | 56,664 | 194; 96 | 5.50 s | 2 | held |
| 5 | 328 | 1,799,479 | 119,963 | 332; 167 | 5.78 s | 5 | held |

Each had 75 faults, five of each of the 15 kinds, in 43 rounds, of which 22 had several at once. With one
seed, the two schedules were alike but for the nodes that they struck. Every rule held, and everything was
read back, 9 and 25 times. The rules allowed the seven calls over 5 s, as they do after a second fault
or on a slow disk; we did not look at them singly.

This is much less than the audit. Losses of power were simulated, and there was no etcd, no stepped clock,
no crowd, no turns and no `fsck`. Nothing shows that the new limit was reached, and nothing here clears
items 3 and 4. The fix also [changed one fault test](changed-tests.md#the-change-in-56c0952).

## The first audit

It ran in the same way for 41 minutes and 16.5 million calls, the last 13 minutes on 670e7ae. Nothing
confirmed was lost, and no answer was wrong. It found:

- **A crowd on one mount waits over 5 s. [Fixed since](deadlines.md#more-slack).** With 300 processes appending
  to one file through one mount, and the primary frozen, the longest call took 4.72 s. With 600 it took 5.38 s.
  The kernel lets such calls through [one at a time](hot-files.md), so each waits for the takeover and then for its turn.
- Three volumes were down for 128 s, because a clock had been stepped to before etcd's certificate.
- 17 breaches of Prefix were its own, from a correction of clocks that was extrapolated too far.
- The recorder gave up reading back after 60 s, even while it made progress. It no longer does.
