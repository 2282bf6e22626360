# `O_CREAT` gave `ESTALE` if users on several machines shared a lock file

Found by a review of the mount and the library.

## How it showed

With no fault, a different user on each machine opened one name with `O_CREAT`, locked the file and removed it. On the replicas' machines 27 of 2,848 opens gave `ESTALE`. With one user none did.

## Cause

The kernel asks to create a name that it has found missing, and checks no permission on the file that it then gets. If another machine had made the name meanwhile, the daemon opened that file only if it was the caller's own.
Otherwise it answered `ESTALE`, so that the kernel would start again and check. The kernel does that only once, and the second try could lose the same race.

## Fix

The daemon now also opens another user's regular file, and sends the caller's groups so that the primary checks the permission.

It still answers `ESTALE` in three cases. In a sticky directory only the kernel knows whether `fs.protected_regular` forbids the open. With `O_TRUNC` and any access but `O_WRONLY`, the file could be truncated before the open is refused.
And the primary could misjudge a caller that cannot be inspected, or that has file capabilities without being root with all of them.

## Test

`a_create_opens_another_users_file_if_the_primary_judges_the_caller` in `fuse/src/opening.rs`. The test after it has the three cases that remain. The review's script now passes.

## Cost

An open that loses such a race makes one more call, for the directory's mode.

## Attack

A review raced about 51,000 `O_CREAT` opens against another user's files of modes 600, 640, 604 and 622 on another machine, with eight sets of flags.
The callers were a stranger, members by a group or by their gid, root without capabilities, a process with a changed fsuid, and one in a user namespace.
Nobody got an access that the mode forbids, no protected file was truncated, and no `EACCES` was needless. 57 opens gave `ESTALE`, and the run included callers and flags for which the page admits that.
