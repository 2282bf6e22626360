# Auditing the promises on separate machines

> - **Problem.** The promises must hold on separate machines, where power can really be lost.
> - **Result.** The third audit, of commit b745aa6, recorded 7.3 million calls and found no lost
>   fsync and no stale `read`. It did find 102 calls that took over 5 s, and 84 stale results from
>   `sendfile`.

Done three times, each time by someone who wrote none of the system. The promises are listed in
[promises.md](../docs/promises.md).

The last audit ran on **b745aa6**: six runs of 305 s, with 7.3 million recorded calls and a second load beside
them. Nothing confirmed was lost, and no `read` gave a stale or wrong byte. **But it did not pass.** In the crowd,
102 calls took over 5 s. And `sendfile` gave old data 84 times, once in a way that the documents did not allow for.

**One more fix followed it, 33dfc4b**, of a breach of promise 2 that the simulator found. Only two of the six runs
[were repeated on that](#after-33dfc4b).

## How

Two clusters ran side by side. Each had five virtual machines of three cores, 2 ms apart, with TLS, and its own
etcd of three members, with client certificates, on three more. `emberfs check record` ran on every server, half
of its processes through the mount and half through the library. A loss of power killed every program and dropped
all that the kernel had not synced. Afterwards every machine read everything back, `emberfs check verify` judged
the tapes, and `emberfs fsck` compared the copies.

| load | options of `check record` |
| --- | --- |
| map | Five volumes, `--clients 8`, journals of 32 MiB. etcd is restored twice, and copies are rebuilt after 25 s. |
| mail | Five volumes, `--clients 8`, journals of 32 MiB. Beside it `--clients 2 --write-size 40000 --rest-ms 150`. |
| large | The same with `--write-size 200000 --rest-ms 500`, and journals of 256 MiB. |
| stale | Three volumes, `--clients 4`, beside the million blocks below. |
| lock | One volume, `--clients 64 --contenders 60 --shared 1`: 300 processes behind one lock. |
| crowd | One volume, `--clients 60 --shared 1`: 300 processes that share one log and one lock. |

The recorder reads with `pread`, which the kernel's memory cannot spoil. So every run had a second load, with a
judge of the auditor's own. Each machine overwrote and grew files whose every block named its write. All machines
followed them, mostly by `sendfile` on descriptors that stayed open, and each read was held against the last
fsync before it. Others took turns under a lock, and compared `sendfile` and the offset after an append with `pread`.
That made 477,640 writes, 10,785 of them of 1 MiB less 4 KiB; 3.3 million reads by `sendfile` and 1.2 million
by `pread`; 40,832 turns; and 367,667 opens that got an `O_RDWR` blank.

Each machine compared its clock with one reference twenty times a second, and the tapes were corrected, which left
an allowance of 2.8 to 3.3 ms. A node counted as stopped only for as long as it was seen to be. Processes that
outlived their whole node got `ENOTCONN`, `ECONNABORTED`, or a path with nothing mounted on it. Those 66,303 errors
were judged as if they were `EIO`.

## The runs on b745aa6

| load | calls | fsyncs | longest wait | over 5 s | the recorder's rules | stale `sendfile`: items 3, 4, 5 |
| --- | --- | --- | --- | --- | --- | --- |
| map | 1,341,125 | 116,277 | 4.21 s | 0 | held | 0, 33, 13 |
| large | 1,230,815 | 103,118 | 4.45 s | 0 | held | none |
| mail | 1,419,516 | 115,288 | 4.90 s | 0 | held | 0, 3, 1 |
| stale | 985,807 | 81,011 | 3.85 s | 0 | held | 0, 8, 0 |
| lock | 845,621 | 57,132 | 4.60 s | 0 | held | 0, 12, 7 |
| crowd | 1,498,123 | 88,215 | 7.74 s | 97 | **broken** (1) | 1, 2, 4 |

`fsck` found the three copies of every volume identical, and no daemon crashed. The rules are content with a volume
that fails every call, so the tapes were searched for spells without an fsync. A volume spent 11 to 61 s of its 305
in spells of over a second. The longest was 13.6 s, when all five lost power as etcd was restored.

| fault, over all six runs | |
| --- | --- |
| one machine loses power; all five do | 15; 5 |
| after one of those, a disk is empty; is old | 4; 5 |
| a machine is destroyed, and replaced some 45 s later | 2 |
| a machine is frozen; only its daemon is; only its supervisor and warden are | 7; 35; 11 |
| a daemon is killed; is told to stop; is killed with its supervisor and warden | 20; 10; 20 |
| a partition: both ways; one way | 7; 7 |
| a daemon drops its messages one way: to or from all peers; one peer | 18; 18 |
| a node is cut off from etcd; packets are lost, repeated and reordered | 12; 1 |
| a disk is held to 20 or 60 operations a second; flushes are delayed by 0.05 to 6 s | 5; 11 |
| a node's digestion is held to 1 or 12 MB/s | 63 |
| a wall clock is stepped, by 3 s to 30 days, for 8 s | 90 |
| etcd: its leader is frozen; a member loses power; all are frozen; a snapshot is restored | 12; 1; 1; 2 |
| a volume is told to move; and that fails or takes over 15 s | 101; 4 |

Two thirds of the daemons' freezes and cuts were drawn to end near the early claim or the lease's end. Nearly half of
the drawn faults were followed by another within 5 s. The recorder also killed and froze its own clients throughout.

## The three failures

- **A burst.** Five times, eight processes offered 400 MB/s in writes of 1 MiB, while all digestion was held to
  12 MB/s. They got 7 to 14 MB/s, and what was read back was right. Mail's fsyncs beside them had a p99 of 25 to 38 ms.
- **300 processes on one index.** The `lock` and `crowd` runs. No lock had two holders, and no update was lost.
  But see item 1.
- **A million stale blocks.** The primary, and a node without a copy, each read 1,000,448 blocks by `sendfile` and by
  `pread`, and kept the files open. Both daemons were frozen for 31 s while a third machine overwrote every block. Reads
  were queued before the thaw. Each node then read every block both ways, while the new primary or its replica was
  frozen and then killed: none was stale, and none failed.

## What was found

Still there on b745aa6:

1. **A crowd's appends through the mount take over 5 s.** 97 calls, of up to 7.74 s. The 96 that we listed were all
   appends or fsyncs of the one shared log, around a fault or a move. With no fault such an append already took 1.4 s
   at the median, against 70 ms through the library: the primary is overloaded, and the kernel lets a mount's appends
   through [one at a time](hot-files.md). A takeover comes on top. The worst met a handover, and then a killed primary.
   The audit before saw none, on four cores and with less load beside the crowd.
2. **Five calls of `sendfile` took 6.2 to 7.0 s**, in the same crowd, around a handover, a killed daemon and a cut link.
   At least four were of 1 MiB through the mount, and gave the right bytes. One in ten such calls took over 1.8 s in
   that run, so we think that it is many requests in turn. We did not trace it.
3. **One `sendfile` missed an fsynced write, outside every exception.** Node 2 was deaf to the primary for 3 s, and lost
   its session. A `sendfile` there, of the file's last record, waited from 93.40 s until 96.702 s. Meanwhile node 4 wrote
   the next record, and its fsync returned at 96.536 s. The reader's next `sendfile`, at 96.702 s, found the end of the file
   before that record. The file should have been blind. Our guess is that blinding waited for the page that was being
   read. It was not reproduced.
4. **After a whole node is killed, its old descriptors answer `sendfile` from memory**, with no error: 58 times.
   [semantics.md](../docs/semantics.md#what-the-kernel-gets-wrong) has said so since this audit found it.
5. **A machine that was frozen gives old pages and sizes** when it goes on: 25 times, for up to 215 ms (280 ms on 1eec35c).
   That was already documented.

Before that, the whole audit ran on 1eec35c with the same seeds (7.5 million calls), after 16 minutes of trials on
86a57f9, 6c5ed11 and 82dcf08 (4.6 million). Those showed items 1, 4 and 5, and these, which b745aa6 did not show:

6. **A file that a crowd truncates crawled. Fixed in 82dcf08.** With no fault at all, calls took up to 9.3 s, where
   dd7c415 took at most 1.6 s. The fix for a racing truncation had brought that in, half an hour before.
7. **`sendfile` missed the library's fsynced writes on the same machine. Fixed in 1eec35c.** It needed no fault, and
   dd7c415 had it too: an open that a write lease answered told the primary of no watch. It was met once, by luck. A load
   that was then added for it showed it 225 times.
8. **`sendfile` sent zeros that nobody wrote. Fixed in aa51292.** 19 times, often at the end of a wait for a blind
   file, and once in place of fsynced data.
9. **A lost write was told to nobody after a whole node was killed. Fixed in 58e5529.** Three appends without an fsync
   were rightly lost in a partition. The node was then killed and started, and its processes lived on. One of them fsynced
   the file without an error, which the rules took for 41 breaches of Durable. It was one case in 20 such kills, so its
   absence afterwards shows little.
10. **An unlock took 6.5 s. Fixed in 7ac9e25.** It came as `F_SETLKW`, and so had no deadline, behind a primary whose disk
    crawled. It too was seen only once.
11. **One open through the library gave `EIO` after 5.02 s**, on 82dcf08, in a crowd with a crawling disk and a
    handover. It was not traced.
12. **Two volumes were down for 45 and 47 s**, until a destroyed machine was replaced. In the one that we looked at, one
    of the other copies had restarted while the third was frozen, so we take it for R13.

The audit's own mistakes: its judge at first called every turn missing, by comparing a number with a string. And on
1eec35c the faults of one pair of runs slipped by a minute, so that the last three fell after the load. On b745aa6 they
were moved back into it.

## After 33dfc4b

`map` and `large`, which have the most faults, ran once more with the same seeds, on new machines 1 ms apart: 3,476,362 calls,
298,227 of them fsyncs, and 1.1 million reads by `sendfile`. The recorder's rules held, the longest wait was 4.40 s, and `fsck`
found the copies identical. Items 4 and 5 showed 30 and 14 times, and item 12 once, for 45 s. The crowd was not run, so nothing
here clears items 1 to 3. No run, before or after, showed the breach that the fix is for.

## Not tested

- Real disks and real power cuts. The machines were virtual, and no block was ever half written.
- A loss of power in the run with a million blocks. Damaged or full disks, clocks at the wrong rate, `give-up`, a node
  that was forgotten, etcd's disks put back, and more than five nodes.
- Whether a replica did digest from memory, or a second fault fell within an import. Journals were seen full in three runs,
  but nothing else shows it.
- Mappings, `splice`, `io_submit`, Dovecot and Postfix, and all that [promises.md](../docs/promises.md) lists as not
  checked under faults. The time that a takeover takes.
- The recorder's rules, which are the project's own. The scripts for the faults, the clocks and the second load depend on
  those machines, and are not kept. So only the tests that came with the fixes keep items 6 to 10.

## The earlier audits

Both ran in much the same way, with a lease term of 4 s, and rules that excused a call that met two faults.
Neither found a confirmed write lost, or a wrong byte from `read`.

**The second** ran for an hour and 16.5 million calls on 38a55b8, and two of its eight runs did not pass. It found:

- Two races in which an open took the kernel back to an older size, so that `sendfile` ended early. Fixed in 95bdf00 and 38a55b8.
- Two listings of 6.6 and 6.9 s. A primary with a crawling disk answered other nodes at once, and one not at all for 11 s
  ([since explained](full-journals.md#the-node-that-was-not-answered)). 27 more calls took over 5 s across two faults.
- A read of 1.2 MB that came back short across a fault, which Linux allows and the recorder took for the end of the file.
- Two turns that went by an old size, 3 and 5 ms after a takeover.
- A supervisor that would not die when it was killed with its daemon.
- A node that would not start with its clock 30 days back, and volumes that were down for up to 51 s, as R13 demands.
- Its own mistakes: a daemon's exit that was not recorded as a fault, an old disk that was put back without a sync, and
  recorders that ran where nothing was mounted.

One more fix, 56c0952, followed it, and was checked only on one machine, where 2.5 million calls kept every rule.

**The first** ran for 41 minutes and 16.5 million calls, the last 13 minutes on 670e7ae. It found:

- A crowd on one mount: with 600 processes appending to one file and the primary frozen, a call took 5.38 s. That is item 1.
- Three volumes that were down for 128 s, because a clock had been stepped to before etcd's certificate.
- 17 breaches of Prefix that were its own, from a correction of clocks that was extrapolated too far.
- That the recorder gave up reading back after 60 s, even while it made progress.
