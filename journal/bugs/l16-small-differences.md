# L16. Smaller differences between the library and the mount

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

Small programs that use only libc got other results under the library. The review's cases are L16a, L16b and L16c. The table has each.

## Cause

| what happened | cause |
| --- | --- |
| A plugin whose constructor waits for a thread hung, and `dlerror` was cleared. | A hook's first call ran `dlsym`. |
| `FIONREAD`, and a lock from `SEEK_END`, missed the process's own writes. | They use the kernel's size, which logged writes do not change. |
| Upgrades gave `EIO` after the main thread had exited. | `/proc/self/mountinfo` can then not be opened, and the library forgot its mounts. |
| With no free descriptor, a child's descriptors were dead. | An upgrade needs one. |
| Closing a lazy file kept a lock from before an `exec`. | The new program did not know of the lock. |
| Root's write cleared a set-id bit that it had just set. | A write through the library always clears those. |
| After `setuid` a child got `EBADF`. | The new user could not search the path to the mount, which an upgrade follows. |
| The offset after a stream's append missed another machine's. | The file had no callback. |
| After a restart and a rename, `../note` was made in the old parent. | The new daemon did not know which directories the kernel remembers. |
| `realpath` of `/proc/self/fd/N` gives `ENOENT`. | An upgraded file has a reserved name. |

## Fix

In the same order:

1. Every function is looked up as the library is loaded.
2. The library refreshes the kernel's size before those calls.
3. It falls back to `/proc/thread-self`.
4. It keeps a spare descriptor, which it closes when an upgrade finds no other.
5. As it is loaded, it notes that the file of every inherited descriptor may be locked.
6. A `chmod` that sets such a bit upgrades the process's descriptors first. For a `chmod` by another process, the node asks the kernel at each change whether the writer is still root with `CAP_FSETID`.
7. A change of user or groups upgrades the files of a mount that not every user can reach.
8. A file that is opened with `O_APPEND` always gets a callback.
9. After a restart the daemon assumes that the kernel remembers every directory.
10. The library keeps the path of each lazy file. When a file must be real at once, or the program looks at `/proc/self/fd`, the library finds the file by that path,
    checks its inode, and opens the real descriptor from there. **Other upgrades still give the reserved name.** They could do the same, but a `fork` would then
    walk every file's path, and wait for each volume on the way that is down. A path also goes stale when the library renames the file, which the kernel does not see.

The two items that were found by reading, a descriptor that leaks in a restart and the control page's side channel, are not fixed either.

## Test

`crates/cli/tests/library/differences.rs` has a test for each row. `known_bug_the_path_of_a_descriptor_whose_file_has_been_renamed_can_be_resolved` shows what is left of the last.
L16a, L16b and L16c pass.

## Cost

Each program starts with about 300 lookups and a listing of its descriptors, and holds one more descriptor. An append through the library to a real descriptor needs an invalidation.
From a daemon's first restart until the node is mounted again, directories are renamed and removed through the mount.
Under `--real-descriptors`, each `open` walks its path through the mount too. Each of root's writes costs the daemon a system call, and a read of `/proc` every 10 ms, or every time before Linux 6.13.

## Attack

A second review read the fix, and found nothing. The later fix for root's writes was only read. An upgrade by path kept the file and both kinds of lock,
also after another file had taken the name.

## A second attempt at the last row

We had every upgrade try the kept path. The expected failure then passed, and a `fork` with 50 lazy files took two to four times as long. But the walk used up the error of a process that had lost its lock: after a crash
of the daemon and a `fork`, its `fopen` succeeded, where it had given `EIO`. That led to [three more such gaps](f1-lost-lock-goes-unnoticed.md#attack), which are closed.

Their repair would guard this walk too, but only against a lock that was lost before it began, or a change in the file's own volume. Every `fork` would be open to the rest, which is a worse fault than a missing path.
And a file that was renamed, or opened relative to a descriptor, would still have no path. So the change was not kept.

## A third attempt

No walk of an upgrade can [use up a fence's error](f1-lost-lock-goes-unnoticed.md#repair-of-the-last-two-gaps) any more, so every upgrade now tries the kept path, except for a file that is about to be closed.
The test is `the_path_of_a_descriptor_that_a_fork_has_upgraded_can_be_resolved`. The cost is the walk, as measured above. With only the spare descriptor free, the upgrade uses the reserved name.

A file that was renamed, or opened relative to a descriptor, still has no path. The node keeps no map from a file to its names, and the kernel's name for an open file cannot be changed afterwards.

## A later attack

A review forked 7,098 times with locked lazy files whose names had been removed, replaced, turned into symbolic links or given mode 0, through 12 reloads and 18 `volume move` commands. No child got the wrong file, and no lock was lost or left behind.
One new cost was found. A relative path is walked from the present directory, so after a `chdir` into another volume a `fork` waited 3 to 4 s for that volume's outage.

## Repairs

Found by a review of the third attempt: a relative kept path was walked from the present directory, so after a `chdir` a `fork` could wait for an outage of an unrelated volume.
`chdir` and `fchdir` now drop the relative kept paths. Case L16d shows it. The cost is that such a file has no path in `/proc`, even if the process returns to the directory or the `chdir` fails.

The walk of a kept path can still wait for the volumes on the way to the file, as its `open` did. It also starts at the wrong directory if that was changed without those two functions, as by `nftw`.

## Attack on the repair

After the repair, a `fork` no longer waited for the frozen volume that its process had entered (one run). The change was otherwise only read, and nothing was found.

## A fourth attempt

The library now keeps a path in the three cases that the process itself causes (`client/src/kept_paths.rs`).

- A file that is opened relative to a descriptor gets that directory's path before its own.
- `chdir` and `fchdir` make the relative paths absolute, instead of dropping them.
- The process's own `rename` of the file, or of a directory above it, changes the kept path. The two paths are compared as text, so one that is spelled with `..` or a symbolic link is missed.

A kept path is still only a hint, which the upgrade checks against the inode. The tests are `the_path_of_a_descriptor_whose_file_has_been_renamed…` and `…that_was_opened_by_a_relative_path…`. Both fail without the change, and case L16d still passes.

**Cost.** An `openat` below a real descriptor reads one link in `/proc`, and each `rename` looks through the process's lazy descriptors. The upgrade of such a file now walks its whole path, and so can wait for any volume above it.

**What remains.** A path of over 511 bytes is not kept. Nor does the path follow a rename by another process, or any rename through the library after the upgrade
(`known_bug_the_path_of_a_descriptor_whose_file_another_process…`). The kernel answers for `/proc` without a request, and changes an open file's name only in a rename that it makes itself.
For a lazy file the node would have to find the new name, but it keeps no map from a file to its names. Only giving every `open` and every `rename` to the kernel ends both, and that is the bare mount.

## Attack on the fourth attempt

An independent review opened 300 files by four kinds of path, and locked them. Renames, exchanges and symbolic links, made through two nodes, then put other files under their paths. Every upgrade reached the right file and kept its lock.

The attempt had two faults in programs with threads, both because a `rename` took a reference to each lazy file.

- Another thread's `close` could return before its `flock` was released. Beside eight threads that renamed a file outside the mount, 8% to 13% of the calls of `flock` on an unshared file gave a false `EWOULDBLOCK`. None did before the attempt.
- The rename of an open file became one more way into [an older race](v22-upgrade-drops-a-later-lock.md#attack), which closes another thread's new file and drops its lock.

Both have since been fixed, as [V26](rename-delays-an-unlock.md) and [V27](scan-forgets-a-new-descriptor.md). Those pages say what remains of each.

On a busy machine, a `rename` outside the mount took 3 µs of processor time with one lazy file, 0.2 ms with 1,000, and 2 to 4 ms with about 16,000.
