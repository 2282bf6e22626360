# CR10. `node drain` succeeded while a thin copy was being filled in

An independent check drained a dead server whose seat a thin copy had. The command succeeded after 2 s, when only two copies had the old mail.

## Cause

It waited until no thin seat named the node. A fill-in removes the seat at its start.

## Fix

Each node reports the volumes in which a copy with a full seat lacks contents, and the command waits until no served volume has one. Both the primary and the copy itself report that:
the primary knows it first, but its successor is never told.

## Cost

Nothing remembers whose seat it was. So `node drain` and `node forget` also wait for a copy that is being refilled for another reason, and name its volume.
A thin copy whose node dies during the fill-in is reported only until the primary changes, and a node of release 0.6 reports none.

## Test

Case CR10.

## Attack

An independent check restarted the thin copy during the fill-in, moved the primary and cut that copy off, and brought the drained node back. Each drain ended, and only with three full copies.
Drains of a spare node and of the thin copy's own node ended too.
