# The sixth check of the promises

**The commit that was checked is 9e1a2526. Promises 1 to 4 held, and promise 5 did not.** Since [the fifth check](promise-check-5.md), walks are answered directly, guests confirm once for each
system call, channels have been rewritten, and shards spread over more threads. An independent review made 10 runs of [the audit](../../testing/audit/README.md), with 8,306,181 calls and
763,207 fsyncs across 186 faults. No fsynced write was lost, no read was stale, no lock had two holders, and every volume healed. Four runs failed the checker, by needless errors or late calls.
Each breach is traced below. No failed run was repeated on the same code.

The machine was very busy: its 32 cores had a load average of 50 to 140. "Held" means that these runs showed no breach, which is not a proof.

## The runs

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | trusted | 227,514 | 18,403 | 0 | 0.03 | |
| `random-plan 1208601 120 all`, `OWN_CLOCKS` | untrusted | 342,347 | 45,546 | 13 | 4.72 | |
| `random-plan 1208602 120 all`, `OWN_CLOCKS` | untrusted | 325,180 | 44,124 | 16 | 5.16 | `deadline`, 5 calls (finding 3); `available`, 4 calls (findings 5 and 6) |
| `random-plan 1208603 120 all` | trusted | 1,021,316 | 75,006 | 18 | 4.21 | |
| `random-plan 1208604 120 all`, polling, four threads, `RATE=240` | trusted | 1,240,590 | 124,308 | 16 | 5.31 | `deadline`, 2 calls (finding 2); `available`, 17 calls (findings 2 and 4) |
| `random-plan 1208605 120 all`, `confirm_within_ms = 10` | untrusted | 999,723 | 77,844 | 14 | 4.13 | `available`, 1 call (finding 4) |
| `z-clocks`, with straddlers and spanners | stopped | 716,310 | 70,012 | 10 | 3.33 | |
| `u-leases` | trusted | 1,549,602 | 143,250 | 46 | 4.11 | |
| `x-expunges`, Maildir | trusted | 214,300 | 10,016 | 25 | 4.07 | |
| `q-upgrade`, from 318cf4c3 | trusted | 1,669,299 | 154,698 | 28 | 3.64 | `available`, 15 calls (finding 1) |

The self-test caught all 33 mutations of `0-calm`. The other 15 were not run. The checker became stricter about [a `sendfile` in pieces](changed-tests.md), and got no new excuse.

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md).

| promises | verdict | evidence |
| --- | --- | --- |
| B1, D3, D4, D38, D57: durable | Held | Only 70 unsynced changes were lost, so `covered` had little to judge. |
| D59: the name of a synced file | Held | 43,170 links and renames that no fsync followed |
| B2, D2, D5, D7 to D9, D12 to D14, D19, D20, D32, D61 | Held | Every loss was a suffix. |
| B3, B4, B7, B13, D1, D6, D11, D22, D23, D40, D64 | Held | 3,529,884 reads were judged, 1,600,303 of them by `sendfile` or `splice`. |
| B5, B12: rejoin | Held | 96,057 reads just after a return, of what had changed meanwhile |
| D39, D63, D85: guests | Held | Four runs, one with stopped clocks. `confirm_within_ms` ran only with clocks that ran. |
| D91: a `sendfile` across a restart | Held | One was cut short, and none was torn. |
| B8, D25, D27, D28, D34, D42 | Held | 40 timed takeovers ended at most 0.33 s after the lease. |
| D16 to D18, D60, D62: locks | Held | 42,754 locks in another volume, some with stopped clocks |
| D51, D73: Dovecot | Held | 2,619 accepted messages, 21,565 UIDs and 2,118 expunges. Its only errors were killed workers. |
| D55, D71 | Held | D55 only for file permissions |
| **B6, D24, D68: five seconds** | **Broken** | Findings 2 and 3, both only for renames |
| **D43, D77, D88: upgrade** | **Broken** by needless errors, and since fixed | Finding 1 |
| **D26, D58, D69** | **Broken** by needless errors | Findings 2 and 4 to 6 |
| B9 to B11, B14, D10, D15, D21, D29 to D31, D33, D35 to D37, D41, D44 to D50, D52 to D54, D56, D65 to D67, D70, D72, D74 to D76, D78 to D84, D86, D87, D89, D90, D92, D93 | Not checked | Nor were mdbox, `emberfs check`, the simulator, the migration from 0.2, or later commits but as finding 1 says. |

The audit's nodes do not poll, so they never spread their shards early. The one run that polled had few spare cores, and we did not confirm that a shard moved.

## Findings

### 1. An open directory failed after an upgrade or a rollback

At each of ten reloads that changed the release, one or two listings through the library got `EIO`. None did at the other runs' reloads, nor in the fifth check's upgrade.
Each release's library was turned away by the other's daemon, and a lazy directory needs a channel to become real. [Another review](channels.md) found the same, and 0b8e682b fixed it.
We then ran the same plan on a development build of that commit, and it passed, with 2,290,750 calls, 173,172 fsyncs and 28 faults. That run is not among the totals above.

### 2. A rename can queue behind a younger one

A daemon froze, and 2.5 s later another node lost power. Two renames on a third node's bare mount took 5.29 and 5.31 s, and succeeded. They had waited 3 s for a takeover. They ended within 12 ms of the failure of a rename in another volume,
which had begun 1.4 s after them. So we infer that it had taken the kernel's lock for renames first, and held it while it waited for the second node's lease, until its own deadline. Three more renames and two reads failed with it.
This is not starvation: the whole queue emptied in 14 ms. The test `two_queued_renames` now reproduces it (Y6).

### 3. Starved renames

Five renames of guests took 5.07 to 5.16 s, and four of them succeeded. Each met an outage of 3.6 s or more, and also a queue for the same kernel lock. That queue came from starvation. Some thread was waiting for a core 85% of the time, and in the run's last
20 s, with no fault, a rename on the mount took 466 ms at the median and up to 1.5 s. In `u-leases` those figures were 28 and 199 ms. Whether this release suffers more from starvation than the last, these runs cannot say.

### 4. Two lost nodes in turn, on a file that both had open

Six writes on the bare mount failed after only 1.4 to 1.8 s, and two retries at once. Each of the six began within 0.3 s of a write of its own process that had waited 2.5 to 3 s for another fault. That is finding 5 of the fifth check, and
[the guess that remains](../one-deadline.md#whose-wait-it-was). Four more writes waited for both nodes, and failed at their deadline, as promise 5 allows. The checker excuses that only if both nodes hold a copy.

### 5. A lock stayed with a node that only the primary could not reach

The link between nodes 2 and 5 was cut, while node 2 led one volume and node 5 another. Three waits for locks in the first got `EIO` after 4.3 s, on healthy nodes. The primary logged the cause `blocked`, which a wait for a lock gets
behind [the locks of an ended session](../bugs/c5-revoke-before-granting.md): they stay until the holder's other volume has answered. The manual admitted that only for a volume that is down, and now does for one that is cut off.

### 6. A guest that was lost as it got a lock failed another node's fsync

A waiting guest was cut off in one direction, and so never heard that it had the lock. The next holder's fsync failed once, although nothing was lost. A write lease comes with a lock, and a guest declines it only when it arrives.
The primary could leave it out, if sessions said that they are guests. The checker allows this error only with trusted clocks, and we left it so.
