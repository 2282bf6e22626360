# The simulator, and what it found

> - **Problem.** Most faults that matter are too rare to meet on real machines, and too hard to
>   repeat there.
> - **Options.** A general linearizability checker, or rules about when a change became permanent.
> - **Decision.** A deterministic simulator runs the shipped core under seeded faults, and its
>   checker uses the rules. A seed took about 75 ms. The page lists the bugs that it found.

`crates/sim` runs the engine, replication, the journal and the shared area, as they ship, in virtual
time. `crates/history` makes the workload and judges the answers. It was written from the promises and
the rules, and knows only POSIX calls, so `emberfs check` uses it on real mounts too.

    cargo run -p emberfs-sim -- 0 --count 2000        # seeds 0 to 1,999, on every core
    cargo run -p emberfs-sim -- 17 --trace            # every message and call of one
    cargo run -p emberfs-sim -- 0 --count 500 --plant SkipFence
    cargo run -p emberfs-sim -- 0 --count 500 --killing   # processes die in the middle of their calls
    cargo run -p emberfs-sim -- 0 --count 500 --harsh     # planners, graceful stops, and an operator

A seed is 3 to 5 nodes, 1 to 3 volumes, up to 12 mishaps and about 2,000 calls, and takes about 75 ms
of one core (on a busy machine). Any change to the code changes every seed's run, so the seed numbers
below are history. What is kept of a bug is the shape of its scenario, in `tests/found.rs`; each of
those tests was seen to fail with its fix taken out.

## How the answers are judged

A general test for linearizability does not fit. It searches, so it does not scale, and it would be
wrong: a write that has returned may be lost until something shows it to be permanent. So the checker
finds, for each change, the first moment at which it was *settled*: somebody read it, an fsync covered
it, or its writer's next change was settled with no error in between. Every later read must reflect
it. Each write stores a stamp of its own, so all this is sorts and sweeps: a million calls take about
a second. Why a change was settled says which promise a read that misses it has broken.

One reading is stricter than the five promises, and it found most of the bugs below. By R2 an fsync
covers every write to the file that has returned, on any machine. Another machine cannot know of a
write that is lost, so the check is: *if the write survives*, it was visible once that fsync returned.

## Bugs in the system

| bug | how it showed | fix |
| --- | --- | --- |
| Logged writes that waited for a recall were queued in their own node's route, where the primary did not see them. Another node's fsync did not cover them, and they could land on top of a later, fsynced write. | with the next, 22 of the first 3,000 seeds | Other nodes' calls on the file wait for them (R9). |
| The permit to log covered files on which another node had the write lease, so two machines wrote one file without waiting and their writes were reordered. It needed no fault. | seeds 115, 873 | A write lease is granted only after the permit has been withdrawn and the logs drained. |
| A handover with a full journal passed logged writes on to the successor, and other nodes' calls got there first. | 5 of 200 seeds aimed at it, after the model suggested it | The primary leaves only once they are made. |
| A replica half way through an import was ahead of what a new primary knew to be committed. It could not acknowledge until it had imported, and the primary could not export until it had committed. | seed 3570: no progress | The importer's request says how far the stream is committed. Replication's own tests found it at the same time, and that fix was kept. |
| An `open` is a lookup and then an open. A late message answered the first after 4.7 s, the second got a fresh deadline, and the call took 9.6 s. | seeds 2769, 4963, 8314 | The deadline runs from when the primary fell silent, as R11 says. |
| The same on a primary that was cut off: it still heard from itself. 5.2 s and 6.0 s. | seeds 685, 4784 | It counts as silent from when its lease stopped growing. |
| The same once more, by 90 ms: an idle route notices silence only at its next renewal. | the test kept for the first | A late answer dates the silence from when it was asked for. |
| A write that had waited out a takeover was then paced, and took 5.1 s. | seed 19236 | A pause ends at the call's deadline. The seed passed with the fix; two scenarios aimed at it did not reach it, so it has no test of its own. |
| One damaged byte in the journal's version number made the node refuse to start. | seed 21553 | The label holds the number twice. |

The second fix has a price. While any other node has a write lease in a volume, and for a second
after one has wanted one, the primary's own processes wait for the node on each write there. A permit
for each file would avoid that, but a mail fleet's volumes are written from their own server.

## 100,000 seeds

Seeds 0 to 44,999 ran at e102564, and the rest at d2f58bc, which has the last two fixes above: about
16 minutes on 8 cores of a busy machine. **None gave a wrong answer, lost data or failed to recover.
Five failed:** the two above, and three that were fixed later.

Those three (50149, 90347 and 99661) are an `open` that took 5.3, 5.6 and 5.003 s while the network was
losing and delaying messages around a change of primary. Its lookup was answered late, and its second
request then waited afresh; each alone was within 5 s. The engine cannot see where a system call ends,
so it guesses: a call by path that comes within 20 ms of a late lookup by the same process inherits its
deadline, but gets at least 300 ms. We had rejected this, as it leaves the first calls after a takeover
so little. It leaves them no less than the writes that waited out the same takeover have.

In 90347 the volume then had no primary for 6.4 s. We had taken the start of that for a handover, and
it was not. A message from the *previous* takeover arrived late, a replica that had no promise yet took
it for agreement, and its claim deposed a healthy primary, whose lease had then to run out. Such a
message is now ignored. The last 2 s of the gap went on that replica's claim, which could not win, and
on late copies of it, for each of which the others made way. Such a claim is now withdrawn
([replication.md](replication.md#claims-that-come-to-nothing)).

Further sweeps while these were being closed found two more delays, both as a call that failed after the
cluster had seemed whole again:

- **2 of 30,000 seeds (20748, 23848):** a link that had held messages back was healed, and a complaint
  from seconds before deposed a healthy primary. We traced that in part for the second, and the first
  has the same pattern of epochs. A complaint now carries an echo, and counts for one second only.
- **1 of 2,000 (1371):** a replica that had just found its primary again chose to import from the other
  replica, which had just died, and lost 0.6 s. It now turns to the primary as soon as that answers.
  The simulator's test for "whole" is also too easy here: it does not ask how far behind a replica is.

Each fix has a directed test, in `engine` or `replication`, that failed before it.

| reached | times |
| --- | --- |
| calls | 171,618,644 |
| calls that failed or were cut short | 4,144,504 |
| epochs claimed after the first | 225,499 |
| daemons restarted | 308,239 |
| disks lost, put back old or damaged | 125,267 |
| nodes destroyed for good | 18,893 |
| copies moved to another node | 17,330 |
| snapshots imported | 98,065 |
| processes fenced | 104,374 |
| calls answered, and writes made, under a file lease | 41,339,968 and 15,780,263 |
| file leases recalled | 3,967,155 |
| writes logged under a permit | 2,090,615 |

## 100,000 seeds again

At 670e7ae, with all of the fixes above, **none of seeds 0 to 99,999 failed**. Nor had any at 9812a62,
just before. It took under seven minutes on 16 cores, in ten runs of `--count 10000`. A change to the
code changes what each seed does, so this is a fresh sample, and no replay of the seeds that had failed.

| reached | times |
| --- | --- |
| calls | 173,144,098 |
| calls that failed or were cut short | 4,252,363 |
| epochs claimed after the first | 231,694 |
| daemons restarted | 321,355 |
| disks lost, put back old or damaged | 129,471 |
| nodes destroyed for good | 18,894 |
| copies moved to another node | 18,227 |
| snapshots imported | 102,963 |
| processes fenced | 112,725 |

## 20,000 seeds, with imports staged

A quarter of the seeds now also aim a lost disk at two copies that are importing
([imports.md](imports.md)). At b1d5ec4 none of seeds 0 to 19,999 failed, with 2,162 such losses. At
6e53862 one did, 12353: a claim's winner had left the map naming a former copy. That was fixed, and at 8d917be
none of the 20,000 failed.

## 100,000 seeds, after watches and heirs

At 38a55b8, two of seeds 0 to 99,999 failed. Neither lost data or gave a wrong answer.

- **22482: three volumes were stuck for good.** Three journals of 512 KB were full of two volumes' uncommitted
  records, each lacking some of the other's, and none had room for the opening that would have committed
  them. A volume's uncommitted records now get a quarter of a journal. That only narrowed it, and it was
  [ended later](full-journals.md).
- **69642: `EIO` just after the run had judged all to be well.** One copy was gone for good, and the
  other replica was putting a repair in place, so for some 200 ms nothing could commit. Its node was still
  failing calls at once after an earlier outage, where it would otherwise have waited. It was opening a session,
  and heard nothing from the primary until that was committed. The primary now says at once that it is there.

At 56c0952, with the first mended, 69642 is the only one of the 100,000 that fails.

## After full journals, pieces and the shorter term

We meant to run 200,000 seeds on one commit, and on a busy machine did not get there. None of these gave a wrong
answer, lost data or was stuck.

| commit | seeds | failed |
| --- | --- | --- |
| 378db7a, but for a rebase | 100,000 to 134,999 | 0 |
| ebc2130 | 0 to 52,499 | 1 |
| b915e62 | 0 to 12,499 | 1 |
| abbbe12 | 0 to 49,999 | 1 |

Each failure (21585, 10192 and 22354 in turn) is an `open` that got `EIO` when all was well, just after another call of its node
had been answered late. It was taken to have queued behind that one, and given [what was left](deadlines.md).

## 200,000 seeds on one commit

At a08919c, seeds 0 to 99,999 passed, and one of the next 100,000 did not. **140069 broke promise 2.** A process had logged two
appends. The first timed out behind a dead node's lease, and the process was fenced, had its error, and exited. That lifted the
fence while the second was still queued, and the second was then made. An exit now first refuses what the fence would have.

With that mended, at 33dfc4b, one of seeds 200,000 to 299,999 fails. In **227856** opens get `EIO` 0.9 s after a node was destroyed,
when the run has judged all to be well. No answer is wrong. The volume's commits had been stuck for 6 s while its only other copy
caught up, and the primary had said so in every renewal. They resumed at 20.00 s. An idle session is renewed only every 250 ms, so at
20.16 s one route still counted the primary as silent since 16.37 s, and gave a new lookup the 6 ms that were left of its deadline.
The primary now makes every session renew as soon as stuck commits resume. A seed's run changes with the code, so a directed test
in `engine/tests/directed/deadlines.rs` keeps the case too.

Only the seeds that we had always run were clean. New ones are worth their five minutes.

## What it missed

`emberfs check` found, on real nodes, a leased write that was missed by another machine's fsync after
a takeover and turned up later. The checker has the rule, but some 30,000 random seeds had not made the
case: the holder must have no copy, be cut off just before the primary dies, and come back in time,
while others read the file and nobody writes it. Aimed at that, the simulator finds it too.

## Mistakes in the simulator

- **Every client fsynced.** So on a node that was cut off all of them were stuck at once, and nobody
  was left to be served a stale block: a skipped lease check went unnoticed in 1,000 seeds. With
  clients that only read or never wait, and nodes kept from the map, it shows in 9 of 1,000.
- **A fix hid a path.** Once remote write leases withdrew the permit, hardly anything was logged, and
  200 seeds aimed at the handover bug were clean. Three runs in ten now have only the primary's own
  processes write much.
- **A killed daemon kept its store's unsaved state**, which the next took to be durable, and a power
  cut then lost fsynced data (seed 57). The real store has no log of its own and loses that state with
  the process, so the model was wrong and was changed.
- **The five seconds were first relaxed too far.** For a while the checker allowed an open 10 s under
  faults on two nodes. With that, the test of the 9.6 s open passed even without its fix, so it went.
  The last such allowance, for slow disks, has gone too ([deadlines.md](deadlines.md)).
- **A volume counted as whole while its primary had any lease left.** In seed 66814 its replicas had stopped
  renewing before the last fault ended, so reading back met the takeover that had to follow.

## The planted bugs

`tests/planted.rs` runs each under the trouble that exposes it, demands that the checker names the
rule, and that the same seed is clean without it. Under the general mix some are rare, which says how
thinly random seeds cover a narrow window: of 1,000, `SkipFlush` showed in 2, `SkipEpochCheck` in 3,
`SkipLeaseCheck` in 9 and `MoveLeaseEarly` in none, while `SkipRecall` showed in 43 of 48.

## Not simulated

The shell itself (FUSE, sockets, RocksDB, the library's rings), a full disk,
a crash between two writes to the ledger, shared and byte-range locks, `O_SYNC`, links, and
renames over a name that exists.
