# F9. A `fail_stop` program sees `EIO`, and other programs see `EBADF`

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

While two copies of a volume were lost, a `fail_stop` program called `flock` on a lazy directory, got `EIO`, and lived. Other programs got `EBADF` from `fgetxattr`
on a valid descriptor.

## Cause

Such calls need an upgrade. Its error bypassed the code that applies `fail_stop`. The forwarded functions dropped the error, and gave the placeholder to the kernel.

## Fix

A lazy file remembers whether its process is `fail_stop`, and an upgrade that is about to give the program `EIO` kills it instead. A forwarded function, and `dup2`, fail
with the error of the upgrade.

`fork` and `exec` still go on, and the child gets `EBADF` for a descriptor that could not be upgraded. Failing them would stop a program for a descriptor that its child may never use.

## Test

`a_fail_stop_program_is_killed_when_an_upgrade_fails_in_an_outage` and `a_call_that_is_left_to_the_kernel_gives_the_error_of_its_upgrade`, in `crates/cli/tests/library`. The review's case passes.

## Cost

None.

## Attack

The fix made a whole `poll` fail if one of its descriptors was a removed lazy directory. `poll` now goes on, and only that entry gets `POLLNVAL` (`a_removed_directory_does_not_fail_a_poll_of_other_descriptors`).
