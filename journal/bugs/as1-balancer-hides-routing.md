# AS1. Behind a load balancer, no login was routed

Found by reading 44dbb9e9 for its assumptions. It came with the fix of [MA2](ma2-routing-loop.md).

## How it showed

With `haproxy = yes`, every connection was served where it arrived. The answers were right, but in a large fleet almost every session would have been away from its primary.

## Cause

`route.lua` took any difference between the client's address and the socket's for a hop between our own servers.

## Fix

A server marks the connections that it passes on with `forward_emberfs=1`, which Dovecot carries in IMAP, POP3, ManageSieve and LMTP. Only those are served where they are. A server with the old script sets no mark, but passes nothing on a second time, so a mixed fleet has no loop.

A connection from a balancer goes on to its service's usual port. Our first version kept the port, as for direct clients, and so sent it to a listener that wanted a PROXY header.

## Test

Case AS1 has all four protocols on Dovecot 2.3. We ran it by hand on 2.4.1, without ManageSieve.
