# Fault tests that were changed, and whether they are as strict

When a fault test fails, the system is fixed. If the test itself is wrong, it is replaced by one as
strict, and someone who did not write the change checks that. This is the record of those checks.
Many of these tests were changed before they were first committed. Those were judged as they stand,
by asking what wrong behaviour would get past them.

## Strictness was lost, and has been restored

| test | what would have got past it | now |
| --- | --- | --- |
| The simulator's schedule, and that of `emberfs check` | They aimed faults at the end of the lease by the number 4.5 s. When the term became 4 s, they missed the takeover. | Counted from `LEASE_TERM`. |
| `a_late_answer_from_a_silent_primary…` | Its answer came after 4.7 s, which is too late to matter under a deadline of 4.6 s. | Counted from `CALL_DEADLINE`. |
| Five replication scenarios, among them `an_old_disk_cannot_bring_back…` | Their limit stayed at 5 s, so their margin doubled. What that one asserts is sound. | The term and 500 ms. |
| The checker's `deadline` | Any slow disk, anywhere, gave a call by path 10 s, even if its primary was cut off too. | Only if disks are the only fault. That is still looser than the first version, but promise 5 is about unreachable nodes. |
| SQLite's "malformed" | It was excused on the struck node long after that was well again, which is just where a stale block would show. | Only for a transaction that overlaps the fault. |
| The retry of `rename` after `ESTALE` | It was also allowed through the library, which claims to mend it, and within one directory. | Neither. |
| pjdfstest's 382 of 383 | The skip was also allowed through the library, which knows the limit on links. | 383 there. On the mount it is a test that glibc cannot run, and another does its work. |
| Pacing by degrees | The top fifth of the pressure was no longer tested, and the bound on a step had gone from 3 to 4 everywhere. | See below. |
| A bad frame | With node 3 killed, nothing showed that the other link survived. After the bad TLS, nothing was checked at all. | A write must commit in both cases. |
| The rolling restart | Writers that never wrote would have passed. | Each must go on after every restart. |

Pacing's old tests cannot come back as they were: "a mailbox process never pauses" was the bug, and
the new curve is steeper near full on purpose. The old bound holds again up to a pressure of 0.6, and
over the whole range no hundredth more may cost a writer a third of its speed.

## As strict

| test | why |
| --- | --- |
| `a_power_cut_leaves_no_row…` | It repeats only to get a still image, and to make RocksDB flush. Every image that it mounts must pass. |
| `jobs_wait_out_a_disk…` | It waits for the warning before it fills the disk again, and asserts that a job really waited. |
| The clean stop | The write cannot commit until the cut is healed, and must be on the successor. |
| The leased reader | It waits for the directory to cool, and then still demands no request in 100 looks, and fresh data after a change. |
| `check_alone`, and the three tests that wait for a permit | They wait before the fault, for what the test is about. No assertion changed. |
| `Liar::ask` | It sleeps again after an early wake-up but does not ring again, so a lost request still fails. |
| A journal from the future | It forges both copies of the version, as a later release would, and demands the same refusal. |
| The other edits for the 4 s term | Each limit kept its margin. The random test's lulls moved with the term. |

The tests of hostile processes and dropped privileges pass without doing anything unless run as root.

## Looser, because a promise was withdrawn

The comparison with a local file system was given a cluster of its own, after it had met the `ESTALE`
that [attacks.md](attacks.md) lists as open. Its calls, seeds and assertions are the same. But it no
longer runs beside other tests' renames, and that is what had found the error. The error is still
there, and `docs/semantics.md` now admits it.

## Looser, for reasons that this check did not reproduce

The mail drill makes its inboxes first, selects each twice, allows a crash of Dovecot on the lost
node, and allows a rebuilt index and a doubled letter in an mdbox where a delivery was interrupted.
Its author reproduced three of these on ext4. No excuse covers a letter that was accepted and is
missing, damaged, misplaced or not on every node. But the second select could hide a listing that was
stale once, and a bad message header now counts as the mark of an interruption, and so excuses
itself. Against both, `emberfs check` is the guard.

## Changed during this check, and not yet checked by another

`one_offset_is_shared_through…` now makes one `fstat` before it demands a write without the kernel,
because closing a copy of a descriptor now costs a knock ([attacks.md](attacks.md)). It injects no
fault, and what it asserts of contents and offsets is unchanged.

## Checked separately

`one_offset_is_shared_through_dup_raw_calls_stdio_fork_exec_and_sockets` gained an `fstat`, and someone
else read that change. It is as strict about offsets and contents, which the test is for. It is looser
about speed: it no longer demands that the first call after a copy of the descriptor was closed is
served by the library. That is the price of the fix that it came with.

The next two were judged by reading alone, by someone who wrote neither. Nothing was run.

**`a_half_imported_copy_passes_on_the_records_that_only_it_has` (112eecb, 70ab08e): as strict.** A
small repair no longer leaves a copy half imported, so the old setup could not reach that state. The
new one uses a large repair, writes five times as often, and cuts the third copy off 100 ms before
the damage instead of 1 s. A primary is still due 6 s after the crash, the checks for lost records
and identical copies are the same, and it now asserts that the copy is still half imported after 3 s.
112eecb alone had lost the case, by cutting the third copy off too late, and 70ab08e restored it. One
gap is as old as the test: nothing asserts that the half-imported copy is the one that wins, and the
new assertion comes before the lease ends.

**The mail drill's `Duplicate file entry ... (uid 4294967295 -> ` (5e97cb8): looser, narrowly.** That
line used to fail the drill, and now passes on the lost node. Its author reproduced it on ext4
([mail.md](mail.md)); this check did not. It still fails on the other nodes, as does a duplicate of
two real UIDs on any, and no lost, damaged or doubled letter is excused by it. But the excuse is wider
than its cause: it asks for no failed `readdir` in that worker, and holds before the fault and after
the node is back. So if a wrong listing of ours on that node gave the same line, it would pass, and
the drill does not compare UIDs. Tying the excuse to an error logged by the same process would close
most of that; it has not been done. The commit's other half is stricter: `synchronization error` now
counts as damage.

# The changes since 83694af

Someone who wrote none of them read every change to an existing test, oracle, checker or drill.

## Strictness was lost, and has been restored

| test | what would have got past it | now |
| --- | --- | --- |
| `former_copies_that_take_over…_do_not_dismiss_the_true_ones` | Its replacement demands that there is no fork, which is stricter. But two lost disks still allow one, and the rule that then keeps the true copies could be deleted with every scenario passing. | `a_fork_that_two_lost_disks_allow…` fails without that rule. |
| Replication's random test | It spares a disk while a restored map names former copies. That also applied during every ordinary change of copies, once another node had ever lost a disk. | Only after such a restore. |
| `every_planted_bug_is_caught`, for the epoch check | Chance no longer found the bug in 3,000 seeds, so it was aimed. The rule that it must break is the same (a first form of the script showed it in 19 seeds of 300). But no sweep of the real code used that schedule, beyond the one seed. | 200 seeds of it must pass. |
| `a_copy_that_cannot_be_read_passes_on…` | The copies had 25 s to become the same, where they had 3. Its other changes are stricter. | 3 s from when the hung shared area has answered. |
| `imports_converge_however_often…` | It no longer checked the state that each chunk reports, and crashed straight after an import one time in six. | Both as before. |
| `a_lock_file_lasts_while_its_node_does…` | The tests that were removed beside it had also shown that a holder's open files stay lost, and that it can work again. | It asserts both. |

## Looser, because a mechanism was withdrawn

- **The fences for Dovecot's lock files.** Four directed tests went with them, and the demand for a second
  error. They cannot come back: a process that fails to *look for* a lock file is no longer fenced. Dovecot
  is killed instead, which a test on real nodes and the drills check. With `fail_stop = []` nothing protects
  it, as `docs/mail.md` says.
- **The mail drill no longer shares an mdbox's files, or reuses an LMTP worker.** The example gives each
  delivery its own file, so no fault meets Dovecot appending to a shared one, although `docs/mail.md` allows
  that. To put it back would put back the excuse for a doubled letter. Appends under a lock are left to
  `emberfs check`.
- **A worker may be killed on any node**, where before it could get `EIO` on any.

Otherwise the drill is much stricter. Every line that is not expected fails it, the excuses for a second
`SELECT`, a doubled letter, a half-written message, `Duplicate file entry` and crashes are gone, and each
fault meets each format. That settles what the first check said of it above, but for mdboxes being made first.

## As strict, or stricter

| test | why |
| --- | --- |
| `waiters_are_served_in_order_of_arrival` | It waits until a thread is in the blocking call, and not merely asleep. The order that it demands is the same. |
| `a_repair_leaves_a_source…`, and the store's and RocksDB's tests of imports | They wait for staging, unstage, or forfeit, to reach the same states. |
| The replication world's oracles | They refuse an unreadable copy, which includes an incomplete one. An import is compared once it is in place. |
| The simulator's comparison of copies | It waits, within the same limit, until none is unpacking. |
| The simulator's and the random test's faults | Some were added and none taken away, though each kind now comes a little less often. The regression seeds keep their set-ups. |
| The file system's random test | It has more steps, so that as many are calls. |
| Bad frames, bad bytes, unknown formats | Only the numbers of the versions changed. |
| `in_etcd_a_node_hears_of_other_nodes_volumes…` | It demands the new, narrower audience exactly. |
| The models | They mirror the code's changes, and every earlier flaw must still be caught. |
| A grant that does not wait for its note | The simulator does not catch it, and never had it on its list. We broke the rule by hand, and a directed test failed. |
| A session for each node of a crowded `emberfs dev` | No limit changed. With fewer cores than nodes, a node now gets its share of them, as under systemd. |
| `make test` | It runs the same tests side by side, and fails if either half does. |
| The workload of `emberfs check` | A quarter of its workers now open their files afresh for each run, which reaches blanks. The rest, the faults and the rules are the same. |

# The change in 56c0952

**`a_copy_that_has_left_does_not_pin_its_journal`: looser, narrowly.** It was judged by someone who did
not write it. One volume can no longer fill a journal with uncommitted records, so the test now demands
a fill of 0.2 to 0.4 before the cut is healed, where it demanded over 0.8. That had to change, and the
upper bound checks the new limit. The fault, the times, the seed and the demand for an empty journal
are the same. But a copy no longer leaves a journal that is nearly full, and several volumes can still
bring that about. We broke `erase.rs` by hand in two ways:

| the break | old test, before the fix | new test | with four volumes |
| --- | --- | --- | --- |
| The erased copy's log is not cleared. | not run | fails | fails |
| Nothing is erased while the journal is over 0.8 full. | fails | **passes** | fails |

The second also got past replication's other scenarios and its random test. The simulator was not tried.
The last column is the same scenario with four volumes led by the node that is cut off, and the old
bound of 0.8. It passes on 56c0952, so the system is right in that case, and it has been added, as
`copies_that_have_left_do_not_pin_a_journal_that_they_fill`. The two together are as strict as the old one.

The limit has stayed, although [the deadlock is gone](full-journals.md): it keeps one dead volume from stopping the
others. So these two tests stay as they are.

# The changes since dd7c415

Someone who wrote none of them read every change to an existing test, oracle, checker or harness, and what
each commit changed in the new ones. The first three are looser because the system now does less.

| test | change | verdict |
| --- | --- | --- |
| The simulator's reading back (352f327, 617cfd2) | It waited for 750 ms after any long call. Without that, seeds 967, 1056, 1061 and 1862 of the first 2,000 get an `EIO` from [the guess about queues](deadlines.md#stalls). | **Looser**, now narrowly. It begins at once again. Only an `EIO` within 760 ms of a long call on the same node is excused, and then all is read again with no excuse. A queue that fails for 1.2 s is caught by 14 seeds. |
| `calls_that_go_by_the_kernels_size_wait_out_a_takeover` (1590a81) | An append late in a takeover had to succeed, and may now get `EIO`, having written nothing. | **Looser.** At dd7c415 such an append waited. `docs/semantics.md` admits it. |
| `a_path_has_five_seconds…` (2bed5ad) | Its fault was lost requests, and is now a cut. | **Looser**, until the hole was closed and the first form came back (below). |
| Replication's lulls, and its waits for a primary | They stayed when the term became 3 s. No lull ended with a lease, and the limits gained a second. | Restored: they count from the term. |
| The simulator's restores | All became snapshots, which spare no disk. None went back without a trace any more. | Restored: those seeds run both ways. |
| The mail drill's `already exists, rebuilding index` (1b019d7) | A stale read of the map would have been excused too. | Restored: the letter in that file must not have been accepted. |
| Reading back in `emberfs check record` (c764872) | It had no limit but between answers. `emberfs check` itself had lost only the limit on making its files. | That limit is back. A recorder has as long as all machines had to write, which is more than the old minute. |
| Replication's oracle for digests and promotions | A record beyond the commit must be on another disk, end in the present epoch, and join the stream once durable. We added that only a replica may digest one. | As strict. It caught all five bugs that we planted: digesting what is only written (on the primary, on replicas, on both), and a bypass beyond the primary's flush or in an old epoch. |
| Replication's journal | It takes an opening when full, as the real one does. | As strict, with `scenarios/full.rs`. |
| The simulator's check for starvation | New. It counts only changes of names as having overtaken. | Stricter. With the queue for room taken out, 3 of its 150 seeds fail. |
| The checker's **Deadline** | A second fault and a slow disk are no excuse. | Stricter. |
| The recorder's read | It reads on only where the kernel cut it at 1 MiB. If that fails, the first piece is not judged. | As strict: what it drops was a false alarm, and the default load has no such read. |
| `a_claim_that_cannot_win…`, `late_copies_of_a_claim…`, `move_replicas_unheard`, `descriptors_and_locks…`, `waits_for_a_journal…`, admission's tests | Their times follow the early claim, the term, the deadline or the new pace. | As strict: the margins are the same. |
| `jobs_wait_out_a_disk…`, `a_damaged_record_is_not_replayed` | They wait for the state that their fault needs. | As strict. |
| `a_volume_that_the_map_forgets…` | It runs `emberfs confirm-map`, which the volume now waits for. | As strict about its data. |
| The rest | New cases, names, fields and versions. | As strict, or stricter. |

# The changes since be8eff9

Someone who wrote none of them judged these, and the two tightenings that the last check had written itself.

| test | change | verdict |
| --- | --- | --- |
| `a_path_has_five_seconds_however_many…` | It loses requests again. The form with a cut stays, as a second test. | Restored: it is the first form, line for line. It fails if a lost request is not counted as an outage. |
| `calls_that_are_only_slow_do_not_fail…` | It hangs all three disks, where it lost requests. The times are the same. | As strict about slowness. It fails if stalls add up from 1.5 s, from any stall or however short the next wait, or if every answer counts as a repeat. **Looser** about loss, because the system now does less: the old form fails. If every request is lost for 0.6 s, about one call in six gets `EIO`, and for 1.2 s one in three or four. Before, such calls all succeeded. The node cannot tell them from the steps of one path, so the old form and the test above cannot both pass. |
| The simulator's excuse in reading back (8be34f1) | See above. | Looser than the first form, and as narrow as it says. Of 2,000 seeds it excuses only the four named. A queue that fails for 1.2 s is caught by the same seeds with it as without, but for three of those four. One that fails for 0.7 s is caught by neither form. |
| The recorder's limit on reading back (a6a1866) | See above. | It works. Three recorders ran and were verified. A reader that we let run for only a millisecond every few seconds was given up on after 60 s where the limit was 30, and after 120 s where it was 66: the limit is looked at once a minute. So it is looser than the first form's minute for all but short runs. No promise is about that time. |
| The simulator's `is_whole` | It wants five sixths of the lease left, where any would do. | The old one was wrong. In seed 66814 it said that all was well as a cut of 3 s ended, 1.9 s after the last promise. A claim won 75 ms later, and the reading back fell into the takeover. As strict otherwise: the 20 s to recover and the limit on each call are the same, and eight planted bugs are each caught by as many of 200 seeds as before (three more by none, either way). |
| `reading_ahead_on_a_blank…`, `an_open_corrects_the_size…` | Their bodies or set-ups are now shared with new tests. | As strict. |

# The changes for R17 and R18

Recovery after two copies have lost data now waits for the operator, and damage is repaired by the block.

| test | change | why |
| --- | --- | --- |
| Replication scenarios that lay journals down by hand (`jammed`, `journals_too_full…`, `an_old_disk…`, `a_primary_that_forgot…`) | Their journals also get the mark that a running copy would have written. | Without it they describe three lost disks. Limits and assertions are the same. |
| `a_replica_that_is_given_up_between…`, `a_node_that_was_given_up_and_returns…`, `a_fork_that_two_lost_disks…`, `a_snapshot_from_before_a_volumes_first_start…` | They also require that the volume waits for `accept-loss`, and then give that command. | Each has two copies without data. They used to go on without being told to. |
| Replication's random faults | The operator accepts a loss, but only for a volume that lost a disk while another copy had never caught up. No record may be lost even then. | Such a copy cannot be told from a second lost disk. 3 of 300 seeds need it. |
| `a_copy_that_cannot_be_read_passes_on…` | It waits until the fake disk's hang is over, where it waited 16 s. | The test was wrong: the fake disk delays a report by up to 24 s, and the old seed drew less. |
| `a_copy_that_cannot_be_read_passes_on…` again | Its copy is unreadable because it is catching up, and no longer because of a repair. | A repair no longer makes a copy unreadable. The assertions are the same. |
| `a_file_with_no_sound_copy_left…` | It demands commits while the third node is away, where it demanded that the import wait. | The rule changed: damage is inherited and repaired later. `a_copy_that_was_away_repairs…` is new, and covers the later repair. |
| `a_large_repair_waits_for_room` | Now `a_repair_waits_for_room`, on a full disk and not a low one. | A repair stages nothing now, so only a full disk holds it back. |
| `a_repair_leaves_a_source…`, `two_copies_that_are_importing…`, the simulator's `LossAmidImports` | They strike during a repair by patch, where a repair used to be an import. | Same faults, limits and assertions. |
| The store's and RocksDB's tests of damaged files and tables | They expect one block to fail, where a file or the store did, and repair by patch. Counts of rows are one higher, for the spare row. | Stricter. |
| `a_store_with_a_broken_skeleton…`, `a_ruined_index_is_set_aside…` | They first remove the spare copies of the tables. | Otherwise the damage is repaired. `a_small_table_is_restored…` is new, and covers that. |
| `a_damaged_file_is_named_and_repaired` | It expects the path, where it expected the inode number. | Stricter. |
| The simulator's `Scenario::random`, and `emberfs check` | They draw five and four more kinds of damage, so a seed's faults have changed. `is_repaired` reads every block of the copy. | Stricter. |
| `damage_to_confirmed_entries_shortens_the_log…` | Renamed. It expects the entries after the damaged one to survive. | Stricter. |

# Writable shared mappings are no longer offered

| test | change | why |
| --- | --- | --- |
| `fsx_passes_with_mapped_reads_and_writes` | It makes mapped reads only. Three new tests beside it race a write with a page fault and with a store. | Mapped writes are refused. |
| `a_shared_mapping_writes_in_place…` | It now expects `EIO` from `msync`, and an unchanged file. | The same. |
| `a_shared_mapping_follows_other_machines…` | Its first byte is changed by a write from another machine, not by a store. The rest is unchanged. | The same. |
| `a_write_that_rests_on_what_the_kernel_has_missed…` | Its writeback case is gone. | No writeback reaches the engine. |

# A node that cannot start blocks its mount point

| test | change | why |
| --- | --- | --- |
| `assert_refused` in `node/bad_input.rs` | It demanded that no mount was left. It now demands exactly one, on which a read and a write give `ENOTCONN`. | A bare mount point gives `ENOENT` for fsynced mail. |

# HTTP is served by axum

| test | change | why |
| --- | --- | --- |
| `a_move_is_told_by_http_by_events_and_by_command` | It speaks HTTP/1.0, and takes the first two volumes in either order. | It cannot decode the chunks of HTTP/1.1. Volumes are now listed in the order of their last change, which lets the node send them in bounded batches. |
# Changes for full and slow disks (R19)

| test | change | why |
| --- | --- | --- |
| The simulator's random scenarios | One seed in ten gets full or slow disks on top of its faults. One in twenty gets those instead. | Every seed that has only sick disks is also checked for progress. |
| `a_primary_whose_disk_crawls_starves_no_node` | Unchanged, but such a primary now usually hands over. | A new test beside it slows a replica too, so that the queue for room is still exercised. |
| `emberfs check` | Three more kinds of fault, so a seed deals other rounds than before. `ENOSPC` is accepted if a disk is full and another node has a fault. | It used to have no full disk. With only one sick disk, a timeout or `ENOSPC` now fails the check. |
| `other_primaries_leave_a_slow_node_room…` | The map is down. | Otherwise the slow node hands over after 2 s, as R19 requires, and has no volume to keep room for. The assertion and its 3 s are the same. |
| `rocks/tests/full.rs` | It waits for the level `Low` or `Full`, where it waited for `low: true`. | The event has three levels now. The same readings are meant. |

## Lazy descriptors

The library's tests now run twice, with lazy and with real descriptors. The check is [below](#the-check-of-the-librarys-the-mappings-and-the-shards-tests).

| test | change | why |
| --- | --- | --- |
| `library/kernel`, `library/privileges`, `library/greedy`, `library/hostile`, seven tests in `library/descriptors`, two in `library/paths`, and `a_logged_write_that_dies_with_the_daemon_fences_its_process_on_both_ways` | They run only with real descriptors. Apart from `hostile`, their bodies are unchanged. | They make raw calls on what the library opened, or change credentials behind its back, which R15 and R16 now promise only under that setting. `library/lazy` and a second fence test cover the same ground through libc. |
| `library/blanks`, now `library/upgraded` | The helper gives an upgraded descriptor. The second read-ahead test is gone. | Blanks are deleted, and the two read-ahead tests had become the same. |
| `library/hostile` | It speaks the new protocol. The attacks on open tokens are now attacks on upgrades: more access, another file, another process's id, and an upgrade that lies in wait for a set-id program. | Open tokens are deleted. |
| `posix/locks`, `waits_in_kernel` | A thread that sleeps in `futex_waitv` counts as waiting for its lock. | The library now waits by itself, and uses that call for nothing else. |
| `node/fuzz`, `node/local_users` | They use the new reserved names. | The names changed. |

## The cache in the process

| test | change | why |
| --- | --- | --- |
| `a_frozen_daemon_answers_nothing…`, `a_fail_stop_program_is_killed…` | The `stat` that must fail beside a frozen daemon is of a name that the process has never looked up. | A cached name is now answered while the lease stands, by design. `library/cache` checks that nothing is answered once another node could have changed it. |
| `the_library_starts_no_thread_and_maps_little` | Two mounts may take 3.5 MiB of address space, where they could take 2 MiB. | Each mount now also maps 512 KiB of counters and a 324 KiB cache. |
| `every_planted_bug_is_caught` | It has four more bugs. | They break the cache's rules. |


# Extended attributes are supported

| test | change | why |
| --- | --- | --- |
| `what_is_not_offered_is_refused_plainly` | It sets `security.a` in place of `user.a`. | `user.` attributes now work. |
| `the_extended_attributes_that_ls_asks_for…` | It compares the result of `llistxattr` with the kernel's, and no longer only the error. | The call now succeeds. |

## Shards

| test | change | why |
| --- | --- | --- |
| `a_core_that_is_shared_now_and_then_is_left_for_another` | It is deleted. | It tested moving a polling thread to another processor, which showed no gain and is deleted. |
| The simulator | Each node runs one engine for each shard that has a volume. A turn's answers and messages are carried out in the engine's order, and the flush comes last. So every seed gives another history than before. | The daemon does the same. The seeds, scenarios and checks are unchanged. |
| `losing_unflushed_pages_spares_all_that_was_reported_flushed` | It puts back the note of how far the journal was flushed, after the last batch has been written. | The flusher thread now confirms a batch by itself, so the test can no longer keep it from being confirmed by not asking. The assertions are the same. |
| The other tests in `journal/tests/file.rs` | They run four ways: direct writes with and without polling, `msync`, and tmpfs. | Polling used to be switched for every other record. It is now fixed when the journal is opened. |
| `a_failed_flush_is_never_confirmed_or_followed_by_another` | It uses two handles on a real journal, and counts the writes. | The flusher that it tested alone is now part of the shared journal. |

# The check of the changes for damage, sick disks, local users and extended attributes

Someone who wrote none of them read the changes that are listed above under R17 and R18, mappings, the mount
point, HTTP, R19 and extended attributes.

| test | verdict |
| --- | --- |
| `records_that_are_damaged_on_both_sides_of_a_change_of_epoch…` | **Restored.** It was added and then deleted without a note. It passes. |
| `what_is_not_offered_is_refused_plainly` | **Restored.** It accepted either of two errors from anyone. It now demands `ENOTSUP` for root, and `EPERM` for others. |
| `two_copies_that_are_importing…`, `a_repair_leaves_a_source…`, `LossAmidImports` | **Looser, because repairs no longer import.** Their limits and assertions are the same, but the two scenarios no longer have two staged imports at once, and neither asserts that a repair is still under way at the crash. Only the simulator can still reach that state, and it counts imports and repairs together. |
| `a_repair_waits_for_room` | **Looser, narrowly.** It now runs without writes, so it does not show that a repair resumes under load. `emberfs check` and the simulator repair under load. |
| Replication's random faults | **Looser, as R17 requires.** A volume that lost a disk before its third copy had caught up may wait for the operator. The 16 s and the oracle for lost records are the same. |
| The scenarios that now give `accept-loss` | Stricter: each asserts that the volume was waiting for it, within the same total time. |
| The journals that are laid down by hand | As strict. |
| `a_copy_that_cannot_be_read_passes_on…` | As strict. Its wait follows from the fake disk's own delay, and the limits for the election and for identical copies are the same. |
| `a_file_with_no_sound_copy_left…` | As strict under the new rule. It demands commits without a stall, and the new test beside it demands the later repair. |
| The store's and RocksDB's tests of damage, and `a_damaged_file_is_named…` | Stricter. The two that first remove the spare copies reach the same state as before. |
| `other_primaries_leave_a_slow_node_room…`, `a_primary_whose_disk_crawls…`, `rocks/tests/full.rs` | As strict, the second together with its new neighbour. |
| `emberfs check` | As strict. `ENOSPC` is excused only within 5 s of a full disk and a fault on another node, which no earlier run had. |
| The simulator's new faults | As strict, though one seed in twenty now has only sick disks. |
| Writable shared mappings | Looser, because the feature was withdrawn. The tests demand the refusal and an unchanged file. |
| `assert_refused`, and the attributes that `ls` asks for | Stricter. |
| `a_move_is_told_by_http…` | Looser, narrowly: the order of the first two volumes is no longer promised, and this test no longer speaks HTTP/1.1. |

# The journal's label is stored three times

Nobody has checked these changes yet.

| test | change | why |
| --- | --- | --- |
| `removing_any_kind_of_flush_is_caught` | It no longer removes the flush of the label. | The copies make one unflushed label harmless. `any_one_of_the_three_labels_is_enough…` needs each label alone after a crash, and fails if that flush is removed. |
| `an_unknown_version_is_refused` | It damages the version in all three labels before it expects the journal to be lost. | One damaged label is now repaired. |
| `the_format_does_not_change_without_its_version` | It has the checksum of version 4. | The format changed. |

# The check of the library's, the mappings' and the shards' tests

Someone who wrote none of these changes compared each test with its form at 36a99df. The verdicts come from
reading, and from running the library's tests. No bug was planted to try them.

| test | verdict |
| --- | --- |
| `long_appends…`, `more_threads_than_slots…`, `appending_can_be_turned_on_later…`, `a_single_write_can_ask_to_append` | **Strictness was lost, and has been restored.** They ran only with real descriptors, and no other test made long appends from many threads, `F_SETFL` appends or `RWF_APPEND` on the default kind. They run both ways again. Where a raw call fails on a placeholder they use libc, and on a real descriptor they make the same calls as before. |
| `a_number_that_is_reused_behind_the_library…` | **Lost, and restored.** Nothing replaced a placeholder behind the library's back. `a_placeholder_that_is_replaced…` does. |
| The other tests that run only with real descriptors | As strict for those, since their bodies are the same. **Looser** for the default kind, because R15 and R16 no longer promise anything to a program that bypasses libc. `library/lazy` and the second fence test have the libc forms. |
| `library/upgraded` | As strict. Its helper now asserts that exactly one upgrade took place. The removed read-ahead test opened files in a way that no longer exists. |
| `library/hostile` | As strict, or stricter. Each attack on an open token has a counterpart, and the random requests include the new calls. The program that may only be run is now refused at `open`. All its attacks are on one shard. |
| `waits_in_kernel` | As strict. Only a wait for a lock uses `futex_waitv`. |
| `a_frozen_daemon_answers_nothing…`, `a_fail_stop_program_is_killed…` | **Looser**, by design: a cached name is answered until the lease ends. The tests in `library/cache` beside a frozen daemon cover that time. |
| `the_library_starts_no_thread_and_maps_little` | **Looser**, by the size of the cache. It uses one shard, so nothing tests the cost of nine. |
| `fsx_passes_with_mapped_reads`, `a_store_through_a_shared_mapping…` | **Looser**, because writable mappings were withdrawn. The refusal is asserted exactly: `EIO`, and an unchanged file on another node. |
| `losing_unflushed_pages_spares…`, the rest of `journal/tests/file.rs` | As strict. The bounds are the same, some pages must still be lost, and there are four media where there were two. No run switches polling midway, since the journal no longer can. |
| `a_failed_flush_is_never_confirmed…` | Stricter. The disk now fails only once, and a second write would be counted. |
| `a_shared_mapping_follows…`, `a_write_that_rests_on…` | As strict about what is left. Only the store and the writeback are gone, and the first gained an assertion. |
| The simulator, for shards | Its faults and phases changed only in how they reach an engine, and no check or limit was touched. But every seed now gives another history, so a seed that was kept for an old bug may no longer reach it. That was not tried. |

Nobody else has checked the changes in the first two rows.

## A second reading of the restored tests

A third person read the four restored tests of appends and `a_placeholder_that_is_replaced…`, and found them
stricter. On a real descriptor the four make the same calls and assertions as before, and they now also run on a
lazy one. They choose libc whenever a raw call fails, so they would not notice a real descriptor that had
wrongly become lazy. The later fixes to the repair of journals and to `fsck` only added tests, and changed no limit or assertion.

## The journal's three labels, checked by someone who did not write the change

`removing_any_kind_of_flush_is_caught` no longer skips the flush of the label's page. The label is now
also in both anchor pages, so skipping that flush loses nothing, and the case could not fail. The new test
`any_one_of_the_three_labels_is_enough_and_restores_the_others` covers it. The test of an unknown version now
changes all three labels, and the format's checksum changed together with its version. All three are as strict.

## The audit's scripts

Their first runs failed for four reasons that were the scripts' own.

| test | change | why |
| --- | --- | --- |
| `schedules/machines` | The index rots on node 4, and no longer on node 5. | The contents rot on nodes 1 and 4. A volume on all three was damaged on every copy, and rightly gave `EIO`. |
| `check_copies` | While `fsck` says that damage is being repaired, it is run again, up to 15 times. The last run must pass. | Nothing promises that rot is found before `fsck` looks. The fault that repaired 64 blocks a run would still fail. |
| `by_sendfile` | Through the mount, the next version's bytes at the old size count as the old version. They are counted, and can still be stale. | The kernel reads the size and the pages separately, on any file system. Any other mixture still fails. |
| The last IMAP fetches | Each has a second try. | A daemon restarts when it first reads a rotten part of its index, which can be after the load. |

A second auditor, who had written none of them, checked these four changes. Three are as strict. `check_copies` was not:
it also forgave damage in a run without rot, and now that fails. That auditor made these changes. A third reader has checked them, and each only makes a test stricter:

| test | change | why |
| --- | --- | --- |
| The million blocks | 64 more readers keep 16 blocks each, and the judge demands hits in their caches. Each read is judged by the time at which it began. | The old readers never hit the cache in the process: `status` showed 0.0%. And they judged their first reads after the pause by what they had known before it, so those could not fail. |
| Stopped nodes | A gap in a node's clock record excuses its callers only if the schedule stopped it then. | Overload or a slow disk could have excused a call. |
| Readers with warm caches | A version that goes back is a breach. | Only fsynced versions were checked, and not that nobody reads what is later lost. |
| A server's start | The load starts as soon as there is a mount. | It waited for the daemon, so no call met a node that was starting. |

## The journal's tests with shards, checked by someone who did not write the change

The tests in `journal/tests/file.rs` keep their assertions, and now run with four ways of flushing instead of two.
`losing_unflushed_pages_spares_all_that_was_reported_flushed` restores the record of the last flush, which recreates
the same crash as before. The deleted polling test went with its mechanism. These are as strict.

The simulator's new shell gives every seed another history. A seed that was kept for one bug may therefore no longer
reach it, and nobody has checked which still do. The planted bugs are all still caught.

## Changes that came with upgrades and with many volumes, checked by someone who did not write them

The tests of bad connections in `net/tests/links.rs` and `node/bad_input.rs` follow the new hello, and keep every case.

Seed 600016 with `--cramped` failed because the simulated scrub took 23 s over twelve volumes, and recovery is allowed 20 s. Nothing
promises how soon a scrub ends, so the test was wrong. Its first repair scrubbed faster throughout, which gave hidden damage less time to meet
a second fault, and so was looser. The scrub is now faster only while no fault is in force. The limit of 20 s is unchanged.

`nodes_back_up_and_prune_on_schedule_through_a_takeover_and_report_the_age` once restored an empty file. It took the first backup that had the
file's name, and a backup every second can rightly fall between the create and the write. The test now renames a finished file into place,
and still demands its contents from the first backup that has the name.

## The two tests of a block that is lost everywhere, checked by someone who did not write the change

Both tests in `node/damage.rs` spoiled one copy after another, and the search for the bytes takes seconds on a busy machine. The scrub
starts after 10 s, and in 3 runs of 12 it repaired two copies from the third before that was spoiled. The read then rightly gave
the correct bytes. The tests now find the bytes on all three nodes before they change any. Their assertions are the same, and they are as strict.

## The tests of replacements beside damage, checked by someone who did not write the change

`a_replica_is_not_replaced_while_it_may_have_the_last_sound_copy_of_a_block` went with its rule in 3eeb739, and its successors are weaker by
design. It demanded that a replica that is down stays a member. That let one lost block keep a dead replica in place for ever, so the new tests
demand it only of a move and of a live replica, and demand that a replaced one can rejoin and supply the block. The same commit needlessly
raised another test's limit from 5 s to 10 s, and the reader had that put back.

## A racing append by `io_submit` is refused

`racing_appends_by_io_submit_overwrite_nothing` required all 200 appends to succeed. The node no longer reads the caller's control blocks
([M3](bug-m3-user-blocks-invalidator.md)), so one that races gives `EAGAIN`. The test has the same workload, and still requires that the file holds
exactly the appends that succeeded on both machines. The new `an_append_by_io_submit_follows_another_machines` requires success without a race.

## Mount points are recorded in the stream

| test | change | why |
| --- | --- | --- |
| The simulator | Its volumes have no junction in the map. | No process there ever looked one up, and a mounted volume now stays closed until it is started. Every seed keeps its history. |
| The directed rig's second volume | The same. | The same. |

A second engineer read these changes and those for the cluster's id, and found them as strict. The simulator never meets a closed or pinned directory.

## Writes at an offset that other processes share (L8)

| test | change | why |
| --- | --- | --- |
| `one_offset_is_shared_through…`, `closing_every_other_descriptor…` | They make the same writes, and demand the same contents and offset. Where they demanded that the library serve a `write` on a descriptor that had been forked, they now demand that of a `pwrite` beside it. | Such a `write` must now go to the kernel, which alone holds the offset's lock across it. |

## The working directory is always real (L6)

| test | change | why |
| --- | --- | --- |
| `directories_are_listed_entered_moved_and_removed_without_the_kernel` | It has lost `entered` from its name. Its `chdir` is outside the part that must not ask the kernel, and it opens directories by absolute paths. A raw relative `mkdir` must now work, where it had to fail. | `chdir`, and opening a directory from there, are now left to the kernel. Every result that it checks is the same. |

## Shared mappings are removed

No cluster can allow a shared mapping any more ([M11](bug-m11-shared-mappings.md)), so five tests of how one behaves are deleted: `fsx_passes_with_mapped_reads`,
`a_mapping_shows_a_write_that_raced_with_its_page_fault`, `a_store_through_a_mapping_never_undoes_a_write_and_is_never_lost_in_silence`,
`a_shared_mapping_follows_other_machines_and_never_writes_back_over_them` and `a_store_through_a_shared_mapping_is_refused_at_writeback`. The tests that remain require
the refusal of the mapping and of the setting. The test of the library's refusal is the same, without the option.

## A left-over log is read once, and not served (P1)

`the_next_daemon_finds_exactly_the_writes_that_had_no_answer` mapped the log with a second receiver, which no daemon does any more. It now asks
`Leftover::close`, which gives files and not offsets, so its three writes go to three files. It demands the same two writes, in the same order. A second engineer found it as strict.

## `keys revoke` fails until etcd has the list (O4b)

| test | change | why |
| --- | --- | --- |
| The tests in `operating/keys.rs` that revoke with TLS to etcd | Where etcd has not been restarted with the list, they demand exit code 1 where they demanded 0. They demand the same words about the nodes, and all their other checks are the same. | The success was false. The revoked certificate could still write to etcd. |
| `guides.sh` | `node forget` must fail in that way, and `keys revoke` must succeed after `update_etcd`. | The same. |

## The test of changed hellos, with two protocol versions

`no_changed_hello_passes_for_the_original` demanded that a change to any byte of a hello changes the verdict. With a second protocol version, the same peer may rightly
name either. The test now demands that exactly those values of that one byte pass, and that every other change is refused or names another peer, as before.

## Only a mapping brings a file into the page cache

On the bare mount, `sendfile` now gives `EINVAL` until the file has been read through a mapping ([M5](bug-m5-stale-page-cache.md)).

- The tests in `promises/kernel.rs`, `node/invalidator.rs`, `library/kernel.rs` and `an_open_never_takes_the_kernel_back_to_an_older_size` use `sendfile` to see what the kernel has cached.
  They now call `emberfs_harness::sendfile`, which answers that refusal by mapping the file and calling again. Their assertions, workloads and timing are the same, so they still require the right bytes.
- fsx cannot accept a refusal, so on the bare mount it makes no `sendfile` or `copy_file_range`. That is looser, and changes what its seeds produce there. Under the library it runs as before.
  `only_a_mapping_brings_a_file_into_the_page_cache` requires the refusal.

## The cluster's id, and the spare identity

| test | change | why |
| --- | --- | --- |
| The test in `upgrade` of an old build on a finalized disk | It deletes `identity.spare.toml` as well as `identity.toml`. | It means to get past the refusal, which the spare now upholds. Its assertions are the same. |
| `operating/keys` | The thief opens the map, and greets nodes, with the cluster's id from the stolen configuration. | Without the id it would be refused for the wrong reason. |

## Threads wait for locks in the kernel (L12b, L12c)

| test | change | why |
| --- | --- | --- |
| `a_wait_for_a_lock_needs_no_kernel_and_obeys_sa_restart` | It makes the same demands of a process without threads, and uses a timer for its signals. The old body is kept as `a_thread_s_wait_for_a_lock_obeys_sa_restart`, without the demand that the kernel is not asked. | A process with threads now waits in the kernel. |
| `a_close_drops_a_lock_while_waiting_threads_fill_the_ring` | It uses the linked library instead of the preloaded one. The assertion is the same. | Only there can waiting threads still fill the ring. |

## Backups leave a receipt (O13c)

| test | change | why |
| --- | --- | --- |
| `damage_to_any_object_fails_the_restore…` | It leaves the receipt out of the objects that it damages. The same six remain. | The receipt is new, and empty. |

## The first call after a lost lock fails (F1)

`every_eio_is_counted_by_its_cause_and_a_flood_of_them_is_logged_once_a_second` expected one fenced call after its lock was lost. The `stat` with which it waits for the
node now fails once too. It demands exactly one after that wait, and exactly one more after its `fsync`.

A second engineer read the five tests that were changed for L6, L8 and L12. Each keeps its workload and its demands on results, and drops only a demand that the kernel is not asked.

## The reproduction of many open files (U4)

The review's script filled the page cache with `sendfile`, which the bare mount now refuses, so it could not set up its case. It maps each file first. As an expected failure it
runs with 60,000 files, because the failure with the review's 30,000 lasts only a second or two. Its demands are the same.

## Smaller changes that came with the fixes

| test | change | why |
| --- | --- | --- |
| The simulator, the directed rig, and the tests that make a cluster | They run at protocol version 2. No seed, limit or fault changed, but a seed that was kept for one bug may no longer reach it. | New clusters start at that version. Replication's own tests stay at version 1 unless they ask for 2. |
| The directed rig | Node C no longer lists `dovecot*.log.newlock`, which no earlier test used. | A new test needs a node that does not list a name. |
| The mail drill, and `nobody_can_make_the_node_wait…` | They also check that no UID names two messages, and that `events.sock` refuses descriptors. | Both are stricter. |
| `operating/keys`, `operating/package`, `scripts/hundred` | They clear the mount point's immutable flag when they clean up. | See [M10](bug-m10-mail-under-stopped-node.md). |
| The audit's rule `gap`, which is itself new | It applies only to a write that was in flight when its daemon restarted. It first applied to any write whose outcome was unsure. | The node may refuse a write without a fence if it knows that the write was not made. |

## The check of all the changes since 3d6dfa5

A second engineer, who wrote none of the fixes, read every line that they changed or removed in a test, checker or harness of 3d6dfa5. No limit, timing or seed of those tests was changed.
The reproduction of U4 is new, and its workload was doubled so that it keeps failing. A fix must pass with both numbers of files.

Two changes were looser, and have been made strict again. Nobody else has checked these two repairs.

- No simulation ran at version 1, which every upgraded cluster uses until it is finalized. `clusters_that_have_not_been_finalized_keep_every_promise` now runs the main 2,000 seeds there.
  The other sweeps run only at version 2.
- The `pwrite` in the two tests of L8 wrote the file's expected first byte again, which would have hidden the loss of the first write. It now writes the byte that it finds.

These remain looser.

- `racing_appends_by_io_submit_overwrite_nothing` would pass if all 200 appends were refused. Repeating each until it succeeded took about 880 refusals and 98 s on a busy machine,
  and four other runs were stopped after 100 s, so that form was not kept.
- fsx makes no `sendfile` or `copy_file_range` on the bare mount. `emberfs_harness::sendfile` accepts one `EINVAL` in any call, even for a file that has been mapped.
- The five tests of shared mappings went with the feature. The tests of L6, L8 and L12 demand less often that the kernel is not asked.
- The audit's rule `gap` no longer notices a missing fence after any fault but a restart.
