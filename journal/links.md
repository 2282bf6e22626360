# Links between nodes

> - **Problem.** After a partition healed, TCP's retransmission backoff kept a link silent for
>   seconds.
> - **Options.** TCP's defaults, or a short `TCP_USER_TIMEOUT` with repeated dials.
> - **Decision.** The short timeout. After a partition of 3.5 s the silence fell from 3.1 s to under
>   0.1 s. The page also covers the choice of TLS provider and of congestion control.

The protocols retransmit and tolerate repeats, so the network layer promises only that a message
arrives whole and from whom it says. That lets every buffer have a bound with one simple behaviour:
drop.

## A healed partition must work at once

TCP doubles its wait after each lost retransmission. To see what that costs, we ran
`round_trip outages` (an example of `emberfs-net`) in a network namespace of its own, and dropped
every packet there with nftables. One run each:

| partition | silence after it healed: TCP's defaults | as shipped |
| --- | --- | --- |
| 0.3 s | not run | 0.24 s |
| 1.7 s | not run | under 0.1 s |
| 3.5 s | 3.1 s | under 0.1 s |
| 7 s | over 4 s, when the run ended | under 0.1 s |

With a lease of 4.5 s, the defaults would turn a partition of 3.5 s into a takeover. We set
`TCP_USER_TIMEOUT` to 300 ms, so a connection that only retransmits is ended ([now 1 s](bugs/rd7-a-dropped-greeting-hangs.md)). A lost SYN is repeated
only after a second, so a new dial starts every 100 ms *beside* those still waiting, and the first
to connect wins. Cancelling the old dial instead would be simpler, but could never connect over a
path whose round trip is longer than the interval.

## One connection for both directions

A connection for each direction needs no rule for two nodes that dial at once. But then every
message is followed by a bare TCP acknowledgement, on the commit path. We did not measure that; we
chose the shared connection, and the rule is a few lines. A dialer sends nothing until it has been
greeted back, so the connection that loses carries no message.

## What TLS costs

Sealing with AES-128-GCM, three runs, in ns:

| bytes | ring | aws-lc-rs |
| --- | --- | --- |
| 64 | 81, 81, 81 | 92, 121, 92 |
| 4,608 | 549, 549, 548 | 415, 530, 412 |
| 16,384 | 1774, 1918, 1780 | 1204, 1232, 1182 |

We took aws-lc-rs: it is a third faster in bulk, and rustls has deprecated its ring provider. It
costs about 80 CPU-seconds to build. In the round trip of [core-loop.md](core-loop.md) TLS added 1,
11 and 3 µs at the median in three runs on a busy machine. That is more than the cipher explains,
and we have not profiled the rest. rustls copies each record and allocates for it, which is the
first place to look.

## Congestion control

Our machines default to BBR, which paces what it sends and now and then cuts its window to four packets.
We expected that to show in the p99, and tried the other two on our own sockets. Three machines 2 ms apart,
packets of 1,500 bytes, write and fsync at 1,667/s for 11 s, in this order, as p50 / p99 in ms:

| BBR | CUBIC | Reno |
| --- | --- | --- |
| 2.16 / 7.5 | 2.28 / 6.9 | 2.07 / 6.9 |
| 2.05 / 5.8 | 1.78 / 4.0 | 1.81 / 3.6 |
| 1.76 / 3.3 | 1.76 / 3.3 | 1.66 / 2.7 |

Every run was about as good as the one before it, or better, whatever it used. So the machines were
getting quieter, and this shows nothing. We leave the choice to the operator's kernel.
