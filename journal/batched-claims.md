# The claims of a lost site

> - **Problem.** A lost site makes 800 nodes claim 12,800 volumes at once. With one transaction for each, a test client finished only 177 to 530 within 3 s,
>   and half were left at 15 s. Every slow swap was read and resent, and every timeout cost a new connection.
> - **Options.** Nested transactions, which win or lose one by one; or a plain one for each node, which stores all or nothing.
> - **Decision.** A plain one, with one batch of swaps and one of reads under way for each node. A write is resent only once a later read has overtaken it.
>   A second candidate leaves the head start to the first.

## Plain, and not nested

Each claim also writes a notification key for each copy, and etcd refuses a transaction that writes a key twice, even in different branches. Nested claims would
need a range of keys for each node, and a broken watch could no longer check its place by one key's last value. In a plain transaction, each key gets one value with a line for each entry.
Release 0.3 would take that for a forgery, so swaps are batched only from version 3. Reads always are.

The price is that one lost claim fails its batch, whose rest is sent again after a read. That was common while a volume's second candidate claimed 150 ms after the first.
Every failure is somebody's success, so it cannot go on for ever. But a node sent six or seven transactions, where nested ones would need about three.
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

## The second candidates were the load

We had blamed the busy machine. But on eight cores of their own, the same claims still took 4 to 8 s. etcd's counters showed why: it served 37,000 calls, where 800 would do.
Once it was 150 ms behind, every second candidate claimed too. Each such batch failed others, whose senders read and sent again, and every slow read went to all three members.

These runs have 1,200 nodes and a frozen leader. The eight cores were shared by etcd and the clients, and the rest of the machine was overloaded, so single runs vary by a factor of two.

| change | the last claim, s | etcd's processor time, s | transactions | plain reads |
| --- | --- | --- | --- | --- |
| none | 6.7, 8.0, 4.1 | 25, 29, 14 | 11,300 to 15,900 | 13,700 to 25,300 |
| A alone: a node reads etcd as soon as a primary is silent, and so finds a live member | 6.0 | 22 | 12,800 | 20,900 |
| B alone: the read that checks on a slow write is hedged after 200 ms, and not 50 | 7.5 | 25 | 15,000 | 22,800 |
| C alone: the second candidate claims after 850 ms | 3.9 | 14 | 8,200 | 9,800 |
| C, and a batch gathers for 5 ms (not kept) | 3.8 | 14 | 6,100 | 8,300 |
| A and C | 4.2 | 16 | 8,100 | 12,700 |
| A, B and C | 2.2, 1.8 | 8.6, 7.3 | 3,700 | 3,000 to 4,500 |
| **A and B; the second claims 150 ms after expiry; a waiting copy reads after 2 s, and not 1** | **0.84, 0.74** | **5.2, 5.2** | 2,050 | 1,150 |
| for comparison, no change but no second candidate at all | 1.1 | 5.4 | 2,500 | 2,300 |

With all three members running on those cores, the last claim took 0.82 and 2.7 s, against 4.7, 6.0 and 5.8 s. An etcd that misses the head start still meets the second candidates.

The price is paid when the best candidate cannot reach etcd. Its volume is then served 150 ms after expiry, and not at once. Nested transactions were not needed.
None of these runs had TLS.

A service used to start 16 threads for its requests, and 800 services did not fit into one process. It now starts them as they are needed.

With fewer reads of the map, a simulated test of catching up drew other random numbers, and failed. The flaw was real, in one seed of twenty. The records behind a replica's last import filled its journal,
it reported a slow disk, and the primary stopped slowing the writers for it just before it was in sync.
