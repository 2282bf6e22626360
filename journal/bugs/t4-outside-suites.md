# T4. Differences that LTP and xfstests found under the library

Found by the review of 3d6dfa5, in its part on outside suites and programs.

## How it showed

`LOOP_SET_FD` and `tee` gave `EBADF` for a lazy file. Some calls on a removed directory, `splice` with a directory, and `copy_file_range` beyond the largest offset gave
other error numbers than the mount does.

## Cause

`tee` was not forwarded, and a descriptor in the argument of an `ioctl` was not upgraded. A removed directory cannot be upgraded (L6).

## Fix

`tee` and `vmsplice` upgrade their descriptors. The `ioctl` requests for loop devices, cloning and deduplicating upgrade all of them. `syscall()` gives the error of a failed upgrade (F9).

The library leaves to the kernel a `splice` or `sendfile` from a directory, and a `copy_file_range` that would pass the largest offset, so those fail as on the mount.
The error numbers for a removed directory are **not fixed** (L6). Nor are the documented limits: a wild pointer faults, and inotify and `F_SETLEASE` do not see the library's calls.

## Test

`descriptors_in_the_arguments_of_tee_and_of_a_loop_device_s_ioctl_are_upgraded`, in `crates/cli/tests/library/differences.rs`. So is `a_copy_beyond_the_largest_offset_fails_as_on_the_mount`. `a_splice_from_a_directory_fails_as_on_the_mount` passes without the fix too, so it does not show what LTP saw. We did not run the suites again.

## Cost

None.

## Attack

A second review read the fix, and found nothing. No attack was run.
