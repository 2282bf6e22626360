# Nodes that stop together

> - **Problem.** Nodes that were stopping won elections and took each other's handovers. One then ended as a primary, which cost a second lease term.
> - **Options.** Forbid a stopping node to stand, have it look again before it leaves, or tell its peers.
> - **Decision.** It tells its peers, which hand it nothing. It stands last, and looks once more before it leaves. With a damaged index it waits for no takeover.

[The fifth check](checks/promise-check-5.md#findings) found this, when every daemon restarted with a damaged index and stopped again to rebuild it. The logs of three runs showed three things.

1. A node won a handover 28 ms after it had begun to stop. It left after 100 ms of quiet, but looked for new volumes only every 200 ms.
2. Three stopping nodes passed three volumes round nine times in half a second.
3. Two stopping nodes won all three volumes, while the third node was sound. With their indexes unreadable, they neither served nor handed over two of them, and stayed for 4 s.

| option | verdict |
| --- | --- |
| A stopping node never stands. | No. If it alone has every record, the volume would wait for its next daemon, which cannot vote for a lease term. |
| It stands last. | Chosen. It gives up its head start, and waits 150 ms for each copy. That needs no message, so it works at version 2. If no other copy can win, one of them claims the epoch for it when the lease ends. |
| It looks again before it leaves. | Chosen, for an election that it was already winning. Alone, this would pass volumes round until the stop timed out. |
| It tells its peers. | Chosen, from version 3. A primary picks another successor, and abandons a handover that it has begun. Otherwise each wrong choice stops writers for up to 300 ms. |

When all copies stop together, nobody hands over, and each leaves after about 0.3 s. The volume is then down for the one lease term that a restart of all its copies costs in any case.

## A damaged index

A stop stays for a takeover, because the next daemon cannot vote for a lease term. But meanwhile the node leaves all its calls to that daemon, and a stay of 4.2 s leaves little time for a start that rebuilds an index.
So such a node now leaves once a takeover has held it up for 200 ms, unless it is handing a volume over.

That has a price. If a replica finds its index damaged while the primary is dead, the takeover waits for that replica's next daemon, and so takes up to 6 s. Calls then fail, in time.
