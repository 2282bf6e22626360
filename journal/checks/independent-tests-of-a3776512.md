# Independent tests of a3776512, and of its fixes

Three tests took a3776512, and six more each took one group of fixes. All ran the unchanged programs as separate processes, and repeated each find with a control.
The machine was overloaded throughout, so slow calls are only leads. An open id is a row of [the known issues](../../docs/known-issues.md).
Their verdicts on edited tests are in [changed-tests.md](changed-tests.md#since-a3776512).

## The core and its disks

It saw no lost or stale data. It did not test slow disks, a rebuild that resumes, a diverged copy, `accept-loss`, or the leveling after a site's loss. Its source lacked `crates/io/journal`.

| find | outcome |
| --- | --- |
| RC1. A damaged inode kept a node down. | [Fixed](../bugs/rc1-damaged-metadata.md) |
| RC2. After a pause, a primary without a quorum admits no returning replica. | Open |
| RC3. A flipped bit was written into the map. | [Fixed](../bugs/rc3-flipped-bit-reaches-the-map.md), except in an earlier release's files |
| RC4. A bad sector in a directory kept a node's copies absent. | [Fixed](../bugs/rc1-damaged-metadata.md) for `store/segments` only |

Leads:

- Under a load of 55 to 150, an `open` took 6.18 s in a reload that a pause of the primary followed. A `getdents64` took 5.27 s in `21 cut 3 1,2,4,5; 23 fail 2 4; 23.3 fail 2`. They may be Y11 or Y2.
- With one copy behind and both others damaged, each read took 2 to 4 s to give `EIO`. Sound files were not read then.
- `volume create` chooses a node whose main disk has failed. `status` advises a `give-up` of it, which is refused (RC6). By the code, such a node also withdraws a site's give-up (RC5).
- `EUCLEAN` in a compaction, and a flipped bit in `removed.jsonl`, were not tried. The fixes of RC1 and RC3 are meant to cover them.

## Clients and mail servers

`close` reported each of about 850 lost changes. In 9,000 rounds of threads, signals and `fork` on one offset, no record was lost or torn. `fcntl` locks and lock files held under faults.
Dovecot, Exim, OpenSMTPD and Postfix lost none of 5,500 messages in 47 faults, and Cyrus showed only RL2 in 100.
It did not test inotify, `io_submit`, changes of credentials, Cyrus's Sieve or Dovecot 2.4, or follow deferred mail to its retry.

| find | outcome |
| --- | --- |
| RL1. A renamed folder stayed locked. | [Fixed](../bugs/rl1-forgotten-lock-file.md) from version 4 on |
| RL2. Cyrus bounced mail while its node stopped. | [Fixed](../bugs/rl2-cyrus-bounces-as-node-stops.md), except for BF6 |
| RL3, RL4. `syncfs` succeeded over a lost write. | [Fixed](../bugs/rl3-syncfs-is-not-seen.md) |
| RL5. `fallocate` ignored `O_SYNC`. | [Fixed](../bugs/rl5-fallocate-ignores-o-sync.md) |
| RL6. A lock file outlasted its maker's exit. | [Fixed](../bugs/rl6-lock-file-outlasts-exit.md) under the library. RL6b is open. |

Leads:

- In a run that met a quota, Dovecot renumbered messages, Sieve filed three into the inbox, and one listing lacked three for a while (RL7).
- `/usr/bin/sieve-filter` is not in the default `fail_stop`. Sieve takes a stopped node's `EACCES` for a lasting error (RL8).
- About 90 of 100 cancelled threads leaked a descriptor in a failing exclusive `open`, in `opendir` or in `scandir` under the library (RL9).
- By the code, the `exec` of a process with a channel but no exit guard does not wait for its writes through the kernel (RL10).
- `fsync` of a file returns while a later `mkdir` of the same process is uncommitted. The promise of "earlier records" can be read either way (RL11).
- Cyrus got `EDEADLK` beside `cyr_expire` 41 times in 858 commands, and on a local disk 4 times in 16,288. No client's command failed (RL12).
- With mdbox, messages that POP3 has deleted come back once a worker is killed and the index is rebuilt. They do on a local disk too.
- Three clusters once took 20 to 30 s to report healthy, under a load of 65.

## The operator's tools

Upgrades and rollbacks with release 0.4, rotations of the authority, power cuts in restores, and `migrate` held. So did 86 incremental backups, and 2,700 random commands, which are now case RT0.
It did not test release 0.3, `--remote`, sites, S3, `finalize --without`, or an upgrade during a rebuild.

| find | outcome |
| --- | --- |
| RT1. `prune` kept only a half-restored backup. | [Fixed](../bugs/rt1-prune-keeps-a-half-restored-backup.md) |
| RT2. `ok-to-stop` and `status` missed a cut between two replicas. | [Fixed](../bugs/rt2-ok-to-stop-with-replicas-apart.md) for `ok-to-stop`. RT2b is open. |
| RT3. A drained node got a copy. | [Fixed](../bugs/rt3-drained-node-gets-a-copy.md) |
| RT4, RT5. `undelete` doubled a message, and brought back a restore's marker. | [Fixed](../bugs/rt5-undelete-revives-a-marker.md), except for RT5r |
| RT6. A cancelled rebuild blocked `disk drain`. | [Fixed](../bugs/rt6-cancelled-rebuild-blocks-a-drain.md) |
| RT7. `disk replace` never ended on a narrow link. | [Fixed](../bugs/rt7-refill-on-a-narrow-link.md) down to about 2 Mbit/s |

Leads:

- A running restore brought back an erased user, and `give-up` succeeded on a node that was cut off. [Both](../bugs/restore-passes-over-a-new-erasure.md) are [fixed](../bugs/give-up-from-a-cut-off-node.md).
  So is the false success of [`disk replace` and `disk clean`](../bugs/st10-drain-ends-early.md).
- A restore makes the missing directories above its target with mode 755. That was real ([RT8](../bugs/rt8-restore-opens-a-home.md)).
- `--keep-going` restores a marker too, and release 0.4 may leave a newer one (RT5r).
- Each seen once: a revoked node advises `enroll --renew`, which is refused. `disk age` fails just after a kill. If a repository has lost `config`, `verify` advises `backup init`, which is refused.

## The fixes of backups, at 483f3a9e and 28f7bd61

Restores matched the mount through upgrades and rollbacks from 0.3 and 0.4. Twenty backups and 207 prunes held on a mock of S3 that broke 4% of its answers.
It did not run large uploads on a slow link, the files `*#1`, or wrong clocks.

It found [seven regressions](../bugs/bb1-regressions-of-the-backup-fixes.md), BB1 to BB7, of which a part of BB4 is open (BB4b). BB8 was RT1 for a name that is not UTF-8, and is fixed.

Leads: a spent marker once reached `EMBERFS-MAYBE-MOVED`, which is fixed. A `prune` whose credentials can only delete would leave BB4's state (BB4r).

## The fixes of commands and etcd, at 35dbc12a

An upgrade and rollback under load, frozen members of etcd, a full etcd, and failed disks held. AH5, CO4, CO5, DE1, DE5, ST10 and Y24 were only read.

| find | outcome |
| --- | --- |
| BC1. In an upgrade of virtual machines from 0.3, processes without a lock get `EIO`. | Open. [`doctor` refuses that reload](../bugs/bc1-guests-refuse-bystanders.md). |
| BC2. A daemon was healthy before it had listed the map. | [Fixed](../bugs/bc2-healthy-before-the-listing.md). The wrong `locate` that was seen once in that time was not tried again. |

Leads:

- `ok-to-stop` refuses while peers run 0.3.
- With a full etcd, `volume create` fails for a volume that exists. By the code, so does a restore in place.
- By the code, no daemon can start after a crash on an unmigrated cluster that has the new package (O1r).
- Not run: the watch's probe for a deleted user of etcd, and a disk's quota or inodes that come and go.

## The fixes of fences, at 53f08a77 and 7f837612

None of 47,933 records that were written under locks was lost in random faults. Stale lock files, AL2, AF7b, RL5 and RL6 held.
V21, ST7, PR6, J28, LI15, AF2c, AF3, RL3 and MA5a were only read, and so was RL5's own trigger. No cluster had nodes of 0.3 or 0.4.

| find | outcome |
| --- | --- |
| BF1. A stranger's lock slowed every change. | [Fixed](../bugs/nl2-passed-lock-fences-nobody.md), except at version 2 |
| BF2. After one full table, every reload fenced all older processes. | [Fixed](../bugs/d1-full-table-drops-fences.md), except for BF2b |
| BF3, BF5. `fchmod` failed on a sound descriptor, and succeeded on a fenced one. | [Fixed](../bugs/sh9-fenced-descriptor-changes-attributes.md), except for SH9b |
| BF4. A socket's `ENOTCONN` killed a `fail_stop` program. | [Fixed](../bugs/rl2-cyrus-bounces-as-node-stops.md) |
| BF6. Such a program sees errors after its whole node is killed. | Open |
| The fix of SH8c let a true deadlock last. | [Undone](../bugs/sh8c-false-deadlock.md) |

Leads: after the removal of a stale lock file, its holder's first read in another volume once succeeded. After a reload it got two errors in a row (RL1r). `status` hides that a node lacks `subscriptions.lock` (MA5c).

## The fixes of the mount, at e0986837

Common tools for copying, Dovecot's dbox formats, set-id bits, `io_submit`, and six appenders under faults held. An mbox's message came back with other bytes, as at a3776512, which was not traced.
It did not run Go, Postfix, Exim, Cyrus, or Dovecot under the library. LI7, LI8, O15, SE7, SE8, J4, J33, M14 and F8-restart were only read.

| find | outcome |
| --- | --- |
| BM1, BM2. Refusals at a quota added up, and a write that fitted was refused. | [Fixed](../bugs/se4-quota-refuses-what-fits.md) |
| BM3. The last rescans delayed a stop, and most were lost. | [The delay is bounded](../bugs/sh6-inotify-gives-no-event.md). The rest is in SH6e. |
| BM4. `inotify_add_watch` kept giving `ESTALE`. | Fixed for files. The rest is in F8-race. |
| BM5. Transfers from a writable descriptor are refused. | Open |

Leads: `open_kept_path` leaks a descriptor if another file takes the name. A withheld target of a rename may give false events (BM6). A slow opener may miss the 40 ms for which a removed file is kept at a quota (BM7).

## The fixes of journals and imports, up to ae5b8f63

Twenty-six power cuts of all nodes lost nothing. Nearly full journals opened whole through upgrades and rollbacks, and `emberfs check` passed with 147,081 calls. Give-ups, J27, PR9 and AD2r were only read.

| find | outcome |
| --- | --- |
| BJ1, BJ2. Beside a withheld import, `status` said that all mail could be read. | [Fixed](../bugs/bj2-status-beside-a-withheld-import.md) |
| BJ3. One bad block can stop a volume. | Open |
| BJ4. The second flush lengthens takeovers on slow disks. | Open |

Leads, none of them tried: a withheld import on a nearly full disk, with lost rows, or under load; the time that a journal of gigabytes takes to open; a damaged journal of 0.4 whose reserve is spent.
On tmpfs, `dev slow` costs only one flush, so most cases never meet the second.

## The fixes of deadlines and drains, at df4e40b6

Freezes of 1.5 to 3.2 s under load, H7-reload with writers, and `ok-to-stop` on slow links held. Y23, RT6, BC1 and BC2 were only read.
It did not try CO3 with many threads, mixed releases, a long freeze with a cut, or random faults.

| find | outcome |
| --- | --- |
| BD1. Closes are charged for a freeze that ended seconds ago, since each renews the record of it (`poll_close`). It is a regression. | [Fixed](../bugs/bd1-closes-inherit-a-freeze.md) |
| BD2. After a crash beside a hung disk, calls wait for the disk. The supervisor takes a daemon that hangs in its start for sound. | Open |
| BD3. `node drain` takes a primary's silence for "no copy is on its way" (`follow_late_copies`). | Open |
| BD4. Two nodes that are cut off together give up a healthy one, since any one answer will do (`note_contact`). | Open |
| BD5. Threads that `lseek` one lazy descriptor wait for a frozen daemon in turn. | Open |

The repairs of all these finds have had no independent test.
