# NT11. The last pass of a migration brought back deleted mail

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

A user deleted a folder on emberfs and made another of that name. After the guide's last `sync_user`, three deleted messages were back, and her new one had another UID.

## Cause

We guess that `doveadm sync -1` merges two folders of one name.

## Fix

`move_user` keeps the list of messages that it has compared. The last step saves only those that the list lacks, with `doveadm save`.

## Cost

A late message goes to the inbox, whatever folder a filter had chosen, and gets a new time of arrival. If the step is killed just after a save, its next run saves that message again.

## Test

Case NT11, which runs the guide's commands, and the test of the guides.
