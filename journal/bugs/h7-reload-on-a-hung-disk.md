# H7-reload. A reload beside a hung disk kept calls without limit

Found by [the check of the watchdog](../checks/dead-callers-and-the-watchdog.md).

## How it showed

A node was reloaded while its file system was frozen for 15 s. A `stat` on its mount took 15.6 s.

## Cause

The old daemon had stopped serving, and waited for its disk before it could end. It had no engine thread left for the watchdog to see, and nobody had killed it. So the supervisor took it for sound.

## Fix

The last engine thread leaves a mark in the runtime directory. The supervisor then fails the mount's calls once they may have waited 4.6 s, as it does beside a killed daemon that is slow to die.
The sessions that the daemon hands on have lapsed by then, so no refused close leaves a lock behind.

## Cost

The node gives `EIO` until its disk answers. No new daemon can start sooner, since the old one's writes may still land. A supervisor of 0.4 lacks the fix.

## Test

Case H7-reload. The longest `stat` now takes 4.6 s.
