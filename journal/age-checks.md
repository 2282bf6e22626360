# Checking a node's age in every election, and having its peers remember it (DK7, U5)

> - **Problem.** A journal was [compared with its watermark](journal-watermarks.md) once, as its daemon started. A machine that is reverted with its memory does not start.
> - **Options.** What to compare, when, who reads etcd, and where else the evidence can lie.
> - **Decision.** One pure judge, `JournalAge`, compares the watermark with what the daemon accounts for. No copy votes or wins without it. Peers remember each other's positions.

## What to compare

| option | why not |
| --- | --- |
| The journal's present end | A reverted primary goes on appending, and passes its watermark within seconds. |
| The watermark's revision | A write whose answer was lost looks the same. |
| **The last position that this daemon has offered, or found at its start** | Anything beyond it was stored in a life that the daemon has forgotten, however its journal has grown. |

The position is taken before the watermark is read, and the raise is a compare-and-swap. So a revert between any two steps is either seen or harmless.

## When

| option | result in the replication tests |
| --- | --- |
| After a pause | Not tried. A real revert sets the clock back too, so nothing shows it. |
| Once the epoch is claimed | The strictest. But a slow etcd then delays an election twice, and it times out. With etcd 0.9 s away, writes stopped for 3.06 s, where the test allows 1.5 s. |
| Once, as the pre-votes agree | That passed, but a second election in the same outage was as slow as before. |
| **Whenever the pre-votes agree and no election is under way, for the next epoch** | Every takeover test passes unchanged. |

An early check could be stale in one way. The snapshot is taken during a takeover whose claim never lands, and after the revert that takeover goes on. The check is therefore dropped when the primary returns.

A voter did not need etcd before, and takeovers beside a partial cut rely on that. So a copy that has no answer after 200 ms asks its peers to read for it. Release 0.6 cannot, so before version 6 a failed read lets the copy vote ([DA4](bugs/da4-vote-without-the-map.md)).
We also thought of having the candidate read every voter's watermark. That needs version 6 for any protection, and a second path for a claim that is made for another copy.

A primary and its replica that go back to the same moment hold no election. Only a read for each call could stop them at once. They are checked when their watch resumes, every 10 s, and by their peers.

## Peers as witnesses

We had argued that only a third machine in each `fsync` could shorten the watermark's interval. That holds only for an interval of zero.
A heartbeat is now followed by the journal's position, if that has changed or 0.5 s have passed. A peer keeps the last in memory, through the sender's restarts, and sends it back if it later hears of less.
The node judges for itself, so a late message raises no alarm. This cannot help if every peer restarts too, which is what remains of U5 and S9r.

It has a price. Two disks that go back by a second now need `accept-loss` even if the third copy has everything, as they did after 10 s. A node cannot know what its missing entries were.

## Not failing open

| hole | now |
| --- | --- |
| An earlier release overwrites the watermark (DK1). | The positions are also under a key that only version 6 has. A disk that has not recorded version 6 is behind that key, whatever the old release has appended. |
| The watermark named four journals (DK4). | It names 64, and a full one takes any other for behind. Taking every unknown journal for behind would cost all marks if etcd were restored to before a change of `journal_mb`. |
| The note of an unchecked start is damaged (DK5), unwritable, or missed by a crash. | It has a checksum and a fixed length, and every run writes it. Damage counts as behind. Without the last run's note, the watermark must name the journal. |
| A restart proof skipped the check. | A snapshot has the proof too, so a reload is checked like any start. |
| A new `log_dir` left the old journal valid. | It outdates all other journals, as a new `journal_mb` does. |
| A failed raise was repeated only after 30 s. | It is repeated at the next look. |

## Cost

A node in an election has one more read under way in etcd, for all its volumes. Every node makes one more small read every 10 s, and one for each raise. A raise stores its value twice.
Each heartbeat of a busy node is followed by a message of about 50 bytes. A reload flushes the note twice. None of this has been measured in a large fleet.

## Attack

An independent check looked above all for false alarms, on the real programs.

| tried | result |
| --- | --- |
| 46 power cuts of ext4 disks under load | No alarm, and no loss |
| Reloads, crashes, reboots and new journals at random, with etcd up to 1.5 s away: at version 6, and at version 5 with either release | No alarm |
| A takeover while one of the two survivors cannot reach etcd | 2.8 to 3.1 s after the kill at either version, and 2.7 to 2.9 s with release 0.6 |
| An upgrade without etcd, a rollback and another upgrade | A false alarm: [DA1](bugs/da1-false-alarm-after-a-rollback.md), now fixed |

The two holes that this page names are now bugs of their own, with expected failures: DA3 and DA4.

The replication tests draw the reads of watermarks from a second generator, which was added after a scenario had failed. That failure was no bug of the product.
With one generator the random tests pass, and one of two scenarios fails, depending on how the draws are made. Each waits for less time than the fake shared area may take over a job and its report.
`a_replica_that_digests_nothing…` fails for 16 of 40 seeds, and `an_unfinished_thin_copy_that_restarts…` for 3. The same seeds fail without the age check, and all 40 pass once the scenario waits for its condition.
So any change that shifts the draws may fail those two, and they should then be made to wait in that way.

## Why DA3 has no fix

Take a primary and its replica at the moment of the snapshot, with etcd and the third copy out of reach. They must go on confirming writes, since neither is on the path of a call.
After the revert they have the same memory, disks and clocks, and get the same messages until a third machine answers. So they do the same, and confirm writes. No rule can tell the two runs apart.

A fix must therefore give up that promise, and put a third machine in every call. These would only shorten the window, and were not built:

| option | what remains |
| --- | --- |
| A check for each renewal of the lease | The rest of that lease, and a volume would stop with etcd. |
| A check every second | That second, for 1,200 more reads a second in a large fleet. |
| The hypervisor's generation id | Linux reports a change of it by an event, which the first calls can precede. Not every hypervisor has one, and we could not test it. |
