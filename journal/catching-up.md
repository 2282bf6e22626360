# A catch-up costs what changed

All timings are from the quick build on a busy machine, with the data on tmpfs, and from one run unless stated.

## The problem

An export walked every inode, and sent an item for every gap in their numbers, however old. A round took 3.3 µs for each
unchanged file. The replica takes no records during a round, and the primary remembers only a journal's worth. So once a walk
outlasted that history, each round was followed by another. With 3 million files, a journal of 16 MiB and 7.5 MB/s of mail, a
replica began five imports in 45 s and was never in sync. Meanwhile `status` on the primary said that it was, because the
replica acknowledged records while it was still unpacking.

## The options

| option | verdict |
| --- | --- |
| A longer history in memory | It would need over 10 GB on a large server. |
| Keeping the journal on disk | All contents would be written once more. |
| An index of inodes by version | It names no removals, and resends a whole Maildir for one new name. |
| Taking records during an import | It shortens no round, and the journal still fills. |
| **The change log** | It existed for R18, and has exact keys and removals. |

Only the last was built.

## The design

An export reads the log after the importer's index, and keeps the least keys that fit in a window. The node's exports share 2^19
keys. It sends each key as the snapshot has it: single names, and a file from its first changed byte. Then it reads the log again
for the next window. Reading is spread over empty chunks, so that one long log does not time out the other exports.

The log is now always kept. We first meant to keep 2^22 records for each copy, but that is about 400 MB, whatever the disk. The
logs share 1/128 of the disk instead, and hold more for a copy that is behind.

Rounds shrink by the ratio of writing to importing. If one is over 3/4 of the one before, the primary applies the pressure that a
spare replica may cause, which holds each writer to about 1 MB/s. We chose not to go further. A replica that cannot take even
light mail could not stay in sync anyway, and would slow every mailbox for nothing.

## Holes that we found

- **A file that was made and removed must still be sent as absent**, since an earlier import may have staged it.
- **An inode can be removed and made again.** That of a file's extended attributes is. A removal counts as a change from byte 0.
- **An importer at index 0 needs a walk**, even if the log is whole. It may hold the remains of a half-erased copy.
- **A half-erased copy keeps its old log**, which may be of a history that was given up. An import from index 0 now drops it.
- **A copy could forfeit its state for records that an accepted loss then discarded.** No later export undid their changes, and
  the walk had this bug too. Such a copy now imports from index 0. It hears of the loss only from a primary, so it takes no
  snapshot of a later epoch before it has heard from one.
- **`fsck` did not read the log's rows on the disk.** A test that flips a bit in the middle of a table showed that.

`a_logged_export_equals_a_walk` runs 400 seeded histories with resumes, forfeits, crashes, dropped logs and accepted losses.

## Results

| case | in sync after |
| --- | --- |
| 600,000 files, a journal of 16 MiB, 59 MB/s of mail, away for 6 s | 1.2 s |
| 32 volumes, 320,000 files, 224 deliveries a second and 21 MB/s in all, away for 5 minutes, 3.1 GB missed | 9.9 s |

`fsck` passed on the eight volumes that we checked after the second. An export of one delivery reads under 20 rows in a volume of
2,000 messages. Nothing ran with millions of files.

## The cost

The `intake` example digests appends of 4.5 KB. These are its processor seconds for a GB, in alternating runs:

| | runs |
| --- | --- |
| with the log | 2.83, 2.76, 2.87, 2.88 |
| `--no-change-log` | 2.84, 2.57, 2.67, 2.63 |

That is 6%, or 0.7 µs for a record, on threads that no commit waits for. The runs were too short to trim the log. The log has no
time limit, so an idle volume keeps the names of removed files in it.

With 5 million files, a catch-up after five minutes took 39 s for 1.9 GB on eight overloaded cores. [Later runs](checks/large-server.md) had a machine to themselves.
