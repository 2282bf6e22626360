# One lock for each lazy file

## The problem

The descriptor table took no lock, and threads found three ways to hurt each other.

- A scan held a reference while another thread closed the file, so a `flock` outlasted its `close` ([V26](bugs/v26-scan-delays-an-unlock.md)).
- A scan cleared an entry that had been closed and made again, which dropped a lock. The sequence number against that could wrap ([V27](bugs/v27-scan-forgets-a-new-copy.md)).
- The node's 1,024 records of upgrades could overflow, and a restart then dropped a lock ([V21](bugs/v22-restart-forgets-an-upgrade.md)).

## Options

**One lock for the whole table** was the first plan, and was not built. An upgrade and a `close` wait for the node. Under one lock, a dead volume would stop every thread's `open` and `close` for five seconds at a time, and a frozen daemon would stop them for good.

**One lock for each lazy file** was built. Each race is between two operations on the same open file, so this lock excludes all that the wide one would. It covers `dup`, `close`, `F_SETFL`, the clearing of a stale entry, the upgrade, and a write at the file's offset.
An `open` takes none, since nobody else knows its file yet. It replaces the sequence numbers, the busy state, the three phases and 1,024 hashed offset locks.
A file still counts references, and an entry counts its transfers, because reads take no lock.

The holder has signals blocked and cannot be cancelled. The locks lie in memory that `fork` wipes, and a child of `vfork` does not use the table.

## A wrong guess

We expected the lock to make the node's records needless, if it also covered the start of each lock call. It does not. Another thread may already be waiting in the kernel for a lock on the same file, and be granted it in the middle of the upgrade.
A process also keeps its old library through an upgrade of the node.

So the overflow was removed instead. A record now has the slot number that its file had while it was lazy, and keeps it until the file is closed. The rotation and its looks at `/proc` are gone. When slots run out, `open` goes through the mount.

## Cost

These are medians in µs, of three alternating runs of 1,500 turns each. Both libraries were quick builds, beside one daemon with its journal on tmpfs. The machine was busy, with a load of about 50.

| lazy descriptors | before | after |
| --- | --- | --- |
| open, append 4 KiB, fsync, close | 82, 62, 85 | 84, 81, 79 |
| its `close` alone | 1.1, 1.0, 0.9 | 2.2, 2.1, 2.1 |
| `dup` and `close` | 0.9, 0.9, 1.0 | 2.6, 2.6, 2.9 |

The records take 16 MiB of the runtime directory, instead of 1. Upgraded files now count among a shard's 16,384 lazy ones.

## What remains

The table of records has a new size, so the reload from release 0.3, or back to it, forgets the upgrades that are under way. A process that holds a lock is then fenced, as before. One that takes its first lock on that file before the upgrade has ended can lose it.

## Tests

Cases V21, V22, V26 and V27 with their variants, all unchanged; `too_many_unfinished_upgrades_lose_no_record_and_their_slots_come_back`; and `testing/system/tests/library/file_locks.rs`, which has `one_dead_volume_delays_no_other_threads_open`.
V26b, V26c and V27c hold the scan at its first look, which is now before the lock. The two tests beside a scan in `file_locks.rs` cover the later steps, by racing.
