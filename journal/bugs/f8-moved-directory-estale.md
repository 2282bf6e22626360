# F8. `ESTALE` below a directory that another machine has moved

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

With no fault, 6 to 10 of 100 opens below a moved directory gave `ESTALE` while another process on the machine renamed a message from `tmp` to `new`.
A `rename` of the moved directory to a third parent always did. A directory that had been moved into its former child gave `ELOOP`.

## Cause

The kernel keeps one dentry for each directory, and must move it when a lookup finds the directory under another parent. It only tries for the mount's
rename lock and the old parent's lock. If that fails it repeats the system call once, and then gives up.

## Fix

The daemon follows where the kernel has each directory (`fuse/src/directories.rs`), in a table that outlives it in the runtime directory. The first lookup
is answered as before. If the kernel repeats the call, the lookup gets a *substitute* node id for the same directory. That has no dentry, so it needs no lock.
The inode number stays the same.

We had turned down a new node id because a process inside the directory would keep its old `..` for good. So the substitute serves only the call that would
have failed, and the next call tries to move the real dentry again. To hold the reply until no rename is under way would not do: a rename takes its lock before it
sends a request, and the caller itself may hold it.

What remains is that the kernel answers `..`, `getcwd` and `/proc/self/fd` without any request:

- A process inside a moved directory sees its old parent and path, until a lookup of the new path on its machine has moved the dentry. That was always so.
  Nobody tells a node that a directory has moved, and a lookup by the node would come too late for a machine that was paused.
- A process that entered the directory by a call that would have failed holds the substitute. Its `getcwd` can give `ENOENT`, and its `..` does not follow later moves.
  The kernel also keeps the locks on a directory to itself, by node id. So that process can get a `flock` on the directory that another on its machine holds.

## Test

The tests in `fuse/tests/mount/moves.rs` hold a rename open, so they are deterministic, and those of calls fail without substitutes. `known_bug_a_process_inside_a_moved_directory` shows what remains.
The comparison with a local file system no longer excuses any `ESTALE`. The case F8 passes.

In a stress run, two machines moved and exchanged three directories about 120 times a second, beside two renaming processes and seven that used those paths.
Without the fix, 2,481 calls gave `ESTALE` in 30 s. Two early versions left about 40, because they took another directory's dentry at the same name for proof of a
move. The final one left none.

## Cost

The daemon keeps about 100 bytes for each directory that the kernel has cached, and writes 32 to the runtime directory. After a move, one more lookup confirms that the dentry has followed.
Callers outside the daemon's pid namespace cannot be told apart, so several at once can still get `ESTALE`. So can a directory that the kernel cached under a daemon of 0.2.

## Attack

A second review moved 300 directories on real nodes, and then opened, locked and entered each, with and without the fix.

- **Mended.** With no rename under way, a call that ended at one moved directory, such as a `mkdir` of it, was taken for a failed lookup. For a second the thread then got substitutes for every other moved directory,
  so its `getcwd` gave `ENOENT` where it had been right before. Now it must first come back to a name that it has just looked up (`a_call_that_ends_at_one_moved_directory`). The stress run still gives no `ESTALE`.
- **Open.** Beside a process that renamed without pause, 45% of the opens had given `ESTALE`. Now none does, but about 30% of the callers got `ENOENT` from a later `getcwd`, and most got a lock that was held
  (`known_bug_a_lock_on_a_moved_directory`). No request tells the daemon of a lock on a directory, so it could only refuse to open a substitute. That would bring `ESTALE` back for every listing of a moved mailbox, which we judge worse.
  For the same reason, [locks on directories](../../docs/semantics.md#locks) never worked between machines.

Three unprivileged processes also read through moving directories, by path and by old descriptors, while their daemon was killed twice and reloaded twice. None of 17,000 reads reached a wrong or a forbidden directory.
Two calls gave `ESTALE`. They were not traced, but a new daemon does not know which calls are being repeated.

[The second check of the promises](../checks/promise-check-2.md) saw two more just after a kill of the daemon, under a supervisor of 0.2. `known_bug_a_moved_directory_is_not_found…` gets the error with no supervisor at all, by ending the daemon between
the kernel's two tries. So we take that for the cause, although those two calls were not traced. A new daemon could give a substitute to every call that may be a second try. We did not build that, since a needless substitute gives wrong answers to `getcwd` and `flock`.

## Locks on directories under the library

The library now refuses `flock` on a directory with `ENOLCK` (`a_lock_on_a_directory_is_refused`). An `fcntl` lock on a directory can only be a read lock, which conflicts with nothing, so that is left alone.
The cost is that a program which locks a directory on one machine only must now run without the library, or lock a file.
A review got `ENOLCK` for a lazy directory, for one that was opened from the working directory, for the top directory, and from the `flock` command. A directory of another file system could still be locked.

We looked at serving the call instead. The node can lock a lazy directory's handle, but a directory becomes real at any `fork`, and the library cannot register a real one, since that takes a lock request which the kernel never sends.
A lock would thus stop working half way. On the bare mount the daemon hears nothing of the call, so it can neither serve nor refuse it.

## An attempt to refuse

We had the daemon refuse to open a substitute, with `ESTALE`. The second holder in `known_bug_a_lock_on_a_moved_directory` was then refused. But so was every listing of a moved directory beside a rename, with no fault, and two tests of `moves.rs`
failed. That is the bug which this page is about. The lock still did not exclude another machine, and the old `..` remained. So the change was not kept.

The kernel sends nothing for a lock on a directory, for `..` or for `getcwd`. The only requests that could be refused in their place are those that open or enter any directory, since each may be moved or locked later.

## Attempts outlive the daemon (F8-restart)

The daemon now records each attempt with its thread in the runtime directory, and clears it once it has succeeded or the thread has had its substitute. The next daemon so answers the kernel's second try as the last one would have,
and gives no other thread a needless substitute. That costs two small writes for each attempt. The expected failure is now `a_moved_directory_is_found_although_the_daemon_dies…`.
