# Figures at scale, up to release 0.4

[scale.md](../docs/scale.md) summarizes these runs. They are of commits before release 0.3, except those for sites, packs and rebuilds, which came before 0.4.
Times on separate virtual machines include a tunnel with a round trip of 1 to 2 ms. Times on one busy machine are upper bounds. [Experiments at scale](scale-experiments.md) has the earlier runs, with what went wrong in each.

## 120 machines lose a rack

    scripts/audit/drive site.json rack --rack r5 --run ssh --fault ./my-faults

This is one run of commit cbe7590, in 12 racks, with TLS and three members of etcd. Each machine had one core and 4 GiB, led 32 volumes of about 5 MB, and made 200
deliveries a second. One rack was then destroyed, with `repair_after_s = 10`.

| | 12 nodes | 120 nodes |
| --- | --- | --- |
| the median daemon's processor time for a delivery | 1.35 ms | 1.29 ms |
| its peers; its heap | 11; 174 MiB | 11; 183 MiB |
| a delivery's p50 and p99 | 3.9 and 33 ms | 3.4 and 29 ms |
| primaries and copies that were lost | 32, 96 | 289, 979 |
| **the longest wait** for one of the rack's volumes | 3.26 s | **3.36 s** |
| fsyncs to those volumes; failed; lost | 12,895; 0; 0 | 128,097; 0; 0 |
| the other nodes' p99 meanwhile: median node, worst | 44, 65 ms | 37, 276 ms |
| until every volume had three copies | 28 s | 67 s |

After a power cut to the other 110 machines, every volume had a primary again in 20 s. When all of them then ran `volume create` at once, 71 commands failed.
That command now writes less at a time, and has not been tried at this size again. Before any fault, one starved node failed 78 deliveries.

## Throughput on 3 and 48 machines

    emberfs exec -- emberfs bench mail --dir /mnt/emberfs/VOLUME/m --mailboxes 1000 --rate 0 --seconds 8 --warmup 2 --spin 0

On machines of four cores, each leading one volume, a node made 3,877 to 4,092 deliveries a second in clusters of 3, and 3,670 to 4,045 in a cluster of 48. That is **97%**, over three runs.

## 1,200 nodes lose a rack (simulated)

    cargo run --release -p emberfs-placement --example outage -- 1200 40 38000
    cargo run --release -p emberfs-map --example rack

The first runs replication and placement in virtual time. A node sends 376 messages a second to at most 11 peers, against 348 in a cluster of 30.
A rack's 1,280 volumes are served within 0.13 s of their leases' expiry. The second makes those 1,280 claims in a real etcd 3.4 with 1,200 watchers, on one busy machine. The slowest took 0.31 to 0.49 s,
and claims begin a second before the leases expire.

If etcd's leader freezes just before the claims (`scripts/frozen-etcd`), 28 of 30 takeovers were under a second late with etcd's default timeouts, and the worst 1.7 s. An earlier version saw 2.6 s.
With [halved timeouts](../docs/deploy.md#what-you-need), all 10 were under 0.1 s late.

## A lost site

These are [the audit's steps for a site](../scripts/audit/README.md#a-site), on 48 virtual machines of four cores in three sites, with TLS and a member of etcd in each site.
Sites were about 3 ms apart, through tunnels that use the machines' own cores. The machines' speeds vary by a factor of two, and their hosts took up to 2.8 cores from a few.

Each node led 32 volumes and made 700 skewed deliveries a second to them, which kept under half of its cores busy. One site, with etcd's leader, was cut off and then lost power.
A survivor fsynced twice a second to each of its 513 volumes. Each column is one run. The first is a build at `opt-level` 2. The others are release builds of ff418afa, whose leveling still moved the survivors' own volumes.

| | target | a guest's default | relying on leases, as on bare metal | a guest, with [a term of 1 s](../docs/runbook.md#changing-the-lease-term) |
| --- | --- | --- | --- | --- |
| served after their leases' expiry: median, worst | 0.5, 2 s | 0.11, 0.44 s | 0.04, 0.73 s | 0.13, 0.51 s |
| volumes that were over 0.5 s late | 0 | 0 | **25** | **1** |
| the longest wait | | 3.4 s | 3.9 s | 1.6 s |
| the survivors' fsyncs; failed; lost | none lost | 1,277,055; 0; 0 | 1,119,291; 0; 0 | 1,110,318; 0; 0 |
| recorded fsyncs on the lost site; lost | none lost | 25,240; 0 | 27,547; 0 | 25,225; 0 |
| a survivor's median p99 before the loss, and 10 to 20 s after | | 23, 38 ms | 12, 19 ms | 27, 43 ms |
| their ratio | 1.5 | **1.61** | **1.66** | **1.60** |
| the worst survivor's p99 by then | | 0.33 s | 1.8 s | 5.5 s |
| from the site's start until the shares were even | | 93 s | 76 s | 74 s |

**The p99 misses its target.** With two copies left, a commit cannot pass over a slow machine. One starved machine also had a copy of all 25 late volumes.
[The journal](sites.md#48-machines) has two more runs, with a worst takeover of 0.94 s.

Calls fail if a takeover ends over a second after the expiry of a 3 s lease. With 96 nodes and etcd on ten overloaded cores (`scripts/lose-site`), the worst took **2.04 s, and 2 of 68,353 fsyncs failed**.

### What 32 peers cost

The same machines ran ff418afa as guests, once with the copies in fixed threes and once placed as usual. These are the median node's figures.

| | 2 peers | 32 peers |
| --- | --- | --- |
| at rest: the daemon's cores; TCP segments a second | 0.03; 1,400 | 0.09; 9,400 |
| at 200 deliveries a second | 0.32; 9,100 | 0.35; 17,100 |
| at 700 | 0.54; 20,100 | 0.57; 30,600 |
| at 700: the whole machine's cores, tunnel included | 1.42 | 1.70 |
| at 700: a delivery's p50 and p99 | 8.9, 21 ms | 8.7, 20 ms |

### The main job across sites

One of those machines wrote and fsynced 1,667 times a second (`time-main-job`), in three runs that alternated with the floor's. These are ranges, in ms.

| | p50 | p99 | the floor's p50 | its p99 |
| --- | --- | --- | --- | --- |
| relying on leases | 2.8 to 3.4 | 5.2 to 25 | 4.4 to 8.4 | 8.7 to 27 |
| a guest's default | 6.1 to 8.9 | 9.6 to 69 | 4.8 to 6.7 | 12 to 21 |
| its local disk, ext4 on a loop device | 1.2 to 1.5 | 3.7 to 11 | | |

The floor is no lower bound on these machines, perhaps because it polls on cores that the tunnel needs.

## What grows with the fleet

With 38,000 volumes in the map (`scripts/whole-map`), an idle node's heap was 33 to 37 MiB against 27, and it was healthy 0.8 to 1.4 s after its start.
That was before each of nine shards kept its own table of paths, of up to 10 MiB. A node lists the whole map as it starts, and hears of every new volume and node.
One that serves `/events` follows the whole map, so use that on few nodes.

With 4,096 empty volumes on six nodes (`scripts/thousands`), a node at rest used 8% of a core, and a `rebalance` of 3,414 moves took 85 s.

## A node with Larkspur's mailboxes

Each of three machines led 750,000 mailboxes in 32 volumes, and held 11.25 million files in 20 GiB, with 16 GiB of memory (`scripts/many-mailboxes`). At 1,667 skewed deliveries a second their p99s were
18, 13 and 30 ms, against 12, 8 and 7 on new mailboxes. A daemon used 790 to 910 MiB, with 768 configured. A killed node was healthy 0.47 s after its start.

## A node with 100,000 packs

A node had 100,800 files of 4 KB in 24 volumes, and twelve slow disks on tmpfs. A build with `PACK_BYTES` set to 1 gave each file a pack. These are single runs at `opt-level` 2, on a busy machine.

| | no packs | 100,800 packs |
| --- | --- | --- |
| the daemon's start, three times | 0.16 to 0.19 s | 0.36 to 0.42 s |
| its heap | 75 MiB | 159 MiB |
| its share of a core at rest | 3% | 5% |
| the same with one disk dead | | 12% |
| `status`; `disk list` | 17 ms; 12 ms | 17 ms; 17 ms |
| `fsck` of one volume | 0.27 s | 0.38 s |
| `disk clean` | | 2.5 s |

## Rebuilds on one machine

    scripts/rebuild /dev/shm/rebuild --mb 3000 --seconds 5

These are two runs, on 32 idle processors, with four nodes on tmpfs and 1,667 writes a second. The targets are 500 MB/s for a rebuild, and a p99 within 1.2 times.

| | a rebuild | a move to slow disks | four backups |
| --- | --- | --- | --- |
| MB/s in the first 5 s | **463, 428** | 147, 147 | 512, 511 |
| mail's p99 at rest just before, ms | 0.41, 0.32 | 0.36, 0.44 | 0.38, 0.37 |
| its p99 meanwhile | **0.53, 0.45** | **0.46**, 0.41 | 0.37, **0.55** |

With a p99 of over 1 ms at rest, a rebuild stayed at 38 MB/s.
Keeping all other processes and threads off that quarter [removes most of the delay](rebuilds.md#a-yield-is-not-a-sleep).
A returning replica [receives only what has changed](catching-up.md#results).

## A rebuild on 48 machines

When one of [the 48 machines](#a-lost-site) lost power under their load, 14 others in its site rebuilt its 96 copies, of 2.5 GB, in 14 s. The median p99 went from 11.1 to 12.4 ms, and no fsync failed or was lost.
That is one run of ff418afa, which had an older pacer, relying on leases.

## A large server

    scripts/large-server /dev/shm/large 5e6    # and then 5e7

Each of three nodes held all the files, in 32 volumes of Maildirs. The messages had 32 bytes, and everything was on tmpfs, so no figure includes a disk read.
This is one run of the release build of 495c22b1, with 32 processors and 128 GiB to itself. Its host was busy during the last two rows. **The last column is extrapolated**, to 100 TB in 96 copies.

| files on a node | 5 million | 50 million | 720 million, extrapolated |
| --- | --- | --- | --- |
| the index | 1.5 GB | 12.2 GB | 170 GB, or about 300 with real messages' extents |
| from a killed node's start until it is healthy | 0.22 s | 0.22 s | up to seconds, to open over 8,000 tables |
| from the primary's death to an fsync in every volume | 3.00 s | 3.08 s | about the same |
| a read in a Maildir that is not cached: p50, p99 | 0.72, 1.3 ms | 0.79, 1.3 ms | the same, and three or four reads of the SSD |
| a delivery to one: p50, p99 | 0.67, 1.2 ms | 0.76, 1.2 ms | likewise |
| a delivery to a cached one: p50, p99 | 0.21, 0.37 ms | 0.24, 0.47 ms | the same |
| mail's p99 under a server's whole load, for 8 s | 0.45 ms | 0.46 ms | the same |
| the same beside full backups, and just after them | **3.5, 2.4 ms** | **3.6, 1.8 ms** | not known for real messages |
| the primary's heap after that, with 768 MiB configured | 795 MiB | 825 MiB | about the same |
| a full backup of one volume, and what the daemons read meanwhile | 0.68 s, 39 MB | 4.5 s, 1,053 MB | an hour at `rate_mb`, or a day from a slow disk |
| a backup after ten deliveries | 0.29 s, 15 MB | 0.29 s, 1.7 MB | its manifest has 6 MB for each TB |
| another, after ten more | 0.29 s, 15 MB | **4.8 s, 1,136 MB** | |
| a replica's catch-up after five minutes of that load (target: 20 s) | | 17.8 s, for 4.8 GB | about the same, since it receives only what changed |
| from a bad block of the index until the copies are back | no result in 60 s | 3.3 s | under a minute |

**Backups miss their target.** Mail's p99 should stay within 1.2 times, and was eight times its usual beside full backups of these tiny files.
Callers waited behind compactions and backups, which now [give way](background-threads.md). This run has not been repeated.
One of the four small backups read as much of the disk as a full one.

Just after the catch-up and the bad block, on the busy host, mail's p99 was **3.3 to 3.6 ms** with no backup. The primary's heap was 1.4 GiB after the catch-up, and up to 2.4 GiB while it was filled flat out with a replica down.
[The journal](checks/large-server.md) lists what is unexplained.
