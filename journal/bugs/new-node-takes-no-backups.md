# A new node took no backups, and the alert could not fire

## How it showed

A fourth server was added by the guide. After `rebalance`, the four volumes that it led got no more backups. Their copies reported `backup_overdue` as 1, 1 and 0, and the alert took the minimum.

## Cause

Only a volume's primary ordered backups, and only if its own configuration had a `[backup]` section. `enroll` wrote none.

## Options

- Putting the settings in the map would reach every node, but not the key or the credentials, which do not belong in etcd.
- Having `enroll` copy the section works only if the cluster's directory has it. The guide had operators edit each server's own file.
- Letting any copy order a backup works however the settings came to be missing. It needs no new message.

We built the last two. A replica orders a backup that is a tenth of an interval late. A primary with a schedule of its own declines, so a backup that takes hours is not begun twice.
A node that lacks the settings or the key passes the order on to the next copy, by the usual retry.

The alert now counts only nodes that have a schedule. A second one covers a volume that has no such node.

## Test

`a_volume_is_backed_up_although_only_one_of_its_replicas_has_the_settings`, and two cases in `alerts-test.yml`.

## Cost

Where the primary lacks the settings, backups come every 1.1 intervals, plus a minute for each copy that has to pass. Its two replicas may both order one, and a long backup can then be taken twice.
A script that appends `[backup]` after each `enroll` must now look whether the section is there.
