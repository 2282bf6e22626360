# Auditing the promises on separate machines

> - **Problem.** The promises must hold on separate machines, where power can really be lost.
> - **Result.** The audit of commit 7748951 recorded 11.2 million calls in 47 minutes of faults. Nothing that was
>   confirmed was lost, and no answer was stale or wrong. **But it did not pass.** Calls took up to 8.0 s in a crowd on the
>   bare mount, slow disks failed calls, and damage on two nodes stopped a volume whose third copy was sound.

Each audit was made by someone who wrote none of the system. The last auditor did write the fix in cbe7590. The promises
are listed in [promises.md](../docs/promises.md), and [scripts/audit](../scripts/audit/README.md) has the schedules and the judge.

## How

Ten clusters ran side by side. Each had five virtual machines of three cores, 2 ms apart, with TLS, and an observer that
suffered no fault. etcd had three members on other machines, and a user for each node. A loss of power killed every program and
dropped all that the kernel had not synced. The clocks were corrected to within 3.2 to 6.5 ms.

Four loads ran at once: `emberfs check record`, through the mount and the library; Dovecot on every server, four of them
under the library; readers with warm caches; and backups of every volume to S3, every 20 s. Afterwards the machines read
everything back, `fsck` compared the copies, and one volume was restored from a backup and compared with the live files.

Our machines take 6 s to lose power, and take one fault at a time. So the schedules were stretched by up to 63 s.

## The runs on 7748951

| schedule | load | seconds | calls | fsyncs | the recorder's longest wait | [what was broken](#what-was-found) |
| --- | --- | --- | --- | --- | --- | --- |
| `machines` | `mail` | 333 | 1,681,564 | 144,039 | 3.82 s | |
| `machines` | `hot-file` | 333 | 1,799,753 | 107,887 | **8.00 s** | 1 |
| `disks` | `large` | 328 | 159,313 | 10,793 | 3.86 s | 2, 3 |
| `disks` | `library` | 328 | 1,616,707 | 140,919 | **5.28 s** | 2, 3 |
| `leases` | `library` | 319 | 1,495,871 | 128,888 | 3.83 s | |
| `leases` | `lock` | 319 | 600,528 | 36,574 | 3.85 s | |
| `restarts` | `mail` | 296 | 1,375,861 | 119,635 | 3.94 s | |
| `crowd` | `mail` | 270 | 1,474,048 | 119,695 | 3.17 s | 1, 4 |
| `upgrade` | `mail` | 270 | 956,899 | 77,193 | 3.46 s | |

The readers with warm caches made 29.5 million more calls, and none was stale. Dovecot accepted 39,685 of 41,003 messages, and
none of its 9,408 fetches lacked one, repeated one or damaged one. No daemon crashed. In the end `fsck` passed on
every volume, and every restore matched. In the `disks` runs that was after `accept-loss` (item 2).

| fault, over the nine runs | times |
| --- | --- |
| one machine loses power; all five do; etcd does too | 16; 9; 7 |
| a machine comes back with an old disk; an empty one; a rotten index | 6; 6; 6 |
| the stored contents rot on two nodes at once | 5 |
| one machine is paused; all five are; only a daemon is frozen | 14; 2; 19 |
| one daemon is killed; all five are | 16; 3 |
| a node is cut off both ways; one way; packets are lost, repeated and reordered | 10; 12; 2 |
| one disk is slow; all five are; a disk is full | 12; 4; 10 |
| a member of etcd is paused; all three are | 2; 2 |
| a daemon is reloaded or upgraded; is rolled back; a volume is told to move | 18; 3; 108 |

The recorder also killed and froze its own clients throughout.

- **The upgrade** went from 7748951 to its unoptimized `make next` build, back on three nodes, forward again, and through
  `emberfs finalize`. No recorded call failed while the five nodes were first upgraded, or while three went back. Two moves were still
  under way, after 10 and 32 s, when the schedule killed their node's daemon. With an optimized build of bd54760, every move succeeded.
- **The `open` of 5.012 s** on a node with an old disk did not recur. In `restarts` the load starts as soon as there is a mount, and
  twice the old disk starts before the others. We think that it was the library's own timeout, which is now 4.6 s.

## The three failures

- **A burst.** Eight processes on a node offered 400 MB/s. They got 23 to 64 MiB/s beside the other loads. When all five nodes did
  so on disks that were held to 12 MiB/s, each got 5 to 10 MiB/s, and other calls failed (item 3).
- **300 processes on one index.** In `lock` and `hot-file`, no lock had two holders and no update was lost. But see items 1 and 4.
- **A million stale blocks.** The primary, and a node without a copy, read 1,000,960 blocks over and over. Both machines were paused for
  120 s while a third overwrote every block. They then read 12.0 million blocks: none was stale, and no read failed. A process
  caches at most 32 blocks, so only 512 blocks on each machine were also held in processes, which hit them 1.9 million times in all.

## What was found

Still there on 7748951, and listed in [known-issues.md](../docs/known-issues.md):

1. **A crowd on the bare mount waits for over 5 s.** 300 processes that append to one file through one mount wait 1.2 s at the
   median with no fault, because the kernel lets them through [one at a time](hot-files.md). A takeover comes on top: 349 calls took up to
   5.58 s. With 300 processes over five nodes, a burst and slow disks, 31 calls took up to 8.00 s. Those that the judge listed were appends and
   one fsync through the mount. The same crowds under the library waited at most 3.83 s. We know no fix but to fail the whole queue.
2. **A few damaged bytes on two nodes stopped a volume (R18).** One byte was inverted in each table of the index on nodes 2 and 3. Recent
   tables are a few KB long, so this struck both sets of the rows that say what each copy holds, and both nodes set their whole shared area aside. The top
   volume, which node 3 led, then gave `EIO` until we ran `accept-loss`, although node 1's copy was sound. That is safe (R17), but R18 promises a repair.
   It happened in both `disks` runs, and on one node in three of the four earlier runs with this fault. The area that was set aside also filled one disk of 8 GB.
3. **Five slow disks under bursts failed calls.** With every disk held to 12 MiB/s and every node offering 400 MB/s, about 180 and 330 recorded calls
   failed, and volumes were reported to have no primary. One `flock` through the library failed after 5.28 s. The documents said that slow disks alone
   fail no call. The limit also slowed the disk that held the programs and their records. We did not trace it.
4. **A takeover failed a crowd's calls under the library.** 300 processes on a node that was not the primary appended to one file, and got up to
   4,922 errors when the primary was killed. Two more runs, made only to sample `status`, showed it again and showed why. The crowd makes either 20,000 appends a second, under
   the write lease, or 350, with one recall for each. Each append is granted the lease, and the next, which is already on its way, must recall it. A file becomes hot only through
   *another* node's conflict. In that state a call takes a second, and a takeover on top of it passes the deadline of 3.8 s.
5. **13 of 1,130,000 simulator seeds failed.** See below.

Before that, twelve runs of the same schedules on 7d79757, bd54760 and cbe7590 recorded 16.5 million calls in 54 minutes. They showed item 1 (5.03 and
5.75 s), item 4, and these:

6. **An overloaded etcd never recovered. Fixed in cbe7590.** The test of [120 machines](../docs/scale.md#120-separate-machines-lose-a-rack-measured)
   found it, and [map.md](map.md#an-overloaded-etcd-must-recover) has the cause.
7. **One `sendfile` on the bare mount was stale**, just as its paused machine went on. [semantics.md](../docs/semantics.md#what-the-kernel-gets-wrong) lists that limit.

In every run, `sendfile` on the bare mount sometimes sent a write's new bytes up to the file's old size: 273 times on 7748951. Those bytes were committed, and no such
result was older than an fsync, so it breaks neither promise 3 nor 4. It is an exception to the atomicity of a write. The judge allows the library no
such result, and the library gave none.

The audit's own mistakes:

- The test of the million blocks first could not fail for the cache in the process ([changed-tests.md](changed-tests.md#the-audits-scripts)).
- In the first six runs the faults slipped by up to 40 s, and the judge reported calls of paused nodes as late. We judged the same records again with the real times.
- In `restarts` on 7748951, node 1's recorder made its files too late, and so did not run until after the first power cut. The judge rightly reported that.

## The simulator

At 7748951, seeds 7,000,000 to 7,999,999 ran with the defaults, which do not use the cache in the process. So 100,000 from 8,000,000 ran with `--caching`. Another 30,000
ran with `--contended`, `--heavy`, `--cramped` or `--sick-disks`, and passed. No seed broke a rule about what clients read or wrote. The auditor traced none of these:

| failure | default | `--caching` |
| --- | --- | --- |
| The volumes were not all served and caught up in time, after the last fault. | 7169309, 7392631, 7742607, 7748330, 7891000 | 8008026, 8025550 |
| A call took 2.4 to 2.7 s beside one sick disk. | 7180470, 7634917, 7863527, 7970522 | |
| A read failed after the last fault. | | 8084221 |
| One copy still had a damaged block at the end. | | 8030076 |

## Not tested

- Real disks and real power cuts. The machines were virtual, and no block was ever half written.
- 30 minutes of one cluster's life. The 47 minutes are the sum of nine clusters.
- An upgrade between two different commits. Both builds came from one, and differ in their protocol version.
- Revoking a key under load, stepped clocks, a restored etcd, `give-up`, rot in a journal, Postfix, and mdbox.
- The test of 120 machines on 7748951. It ran on cbe7590, before the shards' heartbeats were aligned.
- All that [promises.md](../docs/promises.md) lists as not checked under faults, and the recorder's rules, which are the project's own.

## The earlier audits

**One run on 23a85e2**, the first with these scripts, had three clusters of five and 2.2 million calls. Every rule held, and the longest wait was 3.85 s. It found that `fsck`
repaired only 64 blocks in a run, which 11a9feb fixed, and 82 of the partial results of `sendfile`. Its records were not kept.

**The third audit**, of b745aa6, recorded 7.3 million calls in six runs of 305 s, with scripts that were not kept. Nothing confirmed was lost, and no `read` was stale.
Unlike the last audit, it also stepped clocks, restored etcd, destroyed machines, and killed or froze supervisors. It found:

- 102 calls of up to 7.74 s in a crowd of 300, which is item 1. Five of them were `sendfile` calls of 1 MiB.
- 84 stale results of `sendfile` on the bare mount: 58 on the old descriptors of a node that was killed whole, and 25 for up to 215 ms after a machine was
  frozen. One came 166 ms after an fsync, as a cut of 3 s healed, and was not explained.
- In its trials, five faults that were fixed: a file that a crowd truncates crawled (82dcf08); `sendfile` missed the library's fsynced writes on the same machine
  (1eec35c); `sendfile` sent zeros that nobody wrote (aa51292); a lost write was told to nobody after a whole node was killed (58e5529); and an unlock
  took 6.5 s (7ac9e25).
- One `open` through the library that gave `EIO` after 5.02 s, and two volumes that were down for 45 and 47 s until a destroyed machine was replaced (R13).

Two of its runs were repeated after one more fix, 33dfc4b, and the recorder's rules held over 3.5 million calls.

The first two audits ran with a lease term of 4 s, and rules that excused a call that met two faults.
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
