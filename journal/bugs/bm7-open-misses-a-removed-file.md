# BM7. A slow `open` can miss a removed file

[The independent tests of a3776512](../checks/independent-tests-of-a3776512.md) suspected a wrong answer. It is a needless error, and is open.

## Cause

A lookup does not keep its file. A removed file that nobody has open is reclaimed after 200 ms, or at a quota after 40 ms. Inode numbers are never reused, so a later request to open it gets `ESTALE`, and never another file.
The library then leaves the call to the kernel, which walks the path again once. So the program sees the error only if the file is replaced, and the caller stalls, twice in one call.

A longer grace only makes that rarer. To end it, every lookup would have to keep its file until the kernel forgets it.

## Test

`known_bug_an_open_whose_file_is_reclaimed_twice_succeeds` gives a real kernel that error once, which it hides, and then twice.

## Attempts

On three real nodes, a fanotify listener held each `open` for 1.5 s after its lookup, while another machine replaced the file. All 3 calls gave `ESTALE`. We built two changes, which add files to a node's answer about orphans.

| the node also keeps | `open` | what broke |
| --- | --- | --- |
| Every file that the kernel has looked up, until it forgets that | 3 of 3 succeeded. | The kernel does not forget a name that another machine has removed. After one `stat` here, a removed file of 8 MiB still filled its quota 10 s later. |
| The last file that a thread has found since it got `ESTALE`, while `/proc` shows that thread running or in an `open` | 3 of 3 succeeded. | Nothing in that run, and the quota was freed. |

**So a fix is possible, and the second is the one to finish.** The trial had the engine call into the mount and read `/proc`, which the pure core must not do. It also forgot its files at a reload, and had no bound.
A proper form would give the repeated lookup a handle of its own. That was too large to test before this release.
