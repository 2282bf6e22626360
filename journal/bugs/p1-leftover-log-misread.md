# P1. A new daemon misreads a left-over process log

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

A process used two volumes of one shard, and a logged write to the first was waiting when the daemon crashed. A later write to
the second was then lost with no fence, and the next `fsync` confirmed the hole. Or an append was made twice.

## Cause

The next daemon served a left-over log like a live one, from its oldest unanswered write on. It took the calls that the old
daemon had already served for new ones. Two of them in one slot looked like corruption, which dropped the rest of the log. And
it declined each of them, over the old answer, so a process that had not yet seen that answer made the call again.

## Fix

A left-over log is no longer served. The daemon closes it, reads its logged writes once (`Leftover::close`), and fences their
process and files before it takes any call. It changes neither the slots nor the cursors that the process reads.

## Test

`a_lost_write_is_found_behind_calls_that_the_last_daemon_had_served` and `an_append_that_the_last_daemon_made_is_not_made_again`
(`library`) fail without the fix. The review's case passes.

## Cost

None.

## Attack

A second review ran six writers under the library, which went on after errors, through kills and freezes of the daemon, also with 0.2's supervisor
and library. None of 105 files was wrong.
