# The twelfth check of the promises

The audit learned three things, and was run on the branches of thin copies and `--defer`, and on an early merge that had the mirror and the commit lane.
**It was not run on the final code**, nor with random plans, nor through an upgrade, since the machine was needed for the other tests.
**In no run was an fsynced write lost, a read stale, or a lock held twice.** Several runs broke `available` or `deadline`.

These are quick builds, and not the release programs. An audit wants five cores, and these had three, which they shared with builds at a load average of 80 to 180.
So they say little about promise 5, and their load is far below the target's. The reviewer wrote the fixes of lock families, but none of the other code under test.

## What the audit has learned

| subject | plan | rule | the planted bug that breaks it |
| --- | --- | --- | --- |
| Two faults in a row | `thin`, `thin-sites`, `random-plan SEED SECONDS thin` | `unseated`, and no excuse for the second fault | A self-test's mutation, in which a lost server keeps its seats |
| Dovecot under `--defer` | `deferring` | `subscribe`, since Dovecot syncs no subscription | A library that never pays its debts broke `subscribe` once and `published` three times. The self-test has a mutation too. |
| 50,000 open files, and 300 short programs a second | `crowds` | `crowd` | None yet. Release 0.5 should break it, and we have not tried. |

We also meant to put the servers 1 ms apart, but this kernel has no `netem`.

## The runs

| run | code | clock | calls | longest call, s | rules broken |
| --- | --- | --- | ---: | ---: | --- |
| `0-calm-all` | early merge | trusted | 94,833 | 1.75 | |
| `deferring`, Maildir | `--defer` | trusted | 169,671 | 4.43 | |
| `deferring`, mdbox | early merge | untrusted | 140,843 | 4.45 | |
| `z-clocks` with `EMBERFS_DEFER=1` | guests' debts | stopped | 274,531 | 3.87 | |
| `thin` | thin copies | trusted | 436,407 | 4.69 | `available`, 1 call |
| `thin-sites` | thin copies | untrusted | 218,383 | 5.81 | `available`, 17 calls; `deadline` 2 |
| `crowds` | early merge | trusted | 248,820 | 7.35 | `available`, 51 calls; `deadline` 19; `crowd` |

`crowds` was too much for three cores. Only 8,800 of its files were opened in time, which is what broke `crowd`, and about 20 programs a second on each node exited with 0. None of their 4,426 files was lost.
So that plan has never passed. A first run of `deferring` broke `unproven`, since its client subscribed to mailboxes that did not exist.

## What we traced

These look like the breaches of [the last check](promise-check-11.md), but we did not repeat its runs, and we saw no late inotify event to trace. So J26 stays open.

1. **Silence adds up over two faults.** A route fails every call once its primary has been silent for 4 s, and on a starved machine a handover, or the node's own boot, can use up the first second of that. A death just after one then fails calls 0.1 to 0.3 s before the takeover ends.
   That caused the error of `thin`, and 13 of `thin-sites`. Calls that begin then fail at once, which looks needless but is promise 5 at work. We changed nothing, since a later limit would let the calls that are queued in the kernel take over 5 s.
2. **A site's loss takes a primary and a lock's holder together.** The new primary gives that holder's session a whole term, and an fsync of the locked file must wait for it, so it times out. Those who had the file open are then told of a loss.
   That happens even to a guest, which had no leased write, since only the old primary knew that (W25). It caused the other four errors of `thin-sites`.
   Counting the term from the old lease's end would save the wait, but would fence every node that is a second late in a large takeover.
3. **A starved reload takes 4.8 s**, of which 3.4 s were the stop and 1.1 s the start. Calls that waited for it timed out (Y2, Y22). That caused the errors and late calls of `crowds` that we read.

Two calls of `thin-sites` succeeded after 5.1 and 5.8 s. Both were on the bare mount, began just before a cut of their primary, and ended about 2 s after the takeover. We did not find what they waited for.

## The attacks

| subject | found |
| --- | --- |
| `exec --defer` | A loss of synced files. A debtor survived the one error of its fence, and then removed the sources of its lost links. Nine functions of libc also told without paying. |
| Thin copies | A cancelled thin copy cut the grace before a rebuild from 600 s to 5 s, and the seat was then filled in without a word in the log. |
| Holds | A backup into another repository let the trash purge held mail. |
| A guest's confirmation as a debt | Nothing, by reading and in `z-clocks` with `EMBERFS_DEFER=1`, in which 73 debtors were killed. |
| `detect_pauses` | Nothing by reading. We ran nothing, since the audit cannot change the kvmclock page. |
