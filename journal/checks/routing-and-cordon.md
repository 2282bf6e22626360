# Attacks on mail routing, the cordon and four smaller changes

An independent check of changes that had been merged without one. It used the release build of 250e272e, etcd, and three servers in network namespaces with Dovecot 2.3.19.
The first four rows on routing used release 0.5's programs with the new examples. The machine was very busy, so the times are rough.

## Routing (624aab5e)

| what was tried | result |
| --- | --- |
| A client sends the servers' mark, by IMAP's `ID` and LMTP's `XRCPTFORWARD`. | From outside `login_trusted_networks` the first is ignored, and the second is refused. From inside, the client is served where it is. A wrong password fails either way. |
| A server's mail ports drop everything for 1 to 2 s, six times, with two sessions passed to it. | One session was reset, after 1.9 s. TCP's retransmissions probably back off past the watcher's third round. That is MF5, and is open. |
| With `service_count = 1`, a server's login processes are all taken. | It was listed as down every 4 s, but a session on it lasted the 35 s that we watched. The watchers take login processes too, which the manual now says. |
| A balancer comes to port 143 with the PROXY protocol. | With the old examples logins work. With the new ones, those that are passed on fail. The changelog now has that step. |
| The last release's examples, then a mix, then the new ones, with moves and reloads. Then two nodes are cordoned, and the third loses its power. | None of 1,172 accepted messages was lost or doubled. The six refusals were temporary. Deliveries resumed within 4 s of the cut. |
| Case MF3a, with host names, a byte order mark and CRLF in `emberfs-hosts` | All twelve clients were served again after 3.4 s. |

## The cordon (58c6b966)

| what was tried | result |
| --- | --- |
| `uncordon`, with the map in etcd | It never worked: [MF4](../bugs/mf4-cordon-for-good.md), now fixed. |
| Before `finalize`, and for the last node that could lead a volume | Both are refused, and say why. |
| Only cordoned nodes survive. | They take over, and hand back. But `/readyz` gives 503 everywhere, which is MF6, and is open. |
| A cordoned node restarts. | It stays cordoned. |
| `drain`, its undoing, `rebalance` and `volume create` beside up to four cordons, on four nodes and on six in three sites | Each ended, and left no cordoned node leading. None of 3,342 synced files failed or was lost. One drain took 31 s, just after its only possible target had been drained and made active again. We did not trace that. |

## The smaller changes

| commit | result |
| --- | --- |
| 6aa468bf (UL1c) | The four variants of its case ran with the old library on the new node, and the reverse. Each upgrade worked. UL1c itself remains unless both are new. |
| 15274c8e (VL3c) | Its reserved name is in no event or listing, and a user can make a directory of that name. `/proc` shows it for a removed directory. With the parent watched too, two of six watches never end, against all six on release 0.5. That is VL3e, and is open. |
| 0cb49d2c | Only read, and used in one restart. Its wait is bounded. |
| The tests that 676b7f9c changed (LI5) | Only read. They are as strict, with two remarks. The expected failure was replaced by a test of the writer's exit: a stranger's `syncfs` still uses up the error, as the manual says. And the clients of `emberfs check` no longer exit with 0, so its random faults never meet the check at exit. |

## Not tried

Dovecot 2.4, systemd, IPv6 in `emberfs-hosts`, Dovecot's cache of logins, more than six nodes, heavy load, and a cordon while etcd is down or beside a thin copy.
