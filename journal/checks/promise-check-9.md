# The ninth check of the promises

**The commit that was checked is 7ee82d75, and in part three later ones. Promises 1 to 4 held, and promise 5 did not.**
A review that was independent of that code, but for the constant in finding 3, made 26 runs of [the audit](../../testing/audit/README.md), with 14,397,904 calls and 1,313,647 fsyncs across 509 faults and commands.
No fsynced write was lost, no read was stale, no lock had two holders, and every volume healed. One inotify event was lost.

The machine was starved: its 32 cores had a load average of 45 to 200. "Held" means that these runs showed no breach, which is not a proof.
All eight runs of random plans broke a rule about time or needless errors. We traced the findings in tapes, logs and code, and **only findings 3, 5 and 6 were repeated on purpose**.

## The runs

"Start" is the release build of 7ee82d75. The later builds had assertions and opt-level 2. Random plans had the arguments `120 all`, and untrusted clocks came with `OWN_CLOCKS`.
The counts leave out finding 5's trial, and runs of `0-calm` and `1-short`, which passed.

| plan | build | clock | calls | fsyncs | faults | longest call, s | rules broken, and how often |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `random-plan 2026901` | start | trusted | 511,769 | 46,038 | 20 | 6.68 | `available` 7, `deadline` 2, `unheard` 2 |
| `random-plan 2026902` | start | untrusted | 476,011 | 53,539 | 15 | 4.52 | `unheard` 4 |
| `random-plan 2036903` | start | trusted | 642,639 | 56,068 | 21 | 4.11 | `unheard` 3 |
| `random-plan 2036904` | start | untrusted | 446,489 | 49,922 | 18 | 5.19 | `deadline` 1, `unheard` 10 |
| `sites` | start | trusted | 537,571 | 34,856 | 6 | 4.40 | `available` 13,691, `takeover` 1 |
| `slow-disks` | start | trusted | 782,005 | 86,047 | 19 | 4.04 | |
| `resumes` | start | trusted | 351,323 | 25,642 | 5 | 4.11 | |
| `trash` | start | trusted | 576,758 | 69,445 | 21 | 4.55 | |
| `backups` | start | trusted | 359,705 | 26,372 | 4 | 4.16 | |
| `pollers`, with the library | start | trusted | 540,788 | 34,171 | 12 | 4.13 | |
| `polling` | start | trusted | 634,157 | 48,990 | 12 | 4.04 | |
| `spools` | start | stopped | 255,947 | 19,707 | 14 | 3.92 | |
| `r-dovecot`, its first 134 s | start | trusted | 208,983 | 29,609 | 24 | 4.12 | |
| `x-expunges`, its first 120 s, mdbox | start | untrusted | 109,501 | 6,162 | 15 | 4.16 | |
| `q-upgrade`, from 318cf4c3 | start | trusted | 1,305,402 | 135,490 | 65 | 4.57 | |
| `migrate`, from 3d6dfa5, first draft | start | trusted | 442,472 | 27,770 | 16 | 4.33 | `stuck` 2, `errors` 5, `moved` 2 |
| `migrate`, second draft | start | trusted | 476,611 | 31,552 | 16 | 4.39 | |
| `random-plan 2036904`, to test a fix | 672db5c7 and that fix | untrusted | 367,105 | 44,284 | 18 | 6.75 | `available` 6, `deadline` 2 |
| `random-plan 2106901` | ed1f6325 | trusted | 728,725 | 60,063 | 17 | 4.87 | `available` 35 |
| `q-upgrade` | ed1f6325 | trusted | 1,879,309 | 161,191 | 65 | 3.87 | |
| `r-dovecot`, its first 134 s | ed1f6325 | trusted | 210,969 | 29,573 | 24 | 4.13 | |
| `random-plan 2117901` | f8a0546d | trusted | 770,231 | 61,542 | 20 | 4.53 | `available` 2, `unheard` 2 |
| `random-plan 2117902` | f8a0546d | untrusted | 521,057 | 55,376 | 17 | 5.38 | `available` 1, `deadline` 4 |
| `slow-kills` | f8a0546d | trusted | 415,342 | 53,460 | 14 | 3.22 | |
| `offsets` | f8a0546d | trusted | 283,727 | 34,449 | 15 | 4.03 | |
| `migrate` | f8a0546d | trusted | 563,308 | 32,329 | 16 | 4.34 | |

## The checker

- **Its excuse for `ESTALE` was wider than the promise.** Any fault of the node or the volume excused it, for any file of a kind that can lose its name.
  The new rule `reclaimed` also wants a taped change that took the file's last name, and a node that was away for two thirds of a lease term. No run broke it.
- **The five older weaknesses are mended.** Two faults excuse only calls that they concern, and a straddler's excuse starts where a fence would last have shown. `covered` sees another machine's lost write.
  A tape names the call that failed, and mixed states are tried before `zeros-sendfile`. `stuck` still does not judge the straddler's lock.
- A frozen daemon is now excused only until its supervisor has resumed it.
- The audit had watchers and idle processes already. It has gained nodes that poll, a migration, kills beside slow disks, and the offsets of logged appends.

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md), which lacked D126 to D140 and X19 to X23.

| promises | verdict | evidence |
| --- | --- | --- |
| B1, D3, D4, D38, D57, D59: durable | Held | |
| B2, D2, D5, D7 to D9, D12 to D14, D19, D20, D32, D61, D126 | Held | Every loss of unsynced changes was a suffix. |
| B3 to B5, B7, B12, B13, D1, D6, D11, D22, D23, D40, D64: fresh | Held | |
| B8, D25, D27, D28, D42 | Held | One timed takeover ended 1.18 s after the lease, and all others within 0.3 s. |
| D16 to D18, D60, D62, D127: locks; D55 for file permissions | Held, but for finding 6 | The audit did not reach the losses after a kill that others found and fixed between 7ee82d75 and f8a0546d. |
| D39, D63, D85, D101, D102, D116: guests | Held | `confirm_within_ms` was not run. |
| D104, D105, D113 to D115, D138, D140 | Held | 118,793 polls by 660 idle processes, and 7,869 offsets |
| D44, D95 to D98, D100, D118: slow disks and rebuilds | Held | |
| D74: the trash | Held | |
| D49, D120, D121, D128, D130: backups | Held | 30 backups under faults, and 15 of release 0.2, were restored and judged. The latter went into the migrated mount. |
| D43, D77, D88: upgrade, rollback and migration | Held, but for finding 6 | |
| D51, D73: Dovecot | Held | 44,949 UIDs and 497 expunges. No accepted message was lost or doubled. |
| D81, D82: sites | Held | |
| **D83: `give-up` of a site** | **Not shown** | Finding 5 |
| **D80, D123: inotify** | **Broken** | Findings 3 and 4 |
| **B6, D24, D68: five seconds** | **Broken** | Finding 1 |
| **D26, D58, D69, D71** | **Broken** by needless errors | Finding 2 |
| All others | Not checked | The simulator and the figures were not part of this check. |

## Findings

1. **Nine calls took 5.0 to 6.75 s.**
   - A rename slept for the mount's lock through one takeover, and got a new deadline for a second: 6.68 s. 7266df7d is the fix.
   - Under the library, an `unlink` took 6.75 s and a `getdents64` 6.33 s, each across two faults. We infer that both were left to the mount after the first, and got a new deadline there. f9e71c44 is the fix for calls by path, and the other is Y13.
   - Six renames and links took up to 5.4 s, in queues that drained slowly after their node had been cut off (Y2, Y6).
2. **51 calls failed on sound volumes.**
   - 40 came as a second fault followed a first, such as a primary's freeze after a lease holder's pause. Calls ran out of time, and fences followed.
   - Nine more also met two faults, and some of them failed early, after 0.4 to 1.6 s. They had the deadline of an earlier, slow call (Y8). For two, that call had returned a second before, and one thread had since made five quick ones.
   - A guest's fsync failed after another node had crashed while asking for the file's lock. 9de0085c is the fix.
   - A reload fenced the holder of a lock file that was 0.2 s old when the daemon stopped. That fits K49, but the log does not prove it. The eighth check saw the same.
3. **A rescan came 10.1 to 14.3 s after a delivery, 19 times.** An event gave way to a rescan after ten seconds, and that rescan then went to the back of the queue. The limit is now four seconds, and a unit test fails with ten.
   None of the four later random runs had such a delay. The test with the longest queue of events needed at most 0.41 s in ten runs.
4. **A rename on the bare mount gave `EIO` and was made, and its own node's watchers never heard of it (Y15).** The kernel raises no event for a failed call, and the primary sends none to the node whose kernel made the call.
   That rename also failed early, after 1.0 s, and 4.4 s after a short cut. We did not find out whose deadline it had.
5. **`give-up --site` was refused, so a second server's reboot stopped a volume for 50 s (C1).** Node 5 had reported its own copies as unsound, and logged nothing about it.
   In a trial at the same load that asked for the status every second, one node called its disk very slow for some seconds. So we put the refusal down to starvation. It is the safe answer, and we did not repeat the run.
6. **A lock file that was held when a cluster of 0.2 stopped is never removed.** Release 0.2 recorded no holder, and later releases leave such a file alone, since they could fence nobody. Two runs left two such files each.
   The runbook now has a step for them, which the plan follows. The first draft's `moved` came from 0.2 itself, before the stop. In both drafts a fault cut off one restore of a new backup, which now breaks `unproven`.
