# What the Dovecots pass to each other

A capture showed passwords and mail between the servers ([KN20](bugs/kn20-dovecots-in-the-clear.md)), and port 24 took mail from anyone. The defaults had to be safe with both Dovecot 2.3 and 2.4, and a new server must still need no restart of the others.

## Which certificate

| option | verdict |
| --- | --- |
| `ssl=any-cert` | It needs no key, but whoever takes a server's address gets the passwords. |
| The nodes' certificates | Each renewal or rotation would also have to reload Dovecot, which drops its connections, and Dovecot would hold a key to the whole cluster. |
| The public certificate | Debian's default differs on each server, and a real one has a name that we do not know. |
| **One self-signed certificate for all, chosen by SNI** | `route.lua` gives its name as `host`, and the address as `hostip`. A new server only needs the two files. |

Dovecot 2.3 wants a revocation list even for a self-signed certificate, unless `ssl_require_crl` is off. Its LMTP has no SNI, so that protocol always shows the peers' certificate.

## Who may deliver

| option | verdict |
| --- | --- |
| Client certificates | From the source of 2.3, LMTP can ask for one, but does not demand it. |
| `allow_nets` in a passdb | LMTP takes the failed lookup for "not proxied", and delivers. |
| A firewall rule | An example should not change the machine's. |
| **A first passdb that fails for other addresses** | It gives 451, so a mail server that was forgotten keeps its mail. It checks both the sender and the machine that connected, since `login_trusted_networks` lets a whole network use `XCLIENT`. |

Mail that is passed on has its own port and processes. That also ended [ML1](bugs/ml1-socket-bounces.md) and [ML2](bugs/ml2-to-ml10-mail-examples.md).

## Cost

Dovecot's LMTP proxy makes a connection for each message, so each now has a handshake. These are medians of one run, with three servers on three cores of a busy host:

| ms | delivery, at the primary | delivery, passed on | login, at the primary | login, passed on |
| --- | --- | --- | --- | --- |
| in the clear | 21 | 20 | 7 | 8 |
| with TLS | 21 | 35 | 6 | 18 |

We have not measured that on a quiet machine, or its effect on throughput. A mail server that delivers to the primary itself avoids it.

## Attack

An independent check upgraded three servers from the examples of 0.6 as the changelog says, and then replaced the certificate as the manual says, with Dovecot 2.3 and 2.4. After each step on each server, it delivered and logged in through all three.
All of that worked, but for one timeout with 2.4, a second after a restart. It did not come back in three more runs. It may have been [MB4](bugs/mb4-proxy-holds-replies.md).

It also filled a server's login processes for over 15 s. `watch.py` killed no worker, since Dovecot drops the waiting connections after 10 s, which counts as an answer from a busy server.
