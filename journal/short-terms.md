# A shorter term when a takeover would be slow

> - **Problem.** A takeover failed calls at a round trip of 180 ms (TC6), and at flushes of about 350 ms (BJ4). The term takes 3 s of a call's 4.4, and [sealing early](sealing-early.md) had used up what can safely be done before it ends.
> - **Options.** Vote early; take steps out of the takeover; shorten the term.
> - **Decision.** The last two. At 240 ms no writer failed in five runs, where all eight had. TC6 is closed, and BJ4 is narrower.

## Where the time went

| after the promise has expired | round trips | flushes |
| --- | --- | --- |
| the last heartbeat and the vote are on their way | 1 | |
| the first probe | 1 | |
| the no-op record | 1 | 1 |
| the end of the old primary's session, on which every reply depends | | 1 |
| the route's renewal | 1 | |
| the call and its commit, behind whatever flush is under way | 2 | 2 |

The call may also have begun a round trip before the fault. These counts are read from the code. They fit the measurements: case BJ4 takes 3.8 s at 200 ms, and 4.4 s at 300.

## The options

| option | why, or why not |
| --- | --- |
| Vote and commit the no-op record during the promise's last second | It has [three counterexamples](sealing-early.md), each of which would need a new rule for safety. It saves two round trips and one flush. |
| A vote that is sent early, and counts later | The candidate cannot know when it was sent, so it may count it no sooner than it would have arrived. |
| Hold the first records back, so that the first calls share their flush | It saves one flush of four, and only in a journal that no other volume is using. Not built. |
| **No first probe** | The winner streams to a voter whose log ends where its own does. That saves one round trip in every takeover and handover. Alone it moved TC6 only from 180 ms to 200. |
| **A term of 2 s while a peer is far or flushes slowly** | It saves a second, and needs no new message or rule: [each heartbeat already states its term](lease-term.md), and the simulator already changes it on each node by itself. |

The first probe stays in a volume's first epoch. There the replicas must be admitted anyway, and without it they write their metadata once more. That is what had made one test of full journals fail with the earlier trial.

## The price

A primary with the short term loses its volumes after a pause of 1.3 s, instead of 2. An overloaded cluster has long round trips and slow disks too, and must not be given more takeovers.
So a round trip counts only if it has been between 130 and 330 ms, and even within a factor of 1.5, for 1.5 s. A slow disk counts only while its journal is less than half full.
The upper limit came from an independent test. At 400 ms, with no fault, the short term stalled a far node's reads on the mount, and could not have saved a takeover anyway.
That test also ran the audit with a slow replica and with pauses and cuts of 2.3 to 2.7 s, and its 161,000 calls kept every promise.

The first version shortened the sessions too. One slow replica would then have had a third node lose its locks after 2 s. Sessions now keep the cluster's term.
What a renewal *grants* is still capped at the short term, since a guest's confirmation vouches for no more.

## Figures

Single runs of a build without LTO, on a busy machine.

| | before | after |
| --- | --- | --- |
| TC6: writers of 8 that fail at a round trip of 240 ms | 8 | 0 in five runs |
| BJ4c: the first call's wait, at flushes of 400 ms under load | 4.6 s, at its deadline | 3.9 s |
| the same at 500 ms | | it fails |
| BJ4b: at 400 ms, on disks that were quick until the primary died | it fails | it fails |

`lease_term.rs` among the engine's directed tests has round trips up to 300 ms. A term cannot foresee a disk that has not yet been slow, so BJ4 stays open for that, and for flushes of over about 450 ms.

## Why a shorter term does not close BJ4

We traced one takeover of two volumes at flushes of 500 ms, with the term of 2 s. Volumes share a journal, and a record that comes just after a flush has begun waits for two.

| seconds after the death | |
| --- | --- |
| 1.2 | Both volumes' seals are written, 1 ms apart. |
| 1.8; 2.2 | The first is won, when the promise expires. The second's seal has needed another flush. |
| 2.7; 3.2 | Their no-op records are committed, each behind the other volume's flush. |
| 4.6 | The old session's end and the `mkdir` are not both committed, and the call fails. |

So a takeover and a call need about seven flushes, and not four. With a term of 1 s, one run each, the call took 4.5 s at 500 ms, and failed at 600 and 700.
Ending the old session only with the first change would save a flush for a call that begins with a lookup. But an `fsync` must first learn what that session lost, and on a busy journal the two records share a flush anyway. We did not build it.
