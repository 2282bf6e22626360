# C11. `accept-loss` truncates a returning disk, chooses an unreadable copy, and reuses inode numbers

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

1. A disk came back after its loss had been accepted. The confirmed writes that were only in its journal were truncated, although the runbook says that they are kept.
2. The most advanced copy was a full replica that had given up its shared area. The command chose it, and the volume never started.
3. By reading: if the lost history had made over 2^20 files in each epoch, new files got their numbers, so an old descriptor could lead to another file.

## Cause

1. A restarted copy does not know which records of its journal were committed, and only committed records made it *diverged*.
2. Copies were compared by the ends of their logs alone.
3. Each epoch skips only as many numbers as can be uncommitted.

## Fix

1. An election after an accepted loss records the end of the log that was kept. A copy whose log goes beyond that, in an earlier epoch, is diverged. A former member that
   has been away since then is never told to erase its copy. After a mere `give-up`, nothing confirmed is missing, so that rule is as it was.
2. An unreadable copy whose log continues no readable copy's is *stranded*. It does not stand for election, and its longer log keeps the others waiting until the operator
   accepts the loss. The command names it among those that have lost data. An unreadable copy that can pass its records on still does.
3. Each accepted loss skips 2^34 numbers.

## Test

`a_disk_that_returns_after_its_loss_was_accepted…`, `an_accepted_loss_passes_over_a_copy_that_cannot_be_read`, and `the_numbers_of_a_history_that_was_given_up_are_not_used_again`.

## Cost

A disk that returns with only unconfirmed records beyond the loss is kept as diverged too, and so is a stranded copy. Each must be drained. A volume has inode numbers for about a
thousand accepted losses, and after one its numbers need over 32 bits. The second fix needs protocol version 2. If a stranded copy has won an election before the other two were heard, restart its node.

## Attack

A review emptied two real disks while the third copy was partway through an import, and accepted the loss. The volume served that copy's old state, `fsck` passed, and none of 20 new files had an old inode number.
One lost disk then returned. Its copy was kept and reported, also after a loss of power, and its node's mount read the new history. That was one run. The fix for an unreadable copy was not tried.
