# The tenth check of the promises

**The commit that was checked is ab1b4b2d, as a release build. Promises 1 to 4 held, and promise 5 did not: three renames took up to 5.34 s.**
A review that was independent of the product's code made 20 runs of [the audit](../../testing/audit/README.md), with 10,244,060 calls and 979,184 fsyncs across 342 faults and commands.
No fsynced write was lost, no read was stale, no lock had two holders, no watcher missed a delivery, and every volume healed. 94 calls got a needless `EIO`.

Four runs at a time shared 16 cores, and the load average was about 100 to 190. No run was repeated. "Held" means that these runs showed no breach, which is not a proof.

## The runs

Random plans had fresh seeds and the arguments `120 all`. Clocks were trusted unless a row says otherwise, and untrusted ones came with `OWN_CLOCKS`.

| run | calls | fsyncs | faults | longest call, s | rules broken, and how often |
| --- | --- | --- | --- | --- | --- |
| `q-upgrade`, from 318cf4c3 and back | 1,320,412 | 136,166 | 65 | 4.62 |  |
| `random-plan 2245101` | 541,638 | 49,195 | 21 | 4.97 | `available` 64 |
| `random-plan 2245102`, untrusted | 366,141 | 44,942 | 18 | 5.34 | `available` 1, `deadline` 3, `poisoned` 1 |
| `random-plan 2245103` | 564,265 | 51,416 | 18 | 4.69 | `available` 28 |
| `random-plan 2245104`, untrusted | 464,958 | 51,101 | 16 | 4.80 |  |
| `sites` | 564,123 | 37,666 | 6 | 4.14 |  |
| `r-dovecot`, its first 134 s | 209,312 | 29,714 | 24 | 4.19 |  |
| `w-appenders`, with the library | 567,255 | 109,214 | 12 | 3.35 |  |
| `migrate`, from 3d6dfa5 | 428,145 | 30,833 | 16 | 4.49 |  |
| `slow-disks` | 865,698 | 89,028 | 19 | 3.45 |  |
| `pollers`, with the library | 522,002 | 33,950 | 12 | 4.29 |  |
| `x-expunges`, its first 120 s, mdbox, untrusted | 115,217 | 6,150 | 15 | 4.17 |  |
| `slow-kills` | 510,670 | 60,601 | 14 | 3.20 |  |
| `offsets` | 289,535 | 34,446 | 15 | 4.19 |  |
| `resumes` | 323,823 | 24,853 | 5 | 4.00 |  |
| `renewals` | 537,641 | 19,037 | 15 | 4.53 |  |
| `trash` | 655,324 | 72,816 | 21 | 4.11 |  |
| `backups` | 345,289 | 26,378 | 4 | 4.07 |  |
| `spools`, stopped clocks | 363,351 | 21,375 | 14 | 3.60 |  |
| `polling` | 689,261 | 50,303 | 12 | 4.23 |  |

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md), which lacked D141 to D147 and X25 to X27.

| promises | verdict | evidence |
| --- | --- | --- |
| B1, D3, D4, D38, D57, D59: durable | Held | |
| B2, D2, D5, D7 to D9, D12 to D14, D19, D20, D32, D61, D126: prefix | Held | |
| B3 to B5, B7, B12, B13, D1, D6, D11, D22, D23, D40, D64: fresh | Held | The audit does not reach X26. |
| B8, D25, D27, D42: takeovers | Held | One timed takeover ended 1.21 s after the lease, and the rest within about 0.3 s. The checker also prints 2.69 s, for one that it timed from an earlier cut of a single link: from its own fault it was 0.19 s. |
| B11: 300 appenders | Held under the library | On the bare mount, see finding 4. |
| D16 to D18, D60, D62, D127: locks; D55 for file permissions | Held | |
| D39, D63, D85, D101, D102, D116, D143: guests | Held | `confirm_within_ms` was not run. |
| D104, D105, D113 to D115, D138, D140: idle processes, polling, offsets | Held | |
| D44, D95 to D98, D100, D118: slow disks and rebuilds | Held | Rates were not judged. |
| D74: the trash | Held | |
| D49, D120, D121, D128, D130: backups | Held | Those of release 0.2 were restored too. |
| D43, D77, D88: upgrade, rollback and migration | Held | |
| D51, D73: Dovecot | Held | UIDs were compared. No accepted message was lost or doubled. |
| D80, D123, D147: inotify | Held | 64,145 deliveries were heard by name, and 6,528 by a rescan. |
| D81, D83: sites | Held | `give-up` was accepted, also in a run on 495c22b1. The ninth check's refusal did not recur. |
| D139, D144: the watchdog | Held | It ended long freezes after about 3.3 s, and killed no starved daemon. |
| **B6, D24, D68: five seconds** | **Broken** | Finding 1 |
| **D26, D28, D69, D71** | **Broken** by needless errors | Findings 2 and 3 |
| All others | Not checked here | |

## Findings

We traced samples of the breaches in the timelines, and finding 3 also in the nodes' logs. We read 14 of the 29 groups of errors. Only findings 3 and 4 have a control.

1. **Three renames took 5.15 to 5.34 s, and succeeded.** Each was on a guest whose links had been cut one way for 3.6 s, and two also met a crash. Two were on the bare mount, and one was under the library.
   That fits the slow queues after an outage that the ninth check saw (Y2, Y6).
2. **Most groups of errors came as a second fault followed a first within about 3 s.** A primary was paused, frozen, cut off or powered off while calls still waited for another node's lease.
   Some calls used up their time, and others failed after 0.7 to 2.8 s. That fits a deadline shared with an earlier call (Y8), but we did not show it for each.
3. **A reload beside an unreachable primary fails calls on other volumes (Y22, newly listed).** In `random-plan 2245101`, node 2 was reloaded while its link to node 1 was cut. Its daemon took 3.3 s to stop, and calls on a sound volume ran out of time.
   `random-plan 2208101` had shown a second form on 495c22b1: calls that were 1.3 s old failed 4.4 s after the cut, since a new daemon charges every queued call for its predecessor's oldest wait.
   The plan `4 cut 1 5; 6.4 heal; 6.5 on 5 reload; 7.2 oneway 2,3,4,5 1; 9 heal` repeated that on 495c22b1 and on 7ee82d75. Without the second cut, three tries on each showed nothing.
4. **300 appenders on the bare mount still wait too long (M8c).** This was run only before the last fixes, on a starved machine. On 495c22b1, 3,108 of their calls took 5 to 10.2 s and 443 failed. On 7ee82d75, 2,525 took up to 8.7 s and 538 failed. Nothing was lost.

## The simulator

Seeds 520,000,001 to 520,100,000 and 530,000,001 to 530,100,000 each ran in one of 20 modes, weighted to the combined ones. **Five of the 200,000 failed**, each with an `EIO` that no fault explains.
None was reported for a loss or a stale read. They have not been traced (Y23).

| seed and mode | the call that failed |
| --- | --- |
| `520014785 --virtualized --contended` | an open, at once |
| `520023574 --killing --straddling --flickering` | the same |
| `530026125 --virtualized --straddling --lease-terms changing` | the same |
| `530052125 --killing --straddling` | a wait for a lock, after 4.3 s |
| `520096715 --harsh --packs` | a read, after 5 ms |

## The other checks of this commit

- `make test` passed, with 2,741 tests.
- In [the fresh clone](fresh-clone.md), updated to this commit, `make demo`, `make run` with its suggestions, and `make deb` worked. So did the packages, outside the checkout.
- All 15 acceptance cases for losses and wrong answers passed, and all three for failover. Three of the five for idle processes passed, and two [could not be set up](../inotify.md).
- Of the four cases for a large server, run beside the audit and the simulator, two passed and one timed out in its set-up. In Z1, the replica was behind in 18 of 171 samples, which is a failure.
- [The manual](../../docs/performance.md) has the main job beside 318cf4c3, and the bare mount beside 2b13ec6.
