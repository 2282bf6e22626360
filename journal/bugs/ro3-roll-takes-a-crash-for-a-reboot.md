# RO3. `roll` took a crash for the reboot that it had ordered

## How it showed

A daemon was killed between `roll`'s command and the reboot. The roll went on, so two servers were down together, and calls on their volumes failed. Nothing was lost.

## Cause

A server counted as done once it had a healthy daemon that was younger than the command. A crashed daemon's successor is one.

## Fix

If the command reboots, the kernel's boot id must change first. `roll` knows that from `--reboots`, or from a command whose last word is `reboot`.
It cannot always demand a new boot, since a reload has none. A wrong `--reboots` only stops the roll.

It still cannot tell a crash from a delayed reload, or from a reboot that it has not been told of.

## Test

Case RO3, in which a file stands in for the boot id. Before the fix, the second server got its order too.
