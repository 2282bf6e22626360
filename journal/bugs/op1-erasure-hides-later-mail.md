# OP1. After `accept-loss`, an old erasure hid later mail from restores

Found by the independent test of backups at 1156deb3.

## How it showed

A home was erased, the volume lost that record through `accept-loss`, and a new user got the same path. Every later backup succeeded, but restored none of that user's 40 messages.

## Cause

A restore took a backup for older than an erasure if its snapshot lacked that erasure. After the loss, every snapshot lacked it.

## Fix

A manifest names its history, by the epoch of the volume's last accepted loss. An erasure's record names the history of the volume's newest backup.
A backup of another history that began with a loss is hidden only if it is also dated before the erasure, as the backups of other clusters always were.

Two other designs were considered, and not built. Comparing dates for all backups would let a slow clock bring erased mail back, in a volume that has lost nothing.
Ordering the histories by their epochs needs no clock, but epochs start lower again if etcd is restored after all copies have been lost.

## Cost

A manifest has a few more bytes at its end, which earlier releases ignore. A record that follows a loss has a longer name, which release 0.4 judges by the clocks. So neither waits for `finalize`.
An erasure reads one more manifest. Across a loss, a wrong clock moves the boundary by its error. A backup that release 0.4 took after a loss names no history, and stays hidden. The next one is right.

## Test

`an_erasure_that_the_volume_has_lost_hides_only_the_backups_from_before_it`, and the cases OP1a and OP1b.
