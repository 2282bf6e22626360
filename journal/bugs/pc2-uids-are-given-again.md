# PC2. After a return to a backup, Dovecot gave used UIDs to new mail

Found by an independent check of 54397479.

## How it showed

After `standby promote` or `restore --exact`, a client deleted a message that the backup had lacked, and so destroyed a new one.

## Cause

A folder's next UID goes back with its files, and so does the user's next `UIDVALIDITY`. Clients remember both. The procedures had no step for that.

## Fix

Each procedure now runs the example's `skip-uids`. [The design](../skipping-uids.md) has the options and the cost.

## Test

Cases PC2a to PC2d run the three procedures as printed, and PC2a failed with the earlier manual. The guides' test runs the commands for a large site.

The cases now copy the format's settings, and do not include them from the checkout. An independent check found them as strict as before: the text and its place are the same, and MB2's repeats do not reach them.
