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
- **The drill has one new excuse**, `already exists, rebuilding index`, which a stale read of the map index
  could also cause. And a worker may be killed on any node, where before it could get `EIO` on any.

Otherwise the drill is much stricter. Every line that is not expected fails it, the excuses for a second
`SELECT`, a doubled letter, a half-written message, `Duplicate file entry` and crashes are gone, and each
fault meets each format. That settles what the first check said of it above, but for mdboxes being made first.

## Looser about time alone

`emberfs check` no longer limits how long the whole reading back may take, only how long it may go without
an answer (c764872). No promise is about that total, and each of its calls is still held to five seconds.
The same commit is stricter: a reading that began before the last change no longer counts.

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

# Noticing a restored map, and claiming early

These were changed by whoever changed the code, and nobody else has judged them yet.

| test | change |
| --- | --- |
| `a_volume_that_the_map_forgets_while_its_nodes_are_down…` | It runs `emberfs confirm-map` before it reads the old mail. The volume used to start without, on the word of whichever node put it back. |
| The simulator's restores | They are all snapshots now, so an operator confirms the map once every node has been heard. No backup and no disk is spared any more, and there is one from before the first start. A map that goes back without a trace is left to replication's scenarios and random test, which are unchanged. |
| `a_claim_that_cannot_win…`, `late_copies_of_a_claim…` | A claim now comes before the promise ends, so their set-up brings the late records sooner, and then waits for that end. Their limits count from it, as before. |
| `move_replicas_unheard`, in `restore.rs` | The moves are quicker, as a copy that is cut off now reads the map sooner. It asserts that both have heard nothing, which it used to assume. |
| The replication world's oracle, at a promotion | Seed 1284 of the bypass's random test failed at 62632b8 with "committed beyond a gap": the new primary had digested a record ahead of the commit, and the oracle saw only the tail after it. It now takes such records as served too, and demands that the opening be on two disks. That seed passes at that commit with this oracle. |

# The changes for the five seconds

These are their author's account ([deadlines.md](deadlines.md)), for another to check.

| test | what changed | |
| --- | --- | --- |
| The checker's **Deadline**, which the simulator shares | The 5 s no longer start again at a second fault, and a slow disk no longer doubles them. | stricter |
| The recorder's read | It reads on if the count ends exactly where the kernel cuts a read at 1 MiB, and records the whole or the error. Any other short read is still judged as the end of the file. Reading on after *every* short read would have hidden a stale size. If the second piece fails, the first is no longer judged. | as strict, but for that |
| The simulator's reading back | It begins no sooner than 750 ms after the last call that waited over 250 ms, lock waits aside. Seeds 1164 and 21585 began it sooner, and a call that had to wait was taken to have queued behind that one, as designed, and got `EIO`. Other runs are unchanged. | looser, narrowly |
| `descriptors_and_locks_on_other_machines_carry_on…`, `waits_for_a_journal_that_stays_full…` | Their pauses count from the term and the deadline, with the margins that they had. | as strict |

# The changes for full journals

Judged by their author only. They have yet to be checked by another.

**The replication world's oracle for digests.** It took every digested record to be in the stream for good, and
so demanded it on two disks at each swap of the map. That is no longer true of a batch that bypasses the journal, until
its checkpoint: the oracle failed the new scenarios with "is on 1 of the copies". Records that the node knows to
be committed, which were all of them before, are judged as they were, at once. Any others must be on another node's
disk when they are digested, and join the stream as soon as they are durable. Its journal also takes an opening
when full, as the real one now does. So the two tests of journals too full for an opening no longer need the rule
that they were written for, and `scenarios/full.rs` asks more of the same situation.

**`jobs_wait_out_a_disk…`.** It took the warning that space is low for a sign that the ballast had gone. But the
warning comes at 7 MB and the ballast goes at 3, so a look at the disk while it was being filled gave the one
without the other. Now it waits for the ballast to go, still with no job to prompt that, and then for an empty job,
which cannot end before the blocks are free. The rest is unchanged. On a very busy machine the old test failed 8 of 60
runs at that line, and the new one none. With the filling paused at 5 MB, it was 10 of 10 against none.
