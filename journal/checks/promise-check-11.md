# The eleventh check of the promises

**The commit that was checked is 250e272e, as a release build. Promises 1 to 4 held, and promise 5 did not: ten calls took 5.2 to 5.6 s.**
A review that was independent of the product's code made 7 runs of [the audit](../../testing/audit/README.md), with 4,820,373 calls and 529,302 fsyncs across 245 faults and commands. Three passed.
No fsynced write was lost, no read was stale, no lock had two holders, and no change landed under a lock that had passed on. 34 calls got a needless `EIO`, and in 15 cases a watcher was not told in time.

This check is a third of the size of [the last](promise-check-10.md), and it is not of the final commit. The later changes to the families of lost locks came after it.
Three runs at a time shared the machine with a build, and the load average was about 120 to 220. No run was repeated. "Held" means that these runs showed no breach, which is not a proof.

## The runs

Random plans had fresh seeds and the arguments `120 all`. Clocks were trusted unless a row says otherwise.

| run | calls | fsyncs | faults | longest call, s | rules broken, and how often |
| --- | --- | --- | --- | --- | --- |
| `q-upgrade`, from 44dbb9e9 and back | 1,088,121 | 121,131 | 65 | 4.36 |  |
| `random-plan 3110401` | 550,427 | 50,220 | 25 | 4.81 | `available` 11 |
| `random-plan 3110402`, untrusted | 404,007 | 46,229 | 18 | 5.61 | `available` 18, `deadline` 1, `unheard` 15 |
| `random-plan 3110403`, untrusted | 527,175 | 55,616 | 19 | 4.82 | `available` 5 |
| `d-disks` | 1,577,464 | 170,310 | 63 | 5.32 | `deadline` 9 |
| `families`, untrusted | 457,810 | 55,888 | 31 | 4.11 |  |
| `r-dovecot`, its first 134 s | 215,369 | 29,908 | 24 | 4.15 |  |

`families` is new. On 44dbb9e9 it breaks `far-fence`, as it should. Its first draft cut a single link, and broke `available` on a debug build, partly by the documented `EIO` of those who wait for a lock across such a cut. It now cuts off a whole node.
A trial of `q-upgrade` on an earlier debug build, at a load of 115, broke `available` and `deadline`, with calls of up to 6.67 s.

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md).

| promises | verdict |
| --- | --- |
| Those judged by the rules for durability, prefixes and freshness | Held |
| Locks and their fences, also for the processes that a holder starts | Held |
| Upgrade and rollback; wiped, rewound and slow disks; Dovecot | Held |
| Takeovers | Two are timed at 2.58 and 2.64 s after the lease, both after a cut, and were not traced. The rest came within 0.22 s. |
| **B6, D24, D68: five seconds** | **Broken**: finding 1 |
| **D26, D28, D69, D71** | **Broken** by needless errors: finding 2 |
| **D80, D123: inotify** | **Broken** by lateness: finding 3 |
| Sites, guests, backups, the trash, migration, polling, thin copies and all others | Not checked here |

## Findings

We read samples of the breaches beside the timelines. None has a control, so we do not know whether 44dbb9e9 does the same under this load.

1. **Nine calls on one node took up to 5.32 s.** All five nodes had lost power, and that one came back with an old disk. The five that we read were opens that began 0.4 s after its boot, and gave `EIO`.
   A rename on the bare mount also took 5.61 s, beside a pause of its primary, and succeeded. Both fit Y2.
2. **The needless errors that we read came beside two faults that overlapped or followed closely.** Many were waits for a lock that gave `EIO` after 4.3 s.
3. **In 15 cases a watcher heard neither of a delivery nor of a rescan within 10 s.** We traced three, on three nodes, and each got its rescan 10.5 to 12.4 s after the delivery.
   Each watcher was getting a few events a second throughout. Two of those deliveries came 5 s after the last fault had ended. That fits Y2, on a starved machine, but the tenth check had no such case at a similar load.
   Run `random-plan 3110402 120 all` on a quiet machine, beside 44dbb9e9, before trusting that explanation.

## Two more runs, at 9c4819d5

Both ran at once, beside sixteen nearly idle clusters. Neither had a loss, a stale read, a late call or a late inotify event. Each broke `available` once, which we have not traced. We ran no control on release 0.5.

| plan | clock | calls | longest wait, s | the needless `EIO` |
| --- | --- | --- | --- | --- |
| `random-plan 3110402 110 all` | trusted | 923,000 | 4.51 | A rename on node 1's bare mount, after 4.4 s, with node 4 frozen and node 5 down |
| `random-plan 4110101 110 all` | untrusted | 887,000 | 4.60 | A lock holder's append on node 5, after 1.7 s, with node 1 down and nodes 2 and 3 cut apart |

The first is not the run that is asked for above, which had an untrusted clock.
