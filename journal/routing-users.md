# What routing a user costs

`route.lua` asked the node at each delivery, which added 1.8 ms and multiplied Dovecot's rate by 0.56. In a trial, keeping each volume's answer for a second made that 0.87.
The script that was kept gave 0.74, 1.00, 1.03 and 0.92, in four alternating pairs of 3 s on a machine with a load of 110, with every user on the primary.

| option | verdict |
| --- | --- |
| Keep every answer for a second. | After a move, two servers can each name the other for that second. Dovecot then passes a delivery back and forth, and bounces it. A user with a volume of their own also misroutes their neighbours. |
| Keep answers only for deliveries, ask again before passing one on a second time, and remember which homes are volumes. | Kept. A login still asks, so a client that `on-move` has disconnected finds the new primary. |
| Also run the script in the `auth` process, without a worker. | Not built. It would save most of what remains, but `/locate` can wait for etcd, and every login would wait with it. |

The servers' addresses were in Dovecot's environment, so adding one restarted them all. They are now in a file, which is read when a connection is passed on.
