# Mending the checkers

> - **Problem.** The review of 0.2 found bugs that millions of simulated runs had passed. The checkers excused any error after the first fault, the simulated
>   operator always gave a dead node up, and no run had a planner or a graceful stop.
> - **Decision.** An error must now be explained, the operator acts only where the rules need it, and `--harsh` runs the rest. That found three bugs, which are
>   fixed, and four causes of needless errors, of which three are open.

## Which errors are allowed

`history/src/check/errors.rs` takes a list of *outages*. A call may fail during an outage of its node. Afterwards it may fail only as [a fence](../docs/semantics.md#fences) makes it:
on a descriptor that was open at the time, or once for each report that a process or a file is owed. A process that had made no change and taken no lock is owed nothing.

| checker | its outages |
| --- | --- |
| `emberfs check` | Every fault, on all nodes, until 20 s after its end. That is loose, because real nodes can be short of processors, and its rounds follow each other closely. Damage lasts until `fsck` passes. In one run on a busy machine, the latest of 17,499 errors came 7 s after a fault. |
| the simulator (`sim/src/outages.rs`) | One fault affects only its own node, until 8 s after its end. A full or slow disk, a damaged block, a planned move and the loss of the map affect nobody. So does a reload, unless it loses locks (K49). |

The simulator still excuses every error while faults overlap, while the whole network loses messages, while reads hang on a disk (K31), and once a loss has been accepted. A node that is destroyed overlaps all later faults, and a planned move counts as a fault beside another.
Most random schedules overlap, so `--spaced` has two faults that do not. The audit's judge already had rules of this kind.

## What `--harsh` adds

It runs the real planner, with nodes that die or are drained among the other faults, and then demands that the dead node's copies are rebuilt. It stops daemons gracefully, and hands their
sessions on. The steps of that stop are a copy of the daemon's, since those are not in the core. It also has an operator who gives up nodes that return or accepts the loss of two disks,
journals and shared areas that are lost or go back alone, and faults of up to 70 s. After an accepted loss, only the recovery and the copies are checked.

In every mode, the operator now gives a destroyed node up only if another copy has not caught up since it started (R13).

## What the stricter checks found

| what | first seed | state |
| --- | --- | --- |
| [A killed process could get a lock that nobody would release.](bugs/lock-outlives-failed-release.md) The old checks found this one. | 500200983 `--killing` | fixed |
| [A reload overwrote the record of each lock that it kept.](bugs/kept-lock-is-recorded-again.md) | 530101836 `--harsh` | fixed |
| [A former primary deposed its successor as a cut ended.](bugs/held-pre-votes-depose-successor.md) | 570602517 `--spaced` | fixed |
| C14. A primary whose heartbeats get through, and nothing else, renews its lease for another second. The takeover then comes after the calls' deadline of 3.8 s. | 606 | open |
| C11. A handover releases the lease before the successor claims. If the map fails in between, the volume waits for it. The review had found this, and it had been neither fixed nor listed. | 510101158 | open |
| C15. A successor waits a whole term for each session that it inherits. So a handover restarts the wait for a node that is unreachable and has a file open. | 600901514 `--virtualized --caching` | [fixed](bugs/c15-handover-restarts-wait.md) |
| E17. The record of a session that was lost with the primary does not say which files have had their error. So every later primary fails one more `fsync` of each. | 820200596 `--spaced` | [fixed](bugs/e17-lost-holder-reported-again.md) |

E17 and C15 have since been fixed. C14 and C11 have not. The first needs a shorter wait for a replica's answer, which would depose primaries that are only busy. The second needs the claim to come before the release,
which changes the election.
Each has an expected failure, and a marked excuse in the simulator, which must go with it.

We tried to fix only C14, and found that it has a second cause. A primary whose replicas have everything sends no probes, so it does not notice that its data is cut off until it next has a record.
In seed 1700000844 (`--spaced`, with a wait of 400 ms), calls on sound nodes still failed 6 s after the cut. These are the results of 1,000 such seeds without the excuse:

| the wait for a replica's answer | probes of an idle replica | seeds that failed |
| --- | --- | --- |
| 1 s, as it is | none | 15 |
| 400 ms | none | 5 |
| 200 ms | none | 4 |
| 400 ms | at least every 160 ms | 0 |

The last form also passed C14's own test, but it failed six of the replication tests, which we did not trace. It makes a node's idle traffic grow with the number of its volumes, and we had not tried the shorter wait on busy nodes. So we did not keep it.

Four seeds showed errors in the first form of the new checks. In 570100136 (`--harsh --contended`) the only disk that was left could not be read, and that copy is rightly kept apart after `accept-loss`.
In 550401398 (`--sick-disks`) a primary's reads hung, which is K31. In 550300200 (`--lagging`) and 570501071 (`--harsh`) calls failed 6 s after every node had restarted, when 5 s were allowed.
Calls had waited for about a lease term after the takeover, and the next ones were taken to have queued behind them, as `docs/semantics.md` allows.

## The sweeps

We ran 247,000 fresh seeds on nine builds, while the checks and the system were both changing. **None lost data or gave a wrong answer.** No one build had more than 42,000, and the first 37,000 had the old checks.

| first option | seeds | failed |
| --- | --- | --- |
| none | 51,000 | 1 |
| `--harsh` | 35,500 | 15 |
| `--spaced` | 34,000 | 6 |
| `--virtualized` | 34,000 | 1 |
| `--sick-disks` | 22,600 | 2 |
| `--killing` | 16,000 | 1 |
| `--lagging` | 14,000 | 1 |
| `--heavy` | 10,000 | 1 |
| `--traceless`, `--contended`, `--caching`, `--crawling` and `--cramped` | 29,900 | 0 |

Of those 28, 16 were the three bugs that are fixed, 2 were C11, 1 was C15, 4 were E17, and 4 are described above. C14 showed in five of the seeds that CI runs.
The last is 1100200576, with `--sick-disks --cramped`. After the fix of K31 we took out the excuses for a disk whose reads hang, and in that seed a primary on a disk that was also full
handed one volume over 3 s late. We did not trace it further. Part of K31 is still open, so the excuses stay.

A plain seed takes 75 ms of one core. So 200,000 take about four hours of processor time, or 8 minutes on 32 idle cores:

    cargo run -p emberfs-sim -- 2000000000 --count 200000 --failures 100

## Seeds that no longer reached their bugs

A seed's run changes with the code, so seven kept seeds passed without their fixes. We took each fix out, and saw these tests fail.

| seeds | the fix that was taken out | directed test |
| --- | --- | --- |
| 22482 | A volume's uncommitted records get a quarter of a journal. | `a_volume_that_cannot_commit_takes_only_a_quarter…` (new), `a_copy_that_has_left_does_not_pin_its_journal` |
| 140069 | An exit refuses the logged writes of a fenced process. | `exits::a_write_that_was_logged_after_a_lost_one…` |
| 227856 | Sessions renew when stuck commits resume. | `a_call_gets_its_whole_deadline_as_soon_as_stuck_commits_resume` |
| 7748330 | A damaged log takes no record that conflicts with its later ones. | `a_deposed_primarys_records_do_not_displace…` (new), `a_log_that_has_lost_the_first_two_records…` |
| 7891000, 8025550 | The log is digested before an import. | `an_import_does_not_replace…in_a_log_of_the_same_epoch` (new), and five others |
| 8030076 | A repair starts again after an import. | `a_copy_that_has_backed_off_from_a_repair…` (new) |

## Tests that had been loosened

| test | now |
| --- | --- |
| `calls_that_go_by_the_kernels_size_wait_out_a_takeover` | With the gate, its append must succeed again (H2). |
| `a_repair_waits_for_room` | A second form runs it under load. |
| The retry after `ESTALE`, the replacement of a dead replica, the audit's torn `sendfile`, and the seeds of K5 | These had been restored with their fixes. |
| The comparison's own cluster (F8), `accept-loss` in replication's random test (K36), the reading back after a stall (K13), and `calls_that_are_only_slow…` | Their bugs are open, so they stay. |
| SQLite's errors, the mail drill's excuses, two imports at once, and `ESTALE` and `ENOSPC` in `emberfs check` | They are unchanged. |
