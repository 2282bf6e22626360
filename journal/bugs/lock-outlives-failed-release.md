# A killed process could get a lock that nobody would release

Found while [making the simulator explain every error](../mending-the-checkers.md).

## How it showed

The simulator found it, in seed 500200983 with `--killing`, while [its checks were being mended](../mending-the-checkers.md). A process was killed during a `flock` through the library,
while the network was losing messages. The lock was granted after its exit, and every later wait for it hung until that node's session ended.

## Cause

The release of the dead process's descriptor queues an unlock behind the request. That unlock timed out first. An unlock that fails ends the session, on the assumption
that this ends every lock. But a request that has not been answered is made again in the next session, and nothing was left to undo it.

## Fix

An unlock that times out also fails the earlier requests that it was meant to follow (`route/unanswered.rs`). Requests that wait were already cancelled by a close.

## Test

`exits::a_killed_process_gets_no_lock_in_the_next_session_after_its_release_has_timed_out` in the engine's directed tests fails without the fix. The seed now passes.

## Cost

None. If one thread of a live process asks for a lock while another's unlock times out, both now get `EIO`.

## Attack

A review cut a real node off from its primary for 2.5 to 7 s, and killed processes at random moments after they had asked for a `flock` or an `fcntl` lock, waiting or not, mostly under the library. In both clock modes, all 96 locks
were free afterwards. The cut delayed messages and lost none, and the test was not run without the fix, so it may have missed the seed's order of events.
