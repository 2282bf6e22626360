# A delivery away from the primary

> - **Problem.** On a node that is not the primary, a Dovecot delivery waited for 54 round trips. The target is 25.
> - **Options.** Send each path as one request. Keep a lease through its holder's own changes. Have the reply to a change bring the lease back, with the directory's names.
> - **Decision.** The last. A delivery takes 35, and a `COPY` 154 in place of 279. **The target is missed.**

## Where they went

We logged each call that the node sent during one delivery.

| | before | now |
| --- | --- | --- |
| changes, locks and syncs | 15 | 15 |
| the commits that those wait for, each a further round trip | 13 | 13 |
| lookups, reads and attributes | 26 | 7 |

Of the 26, 21 were lookups, and nearly all of those were of one name in a directory that the node had just changed. A node returns its lease before a change, so that the primary need not recall it.
It thereby forgets every name in the directory, and Dovecot makes and removes its lock file in the busiest one.

## The options

1. **The whole walk as one request** was our plan. But the directories above a Maildir stay leased, so most paths missed at only one name. It would save at most 7, and needs a second path resolver at the primary, with its own commit dependencies. Not built.
2. **A lease that is only suspended** for its holder's change. The node could then keep the names of any directory, however large. But recalls, resends and takeovers would all have a new state to get right, and a name that was never asked for would still cost a round trip. Not built.
3. **A new lease with the reply.** That reply waits for the commit anyway, so the lease is like any other: a committed state, which nobody changes without a recall. For a directory of up to 64 names it carries them all, and the node knows that any other is absent.

No lookup of a lock file had been answered under a lease, since only the primary knows when one is abandoned. But an absent one cannot be, nor can one of the node's own session while its leases last. That saves four lookups.

## What it gained

These are round trips with their commits, from `emberfs bench operations --on far-library --count=20 --flush-ms=2`. No count of commits changed.

| | before | now | commits |
| --- | --- | --- | --- |
| a delivery | 54 | 35 | 13 |
| a login and `SELECT` | 24 | 12 | 5 |
| `FETCH` | 50 | 48 | 3 |
| `COPY` | 279 | 154 | 62 |
| `STORE` | 110 | 80 | 29 |
| `APPEND` | 88 | 57 | 23 |
| `cp -r` | 149 | 106 | 42 |
| `tar x` | 322 | 235 | 116 |
| `rsync` | 407 | 303 | 128 |

## What it costs, and a first version that went too far

A lease that nobody uses costs the next writer a recall. Our first version leased every file that a change had touched, and sent names with every new lease. Fifteen directed tests failed.
Most only needed a lookup to reach the primary. But one showed a real cost: the maker of a file held a lease on it, so another node's first write recalled that, and the file was too hot for a write lease. So now:

- A node gets back only the leases that it has just returned, and only for the library's calls. A new file gets none.
- Names go only to the node that changed the directory last.
- In a volume that has seen a recall, these leases are [brief](brief-leases.md). A later lookup then fetches the names again, in one round trip.
- Changes that one node makes in one directory at once would each recall the lease of the one before. After the first such recall, changes to that directory bring no lease for a second.

## What is left

The changes and their commits alone are 28. Six of the commits are for `fcntl` locks. Answering any of them early would let a lost primary fence a process on a healthy node, and [we chose against that](dovecot-commits.md#on-a-node-that-is-not-the-primary).
`FETCH` needs a lookup and a read for each message. A small file's bytes could come with its lookup, but the primary cannot tell an `open` from a `stat`.
