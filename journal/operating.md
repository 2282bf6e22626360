# Seeing a running cluster

> - **Problem.** `fsck` must compare the copies of a busy volume at one position, without stopping
>   it.
> - **Options.** Pause digestion, put a marker in the stream, or have the primary name a position on
>   the connection that carries its records.
> - **Decision.** The primary names the position. The options were compared on paper. The page also
>   covers what the metrics cost, about 0.1 µs for each fsync, and what rehearsing the runbook
>   found.

## fsck: one position, without stopping

Each copy digests in batches of its own, about every 50 ms, so snapshots of a busy volume never
match by chance. Three ways were considered. Only the last was built, so there are no figures.

- **Hold digestion** on every copy, ask how far each has got, and let all go on to the furthest.
  That takes two rounds, and a lost message would leave a journal filling.
- **Put a mark in the stream.** It cannot be missed, but every digest would have to look for it,
  and the format on disk would change for the sake of a tool.
- **The primary names the end of its log**, on the connection that carries its records. A replica
  hears of the position before it has any record beyond, so it cannot have digested past it. Its
  digest thread cuts one batch in two, and takes a snapshot in between. Replication knows nothing
  of this. A lost message or an import spoils the attempt, and fsck then says that it does not know.

To name a file that differs, a tree of hashes would need further rounds against snapshots held open.
Instead each of 256 buckets has two sums, of the inodes' hashes and of hash times inode number, and
the ratio of their differences is the inode. Two differing files in one bucket are found, but not
named. Checksums catch what disks do, so a difference means a bug, and one example is enough.

## What is timed

Only fsyncs are always timed. Other calls are, by process and by file, while `emberfs top` runs. In
a loop around the two hooks, on a machine with a load of 140 on 32 cores, three runs each:

| ns a call | nobody watches | `top` runs |
| --- | --- | --- |
| fsync | 124, 83, 81 | 107, 96, 86 |
| any other | 2, 2, 3 | 82, 84, 76 |

The histogram starts when the core reads the call and ends when it has the answer. It leaves out
the kernel's part and the caller's wake-up, so it reads lower than `emberfs bench` does.

## What rehearsing the runbook found

Each of these had passed the tests, and showed when the faults were done by hand.

- With a replica's disk full, every write failed and the primary said `healthy`.
- With etcd dead it said `healthy` too, although no takeover was possible.
- With two copies gone it advised draining them, which cannot work without a quorum.
- After an upgrade that added a field to the status, the new command could not read the old daemon.
  `doctor` would have failed on that, and so barred the reload that ends the mismatch.

Not rehearsed: enlarging a mounted ext4, which the test machine did not permit.

## Under systemd, and as an ordinary user

The package was installed under systemd 252, run as the first process of namespaces of its own, and
`docs/deploy.md` was followed by hand. Starting alone, reloading with a file open, a killed daemon, a
killed supervisor, the fsck unit and its timer, stopping and removal all worked. So did Debian's own
`dovecot.service` with the library, also across a restart of the node. A real boot was not tried, and
no test repeats this: one runs the unit's `ExecStart` and `ExecReload`. One fault was found. With a
bad configuration `systemctl start` hung, as `ExecStartPost` waited for a node that had exited.

Run by an ordinary user, through `fusermount3`, everything that we tried worked but `volume create`,
and so `emberfs demo`: a new volume's top is root's, and the command tried to `chown` it. A test now
covers that.
