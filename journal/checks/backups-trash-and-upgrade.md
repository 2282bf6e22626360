# An attack on backups, the trash, and the upgrade from release 0.3

This check was independent of the work on the code. Each design was read for holes first, and the real programs were then run as an operator runs them.
Each find was repeated by a test that failed before its fix. The machine was busy, and nothing here was timed.

## Found and fixed

| find | cause | test |
| --- | --- | --- |
| A restore from backups of version 2 gave back no moved file. | The search through earlier backups had been [removed in favour of the trash](../trash.md#where-the-backups-lack-the-trash). | `moved_files_are_restored_from_backups_of_version_2` |
| It also warned of lost moves when nothing had been removed. | The same. | the same |
| Before `finalize`, a file that moved during `backup run` was in no backup. | The second round had gone too. | `a_file_that_moves_during_a_run_is_in_its_backups_before` |
| A removed volume's last backup had one name in its tree and in its trash, and a restore gave only one of the files. | Both went into one directory. | `a_removed_volumes_last_backup_may_have_one_name` |
| `undelete` of a home brought back nothing if a delivery had made the home again. | It began at the deepest directory that existed, and so missed that directory's own removal. | `undelete_fills_a_home` |
| `undelete` of a volume silently left out of a removed home each message that another user shares by a hard link. | A file with any name below the path counted as renamed. Inside a removed directory, only names in that directory now count. Any other such name is reported. | the same |
| A file that left a volume just before its removal was in no backup (O13). | The trash went with the volume. | `the_removal_of_an_emptied_volume` |
| `prune` deleted the objects of a running backup whose lock a listing lacked, if release 0.3 was taking it or its entry had been undone. | Only manifests were asked for by name. | `prune_spares_a_running_backup_whose_lock_is_neither` |

## Held

**The upgrade, with the real programs of release 0.3.** Its `emberfs check --upgrade-to` upgraded, rolled back, upgraded again and finalized under 28,381 calls. None failed.

A second cluster, on etcd, went through six states: all old, one new node, two, three, rolled back, and finalized. It took scheduled backups every 4 s, each followed by a prune.
In each state, each release's command also took a backup, and both releases restored it. Each then pruned and verified the repository, and gave `status --cluster`.
All 28 restores equalled the volume, with those after the restore of etcd below.

**Catching up.** Seven times, between those states, a node was killed and missed about twice its journal of random writes, truncations, renames, links and extended attributes.
Old nodes caught up from new ones, and new from old. `fsck` found the copies equal each time, and the returned node, made primary, showed the same tree.

**A restore of etcd**, with its old token, under a stopped cluster, and from a snapshot that lacked a volume. The nodes noticed, put the volume back, and waited for `confirm-map`.

**`migrate`**, on a cluster that release 0.3 had run without an id. Its steps were killed 21 times, at ever later moments, and repeated. The tree was the same afterwards, and the next backup built on that release's.

**`undelete`** of 821 names, once while the primary was killed, and once killed itself and repeated. Both gave the tree back. At a quota it stopped with `EDQUOT`, and the counts stayed right.

**Prunes of both releases**, 84 in all, two at a time and with a kill due within 160 ms, beside 14 backups. After each backup, `verify` passed and a restore equalled the volume.

Not tried: the trash on a full disk beyond its own test, S3 with both releases, and the real programs of release 0.2.

## Fixed later

**Two writers of one catalog (O17).** A writer that stalls between its read and its write can undo any later entry. With blind writes, only an object for each writer prevents that,
and a reader could find those only by a listing. So a fix needs conditional writes, which a directory and some stores lack. Harm takes that stall, then the writer's death or a wrong listing, and then another wrong listing.
A restore may then use an older backup. `prune` asks by name for the manifest or the lock of whatever it would delete.

Catalogs are now written conditionally: with `If-Match` in S3, and in a directory by renaming a staged file that any other writer may evict.
A lock was rejected, since a stalled node would hold it. Numbered catalogs that are only created were too, since deleting old ones lets a stalled writer create one again.
A trie of empty objects needs no conditional write, but a reader would ask for over a hundred names for each backup.
