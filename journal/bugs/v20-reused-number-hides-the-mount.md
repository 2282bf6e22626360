# V20. Under the library, `syncfs` did not wait if its descriptor's number had been used before

Found by an independent review.

## How it showed

A program read `/etc/passwd` through stdio and closed it. It then wrote a file on the mount through stdio, and called `syncfs` while its node was cut off.
The call returned 0 at once. The node was killed, and the others had an empty file.

With such a number, `flock` also locked a directory instead of giving `ENOLCK`, `copy_file_range` within the mount failed, and an `fcntl` lock
outlasted the close of another descriptor of its file. The kernel's size was not refreshed before `mmap` either.

## Cause

The library marks a number that it has seen outside the mounts, so that later calls cost no `statx`. It does not see every close, so the mark can outlive its
descriptor. That was harmless while the kernel could make every call just as well, but later fixes gave the library work that the kernel does not do, and they
believed the mark. A descriptor on the mount also got the mark after `F_SETLEASE`, after a failed registration, or if another thread was reading the table of mounts.

## Fix

`kernel_stat` no longer looks at the mark. Only the calls that fall back to the kernel use it, through `kernel_stat_unless_foreign`.
A busy table of mounts is told apart from one that lacks the mount: it sets no mark, and `kernel_stat` waits up to 50 ms for it. `fopen` clears the mark, as `open` does.

`syncfs` does not depend on the table of mounts either, which can be out of date or empty. It sends its probe to every file system that has no disk of its own, and
ignores only the errors by which others refuse the attribute's name.

## Test

Case V20a is the review's script. Case V20b reuses numbers through `closedir`, `mkstemp` and `setmntent`, and checks `syncfs`, `flock`, `copy_file_range` and the close.
All of those failed before the fix.

## Cost

Outside the mount, `mmap`, `flock`, `fcntl` locks and each end of a transfer cost one or two more calls of `statx`. `syncfs` on a file system such as tmpfs or NFS costs one `fgetxattr`.

## What remains

A mount can be missing from the table: if it is under 2 s old, if the process uses more than eight, or if it has no `/proc`. Calls other than `syncfs` then behave as on the bare mount.
So does `syncfs` if that mount's daemon is of release 0.2.

## Attack

An independent review read each remaining use of the mark, and found nothing. `syncfs` gave the same answer with and without the library, for root and for another user,
on files in `/proc` (also of a dead process), `/sys`, `/dev` and tmpfs, on a pipe, a socket, a memfd, an eventfd, a pidfd and a namespace, and on a removed file and directory of the mount.
Cases V20a and V20b passed. NFS and other FUSE file systems were not tried.
