# Auditing the promises on separate machines

> - **Problem.** The promises must hold on separate machines, where power can really be lost.
> - **Result.** The last audit, of commit 6f96947, recorded 14.5 million calls in 47 minutes of faults. Nothing that was
>   confirmed was lost, and no `read` was stale or wrong. **But it did not pass.** Calls took up to 8.6 s in a crowd on the
>   bare mount, bursts on five slow disks failed calls, and one `sendfile` on the bare mount was stale.

Each audit was made by someone who wrote none of the system. The last auditor did write two fixes, cbe7590 and 6f96947. The promises
are listed in [promises.md](../docs/promises.md), and [scripts/audit](../scripts/audit/README.md) has the schedules and the judge.

## How

Ten clusters ran side by side. Each had five virtual machines of three cores, 2 ms apart, with TLS, and an observer that
suffered no fault. etcd had three members on other machines, and a user for each node. A loss of power killed every program and
dropped all that the kernel had not synced. The clocks were corrected to within 3 to 11 ms.

Four loads ran at once: `emberfs check record`, through the mount and the library; Dovecot on every server, four of them
under the library; readers with warm caches; and backups of every volume to S3, every 20 s. Afterwards the machines read
everything back, `fsck` compared the copies, and one volume was restored from a backup and compared with the live files.

Our machines take 6 s to lose power, and take one fault at a time. So the schedules were stretched by up to 63 s.

## The runs on 6f96947

The whole audit ran on 7748951, and again with the same schedules and seeds after the fixes that it led to.

| schedule | load | seconds | calls | fsyncs | the recorder's longest wait | [what was broken](#what-was-found) | on 7748951: the wait; the items |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `machines` | `mail` | 333 | 2,026,330 | 177,298 | 3.88 s | | 3.82 s |
| `machines` | `hot-file` | 333 | 2,484,738 | 165,102 | **8.59 s** | 1, 3 | 8.00 s; 1 |
| `disks` | `large` | 328 | 176,583 | 12,483 | **5.67 s** | 2 | 3.86 s; 2, 4 |
| `disks` | `library` | 328 | 2,073,886 | 182,110 | 3.83 s | 2 | 5.28 s; 2, 4 |
| `leases` | `library` | 319 | 1,879,030 | 165,809 | 3.82 s | | 3.83 s |
| `leases` | `lock` | 319 | 856,479 | 56,960 | 3.78 s | | 3.85 s |
| `restarts` | `mail` | 296 | 1,651,739 | 142,668 | 3.92 s | | 3.94 s |
| `appenders` | `mail` | 270 | 1,948,495 | 174,640 | 3.04 s | | 3.17 s; 1, 5 |
| `upgrade` | `mail` | 270 | 1,403,409 | 117,753 | 3.37 s | | 3.46 s |

The readers with warm caches made 38.1 million more calls, of which one was stale (item 3). Dovecot accepted 55,167 of 56,758 messages, and
none of its 12,401 fetches lacked one, repeated one or damaged one. No daemon crashed. In the end `fsck` passed on
every volume, and every restore matched. The runs on 7748951 recorded 11.2 million calls, and lost nothing either.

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

- **The upgrade** went from 6f96947 to its unoptimized `make next` build, back on three nodes, forward again, and through
  `emberfs finalize`. No recorded call failed while the five nodes were first upgraded, or while three went back. Three of twelve moves failed, on the
  node whose daemon the schedule kills 10 s later. With an optimized build of bd54760, every move succeeded.
- **The `open` of 5.012 s** on a node with an old disk did not recur. In `restarts` the load starts as soon as there is a mount, and
  twice the old disk starts before the others. We think that it was the library's own timeout, which is now 4.6 s.

## The three failures

- **A burst.** Eight processes on a node offered 400 MB/s. They got 28 to 87 MiB/s beside the other loads. When all five nodes did
  so on disks that were held to 12 MiB/s, each got 6 to 18 MiB/s, and other calls failed (item 2).
- **300 processes on one index.** In `lock` and `hot-file`, no lock had two holders and no update was lost. Under the library, 300 appenders on one node
  made about 450,000 calls in 25 s through a takeover, with no error, and waited at most 2.99 s. For the bare mount, see item 1.
- **A million stale blocks.** The primary, and a node without a copy, read 1,000,960 blocks over and over. Both machines were paused for
  120 s while a third overwrote every block. They then read 6.9 million blocks: none was stale, and no read failed. A process
  caches at most 32 blocks, so only 512 blocks on each machine were also held in processes, which hit them 2.0 million times in all.

## What was found

Still there on 6f96947, and listed in [known-issues.md](../docs/known-issues.md):

1. **A crowd on the bare mount waits for over 5 s.** 300 processes that append to one file through one mount wait about a second with
   no fault, because the kernel lets them through [one at a time](hot-files.md). A takeover comes on top. That took 4.93 s, but 5.58 s on 7748951, and no fix since
   concerns it. With 300 processes over five nodes, a burst and slow disks, 42 calls took up to 8.59 s. Those that the judge listed were appends and
   fsyncs through the mount. We know no fix but to fail the whole queue.
2. **Five slow disks under bursts failed calls.** With every disk held to 12 MiB/s and every node offering 400 MB/s, about 300 and 1,500 recorded calls
   failed, and one write took 5.67 s. On 7748951 a `flock` through the library failed there after 5.28 s. The documents had said that slow disks alone
   fail no call. The limit also slowed the disk that held the programs and their records. It has [since been traced](sick-disks.md#bursts-on-disks-that-are-all-slow), and now only large writes fail.
3. **One `sendfile` on the bare mount was stale**, just as its paused machine went on. It happened once on 7d79757 too.
   [semantics.md](../docs/semantics.md#what-the-kernel-gets-wrong) lists that limit.

Found on 7748951:

4. **A few damaged bytes on two nodes stopped a volume (R18). Fixed in 28a535b.** After a power cut, one byte was inverted in each table of the index on two nodes.
   Both set their whole shared area aside. The top volume, which one of them led, gave `EIO` until we ran `accept-loss`, although its third copy was sound.
   The power cut had lost the tables' spare copies ([damage.md](damage.md)). No node lost its shared area in the six such restarts on 6f96947.
5. **A write lease went back and forth within one node. Fixed in 6f96947.** 300 appenders under the library made either 20,000 appends a second or
   350, with one recall for each. Each append was granted the lease, and the next, which was already on its way, had to recall it. A call then took a second, and a
   takeover on top of it failed up to 4,922 calls. That happened in all four runs of `appenders` before the fix, and not in the one after it. Two of the four were made only to sample `status`.
6. **13 of 1,130,000 simulator seeds failed.** Three fixes followed, but [some seeds still fail](#the-simulator).

Before that, twelve runs of the same schedules on 7d79757, bd54760 and cbe7590 recorded 16.5 million calls in 54 minutes. They showed items 1, 3 and 5. And:

7. **An overloaded etcd never recovered. Fixed in cbe7590.** The test of [120 machines](../docs/scale.md#120-separate-machines-lose-a-rack-measured)
   found it, and [map.md](map.md#an-overloaded-etcd-must-recover) has the cause.

In every run, `sendfile` on the bare mount sometimes sent a write's new bytes up to the file's old size: 251 times on 6f96947. That is an exception to the atomicity of a write.
It is no breach of promise 3 or 4 in itself, since the bytes were committed and the judge holds each such result against the fsyncs as the old version. The judge allows the library no
such result, and the library gave none.

The audit's own mistakes:

- The test of the million blocks first could not fail for the cache in the process ([changed-tests.md](changed-tests.md#the-audits-scripts)).
- In the first six runs the faults slipped by up to 40 s, and the judge reported calls of paused nodes as late. We judged the same records again with the real times.
- In `restarts` on 7748951, node 1's recorder made its files too late, and so did not run until after the first power cut. The judge rightly reported that.

## The simulator

**At 0aff3c2, ten of 1,180,000 fresh seeds failed.** None lost a confirmed write or gave a wrong answer, in 2.1 billion calls. Seeds 40,000,000 to 40,999,999 ran with the
defaults, 100,000 from 42,000,000 with `--caching`, 40,000 from 43,000,000 with `--lagging`, and 10,000 with each of `--sick-disks`, `--cramped`, `--heavy` and `--contended`.
One fix followed, 29d33f0. It acts only on 1,024 damaged blocks at once, and 6,000 seeds gave the same counts with it and without it.

| failure, none of them fixed | seeds |
| --- | --- |
| Two of a volume's three members lost their disks, one of them just as it joined. The volume rightly waits for `accept-loss` (R17). The simulator should not have allowed the second loss, but it takes the members from the map, which learns of a change last. | 40109024, 40195042, 40741293, 40970251 |
| A node claimed an epoch just as a fault ended and the old primary's lease was renewed, so the volume was down for one more lease term. | 40859995; 43000805 with `--lagging` |
| Beside a primary with a crawling shared area, a call took 2.7 s, or failed. We did not trace these further. | 40228965, 40614930, 40646393 |
| After a restore of the map, a node without a copy kept an epoch that had been claimed but never won, and ignored the primary of a lower one. | 40439233 |

At 225b3df, three of 590,000 other seeds failed: 30106633 and 30426085 as in the first row, and 30035649 as in the second. For the second row we weighed a shorter life for
pre-votes, which makes elections sensitive to lost packets, and a longer pause before a lease is renewed, which delays every recovery from a short cut. We built neither.

Earlier, 13 of 1,130,000 seeds failed at 7748951. Tracing them led to three fixes: 34c1f5c, cbd0e8f and cbf159d. The first two could have lost confirmed data after damage.
Four of 530,000 failed at 6f96947, two of them because of a hung shared area under a light load, which is [now noticed](sick-disks.md#what-the-simulator-found).

## Not tested

- Real disks and real power cuts. The machines were virtual, and no block was ever half written.
- 30 minutes of one cluster's life. The 47 minutes are the sum of nine clusters.
- An upgrade between two different commits. Both builds came from one, and differ in their protocol version.
- Revoking a key under load, stepped clocks, a restored etcd, `give-up`, rot in a journal, Postfix, and mdbox.
- The test of 120 machines on 6f96947. It ran on cbe7590, before the shards' heartbeats were aligned.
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
