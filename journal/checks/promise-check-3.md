# The third check of the promises after the review

**The commit that was checked is 1e4479b7, and it did not pass.** Of the 82 promises in [the list](../../testing/audit/promises.md), 49 held, 32 were broken and 1 was not checked.
An independent review ran [the audit](../../testing/audit/README.md) on it, with nothing in `IGNORE`. In 17 runs, clients made 13,081,894 calls and 1,206,589 fsyncs across 337 faults.

- **No fsynced write was lost in those runs,** no read was stale, and every volume healed.
- **Five new findings are outages, needless errors, long calls or a wrong order of waiters.** The worst needs no fault, only a volume at its quota.
- **The known issues that we ran still show,** and some of them lose data. The verdicts count them, and what other reviews found on this commit.

"Held" means that nothing in this check broke the promise, which is not a proof. Changes after 1e4479b7 are not covered.

## The runs

Builds and tests shared the machine, at a load average of about 20 to 520 on 32 cores. Each run had six cores, which our directed checks partly shared, so the times are pessimistic.
A *trusted* clock means `clock_runs_through_pauses = true`, and *guest* means its absence. *Own* means `OWN_CLOCKS=1`. Administrative commands are not counted as faults.
The plans without a name were written for this check. The self-test caught all 44 planted mutations.

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `0-calm` | guest | 157,299 | 15,908 | 0 | 0.05 | none |
| `0-calm-all` | trusted | 255,900 | 19,564 | 0 | 0.48 | none |
| `random-plan 80101 150 all`, with Maildir | guest, own | 622,347 | 64,566 | 29 | 4.62 | `available` |
| `random-plan 80102 150 all` | trusted, own | 1,095,396 | 79,488 | 29 | 6.19 | `available`, `deadline` |
| `b-full` | trusted | 1,938,134 | 160,344 | 24 | 3.87 | none |
| `e-operator` | guest, own | 1,537,795 | 162,270 | 16 | 4.30 | none |
| `j-settings` | guest | 722,739 | 71,860 | 12 | 4.48 | `moved`, `takeover` |
| `l-burst` | trusted | 242,071 | 26,809 | 0 | 0.20 | none |
| `m-crowd` | trusted | 964,550 | 156,627 | 16 | 3.32 | none |
| `n-kills` | guest | 876,427 | 93,591 | 22 | 3.91 | none |
| `x-expunges`, with mdbox (jump) | trusted | 106,343 | 3,173 | 25 | 3.80 | `takeover` |
| A crash, and a cut 3.5 to 4 s later | guest | 356,212 | 35,657 | 6 | 3.74 | none |
| A killed daemon, and a cut 3.2 s later | trusted | 729,967 | 47,381 | 10 | 4.40 | `available` |
| Faults on all three copies at once | trusted, own | 1,243,477 | 90,306 | 60 | 8.05 | `available`, `deadline` |
| The same, with another seed (jump) | guest, stopped | 671,368 | 58,513 | 64 | 4.85 | `gap`, `stuck`, `takeover` |
| Supervisors, invalidators, damage and a restored map (jump) | trusted | 949,128 | 73,327 | 16 | 3.98 | `crash`, `stuck`, `takeover` |
| The first half of that plan (jump) | trusted | 612,741 | 47,205 | 8 | 3.11 | `crash`, `takeover` |

We do not count these breaches against emberfs:

- In the runs marked *jump*, the machine's date jumped 31 to 54 s ahead of its uptime, for a reason that we do not know. Every breach of `stuck` and `takeover` there spans a jump, and the steps that a jump passed over ran all at once.
- `crash` is the assertion with which a daemon ends when its invalidator is killed, as the plan did. The node is meant to stop then.
- `gap` is one write that began as its node's daemon was being killed twice within 60 ms, after a jump. No daemon was serving then. The log indicates that the next one refused it for want of a primary, which needs no fence.
- In `j-settings`, `moved` is an `ESTALE` for a file that lost its last name while its reader's node was paused, which the documents allow. `takeover` is on the volume at its quota, which served calls again after about 3 s, but refused writes with `EDQUOT`.

## Findings

1. **A volume at its quota makes calls wait for 8 s, gives `EIO` for `EDQUOT`, and fences bystanders** (B6, D15, D17, D23). It needs no fault, only a removed file that is still open. The primary then holds each refused change for a second.
   Those waits add up if eight processes append to one file through the mount, or create files in one directory either way. In two of five runs, and in all three with a pause of 0.6 s, a change timed out and ended its node's session, with all its locks.
   Without the removed file, `EDQUOT` comes at once. The audit misses this in `j-settings`, where `fail_stop` kills the programs before they record an error.
2. **A replica that is reloaded within 0.1 s of its primary's death wins the election, and then exits with the lease** (B8, D26, D43). Its stop waits 1 s for locks and 2 s for calls, which is exactly a lease term.
   In seed 80102 the volume was down for 6 s, and calls failed on all five nodes. A directed case failed a sound node's writer in four runs of four, and passed when the reload came 0.3 or 1 s later.
3. **After two faults in turn, a node can fail every call on a sound volume for 2 to 3 s, even if it leads that volume** (D25, D28). One change times out early, which ends the session.
   By our reading, the node then holds back its request for a new session while a change under one of its locks is in doubt in another volume, and counts that time as the primary's silence. It showed in seed 80101, and in three of five rounds of a plan for it.
4. **A handover or a takeover reorders the waiters for a lock** (D17). They are not recorded, and each node sends its own again. The order was wrong in all 10 rounds with a change of primary, and right in all 17 without.
5. **Calls took up to 6.2 s when a daemon's crash was followed by a second outage** (B6, D24). All seven were on the restarted node, and succeeded. We did not find the cause, and a directed case reached only 5.07 s.
   Calls took up to 8.05 s where a killed daemon could not exit until its hung disk answered. They then waited another 3 s for an election.

## Directed checks

| promise | what we did | result |
| --- | --- | --- |
| B9 | Read 2,000 files on the primary, and on its successor. | It took 1.4 and 1.5 s, with no import. |
| B14 | Ran 40 writers on each of three nodes, with journals on tmpfs. | Each node made over 8,600 fsyncs a second. |
| D8, D9 | Raced six processes in `mkdir`, `link`, `symlink`, `rename` and `unlink`, across handovers and a kill. | Each of 3,000 races had one winner. |
| D15 | Filled four quotas from ten processes. | None was exceeded. |
| D37 | Emptied two disks. | The volume gave `EIO` until `accept-loss`. |
| D47 | Raced `volume remove` with creates 99 times, with nine kills. | All 124 fsynced files were kept. No dry run changed the map. |
| D49, D56 | Ordered 24 backups under load, with kills and moves, and restored them. | Each restore was an exact prefix. The store showed no name or contents. |
| D52 | Compared `/locate`, `events` and `on_move` with the map, after 18 faults and moves. | All agreed. |
| D53 | Created, repaired, drained, rebalanced and moved 12 volumes, and killed a rack. | The copies stayed in three racks, and every volume was readable. |
| D54 | Rotated the authority under load, and revoked a node. | No call failed, and the revoked node was refused. |

The open cases H5, M8c, M12, V1g, V2a, V2c, V6 and V7 show their bugs. So did our own cases for the known issues E10c, F8, U5 and U7. The fixed cases C5, C5b, S3a, S9b, S9c and U8 pass.

Other reviews attacked the same commit, and we did not repeat their cases. A `chmod` is ignored on a node where the file is being written. `link` can give `ENOENT`, and `open` can give `ESTALE` or `ETXTBSY`, needlessly.
A restore can bring back deleted files, or leave partial ones, and exit with 0. A destroyed volume can revive when its forgotten nodes return, which hides fsynced files while `status` is healthy.

## The verdicts

| id | verdict | evidence |
| --- | --- | --- |
| B1 | **broken** | Case H5, the known issues E10c and U5, and the revived volume. `durable` held in every run. |
| B2 | held | `prefix`, `once` |
| B3 | **broken** | The revived volume. `fresh` held, and cases C5 and C5b pass. |
| B4 | **broken** | The known issue U5, and X7. `lost` and `intact` held. |
| B5 | held | `rejoin`, also with stopped clocks. Private mappings were not checked. |
| B6 | **broken** | Findings 1 and 5, and case M8c |
| B7 | **broken** | Case V2a, and the revived volume. `undivided` held. |
| B8 | **broken** | Finding 2. Every takeover that the checker timed ended within 0.25 s of the lease. |
| B9 | held | A directed check, with 32 MB |
| B10 | held | `cliff` in `l-burst`. The rate of 400 MB/s and case U9 were not run. |
| B11 | held | `m-crowd`. The long calls of case M8c are counted under X4. |
| B12 | held | `rejoin`, after short pauses. A million blocks were not checked. |
| B13 | held | `visible`, `lost` |
| B14 | held | A directed check of the rate on one node. No fleet or real disk was checked. |
| D1 | held | `visible` |
| D2 | held | `prefix` |
| D3 | held | `durable`, `fresh` |
| D4 | **broken** | Case V7, and the known issue E10c |
| D5 | held | `prefix` |
| D6 | held | `torn` |
| D7 | held | `prefix` |
| D8 | **broken** | The ignored `chmod`, and the needless `ENOENT`. `prefix`, `visible` and the directed races held. |
| D9 | held | `exclusion`, and the directed races |
| D10 | held | `durable` in `j-settings` |
| D11 | held | `intact`, `errors` |
| D12 | held | `listing` |
| D13 | held | `links`, `undivided` |
| D14 | held | `prefix`, `fresh` |
| D15 | **broken** | Finding 1 |
| D16 | **broken** | Case V6, and the known issue F8. `exclusion`, `shared`, `far-lock` and `far-fence` held. |
| D17 | **broken** | Findings 1 and 4 |
| D18 | held | `stuck`, `prefix` |
| D19 | **broken** | Case V6 |
| D20 | held | `once` |
| D21 | held | `fail-stop` in `j-settings` |
| D22 | held | Every rule ran both ways. The known issue L16 was not run. |
| D23 | **broken** | Finding 1, case M12, and the other reviews' needless errors |
| D24 | **broken** | Finding 5 |
| D25 | **broken** | Finding 3 |
| D26 | **broken** | Finding 2 |
| D27 | held | `lost`, and `available` after single faults |
| D28 | **broken** | Finding 3 |
| D29 | held | `available`, beside one slow disk for 12 s |
| D30 | held | `available` in `b-full` |
| D31 | held | `full` in `b-full` |
| D32 | **broken** | Another review's `ETXTBSY` after a crash. `prefix` held. |
| D33 | held | `available` and `prefix`, with frozen and killed supervisors and invalidators |
| D34 | **broken** | The known issue U7. A running node went on. |
| D35 | held | `intact`, after damage to two nodes |
| D36 | held | `heals`. Cases S3a and S9b pass. |
| D37 | **broken** | The known issue U5. Two emptied disks held. |
| D38 | held | `durable` and `heals`, in `e-operator` and `b-full` |
| D39 | held | The rules of safety held with separate uptimes, and across the jumps of the date. Dates did not differ between nodes. |
| D40 | held | Cuts in one direction and in both. Messages were not repeated or reordered. |
| D41 | held | `cliff` in `l-burst`. Case U9 was not run. |
| D42 | held | `available` in `e-operator` |
| D43 | **broken** | Finding 2. Upgrades were not checked. |
| D44 | held | The directed check of racks |
| D45 | held | `durable` and `heals` in `e-operator` |
| D46 | **broken** | Case V2a. One restore in the audit held. |
| D47 | held | A directed check |
| D48 | **broken** | Case V1g, the known issue U5, and the revived volume |
| D49 | **broken** | Another review's restore brought back deleted files. Our own backups held. |
| D50 | **broken** | Another review's restore left partial files. |
| D51 | held | `mail` and `uid` with Maildir and mdbox, and 2,562 expunges. Postfix was not checked. |
| D52 | held | A directed check |
| D53 | held | A directed check |
| D54 | held | A directed check. The known remainders of O4 were not run. |
| D55 | **broken** | Case V2c, and the ignored `chmod`. `private` held. |
| D56 | held | A directed check |
| X1 | held | `rejoin-sendfile`. The known remainders of M5 were not run. |
| X2 | held | `zeros-sendfile`, `torn-sendfile`. No upgrade from 0.2 was run. |
| X3 | held | `prefix`, for plain `RWF_APPEND` |
| X4 | **broken** | Case M8c |
| X5 | not checked | No burst met slow disks. |
| X6 | held | In `m-crowd`, takeovers ended within 0.15 s of the lease while etcd elected. |
| X7 | **broken** | As admitted, a process saw its own new directory, which was then lost with its machine. |
| X8 | **broken** | As admitted, a read waited 10 s for a frozen daemon. |
| X9 | **broken** | As admitted, two of three copies served nothing until the third returned. |
| X10 | **broken** | The known issue U5. Case S9c passes. |
| X11 | held | Cases S3a and S9b pass. |
| X12 | **broken** | Findings 2 and 3 failed calls that had already waited. `poisoned` held. |
