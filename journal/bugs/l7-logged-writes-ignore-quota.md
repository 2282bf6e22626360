# L7, E8. A user can ignore a quota

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

An ordinary user wrote and fsynced 200 MiB in a volume with a quota of 1 MiB, by logging writes without a permit.

## Cause

A logged write has already returned, so the primary never refuses it for the quota. It withdraws the permit to log instead. But only
the library looked at the permit, and a process need not use the library.

## Fix

The node takes a logged write only while the volume's permit is on the control page, or if the write was in the log when that permit
was withdrawn. An honest process cannot log beyond that point, since the withdrawal advances its log's generation. Any other logged
write is lost, and fences its process.

## Test

`writes_that_are_logged_without_a_permit_do_not_pass_a_quota` (`library`) fails without the fix. Both of the review's cases pass.

## Cost

None. As before, each process can pass a quota by what its log holds when the permit is withdrawn, which is at most 256 KiB.

## Attack

A second review read the fix, and confirmed that no honest write can follow a revocation.
