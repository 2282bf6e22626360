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
| The clean stop | The write cannot commit until the cut is healed, and must be on the heir. |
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

## Changed with the rosters, and not yet checked by another

`former_copies_that_take_over_under_a_restored_map_do_not_dismiss_the_true_ones` asserted that the
stream forks, and that the true copies then survive. `former_copies_do_not_take_over_under_a_restored_map`
replaces it, and demands that there is no fork. The random test of replication and the simulator now
restore maps that they used to avoid. That adds faults, and so changes what each seed does.

## Changed with staged imports, and not yet checked by another

- `a_half_imported_copy_passes_on…` is now `a_copy_that_cannot_be_read_passes_on…`. A repair no longer
  leaves a copy half imported, so it hangs the shared area while one is put in place. The primary is due
  at the same time. It now also asserts that this copy is ahead, and is still unreadable afterwards.
- `a_repair_leaves_a_source…` waits for something to be staged, where it waited for a copy to be
  incomplete. It fails if imports are applied as they come.
- The store's tests unstage after an import, and forfeit where they are about an incomplete copy.
- The simulator compares copies only once none is unpacking: 5 of 5,000 seeds had compared one that was.
  A quarter of its seeds, and two fifths of the random test's, have faults added. None was taken away.

## The mail drill, made stricter; not yet checked by another

The excuses above for a second `SELECT`, a doubled letter, a half-written message, `Duplicate file
entry` and crashes are gone ([mail.md](mail.md#taking-the-excuses-out)), and so is the silence about
lines that named no damage. Its mdboxes are still made first, and their recovery is still allowed.
Three things are new and could hide something. A worker may be killed on any node, where before it
could get `EIO` on any. Each LMTP worker serves one connection. And the example now gives each mdbox
delivery its own file, so only the benchmark's test shares one, and it injects no fault.

Four directed tests of the fences for Dovecot's lock files went with those fences, as did the end of
a fifth, which demanded a second error. A test of `fail_stop` on real nodes takes their place.

## Not yet checked by anyone else

**`waiters_are_served_in_order_of_arrival` (6ad5fe8).** It started the next waiter once the last was
asleep. With the library, a thread also sleeps for the answer to its first try, before it is in any
queue, so the next could really arrive first. It now waits until the thread is asleep *in the blocking
system call*. The arrivals and the order that is demanded are the same. The window was found by reading.

## A planted bug that chance stopped finding; not yet checked by another

`SkipEpochCheck` showed in about one seed in a thousand, and after changes to routes and their timers
in none of 3,000. Its runs now also have a primary that is heard again just as it is replaced
(`with_unwitting_primary`); a first form of that script showed it in 19 of 300. The rule that must be
broken, and the demand that the same run is clean without the bug, have not changed.
