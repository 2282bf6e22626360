# V5. `prune --keep-last` counted one `backup run` twice

Found while attacking [the fix of O13d](o13d-moved-mail-is-in-no-backup.md#attack).

## How it showed

After two runs of `backup run` on several volumes, `prune --keep-last 2` deleted the first run. A restore as of that time then failed.

## Cause

Such a run backs each volume up twice, and nothing in the repository showed that the two belong together. The daily and monthly rules had a related fault. They kept only a run's second backup,
although a file that moved during the second round is only in the first.

## Fix

The command draws a number for its run. That is the first 24 bits of each order's id, and the node copies it into the random part of the backup's id. `prune` counts runs, and keeps all the backups of a run that any rule keeps.
No message and no manifest changes, so release 0.2 reads such a repository. A node of 0.2 draws the whole id at random, so its backups count singly, as before.

## Test

The case V5, which was an expected failure, and `the_backups_of_one_run_count_as_one_and_are_kept_together`.

## Cost

A kept run takes the room of both its backups, of which the second holds only the changes. Two backups of one volume, one run and one millisecond now differ by 40 random bits instead of 64.

## Attack

A second review made eight runs on three volumes, killing a daemon during two, and pruned to 8, 5, 3, 2 and 1. Each time exactly the last runs could be restored, and `verify` passed, both with this release and with 0.2.
Five recursive runs during 19 upgrades and rollbacks of single nodes, with a schedule that pruned, also restored correctly. Nothing was found. The daily and monthly rules were only read.
