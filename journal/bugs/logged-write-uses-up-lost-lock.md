# A logged write used up the error for a lost lock

Found by a review of the core.

## How it showed

A process under the library held a lock in one volume, and made a small write there while its daemon was frozen. The lock passed on, and the next holder fsynced a file in
another volume. The first holder then overwrote that file, and none of its calls failed.

## Cause

The write had been sent when its session ended, so it failed as a change in doubt. That counted as telling the process of its losses, although a logged write has already returned, and
nobody sees its error.

## Fix

Only a call that is still waiting counts as told (`finish_in_doubt` in `engine/src/route/unanswered.rs`). A logged write fences its process as any lost write does.

## Test

`a_logged_write_that_is_in_doubt_does_not_count_as_the_report_of_a_lost_lock` in the engine's `directed/fences.rs`. The review's script, on real nodes, now gets `EIO`.

## Cost

None.

## Attack

A second review ran the script, which passed, and looked for other errors that nobody sees. By reading, a logged write that a fence refuses does not count as a report either. On real nodes, 32 processes lost a `flock` or an `fcntl` lock
while their daemon was frozen. Each then called `fork`, `system`, `exec` or none of them, and read or wrote a file in the lock's volume or another. All got `EIO`, under the library and again on the bare mount.
A child that is forked after the loss [did not](e10a-heir-closes-before-inspection.md#attack).
