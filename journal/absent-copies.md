# A node without its copies serves as a client

## The problem

One flipped bit in the index had the daemon restart and copy the whole index before it served anything. By extrapolation that takes 46 minutes on a full server, and all its calls got `EIO` meanwhile.
A disk that had failed did the same without end, since no daemon could start. In both cases two sound copies of every volume were a network hop away.

## Options

| option | outcome |
| --- | --- |
| Rewrite only the damaged table's range of keys. | Not built. A trial on an index of 2.1 GB took 0.3 to 1.8 s. But it does nothing for a failed disk, or for damage outside the volumes' rows, so it needs the last option beside it. |
| Start on an empty directory. | The peers would take the copies for lost, and send all their data, to a disk that has it or cannot take it. |
| Make the journal and the shared area optional in the engine. | Every use of either would get a second case. |
| Give the engines empty stand-ins in the runtime directory, and have replication ignore its inputs. | Chosen. |

## The design

The replicator drops every message and every entry of the map. To its peers the node is therefore down, which is a state that every rule of replication already covers. The engine routes calls as on a node that holds no copy.
The real journal is not opened, so the proof that the disk has not gone back still holds for the daemon that follows.

Two things that a node says would have been false, and it does not say them. It confirms no order to remove a volume, since its copy is still on the disk.
And it does not check in after a restore of etcd, since the entries that it should write back are in its journal. So `confirm-map` waits for it as for a node that is down.

A thread rebuilds the index, or tries the disk every 2 s. When it succeeds, the daemon stops as for a reload, and the next one opens the copies. A rebuild first gets 0.5 s, so a small index costs no second restart.

## Trials

Both faults have a test in `node/absence.rs`. By hand, one of four nodes on etcd got a read-only `data_dir`, and went on serving the library without an error. Its copies were rebuilt on the fourth node,
and a volume was removed meanwhile. With its disk back it became healthy by itself, and `fsck` passed. The promises have not been checked under load during an absence, since the checker's indexes are rebuilt too soon.

## Cost

A node with sound disks pays one test of a flag for each message of replication. The stand-ins took 113 MB of the runtime directory, most of which is the shared area's ballast.
If they do not fit, the mount waits as it did before.

## What remains

- The whole index is still copied, so its volumes have two copies for that long. After ten minutes their copies are rebuilt elsewhere. Rewriting only the damaged range would avoid that.
- An index that cannot even be opened is found by the start itself, which then rebuilds it before it serves.
- A disk counts as failed only if its file system refuses to open a file for writing, as ext4 and XFS do after an error in their own journals. One that hangs still stops the start (J10). Case J10 shows that. A fix must leave a thread behind in the disk, which may later take the lock and open the journal, and none has been built.
- The supervisor needs `data_dir` to start, since it must record there that the recovery table is new.
