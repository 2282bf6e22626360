# The fourth check of the promises after the review

**The commit that was checked is 1174fa56, and it did not pass.** Of the 82 promises in [the list](../../testing/audit/promises.md), 36 held, 43 were broken and 3 were not checked.
An independent review ran [the audit](../../testing/audit/README.md) on it, with nothing in `IGNORE`. In 19 runs, clients made 9,678,567 calls and 920,774 fsyncs across 398 faults.

- **No fsynced write was lost in those runs,** no read was stale, no lock had two holders, and every volume healed. Dovecot's clients compared 29,270 UIDs, and none was wrong.
- **Two findings are new.** One is an outage with needless errors after a reload, and the other is a wrong order of waiters.
- **Four of the last check's five findings no longer show.** The fifth, calls of over 5 s after two outages in turn, does.
- **The known issues that we ran still show,** and some of them lose data. The verdicts count them, and what other reviews found on this commit.

"Held" means that nothing in this check broke the promise, which is not a proof. Changes after 1174fa56 are not covered.

## The runs

Builds and tests shared the machine, at a load average of about 15 to 130 on 32 cores. Each run had six cores, which our directed checks partly shared, so the times are pessimistic.
After two runs had been starved, most of the rest had a *light* load: `RATE=60`, and in most of them one reader and one sender for each volume on each node instead of two.
A *trusted* clock means `clock_runs_through_pauses = true`, and *guest* means its absence. *Own* means `OWN_CLOCKS=1`. Administrative commands are not counted as faults.
The plans without a name were written for this check. There was no time for the audit's plans that are not in the table.

The self-test caught all 44 planted mutations. On the first run of `0-calm` it stopped at its fourth, because no client had happened to append to the file that this mutation edits, so it was given a second run.

| plan | clock | load | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | guest | usual | 115,528 | 14,569 | 0 | 0.19 | none |
| `0-calm`, again | guest | usual | 127,012 | 15,306 | 0 | 0.38 | none |
| `0-calm-all` | trusted | usual | 219,120 | 18,574 | 0 | 0.51 | none |
| Findings 2, 3 and 5 of the last check | trusted | usual | 859,905 | 70,955 | 19 | 6.19 | `deadline` |
| `random-plan 90401 150 all`, with Maildir (starved) | guest, own | usual | 288,708 | 38,975 | 19 | 7.34 | `available`, `deadline` |
| The same, with the light load | guest, own | light | 429,015 | 44,794 | 19 | 3.97 | none |
| `random-plan 90402 150 all` | trusted, own | light | 546,974 | 42,864 | 27 | 5.23 | `available`, `deadline` |
| `q-upgrade`, from 0.2 (starved) | guest | usual | 1,001,132 | 111,906 | 28 | 6.07 | `available`, `deadline`, `errors`, `moved`, `poisoned`, `torn`, `zeros-sendfile` |
| Handovers beside a silent node | trusted, own | light | 530,298 | 42,379 | 14 | 4.00 | none |
| Changes of primary on full disks | guest | light | 475,277 | 43,552 | 33 | 4.19 | none |
| `x-expunges`, with mdbox | trusted | usual | 191,366 | 5,675 | 25 | 3.97 | none |
| `s-machines` | trusted | light | 930,121 | 80,491 | 34 | 4.91 | none |
| `z-clocks` | guest, stopped | usual | 400,060 | 48,487 | 10 | 3.40 | `errors` |
| `f-map` | guest | light | 978,048 | 87,786 | 19 | 4.20 | `errors` |
| `l-burst` | trusted | usual | 187,789 | 24,490 | 0 | 1.90 | none |
| `j-settings` | guest | light | 462,670 | 41,172 | 12 | 4.03 | none |
| `w-appenders`, with the library | guest | light | 399,025 | 55,978 | 5 | 3.36 | none |
| `i-media` | guest | light | 760,118 | 72,515 | 11 | 3.99 | `crash` |
| `k-power` | trusted | light | 776,401 | 60,306 | 123 | 4.30 | none |

These breaches are not new findings:

- Seed 90401 first ran while 14% of its fsyncs took over 100 ms, and a single create could take 0.5 s. Calls that had queued behind a fault of 3 s then ran out of time, and others took up to 7.3 s. With the light load, the same faults broke no rule.
  This fits the README's entries for a starved machine and for calls of several steps, but we did not trace each call.
- In `q-upgrade`, `moved`, `torn` and `zeros-sendfile` are bugs of 0.2, on nodes or in processes that still ran its daemon, its library or its supervisor. `errors` is the `EINVAL` of `sendfile` on a mount without the gate, and `poisoned` is the appends that fail there (the known issues M5 and H2).
  `available` broke for holders of locks and their neighbours whenever a daemon of 0.2 was stopped for the upgrade, and after two takeovers in the mixed cluster, one of which also gave the three long calls. No rule broke once the nodes had been restarted.
- In `z-clocks` and `f-map`, `errors` is three reads that gave `ESTALE`. Each spanned a long pause of its own node, during which its file lost its last name, and the documents allow that.
- In `i-media`, `crash` is the deliberate panic with which a daemon ends when it cannot write to its shared area. The plan had just made that disk fail.

## Findings

1. **A primary that is reloaded just after a writer's node has fallen silent exits with its lease** (B8, D27, D42, D43). The silent node need not have a copy. The handover waits up to 3 s for that node's file lease, and the stop gives up after 2 s.
   The whole volume is then down for another 3 s, although its three copies are sound, and calls that were waiting for the file get `EIO`. In seed 90402, calls failed on all five nodes.
   A directed case failed in four runs of four, and passed without the reload and without the pause. It has [since been fixed](../bugs/reload-beside-a-silent-holder.md).
2. **A waiter that has inherited a lock on another file loses its place** (D17). It needs no fault. After about 0.6 s its node withdraws the wait and repeats it as a holder's, and it joins the end of the queue. That came with the fix of H7a in 0b7adce9.
   A waiter that came 0.15 s later was served first in five rounds of five, and in none of five if nothing was inherited.
3. **Calls still take over 5 s when a second outage follows the first** (B6, D24). This is the last check's finding 5, and a known issue. One `getdents64` took 6.2 s on a restarted node.
   In seed 90402, four calls of `open` took up to 5.2 s on a node that had just booted, across a pause of the primary and then a short cut. All five succeeded.

## The last check's findings

| finding | what we did | result |
| --- | --- | --- |
| 1. Waits at a quota | Eight processes appended or created beside a removed file that was open, with and without a pause of 0.6 s. | All 12,430 calls got `EDQUOT`, within 2.1 s. A bystander kept its lock. |
| 2. A reload as the primary dies | Reloaded a replica within 0.1 s of its primary's failure, four times under load. | No rule broke. |
| 3. A session that is held back | Killed a daemon and cut off its successor, five times under load. | `available` held. |
| 4. The order of waiters | Queued nine waiters across four handovers and two takeovers. | The order was right each time. But see finding 2 above. |
| 5. Two outages in turn | The same five rounds as for finding 3. | **It still shows.** The case with a hung disk was not run. |

## Directed checks

| promise | what we did | result |
| --- | --- | --- |
| B9 | Read 1,000 files on the primary, and on its successor. | It took 1.7 and 1.9 s. |
| D8, D9 | Raced six processes in `mkdir`, `link`, `symlink`, `rename` and `unlink`, across six handovers and a kill. | Each of 1,500 races had one winner. |
| D15 | Filled a quota from nine processes on three nodes, beside a handover. | It was reached exactly. |
| D16 | Had 20 processes, most with an inherited lock, contend for all three kinds of lock, both ways. They were interrupted and killed, across handovers, reloads, crashes, pauses, cuts and full disks. | In 7,215 holds, none overlapped, and no update was lost. |
| D33 | Froze a supervisor and an invalidator for 5 s each. | No read was stale or slow. |
| D45 | Killed all three daemons while one copy lagged, restarted two, and gave up the third. | All 200 fsynced files were kept. `give-up` was refused while the node was heard. |
| D47 | Raced `volume remove` with a create 30 times. | All 18 fsynced files were kept. |
| D49, D56 | Ordered 10 backups under load, with kills and moves, and restored them. | Each restore was an exact prefix with all that had been fsynced. The store showed no name or contents. |
| D52 | Compared `events` with six moves and a takeover. | It named each new primary. |
| D53 | Created, drained and rebalanced nine volumes, and killed a rack. | The copies stayed in three racks, and every file was readable. |

The open cases H5, M5f, M8c, M12, O13e, V1i, V8 and V9 show their bugs. The fixed cases C5, C5b, H7a, S3a, S9b, S9c, U8, V1g, V2a, V2c, V2e, V2n, V5, V6, V6b and V7 pass.
We did not run the expected failures that are written in Rust. Where a verdict names a *known issue*, it rests on the README's entry.

Other reviews attacked the same commit, and we did not repeat their cases. They found these bugs:

- Under the library, an upgrade in a process with threads can drop an `fcntl` lock with no fence, `syncfs` can return without waiting, and an `O_EXCL` create can make its file and give `EEXIST`. Four smaller calls differ from the mount's.
- A listing can skip one of two names whose cookies collide. Racing moves of a directory can give `ESTALE`. An `open` that crosses a reload can get past a `chmod`.
- A removed volume can return after two restores of etcd, and hide an fsynced file while `status` is healthy. `volume remove` can destroy another volume than its path leads to, or report a removal that did not happen.
- A backup can lack a write that had returned. A restore can bring back removed volumes, delete a live file, or leave out a volume or a moved message.

## The verdicts

| id | verdict | evidence |
| --- | --- | --- |
| B1 | **broken** | Cases H5 and M5f, the known issues E10c, S9 and U5, and the other reviews' returning volume. `durable` held in every run. |
| B2 | held | `prefix`, `once` |
| B3 | **broken** | The returning volume, and the known issue M5. `fresh` held, and cases C5 and C5b pass. |
| B4 | **broken** | The known issue U5, and X7. `lost` and `intact` held. |
| B5 | **broken** | The known issue M5, for private mappings. `rejoin` held, also with stopped clocks. |
| B6 | **broken** | Finding 3, and case M8c |
| B7 | **broken** | Case V1i, and the known issue U5. `undivided` held. |
| B8 | **broken** | Finding 1, in which a takeover ended 2.2 s late. Every other that the checker timed ended within 0.25 s of the lease. |
| B9 | held | A directed check, with 16 MB |
| B10 | held | `cliff` in `l-burst`. The rate of 400 MB/s and case U9 were not run. |
| B11 | held | `w-appenders`, with the library. The long calls of case M8c are counted under X4. |
| B12 | held | `rejoin`, after pauses of up to 38 s. A million blocks were not checked. |
| B13 | held | `visible`, `lost` |
| B14 | not checked | The machine was too busy to measure a rate. |
| D1 | held | `visible` |
| D2 | **broken** | Case M5f. `prefix` held. |
| D3 | held | `durable`, `fresh` |
| D4 | **broken** | The known issue E10c. Case V7 passes. |
| D5 | held | `prefix` |
| D6 | **broken** | The known issue M5, without the gate. `torn` held, except under the library of 0.2. |
| D7 | held | `prefix` |
| D8 | **broken** | The known issues F8 and M5. `prefix`, `visible` and the directed races held. |
| D9 | **broken** | Another review's `O_EXCL` create. `exclusion` and the directed races held. |
| D10 | held | `durable` in `j-settings` |
| D11 | held | `intact`, `errors` |
| D12 | **broken** | Another review's colliding names. `listing` held. |
| D13 | held | `links`, `undivided` |
| D14 | held | `prefix`, `fresh` |
| D15 | **broken** | The known issue of a needless `EDQUOT` beside an idle session. Our directed checks held. |
| D16 | **broken** | Another review's dropped locks, and the known issue F8. `exclusion`, `shared`, `far-lock`, `far-fence` and the directed check held. |
| D17 | **broken** | Findings 1 and 2 |
| D18 | held | `stuck`, `prefix` |
| D19 | **broken** | Another review's dropped locks. `gap` held, and case V6 passes. |
| D20 | **broken** | Another review's `O_EXCL` create. `once` held. |
| D21 | held | `fail-stop` in `j-settings` |
| D22 | **broken** | The other reviews' findings in the library, and the known issue L16. Every rule ran both ways. |
| D23 | **broken** | Cases M12 and V9, and another review's `ESTALE` |
| D24 | **broken** | Finding 3 |
| D25 | held | `available`, except in the starved runs |
| D26 | **broken** | The known issue C14, and appends without the gate in `q-upgrade`. Otherwise `available` held after single faults, except in the starved runs. |
| D27 | **broken** | Finding 1. `lost` held. |
| D28 | held | `available`, except in the starved runs |
| D29 | held | `available` in `s-machines` |
| D30 | held | `available` in `s-machines` |
| D31 | held | `full`, with three and five full disks |
| D32 | **broken** | The known issue of `ETXTBSY` after a crash. `prefix` and `gap` held. |
| D33 | held | A directed check of frozen ones. Killed ones were not checked. |
| D34 | **broken** | The known issues U7 and C11. Running nodes went on in `f-map`. |
| D35 | held | `intact`, after damage to two nodes in `s-machines` |
| D36 | **broken** | The known issues K2, K43 and S8. `heals` held, and cases S3a and S9b pass. |
| D37 | **broken** | The known issue U5 |
| D38 | held | `durable` and `heals`, with emptied and old disks |
| D39 | held | The rules of safety held with separate uptimes. Dates did not differ between nodes. |
| D40 | held | Cuts in one direction and in both. Messages were not repeated or reordered. |
| D41 | held | `cliff` in `l-burst`. Case U9 was not run. |
| D42 | **broken** | Finding 1. `available` held in every `volume move`. |
| D43 | **broken** | Finding 1, and the errors in `q-upgrade`. The upgrade, the rollback and `finalize` lost nothing. |
| D44 | held | `durable` and `heals` in `f-map` |
| D45 | held | A directed check, in which the volume had not stopped |
| D46 | **broken** | Cases V8 and V1i, and the returning volume. One restore in `i-media` held. |
| D47 | **broken** | The other reviews' findings in `volume remove`. Our directed check held. |
| D48 | **broken** | The returning volume, and the known issue U5 |
| D49 | **broken** | Another review's backup lacked a write that had returned. Our own backups held. |
| D50 | **broken** | Case O13e, and the other reviews' restores |
| D51 | held | `mail` and `uid` with Maildir and mdbox, and 2,070 expunges. Postfix was not checked. |
| D52 | held | A directed check of `events`. `/locate` and `on_move` were not checked. |
| D53 | held | A directed check |
| D54 | not checked | No certificate was revoked or rotated. |
| D55 | **broken** | Another review's `open` across a reload. `private` held, and case V2c passes. |
| D56 | held | A directed check |
| X1 | **broken** | The known issue M5. `rejoin-sendfile` held. |
| X2 | **broken** | The known issue M5, without the gate. `zeros-sendfile` and `torn-sendfile` held on every mount that this commit made. |
| X3 | held | `prefix`, for plain `RWF_APPEND` |
| X4 | **broken** | Case M8c |
| X5 | held | A burst met five slow disks in `s-machines`, and no call timed out. Cases M7 and U9 were not run. |
| X6 | not checked | No takeover met an election in etcd. |
| X7 | **broken** | As admitted, a process saw its own new directory, which was then lost with its machine. |
| X8 | **broken** | As admitted, a read still waited for a frozen daemon after 7 s. |
| X9 | **broken** | The known issues C1 and K36 |
| X10 | **broken** | The known issues S9 and U5. Case S9c passes. |
| X11 | held | Cases S3a and S9b pass. |
| X12 | **broken** | Finding 1 failed calls that had already waited. `poisoned` broke only without the gate. |
