# TC1i. A replaced server gave stale reads, if its session had been inherited

Suspected by reading, as a part of TC1h. An independent check asked for a test.

## How it showed

A volume had had a takeover. Later one of its clients' servers was replaced, while the old one ran on without etcd. The old one gave 40 stale reads.

## Cause

A primary lets a displaced server's session expire, but it did not know who had opened one that it had inherited. So the new server replaced that session at once, while the old one still used its leases.
We had thought this possible only just after a takeover. It held for as long as the session lasted.

## Fix

From version 6 the stream records a session's server. For an older session the primary assumes the server that the map named at the takeover.

## Test

Case TC1i.

## Cost

A few bytes for each session. A daemon without its copies still names no server, which is what remains of TC1h.
