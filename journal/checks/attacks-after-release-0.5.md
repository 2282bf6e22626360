# Attacks on the holder, the seal's rotation, the repository's owner and the migration

A tester who wrote none of these changes read each, and then aimed at it on real processes. Release 0.5 (44dbb9e9) was the comparison.
The machine was overloaded, so the times are only rough. No confirmed write was lost.

## What was run

| change | what held | finds |
| --- | --- | --- |
| The holder | After the fix, 96 rounds of kills and freezes of a node's processes had no hang, with 200 watches and five to nine programs. Of the 89 that spared the holder, each gave every rescan, and no `ECONNABORTED`. `doctor`, `status` and `enroll` work beside a stopped node's mount. | The two below |
| Changing `seal.key` | 730 deliveries had no error through two rotations, with a node cut off from etcd, and another restarted on the old file. They were all there after a snapshot from before both, and then a dead primary. | `keys reload` took a retired key back, and a repeated `migrate` wrote over a later one. Both are fixed. |
| The recount (TC3b) | A file of 2.6 million pieces was cut in half beside two writers, and its primary was killed. About a second after the takeover its count was exact. | None |
| `--take-over` | A drill restored from a repository of 0.5, in a directory and on a mock of S3. Its schedule, `run`, `prune`, `erase` and `volume remove` changed nothing there. After a takeover and its reversal a restore was exact, by 0.5 too. Each of 12 pairs of simultaneous takeovers had one winner, whose data was restored. | After a mistaken takeover, the drill's schedule also prunes the live cluster's backups. The runbook now says so. |
| `migrate` | Clusters at versions 2 and 3 lost power with one copy behind, and were migrated and finalized. They had every file. Before that, `doctor` and the daemon refused them, and `migrate` refused a running node. | None |
| A moved journal (XC4r) | 28 kills amid starts, with moves and resizes, caused no loss and no needless catch-up. | None |
| `locate` (NT2r) | It was right or refused with the map cut off, with it slow, and with the volume down. | None |
| Restores (PB5, PB6) and `undelete` (ZF3) | Seven modes of directories, and four attempts that were killed midway, ended in the right tree. No message was doubled in 14 ways of using it between two commands. | None |

Not run: a real systemd, containers, a real S3 server, the alerts, and a recount beside a backup or on slow disks. The changes for TC1g and AS2 were only read.

## The finds in the holder

**It left too early.** systemd kills the supervisor, and the rest just afterwards. By then the invalidator had removed the gate's mark, which the holder took for the end of the mount.
Most such rounds lost rescans, and some calls got `ECONNABORTED`. In 5 of 51 rounds every call hung until the next start: a thread of the killed invalidator waited for its own answer, and so kept the connection open.
Release 0.5 hung so in 1 of 21. The holder's own cases had missed it, since they had one watch, and killed the invalidator within a millisecond. It is fixed.

**BF6c stays open.** A `fail_stop` program saw `EPERM` in 3 of 45 rounds. The kernel opens a file to report its read to the gate, and denies the read if that open fails, as it does when the invalidator is killed in it. Release 0.5 does the same.

## Rough edges that remain

- Whoever can write to etcd can give one entry a seal with a later key's number. Every listing then fails until that entry is deleted, as the error now says. In 0.5 another cluster's id has the same effect.
- A server with this release and an empty disk passes `doctor` beside a cluster at version 3. Its peers shut it out, and 0.5's `finalize` then blames them, until it is given `--without` for that server.
- A user other than root cannot restore a second time into a top directory that has been given a mode without `r` or `x`.

## The changed tests

The changes to tests from 44dbb9e9 to ae06be03 were read, but not the simulator's new parts. Tests that are not listed here are as strict, or needed a node or a library that no longer runs.

| change | verdict |
| --- | --- |
| Tests of fences in `leases.rs`, `shards.rs`, `local_users.rs` and the engine's `fences.rs` start their children before the lock | **Narrower, because the promise is.** A child that is born under a lock is now fenced with it. The changelog says so, and case XF2 shows the cost. |
| LI5's expected failure has become `a_strangers_syncfs_does_not_use_up…` | **It asserts something else:** that the writer's exit still fails. A stranger's `syncfs` still uses up the error for a later `sync -f` of a directory. That now matters only if the writer's failure is ignored. |
| Case BB1 is deleted | **Coverage is lost.** It needed release 0.4, but was about stored data: an erasure that was recorded only by its path. The code for that stays, and has no test of its own. |
| Case TC1g is deleted | Its steps needed version 3. The clone that remains open has no case. |
| Cluster tests run on a disk in memory, and more of them at once | No limit has changed. But they no longer meet the delays of a real flush. |
| The store's random imports accept the loss | As strict. They had imported as version 3 did, which never refused. |
| The checker's clients exit with 4, and the jobs of cases LI5a to LI5c with 1 | As strict, since each must end without having been told. So `emberfs check` does not try the exit's new promise. |
| Cases AF5 and BF2 open four times as many files | As strict, since the table is four times as large. |
| Cases TC5, BF6, SH6e and RL8b, and `mount_point.rs` | As strict. TC5 also forbids a hang, and RL8c has the old steps of RL8b. |
| Case PR6 gets six cores (a2f0c2d1) | **It was given room after it had missed a deadline**, on saturated processors. Its steps and limits are the same, and it still has more neighbours than at 44dbb9e9. But that miss has not been traced. |
| `nobody_can_make_the_node_wait…` tries again after `EPIPE` | As strict. The node had hung up first, and a descriptor that is accepted still fails the test. |
