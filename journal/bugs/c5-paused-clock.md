# C5. A paused virtual machine whose clock also stops serves stale data

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

The simulator found it first. The case C5 then showed it on real nodes, with a preloaded library that subtracts the pause from `CLOCK_BOOTTIME`. A primary that
woke before it could hear its peers or the map gave old contents, sizes, names and listings, on the mount and through the library. It also granted a `flock` that
another machine held, and made a directory that already existed. A node with no copy gave old contents and sizes under its file leases.

## Cause

Every lease is counted on the local clock. If that skips the pause, the node's state is exactly what it would be with no pause.

## Fix

A node relies on leases only if its clock is known to run: on an x86 machine that shows no hypervisor, or with `clock_runs_through_pauses = true`, which
`emberfs dev` writes. Any other node confirms instead.

- **As a primary**, it executes a call only once a replica has given a lease promise in answer to a heartbeat that was sent after the call arrived. That covers reads,
  errors, locks and unstable changes, from any node. Replies to renewals wait likewise, since they extend the file leases of nodes that do trust their clocks.
- **As a client**, it returns every file lease at once, gives its processes no cache entries, and keeps no directories between the library's calls.

- **A restored map** is confirmed by a primary only after a new promise.

None of that takes a new message, so replicas and clients of 0.2 take part. A replica promises only for a new echo, so the primary adds a nanosecond to the echo each time that the
replica has answered. A primary of 0.2 in a guest keeps the bug until it is upgraded.

We considered appending a record for each batch of reads, which needs a flush and fails on a full journal. A host's clock, such as `ptp_kvm`, is not offered by every hypervisor.

### A lock in another volume

After the first fix, we found by reading that such a lock still rested on the clock in three ways. Each now has its own fix.

- **A process that inherited the lock.** A change waits for a renewal of each other volume in which its process has a lock. While the node has a lock that can be inherited, any other process is
  inspected once for it, and an heir then waits like the taker. An inspection does not depend on that volume, so a stranger goes on while it is unreachable.
- **A logged write** has returned before anything could be confirmed. So a guest gives no permit to log, and each write waits for its answer.
- **A call that is on its way** carries a deadline by its primary's clock ([U1](u1-lock-in-another-volume.md)). A guest now derives that from a reading of the primary's clock which is older than the lock's last
  renewal, so its own pause cannot extend it (`engine/src/route/primary_clock.rs`). Its reads carry a deadline too. The primary's clock may stop as well. So at version 2 each promise carries the replica's time,
  and a primary that is a guest adds what its own clock has skipped (`Replicator::skipped_time`). It learns that from the same promise that confirms the next call.

### `copy_file_range` (case C5b)

A second review found that the kernel still cut this call short at an old size. The gate asked the daemon whether that size was in doubt as the call arrived, and the daemon knew of no pause yet.
The gate now asks again after its `fstat`, which a guest's primary must answer. By then the primary has reported each file that may have missed a change, and a guest takes that report as a doubt. The call then gets `EPERM`, as on bare metal.

### If the replica's clock stops too

No clock of the volume then shows the pause, so a call that was on its way could still be served after its lock had passed on. That has [its own fix](c5-all-clocks-stop.md), whose page says what remains.

A restarted replica is still admitted by the clock (R13), which matters only together with a lost disk and a map that goes back without a trace.

## Test

The case C5 fails without the fix, and with its argument `control`. In the simulator: `a_primary_whose_clock_stood_still…`, `a_lease_holder_whose_clock_stood_still…`,
and `virtual_machines_whose_clocks_stop_keep_every_promise`, which mixes both kinds of node under all faults (`emberfs-sim --virtualized`). 4,000 such seeds passed.
Also `a_guests_change_to_another_volume_waits…` and `a_primary_whose_clock_may_stop_confirms…`.
So did `emberfs check -- --clock-runs-through-pauses=false`, whose longest wait was 3.8 s, and an upgrade from 0.2 and back in a guest.

These fail without the later fixes: case C5b, and in the engine's `directed/fences.rs` `an_heir_in_a_guest_cannot_write…`, `in_a_guest_an_heir_waits_for_one_renewal…`, `a_guest_lets_no_process_log_writes`,
`a_call_that_a_guest_resends_after_a_pause…` and `a_primary_whose_clock_has_stood_still_makes_no_change…`.

## Cost

The later fixes cost a guest more than the table below shows, and were not measured. Each write through the library takes a round trip, as a read does. While the node has a `flock` in one volume, each other process's first change to another
waits for a reading of `/proc/PID/fd`. `copy_file_range` gives `EPERM` for 5 s after an open file was truncated elsewhere. Version 2 has one more message.

Nothing on bare metal. In a guest, every request waits for a round trip to a replica, and a path takes one for each name. A change under a lock in another volume waits about 10 ms. A primary that loses both replicas
stops answering reads at once, and not after its lease. These are medians of 1,500 calls in microseconds, from two runs on four cores of a busy machine, with
three nodes on loopback and the data on tmpfs.

| where | way | `pread` of 4 KiB | `stat`, four names deep | append and `fsync` |
| --- | --- | --- | --- | --- |
| the primary | mount | 53 → 198 | 535 → 1,520 | 175 → 420 |
| the primary | library | 2 → 188 | 3 → 580 | 187 → 420 |
| another node | mount | 55 → 288 | 490 → 2,570 | 250 → 750 |
| another node | library | 3 → 332 | 3 → 1,020 | 295 → 740 |

## Attack

A review attacked the fix for `copy_file_range`. Case C5b passed. The paused guest was then in turn the primary, a replica and a node with no copy, and its files grew during the pause.
Nine copies all gave `EPERM`, including those of a file that had been copied before the pause. `sendfile`, `SEEK_END` and `RWF_APPEND` gave the right answer on the former primary, and `EIO` on the others.
That review did not attack the other fixes on this page.

Another review attacked the fixes for a lock in another volume, on real nodes with the preloaded clock. Case C5 passed. A guest was paused while 40 processes had or had inherited a lock, and woke cut off from the lock's primary. They read,
called `fstat`, wrote, truncated or unlinked in another volume, with and without the library. In three runs, the guest led that volume or did not, and the calls began during or after the pause. Each time 35 got `EIO`. The other five were children that the library forked
after the pause, which [is a bug with any clock](e10a-heir-closes-before-inspection.md#attack). With the nodes told to trust their clocks, 13 read or removed the next holder's data.

The file's primary was then the paused guest, with two writes and two truncations on their way to it while their locks passed on. None was made, and all four were when it trusted its clock. Restored maps, and replicas of 0.2, were not attacked.
