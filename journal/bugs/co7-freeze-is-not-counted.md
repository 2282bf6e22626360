# CO7. A freeze of the local daemon was not counted

Found by the independent test of the core at 1156deb3.

## How it showed

A daemon was frozen for 2.5 s while its node was cut off. A write gave `EIO` after 6.5 s.

## Cause

The engine left every gap between its turns out of the calls' waits. That is right for a paused machine, and wrong when only the daemon stood still.

## Fix

The supervisor records for how long it has run while its daemon has not (`freezes.rs`). Such a gap counts against the calls that the daemon holds, and those that arrive within 250 ms of its end.

A call that began in the freeze keeps at least a second, and a freeze of over 4 s is still excused whole. So the first change after a long freeze does not fail for it.
We did not charge every gap: after a machine's pause, TCP can take seconds to resume, and one fault would then fail calls.

## Cost

A call that begins late in a freeze is charged for all of it, and can fail after a second if it meets another fault (Y22).
Nothing changes under a supervisor of 0.4, or if the supervisor is frozen too.

## Test

Cases CO7a and CO7b, which now give `EIO` after 4.3 s. In the engine, `a_call_has_five_seconds_for_its_frozen_daemon_and_an_unreachable_primary` and `a_freeze_of_over_a_lease_term_fails_no_later_change`.

The last began as a test of every length. It showed that a primary which wakes after 2 s takes a write while its replicas are already electing another. That write fails when the takeover ends the session, well before its deadline.

Our first version took a slow start for a freeze. `a_slow_start_on_a_new_mount_does_not_shorten_the_deadline_of_the_first_call` caught that.
