# Thin copies: staying writable after a second fault

## The problem

A volume has a copy in each of three sites. While one site is lost, the loss or reboot of any other server stops that server's volumes, until it returns or an operator acts.
On real nodes, with the faults 30 s apart, all nine volumes of the second server stayed down. A rebuild is no help: it takes hours, and the other two sites have no room for a third of the fleet's mail.

## The options

| design | why not |
| --- | --- |
| Five voters | Of 2+2+1, a site and a server can leave two. |
| A stand-in that has only a log | An fsync returns while only one copy can read the write back. A random walk lost a write in its third run. |
| A stand-in that only votes | It is safe, but confirms nothing while a second copy is away. By our guessed rates it leaves 40 of 90 volume-hours of outage a year. |
| An automatic `give-up` | It loses confirmed writes if a disk has gone back. |
| **A thin copy** | Chosen. It leaves about 5 of those hours, and takes tens of minutes to seat. |

## The rules

A and C are full copies, and B is absent. T takes B's seat with a *thin* copy: every row of the index, and only the bytes that were written after the *horizon*. B is the seat's *owner*.
T votes and acknowledges like any member, so the rules for logs, elections and leases do not change.

1. **The horizon** is a position that all three copies have flushed, at the end of a whole write. Each copy remembers the greatest that it has computed or been told, so it outlasts a takeover.
   Any lower one is valid too. One that an unclean election has discarded is forgotten.
2. **No copy gets a seat below the horizon.** A new copy, full or thin, must have flushed as far as the primary's horizon and its no-op record. So what is true of three copies stays true of their successors.
3. **The membership names the thin seat**, with its owner and its horizon. It is lent and returned by today's joint consensus. One thin copy may replace another on the same terms, but none is seated unless both other copies say that they are full.
4. **The horizon is committed.** A copy whose log holds that position may digest it. Otherwise C could have the records, and still be unable to import from T.
   T says so when it refuses an export, since the membership no longer names the horizon while T is filled in.
5. **The shared area knows its own horizon**, and stores it atomically with the rows. An extent without its bytes is *absent*: it is never read as a hole, and never taken for damage.
   Contents of up to 512 bytes live in their rows, and travel with them. Only an import that starts from nothing leaves bytes out, so absence never replaces a sound byte.
6. **A thin copy exports only to a copy that has reached its horizon**, or that may do without as much. Asked for a patch of old bytes, it answers that it lacks them.
7. **A copy that lacks more than its seat allows takes no records**, and imports everything again. That happens if a full seat gets a disk from a time when its copy was thin.
   Before version 6 it is also how a thin copy is [*filled in*](filling-in-thin-copies.md). Such an import resends everything, so it is withheld if it would put damage over any byte that the copy has.
   A damaged primary first asks a thin copy for patches, whether that is a member, a learner or a former member.
8. **A thin copy never serves.** It [lets a full copy win](thin-copies-in-elections.md). As a last resort it wins, ships its records and hands over. Every quorum has a full copy.
9. **Nothing is erased while a member is thin.** The change log is kept from the horizon, within its usual bound, so the owner returns by catching up. Beyond that bound the export walks the index, and still sends only what has changed.
10. **The owner gets its seat back at once**, as soon as it has caught up. It may do so in the epoch in which it left, and so may T, since acknowledgements from an earlier stay carry lower round numbers.
11. **A site does not confirm alone.** The seat names the full copy that shares T's site. Those two commit without the third only while that one is out of sync. A straggler [used to count as that](bugs/kn1-one-site-confirms-alone.md).
12. **If only T can lead and the others are below its horizon**, they import from the owner first, and then from T.
13. **The operator can reseat the owner.** If T and one full copy are given up, the owner answers and the loss is accepted, the last full copy wins alone. Its first membership names the owner in T's place, so it confirms nothing until the owner has caught up.

The map does not name the thin seat, since its entries have no room for a field in the journal. A copy that learns a membership from the map keeps the seat that it knew, and the next message corrects it.
Safety does not rest on that. A thin seat that is forgotten falls under rule 7, and a full copy in a thin seat only does not serve.

## The planner

- A seat is lent once its replica has been unreachable for a while, and the other replica is sound. A sick disk does not count, since that copy still confirms writes.
- T goes in the owner's site if three quarters of that are up. Otherwise it goes in the site that does not have the primary.
- The owner's return cancels any rebuild, and its catch-up is not paced. The rebuild resumes afterwards, if it is still needed.
- When the owner's copy would have been rebuilt, that rebuild replaces T, on another node of the owner's site. So a lost site still starts none.
- If no other node can take it, as in a cluster of four, T is filled in. The first design had no way to do that, and would have left such a cluster thin for good, where today it rebuilds.

## What is promised

When an fsync returns, two copies can read back each write that it confirms, as today. What T lacks was on three full copies. If the owner's disk is intact, the owner and T together hold everything, even after C is destroyed and A is lost.

The horizon counts a copy that has flushed, even if it is bare or damaged. Such a copy confirms writes today too, and its repair needs A or the owner, neither of which is ever erased meanwhile.
Holding the horizon back would not help, since T lacks the oldest bytes whatever its horizon is.
Links' targets, extended attributes and the trash's log are contents too, but only a serving primary reads any. Digestion needs no old bytes.

There are three limits.

- With B and C both destroyed, old bytes depend on A, as they do today. But today the volume stops, and with T it goes on. If A is lost too, a file's new end outlives its beginning.
- With one site lost and a second cut off, C and T confirm writes in one building. Today nobody would.
- If B's site returns and C's is lost before B has its seat back, A and B have no quorum. Today they have. Rule 10 keeps that window short, and every design that lends a vote has it.
  Rule 13 ends that outage. We first thought of changing the membership and then holding an ordinary election, but only a primary may issue a membership, and a crash between the two would forget that a loss was accepted.
  The first version ignored joint memberships as too rare. The first run on real nodes had one: the primary still held its lease when the owner returned, and began the return without a quorum. The model does not have this rule.

## The model

`testing/model` has two new models. `membership` checks joint consensus under a map that may be restored. `thin` assumes that, and tracks which writes each of five disks can read back, whatever its copy claims.
Disks may be emptied or go back, to a thin state too. It must fail when any of these rules is weakened:

| weakened rule | what it finds | steps |
| --- | --- | --- |
| T leaves out all that its source has (1) | Only one copy can read a confirmed write. | 5 |
| The horizon counts only A and C (1) | C is lost, A and T confirm a write, and no disk but A's bridges the gap after B's end. | 9 |
| A new copy is seated below the horizon (2) | The next thin copy and that one cannot restore the volume. | 10 |
| A second seat is lent (3) | Two thin copies make a quorum. | 11 |
| T exports below its horizon (6) | A copy lacks bytes, and does not know. | 8 |
| A thin disk counts in a full seat (7) | Two members are thin. | 10 |
| T serves (8) | A primary lacks bytes. | 9 |
| T passes for sound (9) | The owner is erased. | 9 |
| Sites are ignored, or not passed on to C's successor (11) | One site confirms alone. | 6, 8 |

We first had another rule, that the horizon must not rise while a member is thin. The model could not fail without it, because rule 2 already makes the owner reach any later horizon before it is seated.
Rules 2, 4 and 7 were missing from the first design.

The tests check about 1.6 million states of `thin`. By hand it has also held with two writes, three replacements and two lost disks (16 million), and with three, three and one (31 million). Both runs were before it could fill in.
It has no stamps, partial imports, damage or accepted losses. The tests below have those.

## The tests

- `store/tests/thin.rs` runs random histories through a thin copy, and compares a copy that has caught up from it with the reference model.
- `scenarios/thin.rs` in `replication` has a test for each history that we could think of, and a storm lends, returns and fills in seats among all the other faults. With rules 1, 3, 4, 7, 9, 10, 11 and 12 taken out, tests failed. Only the model shows that rule 2 is needed.
- `emberfs-sim --thin` runs the real planner and shared area. At each change of seats and each erasure it opens the disks as a power cut would leave them, and checks the horizon. With the horizon at the commit index and no guard on erasure, 23 of 29 seeds failed.

One of its first 700 seeds failed: an owner never finished catching up. The scenario kept 2 KB of history, and its records had 9 KB, so only a round without any write could have ended the import.
We first blamed the pacing, and took that off an owner's catch-up, which did not help. The limit is that of every catch-up, so the scenario's shortest history now holds four records.

With slow disks added, seed 1008 lost confirmed bytes. Only A and T had them, T was paused, and A's slow disk was emptied. T was replaced, and so became a former member with the last sound version.
The primary consulted it three times and never asked it for a patch, since a thin copy ranked below a damaged one. It was then given a full seat, and imported the damage over its sound bytes.
The last two sentences of rule 7 come from that. Neither the model nor 21 histories on real nodes had shown it.
With other timing the same seed got stuck. T was consulted, but asked only in the repair's next round, up to 4 s later, and a rebuild ended each consultation first. It is now asked at once.

The storm passed its 300 seeds. Storing the horizon in the journal then shifted every run's timing, and three failed. One more failed among the next 1,200.

| seed | what happened | the cause |
| --- | --- | --- |
| 40 | T was being filled in when A was emptied. C had the horizon's record, and could never import from T. | Rule 4 rested on the membership, which no longer named the seat. |
| 135 | An import skipped a chunk. | The test's own shared area cut its old records off when a refill began. The real one overwrites them. |
| 241 | An owner's return ended although the map had an older membership. No write was at risk. | The restored entry named the same three nodes. That could not happen while no copy returned within an epoch. The versions are now compared too. |
| 1451 | A primary began to serve with no record left to replay, not even its no-op record. | It had led as a thin copy, digested that record, and only then become able to serve. The engine takes the epoch's inode numbers from that record, so such a primary now steps down. |

So a few hundred seeds are not enough for this protocol. With the fixes, seeds 0 to 5,099 passed, and two of the next 9,900 failed.
In 5985 a copy learned a membership from the map, and a late message about the one before made it acknowledge that as the primary's. So it kept a thin seat that had been filled in.
In 10011 the storm was wrong: it emptied two members' disks, since only the disks named one of them. Someone else checked that change to the test.
By our reading, an incomplete primary that imports its own no-op record could reach the state of seed 1451 without any thin copy. No test has shown that.

Two of 1,600 seeds of `--thin --packs` lost nothing, but missed the simulator's minute for a rebuild. We had put both down to tiny chunks. Their traces showed four faults, and each has a test or a seed that failed without its fix.

| seed | what happened | now |
| --- | --- | --- |
| 1222 | A former thin copy that was given a full seat first caught up, and then imported everything. A learner tells its condition only once its log connects. | A learner of unknown condition is told at once that it may lack nothing. |
| 1222, with later timing | An owner was cut off during its return, and was then passed over for 30 s. In that time the loss of T's site stops the volume. | Only an owner that fails without having been away has to wait. |
| 45 | Two nodes had unfinished copies, and the planner heard of whichever had reported last. It chose the one with 0.6 MB over the one with 4.5. | It hears of the one that is being filled, or else of the one that has got furthest. |
| 45, with later timing | An owner's rounds of catching up never ended. Each took 60 to 300 ms, the history held 140 ms of writes, and the writers were too light to be slowed. A real node's history is far longer, but all its volumes share it. | Once a replica's rounds stop shrinking, its volume may keep up to 4 MiB beyond the bound, but at most as much again. Without that second limit `catching_up_ends_under_load` failed, whose journal has 64 KiB. We did not trace why. |

## On real nodes

These runs had a busy machine, volumes of few files, and seats lent after 1 to 5 s.

Nine nodes with 27 volumes lost a site, and 30 s later a server. Before, nine volumes stayed down. Now the longest gap between two fsyncs was 3.0 s, which is one takeover, and none of 14,865 was lost.
With five nodes, a death and then a reboot cost 2.9 s. Each is one run.

An independent test compared about 30 files with a model after each step of 21 histories, and found no loss and no wrong read. It had each pair of copies confirm alone, emptied each copy in turn, killed nodes during returns and
while T was filled in, damaged blocks, and ran backups and drains. It found that `accept-loss` did not say that the copy it chose was thin, while `status` advised draining the only node with the old mail. Both are corrected.

A second test had sites that flapped under load, old images on T and on the owners, restores of etcd to before and during a loan, and all survivors rebooted at once. It found no loss and no wrong read.
It found that a move to T waited instead of being refused, and that `node list` showed an absent owner as holding nothing.

A third, with the [audit](../testing/audit/README.md), had two faults in a row and a blank disk. Nothing was lost, but it found the worst fault of the planner. An unfinished copy shortens the grace from ten minutes to five seconds,
so that a rebuild resumes, and a cancelled thin copy counted as one. One hiccup thus had a rebooting server's volumes rebuilt. A thin copy now reports nothing, and starts afresh.

Beside release 0.5, no seat was lent until `finalize`, and a node that had run this release was rolled back. That is one run. The audit with Dovecot and slow disks passed too, with a second loss of power 20 s after the first.

Reseating was tried with C and T only paused and woken just after `accept-loss`, with the survivor killed then, with an emptied owner, and with a survivor that was behind. Nothing that the survivor had was lost, and later writes stayed on C and T as a fork.

## Speed

A survivor of a lost site takes 360 million files, so half an hour needs 200,000 a second. We had planned a new transfer of raw rows. A profile showed that the old one spent its time on seeks, and not on rows:
the exporter opened a scan for each file's extents, and the importer one for each file and one for each gap between inode numbers. So we kept the format, with its resumption and its handling of damage, and removed the seeks. Every rebuild gains from that.

| change | exporter, µs a file | importer | files a second |
| --- | --- | --- | --- |
| before | 23 to 26 | 26 to 29 | 18,000; 21,000 |
| One scan of all extents; three seeks to show that a batch of 256 items is new; rows in key order | 2.3 to 3.1 | 4.5 to 5.9 | 120,000; 161,000 |
| Short keys are built in one buffer | 2.0 to 2.6 | 5.5 to 5.9 | 124,000; 142,000 |
| A thin copy puts each chunk in place as the next arrives | 3.1 | 5.7 to 5.8 | 158,000; 162,000 |

These are two runs of `examples/transfer.rs` in `emberfs-rocks`, with a million files of three rows, without link-time optimization. The keys' share of a profile fell from 9% to 3%, which these times do not show.
The last change saves no processor time. It overlaps the two halves of the work, and puts the second under the pacer. Each chunk was still staged, and read back at once.
Leaving that out was measured later, when the machine's host was quieter, in three alternating runs:

| | importer, µs a file | files a second |
| --- | --- | --- |
| as in the last row above | 3.4 to 3.8 | 238,000; 233,000; 259,000 |
| A copy that has forfeited stages no chunk that only adds rows | 2.2 to 2.3 | 253,000; 288,000; 276,000 |

An independent test killed the importer three times, and each full copy once, amid an import of 30,000 files and one of 8,000 extents. The copy was seated, and `fsck` agreed. It did not try packs, or a full copy that forfeits.
Raising the limit on RocksDB's writes tenfold made no clear difference. Four nodes on that machine, on tmpfs, then lent the seat of a volume with a million files:

| beside | files a second | the fsyncs' p99 before, meanwhile and after, ms | p99 in each second; the loan begins in the eighth |
| --- | --- | --- | --- |
| nothing | 292,000 | | |
| 1,000 fsyncs a second | 229,000 | 0.34, **1.38**, 0.31 | 0.4 0.3 0.3 0.3 0.4 0.3 0.3 0.6 0.4 2.3 1.8 0.5 0.6 0.3 0.3 |
| the same | 221,000 | 0.29, **1.26**, 0.32 | 0.3 0.2 0.3 0.3 0.2 0.3 0.3 0.3 0.9 1.7 1.6 0.5 0.6 0.3 0.3 |
| the same, by `scripts/thin-transfer` on a quiet machine; medians of the seconds | 226,000 | 0.58, **1.25**, 0.52 | 0.7 0.6 0.5 0.6 0.6 0.6 0.5 0.8 2.2 1.3 2.4 1.1 0.6 0.5 0.5 |

So the rate is met, but **the p99 rises by 0.7 to 1 ms, where the aim was 0.5.** At 128 bytes a file the transfer is just below `rebuild_floor_mb`, so the pacer cannot slow it. We have not found which thread delays the fsyncs.
Files with more extents, and a volume of the target's 7.5 million files, have not been timed. With four busy cores for all the nodes the rate was 60,000 with staging. `scripts/thin-transfer` repeats the measurement, and gave 76,000 there without, for 300,000 files.

A primary makes four thin copies at a time. They share one rate, so 48 at once would all be seated at the end, and would each pin a snapshot until then.

## A slow survivor

T is put in the site that does not have the primary, so a commit takes the faster of C and T. But a slow primary hands over to C, and by rule 11 each commit then waited for it all the same.
So a straggler now counts as out of sync. The price is that C and T confirm alone while the link to A's site takes over 40 ms. For the same reason the leveler first gives away the volumes that are led beside their thin copy.

Nine nodes on four busy cores had 12 volumes, and seats were lent after 6 s. These are the fsyncs, at 200 a second, of the volumes that had a replica on the slow node and their primary elsewhere. No call failed.

| phase | p99, ms | p99 in each second |
| --- | --- | --- |
| before | 3.0 | 4.3 2.4 1.9 3.1 |
| a site is lost, and seats are lent | 5.1 | 7.2 5.1 2.5 4.2 5.4 4.0 9.2 19.2 4.0 2.6 3.0 2.0 |
| seated | 3.5 | 2.1 3.2 4.9 3.9 5.3 6.2 2.7 2.1 2.9 2.6 |
| one survivor is 100 ms away | 3.1 | 3.0 2.2 2.0 1.7 4.1 2.7 2.6 3.6 2.8 1.6 |
| ten seconds later | 3.2 | 3.1 3.9 2.7 2.8 3.4 3.3 2.8 2.7 3.2 3.0 |
| it is near again | 3.1 | 1.8 1.7 1.8 3.1 3.6 |
| it dies | 2.8 | 5.7 2.9 3.1 3.0 2.8 3.4 2.7 2.2 1.8 |

The longest fsync took 2.9 s, which is one takeover, after that death. The noise here is more than a fifth, so the run shows only that none of the 100 ms reaches these volumes.

## A site and then a server, with 48 nodes

`scripts/lose-site-and-server DIR --led 1` runs 48 nodes and a real etcd. They shared four cores of a busy machine, in a build without LTO, with 48 small volumes and 190 fsyncs a second through the bare mount.
Each probe waits for its own call, so a stall counts once, in the second in which it began. Seats are lent after 10 s. This is the second of two runs.

| phase | seconds | fsyncs | p99, ms | the longest, s | p99 in each second |
| --- | --- | --- | --- | --- | --- |
| before | 12 | 2,284 | 12 | 0.02 | 12 12 12 12 16 15 13 11 10 11 13 11 |
| 16 nodes die, and their seats are lent | 21 | 3,699 | 197 | 3.03 | 2990 122 84 59 73 51 109 22 113 114 128 209 65 82 71 37 82 15 33 38 |
| seated | 12 | 2,267 | 26 | 0.04 | 25 24 34 21 17 24 27 26 28 21 27 31 |
| all 32 survivors are killed and started in turn | 191 | 34,478 | 83 | 2.99 | 106 26 30 24 29 72 144 2489 21 23 27 78 95 21 and so on |
| one survivor's flushes take 100 ms | 13 | 2,469 | 200 | 0.21 | 164 132 186 205 201 203 200 210 200 203 205 207 124 |
| the survivor that leads the most dies | 12 | 2,228 | 28 | 2.63 | 2497 60 28 34 29 37 19 15 25 17 18 15 |

No call failed on a server that was up. None of 49,880 synced messages was missing, when read without the site and the server, and again once every copy had its seat back, which took 2 s.
The first run lost none of 48,521, and its longest call took 3.10 s. But the server that it killed had just rebooted, and led nothing, so the script now chooses its victims.

| the slow survivor | fsyncs | p99, ms |
| --- | --- | --- |
| has no copy of the volume | 2,285 | 60 |
| is a replica, and shares its site with another copy | 26 | 22 |
| **is a replica, and is alone in its site** | 40 | **212** |
| leads the volume, or is the caller | 118 | 213 |

**So a slow disk misses the target of a fifth in one layout** (TH1). A takeover or the leveler can leave a volume with the full copy in T's site. By rule 11 each commit then waits for the third, and a flush of 100 ms makes it neither sick nor a straggler.
Counting it as a straggler would hide the delay, but one site would then confirm mail alone for as long as that disk is slow. We kept the second site. Handing the volume to the slow node does not help, since its flush is needed either way. Moving T to the other site does, and [came later](bugs/th1-thin-copy-beside-its-primary.md).

With four volumes a node, the engine threads filled the four cores, and one node took over 11 s to start. We stopped that run.

## What is left

1. A site's loss has run with 48 nodes only on one machine, and with small volumes.
2. If only T is left, and both full copies are destroyed, empty servers must first take their numbers. If `accept-loss` gives up writes that the owner has digested, rule 12 does not work, and rule 13 leaves a diverged owner, which must be emptied.
   Four nodes cannot use rule 13, since two are too few to give up the other two.
3. A thin copy's own bare or damaged state is not reported to its primary.
4. A rebuild that is already under way for the absent copy, as after `node drain`, keeps its seat from being lent. One that replaces T keeps a failed T from being replaced by another thin copy.
5. Like any copy, an owner catches up only in a round without writes if the primary's history holds less than a record.
6. The round numbers of rule 10 could replace the refusal to let a full copy rejoin in the same epoch.
