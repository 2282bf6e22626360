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

The next two were judged by reading alone, by an independent review. Nothing was run.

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
([mail.md](../mail.md)); this check did not. It still fails on the other nodes, as does a duplicate of
two real UIDs on any, and no lost, damaged or doubled letter is excused by it. But the excuse is wider
than its cause: it asks for no failed `readdir` in that worker, and holds before the fault and after
the node is back. So if a wrong listing of ours on that node gave the same line, it would pass, and
the drill does not compare UIDs. Tying the excuse to an error logged by the same process would close
most of that; it has not been done. The commit's other half is stricter: `synchronization error` now
counts as damage.

# The changes since 83694af

An independent review read every change to an existing test, oracle, checker or drill.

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

**`a_copy_that_has_left_does_not_pin_its_journal`: looser, narrowly.** It was judged by an independent review. One volume can no longer fill a journal with uncommitted records, so the test now demands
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

The limit has stayed, although [the deadlock is gone](../full-journals.md): it keeps one dead volume from stopping the
others. So these two tests stay as they are.

# The changes since dd7c415

An independent review read every change to an existing test, oracle, checker or harness, and what
each commit changed in the new ones. The first three are looser because the system now does less.

| test | change | verdict |
| --- | --- | --- |
| The simulator's reading back (352f327, 617cfd2) | It waited for 750 ms after any long call. Without that, seeds 967, 1056, 1061 and 1862 of the first 2,000 get an `EIO` from [the guess about queues](../deadlines.md#stalls). | **Looser**, now narrowly. It begins at once again. Only an `EIO` within 760 ms of a long call on the same node is excused, and then all is read again with no excuse. A queue that fails for 1.2 s is caught by 14 seeds. |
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

An independent review judged these, and the two tightenings that the last check had written itself.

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

An independent review read the changes that are listed above under R17 and R18, mappings, the mount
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

An independent review compared each test with its form at 36a99df. The verdicts come from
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

## The journal's three labels, checked by an independent review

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

A second independent review checked these four changes. Three are as strict. `check_copies` was not:
it also forgave damage in a run without rot, and now that fails. That review made these changes. A third review has checked them, and each only makes a test stricter:

| test | change | why |
| --- | --- | --- |
| The million blocks | 64 more readers keep 16 blocks each, and the judge demands hits in their caches. Each read is judged by the time at which it began. | The old readers never hit the cache in the process: `status` showed 0.0%. And they judged their first reads after the pause by what they had known before it, so those could not fail. |
| Stopped nodes | A gap in a node's clock record excuses its callers only if the schedule stopped it then. | Overload or a slow disk could have excused a call. |
| Readers with warm caches | A version that goes back is a breach. | Only fsynced versions were checked, and not that nobody reads what is later lost. |
| A server's start | The load starts as soon as there is a mount. | It waited for the daemon, so no call met a node that was starting. |

## The journal's tests with shards, checked by an independent review

The tests in `journal/tests/file.rs` keep their assertions, and now run with four ways of flushing instead of two.
`losing_unflushed_pages_spares_all_that_was_reported_flushed` restores the record of the last flush, which recreates
the same crash as before. The deleted polling test went with its mechanism. These are as strict.

The simulator's new shell gives every seed another history. A seed that was kept for one bug may therefore no longer
reach it, and nobody has checked which still do. The planted bugs are all still caught.

## Changes that came with upgrades and with many volumes, checked by an independent review

The tests of bad connections in `net/tests/links.rs` and `node/bad_input.rs` follow the new hello, and keep every case.

Seed 600016 with `--cramped` failed because the simulated scrub took 23 s over twelve volumes, and recovery is allowed 20 s. Nothing
promises how soon a scrub ends, so the test was wrong. Its first repair scrubbed faster throughout, which gave hidden damage less time to meet
a second fault, and so was looser. The scrub is now faster only while no fault is in force. The limit of 20 s is unchanged.

`nodes_back_up_and_prune_on_schedule_through_a_takeover_and_report_the_age` once restored an empty file. It took the first backup that had the
file's name, and a backup every second can rightly fall between the create and the write. The test now renames a finished file into place,
and still demands its contents from the first backup that has the name.

## The two tests of a block that is lost everywhere, checked by an independent review

Both tests in `node/damage.rs` spoiled one copy after another, and the search for the bytes takes seconds on a busy machine. The scrub
starts after 10 s, and in 3 runs of 12 it repaired two copies from the third before that was spoiled. The read then rightly gave
the correct bytes. The tests now find the bytes on all three nodes before they change any. Their assertions are the same, and they are as strict.

## The tests of replacements beside damage, checked by an independent review

`a_replica_is_not_replaced_while_it_may_have_the_last_sound_copy_of_a_block` went with its rule in 3eeb739, and its successors are weaker by
design. It demanded that a replica that is down stays a member. That let one lost block keep a dead replica in place for ever, so the new tests
demand it only of a move and of a live replica, and demand that a replaced one can rejoin and supply the block. The same commit needlessly
raised another test's limit from 5 s to 10 s, and the reader had that put back.

## A racing append by `io_submit` is refused

`racing_appends_by_io_submit_overwrite_nothing` required all 200 appends to succeed. The node no longer reads the caller's control blocks
([M3](../bugs/m3-user-blocks-invalidator.md)), so one that races gives `EAGAIN`. The test has the same workload, and still requires that the file holds
exactly the appends that succeeded on both machines. The new `an_append_by_io_submit_follows_another_machines` requires success without a race.

## Mount points are recorded in the stream

| test | change | why |
| --- | --- | --- |
| The simulator | Its volumes have no junction in the map. | No process there ever looked one up, and a mounted volume now stays closed until it is started. Every seed keeps its history. |
| The directed rig's second volume | The same. | The same. |

A second review read these changes and those for the cluster's id, and found them as strict. The simulator never meets a closed or pinned directory.

## Writes at an offset that other processes share (L8)

| test | change | why |
| --- | --- | --- |
| `one_offset_is_shared_through…`, `closing_every_other_descriptor…` | They make the same writes, and demand the same contents and offset. Where they demanded that the library serve a `write` on a descriptor that had been forked, they now demand that of a `pwrite` beside it. | Such a `write` must now go to the kernel, which alone holds the offset's lock across it. |

## The working directory is always real (L6)

| test | change | why |
| --- | --- | --- |
| `directories_are_listed_entered_moved_and_removed_without_the_kernel` | It has lost `entered` from its name. Its `chdir` is outside the part that must not ask the kernel, and it opens directories by absolute paths. A raw relative `mkdir` must now work, where it had to fail. | `chdir`, and opening a directory from there, are now left to the kernel. Every result that it checks is the same. |

## Shared mappings are removed

No cluster can allow a shared mapping any more ([M11](../bugs/m11-shared-mappings.md)), so five tests of how one behaves are deleted: `fsx_passes_with_mapped_reads`,
`a_mapping_shows_a_write_that_raced_with_its_page_fault`, `a_store_through_a_mapping_never_undoes_a_write_and_is_never_lost_in_silence`,
`a_shared_mapping_follows_other_machines_and_never_writes_back_over_them` and `a_store_through_a_shared_mapping_is_refused_at_writeback`. The tests that remain require
the refusal of the mapping and of the setting. The test of the library's refusal is the same, without the option.

## A left-over log is read once, and not served (P1)

`the_next_daemon_finds_exactly_the_writes_that_had_no_answer` mapped the log with a second receiver, which no daemon does any more. It now asks
`Leftover::close`, which gives files and not offsets, so its three writes go to three files. It demands the same two writes, in the same order. A second review found it as strict.

## `keys revoke` fails until etcd has the list (O4b)

| test | change | why |
| --- | --- | --- |
| The tests in `operating/keys.rs` that revoke with TLS to etcd | Where etcd has not been restarted with the list, they demand exit code 1 where they demanded 0. They demand the same words about the nodes, and all their other checks are the same. | The success was false. The revoked certificate could still write to etcd. |
| `guides.sh` | `node forget` must fail in that way, and `keys revoke` must succeed after `update_etcd`. | The same. |

## The test of changed hellos, with two protocol versions

`no_changed_hello_passes_for_the_original` demanded that a change to any byte of a hello changes the verdict. With a second protocol version, the same peer may rightly
name either. The test now demands that exactly those values of that one byte pass, and that every other change is refused or names another peer, as before.

## Only a mapping brings a file into the page cache

On the bare mount, `sendfile` now gives `EINVAL` until the file has been read through a mapping ([M5](../bugs/m5-stale-page-cache.md)).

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

A second review read the five tests that were changed for L6, L8 and L12. Each keeps its workload and its demands on results, and drops only a demand that the kernel is not asked.

## The tests of imports from a damaged source (S8)

The two expected failures in the store's `lagging.rs` now have their source digest with `DigestAhead`, as a node does while another copy is behind. Their histories, damage and
demands are the same, and the second also demands that the damaged message is refused. `no_order_of_damage_imports…` keeps its seeds and steps, and shares its body with a new test.
The fake disks and the simulator treat the new job as a digest, with the same checks.

## A replaced copy that must outlast restarts (K2)

`a_replaced_copy_outlasts_restarts_of_the_members…` needs the members to stay damaged. The old copy now repairs them, so the test makes its reads of patches hang. Its faults and demands are the same.
A second review read this change, those for S8, and the helper that K30's test now shares. Each is as strict as before.

## A damaged recent table (K43)

`a_flipped_byte_in_a_recent_table_costs_no_row` now shares its setup with an expected failure. Its steps and demands are the same.

## A copy that cannot be read, whose shared area hangs (S9a)

`a_copy_that_cannot_be_read_passes_on_the_records…` hangs a job for a random 8 to 24 s, and demanded that the whole import is in place after 24 s. That left no time for the 190 jobs
that follow the hung one, so it failed for any draw above about 23 s. An acknowledgement that now comes one flush later shifted the random numbers to such a draw.

A first replacement allowed up to 1.5 s more. A second review found that looser, and restored the limit of 24 s. The test was indeed wrong: at version 1 its seed draws 23.46 s, and the fake disk itself then needs 1.08 s.
A hang that is drawn longer than 22.8 s now ends at 22.8 s, which leaves 0.12 s to spare. Every other draw runs exactly as before.

## The reproduction of many open files (U4)

The review's script filled the page cache with `sendfile`, which the bare mount now refuses, so it could not set up its case. It maps each file first. As an expected failure it
runs with 60,000 files, because the failure with the review's 30,000 lasts only a second or two. Its demands are the same.

## Smaller changes that came with the fixes

| test | change | why |
| --- | --- | --- |
| The simulator, the directed rig, and the tests that make a cluster | They run at protocol version 2. No seed, limit or fault changed, but a seed that was kept for one bug may no longer reach it. | New clusters start at that version. Replication's own tests stay at version 1 unless they ask for 2. |
| The directed rig | Node C no longer lists `dovecot*.log.newlock`, which no earlier test used. | A new test needs a node that does not list a name. |
| The mail drill, and `nobody_can_make_the_node_wait…` | They also check that no UID names two messages, and that `events.sock` refuses descriptors. | Both are stricter. |
| `operating/keys`, `operating/package`, `scripts/hundred` | They clear the mount point's immutable flag when they clean up. | See [M10](../bugs/m10-mail-under-stopped-node.md). |
| The audit's rule `gap`, which is itself new | It applies only to a write that was in flight when its daemon restarted. It first applied to any write whose outcome was unsure. | The node may refuse a write without a fence if it knows that the write was not made. |

## The check of all the changes since 3d6dfa5

An independent review read every line that they changed or removed in a test, checker or harness of 3d6dfa5. No limit, timing or seed of those tests was changed.
The reproduction of U4 is new, and its workload was doubled so that it keeps failing. A fix must pass with both numbers of files.

Two changes were looser, and have been made strict again. Those two repairs are checked [below](#the-check-of-the-changes-that-had-no-verdict).

- No simulation ran at version 1, which every upgraded cluster uses until it is finalized. `clusters_that_have_not_been_finalized_keep_every_promise` now runs the main 2,000 seeds there.
  The other sweeps run only at version 2.
- The `pwrite` in the two tests of L8 wrote the file's expected first byte again, which would have hidden the loss of the first write. It now writes the byte that it finds.

These remain looser.

- `racing_appends_by_io_submit_overwrite_nothing` would pass if all 200 appends were refused. Repeating each until it succeeded took about 880 refusals and 98 s on a busy machine,
  and four other runs were stopped after 100 s, so that form was not kept.
- fsx makes no `sendfile` or `copy_file_range` on the bare mount. `emberfs_harness::sendfile` accepts one `EINVAL` in any call, even for a file that has been mapped.
- The five tests of shared mappings went with the feature. The tests of L6, L8 and L12 demand less often that the kernel is not asked.
- The audit's rule `gap` no longer notices a missing fence after any fault but a restart.

## The loss of the newest manifest (O13c)

`the_loss_of_the_newest_manifest_fails_the_restore_and_the_verification` expected the next backup to end the error of `verify`. The lost backup is now an older one, whose loss also
shows. So the test demands that a restore works after the next backup, and that `verify` passes after a `prune`. A second review agrees that it is as strict.

## A removed volume in a restore (O13b)

`one_command_restores_all_volumes_into_a_new_cluster` demanded eight paths of one restore. It still demands those, and now also the inbox of its removed volume, in `EMBERFS-MAYBE-MOVED-ID`. It is checked [below](#the-check-of-the-changes-that-had-no-verdict).

## The simulator's stopped clock (C5)

It now stands still during a pause. It used to jump back at the pause's start, and twice if two pauses overlapped. Its setting is now one bit for each node.
A second review read the change. It is as strict: the old test keeps its seeds and faults, and must still find a stale read if the stopped clock is trusted.

## The reserve for a full disk (S5)

`jobs_wait_out_a_disk_with_no_room_at_all_and_lose_nothing` now deletes the new file `reserve` before it fills the disk, which otherwise would still have room. Its demands are the same.
The kept data directory leaves that file out, as it does the ballast. A second review agrees with both.
## Fences and locks

A second review has checked these, and `two_hidden_failures_do_not_use_up_the_error_of_a_reader_on_the_mount`, against the promises, and found each as strict.
`a_restart_fences_the_lock_holders…` now demands an error where it demanded success. That is right, since a process that has lost a lock must get `EIO` and never a silent gap, and the
old assertion survives for every other process. The replaced test of E10c does not cover all that the promise says, so two expected failures were added for the rest.

| test | change | why it is as strict |
| --- | --- | --- |
| `a_killed_strangers_stalled_change_does_not_fail_the_removal_of_a_lock_file` | The stranger now uses the library, and the rig gives its ancestors. | Only a call through the library outlives its process. The assertion is the same. |
| `known_bug_the_children_of_an_idle_holder_of_an_fcntl_lock_on_the_mount_are_taken_for_heirs` | Replaced by `a_lost_lock_of_an_idle_holder_fences_its_children_only_if_it_is_the_open_files`, on real nodes. | The old test forbade even inspecting the child. The new one demands that the child's call succeeds, and that a true heir's fails. |
| `a_lost_flock_fences_those_who_inherited_it_and_not_those_who_opened_the_file_themselves` | It has one more bystander. | Nothing was removed. |
| `known_bug_an_fsync_on_another_node_misses_a_write_that_is_lost_with_the_primary` | Replaced by `an_fsync_on_another_node_misses_no_write_that_is_lost_with_the_primary`. | The old test demanded that the write returns and the `fsync` fails. The new one forbids that both succeed, in three more settings. |
| `a_restart_fences_the_lock_holders_of_each_shard_and_nobody_else` | The descriptors without locks are written by another process. The holder's own writes must now fail in every volume. | The old test demanded that a holder who had lost its locks could go on writing to other volumes, which is U1. The same descriptors must still work for anybody else. |
| `known_bug_a_lock_that_is_taken_away_does_not_wait_for_a_change_to_another_volume` | Replaced by `a_change_to_another_volume_is_not_made_after_its_lock_has_been_taken_away`, with the same fault and timing. | The old test demanded that the lock waits, which a primary cannot know to do for a node that it does not hear. The new one demands that the change is never made. |
| `an_inspection_leaves_out_a_process_lock_and_distrusts_a_taker_that_has_closed_its_file` | It calls `standing`, which replaces `awaits_inspection`. | The assertions are the same. |
## Made stricter with F8

`random_calls_through_three_mounts_match_a_local_file_system` no longer repeats a `rename` that gave `ESTALE`. The case F8 gave way to the tests in `fuse/tests/mount/moves.rs`.
A second review agrees: those hold the rename open, where the case relied on a race.
## The gate (M5)

These undo what the refusal of `sendfile` had loosened: fsx is as it was in 3d6dfa5, `emberfs_harness::sendfile` accepts no `EINVAL`, and the audit has lost its rule `refused`, so `EINVAL` breaks `errors`.
The changes in this table are checked [below](#the-check-of-the-changes-that-had-no-verdict).

| test | change | why |
| --- | --- | --- |
| `promises/kernel.rs` | Its tests run twice, with the gate and without. Those of poisoning and of the refusal moved, unchanged, to `without_gate.rs`. | Both kinds of mount exist. |
| `submit` in that file | An error from `io_submit` itself is returned, where it was a failed assertion. Its callers judge the error as before. | The gate's `EIO` comes that way. |
| `page_in` in `node/invalidator.rs` | It reads through a mapping. | Those tests need cached pages, which `sendfile` no longer uses. |
| `raw_reads_of_an_upgraded_descriptor…` | It demands that `O_DIRECT` is clear before its raw `sendfile`, and not after. | The gate sets that flag. |
## Plain writes on real descriptors (L8)

The kernel now makes a plain `write` on a real descriptor. Ten tests in `crates/cli/tests/library` needed the library to make it. Their runs with lazy descriptors are unchanged.
A second review read these changes, and found them as strict. But two tests that were not changed, and ran only with real descriptors, no longer reached the library's writes.
`a_number_that_is_reused_behind_the_library…` now uses `pwrite`, and `a_signal_handler_can_write_in_the_middle_of_a_write` also runs with lazy descriptors.
The tests that came from the expected failures of H7b, K49, U10 and root's write demand all that those did.

| test | change |
| --- | --- |
| `calls_on_an_open_file_ask_the_kernel_nothing`, `the_library_starts_no_thread…`, `one_offset_is_shared…`, `a_dup2_is_refused…`, four tests of `faults.rs`, and their helper `primed` | With real descriptors, the write that must be served is a `pwrite` of the same bytes at the same offset. |
| `fcntl_shows_what_the_program_did…` | Its write follows an upgrade, and is a `pwrite` in both runs. |
| `a_write_whose_fault_handler_never_returns…` | It runs only with lazy descriptors. On a real one the kernel gives `EFAULT`, and no handler runs. |

## The pieces of a long `writev` (H3)

The engine's expected failure `known_bug_the_short_pieces…` played the library, which no longer makes short pieces. The library's test `the_pieces_of_a_long_writev_are_full…` replaces it,
and a new expected failure shows what is left of H3. A second review read both. The old test had no library in it, so no fix there could have made it pass.

## Long reads in the checker (H8)

`read_pieces` also reads on after a read that ends at an exact multiple of 1 MiB, where the library splits it. Every other length is judged as before. A second review read it: it is looser only for a short read that docs/semantics.md allows, and the rest of such a read is still judged.
## Two clusters of one name (O4)

`two_clusters_that_are_founded_with_one_name_are_told_apart` gave one cluster the other's whole `map` section, which now names the other's `seal.key`. The test demands that this is refused,
and then that the other's map is refused as before when the cluster keeps its own key. A second review read it, and it only adds a demand.

## Replaced with M8

The cases M8a and M8b were expected failures that judge real time, so they cannot be required to pass on a busy machine. `a_crowd_that_meets_a_takeover_has_its_answers_within_five_seconds`
has the same 300 callers and the same limit in virtual time, and `fuse/tests/mount/crowds.rs` has the kernel's part.

A second review found that less strict, since no real cluster ran and nothing looked for the confirmed appends. The script is back unchanged, and both cases have the new state `timed`.
So `make test` does not run them, and that remains looser than before.

## Changed with M10

`a_real_node_unmounts_only_a_directory_that_it_has_sealed` kept a node from sealing by putting a directory in its mount point. Such a node no longer starts, so the test
takes away `CAP_LINUX_IMMUTABLE` instead. It asserts the same. A second review agrees.
## The replication tests run at both versions

They ran only at version 1, and now run at each. `a_volume_that_is_removed_from_the_map_falls_silent` and `a_removed_volume_stays_removed` are
unchanged at version 1. At version 2, where the map alone removes nothing, they first send the order to the nodes that can be reached.

A second review read this change and the next three, and found them as strict. But a test on real nodes that only kills a daemon no longer takes the path for a disk that cannot be trusted.

## A restarted daemon can prove that its disk is current (C1)

`status_names_the_command_that_ends_the_wait_for_a_node_that_is_gone` killed three daemons and started two, and that volume now needs no operator.
The test kills the supervisors instead, and asserts what it did before. In the simulator, a daemon that crashes now keeps its proof, as a real one does,
and a machine that loses power does not. No seed, limit or schedule was changed.

## A copy can claim an epoch for another (C8)

The expected failure of C8 became a passing test at version 2, which its fix needs. Its faults and its limit are the same.
The new `such_a_takeover_is_in_time_however_far_behind_the_other_replica_is` at first demanded that the winner serves in time, which it cannot before the other replica has imported.
It now demands that it wins in time, and serves in the end.

## A restarted daemon remembers the map (U7)

`fsck_does_not_pass_on_a_node_that_has_no_map` killed only the daemon, which now leaves the node with a map. It kills the supervisor instead, and asserts the same.

## The simulator counts a joining node's disk

It is meant to lose one disk at a time, but took the members from the map, which hears of a new one last. In six seeds it therefore took a second member's disk before the
first had been filled again, and the volume rightly waited for `accept-loss`. A node that was chosen to join a volume now stays short of data until it has caught up, or until
a primary with a lease does without it. The seeds, the schedules and every check are unchanged.

A second review agrees. All six seeds fail on release 0.2, and the one that was traced has two of three members without their disks, which no promise covers. Over 200 seeds the change took the disk
faults from 226 to 225, and it can only make the final check stricter. But those seeds now pass without the change too, because any change of timing gives a seed another history. So the test that keeps them does not show the change.

## A check that was left as it is

At 3a6feee8, seed 1054 of `random_faults_lose_nothing_when_daemons_restart_with_their_proofs` failed with "is on 1 of the copies". The check counts the members that the map names, and a new primary had yet to
correct the map. A second review read the disks: two of the three true members had the record, and two of the three former ones had the new membership, so no election could lose it.
The check errs on the strict side, and no later seed has failed it.

| `emberfs bench rejoin` | It pauses all three of the node's processes, and half its reads use `sendfile`. | That is stricter. |
| The cases M5a and M5b | They are replaced by tests in `promises/gate.rs`, which make the same calls but for io_uring, and also use a mapped file. | They take less time. |
| The case U4a | It is replaced by a directed test of the engine, and its script is deleted. | As a regression test it would judge speed. The review's own script was run with both numbers of files. |
| `two_hidden_failures_do_not_use_up_the_error_of_a_reader_on_the_mount` | Each lookup names its thread, as the kernel's requests do. | The assertion is the same, and one was added. |
## Two clusters that 0.2 founded (O1)

The expected failure told its two clusters apart by the map's location, which a real pair shares and a single cluster may change. It now uses their authorities. It is split into a passing test, for a finalized disk,
and an expected failure, for one that was never finalized. A second review read both, and together they demand what the old test did.

## A backup whose snapshot fills the disk (S1)

`a_backup_that_waits_for_the_store_gives_way_before_deleted_files_fill_the_disk` replaced one file 128 times, and demanded that the backup give up and that no call fail. A snapshot no longer keeps what was written
after it, so that backup has no reason to give up. The test now starts with 14 files of 8 MiB, which the snapshot does keep, and replaces those in turn. The bytes, the pace, the disk and both demands are the same.
A second review agrees that it is as strict.

## The check of the changes that had no verdict

An independent review compared each test with its form at 3d6dfa5. Three had lost something, and have been mended. Those repairs only add demands.

| test | verdict |
| --- | --- |
| `page_in` in `node/invalidator.rs` | **Looser, and mended.** Each new mapping makes the kernel drop the file's pages, as `mincore` showed. So `a_frozen_supervisor_or_invalidator…` could no longer see a stale page. It now reads through one mapping before and after the change. The other callers only need a page to be read. |
| `clusters_that_have_not_been_finalized_keep_every_promise` | **Looser, and mended.** It had the old sweep's seeds, but not its demands that every path is reached 100 times and that under a tenth of the calls are in doubt. It has both now, and passes. |
| `a_number_that_is_reused_behind_the_library…` (0bc4c120) | It reaches the library's writes again. But no plain `write` met a reused number any more, so **that has been put back** beside the `pwrite`. |
| `a_signal_handler_can_write…` (0bc4c120) | As strict. The run with real descriptors makes the same calls, and the one with lazy descriptors is new. |
| `a_copy_that_cannot_be_read_passes_on…` (c4876cf1) | As strict. The limit of 24 s and every demand are those of 3d6dfa5. The only change shortens a hang of over 22.8 s, after which the fake disk alone would use up nearly all the time that is left. |
| `one_command_restores_all_volumes…` (c465643d) | As strict. It demands the same eight paths, and exactly three more in the directory that is set aside. A file of the removed volume anywhere else still fails it. |
| `rewrite_first_byte`, in the two tests of L8 | As strict. If the first write were lost, it would write a zero back or find no byte, and either fails. |
| `promises/kernel.rs`, and its `submit` | As strict. Every test that left the file is in `without_gate.rs`. Behind the gate no `EINVAL` is excused. |
| `raw_reads_of_an_upgraded_descriptor…` | Looser only by the gate's documented side effect. It still shows that the upgrade sets no `O_DIRECT`. |
| `emberfs bench rejoin` | Stricter, since it pauses the whole node and makes as many reads as before. It reads plainly after an `EINVAL`, so it would not notice a missing gate, but `promises/gate.rs` would. |
| The cases M5a and M5b | They were not tests of 3d6dfa5. Their replacements demand the right bytes or an error, as the cases did, but make no call through io_uring. |
| The case U4a | It was not a test of 3d6dfa5. Its replacement is **looser**: it has no kernel and no real time, so CI would not notice another cause of a slow takeover with many open files. |

## The tests of K49 on a busy machine

`a_process_keeps_its_lock_through_a_reload` and `a_lock_on_a_lazy_file_outlasts_a_reload…` ran their clusters in memory and at the highest priority ([why](../bugs/k49-reload-fences-lock-holders.md#test)). **That has been undone.**
No step, limit or demand changed. It is checked [below](#the-check-of-the-last-changes).
## An import that is resumed (I1)

`known_bug_an_emptied_node_that_keeps_losing_power…` now passes, with the same restarts and the same demand. It runs at protocol version 2 only. The replication tests' fake shared area has learned to resume.
It still asserts that two imports are never mixed, unless the second names exactly what the first has staged.
## An heir in a guest (C5)

`known_bug_an_heir_in_a_guest_writes_to_another_volume…` is now `an_heir_in_a_guest_cannot_write_to_another_volume…`, with the same body. Case C5b is now `fixed`.

## Root outside the pid namespace (E5)

`known_bug_root_outside_the_pid_namespace…` is now `the_primary_checks_a_removal_by_root_outside_the_pid_namespace`. It names the call, and also demands that the caller cannot override ownership.
## A patch is flushed by a job of its own (S3)

`StoreJob::Repair` no longer flushes. The helper `repair` in the store's `cases.rs`, and the disk of the replication tests, now do `FlushPatches` too, as a node does. No assertion changed.
## Made stricter with the checkers

[mending-the-checkers.md](../mending-the-checkers.md) has these changes. No existing seed, schedule or limit was changed. They are checked [below](#the-check-of-the-last-changes).

| test | change |
| --- | --- |
| The rule `Available`, in the simulator and in `emberfs check` | It allowed any error after the first fault. It now allows one only near a fault, or as the report of a loss. |
| The simulator's recovery | The operator gave up every destroyed node, and now does so only where R13 needs it. |
| `calls_that_go_by_the_kernels_size_wait_out_a_takeover` | With the gate, its append may no longer fail. |
| `a_seed_always_gives_the_same_run` | It also runs two harsh scenarios. |

## A `flock` on a directory is refused (F8)

`a_fail_stop_program_is_killed_when_an_upgrade_fails_in_an_outage` used that call to force an upgrade. It now waits for an `fcntl` read lock on the directory, which reaches the same upgrade.
Its fault and its demand are the same. It is checked [below](#the-check-of-the-last-changes).

## A second fsync after a lost lease (E10c)

`known_bug_an_fsync_after_another_has_failed_misses_a_write…` is now `an_fsync_after_another_has_failed_misses_no_write…`, with the same body.

## Waits for locks, and the pieces of a write (E7, H3, H7a)

`known_bug_a_dozen_user_ids…` and `known_bug_the_pieces_of_a_write…` have lost their prefix, and must now pass. The first also demands that such a wait gets its lock. Case H7a is now `fixed`.
## A fork that is kept (U5)

`known_bug_a_fork_that_began…` now passes, with the same faults, at protocol version 2. It used to demand that one of the two former members keeps the fork. It now demands that both do, and report it, before and after a restart.
## Cases M7 and U9

Both were `open`, and are now `timed`. Their scripts are unchanged. Their verdicts depend on the machine's speed, so as either `open` or `fixed` they would fail now and then.
Directed tests in virtual time show each cause, and what remains of U9.

## The new owner of an open directory (M4)

`known_bug_a_new_owner_cannot_change_an_open_directory` is now `a_new_owner_can_change_an_open_directory`, with the same body.

## A former member that is short of space (K2)

`known_bug_a_former_member_that_is_short_of_space…` now passes unchanged, and has lost its mark. A new expected failure has a disk that is completely full.

## The fault injector names a volume by its own path

`emberfs check` named the root volume by the workload's directory in it, when it asked for the primary or moved the volume. Those commands now
[follow links](../bugs/commands-ignore-links.md), which would have made them wait out a fault. It gives the mount's top instead, so the faults keep their timing.

## A review's check of the changes to replication and storage

An independent review compared the tests of dd2489f6, 3d18e840, 42455248, 0e4f4a38 and c5a4a94e with their earlier forms. The commits 2778c34b, 4956aabe and 419d854c change no existing test.

| test | verdict |
| --- | --- |
| The resumed import (I1) | As strict at version 2. It and the new test with restarting sources both failed when resuming was turned off. The fake disk now refuses an import that cannot resume, as a real one does, and still fails on any other mixture. Version 1 has lost its expected failure. |
| The store's `check_random_orders` | As strict. Its two earlier callers never take the new branch, and draw the same random numbers. |
| The fork that is kept (U5) | Stricter at version 2, with the same faults. Version 1 has lost its expected failure. |
| The patch's own flush (S3) | As strict. No assertion changed. |
| The expected failures of K2 and K31 | As strict. Their bodies are the same, and they must now pass. |
| Cases M7 and U9 | **Looser.** The scripts are the same, but `make test` no longer runs them. Run once each, M7 passed, and U9 missed its limit by 0.02 s. |

## The check of the last changes

An independent review read the lines that have been removed from tests and checkers since ad2749f7, and ran nothing. These are the changes that had no verdict.
A dagger (†) marks one that had not been recorded.

### Looser

| test | what was lost |
| --- | --- |
| Cases M7 and U9 | They went from `open` to `timed`, as M8a and M8b did, so **`make test` runs none of the four**. The directed tests have no kernel and no real disk, and would not notice another cause. What remains of M7 has no expected failure. |
| `no_page_or_end_of_file_outlasts_an_invalidator_that_is_killed` † | Its calls and its demand are the same, but its node now has the gate. A shut gate fails `sendfile` whether or not the files were poisoned, so this no longer shows the fix of [F4](../bugs/f4-killed-invalidator-leaves-stale-bytes.md). A second test now runs it without the gate, which restores that. |
| The tests of K49, with `Builder::favoured` | Their steps and demands are the same, but their conditions were eased after one had failed under load. They no longer show that a reload on a disk, or on a busy machine, ends within 3 s. The system was not changed for that, and the README lists it under K49. A third, `a_process_keeps_its_lock_file_through_a_reload` †, runs the same way, and has gained demands. **The change has been undone**, and they run on a disk at ordinary priority. |
| Cases S6, S9a, S9c and S9e † | They were expected failures on real nodes, and were dropped when their bugs were fixed. Their replacements test one crate each. The last three are back as `fixed` cases. |
| `emberfs dev` † | It now stands in for systemd's store of descriptors. So the tests that kill a whole node assume a service manager. One expected failure shows what happens without one. |

### As strict, or stricter

| test | verdict |
| --- | --- |
| The rule `Available` | Stricter. It still refuses every error before the first fault, and now refuses later ones. The simulator's excuses for C11, C14, C15 and K31 apply only to errors that the old rule allowed. The one for E17 has gone. |
| `emberfs check` counts damage as a fault until `fsck` passes † | It widens only the new rule's window, and excuses no slow call or wrong answer. |
| The simulator's recovery | Stricter, since the operator helps less. It skips the history's verdict after an accepted loss, but only the new mode `--harsh` accepts one. |
| `calls_that_go_by_the_kernels_size…`, `a_seed_always_gives_the_same_run` | Stricter. |
| The fault injector's paths | As strict. It draws the same random numbers, and names the same volumes. |
| The audit's judge of mail † | As strict. A message may be missing only if a client tried to expunge it, and clients do so only with the new setting `EXPUNGES`. |
| `a_fail_stop_program_is_killed_when_an_upgrade_fails…` | As strict. Only the call that forces the upgrade differs, and the program must still be killed. |
| The resumed import (I1), and the fake shared area | As strict at version 2, with the same 20 restarts and the same limit. Version 1 keeps the bug, and no longer has an expected failure for it. |
| The fork that is kept (U5) | Stricter at version 2. Version 1 keeps the bug, and no longer has an expected failure for it. |
| The patch's own flush (S3) | As strict. The replication tests' disk is stricter, since a crash can now undo a patch that was not flushed. |
| Root outside the pid namespace (E5) | Stricter. |
| The expected failures of C5, E7, E10c, H3, K2 and M4, and those of K31 † and L6 † | They have only lost their marks, or gained demands, and must now pass. |
| The expected failures of the backups' damaged pack † and lost top directory † | Each became one more case of a passing test, with the same damage. |
| Cases C1, U7 and O13b † | Each was replaced by a test on real nodes that must pass. |
| The engine's rig, and the replication tests' storms † | They can now pause a node or keep a proof. A test that asks for neither runs as before. |

## The review's script for V2

The script demanded that `volume create` succeed, as a step towards its bug. That command now refuses, so the script only runs it. Its verdicts are the same, and the argument `lasting` leaves out the first of them.
A second review agrees. Case V2a keeps the first verdict, and V2b the second. V2b would also pass if the command refused for a wrong reason.

## A deadlock on the primary's node (H7a)

`one_wait_of_a_deadlock_over_two_volumes…` has one more placement, with both processes on that node. A second review agrees that it is stricter.

## Changes that came with the last repairs

A second review found these unrecorded, and read them.

| test | verdict |
| --- | --- |
| `a_lost_way_to_a_volume_is_made_again_and_hides_no_file` (V1) | It has lost the demand that a step which may not displace a file leaves the name alone. Every step may now do so until the loss has been mended, so that case no longer exists. The other demands are the same. |
| `a_node_starts_although_a_user_fills_dev_shm_just_after…` (U10) | Stricter, with a third way to fill it. |
| `a_daemon_is_told_if_its_node_has_crashed…` | As strict. Its check has moved into a function. |

## A repair that was undone (V4)

`a_rename_between_two_links_succeeds_while…` is now an expected failure, with the same body, because its fix gave wrong answers and has been removed.

## The expected failure M8c

It showed its bug only on a busy machine. On a quiet one, writes and fsyncs mix at random, about half the calls need no commit of their own, and the longest took 4.6 s. Its flushes now take 100 ms in place of 30, its processes
arrive one by one, and it runs for 15 s in place of 6. The longest calls then take 10 s. The limit is still 5 s, so the case demands more of a fix than it did.

A second review read this change and those for V2 and V4. M8c and V2 are as strict, though M8c no longer has a crowd that starts together. V4's test guards less, as an expected failure does.

## Two links of one file (V4)

`a_rename_between_two_links_succeeds_while…` is a regression test again. Its stand-in for the engine used to answer every lookup with one file. It now holds two names for that file, because the mount asks for both at once.
The file's time still changes with every answer, and the three renames must still succeed.

## The expected failure M5f

It raced two threads for up to 30 s, so a run could miss its bug. It now holds the invalidator at its `F_SETFL` with `ptrace`, and sets `O_APPEND` just then. The demand is the same: the flag must hold, so the next write must append.
The case passed with a trial build whose gate left that descriptor's flags alone.
## The expected failure `a_stalled_backup…`

The fix asks the volume's primary, which that test does not have. So the test now gives the primary's answer itself, and also demands that the backup is refused. Its last assertion is the same.
`an_old_order_on_a_node_that_is_cut_off_does_not_make_a_new_volume_look_removed` makes that demand of real nodes.

## Verdicts on the tests that changed after the third check

Independent reviews read these changes.

- **Two links of one file (V4): stricter.** An expected failure became a regression test. `two_names_count_as_links_only_while…` later came to expect `ENOSYS` in place of `ESTALE` at version 1, which is still one exact error, and `before_version_2…` checks what a program sees.
- **The expected failure M5f: as strict for this gate, and more reliable.** It showed its bug in three runs of three. It traces only the invalidator's first `F_SETFL`, so a change that moved that call to another process would pass without meeting the race.
- **The engine's tests: as strict or stricter.** Seven expected failures became regression tests with the same assertions. `a_reload_keeps_a_lock_while_a_call_waits_for_another` now also checks that the wait outlasts the reload. The directed rig keeps a recovery table across daemons, but not across reboots.
- **The library's tests: as strict or stricter.** Three expected failures and the case V6 became regression tests with the same assertions. `a_permit_to_log_does_not_outlast…` gained the step that the daemon makes after each turn, and now also requires that the lock passes on in the end.
  The engine's rig and the simulator count every refusal as before, except those of a thread that is upgrading a descriptor.
## The tests of the objects' turns (O9)

Every backup now reads every object that it uses again, so objects no longer have turns, and `daily_backups_read_each_object_once…` has gone with the function that it tested.
The other three tests in `backup/scrub.rs` make the same demand of the same damaged pack. They no longer choose a pack whose turn is far off, and the one with a date in the future no longer lets 30 days pass first, which is stricter.
- **`a_stalled_backup…`: as strict, taken with its two new tests.** Alone it proves less, since it supplies the primary's answer, but it keeps its last assertion and also demands the refusal.
- **The operator's cases: as strict or stricter.** V1f, V1g, V1h, V2a, V2c and V5 became regression tests with their checks unchanged. V1i lost a step that had avoided a repeated volume number, and keeps its check.
## A former primary's uncommitted records

`a_former_primary_with_uncommitted_records_and_no_shared_area…` is now a regression test, with the same steps and the same demand. As an expected failure it ran at both protocol versions. It now runs at version 2, which the fix needs.

## A logged write beside a hung disk (K31)

`a_primary_whose_reads_hang_under_a_logged_write…` is now a regression test, with the same demand. It used to log a write that the node had never allowed, which no process can do.
It now first makes a write and asks for that permission, as the library's server does. With those two steps it still fails without the fix.

## The mount's stand-in for the engine

`a_create_that_loses_a_race_cannot_truncate_a_file_that_it_may_not_write` failed once [the primary came to judge such an open](../bugs/create-of-anothers-file.md), because the stand-in checked no permission.
It now checks an open or a truncation by path with the engine's own function, which lets a call without groups pass. So the test still fails if the mount neither leaves the check to the kernel nor sends the groups. The test itself is unchanged.
## The expected failure `an_open_whose_reply_is_lost…`

It demanded that the mount close the first handle, and had a stand-in for the engine. The fix is in the engine, so the demand has moved to a directed test there, which checks that the removed file is freed.
The mount's test now checks what that fix relies on: the open comes again, marked as repeated and with a new handle.
## The expected failures `a_lost_leased_write_is_reported…`

Both became regression tests, with the same steps and demands. One was renamed to say that the later change is another node's, which it always was. Two new expected failures show what remains.

## The expected failure `a_change_on_its_way…`

It became the regression test `a_change_on_its_way_ends_with_its_lock…`, with the same steps and demand, and a second case in which the lock is kept and the change must succeed. The two volumes' copies are now different machines
(`Rig::second_shard_of`). Otherwise the paused shard would read the time from the same machine's running one, and the test would pass for a reason that no real pause gives. Both volumes also run for a second after the pause, so that the kept lock can be renewed.

## The expected failure `a_handover_keeps_the_order…`

It became a regression test. Its body moved into a function, which it calls with its old nodes and with two other orders of them. The steps and the assertion are the same.

## The expected failure `the_path_of_a_descriptor_whose_file_has_been_renamed…`, and case V9

The first became a regression test. It now demands the right path, where it demanded any, and also renames a directory. A new expected failure has the rename by another process.
Case V9 is now marked as fixed, with the same steps. Its script gained an argument for case V9b, which shows what remains.

## Verdicts on the tests of storage and backups

An independent review read these changes.

- **A former primary's uncommitted records: as strict.** The steps and the demand are the same. It no longer runs at version 1, where the bug remains and now has no test.
- **A logged write beside a hung disk: as strict.** The assertion is unchanged, and the two new steps are those that a real process makes.
- **The objects' turns: as strict or stricter.** The deleted test checked only the deleted function. The other three demand the same of the same pack, but none of them covers the new pacing.

## Verdicts on the tests of opens, lock waiters and upgrades

An independent review read these changes.

- **The mount's stand-in for the engine: as strict.** The test still demands `EACCES` and an untouched file. The stand-in lets a call without groups pass, so a mount that had nobody check the call would still fail it.
- **`an_open_whose_reply_is_lost…`: as strict, taken with the new directed test.** That demands that the file is freed and that another handle stays open. It runs only at version 2, and the bug remains at version 1 without a test.
  Neither test checks that the repeated request keeps its id, on which the fix relies. [A run on real processes](../bugs/lost-open-keeps-file.md#attack) left no file behind.
- **`a_handover_keeps_the_order…`: stricter.** It has the same steps and assertion, must now pass, and tries two more orders.
- **`an_upgrade_and_the_call…`: looser, because its fix was [undone](../bugs/upgrade-and-call-wait-twice.md#why-it-was-undone).** The regression test became an expected failure with the same steps and limits, and the README lists the bug.
  It now stops at the first of its four cases, before its check of another process's read. No test was added for the `EIO` that the fix had caused.
## Replication's random tests, for seeds 910841 and 910936

No seed, limit, timing or workload has changed, and the same random numbers are drawn ([the causes](../bugs/two-seeds-of-replication.md)).

- The test gives `accept-loss` to a volume that lost a disk before another copy had first caught up (K36). A copy whose mark of that is written but not flushed used to count as caught up or not by chance. It now never does.
  So the test asks for recovery without the operator in slightly fewer runs. It still demands that those volumes lose nothing.
- The stand-in for the shared area ignores a `Forfeit` that follows a refused chunk, as the real one does. Its assertions are unchanged.

## Verdicts on the tests of the causal clock, reloads and replication

An independent review read these changes.

- **`a_change_on_its_way…`: stricter.** It must now pass, makes the same demand, and also demands that a change succeeds if its lock is kept. Making the copies different machines takes away an easy way to pass, and the extra second gives a late change more time.
  The primary still hears the former holder in that test. The two new tests cover a primary that hears only the next holder, or nobody.
- **The mark that has not been flushed (seed 910841): slightly looser.** A volume that loses a disk in that moment is now always given `accept-loss`, even if the other copy never crashes and keeps its mark. Such a run used to demand recovery without the operator whenever the random image kept the mark.
  That demand was wrong if the mark was lost later (K36), and nothing may be lost in either case. To be as strict, the test would give `accept-loss` only once a crash has really lost the mark.
- **`Forfeit` after a refused chunk (seed 910936): as strict.** The real shared area has no import under way after a refusal, and then ignores the request. The stand-in now does the same, and checks every other `Forfeit` as before.
- **The simulator's stop: as strict.** It now calls the daemon's own rule, `Engine::stays_for_takeover`, in place of a copy of the old one. Its limits and checks are unchanged.
- **The golden messages of version 2: as strict.** They record three new messages, and the second deadline of a guarded call. Those of version 1 are unchanged. The deadline changes an existing message, so builds from before and after it cannot be mixed at version 2, which no release has had.
- **The rigs and the list of cases: as strict.** They only gained functions and cases. `second_shard` and `report_space` do what they did.

## The mark that has not been flushed, again

The verdict above found this change slightly looser. The test now does what that verdict proposed: it gives `accept-loss` for an unflushed mark only if that copy's next crash has really lost it.

## `a_check_of_permissions_is_refused_until…`

One of its assertions demanded that a missed refresh of the mode alone put the size in doubt, which was [the bug](../bugs/new-mode-refuses-locks.md). It now demands the opposite.
The old demand has moved to `a_missed_refresh_puts_the_size_in_doubt_only_after_a_truncation`, which makes it for a truncation, alone and in four orders with changes of mode.

**Verdict of an independent review: as strict.** The steps and the demands about permissions are the same. The inverted assertion demanded a needless error: on real nodes, no lock had a wrong range after changes of mode and owner without that doubt.
The demand that matters, a doubt after a missed truncation, is now made with a real truncation, which the old test never had. The new test has a gate and the old one had none, but `may_have_missed_size` does not depend on that.
Neither checks that a lock is then refused. With an invalidator of 0.2 [it is not](../bugs/new-mode-refuses-locks.md#attack).

## Verdicts on the tests of lost leases and of copy-up

An independent review read these changes.

- **The two `a_lost_leased_write_is_reported…` tests: stricter.** Their shared steps and demands are untouched, and they must now pass. The new name is right, since the write is node B's and the `fsync` is node C's.
- **Case V9: stricter.** Without an argument its script has the same file, mode, call and control on tmpfs, and it must now pass. Only the text of its complaint has changed. Case V9b is an addition.
- **The fixes for `fallocate`, for `rmdir` and for dense changes among lost rows** only added tests.

## Verdicts on the tests of kept paths, upgrades and listings

An independent review read these changes.

- **`the_path_of_a_descriptor_whose_file_has_been_renamed…`: stricter.** It makes the same rename and must now pass. It demands the exact path instead of any, and adds a file with a similar name and a directory's rename.
  The new expected failure forks before its rename, which upgrades the file. So it shows a rename after an upgrade, and no test shows another process's rename of a file that is still lazy.
- **The fixes V20 to V24, and that for a volume's last good backup,** only added tests.
## Warnings of lost leases

- **`a_lost_leased_write_is_reported_to_a_node_that_has_changed…`: stricter.** It was an expected failure, must now pass, and tries two nodes and four orders ([the fix](../bugs/e10c-warnings.md)).
- **`a_lost_leased_write_is_reported_to_a_node_that_was_away_since…`: stricter.** It was an expected failure, and must now pass. It first lets the read leases go idle, so that it can also try a handover before the absent node's session has ended.

## The store's random orders, for seed 219

`imports_that_are_resumed_amid_damage…` failed at seed 219, which is outside its range, because a block could not be read at the very end. The store gave no wrong answer, and the fault was the test's.
It repairs each copy until one round finds nothing, but a round took only one step of the scrub, which is a megabyte. That copy was larger, so a flipped bit had never been looked at.

- **`check_random_orders`: as strict.** Its last repairs now follow a scrub of the whole copy. The seeds, the random numbers and the assertions are the same. Seed 219 is now the test `a_flipped_bit_beyond_the_first_step…`.

## Verdicts on the tests of rebuilt clusters, removal orders and the unflushed mark

An independent review read these changes.

- **The mark that has not been flushed, again: stricter than the first change, and in one corner still looser than the test before that.** `accept-loss` is now given only if the copy lacks its mark after its next crash. The seeds, random draws and demands are the same.
  But the watch does not end when the mark is flushed. So a copy that flushes it, is then moved away, and crashes later counts as having lost it. Ending the watch at the flush would close that.
- **The golden line of `removed.jsonl` in version 2: as strict.** It records the new field, and the others are unchanged. No release has had version 2.
- **The cases W1, W3b, W4b, W5, W7 and W8, and the new tests of backups and removals,** are only additions.

## The mark that has not been flushed, a third time

The second verdict found one corner still looser: a copy that flushed its mark, moved away and then crashed. The watch on a mark now ends as soon as it has been flushed, as that verdict proposed.

## Verdicts on cases W6 and W7c, and on the unflushed mark

An independent review read these changes, and ran both cases with and without their fixes.

- **Case W6: looser than the review's script.** That script demanded that the write is synced and is in the backup. It had to change, since its cut lasts until the backup ends, and a correct backup outwaits the lease.
  But the case now always takes its new branch, in which the write is lost and the backup has the old bytes. It fails without the fix, but would pass if `backup run` simply ended every lease and dropped its writes.
  Only the engine's tests show that a write is collected. To be as strict, a case would heal the cut from a timer after 0.5 s, and keep the original demands. Such a script passed three times with the fix, and failed twice without it.
- **Case W7c: as strict.** The steps, the limit and the demand are the same. It waits for the warning instead of the advice, and then follows the advice if it is there. Both are in one message, and the case fails without the repair.
  Like the original, it would pass if the warning never came, and it does not follow the new advice.
- **The mark that has not been flushed, a third time: stricter than the second change, and now as strict as the first verdict asked.** The watch is reviewed before every event, in the only loop that takes events, and that draws no random number.
  So `accept-loss` is given for a mark only if the copy crashed before it had flushed it, and then lacked it. This verdict is from reading alone.
## The simulator's stop stays for a silent lease holder

The simulator's stop copies the daemon's steps, and so gained [the stay for a recall](../bugs/reload-beside-a-silent-holder.md), by the same rule and with the same limit. Its checks, workloads and seeds are unchanged.
The tests in the daemon's `stopping.rs` now share the function that sets up a stop, and demand what they did.

The stricter script that the verdict on W6 asked for is now case W6b.

## The records of upgrades name a thread

`the_next_daemon_knows_the_close_that_ends_an_upgrade_and_no_other` now passes a thread to each call, since [a record names one](../bugs/v22-restart-forgets-an-upgrade.md).
It keeps all its assertions, and adds that another thread's close does not match.

An independent review read it. **It is stricter.** The three earlier assertions keep their order, their ids and their restarts. The new one demands that another thread's close does not match, and the next then shows that it did not use up the record.
The old test named no thread, so it never demanded that any thread's close matches. This verdict is from reading alone.

## Verdicts on the tests of warnings, summaries and the causal clock

An independent review read these changes.

- **`a_lost_leased_write_is_reported_to_a_node_that_has_changed…`: stricter.** It must now pass, and also demands that the writer gets no error and the other process only one. The new expected failure is a different case.
- **`a_lost_leased_write_is_reported_to_a_node_that_was_away_since…`: stricter in its demands, but its timing has changed.** It must now pass, with two lengths of absence. Both follow a new wait, so the original order, in which the node falls silent
  just after its `open`, is no longer run. It should be added as a third case.
- **`check_random_orders`: as strict.** Its seeds, draws and assertions are the same, and its last repairs end only when the whole copy is sound.
- **The engine's rig: as strict.** A node in two shards now takes its kind of clock from the first, which every earlier caller already did. Dates still stand at 1970 unless a test asks otherwise.
- **The golden files of version 2: as strict.** They gain the new messages, fields and entries. One sample of staged rows now shows `OpenFiles` instead of `EpochStart`, which other samples keep. No release has had version 2.

## Verdicts on the tests of the stay for a recall, and of two open remainders

An independent review read these changes.

- **The simulator's stop: as strict.** It has the daemon's new rule and limit, and no check, workload or seed has changed. A reload's disturbance lasts until the restart, so it is longer when the node stays, but what it excuses is decided as before.
- **The tests in the daemon's `stopping.rs`: as strict.** Their setup has moved into a function, with the new field at a value that keeps no node. Their inputs and expected times are the same.
- **Case K49r, the new tests in `leases.rs`, `deadlines.rs`, `fences.rs` and `orphans.rs`, and the rig's new query** are only additions. Both new expected failures name the message that they expect, so a failure of their setup would not normally pass for the bug.

## A node that was away since before a handover, again

The verdict above noted that the test had gained a wait, so that its original order no longer ran. That order is now its third case.

## Verdicts on the changes from 318cf4c3 to 28d0e504

An independent review read every hunk that removes a line of a test, a rig or a checker. Those that are not named here are moves, new signatures, or expected failures that must now pass.

| change | verdict |
| --- | --- |
| The audit: `ESTALE` in a `read` step | **Looser than it had to be, and restored.** It was excused on a faulty node for any file. Now only for one of a kind that loses its name. |
| The audit: `in_turn`, the straddler's window, `covered` | Stricter. Faults count only among a volume's copies, etcd and the caller. |
| The audit: `mixes` before `zeros` | As strict. A block of zeros passes only if a state of the file during that call had it. |
| The audit's default clock | Stricter: it now runs leases and logged writes. `STOPPED_CLOCKS` is still untrusted. |
| `deliveries_that_waited_for_the_lock_of_a_lost_node…` | **Looser.** An error after the loss of a writer follows from the wide fsync. But the case in which the primary is lost with an idle holder has gone, so nothing says what the waiters then get. |
| `a_lost_holder_of_thousands_of_files…` | **Weaker.** All its descriptors are later than the loss, so no error is possible. It needs one that is older. `a_loss_of_more_files_than_it_can_name…` has that, without a handover. |
| Replication's oracle, after an early release | **Looser, by design.** It takes the successor's word for when the old lease ends. The simulator judges the result instead, and catches the planted `IgnoreOldLease`. |
| `needless_errors` in `testing/history` | Follows the new rule. Each process, not each node, may get one error, also after the loss of a node that had only locked the file. But only on a descriptor from before the outage's end. |
| fsx on the bare mount, and the harness's `transfer` | **Looser, because the product is narrower.** `sendfile` from a writable descriptor beside a thread is refused. A seeded test through a descriptor for reading replaces it, and the gate's tests use such descriptors, so a refusal does not pass them. |
| The tests of the causal clock | As strict at version 3: `directed/revocation.rs` has each case, and both expected failures now pass. **At version 2, stopped clocks have lost their protection and their tests**, until the cluster is finalized. |
| Two tests of a reboot in `exits.rs` | As strict. They are now for version 2, and `…when_its_node_is_back_at_once` covers version 3. |
| `an idle volume is silent` | Replaced by an exact count of probes, which does not grow with the volumes. |
| `a_killed_fsync_at_another_machines_primary…`, `an_fsync_fails_if_a_change_to_the_names…` | As strict. The first keeps an old descriptor, and the second leaves out a sync that would now commit the rename. |
| Case S9b | As strict. The damage is aimed at what the comment always named. |
| Tests that need a lost write, and T2 | As strict. The bare mount no longer returns before a commit, so they run under the library, and `is_under_library` demands that the second run passes. |
| `damage_to_any_object…` | As strict. Catalogs are all garbled instead, and must change nothing. |
| The simulator | Stricter: the excuse for C14 has gone, and writes are logged only with the engine's leave. |
| Tests without the gate or `CAP_SYS_PTRACE`, of old kernels, of an ordinary user's cluster, and at version 1 | Gone with their modes. `node/requirements.rs` tests the refusals. |

The two weaker engine tests have since got their cases back. These changes came later:

| change | verdict |
| --- | --- |
| `caches_beside_logged_writes…` | Its least share of logged writes is halved, over three times the seeds. So it demands more of them in all. |
| The metric of fsyncs in `monitoring.rs`, the lists of tests that map, the HTTP ports | As strict. |
| The audit: `follows_lost_lease`, and a `sendfile` that was cut short | **Looser, and written by this reader, so they need another.** [The fifth check](promise-check-5.md) has the reasons: findings 6 and 2. |

## Verdicts on the changes from ce5f6ec4 to 9e1a2526

An independent review read every hunk that removes or changes a line of a test, a rig or a checker. Those that are not named here are additions, moves or new signatures.
The verdicts are from reading.

| change | verdict |
| --- | --- |
| The audit: a `sendfile` that was cut short | **Looser than it had to be, and restored.** Any short count excused a torn write. Now only one near a restart of that node's daemon does, and a mutation guards that. |
| The audit: `follows_lost_lease` | **Looser, as D57 requires, and a little wider than its cause.** It also excuses a writer on the bare mount, which now returns its lease at once, and a loss that had ended a few seconds before the write. It excuses only an fsync's error, never an answer. We left it, since that lease still exists for a moment. |
| `nobody_can_make_the_node_wait…` | **Looser, and since restored.** It no longer sent a descriptor to the channels' listening socket, because the node hung up without reading. But hanging up closes an unread descriptor too. |
| Dovecot's `command startup failed, throttling` | **Looser, narrowly.** One killed worker excuses it on that node, for any service and at any time. No check of the mail has changed. |
| `users_are_served_at_their_primary…` | **Looser, because the product is.** Deliveries follow a move after a second. `no_delivery_bounces…` covers that second. |
| The simulator's `losing_a_holder` | As strict for what it is for: only now does it catch `HideLostLease`. Contenders that write before they fsync still run under random faults, but no longer under this aimed schedule. |
| The engine's rig: `kernel_passes_sync` | As strict, and now like real kernels. The simulator sends no call as the kernel, so it never runs the rule that such a change is committed first. |
| `a_lost_holder_of_thousands_of_files…`, `…a_lease_that_was_lost_with_a_primary…` | Stricter. The first has older descriptors again, and one must fail. The second must now pass, through two handovers. |
| `a_user_that_takes_every_channel…` | Stricter. It runs under a lower limit, and demands that the limit was reached and reported. The test of the shares has moved to `roster.rs` with its numbers. |
| `channels_to_one_shard…` | Gone with the limit for each shard. `thousands_of_idle_processes…` has more channels of one user, and allows no fallback. |
| `Liar`, and `no_write_is_logged_after…` | As strict, and stricter. A forged write is still logged before the node judges it, and going idle must now revoke. |
| The test of the handshake | It followed a rule by which the libraries of 0.3 and of today each refused the other's daemon. That rule [was wrong](promise-check-6.md#findings), and has gone. |
| The test of `sendfile` among random writes | As strict on the mount. Under the library it no longer makes the raw system call, which a lazy descriptor does not support. |
| `takeover.rs`, and the slow deliveries in `monitoring.rs` | As strict. They run under the library, since only it still writes under a lease, or leaves an fsync anything to wait for. |
| The simulator's file mode, and its warm area | As strict. The mode lets walks open the files. The area is warm only while a direct answer is checked. |
| The test of a note that 0.2's supervisor left | Gone with that code. |
| The tests' Dovecots, which hibernate and no longer poll; `common_tools_need_no_mapping`; `the_library_s_numbers_look_free`; `guides.sh` | Stricter. |

## Verdicts on the changes since a0bc3571

An independent review read every hunk that removes or changes a line of a test, a rig or a checker. Those that are not named here are additions, moves or new signatures.

| change | verdict |
| --- | --- |
| `a_directorys_watch_hears_the_writes…` | Stricter than the expected failure, since the event must now come. It no longer demands the event before that of a later delivery, which is not promised. |
| `a_takeover_a_reload_and_a_dead_notifier…` | Stricter. Only the reload may give further rescans. |
| `a_client_in_idle_hears_of_mail…` | As strict. Their sessions hibernated only by chance, and now never do. So hibernation is tested only with a Maildir and lazy descriptors. |
| `two_queued_renames…if_the_younger_goes_first` | As strict, as a pair. The unit test keeps the lookup of 3 s, and the test on a real mount keeps the limit of 5 s. Neither runs the engine. |
| `two_queued_renames_whose_cancellations_are_lost…`, cases V1i and W7b | Stricter. They must now pass, and V1i checks every node. |
| `an_unlisted_backup_is_found…` | Stricter. It stalls the real writer, also of the first catalog. A blind write would still undo an entry, but no node of this release makes one. |
| `without_settings_a_volume_is_not_removed…` | Stricter. It demands the refusal, and then the file. Three other tests give `--skip-backup` to reach their old state, and one has taken over the check of the warning. |
| `processes_that_wreck_their_logs…` | Stricter. The key and one hostile file used to pass. |
| `every_eio_is_counted…`, `a_thief_who_can_still_write…`, the relay of case V7 | As strict. Each waits longer before the same demand. |
| The takeover benchmark's move back to its primary | As strict. No limit has changed, and the fault now meets a primary. |
| `a_volume_that_cannot_commit…` | Stricter: under 0.3 of the journal, where it was 0.4. |
| `a_commit_costs_one_message_each_way…` | As strict. The count is still exact. |
| Replication's `expect_two_copies` | As strict. A forged removal names no copies, so any commit then failed. It now demands two of the three founders. |
| The simulator's walks, packs and `is_sound` | As strict. No rule of the checker has changed, and a bare copy counts as damaged only where there are packs. |
| The four property tests with a fixed seed | As strict in one run. Repeated runs no longer try new cases. |
| The tests of `polling.rs`, the helper for io_uring, case M5f | As strict. |
| The benchmarks' expunge | Stricter. A message that has vanished now fails the final check. |
| The audit's new rule that a node must have packs | As strict as its purpose needs. It now spares only a node that holds none of the audited volumes. |
| `an_erased_marker_is_nowhere_after_the_runbooks_commands` | **Looser than first written, because the product is.** It found the marker in the journals, and no longer searches them. The command names that remnant, but no test expects it. |
| `after_a_reload_a_poller_waits…`, cases C5 and V9, the audit's machines | As strict. Their set-up has moved or gained options. |

That review then changed these, so **they need another's verdict**:

| change | reason |
| --- | --- |
| `hibernated_clients_hear_of_mail…` hibernates after 5 s, not 1 | A delivery's first step wakes the session. If its last came 0.5 to 1 s later, Dovecot dropped that event. Each delivery still waits until both sessions have hibernated. |
| The tests of Exim and OpenSMTPD wait for any number of deferrals, not exactly one | A retry adds one. They now also demand that nothing is bounced. |

## Five later changes, judged by reading

| commit | verdict |
| --- | --- |
| d9b5cd46, 69b11189 | As strict. |
| 2d5e287a | Stricter: it demands exactly two tables. |
| c0a1d703 | Slightly looser: one or more deferrals in place of exactly one. It now forbids bounces, and the inbox stays exact. |
| 38e662a3 | The same assertions, now only for streams, and a new test for messages. No test shows a throttled writer becoming a stream. |

## Verdicts on the changes since ae5a5603

An independent review read every hunk that removes or changes a line of a test, a rig, a checker or a benchmark.

| change | verdict |
| --- | --- |
| `emberfs check` times a slow `opendir` apart from its listing | Right, since promise 5 is about each call. Either part still fails at 5 s, and a listing must be fresh as of its later start. That the one failure was two calls is inferred. **But it was looser than it had to be, and is restored:** it opened the directory again, so no stream that had been opened through a takeover was ever read. |
| The simulator's drain waits for every shard | As strict as the daemon needs. `Shard::drain` answers after the last shard, so the old order could not happen. The mount's drain names no process, and is as prompt as before. No rule has changed. The simulator cannot show that the daemon keeps that order. |
| The simulator's invalidator makes a lookup | Stricter. It showed Y10. |
| The simulator's `is_whole` | Stricter. It wants the same five sixths of a lease, and no more than the term. |
| `bench server --idle` draws its arrivals before the run, and reports after it | As strict. The polls, their times and their errors are the same, and only the benchmark's own work has gone. Figures from before and after cannot be compared, unless both runs use the new benchmark. |
| `bench mail --burst-live` | Nothing changes without it. With it, an expunged file has only its size and one message checked, as its help says. Light mail and the files that remain are checked whole. |
| `an_erased_marker_is_nowhere…` searches the journals | Stricter at its end. **Looser at its start, and restored:** a marker in a journal counted as a copy, so the erasure could begin before a shared area had anything to erase. |
| The same test waits twice for its first backups | As strict. That is set-up, and the schedule does rest for as long as one wait. What set it back is not known. |
| `wait_for_repair` waits for its count | As strict. The demand is the same, and the count follows the bytes. |
| `an_erased_marker_is_nowhere_once…` | Stricter: an idle backup must upload nothing. |
| `a_poll_whose_turn_is_late…`, once an expected failure | **Looser, and restored.** Only a poll that had queued could fail, but any poll could pass. It must now queue, and give the right answer. The poller times its own call, so a late thread of the test cannot fail it. |
| `reads_that_queue_for_a_slow_disk…`, likewise | **Looser, and restored.** Its seeks were shortened, and nothing showed that the queue still outlasts a call's deadline. That is now demanded. |
| `a_joining_node_that_keeps_losing_power…`, likewise | As strict at version 3. **But I1 stays open at version 2, and had lost its test**, which is back. |
| `a_directorys_watch_hears_of_a_file…`, likewise | Stricter. The same body must now pass. |
| `scripts/lose-site` | **Looser, and restored.** Its load ended before the site came back, so no call met the handovers. It also looked for each message anywhere in its file, so a repeated or misplaced one passed. |
| `chunks_are_large_only…` | **Looser, because the product is.** A chunk holds 8 ms in place of 1, so it is no longer of the least size at the least rate. |
| The map's example `site` | A lighter load, because the product's is: its new delays are those of `pre_vote.rs`. |
| `scripts/rebuild`, `bench floor` | As strict. The first measures another load, so its older figures cannot be compared. |
| `a_lock_outlasts_its_killed_holders_write…` first gets its tag | As strict. The assertions are the same, and the write is now really on its way. |
| The simulator's drain waits for throttled writes | It now has the daemon's order, and no rule has changed. The daemon admits those writes at once, where the simulator waits for them. |
| `slow_echoes_give_way…` | **Looser, because the product is.** Any event that is ten seconds behind becomes a rescan. The test demands that exact point. |
| Two new tests of the pacer | Gone with the faster pacer that they tested. |
| The audit excuses an fsync's error after a lost lease under `confirm_within_ms` (3fec377b) | **Looser without its cause, and restored.** Such a node keeps no file leases: `take_grants` returns them all, as on any guest. The one error that it excused is unexplained. The node may have been paused before it could return one. |

The restorations only add demands.

## An independent review of those restorations

| change | verdict |
| --- | --- |
| `slow_echoes_give_way…` (4163d297) | As strict as the product now is. The old case showed that renames within a directory are spared the limit of one second. A queue of 9.9 s still shows that, and the cut at ten seconds is demanded exactly, after 25 events. |
| The audit's `has_leases` (5c56c71f) | An exact revert, and so as strict as before. |
| The listing after a slow `opendir` (4940e65f) | Stricter. The stream that was opened during the fault is the one that is judged. |
| `an_erased_marker_is_nowhere…` (417eae83) | Stricter. The wait leaves out only the file named `journal`, and the final search still includes it. |
| `a_poll_whose_turn_is_late…`, `reads_that_queue_for_a_slow_disk…` (bc722016) | Stricter. The limit is the same, and a failed assertion in the child fails the test. A poll that never ends is now caught by the runner's timeout. |
| I1's expected failure (5165aafa) | Added. It shares its steps with the test that must pass at version 3. |
| `scripts/lose-site` (faf88600) | Stricter. A synced message must be there once and in order, and no fsync may fail while primaries move. |
| `the_lease_term_changes_under_load…` (71f8334f) | **Looser, narrowly.** After the kill, `lease-term` is repeated until it succeeds. Its first answer must still be right, which is what the test is for. No promise covers an operator's command during a takeover. |

## Verdicts on the changes since 7ee82d75

An independent review read every hunk that changed or removed a line of a test, a checker or a rig. It ran none of them.

| change | verdict |
| --- | --- |
| The audit's plans that freeze a daemon for over 3 s | **Looser without any edit, and restored.** The new watchdog ended each freeze just after the lease had expired. Four plans now stop the supervisor too. That restoration has been neither run nor reviewed. `random-plan` leaves its freezes to the watchdog. |
| Cases V6 and U8, and `freeze` in `scripts/audit` | As strict. They stop the supervisor too, so each freeze is as long as before. The other cases freeze briefly, freeze a whole node, or have `restart = false`. |
| The audit's excuse for `ESTALE` | Stricter. It went by the kind of file. The rule `reclaimed` now demands a recorded loss of the file's last name, and a node that was unreachable. |
| The audit's verbs `stop`, `backed-up` and `migrated` | Only the new plan uses them. |
| `migrate.plan` | New, but **narrowed after its first run failed.** It has no movers, since 0.2 itself gave them `ESTALE`, and it deletes 0.2's stale lock files, as the runbook now says. That such a lock outlasts the migration is a known issue, and is not fixed. |
| The simulator's `damage_journals` | **It injects slightly less, and rightly.** It was always meant to leave each record with one member, but counted a copy that a finished move had replaced. Its checks are the same. |
| The simulator's write tokens | Stricter: opens can now bring one too. |
| The simulator's and the rig's probes of a process | As strict. By default a process seems alive until its exit is reported, as before. |
| `slow_echoes_give_way…` | As strict as the product: a rescan now comes after four seconds, and that point is demanded exactly. |
| The pacer's tests | **Looser, because the product is.** A rebuild may now add 0.5 ms to mail's p99. Ageing keeps the four old assertions. |
| `cleaning_is_slow_only…` | As strict. The same three inputs must choose the same paces, which now have names. |
| The hibernation test's `process_min_avail = 0` | As strict. That was the default under which it was written. Hibernation with the example's spare processes is not tested. |
| `guides.sh` | Stricter: it has users in both formats. |
| `Rig::isolate` | It replaces eight copies of one function. It was written during this review, as were the expected failures of C5 and C17, so no other has checked them. |
| The audit's `thawed`, `offset` and unfinished restores | Stricter. A freeze excuses errors only while it really lasts, and the other two are new rules. |

## A second review of those changes

Another independent review read the changes to tests from 7ee82d75 to 495c22b1, and agrees with the verdicts above. These are the ones that those left open or did not name.

| change | verdict |
| --- | --- |
| The four plans that stop the supervisor too | As strict: the times are the same, and a stopped supervisor excuses nothing. In runs of `renewals` and `w-appenders`, each freeze lasted its whole 7 or 6 s. |
| `s-machines.plan` | **Looser without any edit, and restored.** Its freeze of 4 s had been missed. Those of `q-upgrade` need nothing, since their supervisors are of 0.3. |
| `resumes.plan` | **It could have become empty, and is now stricter.** Nothing showed that its faults met a rebuild, which may now be 75 times as fast as the plan's floor. Narrow links now bound the rate, and a fault before or after the rebuilds breaks `unproven`. On a busy machine, the old plan's rebuild still outlasted its faults. |
| The expected failures of C5 and C17 | Sound. Each runs in virtual time, expects the message of the one assertion that shows its bug, and shares that assertion with a test that must pass at version 3. They cover two of C17's four effects. |
| `a_flock_that_overtakes…`, `Rig::isolate`, the tests of `InodeQueues` and `ChannelPool`, `files_in` | As strict. Only names and places have changed. |
| The simulator's `damage_journals` | As strict as its rule. It also spares a record while a restored map is behind. Both large sweeps still demand 100 damaged records. |
| The tests' userdb with `allow_all_users` | As strict. Their passdb already took any name. |
| `processes_cannot_hide_a_delay_of_commits` | As strict as the product. It still demands exactly the floor. |
| `a_wrong_setting_fails_the_doctor…`, and D106 | Stricter. |
| The audit's `seeker` and `offset` | New. The offset of an append that was lost is not judged. |

That review's own changes to `s-machines.plan` and `resumes.plan` have had no second reader.

From 495c22b1 to ab1b4b2d, no other test lost a line of its demands. The mount tests' `crowd`, `guides.sh` and the doctor's test are stricter, and the rig's probe now also counts its polls.
L18's new expected failure depends on a race, for which it has 1,000 tries.

## From 1156deb3 to 61596be8

The [independent tests of the fixes](independent-tests-of-0.4.md#of-the-first-fixes) read the changed tests. Most changes follow from three fixes: a file that a kernel has open takes no logged or leased write,
`close` and exit wait for the commit, and a descriptor fails for good after `EIO`. All were judged as strict or stricter, except these.

| test | what was weaker | now |
| --- | --- | --- |
| `closing_copies_of_a_descriptor…` | Real descriptors had 24 rounds in place of 300, and none from a raw `open`. | They have 60, of both kinds. The 300 are on lazy descriptors, which alone still log writes. |
| `an_fsync_fails_if_a_change_to_the_names…` | Three cases ended before the `fsync`. | They run it beside the pending change, and check that the change was made only if it succeeded. |
| Restores of version 2 | Nothing asserted that one can end without a warning. | A test does. |
| `lose_a_write` | It did not wait for its `close`. | The two tests of the fence do. |
| `rewrite_elsewhere` | It no longer had a process without an exit guard. | It has one again. |
| Three tests in the library's `exits.rs`, `faults.rs` and `hostile.rs` | They avoid an exit that waits for a frozen daemon, and none bounds that wait. | Unchanged |
| Lock files, and the recovery table | No test reaches an override under a primary of 0.4, or a table of 0.4 with unrecorded files. | Unchanged |
| The library's `offsets.rs`, `lazy.rs` and `releases.rs` | Each covers a little less. | Unchanged |

Those repairs have had no second reader. Nor have the later changes to the cases E10r, E10u, V7, O13f, MA3, MA5b, NT11 and ST1, to the test of the guides, to
`a_fail_stop_program_is_killed_when_an_upgrade_fails…`, or to three engine tests in which a dead caller's cancelled change now ends with `EINTR`.

`reloads_in_quick_succession_fail_no_call` was [weakened](../flaky-tests.md#reloads-in-quick-succession-y24) until Y24 was fixed.

## Since a3776512

### Judged by the independent tests of the fixes

[Those tests](independent-tests-of-a3776512.md) read the edits that came with the fixes which they attacked. They found nothing lost where only a name, a signature or the mark of an expected failure had changed.

| change | verdict |
| --- | --- |
| fsx on the bare mount has no `copy_file_range` | **Weaker**, because the product is (BM5). |
| AL6's control has `O_DIRECT`, and `many_open_files.py stale` opens read-only | As strict for their own bugs. Both avoid BM5. |
| Case CO6, unedited | **Weaker in effect**, since `volume move` now refuses before the handover. Case CO6b has been added, and reaches it. |
| `at_version_2_a_deadline_stops…` | **Weaker** for guests. It no longer shows that a timely write under a lock succeeds, since that is now refused (C17). |
| M14's test in the mount | **Weaker alone**: it checks the list, and not its effect. That is left to `opens_that_fail…`, which the check did not run. |
| M13's two tests | Together as strict. The one that passes shows only that a request was made. |
| F8-race's test | It demands a stricter answer. But `await_sleep` hides that a caller which is still running gets `ESTALE`. |
| E18's test of 30 writers, and its expected failure with 150 | Stricter. Neither covered refusals, which case BM1 now does. |
| Two tests in `s3.rs` wait for the catalog's entry | As strict. They can no longer meet a store that freezes before that. |
| `a_change_that_has_been_sent…` runs for 5 ms first | The same assertions. The child no longer ends in the instant of its change. |
| The simulator's limit for recovery, three tests in `lagging.rs`, and case BC1 | **Weaker**, as the review below also found. S8's two tests ignored whether the import was withheld, and now assert it. |
| The journal's `crash.rs` | Stricter about damage. It drops the direct check that no marker is written before its flush. |
| The engine's rig, replication's `disk.rs`, and case H7-reload | As strict |
| D1's three tests | As strict, but they missed BF2. |
| `pass_token`, `lock_files.rs`, case O1b, `a_migration_refuses_running_nodes…`, `a_finalized_cluster_of_release_0_2…` | As strict. O1b can no longer use the programs of 0.2. |
| `a_node_that_missed_finalizing…`, `known_bug_until_a_migration…` and `known_bug_a_restart_s_wait…` are removed | Fair. The first two states are refused now, with tests, and a test on real nodes replaces the third. |
| `reloads_in_quick_succession…`, `a_node_on_an_unmigrated_directory…`, `only_the_operator_restarts…`, `run_with_old_map.py`, F8-restart, `unhooked.txt`, cases SH9, AF7b and AF2d | Stricter |

### Judged by a later review

It wrote none of these changes. It read the Rust tests, and did not run them.

| change | verdict |
| --- | --- |
| The simulator's limit for recovery (00bfd145, 85ed6545) | **Still looser, narrowly (W26).** It was raised after seed 18 of `--packs` had failed, against our rule. It is 8 ms for each chunk of the largest store, if that is over 20 s. It now applies only if some import is under way at 20 s. But that import may be stalled, or have begun late, and the time is given to every volume. |
| Case BB4 founds its cluster at version 3 (e7985a41) | **Weaker.** The original's bug remains after `finalize`. Case BB4b has its steps. |
| The engine's rig makes instant flushes follow each other in one step (ca70fb93) | Fair, although it changed the timing after two tests had failed. The real flusher does not wait for the engine either, a flush that takes time still takes it, and no limit changed. But those tests say nothing of what the second flush costs. |
| The journal's `crash.rs` (ca70fb93) | Stricter. The new offsets damage the same records, and the sweep of pages is as wide. The merged test adds a busy and a full journal. It accepts any report of damage, where one of its halves demanded exactly one entry, which `damage_to_a_confirmed_entry…` still does. |
| Three tests in the store's `lagging.rs` accept the loss (ae5b8f63) | **Weaker, because the product is.** They are as strict about what an import keeps and drops, but no longer show that it ends without the operator, which is the cost of S8's fix. |
| `a_failed_write_gives_its_directory_a_rescan…` (cd1e3725) | Stricter. It demands an urgent rescan, and still none before the write is made. |
| `a_volume_remembers_its_latest_erasures…` (df4e40b6) | As strict. It tests both sides of the new bound. |
| `a_table_that_was_full_is_empty…` (087c2dd7) | As strict. It had demanded an error of `syncfs` where no change was lost, and now forbids it. |
| Case RT1 waits for the quota (df4e40b6) | As strict, since the wait comes before the trigger. The case lacked the original's check that the marker exists, which we added. |
| Cases RT0, RT6 and RL6, against the originals | RT0 is stricter, and the others are the same. |
| Case BC1 passes if `doctor` refuses the reload (8e044f5a) | **Weaker.** It now ends before any delivery, although the errors remain. Case BC1d has the original's steps, and still shows them. The engine's test that stands for BC1c shows only that the change waits, and not that it is then made. |
| Case BF2, against the original | **Weaker.** It newly demands the first error, but excuses the second reload, and has the bystander retry. At a54739b8 the original still fails, with `EIO` after all five restarts, although `syncfs` is mended. What remains needs no full table, and a3776512 has it too: a refused lookup does not count as the report of a fence. The new expected failure BF2b shows that. |

**Removing J1 from the suspected bugs was right.** The manual of 1156deb3 already said that a lock is lost by its taker and by those who share the open file, and a test there demanded that other children get no error.
So no promise was narrowed. The journal's comparison with a killed parent is not exact, since here the parent lives on, and may be waiting for that child. A program that locks for its child must pass it the descriptor of a `flock`.

## Since 44dbb9e9

The verdicts are with [the attacks on those changes](attacks-after-release-0.5.md#the-changed-tests).
