# TT3 and TT5. `volume create` chose a dead node, and `ok-to-stop` a primary that could not hand over

Found by the independent test of the operator's tools at 447e5fa2.

## How it showed

A dead node got new volumes once its replacement had its address (TT3). After `ok-to-stop` of a primary that was cut off from etcd, calls waited for a lease term (TT5).

## Cause

A connection counted as an answer. And only the successors' way to the map was checked.

## Fix

A node whose survey is refused takes no copy. `ok-to-stop` refuses such a primary, and says what the stop would cost.

## Cost

To reboot a server that has lost etcd, the operator must overrule `ok-to-stop`.

## Test

Cases TT3 and TT5.
