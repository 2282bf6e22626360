# The fourteenth check of the promises

**On the release programs of f7d115b8, promises 1 to 4 held in nine runs, with 6.7 million calls. Promise 5 did not: two renames took 6.1 and 6.2 s (Y6).** Six runs passed, and `crowds` was one of them, for the first time.
The attacks before that found one loss, which has been fixed. The reviewer wrote none of the product's code.

## The audits of f7d115b8

Each had eight cores, which it shared with the full test suite at a load average of 65 to 180. None was repeated. The seeds were new, and clocks were trusted unless a row says otherwise.
No fsynced write was lost, no read was stale, no lock had two holders, and no watcher was told late. No takeover that was timed came more than 1.04 s after its lease's end.

| run | calls | fsyncs | faults and commands | longest call, s | rules broken |
| --- | ---: | ---: | ---: | ---: | --- |
| `random-plan 9130001 110 all` | 798,203 | 62,121 | 15 | 6.17 | `deadline` 2 |
| `random-plan 9130002 110 all`, untrusted | 701,473 | 61,918 | 17 | 4.42 | `available` 1 |
| `random-plan 9130003 110 all thin`, with polling | 815,034 | 59,634 | 13 | 4.40 | |
| `random-plan 9130004 60`, `RATE=1667` | 906,745 | 201,192 | 5 | 4.59 | |
| `crowds` | 495,829 | 26,156 | 9 | 4.44 | |
| `apart`, stopped clocks | 390,857 | 45,962 | 7 | 4.12 | `available` 4 |
| `deferring`, mdbox, untrusted | 223,098 | 13,260 | 14 | 4.41 | |
| `q-upgrade`, from 44dbb9e9 | 1,680,663 | 155,288 | 65 | 3.56 | |
| `thin-sites` | 664,761 | 30,165 | 7 | 4.23 | |

1. **The two renames** were on the bare mount. They queued for the kernel's lock behind renames that waited out a paused node, and then behind ones that met a killed daemon, 3 s later. That is Y6.
2. **The five errors** were all waits for a lock, which its primary failed after over 4 s. We followed two. In one, the holder's node had crashed while another volume was down, and the lock passed on as that returned. In the other, the holder's node was cut off from the primary.
   That fits what [the manual](../../docs/semantics.md#locks) says of a holder that uses a volume which is down or cut off, and the audit does not excuse it. We did not find which change the primary waited for.

**The target's load was not reached:** the run that asked for 1,667 fsyncs a second on each node made about 670. Backups, the standby, slow disks, clients without copies and `detect_pauses` were not audited.

Clients without copies, lasting file handles and fixes to the standby were merged after that. So two more runs followed on the release programs of 7d8ecb8e, and **both passed**. They use none of those features.

| run | calls | fsyncs | faults and commands | longest call, s |
| --- | ---: | ---: | ---: | ---: |
| `random-plan 9130005 80 all` | 622,472 | 47,904 | 10 | 3.96 |
| `random-plan 9130006 80 all`, untrusted | 508,581 | 46,361 | 16 | 4.07 |

Five earlier runs, on quick builds of the branches and three cores, had 1.5 million calls and two breaches:

- A directory's rename failed after 2.5 s. It had queued behind renames that waited out one fault, and was charged for that when a second came (J15b, J15c).
- A create took 5.08 s after all nodes had lost power. The volume was back after 3.1 s, and the create was the last of a queue for one directory (Y2). [The eleventh check](promise-check-11.md) had late opens at such a moment too.

The runs below also had three cores, of a machine whose load average was 60 to 170. So they show losses and wrong answers, and say little about promise 5.

## What the attacks found

Each began by reading the code behind a promise. All were then shown on the release programs of f71ca5d9.

| subject | found | since |
| --- | --- | --- |
| Lock families | **A loss.** A reload paired a process's kept locks with their entries only by descriptor, or by holder. So an `fcntl` lock and a `flock`, or two lock files, could swap families. A child then overwrote the next holder's synced record, in four shapes of eight. | Fixed (TL3q) |
| Promise 5 | The upgrade of a lazy directory began a new deadline. Across two faults, six kinds of call of 28 took 7 to 8 s, on a quiet cluster. | Fixed, but for a `fork` that took 7.0 s once in 1,000 calls (Y13) |
| `rebalance` | A volume whose primary missed the survey counted as empty. With one daemon paused, it planned four more copies for the two fullest nodes, and said nothing. | Fixed |
| Intent files | Each was searched every millisecond. With 512 open files in each of five processes, that was a third of a saturated engine thread. | Fixed |
| The pacing of large messages, the callers' window, threads that give way, the engine threads' balancer, DF4 | Nothing, by reading. The first four only decide when something runs. | |

These were attacked before they were merged:

| subject | how | found |
| --- | --- | --- |
| More directories in a channel's cache; the library's reading of its umask | 7,100 calls held against a local directory, while four others changed three volumes that kept moving | Nothing |
| Turns that leave the permits alone | Reading | A permit could be revoked without an output, which would not have ended such a turn. No case could be made, and it now has one. |
| Renewals of plain processes; commits ahead of overdue calls | Reading; an audit of 124,000 calls for the second | Nothing |
| A spare exit guard | 8 programs that had closed every descriptor of the library, across five faults | Nothing |
| Thin copies without staging | Six kills within imports of 30,000 files, then `fsck`. No packs. | Nothing |
| A shorter term while takeovers are slow | An audit of 161,000 calls; steady round trips of 300 to 560 ms | From 400 ms on, a far node's reads stalled without a fault. The term is now short only below 330 ms. |
| A case that may say that its fault missed | Reading | In three cases a miss could have hidden a failure of the product. They were mended. |

## Why `crowds` had never passed

**Its rule failed on speed.** A shard has room for 8,192 lazy files of large processes, and further opens go through the mount, where a create waits for its commit. All five processes used one directory, in which the kernel lets one create go at a time.
Beside the load that gave about ten files a second, so each run ended with 8,800 to 18,000 files. The rule was also too weak, since it passed a file that could not be read.
The plan now opens all 50,000 before its faults, removes some, and excuses no error. Another reviewer found that stricter.

**Its late listing was Y13.** The other late calls that we read, of 5.0 to 5.6 s, had no such cause:

- Two had been under way for over a second when their node was cut off and its daemon killed. A deadline counts from the fault, and not from slow steps before it (Y11).
- The rest followed a restart or a takeover, after which the node answered a tenth to a half of its usual calls for two or three seconds (Y2). A daemon took 1.0 to 1.5 s to start.

`calls_across_two_faults.py` was the better tool, since it needs hardly any processor time. We did not go back to the runs of J15 and J26, whose tapes are gone.

## What the audit has learned

[The patch](planted-bugs.patch) has the planted bugs. `PLANT=NAME` among a run's settings picks one.

| subject | plan | planted bug | what it broke |
| --- | --- | --- | --- |
| Machines that are apart | `apart`, or `ROUND_TRIP_US` | `one-copy`: a primary commits what only it has flushed | `hasty`, 2,093 times, with no fault, at 8 ms. The release passed. **At 1 ms it broke nothing**, since no flush was that quick. |
| 50,000 open files | `crowds` | `few-files`: a new daemon reads only 32,768 entries | `crowd`: 860 of 2,500 nameless files were gone, 25 s after a reload |
| Short programs | `crowds` | Release 0.5 | `crowd`: 8 of 1,857 had exited with 0 over a lost file |
| An upgrade from 0.5 | The first 100 s of `q-upgrade` | `new-message`: a message of version 5 is sent early | `available`, `errors`, `reclaimed` and `takeover` |

Three of those four went unseen at first, which is why they were worth planting:

- A primary asks about 320 nameless files a second, and had not reached the lost ones among 25,000. Then `ESTALE` was excused, since the reload had lasted two thirds of a term.
- The short programs' volumes had moved away before their nodes were cut off. The plan now moves them back.
- A journal that is mirrored before `finalize` broke nothing in three rollbacks, and we dropped that bug.

This kernel has no `netem`, so `cable.c` delays frames between two TAP devices.

The self-test crashed once on busy cores, because five mutations needed a reader that had made 200 or 300 calls. They now write their own stale read.
