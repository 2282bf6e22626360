# PR7. Beside a crowd on one lock, a healthy reload dropped all of a node's locks

The independent stress test at 1156deb3 found this.

## How it showed

Hundreds of processes took turns at one lock, and their node was reloaded. The holders of other locks got `EIO`.
After [two other causes](healthy-reload-loses-locks.md) were mended, it still showed in four runs of nine on a busy machine, always at the same reload. In one of those, the next daemon gave the sessions up 1.6 s after the stop had begun.

## Cause

A stopping daemon withdraws each wait for a lock, which makes it one last attempt. If the reply to that took more than a turn, the route counted the whole wait as that of a late call.
A wait of 3 to 5 s so told the next daemon that calls were about to be refused. That daemon then ended the sessions, since a refused `close` would leave a lock behind. In two runs over a hundred calls failed too.

## Fix

A blocking request for a lock never counts as a late call, since its wait has no limit.

## Cost

None.

## Test

`a_withdrawn_wait_for_a_lock_costs_the_next_daemon_no_time` in the engine, which failed before the fix, and the timed case PR7.
