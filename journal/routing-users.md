# What routing a user costs

`route.lua` asked the node at each delivery, which added 1.8 ms and multiplied Dovecot's rate by 0.56. In a trial, keeping each volume's answer for a second made that 0.87.
The script that was kept gave 0.74, 1.00, 1.03 and 0.92, in four alternating pairs of 3 s on a machine with a load of 110, with every user on the primary.

| option | verdict |
| --- | --- |
| Keep every answer for a second. | After a move, two servers can each name the other for that second. Dovecot then passes a delivery back and forth, and bounces it. A user with a volume of their own also misroutes their neighbours. |
| Keep answers only for deliveries, ask again before passing one on a second time, and remember which homes are volumes. | Kept. A login still asks, so a client that `on-move` has disconnected finds the new primary. |
| Also run the script in the `auth` process, without a worker. | Not built. It would save most of what remains, but `/locate` can wait for etcd, and every login would wait with it. |

The servers' addresses were in Dovecot's environment, so adding one restarted them all. They are now in a file, which is read when a connection is passed on.

## What the rest costs

Four clients delivered to tmpfs on eight cores, with a real node answering. Each figure is from two alternating runs.

| | deliveries a second | median, µs |
| --- | --- | --- |
| no routing | 2,723, 2,751 | 1,417, 1,411 |
| the script in a worker, as shipped | 1,999, 1,988 | 1,903, 1,883 |
| the script in the `auth` process | 2,287, 2,449 | 1,634, 1,556 |

So routing adds 0.48 ms. Of that, 0.18 is the lookup that `lmtp_proxy` makes, with the script, and 0.3 is Dovecot's hop to its worker. We kept the worker.
Without it every login's question would block the one `auth` process, for a read of etcd if the volume has no copy here, and for a second beside a frozen daemon.

## The script ran twice

The figures above have a cost that we had missed. Dovecot's `static` userdb checks that a user exists by asking the passdbs, so each delivery made two hops to the worker.
The example now asks a `passwd-file` userdb first. `static` remains for lines that end after the password, which `passwd-file` does not find. The tests' Dovecot takes any name for a user,
and so uses `allow_all_users`, on ext4 too. That stands in for the lookup in `passwd-file`, which was not timed.

| deliveries a second, four clients, alternating | twice | once |
| --- | --- | --- |
| mail on tmpfs, where no routing gave 2,327 and 2,442 | 1,634, 1,677 | 1,853, 1,807 |
| through the library, journals on tmpfs | 1,078, 970, 1,148 | 1,233, 1,047, 1,244 |
