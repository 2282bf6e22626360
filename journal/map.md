# The map: a swap that nobody can hold up

> - **Problem.** Every takeover needs a compare-and-swap in the map, just when some process or
>   machine has frozen.
> - **Options.** For the embedded map, a lock or `link(2)`. For etcd, the client's load balancer or
>   a connection to each member.
> - **Decision.** `link(2)`, and a connection to each member. With one member of etcd frozen, 32
>   claims took 13 to 71 ms, against 9 to 14 s through the balancer.

The map is off the path of reads and fsyncs, but on the path of every takeover, which has 250 ms from
the end of the lease. It is needed at the very moment when something has frozen.

All figures are from `cargo run --release -p emberfs-map --example claims`, which reads and claims
volumes as a takeover does. They were taken on a busy machine (load about 40 on 32 cores), with the
three runs of each variant all going at once.

## The embedded map takes no lock

`flock` around a read and a write is the obvious swap. It was ruled out on paper: `emberfs dev pause`
can stop a node while it holds the lock, and then its replicas can never replace it. An append-only
log of proposals needs no lock either, but cannot be compacted without one. Neither was built.

So each generation of an entry is a file, and the swap is `link(2)` to the next number. The catch is
tidying up. Once generation 8 has been removed, a node that froze while 7 was current could link its
own 8 and believe that it had won. Keeping every generation would cure that, without bound. Instead
the winner removes other people's proposals before it removes any generation, which leaves the
sleeper nothing to link. A unit test stops a swap at that point and lets one to three others pass it.

| read and claim, median of 21, in three runs | embedded | etcd 3.4, three members |
| --- | --- | --- |
| 1 volume | 2.1, 2.7, 6.6 ms | 8.7, 11.3, 3.8 ms |
| 32 volumes together | 31, 30, 31 ms | 52, 47, 37 ms |

## etcd: a connection to each member

etcd-client takes a list of endpoints and balances between them, which is less code. But a frozen
member keeps its connections open, so the balancer goes on choosing it. The other way is a connection
to each member: a read goes to the one that answered last, and after 50 ms to the next as well. A
write was at first sent once, to the member that had just answered its read. The balancer is in 27f60a0, with
the same timeout of one second and the same retries.

| 32 claims, each member frozen in turn, three runs | balancer | a connection each |
| --- | --- | --- |
| frozen 4.5 s earlier, as when it fails with the node | 9.1 to 14.2 s | 13 to 71 ms |
| frozen just as the claims begin | 8.3 to 14.0 s | 13 ms to 1.7 s, and once 3.4 s |

(One of the balancer's runs hit its limit of 100 s before its last figure.)

The second row is over the two seconds allowed. We had two waits of our own in it. A swap sent to a
member that then froze cost its whole timeout; and during an election the live members fail at once,
but the read went on waiting for the frozen one. Now a swap goes to the next member after 300 ms,
which is safe as only one of its copies can find the revision unchanged, and a member that fails is
asked again every 100 ms.

| each member in turn, three runs side by side, load 86 on 32 cores | before | after |
| --- | --- | --- |
| frozen just as the claims begin | 63 ms to 2.4 s, median 1.4 s | 51 ms to 1.9 s, median 0.6 s |
| frozen 8 ms into them | 1.1 to 3.7 s, median 1.3 s | 111 ms to 3.0 s, median 1.3 s |
| over two seconds, of 18 | 5 | 2 |

**That was still a miss.** The slow cases are presumably those in which the leader froze, though we did
not record which member led: an election takes one to two seconds by default, and no client can
shorten it. With `--election-timeout 500 --heartbeat-interval 50` the worst of 12 was 2.0 s.

A third run with those flags failed at its start, and showed a fault in the hedge: on a slow disk the
second copy of a write lost to the first and was answered sooner, and the write was reported as in
doubt. It now waits for the other answer. The figures are from before that change.

## Asking what became of a swap

Noting who led confirmed it: every slow trial had a frozen leader. A follower passes a write on to that
leader, where it is lost without a word, so hedging it across members gains nothing. Our own share was
the timeout, and then a write in doubt, which cost a read and a second claim.

Sending again every 100 ms would have multiplied a lost rack's 1,280 writes, so it was not built. Instead
a swap that is slow is followed by a linearizable read, which cannot return until there is a leader. If
that finds the new entry, the swap has won: nobody else writes an entry that names this claimant. If it
finds the old one, the swap is sent again. Comparing by value also spared the read that came first.

With etcd's defaults, a frozen leader now costs 1.0 to 1.9 s, which is its election, and once 2.8 s,
which we take for two. So the flags are needed too: with them the worst of 27 was 1.3 s
([scale-experiments.md](scale-experiments.md)).

## Claiming early

We had ruled out claiming before the lease has run out, since it would depose a primary that is only slow.
But the promise is about etcd as it is installed, and the price is small. Replicas now agree and claim a
second early, and only the seals wait for the promises to end. An election of up to a second costs nothing,
and one of 2.8 s costs 1.8. A primary that neither replica has heard for two seconds is now replaced even
if it returns in the third, which costs its callers up to a second that they would not have waited.

Nine trials on real nodes then showed two things. One election took three rounds, so no head start is a
bound. And after a long one some volumes were 0.4 s later than the rest: their claims had timed out and then
been stored, and the claimant made way for itself. A claim that the map shows is now pressed, answered or not.

A claim that only *reserves* the epoch would spare that primary. It needs a second kind of entry, which a
node that restarts must treat as a claim and everyone else must ignore, so it was not built. Hedging across
members cannot help: without a leader none takes a write.

## What a node keeps

A node took 71 to 79 MiB on Larkspur's map, against 25 on a small one. It held every entry twice, and
heard of every repair in the fleet.

Fetching entries on demand would make that constant. But Dovecot's 38,000 volumes are names in one
directory, so the first use of each, and every name that is *not* a volume, would wait for etcd. Keeping
the names in the parent volume would send the whole fleet through one primary. Neither was built.

Most of an entry is the way to its directory, which its neighbours share. Without that a row is about a
hundred bytes, and the node takes 33 to 37 MiB against 27. The paths are kept exact, since they decide
answers. Who leads is only a hint. It can be, because a node that stops leading or holding a volume is
told who does, so asking leads forward even with etcd down. The map is read only if nobody answers. At
first that was once a second, and a hundred starved nodes then buried etcd in reads that timed out.

A watch that broke used to list the map again, 0.4 s of etcd's time for each of 1,200 nodes at once. It
now resumes. A revision number cannot tell whether etcd was restored meanwhile, since the new history
reuses it, so the watch looks for the last news that it heard.

The listing comes in pages from the greatest number down, which reports a volume after those inside it
without holding them all. Reading that code showed that the order had not been enough: a lookup made
before the map was heard waited in the parent's route, and went on to its primary.

## An overloaded etcd must recover

In the audit, 120 nodes ran `volume create` at once, against three members of etcd with two cores each. The commands
failed after 24 s. Seven minutes later etcd still got 12,000 reads a second, and on the node that we looked at, 26 of 97
copies were still waiting for their first answer. A whole fleet that starts at once makes the same reads.

It was a congestion collapse. Each node had 16 reads under way, each slow read was also sent to the other two members,
and a read took about a second. A request expires 2 s after it is made, and the oldest was served first. So nearly every
answer came too late, and the copy asked again.

Swaps now go first, the newest request goes before older ones, and a node has four reads under way. We did not try
exponential backoff, which would delay takeovers after a short outage of etcd.
[scale-experiments.md](scale-experiments.md) has the same test after the change.

## What is not done

A starting node still lists the whole map. A copy on its disk would spare that, and let it start with
etcd down. A watch on a frozen member is found out only by gRPC's pings, in about seven seconds. Claims
do not wait for the watch, so that delays news and no more.
