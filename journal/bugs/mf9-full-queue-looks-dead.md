# MF9. A full queue of new connections looks like a dead server

A review of the watcher's shorter wait found this. It was shown with stand-ins for Dovecot, and not with an overloaded real one.

## Cause

`watch.py` takes a server for dead once its kernel has acknowledged nothing. But a live kernel also ignores a `SYN` while the listener's queue is full.
The watcher connects anew every 10 s, and whenever Dovecot closes its connection. The shorter wait did not cause this, but the queue now has to stay full for only 2 s, instead of 3.

## Why it is open

| option | why not yet |
| --- | --- |
| Keep the old connection until the new one answers | It does not help if Dovecot has closed the old one. |
| Do not count the rounds of a connection that is being made | A server that dies during a renewal would keep its sessions for 15 s. |
| Try the other mail ports | Each watcher would start processes on a server that is already overloaded. |
| Try a closed port | A firewall may drop that, or answer for a dead server. |

## Test

Case MF9.
