# UL3. An old library gives false errors for changes in an open directory

Found by the independent test of [Y14r](rl10-no-exit-guard.md)'s fix, which causes it. It is fixed for the directories that are opened after the node's upgrade.

## How it showed

With the library of 0.4, `mkdirat` gave `EACCES` in a directory whose parent had been closed to the process since. It gave `ENOENT` twice in 400 calls while another machine kept renaming the directory.

## Cause

The node refuses a change from a process without an exit guard. The old library then leaves the call to the kernel, for which it must upgrade the directory by its whole path.

## Fix

The node gives such a library no lazy directory. The kernel opens it, and a change there then needs no path. The library's word for its attachment says which release it is.
The cost is that such a process lists its directories through the kernel, until it is restarted.

## Why the rest stays

A directory that was already lazy when the node was reloaded keeps the error. The node can serve the change, refuse it, or name another path, and the old library has no other code.

| option | why not |
| --- | --- |
| Serve a change in a lazy directory without a guard. | A killed process's `unlinkat` could again remove later, synced data. |
| Have the old library open its guard. | It does that only in calls on a file. No answer to a call on a path leads there. |
| Let the upgrade use a reserved name. | The directory would get a false parent ([L6](l6-lazy-directory-wrong-place.md)). |

## Test

Case UL3 failed before the fix, and case UL3b shows the rest. They need a build of release 0.4, so `make test` runs only `a_library_of_release_0_4_gets_no_lazy_directory`.
