# The second check of the promises after the review

**The last commit that was checked is be07e0c6, and it did not pass.** Of the 82 promises in [the list](../../testing/audit/promises.md), 46 held, 24 were broken and 12 were not checked.
An independent review ran [the audit](../../testing/audit/README.md) on it, with nothing in `IGNORE`. In 12 runs, clients made 7,078,450 calls and 774,217 fsyncs across 192 faults.

- **No fsynced write was lost in those runs,** no read was stale, and every volume healed.
- **Wrong answers showed in the audit only after an upgrade from 0.2 by reloads.** The worst that is due to this release is a `sendfile` that sends part of a write.
- **Clusters that began on this release had needless errors around takeovers,** and a few calls of just over 5 s.
- **Other reviews' directed cases lost data on the same commit.** They are [listed below](#what-other-reviews-found), and the verdicts count them.
- **Of the review's 149 cases that we ran, 142 pass.** Four show their bug: H5, M12, M8b and U9. Three can no longer set up their case.

"Held" means that nothing in this check broke the promise, which is not a proof. The README's [known issues](../../docs/known-issues.md) break further promises, and some of them lose data.
Those that have only a Rust test were not run here. Changes after be07e0c6 are not covered. The checks of earlier commits follow this one, with the latest first.

## The check of be07e0c6

Builds and tests shared the machine throughout, at a load average of about 70 to 300 on 32 cores. Each run of the audit had five cores, so the times are pessimistic.
A *trusted* clock means `clock_runs_through_pauses = true`, and *guest* means its absence. *Own* means `OWN_CLOCKS=1`. Administrative commands and bursts are not counted as faults.

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | trusted | 160,786 | 16,070 | 0 | 0.31 | none |
| `0-calm-all` | guest | 121,654 | 14,657 | 0 | 0.45 | `unproven` |
| `q-upgrade` | guest | 1,176,477 | 125,953 | 28 | 5.21 | `available`, `deadline`, `errors`, `moved`, `poisoned`, `torn`, `torn-sendfile`, `zeros-sendfile` |
| `r-dovecot` | guest, own | 266,338 | 31,276 | 21 | 4.06 | none |
| `y-reloads` | trusted | 630,059 | 61,510 | 18 | 5.67 | `deadline` |
| `n-kills` | guest | 512,765 | 66,594 | 22 | 5.21 | `available`, `deadline`, `poisoned` |
| `f-map` | trusted | 1,279,112 | 140,361 | 19 | 4.65 | `available` |
| `random-plan 70102 150 all` | trusted, own | 685,235 | 64,273 | 24 | 4.99 | none |
| `z-clocks` | guest | 335,453 | 44,760 | 10 | 3.76 | none |
| `t-disks` | trusted, own | 1,285,025 | 138,896 | 27 | 4.66 | none |
| `0-calm-all` | trusted | 156,178 | 15,603 | 0 | 0.43 | none |
| `random-plan 70103 150 all` | guest | 469,368 | 54,264 | 23 | 4.79 | none |

The self-test caught all 44 planted mutations. The first run of `0-calm-all` broke `unproven`, because no message reached two of the twelve mailboxes, and the self-test refuses such a run. So we ran that plan again, with a trusted clock.
In the first run, 21 of 66 requests to Dovecot timed out with no fault, and in the second, 9 of 127 failed. The checker does not judge that. We suspect the load, and did not prove it.

### Findings

1. **After an upgrade from 0.2 by a reload, `sendfile` on the bare mount can send part of a write** (D6, X2, D43). The file must have been sent under 0.2, and still be open on that node at the reload.
   Later calls on it, through new descriptors too, then use the page cache instead of giving `EINVAL`. No mapping or fault is needed. The old mount has no gate until the node is restarted.
   In a directed case, one node overwrote 1 MiB less 4 KiB five times a second, and another sent the file. In two runs, 118 of 4,733 answers mixed two writes. A cluster that began on this release and was reloaded gave 3,509 whole answers and no other.
   The audit first showed this on b6aeff64, after `finalize`. On that commit, the directed case without the first `sendfile` gave only `EINVAL`.
2. **A cut of one node can end the sessions of sound nodes, even in volumes that they lead themselves** (D17, D25, D26, D27, X12). In `n-kills`, node 3 leads two volumes and is cut off for 3.4 s.
   About 1.1 s after the cut healed, 28 calls on three other nodes failed, and holders of locks were fenced. The logs show changes that had timed out with an unknown outcome. It showed at the same step on b6aeff64, and both runs had a guest's clock.
   We did not find what those changes waited for. In `f-map`, a cut of one node failed six calls on another in a similar way.
3. **A read can fail just after a takeover** (D26). In `f-map`, a node is paused for 3 s, and a read on its successor failed after 3.9 s. The same step failed one read on b6aeff64, where the log gives the cause `lease_expiring`.
4. **Calls took up to 5.67 s around faults** (B6, D24). There were eight such calls, and all succeeded. The machine's load may explain them.
5. **A read by path below a moved directory gave `ESTALE` twice under the new daemon** (D8, D23, D32). Both were in `q-upgrade`, within 5 s of a kill of that node's daemon, and under a supervisor of 0.2. One was after `finalize`. We did not trace them.

### The upgrade's breaches, by release

`q-upgrade` begins on 0.2, so we compared each breach with the release that its node was running. A client keeps the library that it started with.

| rule | breaches | release |
| --- | --- | --- |
| `errors` | 16,895 | New. `sendfile` and `splice` give `EINVAL` on the old mount until the node is restarted, which is the known issue M5. |
| `moved` | 35 | Old in 33 cases (F8). The other two are finding 5. |
| `available` | 40 errors | Old. Each reload that replaced a daemon of 0.2 fenced the users of byte-range locks (F6). No reload from the new release did. |
| `torn` | 10 | Old. Each of those clients had started with the library of 0.2 (F7). |
| `torn-sendfile`, `zeros-sendfile` | 1 and 2 | Old. Those nodes were running the daemon of 0.2 (F3). |
| `poisoned` | 1 | Old. An append failed in a takeover, on a node that was running the daemon of 0.2 (H2). |
| `deadline` | 3 | New. They took 5.00 to 5.21 s, after all five daemons were killed at once. |

### The review's cases

We ran the review's own scripts, unchanged, except U6, which needs 20 GB. The four that depend on the machine's speed ran one at a time, on four busy cores. These did not pass:

| case | judgement |
| --- | --- |
| H5 | The bug stands. `syncfs` on the bare mount succeeds, and the data is then missing. |
| M12 | The bug stands. The offset is wrong after an append that raced with another machine's. |
| M8b | The bug stands on a busy machine. Of 3,799 calls, 215 took over 5 s, and the longest took 5.72 s. No confirmed append was missing. |
| U9 | The bug stands on a busy machine. A small delivery ended 3.95 s after it arrived. There was no error, and all 27,915 messages were right. |
| F9 | The script reports its bug, but cannot set up its case. The library now refuses `flock` on a directory with `ENOLCK`, and the script takes any error for `EIO`. |
| H6, M11 | The scripts cannot set up their cases. They need `--shared-mappings`, which has been removed. |

We also ran 17 cases of [testing/reproductions](../../testing/reproductions/README.md). The fixed cases C5, C5b, E10r, E10s, M5r, O4, V1a to V1e, V2b and V3 pass. The open cases M5f, V1f and V2a show their bugs.
The open case M8c did not show its bug in seven runs, so that expected failure fails. We did not find out why, and do not take it for a fix.

### What other reviews found

Other reviews attacked the same commit with directed cases. We did not repeat these, and the verdicts name them where they count.

- A child that is forked after an `exec`, or by the raw system call, is not fenced for its parent's lost `flock`, and can overwrite data.
- An fsync passes over a lost leased write if the observers' daemon crashes after the first of them was told. So it does after a rollback to 0.2 and a crash, where a write can also land under the next holder of a lock.
- Two racing renames can both succeed if the file has a second link. The change that caused it has since been reverted.
- After `accept-loss`, a volume can be left without a path while `status` is healthy. With a restored map, a surviving rename or `chmod` can be undone.

### The verdicts

| id | verdict | evidence |
| --- | --- | --- |
| B1 | **broken** | Other reviews' fsyncs over a lost leased write, and case H5. `durable` held in every run. The known issues S9 and U5 were not run. |
| B2 | held | `prefix`, `once`. Cases E1, L3, L8, P1, P2 and P4 pass. |
| B3 | held | `fresh`. Cases C5, C5b, E2 and M5a to M5d pass. The known remainders of M5 were not run. |
| B4 | held | `lost`, `intact`. Only 0.2's daemon sent zeros. |
| B5 | held | `rejoin`, also with stopped clocks |
| B6 | **broken** | Finding 4, and case M8b |
| B7 | **broken** | Case V2a. `undivided` held. |
| B8 | held | `takeover`. The slowest takeover that was timed ended 0.74 s after the lease. |
| B9 | not checked | |
| B10 | **broken** | Case U9, on a busy machine. No burst of the audit was judged by `cliff`. |
| B11 | held | No update was lost in cases M8a and M8b. Their long calls are counted under B6 and X4. |
| B12 | held | `rejoin`, after pauses of up to 38 s. A million blocks (U6) were not checked. |
| B13 | held | `visible`, `lost` |
| B14 | not checked | |
| D1 | held | `visible` |
| D2 | held | `prefix`. Case M5f can undo a program's `O_APPEND`, and is counted under D23. |
| D3 | held | `durable`, `fresh` |
| D4 | **broken** | Other reviews' fsyncs over a lost leased write. `durable` held, and cases E10c and E10r pass. |
| D5 | held | `prefix` |
| D6 | **broken** | Finding 1. `torn` held in every cluster that began on this release. |
| D7 | held | `prefix` |
| D8 | **broken** | Finding 5, and another review's racing renames. `prefix` and `visible` held. |
| D9 | held | `exclusion`, for `O_EXCL` |
| D10 | not checked | |
| D11 | held | `intact`, `errors` |
| D12 | held | `listing` |
| D13 | held | `links`, `undivided` |
| D14 | held | `prefix`, `fresh` |
| D15 | held | Cases E8, E12 and L7 pass. No run of the audit had a quota. |
| D16 | **broken** | Other reviews' writes under the next holder. `exclusion`, `shared`, `far-lock` and `far-fence` held, and cases E3, E10s, F1, N1 and U1 pass. |
| D17 | **broken** | Finding 2 fences holders on sound nodes. `stuck` held. The order of waiters was not checked. |
| D18 | held | `stuck`, `prefix`. Cases H4 and E15 pass. |
| D19 | **broken** | Another review's child that was not fenced. `gap` and `prefix` held, and cases E10a, E10b and F1 pass. |
| D20 | held | `once` |
| D21 | held | No `fail_stop` program saw `EIO` in case F9, but that case no longer reaches an upgrade. The audit had no such program. |
| D22 | held | Every rule ran both ways. The library's cases pass. |
| D23 | **broken** | Cases M12 and M5f, and finding 5 |
| D24 | **broken** | Finding 4 |
| D25 | **broken** | Finding 2, and the cut in `f-map`, failed calls on volumes whose primary was sound. |
| D26 | **broken** | Findings 2 and 3 |
| D27 | **broken** | In findings 2 and 3, calls failed beside an unreachable node. No late write appeared. |
| D28 | held | `available` in `f-map` |
| D29 | held | `available` in `t-disks` |
| D30 | held | `available` in `t-disks`. Cases S5a, S5b and S6 pass. |
| D31 | not checked | `t-disks` fills one disk at a time. |
| D32 | **broken** | Finding 5. `prefix` and `gap` held. |
| D33 | held | Cases F2, F4 and M3 pass. |
| D34 | held | `available` in `f-map`. Case U7 passes. Its known remainder was not run. |
| D35 | held | `intact` in `t-disks` |
| D36 | held | `heals` in `t-disks`. Cases S3a, S3b, S4 and S9a to S9e pass. |
| D37 | held | Cases O1 and U5 pass. The known remainders of U5 were not run. |
| D38 | held | `durable` and `heals`, in `f-map` and `t-disks` |
| D39 | held | `z-clocks`, and the runs with separate uptimes. Dates were not stepped in the audit. |
| D40 | held | No rule of safety broke with cuts in one direction or both. Messages were not repeated or reordered. |
| D41 | **broken** | Case U9, on a busy machine. Case M7 passes. |
| D42 | held | No breach of `available` was in a move, a drain or a rebalance. Two were in faults that followed them. |
| D43 | **broken** | Findings 1 and 5, and the other breaches of `q-upgrade`. No reload in `y-reloads` failed a call needlessly. |
| D44 | held | `durable` and `heals` in `f-map`. Cases C2, C3 and U3 pass. |
| D45 | not checked | |
| D46 | **broken** | Case V2a, and another review's undone rename |
| D47 | not checked | |
| D48 | **broken** | Another review saw `status` healthy beside a volume without a path. Cases O14, O16a, S9e and U11 pass. |
| D49 | held | Cases O8 and O10 pass. No backup ran under the audit's load. |
| D50 | held | Cases O3, O6, O7, O9 and O13 pass. The known remainders of O9 and O13 were not run. |
| D51 | held | `mail` and `uid` in `r-dovecot`, with Maildir. Cases T1 and O16b pass. Postfix was not checked. |
| D52 | not checked | |
| D53 | held | No breach of `available` came from the loss of `/`. Racks were not checked. |
| D54 | held | Cases O2, O4 and O11 pass. A rotation and the known remainders of O4 were not run. |
| D55 | held | `private`. Cases E5, L1, L11, L14, M4 and O12 pass. |
| D56 | not checked | |
| X1 | held | `rejoin-sendfile`. Cases M5a, M5b, F4 and C5b pass. Private mappings were not checked. |
| X2 | **broken** | Finding 1. With the gate, `zeros-sendfile` and `torn-sendfile` held. |
| X3 | held | Cases M1 and M2a to M2f pass, and shared mappings are refused. |
| X4 | **broken** | Case M8b, on a busy machine |
| X5 | **broken** | Case M7 passes, but 63 of its 608 large writes failed. |
| X6 | not checked | |
| X7 | not checked | |
| X8 | not checked | The checker excuses it. |
| X9 | not checked | The checker excuses it. |
| X10 | held | Cases S9c and U5 pass. Their known remainders were not run. |
| X11 | held | Cases S3a, S3b, S4 and S9b pass. |
| X12 | **broken** | `poisoned`, in finding 2 |

## The check of b6aeff64

The same review checked this commit just before, at a load average of up to 430. In 10 runs, clients made 6,953,354 calls and 726,040 fsyncs across 176 faults. No fsynced write was lost, and the self-test caught all 44 planted mutations.

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | trusted | 147,909 | 15,698 | 0 | 0.38 | none |
| `0-calm-all` | guest | 110,133 | 13,749 | 0 | 0.48 | none |
| `q-upgrade` | guest | 1,022,750 | 116,093 | 28 | 4.83 | `available`, `errors`, `moved`, `shared`, `torn`, `torn-sendfile`, `zeros-sendfile` |
| `f-map` | trusted, own | 1,455,041 | 147,402 | 19 | 4.35 | `available`, `errors` |
| `y-reloads` | trusted | 772,397 | 68,888 | 18 | 5.25 | `deadline` |
| `n-kills` | guest | 608,084 | 74,986 | 22 | 4.88 | `available`, `poisoned` |
| `t-disks` | trusted | 1,380,228 | 143,782 | 27 | 4.62 | none |
| `random-plan 70101 150 all` | trusted, own | 781,470 | 67,465 | 31 | 4.97 | none |
| `z-clocks` | guest | 385,224 | 47,830 | 10 | 3.62 | `errors` |
| `r-dovecot` | trusted | 290,118 | 30,147 | 21 | 4.04 | none |

- `n-kills` showed finding 2, with 33 errors, and `f-map` showed finding 3. In `y-reloads`, one rename took 5.25 s.
- The breaches of `errors` in `f-map` and `z-clocks` are one `ESTALE` each. A node was paused for over 3 s in the middle of a read, of a file that others keep replacing. [The semantics](../../docs/semantics.md) allow that error once a file has lost its name, and the checker excuses it only for a `reread`.
- `q-upgrade` showed finding 1 once, the `EINVAL` of M5, and the same kinds of breach under 0.2 as above. It also broke `shared` once, on a node whose daemon of 0.2 had been frozen (F1). Ten further calls failed in the takeovers of the mixed cluster, and we did not trace them.
- The review's cases gave the same results as above, but for those that depend on speed. M7, M8a, M8b and U9 all failed when four cases shared four cores. One at a time, M7 and M8b passed, and M8a and U9 failed.

## The check of 8aff6976

An independent review checked 8aff6976. **The check did not pass.** Of the 82 promises, 38 held, 27 were broken and 17 were not checked.
In 17 runs of the audit, clients made 10,813,474 calls and 1,159,464 fsyncs across 326 faults. No scan lacked an fsynced write, no read was wrong, and every volume healed.
But cases that were written after reading the code lost data. Fixes for several of them have landed since, and this check does not cover those.

The self-test caught all 44 planted mutations, and nothing was in `IGNORE`. Builds shared the machine throughout, at a load average of up to 400 on 32 cores, so the times are pessimistic.

### The audit's runs

A *trusted* clock means `clock_runs_through_pauses = true`, and *guest* means its absence. *Own* means `OWN_CLOCKS=1`. Administrative commands and bursts are not counted as faults.

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | trusted | 164,823 | 16,209 | 0 | 0.13 | none |
| `0-calm-all` | guest | 123,242 | 14,764 | 0 | 0.61 | none |
| `random-plan 60101 150 all` | guest | 527,797 | 60,719 | 21 | 5.04 | `available`, `deadline` |
| `random-plan 60102 150 all` | trusted | 664,651 | 59,595 | 23 | 7.57 | `available`, `deadline` |
| `z-restart-beside-dead` | trusted | 671,455 | 68,436 | 9 | 4.66 | none |
| `z-clocks` | guest | 320,512 | 43,867 | 10 | 3.92 | none |
| `k-power` | trusted, own | 798,339 | 97,173 | 123 | 4.76 | none |
| `random-plan 60103 150 all` | trusted, own | 776,371 | 70,458 | 22 | 4.77 | none |
| `j-settings` | guest, own | 523,804 | 65,066 | 12 | 4.42 | `takeover` |
| `e-operator` | trusted, own | 1,533,754 | 156,564 | 16 | 4.48 | none |
| `t-disks` | guest, own | 1,034,856 | 134,424 | 27 | 4.71 | none |
| `n-kills` | trusted, own | 867,452 | 91,577 | 22 | 3.86 | none |
| `p-users` | trusted, own | 587,442 | 54,547 | 4 | 3.42 | none |
| `l-burst` | trusted | 184,090 | 24,193 | 0 | 1.40 | none |
| `w-appenders` | trusted | 385,313 | 36,317 | 5 | 13.21 | `available`, `deadline`, `poisoned` |
| `r-dovecot` | guest, own | 259,709 | 30,632 | 21 | 3.94 | none |
| `i-media` | trusted, own | 1,389,864 | 134,923 | 11 | 4.00 | `crash` |

- In `w-appenders`, 2,110 calls of the crowd took over 5 s, some before any fault, and 937 failed in takeovers (M8).
- Seed 60101 had two needless errors, one in a reload beside a paused node and one after two crashes, and an `open` of 5.04 s.
- In seed 60102, three renames through the bare mount took 5.3 to 7.6 s (M8). Five calls on a sound node failed after another was cut off for 2.8 s.
- In `j-settings`, the volume that was at its quota had no fsync for 7.8 s. The logs show its new primary 3.65 s after the fault. We take the rest for the quota's refusals, and did not prove that.
- In `i-media`, a daemon panicked while its disk was failing reads, because a write to a segment gave `EIO` (`rocks/src/disk.rs`, `commit`). The code ends the daemon there on purpose. Nothing was lost, and no other rule broke.

### Findings beyond the audit

Each showed on unchanged programs in at least two runs of two, and did not show in a control without its trigger.

1. **A holder that has lost its lock overwrites the next holder's fsynced data, and sees no error.** It uses the library, its daemon is frozen for over 3 s, and it logs one write meanwhile. The failure of that write counted as the report of the lost lock.
2. **So does a process that inherited the lock,** if it logs a write to another volume and closes the lock before the daemon has inspected it. This takes a cut between its node and the lock's primary.
3. **An fsync succeeds over a lost leased write, if the writer's machine reboots within 3 s.** The new daemon has no recovery table, and replaces the session as if nothing had been lost.
4. **So does an fsync that waits through a handover just after a takeover.** The successor forgets which sessions may have held write leases.
5. **A dead holder's write to another volume lands under the next holder's lock,** after the same quick reboot, if the write was parked behind a lease.
6. **The queue of waiters deadlocks a program that is correct on a local file system,** if its locks are in two volumes. That needs no fault.
7. **A takeover that loses nothing fails fsyncs on sound nodes,** if some node's session was just being closed for lack of use.

The open cases H5, C5b, M12 and H7a still showed their bugs. Three workloads of the review's own also ran, on four or five nodes, with handovers, reloads, kills and freezes.

| workload | calls | faults | result |
| --- | --- | --- | --- |
| One call at a time from any node, compared with tmpfs. It also had emptied disks, resized journals, stepped dates and offsets near 2^63. | 160,180 | 114 | No answer differed. |
| Counters under every kind of lock, with upgrades, downgrades and interrupted waits | 157,714 | 61 | No update was lost. One reload fenced a holder (K49). |
| Holders and their children that keep locks through faults, and must get an error before any later change | 8,895 | 63 | No change passed. The workload is weak, since it missed finding 1. |

### The verdicts

"Held" means that nothing here broke the promise, which is not a proof. Two other reviews attacked the same commit, and their reports are counted where the evidence names them, although we did not repeat them.
The README's other known issues were not run.

| id | verdict | evidence |
| --- | --- | --- |
| B1 | **broken** | Case H5, findings 3 and 4, and the other reviews' overwritten appends. `durable` held in every run. |
| B2 | held | `prefix`, `once` |
| B3 | **broken** | Case C5b, and the other reviews' stale sizes and empty directory. `fresh` held. |
| B4 | **broken** | Another review read zeros through a mapping. `lost` and `intact` held. |
| B5 | **broken** | Case C5b. `rejoin` held, also with stopped clocks. |
| B6 | **broken** | `deadline` |
| B7 | **broken** | The other reviews' empty directory, and paths after a restore of etcd. `undivided` held. |
| B8 | held | The slowest takeover that was timed ended 0.65 s after the lease. The breach of `takeover` in `j-settings` is discussed above. |
| B9 | not checked | |
| B10 | held | `cliff`, in one burst. The rate of 400 MB/s was not checked. |
| B11 | **broken** | `deadline` in `w-appenders`. No update was lost. |
| B12 | held | `rejoin`, after pauses of up to 7 s. A million blocks were not checked. |
| B13 | held | `visible`, `lost` |
| B14 | not checked | |
| D1 | held | `visible`, and the comparison with tmpfs |
| D2 | held | `prefix` |
| D3 | held | `durable`, `fresh` |
| D4 | **broken** | Findings 3 and 4 |
| D5 | held | `prefix`, and the comparison with tmpfs |
| D6 | held | `torn` |
| D7 | held | `prefix` |
| D8 | **broken** | Another review had two racing renames both succeed. `prefix`, `visible` and `moved` held. |
| D9 | held | `exclusion`, for `O_EXCL` |
| D10 | held | `durable` in `j-settings` |
| D11 | held | `intact`, and the comparison with tmpfs |
| D12 | **broken** | Another review's empty directory. `listing` held. |
| D13 | held | `links`, `undivided` |
| D14 | held | `prefix`, `fresh` |
| D15 | held | `once` and `errors` in `j-settings`. The excess was not checked. |
| D16 | **broken** | Findings 1, 2 and 5. `exclusion`, `shared`, `far-lock` and `far-fence` held. |
| D17 | **broken** | Finding 6, and case H7a. `stuck` held. The order of waiters was not checked. |
| D18 | held | `stuck`, `prefix` |
| D19 | **broken** | Findings 1 and 2. `gap` held. |
| D20 | held | `once` |
| D21 | held | `fail-stop` in `j-settings` |
| D22 | **broken** | Another review's shared offsets and `SEEK_END`. The comparison with tmpfs held both ways. |
| D23 | **broken** | Finding 6, and cases M12 and H7a. `errors` held. |
| D24 | **broken** | `deadline` |
| D25 | held | `available`. None of its breaches followed the loss of a replica alone. |
| D26 | **broken** | `available`, and finding 7 |
| D27 | held | `available`, `lost`. Finding 5 is a late write, and is counted under D16. |
| D28 | held | `available` |
| D29 | held | `available` in `t-disks` |
| D30 | held | `available` in `t-disks` |
| D31 | not checked | `t-disks` fills one disk at a time. `full` held there. |
| D32 | held | `prefix`, `gap` |
| D33 | not checked | |
| D34 | held | `available` in `z-restart-beside-dead` |
| D35 | held | `intact` in `t-disks` |
| D36 | held | `heals` in `t-disks` |
| D37 | not checked | |
| D38 | held | `durable` and `heals` in `k-power` |
| D39 | held | Every rule of safety held with separate uptimes, and the comparison with tmpfs with stepped dates. |
| D40 | held | Cuts in one direction and in both. Messages were not repeated or reordered. |
| D41 | held | `cliff`, as for B10 |
| D42 | held | `available` in `e-operator`, and the review's own workloads |
| D43 | **broken** | A reload fenced a holder of locks (K49), and another review saw one drop a lock. Upgrades were not checked. |
| D44 | not checked | |
| D45 | held | `durable` and `heals` in `e-operator` |
| D46 | **broken** | Another review's paths after a restore of etcd. One restore in `i-media` held. |
| D47 | not checked | |
| D48 | **broken** | Another review saw `status` exit with 0 beside hidden volumes. |
| D49 | **broken** | Another review saw a backup through a symbolic link take the wrong volume. |
| D50 | **broken** | Another review saw restores leave out volumes and mail, and exit with 0. |
| D51 | held | `mail` and `uid`, with Maildir. Postfix and migration were not checked. |
| D52 | not checked | |
| D53 | held | `available`, while `/` had no primary. Racks were not checked. |
| D54 | not checked | |
| D55 | **broken** | Another review saw a mode ignored after a restore of etcd. `private` held in `p-users`. |
| D56 | not checked | |
| X1 | **broken** | Case C5b. `rejoin-sendfile` held. |
| X2 | held | `zeros-sendfile`, `torn-sendfile` |
| X3 | **broken** | Another review saw `RWF_APPEND` overwrite a record. |
| X4 | **broken** | `deadline` in `w-appenders` |
| X5 | not checked | `t-disks` has such a burst, but the checker does not record its writers. |
| X6 | not checked | |
| X7 | not checked | |
| X8 | not checked | The checker excuses it. |
| X9 | not checked | The checker excuses it. |
| X10 | not checked | |
| X11 | not checked | |
| X12 | **broken** | `poisoned` in `w-appenders` |

## The runs during the first fixes

An independent review ran [the audit](../../testing/audit/README.md) while the first of them landed, and held its record against
[the list of promises](../../testing/audit/promises.md). **The check did not pass.** In 27 runs, clients made 19,053,936 calls and 2,004,189 fsyncs across 487 faults.
No scan lacked an fsynced write, and every volume healed. The breaches that stood then were needless errors and long waits.

Nothing was in `IGNORE` for any verdict. Each commit below got only some of the plans.

### Breaches that stood then

1. **Calls on sound nodes fail just after a takeover** (D26, D17, X12). The takeover ends after 3 s, but the changes that waited for it need up to another second. One that is 3.8 s old ends its node's session,
   which fails the others too. It showed in 3 of 15 takeovers of `h-daemon`, and more often in `a-takeover` while a build shared the cores. Seven calls there also took 5.1 to 5.6 s (B6, D24).
2. **A crowd on one bare mount waits for 10 to 13 s** (B6, B11, D24, X4). In `w-appenders`, 300 processes on one node append to a file and fsync it, about 30 times a second in all. That needs no fault.
   Since the fix of M8, the whole crowd also gets `EIO` in each takeover, after up to 10.7 s.
3. **An upgrade by reloads takes `sendfile` and `splice` from the bare mount** (D43, D23). They give `EINVAL` until the node's supervisor is restarted, because the old mount has no gate. `doctor` passed meanwhile.
4. **Each reload that replaces a daemon of 3d6dfa5 fences the processes that use byte-range locks** (D43). That is F6 in the old release.

### The runs

| plan | commit | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `l-burst` | ad2749f | 196,101 | 24,710 | 0 | 0.13 | `moved` |
| `m-crowd` (shared) | ad2749f | 637,317 | 82,748 | 16 | 7.39 | `deadline` |
| `x-expunges` (shared) | ad2749f | 184,848 | 5,669 | 25 | 3.83 | none |
| `random-plan 170502 150 all` (shared) | ad2749f | 451,634 | 47,574 | 19 | 8.05 | `available`, `deadline`, `gap`, `moved`, `poisoned` |
| `c-rot` (shared) | ad2749f | 1,307,097 | 159,640 | 17 | 5.01 | `available`, `deadline`, `moved`, `zeros-sendfile` |
| `y-reloads` (shared) | ad2749f | 526,900 | 51,536 | 18 | 7.31 | `available`, `deadline`, `moved`, `poisoned` |
| `g-slow` (shared) | ad2749f | 894,426 | 106,603 | 14 | 5.58 | `available`, `deadline`, `moved`, `poisoned`, `zeros-sendfile` |
| `x-expunges`, mdbox (shared) | ad2749f | 177,262 | 5,706 | 25 | 3.83 | none |
| `y-reloads` | ad2749f | 619,409 | 57,726 | 18 | 6.26 | `available`, `deadline`, `moved`, `zeros-sendfile` |
| `u-leases` | ad2749f | 1,381,454 | 127,281 | 46 | 4.05 | `moved`, `zeros-sendfile` |
| `s-machines` | ad2749f | 1,591,111 | 143,856 | 34 | 4.66 | `moved`, `zeros-sendfile` |
| `z-clocks` | ad2749f | 512,240 | 50,247 | 10 | 3.38 | `moved`, `rejoin`, `rejoin-sendfile` |
| `v-restarts` | ad2749f | 1,181,024 | 118,290 | 34 | 4.44 | `moved`, `zeros-sendfile` |
| `t-disks` | ad2749f | 1,674,878 | 154,744 | 27 | 4.27 | `moved`, `zeros-sendfile` |
| `j-settings` (shared) | ad2749f | 622,105 | 65,069 | 12 | 5.39 | `deadline`, `moved`, `takeover` |
| `z-clocks` | 7a4827d (guest) | 329,143 | 44,591 | 10 | 3.73 | `errors`, `torn-sendfile`, `zeros-sendfile` |
| `y-reloads` | 7a4827d | 729,896 | 67,327 | 18 | 4.10 | `torn-sendfile` |
| `0-calm` | 7a4827d | 145,833 | 15,368 | 0 | 0.24 | none |
| `0-calm-all` | 7a4827d | 166,675 | 16,230 | 0 | 0.47 | none |
| `w-appenders` | 7a4827d | 379,385 | 36,360 | 5 | 12.78 | `deadline` |
| `w-appenders`, library | 7a4827d | 489,725 | 95,339 | 5 | 3.69 | `available` |
| `a-takeover` (shared) | 7a4827d | 1,277,973 | 134,544 | 28 | 5.57 | `available`, `deadline`, `poisoned`, `torn-sendfile` |
| `r-dovecot`, mdbox | 3492bb3 (guest) | 265,073 | 30,893 | 21 | 3.83 | none |
| `h-daemon` | 3492bb3 | 1,169,493 | 123,002 | 30 | 4.38 | `available`, `poisoned`, `torn-sendfile` |
| `n-kills` | 568136a | 785,709 | 85,831 | 22 | 4.51 | `available` |
| `w-appenders` | 568136a (guest) | 325,681 | 34,353 | 5 | 11.44 | `available`, `deadline`, `poisoned` |
| `q-upgrade` | 568136a (guest) | 1,031,544 | 118,952 | 28 | 4.89 | `available`, `errors`, `moved`, `shared`, `torn`, `zeros-sendfile` |
