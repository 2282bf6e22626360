# OP3. A resumed restore mixed two backups

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A restore was killed, the mail moved from `new` to `cur`, and a backup was taken. The second attempt exited with 0. About 80 messages were there twice, and one was cut short.

## Cause

The second attempt chose the newest backups, and nothing removed the first one's names. The marker held only a hash of the backups.

## Fix

The marker lists the backups. A command with the same `--at` plans as if no later ones existed. Any plan that still differs is refused, as is one whose backup has been pruned.
Removing the first attempt's files was no option, since others may be using them.

## Cost

After a `prune` of its backups, a restore must begin again in an empty directory. So must one that an earlier release began, unless its marker is removed.

## Test

`a_resumed_restore_keeps_to_its_backups_or_is_refused`.
