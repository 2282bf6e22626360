# Speed before release 0.3, and the targets that it missed

These runs compare several commits. [The manual](../docs/performance.md) has the latest figure for each load.

![Rates beside local ext4, and p99 beside the floor](figures/performance.svg)

The plot is of commit 225b3df. One fix followed it, 0aff3c2, which changes only a condition for handovers. Some loads were last measured at an earlier commit,
and each section names its own. Three nodes and the clients share one virtual machine with 32 processors and one disk. It has AMD processors unless we say Intel, and
absolute figures do not carry from one machine to another. The load goes through the library with TLS on, mailboxes are skewed, and every answer is
checked. A run lasts 20 s. The *floor* does only the unavoidable work of a replicated fsync. Misses are in bold, and [measurements.txt](figures/measurements.txt) has the runs.

    scripts/compare write delivery lmtp lmtp,volumes=32 imap imap,volumes=32 append append,volumes=32
    scripts/plot    # as of release 0.3

## Beside local ext4

Commits 225b3df and 36a99df ran alternately, three times. **The host was busy during the third run of 225b3df.** It kept the processors waiting for 880 s in all, against 32 and 35 s
in the other two, and that run ran out of time before mdbox. One volume is served by one thread, so **spread users over many volumes**, as [the guide](../docs/deploy.md) does.

| 225b3df: rate, as a multiple of ext4 | target | 32 volumes | one volume | one volume, a second | the same at 36a99df |
| --- | --- | --- | --- | --- | --- |
| open, append, fsync, close | 1.5 | **1.47, 1.44, 0.88** | **1.07, 1.13, 0.57** | 18,900, 20,000, 7,100 | 8,800, 8,300, 9,300 |
| Dovecot LMTP, Maildir, 8 clients | 1.0 | **0.80, 0.97, 0.60** | **0.67, 0.74, 0.65** | 1,360, 1,270, 1,300 | 600, 590, 580 |
| Dovecot LMTP, mdbox, 8 clients | 0.8 | 0.92, 0.93 | | | |
| Dovecot IMAP mix | 0.7 | 0.84, 0.77, **0.21** | **0.698, 0.67, 0.41** | 2,100, 2,230, 1,280 | 820, 790, 840 |

These loads were last measured at 7748951, in the same way. The host was busy during the first run, and somewhat during the other two.

| 7748951: rate, as a multiple of ext4 | target | 32 volumes | one volume | one volume, a second | the same at 36a99df |
| --- | --- | --- | --- | --- | --- |
| Maildir mix | 1.0 | 1.07, 1.14, 1.02 | **0.36, 0.29, 0.27** | 7,200, 9,300, 8,800 | 3,800, 4,800, 4,800 |
| Dovecot LMTP, mdbox, 8 clients | 0.8 | | 0.87, **0.61, 0.57** | 1,320, 1,190, 910 | |
| Dovecot LMTP, Maildir, 32 clients | 0.8 | **0.68, 0.60, 0.70** | | | |

## The wait for an fsync

| at 1,667 a second, journals on disk | commit | target | p99 over the floor's | p99, ms | cores a node |
| --- | --- | --- | --- | --- | --- |
| write + fsync | 225b3df | 1.2 | 1.01, **1.24**, 1.13 | 0.97, 1.09, 1.06 | 1.03 |
| the same, alternating with those runs | 36a99df | | | 0.89, 0.86, 0.83 | 2.0 to 2.5 |
| the same, on another machine | 0454c40 | 1.2 | 0.92, 0.95, 0.92 | 0.88, 1.04, 1.32 | 1.03 to 1.04 |
| open, append, fsync, close | 225b3df | 1.2 | 1.16, **2.05, 1.32** | 1.11, 1.80, 1.24 | about 1.03 |
| the same over 32 volumes | 7748951 | 1.2 | **1.82, 1.58, 3.59** | 1.57, 1.34, 3.98 | 1.2 to 1.8 |
| the same in one volume, with journals on tmpfs | 0454c40 | 5 | **8.7, 8.4, 8.0** | 0.48, 0.50, 0.54 | 1.03 to 1.04 |

**The p99 of write + fsync is about a fifth longer than at 36a99df, and a node uses about half the CPU.** At 36a99df the journal's flusher polled on a core of its own.
It now [shares the engine thread's processor](waking-the-flusher.md). At 7748951 it slept between batches.

## The bare mount

The target was to be no slower than 36a99df. Each pair of commits ran alternately, on a machine of its own. Commit 2b13ec6 is the first version, which had no library.

| commit | deliveries a second | earlier commit | deliveries a second |
| --- | --- | --- | --- |
| 225b3df | 8,500, 8,900, 8,500 | 36a99df | 6,200, 6,600, 6,700 |
| 0454c40 | 8,400, 8,900, 6,800 | 2b13ec6 | 3,200, 3,500, 2,800 |

## One node, many volumes

| 32 volumes, all led by one node | commit | target | measured |
| --- | --- | --- | --- |
| light mail beside a burst of deliveries for 40 s: p99 | 0454c40 | 1 ms | **5.0, 6.4, 4.7 ms** |
| its worst second | 0454c40 | 5 ms | **23, 40, 63 ms** |
| that burst, with journals on tmpfs | 0454c40 | 87,000 a second | **39,800, 37,800, 45,000** |
| a burst of large writes | 0454c40 | 400 MB/s | **321, 327, 356 MB/s** |
| the worst second of mail beside it | 0454c40 | 5 ms | **6.1, 10.6, 11.9 ms** |
| an idle node | 0454c40 | under 1% of a core | **about 1%** |
| deliveries alone, journals on tmpfs | 7748951 | 87,000 a second | **55,700, 52,200, 47,900** |
| the same, alternating with those runs | 36a99df | | 5,100, 7,500, 8,400 |
| the same for 60 s | 7748951, Intel | 87,000 a second | **64,600** |
| that rate over one volume's 38,600 | 7748951, Intel | 2.5 | **1.7** |
| deliveries flat out, journals on disk | 7748951, Intel | the floor's rate | 1.26 of it, 43,200 a second |
| mail beside 300 appenders in another volume | 7748951, Intel | 1.5 times its p99 | **1.7 times** |

The burst of 60 s ran at about 105,000 a second for its first 12 s. For the next 30 s it ran at about 35,000, which is the limit of the
one disk that all three copies write to ([journal/sustained-bursts.md](sustained-bursts.md)). [journal/engine-time.md](engine-time.md) has the profiles.

Pacing changed between 7748951 and 0454c40, and the two were not run on one machine. In single runs of 7748951 on Intel, light mail's worst second was 549 ms beside 65,500
deliveries a second for 20 s, and 2.4 ms beside large writes. So we do not know whether the machine or the change made the burst slower and mail beside large writes worse.

## Ten minutes on an aged store

![p99 of each second, disk use and memory](figures/aged.svg)

The store had 750,000 mailboxes in 32 volumes, and mail was expunged as fast as it arrived, at 1,667 deliveries a second. This is one run of 7748951 on Intel,
with low-priority builds and tests beside it for part of the time. The p99 was 1.1 ms. The floor's own run was disturbed, so we compare with its usual p99 of 0.67 ms.
**Thirteen of the 600 seconds were over five times that**, and three of them reached 43 to 70 ms. Disk use settled at 1.43 times the live data, against a limit of 1.6,
and the primary's memory stayed between 1.0 and 1.2 GiB.

## Other loads

Each is one run of 7748951 on Intel, in one volume.

| | target | measured |
| --- | --- | --- |
| 100,000 small files, as a multiple of ext4: create; `ls -lR`; `tar c` | 0.5 each | 0.65; **0.49**; **0.25** |
| Dovecot LMTP on a node that is not the primary | | 0.32 of ext4 |
| 300 processes appending to one file from three nodes | as before, 90,000 a second | 123,000 |
| as a multiple of GlusterFS with three copies: deliveries; Maildir mix | | 20; 7.8 |
| write + fsync p99: emberfs; GlusterFS, which could barely keep up | | 0.59 ms; 154 ms |

Backups are in [journal/backups.md](backups.md), takeovers in [journal/takeover-figures.md](takeover-figures.md), and fleets in [scale.md](../docs/scale.md).

## Missed targets

- **The product's code grew, and the target was less code.** Without tests and the test rig it was 42,848 lines at
  36a99df, and is 65,211 at 0aff3c2. The rig went from 14,144 to 17,481. Up to edba9be, backup added 5,040 lines, repair 2,927, lazy
  descriptors 2,537, shards 1,994 and the cache in the process 1,724. A search for duplicated and dead code saved nothing
  ([the whole table](readability.md#how-much-code-there-is)).
- **A whole delivery's p99 on disk is 1.16 to 2.05 times the floor's, and the target is 1.2.** Write + fsync alone is 1.01 to 1.24 times, so it missed in one run of three,
  and its p99 is about a fifth longer than at 36a99df. A node uses 1.03 cores, and the target is 1. These figures are of 225b3df. Over 32 volumes a delivery's p99 was 1.6 to 3.6
  times the floor's (7748951). On tmpfs it is 8.0 to 8.7 times, against 5 (0454c40).
- **A node takes 48,000 to 65,000 deliveries a second over 32 volumes**, and the target is 87,000. That is 1.7 times one shard's rate, and
  the target is 2.5 (7748951). A long burst falls to about 35,000 a second, because the three copies share one disk that sustains 500 MB/s.
- **Light mail beside a burst of deliveries has a p99 of 4.7 to 6.4 ms and a worst second of 23 to 63 ms**, against targets of 1 and 5 ms. That burst averaged 38,000 to 45,000
  a second for 40 s (0454c40; [journal/sustained-bursts.md](sustained-bursts.md)).
- **Dovecot is slower than on ext4.** With 8 clients, deliveries to Maildir reach 0.60 to 0.97 of its rate over 32 volumes, and 0.65 to 0.74 in one (target 1). The IMAP mix reaches
  0.41 to just under 0.70 in one volume (target 0.7). Over 32 it reached 0.84 and 0.77, but 0.21 while the host was busy. These figures are of 225b3df. At 7748951, 32 clients
  reached 0.60 to 0.70 over 32 volumes, and mdbox 0.57 to 0.87 in one (target 0.8 for both).
- **Appends reach 1.47 and 1.44 times ext4's rate over 32 volumes**, and 0.88 while the host was busy. The target is 1.5 (225b3df).
- **One volume is limited by one thread.** There appends reach 0.57 to 1.13 of ext4 (target 1.5; 225b3df), and the Maildir mix 0.27 to 0.36 (target 1; 7748951).
- **Large writes over 32 volumes reach 321 to 356 of 400 MB/s, and the worst second of mail beside them is 6 to 12 ms**, against 5 (0454c40). It was 2.4 ms in one run
  of 7748951 on another machine, and we have not ruled out a regression.
- **On an aged store, 13 of 600 seconds had a p99 over five times the floor's usual**, and the target is none. The worst was 70 ms (7748951).
- **An idle node with 32 volumes uses about 1% of a core**, and the target is under 1% (0454c40).
- **With one engine thread, many volumes are slower than one:** 5,700 deliveries a second against about 20,000, partly because that run
  had no completion threads. Shards batch their messages separately. One thread is the default below six cores.
- **The library leaves a path to the mount if it passes through the files of two shards**, as by a symbolic link from one
  volume into another. So is a path that starts at a lazy directory and enters another shard's volume.
- **Each shard keeps its own copy of the map's paths.** One copy of 38,000 volumes took up to 10 MiB, so expect nine times that.
- **Beside 300 processes that append to one file, mail's p99 in the same shard is 1.8 to 3.0 times its usual**, and the target is
  1.5 times. Over 32 volumes it was 1.04 times in one run and 1.7 in a later one. In one volume, beside 400 MB/s of large writes, mail's worst second was 10 to 38 ms in one run of
  three, and the target is 5 ms. The figures for one volume were measured before there were shards ([journal/throttles.md](throttles.md)).
- **Mail's p99 during a full backup meets its target of 1.5 times only narrowly**: 1.14 to 1.41 times in three runs with 100,000 or
  150,000 mailboxes. It was 5.9 times before there were shards, and that case, with 750,000 mailboxes on 32 processors, has not been
  repeated ([journal/backups.md](backups.md#mails-p99-during-a-backup)).
- **`tar c` of many small files runs at 0.25 of a local disk's speed**, and `ls -lR` at 0.49 (7748951). The target is 0.5. Each `open` is a
  round trip to the node ([journal/process-cache.md](process-cache.md)).
- **The cache in the process does not speed up deliveries on a node that is not the primary.** They run at under half
  the primary's rate, because every change there waits for a commit.

## The tables published before release 0.6.0

These are of later commits than the rest of this page, and name them. [Release 0.6.0](figures-of-0.6.md) repeated all but the loops at nice 19 and the burst.

### A server's load

    scripts/scorecard target/release [--loaded 1]

A loaded node makes 3,100 small fsynced writes and 1,900 reads a second among other calls, in open loop, over 32 volumes. Times are a write and fsync's, in ms, from when it was due.
Dovecot has 8 clients and today's example.

| | release 0.5.0 | f7d115b8 | ext4 beside f7d115b8 | target |
| --- | --- | --- | --- | --- |
| every node loaded, p99: journals on disk | 17, 32, 12 | 3.9, 3.1, **5.0** | 5.7, 3.8, 3.9 | ext4's |
| its worst second | 45, 83, 47 | 10, 5.8, 12 | 7.6, 5.2, 4.6 | 3 times the p99 |
| p99 on tmpfs | 6.2, 19, 16 | **0.72, 0.77, 0.81** | | 0.4 |
| nodes 1 ms apart | 32, 40, 19 | **2.2, 2.2, 2.3** | | 1.4 |
| cores, on tmpfs | 4.9, 4.6, 4.5 | **2.7, 2.8, 3.2** | | 2.2 |
| one node loaded, p99: on disk | 3.3, 2.6, 2.9 | 1.7, 1.9, 2.0 | 1.6, 1.5, 1.3 | |
| on tmpfs | 0.75, 0.63, 0.69 | 0.46, 0.46, 0.40 | | |
| at twice the load | 2.1, 1.3, 1.3 | 0.71, 0.64, 0.81 | | |
| cores, on tmpfs | 4.3, 4.2, 4.2 | 2.2, 2.2, 2.2 | | |
| Dovecot's deliveries a second: on disk | 935, 1,054, 1,034 | **1,272, 1,340, 1,400** | 1,694, 1,535, 1,637 | 1.2 times ext4's |
| on tmpfs | 1,551, 1,623, 1,670 | **2,063, 2,073, 2,063** | | 1.5 of ext4 |

With every node loaded, the host was busier during the runs of 0.5.0, which has had 5.6, 0.89 and 4.9 ms on quieter ones. A busy host took f7d115b8 to 21, 2.0 and 5.7.

[The one disk that three journals share](disk-tail.md) accounts for most of the tail on disk, and [checkpoints](checkpoint-tail.md) for some more.
These stores are new. With 15 million files on tmpfs and one node loaded, 54397479 has 0.39 to 0.43 ms, and **0.54 to 0.61** [beside backups](backup-tail.md). The journal has [more rows](scorecards.md), and shows [where the time goes](where-the-time-goes.md#the-slowest-fsyncs-stage-by-stage).

#### Beside ext4 with a journal

    scripts/with-ext4 scripts/scorecard target/release --only local,disk,server,dovecot

The baseline and all three nodes use the same ext4 on a loop device, which slows both. The server's runs last 5 s.

| | ab1b4b2d | ext4 with a journal |
| --- | --- | --- |
| write + fsync, p99 in ms | 4.1, 4.1, 3.6 | 6.9, 9.7, 6.5 |
| its median | 0.79, 0.76, 0.69 | 1.9, 2.3, 1.9 |
| Dovecot's deliveries a second | 1,282, 1,281, 1,490 | 861, 741, 868 |

#### Beside other processes

| p99 in ms, with journals on tmpfs | commit | measured | target |
| --- | --- | --- | --- |
| the server's load on a quiet host (`--only tmpfs,server --seconds 10`) | 495c22b1 | 0.47, 0.47, 0.43 | 0.5 |
| beside 10,000 processes that poll each second (`--idle 10000`) | 495c22b1 | **0.99, 0.71, 0.69** | 1.2 times that |
| 1,667 deliveries a second beside a loop at nice 19 on every core | 36bca77a | **1.7, 2.6, 2.1** | 1 |

Those 10,000 processes cost the node a tenth of a core and 26 KiB each, and a reload beside them stalls mail for 0.75 to 0.87 s ([method](polls-without-the-node.md)).

### A burst

    scripts/compare --seconds 60 --dir /dev/shm burst,mailboxes=8192,volumes=32,burst-kb=0,burst-processes=40,burst-live=1000

One node takes small deliveries for a minute, all on tmpfs, while old ones are expunged. These are two runs of ab1b4b2d.

| | measured | target |
| --- | --- | --- |
| the burst, MB/s | 400, 400 | 400 |
| mail beside it: p99 in ms, from each call's start | **1.03, 1.04** | 1 |
| the p99 of its worst second, from when each call was due | 2.1, 2.1 | 5 |
