# KN20. The Dovecot examples passed passwords in the clear, and took mail from anyone

Found by an independent check of 54397479. SECURITY.md only warned of it.

## How it showed

A capture between two servers had each routed user's password and mail. Any machine could deliver on port 24.

## Cause

The examples assumed a private network.

## Fix

The servers use TLS with a certificate of their own, and LMTP puts off mail from addresses that are not listed. [The design](../between-dovecots.md) has the options and the cost.

The login processes are still shared. With Dovecot's default, a server takes 100 TLS connections.

## Test

Cases KN20a and KN20b, which read the packets, and try a stranger's address and a server with another key. KN20a showed all three faults before.

A run in which server 1 serves a client itself now counts as a miss. An independent check found that as strict about secrecy: the packets are judged first, a leak is never run again, and five misses fail.
Routing that fails only now and then no longer fails these cases. `guides.sh` still checks each delivery's server.
