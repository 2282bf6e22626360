# NT2. `backup run` on a node with an old map backed up the wrong volume

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

A node's connection to etcd hung, and a volume was made on the others. `backup run` of that volume, on that node, printed "Backed up /" and exited with 0.
None of 30 messages could be restored. With `-r` it backed up `/` twice.

## Cause

A node locates a path by its own copy of the map, so it gave the volume above. The command checked nothing, and with `-r` it even threw away the number from its own listing.
`fsck`, `volume move`, `volume set` and `erase` located in the same way.

## Fix

All five go through `volume_of`. It accepts the node's answer if the path is that volume's top, or if the volume's primary says that nothing covers the path. Otherwise it asks the map itself.
Always asking the map would have been simpler, but would have stopped backups by hand while etcd is down.

`run -r` takes each volume's number from its listing. It gives the node ten seconds to learn of a volume, and then backs up the others and fails.

`accept-loss` and `locate` still take the node's word, since they must work while volumes and etcd are down. Both print the volume that they mean.

## Cost

A path that is not a volume's top takes one more call. If that call fails while etcd is down too, the command fails.

## Test

Cases NT2a and NT2b.
