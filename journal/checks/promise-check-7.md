# The seventh check of the promises

**The commits that were checked are 049ff79b and 8e363279. Promises 1 to 4 held, and promise 5 did not.** Since [the sixth check](promise-check-6.md) came slow disks, rebuilds from packs, provisional opens, polls in the process, and a third copy that trails.
An independent review made 13 runs of [the audit](../../testing/audit/README.md), with 7,087,406 calls and 723,745 fsyncs across 226 faults and commands.
No fsynced write was lost, no read was stale, no lock had two holders, and every volume healed. inotify missed changes, which is now fixed. No failed run was repeated.

The machine was starved: its 32 cores had a load average of 50 to 140, and briefly over 400. "Held" means that these runs showed no breach, which is not a proof.

## The runs

Those of 049ff79b had a release build. The last two had a development build of 8e363279, which has the fix for finding 1.

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken, and how often |
| --- | --- | --- | --- | --- | --- | --- |
| `random-plan 1531702 120 all`, `OWN_CLOCKS` | untrusted | 420,923 | 49,429 | 14 | 4.64 | `available` 3, `unheard` 806 |
| `random-plan 1531701 120 all` | trusted | 532,528 | 48,908 | 21 | 4.64 | `available` 10, `unheard` 141 |
| `random-plan 1531703 120 all`, `OWN_CLOCKS`, `confirm_within_ms = 10` | untrusted | 350,366 | 41,364 | 20 | 6.03 | `available` 9, `deadline` 7, `unheard` 1,041 |
| `slow-disks` | trusted | 736,930 | 84,437 | 19 | 4.62 |  |
| `seeds` | trusted | 399,693 | 47,464 | 4 | 3.46 | see below |
| `pollers` | trusted | 479,115 | 33,066 | 12 | 4.11 | `available` 3, `unheard` 2 |
| `l-burst` | trusted | 207,737 | 26,741 | 0 | 0.15 |  |
| `burst-faults` | trusted | 327,117 | 43,632 | 9 | 3.85 |  |
| `sites` | trusted | 434,983 | 34,471 | 6 | 4.33 |  |
| `q-upgrade`, from 318cf4c3 | trusted | 1,249,538 | 131,893 | 65 | 4.49 |  |
| `z-clocks`, with straddlers, spanners, pollers and watchers | stopped | 506,954 | 59,977 | 15 | 3.76 | `unheard` 1 |
| **8e363279:** `random-plan 1550702 120 all`, `OWN_CLOCKS` | untrusted | 524,019 | 52,667 | 24 | 5.72 | `deadline` 6, `unheard` 132 |
| **8e363279:** `random-plan 1550701 120 all`, `SLOW_DISKS` | trusted | 917,503 | 69,696 | 17 | 4.60 | `available` 12 |

The audit now has slow disks, whose faults excuse no error, and clients that read aged mail, poll, and watch. One new rule was wrong: it wanted packs on every node, but `seeds` rightly leaves node 2 with no copy.
Its tapes pass the corrected rule. The self-test's two new mutations were caught. An earlier attempt at that plan failed in its set-up, before any load.

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md), in which D94 to D112 and X15 to X17 are new.

| promises | verdict | evidence |
| --- | --- | --- |
| B1, D3, D4, D38, D57, D59: durable | Held | Only 59 unsynced changes were lost, so `covered` had little to judge. |
| B2, D2, D5, D7 to D9, D12 to D14, D19, D20, D32, D61 | Held | Every loss was a suffix. |
| B3, B4, B7, B13, D1, D6, D11, D22, D23, D40, D64 | Held | 1,897,675 reads, 482,018 `sendfile`s and 481,869 `splice`s |
| B5, B12: rejoin | Held | 58,585 reads just after a return, of what had changed meanwhile |
| B8, D25, D27, D28, D42 | Held | Of 53 timed takeovers, one ended 2.6 s after the lease, because the successor was cut off too. The rest took at most 0.8 s. |
| D16 to D18, D60, D62: locks; D55 for file permissions | Held | |
| B10, D41, D107: bursts | Held | Each copy in turn lost its disk in a burst. We did not measure the rate, nor confirm that a copy trailed. |
| D39, D63, D85, D101 to D103: guests | Held | `confirm_within_ms` ran only with clocks that ran. No client appends to a name that is replaced, which is the hard case of D101. |
| D95 to D98: slow disks | Held | No call failed while disks hung, died, returned, or were drained or replaced. No command was interrupted. |
| D44, D100: rebuilds | Held, but for the rate | Six seeds ended, and three were cancelled. Each took 5 to 10 s for some tens of MB in tiny packs, which is below the floor. |
| D43, D77, D88: upgrade; D81, D83: sites | Held | |
| D104: polls | Held | 146,857 polls, most of them in a crowd of 660, half with the library. We did not count those that a process answered. |
| **D80: inotify** | **Broken** | Finding 1, since fixed, and finding 2. No event named a change that was lost. |
| **B6, D24, D68: five seconds** | **Broken** | Finding 3, only for renames |
| **D26, D69, D71, D105** | **Broken** by needless errors | Findings 4 to 6 |
| B9, B11, B14, D10, D15, D21, D29 to D31, D33 to D37, D45 to D54, D56, D58, D65 to D67, D70, D72 to D76, D78, D79, D82, D84, D86, D87, D89 to D94, D99, D106, D108 to D112 | Not checked | Every run used the cached names of D106, but none removed a volume. |

## Findings

1. **A new watch on the bare mount missed a change.** In three runs, a delivery within moments of `inotify_add_watch` had neither an event nor a rescan. In the two that we traced, a process with the library began to watch that directory just afterwards.
   Its watch is reported at once, and set the subscription's start. Reading that code showed a second way, a call that outlasts both looks at its process. [Both are fixed](../inotify.md#finding-the-watches).
2. **Events came up to 27 s late (Y9).** Those are the other breaches of `unheard`. None was skipped. We infer that each echo of a rename queues for the kernel's one lock, behind renames that took 300 to 500 ms at the median.
3. **Renames took up to 6.0 s, and succeeded (Y6).** Seven did, when a daemon froze and another node was cut off 2.5 s later. Their queue then drained at about 300 ms for each.
   On 8e363279, six took up to 5.7 s, when a pause of another node was followed by the death of their own daemon.
4. **Two faults in turn failed calls on sound volumes.** Most errors against `available` match findings 2, 4 and 5 of the sixth check: a call shared an earlier one's deadline (Y8), or waited for two nodes, or for a lock whose holder's other volume was down. We matched them by their times and logged causes.
   The twelve on 8e363279 came 4.4 to 5.4 s after a node lost power, with a link cut in between. Those we matched only by their times.
5. **A new primary stalled its own calls on a few files for 9 s (Y10).** Node 4 was cut off, the primary crashed 3 s later, and node 4 was cut off again. Node 1 took over, just after changes of its own had ended with an unknown outcome.
   Its opens and fsyncs of a few files then timed out, while other nodes could read one of them. We have not found what they waited for.
6. **Two reloads failed four calls.** Beside 660 pollers, a `stat` and two opens got `EIO` after 2 to 2.6 s, while the kernel's cache was being refreshed. The one logged cause was `lease_expiring`, and we suspect starvation (Y2).
   Just after a takeover, a process that made a lock file as its daemon began to stop was fenced. That looks like K49, but the log does not say why a session is not handed on.
