# E1. A killed writer's later write lands without its earlier one

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

A process under the library appended `first` on a primary that was cut off. The write returned, and was lost. The process
appended `second`, which waited in the route, and was killed. After the cut had healed the file held `second` alone, which
breaks promise 2.

## Cause

The kernel does not wait for a call through the library, so that call outlives its process. At the exit the engine forgot the
process's fences, and that it was the author of its uncommitted writes. It failed only the process's queued *logged* writes.
A queued write that had not returned stayed, and nothing stopped it when the loss of the earlier one was found.

## Fix

An exit drops every queued change of the process that has not returned (`Route::refuse_fenced_writes`). Nobody waits for such
a change, so nobody is misled. One that has been sent is safe already: finding a loss ends the session, and it is not resent.

## Test

`exits::a_killed_writers_queued_write_does_not_follow_its_lost_one`, in the engine's directed tests.
`exits::a_write_that_was_logged_after_a_lost_one_is_not_made_when_its_process_exits` covers the logged half, which seed 140069
of the simulator found and no longer reaches. Each fails without its half. The review's case E1 passes.

## Cost

None.

## Attack

A second review found no gap. But a logged write that failed after its process had exited left that process fenced until the next restart,
as it did in 0.2. The fence is needed while the process has later writes queued, and is now lifted after the last of them:
`exits::a_logged_write_that_fails_after_its_process_has_exited_leaves_no_process_fenced`.
