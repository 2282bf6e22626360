# Backups: our own format, and not restic's

**Problem.** Three copies do not undo a deletion, and a backup through the mount is slow and inconsistent.
**Options.** restic's repository format through `rustic_core`, or our own format on `object_store`.
**Decision.** Our own: a log-structured merge tree of inodes, entries and extents, beside packs of data.
After 1% of 750,000 mailboxes change it uploads 1.02 times the changed bytes. restic's format uploads 2.2 to
3.2 times, and the target is 2.

## The two formats

restic's format has one great merit: stock restic could restore a mailbox without us. So we ran the
workload of `emberfs bench backup` through `rustic_core` 0.13, from a directory tree to a local repository.
That program is in 927cfbc. Each mailbox is a file of 1 to 8 KB that does not compress, 256 to a directory.

| 750,000 mailboxes | restic's format | ours |
| --- | --- | --- |
| uploaded, to the bytes appended to 1% of the mailboxes | 3.23 | 1.02 |
| the same, if each message is a new file | 2.25 | not measured at this size |
| read to restore a Maildir of 4.5 MB | the mail, and all 35 MB of the index (7 MB with 150,000 mailboxes) | 7.1 MB in all |
| peak memory of a full backup | 177 MB (138 MB with 150,000, nearly all for scrypt) | 92 to 104 MB added |
| holes | read and stored as zeros | kept |
| licences | `option-ext` is MPL-2.0, which `scripts/licences` refuses | all allowed |

The reasons are in the format. A directory is one blob that lists every name with its attributes, so one delivery
uploads its directory again, and a real `cur` holds thousands of names. A small file is one chunk, so an
append uploads the file again. And a blob is found only through an index of all blobs, which every
command loads: 47 bytes a file, for the whole repository. Restoring a mailbox of Larkspur's would
mean one repository for each volume. The trial ran on a busy machine, so we compare no times.

The price is that only emberfs can restore its backups, and about 3,100 lines that are ours to maintain.
The build gains 52 crates, mostly for S3. The trial needed 191 without S3, of which we have some already.
The cryptography is AWS-LC's, which TLS already links. S3 is `object_store`'s.

## Designs that we rejected on paper

- **The export stream that replicas catch up with.** It is a chain: a restore must replay every backup since the
  last full one, and cannot find one mailbox without reading it all. It also sends a changed directory's whole listing.
- **A copy-on-write B-tree.** Every backup is then complete in itself, but 7,500 scattered changes rewrite
  7,500 leaves and most inner nodes. We estimated 2 to 3 KB for each 4.5 KB message.
- **Trusting the stamps on extents,** as an export does. A stamp means something only within one history. After a
  restore into a new cluster, or `accept-loss`, the same inode and index name other bytes, and the backup would be
  silently wrong. So a changed file is compared with the parent's hashes, which needs no argument about
  histories. It costs a local read of the changed files.

## How the hard cases go away

- **No state outside the repository.** A backup streams its parent's index beside the snapshot. So a takeover, a move or a
  crash cannot force a full backup. The cost was that each backup downloaded that index, [until it used the change log](logged-backups.md).
- **No repacking.** A pack that is less than half in use is simply not reused, and the next backup uploads what is
  left of it from the replica. The same rule replaces a lost pack. `prune` only ever deletes whole objects.
- **No exclusive lock.** A running backup leaves a marker that names its parent, and counts only if the marker is still
  there after its manifest has been written. A wrong guess that it is dead makes it fail, and harms nothing.
- **The last good backup.** An object can be present and damaged. So `prune` reads the objects by which a kept backup
  differs from the expired one. If those are sound, the kept one is good whenever the expired one was.

## Figures

`emberfs bench backup` on an idle 32-core machine, three runs. All three nodes and SeaweedFS share that
machine, and the objects are on tmpfs. The volume has 750,000 mailboxes and 3.46 GB.

| | worst of three | target |
| --- | --- | --- |
| full backup, limited to 256 MiB/s | 233 MB/s (best 249) | 200 |
| the node's CPU time for it | 8.1 s a GB | |
| memory added, in its first quarter and in the rest | 104 MB and 87 MB | no growth |
| incremental backup after 1% has changed | 2.7 s, and 1.02 times the bytes | 2 times |
| a Maildir of 1,000 scattered messages restored | 0.64 s, reading 1.57 times its size | 2 s |
| everything restored, to tmpfs | 320 MB/s | |
| mail's p99 during a full backup | 7.7 to 8.1 ms, against 1.3 to 1.4 ms without: 5.9 times then, and [1.4 times now](#mails-p99-during-a-backup) | 1.5 times |

## Mail's p99 during a backup

We ran the backup's threads at nice 19 and thought that enough, although [waiting.md](waiting.md) had found that no
priority protects a thread that yields, as our polling threads do. A small program shows it: one core, a thread
that calls `sched_yield` in a loop for a second, and a busy thread beside it.

| the busy thread | the poller's stalls over 0.5 ms | time lost |
| --- | --- | --- |
| nice 19 | 251 | 992 ms |
| `SCHED_IDLE` | 254 | 961 ms |
| nice 19, and it yields every 30 µs | 2 | 1 ms |

Each stall is one tick of 4 ms, and the p99 that we saw was two. A time slice of 100 µs for the busy thread, set with
`sched_setattr`, changed nothing: 251 stalls.

We then tried two remedies on a cluster: a backup that yields between extents and while it hashes a pack, and an S3 server
on processors of its own, as a real one would be. These are single runs of 20 s on an idle machine, with 16 processors, 100,000
mailboxes and journals on disk. The backups ran at 229 MB/s.

| mail's p99, in µs | no backup | a backup | a backup that yields |
| --- | --- | --- | --- |
| the S3 server shares the 16 processors | 610 | 859 (1.41 times) | 718 (1.18) |
| it has 4 of them to itself | 633 | 724 (1.14) | 686 (1.08) |

**The 5.9 times did not come back, even with neither remedy.** That figure is older than the shards. The journal's flusher
then polled for each write with `sched_yield`, so every fsync could lose a tick, and now it sleeps. We think that this was the
cause, but we did not turn the polling back on to prove it.

Yielding gained 40 to 140 µs. The target is met without it, so we left it out, and it is the first thing to try if more is
needed. The benchmark now gives the S3 server a quarter of the processors, and `--s3-cpus 0` shares them as before. One
run of it with 150,000 mailboxes gave 0.59 and 0.82 ms, which is 1.40 times. There the nodes start with 12 processors, and so
without completion threads. That run's full backup reached 239 MB/s, and it restored the Maildir in 0.61 s.

Three attempts to measure this on a busy machine told us nothing: the p99 without any backup was up to 214 ms.

## What we got wrong

- We made every volume's directory first, and then the volumes. But a volume must be empty when it is created, so one
  with another inside it failed. They are now created from the outside in.
- `prune` fell back to the default rules when it found no configuration. From an operator's laptop that would have
  removed the monthly backups that the site's rules keep. It now keeps everything unless it is given a rule.
- One user's path of more than 4,096 bytes made the restore of a whole volume fail.

An independent review found these. Each is now a test in `crates/cli/tests/backup`.

- We told clusters apart by name, but `emberfs init` gives every cluster the name `mail`. So the schedule of a rebuilt
  cluster backed up its empty root volume, and a restore then took all other volumes for removed. A scheduled backup now
  also requires that every inode which has not changed since the parent's position is in the parent, with the same `ctime`.
- A replica that was cut off still carried out the orders in its queue. Its stale backup was then the newest, and hid one
  that `backup run` had confirmed. A backup now fails if its time and its position put it on different sides of the newest.
- Root followed a user's symbolic link if that was the target itself, such as a `Maildir` that led to `/etc`.
- `--overwrite` deleted a large file before it had found that the backup's copy was damaged.
- One damaged pack, or one file that the target could not hold, stopped the restore of everything. Hence `--keep-going`.
- A tree 20,000 directories deep, which any user can make in seconds, kept a restore busy for longer than we waited.
- A backup that found the repository full left its objects there, and only a successful backup pruned.

## A block that is damaged on every copy

One such block used to fail every backup of its volume. A backup now goes on once its node has found that no copy can
repair the damage, and puts a row that says "unreadable" in place of the extent. A restore refuses that file, as it does
one whose pack is damaged, and the next backup tries the extent again. `prune` keeps the last backup that lacks less.

We did not store zeros or a hole instead, because the restored file would look whole. We did not keep the parent's extent
for a file that has changed, because its bytes cannot be compared with the damaged ones, and may be out of date.
