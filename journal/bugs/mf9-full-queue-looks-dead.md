# MF9. A full queue of new connections looks like a dead server

A review of the watcher's shorter wait found this. It was shown with stand-ins for Dovecot, and not with an overloaded real one.

## Cause

`watch.py` takes a server for dead once its kernel has acknowledged nothing. But a live kernel also ignores a `SYN` while the listener's queue is full.
The watcher connects anew every 10 s, and whenever Dovecot closes its connection. The shorter wait did not cause this, but the queue now has to stay full for only 2 s, instead of 3.

## Fix

A server whose kernel has acknowledged nothing in a round is pinged, and counts as dead only if it answers neither. A ping needs no listener, and starts no process. None is sent while all is well, and a dead server is found no later than before.
Behind a firewall that drops pings, the watcher behaves as it did. The manual says so.

| other option | why not |
| --- | --- |
| Keep the old connection until the new one answers | It does not help if Dovecot has closed the old one. |
| Do not count the rounds of a connection that is being made | A server that dies during a renewal would keep its sessions for 15 s. |
| Try the other mail ports | Each watcher would start processes on a server that is already overloaded. |
| Try a closed port | A firewall may drop that, or answer for a dead server. |

## Test

Case MF9. Case MF3a shows that a dead server's sessions still end. The ping over IPv6 was tried only by hand.
