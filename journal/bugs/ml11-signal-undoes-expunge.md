# ML11. With mdbox, a fault undid an `EXPUNGE` that had got OK

Found by an independent check of 54397479.

## How it showed

While daemons were killed and volumes moved, 8 of 3,979 expunged messages stayed.

## Cause

It takes two things. A killed worker leaves the map inconsistent, so the next one rebuilds the index, under its lock. And `on-move` ran `doveadm kick`, whose `SIGTERM` interrupts another worker's wait for that lock.
Dovecot then sends an untagged `NO`, and OK. The expunge is only a request in the log, which the rebuild drops.

Dovecot 2.3.19 does the same on ext4, with no emberfs. Half of its workers were signalled each second, for a minute:

| signal | expunges that got OK | undone |
| --- | --- | --- |
| `SIGKILL` | 1,832 | 0 |
| `SIGKILL` and `SIGTERM` in turn | 962 | 8, each with the untagged `NO` |

## Fix

`on-move` and `watch.py` send `SIGTERM` only to a worker that waits for its client, as `/proc/PID/wchan` shows. `on-move` waits up to 5 s for the others, and then sends `SIGKILL`, after which no OK can follow.
We did not send `SIGKILL` to all, since every planned move would then be a crash. The first script then lost 0 of 1,223, in 16 crashes.

## What is left

An operator's own `doveadm kick`, or a stop of Dovecot, still does it, and only a change of Dovecot could prevent that. A worker could also begin a command in the microseconds between the look and the signal.
So the manual advises against mdbox, and `doctor` warns of it.

## Test

Case ML11a, which got the false OK before. ML11b shows what is left, on ext4.
