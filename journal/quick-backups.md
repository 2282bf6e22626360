# Quick backups, and the check as a job of its own

> - **Problem.** Every backup read all the objects that it used again ([BK7](bugs/bk7-backup-on-a-damaged-pack.md)). At 256 MiB/s, the 33 TB that a large server leads take 34 hours, so its "hourly" backups were 34 hours apart.
> - **Decision.** A scheduled backup reads no old object. A separate job reads them as often as before, and records what it finds in the repository.
> - **Its number.** After ten deliveries to a million files, the daemons read 15 to 18 MB for a backup instead of 398, and `prune` takes 0.05 s instead of 3.3.

## The options

| option | verdict |
| --- | --- |
| Each backup reads a share, so that all is read in 14 days | It was tried, and reverted: backups succeeded for two weeks on top of a damaged pack. |
| A parity object for each 16 packs, and a lap of 28 days | Objects that are written together fail together, as under a lifecycle rule. Not built. |
| Compare sizes or ETags in a listing | Neither changes when a bit flips. |
| A cursor through the objects, in the manifest | The check then advances only with backups, and cannot say how far an older one has been read. |
| A cursor in an object of its own | It is smaller, but `verify`, `prune` and a backup by hand could not add what they have read. |
| **A ledger with an entry for each object** | Chosen. Every reader enters its findings, and everything shown is derived from it. |

A read is dated by the id of the newest backup, so no clocks are compared. A backup is *checked whole* if it wrote each of its objects, or each was found sound since it began.
The check keeps to one target until that is read, and `prune` keeps the target. Otherwise, with a check of 34 hours and two hours of five-minute backups, none would ever be whole.

With `verify_days` the check does not run slower, but begins less often. Pacing it over the period would have left a new object unread for up to two periods.

**Damage is replaced as soon as before.** The old backup found damage and replaced it in one step. Now the backup uses the object, the check finds it, and the next backup replaces it, which would be an interval later.
So the primary orders that backup at once, though only once in an interval.

## What else grew with the volume

Leaving out the old objects was not enough.

- `backup run` and every `prune` scanned the whole index for the markers of unfinished restores. The manifest now lists the directories that have such a name. That alone is the gain of `prune` above.
- `prune` reads every manifest that it keeps, lists every object, and asks for a manifest for each backup that has left a pack. That is about 300 MB and 125 pages for each TB, by calculation. It now has its own thread, and rests
  three times as long as it works, so a large volume is pruned less often than it is backed up.
- With five-minute backups, 24 of them are two hours, and the next was a day old. `hourly` fills that gap.

## Figures

Three alternating runs of the quick build, with three nodes and the repository on tmpfs. All shared three cores of a machine with a load average of 100, so trust the bytes more than the times.
The volume has 1,000 directories of 1,000 files of 300 bytes, and the repository 371 MB. The bytes are all that the three daemons read, in their stores too.

| after ten deliveries | seconds | MB read |
| --- | --- | --- |
| `backup run` | 3.5, 3.4, 3.5 | 399, 398, 398 |
| `backup run --quick` | 2.0, 1.9, 2.5 | 15, 15, 18 |

The target was 50 GB in five million files, which did not fit on this machine. What still grows with the volume is the manifest, at 45 bytes for each pack of 8 MiB, and the ledger. A server's 32 volumes at five minutes were not run.
The daily scan of every inode remains, and a node takes one backup at a time. By calculation that is 70 s for each volume of 22 million files, so backups are late around that time of day.

## The attack

An independent attack found two ways in which backups succeeded for a week and could not be restored, both because a check that *failed* only logged that.

- The store refused one pack with an error that was neither "missing" nor `EIO`, as S3 does for an archived object. The check now takes any object that it cannot read for damaged. If the whole store is at fault, the ledger cannot be written either.
- The ledger could not be written, as under a bucket policy that lists the old prefixes. A backup now writes to the ledger first, and reads everything if that fails.

The first idea was for a node to remember that its check had failed. But the next attempt goes to another node, and an outage of the store would have cost every volume a full read.

Seventy seconds of flipped and deleted packs, tables and ledgers, with kills and prunes, gave 172 good restores of 172. Markers, erasure, S3 and release 0.5 were not attacked.
An `EIO` that passes leaves older backups listed as damaged until the next `verify`.
