# MA2. The example's routing bounced deliveries during a move

Found by the independent test of mail software at 1156deb3.

## How it showed

While etcd answered the new primary 200 ms late, 2 to 7 deliveries in one move got `554 5.4.6 Proxying appears to be looping`.

## Cause

The old primary saw the claim before the claimant had its reply, so each named the other. An earlier fix had `route.lua` ask again for a delivery that was passed on. That assumed that the nodes always agree.

## Fix

A connection that was passed on is served where it is, in Dovecot 2.3 and 2.4. Any server gives right answers, so the nodes need not agree. Logins follow the same rule, since they could loop too.

## Cost

The script cannot tell our servers from another trusted proxy, such as the old server in a migration. Those connections are no longer routed, and are slower unless they reach the primary.
Telling them apart by address would bring the loop back on a server that has several.

## Test

Case MA2b has a stand-in for `/locate` that keeps two nodes naming each other, so it needs no luck. Case MA2a makes real moves.
