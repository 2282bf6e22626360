# OP6. After `accept-loss`, the schedule pruned the backups of the lost mail

Found by the independent test of backups at 1156deb3.

## How it showed

A volume restarted empty, and mail flowed before the old mail was restored. The schedule was refused at first, then resumed by itself, and pruned the last backup of 30 lost messages.

## Cause

The guard looked only for a position or an inode that contradicted the last backup. Once the new log was longer and every inode had changed again, nothing did.

## Fix

The copy reports its accepted losses, and each manifest names the last one. A scheduled backup is refused if a loss since its parent kept less than the parent has.
If the loss took only later writes, the schedule goes on, since nothing can be buried. A parent that names no history is judged by its epoch.

## Cost

None in normal use. After such a loss the schedule always waits for `emberfs backup run`, as the manual said.

## Test

`the_schedule_waits_for_the_operator_while_the_last_backup_has_lost_mail`, and the case OP6.
