# Failing the mail service over with the files

## The problem

An operator's trial of 44dbb9e9 on six servers found that the files failed over in 3 s, and the mail service did not.

| | what happened |
| --- | --- |
| [AS1](bugs/as1-balancer-hides-routing.md) | Behind a load balancer no login was routed. |
| [MF2](bugs/mf2-routing-ignores-the-mail-service.md) | One stopped Dovecot locked its volumes' users out on every server. |
| [MF3](bugs/mf3-session-outlasts-its-server.md) | Connections that had been passed to a server which lost its power hung for 30 s or more. |

The last two have one cause: no server knew whether another's Dovecot was alive. Dovecot's proxy has no fallback, and sends nothing on an idle connection.

## The options

| option | why, or why not |
| --- | --- |
| Each node checks its own Dovecot, and cordons itself. | Routing would follow by itself, at full speed. But it needs etcd and a healthy copy elsewhere, a restart of all Dovecots would shuffle every volume, and a dead server reports nothing. |
| Every server follows `emberfs events`, and ends its connections to a node that has lost a volume. | Every node would watch every volume. When a site of the target is lost, that is about five million events from etcd, just as the takeovers need it. |
| `route.lua` probes the server at each login, over HTTP. | Dovecot's Lua has no other sockets, so it needs an extra listener, which says nothing about the login processes. It also ends no connection. |
| Short proxy timeouts. | They do not cover a client in IDLE. For LMTP they would cut off deliveries that are only waiting for a takeover. |
| TCP keepalives. | Dovecot has no setting for them on its proxy's connections. |
| **Each Dovecot runs a watcher, which asks all the others.** | It needs neither etcd nor the node, and it sees what a client would. |

The watcher is a Dovecot service, so that it starts, reloads and stops with Dovecot, and needs no unit. For that it writes one status message to the master, whose format is not documented. It is the same in 2.3.19 and 2.4.1.
With 1,200 addresses on loopback and one round a second, the watcher took 2.3% of a core, and the `imap-login` that answered it 2.7%.

A false alarm costs only speed if it redirects new connections, but ending a busy server's connections would add a storm of logins to its load. So the watcher tells a silent kernel from a silent Dovecot, by whether its last `NOOP` was acknowledged.
It ends connections after 2 s in the first case, and 15 in the second.

`emberfs node cordon` is for what the watcher cannot see, and for planned work. It is a flag beside the node's state, and not a fourth state, so that a drain and its undoing leave it alone. Only the planner, the leveler and `rebalance` read it.
Elections do not, since a cordon must never keep a volume down.

## As clients see it

Case MF3b cuts the power and the link of the server that leads twelve users, each of whom has a client that comes in by another server. Four wait in IDLE, four log in and four deliver, about ten times a second.
The last was served again 3.1 to 3.6 s after the cut, in five runs with Dovecot 2.3.19, and after 3.4 s in one with 2.4.1. With the old examples none was within 25 s.

We then gave the same script eight clients that log in, eight that deliver, and many in IDLE, each with a user of its own. All three servers and the clients shared three cores of a busy machine, in a build without LTO. Each row is one run.

| clients | seconds until the first was served | half | 90% | the last |
| --- | --- | --- | --- | --- |
| 200 | 3.4 | 4.3 | 5.1 | 5.4 |
| 600 | 3.6 | 6.6 | 8.6 | 9.1 |

So the target of 6 s held for 200 and not for 600. After the takeover the clients came back at about 100 a second in both runs.
A real server's 10,000 clients would return through a thousand other servers, and be served by up to 32 new primaries. Nobody has measured that.

## Where a crowd's time goes

Case MF3c is that script with 600 clients. It prints when they connected, logged in and were served, and who used the processors. All servers and clients shared four cores of a busy machine, in a build without LTO.

| | the first connected, s | the first was served | the last |
| --- | --- | --- | --- |
| a round each second, and an end after three | 3.9; 3.2; 3.6 | 4.1; 3.3; 3.7 | 8.3; 7.1; 8.5 |
| **two rounds a second, and an end after four** | 2.6; 2.1; 2.5 | 3.0; 3.1; 3.0 | 7.8; 7.0; 6.8 |
| that, with `polling = "never"` | 2.6 | 2.9 | 7.7 |

The third run of the first row was profiled. There are two parts.

**Nothing happened for 3 to 4 s**, although the map names the next primaries after 2 s, and a login needs no file until its process has started. So the watcher now ends connections after 2 to 2.5 s.
That resets hardly more sessions in vain. TCP resends after 1.4 s and then not until 3.0, so a link that had dropped everything for 1.4 s already looked dead. The price is twice as many `NOOP`s.

**Then all four cores were full for 4.3 s**, with the 600 logins, and with up to 80 more and 80 deliveries each second from the busy clients.

| | share of the processors |
| --- | --- |
| `imap`: in the kernel; the dynamic linker; Dovecot and libc; our library | 23%; 6%; 6%; 3.5% |
| Dovecot's other processes | 17% |
| the two nodes, with no function over 1% | 35% |
| the clients | 2% |

We had suspected the nodes' polling, but it makes no difference. **So the target of 6 s is still missed with 600 clients on four cores**, by about a second. Over half of that work is Dovecot's, mostly the start of a process for each login.
Spare `imap` processes would not help, since the master replaces each as it is taken.

**With enough cores the target is met.** The release programs then ran the same case on a machine that other work was using too:

| cores for all servers and clients | the first was served, s | half | the last | processor seconds |
| --- | --- | --- | --- | --- |
| 4, one run | 3.0 | 4.7 | 6.6 | 17 |
| 32, three runs | 3.0; 3.0; 3.0 | 3.3; 3.3; 3.2 | 3.4; 3.4; 3.4 | 14 to 15 |

So the takeover takes 3 s, and the rest is about 25 ms of processor time for each client, divided by the cores that are free. The nodes use under a third of that.

## What went wrong on the way

- The first watcher sent its question and then read. On a fast link it got the answer at once, and so found none in the next round. It then took its own Dovecot for silent, and stopped counting: recovery took up to 6.8 s.
- After `doveadm stop`, a login process goes on answering old connections for 30 s, although the port is closed. So the watcher renews its connections.
- It first reset the connections *from* a hung Dovecot's machine too, which would have cut off a Postfix or a balancer there.
- The test for a stopped Dovecot passed with the old examples. Its pattern had matched no process.
