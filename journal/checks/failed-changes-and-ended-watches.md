# Failed changes, the end of a watch, and the library's own close

The control was the release build of 495c22b1. The machine had a load average of 100 to 330.

## A change that gives `EIO` but is made (Y15)

A test cuts a node's incoming traffic and writes on its bare mount. The write gives `EIO`, and is made. On the control, that node's watcher heard nothing in 60 s.
It now gets a rescan, in 12 runs of 12. There are four ways to such an error:

| the way | when the rescan is asked for | test |
| --- | --- | --- |
| The route times out, and hears later that the change was made. | at that reply | a cluster, and the engine |
| The session ends before the reply. | once the next session is ready | the engine |
| The mount abandons a call that holds up a queue in the kernel. | at the engine's answer | the mount, up to its word to the engine |
| The mount fails an answer that would give the kernel a size, as its lease runs out. | at that error | none |

| option | verdict |
| --- | --- |
| A rescan of the call's directories, at the error | Not built. The change can be made after it. A write does not name its directories, nor a removal its file. |
| The primary sends every event, and the node drops those of calls that succeeded. | Not built. It changes a message, and every change on the mount would pay. |
| The node sends all its watches of the volume again, within their subscription. | Kept. Each gets a rescan as after a takeover: at once if its inode has changed, and otherwise at 200 a second. |

A change that the primary says it has dropped gives no rescan.

## A second reading of 2cf049dc and ed1f6325

We found no fault in either. The older test that ed1f6325 changed is scaled exactly with its constant, so it is as strict.

A script removed watched things on another node, in eleven ways: files, directories, trees, symbolic links and FIFOs, also replaced, moved or made again. Each run had 360 watches.
On the control, **a file with two names lost its `IN_DELETE_SELF` 6 times in 24**, in each of two runs. The kernel waits for the last dentry, and the notifier dropped only one. It now drops each in turn, and none of 360 was lost.
The first run waited only 4 s, and also missed two symbolic links and a FIFO. With a wait of 12 s, none of those was missed.

One case remains (Y21). A handle always leads to the newest dentry, so a program that has the file open by that name hides the others. That lost the event in 2 tries of 2.

## The close at the end of an upgrade

A close gives `EIO` while the supervisor refuses requests for a daemon that is down. rustix asserts that a close succeeds, so a build with assertions aborted.
The library now makes that system call itself. rustix's feature `try_close` would be shorter, and should replace it when the dependencies next change. The code for ARM64 has not been compiled.

The ignored error uses up no report of a lost write. The supervisor's refusal changes no fence, the mount never abandons a close, and no fence refuses an unlock.
A test shows the last, and we read the others in the code. We also read, and did not reproduce, that the next daemon takes that thread's next close of the file for the end of the upgrade.
An `fcntl` lock can then outlast that one close.

## Lock files that outlast a migration

This is left to the runbook. A lock file of 0.2 has no mark. Nor has one whose live holder is on a node that does not list the name, and nobody would fence that holder.
The primary cannot tell the two apart.
