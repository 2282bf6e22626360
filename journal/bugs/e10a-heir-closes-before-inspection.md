# E10a again. An heir's logged write was made after its lock had passed on

Found by a review of faults under load.

## How it showed

A review ran a program under `flock` and the library, with the lock in one volume and its data in another. The node was cut off from the lock's primary, and the next holder wrote and fsynced the data. The program
then wrote to the same file and closed the lock's descriptor. Its write overwrote the next holder's, and nobody got an error.

## Cause

The write was logged, so it returned at once. The daemon held it until the process had been inspected for inherited locks, but by then the descriptor was closed, and the process seemed to be a stranger.

## Fix

The permit to log now ends no later than the session of any inheritable lock in another volume, and none is given while such a lock is lost. A write after that time waits for the daemon, so its process is inspected
before it can go on to close anything. A write that was logged earlier comes before the next holder's calls, as it always has (R9).

Refusing every logged write that needs an inspection would have been simpler. But it would fence processes that have nothing to do with the lock, in every takeover of the lock's volume.

By reading, that left a narrow race if a session ended before its term. The data's shard withdraws the permit only at the end of its next turn, and a write could be logged during that turn.
The shards now record the permits that they have published. A session that has lost an inheritable lock is not replaced, which would pass that lock on, until the permits of all other volumes are withdrawn or have ended
(`a_permit_to_log_does_not_outlast_a_lock_whose_session_is_given_up`). That delays the new session by one turn of each other shard, which an idle shard takes within 250 ms. Every turn takes one more mutex.

## Test

`no_write_is_logged_while_a_lock_that_could_be_inherited_has_lapsed_or_is_lost`, in the engine's `directed/fences.rs`. The review's script now passes.

## Cost

Small writes on that node are slower during a takeover of a volume with such a lock, and for as long as a file that has lost its lock stays open. Renewing a permit takes one more mutex. Speed was not measured.

## Attack

A second review ran the script, in which the heir now got `EIO` before its last write. That review then tried 24 relatives on real nodes, with the lock's primary cut off. The process was the taker of an `fcntl` lock, or the heir of a `flock` or of an
open-file-description lock, with or without the library. It read, or it wrote and then at once closed the lock, exited or called `exec`. All got `EIO`. Without the fix, the heir of a `flock` under the library overwrote the file in all three ways.

One relative, which needs no logged write, was not covered. Under the library, a process lost its `flock` while its daemon was frozen, and forked only afterwards. The upgrade of the lock's descriptor failed, because the parent was fenced.
So the child had only a placeholder, passed its inspection, and overwrote the next holder's data with no error. That showed in both clock modes, and neither on the bare mount nor with a fork before the freeze.

**Repair.** If the library cannot upgrade a file that has an exclusive `flock`, it now refuses to start a child. `fork`, `vfork`, `clone`, `posix_spawn`, `system`, `popen` and their like then fail with `EIO`, even if an `exec` would have closed that file.
The test is `a_child_that_is_started_after_its_parent_has_lost_a_flock_cannot_write`, in `library`.

We first tried to upgrade a file at its first `flock`. That also passed the test, but it sent every locked delivery through the kernel, which five other tests forbid.
The child of a process that has lost a *shared* `flock` on a lazy descriptor is still not fenced, because `the_walks_of_hidden_upgrades…` expects such a `fork` to succeed.

A third review attacked the repair on real nodes. The script that showed the bug passed. **Two ways round the repair are open, and in both the child overwrote the next holder's fsynced data with no error.**
Each showed in both clock modes, and neither on the bare mount.

- The process calls `exec` after it has lost the lock, and the new program forks. That showed in three runs of three, with `sh` as the program, and also before the repair. By reading, `exec` ignores the failed upgrade, and the new program knows nothing of the lock.
- The process forks by `syscall(SYS_fork)`, which showed in two runs of two. By reading, `system_call` in `preload/src/forwarded.rs` checks only `SYS_clone` and `SYS_clone3`, so `SYS_vfork` has the same gap.

**The repair also added a needless error.** If the holder of an exclusive `flock` has no descriptor free, the upgrade fails although the lock is sound. `fork`, `vfork`, `clone` and `system` then give `EMFILE`, and `posix_spawn` gives `EIO`.
That showed in two runs of two. Those calls succeed on the bare mount, and did before the repair.

Holders also started children in seven ways after `unlink`, `setuid`, `chroot`, `unshare` and `closefrom`, and the library agreed with the bare mount. Six threads that locked and forked got no error, and nor did scripts in `bash`, `dash` and Perl.
Six processes forked 456 times under a `flock`, through handovers, a killed and a frozen primary and three reloads, with no error. Dovecot lost none of 4,337 messages in four runs of `emberfs demo`, with both formats and a killed or frozen primary.

## V6: the repair of the repair

All of those gaps had one cause: the fence refused the upgrade of the very descriptor by which the daemon recognises an heir. An upgrade shows the program nothing, and the handle keeps its fences, so no fence refuses it
any more (`Recipient::Adoption`). A child or a new program then has a real descriptor however it was started, as on the bare mount, and the daemon's inspection fences it. That covers shared locks too.

An upgrade can still fail, as in an outage. The library then refuses to start a child for any `flock`, also through `SYS_fork` and `SYS_vfork`. It refuses an `exec` too, unless that would close the descriptor.

The needless `EMFILE` came from a limit that the program had lowered below the number of the library's spare descriptor. `setrlimit` and `prlimit` now upgrade every descriptor, and move the spare below the new limit.
Without a spare, files are opened through the kernel. A limit that is lowered behind libc's back can still make a `fork` fail with `EMFILE`.

We considered fencing the descendants of a process that has lost a lock. That would miss a child whose parent has exited, and fence one that had closed the descriptor.

The tests are case V6, and in `library/exits.rs` `every_child_of_a_process_that_has_lost_a_flock_starts_and_is_fenced`, `a_flock_that_cannot_be_upgraded_is_passed_to_no_child_and_no_program` and
`the_holder_of_a_flock_can_fork_although_it_has_lowered_its_limit_and_used_every_descriptor`.

**Cost.** In an outage, the holder of a shared `flock` on a lazy descriptor can now get `EIO` from `fork`, and any holder from `exec`. No format changed.

## A later attack

A review had holders of lost exclusive and shared `flock`s and open-file-description locks start 105 children under the library, by `fork`, by `SYS_fork` and as orphans. All were fenced and none changed the guarded files; before the fix, children of a shared holder did.
One small new bug was found: after a program has lowered its limit and closed every number below it, the library can take the program's own `O_PATH | O_NOFOLLOW` descriptor for its spare, and close it. The spare also takes one of the numbers below a lowered limit.
The wait for other shards' permits was read, and its race was not provoked.

## Repairs

Found by a review of V6's fix: once the spare had moved below a lowered limit, a program could close it and reuse its number, and the library later closed that descriptor.
`close` and `close_range` now make the library forget the spare. In case it was closed behind libc's back, the library also checks that the descriptor is in `/proc` before closing it. The test is case V6b.

With a limit under 32 the library keeps no spare, so a pipe in `bash` works again at `ulimit -n 6`. Such a process opens its files through the kernel, which is slower.

## Attack on the repair

A review ran 50 rounds each of eleven ways to start a child, close descriptors or change their limit, and no descriptor leaked. `flock`, `cp`, `diff` and `tar` worked under the library at limits of 8, 16, 31, 32 and 33. Nothing was found.
