# The health of the whole cluster

> - **Problem.** With node 4 powered off, node 1 said `healthy` and `node list` said `4 active`. A node
>   knows only the volumes that it holds or uses, and the map records no liveness.
> - **Options.** Have nodes publish their health in the map, scrape their HTTP ports, have the local
>   daemon ask them over its links, or have the command ask them itself.
> - **Decision.** The command asks every node at once, over the peer port. With 1,200 stand-in nodes, 40
>   of them frozen, it takes 1.6 s, of which 1.4 s is the timeout.

We learned of the problem by trying the package as a new operator would. The options were compared on
paper, and only the last was built.

- **Publish in the map.** The command would need one read. But every node would write to etcd all the
  time, and the usage of each volume changes constantly. The map is meant to be idle.
- **Scrape HTTP.** That port is on loopback by default and has no authentication, and the map does not
  record it.
- **Ask over the daemon's links.** The engine thread would do 1,200 TLS handshakes while fsyncs wait, and
  the links would stay open. A node normally has at most eleven peers. The command would also fail
  whenever the local daemon is down, which is when it is needed.
- **Ask from the command.** The command uses its server's certificate, and marks its hello as a query.
  Each node does one handshake, answers on a helper thread, and closes the connection. Nothing runs while
  nobody asks.

A volume is available if some node that answers says that it serves it. So the verdict does not depend on
the map's entry being current. `node list` and `volume list` use the same answers, and so never wait for a
dead volume.

## The figure

    cargo test --release --workspace --test operating twelve_hundred -- --nocapture

Three runs took 1.63, 1.60 and 1.57 s, on a machine with a load of 45 on 32 cores. The stand-ins have the
real listener and TLS, and share one thread. They send a fixed summary over loopback, and the map is the
embedded one, with 1,200 volumes. So the figure leaves out the network, name lookups and etcd. The
timeout is above one second because that is when Linux repeats a lost connection attempt.

## What the tests found

On two busy cores the command itself needed more than 1.4 s for its handshakes, and called 50 to 330 healthy nodes down.
It now also waits until no answer has come for 0.5 s, and for up to 4.2 s if no node has answered yet. On two cores
that were shared with builds, five of six surveys were then right.

The test of a replica's health fills two disks and waits for `ENOSPC`. It passed once, and then waited a
minute in vain. The primary gave no new write leases without space, but never recalled one that it had
given earlier. So a node that kept appending to one file never saw `ENOSPC`, and went on filling the disks.
The primary now recalls such a lease at the next leased write, as it already did near a quota.
