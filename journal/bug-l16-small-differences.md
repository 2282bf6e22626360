# L16. Smaller differences between the library and the mount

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
6. A `chmod` that sets such a bit upgrades the process's descriptors first. A `chmod` by another process still has the old effect.
7. A change of user or groups upgrades the files of a mount that not every user can reach.
8. A file that is opened with `O_APPEND` always gets a callback.
9. After a restart the daemon assumes that the kernel remembers every directory.
10. **Not fixed.** The library would have to keep each file's path, and open the real descriptor by it.

The two items that were found by reading, a descriptor that leaks in a restart and the control page's side channel, are not fixed either.

## Test

`crates/cli/tests/library/differences.rs` has a test for each row. That of the last is `known_bug_the_path_of_an_upgraded_descriptor_can_be_resolved`, and
`known_bug_root_s_write_keeps_a_set_id_bit_that_another_process_has_set` shows what is left of the sixth.
L16a and L16b pass. Of L16c, only `own_path` still differs.

## Cost

Each program starts with about 300 lookups and a listing of its descriptors, and holds one more descriptor. An append through the library to a real descriptor needs an invalidation.
From a daemon's first restart until the node is mounted again, directories are renamed and removed through the mount.

## Attack

A second engineer read the fix, and found nothing. No attack was run.
