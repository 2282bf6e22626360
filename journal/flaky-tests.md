# Tests that failed by chance

## The problem

Four full runs of about 2,370 tests had four failures between them, each in a different test. We wanted their causes, and no retries.

We ran the cluster tests in random order, ten to twenty at a time, on a machine with a load of about 100, and kept each failure's output. In an hour that gave
about 2,800 runs, or nearly three passes, and 900 runs of the crates' own tests. The audit, pjdfstest, fsx and the other long tests were mostly left out.
Three passes usually find a test that fails one time in three, and miss most that fail one time in a hundred. So this list is not complete.

## Faults of the product

| test | cause | fix |
| --- | --- | --- |
| `revoked_files_open_neither_the_peers_nor_etcd` | A node puts its list of revocations back up to 250 ms after it has seen a forged one. If `keys revoke` had deleted its user by then, the failure ended its watch, and it never learned that it was revoked. The other nodes refused it all the same. | The watch outlasts a failed repair. |
| `a_message_that_vanishes_fails_the_maildir_mix` | The benchmark forgot a message before it removed the file. A worker that expunged every vanished message passed its final check. | It forgets a message after the removal. |
| `a_process_on_a_machine_that_was_paused_serves_nothing_stale` | On a new mount, the invalidator's first lookup looked like a call that had waited for the daemon. For 750 ms, each call lost the time of the start from its deadline. After a start of 0.9 s, that left too little for a takeover. | The daemon looks at the queue before it attaches the invalidator. |
| `a_supervisor_restarts_its_daemon_and_no_call_fails` | A node's own administrative call waited through an election, and went on record for the next daemon. A program's call then had only 250 ms. | Such calls are not recorded. |
| `a_revocation_succeeds_only_once_every_member_of_etcd_has_it`, with etcd frozen for 1.5 s on purpose | `init`, `enroll` and `keys revoke` took one slow call to etcd for an answer, and the last two gave wrong advice. | They repeat a call while etcd is slow. |

The output of the first was lost, so its cause is inferred. The race needs the forgery and the revocation to be about 250 ms apart, as they are only on an idle machine,
and the test would then end after about the 10.6 s that it took. A new test forces that order, and fails without the fix.

## Faults of the tests

| test | cause |
| --- | --- |
| `a_client_in_idle_hears_of_mail_…`, and the test that runs them again | Dovecot 2.3.19 acts on an inotify event after half a second, and drops it if the session hibernates meanwhile. The tests hibernated after a second. On ext4 without the library, it missed all five deliveries between 0.5 and 1 s, and none of the other eleven. |
| `processes_that_wreck_their_logs_harm_only_themselves` | It counted on its own intent file, which is removed after ten idle seconds. |
| `every_eio_is_counted_by_its_cause_…` | If the node rejoined within 300 ms of the timeout, the next `fsync` failed as one of its queue, and not as fenced. |
| case V7 | The rig's relay stopped accepting for good if one node dialled another before that listened. |
| `mail_survives_the_faults_of_the_takeover_benchmark_…` | The benchmark slows all three disks. The primary noticed first and handed over, so the benchmark killed a replica. It now moves the volume back. |

Four property tests drew a new seed for each run. They now have a fixed one, and `PROPTEST_RNG_SEED` picks another.

## Wrong guesses

- Load was expected to bring out every race. It hid the first one above, which passed over 130 times. We suspected stalls of etcd, and then the deadline on a new mount.
  Both were real faults, and neither was this one. A trace of the test's steps on idle cores led to the right code.
- Reading about a third of the cluster tests for sleeps and missing waits found nothing that a run confirmed.
- Two of the failures looked like a starved machine. Subtracting the deadline of 4.4 s from the time of the `EIO` gave a time before the call had begun.

## A compaction that raced with the end of a test

`known_bug_a_recent_table_without_its_spare_copy…` passed, and so failed, in 3 of 150 runs on crowded cores. Its disk was so small that a second table started a compaction. If that ended
before the store stopped, the test damaged a small table, which has a whole spare. Its disk is now larger, and it asserts that there are exactly two tables. It then behaved in 113 runs of 113.

## Case U5: a node missed a new era

After etcd went back, `confirm-map` waited for ever for node 3. That happened in one full run, and in one of ten simultaneous runs of the case. Node 1 had begun the new era just as node 3 started.
A watch looked up the era first, and then chose the revision to follow from, so an announcement between the two was never seen. We inferred that from the logs and the code.
The watch now looks again once it has its revision.
`a_node_that_starts_just_as_another_begins_an_era…` forces that order through a proxy. Without the second look the node lists the map and never checks in, as node 3 did. Its log fits too: it began its watch within 8 ms of
node 1's finding, and never reported the end of that watch. With the second look, the case passed 30 runs of 30 on a busy machine.

Reading showed a second way to the same end. A thread whose look at etcd was slow could store the old era over the new, just before the check-in used it. The look that began last now wins.

## A change that the library gave up on

Both tests `a_change_that_the_library_gave_up_on_…` failed in about one run of three at 1156deb3. They froze the daemon, made a short append, and expected `EIO`. But such an append is logged once the node has given
a permit, and then returns at once. The tests now wait for the permit, and append 17 KiB, which is never logged. Their assertions are unchanged.

## A killed run's data was still in use

`what_a_killed_run_left_behind_is_cleared_away` failed once on a loaded machine, with "data is in use". `emberfs dev` finds an earlier run's processes by their command lines, and one that is exiting has none,
although it still holds the data directory's lock. We inferred that from the code. `dev` now also waits for the lock.

## Reloads in quick succession (Y24)

`reloads_in_quick_succession_fail_no_call` failed in a full run on a quiet machine. Its set-up restarts all three nodes, and its first reload came 2.9 s later, as that outage ended. A daemon hands a wait
that ended within 750 ms on to the next, so the third reload had only 250 ms left, and its start took longer. We inferred that from the log's times and the code.

That was a bug of the system. At first we only had the test wait until its node had no late call on record.

An independent review judged that change weaker, and against our rule for fault tests, since the old test was right. [The bug is now fixed](bugs/y24-quick-reloads-add-up.md), and the wait is gone.

## Case SH1c could not set up

It healed its cut only after reaping the killed process. An exit now waits for its change, so the cut of 0.3 s became an outage, and the second process usually got only errors.
The case now heals after at most 0.3 s more, and the second process still begins only after the reaping. That change has had no second reader.

## A restore that downloaded a little too much

`a_backup_uploads_about_what_has_changed…` allows a restore 176,000 bytes, and one took 176,341. The size varies by a few thousand from run to run. Release 0.4.0 took about 151,000.
The search for an unfinished restore's marker had opened the backup's index a second time, and so downloaded its manifest again. It now uses the open one. The test is unchanged.

## A forgotten volume that its node still knew

In `a_volume_that_the_map_forgets…`, etcd was slow after its restore, so the restarted node went on with what its last daemon knew, as it has since the fix of CO2. `volume create` then refused the path, but without the advice to
start the volume's nodes. It now gives that advice. The test is unchanged, and also passed with the node's wait for the map set to zero.

## Case NC6 depends on luck

This expected failure showed its bug at once in one full run, and in none of five tries in the next. We know of no change between them that bears on it, so the bug stays open.
The case is now `timed`, and NC6 lacks an expected failure that `make test` runs.

## A restore that warned on a nearly full disk

`the_restore_of_one_volume_keeps_or_reports…` failed four times within six minutes, while other builds shared the disk, and in none of 28 runs afterwards. The restore had warned that moved files might be missing.
A node sheds its trash every 5 s once less than a twentieth of its disk is free, and the warning is then right. With 9 GB free of 200 the test failed in four runs of six, and with 199 GB in none of six.
We did not record the free space during the first failures. The test is unchanged, and the manual now asks for that room.

## Three failures at 1f8c85d0, beside other builds

None has been traced, and the tests are unchanged. The load average was about 80.

- `users_are_served_at_their_primary…`: a new primary handed its volume on after 0.7 s, unasked. 8 GB were being copied on its disk, so it probably took that disk for slow.
- `a_file_that_is_being_written_is_closed_to_others…`: a `getxattr` beside three loops of `fallocate` timed out with `EIO`.
- `no_mail_in_an_mdbox_is_lost_when_the_primary_is_cut_off`, with an untrusted clock: node 3's Dovecot rebuilt an index after a delivery was cut short. Twelve seconds later node 1's rebuilt it again, and hung up on the final reader.
  That may be Dovecot's own doing, but a stale read has not been ruled out (H9).

## The same restore, a second time

The test failed again, with 176,092 bytes. 44dbb9e9 took about 154,000, and the new code 175,100 to 177,000. A new warning about symbolic links had opened the index once more.
The restore now reports a link from the index that it has open. The test is unchanged.

## Failures while the tests were packed

No test's assertions or limits were changed for these.

- **RC1b** failed in all six runs on Linux 6.18, three of them on an idle machine, and in none of 400 on 7.3. The search for the end of a gap in the index opens the damaged table about 3,900 times,
  and XFS logs a dump each time. That 6.18 wrote to its serial console synchronously and the 7.3 did not, which we take to be why the start took over 30 s. We first blamed the packing.
  The case now runs alone, which protects the others but does not fix it. The search should not open a table again that has failed to open.
- **PR5** could not set up once, in a minute when every test was several times slower than usual. A build on sixteen cores was running, and so was RC1b. We did not tell the two apart.
- **PR6** gave 28 of its 30 bystanders `EIO` once, with 28 tests at once on a virtual machine that was short of its host's processors. It now reserves six cores, and has passed twice since.
- **NL2e** failed once at a1c732d2: the worker's read succeeded. [A window between two shards](bugs/tl3m-families-across-daemons.md) could cause that, and has been closed.
- **BC2** failed once there, and once on crowded cores: 10 of 95 deliveries, and 3 of 99, failed as the node stopped. Both came after the gate got its holder. It has not been traced.

## Faults that miss their moment

Case DF2b failed a full run with nothing wrong in the product. It demands that more than 18 processes get a name which is then lost, and 18 did. After the cut the primary defers names only until it notices,
so the count depends on how quickly 111 traced processes run: we saw 19, 21, 24, 24 and 24. Starting the one process that was not yet running last did not help: 20, 21 and 21.
Those whose next step is a link or a rename now get a head start of up to 0.3 s, which gave 24, 24, 24 and 25 on a busy machine.

A lower threshold would have been weaker, and so would a second try after any failure to set up, since such a failure can be the product's. So a script can now say that its fault *missed*. It says so only after it has judged what happened,
and the case then runs again, five times at most. A wrong answer in any run fails the case, and so do five misses. DF2 and LI5 used to report a miss ahead of a wrong answer, and now report the wrong answer.
SE1, BK1 and MA5 have races of the same kind, and say so in the same way. No threshold has changed.
We also tried this in SH2, RT6 and NL1. A review found that a slow reload or an uncancelled rebuild is the product's failure, so those are as they were.

## Case V2a, once

About 1,300 cluster tests ran once each beside a load average of 60 to 220, and one failed. In V2a, node 4 did not list a directory within 40 s of its restart. The nodes' logs were not kept, and the case then passed
over 100 times, most of them on crowded cores. It is untraced. That rig now prints the end of each node's log when it fails.
Later, 120 restarts of node 4, at random moments after that restore, all listed it. One guess fits: each mount takes one of a user's 128 fanotify groups, a node that gets none does not start, and crowded runs have since hit that limit. The rig would only have timed out.

## A replica that found room on a shared disk

`a_full_disk_gives_enospc…` waited in vain, once, for the primary to say that node 2's disk was full. The three nodes share one small disk. Node 2's log showed it full, and ample again half a second later, while nodes 1 and 3 stayed full.
Each node adds the room that it can reclaim, and has its own hysteresis, so the primary was right. The test now demands that the primary names at least one replica, and exactly those that call their own disks full.

## Thirteen long tests in one run

A full run took 2.4 times as long as usual, and failed an audit, both random-fault tests and eleven `posix` scenarios. All eleven were killed at their limit of 480 s, and none gave a wrong answer.
They start first, and each keeps three nodes polling. An independent check timed a lone `link` at 0.42 ms on idle cores, and 5 ms beside busy loops, or 1.4 ms without polling. So a machine that is short of processors explains them.
That run recorded nothing about its machine, so this is inferred. `make test` now prints the stolen time, the pressure and any leftovers before and after the cluster tests. No limit has changed, and polling is as it was.

## Three failures beside a load average of 170

- **Port 993.** TLS between the mail tests' servers also turned on `imaps`, so two such tests at once wanted one port. The tests' configuration now turns that listener off.
- **The rule `moved` of the audit**, once. A directory had just been moved when an `open` through it began, and its node was then paused for 5 s, during which the directory was removed. The `open` gave `ESTALE`.
  We infer that the move had used up the kernel's one retry, as in F8-race. It takes a pause in the middle of the retry, which lasts under a millisecond on a quiet machine. It is not fixed.
- **Cases DF2a and DF2b** failed every time, [for a new `poll`](bugs/cq2-last-message-overwrites-a-file.md).
