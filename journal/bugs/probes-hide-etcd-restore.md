# Health probes of etcd hide the restore of a snapshot

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it. etcd was restored as the runbook said, and got 100 requests for `/health` before the first node started. No node noticed the restore, and no volume
waited for `confirm-map`. That is as unsafe as bringing etcd back from a copy of its disks (U5). The review showed no loss from it.

## Cause

A restore keeps etcd's revision and starts a new Raft log, so the nodes look for a fall in the surplus of log entries over revisions ([restoring.md](../restoring.md)). Each probe of etcd 3.4 adds an entry and no revision.
The surplus was stored only when an era began, so a few probes made up for the fall.

## Fix

- The runbook's command gives etcd a new `--initial-cluster-token`. That changes the cluster id, which is always detected.
- For an operator who leaves it out, a client that reads the map raises the stored surplus once the true one has grown by 64, and by an eighth. A monitor that ran before the snapshot must then make up for about all its earlier probes.

An idle node does not read the map, so in a quiet cluster the surplus is raised only by commands such as `status --cluster`. We did not add a periodic read, since it could hold up a node's watch of the map.
The review's script therefore still fails as it was written, and passes with the token.

Without a token, probes that begin only after the snapshot can still hide the restore. The data, the ids and the log's length are then those of an etcd that was never restored, so no client could tell.

## Test

`health_probes_do_not_hide_a_restore`, in the map's tests. Its first half fails without the raising, and its second half without the token.

## Cost

A few dozen more writes to etcd over years of probes. The stamp's format is unchanged.

## Attack

A second review restored etcd four times, each followed by 300 probes: with a token and the nodes stopped, with a token and the nodes running, and twice without a token after 1,000 earlier probes. The nodes noticed each restore, and kept the volume that the snapshot lacked.

The review also looked for a false alarm, since the stored surplus is now closer to the true one. Three members of etcd were probed throughout, and were killed or paused 16 times while about 450 volumes were created. The surplus rose from 7 to 4,873, and no node reported a restore.

## What else was considered

The case V8 is still open. In it, the restored etcd has the same cluster id, member id, term, revision and data as before, and a longer log. We looked for anything else that a restart keeps and a restore does not.

- **The greatest revision that a node has seen, kept on its disk.** That shows a restore only to a node that saw a change which the snapshot lacks. Such a node already writes back its moves and removals. The harm needs those nodes to be down.
- **Raft's term**, which a restore starts afresh. It grows back with each election, and is no help if etcd has had only one, as in the case.
- **The age of etcd's leader**, which the time left on a lease reveals. A new leader in an old term proves a restore, but comparing ages needs the nodes' clocks, and a false alarm stops volumes until `confirm-map`.
- **A mark in etcd's list of members**, which a restore rewrites. That needs root's rights in etcd, and changes what etcd's own peers dial and check.
- **Padding the log.** That only raises the number of probes that it takes.

None is both complete and safe, so none was built. The cluster id is a hash of the token, though. So [the guide](../../docs/deploy.md) now has etcd founded with a token of its own, and a restore that is given none is then always noticed.
What remains is an etcd with the default token, or an operator who gives the old token again.

## A failed attempt: two leases

We later built a detector that needs no clock, as a script against a real etcd. It grants two long leases 3 s apart, never renews them, and records Raft's term. Every new leader resets both to their full length, so their difference vanishes.
A lower term, or no difference within the recorded term, then proves a restore.

| what happened to etcd | term | difference | verdict |
| --- | --- | --- | --- |
| nothing | 2 | 3 s | not restored |
| a restart | 3 | 0 | not restored |
| a restore and 100 probes, as in the case | 2 | 0 | restored |
| that restore, and then a restart | 3 | 0 | not restored, which is wrong |

It would pass the case, but one election after the restore hides it again. The second and fourth rows look the same, so a rule that caught the fourth would stop volumes after every restart of etcd. The detector was therefore not added to the nodes.
