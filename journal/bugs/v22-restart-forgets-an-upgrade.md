# V21, V22. A restart in the middle of an upgrade dropped a later `fcntl` lock

Found by an independent review. What remained was later fixed with [one lock for each lazy file](../lazy-file-locks.md).

## How it showed

A seccomp filter held one thread just before the close that ends its upgrade, and the daemon was reloaded or killed. A second thread then locked the same file, and the first thread's close dropped that lock.
Another machine got it, while its holder wrote and synced without an error. This needed either 1,100 other upgrades before the restart, or an `fopen` and `fclose` of the file after it.

## Cause

A daemon records its upgrades, so that the next one can tell their closes from real ones. Such a record could be lost in two ways.

1. The 1,024 slots were used in turn, even if a slot's close was still due.
2. A record named only a process and a file, so any close of that file by the process used it up.

## Fix

1. A slot whose close is due is passed over, unless its process has gone. So dead processes cannot fill the table.
2. A record also names the thread that opened the temporary descriptor, and only that thread's close matches. The thread blocks signals, and closes no other descriptor of the file until the upgrade has ended.

The library is unchanged. The review suggested that it could hold back locks during an upgrade, but that would not cover a wait for a lock that had begun earlier.

## Test

Cases V21b and V21c show the first cause, with a reload and with a crash, and V22b and V22c show the second. They are the review's script, and each fails without the fix. `upgrade_records.rs` has a unit test for each cause.

## Cost

Each upgrade reads one more record, and looks in `/proc` once for each slot that it finds due. The records in the runtime directory have a new format. Release 0.2 has no such records.

## What remains

A record is still lost if more than 1,024 upgrades on one shard are unfinished at once. That takes as many stalled threads, which a hostile local user could supply.
A lock is then dropped only if the daemon also restarts in the middle of the victim's upgrade. `known_bug_too_many_unfinished_upgrades_lose_a_record` shows the lost record. The attack below showed the dropped lock on real nodes.

## Attack

An independent review ran up to 40 processes at once on real nodes. In each, one thread was delayed before its temporary close, for up to 2.5 s, while another opened and closed a stream, copied descriptors and locked the file.
In half of them a third thread forked and spawned. After each round, a second node checked that the lock held, and that a real close released it.
About 16,500 rounds, with 42 reloads, 16 crashes and 184 killed processes, had no hang, and no lock was dropped or kept without a fence. Without the fix, the runs with long delays dropped 231 locks in about 3,300 rounds.

The limit under "What remains" is real. With 1,030 other processes stalled in upgrades, a reload or a crash dropped the lock without a fence. It held with 1,000 of them, and without the restart.
While the table is that full, each upgrade looks in `/proc` about 1,000 times, and took from 1.3 to 12 ms on a busy machine.
