# A restarted daemon releases its predecessor's leases

## The problem

A primary's daemon that was killed had a successor after 0.05 s, and yet an fsync on another node returned only after 3.0 s. The replicas waited out their promises to a process that was known to be dead.

## The options

| option | outcome |
| --- | --- |
| A lease of 350 ms | Every cut of half a second would be a takeover. Not built. |
| The release of a planned handover, as it is | Other nodes' file leases and kernel caches last until the old lease ends. With the wait below removed, 3 of 325 simulated runs fail. |
| Release only volumes that have granted no file lease | It needs a record in the supervisor's memory, and misses callbacks. Not built. |
| The supervisor releases, by a secret that the peers can check | It would save only the daemon's start. Not built. |
| **Release, and have the successor wait for the nodes** | Built. |

The new daemon sends `Restarted` if it has a restart proof (`replication/src/election/early_release.rs`). The replicas elect at once. The winner acts as if it had no lease until every node that has a session
has followed it, or a lease term has passed since the release (`engine/src/primary/old_lease.rs`). It holds back reads too, because a node that is cut off can still complete leased writes. The dead daemon's locks
pass on at once, which is safe only because [their tags are revoked first](bugs/c5-revoke-before-granting.md). So the release needs version 3.

On a busy machine, with etcd, the fsync returned after 0.28, 0.30 and 0.31 s. At a load average near 100 it took 0.39 to 0.47 s. Where that time goes was not traced.

## What went wrong

- At first a release counted for 2 s. A successor that also had a dead node to wait for then served later than it would have without any release, which the simulator showed in about one run of 600.
  A replica now accepts a release only within 1 s of the last heartbeat, and `status` shows no lease during the wait. That case can still take up to 4 s instead of 3.
- The successor can lose its role before the old lease has ended, and the election after that would know nothing of the release. So a promise binds again as soon as its copy forgets the release.
- Replication's own oracle counted a dead primary's lease to its end, and so saw two leases overlap. It now counts the successor's from the time that the successor was told, which checks that every winner is told.

## What it does not help

The restarted daemon waits out its own promise, so with one replica down the takeover takes 3 s as before. The same holds after a reboot or a restart of the supervisor, which leave no proof.
