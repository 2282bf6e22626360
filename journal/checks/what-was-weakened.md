# What was weakened between releases 0.3 and 0.4

The owner's review of 1156deb3 listed 13 promises that had been narrowed since 318cf4c3, and 20 fault tests that had been loosened.
An independent review, by someone who had made none of those changes, judged each against the code and documents of e40f2e28.

| verdict | meaning | promises | tests |
| --- | --- | --- | --- |
| Restored | The old promise holds, and the manual states it. | 5 | 0 |
| As strict | The old form was wrong or said no more, and the new one lets no more wrong behaviour pass. | 1 | 8 |
| Still weaker | The id is its row in [the known issues](../../docs/known-issues.md). | 7 | 12 |

Only the tests marked "ran" were run. The rest was judged by reading, and nothing was run on a real cluster.

## Promises

| | the change | verdict | evidence |
| --- | --- | --- | --- |
| 1 | A backup read its objects again only once in 14 days (dd8d3b1f). | Restored | `docs/backup.md` again says "Every backup reads all the objects that it uses again". Case BK7 must pass. |
| 2 | `fsync` leaves out a change that was lost before the `open`, and covers the volume's "records" in place of "all earlier changes" (1d18deee). | Still weaker: E10c, W20 | E10c's expected failure still shows (ran). Release 0.3 also listed the case of another file as a bug. That left the list without a fix, and the new `known_bug_an_fsync_of_another_file…` shows it (ran). |
| 3 | A lock's next holder can miss an unsynced write in another volume (2d5f292d). | Still weaker: E10c | The exception is still in `docs/semantics.md`. E10c's row names this case, but its test takes no lock. |
| 4 | A lock waited at most 6 s for a change in doubt, and now waits without limit (1d18deee). | Still weaker: W21 | The new `known_bug_a_lock_stays_held…` finds the lock held after 15 s, although the holder had synced its only write (ran). The old limit relied on clocks, and [lost updates](../bugs/c5-revoke-before-granting.md), so it must not simply return. |
| 5 | A read of old mail can take over 5 s (f4504f2f). | Still weaker: W22 | `reads_that_queue_for_a_slow_disk_do_not_fail` demands such a wait. No node is unreachable, so the words of promise 5 hold, but the caller has neither an answer nor `EIO` in time. |
| 6 | Fifteen bugs became "limits" that would not be fixed (1d18deee). | Restored | That class is gone from the README and the manual. U5, O4, M12, F8, M5, H5, E10c, L16 and Y8 are open bugs again. S8, S9, M1, M5f, L18 and Y14 have left the list as fixed. This review did not test those fixes. |
| 7 | Version 2 lost the causal clock (f4504f2f). | Still weaker: C5r, C17 | A late change no longer lands: `at_version_2_a_late_change_ends_with_its_lock…` (ran). The price is that a guest refuses such changes until `finalize`. A late read still outlasts its lock (ran). |
| 8 | Some `sendfile` calls, private mappings and callers outside the pid namespace are refused (1d18deee). | Still weaker: W23 | All three are still refused, and the fix of M5f widened the first to every writable source. Each refusal replaces a wrong answer or a loss that 0.3 listed, so none should simply be lifted. |
| 9 | A rescan replaces an event that is four seconds late (f4504f2f). | As strict | Release 0.3 reported no change of another machine at all. A watcher gets an event or a rescan, as with Linux's `IN_Q_OVERFLOW`, and `slow_echoes_give_way…` demands the exact point. |
| 10 | An erasure does not cover the journals (a5445d74). | [Restored](../bugs/w24-erased-mail-in-the-journal.md) | The exception is as old as `erase` (4f8a3299), and that commit only reworded it. But the contents are promised to leave a node in 36 days, and a quiet node's journal keeps them without limit. |
| 11 | A damaged block "is never served" (1d18deee). | Restored by this review | Only the words had gone. `a_damaged_block_that_is_read_is_never_served…` and the simulator's damaged blocks still demand it. |
| 12 | A takeover fails a call that has waited "a second", where it was 1.3 s (1d18deee). | Restored by this review | At seven phases of the lease, a call that had waited 1.4 s outlasted the takeover, and one of 1.5 s did not (ran). `a_call_that_was_already_slow…` now waits 1.3 s in place of 1.2. |
| 13 | Beside a lock in doubt, calls on other volumes "can fail", where they "fail after 2 s" (1d18deee). | Restored by this review | `OTHER_SESSION_WAIT` is 2 s, as in 0.3. The new `a_change_to_another_volume_fails_after_two_seconds…` demands it (ran). |

## Tests

| | the change | verdict | evidence |
| --- | --- | --- | --- |
| 1 | No test held the simulator's five failing seeds, and `--cramped` is not run with `--virtualized`. | Still weaker: Y23, Y16 | The seeds have since become a test, but [no longer reach their faults](../bugs/y23-five-seeds.md), and four causes are open. No sweep with faults combines the two modes. |
| 2 | `damage_journals` injects less (87d6c91f). | As strict | Its rule was always to leave each record with one member. The old code counted a replaced copy, and so demanded recovery from damage on every member that had the record. Seed 71032257 is a test, and both large sweeps still demand 100 damaged records. |
| 3 | The simulator's drain waits for every shard. | As strict | The old model was wrong: `Shard::drain` answers only after all shards have handed in the process's calls. The three tests `a_killed_holders_…` in `library/exits.rs` check the outcome on real nodes. |
| 4 | `needless_errors` allows an error for each process, and after the loss of a node that had only locked the file (68a5c300). | Still weaker: W25 | The first half is right, since each process with an older descriptor must hear of a loss. It also stopped excusing later descriptors. The second half excuses an error where nothing was written. |
| 5 | The audit's `follows_lost_lease` (be4792e6) | Still weaker: W25, W26 | It still excuses an error after the loss of a writer on the bare mount, and for a descriptor that was opened up to 5 s after the fault. It does not count the errors. |
| 6 | The audit excuses a torn `sendfile` near a restart (fccc5f9f, d2086505). | As strict | The old rule took several calls for one. The recorder says `in-pieces` only if a second call gave data, and two calls may see two writes. One call that tears is still a breach, and case M5t checks that across a reload. |
| 7 | The audit excuses `ESTALE` for a removed file (cdd2d243). | As strict | The manual of 0.3 already allowed this on a node that had been unreachable. That commit narrowed an excuse that went by the kind of file: `orphans` demands a recorded removal and an unreachable node. |
| 8 | `migrate.plan` has no movers, and deletes stale lock files. | Still weaker: W26 | Release 0.2 cannot pass with movers, but `ROLES` also leaves them and the senders out after the migration. The stale lock file is our bug, and is among the smaller known issues. |
| 9 | The watchdog ends the freezes of `random-plan`. | Still weaker: W26 | It stops only the daemon, so its freezes of 3.6, 5 and 7 s are cut short. Only fixed plans, such as `renewals`, stop the supervisor too. |
| 10 | `opendir` and its listing get 5 s each (23c44636). | As strict | Promise 5 is about each call, and the old check added two together. That commit also judged a second, fresh stream, which 4940e65f undid. |
| 11 | Replication's oracle takes the successor's word for the end of the old lease. | As strict | The old holder's lease still counts in full, except after a planned handover. So a successor that names too early an end fails "the leases overlap". That the engine waits so long is checked by the planted `IgnoreOldLease`. |
| 12 | Stopped clocks at version 2 had only an expected failure. | Still weaker: C5r | Changes have tests that must pass again (ran). Reads do not: see promise 7 above. |
| 13 | `caches_beside_logged_writes…` demands half the share of logged writes (1bb6dc1d). | As strict, after a repair | The share only shows that the test is not empty, and three times the seeds demanded more writes in all. But 3b67887a then moved the demand to a new test, and left this one with none. The old 2% fails today, at 0.8% (ran), since a file that a kernel has open takes no logged write. It now demands a third of that share over three times the seeds, which is the old number of writes. |
| 14 | fsx has no `sendfile` on the bare mount (030f7a21). | Still weaker: W23 | It has since lost `copy_file_range` too. The separate test of `sendfile` has 1,000 writes and truncations, where fsx has up to 100,000 calls of more kinds. |
| 15 | One killed worker excuses Dovecot's "throttling". | Still weaker: W26 | `Warnings::check` compares only the node, and neither the service nor the order. No check of the mail is affected. |
| 16 | `lease-term` is repeated until it succeeds (71f8334f). | Still weaker: W27 | The command failed in a takeover, and only the test was changed. It now passes over any error, although other calls on that node wait and succeed. This review did not repeat the failure. |
| 17 | Exim and OpenSMTPD may defer any number of times (c0a1d703). | As strict | The old test demanded exactly one deferral, but each retry logs another. Only the dead node's one message may be deferred. The live node must have none, and neither may bounce any. |
| 18 | The IDLE tests hibernate after 5 s, or never. | Still weaker: W26 | The 5 s are right, since [Dovecot itself drops an event](../flaky-tests.md) just before it hibernates. But hibernation is tested only with a Maildir, lazy descriptors and no spare processes, and the example has spare ones. |
| 19 | Four property tests have a fixed seed. | Still weaker: W26 | Each run is as strict as before, but no run tries new cases, since no script sets `PROPTEST_RNG_SEED`. The old form is not deterministic, so it belongs in a longer check, and not in `make test`. |
| 20 | The pacer's tests let a rebuild add 0.5 ms. | Still weaker: W28 | For the same delays, the old test demanded 200 to 400 MB/s, and the new one 550 to 600. The old assertion is back as `known_bug_a_rebuild_slows_mail…` (ran). |

## Loosened since that list

00bfd145 raised the simulator's limit for recovery from 20 s to twice the time of the longest import, if that is more, after a seed of `--packs` had failed.
The new limit applies in every mode, and whether or not an import is under way. This review only read that change. The limit is now 20 s again (W26b).

## Restored since that review

| test | now | ran on 447e5fa2 |
| --- | --- | --- |
| 5 | The loss of a writer on the bare mount excuses no error. The 5 s stay, since the primary records a loss only when the lease has ended, and a descriptor from before that must hear of it. A writer stops at its first error, so there is nothing to count. | `1-short` passed twice. |
| 8 | Movers and senders begin after the migration. | The plan passed, with 118,000 transfers judged. |
| 9 | Half of the freezes stop the supervisor too. A seed's other choices are as before. | On ae3f8770, `random-plan 1703 70 all` passed, with a freeze of 7 s. |
| 15 | A service may be throttled once for each of its own workers that was killed on that node. | Its own test and the six failover tests passed. |
| 18 | Hibernation is tested with the example's spare workers, in both formats, and with real descriptors too. | All three tests passed. |
| 19 | `scripts/explore` draws a new seed. | The property tests passed with seed 170109. |

The owner's cases D2a and D2b waited until no `imap` process ran. Their control timed out there too, on a local disk, while Dovecot's log showed a hibernated session.
Our copies ask `ss` who has the connection. They and their controls pass.
