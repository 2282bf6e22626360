# The claims of a lost site

> - **Problem.** A lost site makes 800 nodes claim 12,800 volumes at once. With one transaction for each, a test client finished only 177 to 530 within 3 s,
>   and half were left at 15 s. Every slow swap was read and resent, and every timeout cost a new connection.
> - **Options.** Nested transactions, which win or lose one by one; or a plain one for each node, which stores all or nothing.
> - **Decision.** A plain one, with one batch of swaps and one of reads under way for each node. A write is resent only once a later read has overtaken it.

## Plain, and not nested

Each claim also writes a notification key for each copy, and etcd refuses a transaction that writes a key twice, even in different branches. Nested claims would
need a range of keys for each node, and a broken watch could no longer check its place by one key's last value. In a plain transaction, each key gets one value with a line for each entry.
Release 0.3 would take that for a forgery, so swaps are batched only from version 3. Reads always are.

The price is that one lost claim fails its batch, whose rest is sent again after a read. That is common, since a volume's second candidate claims 150 ms after the first.
Every failure is somebody's success, so it cannot go on for ever. But a node sends six or seven transactions, where nested ones would need about three.
In the test client, which had no second candidates, nested transactions took 0.71 and 0.86 s on cores of their own. We have not built them.

## The runs

`examples/site.rs` in `map` gives each survivor the shipped `Service`, and plays the elections: two candidates, a read of each waiting volume every second, and a retry after each failure.
Three members of etcd shared their cores with all the clients, on a machine with a load of 40 to 140. So compare the counts, and take the times for upper bounds. There was no TLS.
"Frozen" means that etcd's leader froze with the site. Claims begin a second before the leases expire.

| 240 nodes, 2,560 claims, 4 cores, two runs each | within 1 s | the last | etcd's processor time | entries of its log |
| --- | --- | --- | --- | --- |
| before | 644, 1,365 | 6.5, 4.8 s | 10.8, 10.9 s | 8,813, 7,846 |
| before, frozen | 801, 1,682 | 11.8, 7.5 s | 18.5, 15.1 s | 15,180, 11,503 |
| batches | all, all | 0.93, 0.93 s | 1.9, 2.0 s | 782, 728 |
| batches, frozen | 2,557, all | 1.01, 0.61 s | 1.6, 1.4 s | 792, 846 |

We thought that this was the cure. At full size, on eight starved cores, it collapsed as before. Each row adds to the one above:

| 1,200 nodes, 12,800 claims; healthy, then frozen | within 3 s | within 15 s | the last |
| --- | --- | --- | --- |
| batches, with backoff and the connection kept | 5,666; 1,763 | **7,735; 4,064** | |
| resend after 500 ms, and not 150 | 9,187; 6,226 | all | 7.6; 9.8 s |
| hedge reads after 250 ms, and not 50 (two runs) | 10,003, 4,814; 10,521, 8,831 | all | 5.1, 14.5; 4.5, 8.2 s |
| instead of both: the rule below (the second run on twelve cores) | 10,182, 11,783; 11,905, 10,966 | all | 5.9, 4.1; 3.3, 3.9 s |

Once etcd was a second behind, the write and the read that checked on it both timed out. The batch then counted as failed, and was sent again behind itself.
Longer timeouts only move that point. So a slow write is now followed by a read of one empty key, which is repeated until it succeeds. Being linearizable, it returns only once etcd has a leader and has
applied its backlog. If the write has had no answer by then, it is probably lost. Only large reads are hedged later. And a waiting swap that a notification has overtaken becomes a read, so that it fails no batch.
Those three were measured only together.

## What is left

The target is every volume within 0.5 s of expiry, which is 1.5 s here, and 3 s at worst. **These runs do not show that**, since etcd got only a few cores' time.
They show that an etcd which is too slow is now late, and no longer collapses. The question for separate machines is whether three members with cores of their own do the
12 to 21 s of work in time, with TLS. If not, nested transactions come next.

The runs at full size had 3 of the service's 16 threads, to spare process ids. Batches use no more.
