# Auditing the promises on separate machines

> - **Problem.** The promises must hold on separate machines, where power can really be lost.
> - **Result.** The last whole audit, of commit 0aff3c2, recorded 10.2 million calls in 30 minutes of one cluster's life. Nothing that was
>   confirmed was lost, and no read was stale or wrong. **But it did not pass.** Seven calls took over 5 s while 300 processes shared one file,
>   and bursts on five slow disks failed 27 small calls. Just before, on 225b3df, the longest call took 8.5 s, and some reads of damaged blocks failed.
>   The one later change, 29d33f0, was not audited, and in a short trial such reads still failed.

Each audit was made by an independent review. The promises are listed in [promises.md](../checks-by-promise.md), and
[scripts/audit](../../scripts/audit/README.md) has the schedules and the judge.

## How

A cluster had five virtual machines of three cores, with TLS, and an observer that suffered no fault. etcd had three members on other
machines, and a user for each node. A loss of power killed every program and dropped all that the kernel had not synced. The clocks were
corrected to within 3 to 10 ms.

Four loads ran at once: `emberfs check record`, through the mount and the library; Dovecot on every server, four of them
under the library; readers with warm caches; and backups of every volume to S3, every 20 s. One cluster went through all six schedules, and
kept its data. After each, the machines read everything back, `fsck` compared the copies, one volume was restored from a backup and compared with
the live files, and the files of all earlier schedules were compared with their checksums.

Our machines take 6 s to lose power, and take one fault at a time. So the schedules were stretched by up to 55 s, and etcd lost power 7 s after the servers.
The last minute or so of each schedule has load but no new fault.

## The runs on 0aff3c2 and 225b3df

The audit ran on 225b3df, and again with the same schedules and seeds on 0aff3c2, which only adds the fix for item 5. The rows are in the order of the second run.

| schedule | load | seconds | calls | fsyncs | the recorder's longest wait | [what was broken](#what-was-found) | on 225b3df: calls; the wait; the items |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `appenders` | `mail` | 285 | 1,986,456 | 182,923 | 3.05 s | | 1,847,752; 3.06 s |
| `machines` | `hot-file` | 308 | 2,070,536 | 131,140 | **5.52 s** | 1 | 2,222,804; **8.48 s**; 1, 5 |
| `restarts` | `mail` | 340 | 1,500,601 | 132,892 | 4.47 s | | 1,570,305; 3.97 s |
| `leases` | `library` | 288 | 1,470,333 | 124,325 | 3.82 s | | 1,620,124; 3.84 s |
| `disks` | `library` | 306 | 1,586,544 | 135,294 | 3.77 s | 2 | 1,748,118; 4.29 s; 2 |
| `upgrade` | `mail` | 285 | 1,628,368 | 137,188 | 3.46 s | | 1,703,009; 3.20 s; 3 |
| `machines` | `mail` | 308 | not run | | | | 1,833,631; 4.01 s |
| `disks` | `large` | 306 | not run | | | | 156,903; 3.80 s |

On 225b3df, `hot-file` and `large` ran on a second cluster. On 0aff3c2, the readers with warm caches made 19.9 million more calls, and none was stale.
Dovecot accepted 31,579 of 34,576 messages, and none of its 7,255 fetches lacked one, repeated one or damaged one. No daemon crashed. In the end `fsck` passed on
every volume, every restore matched, and no file of an earlier schedule had changed. All that holds for 225b3df too, with 30.3 million cached calls and 43,971 messages.

| fault, over the six schedules | times |
| --- | --- |
| one machine loses power; all five do; etcd does too | 8; 7; 6 |
| a machine comes back with an old disk; an empty one; a rotten index | 5; 3; 3 |
| the stored contents rot on two nodes at once | 3 |
| one machine is paused; all five are; only a daemon is frozen | 7; 1; 12 |
| one daemon is killed; all five are | 10; 2 |
| nodes are cut off both ways; one way; packets are lost, repeated and reordered | 4; 6; 1 |
| one disk is slow; all five are; a disk is full | 6; 2; 5 |
| a member of etcd is paused; all three are | 1; 1 |
| a daemon is reloaded or upgraded; is rolled back; a volume is told to move | 13; 3; 72 |

The recorder also killed and froze its own clients throughout.

- **One machine vanished unplanned** on 0aff3c2, just after its records of `restarts` had been collected. Its logs went with it, so we cannot rule out that it ran out of memory,
  although it had used about half three minutes before. A new, empty machine took its place. The checksums of a quarter of the volumes were lost with it, and were taken anew after `leases`.
- **The upgrade** went to the commit's `next` build, back on three nodes, forward again, and through `emberfs finalize`. On both commits, no recorded call failed while the five nodes were first upgraded, or while three went back, and every move succeeded.
- **110 `volume create` commands** began together on five nodes of 225b3df, with four volumes each. All succeeded, within 9.4 s.

## The three failures

- **A burst.** Eight processes on a node offered 400 MB/s, and got 25 to 135 MiB/s beside the other loads. When all five nodes did
  so on disks that were held to 12 MiB/s, each got 4 to 15 MiB/s, and other calls failed (item 2).
- **300 processes on one index.** In `hot-file`, no lock had two holders and no update was lost. Under the library, 300 appenders on one node
  made 450,000 to 700,000 calls in 25 s through a takeover, with no error, and waited at most 3.24 s. Through the bare mount they waited at most 4.49 s, and 4.76 s on 225b3df.
- **A million stale blocks**, on 225b3df only. The primary, and a node without a copy, read 1,000,960 blocks over and over. Both machines were paused for
  48 s, until a third had overwritten every block. They then read 8.1 million blocks: none was stale, and no read failed. A process
  caches at most 32 blocks, so only 512 blocks on each machine were also held in processes, whose caches were hit 2.0 million times in all.

## What was found

The judge reported item 1, and counts item 4. Item 3 showed outside the recorded load. The judge allows any `EIO` once there has been a fault, so items 2 and 5 came from comparing the times of the failed calls with
the schedule. Items 1 to 3 are in [known-issues.md](../../docs/known-issues.md).

1. **Calls on one hot file through the bare mount take over 5 s (promise 5).** 300 processes over five nodes shared one file, during a burst on disks that were all held to 30 MiB/s.
   Seven calls took up to 5.52 s. On 225b3df, 45 took up to 8.48 s, and nothing that concerns them changed in between. Those that the judge listed were appends and fsyncs
   through the mount, which the kernel lets through [one at a time](../hot-files.md). We know no fix but to fail the whole queue.
2. **Five slow disks under bursts fail some small calls.** The documents said that only large writes fail there. With every disk held to 12 MiB/s and every node offering 400 MB/s,
   27 small calls through the library gave `EIO`. On 225b3df, 16 did, and Dovecot's workers on one node were killed. On 6f96947 it was 1,500, [before large writes were held back](../sick-disks.md#bursts-on-disks-that-are-all-slow).
   The limit also slows the disk that holds the programs and their records.
3. **Reads of damaged blocks fail although the blocks can be repaired (R18).** On 225b3df, two minutes after the last fault of `upgrade`, 16 threads read the files of the earlier schedules.
   Two copies of one volume still had about 5,000 and 9,000 damaged blocks, and at least four reads gave `EIO`. That ended the step that collects the records. We ran that step again
   after `fsck`, and every file then had its checksum. It did not happen on 0aff3c2, which has no fix for it.

   **29d33f0 was meant to fix this** ([damage.md](../damage.md#a-read-must-not-wait-behind-thousands-of-repairs)), **and is not enough.** There was time only for a trial, with no recorder. We reloaded the cluster with that commit's
   `next` build, and inverted one byte in 65,536 on two nodes. Four nodes at once began to read the old files, with 16 threads each, and `fsck` began 20 s later. Three of the four got `EIO`, mostly as timeouts,
   and two of them before `fsck` began. Two volumes changed their primary, 23 and 50 s after the reading began. `fsck` then passed on all 17 volumes. The fourth node found its 15,722 files right. The others did not read theirs again.
4. **`sendfile` on the bare mount sent a write's new bytes up to the file's old size**, 187 times, and 201 times on 225b3df. That is a documented exception to the atomicity of a write.
   The bytes were committed, and the judge holds each such result against the fsyncs as the old version. The judge allows the library no such result, and the library gave none.
5. **A move handed a volume to a node that had just rebuilt a damaged index. Fixed in 0aff3c2.** On 225b3df, 66 calls then failed over 15 s, although a sound primary had been
   serving ([damage.md](../damage.md#a-move-must-not-make-a-damaged-copy-the-primary)). No call failed at that point on 0aff3c2, but we did not confirm that the same move was pending.

A trial on d6cbebd, with `disks:large` and `machines:hot-file`, recorded 1.9 million calls. It showed item 1, with 21 calls of up to 6.46 s, and warnings of `EIO` that no program had been given, which efd3193 fixed.
When a slow primary lost power there, 160 calls failed on the other nodes. A first attempt at that trial was discarded, because our own commands never restarted the machines.

## The simulator

**At 0aff3c2, ten of 1,180,000 fresh seeds failed.** None lost a confirmed write or gave a wrong answer, in 2.1 billion calls. Seeds 40,000,000 to 40,999,999 ran with the
defaults, 100,000 from 42,000,000 with `--caching`, 40,000 from 43,000,000 with `--lagging`, and 10,000 with each of `--sick-disks`, `--cramped`, `--heavy` and `--contended`.
One fix followed, 29d33f0. It acts only on 1,024 damaged blocks at once, and 6,000 seeds gave the same counts with it and without it.

| failure | seeds |
| --- | --- |
| Two of a volume's three members lost their disks, one of them just as it joined. The volume rightly waits for `accept-loss` (R17). The simulator should not have allowed the second loss, but it takes the members from the map, which learns of a change last. | 40109024, 40195042, 40741293, 40970251 |
| A node claimed an epoch just as a fault ended and the old primary's lease was renewed, so the volume was down for one more lease term. | 40859995; 43000805 with `--lagging` |
| Beside a primary with a crawling shared area, a call took 2.7 s, or failed. We did not trace these further. | 40228965, 40614930, 40646393 |
| After a restore of the map, a node without a copy kept an epoch that had been claimed but never won, and ignored the primary of a lower one. | 40439233 |

At 225b3df, three of 590,000 other seeds failed: 30106633 and 30426085 as in the first row, and 30035649 as in the second. For the second row we weighed a shorter life for
pre-votes, which makes elections sensitive to lost packets, and a longer pause before a lease is renewed, which delays every recovery from a short cut. We built neither.

All thirteen now pass, and are kept as a test. The first row needed [a change to the simulator](changed-tests.md#the-simulator-counts-a-joining-nodes-disk), and the
others [K7](../bugs/k7-claim-after-renewal.md), [C12](../bugs/c12-quiet-shard-stays-on-slow-disk.md) and [C13](../bugs/c13-forgotten-epoch.md).
A seed's history changes with any change of timing, so that they pass proves little. The directed tests of those bugs show the fixes.

Earlier, 13 of 1,130,000 seeds failed at 7748951. Tracing them led to three fixes: 34c1f5c, cbd0e8f and cbf159d. The first two could have lost confirmed data after damage.
Four of 530,000 failed at 6f96947, two of them because of a hung shared area under a light load, which is [now noticed](../sick-disks.md#what-the-simulator-found).

## Not tested

- Any schedule on 29d33f0.
- Real disks and real power cuts. The machines were virtual, and no block was ever half written.
- On 0aff3c2: the load `large`, `machines` under the load `mail`, and the million blocks. On either commit: the load `lock`.
- An upgrade between two different commits. Both builds came from one, and differ in their protocol version.
- Revoking a key under load, stepped clocks, a restored etcd, `give-up`, rot in a journal, Postfix, and mdbox.
- The test of 120 machines. It ran on cbe7590, before the shards' heartbeats were aligned.
- All that [promises.md](../checks-by-promise.md) lists as not checked under faults. The recorder's rules are the project's own. We read the judge and most of the rules, but planted no fault in them.

## The earlier audits

None found a confirmed write lost, or a wrong byte from `read`. This page as it was at 225b3df has the details.

| commit | calls | what it found |
| --- | --- | --- |
| 6f96947 | 14.5 million, in nine clusters | Item 1, up to 8.6 s. Item 2, with up to 1,500 failed calls and a write of 5.67 s. One stale `sendfile` on the bare mount, as a paused machine went on. |
| 7748951, and three commits before it | 27.7 million | A few damaged bytes on two nodes stopped a volume (28a535b). A write lease went back and forth within one node (6f96947). [An overloaded etcd never recovered](../map.md#an-overloaded-etcd-must-recover) (cbe7590). 300 appenders on one mount took 5.58 s through a takeover. The last two fixes came from this check. |
| 23a85e2 | 2.2 million | `fsck` repaired only 64 blocks in a run (11a9feb). |
| b745aa6, the third | 7.3 million | Item 1, up to 7.74 s. 84 stale results of `sendfile` on the bare mount, of which one, as a cut link healed, was never explained. An `open` of 5.02 s on a node with an old disk, which has not recurred. Five faults were fixed (82dcf08, 1eec35c, aa51292, 58e5529, 7ac9e25). It also stepped clocks, restored etcd and killed supervisors. |
| 38a55b8, the second | 16.5 million | Two races in which `sendfile` ended early (95bdf00, 38a55b8). Listings of up to 6.9 s, and [a node that was not answered for 11 s](../full-journals.md#the-node-that-was-not-answered). 27 calls of over 5 s across two faults. |
| 670e7ae, the first | 16.5 million | Item 1, at 5.38 s with 600 processes. Three volumes were down for 128 s, because a clock had been stepped to before etcd's certificate. |

The first two ran with a lease term of 4 s, and rules that excused a call that met two faults.
