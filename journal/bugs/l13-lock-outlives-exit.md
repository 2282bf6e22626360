# L13. A lock outlives `waitpid`

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A child under the library took an `fcntl` lock and exited. After it had been reaped, another machine was refused the lock in up to
half of 1,000 rounds. Through the mount it never was.

## Cause

The kernel knows nothing of a lazy descriptor, so the node closes it only when it hears of the exit. The parent hears at the same time.

## Fix

In `exit`, `_exit` and `_Exit` the library upgrades the descriptors of the files that it has locked. The kernel then releases the locks, and
waits for that, before the process can be reaped. Unlocking in the hook would be too early, since other threads and stdio may still write.

A process that a signal kills runs no hook. So before its first lock on a lazy file, a process opens the lock owner's pseudo file, and keeps it open.
The kernel closes that as the process ends, and waits for the node's answer. The node first sends the close's unlock to each lazy file that the process has locked.
It does so only if `/proc` shows that the closing thread has let go of its table of descriptors, so no close by a live process can release a lock.

We rejected upgrading every descriptor at its first lock, which would send Dovecot's index files through the kernel.

## Test

In the library's tests, `exits::a_lock_is_free_on_every_node_once_its_holder_has_exited` and `…has_been_killed`. The review's case L13 passes.
`a_live_process_keeps_its_lock_whoever_closes_the_library_s_descriptors` guards against releasing too early.

## Cost

A process that exits with a lock pays for one upgrade. A process that has ever locked a lazy file keeps one more descriptor for each shard, which makes the mount busy.
Its end, its `exec` and those of its children wait for the daemon, as they would with a file open on the mount. Both the library and the daemon must be new.

## Attack

A second review read the fix for exits, and found nothing. The fix for kills had a new bug. Its unlock looked like one of a live process, so the node did not first
drain that process's logs. A rename that the killed holder had begun was then made under the lock's next holder. The engine now takes that unlock for the kernel's close.
`a_killed_holders_rename_is_not_begun_under_the_next_holder_of_its_fcntl_lock` failed first.

A lock outlasted `fork`, `exec`, the closing of every other descriptor, and the end of a thread that had called `unshare(CLONE_FILES)`. It was free once the killed holder had been reaped, even during a reload.
A node stopped beside a former holder as usual. **A killed process that has ever locked a lazy file cannot be reaped while its daemon is frozen**, and beside a dead daemon that takes 3 s. That is a new case of H7b.
