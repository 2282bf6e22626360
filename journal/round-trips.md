# Fewer round trips, and what a process's lease could gain

> - **Problem.** In one volume the Maildir mix ran at 0.35 to 0.48 of ext4, and Dovecot missed its targets too.
> - **Options.** Trim the engine further, send the process more with each reply, or let it decide under a lease.
> - **Decision.** Cache listings and long logs, renew credentials on another thread, and send ahead. The Maildir mix gains about a half, and
>   appends a quarter. A lease without any safeguard gained Dovecot 5 to 21%, and was removed. **The targets are missed.**

Three nodes and the load shared eight cores of a busy AMD virtual machine, with journals on tmpfs and one volume. Runs of one build differed by up to a half.
Builds were at optimization level 2 and had one completion thread, unless they are called release builds.

## Where the time goes

One client's Dovecot delivery, as the median of one run of a release build:

| | ms |
| --- | --- |
| on local tmpfs, which is Dovecot's own time | 1.22 |
| on emberfs: 27 round trips, three of them for commits | 1.82 |
| in 32 volumes | 1.91 |
| and with `route.lua` | 2.25 |
| on ext4, which has no journal | 2.42 |

So a file system that took no time would run at 2.0 times ext4, or at 1.55 with `route.lua`, which the scorecard's ext4 does not run. The target of 1.5 is that roofline.

| share of the shard's turns, in a release build, before | Maildir mix, 40 root processes | Dovecot, 8 clients |
| --- | --- | --- |
| credentials | 17% | 6% |
| waking callers, with no completion thread | 20% | 2% |
| walks | 14% | 9% |
| entries for the process's cache | 11% | 9% |
| changes, locks and fsyncs, through the route and the primary | 12% | 25% |
| listings | 5% | |
| TLS and TCP | 6% | 17% |

The rest is flat. All B-trees together take 8% under Dovecot, but the busiest has 0.7%. All encoding takes 5%, in thirteen places, and the allocator 3%. We left those alone.

**Earlier profiles had missed the cost of a full mailbox**, because they lasted a few seconds. Dovecot reads the whole index log and the list of messages in every delivery, 8 KB at a time.
With 800 messages that is up to 25 more round trips. And a log of over 128 KB did not fit the primary's cache, so each delivery read it from RocksDB, where every append is a row.

## What each change gained by itself

The trial 8cec2039 picks one variant every 40 ms, and each slice is compared with its neighbours. Runs lasted 8 to 20 s. Switches that cannot matter to a load show up to 3%, and up to 9% in the
Maildir mix and IMAP, so read nothing into less.

| switched off | load | rate | round trips for each delivery |
| --- | --- | --- | --- |
| The primary caches small directories whole, which also answers for absent names. | Maildir mix | -20% | |
| A thread rereads busy processes' credentials before they expire. | Maildir mix; appends | -24%; -20% | |
| `opendir` brings a small directory's names. | Maildir mix; IMAP | no change seen | 10.1 to 11.2; 114 to 118 |
| The second `stat` out of order brings a small directory's attributes. | Maildir mix | -8% | 10.1 to 12.2 |
| A miss brings the names that missed with it in other directories. | Dovecot, 2,000 mailboxes | no change seen | 26.0 to 27.7 |
| Read-ahead, and the first 25 KB with an open for update | Dovecot, 16 mailboxes that grow to 1,400 messages | -8% | 33 to 54 |
| all of them | Maildir mix | -34% | 10.1 to 13.3 |

The two that showed no change are kept, since a round trip costs more when its caller sleeps. An append now takes 50 µs of the engine thread, against 64 and a target of 17. A Dovecot delivery to a small mailbox takes what it did, 480 to 580 µs
in these builds, against a target of 300.

Three more were not switched.

- **Caching up to 2 MB of a file.** With about 1,000 messages in each mailbox, reads of RocksDB fell from 35% of the turns to under 1.5%. The first version let any file grow so far, and one long message could then evict half of a stripe.
  A range now grows beyond 128 KB only when its file is read again.
- **Stat-ahead after a listing through the mount.** A directory under a relative path is opened by the kernel, so the node never saw the listing, and `ls -lR .` made a round trip for each file.
  For 30,000 files, in two alternating pairs, `ls -lR` went from 28,400 and 31,600 a second to 42,300 and 47,300, and `tar c` from 14,400 and 16,300 to 18,200 and 17,600. ext4 had 170,000 and 70,000.
- **Finding a relative path's start through the open directory in `/proc`** is in those figures. It took that step from 15% of the turns under `tar` to 13%.

A crowd of callers now polls for 100 µs while processors are spare, because those that wait for a flush count towards it, and the others' calls are short. Eight cores cannot hold a crowd and have any to spare, so that was not measured here.

[An earlier page](renewing-credentials.md) rejected a thread for credentials, because it would work whether or not processes called. This one takes a process only after three calls under one reading, and drops it after a reading without a call.

## The process's lease

The same trial lets the library decide all that a lease on its open files would: it takes locks without telling the node, logs every write and append, answers `fstat` from its own sizes, and returns from a directory's fsync.
Nothing grants or recalls the lease, so these are upper bounds. Opens and changes of names still wait.

| load | round trips | engine's time | rate |
| --- | --- | --- | --- |
| Dovecot, 128 mailboxes, before read-ahead | 32 to 19 | -16% | +16% |
| Dovecot, 16 large mailboxes | 33 to 20 | -17% | +12% |
| Dovecot, 2,000 mailboxes | 26 to 19 | -7% | +5% |
| IMAP, for each round of six commands | 114 to 58 | -19% | +21% |
| appends | 3 to 2 | -4% | +5% |
| Maildir mix | 10.1 to 9.1 | -2% | 0% |
| Maildir mix, with its reads and listings left out altogether | 10.1 to 5.2 | -50% | +96% |

The last row bounds a lease on whole mailboxes. It needs every message that is read to be in the process already, and only holds because each of this benchmark's workers keeps its mailboxes to itself. A real mailbox
goes to another process with each delivery and session. The other rows would not bring IMAP from 0.8 of ext4 to 1.2, or a delivery to 300 µs. Their price is locks that the node does not know of,
which a handover, a reload and every fence (R6) would have to recall from a process that may be frozen. So the lease is not built.

## What is left

- **The shared area did not merge small appends.** The primary caches 16 MB of contents by default, which is the logs of a few hundred mailboxes. A delivery to any other reads two or three rows for each of its messages on the engine thread, which was
  about 0.4 ms for 1,000. The digest [now merges them](aged-logs.md).
- **A delivery that lasts over 10 ms** outlives its check of credentials, and makes one or two more round trips.
- **A login** spends about 2 ms before its first answer: two connections, and a probe with a scan of the mounts. The second connection is 0.6 to 0.8 ms of that.
- **`tar`** still waits for one open of each file, in which RocksDB's seek and the look at `/proc` for the directory are the largest parts.
