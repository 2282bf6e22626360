# Attacks on what had only been read

A tester who wrote none of this code read it, and then aimed faults at it on real processes, at 54397479. The machine was overloaded, so no time here is a measurement.
No confirmed write was lost.

| what | what held | finds |
| --- | --- | --- |
| The credentials' renewer | 480 busy processes each lost a right in one of 14 ways: groups, ids, capabilities, root, a user namespace, or a mount that covers, and also after their first thread had exited. A third ran beside a daemon that kept freezing, and a third beside 600 idle processes. The last call that still succeeded began 8.9 ms after the loss, of the 10 that R16 allows. Eight of them had a remount that failed, and so show nothing. | None |
| `roll` | It stopped when another node was cut off, and when etcd was lost. It waited through reboots. All 1,730 confirmed deliveries were there. | [RO2](../bugs/ro1-roll-and-rebalance.md) and [RO3](../bugs/ro3-roll-takes-a-crash-for-a-reboot.md) are fixed. |
| The load swap in `rebalance` | It swapped two busy volumes without copying, and refused while a primary was cut off from etcd. The busy node was killed as the swap ended. None of 43,496 synced writes failed or was lost. | None |
| `detect_pauses` | 24 pauses that the clock skipped, of a primary and of a node without a copy, half of them just after a reload or a crash. Readers made seven kinds of call on the mount, under the library and under `--defer`, and none got an old answer. With records that never change, all 21 did. A file stood in for KVM. | None |
| A standby's refusals | 15 commands and writes failed in each of six outages: of the root volume, of a home, of the caller's node, and of etcd too. Its files, its volumes and the repository stayed the same. | None |
| File handles in an outage | They were not called stale on a node that was cut off, or in a reload, a crash or a takeover. | A cut-off node called a live file stale if its volume was newer than the cut. That joined FH3. |
| Client nodes | None got a thin copy, even when no server was spare. A second fault and a power cut did not wait for absent clients. A map that was restored from before their enrolment got them back as clients, with and without a power cut. | `confirm-map` waits for an absent client, as the manual now says. |

## Changes that were attacked before they were merged

| change | what held | finds |
| --- | --- | --- |
| Sharers that close late (TL3s) | 128 families of new shapes, under a cut, a partial cut and crashes, on both kinds of clock. Real Dovecot lost nothing beside lost locks. | In a guest whose clock had skipped the pause, the closer was not fenced. It is fixed. |
| Handles of moving directories (FH3) | 300 opens during moves all found their directory, and no invented name was left. | Two of 100 were stale while two directories swapped their nesting, and the first fix missed a silent cut. Their author has fixed both. |
| Dovecot's `one-commit.conf` | 5,093 accepted deliveries, three to a transaction and some through Sieve, were each there once and whole after 18 power cuts, crashes, cuts and full quotas. | None |
| A standby with a node down, and remade directories (SR2, SR3) | Promotions, drills and later restores gave the source's tree. A promotion that was killed in its restore said so when it was repeated. | After a drill that goes back across a remade directory, that keeps the drill's mode. |
| The messages' one form | Nine cases of lock waits and fences passed. | None |
| Deadlines across two faults (Y13) | Nine calls on paths gave the same answers as before: for a missing name, through a placeholder, in a cut and after a lost lock. | None |
| Larger chunks for a new copy (TH10) | With resends that back off, a copy took 14 to 16 s on links of 10, 20 and 40 Mbit/s, of which the link needs 12. Each is one run. | The first form sent 3.4 times the bytes at 20 Mbit/s, and its changed test had allowed that. At 10 Mbit/s no earlier build finished in 90 s. Both are fixed. If the connection breaks every 2.5 s, a copy now takes twice as long. |
| A replay across a thin copy's epoch (TH11) | In six runs a leased write was in another node's first read, or was never applied and failed its `fsync`. A paused primary's lock holder was fenced. | None |

The attacks on handles, late sharers, the thin copy's epoch and `one-commit.conf` were repeated in part at d512d94e, after all these fixes, and found nothing.
Only read: the fixes of SR5 and MF9. [Another tester](attacks-on-damage-and-mixed-releases.md) attacked the rest.

## The tests that changed since 44dbb9e9

These had been left out of [the last reading](attacks-after-release-0.5.md#the-changed-tests).

| test | verdict |
| --- | --- |
| The engine's `revocation.rs` | **One test was lost, and is back.** `a_late_read_ends_with_its_lock_although_all_clocks_stop` went with version 2, but no other test stops the clocks under a late read. The lock now passes only once the data's copies run again, so the test waits for that. It passes. The other five that went were about version 2's deadlines. |
| `losses.rs`, `exits.rs` | As strict. The six that went needed version 2, and `fences.rs` and `revocation.rs` have their faults at today's version. One loop lost its version 2, and demands the same of the rest. |
| `rig.rs`, and the simulator's `daemon.rs` | As strict. They feed the same inputs through `HostEvent`, and add forks, searches and pauses. No fault or oracle has gone. |
| `fencing/tests.rs` | Two tests needed releases that no longer run. LI5's has been judged before. |
| `library/unhooked.txt` | Stricter. Names have only left the list of functions that need no hook. |
| `library/releases.rs` | It needed release 0.3. `upgrade/last_release.rs` keeps a real library of 0.5 through an upgrade. |
| `table_stays_small.py` | **Narrower.** It needed version 3, but a small table can still be inherited. A unit test grows one, and the new case AF4 shows that a starting supervisor does so. |
| `moved_before_finalize.py` | Its warning is now demanded by `backup/without_trash.rs`. |
| Six more cases | They ran nodes, libraries or a `prune` of 0.3 or 0.4. BB1's loss of coverage has been recorded before. |

## Later changes to tests

| change | verdict |
| --- | --- |
| All Python cases share one rig | As strict. Each verdict keeps its sense, and each case its sizes, waits and limits. |
| Cases TL3s, DF2, FH1 and FH3 | Stricter. Each has gained shapes or checks, or now runs with the tests. |
| Case RO1 | Our own change dropped the cordon that is set before a roll. Its second reader put that back. |
| `a_rebalance_moves_nothing_while…` | A draft no longer checked that nothing had moved. It does again. |
| `chunks_are_large_only_while…` | **Looser:** at 2 MB/s a chunk may have 170 KB, where it had 32. That is the fix, and a new test bounds the resends that it had caused. |
| The audit's client node and handles | As strict. `ENOMEM` from `open_by_handle_at` is judged as `EIO`. |
| The paused guest's test of an absent name | As strict. It had taken `EIO` for absence. |
