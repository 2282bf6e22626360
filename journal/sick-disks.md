# Full and slow disks: carry on without them

> - **Problem.** One full replica gave `ENOSPC` on every volume that it held. A primary with a crawling
>   disk gave gaps of 10 s and `EIO` beside two sound replicas. Overwriting one file could fill a disk.
> - **Options.** Go on sending records to a full replica, erase its copy, or suspend it. Judge slowness
>   against the other copies, or by fixed limits.
> - **Decision** (R19). Each node judges its own disk by fixed limits. A sick primary hands over, and a
>   full replica imports only removals. With the primary at 450 ms a flush, 40 writers made 7,900 to
>   9,000 fsyncs in each of eight periods of 5 s, with no error (on a busy machine).

An audit on five machines found all three faults. The options that we did not choose were weighed on paper, and not built.

## A full replica

| option | why not |
| --- | --- |
| Go on sending it records until its journal is full | Its one digest thread then waits for room for ever. The deletions and erasures that would make room are queued behind that job. |
| Suspend it as soon as space is low | Equal disks reach that level within moments of each other. The first would miss the deletions that the operator then makes. |
| Erase its copy, and fill it again later | A log file that fills the disk for a minute would cost a whole rebuild. |
| Let it try an ordinary import from time to time | Every attempt that succeeds uses up some of the reserve, until none is left for deleting. |
| **Suspend it at a second level, and import only removals** | Chosen. |

So there are two levels. At *low* a volume no longer counts on the copy, and refuses new data if fewer than two copies have room. The copy
still follows. At *full*, up to 512 MB later, it is sent nothing while the volume takes data. Room for two journals is left even then.

That room once ran out in two ways on a disk of 160 MB, and digestion then waited for ever, with the deletions queued behind it:

- A test failed about once in ten runs on two busy processors. The flow control window was measured over the records in the primary's memory, so it slid
  on as the primary trimmed its history, and a replica with a journal of 32 MiB held up to 66 MiB of undigested records. The window now stays where it began.
- A full replica is sent what it has missed as soon as a commit needs it, which can be a second journal's worth. We had kept room for only one. This was
  our first guess at the failing test, and wrong, but a test that pauses the other replica shows it. If a full replica is needed many times, the room can still run out.

A suspended copy never sees a deletion, so a replica that a volume has outgrown would stay full for ever. It therefore asks for an export
that lists only the files that are gone. That needs no room, but the copy is then incomplete until an ordinary import has ended.
The first such import comes after 5 s, so a short spell costs nothing.

RocksDB writes a manifest when it opens. If there is no room for that, the node opens it read-only, serves its mount, and restarts its daemon
cleanly once there is room. A second ballast for starting would have been less code, but whatever fills the disk can take it back.

## A slow disk

The obvious test is relative: the primary's journal is fuller than its replicas'. But a node's replicas are spread over eleven peers, so that is
true in every burst, and every burst would move volumes away from their users. The limits in `disk_health.rs` are fixed instead.
The other copies matter only in that two of them must be sound before anything moves.

## What the simulator found

It now fails a run in which only disks are sick, every volume has two sound ones, and a call fails.

    cargo run -p emberfs-sim -- 0 --count 2000 --sick-disks [--cramped]

Our first version passed the audit's two scripts, and failed 5 of 600 such seeds, and 24 of 146 with small journals.

| what went wrong | now |
| --- | --- |
| A new primary gave `ENOSPC` until its other replica had first answered. | A replica counts as having room unless something is known against it. |
| A handover must first commit leased and logged writes, and the sick primary's journal had no room for them. | They may wait in its memory. The two replicas commit them. |
| A replica was importing from the sick primary, so there was no second copy to move to. | It leaves a slow source. |
| Reads ended now and then, so the disk never counted as hung, yet the handover waited for one. | A read that takes 2.5 s makes the primary let its lease run out. |
| The flush that frees room in the journal carries no entry, and nothing timed it. | A journal that stays full for a second counts as a slow disk, whatever the cause. |
| Under a light load the journal never filled, so a hung shared area went unnoticed until a call had waited 2.5 s for a read (4 of 1.1 million seeds). | A shared area that finishes no digest or checkpoint for 4 s counts as a slow disk. |

**A wrong guess** was that the rate of checkpoints would catch the last case too. A replica with a full journal digests from memory, so the
rate looked healthy while the node's own volumes stood still.

A read that hangs is still not covered: see [the known issues](../docs/known-issues.md).

The rule of 4 s moves no volume in a burst, because any finished job restarts the count, and a pause of the node does not count. On five machines,
40 writers of 1 MiB ran unhindered for 20 s, three times, and no epoch changed.

## Bursts on disks that are all slow

[The audit of 6f96947](checks/audit.md#the-earlier-audits) held five disks to 12 MiB/s under bursts, and hundreds of unrelated calls failed. We reproduced that on one machine, with
a loop device for each node and the kernel's block throttle. The cause was that nothing limited the bytes that were queued ahead of mail.

| what went wrong | now |
| --- | --- |
| Every large write entered the stream at once. Forty of them took over 3 s to flush, so the disks counted as hung, calls timed out, and sessions ended. | The primary parks a write of 256 KiB or more while 4 MiB is uncommitted, or 1 MiB if commits are slow (`large_writes.rs`). |
| Writes were acknowledged before their commit: up to 64 MiB on the primary's node, and 8 MiB under each other node's leases. | 4 MiB, and 1 MiB. |
| A lagging replica slowed nobody, even if both lagged. Its journal filled, which stopped the volumes that its own node led. | If most of a volume's disks are slow, writers wait for the fullest journal among them. |
| A pause lasted at most 1 s, so each writer of 1 MiB still wrote 1 MiB/s. | Through the library it may last 3 s. Large writes also leave the last of a journal to small ones. |
| An unanswered write was sent again, with its data, several times a second. | A large write is sent again once a second. |

On five machines of three cores, each node had eight writers of 1 MiB, five that delivered 4 KB, and three that delivered 100 KB, in five volumes. The limits began
3 s into the burst. These are single runs. "Before" is 6386a63 with the rule of 4 s. A writer repeats a failed call at once, which inflates its count.

| the disks | other calls that failed: before | after | the large writers' failed calls: before | after |
| --- | --- | --- | --- | --- |
| all at 12 MiB/s for 12 s | 217 | 0 | 746 | 38 |
| the same for 43 s, with three large writers on each node | 2,551 | 0 | 41,295 | 87 |
| all at 40 MiB/s for 23 s | 1,660 | 0 | 78,290 | 8 |
| all at 80 MiB/s for 23 s | 72 | 0 | 284 | 8 |
| one at 5 MiB/s for 17 s | 7 | 0 | 84 | 0 |

Afterwards the longest call took 3.7 s, and the longest of the other calls 2.1 s. With no limit, the large writers made 4,124 writes in 20 s before and 4,712 after, but
their longest wait rose from 1.3 to 2.2 s.

**Large writes can still fail.** Five disks of 12 MiB/s take 10 MiB/s in all, since each byte is written twice on three of them. Forty writers of 1 MiB then need 4 s each
on average, so some must either fail or wait for over 5 s. We chose to fail them, before they have changed anything. On the faster disks, we think that a journal stayed
nearly full for over 3 s, because a checkpoint frees its space all at once.

**A lone writer could fail too**, as `bench takeover` once did while it filled a journal. Copies free their journals at different moments, so one slow
replica was often 90% full beside a primary at 60 to 80%, and no large write entered until that replica's next checkpoint. Now a volume takes one
large write every 2 s at any pressure, unless its primary's own journal is 90% full. Without that last condition, large writes took the space that mail needed.
We did not return short writes instead, because a write of up to 1 MiB is promised to be atomic.

These were tried on the one machine, which was very busy, and dropped:

| option | why not |
| --- | --- |
| Only pace writers by the age of the oldest uncommitted record | The first wave is in the stream before any pause. Up to 130 deliveries' calls failed in a run. |
| Give large writes a deadline of 4.5 s | Calls took up to 5.6 s. |
| Keep digestion within 8 MiB of writeback, to shorten checkpoints | Checkpoints stayed about 9 s apart, and about as many writes failed. |
| Hand over only to a replica that does not lag | About as many volumes moved: up to six of ten in a run. |

## Garbage

Free space used to be compared with one limit, whatever was waiting to be reclaimed, and only then did cleaning hurry. Now cleaning hurries in the
last quarter of a small disk, or the last 4 GB of a large one. There digestion may use up half of what is left in each second. The rate
therefore settles where cleaning keeps up, and the existing pacing slows the writers. No new throttle was needed in the core.

Two loops of `dd bs=32M conv=notrunc` ran for 12 s, with three nodes on one tmpfs of 2 GB (a busy machine, one run each). At 36a99df,
28 of 199 failed with `ENOSPC`. Now none of 81 did. So on a disk this small the writers go at about half the speed, and a disk with room is not affected.

We first meant to slow digestion only while there was garbage. That figure is up to 250 ms old, which at full speed is hundreds of megabytes.
And nodes that share a disk cannot see each other's garbage. The price of the simpler rule is that a disk which really fills takes some ten seconds longer to say so.
