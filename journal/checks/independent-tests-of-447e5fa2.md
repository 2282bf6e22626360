# Independent tests of 447e5fa2, and of its fixes

Three tests took 447e5fa2, and five more each took one group of fixes. All ran the unchanged programs as separate processes, and repeated each find with a control.
The machine was overloaded, so slow calls are only leads. [The known issues](../../docs/known-issues.md) say which ids are still open, and `journal/bugs` has each fix.

## The core and its disks

Eight recorded runs had both clocks, XFS, sites, slow disks, delays, damage and power cuts. A new checker, whose writers go on after errors, saw no loss or stale read in 444,986 calls. Nor did the audit's, in about two million.
It did not check promises 35, 43, 45, 54, 61, 64, 67, 68 and 70, nearly all of 78 to 94, or the warm cache. Many others were checked only in part.

| find | kind |
| --- | --- |
| TC1. A replaced server that boots again counts as its node. | loss |
| TC7. After `accept-loss`, a writer goes on past its lost write. | wrong answer |
| TC3, TC4, TC5. Removed data counts against a quota, an enlarged disk keeps its size, and a change that was made gives `ECONNABORTED`. | wrong answers |
| TC2, TC6, TC8. A reader overtakes at a handover, a takeover fails writers on slow links, and a call takes 5.6 s. | other promises |

Leads: five calls took 5.03 to 5.46 s, and twelve errors fell outside the allowed windows. Healing after a slow disk's rollback took up to 40 s.
By the code, `getxattr` and `readlink` get no extra time at a slow disk, and such a disk's label has no spare.

## Clients and mail servers

About 480,000 results agreed with tmpfs under threads, signals, `fork` and `exec`. None of about 100,000 locked updates was lost in 131 faults. Dovecot's Maildir and Cyrus held.
It did not test the client crate, POP3, Sieve, or the mail servers' own delivery under faults.

| find | kind |
| --- | --- |
| TL2. A file with `O_NOFOLLOW` lost its locks at a `fork`. The fix of LB2 had caused that. | loss |
| TL3. A fenced holder's descriptors still wrote in its children. | loss |
| TL1. Exim and OpenSMTPD bounced mail when `dovecot-lda` was killed. | loss |
| TL4. A cut during an expunge damages an mbox. | loss |

Leads: invalid transfers give `EPERM`, and so does `copy_file_range` after a reload. Cyrus once failed to map a file under faults, and its `deliver` probably shares TL1.

## The operator's tools

About 200 random steps under load, with upgrades and rollbacks from 0.3 and 0.4, gave no wrong answer in 177,000 operations. So did 104 backups and 268 prunes on a mock of S3 that lost replies.
It did not test `migrate`, etcd with TLS, systemd, `--remote`, real disks or slow links.

| find | kind |
| --- | --- |
| TT1, TT6. `prune` removed the backup that an unfinished restore needed, and a marker that was not root's did not count. | losses |
| TT2, TT3, TT4, TT5, TT7. A migration doubled a folder, a dead node got new volumes, `verify` missed a marker, `ok-to-stop` passed a primary without etcd, and a failed restore dropped a warning. | wrong answers |

## The fixes

| group | finds | regressions among them | not tested |
| --- | --- | --- | --- |
| The library and `fsync`, at 1b75c746 | UL1 to UL4 | All four | BM6, PR7, and clusters of mixed releases |
| Commands and backups, at 1b75c746 | UT1 to UT5. UT4 is a loss. | UT1, UT2, UT5 | Rollbacks, `preinst`, `--remote`, `prune`, `verify`, `undelete` and the scheduler |
| Fences and deadlines, at ae3f8770 | UF1 to UF4. UF1 and UF3 are losses. | UF1, UF2, UF4 | V21, RL1r, SH9b, BF2b, J15 and Y8. K49 was tested lightly. |
| The core and storage, at ae3f8770 | UC1, UC2 | Both | K2b, ST1r, AD2c, NC5, S8, and the failure of J35's check |
| The repairs of those finds, at 20302243 | UR1, whose fix has had no such test | It is a remainder of UF1. | The repairs of UT1, UT2, UT5, UC1, UC2 and UL2, twin servers, and mixed releases |

Leads:

- After power cuts of a whole cluster of mixed releases, 29 calls were late, by up to 1.2 s, against 2 on 447e5fa2. That is one run each, at a load of 70.
- `wanted_by` seems to take a thread whose system call it cannot read for one that wants no lock. It does not: `registers` gives `None` only for a running thread, and an unreadable call is judged by where the thread sleeps, or else wants any lock.
- After 64 later losses, an accepted loss no longer fences a node that returns. That node's next `fsync` still fails.
- `ok-to-stop` may pass before a primary notices that it has lost etcd.
- If a damaged entry keeps the watch of the map from starting, a later revocation may block all of that node's claims.
- A restore into a new cluster with the old id only warns of files that were moved out of the root volume.
- A shell's writes through an inherited descriptor took twice as long under the library, in one run.

## Edited tests

Those five tests also judged each edit of an existing test in their group, mostly by reading. All were as strict or stricter, except these:

| test | verdict |
| --- | --- |
| The lost disk of a new volume, in `outages.rs` (0f3a6ac3) | Nearly empty, since the volume has not started when the disk is lost. |
| Case U8 (0f3a6ac3) | The same check with an easier trigger: node 3 runs during the creation. |
| `recovery.rs` in replication (b1f49ce6) | Partly weaker. The sweep is broader, but no test now shows directly that a copy which missed the creation must not stand in. |
| The engine's rig and the simulator (88b274c9) | As strict, but their processes with the library always have an exit guard. |
| `a_restart_fences_the_lock_holders_of_each_shard_and_nobody_else` (3c4443da) | As strict for its new set-up. It had demanded a write that the fix of TL3 refuses, and does not yet demand that refusal. |
| `a_change_that_a_reload_left_unanswered_lands_on_no_later_one` (new) | It makes no later write. |

Five weaker tests have since been given these checks. All passed at once, and none showed a new bug.

| test | now |
| --- | --- |
| The lost disk of a new volume | `a_new_volume_outlives_a_lost_disk_however_early…` stops the third copy at each moment of the start, takes writes if it can, and then empties one of the other disks. |
| Case U8 | No write may be confirmed while node 3 has not run. That was the old trigger's first step. |
| `recovery.rs` | `a_copy_that_has_missed_the_creation_cannot_stand_in…` has confirmed writes that the other replica lacks. |
| The journal's `crash.rs` | `a_marker_vouches_for_a_record_only_once…` checks the marker directly again, and demands the loss of exactly one entry. |
| Three tests of the store's `lagging.rs` | They first demand that the import is withheld, and that this keeps every file. That it needs the operator is BJ3. |

The cases AD2a and AD2b are unedited, but no longer reach the code that keeps a journal.
