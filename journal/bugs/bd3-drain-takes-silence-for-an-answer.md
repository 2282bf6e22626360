# BD3. `node drain` took a primary's silence for an answer

Found by the independent test of the fixes of deadlines and drains, at df4e40b6.

## How it showed

The command succeeded, and the node then got a copy.

## Cause

Only a primary knows of a copy that it is filling, and the command asked only those that answered.

## Fix

It ends only once every volume's primary has answered. It names a volume that stays unserved for 10 s, and fails. It also waits while a primary of release 0.4 reports any new copy, which no test covers.

## Cost

A drain fails while any volume is down, although it has moved the node's copies.

## Test

Case BD3, and `a_drain_fails_while_no_primary_says…` in `fleet`.
