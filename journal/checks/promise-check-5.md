# The fifth check of the promises

**The commit that was checked is ce5f6ec4. Promises 1 to 4 held, and promise 5 did not.** An independent review made 13 runs of
[the audit](../../testing/audit/README.md), with 8,427,639 calls and 753,242 fsyncs across 195 faults. No fsynced write was lost, no read was stale, no lock had two holders,
and every volume healed. Four runs failed the checker, and so did three of seven runs of `emberfs check`. Each breach is traced below, and no failed run was repeated.

The machine was very busy: its 32 cores had a load average of 40 to 200. "Held" means that these runs showed no breach, which is not a proof.

## The runs

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | trusted | 182,549 | 17,491 | 0 | 0.20 | |
| `1-short` | trusted | 438,099 | 24,007 | 5 | 4.09 | `available`, 1 call (finding 6) |
| `1-short` | untrusted | 384,646 | 23,954 | 5 | 4.08 | |
| `random-plan 1108101 150 all` | trusted | 1,151,082 | 90,885 | 15 | 3.74 | |
| `random-plan 1108102 150 all`, `OWN_CLOCKS` | untrusted | 968,088 | 89,321 | 17 | 4.06 | |
| `random-plan 1108103 150 all`, `OWN_CLOCKS`, `SYNCFS=20` | trusted | 854,992 | 77,979 | 17 | 4.48 | `available`, `poisoned`, 5 calls (finding 5) |
| `random-plan 1108104 120 all` | untrusted | 405,849 | 49,685 | 17 | 5.56 | `deadline`, 4 calls (finding 4) |
| `q-upgrade`, from 318cf4c3 | trusted | 2,009,375 | 164,317 | 28 | 3.79 | `available`, 1 call (finding 3) |
| `x-expunges`, Maildir | trusted | 209,852 | 10,094 | 25 | 4.02 | |
| `r-dovecot`, mdbox, `EXPUNGES` | untrusted | 387,445 | 55,946 | 21 | 4.12 | |
| `cut-reloads` | trusted | 445,994 | 28,474 | 24 | 4.19 | |
| `trash` | trusted | 612,475 | 70,707 | 11 | 4.16 | |
| `z-clocks`, with straddlers and spanners | stopped | 377,193 | 50,382 | 10 | 3.87 | |

The upgrade reloaded five nodes, rolled three back, gave the mixed cluster faults, upgraded again and finalized. No call failed because of a reload.

The self-test caught all 47 mutations. The new rule `published` also has a control. Under three cuts of a primary, release 0.3 lost the name of a synced file each time.

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md).

| promises | verdict | evidence |
| --- | --- | --- |
| B1, D3, D4, D38, D57: durable | Held | `durable` and `covered`. Only 56 unsynced changes were lost, so `covered` had little to judge. |
| D59: the name of a synced file | Held | 61,354 links and renames that no fsync followed |
| B2, D2, D5, D7 to D9, D12 to D14, D19, D20, D32, D61 | Held | Every loss was a suffix. |
| B3, B4, B7, B13, D1, D11, D22, D23, D40, D63, D65 | Held | 3,766,010 reads were judged, 1,629,025 of them by `sendfile` or `splice`. |
| B5, B12: rejoin | Held | 75,754 reads just after a return, of what had changed meanwhile |
| B8, D25, D27, D28, D42 | Held | 61 timed takeovers ended at most 0.29 s after the lease. |
| D70: early release | Held, with its known exception | 18 of 19 killed daemons stopped no volume for a second. The other was killed just after another node's reboot, and cost 3.2 s. |
| D16 to D18, D60, D62: locks | Held | 33,698 locks in another volume, some with stopped clocks |
| D51, D73: Dovecot | Held | 3,805 accepted messages, 30,306 UIDs and 3,102 expunges. mdbox rebuilt its indexes 7 times after killed workers. |
| D35, D36: damage | Held | `emberfs check` |
| D55, D71, D74 | Held | D55 only for file permissions |
| **B6, D24, D68: five seconds** | **Broken** | Findings 1 and 4. Both need faults that overlap. |
| **D6, D64: one `sendfile`** | **Broken** | Finding 2, in a directed case. `read` held. |
| **D43, D77: upgrade** | **Broken**, by one needless error | Finding 3 |
| **D26, D69** | **Broken**, by needless errors | Finding 5 |
| B9 to B11, B14, D10, D15, D21, D29 to D31, D33, D34, D37, D39, D41, D44 to D50, D52 to D54, D56, D58, D66, D67, D72, D75, D76, D78, D79 | Not checked | Nor was the migration from 0.2, or any commit after ce5f6ec4. |

## Findings

### 1. A stop for a damaged index adds its length to a call

`emberfs check --seed 1108205 --clients 4 --rest-ms 15 --faults damaged-segments,damaged-indexes,damaged-journals,missing-disks` had seven calls of over 5 s, and up to 5.97 s. Seeds 1108203 and 1108206 had one each.
All followed `damaged-indexes`, which did that in 3 of 6 rounds among those faults. Five rounds of it alone passed, on this commit and on 0.3, so we do not know whether the bug is new. The logs show no stall, so it is not starvation.

Every daemon restarts, meets its damage, and stops gracefully to rebuild its index. Two things go wrong.

- **Nodes that are stopping take each other's handovers.** They passed three volumes round nine times in half a second. One then exits as a primary, which is a second outage of 3 s.
- **The wait during the stop is not charged.** An `open` began 1.3 s before a stop that lasted 4.07 s, and the next daemon failed it 0.3 s after it had started.

At first we blamed the checker, because the first such call was a listing, which is several system calls. The next two runs showed an `open` and a `read`.
This is probably also the `open` of 5.23 s that an earlier `emberfs check` had seen.

### 2. A restart tears a `sendfile`

This is the torn `sendfile` of 1 MiB that was seen once. The bytes that it has yet to send are in the daemon's memory, so the next daemon reads them afresh.
Case M5t showed it in every run, on 0.3 too, and its control passed. It [has since been fixed](../bugs/f7-sendfile-tears-writes.md#across-a-restart-m5t).

### 3. A warning of release 0.3 outlives the upgrade

A node was frozen with a write lease while the cluster ran 0.3. After 103 s and `finalize`, the primary's machine opened that file for the first time, and its fsync failed.
Release 0.3 lists the primary's own node as untold for every such file, and the new code gave that warning to a later descriptor. It has since been fixed.

### 4. A queue in the kernel and two faults

A primary's disk hung, and then a replica froze. Three renames on its bare mount took 5.13 to 5.30 s. The call at the head of their queue failed at 4.4 s, and by the log's times each later one then had its least wait in turn.
The first could not have ended before 5.1 s, whatever the load.

A create on a node that had just booted took 5.56 s. It queued for 2.2 s behind ten others in its directory, none of them late by itself, and then met a takeover. Starvation made that queue so long: about 100 threads were runnable.

### 5. A write just after a takeover shares its deadline

A primary lost power, and 0.15 s after the takeover a node with files open in that volume was paused. Five writes on the bare mount failed, and the four that waited did so for only 0.9 to 1.4 s.
Three came within 120 ms of a late call of their own process, which fits [the guess that remains](../one-deadline.md#whose-wait-it-was), and one was a retry. For the fifth we found no late call on its file.
Promise 5 allows an error there. The checker does not excuse it, because the second node held no copy, and we left it so.

### 6. The checker lacked a rule

A node lost power 0.2 s after it had appended to a shared file. An fsync through an older descriptor on the primary then failed once, as D57 asks of a lost write lease.
The checker now allows that if the lost node had written or locked that file within 1.5 s, and the descriptor is older than the loss. It still caught finding 3.
The error was needless all the same: that writer used the bare mount, which earns a lease and never writes under it.

## What had been seen and never explained

| what | outcome |
| --- | --- |
| The torn `sendfile` | Finding 2 |
| [T3](../bugs/t3-expunge-left-its-message.md), an `EXPUNGE` that left its message | No cause. It did not show in 3,102 expunges across 46 faults, 1,701 of them in Maildir. Dovecot's logs were kept, and for Maildir had nothing but the kills of `fail_stop`. |
| [H9](../bugs/h9-maildir-drill-failed-once.md), the Maildir drill | No cause. `emberfs demo --fault partition --messages 15` passed 78 times of 78, at a load of up to 170. |
| The `fsck` that did not converge | No cause. It converged in 40 rounds of damage of 40. A guess: the check allows a minute for at least two passes over files that keep growing, and in one long run the time between rounds grew from 12 s to 78. Our own time limit ended that run before its history was judged. |
