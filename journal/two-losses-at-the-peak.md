# A site and then a server, with every server at its peak

## The question for many machines

`scripts/lose-site-and-server` [passed with 48 nodes on one machine](thin-copies.md#a-site-and-then-a-server-with-48-nodes), but at 190 fsyncs a second in all. A node with the target's load needs about three cores, so one machine can load nine at most, and those have eight peers each.
**Do thin copies get their seats, and does mail keep flowing without loss, when every survivor has the target's load and 32 peers?** The same run shows whether the third engine thread lets eight cores keep up (SX6).

The smallest fleet in which a node has 32 peers is three sites of 16. So we use 48 virtual machines of eight cores, after a rehearsal of the scripts on six nodes in network namespaces.

The first runs showed that thin copies starve. So there is a second question for the same size: **are they seated with larger chunks?** One machine can show the slow transfer, but not what else holds it up on a full node.

Those runs had an unoptimized build and slow machines, which leaves a third question. **With the release programs, are the thin copies seated in time at half and at the whole of the load, and do sound nodes keep their sessions?**
[The sixteenth check](checks/promise-check-16.md#the-fleet) answers it.

## The answer

**No synced write that we could check was lost. But these machines do not carry the load, and thin copies came too late on the slowest of them.**
With the chunks of 54397479, most volumes had no thin copy at the second fault. Larger chunks seated 95% of them, and at half the load over 99%.

## The method

[The steps](../scripts/audit/README.md#a-site-and-then-a-server) give each server two thirds of a survivor's load, which is `bench server` on its own 32 volumes. A server that takes volumes over starts their share too.
The machines were virtual, at least 2 ms apart, and their traffic went through a tunnel that uses their cores. They had TLS, trusted clocks, three engine threads, and three members of etcd. Seats were lent after 10 s, where the default is 60.
In the 15th second a site was cut off and lost power, and 80 s later so did one server, or 84 s in the first run at the whole load. The volumes began nearly empty, so a thin copy needed hardly any index.

The load is an open loop, and a wait counts from when the write was due, so it includes the backlog. The probes wait for their own calls: an open, an append, an fsync and a close on the bare mount, 190 times a second on each server.

## The figures

Each column is one run. The first two are the release build of 54397479. The others have the larger chunks, in a build without LTO, on a second fleet whose hosts stole more: up to 34% of a machine, against 22%.
So the columns' latencies do not compare, and the comparison of their seats is biased against the larger chunks. [Each second's figures](figures/two-losses.csv) are in a table of their own.

| | half | whole | half, larger chunks | whole, larger chunks |
| --- | --- | --- | --- | --- |
| a survivor's fsyncs a second before the loss, of 1,033 or 2,067 | 1,044 | 1,983 | 1,060 | 1,940 |
| after it, of 1,550 or 3,100 | 1,565 | **2,513** | 1,503 | **2,391** |
| the median server's p99 in a typical second: before; after, ms | 42; 242 | **569; 21,500** | 124; 424 | **2,900; 38,500** |
| the probes' p99 between the faults; their longest, s | 1.1; 4.2 | 1.3; 4.7 | 2.0; **6.5** | 2.1; **7.7** |
| the longest operation, which was a delivery of several calls, s | 6.7 | 7.4 | 7.7 | 9.3 |
| of about 1,480 volumes, unseated 20; 40; 80 s after the loss | 856; 270; **117** | 1,289; 1,151; **1,055** | 549; 78; **8** | 929; 312; **79** |
| volumes on which a probe failed after the second fault | 7 | 90 | 3 | 30 |
| probes that failed before it | 0 | 0 | 0 | 3 |
| synced probes of all servers; lost | 620,929; **0** | 462,949; **0** | 585,865; **0** | 477,702; **0** |
| the survivors' other fsyncs, millions | 5.6 | 8.3 | 5.6 | 9.3 |

In the second column, 54 volumes stayed down until the site returned, although the server had come back. The other runs did not count them.
The probes were read back once the site had returned, since the stopped volumes could not be read before. All could be read within a minute of that.

**What is not checked.** A load keeps its record in memory, and reads its mail back as it ends. So the mail of the lost servers' loads is unchecked, and so are the 171 to 1,774 mailboxes of a run that gave `EIO` or differed.
A load names only the first of those, and that was `EIO` from a stopped volume in all loads but two. Those two found a log that differed and a message too many, in a volume that had failed their changes with `EIO`. Such a change may be made.

## What it found

1. **Thin copies starved** (TH10, fixed). A chunk carried 8 ms of the rate that the transfer had reached, and four were in flight. Once a chunk's round took over 32 ms, it shrank to 32 KB.
   By the times of the seats a primary sent about 3 MB/s, with a floor of 32. A thin copy needs all that was written since the loss, so each took longer than the last: 1 s, then 10, then 40. The rest were seated 25 s after the load had stopped.
2. **The floor is still not reached** (TH12). With larger chunks the median primary sent 8 to 9 MB/s, and none more than 27. At the whole load every late volume was on one of four machines, whose own mail was 20 s or more behind. The probes' p99 rose by about a second while seats were being lent.
   If a primary sends R and each of its volumes grows by w, then n of them take e^(nw/R) times the first wait. For 48 volumes of 0.56 MB/s that is 2.3 times at 32 MB/s, and 29 times at 8. A real volume's index takes far longer than our 10 s, and that is not measured.
3. **A thin copy that won an election cost a sound node its session** (TH11, fixed). Only the very next primary accepted a node's leased writes, and the thin copy's epoch counted as that one. Ten writers were fenced.
4. **The third engine thread is not enough** (SX6). A survivor made 2,500 fsyncs a second beside its other work, where 249 servers with two threads had made 2,034. Those were other machines, without a lost site.

## Wrong guesses

We expected the seats within 30 s, as on one machine, and at first had the second fault wait for them. We also suspected the pacer, which halves its rate when mail suffers. But it never goes below its floor: the window was the limit.
Not shown: how much of the overload is our own probes, and the status that each server reads every second.
