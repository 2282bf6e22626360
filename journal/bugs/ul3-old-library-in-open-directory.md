# UL3. An old library gives false errors for changes in an open directory

Found by the independent test of [Y14r](rl10-no-exit-guard.md)'s fix, which causes it. It is open, and ends when the program is restarted.

## How it showed

With the library of 0.4, `mkdirat` gave `EACCES` in a directory whose parent had been closed to the process since. It gave `ENOENT` twice in 400 calls while another machine kept renaming the directory.

## Cause

The node refuses a change from a process without an exit guard. The old library then leaves the call to the kernel, for which it must upgrade the directory by its whole path.

## Why it stays

| option | why not |
| --- | --- |
| Serve a change in a lazy directory without a guard. | A killed process's `unlinkat` could again remove later, synced data. |
| Have the old library open its guard. | It does that only in calls on a file. No answer to a call on a path leads there. |
| Let the upgrade use a reserved name. | The directory would get a false parent ([L6](l6-lazy-directory-wrong-place.md)). |

## Test

Case UL3 shows it. It needs a build of release 0.4, so `make test` does not run it.
