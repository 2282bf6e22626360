# V3. A daemon that restarted after its paths were edited forgot every lock

Found by a review of the operator's tools.

## How it showed

`runtime_dir` or `data_dir` was edited for a later restart of the node, and the daemon then crashed. A lock passed to another machine, and its first holder overwrote the second's fsynced data without an error.

## Cause

The new daemon read the edited file. It made an empty recovery table in the new directory, so it fenced nobody, and it did not find the invalidator.

## Fix

The supervisor passes its `mount`, `data_dir`, `log_dir` and `runtime_dir` to its children, and those override the file. A supervisor of 0.2 passes none, so a daemon also refuses to start
if no supervisor's socket is in its runtime directory.

## Test

The case V3, which is the review's script. The refusal has no test.

## Cost

Under a supervisor of 0.2, such a node gives `EIO` until the edit is undone or the node is restarted.

## Attack

A second review held a lock, edited the file, killed the daemon, and took the lock on another node. The edits changed `runtime_dir`, `data_dir`, `log_dir` or `mount`, removed `runtime_dir`, named a copy of the runtime
directory, or changed `journal_mb` and `engine_threads`. Each of the seven ran once under this supervisor, and once under one of release 0.2. The first holder was fenced every time, and the second's write survived.

Under the supervisor of 0.2, the daemon refused the three edits of `runtime_dir`, and served again once they were undone. The copied directory passed the new check, since it had a copy of the socket, but the daemon then
could not reach the invalidator. An edit of `data_dir` with the default runtime directory was not tried.
