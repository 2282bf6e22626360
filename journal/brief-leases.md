# Brief leases

> - **Problem.** With 1 ms between nodes, the p99 of a write and fsync was two round trips, if one read in a hundred came from another node.
> - **Decision.** After a recall, a node gives back within 5 ms its read leases on files that another node keeps changing, unless their readers come back.
> - **Result.** That p99 fell from 2.58 to 1.85 ms. It is 1.75 to 1.8 with no such reads.

## How we knew

In the server's load, 48 reads a second go through another node, and each gets a lease that lasts until it has been idle for 3 s. Most of those mailboxes are written sooner, and the write must recall the lease before
its record exists. We counted 125 to 147 recalls beside 6,000 writes. That is over 1%, so they decide the p99 once a round trip outweighs the noise. On loopback they cost 40 µs of the p99, and nobody had noticed.

## The options

1. **Send the record and the recall together.** The write would take one round trip. But a committed change could then be read elsewhere while the holder still serves the old bytes, and a takeover would inherit such
   changes. It changes R8, so we tried the others first, and did not build it.
2. **Grant no lease on a file that has changed lately.** An open, a read and a close would each need a round trip, and so would every step of their path. Not built.
3. **Let the holder give the lease back early.** That is always allowed, and needs no message of a new kind. A term in proportion to the file's age would cost a steady reader about 90 fetches after each change.
   With one brief lease for each change, it costs one.

We built the third. At first it applied always, and five directed tests failed, because each reads a new file once and then relies on holding its lease. Tests on real nodes that do the same would have passed without testing anything.
So leases are brief only for a minute after a recall in that volume. That also spares loads without any contention.

## Figures

One loaded node of three, on tmpfs, with 32 volumes, on 32 idle cores and the quick profile. Times are the p99 in ms, from when each write was due.

| | before | brief leases |
| --- | --- | --- |
| recalls, at a tenth of the load for 20 s | 125 | 35 |
| at 1 ms | 2.58; 4.44 on a busy host | 1.85; 2.03 |
| at 1 ms, with no reads from another node | 1.74; 3.52 on a busy host | 1.81; 1.77 |
| on loopback | 0.59; 2.38 on a busy host | 0.69; 0.80 |
| on loopback, with no such reads | 0.55; 0.98 on a busy host | 0.71; 0.61 |

On loopback the difference is within the noise, as the last row shows.

## The attack

An independent check ran two writers beside five readers on three nodes, through the mount and the library, across handovers and pauses. None of 39,800 reads was stale, and a poller still ended up with a cache.
It did not lose a holder, which the simulator does.
