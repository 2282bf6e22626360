# Independent tests of 270774ff, and of its fixes

Three tests took 270774ff, and others each took one group of fixes. All ran the unchanged programs as separate processes, and repeated each find with a control.
The machine was overloaded, so slow calls are only leads. [The known issues](../../docs/known-issues.md) say which ids are still open, and `journal/bugs` has each fix.

## 270774ff

| part | what held | finds |
| --- | --- | --- |
| The core and its disks | Seven recorded runs with both clocks and 1.25 million calls had no loss, stale read or broken prefix. Their 13 takeovers were at most 0.92 s late. 86 rounds of operators' steps lost none of 31,800 messages. | The loss VC3, the outages VC2 and VC4, and the needless error VC1 |
| Clients and mail servers | About 290,000 holds of locks in 140 faults never overlapped. No confirmed delivery was lost among about 11,500. | The losses VL5 and VL2, the wrong answers VL1 and VL3, and VL4 and VL6. The fix of UR1 had caused VL1. |
| The operator's tools | 163 random rounds of upgrades, rollbacks, drains and backups under load lost nothing. So did 170 restores and 13 erasures. | The loss VT3, which ff6116eb had caused, and VT1 and VT2 |

Not tested: the client crate, ManageSieve, failed slow disks, diverged copies, a rebuild's resumption, XFS, `dirsync`, S3, and promises 89, 90 and most of 93.

Leads:

- On the bare mount, 5 to 10 MB of 17 were cold after a takeover, in three runs of three. Under the library the successor read nothing from its disk.
- Three runs on saturated cores had waits of 5.0 to 7.6 s, and one unexplained `EIO`. Another `EIO` came just after a wiped node had returned to a cluster with release 0.3.
- Dovecot's proxy for LMTP crashed twice in its own library. No control was run.
- The example has Sieve only for LMTP, so its `lda` seems to skip users' filters.
- The limit of 30 s on `on_move` seems to spare the command's children.

## The fixes

| group | finds | regressions among them | not tested |
| --- | --- | --- | --- |
| The core and storage, at bbbc3ba5 | XC1 to XC5 | All but XC3 | TC1h's and C5r's own triggers, etcd with users, and NC1s with packs, full disks or erasures |
| Locks and fences, at bbbc3ba5 | XF1 to XF4. XF1 and XF3 are losses. | XF2, XF4 | AF3, UF4, J8, version 2, and a slow etcd |
| The library and inotify, at bbbc3ba5 | XL1 to XL4 | XL1, XL2 | VL6, J5's `select` and `adddup2`, V25h through links, and mixed releases |
| Commands and backups, at bbbc3ba5 | XT1 to XT5 | All but XT5 | Mixed releases, and an etcd of several members |
| The core's repairs, at 1da62544 | YC1 | YC1 | XC3, mixed releases, and etcd with users |
| The clients' repairs, at 1da62544 | YL1 to YL3. YL1 is a loss. | YL2, YL3 | Locks that reach a lender over a socket, and ancestors that the daemon cannot read |
| YL2, YL3, XT1 and XT5, at 1f8c85d0 | ZF1 to ZF3. ZF2 is a loss. | One form of ZF2, for which YL3's fix was undone | |

Leads:

- Before `finalize`, a client's reload and then a primary's fault gave `EIO` after 4.4 s, three times. That is probably K49.
- Since V25h, `pathconf` and a `truncate` with a bad size wait 4.1 s in an outage. Root's `locate` took 16 s to fail with its volume down and etcd frozen.
- A disk that is replaced under a running supervisor may change the server's id only at the next restart, which then needs etcd.
- The bound on `EMBERFS-MAYBE-MOVED` ignores extended attributes and directories.
- With a full primary and both replicas cut off from etcd, the primary hands over and is elected again every 1.5 s, perhaps since VC4's fix.
- By the code, a displaced server's `Watch`, `Abandon` and `Following` are not filtered, and a primary remembers only one former server.
- `a_file_that_is_made_while_its_volume_is_being_removed…` once waited in vain for a removal, on a debug build with four busy cores. The command succeeds only in the 2 ms of each round in which the volume is empty.

## The promises again, at 1da62544

Six recorded runs, three with each clock, made 1.6 million calls with no confirmed write lost and no stale read. The longest wait was 4.64 s, and ten takeovers came at most 0.25 s after the lease's end.
26 rounds of operators' steps kept all 6,722 messages. The checkers caught all seven faults that were planted in these records. Only the fixes of XT1, XT5 and YL2 are later.

It did not cover promises 78 to 94, lossy links, a frozen leader of etcd, or mixed releases. Many other promises were checked only in part.

Leads: after two faults, an election was not won although both other nodes had voted, and over 100 calls got `EIO` in 4.48 s. One round of damage had 51 errors before its repair. On the bare mount, 3.8 MB of 17 were cold after a takeover.

## Edited tests

Those tests also judged each edit of an existing test in their group, mostly by reading. All were as strict or stricter, except these:

| test | verdict |
| --- | --- |
| Case TC1e | It no longer demanded that the new server is up. It does again. |
| `a_restart_fences_the_lock_holders_of_each_shard_and_nobody_else` | Weaker in "nobody else", which hid XF2. XF2's own tests now cover that. |
| D1r | Its unit test shows little, and its case is `timed`. That case passes because the old release does not start (D1s). |
| `a_strangers_syncfs…` | It allows the needless error that AF3's fix costs. |
| The simulator's seed 520096715 | It allows any refused read in that seed. A directed test now shows the bug. |
| `a_restore_in_the_backups_own_cluster_brings_back…` | It lost both its assertions about the warning, and case AR1d covers one. |

Eight reported cases of 1156deb3 can no longer be set up, each because of a sound fix. Our copies of LI5a, LI5b, MA4a, SH1c, SH1d and OP8 show their bugs on 1156deb3, and were judged as strict.
The copy of SH2b could not be set up on 1156deb3, and has been changed as that judgement asked. That of MA5b shows its bug only with the old example, since the fix is a setting of Dovecot's.
