# MF3. Connections outlasted the dead server that they had been passed to

Found by an operator's trial of 44dbb9e9. After a power cut, logins that had begun in the first 2 s hung for 30 s. A client in IDLE and a delivery hung until the link came back.

## Cause

A server without power resets no connection, and `on-move` runs only on the server that has lost the volume.

## Fix

The example's `watch.py` resets the mail connections with a server whose kernel has acknowledged nothing for 2 s. A login no longer tries that server again. [The design](../mail-failover.md) has the alternatives and the figures.

## Test

Case MF3a. MF3b is the same with a limit of 6 s, and so is `timed`.
