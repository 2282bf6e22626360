# MF2. One stopped Dovecot locked its users out on every server

Found by an operator's trial of 44dbb9e9, in which 16 of 40 logins through a healthy server failed while `status` said "healthy".

## Cause

`route.lua` sent each user to the primary's server, whether or not anything listened there.

## Fix

The example's `watch.py` lists the servers that do not answer, and `route.lua` serves their users itself. `emberfs node cordon` moves a node's primaries away. [The design](../mail-failover.md) has the alternatives.

## Test

Cases MF2a to MF2c stop, kill and freeze the primary's Dovecot. `a_cordoned_node_keeps_its_copies_and_leads_only_when_no_other_can` is in the fleet's tests.

## What remains

The watcher does not log in, so it misses a Dovecot that answers but cannot reach its mail.
