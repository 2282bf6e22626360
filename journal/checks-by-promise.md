# What would catch a breach of each promise, at release 0.3

This list was made to find the promises that no test protected. [testing.md](../docs/testing.md) describes today's checks.

Every promise that the requirements, the README and the other pages here make, listed from those
texts alone. [journal/check.md](check.md) has what checking them found,
and [journal/checks/audit.md](checks/audit.md) the same on separate machines.

## The checks

`emberfs check` starts a cluster, runs client processes on every node through the mount and the
library, and records each call and answer while it does faults to the nodes and the clients. Then it
reads everything back: on every node, and again with each node down. The record is held against the
*rules* that are named in **bold** below, and a violation prints the few calls that show it.

    emberfs check --seed 7 --repeats 4          # each kind of fault four times: about 6 minutes
    emberfs check --faults freeze,cut --way library

On separate machines, [scripts/audit](../scripts/audit/README.md) sets up a cluster with etcd and TLS, follows a
fault schedule, and judges the records. It runs `emberfs check record` on each server and `emberfs check verify`
afterwards. Beside them it runs Dovecot, readers with warm caches, and backups. One cluster goes through all the schedules, and
what each leaves behind is checked again after every later one. A record proves nothing unless
somebody read everything back after the last change, and the verdict says so. The audit's judge allows any `EIO` once
there has been a fault, as the promises do. It prints when calls failed, and the auditor must compare that with the schedule.

In the tables, *audit* means those scripts. The simulator (*sim*) checks its runs against the same rules, and adds
lost, late and repeated messages, drifting clocks and a failing map. The *model* explores the protocols
exhaustively at a small size. Other names are of tests: under `testing/system/tests/`, or in the crate named.

## The five promises

| | promise | a breach would show as |
| --- | --- | --- |
| 1 | What an fsync covers survives the loss of any one copy. | **Durable**: a read misses an fsynced change and nobody sees it again, after disks were emptied, turned back or lost their unflushed pages, or with a copy withheld. |
| 2 | After a crash a file holds an exact prefix of each writer's writes, with all that were fsynced. | **Prefix**: a torn write, a hole in a log, appends out of order, or a write without its writer's earlier one. |
| 3 | A read that starts after any fsync gives that data or newer. Nobody reads what is later lost. | **Fresh**: a read older than an earlier fsync or an earlier read. `posix/sharing` does it with warm caches. |
| 4 | A node that rejoins serves nothing that was overwritten while it was away. | **Rejoin**: such a read on a node that was stopped or cut off. `promises/takeover` wakes a primary and a lease holder to queued reads; `emberfs bench rejoin` does it with a million blocks. |
| 5 | An unreachable holder delays others 5 s at most, and nobody is served divergent data. | **Undivided**: two reads disagree on one place in a log. **Deadline**: a call on a running node takes over 5 s. `promises/leases`. |

The 5 s run from when the call began, whatever faults it meets. Only a wait for a lock is excused, and
a call whose own node or process was stopped. `engine`'s `deadlines` has the cases of several faults in turn.
Slow disks, and a long queue for one file, [can still break that](deadlines.md#stalls).

## Commit and order

| promise | caught by |
| --- | --- |
| R1. Nothing is confirmed by fewer than two flushed copies. | **Durable**; model; `replication`'s `nothing_is_confirmed_by_one_copy` |
| R2. A writer's changes to a volume keep their order, names included, by either way in. | **Prefix**, across files; `library/descriptors` |
| R2. fsync covers every completed write to the file, by any process, and the file's name. | **Durable**, **Fresh** |
| A change that has returned is seen everywhere without an fsync, or never. Writes through the library need the fsync. | **Visible**; `promises/leases` across a takeover |
| `O_APPEND` lands at the true end, whole, from any machine. | **Prefix**, **Once**; `posix/sharing` |
| A write of up to 1 MiB less 4 KiB is atomic. | **Prefix** with `--write-size`, to 500,000 bytes; an earlier audit, at the largest; `fuse` shows that it is one call |
| The pieces of a large write change nothing until its last record. | the same; `engine`'s `pieces`; sim |
| R3. Recovery keeps a prefix, whatever pages reached the disk, and a gap stays a gap. | `log`'s crash tests, at every flush point; the check's power losses |
| R4. Only what is committed is durably digested, no volume pins the journal, and full journals do not wait for each other. | sim; `log`; `replication`'s `full`; the check, whose journals are 16 MB |
| R4. What a replica with a full journal digests from memory is never taken back. | **Durable**, **Fresh** and `emberfs fsck`, with digestion held back; `replication`'s random faults |
| R5. No answer shows what could be lost, but a process's own names and sizes. | **Fresh**; `fs`'s `shows` |
| R6. A call that is sent again applies once. `EIO` means whole or not at all. | **Once**, **Prefix** |
| R6. A writer that lost a write hears before its next is accepted, even after `close` or a restart of the daemon. Its old descriptors fail for good. | **Told**; `promises/takeover`; `library/faults` |
| A fault gives `EIO` and no other error, and without a fault nothing fails. | the check's verdict; **Available** |
| Writers are paced, with no cliff when the journal is full. | **Deadline** under lagging digestion; `node/capacity`; `emberfs bench mail --burst` |
| A writer is paced by what it writes to all the volumes of a node, so it gains nothing by using many. | `engine`'s unit tests of pacing |
| When most disks are slow, large writes are held back so that mail passes, and one that fails has changed nothing. A lone large writer is slowed, not failed. | `engine`'s `large_writes`; the audit's bursts on five slow disks |
| A full replica keeps room for the records that it has missed, so that it can serve a commit again. | `node/sick_disks` |
| Mail passes heavy writers and hot files, but starves neither, and no write outlasts its lock by waiting. | **Exclusion**, **Prefix** and **Deadline** with `--write-size`; `engine`'s `admission`, `fragments` and `hot_files`; the simulator's `--heavy` |
| A call that waits for the disk delays no other. | `engine`'s `fetches` |

## Leases and locks

| promise | caught by |
| --- | --- |
| R7. A primary that is deaf, or whose disk hangs, is replaced. | `replication`'s takeover scenarios; the check does both faults |
| R8. A lease moves only when clean, and what a lost holder had not committed never appears. | **Visible**, **Fresh**; `promises/leases`; model |
| R9. Logged writes are taken before any call that waits. | **Fresh** with the library; `library/descriptors` |
| R10. No cache answers without a lease. | **Rejoin**; `promises/takeover`; `fuse`'s `caches`; `library/faults` |
| R10. What the kernel remembers of an open file is right by the time that a change's fsync returns, or the next lock is given. | `promises/kernel`; `engine`'s `watches`; `library/descriptors`; under faults, only the audit |
| R10. No page outlasts a daemon that is frozen, dead or cut off. | `promises/kernel` |
| R10. `sendfile` sends only bytes that were written, across a takeover too. | `promises/kernel`; the audit |
| R10. No old page or end of file outlasts a pause of the whole node. | `promises/gate`; `bench rejoin` |
| Without the gate, an append that begins on a poisoned file writes nothing, and fences nobody. | **Prefix**, **Once**; `promises/kernel` |
| A frozen supervisor or invalidator delays nobody. | `node/invalidator`; **Deadline** in an earlier audit |
| A node that is killed whole gives errors, and can be started again. | `node/invalidator`; every rule, in an earlier audit |
| A shared mapping is refused. | `posix`; `shared_mappings` |
| R11. Waits do not add up behind the kernel's locks, and a dead volume stalls no other. | **Deadline**; `promises/takeover` |
| R11. The wait for a daemon that restarts counts toward a call's 5 s. | `node/restart`; **Deadline** |
| A reader with a lease asks the primary nothing. | `promises/leases` |
| A contended file stops being leased, and is again once it cools. | `lease`; `emberfs bench hot` |
| A lock has one holder, who sees all that the last one wrote. One that lost it cannot write. | **Exclusion**; `promises/leases`; `promises/sqlite` |
| A lock that is passed on without a commit has one holder through a takeover. | **Exclusion** with `--contenders`; `engine`'s `locks`; sim |
| Locks are fair and can be interrupted, and end with their holder. | `posix/locks`; the check kills holders, and takes every lock at the end |
| Locks and descriptors on other machines survive a takeover. | `promises/takeover` |

## Takeover and return

| promise | caught by |
| --- | --- |
| A replica takes over by itself, warm, within 2 s of the lease's end. | `emberfs bench takeover`; the check demands recovery after its faults |
| A replica may claim early, but serves nothing until two promises have run out. | **Fresh** and **Rejoin**, with freezes and cuts of two to three seconds; sim; model |
| A planned handover fails no call. | **Available**, as the check begins with four; `node/restart` |
| R12. Epochs keep writes safe whatever the clocks do. | sim; model; `promises/takeover` |
| R13. An old or empty disk does not vote. All nodes may lose power, even with one disk gone. | **Durable** under those faults; sim; model |
| R14. A node that was away is sent only what changed. | `bench`; `emberfs bench rejoin` |
| R14. A copy keeps its old state until an import is whole, so a second fault meanwhile loses nothing. | **Durable**; `replication`'s `catch_up`; `store`'s model; sim |
| R17. A volume never restarts empty or older without `accept-loss`. | `node/damage`; sim; `emberfs check` |
| R18. Damage is never served or taken for absence, and is repaired while any copy is sound. | `node/damage`; `rocks/service`; sim; `emberfs check`; the audit, on two copies at once |
| R18. An import, a move or a replacement does not erase the last sound version of a block or a row. | `replication`'s `catch_up`; `store`'s `cases`; `rocks/service`; sim; [with exceptions](../docs/known-issues.md) |
| R18. A replaced copy is erased only while all three members are sound, even if they have restarted. | `node/damage`; `replication`'s `catch_up` |
| A sound primary hands over only to a sound replica, unless its own disk is sick. | `replication`'s `moves`; the audit moves volumes while disks rot |
| A block that is damaged on every copy gives `EIO`, and the rest of its file and volume go on. | `node/damage` |
| The mount and its descriptors outlive the daemon. | `node/restart`; every kill in the check |
| An upgrade or a rollback, one server at a time, keeps files open and fails no call, unless a process keeps a lock for a second. | `upgrade`; `operating/package`; `node/restart`; the audit, with faults in the mixed cluster |
| No build reads data of a protocol version that it lacks, and every build opens the data of 0.2. | `upgrade`; the `golden` tests |
| `emberfs fsck` names damage, and never reports an unreachable copy as sound. | `operating/fsck` |
| While the map is down, only takeovers and moves wait. | `dev`; sim |
| Full disks give `ENOSPC`, and can be emptied. | `node/capacity` |
| R19. One full or crawling disk fails no call. A node with a full disk starts. Garbage slows writers, and does not fail them. | the check's `full-disk`, `crawling-disk` and `sick-disks`; `node/sick_disks`; sim; the audit fills and slows real disks |

## As a local file system

| promise | caught by |
| --- | --- |
| Calls behave as on Linux. | pjdfstest, fsx and fio in `posix/suites`; `posix/reference`, against a local file system |
| Changes of names are atomic, and of racing creates one wins. | `posix/sharing`; **Fresh**, **Once** |
| A file lives on while any machine has it open. | `posix/files`; the check reads unlinked messages |
| A listing keeps its place; inode numbers are never reused; the limits are as stated. | `posix/files`; `fs` |
| What is not offered is refused plainly, and names do not cross volumes. | `fuse`'s `calls`; `posix/files` |
| R15. The mount and the library agree. | the check mixes them; `posix` runs both ways; `library/descriptors` |
| R16. A dropped privilege is gone, and so is a file that was closed. | `library/privileges`, `library/hostile` |
| One user cannot take all of a node's channels or time. | `library/greedy` |
| Only the cluster's nodes can connect. | `net` |
| A revoked certificate opens neither a node nor etcd. | `operating/keys` |

## Lazy descriptors and the cache in the process

| promise | caught by |
| --- | --- |
| R15. A program that uses libc cannot tell a lazy descriptor from a real one. An upgrade keeps its contents, offset, flags, locks and fences. | `library/lazy`, `library/upgraded`, `library/programs`; `posix` and the check, with lazy, real and mixed descriptors |
| A system call that bypasses libc fails on a placeholder, and changes nothing. | `library/lazy` |
| A `dup2` never redirects another thread's write, and a `splice` that fails leaves its bytes in the pipe. | `library/corners` |
| Lazy files stay open while the daemon restarts, and are closed when their process exits. | `library/lazy`; every killed daemon and client in the check |
| A cached answer is the one that the node would give at that moment. This covers contents, attributes, names, absent names and listings. | `library/cache`; **Fresh**; the audit's readers |
| A process serves nothing from its cache after the lease has ended, even if the daemon is frozen or the machine was paused. | `library/cache`; the audit's readers, and its million blocks |
| A takeover, a handover, a fence or a restart of the daemon empties the cache. | `library/cache`; the audit's readers |
| A frozen process delays nobody. | `library/cache`; **Deadline** with the check's frozen clients |
| R16. A process that drops a privilege loses its cached names at once through libc, and within 10 ms otherwise. | `library/cache/privileges`, `library/hostile/cache` |
| Steady mail delivery makes no FUSE request. | `mail/steady` |

## Shards

| promise | caught by |
| --- | --- |
| Every promise holds whichever thread serves a volume, and while shards move between threads. | every rule, in the audit, which has up to 17 volumes and three engine threads |
| The number of threads may differ between nodes and between restarts. | `node/shards` |
| A path that crosses shards behaves the same through the library and the mount. | `library/shards` |
| A restart fences the lock holders of every shard, and nobody else. | `node/shards`; **Told**, **Exclusion** |

## Backups, quotas and extended attributes

| promise | caught by |
| --- | --- |
| A backup is the exact state of a volume at one committed position, and holds all that was written before it was asked for. | `backup/contents`; the audit compares a restore with the live files |
| A restore keeps owners, modes, times, hard links, holes and extended attributes. It needs no cluster. | `backup/contents` |
| A crash or a takeover leaves the earlier backups good. | `backup/s3`, `backup/schedule`; the audit backs up every 20 s during its faults |
| A block that is damaged on every copy costs a backup only that block's file. | `node/damage` |
| A slow or dead store delays no call, and a backup never fills a node's disk. | `backup/s3` |
| A restore is whole or says that it is not. It overwrites nothing unasked, and follows no link. | `backup/bad_input` |
| `prune` never removes the last good backup, or what a running one needs. | `backup/bad_input` |
| A change that would exceed a quota gives `EDQUOT` and changes nothing, also after a takeover. Deleting always works. | `node/quota` |
| A write that has returned is never refused for the quota. A volume exceeds it by at most 1 MiB for each node and 512 KiB for each process. | `node/quota` |
| Extended attributes are replicated, ordered and made durable like other attributes. | `posix/xattrs` |

## The fleet, and mail

| promise | caught by |
| --- | --- |
| A dead node's copies are rebuilt, in other racks, so that a second may die. | `fleet`; the audit, which destroys one of twelve racks |
| The map recovers from an overload, and a whole fleet can start at once. | `map`'s `backends`; [110 machines](scale-figures.md#120-machines-lose-a-rack) |
| Many `volume create` commands can run at once. | the audit ran 110 on five nodes, against etcd |
| Moving, draining and rebalancing fail no call, and a departed copy is erased only once three are sound. | `fleet`; sim |
| A path does not lead through another volume's primary. | `fleet`; **Deadline** with two of the top volume's copies frozen |
| A map that is restored from a snapshot costs time, never data, and lets no forgotten node in. | `fleet`; `replication`'s `restore` and random faults; sim; an earlier audit restored etcd under load |
| A node is not given up while it is heard, and does no harm if it returns. | `fleet`; `replication`'s `restore` |
| A node that was given up, and returns with writes that the others lack, is kept apart. | `replication`'s `restore` |
| A volume with files is removed only on demand, even if one is made meanwhile. | `fleet` |
| Nothing is placed on a node that is down. | `fleet` |
| Moves are told by `/locate`, `events` and `on_move`. | `node/moves`; `mail/routing` |
| `status`, the metrics and the alerts follow a fault. | `operating/monitoring`; `dev` |
| Wall clocks need not agree, but for the dates of certificates. | every rule, in an earlier audit that stepped the clocks |
| Mail that Dovecot or Postfix has accepted outlives its primary, and Dovecot's lock files end with their holder or its session. | `mail/failover`; the audit, for Dovecot with Maildir |
| A `fail_stop` program is killed, and never sees `EIO`. | `library/faults`; `mail/failover` |
| A frozen daemon keeps a call through the library 5 s at most. | `library/faults` |

## Promised, and seen broken

Each such promise is a bug, and is among [the known issues](../docs/known-issues.md). [The last check](checks/promise-check-4.md) has a verdict on every promise.

## Promised, and not checked under faults

This list is of the checks above. [The outside audit](../testing/audit/README.md) makes many of these calls, and has more kinds of fault.

- That a flush reaches a real disk's stable storage. On one machine a loss of power is imitated only
  for the journal. [The audit](checks/audit.md) dropped every unsynced write of virtual machines.
- `O_SYNC`, `fallocate`, hard links, renames over a name or of a directory, byte-range and shared
  locks, and writers with several threads. Only tests without faults use them.
- Damage to the same block on all three copies, or to a block's last sound copy while it is imported. The audit damages two nodes at random,
  so only the simulator and directed tests reach those cases.
- Extended attributes, and a volume that is at its quota, beyond one takeover.
- Recovery from a backup that was taken in the middle of a fault. The audit verifies those, but restores only a later one.
- That `dirsync` commits a name before it returns, beyond the one drill with Postfix.
- That a listing keeps its place across a takeover.
- That a node which was forgotten is refused when it returns, and that revoking or rotating keys fails no call.
- `splice`, `copy_file_range`, `io_submit`, `RWF_APPEND` and mappings, beyond the single faults of `promises/kernel`.
- What is said of kernels older than the one that the tests run on.
