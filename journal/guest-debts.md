# A guest's confirmations: as debts, or until the next pause

> - **Problem.** With nodes 1 ms apart, a guest took 99 ms for a delivery and 624 ms to fetch 100 messages, against 11 and 8 on bare metal.
> - **Options.** Let a process that defers owe its confirmation. Detect pauses through KVM's clock records, and rely on a confirmation until the next.
> - **Decision.** Both. The debt is exact, and Dovecot's example uses it. `detect_pauses` is much faster for reading, but rests on what KVM does not promise, so it is off by default.

## What each gains

These are round trips in a row, commits included, from `emberfs bench operations` with 100 items. All three columns [defer](deferring.md) their commits.

| | each call confirmed | debts | `detect_pauses` |
| --- | --- | --- | --- |
| a delivery | 57 | 4 | 4 |
| a login and `SELECT` | 36 | 5 | 1 |
| `FETCH` | 118 for 20 | 91 | 1 |
| `SEARCH` | 124 for 20 | 1 | 0 |
| `COPY` | 187 for 20 | 8 | 7 |
| `cp -r` | 51 for 20 | 7 | 1 |
| `find` | 39 for 20 | 123 | 0 |

Debts cannot help `FETCH` much, since Dovecot writes to its client after nearly every message, and each write pays.
One confirmation after each *input* might do instead, but the library would have to see every way in which a process can learn something. We did not try that. They do nothing for a process that only reads, which has no exit guard to pay through.

Four of a guest's budgets of commits rose, by one or two: flagging, `STORE`, `APPEND` and `rm -r`. Their budgets of round trips, which include those commits, fell from 35, 58, 86 and 75 to 5, 5, 12 and 52.

## Debts

A confirmation shows that the node had no successor at any earlier time. So one before each output vouches for all the calls since the last, as far as anyone outside can tell.
The engine keeps the debt as a [provisional open](confirming-once.md#three-further-changes) of no file. That already survives a handover, and fences its process if the epoch or the daemon ends first.

- The provisional ticket counts as confirmed in every volume. So a step loses it when it crosses into another volume, and a process owes in only one.
- An unlock that a waiter depends on is confirmed first, since the waiter has no debt.
- Our first version took the debt before a step had crossed into its volume. Every absolute path then still cost a round trip, and a delivery 27.
- The price is that a process is killed, where it would have waited for the takeover, if its node turns out to have been replaced.

The simulator's processes pay for each call at once. When they skip that, it finds stale reads. In case C5d real processes get old answers after a skipped pause, and are killed before they can tell.

Someone else attacked the debts, and found nothing. The audit paused nodes five times with their clocks stopped, and cut each off as it woke. None of 110,000 reads was stale, and 73 debtors were killed.
Through 29 reloads and moves, 8,471 confirmed deliveries lost nothing and nobody was killed. That attack did not cover `confirm_within` or nested volumes.

## The pause count

KVM raises a version in each processor's kvmclock record before that processor runs after a pause. Summing the 64 versions takes 5 ns here. A trial had three holes:

| hole | now |
| --- | --- |
| It read the count before the turn's inputs, so a later call could pass for an earlier one. | It is read after them. |
| An older library never looks at the count. | A node that detects pauses does not serve that library. |
| It assumed where the page is, and crashed where there was none. | The node finds it by name, and each process probes it. A process that cannot read it uses no cache. |

Such a node lets no write be logged. One that was logged just before a pause could land after its lock in another volume had passed on. That costs a call through the ring for each write, and no round trip.

The count misses a pause of the host itself, if that is a guest, and a rewind of only the TSC while KVM's master clock is off. A suspended host is unproven, and we found no statement from any cloud.
A missed pause allows a second of stale reads. An fsync stays exact.

**No test pauses a real guest of KVM that runs emberfs.** Case C5e puts a file in place of the records, and fails if that never changes. The version did change in each of five ways of pausing a tiny guest without a kernel.
We tried to boot Linux 7.2 under QEMU for a real pause, but our machines' nested KVM emulates a guest's kernel code, and stopped at an instruction that it lacks.
The benchmark's runs used this machine's real records. Two others have read this code, but have not run it under faults, since the audit cannot move the records. The simulator does, with clocks that stop, and finds stale reads once its nodes ignore the count.

## A real pause, under emulation

Case C5f boots Debian's Linux 6.12 in QEMU, without KVM, and makes it the primary. QEMU stops it, clocks and all, until another node has taken over and changed the files. It wakes cut off.
Then 24 processes each make one call and try to tell the result: eight kinds of call, through the mount, the library and `--defer`. These are single runs.

| the guest's setting | old answers that were told | killed in debt |
| --- | --- | --- |
| the default | none | 7 of 8. The other 17 got `EIO`. |
| `detect_pauses` (case C5g) | none | the same |
| falsely, `clock_runs_through_pauses` | 10 | 1 |

So debts hold through a real pause, and the last row shows that the pause was one that matters. The second row shows only that a node without KVM ignores `detect_pauses`, as its `doctor` says.
`ACCEL=kvm testing/reproductions/run target/release C5g` would test the count itself, and has not been run.

In two further runs the guest handed its volumes over before the pause, which the case reports as a miss. It had a share of four busy cores, and we did not keep its reason.
