# Where the time goes, with every server loaded

## The question for many machines

On one machine, three nodes share one disk, a round trip costs 25 µs, and a node has two peers. At the target a server has its own disk, its replicas are 1 ms away, and it has
32 peers, so that few records share a packet. No run has had a whole server's load on every machine. What does a write and fsync wait for there, and which servers are last?
Nine servers come first, to check the method. Then comes the largest fleet of eight-core machines that we can have.
