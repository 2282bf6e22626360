# Health probes of etcd hide the restore of a snapshot

Found by a tester of the operator's tools.

## How it showed

A tester of the operator's tools found it. etcd was restored as the runbook said, and got 100 requests for `/health` before the first node started. No node noticed the restore, and no volume
waited for `confirm-map`. That is as unsafe as bringing etcd back from a copy of its disks (U5). The tester showed no loss from it.

## Cause

A restore keeps etcd's revision and starts a new Raft log, so the nodes look for a fall in the surplus of log entries over revisions ([restoring.md](restoring.md)). Each probe of etcd 3.4 adds an entry and no revision.
The surplus was stored only when an era began, so a few probes made up for the fall.

## Fix

- The runbook's command gives etcd a new `--initial-cluster-token`. That changes the cluster id, which is always detected.
- For an operator who leaves it out, a client that reads the map raises the stored surplus once the true one has grown by 64, and by an eighth. A monitor that ran before the snapshot must then make up for about all its earlier probes.

An idle node does not read the map, so in a quiet cluster the surplus is raised only by commands such as `status --cluster`. We did not add a periodic read, since it could hold up a node's watch of the map.
The tester's script therefore still fails as it was written, and passes with the token.

Without a token, probes that begin only after the snapshot can still hide the restore. The data, the ids and the log's length are then those of an etcd that was never restored, so no client could tell.

## Test

`health_probes_do_not_hide_a_restore`, in the map's tests. Its first half fails without the raising, and its second half without the token.

## Cost

A few dozen more writes to etcd over years of probes. The stamp's format is unchanged.

## Attack

A second tester restored etcd four times, each followed by 300 probes: with a token and the nodes stopped, with a token and the nodes running, and twice without a token after 1,000 earlier probes. The nodes noticed each restore, and kept the volume that the snapshot lacked.

The tester also looked for a false alarm, since the stored surplus is now closer to the true one. Three members of etcd were probed throughout, and were killed or paused 16 times while about 450 volumes were created. The surplus rose from 7 to 4,873, and no node reported a restore.
